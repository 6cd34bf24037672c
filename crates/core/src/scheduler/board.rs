//! Which cells are stored, and which steps can run.
//!
//! Work is driven by demand: a step is *wanted* if it is incomplete, and no step needs it yet or a
//! wanted one does. So a resumed job skips whatever has served its purpose, even if it has been
//! deleted, and the repair of one lost object reaches back just as far as it must.

mod repairs;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Reason;
use crate::input::Contour;
use crate::names::Series;
use crate::step::{Kind, PassOutlook, Span, Step, StepId};

/// How far one pass has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PassProgress {
    /// The work that is done. A running worker's is an estimate.
    pub done_bytes: u64,
    /// All its work.
    pub total_bytes: u64,
    /// Its invocations under way.
    pub running: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    /// For the pieces that it [gathers](Step::gathers).
    Waiting,
    Open,
    Claimed,
    Done,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Urgency {
    /// Cells that have come back hold up a whole group.
    Returned,
    /// Brief steps hold up long ones.
    Brief,
    /// The repairs of this pass hold up those of later ones.
    Repair(u8),
    Usual,
}

/// Cells that have been handed out.
#[derive(Debug)]
pub(super) struct Claim {
    pub span: Span,
    /// How many times the first of them has come back.
    pub tries: u32,
    /// How many of those times it was for being slow.
    pub slow_tries: u32,
    pub reason: Reason,
    /// Whether their objects are damaged, and are to be written over.
    pub replace: bool,
}

#[derive(Clone, Debug)]
struct Cells {
    states: Vec<State>,
    /// How many times each was handed out and came back.
    tries: Vec<u8>,
    /// How many of those times it was for being slow.
    slow_tries: Vec<u8>,
    /// Why each last came back.
    reasons: Vec<Reason>,
    open: u32,
    /// How many of the open ones have been tried.
    returned: u32,
    done: u32,
    wanted: bool,
    /// Whether it was complete at the last refresh.
    was_complete: bool,
    /// Whether it is wanted, and is supplied.
    runnable: bool,
    /// Whether the steps that it frees have been released.
    freed: bool,
    /// When it was last called for, if it is an audit.
    called: Option<Duration>,
}

#[derive(Debug)]
pub(super) struct Board {
    steps: Vec<Step>,
    cells: Vec<Cells>,
    /// The runnable steps that have open cells. Among equally urgent ones the latest pass goes
    /// first, so that its streams are opened while others still have work to do.
    ready: BTreeSet<(Urgency, Reverse<u8>, StepId)>,
    keeps_sources: bool,
    releases: Vec<StepId>,
    /// The steps that have become complete, and have yet to be announced.
    completed: VecDeque<StepId>,
    /// Cells that were found damaged, and when each was made again.
    repairs: BTreeMap<(StepId, u32), Option<Duration>>,
    /// The audits that are to be repeated, since their groups were still being merged.
    early_audits: BTreeSet<StepId>,
}

impl Cells {
    fn set(&mut self, cell: u32, state: State) {
        let was = std::mem::replace(&mut self.states[cell as usize], state);
        self.open = self.open + u32::from(state == State::Open) - u32::from(was == State::Open);
        if self.tries[cell as usize] > 0 {
            self.returned =
                self.returned + u32::from(state == State::Open) - u32::from(was == State::Open);
        }
        self.done = self.done + u32::from(state == State::Done) - u32::from(was == State::Done);
    }

    fn is_complete(&self) -> bool {
        self.done as usize == self.states.len()
    }
}

impl Board {
    pub fn new(
        steps: Vec<Step>,
        stored: impl IntoIterator<Item = (StepId, u32)>,
        keeps_sources: bool,
    ) -> Self {
        let mut board = Self {
            steps: Vec::new(),
            cells: Vec::new(),
            ready: BTreeSet::new(),
            keeps_sources,
            releases: Vec::new(),
            completed: VecDeque::new(),
            repairs: BTreeMap::new(),
            early_audits: BTreeSet::new(),
        };
        board.add_steps(steps, stored);
        board
    }

    pub fn add_steps(&mut self, steps: Vec<Step>, stored: impl IntoIterator<Item = (StepId, u32)>) {
        let open = |step: &Step| Cells {
            states: vec![State::Open; step.cells as usize],
            tries: vec![0; step.cells as usize],
            slow_tries: vec![0; step.cells as usize],
            reasons: vec![Reason::First; step.cells as usize],
            open: step.cells,
            returned: 0,
            done: 0,
            wanted: false,
            was_complete: false,
            runnable: false,
            freed: false,
            called: None,
        };
        self.cells.extend(steps.iter().map(open));
        // An audit counts as done until there is cause for it.
        let audits = (self.steps.len()..).zip(&steps);
        let audits = audits.filter_map(|(id, step)| (step.kind == Kind::Audit).then_some((id, 0)));
        let audits = Vec::from_iter(audits);
        self.steps.extend(steps);
        for (step, cell) in stored.into_iter().chain(audits) {
            self.cells[step].set(cell, State::Done);
        }
        if let Some(join) = self.gatherer() {
            self.regather(join, 0..self.steps[join].cells);
        }
        self.refresh();
    }

    /// The step that joins the files which its merge has not.
    pub fn gatherer(&self) -> Option<StepId> {
        let last = self.steps.iter().rposition(|it| it.kind.is_bulk())?;
        self.steps[last].gathers().map(|_| last)
    }

    /// Opens the files whose pieces are all done, and closes the others, after a change to `cells` of `step`.
    fn regather(&mut self, step: StepId, cells: Range<u32>) {
        let Some(pieces) = self.steps[step].pieces else {
            return;
        };
        let join = self.gatherer().expect("a join follows such a merge");
        let merge = self.steps[join].needs[0];
        let files = if step == join {
            cells
        } else {
            pieces.files_of(cells)
        };
        for file in files {
            let is_done = |cell: u32| self.cells[merge].states[cell as usize] == State::Done;
            match (
                self.cells[join].states[file as usize],
                pieces.of(file..file + 1).all(is_done),
            ) {
                (State::Waiting, true) => self.cells[join].set(file, State::Open),
                (State::Open, false) => self.cells[join].set(file, State::Waiting),
                _ => {}
            }
        }
        self.requeue(join);
    }

    pub fn steps(&self) -> &[Step] {
        &self.steps
    }

    pub fn is_complete(&self) -> bool {
        !self.cells.iter().rev().any(|cells| cells.wanted)
    }

    pub fn is_wanted(&self, step: StepId) -> bool {
        self.cells[step].wanted
    }

    /// The steps with cells to hand out now, most urgent first, and whether each holds up other
    /// work.
    pub fn ready(&self) -> impl Iterator<Item = (StepId, bool)> {
        self.ready
            .iter()
            .map(|&(urgency, _, step)| (step, urgency <= Urgency::Brief))
    }

    /// How many cells could be handed out now.
    pub fn ready_cells(&self) -> u32 {
        self.ready().map(|(step, _)| self.cells[step].open).sum()
    }

    /// The wanted steps, and how many cells of each have yet to be handed out.
    pub fn backlog(&self) -> impl Iterator<Item = (&Step, u32)> {
        self.steps
            .iter()
            .zip(&self.cells)
            .filter(|(_, cells)| cells.wanted)
            .map(|(step, cells)| (step, cells.open))
    }

    /// The wanted steps that wait for others.
    pub fn blocked(&self) -> impl Iterator<Item = &Step> {
        let steps = self.steps.iter().zip(&self.cells);
        steps.filter_map(|(step, cells)| (cells.wanted && !cells.runnable).then_some(step))
    }

    pub fn first_undone(&self, span: &Span) -> Option<u32> {
        span.cells
            .clone()
            .find(|&cell| self.cells[span.step].states[cell as usize] != State::Done)
    }

    pub fn count_done(&self, span: &Span) -> u32 {
        span.cells
            .clone()
            .filter(|&cell| self.cells[span.step].states[cell as usize] == State::Done)
            .count() as u32
    }

    /// The step that makes `cell` of `series`.
    pub fn maker(&self, series: Series, cell: u32) -> Option<StepId> {
        self.steps
            .iter()
            .position(|step| step.series == Some(series) && cell < step.cells)
    }

    pub fn has_repairs(&self, step: StepId) -> bool {
        self.repairs
            .range((step, 0)..(step + 1, 0))
            .next()
            .is_some()
    }

    pub fn is_damaged(&self, step: StepId, cell: u32) -> bool {
        self.repairs.get(&(step, cell)) == Some(&None)
    }

    /// The first cell that a ready step has to hand out.
    pub fn first_open(&self, step: StepId) -> u32 {
        let mut states = self.cells[step].states.iter();
        let first = states.position(|&state| state == State::Open);
        first.expect("a ready step has open cells") as u32
    }

    /// Hands out about `wanted` cells of a ready step, from its first open stretch. The span may
    /// differ from that by the share `tolerance`, for the sake of dividing the stretch evenly.
    pub fn claim(&mut self, step: StepId, wanted: f64, tolerance: f64) -> Claim {
        let start = self.first_open(step);
        let (sound, replace) = self.stretch_at(step, start);
        // Dividing the stretch evenly leaves no scrap at its end, which is worth it if spans change
        // only a little.
        let spans = (f64::from(sound) / wanted.max(1.0)).round().max(1.0);
        let even = f64::from(sound) / spans;
        let len = if (even - wanted).abs() <= wanted * tolerance {
            even
        } else {
            wanted
        };
        let len = match self.steps[step].contour {
            Contour::EVEN => len.round() as u32,
            contour => cells_for(contour, start, wanted, sound),
        };
        let len = len.min(sound).clamp(1, self.steps[step].max_span);
        let cells = &self.cells[step];
        Claim {
            tries: cells.tries[start as usize].into(),
            slow_tries: cells.slow_tries[start as usize].into(),
            reason: if replace {
                Reason::Repair
            } else {
                cells.reasons[start as usize]
            },
            replace,
            span: self.take(step, start..start + len),
        }
    }

    /// Hands out what is open of `span` to a worker that is already at it, up to the first cell that
    /// another has, or that is damaged unless it `replaces` that. Gives nothing if it is left no work.
    pub fn adopt(&mut self, span: &Span, replaces: bool) -> Option<Span> {
        let (step, states) = (span.step, &self.cells[span.step].states);
        let is_free = |&cell: &u32| {
            states[cell as usize] != State::Claimed && (replaces || !self.is_damaged(step, cell))
        };
        let free = span.cells.clone().take_while(is_free);
        let open: Vec<_> = free
            .filter(|&cell| states[cell as usize] == State::Open)
            .collect();
        let last = *open.last().filter(|_| self.is_wanted(step))?;
        for cell in open {
            self.cells[step].set(cell, State::Claimed);
        }
        self.requeue(step);
        let cells = span.cells.start..last + 1;
        Some(Span { step, cells })
    }

    fn take(&mut self, step: StepId, cells: Range<u32>) -> Span {
        cells
            .clone()
            .for_each(|cell| self.cells[step].set(cell, State::Claimed));
        self.requeue(step);
        Span { step, cells }
    }

    /// Puts back what is left of a span. With a `reason` that counts as a try.
    pub fn unclaim(&mut self, span: &Span, reason: Option<Reason>) {
        let cells = &mut self.cells[span.step];
        for cell in span.cells.clone() {
            let index = cell as usize;
            if cells.states[index] != State::Claimed {
                continue;
            }
            if let Some(reason) = reason {
                cells.tries[index] = cells.tries[index].saturating_add(1);
                let is_slow = u8::from(reason == Reason::Speculation);
                cells.slow_tries[index] = cells.slow_tries[index].saturating_add(is_slow);
                cells.reasons[index] = reason;
            }
            cells.set(cell, State::Open);
        }
        self.regather(span.step, span.cells.clone());
        self.requeue(span.step);
    }

    /// Returns whether any of them is news.
    pub fn mark_done(&mut self, now: Duration, step: StepId, done: &[u32]) -> bool {
        let before = self.cells[step].done;
        let count = self.steps[step].cells;
        for &cell in done.iter().filter(|&&cell| cell < count) {
            self.cells[step].set(cell, State::Done);
            self.regather(step, cell..cell + 1);
            if let Some(repaired) = self.repairs.get_mut(&(step, cell)) {
                repaired.get_or_insert(now);
            }
        }
        self.requeue(step);
        let news = self.cells[step].done > before;
        if news && self.cells[step].is_complete() {
            self.refresh();
        }
        news
    }

    /// Reopens a cell that a worker who started at `reader_started` found damaged. Returns false if
    /// that is old news.
    pub fn handle_damage(&mut self, step: StepId, cell: u32, reader_started: Duration) -> bool {
        let repaired_since = self
            .repairs
            .get(&(step, cell))
            .is_some_and(|at| at.is_none_or(|at| at > reader_started));
        if repaired_since || self.cells[step].states[cell as usize] != State::Done {
            return false;
        }
        self.repairs.insert((step, cell), None);
        self.completed.retain(|&it| it != step);
        self.cells[step].set(cell, State::Open);
        self.regather(step, cell..cell + 1);
        self.requeue(step);
        self.refresh();
        true
    }

    pub fn take_completed(&mut self) -> Option<StepId> {
        self.completed.pop_front()
    }

    pub fn take_release(&mut self) -> Option<StepId> {
        self.releases.pop()
    }

    pub fn progress(&self, outlook: &[PassOutlook]) -> Vec<PassProgress> {
        let planned = self
            .steps
            .iter()
            .map(|step| usize::from(step.pass) + 1)
            .max();
        let mut passes = vec![PassProgress::default(); planned.unwrap_or(0).max(outlook.len())];
        let mut planned_cells = vec![0; passes.len()];
        for (step, cells) in self
            .steps
            .iter()
            .zip(&self.cells)
            .filter(|(step, _)| step.kind.is_bulk())
        {
            planned_cells[usize::from(step.pass)] += u64::from(step.cells);
            let pass = &mut passes[usize::from(step.pass)];
            pass.total_bytes += u64::from(step.cells) * step.cell_bytes;
            pass.done_bytes +=
                u64::from(if cells.wanted { cells.done } else { step.cells }) * step.cell_bytes;
        }
        for ((pass, planned), expected) in passes.iter_mut().zip(planned_cells).zip(outlook) {
            // A step's bytes are rounded down to whole cells, so they never quite reach the
            // outlook's.
            if expected.bytes > pass.total_bytes + planned {
                pass.total_bytes = expected.bytes;
            }
        }
        // The joins that mergers leave are too few to count as a pass.
        if let Some(join) = self.gatherer() {
            passes.truncate(self.steps[join].pass.into());
        }
        passes
    }

    /// The cells that have been handed out, and are not known to be stored.
    pub fn claimed(&self) -> impl Iterator<Item = (StepId, u32)> {
        self.cells.iter().enumerate().flat_map(|(step, cells)| {
            let states = cells.states.iter().zip(0..);
            states
                .filter_map(move |(&state, cell)| (state == State::Claimed).then_some((step, cell)))
        })
    }

    /// Checks the counts and the queue against the cells' states, from which they are derived.
    pub fn assert_invariants(&self) {
        let ready: BTreeSet<_> = self.ready().map(|(id, _)| id).collect();
        assert_eq!(ready.len(), self.ready.len(), "a step is queued twice");
        for (id, (step, cells)) in self.steps.iter().zip(&self.cells).enumerate() {
            let (mut open, mut returned, mut done) = (0, 0, 0);
            for (&state, &tries) in cells.states.iter().zip(&cells.tries) {
                open += u32::from(state == State::Open);
                returned += u32::from(state == State::Open && tries > 0);
                done += u32::from(state == State::Done);
            }
            assert_eq!(
                (cells.open, cells.returned, cells.done),
                (open, returned, done),
                "step {id}"
            );
            let is_supplied = self.is_supplied(step);
            assert_eq!(cells.runnable, cells.wanted && is_supplied, "step {id}");
            assert_eq!(ready.contains(&id), cells.runnable && open > 0, "step {id}");
            assert!(!(cells.wanted && cells.is_complete()), "step {id}");
        }
    }

    /// Whether all that the open cells of `step` read is stored.
    fn is_supplied(&self, step: &Step) -> bool {
        step.gathers().is_some() || (step.needs.iter()).all(|&need| self.cells[need].is_complete())
    }

    /// Puts `id` in its place among the ready steps, or takes it out, after its cells have changed.
    fn requeue(&mut self, id: StepId) {
        let (step, cells) = (&self.steps[id], &self.cells[id]);
        let first_try = if step.kind.is_bulk() && step.gathers().is_none() {
            self.urgency_of_bulk(id)
        } else {
            Urgency::Brief
        };
        let place = |urgency| (urgency, Reverse(step.pass), id);
        self.ready.remove(&place(first_try));
        self.ready.remove(&place(Urgency::Usual));
        self.ready.remove(&place(Urgency::Returned));
        if cells.runnable && cells.open > 0 {
            self.ready.insert(place(if cells.returned > 0 {
                Urgency::Returned
            } else {
                first_try
            }));
        }
    }

    /// Works out what is wanted, runnable and spent, after a step has become complete or ceased to
    /// be.
    fn refresh(&mut self) {
        let mut needed = vec![true; self.steps.len()];
        for &need in self.steps.iter().flat_map(|step| &step.needs) {
            needed[need] = false;
        }
        let mut changed = Vec::new();
        for (id, step) in self.steps.iter().enumerate().rev() {
            let supplied = self.is_supplied(step);
            let cells = &mut self.cells[id];
            cells.wanted = needed[id] && !cells.is_complete();
            if cells.is_complete() && !cells.was_complete {
                self.completed.push_back(id);
            }
            cells.was_complete = cells.is_complete();
            if std::mem::replace(&mut cells.runnable, cells.wanted && supplied) != cells.runnable {
                changed.push(id);
            }
            if cells.wanted {
                step.needs.iter().for_each(|&need| needed[need] = true);
            } else if !self.keeps_sources
                && supplied
                && cells.is_complete()
                && !std::mem::replace(&mut cells.freed, true)
            {
                for &spent in &step.frees {
                    self.releases
                        .extend((self.cells[spent].done > 0).then_some(spent));
                    (0..self.steps[spent].cells)
                        .for_each(|cell| self.cells[spent].set(cell, State::Open));
                }
            }
        }
        changed.into_iter().for_each(|id| self.requeue(id));
    }
}

/// How many of the `most` cells from `start` amount to about so many `wanted` of the mean size. A share's
/// last cells are small so as to end a span, so the span ends with them if they are near.
fn cells_for(contour: Contour, start: u32, wanted: f64, most: u32) -> u32 {
    let miss = |&cells: &u32| {
        let end = start + cells;
        let miss = (contour.mean_splits(end) - contour.mean_splits(start) - wanted).abs();
        let ends_share = end.is_multiple_of(contour.share_splits);
        (1e3 * (miss - f64::from(ends_share) * wanted.min(4.0) / 4.0)) as i64
    };
    (1..=most).min_by_key(miss).unwrap_or(1)
}

#[cfg(test)]
mod tests {
    use super::super::testing::merge;
    use super::*;

    #[test]
    fn a_file_is_handed_out_only_while_its_pieces_are_done_and_it_is_not() {
        let pieces = Some(crate::task::Pieces::new(2));
        let join = Step {
            pieces,
            needs: vec![0],
            ..Step::new(Kind::Join, 3, 1)
        };
        let mut board = Board::new(vec![Step { pieces, ..merge(6) }, join], [(0, 2)], true);
        let joins = |board: &Board| board.ready().any(|it| it == (1, true));
        board.mark_done(Duration::ZERO, 1, &[0]);
        board.mark_done(Duration::ZERO, 0, &[0, 1, 4]);
        assert!(!joins(&board));
        board.mark_done(Duration::ZERO, 0, &[3]);
        assert!(joins(&board));
        let span = board.claim(1, 3.0, 0.0).span;
        assert_eq!(span.cells, 1..2);
        board.handle_damage(0, 2, Duration::ZERO);
        board.unclaim(&span, Some(Reason::Retry));
        assert!(!joins(&board));
        board.mark_done(Duration::ZERO, 0, &[2]);
        assert!(joins(&board));
        board.assert_invariants();
    }

    #[test]
    fn a_span_of_unequal_cells_goes_by_their_sizes_and_ends_with_a_share_if_it_can() {
        // The cells of a share are 1.45, 1.45, 0.73 and 0.36 times the mean.
        let contour = Contour {
            share_splits: 4,
            last_percent: 50,
            more_small_splits: 1,
            rise_percent: 0,
        };
        let cells = [1.5, 2.4, 3.4, 4.6, 5.5].map(|wanted| cells_for(contour, 0, wanted, 12));
        assert_eq!(cells, [1, 2, 4, 4, 5]);
        assert_eq!(cells_for(contour, 2, 1.0, 10), 2);
    }

    #[test]
    fn a_span_stretches_a_little_to_leave_no_scrap() {
        let first_span = |cells| {
            Board::new(vec![merge(cells)], [], true)
                .claim(0, 100.0, 0.03)
                .span
        };
        assert_eq!(first_span(204).count(), 102);
        assert_eq!(first_span(220).count(), 100);
    }
}
