//! The types that text can take. Keys and columns get theirs from the one inference here.
//!
//! A column starts with a set of [`Types`], each value rules out those that it does not fit, and
//! the first that is left is the column's. Sets from different workers are intersected, so the
//! answer does not depend on how the input is divided.

pub mod given;
pub mod lookalike;
pub mod value;

use std::ops::{BitAnd, BitOr};

use serde::{Deserialize, Serialize};
use skysort_core::table::KeyType;
use skysort_core::table::key::{self, Timestamp};

use self::Type::{
    Boolean, Date, Double, Instant, Json, LocalMicros, LocalNanos, Numeral, Signed, Text, Unsigned,
    UtcMicros, UtcNanos,
};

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
}

/// The types that store a value, the narrowest first.
const STORED: [Type; 10] = [
    Boolean,
    Signed,
    Unsigned,
    Double,
    Date,
    LocalMicros,
    LocalNanos,
    UtcMicros,
    UtcNanos,
    Text,
];

/// A set of types, and of the ways in which a column of doubles may be written.
///
/// A double does not keep `4.1` and `4.10` apart. So a column of text can be one only if it spells
/// each number in one way: all fractions are padded with zeros to the same least number of places,
/// whole numbers either all have a point or all lack one, `0.5` is not beside `.5`, and all
/// [ties](value::Tie) go one way.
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

/// A padding up to this is a least number of places, and a longer one is the number that all have.
/// The shortest of many measurements differs from split to split, so to track that further would
/// give nearly every split a profile of its own.
const SHORT_PLACES: usize = 9;
/// The longest padding. With it, the bits of a set still fit a double, in which readers of JSON may
/// hold them.
const MAX_PLACES: usize = 30;

impl Types {
    pub const NONE: Self = Self(0);
    pub const TEXT: Self = Self::of(&[Text]);
    /// Those that a column may be stored as.
    pub const OF_COLUMN: Self = Self(Self::of(&STORED).0 | Self::SPELLINGS.0 | Self::TIES.0);
    /// Those that a key may be ordered as.
    pub const OF_KEY: Self = Self::of(&[Numeral, Instant, Text]);
    pub const TIMES: Self = Self::of(&[Date, LocalMicros, LocalNanos, UtcMicros, UtcNanos]);
    /// Those that JSON writes without quotes.
    const BARE: Self = Self::of(&[Boolean, Signed, Unsigned, Double]);

    const PADDINGS: Self = Self(Self::padded_within(SHORT_PLACES).0 | Self::LONG_PADDINGS.0);
    const LONG_PADDINGS: Self = Self(((1 << (MAX_PLACES - SHORT_PLACES)) - 1) << 32);
    const WHOLE_WITHOUT_POINT: Self = Self(1 << 30);
    const WHOLE_WITH_POINT: Self = Self(1 << 31);
    const WHOLES: Self = Self(Self::WHOLE_WITHOUT_POINT.0 | Self::WHOLE_WITH_POINT.0);
    const ZERO_BEFORE_POINT: Self = Self(1 << 26);
    const NOTHING_BEFORE_POINT: Self = Self(1 << 27);
    const STARTS: Self = Self(Self::ZERO_BEFORE_POINT.0 | Self::NOTHING_BEFORE_POINT.0);
    const SPELLINGS: Self = Self(Self::PADDINGS.0 | Self::WHOLES.0 | Self::STARTS.0);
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
        match places {
            _ if places <= SHORT_PLACES => Self(1 << (16 + places)),
            _ if places <= MAX_PLACES => Self(1 << (32 + places - SHORT_PLACES - 1)),
            _ => Self::NONE,
        }
    }

    /// The paddings that add no zero to a fraction of so many `places`.
    const fn padded_within(places: usize) -> Self {
        match places {
            _ if places <= SHORT_PLACES => Self(((2 << places) - 1) << 16),
            _ => Self(Self::padded_within(SHORT_PLACES).0 | Self::padded_to(places).0),
        }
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
        STORED
            .into_iter()
            .find(|&one| self.has(one))
            .unwrap_or(Json)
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
        let ways = [Self::PADDINGS, Self::WHOLES, Self::STARTS, Self::TIES];
        if shared.has(Double) && ways.into_iter().all(|ways| shared.meets(ways)) {
            return shared;
        }
        Self(shared.0 & !(Self::of(&[Double]) | Self::SPELLINGS | Self::TIES).0)
    }

    /// Those of these that fit a field that is `written` so. Text always does.
    #[inline]
    pub fn fitting(self, written: &[u8]) -> Self {
        let mut fits = self.fitting_string(written);
        if self.meets(Self::BARE) {
            fits = fits | self.fitting_bare(written, spellings);
        }
        if self.has(Numeral) {
            fits = fits | Self::when(Numeral, key::number(written, false, &mut Vec::new()));
        }
        self.shared_with(fits)
    }

    /// Those of these that fit a field that is `written` so in a column that is known to be of
    /// doubles. There `4.1` and `4.10` are one number, but `007` may still be a code.
    pub fn fitting_double(self, written: &[u8]) -> Self {
        if value::is_filled_double(written) {
            return self.shared_with(Self::of(&[Double, Text]) | Self::SPELLINGS | Self::TIES);
        }
        let any = |written: &[u8]| match spellings(written) {
            Self::NONE => Self::NONE,
            _ => Self::SPELLINGS,
        };
        self.shared_with(self.fitting_bare(written, any) | Self::TEXT)
    }

    /// Those of these that fit a JSON string with this `text`, which is never a number.
    #[inline]
    pub fn fitting_string(self, text: &[u8]) -> Self {
        let may_be_time = self.meets(Self::TIMES) || self.has(Instant);
        let time = may_be_time.then(|| Timestamp::parse(text)).flatten();
        self & (Self::TEXT | time.map_or(Self::NONE, Self::of_time))
    }

    /// Those of these that fit a JSON number, `true` or `false`. Its writer meant it as that, so
    /// its spelling says nothing.
    #[inline]
    pub fn fitting_literal(self, written: &[u8]) -> Self {
        self.shared_with(self.fitting_bare(written, |_| Self::SPELLINGS))
    }

    #[inline]
    fn fitting_bare(self, written: &[u8], spellings: impl Fn(&[u8]) -> Self) -> Self {
        let integer = value::integer(written);
        let is_short = integer.is_some_and(|value| value.abs() <= 1 << f64::MANTISSA_DIGITS);
        let double = if is_short {
            Self::of(&[Double])
                | Self::PADDINGS
                | Self::WHOLE_WITHOUT_POINT
                | Self::STARTS
                | Self::TIES
        } else if self.has(Double) && value::is_exact_double(written) {
            let ties = match value::tie(written) {
                Some(value::Tie::Even) => Self::TIES_EVEN,
                Some(value::Tie::Up) => Self::TIES_UP,
                None => Self::TIES,
            };
            Self::of(&[Double]) | spellings(written) | ties
        } else {
            Self::NONE
        };
        double
            | match integer {
                Some(value) => {
                    Self::when(Signed, i64::try_from(value).is_ok())
                        | Self::when(Unsigned, u64::try_from(value).is_ok())
                }
                None => Self::when(Boolean, value::boolean(written).is_some()),
            }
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

/// The ways of spelling doubles that could give the number that is `written`.
#[inline]
fn spellings(written: &[u8]) -> Types {
    let (whole, rest) = value::split_digits(written.strip_prefix(b"-").unwrap_or(written));
    let (fraction, exponent) = value::split_digits(rest.strip_prefix(b".").unwrap_or(rest));
    let zeros = fraction.iter().rev().take_while(|&&b| b == b'0').count();
    let places = fraction.len();
    let starts = match whole {
        _ if places == 0 => Types::STARTS,
        [] => Types::NOTHING_BEFORE_POINT,
        [b'0'] => Types::ZERO_BEFORE_POINT,
        _ => Types::STARTS,
    };
    let ends = match (fraction, exponent) {
        ([], []) => Types::PADDINGS | Types::WHOLE_WITHOUT_POINT,
        (_, []) if zeros == places => Types::padded_to(places) | Types::WHOLE_WITH_POINT,
        (_, []) if zeros > 0 => Types::padded_to(places) | Types::WHOLES,
        (_, []) => Types::padded_within(places) | Types::WHOLES,
        // Programs write an exponent with a sign, or after a fraction. `12E3` may be a code.
        ([], [b'e' | b'E', b'0'..=b'9', ..]) => return Types::NONE,
        _ => return Types::SPELLINGS,
    };
    starts | ends
}
