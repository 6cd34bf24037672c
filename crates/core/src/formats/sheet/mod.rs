//! Sheets: rows whose payloads are [tokens](crate::records::Token), laid out by column.
//!
//! Each column has *steps* and *literals*. A step is one byte, and makes the column's next value. It
//! repeats one of the column's last 127 new values, or names a *recipe*: a kind, a size, and how many
//! bytes the value shares with the start of the one before. The rest are taken from the literals. Keys
//! are a column too. So most of a row is never shown to the entropy coder, and what is, comes in
//! stretches of one sort.
//!
//! A sheet is the count of its columns, their ids and sizes, all their steps, and all their literals.

mod reader;
#[cfg(test)]
mod tests;
mod writer;

pub use reader::Reader;
pub use writer::Writer;

use crate::records::Token;

/// A sheet ends with the row that takes it to this size, and so stays in the processor's cache.
const ROW_BYTES: usize = 256 << 10;
/// The largest sheet.
pub const MAX_BYTES: usize = 2 * ROW_BYTES;
/// Rows with more columns are too few in a sheet to gain from it.
const MAX_COLUMNS: usize = 512;

/// What a column's id and two sizes take.
const ENTRY_BYTES: usize = 10;

/// The id of the column of keys, which is the first. The others have their tokens' numbers.
const KEYS: u16 = Token::COLUMNS;

/// The steps below this repeat a value, and those from here on name a recipe.
const KEPT_VALUES: u8 = 128;
/// The next value is not of this column, but of the one whose place follows in two bytes. From now
/// on, that is expected after the column before.
const JUMP: u8 = 0xfe;
/// A recipe follows in four bytes, and has a step of its own from now on.
const NEW_RECIPE: u8 = 0xff;

/// A shorter value is not worth keeping.
const MIN_KEPT_BYTES: usize = 4;

/// How to make a value from another.
#[derive(Clone, Copy, Default, PartialEq)]
struct Recipe(u32);

impl Recipe {
    #[inline(always)]
    fn new(kind: u8, size: u16) -> Self {
        Self(u32::from(size) << 16 | u32::from(kind))
    }

    #[inline(always)]
    fn sharing(self, bytes: usize) -> Self {
        Self(self.0 & !0xff00 | u32::from(bytes as u8) << 8)
    }

    /// Whether the value that it makes is kept, so that a step can repeat it.
    #[inline(always)]
    fn is_kept(self) -> bool {
        (MIN_KEPT_BYTES..=u8::MAX.into()).contains(&self.size()) & (self.shared() < self.size())
    }

    #[inline(always)]
    fn kind(self) -> u8 {
        self.0 as u8
    }

    #[inline(always)]
    fn size(self) -> usize {
        (self.0 >> 16) as usize
    }

    #[inline(always)]
    fn shared(self) -> usize {
        usize::from((self.0 >> 8) as u8)
    }

    /// Recipes of one kind that are nearly alike have different steps.
    #[inline(always)]
    fn step(self) -> u8 {
        let mix = 9 * self.size() + self.shared() + 37 * usize::from(self.kind());
        KEPT_VALUES + (mix as u8 % KEPT_VALUES).min(JUMP - KEPT_VALUES - 1)
    }
}

/// What the writer and the reader both remember of a column. Values are known by where they start
/// among the rows.
struct Memory {
    /// That of each step. A kept value's shares all its bytes.
    recipes: [Recipe; 256],
    kept: [u32; KEPT_VALUES as usize],
    /// The step of the next value to be kept. Until then it repeats nothing.
    oldest: u8,
}

impl Memory {
    const NEW: Self = Self {
        recipes: [Recipe(0); _],
        kept: [0; _],
        oldest: 0,
    };

    /// Keeps the value that `recipe` has made `at` some place, if it is to be kept. No branch depends on that.
    #[inline(always)]
    fn offer(&mut self, recipe: Recipe, at: u32) {
        let step = self.oldest % KEPT_VALUES;
        self.recipes[usize::from(step)] = recipe.sharing(recipe.size());
        self.kept[usize::from(step)] = at;
        self.oldest = (step + u8::from(recipe.is_kept())) % KEPT_VALUES;
    }
}
