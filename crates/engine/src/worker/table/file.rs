//! Reading an input file out of order, from a computing thread.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use skysort_core::input::Piece;
use tokio::runtime::Handle;

use crate::store::StoreError;
use crate::worker::pieces::Origin;
use crate::worker::{input_stop, store_stop};

/// The file that a piece is of.
pub(super) struct StoredFile {
    origin: Origin,
    piece: Piece,
    url: String,
    runtime: Handle,
}

impl StoredFile {
    /// It must be made on the I/O thread, which then serves its reads.
    pub fn new(origin: &Origin, piece: &Piece) -> Self {
        Self {
            origin: origin.clone(),
            piece: piece.clone(),
            url: origin.url(&piece.path),
            runtime: Handle::current(),
        }
    }

    fn fetch(&self, range: Range<u64>, twice: bool) -> io::Result<Bytes> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let (origin, piece) = (self.origin.clone(), self.piece.clone());
        let read = self.runtime.spawn(async move {
            match twice {
                true => origin.read_twice(&piece, range).await,
                false => origin.read(&piece, range).await,
            }
        });
        match futures::executor::block_on(read)? {
            Ok(bytes) => Ok(bytes.into()),
            // Reads that differ do not show that the file is damaged.
            Err(error @ StoreError::Damaged(..)) => Err(io::Error::other(store_stop(error))),
            Err(error) => Err(io::Error::other(input_stop(error))),
        }
    }
}

impl skysort_tables::File for StoredFile {
    fn name(&self) -> &str {
        &self.url
    }

    fn path(&self) -> &str {
        &self.piece.path
    }

    fn bytes(&self) -> u64 {
        self.piece.file_bytes
    }

    fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        self.fetch(range, true)
    }

    fn read_unchecked(&self, range: Range<u64>) -> io::Result<Bytes> {
        self.fetch(range, false)
    }
}
