//! The footer of a file that is made of other files' row groups.
//!
//! A row group holds no offset, so it can be copied without being read. The library is given zeros in place of
//! each column chunk, and so works out the new offsets itself.

use std::io::{self, Write};
use std::sync::Arc;

use bytes::Bytes;
use parquet::column::writer::ColumnCloseResult;
use parquet::errors::Result;
use parquet::file::metadata::{
    PageIndexPolicy, ParquetMetaData, ParquetMetaDataOptions, ParquetMetaDataReader,
};
use parquet::file::properties::WriterProperties;
use parquet::file::reader::{ChunkReader, Length};
use parquet::file::writer::SerializedFileWriter;

use super::sink::Sink;
use super::{BlockChecksums, MAGIC_BYTES, Sought, close, failure};
use crate::parquet::schema::CREATED_BY;
use crate::{Error, Tail};

/// The indexes, the checksums and the footer of a file that has the row groups of several files of one result, end
/// to end. They have these `tails`, and there is at least one.
pub(crate) fn footer_of(tails: &[Tail]) -> std::result::Result<Vec<u8>, Error> {
    write(tails).map_err(failure)
}

fn write(tails: &[Tail]) -> Result<Vec<u8>> {
    let mut file = begin(&parse(&tails[0])?)?;
    for tail in tails {
        let Ok(Sought::Found(checksums)) = BlockChecksums::seek(&tail.bytes, tail.file_bytes, None)
        else {
            return Err(io::Error::other("a piece has no checksums of its pages").into());
        };
        let body = MAGIC_BYTES..tail.file_bytes - tail.bytes.len() as u64;
        file.inner_mut().blocks.extend(checksums.within(body));
        let source = parse(tail)?;
        for (number, group) in source.row_groups().iter().enumerate() {
            let (mut writer, indexes) = (
                file.next_row_group()?,
                source.page_index_for_row_group(number),
            );
            for (leaf, chunk) in group.columns().iter().enumerate() {
                let summary = ColumnCloseResult {
                    bytes_written: chunk.compressed_size() as u64,
                    rows_written: group.num_rows() as u64,
                    metadata: chunk.clone(),
                    bloom_filter: None,
                    column_index: indexes.column_index(leaf).cloned(),
                    offset_index: indexes.offset_index(leaf).cloned(),
                };
                writer.append_column(&Zeros, summary)?;
            }
            writer.close()?;
        }
    }
    file.flush()?;
    file.inner_mut().out().0 = Some(Vec::new());
    Ok(close(file)?.0.unwrap_or_default())
}

fn parse(tail: &Tail) -> Result<ParquetMetaData> {
    let options = ParquetMetaDataOptions::new().with_encoding_stats_as_mask(false);
    let mut reader = ParquetMetaDataReader::new()
        .with_page_index_policy(PageIndexPolicy::Optional)
        .with_metadata_options(Some(options));
    reader.try_parse_sized(&tail.bytes, tail.file_bytes)?;
    reader.finish()
}

/// A file with the schema, the notes and the order of `model`.
fn begin(model: &ParquetMetaData) -> Result<SerializedFileWriter<Sink<End>>> {
    let order = model
        .row_groups()
        .first()
        .and_then(|it| it.sorting_columns());
    let properties = WriterProperties::builder()
        .set_created_by(CREATED_BY.to_owned())
        .set_key_value_metadata(model.file_metadata().key_value_metadata().cloned())
        .set_sorting_columns(order.cloned());
    let root = model.file_metadata().schema_descr().root_schema_ptr();
    SerializedFileWriter::new(Sink::new(End(None)), root, Arc::new(properties.build()))
}

/// Keeps what is written only once it has been given a buffer.
struct End(Option<Vec<u8>>);

impl Write for End {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0
            .as_mut()
            .map_or(Ok(bytes.len()), |it| it.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct Zeros;

impl Length for Zeros {
    fn len(&self) -> u64 {
        u64::MAX
    }
}

impl ChunkReader for Zeros {
    type T = io::Repeat;

    fn get_read(&self, _: u64) -> Result<io::Repeat> {
        Ok(io::repeat(0))
    }

    fn get_bytes(&self, _: u64, size: usize) -> Result<Bytes> {
        Ok(vec![0; size].into())
    }
}
