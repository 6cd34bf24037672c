//! Listing objects and their versions.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use aws_sdk_s3::config::interceptors::BeforeDeserializationInterceptorContextRef;
use aws_sdk_s3::config::{ConfigBag, Intercept, RuntimeComponents};
use aws_sdk_s3::error::BoxError;
use aws_sdk_s3::primitives::{DateTime, DateTimeFormat};
use aws_sdk_s3::types::{self, EncodingType, OptionalObjectAttributes, RequestPayer};
use percent_encoding::percent_decode_str;
use skysort_core::input::StorageClass;

use super::fault::{fault, incomplete};
use super::{S3, checksum};
use crate::{Fault, Object, Page, Query, Version};

impl S3 {
    pub(super) fn note_server(&self, headers: &ReplyHeaders) {
        (self.bucket.is_minio).fetch_or(headers.is_minio.load(Relaxed), Relaxed);
    }

    pub(super) async fn list_objects(
        &self,
        query: &Query,
        token: Option<&str>,
    ) -> Result<Page, Fault> {
        let headers = ReplyHeaders::default();
        let reply = self
            .client
            .list_objects_v2()
            .bucket(&self.bucket.name)
            .prefix(self.key(&query.prefix))
            .request_payer(RequestPayer::Requester)
            .set_expected_bucket_owner(self.owner())
            // XML cannot carry every character that a key can.
            .encoding_type(EncodingType::Url)
            .optional_object_attributes(OptionalObjectAttributes::RestoreStatus)
            .set_delimiter(query.delimited.then(|| "/".to_owned()))
            .set_start_after(query.after.as_deref().map(|name| self.key(name)))
            .set_max_keys(query.limit.map(|limit| limit.min(1000) as i32))
            .set_continuation_token(token.map(str::to_owned))
            .customize()
            .interceptor(headers.clone())
            .send()
            .await
            .map_err(fault("s3:ListBucket"))?;
        self.note_server(&headers);
        let name = |key: Option<&str>| self.listed_name(key?, reply.encoding_type());
        let objects = reply
            .contents()
            .iter()
            .map(|listed| object(name(listed.key())?, listed, headers.date.get()));
        let folders = reply
            .common_prefixes()
            .iter()
            .map(|folder| name(folder.prefix()));
        let found = reply.contents().len() + reply.common_prefixes().len();
        if reply
            .key_count
            .is_some_and(|count| i64::from(count) > found as i64)
        {
            let cause = "a listing has fewer keys than it counts";
            return Err(Fault::Doubtful(cause.to_owned()));
        }
        let next = match reply.is_truncated.ok_or_else(incomplete)? {
            true => Some(reply.next_continuation_token().ok_or_else(incomplete)?),
            false => None,
        };
        Ok(Page {
            objects: objects.collect::<Option<_>>().ok_or_else(incomplete)?,
            folders: folders.collect::<Option<_>>().ok_or_else(incomplete)?,
            next: next.map(str::to_owned),
        })
    }

    pub(super) async fn list_object_versions(
        &self,
        prefix: &str,
        after: Option<&Version>,
    ) -> Result<(Vec<Version>, Option<Version>), Fault> {
        let reply = self
            .client
            .list_object_versions()
            .bucket(&self.bucket.name)
            .prefix(self.key(prefix))
            .request_payer(RequestPayer::Requester)
            .set_expected_bucket_owner(self.owner())
            .encoding_type(EncodingType::Url)
            .set_key_marker(
                after
                    .filter(|after| after.name.starts_with(prefix))
                    .map(|after| self.key(&after.name)),
            )
            .set_version_id_marker(after.and_then(|after| after.id.clone()))
            .send()
            .await
            .map_err(fault("s3:ListBucketVersions"))
            // A job can do without this permission, so nobody waits for it.
            .map_err(Fault::lasting)?;
        let version = |key: Option<&str>, id: Option<&str>, bytes: Option<i64>| {
            let name = self.listed_name(key?, reply.encoding_type())?;
            Some(Version {
                name,
                id: Some(id?.to_owned()),
                bytes: bytes.unwrap_or(0).try_into().ok()?,
                ..Version::default()
            })
        };
        let mark = |version| Version {
            is_marker: true,
            ..version
        };
        let objects = reply.versions().iter().map(|it| {
            let stored_at = it.last_modified.and_then(|time| time.try_into().ok());
            let date = |version| Version {
                stored_at,
                ..version
            };
            let found = version(it.key(), it.version_id(), it.size);
            (it.is_latest, found.map(date))
        });
        let markers = reply.delete_markers().iter().map(|it| {
            (
                it.is_latest,
                version(it.key(), it.version_id(), None).map(mark),
            )
        });
        // A bucket whose versioning is suspended shows its old versions in no other reply.
        (reply.versions().iter()).for_each(|it| self.note_version(it.version_id()));
        self.note_version(reply.delete_markers().first().map(|_| "marker"));
        // The SDK parts versions from markers, although the latest of a name may be either.
        let (latest, older): (Vec<_>, Vec<_>) =
            (objects.chain(markers)).partition(|(is_latest, _)| *is_latest == Some(true));
        let versions: Option<_> = latest.into_iter().chain(older).map(|(_, it)| it).collect();
        let next = match reply.is_truncated.ok_or_else(incomplete)? {
            true => Some(
                version(
                    reply.next_key_marker(),
                    reply.next_version_id_marker(),
                    None,
                )
                .ok_or_else(incomplete)?,
            ),
            false => None,
        };
        Ok((versions.ok_or_else(incomplete)?, next))
    }

    pub(super) fn listed_name(&self, key: &str, encoding: Option<&EncodingType>) -> Option<String> {
        if encoding != Some(&EncodingType::Url) {
            return self.name(key);
        }
        // S3 encodes a space as a plus sign.
        self.name(
            &percent_decode_str(&key.replace('+', " "))
                .decode_utf8()
                .ok()?,
        )
    }
}

fn object(path: String, listed: &types::Object, now: Option<&DateTime>) -> Option<Object> {
    let class = listed.storage_class().map_or("", |class| class.as_str());
    let restored = listed
        .restore_status()
        .is_some_and(|status| status.restore_expiry_date.is_some());
    let age_s = now
        .zip(listed.last_modified())
        .map(|(now, then)| now.secs() - then.secs());
    Some(Object {
        path,
        bytes: listed.size?.try_into().ok()?,
        etag: listed.e_tag.clone()?,
        class: StorageClass::from_s3(class, restored),
        crc: listed.checksum_algorithm().iter().find_map(checksum::kind),
        unreadable: None,
        written_s: listed
            .last_modified()
            .and_then(|it| it.secs().try_into().ok()),
        age: age_s.map(|seconds| Duration::from_secs(seconds.max(0) as u64)),
    })
}

/// Keeps what a reply's `Date` and `Server` headers say, which the SDK drops.
#[derive(Clone, Debug, Default)]
pub(super) struct ReplyHeaders {
    pub date: Arc<OnceLock<DateTime>>,
    is_minio: Arc<AtomicBool>,
}

impl Intercept for ReplyHeaders {
    fn name(&self) -> &'static str {
        "ReplyHeaders"
    }

    fn read_before_deserialization(
        &self,
        context: &BeforeDeserializationInterceptorContextRef<'_>,
        _: &RuntimeComponents,
        _: &mut ConfigBag,
    ) -> Result<(), BoxError> {
        let header = |name| context.response().headers().get(name).unwrap_or_default();
        if let Ok(date) = DateTime::from_str(header("date"), DateTimeFormat::HttpDate) {
            self.date.get_or_init(|| date);
        }
        self.is_minio
            .store(header("server").starts_with("MinIO"), Relaxed);
        Ok(())
    }
}
