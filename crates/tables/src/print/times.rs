//! Dates and times as text. Arrow's formatter gives the text of an error for those that are out of
//! its range, such as DuckDB's `infinity` and `24:00:00`.

use std::io::Write;

use jiff::Timestamp;
use jiff::tz::Offset;
use skysort_core::table::key;

const NANOS_PER_SECOND: i64 = 1_000_000_000;

/// Appends an instant as the manifest spells it, but a year has at least four digits.
pub(super) fn instant(nanos: i128, out: &mut Vec<u8>) {
    local(nanos, out);
    out.push(b'Z');
}

/// Appends a timestamp without a zone.
pub(super) fn local(nanos: i128, out: &mut Vec<u8>) {
    let (seconds, fraction) = seconds_of(nanos);
    let [year, month, day, hour, minute, second] = calendar(seconds);
    put_date([year, month, day], out);
    let [a, b] = two_digits(hour);
    out.extend_from_slice(&[b'T', a, b]);
    put_within_hour([minute, second, fraction], out);
}

pub(super) fn date(midnight: i128, out: &mut Vec<u8>) {
    let [year, month, day, ..] = calendar(seconds_of(midnight).0);
    put_date([year, month, day], out);
}

/// Some writers store durations as times of day, which can then be negative or over 24 hours.
pub(super) fn of_day(nanos: i128, out: &mut Vec<u8>) {
    let (seconds, fraction) = seconds_of(nanos.abs());
    out.extend((nanos < 0).then_some(b'-'));
    match seconds / 3600 {
        hours @ ..100 => out.extend_from_slice(&two_digits(hours)),
        hours => write!(out, "{hours}").expect("it is in memory"),
    }
    put_within_hour([seconds / 60 % 60, seconds % 60, fraction], out);
}

/// As [`key::calendar`]. The library is several times as fast, but knows only years of four digits.
fn calendar(seconds: i64) -> [i64; 6] {
    let Ok(it) = Timestamp::from_second(seconds).map(|it| Offset::UTC.to_datetime(it)) else {
        return key::calendar(seconds);
    };
    let [month, day, hour, minute, second] =
        [it.month(), it.day(), it.hour(), it.minute(), it.second()].map(i64::from);
    [it.year().into(), month, day, hour, minute, second]
}

/// The whole seconds in `nanos`, and the nanoseconds after those.
fn seconds_of(nanos: i128) -> (i64, i64) {
    // A division of 128 bits is a call, and only times outside the years 1677 to 2262 need one.
    let seconds = match i64::try_from(nanos) {
        Ok(nanos) => nanos.div_euclid(NANOS_PER_SECOND),
        Err(_) => nanos.div_euclid(NANOS_PER_SECOND.into()) as i64,
    };
    (
        seconds,
        (nanos - i128::from(seconds) * i128::from(NANOS_PER_SECOND)) as i64,
    )
}

fn put_date([year, month, day]: [i64; 3], out: &mut Vec<u8>) {
    match year {
        0..10_000 => out.extend_from_slice([year / 100, year % 100].map(two_digits).as_flattened()),
        ..0 => write!(out, "{year:05}").expect("it is in memory"),
        _ => write!(out, "{year}").expect("it is in memory"),
    }
    let [[a, b], [c, d]] = [month, day].map(two_digits);
    out.extend_from_slice(&[b'-', a, b, b'-', c, d]);
}

/// Appends what follows an hour. A fraction has three, six or nine digits.
fn put_within_hour([minute, second, nanos]: [i64; 3], out: &mut Vec<u8>) {
    let [[a, b], [c, d]] = [minute, second].map(two_digits);
    out.extend_from_slice(&[b':', a, b, b':', c, d]);
    out.extend((nanos > 0).then_some(b'.'));
    let mut rest = nanos;
    while rest > 0 {
        let thousandths = rest / 1_000_000;
        let [b, c] = two_digits(thousandths % 100);
        out.extend_from_slice(&[b'0' + (thousandths / 100) as u8, b, c]);
        rest = rest % 1_000_000 * 1000;
    }
}

fn two_digits(number: i64) -> [u8; 2] {
    [number as u8 / 10, number as u8 % 10].map(|digit| b'0' + digit)
}

/// The 12 `bytes` of an interval are its months, its days and its milliseconds.
pub(super) fn interval(bytes: &[u8]) -> String {
    let [months, days, millis] = [0, 1, 2].map(|at| u32::from_le_bytes(bytes.as_chunks().0[at]));
    let (hours, minutes, millis) = (millis / 3_600_000, millis / 60_000 % 60, millis % 60_000);
    let counts = [
        (months, "mons"),
        (days, "days"),
        (hours, "hours"),
        (minutes, "mins"),
    ];
    let counts = counts.iter().filter(|(count, _)| *count > 0);
    let mut parts: Vec<_> = counts
        .map(|(count, unit)| format!("{count} {unit}"))
        .collect();
    match millis {
        0 if parts.is_empty() => parts.push("0 secs".to_owned()),
        0 => {}
        _ => parts.push(format!("{}.{:03} secs", millis / 1000, millis % 1000)),
    }
    parts.join(" ")
}
