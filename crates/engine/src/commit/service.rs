//! The checks of a result's parts that a driver leaves to its workers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use skysort_core::commit::{CommitTask, Finding, InspectTask, Publishing, Tallied, superseded};
use skysort_core::formats::sealed::seal;
use skysort_core::names::Generation;
use skysort_core::task::Stop;

use super::inspector::READ_BYTES;
use super::{
    Joined, Keep, Parts, READS_OF_A_TALLY, Result, list, manifest_of_cells, read_receipts, sheets,
};
use crate::fate;
use crate::store::Condition;
use crate::worker::{Cell, Invocation, Outbox, store_stop};

/// This many downloads fill a worker's link, and take no longer than storing a part and reading it back.
const DOWNLOADS_AT_ONCE: usize = 2;
/// A worker reports on what it has read once its time limit is this many times its age.
const LIMIT_FACTOR: u32 = 3;
/// A tally that must look up more parts than this first asks whether its job is over.
const MOST_SOUGHT_UNASKED: usize = 64;

/// Does `task` as the work of an invocation.
pub(crate) async fn serve(
    invocation: &Invocation,
    task: &CommitTask,
    outbox: Outbox,
) -> std::result::Result<(), Stop> {
    invocation
        .stores
        .keep_reads_in_flight(reads_at_once(invocation));
    let generation = invocation.task.context.generation.ok_or(Stop::Ended)?;
    let tallied = match &task.publish {
        Some(Publishing::Join { sheets, crc32 }) => {
            join(invocation, task, generation, sheets, *crc32).await
        }
        None | Some(Publishing::Recheck) => tally(invocation, task, generation).await,
    };
    invocation.report().tallied = Some(tallied.map_err(store_stop)?.ok_or(Stop::Ended)?);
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
        let listed = manifest_of_cells(store, |cell| task.cells.contains(&cell));
        parts.listed = listed.await.map_err(store_stop)?;
    }
    let time = invocation.task.context.timeout.unwrap_or(Duration::MAX) / LIMIT_FACTOR;
    let inspected = parts.read(&task.cells, DOWNLOADS_AT_ONCE, time).await;
    invocation.report().inspected = inspected.map_err(store_stop)?.into_iter().collect();
    finish(invocation, &outbox)
}

/// How many records or parts the worker of `invocation` has the memory to read side by side.
fn reads_at_once(invocation: &Invocation) -> usize {
    (invocation.budget).reads_at_once(READS_OF_A_TALLY, invocation.layout.fit(READ_BYTES))
}

/// Either task has one cell, and stores nothing for it.
fn finish(invocation: &Invocation, outbox: &Outbox) -> std::result::Result<(), Stop> {
    outbox.send(Cell {
        number: invocation.task.cells.start,
        object: None,
        summary: None,
    })
}

/// Gives nothing if OUTPUT has been emptied, which leaves the sheets in scratch buckets.
async fn join(
    invocation: &Invocation,
    task: &CommitTask,
    generation: Generation,
    sheets: &[String],
    crc32: u32,
) -> Result<Option<Tallied>> {
    let store = &invocation.output;
    let joined = Joined::read(store, &task.expected, sheets, crc32);
    let is_removed = fate::is_removed(store, generation, task.expected.job);
    Ok(match futures::try_join!(joined, is_removed)? {
        (_, true) => None,
        (None, _) => Some(Tallied::LacksSheet),
        (Some(joined), _) => Some(Tallied::Stored(joined.store(store).await?.elapsed())),
    })
}

/// Gives nothing if the job has been cleaned up, since a worker that is so late would inspect parts
/// for nobody.
async fn tally(
    invocation: &Invocation,
    task: &CommitTask,
    generation: Generation,
) -> Result<Option<Tallied>> {
    let (store, job, cells) = (&invocation.output, task.expected.job, || task.cells.clone());
    let is_recheck = task.publish.is_some();
    let gathered = match task.cells.start {
        0 => job.receipts(),
        first => format!("{}-{first:08}", job.receipts()),
    };
    let mut parts = Parts::new(store, task.expected.clone());
    parts.reads_at_once = reads_at_once(invocation);
    parts.fix_editions(task.renamed.clone());
    parts.add_receipts(task.receipts.clone(), Keep::Receipts);
    let gather = async {
        if is_recheck && let Some(stored) = read_receipts(store, gathered.clone()).await? {
            parts.add_receipts(stored, Keep::Receipts);
        }
        if parts.lacks_receipts(cells()) {
            let mut found = parts.read_records(&task.records, parts.reads_at_once);
            while let Some((_, receipt)) = found.next().await {
                // A span can reach far beyond this range.
                let own = Some(receipt).filter(|(cell, _)| task.cells.contains(cell));
                parts.add_receipts(own, Keep::Receipts);
            }
        }
        Result::Ok(())
    };
    let listed = if task.expected.form.partitioned().is_some() {
        gather.await?;
        parts.list(cells()).await?
    } else {
        futures::try_join!(list(store, &task.expected, cells()), gather)?.0
    };
    parts.forget(&task.unread);
    let unseen = cells().filter(|&cell| !parts.has_receipt(cell)).count();
    if unseen > MOST_SOUGHT_UNASKED && fate::is_swept(store, generation, job).await? {
        return Ok(None);
    }
    if let Some(wanting) = parts.check_all(cells(), &listed).await? {
        return Ok(Some(Tallied::Wanting(wanting)));
    }
    let (subtotal, text) = match task.expected.subtotal(parts.summaries(cells())) {
        Ok(sound) => sound,
        Err(damage) => {
            return Ok(Some(Tallied::Wanting(Finding::Disproved(
                damage.to_string(),
            ))));
        }
    };
    let etags = parts.listed_files(cells()).map(|it| &it.etag).collect();
    let mut sheet = None;
    if is_recheck {
        let chosen = BTreeSet::from_iter(parts.listed_files(cells()).map(|it| &it.name));
        let others = superseded(listed.keys(), |name| chosen.contains(name));
        store.delete(&others).await?;
    } else {
        // A driver takes a receipt to mean that the part has been read back.
        parts.forget(&task.unread);
        let receipts = seal(&BTreeMap::from_iter(parts.receipts.range(cells())));
        let name = sheet.insert(sheet_name(invocation));
        futures::try_join!(
            // Any sound tally's receipts will do: a part that has been made again since is inspected.
            create(invocation, &gathered, receipts),
            create(invocation, name, sheets::encode(&subtotal, &text))
        )?;
    }
    let subtotal = Box::new(subtotal);
    Ok(Some(Tallied::Sound {
        subtotal,
        etags,
        sheet,
    }))
}

/// Each attempt has its own, so a damaged sheet is in no later one's way.
fn sheet_name(invocation: &Invocation) -> String {
    let (job, heartbeat) = (invocation.task.context.job, &invocation.task.heartbeat);
    let record = heartbeat.as_ref().map_or("", |it| &it.name);
    job.sheets_folder() + record.trim_start_matches(&job.attempts_folder())
}

async fn create(invocation: &Invocation, name: &str, bytes: Vec<u8>) -> Result<bool> {
    invocation.note_written(name.to_owned());
    (invocation
        .output
        .put(name, &bytes.into(), &Condition::Absent))
    .await
}
