//! Inputs of so many files that their bucket's rate is the limit.

use skysort_local_cloud::from_arguments;
use skysort_sim::{Figures, Scenario, simulate};

fn run(files: u64, input_file_bytes: u64, options: &str) -> Figures {
    let conditions = from_arguments(options.split(' ')).unwrap();
    let scenario = Scenario {
        input_file_bytes,
        hourly_folders: true,
        ..Scenario::new(files * input_file_bytes, conditions)
    };
    simulate(&scenario).unwrap()
}

#[test]
fn a_bucket_that_is_slower_than_assumed_adds_little_to_the_workers_time() {
    let [fast, slow] =
        [100_000, 300].map(|rate| run(30_000, 1_000_000, &format!("--reads-per-second {rate}")));
    let (fast_s, slow_s) = (fast.usage.gb_seconds, slow.usage.gb_seconds);
    assert!(slow_s < 5.0 * fast_s, "{slow_s} against {fast_s}");
    assert!(slow.seconds < 150.0, "{}", slow.seconds);
}

#[test]
fn workers_list_more_files_than_one_of_them_holds() {
    let options = "--memory 128MiB --client-link 2Mbit --reads-per-second 100000 --kill 5%";
    let figures = run(200_000, 100, options);
    // Their listing would take the client's link 280 s.
    assert!(figures.seconds < 100.0, "{}", figures.seconds);
}
