//! Finding the best plan among millions, by coordinate descent.
//!
//! For each number of passes and each codec, the search starts from the largest workers, and tries
//! every value of one or two choices while it holds the others, until no such move is a gain.

use super::forecast::Forecast;
use super::joining;
use super::sizing::{self, COPIED_PIECE_BYTES, ladder};
use super::{MAX_PASSES, Prefer, Problem, ready};
use crate::budget::Budget;
use crate::cost::Prices;
use crate::formats::frame::Codec;
use crate::input::{Lanes, ReadyRun};
use crate::plan::Plan;
use crate::platform::Platform;

/// Plans are ranked by what is preferred, times the other to a power. So a plan that costs half as
/// much may be 9% slower, and when cost is preferred, one that is twice as fast may cost 15% more.
const COST_WEIGHT: f64 = 0.12;
const TIME_WEIGHT: f64 = 0.2;
/// Nobody would wait to save cents. But the power of a cost that is far over so many dollars is
/// greater by this weight, so that half the cost is then worth a quarter more time.
const DEAR_DOLLARS: f64 = 1.0;
const DEAR_WEIGHT: f64 = 0.2;
/// The link's speed is a guess. So a plan's time on a link that is several times slower counts a
/// little too, against plans that leave most workers unused because the store is the limit.
const SLOW_LINK_FACTOR: f64 = 4.0;
const SLOW_LINK_WEIGHT: f64 = 0.1;
/// One connection may be slower than the link. So a plan with one lane must be better by this factor
/// than any with all three.
const ONE_LANE_FACTOR: f64 = 1.04;
/// Sorters keep all their lanes if the input's bucket has this many reads a second for each.
const AMPLE_READS_PER_S: f64 = 2.5;
const RUN_RUNGS: usize = 14;
const MOST_SHARD_THRIFT: u32 = 4;
const MOST_PROBES: u8 = 8;
const MOST_NARROWING: u8 = 10;
/// Files are enlarged for the commit's sake up to this many times the smallest useful cell. More
/// gains little, and costs much on a slow link.
const MOST_PART_FACTOR: u64 = 4;
/// A job that costs less keeps the usual sizes of cells and blocks. Larger cells would save it a cent,
/// and cost it 5% more time on a link of 10 MiB/s (journal/where-the-cents-go.md).
const LEAST_THRIFTY_DOLLARS: f64 = 0.1;
const CELL_FACTORS: [f64; 8] = [1.0, 1.2, 1.45, 1.75, 2.1, 2.5, 3.0, 4.0];
const BLOCK_FACTORS: [f64; 7] = [0.35, 0.5, 0.7, 1.0, 1.4, 2.0, 3.0];

/// All that is free to choose in a plan of two or more passes.
#[derive(Clone, Copy, Debug)]
pub(super) struct Choice {
    pub passes: u8,
    pub codec: Codec,
    pub workers: u32,
    /// The most of them that sort, if the last merge has ready runs besides.
    pub sorters: u32,
    /// How many times each merger probes each ready run.
    pub probes: u8,
    /// From 0 for the largest runs, up.
    pub run_rung: usize,
    /// Fewer let the input's bucket serve smaller runs, and so smaller sorters.
    pub lanes: Lanes,
    /// From 0 for a last fan-in that is like the others, up for smaller ones.
    pub narrowing: u8,
    /// Whether there are as many workers again, to back up the first pass.
    pub has_backups: bool,
    /// Files that are larger than the merge would like make the commit quicker.
    pub least_part_bytes: u64,
    /// Whether a file of the size that was asked for may be joined from several cells.
    pub joins: bool,
    /// How many cells make a file, if no size was asked for.
    pub per_file: u32,
    /// How many times fewer workers place the cuts than would be quickest, to save their requests.
    pub shard_thrift: u32,
    /// How many times their usual size merged cells are, and files. Larger ones save requests.
    pub cell_factor: f64,
    pub part_factor: f64,
    /// The same for the blocks of runs, and of merged cells. Larger ones are cut sooner, and smaller
    /// ones leave a merge more memory for its cells.
    pub run_block_factor: f64,
    pub merged_block_factor: f64,
    pub sort_memory: u64,
    pub middle_memory: u64,
    pub last_memory: u64,
}

/// The best plan, if any fits.
pub(super) fn best(problem: &Problem, platform: &Platform) -> Option<Plan> {
    best_with(problem, platform, &[])
}

/// The best plan that merges these `ready` runs.
pub(super) fn best_with(
    problem: &Problem,
    platform: &Platform,
    ready: &[ReadyRun],
) -> Option<Plan> {
    let whole = best_that(problem, platform, ready, false);
    // A join takes another pass, unless the store does it.
    let is_worth_trying = |&bytes: &u64| {
        whole.is_none() || platform.copy_bytes_per_s.is_some() && bytes >= 2 * COPIED_PIECE_BYTES
    };
    let joined = (problem.joinable_bytes().filter(is_worth_trying))
        .and_then(|_| best_that(problem, platform, ready, true));
    let ranked = (whole.into_iter().chain(joined)).map(|it| (rank(problem, platform, &it), it));
    ranked.min_by(|a, b| a.0.total_cmp(&b.0)).map(|it| it.1)
}

/// The best plan that `joins` files from pieces, or the best that does not.
fn best_that(
    problem: &Problem,
    platform: &Platform,
    ready: &[ReadyRun],
    joins: bool,
) -> Option<Plan> {
    if platform.memory_bytes < Budget::MIN_MEMORY_BYTES {
        return None;
    }
    let search = Search {
        problem,
        platform,
        ready,
        joins,
        worker_counts: worker_counts(problem, platform),
    };
    let sorts = problem.files > ready.iter().map(|it| it.files.end - it.files.start).sum();
    let idle_passes = u8::from(!sorts && !ready.is_empty());
    let allows =
        |passes: &u8| (problem.passes).is_none_or(|forced| forced == *passes - idle_passes);
    let mut plans = Vec::new();
    if problem.bytes > 0 {
        let pays = |&codec: &Codec| {
            codec == Codec::None || sorts && problem.ratios.encoding(codec).ratio > 1.0
        };
        for codec in [Codec::None, Codec::Lz4, Codec::Zstd, Codec::Packed]
            .into_iter()
            .filter(pays)
        {
            let passes = (2..=MAX_PASSES).filter(allows);
            // Once another pass is no gain, yet more are none either.
            let mut last_rank = f64::INFINITY;
            let deeper = passes.filter_map(|passes| search.descend(passes, codec));
            plans.extend(deeper.take_while(|plan| {
                let rank = search.rank(plan);
                rank <= std::mem::replace(&mut last_rank, rank)
            }));
        }
    }
    // One pass takes one worker, so if more were asked for, it is only for input too small to
    // share.
    let must_share = problem.workers.is_some()
        && problem.weight >= 8 * sizing::smallest_cell_bytes(platform)
        && plans.iter().any(|plan| plan.workers > 1);
    if problem.bytes == 0 || ready.is_empty() && allows(&1) && !must_share {
        let sizes = platform.memory_choices();
        plans.extend(sizes.filter_map(|bytes| sizing::one_pass(problem, platform, bytes)));
    }
    let ranked = plans.into_iter().map(|plan| (search.rank(&plan), plan));
    ranked
        .min_by(|a, b| a.0.total_cmp(&b.0))
        .map(|(_, plan)| plan)
}

fn worker_counts(problem: &Problem, platform: &Platform) -> Vec<u32> {
    let allowed = problem
        .workers
        .unwrap_or(u32::MAX)
        .min(platform.concurrency)
        .max(1);
    let useful = problem.weight / sizing::smallest_cell_bytes(platform).min(1 << 20);
    let most = useful.clamp(1, allowed.into());
    let fewest = if problem.workers.is_some() { most } else { 1 };
    ladder(fewest, most).map(|workers| workers as u32).collect()
}

struct Search<'a> {
    problem: &'a Problem,
    platform: &'a Platform,
    ready: &'a [ReadyRun],
    joins: bool,
    worker_counts: Vec<u32>,
}

impl Search<'_> {
    fn descend(&self, passes: u8, codec: Codec) -> Option<Plan> {
        let largest = self.platform.memory_bytes;
        let mut best = Choice {
            passes,
            codec,
            workers: *self.worker_counts.last()?,
            sorters: u32::MAX,
            probes: 0,
            run_rung: 1,
            lanes: Lanes::ALL,
            narrowing: 0,
            has_backups: false,
            least_part_bytes: 0,
            joins: self.joins,
            per_file: 1,
            shard_thrift: 1,
            cell_factor: 1.0,
            part_factor: 1.0,
            run_block_factor: 1.0,
            merged_block_factor: 1.0,
            sort_memory: largest,
            middle_memory: largest,
            last_memory: largest,
        };
        let mut best_rank = self.rank_choice(&best);
        loop {
            let before = best_rank;
            for moves in [
                Self::vary_workers,
                Self::vary_sorters,
                Self::vary_probes,
                Self::vary_fan_ins,
                Self::vary_cells,
                Self::vary_merge_memory,
                Self::vary_sort_memory,
                Self::vary_lanes,
                Self::vary_blocks,
                Self::vary_parts,
                Self::vary_files,
                Self::vary_shards,
            ] {
                for choice in moves(self, best) {
                    let rank = self.rank_choice(&choice);
                    if rank < best_rank {
                        best = choice;
                        best_rank = rank;
                    }
                }
            }
            if best_rank == before {
                return self.plan(&best);
            }
        }
    }

    fn vary_workers(&self, choice: Choice) -> Vec<Choice> {
        let counts = self.worker_counts.iter();
        let with_and_without_backups = |&workers| {
            [false, true].map(|has_backups| Choice {
                workers,
                has_backups,
                ..choice
            })
        };
        counts
            .flat_map(with_and_without_backups)
            .flat_map(with_each_run_size)
            .collect()
    }

    fn vary_sorters(&self, choice: Choice) -> Vec<Choice> {
        let counts = ladder(1, choice.workers.into()).filter(|_| !self.ready.is_empty());
        let with_count = |count| Choice {
            sorters: count as u32,
            ..choice
        };
        counts
            .map(with_count)
            .flat_map(with_each_run_size)
            .collect()
    }

    fn vary_probes(&self, choice: Choice) -> Vec<Choice> {
        let counts = (0..=MOST_PROBES).filter(|_| self.ready.len() > 1);
        counts.map(|probes| Choice { probes, ..choice }).collect()
    }

    fn vary_fan_ins(&self, choice: Choice) -> Vec<Choice> {
        let narrowings = 0..=MOST_NARROWING;
        narrowings
            .flat_map(|narrowing| {
                with_each_run_size(Choice {
                    narrowing,
                    ..choice
                })
            })
            .collect()
    }

    fn vary_merge_memory(&self, choice: Choice) -> Vec<Choice> {
        let with_each_last = |middle_memory| {
            let sizes = self.platform.memory_choices();
            sizes.map(move |last_memory| Choice {
                middle_memory,
                last_memory,
                ..choice
            })
        };
        self.platform
            .memory_choices()
            .flat_map(with_each_last)
            .collect()
    }

    /// A change of size means new workers, so one size for all passes is tried as a move of its
    /// own.
    fn vary_sort_memory(&self, choice: Choice) -> Vec<Choice> {
        let alone_and_with_merges = |bytes| {
            let alone = Choice {
                sort_memory: bytes,
                ..choice
            };
            [
                alone,
                Choice {
                    middle_memory: bytes,
                    last_memory: bytes,
                    ..alone
                },
            ]
        };
        let sizes = self.platform.memory_choices();
        sizes
            .flat_map(alone_and_with_merges)
            .flat_map(with_each_run_size)
            .collect()
    }

    /// A table is decoded in order, and so has one lane whatever its plan says.
    fn vary_lanes(&self, choice: Choice) -> Vec<Choice> {
        let is_crowded = f64::from(choice.workers) * AMPLE_READS_PER_S > self.platform.reads_per_s;
        let with_each_size = |lanes| {
            let sizes = self.platform.memory_choices();
            sizes.map(move |sort_memory| Choice {
                lanes,
                sort_memory,
                ..choice
            })
        };
        (Lanes::choices().filter(|_| is_crowded && self.problem.layout.is_fixed()))
            .flat_map(with_each_size)
            .flat_map(with_each_run_size)
            .collect()
    }

    fn vary_cells(&self, choice: Choice) -> Vec<Choice> {
        let with_factors = |(cell_factor, part_factor)| Choice {
            cell_factor,
            part_factor,
            ..choice
        };
        self.factor_pairs(&choice, &CELL_FACTORS)
            .map(with_factors)
            .collect()
    }

    fn vary_blocks(&self, choice: Choice) -> Vec<Choice> {
        let with_factors = |(run_block_factor, merged_block_factor)| Choice {
            run_block_factor,
            merged_block_factor,
            ..choice
        };
        self.factor_pairs(&choice, &BLOCK_FACTORS)
            .map(with_factors)
            .collect()
    }

    /// Every pair of `factors`, or none if `choice` is cheap as it is.
    fn factor_pairs(
        &self,
        choice: &Choice,
        factors: &'static [f64],
    ) -> impl Iterator<Item = (f64, f64)> {
        let is_thrifty = self.is_thrifty(choice);
        let firsts = factors.iter().filter(move |_| is_thrifty);
        firsts.flat_map(move |&first| factors.iter().map(move |&second| (first, second)))
    }

    fn is_thrifty(&self, choice: &Choice) -> bool {
        self.plan(choice).is_some_and(|plan| {
            let usage = Forecast::new(self.problem, self.platform, &plan).usage;
            Prices::lambda(self.platform.architecture).dollars(&usage) >= LEAST_THRIFTY_DOLLARS
        })
    }

    fn vary_parts(&self, choice: Choice) -> Vec<Choice> {
        let smallest = sizing::smallest_cell_bytes(self.platform);
        let sizes = ladder(smallest, MOST_PART_FACTOR * smallest);
        sizes
            .map(|least_part_bytes| Choice {
                least_part_bytes,
                ..choice
            })
            .collect()
    }

    fn vary_files(&self, choice: Choice) -> Vec<Choice> {
        match self.problem.prefer == Prefer::Cost || self.is_thrifty(&choice) {
            true => joining::file_choices(self.problem, self.platform, choice),
            false => Vec::new(),
        }
    }

    fn vary_shards(&self, choice: Choice) -> Vec<Choice> {
        let with_thrift = |shard_thrift| Choice {
            shard_thrift,
            ..choice
        };
        (1..=MOST_SHARD_THRIFT).map(with_thrift).collect()
    }

    fn plan(&self, choice: &Choice) -> Option<Plan> {
        ready::plan(self.problem, self.platform, choice, self.ready)
    }

    fn rank_choice(&self, choice: &Choice) -> f64 {
        let plan = self.plan(choice);
        plan.map_or(f64::INFINITY, |plan| self.rank(&plan))
    }

    fn rank(&self, plan: &Plan) -> f64 {
        rank(self.problem, self.platform, plan)
    }
}

/// Lower is better.
pub(super) fn rank(problem: &Problem, platform: &Platform, plan: &Plan) -> f64 {
    let Forecast { seconds, usage } = Forecast::new(problem, platform, plan);
    let slow_platform = Platform {
        link_bytes_per_s: platform.link_bytes_per_s / SLOW_LINK_FACTOR,
        ..*platform
    };
    let slow_s = Forecast::new(problem, &slow_platform, plan).seconds;
    let seconds = seconds * (slow_s / seconds).powf(SLOW_LINK_WEIGHT);
    let thinning = f64::from(Lanes::ALL.get()) / f64::from(plan.lanes.get());
    let seconds = seconds * ONE_LANE_FACTOR.powf((thinning - 1.0) / 2.0);
    let dollars = Prices::lambda(platform.architecture).dollars(&usage);
    match problem.prefer {
        Prefer::Time => {
            let dearness = 1.0 + dollars / DEAR_DOLLARS;
            seconds * dollars.powf(COST_WEIGHT) * dearness.powf(DEAR_WEIGHT)
        }
        Prefer::Cost => dollars * seconds.powf(TIME_WEIGHT),
    }
}

fn with_each_run_size(choice: Choice) -> impl Iterator<Item = Choice> {
    (0..RUN_RUNGS).map(move |run_rung| Choice { run_rung, ..choice })
}
