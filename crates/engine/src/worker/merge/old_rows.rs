//! Decoding a ready run of rows. A decoder pushes its rows and a merge pulls them, so each run has a thread.

use std::io::{self, BufRead, Read};
use std::ops::Range;
use std::sync::{Arc, mpsc};

use bytes::Bytes;
use skysort_core::budget::Budget;
use skysort_core::group::ReadyPlaces;
use skysort_core::records::{Block, Layout, Place, Row};
use skysort_core::table::{Compression, Format, Table};
use skysort_core::task::Stop;
use skysort_tables::{Decoder, Error, File, ResultFile, Rows, head_of_pieces};

use tokio::runtime::Handle;

use super::chunks::{Excerpt, OldFile};
use super::counted::{CHECKSUM_BYTES, append_checksum};
use super::old_files::{Order, damage_stop};
use super::old_parquet::OldParquet;
use super::source::Blocks;
use crate::worker::pool::Page;
use crate::worker::stop::{input_stop, io_stop, table_stop};

/// What decodes the files of one run.
pub(super) struct Decoding {
    pub table: Table,
    pub layout: Layout,
    pub budget: Budget,
    pub places: ReadyPlaces,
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

/// The file that a decoder is told to read for an excerpt, which of its bytes, and the head that those lack.
type Opened = (Arc<dyn File>, Range<u64>, Vec<u8>);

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
        // The runtime has only a few threads for blocking, and every run needs its own until the merge ends.
        let (runtime, (detached, is_detached)) = (Handle::current(), mpsc::channel::<()>());
        drop(std::thread::spawn(move || {
            // Detaching a thread that is just ending can crash glibc.
            let (_, _context) = (is_detached.recv(), runtime.enter());
            let send = |records| {
                let place = Place::default();
                (sender.send(Ok(Some(Block { place, records })))).map_err(|_| Stop::Yield)
            };
            let end = self.decode(&files, &mut body, send);
            let _ = sender.send(body.stop.map_or(end, Err).map(|()| None));
        }));
        drop(detached);
        // A thread that has panicked must not look like one that is done.
        std::iter::from_fn(move || receiver.recv().unwrap_or(Err(Stop::Yield)).transpose())
    }

    fn decode(
        &self,
        files: &[Excerpt],
        body: &mut Body,
        send: impl Fn(Bytes) -> Result<(), Stop>,
    ) -> Result<(), Stop> {
        let is_parquet = self.table.output == Format::Parquet;
        // A piece of text is decoded as a file, and its first row must not be judged as a file's is.
        let table = self.table.clone().with(|it| it.is_result = !is_parquet);
        let mut decoder = Decoder::new(&table, self.decoder_bytes()).counting_lines_to(0);
        let mut order = Order::new(self.layout);
        for excerpt @ Excerpt { file, bytes, .. } in files {
            let refuse = |symptom: &str| self.refusal(file, symptom);
            let stop = |error| match error {
                Error::Memory { error, bytes } if is_parquet && self.is_checked => {
                    self.lack(error, bytes)
                }
                Error::Input(error) | Error::Memory { error, .. } => refuse(&error),
                other => table_stop(other),
            };
            let (source, mut range, head) = self.open(excerpt)?;
            let checksums =
                is_parquet.then(|| ResultFile::new(&table, &*source, self.decoder_bytes()));
            let mut checksums = checksums.transpose().map_err(stop)?;
            let miscounted = || refuse("it does not have the rows that its manifest lists");
            let mut stored = Read::chain(&head[..], body.take(bytes.end - bytes.start));
            // Row groups that are passed over are still downloaded, for their stretch's CRC.
            let (passed_bytes, passed_rows) = (checksums.as_ref()).map_or((0, 0), |it| {
                it.groups_within(range.start, excerpt.skipped_rows)
            });
            let passing = io::copy(&mut (&mut stored).take(passed_bytes), &mut io::sink());
            range.start += passing.map_err(io_stop)?;
            let mut left_rows = self.layout.count(excerpt.record_bytes) - passed_rows;
            let mut unwanted_rows = excerpt.skipped_rows - passed_rows;
            let mut deliver = |chunk: &mut Vec<u8>| {
                let rows = order.count(chunk).map_err(refuse);
                let sent = rows.and_then(|rows| {
                    left_rows = left_rows.checked_sub(rows).ok_or_else(miscounted)?;
                    let unwanted = unwanted_rows.min(rows);
                    chunk.drain(
                        ..Row::all(chunk)
                            .take(unwanted as usize)
                            .map(|it| it.bytes())
                            .sum::<usize>(),
                    );
                    unwanted_rows -= unwanted;
                    if chunk.is_empty() {
                        return Ok(());
                    }
                    send(match &mut checksums {
                        Some(checksums) => with_checksums(chunk, rows - unwanted, |row| {
                            checksums.checksum(&table, row)
                        }),
                        None => {
                            std::mem::replace(chunk, Vec::with_capacity(chunk.capacity())).into()
                        }
                    })
                });
                sent.map_err(io::Error::other)
            };
            let mut rows = Rows::new(self.places.block_bytes as usize, &mut deliver);
            let decoded = decoder.decode(&source, range, &mut stored, &mut rows);
            decoded.and_then(|()| Ok(rows.flush()?)).map_err(stop)?;
            if left_rows > 0 {
                return Err(miscounted());
            }
        }
        Ok(())
    }

    fn open(&self, excerpt: &Excerpt) -> Result<Opened, Stop> {
        let Excerpt { file, bytes, .. } = excerpt;
        if self.table.output == Format::Parquet {
            let opened = futures::executor::block_on(tokio::spawn(OldParquet::open(file.clone())));
            let opened = opened.map_err(|_| Stop::Yield)?.map_err(input_stop)?;
            return Ok((Arc::new(opened), bytes.clone(), Vec::new()));
        }
        let head = self.head(file, bytes)?;
        let (url, bytes) = (file.url(), head.len() as u64 + bytes.end - bytes.start);
        Ok((Arc::new(WholeFile { url, bytes }), 0..bytes, head))
    }

    /// The memory of one decoder. Those of Parquet share what the plan has set aside, and half of any that a larger worker has.
    fn decoder_bytes(&self) -> u64 {
        let spare_bytes = self.budget.decoder_bytes() - self.budget.codec_bytes();
        match self.table.output {
            Format::Parquet => {
                (self.places.reserved_bytes + spare_bytes / 2) / self.places.after.len() as u64
            }
            _ => self.budget.decoder_bytes(),
        }
    }

    /// The `error` of a decoder that needs so many `bytes`.
    fn lack(&self, error: String, bytes: u64) -> Stop {
        let all_bytes = self.budget.codec_bytes() + 2 * bytes * self.places.after.len() as u64;
        let enough = self.budget.memory_for(|it| it.decoder_bytes() >= all_bytes);
        Stop::Memory { error, enough }
    }

    /// Why the rows of `file` cannot be merged. Until its bytes are proved, they may have been misread.
    fn refusal(&self, file: &OldFile, symptom: &str) -> Stop {
        match self.is_checked {
            true => Stop::Abort(format!(
                "{} matches its checksum, but is not what its manifest describes: {symptom}",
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

/// Empties `chunk`, and gives its `rows`, each with its `checksum`.
fn with_checksums(
    chunk: &mut Vec<u8>,
    rows: u64,
    mut checksum: impl FnMut(Row<'_>) -> u32,
) -> Bytes {
    let (mut block, mut rest) = (
        vec![0; chunk.len() + rows as usize * CHECKSUM_BYTES],
        &chunk[..],
    );
    let mut room = &mut block[..];
    while let Some(row) = Row::first(rest) {
        room[..row.bytes()].copy_from_slice(&rest[..row.bytes()]);
        let bytes = append_checksum(room, checksum(row));
        (rest, room) = (&rest[row.bytes()..], &mut room[bytes..]);
    }
    chunk.clear();
    block.into()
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
