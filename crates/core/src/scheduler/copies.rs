//! Whether copies help: they do against a slow worker, and harm when its object is what is slow.
//!
//! Only a copy can tell the two apart. So the cell that a slow worker was at is a *suspect*, and its next worker
//! wins by storing it at the usual speed, or loses by being slow too. As in gRPC's throttling of retries, wins earn credit and
//! losses spend it. Without credit nothing is read or written twice: a slow worker keeps the cells that it has begun.

use std::collections::BTreeMap;
use std::time::Duration;

use tracing::info;

use super::{Reason, Scheduler, Ticket, Tuning};
use crate::attempts::Role;
use crate::step::{Kind, Span, StepId};

#[derive(Debug)]
pub(super) struct Copies {
    tuning: Tuning,
    /// Each with the worker that was slow at it.
    suspects: BTreeMap<(StepId, u32), Ticket>,
    /// Wins less losses, and when that last changed.
    credit: (f64, Duration),
}

impl Copies {
    pub fn new(tuning: Tuning) -> Self {
        Self {
            tuning,
            suspects: BTreeMap::new(),
            credit: (tuning.first_credit, Duration::ZERO),
        }
    }

    /// Whether copies have lately been worth making.
    pub fn help(&self, now: Duration) -> bool {
        self.credit(now) > 1.0
    }

    /// A debt fades, until there is credit for one copy that finds out whether the store has recovered.
    fn credit(&self, now: Duration) -> f64 {
        let (credit, at) = self.credit;
        let faded = (now.saturating_sub(at)).div_duration_f64(self.tuning.debt_period);
        credit.max((credit + faded).min(1.0))
    }

    /// Whether the worker of `ticket` may be copied at `cell`, which is then a suspect.
    fn allow(&mut self, now: Duration, cell: (StepId, u32), ticket: Ticket) -> bool {
        if !self.help(now) {
            if self.credit(now) < 1.0 {
                return false;
            }
            self.credit = (0.0, now);
        }
        self.suspects.insert(cell, ticket);
        true
    }

    /// Takes in whether the worker of `ticket` `was_quick` at `cell`, which counts if another was slow there.
    fn settle(&mut self, now: Duration, cell: (StepId, u32), ticket: Ticket, was_quick: bool) {
        if self.suspects.get(&cell).is_some_and(|&slow| slow != ticket) {
            self.suspects.remove(&cell);
            let most = self.tuning.most_credit;
            let credit = self.credit(now) + if was_quick { 1.0 } else { -1.0 };
            self.credit = (credit.clamp(-most, most), now);
            info!(%ticket, was_quick, credit, "a copy has shown its speed");
        }
    }
}

impl Scheduler<'_> {
    /// Takes in that the worker of `ticket` is slow, and tells whether its cells should be copied. If not, it gives
    /// up those that it has not begun. Unless it `has_said_so`, it may have vanished, which says nothing of its object.
    pub(super) fn should_copy(&mut self, ticket: Ticket, has_said_so: bool) -> bool {
        let attempt = &self.table.open[&ticket];
        // A copy would ask for the same names, and lengthen their queue. All of a join is the store's work.
        let awaits_store = attempt.report.is_jammed || attempt.launch.kind == Kind::Join;
        if awaits_store || self.speculation.is_store_jammed(self.now) {
            self.shed(ticket);
            return false;
        }
        let cell = self.board.first_undone(&attempt.span);
        let Some(cell) = cell.filter(|_| attempt.launch.kind.is_bulk()) else {
            return self.speculation.take_budget(self.now);
        };
        let (step, first) = (attempt.span.step, attempt.span.cells.start);
        if has_said_so {
            self.copies.settle(self.now, (step, first), ticket, false);
        }
        if !self.copies.allow(self.now, (step, cell), ticket) {
            self.shed(ticket);
            return false;
        }
        self.speculation.take_budget(self.now)
    }

    /// Judges the copy `ticket` by its latest report, once that shows its first cell stored.
    pub(super) fn judge_copy(&mut self, ticket: Ticket) {
        let attempt = &self.table.open[&ticket];
        let (step, first) = (attempt.span.step, attempt.span.cells.start);
        if self.copies.suspects.contains_key(&(step, first)) && attempt.report.done.contains(&first)
        {
            (self.copies).settle(self.now, (step, first), ticket, !self.is_behind(ticket));
        }
    }

    /// Whether the latest report of `ticket` shows it far behind its peers.
    pub(super) fn is_behind(&self, ticket: Ticket) -> bool {
        let attempt = &self.table.open[&ticket];
        let step = &self.board.steps()[attempt.span.step];
        (self.speculation).is_behind(attempt, step, &self.speeds, self.fleet())
    }

    /// Hands out again the cells that the worker of `ticket` has not begun. It is stopped once it has stored the others.
    fn shed(&mut self, ticket: Ticket) {
        let attempt = self.table.open.get_mut(&ticket).expect("the row is open");
        let (id, cells) = (attempt.span.step, attempt.span.cells.clone());
        let step = &self.board.steps()[id];
        let is_begun = |&end: &u32| {
            end - cells.start <= attempt.report.sent_cells()
                || step.kind.reads_input()
                    && step.bytes_in(cells.start..end) <= attempt.report.record_bytes
        };
        let per_file = step.joins().map_or(1, |it| it.per_file);
        let kept = (cells.clone().take_while(is_begun).last()).map_or(cells.end, |last| last + 1);
        let rest = Span {
            step: id,
            cells: kept.next_multiple_of(per_file).min(cells.end)..cells.end,
        };
        let is_alone = attempt.role == Role::Owner { has_backup: false };
        if is_alone && !attempt.replace && rest.count() > 0 && self.board.count_done(&rest) == 0 {
            info!(%ticket, ?rest, "a slow worker gives up the cells that it has not begun");
            attempt.span.cells.end = rest.cells.start;
            self.board.unclaim(&rest, Some(Reason::Speculation));
            self.sizing.invalidate();
        }
    }
}
