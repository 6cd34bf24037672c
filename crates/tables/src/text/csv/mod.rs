//! CSV as RFC 4180 has it, with any separator, and TSV, which is the same without quoting.

pub(super) mod boundary;
pub(super) mod dialect;
pub(super) mod header;
mod scanner;

use std::borrow::Cow;

use skysort_core::table::{Format, Table};
use wide::u8x16;

pub(super) use scanner::Scanner;

/// How a record is divided into fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Syntax {
    /// What lies between two fields.
    pub separator: u8,
    /// Whether a field may be in quotes.
    pub quoting: bool,
}

impl Syntax {
    /// That of the input of `table`, if it is CSV or TSV.
    pub fn of(table: &Table) -> Option<Self> {
        Some(Self {
            separator: table.dialect.as_ref()?.separator as u8,
            quoting: table.format == Format::Csv,
        })
    }

    /// The first place in `text` that has the byte `wanted`, outside quotes.
    #[inline(always)]
    fn find(self, wanted: u8, text: &[u8]) -> Option<usize> {
        let (mut at, mut is_inside) = (0, false);
        loop {
            at += find_either(wanted, b'"', &text[at..])?;
            if text[at] != wanted {
                is_inside ^= self.quoting;
            } else if !is_inside {
                return Some(at);
            }
            at += 1;
        }
    }
}

/// As `memchr2`, whose call costs more than searching a usual field does.
#[inline(always)]
fn find_either(a: u8, b: u8, text: &[u8]) -> Option<usize> {
    let (blocks, rest) = text.as_chunks();
    for (index, &block) in blocks.iter().enumerate() {
        let is = |byte| u8x16::from_array(block).simd_eq(u8x16::splat(byte));
        let found = (is(a) | is(b)).to_bitmask();
        if found != 0 {
            return Some(index * block.len() + found.trailing_zeros() as usize);
        }
    }
    let found = rest.iter().position(|&byte| byte == a || byte == b)?;
    Some(text.len() - rest.len() + found)
}

/// One field of a record.
pub struct Field<'a> {
    /// Its value, without quotes.
    pub text: Cow<'a, [u8]>,
    /// Whether it was in quotes.
    pub is_quoted: bool,
}

impl<'a> Field<'a> {
    /// The field that is `written` so.
    #[inline]
    pub fn new(written: &'a [u8], quoting: bool) -> Self {
        let (text, is_quoted) = match written {
            [b'"', inner @ .., b'"'] if quoting => (undouble_quotes(inner), true),
            _ => (Cow::Borrowed(written), false),
        };
        Self { text, is_quoted }
    }
}

fn undouble_quotes(inner: &[u8]) -> Cow<'_, [u8]> {
    if memchr::memchr(b'"', inner).is_none() {
        return Cow::Borrowed(inner);
    }
    let mut is_first = false;
    let is_kept = |&byte: &u8| {
        is_first ^= byte == b'"';
        byte != b'"' || is_first
    };
    inner.iter().copied().filter(is_kept).collect()
}

/// The fields of a well-formed `record`.
#[inline]
pub fn fields(record: &[u8], separator: u8, quoting: bool) -> impl Iterator<Item = Field<'_>> {
    let syntax = Syntax { separator, quoting };
    let mut rest = Some(record);
    std::iter::from_fn(move || {
        let text = rest?;
        let end = syntax.find(separator, text).unwrap_or(text.len());
        rest = text.get(end + 1..);
        Some(Field::new(&text[..end], quoting))
    })
}
