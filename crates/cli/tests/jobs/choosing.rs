//! No name, link or pattern makes a sort drop a file, take one twice, or take one that is no data.

use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::symlink;

use rustix::fs::{CWD, FileType, Mode, mknodat};

use crate::world::{DATA, SMALL_CELLS, World};

fn link(world: &World, name: &str, target: &str) {
    fs::create_dir_all(world.path(name).parent().unwrap()).unwrap();
    symlink(world.path(target), world.path(name)).unwrap();
}

/// The rows that `sort` gives for `input`, without their header.
#[track_caller]
fn rows(world: &World, input: &str) -> Vec<String> {
    let out = format!("@out-{}/", world.names("_manifest.json").len());
    world.run(&format!("sort {input} {out} --by k")).ok();
    let text = String::from_utf8(world.run(&format!("cat {out}")).ok().out).unwrap();
    text.lines().skip(1).map(str::to_owned).collect()
}

#[track_caller]
fn assert_refused(world: &World, input: &str, words: &[&str]) {
    let sort = format!("sort {input} @refused/ --by k");
    world.run(&sort).fails(1, words);
    world.settle();
    assert_eq!(world.names("refused/"), [""; 0]);
}

#[test]
fn patterns_match_as_in_a_shell() {
    let world = World::local();
    for (name, key) in [("Bern.csv", 1), ("Zürich.csv", 2), ("Zug.csv.txt", 3)] {
        world.put(&format!("in/{name}"), format!("k\n{key}\n").as_bytes());
    }
    assert_eq!(rows(&world, "--include *.csv{,.txt} in"), ["1", "2", "3"]);
    assert_eq!(rows(&world, "--include {Bern,Z[uü]rich}.* in"), ["1", "2"]);
    assert_eq!(rows(&world, "--exclude Z?rich.* in"), ["1", "3"]);
    for pattern in ["day={1..3}/*", "[[:upper:]]*"] {
        let sort = format!("sort in out --exclude {pattern}");
        world.run(&sort).fails(2, &[pattern, "not supported"]);
    }
}

#[test]
fn an_object_does_not_hide_the_folder_of_its_name() {
    let world = World::cloud("");
    world.put("raw/a.csv", b"k\n1\n");
    world.put("raw", b"");
    assert_eq!(rows(&world, "@raw"), ["1"]);
    world.put("raw", b"k\n2\n");
    assert_refused(&world, "@raw", &["raw is both", "raw/"]);
    assert_eq!(rows(&world, "@raw/"), ["1"]);
    world.put("raw/", b"");
    world.delete("raw/a.csv");
    assert_eq!(rows(&world, "@raw"), ["2"]);
}

#[test]
fn a_file_with_two_names_is_not_sorted_twice() {
    let world = World::local();
    world.put("raw/monday/a.csv", b"k\n1\n");
    world.put("disk/b.csv", b"k\n2\n");
    link(&world, "raw/tuesday", "disk");
    link(&world, "latest.csv", "raw/monday/a.csv");
    assert_eq!(rows(&world, "raw"), ["1", "2"]);
    assert_refused(&world, "raw raw/tuesday", &["disk/b.csv", "one file"]);
    assert_refused(&world, "raw latest.csv", &["latest.csv", "one file"]);
    link(&world, "raw/latest", "raw/monday");
    assert_refused(&world, "raw", &["latest/a.csv", "monday/a.csv"]);
    assert_eq!(rows(&world, "--exclude latest/* raw"), ["1", "2"]);
}

#[test]
fn a_writers_own_records_are_refused_as_inputs() {
    let world = World::local();
    world.put("spark/a.json", b"{\"k\":1}\n");
    world.put("spark/_SUCCESS", b"");
    world.put("spark/_temporary/0/a.json", b"{\"k\":1}\n");
    world
        .run("sort spark/_SUCCESS spark/a.json week1 --by k")
        .ok();
    for (input, name) in [
        ("spark/_temporary spark/a.json", "_temporary"),
        ("week1/_job spark/a.json", "_job"),
        ("week1/_manifest.json spark/a.json", "_manifest.json"),
    ] {
        assert_refused(&world, input, &[name, "no data"]);
    }
}

#[test]
fn files_that_their_writers_have_not_committed_are_refused() {
    let redshift = b"{\n  \"entries\": [\n    {\"url\":\"s3://b/t/0000_part_00\"}\n  ]\n}\n";
    let row = b"{\"k\":1}\n";
    for world in World::all() {
        for (table, name, bytes, word) in [
            ("a", "_spark_metadata/0", &b"v1\n"[..], "Spark"),
            ("b", "base_0000002/000000_0", row, "Hive"),
            ("c", "dt=1/delta_0000001_0000001_0000/0", row, "Hive"),
            ("d", "b.json._COPYING_", row, "still being copied"),
            ("e", "manifest", redshift, "Redshift"),
        ] {
            world.put(&format!("{table}/a.json"), row);
            world.put(&format!("{table}/{name}"), bytes);
            assert_refused(&world, &format!("@{table}/"), &[word]);
        }
        assert_refused(&world, "@a/a.json", &["Spark"]);
        assert_refused(&world, "@b/base_0000002/ @b/a.json", &["Hive"]);
        world.put("f/manifest", row);
        world.put("f/delta_20260101_20260102/a", row);
        for (input, out) in [("@e/ --exclude manifest", "@x/"), ("@f/", "@y/")] {
            world.run(&format!("sort {input} {out} --by k")).ok();
        }
    }
}

#[test]
fn a_table_with_a_log_is_recognised_behind_links() {
    let world = World::local();
    for (number, log) in [
        "_delta_log/0.json",
        ".hoodie/a",
        "metadata/v1.metadata.json",
    ]
    .iter()
    .enumerate()
    {
        let table = format!("lake{number}");
        world.put(&format!("{table}/{log}"), b"{}");
        world.put(&format!("{table}/dt=1/a.csv"), b"k\n1\n");
        link(&world, &format!("a{number}/x"), &format!("{table}/dt=1"));
        let file = format!("{table}/dt=1/a.csv");
        link(&world, &format!("b{number}/x.csv"), &file);
        for input in ["a#", "b#", "b#/x.csv"] {
            let input = input.replace('#', &number.to_string());
            assert_refused(&world, &input, &[&table, "export"]);
        }
    }
}

#[test]
fn a_log_that_cannot_be_opened_still_shows_its_table() {
    let world = World::local();
    world.put("t/dt=1/a.csv", b"k\n1\n");
    // No mode keeps root out, but nobody can open a link to itself.
    link(&world, "t/_delta_log", "t/_delta_log");
    for input in ["t", "t/dt=1"] {
        assert_refused(&world, input, &["Delta Lake"]);
    }
}

#[test]
fn partitions_keep_their_rows_and_columns() {
    let world = World::local();
    world.put("in/_day=1/a.csv", b"k\n1\n");
    world.put("in/_day=2/_temporary/a.csv", b"k\n9\n");
    world.put("disk/a.csv", b"k\n2\n");
    assert_eq!(rows(&world, "in"), ["1,1"]);
    link(&world, "raw/dt=2", "disk");
    world.put("raw/dt=3/a.csv", b"k\n3\n");
    assert_eq!(rows(&world, "raw/dt=2/ raw/dt=3/"), ["2,2", "3,3"]);
    assert_eq!(rows(&world, "raw/dt=2/a.csv"), rows(&world, "raw/dt=2/"));
    for line in ["raw/dt=2 disk/out", "disk raw/dt=2/out"] {
        let sort = format!("sort {line} --by k");
        world.run(&sort).fails(2, &["inside INPUT"]);
    }
}

#[test]
fn only_what_may_count_has_to_be_readable() {
    let world = World::local();
    world.put("in/day/a.csv", b"k\n1\n");
    let odd = |name: &[u8]| world.path("in/tmp").join(std::ffi::OsStr::from_bytes(name));
    link(&world, "in/tmp/gone", "nowhere");
    link(&world, "in/tmp/loop", "in");
    mknodat(CWD, odd(b"pipe"), FileType::Fifo, Mode::RWXU, 0).unwrap();
    fs::write(odd(b"caf\xe9"), "k\n2\n").unwrap();
    assert_eq!(rows(&world, "--exclude tmp/* in"), ["1"]);
    assert_eq!(rows(&world, "--include day/* in"), ["1"]);
    let links = "--exclude tmp/{gone,loop}";
    assert_eq!(rows(&world, &format!("--include *.csv {links} in")), ["1"]);
    // The link may stand for a folder on a disk that is not mounted.
    assert_refused(&world, "--include *.csv in", &["in/tmp/gone"]);
    assert_refused(&world, &format!("{links} in"), &["in/tmp/caf", "UTF-8"]);
    let pipe = format!("{links} --exclude tmp/caf* in");
    assert_refused(&world, &pipe, &["in/tmp/pipe", "pipe"]);
}

#[test]
fn text_with_control_characters_is_not_taken_for_records() {
    let world = World::local();
    for (before, after) in [("", "\x01abcd"), ("", "\x1fa\x02cd"), ("\x1b[1m", "x")] {
        let lines = (0..1000).map(|number| format!("{before}{number:04}{after}\n"));
        world.put("in/000000_0", lines.collect::<String>().as_bytes());
        world.run("sort in out").fails(1, &["line 1 has 10 bytes"]);
    }
    world.put("in/000000_0", &DATA.records(1000));
    world.run("sort in out").ok();
}

#[test]
fn a_job_says_how_to_get_past_a_change_of_its_input() {
    let mut world = World::cloud("");
    let sorted = world.input(20_000);
    let sort = format!("sort @in/ @out/ {SMALL_CELLS}");
    world.run_until_parts(&sort);
    world.put("in/late", &DATA.records(1));
    world.run(&sort).fails(1, &["in/late", "--exclude"]);
    world.run(&format!("{sort} --exclude late")).ok();
    world.assert_result("out", &sorted);
}

#[test]
fn a_file_that_is_deleted_in_mid_job_is_a_fault_of_the_input() {
    let world = World::cloud("");
    world.input(1000);
    let driver = world.asleep_before("sort @in/ @out/ --json", ".job.json");
    world.delete("in/b");
    let error = &driver.wake().fails(1, &[]).json()["error"];
    assert_eq!(error["kind"], "input", "{error}");
}

#[test]
fn output_may_not_lie_behind_a_link_in_an_input() {
    let world = World::local();
    world.input(10);
    fs::create_dir(world.path("disk")).unwrap();
    link(&world, "in/deep/archive", "disk");
    for out in ["in/deep/archive", "disk/out"] {
        let sort = format!("sort in {out}");
        world.run(&sort).fails(2, &["inside INPUT"]);
    }
    world.run("sort in out").ok();
}

#[test]
fn a_hidden_copy_of_a_partition_is_not_sorted() {
    let world = World::local();
    for folder in ["dt=1", "_tmp.dt=1", "_task_tmp.dt=1"] {
        world.put(&format!("in/{folder}/a.csv"), b"k\n7\n");
    }
    assert_eq!(rows(&world, "in"), ["7,1"]);
    world.put("in/_old_dt=1/h=2/a.csv", b"k\n7\n");
    let sort = world.run("sort in refused --by k");
    sort.fails(1, &["_old_dt=1/", "in/dt=1/", "--exclude"]);
    assert_eq!(rows(&world, "--exclude _old_dt=1/** in"), ["7,1"]);
}

#[test]
fn a_part_that_was_moved_and_linked_back_is_checked() {
    let world = World::local();
    world.put("in/a.csv", b"k\n200\n");
    world.run("sort in week1 --by k").ok();
    let part = world.names("week1/part-").remove(0);
    let moved = part.replace("week1", "disk");
    world.put(&moved, b"k\n900\n");
    world.delete(&part);
    link(&world, &part, &moved);
    let sort = world.run(&format!("sort {part} damaged --by k"));
    sort.fails(1, &["manifest"]);
}

#[test]
fn hives_transactions_are_recognised_behind_links() {
    let world = World::local();
    for (name, folder) in [("a", "base_0000007"), ("b", "delta_0000007_0000007_0000")] {
        let file = format!("t/{folder}/000000_0");
        world.put(&file, b"k\n2\n");
        link(&world, &format!("folders/{name}"), &format!("t/{folder}"));
        link(&world, &format!("files/{name}"), &file);
    }
    for input in ["folders", "files", "folders/a files/b"] {
        assert_refused(&world, input, &["Hive's transactions"]);
    }
    assert_eq!(rows(&world, "folders/a"), ["2"]);
}

#[test]
fn a_link_to_a_part_is_checked_as_the_part_is() {
    let world = World::local();
    world.put("in/a.csv", b"k\n200\n");
    world.run("sort in week1 --by k").ok();
    let part = world.names("week1/part-").remove(0);
    link(&world, "latest.csv", &part);
    assert_eq!(rows(&world, "latest.csv"), ["200"]);
    world.put(&part, b"k\n900\n");
    let sort = world.run("sort latest.csv damaged --by k");
    sort.fails(1, &["latest.csv", "manifest"]);
}

#[test]
fn a_folder_that_may_be_hidden_is_neither_sorted_nor_skipped_in_silence() {
    for (own, hidden) in [
        ("a.csv", "_backup_v=1/"),
        ("dt=1/a.csv", "dt=1/_old_run=5/"),
        ("events/dt=1/a.csv", "_checkpoint_run=5/"),
        ("_day=1/a.csv", "_day=1/_backup_v=1/"),
    ] {
        let world = World::local();
        world.put(&format!("in/{own}"), b"k\n1\n");
        world.put(&format!("in/{hidden}a.csv"), b"k\n1\n");
        assert_refused(&world, "in", &[own, hidden, "--exclude", "INPUTs"]);
        assert_eq!(rows(&world, &format!("--exclude {hidden}* in")).len(), 1);
        world.run(&format!("sort in/{hidden} alone --by k")).ok();
        assert_eq!(
            rows(&world, &format!("in/{own} alone --allow-hidden")).len(),
            2
        );
    }
}

#[test]
fn a_result_that_has_their_column_casts_no_doubt_on_partitions() {
    let world = World::local();
    world.put("old/_day=1/a.csv", b"k\n1\n");
    world.put("lake/raw/_day=2/a.csv", b"k\n2\n");
    world.put("lake/raw_$folder$", b"");
    world.run("sort old lake/week1 --by k").ok();
    assert_eq!(rows(&world, "lake"), ["1,1", "2,2"]);
}

#[test]
fn a_deeper_star_of_a_shell_takes_no_staged_files() {
    for world in World::all() {
        for folder in ["dt=1", "_temporary/0/dt=1", "_tmp.dt=1", "_temporary/mine"] {
            world.put(&format!("t/{folder}/a.csv"), b"k\n1\n");
        }
        for (input, folder) in [
            ("@t/_temporary/0 @t/dt=1/a.csv", "t/_temporary/"),
            ("@t/_temporary/0/dt=1/a.csv", "t/_temporary/"),
            ("@t/_tmp.dt=1/a.csv @t/dt=1/a.csv", "t/_tmp.dt=1/"),
        ] {
            assert_refused(&world, input, &[folder, "no data"]);
        }
        assert_eq!(rows(&world, "@t/_temporary/mine/"), ["1"]);
        world.run("sort @t/ @_temporary/1/ --by k").ok();
        assert_eq!(rows(&world, "@_temporary/1/ @t/"), ["1,1", "1,1"]);
    }
}

#[test]
fn nothing_beside_a_named_file_has_to_be_readable() {
    let world = World::local();
    world.put("in/a.csv", b"k\n1\n");
    link(&world, "in/_gone", "nowhere");
    link(&world, "in/loop", "in/loop");
    assert_eq!(rows(&world, "in/a.csv"), ["1"]);
}

#[test]
fn a_star_of_a_shell_takes_no_hidden_copy_of_a_partition() {
    let world = World::local();
    for folder in [
        "dt=1",
        "_backup_dt=1",
        "_backup_dt=2",
        "_SCRATCH0.1234/dt=1",
    ] {
        world.put(&format!("t/{folder}/a.csv"), b"k\n1\n");
    }
    for input in ["t/_backup_dt=1 t/dt=1", "t/_backup_dt=1/a.csv t/dt=1/a.csv"] {
        assert_refused(&world, input, &["t/_backup_dt=1", "--allow-hidden"]);
    }
    for input in ["t/_SCRATCH0.1234 t/dt=1", "t/_SCRATCH0.1234/dt=1 t/dt=1"] {
        assert_refused(&world, input, &["t/_SCRATCH0.1234", "no data"]);
    }
    assert_eq!(rows(&world, "t/_backup_dt=1 t/_backup_dt=2").len(), 2);
    world.run("sort t/_backup_dt=1 alone --by k").ok();
    assert_eq!(rows(&world, "alone t/dt=1").len(), 2);
}

#[test]
fn a_deeper_star_takes_no_hidden_copy_of_an_inner_partition() {
    let world = World::local();
    for folder in ["y=1/dt=1", "y=1/_backup_dt=1", "y=2/dt=1"] {
        world.put(&format!("t/{folder}/a.csv"), b"k\n1\n");
    }
    for input in [
        "t/y=1/_backup_dt=1 t/y=1/dt=1 t/y=2/dt=1",
        "t/y=1/_backup_dt=1/a.csv t/y=1/dt=1/a.csv t/y=2/dt=1/a.csv",
    ] {
        assert_refused(&world, input, &["t/y=1/_backup_dt=1", "--allow-hidden"]);
    }
    for folder in ["y=1/_h=1", "y=1/_h=2", "y=2/_h=1"] {
        world.put(&format!("u/{folder}/a.csv"), b"k\n1\n");
    }
    assert_eq!(rows(&world, "u/y=1/_h=1 u/y=1/_h=2 u/y=2/_h=1").len(), 3);
}

/// A world with a row in each of these `files`.
fn world_of(files: &str) -> World {
    let world = World::local();
    for name in files.split(' ') {
        world.put(name, b"k\n1\n");
    }
    world
}

/// Checks that the `hidden` one of `input` is sorted with the others only on purpose.
#[track_caller]
fn assert_taken_on_purpose(world: &World, input: &str, hidden: &str) {
    assert_refused(world, input, &[hidden, "`*`", "--allow-hidden"]);
    let taken = rows(
        world,
        &format!("{input} --allow-hidden --no-folder-columns"),
    );
    assert_eq!(taken.len(), input.split(' ').count(), "{input}");
}

#[test]
fn a_hidden_input_beside_others_is_sorted_only_on_purpose() {
    for (files, input) in [
        ("t/a.csv t/_v=1/a.csv", "t/_v=1 t/a.csv"),
        ("a.csv _old/a.csv", "_old a.csv"),
        ("t/_d=1/a.csv t/_old/a.csv", "t/_d=1/ t/_old/"),
        ("t/_a/a.csv t/_b/a.csv", "t/_a t/_b"),
        ("t/a/a.csv t/_b/a.csv t/c/a.csv", "t/_b t/a"),
        ("t/a.csv t/_b/c/a.csv", "t/_b/c t/a.csv"),
        ("t/_b/a.csv u/a/a.csv", "t/_b u/a"),
        (
            "t/y=1/dt=1/a.csv t/y=1/_old/dt=1/a.csv t/y=2/dt=1/a.csv",
            "t/y=1/_old t/y=1/dt=1 t/y=2/dt=1",
        ),
    ] {
        let (world, hidden) = (world_of(files), input.split(' ').next().unwrap());
        assert_taken_on_purpose(&world, input, hidden);
        assert_eq!(rows(&world, hidden).len(), 1);
    }
    for input in [
        "t/_notes.csv t/a.csv",
        "t/_old/b.csv t/dt=1/a.csv",
        "t/_old/dt=1/a.csv t/a.csv",
        "t/_old/monday/b.csv t/a.csv",
        "t/_old/a.csv t/_old/c.csv t/b.csv t/c.csv",
        "t/_old/a.csv t/b.csv t/x/c.csv",
    ] {
        let hidden = input.split(' ').next().unwrap();
        assert_taken_on_purpose(&world_of(input), input, hidden);
    }
    let world = World::cloud("");
    for name in ["t/a/a.csv", "t/_b/a.csv"] {
        world.put(name, b"k\n1\n");
    }
    assert_taken_on_purpose(&world, "@t/a/ @t/_b/", "t/_b/");
}

#[test]
fn a_link_is_judged_by_its_own_name() {
    for (real, linked) in [("_old", "dt=1"), ("dt=1", "_old")] {
        let world = world_of(&format!("t/{real}/a.csv disk/dt=1/a.csv"));
        link(&world, &format!("t/{linked}"), "disk/dt=1");
        for input in ["t/_old t/dt=1", "t/_old/a.csv disk/../t/dt=1/a.csv"] {
            assert_refused(&world, input, &["t/_old", "`*`"]);
        }
        assert_eq!(rows(&world, "t").len(), 1);
        assert_eq!(rows(&world, "t/_old").len(), 1);
    }
}

#[test]
fn a_star_takes_no_hidden_result_beside_its_own_input() {
    let world = world_of("t/a.csv");
    world.run("sort t/a.csv t/_sorted --by k").ok();
    assert_taken_on_purpose(&world, "t/_sorted t/a.csv", "t/_sorted");
}

#[test]
fn what_no_star_could_have_brought_in_needs_no_option() {
    for (files, input) in [
        ("t/a/a.csv t/.b/a.csv", "t/.b t/a"),
        ("_b/w1/a.csv _b/w2/a.csv", "_b/w1 ./_b/w2"),
        ("t/_d=1/a.csv t/x/_d=2/a.csv", "t/_d=1 t/x/_d=2"),
    ] {
        assert_eq!(rows(&world_of(files), input).len(), 2, "{input}");
    }
}

#[test]
fn a_hidden_partition_can_be_merged_with_an_earlier_result() {
    let world = world_of("_d=1/a.csv _d=2/a.csv");
    world.run("sort _d=1 week1 --by k").ok();
    assert_eq!(rows(&world, "_d=2 week1 --allow-hidden").len(), 2);
}
