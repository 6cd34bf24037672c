//! Giving keys the types that a sample of their values fits.
//!
//! Every row is then held to the guess. A number or a timestamp must parse, and text must pass the
//! [census](skysort_core::facts::Census).

use skysort_core::facts::Census;
use skysort_core::table::{Format, Key, KeyRequest, KeyType, Table};

use super::csv::header::repeats_header;
use super::folders::is_own_column;
use super::head::Head;
use super::keys::Value;
use super::scanner::Record;
use crate::listing::Earlier;
use crate::parquet::folders::Typed;
use crate::types::{Types, lookalike};
use crate::{Error, Listing, doubt_about};

/// What the values of one key have shown.
#[derive(Clone, Default)]
struct Column {
    /// The types that they all fit, apart from placeholders such as `-`, if there are any others.
    types: Option<Types>,
    has_placeholder: bool,
}

impl Column {
    fn add(&mut self, value: &Value<'_>) {
        match value {
            Value::Null | Value::Nested => {}
            _ if value.is_null_word() => {}
            Value::Untyped(text) | Value::String(text)
                if lookalike::is_placeholder(text.trim_ascii()) =>
            {
                self.has_placeholder = true;
            }
            _ => self.types = Some(value.fitting(self.types.unwrap_or(Types::OF_KEY))),
        }
    }

    /// A placeholder does not make text of numbers. It is refused in whichever file it is.
    fn key_type(&self) -> KeyType {
        match self.types {
            None if self.has_placeholder => KeyType::Text,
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
    let mut columns = vec![Column::default(); asked.len()];
    for head in heads {
        head.scan(table, |record: Record<'_>| {
            // A header that is repeated is reported as that, and must not make text of its columns.
            if !repeats_header(table, record.bytes()) {
                for (column, written) in columns.iter_mut().zip(record.values()) {
                    column.add(&Value::new(written, table, KeyType::Number));
                }
            }
            Ok(())
        })?;
    }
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
        table.keys[index].key_type = match listing.results.iter().any(|it| found_text(it, &name)) {
            true => KeyType::Text,
            false => column.key_type(),
        };
        table.guesses.key_types.push(name);
    }
    Ok(())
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
    if listing.files <= heads.len() && heads.iter().all(|head| head.is_last) {
        return Err(Error::Input(doubt));
    }
    let note =
        format!("{doubt}. If most rows are like the sample, the job stops once it has read them");
    table.guesses.notes.push(note);
    Ok(())
}
