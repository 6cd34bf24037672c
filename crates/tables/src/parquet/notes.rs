//! The key-value pairs of a footer that say how to understand its columns.
//!
//! Arrow's writers note what Parquet has no type for: time zones, durations, categories. Spark
//! and [pandas] note their own types. Other pairs may describe one file's rows, which would be
//! untrue of the result, so they are dropped.

use std::collections::HashMap;

use arrow_schema::{DataType, Field, FieldRef, Fields, TimeUnit};
use base64::prelude::{BASE64_STANDARD, Engine};
use parquet::arrow::{ARROW_SCHEMA_META_KEY, encode_arrow_schema, parquet_to_arrow_schema};
use parquet::basic::Repetition;
use parquet::file::metadata::KeyValue;
use parquet::schema::types::TypePtr;

use super::fault::{Fault, Result, guarded};
use super::pandas;
use super::schema::{Schema, repetition};
use super::union::differ_only_in_nulls;

const SPARK_PREFIX: &str = "org.apache.spark.";
const SPARK_SCHEMA_KEY: &str = "org.apache.spark.sql.parquet.row.metadata";

/// Those of the `pairs` of a file with these `columns` that are worth keeping.
pub(super) fn worth_keeping(
    pairs: Option<&Vec<KeyValue>>,
    columns: &[TypePtr],
) -> Result<Vec<KeyValue>> {
    let pairs = pairs.map_or(&[][..], Vec::as_slice);
    let arrow = noted_fields(pairs);
    if arrow.is_none() {
        check_types_are_known(pairs)?;
    }
    let arrow = arrow.filter(|fields| {
        let names = fields.iter().map(|field| field.name().as_str());
        names.eq(columns.iter().map(|column| column.name()))
    });
    let arrow = arrow.map(|fields| fields.iter().map(for_any_rows).collect());
    let pandas = pandas::Note::find(pairs).map(pandas::Note::for_any_rows);
    Ok(notes(spark_notes(pairs), arrow, pandas.transpose()?))
}

/// The notes of `schema`, once the `added` columns follow its own.
pub(super) fn with_columns(schema: &Schema, added: &Schema) -> Result<Vec<KeyValue>> {
    let added = arrow_fields(added)?;
    let arrow = noted_fields(&schema.notes).map(|own| own.iter().chain(&added).cloned().collect());
    // Spark reads only the columns that this note lists.
    let mut spark = spark_notes(&schema.notes);
    spark.retain(|note| note.key != SPARK_SCHEMA_KEY);
    Ok(notes(spark, arrow, pandas::Note::find(&schema.notes)))
}

/// The pairs of a footer with these notes.
fn notes(
    spark: Vec<KeyValue>,
    arrow: Option<Fields>,
    pandas: Option<pandas::Note>,
) -> Vec<KeyValue> {
    let pandas = pandas.map(|note| (pandas::KEY.to_owned(), note.to_text()));
    // Where there is an Arrow schema, pyarrow looks for pandas's note only inside it.
    let arrow = arrow.map(|fields| {
        let schema =
            arrow_schema::Schema::new(fields).with_metadata(HashMap::from_iter(pandas.clone()));
        (
            ARROW_SCHEMA_META_KEY.to_owned(),
            encode_arrow_schema(&schema),
        )
    });
    let others = pandas.into_iter().chain(arrow);
    let others = others.map(|(key, value)| KeyValue::new(key, value));
    spark.into_iter().chain(others).collect()
}

/// Refuses a file whose Arrow schema is well formed but has a type that Arrow does not define.
/// Without that note its values would be sorted, and then read, as whatever they are stored as.
fn check_types_are_known(pairs: &[KeyValue]) -> Result<()> {
    let bytes = arrow_bytes(pairs).unwrap_or_default();
    // The message follows its length, and in newer files a marker before that.
    let message = bytes.strip_prefix(&[0xff; 4]).unwrap_or(&bytes).get(4..);
    let message = message.and_then(|bytes| arrow_ipc::root_as_message(bytes).ok());
    let Some(schema) = message.and_then(|message| message.header_as_schema()) else {
        return Ok(());
    };
    let Err(error) = arrow_ipc::convert::try_fb_to_schema(schema) else {
        return Ok(());
    };
    let wide = schema.fields().into_iter().flatten().find(has_wide_integer);
    Err(Fault::Refused(match wide.and_then(|field| field.name()) {
        Some(name) => format!(
            "column `{name}` has 128-bit integers, which Parquet does not define, so they would \
             come out as plain bytes. Cast it to a decimal or a string, and write the file again"
        ),
        None => format!(
            "its Arrow schema has a type that would be lost ({error}). Write the file again with \
             standard types"
        ),
    }))
}

/// Whether `field` has Polars's `Int128` or `UInt128`, at any depth.
fn has_wide_integer(field: &arrow_ipc::Field<'_>) -> bool {
    let mut children = field.children().into_iter().flatten();
    field.type_as_int().is_some_and(|int| int.bitWidth() > 64)
        || children.any(|child| has_wide_integer(&child))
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
    let mut spark = spark_notes(&schemas[0].notes);
    spark.retain(|note| schemas.iter().all(|schema| schema.notes.contains(note)));
    let pandas = pandas::Note::of_union(union, schemas);
    if schemas.iter().all(|s| noted_fields(&s.notes).is_none()) {
        return Ok(notes(spark, None, pandas));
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
    Ok(notes(spark, Some(fields.into()), pandas))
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

fn arrow_bytes(pairs: &[KeyValue]) -> Option<Vec<u8>> {
    let note = pairs
        .iter()
        .find(|pair| pair.key == ARROW_SCHEMA_META_KEY)?;
    BASE64_STANDARD.decode(note.value.as_ref()?).ok()
}

fn noted_fields(pairs: &[KeyValue]) -> Option<Fields> {
    let bytes = arrow_bytes(pairs)?;
    let schema = guarded(|| Ok(arrow_ipc::convert::try_schema_from_ipc_buffer(&bytes)?));
    Some(schema.ok()?.fields)
}
