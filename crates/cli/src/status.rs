//! `skysort status`.

use std::collections::BTreeMap;

use clap::Args;
use serde::Serialize;
use skysort_engine::job::{JobId, Outcome};
use skysort_engine::plan::Plan;
use skysort_engine::result::{Checksum, Overview};
use skysort_engine::{CloudDrivers, Error, ErrorKind, Location, State};

use crate::advice::Adviser;
use crate::figures::{self, Bill, Figures};
use crate::flags::WorkerFlags;
use crate::history::{History, Incident};
use crate::holding::Holding;
use crate::human;
use crate::progress::Work;
use crate::state::{self, NextStep};
use crate::subject::{Found, SubjectFlags};
use crate::table_status;

const EXAMPLES: &str = "\
Examples:
  skysort status s3://lake/sorted/
  skysort status s3://lake/sorted/ --json | jq '.state, .running'
  skysort status s3://lake/clicks/

It reads only the store, so it works from any machine. The exit code is 0 whatever state the job is in.";

#[derive(Args)]
#[command(after_help = EXAMPLES)]
pub struct Status {
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    subject: SubjectFlags,
}

impl Status {
    pub async fn run(self, adviser: &Adviser<'_>) -> anyhow::Result<()> {
        let subject = self.subject.open(Work::Sort, WorkerFlags::default())?;
        let output = subject.output.clone();
        let job = subject.client.job(&output);
        let status = match subject.find(job.brief_status()).await {
            Ok(Found::Job(status)) => status,
            Ok(Found::Table(lake)) => {
                let table = lake.status().await?;
                match self.json {
                    true => figures::print_json(&table),
                    false => table_status::print(&table),
                }
                return Ok(());
            }
            // A job with a manifest has committed, whatever has become of its other records.
            Err(error)
                if matches!(
                    error.kind(),
                    ErrorKind::Output | ErrorKind::Damaged | ErrorKind::Setup
                ) =>
            {
                let manifest = job.result().await.map_err(|_| error.clone())?;
                print_result(&manifest.into(), &error, self.json);
                return Ok(());
            }
            Err(error) => return Err(error.into()),
        };
        let history = History::new(&status.sessions, status.state == State::Committed);
        match self.json {
            true => print_json(&output, &status, &history),
            false => print_text(&output, &status, &history),
        }
        if let Some(next) = NextStep::of(&status, &output).filter(|_| !self.json) {
            let command = human::printable(&adviser.command(&next.words));
            println!("{}, run {command}.", next.purpose);
            if let Some(caution) = next.caution {
                println!("{caution}");
            }
        }
        Ok(())
    }
}

/// What the job keeps in the store, if it has not ended.
fn holding(output: &Location, status: &skysort_engine::Status) -> Option<Holding> {
    let holding = || Holding::new(status.held_bytes, &status.passes, output.is_s3());
    status.outcome.is_none().then(holding)
}

pub fn row(name: &str, text: String) {
    println!("{name:8} {}", human::printable(&text));
}

fn result_row(manifest: &Overview) {
    let records = human::count(manifest.records, "record");
    let files = human::count(manifest.files, "file");
    row(
        "Result",
        format!("{records} in {files}, with checksum {}", manifest.checksum),
    );
}

/// All that can be said of a result whose job's records have this `error`.
fn print_result(manifest: &Overview, error: &Error, json: bool) {
    let state = state::name(State::Committed);
    if json {
        return figures::print_json(&serde_json::json!({
            "state": state,
            "running": false,
            "error": null,
            "skipped": manifest.skipped,
            "checksum": manifest.checksum,
            "records": manifest.records,
            "bytes": manifest.bytes,
        }));
    }
    row("State", state.to_owned());
    result_row(manifest);
    row("Records", format!("they say no more: {error}"));
}

fn print_text(output: &Location, status: &skysort_engine::Status, history: &History) {
    let job = &status.job;
    let state = status.state;
    let why = state::explanation(status).map(|why| format!(": {why}"));
    row(
        "State",
        format!("{}{}", state::label(state), why.unwrap_or_default()),
    );
    row(
        "Started",
        format!("{}, as job {}", human::moment(job.started_at), job.id),
    );
    let files = human::count(job.files.count(), "file");
    row(
        "Input",
        format!(
            "{} in {files} under {}",
            human::bytes(job.bytes()),
            job.input
        ),
    );
    if !job.skipped.is_empty() {
        row("Skipped", figures::skipped(&job.skipped));
    }
    for (label, text) in figures::reading(&job.form, &[]) {
        row(label, text);
    }
    row("Plan", figures::plan_headline(&job.plan));
    for (index, work) in figures::input_passes(&job.plan, job.bytes(), &job.form)
        .iter()
        .enumerate()
    {
        let progress = status
            .passes
            .get(index)
            .filter(|_| status.outcome.is_none());
        let done =
            progress.map(|it| format!(": {} done", human::percent(it.done_bytes, it.total_bytes)));
        row(
            "",
            format!("  {}. {work}{}", index + 1, done.unwrap_or_default()),
        );
    }
    figures::earlier_results(&job.plan).for_each(|line| row("", format!("  {line}")));
    if let Some(manifest) = &status.manifest {
        result_row(manifest);
    }
    if let Some(holding) = holding(output, status) {
        row("Holds", holding.words());
    }
    if status.counts.invocations > 0 {
        let invocations = human::count(status.counts.invocations, "invocation");
        let incidents = Incident::ALL.into_iter().zip(status.counts.incidents);
        let incidents = Vec::from_iter(incidents.map(|(it, count)| human::count(count, it.noun())));
        row(
            "Workers",
            format!("{invocations}: {}", incidents.join(", ")),
        );
    }
    let commands = history.runs.iter().filter(|it| !it.session.continues);
    let runs = human::count(commands.count(), "run");
    row(
        "Time",
        format!(
            "{}, in {runs} of `skysort sort`",
            human::seconds(history.job_s())
        ),
    );
    row("Cost", Bill::new(&status.bill, output.is_s3()).to_string());
}

fn print_json(output: &Location, status: &skysort_engine::Status, history: &History) {
    #[derive(Serialize)]
    struct Json<'a> {
        state: &'static str,
        running: bool,
        #[serde(skip_serializing_if = "Option::is_none")]
        cloud_drivers: Option<CloudDrivers>,
        error: Option<&'a str>,
        job: JobId,
        started_at: f64,
        input: &'a str,
        skipped: &'a [String],
        checksum: Option<Checksum>,
        #[serde(flatten)]
        figures: Figures,
        /// For each pass, from 0 to 1.
        progress: Vec<f64>,
        held_bytes: Option<u64>,
        incidents: BTreeMap<String, usize>,
        plan: &'a Plan,
    }
    let job = &status.job;
    let state = status.state;
    let incidents = Incident::ALL.map(|it| format!("{}s", it.noun()));
    figures::print_json(&Json {
        state: state::name(state),
        running: state == State::Running,
        cloud_drivers: status.cloud_drivers,
        error: match &status.outcome {
            Some(Outcome::Failed(failure)) => Some(&failure.error),
            _ => None,
        },
        job: job.id,
        started_at: job.started_at,
        input: &job.input,
        skipped: &job.skipped,
        checksum: status.manifest.as_ref().map(|manifest| manifest.checksum),
        figures: Figures {
            records: state::records(status),
            bytes: (status.manifest.as_ref()).map_or(job.bytes(), |manifest| manifest.bytes),
            passes: status.passes.len(),
            seconds: history.job_s(),
            bill: Bill::new(&status.bill, output.is_s3()),
        },
        progress: status.passes.iter().map(figures::share_done).collect(),
        held_bytes: holding(output, status).map(|it| it.bytes),
        incidents: incidents.into_iter().zip(status.counts.incidents).collect(),
        plan: &job.plan,
    });
}
