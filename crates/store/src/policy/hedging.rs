//! When a request that is slow may get a second try beside the first.
//!
//! A second try passes a first that has stalled. At a server with a queue it passes none, and only adds
//! to the load. So each is paid for beforehand from a budget, and a client goes by who was answered first. A *win* of
//! the later try gets back what was paid, and earns earlier tries. A long wait that the first try ends shows a queue, and stops them.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use skysort_core::report::Silence;
use tokio::time::Instant;

use super::{Op, lock};

/// A read is hedged when it has taken this many times the usual, and no sooner than `EARLIEST`.
const FACTOR: u32 = 5;
const EARLIEST: Duration = Duration::from_millis(200);
/// The usual latency is a mean over about this many reads.
const SAMPLES: u32 = 8;
/// After a few to begin with, one try in this many may be a read's hedge that does not win, and one a write's, so that a slow store does not
/// get twice the load.
const TRIES_PER_HEDGE: u64 = 20;
const FIRST_HEDGES: u64 = 3;
/// No hedge is made for this long after a refusal. It is twice the longest pause of a request that
/// is being refused.
const QUIET_AFTER_REFUSAL: Duration = Duration::from_secs(2);
/// How long a win counts as a sign that requests stall, and a queue as a sign that they do not.
const MEMORY: Duration = Duration::from_secs(30);
/// A queue is expected once over this share of the last `HEARD` clients have met one. One alone may have a slow link.
const QUEUED_SHARE: f64 = 0.05;
const HEARD: u32 = 32;
/// Likewise for stalls. In a calm job, one worker in a hundred meets a slow answer among its first few.
const STALLED_SHARE: f64 = 0.15;
/// A client has found stalls if a later try has won for one in this many of its tries.
const TRIES_PER_STALL: u64 = 50;
const SILENCES: [Silence; 2] = [Silence::Stalls, Silence::Queue];

#[derive(Debug, Default)]
pub(crate) struct Hedging {
    seen: Mutex<Seen>,
    signs: Arc<Mutex<Signs>>,
}

#[derive(Debug, Default)]
struct Seen {
    /// A moving mean of the logarithm of the seconds to a read's first byte, which a stall hardly moves.
    log_latency: f64,
    samples: u32,
    tries: u64,
    wins: u64,
    /// Of a write and of a read, which the store limits separately.
    last_refusals: [Option<Instant>; 2],
    /// Reads are many, so they would use up a shared budget.
    reads: Budget,
    writes: Budget,
    /// Nor may the steps of uploads use up that of a worker's record.
    steps: Budget,
}

#[derive(Debug, Default)]
struct Budget {
    /// How many hedges have not won.
    hedges: u64,
}

/// What the store's silences have turned out to be.
#[derive(Debug, Default)]
struct Signs {
    last_win: Option<Instant>,
    last_queue: Option<Instant>,
    /// How many other clients have been heard from.
    heard: u32,
    /// For each of [`SILENCES`], the share of the latest of them that have found it, and when one last had.
    findings: [(f64, Option<Instant>); 2],
}

impl Hedging {
    /// For other requests to the same store, which have a budget of their own.
    pub fn beside(&self) -> Self {
        Self {
            seen: Mutex::default(),
            signs: self.signs.clone(),
        }
    }

    pub(super) fn note_try(&self, op: Op, was_refused: bool) {
        let mut seen = lock(&self.seen);
        seen.tries += 1;
        if was_refused {
            seen.last_refusals[usize::from(is_read(op))] = Some(Instant::now());
        }
    }

    /// Takes in the time to one read's first byte, and returns the usual time.
    pub fn note_latency(&self, sample: Duration) -> Duration {
        let mut seen = lock(&self.seen);
        seen.samples = (seen.samples + 1).min(SAMPLES);
        let log = sample.as_secs_f64().max(1e-3).ln();
        seen.log_latency += (log - seen.log_latency) / f64::from(seen.samples);
        Duration::from_secs_f64(seen.log_latency.exp())
    }

    /// The usual time to a read's first byte, once one has been answered.
    pub fn latency(&self) -> Option<Duration> {
        let seen = lock(&self.seen);
        (seen.samples > 0).then(|| Duration::from_secs_f64(seen.log_latency.exp()))
    }

    /// The longest that a read's first byte takes while all is well.
    pub fn delay(&self) -> Duration {
        (self.latency().unwrap_or_default() * FACTOR).max(EARLIEST)
    }

    /// A `wait` before a second try, cut to so many usual `latencies` while requests stall.
    pub fn hastened(&self, wait: Duration, latencies: u32) -> Duration {
        match self.latency().filter(|_| self.expects_stalls()) {
            Some(usual) => wait.min((usual * latencies).max(EARLIEST / 4)),
            None => wait,
        }
    }

    /// Gives back the `hedges` that a request has paid for, since one of them has won.
    pub(super) fn repay(&self, op: Op, hedges: u32) {
        let mut seen = lock(&self.seen);
        let budget = seen.budget(op);
        budget.hedges = budget.hedges.saturating_sub(hedges.into());
    }

    /// Takes in that a later try has been answered before an earlier one, and not by luck.
    /// That shows a stall, unless the later one has only found that the earlier `took_effect`.
    pub fn note_win(&self, took_effect: bool) {
        lock(&self.seen).wins += u64::from(!took_effect);
        lock(&self.signs).last_win = Some(Instant::now());
    }

    /// Takes in that two tries were silent for long, and the earlier was then answered first. Where requests stall, both did.
    pub fn note_queue(&self) {
        if !self.expects_stalls() {
            lock(&self.signs).last_queue = Some(Instant::now());
        }
    }

    /// What this client's own second tries have lately shown.
    pub fn finding(&self) -> Option<Silence> {
        let seen = lock(&self.seen);
        let signs = lock(&self.signs);
        match is_recent(signs.last_win) {
            true => (seen.wins * TRIES_PER_STALL > seen.tries).then_some(Silence::Stalls),
            false => is_recent(signs.last_queue).then_some(Silence::Queue),
        }
    }

    /// Takes in another client's `finding`.
    pub fn hear(&self, finding: Option<Silence>) {
        let mut signs = lock(&self.signs);
        signs.heard = (signs.heard + 1).min(HEARD);
        let heard = f64::from(signs.heard);
        for (silence, (share, latest)) in SILENCES.into_iter().zip(&mut signs.findings) {
            let is_found = finding == Some(silence);
            *share += (f64::from(is_found) - *share) / heard;
            *latest = is_found.then(Instant::now).or(*latest);
        }
    }

    /// What many other clients have lately found. Where many requests stall, some clients take that for a queue.
    pub fn rumour(&self) -> Option<Silence> {
        let findings = lock(&self.signs).findings;
        let [stalls, queue] = findings.map(|(share, at)| share * f64::from(is_recent(at)));
        match stalls > STALLED_SHARE.max(queue) {
            true => Some(Silence::Stalls),
            false => (queue > QUEUED_SHARE).then_some(Silence::Queue),
        }
    }

    /// Whether a later try has won lately, here or for many other clients.
    pub fn expects_stalls(&self) -> bool {
        let has_won = is_recent(lock(&self.signs).last_win);
        has_won || self.rumour() == Some(Silence::Stalls)
    }

    /// Whether stalls are so common that even a costly second try is better made at once.
    pub fn expects_many_stalls(&self) -> bool {
        [self.finding(), self.rumour()].contains(&Some(Silence::Stalls))
    }

    /// Whether a silence is most likely a queue, even before a second try has shown it.
    pub fn expects_queue(&self) -> bool {
        [self.finding(), self.rumour()].contains(&Some(Silence::Queue)) && !self.expects_stalls()
    }

    /// How many tries have ended.
    pub fn tries(&self) -> u64 {
        lock(&self.seen).tries
    }

    /// Whether a request that has been silent since so many `tries` most likely waits in a queue: the
    /// store has answered others meanwhile, and no second try has won.
    pub fn suspects_queue(&self, tries: u64) -> bool {
        self.tries() > tries && !self.expects_stalls()
    }

    /// Counts a hedge of `op`, if one may be made now.
    pub(super) fn try_take(&self, op: Op) -> bool {
        let is_queued = self.expects_queue();
        let mut seen = lock(&self.seen);
        let most = FIRST_HEDGES + seen.tries / TRIES_PER_HEDGE;
        let last_refusal = seen.last_refusals[usize::from(is_read(op))];
        let budget = seen.budget(op);
        let may = last_refusal.is_none_or(|at| at.elapsed() >= QUIET_AFTER_REFUSAL)
            && !is_queued
            && budget.hedges < most;
        budget.hedges += u64::from(may);
        may
    }
}

fn is_read(op: Op) -> bool {
    matches!(op, Op::Get | Op::List)
}

fn is_recent(moment: Option<Instant>) -> bool {
    moment.is_some_and(|at| at.elapsed() < MEMORY)
}

impl Seen {
    fn budget(&mut self, op: Op) -> &mut Budget {
        match op {
            Op::Get | Op::List => &mut self.reads,
            Op::Post { .. } | Op::Copy { .. } => &mut self.steps,
            _ => &mut self.writes,
        }
    }
}
