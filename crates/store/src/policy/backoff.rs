//! What follows a failed try: a pause and another, or the end of the request.

use std::borrow::Cow;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::sleep;

use super::meter::Holdup;
use super::{Doubt, Policy};
use crate::{Fault, NO_BUCKET, Result, StoreError};

/// The first and the longest pause between tries. Long waits make stragglers.
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// How long a request fails before a worker's report names it, and before the user hears of it.
const TROUBLE_AFTER: Duration = Duration::from_secs(2);
const NOTICE_AFTER: Duration = Duration::from_secs(5);
/// However little patience is left, a try has this long.
const SHORTEST_TRY: Duration = Duration::from_secs(1);
/// However short the patience.
const FEWEST_TRIES: u32 = 2;
const DOUBTFUL_TRIES: u32 = 5;
/// A denial that lasts longer needs a person, and workers are billed while they wait.
const LONGEST_DENIAL: Duration = Duration::from_secs(60);

/// The failures of one request so far.
pub(crate) struct Backoff<'a> {
    policy: &'a Policy,
    /// Older requests have lower numbers.
    pub(super) request: u64,
    pub(super) failures: u32,
    doubts: u32,
    pub(super) waited: Duration,
    holdup: Option<Holdup<'a>>,
    /// What may end the request before its patience does.
    pub(super) doubt: Option<Doubt<'a>>,
}

impl<'a> Backoff<'a> {
    pub fn new(policy: &'a Policy) -> Self {
        Self {
            policy,
            request: policy.requests.fetch_add(1, Relaxed),
            failures: 0,
            doubts: 0,
            waited: Duration::ZERO,
            holdup: None,
            doubt: None,
        }
    }

    /// The same, for a request that ends with [`StoreError::Dead`] once `doubt` is proven.
    pub fn doubting(self, doubt: Option<Doubt<'a>>) -> Self {
        Self { doubt, ..self }
    }

    /// The `limit` of the next try, cut short where the patience ends. The first try has all of it,
    /// since nothing has gone wrong yet.
    pub fn within_patience(&self, limit: Duration) -> Duration {
        let left = self.policy.patience.saturating_sub(self.waited);
        match self.failures {
            0 => limit,
            _ => limit.min(left.max(SHORTEST_TRY)),
        }
    }

    /// The `limit` of the next try's silence, cut short if the home may be dead, but to no less than
    /// `least`.
    pub(super) fn within_doubt(&self, limit: Duration, least: Duration) -> Duration {
        let silence = self.doubt.as_ref().and_then(|it| it.silence(self.failures));
        silence.map_or(limit, |silence| limit.min(silence.max(least)))
    }

    /// Counts `time` against its patience in all, unless more has been.
    pub fn count_at_least(&mut self, time: Duration) {
        self.waited = self.waited.max(time);
    }

    /// Counts the request as held up by the store, from now to its end.
    pub fn hold_up(&mut self) -> &mut Holdup<'a> {
        self.holdup
            .get_or_insert_with(|| self.policy.meter.hold_up(self.request))
    }

    /// Waits before the next try, or gives up. `took` is the time lost on the try that failed.
    pub async fn after(
        &mut self,
        fault: Fault,
        took: Duration,
        url: impl Fn() -> String,
    ) -> Result<()> {
        if let Some(doubt) = &mut self.doubt
            && Box::pin(doubt.is_proven(self.policy, &fault, took, &mut self.waited)).await
        {
            return Err(match self.cause_if_passing(fault, &url) {
                Ok(cause) => StoreError::Dead(url(), cause.into_owned()),
                Err(StoreError::Refused(url, cause)) => StoreError::Dead(url, cause),
                Err(error) => error,
            });
        }
        let is_denied = matches!(fault, Fault::Denied(_));
        let cause = self.cause_if_passing(fault, &url)?;
        let pause = (FIRST_PAUSE * (1 << self.failures.min(8))).min(LONGEST_PAUSE);
        let pause = pause.mul_f64(self.policy.random(0.25..1.0));
        self.failures += 1;
        self.waited += took + pause;
        tracing::trace!(url = url(), %cause, self.failures, "a try failed");

        let patience = match is_denied {
            true => self.policy.patience.min(LONGEST_DENIAL),
            false => self.policy.patience,
        };
        if self.failures >= FEWEST_TRIES && self.waited >= patience {
            if is_denied {
                return Err(StoreError::Refused(url(), cause.into_owned()));
            }
            return Err(StoreError::Unavailable(format!(
                "the store was unavailable for {} s, at {}: {cause}",
                self.waited.as_secs(),
                url()
            )));
        }
        self.hold_up();
        if self.waited >= TROUBLE_AFTER {
            self.hold_up().report(format!("{}: {cause}", url()));
        }
        if self.waited >= NOTICE_AFTER && !self.policy.notified.swap(true, Relaxed) {
            tracing::warn!(url = url(), %cause, "the store is not serving a request");
            self.policy.notify(format!(
                "the store is not answering; trying for up to {} s: {cause}",
                patience.as_secs()
            ));
        }
        sleep(pause).await;
        Ok(())
    }

    /// The request has been served. If the user may have heard of its trouble, the next trouble is
    /// news.
    pub(super) fn succeed(self) {
        if self.waited >= NOTICE_AFTER {
            self.policy.notified.store(false, Relaxed);
        }
    }

    fn cause_if_passing(
        &mut self,
        fault: Fault,
        url: impl Fn() -> String,
    ) -> Result<Cow<'static, str>> {
        self.doubts += u32::from(matches!(fault, Fault::Doubtful(_)));
        match fault {
            Fault::Missing => Err(StoreError::Missing(url())),
            Fault::NoBucket => Err(StoreError::Refused(url(), NO_BUCKET.to_owned())),
            Fault::Condition => Err(StoreError::Changed(url())),
            Fault::Range => Err(StoreError::too_short(url())),
            Fault::Refused(cause) => Err(StoreError::Refused(url(), cause)),
            Fault::Unaffordable => Err(StoreError::Unavailable(format!(
                "{}: the worker has spent its allowance",
                url()
            ))),
            Fault::Doubtful(cause) if self.doubts >= DOUBTFUL_TRIES => {
                Err(StoreError::Refused(url(), cause))
            }
            Fault::Denied(cause)
            | Fault::Doubtful(cause)
            | Fault::Transient(cause)
            | Fault::Unanswered(cause) => Ok(cause.into()),
            Fault::Throttled => Ok("the store is throttling requests, or is down (503)".into()),
        }
    }
}
