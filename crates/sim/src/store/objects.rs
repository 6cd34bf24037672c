//! What lies in the store.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use crate::records::Marker;

/// Objects by key. A key starts with its bucket.
#[derive(Clone, Default)]
pub struct Objects {
    /// Keys share long prefixes, which makes looking one up in order slow.
    #[expect(clippy::disallowed_types, reason = "it is never iterated over")]
    by_key: std::collections::HashMap<Arc<str>, Object>,
    keys: BTreeSet<Arc<str>>,
}

/// One stored object.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Object {
    pub bytes: u64,
    /// What its ETag is made from. As in S3, the same content always has the same.
    pub version: u64,
    pub label: Option<String>,
    /// The checksum that its upload carried.
    pub crc32: Option<u32>,
    pub content: Content,
    /// Whether a bit of it changed in the store.
    pub is_corrupt: bool,
    /// Since the simulation began.
    pub written_at: Duration,
}

/// What an object holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Content {
    /// Real bytes: a manifest, or one of a job's small records.
    Bytes(Bytes),
    /// What a worker made of records.
    Made(Marker),
    /// A file of the input. Its records are generated when someone asks for them.
    Input { marker: Marker, file: u32 },
}

impl Objects {
    pub fn get(&self, key: &str) -> Option<&Object> {
        self.by_key.get(key)
    }

    pub fn insert(&mut self, key: &str, object: Object) {
        let key = Arc::<str>::from(key);
        if self.by_key.insert(key.clone(), object).is_none() {
            self.keys.insert(key);
        }
    }

    /// Returns whether there was such an object.
    pub fn remove(&mut self, key: &str) -> bool {
        self.by_key.remove(key).is_some() && self.keys.remove(key)
    }

    /// The objects from `start` on, in the order of their keys.
    pub fn starting_at(
        &self,
        start: Bound<&str>,
    ) -> impl Iterator<Item = (&str, &Object)> + use<'_> {
        let keys = self.keys.range::<str, _>((start, Bound::Unbounded));
        keys.map(|key| (&**key, &self.by_key[key]))
    }
}

impl Object {
    /// As long as S3's, since its length weighs on tasks and listings.
    pub fn etag(&self) -> String {
        format!("\"{:032x}\"", self.version)
    }

    pub fn has_etag(&self, etag: &str) -> bool {
        etag_version(etag) == Some(self.version)
    }
}

/// The version that `etag` was made from.
pub fn etag_version(etag: &str) -> Option<u64> {
    u64::from_str_radix(etag.trim_matches('"'), 16).ok()
}
