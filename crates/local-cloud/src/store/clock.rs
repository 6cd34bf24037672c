//! The time of day, which orders two histories that a restore from a backup has forked.

use std::time::{Duration, UNIX_EPOCH};

pub fn since_epoch() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}
