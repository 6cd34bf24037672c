//! The types that text can take. Keys and columns get theirs from the one inference here.
//!
//! A column starts with a set of [`Types`], each value rules out those that it does not fit, and
//! the first that is left is the column's. Sets from different workers are intersected, so the
//! answer does not depend on how the input is divided.

pub mod fractions;
pub mod given;
pub mod lookalike;
pub mod value;

use std::ops::{BitAnd, BitOr};

use serde::{Deserialize, Serialize};
use skysort_core::table::KeyType;
use skysort_core::table::key::{self, Timestamp};

use self::Type::{
    Boolean, Date, Decimal, Double, Instant, Json, LocalMicros, LocalNanos, Numeral, Signed, Text,
    Unsigned, UtcMicros, UtcNanos,
};
use self::fractions::Fractions;
use self::value::Printed;

/// What a value can be. Manifests store sets of these, so their numbers are fixed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Type {
    Boolean = 0,
    Signed,
    Unsigned,
    Double,
    Date,
    LocalMicros,
    LocalNanos,
    UtcMicros,
    UtcNanos,
    Text,
    /// A JSON value as it was written. Only a column that fits no other type has this one.
    Json,
    /// It can be ordered as a number, though like `007` it may have to be stored as text.
    Numeral,
    /// Likewise as a timestamp.
    Instant,
    /// A number of [`DECIMAL_DIGITS`] digits, of which [`Types::scale`] follow the point.
    Decimal,
}

/// The types that store a value, the narrowest first.
const STORED: [Type; 11] = [
    Boolean,
    Signed,
    Unsigned,
    Double,
    Decimal,
    Date,
    LocalMicros,
    LocalNanos,
    UtcMicros,
    UtcNanos,
    Text,
];

/// A set of types, and of the ways in which a column of fractions may be written and stored.
///
/// No number keeps the versions `4.1` and `4.10` apart, so short fractions must all be padded with
/// zeros to the same number of places, if at all, unless [they are all known](Fractions). No double keeps the two sides of a
/// [tie](value::Tie) apart, so all ties must go one way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Types(u64);

impl BitAnd for Types {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl BitOr for Types {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

/// The most places that the part of a version has. Zeros at the end of a longer fraction say nothing.
pub const VERSION_PLACES: usize = 3;

/// The precision of a decimal that is inferred, which is the most that Spark and DuckDB allow.
pub const DECIMAL_DIGITS: u8 = 38;
/// The scales that it can have. They are few, so that results of like data agree and can be merged.
const SCALES: [u8; 4] = [0, 9, 18, 27];

impl Types {
    pub const NONE: Self = Self(0);
    pub const TEXT: Self = Self::of(&[Text]);
    /// Those that a column may be stored as.
    pub const OF_COLUMN: Self =
        Self(Self::of(&STORED).0 | Self::PADDINGS.0 | Self::TIES.0 | Self::SCALES.0);
    /// Those that a key may be ordered as.
    pub const OF_KEY: Self = Self::of(&[Numeral, Instant, Text]);
    pub const TIMES: Self = Self::of(&[Date, LocalMicros, LocalNanos, UtcMicros, UtcNanos]);
    /// Those that JSON writes without quotes.
    const BARE: Self = Self::of(&[Boolean, Signed, Unsigned, Double, Decimal]);

    const PADDINGS: Self = Self::padded_within(VERSION_PLACES);
    const SCALES: Self = Self(((1 << SCALES.len()) - 1) << 32);
    const TIES_EVEN: Self = Self(1 << 28);
    const TIES_UP: Self = Self(1 << 29);
    const TIES: Self = Self(Self::TIES_EVEN.0 | Self::TIES_UP.0);

    pub const fn of(types: &[Type]) -> Self {
        match types {
            [] => Self::NONE,
            [first, rest @ ..] => Self(1 << *first as u32 | Self::of(rest).0),
        }
    }

    fn when(one: Type, is_in: bool) -> Self {
        Self(u64::from(is_in) << one as u32)
    }

    /// The padding to so many `places`.
    const fn padded_to(places: usize) -> Self {
        Self(1 << (16 + places))
    }

    /// The paddings that add no zero to a fraction of so many `places`.
    const fn padded_within(places: usize) -> Self {
        Self(((2 << places) - 1) << 16)
    }

    /// The scales that have room for so many digits before and after the point.
    #[inline]
    fn scales_for((whole, places): (i64, i64)) -> Self {
        let has_room =
            |scale: u8| places <= scale.into() && whole <= (DECIMAL_DIGITS - scale).into();
        let bits = (32..).zip(SCALES);
        Self(bits.fold(0, |all, (bit, scale)| {
            all | u64::from(has_room(scale)) << bit
        }))
    }

    /// The least scale of a [`Decimal`] whose values all fit these.
    pub fn scale(self) -> Option<u8> {
        let least = (self & Self::SCALES).0.trailing_zeros() - 32;
        SCALES.get(least as usize).copied()
    }

    /// These, other than `one`.
    pub fn without(self, one: Type) -> Self {
        self.shared_with(Self(!Self::when(one, true).0))
    }

    /// These, with each unit of time in UTC, or else without a zone.
    pub fn with_zone(self, is_utc: bool) -> Self {
        let units = [[LocalMicros, UtcMicros], [LocalNanos, UtcNanos]].into_iter();
        units.fold(self, |all, unit| {
            let both = Self::of(&unit);
            all & Self(!both.0) | Self::when(unit[usize::from(is_utc)], self.meets(both))
        })
    }

    /// Whether `one` is among them.
    pub fn has(self, one: Type) -> bool {
        self.meets(Self::when(one, true))
    }

    fn meets(self, others: Self) -> bool {
        self & others != Self::NONE
    }

    /// The type of a column whose values all fit these.
    pub fn best(self) -> Type {
        if self.are_null_words() {
            return Text;
        }
        STORED
            .into_iter()
            .find(|&one| self.has(one))
            .unwrap_or(Json)
    }

    /// Whether the values that fit these are only words for null. Nothing else is a number and a date.
    pub fn are_null_words(self) -> bool {
        self.has(Signed) && self.has(Date) && !self.has(Boolean)
    }

    /// The type of a key whose values all fit these.
    pub fn key_type(self) -> KeyType {
        match (self.has(Numeral), self.has(Instant)) {
            (true, _) => KeyType::Number,
            (_, true) => KeyType::Timestamp,
            _ => KeyType::Text,
        }
    }

    /// Those that fit both the values behind these, and those behind the `others`.
    #[inline]
    pub fn shared_with(self, others: Self) -> Self {
        let shared = self & others;
        let kept = |one: Type, ways: Self| {
            let fits = shared.has(one) && shared.meets(ways) && shared.meets(Self::PADDINGS);
            Self(u64::from(fits) * (Self::when(one, true) | ways | Self::PADDINGS).0)
        };
        let of_fractions =
            Self::of(&[Double, Decimal]) | Self::PADDINGS | Self::TIES | Self::SCALES;
        shared & (Self(!of_fractions.0) | kept(Double, Self::TIES) | kept(Decimal, Self::SCALES))
    }

    /// Those of these that fit a field that is `written` so. Text always does.
    #[inline]
    pub fn fitting(self, written: &[u8]) -> Self {
        self.fitting_padded(written, paddings)
    }

    /// As [`fitting`](Self::fitting), in a column whose other `fractions` are known. It joins those.
    /// Spaces around it only align the column.
    #[inline]
    pub fn fitting_among(self, written: &[u8], fractions: &mut Fractions) -> Self {
        let fits = self.fitting_padded(written.trim_ascii(), |number| {
            if number.may_be_code() {
                return Self::NONE;
            }
            fractions.add(number);
            Self::PADDINGS
        });
        fractions.kept_by(fits)
    }

    #[inline]
    fn fitting_padded(self, written: &[u8], paddings: impl FnOnce(&Printed<'_>) -> Self) -> Self {
        let mut fits = self.fitting_string(written);
        if self.meets(Self::BARE) {
            fits = fits | self.fitting_bare(written, paddings);
        }
        if self.has(Numeral) {
            fits = fits | Self::when(Numeral, key::number(written, false, &mut Vec::new()));
        }
        self.shared_with(fits)
    }

    /// Those of these that fit a JSON string with this `text`, which is never a number.
    #[inline]
    pub fn fitting_string(self, text: &[u8]) -> Self {
        let may_be_time = self.meets(Self::TIMES) || self.has(Instant);
        let time = may_be_time.then(|| Timestamp::parse(text)).flatten();
        match time {
            Some(time) => self & (Self::TEXT | Self::of_time(time)),
            None if value::is_null_word(text) => self & Self(!Self::of(&[Boolean]).0),
            None => self & Self::TEXT,
        }
    }

    /// Those of these that fit a JSON number, `true` or `false`. Its writer meant it as that, so
    /// its spelling says nothing.
    #[inline]
    pub fn fitting_literal(self, written: &[u8]) -> Self {
        self.shared_with(self.fitting_bare(written, |_| Self::PADDINGS))
    }

    #[inline]
    fn fitting_bare(self, written: &[u8], paddings: impl FnOnce(&Printed<'_>) -> Self) -> Self {
        if let Some(value) = value::integer(written) {
            let digits = written.len() - usize::from(value < 0);
            return Self::when(Signed, i64::try_from(value).is_ok())
                | Self::when(Unsigned, u64::try_from(value).is_ok())
                | Self::when(Double, value::equals_double(value))
                | Self::of(&[Decimal])
                | Self::scales_for((digits as i64, 0))
                | Self::PADDINGS
                | Self::TIES;
        }
        let Some(number) = Printed::parse(written) else {
            return Self::when(Boolean, value::boolean(written).is_some())
                | Self::when(Double, value::is_named_double(written))
                | Self::PADDINGS
                | Self::TIES;
        };
        let fits = Self::of(&[Decimal]) | Self::scales_for(number.digits()) | paddings(&number);
        if !self.has(Double) || !number.fits_double() {
            return fits;
        }
        let ties = match value::tie(written) {
            Some(value::Tie::Even) => Self::TIES_EVEN,
            Some(value::Tie::Up) => Self::TIES_UP,
            None => Self::TIES,
        };
        fits | Self::of(&[Double]) | ties
    }

    fn of_time(time: Timestamp) -> Self {
        let [micros, nanos] = match time.offset_seconds {
            Some(_) => [UtcMicros, UtcNanos],
            None => [LocalMicros, LocalNanos],
        };
        Self::of(&[Instant])
            | Self::when(Date, !time.has_time)
            | Self::when(micros, value::micros(time).is_some())
            | Self::when(nanos, i64::try_from(time.nanoseconds).is_ok())
    }
}

/// The paddings that could give `number` in a field. One that may be a code has none.
#[inline]
fn paddings(number: &Printed<'_>) -> Types {
    let fraction = number.fraction;
    match fraction {
        _ if number.may_be_code() => Types::NONE,
        _ if !number.has_short_fraction() => Types::PADDINGS,
        [.., b'0'] => Types::padded_to(fraction.len()),
        _ => Types::padded_within(fraction.len()),
    }
}
