//! Finding the records in some text, whatever its format.

use std::ops::Range;

use skysort_core::table::{Dialect, Format, Table};

use super::csv::header::check_order;
use super::csv::{directive, first_line};
use super::editor::Editor;
use super::fault::{Stop, excerpt};
use super::folders::Completer;
use super::resume::end_of_malformed;
use super::{csv, joined, json, lines};
use crate::MAX_RECORD_BYTES;
use crate::listing::job_of;
use crate::own_values::mentions_member;
use crate::transform::Account;

/// The most that can be left after the last whole record: the longest one, and a CR.
pub const MAX_REST_BYTES: usize = MAX_RECORD_BYTES + 1;

/// One well-formed record.
pub struct Record<'a> {
    text: &'a [u8],
    range: Range<usize>,
    start: usize,
    values: &'a [Range<usize>],
}

impl<'a> Record<'a> {
    /// The record in `range` of `text`. The `values` of its keys are ranges of `text` too.
    #[inline]
    pub fn new(text: &'a [u8], range: Range<usize>, values: &'a [Range<usize>]) -> Self {
        Self {
            text,
            start: range.start,
            range,
            values,
        }
    }

    /// The same record, as a copy of one that has this `start`.
    pub fn starting_at(self, start: usize) -> Self {
        Self { start, ..self }
    }

    /// Where it starts in the text that was scanned.
    pub fn start(&self) -> usize {
        self.start
    }

    /// Its bytes, without a line ending.
    #[inline]
    pub fn bytes(&self) -> &'a [u8] {
        &self.text[self.range.clone()]
    }

    /// The value of each key as it is written, with any quotes. A missing one is empty.
    #[inline]
    pub fn values(&self) -> impl Iterator<Item = &'a [u8]> {
        self.values.iter().map(|range| &self.text[range.clone()])
    }
}

/// Takes each record in turn.
pub trait Visit: FnMut(Record<'_>) -> Result<(), Stop> {}

impl<F: FnMut(Record<'_>) -> Result<(), Stop>> Visit for F {}

/// Finds and checks the records of one table.
pub struct Scanner {
    kind: Kind,
    /// JSON is UTF-8 by definition, and so is text in Parquet. Other text is carried as it is.
    needs_utf8: bool,
    /// Whether the text is a file that is no result's, whose rows were accepted when they were sorted.
    is_new: bool,
    pub(super) completer: Option<Completer>,
    editor: Option<Box<Editor>>,
    /// The table, until the first record has been [checked](first_line::check_start) not to be a header.
    doubts_start: Option<Box<Table>>,
    format: Format,
    sets_aside: bool,
    /// Whether the job only searches, so that no row which satisfies its condition may be set aside for its key.
    is_search: bool,
    syntax: Option<csv::Syntax>,
    /// The dialect, if the text has no header.
    by_position: Option<Box<Dialect>>,
    /// The names in its header, if it is new and has one.
    header_names: Option<Vec<String>>,
    /// Whether it is a log, whose [directives](directive::is_one) are no rows.
    skips_directives: bool,
    /// The records that the last scan has set aside.
    pub bad: Vec<Bad>,
}

/// A record that is at fault.
pub struct Bad {
    pub range: Range<usize>,
    /// Where the fault is.
    at: usize,
    pub what: String,
}

enum Kind {
    Lines { keys: usize },
    Csv(csv::Scanner),
    Json(json::Scanner),
}

impl Scanner {
    pub fn new(table: &Table) -> Self {
        Self::of_text(table, false)
    }

    fn of_text(table: &Table, is_new: bool) -> Self {
        let keys = table.keys.len();
        let kind = match csv::Syntax::of(table).zip(table.dialect.as_ref()) {
            Some((syntax, dialect)) => {
                let scanner = csv::Scanner::new(syntax, &dialect.names, &table.keys);
                // Between tabs, a bare quote is rather a sign that there is no quoting.
                let is_sure_of_quotes =
                    table.is_quoted || !is_new || !syntax.separator.is_ascii_control();
                let scanner = scanner.taking_bare_quotes(is_sure_of_quotes);
                Kind::Csv(scanner.doubting_escapes(is_new && !table.is_quoted))
            }
            None if table.format == Format::Jsonl => Kind::Json(json::Scanner::new(table)),
            None => Kind::Lines { keys },
        };
        let needs_utf8 = table.format == Format::Jsonl || table.output == Format::Parquet;
        Self {
            kind,
            needs_utf8,
            is_new,
            completer: None,
            editor: None,
            doubts_start: None,
            format: table.format,
            syntax: csv::Syntax::of(table),
            by_position: table
                .dialect
                .clone()
                .filter(|it| it.header.is_none())
                .map(Box::new),
            header_names: (table.dialect.as_ref())
                .filter(|it| is_new && it.header.is_some())
                .map(|it| it.names.clone()),
            skips_directives: is_new && table.dialect.iter().any(|it| !it.directive.is_empty()),
            sets_aside: table.edits.sets_aside,
            is_search: table.is_search(),
            bad: Vec::new(),
        }
    }

    /// For the file of `table` at `path`, which has this [`own`](super::folders::own_table) table.
    pub fn of_file(table: &Table, own: &Table, path: &str) -> Result<Self, Stop> {
        Ok(Self {
            completer: Completer::new(&table.as_read(), own, path)
                .map_err(|what| Stop::fault(0, what))?,
            editor: (Editor::new(table, own, path).map_err(|what| Stop::fault(0, what))?)
                .map(Box::new),
            ..Self::of_text(own, !table.is_result && job_of(path).is_none())
        })
    }

    /// The same, for a sample of the file.
    pub fn of_sample(table: &Table, own: &Table, path: &str) -> Result<Self, Stop> {
        let mut scanner = Self::of_file(table, own, path)?;
        scanner
            .editor
            .iter_mut()
            .for_each(|it| it.is_sampling = true);
        Ok(scanner)
    }

    /// Has it refuse a first record that looks like a header of `table`.
    pub fn doubt_start(&mut self, table: &Table) {
        let has_no_header = (table.dialect.as_ref()).is_some_and(|it| it.header.is_none());
        self.doubts_start = has_no_header.then(|| Box::new(table.as_read().into_owned()));
    }

    /// Has the first record follow a line that ends as `before` does.
    pub fn follow(&mut self, before: &[u8]) {
        if let Kind::Csv(scanner) = &mut self.kind {
            scanner.follow(before.strip_suffix(b"\n").unwrap_or(before));
        }
    }

    /// Visits each whole record of `text` from `start`, which lies between two records, and returns
    /// where the rest starts. If the text `is_last`, there is no rest.
    pub fn scan(
        &mut self,
        text: &[u8],
        start: usize,
        is_last: bool,
        visit: impl Visit,
    ) -> Result<usize, Stop> {
        self.scan_counting(text, start, is_last, &mut Account::default(), visit)
    }

    /// The same, and tells `account` of the records that are filtered. It reads on after a bad one, to set
    /// that aside or to name the others too.
    pub fn scan_counting(
        &mut self,
        text: &[u8],
        mut start: usize,
        is_last: bool,
        account: &mut Account,
        mut visit: impl Visit,
    ) -> Result<usize, Stop> {
        self.bad.clear();
        let rest = loop {
            let (at, what) =
                match self.scan_to_fault(text, &mut start, is_last, account, &mut visit) {
                    Err(Stop::Row { at, what, .. }) => (at, what),
                    rest => break rest,
                };
            start = self.first_record(text, start).min(at);
            match end_of_malformed(self.format, self.delimited(), &text[start..], is_last) {
                Some(bytes) if bytes <= MAX_REST_BYTES + 1 => {
                    let range =
                        start..start + lines::without_line_feed(&text[start..start + bytes]).len();
                    if account.sought.is_empty()
                        || mentions_member(&text[range.clone()], &account.sought)
                    {
                        self.bad.push(Bad { range, at, what });
                    }
                    start += bytes;
                }
                None if (self.sets_aside
                    || self.skips_directives
                    || !account.sought.is_empty())
                    && text.len() - start <= MAX_REST_BYTES =>
                {
                    break Ok(start);
                }
                None if text.len() - start <= MAX_REST_BYTES => break Err(Stop::row(at, what)),
                _ => break Err(Stop::fault(at, what)),
            }
        };
        // Where logs were joined, the rows after a line that is set aside may have other columns.
        if let Some(dialect) = &self.by_position {
            (self.bad.iter())
                .try_for_each(|bad| directive::check(dialect, text, bad.range.start))?;
        }
        for bad in &self.bad {
            check_order(
                self.syntax.zip(self.header_names.as_deref()),
                lines::without_ending(&text[bad.range.clone()]),
                bad.range.start,
            )?;
        }
        if self.skips_directives {
            self.bad
                .retain(|it| !directive::is_one(&text[it.range.clone()]));
        }
        if self.sets_aside || self.bad.is_empty() {
            return rest;
        }
        let mut later = Vec::from_iter(self.bad.drain(..).map(|bad| (bad.at, bad.what)));
        let (at, what) = later.remove(0);
        Err(Stop::Row { at, what, later })
    }

    /// Its syntax and how many fields a row has, if it is of CSV or TSV.
    fn delimited(&self) -> Option<(csv::Syntax, usize)> {
        match &self.kind {
            Kind::Csv(scanner) => Some((self.syntax?, scanner.width())),
            _ => None,
        }
    }

    /// Refuses `text`, which is cut short, if the quote that is open in its `rest` may hide whole rows.
    pub fn check_cut(&self, text: &[u8], rest: usize) -> Result<(), Stop> {
        let Some((syntax, width)) = self.delimited() else {
            return Ok(());
        };
        let mut starts = memchr::memchr_iter(b'\n', &text[rest..]).map(|at| rest + at + 1);
        if !starts.any(|at| csv::title::resembles_row(text, at, false, syntax, width)) {
            return Ok(());
        }
        Err(Stop::fault(
            rest,
            format!(
                "{} opens a quote that is not closed before the file is cut short, so the lines after it may be rows \
         or one value. Decompress the file, and correct or remove that line",
                excerpt(&text[rest..])
            ),
        ))
    }

    /// Where the first record starts that follows the `end` of another in `text`.
    fn first_record(&self, text: &[u8], end: usize) -> usize {
        let blank = &text[end..text.len() - text[end..].trim_ascii_start().len()];
        match self.format {
            Format::Jsonl => end + blank.len(),
            _ => end + memchr::memrchr(b'\n', blank).map_or(0, |at| at + 1),
        }
    }

    /// Scans until a record is malformed, and moves `done` past those before it.
    fn scan_to_fault(
        &mut self,
        text: &[u8],
        done: &mut usize,
        is_last: bool,
        account: &mut Account,
        visit: &mut impl Visit,
    ) -> Result<usize, Stop> {
        let start = *done;
        let not_utf8 = (self
            .needs_utf8
            .then(|| find_not_utf8(&text[start..], is_last)))
        .flatten();
        let is_one_field = !matches!(&self.kind, Kind::Csv(scanner) if scanner.width() > 1);
        let joined = (self.is_new && !self.needs_utf8)
            .then(|| joined::find(text, start, is_one_field))
            .flatten();
        let fault_at = (not_utf8.map(|at| start + at)).or(joined.as_ref().map(|&(at, _)| at));
        let end = fault_at.unwrap_or(text.len());
        let (valid, is_last) = (&text[..end], is_last && fault_at.is_none());
        let header = self.syntax.zip(self.header_names.as_deref());
        let visit = &mut |record: Record<'_>| {
            if record.range.len() > MAX_RECORD_BYTES {
                return Err(Stop::too_long(text, record.start()));
            }
            let (at, range) = (record.start(), record.range.clone());
            *done = range.end;
            let record = match record.bytes() {
                json::TOMBSTONE if self.format == Format::Jsonl => {
                    Record::new(b"{}", 0..2, record.values).starting_at(at)
                }
                [b'#', ..] if self.skips_directives && directive::is_one(record.bytes()) => {
                    self.bad.push(Bad {
                        range,
                        at,
                        what: String::new(),
                    });
                    return Ok(());
                }
                _ => record,
            };
            check_order(header, record.bytes(), at)?;
            if self.format == Format::Jsonl {
                let has = |name| json::find(record.bytes(), std::slice::from_ref(name)).is_some();
                if !account.sought.is_empty() && !account.sought.iter().any(has) {
                    return Ok(());
                }
                account.meet(|path| json::find(record.bytes(), path).is_some());
            }
            let record = match &mut self.completer {
                Some(completer) => completer.complete(&record)?,
                None => record,
            };
            if let Some(table) = self.doubts_start.take() {
                first_line::check_start(&table, record.bytes())
                    .map_err(|what| Stop::fault(at, what))?;
            }
            if let Some(what) = self.editor.as_ref().and_then(|it| it.doubt(record.bytes())) {
                return Err(Stop::fault(at, what));
            }
            let edited = match &mut self.editor {
                Some(editor) => editor
                    .edit(record, account)
                    .map_err(|what| Stop::row(at, what)),
                None => Ok(Some(record)),
            };
            let keep = |kept: Record<'_>| match self.syntax {
                Some(syntax) if kept.bytes().ends_with(b"\r") && !self.needs_utf8 => {
                    visit_in_quotes(syntax, &kept, visit)
                }
                _ => visit(kept),
            };
            let must_be_kept = self.is_search && edited.is_ok();
            match edited.and_then(|kept| kept.map(keep).transpose()) {
                Err(Stop::Row { at, what, .. }) if must_be_kept => {
                    return Err(Stop::fault(at, what));
                }
                Err(Stop::Row { at, what, .. }) => self.bad.push(Bad { range, at, what }),
                other => drop(other?),
            }
            Ok(())
        };
        let rest = match &mut self.kind {
            Kind::Lines { keys } => lines::scan(valid, start, is_last, *keys, visit),
            Kind::Csv(scanner) => scanner.scan(valid, start, is_last, visit),
            Kind::Json(scanner) => scanner.scan(valid, start, is_last, visit),
        }?;
        if end - rest > MAX_REST_BYTES {
            return Err(Stop::too_long(text, rest));
        }
        match (not_utf8, joined) {
            (Some(_), _) => Err(not_utf8_at(text, rest, end)),
            (_, Some((_, stop))) => Err(stop),
            (None, None) => Ok(rest),
        }
    }
}

/// Visits `record` with quotes around its last field, which has been moved there and ends in CR. A reader would
/// take that for a part of the line's ending.
#[cold]
fn visit_in_quotes(
    syntax: csv::Syntax,
    record: &Record<'_>,
    visit: &mut impl Visit,
) -> Result<(), Stop> {
    let last = syntax
        .written_fields(record.bytes())
        .last()
        .unwrap_or_default();
    let Some(quoted) = syntax.in_quotes(last) else {
        let what = format!(
            "{} ends in CR, so it cannot become the last field of a row without quotes. Remove the CR, or \
             name another column last in --select",
            excerpt(last)
        );
        return Err(Stop::row(record.start(), what));
    };
    let mut text = [
        &record.bytes()[..record.bytes().len() - last.len()],
        &quoted,
    ]
    .concat();
    let end = text.len();
    let values = Vec::from_iter(record.values().map(|value| {
        text.extend_from_slice(value);
        text.len() - value.len()..text.len()
    }));
    visit(Record::new(&text, 0..end, &values).starting_at(record.start()))
}

/// Where `text` stops being UTF-8. Unless it `is_last`, its last character may be cut short.
pub fn find_not_utf8(text: &[u8], is_last: bool) -> Option<usize> {
    let error = simdutf8::compat::from_utf8(text).err()?;
    (is_last || error.error_len().is_some()).then_some(error.valid_up_to())
}

/// The fault of the byte `at` in `text`, in the record that begins at `start`.
pub fn not_utf8_at(text: &[u8], start: usize, at: usize) -> Stop {
    let (byte, before) = (text[at], excerpt(&text[start..at]));
    let what = format!(
        "the byte {byte:#04x} after {before} is not UTF-8. Convert the file to that encoding, for \
         example with `iconv -f WINDOWS-1252 -t UTF-8`"
    );
    Stop::row(at, what)
}
