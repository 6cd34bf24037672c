//! Proving where a record of CSV starts, from the bytes that follow an offset.
//!
//! A line ending is either outside quotes or inside them. The text after it is scanned both ways,
//! until one of them is malformed. At the latest that is at the end of the file, where only one
//! can have closed its quotes.

use std::io;

use super::{Scanner, Syntax};
use crate::text::align::Lookahead;
use crate::text::scanner::{MAX_REST_BYTES, Record};

/// One reading of the text.
struct Hypothesis {
    scanner: Scanner,
    /// Where its next record starts in what is held of the text.
    start: usize,
}

impl Hypothesis {
    /// Scans what is new in `ahead`, and says whether that is well formed.
    fn survives(&mut self, ahead: &Lookahead<'_>) -> bool {
        let visit = &mut |_: Record<'_>| Ok(());
        let rest = (self.scanner).scan(&ahead.text, self.start, ahead.is_last(), visit);
        rest.is_ok_and(|rest| {
            self.start = rest;
            ahead.text.len() - rest <= MAX_REST_BYTES
        })
    }
}

/// Where the first record starts after the line ending that `ahead` begins with, in a file whose
/// columns have these `names`. If the file is malformed there, the answer may be nothing.
pub fn prove(
    mut ahead: Lookahead<'_>,
    syntax: Syntax,
    names: &[String],
) -> io::Result<Option<u64>> {
    let if_outside = ahead.offset + 1;
    let mut if_inside = None;
    // With a quote for the line ending, the text is a quoted field from its first byte, and whole
    // records from its second.
    ahead.text[0] = b'"';
    let mut inside = Hypothesis {
        scanner: Scanner::starting_in_record(syntax, names),
        start: 0,
    };
    let mut outside = Hypothesis {
        scanner: Scanner::new(syntax, names, &[]),
        start: 1,
    };
    let mut may_be_outside = true;
    loop {
        if !inside.survives(&ahead) {
            return Ok(may_be_outside.then_some(if_outside));
        }
        may_be_outside = may_be_outside && outside.survives(&ahead);
        if if_inside.is_none() && inside.start > 0 {
            let end = syntax
                .find(b'\n', &ahead.text)
                .map_or(ahead.text.len(), |at| at + 1);
            if_inside = Some(ahead.offset + end as u64);
        }
        if !may_be_outside && if_inside.is_some() {
            return Ok(if_inside);
        }
        let finished = if may_be_outside {
            inside.start.min(outside.start)
        } else {
            0
        };
        (inside.start, outside.start) = (inside.start - finished, outside.start - finished);
        ahead.advance(finished)?;
    }
}
