//! Yielding to a larger worker, if this one's share of a processor keeps it far behind its plan.
//!
//! Hosts differ in how they ration a processor, and a worker cannot ask for its share. So one that is
//! behind keeps another thread busy for a moment. If it then uses no more processor time than before,
//! it was using all that it can get.

use std::time::Duration;

use skysort_core::task::Stop;
use tokio::time::{Instant, sleep};

use super::invocation::Invocation;

/// A worker is slower just after it has opened its sources, while its caches and its memory are new.
const WARM_UP: Duration = Duration::from_millis(500);
/// The time over which the pace is first judged. Each later one is twice as long.
const FIRST_WINDOW: Duration = Duration::from_secs(1);
/// Several of the periods in which a host rations its processors.
const SPIN_TIME: Duration = Duration::from_millis(500);
/// A worker that uses this much of its share of a processor is held back by it.
const FULL_LOAD: f64 = 0.9;
/// The least that it must be behind. The next size of worker is at least a fifth larger.
const LEAST_BEHIND: f64 = 1.12;
/// The same in the first window, in which a merger still touches new memory. That has put it behind by up to 1.37
/// (`journal/the-last-pass.md`).
const LEAST_BEHIND_AT_FIRST: f64 = 1.5;
/// A worker that uses less of a processor than this waits for something else. The smallest has 0.2.
const LEAST_PROCESSORS: f64 = 0.08;
/// How much work is lost with the cells under way, and how long another worker takes to start.
const LOST_CELLS: f64 = 1.5;
const RESTART_S: f64 = 1.5;

/// What a worker computes with.
pub trait Processor {
    /// The processor time that all its threads have used.
    fn used(&self) -> Duration;

    /// Keeps one more thread busy for `time`.
    fn spin(&self, time: Duration) -> impl Future<Output = ()>;
}

/// The processors of this process.
pub(super) struct Process;

impl Processor for Process {
    fn used(&self) -> Duration {
        let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
        time.try_into().unwrap_or_default()
    }

    async fn spin(&self, time: Duration) {
        // The runtime's threads for blocking work may all be taken.
        let _ = std::thread::Builder::new().spawn(move || spin(time));
        sleep(time).await;
    }
}

/// Keeps this thread busy for `time`.
pub(super) fn spin(time: Duration) {
    let started = std::time::Instant::now();
    while started.elapsed() < time {
        std::hint::spin_loop();
    }
}

impl Invocation {
    /// Does the `work`, but halts it if a larger worker would be sooner done.
    pub async fn at_pace<T>(&self, processor: &impl Processor, work: impl Future<Output = T>) -> T {
        let watch = async {
            if let Some(behind) = self.starvation(processor).await {
                self.report().starved = Some(behind as f32);
                self.halt(Stop::Yield);
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            result = work => result,
            never = Box::pin(watch) => never,
        }
    }

    /// How many times slower than planned the worker goes, once its processor is seen to be the cause and
    /// yielding would save time.
    async fn starvation(&self, processor: &impl Processor) -> Option<f64> {
        let heartbeat = self.task.heartbeat.as_ref()?;
        let (planned, launch) = heartbeat.pace.zip(heartbeat.launch)?;
        let (planned_s, cells) = (planned.as_secs_f64(), f64::from(launch.cells));
        let done_s = || planned_s * self.record_bytes() as f64 / (cells * launch.cell_bytes as f64);
        self.opened().await;
        sleep(WARM_UP).await;
        let mut share = 0.0;
        let windows = std::iter::successors(Some(FIRST_WINDOW), |&window| Some(2 * window));
        for window in windows.take_while(|&window| 2 * window < planned) {
            let (began, before_s) = (Instant::now(), done_s());
            let load = load_during(processor, sleep(window)).await;
            let behind = began.elapsed().as_secs_f64() / (done_s() - before_s);
            let saved_s = (planned_s - done_s()) * (behind - 1.0);
            let lost_s = done_s().min(LOST_CELLS * planned_s / cells) + RESTART_S;
            let least_behind = match window == FIRST_WINDOW {
                true => LEAST_BEHIND_AT_FIRST,
                false => LEAST_BEHIND,
            };
            let is_worth_it = behind.is_finite() && behind >= least_behind && saved_s >= lost_s;
            if !is_worth_it || load < LEAST_PROCESSORS {
                continue;
            }
            // A loaded host may have given less at the last test, so only a new one shows that this is all.
            if load >= FULL_LOAD * share {
                share = load_during(processor, processor.spin(SPIN_TIME)).await;
            }
            if load >= FULL_LOAD * share {
                return Some(behind);
            }
        }
        None
    }
}

/// How many processors the worker keeps busy during `wait`.
async fn load_during(processor: &impl Processor, wait: impl Future) -> f64 {
    let (began, before) = (Instant::now(), processor.used());
    wait.await;
    (processor.used().saturating_sub(before)).div_duration_f64(began.elapsed())
}
