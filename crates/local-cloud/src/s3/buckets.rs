//! Buckets, each of which is one empty record in the store.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use futures::{StreamExt, stream};
use s3s::{S3ErrorCode, dto::Bucket};

use super::object_name;
use crate::{
    refusal::{Refusal, Result},
    store::{Condition, Put, Query, Store},
};

const RECORDS: &str = ".buckets/";
/// How long a front trusts that a bucket exists. S3 too takes a while to forget a bucket.
const TRUST: Duration = Duration::from_secs(5);

pub struct Buckets {
    store: Arc<Store>,
    seen: Mutex<HashMap<String, Instant>>,
}

impl Buckets {
    pub fn new(store: Arc<Store>) -> Self {
        Self {
            store,
            seen: Mutex::default(),
        }
    }

    /// Creating a bucket again succeeds, as it does in S3's first region.
    pub async fn create(&self, bucket: &str) -> Result<()> {
        self.store
            .put(
                Put {
                    name: record(bucket),
                    ..Put::default()
                },
                stream::empty().boxed(),
            )
            .await
            .map(drop)
    }

    pub async fn delete(&self, bucket: &str) -> Result<()> {
        self.require(bucket).await?;
        if self.any_name(object_name(bucket, "")).await? {
            return Err(Refusal::new(
                S3ErrorCode::BucketNotEmpty,
                format_args!("The bucket {bucket} holds objects."),
            ));
        }
        self.store
            .delete([record(bucket)], Condition::Always)
            .await?;
        self.seen.lock().unwrap().remove(bucket);
        Ok(())
    }

    pub async fn list(&self) -> Result<Vec<Bucket>> {
        let records = self.store.list_all(RECORDS.to_owned()).await?;
        let buckets = records.into_iter().map(|(name, summary)| Bucket {
            name: Some(name[RECORDS.len()..].trim_end_matches('/').to_owned()),
            creation_date: Some(summary.modified.into()),
            ..Bucket::default()
        });
        Ok(buckets.collect())
    }

    pub async fn require(&self, bucket: &str) -> Result<()> {
        if self
            .seen
            .lock()
            .unwrap()
            .get(bucket)
            .is_some_and(|seen| seen.elapsed() < TRUST)
        {
            return Ok(());
        }
        // A bucket outlives the loss of the shard that held its record.
        if !self.any_name(record(bucket)).await? && !self.any_name(object_name(bucket, "")).await? {
            return Err(Refusal::new(
                S3ErrorCode::NoSuchBucket,
                format_args!("The bucket {bucket} does not exist."),
            ));
        }
        self.seen
            .lock()
            .unwrap()
            .insert(bucket.to_owned(), Instant::now());
        Ok(())
    }

    async fn any_name(&self, prefix: String) -> Result<bool> {
        Ok(!self
            .store
            .list(Query {
                prefix,
                limit: 1,
                ..Query::default()
            })
            .await?
            .objects
            .is_empty())
    }
}

fn record(bucket: &str) -> String {
    format!("{RECORDS}{bucket}/")
}
