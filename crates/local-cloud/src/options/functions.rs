//! The options that set the function's limits and its workers' faults.

use std::path::PathBuf;
use std::time::Duration;

use clap::Args;
use skysort_core::cost::Architecture;
use skysort_core::functions::{MOST_WORKER_FUNCTIONS, worker_functions_for};
use skysort_units::{parse_share, parse_size, parse_time};

use super::drivers::DriverConditions;
use super::parse::from_arguments;

/// The function's limits and faults. A share is a probability from 0 to 1, drawn for each
/// invocation.
#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "Function limits and faults")]
pub struct FunctionConditions {
    /// The largest worker's memory; smaller sizes come as `deploy` makes them
    #[arg(long = "memory", value_name = "SIZE", default_value = "2GiB", value_parser = parse_size)]
    pub memory_bytes: u64,

    /// Hold each worker to Lambda's share of a processor: one for each 1,769 MiB of its memory
    #[arg(long)]
    pub limit_cpu: bool,

    /// Make processors this fast, by holding each worker to so much of that share
    #[arg(long, value_name = "SHARE", default_value = "100%", value_parser = parse_speed, requires = "limit_cpu")]
    pub cpu_speed: f64,

    /// The architecture that the function reports, which sets its price
    #[arg(long, value_name = "x86_64|arm64", value_parser = parse_architecture)]
    pub arch: Option<Architecture>,

    /// The most invocations that run at once; further ones get 429
    #[arg(long, value_name = "N", default_value_t = 2000)]
    pub concurrency: u32,

    /// The longest that an invocation may run
    #[arg(long, value_name = "TIME", default_value = "15m", value_parser = parse_time)]
    pub timeout: Duration,

    /// Functions that run workers [default: as many as `deploy` makes for --concurrency]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=i64::from(MOST_WORKER_FUNCTIONS)))]
    pub functions: Option<u32>,

    /// New workers that each function may start every 10 seconds; further invocations that need one get 429
    #[arg(long, value_name = "N", default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    pub scale_up: u32,

    /// How long an idle worker is kept for reuse
    #[arg(long, value_name = "TIME", default_value = "1m", value_parser = parse_time)]
    pub keep_warm: Duration,

    /// Share of invocations killed at a random moment
    #[arg(long, value_name = "SHARE", default_value = "0%", value_parser = parse_share)]
    pub kill: f64,

    /// Share of invocations whose link and CPU are five times slower
    #[arg(long, value_name = "SHARE", default_value = "0%", value_parser = parse_share)]
    pub slow: f64,

    /// Share of invocations that run out of memory at a random moment
    #[arg(long, value_name = "SHARE", default_value = "0%", value_parser = parse_share)]
    pub out_of_memory: f64,

    /// Workers with less memory than this hang for good after 0.3 s of work, as Lambda's can at their limit
    #[arg(long = "hang-below", value_name = "SIZE", default_value = "0B", value_parser = parse_size)]
    pub hang_below_bytes: u64,

    /// Share of invocations killed at a random moment, whose caller never gets an answer
    #[arg(long, value_name = "SHARE", default_value = "0%", value_parser = parse_share)]
    pub vanish: f64,

    /// Share of invocations frozen at a random moment, and woken after --pause-for
    #[arg(long, value_name = "SHARE", default_value = "0%", value_parser = parse_share)]
    pub pause: f64,

    /// How long a paused invocation stays frozen
    #[arg(long, value_name = "TIME", default_value = "30s", value_parser = parse_time)]
    pub pause_for: Duration,

    /// Share of invocations that are started a second time, at a random moment of the first
    #[arg(long, value_name = "SHARE", default_value = "0%", value_parser = parse_share)]
    pub invoke_twice: f64,

    /// Share of workers' uploads during which the worker is killed
    #[arg(long, value_name = "SHARE", default_value = "0%", value_parser = parse_share)]
    pub kill_mid_upload: f64,

    /// Share of workers' uploads after which the worker is killed, before it hears that the write
    /// landed
    #[arg(long, value_name = "SHARE", default_value = "0%", value_parser = parse_share)]
    pub kill_after_put: f64,

    /// Share of the running invocations that are killed together, once, at --mass-kill-after
    #[arg(long, value_name = "SHARE", default_value = "0%", value_parser = parse_share)]
    pub mass_kill: f64,

    /// When the mass kill comes, counted from the first invocation
    #[arg(long, value_name = "TIME", default_value = "5s", value_parser = parse_time)]
    pub mass_kill_after: Duration,

    /// Share of invocations that run on a worker of another version
    #[arg(long, value_name = "SHARE", default_value = "0%", value_parser = parse_share)]
    pub other_version: f64,

    /// The worker program of that other version
    #[arg(long, value_name = "FILE", requires = "other_version")]
    pub other_worker: Option<PathBuf>,

    /// Write a JSON line for each invocation, as it ends
    #[arg(long, value_name = "FILE")]
    pub invocation_log: Option<PathBuf>,

    /// The function that runs drivers.
    #[command(flatten)]
    pub drivers: DriverConditions,
}

impl FunctionConditions {
    /// How many times slower a slow invocation runs.
    pub const SLOWDOWN: u32 = 5;
    /// The period over which `scale_up` is counted.
    pub const SCALE_UP_PERIOD: Duration = Duration::from_secs(10);

    /// How many functions run workers.
    pub fn worker_functions(&self) -> u32 {
        (self.functions).unwrap_or_else(|| worker_functions_for(self.concurrency))
    }
}

impl Default for FunctionConditions {
    fn default() -> Self {
        from_arguments([]).expect("the defaults parse")
    }
}

fn parse_speed(text: &str) -> Result<f64, String> {
    let share = parse_share(text).map_err(|error| error.to_string())?;
    (share >= 0.01)
        .then_some(share)
        .ok_or_else(|| format!("`{text}` is under 1%"))
}

fn parse_architecture(name: &str) -> Result<Architecture, String> {
    serde_json::from_value(name.into()).map_err(|_| format!("`{name}` is not x86_64 or arm64"))
}
