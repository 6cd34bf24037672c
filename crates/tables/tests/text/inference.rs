//! What a sample shows: formats, dialects, types and sizes.

use bytes::Bytes;
use skysort_core::records::Row;
use skysort_core::table::{Compression, Format, Request};
use skysort_tables::{Sample, infer};

use crate::oracles::decode_everywhere;
use crate::reading::{decode, encode, infer_from, payloads, request};
use crate::sorting::compress;

/// The table and the result of sorting `text`.
fn sort(request: &Request, name: &str, text: &str) -> (String, String) {
    let table = infer_from(request, &[(name, text.as_bytes())])
        .unwrap()
        .table;
    let mut rows = decode_everywhere(&table, text.as_bytes()).unwrap();
    rows.sort_by(|a, b| a.0.cmp(&b.0));
    (
        table.to_string(),
        String::from_utf8(encode(&table, &payloads(&rows))).unwrap(),
    )
}

#[test]
fn ordinary_variants_of_csv_give_the_same_result() {
    for text in [
        "id,note\n10,x\n9,y\n",
        "id,note\n10,x\n9,y",
        "\u{feff}id,note\r\n10,x\r\n9,y\r\n",
        "\n\nid,note\n\n10,x\n  \n9,y\n\n\n",
        "Sales, by id, for 2026\n\nid,note\n10,x\n9,y\n",
        "The 5\" list\nid\nid,note\n10,x\n9,y\n",
        "Sales,\n,\nid,note\n10,x\n9,y\n",
        "sep=,\nid,note\n10,x\n9,y\n",
    ] {
        let expected = (
            "csv by id:number".to_owned(),
            "id,note\n9,y\n10,x\n".to_owned(),
        );
        assert_eq!(sort(&request("ID"), "f", text), expected, "{text:?}");
    }
}

#[test]
fn the_format_and_the_dialect_are_told() {
    for (by, text, table, result) in [
        (
            "b",
            "a;b\n1,5;2\n2,5;1\n",
            "csv by b:number",
            "a;b\n2,5;1\n1,5;2\n",
        ),
        ("b", "a|b\nx|2\ny|1\n", "csv by b:number", "a|b\ny|1\nx|2\n"),
        (
            "b",
            "a\tb\n\"\t2\n\t1\n",
            "tsv by b:number",
            "a\tb\n\t1\n\"\t2\n",
        ),
        (
            "b",
            "a, b\nx, 10\ny, 9\n",
            "csv by b:number",
            "a, b\ny, 9\nx, 10\n",
        ),
        (
            "b",
            "\"a\nz\",\"b\"\nx,2\ny,1",
            "csv by b:number",
            "\"a\nz\",\"b\"\ny,1\nx,2\n",
        ),
        ("b", "B,b\n1,2\n2,1\n", "csv by b:number", "B,b\n2,1\n1,2\n"),
        (
            "b",
            "\"a\"\t\"b\"\n\"\t\"\t2\n\t1\n",
            "csv by b:number",
            "\"a\"\t\"b\"\n\t1\n\"\t\"\t2\n",
        ),
        ("a", "a\nNA\nEU\n1\n", "csv by a:text", "a\n1\nEU\nNA\n"),
        ("a", "a\n2\n1\n", "csv by a:number", "a\n1\n2\n"),
        ("a", "a,b\n", "csv by a:number", "a,b\n"),
        ("2", "2;10\n1;9\n", "csv by 2:number", "1;9\n2;10\n"),
        (
            "2026",
            "a,2026\nx,2\ny,1\n",
            "csv by 2026:number",
            "a,2026\ny,1\nx,2\n",
        ),
        ("line", "b, c\n\na\n", "lines by line:text", "\na\nb, c\n"),
        (
            "line:desc",
            "9\n\n10\n",
            "lines by line:number:desc",
            "10\n9\n\n",
        ),
        (
            "A",
            "{\"a\":2}{\n \"a\": 1\n}",
            "jsonl by a:number",
            "{\n \"a\": 1\n}\n{\"a\":2}\n",
        ),
    ] {
        assert_eq!(
            sort(&request(by), "f", text),
            (table.to_owned(), result.to_owned())
        );
    }
    let lines = Request {
        format: Some(Format::Lines),
        ..Request::default()
    };
    assert_eq!(sort(&lines, "f.csv", "9\n10\n").1, "10\n9\n");
}

#[test]
fn a_key_has_the_first_type_that_fits_all_its_values() {
    for (values, expected) in [
        ("1 -2.5e3 null 18446744073709551617", "number"),
        ("null", "number"),
        (
            "\"2026-01-05\" null \"2026-01-05T09:30:00+01:00\"",
            "timestamp",
        ),
        ("\"1\" \"2\"", "text"),
        ("1 \"a\"", "text"),
        ("\"03/04/2026\" \"soon\" \"May\"", "text"),
        ("true false", "text"),
    ] {
        let text: String = values
            .split(' ')
            .map(|value| format!("{{\"a\":{value}}}\n"))
            .collect();
        assert_eq!(
            sort(&request("a"), "f", &text).0,
            format!("jsonl by a:{expected}")
        );
    }
    for value in [
        "192.168.100.200",
        "1.2.10",
        "09:30:00",
        "555-1234",
        "7 dwarfs",
        "May",
        "2026-W05",
    ] {
        assert_eq!(
            sort(&request("a"), "f", &format!("a;b\n{value};\n")).0,
            "csv by a:text"
        );
    }
}

#[test]
fn a_result_is_compressed_if_the_input_was() {
    let text = b"{\"a\":1}\n";
    for compression in [Compression::Gzip, Compression::Zstd] {
        let (empty, full) = (
            compress(b"", compression, 0),
            compress(text, compression, 3),
        );
        let inferred =
            infer_from(&request("a"), &[("e", &empty), ("f", &full), ("g", text)]).unwrap();
        assert_eq!(
            (inferred.table.compression, inferred.is_compressed),
            (compression, true)
        );
        assert_eq!(Row::all(&inferred.rows).count(), 2);
        assert_eq!(decode(&inferred.table, &empty, &[]), Ok(vec![]));
    }
}

#[test]
fn the_start_of_a_file_tells_its_size_in_rows() {
    let line = |row: u64| format!("{},{}\n", row.wrapping_mul(0x9e37_79b9_7f4a_7c15), row % 7);
    let text = "a,b\n".to_owned() + &(0..60_000).map(line).collect::<String>();
    for compression in [Compression::None, Compression::Gzip, Compression::Zstd] {
        let stored = Bytes::from(compress(text.as_bytes(), compression, 0));
        let sample = Sample {
            name: "f".to_owned(),
            file_bytes: stored.len() as u64,
            head: stored.slice(..256 << 10),
            tail: Bytes::new(),
        };
        let inferred = infer(&request("a"), &[sample]).unwrap();
        let rows = decode(&inferred.table, &stored, &[]).unwrap();
        let row_bytes: usize = rows
            .iter()
            .map(|(key, payload)| Row { key, payload }.bytes())
            .sum();
        let error = inferred.expansion * stored.len() as f64 / row_bytes as f64 - 1.0;
        assert!(error.abs() < 0.05, "{compression}: {error}");
    }
}
