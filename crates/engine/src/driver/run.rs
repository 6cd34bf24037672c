//! The event loop: the scheduler's actions become invocations and requests, and their results become its events.

use std::collections::BTreeMap;
use std::time::Duration;

use skysort_core::ENGINE_VERSION;
use skysort_core::conduct::{self, SESSION_PERIOD_S, WORKER_PATIENCE_S};
use skysort_core::input::Waivers;
use skysort_core::names::{Generation, JobId, Scratch};
use skysort_core::records::{Layout, Summary, Totals};
use skysort_core::scheduler::{Action, PassProgress, Reply, Scheduler, TICK, Ticket};
use skysort_core::step::{PassOutlook, Step, StepId};
use skysort_core::task::{Context, Lease, Stop, Task};
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior};

use super::ledger::Ledger;
use super::workflow::{Change, Workflow};
use super::{Client, Event, Fleet, Progress};
use crate::error::{Error, Result};
use crate::store::{Store, StoreError};

const PROGRESS_PERIOD: Duration = Duration::from_millis(250);

/// Steps to run, and what their tasks are made from.
pub(super) struct Run<'a> {
    pub output: &'a Store,
    pub job: JobId,
    pub generation: Option<Generation>,
    pub layout: Layout,
    pub waivers: Waivers,
    pub memory_bytes: u64,
    pub workers: u32,
    pub steps: &'a [Step],
    /// The cells that are done already.
    pub stored: Vec<(StepId, u32)>,
    pub workflow: &'a mut dyn Workflow,
}

/// What the workers reported. Only one step of a run has summaries.
#[derive(Debug, Default)]
pub(super) struct Harvest {
    pub summaries: BTreeMap<u32, Summary>,
    pub read: Option<Totals>,
}

enum Answer {
    Reply(Ticket, Result<Reply, Stop>),
    Survey(Ticket, Result<Vec<u32>, StoreError>),
}

impl Client {
    /// Runs the steps to their end, or to a [`Stop::Halt`], [`Stop::Abort`] or [`Stop::Ended`].
    pub(super) async fn run(
        &self,
        fleet: &Fleet,
        run: Run<'_>,
        ledger: &mut Ledger,
    ) -> Result<Harvest, Stop> {
        let result = self.drive(fleet, run, ledger).await;
        fleet.invoker.stop().await;
        result
    }

    /// [`run`](Self::run), for work that has no outcome and is not resumed.
    pub(super) async fn run_once(
        &self,
        fleet: &Fleet,
        run: Run<'_>,
        ledger: &mut Ledger,
    ) -> Result<Harvest> {
        self.run(fleet, run, ledger)
            .await
            .map_err(|stop| Error::Failed(stop.to_string()))
    }

    async fn drive(
        &self,
        fleet: &Fleet,
        run: Run<'_>,
        ledger: &mut Ledger,
    ) -> Result<Harvest, Stop> {
        let Run {
            output,
            job,
            generation,
            layout,
            waivers,
            memory_bytes,
            workers,
            steps,
            stored,
            workflow,
        } = run;
        let mut steps = steps.to_vec();
        let (engine, patience_s) = (
            ENGINE_VERSION.to_owned(),
            self.settings.patience.as_secs_f64().min(WORKER_PATIENCE_S),
        );
        let context = Context {
            engine,
            output: output.url(""),
            scratch: Scratch::default(),
            job,
            generation,
            layout,
            waivers,
            memory_bytes,
            patience_s,
        };
        let mut scheduler = Scheduler::new(
            steps.clone(),
            stored,
            &fleet.platform,
            workers,
            self.settings.patience,
        );
        scheduler.add_steps(Vec::new(), outlook(workflow));
        let mut step_of = BTreeMap::new();
        let (mut answers, mut chores) = (JoinSet::new(), JoinSet::new());
        let (mut harvest, mut shown) = (Harvest::default(), Vec::new());
        let [mut tick, mut progress_tick, mut session_tick] = [
            TICK,
            PROGRESS_PERIOD,
            Duration::from_secs_f64(SESSION_PERIOD_S),
        ]
        .map(|period| {
            let mut interval = tokio::time::interval(period);
            interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
            interval
        });
        let origin = Instant::now();
        loop {
            while let Some(action) = scheduler.poll(origin.elapsed()) {
                match action {
                    Action::Invoke {
                        ticket,
                        span,
                        replace,
                        repeat,
                    } => {
                        ledger.check_limit()?;
                        ledger.handle_start(ticket, &steps[span.step], &span, repeat);
                        step_of.insert(ticket, span.step);
                        let expected_s =
                            conduct::transfer_s(&steps[span.step], &span, &fleet.platform);
                        let lease = ledger.session().map(|session| Lease {
                            name: job.attempt(session, ticket.0),
                            period: Duration::from_secs_f64((expected_s / 8.0).clamp(0.5, 10.0)),
                        });
                        let task = Task {
                            context: context.clone(),
                            work: workflow.work(&span),
                            cells: span.cells,
                            replace,
                            lease,
                        };
                        let (workers, task) = (
                            fleet.invoker.clone(),
                            serde_json::to_vec(&task).expect("a task serializes"),
                        );
                        answers.spawn(
                            async move { Answer::Reply(ticket, workers.invoke(task).await) },
                        );
                    }
                    Action::Survey { ticket, span } => {
                        let (output, series) = (output.clone(), steps[span.step].series);
                        answers.spawn(async move {
                            let Some(series) = series else {
                                return Answer::Survey(ticket, Ok(Vec::new()));
                            };
                            Answer::Survey(ticket, output.stored(job, series, span.cells).await)
                        });
                    }
                    Action::Complete(step) => workflow.handle_complete(step),
                    Action::Release(step) => {
                        let names = workflow.objects(step);
                        let output = output.clone();
                        // What stays is deleted when the job ends.
                        chores.spawn(async move { output.delete(&names).await });
                    }
                    Action::Finish(verdict) => {
                        self.show_progress(&mut shown, &scheduler, ledger);
                        return verdict.map(|()| harvest);
                    }
                }
            }
            tokio::select! {
                Some(answer) = answers.join_next() => match answer.map_err(|panic| Stop::Halt(panic.to_string()))? {
                    Answer::Reply(ticket, reply) => {
                        ledger.handle_reply(ticket, reply.as_ref().unwrap_or(&Reply::Refused));
                        let mut reply = reply?;
                        let step = step_of.remove(&ticket).expect("each invocation is answered once");
                        if let Reply::Reported(report) = &mut reply {
                            workflow.handle_report(step, report);
                            harvest.summaries.extend(report.done.iter().copied().zip(report.summaries.drain(..)));
                            harvest.read = report.read.or(harvest.read);
                        }
                        scheduler.handle_reply(origin.elapsed(), ticket, reply);
                    }
                    Answer::Survey(ticket, stored) => {
                        let stored = stored.map_err(|error| Stop::Halt(error.to_string()))?;
                        scheduler.handle_survey(origin.elapsed(), ticket, &stored);
                    }
                },
                change = workflow.next_change() => match change? {
                    Change::Add(added) => {
                        steps.extend_from_slice(&added);
                        scheduler.add_steps(added, outlook(workflow));
                    }
                    Change::Redo { step, cell, error } => scheduler.redo(step, cell, error),
                },
                Some(_) = chores.join_next() => {}
                _ = session_tick.tick() => ledger.checkpoint(),
                _ = progress_tick.tick() => self.show_progress(&mut shown, &scheduler, ledger),
                _ = tick.tick() => {}
            }
        }
    }

    /// Running workers' progress is an estimate, so a correction is not allowed to take back what was `shown`.
    fn show_progress(&self, shown: &mut Vec<PassProgress>, scheduler: &Scheduler, ledger: &Ledger) {
        let (mut passes, running, seconds) =
            (scheduler.progress(), ledger.running(), ledger.seconds());
        passes
            .iter_mut()
            .zip(&*shown)
            .for_each(|(pass, shown)| pass.done_bytes = pass.done_bytes.max(shown.done_bytes));
        shown.clone_from(&passes);
        (self.observer)(Event::Progress(Progress {
            passes,
            running,
            seconds,
            usage: ledger.usage(),
        }));
    }
}

/// What the scheduler should expect of the steps that are still to come.
fn outlook(workflow: &dyn Workflow) -> Vec<PassOutlook> {
    if workflow.is_planned() {
        Vec::new()
    } else {
        workflow.outlook()
    }
}
