//! Runs the lottery of random jobs on all cores: `lottery [COUNT [FIRST_SEED]]`.
//!
//! Each job that fails or is late is printed with the options of `skysort simulate` that repeat it.

use std::num::ParseIntError;
use std::process::ExitCode;

use rayon::prelude::*;
use skysort_sim::lottery::Case;

fn argument(number: usize, default: u64) -> Result<u64, ParseIntError> {
    std::env::args()
        .nth(number)
        .map_or(Ok(default), |text| text.parse())
}

/// The job's share of its limit, unless it failed.
fn run(seed: u64) -> Option<f64> {
    let case = Case::draw(seed);
    let verdict = case
        .run()
        .inspect_err(|error| println!("{error}\n  {case}"))
        .ok()?;
    if verdict.share_of_limit() > 1.0 {
        println!("{verdict}\n  {case}");
    }
    Some(verdict.share_of_limit())
}

fn main() -> Result<ExitCode, ParseIntError> {
    let count = argument(1, 500)?;
    let first = argument(2, 0)?;
    let mut shares: Vec<_> = (first..first + count)
        .par_bridge()
        .filter_map(run)
        .collect();
    shares.sort_by(f64::total_cmp);
    let in_time = shares.partition_point(|&share| share <= 1.0);
    println!(
        "Of {count} jobs, {} finished, and {in_time} within their limit.",
        shares.len()
    );
    if let Some(worst) = shares.last() {
        let median = shares[shares.len() / 2];
        println!("The median job took {median:.2} of its limit, and the worst {worst:.2}.");
    }
    Ok(if in_time as u64 == count {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}
