//! Aborting the uploads of a job that has ended.

use super::StoredJob;
use crate::fate;
use crate::store::{Store, StoreError};

impl StoredJob {
    /// Aborts the uploads of this job, which has an outcome. So no file lands from now on but to mend
    /// its result.
    pub async fn revoke_uploads(&self, store: &Store) -> Result<(), StoreError> {
        let Some(id) = self.id() else {
            return Ok(());
        };
        store.revoke(|name| fate::is_file_of(id, name)).await?;
        if !store.hides_uploads() {
            return Ok(());
        }
        // This leaves out a dead bucket, of which the clean-up tells.
        let notes = store.objects(&id.uploads_folder()).await?;
        let notes = Vec::from_iter(notes.into_iter().map(|it| it.path));
        store.revoke_noted(&notes).await
    }
}
