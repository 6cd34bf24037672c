//! Writes, which are timed by their progress and not by their size.

use std::pin::pin;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::silence::TICKS;
use super::{Backoff, Op, Policy};
use crate::store::{Backend, Condition, Fault, Payload, Progress, Result};

/// A backend that shows no progress is given time for the bytes at this rate.
const SLOWEST_BYTES_PER_S: u64 = 16 << 10;

/// However little patience is left, an upload may be silent this long.
const SHORTEST_LIMIT: Duration = Duration::from_secs(4);
const STALLED: &str = "an upload stalled";

/// One object to write.
pub(in crate::store) struct Upload<'a> {
    pub backend: &'a dyn Backend,
    pub name: &'a str,
    pub payload: &'a Payload,
    pub condition: &'a Condition,
}

impl Policy {
    /// Tries `upload` until it succeeds, fails for good, or has failed for as long as patience lasts. Returns the ETag.
    pub(in crate::store) async fn upload(
        &self,
        upload: &Upload<'_>,
        url: impl Fn() -> String,
    ) -> Result<String> {
        let mut backoff = Backoff::new(self);
        let mut unanswered = false;
        loop {
            let limit = self.limit(Op::Put, backoff.failures);
            let started = Instant::now();
            let result = if upload.payload.abandon.is_cancelled() {
                Err(Fault::Refused("the upload was abandoned".to_owned()))
            } else if unanswered && self.is_taken(upload).await {
                Err(Fault::Condition)
            } else if upload.backend.shows_progress() {
                let limit = limit.min(backoff.patience_left().max(SHORTEST_LIMIT));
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
                    // A try that took longer was sending bytes, or asleep with the laptop.
                    let took = started.elapsed().min(limit);
                    backoff.after(fault, took, &url).await?;
                }
            }
        }
    }

    /// Whether a create is sure to fail. Some stores refuse one by closing the connection while its body is being sent.
    async fn is_taken(&self, upload: &Upload<'_>) -> bool {
        if !matches!(upload.condition, Condition::Absent) {
            return false;
        }
        let head = self.counted(Op::Get, upload.backend.head(upload.name));
        self.timed(self.limit(Op::Get, 0), head).await.0.is_ok()
    }

    /// One try, which fails when it has been silent for `limit`. Long before that a second is started beside it, and
    /// is dropped if the first moves again.
    async fn send_watched(
        &self,
        upload: &Upload<'_>,
        limit: Duration,
        url: &impl Fn() -> String,
    ) -> Result<String, Fault> {
        let progress = Progress::default();
        let mut first = pin!(self.send(upload, progress.clone()));
        loop {
            let silence = self.upload_silence.get().min(limit);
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
                result = self.send_again(upload, limit, url) => return result,
            };
            self.upload_silence
                .observe((silence + stalled.elapsed()).min(limit));
            if let Some(result) = ended {
                return result;
            }
        }
    }

    /// The second try of an upload whose first is silent, or else the wait for the first to run out of time.
    async fn send_again(
        &self,
        upload: &Upload<'_>,
        limit: Duration,
        url: &impl Fn() -> String,
    ) -> Result<String, Fault> {
        let mut silence = Backoff::new(self);
        silence.hold_up().report(format!("{}: {STALLED}", url()));
        // Without a condition, the try that loses could still land later, on top of a newer object.
        let again = !matches!(upload.condition, Condition::Any) && self.take_hedge();
        tracing::debug!(url = url(), again, "an upload is silent");
        let progress = Progress::default();
        tokio::select! {
            biased;
            result = self.send(upload, progress.clone()), if again => result,
            () = stands_still(&progress, limit) => Err(Fault::Unanswered(STALLED.to_owned())),
        }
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

/// Returns when `progress` has not changed for `time`. Like [`within`](super::within), it counts short sleeps.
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
