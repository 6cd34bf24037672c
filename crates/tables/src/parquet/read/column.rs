//! Turning one column chunk into datums, a batch at a time.

use skysort_core::records::Row;

use super::entries::{Batch, Entries};
use super::selection::Selection;
use super::values::{BATCH_BYTES, BATCH_ENTRIES, Pieces, Span};
use crate::parquet::datum::append;
use crate::parquet::fault::{Fault, Result};

pub(super) struct Column<'a> {
    entries: Box<dyn Entries + 'a>,
    /// Outside lists, each entry is a datum.
    lists: Option<Lists>,
    /// How many datums of the batch have been used.
    used: usize,
    picked: Option<Picked<'a>>,
}

/// The datums of a batch whose rows are selected.
struct Picked<'a> {
    selection: &'a Selection,
    /// The row that follows the batch.
    row: u64,
    spans: Vec<Span>,
}

/// A batch of the datums of a leaf that is in a list.
#[derive(Default)]
struct Lists {
    depth: u8,
    /// The start of the next datum may follow them.
    datums: Pieces,
    spans: Vec<Span>,
    /// How many of the batch of entries are in those.
    joined: usize,
}

/// The fault of a row that is too large to sort.
#[cold]
pub(super) fn too_large() -> Fault {
    Fault::Refused(format!(
        "a row and its key are larger than {} MiB, which is the limit",
        Row::MAX_BYTES >> 20
    ))
}

#[cold]
pub(super) fn uneven() -> Fault {
    Fault::damaged("it does not have as many rows as its row group")
}

impl<'a> Column<'a> {
    /// The datums of the `entries` of a leaf with this `depth`, or only those of the rows in a `selection`.
    pub fn new(
        depth: u8,
        entries: Box<dyn Entries + 'a>,
        selection: Option<&'a Selection>,
    ) -> Self {
        Self {
            entries,
            lists: (depth > 0).then(|| Lists {
                depth,
                ..Lists::default()
            }),
            used: 0,
            picked: selection.map(|selection| Picked {
                selection,
                row: 0,
                spans: Vec::new(),
            }),
        }
    }

    /// How many datums are ready, which is 0 only at the end of the chunk.
    pub fn ready(&mut self) -> Result<usize> {
        while self.used == self.batch().spans.len() {
            self.used = 0;
            match &mut self.lists {
                Some(lists) => lists.refill(&mut *self.entries)?,
                None => self.entries.refill()?,
            }
            let all = self
                .lists
                .as_ref()
                .map_or(self.entries.batch().0.spans, |it| &it.spans);
            if let Some(Picked {
                selection,
                row,
                spans,
            }) = &mut self.picked
            {
                all.clone_into(spans);
                let mut count = 0;
                for &span in all {
                    spans[count] = span;
                    count += usize::from(selection.has(*row));
                    *row += 1;
                }
                spans.truncate(count);
                if *row > selection.rows || all.is_empty() && *row < selection.rows {
                    return Err(uneven());
                }
            }
            if all.is_empty() {
                break;
            }
        }
        Ok(self.batch().spans.len() - self.used)
    }

    /// Uses the next `count` datums.
    pub fn take(&mut self, count: usize) -> Batch<'_> {
        self.used += count;
        self.last(count).0
    }

    /// The last `count` datums that were used, and their [codes](Entries::codes) if they have any.
    pub fn last(&self, count: usize) -> (Batch<'_>, &[u32]) {
        let (Batch { bytes, spans }, range) = (self.batch(), self.used - count..self.used);
        let codes = self
            .entries
            .codes()
            .get(range.clone())
            .filter(|_| self.lists.is_none());
        (
            Batch {
                bytes,
                spans: &spans[range],
            },
            codes.unwrap_or_default(),
        )
    }

    fn batch(&self) -> Batch<'_> {
        let all = match &self.lists {
            Some(Lists { datums, spans, .. }) => Batch {
                bytes: &datums.bytes,
                spans,
            },
            None => self.entries.batch().0,
        };
        Batch {
            spans: self.picked.as_ref().map_or(all.spans, |it| &it.spans),
            ..all
        }
    }
}

impl Lists {
    /// A datum ends only when the next begins, which may be in a later page.
    fn refill(&mut self, entries: &mut dyn Entries) -> Result<()> {
        let datums = &mut self.datums;
        datums.drop_pieces();
        datums.bytes.shrink_to(4 * BATCH_BYTES);
        let is_full = |datums: &Pieces| {
            datums.count() >= BATCH_ENTRIES
                || datums.count() > 0 && datums.bytes.len() >= BATCH_BYTES
        };
        while !is_full(datums) {
            if self.joined == entries.batch().0.spans.len() {
                self.joined = 0;
                entries.refill()?;
            }
            let (batch, repetitions) = entries.batch();
            if batch.spans.is_empty() {
                end_list(datums);
                break;
            }
            while self.joined < batch.spans.len() && !is_full(datums) {
                match (repetitions[self.joined], datums.bytes.len()) {
                    (0, _) => end_list(datums),
                    (_, bytes) if bytes > Row::MAX_BYTES => return Err(too_large()),
                    (level, 1..) if level <= self.depth.into() => datums.bytes.push(level as u8),
                    _ => return Err(Fault::damaged("a repetition level is out of range")),
                }
                let (entry, size) = batch.datum(self.joined);
                append(&mut datums.bytes, entry, size);
                self.joined += 1;
            }
        }
        self.spans.clear();
        self.spans.extend(datums.spans());
        Ok(())
    }
}

/// Ends the datum that has been begun, if there is one.
fn end_list(datums: &mut Pieces) {
    if datums.bytes.len() > datums.bounds[datums.count()] as usize {
        datums.bytes.push(0);
        datums.end_piece();
    }
}
