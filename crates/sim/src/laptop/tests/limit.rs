//! The limit on workers, where a driver takes over from one that was killed.

use skysort_core::formats::sealed::unseal;
use skysort_core::formats::session::Session;
use skysort_core::names::PART;

use super::*;
use crate::store::Content;
use crate::world::Faults;

/// Each gives another moment, since at some the driver happens to save its session.
const LINKS: [f64; 3] = [3e6, 4e6, 5e6];

fn starts(job: &Tenant) -> usize {
    let log = job.log().into_iter();
    log.filter(|it| matches!(it, Event::Started { .. })).count()
}

/// The clean-up closes the rows of the first driver's workers, which run on to their next records.
#[test]
fn a_driver_that_takes_over_a_job_as_it_is_cancelled_starts_no_worker() {
    let abandoned = async || {
        let job = job(1e6);
        within(3 * SECOND, Command::new(&job).sort(false)).await;
        job
    };
    let takeover = run(async { time_to_store(&abandoned().await, "lease.json").await });
    for early_ms in (0..400).step_by(40) {
        let workers = run(async {
            let job = abandoned().await;
            let second = Command::new(&job);
            let mut sort = pin!(second.sort(false));
            within(takeover - Duration::from_millis(early_ms), &mut sort).await;
            Command::new(&job).cancel().await.unwrap();
            assert_eq!(sort.await.unwrap_err().kind(), ErrorKind::Cancelled);
            most_workers(&job)
        });
        assert!(
            workers <= WORKERS,
            "{workers} workers, {early_ms} ms before"
        );
    }
}

/// A job whose driver is killed as it starts the mergers, before its session lists them. Their first
/// records are so late that the next driver has taken over. Gives the most workers that ran at once,
/// and how many ran once those records had come. Unless `all` of that driver's records are late, only one is.
fn workers_beside_unknown_ones(link: f64, all: bool) -> (u32, usize) {
    const LATE: Duration = Duration::from_secs(10);
    let merger = |event| match event {
        Event::Started { worker, names } if names.iter().any(|it| it.starts_with(PART)) => {
            Some(worker.record)
        }
        _ => None,
    };
    run(async {
        let job = job(link);
        let first = Command::new(&job);
        let mut sort = Box::pin(first.sort(false));
        let record = loop {
            match job.log().into_iter().find_map(merger) {
                Some(record) => break record,
                None => drop(within(SECOND / 100, &mut sort).await),
            }
        };
        let calm = Faults::from(job.world.conditions());
        let mut stalled = calm.clone();
        stalled.store.stall = 1.0;
        stalled.store.stall_time = LATE;
        stalled.store.fault_keys = match all {
            true => record.rsplit_once('-').unwrap().0.to_owned(),
            false => record,
        };
        job.world.set_faults(stalled);
        within(SECOND / 10, sort).await;
        let watch = async {
            sleep(LATE).await;
            job.world.set_faults(calm);
            sleep(LATE).await;
            let log = job.log().into_iter();
            starts(&job) - log.filter(|it| matches!(it, Event::Stopped(_))).count()
        };
        let running = join(within(3 * LATE, Command::new(&job).sort(false)), watch)
            .await
            .1;
        (most_workers(&job), running)
    })
}

#[test]
fn workers_whose_first_records_come_after_a_takeover_stop() {
    for (_, running) in LINKS.map(|link| workers_beside_unknown_ones(link, true)) {
        assert!(running <= WORKERS as usize, "{running} workers ran on");
    }
}

/// Nothing in the store shows them until then. If all records were late, the takeover could be as late.
#[test]
#[should_panic(expected = "known issue")]
fn workers_that_have_no_record_yet_count_against_the_next_drivers_limit() {
    for (most, _) in LINKS.map(|link| workers_beside_unknown_ones(link, false)) {
        assert!(most <= WORKERS, "known issue: {most} workers ran at once");
    }
}

/// The key of the first driver's session. A driver draws the same one in the same world.
async fn first_session() -> String {
    let rehearsal = job(10e6);
    within(3 * SECOND, Command::new(&rehearsal).sort(false)).await;
    let session = rehearsal.log().into_iter().find_map(|event| match event {
        Event::Stored { key, .. } if key.contains(".session-") && !key.contains("lease") => {
            Some(key)
        }
        _ => None,
    });
    session.unwrap()
}

fn stall_saves(faults: &mut Faults, session: &str, share: f64) {
    faults.store.stall = share;
    faults.store.stall_time = 3600 * SECOND;
    faults.store.fault_keys = session.rsplit_once('/').unwrap().1.to_owned();
}

/// A job whose first workers all freeze, once its driver has had the time to replace them and has been
/// killed. If `saves_hang`, that driver has stored no session.
async fn job_with_frozen_workers(saves_hang: bool) -> Arc<Tenant> {
    let session = first_session().await;
    let job = job(10e6);
    let calm = Faults::from(job.world.conditions());
    let mut faults = calm.clone();
    (faults.functions.pause, faults.functions.pause_for) = (1.0, 50 * SECOND);
    stall_saves(&mut faults, &session, f64::from(saves_hang));
    job.world.set_faults(faults);
    within(30 * SECOND, Command::new(&job).sort(false)).await;
    job.world.set_faults(calm);
    let is_save = |it: &Event| matches!(it, Event::Stored { key, .. } if *key == session);
    assert_eq!(job.log().iter().any(is_save), !saves_hang);
    job
}

#[test]
fn frozen_workers_that_a_killed_driver_has_replaced_count_against_the_next_drivers_limit() {
    for saves_hang in [false, true] {
        let most = run(async {
            let job = job_with_frozen_workers(saves_hang).await;
            Command::new(&job).sort(false).await.unwrap();
            most_workers(&job)
        });
        assert_eq!(most, WORKERS, "saves hang: {saves_hang}");
    }
}

#[test]
fn frozen_workers_are_stopped_once_a_session_lists_them() {
    let log = run(async { job_with_frozen_workers(false).await.log() });
    let is_stop = |it: &&Event| matches!(it, Event::Deleted { key } if key.contains("/attempts/"));
    assert_eq!(log.iter().filter(is_stop).count(), WORKERS as usize);
}

/// They cannot be told from workers that have vanished, whose slots must be given away in the end.
#[test]
#[should_panic(expected = "known issue")]
fn workers_that_are_frozen_for_minutes_count_against_the_limit() {
    let most = run(async {
        let job = job(10e6);
        let calm = Faults::from(job.world.conditions());
        let mut faults = calm.clone();
        (faults.functions.pause, faults.functions.pause_for) = (1.0, 200 * SECOND);
        job.world.set_faults(faults);
        let command = Command::new(&job);
        let mut sort = pin!(command.sort(false));
        within(30 * SECOND, &mut sort).await;
        job.world.set_faults(calm);
        // The log calls such a worker stopped, so the launcher is asked.
        let mut most = 0;
        while within(SECOND, &mut sort).await.is_none() {
            most = most.max(job.world.launcher.running());
        }
        most
    });
    assert!(most <= WORKERS, "known issue: {most} workers ran at once");
}

/// The most workers that run at once after a driver is killed with no session stored, so that only
/// their records show its workers.
fn most_workers_known_by_records(are_damaged: bool) -> u32 {
    run(async {
        let (session, job) = (first_session().await, job(10e6));
        let mut faults = Faults::from(job.world.conditions());
        stall_saves(&mut faults, &session, 1.0);
        job.world.set_faults(faults);
        within(3 * SECOND, Command::new(&job).sort(false)).await;
        let mut faults = Faults::from(job.world.conditions());
        faults.store.corrupt_object = f64::from(are_damaged);
        faults.store.damage_keys = "/attempts/".to_owned();
        job.world.set_faults(faults);
        within(20 * SECOND, Command::new(&job).sort(false)).await;
        most_workers(&job)
    })
}

#[test]
fn workers_whose_records_are_damaged_count_against_the_next_drivers_limit() {
    assert_eq!(most_workers_known_by_records(false), WORKERS);
    assert_eq!(most_workers_known_by_records(true), WORKERS);
}

/// The clean-up finds no records to delete, which is what stops other workers.
#[test]
fn workers_whose_first_records_come_after_the_end_of_their_job_stop() {
    run(async {
        let job = job(1e6);
        let calm = Faults::from(job.world.conditions());
        let mut failing = calm.clone();
        failing.store.internal_error = 1.0;
        let session = first_session().await;
        let (_, id) = session.trim_end_matches(".json").rsplit_once('-').unwrap();
        failing.store.fault_keys = format!("/attempts/{id}");
        job.world.set_faults(failing);
        within(5 * SECOND, Command::new(&job).sort(false)).await;
        Command::new(&job).cancel().await.unwrap();
        assert_eq!(job.world.launcher.running(), WORKERS);
        job.world.set_faults(calm);
        sleep(5 * SECOND).await;
        assert_eq!(job.world.launcher.running(), 0);
    });
}

/// In some, a run reads parts back while workers of the last pass are frozen after their last records.
#[test]
fn workers_that_are_frozen_as_their_run_ends_count_against_the_next_runs_limit() {
    for seed in 0..40 {
        let most = run(async {
            let mut scenario = job(10e6).world.scenario.clone();
            scenario.conditions.seed = seed;
            let faults = &mut scenario.conditions.functions;
            (faults.pause, faults.pause_for) = (1.0, 5 * SECOND);
            let job = Tenant::new(&World::new(scenario), 0, true);
            let command = Command::new(&job);
            let (mut sort, mut most) = (pin!(command.sort(false)), 0);
            while within(SECOND / 10, &mut sort).await.is_none() {
                most = most.max(job.world.launcher.running());
            }
            most
        });
        assert!(most <= WORKERS, "{most} workers ran at once, seed {seed}");
    }
}

/// An older save would hide from the next driver the workers that only a newer one lists.
#[test]
fn a_save_that_was_held_up_never_replaces_a_later_one() {
    for seed in 0..10 {
        let saves = run(async {
            let mut scenario = job(10e6).world.scenario.clone();
            scenario.conditions.seed = seed;
            let job = Tenant::new(&World::new(scenario), 0, true);
            let mut faults = Faults::from(job.world.conditions());
            (faults.store.stall, faults.store.stall_time) = (0.3, 15 * SECOND);
            faults.store.fault_keys = ".session-".to_owned();
            job.world.set_faults(faults);
            Command::new(&job).sort(false).await.unwrap();
            sleep(60 * SECOND).await;
            let save = |event| match event {
                Event::Stored { key, object } if key.contains(".session-") => {
                    let Content::Bytes(bytes) = object.content else {
                        return None;
                    };
                    unseal::<Session>(&bytes).ok().map(|it| it.seconds)
                }
                _ => None,
            };
            Vec::from_iter(job.log().into_iter().filter_map(save))
        });
        assert!(
            saves.len() > 1 && saves.is_sorted(),
            "{saves:?}, seed {seed}"
        );
    }
}
