//! What the stored values of a leaf stand for, in whichever way its writer said so.

use parquet::basic::{ConvertedType, LogicalType, Repetition, TimeUnit, Type as Physical};
use parquet::schema::types::Type;
use skysort_core::table::ColumnType;

use super::schema::{physical, repetition};

/// The Julian day of 1970-01-01.
const EPOCH_DAY: i128 = 2_440_588;

pub(super) use crate::types::value::DAY_NANOS;

/// The logical type of `field`. Old writers give only a converted type, and some annotate plain
/// integers while others do not.
pub(super) fn logical(field: &Type) -> Option<LogicalType> {
    use ConvertedType as Old;
    let info = field.get_basic_info();
    let logical = match (info.logical_type_ref(), info.converted_type()) {
        (Some(logical), _) => logical.clone(),
        (_, Old::UTF8) => LogicalType::String,
        (_, Old::ENUM) => LogicalType::Enum,
        (_, Old::JSON) => LogicalType::Json,
        (_, Old::BSON) => LogicalType::Bson,
        (_, Old::LIST) => LogicalType::List,
        (_, Old::MAP) => LogicalType::Map,
        (_, Old::DATE) => LogicalType::Date,
        (_, Old::DECIMAL) if field.is_primitive() => {
            LogicalType::decimal(field.get_scale(), field.get_precision())
        }
        (_, Old::TIME_MILLIS) => LogicalType::time(true, TimeUnit::MILLIS),
        (_, Old::TIME_MICROS) => LogicalType::time(true, TimeUnit::MICROS),
        (_, Old::TIMESTAMP_MILLIS) => LogicalType::timestamp(true, TimeUnit::MILLIS),
        (_, Old::TIMESTAMP_MICROS) => LogicalType::timestamp(true, TimeUnit::MICROS),
        (_, Old::INT_8) => LogicalType::integer(8, true),
        (_, Old::INT_16) => LogicalType::integer(16, true),
        (_, Old::UINT_8) => LogicalType::integer(8, false),
        (_, Old::UINT_16) => LogicalType::integer(16, false),
        (_, Old::UINT_32) => LogicalType::integer(32, false),
        (_, Old::UINT_64) => LogicalType::integer(64, false),
        _ => return None,
    };
    let is_plain = matches!(&logical, LogicalType::Integer(i) if i.is_signed && i.bit_width >= 32);
    (!is_plain).then_some(logical)
}

/// The type of the values of `field`, unless it has none, or they have no order.
pub fn column_type(field: &Type) -> Option<ColumnType> {
    Some(match (Meaning::of(field), logical(field)) {
        _ if repetition(field) == Repetition::REPEATED => return None,
        (Meaning::Null | Meaning::Unordered, _) => return None,
        (_, Some(LogicalType::Json)) => ColumnType::Json,
        (Meaning::Bytes, _) => ColumnType::Text,
        _ if physical(field) == Some(Physical::BOOLEAN) => ColumnType::Boolean,
        (Meaning::Date, _) => ColumnType::Date,
        (Meaning::Timestamp { .. } | Meaning::Int96, _) => ColumnType::Timestamp,
        (_, Some(LogicalType::Decimal(it))) => {
            (format!("decimal({},{})", it.precision, it.scale).parse()).unwrap_or(
                ColumnType::widest_decimal(it.scale.clamp(0, u8::MAX.into()) as u8),
            )
        }
        (Meaning::Float { bytes: ..8 }, _) => ColumnType::Float,
        (Meaning::Float { .. }, _) => ColumnType::Double,
        _ => ColumnType::Int64,
    })
}

/// What a leaf's values are, as far as ordering them goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Meaning {
    /// Nothing but nulls.
    Null,
    /// Strings, binary values and UUIDs.
    Bytes,
    /// Also booleans.
    Unsigned,
    /// An integer of this many bytes, over ten to the power of `scale`. Also times of day.
    Signed { bytes: usize, scale: i32 },
    /// A big-endian integer of any size, over ten to the power of `scale`.
    Decimal { scale: i32 },
    /// A float of this many bytes.
    Float { bytes: usize },
    /// Days since 1970.
    Date,
    /// Units of this many nanoseconds since 1970.
    Timestamp { nanos: i64 },
    /// A Julian day, and nanoseconds into it.
    Int96,
    /// Intervals, shapes and groups.
    Unordered,
}

impl Meaning {
    pub fn of(field: &Type) -> Self {
        let Some(physical) = physical(field) else {
            return Self::Unordered;
        };
        let is_interval = field.get_basic_info().converted_type() == ConvertedType::INTERVAL;
        let signed = |scale| match physical {
            Physical::INT32 => Self::Signed { bytes: 4, scale },
            Physical::INT64 => Self::Signed { bytes: 8, scale },
            _ => Self::Decimal { scale },
        };
        match logical(field) {
            None => match physical {
                _ if is_interval => Self::Unordered,
                Physical::BOOLEAN => Self::Unsigned,
                Physical::INT32 | Physical::INT64 => signed(0),
                Physical::INT96 => Self::Int96,
                Physical::FLOAT => Self::Float { bytes: 4 },
                Physical::DOUBLE => Self::Float { bytes: 8 },
                Physical::BYTE_ARRAY | Physical::FIXED_LEN_BYTE_ARRAY => Self::Bytes,
            },
            Some(LogicalType::Unknown) => Self::Null,
            Some(LogicalType::String | LogicalType::Enum | LogicalType::Uuid) => Self::Bytes,
            Some(LogicalType::Json | LogicalType::Bson) => Self::Bytes,
            Some(LogicalType::Integer(integer)) if !integer.is_signed => Self::Unsigned,
            Some(LogicalType::Integer(_) | LogicalType::Time(_)) => signed(0),
            Some(LogicalType::Decimal(decimal)) => signed(decimal.scale),
            Some(LogicalType::Float16) => Self::Float { bytes: 2 },
            Some(LogicalType::Date) => Self::Date,
            Some(LogicalType::Timestamp(timestamp)) => Self::Timestamp {
                nanos: match timestamp.unit {
                    TimeUnit::MILLIS => 1_000_000,
                    TimeUnit::MICROS => 1_000,
                    TimeUnit::NANOS => 1,
                },
            },
            Some(_) => Self::Unordered,
        }
    }
}

/// The integer of `bytes` bytes that has these `bits`.
#[inline]
pub(super) fn sign_extended(bits: u64, bytes: usize) -> i64 {
    let unused = 64 - 8 * bytes;
    (bits << unused) as i64 >> unused
}

/// The nanoseconds since 1970 of an INT96 `value`: the nanoseconds into a day, and then the day's
/// Julian number.
pub(crate) fn int96_nanos(value: &[u8]) -> i128 {
    let (nanos, day) = value.split_first_chunk().expect("an INT96 has 12 bytes");
    let day = i32::from_le_bytes(day.try_into().expect("an INT96 has 12 bytes"));
    (i128::from(day) - EPOCH_DAY) * DAY_NANOS + i128::from(i64::from_le_bytes(*nanos))
}

/// The INT96 for `nanos` since 1970.
pub(super) fn int96(nanos: i64) -> [u8; 12] {
    let nanos = i128::from(nanos);
    let bits = (nanos.div_euclid(DAY_NANOS) + EPOCH_DAY) << 64 | nanos.rem_euclid(DAY_NANOS);
    std::array::from_fn(|index| bits.to_le_bytes()[index])
}

/// The type of `field`, for a message.
pub(super) fn describe(field: &Type) -> String {
    let mut text = Vec::new();
    parquet::schema::printer::print_schema(&mut text, field);
    let text = String::from_utf8_lossy(&text);
    let words: Vec<_> = text.split_whitespace().collect();
    words.join(" ").trim_end_matches(';').to_owned()
}
