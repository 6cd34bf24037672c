//! Which invocations were out of the ordinary, why, and what each cost the job.

use std::collections::{BTreeMap, BTreeSet};

use skysort_core::formats::session::Reason;
use skysort_core::formats::session::{AttemptEntry, Fate};
use skysort_core::step::Kind;

use super::quantile;

/// An invocation is slow if it takes this many times as long as is usual for what it did. That is
/// halfway to the five times of the slow workers that the scheduler is designed for.
const SLOW: f64 = 2.5;

/// What was out of the ordinary about an invocation, from the least grave to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Incident {
    /// It ran beside another in case that failed, and that one finished.
    Backup,
    /// It took over what another had left, and was itself neither slow nor lost.
    Repair,
    /// It was slow, another worker overtook it, or the job was committed without it.
    Straggler,
    /// It reported an error.
    Failed,
    /// It died.
    Killed,
}

impl Incident {
    pub const ALL: [Self; 5] = [
        Self::Killed,
        Self::Failed,
        Self::Straggler,
        Self::Repair,
        Self::Backup,
    ];

    pub fn noun(self) -> &'static str {
        match self {
            Self::Straggler => "straggler",
            Self::Repair => "repair",
            Self::Backup => "backup",
            Self::Failed => "error",
            Self::Killed => "kill",
        }
    }
}

/// An incident and its cost.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Setback {
    pub incident: Incident,
    /// How many times as long as usual it took, if that makes it slow.
    pub slowness: Option<f64>,
    /// How much later than usual its work was stored, by it or by those that took over.
    pub late_s: f64,
    /// The time of it that stored nothing, or was beyond the usual.
    pub wasted_s: f64,
}

/// The setback of each of one session's `attempts`.
pub(super) fn find(attempts: &[AttemptEntry], reached_commit: bool) -> Vec<Option<Setback>> {
    let norms = norms(attempts);
    let mut successors = BTreeMap::<_, Vec<_>>::new();
    for attempt in attempts {
        if attempt.reason != Reason::First && attempt.fate == Fate::Finished {
            successors.entry(attempt.step).or_default().push(attempt);
        }
    }
    let norm = |attempt: &AttemptEntry| norms.get(&(attempt.kind, attempt.pass));
    let slowness = |attempt: &AttemptEntry| {
        let slowness = seconds(attempt) / norm(attempt)?.usual_s(attempt);
        (slowness > SLOW).then_some(slowness)
    };
    let span = |attempt: &AttemptEntry| (attempt.step, attempt.first_cell, attempt.cells);
    let untroubled: BTreeSet<_> = attempts
        .iter()
        .filter(|it| it.reason != Reason::Speculation && it.fate == Fate::Finished)
        .filter(|it| slowness(it).is_none())
        .map(span)
        .collect();
    let judge = |attempt: &AttemptEntry| {
        let slowness = slowness(attempt);
        let was_spare =
            attempt.reason == Reason::Speculation && untroubled.contains(&span(attempt));
        let incident = match classify(attempt, slowness.is_some(), reached_commit)? {
            Incident::Repair if was_spare => Incident::Backup,
            incident => incident,
        };
        let norm = norm(attempt).copied().unwrap_or_default();
        let successors = successors.get(&attempt.step).map_or(&[][..], Vec::as_slice);
        let (late_s, wasted_s) = match (incident, attempt.reason) {
            (Incident::Repair, Reason::Repair) => (seconds(attempt), seconds(attempt)),
            // The delay is put down to the invocation that this one took over from.
            (Incident::Repair, _) if attempt.done > 0 => (0.0, 0.0),
            (Incident::Repair | Incident::Backup, _) => (0.0, seconds(attempt)),
            _ => (
                stored_after_s(attempt, successors) - norm.storing_s(attempt.cells),
                seconds(attempt) - norm.storing_s(attempt.done),
            ),
        };
        Some(Setback {
            incident,
            slowness,
            late_s: late_s.max(0.0),
            wasted_s: wasted_s.max(0.0),
        })
    };
    attempts.iter().map(judge).collect()
}

fn classify(attempt: &AttemptEntry, slow: bool, reached_commit: bool) -> Option<Incident> {
    match attempt.fate {
        Fate::Lost => Some(Incident::Killed),
        Fate::Failed => Some(Incident::Failed),
        _ if slow => Some(Incident::Straggler),
        _ if attempt.reason != Reason::First => Some(Incident::Repair),
        Fate::Yielded => Some(Incident::Straggler),
        Fate::Outlived if reached_commit => Some(Incident::Straggler),
        Fate::Outlived | Fate::Finished => None,
    }
}

/// The time from the start of `attempt` until it, or the last that took over from it, finished.
fn stored_after_s(attempt: &AttemptEntry, successors: &[&AttemptEntry]) -> f64 {
    let took_over = |other: &&&AttemptEntry| {
        attempt.fate != Fate::Finished
            && other.start_s >= attempt.start_s
            && other.first_cell < attempt.first_cell + attempt.cells
            && attempt.first_cell < other.first_cell + other.cells
    };
    let ends = successors.iter().filter(took_over).map(|other| other.end_s);
    f64::from(ends.reduce(f32::max).unwrap_or(attempt.end_s) - attempt.start_s)
}

/// The medians of the invocations that finished one kind of work in one pass.
#[derive(Clone, Copy, Default)]
struct Norm {
    opening_s: f64,
    /// The time to download one cell, or to upload it.
    cell_s: f64,
    cell_bytes: f64,
}

impl Norm {
    /// The usual time to store `cells`. Each is uploaded while the next is downloaded, so n of them
    /// take as long as n + 1 transfers.
    fn storing_s(&self, cells: u32) -> f64 {
        match cells {
            0 => 0.0,
            _ => self.opening_s + f64::from(cells + 1) * self.cell_s,
        }
    }

    /// The usual time to get as far as `attempt` did.
    fn usual_s(&self, attempt: &AttemptEntry) -> f64 {
        // Workers report now and then, so one that stopped early had always begun another cell.
        let taken_in = (attempt.record_bytes as f64 / self.cell_bytes.max(1.0)).max(1.0);
        self.storing_s(attempt.done)
            .max(self.opening_s + taken_in * self.cell_s)
    }
}

fn norms(attempts: &[AttemptEntry]) -> BTreeMap<(Kind, u8), Norm> {
    let mut peers = BTreeMap::<_, Vec<_>>::new();
    for attempt in attempts.iter().filter(|it| it.fate == Fate::Finished) {
        let work = (attempt.kind, attempt.pass);
        peers.entry(work).or_default().push(attempt);
    }
    let norm = |peers: &[&AttemptEntry]| {
        let median = |value: fn(&AttemptEntry) -> f64| {
            quantile(peers.iter().map(|peer| value(peer)), 0.5).unwrap_or_default()
        };
        Norm {
            opening_s: median(|it| it.opened_s.into()),
            cell_s: median(|it| (seconds(it) - f64::from(it.opened_s)) / f64::from(it.cells + 1)),
            cell_bytes: median(|it| it.record_bytes as f64 / f64::from(it.cells.max(1))),
        }
    };
    let norms = peers.iter().map(|(work, peers)| (*work, norm(peers)));
    norms.collect()
}

pub(super) fn seconds(attempt: &AttemptEntry) -> f64 {
    f64::from(attempt.end_s - attempt.start_s).max(0.0)
}

#[cfg(test)]
mod tests {
    use super::super::samples::{CELL_BYTES, attempt};
    use super::*;

    /// The setbacks of `odd`, beside invocations that store their five cells in 12 s.
    fn among_peers(odd: &[AttemptEntry], reached_commit: bool) -> Vec<Option<Setback>> {
        let mut attempts = odd.to_vec();
        attempts.extend(vec![attempt(0, 0.0, 12.0); 9]);
        let mut setbacks = find(&attempts, reached_commit);
        assert_eq!(setbacks.split_off(odd.len()), [None; 9]);
        setbacks
    }

    fn incident(odd: AttemptEntry, reached_commit: bool) -> Option<Incident> {
        among_peers(&[odd], reached_commit)[0].map(|setback| setback.incident)
    }

    fn stopped(fate: Fate, end_s: f32, done: u32) -> AttemptEntry {
        AttemptEntry {
            fate,
            done,
            record_bytes: u64::from(done) * CELL_BYTES,
            ..attempt(0, 0.0, end_s)
        }
    }

    #[test]
    fn a_slow_worker_is_a_straggler_whatever_it_was_started_for_and_however_it_ended() {
        for reason in [Reason::First, Reason::Retry, Reason::Speculation] {
            for slow in [
                attempt(0, 0.0, 60.0),
                stopped(Fate::Yielded, 25.0, 1),
                stopped(Fate::Outlived, 8.0, 0),
            ] {
                let found = incident(AttemptEntry { reason, ..slow }, false);
                assert_eq!(found, Some(Incident::Straggler), "{reason:?}");
            }
        }
    }

    #[test]
    fn a_copy_of_a_sound_worker_is_a_backup_that_delayed_nothing() {
        let copy = AttemptEntry {
            reason: Reason::Speculation,
            ..stopped(Fate::Yielded, 3.0, 0)
        };
        let expected = Setback {
            incident: Incident::Backup,
            slowness: None,
            late_s: 0.0,
            wasted_s: 3.0,
        };
        assert_eq!(among_peers(&[copy], true), [Some(expected)]);
    }

    #[test]
    fn a_copy_of_a_worker_that_dies_is_a_repair() {
        let killed = AttemptEntry {
            first_cell: 5,
            ..stopped(Fate::Lost, 7.0, 2)
        };
        let copy = AttemptEntry {
            reason: Reason::Speculation,
            first_cell: 5,
            ..attempt(0, 1.0, 13.0)
        };
        let setbacks = among_peers(&[killed, copy], true);
        assert_eq!(setbacks[1].unwrap().incident, Incident::Repair);
    }

    #[test]
    fn only_a_commit_makes_stragglers_of_those_still_running() {
        let running = stopped(Fate::Outlived, 6.0, 2);
        assert_eq!(incident(running.clone(), false), None);
        assert_eq!(incident(running, true), Some(Incident::Straggler));
    }

    #[test]
    fn a_kill_is_charged_with_the_wait_for_its_own_successor() {
        let successor = |first_cell, end_s| AttemptEntry {
            reason: Reason::Retry,
            first_cell,
            cells: 3,
            done: 3,
            ..attempt(0, 11.0, end_s)
        };
        let killed = stopped(Fate::Lost, 7.0, 2);
        let setbacks = among_peers(&[killed, successor(2, 19.0), successor(5, 21.0)], true);
        let costs: Vec<_> = setbacks
            .iter()
            .flatten()
            .map(|it| (it.late_s, it.wasted_s))
            .collect();
        assert_eq!(costs, [(7.0, 1.0), (0.0, 0.0), (0.0, 0.0)]);
    }
}
