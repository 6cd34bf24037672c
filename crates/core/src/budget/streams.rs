//! When a merge reads ahead of its need.
//!
//! A store closes a stream that sits unread, and opening it again costs a read. Streams sit unread
//! while a merge waits for its other sources to open, and while equal keys come from one source
//! after another.

use std::time::Duration;

/// A stream that has read less than a [sip](super::MergeMemory::sip_bytes) for this long reads one
/// into spare memory. S3 is reported to close idle connections after 5 s at the soonest, and
/// this leaves room for a store that does so after 3 s.
pub const SIP_PERIOD: Duration = Duration::from_secs(2);

/// How long before a stream ends the next object of its source is opened. That is several times the
/// 95th percentile of S3's wait for a first byte, and far less than it takes to be closed as idle.
pub const OPEN_AHEAD: Duration = Duration::from_millis(500);

/// The most objects that one merge holds open ahead of its streams. Each takes a descriptor and its
/// buffers.
pub const OPENED_AHEAD: u32 = 16;

/// Whether to open the next object of a source that has given `read_bytes` in its `age`, and has
/// `remaining_bytes` in the present one. A stream's first bytes come in a burst, so no rate is
/// taken over less than a second.
pub fn should_open_next(remaining_bytes: u64, read_bytes: u64, age: Duration) -> bool {
    let bytes_per_s = read_bytes as f64 / age.as_secs_f64().max(1.0);
    remaining_bytes as f64 <= bytes_per_s * OPEN_AHEAD.as_secs_f64()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fast_source_is_opened_further_ahead_than_a_slow_one() {
        let age = Duration::from_secs(10);
        assert!(should_open_next(1_000_000, 750_000_000, age));
        assert!(!should_open_next(1_000_000, 7_500_000, age));
        assert!(!should_open_next(
            1_000_000,
            200_000,
            Duration::from_millis(1)
        ));
    }
}
