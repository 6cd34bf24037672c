//! Files that lie beside a result without being of it. Whoever reads `part-*` or `_rejected/` would
//! take them for its own.

use std::collections::BTreeSet;

use skysort_core::facts::{REJECTED, Rejected};
use skysort_core::formats::job::{Job, Outcome};
use skysort_core::formats::manifest::Manifest;
use skysort_core::input::InputFile;
use skysort_core::lifecycle::Command;
use skysort_core::names::{Generation, JobId, Series, first_edition, split_partition};

use super::{Output, StoredJob};
use crate::commit::bad_rows::{self, Counted};
use crate::driver::stages::Stages;
use crate::error::{ErrorKind, Result};
use crate::fate;
use crate::store::{Object, Query, StoreError};

/// So many names are listed at a time in the search for another job's parts.
const FEW_NAMES: u32 = 50;

impl Output {
    /// Deletes what slow workers have stored beside the result of `stored`, whose `manifest` need not have
    /// its list of files. Gives how many objects that was.
    pub async fn remove_late_files(&self, stored: &StoredJob, manifest: &Manifest) -> Result<u64> {
        let mut deleted = self.sweep_replaced(stored).await?;
        if let Some(rejected) = manifest.rejected {
            deleted += self.remove_uncounted(stored, rejected).await?;
        }
        Ok(deleted + Box::pin(self.remove_misreadings(stored, manifest)).await?)
    }

    /// Deletes the files that a misreading of a ready run has put where their cells have none: in another partition's
    /// folder, or in the place of a blank. It spares those of a cell that lacks a listed file, which may have been moved.
    async fn remove_misreadings(&self, stored: &StoredJob, head: &Manifest) -> Result<u64> {
        let may_have_any = |job: &&Job| {
            !job.plan.ready.runs.is_empty()
                && (job.form.partitioned().is_some() || !job.plan.ties.are_ignored())
        };
        let Some(Job { id, form, .. }) = stored.job().ok().filter(may_have_any) else {
            return Ok(0);
        };
        let cell_of = |name: &str| {
            let first = first_edition(split_partition(name).1);
            (Series::Parts.cell(*id, name))
                .filter(|&cell| first == Series::Parts.file_name(*id, cell, form))
        };
        let mut found = self.store.objects(&form.prefix(Some(*id))).await?;
        found.retain(|it| cell_of(&it.path).is_some());
        if found.iter().map(|it| it.bytes).sum::<u64>() == head.bytes {
            return Ok(0);
        }
        let Some(Outcome::Committed { manifest_crc32 }) = self.outcome(stored).await? else {
            return Ok(0);
        };
        let Some(manifest) = self.published(*id, manifest_crc32).await? else {
            return Ok(0);
        };
        let names = BTreeSet::from_iter(found.into_iter().map(|it| it.path));
        let is_unlisted = |name: &&String| {
            cell_of(name).is_some_and(|cell| {
                let mut listed = manifest.files_of(cell).iter();
                manifest.file(name).is_none() && listed.all(|it| names.contains(&it.path))
            })
        };
        let unlisted = Vec::from_iter(names.iter().filter(is_unlisted).cloned());
        self.store.delete(&unlisted).await?;
        Ok(unlisted.len() as u64)
    }

    /// A part of another job that would lie among those of `stored`, and is not this OUTPUT's to delete.
    pub async fn foreign_part(&self, stored: &StoredJob) -> Result<Option<InputFile>> {
        if self.part_of_another(stored.job()?).await?.is_none() {
            return Ok(None);
        }
        Box::pin(self.sweep_replaced(stored)).await?;
        self.part_of_another(stored.job()?).await
    }

    /// The first file of a result that is not of `job`, however the two are partitioned. Its own parts are
    /// not listed, unless they lie in folders.
    async fn part_of_another(&self, job: &Job) -> Result<Option<InputFile>> {
        let own = Series::Parts.prefix(job.id);
        let is_foreign = |it: &Object| fate::is_file_of_another(job.id, &it.path);
        let mut prefixes = BTreeSet::new();
        let mut query = Query {
            delimited: true,
            limit: job.form.partitioned().is_none().then_some(FEW_NAMES),
            ..Query::default()
        };
        let mut token = None;
        loop {
            let page = self.store.list_page(&query, token.as_deref()).await?;
            let is_among_own = page
                .objects
                .last()
                .is_some_and(|it| it.path.starts_with(&own));
            let found = page.objects.into_iter().find(is_foreign);
            if found.is_some() {
                return Ok(found.map(InputFile::from));
            }
            prefixes.extend(
                page.folders
                    .into_iter()
                    .filter_map(|it| match it.find('=') {
                        Some(at) => Some(it[..=at].to_owned()),
                        None => (it == REJECTED).then_some(it),
                    }),
            );
            token = page.next;
            if token.is_none() {
                break;
            }
            if is_among_own && query.after.is_none() {
                (query.after, token) = (Some(format!("{own}~")), None);
            }
        }
        for prefix in prefixes {
            if let Some(found) = self
                .store
                .objects(&prefix)
                .await?
                .into_iter()
                .find(is_foreign)
            {
                return Ok(Some(found.into()));
            }
        }
        Ok(None)
    }

    async fn sweep_replaced(&self, stored: &StoredJob) -> Result<u64> {
        let mut deleted = 0;
        for generation in (1..stored.generation.0).map(Generation) {
            let replaced = self.generation(generation).await?;
            deleted += self.of(&replaced).sweep_again(&replaced).await?;
        }
        Ok(deleted)
    }

    /// Cleans up once more after a job that was `replaced`, if it has files of a result.
    async fn sweep_again(&self, replaced: &StoredJob) -> Result<u64> {
        let Some((job, outcome)) = replaced.id().zip(replaced.outcome.clone()) else {
            return Ok(0);
        };
        let (parts, bad_rows) = (
            replaced.prefix(&self.store, job).await?,
            Rejected::prefix(job),
        );
        let (parts, bad_rows) =
            tokio::try_join!(self.store.objects(&parts), self.store.objects(&bad_rows))?;
        let has_parts = parts
            .iter()
            .any(|it| Series::Parts.cell(job, &it.path).is_some());
        if !has_parts && bad_rows.is_empty() {
            return Ok(0);
        }
        let mut errand = self.errand(replaced, 0);
        Box::pin(errand.run(Command::Sweep(outcome))).await?;
        // Intermediates that stay in a dead bucket are in nobody's way.
        Ok(errand.sweep.and_then(|it| it.all().ok()).unwrap_or(0))
    }

    /// Deletes the job's files of bad rows that are not among those that were `rejected`. Only its stages
    /// name those, so nothing is deleted unless they bear the manifest out.
    async fn remove_uncounted(&self, stored: &StoredJob, rejected: Rejected) -> Result<u64> {
        let is_exact = bad_rows::add_up(&bad_rows::list(&self.store).await?, rejected);
        let Some(job) = stored.job().ok().filter(|_| !is_exact) else {
            return Ok(0);
        };
        let mut stages = Stages::new(&self.store, stored.generation, job, 0);
        match stages.load().await {
            Err(StoreError::Damaged(..)) => return Ok(0),
            loaded => loaded?,
        }
        let counted = Counted::by(job.id, stages.shape());
        Ok(match bad_rows::add_up(&counted.files, rejected) {
            true => counted.remove_others(&self.store, job.id).await?,
            false => 0,
        })
    }

    /// Deletes the editions that the manifest has superseded, and stores its index if it lacks one. Fails
    /// if other files beside the result are named as parts.
    /// Whoever reads `part-*` would take them for a part of it.
    pub async fn remove_strays(&self, stored: &StoredJob) -> Result<u64> {
        let Some(manifest) = self.manifest().await? else {
            return Ok(0);
        };
        let late = self.remove_late_files(stored, &manifest).await?;
        let found = self.store.list_surely(&manifest.form.prefix(None)).await?;
        let superseded = manifest.superseded(found.iter().map(|it| &it.path));
        self.store.delete(&superseded).await?;
        self.restore_index(&manifest).await?;
        let is_stray = |name: &String| {
            JobId::of_part(name).is_some()
                && manifest.file(name).is_none()
                && superseded.binary_search(name).is_err()
        };
        let strays = Vec::from_iter(found.iter().filter(|it| is_stray(&it.path)));
        let Some(first) = strays.first() else {
            return Ok(late + superseded.len() as u64);
        };
        Err(ErrorKind::Output.error(format!(
            "{} is named as a part, but is not in the manifest ({} such in all); no job here made \
             them, so they are left for you to delete",
            self.store.url(&first.path),
            strays.len()
        )))
    }
}
