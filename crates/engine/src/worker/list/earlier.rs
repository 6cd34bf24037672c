//! The manifests of the results among the input.

use skysort_core::formats::job::Job;
use skysort_core::formats::manifest::Manifest;
use skysort_core::input::InputFile;
use skysort_core::names::{JobId, MANIFEST};
use skysort_tables::{lacks_spellings, recall_spellings};

use crate::fate;
use crate::store::{Store, StoreError};

/// The manifest in `folder`. If it does not say how its folders were spelt, its job's record may.
pub(super) async fn manifest(store: &Store, folder: &str) -> Result<Manifest, StoreError> {
    let mut manifest = fate::trusted_manifest(store, folder).await?;
    let part = (manifest.files.first()).and_then(|file| JobId::of_part(&file.path));
    let table = manifest.form.table_mut().filter(|it| lacks_spellings(it));
    if let Some((table, (job, _))) = table.zip(part) {
        let files = match input_of(store, folder, job).await {
            Err(error @ StoreError::Unavailable(_)) => return Err(error),
            // A result is whole without its records.
            files => files.unwrap_or_default(),
        };
        recall_spellings(table, files.as_deref()).map_err(|error| {
            StoreError::Damaged(store.url(&format!("{folder}{MANIFEST}")), error.to_string())
        })?;
    }
    Ok(manifest)
}

/// The files that the job `id` has sorted, if its record is the last in `folder`.
async fn input_of(
    store: &Store,
    folder: &str,
    id: JobId,
) -> Result<Option<Vec<InputFile>>, StoreError> {
    let Some(generation) = fate::latest_generation(store, folder).await? else {
        return Ok(None);
    };
    let name = format!("{folder}{}", generation.job());
    let job: Job = fate::sealed(store, &name).await?;
    if job.id != id {
        return Ok(None);
    }
    let all = job.files.window(0..u64::MAX);
    Ok(Some(super::read_pinned(store, folder, &all).await?))
}
