//! `verify` and `cat` read a result back, and notice whatever has happened to it since.

use crate::data::{Data, KeyShape};
use crate::world::{DATA, Running, SMALL_CELLS, World, until};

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
    for world in World::all() {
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
    for world in World::all() {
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
    for world in World::all() {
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
    for world in World::all() {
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

#[test]
fn cat_reads_a_misread_file_again() {
    let world = World::cloud("");
    let (expected, _) = sorted(&world);
    world.set_faults("--flip-byte 10% --fault-keys /part-");
    let is_flip = |request: &serde_json::Value| request["fault"] == "flip-byte";
    until(|| {
        assert!(world.run("cat @out/").ok().out == expected);
        world.requests().iter().any(is_flip)
    });
}

#[test]
fn cat_writes_no_byte_of_a_damaged_file() {
    for world in World::all() {
        let (expected, parts) = sorted(&world);
        world.edit(&parts[1], |file| *file.last_mut().unwrap() ^= 1);
        let written = world.run("cat @out/").fails(1, &[&parts[1]]).out;
        assert!(written == expected[..world.get(&parts[0]).len()]);
    }
}

#[test]
fn cat_reads_several_files_at_once() {
    let world = World::cloud("");
    let (expected, parts) = sorted(&world);
    let name = parts[0].strip_prefix("out/").unwrap();
    world.set_faults(&format!("--internal-error 100% --fault-keys {name}"));
    let skip = world.requests().len();
    let cat = world.start("cat @out/");
    let is_last = |request: &serde_json::Value| request["key"] == *parts.last().unwrap();
    until(|| world.requests()[skip..].iter().any(is_last));
    world.set_faults("");
    assert!(cat.wait().ok().out == expected);
}

#[test]
fn the_python_in_the_manual_reads_all_records_and_a_range_of_keys() {
    let world = World::local();
    let records = Data {
        keys: KeyShape::Random,
        ..DATA
    }
    .records(10_000);
    world.put("in/a", &records);
    world
        .run(&format!("sort in sorted {SMALL_CELLS} --file-size 100kB"))
        .ok();
    let manual = include_str!("../../../../docs/reference/manifest.md");
    let (_, code) = manual.split_once("```python\n").unwrap();
    let (code, _) = code.split_once("```").unwrap();

    let mut python = std::process::Command::new("python3");
    python.args(["-c", code]).current_dir(world.path(""));
    let with_prefix = records
        .chunks(100)
        .filter(|record| record[0] == b'A')
        .count();
    assert!(with_prefix > 0);
    let printed = Running::from(python).wait().ok().out;
    assert_eq!(
        String::from_utf8(printed).unwrap(),
        format!("10000\n{with_prefix}\n")
    );
}

/// The count, the sum of the records' checksums and the order of the keys all stay as they were.
#[test]
fn records_of_one_key_that_have_changed_places_are_noticed() {
    for world in World::all() {
        let records = (0..1000).map(|number| format!("{:010}{number:090}", number % 5));
        world.put("in/a.dat", String::from_iter(records).as_bytes());
        for (out, options) in [("plain", ""), ("together", "--keep-together")] {
            let sort = format!("sort @in/ @{out}/ {options}");
            world.run(&sort).ok();
            world.run(&format!("verify @{out}/ --input @in/")).ok();
            let part = &world.names(&format!("{out}/part-"))[0];
            world.edit(part, |file| file[..200].rotate_left(100));
            for line in [
                format!("verify @{out}/"),
                format!("cat @{out}/"),
                format!("sort @{out}/ @{out}-merged/"),
                sort,
            ] {
                world.run(&line).fails(1, &[part]);
            }
        }
    }
}

#[test]
fn verify_names_a_part_that_no_manifest_lists() {
    for world in World::all() {
        world.put("in/a.csv", b"k\n2\n1\n");
        world.run("sort @in/ @out/ --by k").ok();
        assert!(!world.run("verify @out/").ok().err.contains("part-"));
        let late = "out/part-0123456789ab-00000000.csv";
        world.put(late, b"k\n1\n2\n");
        world
            .run("verify @out/")
            .fails(0, &["no manifest lists", late]);
    }
}

#[test]
fn files_are_out_of_order_however_late_their_keys_differ() {
    let world = World::local();
    let lines = (100..400).map(|number| format!("{}{number}\n", "k".repeat(5000)));
    world.put("in/a.txt", String::from_iter(lines).as_bytes());
    world
        .run("sort in out --format lines --unique --file-size 400kB")
        .ok();
    world.run("verify out --input in").ok();

    let mut manifest = world.manifest("out");
    let [first, second, ..] = &mut manifest.files[..] else {
        panic!("the result should have several files");
    };
    let names = [&first, &second].map(|it| format!("out/{}", it.path));
    let contents = names.each_ref().map(|name| world.get(name));
    (names.iter().rev().zip(&contents)).for_each(|(name, bytes)| world.put(name, bytes));
    std::mem::swap(first, second);
    std::mem::swap(&mut first.path, &mut second.path);
    world.put("out/_manifest.json", &manifest.encode());
    world
        .run("verify out")
        .fails(1, &[&names[1], "out of order"]);
}
