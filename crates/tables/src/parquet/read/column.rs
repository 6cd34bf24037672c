//! Turning one column chunk into datums, a batch at a time.

use skysort_core::records::Row;

use super::page::{DataPage, Pages};
use super::values::Pieces;
use crate::parquet::datum::Leaf;
use crate::parquet::fault::{Fault, Result};

/// A batch ends at either of these, so that the batches of all columns stay in the cache.
const BATCH_CELLS: usize = 256;
const BATCH_BYTES: usize = 8 << 10;

pub(super) struct Column<'a> {
    leaf: Leaf,
    pages: Pages<'a>,
    page: Option<DataPage>,
    /// A batch. In a list, the start of the next datum may follow it.
    datums: Pieces,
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
    pub fn new(leaf: Leaf, pages: Pages<'a>) -> Self {
        Self {
            leaf,
            pages,
            page: None,
            datums: Pieces::default(),
            used: 0,
        }
    }

    /// How many datums are ready, which is 0 only at the end of the chunk.
    pub fn ready(&mut self) -> Result<usize> {
        if self.used == self.datums.count() {
            self.datums.drop_pieces();
            self.datums.bytes.shrink_to(4 * BATCH_BYTES);
            self.used = 0;
            self.refill()?;
        }
        Ok(self.datums.count() - self.used)
    }

    /// Uses the next `count` datums. Gives the bytes that they are in, and their bounds.
    pub fn take(&mut self, count: usize) -> (&[u8], &[u32]) {
        self.used += count;
        (
            &self.datums.bytes,
            &self.datums.bounds[self.used - count..=self.used],
        )
    }

    fn refill(&mut self) -> Result<()> {
        while self.datums.count() == 0 {
            match &mut self.page {
                Some(page) if page.left > 0 && self.leaf.depth == 0 => {
                    fill_flat(page, self.leaf, &self.pages.dictionary, &mut self.datums)?;
                }
                Some(page) if page.left > 0 => {
                    fill_lists(page, self.leaf, &self.pages.dictionary, &mut self.datums)?;
                }
                _ => {
                    self.page = None;
                    self.page = self.pages.next()?;
                    if self.page.is_none() {
                        if !self.datums.bytes.is_empty() {
                            end_list(&mut self.datums);
                        }
                        break;
                    }
                }
            }
        }
        Ok(())
    }
}

fn fill_flat(
    page: &mut DataPage,
    leaf: Leaf,
    dictionary: &Pieces,
    datums: &mut Pieces,
) -> Result<()> {
    for _ in 0..BATCH_CELLS.min(page.left as usize) {
        copy_entry(page, leaf, dictionary, &mut datums.bytes)?;
        datums.end_piece();
        if datums.bytes.len() >= BATCH_BYTES {
            break;
        }
    }
    if datums.bytes.len() > BATCH_BYTES + Row::MAX_BYTES {
        return Err(too_large());
    }
    Ok(())
}

/// A datum ends only when the next begins, which may be in a later page.
fn fill_lists(
    page: &mut DataPage,
    leaf: Leaf,
    dictionary: &Pieces,
    datums: &mut Pieces,
) -> Result<()> {
    while page.left > 0 && (datums.count() == 0 || datums.bytes.len() < BATCH_BYTES) {
        match (page.repetitions.next()?, datums.bytes.len()) {
            (0, 0) => {}
            (0, _) => end_list(datums),
            (_, bytes) if bytes > Row::MAX_BYTES => return Err(too_large()),
            (level, 1..) if level <= leaf.depth.into() => datums.bytes.push(level as u8),
            _ => return Err(Fault::damaged("a repetition level is out of range")),
        }
        copy_entry(page, leaf, dictionary, &mut datums.bytes)?;
    }
    Ok(())
}

fn end_list(datums: &mut Pieces) {
    datums.bytes.push(0);
    datums.end_piece();
}

#[inline(always)]
fn copy_entry(
    page: &mut DataPage,
    leaf: Leaf,
    dictionary: &Pieces,
    out: &mut Vec<u8>,
) -> Result<()> {
    page.left -= 1;
    let level = page.definitions.next()?;
    match level.cmp(&leaf.defined.into()) {
        std::cmp::Ordering::Equal => return page.values.copy_next(leaf, dictionary, out),
        std::cmp::Ordering::Less => out.push(level as u8),
        std::cmp::Ordering::Greater => {
            return Err(Fault::damaged("a definition level is out of range"));
        }
    }
    Ok(())
}
