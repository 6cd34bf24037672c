//! What it takes to join the files of a result from their pieces.

use super::Problem;
use super::pass::{Pass, invocation_s};
use crate::cost::Usage;
use crate::pieces::LEAST_PIECE_BYTES;
use crate::plan::Plan;
use crate::platform::Platform;
use crate::tuning::{PART_READS, PART_WRITES, UPLOADS_AT_ONCE, copy_pieces};

/// The share of OUTPUT's rate of writes that copies get, which all start at once.
const WRITE_USE: f64 = 0.8;
/// The writes of a worker besides its files': its records, and the upload for its checks.
const SPAN_WRITES: f64 = 4.0;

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
            let mut usage = Usage::default();
            (usage.requests.get, usage.requests.delete) = ((pieces + files) as u64, pieces as u64);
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
