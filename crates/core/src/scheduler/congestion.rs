//! Congestion control: how many reads a second the store has for this job.
//!
//! A store that is over its rate does not queue requests but refuses them, so refusals are the
//! signal, as losses are for TCP. And as in TCP Westwood, the rate then falls not by half but to
//! just under what was delivered. It is set once a *round*, from what workers have reported.
//!
//! Stores also refuse requests at random, and slowing down does nothing for those. Such
//! *background* refusals are known by either of two signs: they hit writes too, which have a limit of
//! their own, or they go on at a rate far below what the store has just delivered.

use std::time::Duration;

use tracing::debug;

use super::Tuning;
use super::refusals::{Outcomes, Writes};

/// What the job is asking of the store.
#[derive(Clone, Copy, Debug)]
pub(super) struct Load {
    /// The reads a second of the attempts that are under way.
    pub steady: f64,
    /// The part of those that nobody has reported yet, and that may be being refused.
    pub expected: f64,
    /// Since when work has been held back, if it is now.
    pub backlog_since: Option<Duration>,
}

/// A rate that rises while the store keeps up, and falls with its refusals.
#[derive(Debug)]
pub(super) struct Congestion {
    tuning: Tuning,
    rate: f64,
    /// What the store was believed to have at the start.
    assumed_rate: f64,
    rise: f64,
    /// A slow average of what was delivered while work was held back, and of how many rounds.
    average: Option<(f64, f64)>,
    round: Round,
    previous: Round,
    /// The reads a second that the latest rounds delivered.
    deliveries: Vec<f64>,
    writes: Writes,
    /// The rounds since the last that needed no cut.
    decline: Option<Decline>,
    /// The share of reads that were refused all through a decline.
    incurable: f64,
    last_cut: Option<Duration>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Round {
    started: Duration,
    reads: Outcomes,
    /// The opening reads that were acknowledged.
    opened: f64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Decline {
    first_rate: f64,
    rounds: usize,
    /// The sum of their shares of refused reads.
    refused: f64,
    /// The most that one delivered, but for the first few, which show the time before them.
    delivered: f64,
}

impl Congestion {
    /// Starts at the `rate` that the store is believed to have.
    pub fn new(rate: f64, tuning: Tuning) -> Self {
        Self {
            tuning,
            rate,
            assumed_rate: rate,
            rise: 4.0 * tuning.first_rise,
            average: None,
            round: Round::default(),
            previous: Round::default(),
            deliveries: vec![0.0; tuning.remembered_rounds],
            writes: Writes::default(),
            decline: None,
            incurable: 0.0,
            last_cut: None,
        }
    }

    /// Takes in that the run, and so its first round, begins `now`.
    pub fn begin(&mut self, now: Duration) {
        self.round.started = now;
    }

    /// How many reads a second may be started.
    pub fn rate(&self) -> f64 {
        self.rate
    }

    /// The rate to plan with. Spans that are too short cost only a few more openings, but one that
    /// is too long holds up its pass, so a dip is taken to be passing.
    pub fn expected_rate(&self) -> f64 {
        let recent = self.deliveries.iter().sum::<f64>() / self.tuning.remembered_rounds as f64;
        let expected = |(average, _): (f64, f64)| average.max(recent.min(self.rate));
        // Deliveries are estimates, and in a storm of refusals they can be nothing, or less.
        (self.average.map_or(self.rate, expected)).max(self.tuning.least_rate.min(self.rate))
    }

    /// When the rate was last set.
    pub fn round_started(&self) -> Duration {
        self.round.started
    }

    /// When the store last refused too many.
    pub fn last_cut(&self) -> Option<Duration> {
        self.last_cut
    }

    /// The share of requests that are refused whatever the load.
    pub fn background(&self) -> f64 {
        self.writes.refused_share().max(self.incurable)
    }

    /// The largest share of writes that has been refused in the last few minutes.
    pub fn worst_for_writes(&self) -> f64 {
        self.writes.worst_share()
    }

    /// Takes in that so many opening `reads` have been served.
    pub fn on_opened(&mut self, reads: f64) {
        self.round.opened += reads;
    }

    /// Takes in the requests that a worker has made since its last report.
    pub fn on_requests(&mut self, now: Duration, reads: Outcomes, writes: Outcomes, load: Load) {
        self.writes.add(now, writes, &self.tuning);
        self.round.reads.add_keeping(f64::INFINITY, reads);
        if self.round.reads.total() >= self.tuning.least_sample
            && now >= self.round.started + self.tuning.round
        {
            self.end_round(now, load);
        }
    }

    fn end_round(&mut self, now: Duration, load: Load) {
        let refused = self.round.reads.refused_share();
        let delivered = self.delivery_rate(now) + load.steady - refused * load.expected;
        self.deliveries.rotate_left(1);
        self.deliveries[0] = delivered;
        let has_kept_up = delivered >= self.tuning.kept_up * self.rate;
        if refused < self.incurable / 2.0 {
            self.incurable = 0.0;
        }
        let excess = self.round.reads.refused_beyond(self.background());
        // What was delivered shows the store's rate only if there was more to ask of it.
        let was_saturated = load
            .backlog_since
            .is_some_and(|since| since <= self.previous.started);
        // Both shares are noisy, and more so the larger they are.
        if excess > self.tuning.tolerated + self.background() / 2.0 {
            if !self.undo_vain_cuts(refused, delivered) {
                // A long first round has a fleet that started together, and then asked for little.
                let was_start = self.previous.reads.total() == 0.0
                    && now > self.round.started + 2 * self.tuning.round;
                let is_overloaded = excess > self.tuning.overloaded && !was_start;
                self.cut(excess, was_saturated || is_overloaded);
                self.last_cut = Some(now);
            }
        } else {
            self.decline = None;
            // Deliveries trail a rising rate, so they are waited for only beyond what was assumed.
            let is_recovering = excess < self.tuning.clean && self.rate < self.assumed_rate;
            if (has_kept_up || is_recovering) && load.backlog_since.is_some() {
                self.raise(excess, load.steady);
            }
        }
        if was_saturated {
            let (average, rounds) = self.average.get_or_insert_default();
            *rounds = (*rounds + 1.0).min(self.tuning.averaged_rounds);
            *average += (delivered - *average) / *rounds;
        }
        debug!(
            rate = self.rate as u64,
            delivered = delivered as u64,
            refused = %format_args!("{refused:.2}"),
            background = %format_args!("{:.2}", self.background()),
            "a round of congestion control ended"
        );
        self.previous = self.round;
        self.round = Round {
            started: now,
            ..Round::default()
        };
    }

    /// Takes in a round that calls for a cut. If the cuts before it have cured nothing, it takes them
    /// back and returns true. A store that is over its limit goes on delivering that much.
    fn undo_vain_cuts(&mut self, refused: f64, delivered: f64) -> bool {
        if refused > self.tuning.overloaded {
            self.decline = None;
            return false;
        }
        let decline = self.decline.get_or_insert(Decline {
            first_rate: self.rate,
            ..Decline::default()
        });
        decline.rounds += 1;
        decline.refused += refused;
        if decline.rounds > self.tuning.remembered_rounds {
            decline.delivered = decline.delivered.max(delivered);
        }
        let load = self.deliveries.iter().copied().fold(self.rate, f64::max);
        let is_vain = load < self.tuning.light_load * decline.delivered;
        if is_vain {
            self.incurable = decline.refused / decline.rounds as f64;
            self.rate = decline.first_rate;
            self.decline = None;
            debug!(
                share = self.incurable,
                "reads are refused whatever the load"
            );
        }
        is_vain
    }

    /// Lowers the rate, after the load has caused an `excess` share of reads to be refused.
    fn cut(&mut self, excess: f64, was_saturated: bool) {
        let best = self.deliveries.iter().copied().fold(0.0, f64::max);
        let ceiling = if was_saturated {
            best.min(self.rate)
        } else {
            self.rate
        };
        // Deliveries are heard of late, so few refusals never mean a much lower rate.
        let least = self.rate * (1.0 - excess) / 2.0;
        let rate = ceiling * (1.0 - self.tuning.deepest_cut * excess);
        // Attempts under way cannot be slowed. Cutting far below what they take would only leave
        // the store idle once they end.
        let taken = (self.tuning.kept_up * self.deliveries[0]).min(self.rate);
        self.rate = rate.max(least).max(taken).max(self.tuning.least_rate);
        self.rise = self.tuning.first_rise;
    }

    /// Raises the rate. `steady` reads cannot be called back, so their part rises more slowly.
    fn raise(&mut self, excess: f64, steady: f64) {
        let raised = self.rate + self.rise * (self.rate - steady).max(self.rate / 3.0);
        if self.rate < self.assumed_rate && raised >= self.assumed_rate {
            // A rival has left, and the next limit is likely to be here.
            self.rate = self.assumed_rate;
            self.rise = self.tuning.first_rise;
            return;
        }
        self.rate = raised;
        let factor = if excess < self.tuning.clean { 2.0 } else { 0.5 };
        self.rise = (self.rise * factor)
            .max(self.tuning.first_rise)
            .min(self.tuning.most_rise);
    }

    /// Opening reads a second. Acknowledgements come in clumps, so this takes two rounds.
    fn delivery_rate(&self, now: Duration) -> f64 {
        (self.round.opened + self.previous.opened) / (now - self.previous.started).as_secs_f64()
    }
}

#[cfg(test)]
mod tests {
    use super::super::testing::TUNING;
    use super::*;

    /// A store with a rate, and a job that always wants more of it.
    struct Path {
        congestion: Congestion,
        now: Duration,
    }

    impl Path {
        fn new() -> Self {
            Self {
                congestion: Congestion::new(5000.0, TUNING),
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
                let load = Load {
                    steady: 0.0,
                    expected: 0.0,
                    backlog_since: Some(Duration::ZERO),
                };
                self.now += TUNING.round;
                self.congestion
                    .on_opened(delivered * TUNING.round.as_secs_f64());
                self.congestion.on_requests(
                    self.now,
                    outcomes(served),
                    outcomes(1.0 - writes_lost),
                    load,
                );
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
    fn a_store_that_delivers_nothing_is_still_expected_to_serve() {
        let mut path = Path::new();
        path.run(10, 0.0, 0.0, 0.0);
        assert_eq!(path.congestion.expected_rate(), TUNING.least_rate);
    }

    #[test]
    fn a_few_refusals_do_not_sink_it_before_any_opening_is_acknowledged() {
        let mut path = Path::new();
        let reads = Outcomes {
            served: 80.0,
            refused: 20.0,
        };
        let load = Load {
            steady: 0.0,
            expected: 0.0,
            backlog_since: Some(Duration::ZERO),
        };
        (path.congestion).on_requests(TUNING.round, reads, Outcomes::default(), load);
        assert_eq!(path.congestion.rate(), 2000.0);
    }

    #[test]
    fn the_refusals_of_a_fleet_that_starts_together_are_no_overload() {
        let mut congestion = Congestion::new(5000.0, TUNING);
        let reads = Outcomes {
            served: 200.0,
            refused: 800.0,
        };
        let load = Load {
            steady: 1000.0,
            expected: 0.0,
            backlog_since: None,
        };
        congestion.on_requests(6 * TUNING.round, reads, Outcomes::default(), load);
        assert!(congestion.rate() > 4500.0);
        congestion.on_requests(7 * TUNING.round, reads, Outcomes::default(), load);
        assert!(congestion.rate() <= 1000.0);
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
        let mut path = Path::new();
        assert!(path.run(30, 5000.0, 0.5, 0.0) > 4000.0);
        // Once they have stopped, a limit is found as before.
        path.run(1, 5000.0, 0.0, 0.0);
        assert!(path.run(20, 3000.0, 0.0, 0.0) < 3500.0);
    }

    #[test]
    fn reads_that_are_only_expected_do_not_count_as_delivered() {
        let mut congestion = Congestion::new(5000.0, TUNING);
        let reads = Outcomes {
            served: 200.0,
            refused: 800.0,
        };
        for round in 1..100 {
            // Workers that were started for 5,000 reads a second report that they get 1,000.
            let expected = if round < 5 { 5000.0 } else { 0.0 };
            let load = Load {
                steady: f64::max(expected, 1000.0),
                expected,
                backlog_since: Some(Duration::ZERO),
            };
            congestion.on_requests(TUNING.round * round, reads, Outcomes::default(), load);
        }
        assert_eq!((congestion.rate(), congestion.background()), (800.0, 0.0));
    }

    #[test]
    fn it_does_not_rise_while_it_holds_nothing_back() {
        let mut congestion = Congestion::new(5000.0, TUNING);
        congestion.end_round(
            TUNING.round,
            Load {
                steady: 5000.0,
                expected: 0.0,
                backlog_since: None,
            },
        );
        assert_eq!(congestion.rate(), 5000.0);
    }

    #[test]
    fn spans_are_planned_as_if_a_dip_will_pass() {
        let mut path = Path::new();
        path.run(40, 5000.0, 0.0, 0.0);
        assert!(path.run(6, 1000.0, 0.0, 0.0) < 1500.0);
        assert!(path.congestion.expected_rate() > 4000.0);
    }

    #[test]
    fn below_the_assumed_rate_it_rises_without_waiting_for_deliveries() {
        let mut path = Path::new();
        let low = path.run(10, 1000.0, 0.0, 0.0);
        let load = Load {
            steady: 0.0,
            expected: 0.0,
            backlog_since: Some(Duration::ZERO),
        };
        path.congestion.end_round(path.now + TUNING.round, load);
        assert!(path.congestion.rate() > low);
    }
}
