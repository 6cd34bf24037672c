//! When each slot can start its next span, which [`sizing`](super::sizing) divides the work by.

use std::time::Duration;

use super::sizing::Inputs;
use crate::attempts::{Attempt, Role};
use crate::step::Step;

/// The slots, as a pass finds them.
pub(super) struct Slots {
    /// When each can start, in order.
    pub free_at: Vec<Duration>,
    /// The work that they have until they are free.
    pub work_under_way: Duration,
}

impl Slots {
    /// The slots for spans of `step`. One that works on the pass before waits for a `handover` too.
    pub fn new(now: Duration, step: &Step, handover: Duration, inputs: &Inputs<'_>) -> Self {
        let concurrency = inputs.concurrency;
        let size = concurrency.size_of(step);
        // A slot is warm if the worker that leaves it has the right size.
        let (mut warm, mut cold) = (Vec::new(), Vec::new());
        for attempt in inputs.attempts.values().filter(|it| it.holds_slot) {
            let is_warm = attempt.launch.memory_bytes == size;
            let slots = if is_warm { &mut warm } else { &mut cold };
            let is_source = attempt.launch.pass < step.pass;
            slots.push(free_at(now, attempt, inputs) + handover * is_source.into());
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
