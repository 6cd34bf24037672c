//! Stopping, resuming, cancelling and restarting, and the races between them.

use serde_json::Value;

use crate::world::{SMALL_CELLS, World, until};

/// Its runs are small enough for [`World::run_until_parts`] to let through, and its two files are
/// not.
fn sort() -> String {
    format!("sort @in/ @out/ {SMALL_CELLS} --passes 2 --file-size 500kB")
}

/// Leaves an unfinished job in `world`, and returns what its result must be.
fn unfinished(world: &mut World) -> Vec<u8> {
    let expected = world.input(10_000);
    world.run_until_parts(&sort());
    assert!(!world.names("out/_work/").is_empty() && world.names("_manifest").is_empty());
    expected
}

/// The keys of the workers' requests of the kind `op`, after the first `skip` of all.
fn keys(world: &World, skip: usize, op: &str) -> Vec<String> {
    let wanted = |request: &Value| request["op"] == op && !request["worker"].is_null();
    world
        .requests()
        .into_iter()
        .skip(skip)
        .filter(wanted)
        .map(|request| request["key"].to_string())
        .collect()
}

#[test]
fn the_same_command_resumes_and_then_reports() {
    for mut world in World::all() {
        let expected = unfinished(&mut world);
        for line in ["verify @out/", "cat @out/"] {
            world.run(line).fails(1, &["no manifest"]);
        }
        world
            .run("sort @out/ @again/")
            .fails(1, &["has not finished"]);
        world.run_to_rest(&sort()).fails(0, &["resuming"]);
        world.assert_result("out", &expected);
        world.assert_tidy();

        let before = world.snapshot();
        for line in [
            sort(),
            "sort @in/ @out/ --passes 3".into(),
            "sort @in/ @out/ --restart".into(),
        ] {
            assert!(world.run(&line).ok().out.starts_with(b"Already sorted"));
        }
        assert_eq!(world.snapshot(), before);
    }
}

#[test]
fn a_resume_after_a_kill_redoes_nothing() {
    let mut world = World::cloud("");
    let expected = world.input(10_000);
    drop(world.start_until_upload(&sort(), "/part-"));
    world.restart_cloud();
    let skip = world.requests().len();
    world.run(&sort()).ok();
    world.assert_result("out", &expected);
    assert_eq!(
        keys(&world, skip, "get")
            .iter()
            .find(|key| key.starts_with("\"in/")),
        None
    );
    let mut written = ["put", "put-part"]
        .map(|op| keys(&world, skip, op))
        .concat();
    written.retain(|key| !key.contains("/attempts/"));
    assert!(
        !written.is_empty() && written.iter().all(|key| key.contains("/part-")),
        "{written:?}"
    );
}

#[test]
fn a_store_that_stays_down_ends_in_an_error_that_says_how_to_resume() {
    let world = World::cloud("");
    let expected = world.input(10_000);
    let driver = world.start_until_upload(&format!("{} --patience 1s", sort()), "/part-");
    driver
        .wait()
        .fails(1, &["unavailable", "RequestTimeout", "To resume"]);
    world.set_faults("");
    world.run(&sort()).ok();
    world.assert_result("out", &expected);
}

#[test]
fn another_job_is_refused_with_what_differs() {
    for mut world in World::all() {
        unfinished(&mut world);
        for advice in ["--restart", "never replaced"] {
            let refused = |line: &str, difference: &str| {
                world.settle();
                let before = world.names("out/_job/");
                world
                    .run(line)
                    .fails(1, &["different job", difference, advice]);
                world.settle();
                assert_eq!(world.names("out/_job/"), before);
            };
            refused(
                "sort @in/ @out/ --key-size 9",
                "key of 10 bytes at offset 0, not",
            );
            world.put("other/a", b"");
            refused("sort @other/ @out/", "other/");
            world.put("in/c", b"");
            refused("sort @in/ @out/", "in/c is not part of its input");
            world.delete("in/c");
            refused("sort @in/a @out/", "in/b");
            world.edit("in/b", |file| file[0] ^= 1);
            refused("sort @in/ @out/", "in/b has changed");
            if advice == "--restart" {
                world.run("sort @in/ @out/ --restart").ok();
            }
        }
        let before = world.manifest("out");
        world
            .run("sort @in/ @out/ --restart")
            .fails(1, &["never replaced"]);
        assert_eq!(world.manifest("out"), before);
        world.run("verify @out/").ok();
    }
}

#[test]
fn restart_abandons_an_unfinished_job_and_its_files() {
    for mut world in World::all() {
        unfinished(&mut world);
        let expected = world.input(5000);
        world.run("sort @in/ @out/ --restart").ok();
        world.assert_result("out", &expected);
        world.assert_tidy();
    }
}

#[test]
fn cancel_is_for_good_and_clean_takes_only_what_an_ended_job_made() {
    for mut world in World::all() {
        let expected = unfinished(&mut world);
        let work = world.names("out/_work/");
        world
            .run("clean @out/")
            .fails(1, &["has not ended", "skysort cancel"]);
        assert_eq!(world.names("out/_work/"), work);

        let theirs = [
            "out/_work/notes",
            "out/notes",
            "out/part-000000000000-00000000.dat",
        ];
        theirs.iter().for_each(|name| world.put(name, b"keep me"));
        world.run("cancel @out/").ok();
        world.run(&sort()).fails(1, &["was cancelled", "--restart"]);
        // What a worker leaves that is killed just after a late write.
        world.put(&work[0], b"late");
        world.run("clean @out/").ok();
        for name in theirs {
            assert_eq!(world.get(name), b"keep me");
            world.delete(name);
        }
        world.assert_tidy();
        world.run("sort @in/ @out/ --restart").ok();
        world.assert_result("out", &expected);
    }
}

#[test]
fn cancel_cannot_undo_a_commit() {
    for world in World::all() {
        let expected = world.input(10_000);
        world.run(&sort()).ok();
        world.run("cancel @out/").fails(1, &["too late"]);
        world.run("clean @out/").ok();
        world.assert_result("out", &expected);
    }
}

/// Lets a job in `out` be given up although it had stored all its parts.
pub fn lose_a_part(world: &World) {
    world.delete(&world.names("out/part-")[0]);
}

#[test]
fn it_is_too_late_to_cancel_once_the_last_part_is_stored() {
    for options in ["", "--unique --file-size 50kB"] {
        let mut world = World::cloud("");
        world.input(10_000);
        let line = format!("{} {options}", sort());
        world.run_until_upload(&line, "outcome.json");
        assert_eq!(world.names("/blanks/").is_empty(), options.is_empty());
        let before = world.snapshot();
        world.run("cancel @out/").fails(1, &["too late"]);
        assert_eq!(world.snapshot(), before);

        let (part, parts) = (&world.names("out/part-")[0], world.names("out/part-"));
        world.copy(part, "aside");
        world.delete(part);
        world.set_faults("--lose-object 100% --damage-keys outcome");
        world.run("cancel @out/").fails(1, &["does not keep"]);
        world.set_faults("");
        world.copy("aside", part);
        world.run(&format!("{line} --restart")).ok();
        assert_eq!(world.names("out/part-"), parts);
        world.run("verify @out/ --input @in/").ok();
    }
}

#[test]
fn a_driver_that_slept_through_a_cancel_cannot_commit() {
    let world = World::cloud("");
    world.input(10_000);
    let driver = world.asleep_before(&sort(), "outcome.json");
    world.settle();
    lose_a_part(&world);
    assert!(!world.names("out/part-").is_empty());
    world.run("cancel @out/").ok();
    driver.wake().fails(1, &["was cancelled"]);
    assert_eq!(world.names("_manifest"), [""; 0]);
    world.assert_tidy();
}

#[test]
fn anyone_finishes_a_commit_whose_driver_stopped_before_the_manifest() {
    for (line, code) in [
        ("cancel @out/", 1),
        ("clean @out/", 0),
        ("sort @in/ @out/ --restart", 0),
    ] {
        let world = World::cloud("");
        let expected = world.input(10_000);
        let driver = world.asleep_before(&sort(), "_manifest.json");
        world.run(line).fails(code, &[]);
        world.assert_result("out", &expected);
        driver.wake().ok();
        world.assert_result("out", &expected);
        world.assert_tidy();
    }
}

#[test]
fn a_driver_that_comes_second_adopts_the_job_of_the_first() {
    let world = World::cloud("");
    let expected = world.input(10_000);
    let driver = world.asleep_before(&sort(), "job.json");
    world.run("sort @in/ @out/ --passes 3").ok();
    let job = world.get("out/_job/000001.job.json");
    driver.wake().ok();
    assert_eq!(world.get("out/_job/000001.job.json"), job);
    world.assert_result("out", &expected);
    world.assert_tidy();
}

#[test]
fn a_driver_whose_job_was_removed_does_not_decide_for_the_next() {
    let world = World::cloud("");
    world.input(10_000);
    let driver = world.asleep_before(&sort(), "/part-");
    world.run("sort @in/ @other/").ok();
    world.copy("other/_job/000001.job.json", "out/_job/000001.job.json");
    driver.wake().fails(1, &["have been removed"]);
    assert_eq!(world.names("out/_job/000001.outcome"), [""; 0]);
    assert_eq!(world.names("out/_manifest.json"), [""; 0]);
}

#[test]
fn an_unfinished_output_is_not_input_even_in_a_subfolder() {
    let mut world = World::local();
    world.input(10_000);
    world.run_until_parts(&format!(
        "sort in week/day1 {SMALL_CELLS} --passes 2 --file-size 500kB"
    ));
    world.put("week/more", &[0; 100]);
    world
        .run("sort week out")
        .fails(1, &["week/day1/", "has not finished"]);
    world.run("sort in week/day1").ok();
    assert_eq!(
        world.run("sort week out --json").ok().json()["records"],
        10_001
    );
    world.put("week/day1/part-000000000000-00000000.dat", &[0; 100]);
    world
        .run("sort week out2")
        .fails(1, &["was never committed"]);
}

#[test]
fn drivers_that_run_at_once_agree() {
    for world in World::all() {
        let expected = world.input(30_000);
        let drivers: Vec<_> = (0..3).map(|_| world.start(&sort())).collect();
        drivers
            .into_iter()
            .for_each(|driver| drop(driver.wait().ok()));
        world.assert_result("out", &expected);
        world.assert_tidy();
    }
}

#[test]
fn a_cell_is_stored_once_however_often_it_is_made() {
    let world = World::cloud("--invoke-twice 100%");
    let expected = world.input(10_000);
    world.run(&sort()).ok();
    world.assert_result("out", &expected);
    let mut uploads = world.requests();
    uploads.retain(|request| {
        (request["op"] == "put" || request["op"] == "complete-multipart")
            && !request["worker"].is_null()
    });
    let stored = uploads
        .iter()
        .filter(|put| put["status"] == 200 && put["key"].to_string().contains("/part-"));
    assert_eq!(stored.count(), world.manifest("out").files.len());
    let renews_lease = |put: &&serde_json::Value| {
        put["key"].to_string().contains("/attempts/") && put["if_match"].is_string()
    };
    let mut creates = uploads.iter().filter(|put| !renews_lease(put));
    assert_eq!(creates.find(|put| put["if_none_match"] != "*"), None);
}

#[test]
fn max_cost_counts_earlier_runs_of_the_job() {
    let mut world = World::cloud("");
    let expected = world.input(10_000);
    world.run_until_upload(&sort(), "/cuts-");
    let spent = world.run("status @out/ --json").ok().json()["dollars"]
        .as_f64()
        .unwrap();
    world
        .run(&format!("{} --max-cost {}", sort(), spent * 0.99))
        .fails(1, &["--max-cost", "To resume"]);
    assert_eq!(world.names("out/part-"), [""; 0]);

    let figures = world
        .run(&format!("{} --max-cost 1 --json", sort()))
        .ok()
        .json();
    assert!(figures["dollars"].as_f64() > Some(spent));
    world.assert_result("out", &expected);
}

#[test]
fn a_worker_that_outlives_a_cancel_removes_what_it_writes() {
    let world = World::cloud("");
    world.input(10_000);
    drop(world.start_until_upload(&sort(), "/part-"));
    let skip = world.requests().len();
    world.run("cancel @out/").ok();
    world.set_faults("");
    until(|| !keys(&world, skip, "delete").is_empty());
    world.assert_tidy();
}
