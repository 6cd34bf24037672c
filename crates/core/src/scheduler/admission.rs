//! Admission: whether the store can take another attempt's reads.
//!
//! A merger stores nothing until all its sources are open. If too many open at once, each gets some
//! of its reads and none gets all. So an attempt's opening reads count against a
//! [congestion window](super::congestion) until its record says that they were served. That record
//! is the acknowledgement which lets the next one in, so the store sets the pace.

use std::time::Duration;

use super::congestion::{Congestion, Sample};
use crate::platform::Platform;

/// How far beyond the window work may go that holds up other work.
const URGENT_OVERDRAFT: f64 = 1.5;
/// The weight of a new opening time in the moving average, as in TCP's smoothed round trip.
const SMOOTHING: f64 = 1.0 / 8.0;

/// What an attempt asks of the store.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Demand {
    /// Reads before it gets going.
    pub opening: f64,
    /// Reads for as long as it runs.
    pub per_s: f64,
}

#[derive(Debug)]
pub(super) struct Admission {
    congestion: Congestion,
    /// The sum over the running attempts. Openings leave it when they are acknowledged.
    demand: Demand,
    /// How long a worker takes to open its sources, by its own clock.
    opening_time: Duration,
    /// The time to invoke a worker, and to hear of its record.
    overhead: Duration,
    reads_per_s: f64,
    /// When the window last held something back, and since when it has done so.
    full: Option<(Duration, Duration)>,
}

impl Admission {
    pub fn new(platform: &Platform) -> Self {
        let reads_per_s = platform.reads_per_s * f64::from(platform.scratch_buckets.max(1));
        Self {
            congestion: Congestion::new(reads_per_s),
            demand: Demand::default(),
            opening_time: Duration::from_secs_f64(8.0 * platform.latency_s),
            overhead: Duration::from_secs_f64(platform.invoke_s + platform.latency_s),
            reads_per_s,
            full: None,
        }
    }

    /// Whether there is room for another attempt.
    pub fn admits(&mut self, now: Duration, is_urgent: bool) -> bool {
        let overdraft = if is_urgent { URGENT_OVERDRAFT } else { 1.0 };
        let admits = self.has_room(overdraft);
        if !admits {
            let since = self.full_since(now).unwrap_or(now);
            self.full = Some((since, now));
        }
        self.congestion.on_load(self.in_flight(), !admits);
        admits
    }

    /// Whether the window is less than `share` full.
    pub fn has_room(&self, share: f64) -> bool {
        self.in_flight() < share * self.congestion.window()
    }

    /// Whether the window is holding work back, because of the store's refusals.
    pub fn is_limiting(&self, now: Duration) -> bool {
        self.congestion.has_met_limit() && self.full_since(now).is_some()
    }

    /// The share of recent requests that the store refused.
    pub fn refused_share(&self) -> f64 {
        self.congestion.refused_share()
    }

    /// The age at which an attempt's acknowledgement can usually be read.
    pub fn round_trip(&self) -> Duration {
        self.opening_time + self.overhead
    }

    /// The part of that which is not the worker's.
    pub fn overhead(&self) -> Duration {
        self.overhead
    }

    /// How many reads a second the store is thought to have for this job.
    pub fn reads_per_s(&self) -> f64 {
        self.reads_per_s
    }

    pub fn on_start(&mut self, demand: Demand) {
        self.demand.opening += demand.opening;
        self.demand.per_s += demand.per_s;
        self.congestion.on_load(self.in_flight(), false);
    }

    /// Takes in that `reads` opening reads were served, in `opening_time`.
    pub fn on_opened(&mut self, now: Duration, reads: f64, opening_time: Duration) {
        self.demand.opening -= reads;
        self.opening_time =
            self.opening_time.mul_f64(1.0 - SMOOTHING) + opening_time.mul_f64(SMOOTHING);
        let rate = self.congestion.window() / self.round_trip().as_secs_f64();
        if self.full_since(now).is_some()
            && (self.congestion.has_met_limit() || rate > self.reads_per_s)
        {
            self.reads_per_s += (rate - self.reads_per_s) / 32.0;
        }
    }

    /// Takes in that an attempt no longer makes its `demand`.
    pub fn on_end(&mut self, demand: Demand) {
        self.demand.opening -= demand.opening;
        self.demand.per_s -= demand.per_s;
    }

    pub fn on_sample(&mut self, now: Duration, sample: Sample) {
        self.congestion.on_sample(now, sample);
    }

    /// The reads that the store will be asked for in the next round trip.
    fn in_flight(&self) -> f64 {
        self.demand.opening + self.demand.per_s * self.round_trip().as_secs_f64()
    }

    fn full_since(&self, now: Duration) -> Option<Duration> {
        let (since, until) = self.full?;
        (now <= until + self.round_trip()).then_some(since)
    }
}
