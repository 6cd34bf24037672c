//! The footer of a Parquet file that repeats a small one.

use bytes::Bytes;
use parquet::errors::Result;
use parquet::file::metadata::{
    ParquetMetaDataBuilder, ParquetMetaDataReader, ParquetMetaDataWriter, RowGroupMetaData,
};

/// The bytes of `file` up to the end of its last row group, and the footer of a file that has those
/// bytes so many `times`.
pub fn repeat(file: &Bytes, times: u64) -> (Bytes, Bytes) {
    try_repeat(file, times).expect("the product writes valid Parquet")
}

fn try_repeat(file: &Bytes, times: u64) -> Result<(Bytes, Bytes)> {
    let metadata = ParquetMetaDataReader::new().parse_and_finish(file)?;
    let chunks = metadata.row_groups().iter().flat_map(|it| it.columns());
    let ends = chunks.map(|chunk| chunk.byte_range().0 + chunk.byte_range().1);
    let end = ends.max().unwrap_or(0);
    let mut repeated = ParquetMetaDataBuilder::new(metadata.file_metadata().clone());
    for time in 0..times {
        for group in metadata.row_groups() {
            repeated = repeated.add_row_group(moved(group, (time * end) as i64)?);
        }
    }
    let mut footer = Vec::new();
    ParquetMetaDataWriter::new(&mut footer, &repeated.build()).finish()?;
    Ok((file.slice(..end as usize), footer.into()))
}

fn moved(group: &RowGroupMetaData, by: i64) -> Result<RowGroupMetaData> {
    let chunks = group.columns().iter().map(|chunk| {
        (chunk.clone().into_builder())
            .set_data_page_offset(chunk.data_page_offset() + by)
            .set_dictionary_page_offset(chunk.dictionary_page_offset().map(|at| at + by))
            .build()
    });
    (group.clone().into_builder())
        .set_column_metadata(chunks.collect::<Result<_>>()?)
        .build()
}
