//! The wait for new workers. A warm one serves only work of its own size, so a pass that changes
//! the size has to wait again.

use std::collections::BTreeMap;

use crate::platform::Platform;

/// The workers that a job has started so far.
pub(super) struct ScaleUp<'a> {
    platform: &'a Platform,
    /// How many there are of each size.
    warm: BTreeMap<u64, f64>,
}

impl<'a> ScaleUp<'a> {
    pub fn new(platform: &'a Platform) -> Self {
        Self {
            platform,
            warm: BTreeMap::new(),
        }
    }

    /// Starts `workers` of `billed_bytes` at `start_s`, and returns how late the average one is.
    pub fn delay_s(&mut self, billed_bytes: u64, workers: f64, start_s: f64) -> f64 {
        let burst = f64::from(self.platform.burst_workers);
        let per_s = self.platform.new_workers_per_s;
        let started: f64 = self.warm.values().sum();
        let allowed = (burst + start_s * per_s - started).clamp(0.0, burst);
        let warm = self.warm.entry(billed_bytes).or_default();
        let late = (workers - *warm - allowed).max(0.0);
        *warm = warm.max(workers);
        late * (late / per_s / 2.0) / workers
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_new_size_waits_and_the_allowance_comes_back_with_time() {
        let platform = Platform::lambda(2000, 2 << 30, 900.0);
        let mut scale_up = ScaleUp::new(&platform);
        assert_eq!(scale_up.delay_s(1, 2000.0, 0.0), 2.5);
        assert_eq!(scale_up.delay_s(1, 2000.0, 10.0), 0.0);
        assert_eq!(scale_up.delay_s(2, 1000.0, 10.0), 5.0);
        assert_eq!(scale_up.delay_s(3, 1000.0, 60.0), 0.0);
    }
}
