//! What rows show of the columns that a job has bound before it read them.

use serde::{Deserialize, Serialize};

/// What the rows of some splits have shown, as bits that add up in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Trimmed", into = "Trimmed")]
pub struct Shown {
    /// The [`signs`] of each column of the condition.
    compared: [u16; Self::COLUMNS],
    /// The [`key_signs`] of each key.
    keys: [u8; Self::COLUMNS],
}

/// What the rows show of a column that is compared.
pub mod signs {
    /// A comparison would have had another outcome, had text been taken for figures or figures for text.
    pub const MATTERED: u16 = 1;
    /// That was so in a row which was kept.
    pub const MATTERED_IF_KEPT: u16 = 1 << 1;
    /// A written value is a number, a timestamp or a boolean, of the kind that the column is bound to.
    pub const FIGURE: u16 = 1 << 2;
    /// One is not.
    pub const WORD: u16 = 1 << 3;
    /// A bit for each of the three paddings that a short fraction rules out. Without any, they may be versions.
    pub const UNPADDED: u16 = 0b111 << 4;
    /// A number was equal to one in another spelling.
    pub const EQUATED: u16 = 1 << 7;
    /// A comparison would have had another outcome, had a number not been read as its double.
    pub const ROUNDED: u16 = 1 << 8;
    /// A number has more digits than a double keeps.
    pub const DECIMAL: u16 = 1 << 9;
    /// A Parquet file has strings.
    pub const STORED_TEXT: u16 = 1 << 10;
    /// One has floats that are narrower than doubles.
    pub const STORED_FLOATS: u16 = 1 << 11;
    /// One has values of any other type.
    pub const STORED_FIGURES: u16 = 1 << 12;
    /// A row has the name only in another case.
    pub const RESPELT: u16 = 1 << 13;
    /// One has it in two.
    pub const TWINS: u16 = 1 << 14;
}

/// What the rows show of a key whose type was guessed.
pub mod key_signs {
    /// A value is of that type.
    pub const VALUE: u8 = 1;
    /// JSON has a number or a boolean.
    pub const BARE: u8 = 1 << 1;
    /// It has a string that reads as one.
    pub const QUOTED: u8 = 1 << 2;
    /// A value is null.
    pub const NULL: u8 = 1 << 3;
    /// A bit for each of the words that were sorted as a null.
    pub const NULL_WORDS: u8 = 0b1111 << 4;
}

impl Shown {
    /// So many columns, and so many keys, have signs of their own. Any more share those.
    pub const COLUMNS: usize = 16;

    /// The [`signs`] of the condition's column at `index`.
    #[inline]
    pub fn compared(&mut self, index: usize) -> &mut u16 {
        &mut self.compared[index % Self::COLUMNS]
    }

    /// The [`key_signs`] of the key at `index`.
    #[inline]
    pub fn key(&mut self, index: usize) -> &mut u8 {
        &mut self.keys[index % Self::COLUMNS]
    }

    /// What it and `other` show together.
    #[must_use]
    pub fn with(self, other: Self) -> Self {
        Self {
            compared: std::array::from_fn(|at| self.compared[at] | other.compared[at]),
            keys: std::array::from_fn(|at| self.keys[at] | other.keys[at]),
        }
    }
}

/// A [`Shown`] without its last zeros.
#[derive(Serialize, Deserialize)]
struct Trimmed(Vec<(u16, u8)>);

impl From<Shown> for Trimmed {
    fn from(shown: Shown) -> Self {
        let mut all = Vec::from_iter(shown.compared.into_iter().zip(shown.keys));
        while all.pop_if(|last| *last == (0, 0)).is_some() {}
        Self(all)
    }
}

impl From<Trimmed> for Shown {
    fn from(trimmed: Trimmed) -> Self {
        let mut shown = Self::default();
        for (index, (compared, key)) in trimmed.0.into_iter().enumerate() {
            *shown.compared(index) |= compared;
            *shown.key(index) |= key;
        }
        shown
    }
}
