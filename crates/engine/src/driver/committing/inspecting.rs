//! Having the parts that a lost worker has left unchecked read at once, while the last pass still runs.
//! Any that this misses, or finds damaged, are read again before the tally.

use std::collections::BTreeSet;

use futures::FutureExt;
use futures::future::BoxFuture;
use skysort_core::commit::{Editions, InspectTask};
use skysort_core::formats::manifest::Expected;
use skysort_core::names::Series;
use skysort_core::report::Report;
use skysort_core::step::{Kind, PassOutlook, Span, Step, StepId};
use skysort_core::task::{Stop, Work};

use super::tallying::DOWNLOAD_BYTES;
use crate::driver::stages::Stages;
use crate::driver::workflow::{Change, Workflow};

/// A job's stages, and after their steps, one for each lot of parts that are found to have no receipt.
pub(super) struct Inspecting<'s, 'a> {
    stages: &'s mut Stages<'a>,
    /// The cells that have a receipt, or have been found to have none.
    seen: BTreeSet<u32>,
    /// Those of the latter that have no step yet.
    waiting: Vec<u32>,
    /// The parts that each added step reads, one for each of its cells.
    lots: Vec<Vec<u32>>,
    /// Known once there is such a step.
    expected: Option<Expected>,
}

impl<'s, 'a> Inspecting<'s, 'a> {
    pub fn new(stages: &'s mut Stages<'a>) -> Self {
        Self {
            stages,
            seen: BTreeSet::new(),
            waiting: Vec::new(),
            lots: Vec::new(),
            expected: None,
        }
    }

    /// The cells whose parts it has had read.
    pub fn into_cells(self) -> Vec<u32> {
        self.lots.concat()
    }

    /// The lot that `step` reads, unless it is a step of the stages.
    fn lot(&self, step: StepId) -> Option<&Vec<u32>> {
        self.lots
            .get(step.checked_sub(self.stages.shape().steps().len())?)
    }

    fn note_done(&mut self, step: StepId, cells: &[u32]) {
        if self
            .stages
            .shape()
            .steps()
            .get(step)
            .is_some_and(makes_parts_for_workers)
        {
            self.waiting
                .extend(cells.iter().filter(|&&cell| self.seen.insert(cell)));
        }
    }

    /// The step that reads the parts which are waiting, if any are.
    fn next_step(&mut self) -> Result<Option<Step>, Stop> {
        if self.waiting.is_empty() || !self.stages.is_planned() {
            return Ok(None);
        }
        if self.expected.is_none() {
            self.expected = Some(self.stages.expected()?);
        }
        let cells = self.waiting.len() as u32;
        self.lots.push(std::mem::take(&mut self.waiting));
        let maker = self
            .stages
            .shape()
            .steps()
            .iter()
            .rfind(|it| makes_parts_for_workers(it));
        Ok(maker.map(|maker| Step {
            pass: maker.pass,
            memory_bytes: maker.memory_bytes,
            opens: 2,
            ..Step::new(Kind::Tally, cells, maker.cell_bytes)
        }))
    }
}

/// Whether `step` makes parts that are too large for the driver to read.
fn makes_parts_for_workers(step: &Step) -> bool {
    step.series == Some(Series::Parts) && step.cell_bytes > DOWNLOAD_BYTES
}

impl Workflow for Inspecting<'_, '_> {
    fn work(&self, span: &Span) -> Work {
        let Some((lot, expected)) = self.lot(span.step).zip(self.expected.as_ref()) else {
            return self.stages.work(span);
        };
        let task = InspectTask {
            expected: expected.clone(),
            cells: vec![lot[span.cells.start as usize]],
            editions: Editions::default(),
            is_listed: false,
        };
        Work::Inspect(task).lightened()
    }

    fn handle_earlier_repairs(&mut self, cells: Vec<(StepId, u32)>) {
        self.stages.handle_earlier_repairs(cells);
    }

    fn handle_report(&mut self, step: StepId, report: &Report) {
        if self.lot(step).is_none() {
            self.seen.extend(report.checked_parts());
            self.note_done(step, &report.done);
            self.stages.handle_report(step, report);
        }
    }

    fn handle_found(&mut self, step: StepId, cells: &[u32]) {
        self.note_done(step, cells);
    }

    fn handle_complete(&mut self, step: StepId) {
        if self.lot(step).is_none() {
            self.stages.handle_complete(step);
        }
    }

    fn next_change(&mut self) -> BoxFuture<'_, Result<Change, Stop>> {
        let change = async {
            match self.next_step()? {
                Some(step) => Ok(Change::Add(vec![step])),
                None => self.stages.next_change().await,
            }
        };
        change.boxed()
    }

    fn outlook(&self) -> Vec<PassOutlook> {
        self.stages.outlook()
    }

    fn is_planned(&self) -> bool {
        self.stages.is_planned()
    }

    fn memory_ahead(&self) -> Option<u64> {
        self.stages.memory_ahead()
    }

    fn objects(&self, step: StepId) -> Vec<String> {
        self.stages.objects(step)
    }
}
