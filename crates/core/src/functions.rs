//! The functions of a deployment: their names, their number, and which one gets an invocation.
//!
//! Lambda limits how fast each function gains workers, so a deployment with a large quota has
//! several that are alike. One more function runs drivers.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::scheduler::Reply;

/// The memory of the function that runs drivers.
pub const DRIVER_MEMORY_MIB: u64 = 2048;
/// The most worker functions that a deployment has.
pub const MOST_WORKER_FUNCTIONS: u32 = 32;

/// Half of what a function starts at once, since a job soon needs as many workers of another size
/// (journal/several-functions.md).
const WORKERS_PER_FUNCTION: u32 = 500;

/// How many worker functions `deploy` makes in an account with this `quota`.
pub fn worker_functions_for(quota: u32) -> u32 {
    (quota.div_ceil(WORKERS_PER_FUNCTION)).clamp(1, MOST_WORKER_FUNCTIONS)
}

/// The name of the worker function with this `number`, beside the `first`, which has number 0. Given
/// an ARN, it gives an ARN.
pub fn worker_function(first: &str, number: usize) -> String {
    match number {
        0 => first.to_owned(),
        _ => extra_function(first, number),
    }
}

/// The name of a worker function that is not the `first`. Its `number` may be a pattern.
pub fn extra_function(first: &str, number: impl Display) -> String {
    format!("{first}-extra-{number}")
}

/// The name of the function that runs drivers, beside the `first` that runs workers.
pub fn driver_function(first: &str) -> String {
    format!("{first}-driver")
}

/// Spreads one driver's invocations over the worker functions.
///
/// Each goes to the function that runs the fewest of its size. So all gain workers at one pace, and
/// none starts a new worker while another has a warm one idle.
#[derive(Debug)]
pub struct Spread(Mutex<Vec<Load>>);

#[derive(Clone, Debug, Default)]
struct Load {
    /// The invocations under way, by the memory of their workers.
    running: BTreeMap<u64, u32>,
    /// Its refusals, less one for each invocation that it has served since. They count as running, or
    /// a function that refuses everything would be the least busy for ever.
    refusals: u32,
}

/// One invocation's place in a [`Spread`], until it is dropped.
#[derive(Debug)]
pub struct Pick<'a> {
    spread: &'a Spread,
    /// The number of its function.
    pub function: usize,
    memory_bytes: u64,
    was_refused: bool,
}

impl Spread {
    /// For this many worker `functions`.
    pub fn new(functions: u32) -> Self {
        Self(Mutex::new(vec![Load::default(); functions.max(1) as usize]))
    }

    /// Chooses the function for an invocation with `memory_bytes`.
    pub fn pick(&self, memory_bytes: u64) -> Pick<'_> {
        let mut loads = self.loads();
        let weight = |load: &Load| load.running.get(&memory_bytes).unwrap_or(&0) + load.refusals;
        let lightest = (loads.iter_mut().enumerate()).min_by_key(|(_, load)| weight(load));
        let (function, load) = lightest.expect("there is a function");
        *load.running.entry(memory_bytes).or_default() += 1;
        Pick {
            spread: self,
            function,
            memory_bytes,
            was_refused: false,
        }
    }

    fn loads(&self) -> MutexGuard<'_, Vec<Load>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Pick<'_> {
    /// Ends it with the invocation's `reply`.
    pub fn settle(mut self, reply: &Reply) {
        self.was_refused = matches!(reply, Reply::Refused | Reply::NotStarted(_));
    }
}

impl Drop for Pick<'_> {
    fn drop(&mut self) {
        let load = &mut self.spread.loads()[self.function];
        *load.running.entry(self.memory_bytes).or_default() -= 1;
        load.refusals = match self.was_refused {
            true => load.refusals + 1,
            false => load.refusals.saturating_sub(1),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_larger_quota_gets_more_functions() {
        let counts = [0, 10, 1000, 2000, 10_000, 1_000_000].map(worker_functions_for);
        assert_eq!(counts, [1, 1, 2, 4, 20, MOST_WORKER_FUNCTIONS]);
    }

    #[test]
    fn each_size_is_spread_evenly_and_a_warm_worker_is_used_again() {
        let spread = Spread::new(3);
        let mut picks = Vec::from([1, 1, 2, 1, 1, 2].map(|size| spread.pick(size)));
        let functions = Vec::from_iter(picks.iter().map(|pick| pick.function));
        assert_eq!(functions, [0, 1, 0, 2, 0, 1]);
        picks.remove(3);
        assert_eq!(spread.pick(1).function, 2);
    }

    #[test]
    fn a_function_that_refuses_everything_is_asked_for_no_more_than_its_share() {
        let spread = Spread::new(4);
        let mut running = Vec::new();
        for _ in 0..400 {
            match spread.pick(1) {
                pick if pick.function == 2 => pick.settle(&Reply::Refused),
                pick => running.push(pick),
            }
        }
        assert_eq!(running.len(), 300);
        for _ in 0..1000 {
            running.remove(0);
            running.push(spread.pick(1));
        }
        assert!(running.iter().all(|pick| pick.function != 2));
    }
}
