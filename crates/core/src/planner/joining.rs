//! What it takes to make the files of a result from pieces.

use super::Problem;
use super::pass::{Pass, invocation_s};
use super::search::Choice;
use super::sizing::COPIED_PIECE_BYTES;
use super::speed::Speed;
use crate::budget::Budget;
use crate::cost::Usage;
use crate::pieces::{LEAST_PIECE_BYTES, MOST_STREAMED_PIECES};
use crate::plan::{MergePass, Plan};
use crate::platform::Platform;
use crate::tuning::{PART_READS, PART_WRITES, UPLOADS_AT_ONCE, copy_pieces};

/// The share of OUTPUT's rate of writes that copies get, which all start at once.
const WRITE_USE: f64 = 0.8;
/// The writes of a worker besides its files': its records, and the upload for its checks.
const SPAN_WRITES: f64 = 4.0;

/// The numbers of cells in a file that are tried, and the sizes of those cells against the usual.
const CELLS_PER_FILE: [u32; 6] = [1, 4, 6, 8, 12, MOST_STREAMED_PIECES];
const PIECE_FACTORS: [f64; 6] = [0.35, 0.5, 0.7, 1.0, 1.45, 2.1];

/// A file has one name, so a slow store holds up all its pieces, its completion and its check, for a time that goes
/// with the file's time on a link. That is kept to this (`journal/late-checks.md`).
const LONGEST_FILE_S: f64 = 16.0;
/// Files are longer where opening and completing them would otherwise take over this share of OUTPUT's writes.
const MOST_FILE_WRITE_USE: f64 = 0.1;
/// So they are in a job so long that a file is at most this share of one worker's records.
const MOST_FILE_SHARE: f64 = 0.02;

/// The most records, in bytes, that the planner puts into a file of several pieces by itself.
pub(super) fn most_unasked_bytes(problem: &Problem, platform: &Platform, workers: u32) -> u64 {
    let files_per_s = MOST_FILE_WRITE_USE * platform.writes_per_s / (PART_WRITES - 1.0);
    let seconds = LONGEST_FILE_S.max(f64::from(workers) / files_per_s);
    let small_share_bytes = MOST_FILE_SHARE * problem.bytes as f64 / f64::from(workers);
    (seconds * platform.link_bytes_per_s * problem.result.ratio).max(small_share_bytes) as u64
}

/// The other ways than that of `choice` to make the files of plain records, if their size is left to the planner. Files
/// of several cells take fewer writes, so the cells can be smaller, and with them the workers.
pub(super) fn file_choices(problem: &Problem, platform: &Platform, choice: Choice) -> Vec<Choice> {
    let is_free = problem.file_bytes.is_none() && !problem.needs_merge();
    let share_bytes = problem.bytes / u64::from(choice.workers);
    let mut choices = Vec::new();
    for per_file in CELLS_PER_FILE {
        // A merger streams only a file whose other pieces the next one has stored by then.
        let is_streamed = share_bytes >= 2 * u64::from(per_file) * COPIED_PIECE_BYTES;
        if !(is_free && is_streamed && platform.copy_bytes_per_s.is_some()) {
            break;
        }
        for part_factor in PIECE_FACTORS
            .into_iter()
            .filter(|it| per_file > 1 || *it >= 1.0)
        {
            choices.extend(platform.memory_choices().map(|last_memory| Choice {
                per_file,
                part_factor,
                last_memory,
                ..choice
            }));
        }
    }
    choices
}

/// `pass`, which does `merge` at `speed`, with the files that its mergers make themselves, if they make any.
pub(super) fn at_once(
    pass: Pass,
    speed: Speed,
    problem: &Problem,
    platform: &Platform,
    plan: &Plan,
    merge: &MergePass,
) -> Pass {
    let Some(file_bytes) = merge.file_bytes.filter(|_| merge.joins_at_once) else {
        return pass;
    };
    let (bytes, cells) = (problem.bytes as f64, pass.cells);
    let files = (bytes / file_bytes as f64).ceil().min(cells);
    let timely_spans = cells * pass.cell_s / platform.longest_span_s();
    let workers = cells.min(Platform::busy_workers(plan.workers).into());
    let spans = workers.max(timely_spans).min(cells);
    let (per_file, span_cells) = (cells / files, cells / spans);
    // The cells of a file that starts in an earlier span are intermediates, and so are those of a file whose
    // other pieces are not there yet.
    let straddling = (per_file - 1.0) / 2.0;
    let may_stream = per_file <= MOST_STREAMED_PIECES.into();
    let waits = (2.0 - span_cells / per_file)
        .clamp(0.0, 1.0)
        .max((!may_stream).into());
    let stored = match may_stream {
        true => (straddling * (1.0 + waits)).min(span_cells),
        false => span_cells,
    };
    let alone = (2.0 * straddling).max(stored).min(span_cells);
    let budget = Budget::new(
        problem.layout,
        merge.memory_bytes.unwrap_or(plan.memory_bytes),
    );
    let room = budget.send_bytes(merge.fan_in, merge.blocks.bytes) as f64;
    let batch = |(making, held_ratio): (f64, f64)| {
        let most_cells = (held_ratio * room * cells / bytes)
            .floor()
            .clamp(1.0, per_file);
        let most_cells = per_file / (per_file / most_cells).ceil();
        // A merger gains on its link by this many cells for each that it sends, and sends all that it is ahead.
        let gain = making / speed.steady() - 1.0;
        (1.0 + gain * span_cells / 2.0).min(most_cells)
    };
    let batch = batch((speed.making, 1.0)).max(
        speed
            .holding
            .filter(|_| merge.holds_packed)
            .map_or(1.0, batch),
    );
    let sends = (span_cells - alone) / batch + alone - stored;

    let (piece_bytes, file_bytes) = (pass.stored_bytes / cells, pass.stored_bytes / files);
    let last_files = files.min(spans);
    let ranges = f64::from(copy_pieces(file_bytes as u64)) * last_files;
    // Spans end together, each with the writes that are left of a file.
    let last_writes = 1.0 + waits * per_file;
    let queue_s = last_files.min(workers) * last_writes / platform.writes_per_s;
    let joining_s = platform.joining_s(waits * piece_bytes, file_bytes);
    // OUTPUT takes the sends, and a copy of each intermediate. Those and the labels go where the checks do.
    Pass {
        objects: (spans * (sends + stored)).min(cells),
        parts: files,
        reads: pass.reads + spans * stored,
        copies: spans * stored + 2.0 * files + ranges,
        overhead_s: pass.overhead_s + queue_s + joining_s,
        writes_per_s: platform.writes_per_s,
        ..pass
    }
}

/// The step that follows a last merge into pieces. If the mergers join at once, it has next to nothing to do.
pub(super) struct Joining {
    pub files: f64,
    pub seconds: f64,
    pub usage: Usage,
    /// See [`MergePass::join_speed`](crate::plan::MergePass::join_speed).
    pub speed: u32,
}

impl Joining {
    /// The joins of `plan`, whose `last` pass makes the pieces, if it has any.
    pub fn new(problem: &Problem, platform: &Platform, plan: &Plan, last: &Pass) -> Option<Self> {
        let files = problem.bytes.div_ceil(plan.merges.last()?.file_bytes?) as f64;
        let pieces = last.cells.max(files);
        let stored_bytes = problem.bytes as f64 / problem.result.ratio;
        let (file_bytes, piece_bytes) = (stored_bytes / files, stored_bytes / pieces);
        let workers = files.min(Platform::busy_workers(plan.workers).into());
        let share = (files / workers).ceil();
        let ranges = f64::from(copy_pieces(file_bytes as u64));
        let copy = (platform.copy_bytes_per_s).filter(|_| piece_bytes >= LEAST_PIECE_BYTES as f64);
        let working_s = match copy {
            Some(copy) => {
                let rounds = (share / UPLOADS_AT_ONCE as f64).ceil();
                (rounds * piece_bytes + file_bytes / ranges) / copy
            }
            // The bytes cross a worker's link, and again if they are read back.
            None => {
                let trips = 1.0 + f64::from(platform.reads_back);
                share * trips * file_bytes / platform.link_bytes_per_s
            }
        };
        // The scheduler takes a span for one transfer more than it has cells, and counts the bytes of records.
        let work_bytes = (share + 1.0) * file_bytes * problem.result.ratio;
        let speed = (100.0 * work_bytes / working_s / platform.link_bytes_per_s) as u32;
        let writes = pieces + files * (PART_WRITES - 1.0);
        let working_s = working_s.max(writes / (WRITE_USE * platform.writes_per_s));
        let seconds = invocation_s(platform, pieces / workers, 0.0)
            + (PART_WRITES - 1.0) * platform.latency_s
            + working_s;
        if plan.merges.last()?.joins_at_once {
            let usage = Usage::default();
            return Some(Self {
                files,
                seconds: 0.0,
                usage,
                speed,
            });
        }
        let mut usage = Usage {
            invocations: workers as u64,
            ..Usage::default()
        };
        usage.requests.put = (writes + files * ranges + workers * SPAN_WRITES) as u64;
        usage.requests.get = (pieces + files * (PART_READS + 1.0)) as u64;
        usage.requests.delete = pieces as u64;
        usage.add_time(last.billed_bytes, workers * seconds);
        Some(Self {
            files,
            seconds,
            usage,
            speed,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::input::{Input, InputFile};
    use crate::records::Layout;

    #[test]
    fn a_file_of_pieces_takes_seconds_on_a_link_however_slow_that_is() {
        for (link_bytes_per_s, file_bytes) in [(2.6e6, 100_000_000), (78e6, 1_000_000_000)] {
            let file = |number| InputFile::new(format!("{number}"), file_bytes, "e");
            let files = Vec::from_iter((0..10_000).map(file));
            let problem = Problem::new(Layout::new(100, 0, 10).unwrap(), &Input::new(&files));
            let platform = Platform {
                link_bytes_per_s,
                ..Platform::lambda(2000, 2 << 30, 900.0)
            };
            let plan = crate::planner::plan(&problem, &platform).unwrap();
            let last = plan.merges.last().unwrap();
            let seconds = last.file_bytes.unwrap_or(0) as f64 / link_bytes_per_s;
            assert!(seconds <= 16.0, "{seconds} s: {last:?}");
            assert!(link_bytes_per_s < 10e6 || seconds > 0.0, "{last:?}");
        }
    }
}
