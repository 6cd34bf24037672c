//! Choosing a plan: rate the sensible ones against a model of the platform, and keep the best.
//!
//! - [`search`] walks over the choices: passes, workers, memory sizes, codec, runs and fan-ins.
//! - [`sizing`] turns one set of choices into a plan whose every part fits its worker.
//! - [`forecast`] says what a plan would take, from the [`speed`] of a worker in each pass.

mod forecast;
mod search;
mod sizing;
mod speed;

pub use forecast::Forecast;
use serde::{Deserialize, Serialize};
use skysort_units as units;
pub use speed::Ratios;

use crate::budget::Budget;
use crate::input::Input;
use crate::plan::Plan;
use crate::platform::Platform;
use crate::records::{Layout, Ties};

/// The most passes that a plan may have.
pub const MAX_PASSES: u8 = 6;
/// With this many, 2,000 workers wait for their links and no longer for the store.
pub const SUGGESTED_SCRATCH_BUCKETS: u32 = 8;

/// A sort to plan, and what the user has fixed.
#[derive(Clone, Copy, Debug)]
pub struct Problem {
    /// How bytes divide into records.
    pub layout: Layout,
    /// The size of the input's records.
    pub bytes: u64,
    /// Its [weight](Input::weight), likewise.
    pub weight: u64,
    /// How many files it has.
    pub files: u64,
    /// How well a sample of it compresses.
    pub ratios: Ratios,
    /// What to make least of.
    pub prefer: Prefer,
    /// The number of workers to plan for, if the input is large enough to occupy them.
    pub workers: Option<u32>,
    /// The number of passes.
    pub passes: Option<u8>,
    /// The size of the result's files.
    pub file_bytes: Option<u64>,
    /// What the last merge does about equal keys.
    pub ties: Ties,
}

/// Which of time and money matters more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Prefer {
    /// The fastest plan, or a much cheaper one that is nearly as fast.
    #[default]
    Time,
    /// The cheapest plan, or a much faster one that is nearly as cheap.
    Cost,
}

/// Why there is no plan.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlanError {
    /// Nothing fits in a worker's memory.
    #[error("{} of memory is too little for a worker of this job", units::memory(*given))]
    Memory {
        /// What a worker has.
        given: u64,
        /// A size that would do, if there is one.
        enough: Option<u64>,
    },
    /// The forced number of passes does not work.
    #[error("{forced} pass(es) cannot sort this input with this memory")]
    Passes {
        /// The number that was asked for.
        forced: u8,
        /// The nearest that works.
        nearest: u8,
    },
    /// The forced file size does not fit.
    #[error("files of {} do not fit in a worker's memory beside its streams", units::bytes(*forced))]
    FileSize {
        /// The size that was asked for.
        forced: u64,
        /// A size that works, and is nearly the largest that does.
        largest: u64,
    },
}

impl Problem {
    /// The sort of `input`, with nothing fixed and nothing known to compress.
    pub fn new(layout: Layout, input: &Input) -> Self {
        Self {
            layout,
            bytes: layout.decoded_bytes(input.bytes()),
            weight: layout.decoded_bytes(input.weight()),
            files: input.files(),
            ratios: Ratios::NONE,
            prefer: Prefer::default(),
            workers: None,
            passes: None,
            file_bytes: None,
            ties: Ties::default(),
        }
    }
}

/// The best plan for `problem`.
pub fn plan(problem: &Problem, platform: &Platform) -> Result<Plan, PlanError> {
    search::best(problem, platform).ok_or_else(|| obstacle(problem, platform))
}

/// What `problem` would take with [`SUGGESTED_SCRATCH_BUCKETS`], if the function has none, and that
/// is at least a tenth less time than it takes `without`.
pub fn with_scratch_buckets(
    problem: &Problem,
    platform: &Platform,
    without: &Forecast,
) -> Option<Forecast> {
    if platform.scratch_buckets > 0 || platform.billed_memory_bytes == 0 {
        return None;
    }
    let platform = Platform {
        scratch_buckets: SUGGESTED_SCRATCH_BUCKETS,
        ..*platform
    };
    let with = Forecast::new(problem, &platform, &search::best(problem, &platform)?);
    (with.seconds < 0.9 * without.seconds).then_some(with)
}

/// Whether `problem` would be compressed otherwise if the largest worker had a whole processor.
pub fn is_short_of_processor(problem: &Problem, platform: &Platform) -> bool {
    let codec = |platform: &Platform| {
        Some(
            search::best(problem, platform)?
                .merges
                .first()?
                .blocks
                .codec,
        )
    };
    problem.ratios.zstd >= Ratios::WORTHWHILE
        && platform.processors(platform.memory_bytes) < 1.0
        && codec(platform) != codec(&platform.with_processors(1.0))
}

/// Which of the user's choices leaves no plan, and what would do in its place.
fn obstacle(problem: &Problem, platform: &Platform) -> PlanError {
    let has_plan = |problem: Problem| search::best(&problem, platform).is_some();
    if let Some(forced) = problem.passes {
        let from = forced.min(MAX_PASSES);
        let works = |&passes: &u8| {
            has_plan(Problem {
                passes: Some(passes),
                ..*problem
            })
        };
        if let Some(nearest) = (from..=MAX_PASSES).chain(1..from).find(works) {
            return PlanError::Passes { forced, nearest };
        }
    }
    if let Some(forced) = problem.file_bytes {
        let works = |&bytes: &u64| {
            has_plan(Problem {
                file_bytes: Some(bytes),
                ..*problem
            })
        };
        if let Some(largest) = round_sizes_below(forced.min(platform.memory_bytes)).find(works) {
            return PlanError::FileSize { forced, largest };
        }
    }
    let free = Problem {
        file_bytes: None,
        passes: None,
        ..*problem
    };
    let fits = |&memory_bytes: &u64| {
        search::best(
            &free,
            &Platform {
                memory_bytes,
                ..*platform
            },
        )
        .is_some()
    };
    PlanError::Memory {
        given: platform.memory_bytes,
        enough: (0..16)
            .map(|doublings| Budget::MIN_MEMORY_BYTES << doublings)
            .find(fits),
    }
}

/// Sizes from `bytes` down, each a tenth less than the last, and short enough to be typed.
fn round_sizes_below(bytes: u64) -> impl Iterator<Item = u64> {
    let two_digits = |bytes: u64| bytes - bytes % 10_u64.pow(bytes.max(10).ilog10() - 1);
    let smaller = move |&bytes: &u64| Some(two_digits(bytes * 9 / 10)).filter(|&bytes| bytes > 0);
    std::iter::successors(Some(two_digits(bytes)), smaller)
}

/// How many cells of at most `most_cell_bytes` to divide one sweep over `bytes` into: how test data
/// is made, and input is read for `verify`.
pub fn sweep(platform: &Platform, bytes: u64, most_cell_bytes: u64) -> u32 {
    let cell_bytes = sizing::part_bytes(platform, bytes, platform.concurrency)
        .max(sizing::smallest_cell_bytes(platform));
    bytes.div_ceil(cell_bytes.min(most_cell_bytes).max(1)) as u32
}
