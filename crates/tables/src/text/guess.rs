//! Giving keys the types that a sample of their values fits.
//!
//! Every row is then held to the guess. A number or a timestamp must parse, and text must pass the
//! [census](skysort_core::facts::Census).

use skysort_core::facts::Census;
use skysort_core::table::key::Timestamp;
use skysort_core::table::{Clock, Format, Key, KeyRequest, KeyType, Table};

use super::csv::header::repeats_header;
use super::folders::is_own_column;
use super::head::Head;
use super::infer::unfiltered;
use super::keys::Value;
use super::scanner::Record;
use super::stored::stored_domain;
use crate::listing::{Earlier, job_of};
use crate::parquet::folders::Typed;
use crate::types::{Types, lookalike};
use crate::{Error, Listing, doubt_about};

/// What the values of one key have shown.
#[derive(Clone, Default)]
struct Column {
    /// The types that they all fit, apart from placeholders such as `-`, if there are any others.
    types: Option<Types>,
    has_placeholder: bool,
    has_null_word: bool,
    /// That of its timestamps, unless they are all dates.
    clock: Option<Clock>,
}

impl Column {
    fn add(&mut self, value: &Value<'_>) {
        if let Value::Untyped(text) | Value::String(text) = value
            && let Some(time) = Timestamp::parse(text).filter(|it| it.has_time)
        {
            self.clock = self.clock.max(Some(
                time.offset_seconds.map_or(Clock::Local, |_| Clock::Utc),
            ));
        }
        match value {
            Value::Null | Value::Nested => {}
            _ if value.is_null_word() => self.has_null_word = true,
            Value::Untyped(text) | Value::String(text)
                if lookalike::is_placeholder(text.trim_ascii()) =>
            {
                self.has_placeholder = true;
            }
            _ => self.types = Some(value.fitting(self.types.unwrap_or(Types::OF_KEY))),
        }
    }

    /// A placeholder does not make text of numbers. It is refused in whichever file it is. Words for a null are
    /// text if these are the `whole` input's values, and there is no other.
    fn key_type(&self, is_whole: bool) -> KeyType {
        match self.types {
            None if self.has_placeholder || self.has_null_word && is_whole => KeyType::Text,
            types => types.unwrap_or(Types::OF_KEY).key_type(),
        }
    }
}

/// Gives a type to each key of `table` that was `asked` for without one.
pub fn guess_types(
    table: &mut Table,
    asked: &[KeyRequest],
    listing: &Listing,
    heads: &[Head<'_>],
) -> Result<(), Error> {
    let mut columns = sample_keys(table, heads)?;
    if table.edits.condition.is_some() && columns.iter().any(|it| it.types.is_none()) {
        // The rows that fail a condition still show the types of the others.
        for (column, of_all) in columns
            .iter_mut()
            .zip(sample_keys(&unfiltered(table), heads)?)
        {
            column.types = column.types.or(of_all.types);
        }
    }
    let clocks = Vec::from_iter(columns.iter().map(|it| it.clock));
    let untyped = columns.into_iter().enumerate();
    for (index, mut column) in untyped.filter(|(index, _)| asked[*index].key_type.is_none()) {
        let name = table.keys[index].name.clone();
        if let Some(folder) = listing.folders.get(&name)
            && let Some(stored) = table.folders.iter().find(|it| it.name == name)
            && !is_own_column(table, &name, heads)?
        {
            let are_strings = table.format == Format::Jsonl
                && !stored.is_literal
                && !Typed::new(stored)?.is_integer();
            for text in folder.values.iter().filter(|text| !text.is_empty()) {
                column.add(&match are_strings {
                    true => Value::String(text.as_bytes().into()),
                    false => Value::Untyped(text.as_bytes().into()),
                });
            }
        }
        let mut was_text = false;
        for earlier in listing.results.iter().filter(|it| found_text(it, &name)) {
            was_text |= may_have_values(earlier, table, index, listing, heads)?;
        }
        table.keys[index].key_type = match was_text {
            true => KeyType::Text,
            false
                if column.types.is_none()
                    && let Some(stored) = stored_domain(table, listing, index)? =>
            {
                stored.key_type()
            }
            false
                if column.types.is_none()
                    && let Some(stored) = &listing.beside
                    && stored.guesses.keys_of_nulls.contains(&index) =>
            {
                stored.keys[index].key_type
            }
            false => column.key_type(is_whole(listing, heads)),
        };
        table.guesses.key_types.push(name);
    }
    for ((level, key), clock) in table
        .guesses
        .partitions
        .iter_mut()
        .zip(&table.keys)
        .zip(clocks)
    {
        level.clock =
            clock.filter(|_| level.period.is_none() && key.key_type == KeyType::Timestamp);
    }
    Ok(())
}

/// What the records that `table` keeps of `heads` show of each key.
fn sample_keys<'a>(
    table: &Table,
    heads: impl IntoIterator<Item = &'a Head<'a>>,
) -> Result<Vec<Column>, Error> {
    let mut columns = vec![Column::default(); table.keys.len()];
    for head in heads {
        head.scan(table, |record: Record<'_>| {
            // A header that is repeated is reported as that, and must not make text of its columns.
            if table.edits.projects() || !repeats_header(table, record.bytes()) {
                for (column, written) in columns.iter_mut().zip(record.values()) {
                    // A quoted empty field is text or a null, as a word for a null is.
                    let value = Value::new(written, table, KeyType::Number);
                    column.has_null_word |= written == b"\"\""
                        && !table.edits.is_null(b"")
                        && matches!(value, Value::Null);
                    column.add(&value);
                }
            }
            Ok(())
        })?;
    }
    Ok(columns)
}

/// Whether `heads` have all the rows of the files in `listing`.
pub fn is_whole(listing: &Listing, heads: &[Head<'_>]) -> bool {
    listing.files <= heads.len() && heads.iter().all(|head| head.is_last)
}

/// Whether the result `earlier` may have more than words for a null in the key of `table` at `index`.
fn may_have_values(
    earlier: &Earlier,
    table: &Table,
    index: usize,
    listing: &Listing,
    heads: &[Head<'_>],
) -> Result<bool, Error> {
    if earlier.table.output == Format::Parquet {
        return Ok(listing.stored_keys.get(index) != Some(&None));
    }
    let own = Vec::from_iter(
        heads
            .iter()
            .filter(|it| job_of(it.path) == Some(&earlier.job)),
    );
    Ok(own.is_empty()
        || own.iter().any(|it| !it.is_last)
        || sample_keys(&unfiltered(table), own)?[index].types.is_some())
}

/// Whether the result `earlier` guessed that its key `name` is text. Then a value of it is, though in
/// sorted order that may come after all the numbers.
fn found_text(earlier: &Earlier, name: &str) -> bool {
    let Table { keys, guesses, .. } = &earlier.table;
    let is_text = |key: &Key| key.name == name && key.key_type == KeyType::Text;
    keys.iter().any(is_text) && guesses.key_types.iter().any(|it| it == name)
}

/// Refuses `table` if the `census` of its `heads` shows that a key needs a type, and they are the
/// whole input. Otherwise the other rows may outweigh them, so the doubt is only noted.
pub fn judge_sample(
    table: &mut Table,
    census: &[Census],
    listing: &Listing,
    heads: &[Head<'_>],
) -> Result<(), Error> {
    let Some(doubt) = doubt_about(table, census, "") else {
        return Ok(());
    };
    if is_whole(listing, heads) {
        return Err(Error::Input(doubt));
    }
    let note =
        format!("{doubt}. If most rows are like the sample, the job stops once it has read them");
    table.guesses.notes.push(note);
    Ok(())
}
