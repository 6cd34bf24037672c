//! Patience with downloads that stall again and again.
//!
//! Each stall may end well within the patience, while a merge of hundreds of streams meets one after another and
//! stores nothing for many times as long. So a client that is to store what it reads adds its stalls up.

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;

use super::lock;

/// Each second without a stall makes up for so many with one.
const REPAYMENT: u32 = 4;

/// The time that a client has lost to stalled downloads since it last stored an object.
#[derive(Debug, Default)]
pub(crate) struct Arrears {
    /// That time, as of a moment. Nothing if the client keeps no count.
    lost: Mutex<Option<(Duration, Instant)>>,
}

impl Arrears {
    pub fn start_counting(&self) {
        *lock(&self.lost) = Some((Duration::ZERO, Instant::now()));
    }

    /// Takes in that an object has been stored.
    pub fn clear(&self) {
        if let Some(lost) = &mut *lock(&self.lost) {
            *lost = (Duration::ZERO, Instant::now());
        }
    }

    /// Takes in that nothing has been read for the last `time`, and returns all the time that is lost.
    pub fn add(&self, time: Duration) -> Duration {
        let Some((lost, at)) = &mut *lock(&self.lost) else {
            return Duration::ZERO;
        };
        let now = Instant::now();
        let passed = now - std::mem::replace(at, now);
        // Streams that stall together lose the time once.
        let time = time.min(passed);
        *lost = lost.saturating_sub((passed - time) * REPAYMENT) + time;
        *lost
    }
}
