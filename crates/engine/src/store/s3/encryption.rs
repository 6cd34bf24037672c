//! Buckets whose policy denies a write that names no encryption.
//!
//! A write names none at first, and so gets the bucket's default. If it is denied, the next names
//! that default. If that is S3's own keys, a third names KMS. So no object is ever encrypted more
//! weakly than the default.

use aws_sdk_s3::Client;
use aws_sdk_s3::types::ServerSideEncryption;
use tokio::sync::Mutex;

/// What a write says of its encryption.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Headers {
    pub algorithm: Option<ServerSideEncryption>,
    pub kms_key: Option<String>,
    /// Without a bucket key, every request to the store is also one to KMS.
    pub bucket_key: Option<bool>,
}

/// What has been learnt of one bucket.
#[derive(Debug, Default)]
pub(super) struct Encryption(Mutex<Headers>);

impl Encryption {
    pub async fn headers(&self) -> Headers {
        self.0.lock().await.clone()
    }

    /// A write with the `denied` headers was denied. Returns whether there are others to try.
    pub async fn try_others(&self, denied: &Headers, client: &Client, bucket: &str) -> bool {
        let mut headers = self.0.lock().await;
        if *headers == *denied {
            let next = match denied.algorithm {
                None => default_of(client, bucket).await,
                Some(ServerSideEncryption::Aes256) => Some(Headers {
                    algorithm: Some(ServerSideEncryption::AwsKms),
                    kms_key: None,
                    bucket_key: Some(true),
                }),
                Some(_) => None,
            };
            tracing::debug!(bucket, ?denied, ?next, "a write was denied");
            // If none is left, the cause is another, and later writes begin again.
            *headers = next.unwrap_or_default();
        }
        *headers != Headers::default()
    }
}

async fn default_of(client: &Client, bucket: &str) -> Option<Headers> {
    let reply = client
        .get_bucket_encryption()
        .bucket(bucket)
        .send()
        .await
        .ok()?;
    let rules = reply.server_side_encryption_configuration?.rules;
    let rule = rules.into_iter().next()?;
    let default = rule.apply_server_side_encryption_by_default?;
    Some(Headers {
        bucket_key: rule
            .bucket_key_enabled
            .filter(|_| default.sse_algorithm == ServerSideEncryption::AwsKms),
        algorithm: Some(default.sse_algorithm),
        kms_key: default.kms_master_key_id,
    })
}
