//! The planner's model of time and money: arithmetic that is quick enough to rate every plan.
//!
//! A pass starts its spans one after another, as fast as the store serves their openings, and gives
//! the early ones more. It ends some time after its average span, because of faults. The last pass
//! waits for that end. Any other starts as soon as the first groups before it are complete.
//!
//! The constants are fitted to simulated jobs of 1 GB to 10 TB (journal/planner.md).

use serde::{Deserialize, Serialize};

use super::Problem;
use super::joining::Joining;
use super::pass::{self, Pass, round_trip_s};
use super::scale_up::ScaleUp;
use crate::cost::Usage;
use crate::input::Lanes;
use crate::plan::Plan;
use crate::platform::Platform;
use crate::scheduler::Tuning;
use crate::tuning::{PART_READS, PART_WRITES, stream_lag_bytes};

/// The share of invocations that plans expect to be slow or killed.
const FAULT_SHARE: f64 = 0.02;
/// What the last fault of a pass costs: the time to notice it, and this many times the time of a
/// span of one cell.
const NOTICE_S: f64 = 0.4;
const REPAIR_SPANS: f64 = 0.5;
/// The share of that which is left where slow workers raise their flags, and spans are long enough
/// for others to take over in time.
const FLAGGED_REPAIR_SHARE: f64 = 0.5;
const FLAGGED_SPAN_S: f64 = 3.0;

/// The share of a bucket's reads and of its writes that a pass gets out of it. Reads are paced to
/// stay under the limit, and most writes come in the second half of a short pass.
const READ_USE: f64 = 0.9;
const WRITE_USE: f64 = 0.55;
/// The share of the writes that a pass nears as its spans grow beyond so many cells.
const STEADY_WRITE_USE: f64 = 0.8;
const SHORT_SPAN_CELLS: f64 = 8.0;
/// A sorter reads a large split over several connections, and opens one again where a file ends.
const REOPENING_READS: f64 = 0.3;
const LARGE_SPLIT_S: f64 = 0.6;
/// The share of several buckets' reads that openings are planned to get. A fit gives 0.8, but the
/// wide merges that this allows were slower than their forecasts.
const SCRATCH_READ_USE: f64 = 0.6;
/// The reads of a span besides its sources': its cuts, the job's outcome, and the driver's checks.
const SPAN_READS: f64 = 8.0;
/// The records that its worker writes of itself.
const SPAN_WRITES: f64 = 5.0;
/// The writes of a worker that places cuts: their table, and its records.
const CUTTER_WRITES: f64 = 3.0;
/// The share of a merge's other reads that are made while its spans are still being started.
const EARLY_READS_SHARE: f64 = 0.4;
/// What the driver sends for each span. A merge's start is also checked, and that takes as long as
/// this much would.
const SORT_START_BYTES: f64 = 2100.0;
const MERGE_START_BYTES: f64 = 9000.0;

/// The scheduler staggers the ends of a pass's groups. The last span ends this share of that spread
/// after the average one.
const LAST_END_SHARE: f64 = 0.6;
/// And the next pass gets going this share of it before, less some cells' time, since a group is
/// complete only with its slowest span.
const HEAD_START_SHARE: f64 = 0.45;
const INCOMPLETE_CELLS: f64 = 0.3;
/// Workers that the function starts late end late, by this many times their average delay.
const LATE_START_FACTOR: f64 = 0.4;
/// Worker time that is paid for besides the work: copies, slow workers and waits for the store.
const WASTE_FACTOR: f64 = 1.06;

/// The requests that a driver makes one after another, before the first worker and after the last.
const DRIVER_ROUND_TRIPS: f64 = 7.5;
/// The time that listing takes for each file of the input.
const INPUT_FILE_S: f64 = 10e-6;
/// What a file of the result adds to the driver's traffic, if it checks them itself.
const PART_BYTES: f64 = 800.0;
/// What it takes to have a worker check them: more round trips, and some time for each.
const DELEGATION_ROUND_TRIPS: f64 = 4.5;
const PART_S: f64 = 5e-6;

/// What a plan is expected to take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Forecast {
    /// Seconds to the manifest.
    pub seconds: f64,
    /// What will be billed.
    pub usage: Usage,
}

impl Forecast {
    /// The forecast for sorting `problem` by `plan`.
    pub fn new(problem: &Problem, platform: &Platform, plan: &Plan) -> Self {
        let passes = pass::passes(problem, platform, plan);
        Self::of_passes(&passes, problem, platform, plan)
    }

    /// That for its first pass alone, which is about all that a filter that keeps no row leaves.
    pub fn of_first_pass(problem: &Problem, platform: &Platform, plan: &Plan) -> Self {
        let passes = pass::passes(problem, platform, plan);
        Self::of_passes(&passes[..1], problem, platform, plan)
    }

    fn of_passes(passes: &[Pass], problem: &Problem, platform: &Platform, plan: &Plan) -> Self {
        let mut model = Model {
            platform,
            plan,
            workers: Platform::busy_workers(plan.workers).into(),
            scale_up: ScaleUp::new(platform),
            ending: Ending::default(),
            usage: Usage::default(),
        };
        let mut stored_bytes = 0.0;
        for (number, pass) in passes.iter().enumerate() {
            let (later, began_s) = (&passes[number + 1..], model.ending.last_s);
            model.add(pass, later);
            // Intermediates pile up at an even pace, and are kept until the job ends.
            let added_bytes = f64::from(!later.is_empty()) * pass.stored_bytes;
            let mean_bytes = stored_bytes + added_bytes / 2.0;
            (model.usage).add_storage(mean_bytes as u64, model.ending.last_s - began_s);
            stored_bytes += added_bytes;
        }
        let files = problem.files as f64;
        let last = &passes[passes.len() - 1];
        let joining = Joining::new(problem, platform, plan, last).filter(|_| !last.sorts);
        let parts = joining.as_ref().map_or(last.objects, |it| it.files);
        if let Some(joining) = joining {
            model.ending.last_s += joining.seconds;
            model.usage += joining.usage;
        }
        model.usage.requests.list += 1 + (files + 3.0 * parts) as u64 / 1000;
        let seconds = model.ending.last_s + driver_s(platform, files, parts);
        // The driver writes its lease and its session in turn, one a second.
        model.usage.requests.put += u64::from(seconds as u32);
        Self {
            seconds,
            usage: model.usage,
        }
    }

    /// The same, with the requests for the files in the folders of partitions. Plans are compared
    /// without those, since no plan avoids them.
    pub fn with_partitions(problem: &Problem, platform: &Platform, plan: &Plan) -> Self {
        let mut forecast = Self::new(problem, platform, plan);
        if let Some(borders) = problem.partitions.checked_sub(1) {
            // Each cell has a file besides its list, and one more for each border in it.
            let passes = pass::passes(problem, platform, plan);
            let (cells, borders) = (passes[passes.len() - 1].parts, borders as f64);
            forecast.usage.requests.put += (cells + borders * PART_WRITES) as u64;
            // Each file is also looked for, and read back.
            forecast.usage.requests.get += (2.0 * (cells + borders) + borders * PART_READS) as u64;
        }
        forecast
    }
}

struct Model<'a> {
    platform: &'a Platform,
    plan: &'a Plan,
    workers: f64,
    scale_up: ScaleUp<'a>,
    /// Of the latest pass.
    ending: Ending,
    usage: Usage,
}

/// When a pass ends.
#[derive(Clone, Copy, Default)]
struct Ending {
    /// When enough of it is complete for the next to be prepared.
    enough_s: f64,
    /// When its average span ends, and its last.
    mean_s: f64,
    last_s: f64,
}

/// How a pass is divided into spans.
struct Spans {
    /// How many run at once, and in all.
    at_once: f64,
    count: f64,
    /// How many workers do each of them.
    copies: f64,
    /// The work for each slot, and into how many spans the function's timeout and the pass's steps
    /// divide that.
    share_s: f64,
    waves: f64,
    /// How long each waits for its slowest stream.
    lag_s: f64,
    /// The time to start one in every slot.
    starting_s: f64,
    reads: f64,
    writes: f64,
}

impl Model<'_> {
    /// Adds `pass`, which the `later` ones follow.
    fn add(&mut self, pass: &Pass, later: &[Pass]) {
        let spans = self.spans(pass);
        let before = self.ending;
        let start_s = before.enough_s + pass.preparing_s;
        let wanted = spans.at_once * spans.copies;
        let delay_s = self.scale_up.delay_s(pass.billed_bytes, wanted, start_s);
        let reading_s = spans.reads / (READ_USE * pass.reads_per_s);
        let throttled_s = match pass.sorts {
            true => self.sorting_s(pass, &spans),
            false => reading_s,
        };
        // Workers' records go to the scratch buckets, if there are any, and the result's files do not.
        let has_own_bucket = later.is_empty() && self.platform.scratch_buckets > 0;
        let writes = if has_own_bucket {
            pass.writes()
        } else {
            spans.writes
        };
        let steady_share = (1.0 - SHORT_SPAN_CELLS * pass.cell_s / spans.share_s).max(0.0);
        let write_use = WRITE_USE + (STEADY_WRITE_USE - WRITE_USE) * steady_share;
        let working_s = paced_s(spans.share_s, spans.starting_s)
            .max(spans.share_s + delay_s)
            .max(throttled_s)
            .max(writes / (write_use * pass.writes_per_s));
        // On average a slot is free no sooner than the pass before has left it.
        let mean_s = (start_s + working_s).max(before.mean_s + pass.preparing_s + spans.share_s)
            + spans.waves * (pass.overhead_s + spans.lag_s);

        let spread_s = self.spread_s(later).min(spans.share_s) / spans.waves;
        let one_cell_s = pass.overhead_s + pass.cell_s;
        let fault_chance = 1.0 - (-spans.at_once * FAULT_SHARE.powf(spans.copies)).exp();
        let has_flags = self.plan.workers >= Tuning::DEFAULT.least_flagging_workers
            && spans.share_s >= FLAGGED_SPAN_S.max(2.0 * pass.cell_s);
        let repair_share = if has_flags { FLAGGED_REPAIR_SHARE } else { 1.0 };
        let repair_s = fault_chance * repair_share * (NOTICE_S + REPAIR_SPANS * one_cell_s);
        let late_s = LAST_END_SHARE * spread_s + LATE_START_FACTOR * delay_s.min(pass.cell_s);
        let last_s =
            (mean_s + late_s).max(before.last_s + pass.preparing_s + one_cell_s) + repair_s;

        let enough_s = match later {
            [] | [_] => last_s,
            [next, ..] => {
                let head_start_s = HEAD_START_SHARE * spread_s - INCOMPLETE_CELLS * pass.cell_s;
                // Passes can hide their reads behind one another, but not make them fewer.
                let shares_bucket = next.reads_per_s == pass.reads_per_s;
                let read_s = start_s + reading_s + pass.objects / pass.reads_per_s;
                (mean_s - head_start_s).max(if shares_bucket { read_s } else { 0.0 })
            }
        };
        self.ending = Ending {
            enough_s,
            mean_s,
            last_s,
        };
        self.bill(pass, &spans, later.is_empty());
    }

    /// How long the `spans` of the sorting `pass` take, for all that they ask of the input's bucket.
    fn sorting_s(&self, pass: &Pass, spans: &Spans) -> f64 {
        let seconds = |reads: f64| reads / (READ_USE * pass.reads_per_s);
        let lanes = f64::from(self.plan.lanes.get());
        let split_reads = (lanes + REOPENING_READS) * (pass.cell_s / LARGE_SPLIT_S).min(1.0);
        let spared_share = 1.0 - lanes / f64::from(Lanes::ALL.get());
        let reads = spans.reads - spans.count * (pass.opens + SPAN_READS) * spared_share;
        // After their first splits, sorters are out of step, and open the next without a wait.
        let unawaited = (pass.cells - SHORT_SPAN_CELLS * spans.count).max(0.0);
        // Sorters that read many files are started only as fast as earlier ones leave reads unused.
        overlapped(seconds(reads - unawaited), spans.share_s)
            .max(seconds(reads.max(split_reads * pass.cells)))
    }

    fn spans(&self, pass: &Pass) -> Spans {
        let slots = self.workers.min(pass.cells);
        let is_backed_up = pass.sorts && self.plan.backs_up_first_pass();
        let copies = if is_backed_up { 2.0 } else { 1.0 };
        let (cells_each, start_bytes) = match pass.sorts {
            true => ((pass.cells / slots).ceil(), SORT_START_BYTES),
            false => (pass.cells / slots, MERGE_START_BYTES),
        };
        let share_s = cells_each * pass.cell_s;
        let steps_each = f64::from(pass.steps) / slots;
        let waves = (share_s / self.platform.longest_span_s())
            .max(steps_each)
            .ceil();
        let span_reads = pass.opens + SPAN_READS;
        let opening_reads = match pass.sorts {
            true => 0.0,
            false => slots * span_reads + EARLY_READS_SHARE * pass.reads / waves,
        };
        let read_use = match self.platform.scratch_buckets {
            0 | 1 => READ_USE,
            _ => SCRATCH_READ_USE,
        };
        let opening_s = opening_reads / (read_use * pass.reads_per_s);
        // Where the store and the driver are about as slow, each also holds up the other.
        let starting_s = overlapped(
            opening_s,
            slots * start_bytes / self.platform.driver_bytes_per_s,
        );
        let at_once = slots * (paced_s(share_s, starting_s) / starting_s).min(1.0);
        let count = (at_once * waves).min(pass.cells) * copies;
        Spans {
            at_once,
            count,
            copies,
            share_s,
            waves,
            lag_s: stream_lag_s(pass.opens, share_s, self.platform),
            starting_s,
            reads: count * span_reads + pass.reads * copies,
            writes: count * SPAN_WRITES + pass.writes() * copies,
        }
    }

    /// The time for the openings that the groups of a pass set off as they end, unless the next of
    /// the `later` passes has to wait for them all.
    fn spread_s(&self, later: &[Pass]) -> f64 {
        match later {
            [] | [_] => 0.0,
            [next, ..] => self.workers * next.opens / next.reads_per_s,
        }
    }

    fn bill(&mut self, pass: &Pass, spans: &Spans, is_last: bool) {
        let intermediates = if is_last { 0.0 } else { pass.objects };
        let usage = &mut self.usage;
        let (cutters, cutter_reads) = pass.cutters;
        usage.invocations += (spans.count + cutters) as u64;
        let part_reads = pass.read_backs + pass.parts * PART_READS;
        usage.requests.get += (spans.reads + part_reads + cutters * cutter_reads) as u64;
        // Each span opens an upload for its copies.
        let copies = pass.copies + spans.count.min(pass.copies);
        usage.requests.put += (spans.writes + copies + cutters * CUTTER_WRITES) as u64;
        usage.requests.delete += intermediates as u64;
        let busy_s =
            pass.cells * pass.cell_s * spans.copies + spans.count * (pass.overhead_s + spans.lag_s);
        usage.add_time(pass.billed_bytes, busy_s * WASTE_FACTOR);
    }
}

/// The time to find an input of `files` and claim the job, and to commit a result of `parts`.
fn driver_s(platform: &Platform, files: f64, parts: f64) -> f64 {
    let own_check_s = parts * PART_BYTES / platform.driver_bytes_per_s;
    let delegated_check_s = DELEGATION_ROUND_TRIPS * round_trip_s(platform) + parts * PART_S;
    DRIVER_ROUND_TRIPS * round_trip_s(platform)
        + files * INPUT_FILE_S
        + own_check_s.min(delegated_check_s)
}

/// How much later a span that takes `span_s` starts to upload, for the slowest of its `streams`.
fn stream_lag_s(streams: f64, span_s: f64, platform: &Platform) -> f64 {
    let span_bytes = span_s * platform.link_bytes_per_s;
    stream_lag_bytes(streams as u64, span_bytes as u64) as f64 / platform.link_bytes_per_s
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

/// How long two things take that partly overlap. `f64::hypot` would need a newer glibc than Lambda's.
fn overlapped(a_s: f64, b_s: f64) -> f64 {
    (a_s * a_s + b_s * b_s).sqrt()
}
