//! How many cells to give the next worker.
//!
//! Every span costs a round of openings and a cell's worth of half-idle link, so spans should be few and long; and
//! they should all end together. So the work that is left is poured over the slots like water, each from the time
//! that it becomes free, and the level that it reaches is the *horizon* that new spans are cut to.
//!
//! The exception is a pass whose groups each set off many reads as they end. Those would all queue at the store, so
//! early groups are cut short of the horizon and late ones beyond it, by as long as the store needs for the reads.

use std::collections::BTreeMap;

use super::Ticket;
use super::attempt::{Attempt, Role};
use super::board::Board;
use super::pace::Pace;
use super::reads::{READ_AHEAD_S, Reads};
use super::slots::Slots;
use crate::step::{PassOutlook, Step, StepId};

/// How long a horizon is used before it is worked out again.
const FRESH_S: f64 = 0.25;
/// No span is longer than this many planned shares, so that a job with part of a shared quota can grow into the rest.
const MOST_SHARES: f64 = 1.6;
/// The shortest span of a job that has little of the quota, in planned shares.
const CROWDED_SHARES: f64 = 0.4;
/// The share of groups that are cut short. The first merges have little to choose from, so more than half is better.
const SHORT_SHARE: f64 = 0.6;

/// What a horizon is worked out from.
pub(super) struct Fleet<'a> {
    pub board: &'a Board,
    pub running: &'a BTreeMap<Ticket, Attempt>,
    pub slots: &'a Slots,
    pub reads: &'a Reads,
    pub pace: &'a Pace,
}

#[derive(Debug)]
pub(super) struct Horizon {
    passes: Vec<Pass>,
    /// For each step, the bytes of its pass that come before its middle.
    places: Vec<f64>,
    workers: f64,
    longest_s: f64,
}

#[derive(Clone, Debug, Default)]
struct Pass {
    bytes: f64,
    /// The reads that its groups set off as they end.
    reads_after: f64,
    horizon_s: f64,
    /// Until when the horizon holds, and for how many more spans. Each one moves it a little, being rounded.
    fresh_until_s: f64,
    fresh_for: usize,
}

impl Horizon {
    pub fn new(steps: &[Step], outlook: &[PassOutlook], workers: u32, longest_s: f64) -> Self {
        let mut horizon = Self {
            passes: Vec::new(),
            places: Vec::new(),
            workers: workers.into(),
            longest_s,
        };
        horizon.replan(steps, outlook);
        horizon
    }

    /// Takes in all the `steps` that there now are, and the `outlook` for those to come.
    pub fn replan(&mut self, steps: &[Step], outlook: &[PassOutlook]) {
        let planned = steps
            .iter()
            .map(|step| usize::from(step.pass) + 1)
            .max()
            .unwrap_or(0);
        let mut expected = vec![PassOutlook::default(); planned.max(outlook.len())];
        self.places.clear();
        for step in steps {
            let pass = &mut expected[usize::from(step.pass)];
            self.places.push(pass.bytes as f64 + bulk_bytes(step) / 2.0);
            if step.kind.is_bulk() {
                pass.bytes += bulk_bytes(step) as u64;
                pass.cells += u64::from(step.cells);
                pass.opens = pass.opens.max(step.opens);
            }
        }
        for (pass, outlook) in expected.iter_mut().zip(outlook) {
            pass.bytes = pass.bytes.max(outlook.bytes);
            pass.cells = pass.cells.max(outlook.cells);
            pass.opens = pass.opens.max(outlook.opens);
        }
        let last = expected.len().saturating_sub(1);
        let pass = |(number, pass): (usize, &PassOutlook)| {
            let digest_reads = if (1..last).contains(&number) {
                pass.cells as f64
            } else {
                0.0
            };
            // The last merge waits for every group, however they are spread.
            let next_opens = if number + 1 < last {
                expected[number + 1].opens
            } else {
                0
            };
            let reads_after = digest_reads + f64::from(next_opens) * self.workers;
            Pass {
                bytes: pass.bytes as f64,
                reads_after,
                ..Pass::default()
            }
        };
        self.passes = expected.iter().enumerate().map(pass).collect();
    }

    /// Call when cells have come back, which moves the horizon.
    pub fn forget(&mut self) {
        self.passes.iter_mut().for_each(|pass| pass.fresh_for = 0);
    }

    /// How many cells of step `id` a worker that starts now should get.
    pub fn span_cells(&mut self, now_s: f64, id: StepId, fleet: &Fleet<'_>) -> f64 {
        let step = &fleet.board.steps()[id];
        if !step.kind.is_bulk() {
            return 1.0;
        }
        let pass = &mut self.passes[usize::from(step.pass)];
        if now_s >= pass.fresh_until_s || pass.fresh_for == 0 {
            pass.horizon_s = level(now_s, step, fleet);
            // While the horizon is further than any span reaches, its exact place does not matter.
            let spare_s = (pass.horizon_s - now_s - 2.0 * self.longest_s) / 4.0;
            let free = (fleet.slots.usable() as usize).saturating_sub(fleet.running.len());
            (pass.fresh_until_s, pass.fresh_for) = (
                now_s + spare_s.max(FRESH_S),
                1 + free / 16 + spare_s as usize,
            );
        }
        pass.fresh_for -= 1;

        let cell_s = fleet.pace.cell_s(step);
        let share_cells = pass.bytes / self.workers / step.cell_bytes.max(1) as f64;
        // If a share takes several spans, those after the first start at different times anyway.
        let waves = (share_cells * cell_s / self.longest_s).max(1.0);
        let spread_s = fleet
            .reads
            .opening_s(pass.reads_after)
            .min(share_cells * cell_s)
            / waves;
        let place = (waves * self.places[id] / pass.bytes).min(1.0);
        let length_s =
            self.longest_s.min(pass.horizon_s - now_s) + spread_s * (place - SHORT_SHARE);
        // Slots that a job leaves free on a shared quota are not wasted, so short spans would only cost openings.
        let least_cells = (1.0 - fleet.reads.share) * CROWDED_SHARES * share_cells / waves;
        (length_s.min(self.longest_s) / cell_s)
            .max(least_cells)
            .min((share_cells * MOST_SHARES).ceil())
    }
}

fn bulk_bytes(step: &Step) -> f64 {
    if step.kind.is_bulk() {
        f64::from(step.cells) * step.cell_bytes.max(1) as f64
    } else {
        0.0
    }
}

/// When all slots would finish downloading the work of `step`'s pass and those before it.
fn level(
    now_s: f64,
    step: &Step,
    Fleet {
        board,
        running,
        slots,
        reads,
        pace,
    }: &Fleet<'_>,
) -> f64 {
    let backlog = board
        .backlog()
        .filter(|(other, _)| other.pass <= step.pass && other.kind.is_bulk());
    let work_s: f64 = backlog
        .map(|(other, open)| f64::from(open) * pace.cell_s(other))
        .sum();
    // What has outlasted its time is likely to last as long again.
    let free_at = |attempt: &Attempt| {
        let expected_s = pace.expected_s(&board.steps()[attempt.span.step], attempt.cells());
        let due_s = attempt.started_s
            + if attempt.role == Role::Straggler {
                0.0
            } else {
                expected_s
            };
        now_s + (due_s - now_s).abs()
    };
    let unused = (running.len() as u32 + 2..=slots.usable())
        .map(|count| slots.scaled_up_s(count).max(now_s));
    let mut free_s: Vec<_> = [now_s]
        .into_iter()
        .chain(unused)
        .chain(running.values().map(free_at))
        .collect();
    free_s.sort_unstable_by(f64::total_cmp);

    let (mut opening_s, mut sum_s, mut level_s) = (reads.next_opening_s(), work_s, f64::INFINITY);
    let half_cell_s = pace.cell_s(step) / 2.0;
    for (free_s, count) in free_s.into_iter().zip(1..) {
        let start_s = free_s.max(opening_s);
        if start_s + half_cell_s >= level_s {
            break;
        }
        opening_s = opening_s.max(start_s - READ_AHEAD_S) + reads.opening_s(step.opens.into());
        sum_s += start_s;
        level_s = sum_s / f64::from(count);
    }
    level_s
}
