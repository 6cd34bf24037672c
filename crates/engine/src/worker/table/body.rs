//! The bytes of the input in order, as a decoder takes them.

use std::io::{self, BufRead, Read};
use std::ops::Range;

use bytes::{Buf, Bytes, BytesMut};
use skysort_core::input::Evidence;
use skysort_core::task::Stop;
use skysort_tables::File;

use crate::worker::outbox::Outbox;
use crate::worker::pieces::{Arrival, Chunks};

/// How much of a range is held at a time when it is read again.
const REREAD_BYTES: u64 = 2 << 20;

/// The pieces of each split, end to end, as they are downloaded.
pub(super) struct Download {
    chunks: Chunks,
    pub outbox: Outbox,
    buffer: Option<BytesMut>,
    /// What is left to read in `buffer`.
    unread: Range<usize>,
    /// Of what has been read, if anyone wants it.
    pub crc: Option<crc32fast::Hasher>,
}

impl Download {
    pub fn new(chunks: Chunks, outbox: Outbox) -> Self {
        Self {
            chunks,
            outbox,
            buffer: None,
            unread: 0..0,
            crc: None,
        }
    }

    /// The evidence of the split whose bytes have all been read.
    pub fn end_split(&mut self) -> Result<Evidence, Stop> {
        match self.next() {
            Ok(Some(evidence)) => Ok(evidence),
            Ok(None) => Err(Stop::Retry("a split was not read to its end".to_owned())),
            Err(stop) => Err(stop),
        }
    }

    /// Moves on to the next chunk if this one has been read. At the end of a split, it gives that
    /// split's evidence.
    fn next(&mut self) -> Result<Option<Evidence>, Stop> {
        if !self.unread.is_empty() {
            return Ok(None);
        }
        if let Some(buffer) = self.buffer.take() {
            self.chunks.give_back(buffer);
        }
        match self.chunks.wait()? {
            Arrival::Chunk { buffer, bytes, .. } => {
                self.outbox.advance(bytes as u64);
                self.buffer = Some(buffer);
                self.unread = 0..bytes;
                Ok(None)
            }
            Arrival::End(evidence) => Ok(Some(evidence)),
        }
    }
}

impl BufRead for Download {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        self.next().map_err(io::Error::other)?;
        let buffer = self.buffer.as_ref();
        Ok(buffer.map_or(&[], |buffer| &buffer[self.unread.clone()]))
    }

    fn consume(&mut self, bytes: usize) {
        if let Some((crc, buffer)) = self.crc.as_mut().zip(self.buffer.as_ref()) {
            crc.update(&buffer[self.unread.start..][..bytes]);
        }
        self.unread.start += bytes;
    }
}

impl Read for Download {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let bytes = self.fill_buf()?.read(out)?;
        self.consume(bytes);
        Ok(bytes)
    }
}

/// A range of a file, through its reads that can be trusted.
pub(super) struct Reread<'a> {
    file: &'a dyn File,
    /// What has not been fetched yet.
    range: Range<u64>,
    fetched: Bytes,
}

impl<'a> Reread<'a> {
    pub fn new(file: &'a dyn File, range: Range<u64>) -> Self {
        Self {
            file,
            range,
            fetched: Bytes::new(),
        }
    }
}

impl Read for Reread<'_> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        if self.fetched.is_empty() {
            let end = self.range.end.min(self.range.start + REREAD_BYTES);
            self.fetched = self.file.read(self.range.start..end)?;
            self.range.start = end;
        }
        (&mut self.fetched).reader().read(out)
    }
}
