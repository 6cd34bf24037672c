//! Giving keys the types that a sample of their values fits, unless that would mislead.

use std::collections::{BTreeMap, BTreeSet};

use skysort_core::table::{Format, Key, KeyRequest, KeyType, Table, key};

use super::csv::header::repeats_header;
use super::fault::excerpt;
use super::folders::is_own_column;
use super::head::Head;
use super::keys::{Value, by_with};
use super::scanner::Record;
use crate::folders::Folder;
use crate::listing::{Earlier, job_of};
use crate::parquet::folders::Typed;
use crate::types::lookalike::{self, Clock};
use crate::types::{Type, Types};
use crate::{Error, Listing};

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
    /// Like `9 kg`, `5G`, `3 apples` or `1 day 02:00:00`.
    Quantity,
    Text,
}

impl Kind {
    /// That of `value`, unless it says nothing.
    fn of(value: &Value<'_>, may_be_header: bool) -> Option<Self> {
        let text = match value {
            Value::Untyped(text) | Value::String(text) => text.trim_ascii(),
            Value::Null | Value::Nested => return None,
        };
        let (types, clock) = (value.fitting(Types::OF_KEY), lookalike::clock(text));
        Some(match text {
            _ if types.has(Type::Numeral) => Self::Number,
            _ if types.has(Type::Instant) => Self::Timestamp,
            text if Types::OF_KEY.fitting(text).has(Type::Numeral) => Self::QuotedNumber,
            text if lookalike::is_duration(text) => Self::Quantity,
            text if lookalike::is_date(text) => Self::LikeDate,
            _ if clock == Some(Clock::Disorderly) => Self::LikeTime,
            text if lookalike::is_timestamp(text) => Self::LikeTimestamp,
            _ if clock == Some(Clock::Orderly) => Self::Time,
            text if lookalike::is_number(text) => Self::LikeNumber,
            text if lookalike::is_placeholder(text) => Self::Placeholder,
            _ if may_be_header => Self::LikeHeader,
            text if lookalike::quantity(text).is_some() => Self::Quantity,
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
                "looks like a header. If it is, name the columns in --by rather than number them. \
                 If not, pass --no-header"
            }
            Self::Quantity => {
                "looks like a duration or a number with a unit, and as text 10 would come before \
                 9. Put the number in a column of its own"
            }
            Self::Number | Self::Timestamp | Self::QuotedNumber | Self::Time | Self::Text => {
                return None;
            }
        })
    }
}

/// The first value of some kind.
struct Sighting {
    /// The file and the line, or the folder.
    place: String,
    written: String,
    /// How many values of its kind there are.
    count: usize,
    /// Whether they are all the same.
    are_alike: bool,
}

/// What the values of one key have shown.
struct Column {
    /// The types that they all fit.
    types: Types,
    seen: BTreeMap<Kind, Sighting>,
    /// Whether one is a duration that can be no label.
    has_duration: bool,
    /// The [shapes](lookalike::label_shape) of those that can.
    label_shapes: BTreeSet<Vec<u8>>,
    /// Whether a quantity had a sure unit.
    has_unit: bool,
    /// Whether one had a space. Without, they may be codes like the text beside them.
    is_spaced: bool,
    /// How many digits quantities had. Labels that are meant to sort as text all have as many.
    whole_digits: BTreeSet<usize>,
    /// Whether no value is left that has not been seen.
    is_complete: bool,
    /// Whether the values being added start a file of a result that found them to be text. Sorted
    /// text starts with digits, so that `1 Broadway` there is no sign of quantities.
    is_sorted_text: bool,
}

impl Column {
    fn new(is_complete: bool) -> Self {
        Self {
            types: Types::OF_KEY,
            seen: BTreeMap::new(),
            has_duration: false,
            label_shapes: BTreeSet::new(),
            has_unit: false,
            is_spaced: false,
            whole_digits: BTreeSet::new(),
            is_complete,
            is_sorted_text: false,
        }
    }

    /// Adds `value`, which is `written` so in this `place`.
    fn add(
        &mut self,
        value: &Value<'_>,
        written: &[u8],
        may_be_header: bool,
        place: impl FnOnce() -> String,
    ) {
        self.types = value.fitting(self.types);
        if let Value::Untyped(text) | Value::String(text) = value {
            if lookalike::is_duration(text.trim_ascii()) {
                let shape = lookalike::label_shape(text.trim_ascii());
                self.has_duration |= shape.is_none();
                self.label_shapes.extend(shape);
            }
            if let Some(quantity) = lookalike::quantity(text.trim_ascii()) {
                self.has_unit |= quantity.has_unit;
                self.is_spaced |= quantity.is_spaced;
                self.whole_digits.insert(quantity.whole_digits);
            }
        }
        if let Some(mut kind) = Kind::of(value, may_be_header) {
            if kind == Kind::Quantity && self.is_sorted_text && !self.is_complete {
                kind = Kind::Text;
            }
            let first = || Sighting {
                place: place(),
                written: excerpt(written),
                count: 0,
                are_alike: true,
            };
            let seen = self.seen.entry(kind).or_insert_with(first);
            seen.count += 1;
            seen.are_alike = seen.are_alike && seen.written == excerpt(written);
        }
    }

    /// Adds all the values of `folder`, which may be written as JSON strings.
    fn add_folder(&mut self, folder: &Folder, are_strings: bool) {
        for text in folder.values.iter().filter(|text| !text.is_empty()) {
            let value = match are_strings {
                true => Value::String(text.as_bytes().into()),
                false => Value::Untyped(text.as_bytes().into()),
            };
            let place = || format!("the folder {}={text}", folder.name);
            self.add(&value, text.as_bytes(), false, place);
        }
        self.is_complete = true;
    }

    /// A value that makes text of what seems meant to be numbers, or timestamps, and what is odd.
    fn doubt(&self) -> Option<(&Sighting, &'static str)> {
        let has = |kind| self.seen.contains_key(&kind);
        let count = |kind| self.seen.get(&kind).map_or(0, |seen| seen.count);
        let has_numbers = has(Kind::Number) || has(Kind::LikeNumber);
        let has_dates = has(Kind::Timestamp) || has(Kind::LikeDate) || has(Kind::LikeTime);
        let all: usize = self.seen.values().map(|seen| seen.count).sum();
        let telling = all - count(Kind::Placeholder);
        let has_text = has(Kind::Text) || has(Kind::Quantity) || has(Kind::QuotedNumber);
        let quantities = count(Kind::Quantity);
        let times = count(Kind::Time) + count(Kind::LikeTime);
        let numbers = quantities + count(Kind::Number) + count(Kind::LikeNumber) + times;
        let may_be_labels = self.whole_digits.len() < 2 || !self.is_spaced && has(Kind::Text);
        // One word, such as `never`, may stand for a null in any number of rows.
        let stray = self.seen.get(&Kind::Text).filter(|seen| seen.are_alike);
        let are_most = |some: usize| 2 * some > telling - stray.map_or(0, |it| it.count - 1);
        // Durations of one shape are in order as text, unless times stand beside them.
        let shapes = self.label_shapes.len();
        let has_duration = self.has_duration || shapes > 1 || shapes == 1 && times > 0;
        let kind = if (has_duration || self.has_unit || !may_be_labels)
            && (2 * quantities > telling || quantities > 0 && numbers == telling)
            || has_duration && quantities > 0 && are_most(quantities + times)
        {
            Kind::Quantity
        } else if has_numbers != has_dates && !has_text {
            *self.seen.keys().find(|kind| kind.doubt().is_some())?
        } else if telling == 0 && !self.is_complete {
            let doubt = "may stand for a null, and the sample has no other values to show the \
                         type. Write a null as an empty field, or in JSON as null";
            return Some((self.seen.get(&Kind::Placeholder)?, doubt));
        } else if has(Kind::LikeTime) && are_most(times) {
            Kind::LikeTime
        } else {
            let lookalikes = [Kind::LikeNumber, Kind::LikeDate, Kind::LikeTime].into_iter();
            let are_most = 2 * lookalikes.clone().map(count).sum::<usize>() > telling;
            (lookalikes.max_by_key(|&kind| count(kind))).filter(|_| are_most)?
        };
        Some((&self.seen[&kind], kind.doubt()?))
    }

    /// Refuses the one of `keys` at `index` if there is such a [doubt](Self::doubt).
    fn check(&self, keys: &[Key], index: usize) -> Result<(), Error> {
        let Some((Sighting { place, written, .. }, doubt)) = self.doubt() else {
            return Ok(());
        };
        let (name, by) = (&keys[index].name, by_with(keys, index, KeyType::Text));
        Err(Error::Input(format!(
            "{place}: `{name}` is {written}, which {doubt}, or sort the column as text with {by}"
        )))
    }

    /// Whether most values are times that are in order as text.
    fn is_of_times(&self) -> bool {
        let counts = || self.seen.iter().map(|(&kind, seen)| (kind, seen.count));
        let telling = counts().filter(|&(kind, _)| kind != Kind::Placeholder);
        let telling: usize = telling.map(|(_, count)| count).sum();
        counts().any(|(kind, count)| kind == Kind::Time && 2 * count > telling)
    }

    /// The first value that makes text of a column whose values mostly read as something else.
    fn stray(&self) -> Option<&Sighting> {
        let (usual, most) = self.seen.iter().max_by_key(|(_, seen)| seen.count)?;
        let others = self.seen.iter().filter(|(kind, _)| *kind != usual);
        match usual {
            Kind::QuotedNumber => Some(most),
            Kind::Number | Kind::Timestamp => others.map(|(_, seen)| seen).next(),
            _ => None,
        }
    }
}

/// Gives a type to each key of `table` that was `asked` for without one. The user may have said
/// whether there is a `header`.
pub fn guess_types(
    table: &mut Table,
    asked: &[KeyRequest],
    header: Option<bool>,
    listing: &Listing,
    heads: &[Head<'_>],
) -> Result<(), Error> {
    let is_complete = listing.files <= heads.len() && heads.iter().all(|head| head.is_last);
    let open = (0..asked.len()).filter(|&index| asked[index].key_type.is_none());
    let mut columns: Vec<_> = open.map(|at| (at, Column::new(is_complete))).collect();
    let is_numbered = (table.dialect.as_ref()).is_some_and(|dialect| dialect.header.is_none());
    for head in heads {
        for (index, column) in &mut columns {
            let mut results = found_text(listing, &table.keys[*index].name);
            column.is_sorted_text = results.any(|it| job_of(head.path) == Some(&it.job));
        }
        observe(table, head, is_numbered && header.is_none(), &mut columns)?;
    }
    let mut strings = Vec::new();
    for (index, column) in &mut columns {
        let name = table.keys[*index].name.clone();
        let mut may_be_strings = table.format == Format::Jsonl;
        if let Some(folder) = listing.folders.get(&name)
            && let Some(stored) = table.folders.iter().find(|it| it.name == name)
            && !is_own_column(table, &name, heads)?
        {
            let are_strings = table.format == Format::Jsonl
                && !stored.is_literal
                && !Typed::new(stored)?.is_integer();
            column.add_folder(folder, are_strings);
            may_be_strings = are_strings;
        }
        if may_be_strings
            && let Some(folder) = listing.strings(&name)
            && !is_own_column(table, &name, heads)?
        {
            strings.push((*index, folder));
        }
        if found_text(listing, &name).next().is_some() {
            column.types = Types::TEXT;
        }
        table.keys[*index].key_type = column.types.key_type();
        if column.is_of_times() && !column.is_complete {
            table.guesses.times.push(name.clone());
        }
        table.guesses.key_types.push(name);
    }
    for (index, column) in &columns {
        let name = &table.keys[*index].name;
        let is_one_result = !listing.has_new_files && listing.results.len() == 1;
        if !is_one_result || found_text(listing, name).next().is_none() {
            column.check(&table.keys, *index)?;
        }
        if let Some(Sighting { place, written, .. }) = column.stray() {
            table.guesses.notes.push(format!(
                "{place}: {written} makes `{name}` sort as text, in which 10 comes before 9"
            ));
        }
    }
    strings.retain(|(index, _)| table.keys[*index].key_type == KeyType::Text);
    (strings.into_iter())
        .try_for_each(|(index, folder)| check_folder_strings(&table.keys, index, &folder))
}

/// The results in `listing` that guessed that their key `name` is text. Then a value of it is, though
/// in sorted order that may come after all the numbers.
fn found_text<'a>(listing: &'a Listing, name: &'a str) -> impl Iterator<Item = &'a Earlier> {
    listing.results.iter().filter(move |Earlier { table, .. }| {
        let is_text = |key: &Key| key.name == name && key.key_type == KeyType::Text;
        table.keys.iter().any(is_text) && table.guesses.key_types.iter().any(|it| it == name)
    })
}

/// Refuses to sort the one of `keys` at `index` as text just because the values of its `folder` are
/// stored as strings, if as fields of CSV they would be refused or have another order.
pub fn check_folder_strings(keys: &[Key], index: usize, folder: &Folder) -> Result<(), Error> {
    let mut column = Column::new(true);
    column.add_folder(folder, false);
    column.check(keys, index)?;
    let typed = Key {
        key_type: column.types.key_type(),
        descending: false,
        ..keys[index].clone()
    };
    let encode = |text: &String| {
        let mut encoded = Vec::new();
        key::value(&typed, text.as_bytes(), &mut encoded).then_some(encoded)
    };
    let values: Vec<_> = folder.values.iter().filter(|it| !it.is_empty()).collect();
    let Some([first, second]) = values.array_windows().find(|[a, b]| encode(a) > encode(b)) else {
        return Ok(());
    };
    let Key { name, key_type, .. } = typed;
    Err(Error::Input(format!(
        "the folders' values of `{name}` are stored as strings, in which `{first}` comes before \
         `{second}`. Sort them by value with {}, or as text with {}",
        by_with(keys, index, key_type),
        by_with(keys, index, KeyType::Text)
    )))
}

/// Refuses the one of `keys` at `index`, as it would be in CSV, if its `values` in this `place` are
/// all numbers or dates, and the first is written like `1,234` or `03/04/2026`.
pub fn check_lookalikes(
    keys: &[Key],
    index: usize,
    place: &str,
    values: &[&[u8]],
) -> Result<(), Error> {
    use Kind::{LikeDate, LikeNumber, Number, Placeholder, Timestamp};
    let mut column = Column::new(true);
    for (at, &text) in values.iter().enumerate() {
        let value = Value::Untyped(text.into());
        match Kind::of(&value, false) {
            Some(LikeNumber | LikeDate) => {}
            Some(Number | Timestamp | Placeholder) if at > 0 => {}
            _ => return Ok(()),
        }
        column.add(&value, text, false, || place.to_owned());
    }
    column.check(keys, index)
}

/// Adds the values in `head` to `columns`, each of which is with the index of its key.
fn observe(
    table: &Table,
    head: &Head<'_>,
    mut may_be_header: bool,
    columns: &mut [(usize, Column)],
) -> Result<(), Error> {
    let visit = |record: Record<'_>| {
        let may_be_header = std::mem::take(&mut may_be_header);
        // A header that is repeated is reported as that, and must not make text of its columns.
        if repeats_header(table, record.bytes()) {
            return Ok(());
        }
        for (index, column) in columns.iter_mut() {
            let written = record.values().nth(*index).unwrap_or_default();
            let value = Value::new(written, table, KeyType::Number);
            let is_folder = (table.folders.iter()).any(|it| it.name == table.keys[*index].name);
            let place = || head.place(record.start());
            column.add(&value, written, may_be_header && !is_folder, place);
        }
        Ok(())
    };
    head.scan(table, visit).map(drop)
}
