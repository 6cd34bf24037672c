//! Telling a dead driver from a slow store.
//!
//! A record is *silent* from the answer of the first look that found it as it is, until the latest such look was
//! sent. It has surely stood for that long, however slow the looks were. But a slow or failing store holds up the
//! record's writer too. So a silence counts only once the observer has itself stored records in it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{BEAT, LOST, SILENT};

/// A write that takes no longer than this is not slow.
const USUAL: Duration = BEAT.saturating_mul(2);
/// The most that is supposed with no write to show it.
const MOST_SUPPOSED: Duration = Duration::from_secs(30);
/// The first of these writes may have been under way as the silence began, or have waited out an outage.
const OWN_WRITES: u64 = 2;
/// The requests that a relay makes one after another, from its decision to stop until its last driver has left.
const REQUESTS_TO_STOP: u32 = 6;

/// A record's writer, and the number of that write.
pub type Version = (u32, u64);

/// A time by an observer's two clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Moment {
    /// The time since any fixed moment.
    pub time: Duration,
    /// How many of the observer's own writes the store has confirmed.
    pub writes: u64,
}

/// For how long a record has been seen not to change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Silence {
    last: Option<Version>,
    /// When the first look that found that version was answered.
    since: Moment,
    /// When the latest was sent.
    until: Moment,
    /// How old the record was at that first look, if the store has said.
    age: Duration,
}

impl Silence {
    /// The silence of a record whose `version` the store says to be of this `age`, `now`.
    pub fn of(version: Option<Version>, age: Duration, now: Moment) -> Self {
        Self {
            last: version,
            since: now,
            until: now,
            age,
        }
    }

    /// Takes in a look that has found this `version`, and says whether that is new.
    pub fn look(&mut self, version: Option<Version>, sent: Moment, answered: Moment) -> bool {
        let is_new = version != self.last;
        match is_new {
            true => *self = Self::of(version, Duration::ZERO, answered),
            false => self.until = sent,
        }
        is_new
    }

    /// The time for which the record has surely stood.
    pub fn length(&self) -> Duration {
        self.age + self.until.time.saturating_sub(self.since.time)
    }

    /// Whether the record was as old as `limit` when it was first seen, or has stood for that long although the store
    /// has taken the observer's writes.
    pub fn outlasts(&self, limit: Duration) -> bool {
        let has_written = self.until.writes >= self.since.writes + OWN_WRITES;
        self.age >= limit || self.length() >= limit && has_written
    }
}

/// How much longer than usual a driver's writes have lately taken.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Slowness(Duration);

impl Slowness {
    /// Takes in a write that `took` so long. It grows by steps, since one long wait may have been an outage.
    pub fn note(&mut self, took: Duration) {
        let (least, most) = (self.0.saturating_sub(BEAT), self.0.saturating_add(LOST));
        self.0 = took.saturating_sub(USUAL).clamp(least, most);
    }

    /// Takes in that a driver has fallen silent after its first write, which could not say how long it would take.
    pub fn suppose(&mut self) {
        self.0 = (self.0.saturating_add(SILENT / 2).min(MOST_SUPPOSED)).max(self.0);
    }

    /// How much longer than usual one request takes.
    pub fn lag(self) -> Duration {
        self.0
    }

    /// The silence that says as much as the `usual` one does where writes are quick.
    pub fn stretch(self, usual: Duration) -> Duration {
        usual.saturating_add(self.0.saturating_mul(2))
    }

    /// How much longer than usual a relay takes to stop.
    pub fn stopping_time(self) -> Duration {
        self.0.saturating_mul(REQUESTS_TO_STOP)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64, writes: u64) -> Moment {
        let time = Duration::from_secs(seconds);
        Moment { time, writes }
    }

    #[test]
    fn an_outage_between_two_looks_is_no_silence_of_the_writer() {
        let mut silence = Silence::of(Some((1, 1)), Duration::ZERO, at(0, 0));
        silence.look(Some((1, 1)), at(1, 0), at(60, 1));
        silence.look(Some((1, 1)), at(61, 1), at(61, 1));
        assert!(!silence.outlasts(SILENT));
        assert!(silence.look(Some((1, 2)), at(62, 2), at(62, 2)));
        silence.look(Some((1, 2)), at(68, 5), at(68, 5));
        assert!(!silence.outlasts(SILENT));
        silence.look(Some((1, 2)), at(69, 5), at(69, 5));
        assert!(silence.outlasts(SILENT));
    }

    #[test]
    fn the_time_of_slow_looks_counts_but_for_the_first_and_the_last() {
        let mut silence = Silence::default();
        for look in 0..5 {
            silence.look(Some((1, 1)), at(8 * look, 0), at(8 * look + 8, 0));
        }
        assert_eq!(silence.length(), Duration::from_secs(24));
    }
}
