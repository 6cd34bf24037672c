//! Random weeks of a column `x` that is mostly of one type, and options for them.

use rand::prelude::*;
use skysort_core::table::{Compression, Request};

use crate::job::{Input, Job};

/// The usual values of a column, and whether JSON has them in quotes.
const FAMILIES: [(&[&str], bool); 7] = [
    (&["5", "7", "10", "-3", "100"], false),
    (
        &["2.5", "3.1", "10", "9.1", "9.0999999999999996", "0.125"],
        false,
    ),
    (&["true", "false"], false),
    (&["2026-03-01", "2026-03-10", "2025-12-31"], true),
    (
        &[
            "2026-03-01T09:00:00Z",
            "2026-03-01T10:30:00+02:00",
            "2026-03-10T00:00:00Z",
        ],
        true,
    ),
    (&["EU", "US", "Oslo", "A7"], true),
    (&["007", "010", "123", "A12"], true),
];
/// Values that can change a column's type.
const ODD: [&str; 12] = [
    "NA",
    "NA",
    "",
    "total",
    "007",
    "3.10",
    "7",
    "True",
    "2026-03-01 09:00",
    "03/01/2026",
    "1767225600.123456789",
    "-",
];

#[derive(Debug)]
pub struct Case {
    pub weeks: Vec<Vec<Option<&'static str>>>,
    /// Whether every week has a value that shows the type, and none has an odd one.
    pub is_ordinary: bool,
    is_json: bool,
    usual: (&'static [&'static str], bool),
    by: &'static str,
    is_unique: bool,
    condition: String,
}

impl Case {
    pub fn new(rng: &mut StdRng) -> Self {
        let (usual, is_ordinary) = (*FAMILIES.choose(rng).unwrap(), rng.random_bool(0.4));
        let mut week = || {
            Vec::from_iter(
                (0..rng.random_range(1..5)).map(|row| match rng.random_range(0..10) {
                    _ if row == 0 && is_ordinary => usual.0.last().copied(),
                    0 | 1 if !is_ordinary => ODD.choose(rng).copied(),
                    2 if row > 0 || !is_ordinary => None,
                    _ => usual.0.choose(rng).copied(),
                }),
            )
        };
        Self {
            weeks: vec![week(), week(), week()],
            is_ordinary,
            is_json: rng.random(),
            usual,
            by: ["x", "x:desc"].choose(rng).unwrap(),
            is_unique: rng.random(),
            condition: condition(usual, 2, rng),
        }
    }

    /// Whether the usual values are numbers.
    pub fn has_numbers(&self) -> bool {
        FAMILIES[..2].contains(&self.usual)
    }

    /// The ids of the rows whose fields other engines too read otherwise in CSV than among strings: `""`, the nulls
    /// that this is a duplicate of, `NA` beside numbers that are stored as strings, and `3.10` in a tie with `3.1`.
    pub fn read_in_two_ways(&self) -> Vec<usize> {
        let has = |value| self.weeks.concat().contains(&Some(value));
        let is_one = |value: Option<&str>| match value {
            Some("") => true,
            Some("NA") => has("007") || has("010") || has("3.10") && has("3.1"),
            Some("3.10") => has("3.1") && !self.is_unique,
            None => self.is_unique && has(""),
            _ => false,
        };
        let rows = self
            .weeks
            .iter()
            .enumerate()
            .flat_map(|(week, values)| values.iter().zip(10 * week..));
        Vec::from_iter(
            rows.filter(|it| !self.is_json && is_one(*it.0))
                .map(|it| it.1),
        )
    }

    /// A file for each week.
    pub fn files(&self) -> Vec<Input> {
        let files = self.weeks.iter().enumerate().map(|(week, values)| {
            let rows = values
                .iter()
                .zip(10 * week..)
                .map(|(&value, id)| self.record(id, value));
            let (name, header) = if self.is_json {
                ("jsonl", "")
            } else {
                ("csv", "id,x\n")
            };
            Input {
                path: format!("{week}.{name}"),
                bytes: (header.to_owned() + &String::from_iter(rows)).into(),
                manifest: None,
            }
        });
        files.collect()
    }

    fn record(&self, id: usize, value: Option<&str>) -> String {
        match (self.is_json, value) {
            (false, Some("")) => format!("{id},\"\"\n"),
            (false, value) => format!("{id},{}\n", value.unwrap_or_default()),
            (true, Some(text)) if self.usual.1 || !self.usual.0.contains(&text) => {
                format!("{{\"id\":{id},\"x\":\"{text}\"}}\n")
            }
            (true, value) => format!("{{\"id\":{id},\"x\":{}}}\n", value.unwrap_or("null")),
        }
    }

    /// The job that only converts.
    pub fn converting(&self) -> Job {
        let request = Request {
            keys: vec!["id".parse().unwrap()],
            to_parquet: true,
            compression: Some(Compression::None),
            ..Request::default()
        };
        Job {
            request,
            ..Job::default()
        }
    }

    /// The one that filters by `x` too.
    pub fn filtering(&self) -> Job {
        let mut job = self.converting();
        job.request.edits.condition = Some(self.condition.clone());
        job
    }

    /// The one that sorts by `x`.
    pub fn sorting(&self) -> Job {
        let mut job = self.converting();
        (job.request.keys, job.is_unique) = (vec![self.by.parse().unwrap()], self.is_unique);
        job.told = (self.is_ordinary && self.is_unique && self.usual == FAMILIES[1])
            .then(|| "x=double".parse().unwrap());
        job
    }
}

/// A condition about a column with these `usual` values, which has at most so many `levels`.
fn condition(usual: (&[&str], bool), levels: u32, rng: &mut StdRng) -> String {
    let literal = |rng: &mut StdRng| match (*usual.0.choose(rng).unwrap(), rng.random()) {
        (bare, true) if !usual.1 => bare.to_owned(),
        (time, true) if time.starts_with("202") => format!("TIMESTAMP '{time}'"),
        (text, _) => format!("'{text}'"),
    };
    match rng.random_range(0..if levels > 1 { 10 } else { 7 }) {
        0..4 => format!(
            "x {} {}",
            ["=", "<>", "<", ">="].choose(rng).unwrap(),
            literal(rng)
        ),
        4 => format!("x IN ({}, {})", literal(rng), literal(rng)),
        5 => "x IS NULL".to_owned(),
        6 => "x IS NOT NULL".to_owned(),
        way => {
            let [a, b] = [(); 2].map(|()| condition(usual, levels - 1, rng));
            format!("{a} {} {b}", ["AND", "OR", "AND NOT"][way - 7])
        }
    }
}
