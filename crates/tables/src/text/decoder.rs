//! Turning a stretch of a file of text into rows.

use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;
use std::sync::Arc;

use skysort_core::records::Row;
use skysort_core::table::{Format, Profile, Table};

use super::align::own_table_of;
use super::csv::{Syntax, first_line, header, title};
use super::fault::Stop;
use super::folders::top;
use super::keys::RowMaker;
use super::lines;
use super::scanner::{Record, Scanner};
use super::source::{self, BOM, StoredText};
use super::window::Window;
use crate::census::Counter;
use crate::listing::job_of;
use crate::parquet::Profiler;
use crate::{Error, File, MAX_RECORD_BYTES, Rows};

/// How far into a file a fault can be and still get the number of its line. Reading that much
/// again takes a function about half a minute.
const MAX_DIAGNOSED_BYTES: u64 = 2 << 30;

/// How much of the end of a record is searched for backslashes.
const LOOKBACK_BYTES: u64 = 4 << 10;

/// See [`crate::Decoder`].
pub struct Decoder {
    table: Table,
    memory_bytes: u64,
    window: Window,
    maker: RowMaker,
    /// What learns the columns, if the result is Parquet.
    profiler: Option<Profiler>,
    /// On the lines that the last read left out, other than those that the table names.
    notes: Vec<String>,
}

impl Decoder {
    pub fn new(table: &Table, memory_bytes: u64) -> Self {
        Self {
            table: table.clone(),
            memory_bytes,
            window: Window::default(),
            maker: RowMaker::new(table),
            profiler: (table.output == Format::Parquet).then(|| Profiler::new(table)),
            notes: Vec::new(),
        }
    }

    pub fn decode(
        &mut self,
        file: &Arc<dyn File>,
        range: Range<u64>,
        body: &mut dyn BufRead,
        counter: &mut Counter,
        rows: &mut Rows<'_>,
    ) -> Result<(), Error> {
        let (source, own) = match range.start {
            0 => (StoredText::open(&mut *body, self.memory_bytes)?, None),
            _ => {
                let own = own_table_of(&self.table, file.as_ref())?.into_owned();
                (StoredText::plain(&mut *body), Some(own))
            }
        };
        match self.read(source, file.as_ref(), &range, own, counter, |row| {
            rows.push(row)
        }) {
            Ok(()) => Ok(()),
            Err(Stop::Fault { at, what }) if range != (0..file.bytes()) => {
                // If the bytes were damaged on the way, their end says so.
                io::copy(body, &mut io::sink())?;
                let offset = range.start + self.window.bytes_before + at as u64;
                Err(self.diagnose(file.as_ref(), offset, what))
            }
            Err(stop) => Err(self.locate(stop, file.as_ref())),
        }
    }

    pub fn take_profile(&mut self) -> Option<Profile> {
        self.profiler.as_mut().map(Profiler::take)
    }

    pub fn notes(&self) -> &[String] {
        &self.notes
    }

    /// Gives `take` the rows of `source`, which is `range` of `file`. That begins at the file's
    /// start, unless its `own` table is known. Then it begins with a record.
    fn read(
        &mut self,
        mut source: StoredText<'_>,
        file: &dyn File,
        range: &Range<u64>,
        own: Option<Table>,
        counter: &mut Counter,
        mut take: impl FnMut(Row<'_>) -> io::Result<()>,
    ) -> Result<(), Stop> {
        let Self {
            table,
            window,
            maker,
            profiler,
            notes,
            ..
        } = self;
        let (name, path) = (file.name(), file.path());
        let offset = range.start;
        let may_be_one_line = *range == (0..file.bytes())
            && table.format != Format::Jsonl
            && !table.is_result
            && job_of(path).is_none();
        let mut may_be_header = own.is_none() && job_of(path).is_none();
        maker.start_file(path);
        window.clear();
        notes.clear();
        let (mut scanner, mut start) = loop {
            window.advance(0, &mut source)?;
            if let Some(own) = &own {
                let mut scanner = Scanner::of_file(table, own, path)?;
                // Only a blank line can belong to the record before it.
                if own.dialect.is_some() && matches!(window.text(), [b'\r' | b'\n', ..]) {
                    scanner.follow(&file.read(offset.saturating_sub(LOOKBACK_BYTES)..offset)?);
                }
                break (scanner, 0);
            }
            if let Some((own, start)) = top(table, path, window.text(), window.is_last)? {
                *notes = title::notes(&own, window.text(), window.is_last);
                notes.retain(|note| !table.guesses.notes.contains(note));
                break (Scanner::of_file(table, &own, path)?, start);
            }
        };
        loop {
            if may_be_one_line
                && window.is_last
                && window.lines_before == 0
                && lines::end_with_returns(window.text())
            {
                return Err(Stop::lone_return(0));
            }
            let visit = |record: Record<'_>| {
                if std::mem::take(&mut may_be_header) {
                    first_line::check_start(table, record.bytes())
                        .map_err(|what| Stop::fault(record.start(), what))?;
                }
                let mut row = maker.row(&record, counter)?;
                counter.locate(|| format!("{path}, {}", window.place(offset, record.start())));
                if let Some(profiler) = profiler {
                    let place = || format!("{name}, {}", window.place(offset, record.start()));
                    row.payload = (profiler.observe(row.payload, place))
                        .map_err(|what| Stop::fault(record.start(), what))?;
                }
                Ok(take(row)?)
            };
            let rest = scanner.scan(window.text(), start, window.is_last, visit)?;
            if window.is_last {
                return Ok(());
            }
            window.advance(rest, &mut source)?;
            start = 0;
        }
    }

    /// The error for what stopped the last read, which began at the start of `file`.
    fn locate(&self, stop: Stop, file: &dyn File) -> Error {
        stop.in_file(file.name(), self.window.lines_before, self.window.text())
    }

    /// The error for a part of `file` in which `what` seemed wrong at `offset`.
    ///
    /// The file is read from its start. That counts the lines, and finds the first fault, which
    /// may have misplaced the ends of the part.
    pub(super) fn diagnose(&mut self, file: &dyn File, offset: u64, what: String) -> Error {
        if offset <= MAX_DIAGNOSED_BYTES {
            // What the fault has ruled out would be held against the first row.
            self.take_profile();
            // A misplaced end is misplaced because of a fault in the next record or two.
            let end = file.bytes().min(offset + 4 * MAX_RECORD_BYTES as u64);
            let again = BufReader::with_capacity(
                MAX_RECORD_BYTES,
                Again {
                    file,
                    range: 0..end,
                },
            );
            match self.read(
                StoredText::plain(again),
                file,
                &(0..end),
                None,
                &mut Counter::default(),
                |_| Ok(()),
            ) {
                // A record that was cut at `end` is no fault of the file's.
                Err(Stop::Fault { at, .. })
                    if end < file.bytes()
                        && self.window.bytes_before + (at + MAX_RECORD_BYTES) as u64 >= end => {}
                Err(stop) => return self.locate(stop, file),
                Ok(()) => {}
            }
        }
        Error::Input(format!("{}, after byte {offset}: {what}", file.name()))
    }
}

/// Where the rows begin in a file that starts with `text`, or nothing if more is needed to tell.
pub fn rows_start(table: &Table, text: &[u8], is_last: bool) -> Result<Option<usize>, Stop> {
    if let Some(what) = source::refusal(text) {
        return Err(Stop::fault(0, what));
    }
    let Some(skipped) = lines::skipped_end(table.skip_lines, text, is_last)? else {
        return Ok(None);
    };
    let start = skipped + after_bom(&text[skipped..]);
    match Syntax::of(table).zip(table.dialect.as_ref()) {
        Some((syntax, dialect)) => header::skip(text, start, is_last, syntax, dialect),
        None => Ok(Some(start)),
    }
}

/// Where `text` starts, after any byte order mark.
pub fn after_bom(text: &[u8]) -> usize {
    if text.starts_with(BOM) { BOM.len() } else { 0 }
}

/// Reads a range of a file. Its bytes can only change the text of an error, so they go unchecked.
struct Again<'a> {
    file: &'a dyn File,
    range: Range<u64>,
}

impl Read for Again<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let end = self.range.end.min(self.range.start + buffer.len() as u64);
        if self.range.start == end {
            return Ok(0);
        }
        let bytes = self.file.read_unchecked(self.range.start..end)?;
        self.range.start = end;
        bytes.as_ref().read(buffer)
    }
}
