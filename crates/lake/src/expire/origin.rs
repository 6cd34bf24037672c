//! Finding the folders that a table shares with the one whose metadata it began as a copy of.
//!
//! Such a *clone* has its original's UUID, files and properties. Only its past versions and the records of folders and
//! sorts tell the two apart.

use std::collections::{BTreeSet, HashMap};

use serde::Deserialize;
use skysort_engine::store::Store;
use skysort_engine::{ErrorKind, Result};

use crate::batch::FolderNote;
use crate::session::Session;
use crate::settings::{self, FOLDER_PROPERTIES};

/// As much of a past version as tells where the table wrote then.
#[derive(Deserialize)]
struct PastVersion {
    location: String,
    #[serde(default)]
    properties: HashMap<String, String>,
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
