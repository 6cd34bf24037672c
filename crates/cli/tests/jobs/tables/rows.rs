//! Random rows, and their order, worked out with none of the product's code.

use std::cmp::Ordering;

use proptest::prelude::{Strategy, any, prop, prop_oneof};
use proptest::sample::subsequence;
use rand::prelude::*;

/// Text that a careless reader would take for the end of a field or of a row, or for a key.
const NOTES: [&str; 7] = [
    "plain",
    "a,b;c|d",
    "\"",
    "say \"hi\",\"",
    "one\r\ntwo",
    "\n7,1.5,x,2026-12-21T00:00:00Z,y\n8,2.5,x,2026-12-21T00:00:00Z,y\n",
    "\\\"}{\"amount\":1}",
];

#[derive(Clone, Debug, PartialEq)]
pub struct Row {
    /// Its place in the input.
    pub id: i64,
    /// In hundredths.
    pub amount: Option<i128>,
    pub name: Option<String>,
    /// Milliseconds after noon on 21 December 2026, UTC. Less than an hour.
    pub seen: Option<i64>,
    pub note: String,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Column {
    Amount,
    Name,
    Seen,
}

#[derive(Clone, Copy, Debug)]
pub struct Key {
    pub column: Column,
    pub descending: bool,
}

/// What rows to draw.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub seed: u64,
    pub rows: usize,
    /// About how many values each key has, besides one that a third of the rows have.
    pub values: u32,
    pub null_share: f64,
    /// How long the start is that all names share.
    pub prefix_bytes: usize,
    /// How many times the longest notes repeat themselves.
    pub repeats: usize,
}

impl Shape {
    pub fn plain(rows: usize) -> Self {
        Self {
            seed: 0,
            rows,
            values: 1000,
            null_share: 0.05,
            prefix_bytes: 4,
            repeats: 1,
        }
    }

    pub fn any() -> impl Strategy<Value = Self> {
        let fields = (
            any::<u64>(),
            prop_oneof![1..10usize, 10..2000usize, 2000..30_000usize],
            prop::sample::select(&[1, 5, 300, 1_000_000][..]),
            prop::sample::select(&[0.0, 0.1, 0.9][..]),
            prop::sample::select(&[0, 0, 11, 40, 300][..]),
            prop::sample::select(&[1, 1, 3000][..]),
        );
        fields.prop_map(
            |(seed, rows, values, null_share, prefix_bytes, repeats)| Self {
                seed,
                rows,
                values,
                null_share,
                prefix_bytes,
                repeats,
            },
        )
    }

    pub fn draw(&self) -> Vec<Row> {
        let mut random = StdRng::seed_from_u64(self.seed);
        (0..self.rows as i64)
            .map(|id| self.row(id, &mut random))
            .collect()
    }

    fn row(&self, id: i64, random: &mut StdRng) -> Row {
        // The first row has no nulls, so that every key's type can be guessed.
        let mut value = || {
            let is_null = id > 0 && random.random_bool(self.null_share);
            let is_hot = random.random_bool(0.3);
            (!is_null).then(|| random.random_range(0..self.values) * u32::from(!is_hot))
        };
        let amount = value().map(|value| match value % 4 {
            // Neighbours that are one number as a float.
            3 => (100 << 64) + i128::from(value),
            2 => -25 * i128::from(value),
            _ => 100 * i128::from(value),
        });
        let name = value().map(|value| {
            let letters = ["", " ", "a", "Z", "é", ",", "\"", "😀"];
            let tail = format!("{value:o}");
            let tail = tail.bytes().map(|digit| letters[usize::from(digit - b'0')]);
            format!(
                "n{}{}",
                "/".repeat(self.prefix_bytes),
                String::from_iter(tail)
            )
        });
        let seen = value().map(|value| i64::from(value) * 500 % 3_600_000);
        let repeats = if id % 997 == 5 { self.repeats } else { 1 };
        Row {
            id,
            amount,
            name,
            seen,
            note: NOTES.choose(random).unwrap().repeat(repeats),
        }
    }
}

impl Key {
    pub const fn ascending(column: Column) -> Self {
        Self {
            column,
            descending: false,
        }
    }

    pub fn any_list() -> impl Strategy<Value = Vec<Self>> {
        let columns = subsequence(vec![Column::Amount, Column::Name, Column::Seen], 1..=3);
        (columns.prop_shuffle(), any::<[bool; 3]>()).prop_map(|(columns, directions)| {
            let key = |(column, descending)| Self { column, descending };
            columns.into_iter().zip(directions).map(key).collect()
        })
    }

    fn compare(self, a: &Row, b: &Row) -> Ordering {
        match self.column {
            Column::Amount => self.nulls_last(&a.amount, &b.amount),
            Column::Name => self.nulls_last(&a.name, &b.name),
            Column::Seen => self.nulls_last(&a.seen, &b.seen),
        }
    }

    fn nulls_last<T: Ord>(self, a: &Option<T>, b: &Option<T>) -> Ordering {
        match (a, b) {
            (Some(a), Some(b)) if self.descending => b.cmp(a),
            (Some(a), Some(b)) => a.cmp(b),
            _ => a.is_none().cmp(&b.is_none()),
        }
    }
}

/// The value of `--by`.
pub fn by(keys: &[Key]) -> String {
    let word = |key: &Key| {
        let direction = if key.descending { ":desc" } else { "" };
        format!("{:?}{direction}", key.column).to_lowercase()
    };
    keys.iter().map(word).collect::<Vec<_>>().join(",")
}

pub fn compare(keys: &[Key], a: &Row, b: &Row) -> Ordering {
    (keys.iter()).fold(Ordering::Equal, |order, key| order.then(key.compare(a, b)))
}

/// The stable sort of `rows`.
pub fn sorted(keys: &[Key], rows: &[Row]) -> Vec<Row> {
    let mut rows = rows.to_vec();
    rows.sort_by(|a, b| compare(keys, a, b));
    rows
}
