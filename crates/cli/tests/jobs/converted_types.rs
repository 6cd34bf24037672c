//! What a conversion stores, and how a later sort orders it.

use crate::text_doubts::{cat, unsampled, world_with};
use crate::world::World;

fn csv(values: &[&str]) -> String {
    let rows = (1..).zip(values).map(|(id, x)| format!("{id},{x}\n"));
    format!("id,x\n{}", String::from_iter(rows))
}

fn json(values: &[&str]) -> String {
    let row = |(id, x)| format!("{{\"id\":{id},\"x\":{x}}}\n");
    (1..).zip(values).map(row).collect()
}

/// A world in which `one` is `text` as Parquet, sorted by its ids.
fn converted(text: &str) -> World {
    let world = world_with(&[("in", text)]);
    world.run("sort in one --by id --to parquet").ok();
    world.run("verify one --input in").ok();
    world
}

fn type_of_x(world: &World, output: &str) -> String {
    let mut schema = world.manifest(output).schema.into_iter();
    schema.find(|it| it.name == "x").unwrap().column_type
}

fn ids(world: &World, options: &str) -> Vec<u64> {
    let id = |line| serde_json::from_str::<serde_json::Value>(line).unwrap()["id"].as_u64();
    let rows = cat(world, options);
    rows.lines().map(|line| id(line).unwrap()).collect()
}

#[test]
fn numbers_and_times_that_were_kept_as_text_are_not_sorted_as_text_unasked() {
    let times = [
        "2026-01-05T10:00:00",
        "2026-01-05T11:00:00+05:00",
        "2026-01-05T07:00:00Z",
    ];
    for (text, key_type) in [
        (json(&["1.0e999", "9.5", "100.25"]), "number"),
        (csv(&["10.9", "9", "10.10"]), "number"),
        (csv(&["100", "007", "12"]), "number"),
        (csv(&["+100", "+9", "+12"]), "number"),
        (csv(&["+100000000", "-90000000", "+12000000"]), "number"),
        (csv(&["+1000000000", "+90000000", "+100000000"]), "number"),
        (csv(&times), "timestamp"),
    ] {
        let world = converted(&text);
        let by = format!("--by x:{key_type}");
        let sort = world.run("sort one two --by x");
        sort.fails(1, &["out of order", &by, "--by x:text"]);
        world.run(&format!("sort one two {by} --restart")).ok();
        assert_eq!(ids(&world, "two"), [2, 3, 1], "{text}");
        world.run("sort one words --by x:text").ok();
    }
    let world = converted(&csv(&["10", "9", "n/a"]));
    world
        .run("sort one two --by x")
        .fails(1, &["`10`", "`9`", "--by x:text"]);
}

#[test]
fn converted_amounts_and_local_dates_are_refused_as_in_their_text() {
    for values in [
        ["9.5", "\"1,234.5\""],
        ["$10", "$9"],
        ["05/01/2026", "31/12/2025"],
    ] {
        let world = converted(&csv(&values));
        for input in ["in", "one"] {
            let sort = world.run(&format!("sort {input} two --by x"));
            sort.fails(1, &["looks like a", "--by x:text"]);
        }
        world.run("sort one two --by x:text").ok();
    }
}

#[test]
fn converted_words_and_codes_sort_as_text_with_no_option() {
    for text in [
        csv(&["99950", "00501", "10001"]),
        csv(&["+4420", "+3310", "+3399"]),
        csv(&["99950", "00501", "10001-1234"]),
        csv(&["99950", "10001", "10001-1234"]),
        csv(&["9.0.0.1", "10.0.0.1", "192.168.0.1"]),
        csv(&["A12", "007", "9B7"]),
        csv(&["NULL", "00501", "10001"]),
        csv(&["5:45", "2:30", "3:05"]),
        csv(&["23:00:00", "09:30:00", "09:30:00.5"]),
        csv(&["Zoo Lane", "1.5", "12 High Street"]),
        json(&["\"99\"", "\"10\"", "\"11\""]),
    ] {
        let world = converted(&text);
        world.run("sort one two --by x").ok();
        assert_eq!(ids(&world, "two"), [2, 3, 1], "{text}");
    }
    let world = converted(&csv(&["n/a", "10", "9", "A12", "B7", "C1"]));
    world.run("sort one two --by x").ok();
    assert_eq!(ids(&world, "two"), [2, 3, 4, 5, 6, 1]);
    let world = world_with(&[("in", &csv(&["9.0", "10", "5"]))]);
    world.run("sort in one --by x:text --to parquet").ok();
    world.run("sort one two --by x").ok();
    assert_eq!(ids(&world, "two"), [2, 3, 1]);
}

/// Asserts that a sort of `text` by `x`, once converted, names `odd` and goes on only when told how.
fn refused_for_widths(text: &str, odd: &str) -> World {
    let world = converted(text);
    let sort = world.run("sort one two --by x");
    sort.fails(1, &[odd, "--by x:text", "--restart"]);
    assert!(world.names("two/_manifest").is_empty());
    world.run("sort one two --by x:text").ok();
    world.run("verify two --input one").ok();
    world
}

#[test]
fn converted_ids_that_outgrew_their_padding_are_not_sorted_as_text_unasked() {
    let world = refused_for_widths(&csv(&["1000", "001", "999"]), "`001`");
    let guess = world.run("sort one guess --by x");
    guess.fails(1, &["--by x:number"]);
    world.run("sort one last --by x:number").ok();
    assert_eq!(ids(&world, "last"), [2, 3, 1]);
    let world = refused_for_widths(&csv(&["+100", "+999", "+1000"]), "`+1000`");
    let guess = world.run("sort one guess --by x");
    guess.fails(1, &["--by x:number"]);
}

#[test]
fn converted_numbers_beside_words_or_in_json_strings_are_not_sorted_as_text_unasked() {
    refused_for_widths(&csv(&["Other", "$5", "10%"]), "`10%`");
    refused_for_widths(&csv(&["A12", "007", "9"]), "`9`");
    refused_for_widths(&json(&["\"9\"", "\"10\""]), "--by x:number");
}

#[test]
fn converted_hours_of_two_widths_are_not_sorted_as_text_unasked() {
    refused_for_widths(&csv(&["0:00", "10:00", "9:00"]), "`10:00`");
    refused_for_widths(&json(&["\"11:00\"", "null", "\"9:00\""]), "`9:00`");
}

#[test]
fn converted_numbers_after_a_word_for_a_null_are_not_sorted_as_text_unasked() {
    refused_for_widths(&csv(&["n/a", "9", "10"]), "`10`");
    refused_for_widths(&csv(&["null", "10.5", "", "9.25"]), "`9.25`");
    refused_for_widths(&csv(&["n/a", "-5", "-3"]), "`-5`");
}

#[test]
fn converted_numbers_that_were_given_the_type_text_sort_as_text() {
    let world = world_with(&[("in", &csv(&["999", "001", "1000"]))]);
    let convert = "sort in one --by id --to parquet --type x=text";
    world.run(convert).ok();
    world.run("sort one two --by x").ok();
    assert_eq!(ids(&world, "two"), [2, 3, 1]);
}

#[test]
fn converted_phone_numbers_of_several_widths_sort_as_text_when_asked() {
    let world = converted(&csv(&["+4930123456", "+15551234567", "+442012345678"]));
    world.run("sort one two --by x").fails(1, &["--by x:text"]);
    world.run("sort one two --by x:text").ok();
    assert_eq!(ids(&world, "two"), [2, 3, 1]);
}

#[test]
fn a_negative_nan_and_a_fraction_alone_are_doubles() {
    for values in [["-nan", "9.0", "10.0"], [".5000", "-.0353", ".0000"]] {
        let world = converted(&csv(&values));
        assert_eq!(type_of_x(&world, "one"), "Float64");
        world.run("sort one two --by x").ok();
        world.run("sort in key --by x --to parquet").ok();
        world.run("verify key --input in").ok();
        assert_eq!(type_of_x(&world, "key"), "Float64");
        assert_eq!([ids(&world, "two"), ids(&world, "key")], [[2, 3, 1]; 2]);
    }
    for values in [[".5", "."], [".5", ".x"], [".5", ".50"], [".5", "-"]] {
        assert_eq!(type_of_x(&converted(&csv(&values)), "one"), "Utf8");
    }
}

#[test]
fn a_week_of_fractions_as_strings_merges_with_doubles_as_the_error_says() {
    for values in [[".5", ".25"], ["-nan", "1.5"]] {
        for by in ["id", "x:number"] {
            let world = world_with(&[("in", &csv(&values))]);
            let convert = |output: &str, options: &str| {
                let sort = format!("sort in {output} --by {by} --to parquet {options}");
                world.run(&sort).ok();
            };
            convert("strings", "--type x=text");
            convert("doubles", "");
            let merge = world.run(&format!("sort strings doubles both --by {by}"));
            merge.fails(1, &["--type 'x=double'"]);
            let merge = world.run(&format!(
                "sort strings doubles both --by {by} --to parquet --type x=double"
            ));
            merge.ok();
            assert_eq!(type_of_x(&world, "both"), "Float64");
            assert_eq!(ids(&world, "both").len(), 4);
        }
    }
}

#[test]
fn a_key_of_json_booleans_is_converted_in_order_with_nulls_last() {
    let world = world_with(&[
        ("in/a", &json(&["true", "null", "false"])),
        ("in/b", "{\"id\":4}"),
    ]);
    for (output, by, order, stored) in [
        ("up", "x,id", [3, 1, 2, 4], "Boolean"),
        ("down", "x:desc,id", [1, 3, 2, 4], "Boolean"),
        ("told", "x:text,id", [3, 1, 2, 4], "Utf8"),
    ] {
        let sort = format!("sort in {output} --by {by} --to parquet");
        world.run(&sort).ok();
        world.run(&sort).ok();
        world.run(&format!("verify {output} --input in")).ok();
        assert_eq!(type_of_x(&world, output), stored);
        assert_eq!(ids(&world, output), order);
        assert_eq!(ids(&world, &format!("{output} --key true")), [1]);
    }
    world.run("sort up down both --by x,id").ok();
    assert_eq!(ids(&world, "both"), [3, 3, 1, 1, 2, 2, 4, 4]);
}

#[test]
fn weeks_with_a_key_of_json_booleans_merge() {
    let world = world_with(&[
        ("in/a", &json(&["true", "false"])),
        ("in/b", &json(&["null"])),
        ("in/c", &json(&["true", "\"maybe\""])),
    ]);
    let convert = |week: &str, output: &str, options: &str| {
        let sort = format!("sort in/{week} {week}-{output} --to parquet {options}");
        world.run(&sort).ok();
    };
    for week in ["a", "b"] {
        convert(week, "guessed", "--by x,id");
    }
    let mixed = world.run("sort in/c c-guessed --to parquet --by x,id");
    mixed.fails(1, &["x:text"]);
    for week in ["a", "c"] {
        convert(week, "text", "--by x:text,id");
    }
    world
        .run("sort a-guessed b-guessed booleans --by x,id")
        .ok();
    assert_eq!(type_of_x(&world, "booleans"), "Boolean");
    assert_eq!(ids(&world, "booleans"), [2, 1, 1]);
    world
        .run("sort a-text b-guessed c-text words --by x,id")
        .ok();
    assert_eq!(ids(&world, "words"), [2, 2, 1, 1, 1]);
}

#[test]
fn a_key_of_json_booleans_and_a_late_other_value_is_stored_as_strings_when_asked() {
    for late in ["\"true\"", "7"] {
        let world = unsampled("a", json(&[late]).as_bytes(), &json(&["true", "false"]));
        let sort = world.run("sort in out --by x --to parquet");
        sort.fails(1, &[late, "not true or false", "--by x:text"]);
        world.run("sort in told --by x:text --to parquet").ok();
        world.run("verify told --input in").ok();
        assert_eq!(type_of_x(&world, "told"), "Utf8");
    }
}

#[test]
fn weeks_of_decimals_merge_with_those_of_other_numbers_as_the_error_says() {
    for (other, given) in [
        ("1", "decimal(38,9)"),
        ("1.00000000000000001", "decimal(38,18)"),
        ("0.5", "double"),
    ] {
        let world = world_with(&[
            ("a", &csv(&["1767225600.123456789"])),
            ("b", &csv(&[other])),
        ]);
        for week in ["a", "b"] {
            let sort = format!("sort {week} --by x --to parquet");
            world.run(&format!("{sort} {week}-guessed")).ok();
            world
                .run(&format!("{sort} {week}-told --type x={given}"))
                .ok();
        }
        let merge = world.run("sort a-guessed b-guessed widened --by x");
        world.run("sort a-told b-told both --by x").ok();
        if given == "double" {
            merge.fails(1, &["--type 'x=double'"]);
        } else {
            merge.ok();
            assert_eq!(
                world.manifest("widened").checksum,
                world.manifest("both").checksum
            );
        }
    }
}

fn assert_needs_a_type(world: &World, input: &str) {
    let sort = world.run(&format!("sort {input} last --by x"));
    sort.fails(1, &["out of order", "--by x:text"]);
}

#[test]
fn numbers_in_a_result_of_a_converted_result_are_not_sorted_as_text_unasked() {
    let world = converted(&csv(&["10.9", "9", "10.10"]));
    world.run("sort one two --by id:desc").ok();
    assert_needs_a_type(&world, "two");
}

#[test]
fn numbers_whose_widths_differ_only_between_row_groups_are_not_sorted_as_text_unasked() {
    let world = world_with(&[
        ("in/a", "id,x\n1,n/a\n2,9\n"),
        ("in/b", "id,x\n4,n/a\n3,10\n"),
    ]);
    world.run("sort in/a a --by id --to parquet").ok();
    world.run("sort in/b b --by id --to parquet").ok();
    assert_needs_a_type(&world, "a b");
}

#[test]
fn converted_prices_after_a_word_for_a_null_are_not_sorted_as_text_unasked() {
    assert_needs_a_type(&converted(&csv(&["n/a", "$9", "$10"])), "one");
}

#[test]
fn a_double_that_pandas_wrote_with_noise_is_stored_as_a_double() {
    let world = converted(&json(&["1234567.8899999999", "9.5"]));
    assert_eq!(type_of_x(&world, "one"), "Float64");
}

#[test]
fn a_key_of_json_merges_a_number_with_its_string_only_as_text() {
    for value in ["1", "true"] {
        let rows = json(&[value, "\"word\"", &format!("\"{value}\"")]);
        let nested = rows.replace("\"x\":", "\"o\":{\"x\":").replace('}', "}}");
        for (rows, key) in [(rows, "x"), (nested, "o.x")] {
            let world = world_with(&[("in", &rows)]);
            let refused = world.run(&format!("sort in no --by id,{key} --to parquet"));
            refused.fails(1, &["among strings", &format!("{key}:text")]);
            world
                .run(&format!("sort in out --by id,{key}:text --to parquet"))
                .ok();
            world.run("sort in apart --by id --to parquet").ok();
        }
    }
}
