//! One command's [`AttemptTable`] of attempts, and the session in which it stores that.
//!
//! A run lends the table to its scheduler. So the two are separate fields, and what a
//! [`Recorder`] does meanwhile takes the table as an argument.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use skysort_core::attempts::{AttemptTable, DriverLine};
use skysort_core::cost::{Bill, Prices, Requests, Usage};
use skysort_core::formats::job::Job;
use skysort_core::formats::session::{
    AttemptEntry, Hold, Limit, Limits, Overall, Request, Session,
};
use skysort_core::names::Generation;
use skysort_core::platform::Platform;
use skysort_core::relay::{Bounds, WINDING_UP, expected_usage};
use skysort_core::scheduler::PassProgress;
use skysort_core::spec::JobSpec;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::clock::Clock;
use super::input::Comparison;
use super::lease::{PERIOD, Term};
use super::output::files_of;
use super::queue::Queue;
use super::relay::Shift;
use super::run::Outbound;
use super::sessions::{
    ATTEMPTS_PER_PAGE, CLOSING_PATIENCE, Draft, Known, News, Purpose, Sessions, Writer, overall,
};
use super::{Access, Check, Client, Progress, take_finished};
use crate::error::{Error, ErrorKind, Remedy, Result};
use crate::store::{Store, Stores};

/// How far a forecast may be under the true cost, with some to spare.
pub(super) const FORECAST_MARGIN: f64 = 1.5;
/// The writes and listings that a driver makes to end a job, and for each scratch bucket.
const CLOSING_WRITES: (u32, u32) = (16, 2);
/// The closing writes get second tries in a store that is only a second late, which leaves the lease fresh.
/// At most this share of a cost limit is kept back for them.
const SECOND_TRIES_SHARE: f64 = 0.005;
/// A look at the store waits this many times as long as the last one took, so that it takes a
/// twentieth of the driver's link at most.
const LOOK_PAUSE_FACTOR: u32 = 20;
/// And until the job has cost this many times as much as a look, which lists every scratch bucket.
const LOOK_COST_FACTOR: f64 = 100.0;
/// A driver saves early once its unsaved reads are this share of the job's requests, or its unsaved
/// listings of those that cost as much. That leaves room for the other estimates within 5%.
const UNSAVED_SHARE: f64 = 0.02;
/// Fewer requests than this are not worth the one that saves them.
const FEWEST_UNSAVED: u32 = 4;
/// A few invocations from one function to another have arrived within this time.
const QUIET_DELIVERY: Duration = Duration::from_millis(200);

pub(super) struct Ledger {
    pub table: AttemptTable,
    pub recorder: Recorder,
    /// What `verify` is reading.
    pub check: Option<Check>,
    /// The queue of a sort's deployment, if it has one.
    pub queue: Option<Queue>,
    /// Whether the command's drivers run in functions.
    has_relay: bool,
}

/// Keeps a table in step with the clock and the store.
pub(super) struct Recorder {
    pub clock: Clock,
    /// When this driver may invoke workers, if that takes a lease.
    pub term: Option<Term>,
    /// What a run that was interrupted had just invoked.
    pub outbound: Option<Outbound>,
    stores: Stores,
    /// The driver's shift, if it runs in a function.
    shift: Option<Arc<Shift>>,
    /// The parts of the session's record that do not follow from the table.
    session: Session,
    /// What all of the job is expected to cost, if it is done once.
    forecast_dollars: f64,
    /// What a cost limit keeps back for the job's end.
    closing_dollars: f64,
    /// What must be added to the table's retrieval fee, which has all reads at the latest prices.
    repriced_dollars: f64,
    /// The sessions of a job that it has looked at, and has not joined.
    visited: Option<Sessions>,
    /// Whether the cost limit has kept it from joining.
    is_refused: bool,
    /// Only a sort keeps records.
    job: Option<Joined>,
}

/// The saves and the looks at the store that are under way, and when the next are due.
struct Joined {
    writer: Writer,
    sessions: Sessions,
    looking: Option<AbortOnDropHandle<Option<(Sessions, News, Duration)>>>,
    next_look: Instant,
    /// What the job had cost at the last look.
    last_look_dollars: f64,
    /// When the sum of the sessions was last drafted.
    last_overall: Mutex<Instant>,
}

impl Ledger {
    /// The ledger of a command that began at `started`.
    pub fn new(client: &Client, started: Instant, access: &Access, platform: &Platform) -> Self {
        let on_lambda = platform.billed_memory_bytes > 0;
        let prices = match access.location.is_s3() {
            true if on_lambda => Prices::lambda(platform.architecture),
            true => Prices::s3(),
            false => Prices::default(),
        };
        let buckets = f64::from(platform.scratch_buckets.max(1));
        let limits = Limits {
            workers: client.most_workers(platform),
            link_bytes_per_s: platform.link_bytes_per_s,
            reads_per_s: platform.reads_per_s * buckets,
            writes_per_s: platform.writes_per_s * buckets,
            on_lambda,
            is_small_quota: client.has_small_quota(platform),
        };
        let clock = Clock::new(client);
        let origin = clock.now().saturating_sub(started.elapsed());
        let timeout = Duration::try_from_secs_f64(platform.timeout_s).unwrap_or(Duration::MAX);
        let mut table = AttemptTable::new(client.new_session_id(), origin, prices, timeout);
        table.set_first(true);
        table.set_limited_by_quota(on_lambda && limits.workers == platform.concurrency);
        Self {
            table,
            recorder: Recorder {
                clock,
                term: None,
                outbound: None,
                stores: access.stores.clone(),
                shift: client.shift.clone(),
                session: Session {
                    started_at: origin.as_secs_f64(),
                    limits: Some(limits),
                    continues: client.is_successor(),
                    ..Session::default()
                },
                forecast_dollars: 0.0,
                closing_dollars: 0.0,
                repriced_dollars: 0.0,
                visited: None,
                is_refused: false,
                job: None,
            },
            check: None,
            queue: None,
            has_relay: platform.driver_slots > 0,
        }
    }

    pub fn prices(&self) -> Prices {
        self.table.prices()
    }

    /// For all that follows. What has been read keeps its retrieval fee.
    pub fn set_prices(&mut self, prices: Prices) {
        let fee = self.table.bill().retrieval_dollars;
        self.table.set_prices(prices);
        self.recorder.repriced_dollars += fee - self.table.bill().retrieval_dollars;
    }

    /// The time since the command began.
    pub fn seconds(&mut self) -> f64 {
        self.recorder.advance(&mut self.table).seconds()
    }

    /// What the whole job has cost so far.
    pub fn bill(&mut self) -> Bill {
        self.recorder.bill(self.recorder.advance(&mut self.table))
    }

    /// What the command which has joined a job asked for.
    pub fn request(&self) -> Option<&Request> {
        self.recorder.session.request.as_ref()
    }

    /// Notes that its input has been found to be the job's.
    pub fn note_comparison(&mut self) {
        (self.recorder.session.request.iter_mut()).for_each(|it| it.is_unchecked = false);
    }

    /// Notes the `error` that ends this driver's work.
    pub fn note_stop(&mut self, error: &Error) {
        let is_unchecked = self.request().is_some_and(|it| it.is_unchecked);
        self.recorder.session.is_refused = is_unchecked && Comparison::is_refusal(error);
        self.recorder.session.stop = serde_json::to_value(error).ok();
    }

    /// The sort in that request.
    pub fn asked_spec(&self) -> Option<&JobSpec> {
        self.request()?.asked.spec()
    }

    /// The limits in that, which other commands may have changed.
    pub fn bounds(&self) -> Bounds {
        self.request().map(Request::bounds).unwrap_or_default()
    }

    /// Takes on the job's `bounds`, which have this `number`.
    pub fn set_bounds(&mut self, number: u32, bounds: Bounds) {
        if let Some(request) = &mut self.recorder.session.request {
            request.set_bounds(bounds);
            request.number = number.max(request.number);
        }
        self.recorder.set_limit(&mut self.table);
        (self.recorder.shift.iter()).for_each(|it| it.note_number(number));
    }

    /// Whether another worker can be started without waiting for one that is running.
    pub fn has_free_slot(&self) -> bool {
        let limits = self.recorder.session.limits;
        self.table.running() < limits.map_or(1, |limits| limits.workers.max(1))
    }

    /// Notes that a run is over. Functions run on, but local workers end with it.
    pub fn end_run(&mut self) {
        let limits = self.recorder.session.limits;
        if limits.is_some_and(|limits| !limits.on_lambda) {
            let table = self.recorder.advance(&mut self.table);
            table.end_workers_of(table.session());
        }
    }

    /// Forgets the progress of one run, before another with other passes.
    pub fn reset_progress(&mut self) {
        self.recorder.session.progress.clear();
    }

    /// Notes that the manifest was stored after so many `seconds`. What follows is clean-up.
    pub fn note_commit(&mut self, seconds: f64) {
        self.recorder.session.committed_s = Some(seconds as f32);
    }

    /// The names of the records of the job's attempts that are `wanted`, within their folder.
    pub fn record_names(&self, wanted: impl Fn(&AttemptEntry) -> bool) -> Vec<String> {
        let tickets = self.table.tickets(wanted);
        tickets.iter().map(ToString::to_string).collect()
    }

    /// Makes this a session of `job`, which is expected to cost `forecast_dollars`.
    pub fn join(
        &mut self,
        (output, generation): (&Store, Generation),
        job: &Job,
        request: Request,
        sessions: Sessions,
        forecast_dollars: f64,
    ) {
        let closing_dollars = self.closing_dollars(job);
        let limit = request.max_dollars.map(|limit| limit - closing_dollars);
        self.table.set_limit(limit);
        let recorder = &mut self.recorder;
        // Only the job's own buckets are cleaned when it ends.
        self.queue.take_if(|_| job.scratch.count == 0);
        if let Some(queue) = &mut self.queue {
            queue.join(job.id, output.url(""));
        }
        (recorder.forecast_dollars, recorder.closing_dollars) = (forecast_dollars, closing_dollars);
        recorder.session.files = Some(files_of(job));
        recorder.session.request = Some(request);
        recorder.job = Some(Joined {
            writer: Writer::new(&recorder.stores, output, generation, self.table.session()),
            sessions,
            looking: None,
            next_look: Instant::now() + PERIOD,
            last_look_dollars: f64::MIN,
            last_overall: Instant::now().into(),
        });
    }

    /// Fails if what is left of the `limit` would not pay for a driver to join `job` and end it.
    pub fn check_affordable(
        &mut self,
        job: &Job,
        limit: Option<f64>,
        forecast_dollars: f64,
    ) -> Result<()> {
        let (spent, unseen) = (self.bill().dollars(), self.table.unseen_drivers_dollars());
        let is_spent = |limit: &f64| {
            let limit = limit - self.closing_dollars(job);
            let reserve = match self.has_relay {
                true => self.table.new_drivers_reserve(limit),
                false => 0.0,
            };
            spent + unseen + reserve > limit
        };
        match limit.filter(is_spent) {
            Some(limit) => {
                self.recorder.is_refused = true;
                Err(cost_limit((spent, unseen), limit, forecast_dollars).resumable())
            }
            None => Ok(()),
        }
    }

    fn closing_dollars(&self, job: &Job) -> f64 {
        let writes = CLOSING_WRITES.0 + CLOSING_WRITES.1 * job.scratch.count;
        let mut winding_up = match self.has_relay {
            true => expected_usage(WINDING_UP.as_secs_f64()),
            false => Usage::default(),
        };
        // It looks for two editions of each partition's file.
        winding_up.requests.get += 2 * job.sampled.as_ref().map_or(0, |it| it.partitions);
        writes_dollars(self.prices(), writes) + self.prices().dollars(&winding_up)
    }

    /// Takes in what `sessions` have stored since they were last read.
    pub async fn replay(&mut self, sessions: &mut Sessions, purpose: Purpose) -> Result<()> {
        let news = sessions.read(Known::new(&self.table, purpose)).await?;
        sessions.replay(news, self.recorder.advance(&mut self.table));
        if let Some(shift) = &self.recorder.shift {
            shift.meter.forget(&sessions.drivers);
        }
        self.recorder.visited = (!self.recorder.has_job()).then(|| sessions.clone());
        Ok(())
    }

    /// Looks at the job that this session has joined, and gives its other sessions.
    pub async fn look(&mut self, purpose: Purpose) -> Result<&Sessions> {
        let mut sessions = self.recorder.joined().sessions.clone();
        self.replay(&mut sessions, purpose).await?;
        let job = self.recorder.joined();
        job.looking = None;
        job.sessions = sessions;
        Ok(&job.sessions)
    }

    /// Stores the `mark`, closes every row by its worker's record and saves them, and then has `delete`
    /// remove the job's intermediates with the records that it is given. A driver that this one followed
    /// may have done so.
    pub async fn clean_up(
        &mut self,
        mark: impl Future<Output = Result<()>>,
        delete: impl AsyncFnOnce(&[String]) -> Result<u64>,
    ) -> Result<u64> {
        if self.recorder.sessions().have_cleaned() && self.recorder.term.is_none() {
            self.table.end_job();
            return Ok(0);
        }
        self.look(Purpose::Archive).await?;
        mark.await?;
        self.table.end_job();
        if !self.save_and_wait().await {
            // The records are the only other copy of the bill.
            let writer = &self.recorder.joined().writer;
            writer.save_apart(self.table.all_closed()).await?;
        }
        let deleted = delete(&self.recorder.sessions().records).await?;
        self.recorder.session.has_cleaned = true;
        Ok(deleted)
    }

    /// Saves the session for the last time, which hands back the lease.
    pub async fn close(&mut self) {
        if let Some(outbound) = self.recorder.outbound.take() {
            let is_quiet = (self.recorder.shift.as_ref()).is_some_and(|it| it.hands_over_quietly());
            let deliver = outbound.deliver(self.recorder.advance(&mut self.table));
            let _ = timeout(
                if is_quiet {
                    QUIET_DELIVERY
                } else {
                    Duration::MAX
                },
                deliver,
            )
            .await;
        }
        if let Some(shift) = self.recorder.shift.clone() {
            let unseen = self.table.unseen_drivers_dollars();
            shift.meter.close(unseen > self.bill().dollars() / 100.0);
        }
        if let Some(sessions) = self
            .recorder
            .visited
            .take()
            .filter(|_| self.recorder.is_refused)
        {
            let (writer, mut usage) = (self.table.session(), self.recorder.usage());
            // This write is billed too.
            usage.requests.put += 1;
            let shift = self.recorder.shift.as_ref();
            let mut lines = shift.map(|it| it.meter.roster()).unwrap_or_default();
            lines.hear(writer, DriverLine::apart(usage));
            let leave = sessions.leave(writer, lines);
            let _ = timeout(CLOSING_PATIENCE, leave).await;
        }
        if self.recorder.has_job() {
            self.end_run();
            self.recorder.session.ended = true;
            // A store that has stopped renewing the lease has had the user's patience already.
            let patience = match self.recorder.leads() {
                true => 2 * CLOSING_PATIENCE,
                false => PERIOD,
            };
            let close = async {
                if !self.save_and_wait().await {
                    self.save_and_wait().await;
                }
                self.recorder.joined().sessions.prune().await;
            };
            let _ = timeout(patience, close).await;
        }
    }

    /// Whether the session was saved in time. A save that takes longer makes way for the next.
    async fn save_and_wait(&mut self) -> bool {
        let writer = &self.recorder.joined().writer;
        let (drafts, hang) = (writer.drafts.clone(), writer.await_hang());
        let save = async {
            let (pending, saved) = oneshot::channel();
            let Ok(room) = drafts.reserve().await else {
                return false;
            };
            room.send(Draft {
                pending: Some(pending),
                ..self.recorder.draft(&mut self.table, usize::MAX)
            });
            saved.await.is_ok()
        };
        // A save that hangs already has had some of that time.
        let saved = tokio::select! {
            biased;
            saved = timeout(CLOSING_PATIENCE, save) => saved.ok(),
            () = hang => None,
        };
        saved.unwrap_or_else(|| {
            self.recorder.joined().writer.give_up();
            false
        })
    }
}

impl Recorder {
    /// Whether the command has joined a job, and so keeps records.
    pub fn has_job(&self) -> bool {
        self.job.is_some()
    }

    /// The job's other sessions, as they were last read.
    pub fn sessions(&mut self) -> &Sessions {
        &self.joined().sessions
    }

    /// Whether the command keeps a session, and none that has been stored tells of the `moment`.
    pub fn is_unsaved(&self, moment: Instant) -> bool {
        (self.job.as_ref()).is_some_and(|it| it.writer.saved_until() <= Some(moment))
    }

    /// Whether workers may be invoked now.
    pub fn leads(&self) -> bool {
        self.term.as_ref().is_none_or(Term::is_running)
            && self.shift.as_ref().is_none_or(|it| it.has_term())
    }

    /// Tells `table` the time, the state of the link, and what the driver itself has used.
    pub fn advance<'t>(&self, table: &'t mut AttemptTable) -> &'t mut AttemptTable {
        table.advance(self.clock.now());
        table.watch_link(self.term.as_ref().map(Term::is_fresh));
        table.set_driver_usage(self.usage());
        if let Some(shift) = &self.shift {
            table.set_relay(&shift.meter.roster());
        }
        table
    }

    /// The driver's own requests for the job.
    pub fn usage(&self) -> Usage {
        self.stores.usage()
    }

    fn bill(&self, table: &AttemptTable) -> Bill {
        let mut bill = table.bill();
        bill.retrieval_dollars += self.repriced_dollars;
        bill
    }

    /// Notes how far the `passes` have come and what holds them back, and gives that with the bill.
    pub fn progress(
        &mut self,
        table: &mut AttemptTable,
        mut passes: Vec<PassProgress>,
        limit: Option<Limit>,
    ) -> Progress {
        // Running workers' progress is an estimate, and a correction must not take back what was
        // shown.
        for (pass, (shown, _)) in passes.iter_mut().zip(&self.session.progress) {
            pass.done_bytes = pass.done_bytes.max(*shown).min(pass.total_bytes);
        }
        let shown = passes.iter().map(|it| (it.done_bytes, it.total_bytes));
        self.session.progress = shown.collect();
        let start_s = self.session.seconds as f32;
        self.session.seconds = self.advance(table).seconds();
        let end_s = self.session.seconds as f32;
        match (limit, self.session.held_back.last_mut()) {
            (None, _) => {}
            (Some(limit), Some(hold)) if hold.limit == limit && hold.end_s == start_s => {
                hold.end_s = end_s;
            }
            (Some(limit), _) => self.session.held_back.push(Hold {
                limit,
                start_s,
                end_s,
            }),
        }
        let bill = self.bill(table);
        (self.shift.iter()).for_each(|it| it.note_bill(&bill, table));
        Progress {
            passes,
            running: table.running(),
            seconds: self.session.seconds,
            bill,
            limit,
            waits_for: Vec::new(),
            phase: None,
        }
    }

    /// Starts to save the session, unless a save is still waiting for the one before it.
    /// The receiver is told if the save succeeds.
    pub fn save(&self, table: &mut AttemptTable) -> Option<oneshot::Receiver<()>> {
        let room = self.job.as_ref()?.writer.drafts.try_reserve().ok()?;
        let (pending, saved) = oneshot::channel();
        room.send(Draft {
            pending: Some(pending),
            ..self.draft(table, ATTEMPTS_PER_PAGE)
        });
        Some(saved)
    }

    /// Gives `table` the cost limit, less what it takes to stop.
    fn set_limit(&self, table: &mut AttemptTable) {
        if let Some(request) = &self.session.request {
            let kept_back = match &self.shift {
                Some(shift) => self.closing_dollars + shift.stopping_dollars(),
                // A slow store gets each of the last writes twice.
                None if self.term.as_ref().is_some_and(|it| !it.is_fresh()) => {
                    2.0 * self.closing_dollars
                }
                None => {
                    let most = request.max_dollars.unwrap_or_default() * SECOND_TRIES_SHARE;
                    self.closing_dollars + most.min(self.closing_dollars)
                }
            };
            table.set_limit(request.max_dollars.map(|it| it - kept_back));
        }
    }

    /// Under a cost limit, looks in the background for workers that `table` lacks, such as those that
    /// were run twice. Without one, it is enough to find them when the job ends.
    pub fn look_around(&mut self, table: &mut AttemptTable) {
        self.set_limit(table);
        let limit = (self.session.request.as_ref()).and_then(|it| it.max_dollars);
        let buckets = self.session.files.as_ref().map_or(0, |it| it.scratch.count);
        let look_dollars = writes_dollars(table.prices(), 1 + buckets.max(1));
        let Some(job) = &mut self.job else {
            return;
        };
        if let Some((sessions, news, took)) = take_finished(&mut job.looking).flatten() {
            sessions.replay(news, table);
            job.sessions = sessions;
            job.next_look = Instant::now() + took * LOOK_PAUSE_FACTOR;
        }
        let is_due = job.looking.is_none() && Instant::now() >= job.next_look;
        let dollars = table.bill().dollars();
        // Only a look shows what a follower has spent, so those come sooner as the limit nears.
        let (last, usual) = (job.last_look_dollars, LOOK_COST_FACTOR * look_dollars);
        let pause = match limit.filter(|_| job.sessions.are_heard()) {
            Some(limit) => ((limit - last) / 4.0).clamp(usual / 25.0, usual),
            None => usual,
        };
        if is_due && limit.is_some() && dollars >= last + pause {
            job.last_look_dollars = dollars;
            let (mut sessions, known) = (job.sessions.clone(), Known::new(table, Purpose::Run));
            job.looking = Some(AbortOnDropHandle::new(tokio::spawn(async move {
                let started = Instant::now();
                let news = sessions.read(known).await.ok()?;
                Some((sessions, news, started.elapsed()))
            })));
        }
    }

    /// The error of a job that cannot go on within its cost limit.
    pub fn cost_limit(&self, table: &AttemptTable) -> Error {
        let request = self.session.request.as_ref();
        let limit = request.and_then(|it| it.max_dollars).unwrap_or_default();
        let spent = (table.bill().dollars(), table.unseen_drivers_dollars());
        cost_limit(spent, limit, self.forecast_dollars)
    }

    /// The session as it stands. It lists the open rows if they are `most` or fewer.
    fn draft(&self, table: &mut AttemptTable, most: usize) -> Draft {
        let mut session = self.session.clone();
        self.advance(table).save(&mut session, most);
        // A save grows with the running workers, so many of them make early ones rarer.
        let fewest = FEWEST_UNSAVED.max(table.running() / 2).into();
        let slack = |all: u64| ((all as f64 * UNSAVED_SHARE) as u64).max(fewest);
        let Requests { get, put, list, .. } = table.bill().usage.requests;
        Draft {
            made: Instant::now(),
            overall: self.overall(table),
            session,
            closed: table.take_unsaved(),
            slack: Requests {
                get: slack(get + put + list),
                list: slack(put + list),
                ..Requests::default()
            },
            pending: None,
        }
    }

    /// The sum of the job's sessions, if that is due and this driver has the last word: it goes on leading, or has
    /// cleaned up, which takes no lease.
    fn overall(&self, table: &AttemptTable) -> Option<Overall> {
        let (job, bill) = (self.job.as_ref()?, self.bill(table));
        let (period, mut last) = (overall::period(&bill)?, job.last_overall.lock().ok()?);
        let is_handing_over = self.shift.as_ref().is_some_and(|it| it.is_handing_over());
        let has_last_word = self.session.has_cleaned || self.term.is_some() && !is_handing_over;
        if !has_last_word || !self.session.ended && last.elapsed() < period {
            return None;
        }
        *last = Instant::now();
        Some(job.sessions.add_up(&self.session, table, bill))
    }

    fn joined(&mut self) -> &mut Joined {
        self.job.as_mut().expect("the command has joined a job")
    }
}

/// The error of a job that has `spent` so much, and may have spent more `unseen`, that it cannot go on
/// within its `limit`.
pub(super) fn cost_limit((spent, unseen): (f64, f64), limit: f64, forecast_dollars: f64) -> Error {
    tracing::warn!(spent, unseen, limit, "stopping at the cost limit");
    let enough = (spent + unseen).max(limit) + forecast_dollars * FORECAST_MARGIN;
    ErrorKind::CostLimit
        .error(format!(
            "the job was stopped at a cost of ${spent:.4}, because more work could pass its limit of ${limit}"
        ))
        .with_remedy(Remedy::CostLimit(enough))
}

/// The price of so many writes or listings.
fn writes_dollars(prices: Prices, count: u32) -> f64 {
    let mut usage = Usage::default();
    usage.requests.put = count.into();
    prices.dollars(&usage)
}
