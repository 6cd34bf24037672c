//! The limits and the bill, where workers of every size hang until the kernel kills them.

use rayon::prelude::*;
use skysort_engine::Driver;

use super::*;

fn job_with(options: &str, seed: u64) -> Arc<Tenant> {
    let options = format!("--link 2MiB --scratch-buckets 0 --seed {seed} {options}");
    let scenario = Scenario {
        workers: Some(WORKERS),
        worker_link: Some(2e6),
        passes: Some(2),
        whole_cores: true,
        ..Scenario::new(
            600_000_000,
            from_arguments(options.split_whitespace()).unwrap(),
        )
    };
    Tenant::new(&World::new(scenario), 0, true)
}

/// What has come of a sort whose workers all hang.
#[derive(Debug)]
struct Hung {
    most_workers: u32,
    /// The true cost.
    dollars: f64,
    /// The cost that `status` gives once every worker has ended, unless the limit has kept the job from beginning.
    said_dollars: Option<f64>,
}

fn hung(driver: Driver, seed: u64, max_dollars: Option<f64>) -> Hung {
    run(async {
        let job = job_with("--hang-below 1TiB", seed);
        let mut command = Command::with(&job, |it| it.driver = Some(driver));
        command.max_dollars = max_dollars;
        let (mut sort, mut most_workers) = (pin!(command.sort(false)), 0);
        let end = loop {
            most_workers = most_workers.max(job.world.launcher.running());
            if let Some(end) = within(SECOND / 4, &mut sort).await {
                break end;
            }
        };
        let kind = end.err().map(|it| it.kind());
        let causes = [ErrorKind::CostLimit, ErrorKind::Outage, ErrorKind::Worker];
        assert!(kind.is_none_or(|it| causes.contains(&it)), "{kind:?}");
        job.await_drivers().await;
        Hung {
            most_workers,
            dollars: dollars(&job).await,
            said_dollars: (Command::new(&job).status().await)
                .map(|it| it.1.bill.dollars())
                .ok(),
        }
    })
}

#[test]
fn workers_that_hang_keep_to_the_limit_on_workers() {
    for seed in 0..4 {
        let hung = hung(Driver::Laptop, seed, None);
        assert_eq!(hung.most_workers, WORKERS, "{hung:?}, seed {seed}");
    }
}

#[test]
fn workers_that_hang_keep_to_the_cost_limit() {
    let limits = [0.015, 0.02, 0.03, 0.05, 0.08];
    let cases = [Driver::Laptop, Driver::Cloud].map(|by| limits.map(|limit| (by, limit)));
    (cases.concat().into_par_iter()).for_each(|(driver, limit)| {
        for seed in 0..4 {
            let hung = hung(driver, seed, Some(limit));
            assert!(hung.dollars <= limit, "{hung:?}, {driver:?}, ${limit}");
        }
    });
}

#[test]
fn workers_that_hang_are_billed_until_they_are_killed() {
    for (seed, limit) in (0..4).flat_map(|seed| [(seed, None), (seed, Some(0.03))]) {
        let hung = hung(Driver::Laptop, seed, limit);
        let share = hung.said_dollars.unwrap() / hung.dollars;
        assert!((share - 1.0).abs() <= 0.05, "{hung:?}, {limit:?}");
    }
}
