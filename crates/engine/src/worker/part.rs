//! The last pass for a result that is not just its records, end to end: a table, one that is
//! compressed, or one that treats equal keys specially.

mod folders;

use std::ops::Range;

use skysort_core::budget::Budget;
use skysort_core::form::Form;
use skysort_core::formats::manifest::KEY_BYTES;
use skysort_core::names::{JobId, Series};
use skysort_core::records::{
    Block, Divider, Encoded, Layout, Merger, Point, Reach, Summary, Ties, Totals,
};
use skysort_core::table::Profile;
use skysort_core::task::{Group, Stop};
use skysort_tables::{Compressor, Converter, Duplicates, Encoder};

use self::folders::Folders;
pub(super) use self::folders::{BATCH_FILES, check_count};
use super::cell::{PageWriter, labelled, piece};
use super::invocation::Invocation;
use super::merge::{have_checksums, split_checksum};
use super::outbox::{Cell, Outbox};
use super::pool::Pool;
use super::stop::{io_stop, table_stop};
use crate::store::Payload;

/// Progress is counted in steps of this size.
const STEP_BYTES: usize = 64 << 10;

/// Writes the files of one span.
pub(super) struct PartWriter {
    /// Whether they are only pieces of the result's files.
    makes_pieces: bool,
    /// See [`have_checksums`].
    have_checksums: bool,
    /// See [`Self::seam`].
    proves_seams: bool,
    job: JobId,
    layout: Layout,
    form: Form,
    profile: Option<Profile>,
    ties: Ties,
    reach: Reach,
    budget: Budget,
    /// How many rows a file is expected to have.
    rows: u64,
    pool: Pool,
    outbox: Outbox,
}

/// A file that is being written.
struct Part {
    sink: Sink,
    summary: Summary,
    encoded: Encoded,
}

enum Sink {
    Records(Compressor<PageWriter>),
    Table(Box<Encoder<PageWriter>>),
}

impl PartWriter {
    /// Nothing if `group` makes intermediates, or plain records.
    pub fn new(
        invocation: &Invocation,
        group: &Group,
        pool: &Pool,
        outbox: &Outbox,
    ) -> Option<Self> {
        let form = &invocation.task.context.form;
        let is_plain = form.is_plain() && group.ties.are_ignored();
        (group.is_last() && !is_plain).then(|| Self {
            makes_pieces: group.pieces.is_some(),
            have_checksums: have_checksums(group),
            proves_seams: group.ties.unique && group.has_ready_runs(),
            job: invocation.task.context.job,
            layout: invocation.layout,
            form: form.clone(),
            profile: group.profile.clone(),
            ties: group.ties,
            reach: group.reach,
            budget: invocation.budget,
            rows: group.totals.records / u64::from(group.cells),
            pool: pool.clone(),
            outbox: outbox.clone(),
        })
    }

    /// Makes `cells`. The first of the `cuts` is where they start.
    pub fn write_all<S, B>(
        &self,
        merger: &mut Merger<S, B>,
        cells: Range<u32>,
        cuts: &[Option<Point>],
    ) -> Result<(), Stop>
    where
        S: Iterator<Item = Result<Block<B>, Stop>>,
        B: AsRef<[u8]>,
    {
        let Self { layout, ties, .. } = self;
        let table = self.form.table();
        let converter = table.map(|table| Converter::new(table, self.profile.as_ref()));
        let mut converter = converter.transpose().map_err(table_stop)?;
        let duplicates = table
            .filter(|_| ties.unique)
            .map(|it| Duplicates::new(it, self.profile.as_ref()));
        let mut duplicates = duplicates.transpose().map_err(table_stop)?.flatten();
        // No key is empty, so the first record of all is not taken for a duplicate.
        let mut last_key = Vec::new();
        let cuts = &cuts[usize::from(cells.start == 0)..];
        let mut divider = Divider::new(*ties, self.reach, *layout, cuts);
        if cells.start > 0 {
            let skip = |record: &[u8]| {
                layout.key(record).clone_into(&mut last_key);
                if let Some(duplicates) = &mut duplicates {
                    duplicates.keep(self.payload(record).0);
                }
                Ok(())
            };
            divider.take_cell(
                merger,
                |key| [self.form.first_column(key), self.form.identity(key)],
                skip,
            )?;
            check_seam(layout, &last_key, merger)?;
        }
        let mut uncounted_bytes = 0;
        for number in cells {
            let mut open = Some(self.begin(PageWriter::new(&self.pool))?);
            let mut folders = self.form.partitioned().map(|table| {
                let name = Series::Parts.file_name(self.job, number, &self.form);
                Folders::new(table, &self.outbox, number, name)
            });
            let (mut spills, seam_before) = (0, self.seam(&divider));
            let take = |record: &[u8]| {
                let key = layout.key(record);
                let is_dropped = ties.unique && last_key.starts_with(self.form.identity(key));
                if let Some(folders) = folders.as_mut().filter(|_| !is_dropped)
                    && let Some(ended) = open.take_if(|_| folders.ends_file(key))
                {
                    let (summary, pages, body) = ended.finish()?;
                    let pages = if self.makes_pieces {
                        let name = Series::Pieces.spill_name(self.job, number, spills);
                        let piece = as_piece(number, spills, summary, pages, body);
                        self.outbox.send_spill(number, name, piece)?;
                        spills += 1;
                        check_count(spills as usize, &folders.name_of(key)?)?;
                        PageWriter::new(&self.pool)
                    } else {
                        folders.add(summary, pages, false)?
                    };
                    open = Some(self.begin(pages)?);
                }
                let part = open.as_mut().expect("a file is open");
                if !is_dropped {
                    let begins_group =
                        ties.keep_together && !last_key.starts_with(self.form.first_column(key));
                    if ties.keep_together {
                        part.encoded
                            .edges
                            .push(self.reach.bytes_of(layout, record), begins_group);
                    }
                    if ties.unique || begins_group {
                        key.clone_into(&mut last_key);
                    }
                }
                if is_dropped && table.is_some_and(|table| table.lacks_identity(key)) {
                    part.encoded.dropped_nulls += 1;
                }
                uncounted_bytes += record.len();
                if uncounted_bytes >= STEP_BYTES {
                    self.outbox
                        .advance(std::mem::take(&mut uncounted_bytes) as u64);
                    self.check_memory(part)?;
                }
                let (payload, as_read) = self.payload(record);
                match &mut duplicates {
                    Some(duplicates) if is_dropped => duplicates
                        .check(layout.key(record), payload)
                        .map_err(table_stop)?,
                    Some(duplicates) => duplicates.keep(payload),
                    None => {}
                }
                let converted = match &mut converter {
                    Some(converter) => {
                        converter.convert_sorted(key, payload).map_err(table_stop)?
                    }
                    None => None,
                };
                let converted = converted.or(self.have_checksums.then_some(payload));
                part.take(key, (payload, as_read), converted, is_dropped)
            };
            divider.take_cell(
                merger,
                |key| [self.form.first_column(key), self.form.identity(key)],
                take,
            )?;
            let mut last = open.expect("a file is open");
            last.encoded.taken += self.seam(&divider).without(seam_before);
            let (summary, pages, body) = last.finish()?;
            let has_records = summary.totals.records > 0;
            if has_records {
                last_key.clone_from(&summary.last_key);
            }
            check_seam(layout, &last_key, merger)?;
            if self.makes_pieces {
                self.outbox.send(Cell {
                    number,
                    object: Some(as_piece(number, spills, summary, pages, body)),
                    summary: None,
                })?;
            } else if let Some(mut folders) = folders.filter(|_| has_records) {
                folders.add(summary, pages, true)?;
            } else {
                let payload = pages.into_payload();
                (self.outbox).send(labelled(number, described(summary, &payload), payload))?;
            }
        }
        Ok(())
    }

    /// A checksum of the key by which the next cell of `divider` tells its first duplicates. The first cell of a span has
    /// that from a row which another worker accounts for, and which may have been misread from a ready run. So each cell
    /// adds to the proof the checksum that it ends with, and takes away the one that it began with. They cancel out if
    /// all neighbours agree.
    fn seam(&self, divider: &Divider<'_>) -> Totals {
        let key = divider.shared_key().filter(|_| self.proves_seams);
        Totals {
            records: 0,
            ..key.map(Totals::of).unwrap_or_default()
        }
    }

    /// The payload of `record`, and what that adds to the job's proof.
    #[inline]
    fn payload<'a>(&self, record: &'a [u8]) -> (&'a [u8], Totals) {
        match self.layout.payload(record) {
            payload if self.have_checksums => split_checksum(payload),
            payload => (payload, Totals::of(payload)),
        }
    }

    /// Fails if what the encoder of `part` keeps about its columns and pages will not fit.
    fn check_memory(&self, part: &Part) -> Result<(), Stop> {
        let Sink::Table(encoder) = &part.sink else {
            return Ok(());
        };
        let bytes = encoder.overhead_bytes(self.rows);
        if bytes <= self.budget.encoder_overhead_bytes() {
            return Ok(());
        }
        let fits = |budget: Budget| budget.encoder_overhead_bytes() >= bytes / 2 * 3;
        Err(Stop::Memory {
            error: "the result has too many columns for a worker's memory".to_owned(),
            enough: self.budget.memory_for(fits),
        })
    }

    /// Begins a file at the end of `pages`.
    fn begin(&self, pages: PageWriter) -> Result<Part, Stop> {
        let sink = match self.form.table() {
            Some(table) => {
                let encoder = Encoder::new(
                    table,
                    self.profile.as_ref(),
                    self.budget.codec_bytes(),
                    pages,
                );
                let mut encoder = Box::new(encoder.map_err(table_stop)?);
                if self.makes_pieces {
                    encoder.make_piece();
                }
                Sink::Table(encoder)
            }
            None => {
                let file = Compressor::new(self.form.compression(), pages).map_err(io_stop)?;
                Sink::Records(file)
            }
        };
        let part = Part {
            sink,
            summary: Summary::default(),
            encoded: Encoded::default(),
        };
        self.check_memory(&part).map(|()| part)
    }
}

/// The `summary` of a finished file, as a manifest has it once that is `payload`.
fn described(mut summary: Summary, payload: &Payload) -> Summary {
    summary.clip(KEY_BYTES);
    let encoded = summary.encoded.get_or_insert_default();
    (encoded.bytes, encoded.crc32) = (payload.bytes(), payload.crc32);
    summary
}

/// The piece of `cell` that follows so many `spills`, and has its `body` there in `pages`.
fn as_piece(
    cell: u32,
    spills: u32,
    mut summary: Summary,
    mut pages: PageWriter,
    body: Range<u64>,
) -> Payload {
    summary.clip(KEY_BYTES);
    let ends = [body.start, body.end, u64::MAX].map(|end| end.min(pages.bytes() as u64) as usize);
    let thirds = pages.take_payloads(&ends).try_into();
    piece(
        cell,
        spills,
        summary,
        thirds.expect("there is one for each end"),
    )
}

/// Fails if the next record of `merger`, which starts a file, comes before `last_key`. The commit's
/// proof has only the first [`KEY_BYTES`] of both keys, so it is here that they are compared whole.
fn check_seam<S, B>(layout: &Layout, last_key: &[u8], merger: &mut Merger<S, B>) -> Result<(), Stop>
where
    S: Iterator<Item = Result<Block<B>, Stop>>,
    B: AsRef<[u8]>,
{
    merger.take_while(None, |next| match layout.key(next) < last_key {
        true => Err(Stop::Retry(
            "two files of the result would be out of order".to_owned(),
        )),
        false => Ok(false),
    })
}

impl Part {
    /// Ends the file. Gives what its records add up to, the pages that end with it, and where its body lies if it is a piece.
    fn finish(mut self) -> Result<(Summary, PageWriter, Range<u64>), Stop> {
        let (pages, body) = match self.sink {
            Sink::Records(file) => (file.finish().map_err(io_stop)?, 0..u64::MAX),
            Sink::Table(encoder) => encoder.finish_piece().map_err(table_stop)?,
        };
        self.summary.encoded = Some(Box::new(self.encoded));
        Ok((self.summary, pages, body))
    }

    /// Accounts for the record that has `key` and `payload`, and unless it is dropped, writes it as
    /// it has been `converted`.
    #[inline]
    fn take(
        &mut self,
        key: &[u8],
        (payload, as_read): (&[u8], Totals),
        converted: Option<&[u8]>,
        is_dropped: bool,
    ) -> Result<(), Stop> {
        self.encoded.taken += as_read;
        let as_written = converted.map_or(as_read, Totals::of);
        if is_dropped {
            self.encoded.dropped += as_written;
            return Ok(());
        }
        self.summary.push(key, as_written);
        let payload = converted.unwrap_or(payload);
        match &mut self.sink {
            Sink::Records(file) => file.write(payload).map_err(io_stop),
            Sink::Table(encoder) => encoder.push(payload).map_err(table_stop),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use skysort_core::records::{Place, Row, RowEstimate};
    use tokio::sync::mpsc;
    use tokio_util::sync::CancellationToken;

    use super::*;

    /// Writes `cells` of two, from a source of two blocks. Each has one row, whose key has one of
    /// the `ends` after all that a manifest keeps.
    fn write(ends: [u8; 2], cells: Range<u32>) -> Result<(), Stop> {
        let rows = RowEstimate {
            row_bytes: 300,
            key_bytes: 257,
            expansion_percent: 100,
            whole_files: false,
        };
        let layout = Layout::Rows { rows };
        let (uploads, _queue) = mpsc::unbounded_channel();
        let writer = PartWriter {
            makes_pieces: false,
            have_checksums: false,
            proves_seams: false,
            job: JobId([0; 6]),
            layout,
            form: Form::default(),
            profile: None,
            ties: Ties::default(),
            reach: Reach::default(),
            budget: Budget::new(layout, Budget::MIN_MEMORY_BYTES),
            rows: 1,
            pool: Pool::new(4096, 16),
            outbox: Outbox {
                uploads,
                halted: CancellationToken::new(),
                meter: Arc::default(),
            },
        };
        let place = |object| Place { object, offset: 0 };
        let blocks = ends.into_iter().zip(0..).map(|(end, object)| {
            let key = &[&[b'x'; KEY_BYTES][..], &[end]].concat();
            let mut records = Vec::new();
            Row {
                key,
                payload: b"row",
            }
            .write(&mut records);
            let place = place(object);
            Ok(Block { place, records })
        });
        let point = |object| {
            let place = place(object);
            Some(Point { source: 0, place })
        };
        let cuts = &[point(0), point(1), None][cells.start as usize..=cells.end as usize];
        writer.write_all(&mut Merger::new(layout, [blocks])?, cells, cuts)
    }

    #[test]
    fn whole_keys_are_compared_from_one_file_to_the_next() {
        for cells in [0..2, 0..1, 1..2] {
            assert!(write([1, 2], cells.clone()).is_ok());
            assert!(write([1, 1], cells.clone()).is_ok());
            let error = write([2, 1], cells).unwrap_err();
            assert!(error.to_string().contains("out of order"), "{error}");
        }
    }
}
