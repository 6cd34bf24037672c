//! The store behind the S3 protocol: one flat, ordered space of names, spread over the fleet's
//! shards.
//!
//! A name hashes to one [`Shard`], which holds its bytes and decides its conditional writes. Each
//! shard reports its changes to its [`Index`] before it acknowledges them, so that a listing takes
//! one call for a hundred shards or so. [`Store`] is how any process of the fleet uses them.

mod blobs;
mod disk;
mod index;
mod journal;
mod layout;
mod limits;
mod shard;
mod table;

use std::{
    collections::BTreeMap,
    ops::Range,
    path::Path,
    sync::Arc,
    time::{Duration, SystemTime},
};

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use http_body::Frame;
use http_body_util::StreamBody;
use s3s::Body;
use serde::de::DeserializeOwned;
use twox_hash::XxHash3_64;

pub use self::{
    blobs::{Blobs, Chunks},
    layout::Layout,
    limits::{Limiter, Partition, RateLimits},
};
use self::{index::Index, shard::Shard};
use crate::{
    entry::{Action, BlobId, Change, Changed, Condition, Entry, PartTable, Put, Summary},
    fleet::Fleet,
    messages::{Call, Errand, Page, Query},
    refusal::{Refusal, Result},
};

/// A paused shard keeps its connections open and never answers.
const OPEN_TIMEOUT: Duration = Duration::from_secs(20);

/// What a member that holds objects keeps.
pub struct Storage {
    pub shard: Arc<Shard>,
    pub index: Arc<Index>,
}

impl Storage {
    pub fn open(
        dir: &Path,
        durable: bool,
        fleet: Arc<Fleet>,
        layout: Layout,
        blobs: Arc<Blobs>,
    ) -> anyhow::Result<Self> {
        let number = fleet
            .stores()
            .partition_point(|&member| member < fleet.me());
        Ok(Self {
            shard: Arc::new(Shard::open(
                dir.into(),
                durable,
                fleet,
                layout,
                number,
                blobs,
            )?),
            index: Arc::new(Index::open(dir, layout, number)?),
        })
    }
}

pub struct Store {
    fleet: Arc<Fleet>,
    layout: Layout,
    /// This machine's blobs, which all its processes read and write directly.
    blobs: Arc<Blobs>,
}

impl Store {
    pub fn new(fleet: Arc<Fleet>, layout: Layout, blobs: Arc<Blobs>) -> Self {
        Self {
            fleet,
            layout,
            blobs,
        }
    }

    fn owner(&self, name: &str) -> usize {
        let stores = self.fleet.stores();
        stores[(XxHash3_64::oneshot(name.as_bytes()) % stores.len() as u64) as usize]
    }

    /// The current entry, or the given version.
    pub async fn stat(&self, name: &str, version: Option<&str>) -> Result<Option<Entry>> {
        let call = Call::Stat {
            name: name.to_owned(),
            version: version.map(str::to_owned),
        };
        self.fleet.call(self.owner(name), &call).await
    }

    pub async fn list(&self, query: Query) -> Result<Page> {
        let call = Call::List(query.clone());
        let indexes = &self.fleet.stores()[..self.layout.indexes];
        let pages =
            try_join_all(indexes.iter().map(|&member| self.fleet.call(member, &call))).await?;
        Ok(index::merge(pages, &query))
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

    /// Stores the object once `chunks` has ended well and the condition holds; otherwise nothing
    /// changes.
    pub async fn put(&self, put: Put, chunks: Chunks) -> Result<Summary> {
        match self.owner(&put.name) {
            owner if owner == self.fleet.me() => self.put_here(put, chunks).await,
            owner => {
                self.fleet
                    .ask(owner, &Errand::Put(Box::new(put)), into_body(chunks))
                    .await
            }
        }
    }

    pub async fn put_here(&self, put: Put, chunks: Chunks) -> Result<Summary> {
        let written = self
            .blobs
            .write(chunks, put.algorithm, put.corrupt_at)
            .await?;
        let mut summary = Summary {
            bytes: written.bytes,
            // The suffix of a multipart upload tells clients that this ETag is not an MD5.
            etag: format!("{:032x}-1", written.hash),
            modified: SystemTime::now(),
            checksum: written.checksum,
            storage_class: put.storage_class,
            version: None,
            is_delete_marker: false,
        };
        let mut part_table = None;
        if let Some(assembly) = put.assembly {
            part_table = Some(PartTable {
                parts: assembly.parts,
                bytes: written.bytes - assembly.bytes,
            });
            summary.bytes = assembly.bytes;
            summary.etag = assembly.etag;
            summary.checksum = assembly.checksum;
        }
        let entry = Entry {
            blob: written.blob,
            summary: summary.clone(),
            labels: put.labels,
            part_table,
        };
        let change = Change {
            name: put.name,
            condition: put.condition,
            action: Action::Store(Box::new(entry)),
            versioned: put.versioned,
        };
        summary.version = self.change(vec![change]).await?.remove(0).version;
        Ok(summary)
    }

    /// Takes each change to its shard, and returns what came of them, in order.
    pub async fn change(&self, changes: Vec<Change>) -> Result<Vec<Changed>> {
        let mut outcomes = vec![Changed::default(); changes.len()];
        let mut by_owner = BTreeMap::<usize, (Vec<usize>, Vec<Change>)>::new();
        for (place, change) in changes.into_iter().enumerate() {
            let (places, changes) = by_owner.entry(self.owner(&change.name)).or_default();
            places.push(place);
            changes.push(change);
        }
        let calls = by_owner
            .into_iter()
            .map(async |(owner, (places, changes))| {
                let changed: Vec<Changed> = self.fleet.call(owner, &Call::Change(changes)).await?;
                Ok::<_, Refusal>(places.into_iter().zip(changed))
            });
        for (place, changed) in try_join_all(calls).await?.into_iter().flatten() {
            outcomes[place] = changed;
        }
        Ok(outcomes)
    }

    /// Stores one of the store's own records.
    pub async fn put_record(
        &self,
        name: String,
        condition: Condition,
        json: Vec<u8>,
    ) -> Result<()> {
        let put = Put {
            name,
            condition,
            ..Put::default()
        };
        self.put(put, stream::iter([Ok(json.into())]).boxed())
            .await
            .map(drop)
    }

    /// Gives `None` if the record is missing or empty.
    pub async fn get_record<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        match self.stat(name, None).await? {
            Some(entry) if entry.summary.bytes > 0 => {
                self.read_json(name, &entry, 0..entry.summary.bytes).await
            }
            _ => Ok(None),
        }
    }

    /// If the entry has been replaced since it was looked up, the client is told to ask again.
    pub async fn read_json<T: DeserializeOwned>(
        &self,
        name: &str,
        entry: &Entry,
        range: Range<u64>,
    ) -> Result<T> {
        let chunks = self
            .read(name, entry, range)
            .await
            .map_err(Refusal::unavailable)?;
        let json = chunks.map_ok(Vec::from).try_concat().await?;
        serde_json::from_slice(&json).map_err(Refusal::unavailable)
    }
}

pub fn into_body(chunks: Chunks) -> Body {
    Body::http_body_unsync(StreamBody::new(chunks.map_ok(Frame::data)))
}
