//! Plain lines. In every format of text, a line ends with LF and any CRs before it.

use std::num::NonZeroU32;
use std::ops::Range;

use skysort_core::table::{Description, Quote, Request};

use super::csv::Syntax;
use super::fault::Stop;
use super::scanner::{Record, Visit};

/// The most that is left out at the start of a file. A reader holds it together with the header.
const MAX_SKIPPED_BYTES: usize = 1 << 20;

/// How the values of folders are written after a line.
pub const SYNTAX: Syntax = Syntax {
    separator: b'\t',
    quote: Quote::None,
};

/// Where the `lines` end that the user leaves out of a file that starts with `text`, or nothing if
/// more is needed to tell.
pub fn skipped_end(
    lines: Option<NonZeroU32>,
    text: &[u8],
    is_last: bool,
) -> Result<Option<usize>, Stop> {
    let Some(lines) = lines else {
        return Ok(Some(0));
    };
    let searched = &text[..text.len().min(MAX_SKIPPED_BYTES)];
    match memchr::memchr_iter(b'\n', searched).nth(lines.get() as usize - 1) {
        Some(at) => Ok(Some(at + 1)),
        None if end_with_returns(searched) => Err(Stop::lone_return(0)),
        None if text.len() > MAX_SKIPPED_BYTES => Err(Stop::fault(
            0,
            format!("--skip-lines {lines} would leave out more than the limit of 1 MiB"),
        )),
        None => Ok(is_last.then_some(text.len())),
    }
}

/// The names of the columns of `table`, which is of lines.
pub fn names(table: &Description) -> Vec<String> {
    let folders = table.folders.iter().map(|folder| folder.name.clone());
    [Request::LINE.to_owned()]
        .into_iter()
        .chain(folders)
        .collect()
}

/// Where the fields are in a `record` that ends with the values of so many `folders`: the line,
/// which may have tabs of its own, and then each value. Too few tabs give too few fields.
#[inline]
pub fn field_ranges(record: &[u8], folders: usize) -> impl Iterator<Item = Range<usize>> {
    let tabs = memchr::memrchr_iter(SYNTAX.separator, record).take(folders);
    let line_end = tabs.last().unwrap_or(record.len());
    let values = record[line_end..].split(|&byte| byte == SYNTAX.separator);
    let values = values.skip(1).scan(line_end, |end, value| {
        let start = *end + 1;
        *end = start + value.len();
        Some(start..*end)
    });
    std::iter::once(0..line_end).chain(values)
}

/// The fields that [`field_ranges`] finds.
#[inline]
pub fn fields(record: &[u8], folders: usize) -> impl Iterator<Item = &[u8]> {
    field_ranges(record, folders).map(|range| &record[range])
}

/// `line`, which has no LF, without the rest of its ending.
#[inline]
pub fn without_ending(mut line: &[u8]) -> &[u8] {
    while let [rest @ .., b'\r'] = line {
        line = rest;
    }
    line
}

/// `line` without its ending, if it has one.
pub fn without_line_feed(line: &[u8]) -> &[u8] {
    without_ending(line.strip_suffix(b"\n").unwrap_or(line))
}

/// Whether the lines of `text` end with CR alone.
pub fn end_with_returns(text: &[u8]) -> bool {
    let text = text.trim_ascii();
    !text.contains(&b'\n') && text.contains(&b'\r')
}

/// Visits each whole line from `start`, blank or not, and returns where the rest starts. A line is
/// the value of each of its `keys`.
pub fn scan(
    text: &[u8],
    mut start: usize,
    is_last: bool,
    keys: usize,
    visit: &mut impl Visit,
) -> Result<usize, Stop> {
    let mut values = vec![0..0; keys];
    let lacks_ending = is_last && text[start..].last().is_some_and(|&byte| byte != b'\n');
    let from = start;
    let endings = memchr::memchr_iter(b'\n', &text[from..]).map(|at| from + at);
    for end in endings.chain(lacks_ending.then_some(text.len())) {
        let range = start..start + without_ending(&text[start..end]).len();
        values.fill(range.clone());
        visit(Record::new(text, range, &values))?;
        start = text.len().min(end + 1);
    }
    Ok(start)
}
