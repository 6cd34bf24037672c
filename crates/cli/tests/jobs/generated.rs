//! `gen` where its files are, in part or whole.

use crate::world::World;

#[test]
fn it_is_completed_by_another_number_of_workers() {
    let world = World::cloud("");
    let generate = |workers| {
        let line = format!("gen @data/ --size 60MB --worker-link 1MiB --workers {workers} --json");
        world.run(&line).ok().json()
    };
    let first = generate(2);
    let names = world.names("data/");
    world.delete(&names[0]);
    assert_eq!(generate(8)["checksum"], first["checksum"]);
    assert_eq!(world.names("data/"), names);
}

#[test]
fn it_can_be_repeated_in_a_local_folder() {
    for format in ["", "--format csv", "--format parquet"] {
        let world = World::local();
        let line = format!("gen data --size 2MB --file-size 50kB --workers 1 --json {format}");
        let first = world.run(&line).ok().json();
        let files = world.snapshot();
        let second = world.run(&line).ok().json();
        for field in ["checksum", "records", "bytes", "files"] {
            assert!(!first[field].is_null(), "{first}");
            assert_eq!(second[field], first[field]);
        }
        assert_eq!(world.snapshot(), files);
    }
}

#[test]
fn repeated_with_other_memory_it_reports_the_size_of_its_parquet_files() {
    let world = World::local();
    let [first, second] = ["1GiB", "128MiB"].map(|memory| {
        let options = "--size 40MB --file-size 25MB --workers 1 --format parquet --json";
        let line = format!("gen data {options} --memory {memory}");
        world.run(&line).ok().json()["bytes"].as_u64().unwrap()
    });
    assert_eq!(second, first);
}

#[test]
fn it_does_not_take_a_truncated_file_for_its_own() {
    for (format, left) in [
        ("", 100),
        ("--format csv --compress gzip", 100),
        ("--format parquet", 0),
    ] {
        let world = World::local();
        let line = format!("gen data --size 1MB --file-size 100kB --workers 1 {format}");
        world.run(&line).ok();
        let name = &world.names("data/data-")[7];
        world.edit(name, |bytes| bytes.truncate(left));
        world.run(&line).fails(1, &[name, "not as it was written"]);
        world.delete(name);
        world.run(&line).ok();
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn nor_a_truncated_parquet_file() {
    let world = World::local();
    let line = "gen data --size 100kB --workers 1 --format parquet";
    world.run(line).ok();
    world.edit(&world.names("data/data-")[0], |bytes| bytes.truncate(100));
    let status = world.command(line).output().unwrap().status;
    assert!(!status.success(), "known issue: it exits 0");
}
