//! A record that one driver at a time keeps rewriting, on the condition that nobody else has.
//!
//! Such a write is its driver's sign of life. So one that hangs is sent again beside itself. All tries have the
//! same bytes and the same condition, and at most one takes effect.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::Serialize;
use serde::de::DeserializeOwned;
use skysort_core::formats::sealed::seal;
use skysort_core::relay::{BEAT, Slowness, Version};
use tokio::time::{Instant, timeout};

use crate::commit::read_if_sound;
use crate::store::{Condition, Payload, Store, StoreError, Written};

/// The most tries of one write that are under way at once.
const MOST_TRIES: usize = 8;

/// A record that says who has written it.
pub(super) trait Signed: Serialize + DeserializeOwned {
    fn version(&self) -> Version;
}

pub(super) struct Seat {
    store: Store,
    name: String,
    /// Of the record as it was last seen, if there was one.
    pub etag: Option<String>,
    slowness: Slowness,
}

impl Seat {
    pub fn new(store: Store, name: String, etag: Option<String>) -> Self {
        Self {
            store,
            name,
            etag,
            slowness: Slowness::default(),
        }
    }

    /// Stores `record`, unless another driver has taken the seat or it has been deleted.
    pub async fn hold<T: Signed>(&mut self, record: &T) -> Result<bool, StoreError> {
        let (sent, own) = (Instant::now(), record.version());
        let payload = Payload {
            durable: false,
            ..seal(record).into()
        };
        loop {
            let (etag, stored) = match self.write(&payload).await? {
                Written::Stored { etag } => (Some(etag), Some(own)),
                // Another try may have taken effect, or an earlier write whose reply was lost.
                Written::Conflict => {
                    let head = self.store.head(&self.name).await?;
                    let stored = read_if_sound::<T>(&self.store, &self.name).await?;
                    (head.map(|it| it.etag), stored.as_ref().map(T::version))
                }
                Written::Missing => (None, None),
            };
            if etag.is_none() || stored.is_none_or(|it| it.0 != own.0) {
                return Ok(false);
            }
            self.etag = etag;
            if stored == Some(own) {
                self.slowness.note(sent.elapsed());
                return Ok(true);
            }
        }
    }

    async fn write(&self, payload: &Payload) -> Result<Written, StoreError> {
        let condition = (self.etag.clone()).map_or(Condition::Absent, Condition::Matches);
        let mut tries = FuturesUnordered::new();
        loop {
            // A spare try to create the record could land after its deletion.
            if tries.is_empty() || self.etag.is_some() && tries.len() < MOST_TRIES {
                tries.push(self.store.write(&self.name, payload, &condition));
            }
            if let Ok(Some(written)) =
                timeout(self.slowness.stretch(BEAT * 3 / 2), tries.next()).await
            {
                return written;
            }
        }
    }
}
