//! Admission: whether the store can take another attempt's reads.
//!
//! A merger stores nothing until all its sources are open. If too many open at once, each gets some
//! of its reads and none gets all. Two limits prevent that, as in BBR:
//!
//! - *Pacing* spaces the attempts out, at the rate that [congestion control](super::congestion) has
//!   found.
//! - A *window* bounds the opening reads that have yet to be acknowledged by a worker's record. If
//!   the store slows down suddenly, admission stops at once, before any refusal has been reported.

use std::time::Duration;

use super::congestion::{Congestion, Sample};
use crate::platform::Platform;
use crate::step::Step;

/// How far ahead of the pace an attempt may start: about half the burst that a rested partition
/// serves. Work that holds up other work may start further ahead.
const BURST: Duration = Duration::from_millis(120);
const URGENT_BURST: Duration = Duration::from_millis(300);
/// Fewer opening reads than this are not worth a wait, or the read that would acknowledge them.
pub(super) const LEAST_PACED: u32 = 8;
/// With more than this share of requests refused at random, every worker is held up.
const HIGH_BACKGROUND: f64 = 0.1;
/// The window, in round trips at the pace. Acknowledgements are read a little late.
const WINDOW_ROUND_TRIPS: f64 = 2.5;
/// The share of the rate that is left for openings, however much running attempts read.
const LEAST_OPENING_SHARE: f64 = 0.1;
/// The weight of a new opening time in the moving averages, as in TCP's smoothed round trip.
const SMOOTHING: f64 = 1.0 / 8.0;
/// A shorter backlog can be served from a rested partition's burst, and says nothing of its rate.
const LEAST_BACKLOG: Duration = Duration::from_secs(1);
/// The store counts as the limit for this long after it last refused too much.
const RECENTLY: Duration = Duration::from_secs(10);

/// What an attempt asks of the store.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Demand {
    /// Reads before it gets going, which its first record acknowledges.
    pub opening: f64,
    /// Reads for as long as it runs.
    pub per_s: f64,
}

#[derive(Debug)]
pub(super) struct Admission {
    congestion: Congestion,
    /// The sum over the running attempts. Openings leave it when they are acknowledged.
    demand: Demand,
    /// When the reads that have been let in will have been served, at the pace.
    served_by: Duration,
    /// The latest time in which work was held back without a break.
    backlog: Option<Backlog>,
    /// How long workers take to open their sources, and how long they take without congestion.
    opening_time: Duration,
    base_opening_time: Duration,
    /// The time to invoke a worker, and for it to store a record.
    overhead: Duration,
}

#[derive(Clone, Copy, Debug)]
struct Backlog {
    since: Duration,
    until: Duration,
    /// The reads that were let in meanwhile.
    admitted: f64,
}

impl Backlog {
    fn new(now: Duration) -> Self {
        Self {
            since: now,
            until: now,
            admitted: 0.0,
        }
    }
}

impl Admission {
    pub fn new(platform: &Platform) -> Self {
        let buckets = f64::from(platform.scratch_buckets.max(1));
        let opening_time = Duration::from_secs_f64(8.0 * platform.latency_s);
        Self {
            congestion: Congestion::new(platform.reads_per_s * buckets),
            demand: Demand::default(),
            served_by: Duration::ZERO,
            backlog: None,
            opening_time,
            base_opening_time: opening_time,
            overhead: Duration::from_secs_f64(platform.invoke_s + platform.latency_s),
        }
    }

    /// Whether an attempt at `step` may start. If not, the store is taken to be holding work back.
    pub fn admits(&mut self, now: Duration, step: &Step, is_urgent: bool) -> bool {
        let burst = if is_urgent { URGENT_BURST } else { BURST };
        let can_open = step.opens < LEAST_PACED || self.can_open(now, burst);
        let admits = can_open
            && (is_urgent || step.cell_reads == 0.0 || self.demand.per_s < self.reads_per_s());
        if !admits {
            let backlog = self.backlog(now).unwrap_or(Backlog::new(now));
            self.backlog = Some(Backlog {
                until: now,
                ..backlog
            });
        }
        admits
    }

    /// Whether the store has reads to spare, for work that may turn out to be needless.
    pub fn is_idle(&self, now: Duration) -> bool {
        self.can_open(now, BURST / 2)
            && self.demand.per_s < self.reads_per_s() / 2.0
            && !self.is_refusing(now)
    }

    /// Whether the store is refusing many requests just now, for whatever cause.
    pub fn is_refusing(&self, now: Duration) -> bool {
        let cut = self.congestion.last_cut();
        cut.is_some_and(|cut| now <= cut + 4 * self.round_trip())
            || self.background() > HIGH_BACKGROUND
    }

    /// Whether work is being held back because of the store's refusals.
    pub fn is_limiting(&self, now: Duration) -> bool {
        let cut = self.congestion.last_cut();
        cut.is_some_and(|cut| now <= cut + RECENTLY) && self.backlog(now).is_some()
    }

    /// The share of requests that the store refuses whatever the load.
    pub fn background(&self) -> f64 {
        self.congestion.background()
    }

    /// The age at which an attempt's acknowledgement can usually be read.
    pub fn round_trip(&self) -> Duration {
        self.opening_time + self.overhead
    }

    /// The part of that which is not spent on openings.
    pub fn overhead(&self) -> Duration {
        self.overhead
    }

    /// How many reads a second the store is thought to have for this job.
    pub fn reads_per_s(&self) -> f64 {
        self.congestion.rate()
    }

    /// Takes in that an attempt starts, with `reads` at once and then its `demand`.
    pub fn on_start(&mut self, now: Duration, reads: f64, demand: Demand) {
        let rate = self.reads_per_s();
        let pace = (rate - self.demand.per_s).max(LEAST_OPENING_SHARE * rate);
        self.served_by = self.served_by.max(now) + Duration::from_secs_f64(reads / pace);
        self.demand.opening += demand.opening;
        self.demand.per_s += demand.per_s;
        if let Some(backlog) = &mut self.backlog {
            backlog.admitted += reads;
        }
    }

    /// Takes in that `reads` opening reads were served, in `opening_time`, and whether the
    /// store held any of them up.
    pub fn on_opened(&mut self, reads: f64, opening_time: Duration, was_held_up: bool) {
        self.demand.opening -= reads;
        smooth(&mut self.opening_time, opening_time);
        if !was_held_up {
            smooth(&mut self.base_opening_time, opening_time);
        }
    }

    /// Takes in that an attempt no longer makes its `demand`.
    pub fn on_end(&mut self, demand: Demand) {
        self.demand.opening -= demand.opening;
        self.demand.per_s -= demand.per_s;
    }

    pub fn on_sample(&mut self, now: Duration, sample: Sample) {
        if self.congestion.on_sample(now, sample) {
            self.congestion.end_round(now, self.delivered(now));
            self.backlog = self.backlog(now).map(|_| Backlog::new(now));
        }
    }

    fn can_open(&self, now: Duration, burst: Duration) -> bool {
        let rate = self.reads_per_s();
        let round_trip = (self.base_opening_time + self.overhead).as_secs_f64();
        self.served_by <= now + burst
            && self.demand.opening < WINDOW_ROUND_TRIPS * rate * round_trip
    }

    fn backlog(&self, now: Duration) -> Option<Backlog> {
        self.backlog
            .filter(|backlog| now <= backlog.until + self.overhead)
    }

    /// The reads a second that are being let in, if work has been held back for long enough to tell.
    /// When the window is full, that is what the store delivers.
    fn delivered(&self, now: Duration) -> Option<f64> {
        let backlog = self.backlog(now)?;
        let lasted = now - backlog.since;
        (lasted >= LEAST_BACKLOG)
            .then(|| backlog.admitted / lasted.as_secs_f64() + self.demand.per_s)
    }
}

fn smooth(average: &mut Duration, sample: Duration) {
    *average = average.mul_f64(1.0 - SMOOTHING) + sample.mul_f64(SMOOTHING);
}
