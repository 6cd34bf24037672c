//! When a request that is slow may get a second try beside the first.
//!
//! A second try passes a first that has stalled. At a server with a queue it passes none, and only adds
//! to the load. So further tries are earned by *wins*: second tries that were answered first.

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::{Op, lock};

/// A read is hedged when it has taken this many times the usual, and no sooner than `EARLIEST`.
const FACTOR: u32 = 5;
pub(super) const EARLIEST: Duration = Duration::from_millis(200);
/// After a few to begin with, one try in this many may be a hedge that does not win, so that a slow store does not
/// get twice the load.
const TRIES_PER_HEDGE: u64 = 20;
const FIRST_HEDGES: u64 = 3;
/// No hedge is made for this long after a refusal. It is twice the longest pause of a request that
/// is being refused.
const QUIET_AFTER_REFUSAL: Duration = Duration::from_secs(2);
/// How long a win counts as a sign that requests stall.
const WIN_MEMORY: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(crate) struct Hedging(Mutex<Seen>);

#[derive(Debug, Default)]
struct Seen {
    /// A moving average of the time to a read's first byte.
    latency: Option<Duration>,
    tries: u64,
    /// How many hedges have not won.
    hedges: u64,
    last_win: Option<Instant>,
    /// The store limits reads and writes separately.
    last_refused_read: Option<Instant>,
    last_refused_write: Option<Instant>,
}

impl Hedging {
    pub(super) fn note_try(&self, op: Op, was_refused: bool) {
        let mut seen = lock(&self.0);
        seen.tries += 1;
        if was_refused {
            *seen.last_refused(op) = Some(Instant::now());
        }
    }

    /// Takes in the time to one read's first byte, and returns the usual time.
    pub fn note_latency(&self, sample: Duration) -> Duration {
        let latency = &mut lock(&self.0).latency;
        *latency.insert(latency.map_or(sample, |usual| (usual * 7 + sample) / 8))
    }

    pub fn knows_latency(&self) -> bool {
        lock(&self.0).latency.is_some()
    }

    /// How long a read waits for its first byte before it is hedged.
    pub fn delay(&self) -> Duration {
        let usual = lock(&self.0).latency.unwrap_or_default();
        (usual * FACTOR).max(EARLIEST)
    }

    /// Takes in that a later try has been answered before an earlier one.
    pub fn note_win(&self) {
        let mut seen = lock(&self.0);
        seen.hedges = seen.hedges.saturating_sub(1);
        seen.last_win = Some(Instant::now());
    }

    /// Whether one has been lately.
    pub fn has_won(&self) -> bool {
        (lock(&self.0).last_win).is_some_and(|at| at.elapsed() < WIN_MEMORY)
    }

    /// How many tries have ended.
    pub fn tries(&self) -> u64 {
        lock(&self.0).tries
    }

    /// Whether a request that has been silent since so many `tries` most likely waits in a queue: the
    /// store has answered others meanwhile, and no second try has won.
    pub fn suspects_queue(&self, tries: u64) -> bool {
        self.tries() > tries && !self.has_won()
    }

    /// Waits until a hedge of `op` may be made, and counts it.
    pub(super) async fn permission(&self, op: Op) {
        while !self.try_take(op) {
            sleep(EARLIEST).await;
        }
    }

    /// Counts a hedge of `op`, if one may be made now.
    pub(super) fn try_take(&self, op: Op) -> bool {
        let mut seen = lock(&self.0);
        let refused = *seen.last_refused(op);
        let may = refused.is_none_or(|at| at.elapsed() >= QUIET_AFTER_REFUSAL)
            && seen.hedges < FIRST_HEDGES + seen.tries / TRIES_PER_HEDGE;
        seen.hedges += u64::from(may);
        may
    }
}

impl Seen {
    fn last_refused(&mut self, op: Op) -> &mut Option<Instant> {
        match op {
            Op::Get | Op::List => &mut self.last_refused_read,
            _ => &mut self.last_refused_write,
        }
    }
}
