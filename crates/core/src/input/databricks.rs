//! Recognising the files that Databricks hides from its own readers, in folders that are no Delta
//! tables.
//!
//! A write leaves `_started_ID` in each folder, puts `-tid-ID-` into the names of its files, and ends
//! with `_committed_ID`, which lists the files that it adds and removes. Replaced files, and those of
//! failed writes and tasks, stay until a vacuum.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;

use super::file::split_name;
use super::{InputFile, Refusal};

/// What the marker of a write's start is called, before its id.
pub const STARTED: &str = "_started_";
/// What the marker of its end is called.
pub const COMMITTED: &str = "_committed_";

/// The names of the files that a write has added to a folder, and removed from it.
#[derive(Debug, Default, Deserialize)]
pub struct Changes {
    added: BTreeSet<String>,
    removed: Vec<String>,
}

impl Changes {
    /// Those that a marker with these `bytes` lists. One that is not whole commits nothing.
    pub fn parse(bytes: &[u8]) -> Self {
        serde_json::from_slice(bytes).unwrap_or_default()
    }
}

/// One write to one folder.
#[derive(Debug)]
pub struct Transaction {
    /// The last marker that it left.
    pub marker: InputFile,
    /// The names of the files of the input that it wrote.
    written: Vec<String>,
}

/// The writes that have left markers under one folder, by their own folders and their ids.
#[derive(Debug, Default)]
pub struct Transactions(BTreeMap<(String, String), InputFile>);

impl Transactions {
    /// Those whose markers are among `all` the files.
    pub fn find(all: &[InputFile]) -> Self {
        let mut found = Self::default();
        for kind in [STARTED, COMMITTED] {
            for file in all {
                let (folder, name) = split_name(&file.path);
                if let Some(id) = name.strip_prefix(kind) {
                    let key = (folder.to_owned(), id.to_owned());
                    found.0.insert(key, file.clone());
                }
            }
        }
        found
    }

    /// Those in the folders of the `files` that are input.
    pub fn beside(self, files: &[InputFile]) -> Vec<Transaction> {
        if self.0.is_empty() {
            return Vec::new();
        }
        let mut folders = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
        for (folder, name) in files.iter().map(|file| split_name(&file.path)) {
            let by_id = folders.entry(folder).or_default();
            if let Some((id, _)) = name.split_once("-tid-").and_then(|it| it.1.split_once('-')) {
                by_id.entry(id).or_default().push(name.to_owned());
            }
        }
        let found = self.0.into_iter().filter_map(|((folder, id), marker)| {
            let written = folders.get(&folder[..])?.get(&id[..]).cloned();
            let written = written.unwrap_or_default();
            Some(Transaction { marker, written })
        });
        found.collect()
    }
}

impl Transaction {
    /// Whether its marker may list [`Changes`].
    pub fn has_changes(&self) -> bool {
        self.marker.bytes > 0 && split_name(&self.marker.path).1.starts_with(COMMITTED)
    }

    /// Refuses the `files` under `root`, which are in bytewise order, if its `changes` remove one,
    /// or do not add one that it wrote.
    pub fn check(&self, changes: &Changes, root: &str, files: &[InputFile]) -> Result<(), Refusal> {
        let folder = split_name(&self.marker.path).0;
        let is_input = |name: &&String| {
            let path = format!("{folder}{name}");
            files.binary_search_by(|it| it.path.cmp(&path)).is_ok()
        };
        let uncommitted = || self.written.iter().find(|it| !changes.added.contains(*it));
        match changes.removed.iter().find(is_input).or_else(uncommitted) {
            None => Ok(()),
            Some(name) => Err(Refusal::NotCurrent {
                file: format!("{root}{folder}{name}"),
                marker: format!("{root}{}", self.marker.path),
            }),
        }
    }
}
