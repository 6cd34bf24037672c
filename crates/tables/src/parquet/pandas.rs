//! pandas's note on its own types.
//!
//! Without it pandas reads integers that have a null as floats, which rounds large ids, and reads
//! a stored index as a column. The note also has facts about one file's rows, which are dropped.

use parquet::file::metadata::KeyValue;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::fault::{Fault, Result};
use super::schema::Schema;
use super::union::differ_only_in_nulls;

pub(super) const KEY: &str = "pandas";

/// What a note says that is true of any rows with its columns.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Note {
    /// The name of each column that is an index, or a description of a range of integers.
    index_columns: Vec<Value>,
    /// The types of the columns' labels. These do not hold once a column is added.
    #[serde(skip_deserializing)]
    column_indexes: Vec<Value>,
    columns: Vec<Column>,
    /// Other readers of the note expect one.
    #[serde(skip_deserializing, default = "version")]
    pandas_version: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Column {
    name: Value,
    field_name: String,
    pandas_type: String,
    numpy_type: String,
    metadata: Value,
}

/// A version of pandas whose notes have this form.
fn version() -> String {
    "2.0.0".to_owned()
}

impl Note {
    /// The note among a footer's `pairs`, if there is one that can be read.
    pub fn find(pairs: &[KeyValue]) -> Option<Self> {
        let pair = pairs.iter().find(|pair| pair.key == KEY)?;
        serde_json::from_str(pair.value.as_ref()?).ok()
    }

    /// The note without what holds only of its own file's rows.
    pub fn for_any_rows(mut self) -> Result<Self> {
        let range_name = |index: &Value| Some(index.get("name")?.as_str()?.to_owned());
        let is_stored = |name: &String| self.columns.iter().any(|it| it.field_name == *name);
        let mut named_ranges = self.index_columns.iter().filter_map(range_name);
        if let Some(name) = named_ranges.find(|name| !is_stored(name)) {
            return Err(Fault::Refused(format!(
                "pandas stored the index `{name}` only as a range of row numbers, which sorting \
                 would lose. Write the file with `to_parquet(index=True)`"
            )));
        }
        self.index_columns.retain(Value::is_string);
        // Arrow's note says that a column is a category. This one counts the file's own values.
        for column in &mut self.columns {
            if column.pandas_type == "categorical" {
                column.pandas_type = "object".to_owned();
                column.numpy_type = "object".to_owned();
                column.metadata = Value::Null;
            }
        }
        Ok(self)
    }

    /// The note that is true of `union`, which has the rows of all the `schemas`, if any has one.
    pub fn of_union(union: &Schema, schemas: &[Schema]) -> Option<Self> {
        let noted = (schemas.iter()).filter_map(|it| Some((it, Self::find(&it.notes)?)));
        let noted: Vec<_> = noted.collect();
        let mut index_columns = noted.first()?.1.index_columns.clone();
        let columns = union.columns().iter().filter_map(|column| {
            let alike = noted.iter().filter(|(schema, _)| {
                let mut own = schema.columns().iter();
                own.any(|own| own.name() == column.name() && differ_only_in_nulls(own, column))
            });
            let versions = alike.flat_map(|(_, note)| &note.columns);
            common(versions.filter(|it| it.field_name == column.name()))
        });
        let columns: Vec<Column> = columns.collect();
        let is_described = |index: &Value| columns.iter().any(|it| *index == *it.field_name);
        let is_shared = (noted.iter()).all(|(_, note)| note.index_columns == index_columns);
        if !is_shared || !index_columns.iter().all(is_described) {
            index_columns.clear();
        }
        Some(Self {
            index_columns,
            column_indexes: Vec::new(),
            columns,
            pandas_version: version(),
        })
    }

    pub fn to_text(&self) -> String {
        serde_json::to_string(self).expect("a note is plain data")
    }
}

/// The one of a column's `versions` that suits the values of all, which are stored alike.
fn common<'a>(mut versions: impl Iterator<Item = &'a Column> + Clone) -> Option<Column> {
    let nullable = versions.clone().find(|version| version.is_nullable());
    let agreed = versions
        .next()
        .filter(|first| versions.all(|other| other == *first));
    nullable.or(agreed).cloned()
}

impl Column {
    /// Whether it has one of the types in which pandas keeps numbers and booleans beside nulls.
    fn is_nullable(&self) -> bool {
        let kind = self
            .numpy_type
            .trim_end_matches(|c: char| c.is_ascii_digit());
        matches!(kind, "Int" | "UInt" | "Float" | "boolean")
            || kind.ends_with("[pyarrow]") && self.pandas_type.contains("int")
    }
}
