//! The key-value pairs of a footer that say how to understand its columns.
//!
//! Arrow's writers note what Parquet has no type for: time zones, durations, categories. Spark
//! notes its own types and its calendar. Other pairs may describe one file's rows, which would be
//! untrue of the result, so they are dropped.

use arrow_schema::{DataType, Field, FieldRef, Fields, TimeUnit};
use base64::prelude::{BASE64_STANDARD, Engine};
use parquet::arrow::{ARROW_SCHEMA_META_KEY, encode_arrow_schema, parquet_to_arrow_schema};
use parquet::basic::Repetition;
use parquet::file::metadata::KeyValue;
use parquet::schema::types::TypePtr;

use super::fault::{Fault, Result, guarded};
use super::schema::{Schema, repetition};
use super::union::differ_only_in_nulls;

const SPARK_PREFIX: &str = "org.apache.spark.";

/// Those of the `pairs` of a file with these `columns` that are worth keeping.
pub(super) fn worth_keeping(pairs: Option<&Vec<KeyValue>>, columns: &[TypePtr]) -> Vec<KeyValue> {
    let pairs = pairs.map_or(&[][..], Vec::as_slice);
    let mut kept = spark_notes(pairs);
    let arrow = noted_fields(pairs).filter(|fields| {
        let names = fields.iter().map(|field| field.name().as_str());
        names.eq(columns.iter().map(|column| column.name()))
    });
    // Encoding the fields again drops the Arrow schema's own pairs, such as pandas's row count.
    kept.extend(arrow.map(|fields| arrow_note(fields.iter().map(for_any_rows).collect())));
    kept
}

/// `field` without what holds only of the rows as its file has them. Readers take a category's
/// values, and their order, from each dictionary page. The result's has other values, perhaps many
/// more, in the order in which they appear.
fn for_any_rows(field: &FieldRef) -> FieldRef {
    use DataType::{
        Dictionary, FixedSizeList, Int32, LargeList, LargeListView, List, ListView, Map, Struct,
    };
    let data_type = match field.data_type() {
        Dictionary(index, values) if index.primitive_width() < Int32.primitive_width() => {
            Dictionary(Box::new(Int32), values.clone())
        }
        List(element) => List(for_any_rows(element)),
        LargeList(element) => LargeList(for_any_rows(element)),
        ListView(element) => ListView(for_any_rows(element)),
        LargeListView(element) => LargeListView(for_any_rows(element)),
        FixedSizeList(element, size) => FixedSizeList(for_any_rows(element), *size),
        Map(entry, is_sorted) => Map(for_any_rows(entry), *is_sorted),
        Struct(fields) => Struct(fields.iter().map(for_any_rows).collect()),
        other => other.clone(),
    };
    Field::clone(field)
        .with_data_type(data_type)
        .with_dict_is_ordered(false)
        .into()
}

/// The notes that are true of `union`, which has the rows of all the `schemas`.
pub(super) fn of_union(union: &Schema, schemas: &[Schema]) -> Result<Vec<KeyValue>> {
    let mut notes = spark_notes(&schemas[0].notes);
    notes.retain(|note| schemas.iter().all(|schema| schema.notes.contains(note)));
    if schemas.iter().all(|s| noted_fields(&s.notes).is_none()) {
        return Ok(notes);
    }
    let known = schemas.iter().map(|s| Ok((s.columns(), arrow_fields(s)?)));
    let known = known.collect::<Result<Vec<_>>>()?;
    let mut fields = Vec::new();
    for (column, plain) in union.columns().iter().zip(&arrow_fields(union)?) {
        let versions = known.iter().filter_map(|(columns, fields)| {
            let mut pairs = columns.iter().zip(fields.iter());
            pairs.find(|(other, _)| other.name() == column.name())
        });
        fields.push(common_field(column, plain, &versions.collect::<Vec<_>>())?);
    }
    notes.push(arrow_note(fields.into()));
    Ok(notes)
}

/// The Arrow field for a `column` of the union: that of its `versions` in the files, if those that
/// are stored like it agree, or else the `plain` one.
fn common_field(
    column: &TypePtr,
    plain: &Field,
    versions: &[(&TypePtr, &FieldRef)],
) -> Result<Field> {
    let alike = versions
        .iter()
        .filter(|(c, _)| differ_only_in_nulls(c, column));
    let mut alike = alike.map(|(_, field)| field.as_ref());
    let first = alike.next();
    let agreed = first.filter(|first| {
        alike.all(|other| {
            (other.data_type(), other.metadata()) == (first.data_type(), first.metadata())
        })
    });
    let field = agreed.unwrap_or(plain);
    // A duration is stored as a bare integer, so losing its note would change its value.
    let units = duration_units(field.data_type());
    let types = versions.iter().map(|(_, field)| field.data_type());
    let mut types = types.filter(|data_type| !data_type.is_null());
    if let Some(odd) = types.clone().find(|other| duration_units(other) != units) {
        let other = types
            .find(|other| *other != odd)
            .unwrap_or(field.data_type());
        return Err(super::union::disagreement(column.name(), odd, other));
    }
    let is_nullable = repetition(column) == Repetition::OPTIONAL;
    Ok(field.clone().with_nullable(is_nullable))
}

fn duration_units(data_type: &DataType) -> Vec<TimeUnit> {
    use DataType::{Duration, FixedSizeList, LargeList, List, Map, Struct};
    match data_type {
        Duration(unit) => vec![*unit],
        List(field) | LargeList(field) | FixedSizeList(field, _) | Map(field, _) => {
            duration_units(field.data_type())
        }
        Struct(fields) => (fields.iter().flat_map(|f| duration_units(f.data_type()))).collect(),
        _ => Vec::new(),
    }
}

/// The columns of `schema` as Arrow's readers see them.
pub(super) fn arrow_fields(schema: &Schema) -> std::result::Result<Fields, Fault> {
    let plain = || guarded(|| Ok(parquet_to_arrow_schema(&schema.descriptor, None)?.fields));
    noted_fields(&schema.notes).map_or_else(plain, Ok)
}

fn spark_notes(pairs: &[KeyValue]) -> Vec<KeyValue> {
    let notes = pairs
        .iter()
        .filter(|pair| pair.key.starts_with(SPARK_PREFIX));
    notes.cloned().collect()
}

fn noted_fields(pairs: &[KeyValue]) -> Option<Fields> {
    let note = pairs
        .iter()
        .find(|pair| pair.key == ARROW_SCHEMA_META_KEY)?;
    let bytes = BASE64_STANDARD.decode(note.value.as_ref()?).ok()?;
    let schema = guarded(|| Ok(arrow_ipc::convert::try_schema_from_ipc_buffer(&bytes)?));
    Some(schema.ok()?.fields)
}

fn arrow_note(fields: Fields) -> KeyValue {
    let schema = encode_arrow_schema(&arrow_schema::Schema::new(fields));
    KeyValue::new(ARROW_SCHEMA_META_KEY.to_owned(), schema)
}
