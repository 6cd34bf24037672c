//! The store: a folder of objects, in S3 or on this machine, behind requests that are retried and counted.

mod backend;
mod crc;
mod files;
mod location;
mod object;
mod reader;
mod retry;
mod s3;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

pub use backend::{Backend, Body, Download, END, Fault, ReadBody};
pub(crate) use crc::CrcCheck;
use futures::{StreamExt, TryStreamExt, stream};
use location::Address;
pub use location::Location;
pub use object::{Condition, Crc, Head, Object, Page, Part, Payload, Query, Written};
pub use reader::Reader;
pub use retry::Notify;
use retry::{Backoff, Op, Retrier};
use skysort_core::conduct::{PAGES_AT_ONCE, READS_OF_DAMAGE};
use skysort_core::cost::Usage;
use skysort_core::formats::Damage;
use skysort_core::input::InputFile;
use skysort_core::names::{JobId, Series};
use skysort_core::records::{Layout, Summary, Suspect};

/// The most keys in a page of a listing, and in a bulk delete.
const PAGE_KEYS: u32 = 1000;

/// Why a request failed for good. Each names its object.
#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    /// There is no such object.
    #[error("{0} does not exist")]
    Missing(String),
    /// It no longer has the ETag that it was asked for by.
    #[error("{0} has changed since it was listed")]
    Changed(String),
    /// Its bytes are wrong each time that they are read.
    #[error("{0} is damaged: {1}")]
    Damaged(String, String),
    /// The store will not do it until a person acts.
    #[error("{0}: {1}")]
    Refused(String, String),
    /// The store did not serve it within the patience.
    #[error("{0}")]
    Unavailable(String),
}

type Result<T> = std::result::Result<T, StoreError>;

/// Gives the backend of a folder.
type Backends = dyn Fn(&Location) -> Arc<dyn Backend> + Send + Sync;

/// Opens folders that share one client, one retry policy and one count of requests.
#[derive(Clone)]
pub struct Stores {
    backends: Arc<Backends>,
    retrier: Arc<Retrier>,
}

impl Stores {
    /// Without a client, only local folders can be opened.
    pub fn new(s3: Option<aws_sdk_s3::Client>, patience: Duration, notify: Notify) -> Self {
        let backends = move |folder: &Location| -> Arc<dyn Backend> {
            match folder.0.clone() {
                Address::Path(root) => Arc::new(files::Files { root: root.into() }),
                Address::S3 { bucket, key } => Arc::new(s3::S3 {
                    client: s3
                        .clone()
                        .expect("a job's locations are all in S3 or all local"),
                    bucket,
                    prefix: key,
                }),
            }
        };
        Self::with_backends(backends, patience, notify, rand::random())
    }

    /// Stores over any kind of storage. `backends` is given a folder, whose text ends with a slash.
    /// With the same `seed`, and tokio's clock paused, the same answers lead to the same requests.
    pub fn with_backends(
        backends: impl Fn(&Location) -> Arc<dyn Backend> + Send + Sync + 'static,
        patience: Duration,
        notify: Notify,
        seed: u64,
    ) -> Self {
        Self {
            backends: Arc::new(backends),
            retrier: Arc::new(Retrier::new(patience, notify, seed)),
        }
    }

    /// The folder of this name.
    pub fn open(&self, folder: &Location) -> Store {
        let folder = folder.as_folder();
        let backend = (self.backends)(&folder);
        Store {
            backend,
            retrier: self.retrier.clone(),
            folder: folder.to_string().into(),
        }
    }

    /// The requests made so far.
    pub fn usage(&self) -> Usage {
        self.retrier.usage()
    }
}

/// One folder. Names are relative to it.
#[derive(Clone)]
pub struct Store {
    backend: Arc<dyn Backend>,
    retrier: Arc<Retrier>,
    folder: Arc<str>,
}

impl Store {
    /// The full name of an object, or with no name, of the folder.
    pub fn url(&self, name: &str) -> String {
        format!("{}{name}", self.folder)
    }

    /// Starts to read `range`, which may reach past the end, of an object that must have `etag` throughout.
    pub async fn open(&self, name: &str, range: Range<u64>, etag: Option<&str>) -> Result<Reader> {
        Reader::open(
            self.clone(),
            name.to_owned(),
            range,
            etag.map(str::to_owned),
        )
        .await
    }

    /// Reads and parses `range`. Bytes that do not parse may have been damaged on the way, so they are read again.
    pub async fn fetch<T>(
        &self,
        name: &str,
        range: Range<u64>,
        parse: impl Fn(&[u8]) -> std::result::Result<T, Damage>,
    ) -> Result<T> {
        let mut reads = 0;
        loop {
            reads += 1;
            match parse(
                &self
                    .open(name, range.clone(), None)
                    .await?
                    .read_to_end()
                    .await?,
            ) {
                Ok(value) => return Ok(value),
                Err(damage) if reads == READS_OF_DAMAGE => {
                    return Err(StoreError::Damaged(self.url(name), damage.to_string()));
                }
                Err(_) => {}
            }
        }
    }

    /// What a file plainly is, if that is not records.
    pub async fn foreign_format(
        &self,
        layout: &Layout,
        name: &str,
        etag: &str,
    ) -> Result<Option<String>> {
        let Some(suspect) = Suspect::by_name(name) else {
            return Ok(None);
        };
        let start = self
            .open(name, 0..Suspect::evidence_bytes(layout), Some(etag))
            .await?
            .read_to_end()
            .await?;
        let complaint = |what| {
            format!(
                "{} is {what}; skysort sorts only plain fixed-width records",
                self.url(name)
            )
        };
        Ok(suspect.confirm(layout, &start).map(complaint))
    }

    /// Describes an object, if it exists.
    pub async fn head(&self, name: &str) -> Result<Option<Head>> {
        optional(
            self.retrier
                .run(Op::Get, || self.url(name), || self.backend.head(name))
                .await,
        )
    }

    /// The summary that a file of plain records was labelled with.
    pub async fn summary(&self, name: &str) -> Result<Summary> {
        let label = self
            .head(name)
            .await?
            .ok_or_else(|| StoreError::Missing(self.url(name)))?
            .label;
        let damaged = || StoreError::Damaged(self.url(name), "it has lost its summary".to_owned());
        label
            .and_then(|label| label.try_into().ok())
            .ok_or_else(damaged)
    }

    /// Each part's size and CRC, of an object that must have `etag`. Empty if the store keeps none.
    pub async fn parts(&self, name: &str, etag: &str) -> Result<Vec<Part>> {
        let mut parts = Vec::new();
        loop {
            let request = || self.backend.parts(name, etag, parts.len());
            let (page, more) = self
                .retrier
                .run(Op::Get, || self.url(name), request)
                .await?;
            parts.extend(page);
            if !more {
                return Ok(parts);
            }
        }
    }

    /// Like [`write`](Self::write), for a caller that needs to know only whether the object was stored.
    pub async fn put(&self, name: &str, payload: &Payload, condition: &Condition) -> Result<bool> {
        let written = self.write(name, payload, condition).await?;
        Ok(matches!(written, Written::Stored { .. }))
    }

    /// Writes an object if `condition` holds.
    pub async fn write(
        &self,
        name: &str,
        payload: &Payload,
        condition: &Condition,
    ) -> Result<Written> {
        let unanswered = AtomicBool::new(false);
        let put = || {
            Box::pin(async {
                if payload.abandon.is_cancelled() {
                    return Err(Fault::Refused("the upload was abandoned".to_owned()));
                }
                // Some stores refuse a create by closing the connection while its body is still being sent.
                if unanswered.load(Relaxed)
                    && matches!(condition, Condition::Absent)
                    && self.backend.head(name).await.is_ok()
                {
                    return Err(Fault::Condition);
                }
                let result = self.backend.put(name, payload, condition).await;
                unanswered.store(matches!(result, Err(Fault::Transient(_))), Relaxed);
                result
            }) as _
        };
        match self
            .retrier
            .run(
                Op::Put {
                    bytes: payload.bytes(),
                },
                || self.url(name),
                put,
            )
            .await
        {
            Ok(etag) => Ok(Written::Stored { etag }),
            Err(StoreError::Changed(_)) => Ok(Written::Conflict),
            Err(StoreError::Missing(_)) if matches!(condition, Condition::Matches(_)) => {
                Ok(Written::Missing)
            }
            Err(error) => Err(error),
        }
    }

    /// The page of a listing that `token` leads to, or the first. Its names are in bytewise order.
    pub async fn list_page(&self, query: &Query, token: Option<&str>) -> Result<Page> {
        let list = || self.backend.list(query, token);
        let mut page = self
            .retrier
            .run(Op::List, || self.url(&query.prefix), list)
            .await?;
        // The order of the input decides the order of equal keys, so it is not left to the store.
        page.objects.sort_unstable_by(|a, b| a.path.cmp(&b.path));
        page.folders.sort_unstable();
        Ok(page)
    }

    /// Every object whose name starts with `prefix`, in bytewise order.
    pub async fn list(&self, prefix: &str) -> Result<Vec<InputFile>> {
        self.list_until(
            Query {
                prefix: prefix.to_owned(),
                ..Query::default()
            },
            |_| false,
        )
        .await
    }

    /// The first object that is `wanted`.
    pub async fn find(&self, wanted: impl Fn(&InputFile) -> bool) -> Result<Option<InputFile>> {
        Ok(self
            .list_until(Query::default(), &wanted)
            .await?
            .into_iter()
            .find(wanted))
    }

    /// Which of `cells` are stored, in order. Names are known in advance, so the pages are fetched side by side.
    pub async fn stored(&self, job: JobId, series: Series, cells: Range<u32>) -> Result<Vec<u32>> {
        let end = cells.end;
        let page = async |start: u32| {
            let cells = start..end.min(start + PAGE_KEYS);
            let after = start.checked_sub(1).map(|before| series.name(job, before));
            let query = Query {
                prefix: series.prefix(job),
                after,
                limit: Some(cells.len() as u32),
                delimited: false,
            };
            let last = series.name(job, cells.end - 1);
            let files = self.list_until(query, |file| file.path >= last).await?;
            let found = files.iter().filter_map(|file| series.cell(job, &file.path));
            Ok(found
                .filter(|cell| cells.contains(cell))
                .collect::<Vec<_>>())
        };
        let pages: Vec<_> = cells.step_by(PAGE_KEYS as usize).map(page).collect();
        stream::iter(pages)
            .buffered(PAGES_AT_ONCE)
            .try_concat()
            .await
    }

    /// Deletes objects. One that is not there counts as deleted.
    pub async fn delete(&self, names: &[String]) -> Result<()> {
        let batches: Vec<_> = names
            .chunks(PAGE_KEYS as usize)
            .map(|batch| self.delete_batch(batch.to_vec()))
            .collect();
        stream::iter(batches)
            .buffer_unordered(4)
            .try_collect()
            .await
    }

    /// Deletes every object whose name starts with `prefix`, and returns how many there were.
    pub async fn delete_all(&self, prefix: &str) -> Result<u64> {
        let names: Vec<_> = self
            .list(prefix)
            .await?
            .into_iter()
            .map(|file| file.path)
            .collect();
        self.delete(&names).await?;
        self.tidy(prefix).await.map(|()| names.len() as u64)
    }

    /// Makes all that is in the folder durable, even if its writer died before it could.
    pub async fn flush(&self) -> Result<()> {
        self.retrier
            .run(Op::Chore, || self.url(""), || self.backend.flush())
            .await
    }

    /// Removes what was needed only while objects that start with `prefix` were being written.
    pub async fn tidy(&self, prefix: &str) -> Result<()> {
        self.retrier
            .run(Op::Chore, || self.url(prefix), || self.backend.tidy(prefix))
            .await
    }

    async fn get(&self, name: &str, range: Range<u64>, etag: Option<&str>) -> Result<Download> {
        self.retrier
            .run(
                Op::Get,
                || self.url(name),
                || self.backend.get(name, range.clone(), etag),
            )
            .await
    }

    /// Lists pages until one has an object that is `enough`. A page may be short, even empty, and not be the last.
    async fn list_until(
        &self,
        query: Query,
        enough: impl Fn(&InputFile) -> bool,
    ) -> Result<Vec<InputFile>> {
        let (mut files, mut token) = (Vec::new(), None);
        loop {
            let page = self.list_page(&query, token.as_deref()).await?;
            let start = files.len();
            files.extend(page.objects.into_iter().map(|object| InputFile {
                path: object.path,
                bytes: object.bytes,
                etag: object.etag,
                class: object.class,
                crc: object.crc,
            }));
            token = page.next.filter(|_| !files[start..].iter().any(&enough));
            if token.is_none() {
                // The order of the input decides the order of equal keys, so it is not left to the store.
                files.sort_unstable_by(|a: &InputFile, b| a.path.cmp(&b.path));
                return Ok(files);
            }
        }
    }

    /// A bulk delete fails key by key.
    async fn delete_batch(&self, mut names: Vec<String>) -> Result<()> {
        let mut backoff = Backoff::default();
        loop {
            let op = Op::Delete {
                keys: names.len() as u64,
            };
            names = self
                .retrier
                .run(op, || self.url(&names[0]), || self.backend.delete(&names))
                .await?;
            let Some(first) = names.first() else {
                return Ok(());
            };
            let fault = Fault::Transient("it could not be deleted".to_owned());
            self.retrier
                .back_off(&mut backoff, fault, Duration::ZERO, self.url(first))
                .await?;
        }
    }
}

/// Nothing in place of the error that an object is missing.
pub fn optional<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(StoreError::Missing(_)) => Ok(None),
        other => other.map(Some),
    }
}
