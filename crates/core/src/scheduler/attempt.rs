//! What the scheduler knows of an invocation, for as long as its worker may be running.

use std::time::Duration;

use super::admission::Demand;
use super::speeds::{Speeds, work_bytes};
use crate::conduct::renewal_pause;
use crate::report::{Phase, Report};
use crate::step::{Span, Step};

#[derive(Clone, Debug)]
pub(super) struct Attempt {
    /// The cells that it is expected to do.
    pub span: Span,
    pub role: Role,
    pub started: Duration,
    /// How many times its first cell had been handed out before.
    pub tries: u32,
    /// Whether it may write over its cells.
    pub replace: bool,
    pub lease_period: Duration,
    /// What it still counts for in the congestion window.
    pub demand: Demand,
    /// Its latest record. Until it has one, this is of a worker that has just begun.
    pub report: Report,
    /// When that was first seen, or else when it was invoked.
    pub heard: Duration,
    /// When the first record was written that showed it to have read as far as the latest does.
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

    /// Takes in a `report` that is first seen `now`.
    pub fn update(&mut self, now: Duration, report: Report) {
        if report.record_bytes > self.report.record_bytes || self.report.phase == Phase::Opening {
            self.advanced = self.started + report.elapsed;
        }
        self.heard = now;
        self.report = report;
    }

    /// When it will end, if it has gone on at the usual speed since it was last seen to advance.
    pub fn estimated_end(&self, step: &Step, speeds: &Speeds) -> Duration {
        if self.report.phase == Phase::Opening {
            return self.advanced + speeds.span_time(step, self.span.count());
        }
        let read = step.overread_bytes + self.report.record_bytes;
        let left = work_bytes(step, self.span.count()).saturating_sub(read);
        self.advanced + speeds.time_for(step, left)
    }
}
