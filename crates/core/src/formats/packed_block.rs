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

use wide::u8x16;

use super::Damage;
use crate::records::short::{copy_at_least, load, place};
use crate::records::{Block, Merger, Packed, Point, common_prefix};

/// A key of up to this size is compared and completed as one vector.
const SHORT_KEY_BYTES: usize = 16;

/// A block that is being written.
#[derive(Debug)]
pub struct PackedBlock {
    packed: Packed,
    block_bytes: usize,
    /// The payload, and room for the rest of it.
    payload: Vec<u8>,
    payload_bytes: usize,
    /// It may be followed by other bytes.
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
            payload: vec![0; block_bytes],
            payload_bytes: 0,
            last_key: vec![0; packed.key_size().max(SHORT_KEY_BYTES)],
            records: 0,
            most_records: block_bytes / packed.record_size(),
            unshared_bytes: 0,
        }
    }

    /// Empties it, to take records that are at most `record_bytes` when they are plain.
    pub fn restart(&mut self, record_bytes: usize) {
        self.payload_bytes = 0;
        self.records = 0;
        self.most_records = record_bytes / self.packed.record_size();
        self.unshared_bytes = 0;
    }

    /// Appends the packed record that `bytes` start with, unless the block is full.
    #[inline(always)]
    pub fn push(&mut self, bytes: &[u8]) -> bool {
        let (key_size, code_bytes) = (self.packed.key_size(), bytes[0]);
        let body_bytes = key_size + usize::from(code_bytes);
        let unshared_bytes = self.unshared_bytes + 2 + body_bytes;
        if self.records == self.most_records || unshared_bytes > self.block_bytes {
            return false;
        }
        let shared = if key_size <= SHORT_KEY_BYTES {
            let key = load::<SHORT_KEY_BYTES>(bytes, 1);
            let last = std::mem::replace(place(&mut self.last_key, 0), key);
            let same = u8x16::from_array(key)
                .simd_eq(u8x16::from_array(last))
                .to_bitmask();
            (same.trailing_ones() as usize).min(key_size)
        } else {
            let shared = common_prefix(&self.last_key, &bytes[1..]);
            self.last_key.copy_from_slice(&bytes[1..][..key_size]);
            shared
        };
        let shared = if self.records == 0 { 0 } else { shared };
        let (head, rest) = self.payload[self.payload_bytes..].split_at_mut(2);
        head.copy_from_slice(&[shared as u8, code_bytes]);
        copy_at_least(rest, &bytes[1 + shared..], body_bytes - shared);
        self.payload_bytes += 2 + body_bytes - shared;
        self.records += 1;
        self.unshared_bytes = unshared_bytes;
        true
    }

    /// Appends the records of `merger` that come before `until`, until it is full.
    pub fn fill<S, B, E>(
        &mut self,
        merger: &mut Merger<S, B>,
        until: Option<Point>,
    ) -> Result<(), E>
    where
        S: Iterator<Item = Result<Block<B>, E>>,
        B: AsRef<[u8]>,
    {
        merger.take_from_blocks(
            until,
            #[inline(always)]
            |bytes, _| Ok(self.push(bytes)),
        )
    }

    /// What its frame holds.
    pub fn payload(&self) -> &[u8] {
        &self.payload[..self.payload_bytes]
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
        let key_size = self.packed.key_size();
        Some((
            self.payload().get(2..2 + key_size)?,
            &self.last_key[..key_size],
        ))
    }
}

/// Writes the records of `payload` to `out` as they were packed, and returns their size.
pub(super) fn to_packed(packed: Packed, payload: &[u8], out: &mut [u8]) -> Result<usize, Damage> {
    expand(packed, payload, out).ok_or_else(|| Damage::new("a block is not whole packed records"))
}

fn expand(packed: Packed, payload: &[u8], out: &mut [u8]) -> Option<usize> {
    /// The 16 bytes from `16 - n` on are all ones in the first `n` lanes.
    const SHARED: [[u8; SHORT_KEY_BYTES]; 2] = [[u8::MAX; _], [0; _]];

    let key_size = packed.key_size();
    let most_code_bytes = packed.record_size() - key_size;
    let (mut taken, mut filled, mut last_at) = (0, 0, 0);
    let mut key = u8x16::splat(0);
    // The first record has no key before it to share.
    payload
        .first()
        .is_none_or(|&shared| shared == 0)
        .then_some(())?;
    while let Some(&[shared, code_bytes]) = payload.get(taken..taken + 2) {
        let (shared, body_bytes) = (usize::from(shared), key_size + usize::from(code_bytes));
        (shared <= key_size && usize::from(code_bytes) <= most_code_bytes).then_some(())?;
        // Where the record would start if it had all of its key.
        let start = taken + 2 - shared;
        taken = start + body_bytes;
        (taken <= payload.len() && filled + body_bytes < out.len()).then_some(())?;
        out[filled] = code_bytes;
        let body = &mut out[filled + 1..];
        copy_at_least(body, &payload[start..], body_bytes);
        match body
            .first_chunk_mut()
            .filter(|_| key_size <= SHORT_KEY_BYTES)
        {
            Some(head) => {
                let kept = u8x16::from_array(load(SHARED.as_flattened(), SHORT_KEY_BYTES - shared));
                key = key & kept | u8x16::from_array(load(payload, start)) & !kept;
                *head = key.to_array();
            }
            None => out.copy_within(last_at..last_at + shared, filled + 1),
        }
        last_at = filled + 1;
        filled += 1 + body_bytes;
    }
    (taken == payload.len()).then_some(filled)
}
