//! Conditions that the planner is not told of bind a simulated job.

use skysort_local_cloud::{Conditions, from_arguments};
use skysort_sim::{Figures, Scenario, simulate};

const BYTES: u64 = 2_000_000_000;

fn run(options: &str) -> Figures {
    simulate(&scenario(options)).unwrap()
}

fn scenario(options: &str) -> Scenario {
    let options = format!("--memory 128MiB --concurrency 16 {options}");
    let conditions = from_arguments(options.split_whitespace()).unwrap();
    Scenario {
        passes: Some(2),
        whole_cores: true,
        ..Scenario::new(BYTES, conditions)
    }
}

#[test]
fn a_small_worker_has_a_small_link() {
    let floor_s = 2.0 * BYTES as f64 / 16.0 / 5e6;
    assert!(run("").seconds < floor_s);
    assert!(run("--link-per-gib 40MB").seconds > floor_s);
}

#[test]
fn scratch_buckets_add_no_reads_if_their_limits_are_shared() {
    let reads_per_s = |figures: Figures| figures.usage.requests.get as f64 / figures.seconds;
    let options = "--reads-per-second 50 --scratch-buckets 16";
    assert!(reads_per_s(run(options)) > 100.0);
    assert!(reads_per_s(run(&format!("{options} --shared-limits"))) < 55.0);
}

#[test]
fn a_job_cannot_end_while_all_its_intermediates_or_parts_are_dead() {
    assert!(run("").seconds < 30.0);
    for dead in [
        "--dead-names 100% --fault-keys _work/",
        "--dead-names 100% --fault-keys /part-",
    ] {
        let seconds = run(&format!("{dead} --dead-after 100ms --dead-for 30s")).seconds;
        assert!(seconds > 30.0, "{dead}: {seconds}");
    }
}

/// A worker has 31 parts, three on its link at once, and three writes for each. All three would hold it up for 9.4 s.
#[test]
fn a_part_that_waits_for_its_completion_leaves_the_link_to_the_next() {
    let seconds = |options| {
        let scenario = Scenario {
            file_bytes: Some(4_000_000),
            ..scenario(options)
        };
        simulate(&scenario).unwrap().seconds
    };
    let lost_s = seconds("--slow-ack 100% --stall-time 300ms --fault-keys /part-") - seconds("");
    assert!((6.0..8.5).contains(&lost_s), "{lost_s} s");
}

#[test]
fn a_cloud_has_sixteen_scratch_buckets_unasked() {
    assert_eq!(Conditions::default().scratch_bucket_names().len(), 16);
}
