//! Finding the folders that a table shares with the one whose metadata it began as a copy of.
//!
//! Such a *clone* has its original's UUID, files and properties. Only its past versions, the places of its oldest
//! snapshots, and the records of folders and sorts tell the two apart.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use serde::Deserialize;
use skysort_engine::store::Store;
use skysort_engine::{ErrorKind, Result};

use super::garbage::identity;
use crate::batch::FolderNote;
use crate::session::Session;
use crate::settings::{self, FOLDER_PROPERTIES};
use crate::snapshot::Reach;

/// As much of a past version as tells where the table wrote then.
#[derive(Deserialize)]
struct PastVersion {
    location: String,
    #[serde(default)]
    properties: HashMap<String, String>,
}

/// Those of the table's present `folders` in which a snapshot from another location has files. Such a snapshot lies in a
/// `metadata/` that is not the table's, by its properties and the `known` notes.
pub async fn listed(
    session: &Session<'_>,
    folders: &[Store],
    known: &BTreeMap<FolderNote, String>,
) -> Result<BTreeSet<FolderNote>> {
    let (table, own) = (&session.version.metadata, session.batches.table.url(""));
    let as_folder = |url: &str| format!("{}/", identity(url).trim_end_matches('/'));
    let noted = known.keys().filter(|it| it.0 == own).map(|it| &it.1);
    let own_folders = Vec::from_iter(noted.chain([&own]).map(|it| as_folder(it)));
    let mut lists = BTreeMap::<_, Vec<_>>::new();
    for snapshot in table.snapshots().filter(|_| !folders.is_empty()) {
        let url = snapshot.manifest_list();
        if let Some((folder, _)) = url.rsplit_once('/')
            && let Some(home) = folder.strip_suffix("/metadata")
            && as_folder(home) != as_folder(&own)
            && !own_folders.contains(&as_folder(folder))
        {
            lists
                .entry(as_folder(home))
                .or_default()
                .push(vec![url.to_owned()]);
        }
    }
    let mut notes = BTreeSet::new();
    for (home, lists) in lists {
        let files = match Reach::of(&session.objects, lists.iter(), true).await {
            // A snapshot that cannot be read may have files in any folder.
            Err(error) if error.kind() == ErrorKind::Damaged => None,
            reach => Some(Vec::from_iter(reach?.files.iter().map(|it| identity(it)))),
        };
        for url in folders.iter().map(|it| it.url("")) {
            let folder = as_folder(&url);
            if (files.as_ref()).is_none_or(|all| all.iter().any(|it| it.starts_with(&folder))) {
                notes.insert((home.clone(), url));
            }
        }
    }
    Ok(notes)
}

/// Those of the table's present `folders` that it has written to from another location, by its log of past versions.
pub async fn logged(session: &Session<'_>, folders: &[Store]) -> Result<BTreeSet<FolderNote>> {
    let (table, own) = (&session.version.metadata, session.batches.table.url(""));
    let spelt = |url: &str| (session.objects.folder(url)).map_or(url.to_owned(), |it| it.url(""));
    let own_logs = [own.clone(), spelt(&settings::metadata_folder(table))];
    let mut notes = BTreeSet::new();
    for logged in table.metadata_log().iter().filter(|_| !folders.is_empty()) {
        let url = &logged.metadata_file;
        let past = match session.objects.read(url).await {
            Err(error) if matches!(error.kind(), ErrorKind::Outage | ErrorKind::Io) => {
                return Err(error);
            }
            read => (read.ok()).and_then(|it| serde_json::from_slice::<PastVersion>(&it).ok()),
        };
        let (home, used) = match past {
            Some(past) if spelt(&past.location) == own => break,
            Some(past) => {
                let named = FOLDER_PROPERTIES.map(|it| past.properties.get(it));
                let used = named.into_iter().flatten().chain([&past.location]);
                (spelt(&past.location), used.map(|it| spelt(it)).collect())
            }
            None if own_logs.iter().any(|it| spelt(url).starts_with(it)) => continue,
            // A version that lay elsewhere and cannot be read may have named any folder.
            None => (
                spelt(url.trim_end_matches(|it| it != '/')),
                vec![String::new()],
            ),
        };
        for folder in folders.iter().map(|it| it.url("")) {
            if (used.iter()).any(|it| it.starts_with(&folder) || folder.starts_with(it)) {
                notes.insert((home.clone(), folder));
            }
        }
    }
    Ok(notes)
}
