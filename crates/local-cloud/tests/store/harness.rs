//! Clouds for tests, and the steps that many tests share.

use std::path::Path;

use aws_sdk_s3::{
    operation::{
        delete_objects::builders::DeleteObjectsFluentBuilder,
        get_object::builders::GetObjectFluentBuilder,
        head_object::builders::HeadObjectFluentBuilder,
        put_bucket_versioning::builders::PutBucketVersioningFluentBuilder,
    },
    types::{BucketVersioningStatus, Delete, Object, ObjectIdentifier, VersioningConfiguration},
};
use serde_json::Value;
use skysort_local_cloud::{Cloud, Options, WorkerPass, from_arguments};
use tempfile::TempDir;

use crate::support::Bucket;

/// A cloud with no latency unless `arguments` ask for it.
pub async fn start(dir: &Path, arguments: &str) -> anyhow::Result<Cloud> {
    let latency = if arguments.contains("--latency") {
        ""
    } else {
        "--latency 0ms"
    };
    let arguments = ["--dir", "."]
        .into_iter()
        .chain(latency.split_whitespace())
        .chain(arguments.split_whitespace());
    let options = Options {
        dir: dir.into(),
        no_sync: !arguments.clone().any(|word| word == "--fleet"),
        request_log: Some(dir.join("log")),
        ..from_arguments(arguments)?
    };
    Cloud::start(options, std::env::current_exe()?).await
}

pub struct Machine {
    pub cloud: Cloud,
    pub bucket: Bucket,
    pub dir: TempDir,
}

impl Machine {
    pub async fn start(arguments: &str) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let cloud = start(dir.path(), &format!("--bucket data {arguments}"))
            .await
            .unwrap();
        Self {
            bucket: Bucket::new(&cloud.env(), "data"),
            cloud,
            dir,
        }
    }

    /// Enrols a worker called `w1`.
    pub async fn enrol(&self, memory_bytes: u64) -> WorkerPass {
        let workers = self.cloud.workers().unwrap();
        workers.enrol("w1", memory_bytes).await.unwrap()
    }

    pub fn log(&self) -> Vec<Value> {
        let log = std::fs::read_to_string(self.dir.path().join("log")).unwrap();
        log.lines()
            .map(|line| serde_json::from_str(line).unwrap())
            .collect()
    }
}

impl Bucket {
    /// Every key and folder, page after page.
    pub async fn list(&self, prefix: &str, delimiter: Option<&str>, page_size: i32) -> Vec<String> {
        let list = self
            .s3
            .list_objects_v2()
            .bucket(&self.name)
            .prefix(prefix)
            .max_keys(page_size);
        let pages = list
            .set_delimiter(delimiter.map(str::to_owned))
            .into_paginator()
            .send()
            .try_collect()
            .await;
        let mut items = Vec::new();
        for page in pages.unwrap() {
            let folders = page
                .common_prefixes()
                .iter()
                .map(|folder| folder.prefix().unwrap().to_owned());
            items.extend(
                page.contents()
                    .iter()
                    .map(|object| object.key().unwrap().to_owned())
                    .chain(folders),
            );
        }
        items
    }

    pub fn enable_versioning(&self) -> PutBucketVersioningFluentBuilder {
        let enabled = VersioningConfiguration::builder().status(BucketVersioningStatus::Enabled);
        let request = self.s3.put_bucket_versioning().bucket(&self.name);
        request.versioning_configuration(enabled.build())
    }

    pub fn get(&self, key: &str) -> GetObjectFluentBuilder {
        self.s3.get_object().bucket(&self.name).key(key)
    }

    pub fn head(&self, key: &str) -> HeadObjectFluentBuilder {
        self.s3.head_object().bucket(&self.name).key(key)
    }

    /// The first page of the listing.
    pub async fn objects(&self) -> Vec<Object> {
        let page = self.s3.list_objects_v2().bucket(&self.name).send().await;
        page.unwrap().contents.unwrap_or_default()
    }

    pub async fn keys(&self) -> Vec<String> {
        self.list("", None, 1000).await
    }

    /// Stores `count` objects that each hold their own key, and returns the keys in order.
    pub async fn fill(&self, count: usize) -> Vec<String> {
        let keys: Vec<_> = (0..count)
            .map(|number| format!("key-{number:04}"))
            .collect();
        futures::future::try_join_all(keys.iter().map(|key| self.put(key, key.as_str()).send()))
            .await
            .unwrap();
        keys
    }

    pub fn delete(&self, keys: &[String]) -> DeleteObjectsFluentBuilder {
        let objects = keys
            .iter()
            .map(|key| ObjectIdentifier::builder().key(key).build().unwrap());
        let delete = Delete::builder()
            .set_objects(Some(objects.collect()))
            .build()
            .unwrap();
        self.s3.delete_objects().bucket(&self.name).delete(delete)
    }
}
