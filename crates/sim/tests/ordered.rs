//! Input that is in order takes no middle pass.

use skysort_core::records::Keys;
use skysort_local_cloud::from_arguments;
use skysort_sim::{Scenario, simulate};

/// These are the conditions of the fault histories of such input.
#[test]
fn only_sorted_keys_skip_the_middle_pass_unless_it_is_asked_for() {
    for (keys, passes, skips) in [
        (Keys::Sorted, None, true),
        (Keys::Sorted, Some(3), false),
        (Keys::Uniform, None, false),
    ] {
        for workers in ["1", "3", "8", "20"] {
            let conditions =
                from_arguments(["--concurrency", workers, "--memory", "34MiB"]).unwrap();
            let scenario = Scenario {
                keys,
                passes,
                whole_cores: true,
                ..Scenario::new(400_000_000, conditions)
            };
            let figures = simulate(&scenario).unwrap();
            assert_eq!(figures.plan.passes(), 3, "{workers} workers");
            assert_eq!(
                figures.passes[1].starts_s.is_empty(),
                skips,
                "{keys:?} on {workers} workers"
            );
        }
    }
}
