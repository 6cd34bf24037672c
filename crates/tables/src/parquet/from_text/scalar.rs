//! How Parquet stores a column of single values that were text.

use parquet::basic::{LogicalType, TimeUnit, Type as Physical};
use parquet::errors::Result;
use parquet::schema::types::Type as Field;
use skysort_core::table::ColumnType;
use skysort_core::table::key::Timestamp;

use crate::parquet::cell::Leaf;
use crate::types::Type::{
    self, Boolean, Date, Double, Instant, Json, LocalMicros, LocalNanos, Numeral, Signed, Text,
    Unsigned, UtcMicros, UtcNanos,
};
use crate::types::{given, value};

/// The most digits that a decimal can have in 64 bits.
const MAX_SHORT_PRECISION: u8 = 18;

/// The type of a leaf.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Scalar {
    pub stored_as: Type,
    /// What the user asked for, if it was not inferred.
    pub given: Option<ColumnType>,
}

impl Scalar {
    pub const TEXT: Self = Self::inferred(Text);
    pub const JSON: Self = Self::inferred(Json);

    pub const fn inferred(stored_as: Type) -> Self {
        Self {
            stored_as,
            given: None,
        }
    }

    /// The optional field called `name` that has this type.
    pub fn field(self, name: &str) -> Result<Field> {
        let of = |physical| Field::primitive_type_builder(name, physical);
        let annotated = |physical, logical| of(physical).with_logical_type(Some(logical));
        let time = |is_utc, unit| annotated(Physical::INT64, LogicalType::timestamp(is_utc, unit));
        let field = match (self.stored_as, self.given) {
            (_, Some(ColumnType::Decimal { precision, scale })) => {
                let field = match precision {
                    ..=MAX_SHORT_PRECISION => of(Physical::INT64),
                    _ => of(Physical::FIXED_LEN_BYTE_ARRAY).with_length(size_of::<i128>() as i32),
                };
                field
                    .with_logical_type(Some(LogicalType::decimal(scale.into(), precision.into())))
                    .with_precision(precision.into())
                    .with_scale(scale.into())
            }
            (Boolean, _) => of(Physical::BOOLEAN),
            (Signed, _) => of(Physical::INT64),
            (Unsigned, _) => annotated(Physical::INT64, LogicalType::integer(64, false)),
            (Double, _) => of(Physical::DOUBLE),
            (Date, _) => annotated(Physical::INT32, LogicalType::Date),
            (LocalMicros, _) => time(false, TimeUnit::MICROS),
            (LocalNanos, _) => time(false, TimeUnit::NANOS),
            (UtcMicros, _) => time(true, TimeUnit::MICROS),
            (UtcNanos, _) => time(true, TimeUnit::NANOS),
            (Text | Numeral | Instant, _) => annotated(Physical::BYTE_ARRAY, LogicalType::String),
            (Json, _) => annotated(Physical::BYTE_ARRAY, LogicalType::Json),
        };
        field.build()
    }

    /// Appends the entry of `leaf` for the `written` value, unless that does not fit.
    #[inline]
    pub fn put(self, written: &[u8], leaf: Leaf, out: &mut Vec<u8>) -> Option<()> {
        match (self.stored_as, self.given) {
            (Text | Json, _) => leaf.put_bytes(written, out),
            (_, None | Some(ColumnType::Timestamp)) => leaf.put_number(self.bits(written)?, out),
            (_, Some(given)) => {
                if given == ColumnType::TimestampMicros {
                    self.time(written)?;
                }
                let number = given::number(given, written)?;
                match given {
                    ColumnType::Decimal { precision, .. } if precision > MAX_SHORT_PRECISION => {
                        leaf.put_bytes(&number.to_be_bytes(), out);
                    }
                    ColumnType::Date => leaf.put_number((number as u32).into(), out),
                    _ => leaf.put_number(number as u64, out),
                }
            }
        }
        Some(())
    }

    /// The bits that store the `written` value, unless it does not fit or is stored as text.
    #[inline]
    fn bits(self, written: &[u8]) -> Option<u64> {
        Some(match self.stored_as {
            Boolean => value::boolean(written)?.into(),
            Signed => i64::try_from(value::integer(written)?).ok()? as u64,
            Unsigned => value::integer(written)?.try_into().ok()?,
            Double => {
                let is_short =
                    value::integer(written).is_some_and(|it| it.abs() <= 1 << f64::MANTISSA_DIGITS);
                let is_exact =
                    is_short || value::is_exact_double(written) || value::is_filled_double(written);
                value::double(written).filter(|_| is_exact)?.to_bits()
            }
            Date => {
                let day = Timestamp::parse(written).filter(|time| !time.has_time)?;
                ((day.nanoseconds / value::DAY_NANOS) as u32).into()
            }
            LocalMicros | UtcMicros => value::micros(self.time(written)?)? as u64,
            LocalNanos | UtcNanos => i64::try_from(self.time(written)?.nanoseconds).ok()? as u64,
            Text | Json | Numeral | Instant => return None,
        })
    }

    /// The `written` timestamp, if it has an offset just when the column has a zone. Under a given
    /// type, one that has none may be in UTC.
    #[inline]
    fn time(self, written: &[u8]) -> Option<Timestamp> {
        let is_utc = matches!(self.stored_as, UtcMicros | UtcNanos);
        let fits = |time: &Timestamp| match time.offset_seconds {
            Some(_) => is_utc,
            None => !is_utc || self.given.is_some(),
        };
        Timestamp::parse(written).filter(fits)
    }

    /// Whether a JSON value that is a string, or is not, can have this type.
    #[inline]
    pub fn suits_json(self, is_string: bool) -> bool {
        let is_bare = matches!(self.stored_as, Boolean | Signed | Unsigned | Double);
        self.given.is_some() || self.stored_as == Json || is_string != is_bare
    }
}
