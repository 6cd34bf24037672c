use rand::prelude::*;
use skysort_core::table::{Dialect, Format, Table};

use super::*;

/// A value that is a number or a timestamp, or nearly one. JSON allows it in quotes at least.
pub fn value(rng: &mut StdRng) -> String {
    fn pick<'a>(rng: &mut StdRng, all: &[&'a str]) -> &'a str {
        all.choose(rng).unwrap()
    }
    let digits = |rng: &mut StdRng, most| -> String {
        let count = rng.random_range(1..=most);
        (0..count)
            .map(|_| pick(rng, &["0", "1", "5", "9"]))
            .collect()
    };
    let fraction = match rng.random() {
        true => format!(".{}", digits(rng, 11)),
        false => String::new(),
    };
    match rng.random_range(0..5) {
        0 => pick(rng, &["true", "", "-", "1e5", "-9223372036854775808"]).to_owned(),
        1 | 2 => format!("{}{}{fraction}", pick(rng, &["", "-"]), digits(rng, 21)),
        _ => format!(
            "{}-{:02}-{:02}{}{:02}:59:07{fraction}{}",
            pick(rng, &["1677", "1900", "1969", "2000", "2026", "2262"]),
            rng.random_range(1..=12),
            rng.random_range(1..=31),
            pick(rng, &["T", " ", "t"]),
            rng.random_range(0..24),
            pick(rng, &["", "", "Z", "z", " UTC", "-00:00", "+0530", "-08"]),
        ),
    }
}

fn json(rng: &mut StdRng, depth: usize) -> String {
    let space = |rng: &mut StdRng| *["", "", "", "", " ", "\n\t"].choose(rng).unwrap();
    let (count, text) = (rng.random_range(0..4), value(rng));
    match rng.random_range(0..6) {
        kind if depth == 0 || kind < 2 && depth < 4 => {
            let is_object = depth == 0 || kind == 0;
            let names = [
                "a",
                "b]",
                r"\u0061",
                r#"\""#,
                "a name of more than 16 bytes",
            ];
            let inner = Vec::from_iter((0..count).map(|_| {
                let name = format!("{}\"{}\":", space(rng), names.choose(rng).unwrap());
                let name = if is_object { &name } else { "" };
                format!("{name}{}{}{}", space(rng), json(rng, depth + 1), space(rng))
            }));
            let [open, close] = if is_object { ['{', '}'] } else { ['[', ']'] };
            format!("{open}{}{}{close}", inner.join(","), space(rng))
        }
        2 => format!("\"{}\\n\"", text.repeat(9 * count)),
        3 if count == 0 => "[".repeat(MAX_DEPTH) + &"]".repeat(MAX_DEPTH),
        _ if serde_json::from_str::<serde::de::IgnoredAny>(&text).is_ok() => text,
        _ => format!("\"{text}\""),
    }
}

/// The size of the typed row for `record`, which must give that back.
fn round_trip(typer: &mut Typer, record: &str) -> usize {
    typer.parse(record.as_bytes());
    let payload = typer.payload(record.as_bytes());
    assert_eq!(payload[0], TYPED);
    assert_eq!(str::from_utf8(&typer.text(payload)), Ok(record));
    payload.len()
}

fn typer_of_sample(records: impl Iterator<Item = String>) -> Typer {
    let mut table = Table::new(Format::Jsonl);
    let mut learner = Learner::new(&table);
    records.for_each(|record| learner.add(record.as_bytes()));
    table.leads = learner.finish();
    Typer::new(&table)
}

pub fn csv_typer() -> Typer {
    Typer::new(&Table::new(Format::Csv).with(|it| {
        it.dialect = Some(Dialect {
            separator: ',',
            ..Dialect::default()
        })
    }))
}

#[test]
fn json_comes_back_byte_for_byte_whatever_the_sample_had() {
    let rng = &mut StdRng::seed_from_u64(0);
    for sampled in [0, 3, 30, 3000] {
        let mut typer = typer_of_sample((0..sampled).map(|_| json(rng, 0)));
        for _ in 0..3000 {
            round_trip(&mut typer, &json(rng, 0));
        }
    }
}

#[test]
fn csv_comes_back_byte_for_byte() {
    let (rng, mut typer) = (&mut StdRng::seed_from_u64(0), csv_typer());
    for _ in 0..20_000 {
        let [a, b, c] = [(); 3].map(|()| value(rng));
        round_trip(&mut typer, &format!("{a},\"{b}\",\"\"\",{b}\",{c}"));
    }
}

/// A worker that takes over a split has typed other records before than the first had.
#[test]
fn a_row_does_not_depend_on_the_records_before_it() {
    let rng = &mut StdRng::seed_from_u64(0);
    let records = Vec::from_iter((0..2000).map(|_| json(rng, 0)));
    let rows = |order: &mut dyn Iterator<Item = &String>| {
        let mut typer = typer_of_sample(records[..100].iter().cloned());
        Vec::from_iter(order.map(|it| typer.parse(it.as_bytes()).0.0.to_vec()))
    };
    let backwards = rows(&mut records.iter().rev());
    assert!(backwards.iter().rev().eq(&rows(&mut records.iter())));
}

#[test]
fn the_names_of_a_sample_take_no_room_but_the_keys_of_a_map_are_not_pinned() {
    let record = |key| format!(r#"{{"user":{{"number":7}},"map":{{"key{key}":1}}}}"#);
    let mut typer = typer_of_sample((0..300).map(record));
    assert_eq!(round_trip(&mut typer, r#"{"user":{"number":7}}"#), 11);
    assert!(!(typer.leads().all.iter()).any(|lead| lead.text.starts_with(b"\"key")));
}
