//! Fetching a profile that was too large for its task.

use std::borrow::Cow;

use serde::Deserialize;
use skysort_core::formats::Damage;
use skysort_core::formats::sealed::unseal;
use skysort_core::names::MANIFEST;
use skysort_core::stage::Stage;
use skysort_core::table::Profile;
use skysort_core::task::{Stop, Work};

use super::invocation::Invocation;
use super::store_stop;
use crate::store::{END, StoreError, optional};

/// The work of `invocation`, with any profile that it needs and [lacks](Work::lightened).
pub(super) async fn whole_work(invocation: &Invocation) -> Result<Cow<'_, Work>, Stop> {
    let work = &invocation.task.work;
    let Some(stub) = work.profile().filter(|it| it.is_stub()) else {
        return Ok(Cow::Borrowed(work));
    };
    let is_meant = |profile: &Profile| profile.stub() == *stub;
    let mut found = of_last_stage(invocation).await.map_err(store_stop)?;
    if !found.as_ref().is_some_and(is_meant) {
        found = of_manifest(invocation).await.map_err(store_stop)?;
    }
    let lost = || Stop::Retry("the record of the result's columns is lost or replaced".to_owned());
    let profile = found.filter(is_meant).ok_or_else(lost)?;
    Ok(Cow::Owned(work.clone().with_profile(profile)))
}

async fn of_last_stage(invocation: &Invocation) -> Result<Option<Profile>, StoreError> {
    let context = &invocation.task.context;
    let Some(generation) = context.generation else {
        return Ok(None);
    };
    let (store, job) = (&invocation.output, context.job);
    let records = store.list(&generation.stages(job)).await?;
    let stages = (records.iter()).filter_map(|it| generation.stage_of(job, &it.path));
    let Some(last) = stages.max().map(|id| generation.stage(job, id)) else {
        return Ok(None);
    };
    let stage: Option<Stage> = optional(store.fetch(&last, 0..END, unseal).await)?;
    Ok(stage.and_then(|stage| stage.groups.into_iter().next()?.profile))
}

async fn of_manifest(invocation: &Invocation) -> Result<Option<Profile>, StoreError> {
    /// Its list of files may be more than this worker can hold parsed.
    #[derive(Deserialize)]
    struct Columns {
        profile: Option<Profile>,
    }
    let parse = |bytes: &[u8]| serde_json::from_slice::<Columns>(bytes).map_err(Damage::new);
    let columns = optional(invocation.output.fetch(MANIFEST, 0..END, parse).await)?;
    Ok(columns.and_then(|it| it.profile))
}
