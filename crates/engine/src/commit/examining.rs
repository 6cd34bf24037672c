//! Whether the files of one cell are in the store as they were written. A receipt says which they
//! are. Only a cell that has none is sought by name, and judged by its label.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use futures::{StreamExt, stream};
use skysort_core::commit::{CheckedFile, Destination, Inspection, Receipt};
use skysort_core::formats::Damage;
use skysort_core::names::{Series, edition_of, first_edition};
use skysort_core::records::Summary;
use skysort_core::safeguard::Safeguard;
use tokio::time::sleep;

use super::inspector::{CHANGED, MISSING, Objection, Verdict, damaged, label_of};
use super::{Inspector, Listing, Parts, Proof, Result};
use crate::store::Head;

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
            let object = listed.get(&file.name).filter(|it| it.etag == file.etag);
            object.is_some_and(|it| self.fits(cell, &file.name, &file.summary, it.bytes))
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

    /// Inspects the edition of `cell` that counts, or its blank, as far as they `may_exist`. If that is
    /// wanting, a worker whose receipt is lost may have stored a later edition.
    async fn seek(
        &self,
        inspector: &Inspector<'_>,
        cell: u32,
        may_exist: impl Fn(&str) -> bool,
        proof: Proof,
    ) -> Result<Option<Inspection>> {
        let part = &self.name(cell);
        let blank = Series::Blanks.name(self.expected.job, cell);
        let mut wanting = None;
        for name in [part, &blank].into_iter().filter(|it| may_exist(it)) {
            if let Some(head) = self.store.head(name).await? {
                match self.inspect(inspector, cell, name, &head, proof).await? {
                    Err(Objection::Damaged(damage)) if wanting.is_none() => {
                        wanting = Some(((name == part).then_some(head.etag), damage));
                    }
                    Err(Objection::Damaged(_)) => {}
                    verdict => return Ok(self.inspection(name, head.etag, verdict)),
                }
            }
        }
        if !self.editions.are_fixed
            && let Some(name) = self.last_edition(cell).await?
            && edition_of(&name) > edition_of(part)
            && let Some(head) = self.store.head(&name).await?
        {
            let verdict = self
                .inspect(inspector, cell, &name, &head, Proof::Reading)
                .await?;
            return Ok(self.inspection(&name, head.etag, verdict));
        }
        let (occupant, damage) = wanting.unwrap_or((None, Damage::new(MISSING)));
        Ok(Some(self.damage_at(part, occupant, &damage)))
    }

    /// The name of the edition that counts, of the part of `cell`.
    fn name(&self, cell: u32) -> String {
        let renamed = self.editions.renamed.get(&cell).cloned();
        renamed.unwrap_or_else(|| self.expected.name(cell))
    }

    /// The name of the last edition of the part of `cell` that is stored.
    async fn last_edition(&self, cell: u32) -> Result<Option<String>> {
        let (stem, first) = (
            Series::Parts.stem(self.expected.job, cell),
            self.expected.name(cell),
        );
        let names = self
            .store
            .objects(&stem)
            .await?
            .into_iter()
            .map(|it| it.path);
        let editions = names.filter(|name| first_edition(name) == first);
        Ok(editions.max_by_key(|name| edition_of(name)))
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
                })))
            }
            Err(Objection::Damaged(damage)) => Some(self.damage_at(name, Some(etag), &damage)),
            Err(Objection::Unread) => None,
        }
    }

    fn damage_at(&self, name: &str, occupant: Option<String>, damage: &Damage) -> Inspection {
        Inspection::Damaged {
            error: format!("{} {damage}", self.store.url(name)),
            at: Destination {
                name: name.to_owned(),
                occupant,
            },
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
                Some(crc) => (entry.summary().of_plain_file(entry.bytes, crc), Some(crc)),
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
                manifest.admits(&self.name(cell), summary)
            }
            (Some(manifest), _) => manifest.admits(name, summary),
            (None, Some(known)) => known.files.iter().any(|it| it.summary == *summary),
            (None, None) => true,
        };
        is_as_known && summary.file_bytes(&self.expected.form.layout()) == bytes
    }
}
