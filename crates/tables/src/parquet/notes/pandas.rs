//! pandas's note on its own types.
//!
//! Without it pandas reads integers that have a null as floats, which rounds large ids, and reads
//! a stored index as a column. The note also has facts about one file's rows, which are dropped.

use std::collections::HashMap;

use arrow_schema::{DataType, Field, Fields, TimeUnit};
use parquet::file::metadata::KeyValue;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::Vote;
use super::nodes::value_type;
use crate::parquet::fault::{Fault, Result};

pub(super) const KEY: &str = "pandas";

/// What Python writes for numbers that JSON does not have, and the strings that stand for them here.
const NUMBER_WORDS: [(&str, &str); 3] = [
    ("NaN", r#""\u0000NaN""#),
    ("Infinity", r#""\u0000Infinity""#),
    ("-Infinity", r#""\u0000-Infinity""#),
];

/// What a note says that is true of any rows with its columns.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Note {
    /// The name of each column that is an index, or a description of a range of integers.
    index_columns: Vec<Value>,
    /// The types of the columns' labels, such as numbers or tuples.
    column_indexes: Value,
    columns: Vec<Column>,
    /// Other readers of the note expect one.
    #[serde(skip_deserializing)]
    pandas_version: &'static str,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct Column {
    /// Its label in pandas.
    name: Value,
    /// Its name in the file. The oldest notes have none.
    field_name: Value,
    pandas_type: Value,
    numpy_type: Value,
    metadata: Value,
}

impl Note {
    /// The note among a footer's `pairs`, if there is one.
    pub fn find(pairs: &[KeyValue]) -> Result<Option<Self>> {
        let note = super::value(pairs, KEY).map(|text| serde_json::from_str(&strict_json(text)));
        note.transpose().map_err(|error| {
            Fault::Refused(format!(
                "its note for pandas cannot be read ({error}), so the types in it would be lost. \
                 Write the file again"
            ))
        })
    }

    /// The note on a file with these `fields`, without what holds only of its own rows.
    pub fn for_any_rows(mut self, fields: &Fields) -> Result<Self> {
        let range_names = self.index_columns.iter().filter_map(|it| it.get("name"));
        let is_stored = |name: &Value| name.as_str().is_some_and(|it| fields.find(it).is_some());
        if let Some(name) = { range_names }.find(|name| !name.is_null() && !is_stored(name)) {
            let name = name.as_str().map_or(name.to_string(), str::to_owned);
            return Err(Fault::Refused(format!(
                "pandas stored the index `{}` only as a range of row numbers, which sorting \
                 would lose. Write the file with `to_parquet(index=True)`",
                name.trim_start_matches('\0')
            )));
        }
        self.index_columns.retain(is_stored);
        let mut entries = self.entries();
        let columns = fields
            .iter()
            .map(|field| match entries.remove(field.name()) {
                // Arrow's note says that a column is a category. This one counts the file's own values.
                Some(entry) if entry.pandas_type == "categorical" => Column::of(field, entry.name),
                Some(entry) => entry,
                None => {
                    self.column_indexes = Value::Null;
                    Column::of(field, json!(field.name()))
                }
            });
        self.columns = columns.collect();
        Ok(self)
    }

    /// Takes the entries, by their names in the file.
    fn entries(&mut self) -> HashMap<String, Column> {
        let entries = self.columns.drain(..).filter_map(|mut entry| {
            let name = entry.field_name.as_str().or(entry.name.as_str())?;
            let name = name.to_owned();
            entry.field_name = json!(name);
            Some((name, entry))
        });
        entries.collect()
    }

    pub fn into_text(mut self) -> String {
        // A version of pandas whose notes have this form.
        self.pandas_version = "2.0.0";
        if !self.column_indexes.is_array() {
            self.column_indexes = json!([]);
        }
        let text = serde_json::to_string(&self).expect("a note is plain data");
        (NUMBER_WORDS.iter()).fold(text, |text, (word, string)| text.replace(string, word))
    }
}

/// `text`, with a string for each of the [`NUMBER_WORDS`].
fn strict_json(mut text: &str) -> String {
    let (mut strict, mut is_in_string, mut is_escaped) = (String::new(), false, false);
    while let Some(next) = text.chars().next() {
        let mut words = NUMBER_WORDS.iter();
        if let Some((word, string)) = words.find(|it| !is_in_string && text.starts_with(it.0)) {
            strict += string;
            text = &text[word.len()..];
            continue;
        }
        is_in_string ^= next == '"' && !is_escaped;
        is_escaped = next == '\\' && !is_escaped;
        strict.push(next);
        text = &text[next.len_utf8()..];
    }
    strict
}

/// What the notes of some files say.
#[derive(Default)]
pub(super) struct Versions {
    files: usize,
    index: Vote<Vec<Value>>,
    labels: Vote<Value>,
    columns: HashMap<String, Votes>,
}

/// What they say of one column.
#[derive(Default)]
struct Votes {
    /// How many of the files have it, with a type other than null.
    files: usize,
    name: Vote<Value>,
    /// Nothing, for a file that has no note.
    entry: Vote<Option<Column>>,
    nullable: Option<Column>,
    /// The type of its values.
    data_type: Vote<DataType>,
}

impl Versions {
    /// Adds a file that has these `fields`, and perhaps a `note`.
    pub fn add(&mut self, fields: &Fields, note: Option<Note>) {
        self.files += 1;
        let mut entries = HashMap::new();
        if let Some(mut note) = note {
            entries = note.entries();
            self.index.add(note.index_columns);
            self.labels.add(note.column_indexes);
        }
        for field in fields {
            let votes = self.columns.entry(field.name().clone()).or_default();
            let entry = entries.remove(field.name());
            if let Some(entry) = &entry {
                votes.name.add(entry.name.clone());
            }
            if !field.data_type().is_null() {
                votes.files += 1;
                let nullable = || entry.clone().filter(Column::is_nullable);
                votes.nullable = votes.nullable.take().or_else(nullable);
                votes.entry.add(entry);
                votes.data_type.add(value_type(field.data_type()).clone());
            }
        }
    }

    /// The note that is true of the union, which has these `fields`, if any file has one.
    pub fn common(&self, fields: &Fields) -> Option<Note> {
        let mut index_columns = match &self.index {
            Vote::Open => return None,
            vote => vote.agreed().cloned().unwrap_or_default(),
        };
        index_columns.retain(|name| name.as_str().is_some_and(|it| fields.find(it).is_some()));
        let mut labels = self
            .labels
            .agreed()
            .filter(|_| self.index.agreed().is_some());
        let none = Votes::default();
        let columns = fields.iter().map(|field| {
            let votes = self.columns.get(field.name()).unwrap_or(&none);
            // An index may have no name, or that of a column, but only while it is the index.
            let name = votes
                .name
                .agreed()
                .filter(|_| self.index.agreed().is_some());
            labels = labels.filter(|_| name.is_some());
            let name = name.cloned().unwrap_or(json!(field.name()));
            let made = Column::of(field, name.clone());
            let agreed = votes.entry.agreed().cloned().flatten();
            let agreed = agreed.filter(|_| votes.files == self.files || !made.is_nullable());
            let is_widened = field.data_type().is_numeric() && votes.data_type.agreed().is_none();
            let kept = votes.nullable.clone().or(agreed).filter(|_| !is_widened);
            let entry = kept.unwrap_or(made);
            Column { name, ..entry }
        });
        let columns = columns.collect();
        Some(Note {
            index_columns,
            column_indexes: labels.cloned().unwrap_or_default(),
            columns,
            ..Note::default()
        })
    }
}

impl Column {
    /// The entry with the label `name` that suits any values of `field`, nulls included.
    fn of(field: &Field, name: Value) -> Self {
        let timed = |kind: &str, unit: &TimeUnit| match unit {
            TimeUnit::Microsecond => format!("{kind}64[us]"),
            unit => format!("{kind}64[{unit}]"),
        };
        let same = |name: &str| (name.to_owned(), name.to_owned());
        let mut metadata = Value::Null;
        let (pandas_type, numpy_type) = match value_type(field.data_type()) {
            _ if field.extension_type_name().is_some() => same("object"),
            it if it.is_integer() => (it.to_string().to_lowercase(), it.to_string()),
            it if it.is_floating() => same(&it.to_string().to_lowercase()),
            DataType::Boolean => ("bool".to_owned(), "boolean".to_owned()),
            DataType::Date32 | DataType::Date64 => {
                ("date".to_owned(), timed("datetime", &TimeUnit::Nanosecond))
            }
            DataType::Timestamp(unit, None) => ("datetime".to_owned(), timed("datetime", unit)),
            DataType::Timestamp(unit, Some(zone)) => {
                metadata = json!({ "timezone": **zone });
                ("datetimetz".to_owned(), timed("datetime", unit))
            }
            DataType::Duration(unit) => ("timedelta".to_owned(), timed("timedelta", unit)),
            _ => same("object"),
        };
        Self {
            name,
            field_name: json!(field.name()),
            pandas_type: pandas_type.into(),
            numpy_type: numpy_type.into(),
            metadata,
        }
    }

    /// Whether it has one of the types in which pandas keeps numbers and booleans beside nulls.
    fn is_nullable(&self) -> bool {
        let [pandas_type, numpy_type] =
            [&self.pandas_type, &self.numpy_type].map(|it| it.as_str().unwrap_or_default());
        let kind = numpy_type.trim_end_matches(|c: char| c.is_ascii_digit());
        matches!(kind, "Int" | "UInt" | "Float" | "boolean")
            || kind.ends_with("[pyarrow]") && pandas_type.trim_start_matches('u').starts_with("int")
    }
}
