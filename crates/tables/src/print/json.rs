//! Parquet as JSON Lines.

use std::io::{BufReader, Write};
use std::sync::Arc;

use arrow_array::{ArrayRef, BooleanArray, Int64Array, RecordBatch, StringArray};
use arrow_json::writer::{LineDelimited, WriterBuilder};
use arrow_schema::{ArrowError, DataType, Field, FieldRef, Schema};
use bytes::Bytes;
use parquet::arrow::arrow_reader::{
    ArrowReaderOptions, ParquetRecordBatchReaderBuilder, RowSelection,
};
use parquet::arrow::parquet_to_arrow_schema;
use parquet::basic::{ConvertedType, LogicalType, Repetition, Type as Physical};
use parquet::errors::ParquetError;
use parquet::file::metadata::ParquetMetaDataReader;
use parquet::file::reader::{ChunkReader, Length};
use parquet::schema::types::{SchemaDescriptor, Type, TypePtr};
use serde_json::Value;

use super::Reader;
use super::values::{Encoders, INT96_ID, INTERVAL_ID, TEXT};
use crate::{Calendar, Error, File};

/// Few enough that the largest rows fit in memory.
const BATCH_ROWS: usize = 256;

/// Writes an object for each row of `file` that the `selection` has true for. It ends with those
/// columns `of_folders` that the file lacks.
pub(super) fn print(
    file: &Arc<dyn File>,
    selection: Vec<bool>,
    of_folders: &[(String, Value)],
    out: &mut impl Write,
) -> Result<(), Error> {
    write(file, selection, of_folders, out).map_err(|error| match error {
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
    of_folders: &[(String, Value)],
    out: &mut impl Write,
) -> Result<(), ArrowError> {
    let chunks = Chunks(Arc::clone(file));
    let footer = ParquetMetaDataReader::new().parse_and_finish(&chunks)?;
    let schema = readable(&footer.file_metadata().schema_descr().root_schema_ptr())?;
    let checked = parquet_to_arrow_schema(&SchemaDescriptor::new(schema.clone()), None)?;
    let fields = Vec::from_iter(checked.fields().iter().map(with_unchecked_text));
    let options = ArrowReaderOptions::new()
        .with_parquet_schema(Arc::new(SchemaDescriptor::new(without_text(&schema)?)))
        .with_schema(Schema::new(fields).into());
    let batches = ParquetRecordBatchReaderBuilder::try_new_with_options(chunks, options)?
        .with_row_selection(RowSelection::from_filters(&[BooleanArray::from(selection)]))
        .with_batch_size(BATCH_ROWS)
        .build()?;
    let notes = footer.file_metadata().key_value_metadata();
    let calendars = Calendar::of_file(notes.map_or(&[], |it| it));
    let encoders = Arc::new(Encoders {
        calendars,
        fault: Arc::default(),
    });
    let mut writer = WriterBuilder::new()
        .with_explicit_nulls(true)
        .with_encoder_factory(encoders.clone())
        .build::<_, LineDelimited>(Vec::new());
    for batch in batches {
        writer.write(&of_folders.iter().try_fold(batch?, with_column)?)?;
        if let Some(why) = encoders.fault.get() {
            return Err(ArrowError::JsonError(why.clone()));
        }
        out.write_all(writer.get_ref())?;
        writer.get_mut().clear();
    }
    Ok(())
}

/// `batch` with the column `name`. If that is new, each row has `value` in it.
fn with_column(
    batch: RecordBatch,
    (name, value): &(String, Value),
) -> Result<RecordBatch, ArrowError> {
    if batch.column_by_name(name).is_some() {
        return Ok(batch);
    }
    let (schema, mut columns, rows) = batch.into_parts();
    let column: ArrayRef = match value {
        Value::Bool(value) => Arc::new(BooleanArray::from(vec![*value; rows])),
        Value::Number(value) => Arc::new(Int64Array::from(vec![value.as_i64(); rows])),
        value => Arc::new(StringArray::from(vec![value.as_str(); rows])),
    };
    let mut fields = schema.fields().to_vec();
    fields.push(Field::new(name, column.data_type().clone(), true).into());
    columns.push(column);
    RecordBatch::try_new(Schema::new(fields).into(), columns)
}

/// `field`, with a type that is stored alike for each that Arrow would misread. It would take an
/// INT96 for 64 bits of nanoseconds, which overflow outside the years 1677 to 2262, drop the months
/// of an interval, and take an enum's words for bytes.
fn readable(field: &TypePtr) -> Result<TypePtr, ParquetError> {
    let info = field.get_basic_info();
    let changed = match field.as_ref() {
        Type::GroupType { basic_info, fields } => {
            let member = |inner| match info.converted_type() {
                ConvertedType::LIST => in_three_levels(readable(inner)?),
                _ => readable(inner),
            };
            Type::GroupType {
                basic_info: basic_info.clone(),
                fields: fields.iter().map(member).collect::<Result<_, _>>()?,
            }
        }
        leaf if leaf.get_physical_type() == Physical::INT96 => {
            marked(info.name(), info.repetition(), INT96_ID)?
        }
        leaf => match info.converted_type() {
            ConvertedType::INTERVAL => marked(info.name(), info.repetition(), INTERVAL_ID)?,
            ConvertedType::ENUM => Type::primitive_type_builder(info.name(), Physical::BYTE_ARRAY)
                .with_repetition(info.repetition())
                .with_logical_type(Some(LogicalType::String))
                .build()?,
            _ => leaf.clone(),
        },
    };
    Ok(Arc::new(changed))
}

/// `field` with bare bytes for each string. Arrow would refuse a whole page for one that is not UTF-8.
fn without_text(field: &TypePtr) -> Result<TypePtr, ParquetError> {
    let info = field.get_basic_info();
    Ok(Arc::new(match field.as_ref() {
        Type::GroupType { basic_info, fields } => Type::GroupType {
            basic_info: basic_info.clone(),
            fields: fields.iter().map(without_text).collect::<Result<_, _>>()?,
        },
        _ if matches!(
            info.converted_type(),
            ConvertedType::UTF8 | ConvertedType::JSON
        ) =>
        {
            Type::primitive_type_builder(info.name(), Physical::BYTE_ARRAY)
                .with_repetition(info.repetition())
                .with_id(info.has_id().then(|| info.id()))
                .build()?
        }
        leaf => leaf.clone(),
    }))
}

/// `field` with [`TEXT`] for each string.
fn with_unchecked_text(field: &FieldRef) -> FieldRef {
    let changed = match field.data_type() {
        DataType::Utf8 => TEXT,
        DataType::List(item) => DataType::List(with_unchecked_text(item)),
        DataType::Map(entry, is_sorted) => DataType::Map(with_unchecked_text(entry), *is_sorted),
        DataType::Struct(fields) => {
            DataType::Struct(fields.iter().map(with_unchecked_text).collect())
        }
        other => other.clone(),
    };
    field.as_ref().clone().with_data_type(changed).into()
}

/// The `items` of a list, inside a group if they are a marked leaf. Arrow drops the mark of a bare one.
fn in_three_levels(items: TypePtr) -> Result<TypePtr, ParquetError> {
    let info = items.get_basic_info();
    if !(info.has_id() && [INT96_ID, INTERVAL_ID].contains(&info.id())) {
        return Ok(items);
    }
    let element = marked("element", Repetition::REQUIRED, info.id())?;
    let list = Type::group_type_builder("list").with_repetition(Repetition::REPEATED);
    Ok(Arc::new(list.with_fields(vec![Arc::new(element)]).build()?))
}

/// A leaf of 12 bytes, whose `id` says what they are.
fn marked(name: &str, repetition: Repetition, id: i32) -> Result<Type, ParquetError> {
    let leaf = Type::primitive_type_builder(name, Physical::FIXED_LEN_BYTE_ARRAY);
    leaf.with_repetition(repetition)
        .with_length(12)
        .with_id(Some(id))
        .build()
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
