//! The values of one page, as the entries of datums.
//!
//! Nearly all pages are plain or refer to a dictionary, and those are copied straight from the
//! page. The library decodes the rest.

use std::sync::Arc;

use bytes::Bytes;
use parquet::basic::{Encoding, Repetition, Type as Physical};
use parquet::column::page::{Page, PageMetadata, PageReader};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl, get_column_reader};
use parquet::data_type::{AsBytes, DataType};
use parquet::errors::Result as LibraryResult;
use parquet::schema::types::{ColumnDescriptor, Type};

use crate::parquet::datum::{Leaf, append, leading_number, number_bytes};
use crate::parquet::fault::{Fault, Result, guarded};
use crate::parquet::hybrid;

/// Entries, datums, keys or payloads, one after another.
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
    pub fn copy(&self, index: usize, out: &mut Vec<u8>) -> Option<()> {
        let &[start, end] = self.bounds.get(index..)?.first_chunk()?;
        append(out, &self.bytes[start as usize..], (end - start) as usize);
        Some(())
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

pub(super) enum Values {
    /// Plain values of four bytes, and where the next is.
    Four(Bytes, usize),
    Eight(Bytes, usize),
    /// Plain values that each follow their size.
    Sized(Bytes, usize),
    Indices(hybrid::Reader),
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
        Ok(match (encoding, column.physical_type()) {
            (Encoding::PLAIN, Physical::INT32 | Physical::FLOAT) => Self::Four(bytes, 0),
            (Encoding::PLAIN, Physical::INT64 | Physical::DOUBLE) => Self::Eight(bytes, 0),
            (Encoding::PLAIN, Physical::BYTE_ARRAY) => Self::Sized(bytes, 0),
            (Encoding::PLAIN_DICTIONARY | Encoding::RLE_DICTIONARY, _) => match bytes.first() {
                Some(&width @ 0..=32) => {
                    Self::Indices(hybrid::Reader::new(bytes.slice(1..), width.into()))
                }
                // A page of nulls needs no indices. Any other will run out of them.
                _ => Self::Indices(hybrid::Reader::default()),
            },
            _ => Self::Other(Box::new(Decoded::new(column, encoding, bytes, count()?)?)),
        })
    }

    /// Appends the next value's entry.
    #[inline(always)]
    pub fn copy_next(&mut self, leaf: Leaf, dictionary: &Pieces, out: &mut Vec<u8>) -> Result<()> {
        let short = || Fault::damaged("a page ends before its last value");
        match self {
            Self::Four(bytes, at) => {
                let value = bytes[*at..].first_chunk().ok_or_else(short)?;
                leaf.put_number(u32::from_le_bytes(*value).into(), out);
                *at += 4;
            }
            Self::Eight(bytes, at) => {
                let value = bytes[*at..].first_chunk().ok_or_else(short)?;
                leaf.put_number(u64::from_le_bytes(*value), out);
                *at += 8;
            }
            Self::Sized(bytes, at) => {
                let (size, rest) = bytes[*at..].split_first_chunk().ok_or_else(short)?;
                let size = u32::from_le_bytes(*size) as usize;
                if size > rest.len() {
                    return Err(short());
                }
                leaf.put_size(size, out);
                append(out, rest, size);
                *at += 4 + size;
            }
            Self::Indices(indices) => (dictionary.copy(indices.next()? as usize, out))
                .ok_or_else(|| Fault::damaged("a value is not in its dictionary"))?,
            Self::Other(decoded) => {
                if decoded.next == decoded.entries.count() {
                    decoded.refill(leaf)?;
                }
                decoded.entries.copy(decoded.next, out).ok_or_else(short)?;
                decoded.next += 1;
            }
        }
        Ok(())
    }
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
