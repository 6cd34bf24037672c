//! An option that drops rows needs its column.
//!
//! A missing column is null in a row, and in a file among others. But if all the new files lack it, or a whole earlier
//! result does, it has been renamed or left out, and `--where` or `--unique` would drop sound rows. A sample cannot
//! show that no row has a column, so the first pass notes which columns it has met.

mod groups;

use std::ops::Add;

use serde::{Deserialize, Serialize};

use self::groups::{Groups, Lack, room};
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
    /// Which of the condition's columns the new files have, and then each
    /// [unfiltered result](crate::table::Schema::unfiltered_results). They need those if it has left out a row of theirs.
    compared: Groups,
    /// Which of the identifying keys each [rekeyed result](crate::table::Schema::rekeyed_results) has. It needs those if a
    /// row of it was kept.
    rekeyed: Groups,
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
        let compared = Vec::from_iter(schema.compared.iter().map(has));
        let identifying = Vec::from_iter(keys().take(table.identifying_keys().len()));
        let rekeyed = schema.rekeyed_results.iter().position(|it| it == job);
        Self {
            new_records: stretch.records * u64::from(is_new),
            new_keys: bits(keys()) * u64::from(is_new),
            lacked_keys: bits(keys().map(|it| !it))
                * u64::from(stretch.has_kept && stretch.shows_lack),
            compared: match is_judged {
                true => Groups::of(
                    result.map_or(0, |it| it + 1),
                    stretch.has_filtered,
                    &compared,
                ),
                false => Groups::default(),
            },
            rekeyed: (rekeyed.map(|it| Groups::of(it, stretch.has_kept, &identifying)))
                .unwrap_or_default(),
        }
    }

    /// Fails if all the new files of `table`, or all those of a result, lack a column that they need: one of the
    /// condition, the time of a period, or if the job `is_unique`, a key that tells a duplicate.
    pub fn check(&self, table: &Description, is_unique: bool) -> Result<(), String> {
        let (columns, results) = (&table.schema.compared, &table.schema.unfiltered_results);
        if let Some(lack) = self.compared.first_lack(columns.len()) {
            let name = &columns[lack.column];
            return Err(match lack.group.checked_sub(1) {
                Some(result) => {
                    let (subject, advice) =
                        wording(&lack, &results[result], room(columns.len()) - 1);
                    format!(
                        "{subject} has no `{name}`, and was not made with this very --where, which would leave out its \
                         rows. Sort the new files alone with these options, and merge the two results without them{advice}"
                    )
                }
                None => format!(
                    "no new file has `{name}`, so --where would leave out their rows as nulls. If the column has been \
                     renamed or is gone, pass a --where that fits them, and to a table --no-inherit too. Beside an \
                     earlier result, sort them alone with it, and merge the two results without it"
                ),
            });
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
        let keys = table.identifying_keys();
        if let Some(lack) = self.rekeyed.first_lack(keys.len()) {
            let job = &table.schema.rekeyed_results[lack.group];
            let (subject, advice) = wording(&lack, job, room(keys.len()));
            return Some(keyless(&format!("{subject} has no"), &keys[lack.column].name) + &advice);
        }
        let mut keys = (0..BITS).zip(keys);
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

/// What to call the result of `job` that has this `lack`, and any further advice, if so many results have `room`.
fn wording(lack: &Lack, job: &str, room: usize) -> (String, String) {
    let result = format!("the earlier result with the files part-{job}-*");
    match lack.is_partial {
        true => (
            format!("some or all of {result}"),
            format!(
                ". If it is JSON whose other rows have that member, merge at most {room} results at a time"
            ),
        ),
        false => (result, String::new()),
    }
}
