//! Input whose bytes fit two readings. It is read as the manual says, and an option gives the other.

use crate::text_doubts::{cat, sorted, world_with};
use crate::world::{DATA, World};

#[test]
fn a_given_record_size_is_believed() {
    let world = World::local();
    world.put("in/a", &DATA.records(100));
    world.run("sort in out --record-size 50").ok();
    assert_eq!(world.manifest("out").records, 200);
}

fn table_whose_log_lies_elsewhere() -> World {
    let log = r#"{"properties":{"write.data.path":"../../data"}}"#;
    world_with(&[
        ("table/metadata/v1.metadata.json", log),
        ("data/replaced.csv", "k\n1\n2\n"),
        ("data/current.csv", "k\n1\n"),
    ])
}

#[test]
fn files_whose_log_lies_elsewhere_are_plain_files() {
    let world = table_whose_log_lies_elsewhere();
    world.run("sort data out --by k").ok();
    assert_eq!(cat(&world, "out"), "k\n1\n1\n2\n");
}

#[test]
#[should_panic(expected = "known issue")]
fn files_whose_log_lies_elsewhere_are_refused() {
    let world = table_whose_log_lies_elsewhere();
    world.run("sort data out --by k");
    assert!(world.names("out/_manifest").is_empty(), "known issue");
}

#[test]
fn words_like_the_values_below_them_are_a_row_unless_they_are_called_a_header() {
    let text = "Obst,Farbe\nApfel,Rot\n";
    assert_eq!(sorted("a", text, "--by 1"), "Apfel,Rot\nObst,Farbe\n");
    assert_eq!(sorted("a", text, "--by Obst"), text);
}

#[test]
fn two_quotes_between_tabs_are_an_empty_string_unless_there_is_no_quoting() {
    let text = "k\tq\n1\t\"\"\n2\t!\n3\tx\n";
    let order = |options| {
        let rows = sorted("a", text, options);
        String::from_iter(rows.lines().skip(1).map(|row| &row[..1]))
    };
    assert_eq!(order("--by q"), "123");
    assert_eq!(order("--by q --quote none"), "213");
}
