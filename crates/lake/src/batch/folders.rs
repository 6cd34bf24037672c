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

const FOLDER: &str = "_skysort/folder-";

impl Batches {
    /// Has the table remember that it writes to `folder`.
    pub async fn note_folder(&self, folder: &Store) -> Result<()> {
        let record = seal(&(self.table.url(""), folder.url("")));
        let name = format!("{FOLDER}{}", fingerprint(&record));
        create(&self.table, &name, record.clone(), |it| it == record).await
    }

    /// Whether the sort with this `id` in `folder` says that it is of this table.
    pub async fn is_home_of(&self, folder: &Store, id: &str) -> Result<bool> {
        let home: Option<String> = read_record(folder, &format!("{id}/{}", home_name())).await?;
        Ok(home == Some(self.table.url("")))
    }

    /// The URLs of the folders that have been noted, each with that of its record.
    pub async fn noted_folders(&self) -> Result<BTreeMap<String, String>> {
        let mut urls = BTreeMap::new();
        for object in self.table.objects(FOLDER).await? {
            let record: Option<(String, String)> = read_record(&self.table, &object.path).await?;
            let own = record.filter(|it| it.0 == self.table.url(""));
            urls.extend(own.map(|it| (it.1, self.table.url(&object.path))));
        }
        Ok(urls)
    }
}
