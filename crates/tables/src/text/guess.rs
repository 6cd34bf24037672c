//! Guessing the type of a key from a sample of its values.

use skysort_core::table::KeyType;

use super::keys::Value;

/// A way to write values that is not read as what it means, and would sort wrongly as text.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lookalike {
    /// Like `1,234`, `12,5` or `$3`.
    Number,
    /// Like `03/04/2026` or `5 Jan 2026`.
    Date,
}

impl Lookalike {
    /// What is wrong with a value of this kind, and how to write it.
    pub fn advice(self) -> &'static str {
        match self {
            Self::Number => {
                "looks like a number, but separators and signs mean different things in different \
                 places. Write numbers like -1234.5"
            }
            Self::Date => {
                "looks like a date, but the order of day and month differs from place to place. \
                 Write dates like 2026-04-03 or 2026-04-03T09:30:00Z"
            }
        }
    }
}

/// What the values so far have in common.
pub struct Guess {
    /// Whether all are numbers, and whether all at least look like numbers.
    numbers: (bool, bool),
    /// The same for timestamps.
    timestamps: (bool, bool),
    scratch: Vec<u8>,
}

impl Guess {
    pub fn new() -> Self {
        Self {
            numbers: (true, true),
            timestamps: (true, true),
            scratch: Vec::new(),
        }
    }

    /// Takes `value` into account, and says whether it changed the type.
    pub fn observe(&mut self, value: &Value<'_>) -> bool {
        let before = self.key_type();
        let text = match value {
            Value::Untyped(text) | Value::String(text) => text.trim_ascii(),
            Value::Null | Value::Nested => return false,
        };
        if self.numbers.1 && !value.fits(KeyType::Number, &mut self.scratch) {
            let is_untyped = matches!(value, Value::Untyped(_));
            self.numbers = (false, is_untyped && looks_like_number(text));
        }
        if self.timestamps.1 && !value.fits(KeyType::Timestamp, &mut self.scratch) {
            self.timestamps = (false, looks_like_date(text));
        }
        self.key_type() != before
    }

    /// The first of number, timestamp and text that fits all the values.
    pub fn key_type(&self) -> KeyType {
        match (self.numbers.0, self.timestamps.0) {
            (true, _) => KeyType::Number,
            (_, true) => KeyType::Timestamp,
            _ => KeyType::Text,
        }
    }

    /// Whether the values are numbers or timestamps, and not just nulls.
    pub fn is_typed(&self) -> bool {
        self.numbers.0 != self.timestamps.0
    }

    /// What all the values look like, if they are text only because of how they are written.
    pub fn lookalike(&self) -> Option<Lookalike> {
        match (self.key_type(), self.numbers.1, self.timestamps.1) {
            (KeyType::Text, _, true) => Some(Lookalike::Date),
            (KeyType::Text, true, _) => Some(Lookalike::Number),
            _ => None,
        }
    }
}

/// Whether `text` is a number with thousands separators, a decimal comma, a currency or a sign
/// that accountants use.
fn looks_like_number(text: &[u8]) -> bool {
    let text = String::from_utf8_lossy(text);
    let digits = text.trim_matches(|c: char| c.is_whitespace() || "$€£¥₹%+-−()".contains(c));
    let groups: Vec<&str> = digits
        .split([',', '.', ' ', '\'', '’', '\u{a0}', '\u{202f}'])
        .collect();
    // The last group may be a fraction. India groups by two.
    let inner = groups.get(1..groups.len() - 1).unwrap_or_default();
    let is_grouped = |group: &&str| group.len() == 3 || group.len() == 2 && digits.contains(',');
    let is_address = groups.len() == 4 && digits.matches('.').count() == 3;
    (groups.iter()).all(|group| !group.is_empty() && group.bytes().all(|b| b.is_ascii_digit()))
        && (inner.is_empty() || groups[0].len() <= 3 && inner.iter().all(is_grouped))
        && !is_address
}

/// Whether `text` has a day, a month and a year near its start, in any order.
fn looks_like_date(text: &[u8]) -> bool {
    const MONTHS: &str =
        "january february march april may june july august september october november december";
    const WEEKDAYS: &str = "monday tuesday wednesday thursday friday saturday sunday";
    let is_among = |names: &str, word: &str| {
        word.len() >= 3 && names.split(' ').any(|name| name.starts_with(word))
    };
    let text = String::from_utf8_lossy(&text[..text.len().min(64)]).to_lowercase();
    let words = text
        .split(|c: char| !c.is_alphanumeric())
        .filter(|word| !word.is_empty());
    // For each word: M for a month's name, or else how many digits it has, or else ?.
    let shape: String = (words.skip_while(|word| is_among(WEEKDAYS, word)).take(3))
        .map(|word| match word.len() {
            _ if is_among(MONTHS, word) => 'M',
            digits @ 1..=4 if word.bytes().all(|b| b.is_ascii_digit()) => {
                (b'0' + digits as u8) as char
            }
            _ => '?',
        })
        .collect();
    let has_only = |separator: char| text.matches(separator).count() == 2;
    match shape.as_bytes() {
        [b'1' | b'2', b'M', b'2' | b'4'] | [b'M', b'1' | b'2', b'2' | b'4'] => true,
        [b'1' | b'2', b'1' | b'2', b'4'] => ['/', '-', '.'].into_iter().any(|s| text.contains(s)),
        // Times and versions have these shapes too.
        [b'1' | b'2', b'1' | b'2', b'2'] => has_only('/') || shape == "222" && has_only('.'),
        // With the year first, only a clock of 12 hours is out of order as text.
        [b'4', b'1' | b'2', b'1' | b'2'] => text.ends_with(" am") || text.ends_with(" pm"),
        _ => false,
    }
}
