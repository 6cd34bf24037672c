//! Deleting objects.
//!
//! In a versioned bucket a plain delete only hides an object, and its bytes are still billed. So
//! objects are deleted version by version, which cannot be undone. Callers name only what their own
//! job has made, and never a committed result.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::ptr;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use skysort_core::names::WORK;
use skysort_units as units;
use tokio::time::{Instant, sleep_until};

use super::policy::{Backoff, Doubt, Op, Proof};
use super::stripes::Stripe;
use super::{Fault, Object, PAGE_KEYS, Query, Result, Store, StoreError, Version};

/// How many bulk deletes go to one bucket side by side. Each key counts against its 3,500 writes a
/// second.
const BATCHES_AT_ONCE: usize = 4;
/// In OUTPUT's own bucket, later ones start this far apart. That leaves some writes for the records by
/// which a driver shows that it lives.
const BATCH_PERIOD: Duration = Duration::from_millis(333);

impl Store {
    /// Deletes objects, from the homes that this client knows them to have had. One that is not
    /// there counts as deleted. Those in a dead home stay, but keep no other from being deleted.
    pub async fn delete(&self, names: &[String]) -> Result<()> {
        let homes: Vec<_> = names.iter().flat_map(|it| self.used_homes(it)).collect();
        let delete = async |stripe: &Stripe| {
            let held = homes.iter().filter(|home| ptr::eq(home.stripe, stripe));
            self.delete_from(stripe, held.map(|home| home.name.to_string()).collect())
                .await
        };
        let stripes = self.stripes.scratch.iter().chain([&self.stripes.own]);
        let deletions = join_all(Vec::from_iter(stripes.map(delete))).await;
        deletions.into_iter().collect()
    }

    /// Deletes every object whose name starts with `prefix`, and returns how many there were.
    pub async fn delete_all(&self, prefix: &str) -> Result<u64> {
        self.delete_where(prefix, |_| true).await
    }

    /// Likewise, but only those whose name `is_chosen`. If `prefix` is the job's folder of
    /// intermediates, the uploads that are open in it are aborted too.
    pub async fn delete_where(
        &self,
        prefix: &str,
        is_chosen: impl Fn(&str) -> bool,
    ) -> Result<u64> {
        let query = Query {
            prefix: prefix.to_owned(),
            ..Query::default()
        };
        let choose = |object: Object| is_chosen(&object.path).then_some(object.path);
        let delete = async |(stripe, names): (_, Result<Vec<String>>)| {
            let count = names.as_ref().map_or(0, Vec::len) as u64;
            self.delete_from(stripe, names?).await.map(|()| count)
        };
        let objects = async {
            let listings = self.list_stripes_as(&query, |_| false, choose).await?;
            let deleted = join_all(Vec::from_iter(listings.into_iter().map(delete))).await;
            self.tidy(prefix).await?;
            deleted.into_iter().sum()
        };
        let uploads = async {
            match self.stripes.work.as_deref() == Some(prefix) {
                true => self.abort_all_copies().await,
                false => Ok(()),
            }
        };
        let (deleted, aborted): (Result<u64>, _) = futures::join!(objects, uploads);
        deleted.and_then(|count| aborted.map(|()| count))
    }

    /// Deletes the versions that remain under `prefixes` once their objects are gone, if their name
    /// `is_chosen`, and returns of how many objects. The user is told of any that must stay.
    pub async fn delete_hidden(
        &self,
        prefixes: &[String],
        is_chosen: impl Fn(&str) -> bool,
    ) -> Result<u64> {
        let own = &self.stripes.own;
        let mut versions = Vec::new();
        for prefix in prefixes {
            versions.extend(self.versions_under(prefix).await?.into_iter().flatten());
        }
        versions.retain(|version| is_chosen(&version.name));
        let names: BTreeSet<_> = versions.iter().map(|version| &version.name).collect();
        let deleted = unless_refused(own, self.delete_listed(own, &versions).await)?;
        if let Some(cause) = own.versions_stay.get() {
            let size = match deleted {
                Some(()) => "any".to_owned(),
                None => format!("{} of", units::bytes(total_bytes(&versions))),
            };
            let places: Vec<_> = prefixes.iter().map(|it| self.url(it)).collect();
            self.policy().notify(format!(
                "the bucket keeps {size} old versions under {}, and bills for them: {cause}",
                places.join(" and ")
            ));
        }
        Ok(deleted.map_or(0, |()| names.len() as u64))
    }

    /// The objects under `prefix` that have been deleted, and of which the bucket keeps old versions. It asks even a bucket
    /// that has not been seen to keep any, so the deletions that follow take versions too.
    pub async fn hidden_objects(&self, prefix: &str) -> Result<Vec<Object>> {
        let (own, names) = (&self.stripes.own, None);
        let versions = match self.list_versions(own, &Selection { prefix, names }).await {
            Err(StoreError::Refused(..)) if !self.keeps_versions() => None,
            listed => unless_refused(own, listed)?,
        };
        // The versions of a name are listed newest first.
        let mut hidden = BTreeMap::new();
        for version in versions.into_iter().flatten() {
            let (is_hidden, object) =
                (hidden.entry(version.name.clone())).or_insert((version.is_marker, None));
            if *is_hidden && !version.is_marker {
                let newest = Object {
                    path: version.name,
                    age: version.stored_at.and_then(|it| it.elapsed().ok()),
                    ..Object::default()
                };
                object.get_or_insert(newest).bytes += version.bytes;
            }
        }
        Ok(hidden.into_values().filter_map(|it| it.1).collect())
    }

    /// Tells the user that some objects under `prefix` could not be deleted, because of `error`.
    pub fn note_leftovers(&self, prefix: &str, error: &dyn Display) {
        let url = match self.stripes.under(prefix) {
            [only] => only.url(prefix),
            _ => format!("{prefix} in the scratch buckets"),
        };
        self.notify(format!("some objects under {url} stay: {error}"));
        self.stripes.own.objects_stay.store(true, Relaxed);
    }

    /// Whether the user has been told of any such objects.
    pub fn has_noted_leftovers(&self) -> bool {
        self.stripes.own.objects_stay.load(Relaxed)
    }

    /// Shows `notice` to the user.
    pub fn notify(&self, notice: String) {
        self.policy().notify(notice);
    }

    /// Whether the bucket has been seen to keep old versions.
    pub fn keeps_versions(&self) -> bool {
        self.stripes.own.backend.keeps_versions()
    }

    /// Whether the bucket has refused to list or to delete old versions.
    pub fn leaves_versions(&self) -> bool {
        self.stripes.own.versions_stay.get().is_some()
    }

    /// Whether the bucket has refused to delete a version because Object Lock protects it.
    pub fn has_met_a_lock(&self) -> bool {
        let cause = self
            .stripes
            .own
            .versions_stay
            .get()
            .map(|it| it.to_lowercase());
        cause.is_some_and(|cause| cause.contains("object lock") || cause.contains("worm"))
    }

    /// The size of all that is stored under `prefix`, with any old versions that can be seen.
    pub async fn stored_bytes(&self, prefix: &str) -> Result<u64> {
        Ok(match self.versions_under(prefix).await? {
            Some(versions) => total_bytes(&versions),
            None => self.objects(prefix).await?.iter().map(|it| it.bytes).sum(),
        })
    }

    /// Whether `name` has a deleted or replaced version that may have been stored after the first
    /// object under `prefix` was.
    pub async fn has_old_version_since(&self, name: &str, prefix: &str) -> Result<bool> {
        let versions = self.versions_under(name).await?.into_iter().flatten();
        // The versions of a name are listed newest first.
        let old = versions.filter(|it| it.name == name).skip(1);
        let old = Vec::from_iter(old.filter(|it| !it.is_marker));
        if old.is_empty() {
            return Ok(false);
        }
        let objects = self.versions_under(prefix).await?.into_iter().flatten();
        let times = objects.filter(|it| !it.is_marker).map(|it| it.stored_at);
        Ok(times.min().is_some_and(|first| {
            (old.iter()).any(|it| it.stored_at.is_none() || it.stored_at >= first)
        }))
    }

    /// Every version under `prefix`, if that is in the folder's own bucket, which keeps and shows them.
    async fn versions_under(&self, prefix: &str) -> Result<Option<Vec<Version>>> {
        let stripe = self.stripes.home(prefix, 0).stripe;
        if !ptr::eq(stripe, &self.stripes.own) || !stripe.backend.keeps_versions() {
            return Ok(None);
        }
        let everything = Selection {
            prefix,
            names: None,
        };
        unless_refused(stripe, self.list_versions(stripe, &everything).await)
    }

    /// Deletes all but the newest version of each record whose name starts with `prefix`, if the
    /// bucket keeps any. One that has been deleted was another job's, and keeps its versions.
    pub async fn delete_old_versions(&self, prefix: &str) -> Result<()> {
        let stripe = &self.stripes.own;
        if !stripe.backend.keeps_versions() {
            return Ok(());
        }
        let everything = Selection {
            prefix,
            names: None,
        };
        let mut versions = self.list_versions(stripe, &everything).await?;
        let live = BTreeSet::from_iter(self.objects(prefix).await?.into_iter().map(|it| it.path));
        // The versions of a name are listed newest first.
        let mut seen = BTreeSet::new();
        versions.retain(|it| live.contains(&it.name) && !seen.insert(it.name.clone()));
        self.delete_listed(stripe, &versions).await
    }

    async fn delete_from(&self, stripe: &Stripe, mut names: Vec<String>) -> Result<()> {
        names.sort_unstable();
        let (started, is_paced) = (
            Instant::now(),
            ptr::eq(stripe, &self.stripes.own) && !self.is_local(),
        );
        let delete = async |(number, batch): (usize, _)| {
            if is_paced && number >= BATCHES_AT_ONCE {
                sleep_until(started + BATCH_PERIOD * number as u32).await;
            }
            self.delete_batch(stripe, batch).await
        };
        // A worker may be allowed to delete the versions of intermediates, but not those of parts.
        let batches: Vec<_> = names
            .chunk_by(|a, b| a.starts_with(WORK) == b.starts_with(WORK))
            .flat_map(|kind| kind.chunks(PAGE_KEYS))
            .enumerate()
            .map(delete)
            .collect();
        let batches = stream::iter(batches).buffer_unordered(BATCHES_AT_ONCE);
        batches.collect::<Vec<_>>().await.into_iter().collect()
    }

    /// Deletes up to 1,000 `names`, which are in order.
    async fn delete_batch(&self, stripe: &Stripe, names: &[String]) -> Result<()> {
        let prefix = common_prefix(&names[0], &names[names.len() - 1]);
        if stripe.backend.keeps_versions() && stripe.versions_stay.get().is_none() {
            let names = Some(names.iter().map(String::as_str).collect());
            let deleted = self
                .delete_versions(stripe, &Selection { prefix, names })
                .await;
            if unless_refused(stripe, deleted)?.is_some() {
                return Ok(());
            }
        }
        let first = &names[0];
        let mut names = names.to_vec();
        let mut backoff = self.deletion_backoff(first);
        while !names.is_empty() {
            let op = Op::Delete {
                keys: names.len() as u64,
            };
            let url = || stripe.url(&names[0]);
            let delete = || stripe.unless_deleted(stripe.backend.delete(&names));
            let deletion = (self.policy()).run_with(self.deletion_backoff(first), op, url, delete);
            let left = deletion.await?;
            if left.len() < names.len() {
                backoff = backoff.doubting(self.deletion_doubt(first));
            }
            names = left;
            wait_if_left(&mut backoff, stripe, names.first()).await?;
        }
        Ok(())
    }

    pub(super) fn deletion_backoff<'a>(&'a self, first: &'a str) -> Backoff<'a> {
        Backoff::new(self.policy()).doubting(self.deletion_doubt(first))
    }

    /// What gives up a deletion that starts with the name `first`, if it is of intermediates.
    fn deletion_doubt<'a>(&'a self, first: &'a str) -> Option<Doubt<'a>> {
        let doubt = || Doubt::of_many(&self.stripes, first, Proof::Lasting);
        self.stripes.has_homes(first).then(doubt)
    }

    /// Deletes every version of the objects in `selection`.
    async fn delete_versions(&self, stripe: &Stripe, selection: &Selection<'_>) -> Result<()> {
        // A listing cannot go on after a version that has been deleted, so all are listed first.
        let versions = self.list_versions(stripe, selection).await?;
        self.delete_listed(stripe, &versions).await
    }

    async fn list_versions(
        &self,
        stripe: &Stripe,
        selection: &Selection<'_>,
    ) -> Result<Vec<Version>> {
        let url = || stripe.url(selection.prefix);
        let mut versions = Vec::new();
        let mut after = selection.start();
        loop {
            let list = || stripe.backend.versions(selection.prefix, after.as_ref());
            let (page, next) = self.policy().run(Op::List, url, list).await?;
            versions.extend(page.into_iter().filter(|it| selection.contains(&it.name)));
            after = next.filter(|next| !selection.ends_before(&next.name));
            if after.is_none() {
                return Ok(versions);
            }
        }
    }

    async fn delete_listed(&self, stripe: &Stripe, versions: &[Version]) -> Result<()> {
        // Object Lock protects no marker, and without its marker a locked version is current again.
        let (markers, objects): (Vec<_>, Vec<_>) =
            versions.iter().cloned().partition(|it| it.is_marker);
        for batch in objects.chunks(PAGE_KEYS).chain(markers.chunks(PAGE_KEYS)) {
            let url = || stripe.url(&batch[0].name);
            let mut left = batch.to_vec();
            let mut backoff = self.deletion_backoff(&batch[0].name);
            while !left.is_empty() {
                let op = Op::Delete {
                    keys: left.len() as u64,
                };
                let delete = || stripe.backend.delete_versions(&left);
                left = self.policy().run(op, url, delete).await?;
                wait_if_left(&mut backoff, stripe, left.first().map(|it| &it.name)).await?;
            }
        }
        Ok(())
    }
}

/// Some names that start with `prefix`, or all.
struct Selection<'a> {
    prefix: &'a str,
    names: Option<BTreeSet<&'a str>>,
}

impl Selection<'_> {
    fn contains(&self, name: &str) -> bool {
        self.names.as_ref().is_none_or(|names| names.contains(name))
    }

    /// A place in the listing that is shortly before the first name.
    fn start(&self) -> Option<Version> {
        let mut name = (*self.names.as_ref()?.first()?).to_owned();
        name.pop();
        Some(Version {
            name,
            ..Version::default()
        })
    }

    fn ends_before(&self, name: &str) -> bool {
        let last = self.names.as_ref().and_then(BTreeSet::last);
        last.is_some_and(|last| *last < name)
    }
}

/// The answer to a request about versions, or nothing if the bucket does not allow it.
fn unless_refused<T>(stripe: &Stripe, answer: Result<T>) -> Result<Option<T>> {
    match answer {
        Err(StoreError::Refused(_, cause)) => {
            stripe.versions_stay.get_or_init(|| cause);
            Ok(None)
        }
        answer => answer.map(Some),
    }
}

fn total_bytes(versions: &[Version]) -> u64 {
    versions.iter().map(|version| version.bytes).sum()
}

/// A bulk delete fails key by key. `left` is the first that it failed on.
async fn wait_if_left(
    backoff: &mut Backoff<'_>,
    stripe: &Stripe,
    left: Option<&String>,
) -> Result<()> {
    let Some(name) = left else {
        return Ok(());
    };
    let fault = Fault::Transient("it could not be deleted".to_owned());
    backoff
        .after(fault, Duration::ZERO, || stripe.url(name))
        .await
}

fn common_prefix<'a>(first: &'a str, last: &str) -> &'a str {
    let same = first.chars().zip(last.chars()).take_while(|(a, b)| a == b);
    &first[..same.map(|(a, _)| a.len_utf8()).sum()]
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scripted::{Fate, Scripted};

    #[tokio::test(start_paused = true)]
    async fn a_long_deletion_leaves_a_tenth_of_the_buckets_writes() {
        let (_, store) = Scripted::new([], Fate::Served).client(0);
        let names = Vec::from_iter((0..35_000).map(|it| it.to_string()));
        let started = Instant::now();
        store.delete(&names).await.unwrap();
        assert_eq!(started.elapsed().as_secs(), 11);
    }
}
