//! `sort`: see a job to its end.

use skysort_core::ENGINE_VERSION;
use skysort_core::cost::Usage;
use skysort_core::formats::job::{Job, Outcome};
use skysort_core::formats::manifest::Manifest;
use skysort_core::input::Input;
use skysort_core::input::Waivers;
use skysort_core::names::{MANIFEST, Series};
use skysort_core::plan::Plan;
use skysort_core::planner::Forecast;
use skysort_core::platform::Platform;
use skysort_core::records::Layout;
use skysort_core::shape::Shape;
use skysort_core::task::Stop;
use skysort_units as units;
use tokio::time::Instant;

use super::ending::Ending;
use super::input::Listing;
use super::ledger::Ledger;
use super::opening::{Situation, forecast};
use super::output::Claim;
use super::run::Run;
use super::stages::Stages;
use super::{Client, Event};
use crate::error::{ErrorKind, Remedy, Result};
use crate::store::Location;

/// What to sort.
#[derive(Clone, Debug)]
pub struct SortRequest {
    /// A file or a folder.
    pub input: Location,
    /// A folder.
    pub output: Location,
    /// How the input divides into records.
    pub layout: Layout,
    /// The number of passes, if the planner is not to choose.
    pub passes: Option<u8>,
    /// The size of the result's files, if the planner is not to choose.
    pub file_bytes: Option<u64>,
    /// The most that the job may cost, across resumes.
    pub max_dollars: Option<f64>,
    /// Whether to abandon a job that has not committed, and start afresh.
    pub restart: bool,
}

impl SortRequest {
    /// The sort of `input` into `output`, with the default layout and no limits.
    pub fn new(input: Location, output: Location) -> Self {
        Self {
            input,
            output,
            layout: Layout::default(),
            passes: None,
            file_bytes: None,
            max_dollars: None,
            restart: false,
        }
    }
}

/// A sort that has not been started.
#[derive(Clone, Debug)]
pub struct Preview {
    /// How it would be done.
    pub plan: Plan,
    /// What that would take.
    pub forecast: Forecast,
    /// The input's size.
    pub bytes: u64,
    /// The input's number of files.
    pub files: u64,
    /// The result's number of files.
    pub parts: u32,
}

/// A committed sort.
#[derive(Clone, Debug)]
pub struct Sorted {
    /// Where its manifest is.
    pub manifest_path: String,
    /// The manifest.
    pub manifest: Manifest,
    /// How many passes it took.
    pub passes: usize,
    /// From the start of this command to the manifest.
    pub seconds: f64,
    /// Of the whole job, across resumes.
    pub usage: Usage,
    /// Whether it had committed before this command.
    pub already: bool,
}

impl Client {
    /// Plans a sort, and writes nothing.
    pub async fn preview(&self, request: &SortRequest) -> Result<Preview> {
        let Situation {
            fleet,
            claim: Claim { job, outcome, .. },
            output,
            fresh,
            ..
        } = self.interruptible(self.look(request)).await?;
        if !fresh {
            let state = if outcome.is_some() {
                "has ended"
            } else {
                "would be resumed"
            };
            self.notice(format!(
                "the job at {} {state}; this is the plan that it began with",
                output.url()
            ));
        }
        let parts = Shape::new(job.layout, Input::new(&job.files), &job.plan).parts();
        let forecast = forecast(&job, &fleet.platform);
        Ok(Preview {
            forecast,
            bytes: job.bytes(),
            files: job.files.len() as u64,
            parts,
            plan: job.plan,
        })
    }

    /// Sorts, and returns once the manifest is stored and the intermediates are deleted.
    pub async fn sort(&self, request: &SortRequest) -> Result<Sorted> {
        let started = Instant::now();
        let situation = self
            .interruptible(async { self.begin(self.look(request).await?, request).await })
            .await?;
        let Situation {
            access,
            fleet,
            output,
            claim,
            ..
        } = &situation;
        let mut ledger = Ledger::new(self, started, &access.stores, &fleet.platform);
        ledger.max_dollars = request.max_dollars.filter(|_| request.output.is_s3());

        let ending = self.interruptible(self.work(&situation, &mut ledger)).await;
        let seconds = ledger.seconds();
        if let Ok(ending) = &ending
            && let Err(error) = self.interruptible(output.clean(&claim.job, ending)).await
        {
            self.notice(format!(
                "intermediates are left ({error}); remove them with `skysort clean {}`",
                output.url()
            ));
        }
        ledger.close().await;
        let url = output.url();
        // Whatever stops a job short of its outcome and its manifest leaves it to be taken up again.
        let ending = ending.map_err(|error| match ledger.has_joined() {
            true => error.resumable(),
            false => error,
        });
        match ending? {
            Ending::Committed(manifest) => Ok(Sorted {
                manifest_path: output.store.url(MANIFEST),
                manifest,
                passes: claim.job.plan.passes(),
                seconds,
                usage: ledger.usage(),
                already: claim.outcome.is_some(),
            }),
            Ending::Cancelled => Err(ErrorKind::Cancelled
                .error(format!("the job at {url} was cancelled"))
                .with_remedy(Remedy::Restart)),
            Ending::Failed(error) => Err(ErrorKind::Input
                .error(format!("the job at {url} failed: {error}"))
                .with_remedy(Remedy::Restart)),
        }
    }

    async fn work(&self, situation: &Situation, ledger: &mut Ledger) -> Result<Ending> {
        let Situation {
            fleet,
            output,
            claim:
                Claim {
                    generation,
                    job,
                    outcome,
                },
            fresh,
            ..
        } = situation;
        let generation = *generation;
        if !fresh {
            output
                .sessions(generation)
                .await?
                .iter()
                .for_each(|session| ledger.earlier += session.usage);
        }
        if let Some(outcome) = outcome {
            let ending = output.finish(job, outcome.clone()).await?;
            if let Ending::Committed(manifest) = &ending {
                Listing::result(
                    output.store.clone(),
                    manifest,
                    output.store.list(&Series::Parts.prefix(job.id)).await?,
                    &job.layout,
                )?;
            }
            return Ok(ending);
        }
        check_resumable(job, &fleet.platform)?;
        let mut stages = Stages::new(&output.store, generation, job, fleet.platform.streams);
        let mut stored = Vec::new();
        if !fresh {
            self.notice(format!(
                "resuming the job at {}, by the plan that it began with",
                output.url()
            ));
            stages.load().await?;
            stored = output.stored(job, stages.shape().steps()).await?;
        }
        (self.observer)(Event::Planned {
            plan: job.plan.clone(),
            forecast: forecast(job, &fleet.platform),
        });
        ledger.join(&output.store, generation);
        let steps = stages.shape().steps().to_vec();
        let run = Run {
            waivers: Waivers::default(),
            output: &output.store,
            job: job.id,
            generation: Some(generation),
            layout: job.layout,
            memory_bytes: job.plan.most_memory_bytes(),
            // Beyond the planned number, workers still serve to take over from stragglers.
            workers: self
                .most_workers(&fleet.platform)
                .min(job.plan.most_workers()),
            steps: &steps,
            stored,
            workflow: &mut stages,
        };
        match self.run(fleet, run, ledger).await {
            Ok(harvest) => {
                output
                    .commit(
                        generation,
                        job,
                        stages.shape().parts(),
                        harvest.summaries,
                        harvest.read,
                    )
                    .await
            }
            Err(Stop::Abort(error)) => output.end(generation, job, Outcome::Failed { error }).await,
            Err(Stop::Ended) => match output.outcome(generation).await? {
                Some(outcome) => output.finish(job, outcome).await,
                None => Err(output.removed()),
            },
            Err(stop) => Err(stop.into()),
        }
    }
}

fn check_resumable(job: &Job, platform: &Platform) -> Result<()> {
    let obstacle = if job.engine != ENGINE_VERSION {
        format!(
            "was started by skysort {}, and this is {ENGINE_VERSION}; resume it with that version",
            job.engine
        )
    } else if job.plan.most_memory_bytes() > platform.memory_bytes {
        format!(
            "was planned for workers with {} of memory; give them that much",
            units::memory(job.plan.most_memory_bytes())
        )
    } else {
        return Ok(());
    };
    Err(ErrorKind::Output
        .error(format!("the job {obstacle}"))
        .with_remedy(Remedy::Restart))
}
