//! Receiving an object or a part: checksums, conditions, and the faults that strike an upload.

use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use futures::{StreamExt, stream};
use http::HeaderMap;
use s3s::{
    Body, S3ErrorCode, S3Request, TrailingHeaders,
    checksum::ChecksumHasher,
    crypto::{Checksum, Md5},
    dto::{ETag, ETagCondition, StreamingBlob},
};

use super::exchange::Exchange;
use crate::{
    UploadMoment,
    refusal::{Refusal, Result},
    store::{Access, Condition, Put},
};

const MAX_UPLOAD_BYTES: u64 = 5 << 30;
const CHECKSUM_HEADERS: [&str; 6] = [
    "x-amz-checksum-crc32",
    "x-amz-checksum-crc32c",
    "x-amz-checksum-crc64nvme",
    "x-amz-checksum-sha1",
    "x-amz-checksum-sha256",
    "content-md5",
];

pub fn condition(
    if_match: Option<ETagCondition>,
    if_none_match: Option<ETagCondition>,
) -> Result<Condition> {
    match (if_match, if_none_match) {
        (None, None) => Ok(Condition::Always),
        (None, Some(ETagCondition::Any)) => Ok(Condition::Absent),
        (Some(ETagCondition::Any), None) => Ok(Condition::Present),
        (Some(ETagCondition::ETag(etag)), None) => Ok(Condition::ETag(etag.into_value())),
        _ => Err(Refusal::new(
            S3ErrorCode::NotImplemented,
            "A write takes either If-Match or If-None-Match: *.",
        )),
    }
}

/// A body that has been admitted and not yet read.
pub struct Upload {
    exchange: Arc<Exchange>,
    body: StreamingBlob,
    bytes: u64,
    received: u64,
    /// The byte at which the store stops reading for good.
    hang_at: Option<u64>,
    checksums: Checksums,
}

impl Upload {
    pub async fn admit<T>(
        exchange: Arc<Exchange>,
        op: &str,
        request: &S3Request<T>,
        body: Option<StreamingBlob>,
        content_length: Option<i64>,
    ) -> Result<Self> {
        if let Err(refusal) = exchange.admit(op, Access::Write).await {
            exchange.latency().await;
            return Err(refusal);
        }
        // Over TLS, boto3 sends chunks and no Content-Length.
        let decoded = || {
            request
                .headers
                .get("x-amz-decoded-content-length")?
                .to_str()
                .ok()?
                .parse()
                .ok()
        };
        let bytes = content_length
            .and_then(|bytes| u64::try_from(bytes).ok())
            .or_else(decoded);
        let bytes = bytes.ok_or_else(|| {
            Refusal::new(S3ErrorCode::MissingContentLength, "The length is missing.")
        })?;
        if bytes > MAX_UPLOAD_BYTES {
            return Err(Refusal::new(
                S3ErrorCode::EntityTooLarge,
                "One upload holds at most 5 GiB.",
            ));
        }
        let checksums = Checksums::new(request.headers.clone(), request.trailing_headers.clone());
        Ok(Self {
            hang_at: exchange.strikes_at("hang-upload", exchange.faults.hang_upload, bytes.max(1)),
            exchange,
            body: body.unwrap_or_else(|| Body::empty().into()),
            bytes,
            received: 0,
            checksums,
        })
    }

    /// Reads the body into the store. With `may_damage`, the object may be lost or corrupted there.
    pub async fn store(self, mut put: Put, may_damage: bool) -> Result<ETag> {
        let exchange = self.exchange.clone();
        let (faults, store, name) = (&exchange.faults, &exchange.shared.store, put.name.clone());
        if exchange.strikes("request-timeout", faults.request_timeout) {
            return Err(request_timeout());
        }
        if may_damage {
            put.corrupt_at =
                exchange.strikes_at("corrupt-object", faults.corrupt_object, self.bytes);
        }
        let etag = store
            .put(put, stream::try_unfold(self, Self::next).boxed())
            .await?
            .etag;
        exchange.note(|record| record.etag = Some(etag.clone()));
        if may_damage && exchange.strikes("lose-object", faults.lose_object) {
            store.delete([name], Condition::Always).await?;
        }
        // The write has landed, even if its worker dies before the reply.
        exchange.note(|record| record.status = 200);
        _ = exchange.upload_reached(UploadMoment::Stored).await;
        Ok(ETag::Strong(etag))
    }

    /// The stream ends well only if the body is whole and sound, so nothing else is ever stored.
    async fn next(mut self) -> Result<Option<(Bytes, Self)>> {
        if self
            .hang_at
            .is_some_and(|at| at < self.received || self.bytes == 0)
        {
            return std::future::pending().await;
        }
        let idle_timeout = self.exchange.shared.state.conditions.idle_timeout;
        let Some(chunk) = tokio::time::timeout(idle_timeout, self.body.next())
            .await
            .map_err(|_| request_timeout())?
        else {
            if self.received != self.bytes {
                return Err(Refusal::new(
                    S3ErrorCode::IncompleteBody,
                    "The body differs from its declared length.",
                ));
            }
            self.checksums.verify()?;
            self.exchange.line.arrived().await;
            self.exchange.delay().await;
            return Ok(None);
        };
        let chunk = chunk.map_err(|error| Refusal::new(S3ErrorCode::IncompleteBody, error))?;
        self.checksums.update(&chunk);
        let before = self.received;
        self.received += chunk.len() as u64;
        self.exchange.note(|record| record.bytes = self.received);
        if (before..self.received).contains(&(self.bytes / 2)) {
            self.exchange.upload_reached(UploadMoment::Midway).await?;
        }
        Ok(Some((chunk, self)))
    }
}

fn request_timeout() -> Refusal {
    Refusal::new(
        S3ErrorCode::RequestTimeout,
        "The upload stood still for too long.",
    )
}

/// The checksums that a request carries in its headers, or promises for its trailers.
struct Checksums {
    headers: HeaderMap,
    trailers: Option<TrailingHeaders>,
    hashers: Box<(ChecksumHasher, Option<Md5>)>,
}

impl Checksums {
    fn new(headers: HeaderMap, trailers: Option<TrailingHeaders>) -> Self {
        let [crc32, crc32c, crc64nvme, sha1, sha256, md5] = CHECKSUM_HEADERS.map(|name| {
            headers.contains_key(name)
                || headers
                    .get("x-amz-trailer")
                    .is_some_and(|next| next == name)
        });
        let hasher = ChecksumHasher {
            crc32: crc32.then(Checksum::new),
            crc32c: crc32c.then(Checksum::new),
            crc64nvme: crc64nvme.then(Checksum::new),
            sha1: sha1.then(Checksum::new),
            sha256: sha256.then(Checksum::new),
        };
        Self {
            headers,
            trailers,
            hashers: Box::new((hasher, md5.then(Checksum::new))),
        }
    }

    fn update(&mut self, bytes: &[u8]) {
        self.hashers.0.update(bytes);
        if let Some(md5) = &mut self.hashers.1 {
            md5.update(bytes);
        }
    }

    fn verify(mut self) -> Result<()> {
        self.headers.extend(
            self.trailers
                .and_then(|trailers| trailers.take())
                .unwrap_or_default(),
        );
        let (hasher, md5) = *self.hashers;
        let (own, md5) = (
            hasher.finalize(),
            md5.map(|md5| BASE64_STANDARD.encode(md5.finalize())),
        );
        let computed = [
            own.checksum_crc32,
            own.checksum_crc32c,
            own.checksum_crc64nvme,
            own.checksum_sha1,
            own.checksum_sha256,
            md5,
        ];
        for (name, computed) in CHECKSUM_HEADERS.into_iter().zip(computed) {
            if computed.is_some_and(|computed| {
                self.headers
                    .get(name)
                    .is_none_or(|claimed| *claimed != computed)
            }) {
                return Err(Refusal::new(
                    S3ErrorCode::BadDigest,
                    format_args!("The body does not match its {name}."),
                ));
            }
        }
        Ok(())
    }
}
