//! Virtual time.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use parking_lot::Mutex;
use skysort_local_cloud::{Server, Transfer};
use tokio::time::Instant;

/// Runs `main`, and the tasks that it spawns, on a clock that advances only when all of them wait.
pub fn run<T>(main: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .build()
        .expect("a runtime with no I/O starts");
    // Entered, so that the driver's own tasks can start workers, whose futures are not `Send`.
    let workers = tokio::task::LocalSet::new();
    let _entered = workers.enter();
    workers.block_on(&runtime, main)
}

/// Waits for `time`, to the nearest millisecond. Tokio's timers round up, which would make every
/// wait a little longer.
pub async fn sleep(time: Duration) {
    let millis = (time.as_micros() as u64 + 500) / 1000;
    if millis > 0 {
        tokio::time::sleep(Duration::from_millis(millis)).await;
    }
}

/// Runs `work` for at most `time`.
pub async fn within<T>(time: Duration, work: impl Future<Output = T>) -> Option<T> {
    tokio::time::timeout(time, work).await.ok()
}

/// Waits for `time`, over which `total` is done at an even pace, and tells `done` of the progress.
///
/// It does so whenever it is polled, which is whenever anything else in its task could look. So the
/// progress is exact, and costs no timers.
pub async fn progress(time: Duration, total: u64, done: impl Fn(u64)) {
    transfer(time, &[], 0, total, done).await;
}

/// Likewise for work that also moves `bytes`, in equal parts to or from each of `servers`. The slowest sets the pace.
pub async fn transfer(
    time: Duration,
    servers: &[Server],
    bytes: u64,
    total: u64,
    done: impl Fn(u64),
) {
    let started = Instant::now();
    let part = |server: &Server| server.transfer(bytes / servers.len() as u64);
    let parts = Mutex::new(Vec::from_iter(servers.iter().map(part)));
    // Most parts end at once, and are not looked at again.
    let least_share = || {
        let mut least = 1.0_f64;
        parts.lock().retain(|part| {
            let share = part.share_done();
            least = least.min(share);
            share < 1.0
        });
        least
    };
    let mut timer = pin!(async {
        sleep(time).await;
        let next_look = || parts.lock().iter().filter_map(Transfer::next_look).max();
        while let Some(wait) = next_look() {
            sleep(wait).await;
        }
    });
    let mut told = 0;
    poll_fn(|context| {
        let poll = timer.as_mut().poll(context);
        let so_far = match poll {
            Poll::Ready(()) => total,
            Poll::Pending => {
                let share = started.elapsed().div_duration_f64(time).min(least_share());
                (total as f64 * share) as u64
            }
        };
        done(so_far.min(total) - std::mem::replace(&mut told, so_far.min(total)));
        poll
    })
    .await;
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn progress_is_exact_whenever_its_task_looks() {
        let done = Cell::new(0);
        let work = progress(Duration::from_secs(10), 1000, |more| {
            done.update(|done| done + more)
        });
        let look = async {
            sleep(Duration::from_secs(3)).await;
            done.get()
        };
        assert_eq!(run(futures::future::join(work, look)).1, 300);
        assert_eq!(done.get(), 1000);
    }
}
