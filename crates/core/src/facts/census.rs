//! What the values of a key show of whether text is the right order for them.
//!
//! A *figure* is a value that reads as a number, an amount, a duration, a date or a time. A key that
//! was given no type is text, unless half or more of its values are figures that text may put out of
//! order. The verdict depends neither on the order of the values nor on how they are divided.

use serde::{Deserialize, Serialize};

/// Fewer different words than this may stand for nulls, so each of them counts once.
const MANY_WORDS: u32 = 8;

/// The count of one key's values. Those of different splits [add up](Self::merge).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Census {
    /// The figures, by where they have digits.
    pub layouts: Spread,
    /// Those of them that have units, by those.
    pub units: Spread,
    /// How many values are no figures.
    others: u64,
    /// How many of those are words or remarks, as long as there are few different ones.
    words: u64,
    /// A bit for each of those words, which its hash chooses.
    word_bits: u64,
}

/// Some figures, and whether they are all written alike.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spread {
    count: u64,
    /// The first that has a pattern.
    usual: Option<Example>,
    /// The first that has another, or none.
    odd: Option<Example>,
}

/// A figure to name in a message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Example {
    /// Figures that share one are in order as text. `03/04/2026` and `-5` have none.
    pattern: Option<u32>,
    /// Its start.
    pub value: String,
    /// Its file, and its line or row. It is empty until that has been [given](Census::locate).
    pub place: String,
}

/// Why text may be the wrong order for a key.
#[derive(Clone, Copy, Debug)]
pub struct Doubt<'a> {
    /// A figure that may be out of order.
    pub odd: &'a Example,
    /// The one that it is unlike, unless it is out of order even among its like.
    pub unlike: Option<&'a Example>,
}

impl Spread {
    /// Adds the figure `value`, which has this `pattern`. Returns whether it has become an example.
    #[inline]
    pub fn add(&mut self, pattern: Option<u32>, value: &[u8]) -> bool {
        self.count += 1;
        let Some(slot) = self.free_slot(pattern) else {
            return false;
        };
        *slot = Some(Example {
            pattern,
            value: String::from_utf8_lossy(value).into_owned(),
            place: String::new(),
        });
        true
    }

    /// Whether no further figure can change more than the count.
    #[inline]
    pub fn is_uneven(&self) -> bool {
        self.odd.is_some()
    }

    /// Where a figure with this `pattern` is wanted as an example, if it is.
    #[inline]
    fn free_slot(&mut self, pattern: Option<u32>) -> Option<&mut Option<Example>> {
        match (&self.odd, &self.usual, pattern) {
            (Some(_), ..) => None,
            (None, Some(usual), _) if usual.pattern == pattern => None,
            (None, None, Some(_)) => Some(&mut self.usual),
            (None, ..) => Some(&mut self.odd),
        }
    }

    fn merge(&mut self, later: Self) {
        self.count += later.count;
        for example in later.usual.into_iter().chain(later.odd) {
            if let Some(slot) = self.free_slot(example.pattern) {
                *slot = Some(example);
            }
        }
    }
}

impl Census {
    /// Whether words are still told apart, and so must be added as [such](Self::add_word).
    #[inline]
    pub fn has_few_words(&self) -> bool {
        self.word_bits.count_ones() < MANY_WORDS
    }

    /// Adds a word or a remark that has this `hash`.
    #[inline]
    pub fn add_word(&mut self, hash: u32) {
        self.others += 1;
        self.words += 1;
        self.word_bits |= 1 << (hash % u64::BITS);
    }

    /// Adds any other value that is no figure.
    #[inline]
    pub fn add_other(&mut self) {
        self.others += 1;
    }

    /// Gives the examples that have none this `place`.
    pub fn locate(&mut self, place: &str) {
        let spreads = [&mut self.layouts, &mut self.units].into_iter();
        let examples = spreads.flat_map(|it| it.usual.iter_mut().chain(&mut it.odd));
        for example in examples.filter(|it| it.place.is_empty()) {
            place.clone_into(&mut example.place);
        }
    }

    /// The same, with examples that have yet to be given their places.
    #[must_use]
    pub fn without_places(&self) -> Self {
        let mut census = self.clone();
        for spread in [&mut census.layouts, &mut census.units] {
            (spread.usual.iter_mut().chain(&mut spread.odd)).for_each(|it| it.place.clear());
        }
        census
    }

    /// Adds to the census of each key that of its `later` values. Either list may be empty.
    pub fn merge(keys: &mut Vec<Self>, later: Vec<Self>) {
        keys.resize_with(keys.len().max(later.len()), Self::default);
        for (own, later) in keys.iter_mut().zip(later) {
            own.layouts.merge(later.layouts);
            own.units.merge(later.units);
            own.others += later.others;
            own.words += later.words;
            own.word_bits |= later.word_bits;
        }
    }

    /// Why the key needs a type, if it does.
    pub fn doubt(&self) -> Option<Doubt<'_>> {
        let others = match self.has_few_words() {
            true => self.others - self.words + u64::from(self.word_bits.count_ones()),
            false => self.others,
        };
        let all = self.layouts.count + others;
        let spreads = [&self.layouts, &self.units].into_iter();
        spreads.filter(|it| 2 * it.count >= all).find_map(|spread| {
            let odd = spread.odd.as_ref()?;
            let unlike = odd.pattern.and(spread.usual.as_ref());
            Some(Doubt { odd, unlike })
        })
    }
}
