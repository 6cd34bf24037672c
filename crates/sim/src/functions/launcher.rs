//! Whether an invocation may start: the quota, the warm workers and the scale-up.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use parking_lot::Mutex;
use skysort_local_cloud::FunctionConditions;

/// From an invocation's admission to its first request, on a warm worker. Assumed.
const WARM_START: Duration = Duration::from_millis(10);
/// The same on a new worker. Assumed.
const COLD_START: Duration = Duration::from_millis(150);

/// The state of one function.
pub struct Launcher {
    limits: FunctionConditions,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    running: u32,
    /// For each size of memory, since when each of its warm workers has been idle, oldest first.
    warm: BTreeMap<u64, VecDeque<Duration>>,
    /// The allowance of new workers, and when it was counted.
    starts_left: f64,
    refilled_at: Duration,
    first_start: Option<Duration>,
    longest: Duration,
}

impl Launcher {
    pub fn new(limits: &FunctionConditions) -> Self {
        Self {
            limits: limits.clone(),
            state: Mutex::new(State {
                starts_left: limits.scale_up.into(),
                ..State::default()
            }),
        }
    }

    /// Takes a slot for a worker of `memory_bytes`, and returns how long it takes to start.
    pub fn admit(&self, now: Duration, memory_bytes: u64) -> Option<Duration> {
        let state = &mut *self.state.lock();
        if state.running >= self.limits.concurrency {
            return None;
        }
        let rest = now - std::mem::replace(&mut state.refilled_at, now);
        let most = f64::from(self.limits.scale_up);
        let periods = rest.div_duration_f64(FunctionConditions::SCALE_UP_PERIOD);
        state.starts_left = most.min(state.starts_left + periods * most);

        let warm = state.warm.entry(memory_bytes).or_default();
        let expired = warm.partition_point(|&since| now - since >= self.limits.keep_warm);
        warm.drain(..expired);
        let start = match warm.pop_back() {
            Some(_) => WARM_START,
            None if state.starts_left < 1.0 => return None,
            None => {
                state.starts_left -= 1.0;
                COLD_START
            }
        };
        state.running += 1;
        state.first_start.get_or_insert(now);
        Some(start)
    }

    /// Gives back the slot of an invocation that ran for `length`. A worker that is still alive is
    /// kept warm, by the size of its memory.
    pub fn release(&self, now: Duration, length: Duration, survivor: Option<u64>) {
        let mut state = self.state.lock();
        state.running -= 1;
        state.longest = state.longest.max(length);
        if let Some(memory_bytes) = survivor {
            state.warm.entry(memory_bytes).or_default().push_back(now);
        }
    }

    /// When the first invocation began.
    pub fn first_start(&self) -> Option<Duration> {
        self.state.lock().first_start
    }

    /// How long the longest invocation took.
    pub fn longest(&self) -> Duration {
        self.state.lock().longest
    }

    /// How many invocations are under way.
    pub fn running(&self) -> u32 {
        self.state.lock().running
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_warm_worker_serves_only_its_own_size_and_needs_no_allowance() {
        let launcher = Launcher::new(&FunctionConditions {
            scale_up: 1,
            ..FunctionConditions::default()
        });
        let now = Duration::ZERO;
        assert_eq!(launcher.admit(now, 512), Some(COLD_START));
        launcher.release(now, now, Some(512));
        assert_eq!(launcher.admit(now, 1024), None);
        assert_eq!(launcher.admit(now, 512), Some(WARM_START));
    }
}
