//! Giving a stored column the type that `--type` asks for, so that files which disagree about it can be sorted together.
//!
//! It happens as a file is read, so keys, the condition and the result all see only the new type.

use std::borrow::Cow;
use std::collections::BTreeMap;

use parquet::basic::{LogicalType, Repetition, Type as Physical};
use parquet::schema::types::{Type, TypePtr};
use skysort_core::table::{ColumnType, GivenType, Key, KeyType, Table, is_same_name, key};
use uuid::Uuid;

use super::entries::Batch;
use super::values::Pieces;
use crate::parquet::by_id::{self, is_read_by_id};
use crate::parquet::cast::{Cast, is_utc};
use crate::parquet::datum::{Entry, Leaf, NULL_DATUM};
use crate::parquet::fault::{Fault, Result};
use crate::parquet::field_ids::field_id;
use crate::parquet::folders::Typed;
use crate::parquet::keys::KeyColumn;
use crate::parquet::meaning::{Meaning, column_type, logical};
use crate::parquet::notes::{has_noted_unit, is_rebased};
use crate::parquet::schema::{Schema, physical};
use crate::parquet::target::type_in_target;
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
    /// Whether a narrow float is printed as the double that it equals. A table may have made doubles of its floats
    /// since it stored them.
    prints_doubles: bool,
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
        _ if has_type(table, field, given) => false,
        (Some(ColumnType::Json), _) | (Some(ColumnType::Text), ColumnType::Text) => true,
        (Some(ColumnType::Text), _) => logical(field) == Some(LogicalType::String),
        _ => has_text && !is_widened_by_target(table, &[field.name().to_owned()], field, given),
    }
}

/// Whether `field` is just as the `given` type stores its values, like a result that was sorted with that type.
pub(super) fn has_type(table: &Table, field: &Type, given: ColumnType) -> bool {
    let made = || Typed::given(given, field.name(), !is_local(table, field.name())).field;
    match (column_type(field), given) {
        (_, ColumnType::Map(_)) => logical(field) == Some(LogicalType::Map),
        (None, _) => false,
        (Some(own), ColumnType::Int64) => {
            (own, physical(field), logical(field)) == (given, Some(Physical::INT64), None)
        }
        (Some(ColumnType::Timestamp), ColumnType::Timestamp) => true,
        (_, ColumnType::Text | ColumnType::Uuid) => logical(field) == logical(&made()),
        _ if given.is_instant() => logical(field) == logical(&made()),
        (Some(own), _) => own == given,
    }
}

/// Whether the Iceberg table has the `given` type at `path`, and so widens the values of `field` to that.
pub(super) fn is_widened_by_target(
    table: &Table,
    path: &[String],
    field: &Type,
    given: ColumnType,
) -> bool {
    column_type(field).is_some_and(|own| own.widen(given) == Some(given))
        && type_in_target(table, path).is_ok_and(|it| it == Some(given))
}

/// Gives the result of `table` its given types, if it has the columns of the Iceberg table that is its input.
pub(super) fn retype_source(table: &mut Table) -> Result<()> {
    let Some(target) = table.target.as_deref().filter(|it| it.is_source) else {
        return Ok(());
    };
    let Some(own) = target
        .columns
        .as_deref()
        .map(Schema::from_text)
        .transpose()?
    else {
        return Ok(());
    };
    let retyped = own.columns().iter().map(|column| {
        let given = (table.given_type(column.name())).filter(|&given| {
            column.is_primitive()
                && !matches!(given, ColumnType::Json | ColumnType::Map(_))
                && !has_type(table, column, given)
        });
        given.map_or(Ok(column.clone()), |given| {
            let field = Typed::given(given, column.name(), !is_local(table, column.name())).field;
            rebuild_as(
                column.name(),
                &field,
                Repetition::OPTIONAL,
                None,
                field_id(column),
            )
        })
    });
    let columns = retyped.collect::<Result<Vec<_>>>()?;
    if columns != own.columns() {
        let text = Schema::new(columns, own.notes)?.to_text()?;
        (table.target.iter_mut()).for_each(|it| it.columns = Some(text.clone()));
    }
    Ok(())
}

/// The digits of a float that is to have the `given` type. They are exact if that type has the places for them.
/// Otherwise they are the shortest that read back as the float, of 32 bits if it `is_single`.
fn float_text(value: f64, is_single: bool, given: ColumnType) -> String {
    /// No type but text has room for a larger number, and text is better off with an exponent.
    const MAX_PLAIN: f64 = 1e40;
    const MIN_PLAIN: f64 = 1e-10;
    let places = match given {
        ColumnType::Decimal { scale, .. } => scale,
        ColumnType::Epoch { places, .. } => 6u8.saturating_sub(places),
        _ => 0,
    };
    // Each binary place takes one decimal place.
    let is_exact = (value * 2f64.powi(places.into())).fract() == 0.0;
    let is_plain = value == 0.0 || (MIN_PLAIN..MAX_PLAIN).contains(&value.abs());
    match (is_plain, is_single) {
        _ if value.is_infinite() => value.to_string().replace("inf", "Infinity"),
        (true, _) if is_exact => format!("{value:.*}", places.into()),
        (true, true) => (value as f32).to_string(),
        (true, false) => value.to_string(),
        (false, true) => format!("{:e}", value as f32),
        (false, false) => format!("{value:e}"),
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
            let found = by_id::find(table, stored, std::slice::from_ref(&given.name));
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
                prints_doubles: is_read_by_id(table) && given.column_type == ColumnType::Text,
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
            _ if let Some(float) = self.as_key.float(stored) => {
                let is_single = self.as_key.is_single() && !self.prints_doubles;
                let text = float_text(float, is_single, self.given.column_type);
                return Ok(Some(text.into_bytes().into()));
            }
            _ if logical(&self.stored) == Some(LogicalType::Uuid) => {
                let uuid = Uuid::from_slice(stored).unwrap_or_default();
                uuid.to_string().into_bytes().into()
            }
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
