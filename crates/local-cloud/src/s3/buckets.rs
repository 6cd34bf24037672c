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
    entry::{Change, Condition, Encryption, Summary, history_prefix, name_of_history},
    messages::{Access, Query},
    refusal::{Refusal, Result},
    store::Store,
};

const RECORDS: &str = ".buckets/";
/// Fronts are told when a bucket changes. One that missed the news writes by the old settings for no
/// longer than this, and begins to look again after half of it.
pub const TRUST: Duration = Duration::from_secs(60);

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
    /// When the look-up began, and when the last one did.
    at: Instant,
    tried_at: Instant,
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
            return (self.save(bucket, &Settings::default(), Condition::Always)).await;
        }
        let has_record = self.store.stat(&record(bucket), None).await?.is_some();
        let shown = match has_record || self.state.conditions.is_scratch_bucket(bucket) {
            true => None,
            false => self.recover(bucket).await?,
        };
        match self
            .save(bucket, &shown.unwrap_or_default(), Condition::Absent)
            .await
        {
            Err(refusal) if refusal.is(S3ErrorCode::PreconditionFailed) => Ok(()),
            outcome => outcome,
        }
    }

    /// The caller must then tell the fronts.
    pub async fn delete(&self, bucket: &str) -> Result<()> {
        self.require(bucket, Access::Write).await?;
        if self.holds_objects(bucket).await? {
            return Err(Refusal::new(
                S3ErrorCode::BucketNotEmpty,
                format_args!("The bucket {bucket} holds objects."),
            ));
        }
        if self.state.conditions.is_scratch_bucket(bucket) {
            return self
                .configure(bucket, |it| it.is_deleted = true)
                .await
                .map(drop);
        }
        self.store
            .change(vec![Change::delete(record(bucket))])
            .await
            .map(drop)
    }

    /// Returns how long the settings have been so. The caller must then tell the fronts.
    pub async fn configure(&self, bucket: &str, edit: impl Fn(&mut Settings)) -> Result<Duration> {
        loop {
            let stored = self.store.stat(&record(bucket), None).await?;
            let old = self.look_up(bucket).await?;
            let mut new = old.clone();
            edit(&mut new);
            let condition = match stored.map(|entry| entry.summary) {
                Some(summary) if new == old => {
                    // A change between the two reads would be newer than this.
                    let again = self.store.stat(&record(bucket), None).await?;
                    let modified = again.map_or(summary.modified, |it| it.summary.modified);
                    return Ok(modified.elapsed().unwrap_or_default());
                }
                Some(summary) => Condition::ETag(summary.etag),
                None => Condition::Absent,
            };
            match self.save(bucket, &new, condition).await {
                Err(refusal)
                    if refusal.is(S3ErrorCode::PreconditionFailed)
                        || refusal.is(S3ErrorCode::NoSuchKey) => {}
                saved => return saved.map(|()| Duration::ZERO),
            }
        }
    }

    async fn save(&self, bucket: &str, settings: &Settings, condition: Condition) -> Result<()> {
        // An empty record lets fronts learn the defaults from the index, even while the record's
        // shard is down.
        let body = if *settings == Settings::default() {
            Vec::new()
        } else {
            serde_json::to_vec(settings).expect("settings are plain data")
        };
        self.store.put_record(record(bucket), condition, body).await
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
    pub async fn require(&self, bucket: &str, access: Access) -> Result<Arc<Settings>> {
        let (changes, now) = (self.state.bucket_changes(), Instant::now());
        let mut stale = None;
        if let Some(seen) = self.seen.lock().unwrap().get_mut(bucket)
            && seen.changes == changes
            && (access == Access::Read || now - seen.at < TRUST)
        {
            if now - seen.tried_at < TRUST / 2 {
                return Ok(seen.settings.clone());
            }
            // Only this request looks again; the others go on with what is known.
            seen.tried_at = now;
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
            at: now,
            tried_at: now,
            changes,
        };
        self.seen.lock().unwrap().insert(bucket.to_owned(), seen);
        Ok(settings)
    }

    async fn look_up(&self, bucket: &str) -> Result<Settings> {
        let name = record(bucket);
        let settings = match self.store.summary(&name).await? {
            Some(summary) if summary.bytes > 0 => {
                Some(self.store.get_record(&name).await?.unwrap_or_default())
            }
            Some(_) => Some(Settings::default()),
            // Scratch buckets need no record, since a fleet cannot store one while it starts.
            None if self.state.conditions.is_scratch_bucket(bucket) => Some(Settings::default()),
            None => self.recover(bucket).await?,
        };
        settings.filter(|it| !it.is_deleted).ok_or_else(|| {
            Refusal::new(
                S3ErrorCode::NoSuchBucket,
                format_args!("The bucket {bucket} does not exist."),
            )
        })
    }

    /// A bucket outlives the loss of the shard that held its record. Its objects show the settings
    /// that protect them.
    async fn recover(&self, bucket: &str) -> Result<Option<Settings>> {
        let all = self.store.list_versions(object_name(bucket, "")).await?;
        let mut settings = Settings {
            versioned: all.iter().any(|(_, summary)| summary.version.is_some()),
            ..Settings::default()
        };
        let versions = (all.iter()).filter(|(_, it)| it.version.is_some() && !it.is_delete_marker);
        if let Some((name, newest)) = versions.max_by_key(|(_, summary)| summary.modified) {
            let name = name_of_history(name).unwrap_or(name);
            let entry = self.store.stat(name, newest.version.as_deref()).await?;
            settings.lock_mode = entry.and_then(|entry| entry.labels.lock_mode);
        }
        Ok((!all.is_empty()).then_some(settings))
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
