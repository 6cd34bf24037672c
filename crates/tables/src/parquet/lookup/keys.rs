//! Holding a file's statistics and values against the wanted keys.
//!
//! Each is encoded as the key that a sort would make of it, so nothing here knows a type or a direction. No row's key is
//! below the least values of its columns, end to end, nor above the greatest.

use std::ops::Range;

use parquet::basic::ColumnOrder;
use parquet::data_type::{AsBytes, DataType};
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData, RowGroupMetaData};
use parquet::file::page_index::column_index::ColumnIndexMetaData as Index;
use parquet::file::page_index::index_reader::decode_column_index;
use parquet::schema::types::ColumnDescriptor;
use skysort_core::dataset::KeyBounds;
use skysort_core::table::{Table, key};

use super::Stretch;
use super::leaf::{Entries, for_type};
use crate::parquet::by_id::renamed;
use crate::parquet::datum::{Leaf, number, number_bytes};
use crate::parquet::fault::{Fault, Result, guarded};
use crate::parquet::keys::{KeyColumn, has_own_order};
use crate::parquet::meaning::Meaning;
use crate::parquet::schema::{CREATED_BY, Schema};

/// The least and the greatest key that one column has in some rows, if they are known.
type Span = Option<[Vec<u8>; 2]>;

/// The wanted keys, and where one file has its own.
pub(super) struct Keys {
    bounds: KeyBounds,
    /// What each key starts with, if the file lies in a result's partition.
    partition: Vec<u8>,
    columns: Vec<Column>,
}

struct Column {
    key: KeyColumn,
    /// Whether its statistics are in the order of the key.
    has_statistics: bool,
}

impl Keys {
    /// For the file of `table` that has this `name` and `footer`.
    pub fn new(
        table: &Table,
        name: &str,
        footer: &ParquetMetaData,
        bounds: &KeyBounds,
    ) -> Result<Self> {
        let file = footer.file_metadata();
        let schema = renamed(Schema::of_file(file)?, table.target.as_deref())?;
        let column = |key: KeyColumn| {
            let has_statistics = key.index.is_some_and(|leaf| {
                let column = schema.descriptor.column(leaf);
                let field = column.self_type();
                // Other writers leave NaN out of their bounds.
                let is_float = matches!(Meaning::of(field), Meaning::Float { .. });
                let is_defined =
                    matches!(file.column_order(leaf), ColumnOrder::TYPE_DEFINED_ORDER(_));
                has_own_order(field, key.key.key_type)
                    && Meaning::of(field) != Meaning::Int96
                    && (file.created_by() == Some(CREATED_BY) || is_defined && !is_float)
            });
            Column {
                key,
                has_statistics,
            }
        };
        let columns = KeyColumn::all(table, &schema).into_iter();
        let stray = || Fault::Refused("it is in no partition's folder".to_owned());
        Ok(Self {
            bounds: bounds.clone(),
            partition: table.key_of_folder(name).ok_or_else(stray)?,
            columns: columns.skip(table.partitions.len()).map(column).collect(),
        })
    }

    /// The leaves that hold the keys.
    pub fn leaves(&self) -> impl Iterator<Item = usize> {
        self.columns.iter().filter_map(|it| it.key.index)
    }

    /// Whether the statistics of `group` allow for a wanted key.
    pub fn may_be_in(&self, group: &RowGroupMetaData) -> bool {
        let spans = Vec::from_iter(self.columns.iter().map(|it| it.span_in(group)));
        self.overlap(spans.iter())
    }

    /// The rows of `stretch` from the first page that can have a wanted key to the last. It has its indexes.
    pub fn rows_by_index(&self, stretch: &Stretch<'_>) -> Result<Range<usize>> {
        let pages = self.columns.iter().map(|it| it.spans_of_pages(stretch));
        let pages = pages.collect::<Result<Vec<_>>>()?;
        // The columns' pages need not start at the same rows.
        let mut cuts = Vec::from_iter(pages.iter().flatten().map(|it| it.0));
        cuts.extend([0, stretch.rows.end]);
        cuts.sort_unstable();
        cuts.dedup();
        let may_hold = |rows: &Range<usize>| {
            self.overlap(pages.iter().map(|pages| {
                let page = pages.iter().rfind(|it| it.0 <= rows.start);
                page.map_or(&None, |it| &it.1)
            }))
        };
        Ok(hull(
            cuts.windows(2).map(|it| it[0]..it[1]).filter(may_hold),
        ))
    }

    /// The rows of `stretch` from the first wanted one to the last. It has the pages of its keys.
    pub fn rows_by_value(&self, stretch: &Stretch<'_>) -> Result<Range<usize>> {
        let mut columns = Vec::new();
        for Column { key, .. } in &self.columns {
            let mut keys = Vec::new();
            match key
                .index
                .map(|leaf| (leaf, stretch.group.column(leaf).column_type()))
            {
                Some((leaf, physical)) => {
                    for_type!(physical, encode_all(key, stretch, leaf, &mut keys))?
                }
                None => stretch.rows.clone().for_each(|_| key::null(&mut keys)),
            }
            columns.push(keys);
        }
        let (mut unread, mut whole) =
            (Vec::from_iter(columns.iter().map(|it| &it[..])), Vec::new());
        let is_wanted = |_: &usize| {
            whole.clone_from(&self.partition);
            for (column, rest) in self.columns.iter().zip(&mut unread) {
                let own;
                (own, *rest) = rest.split_at(key::first_column_bytes(&column.key.key, rest));
                whole.extend_from_slice(own);
            }
            self.bounds.contain(&whole)
        };
        Ok(hull(
            stretch
                .rows
                .clone()
                .filter(is_wanted)
                .map(|row| row..row + 1),
        ))
    }

    /// Whether rows can have a wanted key, if each column has its one of the `spans` in them.
    fn overlap<'a>(&self, spans: impl Iterator<Item = &'a Span>) -> bool {
        let (mut first, mut last) = (self.partition.clone(), self.partition.clone());
        for [least, greatest] in spans.map_while(Option::as_ref) {
            first.extend(least);
            last.extend(greatest);
        }
        self.bounds.overlap(&first, &last)
    }
}

impl Column {
    fn span_in(&self, group: &RowGroupMetaData) -> Span {
        let Some(leaf) = self.key.index else {
            return Some([null(), null()]);
        };
        let chunk = group.column(leaf);
        let statistics = chunk.statistics().filter(|_| self.has_statistics)?;
        let nulls = statistics.null_count_opt();
        let extremes = match nulls == Some(chunk.num_values() as u64) {
            true => None,
            false => Some([statistics.min_bytes_opt()?, statistics.max_bytes_opt()?]),
        };
        self.span(chunk, extremes, nulls != Some(0))
    }

    /// The first row and the span of each page. Without an index, the row group counts as one page.
    fn spans_of_pages(&self, stretch: &Stretch<'_>) -> Result<Vec<(usize, Span)>> {
        let indexed = self
            .key
            .index
            .filter(|_| self.has_statistics)
            .and_then(|leaf| {
                let chunk = stretch.group.column(leaf);
                Some((
                    chunk,
                    chunk.column_index_range()?,
                    stretch.offsets[leaf].as_ref()?,
                ))
            });
        let Some((chunk, range, offsets)) = indexed else {
            return Ok(vec![(0, self.span_in(stretch.group))]);
        };
        guarded(|| {
            let index = decode_column_index(&stretch.pages.get(range)?, chunk.column_type())?;
            let pages = offsets.page_locations().iter().enumerate();
            Ok(Vec::from_iter(pages.map(|(number, page)| {
                let has_nulls = index.null_count(number) != Some(0);
                let span = self.span(chunk, extremes(&index, number), has_nulls);
                (page.first_row_index as usize, span)
            })))
        })
    }

    /// The span of rows whose plain values lie within `extremes`. Without those, all are null.
    fn span(
        &self,
        chunk: &ColumnChunkMetaData,
        extremes: Option<[&[u8]; 2]>,
        has_nulls: bool,
    ) -> Span {
        let mut keys = Vec::from_iter((has_nulls || extremes.is_none()).then(null));
        for value in extremes.into_iter().flatten() {
            let mut key = Vec::new();
            encode(
                &self.key,
                chunk.column_descr(),
                value,
                &mut Vec::new(),
                &mut key,
            )
            .ok()?;
            keys.push(key);
        }
        Some([keys.iter().min()?.clone(), keys.iter().max()?.clone()])
    }
}

fn null() -> Vec<u8> {
    let mut encoded = Vec::new();
    key::null(&mut encoded);
    encoded
}

/// From the start of the first of some `ranges` to the end of the last.
fn hull(ranges: impl Iterator<Item = Range<usize>>) -> Range<usize> {
    ranges
        .reduce(|all, next| all.start..next.end)
        .unwrap_or(0..0)
}

/// The least and the greatest plain value of a `page`, unless it has only nulls.
fn extremes(index: &Index, page: usize) -> Option<[&[u8]; 2]> {
    macro_rules! of {
        ($typed:ident) => {
            Some([
                $typed.min_value(page)?.as_bytes(),
                $typed.max_value(page)?.as_bytes(),
            ])
        };
    }
    match index {
        Index::BOOLEAN(it) => of!(it),
        Index::INT32(it) => of!(it),
        Index::INT64(it) => of!(it),
        Index::INT96(it) => of!(it),
        Index::FLOAT(it) => of!(it),
        Index::DOUBLE(it) => of!(it),
        Index::BYTE_ARRAY(it) | Index::FIXED_LEN_BYTE_ARRAY(it) => of!(it),
    }
}

/// Appends to `out` the `key` of each row of `stretch`, which is in this `leaf`.
fn encode_all<T: DataType>(
    key: &KeyColumn,
    stretch: &Stretch<'_>,
    leaf: usize,
    out: &mut Vec<u8>,
) -> Result<()> {
    let entries = guarded(|| Entries::<T>::read(stretch, leaf))?;
    let column = stretch.group.column(leaf).column_descr();
    let (mut values, mut datum) = (entries.values.iter(), Vec::new());
    for row in 0..stretch.rows.len() {
        let is_null = (entries.definitions.get(row)).is_some_and(|&it| it < column.max_def_level());
        match (!is_null).then(|| values.next()).flatten() {
            Some(value) => encode(key, column, value.as_bytes(), &mut datum, out)?,
            None => key::null(out),
        }
    }
    Ok(())
}

/// Appends to `out` the `key` of a plain `value` of `column`, by way of its `datum`.
fn encode(
    key: &KeyColumn,
    column: &ColumnDescriptor,
    value: &[u8],
    datum: &mut Vec<u8>,
    out: &mut Vec<u8>,
) -> Result<()> {
    datum.clear();
    match number_bytes(column.physical_type()) {
        Some(_) => Leaf::of(column).put_number(number(value), datum),
        None => Leaf::of(column).put_bytes(value, datum),
    }
    key.encode(datum, out)
}
