//! Reading the files of a result on many connections, and checking them against the manifest.

use std::ops::Range;

use futures::{Stream, StreamExt, stream};
use skysort_core::records::{Layout, Summary};
use skysort_core::table::Table;
use tokio_util::task::AbortOnDropHandle;

use super::held::Held;
use super::wanted::Wanted;
use crate::driver::verify::{compare, compare_bytes};
use crate::error::{ErrorKind, Result};
use crate::store::{END, Rereads, Store, StoreError};

/// The size of one read. At 80 ms a round trip, one stream of these carries up to 100 MB/s.
const CHUNK_BYTES: u64 = 8 << 20;
/// How many reads are under way, or waiting for their turn to be checked.
const READ_AHEAD: usize = 32;

/// A stretch of a file, which is whole records if the file is plain fixed-width ones.
pub(super) struct Chunk {
    bytes: Vec<u8>,
    evidence: Evidence,
}

/// What some bytes are checked by: their CRC-32, and their summary if they are plain fixed-width
/// records.
#[derive(Default)]
struct Evidence {
    summary: Summary,
    crc: crc32fast::Hasher,
}

impl Chunk {
    fn new(layout: Option<Layout>, mut bytes: Vec<u8>) -> Self {
        let mut evidence = Evidence::default();
        if let Some(layout) = layout {
            bytes.truncate(layout.floor(bytes.len() as u64) as usize);
            evidence.summary.absorb(&layout, &bytes);
        }
        evidence.crc.update(&bytes);
        Self { bytes, evidence }
    }

    /// Adds it to the end of a file, of which so much is `held`, with this `evidence`.
    fn append_to(self, held: &mut Held, evidence: &mut Evidence) -> Result<()> {
        evidence.summary.append(&self.evidence.summary);
        evidence.crc.combine(&self.evidence.crc);
        Ok(held.push(self.bytes)?)
    }
}

fn chunk_bytes(layout: Option<Layout>) -> u64 {
    layout.map_or(CHUNK_BYTES, |layout| layout.fit(CHUNK_BYTES))
}

fn ranges(layout: Option<Layout>, wanted: &Wanted) -> impl Iterator<Item = Range<u64>> + use<> {
    let step = chunk_bytes(layout);
    let end = wanted.range.end;
    let starts = wanted.range.clone().step_by(step as usize);
    starts.map(move |start| start..end.min(start + step))
}

/// The chunks of all the `files`, in order. `layout` is that of their own bytes, if they have one.
pub(super) fn read_ahead(
    store: &Store,
    layout: Option<Layout>,
    files: &[Wanted],
) -> impl Stream<Item = Result<Chunk>> + Unpin {
    let chunks = files
        .iter()
        .flat_map(move |it| ranges(layout, it).map(|range| (it.file.pin.path.clone(), range)));
    let read = move |(name, range): (String, Range<u64>)| {
        let store = store.clone();
        AbortOnDropHandle::new(tokio::spawn(async move {
            let bytes = store.open(&name, range, None).await?.read_to_end().await?;
            Ok(Chunk::new(layout, bytes))
        }))
    };
    let joined = stream::iter(chunks).map(read).buffered(READ_AHEAD);
    joined.map(|joined| joined.map_err(|panic| ErrorKind::Io.error(panic))?)
}

/// The `wanted` bytes, which are the next of the `chunks`, as a file. If they differ from the manifest they
/// may have been damaged on the way, so the file is read again, in one request.
pub(super) async fn gather(
    store: &Store,
    (layout, table): (Option<Layout>, Option<&Table>),
    wanted: &Wanted,
    chunks: impl Stream<Item = Result<Chunk>> + Unpin,
) -> Result<Held> {
    let file = &wanted.file;
    let check = |evidence: &Evidence| {
        let crc32 = evidence.crc.clone().finalize();
        if let Some(listed) = wanted.crc32 {
            let cause = "some of its pieces differ from the manifest".to_owned();
            let damage = StoreError::Damaged(store.url(&file.pin.path), cause);
            return if crc32 == listed {
                Ok(())
            } else {
                Err(damage.into())
            };
        }
        if layout.is_some() {
            compare(&store.url(&file.pin.path), file, &evidence.summary)?;
        }
        compare_bytes(&store.url(&file.pin.path), file, crc32)
    };
    let head = wanted.head(table)?;
    let begin = || {
        let mut held = Held::new(store.url(&file.pin.path));
        held.push(head.clone()).map(|()| held)
    };
    let mut held = begin()?;
    let mut evidence = Evidence::default();
    let mut chunks = chunks.take(ranges(layout, wanted).count());
    while let Some(chunk) = chunks.next().await {
        chunk?.append_to(&mut held, &mut evidence)?;
    }
    let mut rereads = Rereads::none();
    while let Err(error) = check(&evidence) {
        if !rereads.may_mend((evidence.summary.totals, evidence.crc.finalize())) {
            return Err(error);
        }
        tracing::warn!(%error, "reading the file again");
        held = begin()?;
        evidence = Evidence::default();
        let range = wanted.crc32.map_or(0..END, |_| wanted.range.clone());
        let mut reader = store.open(&file.pin.path, range, None).await?;
        while let size @ 1.. = reader.remaining().min(chunk_bytes(layout)) {
            let mut bytes = vec![0; size as usize];
            reader.read_exact(&mut bytes).await?;
            Chunk::new(layout, bytes).append_to(&mut held, &mut evidence)?;
        }
    }
    Ok(held)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With a step back at a seam and inside a chunk.
    #[test]
    fn a_file_in_chunks_has_the_evidence_of_the_whole() {
        let evidence = |layout: Option<Layout>, bytes: &[u8], chunk_bytes| {
            let mut held = Held::new(String::new());
            let mut evidence = Evidence::default();
            for chunk in bytes.chunks(chunk_bytes) {
                let chunk = Chunk::new(layout, chunk.to_vec());
                chunk.append_to(&mut held, &mut evidence).unwrap();
            }
            evidence
        };
        for step_back in [None, Some(90), Some(91)] {
            let key = |number| if Some(number) == step_back { 0 } else { number };
            let bytes: Vec<u8> = (0..120).flat_map(|number| [key(number); 100]).collect();
            let summary = evidence(Some(Layout::default()), &bytes, 300).summary;
            assert_eq!(
                summary,
                evidence(Some(Layout::default()), &bytes, bytes.len()).summary
            );
            assert_eq!(summary.disorder, step_back.map(u64::from));
            let crc = evidence(None, &bytes, 300).crc;
            assert_eq!(crc.finalize(), crc32fast::hash(&bytes));
        }
    }
}
