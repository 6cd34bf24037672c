//! Numbers stay numbers, however they are printed. Each sort also checks that its keys read back.

use arrow_array::cast::AsArray;
use arrow_array::types::{Decimal128Type, Float64Type};
use arrow_schema::DataType;
use bytes::Bytes;
use rand::prelude::*;

use crate::support::*;

/// The ways in which programs print a double so that it reads back.
const PRINTERS: [fn(f64) -> String; 5] = [
    |value| format!("{value:?}"),
    |value| format!("{value:.16e}"),
    |value| format!("{value:.18e}"),
    |value| format!("{value:.30}"),
    |value| {
        format!(
            "{value:.0$}",
            (16 - value.abs().log10() as i32).max(1) as usize + 6
        )
    },
];

/// Files of CSV or JSON, in which `v` has these `values`.
fn files(values: &[String], is_json: bool) -> Vec<Bytes> {
    let row = |value: &String| match is_json {
        true => format!("{{\"k\":1,\"v\":{value}}}\n"),
        false => format!("1,{value}\n"),
    };
    let header = if is_json { "" } else { "k,v\n" };
    let file = |values: &[String]| format!("{header}{}", String::from_iter(values.iter().map(row)));
    values.chunks(7).map(|it| file(it).into()).collect()
}

#[test]
fn doubles_are_stored_as_themselves_whoever_prints_them() {
    for seed in 0..200 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let number = |_| match rng.random_range(0..3) {
            0 => f64::from(rng.random_range(-99..99)),
            1 => f64::from(rng.random_range(-9999..9999)) / 100.0,
            _ => rng.random_range(-1.0..1.0) * 10f64.powi(rng.random_range(-3..9)),
        };
        let mut numbers = Vec::from_iter((0..20).map(number));
        let printed = (numbers.iter()).map(|&it| PRINTERS.choose(rng).unwrap()(it));
        let files = files(&Vec::from_iter(printed), seed % 2 == 0);
        for by in ["k", "v"] {
            let result = read(&JOB.sort(by, &files).unwrap());
            assert_eq!(*result["v"].data_type(), DataType::Float64, "seed {seed}");
            let found = result["v"].as_primitive::<Float64Type>().values();
            assert_eq!(found[..], numbers, "seed {seed}");
            numbers.sort_by(f64::total_cmp);
        }
    }
}

#[test]
fn numbers_that_no_double_keeps_are_stored_as_exact_decimals() {
    for seed in 0..100 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let places: u32 = rng.random_range(0..=27);
        let scale = places.next_multiple_of(9);
        let limit = 10i128.pow(38 - (scale - places));
        let mut numbers = Vec::from_iter((0..20).map(|_| rng.random_range(1 - limit..limit)));
        let print = |&digits: &i128| {
            let sign = if digits < 0 { "-" } else { "" };
            let (unit, width) = (10i128.pow(places), places as usize);
            let (whole, fraction) = (digits.abs() / unit, digits.abs() % unit);
            match places {
                0 => digits.to_string(),
                _ => format!("{sign}{whole}.{fraction:0width$}"),
            }
        };
        let files = files(&Vec::from_iter(numbers.iter().map(print)), seed % 2 == 0);
        numbers
            .iter_mut()
            .for_each(|it| *it *= 10i128.pow(scale - places));
        for by in ["k", "v"] {
            let result = read(&JOB.sort(by, &files).unwrap());
            let expected = DataType::Decimal128(38, scale as i8);
            assert_eq!(*result["v"].data_type(), expected, "seed {seed}");
            let found = result["v"].as_primitive::<Decimal128Type>().values();
            assert_eq!(found[..], numbers, "seed {seed}");
            numbers.sort();
        }
    }
}

#[test]
fn a_key_of_integers_that_doubles_happen_to_equal_stays_integers() {
    let ids = [1i64 << 60, (1 << 60) + 4096].map(|id| id.to_string());
    let result = read(&JOB.sort("v", &files(&ids, false)).unwrap());
    assert_eq!(*result["v"].data_type(), DataType::Int64);
}

#[test]
fn a_key_of_booleans_is_stored_as_booleans_in_any_spelling() {
    let values = ["true", "False", "", "TRUE", "false"].map(str::to_owned);
    let result = JOB.sort("v:desc", &files(&values, false)).unwrap();
    let found = Vec::from_iter(read(&result)["v"].as_boolean());
    assert_eq!(
        found,
        [Some(true), Some(true), Some(false), Some(false), None]
    );
    assert!(footer(&result).row_group(0).sorting_columns().is_some());
}

#[test]
fn amounts_are_doubles_unless_one_has_two_spellings_or_there_are_too_many_to_tell() {
    let type_of = |count: usize, last: &str| {
        let padded = (0..count).map(|whole| format!("{whole}.50"));
        let values = Vec::from_iter(padded.chain([last.to_owned()]));
        let result = read(&JOB.sort("k", &files(&values, false)).unwrap());
        result["v"].data_type().clone()
    };
    assert_eq!(type_of(499, "3.1"), DataType::Float64);
    assert_eq!(type_of(499, "3.5"), DataType::Utf8);
    assert_eq!(type_of(500, "3.1"), DataType::Utf8);
    assert_eq!(type_of(500, "3.15"), DataType::Float64);
}

#[test]
fn spaces_that_align_a_column_are_no_part_of_its_values() {
    for (values, expected) in [
        (["  9.0999999999999996", " 20.5"], "9.1 20.5"),
        (["  7", " 12 "], "7 12"),
        ([" false", "  True"], "false true"),
        (
            [" 1.00000000000000001", " 2"],
            "1.000000000000000010 2.000000000000000000",
        ),
    ] {
        for by in ["k", "v"] {
            let result = read(
                &JOB.sort(by, &files(&values.map(str::to_owned), false))
                    .unwrap(),
            );
            let rows = json_lines(&result).replace("{\"k\":1,\"v\":", "");
            assert_eq!(rows.replace("}\n", " ").trim_end(), expected);
        }
    }
}
