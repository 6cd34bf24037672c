//! The planner's model of time and money: arithmetic that is quick enough to rate every plan.
//!
//! Its constants are fitted to the simulator (journal/planner.md).

use serde::Serialize;

use super::Problem;
use super::sizing::overlapping_split_bytes;
use super::speed::{Encoding, Flow, Speed};
use crate::conduct::READS_AT_ONCE;
use crate::cost::Usage;
use crate::formats::index::Index;
use crate::plan::Plan;
use crate::platform::Platform;

/// The share of invocations that plans expect to be slow or killed.
const FAULT_SHARE: f64 = 0.02;
/// The share of the store's read rate that is left for merges to open their sources with.
const OPENING_SHARE: f64 = 0.9;
/// The share of its wait for openings that a merge still pays if its groups start one after another.
const STAGGERED_SHARE: f64 = 0.6;
/// How many times a worker writes its record in one span, and the driver reads it.
const RECORDS_PER_SPAN: f64 = 6.0;
/// What crosses the driver's link for each invocation, and for each file of the result.
const INVOKE_BYTES: f64 = 2100.0;
const PART_BYTES: f64 = 170.0;
/// What a worker downloads to list one object.
const LISTED_BYTES: f64 = 350.0;
/// The requests that a driver makes one after another, before the first worker and after the last.
const DRIVER_ROUND_TRIPS: f64 = 8.0;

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
    memory_bytes: u64,
    speed: Speed,
    /// Reads for each span.
    opens: f64,
    /// Reads that do not depend on the number of spans.
    reads: f64,
    /// The rates of the buckets that it reads from, and writes to.
    reads_per_s: f64,
    writes_per_s: f64,
    /// What each span reads beyond its cells.
    overread_bytes: f64,
    /// Whether memory holds a second cell, so that downloads and uploads overlap.
    overlaps: bool,
    /// The share of the wait for openings that is not hidden behind other work.
    exposed: f64,
    /// Whether its workers have to be started, because the pass before had none of their size.
    is_cold: bool,
}

impl Forecast {
    /// The forecast for sorting `problem` by `plan`.
    pub fn new(problem: &Problem, platform: &Platform, plan: &Plan) -> Self {
        let mut model = Model {
            problem,
            platform,
            plan,
            workers: Platform::busy_workers(plan.workers).into(),
            forecast: Self::default(),
        };
        let sort = model.sort_pass();
        model.add(&sort);
        let mut sources = plan.runs;
        let mut objects = sort.cells;
        for (merge, pass) in plan.merges.iter().zip(1..) {
            let groups = sources.div_ceil(merge.fan_in);
            model.add_brief_steps(pass, groups, objects / f64::from(sources));
            let merge_pass = model.merge_pass(pass, groups, objects);
            model.add(&merge_pass);
            model.forecast.usage.requests.delete += objects as u64;
            sources = groups;
            objects = merge_pass.cells;
        }
        model.add_driver(objects);
        model.forecast
    }
}

struct Model<'a> {
    problem: &'a Problem,
    platform: &'a Platform,
    plan: &'a Plan,
    workers: f64,
    forecast: Forecast,
}

impl Model<'_> {
    /// How the records are stored that `pass` reads.
    fn encoding(&self, pass: usize) -> Encoding {
        let merge = pass
            .checked_sub(1)
            .and_then(|number| self.plan.merges.get(number));
        merge.map_or(Encoding::PLAIN, |merge| {
            self.problem.ratios.encoding(merge.blocks.codec)
        })
    }

    fn speed(&self, pass: usize) -> Speed {
        let flow = Flow {
            sorts: pass == 0,
            from: self.encoding(pass),
            to: self.encoding(pass + 1),
            memory_bytes: self.plan.memory_of(pass),
        };
        flow.speed(self.platform)
    }

    fn writes_per_s(&self, pass: usize) -> f64 {
        let is_last = pass + 1 == self.plan.passes();
        let buckets = if is_last {
            1
        } else {
            self.platform.scratch_buckets.max(1)
        };
        self.platform.writes_per_s * f64::from(buckets)
    }

    fn sort_pass(&self) -> Pass {
        let Self {
            problem,
            platform,
            plan,
            ..
        } = *self;
        let runs = f64::from(plan.runs);
        let reads = runs + problem.files as f64;
        let speed = self.speed(0);
        // Files are taken in order, so a batch of small ones is as slow as its slowest, at about
        // three times the median.
        let opening_s = reads * 3.0 * platform.latency_s / READS_AT_ONCE as f64;
        let overlapping =
            overlapping_split_bytes(problem, plan.memory_bytes, self.encoding(1).ratio);
        Pass {
            bytes: (problem.bytes as f64).max(opening_s * speed.making),
            cells: runs,
            memory_bytes: plan.memory_bytes,
            speed,
            opens: 1.0,
            reads,
            reads_per_s: platform.reads_per_s,
            writes_per_s: self.writes_per_s(0),
            overread_bytes: 0.0,
            overlaps: problem.bytes / u64::from(plan.runs) <= overlapping,
            exposed: 1.0,
            is_cold: true,
        }
    }

    /// The pass that merges `objects` objects in `groups` groups.
    fn merge_pass(&self, pass: usize, groups: u32, objects: f64) -> Pass {
        let merge = &self.plan.merges[pass - 1];
        let bytes = self.problem.bytes as f64;
        let fan_in = f64::from(merge.fan_in);
        let size = |pass| self.platform.billed_bytes(self.plan.memory_of(pass));
        Pass {
            bytes,
            cells: (bytes / merge.cell_bytes as f64).ceil().max(groups.into()),
            memory_bytes: self.plan.memory_of(pass),
            speed: self.speed(pass),
            opens: fan_in,
            // Every object's index is read once, and a merged one is opened again where a stream
            // runs into it.
            reads: if pass == 1 { objects } else { 2.0 * objects },
            reads_per_s: self.platform.intermediate_reads_per_s(),
            writes_per_s: self.writes_per_s(pass),
            overread_bytes: fan_in * merge.blocks.bytes as f64 / self.encoding(pass).ratio,
            overlaps: true,
            exposed: if groups > 2 { STAGGERED_SHARE } else { 1.0 },
            is_cold: size(pass) != size(pass - 1),
        }
    }

    fn add(&mut self, pass: &Pass) {
        let platform = self.platform;
        let workers = self.workers.min(pass.cells);
        let cell_bytes = pass.bytes / pass.cells;
        let making_s = cell_bytes / pass.speed.making;
        let uploading_s = cell_bytes / pass.speed.uploading;
        let cell_s = if pass.overlaps {
            cell_bytes / pass.speed.steady()
        } else {
            making_s + uploading_s
        };
        let share_s = (pass.cells / workers).ceil() * cell_s;
        let waves = (share_s / platform.longest_span_s()).ceil().max(1.0);
        let spans = waves * workers;
        // A span's first cell is made before anything is uploaded, and its last is uploaded alone.
        let overhead_s =
            self.brief_step_s(pass.opens, pass.overread_bytes) + making_s.min(uploading_s);
        let busy_s = share_s + waves * overhead_s;

        // Spans start as fast as the store lets them open their streams, the driver can invoke
        // them and Lambda can start them. The early ones are given more.
        let opening_s = pass.exposed * pass.opens / (OPENING_SHARE * pass.reads_per_s);
        let turn_s = opening_s.max(INVOKE_BYTES / platform.driver_bytes_per_s);
        let scale_up_s = if pass.is_cold {
            self.scale_up_s(workers)
        } else {
            0.0
        };
        let waiting_s = (workers * turn_s / 2.0).max(scale_up_s);
        let repair_s = (workers * FAULT_SHARE).min(1.0) * (overhead_s + cell_s);
        let records = RECORDS_PER_SPAN * spans;
        // Each invocation looks for the job's outcome as it starts and as it ends.
        let reads = spans * (pass.opens + 2.0) + pass.reads + records;
        let writes = pass.cells + records;
        let requests_s = (reads / pass.reads_per_s).max(writes / pass.writes_per_s) + overhead_s;
        self.forecast.seconds += (busy_s + waiting_s).max(requests_s) + repair_s;

        let usage = &mut self.forecast.usage;
        usage.invocations += spans as u64;
        usage.requests.get += reads as u64;
        usage.requests.put += writes as u64;
        usage.add_time(platform.billed_bytes(pass.memory_bytes), workers * busy_s);
    }

    /// Adds the stage record and the cuts before `pass`, and the digests that those are made from.
    fn add_brief_steps(&mut self, pass: usize, groups: u32, objects_per_source: f64) {
        let merge = &self.plan.merges[pass - 1];
        let group_bytes = self.problem.bytes / u64::from(groups);
        let index_bytes =
            Index::size_hint(&self.problem.layout, group_bytes, merge.blocks.bytes) as f64;
        let fan_in = f64::from(merge.fan_in);
        self.forecast.seconds += if pass == 1 {
            self.round_trip_s() + self.brief_step_s(fan_in, index_bytes)
        } else {
            let objects = objects_per_source * fan_in * f64::from(groups);
            let queue_s = objects / self.platform.intermediate_reads_per_s() / 2.0;
            let cut_s = self.brief_step_s(fan_in, index_bytes / self.workers.min(32.0));
            self.brief_step_s(objects_per_source, 0.0) + queue_s + cut_s
        };
    }

    /// Adds finding the input and claiming the job, and committing a result of `parts` files.
    fn add_driver(&mut self, parts: f64) {
        let platform = self.platform;
        let listed = self.problem.files as f64 + parts;
        self.forecast.seconds += DRIVER_ROUND_TRIPS * self.round_trip_s()
            + LISTED_BYTES * listed / platform.link_bytes_per_s
            + PART_BYTES * parts / platform.driver_bytes_per_s;
        self.forecast.usage.requests.list += 1 + listed as u64 / 1000;
    }

    /// The time for one invocation to make `reads` reads of `bytes` in all, and one write.
    fn brief_step_s(&self, reads: f64, bytes: f64) -> f64 {
        let batches_s = (2.0 + reads / READS_AT_ONCE as f64) * 1.5 * self.platform.latency_s;
        self.round_trip_s() + batches_s + bytes / self.platform.link_bytes_per_s
    }

    fn round_trip_s(&self) -> f64 {
        self.platform.invoke_s + self.platform.latency_s
    }

    /// How late the average of `workers` new workers starts.
    fn scale_up_s(&self, workers: f64) -> f64 {
        let late = (workers - f64::from(self.platform.burst_workers)).max(0.0);
        late * late / self.platform.new_workers_per_s / 2.0 / workers
    }
}
