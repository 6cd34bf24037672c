//! Writes, which are timed by their progress and not by their size.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use tokio::time::Instant;

use super::race::{After, Race};
use super::{Backoff, Doubt, Op, Policy, SILENCES};
use crate::uploads::ABANDONED;
use crate::{Backend, Condition, Fault, Payload, Progress, Result};

/// About what the buffers between here and the store hold of an upload.
const BUFFERED_BYTES: u64 = 1 << 20;
/// The most that they hold.
const MOST_BUFFERED_BYTES: u64 = 8 << 20;
/// Even a slow link may let so many through at once, so their time says nothing of its rate.
const BURST_BYTES: u64 = 16 << 10;
/// Bytes whose progress cannot be seen are given time at this rate, unless the link is known to be
/// faster.
const SLOWEST_BYTES_PER_S: u64 = 16 << 10;
/// An upload of up to this size is hardly more work for a store than a look at its name.
const SMALL_BYTES: u64 = 64 << 10;
/// Its home is given up after two such silences, which outlast S3's slowest answers.
const SMALL_SILENCE: Duration = Duration::from_secs(6);

/// However short the patience, an upload's first try may be silent this long.
const SHORTEST_LIMIT: Duration = Duration::from_secs(4);

/// One object to write.
pub(crate) struct Upload<'a> {
    pub backend: &'a dyn Backend,
    pub name: &'a str,
    pub payload: &'a Payload,
    pub condition: &'a Condition,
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
        let attempt = |after, progress| upload.send(self, after, progress).boxed();
        let race = Race::new(self, Op::Put, Some(upload), attempt);
        let started = Instant::now();
        let etag = (self.finish(race, Backoff::new(self).doubting(doubt), url)).await?;
        let bytes = upload.payload.bytes();
        self.meter.add_written(bytes);
        // A rewrite is a worker's record, and no progress.
        if !matches!(upload.condition, Condition::Matches(_)) {
            self.arrears.clear();
        }
        let paced_bytes = bytes.saturating_sub(BURST_BYTES);
        let rate = paced_bytes as f64 / started.elapsed().as_secs_f64().max(1e-3);
        self.fastest_upload.fetch_max(rate as u64, Relaxed);
        if bytes >= BUFFERED_BYTES {
            self.slowest_upload.fetch_min(rate as u64, Relaxed);
        }
        Ok(etag)
    }

    /// How many large bodies share the link.
    pub(super) fn bodies(&self) -> usize {
        Arc::strong_count(&self.uploads) - 1
    }
}

impl Upload<'_> {
    /// One try. It may first look at the name: a create that went unanswered may have taken it, and some stores
    /// refuse another by closing the connection. And until the store answers that look, all requests for the
    /// name are slow, so a large body would only make them slower.
    async fn send(
        &self,
        policy: &Policy,
        after: After,
        progress: Progress,
    ) -> Result<String, Fault> {
        if self.is_abandoned() {
            return Err(Fault::Refused(ABANDONED.to_owned()));
        }
        let bytes = self.payload.bytes();
        // A create with no body is left to the store, whose answer may be under test.
        let is_create = matches!(self.condition, Condition::Absent) && bytes > 0;
        let looks = match after {
            After::Nothing => false,
            After::Silence => self.is_large() && !policy.hedging.expects_many_stalls(),
            After::Break => self.is_large() || is_create,
        };
        if looks {
            let head = policy.counted(Op::Get, self.backend.head(self.name)).await;
            if head.is_ok() && is_create {
                return Err(Fault::Condition);
            }
        }
        let payload = Payload {
            progress,
            ..self.payload.clone()
        };
        let _under_way = self.is_large().then(|| policy.uploads.clone());
        let put = self.backend.put(self.name, &payload, self.condition);
        policy.counted(Op::Put, put).await
    }

    /// Whether its body is more work for a store than a look at its name.
    pub(super) fn is_large(&self) -> bool {
        self.payload.bytes() > SMALL_BYTES
    }

    pub(super) fn is_abandoned(&self) -> bool {
        self.payload.abandon.is_cancelled()
    }

    /// Whether a try that loses does no harm if it lands later.
    pub(super) fn may_overlap(&self, policy: &Policy) -> bool {
        match self.condition {
            // It could land on top of a newer object.
            Condition::Any => false,
            Condition::Absent | Condition::InUpload(_) => policy.hedges_creates,
            // A cell that is mended can keep its ETag, so there the condition is no fence.
            Condition::Matches(_) => self.payload.label.is_none(),
        }
    }

    /// The silence after which a try counts as failed, which is at most `limit`, while so many `bodies` share the link.
    pub(super) fn silence_limit(
        &self,
        policy: &Policy,
        backoff: &Backoff<'_>,
        limit: Duration,
        bodies: usize,
    ) -> Duration {
        let least = self.harmless_silence(policy, Default::default(), bodies) * SILENCES;
        let limit = limit.min(policy.patience.max(SHORTEST_LIMIT));
        // A worker's record that moved would leave a stale one in its first home, and the worker would seem silent.
        match self.payload.bytes() <= SMALL_BYTES {
            true if policy.hedging.expects_queue() => limit,
            true => backoff.within_doubt(limit, least.max(SMALL_SILENCE)),
            false => backoff.within_doubt(limit, least),
        }
    }

    /// The time that its bytes are given, if their progress cannot be seen.
    pub(super) fn longest_time(&self) -> Duration {
        Duration::from_secs(self.payload.bytes() / SLOWEST_BYTES_PER_S)
    }

    /// How long an upload that is well may seem to stand still, if it has `sent` so many bytes in such a time. Its
    /// progress shows only as bytes enter buffers, and on a slow link those take long to drain, beside so many `bodies`.
    pub(super) fn harmless_silence(
        &self,
        policy: &Policy,
        sent: (u64, Duration),
        bodies: usize,
    ) -> Duration {
        let traffic = policy.meter.traffic();
        let moved_bytes = traffic.read_bytes.max(traffic.written_bytes) as f64;
        // The link is at least as fast as this.
        let mean = moved_bytes / policy.started.elapsed().as_secs_f64();
        let link = mean.max(policy.fastest_upload.load(Relaxed) as f64);
        let shared = link / bodies.max(1) as f64;
        let own = sent.0.saturating_sub(MOST_BUFFERED_BYTES) as f64 / sent.1.as_secs_f64();
        let bytes_per_s = shared.max(own).max(SLOWEST_BYTES_PER_S as f64);
        let draining = self.payload.bytes().min(BUFFERED_BYTES) as f64 / bytes_per_s;
        policy.harmless_silence(Op::Put) + Duration::from_secs_f64(draining)
    }
}
