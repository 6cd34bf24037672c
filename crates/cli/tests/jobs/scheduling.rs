//! Jobs end, and keep to their limits, when workers or their replies go missing.

use rustix::process::Signal;
use serde_json::Value;

use crate::world::{SMALL_CELLS, World, until};

/// Keeps each worker of the first pass running for some seconds.
const SLOW_RUNS: &str = "--slow-ack 100% --stall-time 3s --fault-keys /runs-";
const LOG: &str = "--invocation-log invocations";

fn sort(options: &str) -> String {
    format!("sort @in/ @out/ {SMALL_CELLS} {options}")
}

fn most_at_once(world: &World) -> usize {
    let times = |invocation: &Value| {
        invocation["start"].as_f64().unwrap()..invocation["end"].as_f64().unwrap()
    };
    let all: Vec<_> = world.invocations().iter().map(times).collect();
    let running_at = |time: f64| all.iter().filter(|other| other.contains(&time)).count();
    all.iter().map(|one| running_at(one.start)).max().unwrap()
}

#[test]
fn a_job_finishes_although_every_reply_is_swallowed() {
    let world = World::cloud("--swallow-reply 100%");
    let expected = world.input(10_000);
    world.run(&sort("--passes 2")).ok();
    world.assert_result("out", &expected);
    world.assert_tidy();
}

#[test]
fn a_step_that_cannot_be_stored_ends_the_job_with_the_stores_error() {
    // With the second group's cuts, the job has other work that it can do.
    for (workers, step) in [(8, "/cuts-1-0/"), (64, "/cuts-1-1/")] {
        let faults = format!("--request-timeout 100% --fault-keys {step}");
        let world = World::cloud(&format!("--concurrency {workers} {faults}"));
        world.input(40_000);
        let options = "--memory 32MiB --worker-link 1MiB --passes 3 --patience 20s";
        world
            .run(&format!("sort @in/ @out/ --workers {workers} {options}"))
            .fails(1, &[step, "RequestTimeout", "To resume"]);
    }
}

#[test]
fn a_job_whose_workers_all_vanish_ends() {
    // The store's latency outlasts the moment at which each worker is struck.
    let world = World::cloud("--vanish 100% --stall 100% --stall-time 5m --fault-keys _work/");
    world.input(10_000);
    world
        .run(&sort("--passes 2 --patience 3s"))
        .fails(1, &["To resume"]);
}

#[test]
fn paused_workers_keep_their_slots() {
    let world = World::cloud(&format!("{LOG} --pause 40% --pause-for 8s"));
    let expected = world.input(10_000);
    world.run(&sort("--passes 2")).ok();
    world.assert_result("out", &expected);
    assert!(most_at_once(&world) <= 4, "{}", most_at_once(&world));
}

#[test]
fn workers_keep_their_slots_when_their_connections_are_cut() {
    let world = World::cloud(&format!("{LOG} {SLOW_RUNS} --cut-invoke 100%"));
    let expected = world.input(10_000);
    world.run(&sort("--passes 2")).ok();
    world.assert_result("out", &expected);
    assert!(most_at_once(&world) <= 4, "{}", most_at_once(&world));
}

#[test]
fn the_workers_of_a_dead_driver_keep_their_slots() {
    let world = World::cloud(&format!("{LOG} {SLOW_RUNS}"));
    let expected = world.input(10_000);
    let driver = world.start(&sort("--passes 2"));
    until(|| world.names("/attempts/").len() >= 4);
    driver.signal(Signal::KILL);
    driver.wait();
    world.run(&sort("--passes 2")).fails(0, &["resuming"]);
    world.assert_result("out", &expected);
    assert!(most_at_once(&world) <= 4, "{}", most_at_once(&world));
}
