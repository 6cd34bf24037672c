//! The header of a file, and the title that may stand above it.

use skysort_core::table::{Dialect, Table};

use super::{Field, Syntax, fields};
use crate::text::fault::{Stop, excerpt};
use crate::text::lines::without_ending;
use crate::text::scanner::MAX_REST_BYTES;
use crate::text::source::BOM;

/// How many lines that are not blank are searched for a header. Reports seldom put ten above it.
const SEARCHED_LINES: usize = 64;

/// A record near the start of a file. Nothing in it has been checked.
pub struct Candidate<'a> {
    /// Where it starts.
    pub start: usize,
    /// Its bytes, without the line ending.
    pub bytes: &'a [u8],
    /// Where the next one starts.
    pub next: usize,
    /// How it is read.
    pub syntax: Syntax,
}

impl<'a> Candidate<'a> {
    /// The record at `start` in `text`, if its end is there.
    pub fn at(text: &'a [u8], start: usize, is_last: bool, syntax: Syntax) -> Option<Self> {
        let length = syntax.find(b'\n', &text[start..]);
        let end = (length.map(|length| start + length)).or(is_last.then_some(text.len()))?;
        Some(Self {
            start,
            bytes: without_ending(&text[start..end]),
            next: text.len().min(end + 1),
            syntax,
        })
    }

    /// How many fields it has.
    pub fn width(&self) -> usize {
        self.fields().count()
    }

    /// How many of them are not blank.
    pub fn filled_fields(&self) -> usize {
        self.fields()
            .filter(|field| !field.text.trim_ascii().is_empty())
            .count()
    }

    fn fields(&self) -> impl Iterator<Item = Field<'a>> {
        fields(self.bytes, self.syntax.separator, self.syntax.quoting)
    }

    /// Its fields, without spaces around them, as names of columns.
    pub fn names(&self) -> impl Iterator<Item = String> {
        self.fields()
            .map(|field| String::from_utf8_lossy(field.text.trim_ascii()).into_owned())
    }
}

/// Whether the line at `start` in `text` could be a row of `width` fields. A spreadsheet pads a
/// title with empty fields. A title's quotes need not be paired, so they do not extend the line.
pub fn resembles_row(
    text: &[u8],
    start: usize,
    is_last: bool,
    syntax: Syntax,
    width: usize,
) -> bool {
    let unquoted = Syntax {
        quoting: false,
        ..syntax
    };
    Candidate::at(text, start, is_last, unquoted).is_some_and(|line| {
        let line = Candidate { syntax, ..line };
        line.width() == width && line.filled_fields() >= width.min(2)
    })
}

/// Whether `record` is the header of `table` once more, as it is in files that were joined. In a
/// single column, it may as well be a value.
#[inline]
pub fn repeats_header(table: &Table, record: &[u8]) -> bool {
    let dialect = table
        .dialect
        .as_ref()
        .filter(|dialect| dialect.names.len() > 1);
    let header = dialect.and_then(|dialect| dialect.header.as_ref());
    header.is_some_and(|header| record.strip_prefix(BOM).unwrap_or(record) == header.as_bytes())
}

/// Where the first lines of `text` from `next` that are not blank start.
pub fn line_starts(text: &[u8], mut next: usize) -> impl Iterator<Item = usize> {
    let lines = text[next..]
        .split(|&byte| byte == b'\n')
        .filter_map(move |line| {
            let start = next;
            next += line.len() + 1;
            (!line.trim_ascii().is_empty()).then_some(start)
        });
    lines.take(SEARCHED_LINES)
}

/// Where the rows begin in `text`, whose first line is at `start`, or nothing if more is needed to
/// tell. What stands above the header is passed over only if it cannot be a row.
pub fn skip(
    text: &[u8],
    start: usize,
    is_last: bool,
    syntax: Syntax,
    dialect: &Dialect,
) -> Result<Option<usize>, Stop> {
    let Some(header) = &dialect.header else {
        return Ok(Some(start));
    };
    let mut other = None;
    for at in line_starts(text, start) {
        if let Some(record) = Candidate::at(text, at, is_last, syntax)
            && record.names().eq(dialect.names.iter().cloned())
        {
            return Ok(Some(record.next));
        }
        if resembles_row(text, at, is_last, syntax, dialect.names.len()) {
            other = Some(at);
            break;
        }
    }
    if other.is_none() && !is_last && text.len() <= MAX_REST_BYTES {
        return Ok(None);
    }
    match other.or(line_starts(text, start).next()) {
        Some(start) => Err(Stop::fault(start, differs(&text[start..], header))),
        None if is_last => Ok(Some(text.len())),
        None => Err(Stop::fault(
            0,
            "the file starts with megabytes of blank lines",
        )),
    }
}

/// Shows the line that `text` starts with beside the `header` that it should be.
fn differs(text: &[u8], header: &str) -> String {
    /// How much of the two is shown before the first difference.
    const CONTEXT_BYTES: usize = 80;
    let same = text
        .iter()
        .zip(header.bytes())
        .take_while(|(a, b)| **a == *b);
    let from = header.floor_char_boundary(same.count().saturating_sub(CONTEXT_BYTES));
    let more = if from > 0 { "..." } else { "" };
    let (found, wanted) = (excerpt(&text[from..]), excerpt(&header.as_bytes()[from..]));
    format!(
        "the header differs from that of the first file. Make them the same, or leave this file \
         out\n  this file:  {more}{found}\n  first file: {more}{wanted}"
    )
}
