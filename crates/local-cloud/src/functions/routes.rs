//! Which launcher a front offers an invocation to. Reads no clock.
//!
//! Every launcher enforces its own even share of the quota, so the fleet's limits hold with no
//! coordinator and under any partition. What a front knows here is only a hint that saves it from
//! asking launchers that would refuse.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use super::admission::share_of;
use super::function::Function;

/// How long a launcher that refused is not asked for the same function. Without
/// this, each retry of a throttled caller
/// would go round the whole fleet.
const AFTER_REFUSAL: Duration = Duration::from_millis(200);
const AFTER_FAILURE: Duration = Duration::from_secs(5);

/// What came of an offer.
#[derive(Clone, Copy)]
pub enum Outcome {
    Ran,
    Refused,
    Unreachable,
}

/// One front's view of the launchers, by their index.
pub struct Routes(Vec<Route>);

struct Route {
    is_own: bool,
    slots: usize,
    offered: usize,
    /// For each function, since one may be scaling up while another has room.
    avoid_until: BTreeMap<Function, Instant>,
}

impl Routes {
    /// `own` is the launcher on the front's machine.
    pub fn new(concurrency: u32, launchers: usize, own: Option<usize>) -> Self {
        let route = |index| Route {
            is_own: own == Some(index),
            slots: share_of(concurrency, index, launchers),
            offered: 0,
            avoid_until: BTreeMap::new(),
        };
        Self((0..launchers).map(route).collect())
    }

    /// Picks the least busy launcher that may have room. Each pick must be settled.
    pub fn pick(&mut self, function: Function, now: Instant) -> Option<usize> {
        let open = |route: &Route| {
            route.offered < route.slots
                && route
                    .avoid_until
                    .get(&function)
                    .is_none_or(|&until| until <= now)
        };
        let candidates = self
            .0
            .iter_mut()
            .enumerate()
            .filter(|(_, route)| open(route));
        // A driver starts its standby through its own machine's front, and the two must not be lost together.
        let is_shunned = |route: &Route| route.is_own && function == Function::Drivers;
        let (index, route) =
            candidates.min_by_key(|(_, route)| (is_shunned(route), route.offered))?;
        route.offered += 1;
        Some(index)
    }

    pub fn settle(&mut self, index: usize, function: Function, outcome: Outcome, now: Instant) {
        let route = &mut self.0[index];
        route.offered -= 1;
        let rest = match outcome {
            Outcome::Ran => return route.avoid_until.clear(),
            Outcome::Refused => AFTER_REFUSAL,
            Outcome::Unreachable => AFTER_FAILURE,
        };
        route.avoid_until.insert(function, now + rest);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: Function = Function::Workers(0);

    fn pick_all(routes: &mut Routes, now: Instant) -> Vec<usize> {
        std::iter::from_fn(|| routes.pick(FIRST, now)).collect()
    }

    #[test]
    fn offers_spread_evenly_up_to_the_quota() {
        assert_eq!(
            pick_all(&mut Routes::new(7, 3, None), Instant::now()),
            [0, 1, 2, 0, 1, 2, 0]
        );
    }

    #[test]
    fn a_dead_launcher_is_skipped_and_tried_again_later() {
        let mut routes = Routes::new(4, 2, None);
        let now = Instant::now();
        assert_eq!(routes.pick(FIRST, now), Some(0));
        routes.settle(0, FIRST, Outcome::Unreachable, now);
        assert_eq!(pick_all(&mut routes, now + AFTER_REFUSAL), [1, 1]);
        assert_eq!(pick_all(&mut routes, now + AFTER_FAILURE), [0, 0]);
    }
}
