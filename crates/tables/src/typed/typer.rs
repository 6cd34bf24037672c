//! From a well-formed record to its tokens, and back.

use std::borrow::Cow;
use std::ops::Range;

use skysort_core::records::{Pen, TYPED, Token};
use skysort_core::table::{Format, Table};
use wide::u8x64;

use super::leads::Leads;
use super::parser::Parser;
use super::{Class, Held, Parsed, Reader, kind, value};
use crate::text::csv::Syntax;
use crate::text::lines;

/// A typed row can be several times as large as its text. Beyond this size the text travels instead,
/// so that no limit on the size of a row depends on the form that it has.
const MOST_CARRIED_BYTES: usize = 32 << 10;

/// No byte of a record becomes more than this in its tokens.
const MOST_GROWTH: usize = 8;

/// Makes the typed rows of one table.
pub struct Typer {
    form: Form,
    leads: Leads,
    parser: Parser,
    /// The record in hand, and then zeros, so that any of it can be read a block at a time.
    text: Vec<u8>,
    /// Its typed row, which has so many bytes, and then room.
    row: Vec<u8>,
    row_bytes: usize,
    /// The index of each field of that record which is not held, and the room that was left before its token.
    unheld: Vec<(usize, usize)>,
}

#[derive(Clone, Copy)]
enum Form {
    Json,
    Separated(Syntax),
    /// The line, and then the values of so many folders.
    Lines(usize),
}

impl Typer {
    pub fn new(table: &Table) -> Self {
        let leads = Leads::new(table);
        Self {
            form: match (table.format, Syntax::of(table)) {
                (Format::Jsonl, _) => Form::Json,
                (_, Some(syntax)) => Form::Separated(syntax),
                _ => Form::Lines(table.folders.len()),
            },
            parser: Parser::new(&leads),
            leads,
            text: Vec::new(),
            row: vec![TYPED; MOST_CARRIED_BYTES],
            row_bytes: 1,
            unheld: Vec::new(),
        }
    }

    pub fn leads(&self) -> &Leads {
        &self.leads
    }

    /// The tokens of `payload`, which is a well-formed record or a typed row already.
    #[inline]
    pub fn parse<'a>(&'a mut self, payload: &'a [u8]) -> (Reader<'a>, &'a Leads) {
        if let Some(reader) = Reader::new(payload) {
            return (reader, &self.leads);
        }
        self.take(payload, &Held::default());
        self.last()
    }

    /// The tokens of the last record.
    #[inline]
    pub fn last(&self) -> (Reader<'_>, &Leads) {
        (Reader(&self.row[1..self.row_bytes]), &self.leads)
    }

    /// The fields of the last record that are not held, each with its index, unless it is JSON.
    #[inline]
    pub fn unheld(&self) -> impl Iterator<Item = (usize, Reader<'_>)> {
        let at = |room| Reader(&self.row[self.row.len() - room..self.row_bytes]);
        self.unheld
            .iter()
            .map(move |&(index, room)| (index, at(room)))
    }

    /// Parses the record of JSON that `text` starts with, unless it is malformed, large, or near the end.
    #[inline]
    pub fn take_first(&mut self, text: &[u8], held: &Held) -> Option<Parsed> {
        let text = &text[..text.len().min(MOST_CARRIED_BYTES)];
        let (parsed, room) = self
            .parser
            .parse(text, &self.leads, held, &mut self.row[1..])?;
        self.row_bytes = self.row.len() - room;
        (parsed.bytes + Pen::SLACK_BYTES <= text.len()).then_some(parsed)
    }

    /// The token of the last record's own member of this [`name`](Leads::name), and where its value starts.
    #[inline(always)]
    pub fn member(&self, name: u16) -> Option<(Token<'_>, usize)> {
        let member = self.parser.member(name)?;
        let token = Token::take(&mut &self.row[self.row.len() - member.room as usize..]);
        Some((token.expect("it has been written"), member.start as usize))
    }

    /// The payload of a row for `record`, which was the last to be [parsed](Self::parse).
    #[inline]
    pub fn payload<'a>(&'a self, record: &'a [u8]) -> &'a [u8] {
        let is_small = self.row_bytes.max(record.len()) <= MOST_CARRIED_BYTES;
        match self.form {
            Form::Json | Form::Separated(_) if is_small => &self.row[..self.row_bytes],
            _ => record,
        }
    }

    /// The record that has this [`payload`](Self::payload).
    pub fn text<'a>(&self, payload: &'a [u8]) -> Cow<'a, [u8]> {
        let Some(mut reader) = Reader::new(payload) else {
            return payload.into();
        };
        let mut text = Vec::with_capacity(2 * payload.len());
        if let Form::Separated(syntax) = self.form {
            while let Some(field) = reader.value() {
                value::write(field.token, &mut text);
                text.push(syntax.separator);
            }
            text.pop();
        } else {
            reader.write_nested(b'{', &self.leads, &mut text);
        }
        text.into()
    }

    /// Parses a well-formed `record`, and says whether all its values are `held`.
    pub fn take(&mut self, record: &[u8], held: &Held) -> bool {
        let padded_bytes = record.len() + Pen::SLACK_BYTES;
        self.text.clear();
        self.text.shrink_to(4 * MOST_CARRIED_BYTES);
        self.text.reserve_exact(padded_bytes);
        self.text.extend_from_slice(record);
        self.text.extend_from_slice(&[0; Pen::SLACK_BYTES]);
        let mut bytes = MOST_CARRIED_BYTES.max(padded_bytes + padded_bytes / 16);
        loop {
            if self.row.len() != bytes {
                self.row = Vec::new();
                self.row = vec![TYPED; bytes];
            }
            if let Some((is_held, room)) = self.try_take(record, held) {
                self.row_bytes = bytes - room;
                return is_held;
            }
            assert!(
                bytes < MOST_GROWTH * padded_bytes,
                "the scanner has checked the record"
            );
            bytes += bytes / 2;
        }
    }

    /// The same, if there is room, and how much of that is left.
    fn try_take(&mut self, record: &[u8], held: &Held) -> Option<(bool, usize)> {
        let (text, mut pen) = (&self.text[..], Pen(&mut self.row[1..]));
        self.unheld.clear();
        match self.form {
            Form::Json => {
                let (parsed, room) = self.parser.parse(text, &self.leads, held, pen.0)?;
                return Some((parsed.is_held, room));
            }
            Form::Separated(syntax) => {
                let (mut start, mut index) = (0, 0);
                let mut separators = Separators::new(syntax, text, record.len());
                while start <= record.len() {
                    let (end, room) = (separators.end_of_field(start), pen.0.len());
                    let column = (index % usize::from(Token::COLUMNS)) as u16;
                    if !held.has(
                        column,
                        put_field(syntax, column, text, start..end, &mut pen)?,
                    ) {
                        self.unheld.push((index, room));
                    }
                    (start, index) = (end + 1, index + 1);
                }
            }
            Form::Lines(folders) => {
                for (index, field) in lines::fields(record, folders).enumerate() {
                    self.unheld.push((index, pen.0.len()));
                    value::put(0, kind::WRITTEN, field, 0..field.len(), &mut pen)?;
                }
            }
        }
        Some((self.unheld.is_empty(), pen.0.len()))
    }
}

/// Finds the ends of the fields of one record, a block at a time.
struct Separators<'a> {
    syntax: Syntax,
    /// The record, which has so many `bytes`, and then a block of padding.
    text: &'a [u8],
    bytes: usize,
    /// Where the block in hand starts, and a bit for each separator in it that has not been passed.
    base: usize,
    bits: u64,
}

impl<'a> Separators<'a> {
    #[inline(always)]
    fn new(syntax: Syntax, text: &'a [u8], bytes: usize) -> Self {
        let mut separators = Self {
            syntax,
            text,
            bytes,
            base: 0,
            bits: 0,
        };
        separators.load(0);
        separators
    }

    #[inline(always)]
    fn load(&mut self, base: usize) {
        let block =
            u8x64::from_array(*self.text[base..].first_chunk().expect("the text is padded"));
        let end = 1u64.unbounded_shl((self.bytes - base) as u32);
        (self.base, self.bits) = (
            base,
            block
                .simd_eq(u8x64::splat(self.syntax.separator))
                .to_bitmask()
                | end,
        );
    }

    /// Where the next field ends, which has this `start`.
    #[inline(always)]
    fn end_of_field(&mut self, start: usize) -> usize {
        if self.text[start] == b'"' {
            self.load(start + self.syntax.field_bytes(&self.text[start..self.bytes]));
        }
        while self.bits == 0 {
            self.load(self.base + u64::BITS as usize);
        }
        let end = self.base + self.bits.trailing_zeros() as usize;
        self.bits &= self.bits - 1;
        end
    }
}

#[inline(always)]
fn put_field(
    syntax: Syntax,
    column: u16,
    text: &[u8],
    range: Range<usize>,
    pen: &mut Pen<'_>,
) -> Option<Class> {
    match &text[range.clone()] {
        [b'"', inner @ .., b'"'] if syntax.has_quotes() => {
            match memchr::memchr2(b'"', b'\\', inner) {
                None => value::put_quoted(column, text, range.start + 1..range.end - 1, pen),
                Some(_) => {
                    value::put(column, kind::WRITTEN, text, range, pen).map(|()| Class::TEXT)
                }
            }
        }
        _ => value::put_bare(column, text, range, pen),
    }
}
