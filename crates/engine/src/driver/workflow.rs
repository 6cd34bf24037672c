//! What the event loop asks of the work that it runs.

use futures::future::BoxFuture;
use skysort_core::report::Report;
use skysort_core::step::{PassOutlook, Span, Step, StepId};
use skysort_core::task::{Stop, Work};

/// The meaning of a run's steps. A sort's steps are planned stage by stage, as earlier ones
/// complete. Other commands know all theirs at the start, and need only say what a span is.
pub(super) trait Workflow: Send {
    /// What a worker must be told to do `span`.
    fn work(&self, span: &Span) -> Work;

    /// What each pass is expected to be, including those that have no steps yet.
    fn outlook(&self) -> Vec<PassOutlook> {
        Vec::new()
    }

    /// Whether there will be no more steps.
    fn is_planned(&self) -> bool {
        true
    }

    /// The memory that later steps may need, if that is more than they were planned with.
    fn memory_ahead(&self) -> Option<u64> {
        None
    }

    /// The names of the objects that `step` has stored.
    fn objects(&self, _step: StepId) -> Vec<String> {
        Vec::new()
    }

    /// Takes in the `cells` that were repaired before this run, or are being repaired, oldest first.
    fn handle_earlier_repairs(&mut self, _cells: Vec<(StepId, u32)>) {}

    /// Takes in what a worker of `step` reported, in its reply or in its record.
    fn handle_report(&mut self, _step: StepId, _report: &Report) {}

    /// Takes in that a listing has found these `cells` of `step`, which their worker had not reported.
    fn handle_found(&mut self, _step: StepId, _cells: &[u32]) {}

    /// Takes in that all the cells of `step` are stored.
    fn handle_complete(&mut self, _step: StepId) {}

    /// Waits for the next change to the steps. The wait may be dropped and begun again.
    fn next_change(&mut self) -> BoxFuture<'_, Result<Change, Stop>> {
        Box::pin(std::future::pending())
    }
}

/// Something that a [`Workflow`] has decided.
pub(super) enum Change {
    /// These steps follow those that there are.
    Add(Vec<Step>),
    /// The user must see this.
    Notice(String),
    /// A stored cell is wrong, and must be made again.
    Redo {
        step: StepId,
        cell: u32,
        error: String,
    },
}

impl<F: Fn(&Span) -> Work + Send> Workflow for F {
    fn work(&self, span: &Span) -> Work {
        self(span)
    }
}
