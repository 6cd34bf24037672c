//! The options of `skysort local-cloud`, and the conditions that it shares with the simulator.

mod conditions;
mod drivers;
mod faults;
mod functions;
mod parse;

use std::{net::SocketAddr, num::NonZeroU32, path::PathBuf};

use clap::Args;
use serde::{Deserialize, Serialize};

pub use self::{
    conditions::{Conditions, Partitions},
    drivers::{DriverConditions, Strike},
    faults::StoreFaults,
    functions::FunctionConditions,
    parse::from_arguments,
};

/// How to start a stand-in cloud.
#[derive(Args, Clone, Debug, Deserialize, Serialize)]
#[group(id = "local-cloud-options")]
pub struct Options {
    /// Folder that holds the objects
    #[arg(long)]
    pub dir: PathBuf,
    /// Do not wait for the disk: for objects that need not outlast a power cut
    #[arg(long, conflicts_with = "fleet")]
    pub no_sync: bool,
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
    /// File that lists the fleet, one `ADDRESS [store|launcher|both]` a line; --listen must be one
    /// of them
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
    /// Stores that hold each object outside the scratch buckets [default: 2 with three stores or
    /// more, or else 1]
    #[arg(long, requires = "fleet", value_name = "N", help_heading = "Fleet")]
    pub copies: Option<NonZeroU32>,
    /// With one copy, if this shard's disk lacks acknowledged writes, give up all its objects and serve again
    #[arg(long, requires = "fleet", help_heading = "Fleet")]
    pub declare_lost: bool,
    /// Stores whose names one index lists; further stores get further indexes [default: 128, or 32
    /// with several copies]
    #[arg(long, value_parser = clap::value_parser!(u32).range(2..), value_name = "N", help_heading = "Fleet")]
    pub stores_per_index: Option<u32>,
    /// Requests to the Iceberg catalog that fail; three in four of those take effect, some of them late
    #[arg(long, default_value = "0%", value_parser = skysort_units::parse_share, value_name = "SHARE")]
    pub catalog_faults: f64,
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

fn parse_bucket(name: &str) -> Result<String, String> {
    match s3s::path::check_bucket_name(name) {
        true => Ok(name.to_owned()),
        false => Err(format!(
            "`{name}` is not a bucket name: use 3 to 63 lower-case letters, digits, dots and hyphens"
        )),
    }
}
