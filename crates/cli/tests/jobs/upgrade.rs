//! Jobs that earlier versions left in the store. `tests/fixtures/VERSION` holds their objects, as
//! that version wrote them on its stand-in cloud. Those of 0.2.0 had a driver that was interrupted,
//! and workers that outlived it. The tables were sorted by `id` from two folders, `dt=1` and `dt=2`.
//! `tests/interop/fixtures/make.py` makes those of a release.

use std::fs;

use serde_json::Value;
use skysort_core::formats::Protocol;
use skysort_core::formats::job::Job;
use skysort_core::formats::sealed::{seal, unseal};

use crate::evidence::delete_all;
use crate::world::{DATA, World, fixture};

/// They had the protocols 1 to 6 and 8 to 12.
const VERSIONS: [&str; 11] = [
    "0.1.0",
    "0.2.0",
    "0.3.0",
    "0.4.0",
    "0.5.0",
    "0.6.0",
    "0.7.0-dev",
    "0.8.0",
    "0.9.0",
    "0.9.1",
    "0.10.0",
];

/// A cloud with the fixtures' input in `in/` and `job` in `out/`, and the input's records sorted.
fn world_with(version: &str, job: &str) -> (World, Vec<u8>) {
    let world = World::cloud("");
    world.put_fixture("input", "in");
    world.put_fixture(&format!("{version}/{job}"), "out");
    let expected = DATA.sorted(&[world.get("in/a"), world.get("in/b")].concat());
    (world, expected)
}

/// The unfinished job of 0.2.0 has all its parts, and is given up only without its last.
fn lose_the_last_part(world: &World) {
    delete_all(world, &["-00000002.dat"]);
}

#[test]
fn an_unfinished_job_that_has_all_its_parts_is_left_to_its_own_version() {
    let (world, _) = world_with("0.2.0", "unfinished");
    let before = world.snapshot();
    for line in ["cancel @out/", "sort @in/ @out/ --restart"] {
        let words = ["its files are kept", "with skysort 0.2.0"];
        world.run(line).fails(1, &words);
        assert_eq!(world.snapshot(), before);
    }
}

#[test]
fn every_command_takes_a_committed_result() {
    for version in VERSIONS {
        let (world, expected) = world_with(version, "committed");
        let before = world.snapshot();
        assert!(world.run("cat @out/").ok().out == expected);
        world.run("verify @out/").ok();

        let status = world.run("status @out/ --json").ok().json();
        assert_eq!(status["state"], "committed");
        assert_eq!(status["records"], 200);
        assert!(status["invocations"].as_u64() > Some(0) && status["dollars"].as_f64() > Some(0.0));
        world.run("report @out/").ok();

        world.run("cancel @out/").fails(1, &["too late"]);
        world.run("clean @out/").ok();
        // A result that had no mark gets one, and `_SUCCESS`.
        let mut after = world.snapshot();
        if VERSIONS[..3].contains(&version) {
            let is_mark = |name: &str| name.contains(".sweep-") || name == "out/_SUCCESS";
            assert_eq!(after.extract_if(.., |name, _| is_mark(name)).count(), 2);
        }
        assert_eq!(after, before);

        world.run("sort @out/ @again/").ok();
        world.assert_result("again", &expected);
    }
}

/// Its driver died just after the manifest. Readers of such a version's results wait for the marker.
#[test]
fn a_result_that_is_finished_after_an_upgrade_gets_its_marker() {
    for version in &VERSIONS[6..] {
        let (world, expected) = world_with(version, "committed");
        delete_all(&world, &[".sweep-", "_SUCCESS"]);
        world.run("clean @out/").ok();
        assert_eq!(world.names("_SUCCESS").len(), 1, "{version}");
        world.assert_result("out", &expected);
    }
}

#[test]
fn a_finished_result_is_compared_with_no_input_and_stays_as_it_is() {
    for version in VERSIONS {
        // This quota is enough for a cloud driver.
        let world = World::cloud("--concurrency 16");
        world.put_fixture("input", "in");
        world.put_fixture(&format!("{version}/committed"), "out");
        let before = world.snapshot();
        for line in [
            "sort @in/ @out/",
            "sort @in/ @out/ --restart",
            "sort @in/ @out/ --dry-run",
            "sort @in/ @out/ --detach",
            "sort @absent/ @out/",
            "resume @out/",
        ] {
            let words = [&format!("finished result of skysort {version}")[..]];
            world.run(line).fails(1, &words);
        }
        let ran = world.run("verify @out/ --input @in/");
        ran.fails(1, &[version, "leave out --input"]);
        assert_eq!(world.snapshot(), before);
    }
}

#[test]
fn a_table_that_has_no_records_is_told_by_its_format() {
    let world = World::local();
    world.put_fixture("0.8.0/odd", "out");
    world.put("in/a.csv", b"id\n1\n");
    delete_all(&world, &["out/_job/"]);
    world.run("verify out").ok();
    let ran = world.run("verify out --input in");
    ran.fails(1, &["0.9.1 or earlier", "leave out --input"]);

    world.run("sort in new --by id").ok();
    delete_all(&world, &["new/_job/"]);
    world.run("verify new --input in").ok();
}

#[test]
fn a_result_that_lacks_a_file_is_mended_only_by_its_own_version() {
    for lost in ["_manifest.json", "-00000001.dat"] {
        let (world, _) = world_with("0.9.1", "committed");
        delete_all(&world, &[".sweep-", "_SUCCESS", lost]);
        let before = world.snapshot();
        for line in [
            "sort @in/ @out/",
            "resume @out/",
            "clean @out/",
            "cancel @out/",
        ] {
            world.run(line).fails(1, &["only with skysort 0.9.1"]);
            assert_eq!(world.snapshot(), before, "{line}");
        }
        // Whoever has no such version can still be rid of the intermediates.
        let parts = world.names("out/part-");
        let ran = world.run("sort @in/ @out/ --restart");
        ran.fails(1, &["only with skysort 0.9.1", "skysort clean"]);
        world.run("clean @out/").ok();
        assert_eq!(world.names("out/part-"), parts);
    }
}

#[test]
fn an_unfinished_job_can_be_cancelled_and_cleaned() {
    for version in VERSIONS {
        let (world, _) = world_with(version, "unfinished");
        lose_the_last_part(&world);
        assert_eq!(
            world.run("status @out/ --json").ok().json()["state"],
            "unfinished"
        );
        world.run("report @out/").ok();
        let late = world.names("out/_work/").remove(0);
        world.run("cancel @out/").ok();
        world.assert_tidy();
        world.put(&late, b"late");
        world.run("clean @out/").ok();
        world.assert_tidy();
    }
}

#[test]
fn an_unfinished_job_can_be_restarted() {
    for version in VERSIONS {
        let (world, expected) = world_with(version, "unfinished");
        lose_the_last_part(&world);
        world.run("sort @in/ @out/ --restart").ok();
        world.assert_result("out", &expected);
        world.assert_tidy();
    }
}

/// Before 0.4.0 a temporary file had no ending of its own, and was named as one of rsync is.
#[test]
fn half_written_parts_go_only_with_the_parts_of_a_version_that_named_them_so() {
    let jobs = VERSIONS.map(|it| [(it, "unfinished"), (it, "committed")]);
    for (version, state) in jobs.concat() {
        let world = World::local();
        world.put_fixture(&format!("{version}/{state}"), "out");
        let job = world.run("status @out/ --json").ok().json()["job"].clone();
        let part = format!("out/.part-{}-00000005.dat", job.as_str().unwrap());
        let mut kept = vec![
            "out/.part-000000000000-00000005.dat.Z370Cv".to_owned(),
            format!("{part}.crc"),
            format!("{part}.my-own"),
            format!("{part}.old.Z370Cv"),
        ];
        let half_written = format!("{part}.Z370Cv");
        for name in kept.iter().chain([&half_written]) {
            world.put(name, b"half");
        }
        let abandoned = format!("{part}.aB12cd");
        world.put(&abandoned, b"half");
        let file = std::fs::File::options()
            .write(true)
            .open(world.path(&abandoned));
        file.unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        kept.extend((!VERSIONS[..3].contains(&version)).then_some(abandoned));
        if state == "committed" || !VERSIONS[..3].contains(&version) {
            kept.push(half_written);
        }
        kept.sort();
        if state == "unfinished" {
            lose_the_last_part(&world);
            world.run("cancel @out/").ok();
        }
        world.run("clean @out/").ok();
        assert_eq!(world.names("out/.part-"), kept, "{version} {state}");
    }
}

#[test]
fn an_unfinished_job_is_resumed_only_by_its_own_version() {
    for version in VERSIONS {
        let (world, _) = world_with(version, "unfinished");
        lose_the_last_part(&world);
        for line in [
            "sort @in/ @out/",
            "sort @in/ @out/ --dry-run",
            "resume @out/",
        ] {
            world.run(line).fails(1, &[version, "--restart"]);
        }
        let advice = String::from_utf8(world.run("status @out/").ok().out).unwrap();
        let release = format!("only skysort {version} can");
        assert!(
            advice.contains("--restart") && advice.contains(&release),
            "{advice}"
        );
    }
}

#[test]
fn each_release_is_told_by_its_protocol() {
    for (version, protocol) in VERSIONS.into_iter().zip((1..=6).chain(8..)) {
        let record = fixture(&format!("{version}/committed/_job/000001.job.json"));
        let job: Job = unseal(&fs::read(record).unwrap()).unwrap();
        assert_eq!(job.protocol, Protocol(protocol));
    }
}

/// Its mark is what says that it has been checked, whichever version asks.
#[test]
fn a_result_of_0_6_0_that_has_lost_a_part_before_its_mark_is_unfinished() {
    let (world, _) = world_with("0.6.0", "committed");
    delete_all(&world, &[".sweep-", "-00000001.dat"]);
    let status = world.run("status @out/ --json").ok().json();
    assert_eq!(status["state"], "unfinished");
}

#[test]
fn an_empty_result_opens_and_merges() {
    let world = World::cloud("");
    world.put_fixture("0.6.0/empty", "out");
    world.put_fixture("0.6.0/csv", "rows");
    delete_all(&world, &["out/_job/000001.s", "out/_job/000001.outcome"]);
    assert_eq!(world.run("cat @out/").ok().out, b"id,name\n");
    let status = world.run("status @out/ --json").ok().json();
    assert_eq!(status["state"], "committed");
    world.run("sort @out/ @rows/ @both/ --by id").ok();
    assert_eq!(world.manifest("both").records, 4);
}

#[test]
fn a_job_of_a_later_protocol_is_only_looked_at() {
    let (world, _) = world_with("0.6.0", "unfinished");
    world.edit("out/_job/000001.job.json", |bytes| {
        let (engine, protocol) = ("9.0.0".to_owned(), Protocol(Protocol::CURRENT.0 + 1));
        *bytes = seal(&Job {
            engine,
            protocol,
            ..unseal(bytes).unwrap()
        });
    });
    let before = world.snapshot();
    world.run("status @out/").ok();
    for line in [
        "cancel @out/",
        "clean @out/",
        "sort @in/ @out/",
        "sort @in/ @out/ --restart",
    ] {
        world
            .run(line)
            .fails(1, &["skysort 9.0.0", "could misread"]);
        assert_eq!(world.snapshot(), before);
    }
}

#[test]
fn status_gives_the_figures_that_the_jobs_own_version_gave() {
    for job in ["committed", "unfinished"] {
        let (world, _) = world_with("0.2.0", job);
        let then = fs::read(fixture(&format!("0.2.0/{job}.status.json"))).unwrap();
        let then: Value = serde_json::from_slice(&then).unwrap();
        let now = world.run("status @out/ --json").ok().json();
        for (name, figure) in then.as_object().unwrap() {
            match (figure.as_f64(), now[name].as_f64()) {
                // The time now includes that of the workers that outlived their driver.
                (Some(then), Some(now)) if name == "seconds" => {
                    assert!((then..then + 1.0).contains(&now))
                }
                (Some(then), Some(now)) => {
                    assert!(
                        (now - then).abs() <= 1e-5 * then,
                        "{job}: {name} is {now}, not {then}"
                    )
                }
                // A plan has gained fields.
                _ if name == "plan" => assert_eq!(now[name]["runs"], figure["runs"]),
                _ => assert_eq!(now[name], *figure, "{job}: {name}"),
            }
        }
    }
}

#[test]
fn a_compressed_result_opens_and_merges() {
    for version in &VERSIONS[2..] {
        let (world, expected) = world_with(version, "zstd");
        assert!(world.run("cat @out/").ok().out == expected);
        world.run("verify @out/").ok();
        world.run("sort @out/ @again/").ok();
        world.assert_result("again", &expected);
    }
}

#[test]
fn a_table_opens_and_merges() {
    let csv = "id,name\n1,one\n2,two\n10,\"ten, or so\"\n10,again\n";
    let folders = "id,name,dt\n1,one,2\n2,two,1\n10,\"ten, or so\",1\n10,again,2\n";
    let json = r#"{"id":1,"name":"one"}
{"id":2,"name":"two"}
{"id":10,"name":"ten, or so"}
{"id":10,"name":"again"}
"#;
    for (result, rows) in [
        ("0.2.0/csv", csv),
        ("0.2.0/parquet", json),
        ("0.3.0/csv", csv),
        ("0.3.0/parquet", json),
        ("0.3.0/folders", folders),
        ("0.4.0/csv", csv),
        ("0.4.0/parquet", json),
        ("0.4.0/folders", folders),
        ("0.5.0/csv", csv),
        ("0.5.0/parquet", json),
        ("0.5.0/folders", folders),
        ("0.6.0/csv", csv),
        ("0.6.0/parquet", json),
        ("0.6.0/folders", folders),
        ("0.7.0-dev/csv", csv),
        ("0.7.0-dev/parquet", json),
        ("0.7.0-dev/folders", folders),
        ("0.8.0/csv", csv),
        ("0.8.0/parquet", json),
        ("0.8.0/folders", folders),
        ("0.9.0/csv", csv),
        ("0.9.0/parquet", json),
        ("0.9.0/folders", folders),
        ("0.9.1/csv", csv),
        ("0.9.1/parquet", json),
        ("0.9.1/folders", folders),
        ("0.10.0/csv", csv),
        ("0.10.0/parquet", json),
        ("0.10.0/folders", folders),
        ("0.11.0/csv", csv),
        ("0.11.0/parquet", json),
        ("0.11.0/folders", folders),
    ] {
        let world = World::cloud("");
        let cat = |name| String::from_utf8(world.run(&format!("cat @{name}/")).ok().out).unwrap();
        world.put_fixture(result, "out");
        world.put_fixture(result, "copy");
        assert_eq!(cat("out"), rows, "{result}");
        world.run("verify @out/").ok();
        world.run("status @out/").ok();
        world.run("sort @out/ @again/ --by id").ok();
        assert_eq!(cat("again"), rows, "{result}");
        world.run("sort @out/ @copy/ @both/ --by id").ok();
        assert_eq!(world.manifest("both").records, 8, "{result}");
    }
}

/// They were sorted from `feed` with `--by u.id --where n>0 --null=- --max-bad-rows 1`.
#[test]
fn results_with_bad_rows_and_partitions_open_and_merge() {
    for result in [
        "0.7.0-dev/transformed",
        "0.7.0-dev/partitioned",
        "0.8.0/transformed",
        "0.8.0/partitioned",
        "0.9.0/transformed",
        "0.9.0/partitioned",
        "0.9.1/transformed",
        "0.9.1/partitioned",
        "0.10.0/transformed",
        "0.10.0/partitioned",
        "0.11.0/transformed",
        "0.11.0/partitioned",
    ] {
        let world = World::cloud("");
        world.put_fixture(result, "out");
        world.run("verify @out/").ok();
        world.run("sort @out/ @again/ --by u.id").ok();
        let row = world.run("cat @again/ --key 2").ok().json();
        assert_eq!(
            row,
            serde_json::json!({"u": {"id": 2}, "area": "EU", "n": 1.5})
        );
        assert_eq!(world.manifest("again").records, 3);
    }
}

/// It was sorted under `--unique` from one row with a key and 9,000 with none, which filled several cells.
#[test]
fn a_result_whose_empty_cells_dropped_nulls_is_sound() {
    for version in ["0.8.0", "0.9.0"] {
        let world = World::cloud("");
        world.put_fixture(&format!("{version}/unique"), "out");
        world.run("verify @out/").ok();
    }
}

#[test]
fn gen_does_not_complete_the_files_of_another_version() {
    let world = World::local();
    // The name that 0.3.0 gave the file of this command.
    world.put("data/data-cd4e74369eef-00000000.dat", &DATA.records(10));
    let ran = world.run("gen data --size 1kB --file-size 1kB");
    ran.fails(1, &["already holds other files"]);
}

#[test]
fn status_names_the_version_that_can_mend_an_unpublished_result() {
    let (world, _) = world_with("0.3.0", "committed");
    world.delete("out/_manifest.json");
    let advice = String::from_utf8(world.run("status @out/").ok().out).unwrap();
    assert!(advice.contains("only skysort 0.3.0 can"), "{advice}");
}

#[test]
fn a_merge_holds_a_manifest_with_no_checksum_against_its_outcome() {
    for world in World::all() {
        world.put_fixture("0.3.0/csv", "all/old");
        world.run("sort @all/ @sound/ --by id").ok();
        world.edit("all/old/_manifest.json", |bytes| {
            let text = String::from_utf8_lossy(bytes);
            *bytes = text.replace("id,name", "id,oame").into_bytes();
        });
        for input in ["all/", "all/old/", &world.names("all/old/part-")[0]] {
            let ran = world.run(&format!("sort @{input} @new/ --by id"));
            ran.fails(1, &["not the manifest that the job committed"]);
        }
    }
}
