//! Deleting objects.
//!
//! In a versioned bucket a plain delete only hides an object, and its bytes are still billed. So
//! objects are deleted version by version, which cannot be undone. Callers name only what their own
//! job has made, and never a committed result.

use std::collections::BTreeSet;
use std::ptr;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use skysort_core::names::WORK;
use skysort_units as units;

use super::policy::{Backoff, Op};
use super::stripes::Stripe;
use super::{Fault, PAGE_KEYS, Result, Store, StoreError, Version};

/// How many bulk deletes go to one bucket side by side. Each key counts against its 3,500 writes a
/// second.
const BATCHES_AT_ONCE: usize = 4;

impl Store {
    /// Deletes objects. One that is not there counts as deleted.
    pub async fn delete(&self, names: &[String]) -> Result<()> {
        let mut deletions = Vec::new();
        for stripe in self.stripes.scratch.iter().chain([&self.stripes.home]) {
            let held = |name: &&String| ptr::eq(self.stripes.of(name), stripe);
            let names = names.iter().filter(held).cloned().collect();
            deletions.push(self.delete_from(stripe, names));
        }
        try_join_all(deletions).await.map(drop)
    }

    /// Deletes every object whose name starts with `prefix`, and returns how many there were.
    pub async fn delete_all(&self, prefix: &str) -> Result<u64> {
        self.delete_where(prefix, |_| true).await
    }

    /// Likewise, but only those whose name `is_chosen`.
    pub async fn delete_where(
        &self,
        prefix: &str,
        is_chosen: impl Fn(&str) -> bool,
    ) -> Result<u64> {
        let mut objects = self.objects(prefix).await?;
        objects.retain(|object| is_chosen(&object.path));
        let names: Vec<_> = objects.into_iter().map(|object| object.path).collect();
        self.delete(&names).await?;
        self.tidy(prefix).await?;
        Ok(names.len() as u64)
    }

    /// Deletes the versions that remain under `prefixes` once their objects are gone, and returns
    /// of how many objects. The user is told of any that must stay.
    pub async fn delete_hidden(&self, prefixes: &[String]) -> Result<u64> {
        let home = &self.stripes.home;
        let mut versions = Vec::new();
        for prefix in prefixes {
            versions.extend(self.versions_under(prefix).await?.into_iter().flatten());
        }
        let names: BTreeSet<_> = versions.iter().map(|version| &version.name).collect();
        let deleted = unless_refused(home, self.delete_listed(home, &versions).await)?;
        if let Some(cause) = home.versions_stay.get() {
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

    /// Tells the user that some objects under `prefix` could not be deleted, because of `error`.
    pub fn note_leftovers(&self, prefix: &str, error: &StoreError) {
        let url = self.url(prefix);
        self.policy()
            .notify(format!("some objects under {url} stay: {error}"));
    }

    /// Whether the bucket has been seen to keep old versions.
    pub fn keeps_versions(&self) -> bool {
        self.stripes.home.backend.keeps_versions()
    }

    /// Whether the bucket has refused to list or to delete old versions.
    pub fn leaves_versions(&self) -> bool {
        self.stripes.home.versions_stay.get().is_some()
    }

    /// The size of all that is stored under `prefix`, with any old versions that can be seen.
    pub async fn stored_bytes(&self, prefix: &str) -> Result<u64> {
        Ok(match self.versions_under(prefix).await? {
            Some(versions) => total_bytes(&versions),
            None => self.objects(prefix).await?.iter().map(|it| it.bytes).sum(),
        })
    }

    /// Every version under `prefix`, if that is in the folder's own bucket, which keeps and shows them.
    async fn versions_under(&self, prefix: &str) -> Result<Option<Vec<Version>>> {
        let stripe = self.stripes.of(prefix);
        if !ptr::eq(stripe, &self.stripes.home) || !stripe.backend.keeps_versions() {
            return Ok(None);
        }
        let everything = Selection {
            prefix,
            names: None,
        };
        unless_refused(stripe, self.list_versions(stripe, &everything).await)
    }

    /// Deletes all but the newest version of each record whose name starts with `prefix`, if the
    /// bucket keeps any.
    pub async fn delete_old_versions(&self, prefix: &str) -> Result<()> {
        let stripe = &self.stripes.home;
        if !stripe.backend.keeps_versions() {
            return Ok(());
        }
        let everything = Selection {
            prefix,
            names: None,
        };
        let mut versions = self.list_versions(stripe, &everything).await?;
        // The versions of a name are listed newest first.
        let mut seen = BTreeSet::new();
        versions.retain(|version| !seen.insert(version.name.clone()));
        self.delete_listed(stripe, &versions).await
    }

    async fn delete_from(&self, stripe: &Stripe, mut names: Vec<String>) -> Result<()> {
        names.sort_unstable();
        // A worker may be allowed to delete the versions of intermediates, but not those of parts.
        let batches: Vec<_> = names
            .chunk_by(|a, b| a.starts_with(WORK) == b.starts_with(WORK))
            .flat_map(|kind| kind.chunks(PAGE_KEYS))
            .map(|batch| self.delete_batch(stripe, batch))
            .collect();
        let batches = stream::iter(batches).buffer_unordered(BATCHES_AT_ONCE);
        batches.try_collect().await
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
        let mut names = names.to_vec();
        let mut backoff = Backoff::new(self.policy());
        while !names.is_empty() {
            let op = Op::Delete {
                keys: names.len() as u64,
            };
            let url = || stripe.url(&names[0]);
            names = self
                .policy()
                .run(op, url, || stripe.backend.delete(&names))
                .await?;
            wait_if_left(&mut backoff, stripe, names.first()).await?;
        }
        Ok(())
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
        for batch in versions.chunks(PAGE_KEYS) {
            let url = || stripe.url(&batch[0].name);
            let mut left = batch.to_vec();
            let mut backoff = Backoff::new(self.policy());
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
