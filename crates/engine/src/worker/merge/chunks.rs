//! Reading the stored bytes of an old file, and holding them to its manifest.
//!
//! A manifest has a CRC for each stretch, from one mark to the next. A merger gives out a stretch's last chunk only once
//! it has checked that CRC, and some cell needs that chunk. So no result is complete unless every stretch was sound.
//!
//! That comes too late for the cells before, which may have stored a misreading. The commit's proof shows if any has. A
//! [second try](super::ready::is_checked) therefore reads each stretch twice: whole, to prove it, and then chunk by chunk
//! against the CRCs of that reading.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use crc32fast::Hasher;
use skysort_core::input::{CrcKind, InputFile, Proof};
use skysort_core::task::Stop;

use super::spare::Spare;
use super::stream::Stream;
use crate::store::{Location, Reader, Rereads, Store, StoreError, Stores};

const MISMATCH: &str = "it does not match the checksum in its manifest";

/// A file of a ready run, and the store that has it.
#[derive(Clone)]
pub struct OldFile {
    store: Store,
    name: String,
    /// What the job knows of it.
    pub pin: InputFile,
}

/// Some whole records of an [`OldFile`], which end with a stretch.
#[derive(Clone)]
pub(super) struct Excerpt {
    pub file: OldFile,
    /// Where they are stored.
    pub bytes: Range<u64>,
    /// Their size. A row counts as one of the usual size.
    pub record_bytes: u64,
    /// How many of their first rows the merge does not want.
    pub skipped_rows: u64,
    /// The stored bytes and the CRC-32 of each of their stretches. The first may start before they do.
    pub stretches: VecDeque<(Range<u64>, u32)>,
}

/// The stored bytes of one excerpt. Chunks are counted back from the end of their stretch, so that its last chunk is
/// never just the trailer of a codec.
pub(super) struct Chunks {
    /// Its stretches are those that have not ended.
    pub excerpt: Excerpt,
    pub stream: Stream,
    spare: Arc<Spare>,
    chunk_bytes: u64,
    /// The CRC of what has been read of the present stretch.
    crc: Hasher,
    /// In a second try, the CRC-32 of each chunk that is left of that stretch.
    proved: Option<VecDeque<u32>>,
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

    /// Whether the store's own CRC-32 of it is the one in its manifest.
    pub async fn is_vouched_for(&self) -> Result<bool, StoreError> {
        let head = self.store.head(&self.name).await?;
        let crc = (head.filter(|it| it.etag == self.pin.etag)).and_then(|it| it.crc);
        let crc = crc.filter(|it| it.kind == CrcKind::Crc32);
        let listed = self
            .pin
            .proof
            .as_deref()
            .copied()
            .and_then(Proof::listed_crc32);
        Ok(crc.is_some_and(|it| listed == Some(it.value as u32)))
    }

    /// Its size in the store.
    pub(super) fn stored_bytes(&self) -> u64 {
        self.pin.zstd_bytes.unwrap_or(self.pin.bytes)
    }

    pub(super) fn url(&self) -> String {
        self.store.url(&self.name)
    }

    pub(super) fn damaged(&self, symptom: &str) -> StoreError {
        StoreError::Damaged(self.url(), symptom.to_owned())
    }

    /// Starts to read `range` of the version that the job has pinned.
    async fn open(&self, range: Range<u64>) -> Result<Reader, StoreError> {
        (self.store.open(&self.name, range, Some(&self.pin.etag))).await
    }
}

impl Excerpt {
    /// Opens it from `start` on.
    pub fn open(
        &self,
        start: u64,
        spare: Arc<Spare>,
    ) -> impl Future<Output = Result<Stream, StoreError>> + use<> {
        let OldFile { store, name, pin } = self.file.clone();
        Stream::open_version(store, name, Some(pin.etag), start..self.bytes.end, spare)
    }
}

impl Chunks {
    /// Those of `excerpt`, at whose start `stream` is. Each is proved before it is given out, if the try `is_checked`.
    pub fn new(
        excerpt: Excerpt,
        stream: Stream,
        spare: Arc<Spare>,
        chunk_bytes: u64,
        is_checked: bool,
    ) -> Self {
        Self {
            excerpt,
            stream,
            spare,
            chunk_bytes,
            crc: Hasher::new(),
            proved: is_checked.then(VecDeque::new),
        }
    }

    /// Reads the next chunk into `buffer`, and gives its size. That is 0 at the end.
    pub async fn read(&mut self, buffer: &mut [u8]) -> Result<usize, StoreError> {
        let Some((stretch, crc32)) = self.excerpt.stretches.front().cloned() else {
            return Ok(0);
        };
        let start = self.stream.position();
        let chunk = &mut buffer[..self.size_at(start, stretch.end)];
        if self.proved.as_ref().is_some_and(VecDeque::is_empty) {
            self.proved = Some(self.prove(stretch.clone(), crc32, start).await?);
        }
        match self.proved.as_mut().and_then(VecDeque::pop_front) {
            Some(proved) => self.read_as_proved(chunk, proved).await?,
            None => self.stream.read_exact(chunk).await?,
        }
        self.crc.update(chunk);
        if self.stream.position() == stretch.end {
            let read_crc32 = std::mem::take(&mut self.crc).finalize();
            let Excerpt { file, bytes, .. } = &self.excerpt;
            if stretch.start >= bytes.start && read_crc32 != crc32 {
                return Err(file.damaged(MISMATCH));
            } else if stretch.start < bytes.start
                && self.proved.is_none()
                && !file.is_vouched_for().await?
            {
                self.prove(stretch.clone(), crc32, stretch.end).await?;
            }
            self.excerpt.stretches.pop_front();
        }
        Ok(chunk.len())
    }

    /// The size of the chunk at `start`, of those that are counted back from `end`.
    fn size_at(&self, start: u64, end: u64) -> usize {
        ((end - start - 1) % self.chunk_bytes + 1) as usize
    }

    /// Reads `stretch` until it has `crc32`, and gives the CRC-32 of each of its chunks from `start` on.
    async fn prove(
        &mut self,
        stretch: Range<u64>,
        crc32: u32,
        start: u64,
    ) -> Result<VecDeque<u32>, StoreError> {
        let file = &self.excerpt.file;
        let (mut rereads, mut buffer) = (Rereads::none(), vec![0; self.chunk_bytes as usize]);
        loop {
            let mut reader = file.open(stretch.clone()).await?;
            let (mut whole, mut crcs, mut at) = (Hasher::new(), VecDeque::new(), stretch.start);
            while at < stretch.end {
                let chunk =
                    &mut buffer[..self.size_at(at, if at < start { start } else { stretch.end })];
                reader.read_exact(chunk).await?;
                whole.update(chunk);
                crcs.extend((at >= start).then(|| crc32fast::hash(chunk)));
                at += chunk.len() as u64;
            }
            let read_crc32 = whole.finalize();
            if read_crc32 == crc32 {
                return Ok(crcs);
            } else if !rereads.may_mend(read_crc32) {
                return Err(rereads.blame(&file.url(), file.damaged(MISMATCH)));
            }
        }
    }

    /// Reads the next `chunk` until it has the CRC-32 that has been `proved`.
    async fn read_as_proved(&mut self, chunk: &mut [u8], proved: u32) -> Result<(), StoreError> {
        let (start, mut rereads) = (self.stream.position(), Rereads::none());
        loop {
            self.stream.read_exact(chunk).await?;
            let read = crc32fast::hash(chunk);
            if read == proved {
                return Ok(());
            } else if !rereads.may_mend(read) {
                let error = format!(
                    "{} differs from one read to the next",
                    self.excerpt.file.url()
                );
                return Err(StoreError::Unavailable(error));
            }
            self.stream = self.excerpt.open(start, self.spare.clone()).await?;
        }
    }
}
