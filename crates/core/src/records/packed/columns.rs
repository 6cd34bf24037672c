//! Coding the bytes of a record that have few values: padding, digits, flags and small numbers.
//!
//! Each column takes a fixed number of bits, which is none if it is constant. So there is no branch
//! on the data. A byte that is not among its column's symbols is put right by a *patch*, which is
//! its offset and its value.

use std::array::from_fn;

use super::model::Column;

/// A record is coded in groups of this many neighbouring bytes. Their codes then fit in a word,
/// after up to seven bits of the group before, and below [`MISFIT`].
const GROUP_BYTES: usize = 7;
/// Set in a group's word if one of its bytes needs a patch.
const MISFIT: u64 = 1 << 63;

/// The tables for the columns of a model.
pub(super) struct Columns {
    /// Those that have any columns, in order.
    groups: Vec<Group>,
    code_bytes: usize,
}

/// The tables for neighbouring bytes. One that is not a column has no code, and is decoded as 0.
struct Group {
    offset: usize,
    /// Where its word starts in a record's code.
    code_offset: usize,
    /// How many bits of its word lie before the next group's word.
    own_bits: u32,
    /// For each of its bytes, the code of each value, in its place in the word.
    codes: [[u64; 256]; GROUP_BYTES],
    shifts: [u8; GROUP_BYTES],
    /// For each of its bytes, the value for the word's eight bits at that byte's shift.
    symbols: [[u8; 256]; GROUP_BYTES],
}

impl Columns {
    /// The tables for `columns`, which are in order, of records of `record_size`.
    pub fn new(columns: &[Column], record_size: usize) -> Self {
        // Groups count from the end, so only the first can overlap another, which is decoded later.
        let group_offset = |column: &Column| {
            let from_end = record_size - usize::from(column.offset);
            record_size.saturating_sub(from_end.next_multiple_of(GROUP_BYTES))
        };
        let mut bits = 0;
        let groups = (columns.chunk_by(|a, b| group_offset(a) == group_offset(b)))
            .map(|columns| Group::new(group_offset(&columns[0]), columns, &mut bits))
            .collect();
        Self {
            groups,
            code_bytes: bits.div_ceil(8) as usize,
        }
    }

    /// Writes the codes of `record` at the start of `out`, which needs eight bytes to spare.
    /// Returns their size, and whether the record needs patches.
    #[inline]
    pub fn encode(&self, record: &[u8], out: &mut [u8]) -> (usize, bool) {
        let (mut carried, mut all) = (0, 0);
        for group in &self.groups {
            let codes = group.word(record);
            let word = carried | codes & !MISFIT;
            out[group.code_offset..][..8].copy_from_slice(&word.to_le_bytes());
            carried = word >> group.own_bits;
            all |= codes;
        }
        (self.code_bytes, all & MISFIT != 0)
    }

    /// Gives `take` the patches that `record` needs.
    pub fn patch(&self, record: &[u8], mut take: impl FnMut([u8; 2])) {
        for group in (self.groups.iter()).filter(|group| group.word(record) & MISFIT != 0) {
            for (offset, codes) in (group.offset..).zip(&group.codes) {
                if codes[usize::from(record[offset])] == MISFIT {
                    take([offset as u8, record[offset]]);
                }
            }
        }
    }

    /// Fills the columns of `record` from the start of `code`, and returns the rest of that. Other
    /// bytes of the record may be written over.
    #[inline]
    pub fn decode<'a>(&self, code: &'a [u8], record: &mut [u8]) -> Option<&'a [u8]> {
        let rest = code.get(self.code_bytes..)?;
        for group in &self.groups {
            let code = &code[group.code_offset..];
            let word = match code.first_chunk() {
                Some(&bytes) => u64::from_le_bytes(bytes),
                None => (code.iter().rev()).fold(0, |word, &byte| word << 8 | u64::from(byte)),
            };
            for (at, byte) in record[group.offset..][..GROUP_BYTES].iter_mut().enumerate() {
                *byte = group.symbols[at][usize::from((word >> group.shifts[at]) as u8)];
            }
        }
        Some(rest)
    }
}

impl Group {
    /// The group at `offset`, whose codes follow the `bits` of those before. It adds its own.
    fn new(offset: usize, columns: &[Column], bits: &mut u32) -> Self {
        let code_offset = *bits / 8;
        let mut group = Self {
            offset,
            code_offset: code_offset as usize,
            own_bits: 0,
            codes: [[0; _]; _],
            shifts: [0; _],
            symbols: [[0; _]; _],
        };
        for column in columns {
            let (at, shift) = (usize::from(column.offset) - offset, *bits - 8 * code_offset);
            let symbols: Vec<u8> = match &column.symbols[..] {
                [] => (0..=u8::MAX).collect(),
                symbols => symbols.to_vec(),
            };
            group.codes[at].fill(MISFIT);
            for (code, &symbol) in (0_u64..).zip(&symbols) {
                group.codes[at][usize::from(symbol)] = code << shift;
            }
            let symbol = |code: usize| symbols.get(code % (1 << column.bits())).copied();
            group.symbols[at] = from_fn(|code| symbol(code).unwrap_or_default());
            group.shifts[at] = shift as u8;
            *bits += column.bits();
        }
        group.own_bits = 8 * (*bits / 8 - code_offset);
        group
    }

    #[inline]
    fn word(&self, record: &[u8]) -> u64 {
        let bytes = &record[self.offset..][..GROUP_BYTES];
        (0..GROUP_BYTES).fold(0, |word, at| word | self.codes[at][usize::from(bytes[at])])
    }
}
