//! The planner's model of time and money: quick arithmetic, for incompressible data.

use serde::Serialize;

use super::Problem;
use crate::budget::Budget;
use crate::conduct::READS_AT_ONCE;
use crate::cost::Usage;
use crate::formats::index::Index;
use crate::plan::Plan;
use crate::platform::{OPENING_SHARE, Platform};

/// The share of invocations that plans expect to be slow or killed.
const FAULT_SHARE: f64 = 0.02;
/// The share of its wait for openings that a merge in staggered groups still pays.
const STAGGERED_SHARE: f64 = 0.6;
/// What crosses the driver's link for each file of the input, each file of the result, and each invocation.
const INPUT_FILE_BYTES: f64 = 450.0;
const OUTPUT_FILE_BYTES: f64 = 170.0;
const INVOKE_BYTES: f64 = 2100.0;
/// What the tally downloads for each file of the result.
const TALLIED_BYTES: f64 = 350.0;

/// What a plan is expected to take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Forecast {
    /// Seconds to the manifest.
    pub seconds: f64,
    /// What will be billed.
    pub usage: Usage,
}

/// One pass, in the terms that its time depends on.
struct Pass {
    bytes: f64,
    cells: f64,
    /// Reads for each span.
    opens: f64,
    /// Reads that do not depend on the number of spans.
    reads: f64,
    overread_bytes: f64,
    /// Whether memory holds a second cell, so that downloads and uploads overlap.
    overlaps: bool,
    /// The share of the wait for openings that is not hidden behind other work.
    exposed: f64,
}

impl Forecast {
    /// The forecast for sorting `problem` by `plan`.
    pub fn new(problem: &Problem, platform: &Platform, plan: &Plan) -> Self {
        let model = Model {
            platform,
            workers: Platform::busy_workers(plan.workers).into(),
        };
        let (bytes, runs) = (problem.bytes as f64, f64::from(plan.runs));
        // Checking the input and claiming the job; then the tally, the outcome and the manifest.
        let mut forecast = Self {
            seconds: model.scale_up_s() + 8.0 * model.round_trip_s(),
            ..Self::default()
        };
        let overlaps = problem.bytes / u64::from(plan.runs)
            <= Budget::new(problem.layout, plan.memory_bytes).run_bytes(2);
        let reads = runs + problem.files as f64;
        // Files are taken in order, so a batch of small ones is as slow as its slowest, at about three times the median.
        let opening_s = reads * 3.0 * platform.latency_s / READS_AT_ONCE as f64;
        let bytes_or_files = bytes.max(opening_s * platform.link_bytes_per_s);
        let sort = Pass {
            bytes: bytes_or_files,
            cells: runs,
            opens: 1.0,
            reads,
            overread_bytes: 0.0,
            overlaps,
            exposed: 1.0,
        };
        model.add(&mut forecast, &sort);

        let (mut sources, mut objects) = (plan.runs, runs);
        for (number, merge) in plan.merges.iter().enumerate() {
            let (groups, fan_in) = (sources.div_ceil(merge.fan_in), f64::from(merge.fan_in));
            let index_bytes = Index::size_hint(
                &problem.layout,
                problem.bytes / u64::from(groups),
                merge.blocks.bytes,
            );
            forecast.seconds += model.brief_step_s(
                fan_in,
                index_bytes as f64
                    / if number == 0 {
                        1.0
                    } else {
                        model.workers.min(32.0)
                    },
            );
            if number > 0 {
                forecast.seconds += model.brief_step_s(objects / f64::from(sources), 0.0)
                    + objects / platform.reads_per_s / 2.0;
            }
            let cells = (bytes / merge.cell_bytes as f64).ceil().max(groups.into());
            // Every source object's index is read once, and a merged one is opened again where a stream runs into it.
            let reads = if number == 0 { objects } else { 2.0 * objects };
            let overread_bytes = fan_in * merge.blocks.bytes as f64;
            // Groups that end one after another open their streams while others are still at work.
            let exposed = if groups > 2 { STAGGERED_SHARE } else { 1.0 };
            model.add(
                &mut forecast,
                &Pass {
                    bytes,
                    cells,
                    opens: fan_in,
                    reads,
                    overread_bytes,
                    overlaps: true,
                    exposed,
                },
            );
            forecast.usage.requests.delete += objects as u64;
            (sources, objects) = (groups, cells);
        }
        let listed_bytes = INPUT_FILE_BYTES * problem.files as f64 + OUTPUT_FILE_BYTES * objects;
        forecast.seconds += listed_bytes / platform.driver_bytes_per_s
            + TALLIED_BYTES * objects / platform.link_bytes_per_s;
        forecast
    }
}

struct Model<'a> {
    platform: &'a Platform,
    workers: f64,
}

impl Model<'_> {
    fn add(&self, forecast: &mut Forecast, pass: &Pass) {
        let Platform {
            link_bytes_per_s: link,
            reads_per_s,
            writes_per_s,
            ..
        } = *self.platform;
        let workers = self.workers.min(pass.cells);
        let cell_s = pass.bytes / pass.cells / link;
        let share_s =
            (pass.cells / workers).ceil() * cell_s * if pass.overlaps { 1.0 } else { 2.0 };
        let waves = (share_s / self.platform.longest_span_s()).ceil().max(1.0);
        let lead_s = self.brief_step_s(pass.opens, pass.overread_bytes);
        let busy_s = share_s + waves * (lead_s + cell_s);
        let reads = waves * workers * pass.opens + pass.reads;
        // Spans start as fast as the store lets them open their streams, and the early ones are given more.
        let turn_s = (pass.opens / (OPENING_SHARE * reads_per_s))
            .max(INVOKE_BYTES / self.platform.driver_bytes_per_s);
        let convoy_s = pass.exposed * workers * turn_s / 2.0;
        let repair_s = (workers * FAULT_SHARE).min(1.0) * (lead_s + cell_s);
        let limit_s = (reads / reads_per_s).max(pass.cells / writes_per_s) + lead_s + cell_s;
        forecast.seconds += (busy_s + convoy_s).max(limit_s) + repair_s;

        let spans = (waves * workers) as u64;
        forecast.usage.invocations += spans;
        // Each invocation also looks for the job's outcome as it starts and ends, and has its progress listed once.
        forecast.usage.requests.get += reads as u64 + 2 * spans;
        forecast.usage.requests.list += spans;
        forecast.usage.requests.put += pass.cells as u64;
        forecast
            .usage
            .add_time(self.platform.billed_memory_bytes, workers * busy_s);
    }

    /// The time for one invocation to make `reads` reads of `bytes` in all, and one write.
    fn brief_step_s(&self, reads: f64, bytes: f64) -> f64 {
        let batches_s = (2.0 + reads / READS_AT_ONCE as f64) * 1.5 * self.platform.latency_s;
        self.round_trip_s() + batches_s + bytes / self.platform.link_bytes_per_s
    }

    fn round_trip_s(&self) -> f64 {
        self.platform.invoke_s + self.platform.latency_s
    }

    /// How late the average worker starts.
    fn scale_up_s(&self) -> f64 {
        let late = (self.workers - f64::from(self.platform.burst_workers)).max(0.0);
        late * late / self.platform.new_workers_per_s / 2.0 / self.workers
    }
}
