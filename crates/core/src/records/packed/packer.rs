//! Packing and unpacking records by a model.

use std::ops::Range;

use super::Packed;
use super::columns::{Columns, FITS};
use super::model::{Column, Model};
use super::phrases::{Cursor, LONGEST_BYTES, Phrases};
use super::sheet::{Sheet, copy, get, get_mut};
use crate::formats::Damage;
use crate::records::Fixed;
use crate::records::short::copy_at_least;

/// So many records go through each stage together. They stay in the first-level cache.
const BATCH_RECORDS: usize = 64;

/// The offset and the value of a byte that does not fit its column.
type Patch = [u8; 2];

/// Packs and unpacks records. A packed record depends on nothing but the record and the model.
#[derive(Clone)]
pub struct Packer {
    packed: Packed,
    columns: Columns,
    phrases: Box<Phrases>,
    /// Where a record's text lies.
    stretches: Vec<Range<usize>>,
    stretches_before_key: usize,
    text_bytes: usize,
    /// The plain records of a batch, their texts, and the packed records.
    sheets: Box<[Sheet]>,
    /// What was packed last, and room for more.
    out: Vec<u8>,
}

impl Packer {
    /// Fails if `model` is not one of these records.
    pub fn new(packed: Packed, model: &Model) -> Result<Self, Damage> {
        model.check(packed)?;
        let (phrases, chosen) = Phrases::new(model.phrases.iter().map(Vec::as_slice));
        let are_added = chosen.len() == model.phrases.len();
        Damage::unless(are_added, "two phrases of a model have one hash")?;
        let stretches = stretches(packed, &model.columns);
        Ok(Self {
            packed,
            columns: Columns::new(&model.columns, packed.record_size()),
            phrases,
            stretches_before_key: stretches.partition_point(|it| it.start < packed.0.key_offset),
            text_bytes: stretches.iter().map(Range::len).sum(),
            stretches,
            sheets: vec![[0; _]; 3].into(),
            out: Vec::new(),
        })
    }

    /// How its packed records are framed.
    pub fn packed(&self) -> Packed {
        self.packed
    }

    /// The packed form of whole `records`. Each is at most a byte larger.
    pub fn pack(&mut self, records: &[u8]) -> &[u8] {
        let mut filled = 0;
        for batch in records.chunks(BATCH_RECORDS * self.packed.record_size()) {
            let most = filled + batch.len() + BATCH_RECORDS + size_of::<Patch>();
            self.out.resize(most.max(self.out.len()), 0);
            filled = self.pack_batch(batch, filled);
        }
        &self.out[..filled]
    }

    /// Packs `batch` into what follows the `filled` bytes of its output, and returns where that ends.
    fn pack_batch(&mut self, batch: &[u8], mut filled: usize) -> usize {
        let Fixed {
            record_size,
            key_offset,
            key_size,
        } = self.packed.0;
        let [records, texts, slots] = three(&mut self.sheets);
        records[..batch.len()].copy_from_slice(batch);
        let count = batch.len() / record_size;
        let head_bytes = 1 + key_size;
        let phrases_at = head_bytes + self.columns.code_bytes();
        let (text_bytes, text_stride) = (self.text_bytes, text_stride(self.text_bytes));
        // Every byte of the text may need an escape, and the columns write past their end.
        let stride = phrases_at + 2 * text_bytes + 8;

        let mut text_at = 0;
        for stretch in self.stretches.iter().cloned() {
            for number in 0..count {
                let at = number * record_size + stretch.start;
                copy(
                    texts,
                    number * text_stride + text_at,
                    records,
                    at,
                    stretch.len(),
                );
            }
            text_at += stretch.len();
        }
        let last_at = self.stretches.last().map_or(0, |last| last.end - 1);
        let mut cursors = [Cursor::default(); _];
        for (number, cursor) in cursors[..count].iter_mut().enumerate() {
            let (at, text_at, slot) = (number * record_size, number * text_stride, number * stride);
            *get_mut(texts, text_at + text_bytes) =
                [get::<1>(records, at + last_at)[0]; LONGEST_BYTES];
            copy(slots, slot + 1, records, at + key_offset, key_size);
            *cursor = Cursor::new(number, text_bytes, slot + phrases_at, text_at);
        }
        let mut fits = [FITS; BATCH_RECORDS];
        (self.columns).encode(records, &mut fits[..count], slots, head_bytes, stride);
        if text_bytes > 0 {
            self.phrases.encode(texts, &mut cursors, count, slots);
        }

        let (all, most_bytes) = (&mut self.out[..], 1 + record_size);
        for (number, (cursor, fits)) in cursors.iter().zip(&fits[..count]).enumerate() {
            let (out, slot) = (&mut all[filled..], number * stride);
            let mut bytes = (cursor.code_at() - slot).min(most_bytes);
            copy_at_least(out, &slots[slot..], bytes);
            if *fits != FITS || bytes == most_bytes {
                bytes = mend(
                    &self.columns,
                    self.packed.0,
                    (records, number * record_size),
                    out,
                    bytes,
                );
            }
            out[0] = (bytes - head_bytes) as u8;
            filled += bytes;
        }
        filled
    }

    /// Gives `take` the plain form of whole `packed` records, a few at a time.
    pub fn unpack(&mut self, mut packed: &[u8], mut take: impl FnMut(&[u8])) -> Result<(), Damage> {
        while !packed.is_empty() {
            let records = self.unpack_batch(&mut packed);
            take(
                records
                    .ok_or_else(|| Damage::new("a packed record does not fit the job's model"))?,
            );
        }
        Ok(())
    }

    /// Takes a batch off the front of `packed`, and returns its plain records.
    fn unpack_batch(&mut self, packed: &mut &[u8]) -> Option<&[u8]> {
        let Fixed {
            record_size,
            key_offset,
            key_size,
        } = self.packed.0;
        let [records, texts, codes] = three(&mut self.sheets);
        let (text_bytes, text_stride) = (self.text_bytes, text_stride(self.text_bytes));
        let column_bytes = self.columns.code_bytes();
        let mut cursors = [Cursor::default(); _];
        // Where each record's code starts.
        let mut starts = [0; BATCH_RECORDS + 1];
        let (mut count, mut taken) = (0, 0);
        while let Some(&code_bytes) = packed.get(taken).filter(|_| count < BATCH_RECORDS) {
            starts[count] = taken + 1 + key_size;
            cursors[count] = Cursor::new(
                count,
                text_bytes,
                starts[count] + column_bytes,
                count * text_stride,
            );
            taken = starts[count] + usize::from(code_bytes);
            count += 1;
        }
        starts[count] = taken + 1 + key_size;
        codes[..taken].copy_from_slice(packed.split_off(..taken)?);

        if text_bytes > 0 {
            self.phrases.decode(codes, &mut cursors, count, texts);
        }
        // What is written past the end of a stretch or a key is put right by what is written later.
        for (number, start) in starts[..count].iter().enumerate() {
            let (at, mut text_at) = (number * record_size, number * text_stride);
            let key = |records: &mut Sheet| {
                copy(records, at + key_offset, codes, start - key_size, key_size)
            };
            let (before, after) = self.stretches.split_at(self.stretches_before_key);
            let mut scatter = |stretches: &[Range<usize>], records: &mut Sheet| {
                for stretch in stretches {
                    let len = stretch.end - stretch.start;
                    copy(records, at + stretch.start, texts, text_at, len);
                    text_at += len;
                }
            };
            scatter(before, records);
            key(records);
            scatter(after, records);
        }
        self.columns.decode(codes, &starts[..count], records);
        let records = &mut records[..count * record_size];
        for (number, record) in records.chunks_exact_mut(record_size).enumerate() {
            let (start, end) = (starts[number], starts[number + 1] - 1 - key_size);
            if end - start == record_size - key_size {
                let (before, after) = codes[start..end].split_at(key_offset);
                record[..key_offset].copy_from_slice(before);
                record[key_offset + key_size..].copy_from_slice(after);
            } else if cursors[number].code_at() != end {
                let patches: &[Patch] = codes.get(cursors[number].code_at()..end)?.as_chunks().0;
                for &[offset, byte] in patches {
                    *record.get_mut(usize::from(offset))? = byte;
                }
            }
        }
        Some(records)
    }
}

/// Adds its patches to the packed record that has the first `bytes` of `out`, and returns its size. If that would
/// save nothing, its code becomes the record as it is, which lies `at` some place in `records`.
#[inline(never)]
fn mend(
    columns: &Columns,
    fixed: Fixed,
    (records, at): (&Sheet, usize),
    out: &mut [u8],
    mut bytes: usize,
) -> usize {
    let (record, most_bytes) = (&records[at..][..fixed.record_size], 1 + fixed.record_size);
    if bytes < most_bytes {
        columns.misfits(records, at, |offset| {
            let patch: Patch = [offset as u8, record[offset]];
            out[bytes..][..patch.len()].copy_from_slice(&patch);
            bytes = (bytes + patch.len()).min(most_bytes);
        });
    }
    if bytes == most_bytes {
        let (before, after) = out[1 + fixed.key_size..bytes].split_at_mut(fixed.key_offset);
        before.copy_from_slice(&record[..fixed.key_offset]);
        after.copy_from_slice(&record[fixed.key_offset + fixed.key_size..]);
    }
    bytes
}

fn three(sheets: &mut [Sheet]) -> &mut [Sheet; 3] {
    sheets.try_into().expect("there are three")
}

/// The room for a text of `bytes`, and for what a [`copy`] or a phrase writes past its end.
fn text_stride(bytes: usize) -> usize {
    bytes + LONGEST_BYTES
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
