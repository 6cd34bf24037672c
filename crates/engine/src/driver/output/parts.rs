//! Whether a job's parts are all there, which is the evidence of a result that needs no record.

use std::collections::BTreeMap;

use skysort_core::formats::manifest::Expected;
use skysort_core::names::Series;

use super::{Output, StoredJob};
use crate::driver::stages::Stages;
use crate::error::Result;
use crate::store::StoreError;

/// How many of a job's parts are in the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoredParts {
    None,
    /// One is shown to be missing.
    Some,
    /// None is. A job with no records may have none.
    All,
}

impl Output {
    pub async fn parts(&self, stored: &StoredJob) -> Result<StoredParts> {
        let Some(id) = stored.id() else {
            return Ok(StoredParts::None);
        };
        let list = async |series: Series| {
            let objects = self.store.objects(&series.prefix(id)).await?.into_iter();
            let sizes = objects.filter_map(|it| Some((series.cell(id, &it.path)?, it.bytes)));
            Result::<BTreeMap<_, _>>::Ok(sizes.collect())
        };
        let mut sizes = list(Series::Parts).await?;
        let (unless_shown, if_shown) = match sizes.is_empty() {
            true => (StoredParts::None, StoredParts::None),
            false => (StoredParts::All, StoredParts::Some),
        };
        let Ok(job) = stored.job() else {
            return Ok(unless_shown);
        };
        let is_plain = Expected::new(job, 0, None).is_plain();
        if job.bytes() == 0 || is_plain && sizes.values().sum::<u64>() >= job.bytes() {
            return Ok(StoredParts::All);
        }
        if !is_plain {
            sizes.extend(list(Series::Blanks).await?);
        }
        if sizes.is_empty() {
            return Ok(StoredParts::None);
        }
        let mut stages = Stages::new(&self.store, stored.generation, job, 0);
        let count = match stages.load().await {
            Err(StoreError::Damaged(..)) => None,
            loaded => {
                loaded.map(|()| stages.shape().is_planned().then(|| stages.shape().parts()))?
            }
        };
        Ok(match count {
            Some(count) if (0..count).all(|cell| sizes.contains_key(&cell)) => StoredParts::All,
            _ if is_plain => if_shown,
            // Blanks go with the intermediates, and then a gap in the numbers shows nothing.
            Some(_) if !self.is_clean(id).await? => if_shown,
            _ => unless_shown,
        })
    }
}
