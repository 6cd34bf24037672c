//! What the footers of Arrow, pandas and Spark say of values stays true of the result.

use std::collections::HashMap;
use std::sync::Arc;

use arrow_array::{ArrayRef, Date32Array, Int64Array};
use arrow_schema::{DataType, Field, Schema, TimeUnit};
use bytes::Bytes;
use parquet::arrow::encode_arrow_schema;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use serde_json::{Value, json};

use crate::support::*;

const SPARK_SCHEMA: &str = "org.apache.spark.sql.parquet.row.metadata";
const LIST: &str = "optional group x (LIST) { repeated group list { optional int64 element; } }";

type Note = (String, String);

/// A file of no rows, with a `key`, these other `columns`, and these `notes`.
fn file(columns: &str, notes: &[Note]) -> Bytes {
    let schema = parse_message_type(&format!("message m {{ optional int64 key; {columns} }}"));
    let notes = notes.iter().cloned().map(|(k, v)| KeyValue::new(k, v));
    let properties = WriterProperties::builder().set_key_value_metadata(Some(notes.collect()));
    let (schema, properties) = (Arc::new(schema.unwrap()), Arc::new(properties.build()));
    let writer = SerializedFileWriter::new(Vec::new(), schema, properties).unwrap();
    writer.into_inner().unwrap().into()
}

fn field(name: &str, data_type: DataType) -> Field {
    Field::new(name, data_type, true)
}

fn tagged(field: Field, key: &str, value: &str) -> Field {
    let mut metadata: HashMap<_, _> = field.metadata().clone().into();
    metadata.insert(key.to_owned(), value.to_owned());
    field.with_metadata(metadata)
}

fn structure(name: &str, fields: impl IntoIterator<Item = Field>) -> Field {
    field(name, DataType::Struct(fields.into_iter().collect()))
}

/// Arrow's note on a file whose only other column is `x`.
fn arrow(x: Field) -> [Note; 1] {
    let schema = Schema::new(vec![field("key", DataType::Int64), x]);
    [("ARROW:schema".to_owned(), encode_arrow_schema(&schema))]
}

fn spark(version: &str, others: &[(&str, &str)]) -> Vec<Note> {
    let notes = [("version", version)].into_iter().chain(others.to_vec());
    let note = |(key, value): (&str, &str)| (format!("org.apache.spark.{key}"), value.to_owned());
    notes.map(note).collect()
}

fn spark_types(types: &[(&str, &str)]) -> [Note; 1] {
    let fields = [("key", "long")].iter().chain(types);
    let fields =
        fields.map(|(n, t)| json!({"name": n, "type": t, "nullable": true, "metadata": {}}));
    let note = json!({"type": "struct", "fields": Vec::from_iter(fields)});
    [(SPARK_SCHEMA.to_owned(), note.to_string())]
}

/// pandas's note on a file whose column `x` has these types, with `more` members.
fn pandas(pandas_type: &str, numpy_type: &str, more: &str) -> [Note; 1] {
    let entry = |name, pandas_type, numpy_type| {
        json!({"name": name, "field_name": name, "pandas_type": pandas_type,
            "numpy_type": numpy_type, "metadata": null})
    };
    let (key, x) = (
        entry("key", "int64", "int64"),
        entry("x", pandas_type, numpy_type),
    );
    let note = format!(r#"{{"columns": [{key}, {x}], {more}}}"#);
    [("pandas".to_owned(), note)]
}

const NO_INDEX: &str = r#""index_columns": []"#;

fn note(result: &Bytes, key: &str) -> Option<String> {
    let pairs = footer(result).file_metadata().key_value_metadata()?.clone();
    pairs.into_iter().find(|pair| pair.key == key)?.value
}

fn json_note(result: &Bytes, key: &str) -> Value {
    serde_json::from_str(&note(result, key).expect("the note is kept")).unwrap()
}

/// Column `x` as Arrow's readers see it in the result, which is the same in either order.
fn arrow_x(a: &Bytes, b: &Bytes) -> Field {
    let [one, other] = [[a, b], [b, a]].map(|files| {
        let result = read(&JOB.sort("key", &files.map(Bytes::clone)).unwrap());
        result.schema().field_with_name("x").unwrap().clone()
    });
    assert!(one.contains(&other) || one.data_type().is_nested());
    one
}

/// Checks that `a` and `b` are refused in either order, whether sampled or not.
fn assert_refused(a: &Bytes, b: &Bytes, column: &str) {
    for files in [[a, b], [b, a]] {
        for sampled in [1, 2] {
            let message = Job { sampled, ..JOB }.refusal("key", &files.map(Bytes::clone));
            let is_clear = ["file-0", "file-1", column]
                .iter()
                .all(|it| message.contains(it));
            assert!(is_clear, "{message}");
        }
    }
}

/// The result of the one file `bytes`, which lies in `folder`.
fn sort_in(folder: &str, bytes: &Bytes) -> Bytes {
    sort_in_folders(&[(format!("{folder}/a.parquet"), bytes.clone())]).unwrap()
}

#[test]
fn shapes_in_different_coordinates_are_refused() {
    let shapes = |mut column: Value| {
        column["encoding"] = json!("WKB");
        let note = json!({"version": "1.0.0", "primary_column": "x", "columns": {"x": column}});
        file("optional binary x;", &[("geo".into(), note.to_string())])
    };
    let epsg =
        |code, name| json!({"crs": {"name": name, "id": {"authority": "EPSG", "code": code}}});
    let (usual, metres) = (shapes(json!({})), shapes(epsg(3857, "Mercator")));
    let own = |scale| shapes(json!({"crs": {"name": "unknown", "scale": scale}}));
    assert_refused(&usual, &metres, "EPSG:3857");
    assert_refused(&usual, &shapes(json!({"edges": "spherical"})), "spherical");
    assert_refused(&own(1), &own(2), "`x`");
    let same = [
        usual,
        shapes(epsg(4326, "WGS 84")),
        shapes(json!({"bbox": [0, 0, 1, 1], "edges": "planar"})),
        shapes(json!({"crs": null})),
        file("optional binary x;", &[]),
    ];
    for result in [JOB.sort("key", &same).unwrap(), sort_in("dt=1", &same[0])] {
        assert_eq!(note(&result, "geo"), None);
        assert_refused(&result, &metres, "OGC:CRS84");
    }
}

#[test]
fn dates_of_two_calendars_are_refused() {
    let (date, int96) = ("optional int32 d (DATE);", "optional int96 d;");
    let legacy = |zone| {
        spark(
            "3.5.1",
            &[
                ("legacyDateTime", ""),
                ("legacyINT96", ""),
                ("timeZone", zone),
            ],
        )
    };
    for (column, one, other) in [
        (date, legacy("UTC"), spark("3.5.1", &[])),
        (date, spark("2.4.8", &[]), Vec::new()),
        (int96, spark("3.0.1", &[]), spark("3.1.0", &[])),
        (int96, legacy("UTC"), legacy("Europe/Paris")),
    ] {
        assert_refused(&file(column, &one), &file(column, &other), "`d`");
    }
    let other_column = file("optional int32 e (DATE);", &[]);
    assert_refused(&file(date, &legacy("UTC")), &other_column, "`d`");
}

#[test]
fn a_calendar_that_all_dates_share_is_kept() {
    let date = "optional int32 d (DATE);";
    let is_legacy = |files: &[Bytes]| {
        let result = JOB.sort("key", files).unwrap();
        let note = |key| note(&result, &format!("org.apache.spark.{key}"));
        &*note("version").expect("Spark needs it") < "3.0.0" || note("legacyDateTime").is_some()
    };
    let [old, older, new] = ["2.4.8", "2.4.7", "3.5.1"].map(|version| spark(version, &[]));
    assert!(is_legacy(&[file(date, &old), file(date, &older)]));
    assert!(is_legacy(&[file(date, &old), file("", &new)]));
    assert!(!is_legacy(&[file("", &old), file(date, &new)]));
    assert!(!is_legacy(&[file("", &old), file(date, &[])]));
}

#[test]
fn sparks_own_types_outlive_new_columns() {
    let term = spark_types(&[("x", "interval year to month")]);
    let noted = file("optional int32 x;", &term);
    let other = file("optional int32 dt (DATE);", &[]);
    let merged = JOB.sort("key", &[noted.clone(), other]).unwrap();
    let [(_, expected)] = spark_types(&[("x", "interval year to month"), ("dt", "date")]);
    for result in [sort_in("dt=2026-01-01", &noted), merged] {
        let expected: Value = serde_json::from_str(&expected).unwrap();
        assert_eq!(json_note(&result, SPARK_SCHEMA), expected);
    }
    assert_refused(&noted, &file("optional int32 x;", &[]), "`x`");
}

#[test]
fn variants_that_are_shredded_differently_are_refused() {
    let variant = |typed: &str| {
        let fields = format!("required binary metadata; optional binary value; {typed}");
        file(&format!("optional group v {{ {fields} }}"), &[])
    };
    let object = |name| {
        let member = "optional binary value; optional int64 typed_value;";
        variant(&format!(
            "optional group typed_value {{ required group {name} {{ {member} }} }}"
        ))
    };
    assert_refused(&object("a"), &object("b"), "`v`");
    assert_refused(&object("a"), &variant(""), "`v`");
    JOB.sort("key", &[object("a"), object("a"), file("", &[])])
        .unwrap();
}

fn polars_enum(name: &str) -> Field {
    let words = DataType::Dictionary(Box::new(DataType::UInt8), Box::new(DataType::Utf8));
    tagged(field(name, words), "_PL_ENUM_VALUES2", "3;new4;paid")
}

#[test]
fn one_files_arrow_note_does_not_cover_anothers_rows() {
    let words = file("optional binary x (STRING);", &arrow(polars_enum("x")));
    let x = arrow_x(&words, &file("optional binary x (UTF8);", &[]));
    assert_eq!(x, field("x", DataType::Utf8));

    let three = DataType::FixedSizeList(field("element", DataType::Int64).into(), 3);
    let any = file(&LIST.replace("element", "item"), &[]);
    let x = arrow_x(&file(LIST, &arrow(field("x", three))), &any);
    assert!(matches!(x.data_type(), DataType::List(_)), "{x}");

    let time = |unit| arrow(field("x", DataType::Timestamp(unit, None)));
    let coarse = file("optional int96 x;", &time(TimeUnit::Millisecond));
    let fine = file(
        "optional int64 x (TIMESTAMP(MICROS,false));",
        &time(TimeUnit::Microsecond),
    );
    let expected = DataType::Timestamp(TimeUnit::Microsecond, None);
    assert_eq!(arrow_x(&coarse, &fine).data_type(), &expected);
}

#[test]
fn a_polars_enum_keeps_its_index() {
    let noted = structure("x", [polars_enum("state")]);
    let input = file(
        "optional group x { optional binary state (STRING); }",
        &arrow(noted.clone()),
    );
    let result = read(&JOB.sort("key", &[input]).unwrap());
    assert_eq!(result.schema().field(1), &noted);
}

#[test]
fn units_that_only_a_note_has_must_agree() {
    let period = |length| {
        let x = tagged(
            field("x", DataType::Int64),
            "ARROW:extension:name",
            "pandas.period",
        );
        file(
            "optional int64 x;",
            &arrow(tagged(x, "ARROW:extension:metadata", length)),
        )
    };
    assert_refused(&period("M"), &period("D"), "`x`");
    assert_refused(
        &period("M"),
        &file("optional int64 x (INTEGER(64,true));", &[]),
        "`x`",
    );

    let durations = |a: &str, b: &str| {
        let fields = [(a, TimeUnit::Millisecond), (b, TimeUnit::Second)];
        let x = structure(
            "x",
            fields.map(|(name, unit)| field(name, DataType::Duration(unit))),
        );
        file(
            &format!("optional group x {{ optional int64 {a}; optional int64 {b}; }}"),
            &arrow(x),
        )
    };
    assert_refused(&durations("wait", "run"), &durations("run", "wait"), "`x.");
}

#[test]
fn notes_on_the_fields_of_structs_are_united() {
    let paris = |unit| field("at", DataType::Timestamp(unit, Some("Europe/Paris".into())));
    let wait = field("wait", DataType::Duration(TimeUnit::Second));
    let old = file(
        "optional group x { optional int64 at (TIMESTAMP(MILLIS,true)); }",
        &arrow(structure("x", [paris(TimeUnit::Millisecond)])),
    );
    let all = structure("x", [paris(TimeUnit::Microsecond), wait]);
    let new = file(
        "optional group x { optional int64 at (TIMESTAMP(MICROS,true)); optional int64 wait; }",
        &arrow(all.clone()),
    );
    assert_eq!(arrow_x(&old, &new), all);
}

#[test]
fn a_note_on_a_deep_column_is_kept() {
    let mut x = field("x", DataType::Duration(TimeUnit::Second));
    let mut column = "optional int64 x;".to_owned();
    for _ in 0..70 {
        (x, column) = (
            structure("x", [x]),
            format!("optional group x {{ {column} }}"),
        );
    }
    let noted = arrow(x);
    let result = JOB.sort("key", &[file(&column, &noted)]).unwrap();
    assert_eq!(note(&result, &noted[0].0).as_ref(), Some(&noted[0].1));
}

#[test]
fn int96_does_not_join_times_with_and_without_a_zone() {
    let time = |is_utc| {
        file(
            &format!("optional int64 x (TIMESTAMP(MICROS,{is_utc}));"),
            &[],
        )
    };
    let files = [file("optional int96 x;", &[]), time(true), time(false)];
    let message = JOB.refusal("key", &files);
    assert!(
        message.starts_with("file-1 and file-2: column `x`"),
        "{message}"
    );

    let zoned = field(
        "x",
        DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
    );
    assert_refused(
        &file("optional int96 x;", &arrow(zoned)),
        &time(false),
        "`x`",
    );
}

#[test]
fn a_field_id_is_kept_only_if_it_names_one_column() {
    let files = [
        file(
            "optional int64 old = 2; optional int64 same = 3; optional int64 moved = 4;",
            &[],
        ),
        file(
            "optional int64 new = 2; optional int64 same = 3; optional int64 moved = 5;",
            &[],
        ),
    ];
    let footer = footer(&JOB.sort("key", &files).unwrap());
    let columns = footer.file_metadata().schema().get_fields().iter();
    let with_ids = columns.filter(|column| column.get_basic_info().has_id());
    assert_eq!(Vec::from_iter(with_ids.map(|it| it.name())), ["same"]);
}

#[test]
fn a_range_index_with_any_name_is_refused() {
    let index = r#""index_columns": [{"kind": "range", "name": 0, "start": 1001, "stop": 1001}]"#;
    let input = file("optional int64 x;", &pandas("int64", "int64", index));
    assert!(JOB.refusal("key", &[input]).contains("index=True"));
}

/// The type in which pandas reads the column `name` of `result`.
fn numpy_type(result: &Bytes, name: &str) -> Value {
    let note = json_note(result, "pandas");
    let mut entries = note["columns"].as_array().unwrap().iter();
    let entry = entries.find(|entry| entry["field_name"] == name);
    entry.expect("each column has an entry")["numpy_type"].clone()
}

#[test]
fn pandas_note_may_have_pythons_words_for_numbers() {
    let more = format!(r#"{NO_INDEX}, "attributes": {{"a \" NaN": [NaN, -Infinity, Infinity]}}"#);
    let input = file("optional int64 x;", &pandas("int64", "Int64", &more));
    assert_eq!(
        numpy_type(&JOB.sort("key", &[input]).unwrap(), "x"),
        "Int64"
    );

    let unreadable = file("optional int64 x;", &pandas("int64", "Int64", "?"));
    assert!(JOB.refusal("key", &[unreadable]).contains("pandas"));
}

#[test]
fn pandas_note_is_true_of_every_column() {
    let integers = file("optional int64 x;", &pandas("int64", "int64", NO_INDEX));
    let result = sort_in("dt=2026-01-05", &integers);
    assert_eq!(numpy_type(&result, "x"), "int64");
    assert_eq!(numpy_type(&result, "dt"), "datetime64[ns]");

    let with_nulls = JOB.sort("key", &[integers, file("", &[])]).unwrap();
    assert_eq!(numpy_type(&with_nulls, "x"), "Int64");

    let category = file(
        "optional int64 x;",
        &pandas("categorical", "int8", NO_INDEX),
    );
    assert_eq!(
        numpy_type(&JOB.sort("key", &[category]).unwrap(), "x"),
        "Int64"
    );
}

#[test]
fn pandas_labels_are_kept_while_they_are_true_of_every_column() {
    let labels = json!([{"name": "measure", "pandas_type": "unicode", "numpy_type": "object"}]);
    let more = format!(r#"{NO_INDEX}, "column_indexes": {labels}"#);
    let input = file("optional int64 x;", &pandas("int64", "int64", &more));
    let kept = |result: Bytes| json_note(&result, "pandas")["column_indexes"].clone();
    assert_eq!(kept(sort_in("raw", &input)), labels);
    assert_eq!(kept(sort_in("day=1", &input)), json!([]));
}

#[test]
fn a_results_dates_have_no_calendar_unless_they_are_early() {
    // The empty version stands for another writer.
    let dated = |version: &str, name: &str, day| {
        let column: ArrayRef = Arc::new(Date32Array::from(vec![Some(day), None]));
        let key: ArrayRef = Arc::new(Int64Array::from(vec![1, 2]));
        let notes = spark(version, &[])
            .into_iter()
            .filter(|_| !version.is_empty());
        let notes = notes.map(|(key, value)| KeyValue::new(key, value));
        let properties = WriterProperties::builder().set_key_value_metadata(Some(notes.collect()));
        write_with(&batch([("key", key), (name, column)]), properties.build())
    };
    let (modern, early) = (20_000, -200_000);
    for (old, new) in [("2.4.8", "3.5.1"), ("3.5.1", "2.4.8"), ("", "2.4.8")] {
        for name in ["d", "other"] {
            let merge = |day| {
                let result = sort_in("dt=2026-01-01", &dated(old, "d", day));
                let files = [
                    ("part", result),
                    ("dt=2026-01-02/a", dated(new, name, early)),
                ];
                sort_in_folders(&files.map(|(name, bytes)| (name.to_owned(), bytes)))
            };
            let is_legacy = note(&merge(modern).unwrap(), "org.apache.spark.legacyDateTime");
            assert_eq!(is_legacy.is_some(), new == "2.4.8");
            let message = merge(early).unwrap_err().to_string();
            assert!(message.contains("calendar"), "{message}");
        }
    }
    // A file that is like a result still has a calendar of its own.
    let result = JOB.sort("key", &[dated("", "d", modern)]).unwrap();
    let files = [result, dated("", "d", early), dated("2.4.8", "d", early)];
    let message = JOB.sort("key", &files).unwrap_err().to_string();
    assert!(message.contains("calendar"), "{message}");
    let pairs = |file: &Bytes| footer(file).file_metadata().key_value_metadata().cloned();
    assert_eq!(
        pairs(&JOB.sort("key", &files[..2]).unwrap()),
        pairs(&files[0])
    );
}

#[test]
fn a_folders_date_has_no_calendar_unless_it_is_early() {
    let [old, new] = ["2.4.8", "3.5.1"].map(|version| spark(version, &[]));
    let sort = |columns, day: &str| {
        sort_in_folders(&[
            ("dt=2026-01-01/a".to_owned(), file(columns, &old)),
            (format!("dt={day}/a"), file("", &new)),
        ])
    };
    for columns in ["", "optional int32 d (DATE);"] {
        let result = sort(columns, "2026-01-02").unwrap();
        let is_legacy = note(&result, "org.apache.spark.legacyDateTime").is_some();
        assert_eq!(is_legacy, !columns.is_empty());
        let message = sort(columns, "1500-01-01").unwrap_err().to_string();
        assert!(message.contains("calendar"), "{message}");
    }
    let alone = footer(&sort_in("dt=2026-01-01", &file("", &old)));
    let pairs = alone.file_metadata().key_value_metadata().unwrap();
    assert!(pairs.iter().all(|it| !it.key.contains("calendar")));
}
