//! What the scheduler knows of an invocation, for as long as its worker may be running.

use std::time::Duration;

use super::admission::Demand;
use super::speeds::{Basis, Speeds, read_bytes, work_bytes};
use crate::report::{Phase, Report};
use crate::step::{Span, Step};
use crate::tuning::renewal_pause;

#[derive(Clone, Debug)]
pub(super) struct Attempt {
    /// The cells that it is expected to do.
    pub span: Span,
    pub role: Role,
    pub started: Duration,
    /// How many times its first cell had been handed out before.
    pub tries: u32,
    /// How many of those times it came back for being slow.
    pub slow_tries: u32,
    /// Whether it may write over its cells.
    pub replace: bool,
    pub lease_period: Duration,
    /// What it still counts for in the congestion window.
    pub demand: Demand,
    /// Its latest record. Until it has one, this is of a worker that has just begun.
    pub report: Report,
    /// When that was first seen, or else when it was invoked.
    pub heard: Duration,
    /// When a check last found no newer record.
    pub missed: Duration,
    /// When the first record was written that showed it to have come as far as the latest does.
    pub advanced: Duration,
    /// Why its reply will not come, if that is known.
    pub lost: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    /// Its cells are its own.
    Owner { has_backup: bool },
    /// It does the same cells as an owner, in case that fails.
    Backup,
    /// It has no cells any more, but holds a slot.
    Dismissed,
}

impl Attempt {
    pub fn owns(&self) -> bool {
        matches!(self.role, Role::Owner { .. })
    }

    /// Whether a record of it has been seen.
    pub fn is_heard(&self) -> bool {
        !self.report.elapsed.is_zero()
    }

    /// Whether it has cells, and nothing is known to be wrong with it.
    pub fn is_healthy(&self) -> bool {
        let may_not_exist = self.lost.is_some() && !self.is_heard();
        self.owns() && self.report.trouble.is_none() && !may_not_exist
    }

    pub fn has_ended(&self) -> bool {
        self.report.phase == Phase::Ended
    }

    /// When its latest record was written, at the earliest.
    pub fn reported_at(&self) -> Duration {
        self.started + self.report.elapsed
    }

    /// How long its worker waits between that record and the next.
    pub fn renewal_pause(&self) -> Duration {
        renewal_pause(self.lease_period, self.report.elapsed)
    }

    /// How long after it was due its next record has been seen to be missing.
    pub fn lateness(&self) -> Duration {
        self.missed
            .saturating_sub(self.heard + self.renewal_pause())
    }

    /// Takes in a `report` that is first seen `now`.
    pub fn update(&mut self, now: Duration, report: Report) {
        let has_read = report.record_bytes > self.report.record_bytes
            || report.read_bytes > self.report.read_bytes;
        if has_read
            || report.done.len() > self.report.done.len()
            || self.report.phase == Phase::Opening
        {
            self.advanced = self.started + report.elapsed;
        }
        self.heard = now;
        self.report = report;
    }

    /// How much of its work it has done by `now`, from 0 to just under 1.
    pub fn estimated_share(&self, now: Duration, step: &Step, speeds: &Speeds) -> f64 {
        let whole = speeds.span_time(step, self.span.count());
        let share = if speeds.basis(step) != Basis::Guess {
            1.0 - self
                .estimated_end(step, speeds)
                .saturating_sub(now)
                .div_duration_f64(whole)
        } else if self.is_heard() {
            read_bytes(step, &self.report) as f64 / work_bytes(step, self.span.count()) as f64
        } else {
            // The guess may be far too fast, so this slows down as the worker outlasts it.
            now.saturating_sub(self.started)
                .div_duration_f64(whole)
                .tanh()
        };
        share.clamp(0.0, 0.95)
    }

    /// When it will end, if it has gone on at the usual speed since it was last seen to advance.
    pub fn estimated_end(&self, step: &Step, speeds: &Speeds) -> Duration {
        if self.report.phase == Phase::Opening {
            return self.advanced + speeds.span_time(step, self.span.count());
        }
        let unread =
            work_bytes(step, self.span.count()).saturating_sub(read_bytes(step, &self.report));
        let unstored = self
            .span
            .count()
            .saturating_sub(self.report.done.len() as u32);
        // The upload that is under way may be nearly done.
        let left = unread.max(u64::from(unstored.saturating_sub(1)) * step.cell_bytes);
        self.advanced + speeds.time_for(step, left)
    }
}
