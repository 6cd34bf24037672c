//! Where a decoder's bytes come from, and where its rows go.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use skysort_core::records::Row;

/// One input file, for the reads that are out of order: a header, a footer, the bytes around a
/// boundary. Each read may be a request to the store.
pub trait File: Send + Sync {
    /// What to call it in a message.
    fn name(&self) -> &str;

    /// The end of its name, from the first folder that may give it a column.
    fn path(&self) -> &str {
        self.name().rsplit('/').next().unwrap_or_default()
    }

    /// Its size.
    fn bytes(&self) -> u64;

    /// The bytes in `range`, which must lie inside the file. They can be trusted, which costs a
    /// second read.
    fn read(&self, range: Range<u64>) -> io::Result<Bytes>;

    /// As [`read`](Self::read), for a caller who checks the bytes.
    fn read_unchecked(&self, range: Range<u64>) -> io::Result<Bytes> {
        self.read(range)
    }
}

/// A file in memory, with its name.
impl File for (String, Bytes) {
    fn name(&self) -> &str {
        &self.0
    }

    fn bytes(&self) -> u64 {
        self.1.len() as u64
    }

    fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        Ok(self.1.slice(range.start as usize..range.end as usize))
    }
}

/// Takes a chunk of stored rows, and leaves an empty buffer in its place.
type Deliver<'a> = dyn FnMut(&mut Vec<u8>) -> io::Result<()> + 'a;

/// Gathers rows into chunks.
pub struct Rows<'a> {
    chunk: Vec<u8>,
    chunk_bytes: usize,
    deliver: &'a mut Deliver<'a>,
}

impl<'a> Rows<'a> {
    /// Gives `deliver` chunks of at most `chunk_bytes`, or of one row that is larger.
    pub fn new(chunk_bytes: usize, deliver: &'a mut Deliver<'a>) -> Self {
        Self {
            chunk: Vec::new(),
            chunk_bytes,
            deliver,
        }
    }

    /// Adds `row`, which must be no larger than [`Row::MAX_BYTES`].
    #[inline]
    pub fn push(&mut self, row: Row<'_>) -> io::Result<()> {
        if self.chunk.len() + row.bytes() > self.chunk_bytes {
            self.flush()?;
        }
        row.write(&mut self.chunk);
        Ok(())
    }

    /// Delivers the rows that are waiting, if there are any.
    pub fn flush(&mut self) -> io::Result<()> {
        if self.chunk.is_empty() {
            return Ok(());
        }
        (self.deliver)(&mut self.chunk)
    }
}
