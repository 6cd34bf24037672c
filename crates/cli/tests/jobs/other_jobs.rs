//! A job beside other jobs' records and other people's files. It takes none for its own, and harms
//! none.

use aws_sdk_s3::types::{BucketVersioningStatus, VersioningConfiguration};
use rustix::process::Signal;
use skysort_core::formats::Protocol;
use skysort_core::formats::job::{Job, Outcome};
use skysort_core::formats::sealed::{seal, unseal};

use crate::lifecycle::lose_a_part;
use crate::world::{DATA, SMALL_CELLS, World, until};

fn sort(output: &str) -> String {
    format!("sort @in/ @{output}/ {SMALL_CELLS} --passes 2 --file-size 500kB")
}

fn delete_all(world: &World, text: &str) {
    world.names(text).iter().for_each(|name| world.delete(name));
}

fn copy_all(world: &World, from: &str, to: &str) {
    for name in world.names(from) {
        world.put(&name.replacen(from, to, 1), &world.get(&name));
    }
}

fn in_scratch(world: &World) -> Vec<String> {
    let (s3, runtime) = world.s3();
    let list = |number| {
        let list = s3.list_objects_v2();
        let list = list.bucket(format!("skysort-scratch-{number}")).send();
        runtime.block_on(list).unwrap().contents.unwrap_or_default()
    };
    (0..2).flat_map(list).filter_map(|it| it.key).collect()
}

/// Leaves a job in `out` that has runs and a ticket in the scratch buckets, and no running worker.
fn stopped_job_with_scratch() -> (World, Vec<u8>) {
    let world = World::cloud("--scratch-buckets 2");
    let expected = world.input(10_000);
    let driver = world.start_until_upload(&sort("out"), "outcome.json");
    until(|| {
        in_scratch(&world)
            .iter()
            .any(|it| it.starts_with("_queue/"))
    });
    driver.signal(rustix::process::Signal::INT);
    driver.wait().fails(130, &[]);
    world.set_faults("");
    (world, expected)
}

#[test]
fn a_late_cancel_leaves_a_result_whose_records_were_deleted() {
    let mut world = World::cloud("");
    let expected = world.input(10_000);
    world.run_until_upload(&sort("out"), "outcome.json");
    lose_a_part(&world);
    let cancel = world.asleep_before("cancel @out/", "outcome.json");
    world.run(&sort("out")).ok();
    delete_all(&world, "out/_job/");
    cancel.wake().fails(1, &["too late"]);
    world.assert_result("out", &expected);
}

#[test]
fn a_late_write_of_a_removed_job_does_not_stop_the_next() {
    for record in ["outcome.json", "_manifest.json"] {
        let world = World::cloud("");
        let expected = world.input(10_000);
        let first = world.asleep_before(&sort("out"), record);
        world.settle();
        delete_all(&world, "out/");
        let second = world.asleep_before(&sort("out"), "outcome.json");
        first.wake().fails(1, &["have been removed"]);
        assert_eq!(world.names("_manifest"), [""; 0]);
        second.wake().ok();
        world.assert_result("out", &expected);
    }
}

/// The write has landed while the driver slept, and it wakes to find that the lease is another's.
#[test]
fn a_removed_job_takes_its_manifest_back_although_it_has_lost_the_lease() {
    let world = World::cloud("");
    world.input(10_000);
    let first = world.asleep_before(&sort("out"), "_manifest.json");
    world.settle();
    let part = world.names("out/part-").remove(0);
    copy_all(&world, "out/", "copy/");
    world.run("clean @copy/").ok();
    delete_all(&world, "out/");
    let _second = world.asleep_before(&sort("out"), "outcome.json");
    let manifest = world.get("copy/_manifest.json");
    assert!(String::from_utf8_lossy(&manifest).contains(&part["out/".len()..]));
    world.put("out/_manifest.json", &manifest);
    // So its check of the parts cannot be first to notice.
    world.set_faults("--internal-error 100% --fault-keys part-");
    first.wake().fails(1, &["have been removed"]);
    assert_eq!(world.names("out/_manifest"), [""; 0]);
}

#[test]
fn a_removed_job_does_not_take_the_empty_result_of_the_next() {
    let world = World::cloud("");
    world.input(10_000);
    world.put("none/a", b"");
    let first = world.asleep_before(&sort("out"), "outcome.json");
    world.settle();
    delete_all(&world, "out/");
    world.run("sort @none/ @out/").ok();
    first.wake().fails(1, &["have been removed"]);
}

#[test]
fn a_job_neither_revives_nor_counts_the_sessions_of_an_earlier_one() {
    let world = World::cloud("");
    let (s3, runtime) = world.s3();
    let enabled = VersioningConfiguration::builder().status(BucketVersioningStatus::Enabled);
    let request = s3.put_bucket_versioning().bucket("bucket");
    let request = request.versioning_configuration(enabled.build());
    runtime.block_on(request.send()).unwrap();
    world.input(10_000);
    world.run_to_rest(&sort("out")).ok();
    let mut sessions = world.names("out/_job/000001.session-");
    sessions.retain(|name| !name.contains("lease"));
    let old = Vec::from_iter(sessions.iter().map(|name| (name, world.get(name))));
    delete_all(&world, "out/");
    world.run(&sort("out")).ok();
    assert!(sessions.iter().all(|name| world.names(name).is_empty()));

    let runs = || String::from_utf8(world.run("status @out/").ok().out).unwrap();
    old.iter().for_each(|(name, bytes)| world.put(name, bytes));
    assert!(runs().contains("in 1 run of"), "{}", runs());
}

#[test]
fn cancelling_a_copy_leaves_the_progress_of_the_original() {
    cancel_a_copy(stopped_job_with_scratch().0);
}

/// As versions before 0.4.0 left it.
#[test]
fn so_does_cancelling_a_copy_of_a_job_that_does_not_record_its_output() {
    let (world, _) = stopped_job_with_scratch();
    world.edit("out/_job/000001.job.json", |bytes| {
        let (job, output) = (unseal(bytes).unwrap(), None);
        *bytes = seal(&Job { output, ..job });
    });
    cancel_a_copy(world);
}

fn cancel_a_copy(world: World) {
    let progress = || {
        let mut names = in_scratch(&world);
        names.retain(|name| name.contains("/runs-") || name.starts_with("_queue/"));
        names
    };
    let before = progress();
    world.settle();
    lose_a_part(&world);
    copy_all(&world, "out/", "copy/");
    world.run("cancel @copy/").ok();
    assert_eq!(progress(), before);
    assert_eq!(world.names("copy/part-"), [""; 0]);
    // A job that was moved is the only one.
    delete_all(&world, "out/");
    world.run("clean @copy/").ok();
    assert_eq!(progress(), [""; 0]);
}

#[test]
fn a_job_that_is_finished_on_this_machine_leaves_no_ticket() {
    let (world, expected) = stopped_job_with_scratch();
    world.run(&format!("{} --local", sort("out"))).ok();
    world.assert_result("out", &expected);
    assert!(!in_scratch(&world).concat().contains("_queue/"));
}

#[test]
fn a_restart_is_refused_beside_other_files_and_a_resume_beside_a_manifest() {
    let mut world = World::local();
    let expected = world.input(10_000);
    world.run(&sort("old")).ok();
    world.run_until_parts(&sort("out"));
    let restart = format!("{} --restart", sort("out"));
    for name in world
        .names("old/part-")
        .iter()
        .take(1)
        .chain([&"in/a".to_owned()])
    {
        let stranger = format!("out/{}", name.split_once('/').unwrap().1);
        world.put(&stranger, &world.get(name));
        world.run(&restart).fails(1, &["other files", &stranger]);
        world.delete(&stranger);
    }
    copy_all(&world, "old/_manifest", "out/_manifest");
    for line in [&restart, &sort("out")] {
        world.run(line).fails(1, &["other files", "_manifest.json"]);
    }
    world.delete("out/_manifest.json");
    world.run(&restart).ok();
    world.assert_result("out", &expected);
}

#[test]
fn a_clean_up_takes_its_own_hidden_files_and_no_others_that_are_named_after_a_part() {
    for command in ["cancel @out/", "clean @out/"] {
        let mut world = World::local();
        world.input(10_000);
        world.run_until_parts(&sort("out"));
        let job = &world.run("status @out/ --json").ok().json()["job"];
        let part = format!("part-{}-00000000.dat", job.as_str().unwrap());
        if command.starts_with("clean") {
            world.run(&sort("out")).ok();
            world.put("out/._manifest.json.aB3dE6.skysort", b"{");
        }
        let hidden = [".crc", ".aB3dE6"].map(|end| format!("out/.{part}{end}"));
        let others = [&hidden[..], &[format!("out/{part}.bak")]].concat();
        others.iter().for_each(|name| world.put(name, b"mine"));
        world.put(&format!("out/.{part}.aB3dE6.skysort"), b"half");
        world.run(command).ok();
        others.iter().for_each(|name| world.delete(name));
        world.assert_tidy();
    }
}

#[test]
fn clean_names_the_parts_of_another_job_beside_a_result() {
    let world = World::local();
    world.input(1000);
    world.run(&sort("out")).ok();
    let stray = "out/part-0123456789ab-00000003.dat";
    world.put(stray, &[0; 100]);
    world.run("clean @out/").fails(1, &[stray]);
    world.delete(stray);
    world.run("clean @out/").ok();
}

#[test]
fn every_command_takes_a_result_that_was_downloaded() {
    let (cloud, local) = (World::cloud("--scratch-buckets 2"), World::local());
    let expected = cloud.input(10_000);
    cloud.run(&sort("out")).ok();
    for name in cloud.names("out/") {
        local.put(&name, &cloud.get(&name));
    }
    for line in ["status out", "report out --out page.html", "clean out"] {
        local.run(line).ok();
    }
    local.run("cancel out").fails(1, &["too late"]);
    local.assert_result("out", &expected);
}

/// A job in `out` that has stopped before its `record`, and under which the manifest has landed of
/// an earlier job that had so many `records`.
fn job_under_a_late_manifest(records: usize, record: &str) -> (World, Vec<u8>) {
    let mut world = World::cloud("");
    world.put("earlier/a", &DATA.records(records));
    world.run_to_rest("sort @earlier/ @out/").ok();
    let manifest = world.get("out/_manifest.json");
    delete_all(&world, "out/");
    let expected = world.input(10_000);
    world.run_until_upload(&sort("out"), record);
    world.put("out/_manifest.json", &manifest);
    (world, expected)
}

#[test]
fn a_late_manifest_is_not_taken_for_the_result_of_the_next_job() {
    for (records, record) in [0, 100]
        .into_iter()
        .flat_map(|it| [(it, "outcome"), (it, "_manifest")])
    {
        let (world, expected) = job_under_a_late_manifest(records, record);
        world.run(&sort("out")).fails(1, &["_manifest.json"]);
        for line in [
            "verify @out/",
            "cat @out/",
            "sort @in/ @out/ @merged/",
            "clean @out/",
        ] {
            world.run(line).fails(1, &[]);
        }
        assert_ne!(
            world.run("status @out/ --json").json()["state"],
            "committed"
        );
        world.delete("out/_manifest.json");
        world.run(&sort("out")).ok();
        world.assert_result("out", &expected);
    }
}

#[test]
fn an_empty_result_of_a_table_outlives_the_loss_of_its_records() {
    let world = World::local();
    world.put("in/a.csv", b"k,n\n");
    let line = "sort in out --header --by k";
    world.run(line).ok();
    assert_eq!(world.manifest("out").files, []);
    world.run("verify out").ok();
    delete_all(&world, ".outcome.");
    world.run(line).ok();
    world.run("verify out").ok();
    delete_all(&world, ".sweep-");
    world.run("verify out").ok();
    world.run(line).ok();
    delete_all(&world, "out/_job/");
    world.run("verify out").ok();
}

const EMPTY_SORT: &str = "sort in out --header --by k";

fn empty_result_of_a_table() -> World {
    let world = World::local();
    world.put("in/a.csv", b"k,n\n");
    world.run(EMPTY_SORT).ok();
    world
}

#[test]
fn an_empty_result_of_a_table_is_read_with_only_the_record_of_its_job() {
    let world = empty_result_of_a_table();
    for record in [".outcome.", ".sweep-", ".session-"] {
        delete_all(&world, record);
    }
    for line in ["verify out", "cat out", "sort out again --by k", EMPTY_SORT] {
        world.run(line).ok();
    }
    let status = world.run("status out --json").json();
    assert_eq!(status["state"], "committed");
}

/// Makes the empty result in `out` one of 0.5.0, whose manifest names no job, and gives that.
fn as_of_the_version_before(world: &World) -> Vec<u8> {
    let mut manifest = world.manifest("out");
    manifest.job = None;
    let manifest = manifest.encode();
    let manifest_crc32 = crc32fast::hash(&manifest);
    let outcome = seal(&Outcome::Committed { manifest_crc32 });
    world.put("out/_job/000001.outcome.json", &outcome);
    world.edit("out/_job/000001.job.json", |record| {
        let mut job: Job = unseal(record).unwrap();
        (job.engine, job.protocol) = ("0.5.0".to_owned(), Protocol(5));
        *record = seal(&job);
    });
    world.put("out/_manifest.json", &manifest);
    manifest
}

#[test]
fn an_empty_manifest_that_names_no_job_needs_a_record_to_vouch_for_it() {
    let world = empty_result_of_a_table();
    as_of_the_version_before(&world);
    for record in [".sweep-", ".outcome.", ".session-"] {
        world.run("verify out").ok();
        delete_all(&world, record);
    }
    world.run("verify out").fails(1, &["lists no files"]);
}

#[test]
#[should_panic(expected = "known issue")]
fn a_late_manifest_does_not_hold_up_the_next_job() {
    let (world, _) = job_under_a_late_manifest(100, "outcome");
    let ran = world.run(&sort("out"));
    assert!(!ran.err.contains("_manifest.json"), "known issue");
}

#[test]
fn a_late_part_does_not_stay_beside_the_result_of_the_next_job() {
    let mut world = World::local();
    world.input(10_000);
    world.run_until_parts(&sort("out"));
    for job in ["000000000000", "ffffffffffff"] {
        let late = format!("out/part-{job}-00000003.dat");
        world.put(&late, &[0; 100]);
        world.run(&sort("out")).fails(1, &[&late]);
        assert_eq!(world.names("out/_manifest"), [""; 0]);
        world.delete(&late);
    }
    world.run(&sort("out")).ok();
    world.assert_tidy();
}

/// A move takes the records and the manifest first, since their names come first.
#[test]
fn a_late_cancel_or_restart_leaves_a_result_that_is_being_moved() {
    for line in ["cancel @out/", &format!("{} --restart", sort("out"))] {
        let mut world = World::cloud("");
        world.input(10_000);
        world.run_until_upload(&sort("out"), "outcome.json");
        lose_a_part(&world);
        let late = world.asleep_before(line, "outcome.json");
        world.run(&sort("out")).ok();
        let parts = world.names("out/part-");
        delete_all(&world, "out/_");
        let ran = late.wake();
        assert_eq!(world.names("out/part-"), parts);
        ran.fails(1, &["have been removed"]);
    }
}

#[test]
fn a_driver_that_wakes_leaves_the_manifest_of_a_result_that_is_being_moved() {
    let world = World::cloud("");
    world.input(10_000);
    let first = world.asleep_before(&sort("out"), "outcome.json");
    world.run(&sort("out")).ok();
    delete_all(&world, "out/part-");
    delete_all(&world, "out/_job/");
    first.wake().fails(1, &["have been removed"]);
    assert_eq!(world.names("out/_manifest"), ["out/_manifest.json"]);
}

#[test]
fn a_late_sort_begins_no_job_beside_a_result_that_has_lost_its_records() {
    let world = World::cloud("");
    world.input(10_000);
    let late = world.asleep_before(&sort("out"), "job.json");
    world.run(&sort("out")).ok();
    let parts = world.names("out/part-");
    delete_all(&world, "out/_job/");
    late.wake().fails(1, &["other files"]);
    assert_eq!(world.names("out/part-"), parts);
    assert_eq!(world.names("job.json"), [""; 0]);
}

#[test]
fn a_late_restart_does_not_hide_a_job_that_has_begun_since() {
    let mut world = World::cloud("");
    let expected = world.input(10_000);
    world.run_until_upload(&sort("out"), "outcome.json");
    lose_a_part(&world);
    let late = world.asleep_before(&format!("{} --restart", sort("out")), "job.json");
    delete_all(&world, "out/");
    let next = world.asleep_before(&sort("out"), "outcome.json");
    late.wake().fails(1, &["have been removed"]);
    next.wake().ok();
    world.run(&sort("out")).ok();
    world.assert_result("out", &expected);
}

#[test]
fn a_job_does_not_commit_beside_a_manifest_that_has_come_since_it_began() {
    let world = World::cloud("");
    world.input(10_000);
    world.run(&sort("old")).ok();
    let driver = world.asleep_before(&sort("out"), ".stage-");
    copy_all(&world, "old/_manifest", "out/_manifest");
    driver.wake().fails(1, &["other files", "_manifest.json"]);
    world.settle();
    lose_a_part(&world);
    world.run("cancel @out/").ok();
    until(|| world.names("out/part-").is_empty());
}

#[test]
fn a_claim_is_not_taken_back_from_another_driver_that_works_on_it() {
    let world = World::cloud("");
    let expected = world.input(10_000);
    world.set_faults("--slow-ack 100% --stall-time 5s --fault-keys job.json");
    let first = world.start(&sort("out"));
    until(|| !world.names("job.json").is_empty());
    first.signal(Signal::STOP);
    let second = world.asleep_before(&sort("out"), "outcome.json");
    world.put("out/README.txt", b"mine");
    first.wake().ok();
    second.wake().ok();
    world.delete("out/README.txt");
    world.assert_result("out", &expected);
}

#[test]
#[should_panic(expected = "known issue")]
fn nor_from_one_that_begins_while_the_deletion_is_held_up() {
    let world = World::cloud("");
    world.input(10_000);
    let first = world.asleep_before(&sort("out"), "job.json");
    world.put("out/README.txt", b"mine");
    world.set_faults("--failed-delete 100% --fault-keys job.json");
    first.signal(Signal::CONT);
    until(|| (world.requests().iter()).any(|it| it["fault"] == "failed-delete"));
    first.signal(Signal::STOP);
    world.delete("out/README.txt");
    let second = world.asleep_before(&sort("out"), ".stage-");
    first.wake().fails(1, &["other files"]);
    second.wake();
    assert!(!world.names("out/_manifest").is_empty(), "known issue");
}

#[test]
fn a_sort_that_meets_other_files_as_it_claims_their_folder_leaves_it_as_it_was() {
    let world = World::cloud("");
    world.input(10_000);
    let first = world.asleep_before(&sort("out"), "job.json");
    world.put("out/theirs.dat", &[b'a'; 100]);
    first.wake().fails(1, &["other files"]);
    world.run(&sort("out")).fails(1, &["other files"]);
    assert_eq!(world.names("out/"), ["out/theirs.dat"]);
    world.run("sort @out/ @next/ --record-size 100").ok();
}
