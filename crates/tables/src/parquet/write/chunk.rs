//! Giving one column's cells to the library's writer, and holding its pages.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use parquet::column::page::{CompressedPage, PageWriteSpec, PageWriter};
use parquet::column::writer::{ColumnWriter, ColumnWriterImpl, get_column_writer};
use parquet::data_type::{ByteArray, DataType, Int96};
use parquet::errors::Result;
use parquet::file::properties::WriterPropertiesPtr;
use parquet::file::writer::{SerializedPageWriter, SerializedRowGroupWriter, TrackedWrite};
use parquet::schema::types::ColumnDescPtr;

use crate::parquet::cell::{Entry, Leaf, leading_number, number};

#[derive(Clone)]
struct Sink(Arc<Mutex<TrackedWrite<Vec<u8>>>>);

impl PageWriter for Sink {
    fn write_page(&mut self, page: CompressedPage) -> Result<PageWriteSpec> {
        SerializedPageWriter::new(&mut *self.0.lock().expect("no writer panics")).write_page(page)
    }

    fn close(&mut self) -> Result<()> {
        Ok(())
    }
}

pub(super) struct Chunk {
    leaf: Leaf,
    writer: ColumnWriter<'static>,
    sink: Sink,
}

impl Chunk {
    pub fn new(column: &ColumnDescPtr, properties: &WriterPropertiesPtr) -> Self {
        let sink = Sink(Arc::new(Mutex::new(TrackedWrite::new(Vec::new()))));
        let writer = get_column_writer(column.clone(), properties.clone(), Box::new(sink.clone()));
        Self {
            leaf: Leaf::of(column),
            writer,
            sink,
        }
    }

    /// The pages so far, apart from those that wait for the dictionary.
    pub fn bytes(&self) -> usize {
        self.sink
            .0
            .lock()
            .expect("no writer panics")
            .bytes_written()
    }

    /// Takes the next cell of each of the `rows`, which lie in `batch`.
    pub fn take_cells(&mut self, batch: &Bytes, rows: &mut [&[u8]]) -> Result<()> {
        let leaf = self.leaf;
        let bytes = |from: &[u8], size| ByteArray::from(batch.slice_ref(&from[..size]));
        match &mut self.writer {
            ColumnWriter::BoolColumnWriter(writer) => put(writer, leaf, rows, |_, size| size > 0),
            ColumnWriter::Int32ColumnWriter(writer) => put(writer, leaf, rows, |from, size| {
                leading_number(from, size) as i32
            }),
            ColumnWriter::Int64ColumnWriter(writer) => put(writer, leaf, rows, |from, size| {
                leading_number(from, size) as i64
            }),
            ColumnWriter::FloatColumnWriter(writer) => put(writer, leaf, rows, |from, size| {
                f32::from_bits(leading_number(from, size) as u32)
            }),
            ColumnWriter::DoubleColumnWriter(writer) => put(writer, leaf, rows, |from, size| {
                f64::from_bits(leading_number(from, size))
            }),
            ColumnWriter::Int96ColumnWriter(writer) => put(writer, leaf, rows, |from, size| {
                Int96::from(
                    from[..size]
                        .chunks(4)
                        .map(|word| number(word) as u32)
                        .collect::<Vec<_>>(),
                )
            }),
            ColumnWriter::ByteArrayColumnWriter(writer) => put(writer, leaf, rows, bytes),
            ColumnWriter::FixedLenByteArrayColumnWriter(writer) => {
                put(writer, leaf, rows, |from, size| bytes(from, size).into())
            }
        }
    }

    pub fn write<W: std::io::Write + Send>(
        self,
        group: &mut SerializedRowGroupWriter<'_, W>,
    ) -> Result<()> {
        let summary = self.writer.close()?;
        let mut sink = self.sink.0.lock().expect("no writer panics");
        let pages = std::mem::replace(&mut *sink, TrackedWrite::new(Vec::new()));
        group.append_column(&Bytes::from(pages.into_inner()?), summary)
    }
}

fn put<T: DataType>(
    writer: &mut ColumnWriterImpl<'_, T>,
    leaf: Leaf,
    rows: &mut [&[u8]],
    make: impl Fn(&[u8], usize) -> T::T,
) -> Result<()> {
    let (mut values, mut definitions) = (
        Vec::with_capacity(rows.len()),
        Vec::with_capacity(rows.len()),
    );
    let mut repetitions = Vec::new();
    for row in rows {
        let (mut rest, mut repetition) = (*row, Some(0));
        while let Some(level) = repetition {
            if leaf.depth > 0 {
                repetitions.push(level.into());
            }
            match leaf.take_entry(&mut rest) {
                Entry::Null(level) => definitions.push(level.into()),
                Entry::Value(value) => {
                    definitions.push(leaf.defined.into());
                    values.push(make(
                        &row[row.len() - rest.len() - value.len()..],
                        value.len(),
                    ));
                }
            }
            repetition = leaf.take_repetition(&mut rest);
        }
        *row = rest;
    }
    let repetitions = (leaf.depth > 0).then_some(&repetitions[..]);
    writer
        .write_batch(&values, Some(&definitions), repetitions)
        .map(drop)
}
