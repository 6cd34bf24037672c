//! Finding the input, and refusing it before any worker is paid for.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use skysort_core::formats::manifest::Manifest;
use skysort_core::input::{InputFile, is_hidden};
use skysort_core::names::{Generation, MANIFEST, PART, RECORDS};
use skysort_core::records::{Layout, Suspect};

use super::output::Output;
use crate::error::{Error, Result};
use crate::store::{END, Location, Store, Stores};

/// How many files with suspect names the driver looks into. Workers look into every one.
const MOST_SUSPECTS: usize = 32;

/// The files of an input.
pub(super) struct Listing {
    /// Their folder.
    pub store: Store,
    pub files: Vec<InputFile>,
    /// Files that hold bytes but are not input.
    pub skipped: Vec<String>,
}

impl Listing {
    /// Lists `input`, and checks that it divides into records of `layout`.
    pub async fn read(stores: &Stores, input: &Location, layout: &Layout) -> Result<Self> {
        let listing = match Self::file(stores, input).await? {
            Some(listing) => listing,
            None => Self::folder(stores.open(input), input, layout).await?,
        };
        listing.check(layout).await.map(|()| listing)
    }

    async fn file(stores: &Stores, input: &Location) -> Result<Option<Self>> {
        let Some((folder, name)) = input.as_file() else {
            return Ok(None);
        };
        let store = stores.open(&folder);
        let file = store
            .head(name)
            .await?
            .map(|head| InputFile::new(name, head.bytes, head.etag));
        Ok(file.map(|file| Self {
            store,
            files: vec![file],
            skipped: Vec::new(),
        }))
    }

    async fn folder(store: Store, input: &Location, layout: &Layout) -> Result<Self> {
        let all = store.list("").await?;
        let has = |path: &str| {
            all.binary_search_by(|file| file.path.as_str().cmp(path))
                .is_ok()
        };
        let jobs: BTreeSet<_> = all
            .iter()
            .filter_map(|file| job_folder(&file.path))
            .collect();
        if let Some(folder) = jobs
            .iter()
            .find(|folder| !is_hidden(folder) && !has(&format!("{folder}{MANIFEST}")))
        {
            let folder = store.url(folder);
            return Err(Error::Failed(format!(
                "{folder} is the OUTPUT of a job that has not finished, so it cannot be input"
            )));
        }
        if has(MANIFEST) {
            match (Output {
                store: store.clone(),
            })
            .manifest()
            .await
            {
                Ok(Some(manifest)) => return Self::result(store, &manifest, all, layout),
                // Other tools write manifests too.
                Err(error) if !error.is_resumable() && !jobs.contains("") => {}
                other => drop(other?),
            }
        }
        for folder in jobs.into_iter().filter(|folder| !is_hidden(folder)) {
            check_nested(&store, folder, &all).await?;
        }
        let is_input = |path: &str| !path.is_empty() && !path.ends_with('/') && !is_hidden(path);
        let (files, others): (Vec<_>, Vec<_>) =
            all.into_iter().partition(|file| is_input(&file.path));
        match others.first() {
            None if files.is_empty() => {
                let hint = if input.to_string().contains('*') {
                    "; wildcards are not expanded, so name a folder"
                } else {
                    ""
                };
                return Err(Error::Failed(format!(
                    "the input {input} does not exist, or holds no files{hint}"
                )));
            }
            Some(other) if files.is_empty() => {
                let example = store.url(&other.path);
                return Err(Error::Failed(format!(
                    "{input} holds no input: folder markers and names that start with _ or . do not count, such as {example}"
                )));
            }
            _ => {}
        }
        Ok(Self {
            store,
            files,
            skipped: others
                .into_iter()
                .filter(|file| file.bytes > 0)
                .map(|file| file.path)
                .collect(),
        })
    }

    /// The files of a finished job, out of `all` that its folder holds.
    pub fn result(
        store: Store,
        manifest: &Manifest,
        all: Vec<InputFile>,
        layout: &Layout,
    ) -> Result<Self> {
        let (size, wanted) = (manifest.layout.record_size(), layout.record_size());
        if size != wanted {
            return Err(Error::Failed(format!(
                "{} says that its records have {size} bytes, not {wanted}",
                store.url(MANIFEST)
            )));
        }
        let mut files = Vec::new();
        for listed in &manifest.files {
            let url = store.url(&listed.path);
            let found = all
                .binary_search_by(|file| file.path.cmp(&listed.path))
                .map(|at| &all[at]);
            let found = found.map_err(|_| {
                Error::Failed(format!("{url} is in the manifest, but does not exist"))
            })?;
            if found.bytes != listed.bytes {
                return Err(Error::Failed(format!(
                    "{url} has {} bytes, but the manifest says {}",
                    found.bytes, listed.bytes
                )));
            }
            files.push(found.clone());
        }
        Ok(Self {
            store,
            files,
            skipped: Vec::new(),
        })
    }

    async fn check(&self, layout: &Layout) -> Result<()> {
        let ragged = self
            .files
            .iter()
            .find(|file| layout.floor(file.bytes) != file.bytes);
        // That a ragged file is compressed or CSV says more than its size does, so it is looked into first.
        let suspects = ragged
            .into_iter()
            .chain(&self.files)
            .filter(|file| file.bytes > 0 && Suspect::by_name(&file.path).is_some());
        let looks = suspects
            .take(MOST_SUSPECTS)
            .map(|file| self.store.foreign_format(layout, &file.path, &file.etag));
        if let Some(complaint) = try_join_all(looks).await?.into_iter().flatten().next() {
            return Err(Error::Failed(complaint));
        }
        let Some(InputFile { path, bytes, .. }) = ragged else {
            return Ok(());
        };
        let (url, size) = (self.store.url(path), layout.record_size());
        Err(Error::Failed(format!(
            "{url} has {bytes} bytes, which is not a multiple of the record size, {size}"
        )))
    }
}

/// The OUTPUT that `path` lies in, if it is the record of a job.
fn job_folder(path: &str) -> Option<&str> {
    let (folder, name) = path.split_at(path.rfind(RECORDS)?);
    Generation::of_job(name)
        .filter(|_| folder.is_empty() || folder.ends_with('/'))
        .map(|_| folder)
}

/// A finished job's OUTPUT within the input counts like any folder, so it may hold no part that was not committed.
async fn check_nested(store: &Store, folder: &str, all: &[InputFile]) -> Result<()> {
    let manifest = store
        .fetch(&format!("{folder}{MANIFEST}"), 0..END, Manifest::decode)
        .await?;
    let listed: BTreeSet<_> = manifest
        .files
        .iter()
        .map(|file| file.path.as_str())
        .collect();
    let mut names = all.iter().filter_map(|file| file.path.strip_prefix(folder));
    let Some(stray) = names.find(|name| name.starts_with(PART) && !listed.contains(name)) else {
        return Ok(());
    };
    let folder = store.url(folder);
    Err(Error::Failed(format!(
        "{folder}{stray} was never committed; remove it with `skysort clean {folder}`"
    )))
}
