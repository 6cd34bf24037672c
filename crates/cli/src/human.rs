//! Numbers and names as people read them.

use std::time::{Duration, UNIX_EPOCH};

use indicatif::HumanCount;
use skysort_engine::job::Share;
use skysort_engine::units::digits;
pub use skysort_engine::units::{bytes, memory};

/// A speed: `75 MB/s`.
pub fn rate(moved_bytes: u64, seconds: f64) -> String {
    bytes((moved_bytes as f64 / seconds.max(1e-3)) as u64) + "/s"
}

/// A length of time: `0.25 s`, `4 min 40 s`.
pub fn seconds(seconds: f64) -> String {
    match seconds.round() as u64 {
        0..10 => format!("{} s", digits(seconds, if seconds < 1.0 { 2 } else { 1 })),
        whole @ 10..120 => format!("{whole} s"),
        whole @ 120..7200 => format!("{} min {:02} s", whole / 60, whole % 60),
        whole => format!("{} h {:02} min", whole / 3600, whole / 60 % 60),
    }
}

/// A moment, from Unix seconds: `2027-01-05 14:00:00 UTC`.
pub fn moment(unix_s: f64) -> String {
    // The year 10000 has no RFC 3339 form.
    let time = UNIX_EPOCH + Duration::from_secs((unix_s as u64).min(253_402_300_799));
    humantime::format_rfc3339_seconds(time)
        .to_string()
        .replace('T', " ")
        .replace('Z', " UTC")
}

/// A price: `$15.20`, or `$0.0031` where cents would hide it.
pub fn dollars(dollars: f64) -> String {
    match dollars {
        0.0 => "$0".to_owned(),
        ..0.000_05 => "under $0.0001".to_owned(),
        ..0.1 => format!("${dollars:.4}"),
        _ => format!("${dollars:.2}"),
    }
}

/// A count with its noun: `1 file`, `2,000 files`, `3 passes`.
pub fn count(count: impl TryInto<u64>, noun: &str) -> String {
    let count = count.try_into().unwrap_or(u64::MAX);
    let ending = match count {
        1 => "",
        _ if noun.ends_with('s') => "es",
        _ => "s",
    };
    format!("{} {noun}{ending}", HumanCount(count))
}

/// The share that `done` is of `total`, which is 100% only when nothing is left.
pub fn percent(done: u64, total: u64) -> String {
    format!(
        "{}%",
        (u128::from(done) * 100)
            .checked_div(total.into())
            .unwrap_or(100)
    )
}

/// `text` with its control characters spelled out, so that a file's name in it cannot command the
/// terminal.
pub fn printable(text: &str) -> String {
    let spell = |c: char| {
        if c.is_control() && c != '\n' {
            c.escape_default().collect()
        } else {
            String::from(c)
        }
    };
    text.chars().map(spell).collect()
}

/// A line for each of several INPUTs: `raw/: 2 files, 600 B`. One INPUT's figures are the job's.
pub fn shares(shares: &[Share]) -> Vec<String> {
    let line = |share: &Share| {
        let files = count(share.files, "file");
        let input = printable(&share.input);
        format!("{input}: {files}, {}", bytes(share.bytes))
    };
    match shares {
        [_] => Vec::new(),
        _ => shares.iter().map(line).collect(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_and_prices_keep_the_digits_that_matter() {
        assert_eq!(
            [0.254, 3.26, 59.7, 280.0, 7260.0].map(seconds),
            ["0.25 s", "3.3 s", "60 s", "4 min 40 s", "2 h 01 min"]
        );
        assert_eq!(
            [0.0, 1e-6, 0.00312, 15.2].map(dollars),
            ["$0", "under $0.0001", "$0.0031", "$15.20"]
        );
        assert_eq!(
            [0.0, 1e30].map(moment),
            ["1970-01-01 00:00:00 UTC", "9999-12-31 23:59:59 UTC"]
        );
    }

    #[test]
    fn control_characters_are_spelled_out() {
        assert_eq!(printable("é\x1b[2J\r\nnext"), "é\\u{1b}[2J\\r\nnext");
    }

    #[test]
    fn a_share_is_whole_only_at_the_end() {
        assert_eq!(
            [percent(999, 1000), percent(5, 5), percent(0, 0)],
            ["99%", "100%", "100%"]
        );
    }
}
