//! Reading one written value as a type.

use std::borrow::Cow;

pub use skysort_core::table::key::split_digits;
use skysort_core::table::key::{self, Timestamp};

use super::VERSION_PLACES;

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

/// The microseconds since midnight of a time that is `written` like `09:30` or `09:30:00.25`, with no zone and no finer
/// digits.
pub fn time_of_day(written: &[u8]) -> Option<u64> {
    let time = Timestamp::parse(&[b"1970-01-01T", written.trim_ascii()].concat())?;
    micros(time)
        .filter(|_| time.offset_seconds.is_none())?
        .try_into()
        .ok()
}

/// What R, databases, spreadsheets and Hive put for a missing number or timestamp.
pub const NULL_WORDS: [&str; 4] = ["NA", "NULL", "N/A", "\\N"];

/// Whether `written` is one of the [`NULL_WORDS`].
#[inline]
pub fn is_null_word(written: &[u8]) -> bool {
    null_word(written).is_some()
}

/// Which of the [`NULL_WORDS`] is `written`.
#[inline]
pub fn null_word(written: &[u8]) -> Option<u32> {
    let text = written.trim_ascii();
    let index = NULL_WORDS.iter().position(|it| it.as_bytes() == text)?;
    Some(index as u32)
}

pub fn boolean(written: &[u8]) -> Option<bool> {
    match written {
        b"true" | b"True" | b"TRUE" => Some(true),
        b"false" | b"False" | b"FALSE" => Some(false),
        _ => None,
    }
}

/// Appends the key of a boolean that is sorted as text, which is the same for all its spellings.
pub fn boolean_as_text(value: bool, descending: bool, out: &mut Vec<u8>) {
    key::text(if value { b"true" } else { b"false" }, descending, out);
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

/// A number as programs print one: as JSON has it, or like `.5`. `007`, `+44` and `1.` are not.
pub struct Printed<'a> {
    written: &'a [u8],
    whole: &'a [u8],
    /// The digits after its point.
    pub fraction: &'a [u8],
    exponent: Option<i32>,
}

impl<'a> Printed<'a> {
    #[inline]
    pub fn parse(written: &'a [u8]) -> Option<Self> {
        let (whole, rest) = split_digits(written.strip_prefix(b"-").unwrap_or(written));
        let (fraction, suffix) = match (whole, rest) {
            ([b'0', _, ..], _) => return None,
            (_, [b'.', rest @ ..]) => Some(split_digits(rest)).filter(|it| !it.0.is_empty())?,
            ([], _) => return None,
            _ => (&[][..], rest),
        };
        let exponent = match suffix {
            [] => None,
            [b'e' | b'E', exponent @ ..] => Some(str::from_utf8(exponent).ok()?.parse().ok()?),
            _ => return None,
        };
        Some(Self {
            written,
            whole,
            fraction,
            exponent,
        })
    }

    pub fn has_exponent(&self) -> bool {
        self.exponent.is_some()
    }

    /// Whether its fraction could be the part of a version, and is not just zeros.
    #[inline]
    pub fn has_short_fraction(&self) -> bool {
        let is_short = self.fraction.len() <= VERSION_PLACES && !self.has_exponent();
        is_short && self.fraction.iter().any(|&digit| digit != b'0')
    }

    /// The integer that its digits make without their point, unless that is too large.
    #[inline]
    pub fn significand(&self) -> Option<u64> {
        (self.whole.iter().chain(self.fraction)).try_fold(0u64, |sum, digit| {
            sum.checked_mul(10)?.checked_add((digit - b'0').into())
        })
    }

    /// Whether it is like `12E3`. Programs write an exponent with a sign, or after a fraction.
    pub fn may_be_code(&self) -> bool {
        self.has_exponent()
            && matches!(
                split_digits(unsigned(self.written)).1,
                [b'e' | b'E', b'0'..=b'9', ..]
            )
    }

    /// How many digits a decimal needs for it, before and after the point.
    #[inline]
    pub fn digits(&self) -> (i64, i64) {
        let places = self.fraction.iter().rposition(|&digit| digit != b'0');
        let places = places.map_or(0, |last| last + 1);
        let exponent = i64::from(self.exponent.unwrap_or(0));
        (self.whole.len() as i64 + exponent, places as i64 - exponent)
    }

    /// Whether a double [`keeps`] it.
    #[inline]
    pub fn fits_double(&self) -> bool {
        is_short(self.written) || double(self.written).is_some_and(|it| self.is_kept_by(it))
    }

    #[inline]
    fn is_kept_by(&self, value: f64) -> bool {
        self.is_near(value) == Some(true) || keeps(value, self.written)
    }

    /// Whether it is a fraction within less than half a unit in its last place of `value`, if 128 bits
    /// can tell. Then a double keeps it, and printing that double to see so takes five times as long.
    #[inline]
    fn is_near(&self, value: f64) -> Option<bool> {
        const FRACTION_BITS: u32 = f64::MANTISSA_DIGITS - 1;
        let places = self.fraction.len() as i32 - self.exponent.unwrap_or(0).clamp(-999, 999);
        let places = u32::try_from(places).ok().filter(|&places| places > 0)?;
        let digits = self.significand()?;
        // A normal double is `mantissa` / 2^`halvings`. Times 10^`places`, it is `scaled` / `unit`.
        let bits = value.abs().to_bits();
        let mantissa = bits & ((1 << FRACTION_BITS) - 1) | 1 << FRACTION_BITS;
        let halvings = (1023 + FRACTION_BITS).checked_sub((bits >> FRACTION_BITS) as u32)?;
        let scaled = 5u128.checked_pow(places)?.checked_mul(mantissa.into())?;
        let unit = 1u128.checked_shl(halvings.checked_sub(places)?)?;
        Some(unit.checked_mul(digits.into())?.abs_diff(scaled) < unit / 2)
    }
}

/// `1e+3` for `1e3`, so that it is no [code](Printed::may_be_code). No program prints a number as `12E3` or `0e12`.
#[inline]
pub fn with_signed_exponent(written: &[u8]) -> Cow<'_, [u8]> {
    match unsigned(written) {
        [b'1'..=b'9', b'e' | b'E', b'0'..=b'9', rest @ ..] => {
            let (start, exponent) = written.split_at(written.len() - rest.len() - 1);
            [start, b"+", exponent].concat().into()
        }
        _ => written.into(),
    }
}

fn unsigned(written: &[u8]) -> &[u8] {
    written.strip_prefix(b"-").unwrap_or(written)
}

/// Whether `written` is a usual name of NaN or infinity.
pub fn is_named_double(written: &[u8]) -> bool {
    let may_have_minus = matches!(
        unsigned(written),
        b"inf" | b"Inf" | b"INF" | b"Infinity" | b"nan" | b"NAN"
    );
    may_have_minus || matches!(written, b"NaN" | b"+Inf")
}

/// Whether a glance shows that the `written` number is the shortest spelling of its double.
#[inline]
pub fn is_short(written: &[u8]) -> bool {
    written.len() <= f64::DIGITS as usize && !written.iter().any(|byte| b"eE".contains(byte))
}

/// Whether a double equals the integer `value`.
#[inline]
pub fn equals_double(value: i128) -> bool {
    let magnitude = value.unsigned_abs();
    magnitude.leading_zeros() + magnitude.trailing_zeros() >= u128::BITS - f64::MANTISSA_DIGITS
}

/// Whether `value` could be printed as the number that is `written`: in its shortest digits, or
/// rounded to more, as `%.17g` does. Digits alone may be an id or a count, so they must equal it.
pub fn keeps(value: f64, written: &[u8]) -> bool {
    match written.iter().any(|byte| b".eE".contains(byte)) {
        true => key::is_rounding_of(value, written) || is_shortest(value, written),
        false => is_same_number(format!("{value:.0}").as_bytes(), written),
    }
}

fn is_shortest(value: f64, written: &[u8]) -> bool {
    is_same_number(format!("{value:e}").as_bytes(), written)
}

fn is_same_number(a: &[u8], b: &[u8]) -> bool {
    let (mut of_a, mut of_b) = (Vec::new(), Vec::new());
    key::number(a, false, &mut of_a) && key::number(b, false, &mut of_b) && of_a == of_b
}

/// Whether the `written` number has another key than its double, which sorts as its shortest digits.
#[inline]
pub fn is_other_spelling(written: &[u8]) -> bool {
    !is_short(written) && double(written).is_some_and(|value| !is_shortest(value, written))
}

/// The double that keeps the `written` number, if that is long and more than digits, as `%.17g` prints
/// one. A key that is bound to doubles is then sorted as that.
#[inline]
pub fn long_double(written: &[u8]) -> Option<f64> {
    if is_short(written) {
        return None;
    }
    let number = Printed::parse(written)?;
    let is_digits = number.fraction.is_empty() && !number.has_exponent();
    let value = (!is_digits && !number.may_be_code()).then(|| double(written))?;
    value.filter(|&value| number.is_kept_by(value))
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

/// The number that is `written` in any form, times 10^`scale`, if that is a whole one.
pub fn unscaled(written: &[u8], scale: u8) -> Option<i128> {
    floor(written, scale).and_then(|(whole, is_exact)| is_exact.then_some(whole))
}

/// The number that is `written` in any form, times 10^`scale` and rounded down, and whether that has kept all its digits.
pub fn floor(written: &[u8], scale: u8) -> Option<(i128, bool)> {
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
        return Some((0, true));
    };
    let count = whole.len() + fraction.len() - zeros;
    let power = whole.len() as i64 - count as i64 + i64::from(exponent) + i64::from(scale);
    let kept = (count as i64 + power.min(0)).max(0) as usize;
    let magnitude = digits().take(kept).try_fold(0i128, |sum, digit| {
        sum.checked_mul(10)?.checked_add((digit - b'0').into())
    })?;
    let cut = (sign * magnitude).checked_mul(10i128.checked_pow(power.max(0).try_into().ok()?)?)?;
    Some((cut - i128::from(power < 0 && sign < 0), power >= 0))
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn arithmetic_and_printing_agree_on_which_numbers_a_double_keeps() {
        let rng = &mut StdRng::seed_from_u64(0);
        let mut kept = 0;
        for _ in 0..20_000 {
            let digits = rng.random::<u64>() >> rng.random_range(0..16);
            let written = format!("{digits}e{}", rng.random_range(-40..4));
            let number = Printed::parse(written.as_bytes()).unwrap();
            let is_kept = keeps(written.parse().unwrap(), written.as_bytes());
            assert_eq!(number.fits_double(), is_kept, "{written}");
            kept += usize::from(is_kept);
        }
        assert!((2_000..18_000).contains(&kept), "{kept}");
    }
}
