//! Files that change under a job. Intermediates are made again; anything else ends the job with no
//! manifest.

use aws_sdk_s3::types::ChecksumAlgorithm;
use skysort_core::budget::Budget;
use skysort_core::formats::frame::{Fingerprint, Framer, HEADER_BYTES, Header};
use skysort_core::formats::index::Index;
use skysort_core::formats::job::Job;
use skysort_core::formats::sealed::unseal;
use skysort_core::input::Intake;
use skysort_core::spec::JobSpec;
use skysort_engine::{Client, Event, Settings, SortOptions};

use crate::evidence::delete_all;
use crate::world::{DATA, PROGRAM, SMALL_CELLS, World};

fn sort(passes: u8) -> String {
    format!("sort @in/ @out/ {SMALL_CELLS} --passes {passes} --file-size 500kB")
}

/// Stops a job of three passes before its first upload to `next`, and does each kind of harm to
/// objects of `series`.
fn is_made_again(series: &str, next: &str) {
    survives_harm(&sort(3), 20_000, series, next);
}

/// The same for the job that `command` runs on so many `records`.
fn survives_harm(command: &str, records: usize, series: &str, next: &str) {
    let harms: [fn(&World, &[String]); 5] = [
        |world, names| names.iter().for_each(|name| world.delete(name)),
        |world, names| world.edit(&names[0], |bytes| bytes.truncate(bytes.len() / 2)),
        |world, names| world.edit(&names[0], |bytes| bytes[HEADER_BYTES + 2] ^= 1),
        |world, names| {
            world.edit(&names[0], |bytes| {
                bytes
                    .iter_mut()
                    .rev()
                    .step_by(997)
                    .skip(1)
                    .for_each(|b| *b ^= 1)
            })
        },
        |world, names| world.put(&names[0], &world.get(&names[names.len() - 1])),
    ];
    for harm in harms {
        let mut world = World::cloud("");
        let expected = world.input(records);
        world.run_until_upload(command, next);
        harm(&world, &world.names(series));
        world.run(command).ok();
        world.assert_result("out", &expected);
        world.assert_tidy();
    }
}

#[test]
fn runs_are_made_again() {
    is_made_again("/runs-", "/merged-");
}

#[test]
fn cuts_are_made_again() {
    is_made_again("/cuts-", "/merged-");
}

#[test]
fn digests_are_made_again() {
    is_made_again("/digest-", "/cuts-2");
}

#[test]
fn indexes_of_spans_are_done_without() {
    // With few workers, a span has several cells.
    let command = "sort @in/ @out/ --workers 2 --memory 32MiB --worker-link 128KiB --passes 3";
    survives_harm(command, 60_000, "/indexes-", "/cuts-2");
}

#[test]
fn merged_cells_are_made_again_even_when_their_runs_are_gone() {
    is_made_again("/merged-", "/part-");
}

/// A resumed driver plans the merge from the runs' labels, and a copy brings its label along.
#[test]
fn a_run_that_is_a_copy_of_another_is_made_again() {
    let mut world = World::cloud("");
    let expected = world.input(20_000);
    world.run_until_upload(&sort(2), ".stage-");
    let runs = world.names("/runs-");
    world.copy(&runs[0], &runs[runs.len() - 1]);
    world.run(&sort(2)).ok();
    world.assert_result("out", &expected);
}

#[test]
fn a_local_run_is_made_again() {
    let mut world = World::local();
    let expected = world.input(10_000);
    world.run_until_parts(&sort(2));
    let runs = world.names("/runs-0/0");
    world.edit(&runs[0], |run| run[5000] ^= 1);
    world.delete(&runs[1]);
    world.run(&sort(2)).ok();
    world.assert_result("out", &expected);
}

#[test]
fn bytes_that_flip_on_the_way_are_read_again() {
    let world = World::cloud("--flip-byte 10% --fault-keys _work/");
    let expected = world.input(20_000);
    world.run(&sort(3)).ok();
    world.assert_result("out", &expected);
    assert!(
        world
            .requests()
            .iter()
            .any(|request| request["fault"] == "flip-byte")
    );
}

#[test]
fn a_file_that_is_misread_whole_is_read_again() {
    let world = World::cloud("--flip-byte 30% --fault-keys in/");
    let made = world
        .run("gen @in/ --size 1MB --file-size 1MB --json")
        .ok()
        .json();
    let flipped = (0..50).any(|number| {
        let sorted = world
            .run(&format!("sort @in/ @out{number}/ --passes 1 --json"))
            .ok()
            .json();
        assert_eq!(sorted["checksum"], made["checksum"]);
        world
            .requests()
            .iter()
            .any(|request| request["fault"] == "flip-byte")
    });
    assert!(flipped);
}

#[test]
fn a_shared_file_that_is_always_misread_is_never_committed() {
    let world = World::cloud("--flip-byte 100% --fault-keys in/");
    world.run("gen @in/ --size 2MB --file-size 2MB").ok();
    world.run(&sort(3)).fails(
        1,
        &[
            &world.names("in/")[0],
            "does not match the store's checksum",
            "To resume",
        ],
    );
    assert_eq!(world.names("_manifest.json"), [""; 0]);
}

#[test]
fn a_store_that_loses_every_run_or_part_ends_in_an_error_and_can_be_resumed() {
    for series in ["/runs-", "/part-"] {
        let world = World::cloud("");
        let expected = world.input(10_000);
        world.set_faults(&format!("--lose-object 100% --damage-keys {series}"));
        world
            .run(&sort(2))
            .fails(1, &["still damaged", series, "To resume"]);
        assert_eq!(world.names("_manifest"), [""; 0]);
        world.set_faults("");
        world.run(&sort(2)).ok();
        world.assert_result("out", &expected);
    }
}

fn frames(mut object: &[u8]) -> Vec<Vec<u8>> {
    let frame = || object.split_off(..HEADER_BYTES + Header::parse(object).ok()?.payload_bytes);
    std::iter::from_fn(frame).map(Vec::from).collect()
}

/// Changes the intake and the first block of a run, and gives all its frames right checksums.
fn rewrite_run(world: &World, name: &str, intake: fn(&mut Intake), first_block: fn(&mut [u8])) {
    world.edit(name, |run| {
        let framer = Framer::new(&name["out/".len()..]);
        let mut index: Index = framer.take(&mut &run[..]).unwrap();
        let mut blocks = frames(&std::mem::take(run)).split_off(1);
        intake(&mut index.intake);
        first_block(&mut blocks[0][HEADER_BYTES..]);
        framer.put(&index, run);
        let framer = framer.fingerprinted(Fingerprint::of(&index.intake));
        for block in blocks {
            let (kind, payload) = (Header::parse(&block).unwrap().kind, &block[HEADER_BYTES..]);
            run.extend(framer.header(run.len() as u64, kind, payload));
            run.extend(payload);
        }
    });
}

#[test]
fn frames_that_change_places_are_made_again() {
    for (series, next) in [
        ("/runs-", "/merged-"),
        ("/cuts-1", "/merged-"),
        ("/merged-", "/part-"),
    ] {
        let mut world = World::cloud("");
        let expected = world.input(20_000);
        world.run_until_upload(&sort(3), next);
        for name in world.names(series) {
            let mut frames = frames(&world.get(&name));
            let is_pair = |&at: &usize| frames[at].len() == frames[at + 1].len();
            let at = (0..frames.len() - 1).find(is_pair).unwrap_or(1);
            frames.swap(at, at + 1);
            world.put(&name, &frames.concat());
        }
        world.run(&sort(3)).ok();
        world.assert_result("out", &expected);
    }
}

/// Such a run is sound in itself. It may lie in a home that was dead when the cuts were placed, or be
/// a spill that was stored as its split was made again.
#[test]
fn a_run_of_another_reading_is_made_again_before_or_after_the_cuts() {
    let of_a_record: fn(&mut Intake) = |intake| intake.totals.records ^= 1;
    let of_an_idle_byte: fn(&mut Intake) = |intake| intake.residue ^= 1;
    for misread in [of_a_record, of_an_idle_byte] {
        for next in ["/cuts-", "/part-"] {
            let mut world = World::cloud("");
            let expected = world.input(20_000);
            world.run_until_upload(&sort(2), next);
            let run = &world.names("/runs-0/0")[1];
            rewrite_run(&world, run, misread, |block| block[50] ^= 1);
            world.run(&sort(2)).ok();
            world.assert_result("out", &expected);
        }
    }
}

/// As if a worker's memory had failed: only the proof before the commit can notice.
#[test]
fn a_changed_record_under_a_right_checksum_fails_the_proof() {
    for mut world in World::all() {
        world.input(10_000);
        world.run_until_parts(&sort(2));
        for name in world.names("/runs-0/0") {
            rewrite_run(&world, &name, |_| {}, |block| block[50] ^= 1);
        }
        world
            .run(&sort(2))
            .fails(1, &["the proof failed", "but the input had 10000 records"]);
        assert_eq!(world.names("_manifest"), [""; 0]);
        world.assert_tidy();
    }
}

/// A file can be replaced between any two requests, so no look before the read will do.
#[test]
fn every_read_of_the_input_is_pinned() {
    let world = World::cloud("");
    world.input(10_000);
    world.run(&sort(2)).ok();
    let mut reads = world.requests();
    reads.retain(|request| {
        request["op"] == "get" && request["key"].as_str().unwrap().starts_with("in/")
    });
    assert!(
        !reads.is_empty() && reads.iter().all(|read| read["if_match"].is_string()),
        "{reads:?}"
    );
}

#[test]
fn input_that_is_replaced_mid_job_fails_by_name() {
    let world = World::cloud("");
    world.input(10_000);
    let driver = world.start_until_upload(&sort(2), "job.json");
    world.edit("in/b", |file| file[50] ^= 1);
    world.set_faults("");
    driver.wait().fails(1, &["in/b has changed"]);
    assert_eq!(world.names("_manifest"), [""; 0]);
    world.assert_tidy();
}

/// Through the library, whose events give the moment between the listing and the first read.
#[tokio::test]
async fn a_local_file_that_is_rewritten_mid_job_fails_by_name() {
    let world = World::local();
    world.input(10_000);
    let path = world.path("in/b");
    let rewrite = move |event| {
        if let Event::Planned { .. } = event {
            let modified = path.metadata().unwrap().modified().unwrap();
            // A file's times may move only at the kernel's next tick.
            std::thread::sleep(std::time::Duration::from_millis(20));
            let mut file = std::fs::File::options().write(true).open(&path).unwrap();
            std::io::Write::write_all(&mut file, b"other").unwrap();
            file.set_modified(modified).unwrap();
        }
    };
    let settings = Settings {
        workers: Some(2),
        program: PROGRAM.into(),
        ..Settings::default()
    };
    let mut spec = JobSpec::new([world.path("in").display()], world.path("out").display());
    spec.source.record_size = Some(100);
    let error = Client::new(settings, rewrite, Default::default())
        .sort(&spec, SortOptions::default())
        .await
        .unwrap_err();
    assert!(error.to_string().contains("in/b has changed"), "{error}");
    assert_eq!(world.names("_manifest"), [""; 0]);
}

#[test]
fn a_wrong_length_of_an_index_is_not_taken_for_long_keys() {
    let text = String::from_iter((0..30_000).map(|key| format!("{key},x\n")));
    let text = format!("k,note\n{text}");
    let mut world = World::cloud("--memory 64MiB");
    world.put("in/a.csv", text.as_bytes());
    let line = "sort @in/ @out/ --by k --workers 1";
    world.run_until_upload(line, "/cuts-");
    let job: Job = unseal(&world.get(&world.names("job.json")[0])).unwrap();
    let most_bytes = Budget::new(job.form.layout(), job.plan.most_memory_bytes()).index_bytes();
    world.edit(&world.names("/runs-")[0], |run| {
        // A run of full size is larger than the room for indexes.
        let length = most_bytes as usize + 1;
        run.resize(length + 100, 0);
        run[..4].copy_from_slice(&(length as u32).to_le_bytes());
    });
    world.run(line).ok();
    assert!(world.run("cat @out/").ok().out == text.as_bytes());
}

#[test]
fn the_columns_of_another_split_are_not_believed() {
    let mut world = World::cloud("");
    for (name, more) in [("a", ""), ("b", r#", "more": 1"#)] {
        let rows = (0..50_000).map(|key| format!("{{\"k\": {key}{more}}}\n"));
        world.put(
            &format!("in/{name}.jsonl"),
            String::from_iter(rows).as_bytes(),
        );
    }
    let line = "sort @in/ @out/ --by k --to parquet --workers 4 --worker-link 100KiB";
    world.run_until_upload(line, ".stage-");
    let names = world.names("/profiles/");
    assert!(names.len() > 1, "{names:?}");
    let first = world.get(&names[0]);
    names[1..].iter().for_each(|name| world.put(name, &first));
    world.run(line).ok();
    assert_eq!(world.manifest("out").records, 100_000);
}

#[test]
fn an_empty_part_whose_name_has_died_is_made_again() {
    let makes_one_again = |_| {
        let mut world = World::cloud("");
        world.put("in/a", &[7; 2_000_000]);
        let line = format!("{} --unique", sort(2).replace("500kB", "100kB"));
        world.run_until_upload(&line, "outcome.json");
        assert!(world.names("/blanks/").len() > 10);
        // With their receipts, nobody would read them.
        delete_all(&world, &["/attempts/"]);
        let earlier = world.requests().len();
        world.set_faults("--dead-names 25% --fault-keys /blanks/");
        world.run(&line).ok();
        world.assert_result("out", &[7; 100]);
        world.requests()[earlier..].iter().any(|it| {
            let is_blank = it["key"].as_str().is_some_and(|it| it.contains("/blanks/"));
            is_blank && it["op"] == "put" && it["status"] == 200
        })
    };
    // Names have the job's random id, so the fault can miss them all.
    assert!((0..5).any(makes_one_again));
}

#[test]
fn empty_parts_that_a_killed_worker_has_stored_are_not_made_again() {
    let world = World::cloud("--kill-after-put 100% --kill-keys /blanks/");
    world.put("in/a", &[7; 4_000_000]);
    world
        .run("sort @in/ @out/ --unique --workers 1 --file-size 100kB")
        .ok();
    world.assert_result("out", &[7; 100]);
    let mut puts = world.requests();
    puts.retain(|it| it["op"] == "put" && it["key"].as_str().unwrap().contains("/blanks/"));
    let repeated = puts.iter().filter(|it| it["status"] == 412).count();
    assert!(
        puts.len() > 30 && 3 * repeated < 2 * puts.len(),
        "{repeated} of {}",
        puts.len()
    );
}

/// Each file is too large to be read again where it lies, and one split holds them all.
#[test]
fn a_split_of_many_files_is_sorted_and_verified_although_downloads_are_often_misread() {
    let world = World::cloud("");
    let records = DATA.records(320_000);
    for (number, file) in records.chunks(800_000).enumerate() {
        world.put(&format!("in/{number:02}"), file);
    }
    world.set_faults("--flip-byte 30% --fault-keys in/");
    let options = "--workers 1 --memory 128MiB";
    world
        .run(&format!("sort @in/ @out/ --format fixed {options}"))
        .ok();
    world.assert_result("out", &DATA.sorted(&records));
    world
        .run(&format!("verify @out/ --input @in/ {options}"))
        .ok();
}

/// Each file is too large to be put right in memory, and few tries would read them all right.
#[test]
fn many_large_files_of_zstd_are_merged_although_downloads_are_often_misread() {
    let world = World::cloud("");
    let records = DATA.records(600_000);
    world.put("in/a", &records);
    let sort = "sort @in/ @old/ --format fixed --compress zstd --file-size 3MB";
    world.run(sort).ok();
    assert!(world.manifest("old").files.len() >= 15);
    world.set_faults("--flip-byte 30% --fault-keys old/part-");
    let merge = "sort @old/ @out/ --format fixed --compress none --workers 1 --memory 128MiB";
    world.run(merge).ok();
    world.assert_result("out", &DATA.sorted(&records));
}

#[test]
fn a_file_that_has_rotted_in_the_store_is_called_damaged() {
    for options in ["", "--compress zstd"] {
        let world = World::cloud("");
        world.input(10_000);
        world.run(&format!("sort @in/ @out/ {options}")).ok();
        let part = world.names("out/part-").remove(0);
        let (bytes, (s3, runtime)) = (world.get(&part), world.s3());
        let put = s3.put_object().bucket("bucket").key(&part);
        let put = put.checksum_algorithm(ChecksumAlgorithm::Crc32);
        world.set_faults("--corrupt-object 100% --damage-keys part-");
        runtime.block_on(put.body(bytes.into()).send()).unwrap();
        world.set_faults("");
        let kind = |line| world.run(line).fails(1, &[&part]).json()["error"]["kind"].clone();
        assert_eq!(kind("verify @out/ --json"), "damaged");
        assert_eq!(kind("sort @out/ @merged/ --json"), "input");
    }
}

/// Two misreads of so small a file are often alike.
#[test]
fn a_small_file_that_is_always_misread_is_not_called_damaged() {
    let world = World::cloud("");
    world.put("in/a", &DATA.records(1));
    world.set_faults("--flip-byte 100% --fault-keys in/");
    let ran = world.run("sort @in/ @out/ --format fixed --workers 2");
    let ran = ran.fails(1, &["in/"]);
    assert!(!ran.err.contains("is damaged"), "{}", ran.err);
}
