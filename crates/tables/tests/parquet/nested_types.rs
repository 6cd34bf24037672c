//! `--type` with the path of a field inside JSON objects.

use bytes::Bytes;
use skysort_core::table::Request;

use crate::support::*;

/// The rows of the result of `files`, of which only the first is sampled.
fn converted(given: &[&str], files: &[&'static str]) -> Result<String, String> {
    let request = Request {
        types: given.iter().map(|it| it.parse().unwrap()).collect(),
        ..request("k")
    };
    let files = Vec::from_iter(files.iter().copied().map(Bytes::from));
    let result = Job { sampled: 1, ..JOB }.sort_as(&request, &files);
    let result = read(&result.map_err(|error| error.to_string())?);
    let names = Vec::from_iter(result.schema().fields().iter().map(|it| it.name().clone()));
    Ok(format!(
        "{}: {}",
        names.join(" "),
        json_lines(&result).replace(['"', '\n'], "")
    ))
}

#[test]
fn a_path_types_the_field_and_adds_no_column() {
    let cases: &[(&[&str], &[&str], &str)] = &[
        (
            &["a.b=double"],
            &[r#"{"k":1,"a":{"b":10,"bb":1},"c":{"b":1}}"#],
            "k a c: {k:1,a:{b:10.0,bb:1},c:{b:1}}",
        ),
        (
            &["a.b.c=int64", "a.d=double"],
            &[r#"{"k":1,"a":[{"b":{"c":"007"},"d":1},{"b":{"c":null}}]}"#],
            "k a: {k:1,a:[{b:{c:7},d:1.0},{b:{}}]}",
        ),
        (
            &["a.b.c=double"],
            &[r#"{"k":1,"a.b":{"c":1}}"#],
            "k a.b: {k:1,a.b:{c:1.0}}",
        ),
        (
            &["a.b=double"],
            &[
                r#"{"k":1}"#,
                r#"{"k":2,"a":{"b":1}}"#,
                r#"{"k":3,"a":null}"#,
            ],
            "k a: {k:1}{k:2,a:{b:1.0}}{k:3}",
        ),
    ];
    for (given, files, expected) in cases {
        assert_eq!(converted(given, files).unwrap(), *expected);
    }
}

#[test]
fn a_path_may_differ_in_case_from_the_samples() {
    let result = converted(&["a.b=double"], &[r#"{"k":1,"a":{"B":1}}"#]);
    assert_eq!(result.unwrap(), "k a: {k:1,a:{B:1.0}}");
}

#[test]
fn a_column_with_that_very_name_wins() {
    let both = converted(&["a.b=double"], &[r#"{"k":1,"a":{"b":2},"a.b":3}"#]);
    assert_eq!(both.unwrap(), "k a a.b: {k:1,a:{b:2},a.b:3.0}");
    let late = converted(&["a.b=double"], &[r#"{"k":1}"#, r#"{"k":2,"a.b":3}"#]);
    assert_eq!(late.unwrap(), "k a.b: {k:1}{k:2,a.b:3.0}");
}

#[test]
fn a_path_that_types_nothing_or_a_value_that_does_not_fit_is_refused() {
    for (records, cause) in [
        (r#"{"k":1,"a":{"c":1}}"#, "no record has that field"),
        (r#"{"k":1}"#, "no record has that field"),
        (r#"{"k":1,"a":{"b":1}}{"k":2,"a":5}"#, "kept as JSON"),
        (r#"{"k":1,"a":{"b":"free"}}"#, "line 1: `a.b` is `free`"),
    ] {
        let message = converted(&["a.b=double"], &[records]).unwrap_err();
        assert!(message.contains(cause), "{message}");
    }
}
