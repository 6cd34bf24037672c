//! A ranged read that outlives its connections.

use std::ops::Range;

use tokio::time::{Instant, timeout};

use super::backend::{Download, Fault, ReadBody};
use super::retry::Backoff;
use super::{Crc, Store, StoreError};
use crate::error::describe;

/// Reads one range of one object. The store closes streams that sit unread, and cuts others; this reopens them.
pub struct Reader {
    store: Store,
    name: String,
    etag: Option<String>,
    position: u64,
    download: Download,
}

impl Reader {
    pub(super) async fn open(
        store: Store,
        name: String,
        range: Range<u64>,
        etag: Option<String>,
    ) -> Result<Self, StoreError> {
        let download = store.get(&name, range.clone(), etag.as_deref()).await?;
        Ok(Self {
            store,
            name,
            etag,
            position: range.start,
            download,
        })
    }

    /// The offset in the object of the next byte.
    pub fn position(&self) -> u64 {
        self.position
    }

    /// The store's CRC of the object, if all of it was asked for by ETag and none has been read yet.
    pub fn crc(&self) -> Option<Crc> {
        self.download.crc
    }

    /// The store's CRC of the parts' CRCs, on the same terms as [`crc`](Self::crc).
    pub fn composite(&self) -> Option<Crc> {
        self.download.composite
    }

    /// How many bytes of the range the object has left.
    pub fn remaining(&self) -> u64 {
        self.download.end - self.position
    }

    /// Fills `buffer` with the next bytes.
    pub async fn read_exact(&mut self, buffer: &mut [u8]) -> Result<(), StoreError> {
        self.advance(buffer.len() as u64, Some(buffer)).await
    }

    /// Discards the next `bytes`.
    pub async fn skip(&mut self, bytes: u64) -> Result<(), StoreError> {
        self.advance(bytes, None).await
    }

    async fn advance(
        &mut self,
        bytes: u64,
        mut buffer: Option<&mut [u8]>,
    ) -> Result<(), StoreError> {
        let start = self.position;
        let mut backoff = None;
        while self.position < start + bytes {
            let done = self.position - start;
            if self.remaining() < bytes - done {
                return Err(StoreError::Damaged(
                    self.store.url(&self.name),
                    "it is too short".to_owned(),
                ));
            }
            let started = Instant::now();
            let body = &mut self.download.body;
            let next = async {
                match &mut buffer {
                    Some(buffer) => Ok(body.read(&mut buffer[done as usize..]).await? as u64),
                    None => body.skip(bytes - done).await,
                }
            };
            let cause = match timeout(self.store.retrier.stall(), next).await {
                Ok(Ok(read)) if read > 0 => {
                    self.position += read;
                    backoff = None;
                    continue;
                }
                Ok(Ok(_)) => "a download ended early".to_owned(),
                Ok(Err(error)) => describe(&error),
                Err(_) => "a download stalled".to_owned(),
            };
            // A stream that was giving bytes until now is reopened at once.
            match &mut backoff {
                None => backoff = Some(Backoff::default()),
                Some(backoff) => {
                    let url = self.store.url(&self.name);
                    self.store
                        .retrier
                        .back_off(backoff, Fault::Transient(cause), started.elapsed(), url)
                        .await?;
                }
            }
            self.download.body = Box::new(ReadBody(tokio::io::empty()));
            self.download = self
                .store
                .get(
                    &self.name,
                    self.position..self.download.end,
                    self.etag.as_deref(),
                )
                .await?;
        }
        Ok(())
    }

    /// All the bytes that are left.
    pub async fn read_to_end(mut self) -> Result<Vec<u8>, StoreError> {
        let mut bytes = vec![0; self.remaining() as usize];
        self.read_exact(&mut bytes).await.map(|()| bytes)
    }
}
