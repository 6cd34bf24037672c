//! The records that drivers and workers leave for each other only save work. One that cannot be
//! read stands in no command's way.

use crate::world::{SMALL_CELLS, World, until};

const PATIENCE: &str = "--patience 15s";

/// An unfinished job with no driver, where each request for one name that contains `text` fails.
/// Gives its sorted input too.
fn stranded(text: &str) -> (World, Vec<u8>) {
    let mut world = World::cloud("");
    let expected = world.input(10_000);
    world.run_until_parts(&sort(""));
    let name = &world.names(text)[0];
    world.set_faults(&format!("--internal-error 100% --fault-keys {name}"));
    (world, expected)
}

fn sort(options: &str) -> String {
    format!("sort @in/ @out/ {SMALL_CELLS} --passes 2 {options}")
}

/// The name that fails may keep workers' records from being deleted, until it answers again.
fn assert_holds_only_records(world: &World) {
    until(|| world.names("/_work/") == world.names("/attempts/"));
    world.set_faults("");
    if !world.names("/attempts/").is_empty() {
        world.run("clean @out/").ok();
    }
    world.assert_tidy();
}

fn assert_is_passed_by_status_and_cancel(text: &str) {
    let (world, _) = stranded(text);
    let status = world.run(&format!("status @out/ --json {PATIENCE}")).ok();
    assert_eq!(status.json()["state"], "unfinished");
    world.run(&format!("cancel @out/ {PATIENCE}")).ok();
    assert_holds_only_records(&world);
}

fn assert_is_passed_by_sort(text: &str, options: &str) {
    let (world, expected) = stranded(text);
    world.run(&sort(&format!("{options} {PATIENCE}"))).ok();
    world.assert_result("out", &expected);
    assert_holds_only_records(&world);
}

#[test]
fn status_and_cancel_pass_a_workers_record() {
    assert_is_passed_by_status_and_cancel("/attempts/");
}

#[test]
fn status_and_cancel_pass_the_lease() {
    assert_is_passed_by_status_and_cancel("-lease");
}

#[test]
fn a_resume_passes_a_workers_record() {
    assert_is_passed_by_sort("/attempts/", "");
}

#[test]
fn a_restart_passes_a_workers_record() {
    assert_is_passed_by_sort("/attempts/", "--restart");
}

#[test]
fn a_restart_passes_the_lease() {
    assert_is_passed_by_sort("-lease", "--restart");
}

#[test]
fn a_restart_passes_a_session() {
    assert_is_passed_by_sort(".session-", "--restart");
}
