//! Turning one row group into rows.

use std::collections::BTreeMap;

use skysort_core::records::{Pen, Row};
use skysort_core::table::{Pin, Source, Table};

use super::column::{Column, too_large};
use super::entries::{Batch, Entries, Paged};
use super::footer::{Chunk, RowGroup};
use super::layout::Layout;
use super::page::{Allowance, ChunkSource, PAGES, Pages};
use super::slabs::Slabs;
use super::source::GroupBytes;
use super::values::{Pieces, Span};
use crate::Rows;
use crate::census::Counter;
use crate::parquet::convert::AMONG_TEXT;
use crate::parquet::datum::{Leaf, NULL_DATUM, number};
use crate::parquet::fault::{Fault, Result};
use crate::parquet::keys::KeyColumn;
use crate::transform::{Account, BadRow, Filter, SET_ASIDE};

/// What a column takes besides its pages: a batch of datums, and the part of a decompressor's
/// state that is ever touched.
const COLUMN_BYTES: u64 = 48 << 10;

/// A second reading asks for at most this much of a column at once, which S3 sends in about twice
/// the time that it takes to answer.
const MAX_REQUEST_BYTES: u64 = 4 << 20;

/// [`Slabs`] ask for about one usual page at once.
const SLAB_REQUEST_BYTES: u64 = 1 << 20;
/// With less for each column, a usual page would be expanded over eight times, and a larger worker costs less.
const MIN_SLAB_BYTES: u64 = 128 << 10;
/// More would gain little, and leave less for the largest page.
const MAX_SLAB_BYTES: u64 = 16 << 20;

/// No column has more datums ready, but a row may need none of them.
const MAX_BATCH_ROWS: u64 = 8 << 10;

const HAS_ROOM: &str = "a row has room for its datums";

/// Reads the row groups of one file.
pub(super) struct GroupReader<'a> {
    pub table: &'a Table,
    pub layout: &'a Layout,
    /// What to call the file in a message.
    pub name: &'a str,
    /// The file's path within the input.
    pub path: &'a str,
    /// The datums of the schema's last columns, which the file has from its folders.
    pub constants: &'a [Vec<u8>],
    pub memory_bytes: u64,
}

/// Where the rows of a file go, and what is noted of them on the way.
pub(super) struct Outlet<'a, 'b> {
    pub filter: Option<Filter>,
    pub counter: &'a mut Counter,
    pub account: &'a mut Account,
    pub rows: &'a mut Rows<'b>,
}

impl GroupReader<'_> {
    /// Whether `group` can be held, with room left for its pages.
    pub fn can_hold(&self, group: &RowGroup) -> bool {
        let stored = group.range.end - group.range.start;
        let overhead = COLUMN_BYTES * group.chunks.len() as u64;
        let at_worst = group
            .plain_bytes()
            .saturating_mul(2)
            .saturating_add(stored + overhead);
        stored <= self.memory_bytes / 4 || at_worst <= self.memory_bytes
    }

    /// How much of `chunk` a second reading asks for at once. Each column has its share of an
    /// eighth of the memory, so all use theirs up at the same pace.
    fn request_bytes(&self, group: &RowGroup, chunk: &Chunk) -> u64 {
        let share = (chunk.range.end - chunk.range.start) as f64
            / (group.range.end - group.range.start) as f64;
        ((share * self.memory_bytes as f64 / 8.0) as u64).clamp(1, MAX_REQUEST_BYTES)
    }

    /// Gives `outlet` the first `count` rows of `group`, whose bytes are in `source`.
    pub(super) fn read(
        &self,
        group: &RowGroup,
        source: GroupBytes,
        count: u64,
        outlet: &mut Outlet<'_, '_>,
    ) -> Result<()> {
        let (schema, needed) = (&self.layout.stored, self.layout.needed());
        let width = needed.iter().filter(|&&is_needed| is_needed).count() as u64;
        let source_bytes = match source {
            GroupBytes::Held { .. } => group.range.end - group.range.start,
            GroupBytes::Reread(_) => (group.chunks.iter())
                .map(|chunk| GroupBytes::window_bytes(self.request_bytes(group, chunk)))
                .sum(),
        };
        let limit = self
            .memory_bytes
            .saturating_sub(source_bytes + COLUMN_BYTES * width);
        let mut given = 0;
        let mut read = |slab_bytes: Option<u64>| {
            let allowance = Allowance::new(limit);
            let mut columns = Vec::new();
            for ((chunk, column), leaf) in group
                .chunks
                .iter()
                .zip(schema.descriptor.columns())
                .zip(schema.leaves())
            {
                let source = ChunkSource {
                    column: column.clone(),
                    chunk,
                    bytes: source.clone(),
                    request_bytes: slab_bytes.map_or(self.request_bytes(group, chunk), |_| {
                        (self.memory_bytes / 16).clamp(1, SLAB_REQUEST_BYTES)
                    }),
                };
                let entries: Option<Box<dyn Entries>> = match slab_bytes {
                    _ if !needed[columns.len()] => None,
                    Some(bytes) => Some(Box::new(Slabs::new(source, &allowance, bytes as usize))),
                    None => Some(Box::new(Paged::new(
                        leaf,
                        Pages::new(source, chunk.range.start, &allowance)?,
                    ))),
                };
                columns.push(entries.map(|entries| Column::new(leaf, entries)));
            }
            self.read_columns(group, &mut columns, count, &mut given, outlet)
        };
        let slab_bytes = limit / 4 * 3 / width.max(1);
        match read(None) {
            Err(Fault::Memory(PAGES, _)) if slab_bytes >= MIN_SLAB_BYTES => {
                read(Some(slab_bytes.min(MAX_SLAB_BYTES)))
            }
            outcome => outcome,
        }
    }

    /// Gives `outlet` the first `count` rows of the `columns` of `group`, apart from those that it has been
    /// `given` already.
    fn read_columns(
        &self,
        group: &RowGroup,
        columns: &mut [Option<Column<'_>>],
        count: u64,
        given: &mut u64,
        outlet: &mut Outlet<'_, '_>,
    ) -> Result<()> {
        let leaves = self.layout.own.descriptor.columns();
        let (mut done, mut keys) = (0, Pieces::default());
        loop {
            let row = group.first_row + done + 1;
            let mut ready = (if done < *given { *given } else { count } - done).min(MAX_BATCH_ROWS);
            for (column, leaf) in columns.iter_mut().zip(leaves) {
                let Some(column) = column else { continue };
                let place = || format!("column `{}`, near row {row}", leaf.path().string());
                let datums = column
                    .ready()
                    .map_err(|fault| self.explain(fault, group).at(&place()))?;
                if (datums == 0) != (done == group.rows) {
                    let fault = Fault::damaged("it does not have as many rows as its row group");
                    return Err(fault.at(&place()));
                }
                ready = ready.min(datums as u64);
            }
            if ready == 0 {
                return Ok(());
            }
            if done < *given {
                columns
                    .iter_mut()
                    .flatten()
                    .for_each(|column| _ = column.take(ready as usize));
            } else {
                self.assemble(columns, ready as usize, row, &mut keys, outlet)?;
                *given += ready;
            }
            done += ready;
        }
    }

    /// Gives `outlet` the next `count` rows, of which the `columns` have the datums ready.
    fn assemble(
        &self,
        columns: &mut [Option<Column<'_>>],
        count: usize,
        first_row: u64,
        keys: &mut Pieces,
        Outlet {
            filter,
            counter,
            account,
            rows,
        }: &mut Outlet<'_, '_>,
    ) -> Result<()> {
        let decoded =
            (columns.iter_mut()).map(|it| it.as_mut().map(|it| it.take(count)).unwrap_or_default());
        let whole = |datum: &Vec<u8>| {
            vec![
                Span {
                    start: 0,
                    size: datum.len() as u32
                };
                count
            ]
        };
        let spans = Vec::from_iter(self.constants.iter().map(whole));
        let constants =
            (self.constants.iter().zip(&spans)).map(|(bytes, spans)| Batch { bytes, spans });
        let mut batches = Vec::from_iter(decoded.chain(constants));
        let (mut retyped, mut misfits) = (Vec::new(), BTreeMap::new());
        for column in &self.layout.retyped {
            let leaf = Leaf::of(&self.layout.stored.descriptor.column(column.leaf));
            let datums = column.convert(batches[column.leaf], leaf, &mut misfits)?;
            retyped.push((column.leaf, Vec::from_iter(datums.spans()), datums.bytes));
        }
        for (leaf, spans, bytes) in &retyped {
            batches[*leaf] = Batch { bytes, spans };
        }
        let mut room = Vec::new();
        let datum_of = |column: &KeyColumn, index| {
            column
                .index
                .map_or(NULL_DATUM, |leaf| batches[leaf].datum(index).0)
        };
        // Appends the key of a row, if that satisfies the condition.
        let mut admit = |index, key: &mut Vec<u8>| {
            let mut is_kept = true;
            if let Some(filter) = filter {
                for (column, compared) in self.layout.compared.iter().enumerate() {
                    compared.fill(datum_of(&compared.column, index), filter, column)?;
                }
                is_kept = filter.holds().map_err(Fault::Refused)?;
            }
            // A row that the condition leaves out by its other columns need not fit.
            for column in &self.layout.retyped {
                let is_compared =
                    || (self.layout.compared.iter()).any(|it| it.column.index == Some(column.leaf));
                if let Some(fault) = misfits
                    .remove(&(index, column.leaf))
                    .filter(|_| is_kept || is_compared())
                {
                    return Err(fault);
                }
            }
            for column in self.layout.narrowed.iter().filter(|_| is_kept) {
                column.check(batches[column.index].datum(index).0, &mut room)?;
            }
            for column in self.layout.keys.iter().filter(|_| is_kept) {
                column.encode(datum_of(column, index), key)?;
            }
            for legacy in self.layout.legacy.iter().filter(|_| is_kept) {
                legacy.check(datum_of(&legacy.column, index))?;
            }
            Ok(is_kept)
        };
        // With a loop for each step, the processor works on several rows at once.
        let mut kept = Vec::with_capacity(count);
        keys.clear(usize::MAX);
        for index in 0..count {
            if account.deleted.has(first_row - 1 + index as u64) {
                account.sifted.deleted += 1;
                continue;
            }
            let start = keys.bytes.len();
            match admit(index, &mut keys.bytes) {
                Ok(true) => {
                    keys.end_piece();
                    kept.push(index);
                }
                Ok(false) => account.sifted.filtered += 1,
                Err(fault) => {
                    keys.bytes.truncate(start);
                    self.reject(first_row + index as u64, fault, account)?;
                }
            }
        }
        for (key, column) in self.layout.keys.iter().enumerate() {
            // Strings are as their writer declared them, though the sample may have had only nulls.
            let is_declared = |it: &Pin| it.source == Source::Assumed;
            if !counter.counts(key) || self.table.pin(&column.key.name).is_some_and(is_declared) {
                continue;
            }
            for &index in &kept {
                if let Some(text) = column.string(datum_of(column, index)) {
                    counter.add(key, text);
                    counter.locate(|| format!("{}, row {}", self.path, first_row + index as u64));
                }
            }
        }
        let sources = Vec::from_iter(self.layout.sources.iter().map(|&leaf| batches[leaf]));
        let mut start = Vec::from_iter(self.table.has_parquet.then_some(AMONG_TEXT));
        start.extend(self.layout.kept.id);
        let mut sizes = vec![start.len(); count];
        for source in &sources {
            (sizes.iter_mut().zip(source.spans))
                .for_each(|(size, span)| *size += span.size as usize);
        }
        let (start, start_bytes) = (number(&start).to_le_bytes(), start.len());
        keys.bytes.extend_from_slice(&[0; Pen::SLACK_BYTES]);
        for (index, key) in kept.into_iter().zip(keys.spans()) {
            if Row::HEADER_BYTES + key.size as usize + sizes[index] > Row::MAX_BYTES {
                return Err(too_large().at(&format!("row {}", first_row + index as u64)));
            }
            let mut pen = rows.begin(key.size as usize, sizes[index])?;
            pen.bytes(&keys.bytes[key.start as usize..], key.size as usize)
                .expect(HAS_ROOM);
            pen.block(&start, start_bytes).expect(HAS_ROOM);
            for source in &sources {
                let (bytes, size) = source.datum(index);
                pen.bytes(bytes, size).expect(HAS_ROOM);
            }
        }
        Ok(())
    }

    /// Sets aside the row with this `number` for its `fault`, if that is its own and the user allows it.
    #[cold]
    fn reject(&self, number: u64, fault: Fault, account: &mut Account) -> Result<()> {
        self.layout
            .keys
            .iter()
            .try_for_each(|key| key.check_for(&fault))?;
        match fault {
            Fault::Refused(reason) if self.table.edits.sets_aside => {
                let row = BadRow {
                    file: self.name,
                    line: Some(number),
                    offset: None,
                    reason: &reason,
                    bytes: None,
                };
                account
                    .reject(&row)
                    .map_err(|_| Fault::Memory("its bad rows are", 4 * self.memory_bytes))
            }
            Fault::Refused(reason) => Err(Fault::Refused(format!(
                "row {number}: {reason}. {SET_ASIDE}"
            ))),
            fault => Err(fault.at(&format!("row {number}"))),
        }
    }

    /// Turns the size of the page that did not fit into the memory that would do for all of
    /// `group`, if no column has a much larger page or dictionary.
    fn explain(&self, fault: Fault, group: &RowGroup) -> Fault {
        let Fault::Memory(what, page_bytes) = fault else {
            return fault;
        };
        let chunks = group.chunks.iter().map(|chunk| chunk.plain_bytes);
        if chunks
            .clone()
            .all(|plain_bytes| plain_bytes.saturating_mul(8) < page_bytes)
        {
            return Fault::damaged("a page is larger than its column");
        }
        let usual_page_bytes = page_bytes.max(1 << 20);
        let pages = chunks.map(|plain_bytes| plain_bytes.min(2 * usual_page_bytes) + COLUMN_BYTES);
        let needed = (pages.sum::<u64>() + page_bytes) * 4 / 3;
        Fault::Memory(what, needed.max(2 * self.memory_bytes))
    }
}
