//! `cat` writes each value as the file holds it.

use std::sync::Arc;

use arrow_array::*;
use bytes::Bytes;
use parquet::data_type::{
    ByteArray, ByteArrayType, FixedLenByteArray, FixedLenByteArrayType, Int96, Int96Type,
};
use serde_json::{Value, json};

use crate::support::*;

/// What is printed of the column `x` of `input`, which is sorted `by` a key.
fn printed(by: &str, input: Bytes) -> Value {
    let rows = objects(&lines(by, input));
    rows.iter().map(|row| row["x"].clone()).collect()
}

fn lines(by: &str, input: Bytes) -> String {
    let input = [input];
    let table = table_of(&request(by), &input).unwrap().of_result();
    let result = Arc::new(named(0, &JOB.sort(by, &input).unwrap()));
    let mut out = Vec::new();
    for print in skysort_tables::printers(&table, &[], result, Default::default()).unwrap() {
        print(&mut out).unwrap();
    }
    String::from_utf8(out).unwrap()
}

fn column(values: impl Array + 'static) -> Value {
    let keys = Int64Array::from_iter_values(0..values.len() as i64);
    printed(
        "key",
        write(&batch([("key", Arc::new(keys)), ("x", Arc::new(values))])),
    )
}

#[test]
fn dates_and_times_beyond_the_usual_are_values() {
    assert_eq!(
        column(Date32Array::from(vec![20_458, i32::MAX, -719_893])),
        json!(["2026-01-05", "5881580-07-11", "-0001-01-01"])
    );
    assert_eq!(
        column(TimestampMicrosecondArray::from(vec![1_500_000, i64::MAX])),
        json!(["1970-01-01T00:00:01.500", "294247-01-10T04:00:54.775807"])
    );
    let hour = 3_600_000_000;
    assert_eq!(
        column(Time64MicrosecondArray::from(vec![
            hour + 1,
            24 * hour,
            -hour / 2
        ])),
        json!(["01:00:00.000001", "24:00:00", "-00:30:00"])
    );
    assert_eq!(
        column(Time32MillisecondArray::from(vec![1_500, 86_400_000])),
        json!(["00:00:01.500", "24:00:00"])
    );
}

#[test]
fn halves_that_are_not_finite_are_not_nulls() {
    let halves = [1.5, f32::NAN, f32::NEG_INFINITY].map(half::f16::from_f32);
    assert_eq!(
        column(Float16Array::from(halves.to_vec())),
        json!([1.5, "NaN", "-inf"])
    );
}

#[test]
fn an_interval_keeps_its_months() {
    let intervals = [[14u32, 0, 3_000], [0, 2, 0], [0, 0, 0], [1, 1, 3_723_004]];
    let bytes = intervals.map(|it| FixedLenByteArray::from(it.map(u32::to_le_bytes).concat()));
    let input =
        write_column::<FixedLenByteArrayType>("fixed_len_byte_array(12) x (INTERVAL)", &bytes);
    assert_eq!(
        printed("key", input),
        json!([
            "14 mons 3.000 secs",
            "2 days",
            "0 secs",
            "1 mons 1 days 1 hours 2 mins 3.004 secs"
        ])
    );
}

#[test]
fn an_enum_is_text() {
    let input = write_column::<ByteArrayType>("binary x (ENUM)", &[ByteArray::from("DEAD")]);
    assert_eq!(printed("x", input), json!(["DEAD"]));
}

#[test]
fn timestamps_in_sparks_legacy_lists_are_timestamps() {
    let list = "group x (LIST) { repeated int96 array; }";
    let epoch = Int96::from(vec![0, 0, 2_440_588]);
    assert_eq!(
        printed("key", write_column::<Int96Type>(list, &[epoch])),
        json!([["1970-01-01T00:00:00Z"]])
    );
}

#[test]
fn a_string_that_is_not_utf8_keeps_its_bytes_and_its_neighbours() {
    let schema = "message m { required binary key (STRING); required binary x (STRING); required binary raw; }";
    let schema = parquet::schema::parser::parse_message_type(schema).unwrap();
    let mut file = Vec::new();
    let mut writer = parquet::file::writer::SerializedFileWriter::new(
        &mut file,
        schema.into(),
        Default::default(),
    )
    .unwrap();
    let mut group = writer.next_row_group().unwrap();
    let columns: [[&[u8]; 2]; 3] = [
        [b"a", b"b"],
        [b"caf\xe9\n", "caf\u{e9}".as_bytes()],
        [b"\xe9", b"a"],
    ];
    for values in columns {
        let mut column = group.next_column().unwrap().unwrap();
        let values = values.map(ByteArray::from);
        column
            .typed::<ByteArrayType>()
            .write_batch(&values, None, None)
            .unwrap();
        column.close().unwrap();
    }
    group.close().unwrap();
    writer.close().unwrap();
    assert_eq!(
        Vec::from_iter(lines("key", file.into()).lines()),
        [
            r#"{"key":"a","x":"caf\udce9\n","raw":"e9"}"#,
            r#"{"key":"b","x":"café","raw":"61"}"#
        ]
    );
}
