//! The queue in which the jobs of one deployment take turns at its quota.
//!
//! Jobs that share the quota evenly all end late. So each driver keeps a [`QueueEntry`] in the store,
//! reads the others', and works out its own [`Turn`]. The job with the least work left goes first,
//! and each takes the slots that those before it do not want.
//!
//! The queue is advice. Lambda enforces the quota, and no result depends on an entry.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::names::JobId;
use crate::relay::reserved_slots;

/// The folder of the entries, in the first scratch bucket.
pub const QUEUE: &str = "_queue/";

/// A second of work left counts for as much as this many seconds of age. So a job is passed only by
/// those that come within 32 times its own length after it, and none starves.
const AGEING: f64 = 16.0;

/// What a job's driver tells the others.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct QueueEntry {
    /// The job.
    pub job: JobId,
    /// Its OUTPUT.
    pub output: String,
    /// When its driver joined the queue, in Unix seconds.
    pub since: f64,
    /// What it asks of the quota.
    #[serde(flatten)]
    pub need: Need,
}

/// What a job asks of the quota.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Need {
    /// How long the work that it has left would take the whole quota, in seconds.
    pub work_s: f64,
    /// How many slots it can use.
    pub wanted: u32,
    /// How many it has.
    pub running: u32,
    /// Whether its drivers take slots too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_relay: bool,
    /// Whether it is no job, but a command whose cloud driver the quota has refused.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_call: bool,
}

/// What the queue leaves one job.
#[derive(Clone, Debug, PartialEq)]
pub struct Turn {
    /// How many workers it may run.
    pub slots: u32,
    /// How many workers the other jobs run.
    pub taken: u32,
    /// The OUTPUTs of the jobs before it, in order.
    pub ahead: Vec<String>,
}

impl QueueEntry {
    /// The name of the entry of `job`.
    pub fn name(job: JobId) -> String {
        format!("{QUEUE}{job}.json")
    }

    /// The order of the queue, on which all who read the same entries agree.
    pub fn order(&self, other: &Self) -> Ordering {
        (self.rank().total_cmp(&other.rank())).then(self.job.0.cmp(&other.job.0))
    }

    /// The work is rounded up to a power of two. Otherwise jobs of about one size would keep passing
    /// each other, since each knows the others' progress a little late. The time is rounded to a
    /// millisecond, since its last digit may be read back changed, and two jobs that tie would then
    /// each wait for the other.
    fn rank(&self) -> f64 {
        let work_s = (self.need.work_s.ceil() as u32).checked_next_power_of_two();
        (self.since * 1e3).round() / 1e3 + AGEING * f64::from(work_s.unwrap_or(u32::MAX))
    }

    /// This job's turn at a `quota`, beside the `others` whose drivers are at work.
    pub fn turn<'a>(&self, others: impl IntoIterator<Item = &'a Self>, quota: u32) -> Turn {
        let mut others = Vec::from_iter(others.into_iter().filter(|it| it.job != self.job));
        others.sort_by(|a, b| a.order(b));
        let ahead = &others[..others.partition_point(|it| it.order(self).is_lt())];
        let sum = |entries: &[&Self], count: fn(&Need) -> u32| {
            (entries.iter().map(|it| count(&it.need))).fold(0, u32::saturating_add)
        };
        let relays = others.iter().chain([&self]).filter(|it| it.need.has_relay);
        let for_workers = (quota.saturating_sub(reserved_slots(relays.count() as u32))).max(1);
        Turn {
            slots: for_workers.saturating_sub(sum(ahead, |need| need.wanted)),
            taken: sum(&others, |need| need.running),
            ahead: ahead.iter().map(|it| it.output.clone()).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const QUOTA: u32 = 100;

    fn entry(number: u8, since: f64, work_s: f64, wanted: u32) -> QueueEntry {
        QueueEntry {
            job: JobId([number; 6]),
            output: number.to_string(),
            since,
            need: Need {
                work_s,
                wanted,
                ..Need::default()
            },
        }
    }

    fn slots(entries: &[QueueEntry]) -> Vec<u32> {
        (entries.iter().map(|it| it.turn(entries, QUOTA).slots)).collect()
    }

    #[test]
    fn every_job_leaves_room_for_all_relays_and_for_the_next_driver() {
        let mut entries = [0, 1, 2].map(|number| entry(number, number.into(), 1.0, 60));
        assert_eq!(slots(&entries), [100, 40, 0]);
        (entries[1].need.has_relay, entries[2].need.has_relay) = (true, true);
        assert_eq!(slots(&entries), [95, 35, 0]);
    }

    #[test]
    fn the_least_work_goes_first_and_the_next_takes_the_rest() {
        let entries = [
            entry(0, 0.0, 200.0, 100),
            entry(1, 1.0, 50.0, 100),
            entry(2, 2.0, 3.0, 30),
        ];
        assert_eq!(slots(&entries), [0, 70, 100]);
        assert_eq!(entries[0].turn(&entries, QUOTA).ahead, ["2", "1"]);
    }

    #[test]
    fn one_of_two_jobs_that_tie_goes_first_though_each_reads_the_other_from_json() {
        let entries = [0, 1].map(|number| entry(number, 1_800_000_135.771_000_1, 1.0, QUOTA));
        let stored = serde_json::to_vec(&entries).unwrap();
        let read: Vec<QueueEntry> = serde_json::from_slice(&stored).unwrap();
        assert_eq!(entries.map(|it| it.turn(&read, QUOTA).slots), [QUOTA, 0]);
    }

    #[test]
    fn jobs_of_about_one_size_go_in_the_order_of_their_arrival() {
        let entries = [entry(1, 0.0, 200.0, 100), entry(0, 0.1, 190.0, 100)];
        assert_eq!(slots(&entries), [100, 0]);
    }

    #[test]
    fn a_job_that_has_waited_long_enough_is_passed_by_nobody() {
        let beside = |since| slots(&[entry(0, 0.0, 130.0, 100), entry(1, since, 0.0, 100)]);
        assert_eq!(beside(1000.0), [0, 100]);
        assert_eq!(beside(32.0 * 130.0), [100, 0]);
    }

    #[test]
    fn whatever_entries_say_one_job_may_run_and_the_quota_is_not_overdrawn() {
        let mut dice = SmallRng::seed_from_u64(0);
        let times = [0.0, 1.0, 100.0, -5.0, 1e300, f64::INFINITY, f64::NAN];
        for _ in 0..2000 {
            let entries = Vec::from_iter((0..dice.random_range(1..6)).map(|number| {
                let [since, work_s] = [0; 2].map(|_| times[dice.random_range(0..times.len())]);
                let wanted = [0, 30, QUOTA, u32::MAX][dice.random_range(0..4)];
                entry(number, since, work_s, wanted)
            }));
            let slots = slots(&entries);
            let used = slots.iter().zip(&entries);
            let used: u32 = used.map(|(slots, it)| it.need.wanted.min(*slots)).sum();
            assert!(slots.contains(&QUOTA) && used <= QUOTA, "{entries:?}");
        }
    }
}
