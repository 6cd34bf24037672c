//! A job's past, pieced together from what its drivers stored. `status` and `report` both tell it.

use std::collections::BTreeMap;

use skysort_core::formats::job::Outcome;
use skysort_core::formats::session::{Attempt, Fate, Session};
use skysort_core::step::Kind;
use skysort_engine::Status;

/// An invocation is slow if it takes this many times as long as is usual for its work.
const SLOW: f32 = 2.5;

/// Where a job stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// It can be resumed, and a driver may be at work on it.
    Unfinished,
    Committed,
    Cancelled,
    Failed,
}

impl State {
    pub fn of(status: &Status) -> Self {
        match status.outcome {
            None => Self::Unfinished,
            Some(Outcome::Committed { .. }) => Self::Committed,
            Some(Outcome::Cancelled) => Self::Cancelled,
            Some(Outcome::Failed { .. }) => Self::Failed,
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Unfinished => "unfinished",
            Self::Committed => "committed",
            Self::Cancelled => "cancelled",
            Self::Failed => "failed",
        }
    }
}

/// What was out of the ordinary about an invocation, from the least grave to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Incident {
    /// It took over what another had left.
    Repair,
    /// It was slow, another worker overtook it, or the job was committed without it.
    Straggler,
    /// It reported an error.
    Failed,
    /// It died, or its reply was lost.
    Killed,
}

impl Incident {
    pub const ALL: [Self; 4] = [Self::Killed, Self::Failed, Self::Straggler, Self::Repair];

    pub fn noun(self) -> &'static str {
        match self {
            Self::Straggler => "straggler",
            Self::Repair => "repair",
            Self::Failed => "error",
            Self::Killed => "kill",
        }
    }

    fn of(attempt: &Attempt, slow: bool, committing: bool) -> Option<Self> {
        match attempt.fate {
            Fate::Lost => Some(Self::Killed),
            Fate::Failed => Some(Self::Failed),
            Fate::Finished if slow => Some(Self::Straggler),
            _ if attempt.repeat => Some(Self::Repair),
            Fate::Yielded => Some(Self::Straggler),
            Fate::Outlived if committing => Some(Self::Straggler),
            Fate::Outlived | Fate::Finished => None,
        }
    }
}

/// An invocation, on the history's clock.
pub struct Invocation<'a> {
    pub attempt: &'a Attempt,
    pub start_s: f64,
    pub end_s: f64,
    pub incident: Option<Incident>,
}

/// The runs of a job's drivers, laid end to end so that a night between two of them takes no room.
pub struct History<'a> {
    /// Each run of a driver, with its start on this clock.
    pub sessions: Vec<(f64, &'a Session)>,
    /// In order of their start.
    pub invocations: Vec<Invocation<'a>>,
    /// How long drivers have run in all.
    pub seconds: f64,
}

impl<'a> History<'a> {
    pub fn of(status: &'a Status) -> Self {
        let sessions = &status.sessions;
        let mut history = Self {
            sessions: Vec::new(),
            invocations: Vec::new(),
            seconds: 0.0,
        };
        for (number, session) in sessions.iter().enumerate() {
            let committing = State::of(status) == State::Committed && number + 1 == sessions.len();
            let usual = usual_cell_s(&session.attempts);
            let is_slow = |it: &Attempt| {
                usual
                    .get(&(it.kind, it.pass))
                    .is_some_and(|usual| cell_s(it) > SLOW * usual)
            };
            let at = |seconds| history.seconds + f64::from(seconds).min(session.seconds);
            history
                .invocations
                .extend(session.attempts.iter().map(|attempt| Invocation {
                    attempt,
                    start_s: at(attempt.start_s),
                    end_s: at(attempt.end_s.max(attempt.start_s)),
                    incident: Incident::of(attempt, is_slow(attempt), committing),
                }));
            history.sessions.push((history.seconds, session));
            history.seconds += session.seconds;
        }
        history
            .invocations
            .sort_by(|a, b| a.start_s.total_cmp(&b.start_s));
        history
    }

    /// How many invocations had this incident.
    pub fn count(&self, incident: Incident) -> usize {
        self.invocations
            .iter()
            .filter(|invocation| invocation.incident == Some(incident))
            .count()
    }
}

/// The median of [`cell_s`] for each kind of work in each pass.
fn usual_cell_s(attempts: &[Attempt]) -> BTreeMap<(Kind, u8), f32> {
    let mut peers = BTreeMap::<_, Vec<_>>::new();
    for attempt in attempts
        .iter()
        .filter(|attempt| attempt.fate == Fate::Finished)
    {
        peers
            .entry((attempt.kind, attempt.pass))
            .or_default()
            .push(cell_s(attempt));
    }
    let median = |mut times: Vec<f32>| {
        times.sort_by(f32::total_cmp);
        times[times.len() / 2]
    };
    peers
        .into_iter()
        .map(|(work, times)| (work, median(times)))
        .collect()
}

/// The time for each cell. A cell is uploaded after it is downloaded, so n of them take as long as n + 1 would.
fn cell_s(attempt: &Attempt) -> f32 {
    (attempt.end_s - attempt.start_s) / (attempt.cells as f32 + 1.0)
}
