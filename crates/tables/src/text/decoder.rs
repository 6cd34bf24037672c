//! Turning a stretch of a file of text into rows.

use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;
use std::sync::Arc;

use skysort_core::plan::MAX_COUNTED_BYTES;
use skysort_core::records::Row;
use skysort_core::table::{Format, Profile, Table, find_columns};

use super::align::own_table_of;
use super::csv::{Syntax, directive, header, second_line, title};
use super::fault::{Stop, count_lines};
use super::folders::{awaits_rows, top};
use super::keys::RowMaker;
use super::lines;
use super::scanner::{Bad, Record, Scanner};
use super::shortcut::Shortcut;
use super::source::{self, BOM, StoredText};
use super::window::Window;
use crate::census::Counter;
use crate::listing::job_of;
use crate::parquet::Profiler;
use crate::transform::names::Rival;
use crate::transform::{Account, BadRow, SET_ASIDE};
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
    shortcut: Option<Shortcut>,
    /// On the lines that the last read left out, other than those that the table names.
    notes: Vec<String>,
    prefix: Prefix,
}

impl Decoder {
    pub fn new(table: &Table, memory_bytes: u64) -> Self {
        Self {
            table: table.clone(),
            memory_bytes,
            window: Window::default(),
            maker: RowMaker::new(table),
            profiler: (table.output == Format::Parquet).then(|| Profiler::new(table)),
            shortcut: Shortcut::new(table),
            notes: Vec::new(),
            prefix: Prefix::within(MAX_COUNTED_BYTES),
        }
    }

    pub fn count_lines_to(&mut self, bytes: u64) {
        self.prefix = Prefix::within(bytes);
    }

    pub fn decode(
        &mut self,
        file: &Arc<dyn File>,
        range: Range<u64>,
        body: &mut dyn BufRead,
        notes: (&mut Counter, &mut Account),
        rows: &mut Rows<'_>,
    ) -> Result<(), Error> {
        let (source, own) = match range.start {
            0 => (StoredText::open(&mut *body, self.memory_bytes)?, None),
            _ => {
                let own = own_table_of(&self.table, file.as_ref())?.into_owned();
                (StoredText::plain(&mut *body), Some(own))
            }
        };
        match self.read(source, file.as_ref(), &range, own, notes, |row| {
            rows.push(row)
        }) {
            Ok(()) => Ok(()),
            Err(stop @ (Stop::Fault { at, .. } | Stop::Row { at, .. }))
                if range != (0..file.bytes()) =>
            {
                // If the bytes were damaged on the way, their end says so.
                io::copy(body, &mut io::sink())?;
                let offset = range.start + self.window.bytes_before + at as u64;
                Err(self.diagnose(file.as_ref(), offset, stop))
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
        (counter, account): (&mut Counter, &mut Account),
        mut take: impl FnMut(Row<'_>) -> io::Result<()>,
    ) -> Result<(), Stop> {
        let Self {
            table,
            window,
            maker,
            profiler,
            shortcut,
            notes,
            prefix,
            ..
        } = self;
        let (name, path) = (file.name(), file.path());
        let offset = range.start;
        let may_be_one_line = *range == (0..file.bytes())
            && table.format != Format::Jsonl
            && !table.is_result
            && job_of(path).is_none();
        let allows_cut = table.edits.allows_cut_files;
        let mut aside = Aside {
            file,
            offset,
            prefix,
        };
        let mut open = |own: &Table, has_rows: bool| {
            // A blank file fits any header.
            let names = own
                .dialect
                .iter()
                .filter(|_| has_rows)
                .flat_map(|it| &it.names);
            account.look_for_unseen(table, |path| names.clone().any(|name| *name == path[0]));
            account.meet(|path| names.clone().any(|name| *name == path[0]));
            Rival::check(table, names.map(String::as_str)).map_err(|what| Stop::fault(0, what))?;
            Scanner::of_file(table, own, path)
        };
        maker.start_file(path);
        window.clear();
        notes.clear();
        let (mut scanner, mut start) = loop {
            window.advance(0, &mut source, allows_cut)?;
            if let Some(own) = &own {
                let mut scanner = open(own, true)?;
                profiler.iter_mut().for_each(|it| it.start_file(own));
                // Only a blank line can belong to the record before it.
                if own.dialect.is_some() && matches!(window.text(), [b'\r' | b'\n', ..]) {
                    scanner.follow(&file.read(offset.saturating_sub(LOOKBACK_BYTES)..offset)?);
                }
                break (scanner, 0);
            }
            if !window.is_cut && awaits_rows(table, path, window.text(), window.is_last) {
                continue;
            }
            if let Some((own, start)) = top(table, path, window.text(), window.is_last)? {
                *notes = title::notes(&own, window.text(), window.is_last);
                notes.retain(|note| !table.notes.contains(note) && !has_no_title(table, path));
                second_line::check(
                    table,
                    (path, &own),
                    (window.text(), start, window.is_last),
                    (0, second_line::TELLING_ROWS),
                )?;
                let mut scanner = open(&own, start < window.text().len())?;
                profiler.iter_mut().for_each(|it| it.start_file(&own));
                if job_of(path).is_none() {
                    scanner.doubt_start(table);
                }
                break (scanner, start);
            }
            if window.is_cut {
                return aside.note(window, &[], Some(0), account);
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
            if let Some((shortcut, profiler)) = shortcut.as_mut().zip(profiler.as_mut()) {
                let place =
                    |at| [path, name].map(|file| format!("{file}, {}", window.place(offset, at)));
                start = shortcut.run(
                    scanner.completer.as_ref(),
                    (window.text(), start),
                    (maker, profiler, counter, account),
                    place,
                    &mut take,
                )?;
            }
            let visit = |record: Record<'_>| {
                let mut row = maker.row(&record, counter)?;
                counter.locate(|| format!("{path}, {}", window.place(offset, record.start())));
                if let Some(profiler) = profiler {
                    let place = || format!("{name}, {}", window.place(offset, record.start()));
                    row.payload = profiler.observe((row.payload, record.start()), place)?;
                }
                Ok(take(row)?)
            };
            let rest =
                scanner.scan_counting(window.text(), start, window.is_last, account, visit)?;
            if window.is_cut {
                scanner.check_cut(window.text(), rest)?;
            }
            aside.note(window, &scanner.bad, window.is_cut.then_some(rest), account)?;
            if window.is_last || window.is_cut {
                profiler.iter_mut().for_each(Profiler::keep_compared_text);
                return Ok(());
            }
            window.advance(rest, &mut source, allows_cut)?;
            start = 0;
        }
    }

    /// The error for what stopped the last read, which began at the start of `file`.
    fn locate(&self, stop: Stop, file: &dyn File) -> Error {
        stop.in_file(file.name(), self.window.lines_before, self.window.text())
    }

    /// The error for a part of `file` whose reading came to this `stop` at `offset`.
    ///
    /// The file is read from its start. That counts the lines, and finds the first fault, which
    /// may have misplaced the ends of the part.
    pub(super) fn diagnose(&mut self, file: &dyn File, offset: u64, stop: Stop) -> Error {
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
                (&mut Counter::default(), &mut Account::default()),
                |_| Ok(()),
            ) {
                // A record that was cut at `end` is no fault of the file's.
                Err(Stop::Fault { at, .. } | Stop::Row { at, .. })
                    if end < file.bytes()
                        && self.window.bytes_before + (at + MAX_RECORD_BYTES) as u64 >= end => {}
                Err(stop) => return self.locate(stop, file),
                Ok(()) => {}
            }
        }
        let what = match stop {
            Stop::Row { what, .. } => format!("{what}\n{SET_ASIDE}"),
            Stop::Fault { what, .. } => what,
            other => return self.locate(other, file),
        };
        Error::Input(format!("{}, after byte {offset}: {what}", file.name()))
    }
}

/// The start of a file, as far as its lines have been counted.
///
/// A stretch's own bytes add nothing to it. They are checked only later, and a misread of them must not
/// change the bad rows of the next split.
#[derive(Default)]
struct Prefix {
    most_bytes: u64,
    file: String,
    bytes: u64,
    lines: u64,
}

impl Prefix {
    fn within(most_bytes: u64) -> Self {
        Self {
            most_bytes,
            ..Self::default()
        }
    }

    /// How many lines precede `offset` in `file`, unless that is too far. Earlier calls change only the cost.
    fn lines_before(&mut self, file: &dyn File, offset: u64) -> io::Result<Option<u64>> {
        if offset > self.most_bytes {
            return Ok(None);
        }
        if self.file != file.name() || self.bytes > offset {
            (self.file, self.bytes, self.lines) = (file.name().to_owned(), 0, 0);
        }
        while self.bytes < offset {
            let end = offset.min(self.bytes + MAX_RECORD_BYTES as u64);
            self.lines += count_lines(&file.read(self.bytes..end)?);
            self.bytes = end;
        }
        Ok(Some(self.lines))
    }
}

/// Sets aside the bad rows of a stretch of a file.
struct Aside<'a> {
    file: &'a dyn File,
    /// Where the stretch starts.
    offset: u64,
    prefix: &'a mut Prefix,
}

impl Aside<'_> {
    /// Gives `account` the `bad` records of `window`, and what is left of one if that is `cut` there.
    fn note(
        &mut self,
        window: &Window,
        bad: &[Bad],
        cut: Option<usize>,
        account: &mut Account,
    ) -> Result<(), Stop> {
        if bad.is_empty() && cut.is_none() {
            return Ok(());
        }
        let lines_before = self.prefix.lines_before(self.file, self.offset)?;
        let text = window.text();
        let (mut counted, mut lines) = (0, window.lines_before);
        let mut row = |range: Range<usize>, reason| {
            lines += count_lines(&text[std::mem::replace(&mut counted, range.start)..range.start]);
            BadRow {
                file: self.file.name(),
                line: lines_before.map(|before| before + lines + 1),
                offset: Some(self.offset + window.bytes_before + range.start as u64),
                reason,
                bytes: Some(&text[range]),
            }
        };
        let mut noted = bad
            .iter()
            .try_for_each(|bad| account.reject(&row(bad.range.clone(), &bad.what)));
        if let Some(rest) = cut {
            let reason =
                "the file is cut short, and an unknown number of rows are lost from here on";
            noted = noted.and_then(|()| account.note_cut(&row(rest..text.len(), reason)));
        }
        noted.map_err(|error| Stop::Failed(Box::new(error)))
    }
}

/// Where the rows begin in the file at `path`, which starts with `text`, or nothing if more is needed to tell.
pub fn rows_start(
    table: &Table,
    path: &str,
    text: &[u8],
    is_last: bool,
) -> Result<Option<usize>, Stop> {
    if let Some(what) = source::refusal(text) {
        return Err(Stop::fault(0, what));
    }
    let Some(skipped) = lines::skipped_end(table.skip_lines, text, is_last)? else {
        return Ok(None);
    };
    if is_last && text[skipped..].trim_ascii().is_empty() {
        check_skipped(table, text)?;
    }
    let start = skipped + after_bom(&text[skipped..]);
    let Some((syntax, dialect)) = Syntax::of(table).zip(table.dialect.as_ref()) else {
        return Ok(Some(start));
    };
    if dialect.header.is_none() && has_no_title(table, path) {
        return Ok(Some(start));
    }
    let rows_start = header::skip(text, start, is_last, syntax, dialect)?;
    directive::check_top(dialect, &text[..rows_start.unwrap_or(0)])?;
    Ok(rows_start)
}

/// Whether the file at `path` is a part of a result, which starts with its header or its rows, whatever those look like.
pub fn has_no_title(table: &Table, path: &str) -> bool {
    table.is_result || job_of(path).is_some()
}

/// Refuses to leave out all the `text` of a file, unless that can be the title of no rows.
fn check_skipped(table: &Table, text: &[u8]) -> Result<(), Stop> {
    let start = after_bom(text);
    let Some(lines) = table
        .skip_lines
        .filter(|_| !text[start..].trim_ascii().is_empty())
    else {
        return Ok(());
    };
    let has_header = Syntax::of(table)
        .zip(table.dialect.as_ref().filter(|it| it.header.is_some()))
        .is_some_and(|(syntax, dialect)| {
            let mut records = header::line_starts(text, start)
                .filter_map(|at| header::Candidate::at(text, at, true, syntax));
            records.any(|it| {
                it.names()
                    .all(|name| !find_columns(&dialect.names, &name).is_empty())
            })
        });
    if !has_header && count_lines(text) + u64::from(!text.ends_with(b"\n")) >= lines.get().into() {
        return Ok(());
    }
    Err(Stop::fault(
        0,
        format!(
            "--skip-lines {lines} would leave out the whole file, which lacks such a title. Sort it separately, or leave \
         it out with --exclude"
        ),
    ))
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
