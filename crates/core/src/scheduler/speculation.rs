//! Speculation: which attempts to replace, before they are known to have failed.
//!
//! As in Hadoop's LATE scheduler, a worker is judged against its peers and by its estimated finish,
//! and the number of copies is capped. One that waits for the store is never replaced, since its
//! copy would wait too and add to the load.

use std::time::Duration;

use super::attempt::Attempt;
use super::speeds::{Basis, Speeds, reading_bytes, work_bytes};
use crate::platform::Platform;
use crate::report::Phase;
use crate::step::Step;

/// How many times the usual time a worker may take, by what that time rests on. A link that both
/// directions share makes healthy peers differ by up to 1.5, and guesses have been 7 times too fast.
const TOLERANCE_OF_PEERS: f64 = 1.6;
const TOLERANCE_OF_OTHERS: f64 = 4.0;
const TOLERANCE_OF_GUESS: f64 = 24.0;
/// A delay that any worker can meet: a cold start, or a request that is hedged.
const JITTER: Duration = Duration::from_millis(500);
/// With more than this share of requests refused, a record may be late by several back-offs.
const THROTTLED_SHARE: f64 = 0.3;
const THROTTLED_GRACE: Duration = Duration::from_secs(6);
/// At most one worker in this many is replaced in a `BUDGET_PERIOD`, or `LEAST_BUDGET` of them.
const WORKERS_PER_COPY: f64 = 8.0;
const LEAST_BUDGET: f64 = 4.0;
const BUDGET_PERIOD: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub(super) struct Speculation {
    leniency: f64,
    /// A token bucket of replacements.
    budget: f64,
    most_budget: f64,
    refilled: Duration,
}

impl Speculation {
    pub fn new(platform: &Platform, workers: u32) -> Self {
        let budget = (f64::from(workers) / WORKERS_PER_COPY).max(LEAST_BUDGET);
        Self {
            leniency: platform.leniency,
            budget,
            most_budget: budget,
            refilled: Duration::ZERO,
        }
    }

    /// Whether the latest record of `attempt` shows it to be slow, and a copy would finish first.
    pub fn is_slow(&self, attempt: &Attempt, step: &Step, speeds: &Speeds) -> bool {
        let report = &attempt.report;
        let cells = attempt.span.count();
        let all_bytes = work_bytes(step, cells);
        let is_reading = step.kind.is_bulk() && report.record_bytes < reading_bytes(step, cells);
        // It has come no further than this. Uploads are not measured, so they count as finished.
        let done_bytes = match is_reading {
            true => step.overread_bytes + report.record_bytes,
            false => all_bytes,
        };
        let mut usual = speeds.time_for(step, done_bytes);
        if report.phase == Phase::Opening {
            usual += speeds.lead_time(step);
        }
        let taken = report
            .working_time()
            .saturating_sub(report.held_up_working());
        let allowed = usual.mul_f64(tolerance(speeds.basis(step))) + JITTER;
        if report.trouble.is_some() || taken <= self.extended(allowed, attempt) {
            return false;
        }
        let left = match is_reading {
            true => taken.mul_f64((all_bytes - done_bytes) as f64 / done_bytes.max(1) as f64),
            // What has taken too long is likely to take as long again.
            false => taken,
        };
        left > speeds.span_time(step, cells.saturating_sub(report.done.len() as u32))
    }

    /// When `attempt` counts as silent, unless it has a newer record by then. The store has lately
    /// refused `refused_share` of all requests.
    pub fn silent_at(&self, attempt: &Attempt, refused_share: f64) -> Duration {
        let pause = attempt.renewal_pause();
        let mut grace = JITTER.max(pause / 4);
        if refused_share > THROTTLED_SHARE || attempt.report.trouble.is_some() {
            grace += THROTTLED_GRACE;
        }
        attempt.heard + pause + self.extended(grace, attempt)
    }

    /// When `attempt` counts as silent, in a run whose workers keep no records.
    pub fn overdue_at(&self, attempt: &Attempt, step: &Step, speeds: &Speeds) -> Duration {
        let usual = speeds.span_time(step, attempt.span.count());
        let allowed = usual.mul_f64(tolerance(speeds.basis(step))) + JITTER;
        attempt.started + self.extended(allowed, attempt)
    }

    /// Takes one replacement from the budget, if there is one.
    pub fn take_budget(&mut self, now: Duration) -> bool {
        let periods = now
            .saturating_sub(self.refilled)
            .div_duration_f64(BUDGET_PERIOD);
        self.budget = (self.budget + periods * self.most_budget).min(self.most_budget);
        self.refilled = now;
        let is_left = self.budget >= 1.0;
        if is_left {
            self.budget -= 1.0;
        }
        is_left
    }

    /// A limit doubles for cells that others have failed with, so work that is slow for everyone
    /// is left to finish in the end.
    fn extended(&self, limit: Duration, attempt: &Attempt) -> Duration {
        let doublings = attempt.tries.saturating_sub(1).min(8);
        limit.mul_f64(self.leniency) * 2_u32.pow(doublings)
    }
}

fn tolerance(basis: Basis) -> f64 {
    match basis {
        Basis::Peers => TOLERANCE_OF_PEERS,
        Basis::Others => TOLERANCE_OF_OTHERS,
        Basis::Guess => TOLERANCE_OF_GUESS,
    }
}
