//! Receiving an object or a part: its checksums, and the faults that strike an upload.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use s3s::{Body, S3ErrorCode, S3Request, dto::StreamingBlob};

use super::{checksums::Verifier, exchange::Exchange};
use crate::{
    checksum::Algorithm,
    entry::{Action, Change, PARTS, Put, Summary},
    messages::{Access, UploadMoment},
    refusal::{Refusal, Result},
    store::Chunks,
};

const MAX_UPLOAD_BYTES: u64 = 5 << 30;

/// A body that has been admitted and not yet read.
pub struct Upload {
    exchange: Arc<Exchange>,
    body: StreamingBlob,
    bytes: u64,
    received: u64,
    /// The byte at which the store stops reading for good.
    hang_at: Option<u64>,
    checksums: Verifier,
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
        let checksums = Verifier::new(request.headers.clone(), request.trailing_headers.clone());
        Ok(Self {
            hang_at: exchange.strikes_at("hang-upload", exchange.faults.hang_upload, bytes.max(1)),
            exchange,
            body: body.unwrap_or_else(|| Body::empty().into()),
            bytes,
            received: 0,
            checksums,
        })
    }

    /// The algorithm of the checksum that comes with the body.
    pub fn algorithm(&self) -> Option<Algorithm> {
        self.checksums.algorithm()
    }

    /// Reads the body, and then `end`, into the store. With `may_damage`, the object may be lost or
    /// corrupted there.
    pub async fn store(self, mut put: Put, end: Chunks, may_damage: bool) -> Result<Summary> {
        let exchange = self.exchange.clone();
        let faults = &exchange.faults;
        let store = &exchange.shared.store;
        if exchange.strikes("request-timeout", faults.request_timeout) {
            return Err(request_timeout());
        }
        if may_damage {
            put.corrupt_at =
                exchange.strikes_at("corrupt-object", faults.corrupt_object, self.bytes);
        }
        let name = put.name.clone();
        let summary = store
            .put(put, stream::try_unfold(self, Self::next).chain(end).boxed())
            .await?;
        exchange.note(|record| record.etag = Some(summary.etag.clone()));
        if !name.starts_with(PARTS) {
            landed(&exchange, name, &summary, may_damage).await?;
        }
        Ok(summary)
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
        if let Some(server) = self.exchange.server() {
            server.job(chunk.len() as u64).finish().await;
        }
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

/// Rolls for the faults that strike once the object `name` has been stored: with `may_damage` its loss,
/// and the death of its worker.
pub async fn landed(
    exchange: &Exchange,
    name: String,
    summary: &Summary,
    may_damage: bool,
) -> Result<()> {
    if may_damage && exchange.strikes("lose-object", exchange.faults.lose_object) {
        let loss = Change {
            action: Action::DeleteVersion(summary.version_id().to_owned()),
            ..Change::delete(name)
        };
        exchange.shared.store.change(vec![loss]).await?;
    }
    // The write has landed, even if its worker dies before the reply.
    exchange.note(|record| record.status = 200);
    _ = exchange.upload_reached(UploadMoment::Stored).await;
    Ok(())
}
