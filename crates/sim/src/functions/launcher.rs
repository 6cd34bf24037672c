//! Whether an invocation may start: the quota, the warm workers and the scale-up.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use parking_lot::Mutex;
use skysort_local_cloud::{Function, FunctionConditions, ScaleUp};
use tokio::time::Instant;

/// From an invocation's admission to its first request, on a warm worker. Assumed.
const WARM_START: Duration = Duration::from_millis(10);
/// The same on a new worker. Assumed.
const COLD_START: Duration = Duration::from_millis(150);

/// One size of one function.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Version {
    pub function: Function,
    pub memory_bytes: u64,
}

/// The state of an account's functions.
pub struct Launcher {
    limits: FunctionConditions,
    scale_up: Mutex<ScaleUp>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    running: u32,
    /// For each version, since when each of its warm workers has been idle, oldest first.
    warm: BTreeMap<Version, VecDeque<Duration>>,
    first_start: Option<Duration>,
    longest: Duration,
    drivers: u64,
}

impl Launcher {
    pub fn new(limits: &FunctionConditions) -> Self {
        Self {
            limits: limits.clone(),
            scale_up: Mutex::new(ScaleUp::new(limits.scale_up as usize)),
            state: Mutex::default(),
        }
    }

    /// Takes a slot for a worker of `version`, and returns how long it takes to start.
    pub fn admit(&self, now: Duration, version: Version) -> Option<Duration> {
        let state = &mut *self.state.lock();
        if state.running >= self.limits.concurrency {
            return None;
        }
        let warm = state.warm.entry(version).or_default();
        let expired = warm.partition_point(|&since| now - since >= self.limits.keep_warm);
        warm.drain(..expired);
        let start = match warm.pop_back() {
            Some(_) => WARM_START,
            None if self.scale_up.lock().take(version.function, Instant::now()) => COLD_START,
            None => return None,
        };
        state.running += 1;
        if version.function != Function::Drivers {
            state.first_start.get_or_insert(now);
        }
        Some(start)
    }

    /// Gives back the slot of an invocation that ran for `length`. A worker that is still alive is
    /// kept warm.
    pub fn release(&self, now: Duration, length: Duration, survivor: Option<Version>) {
        let mut state = self.state.lock();
        state.running -= 1;
        state.longest = state.longest.max(length);
        if let Some(version) = survivor {
            state.warm.entry(version).or_default().push_back(now);
        }
    }

    /// Gives a driver its number.
    pub fn count_driver(&self) -> u64 {
        let drivers = &mut self.state.lock().drivers;
        std::mem::replace(drivers, *drivers + 1)
    }

    /// When the first worker began.
    pub fn first_start(&self) -> Option<Duration> {
        self.state.lock().first_start
    }

    /// How long the longest invocation of a worker took.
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
    fn a_warm_worker_serves_only_its_own_version_and_needs_no_allowance() {
        let launcher = Launcher::new(&FunctionConditions {
            scale_up: 1,
            ..FunctionConditions::default()
        });
        let now = Duration::ZERO;
        let version = |number, memory_bytes| Version {
            function: Function::Workers(number),
            memory_bytes,
        };
        assert_eq!(launcher.admit(now, version(0, 512)), Some(COLD_START));
        launcher.release(now, now, Some(version(0, 512)));
        assert_eq!(launcher.admit(now, version(0, 1024)), None);
        assert_eq!(launcher.admit(now, version(1, 512)), Some(COLD_START));
        assert_eq!(launcher.admit(now, version(0, 512)), Some(WARM_START));
    }
}
