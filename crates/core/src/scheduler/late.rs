//! Groups that will be ready long after the others, since a sorter of theirs is being replaced.
//!
//! Such a group has little time until the horizon, and so needs many slots at once. Keeping them idle
//! until then would waste them. So as many spans of other groups are cut to end just then.

use std::collections::BTreeMap;
use std::time::Duration;

use super::sizing::Inputs;
use crate::step::{Step, StepId};

/// A group that cannot be merged yet.
#[derive(Clone, Copy, Debug)]
pub(super) struct Awaited {
    pub ready_at: Duration,
    /// The time that one worker would take for its merge.
    pub work: Duration,
}

/// The groups of `step`'s pass whose last sources are being made, the latest first. The pass has so many `bytes`,
/// and the one before it `bytes_before`.
pub(super) fn awaited(
    now: Duration,
    step: &Step,
    (bytes_before, bytes): (f64, f64),
    inputs: &Inputs<'_>,
) -> Vec<Awaited> {
    let steps = inputs.board.steps();
    let mut ends = BTreeMap::<StepId, Duration>::new();
    for attempt in inputs.attempts.values().filter(|it| it.owns()) {
        let source = &steps[attempt.span.step];
        if source.kind.is_bulk() && source.pass + 1 == step.pass {
            let end = ends.entry(attempt.span.step).or_insert(now);
            *end = attempt.estimated_end(source, inputs.speeds).max(*end);
        }
    }
    let preparing = preparing_time(step, inputs);
    let group = |(source, end): (StepId, Duration)| {
        let share = steps[source].bytes_in(0..steps[source].cells) as f64 / bytes_before;
        Awaited {
            ready_at: end + preparing,
            work: inputs.speeds.time_for(step, (share * bytes) as u64),
        }
    };
    let mut groups = Vec::from_iter(ends.into_iter().map(group));
    groups.sort_by_key(|it| std::cmp::Reverse(it.ready_at));
    groups
}

/// The time from the end of a group's sources until the merge of `step` can start.
pub(super) fn preparing_time(step: &Step, inputs: &Inputs<'_>) -> Duration {
    let needs = step.needs.iter().map(|&need| &inputs.board.steps()[need]);
    let cuts = needs.filter(|need| !need.kind.is_bulk());
    cuts.map(|cut| inputs.speeds.usual_span_time(cut, 1)).sum()
}

/// When the next spans should end, the latest first, so that the `late` groups have the slots to be merged by
/// the `horizon`. The spans that are `returning` at those times count towards that.
pub(super) fn short_ends(
    late: &[Awaited],
    horizon: Duration,
    cell: Duration,
    mut returning: Vec<Duration>,
) -> Vec<Duration> {
    returning.sort_unstable();
    let mut ends = Vec::new();
    for group in late.iter().rev() {
        let time = horizon.saturating_sub(group.ready_at).max(cell);
        let slots = group.work.div_duration_f64(time).ceil() as usize;
        let timely = returning
            .partition_point(|&end| end <= group.ready_at + cell)
            .min(slots);
        returning.drain(..timely);
        ends.extend(std::iter::repeat_n(group.ready_at, slots - timely));
    }
    ends
}
