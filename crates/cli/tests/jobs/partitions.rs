//! `--partition-by`: a cell stores a file in the folder of each partition that it has rows of.

use std::collections::BTreeSet;

use skysort_core::names::next_edition;

use crate::evidence::delete_all;
use crate::world::World;

const SORT: &str = "sort @in/ @out/ --by user --partition-by shop --workers 4 --file-size 100kB";

/// Stores so many rows, of which nine in ten are of one shop. Gives what `cat` must print.
fn input(world: &World, rows: u32, shops: u32) -> String {
    let shop = |serial: u32| match serial % 10 {
        0 => serial / 10 % shops,
        _ => 7,
    };
    let mut rows =
        Vec::from_iter((0..rows).map(|serial| (shop(serial), serial * 7919 % 1009, serial)));
    let text = |rows: &[(u32, u32, u32)]| {
        let lines = rows
            .iter()
            .map(|(shop, user, serial)| format!("{shop},{user},{serial}\n"));
        "shop,user,serial\n".to_owned() + &String::from_iter(lines)
    };
    world.put("in/a.csv", text(&rows).as_bytes());
    rows.sort_unstable();
    text(&rows)
}

fn parts(world: &World) -> Vec<String> {
    world.names("/part-")
}

/// Checks the rows, and that the folders hold exactly the listed files.
#[track_caller]
fn assert_result(world: &World, expected: &str) {
    assert!(world.run("cat @out/").ok().out == expected.as_bytes());
    let listed = world
        .manifest("out")
        .files
        .into_iter()
        .map(|it| format!("out/{}", it.path));
    assert_eq!(
        world.names("out/shop="),
        Vec::from_iter(BTreeSet::from_iter(listed))
    );
}

#[test]
fn no_file_crosses_a_partition_however_many_and_uneven_they_are() {
    for (world, shops) in World::both().into_iter().zip([300, 1200]) {
        let expected = input(&world, 30_000, shops);
        world.run_to_rest(SORT).ok();
        assert_result(&world, &expected);
        let files = world.manifest("out").files;
        assert!(files.len() > shops as usize + 2);
        for file in files {
            let shop = file.partition[0].as_ref().unwrap();
            assert!(file.path.starts_with(&format!("shop={shop}/part-")));
            let text = String::from_utf8(world.get(&format!("out/{}", file.path))).unwrap();
            assert!(
                text.lines()
                    .skip(1)
                    .all(|it| it.starts_with(&format!("{shop},")))
            );
        }
        world.run("verify @out/ --input @in/").ok();
        assert_eq!(
            world.run("status @out/ --json").ok().json()["state"],
            "committed"
        );
        let found = world.run("files @out/ --key 42 --json").ok().json();
        assert_eq!(found["files"].as_array().unwrap().len(), 1);
        for line in [SORT, "clean @out/", "report @out/"] {
            world.run(line).ok();
        }
        world.run("sort @out/ @again/ --by shop,user").ok();
        assert!(world.run("cat @again/").ok().out == expected.as_bytes());
    }
}

#[test]
fn files_of_one_cell_are_repaired_one_by_one_before_and_after_the_commit() {
    for has_lists in [true, false] {
        let mut world = World::cloud("");
        let expected = input(&world, 20_000, 30);
        world.run_until_upload(SORT, "outcome");
        let [flipped, lost, sound, other] =
            [20, 21, 22, 23].map(|it| world.names(&format!("shop={it}/")).remove(0));
        for part in [&flipped, &other] {
            world.edit(part, |bytes| bytes[20] ^= 1);
        }
        world.delete(&lost);
        if !has_lists {
            delete_all(&world, &["/attempts/", "/blanks/"]);
        }
        world.run_until_upload(SORT, "_manifest");
        world.put(&next_edition(&flipped), b"");
        world.delete(&sound);
        world.run_to_rest(SORT).ok();
        assert_result(&world, &expected);
        for part in [next_edition(&flipped), next_edition(&other), lost, sound] {
            assert!(parts(&world).contains(&part), "{part}");
        }
    }
}

#[test]
fn a_successor_uploads_only_the_files_that_are_missing_or_damaged() {
    let mut world = World::cloud("");
    let expected = input(&world, 1000, 100);
    world.run_until_upload(SORT, "outcome");
    delete_all(&world, &["/attempts/", "/blanks/"]);
    let [flipped, lost] = [20, 90].map(|it| world.names(&format!("shop={it}/")).remove(0));
    world.edit(&flipped, |bytes| bytes[20] ^= 1);
    world.delete(&lost);
    let (mut stored, before) = (parts(&world), world.requests().len());
    stored.retain(|it| *it != flipped);
    world.run_to_rest(SORT).ok();
    assert_result(&world, &expected);
    assert!(parts(&world).contains(&next_edition(&flipped)));
    for request in &world.requests()[before..] {
        let is_upload = request["op"] == "put-part" && !request["worker"].is_null();
        assert!(
            !is_upload || stored.iter().all(|it| request["key"] != *it),
            "{request}"
        );
    }
}

#[test]
fn a_cell_that_has_only_some_of_its_files_is_unfinished() {
    for line in ["resume @out/", &format!("{SORT} --restart"), "cancel @out/"] {
        let mut world = World::cloud("");
        let expected = input(&world, 1000, 30);
        world.run_until_upload(SORT, "shop=29/");
        assert!(!parts(&world).is_empty());
        world
            .run("sort @out/ @again/ --by user")
            .fails(1, &["finish"]);
        world
            .run("sort @in/ @out/ --by user")
            .fails(1, &["partitioned by shop"]);
        world.run_to_rest(line).ok();
        match line {
            "cancel @out/" => assert_eq!(parts(&world), [""; 0]),
            _ => assert_result(&world, &expected),
        }
    }
}

#[test]
fn a_cell_that_has_its_list_is_unfinished_only_if_it_lacks_every_edition_of_a_file() {
    for options in ["", " --unique"] {
        let mut world = World::cloud("");
        input(&world, 1000, 30);
        world.run_until_upload(&format!("{SORT}{options}"), "outcome");
        let part = world.names("shop=20/").remove(0);
        world.copy(&part, &next_edition(&part));
        world.delete(&part);
        let whole = parts(&world);
        world.run("cancel @out/").fails(1, &["its files are kept"]);
        assert_eq!(parts(&world), whole);
        world.delete(&next_edition(&part));
        world.run("cancel @out/").ok();
        assert_eq!(parts(&world), [""; 0]);
    }
}

#[test]
fn a_lost_manifest_is_stored_again_only_if_all_its_files_are_there() {
    let world = World::cloud("");
    let expected = input(&world, 20_000, 30);
    world.run_to_rest(SORT).ok();
    let manifest = world.get("out/_manifest.json");
    for line in ["cancel @out/", "clean @out/"] {
        world.delete("out/_manifest.json");
        world.run(line);
        assert!(world.get("out/_manifest.json") == manifest);
    }
    world.delete("out/_manifest.json");
    world.delete(&world.names("shop=20/")[0]);
    let rest = parts(&world);
    for line in ["cancel @out/", "clean @out/"] {
        world.run(line).fails(1, &["has committed, but"]);
        assert_eq!(world.names("_manifest.json"), [""; 0]);
        assert_eq!(parts(&world), rest);
    }
    world.run_to_rest(SORT).ok();
    assert_result(&world, &expected);
}

#[test]
fn lost_files_take_no_listing_each() {
    let mut world = World::cloud("");
    let expected = input(&world, 1000, 30);
    world.run_until_upload(SORT, "outcome");
    delete_all(&world, &["/part-"]);
    let before = world.requests().len();
    world.run_to_rest(SORT).ok();
    assert_result(&world, &expected);
    for request in &world.requests()[before..] {
        assert!(
            request["op"] != "list" || !request["key"].as_str().unwrap().contains("shop=20/"),
            "{request}"
        );
    }
}

#[test]
fn a_local_result_that_has_lost_its_manifest_is_blamed_for_no_file_that_it_never_had() {
    let world = World::local();
    let expected = input(&world, 1000, 3);
    world.run(SORT).ok();
    world.delete("out/_manifest.json");
    let first = &parts(&world)[0];
    world.run("clean @out/").fails(1, &[first, "the same sort"]);
    world.run(SORT).ok();
    assert_result(&world, &expected);
}

#[test]
fn a_lost_manifest_is_stored_again_beside_empty_cells_but_a_lost_file_passes_for_none() {
    for options in [
        "--partition-by shop --where user=5000",
        "--unique",
        "--keep-together",
        "--partition-by shop --unique",
    ] {
        let world = World::cloud("");
        let rows = (0..6000).map(|it| format!("{},{},{it:080}x\n", it % 2, it % 3));
        world.put(
            "in/a.csv",
            format!("shop,user,page\n{}", String::from_iter(rows)).as_bytes(),
        );
        let line = format!("sort @in/ @out/ --by user --workers 4 --file-size 40kB {options}");
        world.run_to_rest(&line).ok();
        let manifest = world.get("out/_manifest.json");
        world.delete("out/_manifest.json");
        world.run("clean @out/").ok();
        assert!(world.get("out/_manifest.json") == manifest, "{options}");
        if let Some((lost, rest)) = parts(&world).split_first() {
            world.delete("out/_manifest.json");
            world.delete(lost);
            world.run("clean @out/").fails(1, &["has committed, but"]);
            assert_eq!(world.names("_manifest.json"), [""; 0]);
            assert_eq!(parts(&world), rest);
        }
    }
}

#[test]
fn a_result_that_has_lost_or_gained_a_file_is_no_input() {
    let world = World::local();
    input(&world, 1000, 30);
    world.run(SORT).ok();
    let part = &parts(&world)[0];
    world.put(&part.replace("shop=0", "shop=99"), &world.get(part));
    world
        .run("sort @out/ @again/ --by user")
        .fails(1, &["shop=99"]);
    world
        .run("clean @out/")
        .fails(1, &["shop=99", "not in the manifest"]);
    world
        .run("sort @out/shop=99/ @again/ --by user")
        .fails(1, &["shop=99"]);
    world
        .run(&format!("sort @{part} @out/shop=1/ @some/ --by user"))
        .ok();
    world.delete(part);
    for line in ["sort @out/ @again/ --by user", "verify @out/"] {
        world.run(line).fails(1, &["shop=0"]);
    }
}

#[test]
fn patterns_that_choose_new_files_leave_a_partitioned_result_whole() {
    let world = World::local();
    input(&world, 1000, 3);
    world.run(SORT).ok();
    world.put("new/shop=1/a.csv", b"shop,user,serial\n1,1,1\n");
    world
        .run("sort @out/ @new/ @all/ --by user --include shop=1/**")
        .ok();
    assert_eq!(world.manifest("all").records, 1001);
    world
        .run("sort @out/ @one/ --by user --include shop=1/**")
        .fails(1, &["all or none"]);
}

#[test]
fn the_forecast_has_an_upload_for_each_partition() {
    let world = World::cloud("");
    for (name, step) in [("ordered", 1), ("shuffled", 7919)] {
        let rows = (0..72_000u64).map(|it| {
            let hour = it * step % 72_000 / 100;
            format!(
                "2026-12-{:02}T{:02}:00:00Z,{it}\n",
                hour / 24 + 1,
                hour % 24
            )
        });
        for (number, rows) in Vec::from_iter(rows).chunks(8000).enumerate() {
            let text = format!("ts,user\n{}", rows.concat());
            world.put(&format!("{name}/{number}.csv"), text.as_bytes());
        }
    }
    world.run("sort @ordered/ @out/ --by ts --to parquet").ok();
    for input in ["ordered", "shuffled", "out"] {
        let [one, many] = ["year", "hour"].map(|period| {
            let options = format!("--by user --partition-by t={period}(ts) --dry-run --json");
            let plan = world.run(&format!("sort @{input}/ @new/ {options}")).ok();
            plan.json()["dollars"].as_f64().unwrap()
        });
        let writes = (many - one) / 5e-6 / skysort_core::tuning::PART_WRITES;
        assert!((600.0..1000.0).contains(&writes), "{input}: {writes}");
    }
}

#[test]
fn success_is_declared_only_beside_a_manifest() {
    for line in [SORT, "clean @out/"] {
        let mut world = World::cloud("");
        input(&world, 1000, 3);
        world.put("out/_SUCCESS", b"");
        world.run_until_upload(SORT, "_manifest");
        assert_eq!(world.names("_SUCCESS"), [""; 0]);
        world.run(line).ok();
        assert_eq!(world.get("out/_SUCCESS"), b"");
    }
}

#[test]
fn equal_keys_are_told_within_each_partition() {
    let world = World::local();
    let rows = "2026-12-21T09:00Z,1,a\n2026-12-21T10:00Z,1,b\n2026-12-22T00:00Z,1,c\n,1,d\n";
    world.put("in/a.csv", format!("ts,user,page\n{rows}").as_bytes());
    world
        .run("sort @in/ @out/ --by user,page:desc --unique-by user --partition-by dt=day(ts)")
        .ok();
    let kept = world.run("cat @out/").ok().out;
    assert!(kept.ends_with(format!("page\n{}", rows.split_once('\n').unwrap().1).as_bytes()));
    assert!(parts(&world)[2].starts_with("out/dt=__HIVE_DEFAULT_PARTITION__/"));
    world.run("verify @out/ --input @in/").ok();
}

#[test]
fn a_code_keeps_its_spelling_in_the_name_of_its_folder_or_is_refused() {
    for (plain, code) in [("1234", "01234"), ("4.1", "4.10"), ("7", "12E3")] {
        for to in ["", " --to parquet"] {
            let world = World::local();
            let sort = |output| format!("sort @in/ @{output}/ --by user --partition-by code{to}");
            world.put(
                "in/a.csv",
                format!("code,user\n{plain},1\n{code},2\n").as_bytes(),
            );
            world.run(&sort("out")).ok();
            for value in [plain, code] {
                assert_eq!(
                    world.names(&format!("out/code={value}/")).len(),
                    1,
                    "{value}{to}"
                );
            }
            let sampled = format!("{plain},1\n").repeat(500_000);
            world.put(
                "in/a.csv",
                format!("code,user\n{sampled}{code},2\n").as_bytes(),
            );
            world
                .run(&sort("late"))
                .fails(1, &["--partition-by code:text"]);
        }
    }
}

#[test]
fn what_cannot_be_a_partition_is_refused_by_name() {
    let world = World::local();
    let long = "x".repeat(300);
    world.put(
        "in/a.csv",
        format!("ts,user,url\n2026-12-21,1,{long}\n").as_bytes(),
    );
    for (number, (partition, code, cause)) in [
        ("day(ts)", 2, "dt=day(ts)"),
        ("dt=week(ts)", 2, "not a period"),
        ("url,URL", 2, "twice"),
        ("shop", 1, "no column is named `shop`"),
        ("user=day(ts)", 1, "--drop user"),
        ("dt=day(user)", 1, "not a timestamp"),
        ("url", 1, "too long"),
    ]
    .into_iter()
    .enumerate()
    {
        let line = format!("sort @in/ @out{number}/ --by user --partition-by {partition}");
        world.run(&line).fails(code, &[cause]);
    }
    assert_eq!(parts(&world), [""; 0]);
}

#[test]
fn a_column_of_text_with_no_values_gives_parquet_in_the_folder_of_nulls() {
    for (name, text, option, rows) in [
        ("a.csv", "id,k\n1,\n2,\n", "", 2),
        ("a.csv", "id,k\n1,\n2,7\n", "--where id=1", 1),
        ("a.csv", "id,k\n1,\n2,7\n", "--where id=3", 0),
        ("a.jsonl", "{\"id\":1,\"k\":null}\n{\"id\":2}\n", "", 2),
    ] {
        let world = World::local();
        world.put(&format!("in/{name}"), text.as_bytes());
        let options = format!("--by id --partition-by k --to parquet --json {option}");
        for places in ["@in/ @out/", "@out/ @again/"] {
            let sorted = world
                .run(format!("sort {places} {options}").trim())
                .ok()
                .json();
            assert_eq!(sorted["records"], rows);
        }
        assert!(
            world
                .manifest("out")
                .files
                .iter()
                .all(|it| it.partition == [None])
        );
        world.run("verify @out/ --input @in/").ok();
    }
}

#[test]
fn text_with_no_values_is_partitioned_beside_parquet() {
    for (stored, text, folders) in [
        ("id\n9\n", "id,k\n1,\n2,\n", &[None][..]),
        ("id,k\n9,7\n", "id,k\n1,NA\n", &[Some("7"), None]),
    ] {
        let world = World::local();
        if !stored.is_empty() {
            put_parquet(&world, "a", stored);
        }
        world.put("in/b.csv", text.as_bytes());
        world
            .run("sort @in/ @out/ --by id --partition-by k --to parquet")
            .ok();
        let files = world.manifest("out").files;
        let found = Vec::from_iter(files.iter().map(|it| it.partition[0].as_deref()));
        assert_eq!(found, folders, "{stored}{text}");
        world.run("verify @out/ --input @in/").ok();
    }
}

#[test]
fn a_code_in_parquet_that_was_not_sampled_is_refused_beside_empty_text() {
    let world = World::local();
    for name in ["a", "b", "c", "e"] {
        put_parquet(&world, name, "id\n9\n");
    }
    put_parquet(&world, "d", "id,k\n9,007\n");
    for name in ["f", "g", "h"] {
        world.put(&format!("in/{name}.csv"), b"id,k\n1,\n");
    }
    world
        .run("sort @in/ @out/ --by id --partition-by k --to parquet")
        .fails(1, &["k:text"]);
}

/// Stores the rows of `csv` as `in/NAME.parquet`.
fn put_parquet(world: &World, name: &str, csv: &str) {
    world.put("source.csv", csv.as_bytes());
    world
        .run(&format!(
            "sort @source.csv @made-{name}/ --by id --to parquet"
        ))
        .ok();
    let part = world.names(&format!("made-{name}/part-")).remove(0);
    world.put(&format!("in/{name}.parquet"), &world.get(&part));
}

/// As 0.7 has stored it.
#[test]
fn a_record_with_no_clock_is_of_the_same_sort() {
    use skysort_core::formats::sealed::{seal, unseal};
    let world = World::local();
    world.put(
        "in/a.csv",
        b"id,ts\n2,2026-01-01 10:00:00\n1,2026-01-02 11:00:00\n",
    );
    let line = "sort in out --by id --partition-by ts";
    world.run(line).ok();
    world.edit("out/_job/000001.job.json", |bytes| {
        let mut job: serde_json::Value = unseal(bytes).unwrap();
        let level = job["table"]["partitions"][0].as_object_mut().unwrap();
        level.remove("clock").unwrap();
        *bytes = seal(&job);
    });
    assert!(world.run(line).ok().out.starts_with(b"Already sorted"));
}

#[test]
fn a_clean_up_leaves_other_programs_hidden_files_in_the_folders() {
    let world = World::local();
    world.put("in/a.csv", b"k,p\n2,a\n1,a\n");
    world.run("sort in out --by k --partition-by p").ok();
    let hidden = world.names("out/p=a/part-")[0].replace("/part-", "/.part-");
    let others = ["Ab3xYz", "crc", "swp"].map(|end| format!("{hidden}.{end}"));
    others.iter().for_each(|name| world.put(name, b"mine"));
    world.put(&format!("{hidden}.aB3dE6.skysort"), b"half");
    world.put(&format!("{hidden}.label"), b"late");
    world.run("clean out").ok();
    assert_eq!(world.names("/.part-"), others);
}
