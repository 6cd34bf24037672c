//! How bytes become records and keys.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Fixed-width records, ordered by an unsigned bytewise comparison of one field.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Unchecked")]
pub struct Layout {
    record_size: usize,
    key_offset: usize,
    key_size: usize,
}

/// Why three numbers are not a [`Layout`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum LayoutError {
    /// The record is empty or too large.
    #[error("the record size is {0}, but must be from 1 to {max} bytes", max = Layout::MAX_RECORD_SIZE)]
    RecordSize(usize),
    /// The key is empty or too large.
    #[error("the key size is {0}, but must be from 1 to {max} bytes", max = Layout::MAX_KEY_SIZE)]
    KeySize(usize),
    /// The key ends after the record.
    #[error("a key of {1} bytes at offset {0} lies outside a record of {2} bytes")]
    KeyOutside(usize, usize, usize),
}

/// How many leading bytes of a key a [`tag`] holds.
const TAG_KEY_BYTES: usize = 12;

impl Layout {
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

    /// Bytes in a record.
    pub fn record_size(&self) -> usize {
        self.record_size
    }

    /// Bytes before the key in a record.
    pub fn key_offset(&self) -> usize {
        self.key_offset
    }

    /// Bytes in a key.
    pub fn key_size(&self) -> usize {
        self.key_size
    }

    /// The largest size up to `bytes` that holds whole records.
    pub fn floor(&self, bytes: u64) -> u64 {
        bytes - bytes % self.record_size as u64
    }

    /// A buffer size near `bytes` that holds whole records, at least one.
    pub fn fit(&self, bytes: u64) -> u64 {
        self.floor(bytes).max(self.record_size as u64)
    }

    /// How many records `bytes` bytes hold.
    pub fn count(&self, bytes: u64) -> u64 {
        bytes / self.record_size as u64
    }

    /// The records in `bytes`.
    pub fn records<'a>(&self, bytes: &'a [u8]) -> std::slice::ChunksExact<'a, u8> {
        bytes.chunks_exact(self.record_size)
    }

    /// The record that `bytes` starts with.
    #[inline]
    pub fn record<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        &bytes[..self.record_size]
    }

    /// The key of the record that `bytes` starts with.
    #[inline]
    pub fn key<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        &bytes[self.key_offset..][..self.key_size]
    }

    pub(super) fn key_mut<'a>(&self, record: &'a mut [u8]) -> &'a mut [u8] {
        &mut record[self.key_offset..][..self.key_size]
    }

    /// The [`tag`] of the record that `bytes` starts with.
    #[inline]
    pub(super) fn tag(&self, bytes: &[u8], tie_break: u32) -> u128 {
        match bytes[self.key_offset..].first_chunk() {
            Some(wide) => {
                let mask = u128::MAX << (128 - 8 * self.key_size.min(TAG_KEY_BYTES));
                u128::from_be_bytes(*wide) & mask | u128::from(tie_break)
            }
            None => tag(self.key(bytes), tie_break),
        }
    }

    /// The number of the first record of `bytes` whose key is less than the one before it.
    pub(super) fn first_disorder(&self, bytes: &[u8]) -> Option<usize> {
        let (mut before, mut tag_before) = (bytes, 0);
        self.records(bytes).position(|record| {
            let tag = self.tag(record, 0);
            let less = tag < tag_before
                || !self.tags_decide() && tag == tag_before && self.key(record) < self.key(before);
            (before, tag_before) = (record, tag);
            less
        })
    }

    /// Whether tags hold whole keys, so that comparing tags is all it takes to order records.
    #[inline]
    pub(super) fn tags_decide(&self) -> bool {
        self.key_size <= TAG_KEY_BYTES
    }
}

/// An integer that orders like the start of `key` and then like `tie_break`, which is its low 32 bits.
pub(super) fn tag(key: &[u8], tie_break: u32) -> u128 {
    let mut wide = [0; 16];
    let len = key.len().min(TAG_KEY_BYTES);
    wide[..len].copy_from_slice(&key[..len]);
    u128::from_be_bytes(wide) | u128::from(tie_break)
}

/// Whether two tags come from keys that start alike.
#[inline]
pub(super) fn same_start(a: u128, b: u128) -> bool {
    (a ^ b) >> 32 == 0
}

impl Default for Layout {
    /// The Sort Benchmark's layout: 100-byte records that start with a 10-byte key.
    fn default() -> Self {
        Self {
            record_size: 100,
            key_offset: 0,
            key_size: 10,
        }
    }
}

impl fmt::Display for Layout {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "records of {} bytes, with a key of {} bytes at offset {}",
            self.record_size, self.key_size, self.key_offset
        )
    }
}

#[derive(Deserialize)]
struct Unchecked {
    record_size: usize,
    key_offset: usize,
    key_size: usize,
}

impl TryFrom<Unchecked> for Layout {
    type Error = LayoutError;

    fn try_from(raw: Unchecked) -> Result<Self, LayoutError> {
        Self::new(raw.record_size, raw.key_offset, raw.key_size)
    }
}
