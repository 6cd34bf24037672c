//! The rows of the input that never reach the sorter.

use std::iter::Sum;

use serde::{Deserialize, Serialize};

use super::Presence;
use crate::names::JobId;

/// The folder under OUTPUT that has the rows which were set aside.
pub const REJECTED: &str = "_rejected/";

/// What the transform did with some rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sifted {
    /// How many did not satisfy the condition.
    pub filtered: u64,
    /// How many a table's delete files took away.
    pub deleted: u64,
    /// Those that were set aside.
    pub rejected: Rejected,
    /// A bit for each [unseen](crate::table::Schema::unseen) column that one of them has.
    pub found: u64,
    /// Which of the keys and the condition's columns their files have.
    #[serde(default)]
    pub presence: Presence,
    /// How many more rows the manifests of earlier results list than were found in their parts. A part's count goes to
    /// the split that has its start, so only the sum of all splits must be 0.
    #[serde(default)]
    pub missed: i64,
}

/// Rows that were set aside, and the files in [`REJECTED`] that have them. A split has at most one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rejected {
    /// How many rows.
    pub records: u64,
    /// How many files of the input were cut short. Each has a line too.
    pub cut_files: u64,
    /// How many files have those lines.
    pub files: u64,
    /// Their size.
    pub bytes: u64,
    /// The sum of their CRC-32s.
    pub crc32_sum: u64,
}

impl Sifted {
    /// Whether there is nothing to say.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Fails if these are all of a job's, and the parts of results have not given the rows that their manifests list.
    pub fn check_missed(&self) -> Result<(), String> {
        let more = match self.missed {
            0 => return Ok(()),
            1.. => "fewer",
            _ => "more",
        };
        Err(format!(
            "the earlier results in the input gave {} rows {more} than their manifests list. Sort their own inputs \
             in their place",
            self.missed.unsigned_abs()
        ))
    }

    /// How many rows were left out.
    pub fn records(&self) -> u64 {
        (self.filtered.saturating_add(self.deleted)).saturating_add(self.rejected.records)
    }
}

impl Rejected {
    /// Whether `name` is that of any job's file.
    pub fn is_name(name: &str) -> bool {
        (name.strip_prefix(REJECTED)).is_some_and(|it| it.starts_with("rows-"))
    }

    /// What the names of all the files of `job` start with.
    pub fn prefix(job: JobId) -> String {
        format!("{REJECTED}rows-{job}-")
    }

    /// What those of one `batch` start with.
    pub fn batch_prefix(job: JobId, batch: u32) -> String {
        format!("{}{batch:05}-", Self::prefix(job))
    }

    /// The name of their file, if they are of the split `cell` of `batch`. It has the file's CRC-32, so
    /// every attempt that reads the split right gives the same name, and a misreading another.
    pub fn name(&self, job: JobId, batch: u32, cell: u32) -> String {
        format!(
            "{}{cell:05}-{:08x}.jsonl",
            Self::batch_prefix(job, batch),
            self.crc32_sum
        )
    }
}

impl Sum for Sifted {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |all, more| {
            let (a, b) = (all.rejected, more.rejected);
            Self {
                filtered: all.filtered.saturating_add(more.filtered),
                deleted: all.deleted.saturating_add(more.deleted),
                rejected: Rejected {
                    records: a.records.saturating_add(b.records),
                    cut_files: a.cut_files.saturating_add(b.cut_files),
                    files: a.files.saturating_add(b.files),
                    bytes: a.bytes.saturating_add(b.bytes),
                    crc32_sum: a.crc32_sum.wrapping_add(b.crc32_sum),
                },
                found: all.found | more.found,
                presence: all.presence + more.presence,
                missed: all.missed.wrapping_add(more.missed),
            }
        })
    }
}
