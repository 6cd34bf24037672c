//! Keeping Hadoop's catalog from writing over a version of a local table.
//!
//! It writes a draft under a random name, looks whether the next version exists, and then renames the draft,
//! which replaces any version that has come since. Without its draft the renaming fails, and it tries again.

use serde_json::Value;
use skysort_engine::Result;
use skysort_engine::store::{END, Store, optional};
use uuid::Uuid;

use super::folder::{SUFFIX, number_in};
use crate::objects::METADATA;

/// Whether `name` is that of a draft in a table's folder.
pub fn is_draft(name: &str) -> bool {
    let stem = name
        .strip_prefix(METADATA)
        .and_then(|it| it.strip_suffix(SUFFIX));
    stem.is_some_and(|it| Uuid::try_parse(it).is_ok())
}

/// Deletes the drafts of the versions up to `number`, which exist. None of those can change afterwards.
pub async fn fence(store: &Store, number: u64) -> Result<()> {
    let objects = store.objects(METADATA).await?.into_iter();
    for name in objects.map(|it| it.path).filter(|it| is_draft(it)) {
        let bytes = optional(store.fetch_unsealed(&name, 0..END).await)?;
        // The writer of an unfinished one has yet to look.
        let Some(draft) = bytes.and_then(|it| serde_json::from_slice::<Value>(&it).ok()) else {
            continue;
        };
        let base = draft["metadata-log"].as_array().and_then(|it| it.last());
        if base.and_then(|it| number_in(it["metadata-file"].as_str()?)) < Some(number) {
            store.delete(&[name]).await?;
        }
    }
    Ok(())
}
