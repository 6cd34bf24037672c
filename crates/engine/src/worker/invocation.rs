//! The life of one invocation: storing its cells, stopping early, and leaving nothing behind a
//! job that has ended.

mod flag;
mod late;
mod outlasting;
mod purse;
mod rehearsal;
mod standstill;
#[cfg(test)]
mod tests;
mod uploads;

use std::convert::Infallible;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use skysort_core::attempts::Ticket;
use skysort_core::budget::Budget;
use skysort_core::formats::manifest::Manifest;
use skysort_core::formats::sealed::seal;
use skysort_core::formats::session::Leader;
use skysort_core::names::Series;
use skysort_core::records::Layout;
use skysort_core::report::{Phase, Report};
use skysort_core::task::{Stop, Task, Work};
use skysort_core::tuning::{TAKEOVER, TIME_USED, VANISHED, renewal_pause};
use tokio::sync::{OnceCell, mpsc, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use self::purse::{Purse, WATCH_PERIOD};
use super::heartbeat::{LeaseHolder, Renewal};
use super::outbox::{Meter, Outbox, Upload};
use crate::commit::{RECORD_PATIENCE, read_briefly};
use crate::fate;
use crate::store::{Condition, Location, Store, Stores};

/// How long a worker tries to store its last record. Its reply says the same, and usually arrives.
const CLOSING_PATIENCE: Duration = Duration::from_secs(5);

/// How long a worker whose work is over waits for a renewal that is under way.
const LAST_RENEWAL_PATIENCE: Duration = Duration::from_secs(1);

/// How often a worker looks whether its heartbeat has lapsed.
const LEASE_TICK: Duration = Duration::from_secs(2);

/// One task, being done.
pub struct Invocation {
    /// What to do.
    pub task: Task,
    /// How bytes divide into records.
    pub layout: Layout,
    /// How its memory is divided.
    pub budget: Budget,
    /// Opens folders, and counts its requests.
    pub stores: Stores,
    /// The job's OUTPUT.
    pub output: Store,
    started: Instant,
    report: Mutex<Report>,
    meter: Arc<Meter>,
    /// Every object that this invocation may have written.
    written: Mutex<Vec<String>>,
    /// The CRCs of the objects that its rehearsal made, if it had one.
    rehearsed: OnceLock<Vec<u32>>,
    /// The large files of its input that cannot be divided.
    whole_files: OnceLock<Vec<outlasting::WholeFile>>,
    /// Whether the job had an outcome when this invocation began.
    had_ended: OnceCell<bool>,
    /// The manifest, if the job has committed and its parts are being made again.
    manifest: OnceCell<Option<Manifest>>,
    /// Cancelled once its sources are open.
    opened: CancellationToken,
    halted: CancellationToken,
    /// Cancelled too, if that is because its record has been deleted or taken.
    revoked: CancellationToken,
    /// How many [`LEASE_TICK`]s have passed since its record was last stored.
    silent_ticks: AtomicU32,
    /// Its allowance, once it runs, if it has one.
    purse: Option<Arc<Purse>>,
    /// Tells its watchdog for how long it may stand still.
    standstill: watch::Sender<Duration>,
}

impl Invocation {
    /// An invocation that starts now.
    pub fn new(task: Task, stores: Stores, output: &Location) -> Self {
        if let Some(reads_per_s) = task.reads_per_s {
            stores.pace_reads(reads_per_s);
        }
        stores.hear(task.silence);
        if matches!(task.work, Work::Sort { .. } | Work::Merge(_)) {
            stores.add_up_stalls();
        }
        let layout = task.context.form.layout();
        Self {
            layout,
            budget: Budget::new(layout, task.context.memory_bytes)
                .with_spare(task.context.spare_bytes),
            output: stores
                .open(output)
                .with_scratch(task.context.job, &task.context.scratch),
            task,
            stores,
            started: Instant::now(),
            report: Mutex::default(),
            meter: Arc::default(),
            written: Mutex::default(),
            rehearsed: OnceLock::new(),
            whole_files: OnceLock::new(),
            had_ended: OnceCell::new(),
            manifest: OnceCell::new(),
            opened: CancellationToken::new(),
            halted: CancellationToken::new(),
            revoked: CancellationToken::new(),
            silent_ticks: AtomicU32::new(0),
            purse: None,
            standstill: watch::Sender::default(),
        }
    }

    /// The same invocation, on a real machine that bills it from `started`: making its clients takes
    /// time too.
    #[must_use]
    pub fn started_at(self, started: Instant) -> Self {
        Self { started, ..self }.dated(SystemTime::now())
    }

    /// The same invocation, on a machine whose clock tells that it is `now`. Its reports then show the
    /// driver how long it was on the way.
    #[must_use]
    pub fn dated(self, now: SystemTime) -> Self {
        let began = (now.duration_since(SystemTime::UNIX_EPOCH + self.started.elapsed())).ok();
        self.report().began_s = began.map(|it| it.as_secs_f64());
        self
    }

    /// Stores the cells that `produce` makes, until it ends or there is a reason to stop.
    pub async fn run(
        mut self,
        time_left: Duration,
        produce: impl AsyncFn(&Self, Outbox) -> Result<(), Stop>,
    ) -> Report {
        if let Some(allowance) = self.task.allowance {
            let purse = Arc::new(Purse::new(allowance, self.started, self.halted.clone()));
            self.purse = Some(purse.clone());
            (self.stores).limit_spending(move |requests, bytes| purse.affords(requests, bytes));
        }
        tokio::select! {
            biased;
            () = self.work_and_close(time_left, produce) => {}
            // The store has kept it from closing in good order, so it ends as if it were killed.
            () = self.watch_allowance() => {}
            () = self.watch_heartbeat(), if self.task.heartbeat.is_some() => {}
        }
        self.snapshot(true)
    }

    async fn work_and_close(
        &self,
        time_left: Duration,
        produce: impl AsyncFn(&Self, Outbox) -> Result<(), Stop>,
    ) {
        let name = self
            .task
            .heartbeat
            .as_ref()
            .map(|heartbeat| heartbeat.name.clone());
        let mut holder = name.map(|name| LeaseHolder::new(self.output.clone(), name));
        // No allowance covers a twin, whose first record would come only after all its opening reads.
        let opens_many = matches!(self.task.work, Work::Merge(_) | Work::Cut { .. });
        if let Some(holder) = holder
            .as_mut()
            .filter(|_| opens_many && self.purse.is_some())
            && Box::pin(holder.is_taken()).await
        {
            self.report().is_twin = true;
            self.halt(Stop::Yield);
        }
        let finished = CancellationToken::new();
        let work = async {
            self.work(produce).await;
            finished.cancel();
        };
        tokio::select! {
            biased;
            _ = futures::future::join3(
                work,
                self.keep_heartbeat(holder.as_mut(), &finished),
                self.stand_trial(&finished),
            ) => {}
            () = self.watch(time_left) => {}
        }
        if self.is_complete() {
            self.report().stop = None;
        }
        if let Some(purse) = &self.purse {
            purse.close();
        }
        let last = self.snapshot(true);
        if let Some(holder) = &mut holder {
            let recounted = || {
                let (elapsed, mut usage) = (self.started.elapsed(), self.stores.usage());
                // The bill needs this write too, and the look at the outcome that follows it.
                usage.requests.put += 1;
                usage.requests.get += 1 + u64::from(self.checks_record());
                Report {
                    elapsed,
                    usage,
                    ..last.clone()
                }
            };
            let figures = Box::pin(self.leave_figures(holder.name().to_owned(), holder.silence()));
            let _ = timeout(
                CLOSING_PATIENCE,
                futures::future::join(holder.close(recounted), figures),
            )
            .await;
        }
        let keeps_receipts = self
            .task
            .heartbeat
            .as_ref()
            .is_some_and(|it| it.keeps_receipts);
        let keeps_receipts = keeps_receipts || self.report().has_long_receipts();
        if keeps_receipts && holder.as_ref().is_some_and(LeaseHolder::is_closed) {
            self.report().slim();
        }
        tokio::select! {
            biased;
            () = self.remove_late_writes(holder.as_ref()) => {}
            never = Box::pin(self.keep_billing(holder.as_ref(), last)) => match never {},
        }
    }

    /// Keeps the figures of its `last` record up to date. While OUTPUT does not answer, and with no driver to
    /// take its reply, they can go nowhere else.
    async fn keep_billing(&self, holder: Option<&LeaseHolder>, mut last: Report) -> Infallible {
        loop {
            sleep(CLOSING_PATIENCE).await;
            if let Some(name) = holder.filter(|it| it.is_closed()).map(LeaseHolder::name)
                && let Ok(Some(head)) = self.output.head(name).await
            {
                // On average it ends halfway to the next.
                last.elapsed = self.started.elapsed() + CLOSING_PATIENCE / 2;
                last.usage = self.stores.usage();
                last.usage.requests.put += 1;
                let condition = Condition::Matches(head.etag);
                let _ = self
                    .output
                    .write(name, &seal(&last).into(), &condition)
                    .await;
            }
        }
    }

    fn is_complete(&self) -> bool {
        self.report().done.len() == self.task.cells.len()
    }

    /// The name of an object of this job.
    pub fn name(&self, series: Series, cell: u32) -> String {
        self.task.context.name(series, cell)
    }

    /// What the worker will report.
    pub fn report(&self) -> MutexGuard<'_, Report> {
        self.report.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn snapshot(&self, has_ended: bool) -> Report {
        let report = self.report().clone();
        let traffic = self.stores.traffic();
        // A running worker is judged by its link, and one that has ended is billed for what it read.
        let downloaded_bytes = match has_ended {
            true => traffic.read_bytes,
            false => self.stores.downloaded_bytes(),
        };
        let is_cut_short = self.is_spent() && !self.is_complete();
        let stop = report.stop.or(is_cut_short.then_some(Stop::Yield));
        // One that gives up for want of a record has been held up for all of its silence.
        let silence = match stop {
            Some(Stop::Wait(_)) => LEASE_TICK * self.silent_ticks.load(Relaxed),
            _ => Duration::ZERO,
        };
        Report {
            is_spent: is_cut_short && stop == Some(Stop::Yield),
            stop,
            launch: self
                .task
                .heartbeat
                .as_ref()
                .and_then(|heartbeat| heartbeat.launch),
            phase: match report.opened_after {
                _ if has_ended => Phase::Ended,
                Some(_) => Phase::Working,
                None => Phase::Opening,
            },
            elapsed: self.started.elapsed(),
            record_bytes: self.meter.record_bytes(),
            trouble: self.stores.trouble(),
            is_jammed: traffic.jammed > 0,
            silence: self.stores.finding(),
            notices: self.meter.notices().clone(),
            refused_writes: traffic.refused_writes,
            held_up: traffic.held_up.max(silence),
            troubled: traffic.troubled,
            read_bytes: report.read_bytes + downloaded_bytes,
            written_bytes: traffic.written_bytes,
            usage: self.stores.usage(),
            ..report
        }
    }

    async fn work(&self, produce: impl AsyncFn(&Self, Outbox) -> Result<(), Stop>) {
        if self.needs_rehearsal() {
            Box::pin(self.pipe(&produce, |queue| self.rehearse(queue))).await;
        }
        if self.report().stop.is_none() {
            self.pipe(&produce, |queue| self.upload_all(queue)).await;
        }
    }

    /// Passes all that `produce` makes to `consume`.
    async fn pipe<F: Future>(
        &self,
        produce: &impl AsyncFn(&Self, Outbox) -> Result<(), Stop>,
        consume: impl FnOnce(mpsc::UnboundedReceiver<Upload>) -> F,
    ) {
        let (uploads, queue) = mpsc::unbounded_channel();
        let outbox = Outbox {
            uploads,
            halted: self.halted.clone(),
            meter: self.meter.clone(),
        };
        let produce = produce(self, outbox);
        let produce = async {
            if let Some(Err(stop)) = self.halted.run_until_cancelled(produce).await {
                // Cells that were finished before it failed are still worth storing.
                self.note_stop(stop);
            }
        };
        futures::future::join(produce, consume(queue)).await;
    }

    /// Halts the work if the job had ended before it began, or when time is nearly up.
    async fn watch(&self, time_left: Duration) {
        let ended = async {
            if self.had_ended().await {
                self.halt(Stop::Ended);
            }
        };
        let late = async {
            let half = time_left.mul_f64(TIME_USED) / 2;
            sleep(half).await;
            let halfway = self.meter.undivided();
            sleep(half).await;
            let file = halfway.filter(|file| self.meter.undivided().as_ref() == Some(file));
            let file = file.or_else(|| self.meter.far_searches().first().cloned());
            let is_held_up = self.stores.traffic().held_up > half / 2;
            self.halt(match file {
                None => Stop::Yield,
                Some(file) if is_held_up => Stop::Wait(format!(
                    "the store was too slow for a worker to read {file} within its time limit"
                )),
                Some(file) => Stop::Outlasted(file),
            });
        };
        futures::future::join3(ended, late, self.watch_whole_files(time_left)).await;
        std::future::pending().await
    }

    /// Halts the work when its part of the allowance is spent, and returns when all of it is.
    async fn watch_allowance(&self) {
        let Some(purse) = &self.purse else {
            return std::future::pending().await;
        };
        let mut was_spent = false;
        loop {
            self.wind_watchdog();
            let requests = self.stores.committed();
            let read_bytes = self.report().read_bytes + self.stores.traffic().read_bytes;
            if !purse.affords(requests, read_bytes) && purse.is_empty(requests, read_bytes) {
                return;
            }
            if purse.is_spent() && !std::mem::replace(&mut was_spent, true) {
                self.leave_figures_in_haste().await;
            }
            sleep(WATCH_PERIOD).await;
        }
    }

    /// Returns before the driver can take this worker to have vanished and give its slot away, and
    /// halts the work a little before that. Counting ticks leaves out any time for which it is frozen,
    /// so that it then still closes in good order.
    async fn watch_heartbeat(&self) {
        loop {
            self.wind_watchdog();
            sleep(LEASE_TICK).await;
            let silence = LEASE_TICK * (self.silent_ticks.fetch_add(1, Relaxed) + 1);
            let longest = self.longest_silence(silence);
            if silence + LEASE_TICK >= longest {
                return self.leave_figures_in_haste().await;
            }
            if silence + LEASE_TICK + CLOSING_PATIENCE >= longest && !self.is_complete() {
                let unwritten = || "a worker could not store its record".to_owned();
                self.halt(Stop::Wait(self.stores.trouble().unwrap_or_else(unwritten)));
            }
        }
    }

    /// How long its present `silence` may become.
    fn longest_silence(&self, silence: Duration) -> Duration {
        let recorded = self.started.elapsed().saturating_sub(silence);
        let longest = || {
            let (allowance, heartbeat) = self.task.allowance.zip(self.task.heartbeat.as_ref())?;
            let pause = renewal_pause(heartbeat.period, recorded);
            Some(allowance.longest_silence(&heartbeat.launch?, pause))
        };
        longest().unwrap_or(VANISHED)
    }

    /// Stores a report when the sources are open, and after each period of the heartbeat.
    async fn keep_heartbeat(
        &self,
        mut holder: Option<&mut LeaseHolder>,
        finished: &CancellationToken,
    ) {
        let period = self
            .task
            .heartbeat
            .as_ref()
            .map_or(Duration::MAX, |heartbeat| heartbeat.period);
        let mut has_record = false;
        loop {
            tokio::select! {
                biased;
                () = finished.cancelled() => return,
                () = self.meter.opened() => self.note_opened(),
                () = sleep(renewal_pause(period, self.started.elapsed())) => {}
            }
            // A store that does not answer is failing the work too, which will say so.
            let Some(holder) = &mut holder else { continue };
            let was_frozen = self.started.elapsed() > period.saturating_add(LEASE_TICK);
            if !has_record && was_frozen && self.yield_if_overlooked(finished).await {
                return;
            }
            let mut report = self.snapshot(false);
            // This write is billed too, and so are the uploads that are under way.
            let begun = self.stores.committed().put;
            report.uploading = Some(begun.saturating_sub(report.usage.requests.put));
            report.usage.requests.put = begun + 1;
            let outlived = finished.cancelled().then(|()| sleep(LAST_RENEWAL_PATIENCE));
            tokio::select! {
                biased;
                renewal = holder.renew(&report) => match renewal {
                    Ok(Renewal::Held) => self.silent_ticks.store(0, Relaxed),
                    Ok(refusal) => {
                        self.report().is_twin = refusal == Renewal::Taken;
                        self.revoked.cancel();
                        return self.halt(Stop::Yield);
                    }
                    Err(_) => continue,
                },
                () = outlived => return,
            }
            let is_first = !std::mem::replace(&mut has_record, true);
            if is_first
                && self.started.elapsed() > TAKEOVER
                && self.yield_if_overlooked(finished).await
            {
                return;
            }
        }
    }

    /// Stops a worker whose first record is late, if another driver leads by now or the job has ended.
    /// That driver may have given its slot away, and a clean-up has found no record to stop it by.
    async fn yield_if_overlooked(&self, finished: &CancellationToken) -> bool {
        let is_led_by_another = async {
            let lease = self.task.context.generation?.lease();
            let ticket = Ticket::parse(self.task.heartbeat.as_ref()?.name.rsplit('/').next()?)?;
            let leader: Leader = read_briefly(&self.output.aside(), &lease).await?;
            Some(leader.session != ticket.session)
        };
        let has_ended = async {
            let (store, context) = (self.output.aside(), &self.task.context);
            let decision = fate::own_decision(&store, context.undecided_generation()?, context.job);
            timeout(RECORD_PATIENCE, decision).await.ok()?.ok()?
        };
        let look = futures::future::join(has_ended, is_led_by_another);
        match finished.run_until_cancelled(Box::pin(look)).await {
            Some((Some(_), _)) => self.halt(Stop::Ended),
            Some((_, Some(true))) => self.halt(Stop::Yield),
            _ => return false,
        }
        true
    }

    fn note_opened(&self) {
        self.opened.cancel();
        let mut report = self.report();
        report.opened_after = Some(self.started.elapsed());
        report.held_up_opening = self.stores.traffic().held_up;
    }

    fn is_spent(&self) -> bool {
        self.purse.as_ref().is_some_and(|purse| purse.is_spent())
    }

    /// Keeps the first reason to stop. Once the allowance is spent, requests fail because of that.
    fn note_stop(&self, stop: Stop) {
        let stop = if self.is_spent() { Stop::Yield } else { stop };
        self.report().stop.get_or_insert(stop);
    }

    /// The size of the records that it has taken in.
    pub(super) fn record_bytes(&self) -> u64 {
        self.meter.record_bytes()
    }

    /// Waits until its sources are open.
    pub(super) async fn opened(&self) {
        self.opened.cancelled().await;
    }

    pub(super) fn halt(&self, stop: Stop) {
        self.note_stop(stop);
        self.halted.cancel();
    }
}

/// Runs the computing part of an invocation on its own thread.
pub(super) async fn compute<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Stop> + Send + 'static,
) -> Result<T, Stop> {
    tokio::task::spawn_blocking(work)
        .await
        .unwrap_or_else(|panic| Err(Stop::Retry(panic.to_string())))
}
