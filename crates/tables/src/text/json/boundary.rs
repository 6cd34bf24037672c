//! Finding where a JSON object ends, from the bytes that follow an offset.
//!
//! Outside strings, `{` follows `}` only between two records.

use std::io;

use super::grammar::{is_space, skip_space};
use crate::text::align::Lookahead;

/// How far after a `}` a [seam](find_seam) shows.
const SEAM_BYTES: usize = 256;

/// Where the first `}` before `end` in `text` ends that no well-formed record can pass: `{` follows it
/// on another line, or `{"` and then what cannot follow a string. That needs no well-formed text around it.
pub fn find_seam(text: &[u8], end: usize) -> Option<usize> {
    let mut ends = memchr::memchr_iter(b'}', &text[..end]).map(|at| at + 1);
    ends.find(|&at| {
        let after = &text[at..text.len().min(at + SEAM_BYTES)];
        let mut marks = after.iter().filter(|&&byte| !is_space(byte));
        marks.next() == Some(&b'{')
            && (after[..skip_space(after, 0)].contains(&b'\n')
                || marks.next() == Some(&b'"')
                    && marks.next().is_some_and(|byte| !b":,}]".contains(byte)))
    })
}

/// The first [seam](find_seam) in `ahead` or after it, or else the end of the file.
pub fn next_seam(mut ahead: Lookahead<'_>) -> io::Result<u64> {
    loop {
        let undecided = if ahead.is_last() { 0 } else { SEAM_BYTES };
        let end = ahead.text.len().saturating_sub(undecided);
        match find_seam(&ahead.text, end).or(ahead.is_last().then_some(end)) {
            Some(at) => return Ok(ahead.offset + at as u64),
            None => ahead.advance(end)?,
        }
    }
}
