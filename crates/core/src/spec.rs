//! What a job is to do, as its user says it.
//!
//! A [`JobSpec`] leaves open whatever the input can tell. The survey resolves it once, to pinned
//! files and a [`Form`](crate::form::Form), and the job's record keeps all three.

mod options;

use std::fmt;
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use crate::input::{Filter, Waivers};
use crate::records::{Fixed, Layout, LayoutError, RowEstimate, Ties};
use crate::table::{
    self, BadRowLimit, ColumnType, Compression, Edits, Format, GivenType, KeyRequest,
    PartitionRequest, Quote, Separator, is_same_name,
};

/// A sort: which records, changed how, in what order, and written where. Each field is an option of
/// `skysort sort`, and errors call it by that name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct JobSpec {
    /// Where the records are, and how they are read.
    pub source: Source,
    /// What is done to each between reading and sorting.
    pub transform: Transform,
    /// How they are ordered.
    pub order: Order,
    /// Where the result goes, and how it is written.
    pub sink: Sink,
}

/// Where a job's records are, and how they are read.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Source {
    /// Local paths or `s3://` URLs, of files or folders. Equal keys keep the order of these.
    pub inputs: Vec<String>,
    /// Which of their files count: `--include` and `--exclude`.
    #[serde(flatten)]
    pub filter: Filter,
    /// What they hold, if that is not to be told from their names and first bytes.
    pub format: Option<SourceFormat>,
    /// The size of fixed-width records. Without it, the files must show that it is the default.
    pub record_size: Option<usize>,
    /// What lies between two fields of delimited text.
    pub separator: Option<Separator>,
    /// How those fields are quoted.
    pub quote: Option<Quote>,
    /// Whether their first line names them.
    pub header: Option<bool>,
    /// Their names, if no line does.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub names: Vec<String>,
    /// How many lines are left out at the start of each file of text. A 0 says so where a table has stored more.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub skip_lines: Option<u32>,
    /// Whether one of several inputs may have a hidden name.
    pub allow_hidden: bool,
    /// Whether files that are named like a lake table's are read although no log of it may be looked for.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_unseen_log: bool,
    /// Whether files that have no checksum may be read over a connection that has no TLS.
    pub allow_unchecked_input: bool,
}

/// What the files of a [`Source`] hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum SourceFormat {
    /// Fixed-width records, whatever they look like.
    Fixed,
    /// A table.
    #[serde(untagged)]
    Table(Format),
}

impl fmt::Display for SourceFormat {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Fixed => f.write_str("fixed"),
            Self::Table(format) => format.fmt(f),
        }
    }
}

/// What is done to each row of a table between reading and sorting.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Transform {
    /// Whether the values of folders such as `dt=2026-12-21/` are left out.
    pub no_folder_columns: bool,
    /// The types of columns that are not to be inferred: `--type`.
    pub types: Vec<GivenType>,
    /// The columns that are kept, in order, unless all are.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub select: Vec<String>,
    /// The columns that are left out.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub drop: Vec<String>,
    /// What a row must satisfy to be kept, in SQL: `--where`.
    #[serde(rename = "where", skip_serializing_if = "Option::is_none")]
    pub condition: Option<String>,
    /// The words that are null in every column of text: `--null`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub nulls: Vec<String>,
    /// How many bad rows may be set aside. A resume may give another limit.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_bad_rows: Option<BadRowLimit>,
    /// Whether a compressed file that is cut short gives the rows before the cut.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub allow_cut_files: bool,
    /// Whether names of JSON that differ only in case are one column, unless a record has both.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub join_spellings: bool,
}

impl Transform {
    fn edits(&self) -> Edits {
        Edits {
            select: self.select.clone(),
            drop: self.drop.clone(),
            condition: self.condition.clone(),
            nulls: self.nulls.clone(),
            sets_aside: self.max_bad_rows.is_some(),
            allows_cut_files: self.allow_cut_files,
            joins_spellings: self.join_spellings,
        }
    }
}

/// How a job's records are ordered.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Order {
    /// The columns to sort by. With any, the input is a table.
    pub by: Vec<KeyRequest>,
    /// The bytes of a fixed-width record before its key.
    pub key_offset: usize,
    /// The bytes of that key.
    pub key_size: usize,
    /// What to do about equal keys: `--unique` and `--keep-together`.
    #[serde(flatten)]
    pub ties: Ties,
    /// The first of the columns to sort by, if only the first row with each of their values is kept.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unique_by: Vec<String>,
}

impl Default for Order {
    fn default() -> Self {
        let layout = Layout::default();
        Self {
            by: Vec::new(),
            key_offset: layout.key_offset(),
            key_size: layout.key_size(),
            ties: Ties::default(),
            unique_by: Vec::new(),
        }
    }
}

/// Where a job's result goes, and how it is written.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Sink {
    /// An empty or new folder, as a local path or an `s3://` URL.
    pub output: String,
    /// Whether a table becomes Parquet, whatever it was: `--to parquet`.
    pub to_parquet: bool,
    /// The files' compression, if it is not the usual one: `--compress`.
    pub compression: Option<Compression>,
    /// Their size, if the planner is not to choose: `--file-size`.
    pub file_bytes: Option<u64>,
    /// The levels of the folders that the files are divided into. They lead the order.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub partition_by: Vec<PartitionRequest>,
    /// Whether files of Parquet keep the columns that those folders give.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub keeps_partition_columns: bool,
    /// The Iceberg table whose columns the files are to have.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub target: Option<Box<table::Target>>,
}

/// Why the fields of a [`JobSpec`] describe no sort.
#[derive(Debug, thiserror::Error)]
pub enum Conflict {
    /// Columns are named, and the records are said to have none.
    #[error("--by names columns, and --format fixed has none: use --key-offset and --key-size")]
    ColumnsOfFixed,
    /// The records have a fixed width, and this option is for tables.
    #[error("{0} is for tables: pass --by too")]
    OnlyForTables(&'static str),
    /// The records have a fixed width, and are to be compressed with gzip.
    #[error("--compress gzip is for tables: pass --by too, or --compress zstd")]
    GzipOfFixed,
    /// The input is a table of this format, and no columns are named.
    #[error("--format {0} needs the columns to sort by: pass --by too")]
    NoColumns(Format),
    /// This option makes the input a table, and others describe fixed-width records.
    #[error(
        "{0} is for tables, but --record-size, --key-offset and --key-size are for fixed-width \
         records; leave out one or the other"
    )]
    LayoutOfTable(&'static str),
    /// The key does not lie in the record, or either is too large.
    #[error("{0}; check --record-size, --key-offset and --key-size")]
    Layout(#[from] LayoutError),
    /// Types are given, and the result has none.
    #[error("--type is for a result in Parquet, or the columns of --where: pass --to parquet too")]
    TypesOfText,
    /// Duplicates are told by columns that do not lead the order.
    #[error(
        "--unique-by must name the first columns of --by, in order, as in --by id,ts:desc --unique-by id"
    )]
    UniqueByOthers,
    /// Columns are given names, and a header is said to name them.
    #[error(
        "--names is for files without a header: leave out --header, and pass --skip-lines 1 to replace one"
    )]
    NamesOfHeader,
    /// Two levels of folders have this name.
    #[error("--partition-by names `{0}` twice")]
    PartitionTwice(String),
}

impl JobSpec {
    /// The sort of `inputs` into `output`, with every option at its default.
    pub fn new(inputs: impl IntoIterator<Item = impl ToString>, output: impl ToString) -> Self {
        let mut spec = Self::default();
        spec.source.inputs = inputs.into_iter().map(|it| it.to_string()).collect();
        spec.sink.output = output.to_string();
        spec
    }

    /// Says that the records are those of `fixed`.
    pub fn set_layout(&mut self, fixed: Fixed) {
        let layout = Layout::Fixed(fixed);
        self.source.record_size = Some(layout.record_size());
        (self.order.key_offset, self.order.key_size) = (layout.key_offset(), layout.key_size());
    }

    /// Says all that `request` does of a table.
    pub fn set_table(&mut self, request: table::Request) {
        table::Request {
            format: _,
            keys: self.order.by,
            to_parquet: self.sink.to_parquet,
            compression: self.sink.compression,
            separator: self.source.separator,
            quote: self.source.quote,
            header: self.source.header,
            skip_lines: _,
            no_folder_columns: self.transform.no_folder_columns,
            types: self.transform.types,
            names: self.source.names,
            edits: _,
            file_bytes: _,
            unique_keys: _,
            identifying_levels: _,
            partitions: _,
            target: self.sink.target,
            keeps_partition_columns: self.sink.keeps_partition_columns,
        } = request;
        self.source.skip_lines = request.skip_lines.map(u32::from);
        let levels = request.partitions.len();
        let keyed = request
            .partitions
            .into_iter()
            .zip(self.order.by.drain(..levels));
        self.sink.partition_by =
            Vec::from_iter(keyed.map(|(partition, key)| PartitionRequest { partition, key }));
        let sets_aside;
        Edits {
            select: self.transform.select,
            drop: self.transform.drop,
            condition: self.transform.condition,
            nulls: self.transform.nulls,
            sets_aside,
            allows_cut_files: self.transform.allow_cut_files,
            joins_spellings: self.transform.join_spellings,
        } = *request.edits;
        self.transform.max_bad_rows = sets_aside.then_some(BadRowLimit::Count(0));
        let count = request.unique_keys.unwrap_or(0).saturating_sub(levels);
        let identifying = self.order.by.iter().take(count);
        self.order.unique_by = identifying.map(|key| key.name.clone()).collect();
        self.source.format = request.format.map(SourceFormat::Table);
    }

    /// How the input divides into records, as far as is known before the survey. Fails unless the
    /// fields fit each other.
    pub fn layout(&self) -> Result<Layout, Conflict> {
        let size = (self.source.record_size).unwrap_or(Layout::default().record_size());
        let fixed = Layout::new(size, self.order.key_offset, self.order.key_size);
        if !self.is_table() {
            self.check_fixed()?;
            return Ok(fixed?);
        }
        self.check_table()?;
        match (fixed == Ok(Layout::default()), self.order.by.is_empty()) {
            (true, _) => Ok(RowEstimate::default().into()),
            (false, true) => Err(Conflict::LayoutOfTable("this --format")),
            (false, false) => Err(Conflict::LayoutOfTable("--by")),
        }
    }

    /// All that it says of the input's rows, if the input is a table.
    pub fn table_request(&self) -> Option<table::Request> {
        let keys = self.keys(self.order.by.len());
        let unique_keys = Some(self.keys(self.order.unique_by.len()).len())
            .filter(|&count| !self.order.unique_by.is_empty() && count < keys.len());
        let partitions = self.sink.partition_by.iter().map(|it| it.partition.clone());
        let identifying = self.order.by.iter().take(match self.order.unique_by.len() {
            0 if self.order.ties.unique => usize::MAX,
            count => count,
        });
        self.is_table().then(|| table::Request {
            format: self.table_format(),
            keys,
            to_parquet: self.sink.to_parquet,
            compression: self.sink.compression,
            separator: self.source.separator,
            quote: self.source.quote,
            header: self.source.header,
            skip_lines: self.source.skip_lines.and_then(NonZeroU32::new),
            no_folder_columns: self.transform.no_folder_columns,
            types: self.transform.types.clone(),
            names: self.source.names.clone(),
            file_bytes: self.sink.file_bytes,
            edits: Box::new(self.transform.edits()),
            unique_keys,
            identifying_levels: Vec::from_iter(identifying.filter_map(|it| self.level_of(it))),
            partitions: partitions.collect(),
            target: self.sink.target.clone(),
            keeps_partition_columns: self.sink.keeps_partition_columns,
        })
    }

    /// The keys of the partitions, and then of the first `count` columns to sort by. One of those that is
    /// a partition's too has one value in each, so it only gives that partition its type and direction.
    fn keys(&self, count: usize) -> Vec<KeyRequest> {
        let levels = &self.sink.partition_by;
        let mut keys = Vec::from_iter(levels.iter().map(|it| it.key.clone()));
        for key in self.order.by.iter().take(count) {
            match self.level_of(key) {
                Some(level) => {
                    keys[level].key_type = keys[level].key_type.or(key.key_type);
                    keys[level].descending |= key.descending;
                }
                None => keys.push(key.clone()),
            }
        }
        keys
    }

    /// The level of its partitions that has the values of the column of `key`, if one has.
    fn level_of(&self, key: &KeyRequest) -> Option<usize> {
        let mut levels = self.sink.partition_by.iter();
        levels.position(|it| it.partition.period.is_none() && it.key.name == key.name)
    }

    /// The checks of the input that it waives.
    pub fn waivers(&self) -> Waivers {
        Waivers {
            fixed_format: self.source.format == Some(SourceFormat::Fixed),
            unchecked_input: self.source.allow_unchecked_input,
            assumed_record_size: self.source.record_size.is_none() && !self.is_table(),
        }
    }

    fn is_table(&self) -> bool {
        !self.order.by.is_empty() || self.table_format().is_some()
    }

    fn table_format(&self) -> Option<Format> {
        match self.source.format? {
            SourceFormat::Table(format) => Some(format),
            SourceFormat::Fixed => None,
        }
    }

    fn check_fixed(&self) -> Result<(), Conflict> {
        let options_of_tables = [
            ("--to", self.sink.to_parquet),
            ("--type", !self.transform.types.is_empty()),
            ("--separator", self.source.separator.is_some()),
            ("--quote", self.source.quote.is_some()),
            ("--header", self.source.header.is_some()),
            ("--skip-lines", self.source.skip_lines > Some(0)),
            ("--names", !self.source.names.is_empty()),
            ("--select", !self.transform.select.is_empty()),
            ("--drop", !self.transform.drop.is_empty()),
            ("--where", self.transform.condition.is_some()),
            ("--null", !self.transform.nulls.is_empty()),
            ("--max-bad-rows", self.transform.max_bad_rows.is_some()),
            ("--allow-cut-files", self.transform.allow_cut_files),
            ("--join-spellings", self.transform.join_spellings),
            ("--partition-by", !self.sink.partition_by.is_empty()),
            ("--unique-by", !self.order.unique_by.is_empty()),
        ];
        if let Some((option, _)) = options_of_tables.iter().find(|(_, is_given)| *is_given) {
            return Err(Conflict::OnlyForTables(option));
        }
        match self.sink.compression {
            Some(Compression::Gzip) => Err(Conflict::GzipOfFixed),
            _ => Ok(()),
        }
    }

    /// Whether the `given` type says how to sort a count since 1970, which text needs too.
    fn is_counted_key(&self, given: &GivenType) -> bool {
        matches!(given.column_type, ColumnType::Epoch { .. })
            && (self.keys(usize::MAX).iter()).any(|key| is_same_name(&key.name, &given.name))
    }

    fn check_table(&self) -> Result<(), Conflict> {
        let Order { by, unique_by, .. } = &self.order;
        let leading =
            (by.iter().zip(unique_by)).take_while(|(key, name)| is_same_name(&key.name, name));
        if leading.count() < unique_by.len() {
            return Err(Conflict::UniqueByOthers);
        }
        let names = Vec::from_iter(self.sink.partition_by.iter().map(|it| &it.partition.name));
        for (level, name) in names.iter().enumerate() {
            if names[..level].iter().any(|it| is_same_name(it, name)) {
                return Err(Conflict::PartitionTwice(name.to_string()));
            }
        }
        if self.source.header == Some(true) && !self.source.names.is_empty() {
            return Err(Conflict::NamesOfHeader);
        }
        match self.source.format {
            Some(SourceFormat::Fixed) => Err(Conflict::ColumnsOfFixed),
            Some(SourceFormat::Table(format))
                if format != Format::Lines && self.order.by.is_empty() =>
            {
                Err(Conflict::NoColumns(format))
            }
            _ if !self
                .transform
                .types
                .iter()
                .all(|it| self.is_counted_key(it))
                && !self.sink.to_parquet
                && self.transform.condition.is_none() =>
            {
                Err(Conflict::TypesOfText)
            }
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn parse(spec: serde_json::Value) -> JobSpec {
        serde_json::from_value(spec).unwrap()
    }

    #[test]
    fn a_spec_is_json_in_which_what_is_left_out_has_its_default() {
        let mut spec = JobSpec::new(["in/"], "out/");
        let paths = json!({"source": {"inputs": ["in/"]}, "sink": {"output": "out/"}});
        assert_eq!(parse(paths), spec);
        assert_eq!(spec.layout().unwrap(), Layout::default());

        spec.source.filter.exclude = vec!["*.tmp".parse().unwrap()];
        spec.order.by = vec!["ts:timestamp:desc".parse().unwrap()];
        spec.order.ties.unique = true;
        spec.transform.types = vec!["n=double".parse().unwrap()];
        for format in [SourceFormat::Fixed, SourceFormat::Table(Format::Csv)] {
            spec.source.format = Some(format);
            assert_eq!(parse(serde_json::to_value(&spec).unwrap()), spec);
        }
    }

    #[test]
    fn fields_that_would_be_lost_are_a_conflict() {
        let by = json!({"by": [{"name": "k", "descending": false}]});
        let types = json!({"types": [serde_json::to_value("n=double".parse::<GivenType>().unwrap()).unwrap()]});
        for (spec, option) in [
            (json!({"sink": {"to_parquet": true}}), "--to"),
            (json!({"sink": {"compression": "gzip"}}), "--compress"),
            (json!({"source": {"header": true}}), "--header"),
            (json!({"source": {"format": "csv"}}), "--format csv"),
            (json!({"source": {"record_size": 9}}), "--key-size"),
            (json!({"source": {"format": "fixed"}, "order": by}), "fixed"),
            (json!({"source": {"record_size": 64}, "order": by}), "--by"),
            (json!({"transform": types, "order": by}), "--to parquet"),
        ] {
            let conflict = parse(spec).layout().unwrap_err().to_string();
            assert!(conflict.contains(option), "{conflict}");
        }
    }
}
