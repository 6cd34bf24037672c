//! Copying objects into the parts of a multipart upload.

use aws_sdk_s3::types::{ChecksumAlgorithm, RequestPayer};
use aws_smithy_http::label::{self, EncodingStrategy};

use super::fault::{fault, incomplete};
use super::{S3, checksum};
use crate::location::Address;
use crate::{Crc, Fault, PartCopy};

impl S3 {
    pub(super) async fn create_multipart_upload(&self, name: &str) -> Result<String, Fault> {
        let encryption = self.bucket.encryption.headers().await;
        let reply = self
            .client
            .create_multipart_upload()
            .bucket(&self.bucket.name)
            .key(self.key(name))
            .request_payer(RequestPayer::Requester)
            .set_expected_bucket_owner(self.owner())
            .checksum_algorithm(ChecksumAlgorithm::Crc64Nvme)
            .set_server_side_encryption(encryption.algorithm)
            .set_ssekms_key_id(encryption.kms_key)
            .set_bucket_key_enabled(encryption.bucket_key)
            .send()
            .await
            .map_err(fault("s3:PutObject"))?;
        reply.upload_id.ok_or_else(incomplete)
    }

    pub(super) async fn upload_part_copy(
        &self,
        name: &str,
        id: &str,
        part: PartCopy<'_>,
    ) -> Result<Option<Crc>, Fault> {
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
            .await
            .map_err(fault("s3:GetObject on the source, or s3:PutObject"))?;
        let copy = reply.copy_part_result.ok_or_else(incomplete)?;
        Ok(checksum::parse([copy.checksum_crc64_nvme(), None, None]))
    }

    pub(super) async fn list_multipart_uploads(
        &self,
        name: &str,
    ) -> Result<(Vec<String>, bool), Fault> {
        let key = self.key(name);
        let reply = self
            .client
            .list_multipart_uploads()
            .bucket(&self.bucket.name)
            .prefix(&key)
            .request_payer(RequestPayer::Requester)
            .set_expected_bucket_owner(self.owner())
            .send()
            .await
            .map_err(fault("s3:ListBucketMultipartUploads"))?;
        let own = reply.uploads().iter().filter(|it| it.key() == Some(&key));
        let ids = Vec::from_iter(own.filter_map(|it| it.upload_id.clone()));
        let has_more = reply.is_truncated == Some(true) && !ids.is_empty();
        Ok((ids, has_more))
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
            Err(fault) => Err(fault),
        }
    }
}
