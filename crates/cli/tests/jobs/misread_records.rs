//! An outcome or a manifest that cannot be read is no leave to delete a part.

use crate::world::{SMALL_CELLS, World, until};

fn sort() -> String {
    format!("sort @in/ @out/ {SMALL_CELLS} --passes 2 --file-size 250kB")
}

const OUTCOME: &str = "out/_job/000001.outcome.json";

/// Runs `line` on a job whose outcome has rotted just before its manifest, and holds up its deletion
/// of parts until the sort has succeeded. Says whether the result is whole then.
fn result_outlives(line: &str) -> bool {
    let world = World::cloud("");
    world.input(10_000);
    let driver = world.asleep_before(&sort(), "_manifest.json");
    let (parts, outcome) = (world.names("out/part-"), world.get(OUTCOME));
    world.edit(OUTCOME, |bytes| bytes[0] ^= 1);
    world.set_faults("--failed-delete 100% --fault-keys /part-");
    let mut other = world.start(line);
    let is_held = || (world.requests().iter()).any(|it| it["fault"] == "failed-delete");
    until(|| is_held() || other.has_ended());
    world.put(OUTCOME, &outcome);
    driver.wake().ok();
    world.set_faults("");
    other.wait();
    parts.iter().all(|part| !world.names(part).is_empty())
}

#[test]
fn clean_and_cancel_keep_the_parts_of_a_job_whose_outcome_cannot_be_read() {
    assert!(result_outlives("clean @out/"));
    assert!(result_outlives("cancel @out/"));
}

#[test]
fn so_does_a_restart_if_the_job_commits_meanwhile() {
    assert!(result_outlives(&format!("{} --restart", sort())));
}

#[test]
fn a_restart_does_not_hide_an_empty_result_that_is_being_published() {
    let world = World::cloud("");
    world.put("none/a", b"");
    world.input(10_000);
    let first = world.asleep_before("sort @none/ @out/", "_manifest.json");
    world.edit(OUTCOME, |bytes| bytes[0] ^= 1);
    let restart = world.run(&format!("{} --restart", sort()));
    restart.fails(1, &["its files are kept", "delete all of OUTPUT"]);
    first.wake().ok();
    world.run("cat @out/").ok();
}

#[test]
fn no_part_is_deleted_beside_a_manifest_that_cannot_be_read() {
    for world in World::all() {
        world.input(10_000);
        world.run(&sort()).ok();
        let parts = world.names("out/part-");
        world.delete(OUTCOME);
        world.edit("out/_manifest.json", |bytes| {
            let text = String::from_utf8_lossy(bytes);
            *bytes = text.replace("part-", "part-x").into_bytes();
        });
        for line in ["cancel @out/", "clean @out/"] {
            world.run(line);
            assert_eq!(world.names("out/part-"), parts);
        }
    }
}

/// Each is misread in another way, so the record itself may be sound.
#[test]
fn misreads_of_an_outcome_destroy_no_job() {
    let world = World::cloud("");
    let expected = world.input(10_000);
    world.set_faults("--flip-byte 100% --fault-keys outcome");
    world.run(&sort()).fails(1, &["outcome.json"]);
    let parts = world.names("out/part-");
    assert_ne!(parts, [""; 0]);
    world.set_faults("");
    world.run(&sort()).ok();
    assert_eq!(world.names("out/part-"), parts);
    world.assert_result("out", &expected);
}

/// Whoever calls a record damaged advises a restart, or a sort elsewhere.
#[test]
fn misreads_of_a_job_or_a_manifest_are_an_outage() {
    let mut world = World::cloud("");
    let expected = world.input(10_000);
    let assert_outage = |world: &World, record: &str, lines: &[&str]| {
        world.set_faults(&format!("--flip-byte 100% --fault-keys {record}"));
        for line in lines {
            let ran = world
                .run(line)
                .fails(1, &[record, "from one read to the next"]);
            assert!(!ran.err.contains("damaged"), "{line}: {}", ran.err);
        }
        world.set_faults("");
    };
    world.run_until_upload(&sort(), "outcome.json");
    let lines = ["status @out/", "resume @out/", &sort(), "cancel @out/"];
    assert_outage(&world, "job.json", &lines);
    world.run(&sort()).ok();
    let lines = ["verify @out/", "files @out/", "sort @out/ @again/"];
    assert_outage(&world, "_manifest.json", &lines);
    world.assert_result("out", &expected);
}
