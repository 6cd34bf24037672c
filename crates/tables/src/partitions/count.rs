//! Guessing how many partitions an input has. Only the forecast depends on it.

use std::collections::BTreeMap;

use skysort_core::records::Row;
use skysort_core::table::key::{self, Timestamp};
use skysort_core::table::{KeyType, Period};

use crate::parquet::bounding_seconds;
use crate::{Inferred, Listing, Sample};

/// No more partitions are guessed at than this. A longer stretch of time is taken for the work of a
/// placeholder, such as the year 9999.
const MOST_UNSEEN: f64 = 10_000.0;

/// About how many partitions an input of `bytes` has, of whose `samples` this much was `inferred`. It is 0 if
/// none are asked for.
pub fn expected_partitions(
    inferred: &Inferred,
    listing: &Listing,
    samples: &[Sample],
    bytes: u64,
) -> u64 {
    let table = &inferred.table;
    if table.partitions.is_empty() {
        return 0;
    }
    let keys = Vec::from_iter(Row::all(&inferred.rows).map(|it| table.partition_key(it.key)));
    let mut counts = BTreeMap::<&[u8], u64>::new();
    for &key in &keys {
        *counts.entry(key).or_default() += 1;
    }
    // How many rows are left for each that was sampled. Less than a half is within the error of that.
    let rest = bytes as f64 * inferred.expansion / inferred.rows.len().max(1) as f64 - 1.0;
    let seen = counts.len().max(1) as f64;
    if rest < 0.5 || table.edits.condition.is_some() {
        return seen as u64;
    }
    let mut most = seen + unseen(&counts, rest);
    // Rows that come in the order of their partitions say little of those further on.
    let is_ordered = keys.chunk_by(|a, b| a == b).count() <= counts.len().max(keys.len() / 10);
    for (index, (level, key)) in table.partitions.iter().zip(&table.keys).enumerate() {
        let folders = listing.folders.get(&key.name);
        if let Some(folder) = folders.filter(|_| level.period.is_none()) {
            most = most.max(folder.values.len() as f64);
        } else if is_ordered && key.key_type == KeyType::Timestamp {
            let of_rows = counts.keys().filter_map(|it| {
                let value = key::decode(&table.keys, it).into_iter().nth(index)??;
                Timestamp::usual_seconds(value.as_bytes().first_chunk()?)
            });
            let of_footers =
                (samples.iter()).flat_map(|it| bounding_seconds(it, table.path(&key.name)));
            let seconds = Vec::from_iter(of_rows.chain(of_footers));
            let periods = periods(&seconds, level.period.unwrap_or(Period::Day));
            most = most.max(periods.unwrap_or(0.0));
        }
    }
    most as u64
}

/// How many more values there are among `rest` times as many rows as gave these `counts`, by Chao's estimator.
fn unseen(counts: &BTreeMap<&[u8], u64>, rest: f64) -> f64 {
    let [once, twice] =
        [1, 2].map(|times| counts.values().filter(|it| **it == times).count() as f64);
    let all = once * (once - 1.0) / (2.0 * (twice + 1.0));
    all.min(once * rest).min(MOST_UNSEEN)
}

/// About how many of `period` it takes to cover all these `seconds`.
fn periods(seconds: &[i64], period: Period) -> Option<f64> {
    let hours = match period {
        Period::Hour => 1.0,
        Period::Day => 24.0,
        Period::Month => 730.0,
        Period::Year => 8760.0,
    };
    let span = seconds.iter().max()?.abs_diff(*seconds.iter().min()?);
    Some(span as f64 / (3600.0 * hours) + 1.0).filter(|it| *it <= MOST_UNSEEN)
}
