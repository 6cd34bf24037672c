//! Dates and times as text. Arrow's formatter gives the text of an error for those that are out of
//! its range, such as DuckDB's `infinity` and `24:00:00`.

use skysort_core::table::{Key, KeyType, key};

const NANOS_PER_SECOND: u128 = 1_000_000_000;

/// It is spelt as in the manifest, but a year has at least four digits.
pub(super) fn instant(nanos: i128) -> String {
    let column = Key {
        name: String::new(),
        key_type: KeyType::Timestamp,
        descending: false,
    };
    let mut encoded = Vec::new();
    key::instant(nanos, false, &mut encoded);
    let text = key::decode(&[column], &encoded).remove(0);
    let text = text.expect("it is not null");
    match text.strip_prefix('-').and_then(|it| it.split_once('-')) {
        Some((year, rest)) => format!("-{year:0>4}-{rest}"),
        None => text,
    }
}

/// A timestamp without a zone.
pub(super) fn local(nanos: i128) -> String {
    instant(nanos).trim_end_matches('Z').to_owned()
}

pub(super) fn date(midnight: i128) -> String {
    instant(midnight).trim_end_matches("T00:00:00Z").to_owned()
}

/// Some writers store durations as times of day, which can then be negative or over 24 hours.
pub(super) fn of_day(nanos: i128) -> String {
    let (sign, nanos) = (if nanos < 0 { "-" } else { "" }, nanos.unsigned_abs());
    let seconds = nanos / NANOS_PER_SECOND;
    let (hour, minute, second) = (seconds / 3600, seconds / 60 % 60, seconds % 60);
    let fraction = format!(".{:09}", nanos % NANOS_PER_SECOND);
    let fraction = fraction.trim_end_matches("000").trim_end_matches('.');
    format!("{sign}{hour:02}:{minute:02}:{second:02}{fraction}")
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
