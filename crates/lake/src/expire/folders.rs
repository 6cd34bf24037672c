//! Listing the folders that a table keeps data and manifests in, or once has.
//!
//! Outside its location, a sort that names another home is never the table's. In a folder that the table has left, or has
//! from the one that it is a copy of, only a sort or a manifest that names this home is.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::iter::successors;

use futures::{StreamExt, TryStreamExt, stream};
use iceberg::spec::TableMetadata;
use skysort_engine::store::{Object, READS_AT_ONCE, Store};
use skysort_engine::{ErrorKind, Result};

use super::garbage::identity;
use super::origin;
use crate::batch::{Batches, FolderNote, home_name, is_id};
use crate::session::Session;
use crate::settings;
use crate::snapshot::DraftName;

/// How a folder stands to the table.
#[derive(Clone, Copy, PartialEq)]
pub enum Tenure {
    /// It lies in the table's location.
    Inner,
    /// A property names it. A copy that the table knows nothing of may write there too.
    Outer,
    /// A property names it, and the table has it from the one that it is a copy of.
    Shared,
    /// The table has left it.
    Former,
}

/// All that one folder holds.
pub struct Listing {
    pub store: Store,
    pub tenure: Tenure,
    pub objects: Vec<Object>,
    /// The names of those `objects` that have been deleted, and of which the bucket keeps old versions.
    pub hidden: HashSet<String>,
    /// Whether it leaves out objects that are not known to be the table's, which has left the folder or shares it.
    pub is_partial: bool,
    /// The objects that it leaves out.
    pub spared: Vec<Object>,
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
            tenure: Tenure::Inner,
            is_partial: false,
            spared: Vec::new(),
        })
    }

    /// The home that each of its sorts names, by the sort's id. Those of releases up to 0.11.0 name none.
    async fn homes(&self) -> Result<HashMap<String, String>> {
        let name = home_name();
        let ids = self.of_sorts().filter(|it| it.1 == name).map(|it| it.0);
        let read = async |id: &str| {
            let home = Batches::home_of(&self.store, id).await?;
            Result::<_>::Ok(home.map(|it| (id.to_owned(), it)))
        };
        let reads = stream::iter(Vec::from_iter(ids.map(read))).buffered(READS_AT_ONCE);
        let homes: Vec<_> = reads.try_collect().await?;
        Ok(homes.into_iter().flatten().collect())
    }

    /// Only the sorts whose `homes` are `own`, the manifests that `table` has stored, and as far as this `tenure` allows,
    /// the objects that name no home.
    fn of_table(
        mut self,
        homes: &HashMap<String, String>,
        (own, table): (&str, &TableMetadata),
        tenure: Tenure,
    ) -> Self {
        let needs_home = matches!(tenure, Tenure::Shared | Tenure::Former);
        (self.objects, self.spared) = self.objects.into_iter().partition(|object| {
            let home = in_sort(object).and_then(|it| homes.get(it.0));
            home.map_or(!needs_home, |it| it == own)
                || DraftName::of(&object.path).is_some_and(|it| it.is_from(table))
        });
        self.tenure = tenure;
        self.is_partial = needs_home || !self.spared.is_empty();
        self
    }

    /// Its objects that lie in a sort's folder, each with the sort's id and its name in there.
    pub fn of_sorts(&self) -> impl Iterator<Item = (&str, &str, &Object)> {
        self.objects.iter().filter_map(|object| {
            let (id, name) = in_sort(object)?;
            Some((id, name, object))
        })
    }
}

/// The id of the sort in whose folder `object` lies, and its name in there.
pub fn in_sort(object: &Object) -> Option<(&str, &str)> {
    object.path.split_once('/').filter(|it| is_id(it.0))
}

/// The folders of one table.
pub struct Folders {
    /// Those in its location, and those outside that its properties name today.
    inner: Vec<Store>,
    outer: Vec<Store>,
    /// Which table has written to which folder, each with the URL of its record.
    notes: BTreeMap<FolderNote, String>,
    is_preview: bool,
}

impl Folders {
    /// Those of the table of `session`. Unless this `is_preview`, the table remembers what its metadata says of them.
    pub async fn of(session: &Session<'_>, is_preview: bool) -> Result<Self> {
        let (table, batches) = (&session.version.metadata, &session.batches);
        let usual = settings::usual_folders(table);
        let named = [settings::data_folder, settings::metadata_folder].map(|it| it(table));
        let mut folders = Self {
            inner: Vec::new(),
            outer: Vec::new(),
            notes: batches.folder_notes().await?,
            is_preview,
        };
        let mut seen = HashSet::new();
        for url in named.iter().chain(&usual) {
            let store = session.objects.folder(url)?;
            if !usual.contains(url) {
                folders.note(batches, batches.note_of(&store)).await?;
            }
            if seen.insert(store.url("")) {
                match store.url("").starts_with(&batches.table.url("")) {
                    true => folders.inner.push(store),
                    false => folders.outer.push(store),
                }
            }
        }
        let logged = origin::logged(session, &folders.outer).await?;
        let listed = origin::listed(session, &folders.outer, &folders.notes).await?;
        for note in logged.into_iter().chain(listed) {
            folders.note(batches, note).await?;
        }
        Ok(folders)
    }

    async fn note(&mut self, batches: &Batches, note: FolderNote) -> Result<()> {
        if !self.is_preview && !self.notes.contains_key(&note) {
            batches.note_folder(&note).await?;
        }
        self.notes
            .entry(note)
            .or_insert_with_key(|it| batches.record_of(it));
        Ok(())
    }

    /// Notes each folder in which one of these `files` shows a sort that the table has committed, and says whether any is
    /// new. Releases up to 0.11.0 noted none. A copy's files lead to its original, so this proves nothing to be the table's.
    pub async fn trace(
        &mut self,
        session: &Session<'_>,
        files: impl Iterator<Item = &String>,
    ) -> Result<bool> {
        let sorts = BTreeSet::from_iter(files.filter_map(|url| {
            let mut folders = successors(url.rsplit_once('/'), |it| it.0.rsplit_once('/'));
            folders.find(|it| is_id(it.1))
        }));
        let sorts = sorts
            .into_iter()
            .filter(|it| session.has_won(&it.1.to_owned()));
        let mut is_any_new = false;
        for url in BTreeSet::from_iter(sorts.map(|it| it.0)) {
            let Ok(store) = session.objects.folder(url) else {
                continue;
            };
            let note = session.batches.note_of(&store);
            let is_it = |it: &Store| identity(&it.url("")) == identity(&note.1);
            if !self.inner.iter().chain(&self.outer).any(is_it) && !self.notes.contains_key(&note) {
                self.note(&session.batches, note).await?;
                is_any_new = true;
            }
        }
        Ok(is_any_new)
    }

    /// Lists what may be the table's in its present and former folders. Gives the former ones that may not be listed too,
    /// each with the URL of its record.
    pub async fn list(
        &mut self,
        session: &Session<'_>,
    ) -> Result<(Vec<Listing>, BTreeMap<String, String>)> {
        let (own, mut listings) = (session.batches.table.url(""), Vec::new());
        let table = (&*own, &session.version.metadata);
        for store in self.outer.clone() {
            let (url, listing) = (store.url(""), Listing::of(store, "").await?);
            let homes = listing.homes().await?;
            // Only a copy has committed a sort that another table began.
            for (_, home) in homes.iter().filter(|it| session.has_won(it.0)) {
                (self.note(&session.batches, (home.clone(), url.clone()))).await?;
            }
            let is_shared = self.notes.keys().any(|it| it.0 != own && it.1 == url);
            let tenure = if is_shared {
                Tenure::Shared
            } else {
                Tenure::Outer
            };
            listings.push(listing.of_table(&homes, table, tenure));
        }
        for store in &self.inner {
            listings.push(Listing::of(store.clone(), "").await?);
        }
        let present = HashSet::<_>::from_iter(listings.iter().map(|it| it.store.url("")));
        let mut unlisted = BTreeMap::new();
        for ((home, url), record) in &self.notes {
            if *home == own && !present.contains(url) {
                match Listing::of(session.objects.folder(url)?, "").await {
                    Err(error) if error.kind() == ErrorKind::Setup => {
                        unlisted.insert(url.clone(), record.clone());
                    }
                    listing => {
                        let listing = listing?;
                        let homes = listing.homes().await?;
                        listings.push(listing.of_table(&homes, table, Tenure::Former));
                    }
                }
            }
        }
        Ok((listings, unlisted))
    }
}
