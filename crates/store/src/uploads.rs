//! Writes that can be revoked.
//!
//! Nothing stops a PUT that is on its way, but anyone can abort a multipart upload. So a writer opens
//! one, then asks whether its object is still wanted, and only then completes it. Whoever makes that
//! answer a no, and then [revokes](Store::revoke), knows that no such object will land from then on.
//!
//! Where a listing [would not show](Store::hides_uploads) the upload, the writer stores a note of it before it asks.
//! No other write can be revoked, so a store or a user that cannot list and abort uploads is [refused](Store::check_uploads).

mod notes;
mod pieces;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures::{FutureExt, StreamExt, TryFutureExt, stream};
use skysort_core::names::PART;
use skysort_core::pieces::LEAST_PIECE_BYTES;
use skysort_core::safeguard::Safeguard;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::policy::{Backoff, Op, within};
use super::stripes::Stripe;
use super::{
    Condition, DENIED, Fault, NO_BUCKET, OpenUpload, Payload, Result, SentPiece, Store, StoreError,
    Written,
};

const ABORTS_AT_ONCE: usize = 32;
/// How long a writer that has work to do waits for an abort.
const ABORT_PATIENCE: Duration = Duration::from_secs(1);
/// A large completion leaves its name after this share of the patience. The rest is for the next name.
const COMPLETION_SHARE: f64 = 0.8;
/// Why a write ends whose name lies on a slow store.
pub const SLOW_NAME: &str = "its store is slow";
/// The id of no upload. Aborting it shows whether aborting is allowed.
pub(super) const NO_UPLOAD: &str = "none";

/// What a client knows of the uploads in one folder.
#[derive(Default)]
pub(super) struct Uploads {
    /// How many of each name it may have left open. Each try to open one counts.
    unclosed: Mutex<BTreeMap<String, u32>>,
    /// Whether the store has shown that it copies no piece into one, or gives no checksum of it.
    cannot_copy: AtomicBool,
    /// Held while a large object crosses the client's link, for which it has memory only once.
    relay: tokio::sync::Mutex<()>,
}

/// An open upload, which is to become one object.
#[derive(Clone)]
pub struct Pending<'a> {
    store: &'a Store,
    name: &'a str,
    /// As in a [`Payload`], for all its pieces.
    abandon: CancellationToken,
    durable: bool,
    pub(super) id: String,
}

impl Store {
    /// Creates the object `name`, which must not be an intermediate, unless it no longer `is_wanted`
    /// once its upload is open. Then it gives nothing. While that is open it has a note in any folder of `notes`.
    /// Each upload is filled by `send`, which calls [`Pending::send`]. One for which that fails is never completed.
    pub async fn create_revocably<'a, F, S>(
        &'a self,
        name: &'a str,
        payload: &Payload,
        notes: Option<&str>,
        is_wanted: impl Fn() -> F,
        send: impl Fn(Pending<'a>) -> S,
    ) -> Result<Option<Written>>
    where
        F: Future<Output = Result<bool>>,
        S: Future<Output = Result<Option<Vec<SentPiece>>>>,
    {
        let mut backoff = Backoff::new(self.policy());
        loop {
            let fill = |upload| send(upload).map_ok(|sent| sent.map(|it| (it, payload.clone())));
            let written = self.upload_revocably(name, payload, notes, &is_wanted, fill);
            match written.await {
                // A completion whose reply was lost has ended the upload too.
                Ok(Some(Written::Missing)) if self.head(name).await?.is_some() => {
                    return Ok(Some(Written::Conflict));
                }
                Ok(Some(Written::Missing)) => {}
                Err(StoreError::Refused(url, cause)) if is_unsupported(&cause) => {
                    return Err(unrevocable(StoreError::Refused(url, cause)));
                }
                ended => return ended,
            }
            let fault = Fault::Transient("its upload was aborted, or met another".to_owned());
            (backoff.after(fault, Duration::ZERO, || self.url(name))).await?;
        }
    }

    /// One try at that, for a writer that need not have the object's bytes yet. The upload is opened for an object
    /// `like` this one. `fill` sends its pieces, and gives them with the whole object's checksum. If it gives nothing,
    /// or the upload is aborted, the write is [`Written::Missing`].
    pub async fn upload_revocably<'a, A, F>(
        &'a self,
        name: &'a str,
        like: &Payload,
        notes: Option<&str>,
        ask: impl Fn() -> A,
        fill: impl FnOnce(Pending<'a>) -> F,
    ) -> Result<Option<Written>>
    where
        A: Future<Output = Result<bool>>,
        F: Future<Output = Result<Option<(Vec<SentPiece>, Payload)>>>,
    {
        let upload = self.open_pending(name, like).await?;
        let note = notes.map(|folder| upload.note_name(folder));
        let is_wanted = async {
            if let Some(note) = &note {
                Box::pin(upload.store_note(note)).await?;
            }
            ask().await
        };
        let is_wanted = is_wanted.inspect(|answer| {
            if !matches!(answer, Ok(true)) {
                upload.abandon.cancel();
            }
        });
        let filled = Box::pin(fill(upload.clone()));
        let written = match futures::join!(filled, Box::pin(is_wanted)) {
            (_, Ok(false)) => Ok(None),
            (_, Err(error)) | (Err(error), _) => Err(error),
            (Ok(None), Ok(true)) => Ok(Some(Written::Missing)),
            (Ok(Some((pieces, whole))), Ok(true)) => {
                (upload.complete(&pieces, &whole, &Condition::Absent).await).map(Some)
            }
        };
        let is_closed = matches!(written, Ok(Some(Written::Stored { .. })))
            || timeout(ABORT_PATIENCE, Box::pin(upload.abort()))
                .await
                .is_ok_and(|it| it.is_ok());
        // The note stays only while a completion may be on its way.
        let is_late = matches!(written, Ok(None));
        if let Some(note) = note.filter(|_| is_closed || is_late) {
            // The clean-up deletes one that stays, unless that has come and gone.
            let patience = if is_late {
                Duration::MAX
            } else {
                ABORT_PATIENCE
            };
            let _ = timeout(patience, Box::pin(self.aside().delete(&[note]))).await;
        }
        written
    }

    /// Fails unless this client may list and abort the uploads of this folder. It tries those called
    /// `name`, and opens none.
    pub async fn check_uploads(&self, name: &str) -> Result<()> {
        if self.is_local() {
            return Ok(());
        }
        let own = &self.stripes.own;
        let abort = (self.abort_upload(own, name, NO_UPLOAD)).map(|aborted| match aborted {
            // A store may object to the form of the id.
            Err(StoreError::Refused(_, cause)) if cause.starts_with("400 ") => Ok(()),
            aborted => aborted,
        });
        let checks = futures::future::try_join(abort, self.list_uploads(own, name, None));
        checks.boxed().await.map(drop).map_err(unrevocable)
    }

    /// Whether a listing can miss an open upload. MinIO lists them from memory, and so forgets them at a restart.
    pub fn hides_uploads(&self) -> bool {
        self.hides_below_objects()
    }

    fn uploads(&self) -> &Uploads {
        &self.stripes.own.uploads
    }

    pub(super) async fn open_pending<'a>(
        &'a self,
        name: &'a str,
        payload: &Payload,
    ) -> Result<Pending<'a>> {
        let open = || {
            *self.unclosed().entry(name.to_owned()).or_default() += 1;
            self.backend().open_upload_of(name, payload)
        };
        let open = self.policy().run(self.step(0), || self.url(name), open);
        let abandoned = || StoreError::Refused(self.url(name), ABANDONED.to_owned());
        let id = payload.abandon.run_until_cancelled(Box::pin(open)).await;
        Ok(Pending {
            store: self,
            name,
            abandon: payload.abandon.child_token(),
            durable: payload.durable,
            id: id.ok_or_else(abandoned)??,
        })
    }

    /// The kind of request that opens an upload, or completes one of so many `bytes`.
    fn step(&self, bytes: u64) -> Op {
        match self.is_local() {
            true => Op::Chore,
            false => Op::Post { bytes },
        }
    }

    fn unclosed(&self) -> MutexGuard<'_, BTreeMap<String, u32>> {
        (self.uploads().unclosed.lock()).unwrap_or_else(PoisonError::into_inner)
    }

    /// Aborts the uploads of the names under which this client may have left one open.
    pub async fn close_uploads(&self) -> Result<()> {
        let unclosed = std::mem::take(&mut *self.unclosed());
        for (name, _) in unclosed.into_iter().filter(|(_, count)| *count > 0) {
            self.fence(&name).await?;
        }
        Ok(())
    }

    /// Aborts the uploads in this folder whose name `is_chosen`.
    pub async fn revoke(&self, is_chosen: impl Fn(&str) -> bool + Sync) -> Result<()> {
        // The condition alone guards a result until its job ends, so it is tested without the aborts.
        if Safeguard::CreateIfAbsent(PART).is_removed() {
            return Ok(());
        }
        let is_chosen = |it: &OpenUpload| is_chosen(&it.name);
        let aborts = self.abort_uploads(&self.stripes.own, "", &is_chosen);
        aborts.boxed().await.map_err(unrevocable)
    }

    pub(super) async fn abort_upload(&self, stripe: &Stripe, name: &str, id: &str) -> Result<()> {
        let abort = || stripe.unless_deleted(stripe.backend.abort_upload(name, id));
        let (backoff, op) = (self.deletion_backoff(name), Op::Delete { keys: 1 });
        (self.policy())
            .run_with(backoff, op, || stripe.url(name), abort)
            .await
    }

    /// The next page of the uploads that are called `name`, or with no name of all, and whether more follow.
    async fn list_uploads(
        &self,
        stripe: &Stripe,
        name: &str,
        passed: Option<&OpenUpload>,
    ) -> Result<(Vec<OpenUpload>, bool)> {
        // That a job's copies may not be listed says nothing of their bucket, and is not worth a wait.
        let settle = |listed| match listed {
            Err(Fault::Denied(cause) | Fault::Refused(cause)) if self.stripes.has_homes(name) => {
                Ok(Err(cause))
            }
            listed => listed.map(Ok),
        };
        let list = || {
            stripe
                .unless_deleted(stripe.backend.uploads(name, passed))
                .map(settle)
                .boxed()
        };
        let (backoff, url) = (self.deletion_backoff(name), || stripe.url(name));
        let listed = self.policy().run_with(backoff, Op::List, url, list).await?;
        listed.map_err(|cause| StoreError::Refused(url(), cause))
    }

    /// Aborts each upload that `is_chosen`, among those that are called `name`, or with no name among all.
    /// If the store refuses to abort one, the others are still aborted before this fails.
    pub(super) async fn abort_uploads(
        &self,
        stripe: &Stripe,
        name: &str,
        is_chosen: &(dyn Fn(&OpenUpload) -> bool + Sync),
    ) -> Result<()> {
        let (mut passed, mut seen, mut refusal) = (None, BTreeSet::new(), Ok(()));
        loop {
            let (page, has_more) = self.list_uploads(stripe, name, passed.as_ref()).await?;
            let (chosen, mut others): (Vec<_>, Vec<_>) = page.into_iter().partition(|it| {
                (name.is_empty() || it.name == name) && is_chosen(it) && seen.insert(it.clone())
            });
            let aborts = chosen.iter();
            let aborts =
                Vec::from_iter(aborts.map(|it| self.abort_upload(stripe, &it.name, &it.id)));
            let mut aborts = stream::iter(aborts).buffer_unordered(ABORTS_AT_ONCE);
            while let Some(aborted) = aborts.next().await {
                match &aborted {
                    // A denial would be the same for every other upload.
                    Err(StoreError::Refused(_, cause)) if !cause.starts_with(DENIED) => {
                        refusal = aborted;
                    }
                    _ => aborted?,
                }
            }
            if !has_more {
                return refusal;
            }
            // S3 lists the uploads of one name by their age, but goes on from an id by the ids' order.
            if chosen.is_empty() {
                passed = others.pop();
            }
        }
    }
}

impl Pending<'_> {
    /// Makes the object of the `pieces` that were sent, which has the checksum of `payload`, if `condition` holds.
    /// It is [`Written::Missing`] too if the upload is no longer open.
    pub(super) async fn complete(
        &self,
        pieces: &[SentPiece],
        payload: &Payload,
        condition: &Condition,
    ) -> Result<Written> {
        let Self { store, name, .. } = *self;
        let condition = condition.unless_removed(name);
        let complete =
            || (store.backend()).complete_upload(name, &self.id, pieces, payload, condition);
        let (policy, bytes) = (store.policy(), pieces.iter().map(|it| it.bytes).sum());
        let completed = Box::pin(policy.run(store.step(bytes), || store.url(name), complete));
        let completed = match payload.has_other_name && bytes >= LEAST_PIECE_BYTES {
            true => {
                let limit = policy.patience().mul_f64(COMPLETION_SHARE);
                let slow = || StoreError::Refused(store.url(name), SLOW_NAME.to_owned());
                within(limit, completed).await.ok_or_else(slow)?.0
            }
            false => completed.await,
        };
        match completed {
            Ok(etag) => {
                self.note_closed();
                Ok(Written::Stored { etag })
            }
            Err(StoreError::Changed(_)) => Ok(Written::Conflict),
            Err(StoreError::Missing(_)) => Ok(Written::Missing),
            Err(error) => Err(error),
        }
    }

    pub(super) async fn abort(&self) -> Result<()> {
        let Self { store, name, .. } = *self;
        (store.abort_upload(&store.stripes.own, name, &self.id)).await?;
        self.note_closed();
        Ok(())
    }

    fn note_closed(&self) {
        if let Some(count) = self.store.unclosed().get_mut(self.name) {
            *count = count.saturating_sub(1);
        }
    }
}

/// Why a write fails once its payload has been abandoned.
pub(super) const ABANDONED: &str = "the upload was abandoned";

/// Adds to the refusal of a request about uploads why nothing can go on without it.
fn unrevocable(error: StoreError) -> StoreError {
    match error {
        StoreError::Refused(url, cause) if cause != NO_BUCKET => StoreError::Refused(
            url,
            format!(
                "{cause}. Files of a result are stored by multipart uploads, since only those can be \
                 stopped once a job has ended; use a store that has them, and a user who may list and abort them"
            ),
        ),
        error => error,
    }
}

/// Whether the `cause` of a refusal is that the store has no such request, or not with these headers.
fn is_unsupported(cause: &str) -> bool {
    ["400 Invalid", "405 ", "501 "]
        .iter()
        .any(|status| cause.starts_with(status))
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use super::*;
    use crate::Stores;

    /// The writer hears a yes, and is held up until its upload has been revoked.
    #[tokio::test]
    async fn a_revoked_write_lands_only_if_it_is_wanted_again() {
        for (name, is_wanted_again) in [("a.b", false), ("k=1/a.b", false), ("a.b", true)] {
            let folder = tempfile::tempdir().unwrap();
            let location = folder.path().to_str().unwrap().parse().unwrap();
            let store = Stores::local(Duration::from_secs(60), Box::new(drop)).open(&location);
            let asked = AtomicU32::new(0);
            let is_wanted = || async {
                match asked.fetch_add(1, Relaxed) {
                    0 => store.revoke(|it| it == name).await.map(|()| true),
                    _ => Ok(is_wanted_again),
                }
            };
            let payload = &vec![7].into();
            let written = store
                .create_revocably(name, payload, None, is_wanted, |it| async move {
                    it.send(payload).await
                })
                .await;
            assert_eq!(written.unwrap().is_some(), is_wanted_again);
            let files = store
                .objects("")
                .await
                .unwrap()
                .into_iter()
                .map(|it| it.path);
            assert!(files.eq(is_wanted_again.then_some(name)));
        }
    }
}
