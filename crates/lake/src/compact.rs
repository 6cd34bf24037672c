//! `compact`: making one sorted run of each partition that is not yet one.

use std::collections::HashSet;

use iceberg::spec::{Operation, TableMetadataBuilder};
use skysort_core::dataset::Run;
use skysort_engine::spec::{Compression, JobSpec, KeyRequest};
use skysort_engine::{ErrorKind, Location, Preview, Result, SortOptions};

use crate::Lake;
use crate::addition::Room;
use crate::batch::Batch;
use crate::layout::{self, job_for};
use crate::objects::METADATA;
use crate::runs::{Deletes, Scan};
use crate::session::{Changed, Session};
use crate::snapshot::{self, Draft};
use crate::taken::{REWRITE, urls};
use crate::{runs, source};

/// How a table is to be compacted.
#[derive(Clone, Debug, Default)]
pub struct Compaction {
    /// The columns to sort by, if not the table's sort order.
    pub by: Vec<KeyRequest>,
    /// What the values of a partition must satisfy, in SQL, if not all are meant.
    pub condition: Option<String>,
    /// The new files' compression, if it is not the usual one.
    pub compression: Option<Compression>,
    /// Their size, if the planner is not to choose.
    pub file_bytes: Option<u64>,
}

impl Lake<'_> {
    /// Replaces the files of each partition that is not one sorted run. It deletes none of them.
    pub async fn compact(&self, how: &Compaction, options: SortOptions) -> Result<Changed> {
        let begin = async {
            self.existing().await?;
            Session::begin(self, self.catalog.load_to_write().await?, options).await
        };
        let mut session = self.client.interruptible(begin).await?;
        let last_number = session.version.metadata.last_sequence_number();
        while let Some((batch, asked)) = self
            .client
            .interruptible(next_batch(&session, how, last_number))
            .await?
        {
            self.client
                .interruptible(session.batches.store(&batch))
                .await?;
            let write =
                async |session: &Session<'_>, room, id| replace(session, &batch, room, id).await;
            let done = session.see_through(&batch, (&asked, options), write).await;
            if let Err(error) = done {
                if error.kind() == ErrorKind::Input {
                    session.end().await;
                }
                return Err(error);
            }
        }
        Ok(session.end().await)
    }

    /// Plans the sort that [`compact`](Self::compact) would do first, unless there is none. It writes nothing.
    pub async fn preview_compact(
        &self,
        how: &Compaction,
        options: SortOptions,
    ) -> Result<Option<(Location, Preview)>> {
        let find = async {
            let session = Session::begin(self, self.existing().await?, options).await?;
            Ok((next_batch(&session, how, i64::MAX).await?, session))
        };
        let (found, session) = self.client.interruptible(find).await?;
        session.preview(found, options).await
    }
}

/// Whether the job of `spec`, which reads a table, is a compaction's.
pub fn is_compaction(spec: &JobSpec) -> bool {
    (spec.source.inputs.iter()).any(|it| it.split_inclusive('/').next_back() == Some(METADATA))
}

/// The batch to work on, and what was asked for. Files that are newer than `last_number` are left for later.
async fn next_batch(
    session: &Session<'_>,
    how: &Compaction,
    last_number: i64,
) -> Result<Option<(Batch, JobSpec)>> {
    let (objects, table) = (&session.objects, &session.version.metadata);
    // A table gets its columns and its order with its first rows.
    if table.current_schema().as_struct().fields().is_empty() {
        return Ok(None);
    }
    let mut asked = JobSpec::default();
    asked.order.by = if how.by.is_empty() {
        layout::keys_of(table)?
    } else {
        how.by.clone()
    };
    (asked.sink.compression, asked.sink.file_bytes) = (how.compression, how.file_bytes);
    layout::order_id_of(table, &asked.order.by)?;
    let mut job = job_for(table, &asked)?;
    source::read_by_id(&mut job, objects, table)?;
    // A job may not write inside its INPUT.
    job.source.inputs[0] += METADATA;

    let contents = snapshot::contents(objects, table).await?;
    let scan = Scan::new(objects, table, &contents)?;
    let mut dataset = scan.dataset(Some(&asked.order.by), how.condition.as_deref(), last_number)?;
    let is_done = |runs: &[Run]| match runs {
        [run] => {
            let spec_id = scan.entries[&dataset.url(&run.files[0])].spec_id;
            run.is_sorted && spec_id == table.default_partition_spec_id()
        }
        _ => false,
    };
    dataset.runs = Vec::from_iter(
        dataset
            .partitions()
            .filter(|it| !is_done(it))
            .flatten()
            .cloned(),
    );
    if dataset.runs.is_empty() {
        return Ok(None);
    }
    let roster = scan.roster(dataset).await?;
    let fresh = Batch::new(&asked, job, roster, &session.version, session.restart);
    Ok(Some((session.choose(fresh).await?, asked)))
}

/// Adds the snapshot in which the files of `room` take the place of those of `batch`.
async fn replace(
    session: &Session<'_>,
    batch: &Batch,
    room: Room,
    id: i64,
) -> Result<TableMetadataBuilder> {
    let contents = snapshot::contents(&session.objects, &room.table).await?;
    let mut listed = session.by_url(&contents)?;
    let take = |(url, _)| {
        let gone = || {
            format!(
                "another writer has removed {url} from the table, so nothing was replaced; run the command again"
            )
        };
        listed
            .remove(&url)
            .ok_or_else(|| ErrorKind::Input.error(gone()))
    };
    let old: Vec<_> = urls(&batch.roster).map(take).collect::<Result<_>>()?;
    let deletes = Deletes::of(&contents);
    source::refuse_deletes(old.iter().find_map(|it| deletes.for_file(it)))?;
    let before: u64 = old.iter().map(|it| it.rows).sum();
    let after: u64 = room.files.iter().map(|it| it.record_count()).sum();
    if before != after {
        return Err(ErrorKind::Damaged.error(format!(
            "the table says that the files to replace have {before} rows, but they have {after}"
        )));
    }
    let old = HashSet::<_>::from_iter(old.iter().map(|it| it.path.clone()));
    let mut draft = Draft::new(&session.objects, &room.table, id);
    // The rows keep their age, but no delete that spares the old files may reach the new, in another partition.
    let deletes = snapshot::entries(&contents).filter(|it| it.is_by_equality);
    let age = deletes
        .map(|it| it.sequence_number)
        .fold(batch.sequence_number, i64::max);
    draft.add(room.spec_id, room.files, Some(age)).await?;
    let folders = HashSet::<_>::from_iter(listed.values().flat_map(|it| it.path.split('/')));
    let order = (batch, room.unclaimed_order);
    let next = runs::note_order(room.next, &room.table, order, |id| folders.contains(id))?;
    draft.keep_all_but(&contents, old).await?;
    draft.note(REWRITE, &batch.id);
    draft.finish(Operation::Replace, next, None).await
}
