//! Proving where a record of CSV starts, from the bytes that follow an offset.
//!
//! A line ending is inside quotes only if the last quote before it can leave a field open, and the text
//! after it can be the rest of a record whose quotes are sound. Otherwise a record starts there, whatever came before.

use std::io;

use super::{Scanner, Syntax};
use crate::text::align::Lookahead;
use crate::text::fault::Stop;
use crate::text::scanner::{MAX_REST_BYTES, Record};

/// Where the first line of `ahead` starts that is sure to start a record, in a file whose columns have
/// these `names`, or else the end of the file.
pub fn prove(mut ahead: Lookahead<'_>, syntax: Syntax, names: &[String]) -> io::Result<u64> {
    // The answer must not depend on where reads end, so what they let go of is remembered.
    let (mut next, mut is_closed) = (0, false);
    loop {
        let Some(ending) = memchr::memchr(b'\n', &ahead.text[next..]).map(|at| next + at) else {
            if ahead.is_last() {
                return Ok(ahead.offset + ahead.text.len() as u64);
            }
            is_closed = has_closed(&ahead.text, syntax).unwrap_or(is_closed);
            ahead.advance(ahead.text.len() - 1)?;
            next = 1;
            continue;
        };
        is_closed = has_closed(&ahead.text[..ending], syntax).unwrap_or(is_closed);
        if is_closed {
            return Ok(ahead.offset + ending as u64 + 1);
        }
        let is_last = ahead.is_last();
        match may_be_quoted(&mut ahead.text[ending..], is_last, syntax, names) {
            Some(false) => return Ok(ahead.offset + ending as u64 + 1),
            // The same holds of every line ending before the next quote.
            Some(true) => next = ending + memchr::memchr(b'"', &ahead.text[ending..]).unwrap_or(1),
            None => {
                ahead.advance(ending)?;
                next = 0;
            }
        }
    }
}

/// Whether the last quote after the first byte of `text` is sure to leave no field open. It is if it
/// can neither start a field, even after a byte order mark, nor be escaped.
fn has_closed(text: &[u8], syntax: Syntax) -> Option<bool> {
    let before = text[memchr::memrchr(b'"', text.get(1..)?)?];
    Some(before != syntax.separator && !b"\n\r \"\\\xbf".contains(&before))
}

/// Whether the line ending that `text` starts with may be inside quotes, if that is enough to tell.
fn may_be_quoted(text: &mut [u8], is_last: bool, syntax: Syntax, names: &[String]) -> Option<bool> {
    if !syntax.has_quotes() {
        return Some(false);
    }
    // With a quote for the line ending, the text is a quoted field from its first byte.
    text[0] = b'"';
    let mut is_whole = false;
    let visit = &mut |_: Record<'_>| {
        is_whole = true;
        Err(Stop::fault(0, ""))
    };
    let mut scanner = Scanner::starting_in_record(syntax, names);
    let is_open = scanner.scan(text, 0, is_last, visit).is_ok() && text.len() <= MAX_REST_BYTES;
    text[0] = b'\n';
    (!is_open).then_some(is_whole)
}
