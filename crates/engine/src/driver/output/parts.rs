//! What a job holds in the store. Its parts are the evidence of a result that needs no record.

use std::collections::BTreeMap;

use skysort_core::formats::manifest::Expected;
use skysort_core::lifecycle::Parts;
use skysort_core::names::{JobId, Series};

use super::{Output, StoredJob};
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
        let count = match stages.load().await {
            Err(StoreError::Damaged(..)) => None,
            loaded => {
                loaded.map(|()| stages.shape().is_planned().then(|| stages.shape().parts()))?
            }
        };
        Ok(match count {
            Some(count) if (0..count).all(|cell| sizes.contains_key(&cell)) => Parts::All,
            _ if is_plain => if_shown,
            // Blanks go with the intermediates, and then a gap in the numbers shows nothing.
            Some(_) if !self.is_clean(id).await? => if_shown,
            _ => unless_shown,
        })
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
