//! What a manifest says of its table.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use super::{
    ColumnType, Compression, Dialect, Doubts, Edits, FolderColumn, Format, GivenType, Key,
    Partition, Quote, Schema, key,
};

/// All that it takes to read a result, to verify it, and to merge it with others.
///
/// Other programs and every later release read it, so a field may be added, with a default, and none may change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Description {
    /// The input's format.
    pub format: Format,
    /// The fields that are kept, if it is CSV or TSV.
    pub dialect: Option<Dialect>,
    /// Whether some of its files are Parquet, though its format is one of text.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_parquet: bool,
    /// What is done to each row.
    #[serde(default, rename = "transform", skip_serializing_if = "Edits::is_empty")]
    pub edits: Box<Edits>,
    /// Where the input has each column that a key or an edit names, unless that is at the top level and
    /// by that very name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub paths: BTreeMap<String, Vec<String>>,
    /// How many of the keys tell whether a row is a duplicate, if not all of them do.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unique_keys: Option<usize>,
    /// Whether the user said that they are in quotes where they need it. Then no backslash escapes
    /// the end of a line.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_quoted: bool,
    /// How many lines are left out at the start of each file that is no part of a result.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub skip_lines: Option<NonZeroU32>,
    /// The columns that folders give. A dialect names these too.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub folders: Vec<FolderColumn>,
    /// The columns to sort by.
    pub keys: Vec<Key>,
    /// The levels of the result's folders. They take their values from the first keys.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub partitions: Vec<Partition>,
    /// Whether files of Parquet have the columns that their folders give, as files of text always do.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub keeps_partition_columns: bool,
    /// The result's format.
    pub output: Format,
    /// The result's compression.
    pub compression: Compression,
    /// The types that the user gave columns of a Parquet result, which are spelt as in the input.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub types: Vec<GivenType>,
    /// The types of its sorted and filtered columns, and what else the sample showed of its columns.
    #[serde(default, skip_serializing_if = "Schema::is_empty")]
    pub schema: Box<Schema>,
    /// What the sample left open about its dialect.
    #[serde(default, skip_serializing_if = "Doubts::is_empty")]
    pub doubts: Box<Doubts>,
    /// The [version](super::Table::ORDER_VERSION) of the order that its keys give.
    #[serde(default)]
    pub order_version: u32,
}

impl Description {
    /// The names that lead from a row to the column that an option calls `name`.
    pub fn path<'a>(&'a self, name: &'a String) -> &'a [String] {
        (self.paths.get(name)).map_or(std::slice::from_ref(name), |path| path)
    }

    /// Whether a header that looks like a row is refused, and so is a first row that looks like more of it.
    pub fn doubts_header(&self) -> bool {
        !self.doubts.is_header_told
    }

    /// The keys that tell whether a row is a duplicate.
    pub fn identifying_keys(&self) -> &[Key] {
        (self.unique_keys.and_then(|count| self.keys.get(..count))).unwrap_or(&self.keys)
    }

    /// The start of a row's `encoded` key that has the [`identifying_keys`](Self::identifying_keys).
    #[inline]
    pub fn identity<'a>(&self, encoded: &'a [u8]) -> &'a [u8] {
        (self.unique_keys).map_or(encoded, |count| self.leading(count, encoded))
    }

    /// The start of a row's `encoded` key that has its first `count` columns.
    #[inline]
    pub fn leading<'a>(&self, count: usize, encoded: &'a [u8]) -> &'a [u8] {
        let keys = self.keys.iter().take(count);
        &encoded[..keys.fold(0, |at, key| {
            at + key::first_column_bytes(key, &encoded[at..])
        })]
    }

    /// The type that the user gave the column `name`.
    pub fn given_type(&self, name: &str) -> Option<ColumnType> {
        let given = self.types.iter().find(|given| given.name == name);
        given.map(|given| given.column_type)
    }

    /// How the input's fields are quoted.
    pub fn quote(&self) -> Quote {
        let own = self.dialect.as_ref().and_then(|dialect| dialect.quote);
        own.unwrap_or(Quote::usual(self.format))
    }

    /// How the names of the result's files end, with the dot.
    pub fn extension(&self) -> String {
        let format = match self.output {
            Format::Parquet => return ".parquet".to_owned(),
            Format::Lines => ".txt",
            Format::Csv => ".csv",
            Format::Tsv => ".tsv",
            Format::Jsonl => ".jsonl",
        };
        [format, self.compression.extension()].concat()
    }
}
