//! Where the stored bytes of a row group come from.
//!
//! A row needs a page from every column, and the columns lie one after another. So a row group is
//! held whole if it fits. A larger one is read twice: once in order, as part of the download that
//! the store's checksum covers, and then column by column, against CRCs from the first reading.

use std::io::{self, BufRead, Read};
use std::ops::Range;
use std::sync::{Arc, Mutex};

use bytes::{Buf, Bytes};
use parquet::file::reader::{ChunkReader, Length};

use crate::File;
use crate::parquet::fault::{Fault, Result};

/// How much one CRC covers, and so the least that a second reading takes.
const BLOCK_BYTES: u64 = 16 << 10;

/// A row group's bytes.
pub(super) enum Source {
    Held {
        start: u64,
        bytes: Bytes,
    },
    Reread {
        file: Arc<dyn File>,
        range: Range<u64>,
        crcs: Vec<u32>,
    },
}

/// Takes the next `bytes` of `body`.
pub(super) fn take(body: &mut dyn BufRead, bytes: u64) -> io::Result<Bytes> {
    let mut held = Vec::with_capacity(bytes as usize);
    pass(body, bytes, |piece| held.extend_from_slice(piece))?;
    Ok(held.into())
}

/// Shows `see` the next `bytes` of `body`, piece by piece.
pub(super) fn pass(
    body: &mut dyn BufRead,
    mut bytes: u64,
    mut see: impl FnMut(&[u8]),
) -> io::Result<()> {
    while bytes > 0 {
        let ready = body.fill_buf()?;
        let size = (ready.len() as u64).min(bytes) as usize;
        if size == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        see(&ready[..size]);
        body.consume(size);
        bytes -= size as u64;
    }
    Ok(())
}

impl Source {
    /// Notes the CRCs of `range` of `file`, which is next in `body`.
    pub fn reread(
        file: &Arc<dyn File>,
        range: Range<u64>,
        body: &mut dyn BufRead,
    ) -> io::Result<Self> {
        let crcs = range.clone().step_by(BLOCK_BYTES as usize).map(|start| {
            let mut crc = crc32fast::Hasher::new();
            pass(body, BLOCK_BYTES.min(range.end - start), |piece| {
                crc.update(piece)
            })?;
            Ok(crc.finalize())
        });
        Ok(Self::Reread {
            file: file.clone(),
            crcs: crcs.collect::<io::Result<_>>()?,
            range,
        })
    }

    /// The bytes from the start of `wanted` to its end or further.
    fn read(&self, wanted: Range<u64>) -> Result<Bytes> {
        match self {
            Self::Held { start, bytes } => Ok(bytes.slice((wanted.start - start) as usize..)),
            Self::Reread { file, range, crcs } => {
                let first = (wanted.start - range.start) / BLOCK_BYTES;
                let start = range.start + first * BLOCK_BYTES;
                let end = range
                    .end
                    .min(start + (wanted.end - start).next_multiple_of(BLOCK_BYTES));
                let bytes = file.read_unchecked(start..end)?;
                let found = bytes.chunks(BLOCK_BYTES as usize).map(crc32fast::hash);
                let agree = found.zip(&crcs[first as usize..]).all(|(a, b)| a == *b);
                if !agree || bytes.len() as u64 != end - start {
                    let message = format!("two readings of {} differ", file.name());
                    return Err(io::Error::new(io::ErrorKind::InvalidData, message).into());
                }
                Ok(bytes.slice((wanted.start - start) as usize..))
            }
        }
    }
}

/// Reads one column chunk from front to back.
#[derive(Clone)]
pub(super) struct Window(Arc<Mutex<Ahead>>);

struct Ahead {
    source: Arc<Source>,
    /// What is left of the chunk.
    rest: Range<u64>,
    /// As much of that as has been read.
    bytes: Bytes,
    /// The least that is worth a request.
    request_bytes: u64,
}

impl Window {
    pub fn new(source: Arc<Source>, chunk: Range<u64>, request_bytes: u64) -> Self {
        Self(Arc::new(Mutex::new(Ahead {
            source,
            rest: chunk,
            bytes: Bytes::new(),
            request_bytes,
        })))
    }

    /// The next `size` bytes, or as many as are left.
    pub fn peek(&self, size: usize) -> Result<Bytes> {
        self.0.lock().expect("no reader panics").peek(size)
    }

    fn take(&self, size: usize) -> Result<Bytes> {
        let mut ahead = self.0.lock().expect("no reader panics");
        let bytes = ahead.peek(size)?;
        ahead.bytes.advance(bytes.len());
        ahead.rest.start += bytes.len() as u64;
        if size as u64 > ahead.request_bytes && matches!(*ahead.source, Source::Reread { .. }) {
            // The few bytes after a large page must not keep all of it in memory.
            ahead.bytes = Bytes::copy_from_slice(&ahead.bytes);
        }
        Ok(bytes)
    }
}

impl Ahead {
    fn peek(&mut self, size: usize) -> Result<Bytes> {
        let size = (size as u64).min(self.rest.end - self.rest.start) as usize;
        if self.bytes.len() < size {
            let start = self.rest.start + self.bytes.len() as u64;
            let end = (self.rest.start + size as u64).max(start + self.request_bytes);
            let more = self.source.read(start..end.min(self.rest.end))?;
            self.bytes = match &self.bytes[..] {
                [] => more,
                bytes => [bytes, &more].concat().into(),
            };
        }
        Ok(self.bytes.slice(..size))
    }
}

impl Read for Window {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = Window::take(self, buffer.len()).map_err(io::Error::other::<Fault>)?;
        buffer[..bytes.len()].copy_from_slice(&bytes);
        Ok(bytes.len())
    }
}

impl Length for Window {
    fn len(&self) -> u64 {
        self.0.lock().expect("no reader panics").rest.end
    }
}

/// The library asks for each page's header and then its body, so `start` is where the window is.
impl ChunkReader for Window {
    type T = Self;

    fn get_read(&self, start: u64) -> parquet::errors::Result<Self> {
        let position = self.0.lock().expect("no reader panics").rest.start;
        if start != position {
            return Err(Fault::damaged("it has a kind of page that no writer uses").into());
        }
        Ok(self.clone())
    }

    fn get_bytes(&self, start: u64, size: usize) -> parquet::errors::Result<Bytes> {
        Ok(Window::take(&self.get_read(start)?, size)?)
    }
}
