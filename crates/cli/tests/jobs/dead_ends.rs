//! A job that this command cannot finish or clear says what can, and what stays.

use rustix::process::Signal;
use skysort_core::formats::job::Job;
use skysort_core::formats::sealed::{seal, unseal};

use crate::evidence::{delete_all, run_until_mark};
use crate::lifecycle::lose_a_part;
use crate::world::{DATA, SMALL_CELLS, World, until};

#[test]
fn a_lost_part_of_an_earlier_versions_job_names_that_version() {
    let world = World::cloud("");
    world.put_fixture("input", "in");
    world.put_fixture("0.3.0/committed", "out");
    world.delete("out/_manifest.json");
    world.delete(&world.names("out/part-")[1]);
    for line in ["sort @in/ @out/", "clean @out/"] {
        world.run(line).fails(1, &["only with skysort 0.3.0"]);
    }
    world.put("in/more", &DATA.records(1));
    world
        .run("sort @in/ @out/ --restart")
        .fails(1, &["cannot make", "skysort clean"]);
    world.run("clean @out/").ok();
}

#[test]
fn a_job_that_was_moved_out_of_a_deleted_bucket_is_cleared() {
    let world = World::cloud("--scratch-buckets 2");
    world.input(10_000);
    let line = format!("sort @in/ @out/ {SMALL_CELLS} --passes 2");
    let driver = world.start_until_upload(&line, "outcome.json");
    driver.signal(Signal::INT);
    driver.wait().fails(130, &[]);
    world.set_faults("");
    world.settle();
    lose_a_part(&world);
    let move_from = |original: &str| {
        world.edit("out/_job/000001.job.json", |bytes| {
            let output = Some(original.to_owned());
            *bytes = seal(&Job {
                output,
                ..unseal(bytes).unwrap()
            });
        });
    };
    let has_runs = || {
        let (s3, runtime) = world.s3();
        let list = |number| {
            let list = s3
                .list_objects_v2()
                .bucket(format!("skysort-scratch-{number}"));
            runtime
                .block_on(list.send())
                .unwrap()
                .contents
                .unwrap_or_default()
        };
        let mut names = (0..2).flat_map(list).filter_map(|it| it.key);
        names.any(|name| name.contains("/runs-"))
    };

    move_from("s3://bucket/silent/");
    world.set_faults("--internal-error 100% --fault-keys silent/");
    world
        .run("cancel @out/")
        .fails(0, &["stay", "its original"]);
    assert!(has_runs());
    move_from("s3://deleted/out/");
    world.run("clean @out/").ok();
    assert!(!has_runs());
}

fn sort() -> String {
    format!("sort @in/ @out/ {SMALL_CELLS} --passes 2 --file-size 250kB")
}

/// A job that has committed, and has lost a part before its clean-up.
fn job_with_a_lost_part(has_manifest: bool) -> (World, Vec<u8>) {
    let mut world = World::cloud("");
    let expected = world.input(10_000);
    match has_manifest {
        true => run_until_mark(&mut world, &sort()),
        false => world.run_until_upload(&sort(), "_manifest"),
    }
    world.delete(&world.names("out/part-")[1]);
    (world, expected)
}

#[test]
fn a_lost_part_is_made_again_although_the_input_has_changed_since_the_commit() {
    for (has_manifest, is_gone) in [(false, false), (true, false), (false, true)] {
        let (world, expected) = job_with_a_lost_part(has_manifest);
        let before = world.snapshot();
        world.run("sort @in/a @out/").fails(1, &["different job"]);
        assert_eq!(world.snapshot(), before);
        match is_gone {
            true => delete_all(&world, &["in/"]),
            false => world.put("in/b", &DATA.records(7)),
        }
        world.run(&sort()).fails(1, &["in/"]);
        world.assert_result("out", &expected);
        world.assert_tidy();
    }
}

#[test]
fn a_job_that_cannot_make_a_lost_part_again_ends_and_is_cleaned() {
    for (has_manifest, is_gone) in [(false, false), (true, true)] {
        let (world, expected) = job_with_a_lost_part(has_manifest);
        let (parts, input) = (world.names("out/part-"), world.get("in/a"));
        delete_all(&world, &["/runs-"]);
        match is_gone {
            true => world.delete("in/a"),
            false => world.put("in/a", &DATA.records(7)),
        }
        let failed = world.run(&format!("{} --json", sort()));
        let failed = failed.fails(1, &["cannot make", "in/a", "skysort clean"]);
        assert_eq!(failed.json()["error"]["resumable"], false);
        let state = || world.run("status @out/ --json").ok().json()["state"].clone();
        assert_eq!(state(), "failed");
        world.run("cancel @out/").ok();
        until(|| {
            world.run("clean @out/").ok();
            world.names("out/_work/").is_empty()
        });
        assert_eq!(world.names("out/part-"), parts);

        world.put("in/a", &input);
        world.run(&sort()).ok();
        world.assert_result("out", &expected);
        assert_eq!(state(), "committed");
    }
}

/// The files of an earlier result are checked against its manifest, and not the store's checksum.
#[test]
fn input_that_is_misread_for_a_while_does_not_end_a_job() {
    let mut world = World::cloud("");
    let expected = world.input(10_000);
    world.run("sort @in/ @sorted/").ok();
    let line = format!("sort @sorted/ @out/ {SMALL_CELLS} --passes 2");
    world.run_until_upload(&line, "/runs-");
    world.set_faults("--flip-byte 100% --fault-keys sorted/part-");
    world.run(&format!("{line} --patience 2s")).fails(1, &[]);
    world.set_faults("");
    world.run(&line).ok();
    world.assert_result("out", &expected);
}

/// Whoever finds such a record and no manifest takes the job to have failed.
#[test]
fn a_commit_whose_record_is_kept_damaged_is_not_published() {
    let world = World::cloud("");
    let expected = world.input(10_000);
    world.set_faults("--corrupt-object 100% --damage-keys outcome");
    world.run(&sort()).fails(1, &["outcome.json", "--restart"]);
    assert_eq!(world.names("_manifest"), [""; 0]);
    world.set_faults("");
    let (restart, before) = (format!("{} --restart", sort()), world.names("out/part-"));
    let words = ["may have committed", "delete s3://", "/out/part-"];
    world.run(&format!("{restart} --dry-run")).fails(1, &words);
    world.run(&restart).fails(1, &words);
    assert_eq!(world.names("out/part-"), before);
    delete_all(&world, &["out/part-"]);
    world.run(&format!("{restart} --dry-run")).ok();
    world.run(&restart).ok();
    world.assert_result("out", &expected);
    world.run("clean @out/").ok();
}

#[test]
fn a_refused_sort_does_not_make_a_result_again_that_was_moved_away() {
    let world = World::local();
    world.input(10_000);
    world.run(&sort()).ok();
    let job: Job = unseal(&world.get("out/_job/000001.job.json")).unwrap();
    delete_all(&world, &["out/part-", "out/_manifest"]);
    world.put("in/b", &DATA.records(7));
    for has_leftovers in [false, true] {
        if has_leftovers {
            world.put(&format!("out/{}runs-0/00000000", job.id.work_folder()), b"");
        }
        let before = world.snapshot();
        for option in ["", "--restart"] {
            let line = format!("{} {option}", sort());
            world.run(&line).fails(1, &["different job"]);
            assert_eq!(world.snapshot(), before);
        }
    }
}

#[test]
fn an_outcome_that_the_store_loses_is_written_again() {
    let world = World::cloud("");
    let expected = world.input(10_000);
    world.set_faults("--lose-object 100% --damage-keys outcome");
    let words = ["outcome.json", "does not keep"];
    world.run(&sort()).fails(1, &words);
    let requests = world.requests();
    let lost = requests.iter().filter(|it| it["fault"] == "lose-object");
    assert!(lost.count() > 1);
    assert_eq!(world.names("_manifest"), [""; 0]);
    world.set_faults("");
    world.run(&sort()).ok();
    world.assert_result("out", &expected);
}

#[test]
fn misreads_of_a_stage_do_not_end_a_committed_job() {
    let (world, expected) = job_with_a_lost_part(false);
    world.set_faults("--flip-byte 100% --fault-keys .stage-");
    world.run(&sort()).fails(1, &[".stage-"]);
    assert_eq!(world.names(".loss-"), [""; 0]);
    world.set_faults("");
    world.run(&sort()).ok();
    world.assert_result("out", &expected);
}
