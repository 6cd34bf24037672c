//! Checking a result's parts against what their writers said of them, and storing its manifest.
//!
//! This needs only the store. The driver runs it for a small result. A large one is divided into
//! ranges, and a worker runs it for each.

pub(crate) mod bad_rows;
mod examining;
mod index;
mod inspector;
mod mending;
mod publishing;
mod read_back;
mod service;
mod sheets;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use futures::stream::BoxStream;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use skysort_core::commit::{
    CheckedFile, Destination, Editions, Etags, Finding, Inspection, Receipt, Renamed,
    chosen_edition,
};
use skysort_core::formats::job::{Dropped, Outcome};
use skysort_core::formats::manifest::{Expected, Manifest, Overview};
use skysort_core::formats::sealed::unseal;
use skysort_core::names::{Generation, JobId, Series, WORK, first_edition, split_part};
use skysort_core::records::Summary;
use skysort_core::report::Report;
use tokio::time::{Instant, timeout};

pub(crate) use self::examining::{label_beside, last_edition};
pub(crate) use self::index::{Indexed, manifest_of_cells, store_index};
pub(crate) use self::inspector::{Checked, Inspector, MOST_DOWNLOAD_BYTES, Proof};
pub(crate) use self::mending::{create, create_by, mend, stream_into};
pub(crate) use self::publishing::{NOT_AS_COMMITTED, check_manifest};
pub(crate) use self::read_back::{Kept, holds, read_back, time_to_read};
pub(crate) use self::service::{inspect, serve};
pub(crate) use self::sheets::{Joined, Sheets};
use crate::fate;
use crate::store::{END, Object, Query, Store, StoreError, optional};

type Result<T> = std::result::Result<T, StoreError>;

/// The objects that may be a job's parts, by name.
type Listing = BTreeMap<String, Object>;

/// The whole job waits for a worker's tally, and nothing else reads then. At 45 ms a read, this
/// many at once are about what one partition serves.
const READS_OF_A_TALLY: usize = 256;
/// The receipts of so many ranges are read side by side. They may share a laptop's link.
const RANGES_AT_ONCE: usize = 8;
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
    /// The first editions that were [found](Self::find_files) in the folders of partitions, by cell.
    found: BTreeMap<u32, BTreeSet<String>>,
    /// The cells that are [presumed to be empty](Self::presume_empty).
    presumed: BTreeSet<u32>,
    /// What all the cells have dropped, if the record of the commit says.
    dropped: Option<Dropped>,
    /// Whether plain parts that nothing vouches for are taken for what they hold. Only the CRC of
    /// a committed manifest can then show that they are the result.
    pub takes_unlabelled: bool,
    /// How much one check of them may download.
    pub most_download_bytes: u64,
    /// How many requests it may make side by side.
    reads_at_once: usize,
}

/// What is kept of receipts that are found in the store.
#[derive(Clone, Copy)]
pub(crate) enum Keep {
    Receipts,
    /// Only [which cells have them](Parts::note_recorded), for a driver whose workers will tally.
    Notes,
}

/// What a check of the parts has shown.
pub(crate) struct Tally {
    pub finding: Finding,
    /// Their manifest, if they are sound.
    pub manifest: Option<Draft>,
    /// When that was stored, if it was.
    pub published_at: Option<Instant>,
}

/// The manifest that a tally has given.
pub(crate) enum Draft {
    AtHand(Manifest),
    OnSheets(Sheets),
}

impl Draft {
    pub fn dropped(&self) -> Option<Dropped> {
        let head: &Manifest = match self {
            Self::AtHand(manifest) => manifest,
            Self::OnSheets(sheets) => &sheets.overview,
        };
        let nulls = head.dropped_nulls.unwrap_or(0);
        head.dropped.map(|totals| Dropped { totals, nulls })
    }
}

impl From<Draft> for Overview {
    fn from(draft: Draft) -> Self {
        match draft {
            Draft::AtHand(manifest) => manifest.into(),
            Draft::OnSheets(sheets) => sheets.overview,
        }
    }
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
            found: BTreeMap::new(),
            presumed: BTreeSet::new(),
            dropped: None,
            takes_unlabelled: false,
            most_download_bytes: MOST_DOWNLOAD_BYTES,
            reads_at_once: READS_OF_A_TALLY,
        }
    }

    /// Checks that every part is in the store as it was written, and proves that they are the
    /// result.
    pub async fn tally(&mut self) -> Result<Tally> {
        let listed = self.list(self.cells()).await?;
        self.tally_listed(&listed).await
    }

    /// Every edition of the parts of `cells` that is in the store, and their blanks.
    async fn list(&self, cells: Range<u32>) -> Result<Listing> {
        let Expected { job, form, .. } = &self.expected;
        if form.partitioned().is_none() {
            return list(&self.store, &self.expected, cells).await;
        }
        // Only receipts tell which folders a range of cells has files in.
        let stems = Vec::from_iter(
            self.listed_files(cells.clone())
                .map(|it| split_part(&it.name).0),
        );
        let are_all = self.receipts.range(cells.clone()).count() == cells.len();
        let prefix = form.prefix(Some(*job));
        let ends = stems.iter().min().zip(stems.iter().max());
        let mut within = None;
        if let Some((first, last)) = ends.filter(|_| are_all) {
            let names = first.to_string()..format!("{last}~");
            within = Some(self.store.objects_within(&prefix, names).await?);
        }
        // Some stores list `eu/` before `eu-west/`, and so outside those bounds.
        let has_all = |objects: &Vec<Object>| {
            let names = BTreeSet::from_iter(objects.iter().map(|it| &it.path));
            (self.listed_files(cells.clone())).all(|it| names.contains(&it.name))
        };
        let mut objects = match within.filter(has_all) {
            Some(objects) => objects,
            None => self.store.objects(&prefix).await?,
        };
        objects.retain(|it| {
            Series::Parts
                .cell(*job, &it.path)
                .is_some_and(|it| cells.contains(&it))
        });
        if !are_all || stems.len() < self.files(cells.clone()).count() {
            let blanks = self.store.cells_of(*job, Series::Blanks, cells).await?;
            objects.extend(blanks.into_iter().map(|(_, it)| it));
        }
        Ok(objects
            .into_iter()
            .map(|it| (it.path.clone(), it))
            .collect())
    }

    /// A [tally](Self::tally) by a listing that has just been made.
    async fn tally_listed(&mut self, listed: &Listing) -> Result<Tally> {
        if let Some(wanting) = self.check_all(self.cells(), listed).await? {
            return Ok(wanting.into());
        }
        let summaries = self.summaries(self.cells());
        if let Some(objection) = self.expected.objection(&summaries) {
            return Ok(Finding::Unfit(objection).into());
        }
        Ok(match self.expected.prove(summaries) {
            Ok(manifest) => Tally {
                finding: Finding::Sound {
                    manifest_crc32: crc32fast::hash(&manifest.encode()),
                    etags: self.listed_files(self.cells()).map(|it| &it.etag).collect(),
                },
                manifest: Some(Draft::AtHand(manifest)),
                published_at: None,
            },
            Err(damage) => Finding::Disproved(damage.to_string()).into(),
        })
    }

    /// Gives each of `cells` a receipt for what is `listed`, or says why it cannot.
    async fn check_all(&mut self, cells: Range<u32>, listed: &Listing) -> Result<Option<Finding>> {
        let inspector = self.inspector();
        let check = |cell| {
            self.check(&inspector, cell, listed)
                .map_ok(move |it| (it, cell))
        };
        // The few parts that take a request lie far apart, and must not wait for each other.
        let checks = stream::iter(cells)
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
        let unread = (!unread.is_empty()).then_some(Finding::Unread(unread));
        Ok(self.take_in(inspected).or(unread))
    }

    fn cells(&self) -> Range<u32> {
        0..self.expected.parts
    }

    /// The files in the receipts of `cells`.
    fn files(&self, cells: Range<u32>) -> impl Iterator<Item = &CheckedFile> {
        self.receipts.range(cells).flat_map(|(_, it)| &it.files)
    }

    /// Those of them that a manifest lists.
    fn listed_files(&self, cells: Range<u32>) -> impl Iterator<Item = &CheckedFile> {
        self.files(cells).filter(|it| it.summary.totals.records > 0)
    }

    fn summaries(&self, cells: Range<u32>) -> Vec<(String, Summary)> {
        Vec::from_iter(
            self.files(cells)
                .map(|it| (it.name.clone(), it.summary.clone())),
        )
    }

    /// The check of the files of `manifest`, if each has a receipt or can be read here, and is as
    /// listed.
    pub async fn are_as_listed(
        &self,
        manifest: &Manifest,
        earlier: Option<Etags>,
    ) -> Result<Option<Checked>> {
        let layout = manifest.form.layout();
        let mut inspector = Inspector::new(&self.store, layout, self.most_download_bytes);
        inspector.fences = true;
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

    /// The receipt of `cell`, if it is at hand.
    pub fn receipt(&self, cell: u32) -> Option<&Receipt> {
        self.receipts.get(&cell)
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
            edition if edition.as_ref() == renamed.get(&cell) => {}
            _ if *are_fixed => return,
            Some(later) => drop(renamed.insert(cell, later)),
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
        (self.receipts)
            .retain(|cell, receipt| receipt.later_edition().as_ref() == renamed.get(cell));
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
                self.dropped = found.dropped;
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
                    cells.extend(at.into_iter().map(|at| (cell, at)));
                    first.get_or_insert(error);
                }
            }
        }
        first.map(|error| Finding::Damaged { cells, error })
    }

    /// Adds the receipts that workers left when they tallied these parts. Gives whether each has one now.
    pub async fn load_receipts(&mut self, keep: Keep) -> Result<bool> {
        let (store, job) = (self.store.clone(), self.expected.job);
        let Some(first) = read_receipts(&store, job.receipts()).await? else {
            return Ok(false);
        };
        self.add_receipts(first, keep);
        if self.lacks_receipts(self.cells()) {
            let others = store.objects(&format!("{}-", job.receipts())).await?;
            let reads = Vec::from_iter(others.into_iter().map(|it| read_receipts(&store, it.path)));
            let mut reads = stream::iter(reads).buffered(RANGES_AT_ONCE);
            while let Some(receipts) = reads.try_next().await? {
                self.add_receipts(receipts.unwrap_or_default(), keep);
            }
        }
        Ok(!self.lacks_receipts(self.cells()))
    }

    fn lacks_receipts(&self, mut cells: Range<u32>) -> bool {
        cells.any(|cell| !self.has_receipt(cell))
    }

    /// Adds the receipts in the attempts' `records`, of which it reads so many `at_once`.
    pub async fn load_records(&mut self, records: &[String], at_once: usize, keep: Keep) {
        let mut found = self.read_records(records, at_once);
        while let Some((_, receipt)) = found.next().await {
            self.add_receipts([receipt], keep);
        }
    }

    /// Likewise, but only those that were [noted](Self::note_recorded) to be there.
    pub async fn load_recorded(&mut self, records: &[String], at_once: usize) {
        if self.recorded.is_empty() {
            return;
        }
        let mut found = self.read_records(records, at_once);
        while let Some((_, (cell, receipt))) = found.next().await {
            if self.recorded.contains(&cell) && receipt.later_edition().is_none() {
                self.accept(cell, receipt);
            }
        }
    }

    /// The receipts in `records`, each with the place of its record among them.
    pub fn read_records(
        &self,
        records: &[String],
        at_once: usize,
    ) -> BoxStream<'static, (usize, (u32, Receipt))> {
        let of_report =
            |(at, report)| stream::iter(Vec::from_iter(receipts(&report).map(|it| (at, it))));
        self.read_reports(records, at_once)
            .flat_map(of_report)
            .boxed()
    }

    /// The damage that the workers with these `records` have found, by cell, unless its repair has been stored
    /// or committed.
    pub async fn read_damage(
        &self,
        records: &[String],
        at_once: usize,
    ) -> BTreeMap<u32, Inspection> {
        let mut found = BTreeMap::new();
        let mut reports = self.read_reports(records, at_once);
        while let Some((_, report)) = reports.next().await {
            for (cell, inspection) in report.inspected {
                if let Inspection::Damaged { at, .. } = &inspection
                    && !found.contains_key(&cell)
                    && at.iter().all(|it| self.may_count(cell, &it.name))
                    && Box::pin(self.lacks_a_repair(at)).await
                {
                    found.insert(cell, inspection);
                }
            }
        }
        found
    }

    /// Whether the edition called `name` can still be one of the result's files for `cell`.
    fn may_count(&self, cell: u32, name: &str) -> bool {
        let Editions { renamed, are_fixed } = &self.editions;
        !are_fixed || chosen_edition(renamed, cell, &first_edition(name)) == name
    }

    /// Whether the place is seen to be free in which one of the files `at` these destinations is made again.
    async fn lacks_a_repair(&self, at: &[Destination]) -> bool {
        for name in at.iter().map(Destination::free_name) {
            if let Ok(None) = self.store.head(&name).await {
                return true;
            }
        }
        false
    }

    /// Those of `records` that can be read, each with its place among them.
    fn read_reports(
        &self,
        records: &[String],
        at_once: usize,
    ) -> BoxStream<'static, (usize, Report)> {
        let folder = self.expected.job.attempts_folder();
        let read = |(at, name): (usize, &String)| {
            // A worker that was killed early has left no record.
            let (store, name) = (self.store.at_a_glance(), format!("{folder}{name}"));
            async move {
                let report = Box::pin(read_briefly::<Report>(&store, &name)).await;
                stream::iter(report.map(|it| (at, it)))
            }
        };
        let reads = stream::iter(Vec::from_iter(records.iter().enumerate().map(read)));
        reads.buffer_unordered(at_once).flatten().boxed()
    }

    /// Those that are at hand are later than any that were `stored`.
    fn add_receipts(&mut self, stored: impl IntoIterator<Item = (u32, Receipt)>, keep: Keep) {
        for (cell, receipt) in stored {
            match (keep, receipt.later_edition()) {
                _ if self.has_receipt(cell) => {}
                (Keep::Notes, None) => self.note_recorded([cell]),
                _ => self.accept(cell, receipt),
            }
        }
    }

    fn inspector(&self) -> Inspector<'_> {
        let layout = self.expected.form.layout();
        let mut inspector = Inspector::new(&self.store, layout, self.most_download_bytes);
        inspector.reads_at_once = self.reads_at_once;
        inspector.fences = self.editions.are_fixed;
        inspector.is_before_commit = !self.editions.are_fixed;
        inspector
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

/// The receipts that a worker has stored under `name`, when it tallied a range.
async fn read_receipts(store: &Store, name: String) -> Result<Option<BTreeMap<u32, Receipt>>> {
    read_if_sound(store, &name).await
}

/// [`Parts::list`] for a result that has no folders, which needs no receipts.
async fn list(store: &Store, expected: &Expected, cells: Range<u32>) -> Result<Listing> {
    let job = expected.job;
    let is_named = |(cell, it): &(u32, Object)| {
        it.path.starts_with(WORK) || first_edition(&it.path) == expected.name(*cell)
    };
    let mut listed = store.cells(job, Series::Parts, cells.clone()).await?;
    // A file with another extension, such as a part that someone has unpacked, is no part. It may
    // have ended that listing early, or passed for a cell that has a blank.
    if !listed.iter().all(is_named) {
        listed = store.cells_of(job, Series::Blanks, cells.clone()).await?;
        listed.extend(list_unhurried(store, job, &cells).await?);
        listed.retain(|it| cells.contains(&it.0) && is_named(it));
    }
    Ok(listed
        .into_iter()
        .map(|(_, it)| (it.path.clone(), it))
        .collect())
}

/// All that is named as a part of `cells`, and maybe of some later ones. It takes one page at a time.
async fn list_unhurried(
    store: &Store,
    job: JobId,
    cells: &Range<u32>,
) -> Result<Vec<(u32, Object)>> {
    let query = Query {
        prefix: Series::Parts.prefix(job),
        after: Some(Series::Parts.stem(job, cells.start)),
        ..Query::default()
    };
    let (mut found, mut token) = (Vec::new(), None);
    loop {
        let page = store.list_page(&query, token.as_deref()).await?;
        let numbered = |it: Object| Some((Series::Parts.cell(job, &it.path)?, it));
        found.extend(page.objects.into_iter().filter_map(numbered));
        let is_past_them = found.last().is_some_and(|(cell, _)| *cell >= cells.end);
        token = page.next.filter(|_| !is_past_them);
        if token.is_none() {
            return Ok(found);
        }
    }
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
