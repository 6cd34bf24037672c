//! Buckets, each of which is one record in the store that holds its settings.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{Arc, Mutex},
    time::{Duration, Instant, SystemTime},
};

use s3s::{
    S3ErrorCode,
    dto::{Bucket, ServerSideEncryption},
};
use serde::{Deserialize, Serialize};

use super::{address::object_name, policy::Policy};
use crate::{
    clients::FrontState,
    entry::{Change, Condition, Encryption, Summary, history_prefix},
    messages::Query,
    refusal::{Refusal, Result},
    store::Store,
};

const RECORDS: &str = ".buckets/";
/// Fronts are told when a bucket changes. One that missed the news looks again after this long.
const TRUST: Duration = Duration::from_secs(60);

#[derive(Clone, Default, Deserialize, PartialEq, Serialize)]
pub struct Settings {
    pub versioned: bool,
    pub requester_pays: bool,
    pub encryption: Option<Encryption>,
    pub policy: Option<Policy>,
    /// The prefixes of the replication rules that are enabled.
    #[serde(default)]
    pub replicated: Vec<String>,
    /// The mode of Object Lock's default retention, which never runs out here.
    pub lock_mode: Option<String>,
    /// A scratch bucket exists without a record, so it takes one to say that it does not.
    #[serde(default)]
    is_deleted: bool,
}

impl Settings {
    /// How an upload that asks for nothing is encrypted.
    pub fn default_encryption(&self) -> Encryption {
        self.encryption.clone().unwrap_or_else(|| Encryption {
            algorithm: ServerSideEncryption::AES256.to_owned(),
            kms_key: None,
        })
    }
}

pub struct Buckets {
    store: Arc<Store>,
    state: Arc<FrontState>,
    seen: Mutex<HashMap<String, Seen>>,
}

struct Seen {
    settings: Arc<Settings>,
    at: Instant,
    /// How many changes to buckets the front had been told of.
    changes: u64,
}

impl Buckets {
    pub fn new(store: Arc<Store>, state: Arc<FrontState>) -> Self {
        Self {
            store,
            state,
            seen: Mutex::default(),
        }
    }

    /// Creating a bucket again succeeds, as it does in S3's first region.
    pub async fn create(&self, bucket: &str) -> Result<()> {
        if self.is_deleted_scratch(bucket).await? {
            return self.save(bucket, &Settings::default()).await;
        }
        match self
            .store
            .put_record(record(bucket), Condition::Absent, Vec::new())
            .await
        {
            Err(refusal) if refusal.is(S3ErrorCode::PreconditionFailed) => Ok(()),
            outcome => outcome,
        }
    }

    /// The caller must then tell the fronts.
    pub async fn delete(&self, bucket: &str) -> Result<()> {
        self.require(bucket).await?;
        if self.holds_objects(bucket).await? {
            return Err(Refusal::new(
                S3ErrorCode::BucketNotEmpty,
                format_args!("The bucket {bucket} holds objects."),
            ));
        }
        if self.state.conditions.is_scratch_bucket(bucket) {
            return self.configure(bucket, |it| it.is_deleted = true).await;
        }
        self.store
            .change(vec![Change::delete(record(bucket))])
            .await
            .map(drop)
    }

    /// The caller must then tell the fronts.
    pub async fn configure(&self, bucket: &str, edit: impl FnOnce(&mut Settings)) -> Result<()> {
        let mut settings = self.look_up(bucket).await?;
        edit(&mut settings);
        self.save(bucket, &settings).await
    }

    async fn save(&self, bucket: &str, settings: &Settings) -> Result<()> {
        // An empty record lets fronts learn the defaults from the index, even while the record's
        // shard is down.
        let body = if *settings == Settings::default() {
            Vec::new()
        } else {
            serde_json::to_vec(settings).expect("settings are plain data")
        };
        self.store
            .put_record(record(bucket), Condition::Always, body)
            .await
    }

    pub async fn list(&self) -> Result<Vec<Bucket>> {
        let records = self.store.list_all(RECORDS.to_owned()).await?;
        let scratch = self.state.conditions.scratch_bucket_names().into_iter();
        let mut created: BTreeMap<_, _> =
            scratch.map(|name| (name, SystemTime::UNIX_EPOCH)).collect();
        for (name, summary) in records {
            let name = name[RECORDS.len()..].trim_end_matches('/');
            match self.is_deleted_scratch(name).await? {
                true => created.remove(name),
                false => created.insert(name.to_owned(), summary.modified),
            };
        }
        let buckets = created.into_iter().map(|(name, date)| Bucket {
            name: Some(name),
            creation_date: Some(date.into()),
            ..Bucket::default()
        });
        Ok(buckets.collect())
    }

    /// The settings of a bucket that must exist.
    pub async fn require(&self, bucket: &str) -> Result<Arc<Settings>> {
        let changes = self.state.bucket_changes();
        let mut stale = None;
        if let Some(seen) = self.seen.lock().unwrap().get_mut(bucket)
            && seen.changes == changes
        {
            if seen.at.elapsed() < TRUST {
                return Ok(seen.settings.clone());
            }
            // Only this request looks again; the others go on with what is known.
            seen.at = Instant::now();
            stale = Some(seen.settings.clone());
        }
        let settings = match self.look_up(bucket).await {
            Ok(settings) => Arc::new(settings),
            Err(refusal) if refusal.is(S3ErrorCode::NoSuchBucket) => {
                self.seen.lock().unwrap().remove(bucket);
                return Err(refusal);
            }
            Err(refusal) => return stale.ok_or(refusal),
        };
        let seen = Seen {
            settings: settings.clone(),
            at: Instant::now(),
            changes,
        };
        self.seen.lock().unwrap().insert(bucket.to_owned(), seen);
        Ok(settings)
    }

    async fn look_up(&self, bucket: &str) -> Result<Settings> {
        let name = record(bucket);
        let settings = match self.first_under(name.clone()).await? {
            Some(summary) if summary.bytes > 0 => {
                Some(self.store.get_record(&name).await?.unwrap_or_default())
            }
            Some(_) => Some(Settings::default()),
            // Scratch buckets need no record, since a fleet cannot store one while it starts.
            None if self.state.conditions.is_scratch_bucket(bucket) => Some(Settings::default()),
            // A bucket outlives the loss of the shard that held its record.
            None => self.holds_objects(bucket).await?.then(Settings::default),
        };
        settings.filter(|it| !it.is_deleted).ok_or_else(|| {
            Refusal::new(
                S3ErrorCode::NoSuchBucket,
                format_args!("The bucket {bucket} does not exist."),
            )
        })
    }

    async fn is_deleted_scratch(&self, bucket: &str) -> Result<bool> {
        if !self.state.conditions.is_scratch_bucket(bucket) {
            return Ok(false);
        }
        let settings = self.store.get_record::<Settings>(&record(bucket)).await?;
        Ok(settings.is_some_and(|it| it.is_deleted))
    }

    async fn holds_objects(&self, bucket: &str) -> Result<bool> {
        let objects = object_name(bucket, "");
        let versions = history_prefix(&objects);
        Ok(self.first_under(objects).await?.is_some()
            || self.first_under(versions).await?.is_some())
    }

    async fn first_under(&self, prefix: String) -> Result<Option<Summary>> {
        let query = Query {
            prefix,
            limit: 1,
            ..Query::default()
        };
        Ok(self
            .store
            .list(query)
            .await?
            .objects
            .pop()
            .map(|(_, summary)| summary))
    }
}

fn record(bucket: &str) -> String {
    format!("{RECORDS}{bucket}/")
}
