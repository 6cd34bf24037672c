//! Decoding a ready run of text. A decoder pushes its rows and a merge pulls them, so each run has a thread.

use std::io::{self, BufRead, Read};
use std::ops::Range;
use std::sync::{Arc, mpsc};

use bytes::Bytes;
use skysort_core::records::{Block, Layout, Place};
use skysort_core::table::{Compression, Table};
use skysort_core::task::Stop;
use skysort_tables::{Decoder, Error, File, Rows, head_of_pieces};

use super::chunks::{Excerpt, OldFile};
use super::old_files::{Order, damage_stop};
use super::source::Blocks;
use crate::worker::pool::Page;
use crate::worker::stop::table_stop;

/// What decodes the files of one run.
pub(super) struct Decoding {
    pub table: Table,
    pub layout: Layout,
    pub decoder_bytes: u64,
    pub block_bytes: usize,
    /// Whether their stored bytes have been proved.
    pub is_checked: bool,
}

/// The stored bytes of a run's files, end to end.
struct Body {
    chunks: Blocks,
    chunk: Option<Page>,
    taken: usize,
    /// Why the download has failed. A decoder may blame the file for that.
    stop: Option<Stop>,
}

/// A file that is decoded from its start to its end, which takes no other read.
struct WholeFile {
    url: String,
    bytes: u64,
}

impl Decoding {
    /// The rows of the `files`, whose stored bytes are `chunks`. They are decoded one block ahead of their reader.
    pub fn start(
        self,
        files: Vec<Excerpt>,
        chunks: Blocks,
    ) -> impl Iterator<Item = Result<Block<Bytes>, Stop>> + Send {
        let (sender, receiver) = mpsc::sync_channel(1);
        let mut body = Body {
            chunks,
            chunk: None,
            taken: 0,
            stop: None,
        };
        tokio::task::spawn_blocking(move || {
            let send = |records| {
                let place = Place::default();
                (sender.send(Ok(Some(Block { place, records })))).map_err(|_| Stop::Yield)
            };
            let end = self.decode(&files, &mut body, send);
            let _ = sender.send(body.stop.map_or(end, Err).map(|()| None));
        });
        // A thread that has panicked must not look like one that is done.
        std::iter::from_fn(move || receiver.recv().unwrap_or(Err(Stop::Yield)).transpose())
    }

    fn decode(
        &self,
        files: &[Excerpt],
        body: &mut Body,
        send: impl Fn(Bytes) -> Result<(), Stop>,
    ) -> Result<(), Stop> {
        let mut decoder = Decoder::new(&self.table, self.decoder_bytes).counting_lines_to(0);
        let mut order = Order::new(self.layout);
        for Excerpt {
            file,
            bytes,
            record_bytes,
            ..
        } in files
        {
            let refuse = |symptom: &str| self.refusal(file, symptom);
            let miscounted = || refuse("it does not have the rows that its manifest lists");
            let mut left_rows = self.layout.count(*record_bytes);
            let mut deliver = |chunk: &mut Vec<u8>| {
                let rows = order.count(chunk).map_err(refuse);
                let sent = rows.and_then(|rows| {
                    left_rows = left_rows.checked_sub(rows).ok_or_else(miscounted)?;
                    send(std::mem::replace(chunk, Vec::with_capacity(chunk.capacity())).into())
                });
                sent.map_err(io::Error::other)
            };
            let mut rows = Rows::new(self.block_bytes, &mut deliver);
            let (head, stored_bytes) = (self.head(file, bytes)?, bytes.end - bytes.start);
            let (url, bytes) = (file.url(), head.len() as u64 + stored_bytes);
            let whole: Arc<dyn File> = Arc::new(WholeFile { url, bytes });
            let mut stored = Read::chain(&head[..], body.take(stored_bytes));
            let decoded = decoder.decode(&whole, 0..bytes, &mut stored, &mut rows);
            match decoded.and_then(|()| Ok(rows.flush()?)) {
                Err(Error::Input(error) | Error::Memory { error, .. }) => Err(refuse(&error)),
                other => other.map_err(table_stop),
            }?;
            if left_rows > 0 {
                return Err(miscounted());
            }
        }
        Ok(())
    }

    /// Why the rows of `file` cannot be merged. Once its bytes are proved, the cause is how this job reads them.
    fn refusal(&self, file: &OldFile, symptom: &str) -> Stop {
        match self.is_checked {
            true => Stop::Abort(format!(
                "{} matches its checksum, but this sort reads it otherwise than the one that made it, \
                 whose key types and options it needs: {symptom}",
                file.url()
            )),
            false => damage_stop(file.damaged(symptom), false),
        }
    }

    /// What must precede the pieces at these `bytes` of `file`, for them to be a file.
    fn head(&self, file: &OldFile, bytes: &Range<u64>) -> Result<Vec<u8>, Stop> {
        let is_named = |it: &Compression| file.pin.path.ends_with(it.extension());
        let compression = [Compression::Gzip, Compression::Zstd]
            .into_iter()
            .find(is_named);
        let mut table = self.table.clone();
        table.compression = compression.unwrap_or_default();
        match bytes.start {
            0 => Ok(Vec::new()),
            _ => head_of_pieces(&table).map_err(table_stop),
        }
    }
}

impl BufRead for Body {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if (self.chunk.as_ref()).is_none_or(|it| it.as_ref().len() == self.taken) {
            // The download may be waiting for this page.
            (self.chunk, self.taken) = (None, 0);
            match self.chunks.next().transpose() {
                Ok(block) => self.chunk = block.map(|it| it.records),
                Err(stop) => return Err(io::Error::other(self.stop.get_or_insert(stop).clone())),
            }
        }
        Ok((self.chunk.as_ref()).map_or(&[], |it| &it.as_ref()[self.taken..]))
    }

    fn consume(&mut self, bytes: usize) {
        self.taken += bytes;
    }
}

impl Read for Body {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = self.fill_buf()?.read(buffer)?;
        self.consume(bytes);
        Ok(bytes)
    }
}

impl File for WholeFile {
    fn name(&self) -> &str {
        &self.url
    }

    fn bytes(&self) -> u64 {
        self.bytes
    }

    fn read(&self, _: Range<u64>) -> io::Result<Bytes> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
