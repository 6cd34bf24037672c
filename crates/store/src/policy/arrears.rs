//! Patience with downloads that stall again and again.
//!
//! Each stall may end well within the patience, and soon passes for usual. But a merge of hundreds of streams meets
//! one after another, and stores nothing for many times as long. So a client that is to store what it reads adds them up.

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;

use super::{Policy, lock};
use crate::{Result, StoreError};

/// A wait is lost time if it lasts this long, and the client gets fewer bytes a second than any link carries.
const LEAST_STALL: Duration = Duration::from_secs(2);
const IDLE_BYTES_PER_S: f64 = 2000.0;
/// Each second without a stall makes up for so many with one.
const REPAYMENT: u32 = 4;
/// The client is in trouble once it has lost one part in so many of its patience.
const TROUBLE_PARTS: u32 = 8;
/// It then gives up well before the patience ends. In such a store the news takes long to reach its driver, which
/// goes on with other workers for the rest.
const GIVE_UP_PARTS: u32 = 2;

/// The time that a client has lost to stalled downloads since it last stored an object, if it keeps count.
#[derive(Debug, Default)]
pub(crate) struct Arrears(Mutex<Option<Lost>>);

#[derive(Debug)]
struct Lost {
    time: Duration,
    /// When that was so.
    at: Instant,
    /// The latest stall, once the time is long.
    trouble: Option<String>,
}

impl Arrears {
    pub fn start_counting(&self) {
        *lock(&self.0) = Some(Lost {
            time: Duration::ZERO,
            at: Instant::now(),
            trouble: None,
        });
    }

    /// Takes in that an object has been stored.
    pub fn clear(&self) {
        if let Some(lost) = &mut *lock(&self.0) {
            (lost.time, lost.trouble) = (Duration::ZERO, None);
        }
    }

    /// The latest stall, if much time is lost.
    pub fn trouble(&self) -> Option<String> {
        lock(&self.0).as_ref()?.trouble.clone()
    }
}

impl Policy {
    /// What [`end_wait`](Self::end_wait) needs to know of the start of a wait for a download's next bytes.
    pub fn begin_wait(&self) -> (Instant, u64) {
        (Instant::now(), self.received_bytes())
    }

    /// Takes in that the wait has ended. Fails if such waits have taken too much of the patience.
    pub fn end_wait(&self, began: (Instant, u64), url: impl Fn() -> String) -> Result<()> {
        let Some(lost) = &mut *lock(&self.arrears.0) else {
            return Ok(());
        };
        let (now, waited) = (Instant::now(), began.0.elapsed());
        let bytes_per_s = || (self.received_bytes() - began.1) as f64 / waited.as_secs_f64();
        if waited < LEAST_STALL || bytes_per_s() >= IDLE_BYTES_PER_S {
            if (now - lost.at).saturating_sub(waited) * REPAYMENT > lost.time {
                lost.trouble = None;
            }
            return Ok(());
        }
        // Streams that stall together lose the time once.
        let passed = now - std::mem::replace(&mut lost.at, now);
        let stall = waited.min(passed);
        let left = lost.time.saturating_sub((passed - stall) * REPAYMENT);
        lost.time = left + stall;
        let cause = || format!("{}: downloads keep stalling", url());
        lost.trouble = (lost.time >= self.patience / TROUBLE_PARTS).then(cause);
        // One stall alone has a limit of its own, and may have been a freeze of this process.
        if lost.time < self.patience / GIVE_UP_PARTS || left < self.patience / TROUBLE_PARTS {
            return Ok(());
        }
        let seconds = lost.time.as_secs();
        Err(StoreError::Unavailable(format!(
            "the store was unavailable for {seconds} s, at {}",
            cause()
        )))
    }

    fn received_bytes(&self) -> u64 {
        self.meter.arrived_bytes() + self.meter.traffic().read_bytes
    }
}
