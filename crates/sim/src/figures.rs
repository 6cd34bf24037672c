//! What comes out of a simulation.

use std::collections::BTreeSet;
use std::time::Duration;

use skysort_core::cost::Usage;
use skysort_core::names::Series;
use skysort_core::plan::Plan;
use skysort_core::planner::Forecast;
use skysort_core::task::{Task, Work};
use skysort_engine::{Location, Status};

/// What a scenario took.
#[derive(Clone, Debug)]
pub struct Figures {
    /// The plan that the first job began with.
    pub plan: Plan,
    /// What the planner expected of it.
    pub forecast: Forecast,
    /// How many records the first job sorted.
    pub records: u64,
    /// The size of its input, as it is stored.
    pub input_bytes: u64,
    /// The size of its records between passes, before any compression.
    pub record_bytes: u64,
    /// From the first command to the last manifest.
    pub seconds: f64,
    /// From each job's own command to its manifest, in order of their starts.
    pub job_seconds: Vec<f64>,
    /// The true bill, up to the end of the clean-up and of the last worker.
    pub usage: Usage,
    /// The bill that the drivers reported.
    pub reported_usage: Usage,
    /// The length of the longest invocation.
    pub longest_invocation_s: f64,
    /// What crossed the first job's laptop's link, both ways together.
    pub laptop_bytes: u64,
    /// The first job's passes.
    pub passes: Vec<PassFigures>,
    /// The first job's OUTPUT and what `status` says of it afterwards, if the scenario asks for it.
    pub status: Option<(Location, Status)>,
}

/// The invocations that moved one pass's records.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct PassFigures {
    /// When each began.
    pub starts_s: Vec<f64>,
    /// When each ended that did all its cells.
    pub ends_s: Vec<f64>,
    /// How many had a first cell that had been handed out before.
    pub repeats: u64,
}

/// Gathers [`PassFigures`] as invocations come and go.
#[derive(Default)]
pub(crate) struct Timeline {
    pub passes: Vec<PassFigures>,
    handed_out: BTreeSet<(Series, u32)>,
}

impl Timeline {
    /// Returns the pass whose records `task` moves, if it moves any.
    pub fn note_start(&mut self, now: Duration, task: &Task) -> Option<usize> {
        let pass = match &task.work {
            Work::Sort { .. } => 0,
            Work::Merge(group) => group.id.pass.into(),
            Work::Join(pieces) if !pieces.are_joined_at_once => {
                task.heartbeat.as_ref()?.launch?.pass.into()
            }
            _ => return None,
        };
        let series = task.work.series()?;
        let is_repeat = self.handed_out.contains(&(series, task.cells.start));
        (self.handed_out).extend(task.cells.clone().map(|cell| (series, cell)));
        if self.passes.len() <= pass {
            self.passes.resize_with(pass + 1, PassFigures::default);
        }
        self.passes[pass].starts_s.push(now.as_secs_f64());
        self.passes[pass].repeats += u64::from(is_repeat);
        Some(pass)
    }

    pub fn note_end(&mut self, now: Duration, pass: usize) {
        self.passes[pass].ends_s.push(now.as_secs_f64());
    }
}
