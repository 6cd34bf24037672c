//! Converting text to Parquet.

use arrow_schema::DataType;
use bytes::Bytes;
use rand::prelude::*;
use skysort_core::table::{Format, Request};

use crate::random;
use crate::support::*;

fn converted(by: &str, text: &str) -> String {
    json_lines(&read(&JOB.sort(by, &[text.to_owned().into()]).unwrap()))
}

/// The type of a CSV column with these `values`, which are each in a file of their own.
fn type_of(values: &[&str]) -> String {
    let files: Vec<Bytes> = values
        .iter()
        .map(|value| format!("key,value\n1,{value}\n").into())
        .collect();
    read(&JOB.sort("key", &files).unwrap())["value"]
        .data_type()
        .to_string()
}

#[test]
fn a_column_is_narrower_than_text_only_if_nothing_is_lost() {
    let cases: &[(&[&str], &str)] = &[
        (&["true", "FALSE", ""], "Boolean"),
        (&["0", "-9223372036854775808", "\"7\"", "\"\""], "Int64"),
        (&["0", "18446744073709551615"], "UInt64"),
        (
            &["1", "2.50", "-1e-7", "0.30000000000000004", "NaN", "-0"],
            "Float64",
        ),
        (&["1", " 2"], "Int64"),
        (&["1.5 ", "Inf", "-INF", "+Inf", "NAN"], "Float64"),
        (&["-1", "18446744073709551615"], "Decimal128(38, 0)"),
        (&["0.5", "9007199254740993"], "Decimal128(38, 9)"),
        (&["1.00000000000000001", "1e-7"], "Decimal128(38, 18)"),
        (&["0.1234567890123456789"], "Decimal128(38, 27)"),
        (&["2026-01-05", ""], "Date32"),
        (&["2026-01-05", "9999-12-31 23:59:59.5"], "Timestamp(µs)"),
        (
            &[
                "2026-01-05T09:30:00Z",
                "2026-01-05T09:30:00.123456789+02:00",
            ],
            "Timestamp(ns, \"UTC\")",
        ),
    ];
    for (values, expected) in cases {
        assert_eq!(type_of(values), *expected, "{values:?}");
    }
    let texts: &[&[&str]] = &[
        &[""],
        &["7", "007"],
        &["+4915112345678"],
        &["1", " 02"],
        &["1", " "],
        &["1", "true"],
        &["1."],
        &["1. 5"],
        &["1e999"],
        &["1.0e999"],
        &["0.1234567890123456789", "123456789012"],
        &["0.1234567890123456789", "NaN"],
        &["2026-02-30"],
        &["2026-01-05T09:30:00Z", "2026-01-05T09:30:00"],
        &["9999-12-31T00:00:00", "2026-01-05T09:30:00.000000001"],
    ];
    for values in texts {
        assert_eq!(type_of(values), "Utf8", "{values:?}");
    }
}

#[test]
fn csv_values_arrive_whole() {
    let text =
        "id,note,note,,day,price\n2,\"a,\"\"b\"\"\nc\",\"\",true,1969-12-31,-0.5\n-1,,x,,,3\n";
    let expected = r#"{"id":-1,"note_3":"x","price":3.0}
{"id":2,"note":"a,\"b\"\nc","note_3":"","column_4":true,"day":"1969-12-31","price":-0.5}
"#;
    assert_eq!(converted("id", text), expected);
}

#[test]
fn keys_read_back_as_they_were_read() {
    assert_eq!(
        converted("id:text", "id,n\n10,1\n9,2\n\"\",3\n"),
        "{\"id\":\"\",\"n\":3}\n{\"id\":\"10\",\"n\":1}\n{\"id\":\"9\",\"n\":2}\n"
    );
    assert_eq!(
        converted("id", "id,n\n010,1\n9,2\n"),
        "{\"id\":\"9\",\"n\":2}\n{\"id\":\"010\",\"n\":1}\n"
    );
    assert_eq!(
        converted("k:text", r#"{"k":"b"}{"k":1}{"k":"\u0061"}"#),
        "{\"k\":\"1\"}\n{\"k\":\"a\"}\n{\"k\":\"b\"}\n"
    );
    assert_eq!(
        converted("k", r#"{"k":1e999}{"k":0.1}"#),
        "{\"k\":\"0.1\"}\n{\"k\":\"1e999\"}\n"
    );
    assert_eq!(
        converted("k", r#"{"k":0.30000000000000004}{"k":1}"#),
        "{\"k\":0.30000000000000004}\n{\"k\":1.0}\n"
    );
}

#[test]
fn lines_become_one_column() {
    let request = Request {
        format: Some(Format::Lines),
        to_parquet: true,
        ..Request::default()
    };
    let result = JOB.sort_as(&request, &["2\n\n10\n".into()]).unwrap();
    assert_eq!(
        json_lines(&read(&result)),
        "{\"line\":\"\"}\n{\"line\":\"10\"}\n{\"line\":\"2\"}\n"
    );
}

#[test]
fn a_header_alone_gives_a_file_with_its_columns() {
    let result = read(&JOB.sort("a", &["a,b\n".into()]).unwrap());
    assert_eq!((result.num_rows(), result.num_columns()), (0, 2));
}

#[test]
fn nested_json_becomes_structs_and_lists() {
    for seed in 0..200 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let fields = random::fields(rng, random::PLAIN_TYPES, 4);
        let input = random::batch(rng, &fields, 60);
        let files = [0, 20, 40].map(|start| json_lines(&input.slice(start, 20)).into());
        // An object that never has a member stays JSON.
        let found = json_lines(&read(&JOB.sort("key", &files).unwrap())).replace("\"{}\"", "{}");
        assert!(
            objects(&found) == objects(&json_lines(&random::sorted(&input))),
            "seed {seed}"
        );
    }
}

#[test]
fn json_that_no_one_type_holds_stays_as_it_was_written() {
    let map: Vec<_> = (0..201).map(|name| format!("\"{name}\":1")).collect();
    let deep = format!("{}{}", "[".repeat(500), "]".repeat(500));
    let cases: [&[&str]; 6] = [
        &["1", "\"1\""],
        &["{\"a\":1}", "[1]"],
        &["1234567890123456789012345678901234567890"],
        &["{\"a\":1, \"a\":2}"],
        &["{}"],
        &[&format!("{{{}}}", map.join(","))],
    ];
    for values in cases {
        let files: Vec<Bytes> = values
            .iter()
            .map(|value| format!("{{\"k\":1,\"v\":{value}}}").into())
            .collect();
        let result = JOB.sort("k", &files).unwrap();
        let logical = footer(&result)
            .file_metadata()
            .schema_descr()
            .column(1)
            .logical_type_ref()
            .cloned();
        assert_eq!(
            logical,
            Some(parquet::basic::LogicalType::Json),
            "{values:?}"
        );
        assert_eq!(
            read(&result)["v"].as_ref(),
            &arrow_array::StringArray::from(values.to_vec())
        );
    }
    let result = read(
        &JOB.sort("k", &[format!("{{\"k\":1,\"v\":{deep}}}").into()])
            .unwrap(),
    );
    assert!(matches!(result["v"].data_type(), DataType::List(_)));
    assert_eq!(
        json_lines(&result).replace('"', ""),
        format!("{{k:1,v:{deep}}}\n")
    );
}

#[test]
fn half_of_a_surrogate_pair_is_refused_wherever_it_stands() {
    for record in [
        r#"{"k":"\uHALF"}"#,
        r#"{"k":"b","v":"\uHALF"}"#,
        r#"{"k":"b","v":[1,"\uHALF"]}"#,
        r#"{"k":"b","\uHALF":1}"#,
        r#"{"k":"b","v":{"\uHALF\u0041":1}}"#,
    ] {
        let file = |half| [format!("{{\"k\":\"a\"}}\n{}\n", record.replace("HALF", half)).into()];
        JOB.sort("k", &file("fffd")).unwrap();
        for half in ["d83d", "DE00"] {
            let message = JOB.refusal("k", &file(half));
            assert!(
                message.contains("line 2") && message.contains("surrogate"),
                "{message}"
            );
        }
    }
}

#[test]
fn json_that_parquet_cannot_hold_is_refused_with_its_line() {
    let wide: String = (0..10_001).map(|name| format!(",\"{name}\":1")).collect();
    let cases = [
        (r#"{"k":"b","v":1,"v":2}"#.to_owned(), "`v` twice"),
        (format!(r#"{{"k":"b"{wide}}}"#), "10000 different fields"),
    ];
    for (record, cause) in cases {
        let message = JOB.refusal("k", &[format!("{{\"k\":\"a\"}}\n{record}\n").into()]);
        assert!(
            message.contains("line 2") && message.contains(cause),
            "{message}"
        );
    }
}

#[test]
fn a_row_that_its_nulls_make_too_large_is_refused() {
    let members: Vec<_> = (0..190).map(|name| format!("\"{name}\":1")).collect();
    let file = |empties| {
        format!(
            "{{\"k\":1,\"v\":[{}{{{}}}]}}",
            "{},".repeat(empties),
            members.join(",")
        )
        .into()
    };
    JOB.sort("k", &[file(13_000)]).unwrap();
    for empties in [13_800, 500_000] {
        assert!(JOB.refusal("k", &[file(empties)]).contains("5 MiB"));
    }
}
