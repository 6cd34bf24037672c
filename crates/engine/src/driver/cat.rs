//! `cat`: a committed result's records, in order, each file checked before a byte of it is written.

use std::io::{Read, Seek, Write};
use std::ops::Range;

use futures::{Stream, StreamExt, stream};
use skysort_core::cost::download_dollars;
use skysort_core::formats::manifest::{File, Manifest};
use skysort_core::records::{Layout, Summary};
use tempfile::SpooledTempFile;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio_util::task::AbortOnDropHandle;

use super::Client;
use super::verify::{committed, compare};
use crate::error::{ErrorKind, Result};
use crate::store::{END, Location, READS_OF_DAMAGE, Store, StoreError};

/// A download that costs at least this much is announced.
const NOTABLE_DOLLARS: f64 = 0.05;
/// The size of one read. At 80 ms a round trip, one stream of these carries 50 MB/s.
const CHUNK_BYTES: u64 = 4 << 20;
/// How many reads are under way, or waiting for their turn to be checked.
const READ_AHEAD: usize = 32;
/// A file is held until all of it has been checked: in memory up to this size, and then on disk.
const SPOOL_BYTES: usize = 512 << 20;

impl Client {
    /// Writes the records of a result to `out`, in order. A file that differs from the manifest
    /// each time that it is read is an error, and none of it is written.
    pub async fn cat(&self, output: &Location, mut out: impl AsyncWrite + Unpin) -> Result<()> {
        self.interruptible(async {
            let folder = self.access(output, &[]).await?.output();
            let (manifest, _) = committed(&folder).await?;
            let dollars = download_dollars(manifest.bytes);
            if output.is_s3() && dollars >= NOTABLE_DOLLARS {
                let size = skysort_units::bytes(manifest.bytes);
                self.notice(format!(
                    "downloading all {size} from AWS to the internet costs about ${dollars:.2}"
                ));
            }
            let mut chunks = read_ahead(&folder.store, &manifest);
            for file in &manifest.files {
                let mut held = Held::new(manifest.layout);
                let mut own = chunks.by_ref().take(ranges(&manifest.layout, file).count());
                while let Some(chunk) = own.next().await {
                    held.push(&chunk?)?;
                }
                held.checked(&folder.store, file)
                    .await?
                    .write_to(&mut out)
                    .await?;
            }
            Ok(out.flush().await?)
        })
        .await
    }
}

fn ranges(layout: &Layout, file: &File) -> impl Iterator<Item = Range<u64>> + use<> {
    let step = layout.fit(CHUNK_BYTES);
    let end = file.bytes;
    (0..end)
        .step_by(step as usize)
        .map(move |start| start..end.min(start + step))
}

/// The chunks of all the files, in order. Each is a task, so that it goes on while `out` is slow.
fn read_ahead(store: &Store, manifest: &Manifest) -> impl Stream<Item = Result<Vec<u8>>> + Unpin {
    let chunks = manifest
        .files
        .iter()
        .flat_map(|file| ranges(&manifest.layout, file).map(|range| (file.path.clone(), range)));
    let read = |(name, range): (String, Range<u64>)| {
        let store = store.clone();
        AbortOnDropHandle::new(tokio::spawn(async move {
            store.open(&name, range, None).await?.read_to_end().await
        }))
    };
    stream::iter(chunks)
        .map(read)
        .buffered(READ_AHEAD)
        .map(|joined| {
            let chunk: Result<_, StoreError> =
                joined.map_err(|panic| ErrorKind::Io.error(panic))?;
            Ok(chunk?)
        })
}

/// The bytes of one file, and what they add up to.
struct Held {
    layout: Layout,
    bytes: SpooledTempFile,
    summary: Summary,
}

impl Held {
    fn new(layout: Layout) -> Self {
        Self {
            layout,
            bytes: tempfile::spooled_tempfile(SPOOL_BYTES),
            summary: Summary::default(),
        }
    }

    fn push(&mut self, chunk: &[u8]) -> Result<()> {
        let whole = &chunk[..self.layout.floor(chunk.len() as u64) as usize];
        self.summary.absorb(&self.layout, whole);
        Ok(self.bytes.write_all(whole)?)
    }

    /// These bytes if they are those of `file`. Otherwise they may have been damaged on the way,
    /// so the file is read again, in one request.
    async fn checked(mut self, store: &Store, file: &File) -> Result<Self> {
        for _ in 1..READS_OF_DAMAGE {
            let Err(error) = compare(store, file, &self.summary) else {
                return Ok(self);
            };
            tracing::warn!(%error, "reading the file again");
            self = Self::new(self.layout);
            let mut reader = store.open(&file.path, 0..END, None).await?;
            let mut buffer = vec![0; self.layout.fit(CHUNK_BYTES) as usize];
            while let bytes @ 1.. = reader.remaining().min(buffer.len() as u64) as usize {
                reader.read_exact(&mut buffer[..bytes]).await?;
                self.push(&buffer[..bytes])?;
            }
        }
        compare(store, file, &self.summary).map(|()| self)
    }

    async fn write_to(mut self, out: &mut (impl AsyncWrite + Unpin)) -> Result<()> {
        let size = self.bytes.stream_position()?;
        self.bytes.rewind()?;
        let mut buffer = vec![0; size.min(CHUNK_BYTES) as usize];
        while let bytes @ 1.. = self.bytes.read(&mut buffer)? {
            out.write_all(&buffer[..bytes]).await?;
        }
        Ok(())
    }
}
