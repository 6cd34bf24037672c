//! Text that is still read in one of two ways in silence. Each test passes once it is read rightly
//! or refused, and must then lose its `should_panic`.

use crate::text_doubts::{cat, world_with};

/// Whether sorting `text` is refused or gives `expected`.
fn is_right(text: &str, options: &str, expected: &str) -> bool {
    let world = world_with(&[("in", text)]);
    world.run(&format!("sort in out {options}"));
    world.names("_manifest").is_empty() || cat(&world, "out") == expected
}

#[test]
#[should_panic(expected = "known issue")]
fn a_header_of_only_text_is_no_row_if_keys_are_numbers() {
    let text = "name,town\nann,Oslo\n";
    assert!(is_right(text, "--by 1", text), "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn backslashes_that_spark_doubled_in_csv_are_single() {
    let (text, expected) = ("k,v\n1,\"c:\\\\d\"\n", "{\"k\":1,\"v\":\"c:\\\\d\"}\n");
    assert!(
        is_right(text, "--by k --to parquet", expected),
        "known issue"
    );
}

#[test]
#[should_panic(expected = "known issue")]
fn an_escaped_line_break_in_one_column_stays_in_its_row() {
    let expected = "b\nc\\\na\n";
    assert!(is_right("c\\\na\nb\n", "--by 1", expected), "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn two_quotes_that_a_database_wrote_between_tabs_are_a_value() {
    let text = "k\tq\n1\t\"\"\n2\tx\n";
    assert!(is_right(text, "--by q", text), "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn a_value_in_quotes_beside_two_quotes_is_ordered_with_them() {
    // A database wrote these. With its quotes, the last key comes first.
    let (top, rows) = ("k\tq\n", ["Adams\t\"\"\n", "\"Smith, J\"\tx\n"]);
    let expected = [top, rows[1], rows[0]].concat();
    let text = [top, rows[0], rows[1]].concat();
    assert!(is_right(&text, "--by k", &expected), "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn a_folder_does_not_join_another_spelling_in_a_result_of_0_3_0() {
    let world = world_with(&[("new/a.csv", "id,name\n3,three\n")]);
    // Its folders were `dt=1` and `dt=2`.
    world.put_fixture("0.3.0/folders", "old");
    world.run("sort old a --by id --to parquet").ok();
    world.run("sort new b/dt=01 --by id --to parquet").ok();
    world.run("sort a b out --by dt --unique");
    let is_refused = world.names("out/_manifest").is_empty();
    let is_right = is_refused || world.manifest("out").records == 3;
    assert!(is_right, "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn numbers_with_a_unit_are_in_order() {
    let text = "k,v\n9 kg,a\n10 kg,b\n";
    assert!(is_right(text, "--by k", text), "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn a_tiny_arrow_file_is_not_sorted_as_lines() {
    let world = world_with(&[("in/a.arrow", "ARROW1\0\0\x10\0\0\0\n\0\x0c\0ARROW1")]);
    world.run("sort in out --format lines");
    assert!(world.names("out/_manifest").is_empty(), "known issue");
}
