//! Downloading stretches of input, as chunks of whole records.

use futures::{StreamExt, stream};
use skysort_core::conduct::READS_AT_ONCE;
use skysort_core::input::{Evidence, Piece};
use skysort_core::records::Layout;
use skysort_core::task::{Stop, Stretches};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use super::input_stop;
use super::invocation::Invocation;
use super::pool::{Page, Pool};
use crate::store::{CrcCheck, END, Reader, Store, StoreError};

/// Pieces are opened about this far ahead, so that small files do not each wait for their first byte.
const OPEN_AHEAD_BYTES: u64 = 16 << 20;

enum Arrival {
    Chunk(Page),
    /// The end of a stretch, with what it showed of the files that it shares.
    End(Evidence),
}

type Message = Result<Arrival, Stop>;

/// The computing thread's end of a download.
pub(super) struct Chunks(mpsc::UnboundedReceiver<Message>);

impl Chunks {
    /// Gives each chunk of the next stretch to `take`, and returns the stretch's evidence.
    pub fn stretch(&mut self, mut take: impl FnMut(&[u8])) -> Result<Evidence, Stop> {
        loop {
            match self.0.blocking_recv().unwrap_or(Err(Stop::Yield))? {
                Arrival::Chunk(chunk) => take(chunk.as_ref()),
                Arrival::End(evidence) => return Ok(evidence),
            }
        }
    }
}

/// Starts to download `stretches`, and goes on until the handle is dropped.
pub(super) fn download(
    invocation: &Invocation,
    stretches: &Stretches,
) -> Result<(AbortOnDropHandle<()>, Chunks), Stop> {
    let store = invocation
        .stores
        .open(&stretches.folder.parse().map_err(Stop::Abort)?);
    let pool = Pool::new(
        invocation.budget.chunk_bytes(),
        invocation.budget.chunks_ahead() + 1,
    );
    let (layout, stretches) = (invocation.layout, stretches.pieces.clone());
    let (sender, receiver) = mpsc::unbounded_channel();
    let task = tokio::spawn(async move {
        let send = |message| sender.send(message).map_err(|_| Stop::Yield);
        if let Err(stop) = pump(&store, layout, stretches, &pool, send).await {
            let _ = send(Err(stop));
        }
    });
    Ok((AbortOnDropHandle::new(task), Chunks(receiver)))
}

async fn pump(
    store: &Store,
    layout: Layout,
    stretches: Vec<Vec<Piece>>,
    pool: &Pool,
    send: impl Fn(Message) -> Result<(), Stop>,
) -> Result<(), Stop> {
    let counts: Vec<_> = stretches.iter().map(Vec::len).collect();
    let pieces: Vec<_> = stretches.into_iter().flatten().collect();
    let bytes: u64 = pieces
        .iter()
        .map(|piece| piece.range.end - piece.range.start)
        .sum();
    let ahead =
        (2 + OPEN_AHEAD_BYTES * pieces.len() as u64 / bytes.max(1)).min(READS_AT_ONCE as u64);
    let opening = |piece| AbortOnDropHandle::new(tokio::spawn(open(store.clone(), layout, piece)));
    let mut readers = stream::iter(pieces).map(opening).buffered(ahead as usize);
    for count in counts {
        let mut chunk = pool.page().await;
        let mut evidence = Evidence::default();
        let mut stretch = readers.by_ref().take(count);
        while let Some(opened) = stretch.next().await {
            let (piece, mut reader, mut check) =
                opened.map_err(|panic| Stop::Retry(panic.to_string()))??;
            while reader.position() < piece.range.end {
                if chunk.room().is_empty() {
                    send(Ok(Arrival::Chunk(chunk)))?;
                    chunk = pool.page().await;
                }
                let bytes =
                    (piece.range.end - reader.position()).min(chunk.room().len() as u64) as usize;
                reader
                    .read_exact(&mut chunk.room()[..bytes])
                    .await
                    .map_err(input_stop)?;
                check
                    .iter_mut()
                    .for_each(|check| check.update(&chunk.room()[..bytes]));
                chunk.advance(bytes);
            }
            match check.map_or(0, |check| {
                check.residue(piece.range.start, piece.file_bytes - piece.range.end)
            }) {
                1.. if piece.is_whole() => {
                    return Err(Stop::Retry(format!(
                        "{} does not match the store's checksum of it",
                        store.url(&piece.path)
                    )));
                }
                own => evidence.add(&piece, own),
            }
        }
        send(Ok(Arrival::Chunk(chunk)))?;
        send(Ok(Arrival::End(evidence)))?;
    }
    Ok(())
}

async fn open(
    store: Store,
    layout: Layout,
    piece: Piece,
) -> Result<(Piece, Reader, Option<CrcCheck>), Stop> {
    let Piece {
        path, etag, range, ..
    } = &piece;
    // The driver looks at only a few of the files whose names are suspect.
    if range.start == 0
        && let Some(complaint) = store
            .foreign_format(&layout, path, etag)
            .await
            .map_err(input_stop)?
    {
        return Err(Stop::Abort(complaint));
    }
    let (reader, crc) = if piece.is_whole() {
        let reader = store
            .open(path, 0..END, Some(etag))
            .await
            .map_err(input_stop)?;
        let crc = reader.crc();
        (reader, crc)
    } else {
        let (reader, head) = tokio::try_join!(
            store.open(path, range.clone(), Some(etag)),
            store.head(path)
        )
        .map_err(input_stop)?;
        let head = head.filter(|head| head.etag == *etag);
        (
            reader,
            head.ok_or_else(|| input_stop(StoreError::Changed(store.url(path))))?
                .crc,
        )
    };
    Ok((piece, reader, crc.map(CrcCheck::new)))
}
