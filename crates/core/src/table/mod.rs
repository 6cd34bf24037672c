//! Tables: input whose records are rows with named columns, as in CSV, JSON Lines and Parquet.
//!
//! A [`Request`] is what the user asked for. A sample of the input turns it into a [`Table`], which
//! a job pins. Only the first pass and the last know either. Between them a record is a
//! [row](crate::records::Row): a key that compares as bytes, and a payload.

mod column_type;
mod description;
mod dialect;
mod doubts;
mod edits;
mod folders;
pub mod key;
mod kind;
mod partition;
mod schema;
mod splice;

mod words;

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::ops::{Deref, DerefMut};

use serde::{Deserialize, Serialize};

pub use self::column_type::{ColumnType, GivenType};
pub use self::description::Description;
pub use self::dialect::{Dialect, Quote, Separator};
pub use self::doubts::Doubts;
pub use self::edits::{BadRowLimit, Edits};
pub use self::folders::FolderColumn;
pub use self::kind::ValueKind;
pub use self::partition::{Clock, NULL_FOLDER, Partition, PartitionRequest, Period};
pub use self::schema::{Evidence, Pin, Schema, Source};
pub use self::splice::{InPlace, Place, Splice};

/// How a file holds rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    /// Each line is a row, and its own key.
    #[default]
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
    /// See [`Table::identifying_levels`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub identifying_levels: Vec<usize>,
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

/// How the rows of one input are read and ordered, and how its result is written.
///
/// It derefs to the [`Description`] of that result. Its other fields are its *plan*, which serves only the job itself and
/// `verify --input`, and so may change with any release.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    /// What every release and other programs read.
    #[serde(flatten)]
    pub description: Description,
    /// All its fields, if those are not all kept.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub input_dialect: Option<Box<Dialect>>,
    /// Whether the user asked for none of those.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub no_folder_columns: bool,
    /// How the parts of earlier results are written, where their own bytes do not tell. Each is
    /// under the job in its parts' names.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub parts: BTreeMap<String, Parts>,
    /// The words that are null only in the parts of earlier results of text, under the job in those parts' names.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub nulls_of_parts: BTreeMap<String, Vec<String>>,
    /// The columns of the input, if that is a Parquet result with no rows, and so with no files.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub columns_of_no_rows: Vec<Column>,
    /// The Iceberg table whose columns the result is to have.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub target: Option<Box<Target>>,
    /// The levels of its partitions whose columns the user has named among those that tell a duplicate.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub identifying_levels: Vec<usize>,
    /// The columns of the condition that folders give it. Of a file that those rule out, only the rows that have such a
    /// column themselves are judged.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub pruning: Vec<String>,
    /// What a user might not expect: the lines that are left out as a title, and the values for
    /// which a key may need a type.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub notes: Vec<String>,
    /// For JSON that goes to Parquet, the text that stood before values, such as `,"id":`, and a number
    /// for where. Rows refer to these by their places. They affect no result.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub leads: Vec<(u16, String)>,
    /// The size that the files of a Parquet result are to have. A sample cannot tell how many sorted rows make
    /// that, so sorters encode [specimens](crate::facts::Specimen).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub file_bytes: Option<u64>,
    /// Whether the files are [a result](Self::of_result). Its rows were accepted when they were
    /// sorted, so none is refused for looking like a mistake.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_result: bool,
    /// The partitions that the table is to have. Until the sample has been read, only advice knows of them.
    #[serde(skip)]
    pub unsettled_partitions: Vec<Partition>,
}

impl Deref for Table {
    type Target = Description;

    #[inline]
    fn deref(&self) -> &Description {
        &self.description
    }
}

impl DerefMut for Table {
    fn deref_mut(&mut self) -> &mut Description {
        &mut self.description
    }
}

/// The columns of an Iceberg table, with their field ids. Only the `tables` crate can read them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Target {
    /// Those that it has, if any.
    pub columns: Option<String>,
    /// The last id that it has given out.
    pub last_id: i32,
    /// Whether the input is its own files, whose columns are then found by id and not by name.
    pub is_source: bool,
    /// Whether the job only searches for a row that satisfies the condition, and commits nothing.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_search: bool,
    /// The record under OUTPUT that has the [`Deletes`](crate::deletes::Deletes) of those files, if any apply.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deletes: Option<String>,
    /// The columns that it is to have in another type, each as its id in those files and its new id.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub new_ids: Vec<(i32, i32)>,
    /// The gaps that the result is to fill between its files that stay.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub splices: Vec<Splice>,
    /// How the rows of each file take its place instead, if they do.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub in_place: Option<InPlace>,
    /// The columns that it has been fed without before. Their names are not misspelt, so the input may lack them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub dropped: Vec<String>,
    /// Its columns that the folders at or above INPUT are to give, though no option names them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub root_folders: Vec<String>,
    /// The values of all the new folders, for each column that it lacks. Even those that the condition has ruled out
    /// count towards that column's type.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub other_folders: BTreeMap<String, Vec<String>>,
    /// The names of its present and former partitions, which no new column may have.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub partition_names: Vec<String>,
    /// Its name mapping, for files without field ids: the id of a parent or 0, a name in that, and the field's id.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub mapped_ids: Vec<(i32, String, i32)>,
    /// The columns that it has dropped or been fed without, and that the command has not asked for. None may be added.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub withheld: Vec<String>,
    /// The command's options that `--remember` would add to the stored ones. Only advice uses them.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub unremembered: String,
    /// The columns whose `--type` the command has inherited, so that the input may lack them or have them in that type.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub typed: Vec<String>,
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
        Self::default().with(|it| {
            (it.format, it.output, it.order_version) = (format, format, Self::ORDER_VERSION)
        })
    }

    /// It after this `change`.
    #[must_use]
    pub fn with(mut self, change: impl FnOnce(&mut Self)) -> Self {
        change(&mut self);
        self
    }

    /// Whether its job [only searches](Target::is_search).
    pub fn is_search(&self) -> bool {
        self.target.iter().any(|it| it.is_search)
    }

    /// The [folders](Self::pruning) that no row may contradict. An Iceberg table takes a file whole and only once, so a
    /// later run would never get a row that its folder has misplaced.
    pub fn binding_folders(&self) -> &[String] {
        match self.target.as_ref().is_some_and(|it| !it.is_search) {
            true => &self.pruning,
            false => &[],
        }
    }

    /// It without anything that only its sample showed.
    fn unsampled(&self) -> Self {
        self.clone().with(|it| {
            (it.schema, it.doubts, it.parts, it.file_bytes) = Default::default();
            (it.pruning, it.notes, it.leads) = Default::default();
        })
    }

    /// Whether `other` gives the same result, whichever of its parts were guessed.
    pub fn is_same_sort(&self, other: &Self) -> bool {
        let asked = |table: &Self| {
            table.unsampled().with(|it| {
                (
                    it.order_version,
                    it.is_quoted,
                    it.no_folder_columns,
                    it.columns_of_no_rows,
                ) = Default::default();
                it.partitions
                    .iter_mut()
                    .for_each(|level| (level.clock, level.has_plain_marks) = (None, false));
                for folder in &mut it.folders {
                    (folder.profile, folder.has_null_word, folder.is_field) = Default::default();
                }
            })
        };
        asked(self) == asked(other)
    }

    /// The table of the rows as they are read, before any column is left out.
    pub fn as_read(&self) -> Cow<'_, Self> {
        match &self.input_dialect {
            None => Cow::Borrowed(self),
            Some(_) => Cow::Owned(
                self.clone()
                    .with(|it| it.dialect = it.input_dialect.take().map(|it| *it)),
            ),
        }
    }

    /// The table that this one's result is.
    pub fn of_result(&self) -> Self {
        self.unsampled().with(|it| {
            it.dialect.take_if(|_| self.output != self.format);
            // Lines have no header, so only their folders tell how many values follow each.
            it.folders.retain(|_| self.output == Format::Lines);
            (
                it.nulls_of_parts,
                it.skip_lines,
                it.input_dialect,
                it.has_parquet,
                it.edits,
            ) = Default::default();
            // A result of text still has the words for nulls.
            it.edits.nulls.clone_from(&self.edits.nulls);
            (it.format, it.is_result) = (self.output, true);
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_partition_without_a_clock_is_the_same() {
        let table = |period, clock| {
            Table::new(Format::Csv).with(|it| {
                it.partitions = vec![Partition {
                    name: "at".to_owned(),
                    period,
                    clock,
                    has_plain_marks: false,
                }]
            })
        };
        assert!(table(None, None).is_same_sort(&table(None, Some(Clock::Utc))));
        assert!(!table(None, None).is_same_sort(&table(Some(Period::Day), None)));
    }
}
