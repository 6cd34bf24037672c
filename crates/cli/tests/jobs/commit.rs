//! Parts and records that are lost or changed around the commit. Success still means a whole
//! result, and nothing deletes one.

use std::time::Duration;

use aws_sdk_s3::types::ChecksumAlgorithm;
use serde_json::Value;
use skysort_core::formats::sealed::{seal, unseal};
use skysort_core::report::Report;

use crate::read_back::store_again;
use crate::world::{SMALL_CELLS, World, until};

type Harm = fn(&World, &[String]);

/// Each is done to the first of some parts.
const HARMS: [Harm; 3] = [
    |world, parts| world.delete(&parts[0]),
    |world, parts| world.put(&parts[0], b""),
    |world, parts| world.edit(&parts[0], |part| part[50] ^= 1),
];

fn sort() -> String {
    format!("sort @in/ @out/ {SMALL_CELLS} --passes 2 --file-size 250kB")
}

fn cloud_with_input() -> (World, Vec<u8>) {
    let world = World::cloud("");
    let expected = world.input(10_000);
    (world, expected)
}

#[test]
fn a_part_that_is_harmed_during_the_last_pass_is_made_again() {
    for harm in HARMS {
        let (world, expected) = cloud_with_input();
        let driver = world.start_until_upload(&sort(), "00000003.dat");
        until(|| world.names("out/part-").len() >= 2);
        harm(&world, &world.names("out/part-"));
        world.set_faults("");
        driver.wait().ok();
        world.assert_result("out", &expected);
        world.assert_tidy();
    }
}

#[test]
fn a_part_that_is_harmed_while_the_driver_waits_to_commit_is_made_again() {
    for record in ["outcome.json", "_manifest.json"] {
        for harm in HARMS {
            let (world, expected) = cloud_with_input();
            let driver = world.asleep_before(&sort(), record);
            harm(&world, &world.names("out/part-"));
            driver.wake().ok();
            world.assert_result("out", &expected);
            world.assert_tidy();
        }
    }
}

/// The next driver has no receipts, so it goes by the parts' labels. A copy keeps its label.
#[test]
fn a_part_that_is_harmed_after_its_driver_died_is_made_again_by_the_next() {
    let swap: Harm = |world, parts| world.copy(&parts[1], &parts[0]);
    let delete_last: Harm = |world, parts| world.delete(parts.last().unwrap());
    for record in ["outcome.json", "_manifest.json"] {
        for harm in HARMS.into_iter().chain([swap, delete_last]) {
            let (world, expected) = cloud_with_input();
            drop(world.asleep_before(&sort(), record));
            harm(&world, &world.names("out/part-"));
            world.run(&sort()).ok();
            world.assert_result("out", &expected);
            world.assert_tidy();
        }
    }
}

#[test]
fn a_commit_that_lacks_a_part_is_neither_published_nor_cleaned_without_workers() {
    let (mut world, expected) = cloud_with_input();
    drop(world.start_until_upload(&sort(), "_manifest.json"));
    // A spare worker that started late would add its record to the names.
    world.restart_cloud();
    let part = &world.names("out/part-")[0];
    world.delete(part);
    let before = world.names("out/");
    for line in ["cancel @out/", "clean @out/"] {
        world.run(line).fails(1, &[part, "does not exist"]);
        assert_eq!(world.names("out/"), before);
    }
    world.run(&sort()).ok();
    world.assert_result("out", &expected);
}

#[test]
fn a_manifest_that_does_not_read_back_is_no_success() {
    for fault in ["--lose-object", "--corrupt-object"] {
        let (world, expected) = cloud_with_input();
        world.set_faults(&format!("{fault} 100% --damage-keys _manifest"));
        world
            .run(&sort())
            .fails(1, &["_manifest.json", "To resume"]);
        world.set_faults("");
        world.run(&sort()).ok();
        world.assert_result("out", &expected);
        world.assert_tidy();
    }
}

#[test]
fn one_that_is_damaged_is_stored_again_though_it_names_no_part_of_its_job() {
    for (records, field) in [(0, "\"records\":"), (50, "part-")] {
        let mut world = World::cloud("");
        let expected = world.input(records);
        let line = "sort @in/ @out/";
        crate::evidence::run_until_mark(&mut world, line);
        world.edit("out/_manifest.json", |bytes| {
            let at = String::from_utf8_lossy(bytes).find(field).unwrap();
            bytes[at + field.len()] ^= 1;
        });
        world.run(line).ok();
        world.assert_result("out", &expected);
    }
}

#[test]
fn a_worker_tallies_and_publishes_a_result_of_many_parts() {
    let world = World::cloud("--reads-per-second 50000 --writes-per-second 50000");
    let expected = world.input(60_000);
    let line = "sort @in/ @out/ --passes 2 --file-size 1kB";
    let started = std::time::Instant::now();
    world.set_faults("--request-timeout 100% --fault-keys outcome.json");
    let driver = world.start(line);
    // These take 30,000 requests, at the lowest priority. So a busy machine may need longer for all than a hang
    // is waited for.
    for parts in (500..=5000).step_by(500) {
        until(|| {
            std::thread::sleep(Duration::from_millis(200));
            world.names("out/part-").len() >= parts
        });
    }
    world.until_refusal(0);
    world.put_to_sleep(&driver);
    // A driver tallies again only if it has slept for longer than its tally took.
    std::thread::sleep(started.elapsed());
    // A spare worker looks up each part that another has stored first.
    world.settle();
    let parts = world.names("out/part-");
    assert!(parts.len() > 5000, "{}", parts.len());
    HARMS[2](&world, &parts[77..]);
    let skip = world.requests().len();
    driver.wake().ok();

    let requests = world.requests();
    let by_driver = |request: &&Value| request["worker"].is_null();
    let is_manifest = |it: &&Value| it["op"] == "put" && it["key"] == "out/_manifest.json";
    assert_eq!(requests.iter().filter(is_manifest).find(by_driver), None);
    let heads = requests[skip..].iter().filter(|it| it["op"] == "head");
    let mut names = Vec::from_iter(heads.map(|it| it["key"].as_str().unwrap()));
    // Each worker looks up the job's records, and a slow machine needs more workers.
    names.sort();
    names.dedup_by(|a, b| a == b && a.contains("/_job/"));
    assert!(names.len() < 20, "{names:?}");
    world.assert_result("out", &expected);
    world.assert_tidy();
}

/// The tally takes a part with no receipt by its label, so only the reading beside it can show damage.
#[test]
fn a_tally_counts_only_if_the_parts_that_are_read_beside_it_are_sound() {
    for is_damaged in [false, true] {
        let limits = "--reads-per-second 50000 --writes-per-second 50000";
        let mut world = World::cloud(limits);
        let expected = world.input(30_000);
        let line = "sort @in/ @out/ --passes 2 --file-size 1kB";
        world.run_until_upload(line, "/receipts");
        world.restart_cloud_with(limits);
        let parts = world.names("out/part-");
        let unread = |cell: &u32| *cell < 300;
        for record in world.names("/attempts/") {
            world.edit(&record, |bytes| {
                let mut report: Report = unseal(bytes).unwrap();
                report.receipts.retain(|(cell, _)| !unread(cell));
                report.inspected.clear();
                *bytes = seal(&report);
            });
        }
        if is_damaged {
            let faults = "--corrupt-object 100% --damage-keys part-";
            store_again(&world, &parts[7], faults, ChecksumAlgorithm::Crc32);
        }
        let before = world.invocations().len();
        world.run_to_rest(line).ok();
        world.assert_result("out", &expected);
        world.assert_tidy();

        let invocations = world.invocations().split_off(before).into_iter();
        let tasks = invocations.map(|it| it["request"]["work"]["commit"].clone());
        let tallies = Vec::from_iter(tasks.filter(|it| it.is_object() && it["publish"].is_null()));
        assert!(tallies.iter().any(|it| it["unread"][7] == 7));
        let is_repeated = tallies.iter().any(|it| it["unread"][7] != 7);
        assert_eq!(is_repeated, is_damaged);
    }
}

/// No worker of 32 MiB can hold them all, so there the tally takes several.
#[test]
fn the_receipts_of_many_parts_stay_out_of_the_replies() {
    for (memory, is_divided) in [("256MiB", false), ("32MiB", true)] {
        let limits = "--reads-per-second 50000 --writes-per-second 50000";
        let world = World::cloud(&format!("{limits} --memory {memory}"));
        let expected = world.input(30_000);
        world
            .run_to_rest("sort @in/ @out/ --passes 2 --file-size 1kB")
            .ok();
        let replies = Vec::from_iter(
            world
                .invocations()
                .into_iter()
                .map(|it| it["response"].clone()),
        );
        assert!(replies.iter().any(|it| it["recorded"].is_array()));
        assert!(replies.iter().all(|it| it["receipts"].is_null()));

        let mut requests = world.requests();
        requests.retain(|it| it["worker"].is_null());
        let is_manifest = |it: &Value| it["op"] == "put" && it["key"] == "out/_manifest.json";
        assert!(!requests.iter().any(is_manifest));
        let start = |it: &Value| it["request"]["work"]["commit"]["cells"]["start"].as_u64();
        let has_later_range = world.invocations().iter().any(|it| start(it) > Some(0));
        assert_eq!(has_later_range, is_divided);
        let is_part = |it: &&Value| it["key"].as_str().is_some_and(|key| key.ends_with(".dat"));
        let sought = requests.iter().filter(is_part).count();
        let parts = world.assert_result("out", &expected).files.len();
        assert!(sought < parts / 10, "{sought} requests for {parts} parts");
    }
}

#[test]
fn the_driver_publishes_many_parts_itself_if_the_workers_links_are_slower() {
    let world = World::cloud("--reads-per-second 50000 --writes-per-second 50000");
    let expected = world.input(30_000);
    let line = "sort @in/ @out/ --passes 2 --file-size 1kB --worker-link 1MiB";
    world.run(line).ok();
    assert!(world.assert_result("out", &expected).files.len() > 2500);
    let requests = world.requests();
    let is_manifest = |it: &&Value| it["op"] == "put" && it["key"] == "out/_manifest.json";
    assert!(requests.iter().find(is_manifest).unwrap()["worker"].is_null());
}

#[test]
fn a_result_outlives_the_loss_of_any_of_its_records() {
    let lose: Harm = |world, names| world.delete(&names[0]);
    let damage: Harm = |world, names| world.put(&names[0], b"{}");
    let cases = [
        (&["outcome.json"][..], lose),
        (&["outcome.json"], damage),
        (&["job.json"], damage),
        (&["job.json", "outcome.json"], damage),
    ];
    for (records, harm) in cases {
        for world in World::all() {
            let expected = world.input(10_000);
            world.run(&sort()).ok();
            for record in records {
                harm(&world, &world.names(&format!("_job/000001.{record}")));
            }
            world.run("cancel @out/").fails(1, &["too late"]);
            world.run("clean @out/").ok();
            let code = i32::from(records.contains(&"job.json"));
            world.run(&format!("{} --restart", sort())).fails(code, &[]);
            world.assert_result("out", &expected);
        }
    }
}

#[test]
fn a_damaged_job_record_does_not_keep_a_job_from_being_given_up() {
    for first in ["cancel @out/", "sort @in/ @out/ --restart"] {
        for mut world in World::all() {
            let expected = world.input(10_000);
            world.run_until_parts(&format!(
                "sort @in/ @out/ {SMALL_CELLS} --passes 2 --file-size 500kB"
            ));
            world.edit("out/_job/000001.job.json", |record| record.truncate(20));
            world
                .run(&sort())
                .fails(1, &["job.json is damaged", "--restart"]);
            world.run(first).ok();
            world.assert_tidy();
            world.run("clean @out/").ok();
            world.run("sort @in/ @out/ --restart").ok();
            world.assert_result("out", &expected);
            world.assert_tidy();
        }
    }
}

/// The clean-up deletes what stands for files with no records, and the labels of local files.
#[test]
fn a_result_of_format_2_is_not_made_again_after_a_part_of_its_clean_up() {
    for world in World::all() {
        world.put(
            "in/a.csv",
            format!("id\n{}2\n", "1\n".repeat(100_000)).as_bytes(),
        );
        let line = "sort @in/ @out/ --by id --unique --file-size 20kB --memory 64MiB --json";
        let first = world.run(line).ok().json();
        let manifest = world.manifest("out");
        let job = manifest.files[0].path.split('-').nth(1).unwrap();
        world.put(&format!("out/_work/{job}/runs-0/00000000"), b"late");
        let again = world.run(line).ok().json();
        assert_eq!(again["invocations"], first["invocations"]);
        assert_eq!(world.manifest("out"), manifest);
        world.assert_tidy();
    }
}
