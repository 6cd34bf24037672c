//! What the store keeps under a name, and the changes that it accepts.

use std::{collections::BTreeMap, time::SystemTime};

use serde::{Deserialize, Serialize};

use crate::{
    checksum::{Algorithm, Checksum},
    messages::Holder,
};

/// The file that holds an object's bytes.
#[derive(Clone, Copy, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub struct BlobId(#[serde(with = "hex")] pub [u8; 16]);

/// The version id of an object that was stored while its bucket kept no versions.
pub const NULL_VERSION: &str = "null";

/// What a listing shows of an object.
#[derive(Clone, Deserialize, Serialize)]
pub struct Summary {
    pub bytes: u64,
    pub etag: String,
    pub modified: SystemTime,
    /// When its upload was opened, if it was uploaded in parts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub opened: Option<SystemTime>,
    pub checksum: Option<Checksum>,
    /// `None` is S3 Standard.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub storage_class: Option<String>,
    /// Version ids sort from the newest to the oldest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version: Option<String>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_delete_marker: bool,
}

/// What a client stores beside an object's bytes.
#[derive(Clone, Default, Deserialize, Serialize)]
pub struct Labels {
    pub content_type: Option<String>,
    pub metadata: BTreeMap<String, String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub encryption: Option<Encryption>,
    /// Whether a replication rule covers it. The stand-in makes no copy.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_replicated: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lock_mode: Option<String>,
}

/// How an object is said to be encrypted. The stand-in only remembers it.
#[derive(Clone, Deserialize, PartialEq, Serialize)]
pub struct Encryption {
    pub algorithm: String,
    pub kms_key: Option<String>,
}

/// A stored object.
#[derive(Clone, Deserialize, Serialize)]
pub struct Entry {
    pub blob: BlobId,
    pub summary: Summary,
    pub labels: Labels,
    /// Present if it was uploaded in parts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub part_table: Option<PartTable>,
    /// The stores that hold the blob, in a fleet that keeps copies.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub holders: Vec<usize>,
    /// The stores that have lost a copy which is yet to be made again.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost_by: Vec<usize>,
}

/// The list of an object's parts follows its bytes in the blob, since 10,000 of them would weigh on
/// every look-up.
#[derive(Clone, Copy, Deserialize, Serialize)]
pub struct PartTable {
    pub parts: usize,
    pub bytes: u64,
}

/// What must be stored under a name for a change to go ahead.
#[derive(Clone, Default, Deserialize, Serialize)]
pub enum Condition {
    #[default]
    Always,
    Absent,
    Present,
    ETag(String),
    /// That, and the upload with this record is still open. It must be one that [lies with](object_of_upload) the name.
    WhileOpen(String, Box<Self>),
}

#[derive(Deserialize, Serialize)]
pub struct Change {
    pub name: String,
    pub condition: Condition,
    pub action: Action,
    /// Whether the change makes a new version and keeps the old one.
    pub versioned: bool,
    /// In a fleet that keeps copies, each store that took the new bytes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub holders: Vec<Holder>,
}

#[derive(Deserialize, Serialize)]
pub enum Action {
    Store(Box<Entry>),
    Delete,
    DeleteVersion(String),
}

/// The version that a change made or removed.
#[derive(Clone, Default, Deserialize, Serialize)]
pub struct Changed {
    pub version: Option<String>,
    pub is_delete_marker: bool,
}

/// An upload, less its bytes.
#[derive(Clone, Default, Deserialize, Serialize)]
pub struct Put {
    pub name: String,
    pub condition: Condition,
    pub versioned: bool,
    pub labels: Labels,
    pub storage_class: Option<String>,
    /// The checksum to take of the bytes, if any.
    pub algorithm: Option<Algorithm>,
    pub assembly: Option<Assembly>,
    /// A byte to damage on the disk, once the ETag is known.
    pub corrupt_at: Option<u64>,
}

/// What its parts determine about an object. Whatever is sent after `bytes` is the table of those
/// parts.
#[derive(Clone, Deserialize, Serialize)]
pub struct Assembly {
    pub opened: Option<SystemTime>,
    pub parts: usize,
    pub bytes: u64,
    pub etag: String,
    pub checksum: Option<Checksum>,
}

impl Summary {
    /// The time that clients see. S3 dates a multipart object by its opening.
    pub fn date(&self) -> SystemTime {
        self.opened.unwrap_or(self.modified)
    }

    pub fn version_id(&self) -> &str {
        self.version.as_deref().unwrap_or(NULL_VERSION)
    }
}

impl Entry {
    pub fn delete_marker() -> Self {
        Self {
            // No file has this name.
            blob: BlobId([0; 16]),
            summary: Summary {
                bytes: 0,
                etag: String::new(),
                modified: SystemTime::now(),
                opened: None,
                checksum: None,
                storage_class: None,
                version: None,
                is_delete_marker: true,
            },
            labels: Labels::default(),
            part_table: None,
            lost_by: Vec::new(),
            holders: Vec::new(),
        }
    }

    pub fn blob_bytes(&self) -> u64 {
        self.summary.bytes + self.part_table.map_or(0, |table| table.bytes)
    }
}

impl Change {
    /// Deletes one of the store's own records.
    pub fn delete(name: String) -> Self {
        Self {
            name,
            condition: Condition::Always,
            action: Action::Delete,
            versioned: false,
            holders: Vec::new(),
        }
    }

    pub fn blob(&self) -> Option<BlobId> {
        match &self.action {
            Action::Store(entry) => Some(entry.blob),
            _ => None,
        }
    }
}

/// Where the noncurrent versions and delete markers of all names that start with `prefix` are kept.
pub fn history_prefix(prefix: &str) -> String {
    format!(".versions/{prefix}")
}

/// The name of one of them. It belongs to the shard that holds `name`.
pub fn history_name(name: &str, version: &str) -> String {
    format!("{}\0{version}", history_prefix(name))
}

/// What the names of open uploads' parts begin with.
pub const PARTS: &str = ".parts/";

/// What the names of open uploads' records begin with. Their object's name, a slash and their id follow.
pub const UPLOADS: &str = ".uploads/";
/// What an upload's id begins with, unless 0.9.0 or earlier opened it.
pub const UPLOAD_MARK: char = 'u';

/// The object of the upload that has this `record`, if one owner has both. That owner orders an abort and a
/// completion.
pub fn object_of_upload(record: &str) -> Option<&str> {
    let (object, id) = record.strip_prefix(UPLOADS)?.rsplit_once('/')?;
    id.starts_with(UPLOAD_MARK).then_some(object)
}

/// The object that the part with this `name` lies with, if it does.
pub fn object_of_part(name: &str) -> Option<&str> {
    Some(name.strip_prefix(PARTS)?.rsplit_once('\0')?.0)
}

/// The name whose history `record` is part of.
pub fn name_of_history(record: &str) -> Option<&str> {
    Some(
        record
            .strip_prefix(&history_prefix(""))?
            .rsplit_once('\0')?
            .0,
    )
}
