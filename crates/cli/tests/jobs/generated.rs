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
    for format in ["", "--format csv"] {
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
