//! The type that holds the values of two leaves, and how a value is given that type unchanged.

use std::sync::Arc;

use parquet::basic::{LogicalType, Repetition, TimeUnit, Type as Physical};
use parquet::schema::types::{Type, TypePtr};

use super::datum::{Leaf, number};
use super::field_ids::field_id;
use super::meaning::{DAY_NANOS, Meaning, int96, int96_nanos, logical, sign_extended};
use super::schema::{physical, repetition, stored_bytes};
use crate::types::{DECIMAL_DIGITS, value};

/// Doubles hold every integer up to this, and print it with all its digits.
const MAX_DOUBLE_INTEGER: u128 = 1 << f64::MANTISSA_DIGITS;

/// The numbers that a leaf can have.
#[derive(Clone, Copy)]
enum Numbers {
    /// With so many bits besides a sign.
    Integers {
        bits: i32,
        is_signed: bool,
    },
    /// With so many digits before and after the point.
    Decimals {
        whole: i32,
        scale: i32,
    },
    Floats,
}

impl Numbers {
    fn of(field: &Type) -> Option<Self> {
        let integers = |width: i32, is_signed| Self::Integers {
            bits: width - i32::from(is_signed),
            is_signed,
        };
        Some(match (logical(field), Meaning::of(field)) {
            (Some(LogicalType::Integer(it)), _) => integers(it.bit_width.into(), it.is_signed),
            (None, Meaning::Signed { bytes, .. }) => integers(8 * bytes as i32, true),
            (Some(LogicalType::Decimal(it)), _) => Self::Decimals {
                whole: it.precision - it.scale,
                scale: it.scale,
            },
            (_, Meaning::Float { .. }) => Self::Floats,
            _ => return None,
        })
    }

    /// The digits that they take before and after the point, unless they are floats.
    fn digits(self) -> Option<(i32, i32)> {
        match self {
            Self::Integers { bits, .. } => Some(((1u128 << bits).ilog10() as i32 + 1, 0)),
            Self::Decimals { whole, scale } => Some((whole, scale)),
            Self::Floats => None,
        }
    }
}

pub(super) fn is_utc(field: &Type) -> bool {
    matches!(logical(field), Some(LogicalType::Timestamp(t)) if t.is_adjusted_to_u_t_c)
}

fn is_stored_alike(a: &Type, b: &Type) -> bool {
    let stored = |it| (Meaning::of(it), physical(it), stored_bytes(it), logical(it));
    stored(a) == stored(b)
}

/// Whether `plain` stores values as `field` does, and only says less of them, as Iceberg's types do.
fn is_plainer(plain: &Type, field: &Type) -> bool {
    use LogicalType::{Bson, Enum, Json, Time, Uuid};
    let says_less = match (logical(plain), logical(field)) {
        (Some(LogicalType::String), Some(Enum | Json))
        | (None, Some(Bson | LogicalType::String))
        | (Some(Uuid), None) => true,
        (Some(Time(a)), Some(Time(b))) => a.unit == b.unit,
        _ => false,
    };
    says_less && (physical(plain), stored_bytes(plain)) == (physical(field), stored_bytes(field))
}

/// Whether one has strings, and the other bytes, as older writers store strings.
fn are_strings_and_bytes(a: &Type, b: &Type) -> bool {
    [a, b].map(physical) == [Some(Physical::BYTE_ARRAY); 2]
        && logical(a).xor(logical(b)) == Some(LogicalType::String)
}

/// Whether both are decimals of one precision and scale, however they are stored.
fn are_same_decimals(a: &Type, b: &Type) -> bool {
    matches!(logical(a), Some(LogicalType::Decimal(_))) && logical(a) == logical(b)
}

/// How many bytes a decimal has room for.
fn room(field: &Type) -> usize {
    stored_bytes(field).unwrap_or(usize::MAX)
}

/// A type for the values of the leaves `a` and `b`, if there is one. If either `is_far`, it has a time
/// that nanoseconds cannot hold.
pub(super) fn wider(a: &TypePtr, b: &TypePtr, is_far: bool) -> Option<TypePtr> {
    use Meaning::{Date, Int96, Timestamp};
    let new = |physical| Type::primitive_type_builder(a.name(), physical).with_id(field_id(a));
    let annotated = |physical, logical| new(physical).with_logical_type(Some(logical));
    let either = |is_a: bool| Some(if is_a { a } else { b }.clone());
    let built = match (Meaning::of(a), Meaning::of(b)) {
        _ if is_stored_alike(a, b) => return either(true),
        _ if are_strings_and_bytes(a, b) => return either(logical(a).is_none()),
        _ if are_same_decimals(a, b) => return either(room(a) >= room(b)),
        (Timestamp { .. } | Date, Timestamp { .. } | Date) if is_utc(a) != is_utc(b) => {
            return None;
        }
        (Timestamp { .. } | Int96 | Date, Timestamp { .. } | Int96 | Date) if is_far => {
            let is_utc = is_utc(a) || is_utc(b);
            annotated(
                Physical::INT64,
                LogicalType::timestamp(is_utc, TimeUnit::MICROS),
            )
        }
        (Timestamp { nanos: of_a }, Timestamp { nanos: of_b }) => return either(of_a <= of_b),
        (Int96, Timestamp { .. }) | (Timestamp { .. }, Date) => return either(true),
        (Timestamp { .. }, Int96) | (Date, Timestamp { .. }) => return either(false),
        _ => match (Numbers::of(a)?, Numbers::of(b)?) {
            (Numbers::Floats, _) | (_, Numbers::Floats) => {
                let is_decimal = |it| matches!(Numbers::of(it), Some(Numbers::Decimals { .. }));
                (!is_decimal(a) && !is_decimal(b)).then(|| new(Physical::DOUBLE))?
            }
            (of_a, of_b) => match integer_width(of_a, of_b) {
                Some((64, true)) => new(Physical::INT64),
                Some((32, true)) => new(Physical::INT32),
                Some((64, false)) => annotated(Physical::INT64, LogicalType::integer(64, false)),
                Some((width, is_signed)) => {
                    annotated(Physical::INT32, LogicalType::integer(width, is_signed))
                }
                None => {
                    let (of_a, of_b) = (of_a.digits()?, of_b.digits()?);
                    let scale = of_a.1.max(of_b.1);
                    let precision = (of_a.0.max(of_b.0) + scale).min(DECIMAL_DIGITS.into());
                    annotated(
                        Physical::FIXED_LEN_BYTE_ARRAY,
                        LogicalType::decimal(scale, precision),
                    )
                    .with_length(size_of::<i128>() as i32)
                    .with_precision(precision)
                    .with_scale(scale)
                }
            },
        },
    };
    built.build().ok().map(Arc::new)
}

/// The width of the least integer type that holds both, and whether it has a sign.
fn integer_width(a: Numbers, b: Numbers) -> Option<(i8, bool)> {
    let (
        Numbers::Integers { bits, is_signed },
        Numbers::Integers {
            bits: more,
            is_signed: also,
        },
    ) = (a, b)
    else {
        return None;
    };
    let is_signed = is_signed || also;
    let needed = bits.max(more) + i32::from(is_signed);
    let width = [8, 16, 32, 64]
        .into_iter()
        .find(|&it| i32::from(it) >= needed)?;
    Some((width, is_signed))
}

/// How the values of one leaf become those of another.
pub(super) enum Cast {
    Same,
    /// A decimal is stored in more bytes, or without a size, in as many as it had.
    Padded {
        from: Meaning,
        size: Option<usize>,
    },
    /// An integer or a decimal is multiplied by `factor`, and must then lie from `least` to below `limit`. A negative
    /// factor divides it by that much, which must leave no remainder.
    Exact {
        from: Meaning,
        to: Meaning,
        factor: i128,
        least: i128,
        limit: i128,
        size: usize,
    },
    Double {
        from: Meaning,
    },
    /// An integer or a double becomes the float of 32 bits that prints as it does. A whole number must be that float exactly.
    Single {
        from: Meaning,
    },
    Time {
        from: Meaning,
        to: Meaning,
    },
    /// A string becomes the time of day that it spells, in microseconds. A word for null becomes one if that `is_optional`.
    TimeOfDay {
        is_optional: bool,
    },
}

/// Whether `field` has times of day as Iceberg stores them.
pub(super) fn is_time_of_day(field: &Type) -> bool {
    matches!(logical(field), Some(LogicalType::Time(it)) if it.unit == TimeUnit::MICROS)
}

impl Cast {
    /// That from the leaf `field` to the leaf `wide`, unless no value can be given the second's type.
    pub fn new(field: &Type, wide: &Type) -> Option<Self> {
        use Meaning::{Date, Decimal, Float, Int96, Timestamp};
        let (from, to, size) = (Meaning::of(field), Meaning::of(wide), stored_bytes(wide));
        Some(match (from, to) {
            _ if is_stored_alike(field, wide) || is_plainer(wide, field) => Self::Same,
            _ if logical(field) == Some(LogicalType::String) && is_time_of_day(wide) => {
                let is_optional = repetition(wide) == Repetition::OPTIONAL;
                Self::TimeOfDay { is_optional }
            }
            (_, Decimal { .. }) if are_same_decimals(field, wide) && room(field) <= room(wide) => {
                Self::Padded { from, size }
            }
            (Timestamp { .. }, Timestamp { .. }) if is_utc(field) != is_utc(wide) => return None,
            (Date | Timestamp { .. } | Int96, Timestamp { .. } | Int96) => Self::Time { from, to },
            (Float { bytes: 8 } | Meaning::Signed { scale: 0, .. }, Float { bytes: 4 }) => {
                Numbers::of(field).map(|_| Self::Single { from })?
            }
            (_, Float { bytes: 8 }) => match Numbers::of(field)? {
                Numbers::Decimals { .. } => return None,
                _ => Self::Double { from },
            },
            _ => {
                let (own, wide) = (Numbers::of(field)?, Numbers::of(wide)?);
                let (whole, scale) = wide.digits()?;
                let places = scale - own.digits()?.1;
                let factor =
                    10i128.checked_pow(places.unsigned_abs())? * if places < 0 { -1 } else { 1 };
                let (least, limit) = match wide {
                    Numbers::Integers { bits, is_signed } => {
                        ((-i128::from(is_signed)) << bits, 1 << bits)
                    }
                    _ => 10i128
                        .checked_pow((whole + scale) as u32)
                        .map(|it| (1 - it, it))?,
                };
                let size = Some(size.unwrap_or(size_of::<i128>()))
                    .filter(|&it| it <= size_of::<i128>())?;
                Self::Exact {
                    from,
                    to,
                    factor,
                    least,
                    limit,
                    size,
                }
            }
        })
    }

    /// Appends the entry of the wider `leaf` for `value`. The error shows a value that would change.
    #[inline]
    pub fn put(&self, value: &[u8], leaf: Leaf, out: &mut Vec<u8>) -> Result<(), String> {
        match *self {
            Self::Same => leaf.put_bytes(value, out),
            Self::Padded { from, size } => {
                let mut digits = match from {
                    Meaning::Signed { bytes, .. } => {
                        number(value).to_be_bytes()[8 - bytes..].to_vec()
                    }
                    _ => value.to_vec(),
                };
                let sign = if digits.first() >= Some(&0x80) {
                    0xff
                } else {
                    0
                };
                let padding = size.map_or(0, |size| size - digits.len());
                digits.splice(..0, std::iter::repeat_n(sign, padding));
                leaf.put_bytes(&digits, out);
            }
            Self::Exact {
                from,
                to,
                factor,
                least,
                limit,
                size,
            } => {
                let own = unscaled(from, value).ok_or("a decimal of over 38 digits")?;
                let scaled = match factor {
                    ..0 => (own % -factor == 0).then(|| own / -factor),
                    _ => own.checked_mul(factor),
                };
                let scaled = scaled.filter(|it| (least..limit).contains(it));
                let scaled = scaled.ok_or_else(|| format!("the number with the digits {own}"))?;
                match to {
                    Meaning::Decimal { .. } => {
                        leaf.put_bytes(&scaled.to_be_bytes()[size_of::<i128>() - size..], out)
                    }
                    _ => leaf.put_number(scaled as u64 & u64::MAX >> (64 - 8 * size), out),
                }
            }
            Self::TimeOfDay { is_optional } => match value::time_of_day(value) {
                Some(micros) => leaf.put_number(micros, out),
                None if is_optional && (value.is_empty() || value::is_null_word(value)) => {
                    out.push(leaf.defined - 1)
                }
                None => return Err(format!("{:?}", String::from_utf8_lossy(value))),
            },
            Self::Double { from } => {
                let double = match from {
                    Meaning::Float { bytes: 4 } => f32::from_bits(number(value) as u32).into(),
                    Meaning::Float { .. } => half::f16::from_bits(number(value) as u16).into(),
                    _ => match unscaled(from, value).unwrap_or_default() {
                        integer if integer.unsigned_abs() <= MAX_DOUBLE_INTEGER => integer as f64,
                        integer => return Err(integer.to_string()),
                    },
                };
                leaf.put_number(f64::to_bits(double), out);
            }
            Self::Single { from } => {
                let printed = match from {
                    Meaning::Float { .. } => f64::from_bits(number(value)).to_string(),
                    _ => unscaled(from, value).unwrap_or_default().to_string(),
                };
                let single = printed
                    .parse()
                    .ok()
                    .filter(|it: &f32| it.to_string() == printed)
                    .filter(|it| printed.contains('.') || format!("{it:.0}") == printed);
                leaf.put_number(single.ok_or(printed)?.to_bits().into(), out);
            }
            Self::Time { from, to } => {
                let instant = match from {
                    Meaning::Date => i128::from(number(value) as i32) * DAY_NANOS,
                    Meaning::Timestamp { nanos } => {
                        i128::from(number(value) as i64) * i128::from(nanos)
                    }
                    _ => int96_nanos(value),
                };
                let unit = match to {
                    Meaning::Timestamp { nanos } => nanos.into(),
                    // Arrow's readers take INT96 as 64 bits of nanoseconds, and wrap around silently.
                    _ => 1,
                };
                let units = i64::try_from(instant / unit)
                    .ok()
                    .filter(|_| instant % unit == 0);
                let units =
                    units.ok_or_else(|| format!("the time {instant} nanoseconds from 1970"))?;
                match to {
                    Meaning::Int96 => leaf.put_bytes(&int96(units), out),
                    _ => leaf.put_number(units as u64, out),
                }
            }
        }
        Ok(())
    }
}

/// The digits of an integer or a decimal, if 128 bits hold them.
fn unscaled(meaning: Meaning, value: &[u8]) -> Option<i128> {
    match meaning {
        Meaning::Signed { bytes, .. } => Some(sign_extended(number(value), bytes).into()),
        Meaning::Decimal { .. } => {
            let sign = -i128::from(value.first() >= Some(&0x80));
            (value.iter()).try_fold(sign, |sum, &byte| {
                Some(sum.checked_mul(256)? | i128::from(byte))
            })
        }
        _ => Some(number(value).into()),
    }
}
