//! Drivers give way to workers. Both take slots of one quota, and only workers end a job.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{DRIVER_SLOTS, SILENT};

/// How long a job is starved before its standby leaves, and before its other driver should.
const STARVATION: (Duration, Duration) = (SILENT, Duration::from_secs(30));
/// How long that standby's slot is left to workers.
const RESPITE: Duration = Duration::from_secs(30);

/// Whether one more relay beside so many `others` leaves half the `quota` to workers.
pub fn has_room(others: u32, quota: u32) -> bool {
    (others + 1) * DRIVER_SLOTS <= quota / 2
}

/// How far a relay is in the way of workers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crowding {
    /// Whether the relays that came before it in the queue leave no [room](has_room) for it.
    pub is_surplus: bool,
    /// For how long the quota has allowed its job no worker, since it last got on.
    starved: Duration,
    respite: Duration,
}

impl Crowding {
    /// Takes in that `time` has passed, in which the job was `starved` or was not.
    pub fn pass(&mut self, time: Duration, starved: bool) {
        self.respite = self.respite.saturating_sub(time);
        if starved {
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
        self.is_surplus || !self.respite.is_zero()
    }

    /// Whether a laptop that watches it is to drive in its place.
    pub fn lacks_room(&self) -> bool {
        self.is_surplus || self.starved >= STARVATION.1
    }

    /// Whether there is nothing to tell.
    pub fn is_clear(&self) -> bool {
        *self == Self::default()
    }
}
