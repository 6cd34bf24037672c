//! `cat`: a committed result's records, in order, each file checked before a byte of it is written.
//!
//! Tasks read and summarize chunks ahead. The chunks of one file are gathered and checked while the
//! file before it is being written.

use std::io::{Read, Seek, Write};
use std::ops::Range;

use futures::{Stream, StreamExt, stream};
use skysort_core::cost::download_dollars;
use skysort_core::formats::manifest::{File, Manifest};
use skysort_core::records::{Layout, Summary};
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use super::Client;
use super::verify::{committed, compare};
use crate::error::{ErrorKind, Result};
use crate::store::{END, Location, READS_OF_DAMAGE, Store};

/// A download that costs at least this much is announced.
const NOTABLE_DOLLARS: f64 = 0.05;
/// The size of one read. At 80 ms a round trip, one stream of these carries up to 100 MB/s.
const CHUNK_BYTES: u64 = 8 << 20;
/// How many reads are under way, or waiting for their turn to be checked.
const READ_AHEAD: usize = 32;
/// So much of a file is held in memory, and the rest on disk. Three files are held at most.
const HELD_BYTES: u64 = 256 << 20;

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
            let (checked, mut to_write) = mpsc::channel(1);
            let read = async move {
                let mut chunks = read_ahead(&folder.store, &manifest);
                for file in &manifest.files {
                    let held = gather(&folder.store, manifest.layout, file, &mut chunks).await;
                    // An error takes its turn too, so that all the sound files before it are written.
                    let _ = checked.send(held).await;
                }
                Ok(())
            };
            let write = async {
                while let Some(held) = to_write.recv().await {
                    held?.write_to(&mut out).await?;
                    out.flush().await?;
                }
                Ok(())
            };
            tokio::try_join!(read, write).map(drop)
        })
        .await
    }
}

/// Some whole records of a file, and what they add up to.
struct Chunk {
    bytes: Vec<u8>,
    summary: Summary,
}

impl Chunk {
    fn new(layout: &Layout, mut bytes: Vec<u8>) -> Self {
        bytes.truncate(layout.floor(bytes.len() as u64) as usize);
        let mut summary = Summary::default();
        summary.absorb(layout, &bytes);
        Self { bytes, summary }
    }
}

fn ranges(layout: &Layout, file: &File) -> impl Iterator<Item = Range<u64>> + use<> {
    let step = layout.fit(CHUNK_BYTES);
    let end = file.bytes;
    let starts = (0..end).step_by(step as usize);
    starts.map(move |start| start..end.min(start + step))
}

/// The chunks of all the files, in order.
fn read_ahead(store: &Store, manifest: &Manifest) -> impl Stream<Item = Result<Chunk>> + Unpin {
    let layout = manifest.layout;
    let chunks = manifest
        .files
        .iter()
        .flat_map(move |file| ranges(&layout, file).map(|range| (file.path.clone(), range)));
    let read = move |(name, range): (String, Range<u64>)| {
        let store = store.clone();
        AbortOnDropHandle::new(tokio::spawn(async move {
            let bytes = store.open(&name, range, None).await?.read_to_end().await?;
            Ok(Chunk::new(&layout, bytes))
        }))
    };
    let joined = stream::iter(chunks).map(read).buffered(READ_AHEAD);
    joined.map(|joined| joined.map_err(|panic| ErrorKind::Io.error(panic))?)
}

/// The bytes of `file`, which are the next of the `chunks`. If they differ from the manifest they
/// may have been damaged on the way, so the file is read again, in one request.
async fn gather(
    store: &Store,
    layout: Layout,
    file: &File,
    chunks: impl Stream<Item = Result<Chunk>> + Unpin,
) -> Result<Held> {
    let mut held = Held::default();
    let mut chunks = chunks.take(ranges(&layout, file).count());
    while let Some(chunk) = chunks.next().await {
        held.push(chunk?)?;
    }
    for _ in 1..READS_OF_DAMAGE {
        let Err(error) = compare(store, file, &held.summary) else {
            break;
        };
        tracing::warn!(%error, "reading the file again");
        held = Held::default();
        let mut reader = store.open(&file.path, 0..END, None).await?;
        while let size @ 1.. = reader.remaining().min(layout.fit(CHUNK_BYTES)) {
            let mut bytes = vec![0; size as usize];
            reader.read_exact(&mut bytes).await?;
            held.push(Chunk::new(&layout, bytes))?;
        }
    }
    compare(store, file, &held.summary).map(|()| held)
}

/// The bytes of one file, and what they add up to.
#[derive(Default)]
struct Held {
    chunks: Vec<Vec<u8>>,
    /// What follows the `chunks`.
    overflow: Option<std::fs::File>,
    summary: Summary,
}

impl Held {
    fn push(&mut self, chunk: Chunk) -> Result<()> {
        append(&mut self.summary, chunk.summary);
        if (self.chunks.len() as u64) < HELD_BYTES / CHUNK_BYTES {
            self.chunks.push(chunk.bytes);
            return Ok(());
        }
        let file = self.overflow.take().map_or_else(tempfile::tempfile, Ok)?;
        Ok(self.overflow.insert(file).write_all(&chunk.bytes)?)
    }

    async fn write_to(self, out: &mut (impl AsyncWrite + Unpin)) -> Result<()> {
        for chunk in self.chunks {
            out.write_all(&chunk).await?;
        }
        if let Some(mut file) = self.overflow {
            file.rewind()?;
            let mut buffer = vec![0; CHUNK_BYTES as usize];
            while let size @ 1.. = file.read(&mut buffer)? {
                out.write_all(&buffer[..size]).await?;
            }
        }
        Ok(())
    }
}

/// Makes `summary` that of its own records followed by those of `next`.
fn append(summary: &mut Summary, next: Summary) {
    let before = summary.totals.records;
    if next.totals.records == 0 {
        return;
    }
    if before == 0 {
        *summary = next;
        return;
    }
    let at_seam = (summary.last_key > next.first_key).then_some(0);
    summary.disorder = summary
        .disorder
        .or(at_seam.or(next.disorder).map(|at| before + at));
    summary.totals = [summary.totals, next.totals].into_iter().sum();
    summary.last_key = next.last_key;
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With more chunks than are held in memory, and with a step back at a seam and inside one.
    #[tokio::test]
    async fn a_file_in_chunks_has_the_bytes_and_the_summary_of_the_whole() {
        let layout = Layout::default();
        for step_back in [None, Some(90), Some(91)] {
            let key = |number| if Some(number) == step_back { 0 } else { number };
            let bytes: Vec<u8> = (0..120).flat_map(|number| [key(number); 100]).collect();
            let mut held = Held::default();
            for chunk in bytes.chunks(300) {
                held.push(Chunk::new(&layout, chunk.to_vec())).unwrap();
            }
            assert!(held.overflow.is_some());
            assert_eq!(held.summary, Chunk::new(&layout, bytes.clone()).summary);
            assert_eq!(held.summary.disorder, step_back.map(u64::from));
            let mut written = Vec::new();
            held.write_to(&mut written).await.unwrap();
            assert_eq!(written, bytes);
        }
    }
}
