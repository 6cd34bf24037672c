//! Choosing a plan: try the sensible ones against a model of the platform, and keep the best.

mod candidates;
mod forecast;

pub use forecast::Forecast;

use crate::budget::Budget;
use crate::plan::Plan;
use crate::platform::Platform;
use crate::records::Layout;
use skysort_units as units;

/// The most passes that a plan may have.
pub const MAX_PASSES: u8 = 6;

/// Plans are ranked by seconds times dollars to this power: one that costs 20% less may be about 1% slower.
const COST_WEIGHT: f64 = 0.05;

/// A sort to plan, and what the user has fixed.
#[derive(Clone, Copy, Debug)]
pub struct Problem {
    /// How bytes divide into records.
    pub layout: Layout,
    /// The input's size.
    pub bytes: u64,
    /// Its [weight](crate::input::Input::weight).
    pub weight: u64,
    /// How many files it has.
    pub files: u64,
    /// The number of workers to plan for, if the input is large enough to occupy them.
    pub workers: Option<u32>,
    /// The number of passes.
    pub passes: Option<u8>,
    /// The size of the result's files.
    pub file_bytes: Option<u64>,
}

/// Why there is no plan.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlanError {
    /// Nothing fits.
    #[error("{} of memory is too little for a worker of this job; raise --memory", units::memory(*.0))]
    Memory(u64),
    /// Nothing fits in the first size of memory, but a plan fits in the second.
    #[error("{} of memory is too little for a worker of this job; raise --memory to {}", units::memory(*.0), units::memory(*.1))]
    MemoryBelow(u64, u64),
    /// The forced number of passes does not work, but the second does.
    #[error("{0} pass(es) cannot sort this input with this memory; use --passes auto or {1}")]
    Passes(u8, usize),
    /// The forced file size does not fit.
    #[error("files of {} do not fit in a worker's memory beside its streams; lower --file-size", units::bytes(*.0))]
    FileSize(u64),
}

impl Problem {
    /// The sort of `input`, with nothing fixed.
    pub fn new(layout: Layout, input: &crate::input::Input) -> Self {
        let (bytes, weight, files) = (input.bytes(), input.weight(), input.files());
        Self {
            layout,
            bytes,
            weight,
            files,
            workers: None,
            passes: None,
            file_bytes: None,
        }
    }
}

/// The best plan for `problem`.
pub fn plan(problem: &Problem, platform: &Platform) -> Result<Plan, PlanError> {
    if let Some(plan) = best(problem, platform) {
        return Ok(plan);
    }
    let any_passes = |passes| {
        best(
            &Problem {
                passes: Some(passes),
                ..*problem
            },
            platform,
        )
    };
    let more = problem.passes.unwrap_or(1).min(MAX_PASSES);
    match (
        problem.passes,
        (more..=MAX_PASSES).chain(1..more).find_map(any_passes),
        problem.file_bytes,
    ) {
        (Some(forced), Some(nearest), _) => Err(PlanError::Passes(forced, nearest.passes())),
        (_, _, Some(file_bytes))
            if plan(
                &Problem {
                    file_bytes: None,
                    passes: None,
                    ..*problem
                },
                platform,
            )
            .is_ok() =>
        {
            Err(PlanError::FileSize(file_bytes))
        }
        _ => {
            let free = Problem {
                file_bytes: None,
                passes: None,
                ..*problem
            };
            let mut sizes = (0..16).map(|doublings| Budget::MIN_MEMORY_BYTES << doublings);
            let enough = sizes.find(|&memory_bytes| {
                best(
                    &free,
                    &Platform {
                        memory_bytes,
                        ..*platform
                    },
                )
                .is_some()
            });
            let given = platform.memory_bytes;
            Err(enough.map_or(PlanError::Memory(given), |enough| {
                PlanError::MemoryBelow(given, enough)
            }))
        }
    }
}

fn best(problem: &Problem, platform: &Platform) -> Option<Plan> {
    if platform.memory_bytes < Budget::MIN_MEMORY_BYTES {
        return None;
    }
    let mut plans = candidates::all(problem, platform);
    if problem.workers.is_some()
        && problem.passes.is_none()
        && plans.iter().any(|plan| plan.workers > 1)
    {
        // One pass takes one worker, and is right only if the input is too small to share.
        plans.retain(|plan| {
            plan.workers > 1 || problem.weight < candidates::smallest_cell_bytes(platform) * 8
        });
    }
    let rank = |Forecast { seconds, usage }| seconds * usage.dollars().powf(COST_WEIGHT);
    let ranked = plans
        .into_iter()
        .map(|plan| (rank(Forecast::new(problem, platform, &plan)), plan));
    ranked
        .min_by(|a, b| a.0.total_cmp(&b.0))
        .map(|(_, plan)| plan)
}

/// How many cells of at most `most_cell_bytes` to divide one sweep over `bytes` into: how test data is made, and
/// input is read for `verify`.
pub fn sweep(platform: &Platform, bytes: u64, most_cell_bytes: u64) -> u32 {
    let cell_bytes = candidates::cell_bytes(platform, bytes, platform.concurrency)
        .max(candidates::smallest_cell_bytes(platform));
    bytes.div_ceil(cell_bytes.min(most_cell_bytes).max(1)) as u32
}
