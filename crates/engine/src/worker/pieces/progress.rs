//! How far a download has come, and when the next split should be asked for.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use skysort_core::tuning::READ_LEAD;
use tokio::sync::Notify;
use tokio::time::Instant;

/// Counts the bytes that have arrived.
pub(super) struct Progress {
    started: Instant,
    bytes: AtomicU64,
    moved: Notify,
}

impl Progress {
    pub fn new() -> Self {
        Self {
            started: Instant::now(),
            bytes: AtomicU64::new(0),
            moved: Notify::new(),
        }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    pub fn add(&self, bytes: u64) {
        self.bytes.fetch_add(bytes, Relaxed);
        self.moved.notify_one();
    }

    /// Returns when, at the rate so far, `bytes` in all will have arrived by the time that a new
    /// request is answered.
    pub async fn nearly(&self, bytes: u64) {
        loop {
            let arrived = self.bytes.load(Relaxed);
            let left = bytes.saturating_sub(arrived);
            let elapsed = self.started.elapsed().as_secs_f64();
            if left == 0 || left as f64 * elapsed < arrived as f64 * READ_LEAD.as_secs_f64() {
                return;
            }
            self.moved.notified().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_end_is_near_when_it_is_a_first_byte_away() {
        let progress = Progress::new();
        assert!(progress.nearly(0).now_or_never().is_some());
        assert!(progress.nearly(1).now_or_never().is_none());
        tokio::time::advance(Duration::from_secs(1)).await;
        progress.add(1000);
        assert!(progress.nearly(1140).now_or_never().is_some());
        assert!(progress.nearly(1160).now_or_never().is_none());
    }
}
