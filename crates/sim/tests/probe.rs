//! The driver measures a worker's share of a processor, where the choice of codec hangs on it.

use skysort_core::formats::frame::Codec;
use skysort_core::records::{Keys, Layout};
use skysort_local_cloud::from_arguments;
use skysort_sim::{Figures, Scenario, simulate};

/// By Lambda's rule these workers have a fourteenth of a processor.
const SMALL_WORKERS: &str = "--memory 128MiB --concurrency 16 --scratch-buckets 0";

fn run(keys: Keys, whole_cores: bool, faults: &str) -> Figures {
    let options = SMALL_WORKERS.split(' ').chain(faults.split_whitespace());
    let scenario = Scenario {
        keys,
        whole_cores,
        // Shorter records can be packed, which pays on any processor.
        layout: Layout::new(300, 0, 10).unwrap(),
        ..Scenario::new(2_100_000_000, from_arguments(options).unwrap())
    };
    simulate(&scenario).unwrap()
}

fn codec(figures: &Figures) -> Codec {
    figures.plan.merges[0].blocks.codec
}

fn first_start_s(figures: &Figures) -> f64 {
    figures.passes[0].starts_s[0]
}

#[test]
fn small_workers_compress_only_if_they_turn_out_to_have_the_processor_for_it() {
    assert_ne!(codec(&run(Keys::Clickstream, true, "")), Codec::None);
    assert_eq!(codec(&run(Keys::Clickstream, false, "")), Codec::None);
}

#[test]
fn records_that_do_not_compress_wait_for_no_probe() {
    let probed_s = first_start_s(&run(Keys::Clickstream, true, ""));
    let unprobed_s = first_start_s(&run(Keys::Uniform, true, ""));
    assert!(unprobed_s + 0.3 < probed_s, "{unprobed_s}, {probed_s}");
}

#[test]
fn a_probe_that_never_replies_costs_a_few_seconds_and_leaves_the_first_plan() {
    let figures = run(Keys::Clickstream, true, "--swallow-reply 100%");
    assert_eq!(codec(&figures), Codec::None);
    assert!(first_start_s(&figures) < 4.0, "{}", first_start_s(&figures));
}
