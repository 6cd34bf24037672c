//! Before the commit nothing writes over a part. Its repair is a new edition, the commit chooses one,
//! and the others are deleted.

use serde_json::Value;
use skysort_core::names::next_edition;

use crate::evidence::delete_all;
use crate::world::{SMALL_CELLS, World};

fn sort() -> String {
    format!("sort @in/ @out/ {SMALL_CELLS} --passes 2 --file-size 250kB")
}

fn listed(world: &World) -> Vec<String> {
    let files = world.manifest("out").files.into_iter();
    files.map(|file| format!("out/{}", file.path)).collect()
}

/// Checks the result, and that `part-*` is exactly its files.
#[track_caller]
fn assert_result_alone(world: &World, expected: &[u8]) {
    world.assert_result("out", expected);
    assert_eq!(world.names("out/part-"), listed(world));
}

/// A job that was stopped before it stored `record`, and has made its last part again. Gives the
/// sorted input, and the name of that part's damaged first edition.
fn repaired_until(record: &str) -> (World, Vec<u8>, String) {
    let mut world = World::cloud("");
    let expected = world.input(10_000);
    world.run_until_upload(&sort(), "outcome");
    let part = world.names("out/part-").pop().unwrap();
    world.edit(&part, |bytes| bytes[50] ^= 1);
    world.run_until_upload(&sort(), record);
    assert_eq!(world.names(&next_edition(&part)).len(), 1);
    (world, expected, part)
}

/// A write that may only create cannot harm a committed part, however late it lands.
#[test]
fn a_part_that_the_store_keeps_damaged_is_never_written_over_before_the_commit() {
    let world = World::cloud("");
    let expected = world.input(10_000);
    world.set_faults("--corrupt-object 100% --damage-keys 00000001.dat");
    world.run_to_rest(&sort()).ok();
    assert_result_alone(&world, &expected);
    assert!(listed(&world)[1].ends_with("-00000001-1.dat"));
    let is_part = |it: &Value| it["key"].as_str().is_some_and(|key| key.contains("/part-"));
    let mut writes = world.requests();
    writes.retain(|it| it["op"] == "put" && is_part(it));
    assert!(writes.len() > listed(&world).len());
    assert!(writes.iter().all(|it| it["if_none_match"] == "*"));
    let mut reads = world.requests();
    reads.retain(|it| {
        it["op"] == "get" && is_part(it) && it["key"].as_str().unwrap().ends_with("00000001.dat")
    });
    let by_one_worker = |read: &Value| {
        reads
            .iter()
            .filter(|it| it["worker"] == read["worker"])
            .count()
    };
    assert!(
        matches!(reads.iter().map(by_one_worker).max(), Some(2..10)),
        "{reads:?}"
    );

    world.set_faults("");
    world.run("verify @out/ --input @in/").ok();
    world.run("sort @out/ @again/").ok();
    world.assert_result("again", &expected);
}

/// A second driver's repair can make one more sound edition at any time.
#[test]
fn whoever_finishes_a_commit_lists_the_edition_that_it_chose() {
    for line in [&sort(), "clean @out/"] {
        let (world, expected, part) = repaired_until("_manifest");
        let chosen = next_edition(&part);
        world.copy(&chosen, &part);
        world.copy(&chosen, &next_edition(&chosen));
        delete_all(&world, &["/attempts/"]);
        world.run(line).ok();
        assert_result_alone(&world, &expected);
        assert_eq!(listed(&world).last(), Some(&chosen));
    }
}

#[test]
fn a_repair_whose_receipt_is_lost_is_found_and_not_made_again() {
    let (world, expected, part) = repaired_until("outcome");
    delete_all(&world, &["/attempts/"]);
    world.run(&sort()).ok();
    assert_result_alone(&world, &expected);
    assert_eq!(listed(&world).last(), Some(&next_edition(&part)));

    let manifest = world.manifest("out");
    delete_all(&world, &["_manifest", ".outcome."]);
    world.run(&sort()).ok();
    assert_eq!(world.manifest("out"), manifest);
}

#[test]
fn a_later_edition_that_is_harmed_after_the_commit_is_mended_under_its_name() {
    let harms: [fn(&World, &str); 2] = [World::delete, |world, part| world.put(part, b"")];
    for harm in harms {
        let (world, expected, part) = repaired_until("_manifest");
        harm(&world, &next_edition(&part));
        world.run(&sort()).ok();
        assert_result_alone(&world, &expected);
        assert_eq!(listed(&world).last(), Some(&next_edition(&part)));
    }
}

/// As if a worker had stored it late, and had then been killed.
#[test]
fn an_edition_that_comes_after_the_clean_up_is_deleted_by_the_next_command() {
    for world in World::both() {
        let expected = world.input(10_000);
        world.run_to_rest(&sort()).ok();
        let part = &listed(&world)[0];
        for line in [&sort(), "clean @out/"] {
            world.put(&next_edition(part), &world.get(part));
            world.run(line).ok();
            assert_result_alone(&world, &expected);
        }
    }
}
