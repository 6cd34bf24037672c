//! Replays many fault histories on all cores: `histories [COUNT [FIRST_SEED]]`. Each failure prints its seed.

use std::process::ExitCode;

use rayon::prelude::*;
use skysort_sim::history::replay;

fn main() -> Result<ExitCode, std::num::ParseIntError> {
    let argument = |number, default| {
        std::env::args()
            .nth(number)
            .map_or(Ok(default), |text| text.parse::<u64>())
    };
    let (count, first) = (argument(1, 100_000)?, argument(2, 0)?);
    let replays = (first..first + count)
        .into_par_iter()
        .map(|seed| replay(seed, None));
    let endings: Vec<_> = replays
        .filter_map(|result| result.inspect_err(|failure| println!("{failure}")).ok())
        .collect();
    let invocations: u64 = endings.iter().map(|ending| ending.invocations).sum();
    let commands: u32 = endings.iter().map(|ending| ending.commands).sum();
    println!(
        "{} of {count} histories passed, with {commands} commands and {invocations} invocations",
        endings.len()
    );
    Ok(if endings.len() as u64 == count {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}
