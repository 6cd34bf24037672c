//! Delimited text as other programs write it: their separators, quotes, titles and comments.

use proptest::prelude::*;
use skysort_core::table::{Format, Quote, Request, Separator, Table, key};

use crate::faults::assert_says;
use crate::oracles::decode_everywhere;
use crate::reading::{infer_from, request, table};
use crate::seeded;

/// The table that `text` is.
fn inferred(request: &Request, text: &str) -> Result<Table, String> {
    Ok(infer_from(request, &[("f", text.as_bytes())])?.table)
}

/// The first key of each row of `text`, in sorted order.
fn keys_of(table: &Table, text: &str) -> Result<Vec<String>, String> {
    let mut rows = decode_everywhere(table, text.as_bytes())?;
    rows.sort();
    let first = |(encoded, _): &(Vec<u8>, _)| key::decode(&table.keys, encoded).remove(0);
    Ok(rows
        .iter()
        .map(|row| first(row).unwrap_or_default())
        .collect())
}

fn keys(request: &Request, text: &str) -> Result<Vec<String>, String> {
    keys_of(&inferred(request, text)?, text)
}

fn quoting(by: &str, quote: Quote) -> Request {
    Request {
        quote: Some(quote),
        ..request(by)
    }
}

#[test]
fn another_table_above_the_header_is_no_title() {
    let text = "name,city\nann,Oslo\nbo,Rome\nid,name,age\n2,cy,30\n";
    let expected = "f, line 1: `name,city` looks like a row…`id,name,age`";
    assert_says(&keys(&request("id"), text).unwrap_err(), expected);
    let unsampled = keys_of(&table(Format::Csv, "a:text"), "x,y\n1,2\na,b,c\n");
    assert_says(&unsampled.unwrap_err(), "f, line 1: `x,y` looks like a row");
}

#[test]
fn a_lone_number_or_date_above_the_header_is_no_title() {
    let table = table(Format::Csv, "a:text");
    let text = |line: &str| format!("Stock,,\n{line}\na,b,c\nx,y,z\n");
    for row in [
        "7,,",
        ",-1.5e3,",
        "\"1,200\",,",
        ",,2026-03-14T10:00:00Z",
        "07/12/2024,,",
        "14-Mar-2026,,",
    ] {
        let expected = format!("f, line 2: `{row}` looks like a row");
        assert_says(&keys(&request("a"), &text(row)).unwrap_err(), &expected);
        assert_says(&keys_of(&table, &text(row)).unwrap_err(), &expected);
    }
    for title in ["Sales of 2026,,", "2026 Sales,,", "2026", ",,"] {
        assert_eq!(keys(&request("a"), &text(title)).unwrap(), ["x"]);
    }
}

#[test]
fn skipped_lines_are_left_out_wherever_the_file_is_divided() {
    let skipping = |by| Request {
        skip_lines: 2.try_into().ok(),
        ..request(by)
    };
    for (by, rest) in [
        ("a", "a,b\nz,1\nx,2\n"),
        ("a", "Title\na,b\nz,1\nx,2\n"),
        ("1", "z,1\nx,2"),
        ("a", "{\"a\":\"z\"}\n{\"a\":\"x\"}\n"),
    ] {
        let text = format!("\u{feff}7,\"\r\na,b\n{rest}");
        assert_eq!(keys(&skipping(by), &text).unwrap(), ["x", "z"], "{rest}");
    }
    let table = inferred(&skipping("a"), "7,\n8,\na,b\nx,1\n").unwrap();
    assert_eq!(table.notes, [""; 0]);
    assert_eq!(keys_of(&table, "7,\n8,\n").unwrap(), [""; 0]);
    assert_says(&keys_of(&table, "7,\n").unwrap_err(), "the whole file");
    let faulty = "7,\n8,\na,b\nx,1\ny\n";
    assert_says(&keys_of(&table, faulty).unwrap_err(), "f, line 5:");
    assert_says(&inferred(&skipping("a"), faulty).unwrap_err(), "f, line 5:");
    assert_says(&inferred(&skipping("c"), faulty).unwrap_err(), "f, line 3:");
}

#[test]
fn the_lines_of_a_title_are_named() {
    let title = [
        "Sales, by id",
        "Made on May 5, 2026",
        "From:,May",
        "To:,June",
    ];
    let text = title.join("\n") + "\n\nid,name,age\n2,cy,30\n";
    let table = inferred(&request("id"), &text).unwrap();
    assert_eq!(
        table.notes,
        title.map(|line| format!("`{line}` is left out as a title"))
    );
    assert_eq!(keys_of(&table, &text).unwrap(), ["2"]);
}

#[test]
fn comments_may_stand_above_rows_that_have_no_header() {
    let text = "#Format: 2\n#Columns: id path\n10\t/x\n9\t/y\n";
    assert_eq!(keys(&request("1"), text).unwrap(), ["9", "10"]);
    assert_eq!(inferred(&request("1"), text).unwrap().notes.len(), 2);
    assert_eq!(keys(&request("1"), "#f00\nred\n").unwrap(), ["#f00", "red"]);
    assert_eq!(
        keys(&request("1"), "#f00,1\nred,2\n").unwrap(),
        ["#f00", "red"]
    );
}

#[test]
fn a_repeated_header_is_told_however_it_is_written() {
    let table = table(Format::Csv, "a:text");
    for again in ["\"a\",\"b\",\"c\"", "a, b, c", "\u{feff}A,B,\"C\""] {
        let text = format!("a,b,c\nx,y,z\n{again}\n");
        assert_says(
            &keys_of(&table, &text).unwrap_err(),
            "f, line 3: the header is repeated",
        );
        // An earlier version sorted it as a row, and its results must still be read.
        assert_eq!(keys_of(&table.of_result(), &text).unwrap().len(), 2);
    }
    assert_eq!(keys_of(&table, "a,b,c\na,b,cc\n").unwrap(), ["a"]);
}

#[test]
fn tsv_is_read_with_the_quoting_that_it_shows() {
    for (rows, expected) in [
        ("1\t\"y \"\"z\"\"\"\n2\tx\n", ["x", "y \"z\""]),
        ("1\t\"y\tz\"\n2\tx\n", ["x", "y\tz"]),
        ("1\t\"y\nz\"\n2\tx\n", ["x", "y\nz"]),
        ("1\t\"y\"\n2\t9\" nails\n", ["\"y\"", "9\" nails"]),
    ] {
        let text = format!("a\tb\n{rows}");
        assert_eq!(keys(&request("b"), &text).unwrap(), expected);
        let named = infer_from(&request("b"), &[("f.tsv", text.as_bytes())]);
        let table = named.unwrap().table;
        assert_eq!(keys_of(&table, &text).unwrap(), expected);
        assert_eq!(table.extension(), ".tsv");
    }
}

#[test]
fn quotes_in_tsv_that_the_sample_does_not_explain_are_refused_if_they_matter() {
    let (sample, later) = ("a\tb\n1\tx\n", "a\tb\n1\tx\n2\t\"y\"\n");
    let read = |request, text| keys_of(&inferred(&request, sample).unwrap(), text);
    let expected = "f, line 3: `\"y\"`…--quote standard…--quote none";
    assert_says(&read(request("b"), later).unwrap_err(), expected);
    let to_parquet = Request {
        to_parquet: true,
        ..request("a")
    };
    assert_says(&read(to_parquet, later).unwrap_err(), expected);
    assert_says(
        &read(request("a"), "a\tb\n1\t\"y\n2\tz\"\n").unwrap_err(),
        "--quote standard",
    );
    assert_eq!(read(request("a"), later).unwrap(), ["1", "2"]);
    assert_eq!(
        read(quoting("b", Quote::Standard), later).unwrap(),
        ["x", "y"]
    );
    assert_eq!(
        read(quoting("b", Quote::None), later).unwrap(),
        ["\"y\"", "x"]
    );
}

#[test]
fn an_escaped_line_break_is_found_wherever_the_file_is_divided() {
    for (format, text) in [
        (Format::Tsv, "a\tb\tc\n1\t2\tx\\\n\n3\t4\ty\n"),
        (Format::Csv, "a,b,c\n1,2,x\\\n\n3,4,y\n"),
    ] {
        let refusal = keys_of(&table(format, "a:text"), text).unwrap_err();
        assert_says(&refusal, "f, line 3: a blank line follows…backslash");
    }
}

#[test]
fn a_control_character_is_a_separator() {
    for text in ["10\x01a,b\n9\x01c,d\n", "10\x1f5\" x\n9\x1fy\n"] {
        assert_eq!(keys(&request("1"), text).unwrap(), ["9", "10"]);
    }
    assert_eq!(
        keys(&request("n"), "n\x01m\n10\x01a\n9\x01b\n").unwrap(),
        ["9", "10"]
    );
}

#[test]
fn what_cannot_be_told_is_refused_with_the_option_that_reads_it() {
    let bars = Request {
        separator: Some(Separator(b'|')),
        ..request("1")
    };
    for (request, text, option, expected) in [
        (bars, "10|a, b\n9|c, d\n", "--separator '|'", ["9", "10"]),
        (
            quoting("b", Quote::None),
            "a,b\n1,5\" x\n2,\"y\n",
            "--quote none",
            ["\"y", "5\" x"],
        ),
        (
            quoting("b", Quote::Backslash),
            "a,b\n1,\"x \\\"y\\\", \\\\\"\n2,c:\\z\n",
            "--quote backslash",
            ["c:\\z", "x \"y\", \\"],
        ),
    ] {
        assert_eq!(keys(&request, text).unwrap(), expected);
        let bare = Request {
            separator: None,
            quote: None,
            ..request
        };
        assert_says(&keys(&bare, text).unwrap_err(), option);
    }
    assert_says(
        &keys(&quoting("a", Quote::None), "{\"a\":1}").unwrap_err(),
        "for CSV and TSV",
    );
}

#[test]
fn separators_are_parsed_and_shown() {
    for (written, shown) in [
        ("|", "|"),
        ("tab", "\\t"),
        ("\\001", "\\x01"),
        ("\\u001f", "\\x1f"),
    ] {
        let separator: Separator = written.parse().unwrap();
        assert_eq!(separator.to_string(), shown);
        assert_eq!(shown.parse(), Ok(separator));
    }
    for written in ["", "||", "\"", "\n", "§", "\\x00", "\\xa7"] {
        assert!(written.parse::<Separator>().is_err(), "{written:?}");
    }
}

proptest! {
    #![proptest_config(seeded(64))]

    #[test]
    fn backslashes_give_back_what_was_written(
        mut values in prop::collection::vec("[\\\\\",\nx]{1,70}", 1..5),
    ) {
        let escaped = |value: &String| value.replace('\\', r"\\").replace('"', "\\\"");
        let row = |value| format!("\"{0}\",\"{0}\"\n", escaped(value));
        let text = "a,b\n".to_owned() + &values.iter().map(row).collect::<String>();
        let found = keys(&quoting("b:text", Quote::Backslash), &text);
        values.sort();
        prop_assert_eq!(found, Ok(values));
    }
}
