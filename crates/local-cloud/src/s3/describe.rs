//! What GetObject, HeadObject and GetObjectAttributes say about an object.

use s3s::dto::{
    ETag, GetObjectAttributesInput, GetObjectAttributesOutput, GetObjectAttributesParts,
    GetObjectOutput, HeadObjectOutput, ObjectAttributes, ObjectPart, ReplicationStatus,
    StorageClass, StreamingBlob,
};

use super::{
    checksums::{self, with_checksum},
    download::{Found, Wanted},
    exchange::Exchange,
    parts,
};
use crate::{checksum::Coverage, entry::Entry, refusal::Result};

const MAX_PAGE_PARTS: i32 = 1000;

/// The headers of a HEAD or a GET.
pub fn headers(found: Found, with_checksum: bool) -> HeadObjectOutput {
    let Entry {
        summary,
        labels,
        part_table,
        ..
    } = found.entry;
    let parts = part_table.map(|table| table.parts);
    let checksum = found.checksum.filter(|_| with_checksum);
    let encryption = labels.encryption;
    with_checksum!(
        checksums::counted_fields(checksum.as_ref(), parts),
        HeadObjectOutput {
            accept_ranges: Some("bytes".to_owned()),
            checksum_type: checksums::checksum_type(
                checksum.as_ref().and(summary.checksum.as_ref())
            ),
            content_length: Some((found.range.end - found.range.start) as i64),
            content_range: found.content_range,
            content_type: labels
                .content_type
                .or_else(|| Some("binary/octet-stream".to_owned())),
            e_tag: Some(ETag::Strong(summary.etag.clone())),
            last_modified: Some(summary.date().into()),
            metadata: Some(labels.metadata.into_iter().collect()),
            object_lock_mode: labels.lock_mode.map(Into::into),
            replication_status: labels
                .is_replicated
                .then(|| ReplicationStatus::from_static(ReplicationStatus::PENDING)),
            parts_count: parts.filter(|_| found.is_part).map(|parts| parts as i32),
            server_side_encryption: encryption
                .as_ref()
                .map(|encryption| encryption.algorithm.clone().into()),
            ssekms_key_id: encryption.and_then(|encryption| encryption.kms_key),
            storage_class: summary.storage_class.map(StorageClass::from),
            version_id: summary.version,
            ..Default::default()
        }
    )
}

/// The same headers, in the type that GetObject has for them.
pub fn with_body(headers: HeadObjectOutput, body: StreamingBlob) -> GetObjectOutput {
    GetObjectOutput {
        body: Some(body),
        accept_ranges: headers.accept_ranges,
        checksum_crc32: headers.checksum_crc32,
        checksum_crc32c: headers.checksum_crc32c,
        checksum_crc64nvme: headers.checksum_crc64nvme,
        checksum_sha1: headers.checksum_sha1,
        checksum_sha256: headers.checksum_sha256,
        checksum_type: headers.checksum_type,
        content_length: headers.content_length,
        content_range: headers.content_range,
        content_type: headers.content_type,
        e_tag: headers.e_tag,
        last_modified: headers.last_modified,
        metadata: headers.metadata,
        object_lock_mode: headers.object_lock_mode,
        parts_count: headers.parts_count,
        replication_status: headers.replication_status,
        server_side_encryption: headers.server_side_encryption,
        ssekms_key_id: headers.ssekms_key_id,
        storage_class: headers.storage_class,
        version_id: headers.version_id,
        ..Default::default()
    }
}

/// Answers with only the attributes that were asked for.
pub async fn attributes(
    exchange: &Exchange,
    input: GetObjectAttributesInput,
) -> Result<GetObjectAttributesOutput> {
    let asked = |name| {
        let mut names = input
            .object_attributes
            .iter()
            .flat_map(|list| list.as_str().split(','));
        names.any(|asked| asked.trim() == name)
    };
    let wanted = Wanted {
        bucket: input.bucket.clone(),
        key: input.key.clone(),
        version: input.version_id.clone(),
        ..Wanted::default()
    };
    let entry = wanted.find(exchange).await?.entry;
    let object_parts = if asked(ObjectAttributes::OBJECT_PARTS) {
        page_of_parts(exchange, &wanted.name(), &entry, &input).await?
    } else {
        None
    };
    let summary = entry.summary;
    let checksum = summary
        .checksum
        .as_ref()
        .filter(|_| asked(ObjectAttributes::CHECKSUM));
    let date = summary.date();
    let class = summary
        .storage_class
        .unwrap_or(StorageClass::STANDARD.to_owned());
    Ok(GetObjectAttributesOutput {
        checksum: checksum.map(|checksum| checksums::fields(Some(checksum))),
        e_tag: asked(ObjectAttributes::ETAG).then_some(ETag::Strong(summary.etag)),
        last_modified: Some(date.into()),
        object_parts,
        object_size: asked(ObjectAttributes::OBJECT_SIZE).then_some(summary.bytes as i64),
        storage_class: asked(ObjectAttributes::STORAGE_CLASS).then_some(class.into()),
        version_id: summary.version,
        ..Default::default()
    })
}

/// S3 lists the parts only under a composite checksum. Otherwise it gives just their number.
async fn page_of_parts(
    exchange: &Exchange,
    name: &str,
    entry: &Entry,
    input: &GetObjectAttributesInput,
) -> Result<Option<GetObjectAttributesParts>> {
    let Some(table) = entry.part_table else {
        return Ok(None);
    };
    let counted = GetObjectAttributesParts {
        total_parts_count: Some(table.parts as i32),
        ..Default::default()
    };
    let coverage = entry
        .summary
        .checksum
        .as_ref()
        .map(|checksum| checksum.coverage);
    if coverage != Some(Coverage::Composite) {
        return Ok(Some(counted));
    }
    let after = input.part_number_marker.unwrap_or(0);
    let max_parts = input
        .max_parts
        .unwrap_or(MAX_PAGE_PARTS)
        .clamp(0, MAX_PAGE_PARTS);
    let all = parts::read_table(&exchange.shared.store, name, entry).await?;
    let mut rest = all
        .into_iter()
        .zip(1..)
        .filter(|&(_, number)| number > after);
    let page = rest
        .by_ref()
        .take(max_parts as usize)
        .map(|(part, number)| {
            with_checksum!(
                checksums::fields(part.checksum.as_ref()),
                ObjectPart {
                    part_number: Some(number),
                    size: Some(part.bytes as i64),
                    ..Default::default()
                }
            )
        });
    let page: Vec<_> = page.collect();
    Ok(Some(GetObjectAttributesParts {
        is_truncated: Some(rest.next().is_some()),
        max_parts: Some(max_parts),
        part_number_marker: Some(after),
        next_part_number_marker: page.last().and_then(|part| part.part_number),
        parts: Some(page),
        ..counted
    }))
}
