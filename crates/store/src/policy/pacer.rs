//! Spacing a client's reads evenly, at a rate that it is told.

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use super::lock;

/// So many reads may start together after a pause.
const BURST: u32 = 4;

/// It holds nothing back until it is given a rate.
#[derive(Debug, Default)]
pub(crate) struct Pacer(Mutex<Option<Pace>>);

#[derive(Debug)]
struct Pace {
    interval: Duration,
    /// When the next read would start if there were no bursts.
    due: Instant,
}

impl Pacer {
    pub fn set_rate(&self, reads_per_s: f64) {
        let interval = Duration::try_from_secs_f64(reads_per_s.recip()).ok();
        let due = Instant::now();
        *lock(&self.0) = interval.map(|interval| Pace { interval, due });
    }

    /// Waits until the next read may start.
    pub async fn wait(&self) {
        let start = lock(&self.0).as_mut().and_then(Pace::reserve);
        if let Some(start) = start {
            sleep_until(start).await;
        }
    }
}

impl Pace {
    /// When the next read may start, unless it may now.
    fn reserve(&mut self) -> Option<Instant> {
        let now = Instant::now();
        let ahead = self.due.saturating_duration_since(now);
        self.due = now + ahead + self.interval;
        let wait = ahead.saturating_sub(self.interval * (BURST - 1));
        (!wait.is_zero()).then(|| now + wait)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn reads_start_at_the_rate_after_a_small_burst() {
        let pacer = Pacer::default();
        pacer.set_rate(10.0);
        for _ in 0..2 {
            let started = Instant::now();
            for expected_ms in [0, 0, 0, 0, 100, 200, 300] {
                pacer.wait().await;
                assert_eq!(started.elapsed().as_millis(), expected_ms);
            }
            tokio::time::sleep(Duration::from_secs(60)).await;
        }
    }
}
