//! Notes that lead to open uploads where no listing does. Each is an intermediate of its job.

use futures::{StreamExt, TryStreamExt, stream};
use skysort_core::formats::sealed::{seal, unseal};
use skysort_core::names::without_home;

use super::{ABORTS_AT_ONCE, Pending, unrevocable};
use crate::{Condition, END, Result, Store, StoreError};

#[derive(serde::Serialize, serde::Deserialize)]
struct Note {
    name: String,
    upload: String,
}

impl Pending<'_> {
    /// A name in `folder` for its note. An id can be too long for that, and have any character.
    pub(super) fn note_name(&self, folder: &str) -> String {
        let [name, id] = [self.name, &self.id].map(|it| crc32fast::hash(it.as_bytes()));
        format!("{folder}{name:08x}-{id:08x}")
    }

    pub(super) async fn store_note(&self, note: &str) -> Result<()> {
        let (name, upload) = (self.name.to_owned(), self.id.clone());
        let payload = seal(&Note { name, upload }).into();
        (self.store.put(note, &payload, &Condition::Absent).await).map(drop)
    }
}

impl Store {
    /// Aborts the uploads that the objects called `notes` name.
    pub async fn revoke_noted(&self, notes: &[String]) -> Result<()> {
        let abort = async |note: &String| {
            let Note { name, upload } = match self.fetch(without_home(note), 0..END, unseal).await {
                // Its writer has closed the upload.
                Err(StoreError::Missing(_)) => return Ok(()),
                Err(StoreError::Damaged(url, cause) | StoreError::Dead(url, cause)) => {
                    self.notify(format!(
                        "the note of an upload at {url} cannot be read: {cause}"
                    ));
                    return Ok(());
                }
                note => note?,
            };
            self.abort_upload(&self.stripes.own, &name, &upload).await
        };
        let aborts = stream::iter(Vec::from_iter(notes.iter().map(abort)));
        let aborted = aborts.buffer_unordered(ABORTS_AT_ONCE).try_collect();
        aborted.await.map_err(unrevocable)
    }
}
