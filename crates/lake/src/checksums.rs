//! What a table needs of a sort's own manifest: its files' checksums, since Iceberg keeps none, and its count of bad rows.
//!
//! That manifest holds keys, so `expire` deletes it. It first stores this record beside it, which holds no value of any row.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use skysort_core::formats::sealed::{seal, unseal};
pub use skysort_core::names::CHECKSUMS;
use skysort_engine::Result;
use skysort_engine::result::{MANIFEST, Manifest};
use skysort_engine::store::{END, Store, StoreError};
use skysort_engine::taken::fingerprint;

use crate::objects::create;

#[derive(Default, Serialize, Deserialize)]
pub struct Checksums {
    /// The CRC-32 of each file, by the fingerprint of its path under the sort's OUTPUT. That path has the values of
    /// its partition.
    crc32: BTreeMap<String, u32>,
    pub rejected: u64,
}

impl Checksums {
    /// Those of the sort whose OUTPUT is `output`. There are none once another engine's cleaner has been there.
    pub async fn read(output: &Store) -> Result<Self> {
        let of_manifest = |manifest: Manifest| Self {
            rejected: manifest.rejected.unwrap_or_default().records,
            crc32: (manifest.files.into_iter())
                .filter_map(|it| Some((fingerprint(it.path.as_bytes()), it.crc32?)))
                .collect(),
        };
        let is_lost =
            |it: &StoreError| matches!(it, StoreError::Missing(_) | StoreError::Damaged(..));
        let found = match output.fetch(MANIFEST, 0..END, Manifest::decode).await {
            Err(error) if is_lost(&error) => output.fetch(CHECKSUMS, 0..END, unseal).await,
            manifest => manifest.map(of_manifest),
        };
        match found {
            Err(error) if is_lost(&error) => Ok(Self::default()),
            found => Ok(found?),
        }
    }

    /// The CRC-32 of the file at `path` under the sort's OUTPUT.
    pub fn of(&self, path: &str) -> Option<u32> {
        self.crc32.get(&fingerprint(path.as_bytes())).copied()
    }

    /// Stores those of the sort in `output`, so that they outlast its manifest.
    pub async fn preserve(output: &Store) -> Result<()> {
        let record = seal(&Self::read(output).await?);
        create(output, CHECKSUMS, record, |it| unseal::<Self>(it).is_ok()).await
    }
}
