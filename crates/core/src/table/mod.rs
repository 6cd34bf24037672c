//! Tables: input whose records are rows with named columns, as in CSV, JSON Lines and Parquet.
//!
//! A [`Request`] is what the user asked for. A sample of the input turns it into a [`Table`], which
//! a job pins. Only the first pass and the last know either. Between them a record is a
//! [row](crate::records::Row): a key that compares as bytes, and a payload.

mod column_type;
mod dialect;
mod doubts;
mod edits;
mod folders;
pub mod key;
mod kind;
mod partition;
mod schema;
pub(crate) mod stored;
mod words;

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

pub use self::column_type::{ColumnType, GivenType};
pub use self::dialect::{Dialect, Quote, Separator};
pub use self::doubts::Doubts;
pub use self::edits::{BadRowLimit, Edits};
pub use self::folders::FolderColumn;
pub use self::kind::ValueKind;
pub use self::partition::{Clock, NULL_FOLDER, Partition, PartitionRequest, Period};
pub use self::schema::{Evidence, Pin, Schema, Source};
pub use self::stored::Description;

/// How a file holds rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    /// Each line is a row, and its own key.
    Lines,
    /// RFC 4180, with any separator.
    Csv,
    /// Fields between tabs, usually with no quoting.
    Tsv,
    /// JSON objects, one a line or back to back.
    Jsonl,
    /// Apache Parquet.
    Parquet,
}

/// How a file is compressed as a whole, or a Parquet file page by page.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Compression {
    /// Not at all.
    #[default]
    None,
    /// With gzip.
    Gzip,
    /// With Zstandard.
    Zstd,
}

impl Compression {
    /// Whether there is none.
    pub fn is_none(&self) -> bool {
        *self == Self::None
    }

    /// What it adds to the name of a file that it compresses as a whole.
    pub fn extension(self) -> &'static str {
        match self {
            Self::None => "",
            Self::Gzip => ".gz",
            Self::Zstd => ".zst",
        }
    }
}

/// How the values of a key's column compare.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum KeyType {
    /// As UTF-8 bytes.
    Text,
    /// By exact value.
    Number,
    /// As instants.
    Timestamp,
}

/// A column to sort by, as the user names it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRequest {
    /// Its name, or in a file without a header, its number from 1.
    pub name: String,
    /// Its type, if that is not to be guessed.
    pub key_type: Option<KeyType>,
    /// Whether larger values come first. Nulls are last either way.
    pub descending: bool,
}

/// What the user says of a table. The input tells the rest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// The input's format.
    pub format: Option<Format>,
    /// The columns to sort by.
    pub keys: Vec<KeyRequest>,
    /// Whether the result is Parquet, whatever the input is.
    pub to_parquet: bool,
    /// The result's compression.
    pub compression: Option<Compression>,
    /// What lies between two fields of delimited text.
    pub separator: Option<Separator>,
    /// How those fields are quoted.
    pub quote: Option<Quote>,
    /// Whether its first line names them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub header: Option<bool>,
    /// How many lines are left out at the start of each file of text.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub skip_lines: Option<NonZeroU32>,
    /// Whether the values of folders such as `dt=2026-12-21/` are left out.
    pub no_folder_columns: bool,
    /// The types of columns of a Parquet result that are not to be inferred.
    pub types: Vec<GivenType>,
    /// The names of the columns of delimited text that has no header.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub names: Vec<String>,
    /// What is done to each row.
    #[serde(default, skip_serializing_if = "Edits::is_empty")]
    pub edits: Box<Edits>,
    /// The size of the result's files.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub file_bytes: Option<u64>,
    /// See [`Table::partitions`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub partitions: Vec<Partition>,
    /// See [`Table::keeps_partition_columns`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub keeps_partition_columns: bool,
    /// The Iceberg table whose columns the result is to have.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub target: Option<Box<Target>>,
    /// See [`Table::unique_keys`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unique_keys: Option<usize>,
}

/// A column to sort by, as the input has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Key {
    /// Its name, spelt as in the input.
    pub name: String,
    /// How its values compare.
    #[serde(rename = "type")]
    pub key_type: KeyType,
    /// Whether larger values come first.
    pub descending: bool,
}

/// How the rows of one input are read and ordered, and how its result is written. It is stored as a [`Description`],
/// which every release reads, and a plan, which only its own does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "stored::Whole", into = "stored::Whole")]
pub struct Table {
    /// The input's format.
    pub format: Format,
    /// The fields that are kept, if it is CSV or TSV.
    pub dialect: Option<Dialect>,
    /// All its fields, if those are not all kept.
    pub input_dialect: Option<Box<Dialect>>,
    /// Whether some of its files are Parquet, though its format is one of text.
    pub has_parquet: bool,
    /// What is done to each row.
    pub edits: Box<Edits>,
    /// Where the input has each column that a key or an edit names, unless that is at the top level and
    /// by that very name.
    pub paths: BTreeMap<String, Vec<String>>,
    /// How many of the keys tell whether a row is a duplicate, if not all of them do.
    pub unique_keys: Option<usize>,
    /// Whether the user said that they are in quotes where they need it. Then no backslash escapes
    /// the end of a line.
    pub is_quoted: bool,
    /// How many lines are left out at the start of each file that is no part of a result.
    pub skip_lines: Option<NonZeroU32>,
    /// The columns that folders give. A dialect names these too.
    pub folders: Vec<FolderColumn>,
    /// Whether the user asked for none of those.
    pub no_folder_columns: bool,
    /// How the parts of earlier results are written, where their own bytes do not tell. Each is
    /// under the job in its parts' names.
    pub parts: BTreeMap<String, Parts>,
    /// The words that are null only in the parts of earlier results of text, under the job in those parts' names.
    pub nulls_of_parts: BTreeMap<String, Vec<String>>,
    /// The columns to sort by.
    pub keys: Vec<Key>,
    /// The levels of the result's folders. They take their values from the first keys.
    pub partitions: Vec<Partition>,
    /// Whether files of Parquet have the columns that their folders give, as files of text always do.
    pub keeps_partition_columns: bool,
    /// The result's format.
    pub output: Format,
    /// The result's compression.
    pub compression: Compression,
    /// The types that the user gave columns of a Parquet result, which are spelt as in the input.
    pub types: Vec<GivenType>,
    /// The columns of the input, if that is a Parquet result with no rows, and so with no files.
    pub columns_of_no_rows: Vec<Column>,
    /// The Iceberg table whose columns the result is to have.
    pub target: Option<Box<Target>>,
    /// The types of its sorted and filtered columns, and what else the sample showed of its columns.
    pub schema: Box<Schema>,
    /// What the sample left open about its dialect.
    pub doubts: Box<Doubts>,
    /// The columns of the condition that only folders gave it. Files whose folders rule out all their rows are
    /// not read.
    pub pruning: Vec<String>,
    /// What a user might not expect: the lines that are left out as a title, and the values for
    /// which a key may need a type.
    pub notes: Vec<String>,
    /// For JSON that goes to Parquet, the text that stood before values, such as `,"id":`, and a number
    /// for where. Rows refer to these by their places. They affect no result.
    pub leads: Vec<(u16, String)>,
    /// The size that the files of a Parquet result are to have. A sample cannot tell how many sorted rows make
    /// that, so sorters encode [specimens](crate::facts::Specimen).
    pub file_bytes: Option<u64>,
    /// The partitions that the table is to have. Until the sample has been read, only advice knows of them.
    pub unsettled_partitions: Vec<Partition>,
    /// Whether the files are [a result](Self::of_result). Its rows were accepted when they were
    /// sorted, so none is refused for looking like a mistake.
    pub is_result: bool,
    /// The [version](Self::ORDER_VERSION) of the order that its keys give.
    pub order_version: u32,
}

/// The columns of an Iceberg table, with their field ids. Only the `tables` crate can read them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Target {
    /// Those that it has, if any.
    pub columns: Option<String>,
    /// The last id that it has given out.
    pub last_id: i32,
    /// Whether the input is its own files, whose columns are then found by id and not by name.
    pub is_source: bool,
    /// The columns that it has been fed without before. Their names are not misspelt, so the input may lack them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub dropped: Vec<String>,
    /// Its columns that the folders at or above INPUT are to give, though no option names them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub root_folders: Vec<String>,
    /// The columns whose given types are only meant for their folders. The rows' own values must show those types.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub typed_folders: Vec<String>,
    /// Those of them in whose folders `NULL` is a null, as other folders have shown that the job does not read.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub null_folders: Vec<String>,
    /// The names of its present and former partitions, which no new column may have.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub partition_names: Vec<String>,
}

/// How the parts of one earlier result of text are written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parts {
    /// How many of the table's columns they have. Folders give the rest.
    pub width: usize,
    /// Their quoting, if it is not the table's. A row that this matters to fails the job.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub quote: Option<Quote>,
}

/// One column of a result, for those who read its manifest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    /// Its name.
    pub name: String,
    /// Its Arrow type, or `text`.
    #[serde(rename = "type")]
    pub column_type: String,
    /// The row that kept it from having a narrower type than text, if it came near to one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub text_because: Option<String>,
    /// How some files of the input differ from it: in a narrower type, or by lacking it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub drift: Vec<String>,
}

impl Column {
    /// The fault of a condition that took the column `name` for floats.
    pub fn compared_as_floats(name: &str) -> String {
        format!(
            "--where compared `{name}` as floats, and other files make doubles of it. Pass \
             --to parquet --type {value}",
            value = crate::word!("{name}=double")
        )
    }

    /// The [`drift`](Self::drift) of a field at `path` that some files lack.
    pub fn missing(path: impl std::fmt::Display) -> String {
        format!("`{path}` is missing from some files")
    }

    /// Whether its values are bytes or UUIDs, which people read and write in hexadecimal.
    pub fn is_binary(&self) -> bool {
        self.column_type.contains("Binary")
    }
}

/// What some rows have shown of their columns and types, which a Parquet result must have room
/// for. Only the `tables` crate can read it.
///
/// The same columns give the same first line. A second line may name rows as examples, and does not
/// make profiles differ.
#[derive(Clone, Debug, Default, Eq, Serialize, Deserialize)]
pub struct Profile(pub String);

impl Profile {
    /// Its columns and its examples, either of which may be empty.
    pub fn lines(&self) -> (&str, &str) {
        self.0.split_once('\n').unwrap_or((&self.0, ""))
    }
}

impl PartialEq for Profile {
    fn eq(&self, other: &Self) -> bool {
        self.lines().0 == other.lines().0
    }
}

/// A profile, and the first file that was seen to have it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileProfile {
    /// The file's URL.
    pub file: String,
    /// Its profile.
    pub profile: Profile,
}

impl FileProfile {
    /// A number that lists of `profiles` share only if they differ in no more than their files
    /// and examples.
    pub fn id(profiles: &[Self]) -> u64 {
        let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc64Nvme);
        for next in profiles {
            digest.update(next.profile.lines().0.as_bytes());
            digest.update(&[0]);
        }
        digest.finalize()
    }
}

/// Whether two names of columns are the same but for case.
pub fn is_same_name(a: &str, b: &str) -> bool {
    let lower = char::to_lowercase;
    a.chars().flat_map(lower).eq(b.chars().flat_map(lower))
}

/// Which of the `names` of columns is meant by `wanted`: those that equal it, or if none does,
/// those that are the same but for case.
pub fn find_columns(names: &[impl AsRef<str>], wanted: &str) -> Vec<usize> {
    let find = |is_meant: fn(&str, &str) -> bool| -> Vec<usize> {
        let all = 0..names.len();
        all.filter(|&i| is_meant(names[i].as_ref(), wanted))
            .collect()
    };
    let exact = find(|a, b| a == b);
    if exact.is_empty() {
        find(is_same_name)
    } else {
        exact
    }
}

impl Request {
    /// The name of the one column of [`Format::Lines`].
    pub const LINE: &str = "line";

    /// The columns to sort by. Unless the user says otherwise, lines are sorted as text.
    pub fn keys_or_line(&self) -> Vec<KeyRequest> {
        if self.keys.is_empty() && self.format == Some(Format::Lines) {
            return vec![KeyRequest {
                name: Self::LINE.to_owned(),
                key_type: Some(KeyType::Text),
                descending: false,
            }];
        }
        self.keys.clone()
    }

    /// Whether `table` is all that this asks for. What this leaves open may be anything.
    pub fn names(&self, table: &Table) -> bool {
        let names_key = |(asked, key): (&KeyRequest, &Key)| {
            let is_named = match &table.dialect {
                Some(dialect @ Dialect { names, .. }) => {
                    dialect.numbered(&asked.name) == Some(&key.name)
                        || (find_columns(names, &asked.name).iter()).any(|&i| names[i] == key.name)
                }
                None => is_same_name(&asked.name, &key.name),
            };
            is_named
                && asked.key_type.is_none_or(|asked| asked == key.key_type)
                && asked.descending == key.descending
        };
        let output = if self.to_parquet {
            Format::Parquet
        } else {
            table.format
        };
        let keys = self.keys_or_line();
        self.format.is_none_or(|format| format == table.format)
            && output == table.output
            && (self.compression).is_none_or(|asked| asked == table.compression)
            && keys.len() == table.keys.len()
            && self.partitions.len() == table.partitions.len()
            && self
                .partitions
                .iter()
                .zip(&table.partitions)
                .all(|(asked, own)| asked == own || asked.period.or(own.period).is_none())
            && keys.iter().zip(&table.keys).all(names_key)
    }
}

impl Table {
    /// The version of the order in which a new job puts keys. Results of different versions may not be merged as they are.
    /// In version 0, which ended with release 0.9.1, `""` in a text key of CSV was a null.
    pub const ORDER_VERSION: u32 = 1;

    /// Plain files of `format` that have no keys, and whose result is like them.
    pub fn new(format: Format) -> Self {
        Self {
            format,
            dialect: None,
            input_dialect: None,
            has_parquet: false,
            edits: Box::default(),
            paths: BTreeMap::new(),
            unique_keys: None,
            is_quoted: false,
            skip_lines: None,
            folders: Vec::new(),
            no_folder_columns: false,
            parts: BTreeMap::new(),
            nulls_of_parts: BTreeMap::new(),
            keys: Vec::new(),
            partitions: Vec::new(),
            keeps_partition_columns: false,
            output: format,
            compression: Compression::None,
            types: Vec::new(),
            columns_of_no_rows: Vec::new(),
            schema: Box::default(),
            doubts: Box::default(),
            pruning: Vec::new(),
            notes: Vec::new(),
            leads: Vec::new(),
            file_bytes: None,
            unsettled_partitions: Vec::new(),
            is_result: false,
            target: None,
            order_version: Self::ORDER_VERSION,
        }
    }

    /// It without anything that only its sample showed.
    fn unsampled(&self) -> Self {
        Self {
            schema: Box::default(),
            doubts: Box::default(),
            pruning: Vec::new(),
            notes: Vec::new(),
            leads: Vec::new(),
            file_bytes: None,
            parts: BTreeMap::new(),
            ..self.clone()
        }
    }

    /// Whether `other` gives the same result, whichever of its parts were guessed.
    pub fn is_same_sort(&self, other: &Self) -> bool {
        let reads_alike = |(a, b): (&FolderColumn, &FolderColumn)| a.reads_as(b);
        // A level's clock comes from the sample.
        let levels =
            |it: &Self| Vec::from_iter(it.partitions.iter().map(|it| (it.name.clone(), it.period)));
        self.folders.len() == other.folders.len()
            && self.folders.iter().zip(&other.folders).all(reads_alike)
            && levels(self) == levels(other)
            && self.unsampled()
                == Self {
                    partitions: self.partitions.clone(),
                    order_version: self.order_version,
                    folders: self.folders.clone(),
                    is_quoted: self.is_quoted,
                    no_folder_columns: self.no_folder_columns,
                    columns_of_no_rows: self.columns_of_no_rows.clone(),
                    ..other.unsampled()
                }
    }

    /// The names that lead from a row to the column that an option calls `name`.
    pub fn path<'a>(&'a self, name: &'a String) -> &'a [String] {
        (self.paths.get(name)).map_or(std::slice::from_ref(name), |path| path)
    }

    /// The table of the rows as they are read, before any column is left out.
    pub fn as_read(&self) -> Cow<'_, Self> {
        match &self.input_dialect {
            None => Cow::Borrowed(self),
            Some(dialect) => Cow::Owned(Self {
                dialect: Some(Dialect::clone(dialect)),
                input_dialect: None,
                ..self.clone()
            }),
        }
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

    /// The table that this one's result is.
    pub fn of_result(&self) -> Self {
        Self {
            format: self.output,
            dialect: self.dialect.clone().filter(|_| self.output == self.format),
            // Lines have no header, so only these tell how many values follow each.
            folders: match self.output {
                Format::Lines => self.folders.clone(),
                _ => Vec::new(),
            },
            nulls_of_parts: BTreeMap::new(),
            skip_lines: None,
            input_dialect: None,
            has_parquet: false,
            // A result of text still has the words for nulls.
            edits: Box::new(Edits {
                nulls: self.edits.nulls.clone(),
                ..Edits::default()
            }),
            is_result: true,
            ..self.unsampled()
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_partition_without_a_clock_is_the_same() {
        let table = |period, clock| Table {
            partitions: vec![Partition {
                name: "at".to_owned(),
                period,
                clock,
                has_plain_marks: false,
            }],
            ..Table::new(Format::Csv)
        };
        assert!(table(None, None).is_same_sort(&table(None, Some(Clock::Utc))));
        assert!(!table(None, None).is_same_sort(&table(Some(Period::Day), None)));
    }
}
