//! The types that a column of single values can take, and which of them a written value fits.

use std::ops::{BitAnd, BitOr};

use parquet::basic::{LogicalType, TimeUnit, Type as Physical};
use serde::{Deserialize, Serialize};
use skysort_core::table::key::{self, Timestamp};

use crate::parquet::meaning::DAY_NANOS;

/// A column takes the first of these that all its values fit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Scalar {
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
    /// A JSON value as it was written. Only a column that fits no other type has this one.
    Json,
}

use Scalar::{
    Boolean, Date, Double, Json, LocalMicros, LocalNanos, Signed, Text, Unsigned, UtcMicros,
    UtcNanos,
};

const PREFERENCE: [Scalar; 10] = [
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

/// A set of types.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::parquet) struct Types(u16);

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

impl Types {
    pub(super) const NONE: Self = Self(0);
    pub(super) const ALL: Self = Self::of(&PREFERENCE);
    pub(super) const TEXT: Self = Self::of(&[Text]);
    /// Those that JSON writes without quotes.
    pub(super) const BARE: Self = Self::of(&[Boolean, Signed, Unsigned, Double]);
    pub(super) const TIMES: Self = Self::of(&[Date, LocalMicros, LocalNanos, UtcMicros, UtcNanos]);

    const fn of(types: &[Scalar]) -> Self {
        match types {
            [] => Self::NONE,
            [first, rest @ ..] => Self(1 << *first as u16 | Self::of(rest).0),
        }
    }

    fn when(scalar: Scalar, is_in: bool) -> Self {
        Self(u16::from(is_in) << scalar as u16)
    }

    fn has(self, scalar: Scalar) -> bool {
        self & Self::when(scalar, true) != Self::NONE
    }

    /// The type of a column whose values all fit these.
    pub(super) fn best(self) -> Scalar {
        PREFERENCE
            .into_iter()
            .find(|&scalar| self.has(scalar))
            .unwrap_or(Json)
    }

    /// Those of these that hold the `written` value without loss. Text always does.
    #[inline]
    pub(super) fn fitting(self, written: &[u8]) -> Self {
        let mut fits = Self::TEXT;
        if self & Self::BARE != Self::NONE {
            fits = fits | self.fitting_bare(written);
        }
        if self & Self::TIMES != Self::NONE {
            fits = fits | Timestamp::parse(written).map_or(Self::NONE, fitting_time);
        }
        self & fits
    }

    fn fitting_bare(self, written: &[u8]) -> Self {
        let Some(value) = integer(written) else {
            let is_double = self.has(Double) && is_exact_double(written);
            return Self::when(Double, is_double) | Self::when(Boolean, boolean(written).is_some());
        };
        let is_double = value.abs() <= 1 << f64::MANTISSA_DIGITS
            || (self.has(Double) && is_exact_double(written));
        Self::when(Signed, i64::try_from(value).is_ok())
            | Self::when(Unsigned, u64::try_from(value).is_ok())
            | Self::when(Double, is_double)
    }
}

fn fitting_time(time: Timestamp) -> Types {
    let (in_micros, in_nanos) = (
        micros(time).is_some(),
        i64::try_from(time.nanoseconds).is_ok(),
    );
    let [micros, nanos] = match time.offset_seconds {
        Some(_) => [UtcMicros, UtcNanos],
        None => [LocalMicros, LocalNanos],
    };
    Types::when(Date, !time.has_time)
        | Types::when(micros, in_micros)
        | Types::when(nanos, in_nanos)
}

impl Scalar {
    /// How Parquet stores it.
    pub fn stored(self) -> (Physical, Option<LogicalType>) {
        let time = |is_utc, unit| (Physical::INT64, Some(LogicalType::timestamp(is_utc, unit)));
        match self {
            Boolean => (Physical::BOOLEAN, None),
            Signed => (Physical::INT64, None),
            Unsigned => (Physical::INT64, Some(LogicalType::integer(64, false))),
            Double => (Physical::DOUBLE, None),
            Date => (Physical::INT32, Some(LogicalType::Date)),
            LocalMicros => time(false, TimeUnit::MICROS),
            LocalNanos => time(false, TimeUnit::NANOS),
            UtcMicros => time(true, TimeUnit::MICROS),
            UtcNanos => time(true, TimeUnit::NANOS),
            Text => (Physical::BYTE_ARRAY, Some(LogicalType::String)),
            Json => (Physical::BYTE_ARRAY, Some(LogicalType::Json)),
        }
    }

    /// The bits that store the `written` value, unless it does not fit or is stored as text.
    #[inline]
    pub fn bits(self, written: &[u8]) -> Option<u64> {
        Some(match self {
            Boolean => boolean(written)?.into(),
            Signed => i64::try_from(integer(written)?).ok()? as u64,
            Unsigned => integer(written)?.try_into().ok()?,
            Double => double(written)?.to_bits(),
            Date => ((Timestamp::parse(written)?.nanoseconds / DAY_NANOS) as u32).into(),
            LocalMicros | UtcMicros => micros(Timestamp::parse(written)?)? as u64,
            LocalNanos | UtcNanos => {
                i64::try_from(Timestamp::parse(written)?.nanoseconds).ok()? as u64
            }
            Text | Json => return None,
        })
    }
}

#[inline]
fn micros(time: Timestamp) -> Option<i64> {
    // Dividing 128 bits is slow, and needed only outside the years 1677 to 2262.
    match i64::try_from(time.nanoseconds) {
        Ok(nanos) => (nanos % 1_000 == 0).then_some(nanos / 1_000),
        Err(_) => (time.nanoseconds % 1_000 == 0).then_some((time.nanoseconds / 1_000) as i64),
    }
}

fn boolean(written: &[u8]) -> Option<bool> {
    match written {
        b"true" | b"True" | b"TRUE" => Some(true),
        b"false" | b"False" | b"FALSE" => Some(false),
        _ => None,
    }
}

/// The integer that is `written` just as it would be printed. `007` and `+44` may be codes.
#[inline]
fn integer(written: &[u8]) -> Option<i128> {
    let digits = written.strip_prefix(b"-").unwrap_or(written);
    if !matches!(digits, [b'1'..=b'9', ..]) {
        return (written == b"0").then_some(0);
    }
    let magnitude = digits.iter().try_fold(0u64, |sum, byte| {
        sum.checked_mul(10)?
            .checked_add(char::from(*byte).to_digit(10)?.into())
    })?;
    Some(i128::from(magnitude) * if digits.len() < written.len() { -1 } else { 1 })
}

fn double(written: &[u8]) -> Option<f64> {
    str::from_utf8(written).ok()?.parse().ok()
}

/// Whether `written` is a number as JSON has them, or a usual name of NaN or infinity, and the
/// nearest double would be printed as the same number.
fn is_exact_double(written: &[u8]) -> bool {
    let unsigned = written.strip_prefix(b"-").unwrap_or(written);
    let (whole, rest) =
        unsigned.split_at(unsigned.iter().take_while(|b| b.is_ascii_digit()).count());
    match (whole, rest) {
        ([], _) => matches!(rest, b"inf" | b"Infinity") || matches!(written, b"NaN" | b"nan"),
        ([b'0', _, ..], _) | (_, [b'.']) => false,
        (_, [b'.', fraction @ ..])
            if fraction.iter().all(u8::is_ascii_digit)
                && whole.len() + fraction.len() <= f64::DIGITS as usize =>
        {
            true
        }
        _ => double(written).is_some_and(|value| {
            let (mut exact, mut rounded) = (Vec::new(), Vec::new());
            key::float(value, false, &mut rounded);
            key::number(written, false, &mut exact) && exact == rounded
        }),
    }
}
