//! Rows that take the place of some files in the middle of an Iceberg table's sorted run.
//!
//! A file must not have rows from both sides of the files that stay. So such a job has one more level of partitions, which
//! is no column. Its value is the place of the splice that the row lies in, or null if that is none.

use serde::{Deserialize, Serialize};

/// One gap between the files that stay, in one partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Splice {
    /// The values of the partition, as its folders spell them.
    pub partition: Vec<Option<String>>,
    /// The least key of the first column to sort by that a row in it can have.
    #[serde(with = "hex")]
    pub from: Vec<u8>,
    /// The greatest, unless no file follows.
    #[serde(with = "hex")]
    pub through: Vec<u8>,
    /// The place in the run of the first file that it replaces.
    pub place: String,
}

impl Splice {
    /// The name of that level.
    pub const LEVEL: &str = "skysort-place";
}
