//! The end of an old file of Parquet, which its decoder needs before any row group.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use skysort_core::input::Proof;
use skysort_tables::{BlockChecksums, File, Sought};

use super::chunks::OldFile;
use crate::store::{Rereads, StoreError};

/// A decoder asks for this much first, and it holds the footer of a usual file.
const TAIL_BYTES: u64 = 64 << 10;

/// An old file of Parquet, whose footer has been held to the CRC in its manifest.
pub(super) struct OldParquet {
    file: OldFile,
    url: String,
    tail: Bytes,
    runtime: tokio::runtime::Handle,
}

impl OldParquet {
    pub async fn open(file: OldFile) -> Result<Self, StoreError> {
        let Some(&Proof::Crc32(crc32)) = file.pin.proof.as_deref() else {
            return Err(file.damaged("its manifest has no checksum of it"));
        };
        let (file_bytes, mut rereads) = (file.stored_bytes(), Rereads::none());
        let mut wanted_bytes = TAIL_BYTES.min(file_bytes);
        loop {
            let tail = file.read(file_bytes - wanted_bytes..file_bytes).await?;
            match BlockChecksums::seek(&tail, file_bytes, Some(crc32)) {
                Ok(Sought::Found(_)) => {
                    return Ok(Self {
                        url: file.url(),
                        file,
                        tail: tail.into(),
                        runtime: tokio::runtime::Handle::current(),
                    });
                }
                Ok(Sought::Within(bytes)) => wanted_bytes = bytes,
                _ if rereads.may_mend(crc32fast::hash(&tail)) => {}
                _ => {
                    let damage =
                        file.damaged("its footer does not match the checksum in its manifest");
                    return Err(rereads.blame(&file.url(), damage));
                }
            }
        }
    }
}

impl File for OldParquet {
    fn name(&self) -> &str {
        &self.url
    }

    fn path(&self) -> &str {
        &self.file.pin.path
    }

    fn bytes(&self) -> u64 {
        self.file.stored_bytes()
    }

    /// Besides the footer, a decoder asks only for the first bytes, to tell Parquet from text.
    fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        let first = self.bytes() - self.tail.len() as u64;
        match range.start.checked_sub(first) {
            Some(start) => Ok(self
                .tail
                .slice(start as usize..(range.end - first) as usize)),
            None if range == (0..5) => Ok(Bytes::from_static(b"PAR1\0")),
            None => Err(io::ErrorKind::Unsupported.into()),
        }
    }

    /// A row group that is too large to hold is read again, against the CRCs of its first reading.
    fn read_unchecked(&self, range: Range<u64>) -> io::Result<Bytes> {
        let file = self.file.clone();
        let read = self.runtime.spawn(async move { file.read(range).await });
        let read = futures::executor::block_on(read)?;
        (read.map(Bytes::from)).map_err(|it| io::Error::other(crate::worker::input_stop(it)))
    }
}
