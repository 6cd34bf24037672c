//! Keeping an invocation within its [`Allowance`].
//!
//! A request is refused before it is sent if it cannot be paid for. Time and downloaded bytes are
//! spent continuously, so those are watched.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use skysort_core::allowance::Allowance;
use skysort_core::cost::Requests;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// How often the time and the bytes are looked at.
pub(super) const WATCH_PERIOD: Duration = Duration::from_millis(100);

/// An allowance that is being spent.
pub(super) struct Purse {
    allowance: Allowance,
    started: Instant,
    /// Whether the work is over, so that what was kept back for closing may be spent.
    is_closing: AtomicBool,
    is_spent: AtomicBool,
    /// Stops the work.
    halted: CancellationToken,
}

impl Purse {
    pub fn new(allowance: Allowance, started: Instant, halted: CancellationToken) -> Self {
        Self {
            allowance,
            started,
            is_closing: AtomicBool::new(false),
            is_spent: AtomicBool::new(false),
            halted,
        }
    }

    /// Whether the invocation can afford so much in all. If not, its work is halted.
    pub fn affords(&self, requests: Requests, read_bytes: u64) -> bool {
        let kept_back = match self.is_closing.load(Relaxed) {
            true => 0.0,
            false => self.allowance.closing_dollars(),
        };
        let affords = self.left(requests, read_bytes) >= kept_back;
        if !affords {
            self.is_spent.store(true, Relaxed);
            self.halted.cancel();
        }
        affords
    }

    /// Whether not even what was kept back pays for more time.
    pub fn is_empty(&self, requests: Requests, read_bytes: u64) -> bool {
        self.left(requests, read_bytes) < 0.0
    }

    /// For how long what is left pays for a worker that stands still.
    pub fn time_left(&self, requests: Requests, read_bytes: u64) -> Duration {
        self.allowance.idle_time(self.left(requests, read_bytes))
    }

    /// Whether the invocation has wanted more than it could afford.
    pub fn is_spent(&self) -> bool {
        self.is_spent.load(Relaxed)
    }

    /// Frees what was kept back for closing.
    pub fn close(&self) {
        self.is_closing.store(true, Relaxed);
    }

    /// The dollars that will be left after the next look, and the reply that may follow it.
    fn left(&self, requests: Requests, read_bytes: u64) -> f64 {
        let time = self.started.elapsed() + 2 * WATCH_PERIOD;
        self.allowance.dollars - self.allowance.cost(time, requests, read_bytes)
    }
}
