//! The request policy: the one place where a single try becomes a request that can be relied on.
//!
//! A try is timed and counted here. [`backoff`] repeats those that fail, [`race`] starts a second beside a
//! silent one if [`hedging`] allows, and [`window`] slows reads while the store refuses them. [`doubt`] ends a
//! request early if only its own home is failing.

mod arrears;
mod backoff;
mod doubt;
mod hedging;
mod meter;
mod pacer;
mod race;
mod silence;
#[cfg(test)]
mod tests;
mod upload;
mod window;

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use arrears::Arrears;
pub(super) use backoff::Backoff;
pub(super) use doubt::{Doubt, Proof};
use futures::FutureExt;
use futures::future::BoxFuture;
use hedging::Hedging;
pub use meter::Traffic;
use meter::{Holdup, Meter};
use pacer::Pacer;
use race::{After, Race};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
pub(super) use silence::within;
use silence::{SilenceLimit, is_crowded};
use tokio::time::Instant;
pub(super) use upload::Upload;
use window::{Turn, Window};

use super::{Fault, Progress, Result};

/// A third of the patience, within these bounds, is the longest that a try may go without an
/// answer. S3's slowest first bytes take about 10 s.
const TIME_LIMIT: Range<Duration> = Duration::from_secs(12)..Duration::from_secs(30);
/// The shortest silence after which a download is reopened: TCP repairs a loss in 0.2 s. A merge
/// meets its stalls one after another, so each tenth of a second here counts several times
/// (`journal/silent-transfers.md`).
pub(super) const DOWNLOAD_SILENCE: Duration = Duration::from_millis(300);
/// The same for an upload, a listing or a deletion, whose second try costs more.
const ANSWER_SILENCE: Duration = Duration::from_millis(500);
/// A read is given up when it has taken this many times as long as a hedge waits.
const GIVE_UP_FACTOR: u32 = 10;
/// The same time, before any read has been answered.
const FIRST_LIMIT: Duration = Duration::from_secs(4);
/// A home is doubted only after this many times the silence that calls for a second try.
const SILENCES: u32 = 4;
/// A wait teaches a limit as if it had lasted at most this many times that limit. So one stall does not
/// keep the next from its second try, and a slow link is still learnt in a few requests.
const MOST_LESSON: u32 = 2;
/// A longer queue passes for a dead home, whose audits and repairs lengthen it. But a home that is dead and
/// silent costs this much more (`journal/silence-is-load.md`).
const LONGEST_QUEUE: Duration = Duration::from_secs(30);
const AFTER_QUEUE: Duration = Duration::from_secs(20);
/// The bytes a second at which a store that is well copies an object, and joins an upload's pieces. They are guesses.
const COPY_RATE: f64 = 40e6;
const JOIN_RATE: f64 = 1e9;
/// The same for either on the slower stores of a fleet (`journal/where-the-time-goes.md`).
const SLOW_WORK_RATE: Range<f64> = 0.5e6..20e6;
/// A request that takes longer is logged.
const SLOW_REQUEST: Duration = Duration::from_secs(8);
/// A bulk delete is given this much more before it is hedged. It is a guess, on the slow side.
const TIME_PER_DELETED_KEY: Duration = Duration::from_millis(2);

/// A kind of request, by how it is billed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Op {
    Get,
    List,
    Put,
    /// The opening or the completion of an upload. It is billed as a write, and may be made twice.
    Post {
        /// What a completion joins.
        bytes: u64,
    },
    /// A copy within the store into an upload. It too is billed as a write, and may be made twice.
    Copy {
        bytes: u64,
    },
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
    pub arrears: Arrears,
    pub download_silence: SilenceLimit,
    /// Each download that has been silent for a while holds a reference.
    pub silent_downloads: Arc<()>,
    /// Each try of a large upload that is under way holds a reference.
    uploads: Arc<()>,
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
    /// The most bytes a second at which an upload has been stored.
    fastest_upload: AtomicU64,
    /// The fewest, of the large ones.
    slowest_upload: AtomicU64,
    random: Mutex<SmallRng>,
}

impl Policy {
    pub fn new(patience: Duration, notify: Notify, seed: u64) -> Self {
        Self {
            meter: Meter::default(),
            arrears: Arrears::default(),
            download_silence: SilenceLimit::new(),
            silent_downloads: Arc::default(),
            uploads: Arc::default(),
            upload_silence: SilenceLimit::new(),
            bulk_silence: SilenceLimit::new(),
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
            fastest_upload: AtomicU64::new(0),
            slowest_upload: AtomicU64::new(u64::MAX),
            random: Mutex::new(SmallRng::seed_from_u64(seed)),
        }
    }

    /// How long an outage is waited out.
    pub fn patience(&self) -> Duration {
        self.patience
    }

    /// For requests that no work waits for, and that the user hears nothing of.
    pub fn aside(&self, seed: u64) -> Self {
        Self {
            hedges_creates: false,
            hedging: self.hedging.beside(),
            ..Self::new(self.patience, Box::new(drop), seed)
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
        let longest = self.patience.saturating_sub(AFTER_QUEUE);
        match self.hedging.expects_queue() {
            true => longest,
            false => longest.min(LONGEST_QUEUE),
        }
    }

    /// Calls `attempt` until it succeeds, fails for good, or has failed for as long as patience
    /// lasts.
    pub async fn run<'a, T: Send>(
        &self,
        op: Op,
        url: impl Fn() -> String,
        attempt: impl Fn() -> BoxFuture<'a, Result<T, Fault>> + Sync,
    ) -> Result<T> {
        self.run_with(Backoff::new(self), op, url, attempt).await
    }

    /// Likewise, with a `backoff` that may give up sooner.
    pub async fn run_with<'a, T: Send>(
        &self,
        backoff: Backoff<'_>,
        op: Op,
        url: impl Fn() -> String,
        attempt: impl Fn() -> BoxFuture<'a, Result<T, Fault>> + Sync,
    ) -> Result<T> {
        let attempt = |_, _| self.counted(op, attempt()).boxed();
        (self.finish(Race::new(self, op, None, attempt), backoff, url)).await
    }

    /// Runs the rounds of `race`, with what `backoff` puts between them.
    async fn finish<'a, T>(
        &self,
        mut race: Race<'a, '_, T, impl Fn(After, Progress) -> BoxFuture<'a, Result<T, Fault>>>,
        mut backoff: Backoff<'_>,
        url: impl Fn() -> String,
    ) -> Result<T> {
        let (op, upload) = (race.op, race.upload);
        let is_read = matches!(op, Op::Get | Op::List | Op::Post { .. });
        let (mut turn, started) = (self.window.turn(backoff.request), Instant::now());
        loop {
            let queued = match is_read {
                true => self.queue(&mut turn, &mut backoff).await,
                false => Duration::ZERO,
            };
            let (result, took) = race.round(&backoff, &url).await;
            match result {
                Err(Fault::Throttled) if is_read => self.window.refused(),
                Err(Fault::Transient(_) | Fault::Unanswered(_)) => {}
                _ if is_read => self.window.served(),
                _ => {}
            }
            let fault = match result {
                Ok(value) => {
                    if started.elapsed() > SLOW_REQUEST {
                        tracing::debug!(?op, url = url(), took = ?started.elapsed(), "a request was slow");
                    }
                    backoff.succeed();
                    return Ok(value);
                }
                Err(fault) if self.repeats_denied(op) => fault,
                Err(fault) => fault.lasting(),
            };
            // An upload that was abandoned says nothing of its home.
            (backoff.doubt).take_if(|_| upload.is_some_and(Upload::is_abandoned));
            tokio::select! {
                biased;
                paused = backoff.after(fault, queued + took, &url) => paused?,
                () = race.answered() => {}
            }
        }
    }

    /// How long a request may be silent before it gets a second try.
    fn harmless_silence(&self, op: Op) -> Duration {
        let answer = || self.hedging.hastened(ANSWER_SILENCE, 5);
        match op {
            Op::Get => self.hedging.hastened(self.hedging.delay(), 4),
            Op::Put => self.upload_silence.get(answer()),
            Op::Copy { bytes } => answer() + Duration::from_secs_f64(bytes as f64 / COPY_RATE),
            Op::Post { bytes } => {
                self.bulk_silence.get(answer()) + Duration::from_secs_f64(bytes as f64 / JOIN_RATE)
            }
            Op::Delete { keys } => {
                self.bulk_silence.get(answer()) + TIME_PER_DELETED_KEY * keys as u32
            }
            _ => self.bulk_silence.get(answer()),
        }
    }

    /// How long a slow store may work at `op`. One that has been slow to take bytes is as slow to join them.
    fn work_time(&self, op: Op) -> Duration {
        let (Op::Post { bytes } | Op::Copy { bytes }) = op else {
            return Duration::ZERO;
        };
        let rate = self.slowest_upload.load(Relaxed) as f64;
        Duration::from_secs_f64(bytes as f64 / rate.clamp(SLOW_WORK_RATE.start, SLOW_WORK_RATE.end))
    }

    /// How long a download may be silent before it is opened again.
    pub fn harmless_pause(&self) -> Duration {
        (self.download_silence).get(self.hedging.hastened(DOWNLOAD_SILENCE, 2))
    }

    /// Whether the link has so far been too slow to give each stream a turn in a second. A stream may then wait behind
    /// bytes that nobody has read yet, so that a new one is first by luck, though the link seems idle.
    pub fn has_slow_link(&self) -> bool {
        let bytes_per_s = self.meter.arrived_bytes() as f64 / self.started.elapsed().as_secs_f64();
        is_crowded(bytes_per_s as u64)
    }

    /// Takes in that one try `took` so long over its `answer`.
    fn learn<T>(&self, op: Op, answer: &Result<T, Fault>, took: Duration) {
        // A try that took longer was asleep with the laptop.
        let took = took.min(self.time_limit());
        match (answer, op) {
            (Ok(_) | Err(Fault::Missing), Op::Get) => {
                // Streams that wait this long for their first bytes wait as long for their next.
                (self.download_silence).observe(self.hedging.note_latency(took));
            }
            (Ok(_), Op::List | Op::Post { .. } | Op::Delete { .. }) => {
                let most = self.harmless_silence(Op::List) * MOST_LESSON;
                self.bulk_silence.observe(took.min(most));
            }
            _ => {}
        }
    }

    /// Counts a request as held up by the store, until this is dropped.
    pub fn hold_up(&self) -> Holdup<'_> {
        self.meter.hold_up(self.requests.fetch_add(1, Relaxed))
    }

    /// A denied deletion is not repeated, since no result depends on one.
    fn repeats_denied(&self, op: Op) -> bool {
        match op {
            Op::Put | Op::Post { .. } | Op::Copy { .. } => true,
            Op::Get | Op::List => self.awaits_permission.load(Relaxed),
            Op::Delete { .. } | Op::Chore => false,
        }
    }

    /// How long a try may take, after so many `failures`.
    fn limit(&self, op: Op, failures: u32) -> Duration {
        match op {
            Op::Get => {
                let usual = self
                    .hedging
                    .latency()
                    .map(|_| self.hedging.delay() * GIVE_UP_FACTOR);
                (usual.unwrap_or(FIRST_LIMIT) * (1 << failures.min(4))).min(self.time_limit())
            }
            // These cannot be taken up where they stopped, so on a slow link one limit would cut
            // them off every time.
            Op::List | Op::Put | Op::Post { .. } | Op::Copy { .. } => {
                let work = (self.work_time(op) * SILENCES)
                    .min(self.patience.saturating_sub(self.time_limit()));
                self.time_limit() * (1 + failures.min(3)) + work
            }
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
        let result = counted.departure.watch(attempt).await;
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
