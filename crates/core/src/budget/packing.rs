//! How much of a split a sorter can hold as packed records.
//!
//! That depends on how well they pack, which is known only once they have been read. So a split is
//! planned to fit if it is like the sample. One that does not fit is read again, and cut into runs
//! that fit whatever they hold.

use super::{Budget, ODD_PAGES, PAGES_PER_CHUNK};
use crate::group::Group;

/// A split is planned to fit if its packed records are this many times as large as the sample's.
const DRIFT_FACTOR: f64 = 1.1;

/// What one run of packed records may take of a sorter's pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PackedRoom {
    /// The most pages.
    pub pages: u64,
    /// The most chunks.
    pub chunks: u64,
    /// The pages that must stay free for it to be merged: one for each chunk, and a few for the
    /// bytes that blocks add.
    pub reserve_pages: u64,
}

impl Group {
    /// Whether its mergers hold their cells as packed records.
    pub fn stays_packed(&self) -> bool {
        let holds_parts = self.pieces.is_some_and(|it| it.may_stay_packed);
        let holds_parts = holds_parts && self.ties.are_ignored() && !self.has_ready_runs();
        self.is_packed && (self.target.blocks.is_some() || holds_parts)
    }
}

impl Budget {
    /// The room for a run of packed records.
    pub fn packed_room(&self) -> PackedRoom {
        let pages = self.sort_pool_bytes().min(Self::MAX_CELL_BYTES) / self.page_bytes();
        let chunks = pages / 12;
        let reserve_pages = chunks + pages / 30 + ODD_PAGES;
        PackedRoom {
            pages: pages.saturating_sub(reserve_pages),
            chunks,
            reserve_pages,
        }
    }

    /// The largest split to plan for, if its sample is `ratio` times smaller packed.
    pub fn packed_split_bytes(&self, ratio: f64) -> u64 {
        self.packed_pool_bytes(ratio / DRIFT_FACTOR)
    }

    /// How much of such records a sorter holds, if they are just like the sample.
    pub fn packed_pool_bytes(&self, ratio: f64) -> u64 {
        let room = self.packed_room();
        // On average, half of a chunk's last page is empty.
        let chunk_pages = PAGES_PER_CHUNK as f64 / ratio + 0.5;
        let chunks = ((room.pages as f64 / chunk_pages) as u64).min(room.chunks);
        chunks * self.chunk_bytes()
    }

    /// The largest run that fits even if none of its records shrinks. Each then grows by a byte,
    /// and a page holds as many as fit whole.
    pub fn packed_spill_bytes(&self) -> u64 {
        let records_in_page = self.page_bytes() / (self.layout.unit() + 1);
        let chunk_records = self.layout.count(self.chunk_bytes());
        let chunks = self.packed_room().pages / chunk_records.div_ceil(records_in_page);
        chunks * self.chunk_bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::{Layout, Packed};

    #[test]
    fn every_worker_has_room_for_a_run_of_records_that_do_not_shrink() {
        for record_size in Packed::RECORD_SIZES {
            for memory_mib in [32, 128, 384, 2048, 10_240] {
                let budget = Budget::new(Layout::new(record_size, 0, 1).unwrap(), memory_mib << 20);
                let chunks = budget.packed_spill_bytes() / budget.chunk_bytes();
                assert!(
                    (1..=budget.packed_room().chunks).contains(&chunks),
                    "{budget:?}"
                );
            }
        }
    }
}
