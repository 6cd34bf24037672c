//! What a job holds in the store. Its parts are the evidence of a result that needs no record.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use skysort_core::attempts::Ticket;
use skysort_core::formats::manifest::Expected;
use skysort_core::formats::session::AttemptEntry;
use skysort_core::lifecycle::Parts;
use skysort_core::names::{Generation, JobId, Series};
use skysort_core::report::Report;
use skysort_core::step::Step;

use super::{Output, StoredJob};
use crate::commit::{read_briefly, receipts};
use crate::driver::sessions::{Purpose, RECORDS_AT_ONCE, Sessions};
use crate::driver::stages::Stages;
use crate::error::Result;
use crate::store::StoreError;

impl Output {
    /// How many of its parts are there. Only what its records can show to be missing counts as that.
    pub async fn parts(&self, stored: &StoredJob) -> Result<Parts> {
        let Some(id) = stored.id() else {
            return Ok(Parts::None);
        };
        let list = async |series: Series| {
            let objects = self.store.objects(&series.prefix(id)).await?.into_iter();
            let sizes = objects.filter_map(|it| Some((series.cell(id, &it.path)?, it.bytes)));
            Result::<BTreeMap<_, _>>::Ok(sizes.collect())
        };
        let mut sizes = list(Series::Parts).await?;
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
            sizes.extend(list(Series::Blanks).await?);
        }
        if sizes.is_empty() {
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
                .lacks_a_part((stored.generation, id), step, gaps)
                .await?;
        Ok(if is_shown { if_shown } else { unless_shown })
    }

    /// Whether one of the `gaps` among the cells of `step` is shown to be more than a lost blank: a
    /// receipt names its part, or the job's sessions and its workers' records show that nobody made it.
    async fn lacks_a_part(
        &self,
        (generation, job): (Generation, JobId),
        step: &Step,
        gaps: BTreeSet<u32>,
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
            };
            if files.any(|file| is_lost(&file.name)) {
                return Ok(true);
            }
            // Uploads can end out of order, which only a record tells.
            match (record.as_ref()).filter(|it| it.done.len() >= entry.done as usize) {
                Some(record) => made.extend(&record.done),
                None => made.extend(entry.first_cell..entry.first_cell + entry.done),
            }
        }
        Ok(sessions.are_stored() && !gaps.is_subset(&made))
    }

    /// The bytes that the job's intermediates and parts take in the store.
    pub async fn held_bytes(&self, job: JobId) -> Result<u64> {
        let (work, parts) = (job.work_folder(), Series::Parts.prefix(job));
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
