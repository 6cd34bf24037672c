//! What `sort`, `gen`, `verify` and `cat` say and do about tables.

use std::collections::BTreeSet;
use std::time::SystemTime;

use serde_json::Value;
use skysort_core::formats::manifest::Manifest;
use skysort_core::table::{Compression, Format};

use super::files::{self, COMPRESSIONS, FORMATS};
use super::rows::{self, Column, Key, Row, Shape};
use super::sorting::SMALL_CELLS;
use crate::world::{self, DATA, World};

const KEYS: [Key; 2] = [
    Key::ascending(Column::Amount),
    Key {
        column: Column::Name,
        descending: true,
    },
];

/// Sorts rows into several files, and returns them in order.
fn sort(world: &World, format: Format, options: &str) -> Vec<Row> {
    let rows = Shape::plain(10_000).draw();
    world.put("in/a", &files::file(format, Compression::None, &rows, 1));
    let is_parquet = format == Format::Parquet || options.contains("--to parquet");
    let size = if is_parquet { "25KB" } else { "50KB" };
    let line = format!("sort @in/ @out/ --file-size {size} {SMALL_CELLS}");
    // An amount has several spellings, which --unique takes for one value only if told to.
    let amount = if options.contains("--unique") {
        "amount:number"
    } else {
        "amount"
    };
    world
        .run(&format!("{line} --by {amount},name:desc {options}"))
        .ok();
    assert!(world.manifest("out").files.len() > 3);
    rows::sorted(&KEYS, &rows)
}

fn cat(world: &World, options: &str) -> String {
    String::from_utf8(world.run(&format!("cat @out/ {options}")).ok().out).unwrap()
}

#[test]
fn an_option_that_names_a_key_is_refused_twice_and_a_setting_is_replaced() {
    let world = World::local();
    world.put("in", b"user,hour\n2,10\n1,10\n");
    for (line, way_on) in [
        ("sort in out --by user --by hour --unique", "--by user,hour"),
        ("sort in out --key-offset 0 --key-offset 8", "one range"),
        ("sort in out --key-size 4 --key-size 8", "one range"),
        ("cat out --key 1 --key 2", "another key"),
        ("cat out --from 1 --from 2", "another key"),
        ("cat out --through 1 --through 2", "another key"),
    ] {
        world.run(line).fails(2, &["multiple times", way_on]);
    }
    let sort = "sort in out --by user --compress gzip --compress zstd --unique --unique";
    world.run(sort).ok();
    assert!(world.manifest("out").files[0].path.ends_with(".zst"));
}

#[test]
fn flags_that_contradict_each_other_are_named() {
    let world = World::local();
    for (line, words) in [
        (
            "sort in out --by id --format fixed",
            ["--by", "--format fixed"],
        ),
        ("sort in out --by id --key-size 4", ["--by", "--key-size"]),
        (
            "sort in out --format lines --record-size 8",
            ["--format", "--record-size"],
        ),
        ("sort in out --format csv", ["--format csv", "--by"]),
        ("sort in out --to parquet", ["--to", "--by"]),
        ("sort in out --compress gzip", ["--compress", "--by"]),
        ("sort in out --by id:upward", ["upward", "desc"]),
        (
            "gen out --size 1MB --compress gzip",
            ["--compress", "--format"],
        ),
        (
            "gen out --size 1MB --format csv --key-size 4",
            ["--format", "--key-size"],
        ),
        ("cat out --key 1 --from 2", ["--key", "--from"]),
    ] {
        world.run(line).fails(2, &words);
    }
    assert_eq!(world.names(""), [""; 0]);
}

#[test]
fn the_plan_shows_the_format_the_guessed_types_and_some_keys() {
    let world = World::local();
    let csv = b"User;At\n42;2026-12-21 10:00:00\n7;2026-12-22 10:00:00\n";
    world.put("in/a", &files::compress(Compression::Gzip, csv));
    let line = "sort in out --by user,at:desc --to parquet";
    let plan = String::from_utf8(world.run(&format!("{line} --dry-run")).ok().out).unwrap();
    for word in ["csv", "User:number,At:timestamp:desc", "(42, ", "parquet"] {
        assert!(plan.contains(word), "{plan}");
    }
    assert_eq!(world.names("out"), [""; 0]);
    world.run(line).fails(0, &["User:number", "42"]);
}

#[test]
fn generated_clicks_have_the_checksum_of_their_sort_however_they_are_divided() {
    let formats = FORMATS.into_iter().chain([Format::Lines]);
    for (format, compression) in formats.zip(COMPRESSIONS.into_iter().cycle()) {
        let world = World::local();
        let data = format!("--size 1MB --format {format} --compress {compression} --json");
        let made = world
            .run(&format!("gen in {data} --file-size 300KB"))
            .ok()
            .json();
        let again = world
            .run(&format!("gen other {data} --workers 1"))
            .ok()
            .json();
        let keys = match format {
            Format::Lines => "--format lines",
            _ => "--by user_id,ts",
        };
        let sorted = world.run(&format!("sort in out {keys} --json")).ok().json();

        assert_eq!(made["files"], 4);
        let stored = world
            .names("in/")
            .into_iter()
            .map(|name| world.get(&name).len());
        assert_eq!(made["bytes"], stored.sum::<usize>());
        for figure in ["records", "checksum"] {
            assert_eq!(
                [&again[figure], &sorted[figure]],
                [&made[figure]; 2],
                "{format}"
            );
        }
    }
}

#[test]
fn verify_finds_a_changed_result_and_a_changed_input() {
    for (format, options) in [
        (Format::Csv, ""),
        (Format::Jsonl, "--compress zstd --unique"),
        (Format::Csv, "--to parquet --unique"),
        (Format::Parquet, ""),
    ] {
        let world = World::local();
        let mut rows = sort(&world, format, options);
        world.run("verify out --input in").ok();

        // Under --unique this row is one of those that were dropped.
        let repeated = rows
            .iter_mut()
            .filter(|row| row.amount == Some(0) && row.name.is_none());
        repeated.last().unwrap().note += "!";
        world.put("in/a", &files::file(format, Compression::None, &rows, 0));
        world
            .run("verify out --input in")
            .fails(1, &["the input has"]);

        let path = &world.manifest("out").files[1].path;
        world.edit(&format!("out/{path}"), |bytes| {
            let middle = bytes.len() / 2;
            bytes[middle] ^= 1;
        });
        let ran = world.run("verify out --json").fails(1, &[path]);
        assert_eq!(ran.json()["error"]["kind"], "damaged");
    }
}

#[test]
fn verify_finds_an_order_or_a_uniqueness_that_the_manifest_only_claims() {
    let claim = |world: &World, change: &dyn Fn(&mut Manifest)| {
        let mut manifest = world.manifest("out");
        change(&mut manifest);
        world.put("out/_manifest.json", &manifest.encode());
        world.run("verify out").fails(1, &["out of order"]);
    };
    let [records, unique, reversed] = [(); 3].map(|()| World::local());
    records.input(1000);
    records.run("sort in out --keep-together").ok();
    claim(&records, &|manifest| manifest.ties.unique = true);
    sort(&unique, Format::Parquet, "");
    claim(&unique, &|manifest| manifest.ties.unique = true);
    sort(&reversed, Format::Csv, "");
    claim(&reversed, &|manifest| {
        manifest.form.table_mut().unwrap().keys[1].descending = false
    });
}

#[test]
fn cat_writes_text_with_one_header_and_stops_before_a_damaged_file() {
    for (format, compression) in FORMATS.into_iter().zip(COMPRESSIONS) {
        let world = World::local();
        let rows = sort(&world, format, &format!("--compress {compression}"));
        assert!(cat(&world, "") == files::text(format, &rows, "\n"));

        let files = world.manifest("out").files;
        world.edit(&format!("out/{}", files[1].path), |bytes| {
            *bytes.last_mut().unwrap() ^= 1
        });
        let written = world.run("cat out").fails(1, &[&files[1].path]).out;
        let sound = files::text(format, &rows[..files[0].records as usize], "\n");
        assert!(written == sound.as_bytes());
    }
}

#[test]
fn cat_writes_parquet_as_json_lines() {
    let world = World::local();
    let rows = sort(&world, Format::Parquet, "");
    let objects = |options| -> Vec<Value> {
        let object = |line| serde_json::from_str(line).unwrap();
        cat(&world, options).lines().map(object).collect()
    };
    let all = objects("");
    assert_eq!(all.len(), rows.len());
    for (object, row) in all.iter().zip(&rows) {
        assert_eq!(
            (&object["id"], &object["note"]),
            (&row.id.into(), &row.note.clone().into())
        );
        assert_eq!(object["seen"].is_string(), row.seen.is_some());
    }
    let zeros = all.into_iter().filter(|object| object["amount"] == 0.0);
    assert_eq!(objects("--key 0"), Vec::from_iter(zeros));
}

#[test]
fn cat_reads_only_the_files_that_can_hold_its_keys() {
    let world = World::cloud("");
    let rows = sort(&world, Format::Csv, "--compress gzip");
    let within = |low: i128, high: i128| -> Vec<Row> {
        let is_within = |row: &&Row| row.amount.is_some_and(|it| (low..=high).contains(&it));
        rows.iter().filter(is_within).cloned().collect()
    };
    let having = |amount, name: Option<&str>| -> Vec<Row> {
        let has = |row: &&Row| row.amount == amount && row.name.as_deref() == name;
        rows.iter().filter(has).cloned().collect()
    };
    for (options, expected) in [
        ("--key 0", within(0, 0)),
        ("--key 4e2", within(40_000, 40_000)),
        ("--key 0.1", Vec::new()),
        ("--from -10.5 --through 16", within(-1050, 1600)),
        ("--through -100", within(i128::MIN, -10_000)),
        ("--key 0,n////", having(Some(0), Some("n////"))),
        ("--key ,", having(None, None)),
    ] {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
        assert!(
            cat(&world, options) == files::text(Format::Csv, &expected, "\n"),
            "{options}"
        );
        // A request is logged when it ends, and one that is slow is made twice.
        let mut requests = world.requests();
        requests.retain(|it| it["worker"].is_null() && it["began"].as_f64() >= Some(now));
        let mut read = BTreeSet::from_iter(requests.iter().map(|it| it["key"].to_string()));
        read.retain(|name| name.contains("part-"));
        let files = files::assert_rows(&world, Format::Csv, &rows);
        let holding = files
            .iter()
            .filter(|file| file.iter().any(|row| expected.contains(row)));
        assert!(read.len() <= holding.count().max(1), "{options}: {read:?}");
    }
    world
        .run("cat @out/ --key seven")
        .fails(2, &["seven", "number"]);
    world
        .run("cat @out/ --key 1,a,b")
        .fails(2, &["amount", "name"]);
    world
        .run("cat @out/ --from 2 --through 1")
        .fails(2, &["--from"]);
}

#[test]
fn cat_takes_the_start_of_a_fixed_width_key() {
    let world = World::local();
    let sorted = world.input(20_000);
    world
        .run(&format!(
            "sort in out --file-size 100KB {}",
            world::SMALL_CELLS
        ))
        .ok();
    let within = |low: &[u8], high: &[u8]| -> Vec<u8> {
        let records = sorted.chunks(DATA.record_size);
        let is_within = |record: &&[u8]| *record >= low && record[..high.len()] <= *high;
        records.filter(is_within).flatten().copied().collect()
    };
    let last = world.manifest("out").files.pop().unwrap();
    world.edit(&format!("out/{}", last.path), |bytes| bytes[0] ^= 1);
    for (options, expected) in [
        ("--key A", within(b"A", b"A")),
        ("--from 0x1080 --through 0xc0", within(b"\x10\x80", b"\xc0")),
    ] {
        assert!(!expected.is_empty());
        assert!(
            world.run(&format!("cat out {options}")).ok().out == expected,
            "{options}"
        );
    }
}
