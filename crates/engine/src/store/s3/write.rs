//! Writing and deleting objects.

use aws_sdk_s3::error::ProvideErrorMetadata;
use aws_sdk_s3::primitives::ByteStream;
use aws_sdk_s3::types::{Delete, ObjectIdentifier, RequestPayer};
use base64::prelude::{BASE64_STANDARD, Engine as _};
use bytes::Bytes;
use http_body::Frame;
use http_body_util::StreamBody;

use super::fault::{denied, fault, incomplete};
use super::{LABEL, S3};
use crate::store::{Condition, Fault, Payload, Version};

/// A body is handed over in pieces of at most this size, so that its progress shows even on a slow
/// link.
const FRAME_BYTES: usize = 128 << 10;

impl S3 {
    pub(super) async fn put_object(
        &self,
        name: &str,
        payload: &Payload,
        condition: &Condition,
    ) -> Result<String, Fault> {
        let encryption = &self.bucket.encryption;
        let headers = encryption.headers().await;
        let label = payload.label.clone();
        let request = self
            .client
            .put_object()
            .bucket(&self.bucket.name)
            .key(self.key(name))
            .request_payer(RequestPayer::Requester)
            .set_server_side_encryption(headers.algorithm.clone())
            .set_ssekms_key_id(headers.kms_key.clone())
            .set_bucket_key_enabled(headers.bucket_key)
            .set_metadata(label.map(|label| [(LABEL.to_owned(), label)].into()))
            .content_length(payload.bytes() as i64)
            .checksum_crc32(BASE64_STANDARD.encode(payload.crc32.to_be_bytes()))
            .body(body(payload));
        let request = match condition {
            Condition::Absent => request.if_none_match("*"),
            Condition::Matches(etag) => request.if_match(etag),
            Condition::Any => request,
        };
        // The signature covers the CRC, which costs a fraction of a signed SHA-256 of the body.
        let error = match request.customize().disable_payload_signing().send().await {
            Ok(reply) => {
                self.note_version(reply.version_id());
                return reply.e_tag.ok_or_else(incomplete);
            }
            Err(error) => error,
        };
        let is_denied = error.code() == Some("AccessDenied");
        match fault(PUT_PERMISSIONS)(error) {
            Fault::Refused(cause) if is_denied => {
                encryption
                    .try_others(&headers, &self.client, &self.bucket.name, &self.key(name))
                    .await;
                Err(Fault::Denied(cause))
            }
            // A body that was cut short was not served.
            Fault::Unanswered(cause) if payload.progress.bytes() < payload.bytes() => {
                Err(Fault::Transient(cause))
            }
            fault => Err(fault),
        }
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
            .delete(objects.build().expect("objects are set"))
            .send()
            .await
            .map_err(fault(permission))?;
        let mut left = Vec::new();
        for error in reply.errors() {
            if error.code() == Some("AccessDenied") {
                return Err(denied(permission, error.message().unwrap_or_default()));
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

/// The bytes of `payload`, which end in an error once it is abandoned.
fn body(payload: &Payload) -> ByteStream {
    let Payload {
        chunks,
        abandon,
        progress,
        ..
    } = payload.clone();
    let pieces = |chunk: Bytes| {
        let starts = (0..chunk.len()).step_by(FRAME_BYTES);
        starts.map(move |start| chunk.slice(start..chunk.len().min(start + FRAME_BYTES)))
    };
    let frames = chunks.into_iter().flat_map(pieces).map(move |piece| {
        if abandon.is_cancelled() {
            return Err("abandoned");
        }
        progress.add(piece.len() as u64);
        Ok(Frame::data(piece))
    });
    ByteStream::from_body_1_x(StreamBody::new(futures::stream::iter(frames)))
}
