//! Ending a job: proof, outcome, manifest, clean-up, in that order.
//!
//! Commit, cancel and failure race for one outcome record, and nothing is published or deleted until it is there. So
//! `clean` cannot delete parts that a sleeping driver then commits, and anyone can finish what the record says.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use skysort_core::conduct::READS_AT_ONCE;
use skysort_core::formats::Damage;
use skysort_core::formats::job::{Job, Outcome};
use skysort_core::formats::manifest::Manifest;
use skysort_core::names::{Generation, JobId, MANIFEST, Series};
use skysort_core::records::{Summary, Totals};

use super::output::Output;
use crate::error::{ErrorKind, Result};
use crate::store::{Condition, END, optional};

/// A job that has an outcome, with its manifest stored if it committed.
pub(super) enum Ending {
    Committed(Manifest),
    Cancelled,
    Failed(String),
}

impl Output {
    /// Proves that the `parts` hold what the workers `read`, and offers that outcome, or failure if they do not.
    pub async fn commit(
        &self,
        generation: Generation,
        job: &Job,
        parts: u32,
        known: BTreeMap<u32, Summary>,
        read: Option<Totals>,
    ) -> Result<Ending> {
        let manifest = match self.prove(job, parts, known, read).await {
            Ok(Ok(manifest)) => manifest,
            Ok(Err(damage)) => {
                return self
                    .end(
                        generation,
                        job,
                        Outcome::Failed {
                            error: format!("the proof failed: {damage}"),
                        },
                    )
                    .await;
            }
            // Parts vanish when someone else ends the job.
            Err(error) => {
                return self
                    .finish(job, self.outcome(generation).await?.ok_or(error)?)
                    .await;
            }
        };
        self.store.flush().await?;
        let bytes = manifest.encode();
        let offer = Outcome::Committed {
            manifest_crc32: crc32fast::hash(&bytes),
        };
        match self.decide(generation, job, offer.clone()).await? {
            outcome if outcome == offer => self
                .publish(bytes)
                .await
                .map(|()| Ending::Committed(manifest)),
            outcome => self.finish(job, outcome).await,
        }
    }

    /// Offers `outcome`, and finishes the one that stands.
    pub async fn end(&self, generation: Generation, job: &Job, outcome: Outcome) -> Result<Ending> {
        self.finish(job, self.decide(generation, job, outcome).await?)
            .await
    }

    /// Stores the manifest that `outcome` promises, if whoever committed did not get that far.
    pub async fn finish(&self, job: &Job, outcome: Outcome) -> Result<Ending> {
        let manifest_crc32 = match outcome {
            Outcome::Committed { manifest_crc32 } => manifest_crc32,
            Outcome::Cancelled => return Ok(Ending::Cancelled),
            Outcome::Failed { error } => return Ok(Ending::Failed(error)),
        };
        let prefix = Series::Parts.prefix(job.id);
        let own = |manifest: Manifest| {
            let is_own = manifest.bytes == job.bytes()
                && manifest
                    .files
                    .iter()
                    .all(|file| file.path.starts_with(&prefix));
            if is_own {
                Ok(Ending::Committed(manifest))
            } else {
                Err(self.removed())
            }
        };
        if let Some(manifest) = self.published(manifest_crc32).await? {
            return own(manifest);
        }
        let parts = self.store.list(&prefix).await?.len() as u32;
        let rebuilt = self.prove(job, parts, BTreeMap::new(), None).await;
        if let Ok(Ok(manifest)) = &rebuilt
            && crc32fast::hash(&manifest.encode()) == manifest_crc32
        {
            return self
                .publish(manifest.encode())
                .await
                .map(|()| Ending::Committed(manifest.clone()));
        }
        // Someone else may have published it meanwhile, and tidied away what it was made from.
        match (self.published(manifest_crc32).await?, rebuilt) {
            (Some(manifest), _) => own(manifest),
            (None, Err(error)) if error.is_resumable() => Err(error),
            (None, _) => Err(ErrorKind::Damaged.error(format!(
                "the job at {} committed, but its manifest or its files have been removed since",
                self.url()
            ))),
        }
    }

    /// Deletes what an ended job no longer needs, and returns how many objects that was. It deletes only names with
    /// the job's id in them.
    pub async fn clean(&self, job: &Job, ending: &Ending) -> Result<u64> {
        let parts = Series::Parts.prefix(job.id);
        let mut deleted = self.store.delete_all(&job.id.work_folder()).await?;
        match ending {
            Ending::Committed(_) => self.store.tidy(&parts).await?,
            Ending::Cancelled | Ending::Failed(_) => {
                deleted += self.store.delete_all(&parts).await?
            }
        }
        Ok(deleted)
    }

    /// The summaries of the first `count` files of `series`. Those that are not `known`, because a worker's reply was
    /// lost, are read from the files' labels.
    pub async fn summaries(
        &self,
        job: JobId,
        series: Series,
        count: u32,
        mut known: BTreeMap<u32, Summary>,
    ) -> Result<Vec<Summary>> {
        let unknown: Vec<_> = (0..count)
            .filter(|cell| !known.contains_key(cell))
            .collect();
        let fetch = async |cell| {
            self.store
                .summary(&series.name(job, cell))
                .await
                .map(|summary| (cell, summary))
        };
        known.extend(
            stream::iter(unknown)
                .map(fetch)
                .buffer_unordered(READS_AT_ONCE)
                .try_collect::<Vec<_>>()
                .await?,
        );
        Ok(known.into_values().collect())
    }

    async fn prove(
        &self,
        job: &Job,
        parts: u32,
        known: BTreeMap<u32, Summary>,
        read: Option<Totals>,
    ) -> Result<Result<Manifest, Damage>> {
        let summaries = self.summaries(job.id, Series::Parts, parts, known).await?;
        // With nothing to compare with, the comparison has been made already: by the one worker of a job of one pass,
        // or by the driver that committed.
        let read = read.unwrap_or_else(|| summaries.iter().map(|summary| summary.totals).sum());
        Ok(Manifest::prove(job, read, summaries))
    }

    async fn publish(&self, manifest: Vec<u8>) -> Result<()> {
        let crc32 = crc32fast::hash(&manifest);
        if self
            .store
            .put(MANIFEST, &manifest.into(), &Condition::Absent)
            .await?
            || self.published(crc32).await?.is_some()
        {
            return Ok(());
        }
        Err(ErrorKind::Outage.error(format!(
            "{} was removed as it was being stored",
            self.store.url(MANIFEST)
        )))
    }

    /// The stored manifest, which must have `crc32`.
    async fn published(&self, crc32: u32) -> Result<Option<Manifest>> {
        let parse = |bytes: &[u8]| {
            Damage::unless(
                crc32fast::hash(bytes) == crc32,
                "it is not the manifest that the job committed",
            )?;
            Manifest::decode(bytes)
        };
        Ok(optional(self.store.fetch(MANIFEST, 0..END, parse).await)?)
    }
}
