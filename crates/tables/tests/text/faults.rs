//! Bad input gets a message with the file, the line and the cause. A failing store is not bad
//! input.

use std::io::{self, BufReader, Read};

use skysort_core::table::{Compression, Format};
use skysort_tables::Error;

use crate::oracles::decode_everywhere;
use crate::reading::{decode, decode_range, file, infer_from, request, table};
use crate::sorting::compress;

/// Checks that `message` has each part of `expected`, where `…` stands for anything.
#[track_caller]
pub fn assert_says(message: &str, expected: &str) {
    let mut rest = message;
    for part in expected.split('…') {
        rest = rest
            .split_once(part)
            .unwrap_or_else(|| panic!("{message}\nlacks: {part}"))
            .1;
    }
}

#[test]
fn a_malformed_record_is_named_wherever_the_file_is_divided() {
    let csv: &[(&[u8], &str)] = &[
        (
            b"a,b,c\n1,\"x\ny\",3\n1,2\n1,2,3\n",
            "f, line 4: `1,2` has 2 fields, and a row has 3",
        ),
        (
            b"a,b,c\n1, \"nail,3\n2,\"x\",3\n",
            "f, line 2: `1, \"nail,3` has a quote in the middle",
        ),
        (
            b"a,b,c\n1,\"x,3\n2,\"y\",3\n",
            "f, line 2: `1,\"x,3` opens a quote…`2,\"y\",3`",
        ),
        (
            b"a,b,c\n1,2,3\n1,\"x,3\n2,y,3\n",
            "f, line 3: a quote is never closed",
        ),
        (
            b"a,b,c\n1,2,3\nx,2,3\n",
            "f, line 3: `a` is `x`, which is not a number…--by a:text,c:text:desc",
        ),
        (
            b"a,b,c\n2026-01-05,2,3\n",
            "f, line 2…--by a:timestamp,c:text:desc",
        ),
        (
            b"a,b,c\n1,2,3\na,b,c\n",
            "f, line 3: the header is repeated",
        ),
        (
            b"a,x,y\n1,2,3\na,b,c\n",
            "f, line 1: the header differs…this file:  `a,x,y`…first file: `a,b,c`",
        ),
        (b"x,y\n1,2\n", "f, line 1: the header differs…`x,y`…`a,b,c`"),
        (b"1,2,3\n", "f, line 1: the header differs…`1,2,3`"),
        (b"\xff\xfea\0,\0", "f, line 1: the file is UTF-16"),
        (b"PAR1\x15\x04", "f, line 1: the file is Parquet"),
    ];
    let json: &[(&[u8], &str)] = &[
        (
            b"{\"a\":1}\n{\"a\":2\n{\"a\":3}\n",
            "f, line 2: the JSON is malformed…`{\"a\":2`",
        ),
        (
            b"{\n\"a\":1,\n\"b\":None\n}",
            "f, line 3: the JSON is malformed…`\"b\":None`",
        ),
        (
            b"{\"a\":1}\n{\"b\":\"cut",
            "f, line 2: the JSON is malformed (EOF",
        ),
        (
            b"[{\"a\":1},\n{\"a\":2}]",
            "f, line 1: `[{\"a\":1},` is not a JSON object…jq",
        ),
        (
            b"{}\n{\"b\":\"caf\xe9\"}\n",
            "f, line 2: the byte 0xe9 after `{\"b\":\"caf` is not UTF-8",
        ),
        (
            b"{}\n{\"a\":\"x\"}",
            "f, line 2: `a` is `\"x\"`, which is not a number…--by a:text,c:text:desc",
        ),
        (
            b"{\"c\":[1]}",
            "f, line 1: `c` is `[1]`, and an object or an array cannot be a key",
        ),
        (b"{\"a\":1,\"a\":2}", "f, line 1…has the key `a` twice"),
        (
            b"{\"A\":1,\"a\":2}\n{\"A\":1}",
            "f, line 2…has the key `a` in a different case",
        ),
    ];
    for (format, cases) in [(Format::Csv, csv), (Format::Jsonl, json)] {
        for (text, expected) in cases {
            let rows = decode_everywhere(&table(format, "a:number,c:text:desc"), text);
            assert_says(&rows.unwrap_err(), expected);
        }
    }
}

#[test]
fn a_fault_far_into_a_file_has_its_line() {
    let rows = "1,\"x\ny\",3\n".repeat(40_000);
    let text = format!("Title\na,b,c\n{rows}1,2\n{rows}");
    let gzip = compress(text.as_bytes(), Compression::Gzip, 0);
    for (stored, offsets) in [(text.as_bytes(), &[300_000, 600_000][..]), (&gzip, &[])] {
        let rows = decode(&table(Format::Csv, "a:number"), stored, offsets);
        assert_says(&rows.unwrap_err(), "f, line 80003: `1,2`");
    }
}

#[test]
fn a_sample_shows_what_cannot_be_sorted() {
    let cases: &[(&str, &[&[u8]], &str)] = &[
        (
            "x",
            &[b"Title\na,b\n1,2\n"],
            "f, line 2: no column is named `x`. The header has `a`, `b`",
        ),
        (
            "b",
            &[b"{\"a\":{\"b\":1}}"],
            "f: no column is named `b`…`a`",
        ),
        (
            "ab",
            &[b"Ab,aB\n1,2\n"],
            "`ab` could be any of the columns `Ab`, `aB`",
        ),
        (
            "a",
            &[b"1,2\na,b\n3,4\n"],
            "f, line 1: `1,2` looks like a row, but stands above the header",
        ),
        (
            "2",
            &[b"a,b\n1,2\n"],
            "f, line 1: `2` is `b`, which looks like a header",
        ),
        ("a", &[b"a,b\r1,2\r"], "f, line 1: lines end with CR alone"),
        (
            "a",
            &[b"a,caf\xe9\n1,2\n"],
            "f, line 1: the byte 0xe9…not UTF-8",
        ),
        ("a", &[b"a\0,\0b\0"], "f: the file is UTF-16"),
        (
            "a",
            &[b"BZh91AY&SY"],
            "f: the file is compressed with bzip2",
        ),
        (
            "a",
            &[b"a,b\n", b"a;b\n"],
            "g, line 1: the header differs…`a;b`…`a,b`",
        ),
        (
            "a",
            &[b"a,b\n", b"{\"a\":1}"],
            "mixes formats: g is JSON, and f is not",
        ),
        (
            "a",
            &[b"a,b\n", b"PAR1\x15"],
            "mixes formats: g is Parquet, and f is not",
        ),
        ("a", &[b"\n"], "empty"),
        (
            "x",
            &[b"a,b\n1,\"\n2,3,4\n5,6,7\""],
            "f, line 1: no column is named `x`. The header has `a`, `b`",
        ),
        (
            "a",
            &[b"a,b\r1,\"\n\"\r"],
            "f, line 1: lines end with CR alone",
        ),
        (
            "1",
            &[b"1,5;2\n2,5;1\n"],
            "f, line 1: either `,` or `;` could be the separator",
        ),
        (
            "a",
            &[b"a,b\n9,\nnull,\n10,\n"],
            "f, line 3: `a` is `null`, which is not a number…--by a:text",
        ),
        (
            "a",
            &[b"a,b\n9,\na,b\n"],
            "f, line 3: the header is repeated",
        ),
        (
            "a",
            &[b"a,b\n2026-01-05,\n0000-00-00,\n"],
            "f, line 3: `a` is `0000-00-00`, which is not a timestamp…--by a:text",
        ),
        (
            "a",
            &[b"a,b\nx,\na,b\n"],
            "f, line 3: the header is repeated",
        ),
        ("a", &[b"a,\""], "f, line 1: a quote is never closed"),
    ];
    for (by, files, expected) in cases {
        let files: Vec<_> = ["f", "g"].into_iter().zip(files.iter().copied()).collect();
        assert_says(&infer_from(&request(by), &files).unwrap_err(), expected);
    }
}

#[test]
fn ambiguous_values_are_never_guessed() {
    let numbers = [
        "1,234",
        "12,5",
        "1.234,50",
        "1 234 567",
        "$3",
        "(12)",
        "15%",
        "１２．５",
    ];
    let dates = [
        "03/04/2026",
        "3/4/26 9:30",
        "03.04.2026",
        "5-Jan-26",
        "Mon, Jan 5, 2026",
        "January 5th, 2026",
        "05JAN2026",
        "2026-Jan-05",
        "Jan 2026",
        "2026年1月5日",
    ];
    for (kind, plain, values) in [
        ("number", "7", &numbers[..]),
        ("date", "2026-01-05", &dates),
    ] {
        for value in values {
            let text = format!("a;b c\n1;{plain}\n2;{value}\n");
            let infer = |by| infer_from(&request(by), &[("f", text.as_bytes())]);
            let expected = format!(
                "f, line 3: `b c` is `{value}`, which looks like a {kind}…--by 'b c:text:desc,a:number'"
            );
            assert_says(&infer("b c:desc,a").unwrap_err(), &expected);
            assert!(infer("b c:text:desc,a:number").is_ok());
        }
    }
}

#[test]
fn one_stray_value_does_not_make_a_key_text_unnoticed() {
    let infer = |text: &str| infer_from(&request("a"), &[("f", text.as_bytes())]);
    for value in ["$", "[kg]", "#DIV/0!"] {
        let message = infer(&format!("a,b\n{value},\n10,\n9,\n")).unwrap_err();
        assert_says(
            &message,
            &format!("f, line 2: `a` is `{value}`…--by a:text"),
        );
    }
    for text in ["a\n10\nabout 5\n9\n", r#"{"a":"10"} {"a":"9"}"#] {
        assert_says(
            &infer(text).unwrap_err(),
            "`a` is `9`…beside `10`…--by a:text",
        );
    }
    assert!(infer("a\nx\n7\ny\n").is_ok());
}

#[test]
fn a_json_string_contradicts_a_guess_of_numbers() {
    let table = infer_from(&request("a"), &[("f", b"{\"a\":1}")])
        .unwrap()
        .table;
    let rows = decode_everywhere(&table, b"{\"a\":1}\n{\"a\":\"1\"}");
    let expected = "f, line 2: `a` is `\"1\"`, which is a string…--by a:number…--by a:text";
    assert_says(&rows.unwrap_err(), expected);
}

#[test]
fn times_that_cannot_be_read_are_not_sorted_as_text() {
    let infer = |by, value| {
        let text = format!("a;b\n{value};\n");
        infer_from(&request(by), &[("f", text.as_bytes())]).map(|it| it.table.to_string())
    };
    for value in [
        "2026-03-29 02:15:00 CEST",
        "2026/03/29 02:15 Asia/Kyoto",
        "2026-03-29T02:15:00.5+09:00[Asia/Kyoto]",
        "2026-03-29 02:15:00 +0100 CET",
        "2026-03-29 02:15:00 GMT+2",
        "2026-03-29 02:15:00 Pacific Standard Time",
        "2026-03-29 02:15 Eastern",
        "2026-03-29 02:15:00 cest",
        "20260329T021500+0100",
        "02:15 PST",
        "2026-01-05 1:00 PM",
        "02:15:00 pm",
    ] {
        let expected = format!("f, line 2: `a` is `{value}`, which looks like a time…--by a:text");
        assert_says(&infer("a", value).unwrap_err(), &expected);
        assert!(infer("a:text", value).is_ok());
    }
    for value in [
        "2026-03-29_report",
        "2026-03-29 02:15:00 INFO up",
        "20260329T021500Z",
        "2:15",
        "10:20:30:40:50:60",
    ] {
        assert_eq!(infer("a", value).unwrap(), "csv by a:text");
    }
    let mixed = infer("a", "10:15;\n9:30").unwrap_err();
    assert_says(&mixed, "f, line 3: `a` is `9:30`");
}

#[test]
fn a_compressed_file_that_is_cut_or_damaged_is_refused() {
    let table = table(Format::Lines, "line:text");
    let text: String = (0..60).map(|row| format!("{}\n", row * row)).collect();
    let lines: Vec<&[u8]> = text.lines().map(str::as_bytes).collect();
    for compression in [Compression::Gzip, Compression::Zstd] {
        let table = table.clone().with(|it| it.compression = compression);
        let stored = crate::reading::encode(&table, &lines);
        for cut in 4..stored.len() {
            let expected = format!("f, line …the {compression} stream is cut short");
            assert_says(&decode(&table, &stored[..cut], &[]).unwrap_err(), &expected);
        }
        let mut damaged = stored.clone();
        damaged[stored.len() - 20] ^= 1;
        assert_says(&decode(&table, &damaged, &[]).unwrap_err(), "stream is ");
        let extended = [&stored[..], b"and then some more text"].concat();
        assert_says(
            &decode(&table, &extended, &[]).unwrap_err(),
            "stream is damaged",
        );
    }
}

/// A reader that fails just as a decompressor does on bad input.
struct Failing;

impl Read for Failing {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the store"))
    }
}

#[test]
fn a_failing_store_is_never_blamed_on_the_input() {
    for compression in [Compression::None, Compression::Gzip, Compression::Zstd] {
        let stored = compress(b"a,b,c\n1,2,3\n", compression, 8);
        for cut in 0..=stored.len() {
            let (file, body) = (file(&stored), BufReader::new(stored[..cut].chain(Failing)));
            let result = decode_range(
                &table(Format::Csv, "a:number"),
                &file,
                0..file.bytes(),
                body,
                |_| {},
            );
            assert!(matches!(result, Err(Error::Io(error)) if error.to_string() == "the store"));
        }
    }
}
