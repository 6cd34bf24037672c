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
fn a_header_whose_words_are_like_its_values_is_no_row() {
    let text = "Obst,Farbe\nApfel,Rot\n";
    assert!(is_right(text, "--by 1", text), "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn two_quotes_that_a_database_wrote_between_tabs_are_a_value() {
    let text = "k\tq\n1\t\"\"\n2\tx\n";
    assert!(is_right(text, "--by q", text), "known issue");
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
