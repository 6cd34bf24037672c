//! Finding out whether a bucket is fit for a job, before the job is started.

use std::time::Duration;

use skysort_core::formats::job::Job;
use skysort_core::names::{RECORDS, WORK};

use super::Output;
use crate::error::{ErrorKind, Remedy, Result};
use crate::store::{Condition, Head, Location, Object, Payload, StoreError, TEMPORARY};

/// A write of the probe also succeeds when a racing driver has just deleted it, which each does
/// once. After so many, the store is at fault.
const MOST_TRIES: u32 = 8;
/// A record takes less than this to write to a local folder.
const LONGEST_WRITE: Duration = Duration::from_secs(5);
/// An ETag that no object has.
const NO_ETAG: &str = "\"00000000000000000000000000000001\"";

/// What the store has done with an empty object.
enum Probe {
    /// All that a job needs.
    Sound(Head),
    /// It has taken writes that it must refuse.
    Overwritten,
    /// It has left it out of a listing of OUTPUT.
    Unlisted,
}

pub(super) fn probe_name(folder: &str) -> String {
    format!("{folder}.probe")
}

impl Output {
    /// Deletes what killed drivers have left beside the records, and returns how many objects that
    /// was: the probes, and files that they were writing. A new file may be a live driver's.
    pub async fn delete_scraps(&self) -> Result<u64> {
        // A bucket has no temporary files, and MinIO refuses a prefix that ends in a lone dot.
        let prefix = match self.store.is_local() {
            true => format!("{RECORDS}."),
            false => probe_name(RECORDS),
        };
        let mut hidden = self.store.objects(&prefix).await?;
        if self.store.keeps_versions() {
            hidden.extend(self.store.objects(&probe_name(WORK)).await?);
        }
        let probes = [RECORDS, WORK].map(probe_name);
        let is_scrap = |it: &Object| {
            let is_old = it.age.is_some_and(|age| age >= LONGEST_WRITE);
            probes.contains(&it.path) || it.path.ends_with(TEMPORARY) && is_old
        };
        let names = Vec::from_iter(hidden.into_iter().filter(is_scrap).map(|it| it.path));
        match self.store.delete(&names).await {
            Ok(()) => Ok(names.len() as u64),
            Err(StoreError::Refused(..)) => Ok(0),
            Err(error) => Err(error.into()),
        }
    }

    /// Fails if the folder, of which a listing has just shown nothing, is hidden by an object of its name.
    pub async fn check_listable(&self) -> Result<()> {
        let url = self.url();
        let url = url.strip_suffix('/').unwrap_or(&url);
        let object = (url.parse::<Location>().ok()).filter(|_| self.store.hides_below_objects());
        let Some((folder, name)) = object.as_ref().and_then(Location::as_file) else {
            return Ok(());
        };
        match self.store.other(&folder).head(name).await {
            Ok(Some(_)) => Err(ErrorKind::Output
                .error(format!(
                    "{url} is an object, and MinIO lists nothing in the folder of that name until it is deleted"
                ))
                .with_remedy(Remedy::OtherOutput)),
            // A sort needs no right to anything beside its OUTPUT.
            Ok(None) | Err(StoreError::Refused(..)) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// Fails unless this driver could revoke the uploads of a job's files.
    pub async fn check_uploads(&self) -> Result<()> {
        Ok(self.store.check_uploads(&probe_name(RECORDS)).await?)
    }

    /// Fails if the store ignores the conditions of writes, cannot revoke them, hides the folder from listings, or would
    /// harm the intermediates of `job`. Only an object shows those, so an empty one is stored for a
    /// moment. It has one name, so the next driver removes one that a killed driver has left.
    pub async fn check_store(&self, job: &Job) -> Result<()> {
        if self.store.is_local() {
            return Ok(());
        }
        let holds_intermediates = job.scratch.count < 2 && job.plan.passes() > 1;
        let probe = probe_name(RECORDS);
        let (found, uploads) = tokio::join!(
            self.probe(&probe, holds_intermediates),
            self.check_uploads()
        );
        let found = found?;
        if holds_intermediates {
            self.store.delete(&[probe]).await?;
        } else if let Ok(folder) = self.url().parse() {
            // A bucket that gets only the result need not allow this, and what it answers says
            // nothing of the job's own deletions.
            match self.store.other(&folder).delete(&[probe]).await {
                Ok(()) | Err(StoreError::Refused(..)) => {}
                Err(error) => return Err(error.into()),
            }
        }
        uploads?;
        let url = self.url();
        let head = match found {
            Probe::Sound(head) => head,
            Probe::Overwritten => {
                return Err(ErrorKind::Setup.error(format!(
                    "the store of {url} ignores conditional writes (If-None-Match or If-Match), so \
                     nothing would keep a result from being overwritten; use a store that honours \
                     them, and no proxy that drops them"
                )));
            }
            Probe::Unlisted => {
                let error = ErrorKind::Output.error(format!(
                    "a listing of OUTPUT {url} does not show what is written there, so nobody \
                     would find the result. On MinIO, an object that has a folder's name hides \
                     that folder until all its versions are deleted"
                ));
                return Err(error.with_remedy(Remedy::OtherOutput));
            }
        };
        // Either costs many times what a job does, and deleting the intermediates undoes neither.
        let harm = if head.is_locked || self.store.has_met_a_lock() {
            "is under Object Lock, so the job's intermediates would be billed for the whole retention"
        } else if holds_intermediates && self.replicates_intermediates().await? {
            "is replicated, so the job's intermediates would be copied, and billed in the other bucket"
        } else {
            return Ok(());
        };
        Err(ErrorKind::Output
            .error(format!("OUTPUT {url} {harm}"))
            .with_remedy(Remedy::ScratchBuckets))
    }

    /// A rule of replication covers a prefix, so this takes a probe among the intermediates.
    async fn replicates_intermediates(&self) -> Result<bool> {
        if !self.store.keeps_versions() {
            return Ok(false);
        }
        let probe = probe_name(WORK);
        let found = self.probe(&probe, true).await?;
        self.store.delete(&[probe]).await?;
        Ok(matches!(found, Probe::Sound(head) if head.is_replicated))
    }

    /// Stores the object `name`, and describes it if it `is_examined`.
    async fn probe(&self, name: &str, is_examined: bool) -> Result<Probe> {
        let empty = Payload::from(Vec::new());
        let put = async |condition| self.store.put(name, &empty, &condition).await;
        let mut fault = Probe::Overwritten;
        for _ in 0..MOST_TRIES {
            let is_new = put(Condition::Absent).await?;
            let other = Condition::Matches(NO_ETAG.to_owned());
            // A store may list a longer prefix although it hides the folder.
            let listing = self.store.find(|file| file.path == name);
            fault = match tokio::try_join!(put(Condition::Absent), put(other), listing)? {
                (true, ..) | (_, true, _) => Probe::Overwritten,
                (.., None) => Probe::Unlisted,
                // S3 offers locks and replication only with versioning, which a write shows.
                _ if !is_examined || is_new && !self.store.keeps_versions() => {
                    return Ok(Probe::Sound(Head::default()));
                }
                _ => match self.store.head(name).await? {
                    Some(head) => return Ok(Probe::Sound(head)),
                    None => fault,
                },
            };
        }
        Ok(fault)
    }
}
