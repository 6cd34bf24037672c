//! The board's part in finding lost objects, and in making them again.

use std::ops::Range;
use std::time::Duration;

use super::{Board, State, Urgency};
use crate::names::Series;
use crate::step::{Kind, StepId};

impl Board {
    /// Calls for every audit that is not under way, and was not called for within the last `pause`.
    pub fn call_audits(&mut self, now: Duration, pause: Duration) {
        for id in 0..self.steps.len() {
            // An audit follows the merge of its group.
            if self.steps[id].kind == Kind::Audit
                && self.call_audit(id, now, pause)
                && matches!(self.steps[id - 1].series, Some(Series::Merged(_)))
                && self.cells[id - 1].states.contains(&State::Claimed)
            {
                self.early_audits.insert(id);
            }
        }
        self.refresh();
    }

    /// Calls once more for the audits of groups that were being merged, after a `pause` in which their
    /// workers have reported all that they had stored before the loss.
    pub fn repeat_audits(&mut self, now: Duration, pause: Duration) {
        let mut early = std::mem::take(&mut self.early_audits);
        let count = early.len();
        early.retain(|&id| !self.call_audit(id, now, pause));
        if early.len() < count {
            self.refresh();
        }
        self.early_audits = early;
    }

    fn call_audit(&mut self, id: StepId, now: Duration, pause: Duration) -> bool {
        let cells = &mut self.cells[id];
        let is_due = cells.is_complete() && cells.called.is_none_or(|called| now >= called + pause);
        if is_due {
            cells.called = Some(now);
            cells.set(0, State::Open);
        }
        is_due
    }

    /// The stretches of the cells of `step` that are done, unless all are.
    pub fn stored_so_far(&self, step: StepId) -> Vec<Range<u32>> {
        let cells = &self.cells[step];
        let mut end = 0;
        let stretches = cells.states.chunk_by(PartialEq::eq).filter_map(|alike| {
            end += alike.len() as u32;
            (alike[0] == State::Done && !cells.is_complete()).then(|| end - alike.len() as u32..end)
        });
        stretches.collect()
    }

    /// How many open cells from `start` on can go to one worker, and whether they are damaged. Damaged cells go
    /// alone, but for merged ones, which share the opening of their sources.
    pub(super) fn stretch_at(&self, step: StepId, start: u32) -> (u32, bool) {
        let is_damaged = self.is_damaged(step, start);
        if is_damaged && !matches!(self.steps[step].series, Some(Series::Merged(_))) {
            return (1, true);
        }
        // A step can have millions of cells, so the repairs are not searched for each.
        let repairs = self.repairs.range((step, start)..(step + 1, 0));
        let mut damaged = repairs.filter_map(|(&(_, cell), at)| at.is_none().then_some(cell));
        let most = match is_damaged {
            true => damaged.zip(start..).take_while(|(a, b)| a == b).count(),
            false => (damaged.next()).map_or(usize::MAX, |cell| (cell - start) as usize),
        };
        let states = self.cells[step].states[start as usize..].iter().take(most);
        let count = states.take_while(|&&it| it == State::Open).count();
        (count as u32, is_damaged)
    }

    /// The urgency of the cells of a bulk `step` that have not been tried.
    pub(super) fn urgency_of_bulk(&self, step: StepId) -> Urgency {
        match self.repairs.range((step, 0)..(step + 1, 0)).next() {
            Some(_) => Urgency::Repair(self.steps[step].pass),
            None => Urgency::Usual,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::super::testing::merge;
    use super::*;
    use crate::names::GroupId;
    use crate::step::Step;

    #[test]
    fn a_stretch_is_all_damaged_or_all_sound() {
        let step = || Step {
            series: Some(Series::Merged(GroupId { pass: 1, number: 0 })),
            ..merge(10)
        };
        let stored = [(0, 2), (0, 3), (0, 4), (0, 6), (1, 1)];
        let mut board = Board::new(vec![step(), step()], stored, true);
        for (step, cell) in stored {
            assert!(board.handle_damage(step, cell, Duration::ZERO));
        }
        let stretches = |board: &Board| [0, 2, 5, 6, 7].map(|it| board.stretch_at(0, it));
        let mut expected = [(2, false), (3, true), (1, false), (1, true), (3, false)];
        assert_eq!(stretches(&board), expected);
        board.mark_done(Duration::ZERO, 0, &[3, 9]);
        (expected[1], expected[4]) = ((1, true), (2, false));
        assert_eq!(stretches(&board), expected);
    }
}
