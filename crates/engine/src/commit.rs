//! Checking a result's parts against what their writers said of them, and storing its manifest.
//!
//! This needs only the store. The driver runs it for a small result, and has a worker run it for
//! one whose listing and manifest would take seconds over the driver's link.

mod examining;
mod index;
mod inspector;
mod mending;
mod read_back;
mod service;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use skysort_core::commit::{Editions, Etags, Finding, Inspection, Receipt, Renamed};
use skysort_core::formats::Damage;
use skysort_core::formats::job::Outcome;
use skysort_core::formats::manifest::{Expected, Manifest, ManifestIndex};
use skysort_core::formats::sealed::unseal;
use skysort_core::names::{Generation, MANIFEST, Series, WORK, first_edition};
use skysort_core::report::Report;
use tokio::time::{Instant, timeout};

pub(crate) use self::index::{Indexed, store_index};
pub(crate) use self::inspector::{Checked, Inspector, MOST_DOWNLOAD_BYTES, Proof};
pub(crate) use self::mending::mend;
pub(crate) use self::read_back::{Kept, holds, read_back};
pub(crate) use self::service::{inspect, serve};
use crate::fate;
use crate::store::{Condition, END, Object, Payload, Store, StoreError, optional};

type Result<T> = std::result::Result<T, StoreError>;

/// The objects that may be a job's parts, by name.
type Listing = BTreeMap<String, Object>;

/// The whole job waits for a worker's tally, and nothing else reads then. At 45 ms a read, this
/// many at once are about what one partition serves.
const READS_OF_A_TALLY: usize = 256;
/// How long to wait for a record that can be done without. A tally then inspects that worker's
/// parts, and a driver takes the worker to be silent.
pub(crate) const RECORD_PATIENCE: Duration = Duration::from_secs(5);

/// The parts of one job, and what is known of them.
pub(crate) struct Parts {
    store: Store,
    pub expected: Expected,
    receipts: BTreeMap<u32, Receipt>,
    /// The cells whose first editions have been read back, though their receipts are not at hand.
    recorded: BTreeSet<u32>,
    /// No receipt at hand is that of another edition, unless it is in doubt.
    pub editions: Editions,
    /// The stored manifest, once it is known. No part may differ from its entry.
    pub listed: Option<Manifest>,
    /// Whether plain parts that nothing vouches for are taken for what they hold. Only the CRC of
    /// a committed manifest can then show that they are the result.
    pub takes_unlabelled: bool,
    /// How much one check of them may download.
    pub most_download_bytes: u64,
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
            recorded: BTreeSet::new(),
            editions: Editions::default(),
            listed: None,
            takes_unlabelled: false,
            most_download_bytes: MOST_DOWNLOAD_BYTES,
        }
    }

    /// Checks that every part is in the store as it was written, and proves that they are the
    /// result.
    pub async fn tally(&mut self) -> Result<Tally> {
        let listed = list(&self.store, &self.expected).await?;
        self.tally_listed(&listed).await
    }

    /// The same, by a listing that has just been made.
    async fn tally_listed(&mut self, listed: &Listing) -> Result<Tally> {
        let parts = self.expected.parts;
        let inspector = self.inspector();
        let check = |cell| {
            self.check(&inspector, cell, listed)
                .map_ok(move |it| (it, cell))
        };
        // The few parts that take a request lie far apart, and must not wait for each other.
        let checks = stream::iter(0..parts)
            .map(check)
            .buffer_unordered(inspector.at_once());
        let checks: Vec<_> = checks.try_collect().await?;
        let (mut inspected, mut unread) = (BTreeMap::new(), Vec::new());
        for (inspection, cell) in checks {
            match inspection {
                Some(inspection) => drop(inspected.insert(cell, inspection)),
                None => unread.push(cell),
            }
        }
        if let Some(damaged) = self.take_in(inspected) {
            return Ok(damaged.into());
        }
        if !unread.is_empty() {
            return Ok(Finding::Unread(unread).into());
        }
        let files = || self.receipts.values().flat_map(|receipt| &receipt.files);
        let summaries = Vec::from_iter(files().map(|it| (it.name.clone(), it.summary.clone())));
        if let Some(objection) = self.expected.objection(&summaries) {
            return Ok(Finding::Unfit(objection).into());
        }
        let listed_files = files().filter(|it| it.summary.totals.records > 0);
        Ok(match self.expected.prove(summaries) {
            Ok(manifest) => Tally {
                finding: Finding::Sound {
                    manifest_crc32: crc32fast::hash(&manifest.encode()),
                    etags: listed_files.map(|it| &it.etag).collect(),
                },
                manifest: Some(manifest),
                published_at: None,
            },
            Err(damage) => Finding::Disproved(damage.to_string()).into(),
        })
    }

    /// Stores the manifest that has `crc32`, and reads it back. The parts are checked before,
    /// unless a tally has just given their `fresh` manifest, and again after: the write may have
    /// been held up for any length of time. If they are sound, their other editions are deleted.
    pub async fn publish(&mut self, crc32: u32, fresh: Option<Manifest>) -> Result<Tally> {
        let manifest = match fresh {
            Some(manifest) => manifest,
            None => {
                let tally = self.tally().await?;
                match tally.manifest {
                    Some(manifest) => manifest,
                    None => return Ok(tally),
                }
            }
        };
        let renamed = manifest.renamed();
        let index = ManifestIndex::of(&manifest).filter(|it| it.whole().crc32 == crc32);
        let Some(bytes) = self.encode_as_committed(manifest, crc32) else {
            let error = "its files are not those that it committed to";
            return Ok(Finding::Disproved(error.to_owned()).into());
        };
        self.fix_editions(renamed);
        let store = self.store.clone();
        let prefix = Series::Parts.prefix(self.expected.job);
        let payload = bytes.into();
        store.put(MANIFEST, &payload, &Condition::Absent).await?;
        let published_at = Some(Instant::now());
        let check = async {
            let listed = list(&store, &self.expected).await?;
            Ok((self.tally_listed(&listed).await?, listed))
        };
        let ((), (tally, listed)) =
            tokio::try_join!(read_manifest_back(&store, &payload, &prefix), check)?;
        if let Some(index) = &index {
            store_index(&store, index).await?;
        }
        if let Some(manifest) = &tally.manifest {
            store.delete(&manifest.superseded(listed.keys())).await?;
        }
        Ok(Tally {
            published_at,
            ..tally
        })
    }

    /// The bytes of `manifest` that have `crc32`, as this version or an earlier one stores them.
    fn encode_as_committed(&mut self, mut manifest: Manifest, crc32: u32) -> Option<Vec<u8>> {
        let find = |manifest: &Manifest| {
            let encodings = [Manifest::encode, Manifest::encode_unsealed].into_iter();
            (encodings.map(|encode| encode(manifest))).find(|it| crc32fast::hash(it) == crc32)
        };
        let mut found = find(&manifest);
        if found.is_none() && manifest.job.take().is_some() {
            found = find(&manifest);
        }
        if found.is_some() || !self.expected.is_plain() {
            return found;
        }
        // Versions before 0.5.0 listed no CRC-32 for a plain file.
        manifest.files.iter_mut().for_each(|file| file.crc32 = None);
        let bytes = find(&manifest)?;
        let files = self.receipts.values_mut().flat_map(|it| &mut it.files);
        files.for_each(|file| file.summary.encoded = None);
        Some(bytes)
    }

    /// The check of the files of `manifest`, if each has a receipt or can be read here, and is as
    /// listed.
    pub async fn are_as_listed(
        &self,
        manifest: &Manifest,
        earlier: Option<Etags>,
    ) -> Result<Option<Checked>> {
        let inspector = Inspector::new(
            &self.store,
            manifest.form.layout(),
            self.most_download_bytes,
        );
        let checked = inspector.check_result(manifest, earlier, &self.receipts, Proof::Reading);
        let checked = checked.await?.ok();
        Ok(checked.filter(|it| it.unread == 0))
    }

    /// The cells whose parts nobody is known to have read back.
    pub fn unread(&self) -> Vec<u32> {
        let is_unread = |cell: &u32| self.receipts.get(cell).is_none_or(Receipt::is_in_doubt);
        let cells = (0..self.expected.parts).filter(|cell| !self.recorded.contains(cell));
        cells.filter(is_unread).collect()
    }

    /// Has the parts of `cells` count as unread. One that is made again may get the ETag that it had.
    pub fn doubt(&mut self, cells: impl IntoIterator<Item = u32>) {
        for cell in cells {
            self.recorded.remove(&cell);
            if let Some(receipt) = self.receipts.get_mut(&cell) {
                receipt.files.iter_mut().for_each(|file| file.etag.clear());
            }
        }
    }

    /// Whether there is a receipt for `cell`, even one that is in doubt or only in a worker's record.
    pub fn has_receipt(&self, cell: u32) -> bool {
        self.receipts.contains_key(&cell) || self.recorded.contains(&cell)
    }

    /// The receipts of `cells` that are at hand.
    pub fn receipts_of(&self, cells: &[u32]) -> Vec<(u32, Receipt)> {
        let receipt = |cell: &u32| Some((*cell, self.receipts.get(cell)?.clone()));
        cells.iter().filter_map(receipt).collect()
    }

    /// Drops the receipts of `cells`.
    fn forget(&mut self, cells: &[u32]) {
        for cell in cells {
            self.receipts.remove(cell);
        }
    }

    /// How many receipts are at hand.
    pub fn count_receipts(&self) -> usize {
        self.receipts.len()
    }

    /// Keeps the `receipt` of `cell`, and takes its files for the editions that count, if those may
    /// still change.
    pub fn accept(&mut self, cell: u32, receipt: Receipt) {
        let Editions { renamed, are_fixed } = &mut self.editions;
        match receipt.later_edition() {
            edition if edition == renamed.get(&cell) => {}
            _ if *are_fixed => return,
            Some(name) => drop(renamed.insert(cell, name.clone())),
            None => drop(renamed.remove(&cell)),
        }
        self.recorded.remove(&cell);
        self.receipts.insert(cell, receipt);
    }

    /// Takes in that workers' records have receipts for the first editions of `cells`.
    pub fn note_recorded(&mut self, cells: impl IntoIterator<Item = u32>) {
        for cell in cells {
            if !self.has_receipt(cell) && !self.editions.renamed.contains_key(&cell) {
                self.recorded.insert(cell);
            }
        }
    }

    /// From now on only the `renamed` editions count, and the first of every other part.
    pub fn fix_editions(&mut self, renamed: Renamed) {
        (self.receipts).retain(|cell, receipt| receipt.later_edition() == renamed.get(cell));
        self.recorded.retain(|cell| !renamed.contains_key(cell));
        self.editions = Editions {
            renamed,
            are_fixed: true,
        };
    }

    /// Fixes the editions that the job has committed to, if the record of its outcome can be read.
    pub async fn load_editions(&mut self, generation: Generation) -> Result<()> {
        match fate::own_decision(&self.store, generation, self.expected.job).await {
            Ok(Some(found)) if matches!(found.outcome, Outcome::Committed { .. }) => {
                self.fix_editions(found.renamed)
            }
            Ok(_) | Err(StoreError::Damaged(..)) => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Keeps the receipts of the parts that were `inspected`, and gives the damage among them.
    pub fn take_in(&mut self, inspected: BTreeMap<u32, Inspection>) -> Option<Finding> {
        let (mut cells, mut first) = (Vec::new(), None);
        for (cell, inspection) in inspected {
            match inspection {
                Inspection::Sound(receipt) => self.accept(cell, receipt),
                Inspection::Damaged { at, error } => {
                    cells.push((cell, at));
                    first.get_or_insert(error);
                }
            }
        }
        first.map(|error| Finding::Damaged { cells, error })
    }

    /// Adds the receipts that a worker left when it tallied these parts, if it did.
    pub async fn load_receipts(&mut self) -> Result<bool> {
        let stored: Option<BTreeMap<_, _>> =
            read_if_sound(&self.store, &self.expected.job.receipts()).await?;
        let is_stored = stored.is_some();
        self.add_receipts(stored.unwrap_or_default());
        Ok(is_stored)
    }

    /// Adds the receipts in the attempts' `records`, of which it reads so many `at_once`.
    pub async fn load_records(&mut self, records: &[String], at_once: usize) {
        let found = self.read_records(records, at_once).await;
        self.add_receipts(found);
    }

    /// Likewise, but only those that were [noted](Self::note_recorded) to be there.
    pub async fn load_recorded(&mut self, records: &[String], at_once: usize) {
        if self.recorded.is_empty() {
            return;
        }
        for (cell, receipt) in self.read_records(records, at_once).await {
            if self.recorded.contains(&cell) && receipt.later_edition().is_none() {
                self.accept(cell, receipt);
            }
        }
    }

    async fn read_records(&self, records: &[String], at_once: usize) -> Vec<(u32, Receipt)> {
        let folder = self.expected.job.attempts_folder();
        // A worker that was killed early has left no record.
        let store = &self.store.at_a_glance();
        let names = Vec::from_iter(records.iter().map(|name| format!("{folder}{name}")));
        let read = |name: String| async move {
            let report = read_briefly::<Report>(store, &name).await;
            Vec::from_iter(report.iter().flat_map(receipts))
        };
        let found: Vec<_> = stream::iter(names)
            .map(read)
            .buffer_unordered(at_once)
            .collect()
            .await;
        found.concat()
    }

    /// Those that are at hand are later than any that were `stored`.
    fn add_receipts(&mut self, stored: impl IntoIterator<Item = (u32, Receipt)>) {
        for (cell, receipt) in stored {
            if !self.has_receipt(cell) {
                self.accept(cell, receipt);
            }
        }
    }

    fn inspector(&self) -> Inspector<'_> {
        Inspector::new(
            &self.store,
            self.expected.form.layout(),
            self.most_download_bytes,
        )
    }
}

/// The receipts in a worker's report, by cell.
pub(crate) fn receipts(report: &Report) -> impl Iterator<Item = (u32, Receipt)> {
    let inspected = report.inspected.iter().filter_map(|(cell, it)| match it {
        Inspection::Sound(receipt) => Some((*cell, receipt.clone())),
        Inspection::Damaged { .. } => None,
    });
    report.receipts.iter().cloned().chain(inspected)
}

/// Every edition of the parts that is in the store, and their blanks.
async fn list(store: &Store, expected: &Expected) -> Result<Listing> {
    let (job, cells) = (expected.job, 0..expected.parts);
    let is_named = |(cell, it): &(u32, Object)| {
        it.path.starts_with(WORK) || first_edition(&it.path) == expected.name(*cell)
    };
    let mut listed = store.cells(job, Series::Parts, cells.clone()).await?;
    // A file with another extension, such as a part that someone has unpacked, is no part. It may
    // have ended that listing early, or passed for a cell that has a blank.
    if !listed.iter().all(is_named) {
        listed = store.cells_of(job, Series::Blanks, cells).await?;
        let all = store.objects(&Series::Parts.prefix(job)).await?.into_iter();
        let numbered = all.filter_map(|it| Some((Series::Parts.cell(job, &it.path)?, it)));
        listed.extend(numbered.filter(is_named));
    }
    Ok(listed
        .into_iter()
        .map(|(_, it)| (it.path.clone(), it))
        .collect())
}

/// Fails unless `bytes` are the manifest whose `crc32` a job has committed to.
pub(crate) fn check_manifest(bytes: &[u8], crc32: u32) -> std::result::Result<(), Damage> {
    if crc32fast::hash(bytes) == crc32 {
        return Ok(());
    }
    Err(Damage::new(match is_whole(bytes) {
        true => {
            "it is not the manifest that the job committed, but another job's; once it is \
             deleted, the same sort stores the right one"
        }
        false => "it is not the manifest that the job committed",
    }))
}

/// Whether `bytes` are a manifest that passes its own checksum.
fn is_whole(bytes: &[u8]) -> bool {
    Manifest::is_sealed(bytes) && Manifest::decode(bytes).is_ok()
}

/// Fails unless the stored manifest is `payload`. It is written once more if the store has lost
/// it, or holds a damaged one that lists parts with the job's `prefix`.
async fn read_manifest_back(store: &Store, payload: &Payload, prefix: &str) -> Result<()> {
    let compare = |bytes: &[u8]| check_manifest(bytes, payload.crc32);
    let error = match store.fetch(MANIFEST, 0..END, compare).await {
        Err(error @ (StoreError::Missing(_) | StoreError::Damaged(..))) => error,
        result => return result,
    };
    // A whole one may list other editions, if the outcome that chose them has been lost.
    let is_own =
        |bytes: &[u8]| Ok(String::from_utf8_lossy(bytes).contains(prefix) && !is_whole(bytes));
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
