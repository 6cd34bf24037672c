//! Groups that will be ready long after the others, since a sorter of theirs is being replaced.
//!
//! Such a group has little time until the horizon, and so needs many slots at once. Keeping them idle
//! until then would waste them. So as many spans of other groups are cut to end just then. What those slots
//! lose either way is made up by longer spans for the others.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Tuning;
use super::sizing::Inputs;
use crate::attempts::Attempt;
use crate::step::{Step, StepId};

/// A span that is only a few times as long as its own edges would waste more than it saves.
const SHORT_SPAN_EDGES: u32 = 3;
/// Reserved slots put off the level, and a later level takes fewer of them. So many rounds close in on it.
const RESERVING_ROUNDS: u32 = 4;

/// A group that cannot be merged yet.
#[derive(Clone, Copy, Debug)]
struct Awaited {
    ready_at: Duration,
    /// The time that one worker would take for its merge.
    work: Duration,
}

/// The horizon of `step`'s pass, whose slots would be full at `level`, and the ends of the spans that are to
/// be short of that. The pass before it and the pass itself have so many `bytes`.
pub(super) fn allow_for(
    now: Duration,
    step: &Step,
    level: Duration,
    bytes: (f64, f64),
    inputs: &Inputs<'_>,
    tuning: &Tuning,
) -> (Duration, Vec<Duration>) {
    let slots = inputs.concurrency.usable();
    let groups = awaited(now, step, bytes, inputs);
    // Where the store spreads the starts over half of the pass, groups are ready by their turn.
    let is_paced =
        2 * inputs.admission.time_for(step.opens.into()) * slots >= level.saturating_sub(now);
    let Some(last) = groups.first().filter(|_| !is_paced) else {
        return (level, Vec::new());
    };
    let cell = inputs.speeds.cell_time(step);
    // The pass cannot end before that group. Longer spans then leave slots idle for it.
    if last.ready_at + cell > level {
        return (last.ready_at + cell, Vec::new());
    }
    let end = |it: &Attempt| it.estimated_end(&inputs.board.steps()[it.span.step], inputs.speeds);
    let is_own = |it: &&Attempt| it.launch.pass == step.pass && it.launch.kind.is_bulk();
    let owners = || inputs.attempts.values().filter(|it| it.owns());
    let idle = (slots as usize).saturating_sub(inputs.attempts.len());
    let others = owners().filter(|it| !is_own(it)).map(end);
    let mut frees = Vec::from_iter(others.chain(std::iter::repeat_n(now, idle + 1)));
    let middle = frees.len() / 2;
    let usual = now.max(*frees.select_nth_unstable(middle).1) + preparing_time(step, inputs);
    let least = SHORT_SPAN_EDGES * inputs.speeds.usual_span_time(step, 0);
    let late_after = usual + least.max(level.saturating_sub(usual).mul_f64(tuning.late_share));
    let late = &groups[..groups.partition_point(|it| it.ready_at > late_after)];
    let returning = owners().filter(is_own).map(end).collect();
    (level, short_ends(late, level, cell, returning))
}

/// Puts off the ascending times `free_at` of the slots that the awaited groups need, to be merged by the level to which
/// they `fill`. Such a slot stands idle until its group is ready, or spends that time on a short span, whose edges are lost.
pub(super) fn reserve(
    free_at: &mut [Duration],
    fill: impl Fn(&[Duration]) -> Duration,
    (now, step, bytes): (Duration, &Step, (f64, f64)),
    inputs: &Inputs<'_>,
) {
    let groups = awaited(now, step, bytes, inputs);
    if groups.is_empty() {
        return;
    }
    let speeds = inputs.speeds;
    let (cell, edge) = (speeds.cell_time(step), speeds.usual_span_time(step, 0));
    let lost = |wait: Duration| match wait > SHORT_SPAN_EDGES * edge {
        true => edge + speeds.lag_time(step, speeds.without_lag(step, wait - edge)),
        false => wait,
    };
    let unreserved = free_at.to_vec();
    for _ in 0..RESERVING_ROUNDS {
        let level = fill(free_at);
        free_at.copy_from_slice(&unreserved);
        let in_time = free_at.partition_point(|&free| free + cell / 2 < level);
        let (mut slots, mut wanted) = (free_at[..in_time].iter_mut().rev(), 0.0);
        for group in &groups {
            let time = speeds.without_lag(step, level.saturating_sub(group.ready_at));
            wanted += group.work.div_duration_f64(time.max(cell));
            for free in slots.by_ref().take(wanted as usize) {
                *free += lost(group.ready_at.saturating_sub(*free));
            }
            wanted = wanted.fract();
        }
        free_at.sort_unstable();
    }
}

/// The groups of `step`'s pass whose last sources are being made, the latest first.
fn awaited(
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

/// When the next spans should end, the earliest first, so that the `late` groups have the slots to be merged by
/// the `horizon`. The spans that are `returning` at those times count towards that.
fn short_ends(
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_group_gets_as_many_slots_as_it_needs_beside_those_that_return_in_time() {
        let seconds = Duration::from_secs;
        let group = |ready_s| Awaited {
            ready_at: seconds(ready_s),
            work: seconds(20),
        };
        let ends = |returning_s: &[u64]| {
            let returning = returning_s.iter().copied().map(seconds).collect();
            let ends = short_ends(&[group(15), group(10)], seconds(20), seconds(1), returning);
            Vec::from_iter(ends.iter().map(Duration::as_secs))
        };
        assert_eq!(ends(&[20, 20]), [10, 10, 15, 15, 15, 15]);
        assert_eq!(ends(&[15, 9, 15, 20]), [10, 15, 15]);
    }
}
