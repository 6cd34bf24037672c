//! When to stop trying. Every kind of failure is bounded, so a job never waits without end.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::step::StepId;
use crate::task::Stop;

/// How many invocations may fail at one cell. With half of all invocations killed, fewer than one cell in
/// 60,000 would meet this many.
const MAX_FAILURES: u32 = 16;
/// How many times one object is made again.
const MAX_REPAIRS: u32 = 5;
/// A quota that other jobs are using up is worth a longer wait than a service that is down.
const QUOTA_PATIENCE: f64 = 6.0;
/// A longer gap between polls means that the laptop slept, which says nothing about the services.
const LONGEST_TICK_S: f64 = 5.0;

#[derive(Debug)]
pub(super) struct Blame {
    patience_s: f64,
    /// Workers of an earlier driver cannot be cancelled, so they can hold the whole quota for this long.
    timeout_s: f64,
    /// How long the services have been failing, with no cell done since.
    failing_s: Option<f64>,
    failures: BTreeMap<(StepId, u32), u32>,
    repairs: BTreeMap<(StepId, u32), u32>,
}

impl Blame {
    pub fn new(patience: Duration, timeout_s: f64) -> Self {
        let (failures, repairs) = Default::default();
        Self {
            patience_s: patience.as_secs_f64(),
            timeout_s,
            failing_s: None,
            failures,
            repairs,
        }
    }

    pub fn tick(&mut self, passed_s: f64) {
        self.failing_s = self
            .failing_s
            .map(|failing_s| failing_s + passed_s.min(LONGEST_TICK_S));
    }

    pub fn progressed(&mut self) {
        self.failing_s = None;
    }

    pub fn unavailable(&mut self, error: String) -> Result<(), Stop> {
        self.endure(self.patience_s, &error)
    }

    /// The quota is used up. That is a failure only if this job has `none_running`.
    pub fn refused(&mut self, none_running: bool) -> Result<(), Stop> {
        let error = "Lambda refuses to start a worker, because the concurrency quota is used up";
        if none_running {
            self.endure(self.timeout_s + QUOTA_PATIENCE * self.patience_s, error)
        } else {
            Ok(())
        }
    }

    pub fn failed(&mut self, step: StepId, cell: u32, error: &str) -> Result<(), Stop> {
        if count(&mut self.failures, step, cell) < MAX_FAILURES {
            return Ok(());
        }
        Err(Stop::Halt(format!(
            "{MAX_FAILURES} workers failed at the same piece of work; the last error: {error}"
        )))
    }

    pub fn damaged(&mut self, step: StepId, cell: u32, error: String) -> Result<(), Stop> {
        if count(&mut self.repairs, step, cell) <= MAX_REPAIRS {
            return Ok(());
        }
        Err(Stop::Halt(format!(
            "an intermediate was made again {MAX_REPAIRS} times and is still damaged: {error}"
        )))
    }

    fn endure(&mut self, limit_s: f64, error: &str) -> Result<(), Stop> {
        if *self.failing_s.get_or_insert(0.0) < limit_s {
            return Ok(());
        }
        Err(Stop::Halt(format!(
            "no work could be done for {limit_s:.0} s: {error}"
        )))
    }
}

fn count(counts: &mut BTreeMap<(StepId, u32), u32>, step: StepId, cell: u32) -> u32 {
    *counts
        .entry((step, cell))
        .and_modify(|count| *count += 1)
        .or_insert(1)
}
