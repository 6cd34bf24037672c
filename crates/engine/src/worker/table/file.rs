//! Reading an input file out of order, from a computing thread.

use std::io;
use std::ops::Range;
use std::sync::{Mutex, PoisonError};

use bytes::Bytes;
use skysort_core::input::{Piece, Proof};
use skysort_core::task::Stop;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use crate::store::StoreError;
use crate::worker::pieces::Origin;
use crate::worker::{input_stop, store_stop};

/// The most that is kept of each end of a file. A worker has about four files open.
const KEPT_BYTES: u64 = 1 << 20;

/// The file that a piece is of. It keeps what has been read of its start and its end, since every
/// boundary and every stretch needs the header or the footer.
pub(super) struct StoredFile {
    origin: Origin,
    piece: Piece,
    url: String,
    table_path: String,
    runtime: Handle,
    halted: CancellationToken,
    head: Mutex<Bytes>,
    tail: Mutex<Bytes>,
}

impl StoredFile {
    /// It must be made on the I/O thread, which then serves its reads. They fail once the work is
    /// `halted`, since a computing thread would otherwise read on into the next invocation.
    pub fn new(origin: &Origin, piece: &Piece, halted: &CancellationToken) -> Self {
        Self {
            origin: origin.clone(),
            piece: piece.clone(),
            url: origin.url(&piece.path),
            table_path: piece.table_path().into_owned(),
            runtime: Handle::current(),
            halted: halted.clone(),
            head: Mutex::default(),
            tail: Mutex::default(),
        }
    }

    fn fetch(&self, range: Range<u64>, twice: bool) -> io::Result<Bytes> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let (origin, piece) = (self.origin.clone(), self.piece.clone());
        let read = async move {
            match twice {
                true => origin.read_twice(&piece, range).await,
                false => origin.read(&piece, range).await,
            }
        };
        let read = self
            .runtime
            .spawn(self.halted.clone().run_until_cancelled_owned(read));
        let read = futures::executor::block_on(read)?;
        let read = read.ok_or_else(|| io::Error::other(Stop::Yield))?;
        read.map(Bytes::from).map_err(read_error)
    }
}

/// What a decoder is told of a failed read of a range.
pub(super) fn read_error(error: StoreError) -> io::Error {
    io::Error::other(match error {
        // Reads that differ do not show that the file is damaged.
        StoreError::Damaged(..) => store_stop(error),
        _ => input_stop(error),
    })
}

impl skysort_tables::File for StoredFile {
    fn name(&self) -> &str {
        &self.url
    }

    fn path(&self) -> &str {
        &self.table_path
    }

    fn bytes(&self) -> u64 {
        self.piece.file_bytes
    }

    fn proof(&self) -> Option<Proof> {
        self.piece.proof.as_deref().copied()
    }

    fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        let bytes = (range.end - range.start) as usize;
        let is_head = range.start == 0;
        if !(is_head || range.end == self.bytes()) || bytes as u64 > KEPT_BYTES {
            return self.fetch(range, true);
        }
        // A thread that wants the same end waits here, and then finds it.
        let kept = if is_head { &self.head } else { &self.tail };
        let mut kept = kept.lock().unwrap_or_else(PoisonError::into_inner);
        if kept.len() < bytes {
            *kept = self.fetch(range, true)?;
        }
        let start = if is_head { 0 } else { kept.len() - bytes };
        Ok(kept.slice(start..start + bytes))
    }

    fn read_unchecked(&self, range: Range<u64>) -> io::Result<Bytes> {
        self.fetch(range, false)
    }
}
