//! Completing a request from the footers of a few Parquet files.

use parquet::basic::Type as Physical;
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData, ParquetMetaDataReader};
use skysort_core::records::Row;
use skysort_core::table::{
    Compression, FolderColumn, Format, Key, KeyRequest, KeyType, Request, Table, find_columns,
};

use super::footer::{FIRST_TAIL_BYTES, Footer, footer_bytes};
use super::group::GroupReader;
use super::source::GroupBytes;
use crate::census::Counter;
use crate::parquet::datum::{ID_BYTES, number_bytes};
use crate::parquet::fault::{Fault, Result, guarded};
use crate::parquet::folders::{self, Missing};
use crate::parquet::keys::{KeyColumn, missing, natural_type};
use crate::parquet::meaning::Meaning;
use crate::parquet::profile::of_input;
use crate::parquet::schema::Schema;
use crate::parquet::union::Union;
use crate::{Error, Folders, Inferred, Rows, Sample};

/// About how many bytes of rows are taken from the start of each file.
const SAMPLED_BYTES: f64 = 64e3;
const SAMPLING_MEMORY_BYTES: u64 = 128 << 20;

/// The size of a string in a dictionary, where the footer gives no hint of it.
const GUESSED_STRING_BYTES: usize = 16;

/// How many of the last bytes of a Parquet file hold its footer, as far as `sample` can tell.
pub(crate) fn wanted_tail_bytes(sample: &Sample) -> u64 {
    let wanted = match tail(sample) {
        [] => FIRST_TAIL_BYTES.min(sample.file_bytes),
        tail => footer_bytes(tail).unwrap_or(0),
    };
    if wanted > sample.file_bytes || is_whole(sample) {
        0
    } else {
        wanted
    }
}

fn is_whole(sample: &Sample) -> bool {
    sample.head.len() as u64 == sample.file_bytes
}

fn tail(sample: &Sample) -> &[u8] {
    if is_whole(sample) {
        &sample.head
    } else {
        &sample.tail
    }
}

/// All of the footer in `sample`, with its statistics, if that can be read.
fn metadata(sample: &Sample) -> Option<ParquetMetaData> {
    let tail = tail(sample);
    let start = tail.len().checked_sub(footer_bytes(tail).ok()? as usize)?;
    guarded(|| ParquetMetaDataReader::decode_metadata(&tail[start..])).ok()
}

/// A sampled file.
struct Known<'a> {
    sample: &'a Sample,
    footer: Footer,
    schema: Schema,
    /// The datums of the columns that it has from its folders.
    constants: Vec<Vec<u8>>,
}

/// The table that `request` means, for Parquet files with these `samples`.
pub(crate) fn infer(
    request: &Request,
    folders: &Folders,
    samples: &[Sample],
) -> std::result::Result<Inferred, Error> {
    let files = samples
        .iter()
        .map(|sample| Known::new(sample).map_err(|fault| fault.of_file(&sample.name)));
    let mut files = files.collect::<std::result::Result<Vec<_>, _>>()?;
    if let Some(file) = files
        .iter()
        .find(|it| files.len() > 1 && it.footer.is_icebergs(&it.sample.name))
    {
        return Err(Error::Input(format!(
            "{} is a file of an Iceberg table, as its footer shows. Such files include deleted and \
             replaced rows, so export the table's current rows to another folder, and sort those",
            file.sample.name
        )));
    }
    let schemas = files.iter().map(|file| &file.schema);
    let columns = folders::columns(folders, schemas, request)?;
    for file in &mut files {
        let added = file.add_columns(&columns, folders.path(file.sample));
        added.map_err(|fault| fault.of_file(&file.sample.name))?;
    }
    let all = union_of(&files)?;
    let keys = request.keys.iter().map(|wanted| key(wanted, &all));
    let keys = keys
        .collect::<Result<Vec<_>>>()
        .map_err(|fault| fault.of_file(&samples[0].name))?;

    let (mut rows, mut row_bytes) = (Vec::new(), 0.0);
    for file in &files {
        row_bytes += file
            .measure(&keys, &mut rows)
            .map_err(|fault| fault.of_file(&file.sample.name))?;
    }
    let file_bytes: u64 = samples.iter().map(|sample| sample.file_bytes).sum();
    Ok(Inferred {
        table: Table {
            keys,
            folders: columns,
            types: request.types.clone(),
            compression: request.compression.unwrap_or(Compression::Zstd),
            ..Table::new(Format::Parquet)
        },
        rows,
        // Files that are mostly footer say little of the others.
        expansion: (row_bytes / file_bytes as f64).max(1.0),
        is_compressed: false,
    })
}

/// The union of the schemas of `files`. If two disagree, the error names them.
fn union_of(files: &[Known<'_>]) -> std::result::Result<Schema, Error> {
    let mut union = Union::default();
    for file in files {
        (union.add(&file.sample.name, &file.schema)).map_err(of_input)?;
    }
    union.schema().map_err(of_input)
}

fn key(wanted: &KeyRequest, schema: &Schema) -> Result<Key> {
    let names: Vec<String> = schema
        .columns()
        .iter()
        .map(|column| column.name().to_owned())
        .collect();
    match find_columns(&names, &wanted.name)[..] {
        [] => Err(missing(&wanted.name, schema)),
        [index] => {
            let natural = natural_type(Meaning::of(&schema.columns()[index]));
            Ok(Key {
                name: names[index].clone(),
                key_type: wanted.key_type.or(natural).unwrap_or(KeyType::Text),
                descending: wanted.descending,
            })
        }
        [a, b, ..] => Err(Fault::Refused(format!(
            "`{}` could be column `{}` or column `{}`. Give --by a name that only one has",
            wanted.name, names[a], names[b]
        ))),
    }
}

impl<'a> Known<'a> {
    fn new(sample: &'a Sample) -> Result<Self> {
        let footer = Footer::parse(tail(sample), sample.file_bytes)?;
        let schema = Schema::of_file(&footer.file)?;
        Ok(Self {
            sample,
            footer,
            schema,
            constants: Vec::new(),
        })
    }

    /// Gives it those of the folders' `columns` that it lacks, with the values in its `path`.
    fn add_columns(&mut self, columns: &[FolderColumn], path: &str) -> Result<()> {
        let (mut missing, schema) =
            Missing::new(columns, self.schema.clone(), &self.footer.modern)?;
        (self.schema, self.constants) = (schema, missing.datums(path)?);
        Ok(())
    }

    /// About how many bytes of rows the whole file gives. If the sample has its first row group,
    /// the first few rows are added to `rows`.
    fn measure(&self, keys: &[Key], rows: &mut Vec<u8>) -> Result<f64> {
        let keys = KeyColumn::all(keys, &self.schema)?;
        let (head, row_count) = (&self.sample.head, self.footer.file.num_rows() as f64);
        let estimate = self.estimate(&keys);
        let Some(group) = self
            .footer
            .groups
            .first()
            .filter(|group| group.range.end <= head.len() as u64)
        else {
            return Ok(estimate);
        };
        let count = ((SAMPLED_BYTES * row_count / estimate) as u64).clamp(1, group.rows);
        let reader = GroupReader {
            schema: &self.schema,
            keys: &keys,
            guessed: &[],
            path: "",
            constants: &self.constants,
            memory_bytes: SAMPLING_MEMORY_BYTES,
        };
        let (room, mut bytes) = (rows.len() + 2 * SAMPLED_BYTES as usize, 0);
        let mut keep = |chunk: &mut Vec<u8>| {
            bytes += chunk.len();
            if rows.len() < room {
                rows.extend_from_slice(chunk);
            }
            chunk.clear();
            Ok(())
        };
        let mut sink = Rows::new(SAMPLED_BYTES as usize, &mut keep);
        match reader.read(
            group,
            GroupBytes::Held {
                start: 0,
                bytes: head.clone(),
            },
            count,
            &mut Counter::default(),
            &mut sink,
        ) {
            Err(Fault::Memory(..)) => return Ok(estimate),
            outcome => outcome?,
        }
        sink.flush()?;
        Ok(bytes as f64 / count as f64 * row_count)
    }

    /// As [`measure`](Self::measure), from the footer alone. Only the plan depends on the answer,
    /// so the statistics need not be true.
    fn estimate(&self, keys: &[KeyColumn]) -> f64 {
        let Some(footer) = metadata(self.sample) else {
            return self
                .footer
                .groups
                .iter()
                .map(|group| group.plain_bytes() as f64)
                .sum();
        };
        let groups = footer.row_groups().iter().map(|group| {
            let key_chunks = keys.iter().filter_map(|key| group.columns().get(key.index));
            let datums: f64 = group
                .columns()
                .iter()
                .chain(key_chunks)
                .map(datum_bytes)
                .sum();
            datums + group.num_rows() as f64 * (Row::HEADER_BYTES + ID_BYTES) as f64
        });
        groups.sum()
    }
}

/// About how many bytes of datums `chunk` gives.
fn datum_bytes(chunk: &ColumnChunkMetaData) -> f64 {
    let (column, statistics) = (chunk.column_descr(), chunk.statistics());
    let entries = chunk.num_values() as f64;
    let values =
        (entries - statistics.and_then(|s| s.null_count_opt()).unwrap_or(0) as f64).max(0.0);
    let bounds = statistics.and_then(|s| Some([s.min_bytes_opt()?, s.max_bytes_opt()?]));
    let value_bytes = match (number_bytes(column.physical_type()), column.physical_type()) {
        (Some(width), _) => {
            let used = |bound: &[u8]| {
                bound
                    .iter()
                    .rposition(|&byte| byte != 0)
                    .map_or(0, |at| at + 1)
            };
            values * bounds.map_or(width, |[min, max]| used(min).max(used(max))) as f64
        }
        (None, Physical::INT96) => values * 12.0,
        (None, Physical::FIXED_LEN_BYTE_ARRAY) => values * f64::from(column.type_length()),
        (None, _) => chunk.unencoded_byte_array_data_bytes().map_or_else(
            || {
                let usual = bounds.map_or(GUESSED_STRING_BYTES, |[min, max]| {
                    (min.len() + max.len()) / 2
                });
                (values * usual as f64).max(chunk.uncompressed_size() as f64 - 4.0 * values)
            },
            |bytes| bytes as f64,
        ),
    };
    value_bytes + entries * if column.max_rep_level() > 0 { 2.0 } else { 1.0 }
}
