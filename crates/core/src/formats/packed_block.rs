//! The payload of a block of [packed](crate::records::Packed) records.
//!
//! Sorted keys share most of their bytes with the key before, so those are left out. The codes are
//! never looked into. For each record there is:
//!
//! | bytes | field |
//! | --- | --- |
//! | 1 | how many bytes its key shares with the one before it in the block |
//! | 1 | size of its code |
//! | | the rest of its key, and its code |

use super::Damage;
use crate::records::{Packed, Packer, common_prefix};

/// A block that is being written.
#[derive(Debug)]
pub struct PackedBlock {
    packed: Packed,
    block_bytes: usize,
    payload: Vec<u8>,
    last_key: Vec<u8>,
    records: usize,
    most_records: usize,
    /// The size that its payload would have if keys shared nothing.
    unshared_bytes: usize,
}

impl PackedBlock {
    /// A block that takes at most `block_bytes` in any form: stored, packed or plain.
    pub fn new(packed: Packed, block_bytes: usize) -> Self {
        assert!(block_bytes >= packed.record_size() + Packed::GROWTH_BYTES);
        Self {
            packed,
            block_bytes,
            payload: Vec::with_capacity(block_bytes),
            last_key: vec![0; packed.key_size()],
            records: 0,
            most_records: block_bytes / packed.record_size(),
            unshared_bytes: 0,
        }
    }

    /// Empties it, to take records that are at most `record_bytes` when they are plain.
    pub fn restart(&mut self, record_bytes: usize) {
        self.payload.clear();
        self.records = 0;
        self.most_records = record_bytes / self.packed.record_size();
        self.unshared_bytes = 0;
    }

    /// Appends the packed `record`, unless the block is full.
    #[inline]
    pub fn push(&mut self, record: &[u8]) -> bool {
        let unshared_bytes = self.unshared_bytes + 1 + record.len();
        if self.records == self.most_records || unshared_bytes > self.block_bytes {
            return false;
        }
        let (key, code) = self.packed.split(record);
        let shared = match self.records {
            0 => 0,
            _ => common_prefix(&self.last_key, key),
        };
        self.payload
            .extend_from_slice(&[shared as u8, code.len() as u8]);
        self.payload.extend_from_slice(&record[1 + shared..]);
        self.last_key.copy_from_slice(key);
        self.records += 1;
        self.unshared_bytes = unshared_bytes;
        true
    }

    /// What its frame holds.
    pub fn payload(&self) -> &[u8] {
        &self.payload
    }

    /// How many records it has.
    pub fn records(&self) -> usize {
        self.records
    }

    /// The size of its records when they are plain.
    pub fn record_bytes(&self) -> usize {
        self.records * self.packed.record_size()
    }

    /// The keys of its first and last record, if it has any.
    pub fn keys(&self) -> Option<(&[u8], &[u8])> {
        Some((
            self.payload.get(2..2 + self.packed.key_size())?,
            &self.last_key,
        ))
    }
}

/// Writes the records of `payload` to `out` as they were packed, and returns their size.
pub(super) fn to_packed(packed: Packed, payload: &[u8], out: &mut [u8]) -> Result<usize, Damage> {
    let mut filled = 0;
    for_each(packed, payload, |key, code| {
        let record = out.get_mut(filled..filled + 1 + key.len() + code.len())?;
        record[0] = code.len() as u8;
        record[1..][..key.len()].copy_from_slice(key);
        record[1 + key.len()..].copy_from_slice(code);
        filled += record.len();
        Some(())
    })?;
    Ok(filled)
}

/// Writes the plain records of `payload` to `out`, and returns their size.
pub(super) fn to_plain(
    packer: &mut Packer,
    payload: &[u8],
    out: &mut [u8],
) -> Result<usize, Damage> {
    let packed = packer.packed();
    let mut filled = 0;
    for_each(packed, payload, |key, code| {
        let record = out.get_mut(filled..filled + packed.record_size())?;
        filled += record.len();
        packer.unpack(key, code, record)
    })?;
    Ok(filled)
}

/// Gives `take` the key and the code of each record, for as long as it finds them sound.
#[inline]
fn for_each(
    packed: Packed,
    mut payload: &[u8],
    mut take: impl FnMut(&[u8], &[u8]) -> Option<()>,
) -> Result<(), Damage> {
    let mut key = vec![0; packed.key_size()];
    let most_code_bytes = packed.record_size() - packed.key_size();
    let mut take_all = || {
        while let [shared, code_bytes, rest @ ..] = payload {
            let own = key.get_mut(usize::from(*shared)..)?;
            let (suffix, rest) = rest.split_at_checked(own.len())?;
            own.copy_from_slice(suffix);
            let (code, rest) = rest.split_at_checked(usize::from(*code_bytes))?;
            (code.len() <= most_code_bytes).then(|| take(&key, code))??;
            payload = rest;
        }
        payload.is_empty().then_some(())
    };
    take_all().ok_or_else(|| Damage::new("a block is not whole packed records"))
}
