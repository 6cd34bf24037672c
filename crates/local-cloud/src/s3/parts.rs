//! The table of the parts that an object was uploaded in.

use serde::{Deserialize, Serialize};

use crate::{checksum::Checksum, entry::Entry, refusal::Result, store::Store};

#[derive(Deserialize, Serialize)]
pub struct Part {
    pub bytes: u64,
    /// Kept only under a composite checksum.
    pub checksum: Option<Checksum>,
}

/// An object that was uploaded whole counts as one part.
pub async fn read_table(store: &Store, name: &str, entry: &Entry) -> Result<Vec<Part>> {
    let bytes = entry.summary.bytes;
    match entry.part_table {
        Some(table) => {
            store
                .read_json(name, entry, bytes..bytes + table.bytes)
                .await
        }
        None => Ok(vec![Part {
            bytes,
            checksum: None,
        }]),
    }
}
