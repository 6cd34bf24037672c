//! What a footer tells of its file as a whole, which is far less than it tells of all its row groups.

use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{
    ColumnChunkMetaData, FooterTail, ParquetMetaData, ParquetMetaDataReader,
};
use serde::{Deserialize, Serialize};

use super::fault::guarded;
use super::meaning::Meaning;
use super::write::{compare_values, has_bounds};

/// The statistics of a Parquet file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileStatistics {
    /// How many rows it has.
    pub rows: u64,
    /// Where each of its row groups starts.
    pub group_starts: Vec<u64>,
    /// Those of each leaf that has a field id.
    pub leaves: Vec<LeafStatistics>,
    /// The path of each leaf that has none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub paths_without_ids: Vec<Vec<String>>,
}

/// The statistics of one leaf column, over all the row groups.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeafStatistics {
    /// Its field id.
    pub id: i32,
    /// Its stored size.
    pub bytes: u64,
    /// How many rows have a null in it. Not known within a list, where Parquet counts an empty one as a null.
    pub nulls: Option<u64>,
    /// A lower and an upper bound, if it has values, is in no list and has no NaN.
    pub bounds: Option<[Plain; 2]>,
    /// Whether those are decimals that are stored as big-endian bytes, and not as integers.
    pub is_big_endian: bool,
    /// Whether either may be only the start of a long value.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_cut: bool,
}

/// A value as Parquet's statistics hold it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plain(#[serde(with = "hex")] pub Vec<u8>);

impl FileStatistics {
    /// How many of its last bytes are needed of the file that has this `end`, or why it is not Parquet.
    pub fn wanted_bytes(end: &[u8]) -> Result<u64, String> {
        let tail = FooterTail::try_from(&end[end.len().saturating_sub(FOOTER_SIZE)..]);
        Ok((tail.map_err(|it| it.to_string())?.metadata_length() + FOOTER_SIZE) as u64)
    }

    /// Those of the file of which exactly those bytes are the `footer`.
    pub fn of(footer: &[u8]) -> Result<Self, String> {
        let parse = || {
            let footer = ParquetMetaDataReader::decode_metadata(footer)?;
            let leaves = 0..footer.file_metadata().schema_descr().num_columns();
            let columns = footer.file_metadata().schema_descr().columns().iter();
            let without_ids = columns.filter(|it| !it.self_type().get_basic_info().has_id());
            let groups = footer.row_groups().iter();
            Ok(Self {
                rows: footer.file_metadata().num_rows() as u64,
                group_starts: groups.map(|it| it.column(0).byte_range().0).collect(),
                leaves: leaves.filter_map(|it| of_leaf(&footer, it)).collect(),
                paths_without_ids: without_ids.map(|it| it.path().parts().to_vec()).collect(),
            })
        };
        guarded(parse).map_err(|_| "its footer cannot be read as Parquet".to_owned())
    }
}

fn of_leaf(footer: &ParquetMetaData, index: usize) -> Option<LeafStatistics> {
    let leaf = footer.file_metadata().schema_descr().column(index);
    let id = Some(leaf.self_type().get_basic_info())
        .filter(|it| it.has_id())?
        .id();
    let (meaning, is_single) = (Meaning::of(leaf.self_type()), leaf.max_rep_level() == 0);
    let chunks = || footer.row_groups().iter().map(|it| it.column(index));
    let widest = || {
        let with_values = chunks().filter(|it| nulls(it) != Some(it.num_values() as u64));
        let each: Vec<_> = with_values.map(bounds).collect::<Option<_>>()?;
        let compare = |a: &&[u8], b: &&[u8]| compare_values(meaning, a, b);
        let least = each.iter().map(|it| it[0]).min_by(compare)?;
        let greatest = each.iter().map(|it| it[1]).max_by(compare)?;
        Some([least, greatest].map(|it| Plain(it.to_vec())))
    };
    Some(LeafStatistics {
        id,
        bytes: chunks().map(|it| it.compressed_size() as u64).sum(),
        nulls: is_single.then(|| chunks().map(nulls).sum()).flatten(),
        bounds: (is_single && has_bounds(meaning)).then(widest).flatten(),
        is_cut: (chunks().filter_map(|it| bounds(it).and(it.statistics())))
            .any(|it| !it.min_is_exact() || !it.max_is_exact()),
        is_big_endian: matches!(meaning, Meaning::Decimal { .. }),
    })
}

fn nulls(chunk: &ColumnChunkMetaData) -> Option<u64> {
    chunk.statistics()?.null_count_opt()
}

fn bounds(chunk: &ColumnChunkMetaData) -> Option<[&[u8]; 2]> {
    let statistics = chunk.statistics()?;
    Some([statistics.min_bytes_opt()?, statistics.max_bytes_opt()?])
}
