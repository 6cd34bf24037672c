//! How Parquet stores a column of single values that were text.

use parquet::basic::{LogicalType, Repetition, TimeUnit, Type as Physical};
use parquet::errors::Result;
use parquet::schema::types::Type as Field;
use skysort_core::records::{Pen, Token, append};
use skysort_core::table::ColumnType;
use skysort_core::table::key::Timestamp;

use crate::parquet::datum::Leaf;
use crate::text::json;
use crate::typed::{Fraction, Time, date, integer, kind};
use crate::types::Type::{
    self, Boolean, Date, Decimal, Double, Instant, Json, LocalMicros, LocalNanos, Numeral, Signed,
    Text, Unsigned, UtcMicros, UtcNanos,
};
use crate::types::value::Printed;
use crate::types::{DECIMAL_DIGITS, Types, given, value};

/// The most digits that a decimal can have in 64 bits.
const MAX_SHORT_PRECISION: u8 = 18;

/// The type of a leaf.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::parquet) struct Scalar {
    pub stored_as: Type,
    /// What the user asked for, if it was not inferred.
    pub given: Option<ColumnType>,
    /// That of an inferred [`Decimal`].
    scale: u8,
}

impl Scalar {
    /// That of values which all fit `types`, and may have been `given` a type.
    pub fn new(types: Types, given: Option<ColumnType>) -> Self {
        Self {
            stored_as: types.best(),
            given,
            scale: types.scale().unwrap_or(0),
        }
    }

    /// The type of its values, if it is a map.
    #[inline]
    pub fn of_values(self) -> Option<Self> {
        match self.given? {
            ColumnType::Map(&value) => Some(Self {
                given: Some(value),
                ..self
            }),
            _ => None,
        }
    }

    /// The optional field called `name` that has this type.
    pub fn field(self, name: &str) -> Result<Field> {
        let of = |physical| Field::primitive_type_builder(name, physical);
        let annotated = |physical, logical| of(physical).with_logical_type(Some(logical));
        let time = |is_utc, unit| annotated(Physical::INT64, LogicalType::timestamp(is_utc, unit));
        if let Some(value) = self.of_values() {
            let key = Field::primitive_type_builder("key", Physical::BYTE_ARRAY)
                .with_logical_type(Some(LogicalType::String));
            let both = [
                key.with_repetition(Repetition::REQUIRED).build()?,
                value.field("value")?,
            ];
            let entries =
                Field::group_type_builder("key_value").with_repetition(Repetition::REPEATED);
            return Field::group_type_builder(name)
                .with_repetition(Repetition::OPTIONAL)
                .with_logical_type(Some(LogicalType::Map))
                .with_fields(vec![
                    entries
                        .with_fields(both.map(Into::into).to_vec())
                        .build()?
                        .into(),
                ])
                .build();
        }
        let decimal = |precision: u8, scale: u8| {
            let field = match precision {
                ..=MAX_SHORT_PRECISION => of(Physical::INT64),
                _ => of(Physical::FIXED_LEN_BYTE_ARRAY).with_length(size_of::<i128>() as i32),
            };
            field
                .with_logical_type(Some(LogicalType::decimal(scale.into(), precision.into())))
                .with_precision(precision.into())
                .with_scale(scale.into())
        };
        let field = match (self.stored_as, self.given) {
            (_, Some(ColumnType::Decimal { precision, scale })) => decimal(precision, scale),
            (_, Some(ColumnType::Uuid)) => {
                annotated(Physical::FIXED_LEN_BYTE_ARRAY, LogicalType::Uuid).with_length(size_of::<
                    i128,
                >(
                )
                    as i32)
            }
            (Decimal, _) => decimal(DECIMAL_DIGITS, self.scale),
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

    /// Appends the entry of `leaf` for `token`, if that holds the value as it is to be stored.
    /// Otherwise it appends nothing, and the token's text must be [`put`](Self::put).
    #[inline(always)]
    pub fn put_token(self, token: Token<'_>, leaf: Leaf, out: &mut Vec<u8>) -> Option<()> {
        if self.has_bytes_of(token) {
            leaf.put_size(token.size, out);
            append(out, token.onward, token.size);
            return Some(());
        }
        self.bits_of(token).map(|bits| leaf.put_number(bits, out))
    }

    /// The same, with a `pen` that has room.
    #[inline(always)]
    pub fn write_token(self, token: Token<'_>, leaf: Leaf, pen: &mut Pen<'_>) -> Option<()> {
        match self.has_bytes_of(token) {
            true => leaf.write_bytes(token.onward, token.size, pen),
            false => leaf.write_number(self.bits_of(token)?, pen),
        }
    }

    #[inline(always)]
    fn has_bytes_of(self, token: Token<'_>) -> bool {
        token.kind == kind::QUOTED && self.stored_as == Text
    }

    #[inline(always)]
    fn bits_of(self, token: Token<'_>) -> Option<u64> {
        let time = |is_utc| Some(Time::of(token)).filter(|time| time.has_zone() == is_utc);
        Some(match (token.kind, self.stored_as) {
            (kind::WRITTEN, Boolean) => value::boolean(token.bytes())?.into(),
            (kind::WRITTEN | kind::QUOTED, Date) => (date(token.bytes())? as u32).into(),
            (kind::TIME, LocalMicros) => time(false)?.micros()? as u64,
            (kind::TIME, UtcMicros) => time(true)?.micros()? as u64,
            (kind::TIME, LocalNanos) => time(false)?.nanos() as u64,
            (kind::TIME, UtcNanos) => time(true)?.nanos() as u64,
            _ if matches!(
                self.given,
                Some(ColumnType::Decimal { .. } | ColumnType::Uuid)
            ) =>
            {
                return None;
            }
            (kind::INTEGER, LocalMicros | UtcMicros)
                if let Some(ColumnType::Epoch {
                    places: places @ ..=6,
                    ..
                }) = self.given =>
            {
                integer(token).checked_mul(10i64.pow((6 - places).into()))? as u64
            }
            (kind::INTEGER, Signed) => integer(token) as u64,
            (kind::INTEGER, Unsigned) => integer(token).try_into().ok()?,
            (kind::INTEGER, Double) => f64::from(i32::try_from(integer(token)).ok()?).to_bits(),
            (kind::FRACTION, Double) => Fraction::of(token).double().to_bits(),
            _ => return None,
        })
    }

    /// Appends the entry of `leaf` for the `written` value, unless that does not fit.
    #[inline]
    pub fn put(self, written: &[u8], leaf: Leaf, out: &mut Vec<u8>) -> Option<()> {
        match (self.stored_as, self.given) {
            (Text | Json, _) => leaf.put_bytes(written, out),
            _ if value::is_null_word(written) => out.push(leaf.defined - 1),
            (Decimal, _) => {
                Printed::parse(written.trim_ascii())?;
                let (precision, scale) = (DECIMAL_DIGITS, self.scale);
                let digits = given::number(ColumnType::Decimal { precision, scale }, written)?;
                leaf.put_bytes(&digits.to_be_bytes(), out);
            }
            (_, given) if given.is_none_or(ColumnType::is_instant) => {
                leaf.put_number(self.bits(written.trim_ascii())?, out)
            }
            (_, given) => {
                let number = given::number(given?, written)?;
                match given? {
                    ColumnType::Decimal {
                        precision: ..=MAX_SHORT_PRECISION,
                        ..
                    } => leaf.put_number(number as u64, out),
                    ColumnType::Decimal { .. } | ColumnType::Uuid => {
                        leaf.put_bytes(&number.to_be_bytes(), out)
                    }
                    ColumnType::Date => leaf.put_number((number as u32).into(), out),
                    _ => leaf.put_number(number as u64, out),
                }
            }
        }
        Some(())
    }

    /// Gives the entries of the `written` map, whose values have this type, to the `datums` of its keys and of its values.
    /// The map itself has these `levels`.
    pub fn put_map(self, written: &[u8], levels: Leaf, datums: [&mut Vec<u8>; 2]) -> Option<()> {
        let ([keys, values], written) = (datums, written.trim_ascii());
        let leaf = |more| Leaf {
            defined: levels.defined + more,
            depth: levels.depth + 1,
        };
        let is_null = !written.starts_with(b"{");
        let mut is_first = true;
        for (name, value) in json::members(if is_null { b"{}" } else { written }) {
            if !std::mem::take(&mut is_first) {
                keys.push(levels.depth + 1);
                values.push(levels.depth + 1);
            }
            leaf(1).put_bytes(&name, keys);
            match given::of_json(self.given?, value) {
                Some(text) => self.put(&text, leaf(2), values)?,
                None => values.push(levels.defined + 1),
            }
        }
        if is_first {
            keys.push(levels.defined - u8::from(is_null));
            values.push(levels.defined - u8::from(is_null));
        }
        Some(())
    }

    /// The bits that store the `written` value, unless it does not fit or is stored as bytes.
    #[inline]
    fn bits(self, written: &[u8]) -> Option<u64> {
        Some(match self.stored_as {
            Boolean => value::boolean(written)?.into(),
            Signed => i64::try_from(value::integer(written)?).ok()? as u64,
            Unsigned => value::integer(written)?.try_into().ok()?,
            Double => {
                let fits = match Printed::parse(written) {
                    Some(number) => number.fits_double(),
                    None => value::is_named_double(written),
                };
                value::double(written).filter(|_| fits)?.to_bits()
            }
            Date => {
                let day = Timestamp::parse(written).filter(|time| !time.has_time)?;
                ((day.nanoseconds / value::DAY_NANOS) as u32).into()
            }
            LocalMicros | UtcMicros => value::micros(self.time(written)?)? as u64,
            LocalNanos | UtcNanos => i64::try_from(self.time(written)?.nanoseconds).ok()? as u64,
            Decimal | Text | Json | Numeral | Instant => return None,
        })
    }

    /// The `written` timestamp, if it has an offset just when the column has a zone. Under a given
    /// type, a time or a column that has none is in UTC.
    #[inline]
    fn time(self, written: &[u8]) -> Option<Timestamp> {
        let is_utc = matches!(self.stored_as, UtcMicros | UtcNanos);
        match self.given {
            Some(given) => given::timestamp(given, written),
            None => Timestamp::parse(written).filter(|it| it.offset_seconds.is_some() == is_utc),
        }
    }

    /// Whether a JSON value that is a string, or is not, can have this type.
    #[inline]
    pub fn suits_json(self, is_string: bool) -> bool {
        let is_bare = matches!(
            self.stored_as,
            Boolean | Signed | Unsigned | Double | Decimal
        );
        self.given.is_some() || self.stored_as == Json || is_string != is_bare
    }
}
