//! Holding the keys that are only guessed to be text to the [rule](skysort_core::facts::Census):
//! counting their values, and saying why one needs a type.

use skysort_core::facts::{Census, Doubt, Example};
use skysort_core::table::{Key, KeyType, Table};

use crate::text::fault::excerpt;
use crate::types::Types;
use crate::types::lookalike::{Figure, Look, look};

/// A value is judged by so many of its first bytes.
const JUDGED_BYTES: usize = 80;

/// Counts the values of one table's keys.
#[derive(Default)]
pub(crate) struct Counter {
    /// One for each key, which is there if its values are counted.
    keys: Vec<Option<Census>>,
    /// Whether an example has yet to be told its place.
    has_new_example: bool,
}

impl Counter {
    pub fn new(table: &Table) -> Self {
        let is_counted = |key: &Key| key.key_type == KeyType::Text && table.is_guessed(&key.name);
        let census = |key| is_counted(key).then(Census::default);
        Self {
            keys: table.keys.iter().map(census).collect(),
            has_new_example: false,
        }
    }

    /// Whether the values of the key at `index` are counted.
    #[inline]
    pub fn counts(&self, index: usize) -> bool {
        matches!(self.keys.get(index), Some(Some(_)))
    }

    /// Adds a `value` of the key at `index`, if that is counted.
    #[inline]
    pub fn add(&mut self, index: usize, value: &[u8]) {
        if let Some(Some(census)) = self.keys.get_mut(index) {
            self.has_new_example |= add(census, &value[..value.len().min(JUDGED_BYTES)]);
        }
    }

    /// Gives the examples in the last row their `place`, which is only worked out if there are any.
    #[inline]
    pub fn locate(&mut self, place: impl FnOnce() -> String) {
        if std::mem::take(&mut self.has_new_example) {
            let place = place();
            (self.keys.iter_mut().flatten()).for_each(|census| census.locate(&place));
        }
    }

    /// The census of each key since the last call, as far as the last one that is counted.
    pub fn take(&mut self) -> Vec<Census> {
        let end = self.keys.iter().rposition(Option::is_some);
        let keys = self.keys.iter_mut().take(end.map_or(0, |last| last + 1));
        keys.map(|it| it.as_mut().map(std::mem::take).unwrap_or_default())
            .collect()
    }
}

/// Adds `value` to `census`, and returns whether it has become an example.
fn add(census: &mut Census, value: &[u8]) -> bool {
    let text = value.trim_ascii();
    match look(text) {
        Look::Placeholder => false,
        Look::Text => {
            // A code such as `A12` stands for no null, though `see note 1` may.
            let is_word = || text.contains(&b' ') || !text.iter().any(u8::is_ascii_digit);
            match census.has_few_words() && is_word() {
                true => census.add_word(text.iter().copied().fold(Hash::NEW, Hash::with).get()),
                false => census.add_other(),
            }
            false
        }
        // Examples of units would say nothing new.
        _ if census.layouts.is_uneven() => census.layouts.add(None, value),
        Look::Disorderly(_) => census.layouts.add(None, value),
        Look::Orderly(figure) => {
            let (layout, units) = patterns(value.trim_ascii_end(), figure);
            let is_example = census.layouts.add(Some(layout), value);
            is_example | (units.is_some() && census.units.add(units, value))
        }
    }
}

/// The hashes of where `text`, which is such a `figure`, has digits, and of its units if it has any.
///
/// A fraction at the end may have any length. A plural is the same unit as its singular.
#[inline]
fn patterns(text: &[u8], figure: Figure) -> (u32, Option<u32>) {
    let is_letter = |byte: &u8| byte.is_ascii_alphabetic() || !byte.is_ascii();
    let whole = match text.iter().position(|&byte| byte == b'.') {
        Some(point) if text[point + 1..].iter().all(u8::is_ascii_digit) => &text[..point],
        _ => text,
    };
    let (mut layout, mut units) = (Hash::NEW, None::<Hash>);
    let mut rest = whole;
    while let [first, after @ ..] = rest {
        if !is_letter(first) {
            layout = layout.with(if first.is_ascii_digit() { b'0' } else { *first });
            rest = after;
            continue;
        }
        if figure == Figure::Code {
            break;
        }
        layout = layout.with(b'a');
        if figure == Figure::Label {
            break;
        }
        let word;
        (word, rest) = rest.split_at(rest.iter().take_while(|it| is_letter(it)).count());
        let singular = word.strip_suffix(b"s").filter(|it| it.len() > 1);
        let letters = singular.unwrap_or(word).iter().copied();
        units = Some(letters.fold(units.unwrap_or(Hash::NEW), Hash::with));
    }
    (layout.get(), units.map(Hash::get))
}

/// FNV-1a, which every worker and every release must work out alike.
#[derive(Clone, Copy)]
struct Hash(u32);

impl Hash {
    const NEW: Self = Self(0x811c_9dc5);

    #[inline]
    fn with(self, byte: u8) -> Self {
        Self((self.0 ^ u32::from(byte)).wrapping_mul(0x0100_0193))
    }

    /// Its lowest bits alone would ignore the high bits of each byte.
    fn get(self) -> u32 {
        self.0 ^ (self.0 >> 16)
    }
}

/// Why the first key of `table` that its `census` shows to need a type does so, and the ways on. The
/// places of its examples are in the folder `root`.
pub fn doubt_about(table: &Table, census: &[Census], root: &str) -> Option<String> {
    let mut keys_census = census.iter().enumerate();
    let (index, Doubt { odd, unlike }) =
        keys_census.find_map(|(index, it)| Some((index, it.doubt()?)))?;
    let figure = |it: &Example| match look(it.value.as_bytes().trim_ascii()) {
        Look::Orderly(figure) | Look::Disorderly(figure) => figure,
        // Bytes that were not UTF-8 have been replaced.
        Look::Placeholder | Look::Text => Figure::Number,
    };
    let (subject, other) = match unlike {
        Some(usual) if figure(usual) > figure(odd) => (usual, Some(odd)),
        _ => (odd, unlike),
    };
    let (what, advice) = match figure(subject) {
        Figure::Number | Figure::Code => ("a number", "Write numbers like -1234.5"),
        Figure::Date => ("a date", "Write dates like 2026-04-03"),
        Figure::Time => (
            "a time",
            "Write times like 09:30:00 or 2026-04-03T09:30:00-05:00",
        ),
        Figure::Label | Figure::Quantity => (
            "a duration or a number with a unit",
            "Put the number in a column of its own",
        ),
    };
    let shown = |it: &Example| excerpt(it.value.as_bytes());
    let beside = other.map(|it| format!(" beside {} ({root}{})", shown(it), it.place));
    let examples = [subject].into_iter().chain(other);
    let types = examples.fold(Types::OF_KEY, |types, it| {
        types.fitting(it.value.as_bytes())
    });
    let advice = match types.key_type() {
        KeyType::Text => advice.to_owned(),
        key_type => format!(
            "If all its values are {key_type}s or empty, pass {}",
            table.option_with(index, key_type)
        ),
    };
    Some(format!(
        "{root}{}: `{}` is {}, which looks like {what}, and as text may be out of order{}. {advice}, or \
         sort the column as text with {}",
        subject.place,
        table.keys[index].name,
        shown(subject),
        beside.unwrap_or_default(),
        table.option_with(index, KeyType::Text)
    ))
}
