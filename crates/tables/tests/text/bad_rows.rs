//! Bad rows that are set aside are the same wherever a file is divided, and no byte goes unaccounted for.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use serde_json::Value;
use skysort_core::records::Row;
use skysort_core::table::{Format, Table};
use skysort_tables::{Decoder, File, Rows, align};

use crate::reading::{MEMORY_BYTES, file, table};
use crate::seeded;

/// The rows that are kept, and the line and the text of each other one.
type Outcome = (Vec<String>, Vec<(u64, String)>);

fn tolerant(format: Format) -> Table {
    let mut table = table(format, "a:number");
    table.edits.sets_aside = true;
    table
}

/// What becomes of `text` if it is divided at `offsets`.
fn sift(table: &Table, text: &str, offsets: impl Iterator<Item = usize>) -> Outcome {
    let file = file(text.as_bytes());
    let (mut decoder, mut kept) = (Decoder::new(table, MEMORY_BYTES), Vec::new());
    let mut deliver = |chunk: &mut Vec<u8>| {
        kept.extend(Row::all(chunk).map(|row| str::from_utf8(row.payload).unwrap().to_owned()));
        chunk.clear();
        Ok(())
    };
    let (mut rows, mut start) = (Rows::new(1000, &mut deliver), 0);
    let ends = offsets.map(|offset| align(table, &file, offset as u64).unwrap());
    for end in ends.chain([file.bytes()]) {
        let mut body = &text.as_bytes()[start as usize..end as usize];
        if !body.is_empty() {
            decoder
                .decode(&file, start..end, &mut body, &mut rows)
                .unwrap();
        }
        start = end;
    }
    rows.flush().unwrap();
    let (sifted, lines) = decoder.take_sifted();
    let lines = serde_json::Deserializer::from_slice(&lines).into_iter::<Value>();
    let bad = Vec::from_iter(lines.map(Result::unwrap).map(|line| {
        let own = line["text"].as_str().unwrap().to_owned();
        assert!(text[line["offset"].as_u64().unwrap() as usize..].starts_with(&own));
        (line["line"].as_u64().unwrap(), own)
    }));
    assert_eq!(sifted.rejected.records, bad.len() as u64);
    (kept, bad)
}

/// What becomes of `body` after `header`, however that is divided.
fn sift_everywhere(format: Format, header: &str, body: &str) -> Outcome {
    let (table, text) = (tolerant(format), [header, body].concat());
    let whole = sift(&table, &text, 0..0);
    assert_eq!(sift(&table, &text, 1..text.len()), whole, "{body:?}");
    let marks = |text: &str| text.bytes().filter(|it| !it.is_ascii_whitespace()).count();
    let accounted = whole.0.iter().chain(whole.1.iter().map(|(_, text)| text));
    assert_eq!(
        accounted.map(|it| marks(it)).sum::<usize>(),
        marks(body),
        "{body:?}"
    );
    whole
}

#[test]
fn a_malformed_record_takes_no_later_line_with_it() {
    for (format, body, bad) in [
        (Format::Csv, "1,\"cut\n2,\"x\",y\n3,x,y\n", "1,\"cut"),
        (Format::Csv, "1,\"cut\r\n2,x,y\r\n3,x,y", "1,\"cut"),
        (Format::Csv, "x,\"a\nb\",c\n2,x,y\n3,x,y", "x,\"a\nb\",c"),
        (Format::Jsonl, "{\"a\":\n{\"a\":2}\n{\"a\":3}\n", "{\"a\":"),
        (Format::Jsonl, "{\"a\":,}{\"a\":2}{\"a\":3}", "{\"a\":,}"),
        (
            Format::Jsonl,
            "{\n \"a\": 1,\n}\n{\n \"a\": 2\n}{}",
            "{\n \"a\": 1,\n}",
        ),
    ] {
        let header = if format == Format::Csv { "a,b,c\n" } else { "" };
        let (kept, found) = sift_everywhere(format, header, body);
        let line = 1 + header.lines().count() as u64;
        assert_eq!((kept.len(), found), (2, vec![(line, bad.to_owned())]));
    }
}

#[test]
fn a_cut_object_takes_the_next_along_only_if_that_could_be_its_value() {
    let (whole, next) = (
        r#"{"a":12,"b":["x\"{y",true,{"a":5}],"c":{"a":6}}"#,
        r#"{"a":2}"#,
    );
    for cut in (1..whole.len()).map(|end| &whole[..end]) {
        let (kept, bad) = sift_everywhere(Format::Jsonl, "", &format!("{cut}{next}{next}\n"));
        let awaits_value = cut.ends_with([':', '[']) || cut.ends_with("\",") || cut.ends_with("e,");
        let taken = usize::from(awaits_value);
        assert_eq!(kept, vec![next; 2 - taken], "{cut}");
        assert_eq!(bad, [(1, cut.to_owned() + &next.repeat(taken))]);
    }
}

/// So no reader of the end alone can tell where a record starts, and such a file is not divided.
#[test]
fn the_same_lines_of_csv_pair_up_either_way_after_different_starts() {
    let end = ",,\"\n1,,\"\n".repeat(3);
    let (even, none) = sift_everywhere(Format::Csv, "a,b,c\n", &end);
    let (odd, last) = sift_everywhere(Format::Csv, "a,b,c\n", &format!("1,,\"\n{end}"));
    assert_eq!(even, [",,\"\n1,,\""; 3]);
    assert_eq!(odd, ["1,,\"\n,,\""; 3]);
    assert_eq!((none.len(), last.len()), (0, 1));
}

/// A file, and how many bytes of it have been read.
struct Metered((String, Bytes), AtomicU64);

impl File for Metered {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn bytes(&self) -> u64 {
        self.0.bytes()
    }

    fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        self.1.fetch_add(range.end - range.start, Ordering::Relaxed);
        self.0.read(range)
    }
}

#[test]
fn lines_are_counted_once_and_only_as_far_as_the_job_says() {
    let table = tolerant(Format::Jsonl);
    let mut decoder = Decoder::new(&table, MEMORY_BYTES).counting_lines_to(50);
    // The line of the bad row in the ten bytes at `start`, and what was read to find that.
    let mut find = |name: &str, piece: &str, start: u64| {
        let file = Arc::new(Metered((name.into(), piece.repeat(9).into()), 0.into()));
        let mut discard = |chunk: &mut Vec<u8>| {
            chunk.clear();
            Ok(())
        };
        let (mut rows, mut body) = (Rows::new(1000, &mut discard), piece.as_bytes());
        let range = start..start + 10;
        (decoder.decode(&(file.clone() as _), range, &mut body, &mut rows)).unwrap();
        let row: Value = serde_json::from_slice(&decoder.take_sifted().1).unwrap();
        (row["line"].as_u64(), file.1.load(Ordering::Relaxed))
    };
    let (two_lines, one_line) = ("{\"a\":1}\nx\n", "{\"a\":1,,}\n");
    assert_eq!(find("f", two_lines, 20), (Some(6), 20));
    assert_eq!(find("f", two_lines, 30), (Some(8), 10));
    assert_eq!(find("f", two_lines, 50), (Some(12), 20));
    assert_eq!(find("f", two_lines, 60), (None, 0));
    assert_eq!(find("f", two_lines, 10), (Some(4), 10));
    assert_eq!(find("g", one_line, 30), (Some(4), 30));
}

proptest! {
    #![proptest_config(seeded(300))]

    #[test]
    fn csv_has_the_same_bad_rows_wherever_it_is_divided(
        pieces in vec(select(&["1,2,3\n", "4,\"5\n\",6\n", "1", "x", ",", ",", "\"", "\"", "\n", "\r\n", " "][..]), 0..30),
    ) {
        sift_everywhere(Format::Csv, "a,b,c\n", &pieces.concat());
    }

    #[test]
    fn json_has_the_same_bad_rows_wherever_it_is_divided(
        pieces in vec(select(&["{\"a\":1}", "{\"a\":", "{\"b\":\"}{\"}", "{", "}", "}", "[", "\"", ",", "2", "\n", "\n", " "][..]), 0..25),
    ) {
        sift_everywhere(Format::Jsonl, "", &pieces.concat());
    }
}
