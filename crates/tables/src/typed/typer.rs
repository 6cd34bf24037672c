//! From a well-formed record to its tokens, and back.

use std::borrow::Cow;
use std::ops::Range;

use skysort_core::records::{APPENDED_BYTES, TYPED, Token};
use skysort_core::table::{Format, Table};

use super::leads::{Container, Leads, spelt_column};
use super::{MAX_DEPTH, Reader, kind, value};
use crate::text::csv::Syntax;
use crate::text::json::grammar::{skip_name, skip_space, skip_value};
use crate::text::lines;

/// A typed row can be several times as large as its text. Beyond this size the text travels instead,
/// so that no limit on the size of a row depends on the form that it has.
const MOST_CARRIED_BYTES: usize = 32 << 10;

const WELL_FORMED: &str = "the scanner has checked the record";

/// Makes the typed rows of one table.
pub struct Typer {
    form: Form,
    leads: Leads,
    /// The lead that last came first in each container, and then the one that last followed each lead.
    /// These only save looking one up.
    expected: Vec<u16>,
    /// The record in hand, and then zeros, so that any of it can be read a block at a time.
    text: Vec<u8>,
    row: Vec<u8>,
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
            expected: vec![u16::MAX; 3 * leads.count() + 2],
            leads,
            text: Vec::new(),
            row: Vec::new(),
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
        self.make_row(payload);
        (Reader(&self.row[1..]), &self.leads)
    }

    /// The payload of a row for `record`, which was the last to be [parsed](Self::parse).
    #[inline]
    pub fn payload<'a>(&'a self, record: &'a [u8]) -> &'a [u8] {
        let is_small = self.row.len().max(record.len()) <= MOST_CARRIED_BYTES;
        match self.form {
            Form::Json | Form::Separated(_) if is_small => &self.row,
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

    fn make_row(&mut self, record: &[u8]) {
        let Self { text, row, .. } = self;
        for buffer in [&mut *text, row] {
            buffer.clear();
            buffer.shrink_to(4 * MOST_CARRIED_BYTES);
            buffer.reserve_exact(record.len() + 4 * APPENDED_BYTES);
        }
        text.extend_from_slice(record);
        text.extend_from_slice(&[0; APPENDED_BYTES]);
        row.push(TYPED);
        match self.form {
            Form::Json => {
                let mut parser = Parser {
                    leads: &self.leads,
                    expected: &mut self.expected,
                    has_escapes: memchr::memchr(b'\\', record).is_some(),
                    text,
                    row,
                };
                parser.contents(1, 0, 0);
            }
            Form::Separated(syntax) => {
                let (mut start, mut column) = (0, 0);
                while let Some(rest) = record.get(start..) {
                    let end = start + syntax.field_bytes(rest);
                    put_field(syntax, column, text, start..end, row);
                    (start, column) = (end + 1, (column + 1) % Token::COLUMNS);
                }
            }
            Form::Lines(folders) => {
                for field in lines::fields(record, folders) {
                    value::put(0, kind::WRITTEN, field, 0..field.len(), row);
                }
            }
        }
    }
}

#[inline(always)]
fn put_field(syntax: Syntax, column: u16, text: &[u8], range: Range<usize>, row: &mut Vec<u8>) {
    match &text[range.clone()] {
        [b'"', inner @ .., b'"'] if syntax.has_quotes() => {
            match memchr::memchr2(b'"', b'\\', inner) {
                None => value::put_quoted(column, text, range.start + 1..range.end - 1, row),
                Some(_) => value::put(column, kind::WRITTEN, text, range, row),
            }
        }
        _ => value::put_bare(column, text, range, row),
    }
}

/// The way through one JSON record.
struct Parser<'a> {
    leads: &'a Leads,
    expected: &'a mut [u16],
    has_escapes: bool,
    text: &'a [u8],
    row: &'a mut Vec<u8>,
}

/// The objects inside a value whose lead is not pinned. Its arrays have the next number.
const UNPINNED: Container = Container::MAX - 1;

impl Parser<'_> {
    /// Appends the tokens of the contents of an object or an array of `container`. They start `at`,
    /// inside `depth` values. Returns where it ends.
    fn contents(&mut self, mut at: usize, container: Container, depth: usize) -> usize {
        let (text, leads) = (self.text, &self.leads.all[..]);
        let mut after = usize::from(container);
        loop {
            let mut column = self.expected.get(after).copied().unwrap_or(u16::MAX);
            let (start, is_end, inner) = match leads.get(usize::from(column)) {
                Some(lead) if lead.starts(&text[at..]) => {
                    (at + lead.text.len(), lead.is_end, lead.inner)
                }
                _ => {
                    let (start, is_end) = skip_lead(text, at, container % 2 == 1);
                    column = self.look_up(container, at..start, after);
                    let lead = leads.get(usize::from(column));
                    (start, is_end, lead.map_or(UNPINNED, |lead| lead.inner))
                }
            };
            if is_end {
                let is_implied = depth == 0 && start == at + 1;
                if !is_implied {
                    self.mark(column, kind::END);
                }
                return start;
            }
            after = 2 * leads.len() + 2 + usize::from(column);
            at = match text[start] {
                bracket @ (b'{' | b'[') if depth < MAX_DEPTH => {
                    let is_array = bracket == b'[';
                    self.mark(column, kind::OBJECT + u8::from(is_array));
                    self.contents(start + 1, inner + Container::from(is_array), depth + 1)
                }
                b'"' => self.string(column, start),
                first @ (b'n' | b't' | b'f') => {
                    let end = start + if first == b'f' { "false" } else { "true" }.len();
                    value::put(column, kind::WRITTEN, text, start..end, self.row);
                    end
                }
                _ => {
                    let end = skip_value(text, start).expect(WELL_FORMED);
                    value::put_bare(column, text, start..end, self.row);
                    end
                }
            };
        }
    }

    #[inline(always)]
    fn string(&mut self, column: u16, start: usize) -> usize {
        let end = skip_value(self.text, start).expect(WELL_FORMED);
        match self.has_escapes && self.text[start..end].contains(&b'\\') {
            true => value::put(column, kind::WRITTEN, self.text, start..end, self.row),
            false => value::put_quoted(column, self.text, start + 1..end - 1, self.row),
        }
        end
    }

    /// Appends a token that has no bytes.
    #[inline(always)]
    fn mark(&mut self, column: u16, kind: u8) {
        value::put(column, kind, &[], 0..0, self.row);
    }

    /// The column of the value whose lead is in `range`, which was not the one expected `after` the last.
    #[inline(never)]
    fn look_up(&mut self, container: Container, range: Range<usize>, after: usize) -> u16 {
        let lead = &self.text[range.clone()];
        let Some(number) = self.leads.number(container, lead) else {
            let column = spelt_column(lead);
            value::put(column, kind::LEAD, self.text, range, self.row);
            return column + 1;
        };
        if let Some(expected) = self.expected.get_mut(after) {
            *expected = number;
        }
        number
    }
}

/// Where the lead that starts `at` ends, and whether it closes its object or array.
#[inline(never)]
fn skip_lead(text: &[u8], at: usize, is_in_array: bool) -> (usize, bool) {
    let at = skip_space(text, at);
    let next = at + usize::from(text[at] == b',');
    match text[at] {
        b'}' | b']' => (at + 1, true),
        _ if is_in_array => (skip_space(text, next), false),
        _ => (skip_name(text, next).expect(WELL_FORMED).1, false),
    }
}
