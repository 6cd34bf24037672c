//! Turning one row group into rows.

use skysort_core::records::Row;

use super::column::{Column, too_large};
use super::footer::{Chunk, RowGroup};
use super::page::{Allowance, Pages};
use super::source::GroupBytes;
use super::values::Pieces;
use super::window::Window;
use crate::Rows;
use crate::census::Counter;
use crate::parquet::datum::append;
use crate::parquet::fault::{Fault, Result};
use crate::parquet::keys::KeyColumn;
use crate::parquet::schema::Schema;

/// What a column takes besides its pages: a batch of datums, and the part of a decompressor's
/// state that is ever touched.
const COLUMN_BYTES: u64 = 48 << 10;

/// A second reading asks for at most this much of a column at once, which S3 sends in about twice
/// the time that it takes to answer.
const MAX_REQUEST_BYTES: u64 = 4 << 20;

/// Reads the row groups of one file.
pub(in crate::parquet) struct GroupReader<'a> {
    pub schema: &'a Schema,
    pub keys: &'a [KeyColumn],
    /// The names of the columns whose strings no writer declared to be text.
    pub guessed: &'a [String],
    /// The file's path within the input.
    pub path: &'a str,
    /// The datums of the schema's last columns, which the file has from its folders.
    pub constants: &'a [Vec<u8>],
    pub memory_bytes: u64,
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

    /// Gives `rows` the first `count` rows of `group`, whose bytes are in `source`.
    pub(super) fn read(
        &self,
        group: &RowGroup,
        source: GroupBytes,
        count: u64,
        counter: &mut Counter,
        rows: &mut Rows<'_>,
    ) -> Result<()> {
        let leaves = self.schema.descriptor.columns();
        let width = leaves.len() as u64;
        let source_bytes = match source {
            GroupBytes::Held { .. } => group.range.end - group.range.start,
            GroupBytes::Reread(_) => (group.chunks.iter())
                .map(|chunk| GroupBytes::window_bytes(self.request_bytes(group, chunk)))
                .sum(),
        };
        let allowance = Allowance::new(
            self.memory_bytes
                .saturating_sub(source_bytes + COLUMN_BYTES * width),
        );
        let mut columns = Vec::new();
        for ((chunk, column), leaf) in group.chunks.iter().zip(leaves).zip(self.schema.leaves()) {
            let window = Window::new(
                source.clone(),
                chunk.range.clone(),
                self.request_bytes(group, chunk),
            );
            columns.push(Column::new(
                leaf,
                Pages::new(column.clone(), chunk, window, &allowance)?,
            ));
        }

        let (mut done, mut buffers) = (0, Default::default());
        loop {
            let row = group.first_row + done + 1;
            let mut ready = count - done;
            for (column, leaf) in columns.iter_mut().zip(leaves) {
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
            self.assemble(
                &mut columns,
                ready as usize,
                row,
                &mut buffers,
                counter,
                rows,
            )?;
            done += ready;
        }
    }

    /// Gives `rows` the next `count` rows, of which the `columns` have the datums ready.
    fn assemble(
        &self,
        columns: &mut [Column<'_>],
        count: usize,
        first_row: u64,
        [keys, payloads]: &mut [Pieces; 2],
        counter: &mut Counter,
        rows: &mut Rows<'_>,
    ) -> Result<()> {
        let datums: Vec<_> = columns
            .iter_mut()
            .map(|column| column.take(count))
            .collect();
        let place = |index, fault: Fault| fault.at(&format!("row {}", first_row + index as u64));
        let datum_of = |column: &KeyColumn, index: usize| match datums.get(column.index) {
            Some((bytes, bounds)) => &bytes[bounds[index] as usize..],
            None => &self.constants[column.index - datums.len()][..],
        };
        // With a loop for each step, the processor works on several rows at once.
        for (key, column) in self.keys.iter().enumerate() {
            let is_folder = column.index >= datums.len();
            let is_guess = is_folder || self.guessed.contains(&column.key.name);
            if !is_guess || !counter.counts(key) {
                continue;
            }
            for index in 0..count {
                if let Some(text) = column.string(datum_of(column, index)) {
                    counter.add(key, text);
                    counter.locate(|| format!("{}, row {}", self.path, first_row + index as u64));
                }
            }
        }
        keys.drop_pieces();
        for index in 0..count {
            for column in self.keys {
                let datum = datum_of(column, index);
                (column.encode(datum, &mut keys.bytes)).map_err(|fault| place(index, fault))?;
            }
            keys.end_piece();
        }
        payloads.drop_pieces();
        for index in 0..count {
            payloads.bytes.extend_from_slice(&self.schema.id);
            for (bytes, bounds) in &datums {
                let (start, end) = (bounds[index] as usize, bounds[index + 1] as usize);
                append(&mut payloads.bytes, &bytes[start..], end - start);
            }
            for datum in self.constants {
                payloads.bytes.extend_from_slice(datum);
            }
            payloads.end_piece();
        }
        for (index, (key, payload)) in keys.iter().zip(payloads.iter()).enumerate() {
            let row = Row { key, payload };
            if row.bytes() > Row::MAX_BYTES {
                return Err(place(index, too_large()));
            }
            rows.push(row)?;
        }
        Ok(())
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
