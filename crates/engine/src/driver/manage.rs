//! `status`, `cancel` and `clean`: what any laptop can do with a job, knowing only its OUTPUT.

use skysort_core::cost::Usage;
use skysort_core::formats::job::{Job, Outcome};
use skysort_core::formats::manifest::Manifest;
use skysort_core::formats::session::Session;
use skysort_core::names::Generation;
use skysort_core::scheduler::{self, PassProgress};

use super::Client;
use super::output::{Claim, Output};
use super::stages::Stages;
use crate::error::{ErrorKind, Remedy, Result};
use crate::store::Location;

/// A job, as the store has it.
#[derive(Clone, Debug)]
pub struct Status {
    /// What it is.
    pub job: Job,
    /// How it ended, if it has.
    pub outcome: Option<Outcome>,
    /// Its result, if that is stored.
    pub manifest: Option<Manifest>,
    /// How much of each pass is stored.
    pub passes: Vec<PassProgress>,
    /// The runs of its drivers, oldest first.
    pub sessions: Vec<Session>,
    /// What they have used together.
    pub usage: Usage,
}

impl Client {
    /// Looks at the latest job at `output`, and changes nothing.
    pub async fn status(&self, output: &Location) -> Result<Status> {
        self.managing(output, async |output| {
            let Claim {
                generation,
                job,
                outcome,
            } = output.existing().await?;
            let mut stages = Stages::new(&output.store, generation, &job, 0);
            let (passes, manifest) = match outcome {
                Some(Outcome::Committed { .. }) => (stages.all_done(), output.manifest().await?),
                _ => {
                    stages.load().await?;
                    let shape = stages.shape();
                    let stored = output.stored(&job, shape.steps()).await?;
                    (
                        scheduler::progress(shape.steps().to_vec(), stored, &shape.outlook()),
                        None,
                    )
                }
            };
            let sessions = output.sessions(generation).await?;
            let mut usage = Usage::default();
            sessions.iter().for_each(|session| usage += session.usage);
            Ok(Status {
                job,
                outcome,
                manifest,
                passes,
                sessions,
                usage,
            })
        })
        .await
    }

    /// Ends the job at `output` for good, unless it has ended, and cleans up. Returns the outcome that stands.
    pub async fn cancel(&self, output: &Location) -> Result<Outcome> {
        self.managing(output, async |output| {
            let Claim {
                generation, job, ..
            } = output.existing().await?;
            let outcome = output.decide(generation, &job, Outcome::Cancelled).await?;
            output
                .clean(&job, &output.finish(&job, outcome.clone()).await?)
                .await?;
            Ok(outcome)
        })
        .await
    }

    /// Deletes what the ended jobs at `output` have left, and returns how many objects that was.
    pub async fn clean(&self, output: &Location) -> Result<u64> {
        self.managing(output, async |output| {
            let mut deleted = 0;
            for generation in 1..=output.existing().await?.generation.0 {
                let Claim { job, outcome, .. } = output.claim_of(Generation(generation)).await?;
                let unfinished = || {
                    let url = output.url();
                    ErrorKind::Output
                        .error(format!(
                            "the job at {url} has not ended and needs its files"
                        ))
                        .with_remedy(Remedy::FinishOrCancel(url))
                };
                deleted += output
                    .clean(
                        &job,
                        &output.finish(&job, outcome.ok_or_else(unfinished)?).await?,
                    )
                    .await?;
            }
            Ok(deleted)
        })
        .await
    }

    async fn managing<T>(
        &self,
        output: &Location,
        work: impl AsyncFnOnce(Output) -> Result<T>,
    ) -> Result<T> {
        self.interruptible(async {
            work(Output {
                store: self.access(output, None).await?.stores.open(output),
            })
            .await
        })
        .await
    }
}
