//! Histories on a store that is slow in part, and refuses nothing.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::draw::Script;

impl Script {
    /// The script of [`draw`](Self::draw), with a server that has a queue, with requests that hang, or with both.
    pub fn draw_busy(seed: u64) -> Self {
        let dice = &mut SmallRng::seed_from_u64(!seed);
        let mut script = Self::draw(seed);
        let shares = [(0.04, 0.0), (0.2, 0.0), (0.0, 0.2), (0.04, 0.1)];
        let &(busy_names, stall) = shares.choose(dice).expect("there are shares");
        script.scenario.conditions.scratch_buckets = 8 * dice.random_range(0..2);
        let store = &mut script.faults.store;
        (store.busy_names, store.stall) = (busy_names, store.stall.max(stall));
        store.busy_rate = script.scenario.conditions.link / dice.random_range(2.0..40.0);
        store.stall_time = Duration::from_secs(dice.random_range(5..=30));
        script
    }
}
