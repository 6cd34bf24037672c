//! The rules of a *relay*: the drivers in functions that work in one OUTPUT, one after another.
//!
//! One of them is *on duty*, and another *stands by*. The time for which one is on duty is its *shift*.

mod control;
mod crowding;
mod endurance;
mod silence;

use std::time::Duration;

pub use control::{Approach, Bounds, Control, Ending, Incumbent, Order, Stop, Terms};
pub use crowding::{Crowding, Room, has_room};
pub use endurance::{Endurance, Exhaustion};
use serde::{Deserialize, Serialize};
pub use silence::{Moment, Silence, Slowness, Version};

use crate::cost::{Architecture, Prices, Requests, Usage};
use crate::functions::DRIVER_MEMORY_MIB;

/// The slots of the quota that a relay takes.
pub const DRIVER_SLOTS: u32 = 2;
/// The slots that the workers of a lone job leave free. One more lets the next job's driver start, and so join the queue.
pub const RESERVED_SLOTS: u32 = DRIVER_SLOTS + 1;
/// Under a smaller quota those slots would slow a job by more than an eighth.
pub const LEAST_QUOTA: u32 = 16;
/// Under a smaller quota, a command looks for [room](has_room) before it starts a relay.
pub const ROOMY_QUOTA: u32 = 256;
/// How long a relay lasts at most.
pub const LONGEST_LIFE: Duration = Duration::from_secs(12 * 3600);

/// How often the driver on duty rewrites its bulletin, and others read it.
pub const BEAT: Duration = Duration::from_millis(500);
/// How often the driver on duty rewrites it while drivers keep dying, since any write may be its last.
pub const WARY_BEAT: Duration = Duration::from_secs(2);
/// How often the standby rewrites its own record.
pub const STANDBY_BEAT: Duration = Duration::from_secs(2);
/// For how long after it has sent a write of its record a driver may invoke workers.
pub const TERM: Duration = Duration::from_secs(5);
/// The silence after which a driver is replaced. Beyond the term, that allows for a worker's first record,
/// and for the store's clock, which tells only whole seconds.
pub const SILENT: Duration = Duration::from_secs(7);
/// The silence after which no standby is left to take over.
pub const LOST: Duration = Duration::from_secs(10);

/// How long a relay may go on once its job is at its cost limit, if its driver dies just then. The limit
/// keeps back what that costs.
pub const WINDING_UP: Duration = LOST.saturating_mul(2);

/// The most of a cost limit that is kept back for silent drivers, which may be frozen until their time limits.
/// It leaves a job its forecast under the limit that errors advise.
pub const SILENCE_SHARE: f64 = 0.2;

/// So many deaths of drivers within so much time leave a job hardly moving. Each costs it 4 to 10 s, and the
/// replies of all its running workers.
const TOO_MANY_DEATHS: (usize, Duration) = (3, Duration::from_secs(40));

/// A handover begins this long before a driver's time limit, or a quarter of that limit if less.
const LONGEST_HANDOVER: Duration = Duration::from_secs(60);

/// An invocation of a driver by its watcher, which hears if it dies. The next of a chain is made
/// [`TAKEOVER`](crate::tuning::TAKEOVER) after the death of the last, and so need wait for no silence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    /// The Unix time of the chain's first.
    pub chain: Duration,
    /// How many have come before it.
    pub number: u32,
}

impl Call {
    /// Whether the driver that was started by `other`, or else by no call, is known to be dead.
    pub fn outlives(self, other: Option<Self>) -> bool {
        other.is_some_and(|it| it.chain == self.chain && it.number < self.number)
    }

    /// The call that follows the death of this one's driver.
    #[must_use]
    pub fn next(self) -> Self {
        let number = self.number + 1;
        Self { number, ..self }
    }
}

/// The ages at which a driver makes way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timetable {
    /// If it stands by, it leaves. So the next to come is young enough to be worth handing over to.
    pub retires: Duration,
    /// If it is on duty, it hands over as soon as another stands by.
    pub hands_over: Duration,
    /// It gives up the duty even if none does, while it can still save its session.
    pub resigns: Duration,
    /// It stops waiting for a successor, which may need its slot.
    pub leaves: Duration,
    /// The time that it has left when it is due to hand over.
    pub notice: Duration,
}

impl Timetable {
    /// That of a driver which may run for `limit`.
    pub fn new(limit: Duration) -> Self {
        let handover = LONGEST_HANDOVER.min(limit / 4);
        Self {
            retires: limit - handover * 2,
            hands_over: limit - handover,
            resigns: limit - handover / 3,
            leaves: limit - handover / 15,
            notice: handover,
        }
    }

    /// For how long before a handover the standby reads ahead.
    pub fn preparation(&self) -> Duration {
        self.notice / 4
    }
}

/// The time between the bulletins of a driver that has been `on_duty` for so long, after so many `deaths` in a row.
pub fn beat(deaths: u32, on_duty: Duration) -> Duration {
    match deaths >= 2 && on_duty < 3 * LOST {
        true => WARY_BEAT,
        false => BEAT,
    }
}

/// Whether a job would be better off under another kind of driver `now`, after `deaths` at these times.
pub fn keep_dying(deaths: &[Duration], now: Duration) -> bool {
    let (count, time) = TOO_MANY_DEATHS;
    let latest = deaths
        .len()
        .checked_sub(count)
        .map(|first| &deaths[first..]);
    latest.is_some_and(|it| it[count - 1] < it[0] + time && now < it[count - 1] + time)
}

/// What a relay is expected to use in so many `seconds`, beyond what any driver does.
pub fn expected_usage(seconds: f64) -> Usage {
    let times = |period: Duration| (seconds / period.as_secs_f64()).ceil() as u64;
    let mut usage = Usage {
        requests: Requests {
            // Each driver looks at the control record, and at the other's record.
            get: 4 * times(BEAT),
            put: times(BEAT) + times(STANDBY_BEAT),
            ..Requests::default()
        },
        invocations: DRIVER_SLOTS.into(),
        ..Usage::default()
    };
    usage.add_time(u64::from(DRIVER_SLOTS) * (DRIVER_MEMORY_MIB << 20), seconds);
    usage
}

/// What a relay costs in so much `time`, at the dearer processor's prices.
pub fn dollars(time: Duration) -> f64 {
    Prices::lambda(Architecture::X86_64).dollars(&expected_usage(time.as_secs_f64()))
}

/// For how long a `sum` of dollars pays for one.
fn affordable_time(sum: f64) -> Duration {
    LONGEST_LIFE.mul_f64((sum / dollars(LONGEST_LIFE)).clamp(0.0, 1.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_standby_that_is_handed_the_duty_has_time_to_hand_it_on() {
        for limit in [1, 30, 240, 900].map(Duration::from_secs) {
            let times = Timetable::new(limit);
            let ages = [times.retires, times.hands_over, times.resigns, times.leaves];
            assert!(ages.is_sorted() && times.leaves < limit, "{times:?}");
            assert!(times.hands_over - times.retires >= limit - times.hands_over);
        }
    }
}
