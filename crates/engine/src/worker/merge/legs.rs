//! Whether a merge reads each source in several requests, or *legs*.
//!
//! Each connection takes in a TLS record and a socket's worth, whether or not the merge needs it yet.
//! On a slow link, that delays a span's first upload by several cells, and the delay is never made up.
//! Legs bound it by their own length (`journal/crowded-links.md`).

/// What one connection takes in unasked. A longer leg bounds nothing.
const MOST_LEG_BYTES: u64 = 28 << 10;
/// The headers of shorter legs take more of the link than they save.
const LEAST_LEG_BYTES: u64 = 10 << 10;
/// A span that takes less for each source gains less than its requests cost.
const LEAST_SOURCE_S: f32 = 0.25;
/// With fewer sources, the whole span is brief.
const LEAST_SOURCES: u32 = 16;
/// Each costs a read of every source.
const MOST_LEGS: u32 = 6;

/// How many of its `cells` of `cell_bytes` each leg covers, for a span that usually takes `seconds`.
pub(super) fn cells_in_each(fan_in: u32, cells: u32, cell_bytes: u64, seconds: f32) -> Option<u32> {
    let source_bytes = (cell_bytes / u64::from(fan_in.max(1))).max(1);
    let leg = (LEAST_LEG_BYTES.div_ceil(source_bytes) as u32).max(cells.div_ceil(MOST_LEGS));
    let is_crowded = fan_in >= LEAST_SOURCES && u64::from(leg) * source_bytes <= MOST_LEG_BYTES;
    let is_slow = seconds >= LEAST_SOURCE_S * fan_in as f32;
    (is_crowded && is_slow && leg < cells).then_some(leg)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_many_short_ranges_on_a_slow_link_are_divided() {
        assert_eq!(cells_in_each(64, 7, 360_000, 31.0), Some(2));
        assert_eq!(cells_in_each(64, 18, 360_000, 60.0), Some(3));
        assert_eq!(cells_in_each(64, 7, 360_000, 0.5), None, "a fast link");
        assert_eq!(cells_in_each(20, 7, 360_000, 25.0), None, "long legs");
        assert_eq!(cells_in_each(110, 90, 56 << 20, 65.0), None, "long ranges");
        assert_eq!(cells_in_each(4, 2, 64_000, 2.0), None, "few sources");
        assert_eq!(cells_in_each(64, 1, 360_000, 31.0), None, "one cell");
    }
}
