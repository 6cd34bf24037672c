//! Giving a stored column the type that `--type` asks for, so that files which disagree about it can be sorted together.
//!
//! It happens as a file is read, so keys, the condition and the result all see only the new type.

use std::borrow::Cow;
use std::collections::BTreeMap;

use parquet::basic::{LogicalType, Repetition};
use parquet::schema::types::{Type, TypePtr};
use skysort_core::table::{ColumnType, GivenType, Key, KeyType, Table, is_same_name, key};

use super::entries::Batch;
use super::values::Pieces;
use crate::parquet::cast::{Cast, is_utc};
use crate::parquet::datum::{Entry, Leaf, NULL_DATUM};
use crate::parquet::fault::{Fault, Result};
use crate::parquet::field_ids::field_id;
use crate::parquet::folders::Typed;
use crate::parquet::keys::KeyColumn;
use crate::parquet::meaning::{Meaning, column_type, logical};
use crate::parquet::notes::{has_noted_unit, is_rebased};
use crate::parquet::schema::Schema;
use crate::parquet::union::rebuild_as;
use crate::text::json;
use crate::types::{Types, given, value};

/// A top-level column of one file that is stored in another type than it was given.
pub(super) struct Retyped {
    /// Which of the file's leaves it is.
    pub leaf: usize,
    given: GivenType,
    stored: TypePtr,
    /// What gives the text of a number, a time or a boolean.
    as_key: KeyColumn,
    typed: Typed,
    /// The words of `--null`.
    nulls: Vec<String>,
}

/// Whether `--type` turns the values of `field` into the `given` type, by reading each as its text.
pub(super) fn is_retyped(table: &Table, schema: &Schema, field: &Type, given: ColumnType) -> bool {
    // The digits of these would lose their unit or their calendar.
    let has_text = !matches!(logical(field), Some(LogicalType::Time(_)))
        && !has_noted_unit(schema, field.name()).unwrap_or(true)
        && !is_rebased(&schema.notes, Meaning::of(field));
    match (column_type(field), given) {
        (None, _) | (_, ColumnType::Json | ColumnType::Map(_)) => false,
        (Some(ColumnType::Timestamp), ColumnType::Timestamp) => {
            has_text
                && Meaning::of(field) != Meaning::Int96
                && is_utc(field) == is_local(table, field.name())
        }
        (Some(own), _) if own == given => false,
        _ if is_stored_as(table, field, given) => false,

        (Some(ColumnType::Json), _) => true,
        (Some(ColumnType::Text), _) => logical(field) == Some(LogicalType::String),
        // An Iceberg table widens them to its own type.
        (Some(own), _) => has_text && !(table.target.is_some() && own.widen(given) == Some(given)),
    }
}

/// Whether `field` holds instants just as the `given` type stores them, like a result that was sorted with that type.
pub(super) fn is_stored_as(table: &Table, field: &Type, given: ColumnType) -> bool {
    given.is_instant() && {
        let made = Typed::given(given, field.name(), !is_local(table, field.name())).field;
        column_type(field).is_some() && logical(field) == logical(&made)
    }
}

fn is_local(table: &Table, name: &str) -> bool {
    table
        .schema
        .local_times
        .iter()
        .any(|it| is_same_name(it, name))
}

impl Retyped {
    /// The columns of the `stored` schema that `table` retypes, and the schema that they then have.
    pub fn all(table: &Table, stored: &Schema) -> Result<(Vec<Self>, Schema)> {
        let (mut all, mut columns) = (Vec::new(), stored.columns().to_vec());
        for given in table.types.iter().filter(|_| !table.is_result) {
            let found = stored.find(std::slice::from_ref(&given.name));
            let Some(found) =
                found.filter(|it| is_retyped(table, stored, it.field, given.column_type))
            else {
                continue;
            };
            let Some(column) = columns
                .iter_mut()
                .find(|it| std::ptr::eq(&***it, found.field))
            else {
                continue;
            };
            let key = Key {
                name: given.name.clone(),
                key_type: column_type(column)
                    .and_then(ColumnType::key_type)
                    .unwrap_or(KeyType::Text),
                descending: false,
            };
            let retyped = Self {
                leaf: found.leaf,
                as_key: KeyColumn::new(table, &key, stored),
                given: given.clone(),
                stored: column.clone(),
                nulls: table.edits.nulls.clone(),
                typed: Typed::given(
                    given.column_type,
                    &given.name,
                    !is_local(table, &given.name),
                ),
            };
            let field = retyped.typed.field.clone();
            *column = rebuild_as(
                column.name(),
                &field,
                Repetition::OPTIONAL,
                None,
                field_id(column),
            )?;
            all.push(retyped);
        }
        if all.is_empty() {
            return Ok((all, stored.clone()));
        }
        // What a writer has noted of the old columns is untrue of the new ones.
        let mut others = stored.columns().to_vec();
        others.retain(|it| columns.contains(it));
        let schema = match others.is_empty() {
            true => Schema::new(columns, Vec::new())?,
            false => stored.with_columns(others)?.with_columns(columns)?,
        };
        Ok((all, schema))
    }

    /// The text of the `stored` value in this `datum`, unless it is a null in the new type.
    fn text<'a>(&self, stored: &'a [u8], datum: &[u8]) -> Result<Option<Cow<'a, [u8]>>> {
        let text = match (column_type(&self.stored), stored.trim_ascii()) {
            (Some(ColumnType::Json), b"null") => return Ok(None),
            (Some(ColumnType::Json), string @ [b'"', .., b'"']) => json::unescape(string),
            (Some(ColumnType::Json | ColumnType::Text), _) => stored.into(),
            (own, _) => {
                let mut encoded = Vec::new();
                self.as_key.encode(datum, &mut encoded)?;
                let text = key::decode(std::slice::from_ref(&self.as_key.key), &encoded)
                    .pop()
                    .flatten()
                    .unwrap_or_default();
                let unsaid = match own {
                    Some(ColumnType::Date) => "T00:00:00Z",
                    _ if is_utc(&self.stored) => "",
                    _ => "Z",
                };
                return Ok(Some(
                    text.strip_suffix(unsaid)
                        .unwrap_or(&text)
                        .as_bytes()
                        .to_vec()
                        .into(),
                ));
            }
        };
        let is_null = text.is_empty() || value::is_null_word(&text);
        let is_named = self.nulls.iter().any(|it| *it.as_bytes() == *text);
        Ok((!is_named && (self.given.column_type == ColumnType::Text || !is_null)).then_some(text))
    }

    /// The new datums of the `stored` ones, which are of this `leaf`. One that does not fit becomes a null, and `misfits`
    /// then has its fault, under its row and this leaf.
    pub fn convert(
        &self,
        stored: Batch<'_>,
        leaf: Leaf,
        misfits: &mut BTreeMap<(usize, usize), Fault>,
    ) -> Result<Pieces> {
        let (typed, mut datums) = (&self.typed, Pieces::default());
        let GivenType {
            name,
            column_type: given,
        } = &self.given;
        // A float becomes the double that it equals, and not that of its digits.
        let is_wider = column_type(&self.stored)
            .is_some_and(|it| it != *given && it.widen(*given) == Some(*given));
        let cast = Cast::new(&self.stored, &typed.field).filter(|_| is_wider);
        for index in 0..stored.spans.len() {
            let out = &mut datums.bytes;
            let outcome = match leaf.take_entry(&mut stored.datum(index).0) {
                Entry::Value(value) if let Some(cast) = &cast => {
                    cast.put(value, Leaf::TOP_LEVEL, out)
                }
                Entry::Value(value)
                    if let Some(text) = self.text(value, stored.datum(index).0)? =>
                {
                    let fits = given::fitting(*given, &text, false) != Types::NONE;
                    let text = String::from_utf8_lossy(&text);
                    let datum = fits.then(|| typed.datum(Some(&text))).flatten();
                    datum
                        .map(|it| out.extend(it))
                        .ok_or_else(|| text.into_owned())
                }
                _ => {
                    out.extend(NULL_DATUM);
                    Ok(())
                }
            };
            if let Err(shown) = outcome {
                out.extend(NULL_DATUM);
                misfits.insert(
                    (index, self.leaf),
                    Fault::Refused(given::misfit(name, *given, shown.as_bytes())),
                );
            }
            datums.end_piece();
        }
        Ok(datums)
    }
}
