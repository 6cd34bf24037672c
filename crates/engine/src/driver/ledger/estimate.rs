//! From a worker's reports to its line of the bill, with estimates for what it never reported.

use std::collections::BTreeMap;
use std::time::Duration;

use skysort_core::cost::Requests;
use skysort_core::formats::session::{AttemptEntry, Fate};
use skysort_core::report::{Phase, Report};
use skysort_core::step::Kind;
use skysort_core::task::Stop;
use skysort_core::tuning::renewal_pause;

/// Errors are kept for people to read, and a session is rewritten often.
const LONGEST_ERROR_CHARS: usize = 400;

/// `attempt`, brought up to what its worker says in `report`.
pub(super) fn reported(attempt: &AttemptEntry, report: &Report) -> AttemptEntry {
    let billed_s = report.elapsed.as_secs_f32();
    let has_ended = report.phase == Phase::Ended;
    let fate = match &report.stop {
        _ if !has_ended || attempt.fate == Fate::Lost => attempt.fate,
        None => Fate::Finished,
        Some(Stop::Yield | Stop::Ended) => Fate::Yielded,
        Some(_) => Fate::Failed,
    };
    let failure = report.stop.as_ref().filter(|_| fate == Fate::Failed);
    let error = failure
        .map(Stop::to_string)
        .or_else(|| attempt.error.clone())
        .or_else(|| report.trouble.clone());
    AttemptEntry {
        end_s: attempt.end_s.max(attempt.start_s + billed_s),
        billed_s,
        done: report.done.len() as u32,
        fate,
        estimated: !has_ended,
        requests: report.usage.requests,
        throttled: report.usage.throttled as u32,
        record_bytes: report.record_bytes,
        read_bytes: report.read_bytes,
        written_bytes: report.written_bytes,
        opened_s: report.opened_after.unwrap_or_default().as_secs_f32(),
        cpu_s: report.cpu.as_secs_f32(),
        error: error.as_deref().map(shorten_error),
        ..attempt.clone()
    }
}

/// How long after the record that left it as `known` a worker writes its next.
pub(super) fn pause_s(known: &AttemptEntry, lease_s: f64) -> f64 {
    let duration = |seconds| Duration::try_from_secs_f64(seconds).unwrap_or_default();
    renewal_pause(duration(lease_s), duration(known.billed_s.into())).as_secs_f64()
}

/// How old that record can grow while its worker runs: it may miss one renewal, and the store's
/// clock tells only whole seconds.
pub(super) fn silence_s(known: &AttemptEntry, lease_s: f64) -> f64 {
    2.0 * pause_s(known, lease_s) + 1.5
}

pub(super) fn shorten_error(error: &str) -> String {
    error.chars().take(LONGEST_ERROR_CHARS).collect()
}

/// What an attempt is expected to use, from its start to its end.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Projection {
    pub seconds: f64,
    pub gets: f64,
    pub puts: f64,
    pub read_bytes: f64,
}

impl Projection {
    /// `known`, which is as its last report left it, after it has run for `seconds` in all.
    ///
    /// It is taken to have gone on evenly from there towards these totals.
    pub fn extend(&self, known: &AttemptEntry, seconds: f64) -> AttemptEntry {
        let known_s = f64::from(known.billed_s);
        if seconds <= known_s {
            return known.clone();
        }
        let share = (seconds - known_s) / (self.seconds.max(seconds) - known_s);
        let towards =
            |known: u64, end: f64| known + ((end - known as f64).max(0.0) * share).round() as u64;
        AttemptEntry {
            end_s: known.end_s.max(known.start_s + seconds as f32),
            billed_s: seconds as f32,
            requests: Requests {
                get: towards(known.requests.get, self.gets),
                put: towards(known.requests.put, self.puts),
                ..known.requests
            },
            read_bytes: towards(known.read_bytes, self.read_bytes),
            ..known.clone()
        }
    }

    /// `known`, once it has run for all of the expected time.
    pub fn complete(&self, known: &AttemptEntry) -> AttemptEntry {
        self.extend(known, self.seconds)
    }
}

/// The finished attempts of each kind of work in each pass, from which the others' are judged.
#[derive(Debug, Default)]
pub(super) struct Peers(BTreeMap<(Kind, u8), Sums>);

#[derive(Debug, Default)]
struct Sums {
    attempts: f64,
    cells: f64,
    projection: Projection,
}

impl Peers {
    pub fn add(&mut self, attempt: &AttemptEntry) {
        if attempt.estimated || attempt.done < attempt.cells {
            return;
        }
        let sums = self.0.entry((attempt.kind, attempt.pass)).or_default();
        sums.attempts += 1.0;
        sums.cells += f64::from(attempt.cells);
        sums.projection.seconds += f64::from(attempt.billed_s);
        sums.projection.gets += attempt.requests.get as f64;
        sums.projection.puts += attempt.requests.put as f64;
        sums.projection.read_bytes += attempt.read_bytes as f64;
    }

    /// `known`, after it has run for `seconds` in all. Unless that time `is_measured`, it is taken
    /// to be no longer than its peers needed.
    pub fn after(&self, known: &AttemptEntry, seconds: f64, is_measured: bool) -> AttemptEntry {
        match self.projection(known) {
            Some(projection) if !is_measured => {
                projection.extend(known, seconds.min(projection.seconds))
            }
            projection => projection.unwrap_or_default().extend(known, seconds),
        }
    }

    /// What `attempt` would use if it went like its peers.
    pub fn projection(&self, attempt: &AttemptEntry) -> Option<Projection> {
        let sums = self.0.get(&(attempt.kind, attempt.pass))?;
        let cells = f64::from(attempt.cells);
        let mean_cells = sums.cells / sums.attempts;
        Some(Projection {
            // A cell is uploaded after it is downloaded, so n of them take as long as n + 1 would.
            seconds: sums.projection.seconds / (sums.cells + sums.attempts) * (cells + 1.0),
            // Most reads are openings, of which there are as many for one cell as for several.
            gets: sums.projection.gets / sums.attempts,
            puts: sums.projection.puts / sums.attempts + cells - mean_cells,
            read_bytes: sums.projection.read_bytes / sums.cells * cells,
        })
    }
}

#[cfg(test)]
pub(super) mod tests {
    use skysort_core::formats::session::{Launch, Reason};

    use super::*;

    pub fn launch(ticket: u64, cells: u32) -> Launch {
        Launch {
            ticket,
            kind: Kind::Merge,
            pass: 1,
            step: 2,
            first_cell: 0,
            cells,
            reason: Reason::First,
            memory_bytes: 1 << 30,
            start_s: 1.0,
            lease_s: 2.0,
        }
    }

    pub fn report(phase: Phase, seconds: u64, cells: u32, gets: u64) -> Report {
        let mut report = Report {
            phase,
            elapsed: Duration::from_secs(seconds),
            done: (0..cells).collect(),
            ..Report::default()
        };
        report.usage.requests.get = gets;
        report.usage.requests.put = cells.into();
        report
    }

    #[test]
    fn a_killed_worker_is_billed_from_its_last_record_towards_its_peers() {
        let mut peers = Peers::default();
        peers.add(&reported(
            &launch(0, 8).into(),
            &report(Phase::Ended, 10, 8, 120),
        ));
        let known = reported(&launch(1, 8).into(), &report(Phase::Working, 2, 0, 100));
        let projection = peers.projection(&known).unwrap();

        let halfway = projection.extend(&known, 6.0);
        assert_eq!((halfway.requests.get, halfway.requests.put), (110, 4));
        assert_eq!(halfway.usage().gb_seconds, 6.0);

        let slow = projection.extend(&known, 50.0);
        assert_eq!((slow.requests.get, slow.requests.put), (120, 8));
        assert_eq!(slow.usage().gb_seconds, 50.0);
    }

    #[test]
    fn estimates_are_not_made_from_estimates() {
        let mut peers = Peers::default();
        let running = reported(&launch(0, 8).into(), &report(Phase::Working, 9, 8, 120));
        peers.add(&running);
        assert!(peers.projection(&running).is_none());
    }
}
