//! What the planner and the scheduler must achieve, in virtual time and at a small scale.

use skysort_local_cloud::from_arguments;
use skysort_sim::{Figures, Scenario, simulate};

const SMALL: &str = "--memory 128MiB --link 10MiB --scratch-buckets 0";

fn scenario(bytes: u64, workers: u32, passes: u8, options: &str) -> Scenario {
    let conditions = from_arguments(SMALL.split(' ').chain(options.split_whitespace())).unwrap();
    Scenario {
        workers: Some(workers),
        passes: Some(passes),
        whole_cores: true,
        ..Scenario::new(bytes, conditions)
    }
}

fn run(passes: u8, options: &str) -> Figures {
    simulate(&scenario(10_000_000_000, 32, passes, options)).unwrap()
}

fn repeats(figures: &Figures) -> u64 {
    figures.passes.iter().map(|pass| pass.repeats).sum()
}

#[test]
fn links_stay_busy_and_nothing_is_copied_although_their_speed_is_not_known() {
    for passes in [2, 3] {
        let figures = run(passes, "");
        let floor_s = f64::from(passes) * 1e10 / 32.0 / f64::from(10 << 20);
        assert!(
            (floor_s..1.2 * floor_s).contains(&figures.seconds),
            "{passes} passes: {}",
            figures.seconds
        );
        assert_eq!(repeats(&figures), 0);
    }
}

#[test]
fn killed_and_slow_workers_cost_little() {
    let mean_s = (0..8)
        .map(|seed| run(3, &format!("--kill 5% --slow 5% --seed {seed}")).seconds)
        .sum::<f64>()
        / 8.0;
    assert!(mean_s < 1.2 * run(3, "").seconds, "{mean_s}");
}

#[test]
fn throttling_starts_no_storm_of_copies() {
    for (passes, options) in [
        (2, "--rate-left 10%"),
        (3, "--rate-left 2%"),
        (2, "--slow-down 50%"),
    ] {
        let figures = run(passes, options);
        assert!(figures.usage.throttled > 0);
        assert!(repeats(&figures) <= 32, "{options}: {}", repeats(&figures));
    }
}

#[test]
fn refusals_at_random_do_not_make_a_small_job_copy_its_cells() {
    for seed in 0..10 {
        let options = format!("--slow-down 50% --scratch-buckets 0 --seed {seed}");
        let conditions = from_arguments(options.split(' ')).unwrap();
        let figures = simulate(&Scenario {
            conditions,
            ..scenario(40_000_000, 12, 3, "")
        })
        .unwrap();
        assert!(
            repeats(&figures) <= 12,
            "seed {seed}: {}",
            repeats(&figures)
        );
    }
}

#[test]
fn vanished_workers_do_not_hold_their_slots_until_the_timeout() {
    for seed in 0..20 {
        let figures = simulate(&scenario(
            60_000_000,
            3,
            3,
            &format!("--vanish 15% --seed {seed}"),
        ))
        .unwrap();
        assert!(figures.seconds < 300.0, "seed {seed}: {}", figures.seconds);
    }
}

#[test]
fn four_jobs_share_one_quota_without_waste() {
    let four = simulate(&Scenario {
        jobs: 4,
        ..scenario(10_000_000_000, 32, 3, "--concurrency 32")
    })
    .unwrap();
    assert!(four.seconds < 4.2 * run(3, "").seconds, "{}", four.seconds);
}

#[test]
fn the_forecast_is_near_the_simulation_when_the_link_is_known() {
    let laptop = "--client-link 20Mbit --client-round-trip 80ms";
    for (buckets, client) in [(0, ""), (0, laptop), (16, ""), (16, laptop)] {
        let options = format!("--concurrency 100 --scratch-buckets {buckets} {client}");
        let figures = simulate(&Scenario::new(
            100_000_000_000,
            from_arguments(options.split_whitespace()).unwrap(),
        ))
        .unwrap();
        let ratio = figures.forecast.seconds / figures.seconds;
        assert!((0.85..1.15).contains(&ratio), "{options}: {ratio}");
    }
}

#[test]
fn flags_find_slow_workers_sooner_than_records_do() {
    let seconds = |least_flagging_workers| {
        let options = "--slow 3% --client-link 20Mbit --client-round-trip 80ms";
        let mut scenario =
            Scenario::new(10_000_000_000, from_arguments(options.split(' ')).unwrap());
        scenario.tuning.least_flagging_workers = least_flagging_workers;
        simulate(&scenario).unwrap().seconds
    };
    let (with, without) = (seconds(64), seconds(u32::MAX));
    assert!(with < 0.95 * without, "{with} s against {without} s");
}

#[test]
fn a_store_that_is_overloaded_and_refuses_nothing_gets_little_more_load() {
    // The server needs 40 s for its share of the parts, or of all three passes' uploads.
    for busy in ["--fault-keys part- --busy-rate 10MB", "--busy-rate 30MB"] {
        let seconds = run(3, &format!("--busy-names 4% {busy}")).seconds;
        assert!(seconds < run(3, "").seconds + 80.0, "{busy}: {seconds}");
    }
}
