//! Reading a column chunk's pages one at a time, within the decoder's memory.

use std::cell::Cell;
use std::sync::Arc;

use parquet::column::page::{Page, PageReader};
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::schema::types::ColumnDescPtr;

use super::footer::Chunk;
use super::source::Window;
use crate::parquet::cell::{number_bytes, take_varint};
use crate::parquet::fault::{Fault, Result, guarded};

/// The memory that the pages of a row group's columns share.
pub(super) struct Allowance {
    limit: u64,
    used: Cell<u64>,
}

impl Allowance {
    pub fn new(limit: u64) -> Self {
        Self {
            limit,
            used: Cell::new(0),
        }
    }

    fn take(&self, bytes: u64) -> Result<()> {
        self.used.set(self.used.get() + bytes);
        if self.used.get() > self.limit {
            return Err(Fault::Memory("its pages are", bytes));
        }
        Ok(())
    }

    fn give_back(&self, bytes: u64) {
        self.used.set(self.used.get() - bytes);
    }
}

/// The pages of one column chunk.
pub(super) struct Pages<'a> {
    /// The size of a decoded value.
    value_bytes: u64,
    window: Window,
    reader: SerializedPageReader<Window>,
    allowance: &'a Allowance,
    /// What the last page of data took of the allowance.
    page_bytes: u64,
}

impl<'a> Pages<'a> {
    pub fn new(
        column: ColumnDescPtr,
        chunk: &Chunk,
        window: Window,
        allowance: &'a Allowance,
    ) -> Result<Self> {
        let metadata = ColumnChunkMetaData::builder(column.clone())
            .set_compression_codec(chunk.codec)
            .set_data_page_offset(chunk.range.start as i64)
            .set_total_compressed_size((chunk.range.end - chunk.range.start) as i64)
            .build()?;
        Ok(Self {
            reader: SerializedPageReader::new(Arc::new(window.clone()), &metadata, 0, None)?,
            value_bytes: number_bytes(column.physical_type()).unwrap_or(32) as u64,
            window,
            allowance,
            page_bytes: 0,
        })
    }

    /// The next page. The library keeps the one before until it has this one.
    pub fn next(&mut self) -> Result<Option<Page>> {
        let Some([plain_bytes, stored_bytes]) = self.next_sizes()? else {
            return Ok(None);
        };
        self.allowance.take(plain_bytes + stored_bytes)?;
        let page = guarded(|| self.reader.get_next_page())?;
        self.allowance.give_back(stored_bytes);
        match &page {
            Some(Page::DictionaryPage { num_values, .. }) => self
                .allowance
                .take(self.value_bytes * u64::from(*num_values))?,
            _ => self
                .allowance
                .give_back(std::mem::replace(&mut self.page_bytes, plain_bytes)),
        }
        Ok(page)
    }

    /// The next page's size when decompressed, and as stored. The library would allocate both
    /// without asking. They are the second and third fields of the header, in Thrift's compact form.
    fn next_sizes(&self) -> Result<Option<[u64; 2]>> {
        const NEXT_FIELD_IS_I32: u8 = 0x15;
        const THREE_FIELDS_BYTES: usize = 18;
        let header = self.window.peek(THREE_FIELDS_BYTES)?;
        let mut rest = &header[..];
        let mut field = || {
            rest = rest.strip_prefix(&[NEXT_FIELD_IS_I32])?;
            take_varint(&mut rest)
                .filter(|zigzag| zigzag % 2 == 0)
                .map(|zigzag| zigzag / 2)
        };
        match [field(), field(), field()] {
            [Some(_), Some(plain), Some(stored)] => Ok(Some([plain, stored])),
            _ if header.is_empty() => Ok(None),
            _ => Err(Fault::damaged("a page has no header")),
        }
    }
}
