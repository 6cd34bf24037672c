//! Making each row's key start with its partition.
//!
//! A format's decoder gives a partition the value of its column, as it does any key. That leaves two
//! things to do. A period needs its first instant in place of the row's own, and a file of a result
//! may have left the column to its folder.

mod count;
mod splices;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Bound;

use skysort_core::records::Row;
use skysort_core::table::{
    ColumnType, Format, Key, KeyType, Partition, Period, Pin, Request, Source, Table, key,
};
use skysort_core::word;

pub use self::count::expected_partitions;
use self::splices::Splices;
use crate::folders::Values;
use crate::listing::job_of;
use crate::parquet::folders::are_typed;
use crate::transform::Condition;
use crate::types::value::is_null_word;
use crate::{Error, File, Inferred, Rows};

/// Rows pass through a buffer of this size, which stays in the cache.
const CHUNK_BYTES: usize = 64 << 10;
/// How many periods of one partition are remembered.
const MOST_PERIODS: usize = 1 << 14;

/// Completes the rows of one table.
pub(crate) struct Partitioner {
    levels: Vec<Level>,
    splices: Option<Splices>,
    /// The table, if it is a result whose files are trimmed.
    trimmed: Option<Table>,
    key: Vec<u8>,
    payload: Vec<u8>,
}

struct Level {
    key: Key,
    period: Option<Period>,
    /// The key at which each period that has been seen starts, by the one at which it ends.
    starts: BTreeMap<Vec<u8>, Vec<u8>>,
    /// What the folder of the current file gives, if that counts.
    given: Option<Vec<u8>>,
    /// Whether a row has had an infinite time, which is in no period.
    is_endless: bool,
    /// Its partition, if that takes the place of a column which the input's own folders of that name would give.
    hiding: Option<Partition>,
    /// The value of such a folder of the current file, and a key that it stands for. That is empty while none is known.
    hidden: Option<(String, Vec<u8>)>,
    /// Whether a row has had another.
    is_contradicted: bool,
}

impl Partitioner {
    /// Nothing if the rows of `table` are complete as they are decoded.
    pub fn new(table: &Table) -> Option<Self> {
        // An Iceberg table that has such partitions already can have no such column.
        let has_choice = table.target.iter().all(|it| it.columns.is_none());
        let hides = |it: &&Partition| {
            it.period.is_some()
                && has_choice
                && !table.no_folder_columns
                && table.edits.keeps(&it.name)
        };
        let levels = table.partitions.iter().zip(&table.keys);
        let levels = Vec::from_iter(levels.map(|(partition, key)| Level {
            key: key.clone(),
            period: partition.period,
            starts: BTreeMap::new(),
            given: None,
            is_endless: false,
            hiding: Some(partition).filter(hides).cloned(),
            hidden: None,
            is_contradicted: false,
        }));
        let trimmed = (table.is_result && table.trims_files()).then(|| table.clone());
        let splices = Splices::of(table);
        (trimmed.is_some() || splices.is_some() || levels.iter().any(|it| it.period.is_some()))
            .then(|| Self {
                levels,
                splices,
                trimmed,
                key: Vec::new(),
                payload: Vec::new(),
            })
    }

    /// Completes what `decode` gives of `file`, and passes it on to `rows`.
    pub fn pass(
        &mut self,
        file: &dyn File,
        rows: &mut Rows<'_>,
        decode: impl FnOnce(&mut Rows<'_>) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let name = file.name();
        self.splices.iter_mut().for_each(|it| it.begin_file(name));
        (self.levels.iter_mut()).for_each(|it| it.begin_file(file.path()));
        if let Some(table) = &self.trimmed {
            let stray = || Error::Input(format!("{name} is in no partition's folder"));
            let mut rest = table.key_of_folder(name).ok_or_else(stray)?;
            for level in &mut self.levels {
                let own = rest.drain(..key::first_column_bytes(&level.key, &rest));
                level.given = level.period.is_none().then(|| own.collect());
            }
        }
        let mut deliver = |chunk: &mut Vec<u8>| {
            Row::all(chunk).try_for_each(|row| rows.push(self.complete(row)))?;
            chunk.clear();
            io::Result::Ok(())
        };
        let mut decoded = Rows::new(CHUNK_BYTES, &mut deliver);
        decode(&mut decoded)?;
        decoded.flush()?;
        if let Some(level) = self.levels.iter().find(|it| it.is_contradicted)
            && let Some(Partition { name: own, .. }) = &level.hiding
        {
            return Err(Error::Input(format!(
                "{name}: a row's `{}` is not in the period that the folder `{own}=` names, and the result's folders \
                 would hide that value. Give --partition-by another name to keep both, or pass --drop {}",
                level.key.name,
                word!("{own}")
            )));
        }
        match self.levels.iter().find(|it| it.is_endless) {
            Some(level) => Err(Error::Input(format!(
                "{name}: `{}` has an infinite time, which is in no period. To partition such rows with the nulls, pass \
                 --null=infinity --null=-infinity",
                level.key.name
            ))),
            None => Ok(()),
        }
    }

    #[inline]
    fn complete<'a>(&'a mut self, row: Row<'a>) -> Row<'a> {
        let Row { mut key, payload } = row;
        self.key.clear();
        let mut outer_bytes = 0;
        for level in &mut self.levels {
            let own;
            (own, key) = key.split_at(key::first_column_bytes(&level.key, key));
            outer_bytes = self.key.len();
            level.push(own, &mut self.key);
            level.check_hidden(&self.key[outer_bytes..]);
        }
        if let Some(splices) = &self.splices {
            self.key.truncate(outer_bytes);
            let place = splices.place(&self.key, key);
            self.key.extend_from_slice(place);
        }
        self.key.extend_from_slice(key);
        let key = &self.key;
        if self.trimmed.is_none() {
            return Row { key, payload };
        }
        payload.clone_into(&mut self.payload);
        let given = self.levels.iter().flat_map(|it| &it.given);
        given.for_each(|value| self.payload.extend_from_slice(value));
        let payload = &self.payload;
        Row { key, payload }
    }
}

impl Level {
    /// Prepares for the rows of the file at `path`. The folders of an earlier result only repeat its rows.
    fn begin_file(&mut self, path: &str) {
        let hiding = self.hiding.as_ref().filter(|_| job_of(path).is_none());
        self.hidden = hiding.and_then(|partition| {
            let written = Values::in_path(path).ok()?.get(&partition.name)?.to_owned();
            let value = partition.key_value(&written);
            let key = key::encode(std::slice::from_ref(&self.key), &[Some(&value)]);
            Some((written, key.unwrap_or_default()))
        });
    }

    /// Notes if the hidden folder does not name the `period` of a row.
    #[inline]
    fn check_hidden(&mut self, period: &[u8]) {
        if let Some((written, hidden)) = &mut self.hidden
            && hidden != period
            && !self.is_contradicted
        {
            let is_named = |it: &Partition| it.has_short_name(&self.key, period, written);
            self.is_contradicted = !self.hiding.as_ref().is_some_and(is_named);
            period.clone_into(hidden);
        }
    }

    /// Appends the partition of a row whose column has this `value`.
    #[inline]
    fn push(&mut self, value: &[u8], out: &mut Vec<u8>) {
        let Some(period) = self.period else {
            return out.extend_from_slice(self.given.as_deref().unwrap_or(value));
        };
        let later = (Bound::Excluded(value), Bound::Unbounded);
        if let Some((_, start)) = self.starts.range::<[u8], _>(later).next()
            && **start <= *value
        {
            return out.extend_from_slice(start);
        }
        let Some(keys) = period.keys_around(value) else {
            self.is_endless |= !key::has_null(std::slice::from_ref(&self.key), value);
            return out.extend_from_slice(value);
        };
        out.extend_from_slice(&keys.start);
        if self.starts.len() == MOST_PERIODS {
            self.starts.clear();
        }
        self.starts.insert(keys.end, keys.start);
    }
}

/// Gives `table`, which has its keys, the partitions of `request`.
pub(crate) fn settle(table: &mut Table, request: &Request) {
    table.keeps_partition_columns |= request.keeps_partition_columns;
    table
        .identifying_levels
        .clone_from(&request.identifying_levels);
    table.partitions = std::mem::take(&mut table.unsettled_partitions);
    // No engine reads the folders of an Iceberg table.
    if table.partitions.is_empty() || request.target.is_some() {
        table.partitions.clone_from(&request.partitions);
    }
    let table = &mut table.description;
    for (partition, key) in table.partitions.iter_mut().zip(&table.keys) {
        if partition.period.is_none() {
            partition.name.clone_from(&key.name);
            partition.has_plain_marks =
                request.target.is_none() && key.name.contains(Partition::MARKS);
        }
    }
}

/// Completes the rows of a sample, whose table is [settled](settle).
pub(crate) fn complete_sample(inferred: &mut Inferred) {
    if let Some(mut partitioner) = Partitioner::new(&inferred.table) {
        for row in Row::all(&std::mem::take(&mut inferred.rows)) {
            partitioner.complete(row).write(&mut inferred.rows);
        }
    }
}

/// The places of the keys of `table` that are partitions', and are only guessed to be numbers.
pub(crate) fn guessed_numbers(table: &Table) -> impl Iterator<Item = usize> {
    (0..table.partitions.len()).filter(|&index| {
        table
            .keys
            .get(index)
            .is_some_and(|key| key.key_type == KeyType::Number && table.is_guessed(&key.name))
    })
}

/// Whether a folder would spell the number that is `written` otherwise, as it would `007`, `4.10` or `12E3`.
#[inline]
pub(crate) fn is_respelt(written: &[u8]) -> bool {
    let is_plain = match key::split_digits(written.strip_prefix(b"-").unwrap_or(written)) {
        ([] | [b'0', _, ..], _) => false,
        (_, [b'.', digits @ .., b'1'..=b'9']) => digits.iter().all(u8::is_ascii_digit),
        (_, rest) => rest.is_empty() && written != b"-0",
    };
    !is_plain && !is_null_word(written)
}

/// Pins the partition `name` of `table` as text if it was guessed to be numbers, though the result keeps a spelling among
/// these `values` that its folder would lose.
pub(crate) fn keep_spellings(
    table: &mut Table,
    name: &String,
    mut values: BTreeSet<String>,
) -> Result<(), Error> {
    values.retain(|it| !it.is_empty() && !is_null_word(it.as_bytes()));
    let respelt = Vec::from_iter(values.iter().filter(|it| is_respelt(it.as_bytes())));
    let guess = table
        .pin(name)
        .filter(|it| it.source.is_guess() && it.key_type() == KeyType::Number);
    let Some(pin) = guess.filter(|_| !respelt.is_empty()).cloned() else {
        return Ok(());
    };
    if table.output == Format::Parquet && are_typed(&values)? {
        return Ok(());
    }
    let condition = Condition::of(table).map_err(Error::Input)?;
    let mut usages = condition.iter().flat_map(Condition::usages);
    if usages.any(|(own, usage)| {
        table.path(own) == pin.path && (usage.needs_type() || usage.is_asked_for_null)
    }) {
        return Err(Error::Input(format!(
            "--where takes `{name}` for numbers, but only folders of text keep their spelling. Pass --partition-by {} \
             or --partition-by {}",
            word!("{name}:number"),
            word!("{name}:text")
        )));
    }
    // Fractions such as `2.50` may be amounts, so their order as text stays a guess.
    let source = match respelt.iter().all(|it| it.contains('.')) {
        true => Source::Sample,
        false => Source::Order,
    };
    table.schema.insert(Pin {
        column_type: ColumnType::Text,
        source,
        ..pin
    });
    Ok(())
}
