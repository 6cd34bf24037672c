//! A job's past, pieced together from what its drivers stored. `status` and `report` both tell it.
//!
//! This module puts every invocation on one clock, and [`pass`] says what held each pass back, from
//! the use of [`resources`].

mod pass;
mod resources;
#[cfg(test)]
pub mod samples;

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use skysort_engine::job::{AttemptEntry, Session, quantile, setbacks};
pub use skysort_engine::job::{Incident, Setback};

pub use self::pass::{Bottleneck, Diagnosis, Pass};

/// The time in which at least one driver was at work. Drivers that overlap count once, and a night
/// between two of them takes no room.
pub struct History<'a> {
    /// Each run of a driver, in order of its start.
    pub runs: Vec<Run<'a>>,
    /// In order of their start.
    pub invocations: Vec<Invocation<'a>>,
    /// The end of the clock.
    pub seconds: f64,
    /// When the manifest was stored, if it was. Drivers go on for a while, to clean up.
    pub committed_s: Option<f64>,
}

/// One driver's session, on the history's clock.
pub struct Run<'a> {
    pub session: &'a Session,
    pub start_s: f64,
    pub end_s: f64,
}

/// An invocation, on the history's clock.
pub struct Invocation<'a> {
    pub attempt: &'a AttemptEntry,
    /// The index of the run that started it.
    pub run: usize,
    pub start_s: f64,
    pub end_s: f64,
    /// What was out of the ordinary about it, if anything.
    pub setback: Option<Setback>,
}

impl<'a> History<'a> {
    /// The history of a job with these sessions, whose result may be `committed`.
    pub fn new(sessions: &'a [Session], committed: bool) -> Self {
        let runs = lay_out(sessions);
        let seconds = runs.iter().map(|run| run.end_s).fold(0.0, f64::max);
        let commits = runs
            .iter()
            .filter_map(|run| Some(run.at(run.session.committed_s?)));
        // Version 0.1 did not record the moment.
        let committed_s = committed.then(|| commits.fold(seconds, f64::min));
        let mut invocations = Vec::new();
        for (index, run) in runs.iter().enumerate() {
            let attempts = &run.session.attempts;
            let setbacks = setbacks(attempts);
            invocations.extend(attempts.iter().zip(setbacks).map(|(attempt, setback)| {
                Invocation {
                    attempt,
                    run: index,
                    start_s: run.at(attempt.start_s),
                    end_s: run.at(attempt.end_s.max(attempt.start_s)),
                    setback,
                }
            }));
        }
        invocations.sort_by(|a, b| a.start_s.total_cmp(&b.start_s));
        Self {
            runs,
            invocations,
            seconds,
            committed_s,
        }
    }

    /// The time to the manifest, or so far.
    pub fn job_s(&self) -> f64 {
        self.committed_s.unwrap_or(self.seconds)
    }

    /// How many invocations had this incident.
    pub fn count(&self, incident: Incident) -> usize {
        let setbacks = self.invocations.iter().filter_map(|it| it.setback);
        setbacks.filter(|it| it.incident == incident).count()
    }

    /// The most workers that ran at once.
    pub fn most_workers(&self) -> usize {
        most_at_once(&self.invocations)
    }
}

impl Invocation<'_> {
    /// When its worker ran. The driver's times also hold the way there and back, which may lie at
    /// either end. A worker that was briefer than its way keeps the middle half, and so still counts.
    fn running(&self) -> (f64, f64) {
        let seconds = self.end_s - self.start_s;
        let way_s = (seconds - f64::from(self.attempt.billed_s)).clamp(0.0, seconds / 4.0);
        (self.start_s + way_s, self.end_s - way_s)
    }
}

impl Run<'_> {
    /// A moment of this session on the history's clock, which stops when the run does.
    fn at(&self, seconds: f32) -> f64 {
        self.end_s.min(self.start_s + f64::from(seconds))
    }
}

/// Places sessions by the time of day, and closes the gaps in which none ran.
fn lay_out(sessions: &[Session]) -> Vec<Run<'_>> {
    let mut sessions: Vec<_> = sessions.iter().collect();
    sessions.sort_by(|a, b| a.started_at.total_cmp(&b.started_at));
    let mut busy_until = sessions.first().map_or(0.0, |first| first.started_at);
    let mut origin = busy_until;
    let mut runs = Vec::new();
    for session in sessions {
        let seconds = session.length_s();
        origin += (session.started_at - busy_until).max(0.0);
        busy_until = busy_until.max(session.started_at + seconds);
        let start_s = session.started_at - origin;
        runs.push(Run {
            session,
            start_s,
            end_s: start_s + seconds,
        });
    }
    runs
}

/// Gives each span of time, in order of start, the lowest row that is free. So there are as many
/// rows as spans ever overlap.
pub fn rows(spans: impl IntoIterator<Item = (f64, f64)>) -> Vec<usize> {
    let microseconds = |seconds: f64| (seconds * 1e6) as u64;
    let mut busy = BinaryHeap::new();
    let mut free = BinaryHeap::new();
    let place = |(start_s, end_s)| {
        while let Some(&Reverse((end, row))) = busy.peek()
            && end <= microseconds(start_s)
        {
            busy.pop();
            free.push(Reverse(row));
        }
        let row = free.pop().map_or(busy.len(), |Reverse(row)| row);
        busy.push(Reverse((microseconds(end_s), row)));
        row
    };
    spans.into_iter().map(place).collect()
}

fn most_at_once<'a>(invocations: impl IntoIterator<Item = &'a Invocation<'a>>) -> usize {
    let mut spans: Vec<_> = invocations.into_iter().map(Invocation::running).collect();
    spans.sort_by(|a, b| a.0.total_cmp(&b.0));
    rows(spans).into_iter().max().map_or(0, |row| row + 1)
}

#[cfg(test)]
mod tests {
    use super::samples::{attempt, session};
    use super::*;

    #[test]
    fn drivers_that_overlap_count_once_and_a_pause_not_at_all() {
        let sessions = [(1000.0, 18.0), (1001.0, 19.0), (1005.0, 2.0), (9000.0, 5.0)].map(
            |(started_at, seconds)| Session {
                started_at,
                ..session(vec![attempt(0, 0.0, seconds)])
            },
        );
        let history = History::new(&sessions, false);
        let starts: Vec<_> = history.runs.iter().map(|run| run.start_s).collect();
        assert_eq!(starts, [0.0, 1.0, 5.0, 20.0]);
        assert_eq!(history.seconds, 25.0);
        assert_eq!(history.most_workers(), 3);
    }

    #[test]
    fn workers_that_outlive_an_interrupted_driver_are_shown_to_their_ends() {
        let sessions = [Session {
            seconds: 6.8,
            ..session(vec![attempt(0, 0.0, 12.0)])
        }];
        let history = History::new(&sessions, false);
        assert_eq!(
            (history.invocations[0].end_s, history.seconds),
            (12.0, 12.0)
        );
    }

    #[test]
    fn a_reply_and_a_request_that_cross_on_their_way_are_one_worker() {
        let most = |billed_s: f32| {
            let attempts = [(0.0, 8.0), (7.9, 15.9)].map(|(start_s, end_s)| AttemptEntry {
                billed_s,
                ..attempt(0, start_s, end_s)
            });
            History::new(&[session(attempts.into())], false).most_workers()
        };
        assert_eq!((most(7.8), most(8.0)), (1, 2));
    }

    #[test]
    fn workers_that_are_briefer_than_their_way_still_count() {
        let brief = AttemptEntry {
            billed_s: 0.05,
            ..attempt(0, 0.0, 0.4)
        };
        let sessions = [session(vec![brief; 4])];
        assert_eq!(History::new(&sessions, false).most_workers(), 4);
    }

    #[test]
    fn cleaning_up_is_not_part_of_the_time_to_the_manifest() {
        let sessions = [Session {
            seconds: 30.0,
            committed_s: Some(13.0),
            ..session(vec![attempt(0, 0.0, 12.0)])
        }];
        assert_eq!(History::new(&sessions, true).job_s(), 13.0);
        assert_eq!(History::new(&sessions, false).job_s(), 30.0);
    }
}
