//! Multipart uploads: those that objects are copied into, and those that become one.

use std::sync::atomic::Ordering::Relaxed;

use aws_sdk_s3::config::http::HttpRequest;
use aws_sdk_s3::error::{ProvideErrorMetadata, SdkError};
use aws_sdk_s3::types::{
    ChecksumAlgorithm, ChecksumType, CompletedMultipartUpload, CompletedPart, CopyPartResult,
    EncodingType, RequestPayer,
};
use aws_smithy_http::label::{self, EncodingStrategy};

use super::fault::{fault, incomplete};
use super::list::ReplyHeaders;
use super::{LABEL, S3, checksum};
use crate::location::Address;
use crate::{Condition, Copied, Fault, OpenUpload, PartCopy, Payload, SentPiece};

impl S3 {
    /// Opens an upload for copies, or one that is to become an object like `payload`.
    pub(super) async fn create_multipart_upload(
        &self,
        name: &str,
        payload: Option<&Payload>,
    ) -> Result<String, Fault> {
        let encryption = self.bucket.encryption.headers().await;
        let mut request = self
            .client
            .create_multipart_upload()
            .bucket(&self.bucket.name)
            .key(self.key(name))
            .request_payer(RequestPayer::Requester)
            .set_expected_bucket_owner(self.owner())
            .checksum_algorithm(ChecksumAlgorithm::Crc64Nvme)
            .set_server_side_encryption(encryption.algorithm.clone())
            .set_ssekms_key_id(encryption.kms_key.clone())
            .set_bucket_key_enabled(encryption.bucket_key);
        if let Some(payload) = payload {
            request = request
                .content_type("application/octet-stream")
                .checksum_algorithm(ChecksumAlgorithm::Crc32)
                .checksum_type(ChecksumType::FullObject);
            if let Some(label) = &payload.label {
                request = request.metadata(LABEL.trim_start_matches("x-amz-meta-"), label);
            }
        }
        let headers = ReplyHeaders::default();
        let reply = request
            .customize()
            .interceptor(headers.clone())
            .send()
            .await;
        self.note_server(&headers);
        let id = reply.map(|reply| reply.upload_id);
        match or_unparsed(id, "UploadId").map_err(fault("s3:PutObject")) {
            Ok(id) => id.ok_or_else(incomplete),
            Err(fault) if payload.is_some() => Err(self.heed(fault, &encryption, name).await),
            Err(fault) => Err(fault),
        }
    }

    pub(super) async fn complete_multipart_upload(
        &self,
        name: &str,
        id: &str,
        pieces: &[SentPiece],
        payload: &Payload,
        condition: &Condition,
    ) -> Result<String, Fault> {
        let (if_none_match, if_match) = condition.headers();
        let headers = ReplyHeaders::default();
        let encryption = self.repeated_encryption().await;
        let name_encryption = move |request: &mut HttpRequest| {
            for (name, value) in encryption.pairs() {
                value.map(|it| request.headers_mut().try_insert(name, it.to_owned()));
            }
        };
        let crc = checksum::text(payload.crc32);
        let part = |(piece, number): (&SentPiece, i32)| {
            let part = CompletedPart::builder().part_number(number);
            let crc = checksum::text(piece.crc32);
            part.e_tag(&piece.etag).checksum_crc32(crc).build()
        };
        let parts = Vec::from_iter(pieces.iter().zip(1..).map(part));
        let parts = CompletedMultipartUpload::builder().set_parts(Some(parts));
        let reply = self
            .client
            .complete_multipart_upload()
            .bucket(&self.bucket.name)
            .key(self.key(name))
            .upload_id(id)
            .multipart_upload(parts.build())
            .checksum_crc32(crc)
            .checksum_type(ChecksumType::FullObject)
            .set_if_match(if_match.map(str::to_owned))
            .set_if_none_match(if_none_match.map(str::to_owned))
            .request_payer(RequestPayer::Requester)
            .set_expected_bucket_owner(self.owner())
            .customize()
            .mutate_request(name_encryption)
            .interceptor(headers.clone())
            .send()
            .await;
        self.note_time(headers.date.get().copied());
        let etag = reply.map(|reply| {
            self.note_version(reply.version_id());
            reply.e_tag
        });
        match or_unparsed(etag, "ETag") {
            Ok(etag) => etag.ok_or_else(incomplete),
            // After a clash of conditional writes, S3 wants a new upload. So it does if a second try of
            // the part has replaced the first, which under SSE-KMS gives it another ETag.
            Err(error)
                if (error.raw_response()).is_some_and(|it| it.status().as_u16() == 409)
                    || error.code() == Some("InvalidPart") =>
            {
                Err(Fault::Missing)
            }
            Err(error) => Err(fault("s3:PutObject")(error)),
        }
    }

    pub(super) async fn upload_part_copy(
        &self,
        name: &str,
        id: &str,
        part: PartCopy<'_>,
    ) -> Result<Copied, Fault> {
        let Address::S3 { bucket, key } = &part.source.0 else {
            return Err(Fault::Refused("it is not in S3".to_owned()));
        };
        let key = label::fmt_string(key, EncodingStrategy::Greedy);
        let reply = self
            .client
            .upload_part_copy()
            .bucket(&self.bucket.name)
            .key(self.key(name))
            .upload_id(id)
            .part_number(part.number.into())
            .copy_source(format!("{bucket}/{key}"))
            .copy_source_if_match(part.etag)
            .set_copy_source_range(
                (part.piece).map(|(first, last)| format!("bytes={first}-{last}")),
            )
            .request_payer(RequestPayer::Requester)
            .set_expected_bucket_owner(self.owner())
            .send()
            .await;
        let copy = match reply {
            Ok(reply) => reply.copy_part_result.ok_or_else(incomplete)?,
            Err(error) if let Some(etag) = unparsed(&error, "ETag") => CopyPartResult::builder()
                .e_tag(etag)
                .set_checksum_crc64_nvme(unparsed(&error, "ChecksumCRC64NVME"))
                .set_checksum_crc32(unparsed(&error, "ChecksumCRC32"))
                .build(),
            Err(error) => return Err(fault("s3:GetObject on the source, or s3:PutObject")(error)),
        };
        Ok(Copied {
            crc: checksum::parse([copy.checksum_crc64_nvme(), copy.checksum_crc32(), None]),
            etag: copy.e_tag,
        })
    }

    pub(super) async fn list_multipart_uploads(
        &self,
        name: &str,
        after: Option<&OpenUpload>,
    ) -> Result<(Vec<OpenUpload>, bool), Fault> {
        // MinIO takes a prefix for a whole key, and with none lists all.
        let is_bare = name.is_empty() && self.bucket.is_minio.load(Relaxed);
        let reply = self
            .client
            .list_multipart_uploads()
            .bucket(&self.bucket.name)
            .set_prefix((!is_bare).then(|| self.key(name)))
            .encoding_type(EncodingType::Url)
            .set_key_marker(after.map(|it| self.key(&it.name)))
            .set_upload_id_marker(after.map(|it| it.id.clone()))
            .request_payer(RequestPayer::Requester)
            .set_expected_bucket_owner(self.owner())
            .send()
            .await
            .map_err(
                |error| match fault("s3:ListBucketMultipartUploads")(error) {
                    Fault::Missing => Fault::Refused("404 for the listing of uploads".to_owned()),
                    fault => fault,
                },
            )?;
        // SeaweedFS says that it has encoded the keys, and has not. To abort another spelling does no harm.
        let mut page = Vec::new();
        for upload in reply.uploads() {
            for encoding in [None, reply.encoding_type()] {
                let name = upload.key().and_then(|it| self.listed_name(it, encoding));
                let spelt = name.zip(upload.upload_id.clone());
                page.extend(spelt.map(|(name, id)| OpenUpload { name, id }));
            }
        }
        page.dedup_by(|a, b| (&a.name, &a.id) == (&b.name, &b.id));
        let has_more = reply.is_truncated == Some(true) && !page.is_empty();
        Ok((page, has_more))
    }

    pub(super) async fn abort_multipart_upload(&self, name: &str, id: &str) -> Result<(), Fault> {
        let reply = self
            .client
            .abort_multipart_upload()
            .bucket(&self.bucket.name)
            .key(self.key(name))
            .upload_id(id)
            .request_payer(RequestPayer::Requester)
            .set_expected_bucket_owner(self.owner())
            .send()
            .await;
        match reply.map_err(fault("s3:AbortMultipartUpload")) {
            // An earlier try may have aborted it.
            Ok(_) | Err(Fault::Missing) => Ok(()),
            // No upload has such a name. It is the other spelling of a listed one.
            Err(Fault::Refused(cause)) if cause.starts_with("400 KeyTooLong") => Ok(()),
            Err(fault) => Err(fault),
        }
    }
}

/// The `field` of a reply, even if the SDK has refused that.
#[expect(clippy::result_large_err, reason = "it is the SDK's")]
fn or_unparsed<E>(
    reply: Result<Option<String>, SdkError<E>>,
    field: &str,
) -> Result<Option<String>, SdkError<E>> {
    reply.or_else(|error| unparsed(&error, field).map(Some).ok_or(error))
}

/// The `field` of a reply that the SDK has refused. It may repeat a key that XML cannot carry, or start with the white
/// space that keeps a slow answer alive.
fn unparsed<E>(error: &SdkError<E>, field: &str) -> Option<String> {
    let served = error.raw_response().filter(|it| it.status().is_success())?;
    crate::aws::xml::field(served.body().bytes()?, field)
}
