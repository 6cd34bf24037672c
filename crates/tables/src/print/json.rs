//! Parquet as JSON Lines.

use std::io::{BufReader, Write};
use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::{Float32Type, Float64Type};
use arrow_array::{Array, BooleanArray};
use arrow_json::writer::{
    Encoder, EncoderFactory, EncoderOptions, LineDelimited, NullableEncoder, WriterBuilder,
};
use arrow_schema::{ArrowError, DataType, FieldRef, TimeUnit};
use bytes::Bytes;
use parquet::arrow::arrow_reader::{ParquetRecordBatchReaderBuilder, RowSelection};
use parquet::errors::ParquetError;
use parquet::file::reader::{ChunkReader, Length};
use skysort_core::table::{Key, KeyType, key};

use super::Reader;
use crate::{Error, File};

/// Few enough that the largest rows fit in memory.
const BATCH_ROWS: usize = 256;

/// Writes an object for each row of `file` that the `selection` has true for.
pub(super) fn print(
    file: &Arc<dyn File>,
    selection: Vec<bool>,
    out: &mut impl Write,
) -> Result<(), Error> {
    write(file, selection, out).map_err(|error| match error {
        ArrowError::IoError(_, error) => Error::Io(error),
        other => Error::Input(format!(
            "{} cannot be written as JSON: {other}",
            file.name()
        )),
    })
}

fn write(
    file: &Arc<dyn File>,
    selection: Vec<bool>,
    out: &mut impl Write,
) -> Result<(), ArrowError> {
    let batches = ParquetRecordBatchReaderBuilder::try_new(Chunks(Arc::clone(file)))?
        .with_row_selection(RowSelection::from_filters(&[BooleanArray::from(selection)]))
        .with_batch_size(BATCH_ROWS)
        .build()?;
    let mut writer = WriterBuilder::new()
        .with_explicit_nulls(true)
        .with_encoder_factory(Arc::new(Encoders))
        .build::<_, LineDelimited>(out);
    for batch in batches {
        writer.write(&batch?)?;
    }
    writer.finish()
}

/// A file as the Parquet reader takes it.
struct Chunks(Arc<dyn File>);

impl Length for Chunks {
    fn len(&self) -> u64 {
        self.0.bytes()
    }
}

impl ChunkReader for Chunks {
    type T = BufReader<Reader>;

    fn get_read(&self, start: u64) -> Result<Self::T, ParquetError> {
        Ok(Reader::at(&self.0, start))
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        Ok(self.0.read(start..start + length as u64)?)
    }
}

/// Encoders for what Arrow's own would refuse or change: timestamps in a named zone, which are
/// written in UTC, and floats that are not finite, which are written as strings.
#[derive(Debug)]
struct Encoders;

impl EncoderFactory for Encoders {
    fn make_default_encoder<'a>(
        &self,
        _field: &'a FieldRef,
        array: &'a dyn Array,
        _options: &'a EncoderOptions,
    ) -> Result<Option<NullableEncoder<'a>>, ArrowError> {
        let text: Box<dyn Fn(usize) -> String + 'a> = match array.data_type() {
            DataType::Float32 => {
                Box::new(|row| float(array.as_primitive::<Float32Type>().value(row)))
            }
            DataType::Float64 => {
                Box::new(|row| float(array.as_primitive::<Float64Type>().value(row)))
            }
            &DataType::Timestamp(unit, Some(_)) => {
                let data = array.to_data();
                Box::new(move |row| instant(data.buffer::<i64>(0)[row], unit))
            }
            _ => return Ok(None),
        };
        let encoder = Box::new(Text(text));
        Ok(Some(NullableEncoder::new(encoder, array.nulls().cloned())))
    }
}

/// The JSON of each row of an array.
struct Text<'a>(Box<dyn Fn(usize) -> String + 'a>);

impl Encoder for Text<'_> {
    fn encode(&mut self, row: usize, out: &mut Vec<u8>) {
        out.extend_from_slice(self.0(row).as_bytes());
    }
}

fn float(value: impl Into<f64> + Copy + std::fmt::Debug) -> String {
    match value.into().is_finite() {
        true => format!("{value:?}"),
        false => format!("\"{value:?}\""),
    }
}

/// It is spelt as in the manifest.
fn instant(value: i64, unit: TimeUnit) -> String {
    let nanoseconds = match unit {
        TimeUnit::Second => 1_000_000_000,
        TimeUnit::Millisecond => 1_000_000,
        TimeUnit::Microsecond => 1_000,
        TimeUnit::Nanosecond => 1,
    };
    let column = Key {
        name: String::new(),
        key_type: KeyType::Timestamp,
        descending: false,
    };
    let mut encoded = Vec::new();
    key::instant(i128::from(value) * nanoseconds, false, &mut encoded);
    serde_json::json!(key::decode(&[column], &encoded)[0]).to_string()
}
