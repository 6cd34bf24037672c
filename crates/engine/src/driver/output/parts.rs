//! What a job holds in the store. Its parts are the evidence of a result that needs no record.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use skysort_core::attempts::Ticket;
use skysort_core::commit::FileList;
use skysort_core::formats::manifest::Expected;
use skysort_core::formats::session::AttemptEntry;
use skysort_core::lifecycle::Parts;
use skysort_core::names::{Generation, JobId, Series};
use skysort_core::report::Report;
use skysort_core::step::Step;
use skysort_core::tuning::{CHECKS_AT_ONCE, UPLOADS_AT_ONCE};

use super::{Output, StoredJob};
use crate::commit::{read_briefly, read_if_sound, receipts};
use crate::driver::sessions::{Purpose, RECORDS_AT_ONCE, Sessions};
use crate::driver::stages::Stages;
use crate::error::Result;
use crate::store::{Object, StoreError};

/// How many cells a worker can have between making them and reporting them as done.
const MOST_CELLS_IN_HAND: u32 = (UPLOADS_AT_ONCE + 1 + CHECKS_AT_ONCE) as u32;

impl Output {
    /// What the names of the parts of `stored` start with, which is `job`. If its record is damaged, only they can tell.
    pub async fn prefix(&self, stored: &StoredJob, job: JobId) -> Result<String> {
        if let Ok(record) = &stored.record {
            return Ok(record.form.prefix(Some(job)));
        }
        let part = (self.store)
            .find(|it| Series::Parts.cell(job, &it.path).is_some())
            .await?;
        let folder = part.and_then(|it| Some(it.path[..=it.path.find('=')?].to_owned()));
        Ok(folder.unwrap_or(Series::Parts.prefix(job)))
    }

    /// How many of its parts are there. Only what its records can show to be missing counts as that.
    pub async fn parts(&self, stored: &StoredJob) -> Result<Parts> {
        let Some(id) = stored.id() else {
            return Ok(Parts::None);
        };
        let sizes_of = |series: Series, objects: &[Object]| {
            let size = |it: &Object| Some((series.cell(id, &it.path)?, it.bytes));
            BTreeMap::from_iter(objects.iter().filter_map(size))
        };
        let parts = self.store.objects(&self.prefix(stored, id).await?).await?;
        let mut sizes = sizes_of(Series::Parts, &parts);
        let (unless_shown, if_shown) = match sizes.is_empty() {
            true => (Parts::None, Parts::None),
            false => (Parts::All, Parts::Some),
        };
        let Ok(job) = stored.job() else {
            return Ok(unless_shown);
        };
        let is_plain = Expected::new(job, 0, None).is_plain();
        if job.bytes() == 0 || is_plain && sizes.values().sum::<u64>() >= job.bytes() {
            return Ok(Parts::All);
        }
        if !is_plain {
            let blanks = self.store.objects(&Series::Blanks.prefix(id)).await?;
            let blanks = sizes_of(Series::Blanks, &blanks);
            if job.form.partitioned().is_some() {
                for &cell in blanks.keys().filter(|it| !sizes.contains_key(it)) {
                    let name = Series::Blanks.name(id, cell);
                    if read_if_sound::<FileList>(&self.store, &name)
                        .await?
                        .is_some()
                    {
                        return Ok(if_shown);
                    }
                }
                // Only its list shows that a cell has all its files.
                sizes.clear();
            }
            sizes.extend(blanks);
        }
        if sizes.is_empty() && unless_shown == Parts::None {
            return Ok(Parts::None);
        }
        let mut stages = Stages::new(&self.store, stored.generation, job, 0);
        let shape = match stages.load().await {
            Err(StoreError::Damaged(..)) => None,
            loaded => loaded.map(|()| Some(stages.shape()).filter(|it| it.is_planned()))?,
        };
        let makes_parts = |step: &&Step| step.series == Some(Series::Parts);
        let Some(step) = shape.and_then(|it| it.steps().iter().rfind(makes_parts)) else {
            return Ok(if is_plain { if_shown } else { unless_shown });
        };
        let gaps = BTreeSet::from_iter((0..step.cells).filter(|cell| !sizes.contains_key(cell)));
        if gaps.is_empty() {
            return Ok(Parts::All);
        }
        let is_shown = is_plain
            || self
                .lacks_a_part((stored.generation, id), step, gaps, &parts)
                .await?;
        Ok(if is_shown { if_shown } else { unless_shown })
    }

    /// Whether one of the `gaps` among the cells of `step` is shown to be more than a lost blank: a
    /// receipt names a part that is not `stored`, or the job's sessions and its workers' records show that nobody made it.
    async fn lacks_a_part(
        &self,
        (generation, job): (Generation, JobId),
        step: &Step,
        gaps: BTreeSet<u32>,
        stored: &[Object],
    ) -> Result<bool> {
        // The workers' records go with the intermediates, as the blanks do.
        if self.is_clean(job).await? {
            return Ok(false);
        }
        let mut sessions = Sessions::new(&self.store, generation, job);
        let table = sessions.table(0, Purpose::Look).await?;
        let may_have_made_one = |it: &AttemptEntry| {
            let mut own = gaps.range(it.first_cell..it.first_cell + it.cells);
            (it.kind, it.pass) == (step.kind, step.pass) && it.done > 0 && own.next().is_some()
        };
        let rows = table.sessions().into_iter().flat_map(|session| {
            let entries = table.entries_of(session).into_iter();
            entries.map(move |entry| (Ticket::of(session, &entry), entry))
        });
        let read = |(ticket, entry): (Ticket, AttemptEntry)| {
            let (store, name) = (
                self.store.clone(),
                format!("{}{ticket}", job.attempts_folder()),
            );
            async move { (entry, read_briefly::<Report>(&store, &name).await) }
        };
        let reads = Vec::from_iter(rows.filter(|(_, it)| may_have_made_one(it)).map(read));
        let mut attempts = stream::iter(reads).buffer_unordered(RECORDS_AT_ONCE);
        let mut made = BTreeSet::new();
        while let Some((entry, record)) = attempts.next().await {
            let mut files = record
                .iter()
                .flat_map(receipts)
                .flat_map(|(_, it)| it.files);
            let is_lost = |name: &str| {
                Series::Parts
                    .cell(job, name)
                    .is_some_and(|it| gaps.contains(&it))
                    && stored.binary_search_by(|it| it.path[..].cmp(name)).is_err()
            };
            if files.any(|file| is_lost(&file.name)) {
                return Ok(true);
            }
            // Cells end out of order, and only a record tells which have. Without one, it may be any
            // that the worker had in hand.
            let reached = (entry.done + MOST_CELLS_IN_HAND).min(entry.cells);
            match (record.as_ref()).filter(|it| it.done.len() >= entry.done as usize) {
                Some(record) => made.extend(&record.done),
                None => made.extend(entry.first_cell..entry.first_cell + reached),
            }
        }
        Ok(sessions.are_stored() && !gaps.is_subset(&made))
    }

    /// The bytes that the job's intermediates and parts take in the store.
    pub async fn held_bytes(&self, stored: &StoredJob, job: JobId) -> Result<u64> {
        let (work, parts) = (job.work_folder(), self.prefix(stored, job).await?);
        let sizes = tokio::try_join!(
            self.store.stored_bytes(&work),
            self.store.stored_bytes(&parts)
        )?;
        Ok(sizes.0 + sizes.1)
    }

    /// Whether nothing is left of the job's intermediates.
    pub async fn is_clean(&self, job: JobId) -> Result<bool> {
        Ok(self.store.objects(&job.work_folder()).await?.is_empty())
    }
}
