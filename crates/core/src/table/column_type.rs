//! The types of columns, in the words that options, text, Parquet and Iceberg tables all share.

use std::fmt::{self, Display};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::KeyType;

/// The type of a column of single values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub enum ColumnType {
    /// A string.
    Text,
    /// A signed integer of 64 bits.
    Int64,
    /// The nearest float of 64 bits.
    Double,
    /// A float of under 64 bits. Only Parquet files and tables have it, and no option gives it.
    Float,
    /// True or false.
    Boolean,
    /// A day.
    Date,
    /// An instant in microseconds, or in nanoseconds if a value needs them.
    Timestamp,
    /// An instant in microseconds. Finer digits are dropped.
    TimestampMicros,
    /// An exact number.
    Decimal {
        /// How many digits it has at most.
        precision: u8,
        /// How many of them follow the point.
        scale: u8,
    },
    /// A JSON value, as it is written.
    Json,
}

/// The word for [`ColumnType::Float`].
const FLOAT: &str = "float";

/// The types that an option can give, other than decimals, with their words.
const NAMED: [(&str, ColumnType); 8] = [
    ("text", ColumnType::Text),
    ("int64", ColumnType::Int64),
    ("double", ColumnType::Double),
    ("boolean", ColumnType::Boolean),
    ("date", ColumnType::Date),
    ("timestamp", ColumnType::Timestamp),
    ("timestamp[us]", ColumnType::TimestampMicros),
    ("json", ColumnType::Json),
];

/// The most digits that Spark and DuckDB allow a decimal.
const MAX_PRECISION: u8 = 38;

impl ColumnType {
    /// How a key of this type is ordered, unless it cannot be a key.
    pub fn key_type(self) -> Option<KeyType> {
        match self {
            Self::Text | Self::Boolean => Some(KeyType::Text),
            Self::Int64 | Self::Float | Self::Double | Self::Decimal { .. } => {
                Some(KeyType::Number)
            }
            Self::Date | Self::Timestamp | Self::TimestampMicros => Some(KeyType::Timestamp),
            Self::Json => None,
        }
    }

    /// Decimals with `scale` digits after the point, and as many before it as engines allow.
    pub fn widest_decimal(scale: u8) -> Self {
        Self::Decimal {
            precision: MAX_PRECISION,
            scale: scale.min(MAX_PRECISION),
        }
    }

    /// The type that values of both this one and the `other` take in one column, if there is one. No value changes: one
    /// that the wider type has no room for, such as 2^60 + 1 among doubles, stops the job.
    pub fn widen(self, other: Self) -> Option<Self> {
        use ColumnType::{Date, Decimal, Double, Float, Int64, Timestamp, TimestampMicros};
        Some(match (self, other) {
            _ if self == other => self,
            (Int64 | Float | Double, Int64 | Float | Double) => Double,
            (Decimal { scale: a, .. }, Decimal { scale: b, .. }) => Self::widest_decimal(a.max(b)),
            (Decimal { scale, .. }, Int64) | (Int64, Decimal { scale, .. }) => {
                Self::widest_decimal(scale)
            }
            (Date | Timestamp | TimestampMicros, Date | Timestamp | TimestampMicros) => Timestamp,
            _ => return None,
        })
    }

    fn decimal(written: &str) -> Option<Self> {
        let sizes = written.strip_prefix("decimal(")?.strip_suffix(')')?;
        let (precision, scale) = sizes.split_once(',')?;
        let (precision, scale) = (precision.parse().ok()?, scale.parse().ok()?);
        ((1..=MAX_PRECISION).contains(&precision) && scale <= precision)
            .then_some(Self::Decimal { precision, scale })
    }
}

impl FromStr for ColumnType {
    type Err = String;

    fn from_str(written: &str) -> Result<Self, String> {
        let word = written.replace(' ', "").to_ascii_lowercase();
        let named = NAMED.iter().find(|(name, _)| *name == word);
        let found = named.map(|&(_, found)| found).or(Self::decimal(&word));
        found.ok_or_else(|| {
            let names = NAMED.map(|(name, _)| name).join(", ");
            format!(
                "{written:?} is not a type: use one of {names}, or decimal(P,S) with P digits, up \
                 to {MAX_PRECISION}, of which S follow the point"
            )
        })
    }
}

impl Display for ColumnType {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Self::Decimal { precision, scale } = self {
            return write!(f, "decimal({precision},{scale})");
        }
        let named = NAMED.iter().find(|(_, named)| named == self);
        f.write_str(named.map_or(FLOAT, |it| it.0))
    }
}

impl From<ColumnType> for String {
    fn from(column_type: ColumnType) -> Self {
        column_type.to_string()
    }
}

impl TryFrom<String> for ColumnType {
    type Error = String;

    fn try_from(written: String) -> Result<Self, String> {
        match written == FLOAT {
            true => Ok(Self::Float),
            false => written.parse(),
        }
    }
}

/// A column and the type that the user gives it, written `COLUMN=TYPE`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GivenType {
    /// The column's name.
    pub name: String,
    /// Its type.
    #[serde(rename = "type")]
    pub column_type: ColumnType,
}

impl FromStr for GivenType {
    type Err = String;

    fn from_str(written: &str) -> Result<Self, String> {
        match written.rsplit_once('=') {
            Some((name, column_type)) if !name.trim().is_empty() => Ok(Self {
                name: name.trim().to_owned(),
                column_type: column_type.parse()?,
            }),
            _ => Err("write COLUMN=TYPE, such as zip=text".to_owned()),
        }
    }
}

impl Display for GivenType {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}={}", self.name, self.column_type)
    }
}
