//! What counts as input, and in which order.

use crate::data::{Data, KeyShape};
use crate::world::{DATA, Running, SMALL_CELLS, World};

/// With one key, the result shows the order in which the files were taken.
const ONE_KEY: Data = Data {
    keys: KeyShape::All(0),
    ..DATA
};

#[test]
fn files_with_any_names_are_taken_in_bytewise_order() {
    let common = [
        "a b",
        "a+b",
        "a%20b",
        "a%2",
        "a-b",
        "a/b",
        "a0",
        "Z",
        "é",
        "e\u{301}",
        "日本/🦀",
        "new\nline",
        "tab\t",
    ];
    let punctuation = [
        "-rf",
        "a?b=c&d#e",
        "<&>\"'",
        "back\\slash",
        "~*",
        " lead",
        "trail ",
        "a\u{1}b",
        "cr\r",
        "x..",
        "\u{ff5e}",
        "🦀",
    ];
    for (world, own) in World::both()
        .into_iter()
        .zip([&[][..], &["a//b", "/lead", "a"]])
    {
        let mut names = [&common[..], &punctuation, own].concat();
        names.sort_unstable();
        let input = ONE_KEY.records(names.len() * 10);
        names
            .iter()
            .zip(input.chunks(1000))
            .for_each(|(name, bytes)| world.put(&format!("i n+%/{name}"), bytes));

        let (from, to) = (world.location("@i n+%/"), world.location("@o u+t%41é"));
        for (line, arguments) in [
            ("sort --passes 2", vec![&from, &to]),
            ("verify --input", vec![&from, &to]),
        ] {
            let mut command = world.command(line);
            command.args(arguments);
            Running::from(command).wait().ok();
        }
        world.assert_result("o u+t%41é", &input);
    }
}

#[test]
fn a_name_means_its_file_or_folder_and_no_other_that_starts_alike() {
    for world in World::all() {
        let input = DATA.records(30);
        ["in/a", "in/ab", "in2/a"]
            .iter()
            .zip(input.chunks(1000))
            .for_each(|(name, bytes)| world.put(name, bytes));
        world.run("sort @in @in-sorted").ok();
        world.assert_result("in-sorted", &DATA.sorted(&input[..2000]));
        world.run("sort @in/a @i").ok();
        world.assert_result("i", &DATA.sorted(&input[..1000]));
    }
}

#[test]
fn hidden_files_are_left_out_and_named_if_they_hold_bytes() {
    for world in World::all() {
        let expected = world.input(100);
        world.put("in/_SUCCESS", b"");
        [".a.crc", "_temporary/c"]
            .iter()
            .for_each(|name| world.put(&format!("in/{name}"), b"not records"));
        let ran = world
            .run("sort @in/ @out/")
            .fails(0, &["in/.a.crc", "in/_temporary/c"]);
        assert!(!ran.err.contains("_SUCCESS"), "{}", ran.err);
        assert_eq!(
            world.assert_result("out", &expected).skipped,
            [".a.crc", "_temporary/c"]
        );
    }
}

#[test]
fn folder_markers_are_neither_input_nor_in_the_way() {
    let world = World::cloud("");
    let expected = world.input(100);
    ["in/", "in/sub/", "out/"]
        .iter()
        .for_each(|name| world.put(name, b""));
    world.run("sort @in/ @out/").ok();
    assert!(world.assert_result("out", &expected).skipped.is_empty());
}

#[test]
fn thousands_of_tiny_files_are_packed_into_runs() {
    for world in World::all() {
        let input = DATA.records(2500);
        input
            .chunks(100)
            .enumerate()
            .for_each(|(number, bytes)| world.put(&format!("in/{number:04}"), bytes));
        let figures = world.run("sort @in/ @out/ --workers 4 --json").ok().json();
        world.assert_result("out", &DATA.sorted(&input));
        assert!(figures["requests"]["put"].as_u64() < Some(250), "{figures}");
    }
}

#[test]
fn empty_files_give_an_empty_result() {
    for world in World::all() {
        world.input(0);
        assert_eq!(
            world.run("sort @in/ @out/ --json").ok().json()["records"],
            0
        );
        world.assert_result("out", &[]);
        world.run("sort @in/ @out/").ok();
        world.run("verify @out/ --input @in/").ok();
        assert_eq!(world.run("cat @out/").ok().out, b"");
        world.run("sort @out/ @again/").ok();
        world.assert_result("again", &[]);
    }
}

#[test]
fn a_finished_output_stands_for_the_files_of_its_manifest() {
    for world in World::all() {
        let sorted = world.input(10_000);
        world
            .run(&format!("sort @in/ @out/ {SMALL_CELLS} --file-size 100kB"))
            .ok();
        world
            .run("sort @out/ @again/ --key-offset 50 --key-size 1")
            .ok();
        world.assert_result(
            "again",
            &Data {
                key_offset: 50,
                key_size: 1,
                ..DATA
            }
            .sorted(&sorted),
        );

        world
            .run("sort @out/ @other/ --record-size 50")
            .fails(1, &["_manifest.json", "100 bytes, not 50"]);
        let part = &world.names("out/part-")[3];
        world.delete(part);
        world
            .run("sort @out/ @other/")
            .fails(1, &[part, "does not exist"]);
    }
}

#[test]
fn files_and_results_beside_a_result_are_sorted_with_it() {
    for world in World::all() {
        let input = ONE_KEY.records(40);
        let [copied, first, second, last] =
            [0, 1, 2, 3].map(|number| &input[number * 1000..][..1000]);
        world.put("a", first);
        world.put("b", second);
        world.run("sort @a @s/").ok();
        world.run("sort @b @s/wk2/").ok();
        world.put("s/copied", copied);
        world.put("s/wk2/zzz", last);
        world.put("s/wk2/_notes", b"not records");

        let ran = world.run("sort @s/ @all/").fails(0, &["s/wk2/_notes"]);
        assert!(
            !ran.err.contains("_job") && !ran.err.contains("s/_manifest"),
            "{}",
            ran.err
        );
        assert_eq!(world.assert_result("all", &input).skipped, ["wk2/_notes"]);
        world.run("verify @all/ --input @s/").ok();
    }
}

#[test]
fn a_result_counts_by_its_manifest_at_any_depth() {
    for world in World::all() {
        world.put("a", &DATA.records(64));
        world.run("sort @a @h/wk1/").ok();
        world.run("sort @a @h/deep/wk2/ --record-size 64").ok();
        world
            .run("sort @h/ @out/")
            .fails(1, &["h/deep/wk2/_manifest.json", "64 bytes, not 100"]);
        world
            .names("h/deep/")
            .iter()
            .for_each(|name| world.delete(name));

        let part = &world.names("h/wk1/part-")[0];
        let stray = "h/wk1/part-0123456789ab-00000000.dat";
        world.put(stray, &DATA.records(1));
        world
            .run("sort @h/ @out/")
            .fails(1, &[stray, "never committed", "skysort clean"]);
        world.delete(stray);
        world.edit(part, |bytes| bytes.truncate(100));
        world
            .run("sort @h/ @out/")
            .fails(1, &[part, "the manifest says 6400"]);
        world.put("h/other", &DATA.records(1));
        world.delete(part);
        world
            .run("sort @h/ @out/")
            .fails(1, &[part, "does not exist"]);
        world.settle();
        assert_eq!(world.names("out/"), [""; 0]);
    }
}

#[test]
fn another_tools_manifest_is_skipped() {
    let world = World::local();
    let expected = world.input(10);
    world.put("in/_manifest.json", br#"{"entries": []}"#);
    world.run("sort in out").ok();
    assert_eq!(
        world.assert_result("out", &expected).skipped,
        ["_manifest.json"]
    );
}

#[test]
fn records_that_only_start_like_another_format_are_sorted() {
    for world in World::all() {
        let mut input = DATA.records(500);
        let starts = [
            &b"\x1f\x8b"[..],
            b"\x1f\x8b\x08",
            b"{",
            b"{\"a\":1}\n",
            b"PAR1",
        ];
        for (number, (file, start)) in input.chunks_mut(10_000).zip(starts).enumerate() {
            file[..start.len()].copy_from_slice(start);
            world.put(&format!("in/{number}"), file);
        }
        world.run("sort @in/ @out/").ok();
        world.assert_result("out", &DATA.sorted(&input));
    }
}

#[test]
fn a_declared_format_overrides_what_files_look_like() {
    for world in World::all() {
        let input = b"{\"id\":17}\n{\"id\":2}\n{\"id\":345}\n".repeat(100);
        world.put("in/a", &input);
        world
            .run("sort @in/ @out/")
            .fails(1, &["JSON", "--format fixed"]);
        world.run("sort @in/ @out/ --format fixed").ok();
        world.assert_result("out", &DATA.sorted(&input));
        world.run("verify @out/ --input @in/").ok();
    }
}

#[test]
fn text_whose_lines_are_records_is_sorted_whatever_its_name() {
    let world = World::local();
    world.put("in/a.csv", b"b,1\na,2\n");
    world.put("in/b.gz", b"a,1\n");
    world.run("sort in out --record-size 4 --key-size 1").ok();
    world.assert_result("out", b"a,2\na,1\nb,1\n");
}

#[test]
fn several_inputs_are_taken_in_the_order_of_their_arguments() {
    for world in World::all() {
        let input = ONE_KEY.records(50);
        for (name, bytes) in ["z/1", "z/2", "_one", "a/x/1", "a/y"]
            .iter()
            .zip(input.chunks(1000))
        {
            world.put(name, bytes);
        }
        world.put("a/.hidden", b"not records");
        world
            .run("sort @z/ @_one @a @out/ --allow-hidden")
            .fails(0, &["a/.hidden"]);
        assert_eq!(world.assert_result("out", &input).skipped, ["a/.hidden"]);
        world
            .run("verify @out/ --input @z/ --input @_one --input @a")
            .ok();
        world
            .run("verify @out/ --input @z/ --input @a")
            .fails(1, &["the input has 40 records"]);

        world
            .run("sort @a @_one @z/ @out/ --allow-hidden")
            .fails(1, &["a/x/1 comes later"]);
        world
            .run("sort @a @z/ @a/x/1 @other/")
            .fails(1, &["a/x/1 is named twice"]);
        world
            .run("sort @a @absent/ @other/")
            .fails(1, &["absent", "does not exist"]);
        world
            .run("sort @z/ @a @a/other/")
            .fails(2, &["inside INPUT"]);
    }
}

#[test]
fn inputs_may_be_in_different_buckets() {
    let world = World::cloud("");
    let input = ONE_KEY.records(20_000);
    let (first, second) = input.split_at(1_000_000);
    let (s3, runtime) = world.s3();
    runtime
        .block_on(s3.create_bucket().bucket("other").send())
        .unwrap();
    let put = s3
        .put_object()
        .bucket("other")
        .key("in/a")
        .body(first.to_vec().into());
    runtime.block_on(put.send()).unwrap();
    world.put("in/a", second);
    world
        .run(&format!("sort s3://other/in/ @in/ @out/ {SMALL_CELLS}"))
        .ok();
    world.assert_result("out", &input);
    world
        .run("verify @out/ --input s3://other/in/ --input @in/")
        .ok();
}

#[test]
fn patterns_choose_files_by_their_paths_under_an_input() {
    for world in World::all() {
        let input = ONE_KEY.records(20);
        world.put("in/a.dat", &input[..1000]);
        world.put("in/day=1/b.dat", &input[1000..]);
        world.put("in/README", b"not records");
        world.put("in/old/c.dat", b"ragged");
        world.put(
            "in/old/_job/000001.job.json",
            b"a job that has not finished",
        );
        let patterns = "--include *.dat --exclude old/*";
        world.run(&format!("sort @in/ @out/ {patterns}")).ok();
        assert_eq!(world.assert_result("out", &input).skipped, [""; 0]);
        world
            .run(&format!("verify @out/ --input @in/ {patterns}"))
            .ok();

        world
            .run("sort @in/ @other/ --include *.dat")
            .fails(1, &["in/old/", "has not finished"]);
        world
            .run("sort @in/ @other/ --include in/*")
            .fails(1, &["none of the files"]);
        world
            .run("sort @in/ @other/ --include [")
            .fails(2, &["'['", "--include"]);
        world
            .run("verify @out/ --include *.dat")
            .fails(2, &["--input"]);
    }
}

#[test]
fn a_table_is_recognised_although_most_of_its_files_hold_no_rows() {
    let world = World::local();
    for number in 0..10 {
        world.put(&format!("in/{number}.csv"), b"name\n");
    }
    world.put("in/4.csv", b"name\nb\na\n");
    world.run("sort in out --by name").ok();
    assert_eq!(world.run("cat out").ok().out, b"name\na\nb\n");
}

#[test]
fn a_line_feed_in_a_repeated_binary_key_is_no_line_ending() {
    let world = World::local();
    let session = |key: &[u8]| {
        [key, format!("{:89}\n", "view").as_bytes()]
            .concat()
            .repeat(40)
    };
    let late = session(b"\xf1x\x9c\nQ\xe0\xb7z\x85!");
    let early = session(b"\x90k\xd3\xd3 \xfe7\xa1\xc4~");
    world.put("in/a.dat", &[&late[..], &early].concat());
    world.run("sort in out").ok();
    world.assert_result("out", &[early, late].concat());
}
