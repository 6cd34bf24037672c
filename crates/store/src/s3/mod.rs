//! A prefix in an S3 bucket.
//!
//! Every request says that the requester pays. Only a Requester Pays bucket heeds that, and it
//! refuses any other.

mod checksum;
mod copy;
mod encryption;
mod fault;
mod list;
mod read;
mod signed;
#[cfg(test)]
mod tests;
mod write;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use async_trait::async_trait;
use aws_sdk_s3::Client;
use aws_sdk_s3::primitives::DateTime;
use encryption::Encryption;
use signed::{Address, Sender};
use tokio::sync::OnceCell;

use super::{
    Backend, Condition, Copied, Download, Fault, Head, OpenUpload, Page, Part, PartCopy, Payload,
    Query, SentPiece, Version,
};
use crate::aws::{self, SdkConfig};
use crate::http::Tuning;

/// The header of the metadata field that holds a payload's label.
const LABEL: &str = "x-amz-meta-skysort-summary";

/// One endpoint, and what its answers have shown of each bucket.
pub(super) struct Service {
    client: Client,
    sender: Arc<Sender>,
    is_protected: bool,
    is_plain_http: bool,
    buckets: Mutex<BTreeMap<String, Arc<Bucket>>>,
}

#[derive(Debug, Default)]
struct Bucket {
    name: String,
    address: OnceCell<Address>,
    /// The account that every request names as its owner.
    owner: OnceLock<String>,
    encryption: Encryption,
    /// Whether an answer has named a version. To ask would take a request, and a permission.
    is_versioned: AtomicBool,
    /// Whether MinIO has answered a listing, or the opening of an upload.
    is_minio: AtomicBool,
    /// The latest time in an answer about an object, or 0.
    clock_s: AtomicU64,
}

pub(super) struct S3 {
    client: Client,
    sender: Arc<Sender>,
    is_protected: bool,
    is_plain_http: bool,
    bucket: Arc<Bucket>,
    prefix: String,
}

impl Service {
    pub fn new(config: &SdkConfig, tuning: Tuning) -> Self {
        let pool = aws::s3_pool(config, tuning);
        Self {
            client: aws::s3_client_over(config, pool.clone()),
            sender: Arc::new(Sender::new(config, pool)),
            is_protected: aws::is_protected(config),
            is_plain_http: aws::is_plain_http(config),
            buckets: Mutex::default(),
        }
    }

    pub fn folder(&self, bucket: String, prefix: String) -> S3 {
        let mut buckets = self.buckets.lock().unwrap_or_else(PoisonError::into_inner);
        let bucket = buckets.entry(bucket).or_insert_with_key(|name| {
            Arc::new(Bucket {
                name: name.clone(),
                ..Bucket::default()
            })
        });
        S3 {
            client: self.client.clone(),
            sender: self.sender.clone(),
            is_protected: self.is_protected,
            is_plain_http: self.is_plain_http,
            bucket: bucket.clone(),
            prefix,
        }
    }
}

impl S3 {
    fn key(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }

    fn name(&self, key: &str) -> Option<String> {
        key.strip_prefix(&self.prefix).map(str::to_owned)
    }

    fn owner(&self) -> Option<String> {
        self.bucket.owner.get().cloned()
    }

    fn note_time(&self, time: Option<DateTime>) {
        let seconds = time.and_then(|it| it.secs().try_into().ok());
        self.bucket.clock_s.fetch_max(seconds.unwrap_or(0), Relaxed);
    }

    fn note_version(&self, id: Option<&str>) {
        if id.is_some_and(|id| id != "null") {
            self.bucket.is_versioned.store(true, Relaxed);
        }
    }
}

#[async_trait]
impl Backend for S3 {
    async fn get(
        &self,
        name: &str,
        range: Range<u64>,
        etag: Option<&str>,
    ) -> Result<Download, Fault> {
        self.get_object(name, range, etag).await
    }

    async fn head(&self, name: &str) -> Result<Head, Fault> {
        self.head_object(name).await
    }

    async fn parts(
        &self,
        name: &str,
        etag: &str,
        after: usize,
    ) -> Result<(Vec<Part>, bool), Fault> {
        self.get_object_attributes(name, etag, after).await
    }

    async fn put(
        &self,
        name: &str,
        payload: &Payload,
        condition: &Condition,
    ) -> Result<String, Fault> {
        self.put_object(name, payload, condition).await
    }

    fn shows_progress(&self) -> bool {
        true
    }

    async fn list(&self, query: &Query, token: Option<&str>) -> Result<Page, Fault> {
        self.list_objects(query, token).await
    }

    async fn delete(&self, names: &[String]) -> Result<Vec<String>, Fault> {
        let current = |name: &String| Version {
            name: name.clone(),
            ..Version::default()
        };
        let objects: Vec<_> = names.iter().map(current).collect();
        let left = self.delete_objects(&objects, "s3:DeleteObject").await?;
        Ok(left.into_iter().map(|object| object.name).collect())
    }

    fn keeps_versions(&self) -> bool {
        self.bucket.is_versioned.load(Relaxed)
    }

    fn hides_below_objects(&self) -> bool {
        self.bucket.is_minio.load(Relaxed)
    }

    async fn versions(
        &self,
        prefix: &str,
        after: Option<&Version>,
    ) -> Result<(Vec<Version>, Option<Version>), Fault> {
        self.list_object_versions(prefix, after).await
    }

    async fn delete_versions(&self, versions: &[Version]) -> Result<Vec<Version>, Fault> {
        self.delete_objects(versions, "s3:DeleteObjectVersion")
            .await
    }

    async fn open_upload(&self, name: &str) -> Result<String, Fault> {
        self.create_multipart_upload(name, None).await
    }

    async fn open_upload_of(&self, name: &str, payload: &Payload) -> Result<String, Fault> {
        self.create_multipart_upload(name, Some(payload)).await
    }

    async fn complete_upload(
        &self,
        name: &str,
        id: &str,
        pieces: &[SentPiece],
        payload: &Payload,
        condition: &Condition,
    ) -> Result<String, Fault> {
        self.complete_multipart_upload(name, id, pieces, payload, condition)
            .await
    }

    async fn copy_part(&self, name: &str, id: &str, part: PartCopy<'_>) -> Result<Copied, Fault> {
        self.upload_part_copy(name, id, part).await
    }

    async fn abort_upload(&self, name: &str, id: &str) -> Result<(), Fault> {
        self.abort_multipart_upload(name, id).await
    }

    async fn uploads(
        &self,
        name: &str,
        after: Option<&OpenUpload>,
    ) -> Result<(Vec<OpenUpload>, bool), Fault> {
        self.list_multipart_uploads(name, after).await
    }

    fn expect_owner(&self, account: &str) {
        self.bucket.owner.get_or_init(|| account.to_owned());
    }

    fn is_plain_http(&self) -> bool {
        self.is_plain_http
    }

    fn clock_s(&self) -> Option<u64> {
        Some(self.bucket.clock_s.load(Relaxed)).filter(|&it| it > 0)
    }

    fn is_protected(&self) -> bool {
        self.is_protected
    }
}
