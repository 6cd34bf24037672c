//! Drivers give way to workers. Both take slots of one quota, and only workers end a job.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::SILENT;

/// How long a job is starved before its standby leaves, and before its other driver should.
const STARVATION: (Duration, Duration) = (SILENT, Duration::from_secs(30));
/// How long that standby's slot is left to workers, unless the quota has room again.
const RESPITE: Duration = Duration::from_secs(30);

/// Whether one more relay's driver beside so many `others` leaves half the `quota` free.
pub fn has_room(others: u32, quota: u32) -> bool {
    others < quota / 2
}

/// What the [queue](crate::queue) leaves a relay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Room {
    /// There is no queue to tell.
    #[default]
    Unknown,
    /// Slots for both its drivers.
    Both,
    /// A slot for one, while its job waits for its turn.
    One,
    /// None, since the drivers of earlier jobs take half the quota.
    Neither,
}

impl Room {
    /// Whether it has no slot for a standby.
    pub fn lacks_standby(self) -> bool {
        matches!(self, Self::One | Self::Neither)
    }
}

/// How far a relay is in the way of workers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crowding {
    /// What the queue leaves it.
    pub room: Room,
    /// For how long the quota has allowed its job no worker, since it last got on.
    starved: Duration,
    respite: Duration,
}

impl Crowding {
    /// Takes in that `time` has passed, and to how many workers the quota has `held` the job, if it has.
    pub fn pass(&mut self, time: Duration, held: Option<u32>) {
        self.respite = held.map_or(Duration::ZERO, |_| self.respite.saturating_sub(time));
        if held == Some(0) {
            self.starved = self.starved.saturating_add(time);
            if self.starved >= STARVATION.0 {
                self.respite = RESPITE;
            }
        }
    }

    /// Takes in that the job has got on.
    pub fn note_progress(&mut self) {
        self.starved = Duration::ZERO;
    }

    /// Whether the relay is to do without a standby.
    pub fn spares_standby(&self) -> bool {
        self.room.lacks_standby() || !self.respite.is_zero()
    }

    /// Whether a laptop that watches it is to drive in its place. If the queue shows room, it is not drivers
    /// that fill the quota.
    pub fn lacks_room(&self) -> bool {
        self.room == Room::Neither || self.room == Room::Unknown && self.starved >= STARVATION.1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_standby_stays_away_only_while_the_quota_holds_its_job_back() {
        let mut crowding = Crowding::default();
        for (held, is_spared) in [(Some(0), true), (Some(1), true), (None, false)] {
            crowding.pass(SILENT, held);
            assert_eq!(crowding.spares_standby(), is_spared);
        }
    }

    #[test]
    fn a_starved_job_stays_in_the_cloud_if_the_queue_shows_room() {
        for (room, moves) in [(Room::Both, false), (Room::Unknown, true)] {
            let mut crowding = Crowding {
                room,
                ..Crowding::default()
            };
            crowding.pass(STARVATION.1, Some(0));
            assert_eq!(crowding.lacks_room(), moves);
        }
    }
}
