//! One value that a condition compares.

use std::cmp::Ordering;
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
    /// A float of under 64 bits that a file stores. A literal fraction is rounded to 32 bits beside it.
    Single,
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
    /// The value, if it is a stored float.
    float: Option<f64>,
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
        match self {
            Self::Double | Self::Single => Self::Number,
            other => other,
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
            Self::Double | Self::Single | Self::Number => "a number",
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
        (self.may_be_version, self.float) = (false, None);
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

    /// Becomes a stored float of this `kind`, which is [`Kind::Single`] or [`Kind::Double`].
    #[inline]
    pub fn set_float(&mut self, kind: Kind, value: f64) {
        self.set(kind, &[]);
        self.float = Some(value);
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
        let float = match (self.float, kind) {
            (Some(stored), _) if kind == Kind::Double || kind == self.kind => Some(stored),
            (None, Kind::Double | Kind::Single) => nearest_float(&self.text, kind),
            _ => None,
        };
        let fits = match kind {
            _ if let Some(float) = float => put_float(float, kind, &mut self.key),
            Kind::Double | Kind::Single | Kind::Number => {
                key::number(&self.text, false, &mut self.key)
            }
            Kind::Instant => key::timestamp(&self.text, false, &mut self.key),
            _ => (given::number(ColumnType::Boolean, &self.text)
                .map(|bit| self.key.push(bit as u8)))
            .is_some(),
        };
        self.read = Some((kind, fits));
        fits
    }

    /// How this bound of a column's values compares with `other`, which is a value unless it `is_bound` too. A bound
    /// tells only of the order in which it was taken, so it is never read as another kind.
    pub(super) fn bound_beside(&self, other: &mut Self, is_bound: bool) -> Option<Ordering> {
        match self.kind {
            kind if is_bound && other.kind != kind => None,
            Kind::Text => (other.kind >= Kind::Text).then(|| self.text.cmp(&other.text)),
            kind @ (Kind::Number | Kind::Instant) => {
                (other.kind >= kind && other.read_as(kind)).then(|| self.key.cmp(&other.key))
            }
            _ => None,
        }
    }
}

/// The float of this `kind` that is nearest to the `written` fraction, if that may have too many digits for one. Digits
/// alone may be an id, so they are never rounded.
#[inline]
fn nearest_float(written: &[u8], kind: Kind) -> Option<f64> {
    let is_long = kind == Kind::Single || !value::is_short(written);
    (is_long && written.iter().any(|byte| b".eE".contains(byte))).then_some(())?;
    let written = str::from_utf8(written.trim_ascii()).ok()?;
    match kind {
        Kind::Single => {
            (written.parse().ok()).and_then(|it: f32| it.is_normal().then_some(it.into()))
        }
        _ => written.parse().ok().filter(|it: &f64| it.is_normal()),
    }
}

/// Appends the key of a float of this `kind`. A whole one has all its digits. A fraction has its shortest, so that it
/// equals the decimal that it stands for. Those digits lie between the same whole numbers as the fraction itself.
#[inline]
fn put_float(value: f64, kind: Kind, out: &mut Vec<u8>) -> bool {
    match kind {
        _ if value.fract() == 0.0 && value.abs() < i128::MAX as f64 => {
            key::integer(value as i128, false, out)
        }
        _ if value.fract() == 0.0 => {
            return key::number(format!("{value:.0}").as_bytes(), false, out);
        }
        Kind::Single => return key::number(format!("{:e}", value as f32).as_bytes(), false, out),
        _ => key::float(value, false, out),
    }
    true
}
