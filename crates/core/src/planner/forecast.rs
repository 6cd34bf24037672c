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
/// What the last fault of a pass costs: the time to notice it, and this many times the time of a
/// span of one cell.
const NOTICE_S: f64 = 0.6;
const REPAIR_SPANS: f64 = 0.6;
/// The same if the next pass has other groups to get on with meanwhile.
const STAGGERED_REPAIR_SPANS: f64 = 0.35;
/// Spans end at the edges of groups and are replaced at faults, so there are more than workers.
const SPANS_PER_WORKER: f64 = 1.35;
/// How much of the time that the store needs for a merge's reads its workers' starts are spread
/// over. The other reads are made while they work, or while the pass before does.
const OPENING_SHARE: f64 = 0.85;
/// The same wait is shorter by this many times what the pass before loses at its end.
const HEAD_START_FACTOR: f64 = 1.0;
/// The share of the last pass that is left when its last span has opened its sources.
const DRAIN_SHARE: f64 = 0.4;
/// A worker writes its record when it has opened, when it ends, and in between after each period,
/// up to a limit. The driver reads most of those.
const RECORD_PERIOD_S: f64 = 3.0;
const MOST_RECORDS_PER_SPAN: f64 = 8.0;
/// How many times longer a brief step takes than its requests and bytes alone.
const BRIEF_STEP_FACTOR: f64 = 1.7;
/// The requests that a driver makes one after another, before the first worker and after the last.
const DRIVER_ROUND_TRIPS: f64 = 4.0;
/// Worker time that is paid for besides the work: copies, slow workers and waits for the store.
const WASTE_FACTOR: f64 = 1.04;
/// What crosses the driver's link for each invocation.
const INVOKE_BYTES: f64 = 2100.0;
/// The time that listing takes for each file of the input, and the commit for each of the result.
const INPUT_FILE_S: f64 = 10e-6;
const PART_S: f64 = 30e-6;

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
    /// Whether its spans must open all their sources before they can start.
    merges: bool,
    /// Whether its workers have to be started, because the pass before had none of their size.
    is_cold: bool,
    /// Whether the next pass can start on some groups before this one has ended.
    is_followed_at_once: bool,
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
            reading_s: 0.0,
            last_share_s: 0.0,
            head_start_s: 0.0,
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
        // Passes can hide their reads behind one another, but not make them fewer.
        let reading_s = model.reading_s + DRAIN_SHARE * model.last_share_s;
        model.forecast.seconds = model.forecast.seconds.max(reading_s);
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
    /// How long the input's bucket needs for all the reads so far.
    reading_s: f64,
    /// A worker's share of the latest pass.
    last_share_s: f64,
    /// How long its slots are half idle at its end, if the next pass has begun by then.
    head_start_s: f64,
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
            merges: false,
            is_cold: true,
            is_followed_at_once: plan.passes() > 2,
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
            merges: true,
            is_cold: size(pass) != size(pass - 1),
            is_followed_at_once: pass + 2 < self.plan.passes(),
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
        let spans = (waves * workers * SPANS_PER_WORKER).min(pass.cells);
        // A span's first cell is made before anything is uploaded, and its last is uploaded alone.
        let overhead_s =
            self.brief_step_s(pass.opens, pass.overread_bytes) + making_s.min(uploading_s);
        let busy_s = share_s + waves * overhead_s;

        let records = spans * (2.0 + share_s / waves / RECORD_PERIOD_S).min(MOST_RECORDS_PER_SPAN);
        // Each invocation looks for the job's outcome as it starts and as it ends.
        let reads = spans * (pass.opens + 2.0) + pass.reads + records;
        let writes = pass.cells + records;
        let reading_s = reads / pass.reads_per_s;

        // Spans start as fast as the store lets them open their streams, the driver can invoke
        // them and Lambda can start them.
        let opening_s = if pass.merges {
            OPENING_SHARE * reading_s / waves
        } else {
            0.0
        };
        // While slots are held by the last uploads of the pass before, the store catches up.
        let opening_s = (opening_s - HEAD_START_FACTOR * self.head_start_s).max(0.0);
        let invoking_s = workers * INVOKE_BYTES / platform.driver_bytes_per_s;
        let scale_up_s = if pass.is_cold {
            self.scale_up_s(workers)
        } else {
            0.0
        };
        let paced_s = paced_s(busy_s, opening_s.max(invoking_s)).max(busy_s + scale_up_s);
        let repair_spans = if pass.is_followed_at_once {
            STAGGERED_REPAIR_SPANS
        } else {
            REPAIR_SPANS
        };
        let repair_s =
            (workers * FAULT_SHARE).min(1.0) * (NOTICE_S + repair_spans * (overhead_s + cell_s));
        let requests_s =
            (writes / pass.writes_per_s).max(if pass.merges { 0.0 } else { reading_s });
        self.forecast.seconds += paced_s.max(requests_s + overhead_s) + repair_s;
        if pass.reads_per_s == platform.reads_per_s {
            self.reading_s += reading_s;
        }
        self.last_share_s = share_s;
        self.head_start_s = if pass.is_followed_at_once {
            overhead_s
        } else {
            0.0
        };

        let usage = &mut self.forecast.usage;
        usage.invocations += spans as u64;
        usage.requests.get += reads as u64;
        usage.requests.put += writes as u64;
        usage.add_time(
            platform.billed_bytes(pass.memory_bytes),
            workers * busy_s * WASTE_FACTOR,
        );
    }

    /// Adds the stage record and the cuts before `pass`, and the digests that those are made from.
    fn add_brief_steps(&mut self, pass: usize, groups: u32, objects_per_source: f64) {
        let merge = &self.plan.merges[pass - 1];
        let group_bytes = self.problem.bytes / u64::from(groups);
        let index_bytes =
            Index::size_hint(&self.problem.layout, group_bytes, merge.blocks.bytes) as f64;
        let fan_in = f64::from(merge.fan_in);
        let seconds = if pass == 1 {
            self.round_trip_s() + self.brief_step_s(fan_in, index_bytes)
        } else {
            let cut_s = self.brief_step_s(fan_in, index_bytes / self.workers.min(32.0));
            self.brief_step_s(objects_per_source, 0.0) + cut_s
        };
        self.forecast.seconds += BRIEF_STEP_FACTOR * seconds;
    }

    /// Adds finding the input and claiming the job, and committing a result of `parts` files.
    fn add_driver(&mut self, parts: f64) {
        let files = self.problem.files as f64;
        self.forecast.seconds +=
            DRIVER_ROUND_TRIPS * self.round_trip_s() + INPUT_FILE_S * files + PART_S * parts;
        self.forecast.usage.requests.list += 1 + (files + 3.0 * parts) as u64 / 1000;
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

/// How long workers take who are each `busy_s` on average, if they start one after another over
/// `starting_s` and early ones are given more. If that is long, the last ones are never started.
fn paced_s(busy_s: f64, starting_s: f64) -> f64 {
    if starting_s < 2.0 * busy_s {
        busy_s + starting_s / 2.0
    } else {
        (2.0 * busy_s * starting_s).sqrt()
    }
}
