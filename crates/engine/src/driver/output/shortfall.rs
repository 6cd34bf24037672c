//! Proving that a job's parts lack a record of its result.
//!
//! A cell with nothing stored may be one that keeps no records and has lost its blank. So each proof
//! rests only on objects that are there, and no loss can make a whole result look unfinished.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use skysort_core::commit::{FileList, Label};
use skysort_core::cuts::Cut;
use skysort_core::formats::frame::{Fingerprint, HEADER_BYTES, Header};
use skysort_core::formats::index::Index;
use skysort_core::formats::job::Job;
use skysort_core::names::{JobId, Series, first_edition};
use skysort_core::records::Summary;
use skysort_core::task::{Group, Stop};

use crate::commit::{last_edition, read_if_sound};
use crate::driver::sessions::RECORDS_AT_ONCE;
use crate::error::Result;
use crate::store::Store;
use crate::worker::{Intermediate, cuts, unless_lost};

/// How many stretches of cells are looked into side by side. The first mostly settles it.
const HOLES_AT_ONCE: usize = 4;
/// Of how many sources the last key is sought, in place of the one at the last cut.
const MOST_SOURCES: usize = 16;
/// An index's length has not been checked when it is read, so it is not trusted with more memory.
const MOST_INDEX_BYTES: u64 = 64 << 20;

/// What one cell of the last pass has stored.
#[derive(Clone, Default)]
pub(super) struct Cell {
    pub parts: Vec<String>,
    /// The size of the last of those.
    pub bytes: u64,
    /// Its blank, or the list of its files.
    pub blank: Option<String>,
}

/// The last merge of a job, and all its cells.
pub(super) struct LastMerge<'a> {
    pub store: &'a Store,
    pub job: &'a Job,
    pub group: &'a Group,
    pub cells: &'a [Cell],
}

impl Cell {
    fn is_bare(&self) -> bool {
        self.parts.is_empty() && self.blank.is_none()
    }

    async fn lacks_a_file(&self, store: &Store, job: JobId, number: u32) -> Result<bool> {
        let Some(list) = &self.blank else {
            return Ok(false);
        };
        let Some(FileList { files }) = read_if_sound(store, list).await? else {
            return Ok(false);
        };
        let stored = BTreeSet::from_iter(self.parts.iter().map(|it| first_edition(it)));
        for (name, _) in files {
            // The file may be newer than the listing, and a file system may list a folder in another spelling.
            if !stored.contains(&name)
                && Series::Parts.cell(job, &name) == Some(number)
                && store.head(&name).await?.is_none()
                && last_edition(store, &name).await?.is_none()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Whether the list of one of the partitioned `cells` of `job` names a file of which no edition is stored.
pub(super) async fn lacks_a_listed_file(
    store: &Store,
    job: JobId,
    cells: &BTreeMap<u32, Cell>,
) -> Result<bool> {
    let proofs = Vec::from_iter(
        cells
            .iter()
            .map(|(&number, it)| it.lacks_a_file(store, job, number)),
    );
    let proofs = stream::iter(proofs).buffer_unordered(RECORDS_AT_ONCE);
    proofs.try_any(std::future::ready).await
}

impl LastMerge<'_> {
    /// Whether a record that belongs in the result is proved to be in none of the parts.
    pub async fn falls_short(&self) -> Result<bool> {
        let (mut holes, mut end) = (Vec::new(), 0);
        for alike in self.cells.chunk_by(|a, b| a.is_bare() == b.is_bare()) {
            let start = end;
            end += alike.len() as u32;
            holes.extend(alike[0].is_bare().then(|| self.keeps_a_record(start..end)));
        }
        let proofs = stream::iter(holes).buffer_unordered(HOLES_AT_ONCE);
        let begun = (0..)
            .zip(self.cells)
            .filter(|(_, it)| it.blank.is_none() && !it.is_bare());
        let begun = Vec::from_iter(begun.map(|(number, _)| self.lacks_a_folder(number)));
        let proofs = proofs.chain(stream::iter(begun).buffer_unordered(HOLES_AT_ONCE));
        Ok(proofs.try_any(std::future::ready).await? || self.counts_too_few().await?)
    }

    /// Whether the cuts show that one of `parts` keeps a record.
    ///
    /// Unless ties are ignored, a cell has the first record after its last cut. An earlier cell takes
    /// that, or makes it a duplicate, only if it is tied to the record at the first cut.
    async fn keeps_a_record(&self, parts: Range<u32>) -> Result<bool> {
        let cells = self.group.cells_of(parts);
        let (start, end) = tokio::try_join!(self.cut(cells.start), self.cut(cells.end))?;
        // A cut at a rank, or of a band, shows no key here. But the clean-up, which alone deletes blanks, deletes the cuts too.
        if self.group.has_ready_runs() || self.group.band().is_some() {
            return Ok(start.is_some());
        }
        let Some((start, end)) = start.zip(end).filter(|(a, b)| a.point != b.point) else {
            return Ok(false);
        };
        if self.group.ties.are_ignored() || cells.start == 0 {
            return Ok(true);
        }
        if end.point.is_none() {
            return Ok(self.key_between(&start, &end, |_| true).await?.is_some());
        }
        // Of several cells that end at one point, the last has the record there.
        let next = self.cut((cells.end + 1).min(self.group.cells));
        let (first, last, next) = tokio::try_join!(self.key_at(&start), self.key_at(&end), next)?;
        Ok(next.is_some_and(|it| it.point != end.point)
            && (first.zip(last)).is_some_and(|(first, last)| self.is_past(&first, &last)))
    }

    /// Whether `cell` keeps a record of a partition in whose folder it has no file.
    async fn lacks_a_folder(&self, cell: u32) -> Result<bool> {
        let Some(table) = self.job.form.partitioned() else {
            return Ok(false);
        };
        let cuts = self.group.cells_of(cell..cell + 1);
        let (Some(start), Some(end)) = tokio::try_join!(self.cut(cuts.start), self.cut(cuts.end))?
        else {
            return Ok(false);
        };
        let stored = BTreeSet::from_iter(
            self.cells[cell as usize]
                .parts
                .iter()
                .map(|it| first_edition(it)),
        );
        let name = Series::Parts.file_name(self.job.id, cell, &self.job.form);
        let unlisted =
            |key: &[u8]| Some(table.folder(key).ok()? + &name).filter(|it| !stored.contains(it));
        let key = self.key_between(&start, &end, |it| unlisted(it).is_some());
        Ok(match key.await?.and_then(|it| unlisted(&it)) {
            // A file system may list a folder in another spelling.
            Some(file) => self.store.head(&file).await?.is_none(),
            None => false,
        })
    }

    /// Whether `key` comes after `first`, and is not tied to it.
    fn is_past(&self, first: &[u8], key: &[u8]) -> bool {
        let (ties, form) = (self.group.ties, &self.job.form);
        key > first
            && !(ties.unique && key.starts_with(form.identity(first)))
            && !(ties.keep_together && key.starts_with(form.first_column(first)))
    }

    /// A key in the sources' indexes that `is_wanted`, and of which a cell between two cuts keeps a record.
    async fn key_between(
        &self,
        start: &Cut,
        end: &Cut,
        is_wanted: impl Fn(&[u8]) -> bool,
    ) -> Result<Option<Vec<u8>>> {
        let (first, last) = tokio::try_join!(self.key_at(start), self.key_at(end))?;
        let Some(first) = first.filter(|_| last.is_some() == end.point.is_some()) else {
            return Ok(None);
        };
        let fits = |key: &&[u8]| {
            self.is_past(&first, key)
                && last.as_deref().is_none_or(|it| *key < it)
                && is_wanted(key)
        };
        for source in (0..self.group.fan_in()).take(MOST_SOURCES) {
            if let Some(index) = self.index_at(start, source).await?
                && let Some(key) =
                    (index.samples().map(|it| it.key).chain(index.last_key())).find(fits)
            {
                return Ok(Some(key.to_vec()));
            }
        }
        Ok(None)
    }

    async fn cut(&self, number: u32) -> Result<Option<Cut>> {
        let read = cuts(self.store, self.job.id, self.group, number..number + 1).await;
        Ok(if_readable(read)?.and_then(|mut it| it.pop()))
    }

    /// The key of the first record after `cut`.
    async fn key_at(&self, cut: &Cut) -> Result<Option<Vec<u8>>> {
        let Some(point) = cut.point.filter(|_| self.group.band().is_none()) else {
            return Ok(None);
        };
        let index = self.index_at(cut, point.source).await?;
        let mut blocks = index.iter().flat_map(Index::samples);
        let block = blocks.find(|it| it.extent.start == point.place.offset);
        Ok(block.map(|it| it.key.to_vec()))
    }

    /// The index of the object in which `cut` divides `source`, as it was when the cut was placed.
    async fn index_at(&self, cut: &Cut, source: u32) -> Result<Option<Index>> {
        let number = cut.straddles[source as usize].start.object;
        let object = Intermediate::of_source(self.job.id, self.group, source, number);
        let (store, layout) = (self.store, self.job.form.layout());
        let read = async {
            let header = object.read(store, 0..HEADER_BYTES as u64, |_, it| Header::parse(it));
            let bytes = (HEADER_BYTES + header.await?.payload_bytes) as u64;
            let parse = |framer, mut bytes: &[u8]| Index::take(framer, &layout, &mut bytes);
            (object.read(store, 0..bytes.min(MOST_INDEX_BYTES), parse)).await
        };
        let is_as_cut = |index: &Index| {
            self.group.source_group(source).is_some()
                || Fingerprint::of(&index.intake) == cut.fingerprints[source as usize]
        };
        Ok(if_readable(read.await)?.filter(is_as_cut))
    }

    /// Whether the labels add up to fewer records than the merge has. Only under `unique` does a blank
    /// account for any.
    async fn counts_too_few(&self) -> Result<bool> {
        if self.group.ties.unique && self.cells.iter().any(Cell::is_bare) {
            return Ok(false);
        }
        let counts = Vec::from_iter(self.cells.iter().map(|it| self.count(it)));
        let counts = stream::iter(counts).buffer_unordered(RECORDS_AT_ONCE);
        let counts: Vec<_> = counts.try_collect().await?;
        let sum: Option<u64> = counts.into_iter().sum();
        Ok(sum.is_some_and(|it| it < self.group.totals.records))
    }

    /// How many records the objects of `cell` account for, unless one of them does not say.
    async fn count(&self, cell: &Cell) -> Result<Option<u64>> {
        let taken = |it: &Summary| it.encoded.as_ref().map_or(it.totals, |it| it.taken).records;
        if let Some(name) = cell.blank.as_ref().filter(|_| !cell.parts.is_empty())
            && let Some(FileList { files }) = read_if_sound(self.store, name).await?
        {
            return Ok(Some(files.iter().map(|(_, it)| taken(it)).sum()));
        }
        let names = cell.parts.iter().chain(&cell.blank);
        let mut sum = 0;
        for name in BTreeMap::from_iter(names.map(|it| (first_edition(it), it))).into_values() {
            let label = self.store.head(name).await?.and_then(|it| it.label);
            match label.and_then(|it| it.parse::<Label>().ok()) {
                Some(label) => sum += taken(&label.summary),
                None => return Ok(None),
            }
        }
        Ok(Some(sum))
    }
}

/// What was `read`, unless that is lost or may not be read. It then proves nothing.
fn if_readable<T>(read: Result<T, Stop>) -> Result<Option<T>, Stop> {
    match read {
        Err(Stop::Halt(_)) => Ok(None),
        read => unless_lost(read),
    }
}
