//! Downloading a range of a ready run, as blocks whose order has been checked.
//!
//! A manifest has a checksum only of each whole file, and a span begins and ends inside files. So a first try trusts
//! what it reads, and the commit's proof shows whether all have read right. A [second](super::ready::is_checked) reads
//! each file twice: whole, to prove it, and then block by block against the CRCs of that reading.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use skysort_core::budget::should_open_next;
use skysort_core::input::{InputFile, Prover};
use skysort_core::records::{Block, Layout, Place};
use skysort_core::task::Stop;
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;
use zstd::stream::raw::{Decoder, Operation};

use super::source::{Blocks, Message, Sources};
use super::stream::Stream;
use crate::store::{Location, Reader, Rereads, Store, StoreError, Stores};
use crate::worker::pool::Pool;
use crate::worker::stop::input_stop;

/// A file of a ready run, and the store that has it.
#[derive(Clone)]
pub struct OldFile {
    store: Store,
    name: String,
    /// What the job knows of it.
    pub pin: InputFile,
}

/// Some whole records of an [`OldFile`].
#[derive(Clone)]
pub(super) struct Excerpt {
    pub file: OldFile,
    /// Where they are stored.
    pub bytes: Range<u64>,
    /// Their size. A row counts as [one of the usual size](Layout::record_size).
    pub record_bytes: u64,
}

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

/// The stored bytes of one excerpt, in chunks of a block's size.
struct Chunks<'a> {
    excerpt: &'a Excerpt,
    stream: Stream,
    /// The CRC-32 of each chunk that is left, if the file has been proved.
    crcs: VecDeque<u32>,
}

/// Expands chunks of zstd.
struct Expansion {
    decoder: Decoder<'static>,
    chunk: Vec<u8>,
    /// The part of that which the decoder has yet to take.
    unread: Range<usize>,
}

impl OldFile {
    /// The file that has `pin`, in an input whose paths are relative to `folder`.
    pub fn new(stores: &Stores, folder: &str, pin: &InputFile) -> Result<Self, Stop> {
        let url = format!("{folder}{}", pin.path);
        let (folder, name) = url.split_at(url.rfind('/').map_or(0, |slash| slash + 1));
        let folder: Location = folder.parse().map_err(Stop::Abort)?;
        Ok(Self {
            store: stores.open(&folder),
            name: name.to_owned(),
            pin: pin.clone(),
        })
    }

    /// Its bytes in `range`.
    pub async fn read(&self, range: Range<u64>) -> Result<Vec<u8>, StoreError> {
        self.open(range).await?.read_to_end().await
    }

    /// Starts to read `range` of the version that the job has pinned.
    pub async fn open(&self, range: Range<u64>) -> Result<Reader, StoreError> {
        (self.store.open(&self.name, range, Some(&self.pin.etag))).await
    }

    pub(super) fn url(&self) -> String {
        self.store.url(&self.name)
    }

    pub(super) fn damaged(&self, symptom: &str) -> StoreError {
        StoreError::Damaged(self.url(), symptom.to_owned())
    }
}

impl Excerpt {
    /// Reads the whole file until that is what its manifest lists, and gives the CRC-32 of each of its own chunks.
    async fn prove(&self, chunk_bytes: u64) -> Result<VecDeque<u32>, StoreError> {
        let Self { file, bytes, .. } = self;
        let proof = *(file.pin.proof.as_deref()).expect("a part of a result has a proof");
        let file_bytes = file.pin.zstd_bytes.unwrap_or(file.pin.bytes);
        let (mut rereads, mut buffer) = (Rereads::none(), vec![0; chunk_bytes as usize]);
        loop {
            let mut reader = file.open(0..file_bytes).await?;
            let (mut prover, mut whole) = (Prover::new(proof), crc32fast::Hasher::new());
            let mut crcs = VecDeque::new();
            for range in [0..bytes.start, bytes.clone(), bytes.end..file_bytes] {
                for start in range.clone().step_by(buffer.len()) {
                    let chunk = &mut buffer[..chunk_bytes.min(range.end - start) as usize];
                    reader.read_exact(chunk).await?;
                    prover.update(chunk);
                    whole.update(chunk);
                    crcs.extend(bytes.contains(&start).then(|| crc32fast::hash(chunk)));
                }
            }
            let crc32 = whole.finalize();
            if prover.accepts(crc32.into()) {
                return Ok(crcs);
            } else if !rereads.may_mend(crc32) {
                let damage = file.damaged("it does not match the checksum in its manifest");
                return Err(rereads.blame(&file.url(), damage));
            }
        }
    }

    /// Opens it from `start` on.
    fn open(
        &self,
        start: u64,
        sources: &Sources,
    ) -> impl Future<Output = Result<Stream, StoreError>> + use<> {
        let OldFile { store, name, pin } = self.file.clone();
        Stream::open_version(
            store,
            name,
            Some(pin.etag),
            start..self.bytes.end,
            sources.spare.clone(),
        )
    }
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
            self.send(&excerpt).await?;
        }
        Ok(())
    }

    async fn send(&mut self, excerpt: &Excerpt) -> Result<(), StoreError> {
        let mut chunks = self.open(excerpt).await?;
        // Text is sent as it is stored, to a thread that decodes it.
        let is_text = !self.sources.layout.is_fixed();
        let mut expansion = excerpt
            .file
            .pin
            .zstd_bytes
            .filter(|_| !is_text)
            .map(|_| Expansion {
                decoder: Decoder::new().expect("zstd has the memory for a decoder"),
                chunk: vec![0; self.block_bytes as usize],
                unread: 0..0,
            });
        let sender = self.sender.clone();
        let mut left_bytes = if is_text {
            excerpt.bytes.end - excerpt.bytes.start
        } else {
            excerpt.record_bytes
        };
        while left_bytes > 0 {
            let Ok(slot) = chunks.stream.keep_open_until(sender.reserve()).await? else {
                return Ok(());
            };
            let (mut records, start) = (self.pool.page().await, chunks.stream.position());
            let bytes = left_bytes.min(self.block_bytes) as usize;
            let room = &mut records.room()[..bytes];
            match &mut expansion {
                Some(expansion) => expansion.fill(room, &mut chunks, &self.sources).await?,
                None => drop(chunks.read(room, &self.sources).await?),
            }
            records.advance(bytes);
            left_bytes -= bytes as u64;
            if !is_text {
                (self.order.count(records.as_ref())).map_err(|it| excerpt.file.damaged(it))?;
            }
            let place = Place::default();
            slot.send(Ok(Some(Block { place, records })));
            self.read_ahead(&mut chunks.stream, start);
        }
        Ok(())
    }

    async fn open<'a>(&mut self, excerpt: &'a Excerpt) -> Result<Chunks<'a>, StoreError> {
        let crcs = match self.is_checked {
            true => excerpt.prove(self.block_bytes).await?,
            false => VecDeque::new(),
        };
        let stream = match self.next.take() {
            Some((opening, _permit)) => opening.await.expect("an opening does not panic")?,
            None => excerpt.open(excerpt.bytes.start, &self.sources).await?,
        };
        if self.opened.is_none() {
            self.opened = Some(Instant::now());
            self.sources.count_opened();
        }
        Ok(Chunks {
            excerpt,
            stream,
            crcs,
        })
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
        // A stream would be closed as idle while its file is proved.
        if let Some(next) =
            (self.excerpts.front()).filter(|_| self.next.is_none() && !self.is_checked)
            && should_open_next(stream.remaining(), self.read_bytes, age)
            && let Ok(permit) = self.sources.ahead.clone().try_acquire_owned()
        {
            let opening = tokio::spawn(next.open(next.bytes.start, &self.sources));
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

impl Chunks<'_> {
    /// Reads the next chunk into `buffer`, and gives its size.
    async fn read(&mut self, buffer: &mut [u8], sources: &Sources) -> Result<usize, StoreError> {
        let start = self.stream.position();
        let bytes = (self.excerpt.bytes.end - start).min(buffer.len() as u64) as usize;
        let (chunk, proved) = (&mut buffer[..bytes], self.crcs.pop_front());
        let mut rereads = Rereads::none();
        loop {
            self.stream.read_exact(chunk).await?;
            let read = proved.map(|_| crc32fast::hash(chunk));
            if read == proved {
                return Ok(bytes);
            } else if !rereads.may_mend(read) {
                let OldFile { store, name, .. } = &self.excerpt.file;
                let error = format!("{} differs from one read to the next", store.url(name));
                return Err(StoreError::Unavailable(error));
            }
            self.stream = self.excerpt.open(start, sources).await?;
        }
    }
}

impl Expansion {
    /// Fills `out` with the next records of `chunks`.
    async fn fill(
        &mut self,
        mut out: &mut [u8],
        chunks: &mut Chunks<'_>,
        sources: &Sources,
    ) -> Result<(), StoreError> {
        let file = &chunks.excerpt.file;
        while !out.is_empty() {
            let status = (self.decoder).run_on_buffers(&self.chunk[self.unread.clone()], out);
            let status =
                status.map_err(|error| file.damaged(&format!("it is not zstd: {error}")))?;
            self.unread.start += status.bytes_read;
            out = &mut out[status.bytes_written..];
            if status.bytes_written == 0 && self.unread.is_empty() {
                self.unread = 0..chunks.read(&mut self.chunk, sources).await?;
                if self.unread.is_empty() {
                    return Err(file.damaged("it has fewer records than its manifest lists"));
                }
            }
        }
        Ok(())
    }
}
