//! Deleting what the batches that have lost wrote.
//!
//! A command looks for its batch's mark between loading the table and offering a commit. So once a version
//! that was loaded *after* the mark was stored has no room for the batch, no offer of it can win. Only then
//! is its record deleted, and only a marked folder with no record is, unless a snapshot lists it.

use skysort_engine::Result;
use skysort_engine::job::Outcome;

use super::Session;
use crate::batch::{Batch, RECORDS};
use crate::objects::{METADATA, delete_temporaries};
use crate::snapshot::{self, Reach};

impl Session<'_> {
    /// Closes the batches that have been committed or never can be, and deletes what the latter wrote.
    pub async fn clear_away(&mut self) -> Result<()> {
        for folder in [RECORDS, METADATA] {
            delete_temporaries(&self.batches.table, folder).await?;
        }
        let table = self.version.metadata.uuid();
        for batch in self.open_batches().await? {
            if self.has_lost(&batch).await? {
                self.batches.mark_lost(&batch, table).await?;
                self.refresh().await?;
            }
            if self.taken.has_batch(&batch.id) || self.has_lost(&batch).await? {
                self.batches.close(&batch).await?;
            }
        }
        let lost = self.batches.lost_with_files(table).await?;
        if lost.is_empty() {
            return Ok(());
        }
        self.refresh().await?;
        let kept = Reach::of_table(&self.objects, &self.version.metadata)
            .await?
            .files;
        for id in lost {
            // An offer may have been on its way, and someone may have had the table forget what it took.
            if self.taken.has_batch(&id) || kept.iter().any(|it| it.contains(&id)) {
                self.batches.unmark(&id).await?;
            } else {
                Box::pin(self.client.job(&self.batches.output(&id)?).discard()).await?;
                self.batches.delete_files(&id).await?;
            }
        }
        Ok(())
    }

    /// Gives up the open batches whose jobs have failed or been cancelled. Such a job never has a result, so no offer of
    /// it is on its way.
    pub async fn abandon_ended(&self) -> Result<()> {
        for batch in self.open_batches().await? {
            let status = Box::pin(self.client.job(&self.batches.output(&batch.id)?).status()).await;
            if status.is_ok_and(|it| {
                it.manifest.is_none()
                    && it
                        .outcome
                        .is_some_and(|it| !matches!(it, Outcome::Committed { .. }))
            }) {
                self.batches
                    .mark_lost(&batch, self.version.metadata.uuid())
                    .await?;
                self.batches.close(&batch).await?;
            }
        }
        Ok(())
    }

    /// Whether another commit has taken, removed or deleted from a file of `batch`, or it is a probe that is over.
    async fn has_lost(&self, batch: &Batch) -> Result<bool> {
        if batch.is_probe {
            return self.batches.is_spent(batch).await;
        }
        let table = &self.version.metadata;
        // A rollback raises no sequence number, and takes no file of the input.
        let is_newer =
            batch.sequence_number + i64::from(!batch.is_rewrite()) > table.last_sequence_number();
        if is_newer || self.taken.has_batch(&batch.id) {
            return Ok(false);
        }
        if !batch.is_rewrite() {
            return self.taken.overlaps_any(&self.objects, batch).await;
        }
        let contents = snapshot::contents(&self.objects, table).await?;
        let data_files = snapshot::entries(&contents).filter(|it| it.is_data).count();
        Ok(self.outgoing(batch, table, &contents).is_err()
            || batch.retypes() && data_files > batch.roster.files.len())
    }
}
