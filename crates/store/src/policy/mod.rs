//! The request policy: the one place where a single try becomes a request that can be relied on.
//!
//! A try is timed and counted here. [`backoff`] repeats those that fail, [`hedging`] allows a
//! second beside a slow one, [`window`] slows reads while the store refuses them, and [`upload`]
//! watches a write by its progress. [`doubt`] ends a request early if only its own home is failing.

mod backoff;
mod doubt;
mod hedging;
mod meter;
mod pacer;
mod silence;
#[cfg(test)]
mod tests;
mod upload;
mod window;

use std::ops::Range;
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

pub(super) use backoff::Backoff;
pub(super) use doubt::{Doubt, Proof};
use futures::FutureExt;
use futures::future::{BoxFuture, Fuse, FusedFuture};
use hedging::Hedging;
use meter::Meter;
pub use meter::Traffic;
use pacer::Pacer;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
pub(super) use silence::within;
use silence::{SilenceLimit, is_crowded, listen};
use tokio::time::Instant;
pub(super) use upload::Upload;
use window::{Turn, Window};

use super::{Fault, Result};
use crate::http::Awaited;

/// A third of the patience, within these bounds, is the longest that a try may go without an
/// answer. S3's slowest first bytes take about 10 s.
const TIME_LIMIT: Range<Duration> = Duration::from_secs(12)..Duration::from_secs(30);
/// The shortest silence after which a download is reopened: TCP repairs a loss in 0.2 s. A merge
/// meets its stalls one after another, so each tenth of a second here counts several times
/// (`journal/silent-transfers.md`).
const DOWNLOAD_SILENCE: Duration = Duration::from_millis(300);
/// The same for an upload, a listing or a deletion, whose second try costs more.
const ANSWER_SILENCE: Duration = Duration::from_millis(500);
/// A read is given up when it has taken this many times as long as a hedge waits.
const GIVE_UP_FACTOR: u32 = 10;
/// It may be silent for this many such limits, while it may only be waiting for its share of the link.
const CROWDED_LIMITS: u32 = 4;
/// A home is doubted only after this many times the silence that calls for a second try.
const SILENCES: u32 = 4;
/// A wait teaches a limit as if it had lasted at most this many times that limit. So one stall does not
/// keep the next from its second try, and a slow link is still learnt in a few requests.
const MOST_LESSON: u32 = 2;
/// A longer queue passes for a dead home, whose audits and repairs lengthen it. But a home that is dead and
/// silent costs this much more (`journal/silence-is-load.md`).
const LONGEST_QUEUE: Duration = Duration::from_secs(30);
const AFTER_QUEUE: Duration = Duration::from_secs(20);
/// A bulk delete is given this much more before it is hedged. It is a guess, on the slow side.
const TIME_PER_DELETED_KEY: Duration = Duration::from_millis(2);

/// A kind of request, by how it is billed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Op {
    Get,
    List,
    Put,
    /// The opening or the completion of an upload. It is billed as a write, and may be made twice.
    Post,
    Delete {
        keys: u64,
    },
    /// Work that only a local folder needs.
    Chore,
}

/// Tells the user why nothing is happening.
pub type Notify = Box<dyn Fn(String) + Send + Sync>;

/// The policy, and what it has seen. One serves all the stores of a command or an invocation.
pub(super) struct Policy {
    pub meter: Meter,
    pub download_silence: SilenceLimit,
    /// Each download that has been silent for a while holds a reference.
    pub silent_downloads: Arc<()>,
    upload_silence: SilenceLimit,
    /// Listings and deletions are answered only when all their keys have crossed the link, which
    /// may be slow.
    bulk_silence: SilenceLimit,
    patience: Duration,
    notify: Notify,
    /// Whether the user has been told of the present trouble.
    notified: AtomicBool,
    /// Whether a denied read is repeated, as a denied write always is.
    pub awaits_permission: AtomicBool,
    window: Window,
    pub pacer: Pacer,
    /// How many have been begun.
    requests: AtomicU64,
    pub hedging: Hedging,
    /// Whether a silent create gets a second try, which can land after the object's deletion.
    hedges_creates: bool,
    started: Instant,
    random: Mutex<SmallRng>,
}

impl Policy {
    pub fn new(patience: Duration, notify: Notify, seed: u64) -> Self {
        Self {
            meter: Meter::default(),
            download_silence: SilenceLimit::new(DOWNLOAD_SILENCE),
            silent_downloads: Arc::default(),
            upload_silence: SilenceLimit::new(ANSWER_SILENCE),
            bulk_silence: SilenceLimit::new(ANSWER_SILENCE),
            patience,
            notify,
            notified: AtomicBool::new(false),
            awaits_permission: AtomicBool::new(false),
            window: Window::new(),
            pacer: Pacer::default(),
            requests: AtomicU64::new(0),
            hedging: Hedging::default(),
            hedges_creates: true,
            started: Instant::now(),
            random: Mutex::new(SmallRng::seed_from_u64(seed)),
        }
    }

    /// For requests that no work waits for, and that the user hears nothing of.
    pub fn aside(patience: Duration, seed: u64) -> Self {
        Self {
            hedges_creates: false,
            ..Self::new(patience, Box::new(drop), seed)
        }
    }

    pub fn notify(&self, message: String) {
        (self.notify)(message);
    }

    pub fn keep_reads_in_flight(&self, reads: usize) {
        self.window.set_floor(reads);
    }

    pub fn start_reads_together(&self, reads: usize) {
        self.window.widen(reads);
    }

    pub fn kept_reads(&self) -> usize {
        self.window.floor()
    }

    /// The longest that a try may go without an answer, or a body without a byte.
    pub fn time_limit(&self) -> Duration {
        (self.patience / 3).clamp(TIME_LIMIT.start, TIME_LIMIT.end)
    }

    /// How long a silent read is taken to wait in a queue. Enough of the patience is left to find
    /// that its home is dead.
    fn longest_queue(&self) -> Duration {
        self.patience.saturating_sub(AFTER_QUEUE).min(LONGEST_QUEUE)
    }

    /// Calls `attempt` until it succeeds, fails for good, or has failed for as long as patience
    /// lasts.
    pub async fn run<'a, T>(
        &self,
        op: Op,
        url: impl Fn() -> String,
        attempt: impl Fn() -> BoxFuture<'a, Result<T, Fault>>,
    ) -> Result<T> {
        self.run_with(Backoff::new(self), op, url, attempt).await
    }

    /// Likewise, with a `backoff` that may give up sooner.
    pub async fn run_with<'a, T>(
        &self,
        mut backoff: Backoff<'_>,
        op: Op,
        url: impl Fn() -> String,
        attempt: impl Fn() -> BoxFuture<'a, Result<T, Fault>>,
    ) -> Result<T> {
        let mut turn = self.window.turn(backoff.request);
        // How many tries are unanswered since the eldest began, and how many of any request had ended by then.
        let (unanswered, mut tries_before) = (AtomicU64::new(0), 0);
        let attempt = || {
            unanswered.fetch_add(1, Relaxed);
            let answered = |_: &_| _ = unanswered.fetch_sub(1, Relaxed);
            attempt().inspect(answered).boxed()
        };
        let mut eldest = pin!(Fuse::terminated());
        loop {
            let limit = backoff.within_patience(self.limit(op, backoff.failures));
            let limit = match op {
                Op::Get => backoff.within_doubt(limit, Duration::ZERO),
                Op::List => backoff.within_doubt(limit, self.bulk_silence.get() * SILENCES),
                _ => limit,
            };
            let (result, took) = if matches!(op, Op::Put | Op::Chore) {
                self.timed(limit, self.counted(op, attempt())).await
            } else {
                // A try that has timed out is kept. At a store with a queue, each new one would time out too.
                let is_late = !eldest.is_terminated();
                if !is_late {
                    unanswered.store(0, Relaxed);
                    tries_before = self.hedging.tries();
                    eldest.set(self.sampled(op, limit, &attempt).fuse());
                }
                if backoff.failures > 0 {
                    backoff.hold_up().set_jammed(is_late);
                }
                let is_queued = op == Op::Get
                    && unanswered.load(Relaxed) >= 2
                    && backoff.waited < self.longest_queue()
                    && !backoff.doubt.as_ref().is_some_and(Doubt::needs_tries)
                    && self.hedging.suspects_queue(tries_before);
                let second = pin!(async {
                    match is_queued {
                        true => None,
                        false => self.second_try(op, limit, &attempt, is_late).await,
                    }
                });
                let race = pin!(self.race(op, limit, eldest.as_mut(), second));
                match op {
                    Op::Delete { .. } => race.await,
                    _ => self.read(&mut turn, &mut backoff, race).await,
                }
            };
            match result {
                Ok(value) => {
                    backoff.succeed();
                    return Ok(value);
                }
                Err(fault) if self.repeats_denied(op) => backoff.after(fault, took, &url).await?,
                Err(fault) => backoff.after(fault.lasting(), took, &url).await?,
            }
        }
    }

    /// A denied deletion is not repeated, since no result depends on one.
    fn repeats_denied(&self, op: Op) -> bool {
        match op {
            Op::Put | Op::Post => true,
            Op::Get | Op::List => self.awaits_permission.load(Relaxed),
            Op::Delete { .. } | Op::Chore => false,
        }
    }

    /// How long a try may take, after so many `failures`.
    fn limit(&self, op: Op, failures: u32) -> Duration {
        match op {
            Op::Get if self.hedging.knows_latency() => {
                let limit = self.hedging.delay() * GIVE_UP_FACTOR * (1 << failures.min(4));
                limit.min(self.time_limit())
            }
            // These cannot be taken up where they stopped, so on a slow link one limit would cut
            // them off every time.
            Op::List | Op::Put | Op::Post => self.time_limit() * (1 + failures.min(3)),
            _ => self.time_limit(),
        }
    }

    /// Waits for a read's turn. Returns how much of that time counts against its patience.
    async fn queue(&self, turn: &mut Turn<'_>, backoff: &mut Backoff<'_>) -> Duration {
        if self.window.is_reduced() {
            backoff.hold_up();
        }
        let started = Instant::now();
        turn.wait().await;
        self.pacer.wait().await;
        match backoff.failures {
            // It may have been behind many reads that were served.
            0 => Duration::ZERO,
            // A longer wait was a sleep of the laptop.
            _ => started.elapsed().min(self.time_limit()),
        }
    }

    /// Runs the `race` of a read in its turn. Also returns the time that counts against its patience.
    async fn read<T>(
        &self,
        turn: &mut Turn<'_>,
        backoff: &mut Backoff<'_>,
        race: impl Future<Output = (Result<T, Fault>, Duration)>,
    ) -> (Result<T, Fault>, Duration) {
        let queued = self.queue(turn, backoff).await;
        let (result, took) = race.await;
        match result {
            Err(Fault::Throttled) => self.window.refused(),
            Err(Fault::Transient(_) | Fault::Unanswered(_)) => {}
            _ => self.window.served(),
        }
        (result, queued + took)
    }

    /// The first answer to either of two tries of a request that does no harm if it is made twice, and
    /// the time that it took.
    async fn race<T>(
        &self,
        op: Op,
        limit: Duration,
        first: Pin<&mut impl Future<Output = Result<T, Fault>>>,
        second: Pin<&mut impl Future<Output = Option<Result<T, Fault>>>>,
    ) -> (Result<T, Fault>, Duration) {
        let race = async {
            tokio::select! {
                biased;
                result = first => result,
                Some(result) = second => {
                    if matches!(result, Ok(_) | Err(Fault::Missing)) {
                        self.hedging.note_win();
                    }
                    result
                }
            }
        };
        let awaited = Awaited::default();
        let mut race = pin!(awaited.watch(race));
        let mut took = Duration::ZERO;
        let mut silent_limits = 0;
        loop {
            let arrived_before = self.meter.arrived_bytes();
            if let Some((result, more)) = within(limit, &mut race).await {
                return (result, took + more);
            }
            took += limit;
            // An answer that is on its way would only be begun again, and so would one that other
            // reads have since shown to be no later than is usual.
            let is_usual = op == Op::Get && took < self.hedging.delay();
            let has_moved = awaited.has_moved();
            silent_limits = if has_moved { 0 } else { silent_limits + 1 };
            let awaits_its_share = op == Op::Get
                && silent_limits < CROWDED_LIMITS
                && is_crowded(self.meter.arrived_bytes() - arrived_before);
            let is_on_its_way = has_moved || is_usual || awaits_its_share;
            if took + limit > self.time_limit() || !is_on_its_way {
                return (Err(timed_out()), took);
            }
        }
    }

    /// One try, whose own time tells what is usual. The time that a hedge waited is no part of
    /// that.
    async fn sampled<'a, T>(
        &self,
        op: Op,
        limit: Duration,
        attempt: &impl Fn() -> BoxFuture<'a, Result<T, Fault>>,
    ) -> Result<T, Fault> {
        let started = Instant::now();
        let result = self.counted(op, attempt()).await;
        // A try that took longer than it was allowed was asleep with the laptop.
        let took = started.elapsed().min(limit);
        let most = match op {
            Op::Get if !self.hedging.knows_latency() => took,
            Op::Get => self.hedging.delay() * MOST_LESSON,
            _ => self.bulk_silence.get() * MOST_LESSON,
        };
        let took = took.min(most);
        match (&result, op) {
            (Ok(_) | Err(Fault::Missing), Op::Get) => {
                // Streams that wait this long for their first bytes wait as long for their next.
                (self.download_silence).observe(self.hedging.note_latency(took));
            }
            (Ok(_), _) => self.bulk_silence.observe(took),
            _ => {}
        }
        result
    }

    /// Makes a second try beside a slow first one. Returns its answer, if it gets one that settles
    /// the request. Beside one that `is_late`, having timed out, it starts at once and any answer counts.
    async fn second_try<'a, T>(
        &self,
        op: Op,
        limit: Duration,
        attempt: &impl Fn() -> BoxFuture<'a, Result<T, Fault>>,
        is_late: bool,
    ) -> Option<Result<T, Fault>> {
        if is_late {
            return Some(self.sampled(op, limit, attempt).await);
        }
        let delay = || match op {
            Op::Get => self.hedging.delay(),
            Op::Delete { keys } => self.bulk_silence.get() + TIME_PER_DELETED_KEY * keys as u32,
            _ => self.bulk_silence.get(),
        };
        // The reads that began with this one may show meanwhile that all answers are slow.
        let mut waited = Duration::ZERO;
        loop {
            let more = match delay().saturating_sub(waited) {
                Duration::ZERO if self.hedging.try_take(op) => break,
                Duration::ZERO => hedging::EARLIEST,
                more => more,
            };
            listen(more).await;
            waited += more;
        }
        let mut stall = Backoff::new(self);
        let result = loop {
            let mut second = pin!(self.sampled(op, limit, attempt));
            if let Some((result, _)) = within(waited, &mut second).await {
                break result;
            }
            if self.hedging.has_won() && self.hedging.try_take(op) {
                waited *= 2;
                continue;
            }
            if op == Op::Post {
                // All requests for this name are slow, so a copy of the worker would only add its upload.
                stall.hold_up().set_jammed(true);
            }
            break second.await;
        };
        // The first try of a completion may be what has ended the upload.
        let is_missing = matches!(result, Err(Fault::Missing)) && op != Op::Post;
        (result.is_ok() || is_missing).then_some(result)
    }

    async fn timed<T>(
        &self,
        limit: Duration,
        attempt: impl Future<Output = Result<T, Fault>>,
    ) -> (Result<T, Fault>, Duration) {
        let answer = within(limit, attempt).await;
        answer.unwrap_or_else(|| (Err(timed_out()), limit))
    }

    /// One try, which is in the bill, and is not made if the client cannot afford it.
    pub async fn counted<T>(
        &self,
        op: Op,
        attempt: impl Future<Output = Result<T, Fault>>,
    ) -> Result<T, Fault> {
        let counted = self.meter.start(op)?;
        let result = attempt.await;
        self.hedging
            .note_try(op, matches!(result, Err(Fault::Throttled)));
        counted.end(result.as_ref().err());
        result
    }

    fn random(&self, range: Range<f64>) -> f64 {
        lock(&self.random).random_range(range)
    }
}

fn timed_out() -> Fault {
    Fault::Unanswered("the request timed out".to_owned())
}

/// No update that is made under these locks can be left half done.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
