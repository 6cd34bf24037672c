//! What a change of drivers costs a job that has too many cells to list.

use skysort_core::cost::Usage;
use skysort_engine::State;

use super::*;

const WORKERS: u32 = 100;
const SAMPLE_PERIOD: Duration = Duration::from_millis(100);

/// What an unattended job did.
struct Course {
    /// How many functions were running at each sample.
    running: Vec<u32>,
    /// When each worker began that moves records, in order.
    starts_s: Vec<f64>,
    /// When the first pass had nearly no work left to hand out.
    busy_until_s: f64,
    usage: Usage,
}

/// A job of three passes and some 10,000 cells, whose first pass takes 200 s.
fn large_scenario(options: &str) -> Scenario {
    Scenario {
        bytes: 200_000_000_000,
        workers: Some(WORKERS),
        passes: Some(3),
        ..scenario(&format!("--scratch-buckets 16 {options}"))
    }
}

fn course(options: &str) -> Course {
    run(async {
        let job = Tenant::new(&World::new(large_scenario(options)), 0, false);
        Command::new(&job).detach().await.unwrap();
        let mut running = vec![0; job.world.elapsed().div_duration_f64(SAMPLE_PERIOD) as usize];
        while job.committed_at().is_none() {
            running.push(job.world.launcher.running());
            assert!(running.len() < 20_000, "the job has stopped");
            sleep(SAMPLE_PERIOD).await;
        }
        dollars(&job).await;
        let passes = job.timeline.lock().passes.clone();
        let mut starts_s = Vec::from_iter(passes.iter().flat_map(|it| it.starts_s.clone()));
        starts_s.sort_by(f64::total_cmp);
        Course {
            running,
            starts_s,
            busy_until_s: passes[0].starts_s[passes[0].starts_s.len() * 9 / 10],
            usage: *job.bill.lock(),
        }
    })
}

impl Course {
    /// The longest that a slot was idle while the first pass had work for it, and when it became so.
    fn longest_idle_s(&self) -> (f64, f64) {
        let idle = |(sample, &running): (usize, &u32)| {
            let now_s = SAMPLE_PERIOD.as_secs_f64() * sample as f64;
            // Drivers are functions too, and a few slots are kept for repairs.
            let free = (WORKERS - 1).saturating_sub(running).checked_sub(1)? as usize;
            let next = self.starts_s.partition_point(|&it| it < now_s);
            let is_busy = (5.0..self.busy_until_s).contains(&now_s);
            is_busy.then(|| (self.starts_s[next + free] - now_s, now_s))
        };
        let idles = self.running.iter().enumerate().filter_map(idle);
        idles.max_by(|a, b| a.0.total_cmp(&b.0)).unwrap_or_default()
    }
}

#[test]
fn a_planned_handover_leaves_no_slot_idle_for_two_seconds() {
    let (idle_s, at_s) = course("--timeout 80s").longest_idle_s();
    assert!(idle_s < 2.0, "{idle_s} s from {at_s} s");
}

/// An adopted worker's death shows only as silence.
#[test]
#[should_panic(expected = "known issue")]
fn a_planned_handover_leaves_no_slot_idle_for_two_seconds_while_workers_die() {
    let (idle_s, at_s) = course("--timeout 80s --kill 20%").longest_idle_s();
    assert!(idle_s < 2.0, "known issue: {idle_s} s from {at_s} s");
}

#[test]
fn a_killed_drivers_heir_starts_work_within_ten_seconds_and_remakes_no_cells() {
    let calm = course("--timeout 200s").usage.requests;
    for moment_s in [70, 140] {
        let kill = format!("--kill-first-drivers 1 --strike-drivers-after {moment_s}s");
        let killed = course(&format!("--timeout 200s {kill}"));
        let ((idle_s, at_s), requests) = (killed.longest_idle_s(), killed.usage.requests);
        assert!(
            idle_s < 10.0,
            "{idle_s} s from {at_s} s, killed at {moment_s} s"
        );
        assert!(
            requests.put < calm.put + calm.put / 50,
            "{requests:?} against {calm:?}, killed at {moment_s} s"
        );
    }
}

#[test]
fn the_status_of_a_job_of_thousands_of_invocations_takes_a_laptop_under_three_seconds() {
    let scenario = Scenario {
        workers: Some(1000),
        ..large_scenario("--timeout 20s")
    };
    run(async {
        let job = Tenant::new(&World::new(scenario), 0, false);
        Command::new(&job).detach().await.unwrap();
        let starts = || job.bill.lock().invocations;
        while starts() < 3000 {
            sleep(SECOND).await;
        }
        let (running, time) = Command::new(&job).brief_status().await;
        assert_eq!(running.state, State::Running);
        assert!(
            time < 3 * SECOND && running.workers > 0,
            "{time:?}, {}",
            running.workers
        );

        dollars(&job).await;
        let (brief, time) = Command::new(&job).brief_status().await;
        let (_, full) = Command::new(&job).status().await.unwrap();
        assert!(time < 3 * SECOND, "{time:?}");
        assert_eq!((brief.state, brief.counts), (State::Committed, full.counts));
        let dollars = [brief, full].map(|it| it.bill.dollars());
        assert!((dollars[0] / dollars[1] - 1.0).abs() < 0.002, "{dollars:?}");
    });
}

/// The second driver takes no lease, since the job has committed.
#[test]
fn the_driver_that_ends_another_s_clean_up_leaves_the_sum_for_a_brief_status() {
    let scenario = Scenario {
        bytes: 50_000_000_000,
        driver: Some(Driver::Laptop),
        workers: Some(800),
        ..large_scenario("")
    };
    run(async {
        let job = Tenant::new(&World::new(scenario), 0, false);
        let deletes = || job.bill.lock().requests.delete;
        let cleaning = async {
            while job.committed_at().is_none() {
                sleep(SAMPLE_PERIOD).await;
            }
            let before = deletes();
            while deletes() < before + 1000 {
                sleep(SAMPLE_PERIOD / 10).await;
            }
        };
        let first = Command::new(&job);
        tokio::select! {
            biased;
            () = cleaning => {}
            _ = first.sort(false) => panic!("the clean-up was not cut short"),
        }
        drop(first);
        Command::new(&job).sort(false).await.unwrap();

        let (brief, _) = Command::new(&job).brief_status().await;
        let (_, full) = Command::new(&job).status().await.unwrap();
        assert_eq!([&brief, &full].map(|it| it.sessions.len()), [2, 2]);
        assert!(brief.sessions.iter().all(|it| it.attempts.is_empty()));
        let dollars = [brief, full].map(|it| it.bill.dollars());
        assert!((dollars[0] / dollars[1] - 1.0).abs() < 0.002, "{dollars:?}");
    });
}

#[test]
fn a_handover_in_the_last_pass_has_no_large_file_read_back_before_the_commit() {
    let cloud = "--concurrency 43 --timeout 300s --kill 20% --slow 10%";
    let scenario = Scenario {
        driver: Some(Driver::Cloud),
        file_bytes: Some(2_000_000_000),
        passes: Some(2),
        ..Scenario::new(
            450_000_000_000,
            from_arguments(cloud.split_whitespace()).unwrap(),
        )
    };
    let figures = simulate(&scenario).unwrap();
    let ends_s = figures.passes.last().unwrap().ends_s.iter().copied();
    let commit_s = figures.seconds - ends_s.fold(0.0, f64::max);
    // A file takes a worker's link 25 s.
    assert!(commit_s < 20.0, "{commit_s} s of {}", figures.seconds);
}
