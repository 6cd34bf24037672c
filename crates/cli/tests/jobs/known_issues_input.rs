//! Known issues of the input. Each test is expected to fail.

use crate::world::{DATA, World};

#[track_caller]
fn assert_refused(world: &World, sort: &str, issue: &str) {
    world.run(sort);
    let manifests = world.names("out/_manifest.json");
    assert!(manifests.is_empty(), "known issue: {issue}");
}

#[test]
#[should_panic(expected = "known issue")]
fn a_table_whose_log_lies_elsewhere_is_refused() {
    let world = World::local();
    let log = br#"{"properties":{"write.data.path":"../../data"}}"#;
    world.put("table/metadata/v1.metadata.json", log);
    world.put("data/replaced.csv", b"k\n1\n2\n");
    world.put("data/current.csv", b"k\n1\n");
    assert_refused(&world, "sort data out --by k", "replaced rows are sorted");
}

#[test]
#[should_panic(expected = "known issue")]
fn half_the_true_record_size_is_refused() {
    let world = World::local();
    world.put("in/a", &DATA.records(100));
    let sort = "sort in out --record-size 50";
    assert_refused(&world, sort, "halves of records are sorted");
}

#[test]
#[should_panic(expected = "known issue")]
fn files_that_are_named_one_by_one_are_not_taken_for_those_of_two_stars() {
    let world = World::local();
    world.put("a/_work/p/a.csv", b"k\n2\n");
    world.put("a/a.csv", b"k\n1\n");
    let sort = world.run("sort a/_work/p/a.csv a/a.csv out --by k");
    assert!(!sort.err.contains("`*`"), "known issue: {}", sort.err);
    sort.ok();
    assert_eq!(world.run("cat out").ok().out, b"k\n1\n2\n");
}

#[test]
#[should_panic(expected = "known issue")]
fn a_repeated_gen_refuses_a_damaged_file_of_the_right_size() {
    let world = World::local();
    let line = "gen data --size 100kB --workers 1";
    world.run(line).ok();
    world.edit(&world.names("data/data-")[0], |bytes| bytes[150] ^= 1);
    let status = world.command(line).output().unwrap().status;
    assert!(!status.success(), "known issue: it exits 0");
}
