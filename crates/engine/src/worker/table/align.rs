//! Moving the ends of a table's splits to where its files can be divided.
//!
//! Each split is aligned while the one before it is downloaded. So a worker waits only for its
//! first, and a fleet's looks at the files are spread over the pass.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use futures::future::try_join_all;
use skysort_core::input::Piece;
use skysort_core::table::Table;
use skysort_core::task::Stop;
use skysort_tables::{File, MAX_RECORD_BYTES};
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use super::excerpts;
use super::file::StoredFile;
use crate::worker::invocation::compute;
use crate::worker::outbox::{Meter, Outbox};
use crate::worker::pieces::Origin;
use crate::worker::stop::table_stop;

/// A search for a split's end that asks for more than this may go on to the end of the file.
const FAR_BYTES: u64 = 2 * MAX_RECORD_BYTES as u64;

/// Each takes a thread, and memory.
const FOOTERS_AT_ONCE: usize = 8;

/// An aligned piece, and its file.
#[derive(Clone)]
pub(super) struct Stretch {
    pub file: Arc<dyn File>,
    pub piece: Piece,
    /// The only ranges of it to read, if it is left out of the download.
    pub excerpts: Option<Vec<Range<u64>>>,
}

/// Aligns the splits of one task, in their order.
pub(super) struct Aligner {
    table: Table,
    origin: Origin,
    meter: Arc<Meter>,
    halted: CancellationToken,
    /// Whether every byte is to be read, needed or not.
    reads_all: bool,
    /// The last piece of the split before: where it was planned to end, and what it became.
    last: Option<(u64, Stretch)>,
}

impl Aligner {
    pub fn new(table: Table, origin: Origin, outbox: &Outbox, reads_all: bool) -> Self {
        Self {
            table,
            origin,
            meter: outbox.meter.clone(),
            halted: outbox.halted.clone(),
            reads_all,
            last: None,
        }
    }

    /// Gives each of `splits` to the `download` and the `decoder`, and starts on the next once the
    /// download has taken it. Only the decoder is told of a failure.
    pub async fn feed(
        mut self,
        splits: Vec<Vec<Piece>>,
        download: mpsc::Sender<Vec<Piece>>,
        decoder: mpsc::UnboundedSender<Result<Vec<Stretch>, Stop>>,
    ) {
        for pieces in splits {
            let Ok(room) = download.reserve().await else {
                return;
            };
            let aligned = self.split(pieces).await;
            let _ = decoder.send(aligned.clone());
            let Ok(stretches) = aligned else {
                return;
            };
            let whole = stretches.into_iter().filter(|it| it.excerpts.is_none());
            room.send(whole.map(|it| it.piece).collect());
        }
    }

    async fn split(&mut self, pieces: Vec<Piece>) -> Result<Vec<Stretch>, Stop> {
        let planned_end = pieces.last().map(|piece| piece.range.end);
        // Only the first and the last piece can have an end inside a file.
        let mut stretches = try_join_all(pieces.into_iter().map(|it| self.piece(it))).await?;
        self.last = planned_end.zip(stretches.last().cloned());
        for Stretch { piece, .. } in &mut stretches {
            // Only a malformed file can have its ends cross. Reading on is sure to find the fault.
            if piece.range.end < piece.range.start {
                piece.range.end = piece.file_bytes;
            }
        }
        // An empty piece inside a file stays, since the check of that file goes through it.
        stretches.retain(|it| it.piece.range.start < it.piece.file_bytes);
        if self.reads_all {
            return Ok(stretches);
        }
        for some in stretches.chunks_mut(FOOTERS_AT_ONCE) {
            try_join_all(Vec::from_iter(
                some.iter_mut().map(|it| self.choose_excerpts(it)),
            ))
            .await?;
        }
        Ok(stretches)
    }

    async fn choose_excerpts(&self, stretch: &mut Stretch) -> Result<(), Stop> {
        stretch.excerpts =
            excerpts::choose(&self.table, &self.origin, &stretch.file, &stretch.piece).await?;
        Ok(())
    }

    async fn piece(&self, mut piece: Piece) -> Result<Stretch, Stop> {
        let before = (self.last.as_ref())
            .filter(|(end, last)| last.piece.path == piece.path && *end == piece.range.start)
            .map(|(_, last)| last);
        let file: Arc<dyn File> = match before {
            Some(before) => before.file.clone(),
            None => Arc::new(StoredFile::new(&self.origin, &piece, &self.halted)),
        };
        let start = async {
            match before {
                Some(before) => Ok(before.piece.range.end),
                None => self.offset(&file, piece.range.start).await,
            }
        };
        let (start, end) = tokio::try_join!(start, self.offset(&file, piece.range.end))?;
        piece.range = start..end;
        Ok(Stretch {
            file,
            piece,
            excerpts: None,
        })
    }

    async fn offset(&self, file: &Arc<dyn File>, offset: u64) -> Result<u64, Stop> {
        if !(1..file.bytes()).contains(&offset) {
            return Ok(offset);
        }
        let table = self.table.clone();
        let file: Arc<dyn File> = Arc::new(Search {
            file: file.clone(),
            meter: self.meter.clone(),
            asked_bytes: AtomicU64::new(0),
        });
        compute(move || skysort_tables::align(&table, &file, offset).map_err(table_stop)).await
    }
}

/// A file as one search reads it. CSV can be well formed both inside quotes and outside up to its
/// end. No other worker could take a part of such a search, so the meter is told of it.
struct Search {
    file: Arc<dyn File>,
    meter: Arc<Meter>,
    asked_bytes: AtomicU64,
}

impl File for Search {
    fn name(&self) -> &str {
        self.file.name()
    }

    fn path(&self) -> &str {
        self.file.path()
    }

    fn bytes(&self) -> u64 {
        self.file.bytes()
    }

    fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        let bytes = range.end - range.start;
        let before = self.asked_bytes.fetch_add(bytes, Relaxed);
        if (before..before + bytes).contains(&FAR_BYTES) {
            self.meter.far_searches().push(self.name().to_owned());
        }
        self.file.read(range)
    }

    fn read_unchecked(&self, range: Range<u64>) -> io::Result<Bytes> {
        self.file.read_unchecked(range)
    }
}

impl Drop for Search {
    fn drop(&mut self) {
        let mut searches = self.meter.far_searches();
        if self.asked_bytes.load(Relaxed) > FAR_BYTES
            && let Some(at) = searches.iter().position(|name| name == self.name())
        {
            searches.remove(at);
        }
    }
}
