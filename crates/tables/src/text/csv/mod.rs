//! Delimited text: CSV as RFC 4180 has it, and the same with any separator or way to quote.

pub(super) mod boundary;
pub(super) mod dialect;
pub(super) mod directive;
pub(super) mod escapes;
pub(super) mod first_line;
pub(super) mod header;
mod naming;
pub(super) mod quoting;
mod scanner;
pub(super) mod second_line;
pub(super) mod title;

use std::borrow::Cow;

use skysort_core::table::{Quote, Table};
use wide::u8x16;

pub(super) use scanner::Scanner;

/// How a record is divided into fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Syntax {
    /// What lies between two fields.
    pub separator: u8,
    /// How a field may be in quotes.
    pub quote: Quote,
}

impl Syntax {
    /// That of the input of `table`, if it is CSV or TSV.
    pub fn of(table: &Table) -> Option<Self> {
        Some(Self {
            separator: table.dialect.as_ref()?.separator as u8,
            quote: table.quote(),
        })
    }

    /// Whether a field may be in quotes.
    #[inline(always)]
    pub fn has_quotes(self) -> bool {
        self.quote != Quote::None
    }

    /// The field that has `value` in quotes, if there are any.
    pub fn in_quotes(self, value: &[u8]) -> Option<Vec<u8>> {
        let escape = match self.quote {
            Quote::Standard => b'"',
            Quote::Backslash => b'\\',
            Quote::None => return None,
        };
        let mut field = vec![b'"'];
        for &byte in value {
            field.extend((byte == b'"' || byte == escape).then_some(escape));
            field.push(byte);
        }
        field.push(b'"');
        Some(field)
    }

    /// The fields of a well-formed `record`.
    #[inline]
    pub fn fields(self, record: &[u8]) -> impl Iterator<Item = Field<'_>> {
        self.written_fields(record)
            .map(move |written| Field::new(written, self.quote))
    }

    /// The same, as they are written.
    #[inline]
    pub fn written_fields(self, record: &[u8]) -> impl Iterator<Item = &[u8]> {
        let mut rest = Some(record);
        std::iter::from_fn(move || {
            let text = rest?;
            let end = self.field_bytes(text);
            rest = text.get(end + 1..);
            Some(&text[..end])
        })
    }

    /// The size of the field that `text` starts with, which is the rest of a well-formed record.
    #[inline(always)]
    pub fn field_bytes(self, text: &[u8]) -> usize {
        self.find(self.separator, text).unwrap_or(text.len())
    }

    /// How many bytes the first `count` fields of a well-formed `record` take.
    pub fn fields_bytes(self, record: &[u8], count: usize) -> usize {
        let after = |start: usize| Some(start + self.find(self.separator, &record[start..])? + 1);
        let next = (0..count).try_fold(0, |start, _| after(start));
        next.map_or(record.len(), |start| start.saturating_sub(1))
    }

    /// The first place in `text` that has the byte `wanted`, outside quotes.
    #[inline(always)]
    fn find(self, wanted: u8, text: &[u8]) -> Option<usize> {
        // A quote opens only at the start of a field, or right after one that has closed.
        let (mut at, mut is_inside, mut reopens) = (0, false, 0);
        loop {
            at += find_either(wanted, b'"', &text[at..])?;
            if text[at] != wanted {
                reopens = if is_inside { at + 1 } else { reopens };
                is_inside ^= match self.quote {
                    Quote::Standard => is_inside || at == reopens || text[at - 1] == self.separator,
                    Quote::Backslash => !is_escaped(text, at),
                    Quote::None => false,
                };
            } else if !is_inside {
                return Some(at);
            }
            at += 1;
        }
    }
}

/// Whether an odd number of backslashes precede the byte `at` in `text`.
fn is_escaped(text: &[u8], at: usize) -> bool {
    let backslashes = text[..at].iter().rev().take_while(|&&byte| byte == b'\\');
    backslashes.count() % 2 == 1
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
    pub fn new(written: &'a [u8], quote: Quote) -> Self {
        let (text, is_quoted) = match (written, quote) {
            ([b'"', inner @ .., b'"'], Quote::Standard) => (unescape(inner, b'"'), true),
            ([b'"', inner @ .., b'"'], Quote::Backslash) => (unescape(inner, b'\\'), true),
            _ => (Cow::Borrowed(written), false),
        };
        Self { text, is_quoted }
    }
}

/// The value that is written as `inner` between quotes, where a quote or an `escape` stands for
/// itself if one of the two precedes it.
fn unescape(inner: &[u8], escape: u8) -> Cow<'_, [u8]> {
    if memchr::memchr2(b'"', escape, inner).is_none() {
        return Cow::Borrowed(inner);
    }
    let is_special = |byte: &u8| *byte == b'"' || *byte == escape;
    let mut bytes = inner.iter().copied().peekable();
    let next = || match bytes.next()? {
        byte if is_special(&byte) => bytes.next_if(is_special).or(Some(byte)),
        byte => Some(byte),
    };
    std::iter::from_fn(next).collect()
}
