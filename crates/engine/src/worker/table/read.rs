//! Reading splits of a table as rows.
//!
//! A split's ends are only near rows. They are first [aligned](super::align), in a way
//! that its neighbours agree with. What lies between them is then downloaded and checked as any
//! other input is.

use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, stream};
use skysort_core::facts::{Census, Sifted};
use skysort_core::input::{Evidence, Selection};
use skysort_core::plan::MAX_COUNTED_BYTES;
use skysort_core::report::MAX_NOTICES;
use skysort_core::table::{FileProfile, Format, Profile, Table};
use skysort_core::task::{Stop, Work};
use skysort_tables::{Decoder, DeleteReader, DeletedRows, Error, File, Rows};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use super::align::{Aligner, Stretch};
use super::body::{Download, Reread};
use super::excerpts::Excerpts;
use crate::columns::Columns;
use crate::worker::invocation::Invocation;
use crate::worker::outbox::Outbox;
use crate::worker::pieces::confirm::confirm;
use crate::worker::pieces::{self, Origin};
use crate::worker::stop::{store_stop, table_stop};

/// The computing thread's end of a download of a table.
pub(in crate::worker) struct TableReader {
    table: Table,
    decoder: Decoder,
    deletes: DeleteReader,
    decoder_bytes: u64,
    chunk_bytes: usize,
    /// Whether it reads for `verify`, and not for a job that can be resumed.
    is_scan: bool,
    download: Download,
    /// Where excerpts come from, and what reads them.
    source: (Origin, Handle),
    /// What is left to read.
    splits: mpsc::UnboundedReceiver<Result<Vec<Stretch>, Stop>>,
}

/// What a split showed, besides its rows.
pub(in crate::worker) struct Reading {
    pub evidence: Evidence,
    /// If the result is Parquet, the files whose columns make up those of all the rows.
    pub profiles: Vec<FileProfile>,
    /// What those add up to.
    pub profile: Option<Profile>,
    /// The first notes on lines that were left out.
    pub notes: Vec<String>,
    /// That of each key, if one is only guessed to be text.
    pub census: Vec<Census>,
    /// The rows that were left out, and the file of those that were set aside.
    pub sifted: (Sifted, Vec<u8>),
}

impl TableReader {
    /// Starts to download `selection` of the task's table, and goes on until the handles are dropped.
    pub async fn open(
        invocation: &Invocation,
        outbox: &Outbox,
        selection: &Selection,
    ) -> Result<([AbortOnDropHandle<()>; 2], Self), Stop> {
        let table = invocation.task.context.form.table().cloned();
        let table = table.ok_or_else(|| Stop::Abort("a task has rows, but no table".to_owned()))?;
        let origin = Origin::new(&invocation.stores, &selection.folder).map_err(store_stop)?;
        let planned = pieces::resolve(invocation, selection).await?;
        let (to_download, mut aligned) = mpsc::channel(1);
        let (to_decoder, splits) = mpsc::unbounded_channel();
        let is_scan = matches!(invocation.task.work, Work::Scan(_));
        let aligner = Aligner::new(table.clone(), origin.clone(), outbox, is_scan);
        let aligning = aligner.feed(planned, to_download, to_decoder);
        let aligning = AbortOnDropHandle::new(tokio::spawn(aligning));
        let aligned = stream::poll_fn(move |context| aligned.poll_recv(context)).boxed();
        let (downloading, chunks) =
            pieces::read_in_turn(invocation, outbox, &selection.folder, aligned, u64::MAX).await?;
        let decoder_bytes = invocation.budget.decoder_bytes();
        // A scan stores no bad rows.
        let counted_bytes = match is_scan {
            true => 0,
            false => (invocation.task.context.counted_bytes).unwrap_or(MAX_COUNTED_BYTES),
        };
        let reader = Self {
            deletes: super::deletes::reader(invocation, outbox, &table).await?,
            decoder: Decoder::new(&table, decoder_bytes).counting_lines_to(counted_bytes),
            table,
            decoder_bytes,
            chunk_bytes: invocation.budget.chunk_bytes() as usize,
            is_scan,
            download: Download::new(chunks, outbox.clone()),
            source: (origin, Handle::current()),
            splits,
        };
        Ok(([aligning, downloading], reader))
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
        let (mut notes, mut unconfirmed) = (Vec::new(), Vec::new());
        let confirms = self.table.edits.may_reject() && !self.is_scan && !self.source.0.is_local();
        let stretches = self.splits.blocking_recv().unwrap_or(Err(Stop::Yield))?;
        let stretches = stretches
            .into_iter()
            .filter(|it| !it.piece.range.is_empty());
        for Stretch {
            file,
            piece,
            excerpts,
        } in stretches
        {
            let range = piece.range.clone();
            let deleted = self.deletes.rows_of(&piece.path, &*file, range.clone());
            let deleted = deleted.map_err(table_stop)?;
            self.decoder.leave_out(deleted.clone());
            let is_undivided = range == (0..file.bytes()) || self.table.format == Format::Parquet;
            (self.download.outbox).decode_undivided(is_undivided.then(|| file.name()));
            let shared =
                (confirms && excerpts.is_none() && !piece.is_whole()).then(|| piece.clone());
            shared.iter().for_each(|_| self.begin_crc());
            let body: &mut dyn BufRead = match excerpts {
                Some(ranges) => &mut Excerpts::new(
                    &self.source,
                    &self.download.outbox,
                    piece,
                    ranges,
                    self.decoder_bytes,
                ),
                None => &mut (&mut self.download).take(range.end - range.start),
            };
            match self.decoder.decode(&file, range.clone(), body, &mut rows) {
                // The bad rows of earlier files may have taken the memory, so one file alone shows nothing.
                Err(error @ Error::Memory { .. }) if self.table.edits.sets_aside => {
                    return Err(table_stop(error));
                }
                Err(Error::Input(_) | Error::Memory { .. }) => {
                    return Err(self.blame(&file, range, deleted));
                }
                other => other.map_err(table_stop)?,
            }
            unconfirmed.extend(shared.map(|piece| (piece, self.end_crc())));
            for note in self.decoder.notes() {
                let note = format!("{}: {note}", file.name());
                self.download.outbox.notify(note.clone());
                notes.extend((notes.len() <= MAX_NOTICES).then_some(note));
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
        let sifted = self.decoder.take_sifted();
        if !sifted.1.is_empty() {
            let ((origin, runtime), halted) = (&self.source, self.download.outbox.halted.clone());
            let confirm = halted.run_until_cancelled_owned(confirm(origin.clone(), unconfirmed));
            let confirmed = futures::executor::block_on(runtime.spawn(confirm));
            confirmed.ok().flatten().ok_or(Stop::Yield)??;
        }
        let columns = Columns::of(&self.table, profiles).map_err(Stop::Abort)?;
        Ok(Reading {
            evidence,
            notes,
            census: self.decoder.take_census(),
            sifted,
            profile: columns.as_ref().map(|it| it.profile.clone()),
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
    fn blame(&mut self, file: &Arc<dyn File>, range: Range<u64>, deleted: DeletedRows) -> Stop {
        self.decoder = Decoder::new(&self.table, self.decoder_bytes).counting_lines_to(0);
        self.decoder.leave_out(deleted);
        let mut body = BufReader::new(Reread::new(file.as_ref(), range.clone()));
        let mut discard = |chunk: &mut Vec<u8>| {
            chunk.clear();
            Ok(())
        };
        let mut rows = Rows::new(self.chunk_bytes, &mut discard);
        match self.decoder.decode(file, range, &mut body, &mut rows) {
            Ok(()) => Stop::Retry(format!("{} was misread", file.name())),
            Err(error) if error.is_of_bad_rows() && !self.is_scan => {
                Stop::BadRows(error.to_string())
            }
            Err(error) => table_stop(error),
        }
    }
}
