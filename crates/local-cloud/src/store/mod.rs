//! The store behind the S3 protocol: one flat, ordered space of names, spread over the fleet's shards.
//!
//! A name hashes to one [`Shard`], which holds its bytes and decides its conditional writes. Each shard reports its
//! changes to the [`Index`] before it acknowledges them, so that a listing is one call however many shards there are.
//! [`Store`] is how any process of the fleet uses them.

mod blobs;
mod index;
mod journal;
mod limits;
mod shard;

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream::BoxStream};
use http_body::Frame;
use http_body_util::StreamBody;
use s3s::Body;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

pub use self::{
    blobs::{BlobId, Blobs},
    index::{Index, Page, Query, Report},
    limits::{Access, Charge, Limiter, RateLimits},
    shard::Shard,
};
use crate::{
    Fleet,
    member::{Call, Errand},
    refusal::{Refusal, Result},
};

/// A paused shard keeps its connections open and never answers.
const OPEN_TIMEOUT: Duration = Duration::from_secs(20);

pub type Chunks = BoxStream<'static, Result<Bytes>>;

/// What a listing shows of an object.
#[derive(Clone, Deserialize, Serialize)]
pub struct Summary {
    pub bytes: u64,
    pub etag: String,
    pub crc64: u64,
    pub modified: SystemTime,
}

/// What a client stores beside an object's bytes.
#[derive(Clone, Default, Deserialize, Serialize)]
pub struct Labels {
    pub content_type: Option<String>,
    pub metadata: BTreeMap<String, String>,
}

/// A stored object.
#[derive(Clone, Deserialize, Serialize)]
pub struct Entry {
    pub blob: BlobId,
    pub summary: Summary,
    pub labels: Labels,
}

/// What must be stored under a name for a change to go ahead.
#[derive(Clone, Default, Deserialize, Serialize)]
pub enum Condition {
    #[default]
    Always,
    Absent,
    Present,
    ETag(String),
}

/// Stores an entry under a name, or with `None` deletes the name.
#[derive(Deserialize, Serialize)]
pub struct Change {
    pub name: String,
    pub condition: Condition,
    pub entry: Option<Entry>,
}

/// An upload, less its bytes.
#[derive(Clone, Default, Deserialize, Serialize)]
pub struct Put {
    pub name: String,
    pub condition: Condition,
    pub labels: Labels,
    /// A byte to damage on the disk, once the ETag is known.
    pub corrupt_at: Option<u64>,
}

pub struct Store {
    fleet: Arc<Fleet>,
    /// This machine's blobs, which all its processes read and write directly.
    blobs: Arc<Blobs>,
}

impl Store {
    pub fn new(fleet: Arc<Fleet>, blobs: Arc<Blobs>) -> Self {
        Self { fleet, blobs }
    }

    fn owner(&self, name: &str) -> usize {
        let stores = self.fleet.stores();
        stores[(XxHash3_64::oneshot(name.as_bytes()) % stores.len() as u64) as usize]
    }

    pub async fn stat(&self, name: &str) -> Result<Option<Entry>> {
        self.fleet
            .call(self.owner(name), &Call::Stat(name.to_owned()))
            .await
    }

    pub async fn list(&self, query: Query) -> Result<Page> {
        self.fleet
            .call(self.fleet.stores()[0], &Call::List(query))
            .await
    }

    /// Every name that starts with `prefix`.
    pub async fn list_all(&self, prefix: String) -> Result<Vec<(String, Summary)>> {
        Ok(self
            .list(Query {
                prefix,
                limit: usize::MAX,
                ..Query::default()
            })
            .await?
            .objects)
    }

    /// Fails with `NoSuchKey` if the entry has been replaced or deleted since it was looked up.
    pub async fn read(&self, name: &str, entry: &Entry, range: Range<u64>) -> Result<Chunks> {
        let owner = self.owner(name);
        if owner == self.fleet.me() {
            return self.read_here(entry.blob, range).await;
        }
        let errand = Errand::Read(entry.blob, range);
        let opening =
            tokio::time::timeout(OPEN_TIMEOUT, self.fleet.open(owner, &errand, Body::empty()));
        Ok(opening
            .await
            .map_err(Refusal::unavailable)??
            .map_err(Refusal::unavailable)
            .boxed())
    }

    pub async fn read_here(&self, blob: BlobId, range: Range<u64>) -> Result<Chunks> {
        self.blobs.read(blob, range).await
    }

    /// Stores the object once `chunks` has ended well and the condition holds; otherwise nothing changes.
    pub async fn put(&self, put: Put, chunks: Chunks) -> Result<Summary> {
        match self.owner(&put.name) {
            owner if owner == self.fleet.me() => self.put_here(put, chunks).await,
            owner => {
                self.fleet
                    .ask(owner, &Errand::Put(put), into_body(chunks))
                    .await
            }
        }
    }

    pub async fn put_here(&self, put: Put, chunks: Chunks) -> Result<Summary> {
        let (blob, summary) = self.blobs.write(chunks, put.corrupt_at).await?;
        let entry = Some(Entry {
            blob,
            summary: summary.clone(),
            labels: put.labels,
        });
        self.change(
            self.fleet.me(),
            vec![Change {
                name: put.name,
                condition: put.condition,
                entry,
            }],
        )
        .await?;
        Ok(summary)
    }

    pub async fn delete(
        &self,
        names: impl IntoIterator<Item = String>,
        condition: Condition,
    ) -> Result<()> {
        let mut by_owner = BTreeMap::<usize, Vec<Change>>::new();
        for name in names {
            let changes = by_owner.entry(self.owner(&name)).or_default();
            changes.push(Change {
                name,
                condition: condition.clone(),
                entry: None,
            });
        }
        try_join_all(
            by_owner
                .into_iter()
                .map(|(owner, changes)| self.change(owner, changes)),
        )
        .await
        .map(drop)
    }

    async fn change(&self, owner: usize, changes: Vec<Change>) -> Result<()> {
        self.fleet.call(owner, &Call::Change(changes)).await
    }
}

pub fn into_body(chunks: Chunks) -> Body {
    Body::http_body_unsync(StreamBody::new(chunks.map_ok(Frame::data)))
}

/// Runs disk work off the threads that serve sockets.
async fn on_disk<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await?
}
