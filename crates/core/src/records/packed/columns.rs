//! Coding the bytes of a record that have few values: padding, digits, flags and small numbers.
//!
//! Each column takes a fixed number of bits, which is none if it is constant. So there is no branch
//! on the data. A byte that is not among its column's symbols is put right by a *patch*, which is
//! its offset and its value.
//!
//! [Strips](super::strips) code the columns that they can, and tables the others. Each goes over a
//! whole batch of records in turn, so that what it needs stays in registers.

use std::array::from_fn;

use super::model::Column;
use super::sheet::{Sheet, get, get_mut};
use super::strips::Strip;

/// A record is coded in groups of this many neighbouring bytes. Their codes then fit in a word,
/// after up to seven bits of the group before, and below [`MISFIT`].
const GROUP_BYTES: usize = 7;
/// Set in a group's word if one of its bytes needs a patch.
const MISFIT: u64 = 1 << 63;

/// Says of a record that it needs no patch: a bit for each lane of a strip.
pub(super) const FITS: u16 = u16::MAX;

/// The tables for the columns of a model.
#[derive(Clone)]
pub(super) struct Columns {
    record_size: usize,
    strips: Vec<Strip>,
    /// Those that have any columns, in order. Their codes follow those of the strips.
    groups: Vec<Group>,
    code_bytes: usize,
}

/// The tables for neighbouring bytes. One that is not a column has no code.
#[derive(Clone)]
struct Group {
    offset: usize,
    /// Where its word starts in a record's code.
    code_offset: usize,
    /// All ones for the bits of its word that earlier groups have.
    earlier: u64,
    /// For each of its bytes, the code of each value, in its place in the word.
    codes: [[u64; 256]; GROUP_BYTES],
    fields: Vec<Field>,
}

/// Where the code of one column of a group lies, and what it stands for.
#[derive(Clone)]
struct Field {
    offset: usize,
    /// The bits before it in a record's code.
    bits: usize,
    /// The value for the eight bits from there on.
    symbols: [u8; 256],
}

impl Columns {
    /// The tables for `columns`, which are in order, of records of `record_size`.
    pub fn new(columns: &[Column], record_size: usize) -> Self {
        let (strips, strip_bytes, columns) = Strip::cover(columns);
        let (mut groups, mut bits) = (Vec::new(), 8 * strip_bytes as u32);
        let mut rest = &columns[..];
        while let [first, ..] = rest {
            let offset = usize::from(first.offset);
            let own;
            (own, rest) = rest
                .split_at(rest.partition_point(|it| usize::from(it.offset) < offset + GROUP_BYTES));
            groups.push(Group::new(offset, own, &mut bits));
        }
        Self {
            record_size,
            strips,
            groups,
            code_bytes: bits.div_ceil(8) as usize,
        }
    }

    /// The size of a record's codes.
    pub fn code_bytes(&self) -> usize {
        self.code_bytes
    }

    /// Writes the codes of `records` to `out`: from `first` on, and `stride` apart. Each may write over the eight
    /// bytes after it. There is one of `fits` for each record, which stays [`FITS`] unless that needs patches.
    pub fn encode(
        &self,
        records: &Sheet,
        fits: &mut [u16],
        out: &mut Sheet,
        first: usize,
        stride: usize,
    ) {
        let size = self.record_size;
        for &strip in &self.strips {
            let fits = fits.iter_mut().enumerate();
            if strip.has_digits() {
                fits.for_each(|(number, fits)| {
                    *fits &= strip.encode(records, number * size, out, first + number * stride)
                });
            } else {
                fits.for_each(|(number, fits)| {
                    *fits &= strip.check_constants(records, number * size)
                });
            }
        }
        for group in &self.groups {
            let Group {
                offset,
                code_offset,
                earlier,
                ..
            } = *group;
            for (number, fits) in fits.iter_mut().enumerate() {
                let codes = group.word(get(records, number * size + offset));
                let word = get_mut(out, first + number * stride + code_offset);
                *word = (u64::from(word[0]) & earlier | codes).to_le_bytes();
                *fits &= !u16::from(codes & MISFIT != 0);
            }
        }
    }

    /// Gives `take` the offset of each byte that needs a patch, in the record at `at` in `records`.
    pub fn misfits(&self, records: &Sheet, at: usize, mut take: impl FnMut(usize)) {
        for strip in &self.strips {
            strip.misfits(records, at).for_each(&mut take);
        }
        for group in &self.groups {
            let bytes = get::<GROUP_BYTES>(records, at + group.offset);
            let misfits =
                (0..GROUP_BYTES).filter(|&at| group.codes[at][usize::from(bytes[at])] == MISFIT);
            misfits.for_each(|at| take(group.offset + at));
        }
    }

    /// Fills the columns of `records`, from the codes at `starts` in `packed`.
    pub fn decode(&self, packed: &Sheet, starts: &[usize], records: &mut Sheet) {
        let size = self.record_size;
        for &strip in &self.strips {
            let starts = starts.iter().enumerate();
            if strip.has_digits() {
                starts.for_each(|(number, &start)| {
                    strip.decode(packed, start, records, number * size)
                });
            } else {
                starts.for_each(|(number, _)| strip.put_constants(records, number * size));
            }
        }
        for field in self.groups.iter().flat_map(|group| &group.fields) {
            let Field { offset, bits, .. } = *field;
            for (number, &start) in starts.iter().enumerate() {
                let code = u16::from_le_bytes(*get(packed, start + bits / 8)) >> (bits % 8);
                *get_mut(records, number * size + offset) =
                    [field.symbols[usize::from(code as u8)]];
            }
        }
    }
}

impl Group {
    /// The group at `offset`, whose codes follow the `bits` of those before. It adds its own.
    fn new(offset: usize, columns: &[Column], bits: &mut u32) -> Self {
        let code_offset = *bits / 8;
        let mut group = Self {
            offset,
            code_offset: code_offset as usize,
            earlier: (1 << (*bits % 8)) - 1,
            codes: [[0; _]; _],
            fields: Vec::new(),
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
            group.fields.push(Field {
                offset: column.offset.into(),
                bits: *bits as usize,
                symbols: from_fn(|code| symbol(code).unwrap_or_default()),
            });
            *bits += column.bits();
        }
        group
    }

    /// The codes of its `bytes`.
    #[inline(always)]
    fn word(&self, bytes: &[u8; GROUP_BYTES]) -> u64 {
        (0..GROUP_BYTES).fold(0, |word, at| word | self.codes[at][usize::from(bytes[at])])
    }
}
