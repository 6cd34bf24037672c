//! The reads that stand in for what a manifest of an earlier release does not say. The core's
//! [`legacy`](skysort_core::formats::legacy) lists the protocols.

use skysort_core::formats::job::{Job, Outcome};
use skysort_core::formats::manifest::Manifest;
use skysort_core::formats::sealed::unseal;
use skysort_core::names::{Generation, JobId, MANIFEST};

use super::{decision, latest_generation, manifest_with, was_seen_published};
use crate::store::{END, Store, StoreError};

type Result<T> = std::result::Result<T, StoreError>;

/// Whether the `manifest` in `folder`, which lists no files, may be that of `job`.
pub(crate) async fn is_result_of(
    store: &Store,
    folder: &str,
    generation: Generation,
    job: &Job,
    manifest: &Manifest,
) -> Result<bool> {
    if manifest.job.is_some() || job.protocol.names_empty_result() {
        return Ok(manifest.job == Some(job.id));
    }
    if job.bytes() == 0 || job.form.table().is_none() {
        return Ok(job.bytes() == 0);
    }
    // A table can have bytes and no rows.
    let mark = format!("{folder}{}", generation.sweep(job.id));
    if !job.protocol.leaves_mark() || store.head(&mark).await?.is_some() {
        return Ok(true);
    }
    for name in [generation.outcome(), generation.spare_outcome(job.id)] {
        if let Some(found) = decision(store, &format!("{folder}{name}")).await?
            && found.is_of(job.id)
            && let Outcome::Committed { manifest_crc32 } = found.outcome
        {
            let name = format!("{folder}{MANIFEST}");
            return match manifest_with(store, &name, manifest_crc32).await {
                Err(StoreError::Damaged(..)) => Ok(false),
                own => own.map(|_| true),
            };
        }
    }
    was_seen_published(store, folder, generation, job.id).await
}

/// The CRC that the job of `manifest` has committed to, if its records are in `folder` to say. A
/// version that sealed no manifest had one name for an outcome.
pub(crate) async fn committed_crc32(
    store: &Store,
    folder: &str,
    manifest: &Manifest,
) -> Result<Option<u32>> {
    let look = async {
        let Some(generation) = latest_generation(store, folder).await? else {
            return Ok(None);
        };
        let [job, outcome] =
            [generation.job(), generation.outcome()].map(|it| format!("{folder}{it}"));
        let job: Job = store.fetch(&job, 0..END, unseal).await?;
        let first = manifest.files.first();
        match first.and_then(|file| JobId::of_part(&file.path)) {
            Some((id, _)) if id == job.id => {
                let own = decision(store, &outcome).await?.filter(|it| it.is_of(id));
                Ok(own.map(|it| it.outcome))
            }
            _ => Ok(None),
        }
    };
    match look.await {
        Ok(Some(Outcome::Committed { manifest_crc32 })) => Ok(Some(manifest_crc32)),
        Err(error @ StoreError::Unavailable(_)) => Err(error),
        _ => Ok(None),
    }
}
