//! Storing the index of a long manifest, and reading the manifest through it. No answer depends on an
//! index: whatever it leads to is read from the manifest, and checked.

use futures::{StreamExt, TryStreamExt, stream};
use skysort_core::formats::manifest::{Excerpt, File, Manifest, ManifestIndex, Overview};
use skysort_core::names::{JobId, MANIFEST, MANIFEST_INDEX};

use super::Result;
use crate::fate;
use crate::store::{Condition, END, Store, StoreError};

/// How many sections of a manifest are read side by side. They may share a laptop's link.
const SECTIONS_AT_ONCE: usize = 8;

/// A stored manifest, of which only the two ends have been read.
pub(crate) struct Indexed {
    pub index: ManifestIndex,
    pub overview: Overview,
}

impl Indexed {
    /// The manifest in `store`, unless its index is missing, damaged or another manifest's.
    pub async fn open(store: &Store) -> Result<Option<Self>> {
        match usable(
            store
                .fetch(MANIFEST_INDEX, 0..END, ManifestIndex::decode)
                .await,
        )? {
            Some(index) => Self::open_by(store, index).await,
            None => Ok(None),
        }
    }

    /// The manifest in `store`, if it is the one that has this `index`.
    pub async fn open_by(store: &Store, index: ManifestIndex) -> Result<Option<Self>> {
        let tail = index.tail();
        let ends = tokio::try_join!(
            store.fetch(MANIFEST, index.head(), |it| index.overview(it)),
            store.fetch(MANIFEST, tail.range(), |it| tail.check(it))
        );
        Ok(usable(ends)?.map(|(overview, ())| Self { index, overview }))
    }

    /// The files of the sections that are `wanted`, by their first key and their last.
    pub async fn files(
        &self,
        store: &Store,
        wanted: impl Fn(&[u8], &[u8]) -> bool,
    ) -> Result<Vec<File>> {
        let read = |section: Excerpt| {
            let parse = move |bytes: &[u8]| section.files(&self.overview, bytes);
            store.fetch(MANIFEST, section.range(), parse)
        };
        let reads = Vec::from_iter(self.index.sections(wanted).into_iter().map(read));
        stream::iter(reads)
            .buffered(SECTIONS_AT_ONCE)
            .try_concat()
            .await
    }
}

/// The manifest in `store` with only the files of the `wanted` cells. A long one is read a section at a time,
/// since a worker may lack the memory for more.
pub(crate) async fn manifest_of_cells(
    store: &Store,
    wanted: impl Fn(u32) -> bool,
) -> Result<Option<Manifest>> {
    let is_wanted = |it: &File| JobId::of_part(&it.path).is_some_and(|(_, cell)| wanted(cell));
    let Some(Indexed { index, overview }) = Indexed::open(store).await? else {
        let mut manifest = fate::manifest(store).await?;
        manifest
            .iter_mut()
            .for_each(|it| it.files.retain(is_wanted));
        return Ok(manifest);
    };
    let mut manifest = Manifest::clone(&overview);
    for section in index.sections(|_, _| true) {
        let parse = |bytes: &[u8]| section.files(&overview, bytes);
        let files = store.fetch(MANIFEST, section.range(), parse).await?;
        manifest.files.extend(files.into_iter().filter(is_wanted));
    }
    Ok(Some(manifest))
}

/// Stores `index`, which is that of the stored manifest, unless that is short or has one already.
pub(crate) async fn store_index(store: &Store, index: &ManifestIndex) -> Result<()> {
    let payload = index.encode().into();
    if !index.is_worth_storing()
        || store
            .put(MANIFEST_INDEX, &payload, &Condition::Absent)
            .await?
    {
        return Ok(());
    }
    let stored = usable(
        store
            .fetch(MANIFEST_INDEX, 0..END, ManifestIndex::decode)
            .await,
    )?;
    if stored.is_none_or(|it| it.whole() != index.whole()) {
        store.replace(MANIFEST_INDEX, &payload).await?;
    }
    Ok(())
}

/// Nothing in place of any error but an outage. Reading the whole manifest will say what is wrong.
fn usable<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(error @ StoreError::Unavailable(_)) => Err(error),
        read => Ok(read.ok()),
    }
}
