//! `status`, `cancel` and `clean`: what any laptop can do with a job, knowing only its OUTPUT.

use std::time::Duration;

use futures::FutureExt;
use serde::Serialize;
use skysort_core::cost::Bill;
use skysort_core::formats::job::{Job, Outcome};
use skysort_core::formats::manifest::{File, Manifest, Overview};
use skysort_core::formats::session::{Counts, Session};
use skysort_core::input::InputFile;
use skysort_core::lifecycle::Command;
pub use skysort_core::lifecycle::State;
use skysort_core::names::Generation;
use skysort_core::scheduler::{self, PassProgress};
use tokio::time::timeout;

use super::Client;
use super::output::{Output, StoredJob, load};
use super::relay::{CloudDrivers, Found, Relay};
use super::sessions::{Purpose, Sessions, overall};
use super::stages::Stages;
use super::sweeping::Sweep;
use super::verify::committed;
use crate::commit::RECORD_PATIENCE;
use crate::error::Result;
use crate::store::Location;
use crate::worker::list::read_pinned;

/// Listing this many cells takes under a second at 20 Mbit/s. For a job with more, `status` gives
/// the progress that its last driver saved.
const MOST_LISTED_CELLS: u64 = 5000;
/// How many of the input's files a status names.
const FIRST_FILES: usize = 100;

/// The job in one output folder, whoever started it.
pub struct JobHandle<'a> {
    client: &'a Client,
    location: Location,
}

/// A job, as the store has it.
#[derive(Clone, Debug, Serialize)]
pub struct Status {
    /// What it is.
    pub job: Job,
    /// The first files of its input, up to a hundred. There are none if their list cannot be read.
    pub first_files: Vec<InputFile>,
    /// Where it stands.
    pub state: State,
    /// How long ago a driver that has not stopped was last heard from, by the store's clock.
    pub silence: Option<Duration>,
    /// What has become of its drivers in functions, if it is to have any.
    pub cloud_drivers: Option<CloudDrivers>,
    /// How many of its workers may be running.
    pub workers: u32,
    /// How it ended, if it has.
    pub outcome: Option<Outcome>,
    /// Its result, if that is stored.
    pub manifest: Option<Overview>,
    /// The files of that result, if they were [asked for](JobHandle::status_with_files).
    pub result_files: Vec<File>,
    /// How much of each pass is done.
    pub passes: Vec<PassProgress>,
    /// What its intermediates and parts take in the store, if it has not ended and they are few
    /// enough to list.
    pub held_bytes: Option<u64>,
    /// The runs of its drivers, oldest first.
    pub sessions: Vec<Session>,
    /// How many invocations they have made.
    pub counts: Counts,
    /// What they have cost together.
    pub bill: Bill,
}

/// What `clean` has done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cleaned {
    /// How many objects it deleted.
    pub deleted: u64,
    /// Whether the bucket kept it from deleting their old versions.
    pub versions_stay: bool,
    /// Whether it has left objects, and said in a notice which and why.
    pub objects_stay: bool,
}

impl Client {
    /// The latest job at `output`. Nothing is read until the handle is used.
    pub fn job(&self, output: &Location) -> JobHandle<'_> {
        JobHandle {
            client: self,
            location: output.clone(),
        }
    }
}

impl JobHandle<'_> {
    /// Looks at the job, and changes nothing.
    pub async fn status(&self) -> Result<Status> {
        self.look(false).await
    }

    /// The same, but much sooner for a job of thousands of invocations. Its sessions then lack their attempts, and the
    /// figures of one that is running can be ten seconds old.
    pub async fn brief_status(&self) -> Result<Status> {
        self.look(true).await
    }

    async fn look(&self, is_brief: bool) -> Result<Status> {
        self.with_latest(async |output, stored| {
            let job = stored.job()?;
            let reader = self.client.new_session_id();
            let sum = async {
                if is_brief
                    && let Some((sum, silence)) =
                        overall::read(&output.store, stored.generation, job.id).await?
                {
                    return Result::<_>::Ok((sum, silence, silence.is_some()));
                }
                let mut sessions = Sessions::new(&output.store, stored.generation, job.id);
                let mut table = sessions.table(reader, Purpose::Look).await?;
                table.set_first_usage(job.first_usage);
                Ok((
                    sessions.in_full(&table),
                    sessions.silence(),
                    sessions.are_heard(),
                ))
            };
            let first_files = first_files(output, job).map(Ok);
            let drivers = Relay::drivers_of(&output.store, job.id);
            let ((sum, silence, is_heard), first_files, drivers) =
                tokio::try_join!(Box::pin(sum), first_files, drivers)?;
            let is_led = is_heard || drivers == Some(CloudDrivers::Running);
            let mut errand = output.errand(stored, reader);
            let (state, outcome) = errand.run(Command::Status { is_led }).await?;
            let (passes, held_bytes) = progress(output, stored, &sum.sessions, sum.passes).await?;
            Ok(Status {
                passes,
                held_bytes,
                job: job.clone(),
                first_files,
                state,
                silence,
                cloud_drivers: drivers,
                workers: sum.running,
                outcome,
                manifest: errand.manifest.filter(|_| state == State::Committed),
                result_files: Vec::new(),
                sessions: sum.sessions,
                counts: sum.counts,
                bill: sum.bill,
            })
        })
        .await
    }

    /// The [`status`](Self::status), with the result's list of files, which can take many megabytes.
    pub async fn status_with_files(&self) -> Result<Status> {
        let mut status = self.status().await?;
        if status.manifest.is_some() {
            let manifest = self.with_output(async |it| it.manifest().await).await?;
            status.result_files = manifest.map(|it| it.files).unwrap_or_default();
        }
        Ok(status)
    }

    /// The result, if its files exist and have their sizes. This needs none of the job's records.
    pub async fn result(&self) -> Result<Manifest> {
        let (manifest, ..) = self.with_output(async |it| committed(&it).await).await?;
        Ok(manifest)
    }

    /// Ends the job for good, unless it has ended, and cleans up. Returns the outcome that stands.
    pub async fn cancel(&self) -> Result<Outcome> {
        // A sort that comes later may have seen this `cancel` take effect, and is not meant.
        let unbegun = self.with_output(async |it| Found::at(&it.store).await);
        let Some(relay) = unbegun.await?.unbegun() else {
            return self.cancel_latest().await;
        };
        let latest = || self.with_output(async |it| it.latest().await);
        // A `cancel` that comes too late leaves alone a sort that has come to finish the job.
        let outcome = match latest().await?.is_some() {
            true => Some(self.cancel_latest().await?),
            false => None,
        };
        if let Some(outcome @ Outcome::Committed { .. }) = outcome {
            return Ok(outcome);
        }
        let stop = async |it: Output| Relay::cancel_unbegun(&it.store, relay).await;
        let has_stopped = self.with_output(stop).await?;
        let is_theirs = |it: &StoredJob| it.job().is_ok_and(|it| it.relay == Some(relay));
        if let Some(stored) = latest().await?.filter(is_theirs) {
            let cancel = async |it: Output| self.cancel_stored(&it.of(&stored), &stored).await;
            return self.with_output(cancel).await;
        }
        match outcome.or(has_stopped.then_some(Outcome::Cancelled)) {
            Some(outcome) => Ok(outcome),
            None => self.cancel_latest().await,
        }
    }

    async fn cancel_latest(&self) -> Result<Outcome> {
        self.with_latest(async |output, stored| self.cancel_stored(output, stored).await)
            .await
    }

    async fn cancel_stored(&self, output: &Output, stored: &StoredJob) -> Result<Outcome> {
        let mut errand = output.errand(stored, self.client.new_session_id());
        let (_, outcome) = errand.run(Command::Cancel).await?;
        errand.sweep.into_iter().for_each(Sweep::note_leftovers);
        Ok(outcome.expect("a job that is not ended is an error"))
    }

    /// Ends any job in a folder that the caller is about to delete, however far it has come. It deletes
    /// what only that folder leads to: the intermediates, and the place in the queue.
    pub async fn discard(&self) -> Result<()> {
        // There may be no job, or it may be too late to cancel it.
        if self.cancel().await.is_ok() {
            return Ok(());
        }
        let work = async |output: Output| {
            if let Some(stored) = output.latest().await?
                && let Some(job) = stored.id()
            {
                let output = output.of(&stored);
                output
                    .delete_work((&stored, job), None, &[], false)
                    .await?
                    .all()?;
                output.leave_queue(&stored).await;
            }
            Ok(())
        };
        self.with_output(work).await
    }

    /// Fails as a sort would if the folder holds somebody else's files.
    pub async fn check_folder(&self) -> Result<()> {
        let work = async |output: Output| super::opening::occupant(&output, false).await.map(drop);
        self.with_output(work).await
    }

    /// Deletes what the ended jobs in the folder have left.
    pub async fn clean(&self) -> Result<Cleaned> {
        self.with_latest(async |output, latest| {
            let writer = self.client.new_session_id();
            let mut deleted = Vec::new();
            for generation in (1..=latest.generation.0).map(Generation) {
                let stored = match generation == latest.generation {
                    true => latest.clone(),
                    false => output.generation(generation).await?,
                };
                let (output, is_followed) = (output.of(&stored), generation < latest.generation);
                let mut errand = output.errand(&stored, writer);
                errand.run(Command::Clean { is_followed }).await?;
                deleted.extend(errand.sweep.map(Sweep::all));
            }
            deleted.push(Ok(output.delete_scraps().await?));
            if latest.is_committed() {
                deleted.push(Ok(output.remove_strays(latest).await?));
            }
            Ok(Cleaned {
                deleted: deleted.into_iter().sum::<Result<_>>()?,
                versions_stay: output.store.leaves_versions(),
                objects_stay: output.store.has_noted_leftovers(),
            })
        })
        .await
    }

    async fn with_latest<T>(
        &self,
        work: impl AsyncFnOnce(&Output, &StoredJob) -> Result<T>,
    ) -> Result<T> {
        let work = async |output: Output| {
            let stored = output.existing().await?;
            work(&output.of(&stored), &stored).await
        };
        self.with_output(work).await
    }

    async fn with_output<T>(&self, work: impl AsyncFnOnce(Output) -> Result<T>) -> Result<T> {
        let work = async { work(self.client.access(&self.location, &[]).await?.output()).await };
        self.client.interruptible(work).await
    }
}

async fn first_files(output: &Output, job: &Job) -> Vec<InputFile> {
    let first = job.files.window(0..FIRST_FILES as u64);
    let files = timeout(RECORD_PATIENCE, read_pinned(&output.store, "", &first)).await;
    files.into_iter().flatten().flatten().collect()
}

/// How far each pass has come, and what the job holds if its cells were listed.
async fn progress(
    output: &Output,
    stored: &StoredJob,
    sessions: &[Session],
    passes_run: usize,
) -> Result<(Vec<PassProgress>, Option<u64>)> {
    let job = stored.job()?;
    // Nothing is decided here, so the workers' limits do not matter.
    let mut stages = Stages::new(&output.store, stored.generation, job, 0);
    let outlook = stages.shape().outlook();
    let cells: u64 = outlook.iter().map(|pass| pass.cells).sum();
    let saved = sessions.iter().rev().find(|it| !it.progress.is_empty());
    let saved = saved.filter(|_| cells > MOST_LISTED_CELLS);
    let (cells, held_bytes) = match stored.outcome.is_some() || saved.is_some() {
        true => (Vec::new(), None),
        false => {
            load(&mut stages, false).await?;
            let cells = output.stored(job, stages.shape().steps());
            let (cells, held_bytes) = tokio::try_join!(cells, output.held_bytes(stored, job.id))?;
            (cells, Some(held_bytes))
        }
    };
    let mut passes = scheduler::progress(stages.shape().steps().to_vec(), cells, &outlook);
    // The stages that add passes to the plan's may not have been read.
    let added = PassProgress {
        done_bytes: 0,
        ..passes.last().copied().unwrap_or_default()
    };
    passes.resize(passes.len().max(passes_run), added);
    if stored.is_committed() {
        passes
            .iter_mut()
            .for_each(|pass| pass.done_bytes = pass.total_bytes);
    } else if let Some(saved) = saved.filter(|_| stored.outcome.is_none()) {
        for (pass, &(done_bytes, total_bytes)) in passes.iter_mut().zip(&saved.progress) {
            pass.done_bytes = done_bytes;
            pass.total_bytes = total_bytes;
        }
    }
    Ok((passes, held_bytes))
}
