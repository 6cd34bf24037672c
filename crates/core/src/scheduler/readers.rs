//! How many workers may read an input of many files at once.
//!
//! Each file takes a read, and the input's bucket has a rate of its own. Workers beyond those that
//! it can serve add nothing, and are billed while they wait. Their *window* starts from the rate that
//! the bucket is believed to have, and is set once a *round*, from their records:
//!
//! - If few reads were refused, it rises.
//! - If many were, it falls, and more so the slower the workers were than when none was.
//!
//! A worker reads in bursts, so its speed shows only over a cell or two. A round is therefore long,
//! unless it has next to no refusals.

use std::time::Duration;

use tracing::debug;

use super::Tuning;
use super::refusals::Outcomes;

/// A round with refusals lasts as long as this many without.
const LONG_ROUNDS: u32 = 5;
/// The window's rise in each round until it first falls. A bucket may have many partitions.
const FIRST_RISES: f64 = 1.5;
/// Refusals are taken to be random once so many rounds have had the same share, within this much.
const LEVEL_ROUNDS: u32 = 3;
const LEVEL_TOLERANCE: f64 = 0.03;

#[derive(Debug)]
pub(super) struct Readers {
    tuning: Tuning,
    window: f64,
    first_window: f64,
    rise: f64,
    running: u32,
    /// The reads a second of a worker that the bucket does not hold up.
    full_speed: f64,
    round: Round,
    level: Option<Level>,
    /// The share of reads that are refused however few the workers are.
    incurable: f64,
    last_refusing: Option<Duration>,
}

#[derive(Debug, Default)]
struct Round {
    started: Duration,
    reads: Outcomes,
    /// The time in which workers made those, and in how many reports they said so.
    worked: Duration,
    reports: u32,
    has_held_back: bool,
}

/// So many workers, each of which got so many reads a second.
#[derive(Clone, Copy, Debug)]
struct Crowd {
    workers: f64,
    speed: f64,
}

/// The latest rounds that had one share of reads `refused`, and the `workers` of the first.
#[derive(Clone, Copy, Debug)]
struct Level {
    refused: f64,
    workers: f64,
    rounds: u32,
}

impl Readers {
    /// Starts `now`, from guesses at the reads a second of the bucket and of a worker.
    pub fn new(now: Duration, bucket_rate: f64, full_speed: f64, tuning: Tuning) -> Self {
        // Somewhat too many, so that the first round shows whether the guess holds.
        let window = tuning.most_crowding * bucket_rate / full_speed;
        Self {
            tuning,
            window,
            first_window: window,
            rise: FIRST_RISES,
            running: 0,
            full_speed,
            round: Round {
                started: now,
                ..Round::default()
            },
            level: None,
            incurable: 0.0,
            last_refusing: None,
        }
    }

    /// How many workers the bucket is thought to keep busy.
    pub fn window(&self) -> u32 {
        (self.window.ceil() as u32).max(1)
    }

    /// How many workers to divide the work among, once the bucket has shown a limit. A span that is
    /// too long holds up its pass, so a dip is taken to be passing.
    pub fn expected_window(&self) -> Option<f64> {
        (self.last_refusing).map(|_| self.window.max(self.first_window))
    }

    /// When many of their reads were last being refused.
    pub fn last_refusing(&self) -> Option<Duration> {
        self.last_refusing
    }

    /// Takes in how many workers are reading the input.
    pub fn set_running(&mut self, running: u32) {
        self.running = running;
    }

    /// Whether one more may start.
    pub fn admits(&mut self) -> bool {
        let admits = self.running < self.window();
        self.round.has_held_back |= !admits;
        admits
    }

    /// Takes in the `reads` that a worker made in the time that it `worked` after `since`. The store
    /// refuses the `background` share of all requests, whatever the load.
    pub fn on_reads(
        &mut self,
        now: Duration,
        (since, worked): (Duration, Duration),
        reads: Outcomes,
        background: f64,
    ) {
        let round = &mut self.round;
        // Earlier reads were made beside another number of workers.
        if since + worked / 2 < round.started || worked < self.tuning.least_interval {
            return;
        }
        round.reads.add_keeping(f64::INFINITY, reads);
        round.worked += worked;
        round.reports += 1;
        let is_telling = round.reports
            >= (self.running / 4).clamp(1, self.tuning.least_readers_heard)
            && round.reads.total() >= self.tuning.least_sample;
        if !is_telling {
            return;
        }
        let excess = round.reads.refused_share() - background.max(self.incurable);
        if excess > self.tuning.tolerated {
            self.last_refusing = Some(now);
        }
        let length = match excess < self.tuning.clean {
            true => self.tuning.round,
            false => self.tuning.round * LONG_ROUNDS,
        };
        if now >= round.started + length {
            self.end_round(now, excess);
        }
    }

    /// Sets the window, after the load has caused an `excess` share of reads to be refused.
    fn end_round(&mut self, now: Duration, excess: f64) {
        let round = std::mem::take(&mut self.round);
        self.round.started = now;
        let crowd = Crowd {
            workers: self.running.max(1).into(),
            speed: round.reads.served.max(1.0) / round.worked.as_secs_f64(),
        };
        let refused = round.reads.refused_share();
        if refused < self.incurable / 2.0 {
            self.incurable = 0.0;
        }
        if excess >= self.tuning.clean {
            self.rise = (self.rise / 4.0).max(self.tuning.first_rise);
        }
        if excess > self.tuning.tolerated {
            self.lower(crowd, refused);
        } else {
            self.level = None;
            let weight = (now - round.started).div_duration_f64(self.tuning.round * LONG_ROUNDS);
            self.full_speed += (crowd.speed - self.full_speed) * (weight / 2.0).min(0.5);
            if round.has_held_back {
                self.window = self.window.max(crowd.workers * (1.0 + self.rise));
                self.rise = (2.0 * self.rise).min(self.tuning.most_rise).max(self.rise);
            }
        }
        debug!(
            speed = %format_args!("{:.1} of {:.1}", crowd.speed, self.full_speed),
            refused = %format_args!("{refused:.2}"),
            running = self.running,
            window = self.window(),
            "a round of reading the input ended"
        );
    }

    /// Lowers the window, unless that has been in vain: reads that are refused at random are refused
    /// as often for fewer workers.
    fn lower(&mut self, crowd: Crowd, refused: f64) {
        self.rise = self.tuning.first_rise;
        (self.level).take_if(|it| (it.refused - refused).abs() > LEVEL_TOLERANCE);
        let level = self.level.get_or_insert(Level {
            refused,
            workers: crowd.workers,
            rounds: 0,
        });
        level.rounds += 1;
        let has_thinned = level.workers / crowd.workers >= self.tuning.telling_thinning;
        if has_thinned && level.rounds >= LEVEL_ROUNDS {
            (self.incurable, self.full_speed) = (refused, crowd.speed);
            self.window = level.workers;
            self.level = None;
            return;
        }
        // The full speed may be only a guess, so the share of refusals bounds what it shows.
        let slowing = (crowd.speed / self.full_speed).clamp(1.0 - refused, 1.5 - refused);
        // Workers that back off leave the bucket idle at times, so it falls only half of the way.
        let enough = crowd.workers * slowing.sqrt() * (1.0 + self.tuning.first_rise);
        self.window = enough.min(self.window.max(crowd.workers));
    }
}

#[cfg(test)]
mod tests {
    use super::super::testing::TUNING;
    use super::*;

    /// A job that runs as many workers as its window allows, up to 2,000.
    struct Job {
        readers: Readers,
        now: Duration,
    }

    impl Job {
        fn new() -> Self {
            Self {
                readers: Readers::new(Duration::ZERO, 5000.0, 40.0, TUNING),
                now: Duration::ZERO,
            }
        }

        /// The window after `rounds`, if a worker can make `worker_rate` tries a second, of which the
        /// share `lost` are refused at random.
        fn run(&mut self, rounds: u32, capacity: f64, worker_rate: f64, lost: f64) -> u32 {
            for _ in 0..rounds {
                let running = self.readers.window().min(2000);
                self.readers.set_running(running);
                self.readers.admits();
                let served = (worker_rate * (1.0 - lost)).min(capacity / f64::from(running));
                let seconds = TUNING.round.as_secs_f64();
                let reads = Outcomes {
                    served: served * seconds,
                    refused: (worker_rate - served) * seconds,
                };
                let time = (self.now, TUNING.round);
                self.now += TUNING.round;
                for _ in 0..running {
                    self.readers.on_reads(self.now, time, reads, 0.0);
                }
            }
            self.readers.window()
        }
    }

    #[test]
    fn the_window_settles_at_what_the_bucket_serves_whatever_was_assumed() {
        for (capacity, worker_rate) in [(5000, 40), (400, 40), (40_000, 40), (5000, 8), (5000, 200)]
        {
            let (mut job, enough) = (Job::new(), capacity / worker_rate);
            // Workers that are faster than the guess, and always refused, never show their speed.
            let most = if worker_rate > 40 {
                enough * 3
            } else {
                enough * 13 / 10
            };
            job.run(60, capacity.into(), worker_rate.into(), 0.0);
            for _ in 0..50 {
                let window = job.run(1, capacity.into(), worker_rate.into(), 0.0);
                assert!(
                    (enough..=most).contains(&window),
                    "{window} for {capacity} and {worker_rate}"
                );
            }
        }
    }

    #[test]
    fn it_follows_a_rival_that_comes_and_goes() {
        let mut job = Job::new();
        job.run(20, 5000.0, 40.0, 0.0);
        assert!(job.run(25, 1000.0, 40.0, 0.0) <= 30);
        assert!(job.run(15, 5000.0, 40.0, 0.0) >= 125);
    }

    #[test]
    fn refusals_that_fewer_workers_do_not_cure_do_not_close_it() {
        assert!(Job::new().run(40, 5000.0, 40.0, 0.5) >= 250);
    }
}
