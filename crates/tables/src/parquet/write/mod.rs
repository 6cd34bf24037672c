//! Turning rows into a Parquet file.
//!
//! Rows gather in a small batch, which is dealt out column by column to pages. A full page is
//! encoded and compressed at once, so a row group is held only in its stored size. The library
//! writes the headers, the indexes and the footer.

mod checksums;
mod choice;
mod chunk;
mod codec;
mod deltas;
mod dictionary;
mod footer;
mod joined;
mod page;
mod sink;
mod statistics;

use std::io::{self, Write};
use std::ops::Range;
use std::sync::Arc;

use parquet::errors::{ParquetError, Result};
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use skysort_core::table::{Profile, Table};

pub use self::checksums::{BlockChecksums, Sought};
use self::chunk::{Chunk, Tools};
use self::codec::Codec;
pub(crate) use self::joined::footer_of;
use self::page::Page;
use self::sink::Sink;
pub(super) use self::statistics::{compare_values, has_bounds};
use super::datum::ID_BYTES;
use super::keys::sorting_columns;
use super::profile::{Seen, of_input};
use super::schema::{CREATED_BY, Schema};
use super::trim;
use crate::Error;

/// A file starts with `PAR1`.
const MAGIC_BYTES: u64 = 4;

/// About what DuckDB writes: readers work on row groups in parallel, and skip them by statistics.
const GROUP_ROWS: usize = 120_000;
/// The block size of Spark and Hive. Only rows of several kB reach it.
const MAX_GROUP_BYTES: usize = 128 << 20;

/// The usual limits of a page, as in parquet-java.
pub(super) const PAGE_ROWS: usize = 20_000;
const MAX_PAGE_BYTES: usize = 1 << 20;
/// Smaller pages would be mostly header and index.
const MIN_PAGE_BYTES: usize = 1 << 10;

/// About what is held for each leaf of the schema, for each of its chunks until the footer is
/// written, and for each page: in the indexes, and besides its bytes while it waits.
const LEAF_BYTES: u64 = 3 << 10;
const CHUNK_BYTES: u64 = 1 << 10;
const INDEXED_PAGE_BYTES: u64 = 100;
const WAITING_PAGE_BYTES: u64 = 160;

/// A batch stays in the second-level cache while each column passes over it.
const BATCH_ROWS: usize = 1_000;
const BATCH_BYTES: usize = 128 << 10;

/// Writes one Parquet file.
pub(crate) struct Encoder<W: Write + Send> {
    file: SerializedFileWriter<Sink<W>>,
    schema: Schema,
    batch: Vec<u8>,
    /// Where each row of the batch has its first datum.
    starts: Vec<usize>,
    columns: Vec<(Page, Chunk)>,
    tools: Tools,
    /// How many rows the row group has, with the batch.
    group_rows: usize,
    /// How many rows the file has, and how many pages have been filled.
    rows: u64,
    pages: u64,
    page_bytes: usize,
    group_bytes: usize,
}

impl<W: Write + Send> Encoder<W> {
    pub fn new(
        table: &Table,
        profile: &Profile,
        memory_bytes: u64,
        out: W,
    ) -> std::result::Result<Self, Error> {
        let schema =
            trim::of_files(table, Seen::of(table, profile)?.schema()?).map_err(of_input)?;
        let properties = WriterProperties::builder()
            .set_created_by(CREATED_BY.to_owned())
            .set_key_value_metadata(Some(schema.notes.clone()).filter(|notes| !notes.is_empty()))
            .set_sorting_columns(sorting_columns(table, &schema));
        let root = schema.descriptor.root_schema_ptr();
        let file = SerializedFileWriter::new(Sink::new(out), root, Arc::new(properties.build()))
            .map_err(failure)?;

        // Three eighths of the memory are for finished pages, and an eighth each for the open ones
        // and for dictionaries. The rest covers spare capacity, the largest row and the footer.
        let eighth = usize::try_from(memory_bytes / 8).unwrap_or(usize::MAX);
        let leaves = schema.descriptor.columns();
        let column_bytes = (eighth / leaves.len()).max(MIN_PAGE_BYTES);
        Ok(Self {
            file,
            batch: Vec::new(),
            starts: Vec::new(),
            columns: leaves
                .iter()
                .map(|leaf| (Page::new(leaf), Chunk::new(leaf.clone())))
                .collect(),
            tools: Tools {
                codec: Codec::new(table.compression)?,
                // Iceberg's own reader for Spark refused deltas until 2025.
                allows_deltas: table.target.is_none(),
                dictionary_bytes: column_bytes / 2,
                spare_dictionary_bytes: eighth / 2,
                encoded: Vec::new(),
                indices: Vec::new(),
            },
            group_rows: 0,
            rows: 0,
            pages: 0,
            page_bytes: column_bytes.min(MAX_PAGE_BYTES),
            group_bytes: eighth.saturating_mul(3).min(MAX_GROUP_BYTES),
            schema,
        })
    }

    #[inline]
    pub fn push(&mut self, payload: &[u8]) -> std::result::Result<(), Error> {
        assert!(
            payload.starts_with(&self.schema.id),
            "a row is converted before it is encoded"
        );
        self.starts.push(self.batch.len());
        self.batch.extend_from_slice(&payload[ID_BYTES..]);
        self.group_rows += 1;
        self.rows += 1;
        if self.group_rows.is_multiple_of(BATCH_ROWS) || self.batch.len() >= BATCH_BYTES {
            self.end_batch(false).map_err(failure)?;
        }
        Ok(())
    }

    pub fn overhead_bytes(&self, rows: u64) -> u64 {
        let (rows, leaves) = (rows.max(self.rows), self.columns.len() as u64);
        // Even a null takes a byte of its page.
        let page_rows = self.page_bytes.min(PAGE_ROWS) as u64;
        let pages = self.pages.max(leaves * (rows / page_rows));
        let groups = self.file.flushed_row_groups().len() as u64 + 1;
        let groups = groups.max(rows.div_ceil(GROUP_ROWS as u64));
        leaves * (LEAF_BYTES + groups * CHUNK_BYTES)
            + pages * INDEXED_PAGE_BYTES
            + pages / groups * WAITING_PAGE_BYTES
    }

    /// Also gives where the row groups lie.
    pub fn finish(mut self) -> std::result::Result<(W, Range<u64>), Error> {
        self.end_batch(true).map_err(failure)?;
        let body = MAGIC_BYTES..self.file.bytes_written() as u64;
        Ok((close(self.file).map_err(failure)?, body))
    }

    fn end_batch(&mut self, is_last: bool) -> Result<()> {
        let mut rows: Vec<&[u8]> = self
            .starts
            .drain(..)
            .map(|start| &self.batch[start..])
            .collect();
        let mut stored_bytes = 0;
        for (page, chunk) in &mut self.columns {
            page.take_datums(&mut rows);
            if page.rows >= PAGE_ROWS || page.bytes() >= self.page_bytes {
                chunk.add(page, &mut self.tools)?;
                page.clear(self.page_bytes);
                self.pages += 1;
            }
            stored_bytes += chunk.bytes;
        }
        self.batch.clear();
        let is_full = self.group_rows == GROUP_ROWS || stored_bytes >= self.group_bytes;
        if is_full || (is_last && self.group_rows > 0) {
            self.end_group()?;
        }
        Ok(())
    }

    fn end_group(&mut self) -> Result<()> {
        let (mut group, mut blocks) = (self.file.next_row_group()?, Vec::new());
        for ((page, chunk), leaf) in self
            .columns
            .iter_mut()
            .zip(self.schema.descriptor.columns())
        {
            if page.rows > 0 {
                chunk.add(page, &mut self.tools)?;
                page.clear(self.page_bytes);
            }
            let chunk = std::mem::replace(chunk, Chunk::new(leaf.clone()));
            blocks.extend(chunk.write(self.group_rows, &mut self.tools, &mut group)?);
        }
        self.group_rows = 0;
        group.close()?;
        self.file.inner_mut().blocks.extend(blocks);
        Ok(())
    }
}

/// Writes the indexes, the checksums and the footer of `file`.
fn close<W: Write + Send>(mut file: SerializedFileWriter<Sink<W>>) -> Result<W> {
    file.flush()?;
    file.inner_mut().hold();
    let leaves = file.schema_descr().num_columns();
    let unbounded = footer::partly_bounded(file.flushed_row_groups());
    file.into_inner()?.finish(leaves, &unbounded)
}

/// Rows that have been converted can always be written, so the input is never at fault.
fn failure(error: ParquetError) -> Error {
    Error::Io(match error {
        ParquetError::External(cause) => cause
            .downcast()
            .map_or_else(io::Error::other, |error| *error),
        error => io::Error::other(error),
    })
}
