//! Printing on many threads, and writing what they print in order.

use std::io::{self, Write};
use std::sync::{Arc, Mutex, PoisonError};

use futures::executor::block_on;
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, spawn_blocking};

use super::joined;
use crate::error::Result;

/// More threads would print faster than one can write to a pipe.
const MOST_THREADS: usize = 12;
/// What is written at once.
const BUFFER_BYTES: usize = 512 << 10;
/// A thread waits for its turn once it has filled so many buffers. A usual row group takes fewer.
const BUFFERS_AHEAD: usize = 96;

/// How many things are printed at once.
pub(super) fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, |it| it.get().min(MOST_THREADS))
}

/// Buffers that have been written. New ones would cost a page fault for every 4 KiB.
#[derive(Clone, Default)]
struct Spare(Arc<Mutex<Vec<Vec<u8>>>>);

/// The buffers of one thread, and its outcome once it has sent the last.
type Turn = (mpsc::Receiver<Vec<u8>>, JoinHandle<Result<()>>);

/// Starts the threads.
pub(super) struct Turns {
    queue: mpsc::Sender<Turn>,
    spare: Spare,
}

/// Writes what they print.
pub(super) struct Writer {
    queue: mpsc::Receiver<Turn>,
    spare: Spare,
}

/// Where one thread prints.
struct Outlet {
    buffer: Vec<u8>,
    full: mpsc::Sender<Vec<u8>>,
    spare: Spare,
}

impl Spare {
    fn with<T>(&self, change: impl FnOnce(&mut Vec<Vec<u8>>) -> T) -> T {
        change(&mut self.0.lock().unwrap_or_else(PoisonError::into_inner))
    }
}

impl Turns {
    pub fn new() -> (Self, Writer) {
        let ((queue, waiting), spare) = (mpsc::channel(threads()), Spare::default());
        let writer = Writer {
            queue: waiting,
            spare: spare.clone(),
        };
        (Self { queue, spare }, writer)
    }

    /// Has a thread `print` what follows all that was started before, once one is free.
    pub async fn start(&self, print: impl FnOnce(&mut dyn Write) -> Result<()> + Send + 'static) {
        // The writer has failed, and says why.
        let Ok(place) = self.queue.reserve().await else {
            return;
        };
        let (full, buffers) = mpsc::channel(BUFFERS_AHEAD);
        let mut outlet = Outlet {
            buffer: Vec::new(),
            full,
            spare: self.spare.clone(),
        };
        let outcome = spawn_blocking(move || {
            let printed = print(&mut outlet);
            printed.and(outlet.flush().map_err(Into::into))
        });
        place.send((buffers, outcome));
    }
}

impl Writer {
    /// Writes each turn to `out`, up to the first that fails.
    pub fn write_all(mut self, mut out: impl Write) -> Result<()> {
        while let Some((mut buffers, outcome)) = self.queue.blocking_recv() {
            while let Some(mut buffer) = buffers.blocking_recv() {
                out.write_all(&buffer)?;
                buffer.clear();
                self.spare.with(|all| all.push(buffer));
            }
            out.flush()?;
            joined(block_on(outcome))?;
        }
        Ok(())
    }
}

impl Write for Outlet {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.buffer.len() == BUFFER_BYTES {
            self.flush()?;
        }
        if self.buffer.capacity() == 0 {
            let spare = self.spare.with(Vec::pop);
            self.buffer = spare.unwrap_or_else(|| Vec::with_capacity(BUFFER_BYTES));
        }
        let size = bytes.len().min(BUFFER_BYTES - self.buffer.len());
        self.buffer.extend_from_slice(&bytes[..size]);
        Ok(size)
    }

    fn flush(&mut self) -> io::Result<()> {
        if self.buffer.is_empty() {
            return Ok(());
        }
        let sent = self.full.blocking_send(std::mem::take(&mut self.buffer));
        sent.map_err(|_| io::ErrorKind::BrokenPipe.into())
    }
}
