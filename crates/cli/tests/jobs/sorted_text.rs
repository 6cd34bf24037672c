//! A result of text in the job's order is merged, and gives the same rows as a sort of it would.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::world::World;

const IS_MERGED: &str = "is in order, and is merged as it is";
const WORKERS: &str = "--workers 4 --memory 128MiB --worker-link 1MiB";

/// Rows of a key, which one in three share, and a value of any length. A few values are very long.
fn rows(seed: u64, count: usize) -> Vec<(u32, String)> {
    let mut random = StdRng::seed_from_u64(seed);
    let row = |number| {
        let key = if random.random_bool(0.3) {
            500
        } else {
            random.random_range(0..3000)
        };
        let bytes = if number % 4000 == 1 {
            150_000
        } else {
            random.random_range(0..150)
        };
        let letters = String::from_iter((0..bytes).map(|_| random.random_range('a'..='z')));
        (key, format!("s{seed}n{number}{letters}"))
    };
    (0..count).map(row).collect()
}

fn text(format: &str, rows: &[(u32, String)]) -> Vec<u8> {
    let line = |(key, value): &(u32, String)| match format {
        "csv" => format!("{key},\"{value},\n\"\"\"\n"),
        _ => format!("{{\"k\":{key},\"v\":\"{value}\"}}\n"),
    };
    let header = if format == "csv" { "k,v\n" } else { "" };
    (header.to_owned() + &String::from_iter(rows.iter().map(line))).into()
}

fn sorted(parts: &[&[(u32, String)]]) -> Vec<(u32, String)> {
    let mut all = parts.concat();
    all.sort_by_key(|it| it.0);
    all
}

/// Makes a result in the folder `name`, and gives its rows.
fn result(
    world: &World,
    (name, seed): (&str, u64),
    format: &str,
    options: &str,
) -> Vec<(u32, String)> {
    let rows = rows(seed, 25_000);
    world.put(&format!("raw-{name}/a.{format}"), &text(format, &rows));
    world
        .run(&format!(
            "sort @raw-{name}/ @{name}/ --by k {WORKERS} --file-size 100kB {options}"
        ))
        .ok();
    sorted(&[&rows])
}

#[track_caller]
fn assert_rows(world: &World, output: &str, format: &str, expected: &[(u32, String)]) {
    let printed = world.run(&format!("cat @{output}/")).ok().out;
    assert!(
        printed == text(format, expected),
        "{output} is not the stable sort"
    );
    world.run(&format!("verify @{output}/")).ok();
}

#[test]
fn text_is_merged_in_any_place_and_compression() {
    let [local, cloud] = World::both();
    for (world, format, compress) in [
        (&local, "csv", "none"),
        (&local, "jsonl", "gzip"),
        (&cloud, "csv", "zstd"),
    ] {
        let [x, y] = [("x", 1), ("y", 2)].map(|(name, seed)| {
            result(
                world,
                (&format!("{name}{compress}"), seed),
                format,
                &format!("--compress {compress}"),
            )
        });
        let [a, b] = [rows(3, 2000), rows(4, 500)];
        world.put(&format!("a{compress}/0.{format}"), &text(format, &a));
        world.put(&format!("b{compress}/0.{format}"), &text(format, &b));
        for (names, passes) in [("xa", "3"), ("axb", "3"), ("yx", "1")] {
            let inputs =
                String::from_iter(names.chars().map(|name| format!("@{name}{compress}/ ")));
            let output = format!("{names}{compress}");
            let line = format!(
                "sort {inputs} @{output}/ --by k {WORKERS} --passes {passes} --file-size 300kB"
            );
            let ran = world.run(&line).ok();
            assert_eq!(
                ran.err.matches(IS_MERGED).count(),
                names.matches(['x', 'y']).count(),
                "{}",
                ran.err
            );
            let of_name = |name| &[&x, &y, &a, &b]["xyab".find(name).unwrap()][..];
            assert_rows(
                world,
                &output,
                format,
                &sorted(&Vec::from_iter(names.chars().map(of_name))),
            );
        }
    }
}

#[test]
fn a_merger_starts_at_a_piece_of_a_large_file() {
    let world = World::local();
    let cases = [
        ("csv", "none"),
        ("csv", "gzip"),
        ("jsonl", "zstd"),
        ("fixed", "zstd"),
    ];
    for (format, compress) in cases {
        let by = if format == "fixed" {
            ""
        } else {
            "--by user_id,ts"
        };
        let options = format!("{by} --workers 4 --memory 128MiB --compress {compress}");
        for (name, size, seed) in [("raw", "90MB", 1), ("new", "5MB", 2)] {
            let options = format!("--size {size} --format {format} --keys zipf --seed {seed}");
            world
                .run(&format!("gen {name}{compress}{format} {options}"))
                .ok();
        }
        let [raw, old, new, out, all] =
            ["raw", "old", "new", "out", "all"].map(|it| format!("{it}{compress}{format}"));
        world
            .run(&format!("sort {raw} {old} {options} --file-size 1GB"))
            .ok();
        assert!(world.manifest(&old).files[0].pieces.len() > 2, "{old}");
        world
            .run(&format!("sort {old} {new} {out} {options} --passes 3"))
            .fails(0, &[IS_MERGED]);
        world.run(&format!("sort {raw} {new} {all} {options}")).ok();
        let [merged, sorted] = [&out, &all].map(|it| world.run(&format!("cat {it}")).ok().out);
        assert!(merged == sorted, "{out}");
    }
}

#[test]
fn duplicates_are_dropped_and_folders_give_their_columns() {
    let world = World::local();
    let (old, new) = (result(&world, ("old", 1), "csv", ""), rows(2, 2000));
    world.put("new/0.csv", &text("csv", &new));
    world
        .run(&format!(
            "sort old new unique --by k --unique {WORKERS} --file-size 100kB"
        ))
        .fails(0, &[IS_MERGED]);
    let mut expected = sorted(&[&old, &new]);
    expected.dedup_by_key(|it| it.0);
    assert_rows(&world, "unique", "csv", &expected);

    world.put("days1/dt=1/0.csv", &text("csv", &old));
    world.put("days2/dt=2/0.csv", &text("csv", &new));
    world
        .run(&format!(
            "sort days1 week1 --by k {WORKERS} --file-size 100kB"
        ))
        .ok();
    world
        .run(&format!(
            "sort week1 days2 week2 --by k {WORKERS} --file-size 100kB"
        ))
        .fails(0, &[IS_MERGED]);
    world
        .run(&format!("sort days1 days2 all --by k {WORKERS}"))
        .ok();
    assert!(world.run("cat week2").ok().out == world.run("cat all").ok().out);
}

#[test]
fn a_result_whose_rows_or_order_would_change_is_sorted_again() {
    let world = World::local();
    result(&world, ("old", 1), "csv", "");
    world.put("wide/0.csv", b"k,v,w\n1,a,b\n");
    world.run("sort old by-text --by v:text").ok();
    let cases = [
        ("old", "--by k:desc", "another key"),
        ("old", "--by k:text", "another key"),
        ("old", "--by k --where k>7", "changes its rows"),
        ("old", "--by k --select k", "changes its rows"),
        ("old", "--by k --null 500", "changes its rows"),
        ("old wide", "--by k", "changes its rows"),
        ("old", "--by k --to parquet", "changes its rows"),
        ("by-text", "--by v", "could refuse"),
    ];
    for (number, (inputs, options, why)) in cases.into_iter().enumerate() {
        world
            .run(&format!("sort {inputs} out{number} {options} {WORKERS}"))
            .fails(0, &["is sorted again", why]);
    }
}

#[test]
fn a_damaged_file_of_text_is_named_and_a_misread_one_is_read_again() {
    for options in ["", "--compress zstd"] {
        let world = World::cloud("");
        let old = result(&world, ("old", 1), "csv", options);
        let line = |output| format!("sort @old/ @{output}/ --by k {WORKERS} --passes 1");
        world.set_faults("--flip-byte 10% --fault-keys old/part-");
        world.run(&line("misread")).fails(0, &[IS_MERGED]);
        world.set_faults("");
        assert_rows(&world, "misread", "csv", &old);
        // A file in the middle, which the survey does not sample.
        let part = world.names("old/part-").remove(2);
        world.edit(&part, |bytes| {
            let middle = bytes.len() / 2;
            bytes[middle] ^= 1
        });
        world.run(&line("damaged")).fails(1, &[&part]);
    }
}

#[test]
fn a_result_that_this_sort_reads_more_strictly_is_sorted_again() {
    let world = World::cloud("");
    let json = String::from_iter((0..40_000).map(|key| format!("{{\"k\":{key}}}\n")));
    let csv = String::from_iter((0..40_000).map(|key| format!("key {key:05},a value,1\n")));
    let cases = [
        ("jsonl", json + "{\"k\":\"999999\"}\n", "k:number", "k"),
        (
            "csv",
            format!("k,v,w\n{csv}k,v,2\n"),
            "k:text --select k,v",
            "k:text",
        ),
    ];
    for (format, text, told, guessed) in cases {
        world.put(&format!("raw-{format}/a.{format}"), text.as_bytes());
        let line = format!("sort @raw-{format}/ @old-{format}/ --by {told} {WORKERS}");
        world.run(&line).ok();
        let line =
            format!("sort @old-{format}/ @{format}/ --by {guessed} {WORKERS} --max-bad-rows 1");
        world.run(&line).fails(0, &["is sorted again", "refuse"]);
        assert_eq!(world.manifest(format).records, 40_000, "{format}");
    }
}

#[test]
fn more_results_are_merged_at_once_than_a_worker_has_threads_for_its_files() {
    let world = World::local();
    let parts = Vec::from_iter((1..=8).map(|seed| rows(seed, 3000)));
    for (number, rows) in parts.iter().enumerate() {
        world.put(&format!("raw{number}.csv"), &text("csv", rows));
        world
            .run(&format!("sort raw{number}.csv r{number} --by k"))
            .ok();
    }
    let line = "sort r0 r1 r2 r3 r4 r5 r6 r7 out --by k --workers 2 --memory 256MiB --passes 1";
    world.run(line).fails(0, &[IS_MERGED]);
    assert_rows(&world, "out", "csv", &sorted(&[&parts.concat()]));
}

#[test]
fn a_key_that_is_guessed_to_be_text_is_merged_week_after_week() {
    let world = World::local();
    let mut all = rows(1, 25_000);
    let options = format!("--by v {WORKERS} --file-size 100kB");
    all.retain(|it| it.1.len() < 200);
    world.put("raw/0.csv", &text("csv", &all));
    world.run(&format!("sort raw week0 {options}")).ok();
    for week in 1..3 {
        let mut new = rows(week + 1, 1000);
        new.retain(|it| it.1.len() < 200);
        world.put(&format!("new{week}/0.csv"), &text("csv", &new));
        let line = format!("sort week{} new{week} week{week} {options}", week - 1);
        world.run(&line).fails(0, &[IS_MERGED]);
        all.extend(new);
        all.sort_by_key(|it| format!("{},", it.1));
        assert_rows(&world, &format!("week{week}"), "csv", &all);
    }
}
