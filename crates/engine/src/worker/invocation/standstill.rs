//! For how long a worker may stand still before its watchdog has it killed.
//!
//! A worker that runs ends by itself before its slot is given away, and before its allowance is spent.
//! One that hangs must end by the same two deadlines, since its driver counts on them.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::watch;

use super::{Invocation, LEASE_TICK};

/// A worker that is ending by itself is left this long between two turns of its runtime.
const LEAST_STANDSTILL: Duration = Duration::from_secs(1);

impl Invocation {
    /// The same invocation, which keeps telling a watchdog for how long it may `standstill`.
    #[must_use]
    pub fn watched_by(self, standstill: watch::Sender<Duration>) -> Self {
        Self { standstill, ..self }
    }

    pub(super) fn wind_watchdog(&self) {
        // The next tick may be about to come.
        let silence = LEASE_TICK * (self.silent_ticks.load(Relaxed) + 1);
        let mut time = self.longest_silence(silence).saturating_sub(silence);
        if let Some(purse) = &self.purse {
            let read_bytes = self.report().read_bytes + self.stores.traffic().read_bytes;
            time = time.min(purse.time_left(self.stores.committed(), read_bytes));
        }
        self.standstill.send_replace(time.max(LEAST_STANDSTILL));
    }
}
