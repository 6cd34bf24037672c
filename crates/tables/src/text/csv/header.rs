//! The header of a file, and the title that may stand above it.

use skysort_core::table::Dialect;

use super::{Syntax, fields};
use crate::text::fault::{Stop, excerpt};
use crate::text::lines::without_ending;
use crate::text::scanner::MAX_REST_BYTES;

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
    syntax: Syntax,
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

    /// Its fields, without spaces around them, as names of columns.
    pub fn names(&self) -> impl Iterator<Item = String> {
        fields(self.bytes, self.syntax.separator, self.syntax.quoting)
            .map(|field| String::from_utf8_lossy(field.text.trim_ascii()).into_owned())
    }

    /// Whether it could be a row of `width` fields. A spreadsheet pads a title with empty fields.
    pub fn resembles_row(&self, width: usize) -> bool {
        let filled = self.names().filter(|name| !name.is_empty()).count();
        self.names().count() == width && filled >= width.min(2)
    }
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
    for line in line_starts(text, start).filter_map(|at| Candidate::at(text, at, is_last, syntax)) {
        if line.names().eq(dialect.names.iter().cloned()) {
            return Ok(Some(line.next));
        }
        if line.resembles_row(dialect.names.len()) {
            other = Some(line.start);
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
