//! A long manifest has an index. It saves reading, and no answer depends on it.

use serde_json::Value;
use skysort_core::formats::manifest::ManifestIndex;

use crate::world::World;

const INDEX: &str = "out/_manifest.json.index";

/// Sorts into some thousands of files, and gives the records in order.
fn sorted(world: &World) -> Vec<u8> {
    let expected = world.input(30_000);
    (world.run_to_rest("sort @in/ @out/ --passes 2 --file-size 1kB")).ok();
    expected
}

fn cloud() -> World {
    World::cloud("--reads-per-second 50000 --writes-per-second 50000")
}

#[track_caller]
fn assert_finds(world: &World, expected: &[u8], from: &[u8], through: &[u8]) {
    let [a, b] = [from, through].map(hex::encode);
    let ran = world.run(&format!("cat @out/ --from 0x{a} --through 0x{b}"));
    let is_within = |record: &&[u8]| (from..=through).contains(&&record[..10]);
    let within = Vec::from_iter(expected.chunks(100).filter(is_within)).concat();
    assert!(!within.is_empty() && ran.ok().out == within);
}

/// What the store was asked while `command` ran, and the share of the manifest that was read.
fn requests_of(world: &World, command: impl FnOnce()) -> (Vec<Value>, f64) {
    let skip = world.requests().len();
    command();
    let requests = world.requests().split_off(skip);
    let is_manifest = |it: &&Value| it["op"] == "get" && it["key"] == "out/_manifest.json";
    let read = requests.iter().filter(is_manifest);
    let bytes: f64 = read.map(|it| it["bytes"].as_f64().unwrap()).sum();
    (
        requests,
        bytes / world.get("out/_manifest.json").len() as f64,
    )
}

#[test]
fn a_lookup_and_a_status_read_little_of_a_long_manifest() {
    let world = cloud();
    let expected = sorted(&world);
    let files = world.manifest("out").files;
    world.run("status @out/").ok();
    let (_, share) = requests_of(&world, || {
        let status = String::from_utf8(world.run("status @out/").ok().out).unwrap();
        let result = format!("30000 records in {} files", files.len());
        assert!(status.replace(',', "").contains(&result), "{status}");
    });
    assert!(0.0 < share && share < 0.01, "{share}");

    assert_finds(
        &world,
        &expected,
        &files[998].last_key,
        &files[2001].first_key,
    );
    let key = &files[1500].first_key;
    let (requests, share) = requests_of(&world, || assert_finds(&world, &expected, key, key));
    assert!(share < 0.5, "{share}");
    assert_eq!(requests.iter().find(|it| it["op"] == "list"), None);
    assert!(world.run("cat @out/").ok().out == expected);

    world.delete(&format!("out/{}", files[1500].path));
    for command in ["cat", "files"] {
        let ran = world.run(&format!("{command} @out/ --key 0x{}", hex::encode(key)));
        ran.fails(1, &[&files[1500].path]);
    }
    world.edit("out/_manifest.json", |bytes| bytes[1000] ^= 1);
    let first = hex::encode(&files[0].first_key);
    (world.run(&format!("cat @out/ --key 0x{first}"))).fails(1, &["_manifest.json", "checksum"]);
}

#[test]
fn an_index_that_is_missing_damaged_or_stale_changes_no_answer_and_is_stored_again() {
    for world in [World::local(), cloud()] {
        let expected = sorted(&world);
        let mut manifest = world.manifest("out");
        let key = manifest.files.last().unwrap().last_key.clone();
        // All that this says is true of the start of the manifest.
        manifest.files.truncate(2000);
        let stale = ManifestIndex::of(&manifest).unwrap().encode();
        let harms: [&dyn Fn(); 3] = [
            &|| world.delete(INDEX),
            &|| world.edit(INDEX, |bytes| bytes[200] ^= 1),
            &|| world.put(INDEX, &stale),
        ];
        for harm in harms {
            harm();
            assert_finds(&world, &expected, &key, &key);
            assert_eq!(
                world.run("status @out/ --json").ok().json()["records"],
                30_000
            );
            world.run("clean @out/").ok();
            let index = ManifestIndex::decode(&world.get(INDEX)).unwrap();
            assert!(index.describes(&world.manifest("out")));
        }
        assert_eq!(world.names("_manifest"), ["out/_manifest.json", INDEX]);
        let merge = world.run("sort @out/ @again/ --dry-run --json").ok().json();
        assert_eq!(merge["skipped"], Value::Array(Vec::new()));
        assert!(!world.run("verify @out/").ok().err.contains("index"));
        world.put(INDEX, &stale);
        assert!(world.run("verify @out/").ok().err.contains("skysort clean"));
    }
}
