//! `skysort jobs`.

use clap::Args;
use serde::Serialize;
use skysort_engine::job::JobId;
use skysort_engine::{Listed, Location, Standing};

use crate::flags::{AccessFlags, WorkerFlags};
use crate::holding::Holding;
use crate::progress::{Display, Work};
use crate::{figures, human};

#[derive(Args)]
#[command(after_help = "Example:\n  skysort jobs --json | jq '.jobs[].output'")]
// One OUTPUT that does not answer must not hold up the list for minutes.
#[command(mut_arg("patience", |it| it.default_value("5s").help("How long to keep trying a store or a function service that does not answer")))]
pub struct Jobs {
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// The deployment's Lambda function [default: skysort]
    #[arg(long, value_name = "NAME")]
    function: Option<String>,
    #[command(flatten)]
    access: AccessFlags,
}

#[derive(Serialize)]
struct List<'a> {
    jobs: Vec<Row<'a>>,
}

#[derive(Serialize)]
struct Row<'a> {
    job: JobId,
    output: &'a str,
    state: &'static str,
    workers: u32,
    /// How much of its work is done, from 0 to 1, if its OUTPUT says.
    done: Option<f64>,
    held_bytes: u64,
    #[serde(skip)]
    holding: Holding,
}

impl Jobs {
    pub async fn run(self) -> anyhow::Result<()> {
        let display = Display::new(Work::Sort, &Location::any_bucket());
        let client = (self.access).client(WorkerFlags::of(self.function), display)?;
        let listed = client.jobs().await?;
        let jobs = Vec::from_iter(listed.iter().map(Row::new));
        if self.json {
            figures::print_json(&List { jobs });
            return Ok(());
        }
        if jobs.is_empty() {
            println!("No job is waiting, running or abandoned.");
        }
        jobs.iter().for_each(Row::print);
        if listed.iter().any(|it| it.standing == Standing::Abandoned) {
            println!(
                "`skysort status OUTPUT` says how to resume a job, and `skysort cancel OUTPUT` frees its storage."
            );
        }
        Ok(())
    }
}

impl<'a> Row<'a> {
    fn new(job: &'a Listed) -> Self {
        let passes = job.status.as_ref().map_or(&[][..], |it| &it.passes);
        let done: u64 = passes.iter().map(|it| it.done_bytes).sum();
        let total: u64 = passes.iter().map(|it| it.total_bytes).sum();
        let holding = Holding::new(job.held_bytes, passes, true);
        // The entry of a job that is alone can be half a minute old.
        let workers = (job.status.as_ref()).map_or(job.entry.need.running, |it| it.workers);
        let (state, workers) = match job.standing {
            Standing::Running => ("running", workers),
            Standing::Waiting => ("waiting", workers),
            Standing::Abandoned => ("abandoned", 0),
        };
        Self {
            job: job.entry.job,
            output: &job.entry.output,
            state,
            workers,
            done: (total > 0).then(|| done as f64 / total as f64),
            held_bytes: holding.bytes,
            holding,
        }
    }

    fn print(&self) {
        let done = match self.done {
            Some(share) => format!("{:.0}% done", (100.0 * share).floor()),
            None => "its OUTPUT cannot be read".to_owned(),
        };
        println!(
            "{:9}  {}  {done}, {}, holds {}",
            self.state,
            human::printable(self.output),
            human::count(self.workers, "worker"),
            self.holding.words()
        );
    }
}
