//! Records of one size.

use std::fmt;

use serde::Serialize;

/// Fixed-width records, ordered by an unsigned bytewise comparison of one field.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Fixed {
    pub(super) record_size: usize,
    pub(super) key_offset: usize,
    pub(super) key_size: usize,
}

/// Why three numbers do not describe [`Fixed`] records.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum LayoutError {
    /// The record is empty or too large.
    #[error("the record size is {0}, but must be from 1 to {max} bytes", max = Fixed::MAX_RECORD_SIZE)]
    RecordSize(usize),
    /// The key is empty or too large.
    #[error("the key size is {0}, but must be from 1 to {max} bytes", max = Fixed::MAX_KEY_SIZE)]
    KeySize(usize),
    /// The key ends after the record.
    #[error("a key of {1} bytes at offset {0} lies outside a record of {2} bytes")]
    KeyOutside(usize, usize, usize),
}

impl Fixed {
    /// The largest record, in bytes.
    pub const MAX_RECORD_SIZE: usize = 1 << 20;
    /// The largest key, in bytes: two of them, in hex, must fit in an object's 2 KB of metadata.
    pub const MAX_KEY_SIZE: usize = 256;

    /// Checks that the key lies inside the record, and both within the limits.
    pub fn new(
        record_size: usize,
        key_offset: usize,
        key_size: usize,
    ) -> Result<Self, LayoutError> {
        if !(1..=Self::MAX_RECORD_SIZE).contains(&record_size) {
            Err(LayoutError::RecordSize(record_size))
        } else if !(1..=Self::MAX_KEY_SIZE).contains(&key_size) {
            Err(LayoutError::KeySize(key_size))
        } else if key_offset.saturating_add(key_size) > record_size {
            Err(LayoutError::KeyOutside(key_offset, key_size, record_size))
        } else {
            Ok(Self {
                record_size,
                key_offset,
                key_size,
            })
        }
    }
}

impl Default for Fixed {
    /// The Sort Benchmark's: 100-byte records that start with a 10-byte key.
    fn default() -> Self {
        Self {
            record_size: 100,
            key_offset: 0,
            key_size: 10,
        }
    }
}

impl fmt::Display for Fixed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "records of {} bytes, with a key of {} bytes at offset {}",
            self.record_size, self.key_size, self.key_offset
        )
    }
}
