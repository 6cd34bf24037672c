//! Noticing that a slow file leaves a sorter's link idle, so that it reads its next split meanwhile.
//!
//! A split is one stretch of the input, and so mostly one object on one server. The worker's own best rate
//! shows what its link can do. A link that is slower than planned therefore never seems idle.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::Invocation;

/// A rate is taken over at least this time, and at least the time that this many bytes should take.
const TICK: Duration = Duration::from_millis(500);
const LEAST_BYTES: f64 = 16e6;
/// A link is idle if it carries less than this share of what it can.
const FULL_SHARE: f64 = 0.8;
/// With so many looks in a tick, a wait that alone makes the link seem idle cannot fall between two.
const LOOKS: u32 = 5;

/// What a sorter knows of its link.
#[derive(Clone, Copy, Debug)]
pub struct IdleLink {
    /// A link may burst beyond this, which is no rate to hold it to.
    planned_bytes_per_s: f64,
    best_bytes_per_s: f64,
}

impl IdleLink {
    /// Nothing if the driver has not said how fast `invocation` should go.
    pub fn new(invocation: &Invocation) -> Option<Self> {
        let launch = invocation.task.heartbeat.as_ref()?.launch?;
        let bytes = f64::from(launch.cells) * launch.cell_bytes as f64;
        (launch.cells > 2).then_some(Self {
            planned_bytes_per_s: bytes / f64::from(launch.usual_s),
            best_bytes_per_s: 0.0,
        })
    }

    /// Returns once the count of `downloaded` bytes has grown too slowly, for a time in all of which that
    /// `can_be_helped`. Two runs that arrive together also leave together, and the download then waits for their
    /// memory. If that wait passed for a slow file, a sorter would go on pairing its splits for good.
    pub async fn wait(&mut self, downloaded: impl Fn() -> u64, can_be_helped: impl Fn() -> bool) {
        loop {
            let full = self.best_bytes_per_s.min(self.planned_bytes_per_s);
            let (began, before) = (Instant::now(), downloaded());
            let mut awaits_store = can_be_helped();
            let rate = loop {
                for _ in 0..LOOKS {
                    sleep(TICK / LOOKS).await;
                    awaits_store &= can_be_helped();
                }
                let (bytes, seconds) = (
                    (downloaded() - before) as f64,
                    began.elapsed().as_secs_f64(),
                );
                if bytes.max(full * seconds) >= LEAST_BYTES {
                    break bytes / seconds;
                }
            };
            self.best_bytes_per_s = rate.max(self.best_bytes_per_s);
            if rate < FULL_SHARE * full && awaits_store {
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    /// When a link that is planned for 80 MB/s seems idle, if it goes from one rate to another after 10 s.
    async fn idle_after_s(megabytes_per_s: [f64; 2]) -> Option<u64> {
        let mut link = IdleLink {
            planned_bytes_per_s: 80e6,
            best_bytes_per_s: 0.0,
        };
        let began = Instant::now();
        let downloaded = || {
            let seconds = began.elapsed().as_secs_f64();
            let [first, then] = megabytes_per_s;
            (1e6 * (first * seconds.min(10.0) + then * (seconds - 10.0).max(0.0))) as u64
        };
        let wait = timeout(Duration::from_secs(100), link.wait(downloaded, || true));
        wait.await.ok().map(|()| began.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_is_idle_beside_its_own_best_rate_but_not_beside_a_guess_or_a_burst() {
        assert_eq!(idle_after_s([80.0, 30.0]).await, Some(10));
        assert_eq!(idle_after_s([80.0, 0.0]).await, Some(10));
        assert_eq!(idle_after_s([2.0, 2.0]).await, None);
        assert_eq!(idle_after_s([300.0, 80.0]).await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_wait_for_memory_is_no_slow_file_though_it_has_just_ended() {
        let mut link = IdleLink {
            planned_bytes_per_s: 80e6,
            best_bytes_per_s: 80e6,
        };
        let (began, wait_s) = (Instant::now(), 1.15..1.35);
        let seconds = || began.elapsed().as_secs_f64();
        let waited_s = || seconds().clamp(wait_s.start, wait_s.end) - wait_s.start;
        let downloaded = || (80e6 * (seconds() - waited_s())) as u64;
        let idle = link.wait(downloaded, || !wait_s.contains(&seconds()));
        assert!(timeout(Duration::from_secs(10), idle).await.is_err());
    }
}
