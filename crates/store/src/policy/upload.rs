//! Writes, which are timed by their progress and not by their size.

use std::pin::pin;
use std::time::Duration;

use skysort_core::tuning::UPLOADS_AT_ONCE;
use tokio::time::{Instant, sleep};

use super::silence::{TICKS, within};
use super::{Backoff, Doubt, MOST_LESSON, Op, Policy, SILENCES};
use crate::uploads::ABANDONED;
use crate::{Backend, Condition, Fault, Payload, Progress, Result};

/// About what the buffers between here and the store hold of an upload.
const BUFFERED_BYTES: u64 = 1 << 20;
/// Bytes whose progress cannot be seen are given time at this rate, unless the link is known to be
/// faster.
const SLOWEST_BYTES_PER_S: u64 = 16 << 10;
/// An upload of up to this size is hardly more work for a store than a look at its name.
const SMALL_BYTES: u64 = 64 << 10;

/// However short the patience, an upload's first try may be silent this long.
const SHORTEST_LIMIT: Duration = Duration::from_secs(4);
const STALLED: &str = "an upload stalled";

/// One object to write.
pub(crate) struct Upload<'a> {
    pub backend: &'a dyn Backend,
    pub name: &'a str,
    pub payload: &'a Payload,
    pub condition: &'a Condition,
}

impl Upload<'_> {
    fn is_large(&self) -> bool {
        self.payload.bytes() > SMALL_BYTES
    }
}

impl Policy {
    /// Tries `upload` until it succeeds, fails for good, or has failed for as long as patience
    /// lasts. Returns the ETag.
    pub(crate) async fn upload(
        &self,
        upload: &Upload<'_>,
        doubt: Option<Doubt<'_>>,
        url: impl Fn() -> String,
    ) -> Result<String> {
        let mut backoff = Backoff::new(self).doubting(doubt);
        let mut unanswered = false;
        loop {
            let obstacle = match unanswered {
                true => self.obstacle(upload, &mut backoff).await,
                false => None,
            };
            let limit = backoff.within_patience(self.limit(Op::Put, backoff.failures));
            let started = Instant::now();
            let result = if upload.payload.abandon.is_cancelled() {
                Err(Fault::Refused(ABANDONED.to_owned()))
            } else if let Some(fault) = obstacle {
                Err(fault)
            } else if upload.backend.shows_progress() {
                let limit = limit.min(self.patience.max(SHORTEST_LIMIT));
                let least = self.harmless_silence(upload.payload) * SILENCES;
                let limit = backoff.within_doubt(limit, least);
                self.send_watched(upload, limit, &url).await
            } else {
                let for_bytes = Duration::from_secs(upload.payload.bytes() / SLOWEST_BYTES_PER_S);
                let send = self.send(upload, Progress::default());
                self.timed(limit + for_bytes, send).await.0
            };
            match result {
                Ok(etag) => {
                    self.meter.add_written(upload.payload.bytes());
                    backoff.succeed();
                    return Ok(etag);
                }
                Err(fault) => {
                    unanswered = matches!(fault, Fault::Transient(_) | Fault::Unanswered(_));
                    // An upload that was abandoned says nothing of its home.
                    (backoff.doubt).take_if(|_| upload.payload.abandon.is_cancelled());
                    // A try that took longer was sending bytes, or asleep with the laptop.
                    let took = started.elapsed().min(limit);
                    backoff.after(fault, took, &url).await?;
                }
            }
        }
    }

    /// Why a create that went unanswered is not worth sending again now. Its name may be taken: some
    /// stores refuse one by closing the connection while its body is being sent. Or it is large, and the
    /// store does not even answer a look. One with no body is left to the store, whose answer may be under test.
    async fn obstacle(&self, upload: &Upload<'_>, backoff: &mut Backoff<'_>) -> Option<Fault> {
        let is_large = upload.is_large();
        let is_create = match upload.condition {
            Condition::Absent if upload.payload.bytes() > 0 => true,
            Condition::InUpload(_) if is_large => false,
            _ => return None,
        };
        let failures = if is_large { backoff.failures } else { 0 };
        let limit = backoff.within_patience(self.limit(Op::Get, failures));
        let limit = backoff.within_doubt(limit, Duration::ZERO);
        backoff.hold_up().set_jammed(is_large);
        let look = self.look(upload, limit).await;
        backoff.lose(look.map_or(limit, |(_, took)| took));
        match look {
            None if is_large => Some(stalled()),
            Some((true, _)) if is_create => Some(Fault::Condition),
            _ => {
                backoff.hold_up().set_jammed(false);
                None
            }
        }
    }

    /// Whether the name of `upload` is taken and how long the store took to answer, if that is within `limit`.
    async fn look(&self, upload: &Upload<'_>, limit: Duration) -> Option<(bool, Duration)> {
        let head = self.counted(Op::Get, upload.backend.head(upload.name));
        let (head, took) = within(limit, head).await?;
        Some((head.is_ok(), took))
    }

    /// Returns once the store answers a look at the name of `upload`, and so has passed over the upload.
    /// Until then all requests for that name are slow, and a second body would only make them slower.
    async fn until_passed_over(&self, upload: &Upload<'_>, stall: &mut Backoff<'_>) {
        let head = || self.counted(Op::Get, upload.backend.head(upload.name));
        let (mut look, mut limit) = (pin!(head()), self.hedging.delay());
        while within(limit, &mut look).await.is_none() {
            stall.hold_up().set_jammed(true);
            limit *= 2;
            if self.hedging.has_won() {
                look.set(head());
            }
        }
        stall.hold_up().set_jammed(false);
    }

    /// One try, which fails when it has been silent for `limit`. Long before that a second is
    /// started beside it, and is dropped if the first moves again.
    async fn send_watched(
        &self,
        upload: &Upload<'_>,
        limit: Duration,
        url: &impl Fn() -> String,
    ) -> Result<String, Fault> {
        let progress = Progress::default();
        let mut first = pin!(self.send(upload, progress.clone()));
        loop {
            let silence = self.harmless_silence(upload.payload).min(limit / 2);
            tokio::select! {
                biased;
                result = &mut first => return result,
                () = stands_still(&progress, silence) => {}
            }
            let stalled = Instant::now();
            let ended = tokio::select! {
                biased;
                result = &mut first => Some(result),
                () = moves(&progress, silence / TICKS) => None,
                result = self.send_again(upload, silence, limit - silence, url) => {
                    return result.inspect(|_| self.hedging.note_win());
                }
            };
            let lesson = (silence + stalled.elapsed()).min(silence * MOST_LESSON);
            self.upload_silence.observe(lesson);
            if let Some(result) = ended {
                return result;
            }
        }
    }

    /// How long an upload that is well may seem to stand still. Its progress shows only as bytes
    /// enter buffers, and on a slow link those take long to drain.
    fn harmless_silence(&self, payload: &Payload) -> Duration {
        let traffic = self.meter.traffic();
        let moved_bytes = traffic.read_bytes.max(traffic.written_bytes) as f64;
        // The link is at least as fast as this, and is shared by a few uploads.
        let bytes_per_s =
            moved_bytes / self.started.elapsed().as_secs_f64() / UPLOADS_AT_ONCE as f64;
        let buffered_bytes = payload.bytes().min(BUFFERED_BYTES) as f64;
        let draining = buffered_bytes / bytes_per_s.max(SLOWEST_BYTES_PER_S as f64);
        self.upload_silence.get() + Duration::from_secs_f64(draining)
    }

    /// Further tries of an upload whose first has been silent for `silence`. It fails after
    /// `limit`, unless one is moving.
    async fn send_again(
        &self,
        upload: &Upload<'_>,
        mut silence: Duration,
        limit: Duration,
        url: &impl Fn() -> String,
    ) -> Result<String, Fault> {
        let mut stall = Backoff::new(self);
        stall.hold_up().report(format!("{}: {STALLED}", url()));
        // Without a condition, the try that loses could still land later, on top of a newer object.
        let may_hedge = match upload.condition {
            Condition::Any => false,
            Condition::Absent | Condition::InUpload(_) => self.hedges_creates,
            // A cell that is mended can keep its ETag, so there the condition is no fence.
            Condition::Matches(_) => upload.payload.label.is_none(),
        };
        tracing::debug!(url = url(), ?silence, may_hedge, "an upload is silent");
        let started = Instant::now();
        let left = || limit.saturating_sub(started.elapsed());
        while !left().is_zero() {
            let permission = async {
                if !may_hedge {
                    return std::future::pending().await;
                }
                if upload.is_large() {
                    self.until_passed_over(upload, &mut stall).await;
                }
                self.hedging.permission(Op::Put).await;
            };
            if within(left(), permission).await.is_none() {
                break;
            }
            let (progress, tries) = (Progress::default(), self.hedging.tries());
            let stalls = async {
                stands_still(&progress, (silence * 2).min(left())).await;
                if !upload.is_large() && self.hedging.suspects_queue(tries) {
                    stands_still(&progress, left()).await;
                }
            };
            tokio::select! {
                biased;
                result = self.send(upload, progress.clone()) => return result,
                () = stalls => silence *= 2,
            }
        }
        Err(stalled())
    }

    async fn send(&self, upload: &Upload<'_>, progress: Progress) -> Result<String, Fault> {
        let payload = Payload {
            progress,
            ..upload.payload.clone()
        };
        let put = upload.backend.put(upload.name, &payload, upload.condition);
        self.counted(Op::Put, put).await
    }
}

fn stalled() -> Fault {
    Fault::Unanswered(STALLED.to_owned())
}

/// Returns when `progress` has not changed for `time`. Like [`within`], it counts short sleeps.
async fn stands_still(progress: &Progress, time: Duration) {
    let mut still_ticks = 0;
    while still_ticks < TICKS {
        let before = progress.bytes();
        sleep(time / TICKS).await;
        still_ticks = if progress.bytes() == before {
            still_ticks + 1
        } else {
            0
        };
    }
}

/// Returns when `progress` changes.
async fn moves(progress: &Progress, tick: Duration) {
    let before = progress.bytes();
    while progress.bytes() == before {
        sleep(tick).await;
    }
}
