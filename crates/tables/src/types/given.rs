//! Values of the types that users give with `--type`.
//!
//! The user has said what the column is, so any spelling of such a value will do, `007` included.

use std::borrow::Cow;
use std::ops::Range;

use skysort_core::table::key::Timestamp;
use skysort_core::table::{ColumnType, Table};
use skysort_core::word;
use uuid::Uuid;

use super::Type::{LocalMicros, LocalNanos, UtcMicros, UtcNanos};
use super::{Type, Types, value};
use crate::text::fault::excerpt;
use crate::text::json;

const NANOS_PER_MICRO: i128 = 1_000;
const NANOS_PER_SECOND: i128 = 1_000_000_000;
/// The seconds of the years 1 to 9999. A count beyond them is in another unit.
const EPOCH_SECONDS: Range<i128> = -62_135_596_800..253_402_300_800;

/// The types that may store a column of `given` type. A decimal or a UUID is stored as its digits, and
/// a map as its values are.
pub fn types(given: ColumnType) -> Types {
    Types::of(match given {
        ColumnType::Text => &[Type::Text],
        ColumnType::Int64 | ColumnType::Decimal { .. } | ColumnType::Uuid => &[Type::Signed],
        ColumnType::Float | ColumnType::Double => &[Type::Double],
        ColumnType::Boolean => &[Type::Boolean],
        ColumnType::Date => &[Type::Date],
        ColumnType::Timestamp => &[LocalMicros, LocalNanos, UtcMicros, UtcNanos],
        ColumnType::TimestampMicros => &[LocalMicros, UtcMicros],
        ColumnType::Epoch {
            places: 9,
            is_cut: false,
        } => &[UtcNanos],
        ColumnType::Epoch { .. } => &[UtcMicros],
        ColumnType::Json => &[Type::Json],
        ColumnType::Map(value) => return types(*value),
    })
}

/// Those of the [`types`] that hold the `written` value. A key must read back as it was sorted.
pub fn fitting(given: ColumnType, written: &[u8], is_key: bool) -> Types {
    let fits = match given {
        ColumnType::Text => str::from_utf8(written).is_ok(),
        ColumnType::Json => {
            serde_json::from_slice::<serde::de::IgnoredAny>(written).is_ok()
                && !json::has_half_pair(written)
        }
        _ if value::is_null_word(written) => true,
        _ if given.is_instant() => return fitting_time(given, written).unwrap_or(Types::NONE),
        ColumnType::Map(&inner) if json::is_map(written) => {
            let values = json::members(written.trim_ascii()).filter_map(|it| of_json(inner, it.1));
            return values.fold(types(inner), |all, it| all & fitting(inner, &it, false));
        }
        ColumnType::Date if is_key => {
            let is_in_utc = |time: Timestamp| time.offset_seconds.unwrap_or(0) == 0;
            Timestamp::parse(written).is_some_and(is_in_utc) && number(given, written).is_some()
        }
        _ => number(given, written).is_some(),
    };
    if fits { types(given) } else { Types::NONE }
}

/// As [`fitting`], for the column `name` of `table`, or the fault of its row.
#[inline]
pub fn fitting_in(
    table: &Table,
    name: &str,
    given: ColumnType,
    written: &[u8],
) -> Result<Types, String> {
    let types = fitting(
        given,
        written,
        table.keys.iter().any(|key| key.name == name),
    );
    // An Iceberg table has microseconds.
    let is_too_fine = || table.target.is_some() && is_finer(given, written);
    match types == Types::NONE || is_too_fine() {
        true => Err(misfit(name, given, written)),
        false => Ok(types),
    }
}

/// Whether the `written` value is an instant with digits beyond microseconds, which the `given` type does not drop.
fn is_finer(given: ColumnType, written: &[u8]) -> bool {
    let cut = match given {
        ColumnType::Timestamp => ColumnType::TimestampMicros,
        ColumnType::Epoch { places, .. } => ColumnType::Epoch {
            places,
            is_cut: true,
        },
        _ => return false,
    };
    match timestamp(given, written) {
        Some(time) => value::micros(time).is_none(),
        None => timestamp(cut, written).is_some(),
    }
}

fn fitting_time(given: ColumnType, written: &[u8]) -> Option<Types> {
    let time = timestamp(given, written)?;
    // Beside times that have an offset, one that has none is in UTC, as it is in a key.
    let in_utc = Timestamp {
        offset_seconds: Some(0),
        ..time
    };
    Some(types(given) & (Types::of_time(time) | Types::of_time(in_utc)))
}

/// The text that a `given` type reads of the `written` JSON value, unless that is a null.
#[inline]
pub fn of_json(given: ColumnType, written: &[u8]) -> Option<Cow<'_, [u8]>> {
    match written {
        [b'n', ..] => None,
        [b'"', ..] if given != ColumnType::Json => Some(json::unescape(written)),
        _ => Some(written.into()),
    }
}

/// The timestamp that is `written`, without the digits that a column of `given` type drops.
#[inline]
pub fn timestamp(given: ColumnType, written: &[u8]) -> Option<Timestamp> {
    let mut time = (Timestamp::parse(written).or_else(|| counted(given, written)))
        .or_else(|| given.is_cut().then(|| to_nanoseconds(written))?)?;
    if given.is_cut() {
        time.nanoseconds -= time.nanoseconds.rem_euclid(NANOS_PER_MICRO);
    }
    Some(time)
}

/// The timestamp that is `written` with digits beyond nanoseconds, without those.
#[cold]
fn to_nanoseconds(written: &[u8]) -> Option<Timestamp> {
    const PLACES: usize = NANOS_PER_SECOND.ilog10() as usize;
    let fraction_at = written.iter().position(|byte| b".,".contains(byte))? + 1;
    let (fraction, zone) = value::split_digits(&written[fraction_at..]);
    Timestamp::parse(&[&written[..fraction_at], fraction.get(..PLACES)?, zone].concat())
}

/// The instant that is `written` as a count, if the `given` type takes those.
fn counted(given: ColumnType, written: &[u8]) -> Option<Timestamp> {
    let ColumnType::Epoch { places, .. } = given else {
        return None;
    };
    let (nanoseconds, _) = value::floor(written, 9 - places).filter(|it| it.1 || given.is_cut())?;
    (EPOCH_SECONDS.contains(&nanoseconds.div_euclid(NANOS_PER_SECOND))).then_some(Timestamp {
        nanoseconds,
        has_time: true,
        offset_seconds: Some(0),
    })
}

/// The integer that stores the `written` value, if it fits a `given` type that has one unit.
pub fn number(given: ColumnType, written: &[u8]) -> Option<i128> {
    match given {
        ColumnType::Int64 => value::unscaled(written, 0).filter(|&n| i64::try_from(n).is_ok()),
        ColumnType::Decimal { precision, scale } => value::unscaled(written, scale)
            .filter(|digits| digits.unsigned_abs() < 10u128.pow(precision.into())),
        ColumnType::Float | ColumnType::Double => Some(double(written)?.to_bits().into()),
        ColumnType::Boolean => match &written.trim_ascii().to_ascii_lowercase()[..] {
            b"true" | b"t" | b"yes" | b"y" | b"1" => Some(1),
            b"false" | b"f" | b"no" | b"n" | b"0" => Some(0),
            _ => None,
        },
        ColumnType::Date => {
            // The day is the one that is written, whatever the time then is in UTC.
            let time = Timestamp::parse(written)?;
            let offset = i128::from(time.offset_seconds.unwrap_or(0));
            let nanos = time.nanoseconds + offset * NANOS_PER_SECOND;
            (nanos % value::DAY_NANOS == 0).then_some(nanos / value::DAY_NANOS)
        }
        ColumnType::Uuid => {
            Some(Uuid::try_parse_ascii(written.trim_ascii()).ok()?.as_u128() as i128)
        }
        _ => None,
    }
}

/// The double that is nearest to the `written` number. A fraction may be rounded, but digits alone
/// may be an id, and no number may become infinite or zero.
fn double(written: &[u8]) -> Option<f64> {
    let written = written.trim_ascii();
    let value = value::double(written)?;
    let may_round = value.is_normal() && written.iter().any(|byte| b".eE".contains(byte));
    (may_round || value::keeps(value, written)).then_some(value)
}

/// The fault of a request that gives the column `name` two types.
pub fn typed_twice(name: &str) -> String {
    format!("--type names `{name}` twice. Give it one type")
}

/// The fault of a row whose column `name` is `written` so, which its `given` type cannot hold.
pub fn misfit(name: &str, given: ColumnType, written: &[u8]) -> String {
    let way = match is_finer(given, written) {
        true => format!(
            "To drop the digits beyond microseconds, pass --type {}",
            word!("{name}={given}[us]")
        ),
        false => "Correct it, or give the column another type".to_owned(),
    };
    format!(
        "`{name}` is {}, which does not fit --type {name}={given}. {way}",
        excerpt(written)
    )
}
