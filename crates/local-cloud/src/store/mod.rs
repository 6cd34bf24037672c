//! The store behind the S3 protocol: one flat, ordered space of names, spread over the fleet's
//! stores.
//!
//! With one copy of each object, a name hashes to one `shard`, which holds its bytes and decides its conditional writes. Each
//! shard reports its changes to its `index` before it acknowledges them, so that a listing takes
//! one call for a hundred shards or so. With several `copies`, a group of stores does both jobs.
//! [`Store`] is how any process of the fleet uses either, and [`Storage`] is what one store keeps.

mod blobs;
mod clock;
mod copies;
mod disk;
mod folder_lock;
mod index;
mod journal;
mod layout;
mod limits;
mod listing;
mod reading;
mod shard;
mod stalls;
mod storage;
mod table;
mod watermark;

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::Arc,
    time::{Duration, SystemTime},
};

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use http_body::Frame;
use http_body_util::StreamBody;
use s3s::Body;
use serde::de::DeserializeOwned;

pub use self::{
    blobs::{Blobs, Chunks},
    limits::{Limiter, Partition, RateLimits},
    storage::Storage,
};
use self::{
    copies::{Copies, Placement},
    layout::{Layout, home_of},
    reading::Reading,
};
use crate::{
    entry::{Action, BlobId, Change, Changed, Condition, Entry, PartTable, Put, Summary},
    fleet::{Fleet, json},
    messages::{Call, Errand, Extent, Page, Query, Reader, Recipe},
    refusal::{Refusal, Result},
    setup::Setup,
};

const UPLOAD_PING_PERIOD: Duration = Duration::from_secs(5);

pub struct Store {
    fleet: Arc<Fleet>,
    scheme: Scheme,
    /// This machine's blobs, which all its processes read and write directly.
    blobs: Arc<Blobs>,
}

/// How names are spread over the stores.
enum Scheme {
    Single(Layout),
    Copies(Arc<Copies>),
}

impl Store {
    pub fn new(setup: &Setup, fleet: Arc<Fleet>, blobs: Arc<Blobs>) -> Self {
        let (stores, per_index) = (fleet.stores().len(), setup.stores_per_index);
        let scheme = match setup.copies {
            1 => Scheme::Single(Layout::new(stores, per_index)),
            copies => {
                let conditions = &setup.options.conditions;
                let placement = Placement::new(stores, per_index, copies, conditions);
                Scheme::Copies(Arc::new(Copies::new(fleet.clone(), placement)))
            }
        };
        Self {
            fleet,
            scheme,
            blobs,
        }
    }

    /// Waits until this process may answer clients.
    pub async fn caught_up(&self) -> Result<()> {
        match &self.scheme {
            Scheme::Single(_) => Ok(()),
            Scheme::Copies(copies) => copies.caught_up().await,
        }
    }

    pub fn is_caught_up(&self) -> bool {
        match &self.scheme {
            Scheme::Single(_) => true,
            Scheme::Copies(copies) => copies.is_caught_up(),
        }
    }

    /// The number of the shard or the group that decides about `name`.
    fn owner(&self, name: &str) -> usize {
        let home = home_of(name, self.fleet.stores().len());
        match &self.scheme {
            Scheme::Single(_) => home,
            Scheme::Copies(copies) => copies.placement.group_of(home),
        }
    }

    async fn consult<R: DeserializeOwned>(&self, owner: usize, call: &Call) -> Result<R> {
        match &self.scheme {
            Scheme::Single(_) => self.fleet.call(self.fleet.stores()[owner], call).await,
            Scheme::Copies(copies) => Box::pin(copies.consult(owner, call)).await,
        }
    }

    /// The current entry, or the given version.
    pub async fn stat(&self, name: &str, version: Option<&str>) -> Result<Option<Entry>> {
        let call = Call::Stat {
            name: name.to_owned(),
            version: version.map(str::to_owned),
        };
        self.consult(self.owner(name), &call).await
    }

    pub async fn list(&self, query: Query) -> Result<Page> {
        let call = Call::List(query.clone());
        let indexes = match &self.scheme {
            Scheme::Single(layout) => layout.indexes,
            Scheme::Copies(copies) => copies.placement.groups,
        };
        let pages = try_join_all((0..indexes).map(|index| self.consult(index, &call))).await?;
        Ok(listing::merge(pages, &query))
    }

    /// Every name that starts with `prefix`.
    pub async fn list_all(&self, prefix: String) -> Result<Vec<(String, Summary)>> {
        Ok(self.list(everything_under(prefix)).await?.objects)
    }

    /// The same, and the names of their noncurrent versions.
    pub async fn list_versions(&self, prefix: String) -> Result<Vec<(String, Summary)>> {
        let query = Query {
            with_history: true,
            ..everything_under(prefix)
        };
        Ok(self.list(query).await?.objects)
    }

    /// What a listing would show for `name`. With one copy the index is asked, which answers even
    /// while the name's shard is down.
    pub async fn summary(&self, name: &str) -> Result<Option<Summary>> {
        Ok(match self.scheme {
            Scheme::Single(_) => (self.list_all(name.to_owned()).await?.into_iter())
                .find_map(|(listed, summary)| (listed == name).then_some(summary)),
            Scheme::Copies(_) => self.stat(name, None).await?.map(|entry| entry.summary),
        })
    }

    pub fn extent(&self, name: &str, entry: &Entry, range: Range<u64>) -> Extent {
        Extent {
            blob: entry.blob,
            range,
            holders: match self.scheme {
                Scheme::Single(_) => vec![self.owner(name)],
                Scheme::Copies(_) => entry.holders.clone(),
            },
            reader: Reader::Client,
        }
    }

    /// Fails with `NoSuchKey` if the entry has been replaced or deleted since it was looked up.
    pub async fn read(&self, extent: Extent) -> Result<Chunks> {
        let reading = Reading {
            fleet: self.fleet.clone(),
            blobs: self.blobs.clone(),
            blob: extent.blob,
            range: extent.range,
            holders: extent.holders.into_iter(),
            reader: extent.reader,
        };
        reading.start().await
    }

    pub async fn read_here(
        &self,
        blob: BlobId,
        range: Range<u64>,
        reader: Reader,
    ) -> Result<Chunks> {
        self.blobs.read(blob, range, reader).await
    }

    /// Stores the object once `chunks` has ended well and the condition holds; otherwise nothing
    /// changes.
    pub async fn put(&self, put: Put, chunks: Chunks) -> Result<Summary> {
        match self.taker(&put.name).await? {
            member if member == self.fleet.me() => self.put_here(put, chunks).await,
            member => {
                let errand = Errand::Put(Box::new(put));
                tokio::select! {
                    stored = self.fleet.ask(member, &errand, into_body(chunks)) => stored,
                    refusal = self.until_unreachable(member) => Err(refusal),
                }
            }
        }
    }

    /// Stores the bytes of `recipe`, which go straight from store to store. Fails as `read` does.
    pub async fn copy(&self, put: Put, recipe: Recipe) -> Result<Summary> {
        let member = self.taker(&put.name).await?;
        let errand = Errand::Copy(Box::new(put));
        self.fleet.ask(member, &errand, json(recipe)).await
    }

    pub async fn copy_here(self: &Arc<Self>, put: Put, recipe: Recipe) -> Result<Summary> {
        let (store, reader) = (self.clone(), Reader::Store);
        let bodies = stream::iter(recipe.extents).then(move |extent| {
            let store = store.clone();
            async move { store.read(Extent { reader, ..extent }).await }
        });
        let ending = stream::iter([Ok(recipe.ending.into())]);
        self.put_here(put, bodies.try_flatten().chain(ending).boxed())
            .await
    }

    /// The member that is to take the bytes of a new object.
    async fn taker(&self, name: &str) -> Result<usize> {
        let store = match &self.scheme {
            Scheme::Single(_) => self.owner(name),
            Scheme::Copies(copies) => Box::pin(copies.first_holder(name)).await?,
        };
        Ok(self.fleet.stores()[store])
    }

    /// An upload's own connection has no pings, and would wait for ever for a store that is frozen
    /// or cut off.
    async fn until_unreachable(&self, member: usize) -> Refusal {
        loop {
            tokio::time::sleep(UPLOAD_PING_PERIOD).await;
            if let Err(refusal) = self.fleet.call::<()>(member, &Call::Ping).await {
                return Refusal::unavailable(refusal);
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
            opened: None,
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
            summary.opened = assembly.opened;
            summary.bytes = assembly.bytes;
            summary.etag = assembly.etag;
            summary.checksum = assembly.checksum;
        }
        let holders = match &self.scheme {
            Scheme::Single(_) => Vec::new(),
            Scheme::Copies(copies) => {
                let spreading = Box::pin(copies.spread(&put.name, written.blob, written.bytes));
                (spreading.await).inspect_err(|_| self.blobs.discard([written.blob]))?
            }
        };
        let entry = Entry {
            blob: written.blob,
            summary: summary.clone(),
            labels: put.labels,
            part_table,
            holders: holders.iter().map(|holder| holder.store).collect(),
            lost_by: Vec::new(),
        };
        let change = Change {
            name: put.name,
            condition: put.condition,
            action: Action::Store(Box::new(entry)),
            versioned: put.versioned,
            holders,
        };
        summary.version = self.change(vec![change]).await?.remove(0).version;
        Ok(summary)
    }

    /// Takes each change to its owner, and returns what came of them, in order.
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
                let changed: Vec<Changed> = self.consult(owner, &Call::Change(changes)).await?;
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
            .read(self.extent(name, entry, range))
            .await
            .map_err(Refusal::unavailable)?;
        let json = chunks.map_ok(Vec::from).try_concat().await?;
        serde_json::from_slice(&json).map_err(Refusal::unavailable)
    }
}

fn everything_under(prefix: String) -> Query {
    Query {
        prefix,
        limit: usize::MAX,
        ..Query::default()
    }
}

pub fn into_body(chunks: Chunks) -> Body {
    Body::http_body_unsync(StreamBody::new(chunks.map_ok(Frame::data)))
}
