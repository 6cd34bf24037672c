//! Listing the folders that a table keeps data and manifests in, or once has.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use skysort_engine::store::{Object, Store};
use skysort_engine::{ErrorKind, Result};

use crate::batch::{Batches, is_id};
use crate::session::Session;
use crate::settings;

/// All that one folder holds.
pub struct Listing {
    pub store: Store,
    pub objects: Vec<Object>,
    /// The names of those `objects` that have been deleted, and of which the bucket keeps old versions.
    pub hidden: HashSet<String>,
    /// Whether it has only the table's own sorts, since the table has left the folder.
    pub is_partial: bool,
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
            is_partial: false,
        })
    }

    /// Only the sorts that name the table of `batches` as their home. A copy of a table has once had its original's
    /// properties, and lists its files.
    async fn of_table(mut self, batches: &Batches) -> Result<Self> {
        let mut own = HashSet::new();
        for id in BTreeSet::from_iter(self.of_sorts().map(|it| it.0)) {
            if batches.is_home_of(&self.store, id).await? {
                own.insert(id.to_owned());
            }
        }
        (self.objects).retain(|it| it.path.split_once('/').is_some_and(|it| own.contains(it.0)));
        self.is_partial = true;
        Ok(self)
    }

    /// Its objects that lie in a sort's folder, each with the sort's id and its name in there.
    pub fn of_sorts(&self) -> impl Iterator<Item = (&str, &str, &Object)> {
        self.objects.iter().filter_map(|object| {
            let (id, name) = object.path.split_once('/').filter(|it| is_id(it.0))?;
            Some((id, name, object))
        })
    }
}

/// The folders that the table of `session` has today by its properties, and that are not its usual ones.
pub fn unusual(session: &Session<'_>) -> Result<Vec<Store>> {
    let table = &session.version.metadata;
    let mut urls = vec![
        settings::data_folder(table),
        settings::metadata_folder(table),
    ];
    urls.retain(|it| !settings::usual_folders(table).contains(it));
    urls.iter().map(|it| session.objects.folder(it)).collect()
}

/// Lists the present and former folders of the table of `session`. Gives the former ones that may not be listed too, each
/// with the URL of its record.
pub async fn list(session: &Session<'_>) -> Result<(Vec<Listing>, BTreeMap<String, String>)> {
    let usual = settings::usual_folders(&session.version.metadata);
    let mut present = unusual(session)?;
    for url in usual {
        present.push(session.objects.folder(&url)?);
    }
    let (mut listings, mut seen) = (Vec::new(), BTreeSet::new());
    for store in present.into_iter().filter(|it| seen.insert(it.url(""))) {
        listings.push(Listing::of(store, "").await?);
    }
    let mut unlisted = BTreeMap::new();
    for (url, record) in session.batches.noted_folders().await? {
        if !seen.contains(&url) {
            match Listing::of(session.objects.folder(&url)?, "").await {
                Err(error) if error.kind() == ErrorKind::Setup => unlisted.extend([(url, record)]),
                listing => listings.push(listing?.of_table(&session.batches).await?),
            }
        }
    }
    Ok((listings, unlisted))
}
