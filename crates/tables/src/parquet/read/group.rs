//! Turning one row group into rows.

use std::collections::BTreeMap;

use parquet::schema::types::ColumnDescPtr;
use skysort_core::records::{Pen, Row};
use skysort_core::table::{Pin, Source, Table};

use super::column::{Column, too_large, uneven};
use super::compared::Compared;
use super::entries::{Batch, Paged};
use super::footer::{Chunk, RowGroup};
use super::layout::Layout;
use super::page::{Allowance, ChunkSource, PAGES, Pages};
use super::selection::{Held, Selection, Selector};
use super::slabs::Slabs;
use super::source::GroupBytes;
use super::steps::Steps;
use super::values::{Pieces, Span};
use crate::Rows;
use crate::census::Counter;
use crate::parquet::convert::AMONG_TEXT;
use crate::parquet::datum::{Entry, Leaf, NULL_DATUM, number};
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
    /// Those of each of its columns, once they have been needed.
    pub steps: Option<Vec<Option<Steps>>>,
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
        let needed = self.layout.needed();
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
        let (selection, held) = match self.select(group, &source, limit, outlet) {
            Ok(Some((selection, held))) => (Some(selection), held),
            Ok(None) | Err(Fault::Memory(..)) => (None, Vec::new()),
            Err(fault) => return Err(fault),
        };
        let selection = selection.as_ref();
        let (all, count) = selection.map_or((group.rows, count), |it| (it.count, it.count));
        outlet.account.sifted.filtered += group.rows - all;
        if all == 0 {
            return Ok(());
        }
        let (mut given, mut keys, mut numbers) = (0, Pieces::default(), Vec::new());
        let mut read = |slab_bytes, held: Vec<Held>| {
            let mut needed = needed.clone();
            held.iter().for_each(|it| needed[it.leaf] = false);
            let allowance =
                Allowance::new(limit.saturating_sub(held.iter().map(|it| it.bytes() as u64).sum()));
            let mut columns =
                self.open(group, (&source, &allowance, slab_bytes), &needed, selection)?;
            for held in held {
                let leaf = held.leaf;
                columns[leaf] = Some(Column::new(0, Box::new(held), None));
            }
            let (mut done, mut row) = (0, 0);
            loop {
                // An earlier reading has given the first rows.
                let most = if done < given { given } else { count } - done;
                let ready = self
                    .ready(group, &mut columns, (row, done == all))?
                    .min(most);
                numbers.clear();
                for _ in 0..ready {
                    row = selection.map_or(row, |it| it.next(row, true)) + 1;
                    numbers.push(group.first_row + row);
                }
                if ready == 0 {
                    return Ok(());
                } else if done < given {
                    (columns.iter_mut().flatten()).for_each(|it| _ = it.take(ready as usize));
                } else {
                    let is_judged = selection.is_some_and(|it| !it.has_doubts);
                    self.assemble(&mut columns, (&numbers, is_judged), &mut keys, outlet)?;
                    given += ready;
                }
                done += ready;
            }
        };
        let (has_held, slab_bytes) = (!held.is_empty(), limit / 4 * 3 / width.max(1));
        match read(None, held) {
            Err(Fault::Memory(PAGES, _)) if slab_bytes >= MIN_SLAB_BYTES => {
                read(Some(slab_bytes.min(MAX_SLAB_BYTES)), Vec::new())
            }
            Err(Fault::Memory(PAGES, _)) if has_held => read(None, Vec::new()),
            outcome => outcome,
        }
    }

    /// The rows of `group` that may satisfy the condition of `outlet`, and what is held of their compared columns, within
    /// this `limit` of memory. It gives nothing if each row must be judged by itself.
    fn select(
        &self,
        group: &RowGroup,
        source: &GroupBytes,
        limit: u64,
        outlet: &mut Outlet<'_, '_>,
    ) -> Result<Option<(Selection, Vec<Held>)>> {
        let Layout {
            compared, retyped, ..
        } = self.layout;
        let is_compared = |leaf| compared.iter().any(|it| it.column.index == Some(leaf));
        // Values that are read as text may be at fault whatever the condition says.
        let has_text =
            compared.iter().any(Compared::is_json) || retyped.iter().any(|it| is_compared(it.leaf));
        let Some(filter) =
            (outlet.filter.as_mut()).filter(|_| !has_text && group.rows <= limit / 2)
        else {
            return Ok(None);
        };
        let condition = filter.condition();
        let steps = (outlet.steps).get_or_insert_with(|| {
            Vec::from_iter(
                compared
                    .iter()
                    .enumerate()
                    .map(|(column, it)| it.steps(condition, column)),
            )
        });
        let needed = Vec::from_iter((0..group.chunks.len()).map(is_compared));
        let leaves = (0..needed.len()).filter(|&it| needed[it]);
        let mut selector = Selector::new(
            condition,
            (compared, steps),
            self.constants,
            (leaves, limit as usize / 8),
        );
        // A deleted row counts as that, whatever the condition says.
        let is_deleted = |row| outlet.account.deleted.has(group.first_row + row);
        let allowance = Allowance::new(limit / 2);
        let mut columns = self.open(group, (source, &allowance, None), &needed, None)?;
        loop {
            let done = selector.selection.rows;
            match (self.ready(group, &mut columns, (done, done == group.rows))?)
                .min(group.rows - done)
            {
                0 => return Ok(Some((selector.selection, selector.held))),
                ready => selector.add(&mut columns, ready as usize, is_deleted),
            }
        }
    }

    /// The `needed` columns of `group`, with the rows of any `selection`. They are read in slabs if those have a size.
    fn open<'c>(
        &self,
        group: &'c RowGroup,
        (bytes, allowance, slab_bytes): (&GroupBytes, &'c Allowance, Option<u64>),
        needed: &[bool],
        selection: Option<&'c Selection>,
    ) -> Result<Vec<Option<Column<'c>>>> {
        let open = |(chunk, column): (&'c Chunk, &ColumnDescPtr)| {
            let source = ChunkSource {
                column: column.clone(),
                chunk,
                bytes: bytes.clone(),
                request_bytes: slab_bytes.map_or(self.request_bytes(group, chunk), |_| {
                    (self.memory_bytes / 16).clamp(1, SLAB_REQUEST_BYTES)
                }),
            };
            let leaf = Leaf::of(column);
            if let Some(bytes) = slab_bytes {
                let slabs = Slabs::new(source, allowance, bytes as usize);
                return Ok(Column::new(leaf.depth, Box::new(slabs), selection));
            }
            let paged = Paged::new(leaf, Pages::new(source, chunk.range.start, allowance)?);
            Ok(
                match selection.filter(|it| it.is_sparse() && leaf.depth == 0) {
                    Some(sparse) => Column::new(0, Box::new(paged.selecting(sparse)), None),
                    None => Column::new(leaf.depth, Box::new(paged), selection),
                },
            )
        };
        let all = group
            .chunks
            .iter()
            .zip(self.layout.stored.descriptor.columns());
        (all.zip(needed)
            .map(|(it, is_needed)| is_needed.then(|| open(it)).transpose()))
        .collect()
    }

    /// How many datums all the `columns` of `group` have ready, from this `row` of it on. They must have none just if that
    /// `is_end`.
    fn ready(
        &self,
        group: &RowGroup,
        columns: &mut [Option<Column<'_>>],
        (row, is_end): (u64, bool),
    ) -> Result<u64> {
        let mut ready = MAX_BATCH_ROWS;
        for (column, leaf) in columns.iter_mut().zip(self.layout.own.descriptor.columns()) {
            let Some(column) = column else { continue };
            let datums = (column.ready())
                .and_then(|it| ((it == 0) == is_end).then_some(it).ok_or_else(uneven));
            let place = || {
                format!(
                    "column `{}`, near row {}",
                    leaf.path().string(),
                    group.first_row + row + 1
                )
            };
            ready =
                ready.min(datums.map_err(|fault| self.explain(fault, group).at(&place()))? as u64);
        }
        Ok(ready)
    }

    /// Gives `outlet` the rows with these `numbers`, of which the `columns` have the datums ready. They all satisfy its
    /// condition, if that `is_judged`.
    fn assemble(
        &self,
        columns: &mut [Option<Column<'_>>],
        (numbers, is_judged): (&[u64], bool),
        keys: &mut Pieces,
        Outlet {
            filter,
            counter,
            account,
            rows,
            ..
        }: &mut Outlet<'_, '_>,
    ) -> Result<()> {
        let count = numbers.len();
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
        // A last column that neither the file nor its folders have is that of the rows' numbers.
        let (mut numbered, mut number_spans) = (Pieces::default(), Vec::new());
        if batches.len() < self.layout.stored.descriptor.num_columns() {
            for number in numbers {
                let number = account.deleted.number_of(number - 1);
                Leaf::TOP_LEVEL.put_number(number, &mut numbered.bytes);
                numbered.end_piece();
            }
            number_spans.extend(numbered.spans());
            batches.push(Batch {
                bytes: &numbered.bytes,
                spans: &number_spans,
            });
        }
        let (mut retyped, mut misfits) = (Vec::new(), BTreeMap::new());
        for column in &self.layout.retyped {
            let leaf = Leaf::of(&self.layout.stored.descriptor.column(column.leaf));
            let datums = column.convert(batches[column.leaf], leaf, &mut misfits)?;
            retyped.push((column.leaf, Vec::from_iter(datums.spans()), datums.bytes));
        }
        for (leaf, spans, bytes) in &retyped {
            batches[*leaf] = Batch { bytes, spans };
        }
        for (leaf, outer) in &account.outers {
            let own = Leaf::of(&self.layout.own.descriptor.column(*leaf));
            for index in 0..count {
                if let Entry::Value(value) = own.take_entry(&mut batches[*leaf].datum(index).0) {
                    outer.check(value)?;
                }
            }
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
            if let Some(filter) = filter.as_mut().filter(|_| !is_judged) {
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
        for (index, &number) in numbers.iter().enumerate() {
            if account.deleted.has(number - 1) {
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
                    self.reject(number, fault, account)?;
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
                    counter.locate(|| format!("{}, row {}", self.path, numbers[index]));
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
                return Err(too_large().at(&format!("row {}", numbers[index])));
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
            Fault::Refused(reason) if self.table.edits.sets_aside && !self.table.is_search() => {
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
