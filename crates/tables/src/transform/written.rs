//! A value as text has it, before its column gives it a type.

use super::Kind;
use crate::types::{Type, Types, value};

/// The value of a column in one record, without quotes or escapes.
#[derive(Clone, Copy)]
pub enum Written<'a> {
    Null,
    /// An object or an array.
    Nested,
    /// A field, a line or a folder's value. An empty one is null, except among text.
    Field(&'a [u8]),
    /// A number or a boolean of JSON.
    Bare(&'a [u8]),
    /// A string of JSON or Parquet, which is a number only if the user says so.
    String(&'a [u8]),
}

impl<'a> Written<'a> {
    /// The JSON value that is `written` so, and has this `text` if it is a string.
    #[inline]
    pub fn of_json(written: &'a [u8], text: &'a [u8]) -> Self {
        match written {
            [b'n', ..] => Self::Null,
            [b'"', ..] => Self::String(text),
            [b'{' | b'[', ..] => Self::Nested,
            _ => Self::Bare(written),
        }
    }

    #[inline]
    pub fn text(self) -> &'a [u8] {
        match self {
            Self::Null | Self::Nested => &[],
            Self::Field(text) | Self::Bare(text) | Self::String(text) => text,
        }
    }

    /// Whether it is a null among figures, and itself among text.
    #[inline]
    pub fn is_vacant(self) -> bool {
        matches!(self, Self::Field([])) || value::is_null_word(self.text())
    }

    /// Whether it is a field of digits that no number would keep as they are written, such as `007`.
    pub fn is_code(self) -> bool {
        let is_numeral = || {
            Types::OF_KEY
                .fitting(self.text().trim_ascii())
                .has(Type::Numeral)
        };
        matches!(self, Self::Field(_))
            && !self.is_vacant()
            && self.types().best() == Type::Text
            && is_numeral()
    }

    /// The types that could store it, if it is a single value.
    #[inline]
    pub fn types(self) -> Types {
        match self {
            Self::Null | Self::Nested => Types::NONE,
            Self::Field(text) => Types::OF_COLUMN.fitting(text.trim_ascii()),
            Self::Bare(text) => Types::OF_COLUMN.fitting_literal(text),
            Self::String(text) => Types::OF_COLUMN.fitting_string(text),
        }
    }

    /// The kind of figure that it is, unless it is text.
    #[inline]
    pub fn figure(self) -> Option<Kind> {
        let is_digits =
            |it: &[u8]| matches!(it, [b'1'..=b'9', ..]) && it.iter().all(u8::is_ascii_digit);
        if matches!(self, Self::Field(text) | Self::Bare(text) if text.len() <= f64::DIGITS as usize && is_digits(text))
        {
            return Some(Kind::Double);
        }
        let types = self.types();
        match types.best() {
            Type::Text | Type::Json => None,
            Type::Boolean => Some(Kind::Boolean),
            _ if types.has(Type::Double) => Some(Kind::Double),
            Type::Signed | Type::Unsigned | Type::Decimal => Some(Kind::Number),
            _ => Some(Kind::Instant),
        }
    }
}
