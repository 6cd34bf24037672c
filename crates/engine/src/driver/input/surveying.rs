//! A survey by workers. Each round of its inquiry is a step, with a cell for each task.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::BoxFuture;
use skysort_core::input::{Finding, SurveyTask};
use skysort_core::report::Report;
use skysort_core::step::{Kind, PassOutlook, Span, Step, StepId};
use skysort_core::task::{Stop, Work};
use tokio::sync::Notify;

use crate::driver::workflow::{Change, Workflow};
use crate::worker::list::Inquiry;

pub(in crate::driver) struct Surveying {
    pub(super) inquiry: Inquiry,
    /// Told of each finding.
    pub(super) news: Arc<Notify>,
    /// The tasks of each round so far. The last has none once there will be no more.
    rounds: Vec<Vec<SurveyTask>>,
    completed_rounds: usize,
    /// Those of the last round, by cell.
    findings: BTreeMap<u32, Finding>,
}

impl Surveying {
    pub(super) fn new(task: SurveyTask) -> Self {
        let inquiry = Inquiry::new(task);
        Self {
            rounds: vec![inquiry.tasks()],
            inquiry,
            findings: BTreeMap::new(),
            news: Arc::default(),
            completed_rounds: 0,
        }
    }

    /// The step of the first round.
    pub fn steps() -> [Step; 1] {
        [Step::new(Kind::List, 1, 1)]
    }
}

impl Workflow for Surveying {
    fn work(&self, span: &Span) -> Work {
        Work::List(self.rounds[span.step][span.cells.start as usize].clone())
    }

    fn outlook(&self) -> Vec<PassOutlook> {
        vec![PassOutlook::default()]
    }

    fn is_planned(&self) -> bool {
        self.rounds.last().is_some_and(Vec::is_empty)
    }

    fn handle_report(&mut self, step: StepId, report: &Report) {
        if let (&[cell], Some(finding)) = (&report.done[..], &report.finding)
            && step + 1 == self.rounds.len()
        {
            self.findings.entry(cell).or_insert_with(|| finding.clone());
            self.news.notify_one();
        }
    }

    fn handle_complete(&mut self, step: StepId) {
        self.completed_rounds = step + 1;
    }

    fn next_change(&mut self) -> BoxFuture<'_, Result<Change, Stop>> {
        Box::pin(async {
            if self.completed_rounds < self.rounds.len() {
                return std::future::pending().await;
            }
            if self.rounds.last().map(Vec::len) != Some(self.findings.len()) {
                let error = "a worker that listed the input did not report on it";
                return Err(Stop::Retry(error.to_owned()));
            }
            let findings = std::mem::take(&mut self.findings);
            self.inquiry.hear(findings.into_values().collect());
            let tasks = self.inquiry.tasks();
            let step = (!tasks.is_empty()).then(|| Step::new(Kind::List, tasks.len() as u32, 1));
            self.rounds.push(tasks);
            Ok(Change::Add(Vec::from_iter(step)))
        })
    }
}
