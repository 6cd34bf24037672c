//! Replacing a damaged object so that no write can land on it once it is sound.
//!
//! An ETag says what the store has received, so a damaged object can have that of a sound one, and
//! `If-Match` stops no write that is held up. But a multipart upload can be aborted by anyone. A writer
//! opens one, aborts all others of that name, and only then reads the object. Of two that overlap, one
//! is therefore aborted, or has landed before the other reads.

use futures::FutureExt;

use super::uploads::Pending;
use super::{Condition, OpenUpload, Payload, Result, Store, Written};

/// The sole right to replace an object, until someone else claims or [fences](Store::fence) it.
/// Whoever has one must [`replace`](Self::replace) the object or [`release`](Self::release) it.
pub struct Claim<'a>(Pending<'a>, &'a Payload);

impl Store {
    /// Claims the object `name` for `payload`. It must not be an intermediate, nor local.
    pub async fn claim<'a>(&'a self, name: &'a str, payload: &'a Payload) -> Result<Claim<'a>> {
        let own = self.open_pending(name, payload).await?;
        let is_other = |it: &OpenUpload| it.id != own.id;
        let others = self.abort_uploads(&self.stripes.own, name, &is_other);
        match others.boxed().await {
            Ok(()) => Ok(Claim(own, payload)),
            Err(error) => own.abort().await.and(Err(error)),
        }
    }

    /// Replaces the local file `name` if it has `etag`. No other file ever has that, so this takes no claim.
    pub async fn replace_file(&self, name: &str, payload: &Payload, etag: &str) -> Result<Written> {
        Claim(self.open_pending(name, payload).await?, payload)
            .replace(etag)
            .await
    }

    /// Ends every [`Claim`] of the object `name`, so that if it is then read and found sound, it stays so.
    pub async fn fence(&self, name: &str) -> Result<()> {
        if self.is_local() {
            return Ok(());
        }
        let all = self.abort_uploads(&self.stripes.own, name, &|_| true);
        all.boxed().await
    }
}

impl Claim<'_> {
    /// Stores the payload, if the object has `etag` and the claim still stands.
    pub async fn replace(self, etag: &str) -> Result<Written> {
        let condition = Condition::Matches(etag.to_owned());
        let written = async {
            let Self(upload, payload) = &self;
            match upload.send(payload).await? {
                Some(pieces) => upload.complete(&pieces, payload, &condition).await,
                None => Ok(Written::Missing),
            }
        };
        match written.await {
            stored @ Ok(Written::Stored { .. }) => stored,
            other => self.release().await.and(other).map(|_| Written::Conflict),
        }
    }

    /// Leaves the object as it is.
    pub async fn release(self) -> Result<()> {
        self.0.abort().await
    }
}
