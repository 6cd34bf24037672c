//! An INPUT that is a result in the job's order is merged, and not sorted again.

use proptest::prelude::*;
use serde_json::Value;

use crate::data::{Data, KeyShape, seeded};
use crate::world::{DATA, SMALL_CELLS, World};

const IS_MERGED: &str = "is in order, and is merged as it is";

fn records(seed: u64, count: usize) -> Vec<u8> {
    Data { seed, ..DATA }.records(count)
}

/// Makes a result of `records` in the folder `name`, with these further `options`, and gives what it holds.
fn result(world: &World, name: &str, records: &[u8], options: &str) -> Vec<u8> {
    world.put(&format!("raw-{name}/a"), records);
    let line = format!("sort @raw-{name}/ @{name}/ {SMALL_CELLS} --file-size 100kB {options}");
    world.run(&line).ok();
    DATA.sorted(records)
}

/// A result of 2 MB in `old/` and 200 kB in `new/`, and the stable sort of the two.
fn old_and_new(world: &World, options: &str) -> Vec<u8> {
    let (old, new) = (
        result(world, "old", &records(1, 20_000), options),
        records(2, 2000),
    );
    world.put("new/a", &new);
    DATA.sorted(&[old, new].concat())
}

fn merge() -> String {
    format!("sort @old/ @new/ @out/ {SMALL_CELLS} --file-size 500kB")
}

/// Runs `line`, which must merge so many `results`.
#[track_caller]
fn run_merging(world: &World, line: &str, results: usize) -> Value {
    let ran = world.run(&format!("{line} --json")).ok();
    assert_eq!(
        ran.err.matches(IS_MERGED).count(),
        results,
        "{line}\n{}",
        ran.err
    );
    ran.json()
}

#[test]
fn a_result_is_merged_first_last_or_in_the_middle() {
    for world in World::all() {
        let [x, y] = [(1, "x"), (2, "y")]
            .map(|(seed, name)| result(&world, name, &records(seed, 15_000), ""));
        let [a, b] = [records(3, 2000), records(4, 1000)];
        world.put("a/0", &a);
        world.put("b/0", &b);
        for names in ["xa", "ax", "axb", "xayb", "yx", "x"] {
            let of_name = |name| [&x, &y, &a, &b]["xyab".find(name).unwrap()].clone();
            let inputs = String::from_iter(names.chars().map(|name| format!("@{name}/ ")));
            // Files on both sides of a result take a middle pass, which so small a job would rather do without.
            let passes = if names.contains('b') { "3" } else { "auto" };
            let line = format!("sort {inputs} @{names}-out/ {SMALL_CELLS} --passes {passes}");
            let sorted = run_merging(&world, &line, names.matches(['x', 'y']).count());
            let expected = DATA.sorted(&Vec::from_iter(names.chars().flat_map(of_name)));
            world.assert_result(&format!("{names}-out"), &expected);
            assert_eq!(
                sorted["passes"] == 1,
                !names.contains('a'),
                "{names}: {sorted}"
            );
            world
                .run(&format!(
                    "verify @{names}-out/ --input {}",
                    inputs.trim().replace(' ', " --input ")
                ))
                .ok();
        }
    }
}

#[test]
fn the_old_bytes_are_read_and_written_about_once() {
    let world = World::cloud("");
    let (old, new) = (
        result(&world, "old", &records(1, 100_000), ""),
        records(2, 5000),
    );
    world.put("new/a", &new);
    let before = world.requests().len();
    run_merging(&world, &merge(), 1);
    world.assert_result("out", &DATA.sorted(&[&old[..], &new].concat()));
    let moved = |is_counted: fn(&str, &str) -> bool| -> u64 {
        let requests = world.requests().into_iter().skip(before);
        let counted = requests.filter(|it| {
            !it["worker"].is_null()
                && is_counted(it["op"].as_str().unwrap(), it["key"].as_str().unwrap_or(""))
        });
        counted.map(|it| it["bytes"].as_u64().unwrap_or(0)).sum()
    };
    let read = moved(|op, key| op == "get" && key.starts_with("old/part-"));
    let intermediates = moved(|op, key| op == "put" && key.contains("/runs"));
    assert!(
        (old.len()..old.len() * 3 / 2).contains(&(read as usize)),
        "{read}"
    );
    assert!(
        (1..3 * new.len()).contains(&(intermediates as usize)),
        "{intermediates}"
    );
}

#[test]
fn new_rows_may_all_fall_in_one_old_file() {
    let world = World::local();
    let old = result(&world, "old", &records(1, 60_000), "");
    let mut new = records(2, 12_000);
    for record in new.chunks_mut(100) {
        record[..9].copy_from_slice(&old[5_000_000..][..9]);
    }
    world.put("new/a", &new);
    run_merging(&world, &merge(), 1);
    world.assert_result("out", &DATA.sorted(&[old, new].concat()));
}

#[test]
fn files_keep_their_size_week_after_week() {
    let world = World::local();
    let mut all = result(&world, "week0", &records(0, 30_000), "");
    for week in 1..6 {
        let new = records(week, 3100);
        world.put(&format!("new{week}/a"), &new);
        let line = format!(
            "sort week{} new{week} week{week} {SMALL_CELLS} --file-size 200kB",
            week - 1
        );
        run_merging(&world, &line, 1);
        all = DATA.sorted(&[all, new].concat());
        for file in world.assert_result(&format!("week{week}"), &all).files {
            assert!(
                (185_000..=200_100).contains(&file.bytes),
                "week {week}: {}",
                file.bytes
            );
        }
    }
}

#[test]
fn many_results_in_one_folder_are_merged_at_once() {
    let world = World::local();
    let weeks =
        (10..22).map(|week| result(&world, &format!("weeks/{week}"), &records(week, 10_000), ""));
    let expected = DATA.sorted(&Vec::from_iter(weeks.flatten()));
    assert_eq!(
        run_merging(&world, &format!("sort weeks out {SMALL_CELLS}"), 12)["passes"],
        1
    );
    world.assert_result("out", &expected);
}

#[test]
fn equal_keys_are_dropped_or_kept_together_as_in_a_sort() {
    let world = World::local();
    let few_keys = |seed, count| {
        let mut records = records(seed, count);
        records.chunks_mut(100).for_each(|it| it[1..10].fill(0));
        records
    };
    let (old, new) = (
        result(&world, "old", &few_keys(1, 20_000), ""),
        few_keys(2, 2000),
    );
    world.put("new/a", &new);
    let expected = DATA.sorted(&[old, new].concat());
    let line = |rest| format!("sort old new {rest} {SMALL_CELLS} --file-size 100kB");
    run_merging(&world, &line("unique --unique"), 1);
    let mut firsts = Vec::from_iter(expected.chunks(100));
    firsts.dedup_by_key(|it| DATA.key(it));
    world.assert_result("unique", &firsts.concat());
    run_merging(&world, &line("together --keep-together"), 1);
    for pair in world.assert_result("together", &expected).files.windows(2) {
        // Only the hot key is larger than a file.
        assert!(
            pair[0].last_key != pair[1].first_key || pair[0].last_key[0] == 0x55,
            "{pair:?}"
        );
    }
}

#[test]
fn results_in_zstd_are_merged_too() {
    for world in World::both() {
        let expected = old_and_new(&world, "--compress zstd");
        run_merging(&world, &merge(), 1);
        world.assert_result("out", &expected);
    }
}

#[test]
fn the_plan_says_why_a_result_is_sorted_again() {
    let world = World::local();
    let old = result(&world, "old", &records(1, 20_000), "");
    let by_other_key = Data {
        key_offset: 20,
        ..DATA
    };
    world
        .run(&format!("sort old out {SMALL_CELLS} --key-offset 20"))
        .fails(0, &["old/ is sorted again", "another key"]);
    world.assert_result("out", &by_other_key.sorted(&old));
    let parts = world.names("old/part-");
    for (chosen, output) in [
        (&parts[1..], "some"),
        (&[&parts[1..], &parts[..1]].concat()[..], "turned"),
    ] {
        let line = format!("sort {} {output} {SMALL_CELLS}", chosen.join(" "));
        world
            .run(&line)
            .fails(0, &["old/ is sorted again", "all its files"]);
        let input = Vec::from_iter(chosen.iter().flat_map(|it| world.get(it)));
        world.assert_result(output, &DATA.sorted(&input));
    }
}

#[test]
fn a_damaged_old_file_fails_the_job_by_name() {
    let damages: [fn(&mut Vec<u8>); 3] = [
        |bytes| bytes[5050] ^= 1,
        |bytes| bytes[5000] ^= 0x80,
        |bytes| bytes[5000..5200].rotate_left(100),
    ];
    for world in World::both() {
        for (options, name) in [("", "plain"), ("--compress zstd", "zstd")] {
            result(&world, name, &records(1, 20_000), options);
            let part = world.names(&format!("{name}/part-")).remove(1);
            let sound = world.get(&part);
            for (number, damage) in damages.iter().enumerate() {
                world.edit(&part, damage);
                let line =
                    format!("sort @{name}/ @{name}-{number}/ {SMALL_CELLS} --file-size 500kB");
                world.run(&line).fails(1, &[IS_MERGED, &part]);
                assert!(
                    world
                        .names(&format!("{name}-{number}/_manifest"))
                        .is_empty()
                );
                world.put(&part, &sound);
            }
        }
    }
}

#[test]
fn so_does_one_in_which_records_of_one_key_have_changed_places() {
    for world in World::both() {
        result(&world, "old", &records(1, 20_000), "");
        let files = world.manifest("old").files;
        let of_one_key = files.iter().filter(|it| it.first_key == it.last_key);
        // Cells of another size, so that spans begin inside some of these files.
        for (number, file) in of_one_key.enumerate() {
            let part = format!("old/{}", file.path);
            let sound = world.get(&part);
            world.edit(&part, |bytes| bytes[..200].rotate_left(100));
            let line = format!("sort @old/ @out{number}/ {SMALL_CELLS} --file-size 70kB");
            world.run(&line).fails(1, &[IS_MERGED, &part]);
            world.put(&part, &sound);
        }
        assert!(
            world.names("out4/_job").len() > 1,
            "too few files have only one key"
        );
    }
}

#[test]
fn a_job_that_has_failed_so_can_be_restarted() {
    let world = World::local();
    let expected = old_and_new(&world, "");
    let part = world.names("old/part-").remove(3);
    let sound = world.get(&part);
    world.edit(&part, |bytes| bytes.copy_within(..100, 100));
    world.run(&merge()).fails(1, &[&part, "--restart"]);
    world.put(&part, &sound);
    run_merging(&world, &format!("{} --restart", merge()), 1);
    world.assert_result("out", &expected);
}

#[test]
fn a_merge_gets_past_misread_old_files() {
    for options in ["", "--compress zstd"] {
        let world = World::cloud("");
        let expected = old_and_new(&world, options);
        world.set_faults("--flip-byte 30% --fault-keys old/part-");
        run_merging(&world, &merge(), 1);
        world.set_faults("");
        world.assert_result("out", &expected);
    }
}

#[test]
fn a_merge_is_resumed_only_with_its_old_files() {
    for mut world in World::all() {
        let expected = old_and_new(&world, "");
        world.run_until_parts(&merge());
        let status = String::from_utf8(world.run("status @out/").out).unwrap();
        assert!(status.contains(IS_MERGED), "{status}");
        world.run_to_rest("resume @out/").ok();
        world.assert_result("out", &expected);

        let again = merge().replace("@out/", "@out2/");
        world.run_until_parts(&again);
        let part = world.names("old/part-").remove(3);
        world.delete(&part);
        world.run(&again).fails(1, &[&part]);
    }
}

#[test]
fn an_unfinished_merge_that_drops_duplicates_can_be_cancelled() {
    let mut world = World::cloud("");
    old_and_new(&world, "");
    world.run_until_upload(&format!("{} --unique", merge()), "00000002.dat");
    world.run("cancel @out/").ok();
    assert_eq!(world.names("out/part-"), [""; 0]);
}

proptest! {
    #![proptest_config(seeded(12))]

    #[test]
    fn any_records_come_out_as_their_stable_sort(
        data in Data::any(),
        inputs in prop::collection::vec((any::<bool>(), 1..400_000usize, any::<bool>()), 1..5),
        passes in prop::sample::select(&["auto", "3"]),
    ) {
        let world = World::local();
        let Data { record_size, key_offset, key_size, .. } = data;
        let options = format!("{SMALL_CELLS} --record-size {record_size} --key-offset {key_offset} --key-size {key_size} --format fixed");
        let (mut all, mut names) = (Vec::new(), String::new());
        for (number, (is_result, bytes, is_zstd)) in inputs.into_iter().enumerate() {
            let keys = if number == 1 { KeyShape::Hot } else { data.keys };
            let size = bytes * if is_result { 4 } else { 1 };
            let records = Data { seed: data.seed ^ number as u64, keys, ..data }.records(size.div_ceil(record_size));
            world.put(&format!("in{number}/a"), &records);
            let compress = if is_zstd { "zstd" } else { "none" };
            if is_result {
                world.run(&format!("sort in{number} r{number} {options} --file-size 70kB --compress {compress}")).ok();
            }
            names += &format!("{}{number} ", if is_result { "r" } else { "in" });
            all.extend(records);
        }
        world.run(&format!("sort {names} out {options} --passes {passes}")).ok();
        world.assert_result("out", &data.sorted(&all));
    }
}
