//! Finding the rows of a Parquet file that have some keys, and fetching only their pages.
//!
//! Statistics rule out row groups, and the page index rules out pages. The key columns of what is left give the rows.
//! Each step takes one round of requests.

mod excerpt;
mod fetched;
mod keys;
mod leaf;

use std::ops::Range;
use std::sync::Arc;

use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{ParquetMetaData, ParquetMetaDataReader, RowGroupMetaData};
use parquet::file::page_index::index_reader::decode_offset_index;
use parquet::file::page_index::offset_index::{OffsetIndexMetaData, PageLocation};
use skysort_core::dataset::KeyBounds;
use skysort_core::table::Table;

pub(crate) use self::fetched::Fetched;
pub use self::fetched::Source;
use self::keys::Keys;
use super::fault::{Fault, Result, guarded};
use super::read::footer_bytes;
use super::write::PAGE_ROWS;
use crate::Error;

/// Pages that come to no more than this are fetched with those of the keys, which saves a round of requests.
const EAGER_BYTES: u64 = 1 << 20;

/// The text of about so many values fits in what a thread may print ahead of its turn.
const SHARE_VALUES: usize = 1_300_000;

/// What one thread prints: a row group, or some pages' worth of rows if it has many columns.
pub struct Share {
    group: usize,
    rows: Range<usize>,
}

/// A file whose footer has been read, and the keys that are wanted of it.
pub(crate) struct Lookup {
    pub file: Arc<dyn Source>,
    pub footer: ParquetMetaData,
    /// Nothing if all rows are wanted.
    keys: Option<Keys>,
}

/// Consecutive rows of one row group.
pub(crate) struct Stretch<'a> {
    pub group: &'a RowGroupMetaData,
    pub rows: Range<usize>,
    /// Where the pages of each leaf lie, if the file says so and only some are needed.
    pub offsets: Vec<Option<OffsetIndexMetaData>>,
    /// The pages that have those rows.
    pub pages: Fetched,
}

impl Lookup {
    pub fn new(
        table: &Table,
        file: Arc<dyn Source>,
        bounds: &KeyBounds,
    ) -> std::result::Result<Self, Error> {
        let open = || {
            let last = |bytes: u64| file.read(file.bytes().saturating_sub(bytes)..file.bytes());
            let end = last(footer_bytes(&last(FOOTER_SIZE as u64)?)?)?;
            let footer = guarded(|| ParquetMetaDataReader::new().parse_and_finish(&end))?;
            let keys = (!bounds.are_open()).then(|| Keys::new(table, file.name(), &footer, bounds));
            Result::Ok((keys.transpose()?, footer))
        };
        let (keys, footer) = open().map_err(|fault| fault.of_file(file.name()))?;
        Ok(Self { file, footer, keys })
    }

    /// The shares of the row groups that can have a wanted row, in order.
    pub fn shares(&self) -> Vec<Share> {
        let may_hold =
            |group: &RowGroupMetaData| self.keys.as_ref().is_none_or(|it| it.may_be_in(group));
        let groups = self.footer.row_groups().iter().enumerate();
        let shares = groups
            .filter(|it| may_hold(it.1))
            .flat_map(|(group, stored)| {
                let (rows, chunks) = (stored.num_rows() as usize, stored.columns());
                // Each share would fetch the indexes again for a look-up, and all the pages if there is no index.
                let step = match self.keys.is_none()
                    && chunks.iter().all(|it| it.offset_index_range().is_some())
                {
                    true => (SHARE_VALUES / chunks.len().max(1) / PAGE_ROWS).max(1) * PAGE_ROWS,
                    false => usize::MAX,
                };
                let share = move |start: usize| Share {
                    group,
                    rows: start..rows.min(start.saturating_add(step)),
                };
                (0..rows).step_by(step).map(share)
            });
        shares.collect()
    }

    /// How many rows of the file come before the row group of `share`.
    pub fn rows_before(&self, share: &Share) -> u64 {
        let groups = &self.footer.row_groups()[..share.group];
        groups.iter().map(|it| it.num_rows() as u64).sum()
    }

    /// The rows of `share` from its first wanted one to its last, if it has any. If the file is sorted, all of them are
    /// wanted.
    pub fn stretch(&self, share: Share) -> std::result::Result<Option<Stretch<'_>>, Error> {
        self.find(share)
            .map_err(|fault| fault.of_file(self.file.name()))
    }

    fn find(&self, Share { group, rows }: Share) -> Result<Option<Stretch<'_>>> {
        let group = self.footer.row_group(group);
        let (chunks, is_whole) = (group.columns(), rows.len() as i64 == group.num_rows());
        let mut stretch = Stretch {
            group,
            rows,
            offsets: vec![None; chunks.len()],
            pages: Fetched::new(&self.file),
        };
        if self.keys.is_some() || !is_whole {
            let of_offsets = chunks.iter().map(|it| it.offset_index_range());
            let of_bounds = self
                .keys
                .iter()
                .flat_map(Keys::leaves)
                .map(|it| chunks[it].column_index_range());
            stretch.pages.add(of_offsets.chain(of_bounds).flatten())?;
            for (offsets, chunk) in stretch.offsets.iter_mut().zip(chunks) {
                let stored = chunk.offset_index_range().map(|it| stretch.pages.get(it));
                *offsets = guarded(|| stored.map(|it| decode_offset_index(&it?)).transpose())?;
            }
        }
        if let Some(keys) = &self.keys {
            stretch.rows = keys.rows_by_index(&stretch)?;
            if !stretch.rows.is_empty() {
                let all = stretch.ranges(0..group.num_columns())?;
                let bytes: u64 = all.iter().map(|it| it.end.saturating_sub(it.start)).sum();
                let first = if bytes <= EAGER_BYTES {
                    all
                } else {
                    stretch.ranges(keys.leaves())?
                };
                stretch.pages.add(first)?;
                stretch.rows = keys.rows_by_value(&stretch)?;
            }
        }
        if stretch.rows.is_empty() {
            return Ok(None);
        }
        stretch.pages.add(stretch.ranges(0..group.num_columns())?)?;
        Ok(Some(stretch))
    }
}

impl Stretch<'_> {
    /// The pages in which these `leaves` have its rows, and their dictionaries.
    fn ranges(&self, leaves: impl Iterator<Item = usize>) -> Result<Vec<Range<u64>>> {
        let mut ranges = Vec::new();
        for leaf in leaves {
            let (start, bytes) = guarded(|| Ok(self.group.column(leaf).byte_range()))?;
            let Some(pages) = self.offsets[leaf].as_ref().map(|it| it.page_locations()) else {
                ranges.push(start..start + bytes);
                continue;
            };
            let start_of_page = |number| {
                pages
                    .get(number)
                    .map_or(start + bytes, |it: &PageLocation| it.offset as u64)
            };
            let up_to = |row| pages.partition_point(|it| it.first_row_index as usize <= row);
            let first = up_to(self.rows.start).checked_sub(1);
            let first = first.ok_or_else(|| Fault::damaged("its page index lacks some rows"))?;
            ranges.push(start..start_of_page(0));
            ranges.push(start_of_page(first)..start_of_page(up_to(self.rows.end - 1)));
        }
        Ok(ranges)
    }
}
