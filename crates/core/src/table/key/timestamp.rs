//! Timestamps: the [number](super::number) of nanoseconds since 1970 began in UTC.
//!
//! A number's last zeros take no room, so whole seconds take seven bytes at most.

use std::ops::Range;
use std::sync::LazyLock;

use jiff::tz::{Offset, TimeZoneDatabase};

use super::number::{self, split_digits};
use crate::table::Period;

const NANOS_PER_SECOND: i128 = 1_000_000_000;
/// What each decimal place of a second is worth.
const NANOS_PER_PLACE: [u32; 9] = [
    100_000_000,
    10_000_000,
    1_000_000,
    100_000,
    10_000,
    1000,
    100,
    10,
    1,
];
const SECONDS_PER_DAY: i64 = 86_400;
/// The days from 1 March of the year 0 to 1 January 1970.
const DAYS_TO_EPOCH: i64 = 719_468;

/// Appends the instant that is `nanoseconds` after 1970 began in UTC.
#[inline]
pub fn instant(nanoseconds: i128, descending: bool, out: &mut Vec<u8>) {
    number::integer(nanoseconds, descending, out);
}

/// Appends the instant that is `written` as a [`Timestamp`], or as PostgreSQL's `infinity` or `-infinity`. If it is not,
/// appends nothing and returns false.
#[must_use]
pub fn timestamp(written: &[u8], descending: bool, out: &mut Vec<u8>) -> bool {
    let parsed = Timestamp::parse(written);
    (parsed.map(|parsed| instant(parsed.nanoseconds, descending, out))).is_some()
        || matches!(written.trim_ascii(), b"infinity" | b"-infinity")
            && number::number(written, descending, out)
}

/// A date that starts with its year, then perhaps a time, then perhaps an offset: RFC 3339, and
/// its common variants, such as `2026/1/5 9:30` and `2026-01-05 09:30:00.25 Asia/Tokyo`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timestamp {
    /// Since 1970 began in UTC, which is also the zone of a time that has no offset.
    pub nanoseconds: i128,
    /// Whether it is more than a date.
    pub has_time: bool,
    /// How far its clock is ahead of UTC, if it says.
    pub offset_seconds: Option<i32>,
}

impl Timestamp {
    /// The timestamp that is `written`, perhaps between spaces.
    #[inline(always)]
    pub fn parse(written: &[u8]) -> Option<Self> {
        let mut reader = Reader(written.trim_ascii());
        let usual = (reader.0.split_first_chunk())
            .and_then(|(it, rest)| Some((Self::usual_seconds(it)?, rest)));
        let (seconds, fraction, has_time) = match usual {
            Some((seconds, rest)) => {
                reader.0 = rest;
                (seconds, reader.fraction()?, true)
            }
            None => {
                let days = reader.date()?;
                let has_time = reader.take(b"Tt ").is_some();
                let (seconds, fraction) = if has_time { reader.time()? } else { (0, 0) };
                (days * SECONDS_PER_DAY + seconds, fraction, has_time)
            }
        };
        let offset_seconds = match reader.0 {
            [] => None,
            zone if has_time => Some(reader.offset().or_else(|| named_offset(zone, seconds))?),
            _ => return None,
        };
        let seconds = seconds - i64::from(offset_seconds.unwrap_or(0));
        Some(Self {
            nanoseconds: i128::from(seconds) * NANOS_PER_SECOND + i128::from(fraction),
            has_time,
            offset_seconds,
        })
    }

    /// The seconds since 1970 began, if they are `written` like `2026-01-05T09:30:00`, or with a space.
    #[inline(always)]
    pub fn usual_seconds(written: &[u8; 19]) -> Option<i64> {
        if written[13] != b':' || !matches!(written[10], b'T' | b' ') {
            return None;
        }
        let [year, month, day] = three_pairs(*written[2..].first_chunk()?, b'-')?;
        let [hour, minute, second] = three_pairs(*written.last_chunk()?, b':')?;
        let days = days(Reader(written).pair(100)? * 100 + year, month, day)?;
        (hour < 24 && minute < 60 && second < 60)
            .then_some(((days * 24 + hour) * 60 + minute) * 60 + second)
    }

    /// The seconds ahead of UTC of an offset that is `written` like `+01:00`.
    #[inline]
    pub fn offset_of(written: &[u8]) -> Option<i32> {
        Reader(written).offset()
    }
}

/// The three numbers that are `written` in two digits each, with a `mark` between them.
#[inline(always)]
fn three_pairs(written: [u8; 8], mark: u8) -> Option<[i64; 3]> {
    let digits = u64::from_le_bytes(written)
        ^ u64::from_le_bytes([b'0', b'0', mark, b'0', b'0', mark, b'0', b'0']);
    // Adding these sets the top bit of a digit from 10 up, and of a mark that differs.
    let raised = digits.wrapping_add(u64::from_le_bytes([118, 118, 127, 118, 118, 127, 118, 118]));
    let pairs = digits
        .wrapping_mul(10)
        .wrapping_add(digits >> 8)
        .to_le_bytes();
    ((digits | raised) & u64::from_le_bytes([0x80; 8]) == 0)
        .then_some([0, 3, 6].map(|at| pairs[at].into()))
}

/// The days from the start of 1970 to this date, if there is one.
#[inline(always)]
fn days(year: i64, month: i64, day: i64) -> Option<i64> {
    ((1..=12).contains(&month) && day > 0).then_some(())?;
    let days = first_day(year, month) + day - 1;
    (day <= 28 || days < first_day(year, month + 1)).then_some(days)
}

/// The seconds ahead of UTC of a `zone` such as ` Europe/Oslo` or `+01:00[Europe/Oslo]`, when its clocks show
/// so many `seconds` since 1970. Of a time that they show twice or skip, the later instant is meant.
#[cold]
fn named_offset(zone: &[u8], seconds: i64) -> Option<i32> {
    static ZONES: LazyLock<TimeZoneDatabase> = LazyLock::new(TimeZoneDatabase::bundled);
    let zone = str::from_utf8(zone).ok()?;
    let (offset, name) = match zone.strip_suffix(']') {
        Some(rest) => rest.split_once('[')?,
        // An abbreviation such as `CET` or `EST` may mean several offsets.
        None => (
            "",
            zone.strip_prefix(' ').filter(|name| name.contains('/'))?,
        ),
    };
    let rules = ZONES.get(name).ok().filter(|it| !it.is_unknown())?;
    if !offset.is_empty() {
        return Reader(offset.as_bytes()).offset();
    }
    let shown = Offset::UTC.to_datetime(jiff::Timestamp::from_second(seconds).ok()?);
    let instant = rules.to_ambiguous_timestamp(shown).later().ok()?;
    Some((seconds - instant.as_second()) as i32)
}

/// What is left of a timestamp's text.
struct Reader<'a>(&'a [u8]);

impl Reader<'_> {
    /// The next byte, if it is one of `these`.
    #[inline(always)]
    fn take(&mut self, these: &[u8]) -> Option<u8> {
        let (&byte, rest) = self.0.split_first()?;
        these.contains(&byte).then(|| {
            self.0 = rest;
            byte
        })
    }

    /// A number of two digits or else of one, if it is below `limit`.
    #[inline(always)]
    fn field(&mut self, limit: u8) -> Option<i64> {
        let (value, rest) = match self.0 {
            [a @ b'0'..=b'9', b @ b'0'..=b'9', rest @ ..] => ((a - b'0') * 10 + (b - b'0'), rest),
            [a @ b'0'..=b'9', rest @ ..] => (a - b'0', rest),
            _ => return None,
        };
        self.0 = rest;
        (value < limit).then_some(value.into())
    }

    /// A number of two digits, if it is below `limit`.
    #[inline(always)]
    fn pair(&mut self, limit: u8) -> Option<i64> {
        let (&digits, rest) = self.0.split_first_chunk()?;
        let [tens, units] = digits.map(|digit| i64::from(digit ^ b'0'));
        self.0 = rest;
        Some(tens * 10 + units).filter(|&value| units < 10 && value < limit.into())
    }

    /// The days since 1970 began.
    #[inline(always)]
    fn date(&mut self) -> Option<i64> {
        let year = self.pair(100)? * 100 + self.pair(100)?;
        let separator = self.take(b"-/")?;
        let month = self.field(13)?;
        self.take(&[separator])?;
        days(year, month, self.field(32)?)
    }

    /// The seconds since midnight, and the nanoseconds after them.
    #[inline(always)]
    fn time(&mut self) -> Option<(i64, u32)> {
        let hour = self.field(24)?;
        self.take(b":")?;
        let minutes = hour * 60 + self.pair(60)?;
        if self.take(b":").is_none() {
            return Some((minutes * 60, 0));
        }
        Some((minutes * 60 + self.pair(60)?, self.fraction()?))
    }

    /// The nanoseconds that follow whole seconds.
    #[inline(always)]
    fn fraction(&mut self) -> Option<u32> {
        if self.take(b".,").is_none() {
            return Some(0);
        }
        let digits;
        (digits, self.0) = split_digits(self.0);
        let (kept, finer) = digits.split_at(digits.len().min(9));
        let fraction = (kept.iter()).fold(0, |sum, digit| sum * 10 + u32::from(digit - b'0'));
        let is_exact = !kept.is_empty() && finer.iter().all(|&digit| digit == b'0');
        is_exact.then(|| fraction * NANOS_PER_PLACE[kept.len() - 1])
    }

    /// The seconds ahead of UTC, which must be all that is left.
    #[inline(always)]
    fn offset(&mut self) -> Option<i32> {
        self.take(b" ");
        if matches!(self.0, b"Z" | b"z" | b"UTC" | b"GMT") {
            return Some(0);
        }
        let sign = if self.take(b"+-")? == b'-' { -1 } else { 1 };
        let mut minutes = self.pair(24)? * 60;
        if !self.0.is_empty() {
            self.take(b":");
            minutes += self.pair(60)?;
        }
        self.0.is_empty().then_some(sign * 60 * minutes as i32)
    }
}

/// The days from the start of 1970 to that of `month`, which is from 1 to 13.
#[inline(always)]
fn first_day(year: i64, month: i64) -> i64 {
    // A year that starts in March ends with its leap day, and any five of its other months in a
    // row have 153 days.
    let (year, months) = match month {
        ..3 => (year - 1, month + 9),
        _ => (year, month - 3),
    };
    let leap_days = year.div_euclid(4) - year.div_euclid(100) + year.div_euclid(400);
    year * 365 + leap_days + (153 * months + 2) / 5 - DAYS_TO_EPOCH
}

/// The instant in `encoded`, which is not empty, as RFC 3339 has it.
pub(super) fn decode(encoded: &[u8]) -> String {
    let number = number::decode(encoded);
    let parsed = number.parse::<i128>().ok();
    parsed
        .and_then(rfc_3339)
        .unwrap_or_else(|| number.to_lowercase())
}

/// The nanoseconds of the `period` that has the instant in `encoded`, unless that is a null.
pub(in crate::table) fn period_around(period: Period, encoded: &[u8]) -> Option<Range<i128>> {
    let nanoseconds: i128 = number::decode(encoded).parse().ok()?;
    let seconds = i64::try_from(nanoseconds.div_euclid(NANOS_PER_SECOND)).ok()?;
    let [year, month, day, hour, ..] = calendar(seconds);
    let midnight = 24 * (first_day(year, month) + day - 1);
    let hours = match period {
        Period::Hour => [hour, hour + 1].map(|it| midnight + it),
        Period::Day => [midnight, midnight + 24],
        Period::Month => [month, month + 1].map(|it| 24 * first_day(year, it)),
        Period::Year => [year, year + 1].map(|it| 24 * first_day(it, 1)),
    };
    let [start, end] = hours.map(|it| i128::from(it) * 3600 * NANOS_PER_SECOND);
    Some(start..end)
}

/// The year, month, day, hour, minute and second that are so many `seconds` after 1970 began.
pub fn calendar(seconds: i64) -> [i64; 6] {
    let days = seconds.div_euclid(SECONDS_PER_DAY);
    // 400 years have 146,097 days, which tells the year to within one.
    let near = 1970 + (days * 400).div_euclid(146_097);
    let year = (near..near + 2).rfind(|&year| first_day(year, 1) <= days);
    let year = year.unwrap_or(near - 1);
    let early = (days - first_day(year, 1)) / 31 + 1;
    let month = early + i64::from(first_day(year, early + 1) <= days);
    let day = days - first_day(year, month) + 1;
    let time = seconds.rem_euclid(SECONDS_PER_DAY);
    [year, month, day, time / 3600, time / 60 % 60, time % 60]
}

fn rfc_3339(nanoseconds: i128) -> Option<String> {
    let seconds = i64::try_from(nanoseconds.div_euclid(NANOS_PER_SECOND)).ok()?;
    let [year, month, day, hour, minute, second] = calendar(seconds);
    let fraction = format!(".{:09}", nanoseconds.rem_euclid(NANOS_PER_SECOND));
    let fraction = fraction.trim_end_matches("000").trim_end_matches('.');
    Some(format!(
        "{year:04}-{month:02}-{day:02}T{hour:02}:{minute:02}:{second:02}{fraction}Z"
    ))
}
