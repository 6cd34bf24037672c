//! The conditions that the stand-in shares with the simulator.

use std::{num::NonZeroU32, str::FromStr, time::Duration};

use clap::{Args, value_parser};
use serde::{Deserialize, Serialize};
use skysort_units::{parse_rate, parse_time};

use super::{faults::StoreFaults, functions::FunctionConditions, parse::from_arguments};

/// How every scratch bucket's name starts.
const SCRATCH_PREFIX: &str = "skysort-scratch-";

/// The limits and faults of a cloud, whether stand-in or simulated.
#[derive(Args, Clone, Debug, Deserialize, Serialize)]
#[command(next_help_heading = "Cloud conditions")]
pub struct Conditions {
    /// Bytes a second that each worker can move each way, or `unlimited`
    #[arg(long, default_value = "75MiB", value_parser = parse_rate, value_name = "RATE")]
    #[serde(with = "rate")]
    pub link: f64,
    /// Make a worker's link this times its memory in GiB, up to --link
    #[arg(long, default_value = "unlimited", value_parser = parse_rate, value_name = "RATE")]
    #[serde(with = "rate")]
    pub link_per_gib: f64,
    /// Make a worker's downloads and uploads share one --link
    #[arg(long)]
    pub shared_link: bool,
    /// Bytes a second that one of a worker's connections to the store can carry each way
    #[arg(long, default_value = "unlimited", value_parser = parse_rate, value_name = "RATE")]
    #[serde(with = "rate")]
    pub stream_rate: f64,
    /// Bytes a second at which the store makes one copy
    #[arg(long, default_value = "80MB", value_parser = parse_rate, value_name = "RATE")]
    #[serde(with = "rate")]
    pub copy_rate: f64,
    /// Round trip between workers and the store; a download moves one TCP window in each
    #[arg(long, default_value = "0ms", value_parser = parse_time, value_name = "TIME")]
    pub round_trip: Duration,
    /// Bytes a second that all other clients together can move each way, such as 20Mbit
    #[arg(long, default_value = "unlimited", value_parser = parse_rate, value_name = "RATE")]
    #[serde(with = "rate")]
    pub client_link: f64,
    /// Round trip between the cloud and clients that are not workers
    #[arg(long, default_value = "0ms", value_parser = parse_time, value_name = "TIME")]
    pub client_round_trip: Duration,
    /// Median time to the store's first byte; the tail scales with it
    #[arg(long, default_value = "30ms", value_parser = parse_time, value_name = "TIME")]
    pub latency: Duration,
    /// Reads that one partition serves each second
    #[arg(long, default_value_t = 5500, value_parser = value_parser!(u32).range(1..), value_name = "N")]
    pub reads_per_second: u32,
    /// Writes that one partition serves each second
    #[arg(long, default_value_t = 3500, value_parser = value_parser!(u32).range(1..), value_name = "N")]
    pub writes_per_second: u32,
    /// Number of rate limits that folders are hashed onto, or `per-prefix` for one each
    #[arg(long, default_value = "1", value_name = "N|per-prefix")]
    pub partitions: Partitions,
    /// Make all buckets draw on one pair of rate limits, and the rival with them
    #[arg(long)]
    pub shared_limits: bool,
    /// Reads a second that someone else takes from each partition, except in scratch buckets
    #[arg(long, default_value_t = 0, value_name = "N")]
    pub rival_reads: u32,
    /// How long the rival reads each time that it comes
    #[arg(long, default_value = "1m", value_parser = parse_time, value_name = "TIME")]
    pub rival_on: Duration,
    /// How long the rival stays away, at the start and after each --rival-on
    #[arg(long, default_value = "0ms", value_parser = parse_time, value_name = "TIME")]
    pub rival_off: Duration,
    /// Buckets for intermediates that come with the function, each with rate limits of its own
    #[arg(long, default_value_t = 16, value_name = "N")]
    pub scratch_buckets: u32,
    /// Close a store connection on which the client neither reads nor writes for this long
    #[arg(long, default_value = "20s", value_parser = parse_time, value_name = "TIME")]
    pub idle_timeout: Duration,
    /// Seed of every random delay and fault
    #[arg(long, default_value_t = 0, value_name = "N")]
    pub seed: u64,
    /// The limits and faults of the function service.
    #[command(flatten)]
    #[serde(skip)]
    pub functions: FunctionConditions,
    /// The faults of the store.
    #[command(flatten)]
    pub faults: StoreFaults,
}

impl Conditions {
    /// The bytes a second that a worker with `memory_bytes` can move each way.
    pub fn link_of(&self, memory_bytes: u64) -> f64 {
        let gib = memory_bytes as f64 / f64::from(1 << 30);
        self.link.min(self.link_per_gib * gib)
    }

    /// The reads a second that the rival takes from a partition, `elapsed` after the cloud's start.
    pub fn rival_reads_at(&self, elapsed: Duration) -> u32 {
        let period = self.rival_off + self.rival_on;
        match elapsed.as_nanos().checked_rem(period.as_nanos()) {
            Some(into_period) if into_period >= self.rival_off.as_nanos() => self.rival_reads,
            _ => 0,
        }
    }

    pub(crate) fn is_scratch_bucket(&self, bucket: &str) -> bool {
        bucket.starts_with(SCRATCH_PREFIX)
            && self
                .scratch_bucket_names()
                .iter()
                .any(|name| name == bucket)
    }

    /// Which of the scratch buckets `bucket` is, if it is one.
    pub fn scratch_number(&self, bucket: &str) -> Option<u32> {
        let number = bucket.strip_prefix(SCRATCH_PREFIX)?.parse().ok();
        number.filter(|&it| it < self.scratch_buckets)
    }

    /// The names of the scratch buckets.
    pub fn scratch_bucket_names(&self) -> Vec<String> {
        (0..self.scratch_buckets)
            .map(|number| format!("{SCRATCH_PREFIX}{number}"))
            .collect()
    }
}

impl Default for Conditions {
    fn default() -> Self {
        from_arguments([]).expect("the defaults parse")
    }
}

/// How the store's rate limits are divided among folders.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Partitions {
    /// Folders are hashed onto this many limits.
    Hashed(NonZeroU32),
    /// Each folder has a limit of its own.
    PerPrefix,
}

impl FromStr for Partitions {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "per-prefix" => Ok(Self::PerPrefix),
            _ => text
                .parse()
                .map(Self::Hashed)
                .map_err(|_| format!("`{text}` is not a count from 1, or per-prefix")),
        }
    }
}

/// JSON has no infinity: an unlimited rate travels as `null`.
pub(super) mod rate {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(rate: &f64, serializer: S) -> Result<S::Ok, S::Error> {
        rate.is_finite().then_some(rate).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<f64, D::Error> {
        Ok(Option::deserialize(deserializer)?.unwrap_or(f64::INFINITY))
    }
}
