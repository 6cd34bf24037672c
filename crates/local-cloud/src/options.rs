//! The options of `skysort local-cloud`, and the conditions that it shares with the simulator.

use std::{net::SocketAddr, num::NonZeroU32, path::PathBuf, str::FromStr, time::Duration};

use clap::{Args, Command, FromArgMatches, value_parser};
use serde::{Deserialize, Serialize};

use skysort_units::{parse_rate, parse_share, parse_time};

use crate::functions::FunctionConditions;

/// How every scratch bucket's name starts.
const SCRATCH_PREFIX: &str = "skysort-scratch-";

/// How to start a stand-in cloud.
#[derive(Args, Clone, Debug, Deserialize, Serialize)]
#[group(id = "local-cloud-options")]
pub struct Options {
    /// Folder that holds the objects
    #[arg(long)]
    pub dir: PathBuf,
    /// Address that serves S3 and Lambda
    #[arg(long, default_value = "127.0.0.1:0", value_name = "ADDRESS")]
    pub listen: SocketAddr,
    /// Create this bucket at start; may be repeated
    #[arg(long = "bucket", value_parser = parse_bucket, conflicts_with = "fleet", value_name = "NAME")]
    pub buckets: Vec<String>,
    /// Append a JSON line to this file for each store request
    #[arg(long, value_name = "FILE")]
    pub request_log: Option<PathBuf>,
    /// Serve HTTPS, with a certificate authority made at start
    #[arg(long)]
    pub tls: bool,
    /// With --tls, let workers use plain HTTP, which spares one machine their handshakes
    #[arg(long, requires = "tls")]
    pub plain_workers: bool,
    /// Workers whose store connections one process holds; further workers get further processes
    #[arg(long, default_value = "40", value_name = "N")]
    pub workers_per_process: NonZeroU32,
    /// Serve workers for the process that started this one, which sends orders on standard input
    #[arg(long, hide = true)]
    pub annex: bool,
    /// File that lists the fleet, one `ADDRESS [store|launcher|both]` a line; --listen must be one of them
    #[arg(
        long,
        value_name = "FILE",
        requires = "secret_file",
        help_heading = "Fleet"
    )]
    pub fleet: Option<PathBuf>,
    /// File that holds the secret from which all credentials are derived [default: a random secret]
    #[arg(long, value_name = "FILE", help_heading = "Fleet")]
    pub secret_file: Option<PathBuf>,
    /// If this shard's disk lacks acknowledged writes, give up all its objects and serve again
    #[arg(long, requires = "fleet", help_heading = "Fleet")]
    pub declare_lost: bool,
    /// The limits and faults.
    #[command(flatten)]
    pub conditions: Conditions,
}

impl Options {
    /// The default options for a cloud that keeps its objects in `dir`.
    pub fn new(dir: impl Into<PathBuf>) -> Self {
        Self {
            dir: dir.into(),
            ..from_arguments(["--dir", "."]).expect("the defaults parse")
        }
    }
}

/// The limits and faults of a cloud, whether stand-in or simulated.
#[derive(Args, Clone, Debug, Deserialize, Serialize)]
#[command(next_help_heading = "Cloud conditions")]
pub struct Conditions {
    /// Bytes a second that each worker can move each way, or `unlimited`
    #[arg(long, default_value = "75MiB", value_parser = parse_rate, value_name = "RATE")]
    #[serde(with = "rate")]
    pub link: f64,
    /// Make a worker's downloads and uploads share one --link
    #[arg(long)]
    pub shared_link: bool,
    /// Bytes a second that one of a worker's connections to the store can carry each way
    #[arg(long, default_value = "unlimited", value_parser = parse_rate, value_name = "RATE")]
    #[serde(with = "rate")]
    pub stream_rate: f64,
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
    #[arg(long, default_value_t = 0, value_name = "N")]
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

/// The faults of the store, and of the way to the function. They can be switched while the cloud runs.
///
/// Each share is a fraction from 0 to 1 of the requests that the fault can strike.
#[derive(Args, Clone, Debug, Deserialize, Serialize)]
#[command(next_help_heading = "Store faults")]
pub struct StoreFaults {
    /// Requests answered 503 SlowDown whatever the rate
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub slow_down: f64,
    /// Requests answered 500 InternalError, with no effect
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub internal_error: f64,
    /// Requests that stand still for --stall-time; a download does so at a random byte
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub stall: f64,
    /// Writes that take effect --stall-time before they are acknowledged
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub slow_ack: f64,
    /// Length of a stall or a slow acknowledgement
    #[arg(long, default_value = "10s", value_parser = parse_time, value_name = "TIME")]
    pub stall_time: Duration,
    /// Downloads whose connection closes at a random byte
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub cut_body: f64,
    /// Downloads with one bit flipped on the way
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub flip_byte: f64,
    /// Writes that take effect, after which the connection closes with no reply
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub lost_reply: f64,
    /// Conditional writes answered 409 ConditionalRequestConflict, with no effect
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub conflict: f64,
    /// Uploads answered 400 RequestTimeout, with no effect
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub request_timeout: f64,
    /// Uploads that stop at a random byte, with the connection left open and no reply
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub hang_upload: f64,
    /// Objects that are stored with no checksum, as S3 stored them before December 2024
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub drop_checksum: f64,
    /// Listing pages cut to a random length
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub short_page: f64,
    /// Keys of a bulk delete that fail and stay
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub failed_delete: f64,
    /// Uploads to --damage-keys that are acknowledged and then gone
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub lose_object: f64,
    /// Uploads to --damage-keys that are stored with one bit flipped
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub corrupt_object: f64,
    /// Objects can be lost or corrupted only if their key contains this text
    #[arg(long, default_value = "_work/", value_name = "TEXT")]
    pub damage_keys: String,
    /// The faults above strike only requests whose key or listing prefix contains this text
    #[arg(
        long,
        default_value = "",
        hide_default_value = true,
        value_name = "TEXT"
    )]
    pub fault_keys: String,
    /// Share of the rate limits that is left
    #[arg(long, default_value = "100%", value_parser = parse_share, value_name = "SHARE")]
    pub rate_left: f64,
    /// Close the connection of every store request without a reply
    #[arg(long)]
    pub outage: bool,
    /// Refuse the credentials of every client that is not a worker as expired
    #[arg(long)]
    pub expired_credentials: bool,
    /// Invocations that run to their end, but whose caller never gets the reply
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub swallow_reply: f64,
    /// Invocations whose caller's connection is closed while they run on
    #[arg(long, default_value = "0%", value_parser = parse_share, value_name = "SHARE")]
    pub cut_invoke: f64,
    /// How long after the request that happens; an earlier reply is cut as it leaves
    #[arg(long, default_value = "100ms", value_parser = parse_time, value_name = "TIME")]
    pub cut_invoke_after: Duration,
    /// For this long from the first Invoke, answer 403: the function's role cannot be assumed
    #[arg(long, default_value = "0ms", value_parser = parse_time, value_name = "TIME")]
    pub role_delay: Duration,
}

impl Default for StoreFaults {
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

fn parse_bucket(name: &str) -> Result<String, String> {
    match s3s::path::check_bucket_name(name) {
        true => Ok(name.to_owned()),
        false => Err(format!(
            "`{name}` is not a bucket name: use 3 to 63 lower-case letters, digits, dots and hyphens"
        )),
    }
}

/// Parses a group of options on its own, so that each default is written once, in its `arg` attribute.
pub fn from_arguments<'a, T: Args + FromArgMatches>(
    arguments: impl IntoIterator<Item = &'a str>,
) -> Result<T, clap::Error> {
    let command = T::augment_args(Command::new("local-cloud").no_binary_name(true));
    T::from_arg_matches(&command.try_get_matches_from(arguments)?)
}

/// JSON has no infinity: an unlimited rate travels as `null`.
mod rate {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(rate: &f64, serializer: S) -> Result<S::Ok, S::Error> {
        rate.is_finite().then_some(rate).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<f64, D::Error> {
        Ok(Option::deserialize(deserializer)?.unwrap_or(f64::INFINITY))
    }
}
