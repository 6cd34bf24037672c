//! Congestion control: how many reads a second the store has for this job.
//!
//! A store that is over its rate does not queue requests but refuses them, so refusals are the
//! signal, as losses are for TCP. Workers report them late and in batches. The rate therefore
//! changes once a *round*, and a round counts only requests that were made since the last cut.
//!
//! Stores also refuse requests at random, and slowing down does nothing for those. Such
//! *background* refusals are known by two signs: they hit writes too, which have a limit of their
//! own, and they stay when the load falls.
//!
//! `journal/control-laws.md` has the measurements behind the constants.

use std::time::Duration;

use tracing::debug;

/// The least rate, in reads a second.
const LEAST_RATE: f64 = 10.0;
/// Fewer reads than this say too little about the share that is refused.
const LEAST_SAMPLE: f64 = 48.0;
/// The least length of a round. Workers that met no refusal report first, so a short one flatters.
const ROUND: Duration = Duration::from_millis(1500);
/// The share of reads that may be refused. Some must be, if the store is never to be idle.
const TOLERATED: f64 = 0.1;
/// The first rise after a cut, as a share of the rate. Each later one doubles, as in CUBIC: the
/// rate stays near the limit that it met, and yet finds a much higher one in a few rounds.
const FIRST_RISE: f64 = 0.04;
const MOST_RISE: f64 = 0.5;
/// One round leaves at least this share of the rate.
const DEEPEST_CUT: f64 = 0.25;
/// Refusals that stay when the load has fallen to this share are not caused by the load.
const LIGHT_LOAD: f64 = 0.4;
/// How many of the latest writes their refused share is taken from.
const RECENT_WRITES: f64 = 200.0;

/// Requests of one kind.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Outcomes {
    pub served: f64,
    pub refused: f64,
}

/// The requests of one worker between two of its reports.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sample {
    /// The time of the earlier report, or of the invocation.
    pub since: Duration,
    pub reads: Outcomes,
    pub writes: Outcomes,
}

/// A rate that rises while the store keeps up, and falls with its refusals.
#[derive(Debug)]
pub(super) struct Congestion {
    rate: f64,
    rise: f64,
    round: Round,
    writes: Outcomes,
    /// The share of reads that were refused even at a light load.
    stubborn: f64,
    /// The first of the congested rounds that have now come one after another.
    onset: Option<Round>,
    last_cut: Option<Duration>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Round {
    started: Duration,
    reads: Outcomes,
    /// The reads a second that were being let in at its end.
    load: f64,
}

impl Outcomes {
    fn total(self) -> f64 {
        self.served + self.refused
    }

    fn refused_share(self) -> f64 {
        self.refused / self.total().max(1.0)
    }

    /// Adds `more`, after scaling down what there was by `keep`.
    fn add(&mut self, keep: f64, more: Self) {
        self.served = self.served * keep + more.served;
        self.refused = self.refused * keep + more.refused;
    }
}

impl Congestion {
    /// Starts at the `rate` that the store is believed to have.
    pub fn new(rate: f64) -> Self {
        Self {
            rate,
            rise: 4.0 * FIRST_RISE,
            round: Round::default(),
            writes: Outcomes::default(),
            stubborn: 0.0,
            onset: None,
            last_cut: None,
        }
    }

    /// How many reads a second may be started.
    pub fn rate(&self) -> f64 {
        self.rate
    }

    /// When the store last refused too many.
    pub fn last_cut(&self) -> Option<Duration> {
        self.last_cut
    }

    /// The share of requests that are refused whatever the load.
    pub fn background(&self) -> f64 {
        self.stubborn.max(self.writes.refused_share())
    }

    /// Takes in what a worker has reported. Returns whether that ends a round, which the caller must
    /// then [judge](Self::end_round).
    pub fn on_sample(&mut self, now: Duration, sample: Sample) -> bool {
        let keep = (RECENT_WRITES / self.writes.total().max(1.0)).min(1.0);
        self.writes.add(keep, sample.writes);
        if self.last_cut.is_none_or(|cut| sample.since >= cut) {
            self.round.reads.add(1.0, sample.reads);
        }
        self.round.reads.total() >= LEAST_SAMPLE && now >= self.round.started + ROUND
    }

    /// Sets the rate for the next round. If work was held back for most of this one, `delivered` is
    /// how many reads a second were let in all the same.
    pub fn end_round(&mut self, now: Duration, delivered: Option<f64>) {
        let round = Round {
            load: delivered.unwrap_or(self.rate),
            ..self.round
        };
        let refused = round.reads.refused_share();
        let is_unmoved = self.onset.is_some_and(|onset| {
            round.load <= LIGHT_LOAD * onset.load && refused > 0.9 * onset.reads.refused_share()
        });
        if is_unmoved || refused < self.stubborn {
            self.stubborn = refused;
        }
        let background = self.background();
        let excess = (refused - background) / (1.0 - background).max(0.01);
        // Both shares are noisy, and more so the larger they are.
        if excess > TOLERATED + background / 2.0 {
            let cut = self.rate.min(round.load) * (1.0 - excess / 3.0);
            self.rate = cut.max(DEEPEST_CUT * self.rate).max(LEAST_RATE);
            self.rise = FIRST_RISE;
            self.onset.get_or_insert(round);
            self.last_cut = Some(now);
        } else {
            self.onset = None;
            if let Some(delivered) = delivered {
                self.rate = (self.rate * (1.0 + self.rise)).min(self.rate.max(2.0 * delivered));
                self.rise = (2.0 * self.rise).min(MOST_RISE);
            }
        }
        debug!(
            rate = self.rate as u64,
            load = round.load as u64,
            refused = %format_args!("{refused:.2}"),
            background = %format_args!("{background:.2}"),
            "a round of congestion control ended"
        );
        self.round = Round {
            started: now,
            ..Round::default()
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A store with a rate, and a job that always wants more of it.
    struct Path {
        congestion: Congestion,
        now: Duration,
    }

    impl Path {
        fn new() -> Self {
            Self {
                congestion: Congestion::new(5000.0),
                now: Duration::ZERO,
            }
        }

        /// Runs for `rounds`, with these shares of reads and writes refused at random.
        fn run(&mut self, rounds: u32, capacity: f64, reads_lost: f64, writes_lost: f64) -> f64 {
            for _ in 0..rounds {
                let rate = self.congestion.rate();
                let delivered = rate.min(capacity);
                let served = delivered / rate * (1.0 - reads_lost);
                let outcomes = |served: f64| Outcomes {
                    served: 1000.0 * served,
                    refused: 1000.0 * (1.0 - served),
                };
                let sample = Sample {
                    since: self.now,
                    reads: outcomes(served),
                    writes: outcomes(1.0 - writes_lost),
                };
                self.now += ROUND;
                assert!(self.congestion.on_sample(self.now, sample));
                self.congestion.end_round(self.now, Some(delivered));
            }
            self.congestion.rate()
        }
    }

    #[test]
    fn it_finds_a_low_limit_and_stays_near_it() {
        let mut path = Path::new();
        path.run(3, 150.0, 0.0, 0.0);
        for _ in 0..50 {
            let rate = path.run(1, 150.0, 0.0, 0.0);
            assert!((125.0..225.0).contains(&rate), "{rate}");
        }
    }

    #[test]
    fn it_recovers_within_ten_rounds_when_a_rival_leaves() {
        let mut path = Path::new();
        path.run(20, 1000.0, 0.0, 0.0);
        assert!(path.run(10, 5000.0, 0.0, 0.0) > 4500.0);
    }

    #[test]
    fn refusals_that_hit_writes_too_do_not_slow_it() {
        assert!(Path::new().run(30, 5000.0, 0.5, 0.5) > 4000.0);
    }

    #[test]
    fn refusals_that_a_lighter_load_does_not_cure_are_ignored() {
        assert!(Path::new().run(30, 5000.0, 0.5, 0.0) > 4000.0);
    }

    #[test]
    fn it_does_not_rise_while_it_holds_nothing_back() {
        let mut congestion = Congestion::new(5000.0);
        congestion.end_round(ROUND, None);
        assert_eq!(congestion.rate(), 5000.0);
    }
}
