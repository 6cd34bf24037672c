//! Whether an invocation may start: the concurrency quota, the warm workers and the scale-up rate.
//! Reads no clock.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use super::function::Function;
use crate::options::FunctionConditions;

/// Which limit turned an invocation away.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Throttle {
    Concurrency,
    ScaleUp,
}

/// One launcher's share of the quota, and its idle workers of type `W`.
pub struct Admission<W> {
    slots: usize,
    running: usize,
    /// Oldest first.
    idle: Vec<(Instant, W)>,
    scale_up: ScaleUp,
}

/// How many new workers each function may start. Lambda refills that allowance continuously, and
/// saves up no more than one period's worth.
pub struct ScaleUp {
    starts_per_period: f64,
    /// What each function that has started a worker had left, and when.
    left: BTreeMap<Function, (f64, Instant)>,
}

impl ScaleUp {
    /// With every function's allowance full.
    pub fn new(starts_per_period: usize) -> Self {
        Self {
            starts_per_period: starts_per_period.max(1) as f64,
            left: BTreeMap::new(),
        }
    }

    /// Takes one start from the allowance of `function`, if there is one.
    pub fn take(&mut self, function: Function, now: Instant) -> bool {
        let most = self.starts_per_period;
        let (left, counted_at) = self.left.entry(function).or_insert((most, now));
        let rest = now - std::mem::replace(counted_at, now);
        *left = most.min(*left + most * rest.div_duration_f64(FunctionConditions::SCALE_UP_PERIOD));
        let may_start = *left >= 1.0;
        *left -= f64::from(may_start);
        may_start
    }
}

/// The part of `total` that falls to the launcher at `index`; the parts add up exactly.
pub fn share_of(total: u32, index: usize, launchers: usize) -> usize {
    (total as usize + launchers - 1 - index) / launchers
}

impl<W> Admission<W> {
    pub fn new(slots: usize, starts_per_period: usize) -> Self {
        Self {
            slots,
            running: 0,
            idle: Vec::new(),
            scale_up: ScaleUp::new(starts_per_period),
        }
    }

    /// Takes a slot, with the most recently used worker that `fits`, or with leave to start a new
    /// one in `function`.
    pub fn admit(
        &mut self,
        function: Function,
        now: Instant,
        fits: impl Fn(&W) -> bool,
    ) -> Result<Option<W>, Throttle> {
        if self.running >= self.slots {
            return Err(Throttle::Concurrency);
        }
        let warm = self
            .idle
            .iter()
            .rposition(|(_, worker)| fits(worker))
            .map(|index| self.idle.remove(index).1);
        if warm.is_none() && !self.scale_up.take(function, now) {
            return Err(Throttle::ScaleUp);
        }
        self.running += 1;
        Ok(warm)
    }

    /// Gives a slot back, with its worker if that is still alive.
    pub fn release(&mut self, now: Instant, worker: Option<W>) {
        self.running -= 1;
        self.idle.extend(worker.map(|worker| (now, worker)));
    }

    /// Removes the workers that have been idle for `limit` or longer.
    pub fn expire(&mut self, now: Instant, limit: Duration) -> Vec<W> {
        let expired = self
            .idle
            .partition_point(|&(since, _)| now - since >= limit);
        self.idle
            .drain(..expired)
            .map(|(_, worker)| worker)
            .collect()
    }

    pub fn running(&self) -> usize {
        self.running
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admit_all(admission: &mut Admission<u32>, now: Instant) -> (usize, Throttle) {
        (0..)
            .find_map(|admitted| {
                Some((
                    admitted,
                    admission.admit(Function::Workers(0), now, |_| true).err()?,
                ))
            })
            .unwrap()
    }

    #[test]
    fn a_thousand_start_at_once_and_a_hundred_a_second_up_to_the_quota() {
        let start = Instant::now() + Duration::from_secs(3600);
        let mut admission = Admission::new(2000, 1000);
        assert_eq!(admit_all(&mut admission, start), (1000, Throttle::ScaleUp));
        assert_eq!(
            admit_all(&mut admission, start + Duration::from_millis(2505)),
            (250, Throttle::ScaleUp)
        );
        assert_eq!(
            admit_all(&mut admission, start + Duration::from_secs(60)),
            (750, Throttle::Concurrency)
        );
    }

    #[test]
    fn warm_workers_need_no_allowance_and_expire() {
        let start = Instant::now();
        let second = Duration::from_secs(1);
        let mut admission = Admission::new(2000, 1000);
        admit_all(&mut admission, start);
        admission.release(start, Some(1));
        admission.release(start, Some(2));
        assert_eq!(
            admission.admit(Function::Workers(0), start, |_| true),
            Ok(Some(2))
        );
        admission.release(start + second, Some(2));
        assert_eq!(admission.expire(start + 2 * second, 2 * second), [1]);
    }

    #[test]
    fn the_launchers_shares_make_up_the_quota() {
        for (quota, launchers) in [(2000, 1), (2000, 16), (2000, 997), (3, 10), (0, 4)] {
            assert_eq!(
                (0..launchers)
                    .map(|index| share_of(quota, index, launchers))
                    .sum::<usize>(),
                quota as usize
            );
        }
    }
}
