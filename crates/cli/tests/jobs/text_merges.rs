//! An earlier result among the INPUTs is read as its manifest says.

use std::os::unix::fs::symlink;

use crate::text_doubts::{cat, world_with};
use crate::world::World;

/// Sorts `inputs` into `output`, verifies that against them, and returns its text.
fn sort(world: &World, inputs: &str, output: &str, options: &str) -> String {
    world.run(&format!("sort {inputs} {output} {options}")).ok();
    let inputs = inputs.replace(' ', " --input ");
    world.run(&format!("verify {output} --input {inputs}")).ok();
    cat(world, output)
}

#[test]
fn a_tab_in_a_line_is_not_taken_for_a_folders_value() {
    let world = world_with(&[("raw/d=1/a", "x\t1\nx\t2\n"), ("raw/d=2/a", "x\t3\n")]);
    let options = "--format lines --unique";
    sort(&world, "raw/d=1", "one", options);
    assert_eq!(
        sort(&world, "one raw/d=2", "two", options),
        "x\t1\t1\nx\t2\t1\nx\t3\t2\n"
    );
}

#[test]
fn a_folders_value_is_not_taken_for_part_of_the_line() {
    let world = world_with(&[
        ("a/d=1/a", "b\na\n"),
        ("b/d=2/a", "b\nc\n"),
        ("c/r=x/d=3/a", "c\nd\n"),
        ("plain", "a\ne\n"),
    ]);
    let options = "--format lines --unique";
    sort(&world, "a", "one", options);
    sort(&world, "b", "two", options);
    let both = "a\t1\nb\t1\nc\t2\n";
    assert_eq!(sort(&world, "one two", "w=1/both", options), both);
    assert_eq!(sort(&world, "one two", "told", "--by line --unique"), both);
    assert_eq!(
        sort(&world, "one plain", "three", options),
        "a\t1\nb\t1\ne\t\n"
    );
    assert_eq!(
        sort(&world, "w=1/both c", "four", options),
        "a\t1\t1\t\nb\t1\t1\t\nc\t2\t1\t\nd\t3\t\tx\n"
    );
    let bare = format!("{options} --no-folder-columns");
    assert_eq!(sort(&world, "one b", "five", &bare), "a\t1\nb\t1\nc\t\n");
}

#[test]
fn folder_values_stay_in_their_columns_when_the_lake_gains_a_level() {
    for (header, by) in [("", "1"), ("k,v\n", "k")] {
        let [old, new] = ["1,x\n", "2,y\n"].map(|row| format!("{header}{row}"));
        let world = world_with(&[("old/d=5/a", &old), ("new/r=eu/d=6/a", &new)]);
        sort(&world, "old", "one", &format!("--by {by}"));
        for (inputs, output) in [("one new", "two"), ("new one", "three")] {
            let merged = sort(&world, inputs, output, &format!("--by {by}"));
            let header = header.replace('\n', ",d,r\n");
            assert_eq!(merged, header + "1,x,5,\n2,y,6,eu\n");
        }
    }
}

#[test]
fn results_with_other_folder_columns_share_no_column() {
    let world = world_with(&[("a/day=5/a", "1,x\n"), ("b/land=DE/a", "1,x\n")]);
    for (name, options) in [("csv", "--by 1"), ("lines", "--format lines")] {
        sort(&world, "a", &format!("{name}1"), options);
        sort(&world, "b", &format!("{name}2"), options);
        let merge = world.run(&format!("sort {name}1 {name}2 out {options}"));
        merge.fails(1, &["`day`", "`land`"]);
    }
}

#[test]
fn new_files_without_rows_do_not_hide_how_many_fields_they_have() {
    let world = world_with(&[("old/d=5/a", "1|x\n")]);
    sort(&world, "old", "one", "--by 1");
    // The plan samples the result, and the last file of every three.
    for number in 0..9 {
        let text = if number == 0 { "0|y\n" } else { "\n\n\n\n\n" };
        world.put(&format!("new/d=6/{number}"), text.as_bytes());
    }
    assert_eq!(sort(&world, "one new", "two", "--by 1"), "0|y|6\n1|x|5\n");
}

#[test]
fn a_result_keeps_its_quoting_its_separator_and_its_header() {
    for (text, options, value) in [
        ("k,v\n1,\"c:\\\\d\"\n", "--quote backslash", r"c:\\d"),
        ("k,v\n1,\"a\"\n", "--quote none", r#"\"a\""#),
        ("k\tv\n1\t\"a\"\n", "--quote standard", "a"),
        ("k:v\n1:a,b\n", "--separator :", "a,b"),
    ] {
        let world = world_with(&[("in", text)]);
        sort(&world, "in", "one", &format!("--by k {options}"));
        assert_eq!(
            sort(&world, "one", "two", "--by k --to parquet"),
            format!("{{\"k\":1,\"v\":\"{value}\"}}\n")
        );
        let numbered = world.run("sort one three --by 2:text");
        numbered.fails(1, &["no column is named `2`"]);
    }
}

#[test]
fn a_row_of_a_result_is_not_read_with_another_quoting() {
    let world = world_with(&[
        ("quoted", "k,v\n1,\"a\"\n"),
        ("plain", "k,v\n1,a\n"),
        ("new", "k,v\n2,\"b\"\n"),
    ]);
    sort(&world, "quoted", "one", "--by k --quote none");
    let merge = world.run("sort one new out --by k");
    merge.fails(1, &["part-", "--quote none"]);
    sort(&world, "plain", "two", "--by k --quote none");
    assert_eq!(
        sort(&world, "two new", "three", "--by k"),
        "k,v\n1,a\n2,\"b\"\n"
    );
}

#[test]
fn a_folders_value_is_not_respelt_to_join_a_results_integers() {
    let world = world_with(&[("old/n=7/a", "{}")]);
    sort(&world, "old", "one", "--by n");
    for value in ["007", "12E3", "02134"] {
        world.put(&format!("new{value}/n={value}/a"), b"{}");
        let (inputs, output) = (format!("one new{value}"), format!("out{value}"));
        let merged = sort(&world, &inputs, &output, "--by n:text --unique");
        assert_eq!(merged, format!("{{\"n\":\"{value}\"}}\n{{\"n\":7}}\n"));
    }
}

#[test]
fn spaces_around_a_folders_name_are_left_out_as_in_a_header() {
    let world = world_with(&[("in/%20land =US/a", "k,v\n1,a\n")]);
    assert_eq!(sort(&world, "in", "out", "--by k"), "k,v,land\n1,a,US\n");
}

#[test]
fn a_key_that_was_sorted_as_a_number_does_not_become_text() {
    let world = world_with(&[("in", "k\n10\n007\n9\n")]);
    let sorted = sort(&world, "in", "one", "--by k --to parquet");
    let again = world.run("sort one out --by k");
    again.fails(1, &["--by k:number", "--by k:text"]);
    assert_eq!(sort(&world, "one", "two", "--by k:number"), sorted);
}

/// Merges the folders `v=` with these `values` one by one into a result, but for the last. Returns
/// the command that merges that one.
fn merge_all_but_last(world: &World, values: &[&str], options: &str) -> String {
    let mut line = String::new();
    for (week, value) in values.iter().enumerate() {
        world.put(&format!("raw{week}/v={value}/a"), b"{\"k\":1}");
        let mut inputs = format!("raw{week}");
        if week > 0 {
            world.run(&line).ok();
            inputs += &format!(" out{}", week - 1);
        }
        line = format!("sort {inputs} out{week} {options}");
    }
    line
}

#[test]
fn padded_months_join_a_results_integers() {
    let world = World::local();
    let line = merge_all_but_last(&world, &["12", "01", "10", "02", "01"], "--by v --unique");
    world.run(&line).ok();
    let values = [1, 2, 10, 12].map(|v| format!("{{\"k\":1,\"v\":{v}}}\n"));
    assert_eq!(cat(&world, "out4"), values.concat());
}

#[test]
fn an_empty_folder_value_is_not_dropped_for_the_null_partition() {
    let null = "c=__HIVE_DEFAULT_PARTITION__";
    for (row, to) in [("{\"k\":1}", ""), ("k\n1\n", "--to parquet")] {
        let world = world_with(&[("in/c=/a", row), ("in/c=1/a", row)]);
        sort(&world, "in", "alone", &format!("--by c --unique {to}"));
        world.put(&format!("in/{null}/a"), row.as_bytes());
        sort(&world, "in", "all", &format!("--by c {to}"));
        sort(&world, "in", "other", &format!("--by k --unique {to}"));
        let unique = world.run(&format!("sort in out --by c --unique {to}"));
        unique.fails(1, &["`c` is null", "--by c:number"]);
    }
}

#[test]
fn folders_that_are_one_number_stay_strings_beside_numbers() {
    let world = world_with(&[
        ("in/a", "{\"k\":0,\"v\":3.5}"),
        ("in/v=4.1/a", "{\"k\":1}"),
        ("in/v=4.10/a", "{\"k\":2}"),
    ]);
    let sorted = sort(&world, "in", "out", "--by k --to parquet");
    assert!(sorted.contains("4.10"), "{sorted}");
}

#[test]
fn a_results_folder_values_count_when_a_key_is_typed() {
    let world = World::local();
    let line = merge_all_but_last(&world, &["099", "999", "1000"], "--by v");
    let words = ["`1000`", "out of order", "--by v:number"];
    world.run(&line).fails(1, &words);
    world
        .run("sort raw0 raw1 raw2 all --by k --to parquet")
        .ok();
    world.run("sort all again --by v").fails(1, &words);
    let values = ["099", "999", "1000"].map(|v| format!("{{\"k\":1,\"v\":\"{v}\"}}\n"));
    assert_eq!(sort(&world, "all", "out", "--by v:number"), values.concat());
}

#[test]
fn the_header_of_a_new_file_does_not_join_a_result_that_has_none() {
    let world = world_with(&[
        ("old", "bo,1\nann,2\n"),
        ("typed", "name,age\ncy,3\n"),
        ("words/a", "name,town\ncy,x\n"),
        ("words/b", "name,town\ndi,y\n"),
    ]);
    sort(&world, "old", "one", "--by 1");
    for new in ["typed", "words"] {
        let merge = world.run(&format!("sort one {new} out --by 1"));
        merge.fails(1, &["looks like a header", "--no-header"]);
    }
    sort(&world, "one typed", "two", "--by 1 --no-header");
    sort(&world, "two old", "three", "--by 1");
}

#[test]
fn a_folders_column_has_a_number_in_a_result_without_a_header() {
    let world = world_with(&[("in/d=10/a", "1,x\n"), ("in/d=9/a", "2,y\n")]);
    sort(&world, "in", "one", "--by 1");
    for _again in 0..2 {
        assert_eq!(sort(&world, "one", "two", "--by 3"), "2,y,9\n1,x,10\n");
    }
}

/// Makes links to the part of the result `one`, and returns an INPUT for each way to reach it.
fn links_to_part(world: &World) -> [&'static str; 4] {
    let part = world.names("one/part-").remove(0);
    for (link, target) in [
        ("latest".to_owned(), part.clone()),
        ("again".to_owned(), "latest".to_owned()),
        ("renamed/a".to_owned(), format!("../{part}")),
        (part.replace("one/", "same/"), format!("../{part}")),
    ] {
        std::fs::create_dir_all(world.path(&link).parent().unwrap()).unwrap();
        symlink(target, world.path(&link)).unwrap();
    }
    ["latest", "again", "renamed", "same"]
}

#[test]
fn a_link_to_a_part_is_read_as_its_manifest_says() {
    let world = world_with(&[("a/d=1/a", "x\n"), ("b/d=2/a", "y\n")]);
    sort(&world, "a", "one", "--format lines");
    for link in links_to_part(&world) {
        let (inputs, output) = (format!("{link} b"), format!("out-{link}"));
        let merged = sort(&world, &inputs, &output, "--format lines");
        assert_eq!(merged, "x\t1\ny\t2\n");
    }
}

#[test]
fn a_link_to_a_part_keeps_its_result_in_a_stored_list() {
    let world = world_with(&[("a/d=1/a", "1,x\n"), ("b/d=2/a", "2,y\n")]);
    sort(&world, "a", "one", "--by 1");
    for number in 0..1000 {
        world.put(&format!("b/d=2/{number}"), b"");
    }
    let inputs = format!("{} b", links_to_part(&world)[0]);
    assert_eq!(sort(&world, &inputs, "out", "--by 1"), "1,x,1\n2,y,2\n");
}

#[test]
fn a_table_with_no_rows_can_be_sorted_again() {
    for (text, options) in [
        ("id,name\n", ""),
        ("id,name\n", "--to parquet"),
        ("\n", "--format jsonl"),
    ] {
        let world = world_with(&[("in/a", text)]);
        let none = sort(&world, "in", "one", &format!("--by id {options}"));
        assert_eq!(sort(&world, "one", "two", "--by name"), none);
        assert_eq!(sort(&world, "two one", "three", "--by id --unique"), none);
        sort(&world, "three", "four", "--by id --to parquet");
        assert_eq!(world.manifest("four").records, 0);
    }
}

#[test]
fn a_week_whose_key_is_all_null_joins_one_that_has_text() {
    for (name, text) in [
        ("a/a", "id,c\n1,\n"),
        ("a/c=__HIVE_DEFAULT_PARTITION__/a", "id\n1\n"),
    ] {
        let world = world_with(&[(name, text), ("b/a", "id,c\n2,x\n")]);
        let nulls = sort(&world, "a", "one", "--by c --to parquet");
        let words = sort(&world, "b", "two", "--by c --to parquet");
        assert_eq!(sort(&world, "one two", "both", "--by c"), words + &nulls);
    }
}

#[test]
fn a_result_with_no_rows_lists_the_types_of_parquet() {
    let world = world_with(&[("in/a", "id,name\n")]);
    sort(&world, "in", "one", "--by id");
    sort(&world, "one", "two", "--by id --to parquet --type id=int64");
    let schema = world.manifest("two").schema;
    let types = Vec::from_iter(schema.iter().map(|it| &it.column_type));
    assert_eq!(types, ["Int64", "Utf8"]);
}

#[test]
fn parquet_with_no_rows_keeps_its_columns_when_it_is_sorted_again() {
    let world = world_with(&[("in/a", "id,name\n")]);
    sort(&world, "in", "one", "--by id --to parquet --type id=int64");
    sort(&world, "one", "two", "--by id");
    sort(&world, "one", "two", "--by id");
    sort(&world, "two", "three", "--by name");
    let schema = world.manifest("one").schema;
    assert_eq!(schema.len(), 2);
    assert_eq!(world.manifest("two").schema, schema);
    assert_eq!(world.manifest("three").schema, schema);
}

#[test]
fn results_whose_types_differ_are_refused_with_a_type_that_merges_them() {
    for (one, two, by, given) in [
        ("007", "5", "c:number", "int64"),
        ("yes", "true", "id", "boolean"),
        ("1767225600.123456789", "5.5", "c", "double"),
        ("true", "5", "id", "text"),
    ] {
        let [one, two] = [one, two].map(|value| format!("id,c\n1,{value}\n"));
        let world = world_with(&[("a", &one), ("b", &two)]);
        let convert = format!("--by {by} --to parquet");
        let printed = sort(&world, "a", "one", &convert);
        sort(&world, "b", "two", &convert);
        let option = format!("--type 'c={given}'");
        let merge = world.run(&format!("sort one two refused --by {by}"));
        merge.fails(1, &["`c`", "one/part-", "two/part-", &option]);
        assert!(world.names("refused/_manifest").is_empty());

        // The first week's text is gone, so its result is printed.
        world.put("printed", printed.as_bytes());
        let told = format!("{convert} --type c={given}");
        sort(&world, "printed", "three", &told);
        sort(&world, "b", "four", &told);
        let both = sort(&world, "three four", "both", &format!("--by {by}"));
        assert_eq!(both.lines().count(), 2);
    }
}

#[test]
fn a_result_beside_one_of_instants_is_refused_with_a_sort_that_joins_them() {
    for one in ["2026-01-05T09:30:00", "2026-01-05"] {
        let one = format!("id,c\n1,{one}\n");
        let world = world_with(&[("a", &one), ("b", "id,c\n2,2026-01-05T09:30:00Z\n")]);
        sort(&world, "a", "one", "--by id --to parquet");
        sort(&world, "b", "two", "--by id --to parquet");
        let merge = world.run("sort one two refused --by id");
        merge.fails(1, &["in one job with --type 'c=timestamp'"]);
        let options = "--by id --to parquet --type c=timestamp";
        assert_eq!(sort(&world, "a b", "both", options).lines().count(), 2);
    }
}
