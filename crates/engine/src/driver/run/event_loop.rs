//! The event loop: the scheduler's actions become invocations and requests, and their results
//! become its events.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::time::Duration;

use futures::future::join_all;
use skysort_core::ENGINE_VERSION;
use skysort_core::commit::Destinations;
use skysort_core::names::Series;
use skysort_core::report::{MAX_NOTICES, Report};
use skysort_core::scheduler::{Action, Assignment, Config, Limit, Reply, Scheduler, TICK, Ticket};
use skysort_core::step::{PassOutlook, Span, Step, StepId};
use skysort_core::task::{Context, Heartbeat, Stop, Task, Work};
use skysort_core::tuning::{HEARTBEAT_PERIOD, VANISHED, WORKER_PATIENCE_S};
use tokio::sync::oneshot;
use tokio::task::{AbortHandle, JoinError, JoinSet};
use tokio::time::{Instant, Interval, MissedTickBehavior, sleep, timeout_at};

use super::outbound::Lingering;
use super::reads::Reads;
use super::slice::TimeSlice;
use super::{Outbound, Run, RunResults};
use crate::commit::RECORD_PATIENCE;
use crate::driver::committing::is_sooner_on_a_worker;
use crate::driver::lease::PERIOD;
use crate::driver::ledger::{Ledger, Recorder};
use crate::driver::queue::Queue;
use crate::driver::workflow::{Change, Workflow};
use crate::driver::{Check, Client, Event, Fleet, Progress};
use crate::error::Result;
use crate::invoker::ran_out_of_memory;
use crate::store::DENIED;

const PROGRESS_PERIOD: Duration = Duration::from_millis(250);
/// A worker learns that it is stopped at its next record, and may then wait for the store.
const STOPPING_TIME: Duration = HEARTBEAT_PERIOD.1.saturating_mul(2);

pub(super) struct EventLoop<'a, 'l> {
    client: &'a Client,
    fleet: &'a Fleet,
    reads: Reads,
    workflow: &'a mut dyn Workflow,
    recorder: &'l mut Recorder,
    /// The queue in which this run takes its turn.
    queue: Option<&'l mut Queue>,
    check: Option<Check>,
    context: Context,
    scheduler: Scheduler<'l>,
    /// The invocations of this run that have not been seen to end.
    invocations: BTreeMap<Ticket, Invocation>,
    replies: JoinSet<Answer>,
    lingering: Lingering,
    answers: JoinSet<Answer>,
    /// Deletions and the like, which nothing waits for. What stays is deleted when the job ends.
    chores: JoinSet<()>,
    /// The records that are to be deleted after the next save of the session.
    revoked: Vec<String>,
    destinations: Destinations,
    results: RunResults,
    /// The workers' notices that have been shown, and the first that has not.
    notices: BTreeSet<String>,
    /// How long to wait for the workers, once they are being stopped at the cost limit.
    stopping_until: Option<Duration>,
    /// Whether its progress is worth showing.
    moves_records: bool,
}

struct Invocation {
    step: StepId,
    reply: AbortHandle,
    /// When it was made, until its worker has been heard of.
    sent: Option<Instant>,
    /// When it was made, unless its worker writes over cells and so must be stopped at once.
    made: Option<Instant>,
}

pub(super) enum Answer {
    Reply(Ticket, Result<Reply, Stop>),
    Record(Ticket, Option<Box<Report>>),
    Stopped(Ticket, Option<Box<Report>>),
    Flags(Vec<Ticket>),
    HasEnded(bool),
    /// The cells that were found, and of the first split that was not, how many spills.
    Peek(Ticket, StepId, Vec<u32>, Option<(u32, u32)>),
}

impl<'a, 'l> EventLoop<'a, 'l> {
    pub fn new(client: &'a Client, fleet: &'a Fleet, run: Run<'a>, ledger: &'l mut Ledger) -> Self {
        let patience = client.settings.patience;
        let context = Context {
            engine: ENGINE_VERSION.to_owned(),
            output: run.output.url(""),
            scratch: run.scratch,
            job: run.job,
            generation: run.generation,
            is_committed: run.is_committed,
            notes_uploads: run.output.hides_uploads(),
            form: run.form,
            timeout: Duration::try_from_secs_f64(fleet.platform.timeout_s).ok(),
            waivers: run.waivers,
            memory_bytes: run.memory_bytes,
            spare_bytes: 0,
            counted_bytes: run.counted_bytes,
            patience_s: patience.as_secs_f64().min(WORKER_PATIENCE_S),
        };
        let config = Config {
            workers: run.workers,
            patience,
            outwaits_quota: client.settings.outwaits_quota,
            has_records: ledger.recorder.has_job(),
            memory_bytes: run.memory_bytes,
            keeps_sources: !run.output.is_local(),
            is_committed: run.is_committed,
        };
        let (steps, tuning) = (run.steps.to_vec(), client.environment.tuning());
        let table = ledger.recorder.advance(&mut ledger.table);
        run.workflow.handle_earlier_repairs(table.repairs());
        let mut scheduler =
            Scheduler::new(table, steps, run.stored, &fleet.platform, config, tuning);
        if run.reads_parts {
            scheduler.follow_passes();
        }
        for (series, cell) in run.damaged {
            if let Some(step) = run
                .steps
                .iter()
                .position(|step| step.series == Some(series))
            {
                scheduler.redo(step, cell, "it is not as it was written".to_owned());
            }
        }
        let earlier = ledger.recorder.outbound.take();
        let lingering = earlier.map(Outbound::linger).unwrap_or_default();
        let moves_records = run.steps.iter().any(|step| step.kind.is_bulk());
        Self {
            client,
            fleet,
            reads: Reads {
                output: run.output.at_a_glance(),
                term: ledger.recorder.term.clone(),
            },
            workflow: run.workflow,
            recorder: &mut ledger.recorder,
            queue: ledger.queue.as_mut(),
            check: ledger.check,
            context,
            scheduler,
            invocations: BTreeMap::new(),
            replies: JoinSet::new(),
            lingering,
            answers: JoinSet::new(),
            chores: JoinSet::new(),
            revoked: Vec::new(),
            destinations: run.destinations,
            results: RunResults::default(),
            notices: BTreeSet::new(),
            stopping_until: None,
            moves_records,
        }
    }

    pub async fn run(mut self) -> Result<Result<RunResults, Stop>> {
        self.add_steps(Vec::new());
        self.take_turn();
        let mut tick = interval(TICK);
        let mut progress_tick = interval(PROGRESS_PERIOD);
        let mut session_tick = interval(PERIOD);
        let mut slice = TimeSlice::begin();
        let verdict = loop {
            match self.act() {
                Some(Action::Finish(verdict)) => break verdict,
                Some(_) => self.stop_workers(),
                None => {}
            }
            if let Some(deadline) = self.stopping_until
                && (self.scheduler.table().running() == 0 || self.recorder.clock.now() > deadline)
            {
                return Err(self.recorder.cost_limit(self.scheduler.table()));
            }
            let mut handled = Ok(());
            let round = async {
                tokio::select! {
                    biased;
                    _ = session_tick.tick() => self.checkpoint(),
                    _ = progress_tick.tick() => {
                        self.take_turn();
                        self.show_progress();
                        if self.scheduler.table().is_at_limit() {
                            self.stop_workers();
                        }
                    }
                    change = self.workflow.next_change() => handled = change.map(|change| self.apply(change)),
                    Some(reply) = self.replies.join_next() => handled = self.handle_answer(reply),
                    Some(answer) = self.answers.join_next() => handled = self.handle_answer(answer),
                    Some(_) = self.chores.join_next() => {}
                    _ = tick.tick() => self.take_turn(),
                }
            };
            slice.run(round).await;
            if handled.is_err() {
                break handled;
            }
        };
        self.show_progress();
        Ok(verdict.map(|()| take(&mut self.results)))
    }

    /// Does all that the scheduler asks for now, but for an action that ends the run.
    fn act(&mut self) -> Option<Action> {
        self.scheduler.set_lingering(self.lingering.tickets());
        loop {
            self.note_lead();
            match self.scheduler.poll(self.recorder.clock.now())? {
                Action::Invoke(assignment) => self.invoke(assignment),
                Action::Probe(assignment) => drop(self.send(assignment, Work::Probe)),
                Action::Check(ticket) => self.check(ticket),
                Action::ListFlags(first) => self.list_flags(first),
                Action::Revoke(ticket) => self.revoke(ticket),
                Action::Forget(ticket) => self.forget(ticket),
                Action::Peek { ticket, span } => self.peek(ticket, span),
                Action::Complete(step) => self.workflow.handle_complete(step),
                Action::Release(step) => self.delete(self.workflow.objects(step)),
                end @ (Action::Overspent | Action::Finish(_)) => return Some(end),
            }
        }
    }

    fn note_lead(&mut self) {
        let leads = self.recorder.leads() && self.stopping_until.is_none();
        self.scheduler.set_leads(leads);
    }

    fn take_turn(&mut self) {
        self.note_lead();
        let quota = self.fleet.platform.quota();
        let is_refused = self.scheduler.limit() == Some(Limit::Quota);
        if let Some(queue) = &mut self.queue
            && let Some(turn) = queue.turn(self.scheduler.need(), quota, is_refused)
        {
            self.scheduler.take_turn(&turn);
            if let Some(shift) = &self.client.shift {
                shift.note_queue(queue.room(quota), queue.stranded());
            }
        }
    }

    /// Stops every worker at the cost limit, by deleting its record. The run goes on until they have
    /// ended, since only their last reports tell what they have cost.
    fn stop_workers(&mut self) {
        if self.stopping_until.is_none() {
            self.stopping_until = Some(self.recorder.clock.now() + STOPPING_TIME);
            let table = self.scheduler.table();
            let (unanswered, others): (Vec<_>, Vec<_>) = table
                .open_tickets()
                .partition(|&it| table.is_unanswered(it));
            self.delete(
                others
                    .iter()
                    .map(|it| it.record(self.context.job))
                    .collect(),
            );
            unanswered.into_iter().for_each(|it| self.read_and_stop(it));
        }
    }

    /// Stops a worker whose reply cannot come. If it has ended, its record is all that shows its cost.
    fn read_and_stop(&mut self, ticket: Ticket) {
        let (reads, name) = (self.reads.clone(), ticket.record(self.context.job));
        self.answers.spawn(async move {
            let record = reads.record_unless_ending(&name).await;
            reads.delete_unless_ended(name, record.as_ref()).await;
            Answer::Stopped(ticket, record.map(Box::new))
        });
    }

    /// Stops a worker by deleting its record. It may be frozen or held up, and so outlast this driver.
    /// Until a stored session lists it, only that record would show it to the next.
    fn revoke(&mut self, ticket: Ticket) {
        let name = ticket.record(self.context.job);
        let made = self.invocations.get(&ticket).and_then(|it| it.made);
        let is_unsaved = made.is_some_and(|it| self.recorder.is_unsaved(it));
        match is_unsaved || self.scheduler.table().must_outlast_a_save(ticket) {
            true => self.revoked.push(name),
            false => self.delete(vec![name]),
        }
    }

    /// If the session is not `saved`, such workers are stopped when they are next heard of.
    fn delete_revoked(&mut self, saved: oneshot::Receiver<()>) {
        let (reads, names) = (self.reads.clone(), take(&mut self.revoked));
        self.chores.spawn(async move {
            if saved.await.is_ok() {
                let stop = async |name: String| {
                    let record = reads.record(&name).await;
                    reads.delete_unless_ended(name, record.as_ref()).await;
                };
                join_all(Vec::from_iter(names.into_iter().map(stop))).await;
            }
        });
    }

    fn checkpoint(&mut self) {
        self.client.note_attempts(self.scheduler.table());
        let saved = self.scheduler.with_table(|table| {
            let saved = self.recorder.save(table);
            self.recorder.look_around(table);
            saved
        });
        if let Some(saved) = saved.filter(|_| !self.revoked.is_empty()) {
            self.delete_revoked(saved);
        }
        // Without a reply to wait for, nothing else would tell that the job has been cancelled.
        if !self.scheduler.expects_reply()
            && let Some(generation) = self.context.undecided_generation()
        {
            let (reads, job) = (self.reads.clone(), self.context.job);
            let read = async move { Answer::HasEnded(reads.has_ended(generation, job).await) };
            self.answers.spawn(read);
        }
    }

    fn apply(&mut self, change: Change) {
        match change {
            Change::Add(steps) => self.add_steps(steps),
            Change::Notice(notice) => self.show_notice(&notice),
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

    fn invoke(&mut self, assignment: Assignment) {
        let (ticket, step) = (assignment.ticket, assignment.span.step);
        let mut work = self.workflow.work(&assignment.span);
        if let Work::Audit {
            group,
            series,
            merged,
        } = &mut work
            && !series.contains(&Series::Merged(group.id))
        {
            *merged = self.scheduler.stored_so_far(Series::Merged(group.id));
        }
        let made = (!assignment.replace).then(Instant::now);
        let reply = self.send(assignment, work);
        let sent = Some(Instant::now());
        self.invocations.insert(
            ticket,
            Invocation {
                step,
                reply,
                sent,
                made,
            },
        );
    }

    fn send(&mut self, assignment: Assignment, work: Work) -> AbortHandle {
        let Assignment {
            ticket,
            span,
            launch,
            replace,
            lease_period,
            trial,
            pace,
            reads_per_s,
            ..
        } = assignment;
        let step = &self.scheduler.steps()[span.step];
        let (memory_bytes, spare_bytes) = self.scheduler.memory_of(span.step);
        let destinations = self.destinations.range(span.cells.clone());
        let makes_parts = step.series == Some(Series::Parts);
        let destinations = destinations.filter(|_| makes_parts);
        let files = step.joins().map(|it| step.cells / it.per_file);
        let keeps_receipts = (files.or(makes_parts.then_some(step.cells)))
            .is_some_and(|parts| !replace && is_sooner_on_a_worker(&self.fleet.platform, parts));
        let patience = self.scheduler.workers_patience();
        let task = Task {
            allowance: (launch.dollars).map(|it| self.scheduler.table().allowance(&launch, it)),
            reads_per_s,
            silence: self.reads.output.client().rumour(),
            destinations: destinations.map(|(&cell, it)| (cell, it.clone())).collect(),
            context: Context {
                memory_bytes,
                spare_bytes,
                patience_s: (self.context.patience_s).min(patience.as_secs_f64()),
                ..self.context.clone()
            },
            work,
            cells: span.cells,
            replace,
            heartbeat: launch.keeps_record.then(|| Heartbeat {
                name: ticket.record(self.context.job),
                period: lease_period,
                launch: Some(launch),
                trial,
                pace,
                keeps_receipts,
            }),
        };
        let is_probe = launch.kind != step.kind;
        let task = serde_json::to_vec(&task).expect("a task serializes");
        let size = launch.memory_bytes;
        let invoker = self.fleet.invoker.clone();
        self.replies.spawn(async move {
            let reply = match is_probe {
                true => invoker.probe(size, task).await,
                false => invoker.invoke_sized(size, task).await,
            };
            Answer::Reply(ticket, reply.map(Reply::of_record_holder))
        })
    }

    fn check(&mut self, ticket: Ticket) {
        let (reads, name) = (self.reads.clone(), ticket.record(self.context.job));
        let read = async move { Answer::Record(ticket, reads.record(&name).await.map(Box::new)) };
        self.answers.spawn(read);
    }

    fn list_flags(&mut self, first: Ticket) {
        let (reads, job) = (self.reads.clone(), self.context.job);
        let list = async move { Answer::Flags(reads.flags(job, first).await) };
        self.answers.spawn(list);
    }

    fn forget(&mut self, ticket: Ticket) {
        if let Some(invocation) = self.invocations.remove(&ticket) {
            // A worker can be frozen after its last record, and only its reply shows for how long.
            self.chores.spawn(async move {
                sleep(VANISHED).await;
                invocation.reply.abort();
            });
        }
    }

    fn peek(&mut self, ticket: Ticket, span: Span) {
        let step = &self.scheduler.steps()[span.step];
        let (series, pieces) = (step.series, step.joins());
        let reads = self.reads.clone();
        let (job, has_rows) = (self.context.job, self.context.form.table().is_some());
        let spilling = series.filter(|it| has_rows && matches!(it, Series::Runs(_)));
        // Spills count only towards the job's patience, so they are not worth a long wait.
        let deadline = Instant::now() + RECORD_PATIENCE;
        self.answers.spawn(async move {
            let stored = match (series, pieces) {
                (_, Some(pieces)) => reads.stored_pieces(job, pieces, span.cells.clone()).await,
                (Some(series), None) => reads.stored(job, series, span.cells.clone()).await,
                (None, None) => Vec::new(),
            };
            let mut spills = None;
            if let Some((series, cell)) =
                spilling.zip(span.cells.clone().find(|it| !stored.contains(it)))
            {
                let found = timeout_at(deadline, reads.spills(job, series, cell)).await;
                spills = found.ok().map(|found| (cell, found.len() as u32));
            }
            Answer::Peek(ticket, span.step, stored, spills)
        });
    }

    fn delete(&mut self, names: Vec<String>) {
        let output = self.reads.output.clone();
        self.chores
            .spawn(async move { drop(output.delete(&names).await) });
    }

    fn handle_answer(&mut self, answer: Result<Answer, JoinError>) -> Result<(), Stop> {
        let now = self.recorder.clock.now();
        self.note_lead();
        match answer {
            Ok(Answer::Reply(ticket, reply)) => {
                // An invocation that fails so has started no worker.
                let reply = reply.inspect_err(|stop| {
                    let reply = Reply::NotStarted(stop.to_string());
                    self.scheduler.handle_reply(now, ticket, reply);
                })?;
                if let Reply::Reported(report) = &reply {
                    self.handle_report(ticket, report);
                }
                if !matches!(reply, Reply::Lost(_)) {
                    self.invocations.remove(&ticket);
                }
                if ran_out_of_memory(&reply) {
                    self.scheduler.handle_out_of_memory(ticket);
                }
                self.scheduler.handle_reply(now, ticket, reply);
            }
            Ok(Answer::Record(ticket, record)) => {
                if let Some(record) = &record {
                    self.handle_report(ticket, record);
                }
                self.scheduler
                    .handle_record(now, ticket, record.map(|it| *it));
            }
            Ok(Answer::Stopped(ticket, record)) => {
                if let Some(record) = &record {
                    self.handle_report(ticket, record);
                }
                self.scheduler
                    .handle_stopped(now, ticket, record.map(|it| *it));
            }
            Ok(Answer::HasEnded(true)) => return Err(Stop::Ended),
            Ok(Answer::HasEnded(false)) => {}
            Ok(Answer::Flags(listed)) => self.scheduler.handle_flags(now, listed),
            Ok(Answer::Peek(ticket, step, stored, spills)) => {
                self.workflow.handle_found(step, &stored);
                if let Some((cell, count)) = spills {
                    self.scheduler.handle_spills(step, cell, count);
                }
                self.scheduler.handle_listing(now, ticket, &stored);
            }
            Err(error) if error.is_cancelled() => {}
            Err(panic) => return Err(Stop::Halt(panic.to_string())),
        }
        Ok(())
    }

    /// Takes in what a worker has said, in its record or in its reply. Of an adopted worker's report, only
    /// the workflow hears.
    fn handle_report(&mut self, ticket: Ticket, report: &Report) {
        let Some(invocation) = self.invocations.get_mut(&ticket) else {
            if let Some(step) = self.scheduler.trusted_step(ticket) {
                self.workflow.handle_report(step, report);
            }
            return;
        };
        invocation.sent = None;
        self.reads.output.client().hear(report.silence);
        self.workflow.handle_report(invocation.step, report);
        self.results.add(report);
        report.notices.iter().for_each(|it| self.show_notice(it));
        if let Some(denial) = report.trouble.as_ref().filter(|it| it.contains(DENIED))
            && !self.notices.iter().any(|it| it.contains(DENIED))
        {
            self.show_notice(&format!(
                "workers keep trying for up to a minute, in case a permission is new: {denial}"
            ));
        }
    }

    fn show_notice(&mut self, notice: &str) {
        if self.notices.len() <= MAX_NOTICES && self.notices.insert(notice.to_owned()) {
            self.client.notice(match self.notices.len() {
                ..=MAX_NOTICES => notice.to_owned(),
                _ => "there are more notes like these, which are not shown".to_owned(),
            });
        }
    }

    fn show_progress(&mut self) {
        let (passes, limit) = (self.scheduler.progress(), self.scheduler.limit());
        let waits_for = self.scheduler.waits_for().to_vec();
        self.scheduler.with_table(|table| {
            self.recorder.advance(table);
            if self.moves_records {
                (self.client.observer)(Event::Progress(Progress {
                    waits_for,
                    phase: self.check,
                    ..self.recorder.progress(table, passes, limit)
                }));
            }
        });
    }
}

impl Drop for EventLoop<'_, '_> {
    fn drop(&mut self) {
        // Local workers end with their driver.
        let on_lambda = self.fleet.platform.billed_memory_bytes > 0;
        if on_lambda && self.recorder.has_job() {
            for (&ticket, invocation) in &self.invocations {
                if self.scheduler.is_owed_reply(ticket) {
                    self.lingering.add(ticket, invocation.reply.clone());
                }
            }
            let sent = self
                .invocations
                .iter()
                .filter(|_| self.client.interrupt.is_cancelled())
                .filter_map(|(ticket, it)| Some((*ticket, it.sent?)));
            self.recorder.outbound = Some(Outbound {
                sent: sent.collect(),
                answers: take(&mut self.replies),
                lingering: take(&mut self.lingering),
            });
        }
    }
}

fn interval(period: Duration) -> Interval {
    let mut interval = tokio::time::interval(period);
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    interval
}
