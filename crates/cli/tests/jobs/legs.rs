//! Merges that read each source in two legs.

use std::collections::BTreeSet;

use skysort_core::formats::job::Job;
use skysort_core::formats::sealed::{seal, unseal};
use skysort_core::names::Generation;

use crate::world::World;

const SORT: &str = "sort @in/ @out/ --workers 1 --worker-link 128KiB --passes 3";
const SOURCES: u32 = 24;

#[test]
fn legs_that_meet_among_the_objects_of_merged_sources_give_every_record_once() {
    let mut world = World::cloud("");
    let sorted = world.input(7000);
    world.run_until_upload(SORT, "/runs-");
    world.edit(&format!("out/{}", Generation(1).job()), |bytes| {
        let mut job: Job = unseal(bytes).unwrap();
        job.plan.runs = 2 * SOURCES;
        let merges = &mut job.plan.merges;
        (merges[0].fan_in, merges[0].cell_bytes) = (2, 12_000);
        (merges[1].fan_in, merges[1].cell_bytes) = (SOURCES, 140_000);
        merges[1].blocks.bytes = 1100;
        *bytes = seal(&job);
    });
    world.restart_cloud_with("--link 128KiB");
    world.run(SORT).ok();
    world.assert_result("out", &sorted);

    let requests = world.requests();
    let reads = requests.iter().filter(|it| it["op"] == "get");
    let keys = reads.map(|it| it["key"].as_str().unwrap());
    // A span's index is named by a range of cells.
    let cells = keys.filter(|it| it.contains("/merged-") && !it[it.len() - 9..].contains('-'));
    let mut read = BTreeSet::new();
    let read_again = BTreeSet::from_iter(cells.filter(|&it| !read.insert(it)));
    assert!(read_again.len() as u32 > SOURCES / 2, "{read_again:?}");
}
