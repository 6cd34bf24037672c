//! Measuring a worker's link to the store, and the store's own copies.
//!
//! Transfers are single tries that are cut off when the time is up, and bytes are counted as they
//! move. So one method serves a link of any speed.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use rand::RngCore;
use skysort_core::cost::Requests;
use skysort_core::measured::Link;
use tokio::time::{Instant, sleep};

use crate::error::{ErrorKind, Result};
use crate::store::{Condition, END, Fault, PartCopy, Payload, Progress, Store, StoreError};

/// Enough to fill 3 Gbit/s at the 25 MB/s that AWS's own tools expect of an upload.
const STREAMS: usize = 16;
/// Every object repeats one chunk of this size, and so takes no memory.
const CHUNK_BYTES: usize = 256 << 10;
/// What the uploads of one round hold together. A lone one then spends little time on its start.
const ROUND_BYTES: usize = 256 << 20;
const MOST_SOURCE_BYTES: usize = 128 << 20;
/// How long a stream waits after a failed try.
const PAUSE: Duration = Duration::from_millis(100);

pub(super) struct Gauge<'a> {
    store: &'a Store,
    /// The names of the object that is read, and of the one that is written over and over.
    source: String,
    sink: String,
    duration: Duration,
    chunk: Bytes,
    gets: AtomicU64,
    puts: AtomicU64,
}

impl<'a> Gauge<'a> {
    /// One that stores its objects in `folder`, and keeps each direction busy for `duration`.
    pub fn new(store: &'a Store, folder: &str, duration: Duration) -> Self {
        let mut chunk = vec![0; CHUNK_BYTES];
        rand::rng().fill_bytes(&mut chunk);
        Self {
            store,
            source: format!("{folder}source"),
            sink: format!("{folder}sink"),
            duration,
            chunk: chunk.into(),
            gets: AtomicU64::new(0),
            puts: AtomicU64::new(0),
        }
    }

    /// The requests that the store's own count lacks.
    pub fn requests(&self) -> Requests {
        Requests {
            get: self.gets.load(Relaxed),
            put: self.puts.load(Relaxed),
            ..Requests::default()
        }
    }

    pub async fn measure(&self) -> Result<Link> {
        let (long, short) = (self.duration, self.duration / 2);
        // This finds the encryption that the bucket demands, which single tries would not.
        self.put_source(0).await?;
        // A lone stream goes first, since many that are cut off leave bytes on the link.
        let one_upload = self.rate(0, 1, short).await?;
        let upload = self.rate(0, STREAMS, long).await?;
        let source_bytes = (one_upload * self.duration.as_secs_f64() / 3.0) as usize;
        self.put_source(source_bytes.min(MOST_SOURCE_BYTES)).await?;
        Ok(Link {
            upload,
            one_upload,
            one_download: self.rate(1, 0, short).await?,
            download: self.rate(STREAMS, 0, long).await?,
            both: self.rate(STREAMS, STREAMS, long).await?,
        })
    }

    /// The bytes a second at which the store copies what [`measure`](Self::measure) has stored.
    pub async fn measure_copy(&self) -> Result<f64> {
        let url = self.store.url(&self.source);
        let head = self.store.head(&self.source).await?;
        let head = head.ok_or_else(|| StoreError::Missing(url.clone()))?;
        let part = PartCopy {
            number: 1,
            source: &url
                .parse()
                .map_err(|it: String| ErrorKind::Usage.error(it))?,
            etag: &head.etag,
            piece: None,
        };
        let copies = self.store.open_copies(&self.sink).await?;
        let started = Instant::now();
        let crc = copies.copy(part).await;
        let seconds = started.elapsed().as_secs_f64();
        copies.abort().await?;
        crc?.ok_or_else(|| ErrorKind::Setup.error("the store gives no checksum of a copy"))?;
        Ok(head.bytes as f64 / seconds)
    }

    async fn put_source(&self, bytes: usize) -> Result<bool, StoreError> {
        let payload = self.payload(bytes);
        self.store
            .put(&self.source, &payload, &Condition::Any)
            .await
    }

    /// One of at least `bytes`, and at least one chunk.
    fn payload(&self, bytes: usize) -> Payload {
        let chunks = vec![self.chunk.clone(); bytes.div_ceil(CHUNK_BYTES).max(1)];
        let (mut whole, mut one) = (crc32fast::Hasher::new(), crc32fast::Hasher::new());
        one.update(&self.chunk);
        chunks.iter().for_each(|_| whole.combine(&one));
        Payload::new(chunks, whole.finalize())
    }

    /// The bytes a second that so many streams move in the second half of `time`. The first half
    /// fills the buffers, and uses up the burst of about 300 MiB that Lambda allows.
    async fn rate(&self, downloads: usize, uploads: usize, time: Duration) -> Result<f64> {
        let moved = Progress::default();
        let payload = Payload {
            progress: moved.clone(),
            ..self.payload(ROUND_BYTES / uploads.max(1))
        };
        let streams = futures::future::join(
            join_all((0..downloads).map(|_| keep_up(|| self.download(&moved)))),
            join_all((0..uploads).map(|_| keep_up(|| self.upload(&payload)))),
        );
        let count = async {
            sleep(time / 2).await;
            let (before, started) = (moved.bytes(), Instant::now());
            sleep(time / 2).await;
            // A round that is too short for the link goes on until it has something to show.
            while moved.bytes() == before && started.elapsed() < time + Duration::from_secs(5) {
                sleep(PAUSE).await;
            }
            (moved.bytes() - before) as f64 / started.elapsed().as_secs_f64()
        };
        let bytes_per_s = tokio::select! {
            bytes_per_s = count => bytes_per_s,
            _ = streams => 0.0,
        };
        match bytes_per_s > 0.0 {
            true => Ok(bytes_per_s),
            false => Err(ErrorKind::Outage.error("no bytes moved to or from the store")),
        }
    }

    async fn download(&self, moved: &Progress) -> Result<(), Fault> {
        self.gets.fetch_add(1, Relaxed);
        let mut body = self
            .store
            .backend()
            .get(&self.source, 0..END, None)
            .await?
            .body;
        let mut buffer = vec![0; CHUNK_BYTES];
        loop {
            match body.read(&mut buffer).await {
                Ok(0) => return Ok(()),
                Ok(bytes) => moved.add(bytes as u64),
                Err(error) => return Err(Fault::Transient(error.to_string())),
            }
        }
    }

    async fn upload(&self, payload: &Payload) -> Result<(), Fault> {
        self.puts.fetch_add(1, Relaxed);
        let put = self
            .store
            .backend()
            .put(&self.sink, payload, &Condition::Any);
        put.await.map(drop)
    }
}

/// Repeats a transfer for ever.
async fn keep_up<F: Future<Output = Result<(), Fault>>>(transfer: impl Fn() -> F) {
    loop {
        if transfer().await.is_err() {
            sleep(PAUSE).await;
        }
    }
}
