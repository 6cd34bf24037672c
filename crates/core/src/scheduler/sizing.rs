//! Span sizing: how many cells to give the next worker.
//!
//! Every span costs a round of openings and a cell's time of half-idle link, so spans should be few
//! and long, and should all end together. The work that is left is therefore divided by
//! *water-filling*: each slot takes work from the time that it is free and the store has served its
//! openings, and the level that they all reach is the *horizon* that new spans are cut to.
//!
//! On a busy store, with `o` seconds of openings for each worker and `T` seconds of work, that
//! gives a horizon of `sqrt(2 T o)`: fewer workers, with longer spans.
//!
//! The groups of a pass each set off many reads as they end. So that those do not all queue at
//! once, early groups are cut short of the horizon and late ones beyond it.

use std::collections::BTreeMap;
use std::time::Duration;

use super::admission::Admission;
use super::board::Board;
use super::concurrency::Concurrency;
use super::late;
use super::slots::Slots;
use super::speeds::Speeds;
use super::{Ticket, Tuning};
use crate::attempts::Attempt;
use crate::platform::Platform;
use crate::step::{Kind, PassOutlook, Step, StepId};

/// What a horizon is worked out from.
pub(super) struct Inputs<'a> {
    pub board: &'a Board,
    pub attempts: &'a BTreeMap<Ticket, Attempt>,
    pub concurrency: &'a Concurrency,
    pub admission: &'a Admission,
    pub speeds: &'a Speeds,
}

#[derive(Debug)]
pub(super) struct Sizing {
    tuning: Tuning,
    passes: Vec<Pass>,
    /// For each step, the bytes of its pass that come before its middle.
    places: Vec<f64>,
    workers: f64,
    longest_span: Duration,
    /// The time that one invocation takes of the driver's link, and when all so far will have left.
    sending: Duration,
    sent_by: Duration,
}

#[derive(Clone, Debug, Default)]
struct Pass {
    bytes: f64,
    /// The bytes of the steps that have yet to be planned.
    unplanned_bytes: u64,
    /// The reads that its groups set off as they end.
    reads_after: f64,
    horizon: Duration,
    /// Until when the horizon holds, and for how many more spans. Spans are rounded to whole cells,
    /// so each one that starts leaves a little more or less work than the horizon allowed for.
    fresh_until: Duration,
    fresh_for: usize,
    /// The speed that it was worked out with, as the time for all the pass's bytes.
    time: Duration,
    /// When the next spans should end instead, to leave their slots to [`late`] groups.
    short_ends: Vec<Duration>,
}

impl Sizing {
    pub fn new(workers: u32, platform: &Platform, tuning: Tuning) -> Self {
        Self {
            tuning,
            passes: Vec::new(),
            places: Vec::new(),
            workers: workers.into(),
            longest_span: Duration::from_secs_f64(platform.longest_span_s()),
            sending: Duration::from_secs_f64(tuning.start_bytes / platform.driver_bytes_per_s),
            sent_by: Duration::ZERO,
        }
    }

    /// Takes in all the `steps` that there now are, and the `outlook` for those to come.
    pub fn replan(&mut self, steps: &[Step], outlook: &[PassOutlook]) {
        let count = steps.iter().map(|step| usize::from(step.pass) + 1).max();
        let mut planned = vec![PassOutlook::default(); count.unwrap_or(0).max(outlook.len())];
        self.places.clear();
        for step in steps {
            let pass = &mut planned[usize::from(step.pass)];
            let bytes = u64::from(step.cells) * step.cell_bytes.max(1);
            self.places.push(pass.bytes as f64 + bytes as f64 / 2.0);
            if step.kind.is_bulk() {
                pass.bytes += bytes;
                pass.opens = pass.opens.max(step.opens);
            }
        }
        let expected = |number: usize| outlook.get(number).copied().unwrap_or_default();
        let joins = steps.iter().any(|step| step.kind == Kind::Join);
        let last = planned.len().saturating_sub(1 + usize::from(joins));
        self.passes.clear();
        for (number, pass) in planned.iter().enumerate() {
            let mut reads_after = 0.0;
            // The last merge waits for every group, however they are spread.
            if number + 1 < last {
                let opens = planned[number + 1].opens.max(expected(number + 1).opens);
                reads_after = f64::from(opens) * self.workers;
            }
            self.passes.push(Pass {
                bytes: pass.bytes.max(expected(number).bytes) as f64,
                unplanned_bytes: expected(number).bytes.saturating_sub(pass.bytes),
                reads_after,
                ..Pass::default()
            });
        }
    }

    /// Call when cells have come back, which moves the horizon.
    pub fn invalidate(&mut self) {
        self.passes.iter_mut().for_each(|pass| pass.fresh_for = 0);
    }

    /// How many cells of step `id` a worker that starts now should get.
    pub fn span_cells(&mut self, now: Duration, id: StepId, inputs: &Inputs<'_>) -> f64 {
        let step = &inputs.board.steps()[id];
        if !step.kind.is_bulk() {
            return 1.0;
        }
        self.sent_by = self.sent_by.max(now);
        let horizon = self.horizon(now, step, inputs).saturating_sub(self.sent_by);
        let short_end = self.passes[usize::from(step.pass)].short_ends.pop();
        let edge = inputs.speeds.usual_span_time(step, 0);
        let horizon = short_end.map_or(horizon, |end| end.saturating_sub(self.sent_by + edge));
        self.sent_by += self.sending(step);
        let cell = inputs.speeds.cell_time(step);
        let pass = &self.passes[usize::from(step.pass)];
        let pass_cells = pass.bytes / step.cell_bytes.max(1) as f64;
        let share = cell.mul_f64(pass_cells / self.workers);
        let length = self.staggered(horizon, id, pass, share, inputs.admission);
        let length = inputs.speeds.without_lag(step, length);
        let quota_share = inputs.concurrency.share(now);
        let shortest = self.shortest(share, quota_share);
        let longest = self.longest(step, pass_cells, share, quota_share, inputs.admission);
        let cells = |time: Duration| time.as_secs_f64() / cell.as_secs_f64().max(1e-9);
        cells(length.max(shortest)).min(cells(longest).ceil())
    }

    /// The time that an invocation for `step` takes of the driver's link. A merger's task is larger
    /// than a sorter's, and its start is checked.
    fn sending(&self, step: &Step) -> Duration {
        self.sending * if step.kind == Kind::Merge { 2 } else { 1 }
    }

    /// Whether some work of `step`'s pass cannot start yet, since what it reads is not all stored. Slots are then
    /// idle only until it is ready, and it will end later than what runs now.
    pub fn awaits_work(&self, board: &Board, step: &Step) -> bool {
        let blocked = (board.blocked()).filter(|it| it.pass == step.pass && it.kind.is_bulk());
        let bytes = |step: &Step| u64::from(step.cells) * step.cell_bytes;
        let unplanned_bytes = self.passes[usize::from(step.pass)].unplanned_bytes;
        // Less than a cell is only what rounding has left over.
        blocked.map(bytes).sum::<u64>() + unplanned_bytes >= step.cell_bytes.max(1)
    }

    /// How many spans in a row a worker's even `share` of a pass takes.
    fn waves(&self, share: Duration) -> f64 {
        share.div_duration_f64(self.longest_span).max(1.0)
    }

    /// The time to the `horizon`: less for a step that is early in its pass, and more for a late
    /// one.
    fn staggered(
        &self,
        horizon: Duration,
        id: StepId,
        pass: &Pass,
        share: Duration,
        admission: &Admission,
    ) -> Duration {
        // Spans after the first wave start at different times anyway.
        let waves = self.waves(share);
        let spread = (admission.time_for(pass.reads_after).min(share)).div_f64(waves);
        let place = (waves * self.places[id] / pass.bytes).min(1.0);
        (horizon.min(self.longest_span) + spread.mul_f64(place))
            .saturating_sub(spread.mul_f64(self.tuning.short_share))
            .min(self.longest_span)
    }

    /// The shortest span of a job that has `quota_share` of the quota.
    fn shortest(&self, share: Duration, quota_share: f64) -> Duration {
        share.mul_f64((1.0 - quota_share) * self.tuning.crowded_shares / self.waves(share))
    }

    /// The longest span of `step`: a little more than its pass takes, whether the links, the
    /// openings or the cells' own reads are the limit.
    fn longest(
        &self,
        step: &Step,
        pass_cells: f64,
        share: Duration,
        quota_share: f64,
        admission: &Admission,
    ) -> Duration {
        let work_s = share.as_secs_f64() * self.workers;
        let opening_s = admission.time_for(step.opens.into()).as_secs_f64();
        let paced = Duration::from_secs_f64((2.0 * work_s * opening_s).sqrt());
        let reading = admission.time_for(step.cell_reads * pass_cells);
        let shares = match quota_share < 1.0 {
            true => self.tuning.most_crowded_shares,
            false => self.tuning.most_shares,
        };
        share.max(paced).max(reading).mul_f64(shares)
    }

    /// The horizon of `step`'s pass. Working it out sorts all the slots, so it is kept for a while:
    /// until a sixteenth of the free ones have been filled.
    fn horizon(&mut self, now: Duration, step: &Step, inputs: &Inputs<'_>) -> Duration {
        let number = usize::from(step.pass);
        let unplanned = self.passes[..=number]
            .iter()
            .map(|pass| pass.unplanned_bytes)
            .sum();
        let pass = &self.passes[number];
        let time = inputs.speeds.time_for(step, pass.bytes as u64);
        if now >= pass.fresh_until || pass.fresh_for == 0 || time.abs_diff(pass.time) > time / 100 {
            let link = (self.sent_by, self.sending(step));
            let bytes = (self.passes[number.saturating_sub(1)].bytes, pass.bytes);
            let level = level(now, step, (unplanned, bytes), link, inputs, &self.tuning);
            let pass = &mut self.passes[number];
            (pass.horizon, pass.short_ends) =
                late::allow_for(now, step, level, bytes, inputs, &self.tuning);
            pass.time = time;
            // While the horizon is further than any span reaches, its exact place does not matter.
            let beyond = pass.horizon.saturating_sub(now + 2 * self.longest_span) / 4;
            let free = (inputs.concurrency.usable() as usize).saturating_sub(inputs.attempts.len());
            pass.fresh_until = now + beyond.max(self.tuning.horizon_life);
            pass.fresh_for = 1 + free / 16 + beyond.as_secs() as usize;
        }
        let pass = &mut self.passes[number];
        pass.fresh_for -= 1;
        pass.horizon
    }
}

/// When all slots would have taken in the work of `step`'s pass, and of those before it.
fn level(
    now: Duration,
    step: &Step,
    (unplanned_bytes, bytes): (u64, (f64, f64)),
    (sent_by, sending): (Duration, Duration),
    inputs: &Inputs<'_>,
    tuning: &Tuning,
) -> Duration {
    let Inputs { board, speeds, .. } = inputs;
    let mut work = speeds.time_for(step, unplanned_bytes);
    let mut reads = step.cell_reads * unplanned_bytes as f64 / step.cell_bytes.max(1) as f64;
    for (other, open) in board.backlog() {
        if other.pass <= step.pass && other.kind.is_bulk() {
            work += speeds.cell_time(other) * open;
            reads += other.cell_reads * f64::from(open);
        }
    }
    let opening = inputs.admission.time_for(step.opens.into());
    let handover = late::preparing_time(step, inputs).mul_f64(tuning.handover_cuts);
    let Slots {
        mut free_at,
        work_under_way,
    } = Slots::new(now, step, handover, inputs);
    free_at
        .iter_mut()
        .for_each(|free| *free = sent_by.max(*free));
    let least = speeds.cell_time(step) / 2;
    // Spans end sooner or later than expected, so of many that are about to end, some already have. If they
    // outnumber the cells that are left, a span of several would most likely be the last of its pass.
    let edge = speeds.usual_span_time(step, 0);
    let soon = free_at.partition_point(|&free| free <= sent_by + edge);
    let cells = work.div_duration_f64(speeds.cell_time(step));
    let is_draining = cells * tuning.draining_slots <= soon as f64
        && cells * opening.max(sending).as_secs_f64() <= edge.as_secs_f64();
    if is_draining {
        return sent_by + least;
    }
    let level = water_fill(&free_at, work, opening, least);
    // The reads that the cells themselves need leave less of the store for openings.
    let reading = inputs.admission.time_for(reads);
    let taken = reading.div_duration_f64(level - now) + inputs.admission.steady_share();
    let opening = opening.div_f64(1.0 - taken.min(tuning.most_reading_share));
    if step.kind == Kind::Merge {
        let free_slots = free_at.partition_point(|&free| free + least < level) as u32;
        let is_paced = opening * free_slots > level - now;
        let shortest = speeds
            .usual_span_time(step, 1)
            .div_duration_f64(level - now);
        work += (work + work_under_way).mul_f64(margin(is_paced, shortest, tuning));
        work += speeds.lag_time(step, work / free_slots.max(1)) * free_slots;
    }
    let opening = opening.max(sending);
    let fill = |free_at: &[Duration]| water_fill(free_at, work, opening, least);
    late::reserve(&mut free_at, fill, (now, step, bytes), inputs);
    let level = fill(&free_at);
    let level = match step.kind {
        Kind::Merge => in_whole_cells(level, &free_at, work, opening, speeds.cell_time(step)),
        _ => level,
    };
    level.max(now + reading)
}

/// The horizon near `level` at which spans would do all the `work` once they are rounded to cells that
/// each take `cell`. Rounded down, they would leave the odd cells to the slots that start last.
fn in_whole_cells(
    level: Duration,
    free_at: &[Duration],
    work: Duration,
    opening: Duration,
    cell: Duration,
) -> Duration {
    let lengths = starts(free_at, opening).map_while(|start| level.checked_sub(start));
    let cells = lengths.map(|length| length.div_duration_f64(cell));
    let cells = Vec::from_iter(cells.take_while(|&cells| cells >= 0.5));
    let odd = work.div_duration_f64(cell) - cells.iter().map(|it| it.floor()).sum::<f64>();
    let mut fractions = Vec::from_iter(cells.iter().map(|it| it.fract()));
    fractions.sort_by(|a, b| b.total_cmp(a));
    // The spans with a larger fraction than this one each take one of the odd cells.
    match fractions.get(odd as usize).filter(|it| it.is_finite()) {
        // With no odd cell, a horizon in the middle of a cell could round a span up, and leave a slot idle.
        Some(&fraction) if odd < 1.0 && fraction < 0.5 => level,
        Some(&fraction) => (level + cell / 2).saturating_sub(cell.mul_f64(fraction)),
        None => level,
    }
}

/// When slots that are free at the ascending times `free_at` start, at least an `opening` apart.
fn starts(free_at: &[Duration], opening: Duration) -> impl Iterator<Item = Duration> {
    free_at
        .iter()
        .scan(Duration::ZERO, move |next_turn, &free| {
            let start = free.max(*next_turn);
            *next_turn = start + opening;
            Some(start)
        })
}

/// The share of a merge's remaining work that is allowed for on top. Spans that are cut too short
/// leave scraps for the very end, and a fault in one of those holds up the whole pass.
///
/// If the store paces the starts, spans get ever shorter as the horizon nears. Leaving out those
/// under some share of the time to it loses only the square of that share. A span of one cell
/// takes the `shortest` share.
fn margin(is_paced: bool, shortest: f64, tuning: &Tuning) -> f64 {
    match is_paced {
        true => (tuning.least_paced_span * shortest)
            .powi(2)
            .min(tuning.most_margin)
            .max(tuning.fault_margin),
        false => tuning.fault_margin,
    }
}

/// When slots that are free at the ascending times `free_at` would have done `work` between them.
/// They start at least an `opening` apart, and none starts for less work than `least`.
fn water_fill(
    free_at: &[Duration],
    work: Duration,
    opening: Duration,
    least: Duration,
) -> Duration {
    let mut sum = work;
    let mut level = Duration::MAX;
    for (start, count) in starts(free_at, opening).zip(1..) {
        if start + least >= level {
            break;
        }
        sum += start;
        level = sum / count;
    }
    level
}

#[cfg(test)]
mod tests {
    use super::super::testing::TUNING;
    use super::super::testing::{merge, platform};
    use super::*;

    const SHARE: Duration = Duration::from_secs(10);

    /// For 100 workers, and three passes of which the first has `steps`.
    fn sizing(steps: &[Step]) -> Sizing {
        let mut sizing = Sizing::new(100, &platform(), TUNING);
        let later = PassOutlook {
            opens: 100,
            ..PassOutlook::default()
        };
        sizing.replan(steps, &[PassOutlook::default(), later, later]);
        sizing
    }

    #[test]
    fn the_early_groups_of_a_pass_end_before_the_late_ones() {
        let sizing = sizing(&vec![merge(100); 10]);
        let admission = Admission::new(&platform(), TUNING);
        let length = |step| sizing.staggered(SHARE, step, &sizing.passes[0], SHARE, &admission);
        assert!(length(0) < SHARE && SHARE < length(9));
    }

    #[test]
    fn a_job_with_part_of_the_quota_has_spans_that_are_neither_tiny_nor_endless() {
        let sizing = sizing(&[merge(1000)]);
        assert_eq!(sizing.shortest(SHARE, 1.0), Duration::ZERO);
        assert!(sizing.shortest(SHARE, 0.25) > SHARE / 4);
        let admission = Admission::new(&platform(), TUNING);
        assert!(sizing.longest(&merge(1000), 1000.0, SHARE, 0.25, &admission) < SHARE * 5 / 4);
    }

    fn level(free_s: &[u64], work_s: u64, opening_ms: u64) -> f64 {
        let free_at: Vec<_> = free_s.iter().copied().map(Duration::from_secs).collect();
        let opening = Duration::from_millis(opening_ms);
        water_fill(
            &free_at,
            Duration::from_secs(work_s),
            opening,
            Duration::ZERO,
        )
        .as_secs_f64()
    }

    #[test]
    fn slots_that_are_free_later_get_less_or_nothing() {
        assert_eq!(level(&[0, 0, 10], 50, 0), 20.0);
        assert_eq!(level(&[0, 0, 30], 50, 0), 25.0);
    }

    #[test]
    fn the_odd_cells_go_to_the_slots_that_start_first() {
        let (opening, cell) = (Duration::from_millis(10), Duration::from_secs(2));
        let (free_at, work) = ([Duration::ZERO; 100], Duration::from_secs(2019));
        let level = water_fill(&free_at, work, opening, cell / 2);
        let level = in_whole_cells(level, &free_at, work, opening, cell);
        let cells = |slot| (level - opening * slot).div_duration_f64(cell).round();
        assert_eq!([0, 8, 10, 99].map(cells), [11.0, 11.0, 10.0, 10.0]);
    }

    #[test]
    fn cells_that_divide_evenly_leave_no_span_near_one_more() {
        let (opening, cell) = (Duration::from_micros(30), Duration::from_millis(640));
        for (slots, each) in [(8, 1), (6, 1), (8, 4), (32, 2)] {
            let free_at = vec![Duration::ZERO; slots as usize];
            let work = (cell * slots * each).mul_f64(1.0 + TUNING.fault_margin);
            let level = water_fill(&free_at, work, opening, cell / 2);
            let cells = in_whole_cells(level, &free_at, work, opening, cell).div_duration_f64(cell);
            assert!((cells - f64::from(each)).abs() < 0.1, "{cells}");
        }
    }

    #[test]
    fn only_a_paced_pass_has_a_wide_margin_and_less_so_the_longer_it_is() {
        assert_eq!(margin(false, 0.5, &TUNING), TUNING.fault_margin);
        assert_eq!(margin(true, 0.5, &TUNING), TUNING.most_margin);
        assert!((margin(true, 0.1, &TUNING) - 0.04).abs() < 1e-9);
    }

    #[test]
    fn on_a_busy_store_the_horizon_is_the_root_of_twice_the_work_times_the_opening() {
        let level = level(&[0; 2000], 100_000, 200);
        assert!((level - 200.0).abs() < 0.2, "{level}");
    }
}
