//! What a job holds in the store. Its parts are the evidence of a result that needs no record.

use std::collections::BTreeMap;

use skysort_core::formats::manifest::Expected;
use skysort_core::lifecycle::Parts;
use skysort_core::names::{JobId, Series};
use skysort_core::step::Step;

use super::shortfall::{Cell, LastMerge, lacks_a_listed_file};
use super::{Output, StoredJob};
use crate::driver::stages::Stages;
use crate::error::Result;
use crate::store::{Store, StoreError};

impl StoredJob {
    /// What the names of the parts of this `job` start with. If its record is damaged, only they can tell.
    pub async fn prefix(&self, store: &Store, job: JobId) -> Result<String> {
        if let Ok(record) = &self.record {
            return Ok(record.form.prefix(Some(job)));
        }
        let part = store.find(|it| Series::Parts.cell(job, &it.path).is_some());
        let folder = (part.await?).and_then(|it| Some(it.path[..=it.path.find('=')?].to_owned()));
        Ok(folder.unwrap_or(Series::Parts.prefix(job)))
    }
}

impl Output {
    /// How many of its parts are there. Only what is proved to be missing counts as that.
    pub async fn parts(&self, stored: &StoredJob) -> Result<Parts> {
        let Some(id) = stored.id() else {
            return Ok(Parts::None);
        };
        let mut cells = BTreeMap::new();
        let parts = self.parts_by_cells(stored, id, &mut cells).await?;
        let is_partitioned = stored.job().is_ok_and(|it| it.form.partitioned().is_some());
        // This proof takes a request for each cell, so it comes last.
        if parts == Parts::All
            && is_partitioned
            && lacks_a_listed_file(&self.store, id, &cells).await?
        {
            let has_any = cells.values().any(|it| !it.parts.is_empty());
            return Ok(if has_any { Parts::Some } else { Parts::None });
        }
        Ok(parts)
    }

    /// The same, if a partitioned cell that has its list counts as whole. What it finds, it adds to `cells`.
    async fn parts_by_cells(
        &self,
        stored: &StoredJob,
        id: JobId,
        cells: &mut BTreeMap<u32, Cell>,
    ) -> Result<Parts> {
        let store = &self.store;
        for part in store.objects(&stored.prefix(store, id).await?).await? {
            if let Some(number) = Series::Parts.cell(id, &part.path) {
                let cell = cells.entry(number).or_default();
                cell.bytes = part.bytes;
                cell.parts.push(part.path);
            }
        }
        let (unless_shown, if_shown) = match cells.is_empty() {
            true => (Parts::None, Parts::None),
            false => (Parts::All, Parts::Some),
        };
        let Ok(job) = stored.job() else {
            return Ok(unless_shown);
        };
        let is_plain = Expected::new(job, 0, None).is_plain();
        let bytes: u64 = cells.values().map(|it| it.bytes).sum();
        if job.bytes() == 0 || is_plain && bytes >= job.bytes() {
            return Ok(Parts::All);
        }
        if !is_plain {
            for blank in store.objects(&Series::Blanks.prefix(id)).await? {
                if let Some(number) = Series::Blanks.cell(id, &blank.path) {
                    cells.entry(number).or_default().blank = Some(blank.path);
                }
            }
        }
        if cells.is_empty() {
            return Ok(Parts::None);
        }
        let is_partitioned = job.form.partitioned().is_some();
        let mut stages = Stages::new(store, stored.generation, job, 0);
        let shape = match stages.load().await {
            Err(StoreError::Damaged(..)) => None,
            loaded => loaded.map(|()| Some(stages.shape()).filter(|it| it.is_planned()))?,
        };
        let makes_parts = |step: &&Step| step.series == Some(Series::Parts);
        let Some(step) = shape.and_then(|it| it.steps().iter().rfind(makes_parts)) else {
            return Ok(if is_plain { if_shown } else { unless_shown });
        };
        let cells =
            Vec::from_iter((0..step.cells).map(|it| cells.get(&it).cloned().unwrap_or_default()));
        // Only its list shows that a partitioned cell has all its files.
        let is_done = |it: &Cell| it.blank.is_some() || !is_partitioned && !it.parts.is_empty();
        if cells.iter().all(is_done) {
            return Ok(Parts::All);
        }
        let is_shown = match shape.and_then(|it| it.last_merge()) {
            _ if is_plain || if_shown == unless_shown => true,
            // With no intermediates left, it may be a result that has been cleaned up.
            Some(group) if !self.is_clean(id).await? => {
                let merge = LastMerge {
                    store,
                    job,
                    group,
                    cells: &cells,
                };
                Box::pin(merge.falls_short()).await?
            }
            _ => false,
        };
        Ok(if is_shown { if_shown } else { unless_shown })
    }

    /// The bytes that the job's intermediates and parts take in the store.
    pub async fn held_bytes(&self, stored: &StoredJob, job: JobId) -> Result<u64> {
        let store = &self.store;
        let (work, parts) = (job.work_folder(), stored.prefix(store, job).await?);
        let sizes = tokio::try_join!(store.stored_bytes(&work), store.stored_bytes(&parts))?;
        Ok(sizes.0 + sizes.1)
    }

    /// Whether nothing is left of the job's intermediates.
    pub async fn is_clean(&self, job: JobId) -> Result<bool> {
        Ok(self.store.objects(&job.work_folder()).await?.is_empty())
    }
}
