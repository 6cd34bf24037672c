//! Whether a batch has been committed, can still be, or is lost. Nothing else decides that.

use std::collections::HashSet;
use std::iter::successors;

use iceberg::spec::TableMetadata;
use skysort_engine::{Error, ErrorKind, Result};

use super::Session;
use crate::batch::Batch;
use crate::rewrite::changed;
use crate::{commits, snapshot};

/// What has become of a batch, in one version of its table.
pub enum Verdict {
    /// The table has it, by any command's commit.
    Committed,
    /// It may be offered on this version.
    Possible,
    /// It must not be offered, on this version or any later one.
    Lost(Loss),
}

pub enum Loss {
    /// A user has ended it.
    Cancelled,
    /// Another writer has changed what it was to replace, as this error tells.
    Overtaken(Error),
    /// Another batch has some of its files, or a command has given it up. Its work may be done by a new one.
    Spent,
}

impl Session<'_> {
    /// Judges `batch` against the latest version that this session has seen.
    pub async fn judge(&self, batch: &Batch) -> Result<Verdict> {
        let verdict = self.judge_unmarked(batch).await?;
        if matches!(verdict, Verdict::Committed) {
            return Ok(verdict);
        }
        // A rollback can make room for a batch again, but any command may be deleting the files of a marked one.
        Ok(match (self.batches.lost_mark(&batch.id).await?, verdict) {
            (Some(mark), _) if mark.is_cancelled => Verdict::Lost(Loss::Cancelled),
            (Some(_), Verdict::Possible) => Verdict::Lost(Loss::Spent),
            (None, Verdict::Possible) if self.has_lost_draft(batch).await? => {
                Verdict::Lost(Loss::Spent)
            }
            (_, verdict) => verdict,
        })
    }

    /// Whether an offer of the batch with this `id` has ever won. A rollback may have undone that since.
    pub fn has_won(&self, id: &String) -> bool {
        self.taken.list.batches.contains(id) || commits::has_batch(&self.version.metadata, id)
    }

    /// The verdict on `batch` by the table alone, whatever marks it has.
    pub(super) async fn judge_unmarked(&self, batch: &Batch) -> Result<Verdict> {
        let table = &self.version.metadata;
        if self.has_won(&batch.id) {
            // Files stay taken after a rollback, so only a rewrite can be undone.
            return Ok(match batch.is_rewrite() && self.is_undone(batch).await? {
                true => overtaken(changed("has rolled back the commit".to_owned())),
                false => Verdict::Committed,
            });
        }
        if batch.is_probe {
            return Ok(match self.batches.is_old(batch).await? {
                true => Verdict::Lost(Loss::Spent),
                false => Verdict::Possible,
            });
        }
        if !batch.is_rewrite() && self.taken.overlaps(&self.objects, batch, table).await? {
            return Ok(Verdict::Lost(Loss::Spent));
        }
        if !batch.is_rewrite() && batch.unread.is_none() {
            return Ok(Verdict::Possible);
        }
        if let Some(name) = renamed_column(batch, table) {
            let done = format!("has given the name `{name}` to another column");
            return Ok(overtaken(changed(done)));
        }
        if let Some(url) = self.unforeseen_file(batch).await? {
            return Ok(overtaken(changed(format!("has added {url}"))));
        }
        let contents = snapshot::contents(&self.objects, table).await?;
        Ok((self.outgoing(batch, table, &contents)).map_or_else(overtaken, |_| Verdict::Possible))
    }

    /// Whether main has been set back to before the commit of the rewrite `batch`.
    async fn is_undone(&self, batch: &Batch) -> Result<bool> {
        let table = &self.version.metadata;
        let ancestors = successors(table.current_snapshot(), |it| {
            table.snapshot_by_id(it.parent_snapshot_id()?)
        });
        for snapshot in ancestors.take(table.snapshots().len()) {
            if commits::rewrite_in(snapshot) == Some(&batch.id) {
                return Ok(false);
            }
            if snapshot.sequence_number() <= batch.sequence_number {
                return Ok(true);
            }
        }
        // The snapshots that would tell have expired.
        let outgoing = HashSet::<_>::from_iter(batch.outgoing_urls());
        self.lists_any(|it| outgoing.contains(it)).await
    }

    /// Whether the current snapshot has any file whose URL `is_meant`.
    pub async fn lists_any(&self, is_meant: impl Fn(&str) -> bool) -> Result<bool> {
        let contents = snapshot::contents(&self.objects, &self.version.metadata).await?;
        for file in snapshot::entries(&contents) {
            if is_meant(&self.objects.locate(&file.path)?.to_string()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// How a command ends whose `batch` has met this `loss`. It goes on with a new batch unless this fails.
    pub(super) fn give_up(&self, batch: &Batch, loss: Loss) -> Result<()> {
        match loss {
            Loss::Cancelled => self.fail_as_cancelled(&batch.id),
            Loss::Overtaken(error) => Err(error),
            Loss::Spent => Ok(()),
        }
    }

    /// Fails if a user has cancelled a draft of this command's, which ends all that was to follow from it.
    pub(super) async fn check_drafts(&self) -> Result<()> {
        (self.cancelled_draft().await?).map_or(Ok(()), |it| self.fail_as_cancelled(it))
    }

    /// The id of such a draft.
    pub(super) async fn cancelled_draft(&self) -> Result<Option<&String>> {
        for id in &self.drafts {
            if (self.batches.lost_mark(id).await?).is_some_and(|it| it.is_cancelled) {
                return Ok(Some(id));
            }
        }
        Ok(None)
    }

    fn fail_as_cancelled(&self, id: &str) -> Result<()> {
        let output = self.batches.output(id)?;
        Err(ErrorKind::Cancelled.error(format!("the job at {output} was cancelled")))
    }

    /// Whether the job of `batch` reads the result of a draft that any command may be deleting.
    async fn has_lost_draft(&self, batch: &Batch) -> Result<bool> {
        let originals = batch.deletes.originals.as_ref();
        let folder = originals.and_then(|it| Some(&it.files.first()?.0.folder));
        match folder.and_then(|it| it.trim_end_matches('/').rsplit('/').next()) {
            Some(id) => Ok(self.batches.lost_mark(id).await?.is_some()),
            None => Ok(false),
        }
    }
}

fn overtaken(error: Error) -> Verdict {
    Verdict::Lost(Loss::Overtaken(error))
}

/// A name that leads to another column of `table` than when `batch` was made. Conditions and keys are names.
fn renamed_column<'a>(batch: &Batch, table: &'a TableMetadata) -> Option<&'a String> {
    let schema_id = batch.schema_id?;
    let (then, now) = (table.schema_by_id(schema_id)?, table.current_schema());
    let mut names = then.field_id_to_name_map().iter();
    let moved = names.find(|(id, name)| now.field_id_by_name(name).is_some_and(|it| it != **id));
    moved.map(|it| it.1)
}
