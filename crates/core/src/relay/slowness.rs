//! Telling a slow store from a dead driver.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{BEAT, LOST, SILENT};

/// A write that takes no longer than this is not slow.
const USUAL: Duration = BEAT.saturating_mul(2);
/// The most that is supposed with no write to show it.
const MOST_SUPPOSED: Duration = Duration::from_secs(30);

/// How much longer than usual a driver's writes have lately taken.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Slowness(Duration);

impl Slowness {
    /// That of one write, which has taken so much `time`.
    pub fn of(time: Duration) -> Self {
        Self(time.saturating_sub(USUAL))
    }

    /// Takes in a write that `took` so long. It grows by steps, since one long wait may have been an outage.
    pub fn note(&mut self, took: Duration) {
        self.0 = (Self::of(took).0).clamp(self.0.saturating_sub(BEAT), self.0.saturating_add(LOST));
    }

    /// Takes in that a driver has fallen silent after its first write, which could not say how long it would take.
    pub fn suppose(&mut self) {
        self.0 = self
            .0
            .saturating_add(SILENT / 2)
            .min(MOST_SUPPOSED)
            .max(self.0);
    }

    /// The silence that says as much as the `usual` one does where writes are quick.
    pub fn stretch(self, usual: Duration) -> Duration {
        usual.saturating_add(self.0.saturating_mul(2))
    }
}
