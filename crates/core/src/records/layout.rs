//! How bytes become records and keys.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::framing::{Framing, RowFraming};
use super::{Fixed, LayoutError, Row};

/// The records that runs and merges are made of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged, try_from = "Unchecked")]
pub enum Layout {
    /// The input's own.
    Fixed(Fixed),
    /// [`Row`]s, decoded from a [table](crate::table).
    Rows {
        /// What they are likely to be.
        rows: RowEstimate,
    },
}

/// What a sample of a table showed. Plans are made from it, but no result depends on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowEstimate {
    /// The mean size of a row.
    pub row_bytes: u32,
    /// The mean size of a key.
    pub key_bytes: u32,
    /// The size of the rows, in percent of the size of the input.
    pub expansion_percent: u32,
    /// Whether files are compressed as a whole, so that splits had better not divide them.
    pub whole_files: bool,
}

impl Layout {
    /// Fixed-width records, if the key lies inside the record and both are within the limits.
    pub fn new(
        record_size: usize,
        key_offset: usize,
        key_size: usize,
    ) -> Result<Self, LayoutError> {
        Fixed::new(record_size, key_offset, key_size).map(Self::Fixed)
    }

    /// Whether every record has [`record_size`](Self::record_size).
    pub fn is_fixed(&self) -> bool {
        matches!(self, Self::Fixed(_))
    }

    /// Bytes in a record. Of rows it is an estimate.
    pub fn record_size(&self) -> usize {
        match self {
            Self::Fixed(fixed) => fixed.record_size,
            Self::Rows { rows } => rows.row_bytes.max(1) as usize,
        }
    }

    /// Bytes before the key in a record.
    pub fn key_offset(&self) -> usize {
        match self {
            Self::Fixed(fixed) => fixed.key_offset,
            Self::Rows { .. } => Row::HEADER_BYTES,
        }
    }

    /// Bytes in a key. Of rows it is an estimate.
    pub fn key_size(&self) -> usize {
        match self {
            Self::Fixed(fixed) => fixed.key_size,
            Self::Rows { rows } => rows.key_bytes as usize,
        }
    }

    /// What the size of whole records is always a multiple of.
    pub fn unit(&self) -> u64 {
        match self {
            Self::Fixed(fixed) => fixed.record_size as u64,
            Self::Rows { .. } => 1,
        }
    }

    /// The largest size up to `bytes` that whole records can have.
    pub fn floor(&self, bytes: u64) -> u64 {
        bytes - bytes % self.unit()
    }

    /// A size near `bytes` that whole records can have, other than 0.
    pub fn fit(&self, bytes: u64) -> u64 {
        self.floor(bytes).max(self.unit())
    }

    /// How many records `bytes` bytes hold. Of rows it is an estimate.
    pub fn count(&self, bytes: u64) -> u64 {
        bytes / self.record_size() as u64
    }

    /// The size of the records in `input_bytes` of input. Of rows it is an estimate.
    pub fn decoded_bytes(&self, input_bytes: u64) -> u64 {
        match self {
            Self::Fixed(_) => input_bytes,
            Self::Rows { rows } => {
                (input_bytes.saturating_mul(rows.expansion_percent.max(1).into())).div_ceil(100)
            }
        }
    }

    /// Whether `bytes` is whole records and nothing else.
    pub fn are_whole(&self, bytes: &[u8]) -> bool {
        match self {
            Self::Fixed(fixed) => bytes.len().is_multiple_of(fixed.record_size),
            Self::Rows { .. } => Row::are_whole(bytes),
        }
    }

    /// The whole records in `bytes`. Rows must all be whole.
    #[inline]
    pub fn records<'a>(&self, bytes: &'a [u8]) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        let layout = *self;
        let mut bytes = &bytes[..self.floor(bytes.len() as u64) as usize];
        std::iter::from_fn(move || {
            let record = (!bytes.is_empty()).then(|| layout.record(bytes))?;
            bytes = &bytes[record.len()..];
            Some(record)
        })
    }

    /// How many records there are in `bytes`, which must be whole, and the last of them.
    pub fn count_and_last<'a>(&self, bytes: &'a [u8]) -> Option<(u64, &'a [u8])> {
        match self {
            Self::Fixed(fixed) => {
                let mut records = bytes.chunks_exact(fixed.record_size);
                Some((records.len() as u64, records.next_back()?))
            }
            Self::Rows { .. } => (1..).zip(self.records(bytes)).last(),
        }
    }

    /// The record that `bytes` starts with.
    #[inline]
    pub fn record<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        match self {
            Self::Fixed(fixed) => fixed.record(bytes),
            Self::Rows { .. } => RowFraming.record(bytes),
        }
    }

    /// The key of the record that `bytes` starts with.
    #[inline]
    pub fn key<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        match self {
            Self::Fixed(fixed) => fixed.key(bytes),
            Self::Rows { .. } => RowFraming.key(bytes),
        }
    }

    /// What the input had of `record`, which is what checksums are of.
    #[inline]
    pub fn payload<'a>(&self, record: &'a [u8]) -> &'a [u8] {
        match self {
            Self::Fixed(_) => record,
            Self::Rows { .. } => Row::at(record).payload,
        }
    }

    pub(super) fn key_mut<'a>(&self, record: &'a mut [u8]) -> &'a mut [u8] {
        &mut record[self.key_offset()..][..self.key_size()]
    }
}

impl Default for Layout {
    fn default() -> Self {
        Self::Fixed(Fixed::default())
    }
}

impl Default for RowEstimate {
    /// For a table of which nothing is known: clicks as plain text.
    fn default() -> Self {
        Self {
            row_bytes: 125,
            key_bytes: 20,
            expansion_percent: 125,
            whole_files: false,
        }
    }
}

impl From<RowEstimate> for Layout {
    fn from(rows: RowEstimate) -> Self {
        Self::Rows { rows }
    }
}

impl fmt::Display for Layout {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Fixed(fixed) => fixed.fmt(f),
            Self::Rows { .. } => f.write_str("the rows of a table"),
        }
    }
}

#[derive(Deserialize)]
struct Unchecked {
    #[serde(default)]
    record_size: usize,
    #[serde(default)]
    key_offset: usize,
    #[serde(default)]
    key_size: usize,
    rows: Option<RowEstimate>,
}

impl TryFrom<Unchecked> for Layout {
    type Error = LayoutError;

    fn try_from(raw: Unchecked) -> Result<Self, LayoutError> {
        match raw.rows {
            Some(rows) => Ok(rows.into()),
            None => Self::new(raw.record_size, raw.key_offset, raw.key_size),
        }
    }
}
