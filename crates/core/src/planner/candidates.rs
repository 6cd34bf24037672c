//! The plans worth rating. Every one of them fits a worker's memory and descriptors.

use super::{MAX_PASSES, Problem};
use crate::budget::Budget;
use crate::formats::frame::Codec;
use crate::formats::index::Index;
use crate::input::MAX_TASK_WEIGHT;
use crate::plan::{Blocks, MergePass, Plan};
use crate::platform::Platform;

/// With fewer cells than the first in a worker's share of a merge, its uploads and downloads would hardly overlap.
/// More than the second would gain nothing.
const CELLS_PER_SHARE: (u64, u64) = (4, 48);
/// On a faster link than this, a core could not compress what passes.
const FASTEST_COMPRESSED_BYTES_PER_S: f64 = 200e6;
/// A cell's size is paid by each worker, in the lag of its uploads and at a fault. The number of cells is paid by all,
/// in reads, and in listings that one worker must download. These are the second cost over the first.
const READS_PER_CELL: f64 = 0.295;
const LINK_BYTES_PER_CELL: f64 = 40.0;

/// Plans for every sensible number of passes, workers and runs, and every sensible last fan-in.
pub(super) fn all(problem: &Problem, platform: &Platform) -> Vec<Plan> {
    let budget = Budget::new(problem.layout, platform.memory_bytes);
    let record_bytes = problem.layout.record_size() as u64;
    let run_bytes = |at_once| budget.run_bytes(at_once).saturating_sub(record_bytes);
    let allowed = |passes| problem.passes.is_none_or(|forced| forced == passes);
    let plan = |workers, runs, merges| Plan {
        workers,
        memory_bytes: platform.memory_bytes,
        runs,
        run_bytes: None,
        merges,
    };

    let mut plans = Vec::new();
    let one_file = problem
        .file_bytes
        .is_none_or(|file_bytes| file_bytes >= problem.bytes);
    let one_task = problem.bytes <= run_bytes(1) && problem.weight <= MAX_TASK_WEIGHT;
    if problem.bytes == 0 || allowed(1) && one_file && one_task {
        plans.push(plan(1, 1, Vec::new()));
    }
    if problem.bytes == 0 || run_bytes(2) < record_bytes {
        return plans;
    }
    for workers in worker_counts(problem, platform) {
        // Runs are as few as fit twice in memory, or more, since a worker's first upload waits for a whole run.
        // Where passes are short of fan-in, they can be as few as fit once.
        let busy = u64::from(Platform::busy_workers(workers));
        let fewest = |at_once| problem.weight.div_ceil(run_bytes(at_once)).div_ceil(busy);
        let most = (problem.weight / u64::from(workers) / smallest_cell_bytes(platform))
            .clamp(fewest(2), 32.max(4 * fewest(2)));
        for runs_each in [fewest(1)].into_iter().chain(ladder(fewest(2), most)) {
            let Ok(runs) = u32::try_from(runs_each * busy) else {
                continue;
            };
            for passes in (2..=MAX_PASSES).filter(|&passes| allowed(passes)) {
                let merges = |fan_ins: Vec<u32>| merges(problem, platform, workers, runs, &fan_ins);
                let options = fan_ins(runs, runs_each as u32, passes, platform.streams)
                    .into_iter()
                    .filter_map(merges);
                plans.extend(options.map(|merges| plan(workers, runs, merges)));
            }
        }
    }
    plans
}

/// Below this, a cell's requests take longer than its bytes.
pub(super) fn smallest_cell_bytes(platform: &Platform) -> u64 {
    ((platform.link_bytes_per_s * platform.latency_s.max(0.002)) as u64).max(64 << 10)
}

/// The size of cell that divides a pass over `bytes` evenly among `workers`.
pub(super) fn cell_bytes(platform: &Platform, bytes: u64, workers: u32) -> u64 {
    let workers = u64::from(Platform::busy_workers(workers.max(1)));
    let share = bytes.div_ceil(workers);
    let fee_bytes =
        platform.link_bytes_per_s * READS_PER_CELL / platform.reads_per_s + LINK_BYTES_PER_CELL;
    let even = (bytes as f64 * fee_bytes).sqrt() as u64;
    let cells = (share / even.max(5 * smallest_cell_bytes(platform) / 2))
        .clamp(CELLS_PER_SHARE.0, CELLS_PER_SHARE.1);
    share.div_ceil(cells.min(share / platform.least_cell_bytes).max(1))
}

fn worker_counts(problem: &Problem, platform: &Platform) -> Vec<u32> {
    let most = problem
        .workers
        .unwrap_or(u32::MAX)
        .min(platform.concurrency)
        .max(1);
    let most = (problem.weight / smallest_cell_bytes(platform).min(1 << 20)).clamp(1, most.into());
    ladder(if problem.workers.is_some() { most } else { 1 }, most)
        .map(|workers| workers as u32)
        .collect()
}

/// Numbers from `low` to `high`, both included, each about a fifth more than the last.
fn ladder(low: u64, high: u64) -> impl Iterator<Item = u64> {
    std::iter::successors(Some(low), move |&rung| {
        (rung < high).then(|| (rung + rung.div_ceil(5)).min(high))
    })
}

/// Ways to bring `runs` down to one in `passes` passes. The last merge cannot start before all the others have
/// ended, so its fan-in is varied on its own.
fn fan_ins(runs: u32, runs_each: u32, passes: u8, streams: u32) -> Vec<Vec<u32>> {
    let merges = u32::from(passes) - 1;
    if merges == 1 {
        return if runs <= streams {
            vec![vec![runs]]
        } else {
            Vec::new()
        };
    }
    let root = |value: u32, degree: u32| {
        (1..)
            .find(|root: &u64| root.pow(degree) >= value.into())
            .unwrap_or(1) as u32
    };
    let with_last = |last: u64| {
        let mut sources = runs;
        let mut fan_ins = Vec::new();
        for left in (1..merges).rev() {
            let mut fan_in = root(sources.div_ceil(last as u32), left);
            if fan_ins.is_empty()
                && fan_in > runs_each
                && fan_in.next_multiple_of(runs_each) <= streams
            {
                // A span stays within a group, so a group should hold whole shares.
                fan_in = fan_in.next_multiple_of(runs_each);
            }
            sources = sources.div_ceil(fan_in);
            fan_ins.push(fan_in);
        }
        fan_ins.push(sources);
        fan_ins
    };
    let even = u64::from(root(runs, merges));
    ladder((even / 6).max(1), even)
        .map(with_last)
        .filter(|all| all.iter().all(|&fan_in| fan_in <= streams))
        .collect()
}

/// Sizes the blocks and cells of each merge, if they can be made to fit.
fn merges(
    problem: &Problem,
    platform: &Platform,
    workers: u32,
    runs: u32,
    fan_ins: &[u32],
) -> Option<Vec<MergePass>> {
    let layout = problem.layout;
    let budget = Budget::new(layout, platform.memory_bytes);
    let wanted_cell_bytes = cell_bytes(platform, problem.bytes, workers);
    let mut source_bytes = (problem.weight / u64::from(runs)).min(problem.bytes);
    let mut merges = Vec::new();
    for (number, &fan_in) in fan_ins.iter().enumerate() {
        let (first, last) = (number == 0, number + 1 == fan_ins.len());
        let file_bytes = problem
            .file_bytes
            .filter(|_| last)
            .map(|bytes| layout.fit(bytes));
        let cell_bytes = file_bytes.unwrap_or(wanted_cell_bytes);
        // One worker reads the indexes of all a group's runs, or writes the digest of one merged group.
        let indexed_bytes = if first {
            (source_bytes * u64::from(fan_in)).min(problem.bytes)
        } else {
            source_bytes
        };
        let entry_bytes = layout.key_size() as u64 + 6;
        let least = indexed_bytes.div_ceil(budget.index_bytes() / entry_bytes / 10 * 9 + 1);
        let least =
            layout.fit(least.max(16 * entry_bytes).max(1024) + layout.record_size() as u64 - 1);
        // Larger blocks make a merge read more beyond its range; smaller ones make more index. This evens the two.
        let even = (entry_bytes * source_bytes).isqrt();
        let most = budget
            .largest_block_bytes()
            .min(budget.usable_bytes() / 6 / u64::from(fan_in));
        let block_bytes = layout
            .fit(even.min(most).min(cell_bytes / u64::from(fan_in)))
            .max(least);
        let room = budget.merge_cell_bytes(fan_in, block_bytes);
        let fits = block_bytes <= budget.largest_block_bytes()
            && Index::size_hint(&layout, indexed_bytes, block_bytes) <= budget.index_bytes()
            && room >= (2 * block_bytes).max(file_bytes.unwrap_or(0).min(problem.bytes));
        // With links that are full both ways, only a pass that both reads and writes intermediates gains.
        let blocks = Blocks {
            bytes: block_bytes,
            codec: if fan_ins.len() > 1
                && platform.link_bytes_per_s < FASTEST_COMPRESSED_BYTES_PER_S
            {
                Codec::Lz4
            } else {
                Codec::None
            },
        };
        merges.push(fits.then_some(MergePass {
            fan_in,
            memory_bytes: None,
            blocks,
            cell_bytes: cell_bytes.min(room).max(block_bytes),
        })?);
        source_bytes = source_bytes
            .saturating_mul(fan_in.into())
            .min(problem.bytes);
    }
    Some(merges)
}
