//! Replacing a damaged object so that no write can land on it once it is sound.
//!
//! An ETag says what the store has received, so a damaged object can have that of a sound one, and
//! `If-Match` stops no write that is held up. But a multipart upload can be aborted by anyone. A writer
//! opens one, aborts all others of that name, and only then reads the object. Of two that overlap, one
//! is therefore aborted, or has landed before the other reads.

use futures::FutureExt;

use super::policy::Op;
use super::{Condition, Payload, Result, Store, StoreError, Written};

/// The sole right to replace an object, until someone else claims or [fences](Store::fence) it.
/// Whoever has one must [`replace`](Self::replace) the object or [`release`](Self::release) it.
pub struct Claim<'a> {
    store: &'a Store,
    name: &'a str,
    payload: &'a Payload,
    id: String,
}

impl Store {
    /// Claims the object `name` for `payload`. It must not be an intermediate, nor local.
    pub async fn claim<'a>(&'a self, name: &'a str, payload: &'a Payload) -> Result<Claim<'a>> {
        let own = &self.stripes.own;
        let open = || own.backend.open_upload_of(name, payload);
        let id = self.policy().run(Op::Put, || own.url(name), open).await?;
        let claim = Claim {
            store: self,
            name,
            payload,
            id,
        };
        match self.abort_uploads(own, name, Some(&claim.id)).boxed().await {
            Ok(()) => Ok(claim),
            Err(error) => claim.release().await.and(Err(error)),
        }
    }

    /// Ends every [`Claim`] of the object `name`, so that if it is then read and found sound, it stays so.
    /// Where uploads may not be listed and aborted, nothing can be claimed either.
    pub async fn fence(&self, name: &str) -> Result<()> {
        if self.is_local() {
            return Ok(());
        }
        match self
            .abort_uploads(&self.stripes.own, name, None)
            .boxed()
            .await
        {
            Err(StoreError::Refused(..)) => Ok(()),
            aborted => aborted,
        }
    }
}

impl Claim<'_> {
    /// Stores the payload, if the object has `etag` and the claim still stands.
    pub async fn replace(self, etag: &str) -> Result<Written> {
        let (
            Self {
                store,
                name,
                payload,
                id,
            },
            own,
        ) = (&self, &self.store.stripes.own);
        let condition = Condition::InUpload(id.clone());
        let written = match store.write(name, payload, &condition).await {
            Ok(Written::Stored { etag: part }) => {
                let complete = || {
                    own.backend
                        .complete_upload(name, id, (&part, payload), etag)
                };
                let etag = store.policy().run(Op::Put, || own.url(name), complete);
                etag.await.map(|etag| Written::Stored { etag })
            }
            other => other,
        };
        match written {
            Ok(Written::Stored { .. }) => written,
            Err(StoreError::Missing(_) | StoreError::Changed(_)) => {
                self.release().await.and(Ok(Written::Conflict))
            }
            _ => self.release().await.and(written),
        }
    }

    /// Leaves the object as it is.
    pub async fn release(self) -> Result<()> {
        (self.store)
            .abort_upload(&self.store.stripes.own, self.name, &self.id)
            .await
    }
}
