//! The token of a single value, and the text that it gives back.
//!
//! Only a spelling that can be written again from its number becomes one. Numbers are big-endian, so
//! that those of one column start alike.

use std::ops::Range;

use skysort_core::records::{Pen, Token};
use skysort_core::table::key::{self, Timestamp};

use super::{Class, kind};
use crate::types::value::DAY_NANOS;

const POWERS: [u64; 10] = {
    let (mut powers, mut exponent) = ([1; 10], 1);
    while exponent < powers.len() {
        powers[exponent] = powers[exponent - 1] * 10;
        exponent += 1;
    }
    powers
};
/// The places of a nanosecond, and the most that a [`Fraction`] has.
const MOST_PLACES: usize = 9;
/// The most digits that a [`Fraction`] has before its point.
const MOST_WHOLE_DIGITS: usize = 11;

/// A number like `-12.50`, whose digits a double holds exactly.
#[derive(Clone, Copy)]
pub struct Fraction {
    pub digits: u64,
    /// How many of them follow the point.
    pub places: usize,
    is_negative: bool,
}

impl Fraction {
    #[inline(always)]
    pub fn of(token: Token<'_>) -> Self {
        let bits = number(token);
        Self {
            digits: bits >> 5,
            places: (bits >> 1) as usize % 16,
            is_negative: bits % 2 == 1,
        }
    }

    /// The nearest double. Both sides of the division are exact, so it rounds only once.
    #[inline(always)]
    pub fn double(self) -> f64 {
        let magnitude = self.digits as i64 as f64 / POWERS[self.places] as i64 as f64;
        f64::from_bits(magnitude.to_bits() | u64::from(self.is_negative) << 63)
    }
}

/// A timestamp like `2026-01-05T09:30:00.25+01:00`, which 64 bits of nanoseconds hold.
///
/// Its token has a byte for its style, four for its offset unless that is 0, its zone as it is
/// written, and in eight bytes the units of its last place since 1970 began in UTC.
#[derive(Clone, Copy)]
pub struct Time {
    style: u8,
    units: i64,
}

impl Time {
    // The style's low four bits count the places of its seconds.
    const HAS_SPACE: u8 = 1 << 4;
    const IS_QUOTED: u8 = 1 << 5;
    const HAS_ZONE: u8 = 1 << 6;
    const HAS_OFFSET: u8 = 1 << 7;

    #[inline(always)]
    pub fn of(token: Token<'_>) -> Self {
        let units = token.bytes().last_chunk().expect("a time is whole");
        Self {
            style: token.onward[0],
            units: i64::from_be_bytes(*units),
        }
    }

    #[inline(always)]
    pub fn has_zone(self) -> bool {
        self.style & Self::HAS_ZONE != 0
    }

    #[inline(always)]
    pub fn nanos(self) -> i64 {
        self.units * POWERS[MOST_PLACES - self.places()] as i64
    }

    /// It is so many of the last of so many places of a second.
    #[inline(always)]
    pub fn units(self) -> (i64, usize) {
        (self.units, self.places())
    }

    /// Its microseconds, unless it is written with finer digits.
    #[inline(always)]
    pub fn micros(self) -> Option<i64> {
        Some(self.units * POWERS[6usize.checked_sub(self.places())?] as i64)
    }

    #[inline(always)]
    fn places(self) -> usize {
        usize::from(self.style % 16)
    }
}

/// The days since 1970 of a date that is `written` like `2026-01-05`, if nanoseconds would hold it.
#[inline(always)]
pub fn date(written: &[u8]) -> Option<i32> {
    const MOST_DAYS: i64 = i64::MAX / DAY_NANOS as i64;
    let [_, _, _, _, b'-', _, _, _, _, _] = written else {
        return None;
    };
    let mut midnight = *b"0000-00-00T00:00:00";
    midnight[..written.len()].copy_from_slice(written);
    let days = Timestamp::usual_seconds(&midnight)? / 86_400;
    (days.abs() <= MOST_DAYS).then_some(days as i32)
}

/// The value of an [integer](kind::INTEGER) `token`, whose lowest bit is the sign.
#[inline(always)]
pub fn integer(token: Token<'_>) -> i64 {
    let bits = number(token);
    (bits >> 1) as i64 ^ -((bits % 2) as i64)
}

#[inline(always)]
fn number(token: Token<'_>) -> u64 {
    match token.onward.first_chunk() {
        Some(word) => u64::from_be_bytes(*word) >> (64 - 8 * token.size),
        None => (token.bytes().iter()).fold(0, |bits, &byte| bits << 8 | u64::from(byte)),
    }
}

/// Puts the token of `kind` for the bytes in `range` of `text`.
#[inline(always)]
pub(super) fn put(
    column: u16,
    kind: u8,
    text: &[u8],
    range: Range<usize>,
    pen: &mut Pen<'_>,
) -> Option<()> {
    let size = range.end - range.start;
    put_header(column, kind, size, pen)?;
    pen.bytes(text.get(range.start..)?, size)
}

/// Puts a token that has no bytes.
#[inline(always)]
pub(super) fn mark(column: u16, kind: u8, pen: &mut Pen<'_>) -> Option<()> {
    put_header(column, kind, 0, pen)
}

#[inline(always)]
fn put_header(column: u16, kind: u8, size: usize, pen: &mut Pen<'_>) -> Option<()> {
    let (header, header_bytes) = Token::header(column, kind, size);
    pen.block(&header, header_bytes)
}

/// Puts the token for the field in `range` of `text`, which has no quotes. Eight bytes that are not digits
/// must end the text.
#[inline(always)]
pub(super) fn put_bare(
    column: u16,
    text: &[u8],
    range: Range<usize>,
    pen: &mut Pen<'_>,
) -> Option<Class> {
    if let Some(number) = Number::parse(text, range.start).filter(|it| it.end == range.end) {
        return number.put(column, pen);
    }
    if let Some(time) = WrittenTime::parse(text, range.clone(), 0) {
        return time.put(column, pen);
    }
    put(column, kind::WRITTEN, text, range.clone(), pen)?;
    Some(Class::of_written(&text[range], false))
}

/// Puts the token for the value in `range` of `text`, which is between quotes and has no escapes.
#[inline(always)]
pub(super) fn put_quoted(
    column: u16,
    text: &[u8],
    range: Range<usize>,
    pen: &mut Pen<'_>,
) -> Option<Class> {
    match WrittenTime::parse(text, range.clone(), Time::IS_QUOTED) {
        Some(time) => time.put(column, pen),
        None => put(column, kind::QUOTED, text, range.clone(), pen)
            .map(|()| Class::of_quoted(&text[range])),
    }
}

/// A number whose bits give back its text.
pub(super) struct Number {
    kind: u8,
    class: Class,
    bits: u64,
    /// Where that ends. Something may follow that makes it another number, or none.
    pub end: usize,
}

impl Number {
    /// The one that starts `at` some place in `text`.
    #[inline(always)]
    pub fn parse(text: &[u8], at: usize) -> Option<Self> {
        let is_negative = *text.get(at)? == b'-';
        let start = at + usize::from(is_negative);
        let (whole, point) = add_digits(0, text, start)?;
        let (whole_digits, is_padded) = (point - start, text[start] == b'0' && point > start + 1);
        if !(1..=i64::MAX.ilog10() as usize + 1).contains(&whole_digits) || is_padded {
            return None;
        }
        if text.get(point) != Some(&b'.') {
            return Some(Self {
                kind: kind::INTEGER,
                class: Class::of_integer(is_negative, whole),
                bits: whole.checked_mul(2)?.checked_sub(is_negative.into())?,
                end: point,
            });
        }
        let (digits, end) = add_digits(whole, text, point + 1)?;
        let places = end - point - 1;
        let is_short = end - at <= f64::DIGITS as usize && whole_digits <= MOST_WHOLE_DIGITS;
        (is_short && (1..=MOST_PLACES).contains(&places)).then_some(Self {
            kind: kind::FRACTION,
            class: Class::of_fraction(digits, places),
            bits: digits << 5 | (places as u64) << 1 | u64::from(is_negative),
            end,
        })
    }

    #[inline(always)]
    pub fn put(&self, column: u16, pen: &mut Pen<'_>) -> Option<Class> {
        let size = (self.bits | 1).ilog2() as usize / 8 + 1;
        put_header(column, self.kind, size, pen)?;
        pen.block(&(self.bits << (64 - 8 * size)).to_be_bytes(), size)?;
        Some(self.class)
    }
}

/// `sum` followed by the digits that start `at`, and where those end. It takes eight at a time, and gives
/// nothing if `text` runs out.
#[inline(always)]
fn add_digits(mut sum: u64, text: &[u8], mut at: usize) -> Option<(u64, usize)> {
    const ONES: u64 = u64::MAX / 0xff;
    loop {
        let bytes = u64::from_le_bytes(*text.get(at..)?.first_chunk()?) ^ (ONES * u64::from(b'0'));
        // Adding 118 sets the top bit of a byte from 10 up, unless that is set already.
        let others = (bytes | bytes.wrapping_add(ONES * 118)) & (ONES * 0x80);
        let count = others.trailing_zeros() / 8;
        let digits = bytes.unbounded_shl(64 - 8 * count);
        let twos = (digits.wrapping_mul(10 << 8 | 1) >> 8) & 0x00ff_00ff_00ff_00ff;
        let fours = (twos.wrapping_mul(100 << 16 | 1) >> 16) & 0x0000_ffff_0000_ffff;
        let all = fours.wrapping_mul(10_000 << 32 | 1) >> 32;
        sum = sum.wrapping_mul(POWERS[count as usize]).wrapping_add(all);
        at += count as usize;
        if count < 8 {
            return Some((sum, at));
        }
    }
}

/// A [`Time`], with all that gives back its text.
struct WrittenTime<'a> {
    time: Time,
    offset: i32,
    zone: &'a [u8],
}

impl<'a> WrittenTime<'a> {
    /// The one in `range` of `text`. Its style includes `quoted`.
    #[inline(always)]
    fn parse(text: &'a [u8], range: Range<usize>, quoted: u8) -> Option<Self> {
        /// Nanoseconds hold any time within so many seconds of 1970.
        const MOST_SECONDS: u64 = i64::MAX as u64 / POWERS[MOST_PLACES] - 1;
        let written = text.get(range.clone())?;
        let (clock, rest) = written.split_first_chunk()?;
        let shown_seconds = Timestamp::usual_seconds(clock)?;
        let point = range.start + clock.len();
        let (fraction, end) = match rest {
            [b'.', b'0'..=b'9', ..] => add_digits(0, text, point + 1)?,
            _ => (0, point),
        };
        let (places, zone) = ((end - point).saturating_sub(1), text.get(end..range.end)?);
        let offset = match zone {
            b"" | b"Z" | b" UTC" => 0,
            [b'+' | b'-', ..] if zone.len() <= 6 => Timestamp::offset_of(zone)?,
            _ => return None,
        };
        let seconds = Some(shown_seconds - i64::from(offset))
            .filter(|it| it.unsigned_abs() <= MOST_SECONDS)?;
        let time = Time {
            units: seconds * *POWERS.get(places)? as i64 + fraction as i64,
            style: places as u8
                | quoted
                | (u8::from(clock[10] == b' ') * Time::HAS_SPACE)
                | (u8::from(!zone.is_empty()) * Time::HAS_ZONE)
                | (u8::from(offset != 0) * Time::HAS_OFFSET),
        };
        Some(Self { time, offset, zone })
    }

    #[inline(always)]
    fn put(self, column: u16, pen: &mut Pen<'_>) -> Option<Class> {
        let Self { time, offset, zone } = self;
        let offset_bytes = usize::from(offset != 0) * size_of::<i32>();
        put_header(
            column,
            kind::TIME,
            1 + offset_bytes + zone.len() + size_of::<i64>(),
            pen,
        )?;
        pen.byte(time.style)?;
        pen.block(&offset.to_le_bytes(), offset_bytes)?;
        match *zone {
            [] => {}
            [letter] => pen.byte(letter)?,
            _ => pen.bytes(zone, zone.len())?,
        }
        pen.block(&time.units.to_be_bytes(), size_of::<i64>())?;
        Some(Class::of_time(time.micros().is_none(), time.has_zone()))
    }
}

/// Appends the text that the `token` of a single value was made from.
pub(super) fn write(token: Token<'_>, out: &mut Vec<u8>) {
    match token.kind {
        kind::QUOTED => {
            out.push(b'"');
            out.extend_from_slice(token.bytes());
            out.push(b'"');
        }
        kind::INTEGER => {
            out.extend((integer(token) < 0).then_some(b'-'));
            write_digits(integer(token).unsigned_abs(), 1, out);
        }
        kind::FRACTION => {
            let fraction = Fraction::of(token);
            out.extend(fraction.is_negative.then_some(b'-'));
            write_digits(fraction.digits, fraction.places + 1, out);
            out.insert(out.len() - fraction.places, b'.');
        }
        kind::TIME => write_time(token, out),
        _ => out.extend_from_slice(token.bytes()),
    }
}

fn write_time(token: Token<'_>, out: &mut Vec<u8>) {
    let time = Time::of(token);
    let has = |flag| time.style & flag != 0;
    let middle = &token.bytes()[1..token.size - size_of::<i64>()];
    let (offset, zone) = match middle.split_first_chunk() {
        Some((offset, zone)) if has(Time::HAS_OFFSET) => (i32::from_le_bytes(*offset), zone),
        _ => (0, middle),
    };
    let per_second = POWERS[time.places()] as i64;
    let seconds = time.units.div_euclid(per_second) + i64::from(offset);
    let [year, fields @ ..] = key::calendar(seconds);
    let between = if has(Time::HAS_SPACE) { b' ' } else { b'T' };
    let quote = has(Time::IS_QUOTED).then_some(b'"');
    out.extend(quote);
    write_digits(year as u64, 4, out);
    for (mark, field) in [b'-', b'-', between, b':', b':'].into_iter().zip(fields) {
        out.extend_from_slice(&[mark, b'0' + field as u8 / 10, b'0' + field as u8 % 10]);
    }
    if time.places() > 0 {
        out.push(b'.');
        write_digits(time.units.rem_euclid(per_second) as u64, time.places(), out);
    }
    out.extend_from_slice(zone);
    out.extend(quote);
}

/// Appends `number`, with zeros in front if it has under the `fewest` digits.
#[inline]
fn write_digits(mut number: u64, fewest: usize, out: &mut Vec<u8>) {
    let mut digits = [b'0'; u64::MAX.ilog10() as usize + 1];
    let mut start = digits.len();
    while number > 0 {
        start -= 1;
        digits[start] += (number % 10) as u8;
        number /= 10;
    }
    out.extend_from_slice(&digits[start.min(digits.len() - fewest)..]);
}
