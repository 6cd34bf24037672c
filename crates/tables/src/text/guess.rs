//! Giving keys the types that a sample of their values fits, unless that would mislead.

use std::collections::BTreeMap;

use skysort_core::table::{KeyRequest, KeyType, Table};

use super::csv::header::repeats_header;
use super::fault::{Stop, excerpt};
use super::head::Head;
use super::keys::{Value, by_with};
use super::scanner::Record;
use crate::Error;
use crate::types::lookalike::{self, Clock};
use crate::types::{Type, Types};

/// What one value says about its column.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Number,
    Timestamp,
    /// A JSON string that has a number.
    QuotedNumber,
    /// Like `1,234`, `12,5` or `$3`.
    LikeNumber,
    /// Like `03/04/2026` or `5 Jan 2026`.
    LikeDate,
    /// Like `09:30:00`.
    Time,
    /// Like `9:30` or `2026-01-05 09:30:00 EST`.
    LikeTime,
    /// Like `0000-00-00`.
    LikeTimestamp,
    /// Like `N/A`, `#DIV/0!` or `$`.
    Placeholder,
    /// Text in the first record of a file that is said to have no header.
    LikeHeader,
    Text,
}

impl Kind {
    /// That of `value`, unless it says nothing.
    fn of(value: &Value<'_>, may_be_header: bool) -> Option<Self> {
        let (text, may_be_number) = match value {
            Value::Untyped(text) => (text.trim_ascii(), true),
            Value::String(text) => (text.trim_ascii(), false),
            Value::Null | Value::Nested => return None,
        };
        let (types, clock) = (value.fitting(Types::OF_KEY), lookalike::clock(text));
        Some(match text {
            _ if types.has(Type::Numeral) => Self::Number,
            _ if types.has(Type::Instant) => Self::Timestamp,
            text if Types::OF_KEY.fitting(text).has(Type::Numeral) => Self::QuotedNumber,
            text if lookalike::is_date(text) => Self::LikeDate,
            _ if clock == Some(Clock::Disorderly) => Self::LikeTime,
            text if lookalike::is_timestamp(text) => Self::LikeTimestamp,
            _ if clock == Some(Clock::Orderly) => Self::Time,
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
                "looks like a date, but such forms are read differently from place to place. \
                 Write dates like 2026-04-03 or 2026-04-03T09:30:00Z"
            }
            Self::LikeTime => {
                "looks like a time, but cannot be read as an instant, and as text it would be out \
                 of order. Write it with a date and an offset, like 2026-04-03T09:30:00-05:00"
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
            Self::Number | Self::Timestamp | Self::QuotedNumber | Self::Time | Self::Text => {
                return None;
            }
        })
    }
}

/// Where a value was seen.
struct Sighting<'a> {
    head: &'a Head<'a>,
    at: usize,
    written: String,
    /// How many values of its kind there are.
    count: usize,
}

/// What the values of one key have shown.
struct Column<'a> {
    /// The types that they all fit.
    types: Types,
    /// The first of each kind.
    seen: BTreeMap<Kind, Sighting<'a>>,
}

impl Column<'_> {
    fn new() -> Self {
        Self {
            types: Types::OF_KEY,
            seen: BTreeMap::new(),
        }
    }

    /// A value that makes text of what seems meant to be numbers, or timestamps, and what is odd.
    fn doubt(&self) -> Option<(&Sighting<'_>, &'static str)> {
        let has = |kind| self.seen.contains_key(&kind);
        let has_numbers = has(Kind::Number) || has(Kind::LikeNumber);
        let has_dates = has(Kind::Timestamp) || has(Kind::LikeDate) || has(Kind::LikeTime);
        let mut doubts = (self.seen.iter()).filter_map(|(kind, seen)| Some((seen, kind.doubt()?)));
        doubts
            .next()
            .filter(|_| has_numbers != has_dates && !has(Kind::Text) && !has(Kind::QuotedNumber))
    }

    /// The first value that makes text of a column whose values mostly read as something else.
    fn stray(&self) -> Option<&Sighting<'_>> {
        let (usual, most) = self.seen.iter().max_by_key(|(_, seen)| seen.count)?;
        let others = self.seen.iter().filter(|(kind, _)| *kind != usual);
        match usual {
            Kind::QuotedNumber => Some(most),
            Kind::Number | Kind::Timestamp => others.map(|(_, seen)| seen).next(),
            _ => None,
        }
    }
}

/// Gives a type to each key of `table` that was `asked` for without one.
pub fn guess_types(
    table: &mut Table,
    asked: &[KeyRequest],
    heads: &[Head<'_>],
) -> Result<(), Error> {
    let open = (0..asked.len()).filter(|&index| asked[index].key_type.is_none());
    let mut columns: Vec<(usize, Column)> = open.map(|index| (index, Column::new())).collect();
    for head in heads {
        observe(table, head, &mut columns)?;
    }
    for (index, column) in &columns {
        let key = &mut table.keys[*index];
        key.key_type = column.types.key_type();
        table.guesses.key_types.push(key.name.clone());
    }
    for (index, column) in &columns {
        if let Some((
            Sighting {
                head, at, written, ..
            },
            doubt,
        )) = column.doubt()
        {
            let (name, by) = (
                &table.keys[*index].name,
                by_with(&table.keys, *index, KeyType::Text),
            );
            let what = format!(
                "`{name}` is {written}, which {doubt}, or sort the column as text with {by}"
            );
            return Err(head.locate(Stop::fault(*at, what)));
        }
        if let Some(Sighting {
            head, at, written, ..
        }) = column.stray()
        {
            let name = &table.keys[*index].name;
            let what = format!("{written} makes `{name}` sort as text, in which 10 comes before 9");
            let note = head.locate(Stop::fault(*at, what)).to_string();
            table.guesses.notes.push(note);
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
    let visit = |record: Record<'_>| {
        let may_be_header = std::mem::take(&mut may_be_header);
        // A header that is repeated is reported as that, and must not make text of its columns.
        if repeats_header(table, record.bytes()) {
            return Ok(());
        }
        for (index, Column { types, seen }) in columns.iter_mut() {
            let written = record.values().nth(*index).unwrap_or_default();
            let value = Value::new(written, table, KeyType::Number);
            *types = value.fitting(*types);
            if let Some(kind) = Kind::of(&value, may_be_header) {
                let first = || Sighting {
                    head,
                    at: record.start(),
                    written: excerpt(written),
                    count: 0,
                };
                seen.entry(kind).or_insert_with(first).count += 1;
            }
        }
        Ok(())
    };
    head.scan(table, visit).map(drop)
}
