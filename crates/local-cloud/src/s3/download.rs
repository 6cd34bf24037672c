//! Reading an object: conditions, ranges, and the faults that strike a body on its way.

use std::{
    ops::Range,
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use s3s::{
    S3ErrorCode,
    dto::{self, ETagCondition, StorageClass, Timestamp},
};
use tokio::time::sleep;

use super::{address::object_name, exchange::Exchange, parts};
use crate::{
    checksum::{Checksum, Coverage},
    entry::{Entry, Put, Summary},
    messages::{Extent, Recipe},
    refusal::{Refusal, Result},
    servers::Server,
    store::Chunks,
};

/// An object can be replaced between looking it up and opening it.
const OPEN_TRIES: usize = 3;
/// A body's error closes the connection at once, so the bytes before a cut get this long to leave.
const FLUSH_PAUSE: Duration = Duration::from_millis(20);
/// A slow server sends a chunk this often, so that it does not look like a stall.
const CHUNK_TIME: Duration = Duration::from_millis(50);
/// Classes whose objects must be restored before they can be read.
const ARCHIVES: [&str; 2] = [StorageClass::GLACIER, StorageClass::DEEP_ARCHIVE];

/// What a client asks to read.
#[derive(Default)]
pub struct Wanted {
    pub bucket: String,
    pub key: String,
    pub version: Option<String>,
    pub range: Option<dto::Range>,
    /// Whether a range that passes the object's end is refused, and not cut.
    pub is_exact: bool,
    pub part_number: Option<i32>,
    pub if_match: Option<ETagCondition>,
    pub if_none_match: Option<ETagCondition>,
    pub if_modified_since: Option<Timestamp>,
    pub if_unmodified_since: Option<Timestamp>,
}

/// The source of a CopyObject or an UploadPartCopy, which have the same fields in different types.
macro_rules! copy_source {
    ($input:expr) => {
        match $input.copy_source {
            s3s::dto::CopySource::Bucket {
                bucket,
                key,
                version_id,
            } => $crate::s3::download::Wanted {
                bucket: bucket.into(),
                key: key.into(),
                version: version_id.map(String::from),
                if_match: $input.copy_source_if_match,
                if_none_match: $input.copy_source_if_none_match,
                if_modified_since: $input.copy_source_if_modified_since,
                if_unmodified_since: $input.copy_source_if_unmodified_since,
                ..Default::default()
            },
            _ => {
                return Err(Refusal::new(
                    S3ErrorCode::NotImplemented,
                    "Copies come only from buckets.",
                ))
            }
        }
    };
}
pub(super) use copy_source;

pub struct Found {
    pub entry: Entry,
    pub range: Range<u64>,
    pub content_range: Option<String>,
    /// The checksum of exactly `range`, if the store has one.
    pub checksum: Option<Checksum>,
    /// Whether the range was asked for by a part's number.
    pub is_part: bool,
}

impl Found {
    fn new(entry: Entry, range: Option<Range<u64>>) -> Self {
        let bytes = entry.summary.bytes;
        let content_range = range.as_ref().filter(|range| !range.is_empty());
        Self {
            content_range: content_range
                .map(|range| format!("bytes {}-{}/{bytes}", range.start, range.end - 1)),
            checksum: entry.summary.checksum.clone().filter(|_| range.is_none()),
            range: range.unwrap_or(0..bytes),
            is_part: false,
            entry,
        }
    }
}

impl Wanted {
    pub fn name(&self) -> String {
        object_name(&self.bucket, &self.key)
    }

    pub async fn find(&self, exchange: &Exchange) -> Result<Found> {
        let entry = self.entry(exchange).await?;
        exchange.note(|record| record.etag = Some(entry.summary.etag.clone()));
        self.check(&entry.summary)?;
        let bytes = entry.summary.bytes;
        match (self.range, self.part_number) {
            (None, None) => Ok(Found::new(entry, None)),
            (None, Some(number)) => self.find_part(exchange, entry, number).await,
            (
                Some(dto::Range::Int {
                    last: Some(last), ..
                }),
                None,
            ) if self.is_exact && last >= bytes => Err(Refusal::new(
                S3ErrorCode::InvalidArgument,
                format_args!("The range passes the end of the source's {bytes} bytes."),
            )),
            (Some(range), None) => match range.check(bytes) {
                Ok(range) if !range.is_empty() => Ok(Found::new(entry, Some(range))),
                _ => Err(Refusal::new(
                    S3ErrorCode::InvalidRange,
                    format_args!("The range lies outside the object's {bytes} bytes."),
                )),
            },
            (Some(_), Some(_)) => Err(Refusal::new(
                S3ErrorCode::InvalidRequest,
                "Give either a range or a part number.",
            )),
        }
    }

    pub async fn open(&self, exchange: &Exchange) -> Result<(Found, Chunks)> {
        let store = &exchange.shared.store;
        self.with_bytes(exchange, |extent| store.read(extent)).await
    }

    /// Finds the object and has `reader` read it, which fails with `NoSuchKey` if it came too late.
    async fn with_bytes<T, Read: Future<Output = Result<T>>>(
        &self,
        exchange: &Exchange,
        reader: impl Fn(Extent) -> Read,
    ) -> Result<(Found, T)> {
        let store = &exchange.shared.store;
        for _ in 0..OPEN_TRIES {
            let found = self.find(exchange).await?;
            let class = found.entry.summary.storage_class.as_deref();
            if class.is_some_and(|class| ARCHIVES.contains(&class)) {
                return Err(Refusal::new(
                    S3ErrorCode::InvalidObjectState,
                    "The operation is not valid for the object's storage class",
                ));
            }
            match reader(store.extent(&self.name(), &found.entry, found.range.clone())).await {
                Err(refusal) if refusal.is(S3ErrorCode::NoSuchKey) => {}
                opened => return Ok((found, opened?)),
            }
        }
        Err(Refusal::unavailable("The object's bytes cannot be opened."))
    }

    /// Opens the source of a copy, and waits for as long as copying it takes.
    pub async fn open_to_copy(&self, exchange: &Exchange) -> Result<(Found, Chunks)> {
        let (found, chunks) = self.open(exchange).await?;
        self.wait_for_copy(exchange, &found.range).await;
        Ok((found, chunks))
    }

    /// Copies the source to `put`, and takes as long as that would.
    pub async fn copy_to(&self, exchange: &Exchange, put: &Put) -> Result<Summary> {
        let copy = |source: Extent| async move {
            self.wait_for_copy(exchange, &source.range).await;
            let recipe = Recipe {
                extents: vec![source],
                ending: Vec::new(),
            };
            exchange.shared.store.copy(put.clone(), recipe).await
        };
        Ok(self.with_bytes(exchange, copy).await?.1)
    }

    async fn wait_for_copy(&self, exchange: &Exchange, range: &Range<u64>) {
        let bytes = range.end - range.start;
        let rate = exchange.shared.state.conditions.copy_rate;
        sleep(Duration::from_secs_f64(bytes as f64 / rate)).await;
        exchange.serve(&self.key, bytes).await;
    }

    async fn entry(&self, exchange: &Exchange) -> Result<Entry> {
        match exchange.bucket(&self.bucket).await {
            // An object can be read while the index, which knows the buckets, is down.
            Err(refusal) if refusal.is(S3ErrorCode::ServiceUnavailable) => {}
            outcome => drop(outcome?),
        }
        match exchange
            .shared
            .store
            .stat(&self.name(), self.version.as_deref())
            .await?
        {
            Some(entry) if entry.summary.is_delete_marker => Err(Refusal::new(
                S3ErrorCode::MethodNotAllowed,
                "This version is a delete marker.",
            )),
            Some(entry) => Ok(entry),
            None if self.version.is_some() => Err(Refusal::new(
                S3ErrorCode::NoSuchVersion,
                "The object has no such version.",
            )),
            None => Err(Refusal::no_such_key()),
        }
    }

    async fn find_part(&self, exchange: &Exchange, entry: Entry, number: i32) -> Result<Found> {
        let parts = parts::read_table(&exchange.shared.store, &self.name(), &entry).await?;
        let index = usize::try_from(number)
            .ok()
            .and_then(|number| number.checked_sub(1));
        let Some(index) = index.filter(|&index| index < parts.len()) else {
            return Err(Refusal::no_such_part(parts.len()));
        };
        let start = parts[..index].iter().map(|part| part.bytes).sum();
        let part = &parts[index];
        let checksum = match entry.summary.checksum.clone() {
            Some(whole) if whole.coverage == Coverage::Composite => part.checksum.clone(),
            whole => whole.filter(|_| parts.len() == 1),
        };
        Ok(Found {
            checksum,
            is_part: true,
            ..Found::new(entry, Some(start..start + part.bytes))
        })
    }

    /// As RFC 9110 has it, a condition on the ETag overrides its counterpart on the date.
    fn check(&self, summary: &Summary) -> Result<()> {
        let matches = |condition: &ETagCondition| {
            condition
                .as_etag()
                .is_none_or(|etag| etag.value() == summary.etag)
        };
        let seconds = summary
            .date()
            .duration_since(SystemTime::UNIX_EPOCH)
            .unwrap_or_default()
            .as_secs();
        let modified = Timestamp::from(SystemTime::UNIX_EPOCH + Duration::from_secs(seconds));
        let is_unchanged = |etag: &Option<ETagCondition>, since: &Option<Timestamp>| {
            etag.as_ref()
                .map(matches)
                .or(since.as_ref().map(|since| modified <= *since))
        };
        if is_unchanged(&self.if_match, &self.if_unmodified_since) == Some(false) {
            return Err(Refusal::precondition_failed());
        }
        if is_unchanged(&self.if_none_match, &self.if_modified_since) == Some(true) {
            return Err(Refusal::new(
                S3ErrorCode::NotModified,
                "The object has not changed.",
            ));
        }
        Ok(())
    }
}

/// Counts a body of `bytes` for the log as it leaves, and damages it if a fault strikes.
pub fn deliver(exchange: Arc<Exchange>, chunks: Chunks, bytes: u64) -> Chunks {
    let faults = &exchange.faults;
    let delivery = Delivery {
        stall_at: exchange.strikes_at("stall", faults.stall, bytes),
        flip_at: exchange.strikes_at("flip-byte", faults.flip_byte, bytes),
        cut_at: exchange.strikes_at("cut-body", faults.cut_body, bytes),
        server: exchange.server(),
        exchange,
        chunks,
        held: Bytes::new(),
        sent: 0,
    };
    stream::try_unfold(delivery, Delivery::next).boxed()
}

struct Delivery {
    exchange: Arc<Exchange>,
    server: Option<Server>,
    chunks: Chunks,
    /// The rest of a chunk that was split where a fault strikes.
    held: Bytes,
    sent: u64,
    stall_at: Option<u64>,
    flip_at: Option<u64>,
    cut_at: Option<u64>,
}

impl Delivery {
    async fn next(mut self) -> Result<Option<(Bytes, Self)>> {
        while self.held.is_empty() {
            let Some(chunk) = self.chunks.try_next().await? else {
                return Ok(None);
            };
            self.held = chunk;
        }
        if self.stall_at == Some(self.sent) {
            sleep(self.exchange.faults.stall_time).await;
        }
        if self.cut_at == Some(self.sent) {
            sleep(FLUSH_PAUSE).await;
            return Err(Refusal::unavailable("The body was cut."));
        }
        let faults_ahead = [self.stall_at, self.flip_at, self.cut_at]
            .into_iter()
            .flatten()
            .filter(|&at| at > self.sent);
        let mut bytes = faults_ahead
            .map(|at| at - self.sent)
            .fold(self.held.len() as u64, u64::min);
        if let Some(server) = &self.server {
            bytes = bytes.min(server.bytes_in(CHUNK_TIME));
            server.job(bytes).finish().await;
        }
        let mut chunk = self.held.split_to(bytes as usize);
        if self.flip_at == Some(self.sent) {
            let mut flipped = Vec::from(chunk);
            flipped[0] ^= 1;
            chunk = flipped.into();
        }
        self.sent += bytes;
        self.exchange.note(|record| record.bytes = self.sent);
        Ok(Some((chunk, self)))
    }
}
