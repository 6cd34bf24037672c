//! The levels and values of a column chunk, which the library decodes from one page at a time.

use std::sync::{Arc, Mutex};

use parquet::column::page::{Page, PageMetadata, PageReader};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl, get_column_reader};
use parquet::data_type::{AsBytes, DataType};
use parquet::errors::Result as LibraryResult;
use parquet::schema::types::ColumnDescPtr;
use skysort_core::records::Row;

use super::column::too_large;
use crate::parquet::cell::{Leaf, number, number_bytes};
use crate::parquet::fault::{Result, guarded};

/// Cells, keys or payloads, one after another.
#[derive(Debug)]
pub(super) struct Pieces {
    pub bytes: Vec<u8>,
    /// Where each starts, and then where the last ends.
    pub bounds: Vec<u32>,
}

impl Default for Pieces {
    fn default() -> Self {
        Self {
            bytes: Vec::new(),
            bounds: vec![0],
        }
    }
}

impl Pieces {
    pub fn count(&self) -> usize {
        self.bounds.len() - 1
    }

    /// Ends a piece at the end of the bytes.
    #[inline(always)]
    pub fn end_piece(&mut self) {
        self.bounds.push(self.bytes.len() as u32);
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        (self.bounds.array_windows()).map(|&[start, end]| &self.bytes[start as usize..end as usize])
    }

    /// Drops the pieces, but not the bytes after the last.
    pub fn drop_pieces(&mut self) {
        self.bytes.drain(..self.bounds[self.count()] as usize);
        self.bounds.truncate(1);
    }
}

const BATCH_RECORDS: usize = 256;
const BATCH_BYTES: usize = 8 << 10;

pub(super) trait Values {
    /// Adds a batch to `cells`. Says no if it needs another page.
    fn fill(&mut self, cells: &mut Pieces) -> Result<bool>;
}

pub(super) fn values(column: ColumnDescPtr, slot: Slot) -> Box<dyn Values> {
    let leaf = Leaf::of(&column);
    match get_column_reader(column, Box::new(slot)) {
        ColumnReader::BoolColumnReader(reader) => Typed::boxed(leaf, reader),
        ColumnReader::Int32ColumnReader(reader) => Typed::boxed(leaf, reader),
        ColumnReader::Int64ColumnReader(reader) => Typed::boxed(leaf, reader),
        ColumnReader::Int96ColumnReader(reader) => Typed::boxed(leaf, reader),
        ColumnReader::FloatColumnReader(reader) => Typed::boxed(leaf, reader),
        ColumnReader::DoubleColumnReader(reader) => Typed::boxed(leaf, reader),
        ColumnReader::ByteArrayColumnReader(reader) => Typed::boxed(leaf, reader),
        ColumnReader::FixedLenByteArrayColumnReader(reader) => Typed::boxed(leaf, reader),
    }
}

struct Typed<T: DataType> {
    leaf: Leaf,
    reader: ColumnReaderImpl<T>,
    definitions: Vec<i16>,
    repetitions: Vec<i16>,
    values: Vec<T::T>,
    entries: std::ops::Range<usize>,
    next_value: usize,
}

impl<T: DataType> Typed<T> {
    fn boxed(leaf: Leaf, reader: ColumnReaderImpl<T>) -> Box<dyn Values> {
        let (definitions, repetitions, values) = Default::default();
        Box::new(Self {
            leaf,
            reader,
            definitions,
            repetitions,
            values,
            entries: 0..0,
            next_value: 0,
        })
    }
}

impl<T: DataType> Values for Typed<T> {
    fn fill(&mut self, cells: &mut Pieces) -> Result<bool> {
        if self.entries.is_empty() {
            self.definitions.clear();
            self.repetitions.clear();
            self.values.clear();
            let (definitions, repetitions) =
                (Some(&mut self.definitions), Some(&mut self.repetitions));
            let (_, _, levels) = guarded(|| {
                self.reader
                    .read_records(BATCH_RECORDS, definitions, repetitions, &mut self.values)
            })?;
            (self.entries, self.next_value) = (0..levels, 0);
            if levels == 0 {
                return Ok(false);
            }
        }
        let leaf = self.leaf;
        for entry in self.entries.by_ref() {
            match (self.repetitions.get(entry), cells.bytes.len()) {
                (None, _) | (Some(0), 0) => {}
                (Some(0), _) => {
                    cells.bytes.push(0);
                    cells.end_piece();
                }
                (_, bytes) if bytes > Row::MAX_BYTES => return Err(too_large()),
                (Some(&level), _) => cells.bytes.push(level as u8),
            }
            match self.definitions.get(entry) {
                Some(&level) if level != i16::from(leaf.defined) => cells.bytes.push(level as u8),
                _ => {
                    let value = self.values[self.next_value].as_bytes();
                    self.next_value += 1;
                    match number_bytes(T::get_physical_type()) {
                        Some(_) => leaf.put_number(number(value), &mut cells.bytes),
                        None => leaf.put_bytes(value, &mut cells.bytes),
                    }
                }
            }
            if leaf.depth == 0 {
                cells.end_piece();
            }
            if cells.bytes.len() >= BATCH_BYTES && cells.count() > 0 {
                break;
            }
        }
        Ok(true)
    }
}

/// Where the next page is put. The library would otherwise hold as many as a batch spans.
#[derive(Clone, Default)]
pub(super) struct Slot(pub Arc<Mutex<Option<Page>>>);

impl Iterator for Slot {
    type Item = LibraryResult<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.0.lock().expect("no reader panics").take().map(Ok)
    }
}

impl PageReader for Slot {
    fn get_next_page(&mut self) -> LibraryResult<Option<Page>> {
        self.next().transpose()
    }

    fn peek_next_page(&mut self) -> LibraryResult<Option<PageMetadata>> {
        Ok(None)
    }

    fn skip_next_page(&mut self) -> LibraryResult<()> {
        self.get_next_page().map(drop)
    }
}
