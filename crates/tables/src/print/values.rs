//! The JSON of values that Arrow's own encoders would refuse or change.

use std::sync::{Arc, OnceLock};

use arrow_array::cast::AsArray;
use arrow_array::types::{
    Date32Type, Float16Type, Float32Type, Float64Type, Time32MillisecondType,
};
use arrow_array::{Array, MapArray};
use arrow_json::writer::{Encoder, EncoderFactory, EncoderOptions, NullableEncoder, make_encoder};
use arrow_schema::{ArrowError, DataType, FieldRef, TimeUnit};
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;

use super::times;
use crate::parquet::{Calendar, int96_nanos};
use crate::types::value::DAY_NANOS;

/// The field ids that mark 12 bytes as an INT96 or an interval. Real ones are not negative.
pub(super) const INT96_ID: i32 = -96;
pub(super) const INTERVAL_ID: i32 = -12;

/// The type that strings are read as. No other column has it.
pub(super) const TEXT: DataType = DataType::LargeBinary;

/// Writes dates and times of any size, instants in UTC, floats that are not finite as strings, and
/// a map whose keys are not text as a list of its entries.
#[derive(Debug)]
pub(super) struct Encoders {
    /// See [`Calendar::of_file`].
    pub calendars: [Calendar; 3],
    /// Why a time could not be named. An encoder cannot fail, so its caller must discard the batch.
    pub fault: Arc<OnceLock<String>>,
}

impl EncoderFactory for Encoders {
    fn make_default_encoder<'a>(
        &self,
        field: &'a FieldRef,
        array: &'a dyn Array,
        options: &'a EncoderOptions,
    ) -> Result<Option<NullableEncoder<'a>>, ArrowError> {
        let [of_dates, of_instants, of_int96] = self.calendars.clone().map(|calendar| {
            let fault = Arc::clone(&self.fault);
            move |stored| {
                calendar
                    .named(stored)
                    .map_err(|why| fault.set(why))
                    .unwrap_or(stored)
            }
        });
        let encoder = match array.data_type() {
            DataType::Float32 => text(|row| float(array.as_primitive::<Float32Type>().value(row))),
            DataType::Float64 => text(|row| float(array.as_primitive::<Float64Type>().value(row))),
            DataType::Float16 => {
                text(|row| float(array.as_primitive::<Float16Type>().value(row).to_f32()))
            }
            DataType::Date32 => string(move |row| {
                let days = array.as_primitive::<Date32Type>().value(row);
                times::date(of_dates(i128::from(days) * DAY_NANOS))
            }),
            DataType::Timestamp(unit, None) => nanos(array, unit, times::local),
            DataType::Timestamp(unit, Some(_)) => {
                nanos(array, unit, move |it| times::instant(of_instants(it)))
            }
            DataType::Time64(unit) => nanos(array, unit, times::of_day),
            DataType::Time32(TimeUnit::Millisecond) => string(|row| {
                let millis = array.as_primitive::<Time32MillisecondType>().value(row);
                times::of_day(i128::from(millis) * 1_000_000)
            }),
            DataType::FixedSizeBinary(_) if has_id(field, INT96_ID) => string(move |row| {
                times::instant(of_int96(int96_nanos(
                    array.as_fixed_size_binary().value(row),
                )))
            }),
            DataType::FixedSizeBinary(_) if has_id(field, INTERVAL_ID) => {
                string(|row| times::interval(array.as_fixed_size_binary().value(row)))
            }
            kind if *kind == TEXT => string(|row| escaped(array.as_binary::<i64>().value(row))),
            DataType::Map(entry, _) => {
                let map = array.as_map();
                let has_names = *map.key_type() == TEXT;
                let entries = match has_names {
                    true => make_encoder(field, map.values(), options)?,
                    false => make_encoder(entry, map.entries(), options)?,
                };
                Box::new(Entries {
                    map,
                    has_names,
                    entries,
                })
            }
            _ => return Ok(None),
        };
        Ok(Some(NullableEncoder::new(encoder, array.nulls().cloned())))
    }
}

/// An encoder that has the JSON of each row from a function.
fn text<'a>(json: impl Fn(usize) -> String + 'a) -> Box<dyn Encoder + 'a> {
    struct Text<F>(F);

    impl<F: Fn(usize) -> String> Encoder for Text<F> {
        fn encode(&mut self, row: usize, out: &mut Vec<u8>) {
            out.extend_from_slice(self.0(row).as_bytes());
        }
    }

    Box::new(Text(json))
}

struct Entries<'a> {
    map: &'a MapArray,
    /// Whether its keys are text. It is then an object, and `entries` are only its values.
    has_names: bool,
    entries: NullableEncoder<'a>,
}

impl Encoder for Entries<'_> {
    fn encode(&mut self, row: usize, out: &mut Vec<u8>) {
        let first = self.map.value_offsets()[row];
        out.push(if self.has_names { b'{' } else { b'[' });
        for entry in first..self.map.value_offsets()[row + 1] {
            if entry > first {
                out.push(b',');
            }
            let entry = entry as usize;
            if self.has_names {
                let name = escaped(self.map.keys().as_binary::<i64>().value(entry));
                out.extend_from_slice(format!("\"{name}\":").as_bytes());
            }
            match self.entries.is_null(entry) {
                true => out.extend_from_slice(b"null"),
                false => self.entries.encode(entry, out),
            }
        }
        out.push(if self.has_names { b'}' } else { b']' });
    }
}

/// What stands between the quotes of a string. A byte that is not UTF-8 becomes half a surrogate pair, as in
/// Python's `surrogateescape`, so that it can be told from any character and is not lost.
fn escaped(bytes: &[u8]) -> String {
    let mut text = String::new();
    for chunk in bytes.utf8_chunks() {
        let quoted = serde_json::to_string(chunk.valid()).expect("any string is JSON");
        text.push_str(&quoted[1..quoted.len() - 1]);
        text.extend(
            chunk
                .invalid()
                .iter()
                .map(|byte| format!("\\udc{byte:02x}")),
        );
    }
    text
}

fn float(value: impl Into<f64> + Copy + std::fmt::Debug) -> String {
    match value.into().is_finite() {
        true => format!("{value:?}"),
        false => format!("\"{value:?}\""),
    }
}

/// For the items of a list and the values of a map, Arrow gives the field of the list or the map.
fn has_id(field: &FieldRef, id: i32) -> bool {
    match field.data_type() {
        DataType::List(inner) | DataType::Map(inner, _) => has_id(inner, id),
        DataType::Struct(entry) => entry.last().is_some_and(|values| has_id(values, id)),
        _ => field.metadata().get(PARQUET_FIELD_ID_META_KEY) == Some(&id.to_string()),
    }
}

/// An encoder of strings that need no escapes.
fn string<'a>(value: impl Fn(usize) -> String + 'a) -> Box<dyn Encoder + 'a> {
    text(move |row| format!("\"{}\"", value(row)))
}

/// An encoder that has `spell` write the nanoseconds of an `array` of 64-bit counts of `unit`.
fn nanos<'a>(
    array: &dyn Array,
    unit: &TimeUnit,
    spell: impl Fn(i128) -> String + 'a,
) -> Box<dyn Encoder + 'a> {
    let factor = match unit {
        TimeUnit::Second => 1_000_000_000,
        TimeUnit::Millisecond => 1_000_000,
        TimeUnit::Microsecond => 1_000,
        TimeUnit::Nanosecond => 1,
    };
    let data = array.to_data();
    string(move |row| spell(i128::from(data.buffer::<i64>(0)[row]) * factor))
}
