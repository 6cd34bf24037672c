//! Multipart uploads. An upload and its parts are records in the store, and completion copies the parts into one.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use s3s::{
    S3ErrorCode,
    dto::{CompletedPart, ETag, MultipartUpload, Part},
};

use super::object_name;
use crate::{
    refusal::{Refusal, Result},
    store::{Condition, Labels, Put, Store, Summary},
};

const MIN_PART_BYTES: u64 = 5 << 20;
const MAX_PARTS: i32 = 10_000;

pub struct Multipart {
    store: Arc<Store>,
    /// The name of the object to be.
    name: String,
    record: String,
    id: String,
    labels: Labels,
}

fn records(bucket: &str) -> String {
    format!(".uploads/{bucket}/")
}

impl Multipart {
    /// Returns the new upload's id.
    pub async fn create(store: &Store, bucket: &str, key: &str, labels: Labels) -> Result<String> {
        let id = hex::encode(rand::random::<[u8; 16]>());
        let put = Put {
            name: format!("{}{key}/{id}", records(bucket)),
            labels,
            ..Put::default()
        };
        store.put(put, stream::empty().boxed()).await?;
        Ok(id)
    }

    pub async fn list(store: &Store, bucket: &str, prefix: &str) -> Result<Vec<MultipartUpload>> {
        let records = records(bucket);
        let open = store
            .list_all(format!("{records}{prefix}"))
            .await?
            .into_iter()
            .filter_map(|(name, summary)| {
                let (key, id) = name[records.len()..]
                    .rsplit_once('/')
                    .filter(|(key, _)| key.starts_with(prefix))?;
                Some(MultipartUpload {
                    key: Some(key.to_owned()),
                    upload_id: Some(id.to_owned()),
                    initiated: Some(summary.modified.into()),
                    ..MultipartUpload::default()
                })
            });
        Ok(open.collect())
    }

    pub async fn find(store: &Arc<Store>, bucket: &str, key: &str, id: &str) -> Result<Self> {
        let record = format!("{}{key}/{id}", records(bucket));
        let entry = store.stat(&record).await?;
        let entry = entry
            .ok_or_else(|| Refusal::new(S3ErrorCode::NoSuchUpload, "No such upload is open."))?;
        Ok(Self {
            store: store.clone(),
            name: object_name(bucket, key),
            record,
            id: id.to_owned(),
            labels: entry.labels,
        })
    }

    pub fn part_name(&self, number: i32) -> Result<String> {
        match number {
            1..=MAX_PARTS => Ok(format!(".parts/{}/{number:05}", self.id)),
            _ => Err(Refusal::new(
                S3ErrorCode::InvalidArgument,
                "Parts are numbered from 1 to 10000.",
            )),
        }
    }

    async fn stored_parts(&self) -> Result<Vec<(String, Summary)>> {
        self.store.list_all(format!(".parts/{}/", self.id)).await
    }

    pub async fn parts(&self) -> Result<Vec<Part>> {
        let parts = self
            .stored_parts()
            .await?
            .into_iter()
            .map(|(name, summary)| Part {
                part_number: name
                    .rsplit('/')
                    .next()
                    .and_then(|number| number.parse().ok()),
                size: Some(summary.bytes as i64),
                e_tag: Some(ETag::Strong(summary.etag)),
                last_modified: Some(summary.modified.into()),
                ..Part::default()
            });
        Ok(parts.collect())
    }

    pub async fn complete(
        self,
        parts: Vec<CompletedPart>,
        condition: Condition,
    ) -> Result<Summary> {
        if parts.is_empty() || !parts.is_sorted_by(|a, b| a.part_number < b.part_number) {
            return Err(Refusal::new(
                S3ErrorCode::InvalidPartOrder,
                "List one or more parts in ascending order.",
            ));
        }
        let mut sources = Vec::new();
        for part in &parts {
            let name = self.part_name(part.part_number.unwrap_or_default())?;
            let etag = part.e_tag.as_ref().map(ETag::value);
            let entry = self
                .store
                .stat(&name)
                .await?
                .filter(|entry| etag == Some(&entry.summary.etag));
            let entry = entry.ok_or_else(|| {
                Refusal::new(S3ErrorCode::InvalidPart, "A listed part is not stored.")
            })?;
            if sources.len() + 1 < parts.len() && entry.summary.bytes < MIN_PART_BYTES {
                return Err(Refusal::new(
                    S3ErrorCode::EntityTooSmall,
                    "Only the last part may be under 5 MiB.",
                ));
            }
            sources.push((self.store.clone(), name, entry));
        }
        let chunks = stream::iter(sources).then(|(store, name, entry)| async move {
            store.read(&name, &entry, 0..entry.summary.bytes).await
        });
        let put = Put {
            name: self.name.clone(),
            condition,
            labels: self.labels.clone(),
            corrupt_at: None,
        };
        let summary = self.store.put(put, chunks.try_flatten().boxed()).await?;
        self.discard().await?;
        Ok(summary)
    }

    pub async fn discard(self) -> Result<()> {
        let parts = self.stored_parts().await?.into_iter().map(|(name, _)| name);
        self.store
            .delete(parts.chain([self.record]), Condition::Always)
            .await
    }
}
