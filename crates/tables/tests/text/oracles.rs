//! What must hold for any bytes at all. The property tests and the fuzzer both check these.

use std::cmp::Ordering;

use serde_json::value::RawValue;
use skysort_core::table::{Format, Table, key};

use crate::reading::{OwnedRow, decode, encode, infer_from, payloads, request, table};

/// The rows of `bytes`, which must be the same, or give the same message, wherever it is divided.
pub fn decode_everywhere(table: &Table, bytes: &[u8]) -> Result<Vec<OwnedRow>, String> {
    let whole = decode(table, bytes, &[]);
    let offsets: Vec<usize> = (1..bytes.len()).step_by(1 + bytes.len() / 400).collect();
    assert_eq!(decode(table, bytes, &offsets), whole);
    for &offset in offsets.iter().step_by(7) {
        assert_eq!(
            decode(table, bytes, &[offset]),
            whole,
            "divided at {offset}"
        );
    }
    if let Ok(rows) = &whole {
        // A result has no lines to leave out.
        let table = &table.clone().with(|it| it.skip_lines = None);
        assert_eq!(decode(table, &encode(table, &payloads(rows)), &[]), whole);
    }
    whole
}

/// `body` is accepted exactly if it is RFC 4180 with three columns, but for bare quotes, and the `csv` crate finds the
/// same values.
pub fn csv(body: &[u8]) {
    let table = table(Format::Csv, "c:text,a:text:desc");
    let rows = decode_everywhere(&table, &[b"a,b,c\n", body].concat());
    // A line may start as a compressed file does, which is never UTF-8.
    let is_joined = (rows.as_ref()).is_err_and(|it| it.contains("bytes that are compressed with"));
    if is_joined {
        let signatures: [&[u8]; 5] = [
            b"\x1f\x8b\x08",
            b"\x28\xb5\x2f\xfd",
            b"\xfd7zXZ\0",
            b"BZh",
            b"\x04\x22\x4d\x18",
        ];
        let is_signed = |line: &[u8]| signatures.iter().any(|it| line.starts_with(it));
        let mut lines = body.split(|&byte| byte == b'\n');
        assert!(lines.any(|line| is_signed(line) && str::from_utf8(line).is_err()));
        return;
    }
    assert_eq!(rows.is_ok(), is_csv(body), "{rows:?}");
    for (found, payload) in rows.unwrap_or_default() {
        let mut builder = csv::ReaderBuilder::new();
        builder
            .has_headers(false)
            .terminator(csv::Terminator::Any(b'\n'));
        // After another record, so that the crate takes nothing for a byte order mark.
        let text = [b",,\n", &payload[..]].concat();
        let records: Vec<_> = builder.from_reader(&text[..]).into_byte_records().collect();
        assert_eq!(records.len(), 2);
        let (record, mut expected) = (records[1].as_ref().unwrap(), Vec::new());
        let keys = [
            (&record[2], payload.ends_with(b"\""), false),
            (&record[0], payload.starts_with(b"\""), true),
        ];
        for (value, is_quoted, descending) in keys {
            match value {
                [] if !is_quoted => key::null(&mut expected),
                _ => key::text(value, descending, &mut expected),
            }
        }
        assert_eq!(found, expected);
    }
}

/// Whether the last field of `text` has more than spaces and a byte order mark, and ends with no backslash.
fn may_precede_bare_quote(text: &[u8]) -> bool {
    let field = text.rsplit(|byte| b",\n".contains(byte)).next().unwrap();
    let field = field.strip_prefix("\u{feff}".as_bytes()).unwrap_or(field);
    !field.iter().all(u8::is_ascii_whitespace) && field.last() != Some(&b'\\')
}

/// Whether each record of `text` is blank or has three well-formed fields. None may start with a
/// byte order mark, and no empty line may follow an escaped line ending.
fn is_csv(text: &[u8]) -> bool {
    #[derive(Clone, Copy, PartialEq)]
    enum State {
        Start,
        Plain,
        Quoted,
        Closed,
        ClosedThenReturn,
    }
    let (mut state, mut fields, mut is_blank) = (State::Start, 1, true);
    let (mut start, mut follows_escape) = (0, false);
    for (at, &byte) in text.iter().chain(b"\n").enumerate() {
        is_blank &= byte.is_ascii_whitespace();
        state = match (state, byte) {
            (State::Quoted, b'"') => State::Closed,
            (State::Quoted, _) | (State::Start | State::Closed, b'"') => State::Quoted,
            (_, b'\n') if fields == 3 || is_blank => {
                let record = &text[start..at];
                let is_empty = start < text.len() && record.iter().all(|&byte| byte == b'\r');
                if is_empty && follows_escape || record.starts_with("\u{feff}".as_bytes()) {
                    return false;
                }
                let backslashes = record.iter().rev().take_while(|&&byte| byte == b'\\');
                (start, follows_escape) = (at + 1, backslashes.count() % 2 == 1);
                (fields, is_blank) = (1, true);
                State::Start
            }
            (State::Closed | State::ClosedThenReturn, b'\r') => State::ClosedThenReturn,
            (State::Start | State::Plain | State::Closed, b',') => {
                fields += 1;
                State::Start
            }
            (State::Plain, b'"') if may_precede_bare_quote(&text[..at]) => State::Plain,
            (State::Closed | State::ClosedThenReturn, _) | (_, b'"' | b'\n') => return false,
            _ => State::Plain,
        };
    }
    state == State::Start
}

/// `body` is accepted exactly if `serde_json` finds nothing but objects, and has the same ones.
pub fn json(body: &[u8]) {
    // After a space, nothing is a byte order mark or a magic number.
    let text = [b"    ", body].concat();
    let values = serde_json::Deserializer::from_slice(&text).into_iter::<&RawValue>();
    let object = |value: serde_json::Result<_>| {
        value
            .ok()
            .map(RawValue::get)
            .filter(|value| value.starts_with('{'))
            .map(str::as_bytes)
    };
    let expected: Option<Vec<&[u8]>> = values.map(object).collect();
    let rows = decode_everywhere(&table(Format::Jsonl, ""), &text);
    assert_eq!(rows.as_ref().ok().map(|rows| payloads(rows)), expected);

    for (found, payload) in decode(&table(Format::Jsonl, "a:text"), &text, &[]).unwrap_or_default()
    {
        // `serde_json` builds no tree that is very deep, or has a lone surrogate or a huge number.
        let Ok(record) = serde_json::from_slice::<serde_json::Value>(&payload) else {
            continue;
        };
        let mut expected = Vec::new();
        match &record["a"] {
            serde_json::Value::Null => key::null(&mut expected),
            serde_json::Value::String(value) => key::text(value.as_bytes(), false, &mut expected),
            _ => continue,
        }
        assert_eq!(found, expected);
    }
}

/// Numbers are those that Rust reads as floats, and are ordered as those are. A value that is
/// shown reads back as itself, and nothing that is shown causes a panic.
pub fn keys(bytes: &[u8]) {
    let (left, right) = bytes.split_at(bytes.len() / 2);
    let [left, right] = [left, right].map(|written| {
        let mut encoded = Vec::new();
        let is_number = key::number(written, false, &mut encoded);
        let float = str::from_utf8(written.trim_ascii())
            .ok()
            .and_then(|s| s.parse::<f64>().ok());
        // Rust allows any exponent.
        let is_extreme = float.is_some_and(|float| float == 0.0 || float.is_infinite());
        assert!(is_number == float.is_some() || !is_number && is_extreme);
        float.filter(|_| is_number).map(|float| (float, encoded))
    });
    if let Some((left, right)) = left.zip(right)
        && let Some(order @ (Ordering::Less | Ordering::Greater)) = left.0.partial_cmp(&right.0)
    {
        assert_eq!(left.1.cmp(&right.1), order);
    }
    for by in ["a:number", "a:number:desc", "a:timestamp:desc", "a:text"] {
        let keys = table(Format::Csv, by).description.keys;
        key::decode(&keys, bytes);
        if let Ok(written) = str::from_utf8(bytes)
            && let Ok(encoded) = key::encode(&keys, &[Some(written)])
        {
            assert_eq!(
                key::first_column_bytes(&keys[0], &[&encoded, bytes].concat()),
                encoded.len()
            );
            // An offset can move a year beyond four digits, and digits can do so to an exponent.
            let shown = key::decode(&keys, &encoded).remove(0);
            let again = key::encode(&keys, &[shown.as_deref()]);
            assert!(again.is_err() || again == Ok(encoded), "{shown:?}");
        }
    }
}

/// A file that is accepted as a whole sample decodes as the table that it gave.
pub fn inference(bytes: &[u8]) {
    for by in ["a", "b:text,a:desc", "2", "line"] {
        if !bytes.is_empty()
            && bytes.len() < 1000
            && let Ok(inferred) = infer_from(&request(by), &[("f", bytes)])
        {
            let rows = decode_everywhere(&inferred.table, bytes);
            assert!(rows.is_ok() || inferred.is_compressed, "{rows:?}");
        }
    }
}
