//! Downloading a range of a ready run, as blocks whose order has been checked.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use skysort_core::budget::should_open_next;
use skysort_core::records::{Block, Layout, Place};
use skysort_core::task::Stop;
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;
use zstd::stream::raw::{Decoder, Operation};

use super::chunks::{Chunks, Excerpt};
use super::source::{Blocks, Message, Sources};
use super::stream::Stream;
use crate::store::StoreError;
use crate::worker::pool::Pool;
use crate::worker::stop::input_stop;

/// The download of one ready run.
struct Download {
    sources: Arc<Sources>,
    source: u32,
    /// What is left after the excerpt that is being read.
    excerpts: VecDeque<Excerpt>,
    pool: Pool,
    block_bytes: u64,
    is_checked: bool,
    sender: mpsc::Sender<Message>,
    /// The opening of the first of the `excerpts`.
    next: Option<(
        AbortOnDropHandle<Result<Stream, StoreError>>,
        OwnedSemaphorePermit,
    )>,
    /// When the first stream was opened.
    opened: Option<Instant>,
    read_bytes: u64,
    order: Order,
}

/// Checks that the keys of a run never fall.
pub(super) struct Order {
    layout: Layout,
    last_key: Vec<u8>,
}

/// Expands chunks of zstd.
struct Expansion {
    decoder: Decoder<'static>,
    chunk: Vec<u8>,
    /// The part of that which the decoder has yet to take.
    unread: Range<usize>,
}

/// The download of the `excerpts` of `source`, into pages of a pool and of that size. It stays one block ahead of its reader.
pub(super) fn download(
    sources: Arc<Sources>,
    source: u32,
    excerpts: Vec<Excerpt>,
    (pool, block_bytes): (Pool, u64),
    is_checked: bool,
) -> (impl Future<Output = ()>, Blocks) {
    if excerpts.is_empty() {
        sources.count_opened();
    }
    let (sender, receiver) = mpsc::channel(1);
    let mut download = Download {
        order: Order::new(sources.layout),
        sources,
        source,
        excerpts: excerpts.into(),
        pool,
        block_bytes,
        is_checked,
        sender,
        next: None,
        opened: None,
        read_bytes: 0,
    };
    let run = async move {
        let end = (download.send_all().await).map_err(|error| damage_stop(error, is_checked));
        let _ = download.sender.send(end.map(|()| None)).await;
    };
    (run, Blocks(receiver))
}

impl Download {
    async fn send_all(&mut self) -> Result<(), StoreError> {
        while let Some(excerpt) = self
            .excerpts
            .pop_front()
            .filter(|_| !self.sender.is_closed())
        {
            self.send(excerpt).await?;
        }
        Ok(())
    }

    async fn send(&mut self, excerpt: Excerpt) -> Result<(), StoreError> {
        // Text is sent as it is stored, to a thread that decodes it.
        let is_text = !self.sources.layout.is_fixed();
        let mut left_bytes = match is_text {
            true => excerpt.bytes.end - excerpt.bytes.start,
            false => excerpt.record_bytes,
        };
        let is_expanded = excerpt.file.pin.zstd_bytes.is_some() && !is_text;
        let mut expansion = is_expanded.then(|| Expansion {
            decoder: Decoder::new().expect("zstd has the memory for a decoder"),
            chunk: vec![0; self.block_bytes as usize],
            unread: 0..0,
        });
        let (mut chunks, sender) = (self.open(excerpt).await?, self.sender.clone());
        while left_bytes > 0 {
            let Ok(slot) = chunks.stream.keep_open_until(sender.reserve()).await? else {
                return Ok(());
            };
            let (mut records, start) = (self.pool.page().await, chunks.stream.position());
            let room = &mut records.room()[..left_bytes.min(self.block_bytes) as usize];
            let bytes = match &mut expansion {
                Some(expansion) => expansion.fill(room, &mut chunks).await.map(|()| room.len()),
                None => chunks.read(room).await,
            }?;
            records.advance(bytes);
            left_bytes -= bytes as u64;
            if !is_text {
                (self.order.count(records.as_ref()))
                    .map_err(|it| chunks.excerpt.file.damaged(it))?;
            }
            let place = Place::default();
            slot.send(Ok(Some(Block { place, records })));
            self.read_ahead(&mut chunks.stream, start);
        }
        Ok(())
    }

    async fn open(&mut self, excerpt: Excerpt) -> Result<Chunks, StoreError> {
        let spare = self.sources.spare.clone();
        let stream = match self.next.take() {
            Some((opening, _permit)) => opening.await.expect("an opening does not panic")?,
            None => excerpt.open(excerpt.bytes.start, spare.clone()).await?,
        };
        if self.opened.is_none() {
            self.opened = Some(Instant::now());
            self.sources.count_opened();
        }
        Ok(Chunks::new(
            excerpt,
            stream,
            spare,
            self.block_bytes,
            self.is_checked,
        ))
    }

    /// Starts any stripes that `stream` should have, and opens the next file if this one is about to end. The
    /// last block was read from `start` on.
    fn read_ahead(&mut self, stream: &mut Stream, start: u64) {
        let stored_bytes = stream.position() - start;
        self.read_bytes += stored_bytes;
        if let Some(stripe_bytes) = self.sources.on_block(self.source, stored_bytes) {
            stream.stripe(stripe_bytes);
        }
        let age = self.opened.map(|it| it.elapsed()).unwrap_or_default();
        if let Some(next) = (self.excerpts.front()).filter(|_| self.next.is_none())
            && should_open_next(stream.remaining(), self.read_bytes, age)
            && let Ok(permit) = self.sources.ahead.clone().try_acquire_owned()
        {
            let opening = tokio::spawn(next.open(next.bytes.start, self.sources.spare.clone()));
            self.next = Some((AbortOnDropHandle::new(opening), permit));
        }
    }
}

/// What to do about a failure to read an old file, whose bytes have been proved if it `is_checked`.
pub(super) fn damage_stop(error: StoreError, is_checked: bool) -> Stop {
    match error {
        // The bytes may have changed on their way. The next try will tell.
        StoreError::Damaged(..) if !is_checked => Stop::Retry(error.to_string()),
        error => input_stop(error),
    }
}

impl Order {
    pub fn new(layout: Layout) -> Self {
        let last_key = Vec::new();
        Self { layout, last_key }
    }

    /// How many the run's next `records` are, unless they are out of order.
    pub fn count(&mut self, records: &[u8]) -> Result<u64, &'static str> {
        let (mut before, mut are_in_order, mut count) = (&self.last_key[..], true, 0);
        for key in self.layout.records(records).map(|it| self.layout.key(it)) {
            are_in_order &= before <= key;
            (before, count) = (key, count + 1);
        }
        self.last_key = before.to_vec();
        are_in_order
            .then_some(count)
            .ok_or("its records are out of order")
    }
}

impl Expansion {
    /// Fills `out` with the next records of `chunks`.
    async fn fill(&mut self, mut out: &mut [u8], chunks: &mut Chunks) -> Result<(), StoreError> {
        while !out.is_empty() {
            let status = (self.decoder).run_on_buffers(&self.chunk[self.unread.clone()], out);
            let status = status.map_err(|error| {
                chunks
                    .excerpt
                    .file
                    .damaged(&format!("it is not zstd: {error}"))
            })?;
            self.unread.start += status.bytes_read;
            out = &mut out[status.bytes_written..];
            if status.bytes_written == 0 && self.unread.is_empty() {
                self.unread = 0..chunks.read(&mut self.chunk).await?;
                if self.unread.is_empty() {
                    return Err(chunks
                        .excerpt
                        .file
                        .damaged("it has fewer records than its manifest lists"));
                }
            }
        }
        Ok(())
    }
}
