//! Guessing the types of keys from a sample of their values.

use std::collections::BTreeMap;

use skysort_core::table::{KeyRequest, KeyType, Table};

use super::csv::header::repeats_header;
use super::fault::{Stop, excerpt};
use super::head::Head;
use super::keys::{Value, by_with};
use super::lookalike;
use super::scanner::Record;
use crate::Error;

/// What one value says about its column.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Number,
    Timestamp,
    /// Like `1,234`, `12,5` or `$3`.
    LikeNumber,
    /// Like `03/04/2026` or `5 Jan 2026`.
    LikeDate,
    /// Like `0000-00-00` or `2026-01-05 09:30:00 EST`.
    LikeTimestamp,
    /// Like `N/A`.
    Placeholder,
    /// Text in the first record of a file that is said to have no header.
    LikeHeader,
    Text,
}

impl Kind {
    /// That of `value`, unless it says nothing.
    fn of(value: &Value<'_>, may_be_header: bool, scratch: &mut Vec<u8>) -> Option<Self> {
        let (text, may_be_number) = match value {
            Value::Untyped(text) => (text.trim_ascii(), true),
            Value::String(text) => (text.trim_ascii(), false),
            Value::Null | Value::Nested => return None,
        };
        Some(match text {
            _ if value.fits(KeyType::Number, scratch) => Self::Number,
            _ if value.fits(KeyType::Timestamp, scratch) => Self::Timestamp,
            text if lookalike::is_date(text) => Self::LikeDate,
            text if lookalike::is_timestamp(text) => Self::LikeTimestamp,
            text if may_be_number && lookalike::is_number(text) => Self::LikeNumber,
            text if lookalike::is_placeholder(text) => Self::Placeholder,
            _ if may_be_header => Self::LikeHeader,
            _ => Self::Text,
        })
    }

    /// What is odd about such a value among numbers or timestamps, and what to do about it.
    fn doubt(self) -> Option<&'static str> {
        Some(match self {
            Self::LikeNumber => {
                "looks like a number, but separators and signs mean different things in different \
                 places. Write numbers like -1234.5"
            }
            Self::LikeDate => {
                "looks like a date, but the order of day and month differs from place to place. \
                 Write dates like 2026-04-03 or 2026-04-03T09:30:00Z"
            }
            Self::LikeTimestamp => {
                "starts like a timestamp, but its date, time or zone cannot be read. Write it like \
                 2026-04-03T09:30:00-05:00"
            }
            Self::Placeholder => {
                "is text among numbers or timestamps. Write a null as an empty field, or in JSON \
                 as null"
            }
            Self::LikeHeader => {
                "looks like a header. If it is, name the columns in --by rather than number them"
            }
            Self::Number | Self::Timestamp | Self::Text => return None,
        })
    }
}

/// Where a value was seen.
struct Sighting<'a> {
    head: &'a Head<'a>,
    at: usize,
    written: String,
}

/// The first value of each kind in one column.
#[derive(Default)]
struct Column<'a>(BTreeMap<Kind, Sighting<'a>>);

impl Column<'_> {
    /// The first of number, timestamp and text that fits all the values.
    fn key_type(&self) -> KeyType {
        match self.0.keys().collect::<Vec<_>>()[..] {
            [] | [Kind::Number] => KeyType::Number,
            [Kind::Timestamp] => KeyType::Timestamp,
            _ => KeyType::Text,
        }
    }

    /// A value that makes text of what seems meant to be numbers, or timestamps, and what is odd.
    fn doubt(&self) -> Option<(&Sighting<'_>, &'static str)> {
        let has = |kind| self.0.contains_key(&kind);
        let has_numbers = has(Kind::Number) || has(Kind::LikeNumber);
        let has_dates = has(Kind::Timestamp) || has(Kind::LikeDate);
        let mut doubts = (self.0.iter()).filter_map(|(kind, seen)| Some((seen, kind.doubt()?)));
        doubts
            .next()
            .filter(|_| has_numbers != has_dates && !has(Kind::Text))
    }
}

/// Gives a type to each key of `table` that was `asked` for without one.
pub fn guess_types(
    table: &mut Table,
    asked: &[KeyRequest],
    heads: &[Head<'_>],
) -> Result<(), Error> {
    let open = (0..asked.len()).filter(|&index| asked[index].key_type.is_none());
    let mut columns: Vec<(usize, Column)> = open.map(|index| (index, Column::default())).collect();
    for head in heads {
        observe(table, head, &mut columns)?;
    }
    for (index, column) in &columns {
        table.keys[*index].key_type = column.key_type();
    }
    for (index, column) in &columns {
        if let Some((Sighting { head, at, written }, doubt)) = column.doubt() {
            let (name, by) = (
                &table.keys[*index].name,
                by_with(&table.keys, *index, KeyType::Text),
            );
            let what = format!(
                "`{name}` is {written}, which {doubt}, or sort the column as text with {by}"
            );
            return Err(head.locate(Stop::fault(*at, what)));
        }
    }
    Ok(())
}

/// Adds the values in `head` to `columns`, each of which is with the index of its key.
fn observe<'a>(
    table: &Table,
    head: &'a Head<'a>,
    columns: &mut [(usize, Column<'a>)],
) -> Result<(), Error> {
    let mut may_be_header = table
        .dialect
        .as_ref()
        .is_some_and(|dialect| dialect.header.is_none());
    let mut scratch = Vec::new();
    let visit = |record: Record<'_>| {
        let may_be_header = std::mem::take(&mut may_be_header);
        // A header that is repeated is reported as that, and must not make text of its columns.
        if repeats_header(table, record.bytes()) {
            return Ok(());
        }
        for (index, Column(seen)) in columns.iter_mut() {
            let written = record.values().nth(*index).unwrap_or_default();
            let value = Value::new(written, table, KeyType::Number);
            if !seen.contains_key(&Kind::Text)
                && let Some(kind) = Kind::of(&value, may_be_header, &mut scratch)
            {
                let at = record.start();
                seen.entry(kind).or_insert_with(|| Sighting {
                    head,
                    at,
                    written: excerpt(written),
                });
            }
        }
        Ok(())
    };
    head.scan(table, visit).map(drop)
}
