//! Acting on a job's outcome, which anyone may do: the manifest, then the clean-up.
//!
//! Commit, cancel and failure race for one outcome record, and nothing is published or deleted
//! until it is there. So `clean` cannot delete parts that a sleeping driver then commits.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::pin::pin;

use futures::future::maybe_done;
use futures::{FutureExt, TryFutureExt};
use rustix::io::Errno;
use skysort_core::ENGINE_VERSION;
use skysort_core::commit::Etags;
use skysort_core::formats::job::{Cause, Failure, Job, Outcome};
use skysort_core::formats::sealed::seal;
use skysort_core::formats::session::JobFiles;
use skysort_core::names::{JobId, MANIFEST, Scratch, Series};
use tokio::time::timeout;

use super::output::{Output, StoredJob, StoredParts};
use super::queue;
use super::sessions::Sessions;
use crate::commit::{RECORD_PATIENCE, read_if_sound};
use crate::error::{Error, ErrorKind, Remedy, Result};
use crate::fate;
use crate::store::{Condition, NO_BUCKET, StoreError};

/// What is said of a job of which only lesser records show that it has a result.
const LOST_RECORDS: &str =
    "has committed, but has lost its manifest and the record of that outcome";

/// The versions whose temporary files have no ending of their own. Those of rsync look the same, so
/// they are deleted only along with the job's parts.
const UNMARKED_TEMPORARIES: [&str; 3] = ["0.1.0", "0.2.0", "0.3.0"];

/// What a clean-up has done.
#[derive(Default)]
#[must_use]
pub(super) struct Swept {
    deleted: u64,
    /// Why some intermediates stay, if they lie in a part of the store that is dead.
    left: Option<Error>,
}

impl Swept {
    /// How many objects it deleted, if that was all of them.
    pub fn all(self) -> Result<u64> {
        self.left.map_or(Ok(self.deleted), Err)
    }
}

impl Output {
    /// Whether the job has no outcome, and parts that are a result or may be one.
    pub async fn is_complete(&self, stored: &StoredJob) -> Result<bool> {
        let Some(job) = stored.id().filter(|_| stored.outcome.is_none()) else {
            return Ok(false);
        };
        let is_result = match self.parts(stored).await? {
            StoredParts::None => false,
            StoredParts::Some => self.was_published(stored, job).await?,
            StoredParts::All => true,
        };
        Ok(is_result && self.outcome(stored).await?.is_none())
    }

    /// Fails if it has.
    pub async fn check_cancellable(&self, stored: &StoredJob) -> Result<()> {
        // The place of a lost outcome stays free, for a copy of it or for the same sort.
        let (true, Some(job)) = (self.is_complete(stored).await?, stored.id()) else {
            return Ok(());
        };
        self.confirm(stored).await?;
        let finish = stored.job().map(|job| {
            let engine = &job.engine;
            format!(" The same sort of unchanged input finishes it, with skysort {engine}.")
        });
        Err(ErrorKind::Output.error(format!(
            "it is too late to give up the job at {}: it has stored its result, so its files are \
             kept.{} To be rid of it, first delete {}",
            self.url(),
            finish.unwrap_or_default(),
            self.in_the_way(job).await?
        )))
    }

    /// What a user must delete before a `job` whose result is kept can be replaced.
    async fn in_the_way(&self, job: JobId) -> Result<String> {
        Ok(match self.has_parts(job).await? {
            true => self.store.url(&Series::Parts.prefix(job)) + "*",
            false => "all of OUTPUT".to_owned(),
        })
    }

    /// An `error` with other advice, if it advises a restart that would not replace the job.
    pub async fn reconsider(&self, stored: &StoredJob, error: Error) -> Error {
        if !error.remedies().contains(&Remedy::Restart) {
            return error;
        }
        match self.check_cancellable(stored).await {
            Err(kept) if kept.kind() == ErrorKind::Output && kept != self.removed() => {
                error.kind().error(format!("{error}; {kept}"))
            }
            _ => error,
        }
    }

    /// Offers to cancel the job, and returns the outcome that stands.
    pub async fn cancel(&self, stored: &StoredJob) -> Result<Outcome> {
        self.check_cancellable(stored).await?;
        match (self.end(stored, Outcome::Cancelled).await, stored.id()) {
            // The outcome needs room too. Should the job commit first, these can be made again.
            (Err(error), Some(job)) if self.store.is_local() && is_disk_full(&error) => {
                self.store.delete_all(&job.work_folder()).await?;
                self.end(stored, Outcome::Cancelled).await
            }
            (outcome, _) => outcome,
        }
    }

    /// Finishes what `outcome` says, without workers. Nothing of a committed job is deleted until
    /// its parts have been checked after its manifest, or a `sort` has failed to mend them.
    pub async fn finish(
        &self,
        stored: &StoredJob,
        outcome: &Outcome,
        writer: u32,
    ) -> Result<Swept> {
        let mut checked = None;
        if let Outcome::Committed { manifest_crc32 } = outcome
            && (self.store.head(MANIFEST).await?.is_none() || !self.is_swept(stored).await?)
        {
            let whole = match self.result(stored, *manifest_crc32).await {
                Err(error)
                    if error.kind() == ErrorKind::Damaged && self.loss(stored).await?.is_some() =>
                {
                    return self.sweep(stored, outcome, None, writer).await;
                }
                whole => whole?,
            };
            if self.can_be_mended(stored).await? {
                let unread = match whole.unread {
                    0 => self.read_remade(stored, &whole.manifest, writer).await?,
                    unread => unread,
                };
                if unread > 0 {
                    return Err(self.unread(stored, unread));
                }
            }
            self.note_unread(&whole);
            checked = Some(whole.etags);
        }
        self.sweep(stored, outcome, checked, writer).await
    }

    /// The error of a committed job that cannot make a lost part again, because of `cause`.
    pub fn past_mending(&self, cause: &impl Display) -> Error {
        let url = self.url();
        ErrorKind::Damaged
            .error(format!(
                "the job at {url} has committed, but has lost a file that it cannot make again: \
                 {cause}. `skysort clean {url}` deletes its intermediates, and keeps its other files"
            ))
            .with_remedy(Remedy::OtherOutput)
    }

    /// Records the `error` that keeps a committed job from its result. That ends the job, unless a
    /// later `sort` mends it after all.
    pub async fn record_loss(&self, stored: &StoredJob, error: &Error) -> Result<()> {
        if let Some(job) = stored.id()
            && let Some(Outcome::Committed { .. }) = self.outcome(stored).await?
        {
            let name = stored.generation.loss(job);
            let payload = seal(&Outcome::failed(Cause::Damage, error)).into();
            self.store.put(&name, &payload, &Condition::Absent).await?;
        }
        Ok(())
    }

    /// That record. It says how the job has ended only while its result is wanting.
    pub async fn loss(&self, stored: &StoredJob) -> Result<Option<Outcome>> {
        Ok(match stored.id() {
            Some(job) => read_if_sound(&self.store, &stored.generation.loss(job)).await?,
            None => None,
        })
    }

    /// Whether the job has intermediates, from which this version could make a part again.
    async fn can_be_mended(&self, stored: &StoredJob) -> Result<bool> {
        Ok(match stored.job() {
            Ok(job) if job.engine == ENGINE_VERSION => !self.is_clean(job.id).await?,
            _ => false,
        })
    }

    /// Cleans up after a job that needs no more checks.
    /// The bill of its workers is kept in a record with `writer` in its name.
    pub async fn sweep(
        &self,
        stored: &StoredJob,
        outcome: &Outcome,
        checked: Option<Etags>,
        writer: u32,
    ) -> Result<Swept> {
        let Some(job) = stored.id() else {
            return Ok(Swept::default());
        };
        let mut sessions = Sessions::new(&self.store, stored.generation, job);
        sessions.archive(writer).await?;
        let clean = self.clean(stored, outcome, checked, &sessions.records);
        // Side by side, so that an outage takes the patience only once.
        tokio::join!(clean, self.leave_queue(stored), sessions.prune()).0
    }

    /// Deletes the ticket of a job that has ended.
    pub async fn leave_queue(&self, stored: &StoredJob) {
        if let Some(JobFiles { job, scratch }) = &stored.files
            && let Some(tickets) = self.store.first_of(scratch)
            && self.has_open_original(stored).await == Some(false)
        {
            queue::delete(&tickets, *job).await;
        }
    }

    /// Whether `stored` is a copy of a job that may still go on. The two share their names in the
    /// scratch buckets. Gives nothing if the original's folder cannot be read.
    async fn has_open_original(&self, stored: &StoredJob) -> Option<bool> {
        let Some(job) = stored
            .job()
            .ok()
            .filter(|job| job.scratch.count > 0 && !self.store.is_local())
        else {
            return Some(false);
        };
        let original = match (&job.output, self.store.first_of(&job.scratch)) {
            // Versions before 0.4.0 wrote it only on the ticket.
            (None, Some(tickets)) => queue::output_of(&tickets.aside(), job.id).await,
            (recorded, _) => recorded.clone(),
        };
        let original = original.filter(|url| *url != self.url());
        let Some(Ok(original)) = original.map(|url| url.parse()) else {
            return Some(false);
        };
        let store = self.store.other(&original).aside();
        let is_over = async {
            let (is_removed, is_swept, outcome) = tokio::try_join!(
                fate::is_removed(&store, stored.generation, job.id),
                fate::is_swept(&store, stored.generation, job.id),
                fate::outcome(&store, stored.generation, job.id)
            )?;
            let is_given_up = matches!(outcome, Some(Outcome::Cancelled | Outcome::Failed(_)));
            Ok::<_, StoreError>(is_removed || is_swept || is_given_up)
        };
        match timeout(RECORD_PATIENCE, is_over).await.ok()? {
            Err(StoreError::Refused(_, cause)) if cause == NO_BUCKET => Some(false),
            is_over => is_over.ok().map(|is_over| !is_over),
        }
    }

    /// Whether the job's result has passed its last check, and its clean-up has begun.
    pub async fn is_swept(&self, stored: &StoredJob) -> Result<bool> {
        Ok(match stored.id() {
            Some(job) => fate::is_swept(&self.store, stored.generation, job).await?,
            None => false,
        })
    }

    /// Deletes what an ended job no longer needs. It deletes only names with the job's id in them.
    /// If its parts have just been `checked`, it first leaves the mark that says so.
    ///
    /// The workers' `records` go first, which stops the workers. They are small, so one that the store
    /// will not serve keeps nothing else from being deleted, and fails no command.
    pub async fn clean(
        &self,
        stored: &StoredJob,
        outcome: &Outcome,
        checked: Option<Etags>,
        records: &[String],
    ) -> Result<Swept> {
        let Some(job) = stored.id() else {
            return Ok(Swept::default());
        };
        let has_open_original = self.has_open_original(stored).await;
        if has_open_original.is_none() {
            let cause = "this is a copy, and the folder of its original, which may need them, \
                         cannot be read; they expire";
            self.store.note_leftovers(&job.work_folder(), &cause);
        }
        let (store, records) = match has_open_original {
            Some(false) => (self.store.clone(), records),
            _ => (self.store.with_scratch(job, &Scratch::default()), &[][..]),
        };
        let (work, parts) = (job.work_folder(), Series::Parts.prefix(job));
        let attempts = job.attempts_folder();
        let delete = store.delete(records).map_ok(|()| records.len() as u64);
        let named = BTreeSet::from_iter(records.iter().map(String::as_str));
        let mut records = pin!(maybe_done(delete));
        // A worker that finds no mark after its last write leaves that to the listing below.
        let mark = async {
            let is_older = stored.job().is_ok_and(|job| job.engine != ENGINE_VERSION);
            if let Some(etags) = checked.filter(|_| !is_older) {
                let (name, payload) = (stored.generation.sweep(job), seal(&etags).into());
                self.store.put(&name, &payload, &Condition::Absent).await?;
            }
            Result::<()>::Ok(())
        };
        tokio::try_join!(timeout(RECORD_PATIENCE, &mut records).map(Ok), mark).map(drop)?;
        let have_gone = matches!(records.as_mut().output_mut(), Some(Ok(_)));
        let is_due = |name: &str| have_gone || !named.contains(name);
        let rest = store.delete_where(&work, is_due).map(|rest| match rest {
            Err(error @ StoreError::Dead(..)) => Ok((0, Some(error.into()))),
            rest => rest.map(|deleted| (deleted, None)),
        });
        let ((), (mut deleted, left)) = tokio::try_join!(records.as_mut().map(Ok), rest)?;
        match records.take_output().expect("it was awaited") {
            Err(StoreError::Dead(..)) if left.is_some() => {}
            Err(error @ (StoreError::Unavailable(_) | StoreError::Dead(..))) => {
                self.store.note_leftovers(&attempts, &error)
            }
            records => deleted += records?,
        }
        let is_own =
            |name: &str| name.starts_with(&work) || Series::Parts.cell(job, name).is_some();
        let mut emptied = vec![work.clone()];
        if self.keeps_parts(stored, job, outcome).await? {
            tokio::try_join!(store.tidy(&parts), store.tidy(MANIFEST))?;
        } else {
            deleted += store.delete_where(&parts, is_own).await?;
            let is_early = |it: &Job| UNMARKED_TEMPORARIES.contains(&it.engine.as_str());
            if store.is_local() && stored.job().is_ok_and(is_early) {
                let is_half_written = |name: &str| temporary_of(name).is_some_and(is_own);
                let hidden = format!(".{parts}");
                deleted += store.delete_where(&hidden, is_half_written).await?;
            }
            emptied.push(parts);
        }
        deleted += store.delete_hidden(&emptied, is_own).await?;
        tracing::info!(%job, deleted, "cleaned up");
        Ok(Swept { deleted, left })
    }

    /// Whether the parts of a `job` that has ended so are a result, or may be one.
    async fn keeps_parts(&self, stored: &StoredJob, job: JobId, outcome: &Outcome) -> Result<bool> {
        if matches!(outcome, Outcome::Committed { .. }) {
            return Ok(true);
        }
        if let Some(doubt) = self.doubt(stored, outcome).await? {
            if self.has_parts(job).await? {
                let cause = format!("{doubt}, so they may be a result");
                self.store
                    .note_leftovers(&Series::Parts.prefix(job), &cause);
            }
            // The old versions of a result are its owner's way to get it back.
            return Ok(true);
        }
        // Whatever the outcome's record says, no part that a manifest lists is deleted.
        Ok(fate::may_be_published(&self.store, job).await?
            // A result that is being moved has lost its manifest, and before that its records.
            || stored.record.is_ok()
                && fate::record(&self.store, stored.generation, job).await? == fate::Record::Missing)
    }

    async fn has_parts(&self, job: JobId) -> Result<bool> {
        Ok(!self
            .store
            .list(&Series::Parts.prefix(job))
            .await?
            .is_empty())
    }

    /// Whether `job` has left a record that is written only after its manifest, or the bucket keeps a
    /// deleted manifest that is too new to be an earlier job's.
    async fn was_published(&self, stored: &StoredJob, job: JobId) -> Result<bool> {
        // Versions before 0.5.0 left no mark. The end of a job waits for no session.
        let seen = fate::was_seen_published(&self.store, "", stored.generation, job);
        let parts = Series::Parts.prefix(job);
        let (is_swept, is_hidden, seen) = tokio::join!(
            self.is_swept(stored),
            self.store.has_old_version_since(MANIFEST, &parts),
            timeout(RECORD_PATIENCE, seen)
        );
        Ok(is_swept? || is_hidden? || matches!(seen, Ok(Ok(true))))
    }

    /// Why the job may have committed, although it was found to have another `outcome`. It may have
    /// lost its records. Or its manifest may be on its way, since a job whose outcome cannot be read is
    /// judged to have failed.
    async fn doubt(&self, stored: &StoredJob, outcome: &Outcome) -> Result<Option<String>> {
        let Some(job) = stored.id() else {
            return Ok(None);
        };
        if self.was_published(stored, job).await? {
            return Ok(Some(format!("the job at {} {LOST_RECORDS}", self.url())));
        }
        let Outcome::Failed(Failure {
            cause: Cause::Damage,
            error,
        }) = outcome
        else {
            return Ok(None);
        };
        match fate::outcome(&self.store, stored.generation, job).await {
            Ok(Some(Outcome::Cancelled | Outcome::Failed(_))) => Ok(None),
            Ok(_) | Err(StoreError::Damaged(..)) => Ok(Some(error.clone())),
            Err(error) => Err(error.into()),
        }
    }

    /// Fails if no other job may follow one that has this `outcome`, since its parts could neither be
    /// deleted nor lie among the next job's.
    pub async fn check_replaceable(&self, stored: &StoredJob, outcome: &Outcome) -> Result<()> {
        let Some((job, doubt)) = stored.id().zip(self.doubt(stored, outcome).await?) else {
            return Ok(());
        };
        if self.parts(stored).await? == StoredParts::None {
            return Ok(());
        }
        Err(ErrorKind::Damaged
            .error(format!(
                "{doubt}; the job may have committed, so its files are kept. If no sort is running \
                 there, delete {} and pass --restart",
                self.in_the_way(job).await?
            ))
            .with_remedy(Remedy::OtherOutput))
    }

    /// [`finish`](Self::finish), for a command that has done its work even if intermediates stay.
    pub async fn abandon(&self, stored: &StoredJob, outcome: &Outcome, writer: u32) -> Result<()> {
        let swept = self.finish(stored, outcome, writer).await?;
        if let Some((error, job)) = swept.left.zip(stored.id()) {
            self.store.note_leftovers(&job.work_folder(), &error);
        }
        Ok(())
    }

    /// The bytes that the job's intermediates and parts take in the store.
    pub async fn held_bytes(&self, job: JobId) -> Result<u64> {
        let (work, parts) = (job.work_folder(), Series::Parts.prefix(job));
        let sizes = tokio::try_join!(
            self.store.stored_bytes(&work),
            self.store.stored_bytes(&parts)
        )?;
        Ok(sizes.0 + sizes.1)
    }

    /// Whether nothing is left of the job's intermediates.
    pub async fn is_clean(&self, job: JobId) -> Result<bool> {
        Ok(self.store.objects(&job.work_folder()).await?.is_empty())
    }

    /// [`confirm`](Self::confirm), for a job that may have stored a manifest. If that stands in
    /// the way of another job that has begun since OUTPUT was emptied, it is deleted.
    /// With no such job it stays, since it may be the last of a result that is being moved.
    pub async fn confirm_or_withdraw(&self, stored: &StoredJob) -> Result<()> {
        let confirmed = self.confirm(stored).await;
        if let Some(job) = stored.id().filter(|_| confirmed == Err(self.removed()))
            && fate::record(&self.store, stored.generation, job).await? == fate::Record::Foreign
            // A job takes its lease only once it has found no other job's files.
            && self.store.head(&stored.generation.lease()).await?.is_some()
            && fate::is_published(&self.store, job).await?
        {
            self.store.delete(&[MANIFEST.to_owned()]).await?;
        }
        confirmed
    }
}

/// The file that one of the [`UNMARKED_TEMPORARIES`] would have been writing as `name`.
fn temporary_of(name: &str) -> Option<&str> {
    let (file, random) = name.strip_prefix('.')?.rsplit_once('.')?;
    (random.len() == 6 && random.bytes().all(|it| it.is_ascii_alphanumeric())).then_some(file)
}

/// Whether `error` is that of a file system with no room, which the store passes on as text.
fn is_disk_full(error: &Error) -> bool {
    let causes = [Errno::NOSPC, Errno::DQUOT].map(|errno| errno.to_string());
    causes.iter().any(|it| error.to_string().contains(it))
}
