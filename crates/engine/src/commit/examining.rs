//! Whether the files of one cell are in the store as they were written. A receipt says which they
//! are. Only a cell that has none is sought by name, and judged by its label.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use skysort_core::commit::{
    CheckedFile, Destination, FileList, Inspection, Label, Receipt, chosen_edition,
};
use skysort_core::formats::Damage;
use skysort_core::names::{
    JobId, Series, edition_of, first_edition, next_edition, split_part, split_partition,
};
use skysort_core::pieces::PieceLabel;
use skysort_core::records::{Encoded, Summary};
use skysort_core::safeguard::Safeguard;
use tokio::time::sleep;

use super::inspector::{CHANGED, MISSING, Objection, Verdict, damaged, label_of};
use super::{Inspector, Listing, Parts, Proof, Result, read_if_sound};
use crate::store::{Head, Store, StoreError};

/// How many files of one cell are inspected side by side.
const FILES_AT_ONCE: usize = 16;

impl Parts {
    /// Reads the parts of `cells`, so many `at_once`. It leaves out those that are too much to
    /// download, and those that take longer than `time`, unless that would be all.
    pub async fn read(
        &self,
        cells: &[u32],
        at_once: usize,
        time: Duration,
    ) -> Result<BTreeMap<u32, Inspection>> {
        let inspector = &self.inspector();
        let read = |cell| async move {
            let found = self.seek(inspector, cell, |_| true, Proof::Reading);
            Ok((cell, found.await?))
        };
        let mut reads = pin!(
            stream::iter(cells.to_vec())
                .map(read)
                .buffer_unordered(at_once)
        );
        let (mut found, mut late) = (BTreeMap::new(), pin!(sleep(time)));
        loop {
            let next: Option<Result<_>> = tokio::select! {
                biased;
                () = &mut late, if !found.is_empty() => None,
                next = reads.next() => next,
            };
            let Some((cell, inspection)) = next.transpose()? else {
                return Ok(found);
            };
            found.extend(inspection.map(|it| (cell, it)));
        }
    }

    /// What has become of `cell`, going by the objects that are `listed`. Gives nothing if only
    /// reading can tell, and its part is too much to download.
    pub(super) async fn check(
        &self,
        inspector: &Inspector<'_>,
        cell: u32,
        listed: &Listing,
    ) -> Result<Option<Inspection>> {
        let known = self.receipts.get(&cell);
        let is_unchanged = |file: &CheckedFile| {
            let object = listed
                .get(&file.name)
                .filter(|it| file.is_of(&it.etag, it.written_s));
            object.is_some_and(|it| self.fits(cell, &file.name, &file.summary, it.bytes))
                || self.presumed.contains(&cell)
                || Safeguard::LastLook.is_removed()
        };
        let proof = match known {
            Some(receipt) if receipt.files.iter().all(is_unchanged) => {
                return Ok(Some(Inspection::Sound(receipt.clone())));
            }
            Some(_) => Proof::Reading,
            // A driver has a receipt for each part before it tallies them, or has them tallied.
            None => Proof::Crc,
        };
        // The listing leaves out the blanks if every cell seems to have a part.
        let is_known =
            |name: &str| known.is_some_and(|it| it.files.iter().any(|it| it.name == name));
        let may_exist = |name: &str| listed.contains_key(name) || is_known(name);
        Box::pin(self.seek(inspector, cell, may_exist, proof)).await
    }

    /// Inspects each file of `cell`, as far as they `may_exist`.
    async fn seek(
        &self,
        inspector: &Inspector<'_>,
        cell: u32,
        may_exist: impl Fn(&str) -> bool,
        proof: Proof,
    ) -> Result<Option<Inspection>> {
        let (known, may_exist) = (self.files_in_folders(cell).await?, &may_exist);
        let seek = |file| self.seek_file(inspector, cell, file, may_exist, proof);
        if known.is_empty() {
            return seek((self.expected.name(cell), None)).await;
        }
        let mut found = stream::iter(known)
            .map(seek)
            .buffered(inspector.at_once().min(FILES_AT_ONCE));
        let (mut files, mut wanting, mut first_error) = (Vec::new(), Vec::new(), None);
        while let Some(inspection) = found.try_next().await? {
            match inspection {
                Some(Inspection::Sound(receipt)) => files.extend(receipt.files),
                Some(Inspection::Damaged { at, error }) => {
                    wanting.extend(at);
                    first_error.get_or_insert(error);
                }
                None => return Ok(None),
            }
        }
        files.sort_by(|a, b| a.summary.first_key.cmp(&b.summary.first_key));
        Ok(Some(match first_error {
            Some(error) => Inspection::Damaged { at: wanting, error },
            None => Inspection::Sound(Receipt { files }),
        }))
    }

    /// The first editions of the files that `cell` has in the folders of partitions, and their summaries, as far as
    /// anything lists them.
    async fn files_in_folders(&self, cell: u32) -> Result<Vec<(String, Option<Summary>)>> {
        if self.expected.form.partitioned().is_none() {
            return Ok(Vec::new());
        }
        if self.receipts.contains_key(&cell) {
            let files = self.listed_files(cell..cell + 1);
            return Ok(Vec::from_iter(
                files.map(|it| (first_edition(&it.name), Some(it.summary.clone()))),
            ));
        }
        let name = Series::Blanks.name(self.expected.job, cell);
        if let Some(FileList { files }) = read_if_sound(&self.store, &name).await? {
            return Ok(Vec::from_iter(
                files
                    .into_iter()
                    .map(|(name, summary)| (name, Some(summary))),
            ));
        }
        let listed = self.listed.iter().flat_map(|it| it.files_of(cell));
        let found = self.found.get(&cell).into_iter().flatten().cloned();
        let names = listed.map(|it| first_edition(&it.path)).chain(found);
        Ok(names.map(|it| (it, None)).collect())
    }

    /// Lets the files in the folders of partitions stand in for the lists that a clean-up has deleted.
    /// Only the CRC of a committed manifest can then show that they are all there.
    pub async fn find_files(&mut self) -> Result<()> {
        let (job, form) = (self.expected.job, &self.expected.form);
        for object in self.store.objects(&form.prefix(Some(job))).await? {
            let first = first_edition(&object.path);
            if let Some(cell) = Series::Parts.cell(job, &first)
                && split_partition(&first).1 == self.expected.name(cell)
            {
                self.found.entry(cell).or_default().insert(first);
            }
        }
        Ok(())
    }

    /// Takes the `wanting` cells for empty ones whose blanks a clean-up has deleted, and says whether they
    /// can be. Only the CRC of a committed manifest can then show that they were.
    pub fn presume_empty(&mut self, wanting: &[(u32, Destination)]) -> bool {
        let is_bare = |(cell, at): &(u32, Destination)| {
            at.occupant.is_none() && at.name == self.expected.name(*cell)
        };
        let are_bare = !self.expected.is_plain() && wanting.iter().all(is_bare);
        let Some(read) = self.expected.read.filter(|_| are_bare) else {
            return false;
        };
        let cells = Vec::from_iter(wanting.iter().map(|it| it.0));
        self.forget(&cells);
        let others = || (self.files(self.cells())).filter_map(|it| it.summary.encoded.as_ref());
        // They have dropped all that no file accounts for. A manifest has only the sum of that.
        let mut rest = read.without(others().map(|it| it.taken).sum());
        let (mut dropped, mut nulls) = self.dropped.map_or((rest, 0), |all| {
            let nulls = others().map(|it| it.dropped_nulls).sum();
            let totals = others().map(|it| it.dropped).sum();
            (all.totals.without(totals), all.nulls.saturating_sub(nulls))
        });
        if rest.records > 0 && !self.expected.ties.unique {
            return false;
        }
        for cell in cells {
            let encoded = Encoded {
                taken: std::mem::take(&mut rest),
                dropped: std::mem::take(&mut dropped),
                dropped_nulls: std::mem::take(&mut nulls),
                ..Encoded::default()
            };
            let blank = CheckedFile {
                name: Series::Blanks.name(self.expected.job, cell),
                summary: Summary {
                    encoded: Some(Box::new(encoded)),
                    ..Summary::default()
                },
                etag: String::new(),
                at_s: None,
            };
            self.receipts.insert(cell, blank.into());
            self.presumed.insert(cell);
        }
        true
    }

    /// Inspects the edition that counts of the part `first`, or else the blank of its `cell`. If that is
    /// wanting, a worker whose receipt is lost may have stored a later edition. One with no label must have `summary`.
    async fn seek_file(
        &self,
        inspector: &Inspector<'_>,
        cell: u32,
        (first, summary): (String, Option<Summary>),
        may_exist: impl Fn(&str) -> bool,
        proof: Proof,
    ) -> Result<Option<Inspection>> {
        let part = chosen_edition(&self.editions.renamed, cell, &first);
        let blank = Series::Blanks.name(self.expected.job, cell);
        let label = summary
            .and_then(|it| Some(Label::new(it.clone(), cell, it.encoded?.crc32).to_string()));
        let head_of = |name: String| {
            let label = label.clone();
            async move {
                let Some(mut head) = self.store.head(&name).await? else {
                    return Result::Ok(None);
                };
                head.label = head.label.or(label);
                let beside = label_beside(&self.store, self.expected.job, cell, &head).await?;
                let beside = beside.map(|it| Label::new(it.summary, cell, it.body.crc32));
                head.label = head.label.or(beside.map(|it| it.to_string()));
                Ok(Some(head))
            }
        };
        let mut wanting = None;
        let blank = (first == self.expected.name(cell)).then_some(&blank[..]);
        for name in [part].into_iter().chain(blank).filter(|it| may_exist(it)) {
            if let Some(head) = head_of(name.to_owned()).await? {
                match self.inspect(inspector, cell, name, &head, proof).await? {
                    Err(Objection::Damaged(damage)) if wanting.is_none() => {
                        wanting = Some(((name == part).then_some(head.etag), damage));
                    }
                    Err(Objection::Damaged(_)) => {}
                    verdict => return Ok(self.inspection(name, head.etag, verdict)),
                }
            }
        }
        // A cell may lack thousands of files, and a listing costs as much as to store one.
        let is_one_of_many = blank.is_none();
        if !self.editions.are_fixed
            && (!is_one_of_many || self.store.head(&next_edition(part)).await?.is_some())
            && let Some(name) = last_edition(&self.store, &first).await?
            && edition_of(&name) > edition_of(part)
            && let Some(head) = head_of(name.clone()).await?
        {
            let verdict = self
                .inspect(inspector, cell, &name, &head, Proof::Reading)
                .await?;
            return Ok(self.inspection(&name, head.etag, verdict));
        }
        let is_unlisted = blank.is_some() && self.expected.form.partitioned().is_some();
        let (occupant, damage) = wanting.unwrap_or((None, Damage::new(MISSING)));
        let mut inspection = self.damage_at(part, occupant, &damage);
        if is_unlisted && let Inspection::Damaged { error, .. } = &mut inspection {
            *error = format!("the list of the folders that have a {first} is lost");
        }
        Ok(Some(inspection))
    }

    /// What the `verdict` on the object with this `name` and `etag` shows, if anything.
    fn inspection(
        &self,
        name: &str,
        etag: String,
        verdict: std::result::Result<Summary, Objection>,
    ) -> Option<Inspection> {
        match verdict {
            Ok(summary) => {
                let name = name.to_owned();
                Some(Inspection::Sound(Receipt::from(CheckedFile {
                    name,
                    summary,
                    etag,
                    at_s: self.store.clock_s(),
                })))
            }
            Err(Objection::Damaged(damage)) => Some(self.damage_at(name, Some(etag), &damage)),
            Err(Objection::Unread) => None,
        }
    }

    fn damage_at(&self, name: &str, occupant: Option<String>, damage: &Damage) -> Inspection {
        Inspection::Damaged {
            error: format!("{} {damage}", self.store.url(name)),
            at: vec![Destination {
                name: name.to_owned(),
                occupant,
            }],
        }
    }

    /// The summary of the object `name`, if it is as it was written. That is the summary of its label,
    /// or else of its entry in the manifest.
    async fn inspect(
        &self,
        inspector: &Inspector<'_>,
        cell: u32,
        name: &str,
        head: &Head,
        proof: Proof,
    ) -> Verdict<Summary> {
        let is_plain = self.expected.is_plain();
        let entry = self.listed.as_ref().and_then(|it| it.file(name));
        let admit = |summary| match self.fits(cell, name, &summary, head.bytes) {
            true => Ok(summary),
            false => damaged(CHANGED),
        };
        let (summary, crc32) = match (label_of(head), entry) {
            (Some(label), _) if label.binding.is_none_or(|binding| binding.cell == cell) => {
                (label.summary, label.binding.map(|binding| binding.crc32))
            }
            (Some(_), _) => return Ok(damaged(CHANGED)),
            (None, Some(entry)) if is_plain => match entry.crc32 {
                Some(crc) => {
                    let mut summary = entry.summary().of_plain_file(entry.bytes, crc);
                    summary.encoded.get_or_insert_default().pieces = entry.pieces.clone();
                    (summary, Some(crc))
                }
                None => (entry.summary(), None),
            },
            (None, _) if is_plain && self.takes_unlabelled => {
                return Ok(inspector.summarize(name, head).await?.and_then(admit));
            }
            (None, _) => return Ok(damaged("has lost the label that vouches for it")),
        };
        let verdict = inspector.check(name, head, &summary, crc32, proof).await?;
        Ok(verdict.and_then(|()| admit(summary)))
    }

    /// Whether a file of `cell` with this `name`, `summary` and size fits all else that is known of it.
    fn fits(&self, cell: u32, name: &str, summary: &Summary, bytes: u64) -> bool {
        let is_as_known = match (&self.listed, self.receipts.get(&cell)) {
            (Some(manifest), _) if summary.totals.records == 0 => {
                manifest.files_of(cell).is_empty()
            }
            (Some(manifest), _) => manifest.admits(name, summary),
            (None, Some(Receipt { files })) => {
                let found =
                    files.binary_search_by_key(&&summary.first_key, |it| &it.summary.first_key);
                found.is_ok_and(|at| files[at].summary == *summary)
            }
            (None, None) => true,
        };
        is_as_known && summary.file_bytes(&self.expected.form.layout()) == bytes
    }
}

/// The label that lies beside the file `number` of `job`, if its `head` has none, as a streamed file's has not.
pub(crate) async fn label_beside(
    store: &Store,
    job: JobId,
    number: u32,
    head: &Head,
) -> Result<Option<PieceLabel>> {
    if head.label.is_some() {
        return Ok(None);
    }
    match read_if_sound::<PieceLabel>(store, &job.label_of(number)).await {
        // The file can be made again without it.
        Err(StoreError::Dead(..)) => Ok(None),
        label => Ok(label?.filter(|it| it.cell == number && it.body.bytes == head.bytes)),
    }
}

/// The name of the last edition of the part `first` that is stored.
pub(crate) async fn last_edition(store: &Store, first: &str) -> Result<Option<String>> {
    let objects = store.objects(split_part(first).0).await?;
    let names = objects.into_iter().map(|it| it.path);
    let editions = names.filter(|name| first_edition(name) == first);
    Ok(editions.max_by_key(|name| edition_of(name)))
}
