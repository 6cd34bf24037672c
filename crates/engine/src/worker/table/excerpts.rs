//! Reading only those bytes of a Parquet file that its decoder looks at.
//!
//! The store has no checksum of a range, so each is read twice. A file is read so only if that is still
//! less than all of it. Its footer alone decides, so the readers of all its pieces agree.

use std::io::{self, BufRead, Read};
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use futures::{StreamExt, stream};
use skysort_core::input::Piece;
use skysort_core::table::{Format, Table};
use skysort_core::task::Stop;
use skysort_tables::{File, Pruner};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use super::file::read_error;
use crate::worker::invocation::compute;
use crate::worker::outbox::Outbox;
use crate::worker::pieces::Origin;
use crate::worker::stop::io_stop;

/// A smaller file is not worth a look at its footer.
const LEAST_FILE_BYTES: u64 = 4 << 20;
/// A request weighs as much as so many bytes, from a store and from a disk.
const REMOTE_REQUEST_BYTES: u64 = 256 << 10;
const LOCAL_REQUEST_BYTES: u64 = 16 << 10;
const MOST_READ_BYTES: u64 = 8 << 20;
const READS_AHEAD: usize = 6;
/// One read takes at most this share of a decoder's memory, and so all that are held take a quarter.
const READ_SHARE: u64 = 64;

static ZEROS: [u8; 16 << 10] = [0; _];

/// The ranges of `piece` to read, unless all of its `file` is to be downloaded. A part of an earlier result
/// is, since it must be compared with its manifest.
pub(super) async fn choose(
    table: &Table,
    origin: &Origin,
    file: &Arc<dyn File>,
    piece: &Piece,
) -> Result<Option<Vec<Range<u64>>>, Stop> {
    let is_parquet =
        table.format == Format::Parquet || table.has_parquet && piece.path.ends_with(".parquet");
    let leaves_some = table.edits.projects() || table.edits.condition.is_some();
    if !is_parquet || !leaves_some || piece.file_bytes < LEAST_FILE_BYTES || piece.proof.is_some() {
        return Ok(None);
    }
    let (table, file) = (table.clone(), file.clone());
    let needed = compute(move || Pruner::needed_bytes(&table, file.as_ref()).map_err(io_stop));
    let Some(mut ranges) = needed.await? else {
        return Ok(None);
    };
    // A local file has no checksum, and is read twice in any case.
    let (request_bytes, readings) = match origin.is_local() {
        true => (LOCAL_REQUEST_BYTES, 1),
        false => (REMOTE_REQUEST_BYTES, 2),
    };
    ranges.dedup_by(|next, last| {
        let is_near = next.start <= last.end + request_bytes;
        last.end = if is_near {
            last.end.max(next.end)
        } else {
            last.end
        };
        is_near
    });
    let weight: u64 = ranges
        .iter()
        .map(|it| it.end - it.start + request_bytes)
        .sum();
    let own =
        (ranges.iter()).map(|it| it.start.max(piece.range.start)..it.end.min(piece.range.end));
    Ok((readings * weight < piece.file_bytes).then(|| own.filter(|it| !it.is_empty()).collect()))
}

/// A piece with zeros in place of the bytes that were not [chosen](choose).
pub(super) struct Excerpts {
    /// What has been read, each with where it starts.
    arrivals: mpsc::Receiver<io::Result<(u64, Bytes)>>,
    _reading: AbortOnDropHandle<Option<()>>,
    outbox: Outbox,
    /// What is left of the piece. It starts with so many `zeros`, and then these `bytes`.
    rest: Range<u64>,
    zeros: u64,
    bytes: Bytes,
}

impl Excerpts {
    /// Starts to read the `ranges` of `piece` on `runtime`, for a decoder with `decoder_bytes` of memory.
    pub fn new(
        (origin, runtime): &(Origin, Handle),
        outbox: &Outbox,
        piece: Piece,
        ranges: Vec<Range<u64>>,
        decoder_bytes: u64,
    ) -> Self {
        let step = (decoder_bytes / READ_SHARE).clamp(1, MOST_READ_BYTES);
        let reads = Vec::from_iter(ranges.into_iter().flat_map(|Range { start, end }| {
            (start..end)
                .step_by(step as usize)
                .map(move |at| at..end.min(at + step))
        }));
        let (origin, rest, (deliver, arrivals)) =
            (origin.clone(), piece.range.clone(), mpsc::channel(1));
        let end = (piece.range.end, Bytes::new());
        // Each read is a task, so that none stands still while the decoder is busy.
        let read = move |range: Range<u64>| {
            let (origin, piece) = (origin.clone(), piece.clone());
            AbortOnDropHandle::new(tokio::spawn(async move {
                let bytes = origin.read_twice(&piece, range.clone()).await;
                Ok((range.start, bytes.map_err(read_error)?.into()))
            }))
        };
        let reading = outbox.halted.clone().run_until_cancelled_owned(async move {
            let mut all = stream::iter(reads).map(read).buffered(READS_AHEAD);
            while let Some(next) = all.next().await {
                let _ = deliver.send(next.unwrap_or_else(|it| Err(it.into()))).await;
            }
            let _ = deliver.send(Ok(end)).await;
        });
        Self {
            arrivals,
            _reading: AbortOnDropHandle::new(runtime.spawn(reading)),
            outbox: outbox.clone(),
            rest,
            zeros: 0,
            bytes: Bytes::new(),
        }
    }
}

impl BufRead for Excerpts {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.zeros == 0 && self.bytes.is_empty() && !self.rest.is_empty() {
            let arrival = self.arrivals.blocking_recv();
            let (start, bytes) = arrival.ok_or_else(|| io::Error::other(Stop::Yield))??;
            (self.zeros, self.bytes) = (start - self.rest.start, bytes);
            self.outbox.advance(self.zeros + self.bytes.len() as u64);
        }
        Ok(match self.zeros {
            0 => &self.bytes,
            zeros => &ZEROS[..zeros.min(ZEROS.len() as u64) as usize],
        })
    }

    fn consume(&mut self, bytes: usize) {
        self.rest.start += bytes as u64;
        match self.zeros {
            0 => self.bytes.advance(bytes),
            _ => self.zeros -= bytes as u64,
        }
    }
}

impl Read for Excerpts {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let bytes = self.fill_buf()?.read(out)?;
        self.consume(bytes);
        Ok(bytes)
    }
}
