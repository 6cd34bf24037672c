//! Reading a blob from whichever of its holders can serve it.

use std::{ops::Range, sync::Arc, time::Duration, vec};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use s3s::{Body, S3ErrorCode};

use super::{Blobs, Chunks};
use crate::{
    entry::BlobId,
    fleet::Fleet,
    messages::{Errand, Reader},
    refusal::{Refusal, Result},
};

/// A paused shard keeps its connections open and never answers.
const OPEN_TIMEOUT: Duration = Duration::from_secs(20);

pub struct Reading {
    pub fleet: Arc<Fleet>,
    pub blobs: Arc<Blobs>,
    pub blob: BlobId,
    /// What is yet to be read.
    pub range: Range<u64>,
    /// The stores that are yet to be tried.
    pub holders: vec::IntoIter<usize>,
    pub reader: Reader,
}

impl Reading {
    /// Where one holder breaks off, the next goes on.
    pub async fn start(mut self) -> Result<Chunks> {
        let chunks = self.open(Refusal::no_such_key()).await?;
        if self.holders.len() == 0 {
            return Ok(chunks);
        }
        let step = async |(mut reading, mut chunks): (Self, Chunks)| {
            let chunk = reading.next(&mut chunks).await?;
            Ok(chunk.map(|chunk| (chunk, (reading, chunks))))
        };
        Ok(stream::try_unfold((self, chunks), step).boxed())
    }

    async fn next(&mut self, chunks: &mut Chunks) -> Result<Option<Bytes>> {
        loop {
            match chunks.try_next().await {
                Ok(chunk) => {
                    self.range.start += chunk.as_ref().map_or(0, Bytes::len) as u64;
                    return Ok(chunk);
                }
                Err(refusal) => *chunks = self.open(refusal).await?,
            }
        }
    }

    /// The rest, from the next holder that has it. `failure` is the answer if none knows better.
    async fn open(&mut self, mut failure: Refusal) -> Result<Chunks> {
        while let Some(store) = self.holders.next() {
            match self.open_at(store).await {
                Ok(chunks) => return Ok(chunks),
                Err(refusal) if refusal.is(S3ErrorCode::NoSuchKey) => {}
                Err(refusal) => failure = refusal,
            }
        }
        Err(failure)
    }

    async fn open_at(&self, store: usize) -> Result<Chunks> {
        let member = self.fleet.stores()[store];
        if member == self.fleet.me() {
            return self
                .blobs
                .read(self.blob, self.range.clone(), self.reader)
                .await;
        }
        let errand = Errand::Read(self.blob, self.range.clone(), self.reader);
        let opening = self.fleet.open(member, &errand, Body::empty());
        let body = tokio::time::timeout(OPEN_TIMEOUT, opening).await;
        let body = body.map_err(Refusal::unavailable)??;
        Ok(body.map_err(Refusal::unavailable).boxed())
    }
}
