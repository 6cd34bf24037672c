//! Whether a merge reads each source in two requests, or *legs*.
//!
//! Each connection takes in a TLS record and a socket's worth, whether or not the merge needs it yet.
//! Where that is most of each source's range, a span downloads nearly everything before it can upload
//! anything. A first leg that ends at the middle cut lets half of it leave while the rest arrives
//! (`journal/crowded-links.md`).

/// Twice what one connection takes in unasked.
const MOST_SOURCE_BYTES: u64 = 56 << 10;
/// A span that takes less for each source gains less than its requests cost.
const LEAST_SOURCE_S: f32 = 0.25;
/// With fewer sources, the whole span is brief.
const LEAST_SOURCES: u32 = 16;

/// How many of its `cells` of `cell_bytes` the first legs cover, for a span that usually takes `seconds`.
pub(super) fn first_cells(fan_in: u32, cells: u32, cell_bytes: u64, seconds: f32) -> Option<u32> {
    let source_bytes = u64::from(cells) * cell_bytes / u64::from(fan_in.max(1));
    let is_crowded = fan_in >= LEAST_SOURCES && source_bytes <= MOST_SOURCE_BYTES;
    let is_slow = seconds >= LEAST_SOURCE_S * fan_in as f32;
    (is_crowded && is_slow && cells > 1).then_some(cells / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_many_short_ranges_on_a_slow_link_are_divided() {
        assert_eq!(first_cells(64, 7, 360_000, 31.0), Some(3));
        assert_eq!(first_cells(64, 7, 360_000, 0.5), None, "a fast link");
        assert_eq!(first_cells(20, 7, 360_000, 25.0), None, "long ranges");
        assert_eq!(first_cells(4, 2, 64_000, 2.0), None, "few sources");
        assert_eq!(first_cells(64, 1, 360_000, 31.0), None, "one cell");
    }
}
