//! When each slot can start its next span, which [`sizing`](super::sizing) divides the work by.

use std::cmp::Ordering;
use std::time::Duration;

use super::sizing::Inputs;
use crate::attempts::{Attempt, Role};
use crate::step::Step;

/// A fault holds up a group if it strikes in so many of a span's last cells.
const LATE_CELLS: f64 = 3.0;
/// About the share of spans that meet a fault, counting their repairs' own.
const FAULT_SHARE: f64 = 0.03;

/// The slots, as a pass finds them.
pub(super) struct Slots {
    /// When each can start, in order.
    pub free_at: Vec<Duration>,
    /// The work that they have until they are free.
    pub work_under_way: Duration,
}

impl Slots {
    /// The slots for spans of `step`, whose pass has this `awaited_share` of its work in groups that
    /// are not ready. As large a share of the slots stays idle until they are.
    pub fn new(now: Duration, step: &Step, awaited_share: f64, inputs: &Inputs<'_>) -> Self {
        let concurrency = inputs.concurrency;
        let size = concurrency.size_of(step);
        let lag = super::late::preparing_time(step, inputs)
            .mul_f64(crate::x("NEW", 1.0) * crate::x("LAG", 1.5));
        let awaited_share = awaited_share * (1.0 - crate::x("NEW", 1.0));
        // A slot is warm if the worker that leaves it has the right size.
        let (mut warm, mut cold) = (Vec::new(), Vec::new());
        for attempt in inputs.attempts.values().filter(|it| it.holds_slot) {
            let is_warm = attempt.launch.memory_bytes == size;
            let slots = if is_warm { &mut warm } else { &mut cold };
            let is_source = attempt.launch.pass < step.pass;
            slots.push(free_at(now, attempt, inputs) + lag * is_source.into());
        }
        let work_under_way = warm.iter().chain(&cold).map(|&free| free - now).sum();
        let unused = (concurrency.usable() as usize).saturating_sub(warm.len() + cold.len());
        cold.extend(std::iter::repeat_n(now, unused.max(1)));
        cold.sort_unstable();
        // The first is the slot that is being filled.
        for (free, count) in cold.iter_mut().zip(warm.len() as u32 + 1..).skip(1) {
            *free = concurrency.scaled_up_at(now, size, count).max(*free);
        }
        let mut free_at = [warm, cold].concat();
        free_at.sort_unstable();
        let idle = (awaited_share * (free_at.len() - 1) as f64) as usize;
        let ready_at = ready_at(now, step, inputs);
        for free in free_at.iter_mut().rev().take(idle) {
            *free = ready_at.max(*free);
        }
        Self {
            free_at,
            work_under_way,
        }
    }
}

fn free_at(now: Duration, attempt: &Attempt, inputs: &Inputs<'_>) -> Duration {
    let due = match attempt.role {
        Role::Dismissed | Role::Stray => attempt.heard + attempt.renewal_pause(),
        _ => attempt.estimated_end(&inputs.board.steps()[attempt.span.step], inputs.speeds),
    };
    // What has outlasted its time is likely to last as long again.
    now + due.abs_diff(now)
}

/// About when the other groups of `step`'s pass will be ready: the mean time at which the workers
/// that they wait for end, what failed is made good, and their cuts are placed.
fn ready_at(now: Duration, step: &Step, inputs: &Inputs<'_>) -> Duration {
    let steps = inputs.board.steps();
    let needs = step.needs.iter().map(|&need| &steps[need]);
    let cuts = needs.filter(|need| !need.kind.is_bulk());
    let cutting: Duration = cuts.map(|cut| inputs.speeds.usual_span_time(cut, 1)).sum();
    let ready_after = |attempt: &Attempt| {
        let awaited = &steps[attempt.span.step];
        match awaited.pass.cmp(&step.pass) {
            Ordering::Less => {
                let late_share = (LATE_CELLS / f64::from(attempt.span.count())).min(1.0);
                let spans = f64::from(awaited.cells) / f64::from(attempt.span.count());
                let chance = (spans * FAULT_SHARE).min(1.0) * late_share;
                let repair = inputs.speeds.usual_span_time(awaited, 1).mul_f64(chance);
                Some(free_at(now, attempt, inputs) + repair + cutting)
            }
            Ordering::Equal if !awaited.kind.is_bulk() => Some(free_at(now, attempt, inputs)),
            _ => None,
        }
    };
    let owners = inputs.attempts.values().filter(|attempt| attempt.owns());
    let times = Vec::from_iter(owners.filter_map(ready_after));
    let sum: Duration = times.iter().sum();
    sum.checked_div(times.len() as u32).unwrap_or(now)
}
