//! Having input read with more care where it has been misread.

use std::collections::BTreeSet;
use std::sync::{Mutex, PoisonError};

use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use skysort_core::report::Report;
use skysort_core::step::{PassOutlook, Span, StepId};
use skysort_core::task::{Stop, Work};

use crate::driver::workflow::{Change, Workflow};

/// A workflow whose second tries are [in doubt](Work::doubted), in the steps that have had a
/// failure. First tries stay as cheap as they are.
pub(super) struct Doubting<'a> {
    inner: &'a mut dyn Workflow,
    failed: BTreeSet<StepId>,
    tried: Mutex<BTreeSet<(StepId, u32)>>,
}

impl<'a> Doubting<'a> {
    pub fn new(inner: &'a mut dyn Workflow) -> Self {
        Self {
            inner,
            failed: BTreeSet::new(),
            tried: Mutex::default(),
        }
    }
}

impl Workflow for Doubting<'_> {
    fn work(&self, span: &Span) -> Work {
        let work = self.inner.work(span);
        if !matches!(work, Work::Sort { .. } | Work::Scan(_) | Work::Merge(_)) {
            return work;
        }
        let mut tried = self.tried.lock().unwrap_or_else(PoisonError::into_inner);
        let is_again = tried.contains(&(span.step, span.cells.start));
        tried.extend(span.cells.clone().map(|cell| (span.step, cell)));
        match is_again && self.failed.contains(&span.step) {
            true => work.doubted(),
            false => work,
        }
    }

    fn handle_earlier_repairs(&mut self, cells: Vec<(StepId, u32)>) {
        self.inner.handle_earlier_repairs(cells);
    }

    fn handle_report(&mut self, step: StepId, report: &Report) {
        if matches!(report.stop, Some(Stop::Retry(_))) {
            self.failed.insert(step);
        }
        self.inner.handle_report(step, report);
    }

    fn next_change(&mut self) -> BoxFuture<'_, Result<Change, Stop>> {
        let note = |change: &Change| {
            if let Change::Redo { step, .. } = change {
                self.failed.insert(*step);
            }
        };
        self.inner.next_change().inspect_ok(note).boxed()
    }

    fn outlook(&self) -> Vec<PassOutlook> {
        self.inner.outlook()
    }

    fn is_planned(&self) -> bool {
        self.inner.is_planned()
    }

    fn memory_ahead(&self) -> Option<u64> {
        self.inner.memory_ahead()
    }

    fn objects(&self, step: StepId) -> Vec<String> {
        self.inner.objects(step)
    }

    fn handle_found(&mut self, step: StepId, cells: &[u32]) {
        self.inner.handle_found(step, cells);
    }

    fn handle_complete(&mut self, step: StepId) {
        self.inner.handle_complete(step);
    }
}
