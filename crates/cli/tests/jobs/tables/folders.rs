//! The values of folders such as `dt=2026-12-21/` become columns.

use std::sync::Arc;

use arrow_array::{ArrayRef, Int64Array, StringArray};

use super::files;
use super::sorting::SMALL_CELLS;
use crate::world::World;

fn put(world: &World, files: &[(&str, &str)]) {
    for (path, text) in files {
        world.put(path, text.as_bytes());
    }
}

/// Sorts `inputs` into `output`, verifies that against them, and returns its text.
fn sort(world: &World, inputs: &[&str], output: &str, options: &str) -> String {
    let inputs: Vec<String> = inputs.iter().map(|input| format!("@{input}/")).collect();
    world
        .run(&format!("sort {} @{output}/ {options}", inputs.join(" ")))
        .ok();
    world
        .run(&format!(
            "verify @{output}/ --input {}",
            inputs.join(" --input ")
        ))
        .ok();
    String::from_utf8(world.run(&format!("cat @{output}/")).ok().out).unwrap()
}

fn types(world: &World, output: &str) -> Vec<String> {
    let columns = world.manifest(output).schema.into_iter();
    columns
        .map(|column| format!("{} {}", column.name, column.column_type))
        .collect()
}

fn ids(values: &[i64]) -> (&'static str, ArrayRef) {
    ("id", Arc::new(Int64Array::from(values.to_vec())))
}

#[test]
fn csv_gains_them_as_its_last_fields_and_they_can_be_keys() {
    for world in World::all() {
        put(
            &world,
            &[
                ("in/dt=2026-12-21/hour=10/a.csv", "id,x\n2,a\n1,b\n"),
                ("in/dt=2026-12-21/hour=9/a.csv", "id,x\n1,c\n"),
                (
                    "in/dt=2026-12-22/hour=__HIVE_DEFAULT_PARTITION__/a.csv",
                    "id,x\n1,d\n",
                ),
                ("in/loose.csv", "id,x\n0,e\n"),
            ],
        );
        assert_eq!(
            sort(&world, &["in"], "out", "--by hour,id,DT"),
            "id,x,dt,hour\n1,c,2026-12-21,9\n1,b,2026-12-21,10\n2,a,2026-12-21,10\n0,e,,\n\
             1,d,2026-12-22,\n"
        );
        assert_eq!(
            sort(&world, &["in"], "bare", "--by id --no-folder-columns"),
            "id,x\n0,e\n1,b\n1,c\n1,d\n2,a\n"
        );
        sort(&world, &["in"], "typed", "--by dt:desc --to parquet");
        assert_eq!(
            types(&world, "typed"),
            ["id Int64", "x Utf8", "dt Date32", "hour Int64"]
        );
    }
}

#[test]
fn last_weeks_text_merges_with_this_weeks_folders() {
    for (extension, keys, [one, two], expected) in [
        (
            "csv",
            "--by id,m",
            ["id;x\n2;a\n", "id;x\n1;b\n"],
            "id;x;m\n1;b;10\n2;a;09\n",
        ),
        (
            "tsv",
            "--by m,id",
            ["id\tx\n2\ta\n", "id\tx\n1\tb\n"],
            "id\tx\tm\n2\ta\t09\n1\tb\t10\n",
        ),
        ("csv", "--by 1,m", ["2,a\n", "1,b\n"], "1,b,10\n2,a,09\n"),
        (
            "txt",
            "--format lines",
            ["b\tx\n", "a\n"],
            "a\t10\nb\tx\t09\n",
        ),
        (
            "txt",
            "--by m:desc,line:number --format lines",
            ["1\n", "2\n"],
            "2\t10\n1\t09\n",
        ),
        // The month stays a string, as it was last week.
        (
            "jsonl",
            "--by id,m",
            [r#"{"id":2}"#, r#"{"id":1}"#],
            "{\"id\":1,\"m\":\"10\"}\n{\"id\":2,\"m\":\"09\"}\n",
        ),
    ] {
        let world = World::local();
        world.put(&format!("old/m=09/a.{extension}"), one.as_bytes());
        world.put(&format!("new/m=10/a.{extension}"), two.as_bytes());
        sort(&world, &["old"], "week1", keys);
        assert_eq!(sort(&world, &["week1", "new"], "week2", keys), expected);
        assert_eq!(sort(&world, &["new", "week1"], "again", keys), expected);
    }
}

#[test]
fn parquet_gains_them_and_merges_with_last_weeks_result() {
    let world = World::local();
    world.put(
        "old/dt=2026-09-30/m=09/a.parquet",
        &files::parquet(vec![ids(&[3, 1])], 1),
    );
    world.put(
        "new/dt=2026-10-01/m=10/a.parquet",
        &files::parquet(vec![ids(&[2])], 1),
    );
    sort(&world, &["old"], "week1", "--by id");
    assert_eq!(
        sort(&world, &["week1", "new"], "week2", "--by dt:desc,id"),
        "{\"id\":2,\"dt\":\"2026-10-01\",\"m\":\"10\"}\n\
         {\"id\":1,\"dt\":\"2026-09-30\",\"m\":\"09\"}\n\
         {\"id\":3,\"dt\":\"2026-09-30\",\"m\":\"09\"}\n"
    );
    assert_eq!(types(&world, "week2"), ["id Int64", "dt Date32", "m Utf8"]);
    assert_eq!(
        sort(&world, &["new"], "bare", "--by id --no-folder-columns"),
        "{\"id\":2}\n"
    );
}

#[test]
fn january_joins_the_integers_of_decembers_result() {
    let world = World::local();
    for (week, month, id) in [("old", "12", 1), ("new", "01", 2)] {
        let parquet = files::parquet(vec![ids(&[id])], 1);
        world.put(&format!("{week}.parquet/m={month}/a"), &parquet);
        world.put(
            &format!("{week}.json/m={month}/a"),
            format!(r#"{{"id":{id}}}"#).as_bytes(),
        );
    }
    for format in ["parquet", "json"] {
        let [old, new, first] = ["old", "new", "first"].map(|name| format!("{name}.{format}"));
        sort(&world, &[&old], &first, "--by id");
        assert_eq!(
            sort(
                &world,
                &[&first, &new],
                &format!("second.{format}"),
                "--by m"
            ),
            "{\"id\":2,\"m\":1}\n{\"id\":1,\"m\":12}\n"
        );
    }
}

#[test]
fn they_can_be_given_a_type_even_beside_parquet() {
    let world = World::local();
    world.put("parquet/m=01/a", &files::parquet(vec![ids(&[1])], 1));
    put(
        &world,
        &[("csv/m=01/a", "id\n1\n"), ("json/m=01/a", r#"{"id":1}"#)],
    );
    for input in ["parquet", "csv", "json"] {
        let options = "--by m --to parquet --type m=int64";
        let sorted = sort(&world, &[input], &format!("{input}.out"), options);
        assert_eq!(sorted, "{\"id\":1,\"m\":1}\n");
    }
    let line = "sort parquet out --by id --to parquet --type";
    world
        .run(&format!("{line} m=date"))
        .fails(1, &["the folder m=01"]);
    let sorted = sort(
        &world,
        &["parquet"],
        "texts",
        "--by id --to parquet --type id=text",
    );
    assert_eq!(sorted, "{\"id\":\"1\",\"m\":\"01\"}\n");
}

#[test]
fn a_files_own_column_wins() {
    let world = World::local();
    put(
        &world,
        &[
            ("csv/k=1/a.csv", "K,id\n7,1\n"),
            (
                "json/k=1/a.jsonl",
                "{\"id\":1,\"k\":7}\n{ }\n{\"id\":2,\"in\":{\"k\":8} }\n",
            ),
        ],
    );
    let own: ArrayRef = Arc::new(StringArray::from(vec!["own"]));
    world.put(
        "parquet/k=1/a.parquet",
        &files::parquet(vec![("K", own), ids(&[1])], 1),
    );
    assert_eq!(sort(&world, &["csv"], "a", "--by k"), "K,id\n7,1\n");
    assert_eq!(
        sort(&world, &["json"], "b", "--by k,id"),
        "{\"id\":2,\"in\":{\"k\":8},\"k\":1 }\n{\"k\":1 }\n{\"id\":1,\"k\":7}\n"
    );
    assert_eq!(
        sort(&world, &["parquet"], "c", "--by k"),
        "{\"K\":\"own\",\"id\":1}\n"
    );
}

#[test]
fn values_are_unescaped_and_then_written_as_their_format_needs() {
    let world = World::local();
    for folder in ["k=a%2Cb%22%0A", "k=", "k=__HIVE_DEFAULT_PARTITION__"] {
        world.put(&format!("csv/{folder}/a.csv"), b"id,x\n1,y\n");
        world.put(&format!("json/{folder}/a.jsonl"), br#"{"id":1,"x":"y"}"#);
        world.put(&format!("lines/{folder}/a.txt"), b"y\n");
    }
    assert_eq!(
        sort(&world, &["csv"], "a", "--by id"),
        "id,x,k\n1,y,\"\"\n1,y,\n1,y,\"a,b\"\"\n\"\n"
    );
    let object = |value| format!("{{\"id\":1,\"x\":\"y\",\"k\":{value}}}\n");
    let expected = [r#""""#, "null", r#""a,b\"\n""#].map(object).concat();
    assert_eq!(sort(&world, &["json"], "b", "--by id"), expected);
    assert_eq!(
        sort(&world, &["csv"], "c", "--by id --to parquet"),
        expected
    );
    assert_eq!(
        sort(&world, &["json"], "d", "--by id --to parquet"),
        expected
    );
    world
        .run("sort lines e --format lines")
        .fails(1, &["a.txt", "--no-folder-columns"]);
}

#[test]
fn lines_get_columns_of_their_own_in_parquet() {
    let world = World::local();
    put(&world, &[("in/n=10/a", "a\tb\n"), ("in/n=9/a", "c\n\n")]);
    assert_eq!(
        sort(
            &world,
            &["in"],
            "out",
            "--format lines --by n,line --to parquet"
        ),
        "{\"line\":\"\",\"n\":9}\n{\"line\":\"c\",\"n\":9}\n{\"line\":\"a\\tb\",\"n\":10}\n"
    );
}

#[test]
fn only_folders_below_the_one_that_the_inputs_share_count() {
    let world = World::local();
    put(
        &world,
        &[
            ("env=x/d=1/a.csv", "id,x\n2,a\n"),
            ("env=x/d=2/a.csv", "id,x\n1,b\n"),
        ],
    );
    assert_eq!(
        sort(&world, &["env=x/d=1"], "d=3/one", "--by id"),
        "id,x\n2,a\n"
    );
    let both = sort(&world, &["env=x/d=1", "env=x/d=2"], "d=3/both", "--by id");
    assert_eq!(both, "id,x,d\n1,b,2\n2,a,1\n");
}

#[test]
fn files_that_workers_divide_get_them_too() {
    let world = World::local();
    let rows = |from: usize, tail: &str| -> String {
        let ids = (from..200_000).step_by(2);
        ids.map(|id| format!("{id},\"two\nlines\"{tail}\n"))
            .collect()
    };
    world.put("in/d=1/a.csv", format!("id,x\n{}", rows(0, "")).as_bytes());
    world.put(
        "in/older.csv",
        format!("id,x,d\n{}", rows(1, ",0")).as_bytes(),
    );
    let row = |id| format!("{id},\"two\nlines\",{}\n", 1 - id % 2);
    let expected = format!("id,x,d\n{}", (0..200_000).map(row).collect::<String>());
    assert!(sort(&world, &["in"], "out", &format!("--by id {SMALL_CELLS}")) == expected);
}

#[test]
fn faults_are_still_found_on_their_lines() {
    for (text, keys, words) in [
        ("id,x\n1,a\n2,b,c\n", "id", ["line 3", "has 3 fields"]),
        ("id,x\n1,a\nid,x\n", "id", ["line 3", "header is repeated"]),
        ("id,x\n1,a\nz,b\n", "id:number", ["line 3", "`z`"]),
        ("no,y\n1,a\n", "id", ["line 1", "header differs"]),
    ] {
        let world = World::local();
        put(
            &world,
            &[("in/d=1/a.csv", "id,x\n1,a\n"), ("in/d=2/a.csv", text)],
        );
        world
            .run(&format!("sort in out --by d,{keys}"))
            .fails(1, &words);
    }
}

#[test]
fn the_command_that_resumes_a_job_leaves_them_out_too() {
    let mut world = World::cloud("");
    put(&world, &[("in/d=1/a.csv", "id,x\n1,a\n")]);
    let options = "--by id --no-folder-columns --to parquet --type id=text";
    world.run_until_upload(&format!("sort @in/ @out/ {options}"), "/runs-");
    let status = String::from_utf8(world.run("status @out/").ok().out).unwrap();
    assert!(
        status.contains("--no-folder-columns") && status.contains("id=text"),
        "{status}"
    );
}

#[test]
fn verify_finds_a_file_that_has_moved_to_another_folder() {
    let world = World::local();
    put(
        &world,
        &[
            ("in/d=1/a.csv", "id,x\n1,a\n"),
            ("moved/d=2/a.csv", "id,x\n1,a\n"),
        ],
    );
    sort(&world, &["in"], "out", "--by id");
    world
        .run("verify out --input moved")
        .fails(1, &["the input has"]);
}

#[test]
fn the_type_that_other_files_have_makes_no_two_folders_equal() {
    let world = World::local();
    let row = "{\"n\":1}\n";
    put(
        &world,
        &[
            ("old/a", "{\"n\":0,\"z\":5}\n"),
            ("new/z=007/a", row),
            ("new/z=7/a", row),
        ],
    );
    let guess = world.run("sort old new out --by z --unique");
    guess.fails(1, &["`007`", "--by z:text"]);
    assert_eq!(
        sort(&world, &["old", "new"], "out", "--by z:text --unique"),
        "{\"n\":1,\"z\":\"007\"}\n{\"n\":0,\"z\":5}\n{\"n\":1,\"z\":\"7\"}\n"
    );
}

#[test]
fn the_folder_null_is_a_null_among_numbers_and_a_word_among_text() {
    let world = World::local();
    for (id, shop) in [(1, "10"), (2, "NULL"), (3, "9")] {
        world.put(
            &format!("csv/shop={shop}/a.csv"),
            format!("id\n{id}\n").as_bytes(),
        );
        world.put(
            &format!("json/shop={shop}/a.jsonl"),
            format!("{{\"id\":{id}}}\n").as_bytes(),
        );
    }
    put(&world, &[("late/shop=null/a.jsonl", "{\"id\":4}\n")]);
    put(
        &world,
        &[
            ("words/shop=NULL/a.csv", "id\n1\n"),
            ("words/shop=Oslo/a.csv", "id\n2\n"),
        ],
    );
    assert_eq!(
        sort(&world, &["csv"], "a", "--by shop"),
        "id,shop\n3,9\n1,10\n2,\n"
    );
    let rows = "{\"id\":3,\"shop\":9}\n{\"id\":1,\"shop\":10}\n{\"id\":2,\"shop\":null}\n";
    assert_eq!(sort(&world, &["json"], "b", "--by shop"), rows);
    let merged = sort(&world, &["b", "late"], "c", "--by shop");
    assert_eq!(merged, format!("{rows}{{\"id\":4,\"shop\":null}}\n"));
    sort(&world, &["csv"], "d", "--by id --to parquet");
    assert_eq!(types(&world, "d"), ["id Int64", "shop Int64"]);
    let told = sort(
        &world,
        &["csv"],
        "e",
        "--by id --to parquet --type shop=text",
    );
    assert!(told.contains(r#""shop":"NULL""#), "{told}");
    assert_eq!(
        sort(&world, &["words"], "f", "--by id"),
        "id,shop\n1,NULL\n2,Oslo\n"
    );
}
