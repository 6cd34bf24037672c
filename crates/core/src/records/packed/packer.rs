//! Packing and unpacking records by a model.

use std::ops::Range;

use super::Packed;
use super::columns::Columns;
use super::model::{Column, Model};
use super::phrases::{Phrases, Text};
use crate::formats::Damage;
use crate::records::framing::Framing as _;

/// Room for a record of which every byte is a column that needs a patch.
const SCRATCH_BYTES: usize = 1 << 10;

/// Packs and unpacks records. A packed record depends on nothing but the record and the model.
pub struct Packer {
    packed: Packed,
    columns: Columns,
    phrases: Phrases,
    /// Where a record's text lies.
    stretches: Vec<Range<usize>>,
    text: Text,
    scratch: Box<[u8; SCRATCH_BYTES]>,
}

impl Packer {
    /// Fails if `model` is not one of these records.
    pub fn new(packed: Packed, model: &Model) -> Result<Self, Damage> {
        model.check(packed)?;
        let mut phrases = Phrases::new();
        let are_added = model.phrases.iter().all(|phrase| phrases.add(phrase));
        Damage::unless(are_added, "two phrases of a model have one hash")?;
        let stretches = stretches(packed, &model.columns);
        Ok(Self {
            packed,
            columns: Columns::new(&model.columns, packed.record_size()),
            phrases,
            text: Text::new(&stretches),
            stretches,
            scratch: Box::new([0; _]),
        })
    }

    /// How its packed records are framed.
    pub fn packed(&self) -> Packed {
        self.packed
    }

    /// The packed form of `record`, which is at most a byte larger.
    #[inline]
    pub fn pack(&mut self, record: &[u8]) -> &[u8] {
        let fixed = self.packed.0;
        let (head, code) = self.scratch.split_at_mut(1 + fixed.key_size);
        head[1..].copy_from_slice(fixed.key(record));
        self.text.gather(&self.stretches, record);
        let (mut bytes, needs_patches) = self.columns.encode(record, code);
        bytes += self.phrases.encode(&self.text, &mut code[bytes..]);
        if needs_patches {
            self.columns.patch(record, |patch| {
                code[bytes..][..2].copy_from_slice(&patch);
                bytes += 2;
            });
        }
        let body_bytes = fixed.record_size - fixed.key_size;
        if bytes >= body_bytes {
            bytes = body_bytes;
            let (before, after) = code[..bytes].split_at_mut(fixed.key_offset);
            before.copy_from_slice(&record[..fixed.key_offset]);
            after.copy_from_slice(&record[fixed.key_offset + fixed.key_size..]);
        }
        head[0] = bytes as u8;
        &self.scratch[..1 + fixed.key_size + bytes]
    }

    /// Fills `record` from its `key` and `code`. It gives nothing if that is not a code.
    #[inline]
    #[must_use]
    pub fn unpack(&mut self, key: &[u8], code: &[u8], record: &mut [u8]) -> Option<()> {
        let fixed = self.packed.0;
        if code.len() == fixed.record_size - fixed.key_size {
            let (before, after) = code.split_at(fixed.key_offset);
            record[..fixed.key_offset].copy_from_slice(before);
            record[fixed.key_offset + fixed.key_size..].copy_from_slice(after);
        } else {
            let code = self.columns.decode(code, record)?;
            let patches = self.phrases.decode(code, &mut self.text)?;
            self.text.scatter(&self.stretches, record);
            for &[offset, byte] in patches.as_chunks().0 {
                *record.get_mut(usize::from(offset))? = byte;
            }
        }
        record[fixed.key_offset..][..fixed.key_size].copy_from_slice(key);
        Some(())
    }
}

/// The stretches of a record that are neither key nor `columns`, which are in order.
pub(super) fn stretches(packed: Packed, columns: &[Column]) -> Vec<Range<usize>> {
    let is_text = |offset: &u8| {
        columns
            .binary_search_by_key(offset, |it| it.offset)
            .is_err()
    };
    let text: Vec<_> = packed.body().filter(is_text).map(usize::from).collect();
    (text.chunk_by(|a, b| a + 1 == *b))
        .map(|stretch| stretch[0]..stretch[0] + stretch.len())
        .collect()
}
