//! Reading the store into facts, from which [`decide`](skysort_core::lifecycle::decide) tells a
//! job's state.

use skysort_core::formats::job::Decision;
use skysort_core::lifecycle::{Check, Fact, Listing, Question, Record};
use skysort_core::names::{JobId, MANIFEST};
use tokio::time::timeout;

use super::ending::Errand;
use crate::commit::{RECORD_PATIENCE, read_if_sound};
use crate::error::{Error, ErrorKind, Result};
use crate::fate::{self, legacy};
use crate::store::StoreError;

impl Errand<'_> {
    pub(super) async fn observe(&mut self, question: Question) -> Result<Fact> {
        let (output, stored) = (self.output, self.stored);
        let (store, generation) = (&output.store, stored.generation);
        Ok(match (question, stored.id()) {
            (Question::Record, Some(job)) if stored.record.is_ok() => {
                Fact::Record(fate::record(store, generation, job).await?)
            }
            (Question::Record, _) => Fact::Record(Record::Own),
            (Question::Outcome, job) => recorded(match job {
                Some(job) => fate::own_decision(store, generation, job).await,
                None => fate::decision(store, &generation.outcome()).await,
            })?,
            (Question::Loss, Some(job)) => {
                Fact::Outcome(Ok(read_if_sound(store, &generation.loss(job)).await?))
            }
            (Question::Manifest, job) => {
                Fact::Manifest(match (fate::listing(store, job).await?, &stored.record) {
                    ((Listing::Nameless(_), Some(empty)), Ok(job))
                        if !legacy::is_result_of(store, "", generation, job, &empty).await? =>
                    {
                        Listing::Other
                    }
                    ((listing, _), _) => listing,
                })
            }
            (Question::Parts, _) => Fact::Parts(output.parts(stored).await?),
            (Question::HasManifest, _) => Fact::Holds(store.head(MANIFEST).await?.is_some()),
            (Question::IsPublished(crc32), _) => {
                self.manifest = output.overview(stored.job()?.id, crc32).await?;
                Fact::Holds(self.manifest.is_some())
            }
            (Question::WasPublished, Some(job)) => Fact::Holds(self.was_published(job).await?),
            (Question::HasMark, _) => Fact::Holds(output.is_swept(stored).await?),
            (Question::HasWork, Some(job)) => Fact::Holds(!output.is_clean(job).await?),
            (Question::Check(crc32), _) => match output.whole(stored, crc32).await {
                Ok(whole) => Fact::Check(whole.map_or(Check::Damaged, |_| Check::Whole)),
                Err(error) => self.object(error)?,
            },
            (Question::CheckRemade, _) => {
                let whole = self.whole.as_ref().expect("the result has been checked");
                let unread = output.read_remade(stored, &whole.manifest, self.writer);
                self.checked(unread.await?)
            }
            // Nothing says what the job is called, so it has no other names.
            (Question::Loss, None) => Fact::Outcome(Ok(None)),
            (Question::WasPublished | Question::HasWork, None) => Fact::Holds(false),
        })
    }

    /// What a check has shown that found no fault, but left so many files `unread`.
    pub(super) fn checked(&mut self, unread: usize) -> Fact {
        self.objection = Some(self.output.unread(self.stored, unread));
        Fact::Check(if unread == 0 {
            Check::Whole
        } else {
            Check::Unread
        })
    }

    /// What one has shown that ended in `error`, if workers could get past that.
    pub(super) fn object(&mut self, error: Error) -> Result<Fact> {
        let check = match error.kind() {
            ErrorKind::Damaged => Check::Damaged,
            ErrorKind::Limit => Check::Unpublished,
            _ => return Err(error),
        };
        self.objection = Some(error);
        Ok(Fact::Check(check))
    }

    /// Whether `job` has left a record that is written only after its manifest, or the bucket keeps a
    /// deleted manifest that is too new to be an earlier job's.
    async fn was_published(&self, job: JobId) -> Result<bool> {
        let (store, generation) = (&self.output.store, self.stored.generation);
        let parts = self.stored.prefix(store, job).await?;
        // A restore can bring back the records of a table's sort, from before it was committed.
        let table = self.stored.job().ok().and_then(|it| it.form.table());
        if table.is_some_and(|it| it.target.is_some())
            && store.head(skysort_core::names::CHECKSUMS).await?.is_some()
        {
            return Ok(true);
        }
        // The end of a job waits for no session.
        let seen = fate::was_seen_published(store, "", generation, job);
        let (is_swept, is_hidden, seen) = tokio::join!(
            fate::is_swept(store, generation, job),
            store.has_old_version_since(MANIFEST, &parts),
            timeout(RECORD_PATIENCE, seen)
        );
        Ok(is_swept? || is_hidden? || matches!(seen, Ok(Ok(true))))
    }
}

/// The fact that a reading of a job's own `decision` gives.
pub(super) fn recorded(decision: Result<Option<Decision>, StoreError>) -> Result<Fact> {
    Ok(Fact::Outcome(match decision {
        Err(damage @ StoreError::Damaged(..)) => Err(damage.to_string()),
        decision => Ok(decision?.map(|it| it.outcome)),
    }))
}
