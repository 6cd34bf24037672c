//! Writing and deleting objects.

use std::sync::{Arc, Weak};

use aws_sdk_s3::types::{Delete, ObjectIdentifier, RequestPayer};
use aws_smithy_http::query;
use aws_smithy_types::body::SdkBody;
use bytes::Bytes;
use http::Method;
use http_body::Frame;
use http_body_util::StreamBody;

use super::fault::{denial, fault, incomplete};
use super::signed::{read_refusal, text};
use super::{LABEL, S3, checksum, encryption};
use crate::{Chunk, Condition, Fault, Payload, Slot, Version};

/// A body is handed over in pieces of at most this size, so that its progress shows even on a slow
/// link.
const FRAME_BYTES: usize = 128 << 10;
const CRC32: &str = "x-amz-checksum-crc32";

impl Condition {
    /// Its `If-None-Match` and its `If-Match`.
    pub(super) fn headers(&self) -> (Option<&str>, Option<&str>) {
        match self {
            Self::Absent => (Some("*"), None),
            Self::Matches(etag) => (None, Some(etag)),
            Self::InUpload(_) | Self::Any => (None, None),
        }
    }
}

impl S3 {
    pub(super) async fn put_object(
        &self,
        name: &str,
        payload: &Payload,
        condition: &Condition,
    ) -> Result<String, Fault> {
        let named = match condition {
            Condition::InUpload(_) => self.repeated_encryption().await,
            _ => self.bucket.encryption.headers().await,
        };
        let (if_none_match, if_match) = condition.headers();
        let length = payload.bytes().to_string();
        let crc = checksum::text(payload.crc32);
        let [algorithm, kms_key, bucket_key] = named.pairs();
        let headers = [
            ("content-length", Some(length.as_str())),
            (CRC32, Some(&crc)),
            algorithm,
            kms_key,
            bucket_key,
            ("content-type", Some("application/octet-stream")),
            ("if-match", if_match),
            ("if-none-match", if_none_match),
            (LABEL, payload.label.as_deref()),
        ];
        let (query, headers) = match condition {
            // The upload has the rest.
            Condition::InUpload(Slot { upload, number, .. }) => (
                format!(
                    "?partNumber={number}&uploadId={}",
                    query::fmt_string(upload)
                ),
                &headers[..5],
            ),
            _ => (String::new(), &headers[..]),
        };
        let chunks = Arc::from(&payload.chunks[..]);
        let body = body(payload, Arc::downgrade(&chunks));
        let refusal = match self
            .send_with(Method::PUT, name, &query, headers, body)
            .await
        {
            Ok(Ok(reply)) => {
                let (head, body) = reply.into_parts();
                let refusal = read_refusal(&head, body).await?;
                if refusal.code.is_empty() {
                    // A store that keeps no checksums repeats none.
                    if text(&head.headers, CRC32).is_some_and(|repeated| repeated != crc) {
                        let cause = "the store has received other bytes than were sent";
                        return Err(Fault::Unanswered(cause.to_owned()));
                    }
                    let etag = text(&head.headers, "etag");
                    return etag.map(str::to_owned).ok_or_else(incomplete);
                }
                refusal
            }
            Ok(Err(refusal)) => refusal,
            // A body that was cut short was not served.
            Err(Fault::Unanswered(cause)) if payload.progress.bytes() < payload.bytes() => {
                return Err(Fault::Transient(cause));
            }
            Err(fault) => return Err(fault),
        };
        Err(self
            .heed(refusal.fault(PUT_PERMISSIONS), &named, name)
            .await)
    }

    /// Passes on the `fault` of a write of `name`. After a denial, the next names another encryption.
    pub(super) async fn heed(
        &self,
        fault: Fault,
        named: &encryption::Headers,
        name: &str,
    ) -> Fault {
        if let Fault::Denied(_) = fault {
            let (bucket, key) = (&self.bucket, self.key(name));
            Box::pin((bucket.encryption).try_others(named, &self.client, &bucket.name, &key)).await;
        }
        fault
    }

    /// Deletes versions, or where there is no id, objects. Returns those that it could not.
    pub(super) async fn delete_objects(
        &self,
        versions: &[Version],
        permission: &'static str,
    ) -> Result<Vec<Version>, Fault> {
        let identifier = |version: &Version| {
            ObjectIdentifier::builder()
                .key(self.key(&version.name))
                .set_version_id(version.id.clone())
                .build()
                .expect("the key is set")
        };
        let objects = Delete::builder()
            .quiet(true)
            .set_objects(Some(versions.iter().map(identifier).collect()));
        let reply = self
            .client
            .delete_objects()
            .bucket(&self.bucket.name)
            .request_payer(RequestPayer::Requester)
            .set_expected_bucket_owner(self.owner())
            .delete(objects.build().expect("objects are set"))
            .send()
            .await
            .map_err(fault(permission))?;
        let mut left = Vec::new();
        for error in reply.errors() {
            let message = error.message().unwrap_or_default();
            match error.code().unwrap_or_default() {
                "AccessDenied" => return Err(Fault::Denied(denial(permission, message))),
                // MinIO says the first of an object under Object Lock.
                code @ ("InvalidRequest" | "InvalidArgument" | "MethodNotAllowed") => {
                    return Err(Fault::Refused(format!("{code} {message}")));
                }
                _ => {}
            }
            let name = error.key().and_then(|key| self.name(key));
            left.push(Version {
                name: name.ok_or_else(incomplete)?,
                id: error.version_id.clone(),
                ..Version::default()
            });
        }
        Ok(left)
    }
}

const PUT_PERMISSIONS: &str = "s3:PutObject (and s3:GetEncryptionConfiguration and s3:GetBucketPolicy, if the bucket's policy demands an encryption header)";

/// The `chunks` of `payload`, which end in an error once it is abandoned. A connection that hangs
/// outlives its request, and must not keep them.
fn body(payload: &Payload, chunks: Weak<[Chunk]>) -> SdkBody {
    let (abandon, progress) = (payload.abandon.clone(), payload.progress.clone());
    // Once the last byte has gone, abandoning the upload is no error.
    let count = (payload.chunks.iter())
        .rposition(|it| it.size() > 0)
        .map_or(0, |last| last + 1);
    let (mut taken, mut rest) = (0, Bytes::new());
    let frames = std::iter::from_fn(move || {
        while !rest.is_empty() || taken < count {
            let Some(chunks) = chunks.upgrade().filter(|_| !abandon.is_cancelled()) else {
                return Some(Err("abandoned"));
            };
            if !rest.is_empty() {
                let piece = rest.split_to(rest.len().min(FRAME_BYTES));
                progress.add(piece.len() as u64);
                return Some(Ok(Frame::data(piece)));
            }
            rest = chunks[taken].contents();
            taken += 1;
        }
        None
    });
    SdkBody::from_body_1_x(StreamBody::new(futures::stream::iter(frames)))
}
