//! How many workers may run.
//!
//! The account's quota may be shared with other jobs, so it is found as TCP finds a window: back off to what is
//! running at a refusal, then probe upwards. A few slots are kept spare, so that what a failed worker leaves is taken
//! up at once, and not after everything else.

use crate::platform::Platform;

/// How long the window stays put after a refusal or a probe.
const PROBE_S: f64 = 0.25;
/// The first probe after a refusal is this small a part of the quota. Each later one is twice the last.
const PROBE_PARTS: u32 = 256;
/// How long a job takes to count the whole quota as its own again, and the least part that it counts on.
const RECLAIM_S: f64 = 300.0;
const LEAST_SHARE: f64 = 0.125;

#[derive(Debug)]
pub(super) struct Slots {
    platform: Platform,
    most: u32,
    window: u32,
    probe: u32,
    next_probe_s: f64,
    /// When other jobs were last seen to hold part of the quota, and how many workers this one had then.
    crowded: Option<(f64, u32)>,
    paused_until_s: f64,
}

impl Slots {
    pub fn new(platform: &Platform, workers: u32) -> Self {
        let most = workers.min(platform.concurrency).max(1);
        Self {
            platform: *platform,
            most,
            window: most,
            probe: 1,
            next_probe_s: 0.0,
            crowded: None,
            paused_until_s: 0.0,
        }
    }

    /// How many workers new work can be spread over.
    pub fn usable(&self) -> u32 {
        let busy = Platform::busy_workers(self.most);
        if self.crowded.is_some() {
            busy.min(self.window + self.window / 4 + 1)
        } else {
            busy
        }
    }

    /// This job's part of the quota. Slots that others leave free for a moment are not taken for its own at once.
    pub fn share(&self, now_s: f64) -> f64 {
        let share = |(at_s, running): (f64, u32)| {
            f64::from(running) / f64::from(self.most) + (now_s - at_s) / RECLAIM_S
        };
        self.crowded.map_or(1.0, share).clamp(LEAST_SHARE, 1.0)
    }

    /// When there can be `count` workers.
    pub fn scaled_up_s(&self, count: u32) -> f64 {
        f64::from(count.saturating_sub(self.platform.burst_workers))
            / self.platform.new_workers_per_s
    }

    /// Whether another worker may start beside those `running`.
    pub fn has_room(&mut self, now_s: f64, running: u32) -> bool {
        if running >= self.window && now_s >= self.next_probe_s {
            self.window = self.window.saturating_add(self.probe).min(self.most);
            self.probe = self.probe.saturating_mul(2);
            self.next_probe_s = now_s + PROBE_S;
        }
        running < self.window && now_s >= self.paused_until_s.max(self.scaled_up_s(running + 1))
    }

    /// Whether all slots beside those `running` are spare.
    pub fn are_spare(&self, running: u32) -> bool {
        running >= Platform::busy_workers(self.most)
    }

    pub fn handle_refusal(&mut self, now_s: f64, running: u32) {
        // An early refusal may only mean that the function scales up a little later than this clock says.
        if now_s > self.scaled_up_s(running + self.most / 8) {
            self.crowded = Some((now_s, running));
        }
        self.window = self.window.min(running);
        self.probe = (self.most / PROBE_PARTS).max(1);
        self.next_probe_s = now_s + PROBE_S;
    }

    /// The functions did not answer. Asking again at once would only spin.
    pub fn handle_failure(&mut self, now_s: f64) {
        self.paused_until_s = now_s + PROBE_S;
    }
}
