//! Keys from each type of column.

use std::sync::Arc;

use arrow_array::*;
use arrow_buffer::i256;
use skysort_core::table::key;

use crate::support::*;

/// Checks that the keys of `column` are those of the same values `written` as text.
fn check(by: &str, column: impl Array + 'static, written: &[Option<&str>]) {
    let bytes = write(&batch([("Key", Arc::new(column))]));
    for by in [by.to_owned(), format!("{by}:desc")] {
        let table = table_of(&request(&by), std::slice::from_ref(&bytes)).unwrap();
        let (rows, _) = JOB
            .decode(&table, &(Arc::new(named(0, &bytes)) as _), &bytes)
            .unwrap();
        let expected = written
            .iter()
            .map(|value| key::encode(&table.keys, &[*value]).unwrap());
        assert!(
            rows.into_iter().map(|(key, _)| key).eq(expected),
            "{by} {written:?}"
        );
    }
}

#[test]
fn numbers_have_the_keys_that_they_have_in_text() {
    check(
        "key",
        Int8Array::from(vec![Some(-128), None, Some(0)]),
        &[Some("-128"), None, Some("0")],
    );
    check(
        "key",
        Int64Array::from(vec![i64::MIN, 256]),
        &[Some("-9223372036854775808"), Some("256")],
    );
    check(
        "key",
        UInt32Array::from(vec![u32::MAX]),
        &[Some("4294967295")],
    );
    check(
        "key",
        UInt64Array::from(vec![u64::MAX]),
        &[Some("18446744073709551615")],
    );
    check(
        "key",
        BooleanArray::from(vec![true, false]),
        &[Some("1"), Some("0")],
    );
    check(
        "key",
        Float32Array::from(vec![0.1, -0.0, f32::NEG_INFINITY]),
        &[Some("0.1"), Some("0"), Some("-inf")],
    );
    check(
        "key",
        Float64Array::from(vec![0.1, -f64::NAN]),
        &[Some("0.1"), Some("NaN")],
    );
    check(
        "key",
        Float16Array::from(vec![half::f16::from_f32(-1.5)]),
        &[Some("-1.5")],
    );
}

#[test]
fn so_do_decimals_of_every_size() {
    for precision in [9, 18, 38] {
        let column =
            Decimal128Array::from(vec![-12_345, 0, 256]).with_precision_and_scale(precision, 3);
        check(
            "key",
            column.unwrap(),
            &[Some("-12.345"), Some("0"), Some("0.256")],
        );
    }
    let large = "123456789012345678901234567890123456789012345678901234567890";
    let values =
        [large, &format!("-{large}"), "-256", "0"].map(|digits| i256::from_string(digits).unwrap());
    let column = Decimal256Array::from(values.to_vec())
        .with_precision_and_scale(70, 2)
        .unwrap();
    check(
        "key",
        column,
        &[
            Some(&format!("{large}e-2")),
            Some(&format!("-{large}e-2")),
            Some("-2.56"),
            Some("0"),
        ],
    );
}

#[test]
fn so_do_dates_and_timestamps() {
    check(
        "key",
        Date32Array::from(vec![-1, 2_932_896]),
        &[Some("1969-12-31"), Some("9999-12-31")],
    );
    check(
        "key",
        TimestampMillisecondArray::from(vec![-1, 0]),
        &[Some("1969-12-31T23:59:59.999"), Some("1970-01-01")],
    );
    check(
        "key",
        TimestampMicrosecondArray::from(vec![1_500_000]),
        &[Some("1970-01-01T01:00:01.5+01:00")],
    );
    check(
        "key",
        TimestampNanosecondArray::from(vec![1]),
        &[Some("1970-01-01T00:00:00.000000001Z")],
    );
}

#[test]
fn strings_are_text_unless_they_are_given_a_type() {
    let strings = || StringArray::from(vec![Some("010"), Some(""), None]);
    check("key", strings(), &[Some("010"), Some(""), None]);
    check("key:number", strings(), &[Some("10"), None, None]);
    check(
        "key:timestamp",
        StringArray::from(vec!["2026-01-05 09:30"]),
        &[Some("2026-01-05T09:30:00Z")],
    );
}
