//! Copies of the small records that a driver has read, which it can hand on as one object.
//!
//! A job's records grow with its drivers and its deaths, and a shift does not. With the copies, a
//! reading that outlasts a shift goes on in the next. A copy counts only while a listing shows its ETag.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use skysort_core::formats::sealed::unseal;
use tokio::time::Instant;

use super::Result;
use crate::commit::read_if_sound;
use crate::store::{END, Object, Store, StoreError, optional};

/// A driver's link moves this much in under a second.
const MOST_BYTES: usize = 32 << 20;

tokio::task_local! {
    static CURRENT: Copies;
}

/// One driver's copies, which its clones share. By default it keeps none.
#[derive(Clone, Default)]
pub(in crate::driver) struct Copies(Option<Arc<Mutex<State>>>);

/// Copies as they are handed on: each record's ETag and text, by its name.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(in crate::driver) struct Bundle(BTreeMap<String, (String, String)>);

struct State {
    bundle: Bundle,
    bytes: usize,
    /// Whether the relay has had to hand copies on. Until then, every read asks the store.
    are_needed: bool,
    /// The time that it took to read those that have not been handed on.
    unsaved: Duration,
    /// When the last of those reads ended.
    last_read: Instant,
}

impl Copies {
    /// Those of a driver in a function, with any that it has `inherited`.
    pub fn new(inherited: Option<Bundle>) -> Self {
        let (are_needed, bundle) = (inherited.is_some(), inherited.unwrap_or_default());
        Self(Some(Arc::new(Mutex::new(State {
            bytes: bundle.0.values().map(|(_, text)| text.len()).sum(),
            bundle,
            are_needed,
            unsaved: Duration::ZERO,
            last_read: Instant::now(),
        }))))
    }

    /// Has all the [`Sessions`](super::Sessions) that `work` makes read through these.
    pub fn serve<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        CURRENT.scope(self, work)
    }

    pub(super) fn current() -> Self {
        CURRENT.try_with(Self::clone).unwrap_or_default()
    }

    /// All of them, if those that are new since the last bundle have taken this `time` to read.
    pub fn bundle_after(&self, time: Duration) -> Option<Bundle> {
        let mut state = self.state().filter(|it| it.unsaved >= time)?;
        (state.unsaved, state.are_needed) = (Duration::ZERO, true);
        Some(state.bundle.clone())
    }

    /// Does what [`read_if_sound`] does, for a `listed` record.
    pub(super) async fn read<T: DeserializeOwned>(
        &self,
        store: &Store,
        listed: &Object,
    ) -> Result<Option<T>> {
        if self.0.is_none() {
            return read_if_sound(store, &listed.path).await;
        }
        if let Some(record) = self.find(listed) {
            return Ok(Some(record));
        }
        let started = Instant::now();
        let parse = |bytes: &[u8]| {
            unseal(bytes).map(|record| (record, String::from_utf8_lossy(bytes).into_owned()))
        };
        let found = match store.fetch(&listed.path, 0..END, parse).await {
            Err(StoreError::Damaged(..)) => None,
            other => optional(other)?,
        };
        Ok(found.map(|(record, text)| {
            self.keep(listed, text, started);
            record
        }))
    }

    fn find<T: DeserializeOwned>(&self, listed: &Object) -> Option<T> {
        let state = self.state().filter(|it| it.are_needed)?;
        let (etag, text) = state.bundle.0.get(&listed.path)?;
        (*etag == listed.etag).then(|| unseal(text.as_bytes()).ok())?
    }

    /// Keeps the `text` of a read that `started` then. Reads that overlap count their time once.
    fn keep(&self, listed: &Object, text: String, started: Instant) {
        let Some(mut state) = self
            .state()
            .filter(|it| it.bytes + text.len() <= MOST_BYTES)
        else {
            return;
        };
        let since = std::mem::replace(&mut state.last_read, Instant::now()).max(started);
        state.unsaved += since.elapsed();
        state.bytes += text.len();
        let copy = (listed.etag.clone(), text);
        if let Some((_, older)) = state.bundle.0.insert(listed.path.clone(), copy) {
            state.bytes -= older.len();
        }
    }

    fn state(&self) -> Option<MutexGuard<'_, State>> {
        let state = self.0.as_ref()?;
        Some(state.lock().unwrap_or_else(PoisonError::into_inner))
    }
}

#[cfg(test)]
mod tests {
    use skysort_core::formats::sealed::seal;

    use super::*;
    use crate::store::{Condition, Stores};

    #[tokio::test]
    async fn a_copy_counts_only_while_a_listing_shows_its_etag() {
        let folder = tempfile::tempdir().unwrap();
        let location = folder.path().to_str().unwrap().parse().unwrap();
        let store = Stores::local(Duration::from_secs(600), Box::new(drop)).open(&location);
        let put = async |value: u32| {
            let payload = seal(&value).into();
            store
                .put("record", &payload, &Condition::Any)
                .await
                .unwrap();
            store.objects("record").await.unwrap().remove(0)
        };
        let (first, older) = (Copies::new(None), put(1).await);
        assert_eq!(first.read(&store, &older).await.unwrap(), Some(1));

        let (second, newer) = (
            Copies::new(first.bundle_after(Duration::ZERO)),
            put(200).await,
        );
        assert_eq!(second.read(&store, &older).await.unwrap(), Some(1));
        assert_eq!(second.read(&store, &newer).await.unwrap(), Some(200));
    }
}
