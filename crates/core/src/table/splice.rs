//! Rows that take the place of some files in the middle of an Iceberg table's sorted run.
//!
//! A file must not have rows from both sides of the files that stay. So such a job has one more level of partitions, which
//! is no column. Its value is the place that the row takes, by its key or by its file, or null if that is none.

use serde::{Deserialize, Serialize};

use super::{NULL_FOLDER, Target};
use crate::names::JobId;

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
    /// The [name](Place::name_for) of the first file that it replaces.
    pub place: String,
}

impl Splice {
    /// The name of that level.
    pub const LEVEL: &str = "skysort-place";
}

/// Where a file stands in the run that one sort began, as its URL tells. It counts unless the table stores the file's age.
///
/// It is that sort's job, and then the file's number. Up to 0.11.0, a file that replaced others got the place of the first
/// of those, and then its own number. Places compare as their files' rows do.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place(pub String);

const JOB_BYTES: usize = 12;
/// What follows this in a place is the one that its rows had in another run.
const MOVED_FROM: char = '_';

impl Place {
    /// That of the file at `url`, if it is the part of a sort.
    pub fn of(url: &str) -> Option<Self> {
        let (job, number) = JobId::of_part(url.rsplit('/').next()?)?;
        let start = Self::replaced_by(url).map_or(job.to_string(), str::to_owned);
        Some(Self(format!("{start}-{number:08}")))
    }

    /// The place that the file at `url` has taken, if its folder names one.
    pub fn replaced_by(url: &str) -> Option<&str> {
        let value = url.rsplit('/').nth(1)?.strip_prefix(Splice::LEVEL)?;
        (value.strip_prefix('=')).filter(|it| *it != NULL_FOLDER && it.is_char_boundary(JOB_BYTES))
    }

    /// The job that began its run.
    pub fn run(&self) -> &str {
        &self.0[..JOB_BYTES]
    }

    /// Where its rows stand among those that were sorted with them, though a rewrite may have made them a run of their own.
    pub fn origin(&self) -> Self {
        let origin = self.0.rsplit_once(MOVED_FROM).map(|it| it.1);
        let origin = origin.filter(|it| it.is_char_boundary(JOB_BYTES));
        Self(origin.unwrap_or(&self.0).to_owned())
    }

    /// How often the file in this place has been replaced.
    pub fn depth(&self) -> usize {
        self.0.matches('-').count().saturating_sub(1)
    }

    /// The value of the [level](Splice::LEVEL) for the rows that take the place of the file at `url`.
    pub fn name_for(url: &str) -> String {
        format!("{:016x}", Self::number_of(url))
    }

    /// A number that tells `text` from others.
    pub fn number_of(text: &str) -> u64 {
        crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, text.as_bytes())
    }
}

/// Says that the rows of each input file are to take that file's place.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InPlace {}

impl Target {
    /// Whether the job has the [level](Splice::LEVEL) of places.
    pub fn has_places(&self) -> bool {
        self.in_place.is_some() || !self.splices.is_empty()
    }
}
