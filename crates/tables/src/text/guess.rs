//! Giving keys the types that a sample of their values fits.
//!
//! Every row is then held to the guess. A number or a timestamp must parse, and text must pass the
//! [census](skysort_core::facts::Census).

use std::collections::BTreeSet;

use skysort_core::facts::Census;
use skysort_core::table::key::Timestamp;
use skysort_core::table::{
    Clock, ColumnType, Evidence, Format, Key, KeyRequest, KeyType, Request, Source, Table,
};

use super::csv::header::repeats_header;
use super::folders::is_own_column;
use super::head::Head;
use super::infer::unfiltered;
use super::keys::Value;
use super::scanner::Record;
use crate::listing::{Earlier, job_of};
use crate::parquet::folders::Typed;
use crate::transform::Written;
use crate::types::fractions::Fractions;
use crate::types::{Type, Types, lookalike, value};
use crate::{Error, Listing, doubt_about, partitions, schema};

/// What the values of one key have shown.
#[derive(Clone, Default)]
struct Column {
    /// The types that they all fit, apart from placeholders such as `-`, if there are any others.
    types: Option<Types>,
    /// The types that could store them all, if there are any.
    stored: Option<Types>,
    fractions: Fractions,
    /// Whether one is a [long double](value::long_double) in other than its shortest digits.
    has_rounded: bool,
    /// Whether one is a field such as `007`, whose spelling only strings keep.
    has_code: bool,
    /// All of them, if the key is a partition.
    values: Option<BTreeSet<String>>,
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
        if let (Some(values), Value::Untyped(text) | Value::String(text)) =
            (&mut self.values, value)
        {
            values.insert(String::from_utf8_lossy(text).into_owned());
        }
        self.add_stored(value);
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

    fn add_stored(&mut self, value: &Value<'_>) {
        let all = self.stored.unwrap_or(Types::OF_COLUMN);
        self.stored = match value {
            Value::Null | Value::Nested => self.stored,
            Value::String(_) => Some(value.fitting(all)),
            Value::Untyped(text) => {
                let text = text.trim_ascii();
                let all = all.fitting_among(text, &mut self.fractions);
                let is_respelt = all.has(Type::Double) && value::is_other_spelling(text);
                let is_exact = is_respelt && value::long_double(text).is_none();
                self.has_rounded |= is_respelt && !is_exact;
                self.has_code =
                    self.has_code || all.best() == Type::Text && Written::Field(text).is_code();
                Some(if is_exact {
                    all.without(Type::Double)
                } else {
                    all
                })
            }
        };
    }

    /// The type of its values, if it has any. A placeholder does not make text of numbers. It is refused in whichever
    /// file it is. Words for a null are text if these are the `whole` input's values, and there is no other.
    ///
    /// An Iceberg table must store a key as it was sorted. It gives a column of such words no type, and codes are strings.
    fn column_type(&self, table: &Table, is_whole: bool) -> Option<ColumnType> {
        let joins_table = table.target.is_some();
        let Some(types) = self.types else {
            let of_words = if joins_table {
                ColumnType::Int64
            } else {
                ColumnType::Text
            };
            return (self.has_placeholder.then_some(ColumnType::Text))
                .or((self.has_null_word && is_whole).then_some(of_words));
        };
        let stored = self.stored.unwrap_or(Types::OF_COLUMN);
        Some(match types.key_type() {
            KeyType::Text if stored.best() == Type::Boolean && self.stored.is_some() => {
                ColumnType::Boolean
            }
            KeyType::Text => ColumnType::Text,
            KeyType::Number if self.has_code && joins_table && self.values.is_none() => {
                ColumnType::Text
            }
            KeyType::Timestamp => ColumnType::Timestamp,
            KeyType::Number if stored.has(Type::Signed) => ColumnType::Int64,
            KeyType::Number if stored.has(Type::Double) => ColumnType::Double,
            KeyType::Number => ColumnType::widest_decimal(stored.scale().unwrap_or(0)),
        })
    }
}

/// Pins each key of `table`, and gives its pin's order to each that was `asked` for without one.
pub fn guess_types(
    table: &mut Table,
    request: &Request,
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
            if column.types.is_none() {
                (column.types, column.stored, column.has_code) =
                    (of_all.types, of_all.stored, of_all.has_code);
            }
        }
    }
    let clocks = Vec::from_iter(columns.iter().map(|it| it.clock));
    for (index, mut column) in columns.into_iter().enumerate() {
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
        let shown = Evidence {
            sampled: match column.column_type(table, is_whole(listing, heads)) {
                own @ Some(ColumnType::Boolean) => own,
                own => was_text.then_some(ColumnType::Text).or(own),
            },
            assumed: Some(assumed(table, listing, &name)),
            has_rounded: column.has_rounded,
            ..Evidence::default()
        };
        // The condition has been judged by its own pin.
        if table
            .pin(&name)
            .is_none_or(|it| it.source == Source::Assumed)
        {
            schema::pin(table, request, listing, &name, shown)?;
        }
        if let Some(mut values) = column.values {
            values.extend(listing.folder_values(&name).cloned());
            partitions::keep_spellings(table, &name, values)?;
        }
        let pinned = table.pin(&name).expect("a type was assumed").key_type();
        table.keys[index].key_type = asked[index].key_type.unwrap_or(pinned);
    }
    for ((level, key), clock) in table
        .unsettled_partitions
        .iter_mut()
        .zip(&table.description.keys)
        .zip(clocks)
    {
        let is_counted = matches!(
            table.description.given_type(&key.name),
            Some(ColumnType::Epoch { .. })
        );
        level.clock = (is_counted.then_some(Clock::Utc).or(clock))
            .filter(|_| level.period.is_none() && key.key_type == KeyType::Timestamp);
    }
    Ok(())
}

/// The type of the key `name` of `table` if no sampled row has a value in it.
fn assumed(table: &Table, listing: &Listing, name: &String) -> ColumnType {
    let beside = listing.beside.as_ref().and_then(|it| it.pin(name));
    // A conversion stores nulls as strings for want of a type, so only other writers' count.
    match beside.filter(|it| it.source == Source::Assumed) {
        Some(declared) if declared.key_type() != KeyType::Number => declared.column_type,
        // Text that lacks the column widens no floats.
        _ if table.dialect.iter().any(|it| !it.names.contains(name)) => ColumnType::Float,
        _ => ColumnType::Int64,
    }
}

/// What the records that `table` keeps of `heads` show of each key.
fn sample_keys<'a>(
    table: &Table,
    heads: impl IntoIterator<Item = &'a Head<'a>>,
) -> Result<Vec<Column>, Error> {
    let mut columns = vec![Column::default(); table.keys.len()];
    for partition in columns.iter_mut().take(table.unsettled_partitions.len()) {
        partition.values = Some(BTreeSet::new());
    }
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
        return Ok(
            listing.beside.is_none() || listing.stored_type(&table.keys[index].name).is_some()
        );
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
fn found_text(earlier: &Earlier, name: &String) -> bool {
    let is_text = |key: &Key| key.name == *name && key.key_type == KeyType::Text;
    earlier.table.keys.iter().any(is_text) && earlier.table.is_guessed(name)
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
    table.notes.push(note);
    Ok(())
}
