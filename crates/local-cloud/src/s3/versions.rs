//! ListObjectVersions, which merges the current objects with their noncurrent versions and delete
//! markers.

use s3s::{
    S3ErrorCode,
    dto::{
        DeleteMarkerEntry, ETag, ListObjectVersionsInput, ListObjectVersionsOutput, ObjectVersion,
    },
};

use super::{
    address::object_name,
    checksums,
    exchange::Exchange,
    listing::{encode_key, page_limit, storage_class},
};
use crate::{
    entry::{Summary, name_of_history},
    messages::Access,
    refusal::{Refusal, Result},
};

pub async fn list(
    exchange: &Exchange,
    input: ListObjectVersionsInput,
) -> Result<ListObjectVersionsOutput> {
    let prefix = input.prefix.clone().unwrap_or_default();
    exchange.note(|record| record.key = prefix.clone());
    exchange.begin("list-versions", Access::Read).await?;
    exchange.bucket(&input.bucket).await?;
    if input
        .delimiter
        .is_some_and(|delimiter| !delimiter.is_empty())
    {
        return Err(Refusal::new(
            S3ErrorCode::NotImplemented,
            "Versions are listed without a delimiter.",
        ));
    }
    let all = all_versions(exchange, &input.bucket, &prefix).await?;
    let after_key = input.key_marker.as_deref().unwrap_or_default();
    let after_version = input
        .version_id_marker
        .as_deref()
        .filter(|id| !id.is_empty());
    let start = all.partition_point(|(key, summary)| match after_version {
        Some(version) => (&**key, summary.version_id()) <= (after_key, version),
        None => &**key <= after_key,
    });
    let limit = page_limit(input.max_keys)?;
    let end = all.len().min(start + limit);

    let encode = |key: &str| encode_key(key, input.encoding_type.is_some());
    let mut versions = Vec::new();
    let mut delete_markers = Vec::new();
    for (at, (key, summary)) in all.iter().enumerate().take(end).skip(start) {
        let is_latest = Some(at == 0 || all[at - 1].0 != *key);
        let key = Some(encode(key));
        let version_id = Some(summary.version_id().to_owned());
        let last_modified = Some(summary.date().into());
        if summary.is_delete_marker {
            delete_markers.push(DeleteMarkerEntry {
                key,
                version_id,
                is_latest,
                last_modified,
                owner: None,
            });
        } else {
            versions.push(ObjectVersion {
                key,
                version_id,
                is_latest,
                last_modified,
                size: Some(summary.bytes as i64),
                e_tag: Some(ETag::Strong(summary.etag.clone())),
                storage_class: Some(storage_class(summary).into()),
                checksum_algorithm: checksums::algorithms(summary.checksum.as_ref()),
                checksum_type: checksums::checksum_type(summary.checksum.as_ref()),
                ..Default::default()
            });
        }
    }
    let last = all[start..end].last().filter(|_| end < all.len());
    Ok(ListObjectVersionsOutput {
        versions: Some(versions),
        delete_markers: Some(delete_markers),
        is_truncated: Some(last.is_some()),
        next_key_marker: last.map(|(key, _)| encode(key)),
        next_version_id_marker: last.map(|(_, summary)| summary.version_id().to_owned()),
        key_marker: Some(encode(after_key)),
        prefix: Some(encode(&prefix)),
        max_keys: Some(limit as i32),
        name: Some(input.bucket),
        version_id_marker: input.version_id_marker,
        encoding_type: input.encoding_type,
        ..Default::default()
    })
}

/// By key, and the newest first.
async fn all_versions(
    exchange: &Exchange,
    bucket: &str,
    prefix: &str,
) -> Result<Vec<(String, Summary)>> {
    let store = &exchange.shared.store;
    let key_start = object_name(bucket, "").len();
    let listed = store.list_versions(object_name(bucket, prefix)).await?;
    let mut all: Vec<_> = (listed.into_iter())
        .map(|(name, summary)| {
            (
                name_of_history(&name).unwrap_or(&name)[key_start..].to_owned(),
                summary,
            )
        })
        .collect();
    all.sort_by(|a, b| (&a.0, a.1.version_id()).cmp(&(&b.0, b.1.version_id())));
    // A shard that has a witness is in two indexes, which may differ by a change.
    all.dedup_by(|a, b| a.0 == b.0 && a.1.version == b.1.version);
    Ok(all)
}
