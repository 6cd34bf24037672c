//! Which invocations were out of the ordinary, why, and what each cost the job.

use std::collections::{BTreeMap, BTreeSet};

use super::peers::{Norm, Peers};
use crate::formats::session::{AttemptEntry, Fate, Reason};

/// An invocation is slow if it takes this many times as long as is usual for what it did. That is
/// halfway to the five times of the slow workers that the scheduler is designed for.
const SLOW: f64 = 2.5;
/// A delay that any worker can meet, such as a request that is hedged. It makes none slow.
const JITTER_S: f64 = 0.5;

/// What was out of the ordinary about an invocation, from the least grave to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Incident {
    /// It ran beside another in case either failed, and that one finished.
    Backup,
    /// It took over what another had left, and was itself neither slow nor lost.
    Repair,
    /// It was far slower than its peers.
    Straggler,
    /// It reported an error.
    Failed,
    /// It died.
    Killed,
}

impl Incident {
    /// All of them, the gravest first.
    pub const ALL: [Self; 5] = [
        Self::Killed,
        Self::Failed,
        Self::Straggler,
        Self::Repair,
        Self::Backup,
    ];

    /// What to call one.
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
    /// What happened.
    pub incident: Incident,
    /// How many times as long as usual it took, if that makes it slow.
    pub slowness: Option<f64>,
    /// How much later than usual its work was stored, by it or by those that took over.
    pub late_s: f64,
    /// The time of it that stored nothing, or was beyond the usual.
    pub wasted_s: f64,
}

/// The setback of each of one session's `attempts`.
pub fn setbacks(attempts: &[AttemptEntry]) -> Vec<Option<Setback>> {
    let mut peers = Peers::default();
    attempts.iter().for_each(|attempt| peers.add(attempt));
    let mut successors = BTreeMap::<_, Vec<_>>::new();
    for attempt in attempts {
        if attempt.reason != Reason::First && attempt.fate == Fate::Finished {
            successors.entry(attempt.step).or_default().push(attempt);
        }
    }
    let norm = |attempt: &AttemptEntry| peers.norm(attempt.kind, attempt.pass);
    let slowness = |attempt: &AttemptEntry| {
        let (taken_s, usual_s) = (
            f64::from(attempt.billed_s),
            usual_s(norm(attempt)?, attempt),
        );
        (taken_s > (SLOW * usual_s).max(usual_s + JITTER_S)).then_some(taken_s / usual_s)
    };
    let span = |attempt: &AttemptEntry| (attempt.step, attempt.first_cell, attempt.cells);
    let finished = attempts.iter().filter(|it| it.fate == Fate::Finished);
    let untroubled: BTreeSet<_> = finished
        .filter(|it| it.reason != Reason::Speculation && slowness(it).is_none())
        .map(span)
        .collect();
    let judge = |attempt: &AttemptEntry| {
        let slowness = slowness(attempt);
        let incident = match (attempt.fate, attempt.reason) {
            (Fate::Lost | Fate::Vanished, _) => Incident::Killed,
            (Fate::Failed, _) => Incident::Failed,
            _ if slowness.is_some() => Incident::Straggler,
            // One that kept pace is none the worse for having been helped, or beaten by its backup.
            (_, Reason::First) => return None,
            (_, Reason::Speculation) if untroubled.contains(&span(attempt)) => Incident::Backup,
            _ => Incident::Repair,
        };
        let norm = norm(attempt).unwrap_or_default();
        let successors = successors.get(&attempt.step).map_or(&[][..], Vec::as_slice);
        let (late_s, wasted_s) = match (incident, attempt.reason) {
            (Incident::Repair, Reason::Repair) => (attempt.seconds(), attempt.seconds()),
            // The delay is put down to the invocation that this one took over from.
            (Incident::Repair, _) if attempt.done > 0 => (0.0, 0.0),
            (Incident::Repair | Incident::Backup, _) => (0.0, attempt.seconds()),
            _ => (
                stored_after_s(attempt, successors) - norm.storing_s(attempt.cells),
                attempt.seconds() - norm.storing_s(attempt.done),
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

/// The usual time to get as far as `attempt` did.
fn usual_s(norm: Norm, attempt: &AttemptEntry) -> f64 {
    let cells = |bytes: u64| bytes as f64 / norm.cell_bytes.max(1.0);
    // Workers report now and then, so only a last report shows that one stopped within its first cell.
    let begun = match attempt.estimated || attempt.read_bytes == 0 || !attempt.kind.is_bulk() {
        true => 1.0,
        false => cells(attempt.read_bytes).clamp(0.5, 1.0),
    };
    let taken_in = cells(attempt.record_bytes).max(begun);
    (norm.storing_s(attempt.done)).max(norm.opening_s + taken_in * norm.cell_s)
}

#[cfg(test)]
mod tests {
    use super::super::tests::{CELL_BYTES, finished as attempt};
    use super::*;

    /// The setbacks of `odd`, beside invocations that store their five cells in 12 s.
    fn among_peers(odd: &[AttemptEntry]) -> Vec<Option<Setback>> {
        let mut attempts = odd.to_vec();
        attempts.extend(vec![attempt(0.0, 12.0); 9]);
        let mut setbacks = super::setbacks(&attempts);
        assert_eq!(setbacks.split_off(odd.len()), [None; 9]);
        setbacks
    }

    fn incident(odd: AttemptEntry) -> Option<Incident> {
        among_peers(&[odd])[0].map(|setback| setback.incident)
    }

    fn stopped(fate: Fate, end_s: f32, done: u32) -> AttemptEntry {
        AttemptEntry {
            fate,
            done,
            record_bytes: u64::from(done) * CELL_BYTES,
            ..attempt(0.0, end_s)
        }
    }

    #[test]
    fn a_slow_worker_is_a_straggler_whatever_it_was_started_for_and_however_it_ended() {
        for reason in [Reason::First, Reason::Retry, Reason::Speculation] {
            for slow in [
                attempt(0.0, 60.0),
                stopped(Fate::Yielded, 25.0, 1),
                stopped(Fate::Outlived, 8.0, 0),
            ] {
                let found = incident(AttemptEntry { reason, ..slow });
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
        assert_eq!(among_peers(&[copy]), [Some(expected)]);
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
            ..attempt(1.0, 13.0)
        };
        let setbacks = among_peers(&[killed, copy]);
        assert_eq!(setbacks[1].unwrap().incident, Incident::Repair);
    }

    #[test]
    fn a_worker_that_kept_pace_is_no_straggler_though_another_took_its_last_cells() {
        assert_eq!(incident(stopped(Fate::Outlived, 6.0, 2)), None);
        assert_eq!(incident(stopped(Fate::Yielded, 8.0, 3)), None);
    }

    #[test]
    fn a_kill_is_charged_with_the_wait_for_its_own_successor() {
        let successor = |first_cell, end_s| AttemptEntry {
            reason: Reason::Retry,
            first_cell,
            cells: 3,
            done: 3,
            ..attempt(11.0, end_s)
        };
        let killed = stopped(Fate::Lost, 7.0, 2);
        let setbacks = among_peers(&[killed, successor(2, 19.0), successor(5, 21.0)]);
        let costs: Vec<_> = setbacks
            .iter()
            .flatten()
            .map(|it| (it.late_s, it.wasted_s))
            .collect();
        assert_eq!(costs, [(7.0, 1.0), (0.0, 0.0), (0.0, 0.0)]);
    }
}
