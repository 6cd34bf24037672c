//! An option that drops rows needs its column.
//!
//! A missing column is null in a row, and in a file among others. But if all the new files lack it, or a whole earlier
//! result does, it has been renamed or left out, and `--where` or `--unique` would drop sound rows. A sample cannot
//! show that no row has a column, so the first pass notes which columns it has met.

use std::ops::Add;

use serde::{Deserialize, Serialize};

use crate::table::Description;

const BITS: usize = u64::BITS as usize;

/// Which of the columns that decide a row's fate some files have. Those of different splits add up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Presence {
    /// How many rows the new files have, whether or not they were kept.
    pub new_records: u64,
    /// A bit for each key that a new file has.
    new_keys: u64,
    /// A bit for each key that some file lacks, though rows of it were kept.
    lacked_keys: u64,
    /// Some bits for the new files, and then for each [unfiltered result](crate::table::Schema::unfiltered_results):
    /// whether the condition has left out any of their rows, and which of its columns they have.
    compared: u64,
    /// Some bits for each [rekeyed result](crate::table::Schema::rekeyed_results): whether any of its rows was kept, and
    /// which of the identifying keys its rows have.
    #[serde(default)]
    rekeyed: u64,
}

/// What one stretch of a file has shown.
pub struct Stretch<'a> {
    /// The job in the file's name, if it is a part of a result.
    pub job: Option<&'a str>,
    /// How many rows it has.
    pub records: u64,
    /// Whether the condition has left out any.
    pub has_filtered: bool,
    /// Whether any was kept.
    pub has_kept: bool,
    /// Whether a key that they all lack is one that the file lacks.
    pub shows_lack: bool,
    /// Whether the file or one of the rows has the column at a path.
    pub has: &'a dyn Fn(&[String]) -> bool,
}

impl Presence {
    /// What a `stretch` of a file of `table` adds. The parts of results count as new files if it `joins_table`.
    pub fn of(table: &Description, joins_table: bool, stretch: &Stretch<'_>) -> Self {
        let has = |name: &String| (stretch.has)(table.path(name));
        let keys = || table.keys.iter().map(|it| has(&it.name));
        let is_new = (stretch.job.is_none() || joins_table) && stretch.records > 0;
        let (schema, job) = (&table.schema, stretch.job.unwrap_or_default());
        let result = schema.unfiltered_results.iter().position(|it| it == job);
        let is_judged = stretch.records > 0 && !schema.filtered_results.iter().any(|it| it == job);
        let compared = [stretch.has_filtered]
            .into_iter()
            .chain(schema.compared.iter().map(has));
        let identifying = table.identifying_keys().iter().map(|it| has(&it.name));
        let own = bits([stretch.has_kept].into_iter().chain(identifying));
        let rekeyed = schema.rekeyed_results.iter().position(|it| it == job);
        Self {
            new_records: stretch.records * u64::from(is_new),
            new_keys: bits(keys()) * u64::from(is_new),
            lacked_keys: bits(keys().map(|it| !it))
                * u64::from(stretch.has_kept && stretch.shows_lack),
            compared: (bits(compared) * u64::from(is_judged)) << first_bit(table, result),
            rekeyed: rekeyed.map_or(0, |it| own << first_rekeyed_bit(table, it)),
        }
    }

    /// Fails if all the new files of `table`, or all those of a result, lack a column that they need: one of the
    /// condition, the time of a period, or if the job `is_unique`, a key that tells a duplicate.
    pub fn check(&self, table: &Description, is_unique: bool) -> Result<(), String> {
        let results = table.schema.unfiltered_results.iter().enumerate();
        for result in [None].into_iter().chain(results.map(Some)) {
            let own = self.compared >> first_bit(table, result.map(|it| it.0));
            let mut columns = (1..BITS).zip(&table.schema.compared);
            let lacked = columns.find(|it| own & 1 == 1 && own >> it.0 & 1 == 0);
            match (lacked, result) {
                (Some((_, name)), Some((_, job))) => {
                    return Err(format!(
                        "the earlier result with the files part-{job}-* has no `{name}`, and was not made with this \
                         very --where, which would leave out its rows. Sort the new files alone with these options, \
                         and merge the two results without them"
                    ));
                }
                (Some((_, name)), None) => {
                    return Err(format!(
                        "no new file has `{name}`, so --where would leave out their rows as nulls. If the column has \
                         been renamed or is gone, pass a --where that fits them, and to a table --no-inherit too. \
                         Beside an earlier result, sort them alone with it, and merge the two results without it"
                    ));
                }
                (None, _) => {}
            }
        }
        let is_period = |at: usize| {
            table
                .partitions
                .get(at)
                .is_some_and(|it| it.period.is_some())
        };
        let is_needed = |at| is_period(at) || is_unique && at < table.identifying_keys().len();
        let mut keys = (0..BITS).zip(&table.keys).filter(|it| is_needed(it.0));
        match keys.find(|it| self.new_records > 0 && self.new_keys >> it.0 & 1 == 0) {
            Some((index, key)) if is_period(index) => Err(format!(
                "no new file has `{}`, so all their rows would go to the partition of nulls. Give the files that \
                 column, even if it is empty, or leave them out with --exclude",
                key.name
            )),
            Some((_, key)) => Err(keyless("no new file has", &key.name)),
            None => Ok(()),
        }
    }

    /// Why no row of `table` may be dropped as a duplicate of a null, if a whole file or result lacks a key.
    pub fn objection_to_equal_nulls(&self, table: &Description) -> Option<String> {
        for (result, job) in table.schema.rekeyed_results.iter().enumerate() {
            let own = self.rekeyed >> first_rekeyed_bit(table, result);
            let mut keys = (1..BITS).zip(table.identifying_keys());
            if let Some((_, key)) = keys.find(|it| own & 1 == 1 && own >> it.0 & 1 == 0) {
                let lack = format!("the earlier result with the files part-{job}-* has no");
                return Some(keyless(&lack, &key.name));
            }
        }
        let mut keys = (0..BITS).zip(table.identifying_keys());
        let (_, key) = keys.find(|it| self.lacked_keys >> it.0 & 1 == 1)?;
        Some(keyless("some file has no", &key.name))
    }
}

impl Add for Presence {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            new_records: self.new_records.saturating_add(other.new_records),
            new_keys: self.new_keys | other.new_keys,
            lacked_keys: self.lacked_keys | other.lacked_keys,
            compared: self.compared | other.compared,
            rekeyed: self.rekeyed | other.rekeyed,
        }
    }
}

fn keyless(lack: &str, name: &str) -> String {
    format!(
        "{lack} `{name}`, so different rows would be dropped as duplicates of a null. Give such files that column, or \
         leave them out with --exclude. Or sort them by keys that they have, with another --by"
    )
}

/// The first 64 of `flags`, from the lowest bit up.
fn bits(flags: impl Iterator<Item = bool>) -> u64 {
    let numbered = (0..BITS).zip(flags);
    numbered.map(|(bit, flag)| u64::from(flag) << bit).sum()
}

/// Where [`Presence::compared`] has the bits of the new files, or of the `result` with this number. Results that find no
/// room share the bits of others.
fn first_bit(table: &Description, result: Option<usize>) -> usize {
    let width = 1 + table.schema.compared.len();
    let places = (BITS / width).saturating_sub(1);
    let place = result.and_then(|it| it.checked_rem(places));
    place.map_or(0, |it| (it + 1) * width)
}

/// Where [`Presence::rekeyed`] has the bits of the `result` with this number. Results that find no room share the bits of
/// others.
fn first_rekeyed_bit(table: &Description, result: usize) -> usize {
    let width = 1 + table.identifying_keys().len();
    result.checked_rem(BITS / width).unwrap_or(0) * width
}
