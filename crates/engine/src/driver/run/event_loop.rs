//! The event loop: the scheduler's actions become invocations and requests, and their results
//! become its events.

use std::collections::BTreeMap;
use std::time::Duration;

use skysort_core::ENGINE_VERSION;
use skysort_core::formats::sealed::unseal;
use skysort_core::names::Series;
use skysort_core::report::Report;
use skysort_core::scheduler::{Action, Assignment, Config, Reply, Scheduler, TICK, Ticket};
use skysort_core::step::{Kind, PassOutlook, Span, Step};
use skysort_core::task::{Context, Lease, Stop, Task};
use skysort_core::tuning::{SESSION_PERIOD_S, WORKER_PATIENCE_S};
use tokio::task::{AbortHandle, JoinError, JoinSet};
use tokio::time::{Instant, Interval, MissedTickBehavior};

use super::headroom::Headroom;
use super::{Run, RunResults};
use crate::driver::ledger::Ledger;
use crate::driver::workflow::{Change, Workflow};
use crate::driver::{Client, Event, Fleet};
use crate::error::Result;
use crate::invoker::ran_out_of_memory;
use crate::store::{END, Store, StoreError};

const PROGRESS_PERIOD: Duration = Duration::from_millis(250);

pub(super) struct EventLoop<'a> {
    client: &'a Client,
    fleet: &'a Fleet,
    output: &'a Store,
    workflow: &'a mut dyn Workflow,
    ledger: &'a mut Ledger,
    context: Context,
    /// The session that the workers' records are named for, if they keep any.
    session: Option<u32>,
    scheduler: Scheduler,
    origin: Instant,
    /// The invocations whose workers may be running.
    invocations: BTreeMap<Ticket, Invocation>,
    answers: JoinSet<Answer>,
    /// Deletions, which nothing waits for. What stays is deleted when the job ends.
    chores: JoinSet<()>,
    damaged_etags: BTreeMap<u32, String>,
    headroom: Headroom,
    results: RunResults,
    /// Whether its progress is worth showing.
    moves_records: bool,
}

struct Invocation {
    span: Span,
    /// The memory of its worker.
    size: u64,
    reply: AbortHandle,
}

enum Answer {
    Reply(Ticket, Result<Reply, Stop>),
    Record(Ticket, Result<Box<Report>, StoreError>),
    Listing(Ticket, Span, Result<Stored, StoreError>),
}

/// What a listing has found of a span.
#[derive(Default)]
struct Stored {
    cells: Vec<u32>,
    /// The first split that is not stored, and how many of its spills are.
    spills: Option<(u32, u32)>,
}

impl<'a> EventLoop<'a> {
    pub fn new(client: &'a Client, fleet: &'a Fleet, run: Run<'a>, ledger: &'a mut Ledger) -> Self {
        let patience = client.settings.patience;
        let context = Context {
            engine: ENGINE_VERSION.to_owned(),
            output: run.output.url(""),
            scratch: run.scratch,
            job: run.job,
            generation: run.generation,
            layout: run.layout,
            table: run.table,
            timeout: Duration::try_from_secs_f64(fleet.platform.timeout_s).ok(),
            waivers: run.waivers,
            memory_bytes: run.memory_bytes,
            patience_s: patience.as_secs_f64().min(WORKER_PATIENCE_S),
        };
        // The input is listed before there is a job to keep records in.
        let precedes_job = run
            .steps
            .iter()
            .any(|step| matches!(step.kind, Kind::List | Kind::Probe));
        let session = ledger.session().filter(|_| !precedes_job);
        let config = Config {
            workers: run.workers,
            patience,
            has_records: session.is_some(),
            first_ticket: Ticket(ledger.next_ticket()),
        };
        let (steps, tuning) = (run.steps.to_vec(), client.environment.tuning());
        let mut scheduler = Scheduler::new(steps, run.stored, &fleet.platform, config, tuning);
        for (series, cell) in run.damaged {
            if let Some(step) = run
                .steps
                .iter()
                .position(|step| step.series == Some(series))
            {
                scheduler.redo(step, cell, "it is not as it was written".to_owned());
            }
        }
        scheduler.set_orphans(ledger.orphans());
        Self {
            client,
            fleet,
            output: run.output,
            workflow: run.workflow,
            ledger,
            context,
            session,
            scheduler,
            origin: Instant::now(),
            invocations: BTreeMap::new(),
            answers: JoinSet::new(),
            chores: JoinSet::new(),
            damaged_etags: run.damaged_etags,
            headroom: Headroom::default(),
            results: RunResults::default(),
            moves_records: run.steps.iter().any(|step| step.kind.is_bulk()),
        }
    }

    pub async fn run(mut self) -> Result<Result<RunResults, Stop>> {
        self.add_steps(Vec::new());
        let mut tick = interval(TICK);
        let mut progress_tick = interval(PROGRESS_PERIOD);
        let mut session_tick = interval(Duration::from_secs_f64(SESSION_PERIOD_S));
        let verdict = loop {
            if let Some(verdict) = self.act()? {
                break verdict;
            }
            let mut handled = Ok(());
            tokio::select! {
                biased;
                _ = session_tick.tick() => self.checkpoint(),
                _ = progress_tick.tick() => self.show_progress(),
                change = self.workflow.next_change() => handled = change.map(|change| self.apply(change)),
                Some(answer) = self.answers.join_next() => handled = self.handle_answer(answer),
                Some(_) = self.chores.join_next() => {}
                _ = tick.tick() => {}
            }
            if handled.is_err() {
                break handled;
            }
        };
        self.show_progress();
        Ok(verdict.map(|()| self.results))
    }

    /// Does all that the scheduler asks for now, and returns its verdict if it has one.
    fn act(&mut self) -> Result<Option<Result<(), Stop>>> {
        while let Some(action) = self.scheduler.poll(self.origin.elapsed()) {
            match action {
                Action::Invoke(assignment) => self.invoke(assignment)?,
                Action::Check(ticket) => self.check(ticket),
                Action::Revoke(ticket) => self.delete(Vec::from_iter(self.record_name(ticket))),
                Action::Forget(ticket) => self.forget(ticket),
                Action::List { ticket, span } => self.list(ticket, span),
                Action::Complete(step) => self.workflow.handle_complete(step),
                Action::Release(step) => self.delete(self.workflow.objects(step)),
                Action::Finish(verdict) => return Ok(Some(verdict)),
            }
        }
        Ok(None)
    }

    fn checkpoint(&mut self) {
        self.ledger.checkpoint();
        self.scheduler.set_orphans(self.ledger.orphans());
    }

    fn apply(&mut self, change: Change) {
        match change {
            Change::Add(steps) => self.add_steps(steps),
            Change::Redo { step, cell, error } => self.scheduler.redo(step, cell, error),
        }
    }

    fn add_steps(&mut self, steps: Vec<Step>) {
        let outlook: Vec<PassOutlook> = match self.workflow.is_planned() {
            true => Vec::new(),
            false => self.workflow.outlook(),
        };
        self.scheduler.add_steps(steps, outlook);
    }

    fn invoke(&mut self, assignment: Assignment) -> Result<()> {
        let Assignment {
            ticket,
            span,
            reason,
            replace,
            lease_period,
            reads_per_s,
        } = assignment;
        let step = &self.scheduler.steps()[span.step];
        let memory_bytes = step.memory_bytes.unwrap_or(self.context.memory_bytes);
        let size = (self.headroom).size(&span, memory_bytes, &self.fleet.platform);
        let launch = self
            .ledger
            .start(ticket, step, &span, reason, size, lease_period)?;
        let damaged = self.damaged_etags.range(span.cells.clone());
        let damaged = damaged.filter(|_| step.series == Some(Series::Parts));
        let task = Task {
            allowance: None,
            reads_per_s,
            damaged: damaged.map(|(&cell, etag)| (cell, etag.clone())).collect(),
            context: Context {
                memory_bytes,
                ..self.context.clone()
            },
            work: self.workflow.work(&span),
            cells: span.cells.clone(),
            replace,
            lease: self.record_name(ticket).map(|name| Lease {
                name,
                period: lease_period,
                launch: Some(launch),
            }),
        };
        let task = serde_json::to_vec(&task).expect("a task serializes");
        let invoker = self.fleet.invoker.clone();
        let reply = self
            .answers
            .spawn(async move { Answer::Reply(ticket, invoker.invoke_sized(size, task).await) });
        self.invocations
            .insert(ticket, Invocation { span, size, reply });
        Ok(())
    }

    fn record_name(&self, ticket: Ticket) -> Option<String> {
        Some(self.context.job.attempt(self.session?, ticket.0))
    }

    fn check(&mut self, ticket: Ticket) {
        let name = self
            .record_name(ticket)
            .expect("only runs with records are checked");
        let output = self.output.clone();
        self.answers.spawn(async move {
            Answer::Record(
                ticket,
                output.fetch(&name, 0..END, unseal).await.map(Box::new),
            )
        });
    }

    fn forget(&mut self, ticket: Ticket) {
        if let Some(invocation) = self.invocations.remove(&ticket) {
            invocation.reply.abort();
        }
        self.ledger.expire(ticket);
    }

    fn list(&mut self, ticket: Ticket, span: Span) {
        let series = self.scheduler.steps()[span.step].series;
        let output = self.output.clone();
        let job = self.context.job;
        let may_spill = self.context.table.is_some() && matches!(series, Some(Series::Runs(_)));
        let mut wanted = span.cells.clone();
        let stored = async move {
            let Some(series) = series else {
                return Ok(Stored::default());
            };
            let cells = output.stored(job, series, wanted.clone()).await?;
            let spills = match wanted.find(|cell| may_spill && !cells.contains(cell)) {
                Some(cell) => Some((cell, output.spills(job, series, cell).await?)),
                None => None,
            };
            Ok(Stored { cells, spills })
        };
        (self.answers).spawn(async move { Answer::Listing(ticket, span, stored.await) });
    }

    fn delete(&mut self, names: Vec<String>) {
        let output = self.output.clone();
        self.chores
            .spawn(async move { drop(output.delete(&names).await) });
    }

    fn handle_answer(&mut self, answer: Result<Answer, JoinError>) -> Result<(), Stop> {
        let now = self.origin.elapsed();
        match answer {
            Ok(Answer::Reply(ticket, reply)) => {
                self.ledger
                    .reply(ticket, reply.as_ref().unwrap_or(&Reply::Refused));
                let reply = reply?;
                if let Reply::Reported(report) = &reply {
                    self.handle_report(ticket, report);
                }
                if !matches!(reply, Reply::Lost(_))
                    && let Some(Invocation { span, size, .. }) = self.invocations.remove(&ticket)
                    && ran_out_of_memory(&reply)
                {
                    self.headroom.on_out_of_memory(span, size);
                }
                self.scheduler.handle_reply(now, ticket, reply);
            }
            Ok(Answer::Record(ticket, record)) => {
                let record = match record {
                    Ok(record) => Some(*record),
                    Err(
                        StoreError::Missing(_) | StoreError::Changed(_) | StoreError::Damaged(..),
                    ) => None,
                    Err(error) => return Err(stop(error)),
                };
                if let Some(record) = &record {
                    self.ledger.record(ticket, record);
                    self.handle_report(ticket, record);
                }
                self.scheduler.handle_record(now, ticket, record);
            }
            Ok(Answer::Listing(ticket, span, stored)) => {
                let Stored { cells, spills } = stored.map_err(stop)?;
                if let Some((cell, count)) = spills {
                    self.scheduler.handle_spills(span.step, cell, count);
                }
                self.ledger.survey(span, &cells);
                self.scheduler.handle_listing(now, ticket, &cells);
            }
            Err(error) if error.is_cancelled() => {}
            Err(panic) => return Err(Stop::Halt(panic.to_string())),
        }
        Ok(())
    }

    /// Takes in what a worker has said, in its record or in its reply.
    fn handle_report(&mut self, ticket: Ticket, report: &Report) {
        let Some(invocation) = self.invocations.get(&ticket) else {
            return;
        };
        self.workflow.handle_report(invocation.span.step, report);
        self.results.add(report);
    }

    fn show_progress(&mut self) {
        if self.moves_records {
            let progress = self
                .ledger
                .progress(self.scheduler.progress(), self.scheduler.limit());
            (self.client.observer)(Event::Progress(progress));
        }
    }
}

fn interval(period: Duration) -> Interval {
    let mut interval = tokio::time::interval(period);
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    interval
}

/// What it means for the job that a request of the driver's own has failed.
fn stop(error: StoreError) -> Stop {
    match error {
        StoreError::Unavailable(_) => Stop::Wait(error.to_string()),
        _ => Stop::Halt(error.to_string()),
    }
}
