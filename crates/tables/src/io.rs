//! Where a decoder's bytes come from, and where its rows go.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use skysort_core::input::Proof;
use skysort_core::records::{Pen, Row};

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

    /// What its manifest says of it, if it is a part of an earlier result.
    fn proof(&self) -> Option<Proof> {
        None
    }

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
    /// The rows that are waiting, and then a little room.
    chunk: Vec<u8>,
    filled: usize,
    /// How many have been added.
    pub(crate) count: u64,
    chunk_bytes: usize,
    deliver: &'a mut Deliver<'a>,
}

impl<'a> Rows<'a> {
    /// Gives `deliver` chunks of at most `chunk_bytes`, or of one row that is larger.
    pub fn new(chunk_bytes: usize, deliver: &'a mut Deliver<'a>) -> Self {
        Self {
            chunk: Vec::new(),
            filled: 0,
            count: 0,
            chunk_bytes,
            deliver,
        }
    }

    /// Adds `row`, which must be no larger than [`Row::MAX_BYTES`].
    #[inline]
    pub fn push(&mut self, row: Row<'_>) -> io::Result<()> {
        let mut pen = self.begin(row.key.len(), row.payload.len())?;
        for bytes in [row.key, row.payload] {
            pen.0
                .split_off_mut(..bytes.len())
                .expect("there is room")
                .copy_from_slice(bytes);
        }
        Ok(())
    }

    /// Adds a row whose key and payload have these sizes, and gives the pen that must write both.
    #[inline(always)]
    pub(crate) fn begin(&mut self, key_bytes: usize, payload_bytes: usize) -> io::Result<Pen<'_>> {
        /// Room is cleared just ahead of the rows, so that it is still in the cache.
        const AHEAD_BYTES: usize = 4 << 10;
        let bytes = Row::HEADER_BYTES + key_bytes + payload_bytes;
        if self.filled + bytes > self.chunk_bytes {
            self.flush()?;
        }
        let start = self.filled;
        self.filled += bytes;
        self.count += 1;
        if self.chunk.len() < self.filled + Pen::SLACK_BYTES {
            let most_bytes = self.chunk_bytes.max(self.filled) + AHEAD_BYTES;
            if 2 * self.chunk.capacity() > most_bytes {
                self.chunk.reserve_exact(most_bytes - self.chunk.len());
            }
            self.chunk.resize(self.filled + AHEAD_BYTES, 0);
        }
        let (header, room) = self.chunk[start..]
            .split_first_chunk_mut()
            .expect("there is room");
        *header = Row::header(bytes, key_bytes);
        Ok(Pen(room))
    }

    /// Delivers the rows that are waiting, if there are any.
    pub fn flush(&mut self) -> io::Result<()> {
        self.chunk.truncate(std::mem::take(&mut self.filled));
        if self.chunk.is_empty() {
            return Ok(());
        }
        (self.deliver)(&mut self.chunk)
    }
}
