//! Replays many fault histories on all cores: `histories [COUNT [FIRST_SEED [FAMILY]]]`.
//! [`Family::ALL`] has the families' names.
//!
//! Build it with `--profile checked`, which keeps the assertions on invariants.
//!
//! Each failure prints its seed. To see one history unfold, set `SKYSORT_LOG` to `debug`, or to
//! `trace` for every write and invocation too.

use std::error::Error;
use std::fmt;
use std::num::ParseIntError;
use std::process::ExitCode;

use rayon::prelude::*;
use skysort_sim::history::Family;
use tokio::time::Instant;
use tracing_subscriber::filter::LevelFilter;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;

/// Stamps the log with virtual seconds.
struct VirtualClock(Instant);

impl FormatTime for VirtualClock {
    fn format_time(&self, writer: &mut Writer<'_>) -> fmt::Result {
        write!(writer, "{:9.3}", self.0.elapsed().as_secs_f64())
    }
}

fn argument(number: usize, default: u64) -> Result<u64, ParseIntError> {
    std::env::args()
        .nth(number)
        .map_or(Ok(default), |text| text.parse())
}

fn main() -> Result<ExitCode, Box<dyn Error>> {
    let count = argument(1, 100_000)?;
    let first = argument(2, 0)?;
    let name = std::env::args().nth(3).unwrap_or("plain".to_owned());
    let (_, family) = (Family::ALL.into_iter().find(|&(known, _)| known == name))
        .ok_or(format!("no family of histories is called {name}"))?;
    if let Ok(Ok(level)) = std::env::var("SKYSORT_LOG").map(|text| text.parse::<LevelFilter>()) {
        tracing_subscriber::fmt()
            .log_internal_errors(false)
            .with_max_level(level)
            .with_timer(VirtualClock(Instant::now()))
            .init();
    }
    let endings: Vec<_> = (first..first + count)
        .into_par_iter()
        .filter_map(|seed| {
            family
                .replay(seed)
                .inspect_err(|failure| println!("{failure}"))
                .ok()
        })
        .collect();
    let invocations: u64 = endings.iter().map(|ending| ending.invocations).sum();
    let commands: usize = endings.iter().map(|ending| ending.commands).sum();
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
