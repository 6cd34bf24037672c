//! Workers' sizes follow the processors that they turn out to have.

use skysort_core::records::Keys;
use skysort_local_cloud::from_arguments;
use skysort_sim::{Figures, Scenario, simulate};

/// Clicks, with as much for each worker as in the main job.
fn run(options: &str) -> Figures {
    let arguments = "--concurrency 43"
        .split(' ')
        .chain(options.split_whitespace());
    let scenario = Scenario::new(200_000_000_000, from_arguments(arguments).unwrap());
    simulate(&Scenario {
        keys: Keys::Clickstream,
        ..scenario
    })
    .unwrap()
}

#[test]
fn processors_that_are_half_as_fast_cost_money_and_little_time() {
    let (usual, slow) = (run(""), run("--limit-cpu --cpu-speed 50%"));
    assert!(
        slow.seconds < 1.15 * usual.seconds,
        "{} s against {} s",
        slow.seconds,
        usual.seconds
    );
}

#[test]
fn a_slow_link_makes_no_worker_yield() {
    let figures = run("--link 40MiB");
    let repeats = Vec::from_iter(figures.passes.iter().map(|pass| pass.repeats));
    assert!(repeats.iter().sum::<u64>() < 10, "{repeats:?}");
}
