//! What has become of a job, as drivers and workers alike ask it.
//!
//! Someone may empty OUTPUT under a job, and start another there that has the same generation. So
//! no record is taken for a job's own by its name alone.

pub(crate) mod legacy;

use futures::future::try_join_all;
use serde::de::DeserializeOwned;
use skysort_core::commit::Etags;
use skysort_core::facts::Rejected;
use skysort_core::formats::job::{Decision, Job};
use skysort_core::formats::manifest::Manifest;
use skysort_core::formats::sealed::unseal;
use skysort_core::formats::session::Session;
use skysort_core::lifecycle::{Listing, Record};
use skysort_core::names::{Generation, JobId, MANIFEST, PART, RECORDS, Series};
use skysort_core::task::Context;

use crate::commit::{check_manifest, read_if_sound};
use crate::store::{END, Rereads, Store, StoreError, optional};

type Result<T> = std::result::Result<T, StoreError>;

/// The record of the outcome of `job`.
pub(crate) async fn own_decision(
    store: &Store,
    generation: Generation,
    job: JobId,
) -> Result<Option<Decision>> {
    let first = decision(store, &generation.outcome()).await?;
    Ok(match first {
        Some(first) if !first.is_of(job) => decision(store, &generation.spare_outcome(job)).await?,
        first => first,
    })
}

/// The record of an outcome that is called `name`, whichever job's it is.
pub(crate) async fn decision(store: &Store, name: &str) -> Result<Option<Decision>> {
    optional(sealed(store, name).await)
}

/// The record called `name`, whose damage ends a job, and so must not be a matter of misreads.
pub(crate) async fn sealed<T: DeserializeOwned>(store: &Store, name: &str) -> Result<T> {
    store.fetch_surely(name, unseal).await
}

/// The object called `name`, if there is one. Bytes that are not sound are read until they are, or
/// until the readings agree, so that misreads do not pass for damage.
async fn stored_bytes(
    store: &Store,
    name: &str,
    is_sound: impl Fn(&[u8]) -> bool,
) -> Result<Option<Vec<u8>>> {
    let mut rereads = Rereads::none();
    while let Some(bytes) = optional(store.fetch(name, 0..END, |it| Ok(it.to_vec())).await)? {
        if is_sound(&bytes) {
            return Ok(Some(bytes));
        }
        if !rereads.may_mend(crc32fast::hash(&bytes)) {
            rereads.check_agreement(&store.url(name))?;
            return Ok(Some(bytes));
        }
    }
    Ok(None)
}

/// What is in the place of the record of `job`.
pub(crate) async fn record(store: &Store, generation: Generation, job: JobId) -> Result<Record> {
    let name = generation.job();
    let Some(head) = store.head(&name).await? else {
        return Ok(Record::Missing);
    };
    // The label saves reading a large record. But in a folder it may be that of a driver that lost
    // the claim.
    if head.label == Some(job.to_string()) {
        return Ok(Record::Own);
    }
    match store.fetch(&name, 0..END, unseal::<Job>).await {
        Ok(found) if found.id != job => Ok(Record::Foreign),
        Ok(_) | Err(StoreError::Damaged(..)) => Ok(Record::Own),
        Err(StoreError::Missing(_)) => Ok(Record::Missing),
        Err(error) => Err(error),
    }
}

/// Whether the record of `job` is gone, or has given way to another job's.
pub(crate) async fn is_removed(store: &Store, generation: Generation, job: JobId) -> Result<bool> {
    Ok(record(store, generation, job).await? != Record::Own)
}

/// Whether the job of a worker with this `context` still wants a file for its result. The outcome is read
/// first, since it is gone too once OUTPUT has been emptied.
pub(crate) async fn wants_files(store: &Store, context: &Context) -> Result<bool> {
    let Some(generation) = context.generation else {
        return Ok(true);
    };
    let has_ended = !context.is_committed
        && match own_decision(store, generation, context.job).await {
            Err(StoreError::Damaged(..)) => true,
            decision => decision?.is_some(),
        };
    Ok(!has_ended && !is_removed(store, generation, context.job).await?)
}

/// Aborts the uploads of all but `job`, now that its record tells their workers that they have ended.
pub(crate) async fn revoke_others(store: &Store, job: JobId) -> Result<()> {
    store.revoke(|name| is_file_of_another(job, name)).await
}

/// Whether `name` is that of a part or of a file of bad rows, and not of `job`.
pub(crate) fn is_file_of_another(job: JobId, name: &str) -> bool {
    (JobId::of_part(name).is_some() || Rejected::is_name(name)) && !is_file_of(job, name)
}

/// Whether `name` is that of a part of `job`, or of a file of its bad rows.
pub(crate) fn is_file_of(job: JobId, name: &str) -> bool {
    Series::Parts.cell(job, name).is_some() || name.starts_with(&Rejected::prefix(job))
}

/// Whether the parts of `job` have been checked after its manifest, and its clean-up has begun.
pub(crate) async fn is_swept(store: &Store, generation: Generation, job: JobId) -> Result<bool> {
    Ok(store.head(&generation.sweep(job)).await?.is_some())
}

/// The ETags that the parts of `job` had at that check, if its mark can be read.
pub(crate) async fn checked_etags(
    store: &Store,
    generation: Generation,
    job: JobId,
) -> Result<Option<Etags>> {
    read_if_sound(store, &generation.sweep(job)).await
}

/// What the manifest has to do with `job`, or with any job, and the manifest itself if it is sound.
pub(crate) async fn listing(
    store: &Store,
    job: Option<JobId>,
) -> Result<(Listing, Option<Manifest>)> {
    let Some(bytes) = stored_bytes(store, MANIFEST, |it| Manifest::decode(it).is_ok()).await?
    else {
        return Ok((Listing::Other, None));
    };
    let (text, crc32) = (String::from_utf8_lossy(&bytes), crc32fast::hash(&bytes));
    let prefix = job.map_or(PART.to_owned(), |job| Series::Parts.prefix(job));
    let is_anothers = |it: &Manifest| it.job.zip(job).is_some_and(|(named, job)| named != job);
    let manifest = Manifest::decode(&bytes).ok();
    let listing = match &manifest {
        _ if text.contains(&prefix) => Listing::Own(crc32),
        Some(sound) if !sound.files.is_empty() || is_anothers(sound) => Listing::Other,
        None if text.contains(PART) => Listing::Garbled,
        _ => Listing::Nameless(crc32),
    };
    Ok((listing, manifest))
}

/// The manifest, whichever job's it is.
pub(crate) async fn manifest(store: &Store) -> Result<Option<Manifest>> {
    optional(store.fetch_surely(MANIFEST, Manifest::decode).await)
}

/// The manifest in `folder`, for a reader of the result. One with no checksum of its own has one in
/// its outcome, or is read until two readings agree.
pub(crate) async fn trusted_manifest(store: &Store, folder: &str) -> Result<Manifest> {
    let name = format!("{folder}{MANIFEST}");
    let parse = |bytes: &[u8]| Ok((Manifest::decode(bytes)?, Manifest::is_sealed(bytes)));
    let mut rereads = Rereads::none();
    let mut last = None;
    loop {
        let (manifest, is_sealed) = store.fetch_surely(&name, parse).await?;
        if manifest.files.is_empty() && is_left_over(store, folder, &manifest).await? {
            let cause = "it lists no files, and is not the result of the job that is there now; \
                         delete either the manifest or the records in _job/";
            return Err(StoreError::Damaged(store.url(&name), cause.to_owned()));
        }
        if is_sealed || last.as_ref() == Some(&manifest) {
            return Ok(manifest);
        }
        if last.is_none()
            && let Some(crc32) = legacy::committed_crc32(store, folder, &manifest).await?
        {
            return manifest_with(store, &name, crc32).await;
        }
        if !rereads.may_mend(crc32fast::hash(&manifest.encode())) {
            let cause = format!("no two reads of {} were alike", store.url(&name));
            return Err(StoreError::Unavailable(cause));
        }
        last = Some(manifest);
    }
}

/// Whether a `manifest` that lists no files cannot be that of the job in `folder`. An earlier job
/// may have stored it after the folder was emptied.
async fn is_left_over(store: &Store, folder: &str, manifest: &Manifest) -> Result<bool> {
    let look = async {
        let Some(generation) = latest_generation(store, folder).await? else {
            return Ok(false);
        };
        let name = format!("{folder}{}", generation.job());
        let job = store.fetch(&name, 0..END, unseal).await?;
        Ok(!legacy::is_result_of(store, folder, generation, &job, manifest).await?)
    };
    match look.await {
        Err(error @ StoreError::Unavailable(_)) => Err(error),
        // A result needs no records.
        found => Ok(found.unwrap_or(false)),
    }
}

/// Whether a driver has noted that it saw the manifest of `job` stored in `folder`.
pub(crate) async fn was_seen_published(
    store: &Store,
    folder: &str,
    generation: Generation,
    job: JobId,
) -> Result<bool> {
    let has_seen =
        |it: Session| it.committed_s.is_some() && it.files.is_some_and(|it| it.job == job);
    Ok(sessions(store, folder, generation).await?.any(has_seen))
}

/// The sessions of `generation` in `folder` that can be read.
pub(crate) async fn sessions(
    store: &Store,
    folder: &str,
    generation: Generation,
) -> Result<impl Iterator<Item = Session> + use<>> {
    let prefix = format!("{folder}{}", generation.sessions());
    let mut files = store.list(&prefix).await?;
    // The names of their pages have one more dot.
    files.retain(|it| it.path[prefix.len()..].matches('.').count() == 1);
    files.retain(|it| !it.path.ends_with(&generation.lease()));
    let read = files
        .iter()
        .map(|it| read_if_sound::<Session>(store, &it.path));
    Ok(try_join_all(Vec::from_iter(read))
        .await?
        .into_iter()
        .flatten())
}

/// The manifest called `name`, which must have `crc32`.
pub(crate) async fn manifest_with(store: &Store, name: &str, crc32: u32) -> Result<Manifest> {
    let parse = |bytes: &[u8]| {
        check_manifest(bytes, crc32)?;
        Manifest::decode(bytes)
    };
    store.fetch_surely(name, parse).await
}

/// That of the last job that was begun in `folder`.
pub(crate) async fn latest_generation(store: &Store, folder: &str) -> Result<Option<Generation>> {
    let records = store.list(&format!("{folder}{RECORDS}")).await?;
    let names = records.iter().filter_map(|it| it.path.strip_prefix(folder));
    Ok(names.filter_map(Generation::of_job).max())
}
