//! Proving where a JSON object ends, from the bytes that follow an offset.
//!
//! Outside strings, `{` follows `}` only between two records. An offset is either outside a string
//! or inside one. The text after it is read both ways, until one of them is not JSON: that is at
//! the next line ending, or the end of the file, and usually within the next name.

use std::io;

use super::grammar::is_space;
use crate::MAX_RECORD_BYTES;
use crate::text::align::Lookahead;

/// One reading of the text.
#[derive(Default)]
struct Hypothesis {
    is_in_string: bool,
    is_escaped: bool,
    /// Whether a string is the last thing that was read, apart from space.
    is_after_string: bool,
    /// Where a `}` ended, if only space has followed it.
    closed: Option<u64>,
    /// How much of the current record has been seen, at least.
    record_bytes: usize,
    /// Where the first record ends.
    boundary: Option<u64>,
}

impl Hypothesis {
    /// Reads the `byte` at `offset`, and says whether it can be there.
    fn survives(&mut self, byte: u8, offset: u64) -> bool {
        if self.is_in_string {
            self.is_in_string = byte != b'"' || self.is_escaped;
            self.is_escaped = byte == b'\\' && !self.is_escaped;
            self.record_bytes += 1;
            return byte >= b' ' && self.record_bytes <= MAX_RECORD_BYTES;
        }
        if is_space(byte) {
            return true;
        }
        if byte == b'{' && self.closed.is_some() {
            self.boundary = self.boundary.or(self.closed);
            self.record_bytes = 0;
        }
        self.closed = (byte == b'}').then_some(offset + 1);
        self.is_in_string = byte == b'"';
        self.record_bytes += 1;
        let allowed: &[u8] = match std::mem::replace(&mut self.is_after_string, byte == b'"') {
            true => b":,}]",
            false => b"{}[]:,\"0123456789+-.EtruefalsenullNaNInfinity",
        };
        allowed.contains(&byte) && self.record_bytes <= MAX_RECORD_BYTES
    }
}

/// Where the first record ends whose `}` is in `ahead` or after it, or the end of the file if that
/// is the last record. If the file is malformed there, the answer may be nothing.
pub fn prove(mut ahead: Lookahead<'_>) -> io::Result<Option<u64>> {
    // Whether any other byte is escaped makes no difference.
    if !ahead.skip_to(|byte| byte != b'"' && byte != b'\\')? {
        return Ok(None);
    }
    let hypothesis = |is_in_string| Hypothesis {
        is_in_string,
        ..Hypothesis::default()
    };
    let mut alive = vec![hypothesis(false), hypothesis(true)];
    loop {
        for (offset, &byte) in (ahead.offset..).zip(&ahead.text) {
            alive.retain_mut(|hypothesis| hypothesis.survives(byte, offset));
            match alive[..] {
                [] => return Ok(None),
                [
                    Hypothesis {
                        boundary: Some(boundary),
                        ..
                    },
                ] => return Ok(Some(boundary)),
                _ => {}
            }
        }
        let is_last = ahead.is_last();
        ahead.advance(ahead.text.len())?;
        if is_last {
            let survivor = alive.iter().find(|hypothesis| !hypothesis.is_in_string);
            return Ok(survivor.map(|survivor| survivor.boundary.unwrap_or(ahead.offset)));
        }
    }
}

/// How far after a `}` a [seam](find_seam) shows.
const SEAM_BYTES: usize = 256;

/// Where the first `}` before `end` in `text` ends that no well-formed record can pass: `{"` follows it,
/// and then what cannot follow a string. That needs no well-formed text around it.
pub fn find_seam(text: &[u8], end: usize) -> Option<usize> {
    let mut ends = memchr::memchr_iter(b'}', &text[..end]).map(|at| at + 1);
    ends.find(|&at| {
        let mut marks = text[at..]
            .iter()
            .take(SEAM_BYTES)
            .filter(|&&byte| !is_space(byte));
        marks.by_ref().take(2).eq(b"{\"")
            && marks.next().is_some_and(|byte| !b":,}]".contains(byte))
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
