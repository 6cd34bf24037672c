//! Where a malformed record ends, and reading goes on.
//!
//! That is at the end of its first line, unless it is CSV whose quotes are sound.
//! JSON also goes on where one object follows another in a line,
//! even one that is cut short, and passes over the indented lines of an object that is printed on several.
//!
//! No malformed record passes a place where [a file is divided](super::align), so the same rows are bad
//! however that is done.

use skysort_core::table::Format;

use super::csv::title::resembles_row;
use super::csv::{Scanner, Syntax};
use super::fault::Stop;
use super::json::boundary::find_seam;
use super::json::grammar::{skip_space, skip_value};
use super::scanner::{MAX_REST_BYTES, Record};
use crate::MAX_RECORD_BYTES;

/// Where the malformed record ends that starts `text`, or nothing if more is needed to tell. Text that is
/// `delimited` has a syntax, and so many fields in a row.
pub fn end_of_malformed(
    format: Format,
    delimited: Option<(Syntax, usize)>,
    text: &[u8],
    is_last: bool,
) -> Option<usize> {
    if let Some((syntax, width)) = delimited.filter(|it| it.0.has_quotes()) {
        let sound = quoted_bytes(syntax, text, is_last)?;
        let sound = if joins_rows(syntax, width, &text[..sound]) {
            0
        } else {
            sound
        };
        return Some(sound + end_of_malformed(format, None, &text[sound..], is_last)?);
    }
    let mut endings = memchr::memchr_iter(b'\n', text).map(|at| at + 1).peekable();
    let last = is_last.then_some(text.len());
    if format != Format::Jsonl {
        return endings.next().or(last);
    }
    let is_indented = endings
        .peek()
        .is_some_and(|&end| text[..end].trim_ascii() == b"{");
    let starts_record = |&at: &usize| text.get(at).is_some_and(|byte| !b" \t}]".contains(byte));
    let end = endings
        .find(|at| !is_indented || starts_record(at))
        .or(last);
    let end = find_seam(text, end.unwrap_or(text.len())).or(end)?;
    Some(start_after_cut(&text[..end]).unwrap_or(end))
}

/// Whether `record` is rather a line that is cut inside quotes, and the rows up to a chance quote. It is if it
/// has the wrong `width`, and most of its other lines, and more than a short value has, could be rows.
fn joins_rows(syntax: Syntax, width: usize, record: &[u8]) -> bool {
    const MOST_BY_CHANCE: usize = 2;
    let starts = || memchr::memchr_iter(b'\n', record).map(|at| at + 1);
    let rows = starts()
        .filter(|&at| resembles_row(record, at, true, syntax, width))
        .count();
    syntax.written_fields(record).count() != width
        && rows > MOST_BY_CHANCE
        && 2 * rows > starts().count()
}

/// The size of the record that starts `text` if its quotes are sound, whatever its fields are, and otherwise 0.
fn quoted_bytes(syntax: Syntax, text: &[u8], is_last: bool) -> Option<usize> {
    let mut bytes = None;
    let visit = &mut |record: Record<'_>| {
        bytes = Some(record.bytes().len());
        Err(Stop::fault(0, ""))
    };
    let mut scanner = Scanner::starting_in_record(syntax, &[String::new()]);
    let is_open =
        scanner.scan(text, 0, is_last, visit).is_ok() && !is_last && text.len() <= MAX_REST_BYTES;
    (!is_open).then(|| bytes.filter(|&it| it <= MAX_RECORD_BYTES).unwrap_or(0))
}

/// Where the object starts that ends `text`, if only cut ones precede it. Its `{"` must be what breaks
/// their grammar. Where a value may stand, it could as well be the last that the cut has left.
fn start_after_cut(text: &[u8]) -> Option<usize> {
    let mut start = text.starts_with(b"{").then_some(0)?;
    loop {
        let broken = match skip_value(text, start) {
            Ok(end) => return (start > 0 && skip_space(text, end) == text.len()).then_some(start),
            Err(at) => at,
        };
        let brace = memchr::memrchr(b'{', text.get(..=broken)?).filter(|&at| at > start)?;
        let after = text.get(brace + 1..broken);
        after
            .is_none_or(|it| it.trim_ascii() == b"\"")
            .then_some(())?;
        start = brace;
    }
}
