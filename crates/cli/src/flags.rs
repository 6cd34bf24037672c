//! The flags that several commands share, and the parsers of their values.

mod table;

use std::str::FromStr;
use std::time::Duration;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::{Args, value_parser};
use skysort_engine::plan::{MAX_PASSES, Prefer};
use skysort_engine::result::{Fixed, Layout};
use skysort_engine::spec::{Conflict, Filter, Glob, JobSpec, Keys};
use skysort_engine::units::{parse_rate, parse_size, parse_time};
use skysort_engine::{Client, Driver, Error, ErrorKind, Settings, aws};

pub use self::table::{FormatName, TableFlags, compression};
use crate::progress::Display;
use crate::{interrupt, log};

/// How bytes divide into records and keys.
#[derive(Args, Clone, Copy, Debug)]
#[command(next_help_heading = "Fixed-width records")]
pub struct LayoutFlags {
    /// Bytes in each record, counting any line ending [default: 100; to sort, each file must then
    /// show that]
    #[arg(long, value_name = "BYTES")]
    record_size: Option<usize>,
    /// Bytes in a record before its key
    #[arg(long, default_value_t = 0, value_name = "BYTES")]
    key_offset: usize,
    /// Bytes in the key, which compare as unsigned numbers from first to last
    #[arg(long, default_value_t = 10, value_name = "BYTES")]
    key_size: usize,
}

impl LayoutFlags {
    /// The layout, if the three flags make one.
    pub fn layout(self) -> Result<Layout, Error> {
        self.fixed().map(Layout::Fixed)
    }

    /// The records that the three flags describe.
    pub fn fixed(self) -> Result<Fixed, Error> {
        let size = self.record_size.unwrap_or(Layout::default().record_size());
        Fixed::new(size, self.key_offset, self.key_size)
            .map_err(|error| ErrorKind::Usage.error(Conflict::Layout(error)))
    }

    /// Says in `spec` what the flags ask for.
    pub fn describe(self, spec: &mut JobSpec) {
        spec.source.record_size = self.record_size;
        (spec.order.key_offset, spec.order.key_size) = (self.key_offset, self.key_size);
    }

    /// Fails if the three flags describe records, although the `other` flag says that they are
    /// rows.
    pub fn refuse_beside(self, other: &'static str) -> Result<(), Error> {
        if self.layout().is_ok_and(|it| it == Layout::default()) {
            return Ok(());
        }
        Err(ErrorKind::Usage.error(Conflict::LayoutOfTable(other)))
    }
}

/// Which files under an INPUT count.
#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "Files")]
pub struct FilterFlags {
    /// Take only files whose path under INPUT matches, where * matches / too; may be repeated
    #[arg(long, value_name = "GLOB", requires = "input")]
    include: Vec<Glob>,
    /// Leave out files whose path under INPUT matches; may be repeated
    #[arg(long, value_name = "GLOB", requires = "input")]
    exclude: Vec<Glob>,
}

impl From<FilterFlags> for Filter {
    fn from(FilterFlags { include, exclude }: FilterFlags) -> Self {
        Self {
            include,
            exclude,
            roster: None,
        }
    }
}

/// Where the work runs.
#[derive(Args, Clone, Debug, Default)]
#[command(next_help_heading = "Workers")]
pub struct WorkerFlags {
    /// The most workers that run at once [default: the planner chooses]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    workers: Option<u32>,
    /// Each worker's memory, such as 512MiB; on Lambda, at most the function's
    #[arg(long, value_name = "SIZE", value_parser = parse_positive_size)]
    memory: Option<u64>,
    /// The Lambda function that does the work on s3:// paths [default: skysort]
    #[arg(long, value_name = "NAME", conflicts_with = "local")]
    function: Option<String>,
    /// Work on s3:// paths with processes on this machine, not on Lambda
    #[arg(long)]
    local: bool,
    /// For the planner: bytes a second that a worker moves each way [default: 75MiB on S3]
    #[arg(long, value_name = "RATE", value_parser = parse_finite_rate, hide_short_help = true)]
    worker_link: Option<f64>,
    /// For the planner: reads that the store serves [default: 5500 on S3]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..), hide_short_help = true)]
    reads_per_second: Option<u32>,
    /// For the planner: writes that the store serves [default: 3500 on S3]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..), hide_short_help = true)]
    writes_per_second: Option<u32>,
}

impl WorkerFlags {
    /// The flags that name only a `function`.
    pub fn of(function: Option<String>) -> Self {
        Self {
            function,
            ..Self::default()
        }
    }
}

/// Where a sort's workers and its driver run.
#[derive(Args, Clone, Debug)]
pub struct PlaceFlags {
    #[command(flatten)]
    workers: WorkerFlags,
    /// Where the job is driven from; in the cloud it goes on without this machine [default: cloud, where the
    /// deployment allows]
    #[arg(long, env = "SKYSORT_DRIVER", hide_env_values = true, value_parser = driver(), help_heading = "Workers")]
    driver: Option<Driver>,
}

impl From<WorkerFlags> for PlaceFlags {
    fn from(workers: WorkerFlags) -> Self {
        let driver = None;
        Self { workers, driver }
    }
}

/// Whose account, and where.
#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "AWS")]
pub struct AwsFlags {
    /// Profile in the AWS configuration files [default: as for the AWS CLI]
    #[arg(long, value_name = "NAME")]
    profile: Option<String>,
    /// Region of the function and the buckets [default: as for the AWS CLI]
    #[arg(long, value_name = "NAME")]
    region: Option<String>,
    /// Endpoint to use in place of AWS's own
    #[arg(long, value_name = "URL")]
    endpoint_url: Option<String>,
}

impl From<AwsFlags> for aws::Settings {
    fn from(
        AwsFlags {
            profile,
            region,
            endpoint_url,
        }: AwsFlags,
    ) -> Self {
        Self {
            profile,
            region,
            endpoint_url,
        }
    }
}

/// How the store and the functions are reached.
#[derive(Args, Clone, Debug)]
pub struct AccessFlags {
    #[command(flatten)]
    aws: AwsFlags,
    /// How long to keep trying a store or a function service that does not answer [default: 5m]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    patience: Option<Duration>,
}

impl AccessFlags {
    /// A client that shows its progress on `display`, and that Ctrl-C interrupts.
    pub fn client(self, place: impl Into<PlaceFlags>, display: Display) -> std::io::Result<Client> {
        let PlaceFlags { workers, driver } = place.into();
        let settings = Settings {
            aws: self.aws.into(),
            patience: self.patience.unwrap_or(Settings::default().patience),
            outwaits_quota: self.patience.is_none(),
            function: workers.function,
            local: workers.local,
            driver,
            workers: workers.workers,
            memory_bytes: workers.memory,
            link_bytes_per_s: workers.worker_link,
            reads_per_s: workers.reads_per_second.map(f64::from),
            writes_per_s: workers.writes_per_second.map(f64::from),
            log: log::filter(),
            program: std::env::current_exe()?,
        };
        Ok(Client::new(
            settings,
            move |event| display.show(event),
            interrupt::listen()?,
        ))
    }
}

/// A forced number of passes, or `auto`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Passes(pub Option<u8>);

impl FromStr for Passes {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.parse() {
            Ok(count @ 1..=MAX_PASSES) => Ok(Self(Some(count))),
            _ if text == "auto" => Ok(Self(None)),
            _ => Err(format!(
                "expected `auto` or a number from 1 to {MAX_PASSES}"
            )),
        }
    }
}

/// A parser of key distributions that help and completions can list.
pub fn keys() -> impl TypedValueParser<Value = Keys> {
    PossibleValuesParser::new(Keys::ALL.map(|(name, _)| name)).try_map(|name| name.parse())
}

/// A parser of `--prefer`, whose values help and completions can list.
pub fn prefer() -> impl TypedValueParser<Value = Prefer> {
    PossibleValuesParser::new(["time", "cost"]).map(|name| match name.as_str() {
        "cost" => Prefer::Cost,
        _ => Prefer::Time,
    })
}

/// A parser of `--driver`, whose values help and completions can list.
pub fn driver() -> impl TypedValueParser<Value = Driver> {
    PossibleValuesParser::new(["cloud", "laptop"]).map(|name| match name.as_str() {
        "cloud" => Driver::Cloud,
        _ => Driver::Laptop,
    })
}

/// Reads a size such as `10GB` or `2GiB`, but not zero.
pub fn parse_positive_size(text: &str) -> Result<u64, String> {
    parse_size(text)
        .ok()
        .filter(|bytes| *bytes > 0)
        .ok_or("expected a size above zero, such as 250MB or 2GiB".into())
}

/// Reads an amount such as `20` or `$0.50`.
pub fn parse_dollars(text: &str) -> Result<f64, String> {
    let dollars = text.strip_prefix('$').unwrap_or(text).parse().ok();
    dollars
        .filter(|dollars| (0.0..f64::INFINITY).contains(dollars))
        .ok_or("expected dollars, such as 20 or 0.50".into())
}

/// Reads a rate such as `75MiB`, but not `unlimited`.
pub fn parse_finite_rate(text: &str) -> Result<f64, String> {
    let rate = parse_rate(text).ok().filter(|rate| rate.is_finite());
    rate.ok_or("expected a rate above zero, such as 75MiB or 600Mbit".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cost_limit_is_a_real_amount() {
        assert_eq!(parse_dollars("$0.50"), Ok(0.5));
        assert_eq!(parse_dollars("0"), Ok(0.0));
        for bad in ["", "-1", "NaN", "inf", "5 dollars"] {
            assert!(parse_dollars(bad).is_err(), "{bad}");
        }
    }

    #[test]
    fn passes_are_auto_or_in_range() {
        assert_eq!("auto".parse(), Ok(Passes(None)));
        assert_eq!("3".parse(), Ok(Passes(Some(3))));
        for bad in ["0", "7", "300", "two"] {
            assert!(bad.parse::<Passes>().is_err(), "{bad}");
        }
    }
}
