//! Moving the ends of a table's splits to where its files can be divided.
//!
//! Each split is aligned while the one before it is downloaded. So a worker waits only for its
//! first, and a fleet's looks at the files are spread over the pass.

use std::sync::Arc;

use futures::future::try_join_all;
use skysort_core::input::Piece;
use skysort_core::table::Table;
use skysort_core::task::Stop;
use skysort_tables::File;
use tokio::sync::mpsc;

use super::file::StoredFile;
use crate::worker::invocation::compute;
use crate::worker::pieces::Origin;
use crate::worker::stop::table_stop;

/// An aligned piece, and its file.
#[derive(Clone)]
pub(super) struct Stretch {
    pub file: Arc<dyn File>,
    pub piece: Piece,
}

/// Aligns the splits of one task, in their order.
pub(super) struct Aligner {
    table: Table,
    origin: Origin,
    /// The last piece of the split before: where it was planned to end, and what it became.
    last: Option<(u64, Stretch)>,
}

impl Aligner {
    pub fn new(table: Table, origin: Origin) -> Self {
        Self {
            table,
            origin,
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
            room.send(stretches.into_iter().map(|it| it.piece).collect());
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
        Ok(stretches)
    }

    async fn piece(&self, mut piece: Piece) -> Result<Stretch, Stop> {
        let before = (self.last.as_ref())
            .filter(|(end, last)| last.piece.path == piece.path && *end == piece.range.start)
            .map(|(_, last)| last);
        let file: Arc<dyn File> = match before {
            Some(before) => before.file.clone(),
            None => Arc::new(StoredFile::new(&self.origin, &piece)),
        };
        let start = async {
            match before {
                Some(before) => Ok(before.piece.range.end),
                None => self.offset(&file, piece.range.start).await,
            }
        };
        let (start, end) = tokio::try_join!(start, self.offset(&file, piece.range.end))?;
        piece.range = start..end;
        Ok(Stretch { file, piece })
    }

    async fn offset(&self, file: &Arc<dyn File>, offset: u64) -> Result<u64, Stop> {
        if !(1..file.bytes()).contains(&offset) {
            return Ok(offset);
        }
        let (table, file) = (self.table.clone(), file.clone());
        compute(move || skysort_tables::align(&table, &file, offset).map_err(table_stop)).await
    }
}
