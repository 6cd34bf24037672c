//! Sending the pieces of an upload.
//!
//! Bytes in memory are one piece. The store copies each [`Extent`] into one or a few, and that counts only if
//! it gives the extent's CRC-32. Otherwise they are all *relayed*: read, checked and sent again.

use std::iter::repeat;
use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use bytes::Bytes;
use futures::future::try_join;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use skysort_core::input::CrcKind;
use skysort_core::pieces::{LEAST_PIECE_BYTES, MOST_PIECES};
use skysort_core::tuning::copy_pieces;

use super::{ABANDONED, Pending};
use crate::copier::divide;
use crate::policy::Op;
use crate::{
    Chunk, Condition, Copied, Extent, Fault, PartCopy, Payload, Rereads, Result, SentPiece, Slot,
    StoreError, Written,
};

/// How many pieces of one upload the store copies side by side.
const COPIES_AT_ONCE: usize = 24;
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
    /// Sends all of `payload`, and gives its pieces unless the upload has been aborted. An extent that is lost or
    /// damaged is [`StoreError::Damaged`].
    pub async fn send(&self, payload: &Payload) -> Result<Option<Vec<SentPiece>>> {
        if payload.extents.is_empty() {
            return Ok(self.send_piece(0, 0, payload).await?.map(|it| vec![it]));
        }
        let is_followed = !payload.chunks.is_empty();
        // A writer that may relay has nothing else to do, and waits for the copies.
        let ranges = match payload.is_only_copied {
            true => 1,
            false => (COPIES_AT_ONCE / payload.extents.len()).max(1) as u32,
        };
        let copied = self
            .copy_all(0, &payload.extents, ranges, is_followed)
            .await?;
        self.send_rest((Vec::new(), 0), payload, copied).await
    }

    /// Sends `rest`, after the pieces that have been `sent` and end at `offset`. Its extents are relayed unless they
    /// have been [`copied`](Self::copy_all). Gives all the upload's pieces, unless it has been aborted.
    pub async fn send_rest(
        &self,
        (mut sent, offset): (Vec<SentPiece>, u64),
        rest: &Payload,
        copied: Option<Vec<SentPiece>>,
    ) -> Result<Option<Vec<SentPiece>>> {
        let Some(copied) = copied else {
            if rest.is_only_copied {
                let cause = "the store has not copied its pieces".to_owned();
                return Err(StoreError::Refused(self.store.url(self.name), cause));
            }
            let relayed = self.relay_all((sent.len(), offset), rest);
            let relayed = self.unless_abandoned(relayed.boxed()).await?;
            return Ok(relayed.map(|it| [sent, it].concat()));
        };
        sent.extend(copied);
        let last = piece_of(rest.chunks.clone());
        if last.bytes() > 0 {
            let offset = offset + rest.bytes() - last.bytes();
            let Some(piece) = self.send_piece(sent.len(), offset, &last).await? else {
                return Ok(None);
            };
            sent.push(piece);
        }
        Ok(Some(sent))
    }

    /// Sends the piece that follows so many `earlier` ones, which end at `offset`. Gives nothing if the upload
    /// has been aborted.
    pub async fn send_piece(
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
        let piece = Payload {
            abandon: self.abandon.clone(),
            durable: self.durable,
            ..piece.clone()
        };
        let (crc32, bytes) = (piece.crc32, piece.bytes());
        match self.store.write(self.name, &piece, &condition).await {
            Ok(Written::Stored { etag }) => Ok(Some(SentPiece { etag, crc32, bytes })),
            Ok(_) | Err(StoreError::Missing(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    async fn unless_abandoned<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let abandoned = || StoreError::Refused(self.store.url(self.name), ABANDONED.to_owned());
        (self.abandon.run_until_cancelled(work).await).ok_or_else(abandoned)?
    }

    /// Has the store copy `extents` into the pieces that follow so many `earlier` ones, and perhaps are `followed`
    /// by one more. It copies each in up to so many `ranges`. Gives nothing unless all have come out right.
    pub async fn copy_all(
        &self,
        earlier: usize,
        extents: &[Extent],
        ranges: u32,
        followed: bool,
    ) -> Result<Option<Vec<SentPiece>>> {
        // Only the last piece may be small, and S3 copies no range of a small object.
        let is_copyable = |(at, extent): (usize, &Extent)| {
            let is_last = at + 1 == extents.len() && !followed;
            extent.bytes() >= LEAST_PIECE_BYTES || is_last && extent.range.end >= LEAST_PIECE_BYTES
        };
        let cannot_copy = self.store.is_local() || self.store.uploads().cannot_copy.load(Relaxed);
        if cannot_copy && !extents.is_empty()
            || earlier + extents.len() >= MOST_PIECES as usize
            || !extents.iter().enumerate().all(is_copyable)
        {
            return Ok(None);
        }
        let ranges_of = |it: &Extent| divide(it.range.clone(), ranges.min(copy_pieces(it.bytes())));
        let all = extents.iter().flat_map(|it| repeat(it).zip(ranges_of(it)));
        let copies = (all.zip(earlier as u16 + 1..))
            .map(|((it, range), number)| self.copy(it, range, number));
        // Each is seen to its end, since a copy that landed later would replace a relayed piece.
        let copied = stream::iter(Vec::from_iter(copies))
            .buffered(COPIES_AT_ONCE)
            .try_collect();
        let copied: Vec<_> = self.unless_abandoned(copied.boxed()).await?;
        let is_right = |copied: &Vec<SentPiece>| {
            let mut crcs = copied.iter().map(|it| u64::from(it.crc32));
            extents.iter().all(|extent| {
                let sizes = ranges_of(extent).map(|it| it.end - it.start);
                let crcs = sizes.zip(&mut crcs).map(|(bytes, crc)| (crc, bytes));
                CrcKind::Crc32.join(crcs) == u64::from(extent.crc32)
            })
        };
        Ok(copied.into_iter().collect::<Option<_>>().filter(is_right))
    }

    async fn copy(
        &self,
        extent: &Extent,
        range: Range<u64>,
        number: u16,
    ) -> Result<Option<SentPiece>> {
        let (store, failures) = (self.store, AtomicU32::new(0));
        let home = store.used_homes(&extent.name).last();
        let Some(source) = home.and_then(|it| it.url().parse().ok()) else {
            return Ok(None);
        };
        let part = PartCopy {
            number,
            source: &source,
            etag: &extent.etag,
            piece: Some((range.start, range.end - 1)),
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
        let bytes = extent.range.end - extent.range.start;
        let copied = store
            .policy()
            .run(Op::Copy { bytes }, || store.url(self.name), copy);
        let Copied { etag, crc } = copied.await?;
        let crc32 = crc
            .filter(|it| it.kind == CrcKind::Crc32)
            .map(|it| it.value as u32);
        Ok(etag
            .zip(crc32)
            .map(|(etag, crc32)| SentPiece { etag, crc32, bytes }))
    }

    /// Relays `payload`, from the `start` that so many pieces and bytes precede. An extent that fails its
    /// checksum may have been misread, and some of it has been sent by then, so all starts again.
    async fn relay_all(
        &self,
        start: (usize, u64),
        payload: &Payload,
    ) -> Result<Option<Vec<SentPiece>>> {
        let _turn = match payload.bytes() {
            ..=SMALL_BYTES => None,
            _ => Some(self.store.uploads().relay.lock().await),
        };
        let mut rereads = Rereads::none();
        loop {
            let mut cursor = Cursor::default();
            match self.relay(start, payload, &mut cursor).await {
                Err(StoreError::Damaged(_, cause))
                    if cause == MISREAD
                        && rereads.may_mend_soon((cursor.extent, cursor.crc.finalize())) => {}
                relayed => return relayed,
            }
        }
    }

    /// Sends each piece while it reads the next.
    async fn relay(
        &self,
        (earlier, mut offset): (usize, u64),
        payload: &Payload,
        cursor: &mut Cursor,
    ) -> Result<Option<Vec<SentPiece>>> {
        let largest = payload.extents.iter().map(Extent::bytes).max();
        // Whoever made the extents had the memory for two of them.
        let piece_bytes = (largest
            .unwrap_or(0)
            .clamp(LEAST_PIECE_BYTES, MOST_RELAYED_BYTES))
        .max(
            payload
                .bytes()
                .div_ceil(u64::from(MOST_PIECES) - earlier as u64),
        );
        let mut sent = Vec::new();
        let mut next = self.read_piece(payload, cursor, piece_bytes).await?;
        while let Some(piece) = next {
            let send = self.send_piece(earlier + sent.len(), offset, &piece);
            let (stored, read) =
                try_join(send, self.read_piece(payload, cursor, piece_bytes)).await?;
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
    async fn read_piece(
        &self,
        payload: &Payload,
        cursor: &mut Cursor,
        mut room: u64,
    ) -> Result<Option<Payload>> {
        let (extents, mut chunks) = (&payload.extents, Vec::new());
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
            chunks.push(Bytes::from(chunk).into());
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
            chunks.extend(payload.chunks.iter().cloned());
        }
        Ok(Some(piece_of(chunks)))
    }
}

fn piece_of(chunks: Vec<Chunk>) -> Payload {
    let mut crc = crc32fast::Hasher::new();
    chunks
        .iter()
        .for_each(|chunk| crc.update(&chunk.contents()));
    Payload::of(chunks, crc.finalize())
}

const MISREAD: &str = "it fails its checksum";
