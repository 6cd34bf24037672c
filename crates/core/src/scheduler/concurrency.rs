//! Concurrency: how many workers may run.
//!
//! The queue says how much of the account's quota other jobs leave. What it does not know of is found
//! by probing: back off to what is running at a refusal, then try for more. A few slots are kept
//! spare, so that what a failed worker leaves is taken up at once.

use std::collections::BTreeMap;
use std::time::Duration;

use tracing::debug;

use super::Tuning;
use crate::attempts::{Attempt, AttemptTable};
use crate::platform::Platform;
use crate::queue::Turn;
use crate::step::Step;

#[derive(Debug)]
pub(super) struct Concurrency {
    tuning: Tuning,
    platform: Platform,
    /// The least of the quota and the user's limit.
    most: u32,
    /// How many of those the queue leaves this job.
    allowed: u32,
    /// The OUTPUTs of the jobs before it there.
    ahead: Vec<String>,
    /// Until when other jobs of the queue are taken to have workers.
    shared_until: Duration,
    limit: u32,
    probe: u32,
    next_probe: Duration,
    /// When others were last seen to hold part of the quota, and how many workers this job had.
    crowded: Option<(Duration, u32)>,
    paused_until: Duration,
    /// The sizes of worker that have been asked for, and when each first was.
    sizes: BTreeMap<u64, Duration>,
    began: Duration,
    /// How many times slower than planned the workers' processors are, if they have been the limit.
    slowness: f64,
}

impl Concurrency {
    pub fn new(platform: &Platform, workers: u32, tuning: Tuning) -> Self {
        let most = workers.min(platform.concurrency).max(1);
        Self {
            tuning,
            platform: *platform,
            most,
            allowed: most,
            ahead: Vec::new(),
            shared_until: Duration::ZERO,
            limit: most,
            probe: 1,
            next_probe: Duration::ZERO,
            crowded: None,
            paused_until: Duration::ZERO,
            sizes: BTreeMap::new(),
            began: Duration::ZERO,
            slowness: 1.0,
        }
    }

    /// Takes in that the run begins `now`, and the function with it begins to scale up.
    pub fn begin(&mut self, now: Duration) {
        self.began = now;
    }

    /// Takes in that workers of these `sizes` are running `now`, so the function has scaled up to them.
    pub fn note_warm(&mut self, now: Duration, sizes: impl Iterator<Item = u64>) {
        let (mut counts, mut all) = (BTreeMap::new(), 0);
        sizes.for_each(|size| *counts.entry(size).or_insert(0) += 1);
        for (size, count) in counts {
            let since = now.saturating_sub(self.scale_up_time(count));
            self.sizes.entry(size).or_insert(since);
            all += count;
        }
        self.began = self.began.min(now.saturating_sub(self.scale_up_time(all)));
    }

    /// Takes in the job's `turn` in the queue.
    pub fn set_turn(&mut self, now: Duration, turn: &Turn) {
        self.allowed = turn.slots.min(self.most);
        self.ahead.clone_from(&turn.ahead);
        if turn.taken > 0 {
            self.shared_until = now + 2 * self.tuning.probe_period;
        }
    }

    /// Whether other jobs of the queue have workers.
    pub fn is_shared(&self, now: Duration) -> bool {
        now < self.shared_until
    }

    /// The most workers that the job would run if it were alone.
    pub fn most(&self) -> u32 {
        self.most
    }

    /// Whether the queue leaves the job no slot at all.
    pub fn is_waiting(&self) -> bool {
        self.allowed == 0
    }

    /// The jobs before this one, if they leave it no slot for new work beside those `running`.
    pub fn held_by(&self, running: u32) -> &[String] {
        match self.allowed < self.most && self.only_spares_left(running) {
            true => &self.ahead,
            false => &[],
        }
    }

    /// How many slots are free beside those `running`.
    pub fn free(&self, running: u32) -> u32 {
        self.most.saturating_sub(running)
    }

    /// How many workers new work can be spread over. Beside other jobs, that is a quarter more than
    /// this one has, since it keeps probing for more.
    pub fn usable(&self) -> u32 {
        let busy = Platform::busy_workers(self.most);
        match self.crowded {
            Some(_) => busy.min(self.limit + self.limit / 4 + 1),
            None => busy,
        }
    }

    /// This job's part of the quota. Slots that others leave free for a moment do not count.
    pub fn share(&self, now: Duration) -> f64 {
        self.crowded.map_or(1.0, |(at, running)| {
            let reclaimed = now.saturating_sub(at).div_duration_f64(self.tuning.reclaim);
            (f64::from(running) / f64::from(self.most) + reclaimed).min(1.0)
        })
    }

    /// Whether others hold slots that this job wants.
    pub fn is_limiting(&self, now: Duration) -> bool {
        self.crowded
            .is_some_and(|(at, _)| now < at + 8 * self.tuning.probe_period)
    }

    /// The size of the workers that are invoked for `step`.
    pub fn size_of(&self, step: &Step) -> u64 {
        let memory_bytes = step.memory_bytes.unwrap_or(self.platform.memory_bytes);
        (self.platform).billed_bytes(memory_bytes.max(self.processor_bytes(step)))
    }

    /// The size of worker that `step` needs for its processor.
    pub fn processor_bytes(&self, step: &Step) -> u64 {
        ((step.processor_bytes as f64 * self.slowness) as u64).min(self.platform.memory_bytes)
    }

    /// Takes in that the workers' processors are so many times slower than planned.
    pub fn set_slowness(&mut self, slowness: f64) {
        self.slowness = slowness.max(self.slowness);
    }

    /// When the function will have scaled up to `count` workers of `size`, as seen from `now`.
    pub fn scaled_up_at(&self, now: Duration, size: u64, count: u32) -> Duration {
        *self.sizes.get(&size).unwrap_or(&now) + self.scale_up_time(count)
    }

    /// Whether the function can have another worker of the size for `step`, beside those in `table`.
    /// Invocations that it refuses would hold up the others on the driver's link.
    pub fn has_worker(&self, now: Duration, step: &Step, table: &AttemptTable) -> bool {
        let size = self.size_of(step);
        let has = |running: usize| now >= self.scaled_up_at(now, size, running as u32 + 1);
        let alike = |attempt: &&Attempt| attempt.launch.memory_bytes == size;
        has(table.open.len()) || has(table.open.values().filter(alike).count())
    }

    fn scale_up_time(&self, count: u32) -> Duration {
        let beyond_burst = count.saturating_sub(self.platform.burst_workers);
        Duration::from_secs_f64(f64::from(beyond_burst) / self.platform.new_workers_per_s)
    }

    /// Whether another worker may start beside those `running`.
    pub fn has_room(&mut self, now: Duration, running: u32) -> bool {
        if running >= self.limit && now >= self.next_probe {
            self.limit = self.limit.saturating_add(self.probe).min(self.most);
            self.probe = self.probe.saturating_mul(2);
            self.next_probe = now + self.tuning.probe_period;
        }
        let scaled_up = self.began + self.scale_up_time(running + 1);
        running < self.limit.min(self.allowed) && now >= self.paused_until.max(scaled_up)
    }

    /// Whether all slots beside those `running` are spare.
    pub fn only_spares_left(&self, running: u32) -> bool {
        running >= Platform::busy_workers(self.allowed)
    }

    /// Takes in that a worker of `size` starts. A new size has no warm workers, so the function must
    /// scale up again.
    pub fn on_start(&mut self, now: Duration, size: u64) {
        self.sizes.entry(size).or_insert(now);
    }

    /// Takes in that an invocation was refused, with others `running`.
    pub fn on_refusal(&mut self, now: Duration, running: u32) {
        // An early refusal may only mean that the function scales up a little late: by an
        // eighth of its workers at most. Jobs of the queue soon make way, and the workers that they
        // leave warm may be of other sizes.
        let resized = *self.sizes.values().max().unwrap_or(&self.began);
        if now > resized.max(self.shared_until) + self.scale_up_time(running + self.most / 8) {
            self.crowded = Some((now, running));
        }
        if running < self.limit {
            debug!(running, "the concurrency quota is used up");
        }
        self.limit = self.limit.min(running);
        self.probe = (self.most / self.tuning.probe_parts).max(1);
        self.next_probe = now + self.tuning.probe_period;
    }

    /// Takes in that the functions did not answer. Asking again at once would only spin.
    pub fn on_failure(&mut self, now: Duration) {
        self.paused_until = now + self.tuning.probe_period;
    }

    pub fn assert_invariants(&self) {
        assert!(
            self.limit <= self.most,
            "probing has passed the job's limit"
        );
        assert!(self.probe > 0, "the limit could never rise again");
        assert!((1..=self.most).contains(&self.usable()));
    }
}

#[cfg(test)]
mod tests {
    use super::super::testing::TUNING;
    use super::*;

    fn concurrency(quota: u32, workers: u32) -> Concurrency {
        Concurrency::new(&Platform::lambda(quota, 2 << 30, 900.0), workers, TUNING)
    }

    /// How many workers it lets start at `now`.
    fn filled(concurrency: &mut Concurrency, now: Duration) -> u32 {
        (0..)
            .find(|&running| !concurrency.has_room(now, running))
            .unwrap()
    }

    #[test]
    fn it_keeps_to_the_lesser_of_the_quota_and_the_users_limit() {
        assert_eq!(filled(&mut concurrency(100, 8), Duration::ZERO), 8);
        assert_eq!(filled(&mut concurrency(8, 100), Duration::ZERO), 8);
    }

    #[test]
    fn it_grows_no_faster_than_the_function_scales_up() {
        let mut concurrency = concurrency(2000, 2000);
        assert_eq!(filled(&mut concurrency, Duration::ZERO), 1000);
        assert_eq!(filled(&mut concurrency, Duration::from_secs(5)), 1500);
    }

    #[test]
    fn a_refusal_while_a_new_size_scales_up_is_no_sign_of_other_jobs() {
        let mut concurrency = concurrency(2000, 2000);
        let resized = Duration::from_secs(100);
        concurrency.on_start(resized, 512 << 20);
        concurrency.on_refusal(resized + Duration::from_secs(5), 1500);
        assert_eq!(concurrency.usable(), Platform::busy_workers(2000));

        let later = resized + Duration::from_secs(20);
        concurrency.on_start(later, 512 << 20);
        concurrency.on_refusal(later, 1500);
        assert!(concurrency.is_limiting(later));
    }

    #[test]
    fn it_keeps_to_its_turn_and_takes_the_queues_workers_for_no_crowd() {
        let mut concurrency = concurrency(100, 100);
        let now = Duration::from_secs(60);
        let turn = Turn {
            slots: 30,
            taken: 90,
            ahead: vec!["first".to_owned()],
        };
        concurrency.set_turn(now, &turn);
        assert_eq!(filled(&mut concurrency, now), 30);
        assert_eq!(concurrency.held_by(30), ["first"]);
        concurrency.on_refusal(now, 10);
        assert_eq!(concurrency.usable(), Platform::busy_workers(100));
    }

    #[test]
    fn it_backs_off_at_a_refusal_and_then_probes_ever_faster() {
        let mut concurrency = concurrency(100, 100);
        let refused = Duration::from_secs(1);
        concurrency.on_refusal(refused, 25);
        assert!(concurrency.is_limiting(refused));
        assert_eq!(concurrency.share(refused), 0.25);
        let limits = [0, 1, 2, 3]
            .map(|probes| filled(&mut concurrency, refused + TUNING.probe_period * probes));
        assert_eq!(limits, [25, 26, 28, 32]);
        assert_eq!(concurrency.share(refused + TUNING.reclaim), 1.0);
    }
}
