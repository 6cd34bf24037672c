//! The driver on its laptop: the engine's commands, around the product's scheduler.
//!
//! All that a command does is inside its one future, so that killing it or putting it to sleep stops everything but
//! the workers that it has started.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{Either, LocalBoxFuture, select};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use skysort_core::conduct::SESSION_PERIOD_S;
use skysort_core::cuts::rank;
use skysort_core::formats::job::Outcome;
use skysort_core::formats::manifest::Manifest;
use skysort_core::records::{Summary, Totals};
use skysort_core::scheduler::{Action, Reply, Scheduler, TICK, Ticket};
use skysort_core::step::{Span, StepId};
use skysort_core::task::{Stop, Work};
use tokio::task::spawn_local;

use crate::functions;
use crate::history::Safeguard;
use crate::objects::{Flaws, Job, Output};
use crate::scenario::PassFigures;
use crate::store::{Client, Op, PAGE_KEYS, PATIENCE_S, REPLY_BYTES, REQUEST_BYTES};
use crate::time::{sleep, within};
use crate::worker::{Answer, Assignment, all};
use crate::world::World;

/// A task without its work, a report without its cells, and a record with no list in it.
const CONTEXT_BYTES: u64 = 300;
const SUMMARY_BYTES: u64 = 70;
const PINNED_FILE_BYTES: u64 = 100;
const MANIFEST_FILE_BYTES: u64 = 170;

/// How a command ended, if not with a committed result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Exit {
    /// The job has no outcome, and can be resumed.
    Halted(String),
    /// The job is cancelled, has failed, or has another input. Only `--restart` helps.
    Over(String),
}

impl From<Stop> for Exit {
    fn from(stop: Stop) -> Self {
        Self::Halted(stop.to_string())
    }
}

/// One command.
pub struct Driver {
    client: Client,
    output: Rc<Output>,
    /// What the replies have said of each part.
    summaries: RefCell<BTreeMap<u32, Flaws>>,
    /// The timeline of its invocations.
    pub passes: RefCell<Vec<PassFigures>>,
    /// The value of [`Output::commands`] for as long as no other command has run beside this one.
    alone: (u32, u32),
}

enum Event {
    Reply(Ticket, Span, Answer),
    Survey(Ticket, Result<Vec<u32>, Stop>),
    Nothing,
}

impl Driver {
    pub fn new(world: &Rc<World>, output: &Rc<Output>) -> Self {
        let (running, begun) = output.commands.get();
        output.commands.set((running + 1, begun + 1));
        let (summaries, passes) = Default::default();
        let alone = if running == 0 { (1, begun + 1) } else { (0, 0) };
        Self {
            client: Client::laptop(world),
            output: output.clone(),
            summaries,
            passes,
            alone,
        }
    }

    /// `skysort sort`, up to the manifest. Returns the job, which is still to be cleaned up.
    pub async fn sort(&self, restart: bool) -> Result<Rc<Job>, Exit> {
        let (job, is_new) = self.open(restart).await?;
        let outcome = match self.outcome(&job).await? {
            Some(outcome) => outcome,
            None => match self.run(&job, is_new).await {
                Ok(outcome) => self.decide(&job, outcome).await?,
                Err(Stop::Abort(error)) => self.decide(&job, Outcome::Failed { error }).await?,
                Err(stop) => self.outcome(&job).await?.ok_or(stop)?,
            },
        };
        self.publish(&job, &outcome).await?;
        let error = match &outcome {
            Outcome::Committed { .. } => return Ok(job),
            Outcome::Cancelled => "the job was cancelled".to_owned(),
            Outcome::Failed { error } => error.clone(),
        };
        self.clean_up(&job, &outcome).await?;
        Err(Exit::Over(error))
    }

    /// `skysort cancel` and `skysort clean`: ends the latest job unless it has ended, and finishes what its outcome says.
    pub async fn cancel(&self) -> Result<(), Stop> {
        match self
            .client
            .request(Op::List, self.output.records_folder(), || {
                self.output.latest()
            })
            .await?
        {
            Some(job) => self.end(&job).await.map(drop),
            None => Ok(()),
        }
    }

    /// Deletes what `outcome` leaves no place for.
    pub async fn clean_up(&self, job: &Job, outcome: &Outcome) -> Result<(), Stop> {
        let litter = job
            .cells()
            .filter(|&(step, _)| job.is_litter(step, outcome));
        let stored = self
            .client
            .list(job.folder(0), litter, |&(step, cell)| {
                job.get(step, cell).is_some()
            })
            .await?;
        self.delete(job, stored).await
    }

    fn world(&self) -> &Rc<World> {
        &self.client.world
    }

    /// Finds the job to work on, or creates it.
    async fn open(&self, restart: bool) -> Result<(Rc<Job>, bool), Exit> {
        let (world, output) = (self.world(), &self.output);
        let files = world.scenario.input_files();
        self.client
            .list(output.input_folder(), 0..files, |_| true)
            .await?;
        let input_version = output.input_version.get();
        let look = || (output.latest(), output.generations.borrow().len());
        let (latest, generations) = self
            .client
            .request(Op::List, output.records_folder(), look)
            .await?;
        let record_bytes = CONTEXT_BYTES + PINNED_FILE_BYTES * files;
        let is_current = match &latest {
            Some(job) if restart => matches!(self.end(job).await?, Outcome::Committed { .. }),
            latest => latest.is_some(),
        };
        let mut is_new = false;
        if !is_current {
            let number = (output.number << 16) + u64::from(output.commands.get().1);
            let job = Rc::new(
                world
                    .scenario
                    .job(input_version, number)
                    .map_err(|error| Exit::Over(error.to_string()))?,
            );
            let create = || {
                let mut jobs = output.generations.borrow_mut();
                if jobs.len() == generations || !world.keeps(Safeguard::CreateIfAbsent) {
                    jobs.truncate(generations);
                    jobs.push(job.clone());
                    is_new = true;
                }
            };
            self.client
                .request(Op::Put(record_bytes), output.records_folder(), create)
                .await?;
            if is_new {
                return Ok((job, true));
            }
        }
        let read = || output.generations.borrow()[generations - usize::from(is_current)].clone();
        let job = self
            .client
            .request(Op::Get, output.records_folder(), read)
            .await?;
        self.client.down.pass(record_bytes).await;
        if job.input_version != input_version {
            return Err(Exit::Over("an input file has changed".into()));
        }
        Ok((job, false))
    }

    /// Schedules what is left of `job`, and proves the result.
    async fn run(&self, job: &Rc<Job>, is_new: bool) -> Result<Outcome, Stop> {
        let (world, began_s) = (self.world(), self.world().now_s());
        let finished: BTreeSet<_> = job
            .cells()
            .filter(|&(step, cell)| job.was_ever_stored(step, cell))
            .collect();
        let exists = |&(step, cell): &(StepId, u32)| job.get(step, cell).is_some();
        let stored = if is_new {
            Vec::new()
        } else {
            self.client.list(job.folder(0), job.cells(), exists).await?
        };
        let workers = world
            .scenario
            .workers
            .unwrap_or(u32::MAX)
            .min(job.record.plan.most_workers());
        let (steps, patience) = (
            job.shape.steps().to_vec(),
            Duration::from_secs_f64(PATIENCE_S),
        );
        let mut scheduler =
            Scheduler::new(steps, stored, &world.scenario.platform(), workers, patience);

        let (origin, mut session_s) = (tokio::time::Instant::now(), began_s);
        let mut pending: FuturesUnordered<LocalBoxFuture<'_, Event>> = FuturesUnordered::new();
        pending.push(std::future::pending().boxed_local());
        loop {
            while let Some(action) = scheduler.poll(origin.elapsed()) {
                pending.push(match action {
                    Action::Invoke {
                        ticket,
                        span,
                        replace,
                        repeat,
                    } => {
                        self.check_resumption(job, &span, &finished);
                        self.note_start(job, &span, repeat);
                        self.invoke(job, span.clone(), replace, repeat)
                            .map(move |answer| Event::Reply(ticket, span, answer))
                            .boxed_local()
                    }
                    Action::Survey { ticket, span } => self
                        .survey(job, span)
                        .map(move |stored| Event::Survey(ticket, stored))
                        .boxed_local(),
                    Action::Complete(_) => continue,
                    Action::Release(step) => {
                        let keys = (0..job.step(step).cells).map(|cell| (step, cell)).collect();
                        self.delete(job, keys).map(|_| Event::Nothing).boxed_local()
                    }
                    Action::Finish(result) => {
                        drop(pending);
                        result?;
                        return self.prove(job).await;
                    }
                });
            }
            if world.now_s() >= session_s + SESSION_PERIOD_S {
                session_s = world.now_s();
                let write = self.client.request(
                    Op::Put(CONTEXT_BYTES),
                    self.output.records_folder(),
                    || (),
                );
                pending.push(write.map(|_| Event::Nothing).boxed_local());
            }
            match within(TICK.as_secs_f64(), pending.next()).await.flatten() {
                Some(Event::Reply(ticket, span, Answer { reply, flaws })) => {
                    self.note_reply(job, &span, &reply, flaws);
                    scheduler.handle_reply(origin.elapsed(), ticket, reply);
                }
                Some(Event::Survey(ticket, stored)) => {
                    scheduler.handle_survey(origin.elapsed(), ticket, &stored?)
                }
                Some(Event::Nothing) | None => {}
            }
        }
    }

    async fn invoke(&self, job: &Rc<Job>, span: Span, replace: bool, repeat: bool) -> Answer {
        let (world, client) = (self.world(), &self.client);
        let work = job.shape.work(&job.record.input, &span);
        let work_bytes = serde_json::to_vec(&work).expect("work serializes").len() as u64;
        sleep(
            client.up.book(REQUEST_BYTES + CONTEXT_BYTES + work_bytes) + client.round_trip_s / 2.0,
        )
        .await;
        let cell_bytes = if matches!(&work, Work::Merge(group) if group.target.blocks.is_none()) {
            SUMMARY_BYTES
        } else {
            6
        };
        let reply_bytes = REPLY_BYTES + CONTEXT_BYTES + cell_bytes * span.cells.len() as u64;
        let task = Assignment {
            output: self.output.clone(),
            job: job.clone(),
            span,
            replace,
            repeat,
            work: Rc::new(work),
        };
        let invocation = spawn_local(functions::invoke(world.clone(), task));
        let give_up = pin!(sleep(
            world.scenario.conditions.functions.timeout.as_secs_f64() + 30.0
        ));
        let (answer, give_up) = match select(invocation, give_up).await {
            Either::Left((answer, give_up)) => (answer.expect("a worker does not panic"), give_up),
            Either::Right(_) => unreachable!("an invocation ends by its timeout"),
        };
        let Some(answer) = answer else {
            give_up.await;
            return Reply::Lost("the function did not answer".into()).into();
        };
        sleep(client.down.book(reply_bytes) + client.round_trip_s / 2.0).await;
        answer
    }

    async fn survey(&self, job: &Job, Span { step, cells }: Span) -> Result<Vec<u32>, Stop> {
        if job.step(step).series.is_none() {
            return Ok(Vec::new());
        }
        self.client.stored(job, step, cells).await
    }

    async fn delete(&self, job: &Job, mut keys: Vec<(StepId, u32)>) -> Result<(), Stop> {
        while !keys.is_empty() {
            let page: Vec<_> = keys.drain(keys.len().saturating_sub(PAGE_KEYS)..).collect();
            let delete = || {
                let (failed, deleted): (Vec<_>, Vec<_>) = page
                    .iter()
                    .partition(|_| self.world().strikes(|now| now.faults.failed_delete));
                deleted
                    .into_iter()
                    .for_each(|(step, cell)| job.set(step, cell, None));
                failed
            };
            keys.extend(
                self.client
                    .request(Op::Delete(page.len()), job.folder(page[0].0), delete)
                    .await?,
            );
        }
        Ok(())
    }

    /// Runs the product's proof on summaries that are right unless their parts are garbled.
    async fn prove(&self, job: &Job) -> Result<Outcome, Stop> {
        let (step, parts) = (job.parts(), job.shape.parts());
        let unknown: Vec<_> = (0..parts)
            .filter(|cell| !self.summaries.borrow().contains_key(cell))
            .collect();
        all(unknown.into_iter().map(|cell| async move {
            let part = self
                .client
                .request(Op::Get, job.folder(step), || job.get(step, cell))
                .await?;
            self.summaries.borrow_mut().insert(
                cell,
                part.ok_or(Stop::Halt("a part is missing".into()))?.flaws,
            );
            Ok(())
        }))
        .await?;
        let records = job.record.layout.count(job.record.bytes());
        let totals = |records, sum: u64| Totals {
            records,
            checksum: format!("{sum:x}").parse().expect("it is hex"),
        };
        let key_size = job.record.layout.key_size();
        let key = |number: u64| {
            number
                .to_be_bytes()
                .into_iter()
                .chain(std::iter::repeat(0))
                .take(key_size)
                .collect()
        };
        let summary = |(&cell, flaws): (&u32, &Flaws)| {
            let (first, end) = (rank(records, parts, cell), rank(records, parts, cell + 1));
            let [first_key, last_key] = [first, end].map(key);
            Summary {
                totals: totals(end - first, end - first + u64::from(flaws.garbled)),
                first_key,
                last_key,
                disorder: None,
            }
        };
        match Manifest::prove(
            &job.record,
            totals(records, records),
            self.summaries.borrow().iter().map(summary).collect(),
        ) {
            Err(damage) if self.world().keeps(Safeguard::Proof) => {
                Err(Stop::Abort(format!("the proof failed: {damage}")))
            }
            _ => Ok(Outcome::Committed { manifest_crc32: 0 }),
        }
    }

    async fn outcome(&self, job: &Job) -> Result<Option<Outcome>, Stop> {
        self.client
            .request(Op::Get, self.output.records_folder(), || {
                job.outcome.borrow().clone()
            })
            .await
    }

    /// Proposes an outcome, and returns the one that stands.
    async fn decide(&self, job: &Job, proposal: Outcome) -> Result<Outcome, Stop> {
        let world = self.world();
        if !world.keeps(Safeguard::OutcomeRecord) {
            let is_committed = || self.output.manifest.borrow().is_some();
            let is_committed = self
                .client
                .request(Op::Get, self.output.records_folder(), is_committed)
                .await?;
            return Ok(if is_committed {
                Outcome::Committed { manifest_crc32: 0 }
            } else {
                proposal
            });
        }
        let create = || {
            let mut outcome = job.outcome.borrow_mut();
            outcome.take_if(|_| !world.keeps(Safeguard::CreateIfAbsent));
            outcome.get_or_insert_with(|| proposal.clone()).clone()
        };
        self.client
            .request(Op::Put(CONTEXT_BYTES), self.output.records_folder(), create)
            .await
    }

    async fn end(&self, job: &Rc<Job>) -> Result<Outcome, Stop> {
        let outcome = self.decide(job, Outcome::Cancelled).await?;
        self.publish(job, &outcome).await?;
        self.clean_up(job, &outcome).await.map(|()| outcome)
    }

    /// Stores the manifest, if `outcome` calls for one.
    async fn publish(&self, job: &Rc<Job>, outcome: &Outcome) -> Result<(), Stop> {
        if !matches!(outcome, Outcome::Committed { .. }) {
            return Ok(());
        }
        let output = &self.output;
        let create = || {
            let listed = output
                .manifest
                .borrow_mut()
                .get_or_insert_with(|| job.clone())
                .clone();
            output.require(Rc::ptr_eq(&listed, job), "two jobs committed to one output");
            output.check_result();
        };
        let bytes = CONTEXT_BYTES + MANIFEST_FILE_BYTES * u64::from(job.shape.parts());
        self.client
            .request(Op::Put(bytes), job.folder(job.parts()), create)
            .await
    }

    /// With no damage and no other command at work, nothing that was `finished` before this command may run again.
    fn check_resumption(&self, job: &Job, span: &Span, finished: &BTreeSet<(StepId, u32)>) {
        let undisturbed = self.output.commands.get() == self.alone
            && !job.damaged.get()
            && job.outcome.borrow().is_none()
            && self.world().scenario.conditions.faults.flip_byte == 0.0;
        let repeats = finished
            .range((span.step, span.cells.start)..(span.step, span.cells.end))
            .next()
            .is_some();
        self.output.require(
            !(undisturbed && repeats),
            "a resumed job made a finished cell again",
        );
    }

    fn note_start(&self, job: &Job, span: &Span, repeat: bool) {
        let (step, now_s, mut passes) = (
            job.step(span.step),
            self.world().now_s(),
            self.passes.borrow_mut(),
        );
        passes.resize(job.record.plan.passes(), PassFigures::default());
        if step.kind.is_bulk() {
            passes[usize::from(step.pass)].note_start(now_s, repeat);
        }
    }

    fn note_reply(&self, job: &Job, span: &Span, reply: &Reply, flaws: Vec<Flaws>) {
        let step = job.step(span.step);
        let Reply::Reported(report) = reply else {
            return;
        };
        if step.series.is_some_and(|series| !series.is_intermediate()) {
            self.summaries
                .borrow_mut()
                .extend(report.done.iter().copied().zip(flaws));
        }
        if step.kind.is_bulk() && report.stop.is_none() {
            self.passes.borrow_mut()[usize::from(step.pass)]
                .ends_s
                .push(self.world().now_s());
        }
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        let (running, begun) = self.output.commands.get();
        self.output.commands.set((running - 1, begun));
    }
}
