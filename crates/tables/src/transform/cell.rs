//! One value that a condition compares.

use std::fmt;

use skysort_core::table::{ColumnType, key};
use uuid::Uuid;

use crate::types::{given, value};

/// What a value is known to be. Two values are compared as the kind that comes first here.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// Any value at all, as a column is while only folders or statistics are known.
    #[default]
    Open,
    Null,
    /// An object, a list or anything else without an order.
    Unordered,
    Boolean,
    /// A number that a double stores. A literal fraction is rounded to one beside it.
    Double,
    Number,
    Instant,
    /// Text that is only its bytes.
    Text,
    /// Text that may be a timestamp.
    String,
    /// A quoted literal, or a bare value of JSON among strings, which may be a number too.
    Untyped,
}

/// The value of a column in the row in hand, or that of a literal.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Cell {
    pub(super) kind: Kind,
    /// How it is written. A number or an instant of Parquet is not.
    pub(super) text: Vec<u8>,
    /// Whether only its column makes a figure of that text, so that it may yet be compared with a word.
    pub(super) is_field: bool,
    /// Whether that text is a word such as `NA`, which equals itself even as a null.
    pub(super) is_word: bool,
    /// Whether that text is a field of no declared type, where `3.10` may be a version.
    pub(super) may_be_version: bool,
    /// The kind that it was last read as, and whether it is one.
    read: Option<(Kind, bool)>,
    /// What that gave, which compares as bytes.
    pub(super) key: Vec<u8>,
    /// Whether the key was given, so that it cannot be read as another kind.
    has_own_key: bool,
    /// The least and the greatest that an open value can be, if those are known.
    pub(super) bounds: Option<Box<[Cell; 2]>>,
}

impl Kind {
    /// That of the values of a column of this type.
    #[inline]
    pub fn of(column_type: ColumnType) -> Self {
        match column_type {
            ColumnType::Text | ColumnType::Json | ColumnType::Uuid | ColumnType::Map(_) => {
                Self::Text
            }
            ColumnType::Boolean => Self::Boolean,
            ColumnType::Int64 | ColumnType::Decimal { .. } => Self::Number,
            ColumnType::Double | ColumnType::Float => Self::Double,
            ColumnType::Date
            | ColumnType::Timestamp
            | ColumnType::TimestampMicros
            | ColumnType::Epoch { .. } => Self::Instant,
        }
    }

    /// The same, but with one kind for all numbers.
    #[inline]
    pub fn family(self) -> Self {
        if self == Self::Double {
            Self::Number
        } else {
            self
        }
    }

    /// How a condition may write a value of this kind.
    pub(super) fn example(self) -> &'static str {
        match self {
            Self::Boolean => "true",
            Self::Instant => "'2026-03-01'",
            _ => "1",
        }
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Boolean => "true or false",
            Self::Double | Self::Number => "a number",
            Self::Instant => "a timestamp",
            Self::Unordered => "a single value",
            _ => "text",
        })
    }
}

impl Cell {
    /// Becomes a value of this `kind` that is written as `text`.
    #[inline]
    pub fn set(&mut self, kind: Kind, text: &[u8]) {
        (self.kind, self.read) = (kind, None);
        (self.is_field, self.is_word, self.has_own_key) = (false, false, false);
        self.may_be_version = false;
        text.clone_into(&mut self.text);
    }

    /// Becomes a field that has this `text`, in a column of this `kind`.
    #[inline]
    pub fn set_field(&mut self, kind: Kind, text: &[u8]) {
        self.set(kind, text);
        self.is_field = true;
    }

    /// Becomes a number or an instant, whose ascending key the caller appends to what this returns.
    #[inline]
    pub fn set_key(&mut self, kind: Kind) -> &mut Vec<u8> {
        self.set(kind, &[]);
        self.own_key()
    }

    /// Becomes the value that a column of the `given` type stores for its text.
    #[inline]
    pub fn store_as(&mut self, given: ColumnType) {
        let nanos = match (given, self.kind) {
            (ColumnType::Uuid, _)
                if let Ok(uuid) = Uuid::try_parse_ascii(self.text.trim_ascii()) =>
            {
                return self.text = uuid.to_string().into_bytes();
            }
            (ColumnType::Date, Kind::Instant) => {
                given::number(given, &self.text).map(|it| it * value::DAY_NANOS)
            }
            (ColumnType::TimestampMicros | ColumnType::Epoch { .. }, Kind::Instant) => {
                given::timestamp(given, &self.text).map(|it| it.nanoseconds)
            }
            _ => None,
        };
        nanos
            .into_iter()
            .for_each(|it| key::instant(it, false, self.own_key()));
    }

    #[inline]
    fn own_key(&mut self) -> &mut Vec<u8> {
        (self.read, self.has_own_key) = (Some((self.kind, true)), true);
        self.key.clear();
        &mut self.key
    }

    /// Has `key` order it as a `kind`, and says whether it is one.
    #[inline]
    pub(super) fn read_as(&mut self, kind: Kind) -> bool {
        match self.read {
            Some((last, fits)) if last == kind => return fits,
            _ if self.has_own_key => return false,
            _ => self.key.clear(),
        }
        let fits = match kind {
            Kind::Double if let Some(double) = nearest_double(&self.text) => {
                key::float(double, false, &mut self.key);
                true
            }
            Kind::Double | Kind::Number => key::number(&self.text, false, &mut self.key),
            Kind::Instant => key::timestamp(&self.text, false, &mut self.key),
            _ => (given::number(ColumnType::Boolean, &self.text)
                .map(|bit| self.key.push(bit as u8)))
            .is_some(),
        };
        self.read = Some((kind, fits));
        fits
    }

    /// How it, as a bound of a column's values, compares with `other`. A bound tells only of the order in
    /// which it was taken.
    pub(super) fn bound_beside(&self, other: &mut Self) -> Option<std::cmp::Ordering> {
        match self.kind {
            Kind::Text => (other.kind >= Kind::Text).then(|| self.text.cmp(&other.text)),
            kind @ (Kind::Number | Kind::Instant) => {
                (other.kind >= kind && other.read_as(kind)).then(|| self.key.cmp(&other.key))
            }
            _ => None,
        }
    }
}

/// The double that is nearest to the `written` fraction, if that may have too many digits for one.
#[inline]
fn nearest_double(written: &[u8]) -> Option<f64> {
    let is_long = !value::is_short(written) && written.iter().any(|byte| b".eE".contains(byte));
    (is_long.then(|| value::double(written.trim_ascii()))?).filter(|it| it.is_normal())
}
