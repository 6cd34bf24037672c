//! The records of the folders outside its own that a table has written to.
//!
//! The metadata names only today's, and bad rows, keys and lost sorts can stay in a former one. A record has the table's
//! own folder too, since a copy of the table has its UUID, its records and perhaps its files, and must not clear those.

use std::collections::BTreeMap;

use skysort_core::formats::sealed::seal;
use skysort_engine::Result;
use skysort_engine::store::Store;
use skysort_engine::taken::fingerprint;

use super::{Batches, home_name, read_record};
use crate::objects::create;
use crate::settings::DATA;

const FOLDER: &str = "_skysort/folder-";

/// The URL of a table's own folder, and that of another which it has written to from there.
pub type FolderNote = (String, String);

fn name_of(note: &FolderNote) -> String {
    format!("{FOLDER}{}", fingerprint(&seal(note)))
}

impl Batches {
    /// The note that this table writes to `folder`.
    pub fn note_of(&self, folder: &Store) -> FolderNote {
        (self.table.url(""), folder.url(""))
    }

    /// The URL that the record of `note` gets.
    pub fn record_of(&self, note: &FolderNote) -> String {
        self.table.url(&name_of(note))
    }

    /// Has the table remember `note`.
    pub async fn note_folder(&self, note: &FolderNote) -> Result<()> {
        let record = seal(note);
        create(&self.table, &name_of(note), record.clone(), |it| {
            it == record
        })
        .await
    }

    /// The notes that the table has, each with the URL of its record.
    pub async fn folder_notes(&self) -> Result<BTreeMap<FolderNote, String>> {
        let mut notes = BTreeMap::new();
        for object in self.table.objects(FOLDER).await? {
            let note: Option<FolderNote> = read_record(&self.table, &object.path).await?;
            notes.extend(note.map(|it| (it, self.table.url(&object.path))));
        }
        Ok(notes)
    }

    /// Whether the table's sorts lie elsewhere than in its own `data/`.
    pub fn lie_elsewhere(&self) -> bool {
        self.data.url("") != self.table.url(DATA)
    }

    /// The folder of the table that the sort with this `id` in `folder` says it is of.
    pub async fn home_of(folder: &Store, id: &str) -> Result<Option<String>> {
        read_record(folder, &format!("{id}/{}", home_name())).await
    }

    /// Whether this table has begun the batch with this `id`, and has not merely been copied with its record. A sort that
    /// names no home proves nothing, and is left to `expire`.
    pub async fn has_begun(&self, id: &str) -> Result<bool> {
        if !self.lie_elsewhere() {
            return Ok(true);
        }
        let home = Self::home_of(&self.data, id).await?;
        Ok(home == Some(self.table.url("")))
    }
}
