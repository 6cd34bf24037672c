//! Coding the bytes of a record that have few values: padding, digits, flags and small numbers.
//!
//! Each column takes a fixed number of bits, which is none if it is constant. So there is no branch
//! on the data. A byte that is not among its column's symbols is put right by a *patch*, which is
//! its offset and its value.

use super::model::Column;

/// The bits of a word that hold codes.
const WORD_BITS: u32 = 56;
/// Set in a word if one of its bytes needs a patch.
const MISFIT: u64 = 1 << 63;

/// The tables for the columns of a model.
pub(super) struct Columns {
    words: Vec<Word>,
}

/// Columns whose codes are stored together, in whole bytes.
#[derive(Default)]
struct Word {
    bits: u32,
    columns: Vec<Tables>,
}

struct Tables {
    offset: u8,
    shift: u8,
    /// The code of each byte, in its place in the word.
    codes: [u64; 256],
    /// The byte for the word's eight bits at `shift`, whatever those above the code are.
    symbols: [u8; 256],
}

impl Columns {
    pub fn new(columns: &[Column]) -> Self {
        let mut words: Vec<Word> = Vec::new();
        for column in columns {
            if (words.last()).is_none_or(|word| word.bits + column.bits() > WORD_BITS) {
                words.push(Word::default());
            }
            let word = words.last_mut().expect("there is one");
            word.columns.push(Tables::new(column, word.bits));
            word.bits += column.bits();
        }
        Self { words }
    }

    /// Writes the codes of `record` at the start of `out`, which needs eight bytes to spare.
    /// Returns their size, and whether the record needs patches.
    #[inline]
    pub fn encode(&self, record: &[u8], out: &mut [u8]) -> (usize, bool) {
        let (mut at, mut all) = (0, 0);
        for word in &self.words {
            let codes = (word.columns.iter()).fold(0, |codes, it| codes | it.code(record));
            out[at..at + 8].copy_from_slice(&codes.to_le_bytes());
            at += word.bytes();
            all |= codes;
        }
        (at, all & MISFIT != 0)
    }

    /// The patches that `record` needs.
    pub fn patches(&self, record: &[u8]) -> impl Iterator<Item = [u8; 2]> {
        (self.words.iter().flat_map(|word| &word.columns))
            .filter(|column| column.code(record) == MISFIT)
            .map(|column| [column.offset, record[usize::from(column.offset)]])
    }

    /// Fills the columns of `record` from the start of `code`, and returns the rest of that.
    #[inline]
    pub fn decode<'a>(&self, mut code: &'a [u8], record: &mut [u8]) -> Option<&'a [u8]> {
        for word in &self.words {
            let codes = match code.first_chunk() {
                Some(&bytes) => u64::from_le_bytes(bytes),
                None => (code.iter().rev()).fold(0, |codes, &byte| codes << 8 | u64::from(byte)),
            };
            code = code.get(word.bytes()..)?;
            for column in &word.columns {
                let bits = (codes >> column.shift) as u8;
                record[usize::from(column.offset)] = column.symbols[usize::from(bits)];
            }
        }
        Some(code)
    }
}

impl Word {
    #[inline]
    fn bytes(&self) -> usize {
        self.bits.div_ceil(8) as usize
    }
}

impl Tables {
    fn new(column: &Column, shift: u32) -> Self {
        let symbols: Vec<u8> = match &column.symbols[..] {
            [] => (0..=u8::MAX).collect(),
            symbols => symbols.to_vec(),
        };
        let mut codes = [MISFIT; 256];
        for (code, &symbol) in (0_u64..).zip(&symbols) {
            codes[usize::from(symbol)] = code << shift;
        }
        let symbol = |bits: usize| symbols.get(bits % (1 << column.bits())).copied();
        Self {
            offset: column.offset,
            shift: shift as u8,
            codes,
            symbols: std::array::from_fn(|bits| symbol(bits).unwrap_or_default()),
        }
    }

    #[inline]
    fn code(&self, record: &[u8]) -> u64 {
        self.codes[usize::from(record[usize::from(self.offset)])]
    }
}
