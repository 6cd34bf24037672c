//! The stages of a sort.

use skysort_core::formats::job::Job;
use skysort_core::shape::Shape;
use skysort_core::step::{Span, StepId};
use skysort_core::task::Work;

use super::workflow::Workflow;

pub(super) struct Stages<'a> {
    pub job: &'a Job,
    pub shape: &'a Shape,
}

impl Workflow for Stages<'_> {
    fn work(&self, span: &Span) -> Work {
        self.shape.work(&self.job.input, span)
    }

    fn objects(&self, step: StepId) -> Vec<String> {
        let step = &self.shape.steps()[step];
        (0..step.cells)
            .filter_map(|cell| Some(step.series?.name(self.job.id, cell)))
            .collect()
    }
}
