//! How far a running attempt has come, and when it will end.

use std::time::Duration;

use super::speeds::{Basis, Speeds, is_reading, read_bytes, saved_bytes, work_bytes};
use crate::attempts::Attempt;
use crate::report::Phase;
use crate::step::Step;

impl Attempt {
    /// How much of its work it has done by `now`, from 0 to just under 1.
    pub(super) fn estimated_share(&self, now: Duration, step: &Step, speeds: &Speeds) -> f64 {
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
    pub(super) fn estimated_end(&self, step: &Step, speeds: &Speeds) -> Duration {
        if self.report.phase == Phase::Opening {
            return self.advanced + speeds.span_time(step, self.span.count());
        }
        let unread =
            work_bytes(step, self.span.count()).saturating_sub(read_bytes(step, &self.report));
        let unstored = self.span.count().saturating_sub(self.report.sent_cells());
        // The upload that is under way may be nearly done.
        let unsent = u64::from(unstored.saturating_sub(1)) * step.cell_bytes;
        let left = unread.max(unsent.saturating_sub(saved_bytes(step)));
        let has_only_uploads =
            step.kind.is_bulk() && !is_reading(step, self.span.count(), &self.report);
        let left = match has_only_uploads {
            true => left.min(u64::from(unstored.max(1)) * step.cell_bytes),
            false => left,
        };
        self.advanced + speeds.time_for(step, left)
    }
}
