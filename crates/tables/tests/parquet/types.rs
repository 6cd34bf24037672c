//! The types of columns that were text: those that are inferred, and those that a user gives.

use bytes::Bytes;
use skysort_core::table::Request;

use crate::job::request;
use crate::support::*;

/// The CSV files that hold `values` in the column `v`: one for all, and one for each.
fn divisions(values: &[&str]) -> [Vec<Bytes>; 2] {
    let file = |values: &[&str]| {
        let rows: String = values.iter().map(|value| format!("1,{value}\n")).collect();
        Bytes::from(format!("k,v\n{rows}"))
    };
    [vec![file(values)], values.chunks(1).map(file).collect()]
}

fn typed(by: &str, given: &str) -> Request {
    Request {
        types: vec![given.parse().unwrap()],
        ..request(by)
    }
}

/// The type of the column `v`, and its values.
fn column(request: &Request, files: &[Bytes]) -> Result<(String, String), String> {
    let result = read(
        &JOB.sort_as(request, files)
            .map_err(|error| error.to_string())?,
    );
    let only = result
        .project(&[result.schema().index_of("v").unwrap()])
        .unwrap();
    let values = json_lines(&only).replace("{\"v\":", "").replace("}\n", " ");
    Ok((
        result["v"].data_type().to_string(),
        values.trim_end().to_owned(),
    ))
}

#[test]
fn numbers_are_doubles_unless_they_may_be_versions_or_codes() {
    let cases: &[(&[&str], &str)] = &[
        (&["2.1", "2.10"], "Utf8"),
        (&["2.10", "2.100"], "Utf8"),
        (&["4.9", "4.10"], "Utf8"),
        (&["4.10", "2.50", "7", "4.8"], "Utf8"),
        (&["4.20", "2.50", "3.1", "4.2"], "Utf8"),
        (&["4.25", "3.1", "4.250"], "Utf8"),
        (&["2.50", "3.1"], "Float64"),
        (&["2.50", "2.7", "3.5", "4.10", "4.125", "2.50"], "Float64"),
        (&["4.1", "4.10", "1e-400"], "Utf8"),
        (&["4.1", "4.10", "0.1234567890123456789"], "Utf8"),
        (&["2", "2.0", "2.00", "2.5"], "Float64"),
        (&["2.0", "2.50"], "Float64"),
        (&["2.5", "2.500000000000"], "Float64"),
        (&["2.123456789", "2.1234567890"], "Float64"),
        (&[".5", "0.25"], "Float64"),
        (&["2.500000000000", "2.123456789012", "3"], "Float64"),
        (&["2.5", "2.1234567891", "2.123456789012"], "Float64"),
        (&["10", "1e1"], "Utf8"),
        (&["31E4"], "Utf8"),
        (&["72E0119", "40512"], "Utf8"),
        (&["2.10", "3.00", "4.25"], "Float64"),
        (&["2.0", "2.5", "2.125"], "Float64"),
        (&["2", "2.50", "2.75"], "Float64"),
        (
            &["2", "2.5", "1e-07", "6.02e23", "1E+21", "-inf"],
            "Float64",
        ),
    ];
    for (values, expected) in cases {
        for files in divisions(values) {
            assert_eq!(
                column(&request("k"), &files).unwrap().0,
                *expected,
                "{values:?}"
            );
        }
    }
    let json = r#"{"k":1,"v":2.1}{"k":1,"v":2.10}{"k":1,"v":31E4}"#;
    assert_eq!(column(&request("k"), &[json.into()]).unwrap().0, "Float64");
}

#[test]
fn a_given_type_takes_any_spelling_of_its_values() {
    let cases: &[(&str, &[&str], &str, &str)] = &[
        ("text", &["1", "2"], "Utf8", r#""1" "2""#),
        (
            "int64",
            &["007", "+4", " -5.0", "1e3"],
            "Int64",
            "7 4 -5 1000",
        ),
        ("int64", &[""], "Int64", "{"),
        (
            "double",
            &["2.10", "2.1", "0.10000000000000001"],
            "Float64",
            "2.1 2.1 0.1",
        ),
        ("boolean", &["t", "No", "1"], "Boolean", "true false true"),
        (
            "date",
            &["1969-12-31", "2026/1/5 00:00"],
            "Date32",
            r#""1969-12-31" "2026-01-05""#,
        ),
        (
            "timestamp",
            &["2026-01-05"],
            "Timestamp(µs)",
            r#""2026-01-05T00:00:00""#,
        ),
        (
            "timestamp[us]",
            &["1969-12-31 23:59:59.9999999"],
            "Timestamp(µs)",
            r#""1969-12-31T23:59:59.999999""#,
        ),
        (
            "decimal(5,2)",
            &["-999.99", "2.100", "3"],
            "Decimal128(5, 2)",
            "-999.99 2.10 3.00",
        ),
        (
            "decimal(38,1)",
            &["-1e30", ".5"],
            "Decimal128(38, 1)",
            "-1000000000000000000000000000000.0 0.5",
        ),
        ("json", &["[1]"], "Utf8", r#""[1]""#),
    ];
    for (given, values, column_type, shown) in cases {
        for files in divisions(values) {
            let found = column(&typed("k", &format!("V={given}")), &files).unwrap();
            assert_eq!(found, (column_type.to_string(), shown.to_string()));
        }
    }
    for files in divisions(&["2026-01-05 09:30", "2026-01-05T09:30:00.000000001+01:00"]) {
        let result = read(&JOB.sort_as(&typed("k", "v=timestamp"), &files).unwrap());
        assert_eq!(
            result["v"].data_type().to_string(),
            "Timestamp(ns, \"UTC\")"
        );
    }
}

#[test]
fn a_given_type_applies_to_json_even_if_no_record_has_the_member() {
    let files = [r#"{"k":1,"v":"12"}{"k":2,"v":3}{"k":3,"v":null}"#.into()];
    assert_eq!(column(&typed("k", "v=int64"), &files).unwrap().1, "12 3 {");
    assert_eq!(
        column(&typed("k", "v=text"), &files).unwrap().1,
        r#""12" "3" {"#
    );
    let without = [r#"{"k":1}"#.into()];
    assert_eq!(column(&typed("k", "v=date"), &without).unwrap().0, "Date32");
}

#[test]
fn a_value_that_does_not_fit_its_given_type_is_refused_with_its_line() {
    for (given, value) in [
        ("int64", "1.5"),
        ("int64", "9223372036854775808"),
        ("double", "9007199254740993"),
        ("double", "1e999"),
        ("double", "1e-999"),
        ("boolean", "2"),
        ("date", "2026-01-05 09:30"),
        ("timestamp", "soon"),
        ("decimal(4,2)", "100"),
        ("decimal(4,2)", "0.125"),
        ("json", "[1"),
    ] {
        let [files, _] = divisions(&["", value]);
        let message = column(&typed("k", &format!("v={given}")), &files).unwrap_err();
        assert!(
            message.contains(&format!("line 3: `v` is `{value}`")),
            "{message}"
        );
    }
    for files in divisions(&["9999-12-31", "2026-01-05 09:30:00.000000001"]) {
        let message = column(&typed("k", "v=timestamp"), &files).unwrap_err();
        assert!(message.contains("v=timestamp[us]"), "{message}");
    }
}

/// The job checks that each key reads back from the result as it was sorted.
#[test]
fn a_key_is_ordered_as_its_given_type() {
    let sorted = |by, given, values| column(&typed(by, given), &divisions(values)[0]);
    assert_eq!(
        sorted("v", "v=text", &["9", "10"]).unwrap().1,
        r#""10" "9""#
    );
    assert_eq!(
        sorted("v:number", "v=text", &["10", "9"]).unwrap().1,
        r#""9" "10""#
    );
    assert_eq!(
        sorted("v", "v=decimal(30,1)", &["010", "-9.5"]).unwrap().1,
        "-9.5 10.0"
    );
    let rounded = ["0.10000000000000000002", "0.1", "0.09999999999999999"];
    assert_eq!(
        sorted("v", "v=double", &rounded).unwrap().1,
        "0.09999999999999999 0.1 0.1"
    );
    assert_eq!(
        sorted("v", "v=boolean", &["Yes", "f", "1"]).unwrap().1,
        "false true true"
    );
    let times = sorted("v", "v=timestamp[us]", &["2026-01-05 09:30:00.1234567"]);
    assert_eq!(times.unwrap().1, r#""2026-01-05T09:30:00.123456""#);
    for (by, given, values, cause) in [
        ("v", "v=double", &["9007199254740993"], "does not fit"),
        ("v:text", "v=int64", &["1"], "sorts `v` as text"),
        ("v", "v=json", &["true"], "is a key"),
        ("v", "v=boolean", &["maybe"], "does not fit"),
        ("v", "w=text", &["1"], "no column is named `w`"),
    ] {
        let message = sorted(by, given, values).unwrap_err();
        assert!(message.contains(cause), "{message}");
    }
}

#[test]
fn json_strings_are_numbers_if_the_user_says_so() {
    let files = [r#"{"v":"10"}{"v":"9"}"#.into()];
    assert_eq!(
        column(&request("v:number"), &files).unwrap().1,
        r#""9" "10""#
    );
    assert_eq!(column(&request("v:text"), &files).unwrap().1, r#""10" "9""#);
    assert!(
        column(&request("v"), &files)
            .unwrap_err()
            .contains("v:number")
    );
}

#[test]
fn a_whole_number_is_a_double_only_if_it_equals_one() {
    // The nearest double ends in 064, but is printed like this.
    let rounded = "1767225600123000000";
    for value in [rounded, "123450000000000000000000000"] {
        let [files, _] = divisions(&[value, "NaN"]);
        assert_eq!(column(&request("k"), &files).unwrap().0, "Utf8", "{value}");
        let [files, _] = divisions(&[value, "0.5"]);
        let (_, values) = column(&request("k"), &files).unwrap();
        assert_eq!(values, format!("{value}.000000000 0.500000000"));
    }
    let [files, _] = divisions(&[rounded]);
    let message = column(&typed("k", "v=double"), &files).unwrap_err();
    assert!(message.contains("does not fit"), "{message}");
    let [files, _] = divisions(&[
        "100000000000000000000",
        "NaN",
        "1.767225600123e18",
        "-1767225600123000000.0",
    ]);
    assert_eq!(column(&request("k"), &files).unwrap().0, "Float64");
}

#[test]
fn a_date_is_the_day_that_is_written() {
    let date = |by, value| column(&typed(by, "v=date"), &divisions(&[value])[0]);
    assert!(date("k", "2026-01-04T19:00:00-05:00").is_err());
    assert_eq!(
        date("k", "2026-01-04T00:00:00+05:00").unwrap().1,
        r#""2026-01-04""#
    );
    assert_eq!(
        date("v", "2026-01-04T00:00:00Z").unwrap().1,
        r#""2026-01-04""#
    );
    // As a key it is an instant, which the date is not.
    assert!(date("v", "2026-01-04T00:00:00+05:00").is_err());
}

/// `verify --input` converts an input that the profile may not be of.
#[test]
fn a_value_is_not_forced_into_the_type_of_others() {
    for (own, other) in [
        ("k,v\n1,2026-01-05\n", "k,v\n1,2026-01-05 17:45:00\n"),
        ("k,v\n1,2026-01-05 09:00\n", "k,v\n1,2026-01-05 09:00Z\n"),
        ("k,v\n1,2026-01-05 09:00Z\n", "k,v\n1,2026-01-05 09:00\n"),
        ("k,v\n1,0.5\n", "k,v\n1,9007199254740993\n"),
        ("k,v\n1,0.5\n", "k,v\n1,0.50000000000000000001\n"),
        ("k,v\n1,7.5\n", "k,v\n1,007.5\n"),
        ("k,v\n1,123456789012345678901\n", "k,v\n1,007\n"),
        ("k,v\n1,123456789012345678901\n", "k,v\n1,0.5\n"),
        (r#"{"k":1,"v":"1"}"#, r#"{"k":1,"v":1}"#),
        (r#"{"k":1,"v":[true]}"#, r#"{"k":1,"v":["true"]}"#),
        (r#"{"k":1,"v":"{}"}"#, r#"{"k":1,"v":{}}"#),
    ] {
        let table = table_of(&request("k"), &[own.into()]).unwrap();
        let [(own, profiles), (other, _)] = [own, other].map(|text| {
            let file = std::sync::Arc::new(named(0, &text.into()));
            JOB.decode(&table, &(file as _), text.as_bytes()).unwrap()
        });
        let mut converter = skysort_tables::Converter::new(&table, profiles.first()).unwrap();
        assert!(converter.convert(&own[0].1).is_ok());
        let other = &other[0].1;
        assert!(
            converter.convert(other).is_err(),
            "{}",
            other.escape_ascii()
        );
    }
}

#[test]
fn a_given_type_does_not_miss_a_member_in_another_case() {
    let files = [r#"{"k":1}"#, r#"{"k":2,"V":12.5}"#].map(Bytes::from);
    let outcome = Job { sampled: 1, ..JOB }.sort_as(&typed("k", "v=decimal(9,2)"), &files);
    let message = outcome.unwrap_err().to_string();
    assert!(message.contains("--type 'V=decimal(9,2)'"), "{message}");
}

#[test]
fn half_of_a_surrogate_pair_is_not_json() {
    let json = |value| column(&typed("k", "v=json"), &divisions(&[value])[0]);
    assert!(json(r#""[""\ud83d\ude00""]""#).is_ok());
    let message = json(r#""[""\ud83d""]""#).unwrap_err();
    assert!(message.contains("does not fit"), "{message}");
}
