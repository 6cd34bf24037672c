//! Finding the cells of a merge that has ready runs by [counting](skysort_core::cuts::place_ranked).
//!
//! A cell has the records that start between its two ranks. A record of the job's own counts for its size. A manifest
//! gives only the number of a ready run's rows, so each of those counts for the usual size.

use std::ops::RangeInclusive;

use bytes::Bytes;
use skysort_core::records::{Block, Layout, Merger, Place, Point, Row, Totals};
use skysort_core::task::{Group, Stop};

use super::ready::Records;
use crate::worker::pool::{Page, Pool};

/// The merged records are handed on in blocks of about this size, which stay in the cache.
const BLOCK_BYTES: u64 = 32 << 10;

/// The size of a row's checksum.
pub(super) const CHECKSUM_BYTES: usize = 4;

/// Whether each merged row of `group` ends with what it adds to the job's proof. A manifest counts a row of Parquet as it
/// was written, and a decoder gives it in another form.
pub fn have_checksums(group: &Group) -> bool {
    group.has_ready_runs() && group.profile.is_some()
}

/// Ends the `row` that starts these bytes, which have room for that, with `crc32`. Gives its new size.
#[inline]
pub(super) fn append_checksum(row: &mut [u8], crc32: u32) -> usize {
    let (bytes, key_bytes) = (Row::at(row).bytes(), Row::at(row).key.len());
    row[..Row::HEADER_BYTES].copy_from_slice(&Row::header(bytes + CHECKSUM_BYTES, key_bytes));
    row[bytes..][..CHECKSUM_BYTES].copy_from_slice(&crc32.to_le_bytes());
    bytes + CHECKSUM_BYTES
}

/// The payload of a row that [has a checksum](have_checksums), and that checksum.
#[inline]
pub fn split_checksum(payload: &[u8]) -> (&[u8], Totals) {
    let (payload, crc32) = payload.split_last_chunk().expect("the row has a checksum");
    (payload, Totals::of_crc32(u32::from_le_bytes(*crc32)))
}

/// The records of a merge from a span's first cut on, as one source in which a block starts at each of its cuts.
pub(super) struct Counted {
    layout: Layout,
    merger: Merger<Records, Bytes>,
    /// For each source in the merger's order, whether it is a ready run.
    are_ready: Vec<bool>,
    adds_checksums: bool,
    pool: Pool,
    /// The rank at which the next record starts.
    rank: u64,
    /// The ranks of the span's cuts, and how many of them a block has started at.
    ranks: Vec<u64>,
    begun: usize,
    /// The size of the whole merge.
    end: u64,
}

impl Counted {
    /// For these `cuts` of `group`, whose `sources` start `lead_bytes` before the first of them.
    pub fn new(
        layout: Layout,
        group: &Group,
        cuts: RangeInclusive<u32>,
        sources: Vec<Records>,
        lead_bytes: u64,
    ) -> Result<Self, Stop> {
        let ranks = Vec::from_iter(cuts.map(|cut| group.exact_rank(&layout, cut)));
        let are_ready = (0..group.fan_in()).map(|source| source >= group.sources.count());
        let long_row_bytes = if layout.is_fixed() {
            0
        } else {
            Row::MAX_BYTES + CHECKSUM_BYTES
        };
        let mut counted = Self {
            layout,
            merger: Merger::new(layout, group.in_input_order(sources))?,
            are_ready: group.in_input_order(are_ready.collect()),
            pool: Pool::new(layout.fit(BLOCK_BYTES) + long_row_bytes as u64, 1),
            adds_checksums: have_checksums(group),
            rank: ranks[0] - lead_bytes,
            ranks,
            begun: 0,
            end: group.bytes,
        };
        while counted.rank < counted.ranks[0] {
            counted.block(counted.ranks[0])?;
        }
        Ok(counted)
    }

    /// The point at each of its cuts. The end of the whole merge has none.
    pub fn points(&self) -> Vec<Option<Point>> {
        let point = |(&rank, object): (&u64, u32)| {
            let place = Place { object, offset: 0 };
            (rank < self.end).then_some(Point { source: 0, place })
        };
        self.ranks.iter().zip(0..).map(point).collect()
    }

    /// One or more of the next records, which start before the rank `until`.
    fn block(&mut self, until: u64) -> Result<Page, Stop> {
        let mut page = self.pool.blocking_page();
        if self.layout.is_fixed() {
            let room = page.room();
            let bytes = (until - self.rank).min(room.len() as u64) as usize;
            let bytes = self.merger.fill(&mut room[..bytes], None)?;
            page.advance(bytes);
            self.rank += bytes as u64;
        } else {
            while self.rank < until
                && (page.as_ref().len() as u64) < BLOCK_BYTES
                && let Some(source) = self.merger.next_source()
            {
                let mut is_first = true;
                let bytes = (self.merger)
                    .fill_while(page.room(), None, |_| std::mem::take(&mut is_first))?;
                let row = page.room();
                let with_checksum = (self.adds_checksums && !self.are_ready[source])
                    .then(|| crc32fast::hash(Row::at(row).payload))
                    .map(|crc32| append_checksum(row, crc32));
                page.advance(with_checksum.unwrap_or(bytes));
                self.rank += match self.are_ready[source] {
                    true => self.layout.record_size(),
                    false => bytes,
                } as u64;
            }
        }
        assert!(!page.as_ref().is_empty(), "a cut's straddles hold its rank");
        Ok(page)
    }
}

impl Iterator for Counted {
    type Item = Result<Block<Page>, Stop>;

    fn next(&mut self) -> Option<Self::Item> {
        // No record is larger than a cell, so it passes at most one cut.
        let is_at_cut = self.rank >= *self.ranks.get(self.begun)?;
        if self.rank >= self.end {
            return None;
        }
        self.begun += usize::from(is_at_cut);
        let place = Place {
            object: self.begun as u32 - 1,
            offset: u32::from(!is_at_cut),
        };
        // A cell that looks at equal keys also takes the first record after its cut.
        let until = self.ranks.get(self.begun).copied();
        let records = self.block(until.unwrap_or(self.rank + self.layout.unit()));
        Some(records.map(|records| Block { place, records }))
    }
}
