//! Indexes of sorted intermediates.
//!
//! A sorted cell is stored as its [`Index`], its blocks, and an end frame.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Damage;
use super::frame::{Framer, HEADER_BYTES, frame_bytes};
use super::packed_block::PackedBlock;
use crate::input::Intake;
use crate::records::{Layout, Row};

/// The first key and the size of every block of one object.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Index {
    /// In a run, the input that it was made from. In a merged cell, only the count of its records.
    pub intake: Intake,
    /// End to end. Keys of rows differ in size, so each is kept as a row without a payload.
    first_keys: Vec<u8>,
    /// Empty for rows, whose keys can be too long to be worth it.
    last_key: Vec<u8>,
    blocks: Vec<BlockSize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct BlockSize {
    record_bytes: u32,
    payload_bytes: u32,
}

/// One block, as an index describes it.
#[derive(Clone, Debug)]
pub struct Sample<'a> {
    /// The key of its first record.
    pub key: &'a [u8],
    /// The size of its records.
    pub record_bytes: u64,
    /// Its frame's bytes in the object. The first block's include the index before it.
    pub extent: Range<u32>,
}

impl Index {
    /// About how many bytes the index of `record_bytes` of records takes, and seldom fewer than it
    /// does.
    pub fn size_hint(layout: &Layout, record_bytes: u64, block_bytes: u64) -> u64 {
        (record_bytes / block_bytes + 4) * Self::entry_bytes(layout) + 96
    }

    /// About how many bytes each block adds to an index.
    pub fn entry_bytes(layout: &Layout) -> u64 {
        let header_bytes = if layout.is_fixed() {
            0
        } else {
            Row::HEADER_BYTES
        };
        (header_bytes + layout.key_size() + 6) as u64
    }

    /// Adds a block of one or more `records` whose frame has a payload of `payload_bytes`.
    pub fn push(&mut self, layout: &Layout, records: &[u8], payload_bytes: usize) {
        let (count, last) = (layout.count_and_last(records)).expect("a block is never empty");
        let keys = (layout.key(records), layout.key(last));
        self.push_block(layout, keys, count, records.len(), payload_bytes);
    }

    /// Adds a block of packed records, unless it has none.
    pub fn push_packed(&mut self, layout: &Layout, block: &PackedBlock) {
        if let Some(keys) = block.keys() {
            let (count, payload_bytes) = (block.records() as u64, block.payload().len());
            self.push_block(layout, keys, count, block.record_bytes(), payload_bytes);
        }
    }

    fn push_block(
        &mut self,
        layout: &Layout,
        (key, last_key): (&[u8], &[u8]),
        count: u64,
        record_bytes: usize,
        payload_bytes: usize,
    ) {
        self.intake.totals.records += count;
        if layout.is_fixed() {
            self.first_keys.extend(key);
            last_key.clone_into(&mut self.last_key);
        } else {
            Row { key, payload: &[] }.write(&mut self.first_keys);
        }
        self.blocks.push(BlockSize {
            record_bytes: record_bytes as u32,
            payload_bytes: payload_bytes as u32,
        });
    }

    /// Takes an index frame off the front of `bytes`.
    pub fn take(framer: Framer, layout: &Layout, bytes: &mut &[u8]) -> Result<Self, Damage> {
        let index: Self = framer.take(bytes)?;
        let has_keys = match layout {
            Layout::Fixed(_) => {
                index.first_keys.len() == index.blocks.len() * layout.key_size()
                    && index.last_key.len() == layout.key_size()
            }
            Layout::Rows { .. } => {
                index.last_key.is_empty()
                    && Row::are_whole(&index.first_keys)
                    && Row::all(&index.first_keys).count() == index.blocks.len()
            }
        };
        let sound = has_keys && index.blocks.iter().all(|block| block.record_bytes > 0);
        Damage::unless(sound, "an index does not fit the record layout").map(|()| index)
    }

    /// The blocks, in order.
    pub fn samples(&self) -> impl Iterator<Item = Sample<'_>> {
        let mut extent = 0..frame_bytes(self) as u32;
        self.first_keys()
            .zip(&self.blocks)
            .map(move |(key, block)| {
                let end = extent
                    .end
                    .saturating_add(block.payload_bytes)
                    .saturating_add(HEADER_BYTES as u32);
                let sample = Sample {
                    key,
                    record_bytes: block.record_bytes.into(),
                    extent: extent.start..end,
                };
                extent = end..end;
                sample
            })
    }

    /// The key of the first record. It is empty if there is none.
    pub fn first_key(&self) -> &[u8] {
        self.first_keys().next().unwrap_or_default()
    }

    /// The key of the last record, if the index has it.
    pub fn last_key(&self) -> Option<&[u8]> {
        Some(&self.last_key[..]).filter(|key| !key.is_empty())
    }

    fn first_keys(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.first_keys[..];
        std::iter::from_fn(move || match self.last_key() {
            _ if rest.is_empty() => None,
            Some(last) => rest.split_off(..last.len()),
            None => {
                let row = Row::at(rest);
                rest = &rest[row.bytes()..];
                Some(row.key)
            }
        })
    }

    /// How many records there are.
    pub fn records(&self) -> u64 {
        self.intake.totals.records
    }

    /// The size of all the records.
    pub fn record_bytes(&self) -> u64 {
        self.blocks
            .iter()
            .map(|block| u64::from(block.record_bytes))
            .sum()
    }
}
