//! Random schemas, values and ways of writing them.

use std::sync::Arc;

use arrow_array::types::Int32Type;
use arrow_array::*;
use arrow_buffer::{Buffer, NullBuffer, OffsetBuffer, i256};
use arrow_data::ArrayData;
use arrow_schema::{DataType, Field, Fields, Schema, TimeUnit};
use parquet::basic::{Compression, Encoding, Type as Physical};
use parquet::file::properties::{WriterProperties, WriterVersion};
use rand::prelude::*;

/// The types that JSON shows as they are.
pub const PLAIN_TYPES: &[DataType] = &[DataType::Boolean, DataType::Int64, DataType::Utf8];

pub fn all_types() -> Vec<DataType> {
    use DataType::*;
    vec![
        Boolean,
        Int8,
        Int16,
        Int32,
        Int64,
        UInt8,
        UInt32,
        UInt64,
        Float16,
        Float32,
        Float64,
        Date32,
        Time32(TimeUnit::Millisecond),
        Time64(TimeUnit::Nanosecond),
        Duration(TimeUnit::Second),
        Timestamp(TimeUnit::Millisecond, None),
        Timestamp(TimeUnit::Nanosecond, Some("+02:00".into())),
        Decimal128(9, 2),
        Decimal128(18, 0),
        Decimal128(38, 10),
        Decimal256(70, 3),
        Utf8,
        Binary,
        FixedSizeBinary(5),
        Dictionary(Box::new(Int32), Box::new(Utf8)),
    ]
}

/// Up to four fields, with structs and lists up to `depth` deep around the given `leaves`.
pub fn fields(rng: &mut StdRng, leaves: &[DataType], depth: u32) -> Fields {
    let count = rng.random_range(1..=4);
    (0..count)
        .map(|index| field(rng, &format!("f{index}"), leaves, depth))
        .collect()
}

fn field(rng: &mut StdRng, name: &str, leaves: &[DataType], depth: u32) -> Field {
    let data_type = match rng.random_range(0..if depth == 0 { 1 } else { 3 }) {
        0 => leaves.choose(rng).unwrap().clone(),
        1 => DataType::Struct(fields(rng, leaves, depth - 1)),
        _ => DataType::List(Arc::new(field(rng, "item", leaves, depth - 1))),
    };
    Field::new(name, data_type, rng.random_bool(0.7))
}

/// Rows with these `fields`, after a column `key` that has many ties and a few nulls.
pub fn batch(rng: &mut StdRng, fields: &Fields, rows: usize) -> RecordBatch {
    let keys = (0..rows).map(|_| rng.random_bool(0.95).then(|| rng.random_range(-40..40)));
    let mut columns: Vec<ArrayRef> = vec![Arc::new(keys.collect::<Int64Array>())];
    columns.extend(fields.iter().map(|field| array(rng, field, rows)));
    let key = Arc::new(Field::new("key", DataType::Int64, true));
    let schema = Schema::new([&[key], &fields[..]].concat());
    RecordBatch::try_new(Arc::new(schema), columns).unwrap()
}

/// The rows of `batch` in the order of its column `key`.
pub fn sorted(batch: &RecordBatch) -> RecordBatch {
    let keys: &Int64Array = batch["key"].as_any().downcast_ref().unwrap();
    let mut order: Vec<u32> = (0..keys.len() as u32).collect();
    order.sort_by_key(|&row| {
        keys.is_valid(row as usize)
            .then(|| keys.value(row as usize))
            .ok_or(())
    });
    arrow_select::take::take_record_batch(batch, &UInt32Array::from(order)).unwrap()
}

pub fn array(rng: &mut StdRng, field: &Field, len: usize) -> ArrayRef {
    let valid_share = *[1.0, 0.99, 0.6, 0.6, 0.0].choose(rng).unwrap();
    let nulls = (0..len)
        .map(|_| rng.random_bool(valid_share))
        .collect::<NullBuffer>();
    let nulls = Some(nulls).filter(|_| field.is_nullable());
    match field.data_type() {
        DataType::Struct(fields) => {
            let arrays = fields.iter().map(|field| array(rng, field, len)).collect();
            Arc::new(StructArray::new(fields.clone(), arrays, nulls))
        }
        DataType::List(element) => {
            let lengths: Vec<usize> = (0..len).map(|_| rng.random_range(0..4)).collect();
            let values = array(rng, element, lengths.iter().sum());
            Arc::new(ListArray::new(
                element.clone(),
                OffsetBuffer::from_lengths(lengths),
                values,
                nulls,
            ))
        }
        data_type => {
            // Drawing from a pool gives dictionaries and runs something to do.
            let distinct = *[1, 5, len + 1].choose(rng).unwrap();
            let pool = values(rng, data_type, distinct);
            let picks = (0..len)
                .map(|_| rng.random_range(0..distinct as u32))
                .collect();
            arrow_select::take::take(&pool, &UInt32Array::new(picks, nulls), None).unwrap()
        }
    }
}

fn values(rng: &mut StdRng, data_type: &DataType, len: usize) -> ArrayRef {
    let texts: Vec<String> = (0..len).map(|_| text(rng)).collect();
    match *data_type {
        DataType::Boolean => Arc::new(
            (0..len)
                .map(|_| Some(rng.random::<bool>()))
                .collect::<BooleanArray>(),
        ),
        DataType::Utf8 => Arc::new(StringArray::from(texts)),
        DataType::Binary => Arc::new(BinaryArray::from_iter_values((0..len).map(|_| {
            let size = rng.random_range(0..12);
            bytes(rng, size)
        }))),
        DataType::Dictionary(..) => Arc::new(
            texts
                .iter()
                .map(String::as_str)
                .collect::<DictionaryArray<Int32Type>>(),
        ),
        DataType::Decimal128(precision, _) => {
            let limit = 10i128.pow(precision.into());
            let values =
                (0..len).map(|_| rng.random_range(1 - limit..limit) >> rng.random_range(0..40));
            Arc::new(Decimal128Array::from_iter_values(values).with_data_type(data_type.clone()))
        }
        DataType::Decimal256(..) => {
            let values = (0..len).map(|_| i256::from_parts(rng.random(), rng.random_range(-9..9)));
            Arc::new(Decimal256Array::from_iter_values(values).with_data_type(data_type.clone()))
        }
        _ => {
            let width = data_type.primitive_width().unwrap_or(5);
            let buffer = Buffer::from_slice_ref(bytes(rng, len * width));
            make_array(
                ArrayData::builder(data_type.clone())
                    .len(len)
                    .add_buffer(buffer)
                    .build()
                    .unwrap(),
            )
        }
    }
}

/// Many are 0 or 255, which makes small, extreme and special numbers.
fn bytes(rng: &mut StdRng, size: usize) -> Vec<u8> {
    (0..size)
        .map(|_| [0, 0, 255, rng.random()][rng.random_range(0..4)])
        .collect()
}

fn text(rng: &mut StdRng) -> String {
    let size = *[0, 1, 3, 7, 8, 9, 30, 130].choose(rng).unwrap();
    (0..size)
        .map(|_| *['a', 'a', 'b', '\0', '"', 'é', '語'].choose(rng).unwrap())
        .collect()
}

/// Any codec, version, encoding and size of page and row group that suits `batch`.
pub fn properties(rng: &mut StdRng, batch: &RecordBatch) -> WriterProperties {
    let codecs = [
        Compression::UNCOMPRESSED,
        Compression::SNAPPY,
        Compression::LZ4,
        Compression::LZ4_RAW,
        Compression::GZIP(Default::default()),
        Compression::BROTLI(Default::default()),
        Compression::ZSTD(Default::default()),
    ];
    let mut properties = WriterProperties::builder()
        .set_compression(*codecs.choose(rng).unwrap())
        .set_writer_version(
            *[WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0]
                .choose(rng)
                .unwrap(),
        )
        .set_dictionary_enabled(rng.random())
        .set_dictionary_page_size_limit(rng.random_range(100..5_000))
        .set_write_batch_size(rng.random_range(20..100))
        .set_data_page_row_count_limit(rng.random_range(20..600))
        .set_max_row_group_row_count(Some(rng.random_range(100..900)));
    let schema = parquet::arrow::ArrowSchemaConverter::new()
        .convert(&batch.schema())
        .unwrap();
    for leaf in schema.columns() {
        let others: &[Encoding] = match leaf.physical_type() {
            Physical::BOOLEAN => &[Encoding::RLE],
            Physical::INT32 | Physical::INT64 => {
                &[Encoding::DELTA_BINARY_PACKED, Encoding::BYTE_STREAM_SPLIT]
            }
            Physical::BYTE_ARRAY => &[
                Encoding::DELTA_BYTE_ARRAY,
                Encoding::DELTA_LENGTH_BYTE_ARRAY,
            ],
            _ => &[Encoding::BYTE_STREAM_SPLIT],
        };
        let encoding = others.choose(rng).filter(|_| rng.random());
        properties = properties
            .set_column_encoding(leaf.path().clone(), *encoding.unwrap_or(&Encoding::PLAIN));
    }
    properties.build()
}
