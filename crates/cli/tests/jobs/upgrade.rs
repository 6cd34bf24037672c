//! Jobs that version 0.1.0 left in the store. `tests/fixtures/0.1.0` holds their objects, as that
//! version wrote them on its stand-in cloud.

use std::fs;
use std::path::Path;

use crate::world::{DATA, World};

/// A cloud with the fixture's input in `in/` and `job` in `out/`, and the input's records sorted.
fn world_with(job: &str) -> (World, Vec<u8>) {
    let world = World::cloud("");
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/0.1.0");
    for (from, to) in [("input", "in"), (job, "out")] {
        let folder = fixtures.join(from);
        for entry in walkdir::WalkDir::new(&folder) {
            let path = entry.unwrap().into_path();
            if path.is_file() {
                let name = path.strip_prefix(&folder).unwrap().display();
                world.put(&format!("{to}/{name}"), &fs::read(&path).unwrap());
            }
        }
    }
    let expected = DATA.sorted(&[world.get("in/a"), world.get("in/b")].concat());
    (world, expected)
}

#[test]
fn every_command_takes_a_committed_result() {
    let (world, expected) = world_with("committed");
    let before = world.snapshot();
    assert!(world.run("cat @out/").ok().out == expected);
    world.run("verify @out/ --input @in/").ok();

    let status = world.run("status @out/ --json").ok().json();
    assert_eq!(status["state"], "committed");
    assert_eq!(status["records"], 200);
    assert!(status["invocations"].as_u64() > Some(0) && status["dollars"].as_f64() > Some(0.0));
    world.run("report @out/").ok();

    assert!(
        world
            .run("sort @in/ @out/")
            .ok()
            .out
            .starts_with(b"Already sorted")
    );
    world.run("cancel @out/").fails(1, &["too late"]);
    world.run("clean @out/").ok();
    assert_eq!(world.snapshot(), before);

    world.run("sort @out/ @again/").ok();
    world.assert_result("again", &expected);
}

#[test]
fn an_unfinished_job_can_be_cancelled_and_cleaned() {
    let (world, _) = world_with("unfinished");
    assert_eq!(
        world.run("status @out/ --json").ok().json()["state"],
        "unfinished"
    );
    world
        .run("sort @in/ @out/")
        .fails(1, &["0.1.0", "--restart"]);
    let late = world.names("out/_work/").remove(0);
    world.run("cancel @out/").ok();
    world.assert_tidy();
    world.put(&late, b"late");
    world.run("clean @out/").ok();
    world.assert_tidy();
}

#[test]
fn an_unfinished_job_can_be_restarted() {
    let (world, expected) = world_with("unfinished");
    world.run("sort @in/ @out/ --restart").ok();
    world.assert_result("out", &expected);
    world.assert_tidy();
}
