//! What drivers in functions have used: one line for each invocation.
//!
//! A line is its driver's own count so far. Lines travel in the relay's records, in sessions and in the
//! page that a driver stores as it leaves. The latest counts, so each is billed once however it came.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::cost::Usage;
use crate::relay::BEAT;

/// How much later than it was due a driver's next line may be seen, if nothing is wrong.
const SLACK: Duration = Duration::from_millis(1500);
/// How long a driver takes to notice that its relay has ended, and to leave.
const LEAVING: Duration = Duration::from_millis(250);

/// The latest line of each driver.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roster(BTreeMap<u32, DriverLine>);

/// What one driver has used, apart from the requests that its session counts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct DriverLine {
    /// The figures.
    pub usage: Usage,
    /// The Unix time of the news that they rest on.
    pub at: Duration,
    /// What has followed.
    pub sequel: Sequel,
    /// The least and the most GB-seconds, if those in `usage` are not its own count.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub range: Option<[f64; 2]>,
}

/// What follows a [`DriverLine`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Sequel {
    /// Its driver meant to go on.
    Runs {
        /// The memory that it is billed for.
        memory_bytes: u64,
        /// The time until its next line.
        pause: Duration,
        /// The time until its limit.
        time_left: Duration,
        /// The time after which it leaves if it can store nothing, under a cost limit.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        outage_wait: Option<Duration>,
    },
    /// It is taken to have been cut off from the store, and those figures go on to its time limit.
    CutOff {
        /// Had it been alive, it would have spoken if the store had answered between these Unix times.
        silence: (Duration, Duration),
        /// What it has used if it was killed instead.
        gb_seconds_if_killed: f64,
    },
    /// It is taken to have ended with those figures.
    Presumed,
    /// It has said that it leaves.
    Left,
}

impl DriverLine {
    /// The line of a command whose `usage` is in no session.
    pub fn apart(usage: Usage) -> Self {
        let (at, sequel) = (Duration::ZERO, Sequel::Left);
        Self {
            usage,
            at,
            sequel,
            range: None,
        }
    }

    /// Whether its driver meant to go on, and its next line is not overdue `now`.
    pub fn is_fresh(&self, now: Duration) -> bool {
        matches!(self.sequel, Sequel::Runs { pause, .. } if now <= self.at.saturating_add(pause).saturating_add(SLACK))
    }

    /// The figures once the driver has run on for `time`, or to its limit.
    fn after(&self, time: Duration) -> Usage {
        let mut usage = self.usage;
        if let Sequel::Runs {
            memory_bytes,
            time_left,
            ..
        } = self.sequel
        {
            usage.add_time(memory_bytes, time.min(time_left).as_secs_f64());
        }
        usage
    }

    /// The likely figures `now`. A silent driver has most likely died before its next line was due.
    fn likely(&self, now: Duration) -> Usage {
        let time = match self.sequel {
            _ if self.is_fresh(now) => now.saturating_sub(self.at),
            Sequel::Runs { pause, .. } => pause / 2,
            _ => Duration::ZERO,
        };
        let mut usage = self.after(time);
        // It looks at the control record, and at the other driver's record.
        usage.requests.get += (2.0 * time.div_duration_f64(BEAT)) as u64;
        usage
    }

    /// The GB-seconds that it has counted itself, and those at its time limit unless it has said that it leaves.
    fn gb_seconds(&self) -> [f64; 2] {
        (self.range).unwrap_or([self.usage, self.after(Duration::MAX)].map(|it| it.gb_seconds))
    }

    fn presumed(&self, usage: Usage, at: Duration) -> Self {
        let (sequel, range) = (Sequel::Presumed, Some(self.gb_seconds()));
        Self {
            usage,
            at,
            sequel,
            range,
        }
    }

    fn supersedes(&self, known: &Self) -> bool {
        let rank = |it: &Self| {
            (
                it.sequel == Sequel::Left,
                it.at,
                it.sequel == Sequel::Presumed,
                matches!(it.sequel, Sequel::CutOff { .. }),
            )
        };
        match (self.sequel, known.sequel) {
            // Its session may have a line that is a moment later than its last bulletin's.
            (Sequel::CutOff { silence, .. }, Sequel::Runs { .. }) => known.at <= silence.0,
            (Sequel::Runs { .. }, Sequel::CutOff { silence, .. }) => self.at > silence.0,
            _ => rank(self) > rank(known),
        }
    }
}

impl Roster {
    /// The line of `driver`.
    pub fn line(&self, driver: u32) -> Option<DriverLine> {
        self.0.get(&driver).copied()
    }

    /// Takes in a `line` of `driver`.
    pub fn hear(&mut self, driver: u32, line: DriverLine) {
        if self
            .line(driver)
            .is_none_or(|known| !known.supersedes(&line))
        {
            self.0.insert(driver, line);
        }
    }

    /// Takes in all the lines of `other`.
    pub fn merge(&mut self, other: &Self) {
        (other.0.iter()).for_each(|(&driver, &line)| self.hear(driver, line));
    }

    /// Drops the lines that add nothing to those that are `stored`.
    pub fn forget(&mut self, stored: &Self) {
        (self.0).retain(|&driver, line| stored.line(driver).is_none_or(|it| line.supersedes(&it)));
    }

    /// Takes in that the drivers which are alive `now` are about to leave.
    pub fn dismiss(&mut self, now: Duration) {
        let end = now + LEAVING;
        for line in self.0.values_mut().filter(|it| it.is_fresh(end)) {
            *line = line.presumed(line.likely(end), end);
        }
    }

    /// Takes in that `driver` has died, and so is not frozen.
    pub fn note_death(&mut self, driver: u32) {
        if let Some(line) = self.line(driver) {
            self.hear(driver, line.presumed(line.likely(Duration::MAX), line.at));
        }
    }

    /// Takes in that no driver has reached the store from `start` until `now`. Those that fell silent
    /// just then were cut off, and any whose time has run out since had no way to say so.
    pub fn note_outage(&mut self, start: Duration, now: Duration) {
        for line in self.0.values_mut() {
            if let Sequel::Runs {
                pause,
                time_left,
                outage_wait,
                ..
            } = line.sequel
                && let time_left = time_left.min(outage_wait.unwrap_or(time_left))
                && line.is_fresh(start)
                && line.at.saturating_add(time_left) <= now
            {
                // Any later line of its own still counts for more.
                let sequel = Sequel::CutOff {
                    silence: (
                        line.at.saturating_add(pause).saturating_add(SLACK),
                        (line.at + time_left).saturating_sub(2 * SLACK),
                    ),
                    gb_seconds_if_killed: line.after(pause / 2).gb_seconds,
                };
                line.range = Some(line.gb_seconds());
                (line.usage, line.sequel) = (line.after(time_left), sequel);
            }
        }
    }

    /// Takes in the Unix `seconds` in which workers have reached the store. A driver that stayed silent
    /// through one of those, or while another driver spoke, was not cut off, but killed.
    pub fn rule_out_outages(&mut self, seconds: &BTreeSet<u64>) {
        self.rule_out_outages_in(seconds);
        self.rule_out_outages_in(&self.0.values().map(|it| it.at.as_secs()).collect());
    }

    fn rule_out_outages_in(&mut self, seconds: &BTreeSet<u64>) {
        for line in self.0.values_mut() {
            if let Sequel::CutOff {
                silence: (start, end),
                gb_seconds_if_killed,
            } = line.sequel
                && let Some(&first) = seconds.range(start.as_secs().saturating_add(1)..).next()
                && first < end.as_secs()
            {
                (line.usage.gb_seconds, line.sequel) = (gb_seconds_if_killed, Sequel::Presumed);
            }
        }
    }

    /// What they have likely used by `now`.
    pub fn likely(&self, now: Duration) -> Usage {
        self.sum(|line| line.likely(now))
    }

    /// The same if every silent one is only frozen, which nothing tells from being dead.
    pub fn most(&self, now: Duration) -> Usage {
        self.sum(|line| line.after(now.saturating_sub(line.at)))
    }

    /// The same if those stay frozen until their time limits.
    pub fn most_if_silent_stay(&self, now: Duration) -> Usage {
        self.sum(|line| match line.is_fresh(now) {
            true => line.after(now.saturating_sub(line.at)),
            false => line.after(Duration::MAX),
        })
    }

    /// The least and the most that they can come to. A driver that is killed, frozen or cut off leaves the same
    /// records, and Lambda tells nobody how an event's invocation has ended.
    pub fn range(&self) -> [Usage; 2] {
        [0, 1].map(|end| {
            self.sum(|line| Usage {
                gb_seconds: line.gb_seconds()[end],
                ..line.usage
            })
        })
    }

    fn sum(&self, figures: impl Fn(&DriverLine) -> Usage) -> Usage {
        let mut usage = Usage::default();
        self.0.values().for_each(|line| usage += figures(line));
        usage
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// A driver of 1 GiB that began at 0, may run for a minute, and last spoke at 10 s.
    fn roster() -> Roster {
        let sequel = Sequel::Runs {
            outage_wait: None,
            memory_bytes: 1 << 30,
            pause: 2 * SECOND,
            time_left: 50 * SECOND,
        };
        Roster([(1, line(10, sequel))].into())
    }

    fn line(seconds: u32, sequel: Sequel) -> DriverLine {
        let (mut usage, at) = (Usage::default(), seconds * SECOND);
        usage.gb_seconds = seconds.into();
        DriverLine {
            usage,
            at,
            sequel,
            range: None,
        }
    }

    #[test]
    fn no_guess_about_a_silent_driver_narrows_its_range() {
        let guesses: [fn(&mut Roster); 4] = [
            |_| {},
            |it| it.dismiss(11 * SECOND),
            |it| it.note_death(1),
            |it| it.note_outage(11 * SECOND, 70 * SECOND),
        ];
        for guess in guesses {
            let mut lines = roster();
            guess(&mut lines);
            assert_eq!(lines.range().map(|it| it.gb_seconds), [10.0, 60.0]);
        }
    }

    #[test]
    fn a_silent_driver_is_billed_as_dead_and_counts_against_the_limit_as_frozen() {
        for (now, likely, most) in [(12, 12.0, 12.0), (40, 11.0, 40.0), (900, 11.0, 60.0)] {
            assert_eq!(roster().likely(now * SECOND).gb_seconds, likely);
            assert_eq!(roster().most(now * SECOND).gb_seconds, most);
        }
    }

    #[test]
    fn a_workers_record_from_amid_its_silence_shows_that_it_was_killed() {
        for (written, billed) in [(12, 60.0), (20, 11.0), (65, 60.0)] {
            let mut lines = roster();
            lines.note_outage(11 * SECOND, 70 * SECOND);
            let earlier = lines.clone();
            lines.rule_out_outages(&[written].into());
            lines.merge(&earlier);
            assert_eq!(lines.likely(100 * SECOND).gb_seconds, billed);
        }
    }

    #[test]
    fn so_does_another_drivers_line() {
        for (spoke, billed) in [(12, 60.0), (20, 11.0), (65, 60.0)] {
            let mut lines = roster();
            lines.note_outage(11 * SECOND, 70 * SECOND);
            lines.hear(2, line(spoke, Sequel::Left));
            lines.rule_out_outages(&BTreeSet::new());
            assert_eq!(lines.line(1).unwrap().usage.gb_seconds, billed);
        }
    }

    #[test]
    fn one_that_an_outage_outlasts_is_billed_to_its_limit_unless_it_has_said_otherwise() {
        for (start, end, billed) in [(11, 70, 60.0), (11, 50, 11.0), (20, 70, 11.0)] {
            let mut lines = roster();
            lines.note_outage(start * SECOND, end * SECOND);
            lines.merge(&roster());
            assert_eq!(lines.likely(100 * SECOND).gb_seconds, billed);
            lines.hear(1, line(30, Sequel::Left));
            assert_eq!(lines.most(100 * SECOND).gb_seconds, 30.0);
        }
    }
}
