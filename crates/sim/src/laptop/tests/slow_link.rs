//! A laptop whose invocations wait on its own link.

use super::*;

/// The invocations of a job without faults, and its reported share of the true GB-seconds.
fn invocations_and_billed_share(client_link: &str) -> (u64, f64) {
    run(async {
        let options = format!("--client-link {client_link} --client-round-trip 80ms");
        let conditions: Conditions = from_arguments(options.split_whitespace()).unwrap();
        let scenario = Scenario {
            workers: Some(300),
            passes: Some(2),
            ..Scenario::new(100_000_000_000, conditions)
        };
        let job = Tenant::new(&World::new(scenario), 0, true);
        let said = Command::new(&job).sort(false).await.unwrap().bill.usage;
        job.world.settle().await;
        let used = *job.bill.lock();
        (used.invocations, said.gb_seconds / used.gb_seconds)
    })
}

#[test]
fn invocations_that_wait_on_the_link_are_neither_replaced_nor_billed_for_that() {
    let (needed, _) = invocations_and_billed_share("20Mbit");
    let (made, share) = invocations_and_billed_share("1Mbit");
    assert!(made <= needed + needed / 10, "{made} for {needed}");
    assert!((share - 1.0).abs() <= 0.05, "{share}");
}
