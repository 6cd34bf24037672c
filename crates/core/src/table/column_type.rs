//! The types of columns, in the words that options, text, Parquet and Iceberg tables all share.

use std::fmt::{self, Display};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::KeyType;

/// The type of a column.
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
    /// An instant in UTC, which may be written as a count since 1970. Only an option gives it.
    Epoch {
        /// The decimal places of a second that the count has.
        places: u8,
        /// Whether digits beyond microseconds are dropped. Otherwise only a count of nanoseconds may have any.
        is_cut: bool,
    },
    /// An exact number.
    Decimal {
        /// How many digits it has at most.
        precision: u8,
        /// How many of them follow the point.
        scale: u8,
    },
    /// A JSON value, as it is written.
    Json,
    /// The 16 bytes of a UUID.
    Uuid,
    /// A JSON object whose names are data, and whose values have this type.
    Map(&'static Self),
}

/// The word for [`ColumnType::Float`].
const FLOAT: &str = "float";

/// The types that an option can give, other than decimals and maps, with their words.
static NAMED: [(&str, ColumnType); 17] = [
    ("text", ColumnType::Text),
    ("int64", ColumnType::Int64),
    ("double", ColumnType::Double),
    ("boolean", ColumnType::Boolean),
    ("date", ColumnType::Date),
    ("timestamp", ColumnType::Timestamp),
    ("timestamp[us]", ColumnType::TimestampMicros),
    ("json", ColumnType::Json),
    ("uuid", ColumnType::Uuid),
    ("epoch_s", epoch(0, false)),
    ("epoch_ms", epoch(3, false)),
    ("epoch_us", epoch(6, false)),
    ("epoch_ns", epoch(9, false)),
    ("epoch_s[us]", epoch(0, true)),
    ("epoch_ms[us]", epoch(3, true)),
    ("epoch_us[us]", epoch(6, true)),
    ("epoch_ns[us]", epoch(9, true)),
];

const fn epoch(places: u8, is_cut: bool) -> ColumnType {
    ColumnType::Epoch { places, is_cut }
}

/// The most digits that Spark and DuckDB allow a decimal.
const MAX_PRECISION: u8 = 38;

impl ColumnType {
    /// How a key of this type is ordered, unless it cannot be a key.
    pub fn key_type(self) -> Option<KeyType> {
        match self {
            Self::Text | Self::Boolean | Self::Uuid => Some(KeyType::Text),
            Self::Int64 | Self::Float | Self::Double | Self::Decimal { .. } => {
                Some(KeyType::Number)
            }
            Self::Date | Self::Timestamp | Self::TimestampMicros | Self::Epoch { .. } => {
                Some(KeyType::Timestamp)
            }
            Self::Json | Self::Map(_) => None,
        }
    }

    /// Whether its values are instants, and not only days.
    pub fn is_instant(self) -> bool {
        matches!(
            self,
            Self::Timestamp | Self::TimestampMicros | Self::Epoch { .. }
        )
    }

    /// Whether it drops the digits of an instant beyond microseconds.
    pub fn is_cut(self) -> bool {
        matches!(
            self,
            Self::TimestampMicros | Self::Epoch { is_cut: true, .. }
        )
    }

    /// The map whose values have this type, unless they are decimals or maps.
    pub fn in_map(self) -> Option<Self> {
        NAMED
            .iter()
            .find(|it| it.1 == self)
            .map(|it| Self::Map(&it.1))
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
        use ColumnType::{Decimal, Double, Float, Int64, Timestamp};
        Some(match (self, other) {
            _ if self == other => self,
            (Int64 | Float | Double, Int64 | Float | Double) => Double,
            (Decimal { scale: a, .. }, Decimal { scale: b, .. }) => Self::widest_decimal(a.max(b)),
            (Decimal { scale, .. }, Int64) | (Int64, Decimal { scale, .. }) => {
                Self::widest_decimal(scale)
            }
            _ if [self, other].map(Self::key_type) == [Some(KeyType::Timestamp); 2] => Timestamp,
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
        let named = |word: &str| NAMED.iter().find(|it| it.0 == word).map(|it| it.1);
        let of_map = || match word.strip_prefix("map")? {
            "" => Some(Self::Text),
            rest => named(rest.strip_prefix('(')?.strip_suffix(')')?),
        };
        let found = (named(&word).or(Self::decimal(&word))).or_else(|| of_map()?.in_map());
        found.ok_or_else(|| {
            let names = Vec::from_iter(NAMED.iter().map(|it| it.0)).join(", ");
            format!(
                "{written:?} is not a type: use one of {names}; map, or map(TYPE) with one of those; or \
                 decimal(P,S) with P digits, up to {MAX_PRECISION}, of which S follow the point"
            )
        })
    }
}

impl Display for ColumnType {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Decimal { precision, scale } => write!(f, "decimal({precision},{scale})"),
            Self::Map(Self::Text) => f.write_str("map"),
            Self::Map(value) => write!(f, "map({value})"),
            _ => f.write_str(
                NAMED
                    .iter()
                    .find(|it| it.1 == *self)
                    .map_or(FLOAT, |it| it.0),
            ),
        }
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
