//! Reading one written value as a type.

pub use skysort_core::table::key::split_digits;
use skysort_core::table::key::{self, Timestamp};

pub const DAY_NANOS: i128 = 86_400_000_000_000;

/// The microseconds of `time`, unless it has finer digits.
#[inline]
pub fn micros(time: Timestamp) -> Option<i64> {
    // Dividing 128 bits is slow, and needed only outside the years 1677 to 2262.
    match i64::try_from(time.nanoseconds) {
        Ok(nanos) => (nanos % 1_000 == 0).then_some(nanos / 1_000),
        Err(_) => (time.nanoseconds % 1_000 == 0).then_some((time.nanoseconds / 1_000) as i64),
    }
}

pub fn boolean(written: &[u8]) -> Option<bool> {
    match written {
        b"true" | b"True" | b"TRUE" => Some(true),
        b"false" | b"False" | b"FALSE" => Some(false),
        _ => None,
    }
}

/// The integer that is `written` just as it would be printed. `007` and `+44` may be codes.
#[inline]
pub fn integer(written: &[u8]) -> Option<i128> {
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

pub fn double(written: &[u8]) -> Option<f64> {
    str::from_utf8(written).ok()?.parse().ok()
}

/// Whether `written` is a number as JSON has them or like `.5`, or a usual name of NaN or infinity, and the
/// nearest double would be printed as the same number.
pub fn is_exact_double(written: &[u8]) -> bool {
    let unsigned = written.strip_prefix(b"-").unwrap_or(written);
    let (whole, rest) = split_digits(unsigned);
    match (whole, rest) {
        ([b'0', _, ..], _) | (_, [b'.']) => false,
        ([], _) if !rest.starts_with(b".") => {
            matches!(rest, b"inf" | b"Infinity" | b"nan") || written == b"NaN"
        }
        (_, [b'.', fraction @ ..])
            if fraction.iter().all(u8::is_ascii_digit)
                && whole.len() + fraction.len() <= f64::DIGITS as usize =>
        {
            true
        }
        _ => double(written).is_some_and(|value| reads_back(value, written)),
    }
}

/// Whether `value` would be printed as the number that is `written`. A whole number without an
/// exponent may be an id or a count, so it must also equal `value`, whose last digits are printed as
/// zeros.
pub fn reads_back(value: f64, written: &[u8]) -> bool {
    let (mut exact, mut rounded) = (Vec::new(), Vec::new());
    key::float(value, false, &mut rounded);
    let is_long = value.is_finite() && value.abs() >= (1u64 << f64::MANTISSA_DIGITS) as f64;
    let equals = |exact: &[u8]| {
        let mut whole = Vec::new();
        key::number(format!("{value:.0}").as_bytes(), false, &mut whole) && whole == exact
    };
    key::number(written, false, &mut exact)
        && (exact == rounded || is_other_spelling(written))
        && (!is_long || written.iter().any(|byte| b"eE".contains(byte)) || equals(&exact))
}

/// Whether `written` is a double's shortest digits, filled with zeros up to a `.0`, as DuckDB's JSON has
/// a large one. Only where doubles are expected is that no count that a double would round.
pub fn is_filled_double(written: &[u8]) -> bool {
    let (mut exact, mut rounded) = (Vec::new(), Vec::new());
    let unsigned = written.strip_prefix(b"-").unwrap_or(written);
    matches!(split_digits(unsigned), (whole @ [b'1'..=b'9', ..], b".0") if whole.len() > f64::DIGITS as usize)
        && double(written).is_some_and(|value| {
            key::float(value, false, &mut rounded);
            key::number(written, false, &mut exact) && exact == rounded
        })
}

/// Which of its two shortest decimals a double that lies halfway between them is written as.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Tie {
    /// The lower, which ends with an even digit. Most engines print it.
    Even,
    /// The higher, which ends with an odd one. Its key is that.
    Up,
}

/// The one that is `written`, if writers differ on that double.
#[inline]
pub fn tie(written: &[u8]) -> Option<Tie> {
    /// With more binary places than this has, a double has over 18 digits, and is not halfway.
    const FINEST: f64 = (1 << 25) as f64;
    if written.len() <= f64::DIGITS as usize {
        return None;
    }
    let value = double(written.trim_ascii()).filter(|it| (it * FINEST).fract() == 0.0)?;
    let shortest = format!("{value:e}");
    let digits = key::significant_digits(shortest.as_bytes());
    let even = format!("{value:.*e}", digits.checked_sub(1)?);
    if even == shortest || even.parse() != Ok(value) || key::significant_digits(written) != digits {
        return None;
    }
    Some(match key::is_rounding_of(value, written) {
        true => Tie::Even,
        false => Tie::Up,
    })
}

/// Whether `written` is the spelling of such a double that its key is not.
#[inline]
pub fn is_other_spelling(written: &[u8]) -> bool {
    tie(written) == Some(Tie::Even)
}

/// The number that is `written` in any form, times 10^`scale`, if that is a whole one.
pub fn unscaled(written: &[u8], scale: u8) -> Option<i128> {
    let (sign, unsigned) = match written.trim_ascii() {
        [b'-', rest @ ..] => (-1, rest),
        [b'+', rest @ ..] | rest => (1, rest),
    };
    let (whole, rest) = split_digits(unsigned);
    let (fraction, suffix) = split_digits(rest.strip_prefix(b".").unwrap_or(rest));
    let exponent: i32 = match suffix {
        _ if whole.is_empty() && fraction.is_empty() => return None,
        [] => 0,
        [b'e' | b'E', exponent @ ..] => str::from_utf8(exponent).ok()?.parse().ok()?,
        _ => return None,
    };
    let digits = || whole.iter().chain(fraction);
    let Some(zeros) = digits().rev().position(|&digit| digit != b'0') else {
        return Some(0);
    };
    let count = whole.len() + fraction.len() - zeros;
    let magnitude = digits().take(count).try_fold(0i128, |sum, digit| {
        sum.checked_mul(10)?.checked_add((digit - b'0').into())
    })?;
    let power = whole.len() as i64 - count as i64 + i64::from(exponent) + i64::from(scale);
    (sign * magnitude).checked_mul(10i128.checked_pow(power.try_into().ok()?)?)
}
