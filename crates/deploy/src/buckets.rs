//! Buckets: a check of the user's own, and the scratch buckets that are made here.
//!
//! Scratch buckets are numbered from 0. Any of them may have been deleted by hand.

use std::collections::BTreeSet;

use aws_config::SdkConfig;
use aws_config::retry::RetryConfig;
use aws_sdk_s3::Client;
use aws_sdk_s3::error::ProvideErrorMetadata;
use aws_sdk_s3::types::{
    AbortIncompleteMultipartUpload, BucketLifecycleConfiguration, BucketVersioningStatus,
    CreateBucketConfiguration, Delete, ExpirationStatus, LifecycleExpiration, LifecycleRule,
    LifecycleRuleFilter, NoncurrentVersionExpiration, ObjectIdentifier,
    PublicAccessBlockConfiguration, ServerSideEncryption, ServerSideEncryptionConfiguration,
    ServerSideEncryptionRule, Tag, Tagging, VersioningConfiguration,
};
use futures::future::join_all;
use sha2::{Digest, Sha256};
use skysort_core::names::Scratch;
use skysort_engine::aws;
use skysort_engine::http::Tuning;

use crate::error::if_exists;
use crate::retry::{patiently, repeat};
use crate::{Error, FunctionName, OWNER_TAG, Tags};

/// Long enough to resume a job after a weekend. Until then the 20 TB that a 10 TB job can leave
/// cost $15 a day.
const EXPIRY_DAYS: i32 = 4;
/// So many serve the reads of 10,000 mergers that start together.
pub const MOST_SCRATCH_BUCKETS: u32 = 256;
/// So many are looked for at once. The search goes on if any of the last quarter of them exists.
const SOUGHT_AT_ONCE: u32 = 64;
const EXPIRY_RULE: &str = "expire-intermediates";
const COMPLETE: &str = "all required fields are set";

/// A scratch bucket as it stands.
pub(crate) struct Existing {
    pub name: String,
    /// The tag comes last, so one without it is empty, and was not finished.
    pub is_tagged: bool,
    /// Whether it is private and expiring, as far as that may be seen.
    pub is_guarded: bool,
    /// Whether someone has turned versioning on, as far as that may be seen.
    pub is_versioned: bool,
    pub encryption: Option<ServerSideEncryptionRule>,
    pub tags: Tags,
}

#[derive(Debug)]
pub(crate) struct Buckets {
    s3: Client,
    account: String,
    region: String,
    prefix: String,
}

impl Buckets {
    pub fn new(config: &SdkConfig, function: &FunctionName, account: &str, region: &str) -> Self {
        let s3 = aws::s3_client(config, Tuning::default())
            .config()
            .to_builder();
        let s3 = s3.retry_config(RetryConfig::standard());
        // A bucket's name must be unique in the world, and has too little room for these three in
        // full.
        let hash = Sha256::digest(format!("{account}/{region}/{function}"));
        Self {
            s3: Client::from_conf(s3.build()),
            account: account.to_owned(),
            region: region.to_owned(),
            prefix: Scratch::prefix_of(std::array::from_fn(|at| hash[at])),
        }
    }

    /// The names of so many scratch buckets.
    pub fn scratch(&self, count: u32) -> Scratch {
        match count {
            0 => Scratch::default(),
            _ => Scratch {
                prefix: self.prefix.clone(),
                count,
                owner: None,
            },
        }
    }

    pub async fn check_region(&self, bucket: &str) -> Result<(), Error> {
        let region = match self.s3.head_bucket().bucket(bucket).send().await {
            Ok(head) => head.bucket_region,
            Err(error) => match error
                .raw_response()
                .map(|response| (response.status().as_u16(), response.headers()))
            {
                Some((404, _)) => return Err(Error::NoBucket(bucket.to_owned())),
                // S3 names the region even when it redirects or refuses, and whoever deploys need
                // not be able to list.
                Some((301 | 400 | 403, headers)) => {
                    headers.get("x-amz-bucket-region").map(str::to_owned)
                }
                _ => return Err(Error::of("s3:ListBucket")(error)),
            },
        };
        match region.filter(|region| *region != self.region) {
            Some(bucket_region) => Err(Error::OtherRegion {
                bucket: bucket.to_owned(),
                bucket_region,
                function_region: self.region.clone(),
            }),
            None => Ok(()),
        }
    }

    /// The scratch buckets that exist. Fails if one of their names is someone else's. Past the first
    /// `needed`, one that may not be looked at is none of ours.
    pub async fn describe(&self, needed: u32) -> Result<Vec<Existing>, Error> {
        let names = self.scratch(MOST_SCRATCH_BUCKETS);
        let (mut buckets, mut sought, mut end) = (Vec::new(), 0, needed.max(1));
        while sought < end.min(names.count) {
            let next = (names.buckets().skip(sought as usize)).take(SOUGHT_AT_ONCE as usize);
            let answers = join_all(next.map(|name| self.describe_one(name))).await;
            for (number, answer) in (sought..).zip(answers) {
                match answer {
                    Err(error) if error.code() == Some("NoSuchBucket") => {}
                    Err(Error::Denied { .. }) if number >= needed => {}
                    bucket => {
                        buckets.push(bucket?);
                        end = end.max(number + 1 + SOUGHT_AT_ONCE / 4);
                    }
                }
            }
            sought += SOUGHT_AT_ONCE;
        }
        Ok(buckets)
    }

    async fn describe_one(&self, name: String) -> Result<Existing, Error> {
        let tags = self.tags(&name).await?;
        let is_tagged = tags.iter().any(is_owners);
        if !is_tagged && !self.some_keys(&name).await?.is_empty() {
            return Err(Error::NotOurs {
                kind: "bucket",
                name,
            });
        }
        Ok(Existing {
            encryption: self.encryption(&name).await?,
            is_guarded: is_tagged && self.is_guarded(&name).await,
            is_versioned: self.is_versioned(&name).await,
            tags: Tags::among(tags.iter().map(|it| (it.key(), it.value()))),
            name,
            is_tagged,
        })
    }

    async fn tags(&self, name: &str) -> Result<Vec<Tag>, Error> {
        let request = self.s3.get_bucket_tagging().bucket(name);
        let tags = request.expected_bucket_owner(&self.account).send().await;
        match tags.map_err(Error::of("s3:GetBucketTagging")) {
            // MinIO says this of a missing bucket too, which the listing then shows.
            Err(error) if error.code() == Some("NoSuchTagSet") => Ok(Vec::new()),
            tags => Ok(tags?.tag_set),
        }
    }

    /// The lifecycle rules that others have given a bucket, as far as they may be seen.
    async fn other_rules(&self, name: &str) -> Result<Vec<LifecycleRule>, Error> {
        let request = self.s3.get_bucket_lifecycle_configuration().bucket(name);
        let reply = request.send().await;
        let mut rules = match reply.map_err(Error::of("s3:GetLifecycleConfiguration")) {
            Err(Error::Denied { .. }) => Vec::new(),
            Err(error) if error.code() == Some("NoSuchLifecycleConfiguration") => Vec::new(),
            reply => reply?.rules.unwrap_or_default(),
        };
        rules.retain(|rule| rule.id() != Some(EXPIRY_RULE));
        Ok(rules.into_iter().map(with_filter).collect())
    }

    async fn is_guarded(&self, name: &str) -> bool {
        let (block, lifecycle) = tokio::join!(
            self.s3.get_public_access_block().bucket(name).send(),
            self.s3
                .get_bucket_lifecycle_configuration()
                .bucket(name)
                .send()
        );
        let is_private = match block {
            Ok(block) => block.public_access_block_configuration == Some(private()),
            Err(error) => error.code() != Some("NoSuchPublicAccessBlockConfiguration"),
        };
        let expires = |rule: &LifecycleRule| {
            rule.status == ExpirationStatus::Enabled
                && rule.expiration().and_then(|it| it.days) == Some(EXPIRY_DAYS)
                && rule.noncurrent_version_expiration.is_some()
                && rule.abort_incomplete_multipart_upload.is_some()
        };
        let is_expiring = match lifecycle {
            Ok(lifecycle) => lifecycle.rules().iter().any(expires),
            Err(error) => error.code() != Some("NoSuchLifecycleConfiguration"),
        };
        is_private && is_expiring
    }

    async fn is_versioned(&self, name: &str) -> bool {
        let reply = self.s3.get_bucket_versioning().bucket(name).send().await;
        reply.is_ok_and(|it| it.status == Some(BucketVersioningStatus::Enabled))
    }

    /// S3 has no way back to an unversioned bucket. In this state, though, it keeps no new versions.
    pub async fn suspend_versioning(&self, name: &str) -> Result<(), Error> {
        let state = VersioningConfiguration::builder().status(BucketVersioningStatus::Suspended);
        let request = self.s3.put_bucket_versioning().bucket(name);
        let request = request.versioning_configuration(state.build());
        patiently("s3:PutBucketVersioning", || request.clone().send()).await?;
        Ok(())
    }

    /// The KMS key that a bucket encrypts with by default, as its settings name it.
    pub async fn kms_key(&self, bucket: &str) -> Result<Option<String>, Error> {
        let rule = self.encryption(bucket).await?;
        let default = rule.and_then(|rule| rule.apply_server_side_encryption_by_default);
        Ok(default.and_then(|default| default.kms_master_key_id))
    }

    /// The encryption that is at least as strong as that of each of the `outputs`, with a bucket key
    /// where it can have one.
    pub async fn encryption_for(
        &self,
        outputs: &BTreeSet<&str>,
    ) -> Result<Option<ServerSideEncryptionRule>, Error> {
        let mut own_keys = None;
        let mut kms: Option<(&str, ServerSideEncryptionRule)> = None;
        for &output in outputs {
            let Some(rule) = self.encryption(output).await? else {
                continue;
            };
            match &kms {
                _ if !uses_kms(&rule) => own_keys = Some(rule),
                Some((first, chosen)) if key_of(chosen) != key_of(&rule) => {
                    return Err(Error::MixedEncryption(
                        (*first).to_owned(),
                        output.to_owned(),
                    ));
                }
                _ => kms = Some((output, rule)),
            }
        }
        Ok(kms.map(|(_, rule)| with_bucket_key(rule)).or(own_keys))
    }

    /// Fails if another deploy has given the scratch bucket `name` a KMS key.
    pub async fn expect_no_kms(&self, name: &str) -> Result<(), Error> {
        let encryption = repeat(async || self.encryption(name).await).await?;
        match encryption.as_ref().is_some_and(uses_kms) {
            true => Err(Error::Clash("the scratch buckets")),
            false => Ok(()),
        }
    }

    /// A new bucket is unversioned.
    pub async fn create(&self, name: &str) -> Result<(), Error> {
        // S3 refuses to be told of its first region.
        let place = (self.region != "us-east-1").then(|| {
            CreateBucketConfiguration::builder()
                .location_constraint(self.region.as_str().into())
                .build()
        });
        let request = self
            .s3
            .create_bucket()
            .bucket(name)
            .set_create_bucket_configuration(place);
        match patiently("s3:CreateBucket", || request.clone().send()).await {
            // An earlier try made it.
            Err(error) if error.code() == Some("BucketAlreadyOwnedByYou") => Ok(()),
            created => created.map(drop),
        }
    }

    /// Makes a bucket private, expiring and encrypted, and then tags it. If it `existed`, it keeps the
    /// rules and tags that others gave it, which S3 would replace.
    pub async fn configure(
        &self,
        name: &str,
        existed: bool,
        encryption: Option<ServerSideEncryptionRule>,
        wanted: &Tags,
    ) -> Result<(), Error> {
        let (other_rules, earlier_tags) = match existed {
            true => (self.other_rules(name).await?, self.tags(name).await?),
            false => Default::default(),
        };
        let request = self.s3.put_public_access_block().bucket(name);
        let request = request.public_access_block_configuration(private());
        patiently("s3:PutBucketPublicAccessBlock", || request.clone().send()).await?;

        let request = self.s3.put_bucket_lifecycle_configuration().bucket(name);
        let request = request.lifecycle_configuration(expiry(other_rules));
        patiently("s3:PutLifecycleConfiguration", || request.clone().send()).await?;

        if let Some(rule) = encryption {
            let rules = ServerSideEncryptionConfiguration::builder()
                .rules(rule)
                .build();
            let request = self
                .s3
                .put_bucket_encryption()
                .bucket(name)
                .server_side_encryption_configuration(rules.expect(COMPLETE));
            patiently("s3:PutEncryptionConfiguration", || request.clone().send()).await?;
        }

        let mut tags = earlier_tags.clone();
        for (key, value) in wanted.and_owner() {
            let tag = Tag::builder()
                .key(key)
                .value(value)
                .build()
                .expect(COMPLETE);
            match tags.iter_mut().find(|it| it.key() == key) {
                Some(earlier) => *earlier = tag,
                None => tags.push(tag),
            }
        }
        if tags == earlier_tags {
            return Ok(());
        }
        let tags = Tagging::builder().set_tag_set(Some(tags)).build();
        let request = self
            .s3
            .put_bucket_tagging()
            .bucket(name)
            .tagging(tags.expect(COMPLETE));
        patiently("s3:PutBucketTagging", || request.clone().send()).await?;
        Ok(())
    }

    /// S3 deletes only an empty bucket.
    pub async fn delete(&self, name: &str) -> Result<(), Error> {
        let request = self.s3.delete_bucket().bucket(name);
        let delete = async || match patiently("s3:DeleteBucket", || request.clone().send()).await {
            // An earlier try deleted it.
            Err(error) if error.code() == Some("NoSuchBucket") => Ok(()),
            deleted => deleted.map(drop),
        };
        self.empty(name, async || self.some_keys(name).await)
            .await?;
        match delete().await {
            // Someone has turned versioning on.
            Err(error) if error.code() == Some("BucketNotEmpty") => {
                self.empty(name, async || self.some_versions(name).await)
                    .await?;
                delete().await
            }
            deleted => deleted,
        }
    }

    /// Deletes what `list` gives, until that is nothing.
    async fn empty(
        &self,
        name: &str,
        list: impl AsyncFn() -> Result<Vec<ObjectIdentifier>, Error>,
    ) -> Result<(), Error> {
        loop {
            let keys = list().await?;
            if keys.is_empty() {
                return Ok(());
            }
            let objects = Delete::builder()
                .quiet(true)
                .set_objects(Some(keys))
                .build();
            let request = self
                .s3
                .delete_objects()
                .bucket(name)
                .delete(objects.expect(COMPLETE));
            let reply = request.send().await.map_err(Error::of("s3:DeleteObject"))?;
            if let Some(error) = reply.errors.into_iter().flatten().next() {
                return Err(Error::Refused {
                    action: "s3:DeleteObject",
                    code: error.code.unwrap_or_default(),
                    message: error.message.unwrap_or_default(),
                });
            }
        }
    }

    /// The first page of a bucket's versions and delete markers.
    async fn some_versions(&self, name: &str) -> Result<Vec<ObjectIdentifier>, Error> {
        let page = self.s3.list_object_versions().bucket(name).send().await;
        let page = page.map_err(Error::of("s3:ListBucketVersions"))?;
        let versions = (page.versions.into_iter().flatten()).map(|it| (it.key, it.version_id));
        let markers = (page.delete_markers.into_iter().flatten()).map(|it| (it.key, it.version_id));
        let identify = |(key, id)| {
            let object = ObjectIdentifier::builder().set_key(key).set_version_id(id);
            object.build().ok()
        };
        Ok(versions.chain(markers).filter_map(identify).collect())
    }

    /// The first page of a bucket's keys.
    async fn some_keys(&self, name: &str) -> Result<Vec<ObjectIdentifier>, Error> {
        let page = self.s3.list_objects_v2().bucket(name).send().await;
        let objects = page.map_err(Error::of("s3:ListBucket"))?.contents;
        let keys = objects
            .into_iter()
            .flatten()
            .filter_map(|it| ObjectIdentifier::builder().set_key(it.key).build().ok());
        Ok(keys.collect())
    }

    async fn encryption(&self, name: &str) -> Result<Option<ServerSideEncryptionRule>, Error> {
        let reply = self.s3.get_bucket_encryption().bucket(name).send().await;
        let reply = if_exists(reply.map_err(Error::of("s3:GetEncryptionConfiguration")))?;
        let configuration = reply.and_then(|it| it.server_side_encryption_configuration);
        Ok(configuration.and_then(|it| it.rules.into_iter().next()))
    }
}

pub(crate) fn uses_kms(rule: &ServerSideEncryptionRule) -> bool {
    let default = rule.apply_server_side_encryption_by_default();
    default.is_none_or(|it| it.sse_algorithm != ServerSideEncryption::Aes256)
}

/// Without a bucket key, each of a job's requests is also one to KMS, which bills it and allows fewer
/// than the buckets serve. Dual-layer encryption cannot have one.
fn with_bucket_key(mut rule: ServerSideEncryptionRule) -> ServerSideEncryptionRule {
    let default = rule.apply_server_side_encryption_by_default();
    if default.is_some_and(|it| it.sse_algorithm == ServerSideEncryption::AwsKms) {
        rule.bucket_key_enabled = Some(true);
    }
    rule
}

fn is_owners(tag: &Tag) -> bool {
    (tag.key(), tag.value()) == OWNER_TAG
}

pub(crate) fn private() -> PublicAccessBlockConfiguration {
    PublicAccessBlockConfiguration::builder()
        .block_public_acls(true)
        .block_public_policy(true)
        .ignore_public_acls(true)
        .restrict_public_buckets(true)
        .build()
}

/// The algorithm and the key, which a bucket may name by its ARN or by the id at the end of that.
fn key_of(rule: &ServerSideEncryptionRule) -> Option<(&ServerSideEncryption, Option<&str>)> {
    let default = rule.apply_server_side_encryption_by_default()?;
    let id = (default.kms_master_key_id()).and_then(|key| key.rsplit(":key/").next());
    Some((&default.sse_algorithm, id))
}

/// S3 refuses a rule with the older `Prefix` beside one with a `Filter`.
#[allow(deprecated, reason = "others may have used it")]
fn with_filter(mut rule: LifecycleRule) -> LifecycleRule {
    if let Some(prefix) = rule.prefix.take() {
        let filter = LifecycleRuleFilter::builder().prefix(prefix);
        rule.filter.get_or_insert(filter.build());
    }
    rule
}

pub(crate) fn expiry_rule() -> LifecycleRule {
    let rule = LifecycleRule::builder()
        .id(EXPIRY_RULE)
        .status(ExpirationStatus::Enabled)
        .filter(LifecycleRuleFilter::builder().prefix("").build())
        // Someone may turn versioning on.
        .noncurrent_version_expiration(
            NoncurrentVersionExpiration::builder()
                .noncurrent_days(1)
                .build(),
        )
        // A worker's upload lasts no longer than the worker.
        .abort_incomplete_multipart_upload(
            AbortIncompleteMultipartUpload::builder()
                .days_after_initiation(1)
                .build(),
        )
        .expiration(LifecycleExpiration::builder().days(EXPIRY_DAYS).build());
    rule.build().expect(COMPLETE)
}

fn expiry(other_rules: Vec<LifecycleRule>) -> BucketLifecycleConfiguration {
    let rules = BucketLifecycleConfiguration::builder()
        .set_rules(Some(other_rules))
        .rules(expiry_rule());
    rules.build().expect(COMPLETE)
}
