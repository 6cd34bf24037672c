//! What a job loses while part of the cloud is slow or lost, in virtual time.

use std::time::Duration;

use futures::future::join;
use skysort_core::cost::{Architecture, Prices};
use skysort_local_cloud::from_arguments;

use crate::laptop::Command;
use crate::scenario::Scenario;
use crate::tenant::{Event, Tenant};
use crate::time::{run, sleep};
use crate::world::{Faults, World};

/// What a job took.
#[derive(Clone, Copy, Debug)]
struct Took {
    seconds: f64,
    dollars: f64,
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
            dollars,
            most_workers: running.max().unwrap(),
        }
    })
}

fn calm(scenario: &Scenario) -> Took {
    struck(scenario, [0, 0], |_| {})
}

#[test]
fn a_job_loses_little_more_than_the_time_for_which_invoke_fails() {
    let mut late = Vec::new();
    for (quota, workers) in [(64, None), (1000, Some(64))] {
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
                assert!(took.dollars < 1.3 * calm.dollars, "{took:?}, {calm:?}");
                late.push((took.seconds - calm.seconds).round());
            }
        }
    }
    assert!(late.iter().all(|&seconds| seconds <= 15.0), "{late:?}");
}
