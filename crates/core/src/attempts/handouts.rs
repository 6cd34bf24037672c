//! What the rows say of the cells that are stored. They are a job's compact record of progress.

use std::ops::Range;

use super::attempt::Ticket;
use super::table::AttemptTable;
use crate::formats::session::Fate;
use crate::names::Series;

/// The cells that one attempt was given.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Handout {
    /// The attempt.
    pub ticket: Ticket,
    /// What they are cells of.
    pub series: Series,
    /// All of them.
    pub cells: Range<u32>,
    /// The first of them, as far as it has reported them stored without a gap.
    pub stored: Range<u32>,
    /// Whether it did them all, and ended.
    pub is_finished: bool,
    /// Whether its worker may be running.
    pub is_open: bool,
}

impl AttemptTable {
    /// The cells of every attempt that stores any.
    pub fn handouts(&self) -> impl Iterator<Item = Handout> {
        let open = (self.open.iter()).map(|(ticket, it)| (ticket, &it.entry, true));
        let closed = self.closed.iter().map(|(ticket, it)| (ticket, it, false));
        closed.chain(open).filter_map(|(&ticket, entry, is_open)| {
            let first = entry.first_cell;
            let stored = entry.done.saturating_sub(entry.done_after_gap);
            Some(Handout {
                ticket,
                series: entry.series?,
                cells: first..first.checked_add(entry.cells)?,
                stored: first..first + stored.min(entry.cells),
                is_finished: entry.fate == Fate::Finished,
                is_open,
            })
        })
    }
}
