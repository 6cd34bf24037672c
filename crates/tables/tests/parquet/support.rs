//! Writing and reading files with the library.

use std::sync::Arc;

use arrow_array::{ArrayRef, RecordBatch, RecordBatchReader};
use bytes::Bytes;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::data_type::{DataType, Int64Type};
use parquet::file::metadata::{PageIndexPolicy, ParquetMetaData, ParquetMetaDataReader};
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use skysort_core::input::{InputFile, Results};
use skysort_tables::{Error, Listing, Sample, infer_in};

pub use crate::job::*;

/// A batch whose columns can all be null.
pub fn batch<const N: usize>(columns: [(&str, ArrayRef); N]) -> RecordBatch {
    RecordBatch::try_from_iter_with_nullable(columns.map(|(name, array)| (name, array, true)))
        .unwrap()
}

pub fn write(batch: &RecordBatch) -> Bytes {
    write_with(batch, WriterProperties::default())
}

pub fn write_with(batch: &RecordBatch, properties: WriterProperties) -> Bytes {
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties)).unwrap();
    writer.write(batch).unwrap();
    writer.into_inner().unwrap().into()
}

/// A file with a `key` from 0, and a required `column`, as a schema's text has it, of these `values`.
/// A list has one in each row.
pub fn write_column<T: DataType>(column: &str, values: &[T::T]) -> Bytes {
    let is_list = column.ends_with('}');
    let end = if is_list { "" } else { ";" };
    let schema = format!("message m {{ required int64 key; required {column}{end} }}");
    let [defined, repeated] = [1, 0].map(|level| is_list.then(|| vec![level; values.len()]));
    let schema = Arc::new(parse_message_type(&schema).unwrap());
    let mut writer = SerializedFileWriter::new(Vec::new(), schema, Default::default()).unwrap();
    let mut group = writer.next_row_group().unwrap();
    let keys = Vec::from_iter(0..values.len() as i64);
    let mut column = group.next_column().unwrap().unwrap();
    (column.typed::<Int64Type>().write_batch(&keys, None, None)).unwrap();
    column.close().unwrap();
    let mut column = group.next_column().unwrap().unwrap();
    column
        .typed::<T>()
        .write_batch(values, defined.as_deref(), repeated.as_deref())
        .unwrap();
    column.close().unwrap();
    group.close().unwrap();
    writer.into_inner().unwrap().into()
}

pub fn read(file: &Bytes) -> RecordBatch {
    let builder = ParquetRecordBatchReaderBuilder::try_new(file.clone()).unwrap();
    let mut reader = builder.with_batch_size(usize::MAX).build().unwrap();
    let empty = RecordBatch::new_empty(reader.schema());
    reader.next().map_or(empty, Result::unwrap)
}

pub fn footer(file: &Bytes) -> ParquetMetaData {
    let reader = ParquetMetaDataReader::new().with_page_index_policy(PageIndexPolicy::Optional);
    reader.parse_and_finish(file).unwrap()
}

/// One line a row. Fields that are null are left out.
pub fn json_lines(batch: &RecordBatch) -> String {
    let mut writer = arrow_json::LineDelimitedWriter::new(Vec::new());
    writer.write(batch).unwrap();
    String::from_utf8(writer.into_inner()).unwrap()
}

/// The objects in `lines`, which compare whatever the order of their members.
pub fn objects(lines: &str) -> Vec<serde_json::Value> {
    lines
        .lines()
        .map(|line| serde_json::from_str(line).unwrap())
        .collect()
}

/// The result, by `key`, of `files` whose paths give columns.
pub fn sort_in_folders(files: &[(String, Bytes)]) -> Result<Bytes, Error> {
    JOB.sort_files(&table_in_folders(files)?, files)
}

pub fn table_in_folders(files: &[(String, Bytes)]) -> Result<skysort_core::table::Table, Error> {
    let samples = files.iter().map(|(name, bytes)| Sample {
        name: name.clone(),
        file_bytes: bytes.len() as u64,
        head: bytes.clone(),
        tail: bytes.clone(),
    });
    let request = request("key");
    let named = Vec::from_iter(files.iter().map(|(name, _)| InputFile::new(name, 1, "")));
    let listing = Listing::new("", &Vec::from_iter(&named), &Results::default(), &request)?;
    Ok(infer_in(&request, &listing, &Vec::from_iter(samples))?.table)
}
