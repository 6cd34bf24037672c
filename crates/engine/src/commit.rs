//! Checking a result's parts against what their writers said of them, and storing its manifest.
//!
//! This needs only the store. The driver runs it for a small result, and has a worker run it for
//! one whose listing and manifest would take seconds over the driver's link.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use skysort_core::commit::{CommitTask, Finding, Label, Receipt};
use skysort_core::formats::Damage;
use skysort_core::formats::manifest::{Expected, File, Manifest};
use skysort_core::formats::sealed::{seal, unseal};
use skysort_core::input::CrcKind;
use skysort_core::names::{MANIFEST, Series};
use skysort_core::records::Summary;
use skysort_core::report::Report;
use skysort_core::safeguard::Safeguard;
use skysort_core::task::Stop;
use tokio::time::{Instant, timeout};

use crate::store::{
    Condition, END, Head, Object, Payload, READS_AT_ONCE, Store, StoreError, optional,
};
use crate::worker::{Cell, Invocation, Outbox, store_stop};

type Result<T> = std::result::Result<T, StoreError>;

/// The whole job waits for a worker's tally, and nothing else reads then. At 45 ms a read, this
/// many at once are about what one partition serves.
const READS_OF_A_TALLY: usize = 256;
/// How long to wait for a record that can be done without. A tally then inspects that worker's
/// parts, and a driver takes the worker to be silent.
pub(crate) const RECORD_PATIENCE: Duration = Duration::from_secs(5);
/// How much of a local part is read at a time.
const READ_BYTES: u64 = 1 << 20;

/// The parts of one job, and what is known of them.
pub(crate) struct Parts {
    store: Store,
    pub expected: Expected,
    pub receipts: BTreeMap<u32, Receipt>,
}

/// What a check of the parts has shown.
pub(crate) struct Tally {
    pub finding: Finding,
    /// Their manifest, if they are sound and were checked here.
    pub manifest: Option<Manifest>,
    /// When that was stored, if it was stored from here.
    pub published_at: Option<Instant>,
}

impl From<Finding> for Tally {
    fn from(finding: Finding) -> Self {
        Self {
            finding,
            manifest: None,
            published_at: None,
        }
    }
}

impl Parts {
    pub fn new(store: &Store, expected: Expected) -> Self {
        Self {
            store: store.clone(),
            expected,
            receipts: BTreeMap::new(),
        }
    }

    /// Checks that every part is in the store as it was written, and proves that they are the
    /// result.
    pub async fn tally(&mut self) -> Result<Tally> {
        let listed = list(&self.store, &self.expected).await?;
        self.tally_listed(listed).await
    }

    /// The same, by a listing that has just been made.
    async fn tally_listed(&mut self, listed: BTreeMap<u32, Object>) -> Result<Tally> {
        let parts = self.expected.parts;
        let check = |cell| (self.check(cell, listed.get(&cell))).map_ok(move |it| (it, cell));
        // The few parts that take a request lie far apart, and must not wait for each other.
        let checks = stream::iter(0..parts)
            .map(check)
            .buffer_unordered(READS_OF_A_TALLY);
        let checks: Vec<_> = checks.try_collect().await?;
        let mut damaged = BTreeMap::new();
        for (check, cell) in checks {
            match check {
                Ok(receipt) => drop(self.receipts.insert(cell, receipt)),
                Err(damage) => drop(damaged.insert(cell, damage)),
            }
        }
        if let Some((&cell, damage)) = damaged.first_key_value() {
            return Ok(Tally::from(Finding::Damaged {
                error: format!("{} {damage}", self.store.url(&self.expected.name(cell))),
                cells: damaged
                    .into_keys()
                    .map(|cell| (cell, listed.get(&cell).map(|it| it.etag.clone())))
                    .collect(),
            }));
        }
        let summaries = (0..parts).map(|cell| self.receipts[&cell].summary.clone());
        Ok(match self.expected.prove(summaries.collect()) {
            Ok(manifest) => Tally {
                finding: Finding::Sound {
                    manifest_crc32: crc32fast::hash(&manifest.encode()),
                },
                manifest: Some(manifest),
                published_at: None,
            },
            Err(damage) => Finding::Disproved(damage.to_string()).into(),
        })
    }

    /// Stores the manifest that has `crc32`, and reads it back. The parts are checked before,
    /// unless a tally has just given their `fresh` manifest, and again after: the write may have
    /// been held up for any length of time.
    pub async fn publish(&mut self, crc32: u32, fresh: Option<Manifest>) -> Result<Tally> {
        let bytes = match fresh {
            Some(manifest) => manifest.encode(),
            None => {
                let tally = self.tally().await?;
                match tally.manifest {
                    Some(manifest) => manifest.encode(),
                    None => return Ok(tally),
                }
            }
        };
        if crc32fast::hash(&bytes) != crc32 {
            let error = "its files are not those that it committed to";
            return Ok(Finding::Disproved(error.to_owned()).into());
        }
        let store = self.store.clone();
        let prefix = Series::Parts.prefix(self.expected.job);
        let payload = bytes.into();
        store.put(MANIFEST, &payload, &Condition::Absent).await?;
        let published_at = Some(Instant::now());
        let ((), tally) = tokio::try_join!(read_back(&store, &payload, &prefix), self.tally())?;
        Ok(Tally {
            published_at,
            ..tally
        })
    }

    /// Whether `manifest` gives the CRC of each of its files, and each has that and its size. This
    /// needs nothing that the clean-up deletes.
    pub async fn are_as_listed(&self, manifest: &Manifest) -> Result<bool> {
        let checks: Vec<_> = (manifest.files.iter())
            .map(|file| self.is_as_listed(file))
            .collect();
        let checks = stream::iter(checks).buffer_unordered(READS_AT_ONCE);
        checks.try_all(std::future::ready).await
    }

    async fn is_as_listed(&self, file: &File) -> Result<bool> {
        let Some((crc32, head)) = file.crc32.zip(self.store.head(&file.path).await?) else {
            return Ok(false);
        };
        let stored_crc32 = self.stored_crc32(&file.path, &head).await?;
        Ok(head.bytes == file.bytes && stored_crc32.is_none_or(|stored| stored == crc32))
    }

    /// Takes the receipts that a worker left when it tallied these parts, if it did.
    pub async fn load_receipts(&mut self) -> Result<bool> {
        let stored: Option<BTreeMap<_, _>> =
            read_if_sound(&self.store, &self.receipts_name()).await?;
        let is_stored = stored.is_some();
        self.receipts.extend(stored.unwrap_or_default());
        Ok(is_stored)
    }

    fn receipts_name(&self) -> String {
        format!("{}receipts", self.expected.job.work_folder())
    }

    /// The receipt of a part that is as it was written.
    async fn check(
        &self,
        cell: u32,
        object: Option<&Object>,
    ) -> Result<std::result::Result<Receipt, Damage>> {
        let known = self.receipts.get(&cell);
        if let Some(receipt) = known.filter(|_| Safeguard::LastLook.is_removed()) {
            return Ok(Ok(receipt.clone()));
        }
        let Some(object) = object else {
            return Ok(Err(Damage::new("does not exist")));
        };
        let summary = match known {
            Some(receipt) if receipt.etag == object.etag => Some(receipt.summary.clone()),
            _ => optional(self.inspect(cell, object).await)?.flatten(),
        };
        let summary = summary
            .filter(|summary| known.is_none_or(|receipt| receipt.summary == *summary))
            .filter(|summary| summary.file_bytes(&self.expected.layout) == object.bytes);
        let etag = object.etag.clone();
        Ok(summary
            .map(|summary| Receipt { summary, etag })
            .ok_or_else(|| Damage::new("is not as it was written")))
    }

    /// The summary of a part that no receipt vouches for, unless the part contradicts its label.
    async fn inspect(&self, cell: u32, object: &Object) -> Result<Option<Summary>> {
        let Some(head) = self.store.head(&object.path).await? else {
            return Ok(None);
        };
        let label = head
            .label
            .as_ref()
            .and_then(|label| label.parse::<Label>().ok());
        // A local file can be changed in place, and its label lies beside it until the clean-up.
        if self.store.is_local() && self.expected.is_plain() {
            let summary = self.summarize(object).await?;
            return Ok(Some(summary).filter(|it| label.is_none_or(|label| label.summary == *it)));
        }
        let stored_crc32 = self.stored_crc32(&object.path, &head).await?;
        let fits = |label: &Label| {
            label.seal.is_none_or(|seal| {
                seal.cell == cell && stored_crc32.is_none_or(|crc| crc == seal.crc32)
            })
        };
        Ok(label.filter(fits).map(|label| label.summary))
    }

    async fn summarize(&self, object: &Object) -> Result<Summary> {
        let mut summary = Summary::default();
        let absorb = |records: &[u8]| summary.absorb(&self.expected.layout, records);
        self.read_through(&object.path, absorb).await?;
        Ok(summary)
    }

    /// The CRC-32 of the object `name` that has `head`, if the store keeps one or the file is
    /// local.
    async fn stored_crc32(&self, name: &str, head: &Head) -> Result<Option<u32>> {
        if !self.store.is_local() {
            let crc = head.crc.filter(|crc| crc.kind == CrcKind::Crc32);
            return Ok(crc.map(|crc| crc.value as u32));
        }
        let mut crc = crc32fast::Hasher::new();
        self.read_through(name, |bytes| crc.update(bytes)).await?;
        Ok(Some(crc.finalize()))
    }

    /// Gives `take` the bytes of `name`, in stretches of whole records if it is plain ones.
    async fn read_through(&self, name: &str, mut take: impl FnMut(&[u8])) -> Result<()> {
        let mut reader = self.store.open(name, 0..END, None).await?;
        let mut buffer = vec![0; self.expected.layout.fit(READ_BYTES) as usize];
        while let bytes @ 1.. = reader.remaining().min(buffer.len() as u64) as usize {
            reader.read_exact(&mut buffer[..bytes]).await?;
            take(&buffer[..bytes]);
        }
        Ok(())
    }
}

/// The receipts in a worker's report, by cell.
pub(crate) fn receipts(report: &Report) -> impl Iterator<Item = (u32, Receipt)> {
    let written = report.done.iter().zip(&report.summaries).zip(&report.etags);
    // A worker whose write came second cannot speak for what is stored.
    written
        .filter(|(_, etag)| !etag.is_empty())
        .map(|((&cell, summary), etag)| {
            let summary = summary.clone();
            let etag = etag.clone();
            (cell, Receipt { summary, etag })
        })
}

/// Does `task` as the work of an invocation.
pub async fn serve(
    invocation: &Invocation,
    task: &CommitTask,
    outbox: Outbox,
) -> std::result::Result<(), Stop> {
    invocation.stores.keep_reads_in_flight(READS_OF_A_TALLY);
    let finding = perform(&invocation.output, task)
        .await
        .map_err(store_stop)?;
    invocation.report().commit = Some(finding.ok_or(Stop::Ended)?);
    outbox.send(Cell {
        number: 0,
        object: None,
        summary: None,
    })
}

/// Gives nothing if the job seems to have been cleaned up, since a worker that is so late would
/// inspect parts for nobody.
async fn perform(store: &Store, task: &CommitTask) -> Result<Option<Finding>> {
    let mut parts = Parts::new(store, task.expected.clone());
    let gather = async {
        if task.publish.is_none() || !parts.load_receipts().await? {
            let folder = task.expected.job.attempts_folder();
            // A worker that was killed early has left no record.
            let store = &store.at_a_glance();
            let read = async |name| read_briefly::<Report>(store, &format!("{folder}{name}")).await;
            for report in join_all(task.records.iter().map(read)).await {
                parts.receipts.extend(report.iter().flat_map(receipts));
            }
        }
        Ok(())
    };
    let (listed, ()) = futures::try_join!(list(store, &task.expected), gather)?;
    let lacks_receipts = parts.receipts.len() < task.expected.parts as usize;
    if lacks_receipts && store.head(MANIFEST).await?.is_some() {
        return Ok(None);
    }
    let tally = parts.tally_listed(listed).await?;
    let Some(manifest) = tally.manifest else {
        return Ok(Some(tally.finding));
    };
    if let Some(crc32) = task.publish {
        return Ok(Some(parts.publish(crc32, Some(manifest)).await?.finding));
    }
    // Any sound tally's receipts will do: a part that has been made again since is inspected.
    let payload = seal(&parts.receipts).into();
    store
        .put(&parts.receipts_name(), &payload, &Condition::Absent)
        .await?;
    Ok(Some(tally.finding))
}

/// The parts that are in the store, by cell.
async fn list(store: &Store, expected: &Expected) -> Result<BTreeMap<u32, Object>> {
    let listed = store.cells(expected.job, Series::Parts, 0..expected.parts);
    Ok(listed.await?.into_iter().collect())
}

/// Fails unless `bytes` are the manifest whose `crc32` a job has committed to.
pub(crate) fn check_manifest(bytes: &[u8], crc32: u32) -> std::result::Result<(), Damage> {
    let is_same = crc32fast::hash(bytes) == crc32;
    Damage::unless(is_same, "it is not the manifest that the job committed")
}

/// Fails unless the stored manifest is `payload`. It is written once more if the store has lost
/// it, or holds a damaged one that lists parts with the job's `prefix`.
async fn read_back(store: &Store, payload: &Payload, prefix: &str) -> Result<()> {
    let compare = |bytes: &[u8]| check_manifest(bytes, payload.crc32);
    let error = match store.fetch(MANIFEST, 0..END, compare).await {
        Err(error @ (StoreError::Missing(_) | StoreError::Damaged(..))) => error,
        result => return result,
    };
    let is_own = |bytes: &[u8]| Ok(String::from_utf8_lossy(bytes).contains(prefix));
    let condition = match store.head(MANIFEST).await? {
        None => Condition::Absent,
        Some(head) if store.fetch(MANIFEST, 0..END, is_own).await? => Condition::Matches(head.etag),
        Some(_) => return Err(error),
    };
    tracing::warn!(%error, "writing the manifest again");
    store.put(MANIFEST, payload, &condition).await?;
    store.fetch(MANIFEST, 0..END, compare).await
}

/// The record `name`, if it is there and can be read within [`RECORD_PATIENCE`].
pub(crate) async fn read_briefly<T: serde::de::DeserializeOwned>(
    store: &Store,
    name: &str,
) -> Option<T> {
    timeout(RECORD_PATIENCE, read_if_sound(store, name))
        .await
        .ok()?
        .ok()?
}

/// A record that no result depends on, so that one that is damaged counts as missing.
pub(crate) async fn read_if_sound<T: serde::de::DeserializeOwned>(
    store: &Store,
    name: &str,
) -> Result<Option<T>> {
    match store.fetch(name, 0..END, unseal).await {
        Err(StoreError::Damaged(..)) => Ok(None),
        other => optional(other),
    }
}
