//! What a job knows of its columns before it reads them all.
//!
//! Every column that is sorted, filtered or partitioned has one [`Pin`], which [`Evidence::resolve`] gives it before
//! the first pass. Workers then agree on every comparison, however the input is divided. A value that contradicts a
//! pin stops the job or is a bad row. It never changes the pin.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{ColumnType, Description, Format, Key, KeyType, ValueKind};
use crate::facts::Sifted;
use crate::input::job_of;

/// The pinned types of a job's columns, and what else its sample showed of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Schema {
    /// At most one for each column.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub pins: Vec<Pin>,
    /// The kind of value that each column takes which is new to the Iceberg table, by its path in lower case. One without
    /// a kind takes any.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub kinds: BTreeMap<String, Option<ValueKind>>,
    /// What the condition calls each of its columns.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub compared: Vec<String>,
    /// The columns that options name and that the sample lacked. The job fails unless some row has each.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unseen: Vec<String>,
    /// The unseen columns that no row need have, since they are only to be [dropped again](super::Target::dropped).
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub excused: Vec<String>,
    /// The names of the given types that are paths into JSON objects, since no column had them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub nested_types: Vec<String>,
    /// The columns that `--type` makes timestamps of, and that a sampled Parquet file or the table has without a zone.
    /// Strings of Parquet that join them get none either.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub local_times: Vec<String>,
    /// The columns of delimited text that some of its files lack.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub sparse_columns: Vec<String>,
    /// Whether the input is Parquet that never was text, as far as the manifests of the results in it tell. Otherwise a
    /// conversion may have chosen the result's strings, and a later key among them is [`Source::Converted`].
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_declared: bool,
    /// The strings whose type those conversions were told, so that they need no check.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub told_strings: Vec<String>,
    /// How the results and the folders in the input had spelt each column, by its name in lower case. Only the `tables`
    /// crate can read these bits.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub spellings: BTreeMap<String, u16>,
    /// The fields to drop that a result in the input has dropped from objects before it stored those as strings, under the
    /// job in its parts' names.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub dropped_from_strings: BTreeMap<String, Vec<String>>,
    /// Whether there is a condition, and no shortcut can have let a row through that fails it. Releases before 0.12.0 had such.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_filtered_exactly: bool,
    /// The jobs of the results in the input that this very condition has made. All their rows are kept.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub filtered_results: Vec<String>,
    /// The jobs of the other results, if there is a condition. Each must [have its columns](crate::facts::Presence).
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unfiltered_results: Vec<String>,
    /// Those [folders that rule files out](super::Table::pruning) which are partitions of all the results in the input, so
    /// that no row of a part contradicts them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub partition_folders: Vec<String>,
    /// The jobs of the results of JSON that were not sorted by every key. Only their rows tell
    /// [whether they have those](crate::facts::Presence).
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub rekeyed_results: Vec<String>,
    /// The names and the values of the folders at or above INPUT that gave no column. They give it to the result's rows
    /// once it is merged with files in other folders of such a name.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub root_folders: BTreeMap<String, String>,
}

/// The one type as which a column is compared and stored.
///
/// An option or a table fixes the type exactly. Any other source fixes it up to [widening](ColumnType::widen), which
/// changes no value, so the result's width still comes from all the rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    /// The names that lead from a row to the column.
    pub path: Vec<String>,
    /// The column's type.
    #[serde(rename = "type")]
    pub column_type: ColumnType,
    /// What decided that type.
    pub source: Source,
    /// Whether the same name in another case is another column.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_twin: bool,
    /// Whether a sampled value has been [rounded](Self::rounds), so that no later one can widen the column to decimals.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_rounded: bool,
}

/// What has decided a column's type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Source {
    /// `--type`.
    Option,
    /// The Iceberg table that the result joins.
    Table,
    /// The type of a key, as in `--by zip:text`.
    Order,
    /// The sampled Parquet files.
    Stored,
    /// The sampled Parquet files, whose strings a conversion chose. They are strings like any others, but as a key they
    /// must pass the [census](crate::facts::Census).
    Converted,
    /// The values in the sampled text, and those of folders.
    Sample,
    /// No value at all.
    Assumed,
}

/// All that speaks for a type of one column, the strongest first.
#[derive(Clone, Copy, Debug, Default)]
pub struct Evidence {
    /// The type that `--type` gives it.
    pub given: Option<ColumnType>,
    /// The type that the Iceberg table has for it.
    pub table: Option<ColumnType>,
    /// The type that the sampled Parquet files have for it, if they have values in it.
    pub stored: Option<ColumnType>,
    /// How the user has asked to sort it.
    pub order: Option<KeyType>,
    /// The type that holds its values in the sampled text, if it has any.
    pub sampled: Option<ColumnType>,
    /// The type to take for want of any value.
    pub assumed: Option<ColumnType>,
    /// See [`Pin::has_twin`].
    pub has_twin: bool,
    /// See [`Pin::has_rounded`].
    pub has_rounded: bool,
}

impl Evidence {
    /// The pin of the column at `path`, unless nothing speaks for any type.
    ///
    /// An order that disagrees with a declared type, as `:number` does with strings, only says how to read the values.
    pub fn resolve(self, path: &[String]) -> Option<Pin> {
        let of_text = self.sampled.or(self.assumed);
        let stored = self.stored.map(|own| {
            let wider = of_text.and_then(|it| own.widen(it)).unwrap_or(own);
            match self.order.is_some_and(|it| Some(it) == own.key_type()) {
                true => (wider, Source::Order),
                false => (wider, Source::Stored),
            }
        });
        let ordered = self.order.map(|order| match order {
            KeyType::Text => ColumnType::Text,
            KeyType::Number => {
                (of_text.filter(|it| it.key_type() == Some(order))).unwrap_or(ColumnType::Double)
            }
            KeyType::Timestamp => ColumnType::Timestamp,
        });
        let (column_type, source) = (self.given.zip(Some(Source::Option)))
            .or(self.table.zip(Some(Source::Table)))
            .or(stored)
            .or(ordered.zip(Some(Source::Order)))
            .or(self.sampled.zip(Some(Source::Sample)))
            .or(self.assumed.zip(Some(Source::Assumed)))?;
        Some(Pin {
            path: path.to_vec(),
            column_type,
            source,
            has_twin: self.has_twin,
            has_rounded: self.has_rounded,
        })
    }
}

impl Source {
    /// Whether the user named the type in this command.
    pub fn is_told(self) -> bool {
        matches!(self, Self::Option | Self::Order)
    }

    /// Whether nobody declared the type, so that all the rows must bear it out.
    pub fn is_guess(self) -> bool {
        matches!(self, Self::Converted | Self::Sample | Self::Assumed)
    }
}

impl Pin {
    /// How the column is ordered, unless the user asks to read it as something else.
    pub fn key_type(&self) -> KeyType {
        self.column_type.key_type().unwrap_or(KeyType::Text)
    }

    /// Whether a stored float of under 64 bits is the double that it equals. Otherwise it is its shortest digits.
    pub fn widens_floats(&self) -> bool {
        matches!(self.column_type, ColumnType::Int64 | ColumnType::Double)
    }

    /// Whether a written fraction such as `9.0999999999999996` is its nearest double. `:number` keeps every digit.
    pub fn rounds(&self) -> bool {
        match (self.column_type, self.source) {
            (_, Source::Order) | (ColumnType::Int64, Source::Option | Source::Table) => false,
            (own, _) => own == ColumnType::Float || self.widens_floats(),
        }
    }
}

impl Schema {
    /// Adds `pin`, in place of any that its column had.
    pub fn insert(&mut self, pin: Pin) {
        match self.pins.iter_mut().find(|it| it.path == pin.path) {
            Some(old) => *old = pin,
            None => self.pins.push(pin),
        }
    }

    /// Fails if an [unseen](Self::unseen) column is in none of the rows, which have been `sifted` so.
    pub fn check_unseen(&self, sifted: &Sifted) -> Result<(), String> {
        for (bit, name) in self.unseen.iter().enumerate() {
            if sifted.found & 1 << bit == 0 && !self.excused.contains(name) {
                return Err(format!(
                    "no column is named `{name}` in any row that was read"
                ));
            }
        }
        Ok(())
    }

    pub(super) fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

impl Description {
    /// Whether the file at `path` is a part of a [filtered result](Schema::filtered_results).
    pub fn has_filtered(&self, path: &str) -> bool {
        job_of(path).is_some_and(|job| self.schema.filtered_results.iter().any(|it| it == job))
    }

    /// The pin of the column that an option calls `name`.
    #[inline]
    pub fn pin(&self, name: &String) -> Option<&Pin> {
        let path = self.path(name);
        self.schema.pins.iter().find(|it| it.path == path)
    }

    /// The name and the pin of each column in its condition. Text that was only assumed is no type to keep, and is left out.
    pub fn compared(&self) -> impl Iterator<Item = (&String, &Pin)> {
        let all = self
            .schema
            .compared
            .iter()
            .filter_map(|it| Some((it, self.pin(it)?)));
        all.filter(|(_, pin)| (pin.column_type, pin.source) != (ColumnType::Text, Source::Assumed))
    }

    /// Says that the pin of the column `name` has this `source`.
    pub fn set_source(&mut self, name: &String, source: Source) {
        if let Some(pin) = self.pin(name).cloned() {
            self.schema.insert(Pin { source, ..pin });
        }
    }

    /// Whether the type of the column `name` is [a guess](Source::is_guess).
    #[inline]
    pub fn is_guessed(&self, name: &String) -> bool {
        self.pin(name).is_some_and(|it| it.source.is_guess())
    }

    /// The pin of the key called `name`, if its values are converted to Parquet by that pin, and not by a `--type`.
    #[inline]
    pub fn converted_key(&self, name: &str) -> Option<&Pin> {
        let key = self.keys.iter().find(|it| it.name == name)?;
        let is_own = |it: &&Pin| it.key_type() == key.key_type && it.source != Source::Option;
        (self.pin(&key.name).filter(is_own)).filter(|_| self.output == Format::Parquet)
    }

    /// Whether `name` is a key that Parquet stores as booleans, so that `True` must sort as `true`.
    #[inline]
    pub fn is_boolean_key(&self, name: &str) -> bool {
        (self.converted_key(name)).is_some_and(|it| it.column_type == ColumnType::Boolean)
    }

    /// Whether `name` is a key that Parquet may store as doubles, so that a long fraction must sort as its double.
    #[inline]
    pub fn is_double_key(&self, name: &str) -> bool {
        self.converted_key(name).is_some_and(Pin::rounds)
    }

    /// Whether `key` would store JSON's `"1"` and `1` alike, though nobody asked for text.
    pub fn is_unquoted_key(&self, key: &Key) -> bool {
        let is_unasked = |it: &Pin| it.source.is_guess() || it.source == Source::Stored;
        self.format == Format::Jsonl
            && (self.converted_key(&key.name)).is_some_and(|it| {
                matches!(it.column_type, ColumnType::Text | ColumnType::Json) && is_unasked(it)
            })
    }
}

#[cfg(test)]
mod tests {
    use ColumnType::{Boolean, Date, Double, Float, Int64, Text};

    use super::*;

    fn resolved(evidence: Evidence) -> Option<(ColumnType, Source)> {
        evidence.resolve(&[]).map(|it| (it.column_type, it.source))
    }

    #[test]
    fn each_source_outranks_the_next() {
        let mut all = Evidence {
            given: Some(Date),
            table: Some(Boolean),
            stored: Some(Text),
            order: Some(KeyType::Number),
            sampled: Some(Int64),
            assumed: Some(Float),
            ..Evidence::default()
        };
        assert_eq!(resolved(all), Some((Date, Source::Option)));
        all.given = None;
        assert_eq!(resolved(all), Some((Boolean, Source::Table)));
        all.table = None;
        assert_eq!(resolved(all), Some((Text, Source::Stored)));
        all.stored = None;
        assert_eq!(resolved(all), Some((Int64, Source::Order)));
        all.order = None;
        assert_eq!(resolved(all), Some((Int64, Source::Sample)));
        all.sampled = None;
        assert_eq!(resolved(all), Some((Float, Source::Assumed)));
        all.assumed = None;
        assert_eq!(resolved(all), None);
    }

    #[test]
    fn text_widens_a_stored_type_and_never_changes_its_kind() {
        for (stored, sampled, pinned) in [
            (Float, Int64, Double),
            (Text, Int64, Text),
            (Int64, Text, Int64),
        ] {
            let evidence = Evidence {
                stored: Some(stored),
                sampled: Some(sampled),
                ..Evidence::default()
            };
            assert_eq!(resolved(evidence), Some((pinned, Source::Stored)));
        }
    }
}
