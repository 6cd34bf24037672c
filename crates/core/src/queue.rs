//! The queue in which the jobs of one deployment take turns at its quota.
//!
//! Jobs that share the quota evenly all end late. So each driver keeps a [`QueueEntry`] in the store,
//! reads the others', and works out its own [`Turn`]. The job with the least work left goes first,
//! and each takes the slots that those before it do not want.
//!
//! A relay's standby is part of its job's turn, so a job that only waits holds one slot, for its driver. The
//! last relay of the queue keeps its standby, and stands by for those that have none.
//!
//! The queue is advice. Lambda enforces the quota, and no result depends on an entry.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::names::JobId;
use crate::relay::{Room, has_room};

/// The folder of the entries, in the first scratch bucket.
pub const QUEUE: &str = "_queue/";

/// A second of work left counts for as much as this many seconds of age. So a job is passed only by
/// those that come within 32 times its own length after it, and none starves.
const AGEING: f64 = 16.0;

/// The last relays of the queue keep their standbys while they wait: one for each so many slots of the quota.
const SLOTS_PER_WAITING_STANDBY: u32 = 32;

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

impl Need {
    /// Whether it is a job whose drivers are in functions.
    pub fn is_relayed_job(&self) -> bool {
        self.has_relay && !self.is_call
    }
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
    pub fn turn<'a>(&'a self, others: impl IntoIterator<Item = &'a Self>, quota: u32) -> Turn {
        let (all, place) = self.among(others);
        let others = all.iter().filter(|it| it.job != self.job);
        Turn {
            slots: deal(&all, quota)[place].workers,
            taken: (others.map(|it| it.need.running)).fold(0, u32::saturating_add),
            ahead: all[..place].iter().map(|it| it.output.clone()).collect(),
        }
    }

    /// What the `others` leave of `quota` for this job's drivers.
    pub fn room<'a>(&'a self, others: impl IntoIterator<Item = &'a Self>, quota: u32) -> Room {
        let (all, place) = self.among(others);
        let arrival = |it: &Self| ((it.since * 1e3).round(), it.job.0);
        let is_earlier = |it: &&&Self| it.need.is_relayed_job() && arrival(it) < arrival(self);
        if !has_room(all.iter().filter(is_earlier).count() as u32, quota) {
            Room::Neither
        } else if deal(&all, quota)[place].has_standby {
            Room::Both
        } else {
            Room::One
        }
    }

    /// Whether no relay of the `others` is behind this job. The last relay outlasts the rest, even one whose
    /// driver has died, since it waits for that one's entry to lapse.
    pub fn is_last_relay<'a>(&'a self, others: impl IntoIterator<Item = &'a Self>) -> bool {
        let (all, place) = self.among(others);
        all.iter().rposition(|it| it.need.is_relayed_job()) == Some(place)
    }

    /// The whole queue in its order, and this job's place there.
    fn among<'a>(&'a self, others: impl IntoIterator<Item = &'a Self>) -> (Vec<&'a Self>, usize) {
        let mut all = Vec::from_iter(others.into_iter().filter(|it| it.job != self.job));
        all.sort_by(|a, b| a.order(b));
        let place = all.partition_point(|it| it.order(self).is_lt());
        all.insert(place, self);
        (all, place)
    }
}

/// What one job gets of the quota, beside a slot for its cloud driver.
struct Share {
    workers: u32,
    has_standby: bool,
}

/// Deals `quota` out to the jobs of a `queue`, in order. The first may always run a worker.
fn deal(queue: &[&QueueEntry], quota: u32) -> Vec<Share> {
    let count = |is: fn(&Need) -> bool| queue.iter().filter(|it| is(&it.need)).count() as u32;
    let (drivers, mut relays_left) = (count(|it| it.has_relay), count(Need::is_relayed_job));
    let waiting_standbys = relays_left.min((quota / SLOTS_PER_WAITING_STANDBY).max(1));
    // One more slot lets the next job's driver start, or a successor.
    let reserved = drivers + waiting_standbys + drivers.min(1);
    let mut free = quota.saturating_sub(reserved).max(1);
    let share = |QueueEntry { need, .. }: &&QueueEntry| {
        let is_relay = need.is_relayed_job();
        let is_among_last = is_relay && relays_left <= waiting_standbys;
        relays_left -= u32::from(is_relay);
        let takes_standby = is_relay && !is_among_last && free > 1;
        let workers = free - u32::from(takes_standby);
        free = workers.saturating_sub(need.wanted);
        Share {
            workers,
            has_standby: is_among_last || takes_standby,
        }
    };
    queue.iter().map(share).collect()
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

    fn relays(count: u8, wanted: u32) -> Vec<QueueEntry> {
        let mut entries = Vec::from_iter((0..count).map(|it| entry(it, it.into(), 1.0, wanted)));
        entries.iter_mut().for_each(|it| it.need.has_relay = true);
        entries
    }

    #[test]
    fn a_relay_that_waits_holds_one_slot_and_the_last_stands_by_for_it() {
        let entries = relays(17, 10);
        let shares = |entries: &[QueueEntry]| {
            let share = |it: &QueueEntry| (it.turn(entries, 32).slots, it.room(entries, 32));
            Vec::from_iter(entries.iter().map(share))
        };
        let mut expected = vec![(13, Room::Both), (2, Room::Both)];
        expected.extend([(0, Room::One); 13]);
        expected.push((0, Room::Both));
        assert_eq!(shares(&entries[..16]), expected);
        assert_eq!(shares(&entries)[16], (0, Room::Neither));
        let is_last = |it: &&QueueEntry| it.is_last_relay(&entries);
        assert!(entries.iter().filter(is_last).eq(&entries[16..]));
    }

    #[test]
    fn all_slots_but_one_go_to_drivers_that_run_or_to_workers() {
        for (count, quota) in [(1, 16), (8, 16), (16, 32), (16, 1000), (128, 256)] {
            let entries = relays(count, quota);
            let used = |it: &QueueEntry| {
                let drivers = 1 + u32::from(it.room(&entries, quota) == Room::Both);
                drivers + it.turn(&entries, quota).slots
            };
            assert_eq!(entries.iter().map(used).sum::<u32>(), quota - 1);
        }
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
