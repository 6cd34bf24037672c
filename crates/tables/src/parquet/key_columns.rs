//! The types in which a result stores its keys.

use arrow_schema::{DataType, Fields};
use parquet::basic::LogicalType;
use skysort_core::table::{Column, Key, Profile, Table, find_columns};

use super::meaning::logical;
use super::notes::arrow_fields;
use super::profile::{Seen, of_input};
use crate::Error;

/// The column or nested field that holds each key of `table`, by that key's name. Only a result in Parquet has
/// any, and only if its rows gave it a `profile`.
pub fn key_columns(table: &Table, profile: Option<&Profile>) -> Result<Vec<Column>, Error> {
    let Some(profile) = profile else {
        return Ok(Vec::new());
    };
    let schema = Seen::of(table, profile)?.schema()?;
    let row = DataType::Struct(Fields::from_iter(
        arrow_fields(&schema).map_err(of_input)?.iter().cloned(),
    ));
    let column = |key: &Key| {
        let path = table.path(&key.name);
        let held = path
            .iter()
            .try_fold(&row, |outer, name| member(outer, name))?;
        let value = match (logical(schema.find(path)?.field), held) {
            // Arrow reads an enum's words as bytes.
            (Some(LogicalType::Enum), _) => &DataType::Utf8,
            (_, DataType::Dictionary(_, value)) => value,
            _ => held,
        };
        Some(Column {
            name: key.name.clone(),
            column_type: value.to_string(),
            text_because: None,
            drift: Vec::new(),
        })
    };
    Ok(table.keys.iter().filter_map(column).collect())
}

fn member<'a>(outer: &'a DataType, name: &str) -> Option<&'a DataType> {
    let DataType::Struct(fields) = outer else {
        return None;
    };
    let names = Vec::from_iter(fields.iter().map(|it| it.name()));
    Some(fields[*find_columns(&names, name).first()?].data_type())
}
