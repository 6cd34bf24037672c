//! The tally of a large result is divided among workers. These are so small that it takes several.

use serde_json::Value;

use crate::world::World;

const CLOUD: &str = "--reads-per-second 50000 --writes-per-second 50000 --memory 32MiB";
const SORT: &str = "sort @in/ @out/ --passes 2 --file-size 1kB";

/// The tasks of the commit that workers were given.
fn tasks(world: &World) -> Vec<Value> {
    let tasks = world.invocations().into_iter();
    let tasks = tasks.map(|it| it["request"]["work"]["commit"].clone());
    tasks.filter(Value::is_object).collect()
}

#[test]
fn parts_of_several_ranges_that_are_harmed_before_the_manifest_are_made_again() {
    let world = World::cloud(CLOUD);
    let expected = world.input(45_000);
    let driver = world.asleep_before(SORT, "outcome.json");
    world.settle();
    let parts = world.names("out/part-");
    world.delete(&parts[7]);
    world.edit(parts.last().unwrap(), |part| part[50] ^= 1);
    let unpacked = parts[3000].replace(".dat", ".csv");
    world.put(&unpacked, b"no part");
    world.copy(&parts[3001], &parts[3001].replace(".dat", "-1.dat"));
    driver.wake().ok();

    assert!(
        tasks(&world)
            .iter()
            .any(|it| it["cells"]["start"].as_u64() > Some(2500))
    );
    world.assert_result("out", &expected);
    world.delete(&unpacked);
    world.assert_tidy();
    assert!(!world.run("verify @out/").ok().err.contains("index"));
    // The mark has the ETags of all the ranges, so this looks up no part.
    let skip = world.requests().len();
    world.run(SORT).ok();
    let is_part =
        |it: &&Value| it["op"] == "head" && it["key"].as_str().unwrap().contains("out/part-");
    assert_eq!(world.requests()[skip..].iter().find(is_part), None);
}

#[test]
fn a_sheet_that_is_lost_or_damaged_is_written_again() {
    for fault in ["--lose-object", "--corrupt-object"] {
        let world = World::cloud(&format!("{CLOUD} {fault} 100% --damage-keys /sheets/"));
        let expected = world.input(30_000);
        world.run_to_rest(SORT).ok();
        let is_join = |it: &&Value| it["publish"]["join"].is_object();
        assert!(tasks(&world).iter().filter(is_join).count() > 1);
        world.assert_result("out", &expected);
        world.assert_tidy();
    }
}

#[test]
fn ranges_that_keep_no_records_leave_no_trace_in_the_manifest() {
    let world = World::cloud(CLOUD);
    let record = |key: u8| [[key; 99].as_slice(), b"\n"].concat();
    let records = [record(b'c'), record(b'b').repeat(60_000), record(b'a')];
    world.put("in/a", &records.concat());
    (world.run_to_rest(&format!("{SORT} --record-size 100 --unique"))).ok();
    assert!(
        tasks(&world)
            .iter()
            .any(|it| it["cells"]["start"].as_u64() > Some(3000))
    );
    let manifest = world.assert_result("out", &b"abc".map(record).concat());
    assert_eq!(manifest.dropped.unwrap().records, 59_999);
    world.assert_tidy();
}
