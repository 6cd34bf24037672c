//! Classes of values: those of one class are alike to the types of any column.

use std::cell::Cell;

use skysort_core::records::Token;

use super::{Fraction, Time, date, integer, kind};
use crate::types::VERSION_PLACES;
use crate::types::value::boolean;

/// One of [`COUNT`](Self::COUNT).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Class(u8);

impl Class {
    pub const COUNT: usize = 22;
    /// Integers from these on have too many digits for the finest decimals, and may be too long for a key
    /// of doubles.
    pub const LONG_INTEGERS: [u64; 2] = [10u64.pow(11), 10u64.pow(14)];

    /// A day that [`date`] reads.
    pub const DATE: Self = Self(10);
    /// A fraction with too many places for a version.
    pub const LONG_FRACTION: Self = Self(11);
    pub const BOOLEAN: Self = Self(12);
    /// Or an empty field.
    pub const NULL: Self = Self(13);
    pub const TEXT: Self = Self(14);
    /// A value that has to be looked at.
    pub const OTHER: Self = Self(15);

    #[inline(always)]
    pub fn of_integer(is_negative: bool, magnitude: u64) -> Self {
        let [long, longer] = Self::LONG_INTEGERS.map(|it| u8::from(magnitude >= it));
        Self(3 * u8::from(is_negative) + long + longer)
    }

    /// That of a time, which `is_fine` if it has digits beyond microseconds.
    #[inline(always)]
    pub fn of_time(is_fine: bool, has_zone: bool) -> Self {
        Self(6 + 2 * u8::from(is_fine) + u8::from(has_zone))
    }

    /// That of a fraction that has these `digits`, of which so many `places` follow its point.
    #[inline(always)]
    pub fn of_fraction(digits: u64, places: usize) -> Self {
        match places {
            ..=VERSION_PLACES => Self(14 + 2 * places as u8 + u8::from(digits.is_multiple_of(10))),
            _ => Self::LONG_FRACTION,
        }
    }

    /// That of the `text` between quotes.
    #[inline(always)]
    pub(super) fn of_quoted(text: &[u8]) -> Self {
        date(text).map_or(Self::TEXT, |_| Self::DATE)
    }

    #[inline(always)]
    pub fn of(token: Token<'_>, is_json: bool) -> Self {
        match token.kind {
            kind::INTEGER => Self::of_integer(integer(token) < 0, integer(token).unsigned_abs()),
            kind::FRACTION => {
                Self::of_fraction(Fraction::of(token).digits, Fraction::of(token).places)
            }
            kind::TIME => Self::of_time(
                Time::of(token).micros().is_none(),
                Time::of(token).has_zone(),
            ),
            kind::QUOTED => Self::of_quoted(token.bytes()),
            kind::WRITTEN => Self::of_written(token.bytes(), is_json),
            _ => Self::OTHER,
        }
    }

    /// That of a value which stays as it is `written`.
    #[inline(always)]
    pub(super) fn of_written(written: &[u8], is_json: bool) -> Self {
        match (written, is_json) {
            ([], _) | ([b'n', ..], true) => Self::NULL,
            ([b'"', ..], _) => Self::TEXT,
            (_, false) if boolean(written).is_some() => Self::BOOLEAN,
            (_, false) => Self::of_quoted(written),
            ([b't' | b'f', ..], true) => Self::BOOLEAN,
            _ => Self::OTHER,
        }
    }

    /// The same, unless it is of times that have no zone.
    pub fn with_zone(self) -> Self {
        let is_fine = [false, true]
            .into_iter()
            .find(|&it| self == Self::of_time(it, false));
        is_fine.map_or(self, |it| Self::of_time(it, true))
    }

    pub fn index(self) -> usize {
        self.0.into()
    }
}

/// What each column of tokens is known to hold with no change of its type. A column only ever widens, so a
/// record that has nothing else need not be looked at.
#[derive(Default)]
pub struct Held(Vec<Known>);

/// The [holdings](Holding) of one column, as bits.
#[derive(Clone)]
struct Known {
    held: Cell<u32>,
    /// What is sure to fit the table that the rows join. Nothing else counts as held.
    admitted: Cell<u32>,
}

/// A [`Class`], or objects, or arrays.
#[derive(Clone, Copy)]
pub struct Holding(u32);

impl From<Class> for Holding {
    #[inline(always)]
    fn from(class: Class) -> Self {
        Self(1 << class.0)
    }
}

impl Holding {
    pub const ANYTHING: Self = Self(u32::MAX);

    /// What a token of this `kind` begins, whatever is inside.
    #[inline(always)]
    pub fn nested(kind: u8) -> Self {
        Self(1 << (Class::COUNT as u8 + kind - kind::OBJECT))
    }
}

impl Held {
    /// For the first so many `columns`, each of which stands for one path in a record. If the rows `join_table`, values
    /// must be [admitted](Self::admit) too.
    pub fn new(columns: usize, join_table: bool) -> Self {
        let known = Known {
            held: Cell::new(0),
            admitted: Cell::new(if join_table { 0 } else { Holding::ANYTHING.0 }),
        };
        Self(vec![known; columns])
    }

    #[inline(always)]
    pub fn add(&self, column: u16, holding: impl Into<Holding>) {
        if let Some(known) = self.0.get(usize::from(column)) {
            known.held.set(known.held.get() | holding.into().0);
        }
    }

    /// Notes that any such value in `column` fits the table that the rows join.
    pub fn admit(&self, column: u16, holding: Holding) {
        if let Some(known) = self.0.get(usize::from(column)) {
            known.admitted.update(|it| it | holding.0);
        }
    }

    #[inline(always)]
    pub fn admits(&self, column: u16, class: Class) -> bool {
        let known = self.0.get(usize::from(column));
        known.is_some_and(|it| it.admitted.get() & Holding::from(class).0 != 0)
    }

    #[inline(always)]
    pub(super) fn has(&self, column: u16, holding: impl Into<Holding>) -> bool {
        let known = self.0.get(usize::from(column));
        known.is_some_and(|it| it.held.get() & it.admitted.get() & holding.into().0 != 0)
    }
}
