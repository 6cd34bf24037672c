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
