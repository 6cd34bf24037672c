//! The folders that a table keeps data and manifests in, or once has.
//!
//! The metadata names only today's. A former one shows in the URLs of the files that a sort of the table wrote there, and
//! is then noted in a record, since bad rows and keys can outlast those files.

use std::collections::{BTreeSet, HashSet};

use skysort_core::formats::sealed::{seal, unseal};
use skysort_engine::Result;
use skysort_engine::store::{END, Object, Store, StoreError};
use skysort_engine::taken::fingerprint;
use uuid::Uuid;

use crate::batch::is_id;
use crate::objects::create;
use crate::session::Session;
use crate::settings;

const FOLDER: &str = "_skysort/folder-";

/// All that one folder holds.
pub struct Listing {
    pub store: Store,
    pub objects: Vec<Object>,
    /// The names of those `objects` that have been deleted, and of which the bucket keeps old versions.
    pub hidden: HashSet<String>,
}

impl Listing {
    /// That of the names in `store` that start with `prefix`.
    pub async fn of(store: Store, prefix: &str) -> Result<Self> {
        let (mut objects, hidden) =
            tokio::try_join!(store.objects(prefix), store.hidden_objects(prefix))?;
        let names = HashSet::from_iter(hidden.iter().map(|it| it.path.clone()));
        objects.retain(|it| !names.contains(&it.path));
        objects.extend(hidden);
        Ok(Self {
            store,
            objects,
            hidden: names,
        })
    }

    /// Its objects that lie in a sort's folder, each with the sort's id and its name in there.
    pub fn of_sorts(&self) -> impl Iterator<Item = (&str, &str, &Object)> {
        self.objects.iter().filter_map(|object| {
            let (id, name) = object.path.split_once('/').filter(|it| is_id(it.0))?;
            Some((id, name, object))
        })
    }
}

/// The URLs of the folders that the table of `session` has noted.
pub async fn noted(session: &Session<'_>) -> Result<BTreeSet<String>> {
    let (store, mut urls) = (&session.batches.table, BTreeSet::new());
    for object in store.objects(FOLDER).await? {
        match store
            .fetch(&object.path, 0..END, unseal::<(Uuid, String)>)
            .await
        {
            Err(StoreError::Missing(_) | StoreError::Damaged(..)) => {}
            record => {
                let (table, url) = record?;
                urls.extend((table == session.version.metadata.uuid()).then_some(url));
            }
        }
    }
    Ok(urls)
}

/// Has the table of `session` remember the folder at `url`.
pub async fn note(session: &Session<'_>, url: &str) -> Result<()> {
    let record = seal(&(session.version.metadata.uuid(), url));
    let name = format!("{FOLDER}{}", fingerprint(&record));
    create(&session.batches.table, &name, record.clone(), |it| {
        it == record
    })
    .await
}

/// The URLs of the folders outside its own `data/` in which the sorts of the table of `session` have written these `files`.
pub fn of_files<'a>(
    session: &Session<'_>,
    files: impl Iterator<Item = &'a String>,
) -> BTreeSet<String> {
    let sorts = BTreeSet::from_iter(files.filter_map(|url| {
        url.rmatch_indices('/').find_map(|(slash, _)| {
            let (id, _) = url[slash + 1..].split_once('/')?;
            is_id(id).then_some((&url[..=slash], id))
        })
    }));
    let [usual, _] = settings::usual_folders(&session.version.metadata);
    let own = (sorts.into_iter()).filter(|it| it.0 != usual && session.has_won(&it.1.to_owned()));
    own.map(|it| it.0.to_owned()).collect()
}

/// Lists the folders that the table of `session` has today, and its `former` ones.
pub async fn list(session: &Session<'_>, former: &BTreeSet<String>) -> Result<Vec<Listing>> {
    let table = &session.version.metadata;
    let present = [
        settings::data_folder(table),
        settings::metadata_folder(table),
    ];
    let urls = present.into_iter().chain(settings::usual_folders(table));
    let (mut listings, mut seen) = (Vec::new(), BTreeSet::new());
    for url in urls.chain(former.iter().cloned()) {
        let store = session.objects.folder(&url)?;
        if seen.insert(store.url("")) {
            listings.push(Listing::of(store, "").await?);
        }
    }
    Ok(listings)
}
