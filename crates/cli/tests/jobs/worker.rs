//! What workers do with splits that are larger than a run, and with blocks that are not whole
//! records.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use serde_json::Value;
use skysort_core::formats::blocks::BlockEncoder;
use skysort_core::formats::frame::{Codec, Fingerprint, FrameKind, Framer, HEADER_BYTES, Header};
use skysort_core::formats::index::Index;
use skysort_core::formats::job::Job;
use skysort_core::formats::sealed::{seal, unseal};
use skysort_core::input::Intake;
use skysort_core::names::Generation;
use skysort_core::records::{Layout, Totals};

use crate::data::{Data, KeyShape};
use crate::world::{DATA, PROGRAM, SMALL_CELLS, World};

/// Many records share each key, so a spill that is merged out of turn shows.
const FEW_KEYS: Data = Data {
    keys: KeyShape::Hot,
    ..DATA
};

/// Begins a job whose splits are each several runs, and stops it before its first cut. Returns its
/// command and its input.
fn spill(world: &mut World, passes: u8) -> (String, Vec<u8>) {
    let input = FEW_KEYS.records(30_000);
    world.put("in/records", &input);
    let line = format!("sort @in/ @out/ {SMALL_CELLS} --passes {passes}");
    world.run_until_upload(&line, "/runs-");
    // The planner knows the size of fixed-width input, and so makes no split larger than a run.
    world.edit(&format!("out/{}", Generation(1).job()), |bytes| {
        let mut job: Job = unseal(bytes).unwrap();
        job.plan.run_bytes = Some(input.len() as u64 / u64::from(job.plan.runs) / 250 * 100);
        *bytes = seal(&job);
    });
    world.run_until_upload(&line, "/cuts-");
    (line, input)
}

fn spills(world: &World) -> Vec<String> {
    let is_spill = |name: &String| name.rsplit('/').next().unwrap().contains('-');
    world.names("/runs-").into_iter().filter(is_spill).collect()
}

#[test]
fn splits_that_spill_are_sorted_stably_and_leave_nothing() {
    for passes in [2, 3] {
        let mut world = World::cloud("");
        let (line, input) = spill(&mut world, passes);
        assert!(spills(&world).len() >= 2);
        world.run(&line).ok();
        world.assert_result("out", &FEW_KEYS.sorted(&input));
        world.assert_tidy();
    }
}

/// A worker spills a run, finds that it has misread the input, and stops. The next one finds the
/// spill in the store.
#[test]
fn a_spill_of_misread_input_is_made_again() {
    let mut world = World::cloud("");
    let (line, input) = spill(&mut world, 2);
    let name = &spills(&world)[0];

    let layout = Layout::default();
    let mut misread: &[u8] = &[7; 1000];
    let mut totals = Totals::default();
    totals.absorb(&layout, misread);
    let mut frames = Vec::new();
    let head = BlockEncoder::new(layout, 1000, Codec::None)
        .encode(
            name.strip_prefix("out/").unwrap(),
            |out| std::io::Read::read(&mut misread, out),
            |bytes| std::io::Write::write_all(&mut frames, bytes),
        )
        .unwrap()
        .finish(
            Some(Intake {
                totals,
                ..Intake::default()
            }),
            &mut [&mut frames],
        );
    world.put(name, &[head.index_frame, frames].concat());

    world.run(&line).ok();
    world.assert_result("out", &FEW_KEYS.sorted(&input));
}

#[test]
fn a_run_with_a_block_of_one_and_a_half_records_is_made_again() {
    let mut world = World::cloud("");
    let input = world.input(30_000);
    let line = format!("sort @in/ @out/ {SMALL_CELLS} --passes 2");
    world.run_until_upload(&line, "/part-");
    let name = &world.names("/runs-")[0];
    world.edit(name, |bytes| {
        let start = HEADER_BYTES + Header::parse(bytes).unwrap().payload_bytes;
        let framer = Framer::new(name.strip_prefix("out/").unwrap());
        let index: Index = framer.take(&mut &bytes[..]).unwrap();
        let framer = framer.fingerprinted(Fingerprint::of(&index.intake));
        let header = framer.header(start as u64, FrameKind::Plain, &[0; 150]);
        let frame = [&header[..], &[0; 150]].concat();
        bytes[start..start + frame.len()].copy_from_slice(&frame);
    });
    world.run(&line).ok();
    world.assert_result("out", &DATA.sorted(&input));
}

#[test]
fn the_smallest_functions_sort_and_verify() {
    let world = World::cloud("--memory 32MiB --invocation-log invocations");
    let expected = world.input(300_000);
    world.run("sort @in/ @out/").ok();
    world.assert_result("out", &expected);
    world.run("verify @out/ --input @in/").ok();
    for invocation in world.invocations() {
        assert_eq!(invocation["fate"], "ok", "{invocation}");
    }
}

#[test]
fn the_smallest_workers_stay_within_their_memory() {
    let world = World::cloud("--invocation-log invocations");
    let expected = world.input(300_000);
    world.run("sort @in/ @out/ --memory 32MiB").ok();
    world.assert_result("out", &expected);
    let peak = |invocation: Value| invocation["peak_memory_bytes"].as_u64();
    let peak = world.invocations().into_iter().filter_map(peak).max();
    assert!(peak.unwrap() <= 32 << 20, "{peak:?}");
}

#[test]
fn spills_that_an_earlier_attempt_stored_are_not_uploaded_again() {
    let mut world = World::cloud("");
    let (line, input) = spill(&mut world, 2);
    let spills = spills(&world);
    let runs = world.names("/runs-");
    for last_run in runs.iter().filter(|name| !spills.contains(name)) {
        world.delete(last_run);
    }
    let before = world.requests().len();
    world.run(&line).ok();
    world.assert_result("out", &FEW_KEYS.sorted(&input));

    let requests = world.requests();
    let is_uploaded = |name: &&String| {
        (requests[before..].iter()).any(|it| it["op"] == "put" && it["key"] == **name)
    };
    let (again, last_runs): (Vec<_>, Vec<_>) =
        (runs.iter().filter(is_uploaded)).partition(|name| spills.contains(name));
    assert!(again.is_empty() && !last_runs.is_empty(), "{again:?}");
}

#[test]
fn a_worker_that_runs_out_of_memory_is_followed_by_a_larger_one() {
    let mut world =
        World::cloud("--memory 640MiB --out-of-memory 100% --invocation-log invocations");
    // This fault strikes after the work if that is short, so the work must be lost too.
    world.set_faults("--lose-object 100% --damage-keys /part-");
    let expected = world.input(1000);
    let line = "sort @in/ @out/ --memory 32MiB --workers 1";
    let ran = world.run(line);
    ran.fails(1, &["OutOfMemory", "To resume"]);

    // A kill may come before the part is lost. Its reader then meets the fault.
    let invocations = world.invocations();
    let kind = |it: &Value| it["request"]["lease"]["launch"]["kind"].clone();
    let kinds = invocations
        .chunk_by(|a, b| kind(a) == kind(b))
        .map(|alike| {
            let mebibytes = |it: &Value| it["memory_bytes"].as_u64().unwrap() >> 20;
            let mut sizes = Vec::from_iter(alike.iter().map(mebibytes));
            sizes.dedup();
            (kind(&alike[0]), sizes)
        });
    let all_sizes = [384, 512, 640];
    match &Vec::from_iter(kinds)[..] {
        [(kind, sizes)] => assert!(kind == "sort" && *sizes == all_sizes, "{kind} {sizes:?}"),
        [(first, sorters), (second, readers)] => {
            assert!(
                first == "sort" && all_sizes.starts_with(sorters),
                "{first} {sorters:?}"
            );
            assert!(
                second == "tally" && *readers == all_sizes,
                "{second} {readers:?}"
            );
        }
        kinds => panic!("{kinds:?}"),
    }
    world.restart_cloud();
    world.run(line).ok();
    world.assert_result("out", &expected);
}

/// Profiles name their files, so a name that two splits shared would have two possible contents.
#[test]
fn splits_with_the_same_columns_store_their_own_profiles() {
    let mut world = World::cloud("");
    let rows: String = (0..100_000).map(|id| format!("{id},text\n")).collect();
    for name in ["in/a.csv", "in/b.csv", "in/c.csv"] {
        world.put(name, format!("id,note\n{rows}").as_bytes());
    }
    let line = "sort @in @out --by id --to parquet --workers 3 --worker-link 256KiB";
    world.run_until_upload(line, "/cuts-");
    let splits = world.names("/runs-").len();
    assert!(splits > 1);
    assert_eq!(world.names("/profiles/").len(), splits);
}

/// As when the function is deployed again, with less memory, after the driver has looked it up.
#[test]
fn a_worker_refuses_a_task_that_assumes_more_memory_than_it_has() {
    let folder = tempfile::tempdir().unwrap();
    let small = folder.path().join("small");
    let script = format!("#!/bin/sh\nAWS_LAMBDA_FUNCTION_MEMORY_SIZE=48 exec '{PROGRAM}'\n");
    fs::write(&small, script).unwrap();
    fs::set_permissions(&small, Permissions::from_mode(0o755)).unwrap();
    let small = small.display();
    let world = World::cloud(&format!("--other-version 100% --other-worker {small}"));
    world.input(1000);
    let words = ["has 48 MiB", "needs 64 MiB"];
    world.run("sort @in/ @out/ --memory 64MiB").fails(1, &words);
    world.run("sort @in/ @other/ --memory 48MiB").ok();
}
