//! Work that is larger than its plan foresaw. A job finishes with no worker killed for its memory,
//! or fails with the kind `limit` and a value that then works.

use std::io::Write;
use std::sync::Arc;

use arrow_array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use rand::prelude::*;
use serde_json::Value;

use crate::world::{Ran, World};

const FAST: &str = "--writes-per-second 100000 --reads-per-second 100000";

/// `count` lines of `bytes` random letters each.
fn lines(dice: &mut StdRng, count: usize, bytes: usize) -> Vec<u8> {
    let mut text = vec![0_u8; count * (bytes + 1)];
    dice.fill(&mut text[..]);
    text.iter_mut().for_each(|byte| *byte = b'a' + *byte % 16);
    text.chunks_mut(bytes + 1).for_each(|it| it[bytes] = b'\n');
    text
}

/// A file of 100,000 rows, whose decoder wants a few MB for each of the `columns`, and needs 0.3.
fn wide_parquet(columns: usize) -> Vec<u8> {
    let mut dice = StdRng::seed_from_u64(1);
    let column = |number| {
        let values = Int64Array::from_iter_values((0..100_000).map(|_| dice.random()));
        (format!("c{number}"), Arc::new(values) as ArrayRef)
    };
    parquet(&RecordBatch::try_from_iter((0..columns).map(column)).unwrap())
}

fn parquet(batch: &RecordBatch) -> Vec<u8> {
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
    writer.write(batch).unwrap();
    writer.into_inner().unwrap()
}

/// The value that an error of the kind `limit` gives for `flag`.
#[track_caller]
fn named(ran: Ran, flag: &str) -> String {
    let error = &ran.fails(1, &[]).json()["error"];
    assert_eq!(error["kind"], "limit", "{error}");
    let (_, rest) = error["message"].as_str().unwrap().split_once(flag).unwrap();
    let mut words = rest.split([' ', '`', ',']);
    let value = words.find(|word| word.starts_with(|c: char| c.is_ascii_digit()));
    value.unwrap().to_owned()
}

#[track_caller]
fn assert_none_died(world: &World) {
    let has_died = |invocation: &&Value| invocation["fate"] == "out-of-memory";
    assert_eq!(world.invocations().iter().filter(has_died).count(), 0);
}

#[test]
fn a_decoder_that_needs_more_than_was_planned_gets_a_larger_worker() {
    let world = World::cloud("--memory 2GiB");
    world.put("in/a.parquet", &wide_parquet(101));
    let mut encoder = zstd::Encoder::new(Vec::new(), 1).unwrap();
    encoder.window_log(27).unwrap();
    encoder.write_all(b"c0,v\n2,a\n1,b\n").unwrap();
    world.put("long/a.csv.zst", &encoder.finish().unwrap());
    for (input, records) in [("in", 100_000), ("long", 2)] {
        let line = format!("sort @{input}/ @{input}-out/ --by c0 --prefer cost --json");
        assert_eq!(world.run(&line).ok().json()["records"], records);
        (world.run(&format!("verify @{input}-out/ --input @{input}/"))).ok();
    }
    assert_none_died(&world);
}

#[test]
fn the_memory_that_a_decoder_asks_for_resumes_its_job_or_starts_another() {
    let world = World::local();
    world.put("in/a.parquet", &wide_parquet(80));
    let sort = |output, memory: &str| {
        world.run(&format!(
            "sort in {output} --by c0 --workers 2 --memory {memory} --json"
        ))
    };
    let enough = named(sort("out", "64MiB"), "--memory");
    for output in ["out", "other"] {
        assert_eq!(sort(output, &enough).ok().json()["records"], 100_000);
    }
    world.run("verify out --input in").ok();
}

#[test]
fn memory_that_the_function_lacks_is_to_be_deployed() {
    let world = World::cloud("--memory 48MiB");
    world.put("in/a.txt", b"b\na\n");
    let line = "sort @in/ @out/ --format lines";
    (world.run(line)).fails(1, &["`skysort deploy", "--memory 128MiB`"]);
    let ran = world.run(&format!("{line} --memory 256MiB"));
    ran.fails(1, &["lower --memory to 48MiB", "`skysort deploy"]);
}

#[test]
fn a_table_is_sorted_with_any_memory_that_the_planner_accepts() {
    let world = World::local();
    world.run("gen in --size 20MB --format csv").ok();
    for mib in (50..=64).step_by(2) {
        let line = format!("sort in out{mib} --by user_id --workers 2 --memory {mib}MiB --json");
        let answer = world.run(&line).json();
        let is_refused =
            answer["error"]["kind"] == "limit" && answer["error"]["resumable"] == false;
        assert!(
            answer["records"].is_u64() || is_refused && mib < 64,
            "{answer}"
        );
    }
}

#[test]
fn passes_and_a_file_size_that_are_both_in_the_way_are_both_named() {
    let world = World::local();
    world.input(300_000);
    let sort = |options: &str| {
        world.run(&format!(
            "sort in out --memory 32MiB --keep-together --dry-run --json {options}"
        ))
    };
    let [passes, bytes] =
        ["--passes", "--file-size"].map(|it| named(sort("--passes 1 --file-size 30MB"), it));
    sort(&format!("--passes {passes} --file-size {bytes}")).ok();
}

/// Its runs can be merged only two at a time.
#[test]
fn long_rows_in_a_compressed_file_are_sorted() {
    let world = World::local();
    let mut dice = StdRng::seed_from_u64(2);
    let mut text = b"k,v\n".to_vec();
    for (count, value) in [(200_000, "x".to_owned()), (30, "y".repeat(2_000_000))] {
        (0..count).for_each(|_| writeln!(text, "{},{value}", dice.random::<u64>()).unwrap());
    }
    world.put("in/a.csv.zst", &zstd::encode_all(&text[..], 1).unwrap());
    let ran =
        world.run("sort in out --by k:text --memory 64MiB --workers 2 --compress none --json");
    assert_eq!(ran.ok().json()["records"], 200_030);
}

#[test]
fn keys_that_are_longer_than_the_sample_s_fit_every_cut() {
    let world = World::cloud("--memory 128MiB --concurrency 3");
    let mut dice = StdRng::seed_from_u64(3);
    for file in 0..20 {
        let text = [lines(&mut dice, 12_500, 80), lines(&mut dice, 250, 30_000)];
        world.put(&format!("in/{file}.txt"), &text.concat());
    }
    let ran = world.run("sort @in/ @out/ --format lines --json");
    assert_eq!(ran.ok().json()["records"], 20 * 12_750);
    assert_none_died(&world);
}

/// Sorts 150 keys of 900 kB with 64 MiB, and returns that run and the command, less its memory.
fn sort_huge_keys(world: &World) -> (Ran, &'static str) {
    let short = (0..300_000).map(|number| format!("{number}\n"));
    let long = (0..150).map(|number| format!("{number}{}\n", "k".repeat(900_000)));
    world.put("in/a.txt", String::from_iter(short.chain(long)).as_bytes());
    let line = "sort in out --format lines --workers 3 --json --memory";
    (world.run(&format!("{line} 64MiB")), line)
}

#[test]
fn keys_whose_index_does_not_fit_ask_for_memory_and_leave_the_job_resumable() {
    let world = World::local();
    let (ran, _) = sort_huge_keys(&world);
    assert_eq!(ran.json()["error"]["resumable"], true);
    assert_ne!(named(ran, "--memory"), "64MiB");
    assert_eq!(world.names("_manifest"), [""; 0]);
}

/// A worker sees only its own merge, and a later one has more index.
#[test]
fn the_first_memory_that_huge_keys_ask_for_finishes_their_job() {
    let world = World::local();
    let (ran, line) = sort_huge_keys(&world);
    let enough = named(ran, "--memory");
    let answer = world.run(&format!("{line} {enough}")).json();
    assert_eq!(answer["records"], 300_150, "{answer}");
}

/// No worker has seen the last frame when the one before it stops the job.
#[test]
#[should_panic(expected = "known issue")]
fn the_first_memory_that_is_asked_for_covers_input_that_has_not_been_read() {
    let world = World::local();
    let frame = |(lines, window_log)| {
        let mut encoder = zstd::Encoder::new(Vec::new(), 1).unwrap();
        encoder.window_log(window_log).unwrap();
        encoder.write_all(&b"line\n".repeat(lines)).unwrap();
        encoder.finish().unwrap()
    };
    let frames = [(1_000_000, 17), (1, 25), (1, 27)].map(frame);
    world.put("in/a.txt.zst", &frames.concat());
    let line = "sort in out --format lines --workers 1 --json --memory";
    let enough = named(world.run(&format!("{line} 64MiB")), "--memory");
    let answer = world.run(&format!("{line} {enough}")).json();
    assert!(answer["error"]["kind"] != "limit", "known issue: {answer}");
}

#[test]
fn thousands_of_columns_ask_for_the_memory_that_they_need() {
    let text: String = (0..12_000)
        .map(|id| format!("{{\"id\":{id},\"k{}\":1}}\n", id % 9900))
        .collect();
    let sort = |memory: &str| {
        let world = World::cloud(&format!("--memory {memory}"));
        world.put("in/a.jsonl", text.as_bytes());
        let ran = world.run("sort @in/ @out/ --by id --to parquet --workers 3 --json");
        assert_none_died(&world);
        ran
    };
    sort(&named(sort("64MiB"), "--memory")).ok();
}

/// Neither the mergers nor the tally can hold all that is known of them.
#[test]
fn thousands_of_files_with_long_keys_commit_on_the_smallest_workers() {
    let world = World::cloud(&format!("--memory 32MiB --concurrency 2 {FAST}"));
    world.put("in/a", &lines(&mut StdRng::seed_from_u64(4), 40_000, 255));
    let line = "sort @in/ @out/ --record-size 256 --key-size 256 --file-size 2048 --workers 2";
    world.run(line).ok();
    assert!(world.manifest("out").files.len() > 2000);
    assert_none_died(&world);
}

#[test]
fn verify_keeps_its_replies_within_lambda_s_limit() {
    let world = World::cloud("");
    world.put("in/a", &lines(&mut StdRng::seed_from_u64(5), 5000, 4200));
    (world.run("sort @in/ @out/ --format lines --file-size 12kB")).ok();
    assert!(world.manifest("out").files.len() > 400);
    world.run("verify @out/ --workers 1").ok();
}

#[test]
fn no_cell_is_planned_that_outlasts_the_time_limit() {
    let world = World::cloud("--timeout 4s");
    world.input(200_000);
    let plan = |options: &str| {
        world.run(&format!(
            "sort @in/ @out/ --worker-link 5MiB --dry-run --json {options}"
        ))
    };
    assert_eq!(plan("--prefer cost").ok().json()["passes"], 2);
    let largest = named(plan("--file-size 20MB"), "--file-size");
    plan(&format!("--file-size {largest}")).ok();
}

#[test]
fn a_run_of_long_keys_leaves_room_for_its_index() {
    let world = World::cloud("--memory 512MiB");
    let mut dice = StdRng::seed_from_u64(4);
    let text = String::from_utf8(lines(&mut dice, 30_000, 10_000)).unwrap();
    let keys: ArrayRef = Arc::new(StringArray::from_iter_values(text.lines()));
    let batch = RecordBatch::try_from_iter([("k", keys)]).unwrap();
    world.put("in/a.parquet", &parquet(&batch));
    let ran = world.run("sort @in/ @out/ --by k --workers 2 --json");
    assert_none_died(&world);
    assert_eq!(ran.ok().json()["records"], 30_000);
}

/// A file whose column has a note that is more than Lambda takes in a task, and that note.
fn file_with_large_note(keys: Vec<i64>) -> (Vec<u8>, String) {
    let note = String::from_utf8(lines(&mut StdRng::seed_from_u64(5), 1, 10_000_000)).unwrap();
    let notes = std::collections::HashMap::from([("values".to_owned(), note.clone())]);
    let keys: ArrayRef = Arc::new(Int64Array::from(keys));
    let batch = RecordBatch::try_from_iter([("k", keys)]).unwrap();
    let mut schema = (*batch.schema()).clone();
    schema.fields = vec![schema.field(0).clone().with_metadata(notes)].into();
    (parquet(&batch.with_schema(Arc::new(schema)).unwrap()), note)
}

#[test]
fn a_note_of_any_size_can_be_sorted_on_lambda() {
    let world = World::cloud("--memory 2GiB");
    let (file, note) = file_with_large_note(vec![2, 1]);
    world.put("in/a.parquet", &file);
    let ran = world.run("sort @in/ @out/ --by k --json");
    assert_eq!(ran.ok().json()["records"], 2);
    world.run("verify @out/").ok();

    world.put("more/a.parquet", &file_with_large_note(vec![3]).0);
    let ran = world.run("sort @out/ @more/ @both/ --by k --json");
    assert_eq!(ran.ok().json()["records"], 3);
    let part = world.get(&format!("both/{}", world.manifest("both").files[0].path));
    let reader = ParquetRecordBatchReaderBuilder::try_new(bytes::Bytes::from(part)).unwrap();
    assert!(reader.schema().field(0).metadata()["values"] == note);
}
