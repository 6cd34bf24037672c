//! Folders' values beside files that have the column themselves.

use bytes::Bytes;
use parquet::data_type::{BoolType, DoubleType, FloatType, Int32Type, Int64Type};

use crate::support::*;

/// The type and the values of `x`, in the result of an `own` file, if any, and of `folders`.
fn column(own: Option<Bytes>, folders: &[&str]) -> Result<(String, String), String> {
    let other = write_column::<Int64Type>("int64 other", &[1]);
    let others = folders
        .iter()
        .map(|value| (format!("x={value}/a"), other.clone()));
    let files = own
        .map(|own| ("own".to_owned(), own))
        .into_iter()
        .chain(others);
    let result = sort_in_folders(&Vec::from_iter(files)).map_err(|error| error.to_string())?;
    let result = read(&result);
    let only = result.project(&[result.schema().index_of("x").unwrap()]);
    let values = json_lines(&only.unwrap())
        .replace("{\"x\":", "")
        .replace("}\n", " ");
    Ok((
        result["x"].data_type().to_string(),
        values.trim_end().to_owned(),
    ))
}

fn int32(annotation: &str) -> Option<Bytes> {
    Some(write_column::<Int32Type>(
        &format!("int32 x {annotation}"),
        &[7],
    ))
}

fn double() -> Option<Bytes> {
    Some(write_column::<DoubleType>("double x", &[7.5]))
}

#[test]
fn folder_values_take_the_type_of_the_files() {
    let unsigned = Some(write_column::<Int64Type>("int64 x (UINT_64)", &[7]));
    let boolean = Some(write_column::<BoolType>("boolean x", &[true]));
    let null = "__HIVE_DEFAULT_PARTITION__";
    for (own, folders, column_type, values) in [
        (
            int32(""),
            &["-2026", "01", null][..],
            "Int32",
            "7 -2026 1 {",
        ),
        (int32("(UINT_8)"), &["255"], "UInt8", "7 255"),
        (
            unsigned,
            &["18446744073709551615"],
            "UInt64",
            "7 18446744073709551615",
        ),
        (
            int32("(DECIMAL(5,2))"),
            &["2.25"],
            "Decimal128(5, 2)",
            "0.07 2.25",
        ),
        (boolean, &["False"], "Boolean", "true false"),
        (double(), &["2", "1e-07"], "Float64", "7.5 2.0 1.0e-7"),
    ] {
        assert_eq!(
            column(own, folders),
            Ok((column_type.to_owned(), values.to_owned()))
        );
    }
}

#[test]
fn a_folder_value_that_the_files_type_cannot_hold_widens_it() {
    let single = || Some(write_column::<FloatType>("float x", &[1.5]));
    for (own, value, column_type, values) in [
        (int32(""), "2147483648", "Int64", "7 2147483648"),
        (int32("(INT_8)"), "128", "Int64", "7 128"),
        (int32("(UINT_8)"), "-1", "Int64", "7 -1"),
        (single(), "16777217", "Float64", "1.5 16777217.0"),
        (single(), "0.123456789", "Float64", "1.5 0.123456789"),
    ] {
        assert_eq!(
            column(own, &[value]),
            Ok((column_type.to_owned(), values.to_owned()))
        );
    }
    assert_eq!(column(single(), &["inf"]).unwrap().0, "Float32");
}

#[test]
fn a_folder_value_that_would_change_is_refused() {
    for (own, value) in [
        (int32(""), "007"),
        (int32("(DECIMAL(9,2))"), "007"),
        (int32("(DECIMAL(9,2))"), "12E3"),
        (int32("(DATE)"), "2026-01-01T00:00+05:00"),
        (double(), "12E3"),
        (double(), "+44"),
        (double(), "0.10000000000000000001"),
    ] {
        let message = column(own, &[value]).expect_err(value);
        assert!(message.contains("column `x`"), "{message}");
    }
}

/// They are two doubles, but one key.
#[test]
fn zeros_with_and_without_a_sign_stay_apart() {
    assert_eq!(column(None, &["0", "-0"]).unwrap().0, "Utf8");
}

#[test]
fn a_folders_value_joins_floats_of_32_bits_if_it_reads_back() {
    let own = || Some(write_column::<FloatType>("float x", &[1.5]));
    let joined = column(own(), &["2.50", "0.1", "-3"]).unwrap();
    assert_eq!(joined, ("Float32".into(), "1.5 2.5 0.1 -3.0".into()));
    for folders in [&["12E3"][..], &["4.1", "4.10"], &["0", "-0"]] {
        assert!(column(own(), folders).is_err(), "{folders:?}");
    }
}
