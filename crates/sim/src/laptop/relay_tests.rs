//! One job whose drivers run in functions.

mod bounds;
mod cost;
mod crowding;
mod handover;
mod input;
mod known_issues;
mod outages;
mod relieving;
mod sharing;
mod slowness;
mod stopping;
mod waiting;

use std::ops::Bound;

use skysort_core::cost::{Architecture, Prices, Requests};
use skysort_core::names::CONTROL;
use skysort_engine::{Driver, ErrorKind};
use skysort_local_cloud::from_arguments;

use super::*;
use crate::scenario::{Scenario, SimulationError, simulate};
use crate::time::run;
use crate::world::{Faults, World};

const SECOND: Duration = Duration::from_secs(1);

/// A job of two passes that take about a minute each, in a cloud with these `options`.
fn scenario(options: &str) -> Scenario {
    scenario_at(&format!("--link 10MB {options}"))
}

/// The same, if they name the workers' link.
fn scenario_at(options: &str) -> Scenario {
    let cloud = "--memory 128MiB --client-link 20Mbit --client-round-trip 80ms";
    let options = format!("{cloud} {options}");
    Scenario {
        driver: Some(Driver::Cloud),
        workers: Some(8),
        worker_link: Some(10e6),
        passes: Some(2),
        whole_cores: true,
        ..Scenario::new(
            4_000_000_000,
            from_arguments(options.split_whitespace()).unwrap(),
        )
    }
}

fn job(options: &str) -> Arc<Tenant> {
    Tenant::new(&World::new(scenario(options)), 0, false)
}

/// Has the cloud of `job` go on with the faults that these `options` name.
fn set_faults(job: &Tenant, options: &str) {
    let mut faults = Faults::from(&scenario(options).conditions);
    faults.functions.timeout = job.world.conditions().functions.timeout;
    job.world.set_faults(faults);
}

fn on_laptop(job: &Arc<Tenant>) -> Command {
    Command::with(job, |it| it.driver = Some(Driver::Laptop))
}

fn keys(job: &Tenant, text: &str) -> Vec<String> {
    let objects = job.objects.lock();
    let keys = objects.starting_at(Bound::Unbounded).map(|(key, _)| key);
    keys.filter(|it| it.contains(text))
        .map(str::to_owned)
        .collect()
}

/// Ends once `job` has a key with `text`.
async fn await_key(job: &Tenant, text: &str) {
    while keys(job, text).is_empty() {
        sleep(SECOND / 200).await;
    }
}

/// Presses Ctrl-C on the `run` of a `command` when the `moment` has come.
async fn interrupted<T>(command: &Command, run: impl Future<Output = T>, moment: impl Future) -> T {
    let press = async {
        moment.await;
        command.interrupt();
    };
    futures::join!(run, press).0
}

fn kind<T>(end: Result<T>) -> Option<ErrorKind> {
    end.err().map(|it| it.kind())
}

fn seconds_unattended(options: &str) -> Result<f64, SimulationError> {
    let scenario = Scenario {
        laptop_gone_after: Some(5 * SECOND),
        ..scenario(options)
    };
    simulate(&scenario).map(|figures| figures.seconds)
}

/// What the job has truly cost, once all its functions have ended.
async fn dollars(job: &Tenant) -> f64 {
    job.await_drivers().await;
    job.world.settle().await;
    Prices::lambda(Architecture::X86_64).dollars(&job.bill.lock())
}

#[test]
fn a_job_outlives_its_laptop_and_its_leading_driver() {
    let calm = simulate(&scenario("")).unwrap().seconds;
    assert!(seconds_unattended("").unwrap() < calm * 1.02);
    for moment in (6..calm as u32).step_by(9) {
        let options = format!("--kill-first-drivers 1 --strike-drivers-after {moment}s");
        let seconds = seconds_unattended(&options).unwrap();
        assert!(seconds < calm + 20.0, "{seconds} s, killed at {moment}");
    }
    let older = seconds_unattended("--no-driver-function");
    assert!(matches!(older, Err(SimulationError::Waits)), "{older:?}");
}

#[test]
fn a_standby_does_not_retire_from_a_driver_that_has_just_died() {
    for moment in 9..15 {
        let options =
            format!("--timeout 30s --kill-first-drivers 1 --strike-drivers-after {moment}s");
        seconds_unattended(&options).unwrap();
    }
}

#[test]
fn a_laptop_that_hears_of_its_drivers_death_has_another_lead_before_the_lease_lapses() {
    run(async {
        let world = World::new(scenario(
            "--kill-first-drivers 2 --strike-drivers-after 10s",
        ));
        let job = Tenant::new(&world, 0, true);
        Command::new(&job).sort(false).await.unwrap();
        let renewal = |event| match event {
            Event::Stored { key, object } if key.ends_with("lease.json") => Some(object.written_at),
            _ => None,
        };
        let renewals = Vec::from_iter(job.log().into_iter().filter_map(renewal));
        let gap = renewals.windows(2).map(|it| it[1] - it[0]).max().unwrap();
        assert!((4 * SECOND..7 * SECOND).contains(&gap), "{gap:?}");
    });
}

/// What a job costs under two sorts, of which the second is so much `more_patient`.
fn dollars_of_two_sorts(more_patient: Duration) -> f64 {
    run(async {
        let job = job("");
        let first = Command::new(&job);
        let second = Command::with(&job, |it| it.patience += more_patient);
        let (first, second) = futures::try_join!(first.sort(false), second.sort(false)).unwrap();
        assert!(first.manifest == second.manifest && !first.already && !second.already);
        dollars(&job).await
    })
}

#[test]
fn a_second_sort_keeps_no_driver_of_its_own_even_if_it_asks_for_something_else() {
    let alone = run(async {
        let job = job("");
        Command::new(&job).sort(false).await.unwrap();
        dollars(&job).await
    });
    let [same, other] = [Duration::ZERO, SECOND].map(|it| dollars_of_two_sorts(it) / alone);
    assert!(same < 1.03 && other < 1.03, "{same}, {other}");
}

#[test]
fn a_second_sort_finishes_the_job_when_the_first_is_interrupted() {
    run(async {
        let job = job("");
        let (first, second) = (Command::new(&job), Command::new(&job));
        let later = async {
            sleep(3 * SECOND).await;
            let mut sort = pin!(second.sort(false));
            within(20 * SECOND, &mut sort).await;
            first.interrupt();
            sort.await
        };
        let (first, second) = futures::join!(first.sort(false), later);
        assert_eq!(first.unwrap_err().kind(), ErrorKind::Interrupted);
        second.unwrap();
    });
}

#[test]
fn it_is_handed_on_past_the_time_limit_whether_events_come_twice_or_late() {
    for events in [
        "",
        "--double-event 100%",
        "--delay-event 100% --delay-event-for 5s",
    ] {
        let seconds = seconds_unattended(&format!("--timeout 30s {events}")).unwrap();
        assert!(
            (90.0..180.0).contains(&seconds),
            "{seconds} s with {events}"
        );
    }
}

#[test]
fn a_successor_does_not_list_each_of_many_steps_in_each_bucket() {
    let lists = |options: &str| {
        let many_steps = Scenario {
            workers: Some(64),
            passes: Some(4),
            ..scenario(&format!("--scratch-buckets 64 {options}"))
        };
        simulate(&many_steps).unwrap().usage.requests.list
    };
    let calm = lists("");
    let rescued = lists("--kill-first-drivers 1 --strike-drivers-after 20s");
    assert!(
        (calm + 64..calm + 64 * 10).contains(&rescued),
        "{calm}, {rescued}"
    );
}

#[test]
fn a_driver_that_dies_in_the_clean_up_adds_nothing_to_the_seconds() {
    let figures = |options: &str| {
        let slow_sweep = "--stall 100% --fault-keys .sweep- --stall-time 5s";
        simulate(&scenario(&format!("{slow_sweep} --timeout 15m {options}"))).unwrap()
    };
    let calm = figures("");
    let after = calm.seconds as u64 + 3;
    let rescued = figures(&format!(
        "--kill-first-drivers 1 --strike-drivers-after {after}s"
    ));
    assert!(rescued.usage.invocations > calm.usage.invocations);
    assert!(
        (rescued.seconds - calm.seconds).abs() < 2.0,
        "{}",
        rescued.seconds
    );
}

#[test]
fn a_laptop_that_watches_moves_under_ten_kilobytes_a_second() {
    let figures = simulate(&scenario("")).unwrap();
    let bytes_per_s = figures.laptop_bytes as f64 / figures.seconds;
    assert!((100.0..10e3).contains(&bytes_per_s), "{bytes_per_s}");
}

#[test]
fn wait_starts_a_driver_when_all_are_lost() {
    run(async {
        let job = job("--kill-first-drivers 2");
        Command::new(&job).detach().await.unwrap();
        job.await_drivers().await;
        assert_eq!(job.committed_at(), None);
        Command::new(&job).wait().await.unwrap();
        assert!(job.committed_at().is_some());
    });
}

#[test]
fn an_interrupt_ends_the_relay_and_the_job_can_be_resumed() {
    run(async {
        let job = job("--double-event 100%");
        let command = Command::new(&job);
        let mut sort = pin!(command.sort(false));
        within(20 * SECOND, &mut sort).await;
        command.interrupt();
        assert_eq!(sort.await.unwrap_err().kind(), ErrorKind::Interrupted);
        assert!(within(10 * SECOND, job.await_drivers()).await.is_some());
        assert_eq!(job.committed_at(), None);
        Command::new(&job).sort(false).await.unwrap();
    });
}

#[test]
fn a_relay_that_gets_nowhere_ends_with_nobody_watching() {
    for faults in [
        "--kill 100%",
        "--vanish 100%",
        "--pause 100% --pause-for 1h",
        "--dead-names 100% --fault-keys _work/",
    ] {
        run(async {
            let job = job(&format!(
                "--timeout 30s --double-event 100% --kill-mid-upload 100% {faults}"
            ));
            within(5 * SECOND, Command::new(&job).sort(false)).await;
            let ended = within(1200 * SECOND, job.await_drivers()).await;
            assert!(ended.is_some() && job.committed_at().is_none(), "{faults}");
        });
    }
}

/// Detaches a job that is too slow for its limit on cost, under some faults of its drivers. Gives the share
/// of the limit that it spends, and the number of its commands.
fn detach_with_a_limit() -> impl Fn(&str) -> (f64, usize) {
    let calm = run(async {
        let job = job("--timeout 30s");
        Command::new(&job).sort(false).await.unwrap();
        dollars(&job).await
    });
    move |drivers| {
        run(async {
            let job = job(&format!("--timeout 30s --slow 100% {drivers}"));
            let mut command = Command::new(&job);
            let limit = 1.5 * calm;
            command.max_dollars = Some(limit);
            command.detach().await.unwrap();
            let spent = dollars(&job).await;
            assert!(job.committed_at().is_none());
            (spent / limit, job.commands())
        })
    }
}

#[test]
fn the_limit_on_cost_holds_across_handovers_with_nobody_watching() {
    let detach = detach_with_a_limit();
    for drivers in ["", "--kill-driver 30%", "--double-event 100%"] {
        let (share, commands) = detach(drivers);
        assert!(commands > 3);
        assert!(share <= 1.0, "{share} of the limit with {drivers}");
    }
}

/// A frozen driver is billed until its time is up, however soon the job stops.
#[test]
fn so_it_does_if_some_of_those_drivers_are_frozen() {
    let detach = detach_with_a_limit();
    let share = |seed| detach(&format!("--pause-driver 30% --pause-for 1h --seed {seed}")).0;
    let most = (0..60).map(share).fold(0.0, f64::max);
    assert!(most <= 1.0, "{most} of the limit");
}

#[test]
fn the_limit_on_cost_holds_although_drivers_are_frozen_for_good() {
    run(async {
        let job = job("--timeout 30s --slow 100% --pause-driver 50% --pause-for 1h");
        let (mut command, limit) = (Command::new(&job), 0.04);
        command.max_dollars = Some(limit);
        let error = command.sort(false).await.unwrap_err();
        assert!(
            error.to_string().contains("was stopped at a cost"),
            "{error}"
        );
        let spent = dollars(&job).await;
        assert!(spent <= limit, "${spent}");
    });
}

/// Nothing knows of a driver that freezes before its first record. Few seeds pass the limit, so this looks for one.
#[test]
#[should_panic(expected = "known issue")]
fn so_it_does_whichever_of_them_are() {
    for seed in 74..700 {
        run(async {
            let frozen = "--pause-driver 50% --pause-for 1h";
            let job = job(&format!("--timeout 30s --slow 100% {frozen} --seed {seed}"));
            let (mut command, limit) = (Command::new(&job), 0.04);
            command.max_dollars = Some(limit);
            command.sort(false).await.unwrap_err();
            let spent = dollars(&job).await;
            assert!(spent <= limit, "known issue: ${spent} at seed {seed}");
        });
    }
}

/// The reported GB-seconds over the true ones, for a job whose drivers are frozen for so long.
fn billed_share(pause: &str) -> f64 {
    run(async {
        let job = job(&format!(
            "--timeout 60s --pause-driver 50% --pause-for {pause}"
        ));
        let said = Command::new(&job).sort(false).await.unwrap().bill;
        dollars(&job).await;
        said.usage.gb_seconds / job.bill.lock().gb_seconds
    })
}

#[test]
fn drivers_that_were_frozen_are_billed_for_that_time() {
    let share = billed_share("15s");
    assert!((share - 1.0).abs() < 0.05, "{share}");
}

#[test]
#[should_panic(expected = "known issue")]
fn drivers_that_are_frozen_until_their_time_limit_are_billed_for_that_time() {
    let share = billed_share("1h");
    assert!(share > 0.95, "known issue: the bill has only {share} of it");
}

#[test]
fn the_range_of_a_bill_has_drivers_that_are_frozen_until_their_time_limit() {
    for seed in 0..8 {
        run(async {
            let job = job(&format!(
                "--timeout 60s --pause-driver 50% --pause-for 1h --seed {seed}"
            ));
            assert_range_holds(&job, Command::new(&job).sort(false).await.unwrap()).await;
        });
    }
}

async fn assert_range_holds(job: &Tenant, Sorted { bill, .. }: Sorted) {
    let (spent, [least, most]) = (dollars(job).await, bill.range().unwrap());
    assert!((least..=most).contains(&spent), "${spent}, {bill:?}");
    let error = job.bill.lock().gb_seconds - bill.usage.gb_seconds;
    assert!(
        (-bill.below.gb_seconds..=bill.above.gb_seconds).contains(&error),
        "{error}, {bill:?}"
    );
}

#[test]
#[should_panic(expected = "known issue")]
fn a_driver_that_dies_before_its_first_record_is_billed() {
    run(async {
        let job = job("--kill-first-drivers 1 --strike-drivers-after 1ms");
        let said = Command::new(&job).sort(false).await.unwrap().bill.usage;
        dollars(&job).await;
        let made = job.bill.lock().invocations;
        assert_eq!(said.invocations, made, "known issue: one is missing");
    });
}

/// Until there is a job, there is no session to keep their lines.
#[test]
#[should_panic(expected = "known issue")]
fn drivers_that_are_stopped_before_any_job_has_begun_are_billed() {
    run(async {
        let job = job("--slow-down 100% --fault-keys input-");
        let command = Command::new(&job);
        let end = interrupted(&command, command.sort(false), sleep(60 * SECOND)).await;
        assert_eq!(kind(end), Some(ErrorKind::Interrupted));
        set_faults(&job, "");
        let said = Command::new(&job).sort(false).await.unwrap().bill;
        let share = said.dollars() / dollars(&job).await;
        assert!(share > 0.95, "known issue: the bill has only {share} of it");
    });
}

/// A merger makes most of its reads before its first record. If it is killed then, only its reply tells
/// of it, and none comes from a second delivery or to a driver that has handed over.
#[test]
#[should_panic(expected = "known issue")]
fn unwatched_workers_that_die_before_their_first_records_are_billed() {
    for seed in 0..8 {
        run(async {
            let faults = "--kill-mid-upload 15% --invoke-twice 40%";
            let options = format!("--link 2MB --timeout 12s --seed {seed} {faults}");
            let scenario = Scenario {
                driver: Some(Driver::Cloud),
                workers: Some(4),
                worker_link: Some(2e6),
                passes: Some(2),
                file_bytes: Some(1_000_000),
                whole_cores: true,
                ..Scenario::new(45_000_000, from_arguments(options.split(' ')).unwrap())
            };
            let job = Tenant::new(&World::new(scenario), 0, false);
            Command::new(&job).detach().await.unwrap();
            dollars(&job).await;
            let count = |it: Requests| (it.get + it.put + it.list) as f64;
            let used = count(job.bill.lock().requests);
            let (_, status) = Command::new(&job).status().await.unwrap();
            let share = count(status.bill.usage.requests) / used;
            assert!(
                share >= 0.95,
                "known issue: the bill has only {share} of the requests"
            );
        });
    }
}

/// They pass for drivers that an outage has cut off until their time limit.
#[test]
fn the_range_of_a_bill_has_two_drivers_that_are_killed_at_one_moment() {
    run(async {
        // No worker lives to show that the store has answered.
        let job = job(
            "--timeout 60s --kill-first-drivers 2 --strike-drivers-after 5s --mass-kill 100% --mass-kill-after 6s",
        );
        Command::new(&job).detach().await.unwrap();
        sleep(90 * SECOND).await;
        assert_range_holds(&job, Command::new(&job).wait().await.unwrap()).await;
    });
}

/// A file's checksum does not say which split was misread, so they are all read again.
#[test]
fn a_misread_file_that_takes_longer_than_a_shift_to_read_again_is_sorted() {
    run(async {
        let one_file = Scenario {
            bytes: 1_000_000_000,
            input_file_bytes: 1_000_000_000,
            ..scenario("--timeout 16s")
        };
        let job = Tenant::new(&World::new(one_file), 0, false);
        let calm = Faults::from(job.world.conditions());
        let mut flipping = calm.clone();
        flipping.store.flip_byte = 0.2;
        Command::new(&job).detach().await.unwrap();
        job.world.set_faults(flipping);
        sleep(60 * SECOND).await;
        job.world.set_faults(calm);
        Command::new(&job).wait().await.unwrap();
    });
}
