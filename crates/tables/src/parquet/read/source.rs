//! Where the stored bytes of a row group come from.
//!
//! A row needs a page from every column, and the columns lie one after another. So a row group is
//! held whole if it fits. A larger one is read twice: once in order, as part of the download that
//! the store's checksum covers, and then column by column, against CRCs from the first reading.

use std::io::{self, BufRead};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::{self, JoinHandle};

use bytes::Bytes;

use crate::File;

/// How much one CRC covers, and so the least that a second reading takes.
const BLOCK_BYTES: u64 = 16 << 10;

/// How many requests may be under way before their bytes are needed. Each takes a thread and a
/// connection. Without them, every column would wait for the store in turn.
const MAX_REQUESTS_AHEAD: usize = 16;

/// How often some bytes are asked for before the first reading is taken to be the wrong one. A row
/// group takes hundreds of requests, and one misread must not cost them all.
const MAX_READINGS: usize = 8;

/// A row group's bytes.
#[derive(Clone)]
pub(super) enum GroupBytes {
    Held { start: u64, bytes: Bytes },
    Reread(Arc<Reread>),
}

pub(super) struct Reread {
    file: Arc<dyn File>,
    range: Range<u64>,
    crcs: Vec<u32>,
    requests_ahead: AtomicUsize,
}

/// Some bytes of a row group that will be needed.
pub(super) struct Request {
    pub range: Range<u64>,
    source: GroupBytes,
    /// What is reading them already.
    reader: Option<JoinHandle<io::Result<Bytes>>>,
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

impl GroupBytes {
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
        Ok(Self::Reread(Arc::new(Reread {
            file: file.clone(),
            crcs: crcs.collect::<io::Result<_>>()?,
            range,
            requests_ahead: AtomicUsize::new(0),
        })))
    }

    /// The most that a column holds, if its requests are for `request_bytes`. One that has no room
    /// for two blocks does not read ahead.
    pub fn window_bytes(request_bytes: u64) -> u64 {
        match request_bytes {
            ..BLOCK_BYTES => BLOCK_BYTES,
            _ => 2 * request_bytes.next_multiple_of(BLOCK_BYTES),
        }
    }

    /// A request for the start of `wanted`, unless that is empty. If the bytes are not held, it is
    /// for about `request_bytes`.
    pub fn request(&self, wanted: Range<u64>, request_bytes: u64) -> Option<Request> {
        if wanted.is_empty() {
            return None;
        }
        let (mut range, mut reader) = (wanted, None);
        if let Self::Reread(reread) = self {
            let start = reread.blocks(range.clone()).start;
            range.end = (start + request_bytes.next_multiple_of(BLOCK_BYTES)).min(range.end);
            if request_bytes >= BLOCK_BYTES {
                reader = reread.read_ahead(range.clone());
            }
        }
        Some(Request {
            range,
            source: self.clone(),
            reader,
        })
    }
}

impl Request {
    pub fn wait(mut self) -> io::Result<Bytes> {
        match (self.reader.take(), &self.source) {
            (Some(reader), _) => reader.join().expect("no reader panics"),
            (None, GroupBytes::Reread(reread)) => reread.read(self.range.clone()),
            (None, GroupBytes::Held { start, bytes }) => {
                Ok(bytes
                    .slice((self.range.start - start) as usize..(self.range.end - start) as usize))
            }
        }
    }
}

impl Drop for Request {
    /// Detaching a thread that is just ending can crash glibc, so an abandoned reader is joined.
    fn drop(&mut self) {
        drop(self.reader.take().map(JoinHandle::join));
    }
}

impl Reread {
    /// The whole blocks that `wanted` lies in.
    fn blocks(&self, wanted: Range<u64>) -> Range<u64> {
        let Range { start, end } = self.range;
        let first = wanted.start - (wanted.start - start) % BLOCK_BYTES;
        first..end.min(start + (wanted.end - start).next_multiple_of(BLOCK_BYTES))
    }

    fn read(&self, wanted: Range<u64>) -> io::Result<Bytes> {
        let Range { start, end } = self.blocks(wanted.clone());
        let expected = &self.crcs[((start - self.range.start) / BLOCK_BYTES) as usize..];
        for _ in 0..MAX_READINGS {
            let bytes = self.file.read_unchecked(start..end)?;
            let found = bytes.chunks(BLOCK_BYTES as usize).map(crc32fast::hash);
            if bytes.len() as u64 == end - start && found.zip(expected).all(|(a, b)| a == *b) {
                let wanted = (wanted.start - start) as usize..(wanted.end - start) as usize;
                return Ok(bytes.slice(wanted));
            }
        }
        let message = format!("two readings of {} differ", self.file.name());
        Err(io::Error::new(io::ErrorKind::InvalidData, message))
    }

    /// Starts reading `wanted`, unless too many requests are under way.
    fn read_ahead(self: &Arc<Self>, wanted: Range<u64>) -> Option<JoinHandle<io::Result<Bytes>>> {
        if self.requests_ahead.load(Ordering::Relaxed) >= MAX_REQUESTS_AHEAD {
            return None;
        }
        self.requests_ahead.fetch_add(1, Ordering::Relaxed);
        let reread = self.clone();
        Some(thread::spawn(move || {
            let outcome = reread.read(wanted);
            reread.requests_ahead.fetch_sub(1, Ordering::Relaxed);
            outcome
        }))
    }
}
