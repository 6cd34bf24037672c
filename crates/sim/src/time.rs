//! Virtual time, and the links and processors that take it.

use std::cell::Cell;
use std::time::Duration;

use tokio::time::Instant;

/// Runs `main`, and the tasks that it spawns, on a clock that advances only when all of them wait.
pub fn run<T>(main: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .build();
    tokio::task::LocalSet::new().block_on(&runtime.expect("a runtime with no I/O starts"), main)
}

/// Waits for `seconds`, to the nearest millisecond.
pub async fn sleep(seconds: f64) {
    if seconds >= 0.0005 {
        tokio::time::sleep(millis(seconds)).await;
    }
}

/// Runs `work` for at most `seconds`.
pub async fn within<T>(seconds: f64, work: impl Future<Output = T>) -> Option<T> {
    tokio::time::timeout(millis(seconds), work).await.ok()
}

/// Timers round up to a millisecond, which would make every wait a little longer.
fn millis(seconds: f64) -> Duration {
    Duration::from_millis((seconds * 1e3).round() as u64)
}

/// Something that passes bytes at a fixed rate, first come first served: one direction of a link, or a processor.
pub struct Lane {
    bytes_per_s: f64,
    origin: Instant,
    clear_s: Cell<f64>,
}

impl Lane {
    pub fn new(bytes_per_s: f64) -> Self {
        Self {
            bytes_per_s,
            origin: Instant::now(),
            clear_s: Cell::new(0.0),
        }
    }

    /// Queues `bytes`, and returns the seconds until they have passed.
    pub fn book(&self, bytes: u64) -> f64 {
        let now_s = self.origin.elapsed().as_secs_f64();
        self.clear_s
            .set(self.clear_s.get().max(now_s) + bytes as f64 / self.bytes_per_s);
        self.clear_s.get() - now_s
    }

    /// Starts nothing more for `seconds` from now.
    pub fn delay(&self, seconds: f64) {
        self.clear_s.set(
            self.clear_s
                .get()
                .max(self.origin.elapsed().as_secs_f64() + seconds),
        );
    }

    /// Waits until `bytes` have passed.
    pub async fn pass(&self, bytes: u64) {
        sleep(self.book(bytes)).await;
    }
}
