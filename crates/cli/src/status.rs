//! `skysort status`.

use std::collections::BTreeMap;
use std::time::{SystemTime, UNIX_EPOCH};

use anstream::println;
use clap::Args;
use serde::Serialize;
use skysort_core::formats::job::Outcome;
use skysort_core::names::JobId;
use skysort_core::plan::Plan;
use skysort_core::records::Checksum;
use skysort_engine::Location;

use crate::figures::{self, Bill, Figures};
use crate::history::{History, Incident, State};
use crate::human;
use crate::job::Job;

const EXAMPLES: &str = "\
Examples:
  skysort status s3://lake/sorted/
  skysort status s3://lake/sorted/ --json | jq -r .state

It reads only the store, so it works from any machine. The exit code is 0 whatever state the job is in.";

#[derive(Args)]
#[command(after_help = EXAMPLES)]
pub struct Status {
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    job: Job,
}

impl Status {
    pub async fn run(self) -> anyhow::Result<()> {
        let (client, output) = self.job.open()?;
        let status = client.status(&output).await?;
        match self.json {
            true => print_json(&output, &status),
            false => print_text(&output, &status),
        }
        Ok(())
    }
}

fn print_text(output: &Location, status: &skysort_engine::Status) {
    let (job, history) = (&status.job, History::of(status));
    println!("State    {}", explain_state(status));
    println!(
        "Started  {}, as job {}",
        human::moment(job.started_at),
        job.id
    );
    println!(
        "Input    {} in {} under {}",
        human::bytes(job.bytes()),
        human::count(job.files.len(), "file"),
        job.input
    );
    println!("Layout   {}", job.layout);
    println!("Plan     {}", figures::plan_headline(&job.plan));
    for (number, pass) in figures::plan_passes(&job.plan, job.bytes())
        .iter()
        .enumerate()
    {
        let progress = status
            .passes
            .get(number)
            .filter(|_| status.outcome.is_none());
        let done = progress.map(|pass| {
            format!(
                ": {} done",
                human::percent(pass.done_bytes, pass.total_bytes)
            )
        });
        println!(
            "           {}. {pass}{}",
            number + 1,
            done.unwrap_or_default()
        );
    }
    if let Some(manifest) = &status.manifest {
        let (records, files) = (
            human::count(manifest.records, "record"),
            human::count(manifest.files.len(), "file"),
        );
        println!(
            "Result   {records} in {files}, with checksum {}",
            manifest.checksum
        );
    }
    if !history.invocations.is_empty() {
        let incidents =
            Incident::ALL.map(|incident| human::count(history.count(incident), incident.noun()));
        println!(
            "Workers  {}: {}",
            human::count(history.invocations.len(), "invocation"),
            incidents.join(", ")
        );
    }
    println!(
        "Time     {}, in {} of `skysort sort`",
        human::seconds(history.seconds),
        human::count(history.sessions.len(), "run")
    );
    println!("Cost     {}", Bill::new(&status.usage, output.is_s3()));
}

fn explain_state(status: &skysort_engine::Status) -> String {
    let open_sessions = status.sessions.iter().filter(|session| !session.ended);
    let last_heard = open_sessions
        .map(|session| session.started_at + session.seconds)
        .max_by(f64::total_cmp);
    let remark = match (&status.outcome, last_heard) {
        (Some(Outcome::Committed { .. }), _) if status.manifest.is_some() => String::new(),
        (Some(Outcome::Committed { .. }), _) => {
            ", but not published: run the sort again to write the manifest".into()
        }
        (Some(Outcome::Cancelled), _) => "; `skysort sort --restart` starts a new job".into(),
        (Some(Outcome::Failed { error }), _) => format!(": {}", human::printable(error)),
        (None, None) => "; run the sort again to resume it".into(),
        (None, Some(heard_at)) => {
            let now = SystemTime::now()
                .duration_since(UNIX_EPOCH)
                .unwrap_or_default()
                .as_secs_f64();
            let silence = human::seconds((now - heard_at).max(0.0).round());
            format!(
                "; its driver was last heard from {silence} ago (if it is gone, run the sort again to resume)"
            )
        }
    };
    format!("{}{remark}", State::of(status).name())
}

fn print_json(output: &Location, status: &skysort_engine::Status) {
    #[derive(Serialize)]
    struct Json<'a> {
        state: &'static str,
        error: Option<&'a str>,
        job: JobId,
        started_at: f64,
        input: &'a str,
        checksum: Option<Checksum>,
        #[serde(flatten)]
        figures: Figures,
        /// For each pass, from 0 to 1.
        progress: Vec<f64>,
        incidents: BTreeMap<String, usize>,
        plan: &'a Plan,
    }
    let (job, history) = (&status.job, History::of(status));
    let (bytes, bill) = (job.bytes(), Bill::new(&status.usage, output.is_s3()));
    let share = |done, total| {
        if done >= total {
            1.0
        } else {
            done as f64 / total as f64
        }
    };
    figures::print_json(&Json {
        state: State::of(status).name(),
        error: if let Some(Outcome::Failed { error }) = &status.outcome {
            Some(error)
        } else {
            None
        },
        job: job.id,
        started_at: job.started_at,
        input: &job.input,
        checksum: status.manifest.as_ref().map(|manifest| manifest.checksum),
        figures: Figures {
            records: job.layout.count(bytes),
            bytes,
            passes: job.plan.passes(),
            seconds: history.seconds,
            bill,
        },
        progress: status
            .passes
            .iter()
            .map(|pass| share(pass.done_bytes, pass.total_bytes))
            .collect(),
        incidents: Incident::ALL
            .map(|incident| (format!("{}s", incident.noun()), history.count(incident)))
            .into(),
        plan: &job.plan,
    });
}
