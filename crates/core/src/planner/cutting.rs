//! Placing the cuts of one pass: how many workers share each group's, and how long they take.
//!
//! The whole merge waits for this. More shards divide the indexes and the cuts among more links,
//! but each shard reads from every source.

use super::Problem;
use super::pass::invocation_s;
use crate::formats::cut_table::CutTable;
use crate::formats::digest::Digest;
use crate::formats::index::Index;
use crate::plan::{MergePass, Plan};
use crate::platform::Platform;
use crate::processor::PLACE_S;
use crate::records::Layout;

/// A shard is brief, so when slots are free it is given to two workers at once.
const COPIES: f64 = 2.0;
/// What the driver sends and gets back for one shard.
const SHARD_DRIVER_BYTES: f64 = 2100.0;
/// How many cells' indexes a shard reads of each merged source, beyond its share.
const SPARE_CELLS: f64 = 2.0;

/// The work of placing the cuts of a pass.
pub(super) struct Cutting<'a> {
    platform: &'a Platform,
    layout: Layout,
    merge: MergePass,
    /// How many groups the pass has, and the size of each.
    groups: u32,
    group_bytes: u64,
    /// The size of the ready runs that it has besides, and of their pins.
    ready_bytes: u64,
    pin_bytes: u64,
    /// The size of the sources' cells, unless the sources are runs.
    source_cell_bytes: Option<u64>,
    /// The share of a processor that a shard's worker has.
    processors: f64,
}

impl<'a> Cutting<'a> {
    /// The cuts of `pass`, which counts from 0 and so is at least 1.
    pub fn new(problem: &Problem, platform: &'a Platform, plan: &Plan, pass: usize) -> Self {
        let groups = plan.sources_made(pass).max(1);
        let is_last = u64::from(pass == plan.merges.len());
        Self {
            platform,
            layout: problem.layout,
            merge: plan.merges[pass - 1],
            groups,
            group_bytes: problem.without(&plan.ready).bytes / u64::from(groups),
            ready_bytes: is_last * plan.ready.bytes(),
            pin_bytes: is_last * super::pin_bytes(&plan.ready),
            source_cell_bytes: plan.merges[..pass - 1].last().map(|it| it.cell_bytes),
            processors: platform.processors(plan.most_memory_bytes()) * platform.processor_speed,
        }
    }

    /// The number of shards for each group that takes least time, on at most `workers`.
    pub fn best_shards(&self, workers: u32) -> u32 {
        let best = (self.divisible_s() / self.shard_s()).sqrt();
        let most = f64::from(workers) / COPIES / f64::from(self.groups);
        (best.min(most).round() as u32).max(1)
    }

    /// The time from the start of a group's shards to the end of the last.
    pub fn seconds(&self) -> f64 {
        let shards = f64::from(self.merge.shards);
        invocation_s(self.platform, self.shard_reads(), 0.0)
            + self.placing_s(self.common_bytes() + self.pin_bytes as f64)
            + self.divisible_s() / shards
            + self.shard_s() * (shards - 1.0) / COPIES
    }

    /// How many workers place the pass's cuts, and the reads of each.
    pub fn invocations(&self) -> (f64, f64) {
        let shards = f64::from(self.groups) * f64::from(self.merge.shards);
        (COPIES * shards, self.shard_reads())
    }

    /// A merged source is read twice: for its digest, and for some of its indexes.
    fn shard_reads(&self) -> f64 {
        f64::from(self.merge.fan_in) * self.source_cell_bytes.map_or(1.0, |_| 2.0)
    }

    /// What one more shard for each group costs, in the store's time and the driver's.
    fn shard_s(&self) -> f64 {
        let reading_s = self.shard_reads() / self.platform.intermediate_reads_per_s();
        let starting_s = SHARD_DRIVER_BYTES / self.platform.driver_bytes_per_s;
        COPIES * f64::from(self.groups) * (reading_s + starting_s)
    }

    /// What every shard reads, however many there are. A run has one index, which is read whole.
    fn common_bytes(&self) -> f64 {
        let Some(cell_bytes) = self.source_cell_bytes else {
            return self.index_bytes(self.group_bytes);
        };
        let digests = Digest::size_hint(&self.layout, (self.group_bytes / cell_bytes) as u32);
        digests as f64 + SPARE_CELLS * f64::from(self.merge.fan_in) * self.index_bytes(cell_bytes)
    }

    /// The time for the work that the shards divide among them.
    fn divisible_s(&self) -> f64 {
        let cuts = (self.group_bytes + self.ready_bytes) / self.merge.cell_bytes + 1;
        let table_bytes = cuts * CutTable::new(self.merge.fan_in).row_bytes();
        let index_bytes =
            (self.source_cell_bytes).map_or(0.0, |_| self.index_bytes(self.group_bytes));
        self.placing_s(index_bytes) + table_bytes as f64 / self.platform.link_bytes_per_s
    }

    fn index_bytes(&self, record_bytes: u64) -> f64 {
        Index::size_hint(&self.layout, record_bytes, self.merge.blocks.bytes) as f64
    }

    /// The time to download so much index, and to go through it.
    fn placing_s(&self, bytes: f64) -> f64 {
        bytes * (1.0 / self.platform.link_bytes_per_s + PLACE_S / 1e9 / self.processors)
    }
}
