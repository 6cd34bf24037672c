//! Both versions of ListObjects.

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use s3s::{
    S3ErrorCode,
    dto::{
        CommonPrefix, ETag, ListObjectsInput, ListObjectsOutput, ListObjectsV2Input,
        ListObjectsV2Output, Object, ObjectStorageClass,
    },
};

use super::{address::object_name, checksums, exchange::Exchange};
use crate::{
    entry::Summary,
    messages::{Access, Query},
    refusal::{Refusal, Result},
};

const MAX_PAGE_KEYS: i32 = 1000;
/// What `encoding-type=url` escapes, less the space: S3 writes that as `+`, which clients must be
/// ready for.
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC
    .remove(b'-')
    .remove(b'_')
    .remove(b'.')
    .remove(b'/')
    .remove(b' ');

pub async fn list_v2(
    exchange: &Exchange,
    input: ListObjectsV2Input,
) -> Result<ListObjectsV2Output> {
    let prefix = input.prefix.unwrap_or_default();
    exchange.note(|record| record.key = prefix.clone());
    exchange.begin("list", Access::Read).await?;
    exchange.bucket(&input.bucket).await?;

    let after = match &input.continuation_token {
        Some(token) => key_of_token(token)
            .ok_or_else(|| invalid("The continuation token is not from this store."))?,
        None => input.start_after.clone().unwrap_or_default(),
    };
    let limit = page_limit(input.max_keys)?;
    let mut query = Query {
        with_history: false,
        prefix: object_name(&input.bucket, &prefix),
        after: object_name(&input.bucket, &after),
        delimiter: input
            .delimiter
            .clone()
            .filter(|delimiter| !delimiter.is_empty()),
        limit,
    };
    let mut page = exchange.shared.store.list(query.clone()).await?;
    let items = page.objects.len() + page.folders.len();
    if let Some(kept) = exchange.strikes_at("short-page", exchange.faults.short_page, items as u64)
    {
        // Only a first page may be empty: the SDKs stop when a token comes back unchanged.
        query.limit = (kept as usize).max(input.continuation_token.is_some().into());
        page = exchange.shared.store.list(query).await?;
    }

    let encode = |key: &str| encode_key(key, input.encoding_type.is_some());
    let key_start = object_name(&input.bucket, "").len();
    let next = page.next.filter(|_| limit > 0);
    let objects = page.objects.iter().map(|(name, summary)| Object {
        key: Some(encode(&name[key_start..])),
        size: Some(summary.bytes as i64),
        e_tag: Some(ETag::Strong(summary.etag.clone())),
        last_modified: Some(summary.date().into()),
        storage_class: Some(storage_class(summary).into()),
        checksum_algorithm: checksums::algorithms(summary.checksum.as_ref()),
        checksum_type: checksums::checksum_type(summary.checksum.as_ref()),
        ..Object::default()
    });
    let folders = page.folders.iter().map(|name| CommonPrefix {
        prefix: Some(encode(&name[key_start..])),
    });
    Ok(ListObjectsV2Output {
        key_count: Some((objects.len() + folders.len()) as i32),
        contents: Some(objects.collect()),
        common_prefixes: Some(folders.collect()),
        is_truncated: Some(next.is_some()),
        next_continuation_token: next.map(|name| hex::encode(&name)),
        continuation_token: input.continuation_token,
        prefix: Some(encode(&prefix)),
        delimiter: input.delimiter.as_deref().map(encode),
        start_after: input.start_after.as_deref().map(encode),
        max_keys: Some(limit as i32),
        name: Some(input.bucket),
        encoding_type: input.encoding_type,
        ..ListObjectsV2Output::default()
    })
}

pub async fn list_v1(exchange: &Exchange, input: ListObjectsInput) -> Result<ListObjectsOutput> {
    let page = list_v2(exchange, input.into()).await?;
    let next_key = page
        .next_continuation_token
        .as_deref()
        .and_then(key_of_token);
    let next_marker = next_key.map(|key| encode_key(&key, page.encoding_type.is_some()));
    Ok(ListObjectsOutput {
        name: page.name,
        prefix: page.prefix,
        marker: page.start_after,
        max_keys: page.max_keys,
        is_truncated: page.is_truncated,
        contents: page.contents,
        common_prefixes: page.common_prefixes,
        delimiter: page.delimiter,
        encoding_type: page.encoding_type,
        next_marker,
        ..ListObjectsOutput::default()
    })
}

/// A token is the last name listed, in hex. It includes the bucket, so that it is never empty.
fn key_of_token(token: &str) -> Option<String> {
    Some(
        String::from_utf8(hex::decode(token).ok()?)
            .ok()?
            .split_once('/')?
            .1
            .to_owned(),
    )
}

pub fn page_limit(max_keys: Option<i32>) -> Result<usize> {
    let max_keys = max_keys.unwrap_or(MAX_PAGE_KEYS).min(MAX_PAGE_KEYS);
    usize::try_from(max_keys).map_err(|_| invalid("The page's size is negative."))
}

pub fn storage_class(summary: &Summary) -> String {
    let class = summary.storage_class.as_deref();
    class.unwrap_or(ObjectStorageClass::STANDARD).to_owned()
}

pub fn encode_key(key: &str, as_url: bool) -> String {
    if as_url {
        utf8_percent_encode(key, ESCAPED)
            .to_string()
            .replace(' ', "+")
    } else {
        key.to_owned()
    }
}

fn invalid(message: &str) -> Refusal {
    Refusal::new(S3ErrorCode::InvalidArgument, message)
}
