//! A file's footer: its schema, and where its row groups are.

use std::ops::Range;

use bytes::Bytes;
use parquet::basic::{ColumnOrder, CompressionCodec};
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{
    ColumnChunkMetaData, FileMetaData, FooterTail, ParquetMetaData, ParquetMetaDataOptions,
    ParquetMetaDataReader, ParquetStatisticsPolicy, RowGroupMetaData,
};
use parquet::file::statistics::Statistics;
use skysort_core::table::is_same_name;

use super::thrift;
use crate::File;
use crate::parquet::fault::{Fault, Result, guarded};
use crate::parquet::field_ids::field_id;
use crate::parquet::hints::Hints;
use crate::parquet::meaning::{DAY_NANOS, Meaning};
use crate::parquet::schema::{CREATED_BY, MAGIC};

/// 1900-01-02, by which Spark's calendars agree in every zone.
const MODERN_DAY: i128 = -25_566;

/// How much of a file's end is read in the hope that it holds the footer.
pub(in crate::parquet) const FIRST_TAIL_BYTES: u64 = 64 << 10;

/// A footer takes up to this many times its size. It is read twice and then held in parsed form,
/// once for decoding and once for aligning the next split.
const PARSED_FOOTER_RATIO: u64 = 6;

pub(in crate::parquet) struct Footer {
    pub file: FileMetaData,
    /// Those that have rows, in the order of the file.
    pub groups: Vec<RowGroup>,
    /// If skysort wrote it, its top-level dates and timestamps that have no value on which Spark's
    /// calendars differ. No other writer's statistics are trusted.
    pub modern: Vec<String>,
    pub hints: Hints,
}

pub(in crate::parquet) struct RowGroup {
    pub range: Range<u64>,
    /// How many rows come before it.
    pub first_row: u64,
    pub rows: u64,
    /// One for each leaf.
    pub chunks: Vec<Chunk>,
    /// Those that were asked for and whose order is defined, each with its leaf.
    pub statistics: Vec<(usize, Statistics)>,
}

/// The pages of one leaf in one row group.
pub(in crate::parquet) struct Chunk {
    pub range: Range<u64>,
    pub codec: CompressionCodec,
    /// What the writer says that its pages come to when decompressed.
    pub plain_bytes: u64,
}

/// The size of the footer of a file that ends with `tail`, with the size and the magic after it.
pub(in crate::parquet) fn footer_bytes(tail: &[u8]) -> Result<u64> {
    let end = tail
        .last_chunk()
        .and_then(|end| FooterTail::try_new(end).ok());
    match end {
        Some(end) if end.is_encrypted_footer() => Err(Fault::Refused(
            "it is encrypted. Decrypt it, or leave it out of the input".to_owned(),
        )),
        Some(end) => Ok((end.metadata_length() + FOOTER_SIZE) as u64),
        None => Err(Fault::damaged(
            "it does not end with `PAR1`, so it is cut short or in another format",
        )),
    }
}

impl Footer {
    /// Reads the footer of `file`, if `memory_bytes` will hold it.
    pub fn read(file: &dyn File, memory_bytes: u64) -> Result<Self> {
        Self::read_with(file, memory_bytes, &[])
    }

    /// The same, with the statistics of the leaves that have these `names`.
    pub fn read_with(file: &dyn File, memory_bytes: u64, names: &[String]) -> Result<Self> {
        let read_last = |bytes: u64| file.read(file.bytes().saturating_sub(bytes)..file.bytes());
        let mut tail: Bytes = read_last(FIRST_TAIL_BYTES)?;
        let bytes = footer_bytes(&tail)?;
        if bytes > tail.len() as u64 && bytes <= file.bytes() {
            if bytes * PARSED_FOOTER_RATIO > memory_bytes {
                return Err(Fault::Memory("its footer is", bytes * PARSED_FOOTER_RATIO));
            }
            tail = read_last(bytes)?;
        }
        Self::parse_with(&tail, file.bytes(), names)
    }

    /// Whether one of Iceberg's libraries wrote the file at `path`. Java's leaves a note, and
    /// Python's only field ids. Other writers may have copied either.
    pub fn is_icebergs(&self, path: &str) -> bool {
        let mut notes = self.file.key_value_metadata().into_iter().flatten();
        let fields = self.file.schema().get_fields();
        (self.file.created_by()).is_some_and(|it| it.starts_with("parquet-mr"))
            && notes.any(|note| note.key == "iceberg.schema")
            || is_named_by_iceberg(path) && fields.iter().all(|it| field_id(it).is_some())
    }

    /// The footer in `tail`, which is the end of a file of `file_bytes`.
    pub fn parse(tail: &[u8], file_bytes: u64) -> Result<Self> {
        Self::parse_with(tail, file_bytes, &[])
    }

    fn parse_with(tail: &[u8], file_bytes: u64, names: &[String]) -> Result<Self> {
        let bytes = footer_bytes(tail)?;
        let start = tail.len().checked_sub(bytes as usize);
        let start = start.ok_or_else(|| Fault::damaged("its footer is larger than the file"))?;
        let (rest, each_group) = thrift::divide(&tail[start..tail.len() - FOOTER_SIZE])
            .ok_or_else(|| Fault::damaged("its footer is malformed"))?;
        let options = ParquetMetaDataOptions::new()
            .with_column_stats_policy(ParquetStatisticsPolicy::SkipAll)
            .with_size_stats_policy(ParquetStatisticsPolicy::SkipAll)
            .with_encoding_stats_policy(ParquetStatisticsPolicy::SkipAll);
        let file = decode(&rest, &options)?.file_metadata().clone();
        let mut times = time_leaves(&file);
        let without_statistics = options.with_schema(file.schema_descr_ptr());
        let options =
            (without_statistics.clone()).with_column_stats_policy(ParquetStatisticsPolicy::KeepAll);
        let mut hints = Hints::of_no_rows(file.schema_descr().num_columns());

        let named = Vec::from_iter((0..file.schema_descr().num_columns()).filter(|&leaf| {
            let order = file.column_orders().and_then(|it| it.get(leaf));
            matches!(order, Some(ColumnOrder::TYPE_DEFINED_ORDER(_)))
                && (names.iter())
                    .any(|it| is_same_name(it, file.schema_descr().column(leaf).name()))
        }));
        let mut free = MAGIC.len() as u64..file_bytes.saturating_sub(bytes);
        let (mut groups, mut rows) = (Vec::new(), 0u64);
        for thrift in each_group {
            // The rows do not depend on statistics, so malformed ones are no obstacle.
            let footer =
                decode(&thrift, &options).or_else(|_| decode(&thrift, &without_statistics))?;
            for group in footer.row_groups().iter().filter(|g| g.num_rows() != 0) {
                hints.merge(&Hints::of_group(group));
                times.retain(|&(leaf, nanos)| {
                    (group.columns().get(leaf)).is_some_and(|chunk| is_modern(chunk, nanos))
                });
                let group = RowGroup::new(group, rows, &free, &named).ok_or_else(|| {
                    Fault::damaged("its row groups overlap, are out of order, or lie outside it")
                })?;
                (free.start, rows) = (group.range.end, rows.saturating_add(group.rows));
                groups.push(group);
            }
        }
        if u64::try_from(file.num_rows()) != Ok(rows) {
            return Err(Fault::damaged(
                "its row groups do not add up to its count of rows",
            ));
        }
        let name = |(leaf, _)| file.schema_descr().column(leaf).name().to_owned();
        let modern = times.into_iter().map(name).collect();
        Ok(Self {
            file,
            groups,
            modern,
            hints,
        })
    }
}

/// The top-level dates and timestamps of `file`, if skysort wrote it, each with its unit in
/// nanoseconds.
fn time_leaves(file: &FileMetaData) -> Vec<(usize, i128)> {
    let leaves = file.schema_descr().columns().iter().enumerate();
    leaves
        .filter(|(_, leaf)| file.created_by() == Some(CREATED_BY) && leaf.path().parts().len() == 1)
        .filter_map(|(index, leaf)| match Meaning::of(leaf.self_type()) {
            Meaning::Date => Some((index, DAY_NANOS)),
            Meaning::Timestamp { nanos } => Some((index, nanos.into())),
            _ => None,
        })
        .collect()
}

/// Whether all the values of `chunk`, which count units of `nanos`, are from [`MODERN_DAY`] on.
fn is_modern(chunk: &ColumnChunkMetaData, nanos: i128) -> bool {
    let least = match chunk.statistics() {
        Some(all) if all.null_count_opt() == Some(chunk.num_values() as u64) => return true,
        Some(Statistics::Int32(it)) => it.min_opt().map(|&it| i128::from(it)),
        Some(Statistics::Int64(it)) => it.min_opt().map(|&it| i128::from(it)),
        _ => None,
    };
    least.is_some_and(|least| least * nanos >= MODERN_DAY * DAY_NANOS)
}

fn decode(thrift: &[u8], options: &ParquetMetaDataOptions) -> Result<ParquetMetaData> {
    guarded(|| ParquetMetaDataReader::decode_metadata_with_options(thrift, Some(options)))
        .map_err(|fault| fault.at("footer"))
}

impl RowGroup {
    /// Nothing, unless `group` lies within `free`. It has the statistics of the `named` leaves.
    fn new(
        group: &RowGroupMetaData,
        first_row: u64,
        free: &Range<u64>,
        named: &[usize],
    ) -> Option<Self> {
        let chunks = group.columns().iter().map(Chunk::new);
        let chunks: Vec<Chunk> = chunks.collect::<Option<_>>()?;
        let start = chunks.iter().map(|chunk| chunk.range.start).min()?;
        let end = chunks.iter().map(|chunk| chunk.range.end).max()?;
        (free.start <= start && end <= free.end).then_some(Self {
            range: start..end,
            first_row,
            rows: group.num_rows().try_into().ok()?,
            chunks,
            statistics: (named.iter())
                .filter_map(|&leaf| Some((leaf, group.columns().get(leaf)?.statistics()?.clone())))
                .collect(),
        })
    }

    /// What the writer says that its pages come to when decompressed.
    pub fn plain_bytes(&self) -> u64 {
        (self.chunks.iter()).fold(0, |sum, chunk| sum.saturating_add(chunk.plain_bytes))
    }
}

impl Chunk {
    fn new(chunk: &ColumnChunkMetaData) -> Option<Self> {
        // Some writers give 0 for a dictionary that they do not have.
        let dictionary = chunk.dictionary_page_offset().filter(|&offset| offset > 0);
        let start = u64::try_from(dictionary.unwrap_or(chunk.data_page_offset())).ok()?;
        chunk.file_path().is_none_or(str::is_empty).then_some(Self {
            range: start..start + u64::try_from(chunk.compressed_size()).ok()?,
            codec: chunk.compression_codec(),
            plain_bytes: chunk.uncompressed_size().try_into().ok()?,
        })
    }
}

/// Whether the name in `path` starts as `00000-7-UUID` does.
fn is_named_by_iceberg(path: &str) -> bool {
    let name = path.rsplit('/').next().unwrap_or_default();
    let mut fields = name.split(['-', '.']);
    let is_hex = |field: &str| field.bytes().all(|it| it.is_ascii_hexdigit());
    let widths = [5..=5, 1..=20, 8..=8, 4..=4, 4..=4, 4..=4, 12..=12];
    (widths.iter())
        .all(|width| (fields.next()).is_some_and(|it| width.contains(&it.len()) && is_hex(it)))
}
