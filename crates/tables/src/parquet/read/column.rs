//! Turning one column chunk into cells, a batch at a time.

use skysort_core::records::Row;

use super::page::Pages;
use super::values::{Pieces, Slot, Values, values};
use crate::parquet::fault::{Fault, Result};
use parquet::schema::types::ColumnDescPtr;

pub(super) struct Column<'a> {
    slot: Slot,
    pages: Pages<'a>,
    values: Box<dyn Values>,
    /// A batch. In a list, the start of the next cell may follow it.
    cells: Pieces,
    /// How many of the batch have been used.
    used: usize,
}

/// The fault of a row that is too large to sort.
#[cold]
pub(super) fn too_large() -> Fault {
    Fault::Refused(format!(
        "a row and its key are larger than {} MiB, which is the limit",
        Row::MAX_BYTES >> 20
    ))
}

impl<'a> Column<'a> {
    pub fn new(column: ColumnDescPtr, pages: Pages<'a>) -> Self {
        let slot = Slot::default();
        Self {
            values: values(column, slot.clone()),
            slot,
            pages,
            cells: Pieces::default(),
            used: 0,
        }
    }

    /// How many cells are ready, which is 0 only at the end of the chunk.
    pub fn ready(&mut self) -> Result<usize> {
        if self.used == self.cells.count() {
            self.cells.drop_pieces();
            self.cells.bytes.shrink_to(32 << 10);
            self.used = 0;
            self.refill()?;
        }
        Ok(self.cells.count() - self.used)
    }

    /// Uses the next `count` cells. Gives the bytes that they are in, and their bounds.
    pub fn take(&mut self, count: usize) -> (&[u8], &[u32]) {
        self.used += count;
        (
            &self.cells.bytes,
            &self.cells.bounds[self.used - count..=self.used],
        )
    }

    fn refill(&mut self) -> Result<()> {
        while self.cells.count() == 0 {
            if self.values.fill(&mut self.cells)? {
                continue;
            }
            let Some(page) = self.pages.next()? else {
                if !self.cells.bytes.is_empty() {
                    self.cells.bytes.push(0);
                    self.cells.end_piece();
                }
                break;
            };
            *self.slot.0.lock().expect("no reader panics") = Some(page);
        }
        Ok(())
    }
}
