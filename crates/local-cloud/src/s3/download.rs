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
    dto::{self, ETagCondition, Timestamp},
};
use tokio::time::sleep;

use super::{exchange::Exchange, object_name};
use crate::{
    refusal::{Refusal, Result},
    store::{Chunks, Entry, Summary},
};

/// An object can be replaced between looking it up and opening it.
const OPEN_TRIES: usize = 3;
/// A body's error closes the connection at once, so the bytes before a cut get this long to leave.
const FLUSH_PAUSE: Duration = Duration::from_millis(20);

/// What a client asks to read.
pub struct Wanted {
    pub bucket: String,
    pub key: String,
    pub range: Option<dto::Range>,
    pub if_match: Option<ETagCondition>,
    pub if_none_match: Option<ETagCondition>,
    pub if_modified_since: Option<Timestamp>,
    pub if_unmodified_since: Option<Timestamp>,
}

pub struct Found {
    pub entry: Entry,
    pub range: Range<u64>,
    pub content_range: Option<String>,
}

impl Wanted {
    pub async fn find(&self, exchange: &Exchange) -> Result<Found> {
        let Some(entry) = exchange
            .shared
            .store
            .stat(&object_name(&self.bucket, &self.key))
            .await?
        else {
            exchange.shared.buckets.require(&self.bucket).await?;
            return Err(Refusal::no_such_key());
        };
        exchange.note(|record| record.etag = Some(entry.summary.etag.clone()));
        self.check(&entry.summary)?;
        let bytes = entry.summary.bytes;
        let Some(range) = self.range else {
            return Ok(Found {
                entry,
                range: 0..bytes,
                content_range: None,
            });
        };
        let range = range
            .check(bytes)
            .ok()
            .filter(|range| !range.is_empty())
            .ok_or_else(|| {
                Refusal::new(
                    S3ErrorCode::InvalidRange,
                    format_args!("The range lies outside the object's {bytes} bytes."),
                )
            })?;
        Ok(Found {
            entry,
            content_range: Some(format!("bytes {}-{}/{bytes}", range.start, range.end - 1)),
            range,
        })
    }

    pub async fn open(&self, exchange: &Exchange) -> Result<(Found, Chunks)> {
        let name = object_name(&self.bucket, &self.key);
        for _ in 0..OPEN_TRIES {
            let found = self.find(exchange).await?;
            match exchange
                .shared
                .store
                .read(&name, &found.entry, found.range.clone())
                .await
            {
                Err(refusal) if refusal.is(S3ErrorCode::NoSuchKey) => {}
                opened => return Ok((found, opened?)),
            }
        }
        Err(Refusal::unavailable("The object's bytes cannot be opened."))
    }

    /// As RFC 9110 has it, a condition on the ETag overrides its counterpart on the date.
    fn check(&self, summary: &Summary) -> Result<()> {
        let matches = |condition: &ETagCondition| {
            condition
                .as_etag()
                .is_none_or(|etag| etag.value() == summary.etag)
        };
        let seconds = summary
            .modified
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
        exchange,
        chunks,
        held: Bytes::new(),
        sent: 0,
    };
    stream::try_unfold(delivery, Delivery::next).boxed()
}

struct Delivery {
    exchange: Arc<Exchange>,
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
        let bytes = faults_ahead
            .map(|at| at - self.sent)
            .fold(self.held.len() as u64, u64::min);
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
