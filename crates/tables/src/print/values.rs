//! The JSON of values that Arrow's own encoders would refuse or change.

use std::fmt::Debug;
use std::io::Write;
use std::sync::{Arc, OnceLock};

use arrow_array::cast::AsArray;
use arrow_array::types::{
    Date32Type, Float16Type, Float32Type, Float64Type, Time32MillisecondType,
};
use arrow_array::{Array, MapArray};
use arrow_json::writer::{Encoder, EncoderFactory, EncoderOptions, NullableEncoder, make_encoder};
use arrow_schema::{ArrowError, DataType, FieldRef, TimeUnit};
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use serde::Serialize;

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
    /// Why a time could not be named. An encoder cannot fail, so its caller must discard the text.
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
            DataType::Float32 => {
                let floats = array.as_primitive::<Float32Type>();
                direct(|row, out| float(floats.value(row), f32::DIGITS, out))
            }
            DataType::Float64 => {
                let floats = array.as_primitive::<Float64Type>();
                direct(|row, out| float(floats.value(row), f64::DIGITS, out))
            }
            DataType::Float16 => {
                let floats = array.as_primitive::<Float16Type>();
                direct(|row, out| float(floats.value(row).to_f32(), f32::DIGITS, out))
            }
            DataType::Date32 => {
                let days = array.as_primitive::<Date32Type>();
                string(move |row, out| {
                    times::date(of_dates(i128::from(days.value(row)) * DAY_NANOS), out)
                })
            }
            DataType::Timestamp(unit, None) => nanos(array, unit, times::local),
            DataType::Timestamp(unit, Some(_)) => nanos(array, unit, move |it, out| {
                times::instant(of_instants(it), out)
            }),
            DataType::Time64(unit) => nanos(array, unit, times::of_day),
            DataType::Time32(TimeUnit::Millisecond) => {
                let millis = array.as_primitive::<Time32MillisecondType>();
                string(|row, out| times::of_day(i128::from(millis.value(row)) * 1_000_000, out))
            }
            DataType::FixedSizeBinary(_) if has_id(field, INT96_ID) => {
                let stored = array.as_fixed_size_binary();
                string(move |row, out| {
                    times::instant(of_int96(int96_nanos(stored.value(row))), out)
                })
            }
            DataType::FixedSizeBinary(_) if has_id(field, INTERVAL_ID) => {
                let stored = array.as_fixed_size_binary();
                string(|row, out| out.extend(times::interval(stored.value(row)).bytes()))
            }
            kind if *kind == TEXT => {
                let strings = array.as_binary::<i64>();
                // One look at all the batch's bytes costs far less than one at each short string.
                match is_plain(strings.value_data()) {
                    true => string(|row, out| out.extend_from_slice(strings.value(row))),
                    false => direct(|row, out| quote(strings.value(row), out)),
                }
            }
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

/// An encoder that has a function append the JSON of each row.
fn direct<'a>(put: impl Fn(usize, &mut Vec<u8>) + 'a) -> Box<dyn Encoder + 'a> {
    struct Direct<F>(F);

    impl<F: Fn(usize, &mut Vec<u8>)> Encoder for Direct<F> {
        fn encode(&mut self, row: usize, out: &mut Vec<u8>) {
            self.0(row, out);
        }
    }

    Box::new(Direct(put))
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
                quote(self.map.keys().as_binary::<i64>().value(entry), out);
                out.push(b':');
            }
            match self.entries.is_null(entry) {
                true => out.extend_from_slice(b"null"),
                false => self.entries.encode(entry, out),
            }
        }
        out.push(if self.has_names { b'}' } else { b']' });
    }
}

/// Whether `bytes` are ASCII that needs no escapes. It has no early exit, so that it becomes SIMD.
fn is_plain(bytes: &[u8]) -> bool {
    let is_plain = |byte: u8| (b' '..0x80).contains(&byte) & (byte != b'"') & (byte != b'\\');
    bytes.iter().fold(true, |all, &byte| all & is_plain(byte))
}

/// Appends a string. A byte that is not UTF-8 becomes half a surrogate pair, as in Python's `surrogateescape`, so that it
/// can be told from any character and is not lost.
fn quote(bytes: &[u8], out: &mut Vec<u8>) {
    if let Ok(text) = simdutf8::basic::from_utf8(bytes) {
        return serde_json::to_writer(out, text).expect("any string is JSON");
    }
    out.push(b'"');
    for chunk in bytes.utf8_chunks() {
        let quoted = serde_json::to_vec(chunk.valid()).expect("any string is JSON");
        out.extend_from_slice(&quoted[1..quoted.len() - 1]);
        for byte in chunk.invalid() {
            write!(out, "\\udc{byte:02x}").expect("it is in memory");
        }
    }
    out.push(b'"');
}

/// Appends a float as `{:?}` spells it, in quotes unless it is finite. Its type keeps any decimal of so many `digits`.
fn float(value: impl Into<f64> + Copy + Debug + Serialize, digits: u32, out: &mut Vec<u8>) {
    let (start, size) = (out.len(), value.into().abs());
    // serde_json is several times as fast. It takes to exponents at other sizes, and rounds the other way if the value lies
    // just between two shortest decimals. Only a value with few binary places can, and only between long decimals.
    if (1e-3..1e12).contains(&size) {
        serde_json::to_writer(&mut *out, &value).expect("it is finite");
        let shifted = size * f64::from(1 << 22);
        if out.len() - start <= digits as usize || shifted as i64 as f64 != shifted {
            return;
        }
        out.truncate(start);
    }
    let quote = if size.is_finite() { "" } else { "\"" };
    write!(out, "{quote}{value:?}{quote}").expect("it is in memory");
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
fn string<'a>(put: impl Fn(usize, &mut Vec<u8>) + 'a) -> Box<dyn Encoder + 'a> {
    direct(move |row, out| {
        out.push(b'"');
        put(row, out);
        out.push(b'"');
    })
}

/// An encoder that has `spell` write the nanoseconds of an `array` of 64-bit counts of `unit`.
fn nanos<'a>(
    array: &dyn Array,
    unit: &TimeUnit,
    spell: impl Fn(i128, &mut Vec<u8>) + 'a,
) -> Box<dyn Encoder + 'a> {
    let factor = match unit {
        TimeUnit::Second => 1_000_000_000,
        TimeUnit::Millisecond => 1_000_000,
        TimeUnit::Microsecond => 1_000,
        TimeUnit::Nanosecond => 1,
    };
    let data = array.to_data();
    let counts = Vec::from(&data.buffer::<i64>(0)[..data.len()]);
    string(move |row, out| spell(i128::from(counts[row]) * factor, out))
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn a_float_has_the_digits_that_the_standard_library_gives_it() {
        let rng = &mut StdRng::seed_from_u64(0);
        for _ in 0..300_000 {
            // Few binary places make ties.
            let whole = rng.random::<i64>() >> rng.random_range(0..64);
            let double = whole as f64
                / [2f64, 10.0]
                    .choose(rng)
                    .unwrap()
                    .powi(rng.random_range(0..70));
            let (single, mut out) = (double as f32, Vec::new());
            float(double, f64::DIGITS, &mut out);
            float(single, f32::DIGITS, &mut out);
            assert_eq!(
                str::from_utf8(&out).unwrap(),
                format!("{double:?}{single:?}")
            );
        }
    }
}
