//! Numbers and times of day in strings, which are in order as text only if they have one width.

use skysort_core::table::{Key, KeyType};

use super::fault::{Fault, Result};
use crate::text::by_with;
use crate::text::fault::excerpt;
use crate::types::{lookalike, value};

/// How many characters stand before the fraction or the minutes of `text`, if it is a plain number
/// or a time of day.
fn width(text: &[u8]) -> Option<usize> {
    let unsigned = match text {
        [b'+' | b'-', rest @ ..] => rest,
        _ => text,
    };
    let (whole, rest) = value::split_digits(unsigned);
    let fits = match rest {
        [] => true,
        [b'.', fraction @ ..] => fraction.iter().all(u8::is_ascii_digit),
        [b':', ..] => lookalike::clock(text).is_some(),
        _ => false,
    };
    (fits && !whole.is_empty()).then_some(text.len() - rest.len())
}

/// Whether `text` shows that its column is rightly text.
pub(crate) fn is_word(text: &[u8]) -> bool {
    width(text).is_none() && !lookalike::is_placeholder(text)
}

/// What the strings of one key have shown in one row group.
#[derive(Default)]
pub(super) struct Widths {
    /// That of the first number or time.
    first: Option<usize>,
    /// The first that has another, or is negative.
    odd: Option<String>,
    has_word: bool,
}

impl Widths {
    pub fn add(&mut self, text: &[u8]) {
        let Some(width) = width(text) else {
            self.has_word = self.has_word || is_word(text);
            return;
        };
        if *self.first.get_or_insert(width) != width || text.starts_with(b"-") {
            self.odd.get_or_insert_with(|| excerpt(text));
        }
    }

    /// Refuses the one of `keys` at `index`, whose strings these were, unless text is their order.
    pub fn check(&self, keys: &[Key], index: usize) -> Result<()> {
        let Some(odd) = self.odd.as_ref().filter(|_| !self.has_word) else {
            return Ok(());
        };
        Err(Fault::Refused(format!(
            "`{}` has numbers or times that are stored as text, in which {odd} may be out of order. \
             Pass {}, or if all are numbers, {}",
            keys[index].name,
            by_with(keys, index, KeyType::Text),
            by_with(keys, index, KeyType::Number)
        )))
    }
}
