//! Rows as files of each format, and what a result must hold.

use std::io::{Read, Write};
use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::Int64Type;
use arrow_array::{
    ArrayRef, Decimal128Array, Int64Array, RecordBatch, StringArray, TimestampMillisecondArray,
};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
use parquet::file::properties::WriterProperties;
use serde_json::json;
use skysort_core::table::{Compression, Format};

use super::rows::Row;
use crate::world::World;

const COLUMNS: [&str; 5] = ["id", "amount", "name", "seen", "note"];
const NOON_MILLIS: i64 = 1_797_854_400_000;

pub const FORMATS: [Format; 4] = [Format::Csv, Format::Tsv, Format::Jsonl, Format::Parquet];
pub const COMPRESSIONS: [Compression; 3] =
    [Compression::None, Compression::Gzip, Compression::Zstd];

/// The record of `row` in a text `format`. Its id chooses among the ways to spell a value.
pub fn record(format: Format, row: &Row) -> String {
    let amount = row.amount.map(|amount| {
        let sign = if amount < 0 { "-" } else { "" };
        let (whole, cents) = (amount.abs() / 100, amount.abs() % 100);
        match row.id % 3 {
            0 if cents == 0 => format!("{sign}{whole}"),
            1 => format!("{amount}e-2"),
            _ => format!("{sign}{whole}.{cents:02}"),
        }
    });
    let seen = row.seen.map(|at| {
        let (hour, zone) = [("T12", "Z"), (" 12", ""), ("T07", "-05:00")][row.id as usize % 7 % 3];
        let (minute, second, milli) = (at / 60_000, at / 1000 % 60, at % 1000);
        format!("2026-12-21{hour}:{minute:02}:{second:02}.{milli:03}{zone}")
    });
    if format == Format::Jsonl {
        let fields = [
            ("note", json!(row.note).to_string()),
            ("id", row.id.to_string()),
            ("amount", amount.unwrap_or("null".into())),
            ("name", json!(row.name).to_string()),
            ("seen", json!(seen).to_string()),
        ];
        let shown = (fields.iter()).filter(|(_, value)| value != "null" || row.id % 2 == 0);
        let members = shown.map(|(name, value)| format!("\"{name}\":{value}"));
        return format!("{{{}}}", members.collect::<Vec<_>>().join(","));
    }
    let (id, note) = (Some(row.id.to_string()), Some(note(format, row)));
    let fields = [id, amount, row.name.clone(), seen, note].map(Option::unwrap_or_default);
    let quote = |field: String| match field.contains([',', '"', '\n']) || row.id % 5 == 1 {
        true if !field.is_empty() => format!("\"{}\"", field.replace('"', "\"\"")),
        _ => field,
    };
    match format {
        Format::Csv => fields.map(quote).join(","),
        _ => fields.join("\t"),
    }
}

/// TSV cannot hold a line break.
fn note(format: Format, row: &Row) -> String {
    match format {
        Format::Tsv => row.note.replace(['\r', '\n'], " "),
        _ => row.note.clone(),
    }
}

/// A file of text with `rows`, after a header if the format has one.
pub fn text(format: Format, rows: &[Row], line_ending: &str) -> String {
    let header = match format {
        Format::Csv => Some(COLUMNS.join(",")),
        Format::Tsv => Some(COLUMNS.join("\t")),
        _ => None,
    };
    let records = rows.iter().map(|row| record(format, row));
    let lines = header.into_iter().chain(records);
    lines.map(|line| line + line_ending).collect()
}

pub fn compress(compression: Compression, bytes: &[u8]) -> Vec<u8> {
    match compression {
        Compression::None => bytes.to_vec(),
        Compression::Zstd => zstd::encode_all(bytes, 1).unwrap(),
        Compression::Gzip => {
            let mut gzip = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
            gzip.write_all(bytes).unwrap();
            gzip.finish().unwrap()
        }
    }
}

pub fn parquet(columns: Vec<(&str, ArrayRef)>, group_rows: usize) -> Vec<u8> {
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let properties = WriterProperties::builder()
        .set_max_row_group_row_count(Some(group_rows))
        .set_compression(parquet::basic::Compression::SNAPPY);
    let mut writer =
        ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties.build())).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}

/// A file with `rows`. The `variant` chooses its line ending, or the size of its row groups.
pub fn file(format: Format, compression: Compression, rows: &[Row], variant: usize) -> Vec<u8> {
    if format != Format::Parquet {
        let text = text(format, rows, ["\n", "\r\n"][variant % 2]);
        return compress(compression, text.as_bytes());
    }
    let rows = || rows.iter();
    let amounts = Decimal128Array::from_iter(rows().map(|row| row.amount));
    let seen = rows().map(|row| row.seen.map(|at| NOON_MILLIS + at));
    let columns: [ArrayRef; 5] = [
        Arc::new(Int64Array::from_iter_values(rows().map(|row| row.id))),
        Arc::new(amounts.with_precision_and_scale(30, 2).unwrap()),
        Arc::new(StringArray::from_iter(rows().map(|row| row.name.clone()))),
        Arc::new(TimestampMillisecondArray::from_iter(seen).with_timezone("UTC")),
        Arc::new(StringArray::from_iter_values(rows().map(|row| &row.note))),
    ];
    let columns = COLUMNS.into_iter().zip(columns).collect();
    parquet(columns, [1_000_000, 700][variant % 2])
}

/// Checks that the result in `out` is the `expected` rows, which were read from `format`. Returns
/// the rows of each file.
#[track_caller]
pub fn assert_rows<'a>(world: &World, format: Format, expected: &'a [Row]) -> Vec<&'a [Row]> {
    let manifest = world.manifest("out");
    assert_eq!(manifest.records, expected.len() as u64);
    let mut rest = expected;
    let mut files = Vec::new();
    for file in &manifest.files {
        let rows = rest.split_off(..file.records as usize).unwrap();
        let bytes = world.get(&format!("out/{}", file.path));
        assert_eq!(file.bytes, bytes.len() as u64);
        let same = match file.path.ends_with(".parquet") {
            true => {
                let values = |row: &Row| (row.id, row.name.clone(), note(format, row));
                read_parquet(bytes).into_iter().eq(rows.iter().map(values))
            }
            false => read_text(&file.path, &bytes) == text(format, rows, "\n"),
        };
        assert!(same, "{} is not part of the stable sort", file.path);
        assert!(!rows.is_empty(), "{} has no rows", file.path);
        files.push(rows);
    }
    files
}

/// The text of the file called `path`, which says how it is compressed.
pub fn read_text(path: &str, bytes: &[u8]) -> String {
    let mut reader: Box<dyn Read> = match path.rsplit('.').next() {
        Some("gz") => Box::new(flate2::read::MultiGzDecoder::new(bytes)),
        Some("zst") => Box::new(zstd::Decoder::new(bytes).unwrap()),
        _ => Box::new(bytes),
    };
    std::io::read_to_string(&mut reader).unwrap()
}

/// The id, name and note of each row.
fn read_parquet(bytes: Vec<u8>) -> Vec<(i64, Option<String>, String)> {
    let mut rows = Vec::new();
    for batch in ParquetRecordBatchReader::try_new(bytes::Bytes::from(bytes), 1000).unwrap() {
        let batch = batch.unwrap();
        let ids = batch["id"].as_primitive::<Int64Type>().values();
        let [names, notes] = ["name", "note"].map(|name| batch[name].as_string::<i32>());
        for ((id, name), note) in ids.iter().zip(names).zip(notes) {
            rows.push((*id, name.map(str::to_owned), note.unwrap().to_owned()));
        }
    }
    rows
}
