//! Finding and checking the records of CSV, 64 bytes at a time.
//!
//! Each block gives masks with one bit a byte. In well-formed CSV, a byte is inside quotes exactly
//! if an odd number of quotes precede it, so separators and line endings in quotes are masked out
//! without a branch. Langdale and Lemire describe the method for JSON (arXiv 1902.08318).

use std::ops::Range;

use skysort_core::table::{Key, Quote};
use wide::u8x64;

use super::{Syntax, escapes, is_escaped};
use crate::text::fault::{Stop, excerpt};
use crate::text::lines::without_ending;
use crate::text::scanner::{Record, Visit};
use crate::text::source::BOM;

const BLOCK_BYTES: usize = 64;

/// Finds the records of CSV or TSV.
pub struct Scanner {
    syntax: Syntax,
    /// How many fields a record has.
    width: usize,
    /// Whether the next record may have any number, because its start is unknown.
    starts_in_record: bool,
    /// Whether a line that may go on after a backslash is a fault.
    doubts_escapes: bool,
    /// Whether a backslash stood before the last line's ending.
    follows_escape: bool,
    /// Whether a quote in the middle of a field that has none around it is a character like any other.
    takes_bare_quotes: bool,
    /// The place and the column of each key that the records have.
    columns: Vec<(usize, usize)>,
    /// Where the fields of the current record start, up to the one after the last key.
    starts: Vec<usize>,
    values: Vec<Range<usize>>,
}

impl Scanner {
    /// For records whose columns have these `names`. Any of the `keys` that they lack is null.
    pub fn new(syntax: Syntax, names: &[String], keys: &[Key]) -> Self {
        let column = |key: &Key| names.iter().position(|name| *name == key.name);
        let columns = Vec::from_iter(
            keys.iter()
                .enumerate()
                .filter_map(|(at, key)| Some((at, column(key)?))),
        );
        Self {
            syntax,
            width: names.len(),
            starts_in_record: false,
            doubts_escapes: false,
            follows_escape: false,
            takes_bare_quotes: false,
            starts: vec![0; columns.iter().map(|it| it.1 + 2).max().unwrap_or(1)],
            values: vec![0..0; keys.len()],
            columns,
        }
    }

    /// For text that starts with any field of a record, and has no keys.
    pub fn starting_in_record(syntax: Syntax, names: &[String]) -> Self {
        Self {
            starts_in_record: true,
            takes_bare_quotes: true,
            ..Self::new(syntax, names, &[])
        }
    }

    /// How many fields a record has.
    pub fn width(&self) -> usize {
        self.width
    }

    /// Has it refuse lines that may be one record, if a backslash `may_escape` a line break.
    pub fn doubting_escapes(mut self, may_escape: bool) -> Self {
        self.doubts_escapes = may_escape;
        self
    }

    /// Has it take a bare quote, as in `27" screen`, for itself, if that `is_allowed`.
    pub fn taking_bare_quotes(mut self, is_allowed: bool) -> Self {
        self.takes_bare_quotes = is_allowed;
        self
    }

    /// Has the next record follow this `line`, which has no LF.
    #[inline(always)]
    pub fn follow(&mut self, line: &[u8]) {
        self.follows_escape = is_escaped(line, line.len());
    }

    /// Visits each whole record from `start`, and returns where the rest starts. A blank line is a
    /// record only if there is one column.
    pub fn scan(
        &mut self,
        text: &[u8],
        start: usize,
        is_last: bool,
        visit: &mut impl Visit,
    ) -> Result<usize, Stop> {
        let mut quotes = Quotes {
            separator: self.syntax.separator,
            takes_bare: self.syntax.quote == Quote::Standard && self.takes_bare_quotes,
            inside: 0,
            may_open: 1,
        };
        let mut fields = 1;
        self.starts[0] = start;
        for base in (start..text.len()).step_by(BLOCK_BYTES) {
            let mut block = Block::at(&text[base..], self.syntax);
            let escaped = match self.syntax.quote {
                Quote::Backslash => block.take_escaped(text, base),
                _ => 0,
            };
            let stray = quotes.apply(&mut block, escaped, text, base);
            let mut endings = block.endings & below_lowest(stray);
            while endings != 0 {
                let before = below_lowest(endings);
                fields = self.add_fields(fields, base, block.separators & before);
                block.separators &= !before;
                let end = base + endings.trailing_zeros() as usize;
                self.end_record(text, end, fields, visit)?;
                (self.starts[0], fields) = (end + 1, 1);
                endings &= endings - 1;
            }
            if stray != 0 {
                let at = base + stray.trailing_zeros() as usize;
                return Err(stray_quote(text, self.starts[0], at, self.syntax.quote));
            }
            fields = self.add_fields(fields, base, block.separators);
        }
        let rest = self.starts[0];
        if !is_last || rest == text.len() {
            return Ok(rest);
        }
        if quotes.inside != 0 {
            let record = excerpt(&text[rest..]);
            let what = format!(
                "a quote is never closed, in the record that starts {record}. If no field is ever in quotes, pass --quote none"
            );
            return Err(Stop::row(rest, what));
        }
        self.end_record(text, text.len(), fields, visit)?;
        Ok(text.len())
    }

    /// Adds the fields that follow `separators` in the block at `base` to the `count` before them.
    #[inline(always)]
    fn add_fields(&mut self, mut count: usize, base: usize, mut separators: u64) -> usize {
        while separators != 0 && count < self.starts.len() {
            self.starts[count] = base + separators.trailing_zeros() as usize + 1;
            separators &= separators - 1;
            count += 1;
        }
        count + separators.count_ones() as usize
    }

    /// Visits the current record, which has so many `fields`, and whose line stops at `end`.
    #[inline(always)]
    fn end_record(
        &mut self,
        text: &[u8],
        end: usize,
        fields: usize,
        visit: &mut impl Visit,
    ) -> Result<(), Stop> {
        let start = self.starts[0];
        let line = &text[start..end];
        let record = without_ending(line);
        let end = start + record.len();
        let is_partial = std::mem::take(&mut self.starts_in_record);
        let follows_escape = self.follows_escape;
        self.follow(line);
        if self.follows_escape
            && self.doubts_escapes
            && (self.width, fields) == (1, 1)
            && escapes::may_escape_ending(line)
        {
            return Err(escaped_value(start, line));
        }
        if fields != self.width {
            if record.trim_ascii().is_empty() {
                return match self.doubts_escapes && follows_escape && record.is_empty() {
                    true => Err(escaped_ending(start)),
                    false => Ok(()),
                };
            }
            if !is_partial {
                return Err(self.wrong_width(record, fields));
            }
        }
        if let Some(after_last) = self.starts.get_mut(fields) {
            *after_last = end + 1;
        }
        for &(key, column) in &self.columns {
            self.values[key] = self.starts[column]..self.starts[column + 1] - 1;
        }
        visit(Record::new(text, start..end, &self.values))
    }

    #[cold]
    fn wrong_width(&self, record: &[u8], fields: usize) -> Stop {
        let advice = if !self.syntax.has_quotes() && record.contains(&b'"') {
            "If fields may be in quotes, pass --quote standard"
        } else if fields > self.width && self.syntax.has_quotes() {
            "Put quotes around a field that holds the separator"
        } else {
            "Correct the record, or remove it"
        };
        let (width, record) = (self.width, excerpt(record));
        let plural = if fields == 1 { "" } else { "s" };
        let what = format!("{record} has {fields} field{plural}, and a row has {width}. {advice}");
        Stop::row(self.starts[0], what)
    }
}

/// The fault of the blank line at `start`, which follows a backslash.
#[cold]
fn escaped_ending(start: usize) -> Stop {
    let what = "a blank line follows a row that ends with a backslash, which may escape a line \
                break in its last value, as MySQL and Redshift write it. If so, export the rows \
                with quotes. If not, pass --quote standard, or remove the blank line";
    Stop::fault(start, what)
}

/// The fault of the `line` at `start`, which is a whole row unless its backslash is an escape.
#[cold]
fn escaped_value(start: usize, line: &[u8]) -> Stop {
    let what = format!(
        "{} ends with a backslash, which may escape a line break in its value, as MySQL and \
         Redshift write it. If so, export the rows with quotes. If not, pass --quote standard or \
         --format lines",
        excerpt(line)
    );
    Stop::fault(start, what)
}

/// The bits below the lowest one of `mask`, which is all of them if it has none.
#[inline]
fn below_lowest(mask: u64) -> u64 {
    !mask & mask.wrapping_sub(1)
}

/// Where some bytes are in a block. The lowest bit stands for its first byte.
struct Block {
    separators: u64,
    endings: u64,
    quotes: u64,
}

impl Block {
    /// The block that `text` starts with.
    #[inline(always)]
    fn at(text: &[u8], syntax: Syntax) -> Self {
        let bytes = u8x64::from_array(text.first_chunk().copied().unwrap_or_else(|| {
            let mut padded = [0; BLOCK_BYTES];
            padded[..text.len()].copy_from_slice(text);
            padded
        }));
        let find = |byte| bytes.simd_eq(u8x64::splat(byte)).to_bitmask();
        Self {
            separators: find(syntax.separator),
            endings: find(b'\n'),
            quotes: if syntax.has_quotes() { find(b'"') } else { 0 },
        }
    }

    /// Removes and returns the quotes that a backslash escapes. The block is at `base` in `text`.
    fn take_escaped(&mut self, text: &[u8], base: usize) -> u64 {
        let (mut escaped, mut rest) = (0, self.quotes);
        while rest != 0 {
            let at = rest.trailing_zeros();
            escaped |= u64::from(is_escaped(text, base + at as usize)) << at;
            rest &= rest - 1;
        }
        self.quotes &= !escaped;
        escaped
    }
}

/// What one block tells the next about quotes.
struct Quotes {
    separator: u8,
    /// See [`Scanner::takes_bare_quotes`].
    takes_bare: bool,
    /// All ones if it ended inside quotes, or else 0.
    inside: u64,
    /// 1 if an opening quote may follow its last byte, or else 0.
    may_open: u64,
}

impl Quotes {
    /// Removes from `block`, which is at `base` in `text`, whatever is in quotes. Returns the quotes
    /// that neither start a field, nor end one, nor are doubled, and the `escaped` ones that are
    /// outside quotes.
    #[inline(always)]
    fn apply(&mut self, block: &mut Block, escaped: u64, text: &[u8], base: usize) -> u64 {
        let carried = self.may_open;
        let (special, may_open, inside) = loop {
            let special = block.separators | block.endings | block.quotes;
            let may_open = special << 1 | carried;
            self.may_open = special >> 63;
            if block.quotes | self.inside == 0 {
                return escaped;
            }
            let parity = [1, 2, 4, 8, 16, 32]
                .iter()
                .fold(block.quotes, |sum, by| sum ^ sum << by);
            let inside = parity ^ self.inside;
            let first_bare = (block.quotes & inside & !may_open).trailing_zeros();
            if first_bare == u64::BITS || !self.is_character(text, base + first_bare as usize) {
                break (special, may_open, inside);
            }
            block.quotes &= !(1 << first_bare);
        };
        let text = &text[base..];
        self.inside = (inside as i64 >> 63) as u64;
        block.separators &= !inside;
        block.endings &= !inside;

        let mut stray = block.quotes & inside & !may_open | escaped & !inside;
        // These may yet be followed by CRLF, by the end of the text, or by the next block.
        let mut doubtful = block.quotes & !inside & !(special >> 1);
        while doubtful != 0 {
            let at = doubtful.trailing_zeros();
            stray |= u64::from(!self.may_follow_quote(&text[at as usize + 1..])) << at;
            doubtful &= doubtful - 1;
        }
        stray
    }

    /// Whether the quote `at` in `text`, which is in the middle of a field, stands for itself. After a
    /// backslash, or nothing but spaces or a byte order mark, it may be meant otherwise.
    #[cold]
    fn is_character(&self, text: &[u8], at: usize) -> bool {
        let start = memchr::memrchr2(self.separator, b'\n', &text[..at]).map_or(0, |it| it + 1);
        let before = &text[start..at];
        let may_open = before
            .strip_prefix(BOM)
            .unwrap_or(before)
            .trim_ascii()
            .is_empty();
        self.takes_bare && !may_open && !before.ends_with(b"\\")
    }

    fn may_follow_quote(&self, after: &[u8]) -> bool {
        match after.first() {
            Some(&byte) if byte == b'"' || byte == self.separator => true,
            _ => matches!(after.iter().find(|&&b| b != b'\r'), None | Some(b'\n')),
        }
    }
}

/// The fault of the quote `at` in `text`, in the record that begins at `start`.
#[cold]
fn stray_quote(text: &[u8], start: usize, at: usize, quote: Quote) -> Stop {
    let line_start = memchr::memrchr(b'\n', &text[start..at]).map(|ending| start + ending + 1);
    let record = excerpt(&text[start..]);
    let rule = if text[start..].starts_with(BOM) {
        "A byte order mark precedes it, so files were joined here. Keep them apart"
    } else if quote == Quote::Backslash {
        "A field that holds a quote must be in quotes, with a backslash before that one"
    } else if text[start..=at].windows(2).any(|pair| pair == br#"\""#) {
        "If a backslash escapes quotes, as Spark writes them by default, pass --quote backslash"
    } else {
        "A field that holds a quote must be in quotes, with that one doubled. If no field is ever \
         in quotes, pass --quote none"
    };
    let what = match line_start.map(|line_start| excerpt(&text[line_start..])) {
        None => format!("{record} has a quote in the middle of a field. {rule}"),
        Some(line) => format!(
            "{record} opens a quote that is not closed, or else the later line {line} has one in \
             the middle of a field. {rule}"
        ),
    };
    Stop::row(start, what)
}
