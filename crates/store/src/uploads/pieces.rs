//! Sending the pieces of an upload.
//!
//! Bytes in memory are one piece. The store copies each [`Extent`] into a piece, and that counts only if
//! it gives the extent's CRC-32. Otherwise they are all *relayed*: read, checked and sent again.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use bytes::Bytes;
use futures::future::try_join;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use skysort_core::input::CrcKind;
use skysort_core::pieces::{LEAST_PIECE_BYTES, MOST_PIECES};

use super::{ABANDONED, Pending};
use crate::policy::Op;
use crate::{
    Condition, Copied, Extent, Fault, PartCopy, Payload, Rereads, Result, SentPiece, Slot,
    StoreError, Written,
};

/// How many pieces of one upload the store copies side by side.
const COPIES_AT_ONCE: usize = 16;
/// A copy that fails so often may be from a dead home, and only a read finds another.
const COPY_TRIES: u32 = 3;
/// A larger piece would be relayed no faster. Two are held at once.
const MOST_RELAYED_BYTES: u64 = 32 << 20;
/// Objects up to this size are relayed side by side.
const SMALL_BYTES: u64 = 256 << 10;

/// How far the extents of a payload have been read.
#[derive(Default)]
struct Cursor {
    extent: usize,
    /// Into that extent.
    offset: u64,
    crc: crc32fast::Hasher,
}

impl Pending<'_> {
    /// Sends the payload, and gives its pieces unless the upload has been aborted. An extent that is lost or
    /// damaged is [`StoreError::Damaged`].
    pub async fn send(&self) -> Result<Option<Vec<SentPiece>>> {
        if self.payload.extents.is_empty() {
            return Ok(self
                .send_piece(0, 0, self.payload)
                .await?
                .map(|it| vec![it]));
        }
        let send = async {
            match self.copy_all().await? {
                Some(copied) => self.send_after(copied).await,
                None if self.payload.is_only_copied => Err(StoreError::Refused(
                    self.store.url(self.name),
                    "the store has not copied its pieces".to_owned(),
                )),
                None => self.relay_all().await,
            }
        };
        let abandoned = || StoreError::Refused(self.store.url(self.name), ABANDONED.to_owned());
        let sent = self.payload.abandon.run_until_cancelled(send.boxed());
        sent.await.ok_or_else(abandoned)?
    }

    /// Sends the piece that follows so many `earlier` ones, which end at `offset`.
    async fn send_piece(
        &self,
        earlier: usize,
        offset: u64,
        piece: &Payload,
    ) -> Result<Option<SentPiece>> {
        let condition = Condition::InUpload(Slot {
            upload: self.id.clone(),
            number: earlier as u16 + 1,
            offset,
        });
        let crc32 = piece.crc32;
        match self.store.write(self.name, piece, &condition).await {
            Ok(Written::Stored { etag }) => Ok(Some(SentPiece { etag, crc32 })),
            Ok(_) | Err(StoreError::Missing(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    fn piece_of(&self, chunks: Vec<Bytes>) -> Payload {
        let mut crc = crc32fast::Hasher::new();
        chunks.iter().for_each(|chunk| crc.update(chunk));
        Payload {
            abandon: self.payload.abandon.clone(),
            durable: self.payload.durable,
            ..Payload::new(chunks, crc.finalize())
        }
    }

    /// Sends what follows the extents, which have been `copied`.
    async fn send_after(&self, mut copied: Vec<SentPiece>) -> Result<Option<Vec<SentPiece>>> {
        let last = self.piece_of(self.payload.chunks.clone());
        if last.bytes() > 0 {
            let offset = self.payload.bytes() - last.bytes();
            let Some(sent) = self.send_piece(copied.len(), offset, &last).await? else {
                return Ok(None);
            };
            copied.push(sent);
        }
        Ok(Some(copied))
    }

    /// Has the store copy every extent. Gives nothing unless all have come out right.
    async fn copy_all(&self) -> Result<Option<Vec<SentPiece>>> {
        let extents = &self.payload.extents;
        // Only the last piece may be small, and S3 copies no range of a small object.
        let is_copyable = |(at, extent): (usize, &Extent)| {
            let is_last = at + 1 == extents.len() && self.payload.chunks.is_empty();
            extent.bytes() >= LEAST_PIECE_BYTES || is_last && extent.range.end >= LEAST_PIECE_BYTES
        };
        let cannot_copy = self.store.is_local() || self.store.uploads().cannot_copy.load(Relaxed);
        if cannot_copy
            || extents.len() >= MOST_PIECES as usize
            || !extents.iter().enumerate().all(is_copyable)
        {
            return Ok(None);
        }
        let copies = Vec::from_iter(
            extents
                .iter()
                .zip(1..)
                .map(|(it, number)| self.copy(it, number)),
        );
        // Each is seen to its end, since a copy that landed later would replace a relayed piece.
        let copied: Vec<_> = stream::iter(copies)
            .buffered(COPIES_AT_ONCE)
            .try_collect()
            .await?;
        Ok(copied.into_iter().collect())
    }

    async fn copy(&self, extent: &Extent, number: u16) -> Result<Option<SentPiece>> {
        let (store, failures) = (self.store, AtomicU32::new(0));
        let home = store.used_homes(&extent.name).last();
        let Some(source) = home.and_then(|it| it.url().parse().ok()) else {
            return Ok(None);
        };
        let part = PartCopy {
            number,
            source: &source,
            etag: &extent.etag,
            piece: Some((extent.range.start, extent.range.end - 1)),
        };
        let cannot_copy = &store.uploads().cannot_copy;
        let settle = |answer| match answer {
            Ok(Copied { crc: None, .. }) | Err(Fault::Denied(_) | Fault::Refused(_)) => {
                cannot_copy.store(true, Relaxed);
                Ok(Copied::default())
            }
            Err(Fault::Transient(_) | Fault::Unanswered(_))
                if failures.fetch_add(1, Relaxed) + 1 < COPY_TRIES =>
            {
                answer
            }
            Ok(_) | Err(Fault::Throttled | Fault::Unaffordable) => answer,
            Err(_) => Ok(Copied::default()),
        };
        let copy = || {
            (store
                .backend()
                .copy_part(self.name, &self.id, part)
                .map(&settle))
            .boxed()
        };
        let Copied { etag, crc } =
            (store.policy().run(Op::Put, || store.url(self.name), copy)).await?;
        let crc32 = extent.crc32;
        let is_right = crc.is_some_and(|it| (it.kind, it.value) == (CrcKind::Crc32, crc32.into()));
        Ok(etag
            .filter(|_| is_right)
            .map(|etag| SentPiece { etag, crc32 }))
    }

    /// Relays the extents. One that fails its checksum may have been misread, and some of it has been sent by
    /// then, so all starts again.
    async fn relay_all(&self) -> Result<Option<Vec<SentPiece>>> {
        let _turn = match self.payload.bytes() {
            ..=SMALL_BYTES => None,
            _ => Some(self.store.uploads().relay.lock().await),
        };
        let mut rereads = Rereads::none();
        loop {
            let mut cursor = Cursor::default();
            match self.relay(&mut cursor).await {
                Err(StoreError::Damaged(_, cause))
                    if cause == MISREAD
                        && rereads.may_mend_soon((cursor.extent, cursor.crc.finalize())) => {}
                relayed => return relayed,
            }
        }
    }

    /// Sends each piece while it reads the next.
    async fn relay(&self, cursor: &mut Cursor) -> Result<Option<Vec<SentPiece>>> {
        let largest = self.payload.extents.iter().map(Extent::bytes).max();
        // Whoever made the extents had the memory for two of them.
        let piece_bytes = (largest
            .unwrap_or(0)
            .clamp(LEAST_PIECE_BYTES, MOST_RELAYED_BYTES))
        .max(self.payload.bytes().div_ceil(MOST_PIECES.into()));
        let (mut sent, mut offset) = (Vec::new(), 0);
        let mut next = self.read_piece(cursor, piece_bytes).await?;
        while let Some(piece) = next {
            let send = self.send_piece(sent.len(), offset, &piece);
            let (stored, read) = try_join(send, self.read_piece(cursor, piece_bytes)).await?;
            let Some(stored) = stored else {
                return Ok(None);
            };
            sent.push(stored);
            offset += piece.bytes();
            next = read;
        }
        Ok(Some(sent))
    }

    /// The next `room` bytes of the extents, unless none are left. The last are followed by the payload's chunks.
    async fn read_piece(&self, cursor: &mut Cursor, mut room: u64) -> Result<Option<Payload>> {
        let (extents, mut chunks) = (&self.payload.extents, Vec::new());
        if cursor.extent == extents.len() {
            return Ok(None);
        }
        while let Some(extent) = extents.get(cursor.extent).filter(|_| room > 0) {
            let start = extent.range.start + cursor.offset;
            let bytes = room.min(extent.range.end - start);
            let damaged = |cause: String| StoreError::Damaged(self.store.url(&extent.name), cause);
            let read = async {
                let mut chunk = vec![0; bytes as usize];
                let mut reader = self
                    .store
                    .open(&extent.name, start..start + bytes, None)
                    .await?;
                reader.read_exact(&mut chunk).await.map(|()| chunk)
            };
            let chunk = read.await.map_err(|error| match error {
                StoreError::Unavailable(_) | StoreError::Refused(..) => error,
                error => damaged(error.to_string()),
            })?;
            cursor.crc.update(&chunk);
            chunks.push(chunk.into());
            (room, cursor.offset) = (room - bytes, cursor.offset + bytes);
            if cursor.offset == extent.bytes() {
                if cursor.crc.clone().finalize() != extent.crc32 {
                    return Err(damaged(MISREAD.to_owned()));
                }
                *cursor = Cursor {
                    extent: cursor.extent + 1,
                    ..Cursor::default()
                };
            }
        }
        if cursor.extent == extents.len() {
            chunks.extend(self.payload.chunks.iter().cloned());
        }
        Ok(Some(self.piece_of(chunks)))
    }
}

const MISREAD: &str = "it fails its checksum";
