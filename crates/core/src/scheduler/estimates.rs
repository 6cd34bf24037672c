//! How far a running attempt has come, and when it will end.

use std::time::Duration;

use super::speeds::{Basis, Speeds, is_reading, read_bytes, unsent_bytes, work_bytes};
use crate::attempts::Attempt;
use crate::report::Phase;
use crate::step::Step;

impl Attempt {
    /// How much of its work it has done by `now`, from 0 to just under 1.
    pub(super) fn estimated_share(&self, now: Duration, step: &Step, speeds: &Speeds) -> f64 {
        let whole = speeds.span_time(step, &self.span.cells);
        let share = if speeds.basis(step) != Basis::Guess {
            1.0 - self
                .estimated_end(step, speeds)
                .saturating_sub(now)
                .div_duration_f64(whole)
        } else if self.is_heard() {
            read_bytes(step, &self.report) as f64 / work_bytes(step, &self.span.cells) as f64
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
            return self.advanced + speeds.span_time(step, &self.span.cells);
        }
        let unread =
            work_bytes(step, &self.span.cells).saturating_sub(read_bytes(step, &self.report));
        let (cells, stored) = (&self.span.cells, self.report.sent_cells());
        let mut left = unread.max(unsent_bytes(step, cells, stored));
        if step.kind.is_bulk() && !is_reading(step, cells, &self.report) {
            let unstored = (cells.start + stored).min(cells.end.saturating_sub(1))..cells.end;
            left = left.min(step.bytes_in(unstored));
        }
        self.advanced + speeds.time_for(step, left)
    }
}
