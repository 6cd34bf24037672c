//! `skysort simulate`.

use std::path::PathBuf;
use std::time::Duration;

use clap::{Args, value_parser};
use serde::Serialize;
use skysort_engine::cost::{InputReads, Prices};
use skysort_engine::plan::{Plan, Prefer, Tuning};
use skysort_engine::spec::{Compression, Format, Keys};
use skysort_engine::{Driver, Error, ErrorKind};
use skysort_local_cloud::Conditions;
use skysort_sim::{Arrival, Clicks, PassFigures, Scenario, SortedInput};

use crate::figures::{self, Bill, Figures};
use crate::flags::{self, FormatName, LayoutFlags, Passes, parse_finite_rate, parse_positive_size};
use crate::human;

const EXAMPLES: &str = "\
Examples:
  skysort simulate --size 10TB --kill 1% --slow 1%
  skysort simulate --size 1TB --concurrency 1000 --keys hot --json
  skysort simulate --size 10TB --sorted 9TB --keys clickstream
  skysort simulate --size 1TB --also 100GB@10s
  skysort simulate --size 10TB --format jsonl --compress gzip --to parquet";

/// The job to simulate. Unlike the stand-in's, its client is by default a laptop on a slow link.
#[derive(Args, Clone, Debug)]
#[command(
    after_help = EXAMPLES,
    mut_arg("client_link", |arg| arg.default_value("20Mbit")),
    mut_arg("client_round_trip", |arg| arg.default_value("80ms"))
)]
pub struct Simulate {
    /// Size of the input; of a table, as plain text (Parquet counts as CSV)
    #[arg(long, value_parser = parse_positive_size)]
    size: u64,
    /// Size of the input's files, likewise
    #[arg(long, value_name = "SIZE", default_value = "1GB", value_parser = parse_positive_size)]
    input_file_size: u64,
    /// Lay them out as Firehose does: with random names, in a folder for each hour of a week
    #[arg(long)]
    hourly_folders: bool,
    /// So much of the input is an earlier result, such as 9TB, or 10x1TB for ten. May be repeated
    #[arg(long, value_name = "[Nx]SIZE", value_parser = parse_sorted)]
    sorted: Vec<(u16, u64)>,
    /// Size of the records in each file of those results
    #[arg(long, value_name = "SIZE", default_value = "200MB", value_parser = parse_positive_size)]
    sorted_file_size: u64,
    /// Distribution of the keys
    #[arg(long, default_value = "uniform", value_parser = flags::keys())]
    keys: Keys,
    /// What the input is; a table is gen's clicks, sorted by user_id,ts
    #[arg(long, default_value = "fixed")]
    format: FormatName,
    /// The compression of the table, or of a result of fixed-width records [default: none; zstd for Parquet]
    #[arg(long, value_name = "CODEC", value_parser = flags::compression())]
    compress: Option<Compression>,
    /// Convert the table to this format
    #[arg(long, value_name = "FORMAT", value_parser = ["parquet"])]
    to: Option<String>,
    /// Jobs that start together, on one bucket and one quota
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u32).range(1..=1000))]
    jobs: u32,
    /// Another job of that size starts then, such as 100GB@30s. May be repeated
    #[arg(long, value_name = "SIZE@TIME", value_parser = parse_arrival)]
    also: Vec<Arrival>,
    /// The most workers that run at once [default: the planner chooses]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    workers: Option<u32>,
    /// Where the driver runs [default: as `sort` chooses]
    #[arg(long, value_name = "WHERE", value_parser = flags::driver())]
    driver: Option<Driver>,
    /// Close the laptop this long after its command, and leave the job to the cloud
    #[arg(long, value_name = "TIME", value_parser = skysort_engine::units::parse_time)]
    laptop_gone_after: Option<Duration>,
    /// How many times every record is read and written
    #[arg(long, value_name = "auto|N", default_value = "auto")]
    passes: Passes,
    /// Size of the result's files [default: the planner chooses]
    #[arg(long, value_name = "SIZE", value_parser = parse_positive_size)]
    file_size: Option<u64>,
    /// Which to put first; either gives way a little for much of the other
    #[arg(long, default_value = "time", value_parser = flags::prefer())]
    prefer: Prefer,
    /// For the planner, which is not told --link: bytes a second that a worker moves each way
    /// [default: 75MiB]
    #[arg(long, value_name = "RATE", value_parser = parse_finite_rate)]
    worker_link: Option<f64>,
    /// Give each worker a whole core, as the stand-in does, and not Lambda's share for its memory
    #[arg(long)]
    whole_cores: bool,
    /// Change one of the scheduler's settings; a time is in seconds. May be repeated
    #[arg(long, value_name = "NAME=NUMBER", value_parser = parse_setting)]
    tune: Vec<(String, f64)>,
    /// Write the job's report to this file, as `skysort report` would
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Print the figures as one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    layout: LayoutFlags,
    #[command(flatten)]
    conditions: Conditions,
}

#[derive(Serialize)]
struct Simulated<'a> {
    #[serde(flatten)]
    figures: Figures,
    /// The bill that the driver reported. The other is the true one.
    reported_dollars: f64,
    forecast_seconds: f64,
    forecast_dollars: f64,
    longest_invocation_seconds: f64,
    /// What crossed the laptop's link, both ways together.
    laptop_bytes: u64,
    /// From each job's own command to its manifest, if there are several.
    #[serde(skip_serializing_if = "Option::is_none")]
    job_seconds: Option<&'a [f64]>,
    plan: &'a Plan,
}

impl Simulate {
    /// Simulates the job, and prints what it took.
    pub fn run(self) -> anyhow::Result<()> {
        let layout = self.layout.layout()?;
        let table = self.table()?;
        let sorted = self.sorted_inputs(layout.unit(), table.is_some())?;
        let mut tuning = Tuning::DEFAULT;
        for (name, value) in &self.tune {
            tuning
                .set(name, *value)
                .map_err(|error| ErrorKind::Usage.error(format!("--tune {name}: {error}")))?;
        }
        let prices = Prices::lambda(self.conditions.functions.arch.unwrap_or_default());
        let run = skysort_sim::simulate(&Scenario {
            input_file_bytes: self.input_file_size,
            hourly_folders: self.hourly_folders,
            sorted,
            layout,
            table,
            compression: self
                .compress
                .filter(|_| table.is_none())
                .unwrap_or_default(),
            keys: self.keys,
            jobs: self.jobs,
            also: self.also,
            driver: self.driver,
            laptop_gone_after: self.laptop_gone_after,
            workers: self.workers,
            passes: self.passes.0,
            file_bytes: self.file_size,
            prefer: self.prefer,
            asks_status: self.report.is_some(),
            worker_link: self.worker_link,
            whole_cores: self.whole_cores,
            tuning,
            ..Scenario::new(self.size, self.conditions)
        })?;
        let (plan, seconds, bill) = (
            &run.plan,
            run.seconds,
            Bill::new(&prices.bill(run.usage, InputReads::default()), true),
        );
        if let Some((file, (output, status))) = self.report.zip(run.status.as_ref()) {
            let page = crate::report::render(output, status, true);
            crate::report::write(&page.into_string(), &file)?;
        }
        let job_seconds = Some(&run.job_seconds[..]).filter(|jobs| jobs.len() > 1);
        if self.json {
            figures::print_json(&Simulated {
                figures: Figures {
                    records: run.records,
                    bytes: run.input_bytes,
                    passes: (run.passes.iter().filter(|it| !it.starts_s.is_empty())).count(),
                    seconds,
                    bill,
                },
                reported_dollars: prices.dollars(&run.reported_usage),
                forecast_seconds: run.forecast.seconds,
                forecast_dollars: prices.dollars(&run.forecast.usage),
                longest_invocation_seconds: run.longest_invocation_s,
                laptop_bytes: run.laptop_bytes,
                job_seconds,
                plan,
            });
            return Ok(());
        }
        println!(
            "Simulated {} in {}: {seconds:.1} s",
            human::bytes(run.input_bytes),
            figures::plan_headline(plan)
        );
        for (work, pass) in figures::plan_passes(plan, run.record_bytes)
            .iter()
            .zip(&run.passes)
            .skip(plan.idle_passes())
        {
            println!("  {work}\n    {}", timeline(pass));
        }
        if let Some(jobs) = job_seconds {
            let times: Vec<_> = jobs.iter().map(|it| format!("{it:.1} s")).collect();
            println!(
                "That was the first job. From their own commands, all took {}",
                times.join(", ")
            );
        }
        println!("{bill}");
        Ok(())
    }

    /// The earlier results that the flags describe, whose records have `record_bytes`.
    fn sorted_inputs(&self, record_bytes: u64, is_table: bool) -> Result<Vec<SortedInput>, Error> {
        let sizes = (self.sorted.iter()).flat_map(|&(count, bytes)| vec![bytes; count.into()]);
        let rest = sizes.clone().try_fold(self.size, u64::checked_sub);
        if rest.is_none() || sizes.clone().any(|bytes| is_table || bytes < record_bytes) {
            return Err(ErrorKind::Usage.error(
                "--sorted takes results of one or more fixed-width records, which are part of --size",
            ));
        }
        Ok(Vec::from_iter(sizes.map(|bytes| SortedInput {
            bytes,
            file_bytes: self.sorted_file_size,
            after_files: 0,
        })))
    }

    /// The table that the flags describe, unless the records have a fixed width.
    fn table(&self) -> Result<Option<Clicks>, Error> {
        let refuse = |why| Err(ErrorKind::Usage.error(why));
        let format = match self.format.of_table() {
            None if self.compress == Some(Compression::Gzip) || self.to.is_some() => {
                return refuse("--compress gzip and --to are for tables: pass --format too");
            }
            None => return Ok(None),
            Some(Format::Lines) => {
                return refuse("--format lines has no columns to sort clicks by");
            }
            Some(format) => format,
        };
        self.layout.refuse_beside("this --format")?;
        let usual = match format {
            Format::Parquet => Compression::Zstd,
            _ => Compression::None,
        };
        Ok(Some(Clicks {
            format,
            compression: self.compress.unwrap_or(usual),
            to_parquet: self.to.is_some(),
        }))
    }
}

fn parse_arrival(text: &str) -> Result<Arrival, String> {
    let (size, time) =
        (text.split_once('@')).ok_or("expected a size and a time, such as 100GB@30s")?;
    Ok(Arrival {
        bytes: parse_positive_size(size)?,
        at: skysort_engine::units::parse_time(time)?,
    })
}

fn parse_sorted(text: &str) -> Result<(u16, u64), String> {
    let (count, size) = text.split_once('x').unwrap_or(("1", text));
    let count =
        (count.parse()).map_err(|_| "expected a size, or a count and a size such as 10x1TB")?;
    Ok((count, parse_positive_size(size)?))
}

fn parse_setting(text: &str) -> Result<(String, f64), &'static str> {
    let setting = text
        .split_once('=')
        .and_then(|(name, value)| Some((name.to_owned(), value.parse().ok()?)));
    setting.ok_or("expected a name and a number, such as round=2.5")
}

fn timeline(
    PassFigures {
        starts_s,
        ends_s,
        repeats,
    }: &PassFigures,
) -> String {
    let spread = |times_s: &[f64]| match times_s {
        [first, .., last] | [first @ last] => format!("from {first:.1} to {last:.1} s"),
        [] => "unseen".to_owned(),
    };
    if starts_s.is_empty() {
        return "left out, since the runs hardly overlap".to_owned();
    }
    let invocations = human::count(starts_s.len(), "invocation");
    format!(
        "{invocations} ({repeats} repeated), started {}, finished {}",
        spread(starts_s),
        spread(ends_s)
    )
}
