//! Reading one column chunk from front to back, as the library asks for its pages.

use std::io::{self, Read};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::{Buf, Bytes};
use parquet::file::reader::{ChunkReader, Length};

use super::source::{GroupBytes, Request};
use crate::parquet::fault::Fault;

/// The part of a chunk that is in hand. It holds two requests' worth at most, besides a page.
#[derive(Clone)]
pub(super) struct Window(Arc<Mutex<State>>);

struct State {
    source: GroupBytes,
    request_bytes: u64,
    /// What is left of the chunk.
    rest: Range<u64>,
    /// The start of that, if it had to be joined from several requests.
    joined: Bytes,
    /// What follows, from the last request.
    received: Bytes,
    /// What follows that.
    next: Option<Request>,
}

impl Window {
    pub fn new(source: GroupBytes, chunk: Range<u64>, request_bytes: u64) -> Self {
        Self(Arc::new(Mutex::new(State {
            next: source.request(chunk.clone(), request_bytes),
            source,
            request_bytes,
            rest: chunk,
            joined: Bytes::new(),
            received: Bytes::new(),
        })))
    }

    /// The next `size` bytes, or as many as are left.
    pub fn peek(&self, size: usize) -> io::Result<Bytes> {
        self.state().peek(size)
    }

    /// Where the next byte is in the file.
    pub fn position(&self) -> u64 {
        self.state().rest.start
    }

    /// Takes those bytes.
    pub fn advance(&self, size: usize) -> io::Result<Bytes> {
        let mut state = self.state();
        let bytes = state.peek(size)?;
        state.rest.start += bytes.len() as u64;
        if state.joined.is_empty() {
            state.received.advance(bytes.len());
        } else {
            state.joined = state.joined.slice(bytes.len()..);
        }
        Ok(bytes)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no reader panics")
    }
}

impl State {
    fn peek(&mut self, size: usize) -> io::Result<Bytes> {
        let size = (size as u64).min(self.rest.end - self.rest.start) as usize;
        if self.joined.is_empty() {
            if self.received.is_empty() {
                self.receive()?;
            }
            if size <= self.received.len() {
                return Ok(self.received.slice(..size));
            }
        }
        if self.joined.len() < size {
            let mut joined = Vec::with_capacity(size);
            joined.extend_from_slice(&self.joined);
            while joined.len() < size {
                if self.received.is_empty() {
                    self.receive()?;
                }
                let part = self.received.len().min(size - joined.len());
                joined.extend_from_slice(&self.received.split_to(part));
            }
            self.joined = joined.into();
        }
        Ok(self.joined.slice(..size))
    }

    /// Waits for the next request, if there is one, and starts the one after.
    fn receive(&mut self) -> io::Result<()> {
        self.received = Bytes::new();
        if let Some(request) = self.next.take() {
            let rest = request.range.end..self.rest.end;
            self.received = request.wait()?;
            self.next = self.source.request(rest, self.request_bytes);
        }
        Ok(())
    }
}

impl Read for Window {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = self
            .advance(buffer.len())
            .map_err(|error| io::Error::other(Fault::Io(error)))?;
        buffer[..bytes.len()].copy_from_slice(&bytes);
        Ok(bytes.len())
    }
}

impl Length for Window {
    fn len(&self) -> u64 {
        self.state().rest.end
    }
}

/// The library asks for each page's header and then its body, so `start` is where the window is.
impl ChunkReader for Window {
    type T = Self;

    fn get_read(&self, start: u64) -> parquet::errors::Result<Self> {
        if start != self.state().rest.start {
            return Err(Fault::damaged("it has a kind of page that no writer uses").into());
        }
        Ok(self.clone())
    }

    fn get_bytes(&self, start: u64, size: usize) -> parquet::errors::Result<Bytes> {
        Ok(self.get_read(start)?.advance(size).map_err(Fault::Io)?)
    }
}
