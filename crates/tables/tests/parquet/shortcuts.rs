//! What the sample has pinned saves scanning records and looking at their values, and changes nothing else.

use bytes::Bytes;
use rand::prelude::*;

use crate::support::*;

/// Values that are alike, and some that are nearly so.
const FAMILIES: [&[&str]; 9] = [
    &[
        "0",
        "7",
        "-3",
        "99999999999",
        "100000000000",
        "123456789012345",
    ],
    &[
        "9007199254740993",
        "-9223372036854775808",
        "18446744073709551615",
        "-0",
    ],
    &[
        "1.5",
        "-0.25",
        "12.123456789",
        "0.30000000000000004",
        "1e3",
        "2.5E-7",
        "NaN",
    ],
    &[
        r#""2026-01-05T09:30:00""#,
        r#""1969-12-31 23:59:59.25""#,
        r#""2026-01-05T09:30:00.123456789""#,
        r#""2026-01-05""#,
    ],
    &[
        r#""2026-01-05T09:30:00.5Z""#,
        r#""2024-02-29T00:00:00-08:00""#,
        r#""1970-01-01T00:00:00Z""#,
        r#""9999-12-31T00:00:00Z""#,
    ],
    &[r#""a""#, r#""""#, r#""\"\u00e9""#, r#""é""#, r#""\ud83d""#],
    &["true", "false", "null"],
    &[
        r#"{"x":1,"y":"b"}"#,
        "{}",
        r#"{"y":null,"x":2.5}"#,
        r#"{"x":1,"x":2}"#,
        r#"{"x":1,"X":2}"#,
    ],
    &["[]", "[1,2]", "[ 3 ]", r#"[{"x":1},{}]"#, "[[null]]"],
];

/// Records whose members mostly keep to a family, and to their order.
fn records(rng: &mut StdRng) -> Vec<String> {
    let families = [(); 4].map(|()| *FAMILIES.choose(rng).unwrap());
    let families = [&[FAMILIES[rng.random_range(0..7)]], &families[..]].concat();
    let usual = Vec::from_iter(
        families
            .iter()
            .map(|it| &it[..rng.random_range(1..=it.len())]),
    );
    let record = |number| {
        let mut members = Vec::new();
        for (name, usual) in ["key", "b", "c", "d", "e"].into_iter().zip(&usual) {
            let mut is_odd = |one_in| number > 5 && rng.random_ratio(1, one_in);
            let (has_odd_name, has_odd_value, is_missing) = (is_odd(400), is_odd(100), is_odd(30));
            let name = if has_odd_name {
                ["key", "KEY", "b", "B", "new"].choose(rng).unwrap()
            } else {
                name
            };
            let family = if has_odd_value {
                FAMILIES.choose(rng).unwrap()
            } else {
                usual
            };
            members.extend(
                (!is_missing).then(|| format!("\"{name}\":{}", family.choose(rng).unwrap())),
            );
        }
        if rng.random_ratio(1, 20) {
            members.shuffle(rng);
        }
        format!("{{{}}}\n", members.join(","))
    };
    (0..40).map(record).collect()
}

#[test]
fn results_and_refusals_are_those_of_a_job_that_has_pinned_nothing() {
    let (mut sorted, mut refused) = (0, 0);
    for seed in 0..1500 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let records = records(rng);
        let sample = records[..*[5, 40].choose(rng).unwrap()].concat();
        let name = *[
            "a.jsonl",
            "a.jsonl",
            "day=2026-01-05/shop=7/a.jsonl",
            "new=1/a.jsonl",
        ]
        .choose(rng)
        .unwrap();
        let Ok(mut table) = table_in_folders(&[(name.to_owned(), sample.into())]) else {
            continue;
        };
        assert_eq!(table.folders.len(), name.matches('=').count());
        table.edits.sets_aside = rng.random();
        table.keys[0].descending = rng.random();
        let mut text = records.concat().into_bytes();
        let (at, byte) = (
            rng.random_range(text.len() / 4..text.len()),
            *b"{}[],:\"\\0.e- \n\xff".choose(rng).unwrap(),
        );
        match seed % 6 {
            0 => text[at] = byte,
            1 => text.insert(at, byte),
            2 => _ = text.remove(at),
            _ => {}
        }
        let files = [(name.to_owned(), Bytes::from(text))];
        let outcome = JOB.sort_files(&table, &files).map_err(|it| it.to_string());
        assert!(!std::mem::take(&mut table.leads).is_empty());
        assert_eq!(
            outcome,
            JOB.sort_files(&table, &files).map_err(|it| it.to_string()),
            "{seed}"
        );
        *if outcome.is_ok() {
            &mut sorted
        } else {
            &mut refused
        } += 1;
    }
    assert!(sorted > 500 && refused > 200, "{sorted}, {refused}");
}
