//! Closing the batches that are over, and deleting what those that have lost wrote.
//!
//! A lost batch is marked, so that no command offers it again. Its record is deleted once none of its offers can win, and
//! only a marked folder with no record is deleted, unless a snapshot lists it.

use iceberg::spec::Operation;
use skysort_engine::Result;
use skysort_engine::job::Outcome;

use super::{Session, Verdict};
use crate::batch::{Batch, LostMark, RECORDS};
use crate::catalog::Version;
use crate::objects::{METADATA, delete_temporaries};
use crate::snapshot::{self, Draft, Reach};

/// What is done about an offer of a lost batch that may still be on its way.
#[derive(Clone, Copy, PartialEq)]
pub enum LateOffers {
    /// The batch stays open until another commit has passed the offer.
    Await,
    /// A snapshot that changes nothing is committed, which the offer cannot follow.
    Outrun,
}

impl Session<'_> {
    /// Closes the batches that have been committed or never can be, and deletes what the latter wrote.
    pub async fn clear_away(&mut self, late: LateOffers) -> Result<()> {
        for folder in [RECORDS, METADATA] {
            delete_temporaries(&self.batches.table, folder).await?;
        }
        let mut open = self.open_batches().await?;
        // A draft that reads the result of another ends with that one, and so comes after it.
        let reads_draft = |it: &Batch| it.is_probe && it.is_rewrite();
        open.sort_by_key(reads_draft);
        for batch in open {
            if reads_draft(&batch) {
                let ids = self.batches.open_ids().await?;
                if !batch.roster.folder.split('/').any(|it| ids.contains(it)) {
                    self.batches.mark_lost(&batch, self.lost_mark()).await?;
                }
            }
            // Only the list of taken files tells what has become of an append.
            if batch.is_rewrite() || self.taken.reads_list || late == LateOffers::Outrun {
                self.settle(&batch, late).await?;
            }
        }
        self.batches.forget_offers().await?;
        let table = self.version.metadata.uuid();
        let lost = self.batches.lost_with_files(table).await?;
        if lost.is_empty() {
            return Ok(());
        }
        self.refresh().await?;
        let reach = async |it: &Self| Reach::of_table(&it.objects, &it.version.metadata).await;
        let kept = self.on_current(reach).await?.files;
        for id in lost {
            // An offer may have been on its way, and someone may have had the table forget what it took.
            if self.has_won(&id) || kept.iter().any(|it| it.contains(&id)) {
                self.batches.unmark(&id).await?;
            } else {
                Box::pin(self.client.job(&self.batches.output(&id)?).discard()).await?;
                self.batches.delete_files(&id).await?;
            }
        }
        Ok(())
    }

    /// Closes `batch` if it has been committed, or is lost and no offer of it can win.
    pub async fn settle(&mut self, batch: &Batch, late: LateOffers) -> Result<()> {
        let judge = async |it: &Self| it.judge(batch).await;
        let mut verdict = self.on_current(judge).await?;
        // The batch may have been made for a later version.
        if matches!(verdict, Verdict::Lost(_)) {
            self.refresh().await?;
            verdict = self.on_current(judge).await?;
        }
        match verdict {
            Verdict::Possible => return Ok(()),
            Verdict::Committed => return self.batches.close(batch).await,
            Verdict::Lost(_) => self.batches.mark_lost(batch, self.lost_mark()).await?,
        }
        let offers = self.batches.offers(&batch.id).await?;
        self.refresh().await?;
        let now = self.version.metadata.last_sequence_number();
        let may_win = match batch.marks_offers() {
            true => offers.iter().any(|it| it.sequence_number >= now),
            false => matches!(self.judge_unmarked(batch).await?, Verdict::Possible),
        };
        if may_win {
            match late {
                LateOffers::Await => return Ok(()),
                LateOffers::Outrun => self.pass(now).await?,
            }
        }
        self.batches.close(batch).await
    }

    /// Raises the table's sequence number above `number`, with the files that it has.
    async fn pass(&mut self, number: i64) -> Result<()> {
        let objects = self.objects.clone();
        self.amend(async |version: &Version| {
            let table = &version.metadata;
            if table.last_sequence_number() > number {
                return Ok(None);
            }
            let mut draft = Draft::new(&objects, table, snapshot::new_id());
            draft.manifests = snapshot::manifests(&objects, table).await?;
            let next = draft.finish(Operation::Append, version.change(), None);
            next.await.map(Some)
        })
        .await
    }

    /// Marks as lost the open batches whose jobs have failed or been cancelled.
    pub async fn abandon_ended(&self) -> Result<()> {
        for batch in self.open_batches().await? {
            let status = Box::pin(self.client.job(&self.batches.output(&batch.id)?).status()).await;
            if status.is_ok_and(|it| {
                it.manifest.is_none()
                    && it
                        .outcome
                        .is_some_and(|it| !matches!(it, Outcome::Committed { .. }))
            }) {
                self.batches.mark_lost(&batch, self.lost_mark()).await?;
            }
        }
        Ok(())
    }

    /// The mark of a lost batch of this table.
    pub fn lost_mark(&self) -> LostMark {
        LostMark {
            table: self.version.uuid(),
            is_cancelled: false,
        }
    }
}
