//! Typed rows: the form in which text that goes to Parquet crosses the shuffle.
//!
//! A [`Typer`] parses a record once, into a [`Token`] for each value. Numbers and timestamps become
//! binary, and a member's name becomes the number of its [lead](leads). Nothing is lost: a [`Reader`]
//! gives back the text of any value, byte for byte, for a column that other rows make text.

mod class;
mod leads;
mod parser;
#[cfg(test)]
pub(crate) mod tests;
mod typer;
mod value;

use std::borrow::Cow;

use skysort_core::records::{TYPED, Token};

pub(crate) use self::class::{Class, Held, Holding};
pub(crate) use self::leads::{Leads, Learner};
pub(crate) use self::parser::Parsed;
pub(crate) use self::typer::Typer;
pub(crate) use self::value::{Fraction, Time, date, integer};

/// Objects and arrays below this many others are not looked into, and stay JSON.
pub(crate) const MAX_DEPTH: usize = 16;

/// What a token holds.
pub(crate) mod kind {
    /// A value just as it is written.
    pub const WRITTEN: u8 = 0;
    /// What lies between the quotes of a value that has no escapes.
    pub const QUOTED: u8 = 1;
    pub const INTEGER: u8 = 2;
    pub const FRACTION: u8 = 3;
    pub const TIME: u8 = 4;
    /// The text of the next token's lead, if that has no number.
    pub const LEAD: u8 = 5;
    /// Nothing. Its lead closes an object or an array.
    pub const END: u8 = 6;
    /// Nothing. The members or the elements follow, and then an [`END`].
    pub const OBJECT: u8 = 7;
    pub const ARRAY: u8 = 8;
}

/// A value of a typed row, or the end of an object or an array.
#[derive(Clone, Copy)]
pub(crate) struct Item<'a> {
    pub token: Token<'a>,
    /// The text of its lead, if that has no number.
    lead: &'a [u8],
}

impl<'a> Item<'a> {
    /// Whether the items that follow are inside it.
    #[inline(always)]
    pub fn is_nested(&self) -> bool {
        self.token.kind >= kind::OBJECT
    }

    /// The name of the member whose value it is.
    pub fn name(&self, leads: &'a Leads) -> Cow<'a, [u8]> {
        leads::name(self.lead(leads)).expect("a member has a name")
    }

    fn lead(&self, leads: &'a Leads) -> &'a [u8] {
        leads.text(self.token.column).unwrap_or(self.lead)
    }
}

/// Goes through a typed row. A copy of it keeps its place.
#[derive(Clone, Copy)]
pub(crate) struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    /// At the first field or member of `payload`, unless that is text.
    #[inline]
    pub fn new(payload: &'a [u8]) -> Option<Self> {
        payload.strip_prefix(&[TYPED]).map(Self)
    }

    /// Has `take` go through the next tokens, until it declines one.
    #[inline(always)]
    pub fn take_while(&mut self, mut take: impl FnMut(Token<'a>) -> Option<()>) {
        let (mut rest, mut next) = (self.0, self.0);
        while let Some(token) = Token::take(&mut next)
            && take(token).is_some()
        {
            rest = next;
        }
        self.0 = rest;
    }

    /// The next item. A row leaves out the brace that ends it.
    #[inline(always)]
    pub fn item(&mut self) -> Item<'a> {
        let mut lead = &b"}"[..];
        loop {
            let token = Token::take(&mut self.0).unwrap_or(Token {
                column: Token::COLUMNS,
                kind: kind::END,
                size: 0,
                onward: &[],
            });
            match token.kind {
                kind::LEAD => lead = token.bytes(),
                _ => return Item { token, lead },
            }
        }
    }

    /// The next value of the record, object or array in hand, unless that ends.
    #[inline(always)]
    pub fn value(&mut self) -> Option<Item<'a>> {
        Some(self.item()).filter(|item| item.token.kind != kind::END)
    }

    /// Goes past the end of the object or array in hand.
    pub fn leave(&mut self) {
        while let Some(item) = self.value() {
            if item.is_nested() {
                self.leave();
            }
        }
    }

    /// Takes what is left of `item`, which was the last, and gives the value as it was written.
    #[inline(always)]
    pub fn written<'b>(&mut self, item: Item<'a>, leads: &Leads, room: &'b mut Vec<u8>) -> &'b [u8]
    where
        'a: 'b,
    {
        if item.token.kind == kind::WRITTEN {
            return item.token.bytes();
        }
        room.clear();
        // Working on a copy lets the caller keep its own in registers.
        let mut copy = *self;
        copy.write(item.token, leads, room);
        *self = copy;
        room
    }

    fn write(&mut self, token: Token<'_>, leads: &Leads, out: &mut Vec<u8>) {
        match token.kind {
            kind::OBJECT => self.write_nested(b'{', leads, out),
            kind::ARRAY => self.write_nested(b'[', leads, out),
            _ => value::write(token, out),
        }
    }

    fn write_nested(&mut self, bracket: u8, leads: &Leads, out: &mut Vec<u8>) {
        out.push(bracket);
        loop {
            let item = self.item();
            out.extend_from_slice(item.lead(leads));
            match item.token.kind {
                kind::END => return,
                _ => self.write(item.token, leads, out),
            }
        }
    }
}
