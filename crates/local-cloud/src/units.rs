//! Parsers for the sizes, rates, times and shares of the command line.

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

#[cfg(test)]
mod tests {
    use super::*;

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
