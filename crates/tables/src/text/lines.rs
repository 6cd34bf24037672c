//! Plain lines. In every format of text, a line ends with LF and any CRs before it.

use super::fault::Stop;
use super::scanner::{Record, Visit};

/// `line`, which has no LF, without the rest of its ending.
#[inline]
pub fn without_ending(mut line: &[u8]) -> &[u8] {
    while let [rest @ .., b'\r'] = line {
        line = rest;
    }
    line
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
