//! Keeping a guessed type from making `--unique` drop a row whose key is different.

use std::borrow::Cow;

use skysort_core::table::{Column, ColumnType, Format, Key, KeyType, Profile, Source, Table, key};
use skysort_core::word;

use super::csv::quoting;
use super::fault::excerpt;
use super::keys::{Value, joins_json};
use super::lines;
use super::scanner::{Record, Scanner};
use crate::Error;
use crate::parquet::{AMONG_TEXT, Converter, key_columns};
use crate::spellings::{Notes, Spellings};
use crate::typed::Typer;
use crate::types::value::is_null_word;

/// Watches rows in their sorted order, of which only the first of each key is kept.
///
/// `007` and `7` are one number, and `1` and `"1"` are one text. If only a guess says that the
/// column is of that type, or that quotes are no part of a value, neither may be dropped for the
/// other. They meet only once sorted.
pub struct Duplicates {
    table: Table,
    scanner: Scanner,
    /// What gives back the text of a row, if the result is Parquet.
    typer: Option<Typer>,
    /// What tells the stored keys of a row, if some rows are from Parquet files.
    converter: Option<Converter>,
    /// The places of the keys whose types may have made different values equal.
    watched: Vec<usize>,
    /// How earlier jobs and folders have spelt each key, if that may have made different values equal.
    spelt: Vec<Spellings>,
    /// The places of the keys whose stored fractions [have lost their spelling](has_lost_spelling).
    unspelt: Vec<usize>,
    /// The payload of the last row that was kept.
    kept: Vec<u8>,
    /// Its keys as they are written, once a duplicate has needed them.
    kept_keys: Vec<Vec<u8>>,
}

impl Duplicates {
    /// For the rows of `table`, which have this `profile` if the result is Parquet, unless no guess can make any of
    /// them equal.
    pub fn new(table: &Table, profile: Option<&Profile>) -> Result<Option<Self>, Error> {
        let converter = profile
            .filter(|_| table.has_parquet)
            .map(|it| Converter::new(table, it))
            .transpose()?;
        let is_watched = |&index: &usize| {
            let key = &table.keys[index];
            (joins_json(table, key) || joins_doubles(table, key) || table.is_guessed(&key.name))
                && match key.key_type {
                    KeyType::Number | KeyType::Timestamp => true,
                    KeyType::Text => table.format == Format::Jsonl,
                }
        };
        let watched: Vec<usize> = (0..table.identifying_keys().len())
            .filter(is_watched)
            .collect();
        let notes = Notes::new(table, profile.unwrap_or(&Profile::default()))?;
        let mut spelt = Vec::from_iter(table.identifying_keys().iter().map(|key| {
            let source = table.pin(&key.name).map(|it| it.source);
            match source {
                Some(it) if it.is_told() => Spellings::default(),
                Some(Source::Table) => notes.of_folders(&key.name),
                _ => notes.of(&key.name),
            }
        }));
        if !spelt
            .iter()
            .any(|it| it.may_differ(true) || it.may_differ(false))
        {
            spelt.clear();
        }
        let stored = key_columns(table, profile)?;
        let keys = table.identifying_keys().iter().enumerate();
        let unspelt = keys.filter(|it| has_lost_spelling(table, it.1, &stored));
        let unspelt = Vec::from_iter(unspelt.map(|it| it.0));
        Ok((!watched.is_empty()
            || !spelt.is_empty()
            || !unspelt.is_empty()
            || table.doubts.assume_quotes())
        .then(|| Self {
            table: table.clone(),
            scanner: Scanner::new(table),
            typer: (table.output == Format::Parquet && table.format != Format::Parquet)
                .then(|| Typer::new(table)),
            converter,
            watched,
            spelt,
            unspelt,
            kept: Vec::new(),
            kept_keys: Vec::new(),
        }))
    }

    /// Notes that the row with this `payload` is kept.
    #[inline]
    pub fn keep(&mut self, payload: &[u8]) {
        payload.clone_into(&mut self.kept);
        self.kept_keys.clear();
    }

    /// As [`check`](Self::check), if either row is from a Parquet file. Only its strings have a spelling.
    fn check_stored(&mut self, payload: &[u8]) -> Result<(), Error> {
        let Some(converter) = &mut self.converter else {
            return Ok(());
        };
        let (kept, dropped) = (
            converter.key_strings(&self.kept)?,
            converter.key_strings(payload)?,
        );
        for &index in &self.watched {
            if let (Some(kept), Some(dropped)) = (&kept[index], &dropped[index])
                && kept != dropped
                && is_spelt(&self.table, index, [kept, dropped])
            {
                return Err(refusal(&self.table, index, kept, dropped));
            }
        }
        Ok(())
    }

    /// Refuses to drop the row with this `key` and `payload` unless its key was written as the kept one's was.
    pub fn check(&mut self, key: &[u8], payload: &[u8]) -> Result<(), Error> {
        if !self.spelt.is_empty() {
            let values = key::decode(&self.table.keys, key);
            for (index, (spelt, value)) in self.spelt.iter().zip(values).enumerate() {
                if spelt.may_differ(value.is_none()) {
                    return Err(respelt(&self.table, index, value));
                }
            }
        }
        let is_parquet = |payload: &[u8]| {
            self.table.format == Format::Parquet
                || self.table.has_parquet && payload.first() == Some(&AMONG_TEXT)
        };
        if !self.unspelt.is_empty() && (is_parquet(payload) || is_parquet(&self.kept)) {
            let values = key::decode(&self.table.keys, key);
            for &index in &self.unspelt {
                if let Some(value) = &values[index] {
                    return Err(unspelt(&self.table, index, value));
                }
            }
        }
        if self.table.format == Format::Parquet || payload == self.kept {
            return Ok(());
        }
        if is_parquet(payload) || is_parquet(&self.kept) {
            return self.check_stored(payload);
        }
        let text = |payload| match &self.typer {
            Some(typer) => typer.text(payload),
            None => payload.into(),
        };
        if self.kept_keys.is_empty() {
            self.kept_keys.resize(self.table.keys.len(), Vec::new());
            visit(
                &self.table,
                &mut self.scanner,
                &text(&self.kept),
                |index, written| {
                    written.clone_into(&mut self.kept_keys[index]);
                },
            );
        }
        let (record, mut clash) = (text(payload), None);
        visit(&self.table, &mut self.scanner, &record, |index, written| {
            let kept = &self.kept_keys[index];
            if written != kept
                && self.watched.contains(&index)
                && let [a, b] = [written, kept].map(|it| spelling(it, &self.table))
                && a != b
                && is_spelt(
                    &self.table,
                    index,
                    [&a.unwrap_or_default().1, &b.unwrap_or_default().1],
                )
            {
                clash.get_or_insert_with(|| refusal(&self.table, index, kept, written));
            } else if self.table.doubts.assume_quotes()
                && index < self.table.identifying_keys().len()
                && let Some(quoted) = only_quoted(written, kept)
            {
                clash.get_or_insert_with(|| Error::Input(quoting::either(&excerpt(quoted))));
            }
        });
        clash.map_or(Ok(()), Err)
    }
}

/// Whether `key` joins an Iceberg table's doubles without a `--type`. The table's first run may have taken versions such
/// as `3.1` for those.
fn joins_doubles(table: &Table, key: &Key) -> bool {
    (table.pin(&key.name))
        .is_some_and(|it| (it.column_type, it.source) == (ColumnType::Double, Source::Table))
}

/// Whether `key` is among the `stored` columns as fractions that nobody asked for, and that may once have been text. Then
/// nothing tells `4.1` from `4.10`, or `4` from `4.0`.
fn has_lost_spelling(table: &Table, key: &Key, stored: &[Column]) -> bool {
    let is_told = table.pin(&key.name).is_some_and(|it| it.source.is_told())
        || table.schema.told_strings.contains(&key.name);
    let mut own = stored.iter().filter(|it| it.name == key.name);
    match table.target.as_ref().is_some_and(|it| it.is_source) {
        _ if is_told || table.format != Format::Parquet && !table.has_parquet => false,
        // A table does not say what its rows came from, and the only fractions that it guesses are doubles. No option
        // could give a type to its partitions or its nested fields.
        true => {
            table.sort_keys().contains(key)
                && table.path(&key.name).len() == 1
                && own.any(|it| it.column_type == "Float64")
        }
        false => {
            let has_places = |it: &str| it.starts_with("Decimal") && !it.ends_with(" 0)");
            !table.schema.is_declared
                && own.any(|it| it.column_type == "Float64" || has_places(&it.column_type))
        }
    }
}

/// The refusal to drop a row whose key at `index` has this `value`, and [no spelling](has_lost_spelling).
fn unspelt(table: &Table, index: usize, value: &str) -> Error {
    let name = &table.keys[index].name;
    Error::Input(format!(
        "a row whose `{name}` is {value} would be dropped as a duplicate, but Parquet does not keep how a fraction was \
         written, as `4.10` or `4.1`. If equal numbers are one key, add {}. To keep them apart, convert the raw text \
         of every input again with --type {}",
        telling_option(table, index),
        word!("{name}=text")
    ))
}

/// Whether the spellings of two `values` of the key at `index` may keep them apart. Those of an instant do not.
fn is_spelt(table: &Table, index: usize, values: [&[u8]; 2]) -> bool {
    table.keys[index].key_type != KeyType::Timestamp || values.into_iter().any(is_null_word)
}

/// The one of two fields that is in quotes, if the other is not, and is no null.
fn only_quoted<'a>(a: &'a [u8], b: &'a [u8]) -> Option<&'a [u8]> {
    match (a.first()?, b.first()?) {
        (b'"', b'"') => None,
        (b'"', _) => Some(a),
        (_, b'"') => Some(b),
        _ => None,
    }
}

/// Gives `take` the place and the written value of each key in `payload`.
fn visit(table: &Table, scanner: &mut Scanner, payload: &[u8], mut take: impl FnMut(usize, &[u8])) {
    if table.format == Format::Lines {
        for (index, key) in table.keys.iter().enumerate() {
            let folder = table.folders.iter().position(|it| it.name == key.name);
            let column = folder.map_or(0, |folder| folder + 1);
            let field = lines::fields(payload, table.folders.len()).nth(column);
            take(index, field.unwrap_or_default());
        }
        return;
    }
    let scanned = scanner.scan(payload, 0, true, |record: Record<'_>| {
        (record.values().enumerate()).for_each(|(index, written)| take(index, written));
        Ok(())
    });
    scanned.expect("the first pass has checked every record");
}

/// Whether the `written` value is a JSON string, and its text without quotes or escapes.
fn spelling<'a>(written: &'a [u8], table: &Table) -> Option<(bool, Cow<'a, [u8]>)> {
    match Value::new(written, table, KeyType::Text) {
        Value::Null | Value::Nested => None,
        Value::Untyped(text) => Some((false, text)),
        Value::String(text) => Some((true, text)),
    }
}

/// The refusal to drop a row whose key at `index` has this `value`, which may stand for two spellings.
fn respelt(table: &Table, index: usize, value: Option<String>) -> Error {
    let name = &table.keys[index].name;
    let (value, ways) = match value {
        Some(value) => (
            value,
            "numbers in different ways, such as `3.10` and `3.1`, or `07` and `7`",
        ),
        None => (
            "null".to_owned(),
            "nulls in different ways, such as `NA` and nothing",
        ),
    };
    Error::Input(format!(
        "--unique would drop a row whose `{name}` is {value}, but the input's text or folders had {ways}, which are now \
         equal. If those are one value, pass {}. To keep them apart, convert the raw text of every input again with --type {}",
        telling_option(table, index),
        word!("{name}=text")
    ))
}

/// The option which says that the key of `table` at `index` has the type that it is taken for.
fn telling_option(table: &Table, index: usize) -> String {
    let Key { name, key_type, .. } = &table.keys[index];
    match table.pin(name).filter(|it| it.source == Source::Table) {
        Some(pin) => format!("--type {}", word!("{name}={}", pin.column_type)),
        None => table.option_with(index, *key_type),
    }
}

fn refusal(table: &Table, index: usize, kept: &[u8], dropped: &[u8]) -> Error {
    let key = &table.keys[index];
    let are_nulls = [kept, dropped]
        .iter()
        .any(|it| it.is_empty() || Value::new(it, table, KeyType::Text).is_null_word());
    let shown = |it: &[u8]| {
        if it.is_empty() {
            "no value".to_owned()
        } else {
            excerpt(it)
        }
    };
    let (kept, dropped) = (shown(kept), shown(dropped));
    let by = |key_type| table.option_with(index, key_type);
    let advice = match key.key_type {
        _ if joins_doubles(table, key) => format!(
            "in the table's doubles. If they are one value, pass --type {}. To keep both, the table needs strings \
             there, as --type {} gives a new one",
            word!("{}=double", key.name),
            word!("{}=text", key.name)
        ),
        _ if !table.is_guessed(&key.name) => {
            "as text. Correct one, or leave out --unique".to_owned()
        }
        KeyType::Text => format!(
            "as text. Correct one, or if they are one value, pass {}",
            by(KeyType::Text)
        ),
        _ => format!(
            "as {}. To keep both, pass {}. If they are one value, pass {}",
            if are_nulls { "nulls" } else { "numbers" },
            by(KeyType::Text),
            by(key.key_type)
        ),
    };
    Error::Input(format!(
        "`{}` has both {kept} and {dropped}, and --unique would drop one, since they are equal \
         {advice}",
        key.name
    ))
}
