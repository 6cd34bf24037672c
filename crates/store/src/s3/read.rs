//! Reading an object, and what S3 knows of it.

use std::ops::Range;

use aws_sdk_s3::types::{ChecksumMode, ChecksumType, ObjectAttributes, ObjectPart, RequestPayer};
use aws_smithy_types::body::SdkBody;
use http::Method;
use skysort_core::input::StorageClass;

use super::fault::{fault, incomplete};
use super::signed::{Frames, text};
use super::{LABEL, S3, checksum};
use crate::{Download, END, Fault, Head, Part};

/// What the names of all headers about checksums start with.
const CHECKSUMS: &str = "x-amz-checksum-";

impl S3 {
    pub(super) async fn get_object(
        &self,
        name: &str,
        range: Range<u64>,
        etag: Option<&str>,
    ) -> Result<Download, Fault> {
        let header = match (range.start, range.end) {
            (0, END) => None,
            (start, END) => Some(format!("bytes={start}-")),
            (start, end) => Some(format!("bytes={start}-{}", end - 1)),
        };
        // Only input is read by ETag, and only input has no checksums of its own.
        let wants_checksum = etag.is_some() && header.is_none();
        let headers = [
            ("range", header.as_deref()),
            ("if-match", etag),
            ("x-amz-checksum-mode", wants_checksum.then_some("ENABLED")),
        ];
        let reply = self.send(Method::GET, name, &headers, SdkBody::empty());
        let reply = reply.await?.map_err(|it| it.fault("s3:GetObject"))?;
        let (mut head, body) = reply.into_parts();
        let header = |name| text(&head.headers, name);

        // A store that ignores If-Match answers with whatever has the name now.
        if let Some(etag) = etag {
            check_etag(header("etag"), etag)?;
        }
        // A store that ignores Range answers with the whole object and no Content-Range.
        let start = header("content-range").map_or(Some(0), |text| {
            text.strip_prefix("bytes ")?.split_once('-')?.0.parse().ok()
        });
        let end = header("content-length")
            .and_then(|length| range.start.checked_add(length.parse().ok()?));
        let Some(end) = end.filter(|end| start == Some(range.start) && *end <= range.end) else {
            return Err(Fault::Doubtful(
                "the store answered with other bytes than those asked for".to_owned(),
            ));
        };
        let fields = [
            header("x-amz-checksum-crc64nvme"),
            header("x-amz-checksum-crc32"),
            header("x-amz-checksum-crc32c"),
        ];
        let kind = header("x-amz-checksum-type").map(ChecksumType::from);
        let (crc, composite) = checksum::of_object(kind.as_ref(), fields);
        let has_checksum = (head.headers.keys()).any(|name| name.as_str().starts_with(CHECKSUMS));
        Ok(Download {
            end,
            crc,
            composite,
            other_checksum: has_checksum && fields == [None; 3],
            over_tls: self.is_over_tls(),
            body: Box::new(Frames::from(body)),
            arrivals: head.extensions.remove().unwrap_or_default(),
        })
    }

    pub(super) async fn head_object(&self, name: &str) -> Result<Head, Fault> {
        let reply = self
            .client
            .head_object()
            .bucket(&self.bucket.name)
            .key(self.key(name))
            .request_payer(RequestPayer::Requester)
            .set_expected_bucket_owner(self.owner())
            .checksum_mode(ChecksumMode::Enabled)
            .send()
            .await
            .map_err(fault("s3:GetObject"))?;
        self.note_version(reply.version_id());
        self.note_time(reply.last_modified);

        let fields = [
            reply.checksum_crc64_nvme(),
            reply.checksum_crc32(),
            reply.checksum_crc32_c(),
        ];
        let (crc, composite) = checksum::of_object(reply.checksum_type(), fields);
        let may_be_composite = (crc.zip(reply.e_tag())).is_some_and(|(crc, etag)| {
            checksum::may_be_composite(reply.checksum_type(), crc, etag)
        });
        let class = reply.storage_class().map_or("", |class| class.as_str());
        let restored = reply
            .restore()
            .is_some_and(|status| status.contains("expiry-date"));
        let bytes = reply
            .content_length
            .and_then(|length| length.try_into().ok());
        // MinIO names no type.
        let has_checksum = reply.checksum_type.is_some()
            || reply.checksum_sha1.is_some()
            || reply.checksum_sha256.is_some();
        Ok(Head {
            bytes: bytes.ok_or_else(incomplete)?,
            class: match reply.archive_status {
                // One of the archive tiers of Intelligent-Tiering.
                Some(_) => StorageClass::Archived,
                None => StorageClass::from_s3(class, restored),
            },
            crc,
            may_be_composite,
            composite,
            other_checksum: has_checksum && fields == [None; 3],
            is_replicated: reply.replication_status.is_some(),
            is_locked: reply.object_lock_mode.is_some(),
            label: reply
                .metadata
                .and_then(|mut metadata| metadata.remove(LABEL.trim_start_matches("x-amz-meta-"))),
            etag: reply.e_tag.ok_or_else(incomplete)?,
        })
    }

    /// HEAD with a part number would do too, at one request for each part instead of each thousand.
    pub(super) async fn get_object_attributes(
        &self,
        name: &str,
        etag: &str,
        after: usize,
    ) -> Result<(Vec<Part>, bool), Fault> {
        let reply = self
            .client
            .get_object_attributes()
            .bucket(&self.bucket.name)
            .key(self.key(name))
            .request_payer(RequestPayer::Requester)
            .set_expected_bucket_owner(self.owner())
            .object_attributes(ObjectAttributes::Etag)
            .object_attributes(ObjectAttributes::ObjectParts)
            .set_part_number_marker((after > 0).then(|| after.to_string()))
            .send()
            .await
            .map_err(fault("s3:GetObjectAttributes"))?;
        // This request takes no If-Match.
        check_etag(reply.e_tag(), etag)?;
        let Some(page) = reply.object_parts else {
            return Ok((Vec::new(), false));
        };
        let parts: Option<Vec<_>> = page.parts().iter().map(part).collect();
        let parts = parts.unwrap_or_default();
        let more = page.is_truncated == Some(true) && !parts.is_empty();
        Ok((parts, more))
    }
}

/// Fails unless the ETag that was `found` in an answer is the `wanted` one. Some have no quotes.
fn check_etag(found: Option<&str>, wanted: &str) -> Result<(), Fault> {
    let found = found.ok_or_else(incomplete)?.trim_start_matches("W/");
    match found.trim_matches('"') == wanted.trim_start_matches("W/").trim_matches('"') {
        true => Ok(()),
        false => Err(Fault::Condition),
    }
}

fn part(part: &ObjectPart) -> Option<Part> {
    let fields = [
        part.checksum_crc64_nvme(),
        part.checksum_crc32(),
        part.checksum_crc32_c(),
    ];
    Some(Part {
        bytes: part.size?.try_into().ok()?,
        crc: checksum::parse(fields)?,
    })
}
