//! What `status` and an error say of a job is true.

use std::time::{Duration, SystemTime};

use skysort_core::formats::sealed::{seal, unseal};
use skysort_core::formats::session::Session;

use crate::evidence::delete_all;
use crate::lifecycle::lose_a_part;
use crate::world::{SMALL_CELLS, World};

fn sort() -> String {
    format!("sort @in/ @out/ {SMALL_CELLS} --passes 2 --file-size 500kB --json")
}

#[test]
fn status_gives_the_size_of_the_result_even_without_the_jobs_records() {
    let world = World::local();
    world.input(10_000);
    let sorted = world.run(&format!("{} --unique", sort())).ok().json();
    assert_ne!(sorted["bytes"], 1_000_000);
    let check = || {
        let status = world.run("status @out/ --json").ok().json();
        assert_eq!(status["state"], "committed");
        for field in ["records", "bytes", "checksum"] {
            assert_eq!(status[field], sorted[field]);
        }
    };
    check();
    world.put("out/_job/000001.job.json", b"");
    check();
    std::fs::remove_dir_all(world.path("out/_job")).unwrap();
    check();
    world.delete(&world.names("out/part-")[0]);
    world.run("status @out/").fails(1, &["there is no job"]);
}

#[test]
fn a_partial_download_beside_a_stage_is_not_taken_for_one() {
    let mut world = World::local();
    let expected = world.input(10_000);
    world.run_until_parts(&sort());
    let stage = &world.names(".stage-")[0];
    world.put(&format!("{stage}.a1B2c3D4"), &world.get(stage)[..20]);
    world.run(&sort()).ok();
    world.assert_result("out", &expected);
}

#[test]
fn a_job_with_a_damaged_stage_is_not_called_resumable() {
    let mut world = World::cloud("");
    let expected = world.input(10_000);
    world.run_until_upload(&sort(), "outcome.json");
    world.edit(&world.names(".stage-")[0], |stage| stage.truncate(100));
    let kept = world.run(&format!("{} --restart", sort()));
    let kept = kept.fails(1, &["damaged", "its files are kept"]);
    assert_eq!(kept.json()["error"]["resumable"], false);
    lose_a_part(&world);
    let failed = world.run(&sort()).fails(1, &["damaged", "--restart"]);
    assert_eq!(failed.json()["error"]["resumable"], false);
    world.run(&format!("{} --restart", sort())).ok();
    world.assert_result("out", &expected);
}

/// A driver saves no session while it waits for the tally or the commit, but renews its lease.
#[test]
fn a_driver_that_renews_its_lease_is_running() {
    let mut world = World::local();
    world.input(10_000);
    world.run_until_parts(&sort());
    let write_at = |name: &str, time| {
        let file = std::fs::File::open(world.path(name)).unwrap();
        file.set_modified(time).unwrap();
    };
    let (now, hour) = (SystemTime::now(), Duration::from_secs(3600));
    let is_running = || world.run("status @out/ --json").ok().json()["running"] == true;
    let lease = "out/_job/000001.session-lease.json";
    write_at(lease, now + hour);
    assert!(!is_running(), "its session has ended");
    for name in world.names(".session-") {
        if let Ok(session @ Session { ended: true, .. }) = unseal(&world.get(&name)) {
            let ended = false;
            world.put(&name, &seal(&Session { ended, ..session }));
            write_at(&name, now - hour);
        }
    }
    assert!(is_running());
    write_at(lease, now - hour);
    assert!(!is_running());
}

#[test]
fn a_job_at_its_cost_limit_is_not_joined_again() {
    is_not_joined_at_its_cost_limit(|_| {});
}

/// Its driver died before it had saved a session.
#[test]
fn nor_is_one_whose_cost_only_its_workers_have_recorded() {
    is_not_joined_at_its_cost_limit(|world| delete_all(world, &[".session-"]));
}

fn is_not_joined_at_its_cost_limit(after_the_stop: fn(&World)) {
    let mut world = World::cloud("");
    let expected = world.input(10_000);
    world.run_until_parts(&sort());
    after_the_stop(&world);
    let dollars = || world.run("status @out/ --json").ok().json()["dollars"].clone();
    let (spent, records) = (dollars(), world.names("out/_job/"));
    let contents = || Vec::from_iter(records.iter().map(|name| world.get(name)));
    let before = contents();
    let refused = world.run(&format!("{} --max-cost {spent}", sort()));
    let refused = refused.fails(1, &["--max-cost"]).json();
    assert_eq!(refused["error"]["resumable"], true);
    // It adds only the bill of its own requests, and leaves the lease alone.
    assert_eq!(contents(), before);
    let mut added = world.names("out/_job/");
    added.retain(|name| !records.contains(name));
    assert!(matches!(&added[..], [page] if page.contains(".session-")));
    world.run(&sort()).ok();
    world.assert_result("out", &expected);
}

/// The driver stopped before it had saved a session.
#[test]
fn status_gives_the_command_of_a_job_that_has_no_session() {
    let mut world = World::local();
    world.input(10_000);
    world.put("in/c.bak", &[0; 100]);
    world.run_until_parts(&format!("{} --exclude *.bak", sort()));
    world
        .names(".session-")
        .iter()
        .for_each(|name| world.delete(name));
    let status = String::from_utf8(world.run("status @out/").ok().out).unwrap();
    assert!(
        status.contains("--exclude") && status.contains("*.bak"),
        "{status}"
    );
}

#[test]
fn a_shell_can_run_the_command_that_status_gives_for_a_key_with_control_characters() {
    let world = World::local();
    let key = "it's\u{1}7\u{9b}\\é";
    world.put("in/a.csv", format!("{key},n\nb,1\na,2\n").as_bytes());
    world
        .run(&format!("sort @in/ @out/ --header --by {key}:text"))
        .ok();
    world.delete("out/_manifest.json");
    let status = String::from_utf8(world.run("status @out/").ok().out).unwrap();
    let command = status.rsplit('`').nth(1).unwrap();
    assert!(!command.contains(char::is_control), "{command}");

    let script = format!("skysort() {{ \"$0\" \"$@\"; }}; {command}");
    let mut shell = std::process::Command::new("bash");
    shell.args(["-c", &script, env!("CARGO_BIN_EXE_skysort")]);
    let ran = shell.current_dir(world.path("")).output().unwrap();
    assert!(ran.status.success(), "{ran:?}");
    assert_eq!(world.manifest("out").records, 2);
}
