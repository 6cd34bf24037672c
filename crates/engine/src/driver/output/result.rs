//! Checking the result of a job that has committed, and storing its manifest, without workers.

use std::collections::BTreeMap;
use std::fmt::Display;

use futures::TryFutureExt;
use skysort_core::ENGINE_VERSION;
use skysort_core::attempts::Remakes;
use skysort_core::commit::{Etags, Finding};
use skysort_core::formats::job::{Job, Outcome};
use skysort_core::formats::manifest::{Expected, Manifest, ManifestIndex, Overview};
use skysort_core::input::InputFile;
use skysort_core::names::{Generation, JobId, MANIFEST, Series, split_partition};
use skysort_core::word;

use super::{Output, StoredJob, load};
use crate::commit::{
    Checked, Draft, Indexed, Inspector, Keep, MOST_DOWNLOAD_BYTES, Parts, Proof, bad_rows,
    check_manifest, store_index,
};
use crate::driver::input::result_files;
use crate::driver::sessions::{Purpose, Sessions};
use crate::driver::stages::Stages;
use crate::error::{Error, ErrorKind, Result};
use crate::fate;
use crate::store::{Condition, END, StoreError};

/// A result of which no file has been found to differ from its entry in the manifest.
pub(crate) struct Whole {
    pub manifest: Manifest,
    pub checked: Checked,
}

impl Output {
    /// The result of a job that has committed. Its manifest is stored, and the other editions of its
    /// parts are deleted, if that is still to do.
    pub async fn result(&self, stored: &StoredJob, crc32: u32) -> Result<Whole> {
        let is_swept = self.is_swept(stored).await?;
        if !is_swept {
            stored.revoke_uploads(&self.store).await?;
        }
        let whole = match self.whole(stored, crc32).await? {
            Some(whole) => whole,
            None => match self.publish(stored, crc32).await {
                // Another driver may have finished meanwhile. Its clean-up takes away blanks and labels.
                Err(error) if needs_workers(&error) => {
                    self.whole(stored, crc32).await?.ok_or(error)?
                }
                published => published?,
            },
        };
        if !is_swept {
            self.restore_index(&whole.manifest).await?;
        }
        self.store.delete(&whole.checked.superseded).await?;
        Box::pin(self.remove_late_files(stored, &whole.manifest)).await?;
        // Once the job has ended, the files of bad rows are the user's to take away.
        if let Some(rejected) = whole.manifest.rejected
            && !self.is_swept(stored).await?
        {
            bad_rows::verify(&self.store, rejected).await?;
        }
        Ok(whole)
    }

    /// That result as it stands, or nothing if the manifest is not stored.
    pub async fn whole(&self, stored: &StoredJob, crc32: u32) -> Result<Option<Whole>> {
        let (manifest, earlier) = match stored.id() {
            Some(job) => tokio::try_join!(
                self.published(job, crc32),
                fate::checked_etags(&self.store, stored.generation, job).err_into()
            )?,
            None => (self.manifest_with(crc32).await?, None),
        };
        let Some(manifest) = manifest else {
            return Ok(None);
        };
        let checked = self.check_result(&manifest, earlier, Proof::Crc).await?;
        Ok(Some(Whole { manifest, checked }))
    }

    /// Reads those files of `manifest` that were made again, which may have been after all were
    /// read back. Gives how many are too much to download.
    pub async fn read_remade(
        &self,
        stored: &StoredJob,
        manifest: &Manifest,
        reader: u32,
    ) -> Result<usize> {
        let mut sessions = Sessions::new(&self.store, stored.generation, stored.job()?.id);
        let cells = Remakes::of(&sessions.table(reader, Purpose::Look).await?).cells();
        if cells.is_empty() {
            return Ok(0);
        }
        let mut some = manifest.clone();
        (some.files)
            .retain(|it| JobId::of_part(&it.path).is_some_and(|(_, cell)| cells.contains(&cell)));
        Ok(self.check_result(&some, None, Proof::Reading).await?.unread)
    }

    /// Fails if a file of `manifest` is found not to be as it is listed.
    async fn check_result(
        &self,
        manifest: &Manifest,
        earlier: Option<Etags>,
        proof: Proof,
    ) -> Result<Checked> {
        let mut inspector =
            Inspector::new(&self.store, manifest.form.layout(), MOST_DOWNLOAD_BYTES);
        inspector.fences = proof == Proof::Reading;
        let verdict = (inspector.check_result(manifest, earlier, &BTreeMap::new(), proof)).await?;
        verdict.map_err(|damage| ErrorKind::Damaged.error(damage))
    }

    /// Tells the user if a result that is taken as it stands has files that were not read.
    pub fn note_unread(&self, whole: &Whole) {
        let (url, unread) = (self.url(), whole.checked.unread);
        if unread > 0 {
            self.store.notify(format!(
                "{unread} of the result's files have their sizes, but no checksum to compare in the \
                 store, and are too much to download; `skysort verify {value}` reads them on the workers", value = word!("{url}")));
        }
    }

    /// The error of a command that has no workers to read so many `parts` of a committed job.
    pub fn unread(&self, stored: &StoredJob, parts: usize) -> Error {
        let engine = stored.job().map_or(ENGINE_VERSION, |job| &job.engine);
        ErrorKind::Limit.error(self.committed_but(format!(
            "{parts} of its files are yet to be checked, and are too much to download; run the \
             same sort again with skysort {engine}, which finishes it"
        )))
    }

    /// The files that `manifest` lists, if they all exist and have their sizes.
    pub async fn check_files(&self, manifest: &Manifest) -> Result<Vec<InputFile>> {
        result_files(&self.store, manifest, &self.store.list_surely("").await?)
    }

    /// Stores a copy of the manifest, if the job may have streamed its files. Their labels go with the
    /// intermediates, and then nothing else could give the manifest again.
    pub async fn keep_spare_manifest(&self, stored: &StoredJob) -> Result<()> {
        let streams = |job: &&Job| job.plan.joins() && !job.plan.joins_later();
        let Some(job) = stored.job().ok().filter(streams) else {
            return Ok(());
        };
        let name = stored.generation.spare_manifest(job.id);
        if self.store.head(&name).await?.is_none()
            && let Some(Outcome::Committed { manifest_crc32 }) = self.outcome(stored).await?
            && let Some(bytes) = self.manifest_bytes(MANIFEST, manifest_crc32).await?
        {
            (self.store.put(&name, &bytes.into(), &Condition::Absent)).await?;
        }
        Ok(())
    }

    /// The object `name`, if it is the manifest that has `crc32`.
    async fn manifest_bytes(&self, name: &str, crc32: u32) -> Result<Option<Vec<u8>>> {
        let keep = |bytes: &[u8]| check_manifest(bytes, crc32).map(|()| bytes.to_vec());
        match self.store.fetch(name, 0..END, keep).await {
            Err(StoreError::Missing(_) | StoreError::Damaged(..)) => Ok(None),
            bytes => Ok(Some(bytes?)),
        }
    }

    /// Stores the manifest of a job whose driver committed but did not get that far, or whose manifest is lost.
    async fn publish(&self, stored: &StoredJob, crc32: u32) -> Result<Whole> {
        let job = stored.job()?;
        let spare = stored.generation.spare_manifest(job.id);
        if job.plan.joins()
            && let Some(bytes) = self.manifest_bytes(&spare, crc32).await?
            && let Ok(manifest) = Manifest::decode(&bytes)
        {
            let earlier = fate::checked_etags(&self.store, stored.generation, job.id).await?;
            let checked = self.check_result(&manifest, earlier, Proof::Crc).await?;
            (self.store.put(MANIFEST, &bytes.into(), &Condition::Absent)).await?;
            return Ok(Whole { manifest, checked });
        }
        // Only the job's own release gives its manifest the bytes that it has committed to.
        if !job.is_runnable() {
            return Err(
                ErrorKind::Damaged.error(format!("{} is missing", self.store.url(MANIFEST)))
            );
        }
        let mut parts = Parts::new(&self.store, self.expected(stored.generation, job).await?);
        // Only labels say where the pieces of a file lie.
        parts.takes_unlabelled = !job.plan.joins();
        parts.load_editions(stored.generation).await?;
        if !parts.load_receipts(Keep::Receipts).await? && job.form.partitioned().is_some() {
            parts.find_files().await?;
        }
        let mut tally = parts.publish(crc32, None).await?;
        if let Finding::Damaged { cells, .. } = &tally.finding
            && parts.presume_empty(cells)
        {
            let second = Box::pin(parts.publish(crc32, None)).await?;
            if !matches!(
                second.finding,
                Finding::Disproved(_) | Finding::Unfit(_) | Finding::Unread(_)
            ) {
                tally = second;
            }
        }
        if let Finding::Sound { etags, .. } = tally.finding
            && let Some(Draft::AtHand(manifest)) = tally.manifest
        {
            let checked = Checked {
                etags,
                unread: 0,
                superseded: Vec::new(),
            };
            return Ok(Whole { manifest, checked });
        }
        self.confirm_or_withdraw(stored).await?;
        Err(match tally.finding {
            Finding::Unread(cells) => self.unread(stored, cells.len()),
            Finding::Damaged { error, .. } => {
                let cause =
                    format!("{error}; the same sort makes it again, and stores the manifest");
                ErrorKind::Damaged.error(self.committed_but(cause))
            }
            finding => self.incomplete(&finding),
        })
    }

    /// What the parts of a committed `job` must add up to.
    async fn expected(&self, generation: Generation, job: &Job) -> Result<Expected> {
        let mut stages = Stages::new(&self.store, generation, job, 0);
        load(&mut stages, true).await?;
        Ok(stages.expected()?)
    }

    /// The stored manifest, which must be the one with `crc32` that `job` committed.
    pub async fn published(&self, job: JobId, crc32: u32) -> Result<Option<Manifest>> {
        let manifest = self.manifest_with(crc32).await?;
        let prefix = Series::Parts.prefix(job);
        let mut files = manifest.iter().flat_map(|manifest| &manifest.files);
        if files.all(|file| split_partition(&file.path).1.starts_with(&prefix)) {
            Ok(manifest)
        } else {
            Err(self.removed())
        }
    }

    /// Its overview, for which a long manifest is not read whole.
    pub async fn overview(&self, job: JobId, crc32: u32) -> Result<Option<Overview>> {
        let is_own = |it: &Indexed| it.index.job == job && it.index.whole().crc32 == crc32;
        Ok(match Indexed::open(&self.store).await?.filter(is_own) {
            Some(indexed) => Some(indexed.overview),
            None => self.published(job, crc32).await?.map(Overview::from),
        })
    }

    /// The index of the stored `manifest`, if that should have one and has none that is true.
    pub async fn lacking_index(&self, manifest: &Manifest) -> Result<Option<ManifestIndex>> {
        let Some(index) = ManifestIndex::of(manifest) else {
            return Ok(None);
        };
        let stored = Indexed::open(&self.store).await?;
        if stored.is_some_and(|it| it.index.describes(manifest)) {
            return Ok(None);
        }
        // An earlier version may have stored this manifest as other bytes.
        Ok((Indexed::open_by(&self.store, index).await?).map(|it| it.index))
    }

    /// Stores the index of the stored `manifest`, if that [lacks](Self::lacking_index) it.
    pub async fn restore_index(&self, manifest: &Manifest) -> Result<()> {
        if let Some(index) = Box::pin(self.lacking_index(manifest)).await? {
            store_index(&self.store, &index).await?;
        }
        Ok(())
    }

    /// The error of a job that has committed to parts that are not all there.
    pub fn incomplete(&self, finding: &Finding) -> Error {
        let cause = match finding {
            Finding::Damaged { error, .. } | Finding::Disproved(error) | Finding::Unfit(error) => {
                error
            }
            Finding::Sound { .. } | Finding::Unread(_) => "its manifest could not be made",
        };
        ErrorKind::Damaged.error(self.committed_but(cause))
    }

    /// The words for a commit that has given no result, because of `cause`.
    pub fn committed_but(&self, cause: impl Display) -> String {
        format!("the job at {} has committed, but {cause}", self.url())
    }
}

/// Whether `error`, from a check of a committed job's parts, is one that workers could get past.
fn needs_workers(error: &Error) -> bool {
    matches!(error.kind(), ErrorKind::Damaged | ErrorKind::Limit)
}
