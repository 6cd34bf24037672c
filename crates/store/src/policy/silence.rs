//! Telling a transfer that has stalled from one that is slow.

use std::pin::pin;
use std::sync::Mutex;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::lock;

/// The limit is this many times the longest recent silence that ended by itself.
const MARGIN: u32 = 3;
/// How fast a long silence is forgotten.
const HALF_LIFE: Duration = Duration::from_secs(10);
/// A TLS connection and a request need about six turns of the runtime, and a wait must outlast
/// them.
pub(super) const TICKS: u32 = 8;

/// The most that TLS sends as one record.
const RECORD_BYTES: u64 = 16 << 10;
/// About the most streams that a merge opens on a slow link.
const MOST_STREAMS: u64 = 256;

/// Whether a link that has carried `bytes` while one of its connections was silent was busy, and yet
/// too slow to give each connection a turn. Less than a record is only the answers to small requests.
pub(super) fn is_crowded(bytes: u64) -> bool {
    (RECORD_BYTES..MOST_STREAMS * RECORD_BYTES).contains(&bytes)
}

/// Waits for `future`, and says about how long that took, unless it takes longer than `limit`.
///
/// Only time in which the process could listen counts. The wait is a series of short sleeps, so
/// when the thread computes, or the process or the laptop is suspended, one of them runs late and
/// the others still follow. Each end of a sleep wakes the process, so the first, within which most
/// waits end, is half of the limit. If that one runs late, it counts as a short one.
pub(crate) async fn within<T>(
    limit: Duration,
    future: impl Future<Output = T>,
) -> Option<(T, Duration)> {
    let tick = limit / TICKS;
    let mut future = pin!(future);
    let mut ticks = 0;
    while ticks < TICKS {
        let stride = if ticks == 0 { TICKS / 2 } else { 1 };
        let started = Instant::now();
        let value = tokio::select! {
            biased;
            value = &mut future => Some(value),
            () = async { sleep(tick * stride).await } => None,
        };
        let elapsed = started.elapsed();
        let listened = if elapsed > tick * (stride + 1) {
            1
        } else {
            stride
        };
        if let Some(value) = value {
            return Some((value, tick * ticks + elapsed.min(tick * listened)));
        }
        ticks += listened;
    }
    None
}

/// How long a transfer may be silent before a second one is started. It follows the silences that
/// turn out to be harmless, which are long when many streams share a slow link.
#[derive(Debug)]
pub(crate) struct SilenceLimit {
    /// The limit that a silence last set, and when.
    raised: Mutex<(Duration, Instant)>,
}

impl SilenceLimit {
    pub fn new() -> Self {
        Self {
            raised: Mutex::new((Duration::ZERO, Instant::now())),
        }
    }

    /// The limit, which is no less than `shortest`.
    pub fn get(&self, shortest: Duration) -> Duration {
        let (limit, set) = *lock(&self.raised);
        let half_lives = set.elapsed().div_duration_f64(HALF_LIFE);
        limit.mul_f64((-half_lives).exp2()).max(shortest)
    }

    /// A transfer went on by itself after `silence`.
    pub fn observe(&self, silence: Duration) {
        let limit = silence * MARGIN;
        if limit > self.get(Duration::ZERO) {
            *lock(&self.raised) = (limit, Instant::now());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn time_in_which_the_process_stood_still_is_not_silence() {
        let answer = async {
            tokio::time::advance(60 * SECOND).await;
            sleep(SECOND / 2).await;
        };
        let ((), silence) = within(SECOND, answer).await.unwrap();
        assert!(silence < SECOND);
        assert!(within(SECOND, sleep(2 * SECOND)).await.is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn the_limit_follows_harmless_silences_and_forgets_them() {
        let limit = SilenceLimit::new();
        limit.observe(SECOND / 10);
        assert_eq!(limit.get(SECOND), SECOND);
        limit.observe(4 * SECOND);
        assert_eq!(limit.get(SECOND), 12 * SECOND);
        sleep(4 * HALF_LIFE).await;
        assert_eq!(limit.get(SECOND), SECOND);
    }
}
