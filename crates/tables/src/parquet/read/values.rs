//! The values of one page, as the entries of datums.
//!
//! Nearly all pages are plain or refer to a dictionary, and those are copied straight from the
//! page. The library decodes the rest.

use std::sync::Arc;

use bytes::{Buf, Bytes};
use parquet::basic::{Encoding, Repetition, Type as Physical};
use parquet::column::page::{Page, PageMetadata, PageReader};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl, get_column_reader};
use parquet::data_type::{AsBytes, DataType};
use parquet::errors::Result as LibraryResult;
use parquet::schema::types::{ColumnDescriptor, Type};
use skysort_core::records::Pen;

use crate::parquet::datum::{Leaf, append, leading_number, number_bytes};
use crate::parquet::fault::{Fault, Result, guarded};
use crate::parquet::hybrid;

/// A batch ends at either of these, so that the batches of all columns stay in the cache.
pub(super) const BATCH_ENTRIES: usize = 256;
pub(super) const BATCH_BYTES: usize = 8 << 10;

/// Where an entry or a datum lies among others.
#[derive(Clone, Copy, Default)]
pub(super) struct Span {
    pub start: u32,
    pub size: u32,
}

/// Entries, datums or keys, one after another.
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

    /// Appends piece `index` to `out`, if there is one.
    #[inline(always)]
    fn copy(&self, index: usize, out: &mut Vec<u8>) -> Option<()> {
        let &[start, end] = self.bounds.get(index..)?.first_chunk()?;
        append(out, &self.bytes[start as usize..], (end - start) as usize);
        Some(())
    }

    pub fn spans(&self) -> impl Iterator<Item = Span> {
        (self.bounds.array_windows()).map(|&[start, end]| Span {
            start,
            size: end - start,
        })
    }

    /// Drops everything, and the memory beyond `kept_bytes`.
    pub fn clear(&mut self, kept_bytes: usize) {
        self.bytes.clear();
        self.bytes.shrink_to(kept_bytes);
        self.bounds.truncate(1);
    }

    /// Adds an entry of `leaf` for each of `levels`, of which `put` writes those that have a value, for as
    /// long as it can within about so many `bytes`. Returns how many that was.
    #[inline(always)]
    fn add_entries(
        &mut self,
        (leaf, levels): (Leaf, &[u32]),
        bytes: usize,
        mut put: impl FnMut(&mut Pen<'_>) -> Option<()>,
    ) -> usize {
        let (first, start) = (self.bounds.len(), self.bytes.len());
        self.bounds.resize(first + levels.len(), 0);
        let ends = &mut self.bounds[first..];
        let count = Pen::append(
            &mut self.bytes,
            bytes,
            #[inline(always)]
            |pen| {
                let (limit, mut count) = (start + pen.0.len(), 0);
                for (&level, end) in levels.iter().zip(ends) {
                    let is_null = level < leaf.defined.into();
                    if (if is_null {
                        pen.byte(level as u8)
                    } else {
                        put(pen)
                    })
                    .is_none()
                    {
                        break;
                    }
                    (*end, count) = ((limit - pen.0.len()) as u32, count + 1);
                }
                count
            },
        );
        self.bounds.truncate(first + count);
        self.bytes.truncate(self.bounds[self.count()] as usize);
        count
    }

    /// Drops the pieces, but not the bytes after the last.
    pub fn drop_pieces(&mut self) {
        self.bytes.drain(..self.bounds[self.count()] as usize);
        self.bounds.truncate(1);
    }
}

pub(super) enum Values {
    Indices(hybrid::Reader),
    Spelt(Spelt),
}

/// What is left of the values that a page has itself.
pub(super) enum Spelt {
    /// Plain values of four bytes.
    Four(Bytes),
    Eight(Bytes),
    /// Plain values that each follow their size.
    Sized(Bytes),
    Other(Box<Decoded>),
}

/// Values that the library decodes, a few at a time.
pub(super) struct Decoded {
    reader: ColumnReader,
    batch: Batch,
    entries: Pieces,
    next: usize,
}

#[derive(Clone, Copy)]
struct Batch {
    count: usize,
    /// The size of each value, if they are numbers.
    number_bytes: Option<usize>,
}

impl Values {
    /// The values in `bytes`. It may ask how many there are.
    pub fn new(
        column: &ColumnDescriptor,
        encoding: Encoding,
        bytes: Bytes,
        count: impl FnOnce() -> Result<u32>,
    ) -> Result<Self> {
        Ok(match (encoding, bytes.first()) {
            (Encoding::PLAIN_DICTIONARY | Encoding::RLE_DICTIONARY, width) => {
                Self::Indices(match width {
                    Some(&width @ 0..=32) => hybrid::Reader::new(bytes.slice(1..), width.into()),
                    // A page of nulls needs no indices. Any other will run out of them.
                    _ => hybrid::Reader::default(),
                })
            }
            _ => Self::Spelt(Spelt::new(column, encoding, bytes, count)?),
        })
    }

    /// Passes over `count` values of `leaf`.
    #[inline]
    pub fn skip(&mut self, leaf: Leaf, count: usize) -> Result<()> {
        let (bytes, size) = match self {
            Self::Indices(reader) => return reader.skip(count, None).map(drop),
            Self::Spelt(Spelt::Other(decoded)) => return decoded.skip(leaf, count),
            Self::Spelt(Spelt::Four(bytes)) => (bytes, Some(4 * count)),
            Self::Spelt(Spelt::Eight(bytes)) => (bytes, Some(8 * count)),
            Self::Spelt(Spelt::Sized(bytes)) => {
                let next = |at: usize, _| {
                    Some(at + 4 + u32::from_le_bytes(*bytes.get(at..)?.first_chunk()?) as usize)
                };
                let size = (0..count).try_fold(0, next);
                (bytes, size)
            }
        };
        bytes.advance(size.filter(|&it| it <= bytes.len()).ok_or_else(cut_short)?);
        Ok(())
    }
}

impl Spelt {
    /// As [`Values::new`].
    pub fn new(
        column: &ColumnDescriptor,
        encoding: Encoding,
        bytes: Bytes,
        count: impl FnOnce() -> Result<u32>,
    ) -> Result<Self> {
        Ok(match (encoding, column.physical_type()) {
            (Encoding::PLAIN, Physical::INT32 | Physical::FLOAT) => Self::Four(bytes),
            (Encoding::PLAIN, Physical::INT64 | Physical::DOUBLE) => Self::Eight(bytes),
            (Encoding::PLAIN, Physical::BYTE_ARRAY) => Self::Sized(bytes),
            _ => Self::Other(Box::new(Decoded::new(column, encoding, bytes, count()?)?)),
        })
    }

    /// Adds to `out` the entries of `leaf` for the first of `levels`: at least one, and about a batch at most.
    pub fn fill(&mut self, leaf: Leaf, levels: &[u32], out: &mut Pieces) -> Result<()> {
        let count = match self {
            Self::Four(bytes) => fill_numbers::<4>(bytes, leaf, levels, out),
            Self::Eight(bytes) => fill_numbers::<8>(bytes, leaf, levels, out),
            Self::Sized(bytes) => fill_sized(bytes, leaf, levels, out),
            Self::Other(decoded) => decoded.fill(leaf, levels, out)?,
        };
        match count {
            0 => Err(cut_short()),
            _ => Ok(()),
        }
    }
}

#[cold]
fn cut_short() -> Fault {
    Fault::damaged("a page ends before its last value")
}

fn fill_numbers<const N: usize>(
    bytes: &mut Bytes,
    leaf: Leaf,
    levels: &[u32],
    out: &mut Pieces,
) -> usize {
    let mut rest = &bytes[..];
    let count = out.add_entries(
        (leaf, levels),
        levels.len() * (1 + N),
        #[inline(always)]
        |pen| {
            let (value, mut word);
            ((value, rest), word) = (rest.split_first_chunk::<N>()?, [0; 8]);
            word[..N].copy_from_slice(value);
            leaf.write_number(u64::from_le_bytes(word), pen)
        },
    );
    bytes.advance(bytes.len() - rest.len());
    count
}

fn fill_sized(bytes: &mut Bytes, leaf: Leaf, levels: &[u32], out: &mut Pieces) -> usize {
    let mut rest = &bytes[..];
    let first_bytes = rest.first_chunk().map_or(0, |it| u32::from_le_bytes(*it)) as usize;
    // An entry is no larger than its plain value.
    let room = if let [_] = levels {
        first_bytes + 5
    } else {
        BATCH_BYTES.max(first_bytes)
    };
    let room = room.min(rest.len() + levels.len());
    let count = out.add_entries(
        (leaf, levels),
        room,
        #[inline(always)]
        |pen| {
            let (size, onward) = rest.split_first_chunk()?;
            let size = u32::from_le_bytes(*size) as usize;
            let next = onward.get(size..)?;
            leaf.write_bytes(onward, size, pen)?;
            rest = next;
            Some(())
        },
    );
    bytes.advance(bytes.len() - rest.len());
    count
}

impl Decoded {
    /// Shows the library the values as the only page of a column with no levels.
    fn new(
        column: &ColumnDescriptor,
        encoding: Encoding,
        bytes: Bytes,
        count: u32,
    ) -> Result<Self> {
        if count > 0 && !super::delta::has_at_most(encoding, &bytes, count) {
            return Err(Fault::damaged(
                "a page's sizes do not match its count of values",
            ));
        }
        // DuckDB stores the differences between 32-bit integers in up to 33 bits. The low half of
        // a 64-bit sum is right for it and for every other writer.
        let physical = match (encoding, column.physical_type()) {
            (Encoding::DELTA_BINARY_PACKED, Physical::INT32) => Physical::INT64,
            (_, physical) => physical,
        };
        let field = Type::primitive_type_builder(column.name(), physical)
            .with_repetition(Repetition::REQUIRED)
            .with_length(column.type_length());
        let flat = ColumnDescriptor::new(Arc::new(field.build()?), 0, 0, column.path().clone());
        let page = OnePage(Some(Page::DataPage {
            buf: bytes,
            num_values: count,
            encoding,
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        }));
        Ok(Self {
            reader: get_column_reader(Arc::new(flat), Box::new(page)),
            batch: Batch {
                // Values that share prefixes can each be nearly as large as their page.
                count: if encoding == Encoding::DELTA_BYTE_ARRAY {
                    4
                } else {
                    256
                },
                number_bytes: number_bytes(column.physical_type()),
            },
            entries: Pieces::default(),
            next: 0,
        })
    }

    fn fill(&mut self, leaf: Leaf, levels: &[u32], out: &mut Pieces) -> Result<usize> {
        let (first, limit) = (out.count(), out.bytes.len() + BATCH_BYTES);
        for &level in levels {
            if level < leaf.defined.into() {
                out.bytes.push(level as u8);
            } else {
                if self.next == self.entries.count() {
                    self.refill(leaf)?;
                }
                if self.entries.copy(self.next, &mut out.bytes).is_none() {
                    return Ok(0);
                }
                self.next += 1;
            }
            out.end_piece();
            if out.bytes.len() >= limit {
                break;
            }
        }
        Ok(out.count() - first)
    }

    fn skip(&mut self, leaf: Leaf, mut count: usize) -> Result<()> {
        while count > self.entries.count() - self.next {
            count -= self.entries.count() - self.next;
            self.refill(leaf)?;
            (self.entries.count() > 0)
                .then_some(())
                .ok_or_else(cut_short)?;
        }
        self.next += count;
        Ok(())
    }

    fn refill(&mut self, leaf: Leaf) -> Result<()> {
        self.entries.drop_pieces();
        self.next = 0;
        let (batch, entries) = (self.batch, &mut self.entries);
        guarded(|| match &mut self.reader {
            ColumnReader::BoolColumnReader(reader) => decode(reader, batch, leaf, entries),
            ColumnReader::Int32ColumnReader(reader) => decode(reader, batch, leaf, entries),
            ColumnReader::Int64ColumnReader(reader) => decode(reader, batch, leaf, entries),
            ColumnReader::Int96ColumnReader(reader) => decode(reader, batch, leaf, entries),
            ColumnReader::FloatColumnReader(reader) => decode(reader, batch, leaf, entries),
            ColumnReader::DoubleColumnReader(reader) => decode(reader, batch, leaf, entries),
            ColumnReader::ByteArrayColumnReader(reader) => decode(reader, batch, leaf, entries),
            ColumnReader::FixedLenByteArrayColumnReader(reader) => {
                decode(reader, batch, leaf, entries)
            }
        })
    }
}

fn decode<T: DataType>(
    reader: &mut ColumnReaderImpl<T>,
    batch: Batch,
    leaf: Leaf,
    entries: &mut Pieces,
) -> LibraryResult<()> {
    let mut values = Vec::with_capacity(batch.count);
    reader.read_records(batch.count, None, None, &mut values)?;
    for value in &values {
        match batch.number_bytes {
            Some(size) => {
                leaf.put_number(leading_number(value.as_bytes(), size), &mut entries.bytes)
            }
            None => leaf.put_bytes(value.as_bytes(), &mut entries.bytes),
        }
        entries.end_piece();
    }
    Ok(())
}

struct OnePage(Option<Page>);

impl Iterator for OnePage {
    type Item = LibraryResult<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.0.take().map(Ok)
    }
}

impl PageReader for OnePage {
    fn get_next_page(&mut self) -> LibraryResult<Option<Page>> {
        Ok(self.0.take())
    }

    fn peek_next_page(&mut self) -> LibraryResult<Option<PageMetadata>> {
        Ok(self.0.as_ref().map(|page| PageMetadata {
            num_rows: None,
            num_levels: Some(page.num_values() as usize),
            is_dict: false,
        }))
    }

    fn skip_next_page(&mut self) -> LibraryResult<()> {
        self.0 = None;
        Ok(())
    }
}
