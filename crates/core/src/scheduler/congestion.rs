//! The congestion window: how many reads may be waiting for the store.
//!
//! A store that is over its rate does not queue requests but refuses them, so refusals are the
//! signal, as losses are for TCP. Workers report them late and in batches. The window therefore
//! changes once a *round*, and a round counts only requests made since the last change.

use std::time::Duration;

use tracing::debug;

/// The first window, as a time at the rate that the store is believed to have.
const INITIAL: Duration = Duration::from_millis(500);
/// The least window, in reads. One attempt is let in whatever its size.
const MINIMUM: f64 = 32.0;
/// Fewer requests than this say too little about the share that is refused.
const LEAST_SAMPLE: f64 = 48.0;
/// The share of requests that may be refused. Some must be, if the store is never to be idle.
const TOLERATED: f64 = 0.15;
/// How the window grows in a round, before the first refusals and after them.
const SLOW_START_GAIN: f64 = 2.0;
const GAIN: f64 = 1.25;
/// Refusals that stay when the load has fallen to this share are not caused by the load.
const LIGHT_LOAD: f64 = 0.4;

/// The requests of one worker between two of its reports.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sample {
    /// The time of the earlier report, or of the invocation.
    pub since: Duration,
    pub served: u64,
    pub refused: u64,
}

/// A window that grows while the store keeps up, and shrinks in proportion to its refusals.
#[derive(Debug)]
pub(super) struct Congestion {
    window: f64,
    has_met_limit: bool,
    round: Round,
    /// The share of requests that the store refuses whatever the load.
    background: f64,
    /// The first of the congested rounds that have now come one after another.
    onset: Option<Round>,
    refused_share: f64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Round {
    started: Duration,
    served: f64,
    refused: f64,
    /// The most reads that were in flight.
    load: f64,
    /// Whether the window held anything back.
    was_full: bool,
}

impl Round {
    fn refused_share(&self) -> f64 {
        self.refused / (self.served + self.refused).max(1.0)
    }
}

impl Congestion {
    /// A window for a store that is believed to serve `reads_per_s`.
    pub fn new(reads_per_s: f64) -> Self {
        Self {
            window: (reads_per_s * INITIAL.as_secs_f64()).max(MINIMUM),
            has_met_limit: false,
            round: Round::default(),
            background: 0.0,
            onset: None,
            refused_share: 0.0,
        }
    }

    /// How many reads may be in flight.
    pub fn window(&self) -> f64 {
        self.window
    }

    /// Whether the store has ever refused more than is tolerated.
    pub fn has_met_limit(&self) -> bool {
        self.has_met_limit
    }

    /// The share of requests that were refused in the latest round, for any cause.
    pub fn refused_share(&self) -> f64 {
        self.refused_share
    }

    /// Takes in that `in_flight` reads are waiting, and whether more would be if they fitted.
    pub fn on_load(&mut self, in_flight: f64, is_full: bool) {
        self.round.load = self.round.load.max(in_flight);
        self.round.was_full |= is_full;
    }

    /// Takes in what a worker has reported.
    pub fn on_sample(&mut self, now: Duration, sample: Sample) {
        if sample.since < self.round.started {
            return;
        }
        self.round.served += sample.served as f64;
        self.round.refused += sample.refused as f64;
        let enough = (self.round.load.min(self.window) / 2.0).max(LEAST_SAMPLE);
        if self.round.served + self.round.refused >= enough {
            self.end_round(now);
        }
    }

    fn end_round(&mut self, now: Duration) {
        let round = self.round;
        self.refused_share = round.refused_share();
        let is_unmoved = self.onset.is_some_and(|onset| {
            round.load <= LIGHT_LOAD * onset.load
                && self.refused_share > 0.8 * onset.refused_share()
        });
        if is_unmoved || self.refused_share < self.background {
            self.background = self.refused_share;
        }
        let excess = (self.refused_share - self.background) / (1.0 - self.background).max(0.01);
        if excess > TOLERATED {
            self.has_met_limit = true;
            self.onset.get_or_insert(round);
            self.window = (self.window.min(round.load) * (1.0 - excess / 2.0)).max(MINIMUM);
        } else {
            self.onset = None;
            if round.was_full {
                self.window *= if self.has_met_limit {
                    GAIN
                } else {
                    SLOW_START_GAIN
                };
            }
        }
        debug!(
            at = now.as_secs_f32(),
            window = self.window as u64,
            load = round.load as u64,
            refused = self.refused_share as f32,
            background = self.background as f32,
            "a round of the congestion window ended"
        );
        self.round = Round {
            started: now,
            ..Round::default()
        };
    }
}
