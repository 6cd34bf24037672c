//! What a job loses while part of the cloud is slow or lost, in virtual time.

use std::time::Duration;

use futures::future::join;
use rayon::prelude::*;
use skysort_core::cost::{Architecture, Prices};
use skysort_local_cloud::from_arguments;

use crate::history::Family;
use crate::laptop::Command;
use crate::scenario::{Arrival, Scenario, simulate};
use crate::tenant::{Event, Tenant};
use crate::time::{run, sleep};
use crate::world::{Faults, World};

/// What a job took.
#[derive(Clone, Copy, Debug)]
struct Took {
    seconds: f64,
    most_workers: i32,
}

/// A job of three passes and about a minute, on small workers with slow links.
fn small_job(megabytes: u64, options: &str) -> Scenario {
    let options = format!("--link 256KiB --memory 64MiB {options}");
    let conditions = from_arguments(options.split_whitespace()).unwrap();
    Scenario {
        passes: Some(3),
        worker_link: Some(f64::from(256 << 10)),
        whole_cores: true,
        ..Scenario::new(megabytes * 1_000_000, conditions)
    }
}

/// Sorts under the faults that `strike` sets, which last `during` these seconds. The bill must be true.
fn struck(scenario: &Scenario, during: [u64; 2], strike: impl FnOnce(&mut Faults)) -> Took {
    run(async {
        let job = Tenant::new(&World::new(scenario.clone()), 0, true);
        let faults = async {
            let calm = Faults::from(job.world.conditions());
            let mut faults = calm.clone();
            strike(&mut faults);
            sleep(Duration::from_secs(during[0])).await;
            job.world.set_faults(faults);
            sleep(Duration::from_secs(during[1] - during[0])).await;
            job.world.set_faults(calm);
        };
        let command = Command::new(&job);
        let sorted = join(faults, command.sort(false)).await.1.unwrap();
        job.world.settle().await;
        let dollars = Prices::lambda(Architecture::X86_64).dollars(&job.bill.lock());
        let said = sorted.bill.dollars();
        let [least, most] = sorted.bill.range().unwrap_or([said; 2]);
        let billed = 0.95 * least..1.05 * most;
        assert!(billed.contains(&dollars), "{dollars} is not in {billed:?}");
        let running = job.log().into_iter().scan(0, |running, event| {
            *running += i32::from(matches!(event, Event::Started { .. }));
            *running -= i32::from(matches!(event, Event::Stopped(_)));
            Some(*running)
        });
        Took {
            seconds: sorted.seconds,
            most_workers: running.max().unwrap(),
        }
    })
}

fn calm(scenario: &Scenario) -> Took {
    struck(scenario, [0, 0], |_| {})
}

#[test]
fn a_job_loses_little_more_than_the_time_for_which_invoke_fails() {
    let delays = |quota: u32, workers: Option<u32>| {
        let mut late = Vec::new();
        for seed in 0..3 {
            let scenario = Scenario {
                workers,
                ..small_job(150, &format!("--concurrency {quota} --seed {seed}"))
            };
            let calm = calm(&scenario);
            for from_s in [0, 8, 12, 20, 26] {
                let during = [from_s, from_s + 10];
                let took = struck(&scenario, during, |it| it.fails_invokes = true);
                assert!(took.most_workers <= 64, "{took:?}");
                late.push((took.seconds - calm.seconds).round());
            }
        }
        late.sort_by(f64::total_cmp);
        late
    };
    let late = delays(64, None);
    assert!(late[14] <= 15.0, "{late:?}");
    // If the first failures are a pass's whole first wave, nothing shows that its workers are not frozen.
    // Lambda does not enforce `--workers`, so their slots are then held for a minute.
    let late = delays(1000, Some(64));
    assert!(late[8] <= 20.0 && late[14] <= 75.0, "{late:?}");
}

/// The slowest of some seeds' jobs under `faults`, as a multiple of the same job without them.
fn slowest(job: impl Fn(&str) -> Scenario + Sync, faults: &str) -> f64 {
    let seconds = |options: String| simulate(&job(&options)).unwrap().seconds;
    let ratio =
        |seed| seconds(format!("--seed {seed} {faults}")) / seconds(format!("--seed {seed}"));
    (100..104)
        .into_par_iter()
        .map(ratio)
        .reduce(|| 0.0, f64::max)
}

/// A job with the main job's share of input for each worker.
fn week(options: &str) -> Scenario {
    let options = format!("--concurrency 40 {options}");
    Scenario {
        passes: Some(3),
        ..Scenario::new(
            200_000_000_000,
            from_arguments(options.split_whitespace()).unwrap(),
        )
    }
}

#[test]
fn workers_that_vanish_in_numbers_are_replaced_at_once() {
    let ratio = slowest(week, "--vanish 20%");
    assert!(ratio < 1.3, "{ratio}");
}

#[test]
fn requests_that_stall_get_second_tries_however_many_they_are() {
    let ratio = slowest(week, "--stall 10% --fault-keys _work/");
    assert!(ratio < 1.3, "{ratio}");
}

#[test]
fn a_bucket_that_dies_between_the_merges_costs_little_more_than_its_share() {
    let ratio = slowest(week, "--dead-buckets 1 --dead-after 135s");
    assert!(ratio < 1.25, "{ratio}");
}

#[test]
fn the_promises_hold_while_part_of_the_store_is_slow() {
    let seeds = Family::Busy.standing_seeds().into_par_iter();
    let endings: Vec<_> = seeds.map(|seed| Family::Busy.replay(seed)).collect();
    let failures = Vec::from_iter(endings.iter().filter_map(|it| it.as_ref().err()));
    assert!(failures.is_empty(), "{failures:#?}");
    // None of these has a file of several pieces.
    let with_moves = endings.iter().flatten().filter(|it| it.moved_files > 0);
    let with_moves = with_moves.count();
    assert!(with_moves >= 5, "parts left slow names in {with_moves}");
}

#[test]
fn jobs_take_turns_while_the_first_bucket_is_dead() {
    // Workers stop at their next records, which are 10 s apart, so the moment of its arrival matters.
    let slowest_s = |options: &str| {
        let small_job_s = |at_s| {
            let (bytes, at) = (2_000_000_000, Duration::from_secs(at_s));
            let also = vec![Arrival { bytes, at }];
            let scenario = Scenario {
                also,
                ..week(options)
            };
            simulate(&scenario).unwrap().job_seconds[1]
        };
        [30, 33, 36]
            .into_par_iter()
            .map(small_job_s)
            .reduce(|| 0.0, f64::max)
    };
    let (calm, struck) = (slowest_s(""), slowest_s("--dead-buckets 1"));
    assert!(struck < calm + 10.0, "{struck} s, and {calm} s when calm");
}

#[test]
fn a_server_with_a_queue_gets_little_more_load_than_its_share() {
    // The server needs twice the calm job's time for one try of each of its requests.
    let job = |options: &str| small_job(50, &format!("--concurrency 24 {options}"));
    let ratio = slowest(job, "--busy-names 4% --busy-rate 250KB");
    assert!(ratio < 5.0, "{ratio}");
}

#[test]
fn workers_that_hang_at_their_memory_limit_hold_the_quota_only_briefly() {
    let calm = simulate(&week("")).unwrap();
    let below_mib = (calm.plan.memory_of(1) >> 20) + 1;
    let hung = simulate(&week(&format!("--hang-below {below_mib}MiB"))).unwrap();
    let late_s = hung.seconds - calm.seconds;
    // Each of the two merges finds out for itself.
    assert!((45.0..200.0).contains(&late_s), "{late_s}");
}
