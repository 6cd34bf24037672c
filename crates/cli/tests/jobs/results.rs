//! `verify` and `cat` read a result back, and notice whatever has happened to it since.

use crate::world::{SMALL_CELLS, World};

/// Sorts into ten files, and returns the records and the files' names.
fn sorted(world: &World) -> (Vec<u8>, Vec<String>) {
    let expected = world.input(10_000);
    world
        .run(&format!("sort @in/ @out/ {SMALL_CELLS} --file-size 100kB"))
        .ok();
    (expected, world.names("out/part-"))
}

#[test]
fn cat_gives_the_records_in_order() {
    for world in World::both() {
        let (expected, _) = sorted(&world);
        assert!(world.run("cat @out/").ok().out == expected);
    }
}

#[test]
fn the_first_fault_is_named() {
    type Fault = fn(&mut Vec<u8>);
    let faults: [(Fault, &str); 4] = [
        (|file| file[550] ^= 1, "but the manifest says"),
        (
            |file| file[500..700].rotate_left(100),
            "record 6 is out of order",
        ),
        (
            |file| file.copy_within(500..600, 600),
            "but the manifest says",
        ),
        (|file| file.truncate(1000), "has 1000 bytes"),
    ];
    for world in World::both() {
        let (_, parts) = sorted(&world);
        world.run("verify @out/ --input @in/").ok();
        let (first, last) = (&parts[1], &parts[9]);
        let sound = world.get(first);
        world.edit(last, |file| file[50] ^= 1);
        for (fault, words) in faults {
            world.edit(first, fault);
            for line in ["verify @out/", "cat @out/"] {
                assert!(!world.run(line).fails(1, &[first, words]).err.contains(last));
            }
            world.put(first, &sound);
        }
        world.run("verify @out/").fails(1, &[last]);
        world.delete(first);
        for line in ["verify @out/", "cat @out/", "sort @in/ @out/"] {
            world.run(line).fails(1, &[first, "does not exist"]);
        }
    }
}

#[test]
fn a_result_of_other_input_is_noticed() {
    for world in World::both() {
        sorted(&world);
        world.edit("in/b", |file| file[50] ^= 1);
        world.run("verify @out/").ok();
        world
            .run("verify @out/ --input @in/")
            .fails(1, &["but the input has 10000 records"]);
    }
}

#[test]
fn a_damaged_manifest_is_noticed() {
    for world in World::both() {
        sorted(&world);
        world.edit("out/_manifest.json", |manifest| {
            manifest.truncate(manifest.len() / 2)
        });
        for line in [
            "verify @out/",
            "cat @out/",
            "sort @in/ @out/",
            "sort @out/ @again/",
        ] {
            world.run(line).fails(1, &["out/_manifest.json", "damaged"]);
        }
    }
}
