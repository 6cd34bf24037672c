//! Retries, hedging and counting: the one place where a single try becomes a request that can be relied on.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures::future::BoxFuture;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use skysort_core::conduct::{BACK_OFF_S, READS_AT_ONCE};
use skysort_core::cost::Usage;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use super::StoreError;
use super::backend::Fault;

/// The patience, within these bounds, is how long a try may go without an answer, or a body without a byte.
const STALL: (Duration, Duration) = (Duration::from_secs(12), Duration::from_secs(30));
/// How long a request fails before the user hears of it.
const NOTICE_AFTER: Duration = Duration::from_secs(5);
/// An upload is also given time for its bytes, at this rate.
const SLOWEST_UPLOAD_BYTES_PER_S: u64 = 16 << 10;
/// A store that has never answered is more likely misnamed than down.
const PATIENCE_WITH_A_STRANGER: Duration = Duration::from_secs(10);
/// However short the patience.
const FEWEST_TRIES: u32 = 2;
const DOUBTFUL_TRIES: u32 = 5;
/// A read is hedged when it has taken this many times the usual, and no sooner than `EARLIEST_HEDGE`.
const HEDGE_FACTOR: u32 = 5;
const EARLIEST_HEDGE: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug)]
pub(super) enum Op {
    Get,
    List,
    Put {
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
pub(super) struct Retrier {
    patience: Duration,
    notify: Notify,
    reads: Semaphore,
    seen: Mutex<Seen>,
    jitter: Mutex<SmallRng>,
}

#[derive(Debug, Default)]
struct Seen {
    usage: Usage,
    /// A moving average of the time to a read's first byte.
    latency: Duration,
    hedges: u64,
    /// Whether the user has been told of the present trouble.
    notified: bool,
}

/// The failures of one request so far.
#[derive(Debug, Default)]
pub(super) struct Backoff {
    tries: u32,
    waited: Duration,
}

impl Retrier {
    pub fn new(patience: Duration, notify: Notify, seed: u64) -> Self {
        Self {
            patience,
            notify,
            reads: Semaphore::new(READS_AT_ONCE),
            seen: Mutex::default(),
            jitter: Mutex::new(SmallRng::seed_from_u64(seed)),
        }
    }

    pub fn stall(&self) -> Duration {
        self.patience.clamp(STALL.0, STALL.1)
    }

    pub fn usage(&self) -> Usage {
        self.seen().usage
    }

    /// Calls `attempt` until it succeeds, fails for good, or has failed for as long as patience lasts.
    pub async fn run<'a, T>(
        &self,
        op: Op,
        url: impl Fn() -> String,
        attempt: impl Fn() -> BoxFuture<'a, Result<T, Fault>>,
    ) -> Result<T, StoreError> {
        let _turn = if matches!(op, Op::Get | Op::List) {
            self.reads.acquire().await.ok()
        } else {
            None
        };
        let mut backoff = Backoff::default();
        loop {
            let started = Instant::now();
            let once = || self.once(op, backoff.tries, attempt());
            let result = match op {
                Op::Get => tokio::select! {
                    biased;
                    result = once() => result,
                    Some(result) = self.hedge(once) => result,
                },
                _ => once().await,
            };
            match result {
                Ok(value) => {
                    self.seen().notified &= backoff.waited < NOTICE_AFTER;
                    return Ok(value);
                }
                Err(fault) => {
                    self.back_off(&mut backoff, fault, started.elapsed(), url())
                        .await?
                }
            }
        }
    }

    /// Waits before the next try, or gives up.
    pub async fn back_off(
        &self,
        backoff: &mut Backoff,
        fault: Fault,
        took: Duration,
        url: String,
    ) -> Result<(), StoreError> {
        backoff.tries += 1;
        let cause = match fault {
            Fault::Missing => return Err(StoreError::Missing(url)),
            Fault::Condition => return Err(StoreError::Changed(url)),
            Fault::Range => return Err(StoreError::Damaged(url, "it is too short".to_owned())),
            Fault::Refused(cause) => return Err(StoreError::Refused(url, cause)),
            Fault::Doubtful(cause) if backoff.tries >= DOUBTFUL_TRIES => {
                return Err(StoreError::Refused(url, cause));
            }
            Fault::Doubtful(cause) | Fault::Transient(cause) => cause,
            Fault::Throttled => "the store is throttling requests, or is down (503)".to_owned(),
        };
        let pause_s = (BACK_OFF_S.0 * 2_f64.powi(backoff.tries as i32 - 1)).min(BACK_OFF_S.1);
        let jitter = self
            .jitter
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .random_range(0.25..1.0);
        let pause = Duration::from_secs_f64(pause_s * jitter);
        // A try that took longer than it was allowed was asleep with the laptop, which is not the store's fault.
        backoff.waited += took.min(self.stall()) + pause;
        let stranger = self.usage() == Usage::default();
        let patience = if stranger {
            self.patience.min(PATIENCE_WITH_A_STRANGER)
        } else {
            self.patience
        };
        if backoff.tries >= FEWEST_TRIES && backoff.waited >= patience {
            let seconds = backoff.waited.as_secs();
            return Err(StoreError::Unavailable(format!(
                "the store was unavailable for {seconds} s, at {url}: {cause}"
            )));
        }
        if backoff.waited >= NOTICE_AFTER && !std::mem::replace(&mut self.seen().notified, true) {
            (self.notify)(format!(
                "the store is not answering; trying for up to {} s: {cause}",
                patience.as_secs()
            ));
        }
        sleep(pause).await;
        Ok(())
    }

    async fn once<T>(
        &self,
        op: Op,
        failures: u32,
        attempt: BoxFuture<'_, Result<T, Fault>>,
    ) -> Result<T, Fault> {
        let started = Instant::now();
        let allowed = match op {
            Op::Put { bytes } => {
                self.stall() + Duration::from_secs(bytes / SLOWEST_UPLOAD_BYTES_PER_S)
            }
            // A page cannot be taken up where it stopped, so on a slow link the same limit would cut it off every time.
            Op::List => self.stall() * (1 + failures.min(3)),
            _ => self.stall(),
        };
        let result = timeout(allowed, attempt).await;
        let result =
            result.unwrap_or_else(|_| Err(Fault::Transient("the request timed out".to_owned())));
        let seen = &mut *self.seen();
        match (&result, op) {
            (Err(Fault::Throttled), _) => seen.usage.throttled += 1,
            (Err(Fault::Transient(_)), _) => {}
            (_, Op::Get) => {
                seen.usage.requests.get += 1;
                seen.latency = (seen.latency * 7 + started.elapsed()) / 8;
            }
            (_, Op::List) => seen.usage.requests.list += 1,
            (_, Op::Put { .. }) => seen.usage.requests.put += 1,
            (_, Op::Delete { keys }) => seen.usage.requests.delete += keys,
            (_, Op::Chore) => {}
        }
        result
    }

    /// Makes a second try beside a slow first one. Few reads are hedged, so a slow store does not get twice the load.
    async fn hedge<T, F: Future<Output = Result<T, Fault>>>(
        &self,
        once: impl Fn() -> F,
    ) -> Option<Result<T, Fault>> {
        let usual = self.seen().latency;
        sleep((usual * HEDGE_FACTOR).max(EARLIEST_HEDGE)).await;
        {
            let seen = &mut *self.seen();
            if seen.hedges > 2 + seen.usage.requests.get / 20 {
                return None;
            }
            seen.hedges += 1;
        }
        once().await.ok().map(Ok)
    }

    fn seen(&self) -> MutexGuard<'_, Seen> {
        self.seen.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_page_that_takes_longer_than_a_stall_still_arrives() {
        let retrier = Retrier::new(Duration::from_secs(75), Box::new(|_| {}), 0);
        let page = || sleep(retrier.stall() * 3 / 2).map(Ok).boxed();
        retrier.run(Op::List, String::new, page).await.unwrap();
    }
}
