//! The types that an Iceberg table has fixed, and the text that fits each.

use parquet::basic::{LogicalType, Type as Physical};
use parquet::schema::types::{Type as Field, TypePtr};
use skysort_core::table::ColumnType;

use super::shape::Shape;
use crate::folders::unpadded;
use crate::parquet::cast::{Cast, is_utc};
use crate::parquet::datum::Leaf;
use crate::parquet::meaning::{Meaning, column_type, logical};
use crate::parquet::schema::physical;
use crate::text::json;
use crate::transform::Written;
use crate::types::{Type, Types, given, value};

/// The type of one of a table's leaves.
#[derive(Clone, Copy, PartialEq)]
pub(in crate::parquet) struct Fixed {
    pub column_type: ColumnType,
    /// Whether its numbers have 32 bits.
    pub is_narrow: bool,
    /// Whether its times have a zone.
    pub is_utc: bool,
}

impl Fixed {
    /// The type of `field`, if text can be converted to it.
    pub fn of(field: &Field) -> Option<Self> {
        if let Some([key, value]) = entries_of(field) {
            let value = Self::of(value).filter(|_| logical(key) == Some(LogicalType::String))?;
            return Some(Self {
                column_type: value.column_type.in_map()?,
                ..value
            });
        }
        let column_type = match column_type(field)
            .filter(|_| !matches!(logical(field), Some(LogicalType::Time(_))))?
        {
            _ if logical(field) == Some(LogicalType::Uuid) => ColumnType::Uuid,
            ColumnType::Float => ColumnType::Double,
            ColumnType::Timestamp => ColumnType::TimestampMicros,
            other => other,
        };
        let is_narrow = logical(field).is_none()
            && matches!(physical(field), Some(Physical::INT32 | Physical::FLOAT));
        Some(Self {
            column_type,
            is_narrow,
            is_utc: is_utc(field),
        })
    }

    /// The shape of a column whose values all [fit](Self::fits).
    pub fn shape(self) -> Shape {
        match self.column_type {
            ColumnType::Json => Shape::JSON,
            other => Shape::Given(other, given::types(other).with_zone(self.is_utc)),
        }
    }

    fn time(self) -> Type {
        match self.is_utc {
            true => Type::UtcMicros,
            false => Type::LocalMicros,
        }
    }

    /// Whether the type keeps the `written` value, which is no null. Unlike a `--type`, it takes no code such as `007`.
    pub fn fits(self, written: Written<'_>) -> bool {
        let text = written.text().trim_ascii();
        let is_number = || match written {
            Written::Field(_) => Types::OF_COLUMN.fitting(&value::with_signed_exponent(text)),
            other => other.types(),
        };
        match self.column_type {
            ColumnType::Json => true,
            ColumnType::Text => matches!(written, Written::Field(_) | Written::String(_)),
            _ if written.is_vacant() => true,
            ColumnType::Boolean => written.types().has(Type::Boolean),
            ColumnType::Date => written.types().has(Type::Date),
            ColumnType::Timestamp | ColumnType::TimestampMicros | ColumnType::Epoch { .. } => {
                written.types().has(self.time())
            }
            ColumnType::Uuid => given::number(ColumnType::Uuid, text).is_some(),
            ColumnType::Map(&column_type) => {
                let fits = |written| {
                    let text = json::unescape(written);
                    match Written::of_json(written, &text) {
                        Written::Null => true,
                        value => Self {
                            column_type,
                            ..self
                        }
                        .fits(value),
                    }
                };
                json::is_map(text) && json::members(text).all(|it| fits(it.1))
            }
            ColumnType::Float | ColumnType::Double => {
                is_number().has(Type::Double) && self.has_room(text)
            }
            ColumnType::Int64 | ColumnType::Decimal { .. } => {
                is_number().has(Type::Decimal) && self.has_room(text)
            }
        }
    }

    /// Whether the type keeps a field that has this `text`, if it has the digits for that.
    pub fn fits_field(self, text: &[u8]) -> bool {
        let column_type = match self.column_type {
            ColumnType::Int64 => ColumnType::widest_decimal(0),
            other => other,
        };
        Self {
            column_type,
            ..self
        }
        .fits(Written::Field(text))
    }

    /// Whether the type keeps the value of a folder that has this `text`. The zero of a month such as `01` is only
    /// padding, and Spark names a folder of instants without their zone.
    pub fn fits_folder(self, text: &[u8]) -> bool {
        let text = str::from_utf8(text).map_or(text, |it| unpadded(it).as_bytes());
        [
            self,
            Self {
                is_utc: false,
                ..self
            },
        ]
        .iter()
        .any(|it| it.fits(Written::Field(text)))
    }

    /// Whether the type has the digits for the number that is written as `text`.
    pub fn has_room(self, text: &[u8]) -> bool {
        given::number(self.column_type, text).is_some_and(|number| match self.column_type {
            _ if !self.is_narrow => true,
            ColumnType::Double => {
                let from = Meaning::Float { bytes: 8 };
                let bits = (number as u64).to_le_bytes();
                (Cast::Single { from }.put(&bits, Leaf::TOP_LEVEL, &mut Vec::new())).is_ok()
            }
            _ => i32::try_from(number).is_ok(),
        })
    }
}

impl std::fmt::Display for Fixed {
    /// In Iceberg's words.
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match (self.column_type, self.is_narrow) {
            (ColumnType::Map(&column_type), _) => {
                return write!(
                    f,
                    "map<string, {}>",
                    Self {
                        column_type,
                        ..*self
                    }
                );
            }
            (ColumnType::Text, _) => "string",
            (ColumnType::Int64, true) => "int",
            (ColumnType::Int64, false) => "long",
            (ColumnType::Double, true) => "float",
            (ColumnType::TimestampMicros, _) if self.is_utc => "timestamptz",
            (ColumnType::TimestampMicros, _) => "timestamp",
            (other, _) => return other.fmt(f),
        })
    }
}

/// The field of the elements of `list`, if it is a list.
pub(super) fn element_of(list: &Field) -> Option<&TypePtr> {
    let is_list = logical(list) == Some(LogicalType::List);
    match is_list.then(|| list.get_fields())? {
        [repeated] if repeated.is_group() && repeated.get_fields().len() == 1 => {
            repeated.get_fields().first()
        }
        _ => None,
    }
}

/// The fields of the keys and the values of `map`, if it is a map.
fn entries_of(map: &Field) -> Option<&[TypePtr; 2]> {
    let is_map = logical(map) == Some(LogicalType::Map);
    let entries = is_map.then(|| map.get_fields())?.first()?;
    entries.is_group().then(|| entries.get_fields())?.as_array()
}
