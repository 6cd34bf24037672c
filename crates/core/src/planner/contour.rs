//! Choosing how the sizes of a plan's splits differ.

use super::speed::Flow;
use crate::input::Contour;
use crate::plan::Plan;
use crate::platform::Platform;

/// With shorter runs there is too little to gain.
const LEAST_RUN_S: f64 = 1.0;
/// With fewer in a share, the others would have to grow too much.
const LEAST_SHARE_SPLITS: u32 = 3;
/// No split is smaller than this share of the one before it, in case a sorter is slower to finish a run than planned.
const LEAST_LAST_SHARE: f64 = 0.4;
/// With more small splits the others grow, and the repair of one of those holds up its group for longer.
const MOST_SMALL_SPLITS: u8 = 2;
/// The least time that a second small split must save each sorter.
const LEAST_SAVED_S: f64 = 0.3;
/// The scheduler spreads the sorters' ends over more runs' time than this by giving them unequal numbers of runs.
const MOST_SPREAD_RUNS: f64 = 3.0;

/// The contour for `plan`, whose sorters have this `flow` and make runs of `run_bytes` on average, and
/// of `most_factor` times that at most. It is even unless all start together, and each does one share in one span.
pub(super) fn contour(
    platform: &Platform,
    plan: &Plan,
    flow: Flow,
    run_bytes: f64,
    most_factor: f64,
) -> Contour {
    let sorters = Platform::busy_workers(plan.workers);
    let (share_splits, fan_in) = (plan.runs / sorters, plan.merges[0].fan_in);
    let speed = flow.speed(platform);
    let run_s = run_bytes / speed.steady();
    let share_s = run_s * f64::from(share_splits);
    // The last merge waits for every sorter.
    let openings = if plan.passes() > 2 {
        sorters * fan_in
    } else {
        0
    };
    let spread_s = f64::from(openings) / platform.intermediate_reads_per_s();
    let is_worthwhile = run_s >= LEAST_RUN_S && share_splits >= LEAST_SHARE_SPLITS;
    let spans_are_shares = sorters <= platform.burst_workers
        && fan_in.is_multiple_of(share_splits)
        && share_s + spread_s <= platform.longest_span_s()
        && spread_s <= MOST_SPREAD_RUNS * run_s;
    if !is_worthwhile || !spans_are_shares {
        return Contour::EVEN;
    }
    // A last run that is any smaller would wait for the upload of the one before it.
    let finishing_s = flow.finishing_s(platform, run_bytes);
    let last_share =
        (finishing_s + run_bytes / speed.uploading_one) / (finishing_s + run_bytes / speed.making);
    // The link may be slower than the guess, and then the processor does not count.
    let last_share = last_share.max(flow.upload_ratio());
    let tapering = |more_small_splits| Contour {
        share_splits,
        last_percent: (100.0 * last_share.clamp(LEAST_LAST_SHARE, 1.0)) as u8,
        more_small_splits,
        rise_percent: (100.0 * spread_s / (share_s - spread_s / 2.0)) as u8,
    };
    let pays = |it: &Contour| {
        let last_s = it.last_factor() * run_s;
        let saved_s = last_s * (1.0 - last_share);
        // A last merge would wait for every repair of the larger splits.
        it.more_small_splits == 0 || saved_s >= LEAST_SAVED_S && plan.passes() > 2
    };
    (0..MOST_SMALL_SPLITS)
        .map(tapering)
        .take_while(|it| it.largest_factor() <= most_factor && pays(it))
        .last()
        .unwrap_or(Contour::EVEN)
}
