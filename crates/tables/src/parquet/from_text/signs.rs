//! What a column's values show besides the types that hold them: their kinds, and how they spell null.

use serde::{Deserialize, Serialize};
use skysort_core::table::ValueKind;

use crate::transform::Written;
use crate::types::value::{NULL_WORDS, null_word};
use crate::types::{Type, lookalike};

/// All the kinds, in the order of their numbers.
pub(super) const KINDS: [ValueKind; 7] = {
    use ValueKind::{Array, Boolean, LocalTime, Number, Object, String, UtcTime};
    [Boolean, Number, LocalTime, UtcTime, String, Object, Array]
};

/// What one value shows.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Sign {
    Value(ValueKind),
    /// Digits that no number would keep as they are written, such as `007`.
    Code,
    /// A mark such as `-` or `#VALUE!`, which says nothing of its column's kind.
    Placeholder,
    /// An empty field, or JSON's null.
    Empty,
    /// A field of only quotes, which is a null among figures.
    Quotes,
    /// One of the [`NULL_WORDS`].
    NullWord(u32),
}

impl Sign {
    pub const COUNT: usize = KINDS.len() + 4 + NULL_WORDS.len();

    /// `NA`, which is also a country and a continent.
    pub const NA: Self = Self::NullWord(0);

    pub fn of(written: Written<'_>) -> Self {
        let text = written.text().trim_ascii();
        if let Some(word) = null_word(text) {
            return Self::NullWord(word);
        }
        Self::Value(match (written, written.types().best()) {
            (Written::Null, _) => return Self::Empty,
            (Written::Field([]), _) => return Self::Quotes,
            (_, Type::Boolean) => ValueKind::Boolean,
            (Written::Bare(_), _) => ValueKind::Number,
            (_, Type::Signed | Type::Unsigned | Type::Double | Type::Decimal) => ValueKind::Number,
            (_, Type::Date | Type::LocalMicros | Type::LocalNanos) => ValueKind::LocalTime,
            (_, Type::UtcMicros | Type::UtcNanos) => ValueKind::UtcTime,
            _ if written.is_code() => return Self::Code,
            (Written::Nested, _) => ValueKind::Object,
            _ if text.is_empty() || lookalike::is_placeholder(text) => return Self::Placeholder,
            _ => ValueKind::String,
        })
    }

    /// Its number, which is below [`COUNT`](Self::COUNT).
    pub const fn index(self) -> usize {
        match self {
            Self::Value(kind) => kind as usize,
            Self::Code => KINDS.len(),
            Self::Placeholder => KINDS.len() + 1,
            Self::Empty => KINDS.len() + 2,
            Self::Quotes => KINDS.len() + 3,
            Self::NullWord(word) => KINDS.len() + 4 + word as usize,
        }
    }
}

/// A set of signs. Those of different rows add up in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Signs(u16);

impl Signs {
    const NULLS: u16 = u16::MAX << Sign::Empty.index();

    /// The signs whose `counts` are not zero.
    pub fn of(counts: &[u32; Sign::COUNT]) -> Self {
        let bits = counts.iter().enumerate();
        Self(bits.fold(0, |all, (bit, &count)| all | u16::from(count > 0) << bit))
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn has(self, sign: Sign) -> bool {
        self.0 >> sign.index() & 1 == 1
    }

    pub fn add(&mut self, others: impl Into<Self>) {
        self.0 |= others.into().0;
    }

    #[must_use]
    pub fn with(mut self, sign: Sign) -> Self {
        self.add(sign);
        self
    }

    /// Whether they are one spelling of null, and nothing else.
    pub fn are_one_null(self) -> bool {
        self == self.nulls() && self.null_spellings().count() == 1
    }

    /// The kind of all the values that are no nulls, if they have one.
    pub fn kind(self) -> Option<ValueKind> {
        (KINDS.into_iter()).find(|&it| self.nulls().with(Sign::Value(it)) == self)
    }

    /// Only its spellings of null.
    pub fn nulls(self) -> Self {
        Self(self.0 & Self::NULLS)
    }

    /// As they are in JSON, where a word for null is a string like any other placeholder.
    pub fn values(self) -> Self {
        let has_word = self.null_word().is_some();
        Self(self.0 & !(Self::NULLS << 1) | u16::from(has_word) << Sign::Placeholder.index())
    }

    /// Each way in which they spell null. `""` and an empty field count as one.
    pub fn null_spellings(self) -> impl Iterator<Item = &'static str> {
        let words = (0..)
            .zip(NULL_WORDS)
            .filter(move |it| self.has(Sign::NullWord(it.0)));
        words
            .map(|it| it.1)
            .chain((self.has(Sign::Empty) || self.has(Sign::Quotes)).then_some(""))
    }

    /// The first word for null among them.
    pub fn null_word(self) -> Option<&'static str> {
        self.null_spellings().find(|it| !it.is_empty())
    }

    /// Whether a typed column would make one null of two different values.
    pub fn have_two_nulls(self) -> bool {
        self.null_spellings().count() > 1
    }
}

impl From<Sign> for Signs {
    fn from(sign: Sign) -> Self {
        Self(1 << sign.index())
    }
}
