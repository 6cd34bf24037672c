//! The form that a row has between the passes: the id of its schema, then a datum for each leaf.
//!
//! A leaf is a column of Parquet's own: a path from the schema's root to a primitive value. Nesting
//! is kept as Parquet keeps it, in definition and repetition levels, so no logical type needs code
//! here and none can be lost.
//!
//! A datum is one *entry*. For a leaf inside a list it is one or more, each followed by a byte: the
//! next one's repetition level, or 0 after the last. An entry starts with a varint. If that is
//! below the leaf's highest definition level, it is the level of a null. Otherwise it is that level
//! plus the size of the value, which follows. Numbers are little-endian, without their high zero
//! bytes.

use parquet::basic::Type as Physical;
use parquet::schema::types::ColumnDescriptor;
use skysort_core::records::Pen;
pub(super) use skysort_core::records::append;

/// The size of the schema's id.
pub(super) const ID_BYTES: usize = 4;

/// The datum of a null in a [top-level](Leaf::TOP_LEVEL) column.
pub(super) const NULL_DATUM: &[u8] = &[0];

/// The highest level, so that a level is always one byte.
pub(super) const MAX_LEVEL: i16 = 100;

/// What must be known of a leaf to read or write its datums.
#[derive(Clone, Copy, Debug)]
pub(super) struct Leaf {
    /// The definition level of an entry that has a value.
    pub defined: u8,
    /// The highest repetition level, which is 0 outside lists.
    pub depth: u8,
}

/// A null with its definition level, or a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Entry<'a> {
    Null(u8),
    Value(&'a [u8]),
}

impl Leaf {
    /// A top-level column that can be null.
    pub const TOP_LEVEL: Self = Self {
        defined: 1,
        depth: 0,
    };

    pub fn of(column: &ColumnDescriptor) -> Self {
        Self {
            defined: column.max_def_level() as u8,
            depth: column.max_rep_level() as u8,
        }
    }

    /// Takes the entry that `bytes` starts with.
    #[inline(always)]
    pub fn take_entry<'a>(self, bytes: &mut &'a [u8]) -> Entry<'a> {
        let head = take_varint(bytes).expect("a datum is whole") as usize;
        match head.checked_sub(self.defined.into()) {
            None => Entry::Null(head as u8),
            Some(size) => Entry::Value(bytes.split_off(..size).expect("a value is whole")),
        }
    }

    /// Takes what follows an entry: the next one's repetition level, unless the datum ends.
    #[inline(always)]
    pub fn take_repetition(self, bytes: &mut &[u8]) -> Option<u8> {
        if self.depth == 0 {
            return None;
        }
        let level = *bytes.split_off_first().expect("a datum is whole");
        (level > 0).then_some(level)
    }

    /// Takes the datum that `bytes` starts with.
    #[inline]
    pub fn take_datum<'a>(self, bytes: &mut &'a [u8]) -> &'a [u8] {
        let whole = *bytes;
        self.take_entry(bytes);
        while self.take_repetition(bytes).is_some() {
            self.take_entry(bytes);
        }
        &whole[..whole.len() - bytes.len()]
    }

    /// Puts the entry for the bits of a boolean, an integer or a float.
    #[inline(always)]
    pub fn write_number(self, bits: u64, pen: &mut Pen<'_>) -> Option<()> {
        let size = significant_bytes(bits);
        pen.byte(self.defined + size)?;
        pen.block(&bits.to_le_bytes(), size.into())
    }

    /// Puts the entry for any other value, which is the first `size` bytes of `source`.
    #[inline(always)]
    pub fn write_bytes(self, source: &[u8], size: usize, pen: &mut Pen<'_>) -> Option<()> {
        varint(size as u64 + u64::from(self.defined), |byte| pen.byte(byte))?;
        pen.bytes(source, size)
    }

    /// As [`write_number`](Self::write_number), at the end of `out`.
    #[inline(always)]
    pub fn put_number(self, bits: u64, out: &mut Vec<u8>) {
        let size = significant_bytes(bits);
        out.push(self.defined + size);
        append(out, &bits.to_le_bytes(), size.into());
    }

    /// As [`write_bytes`](Self::write_bytes), at the end of `out`.
    #[inline(always)]
    pub fn put_bytes(self, value: &[u8], out: &mut Vec<u8>) {
        self.put_size(value.len(), out);
        out.extend_from_slice(value);
    }

    /// Appends the start of the entry for a value of `size` bytes.
    #[inline(always)]
    pub fn put_size(self, size: usize, out: &mut Vec<u8>) {
        put_varint(size as u64 + u64::from(self.defined), out);
    }
}

/// How many bytes `bits` has without its high zeros.
#[inline(always)]
fn significant_bytes(bits: u64) -> u8 {
    (u64::BITS + 7 - bits.leading_zeros()) as u8 / 8
}

/// The size of a value of a `physical` type that datums hold as a number, if it is one.
pub(super) fn number_bytes(physical: Physical) -> Option<usize> {
    match physical {
        Physical::BOOLEAN => Some(1),
        Physical::INT32 | Physical::FLOAT => Some(4),
        Physical::INT64 | Physical::DOUBLE => Some(8),
        Physical::INT96 | Physical::BYTE_ARRAY | Physical::FIXED_LEN_BYTE_ARRAY => None,
    }
}

/// The number whose low bytes are `value`.
#[inline]
pub(super) fn number(value: &[u8]) -> u64 {
    (value.iter().rev()).fold(0, |bits, &byte| bits << 8 | u64::from(byte))
}

/// The [`number`] in the first `size` of `bytes`. Sizes vary, so where there is a whole word to
/// read, masking it avoids a branch that would often be mispredicted.
#[inline(always)]
pub(super) fn leading_number(bytes: &[u8], size: usize) -> u64 {
    const MASKS: [u64; 16] = {
        let (mut masks, mut size) = ([u64::MAX; _], 0);
        while size < size_of::<u64>() {
            masks[size] = (1 << (8 * size)) - 1;
            size += 1;
        }
        masks
    };
    match bytes.first_chunk() {
        Some(word) => u64::from_le_bytes(*word) & MASKS[size % MASKS.len()],
        None => number(&bytes[..size]),
    }
}

/// Appends the [`varint`] of `value`.
#[inline(always)]
pub(super) fn put_varint(value: u64, out: &mut Vec<u8>) {
    varint(value, |byte| out.push(byte));
}

/// Has `value` `put` in seven bits a byte, the lowest first, and returns what came of the last.
#[inline(always)]
fn varint<T>(mut value: u64, mut put: impl FnMut(u8) -> T) -> T {
    while value >= 0x80 {
        put(value as u8 | 0x80);
        value >>= 7;
    }
    put(value as u8)
}

/// Takes the varint that `bytes` starts with, if it is whole and has at most five bytes.
#[inline(always)]
pub(super) fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for shift in [0, 7, 14, 21, 28] {
        let byte = *bytes.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}
