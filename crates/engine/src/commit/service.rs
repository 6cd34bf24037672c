//! The checks of a result's parts that a driver leaves to its workers.

use std::time::Duration;

use skysort_core::commit::{CommitTask, Finding, InspectTask};
use skysort_core::formats::sealed::seal;
use skysort_core::names::MANIFEST;
use skysort_core::task::Stop;

use super::{Parts, READS_OF_A_TALLY, Result, list};
use crate::fate;
use crate::store::{Condition, Store};
use crate::worker::{Cell, Invocation, Outbox, store_stop};

/// This many downloads fill a worker's link, and take no longer than storing a part and reading it back.
const DOWNLOADS_AT_ONCE: usize = 2;
/// A worker reports on what it has read once its time limit is this many times its age.
const LIMIT_FACTOR: u32 = 3;

/// Does `task` as the work of an invocation.
pub(crate) async fn serve(
    invocation: &Invocation,
    task: &CommitTask,
    outbox: Outbox,
) -> std::result::Result<(), Stop> {
    invocation.note_written(task.expected.job.receipts());
    invocation.stores.keep_reads_in_flight(READS_OF_A_TALLY);
    let finding = perform(&invocation.output, task)
        .await
        .map_err(store_stop)?;
    invocation.report().commit = Some(finding.ok_or(Stop::Ended)?);
    finish(invocation, &outbox)
}

/// Likewise, for parts that are to be read. On a slow link it leaves some for another round.
pub(crate) async fn inspect(
    invocation: &Invocation,
    task: &InspectTask,
    outbox: Outbox,
) -> std::result::Result<(), Stop> {
    let store = &invocation.output;
    let mut parts = Parts::new(store, task.expected.clone());
    parts.most_download_bytes = u64::MAX;
    parts.editions = task.editions.clone();
    if task.is_listed {
        parts.listed = fate::manifest(store).await.map_err(store_stop)?;
    }
    let time = invocation.task.context.timeout.unwrap_or(Duration::MAX) / LIMIT_FACTOR;
    let inspected = parts.read(&task.cells, DOWNLOADS_AT_ONCE, time).await;
    invocation.report().inspected = inspected.map_err(store_stop)?.into_iter().collect();
    finish(invocation, &outbox)
}

/// Either task has one cell, and stores nothing for it.
fn finish(invocation: &Invocation, outbox: &Outbox) -> std::result::Result<(), Stop> {
    outbox.send(Cell {
        number: invocation.task.cells.start,
        object: None,
        summary: None,
    })
}

/// Gives nothing if the job seems to have been cleaned up, since a worker that is so late would
/// inspect parts for nobody.
async fn perform(store: &Store, task: &CommitTask) -> Result<Option<Finding>> {
    let mut parts = Parts::new(store, task.expected.clone());
    parts.fix_editions(task.renamed.clone());
    parts.add_receipts(task.receipts.clone());
    let gather = async {
        if task.publish.is_none() || !parts.load_receipts().await? {
            let records = &task.records;
            parts.load_records(records, records.len().max(1)).await;
        }
        Ok(())
    };
    let (listed, ()) = futures::try_join!(list(store, &task.expected), gather)?;
    parts.forget(&task.unread);
    let lacks_receipts = parts.receipts.len() < task.expected.parts as usize;
    if lacks_receipts && store.head(MANIFEST).await?.is_some() {
        return Ok(None);
    }
    let tally = parts.tally_listed(&listed).await?;
    let Some(manifest) = tally.manifest else {
        return Ok(Some(tally.finding));
    };
    if let Some(crc32) = task.publish {
        return Ok(Some(parts.publish(crc32, Some(manifest)).await?.finding));
    }
    // A driver takes a receipt to mean that the part has been read back.
    parts.forget(&task.unread);
    // Any sound tally's receipts will do: a part that has been made again since is inspected.
    let payload = seal(&parts.receipts).into();
    store
        .put(&task.expected.job.receipts(), &payload, &Condition::Absent)
        .await?;
    Ok(Some(tally.finding))
}
