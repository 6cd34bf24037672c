//! Reading splits of a table as rows.
//!
//! A split's ends are only near rows. They are first [aligned](skysort_tables::align), in a way
//! that its neighbours agree with. What lies between them is then downloaded and checked as any
//! other input is.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, BufReader, Read};
use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use skysort_core::input::{Evidence, Piece, Selection};
use skysort_core::table::{FileProfile, Format, Table};
use skysort_core::task::Stop;
use skysort_tables::{Decoder, Error, File, Rows};
use tokio_util::task::AbortOnDropHandle;

use super::body::{Download, Reread};
use super::file::StoredFile;
use crate::columns::Columns;
use crate::worker::invocation::{Invocation, compute};
use crate::worker::outbox::Outbox;
use crate::worker::pieces::{self, Origin};
use crate::worker::stop::{store_stop, table_stop};

/// How many ends are aligned at once. Each can hold a few records of the largest size.
const ALIGNED_AT_ONCE: usize = 3;

/// The computing thread's end of a download of a table.
pub(in crate::worker) struct TableReader {
    table: Table,
    decoder: Decoder,
    decoder_bytes: u64,
    chunk_bytes: usize,
    download: Download,
    /// What is left to read.
    splits: VecDeque<Vec<Stretch>>,
}

/// A file, and an aligned range of it.
type Stretch = (Arc<dyn File>, Range<u64>);

/// What a split showed, besides its rows.
pub(in crate::worker) struct Reading {
    pub evidence: Evidence,
    /// If the result is Parquet, the files whose columns make up those of all the rows.
    pub profiles: Vec<FileProfile>,
}

impl TableReader {
    /// Starts to download `selection` of the task's table, and goes on until the handle is dropped.
    pub async fn open(
        invocation: &Invocation,
        outbox: &Outbox,
        selection: &Selection,
    ) -> Result<(AbortOnDropHandle<()>, Self), Stop> {
        let table = invocation.task.context.table.clone();
        let table = table.ok_or_else(|| Stop::Abort("a task has rows, but no table".to_owned()))?;
        let origin = Origin::new(&invocation.stores, &selection.folder).map_err(store_stop)?;
        let mut splits = pieces::resolve(invocation, selection).await?;
        align(&table, &origin, &mut splits).await?;
        let stretch = |piece: &Piece| (open(&origin, piece), piece.range.clone());
        let stretches = (splits.iter()).map(|pieces| pieces.iter().map(stretch).collect());
        let stretches = stretches.collect();
        let aligned = Selection::new(selection.folder.clone(), splits);
        let (task, chunks) = pieces::read(invocation, outbox, &aligned, u64::MAX).await?;
        let decoder_bytes = invocation.budget.codec_bytes();
        let reader = Self {
            decoder: Decoder::new(&table, decoder_bytes),
            table,
            decoder_bytes,
            chunk_bytes: invocation.budget.chunk_bytes() as usize,
            download: Download::new(chunks, outbox.clone()),
            splits: stretches,
        };
        Ok((task, reader))
    }

    /// Gives `take` the rows of the next split, in order, a chunk at a time.
    pub fn split(
        &mut self,
        mut take: impl FnMut(&[u8]) -> Result<(), Stop>,
    ) -> Result<Reading, Stop> {
        let mut deliver = |chunk: &mut Vec<u8>| {
            take(chunk).map_err(io::Error::other)?;
            chunk.clear();
            Ok(())
        };
        let mut rows = Rows::new(self.chunk_bytes, &mut deliver);
        let mut profiles: Vec<FileProfile> = Vec::new();
        let stretches = self.splits.pop_front().unwrap_or_default();
        for (file, range) in stretches.into_iter().filter(|(_, range)| !range.is_empty()) {
            let is_undivided = range == (0..file.bytes()) || self.table.format == Format::Parquet;
            (self.download.outbox).decode_undivided(is_undivided.then(|| file.name()));
            let mut body = (&mut self.download).take(range.end - range.start);
            match self
                .decoder
                .decode(&file, range.clone(), &mut body, &mut rows)
            {
                Err(Error::Input(_)) => return Err(self.blame(&file, range)),
                other => other.map_err(table_stop)?,
            }
            for note in self.decoder.notes() {
                (self.download.outbox).notify(format!("{}: {note}", file.name()));
            }
            if let Some(profile) = self.decoder.take_profile()
                && profiles.iter().all(|known| known.profile != profile)
            {
                let file = file.name().to_owned();
                profiles.push(FileProfile { file, profile });
            }
        }
        rows.flush().map_err(|error| table_stop(error.into()))?;
        let evidence = self.download.end_split()?;
        let columns = Columns::of(&self.table, profiles).map_err(Stop::Abort)?;
        Ok(Reading {
            evidence,
            profiles: columns.map_or(Vec::new(), |columns| columns.profiles),
        })
    }

    /// Starts a CRC-32 of the stored bytes of the splits that follow.
    pub fn begin_crc(&mut self) {
        self.download.crc = Some(crc32fast::Hasher::new());
    }

    /// That CRC-32.
    pub fn end_crc(&mut self) -> u32 {
        self.download.crc.take().unwrap_or_default().finalize()
    }

    /// Tells bad input from a misread, after `range` of `file` could not be decoded. Its bytes had
    /// not been checked yet, so it is decoded again from reads that can be trusted.
    fn blame(&mut self, file: &Arc<dyn File>, range: Range<u64>) -> Stop {
        self.decoder = Decoder::new(&self.table, self.decoder_bytes);
        let mut body = BufReader::new(Reread::new(file.as_ref(), range.clone()));
        let mut discard = |chunk: &mut Vec<u8>| {
            chunk.clear();
            Ok(())
        };
        let mut rows = Rows::new(self.chunk_bytes, &mut discard);
        match self.decoder.decode(file, range, &mut body, &mut rows) {
            Ok(()) => Stop::Retry(format!("{} was misread", file.name())),
            Err(error) => table_stop(error),
        }
    }
}

fn open(origin: &Origin, piece: &Piece) -> Arc<dyn File> {
    Arc::new(StoredFile::new(origin, piece))
}

/// Moves each end of a piece that lies inside its file to where the file can be divided.
async fn align(table: &Table, origin: &Origin, splits: &mut [Vec<Piece>]) -> Result<(), Stop> {
    let mut inner_ends = BTreeMap::new();
    for piece in splits.iter().flatten() {
        for offset in [piece.range.start, piece.range.end] {
            if (1..piece.file_bytes).contains(&offset) {
                inner_ends.insert((piece.path.clone(), offset), open(origin, piece));
            }
        }
    }
    let alignments: Vec<_> = (inner_ends.into_iter())
        .map(|(end, file)| {
            let table = table.clone();
            compute(move || {
                let aligned = skysort_tables::align(&table, &file, end.1);
                Ok((end, aligned.map_err(table_stop)?))
            })
        })
        .collect();
    let alignments = stream::iter(alignments).buffered(ALIGNED_AT_ONCE);
    let aligned: BTreeMap<_, _> = alignments.try_collect().await?;
    for pieces in splits {
        for piece in pieces.iter_mut() {
            let moved = |offset| {
                aligned
                    .get(&(piece.path.clone(), offset))
                    .map_or(offset, |to| *to)
            };
            piece.range = moved(piece.range.start)..moved(piece.range.end);
            // Only a malformed file can have its ends cross. Reading on is sure to find the fault.
            if piece.range.end < piece.range.start {
                piece.range.end = piece.file_bytes;
            }
        }
        // An empty piece inside a file stays, since the check of that file goes through it.
        pieces.retain(|piece| piece.range.start < piece.file_bytes);
    }
    Ok(())
}
