//! The stored list of the files that an Iceberg table has taken (`journal/appending-to-a-year.md`).
//!
//! It has the latest few itself, and names *volumes* for the rest. A volume is written once, so a commit
//! moves only what it adds, and the surveyor of a stretch reads only those that can hold its names.

use std::collections::{BTreeMap, BTreeSet};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{CrcKind, KeyRange};
use crate::formats::Damage;
use crate::formats::sealed::{seal, unseal};

/// Files by their URLs. A volume holds this.
pub type Marks = BTreeMap<String, Mark>;

/// What tells whether a file has changed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mark {
    /// Its size.
    pub bytes: u64,
    /// Its ETag.
    pub etag: String,
    /// That of a local file, whose ETag changes even with its permissions.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub crc64: Option<u64>,
    /// The store's CRC of an object, whose ETag may change with each upload.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stored_crc: Option<(CrcKind, u64)>,
}

/// What a table has taken.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct List {
    /// The ids of the batches that have been committed.
    pub batches: Vec<String>,
    /// Those of their files that are in no volume. A list from before volumes has them as `files`. That name is
    /// not written, so that a program which knows no volumes refuses the list.
    #[serde(alias = "files")]
    pub latest: Marks,
    /// The rest.
    #[serde(default)]
    pub volumes: Vec<Volume>,
    /// The columns that the batches have left out by name.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub dropped: BTreeSet<String>,
    /// The full name of every column and field that the table has had, by its id.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub columns: BTreeMap<i32, String>,
    /// The `--partition-by` of the last batch, if the table had no columns before. It may still have none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub first_partitions: Vec<String>,
    /// The folders that have given the batches columns. Releases up to 0.7.0 did not note them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub folders: Option<BTreeSet<Folder>>,
    /// Whether such a release made the first batches, so that `folders` are not all. Only 0.8.0 asks.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_folders: bool,
    /// The names of those at or above an INPUT that have given none.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub unused_folders: BTreeSet<String>,
    /// Every place to which a link in the path of a local INPUT has led. Releases up to 0.9.0 did not note them.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub links: BTreeSet<Link>,
    /// The ids of the batches of `append --replace`, by the sequence numbers of their commits. Those of releases up to 0.11.0
    /// are empty.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub replacements: BTreeMap<i64, String>,
}

/// A symbolic link to a folder.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Link {
    /// Where it was.
    pub path: String,
    /// The real path that it led to, with a slash at its end.
    pub folder: String,
}

/// Some taken files that are stored apart.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Volume {
    /// Where it is.
    pub url: String,
    /// Its size, or 0 if a release up to 0.9.1 stored it.
    #[serde(default)]
    pub bytes: u64,
    /// How many they are.
    pub files: usize,
    /// The least of their URLs.
    pub first: String,
    /// The greatest.
    pub last: String,
}

/// The folders of one name that have given a table a column.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Folder {
    /// The column's name, as the folders spell it.
    pub name: String,
}

impl List {
    /// Ranges that cover all names in `folder`, each with about so many taken `files`.
    pub fn divide(&self, folder: &str, files: usize) -> Vec<KeyRange> {
        let volumes = self.volumes.iter();
        let ends = volumes.filter_map(|it| Some((it.last.strip_prefix(folder)?, it.files)));
        let (mut ranges, mut rest, mut count) = (Vec::new(), KeyRange::default(), 0);
        let mut ends = BTreeMap::from_iter(ends);
        // A range that ends where its folder does is listed twice.
        ends.pop_last();
        for (end, more) in ends {
            count += more;
            if count >= files && !end.is_empty() {
                let next = rest.split_off(end.to_owned());
                ranges.push(std::mem::replace(&mut rest, next));
                count = 0;
            }
        }
        ranges.push(rest);
        ranges
    }
}

impl Volume {
    /// Whether it can hold any of these `paths` in `folder`, which are in order.
    pub fn may_hold(&self, folder: &str, paths: &[&str]) -> bool {
        let url = |path: &str| format!("{folder}{path}");
        let next = paths.get(paths.partition_point(|it| url(it) < self.first));
        next.is_some_and(|it| url(it) <= self.last)
    }
}

/// Has a survey only name the files that are in no volume.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sieve {
    /// Where the [`List`] of those is, if there are any.
    pub list: Option<String>,
}

/// The bytes that store a list or a volume.
pub fn encode(record: &impl Serialize) -> Vec<u8> {
    zstd::encode_all(&seal(record)[..], 0).expect("memory can be written")
}

/// The list or the volume in `bytes`.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Damage> {
    unseal(&zstd::decode_all(bytes).map_err(Damage::new)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_from_before_volumes_keeps_its_files() {
        let stored = serde_json::json!({
            "batches": ["b"],
            "files": {"s3://raw/1.csv": {"bytes": 7, "etag": "e"}},
        });
        let list: List = decode(&encode(&stored)).unwrap();
        assert_eq!(list.batches, ["b"]);
        assert_eq!(list.latest["s3://raw/1.csv"].bytes, 7);
        assert!(list.volumes.is_empty());
    }
}
