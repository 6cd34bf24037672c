//! Deleting what an ended job no longer needs. Only names with the job's id in them are deleted.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use futures::future::maybe_done;
use futures::{FutureExt, TryFutureExt};
use skysort_core::commit::Etags;
use skysort_core::facts::Rejected;
use skysort_core::formats::job::Outcome;
use skysort_core::formats::legacy;
use skysort_core::formats::sealed::seal;
use skysort_core::formats::session::JobFiles;
use skysort_core::names::{JobId, MANIFEST, SUCCESS, Scratch, Series, split_partition};
use tokio::time::timeout;

use super::output::{Output, StoredJob};
use super::queue;
use crate::commit::RECORD_PATIENCE;
use crate::error::{Error, Result};
use crate::fate;
use crate::store::{Condition, NO_BUCKET, Store, StoreError, is_companion};

/// rsync names its temporary files as early releases did. One that has lain untouched so long is no copy under way.
const LONGEST_COPY_PAUSE: Duration = Duration::from_secs(24 * 3600);

/// One clean-up, and what it has done.
pub(super) struct Sweep {
    job: JobId,
    /// OUTPUT, and the scratch buckets unless another folder's job may need what they hold.
    store: Store,
    deleted: u64,
    /// Why some intermediates stay, if they lie in a part of the store that is dead.
    left: Option<Error>,
}

impl Sweep {
    /// How many objects it deleted, if that was all of them.
    pub fn all(self) -> Result<u64> {
        self.left.map_or(Ok(self.deleted), Err)
    }

    /// Tells the user of intermediates that stay, for a command that has done its work even so.
    pub fn note_leftovers(self) {
        if let Some(error) = self.left {
            self.store.note_leftovers(&self.job.work_folder(), &error);
        }
    }

    /// Deletes the parts of `stored`, if they are `condemned`, and the old versions of all that is gone.
    pub async fn finish(&mut self, stored: &StoredJob, condemned: bool) -> Result<()> {
        let (job, store) = (self.job, &self.store);
        stored.revoke_uploads(store).await?;
        let (work, parts) = (job.work_folder(), stored.prefix(store, job).await?);
        if store.is_local() && parts != Series::Parts.prefix(job) {
            // Labels and temporary files lie beside the parts, in folders that a later job may share.
            let hidden = format!(".{}", Series::Parts.prefix(job));
            let is_own = |it: &str| split_partition(it).1.starts_with(&hidden) && is_companion(it);
            store.delete_where(&parts, is_own).await?;
        }
        let rejected = Rejected::prefix(job);
        let is_own = |name: &str| name.starts_with(&work) || fate::is_file_of(job, name);
        let mut emptied = vec![work.clone()];
        if store.is_local() && stored.protocol().has_unmarked_temporaries() {
            let mut hidden = store.objects(&format!(".{parts}")).await?;
            hidden.retain(|it| {
                legacy::temporary_of(&it.path).is_some_and(is_own)
                    && (condemned || it.age >= Some(LONGEST_COPY_PAUSE))
            });
            self.deleted += hidden.len() as u64;
            (store.delete(&Vec::from_iter(hidden.into_iter().map(|it| it.path)))).await?;
        }
        if condemned {
            self.deleted += store.delete_where(&parts, is_own).await?;
            emptied.push(parts);
            if !stored.job().is_ok_and(|job| job.form.table().is_none()) {
                self.deleted += store.delete_where(&rejected, is_own).await?;
                emptied.push(rejected.clone());
            }
        } else {
            tokio::try_join!(
                store.tidy(&parts),
                store.tidy(MANIFEST),
                store.tidy(SUCCESS)
            )?;
        }
        self.deleted += store.delete_hidden(&emptied, is_own).await?;
        tracing::info!(%job, deleted = self.deleted, "cleaned up");
        Ok(())
    }
}

impl Output {
    /// Leaves the mark of `job`, if its parts have just been `checked`. Until then another driver would
    /// check them again, for which it needs the workers' receipts and the rows of those that still run.
    pub async fn mark(
        &self,
        (stored, job): (&StoredJob, JobId),
        checked: Option<Etags>,
    ) -> Result<()> {
        if let Some(etags) = checked {
            self.declare_success().await?;
            Box::pin(self.keep_spare_manifest(stored)).await?;
            let (name, payload) = (stored.generation.sweep(job), seal(&etags).into());
            self.store.put(&name, &payload, &Condition::Absent).await?;
        }
        Ok(())
    }

    /// Begins the clean-up of `job`, with the [mark](Self::mark) of any parts that were `checked`.
    ///
    /// The workers' `records` go first, which stops the workers. They are small, so one that the store
    /// will not serve keeps nothing else from being deleted, and fails no command.
    pub async fn delete_work(
        &self,
        (stored, job): (&StoredJob, JobId),
        checked: Option<Etags>,
        records: &[String],
        keeps_blanks: bool,
    ) -> Result<Sweep> {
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
        let (work, blanks) = (job.work_folder(), Series::Blanks.prefix(job));
        let delete = store.delete(records).map_ok(|()| records.len() as u64);
        let named = BTreeSet::from_iter(records.iter().map(String::as_str));
        let mut records = pin!(maybe_done(delete));
        // A worker that finds no mark after its last write leaves that to the listing below.
        self.mark((stored, job), checked).await?;
        let _ = timeout(RECORD_PATIENCE, &mut records).await;
        let have_gone = matches!(records.as_mut().output_mut(), Some(Ok(_)));
        let is_kept = |name: &str| keeps_blanks && name.starts_with(&blanks);
        let (uploads, notes) = (job.uploads_folder(), Mutex::new(Vec::new()));
        let notes = || notes.lock().unwrap_or_else(PoisonError::into_inner);
        let is_due = |name: &str| {
            if name.starts_with(&uploads) {
                notes().push(name.to_owned());
                return false;
            }
            (have_gone || !named.contains(name)) && !is_kept(name)
        };
        // A note may be all that leads to its upload, so it outlasts that.
        let rest = async {
            let deleted = store.delete_where(&work, is_due).await;
            let notes = std::mem::take(&mut *notes());
            if !notes.is_empty() {
                Box::pin(store.revoke_noted(&notes)).await?;
                Box::pin(store.delete_all(&uploads)).await?;
            }
            Ok(deleted? + notes.len() as u64)
        };
        let rest = rest.map(|rest| match rest {
            Err(error @ StoreError::Dead(..)) => Ok((0, Some(error.into()))),
            rest => rest.map(|deleted| (deleted, None)),
        });
        let ((), (mut deleted, left)) = tokio::try_join!(records.as_mut().map(Ok), rest)?;
        match records.take_output().expect("it was awaited") {
            Err(StoreError::Dead(..)) if left.is_some() => {}
            Err(error @ (StoreError::Unavailable(_) | StoreError::Dead(..))) => {
                self.store.note_leftovers(&job.attempts_folder(), &error)
            }
            records => deleted += records?,
        }
        let store = store.clone();
        Ok(Sweep {
            job,
            store,
            deleted,
            left,
        })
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
            let (is_removed, is_swept, decision) = tokio::try_join!(
                fate::is_removed(&store, stored.generation, job.id),
                fate::is_swept(&store, stored.generation, job.id),
                fate::own_decision(&store, stored.generation, job.id)
            )?;
            let outcome = decision.map(|it| it.outcome);
            let is_given_up = matches!(outcome, Some(Outcome::Cancelled | Outcome::Failed(_)));
            Ok::<_, StoreError>(is_removed || is_swept || is_given_up)
        };
        match timeout(RECORD_PATIENCE, is_over).await.ok()? {
            Err(StoreError::Refused(_, cause)) if cause == NO_BUCKET => Some(false),
            is_over => is_over.ok().map(|is_over| !is_over),
        }
    }
}
