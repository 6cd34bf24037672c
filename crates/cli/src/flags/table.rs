//! The flags that say what the records are: of a fixed width, or the rows of a table.

use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::{Args, ValueEnum};
use skysort_engine::spec::{
    BadRowLimit, Compression, Format, GivenType, JobSpec, KeyRequest, PartitionRequest, Quote,
    Separator, SourceFormat,
};

/// A value of `--format`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum FormatName {
    Csv,
    Tsv,
    #[value(aliases = ["json", "ndjson"])]
    Jsonl,
    Parquet,
    Lines,
    Fixed,
}

impl FormatName {
    /// The format, if it is a table's.
    pub fn of_table(self) -> Option<Format> {
        match self {
            Self::Csv => Some(Format::Csv),
            Self::Tsv => Some(Format::Tsv),
            Self::Jsonl => Some(Format::Jsonl),
            Self::Parquet => Some(Format::Parquet),
            Self::Lines => Some(Format::Lines),
            Self::Fixed => None,
        }
    }
}

/// A parser of `--compress`, whose values help and completions can list.
pub fn compression() -> impl TypedValueParser<Value = Compression> {
    PossibleValuesParser::new(["none", "gzip", "zstd"]).try_map(|name| name.parse())
}

fn quote() -> impl TypedValueParser<Value = Quote> {
    PossibleValuesParser::new(["standard", "backslash", "none"]).try_map(|name| name.parse())
}

fn name(written: &str) -> Result<String, &'static str> {
    let name = Some(written.trim()).filter(|name| !name.is_empty());
    name.map(str::to_owned)
        .ok_or("a column's name cannot be empty")
}

/// How a table is read, ordered and written.
#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "Tables")]
pub struct TableFlags {
    /// The columns to sort by, each as NAME[:text|number|timestamp][:asc|desc]
    #[arg(long, value_name = "KEY,...", value_delimiter = ',', action = clap::ArgAction::Set)]
    by: Vec<KeyRequest>,
    /// Divide the result into folders such as dt=2026-12-21/, each level as a column or as
    /// NAME=hour|day|month|year(COLUMN)
    #[arg(
        long,
        value_name = "PARTITION,...",
        value_delimiter = ',',
        requires = "by"
    )]
    partition_by: Vec<PartitionRequest>,
    /// Keep only the first row for each value of these columns, which are the first of --by
    #[arg(long, value_name = "COLUMN,...", value_delimiter = ',', value_parser = name, requires = "by")]
    unique_by: Vec<String>,
    /// Keep only these columns, in this order; a.b is a field inside a
    #[arg(long, value_name = "COLUMN,...", value_delimiter = ',', value_parser = name)]
    select: Vec<String>,
    /// Leave out these columns
    #[arg(long, value_name = "COLUMN,...", value_delimiter = ',', value_parser = name)]
    drop: Vec<String>,
    /// Keep only the rows that satisfy this SQL, such as "country IN ('DE','FR') AND ts >= '2026-03-01'"
    #[arg(long = "where", value_name = "CONDITION", allow_hyphen_values = true)]
    condition: Option<String>,
    /// Set aside up to so many malformed or ill-typed rows in OUTPUT/_rejected/, such as 100 or 0.1%
    /// [default: the first fails the job]
    #[arg(long, value_name = "N|SHARE")]
    max_bad_rows: Option<BadRowLimit>,
    /// Take the rows of a compressed file that is cut short, and lose the unknown number after the cut
    #[arg(long, hide_short_help = true)]
    allow_cut_files: bool,
    /// Convert names of JSON that differ only in case, such as fee and Fee, to one column
    #[arg(long, hide_short_help = true)]
    join_spellings: bool,
    /// A word that is null in every column of text. May be repeated [default: NA, NULL, N/A and \N,
    /// among numbers or timestamps]
    #[arg(long = "null", value_name = "WORD", allow_hyphen_values = true)]
    nulls: Vec<String>,
    /// What the input is [default: with --by, what its names and first bytes show; else fixed]
    #[arg(long)]
    format: Option<FormatName>,
    /// What lies between the fields of delimited text, such as '|', '\t' or '\x01' [default: what
    /// its first lines show]
    #[arg(long, value_name = "CHAR", requires = "by")]
    separator: Option<Separator>,
    /// How those fields hold a quote: doubled, after a backslash, or as any other character
    #[arg(long, value_name = "STYLE", requires = "by", value_parser = quote())]
    quote: Option<Quote>,
    /// The first line alone names the columns, though --by gives numbers or the next looks like names
    #[arg(long, requires = "by", conflicts_with = "no_header")]
    header: bool,
    /// The first line is a row, though it looks like a header
    #[arg(long, requires = "by")]
    no_header: bool,
    /// The names of the columns, for files that have no header
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', value_parser = name, requires = "by")]
    names: Vec<String>,
    /// Leave out the first N lines of every file of text, such as notes above the header
    #[arg(long, value_name = "N")]
    skip_lines: Option<u32>,
    /// Convert the result to this format [default: the input's]
    #[arg(long, value_name = "FORMAT", value_parser = ["parquet"])]
    to: Option<String>,
    /// A column's type in a Parquet result and in --where: text, int64, double, boolean, date, timestamp,
    /// timestamp[us], epoch_s, epoch_ms, epoch_us, epoch_ns, decimal(P,S), uuid, map or json. May be repeated [default: the narrowest that loses
    /// nothing]
    #[arg(long = "type", value_name = "COLUMN=TYPE")]
    #[allow(rustdoc::broken_intra_doc_links)]
    types: Vec<GivenType>,
    /// The result's compression; fixed-width records take only zstd [default: a table's own; zstd for
    /// Parquet; none for fixed-width records]
    #[arg(long, value_name = "CODEC", value_parser = compression())]
    compress: Option<Compression>,
    /// Leave out the values of folders such as dt=2026-12-21/, which otherwise become columns
    #[arg(long)]
    no_folder_columns: bool,
}

impl TableFlags {
    /// Says in `spec` what the flags ask for.
    pub fn describe(self, spec: &mut JobSpec) {
        let format = |name: FormatName| {
            name.of_table()
                .map_or(SourceFormat::Fixed, SourceFormat::Table)
        };
        spec.source.format = self.format.map(format);
        spec.source.separator = self.separator;
        spec.source.quote = self.quote;
        spec.source.header = (self.header || self.no_header).then_some(self.header);
        spec.source.skip_lines = self.skip_lines;
        spec.transform.no_folder_columns = self.no_folder_columns;
        spec.transform.types = self.types;
        spec.transform.select = self.select;
        spec.transform.drop = self.drop;
        spec.transform.condition = self.condition;
        spec.transform.nulls = self.nulls;
        spec.transform.max_bad_rows = self.max_bad_rows;
        spec.transform.allow_cut_files = self.allow_cut_files;
        spec.transform.join_spellings = self.join_spellings;
        spec.source.names = self.names;
        spec.order.by = self.by;
        spec.order.unique_by = self.unique_by;
        spec.sink.to_parquet = self.to.is_some();
        spec.sink.partition_by = self.partition_by;
        spec.sink.compression = self.compress;
    }
}
