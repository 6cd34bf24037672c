//! Keys order values as a plain model does, and are the same whatever form a value came in.

use std::cmp::Ordering;

use chrono::{DateTime, FixedOffset, SecondsFormat};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use skysort_core::table::key::{self, Timestamp};
use skysort_core::table::{Compression, Format, KeyRequest, Request};

use crate::reading::{request, table};
use crate::{oracles, seeded};

fn encoded(push: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut out = Vec::new();
    push(&mut out);
    out
}

fn number(written: &str, descending: bool) -> Vec<u8> {
    encoded(|out| {
        assert!(
            key::number(written.as_bytes(), descending, out),
            "{written}"
        )
    })
}

/// Checks two encodings, in both directions, against the `order` of their values.
fn assert_order(order: Ordering, encode: impl Fn(bool) -> [Vec<u8>; 2]) {
    for (descending, order) in [(false, order), (true, order.reverse())] {
        let [a, b] = encode(descending);
        assert_eq!(a.cmp(&b), order);
        assert!(a == b || !a.starts_with(&b) && !b.starts_with(&a));
        assert!(a[0].max(b[0]) < encoded(key::null)[0]);
    }
}

/// Integers of every length, many of which end in zeros.
fn integer() -> impl Strategy<Value = i128> {
    (any::<i128>(), 0..128u32, prop_oneof![0..6u32, 0..20u32]).prop_map(|(bits, shift, zeros)| {
        let value = bits >> shift;
        value - value % 10i128.pow(zeros)
    })
}

proptest! {
    #![proptest_config(seeded(3000))]

    #[test]
    fn text_is_ordered_by_its_bytes(pair in vec(vec(select(&[0, 1, 2, 3, 4, 97, 253, 254, 255]), 0..4), 2)) {
        assert_order(pair[0].cmp(&pair[1]), |descending| {
            [0, 1].map(|i| encoded(|out| key::text(&pair[i], descending, out)))
        });
    }

    #[test]
    fn decimals_are_ordered_by_value(a in integer(), b in integer(), scale: i8) {
        for b in [b, a.saturating_add(1), a] {
            assert_order(a.cmp(&b), |descending| {
                [a, b].map(|value| encoded(|out| key::decimal(value, scale, descending, out)))
            });
        }
    }

    #[test]
    fn floats_are_ordered_by_value(a: f64, b: f64) {
        for b in [b, a.next_up()] {
            assert_order(a.partial_cmp(&b).unwrap(), |descending| {
                [a, b].map(|value| encoded(|out| key::float(value, descending, out)))
            });
        }
        prop_assert_eq!(encoded(|out| key::float(a, false, out)), number(&a.to_string(), false));
    }

    #[test]
    fn a_number_has_one_key_in_every_form(value in integer(), scale: i8, descending: bool) {
        let expected = encoded(|out| key::integer(value, descending, out));
        for written in [format!("{value}"), format!("{value:+09}"), format!(" {value}.00 "), format!("{value:E}")] {
            prop_assert_eq!(&number(&written, descending), &expected);
        }
        prop_assert_eq!(key::decode(&table(Format::Csv, "a:number").keys, &number(&value.to_string(), false)), [Some(value.to_string())]);
        let scaled = format!("{value}e{}", -i32::from(scale));
        prop_assert_eq!(number(&scaled, descending), encoded(|out| key::decimal(value, scale, descending, out)));
    }

    #[test]
    fn timestamps_are_those_of_chrono(
        seconds in -62_000_000_000..253_000_000_000i64,
        nanos in prop_oneof![Just(0), Just(250_000_000), 0..1_000_000_000u32],
        offset_minutes in -1439..1440,
    ) {
        let instant = DateTime::from_timestamp(seconds, nanos).unwrap();
        let nanoseconds = i128::from(seconds) * 1_000_000_000 + i128::from(nanos);
        let expected = encoded(|out| key::instant(nanoseconds, true, out));
        let local = instant.with_timezone(&FixedOffset::east_opt(offset_minutes * 60).unwrap());
        let keys = table(Format::Csv, "a:timestamp:desc").description.keys;
        for written in [
            local.to_rfc3339(),
            local.format("%Y/%-m/%-d %-H:%M:%S%.f %z").to_string(),
            instant.to_string(),
            instant.naive_utc().to_string(),
        ] {
            prop_assert_eq!(key::encode(&keys, &[Some(&written)]), Ok(expected.clone()));
        }
        let shown = instant.to_rfc3339_opts(SecondsFormat::AutoSi, true);
        prop_assert_eq!(key::decode(&keys, &expected), [Some(shown)]);
    }

    #[test]
    fn any_text_is_a_key_or_refused(text in "[-+ ]?[0-9.e/:-]{0,34}", bytes in vec(any::<u8>(), 0..12)) {
        oracles::keys(text.as_bytes());
        oracles::keys(&bytes);
    }
}

#[test]
fn numbers_of_any_size_are_ordered_exactly() {
    let ladder = "-inf -1e999999999 -1e400 -1e120 -18446744073709551617 -18446744073709551616 -1 \
        -1e-400 0 1e-999999999 1e-124 1e-122 1e-120 0.1 0.10000000000000000000000000000000000000001 \
        1 99 100 101 9007199254740992 9007199254740993 1e119 1e120 1e122 1e400 Infinity NaN";
    let ladder: Vec<&str> = ladder.split_whitespace().collect();
    for pair in ladder.windows(2) {
        assert_order(Ordering::Less, |descending| {
            [0, 1].map(|i| number(pair[i], descending))
        });
        oracles::keys(pair[0].as_bytes());
    }
    for (a, b) in [
        ("-0.0", "0"),
        ("010", "1e1"),
        ("-nan", "NaN"),
        ("5.", "0.5E+1"),
    ] {
        assert_eq!(number(a, false), number(b, false));
    }
    assert_eq!(
        encoded(|out| key::float(-f64::NAN, false, out)),
        number("NaN", false)
    );
}

#[test]
fn impossible_timestamps_are_refused() {
    for written in [
        "2026-02-29",
        "2100-02-29",
        "2026-04-31",
        "2026-13-01",
        "2026-00-01",
        "2026-01-00",
        "2026-01/01",
        "26-01-01",
        "2026-01-01Z",
        "2026-01-01T",
        "2026-01-01T24:00",
        "2026-01-01T09:5",
        "2026-01-01T09:05:60",
        "2026-01-01T09:05:00.",
        "2026-01-01 09:05 EST",
        "2026-01-01T09:05:00.0000000001",
        "2026-01-01T09:05+01:",
        "2026-01-01T09:05Zx",
    ] {
        assert_eq!(Timestamp::parse(written.as_bytes()), None, "{written}");
    }
    assert!(Timestamp::parse(b"2000-02-29").is_some_and(|date| !date.has_time));
}

#[test]
fn a_key_is_shown_column_by_column_even_if_it_is_cut() {
    let keys = table(Format::Csv, "a:number:desc,b:timestamp,c:text:desc")
        .description
        .keys;
    let whole = key::encode(&keys, &[Some("-1.50"), None, Some("a\0b")]).unwrap();
    let shown = |last: &str| [Some("-1.5".to_owned()), None, Some(last.to_owned())];
    assert_eq!(key::decode(&keys, &whole), shown("a\0b"));
    assert_eq!(key::decode(&keys, &whole[..whole.len() - 3]), shown("a"));
    let first = key::encode(&keys, &[Some("-15e-1")]).unwrap();
    assert_eq!(whole[..key::first_column_bytes(&keys[0], &whole)], first);
    assert!(
        key::encode(&keys, &[Some("x")])
            .unwrap_err()
            .contains("\"x\" is not a number")
    );
    assert!(
        key::encode(&keys, &[None; 4])
            .unwrap_err()
            .contains("too many")
    );
}

#[test]
fn requests_are_parsed_and_shown() {
    for (written, shown) in [
        ("a", "a"),
        (" a b:DESC:Number", "a b:number:desc"),
        ("x:y:text:asc", "x:y:text"),
    ] {
        assert_eq!(written.parse::<KeyRequest>().unwrap().to_string(), shown);
    }
    for written in ["", ":desc", "a:descending", "a:asc:desc", "a:int"] {
        let message = written.parse::<KeyRequest>().unwrap_err();
        assert!(message.starts_with(&format!("{written:?} is not a key: write NAME[")));
    }
    assert_eq!("NDJSON".parse(), Ok(Format::Jsonl));
    let message = "\"xz\" is not a compression: use one of none, gzip, zstd";
    assert_eq!("xz".parse::<Compression>(), Err(message.to_owned()));
}

#[test]
fn a_request_names_the_tables_that_it_could_give() {
    let table = table(Format::Csv, "a:number,b:text:desc");
    assert!(request("A,b:text:desc").names(&table));
    for by in ["a", "a,b", "a:text,b:desc", "a,c:desc"] {
        assert!(!request(by).names(&table), "{by}");
    }
    let to_parquet = Request {
        to_parquet: true,
        ..request("a,b:desc")
    };
    assert!(!to_parquet.names(&table));
    let table = table.with(|it| {
        it.output = Format::Parquet;
        it.compression = Compression::Zstd;
    });
    assert!(to_parquet.names(&table));
    assert_eq!(
        table.to_string(),
        "csv by a:number,b:text:desc, to zstd parquet"
    );
}
