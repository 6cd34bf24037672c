//! One job, with drivers that are killed, interrupted, put to sleep and run side by side.

mod bill;
mod hanging;
mod limit;
mod many_parts;
mod outage;
#[cfg(debug_assertions)]
mod outcome;
mod slow_link;

use std::collections::BTreeSet;
use std::pin::pin;

use futures::future::{join, try_join_all};
use skysort_core::cost::{Architecture, Prices};
use skysort_engine::ErrorKind;
use skysort_local_cloud::{Conditions, from_arguments};

use super::*;
use crate::scenario::Scenario;
use crate::time::run;
use crate::world::{Faults, World};

const WORKERS: u32 = 8;
const SECOND: Duration = Duration::from_secs(1);

/// A job of two passes that take about 15 s each, if links are as fast as its driver assumes.
fn job(link: f64) -> Arc<Tenant> {
    distant_job(link, Duration::from_millis(80))
}

fn distant_job(link: f64, client_round_trip: Duration) -> Arc<Tenant> {
    let mut conditions = Conditions {
        link,
        client_round_trip,
        scratch_buckets: 0,
        ..Conditions::default()
    };
    conditions.functions.memory_bytes = 128 << 20;
    let scenario = Scenario {
        workers: Some(WORKERS),
        worker_link: Some(10e6),
        passes: Some(2),
        whole_cores: true,
        ..Scenario::new(1_000_000_000, conditions)
    };
    Tenant::new(&World::new(scenario), 0, true)
}

/// What the job has truly cost, once its workers have ended.
async fn dollars(job: &Tenant) -> f64 {
    job.world.settle().await;
    Prices::lambda(Architecture::X86_64).dollars(&job.bill.lock())
}

fn most_workers(job: &Tenant) -> u32 {
    let (mut running, mut most) = (BTreeSet::new(), 0);
    for event in job.log() {
        match event {
            Event::Started { worker, .. } => running.insert(worker.record),
            Event::Stopped(worker) => running.remove(&worker.record),
            _ => continue,
        };
        most = most.max(running.len() as u32);
    }
    most
}

/// How long a `sort` of `job` takes until it has stored an object whose name has this `ending`.
async fn time_to_store(job: &Arc<Tenant>, ending: &str) -> Duration {
    let (began, mut seen) = (job.world.elapsed(), job.log().len());
    let command = Command::new(job);
    let mut sort = pin!(command.sort(false));
    loop {
        assert!(within(SECOND / 10, &mut sort).await.is_none());
        for event in job.log().split_off(seen) {
            seen += 1;
            if let Event::Stored { key, object } = event
                && key.ends_with(ending)
            {
                return object.written_at - began;
            }
        }
    }
}

/// Has `drivers` finish a job, which must take no more workers and little more of their time than
/// it does with one driver, and no more than `delay` longer.
fn assert_as_with_one_driver(delay: Duration, drivers: impl AsyncFnOnce(&Arc<Tenant>)) {
    let measure = async |job: &Tenant| {
        let time = job.world.elapsed();
        job.world.settle().await;
        (time, job.bill.lock().gb_seconds, most_workers(job))
    };
    let (calm_time, calm_gb_seconds, _) = run(async {
        let job = job(10e6);
        Command::new(&job).sort(false).await.unwrap();
        measure(&job).await
    });
    let (time, gb_seconds, workers) = run(async {
        let job = job(10e6);
        drivers(&job).await;
        measure(&job).await
    });
    assert!(workers <= WORKERS, "{workers} workers ran at once");
    assert!(
        gb_seconds < 1.05 * calm_gb_seconds,
        "{gb_seconds} GB-seconds, not {calm_gb_seconds}"
    );
    assert!(time < calm_time + delay, "{time:?}, not {calm_time:?}");
}

#[test]
fn a_prompt_resume_after_a_kill_redoes_nothing() {
    for killed_s in [1, 4, 9, 20] {
        assert_as_with_one_driver(8 * SECOND, async |job| {
            assert!(
                within(killed_s * SECOND, Command::new(job).sort(false))
                    .await
                    .is_none()
            );
            Command::new(job).sort(false).await.unwrap();
        });
    }
}

#[test]
fn a_prompt_resume_after_an_interrupt_does_not_even_wait() {
    for interrupted_s in [1, 4, 9, 20] {
        assert_as_with_one_driver(4 * SECOND, async |job| {
            let first = Command::new(job);
            let press = async {
                sleep(interrupted_s * SECOND).await;
                first.interrupt();
            };
            join(first.sort(false), press).await.0.unwrap_err();
            Command::new(job).sort(false).await.unwrap();
        });
    }
}

#[test]
fn a_second_driver_follows_the_first() {
    for later_ms in [0, 100, 300, 5000] {
        assert_as_with_one_driver(4 * SECOND, async |job| {
            let second = async {
                sleep(Duration::from_millis(later_ms)).await;
                Command::new(job).sort(false).await
            };
            let (first, second) = join(Command::new(job).sort(false), second).await;
            assert_eq!(first.unwrap().manifest, second.unwrap().manifest);
        });
    }
}

#[test]
fn a_driver_that_wakes_to_find_another_leading_starts_no_workers() {
    for asleep_s in [10, 14, 20] {
        assert_as_with_one_driver(8 * SECOND, async |job| {
            let sleeper = Command::new(job);
            let mut first = pin!(sleeper.sort(false));
            assert!(within(3 * SECOND, &mut first).await.is_none());
            let wake = async {
                sleep(asleep_s * SECOND).await;
                first.await
            };
            let (first, second) = join(wake, Command::new(job).sort(false)).await;
            assert_eq!(first.unwrap().manifest, second.unwrap().manifest);
        });
    }
}

#[test]
fn drivers_whose_renewals_outlast_a_term_finish_the_job_one_at_a_time() {
    for (round_trip_s, drivers) in [(6, 1), (6, 2), (9, 1), (9, 2)] {
        let workers = run(async {
            let job = distant_job(10e6, round_trip_s * SECOND);
            let commands = Vec::from_iter((0..drivers).map(|_| Command::new(&job)));
            let sorts = try_join_all(commands.iter().map(|it| it.sort(false)));
            within(600 * SECOND, sorts).await.expect("it ends").unwrap();
            most_workers(&job)
        });
        assert!(workers <= WORKERS, "{workers} workers ran at once");
    }
}

#[test]
fn the_cost_limit_holds_when_links_are_far_slower_than_assumed() {
    let calm = run(async {
        let job = job(10e6);
        Command::new(&job).sort(false).await.unwrap();
        dollars(&job).await
    });
    let limited = |link, limit| {
        run(async {
            let job = job(link);
            let mut command = Command::new(&job);
            command.max_dollars = Some(limit);
            let error = command.sort(false).await.err().map(|error| error.kind());
            (error, dollars(&job).await / limit)
        })
    };
    assert_eq!(limited(10e6, 1.3 * calm).0, None);
    for link in [1e6, 3e6] {
        let (error, share) = limited(link, 1.3 * calm);
        assert_eq!(error, Some(ErrorKind::CostLimit));
        assert!(
            (0.7..=1.0).contains(&share),
            "{share} of the limit was spent"
        );
    }
}

/// A part whose writer was killed has no receipt, and its reader can be the only worker of a run.
#[test]
fn a_job_whose_workers_mostly_die_gets_its_parts_read() {
    for seed in 0..16 {
        run(async {
            let options = "--link 2MiB --memory 128MiB --scratch-buckets 0 --kill-after-put 40%";
            let options = format!("{options} --seed {seed}");
            let conditions: Conditions = from_arguments(options.split_whitespace()).unwrap();
            let scenario = Scenario {
                workers: Some(2),
                worker_link: Some(conditions.link),
                passes: Some(2),
                file_bytes: Some(4_000_000),
                ..Scenario::new(40_000_000, conditions)
            };
            let job = Tenant::new(&World::new(scenario), 0, true);
            if let Err(error) = Command::new(&job).sort(false).await {
                panic!("seed {seed}: {error}");
            }
        });
    }
}

/// Its predecessor's workers seem silent, and so does each of its own.
#[test]
fn a_resume_ends_though_every_request_for_a_record_stalls() {
    let patience = Settings::default().patience;
    for (stall_s, expected) in [(4, None), (3000, Some(ErrorKind::Outage))] {
        run(async {
            let job = job(10e6);
            let mut stalled = Faults::from(job.world.conditions());
            stalled.store.stall = 1.0;
            stalled.store.stall_time = stall_s * SECOND;
            stalled.store.fault_keys = "/attempts/".to_owned();
            job.world.set_faults(stalled);
            within(3 * SECOND, Command::new(&job).sort(false)).await;
            let resumed = within(patience + 15 * SECOND, Command::new(&job).sort(false)).await;
            let error = resumed.expect("it ends").err().map(|it| it.kind());
            assert_eq!(error, expected, "with stalls of {stall_s} s");
        });
    }
}
