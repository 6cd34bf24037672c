//! The bill and the forecast count what the intermediates cost to keep.

use skysort_local_cloud::from_arguments;
use skysort_sim::{Scenario, simulate};

#[test]
fn the_bill_and_the_forecast_are_near_the_true_storage() {
    for passes in [2, 3] {
        let conditions = from_arguments(["--concurrency", "20"]).unwrap();
        let figures = simulate(&Scenario {
            passes: Some(passes),
            ..Scenario::new(100_000_000_000, conditions)
        })
        .unwrap();
        let truth = figures.usage.stored_gb_seconds;
        // All the runs are kept through the last pass.
        assert!(truth > 90.0 * figures.seconds / 3.0, "{truth}");
        for usage in [figures.reported_usage, figures.forecast.usage] {
            let share = usage.stored_gb_seconds / truth;
            assert!((0.85..1.15).contains(&share), "{passes} passes: {share}");
        }
    }
}
