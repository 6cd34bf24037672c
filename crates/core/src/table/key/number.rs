//! Numbers: exact, of any size, and in about half as many bytes as they have digits.
//!
//! A positive number is 0.d₁d₂…dₙ × 100ᵉ, in base 100, where neither d₁ nor dₙ is 0. It is written
//! as a tag that orders e, then 2d + 1 for each digit but the last, and 2d for the last. A negative
//! number is its magnitude with every bit inverted. SQLite 4 describes a similar encoding.

use std::io::Write;

use super::{mask, packed};

const ZERO: u8 = 0x80;
/// The tag of an exponent below those that have a tag of their own. It follows in four bytes.
const TINY: u8 = 0x81;
/// The tag of the exponent 0. The others count up and down from here.
const UNIT: u8 = 0xbe;
/// As [`TINY`], for an exponent above them.
const HUGE: u8 = 0xfb;
const INFINITY: u8 = 0xfc;
const NAN: u8 = 0xfd;

/// The largest exponent that text may have. With that of its digits, it still fits four bytes.
const MAX_WRITTEN_EXPONENT: u32 = 999_999_999;

/// Appends an integer.
#[inline]
pub fn integer(value: i128, descending: bool, out: &mut Vec<u8>) {
    decimal(value, 0, descending, out);
}

/// Appends `unscaled` × 10^-`scale`.
#[inline]
pub fn decimal(unscaled: i128, scale: i8, descending: bool, out: &mut Vec<u8>) {
    // Digits in base 100 need an even scale.
    let factor = if scale % 2 == 0 { 1 } else { 10 };
    let small = u64::try_from(unscaled.unsigned_abs()).ok();
    let Some(magnitude) = small.and_then(|small| small.checked_mul(factor)) else {
        return large_decimal(unscaled, scale, descending, out);
    };
    let (is_negative, exponent) = (unscaled < 0, (-i32::from(scale)).div_euclid(2));
    let (high, low) = (magnitude / packed::LIMIT, magnitude % packed::LIMIT);
    if high == 0 {
        return push_packed(
            packed::from_integer(low),
            exponent,
            is_negative,
            descending,
            out,
        );
    }
    if low == 0 {
        return large_decimal(unscaled, scale, descending, out);
    }
    let mask = mask(descending != is_negative);
    push_exponent(exponent + 9 + i32::from(high >= 100), mask, out);
    if high >= 100 {
        out.push((2 * (high / 100) as u8 + 1) ^ mask);
    }
    out.push((2 * (high % 100) as u8 + 1) ^ mask);
    push_last_digits(packed::from_integer(low), mask, out);
}

#[cold]
fn large_decimal(unscaled: i128, scale: i8, descending: bool, out: &mut Vec<u8>) {
    let written = format!("{unscaled}e{}", -i32::from(scale));
    assert!(number(written.as_bytes(), descending, out));
}

/// Appends the [`packed`] `digits` × 100^`exponent`.
#[inline(always)]
fn push_packed(digits: u64, exponent: i32, is_negative: bool, descending: bool, out: &mut Vec<u8>) {
    if digits == 0 {
        return out.push(ZERO ^ mask(descending));
    }
    let (mask, leading) = (mask(descending != is_negative), digits.leading_zeros() / 8);
    push_exponent(exponent + 8 - leading as i32, mask, out);
    push_last_digits(digits << (8 * leading), mask, out);
}

/// Appends the [`packed`] `digits`, up to the last that is not 0. No branch depends on which it is.
#[inline(always)]
fn push_last_digits(digits: u64, mask: u8, out: &mut Vec<u8>) {
    let trailing = digits.trailing_zeros() / 8;
    let marked = (digits << 1 | packed::ONES) ^ (1 << (8 * trailing));
    let end = out.len() + 8 - trailing as usize;
    out.extend_from_slice(&(marked ^ (packed::ONES * u64::from(mask))).to_be_bytes());
    out.truncate(end);
}

/// Appends a float, as the shortest decimal that reads back as it. So 0.1 has the same key in a
/// column of doubles as in text.
pub fn float(value: f64, descending: bool, out: &mut Vec<u8>) {
    let mut buffer = [0; 32];
    let mut rest = &mut buffer[..];
    write!(rest, "{value:e}").expect("a float has at most 24 characters");
    let spare = rest.len();
    assert!(number(&buffer[..buffer.len() - spare], descending, out));
}

/// Whether the number that is `written` is `value`, rounded to as many digits as it has. Halfway
/// between two, that is the even one, which most engines print, and [`float`] may not.
pub fn is_rounding_of(value: f64, written: &[u8]) -> bool {
    /// No double has more digits.
    const MOST_DIGITS: usize = 767;
    let places = significant_digits(written).clamp(1, MOST_DIGITS) - 1;
    let (mut own, mut rounded) = (Vec::new(), Vec::new());
    number(written, false, &mut own)
        && number(format!("{value:.places$e}").as_bytes(), false, &mut rounded)
        && own == rounded
}

/// How many digits the number that is `written` has, from its first to its last that is not 0.
pub fn significant_digits(written: &[u8]) -> usize {
    let mantissa = written.iter().take_while(|byte| !b"eE".contains(byte));
    let digits = mantissa.filter(|byte| byte.is_ascii_digit());
    let digits = digits.skip_while(|&&digit| digit == b'0').zip(1..);
    let last = digits.filter(|(digit, _)| **digit != b'0').last();
    last.map_or(0, |(_, count)| count)
}

/// Appends a number that is `written` like `-12`, `.5`, `6.02e23`, `inf` or `NaN`, perhaps between
/// spaces. If it is not, appends nothing and returns false.
#[inline]
#[must_use]
pub fn number(written: &[u8], descending: bool, out: &mut Vec<u8>) -> bool {
    let (is_negative, unsigned) = split_sign(written);
    let Some(digits) = packed::from_text(unsigned) else {
        return push_any(written, descending, out).is_some();
    };
    push_packed(digits, 0, is_negative, descending, out);
    true
}

/// As [`number`], for one that need not be a short integer.
fn push_any(written: &[u8], descending: bool, out: &mut Vec<u8>) -> Option<()> {
    let (is_negative, unsigned) = split_sign(written.trim_ascii());
    let (whole, rest) = split_digits(unsigned);
    let signed_mask = mask(descending != is_negative);
    let (fraction, suffix) = match rest {
        [b'.', rest @ ..] => split_digits(rest),
        _ => (&[][..], rest),
    };
    if whole.is_empty() && fraction.is_empty() {
        out.push(match &rest.to_ascii_lowercase()[..] {
            b"inf" | b"infinity" => INFINITY ^ signed_mask,
            b"nan" => NAN ^ mask(descending),
            _ => return None,
        });
        return Some(());
    }
    let exponent = parse_exponent(suffix)?;
    let all = || whole.iter().chain(fraction).map(|digit| digit - b'0');
    let Some(leading_zeros) = all().position(|digit| digit != 0) else {
        out.push(ZERO ^ mask(descending));
        return Some(());
    };
    let trailing_zeros = all().rev().position(|digit| digit != 0)?;
    let count = whole.len() + fraction.len() - leading_zeros - trailing_zeros;
    // The number is 0.ddd × 10^point. If that is odd, one more 0 in front makes it even.
    let point = i32::try_from(whole.len() as i64 - leading_zeros as i64 + exponent).ok()?;
    let padding = (point % 2 != 0).then_some(0);
    push_exponent(point.checked_add(1)?.div_euclid(2), signed_mask, out);
    let mut digits = (padding.into_iter()).chain(all().skip(leading_zeros).take(count));
    while let Some(tens) = digits.next() {
        out.push((2 * (10 * tens + digits.next().unwrap_or(0)) + 1) ^ signed_mask);
    }
    *out.last_mut()? ^= 1;
    Some(())
}

/// The value of a `suffix` like `e-7`, which is 0 if it is empty.
fn parse_exponent(suffix: &[u8]) -> Option<i64> {
    match suffix {
        [] => Some(0),
        [b'e' | b'E', written @ ..] => {
            let exponent: i32 = str::from_utf8(written).ok()?.parse().ok()?;
            (exponent.unsigned_abs() <= MAX_WRITTEN_EXPONENT).then_some(exponent.into())
        }
        _ => None,
    }
}

#[inline]
fn split_sign(written: &[u8]) -> (bool, &[u8]) {
    match written {
        [sign @ (b'-' | b'+'), rest @ ..] => (*sign == b'-', rest),
        _ => (false, written),
    }
}

/// The digits that `written` starts with, and the rest.
#[inline]
pub fn split_digits(written: &[u8]) -> (&[u8], &[u8]) {
    written.split_at(written.iter().take_while(|b| b.is_ascii_digit()).count())
}

#[inline]
fn push_exponent(exponent: i32, mask: u8, out: &mut Vec<u8>) {
    let tag = (i32::from(UNIT) + exponent).clamp(TINY.into(), HUGE.into()) as u8;
    out.push(tag ^ mask);
    if tag == TINY || tag == HUGE {
        out.extend(exponent.to_be_bytes().map(|byte| byte ^ mask));
    }
}

/// The size of the number that `encoded` starts with, unless it was cut short.
#[inline]
pub(super) fn encoded_bytes(encoded: &[u8], direction: u8) -> Option<usize> {
    let mask = direction ^ mask(encoded.first()? ^ direction < ZERO);
    let digits_at = match encoded[0] ^ mask {
        ZERO | INFINITY.. => return Some(1),
        TINY | HUGE => 5,
        _ => 1,
    };
    let mut digits = encoded.get(digits_at..)?.iter();
    Some(digits_at + digits.position(|byte| (byte ^ mask) & 1 == 0)? + 1)
}

/// The number in `encoded`, which is not empty, in the form that people write.
pub(super) fn decode(encoded: &[u8]) -> String {
    let is_negative = encoded[0] < ZERO;
    let sign = if is_negative { "-" } else { "" };
    let magnitude: Vec<u8> = encoded.iter().map(|b| b ^ mask(is_negative)).collect();
    let (exponent, digits) = match magnitude[..] {
        [INFINITY, ..] => return format!("{sign}Infinity"),
        [NAN..=u8::MAX, ..] => return "NaN".to_owned(),
        [TINY | HUGE, a, b, c, d, ref digits @ ..] => (i32::from_be_bytes([a, b, c, d]), digits),
        [ZERO | TINY | HUGE, ..] | [] => (0, &[][..]),
        [tag, ref digits @ ..] => (i32::from(tag) - i32::from(UNIT), digits),
    };
    let padded: String = digits.iter().map(|b| format!("{:02}", b / 2)).collect();
    let digits = padded.trim_start_matches('0');
    let point = 2 * i64::from(exponent) - (padded.len() - digits.len()) as i64;
    let digits = digits.trim_end_matches('0');
    let places = point.unsigned_abs() as usize;
    // Plain notation reaches past the 39 digits of an `i128`.
    match point {
        _ if digits.is_empty() => "0".to_owned(),
        -9..=0 => format!("{sign}0.{}{digits}", "0".repeat(places)),
        1..=40 if places >= digits.len() => format!("{sign}{digits:0<places$}"),
        1..=40 => format!("{sign}{}.{}", &digits[..places], &digits[places..]),
        _ if digits.len() == 1 => format!("{sign}{digits}e{}", point - 1),
        _ => format!("{sign}{}.{}e{}", &digits[..1], &digits[1..], point - 1),
    }
}
