//! `skysort doctor`.

use std::time::{Duration, Instant};

use clap::Args;
use serde::Serialize;
use skysort_engine::doctor::{self, Check, Diagnosis, Measured, Request, Who};
use skysort_engine::units::parse_time;
use skysort_engine::{ErrorKind, Location};

use crate::exit::AfterFigures;
use crate::figures::{self, Bill};
use crate::flags::AwsFlags;
use crate::{human, interrupt, progress};

const EXAMPLES: &str = "\
Examples:
  skysort doctor --input s3://lake/raw/ --output s3://lake/sorted/
  skysort doctor --json > doctor.json

It takes under a minute and costs about a cent. Later sorts are planned by its figures. If anything
fails that a sort needs, the exit code is 1.";

#[derive(Args)]
#[command(after_help = EXAMPLES)]
pub struct Doctor {
    /// Key or prefix that you and the workers should be able to read; repeat for more
    #[arg(long = "input", value_name = "S3_PATH")]
    inputs: Vec<Location>,
    /// Prefix that you and the workers should be able to write in; repeat for more
    #[arg(long = "output", value_name = "S3_PATH")]
    outputs: Vec<Location>,
    /// Name of the Lambda function
    #[arg(long, value_name = "NAME", default_value = "skysort")]
    function: String,
    /// How long each direction of a link is kept busy; the whole takes five times as long
    #[arg(long, value_name = "TIME", default_value = "6s", value_parser = parse_duration)]
    duration: Duration,
    /// Print all that was found as one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    aws: AwsFlags,
}

#[derive(Serialize)]
struct Figures<'a> {
    version: &'static str,
    healthy: bool,
    quota: u32,
    #[serde(flatten)]
    measured: &'a Measured,
    kept: bool,
    checks: &'a [Check],
    seconds: f64,
    #[serde(flatten)]
    bill: Bill,
}

impl Doctor {
    pub async fn run(self) -> anyhow::Result<()> {
        let started = Instant::now();
        let request = Request {
            aws: self.aws.into(),
            function: self.function,
            inputs: self.inputs,
            outputs: self.outputs,
            duration: self.duration,
        };
        if request.inputs.is_empty() && request.outputs.is_empty() {
            progress::note("to try your own buckets too, pass --input and --output");
        }
        let diagnosis = doctor::examine(&request, &interrupt::listen()?).await?;
        let figures = Figures::new(&diagnosis, started.elapsed());
        match self.json {
            true => figures::print_json(&figures),
            false => figures.print(),
        }
        let mut needed = diagnosis.checks.iter().filter(|it| it.stops_sorts());
        let Some(first) = needed.next() else {
            return Ok(());
        };
        let count = human::count(1 + needed.count(), "check");
        let cause = format!(
            "sorts need what failed in {count}. The first: {}",
            failure(first)
        );
        Err(AfterFigures(ErrorKind::Setup.error(cause)).into())
    }
}

impl<'a> Figures<'a> {
    fn new(diagnosis: &'a Diagnosis, time: Duration) -> Self {
        Self {
            version: env!("CARGO_PKG_VERSION"),
            healthy: !diagnosis.checks.iter().any(Check::stops_sorts),
            quota: diagnosis.quota,
            measured: &diagnosis.measured,
            kept: diagnosis.is_kept,
            checks: &diagnosis.checks,
            seconds: time.as_secs_f64(),
            bill: Bill::new(&diagnosis.bill, true),
        }
    }

    fn print(&self) {
        self.print_speeds();
        println!(
            "The quota allows {} at once.",
            human::count(self.quota, "worker")
        );
        if self.kept {
            println!("The function keeps these speeds, and sorts are now planned by them.");
        }
        let failed = Vec::from_iter(self.checks.iter().filter(|it| !it.has_passed()));
        for check in &failed {
            let weight = if check.is_needed {
                "FAILED"
            } else {
                "optional"
            };
            println!("{weight}: {}", human::printable(&failure(check)));
        }
        println!(
            "{} of {} passed in {}{}. {}",
            self.checks.len() - failed.len(),
            human::count(self.checks.len(), "check"),
            human::seconds(self.seconds),
            self.bill.price_clause(),
            match self.healthy {
                true => "Nothing failed that a sort needs.",
                false => "A permission that is new can take a minute to work.",
            }
        );
    }

    fn print_speeds(&self) {
        if self.measured.sizes.is_empty() {
            return;
        }
        println!("{:9}{:^50}{:^20}", "", "link, MB/s", "processor");
        let names = ["down", "up", "both", "one down", "one up", "share", "speed"];
        println!(
            "{:9}{}",
            "worker",
            names.map(|it| format!("{it:>10}")).concat()
        );
        for size in &self.measured.sizes {
            let link = size.link_bytes_per_s;
            let rates = [
                link.download,
                link.upload,
                link.both,
                link.one_download,
                link.one_upload,
            ];
            println!(
                "{:9}{}{:10.2}{:10.2}",
                human::memory(size.memory_bytes),
                rates.map(|it| format!("{:10.1}", it / 1e6)).concat(),
                size.processors,
                size.processor_speed
            );
        }
        if let Some(bytes_per_s) = self.measured.copy_bytes_per_s {
            println!(
                "The store copies at {}.",
                human::rate(bytes_per_s as u64, 1.0)
            );
        }
    }
}

fn failure(check: &Check) -> String {
    let who = match check.who {
        Who::You => "you",
        Who::Workers => "workers",
        Who::Drivers => "drivers",
    };
    let (action, on) = (&check.action, &check.on);
    let problem = check.problem.as_deref().unwrap_or_default();
    format!("{who}, {action}, {on}: {problem}")
}

fn parse_duration(text: &str) -> Result<Duration, String> {
    let allowed = Duration::from_millis(100)..=Duration::from_secs(60);
    Some(parse_time(text)?)
        .filter(|time| allowed.contains(time))
        .ok_or_else(|| "expected a time from 100ms to 1m".to_owned())
}
