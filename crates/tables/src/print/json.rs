//! Parquet as JSON Lines.

use std::io::Write;
use std::sync::Arc;

use arrow_array::{ArrayRef, BooleanArray, Int64Array, RecordBatch, StringArray, StructArray};
use arrow_json::writer::{EncoderOptions, make_encoder};
use arrow_schema::{ArrowError, DataType, Field, FieldRef, Schema, SchemaRef};
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReader,
    ParquetRecordBatchReaderBuilder, RowSelection, RowSelectionPolicy,
};
use parquet::arrow::parquet_to_arrow_schema;
use parquet::basic::{ConvertedType, LogicalType, Repetition, Type as Physical};
use parquet::errors::ParquetError;
use parquet::file::metadata::page_index::PageIndexBuilder;
use parquet::file::metadata::{FileMetaData, ParquetMetaDataBuilder};
use parquet::schema::types::{SchemaDescPtr, SchemaDescriptor, Type, TypePtr};
use serde_json::Value;

use super::values::{Encoders, INT96_ID, INTERVAL_ID, TEXT};
use crate::parquet::{Lookup, Share, Stretch};
use crate::{Calendar, Error};

/// A batch has about so many bytes. A dictionary hides the size of its rows, so it has few rows in any case.
const BATCH_BYTES: i64 = 1 << 20;
const MOST_BATCH_ROWS: i64 = 256;
/// So much text stays in the cache until it is written.
const TEXT_BYTES: usize = 64 << 10;

/// Writes an object for each wanted row of one sorted file.
pub(super) struct Json {
    pub lookup: Lookup,
    /// The columns that the library is told the file has, and the arrays that it must make of them.
    columns: SchemaDescPtr,
    arrays: SchemaRef,
    calendars: [Calendar; 3],
    /// Each object ends with those of these columns that the file lacks.
    of_folders: Vec<(String, Value)>,
}

impl Json {
    pub fn new(lookup: Lookup, of_folders: Vec<(String, Value)>) -> Result<Self, Error> {
        let file = lookup.footer.file_metadata();
        let schemas = || {
            let schema = readable(&file.schema_descr().root_schema_ptr())?;
            let checked = parquet_to_arrow_schema(&SchemaDescriptor::new(schema.clone()), None)?;
            let fields = Vec::from_iter(checked.fields().iter().map(with_unchecked_text));
            Ok((
                SchemaDescriptor::new(without_text(&schema)?),
                Schema::new(fields),
            ))
        };
        let (columns, arrays) = schemas().map_err(|error| failure(&lookup, error))?;
        Ok(Self {
            columns: columns.into(),
            arrays: arrays.into(),
            calendars: Calendar::of_file(file.key_value_metadata().map_or(&[], |it| it)),
            of_folders,
            lookup,
        })
    }

    /// Writes the wanted rows of `share`.
    pub fn print(&self, share: Share, out: &mut dyn Write) -> Result<(), Error> {
        let Some(stretch) = self.lookup.stretch(share)? else {
            return Ok(());
        };
        self.write(stretch, out)
            .map_err(|error| failure(&self.lookup, error))
    }

    fn write(&self, stretch: Stretch<'_>, out: &mut dyn Write) -> Result<(), ArrowError> {
        let encoders = Arc::new(Encoders {
            calendars: self.calendars.clone(),
            fault: Arc::default(),
        });
        let options = EncoderOptions::default()
            .with_explicit_nulls(true)
            .with_encoder_factory(encoders.clone());
        let mut text = Vec::new();
        for batch in self.batches(stretch)? {
            let batch = self.of_folders.iter().try_fold(batch?, with_column)?;
            let (count, rows) = (batch.num_rows(), StructArray::from(batch));
            let field = Arc::new(Field::new_struct("", rows.fields().clone(), false));
            let mut encoder = make_encoder(&field, &rows, &options)?;
            for row in 0..count {
                encoder.encode(row, &mut text);
                text.push(b'\n');
                if text.len() >= TEXT_BYTES || row + 1 == count {
                    if let Some(why) = encoders.fault.get() {
                        return Err(ArrowError::JsonError(why.clone()));
                    }
                    out.write_all(&text)?;
                    text.clear();
                }
            }
        }
        Ok(())
    }

    /// Has the library read the rows of `stretch`, as if its row group were all of the file.
    fn batches(&self, stretch: Stretch<'_>) -> Result<ParquetRecordBatchReader, ParquetError> {
        let (leaves, all_rows) = (stretch.offsets.len(), stretch.group.num_rows());
        let batch_rows = BATCH_BYTES / (stretch.group.total_byte_size() / all_rows).max(1);
        let mut index = PageIndexBuilder::new(1, leaves);
        index.try_allocate_offset_indexes(1, leaves)?;
        for (leaf, offsets) in stretch.offsets.into_iter().enumerate() {
            offsets.map_or(Ok(()), |it| index.try_put_offset_index(it, 0, leaf))?;
        }
        let file = FileMetaData::new(1, all_rows, None, None, self.columns.clone(), None);
        let footer = ParquetMetaDataBuilder::new(file)
            .add_row_group(stretch.group.clone())
            .set_page_index(Some(Arc::new(index.build())));
        let options = ArrowReaderOptions::new().with_schema(self.arrays.clone());
        let footer = ArrowReaderMetadata::try_new(footer.build().into(), options)?;
        let rows =
            RowSelection::from_consecutive_ranges([stretch.rows].into_iter(), all_rows as usize);
        ParquetRecordBatchReaderBuilder::new_with_metadata(stretch.pages, footer)
            .with_row_selection(rows)
            .with_row_selection_policy(RowSelectionPolicy::Selectors)
            .with_batch_size(batch_rows.clamp(1, MOST_BATCH_ROWS) as usize)
            .build()
    }
}

fn failure(lookup: &Lookup, error: ArrowError) -> Error {
    match error {
        ArrowError::IoError(_, error) => Error::Io(error),
        other => Error::Input(format!(
            "{} cannot be written as JSON: {other}",
            lookup.file.name()
        )),
    }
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
