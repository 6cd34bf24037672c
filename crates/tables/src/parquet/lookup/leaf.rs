//! Reading one leaf of some rows, as Parquet stores it.

use std::sync::Arc;

use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::DataType;
use parquet::errors::{ParquetError, Result};
use parquet::file::serialized_reader::SerializedPageReader;

use super::Stretch;

/// The entries of a leaf. A kind of level that the leaf lacks is empty.
pub(super) struct Entries<T: DataType> {
    pub definitions: Vec<i16>,
    pub repetitions: Vec<i16>,
    pub values: Vec<T::T>,
}

/// Calls `$function`, which is generic over the library's type for a `$physical` one.
macro_rules! for_type {
    ($physical:expr, $function:ident $arguments:tt) => {{
        use parquet::basic::Type;
        use parquet::data_type as it;
        match $physical {
            Type::BOOLEAN => $function::<it::BoolType> $arguments,
            Type::INT32 => $function::<it::Int32Type> $arguments,
            Type::INT64 => $function::<it::Int64Type> $arguments,
            Type::INT96 => $function::<it::Int96Type> $arguments,
            Type::FLOAT => $function::<it::FloatType> $arguments,
            Type::DOUBLE => $function::<it::DoubleType> $arguments,
            Type::BYTE_ARRAY => $function::<it::ByteArrayType> $arguments,
            Type::FIXED_LEN_BYTE_ARRAY => $function::<it::FixedLenByteArrayType> $arguments,
        }
    }};
}
pub(super) use for_type;

impl<T: DataType> Entries<T> {
    /// Reads this `leaf` of the rows of `stretch`.
    pub fn read(stretch: &Stretch<'_>, leaf: usize) -> Result<Self> {
        let (chunk, rows) = (stretch.group.column(leaf), &stretch.rows);
        let pages = SerializedPageReader::new(
            Arc::new(stretch.pages.clone()),
            chunk,
            stretch.group.num_rows() as usize,
            (stretch.offsets[leaf].as_ref()).map(|it| it.page_locations().clone()),
        )?;
        let mut reader = ColumnReaderImpl::<T>::new(chunk.column_descr_ptr(), Box::new(pages));
        let (mut definitions, mut repetitions, mut values) = Default::default();
        reader.skip_records(rows.start)?;
        let (count, ..) = reader.read_records(
            rows.len(),
            Some(&mut definitions),
            Some(&mut repetitions),
            &mut values,
        )?;
        if count < rows.len() {
            return Err(ParquetError::EOF(
                "a column has fewer rows than its row group".to_owned(),
            ));
        }
        Ok(Self {
            definitions,
            repetitions,
            values,
        })
    }
}
