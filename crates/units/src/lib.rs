//! Sizes, rates, times and shares, as people type and read them.

use std::time::Duration;

/// Reads a size such as `10GB` or `2GiB` as bytes.
pub fn parse_size(text: &str) -> Result<u64, String> {
    parse_size::parse_size(text).map_err(|_| format!("`{text}` is not a size such as 10GB or 2GiB"))
}

/// Reads a time such as `30ms` or `15m`.
pub fn parse_time(text: &str) -> Result<Duration, String> {
    humantime::parse_duration(text)
        .map_err(|_| format!("`{text}` is not a time such as 30ms or 15m"))
}

/// Reads a share such as `1%` as a fraction from 0 to 1.
pub fn parse_share(text: &str) -> Result<f64, String> {
    text.strip_suffix('%')
        .and_then(|number| number.parse::<f64>().ok())
        .filter(|percent| (0.0..=100.0).contains(percent))
        .map(|percent| percent / 100.0)
        .ok_or_else(|| format!("`{text}` is not a share from 0% to 100%"))
}

/// Reads a rate such as `75MiB` or `20Mbit` as bytes a second. `unlimited` is infinity.
pub fn parse_rate(text: &str) -> Result<f64, String> {
    let bytes_per_second = match text.strip_suffix("bit") {
        _ if text == "unlimited" => Ok(f64::INFINITY),
        Some(bits) => parse_size(bits).map(|bits| bits as f64 / 8.0),
        None => parse_size(text).map(|bytes| bytes as f64),
    };
    bytes_per_second
        .ok()
        .filter(|rate| *rate > 0.0)
        .ok_or_else(|| {
            format!("`{text}` is not a rate above zero such as 75MiB, 20Mbit or unlimited")
        })
}

/// A size of data, in powers of 1,000: `9.50 MB`.
pub fn bytes(bytes: u64) -> String {
    scaled(
        bytes as f64,
        1000.0,
        ["B", "kB", "MB", "GB", "TB", "PB", "EB"],
    )
}

/// A size of memory, in powers of 1,024: `128 MiB`.
pub fn memory(bytes: u64) -> String {
    scaled(
        bytes as f64,
        1024.0,
        ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"],
    )
}

fn scaled(mut value: f64, step: f64, units: [&str; 7]) -> String {
    let mut unit = 0;
    while value.round() >= step {
        (value, unit) = (value / step, unit + 1);
    }
    let decimals = [10.0, 100.0].iter().filter(|limit| value < **limit).count();
    format!("{} {}", digits(value, decimals as i32), units[unit])
}

/// `value` to at most so many decimals, with no zeros at the end.
pub fn digits(value: f64, decimals: i32) -> f64 {
    (value * 10_f64.powi(decimals)).round() / 10_f64.powi(decimals)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_have_three_digits_at_most() {
        let sizes = [0, 999, 1000, 9_504_000, 999_999, 10_u64.pow(13), u64::MAX].map(bytes);
        assert_eq!(
            sizes,
            ["0 B", "999 B", "1 kB", "9.5 MB", "1 MB", "10 TB", "18.4 EB"]
        );
        assert_eq!([128 << 20, 2 << 30].map(memory), ["128 MiB", "2 GiB"]);
    }

    #[test]
    fn rates_read_as_bytes_a_second() {
        assert_eq!(parse_rate("75MiB"), Ok(78_643_200.0));
        assert_eq!(parse_rate("20Mbit"), Ok(2_500_000.0));
        assert_eq!(parse_rate("unlimited"), Ok(f64::INFINITY));
        assert!(parse_rate("0").is_err());
    }

    #[test]
    fn a_share_needs_its_sign_and_range() {
        assert_eq!(parse_share("2.5%"), Ok(0.025));
        for bad in ["0.5", "101%", "-1%", "NaN%"] {
            assert!(parse_share(bad).unwrap_err().contains(bad));
        }
    }
}
