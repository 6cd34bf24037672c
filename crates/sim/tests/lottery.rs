//! A slice of the lottery: no job fails, and none is far slower than its links or its store allow.

#[path = "common/priority.rs"]
mod priority;

use priority::give_way;
use rayon::prelude::*;
use skysort_sim::lottery::Case;

/// Larger jobs take too long to simulate here. The `lottery` example runs them.
const LARGEST_BYTES: u64 = 50_000_000_000;
const CASES: usize = 16;

#[test]
fn small_jobs_on_random_clouds_finish_within_their_limits() {
    give_way();
    let cases = (0..)
        .map(Case::draw)
        .filter(|case| case.bytes() <= LARGEST_BYTES);
    let cases: Vec<_> = cases.take(CASES).collect();
    let complaint = |case: &Case| match case.run() {
        Ok(verdict) if verdict.share_of_limit() <= 1.0 => None,
        Ok(verdict) => Some(format!("{verdict}\n  {case}")),
        Err(error) => Some(format!("{error}\n  {case}")),
    };
    let complaints: Vec<_> = cases.par_iter().filter_map(complaint).collect();
    assert!(complaints.is_empty(), "{}", complaints.join("\n"));
}
