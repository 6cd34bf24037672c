//! Measuring how much of a processor a worker has, where the plan hangs on it.
//!
//! By Lambda's rule a small function has too little to compress records as fast as its link moves
//! them. Other hosts of the same protocol give each worker a whole core. The first pass cannot
//! learn which from earlier stages, so one brief invocation finds out.

use std::time::Duration;

use skysort_core::form::Form;
use skysort_core::planner::{self, Problem};
use skysort_core::report::Report;
use skysort_core::step::{Kind, Span, Step, StepId};
use skysort_core::task::Work;
use tokio::time::timeout;

use super::ledger::Ledger;
use super::run::Run;
use super::workflow::Workflow;
use super::{Client, Fleet};
use crate::store::Store;

/// Enough for a cold start and the probe itself.
const LONGEST_WAIT: Duration = Duration::from_secs(3);

impl Client {
    /// Corrects the platform of `fleet`, if a whole processor would change the codec for `problem`.
    /// Returns whether it did.
    pub(super) async fn probe_processor(
        &self,
        problem: &Problem,
        output: &Store,
        fleet: &mut Fleet,
        ledger: &mut Ledger,
    ) -> bool {
        if !planner::is_short_of_processor(problem, &fleet.platform) {
            return false;
        }
        let mut probe = Probe::default();
        let steps = [Step::new(Kind::Probe, 1, 1)];
        let run = Run {
            workers: 1,
            ..self.new_run(fleet, output, Form::default(), &steps, &mut probe)
        };
        // The answer only refines a plan, so it is not worth a wait, and its loss is no failure.
        let answer = timeout(LONGEST_WAIT, self.run_once(fleet, run, ledger)).await;
        if !matches!(answer, Ok(Ok(_))) {
            ledger.end_run();
        }
        tracing::info!(
            processors = probe.processors,
            "measured a worker's share of a processor"
        );
        if let Some(processors) = probe.processors {
            fleet.platform = fleet.platform.with_processors(processors);
        }
        probe.processors.is_some()
    }
}

#[derive(Default)]
struct Probe {
    processors: Option<f64>,
}

impl Workflow for Probe {
    fn work(&self, _: &Span) -> Work {
        Work::Probe
    }

    fn handle_report(&mut self, _: StepId, report: &Report) {
        if !report.done.is_empty() && !report.cpu.is_zero() {
            self.processors = Some(report.cpu.div_duration_f64(report.elapsed).min(1.0));
        }
    }
}
