//! Where a malformed record ends, and reading goes on.
//!
//! That is at the end of its first line. JSON also goes on where one object follows another in a line,
//! and passes over the indented lines of an object that is printed on several.
//!
//! No malformed record passes a place where [a file is divided](super::align), so the same rows are bad
//! however that is done.

use skysort_core::table::Format;

use super::json::boundary::find_seam;

/// Where the malformed record ends that starts `text`, or nothing if more is needed to tell.
pub fn end_of_malformed(format: Format, text: &[u8], is_last: bool) -> Option<usize> {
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
    find_seam(text, end.unwrap_or(text.len())).or(end)
}
