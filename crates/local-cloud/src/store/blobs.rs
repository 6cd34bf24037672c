//! Objects' bytes: one immutable file each, under a random name, so that any key is safe to store.

use std::{
    collections::{HashMap, HashSet},
    fs::{self, File},
    io::{self, Write},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, Weak},
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use rustix::buffer::spare_capacity;
use twox_hash::XxHash3_128;

use super::{disk::on_disk, journal, stalls::Stalls};
use crate::{
    checksum::{Algorithm, Checksum, Hasher},
    entry::BlobId,
    messages::{Held, Reader},
    refusal::{Refusal, Result},
};

const WRITE_BATCH_BYTES: usize = 512 << 10;
/// Blobs leave this much of the disk to the journal, besides the room to write it anew. Deleting them
/// takes a line there.
const JOURNAL_ROOM_BYTES: u64 = 1 << 20;
/// For this long after a read or a write has failed, other stores are asked to take uploads.
const FAILURE_MEMORY: Duration = Duration::from_secs(5);
/// How many blobs an audit reads from.
const SAMPLED_BLOBS: usize = 15;

pub type Chunks = BoxStream<'static, Result<Bytes>>;

/// A new blob.
pub struct Written {
    pub blob: BlobId,
    pub bytes: u64,
    pub hash: u128,
    pub checksum: Option<Checksum>,
}

pub struct Blobs {
    folder: PathBuf,
    disk: Arc<Disk>,
    chunk_bytes: usize,
    /// All readers of a blob share one descriptor, so that an open download costs only its socket.
    open: Mutex<HashMap<BlobId, Weak<File>>>,
}

/// How the disk is called, and how that has gone.
struct Disk {
    durable: bool,
    has_copies: bool,
    stalls: Arc<Stalls>,
    last_failure: Mutex<Option<Instant>>,
}

impl Disk {
    /// A durable store waits for its disk, so it does that on another thread. Any other works in the
    /// page cache, where the hand-over would cost more than the work.
    async fn access<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.flush(0, work).await
    }

    /// The same, for work that waits until so many bytes are on the disk.
    async fn flush<T: Send + 'static>(
        &self,
        bytes: u64,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let outcome = match (self.durable, self.has_copies) {
            (true, true) => {
                self.stalls
                    .guard(move |it| it.time_flush(bytes, work))
                    .await
            }
            (true, false) => on_disk(work).await,
            (false, _) => work(),
        };
        outcome.inspect_err(|_| *self.last_failure.lock().unwrap() = Some(Instant::now()))
    }
}

impl Blobs {
    /// `durable` makes every write wait for the disk. If the fleet `has_copies`, a disk that hangs counts as
    /// failed. Otherwise there is nobody else to ask, and waiting is best.
    pub fn new(
        dir: &Path,
        durable: bool,
        has_copies: bool,
        chunk_bytes: usize,
    ) -> io::Result<Self> {
        let folder = dir.join("blobs");
        fs::create_dir_all(&folder)?;
        Ok(Self {
            folder,
            disk: Arc::new(Disk {
                durable,
                has_copies,
                stalls: Arc::default(),
                last_failure: Mutex::default(),
            }),
            chunk_bytes,
            open: Mutex::default(),
        })
    }

    fn path(&self, blob: BlobId) -> PathBuf {
        self.folder.join(hex::encode(blob.0))
    }

    /// Whether the disk has just failed, is full, or hangs.
    pub fn is_failing(&self) -> bool {
        let last_failure = *self.disk.last_failure.lock().unwrap();
        last_failure.is_some_and(|at| at.elapsed() < FAILURE_MEMORY) || self.check_stalls().is_err()
    }

    /// Fails while the disk hangs.
    pub fn check_stalls(&self) -> io::Result<()> {
        self.disk.stalls.check()
    }

    /// Writes a new blob. A failed or abandoned write leaves nothing.
    pub async fn write(
        &self,
        mut chunks: Chunks,
        algorithm: Option<Algorithm>,
        corrupt_at: Option<u64>,
    ) -> Result<Written> {
        let blob = BlobId(rand::random());
        let path = self.path(blob);
        let mut draft = self
            .disk
            .access(move || Draft::create(path, algorithm))
            .await?;
        let mut batch = Vec::new();
        let mut batch_bytes = 0;
        while let Some(chunk) = chunks.try_next().await? {
            batch_bytes += chunk.len();
            batch.push(chunk);
            if batch_bytes >= WRITE_BATCH_BYTES {
                let full = std::mem::take(&mut batch);
                draft = self.disk.access(move || draft.append(&full)).await?;
                batch_bytes = 0;
            }
        }
        let (folder, durable) = (self.folder.clone(), self.disk.durable);
        let draft = self.disk.flush(draft.bytes, move || {
            let draft = draft.append(&batch)?;
            check_room(&folder)?;
            if let Some(offset) = corrupt_at {
                draft.flip_bit(offset)?;
            }
            if durable {
                draft.file.sync_data()?;
                File::open(folder)?.sync_all()?;
            }
            Ok(draft)
        });
        Ok(draft.await?.keep(blob)?)
    }

    /// Stores a copy of another store's blob. It has that name only once it is whole.
    pub async fn write_copy(&self, blob: BlobId, bytes: u64, chunks: Chunks) -> Result<()> {
        let written = self.write(chunks, None, None).await?;
        let draft = tempfile::TempPath::try_from_path(self.path(written.blob))?;
        if written.bytes != bytes {
            return Err(Refusal::unavailable("The copy was cut short."));
        }
        let (path, folder) = (self.path(blob), self.folder.clone());
        let naming = self.disk.access(move || {
            draft.persist(path)?;
            File::open(folder)?.sync_all()
        });
        Ok(naming.await?)
    }

    pub async fn read(&self, blob: BlobId, range: Range<u64>, reader: Reader) -> Result<Chunks> {
        let file = self.share(blob).await?.ok_or_else(Refusal::no_such_key)?;
        // In a durable store each chunk goes to another thread and back, which takes longer than reading a small one.
        let chunk_bytes = match reader {
            Reader::Client => self.chunk_bytes,
            Reader::Store => WRITE_BATCH_BYTES,
        };
        let disk = self.disk.clone();
        let starts = range.clone().step_by(chunk_bytes);
        let chunks = stream::iter(starts).then(move |start| {
            let (disk, file) = (disk.clone(), file.clone());
            let bytes = (chunk_bytes as u64).min(range.end - start) as usize;
            async move { disk.access(move || read_exactly(&file, start, bytes)).await }
        });
        Ok(chunks.err_into().boxed())
    }

    async fn share(&self, blob: BlobId) -> io::Result<Option<Arc<File>>> {
        if let Some(file) = self.open.lock().unwrap().get(&blob).and_then(Weak::upgrade) {
            return Ok(Some(file));
        }
        let path = self.path(blob);
        let opening = self.disk.access(|| unless_absent(File::open(path)));
        let Some(file) = opening.await?.map(Arc::new) else {
            return Ok(None);
        };
        let mut open = self.open.lock().unwrap();
        if open.len() == open.capacity() {
            open.retain(|_, file| file.strong_count() > 0);
        }
        open.insert(blob, Arc::downgrade(&file));
        Ok(Some(file))
    }

    /// Removes blobs in the background. Downloads that are under way run to their end.
    pub fn discard(&self, blobs: impl IntoIterator<Item = BlobId>) {
        let paths: Vec<_> = blobs.into_iter().map(|blob| self.path(blob)).collect();
        // What cannot be removed now is swept at the next start, or by an audit. On a disk that hangs,
        // each try would hold a thread, until none was left for a leader's work.
        if !paths.is_empty() && self.check_stalls().is_ok() {
            tokio::task::spawn_blocking(|| {
                paths
                    .into_iter()
                    .for_each(|path| drop(fs::remove_file(path)))
            });
        }
    }

    /// Removes the blobs that a crash left behind.
    pub fn sweep(&self, keep: &HashSet<BlobId>) -> io::Result<()> {
        let unwanted = self
            .inventory()?
            .into_iter()
            .filter(|held| !keep.contains(&held.blob));
        unwanted
            .map(|held| self.path(held.blob))
            .try_for_each(fs::remove_file)
    }

    /// What it holds, if it can read that.
    pub async fn audit(self: &Arc<Self>) -> io::Result<Vec<Held>> {
        let blobs = self.clone();
        let audit = move |stalls: &Stalls| {
            let held = blobs.inventory()?;
            stalls.time(|| blobs.check_reading(&held)).map(|()| held)
        };
        self.disk.stalls.guard(audit).await
    }

    /// Fails if most of a few blobs that are `held` cannot be read. A failed disk may still list its
    /// files.
    fn check_reading(&self, held: &[Held]) -> io::Result<()> {
        let read = |held: &Held| read_exactly(&File::open(self.path(held.blob))?, 0, 1);
        let reads = held.iter().filter(|held| held.bytes > 0).map(read);
        let reads = Vec::from_iter(reads.take(SAMPLED_BLOBS));
        let count = reads.len();
        let mut errors = Vec::from_iter(reads.into_iter().filter_map(io::Result::err));
        errors.retain(|error| error.kind() != io::ErrorKind::NotFound);
        match errors.len() > count / 2 {
            true => Err(errors.remove(0)),
            false => Ok(()),
        }
    }

    pub fn inventory(&self) -> io::Result<Vec<Held>> {
        let stalls = &self.disk.stalls;
        let mut held = Vec::new();
        let mut files = stalls.time(|| fs::read_dir(&self.folder))?;
        while let Some(file) = stalls.time(|| files.next()).transpose()? {
            let Ok(id) = hex::FromHex::from_hex(file.file_name().as_encoded_bytes()) else {
                continue;
            };
            if let Some(metadata) = unless_absent(stalls.time(|| file.metadata()))? {
                held.push(Held {
                    blob: BlobId(id),
                    bytes: metadata.len(),
                    age: metadata.modified()?.elapsed().unwrap_or_default(),
                });
            }
        }
        Ok(held)
    }
}

fn unless_absent<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

fn check_room(folder: &Path) -> io::Result<()> {
    let disk = rustix::fs::statvfs(folder)?;
    let journal = fs::metadata(folder.with_file_name(journal::FILE_NAME));
    let needed = JOURNAL_ROOM_BYTES + journal.map_or(0, |journal| journal.len());
    match disk.f_bavail * disk.f_frsize < needed {
        true => Err(io::ErrorKind::StorageFull.into()),
        false => Ok(()),
    }
}

fn read_exactly(file: &File, start: u64, bytes: usize) -> io::Result<Bytes> {
    let mut chunk = Vec::with_capacity(bytes);
    while chunk.len() < bytes {
        let offset = start + chunk.len() as u64;
        if rustix::io::pread(file, spare_capacity(&mut chunk), offset)? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    chunk.truncate(bytes);
    Ok(chunk.into())
}

/// A blob that is being written, and that removes itself unless it is kept.
struct Draft {
    file: File,
    path: tempfile::TempPath,
    hasher: Box<XxHash3_128>,
    checksum: Option<Hasher>,
    bytes: u64,
}

impl Draft {
    fn create(path: PathBuf, algorithm: Option<Algorithm>) -> io::Result<Self> {
        let file = File::create_new(&path)?;
        Ok(Self {
            file,
            path: tempfile::TempPath::try_from_path(path)?,
            hasher: Box::default(),
            checksum: algorithm.map(Hasher::new),
            bytes: 0,
        })
    }

    fn append(mut self, chunks: &[Bytes]) -> io::Result<Self> {
        for chunk in chunks {
            self.hasher.write(chunk);
            if let Some(checksum) = &mut self.checksum {
                checksum.update(chunk);
            }
            self.file.write_all(chunk)?;
            self.bytes += chunk.len() as u64;
        }
        Ok(self)
    }

    fn flip_bit(&self, offset: u64) -> io::Result<()> {
        self.file
            .write_all_at(&[read_exactly(&self.file, offset, 1)?[0] ^ 1], offset)
    }

    fn keep(self, blob: BlobId) -> io::Result<Written> {
        self.path.keep()?;
        Ok(Written {
            blob,
            bytes: self.bytes,
            hash: self.hasher.finish_128(),
            checksum: self.checksum.map(Hasher::finish),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn blobs_leave_the_journal_room_to_be_written_anew() {
        let dir = tempfile::tempdir().unwrap();
        let blobs = Blobs::new(dir.path(), false, false, 1024).unwrap();
        let write = || blobs.write(stream::empty().boxed(), None, None);
        assert!(write().await.is_ok());

        let disk = rustix::fs::statvfs(dir.path()).unwrap();
        let sparse = File::create(dir.path().join(journal::FILE_NAME)).unwrap();
        sparse.set_len(disk.f_blocks * disk.f_frsize).unwrap();
        assert!(write().await.is_err());
        assert_eq!(blobs.inventory().unwrap().len(), 1);
    }

    #[tokio::test]
    async fn a_disk_that_hangs_counts_as_failed_until_it_answers() {
        let dir = tempfile::tempdir().unwrap();
        let blobs = Arc::new(Blobs::new(dir.path(), true, true, 1024).unwrap());
        // To open a pipe hangs until its other end is opened.
        let blob = BlobId(rand::random());
        let made = std::process::Command::new("mkfifo")
            .arg(blobs.path(blob))
            .status();
        assert!(made.unwrap().success());
        let read = tokio::time::timeout(
            Duration::from_secs(60),
            blobs.read(blob, 0..1, Reader::Client),
        )
        .await;
        let (is_failing, audit) = (blobs.is_failing(), blobs.audit().await);
        File::create(blobs.path(blob)).unwrap();
        assert!(matches!(read, Ok(Err(_))) && is_failing && audit.is_err());
        while blobs.check_stalls().is_err() {
            tokio::task::yield_now().await;
        }
        blobs.audit().await.unwrap();
    }

    #[test]
    fn no_thread_is_sent_to_remove_a_blob_from_a_disk_that_hangs() {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_time().start_paused(true);
        let runtime = builder.max_blocking_threads(1).build().unwrap();
        let _context = runtime.enter();
        let dir = tempfile::tempdir().unwrap();
        let blobs = Blobs::new(dir.path(), true, true, 1024).unwrap();
        let blob = BlobId(rand::random());
        File::create(blobs.path(blob)).unwrap();
        let outlasts_discarding = || {
            blobs.discard([blob]);
            // The only thread takes this after any removal.
            let path = blobs.path(blob);
            (runtime.block_on(on_disk(move || path.try_exists()))).unwrap()
        };
        blobs.disk.stalls.time(|| {
            runtime.block_on(tokio::time::advance(Duration::from_secs(60)));
            assert!(outlasts_discarding());
        });
        assert!(!outlasts_discarding());
    }
}
