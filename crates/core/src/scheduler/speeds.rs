//! Speeds: how long a usual worker takes.
//!
//! The platform's link speed is only a first guess. After that it is the median of the worker's
//! *peers*, the attempts with the same kind of work in the same pass. When everyone is slow the
//! median moves, so nobody is late. Speeds are kept without their step's
//! [speedup](Step::speedup), so that one pass tells of the next.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use super::{Ticket, Tuning};
use crate::platform::Platform;
use crate::report::{Phase, Report};
use crate::step::{Kind, Span, Step};
use crate::task::Pieces;
use crate::tuning::{UPLOADS_AT_ONCE, stream_lag_bytes};

/// What an estimate rests on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Basis {
    /// The platform's figure.
    Guess,
    /// Workers with other work, or too few with the same.
    Others,
    Peers,
}

#[derive(Debug)]
pub(super) struct Speeds {
    tuning: Tuning,
    platform: Platform,
    peers: BTreeMap<(u8, Kind), Peers>,
    /// The lowest median of any workers that move records.
    slowest: Option<f64>,
}

#[derive(Debug, Default)]
struct Peers {
    /// The latest sample of each, oldest first.
    recent: VecDeque<Sample>,
    median: f64,
}

#[derive(Clone, Copy, Debug)]
struct Sample {
    ticket: Ticket,
    bytes: u64,
    bytes_per_s: f64,
}

impl Peers {
    fn add(&mut self, sample: Sample, most: usize) {
        self.recent.retain(|other| other.ticket != sample.ticket);
        self.recent.push_back(sample);
        if self.recent.len() > most {
            self.recent.pop_front();
        }
        // Weighted by bytes, since a worker's first cells say little about the rest.
        let mut samples = Vec::from(self.recent.clone());
        samples.sort_unstable_by(|a, b| b.bytes_per_s.total_cmp(&a.bytes_per_s));
        let half = samples.iter().map(|sample| sample.bytes).sum::<u64>() / 2;
        let mut bytes = 0;
        for sample in samples {
            self.median = sample.bytes_per_s;
            bytes += sample.bytes;
            if bytes >= half {
                break;
            }
        }
    }
}

impl Speeds {
    pub fn new(platform: &Platform, tuning: Tuning) -> Self {
        Self {
            tuning,
            platform: *platform,
            peers: BTreeMap::new(),
            slowest: None,
        }
    }

    pub fn basis(&self, step: &Step) -> Basis {
        match (self.measured(step), self.slowest) {
            (Some(_), _) => Basis::Peers,
            (None, Some(_)) => Basis::Others,
            (None, None) => Basis::Guess,
        }
    }

    /// The time for one more cell of `step`.
    pub fn cell_time(&self, step: &Step) -> Duration {
        self.time_for(step, step.cell_bytes.max(1))
    }

    /// The same, by the platform's figure alone.
    pub fn guessed_cell_time(&self, step: &Step) -> Duration {
        Duration::from_secs_f64(
            step.cell_bytes as f64 / step.speedup / self.platform.link_bytes_per_s,
        )
    }

    /// The time from invoking a worker for these `cells` of `step` to its reply.
    pub fn span_time(&self, step: &Step, cells: &Range<u32>) -> Duration {
        self.lead_time(step) + self.time_for(step, work_bytes(step, cells))
    }

    /// The time from invoking a worker for so many `cells` of the mean size to its reply.
    pub fn usual_span_time(&self, step: &Step, cells: u32) -> Duration {
        let bytes = u64::from(cells) * step.cell_bytes;
        let edge = edge_bytes(step, step.cell_bytes.max(1));
        let all = step.overread_bytes + lag_bytes(step, bytes) + bytes + edge;
        self.lead_time(step) + self.time_for(step, all)
    }

    /// The time that an invocation spends on anything but bytes, on a store that keeps up.
    pub fn lead_time(&self, step: &Step) -> Duration {
        // The outcome, the cuts, the last upload and the last record, and 32 openings at a time.
        let round_trips = 4.0 + f64::from(step.opens) / 32.0;
        Duration::from_secs_f64(self.platform.invoke_s + self.platform.latency_s * round_trips)
    }

    /// How long a merger of `step` waits after the last of its `cells`, for the join and the check of a file. One
    /// that has the time to stream that file has no piece left to copy.
    pub fn joining_time(&self, step: &Step, cells: u32) -> Duration {
        let piece_bytes = step.cell_bytes as f64;
        let waiting_s = |it: Pieces| {
            let copied_bytes = piece_bytes * f64::from(cells < 2 * it.per_file);
            self.platform
                .joining_s(copied_bytes, piece_bytes * f64::from(it.per_file))
        };
        Duration::from_secs_f64(step.joins().map_or(0.0, waiting_s))
    }

    /// How long a span of `step` whose cells take `time` waits for its slowest stream.
    pub fn lag_time(&self, step: &Step, time: Duration) -> Duration {
        let cells = time.div_duration_f64(self.cell_time(step));
        self.time_for(
            step,
            lag_bytes(step, (cells * step.cell_bytes as f64) as u64),
        )
    }

    /// How much of `time` a span of `step` has left for its cells, after that wait.
    pub fn without_lag(&self, step: &Step, time: Duration) -> Duration {
        // The wait is under half of the cells' time, so each round halves the error.
        (0..4).fold(time, |left, _| {
            time.saturating_sub(self.lag_time(step, left))
        })
    }

    /// The time for a worker of `step` to move `bytes`.
    pub fn time_for(&self, step: &Step, bytes: u64) -> Duration {
        let speed = self.measured(step).or(self.slowest);
        let speed = speed.unwrap_or(self.platform.link_bytes_per_s);
        Duration::from_secs_f64(bytes as f64 / step.speedup / speed)
    }

    /// Takes in the `report` of the attempt `ticket`, which was given `span`.
    pub fn on_report(&mut self, ticket: Ticket, step: &Step, span: &Span, report: &Report) {
        let Some(bytes) = settled_bytes(step, &span.cells, report, &self.tuning) else {
            return;
        };
        // The first streams download while the last are opened, so that time counts too.
        let excused = report.held_up_opening.max(report.outage());
        let time = report.elapsed.saturating_sub(excused);
        let bytes_per_s = bytes as f64 / step.speedup / time.as_secs_f64().max(1e-6);
        let peers = self.peers.entry((step.pass, step.kind)).or_default();
        peers.add(
            Sample {
                ticket,
                bytes,
                bytes_per_s,
            },
            self.tuning.most_peers,
        );
        let is_alone = self.peers.len() == 1;
        let bulk = self.peers.iter().filter(|((_, kind), peers)| {
            kind.is_bulk() && (is_alone || peers.recent.len() >= self.tuning.least_peers)
        });
        self.slowest = bulk
            .map(|(_, peers)| peers.median)
            .reduce(f64::min)
            .or(self.slowest);
    }

    fn measured(&self, step: &Step) -> Option<f64> {
        let peers = self.peers.get(&(step.pass, step.kind))?;
        (peers.recent.len() >= self.tuning.least_peers).then_some(peers.median)
    }
}

/// The bytes whose transfers come one after another in a span of `cells`.
pub(super) fn work_bytes(step: &Step, cells: &Range<u32>) -> u64 {
    let bytes = step.bytes_in(cells.clone());
    let edge = edge_bytes(step, last_bytes(step, cells));
    step.overread_bytes + lag_bytes(step, bytes) + bytes + edge
}

/// What a span with a last cell of `cell_bytes` takes longer because its first download and its last
/// upload overlap nothing. That is less than a cell if one of them is quicker than the other.
fn edge_bytes(step: &Step, cell_bytes: u64) -> u64 {
    u64::from(uploads(step)) * cell_bytes * u64::from(step.edges.unshared_percent.min(100)) / 100
}

fn uploads(step: &Step) -> bool {
    step.kind.is_bulk() && step.series.is_some()
}

fn last_bytes(step: &Step, cells: &Range<u32>) -> u64 {
    step.bytes_in(cells.end.saturating_sub(1)..cells.end)
}

/// What is surely left of the uploads of `cells` once so many are `stored`, less what their edge is short of a cell.
pub(super) fn unsent_bytes(step: &Step, cells: &Range<u32>, stored: u32) -> u64 {
    // The upload that is under way may be nearly done.
    let unsent = step.bytes_in((cells.start + stored + 1).min(cells.end)..cells.end);
    let last = last_bytes(step, cells);
    unsent.saturating_sub(last * 100_u64.saturating_sub(step.edges.unshared_percent.into()) / 100)
}

/// The size of the first `count` of `cells`. Any beyond the last count as much as that one.
fn first_bytes(step: &Step, cells: &Range<u32>, count: u32) -> u64 {
    let end = cells.start + count;
    let beyond = u64::from(end.saturating_sub(cells.end));
    step.bytes_in(cells.start..end.min(cells.end)) + beyond * last_bytes(step, cells)
}

/// How much of the [`work_bytes`] of `cells` lies behind a worker that has `stored` some.
fn bytes_until_stored(step: &Step, cells: &Range<u32>, stored: u32) -> u64 {
    let transfers = first_bytes(step, cells, stored + u32::from(uploads(step)));
    step.overread_bytes + lag_bytes(step, step.bytes_in(cells.clone())) + transfers
}

/// What a span of `bytes` downloads ahead of need, before its first upload.
fn lag_bytes(step: &Step, bytes: u64) -> u64 {
    match step.kind {
        Kind::Merge => stream_lag_bytes(step.opens.into(), bytes),
        _ => 0,
    }
}

/// How much of its [`work_bytes`] a worker has behind it, if that shows its speed.
fn settled_bytes(step: &Step, cells: &Range<u32>, report: &Report, tuning: &Tuning) -> Option<u64> {
    let read = read_bytes(step, report);
    let has_begun =
        read >= step.overread_bytes + (tuning.least_progress * step.cell_bytes as f64) as u64;
    // Usually one cell is on its way up and one on its way down. But if uploads are the limit,
    // reads run ahead until memory is full, and the next upload is on average half done.
    let stored = bytes_until_stored(step, cells, report.sent_cells() + 1);
    let settled = if read > stored {
        stored.saturating_sub(step.cell_bytes / 2)
    } else {
        read
    };
    // A file that cannot be split is a cell, however much smaller it is than the others.
    let is_small = step.kind.reads_input() && 2 * read < step.bytes_in(cells.clone());
    match report.phase {
        Phase::Ended if is_small => None,
        Phase::Working if has_begun && is_reading(step, cells, report) => Some(settled),
        Phase::Ended if report.done.len() == cells.len() => Some(work_bytes(step, cells)),
        _ => None,
    }
}

/// How far a worker with `cells` has come at most, in the units of [`work_bytes`]. The uploads that
/// can be under way are not measured, so they count as finished.
pub(super) fn most_bytes_done(step: &Step, cells: &Range<u32>, report: &Report) -> u64 {
    let read = match is_reading(step, cells, report) {
        true => read_bytes(step, report),
        false => work_bytes(step, cells).max(report.read_bytes),
    };
    let sent_cells = report.sent_cells() as usize + UPLOADS_AT_ONCE;
    if step.series.is_some() && sent_cells < cells.len() {
        read.min(bytes_until_stored(step, cells, sent_cells as u32))
    } else {
        read
    }
}

/// How far a worker has come, in the units of [`work_bytes`]. What it has downloaded counts too,
/// since it may read far ahead of its processor.
pub(super) fn read_bytes(step: &Step, report: &Report) -> u64 {
    (step.overread_bytes + report.record_bytes).max(report.read_bytes)
}

/// Whether a worker with `cells` has more to read. Cells vary a little in size.
pub(super) fn is_reading(step: &Step, cells: &Range<u32>, report: &Report) -> bool {
    let all = step.overread_bytes + step.bytes_in(cells.clone());
    step.kind.is_bulk() && read_bytes(step, report) + last_bytes(step, cells) / 8 < all
}

#[cfg(test)]
mod tests {
    use super::super::testing::{CELL_BYTES, TUNING, merge, platform, working};
    use super::*;

    fn hear(speeds: &mut Speeds, ticket: u64, cells_read: f64, seconds: f64) {
        let span = Span {
            step: 0,
            cells: 0..10,
        };
        speeds.on_report(
            Ticket::from(ticket),
            &merge(10),
            &span,
            &working(cells_read, seconds),
        );
    }

    #[test]
    fn the_guess_gives_way_to_the_median_of_the_peers() {
        let mut speeds = Speeds::new(&platform(), TUNING);
        assert_eq!(speeds.basis(&merge(10)), Basis::Guess);
        for (ticket, seconds) in [(0, 8.0), (1, 40.0), (2, 8.0)] {
            hear(&mut speeds, ticket, 2.0, seconds);
        }
        assert_eq!(speeds.basis(&merge(10)), Basis::Peers);
        assert_eq!(speeds.cell_time(&merge(10)).as_secs(), 4);

        let sort = Step::new(Kind::Sort, 10, CELL_BYTES);
        assert_eq!(speeds.basis(&sort), Basis::Others);
        assert_eq!(speeds.cell_time(&sort).as_secs(), 4);
    }

    #[test]
    fn a_pass_that_is_planned_to_be_faster_is_expected_to_be_so() {
        let mut speeds = Speeds::new(&platform(), TUNING);
        (0..3).for_each(|ticket| hear(&mut speeds, ticket, 2.0, 16.0));
        let packed = Step {
            pass: 1,
            speedup: 4.0,
            ..merge(10)
        };
        assert_eq!(speeds.cell_time(&packed).as_secs(), 2);
    }

    #[test]
    fn finishing_a_small_file_early_is_not_speed() {
        let mut speeds = Speeds::new(&platform(), TUNING);
        let sort = Step::new(Kind::Sort, 2, CELL_BYTES);
        let span = Span {
            step: 0,
            cells: 0..1,
        };
        let report = Report {
            phase: Phase::Ended,
            done: vec![0],
            ..working(0.1, 0.2)
        };
        speeds.on_report(Ticket::from(0), &sort, &span, &report);
        assert_eq!(speeds.basis(&sort), Basis::Guess);
    }

    #[test]
    fn reading_far_ahead_of_the_uploads_is_not_speed() {
        let mut speeds = Speeds::new(&platform(), TUNING);
        let span = Span {
            step: 0,
            cells: 0..10,
        };
        let report = Report {
            done: vec![0],
            ..working(8.0, 3.0)
        };
        speeds.on_report(Ticket::from(0), &merge(10), &span, &report);
        assert_eq!(speeds.cell_time(&merge(10)).as_secs(), 1);
    }

    #[test]
    fn what_was_read_while_opening_took_time() {
        let mut speeds = Speeds::new(&platform(), TUNING);
        let span = Span {
            step: 0,
            cells: 0..10,
        };
        let report = Report {
            opened_after: Some(Duration::from_secs(2)),
            ..working(1.0, 2.0)
        };
        speeds.on_report(Ticket::from(0), &merge(10), &span, &report);
        assert_eq!(speeds.cell_time(&merge(10)).as_secs(), 2);
    }

    #[test]
    fn a_slow_worker_counts_once_however_often_it_reports() {
        let mut speeds = Speeds::new(&platform(), TUNING);
        (0..3).for_each(|ticket| hear(&mut speeds, ticket, 4.0, 4.0));
        (1..9).for_each(|cells| hear(&mut speeds, 9, cells.into(), 5.0 * f64::from(cells)));
        assert_eq!(speeds.cell_time(&merge(10)).as_secs(), 1);
    }
}
