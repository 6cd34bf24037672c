//! Jobs whose records are packed from the first pass to the last.

use serde_json::Value;
use skysort_core::formats::job::Job;
use skysort_core::formats::sealed::{seal, unseal};
use skysort_core::names::Generation;
use skysort_core::records::{Generator, Keys, Layout};

use crate::world::{DATA, World};

/// A worker of 32 MiB holds this many records only if they are packed.
const SPLIT_RECORDS: usize = 80_000;
const SPLITS: usize = 6;

fn clicks() -> Vec<u8> {
    let generator = Generator {
        keys: Keys::Clickstream,
        seed: 1,
        records: (SPLITS * SPLIT_RECORDS) as u64,
    };
    let mut clicks = vec![0; SPLITS * SPLIT_RECORDS * DATA.record_size];
    generator.fill(&Layout::default(), 0, &mut clicks);
    clicks
}

const SORT: &str = "sort @in/ @out/ --workers 1 --worker-link 100KiB --passes 3";

/// Begins a job of three passes on `input`, with one worker that takes three splits at a time.
fn begin(input: &[u8]) -> World {
    let mut world = World::cloud("--memory 32MiB --invocation-log invocations");
    world.put("in/clicks", input);
    world.run_until_upload(SORT, "/runs-");
    world.edit(&format!("out/{}", Generation(1).job()), |bytes| {
        let mut job: Job = unseal(bytes).unwrap();
        assert!(job.plan.packs(), "{:?}", job.plan);
        job.plan.runs = SPLITS as u32;
        job.plan.merges[0].fan_in = 3;
        job.plan.merges[1].fan_in = 2;
        *bytes = seal(&job);
    });
    world
}

/// Sorts `input`. Returns the names of the runs that were stored, and the size of the largest.
fn sort(input: &[u8]) -> (Vec<String>, u64) {
    let world = begin(input);
    world.run(SORT).ok();
    world.assert_result("out", &DATA.sorted(input));
    world.assert_tidy();
    for invocation in world.invocations() {
        assert_ne!(invocation["fate"], "out-of-memory");
    }

    let mut runs = Vec::new();
    let mut largest_bytes = 0;
    let is_stored = |it: &&Value| it["op"] == "put" && it["status"] == 200;
    for put in world.requests().iter().filter(is_stored) {
        if let Some((_, run)) = put["key"].as_str().unwrap().split_once("/runs-") {
            runs.push(run.to_owned());
            largest_bytes = largest_bytes.max(put["bytes"].as_u64().unwrap_or(0));
        }
    }
    runs.sort();
    runs.dedup();
    (runs, largest_bytes)
}

#[test]
fn a_split_that_is_larger_than_the_memory_for_it_is_one_run() {
    let (runs, largest_bytes) = sort(&clicks());
    assert_eq!(runs.len(), SPLITS, "{runs:?}");
    assert!(
        largest_bytes < 100 * SPLIT_RECORDS as u64 / 3,
        "{largest_bytes}"
    );
}

/// The sample is of the first, third and fifth split.
#[test]
fn splits_that_are_nothing_like_the_sample_spill_and_the_others_do_not() {
    let mut input = clicks();
    let noise = DATA.records(SPLIT_RECORDS);
    for split in [1, 5] {
        let records = input[split * noise.len()..].chunks_mut(DATA.record_size);
        // They keep their keys, so that a run that is merged out of turn shows.
        for (record, noise) in records.zip(noise.chunks(DATA.record_size)) {
            record[DATA.key_size..].copy_from_slice(&noise[DATA.key_size..]);
        }
    }
    let (runs, _) = sort(&input);
    let spills: Vec<_> = runs.iter().filter_map(|run| run.split_once('-')).collect();
    let spilled: Vec<_> = spills.into_iter().map(|(split, _)| split).collect();
    assert_eq!(spilled, ["0/00000001", "1/00000002"], "{runs:?}");
}

/// The first reading of a split overflows, as a misread can make it, and the second does not.
#[test]
fn a_split_that_is_made_again_spills_as_it_did_at_first() {
    let input = clicks();
    let mut world = begin(&input);
    let job = format!("out/{}", Generation(1).job());
    let set_memory = |world: &World, bytes| {
        world.edit(&job, |record| {
            let mut job: Job = unseal(record).unwrap();
            job.plan.memory_bytes = bytes;
            job.plan.runs = 2;
            *record = seal(&job);
        })
    };
    set_memory(&world, 32 << 20);
    world.run_until_upload(SORT, "/merged-");
    let runs = world.names("/runs-");
    assert!(runs.len() > 2, "{runs:?}");
    runs.iter().for_each(|name| world.delete(name));
    set_memory(&world, 128 << 20);
    world.run(SORT).ok();
    world.assert_result("out", &DATA.sorted(&input));
}

/// The merger reads a third of what it sends, so it gets ahead of its uploads.
#[test]
fn pieces_that_are_held_packed_make_the_same_file() {
    let input = clicks().repeat(2);
    let sort = "sort @in/ @out/ --workers 1 --worker-link 100KiB --passes 2";
    let mut world = World::cloud("--memory 128MiB --link 20MB");
    world.put("in/clicks", &input);
    world.run_until_upload(sort, "/runs-");
    world.edit(&format!("out/{}", Generation(1).job()), |bytes| {
        let mut job: Job = unseal(bytes).unwrap();
        let last = &mut job.plan.merges[0];
        (last.cell_bytes, last.file_bytes) = (8_000_000, Some(96_000_000));
        (last.joins_at_once, last.holds_packed) = (true, true);
        assert!(job.plan.packs(), "{:?}", job.plan);
        *bytes = seal(&job);
    });
    world.run(sort).ok();
    world.assert_result("out", &DATA.sorted(&input));
    world.assert_tidy();
}
