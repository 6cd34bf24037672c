//! Counting the requests that the store serves and refuses, from what workers report.

use std::time::Duration;

use super::Tuning;
use crate::report::Report;

/// Requests of one kind.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Outcomes {
    pub served: f64,
    pub refused: f64,
}

/// How the store treats the job's writes.
#[derive(Debug, Default)]
pub(super) struct Writes {
    recent: Outcomes,
    worst_share: f64,
    updated: Duration,
}

impl Outcomes {
    pub fn total(self) -> f64 {
        self.served + self.refused
    }

    pub fn refused_share(self) -> f64 {
        self.refused / self.total().max(1.0)
    }

    /// Of those that the `background` share of refusals lets through, the share that were refused.
    pub fn refused_beyond(self, background: f64) -> f64 {
        (self.refused_share() - background) / (1.0 - background).max(0.01)
    }

    /// Whether these recent reads are of a store that is serving all that it can.
    pub fn show_overload(self, background: f64, tuning: &Tuning) -> bool {
        self.total() >= tuning.recent_reads / 2.0
            && self.refused_beyond(background) > tuning.overloaded
    }

    /// Adds `more`, after scaling down what there was to a total of `most`.
    pub fn add_keeping(&mut self, most: f64, more: Self) {
        let keep = if self.total() > most {
            most / self.total()
        } else {
            1.0
        };
        self.served = self.served * keep + more.served;
        self.refused = self.refused * keep + more.refused;
    }
}

impl Writes {
    pub fn add(&mut self, now: Duration, writes: Outcomes, tuning: &Tuning) {
        let age = now.saturating_sub(std::mem::replace(&mut self.updated, now));
        let weight = |half_life| 0.5_f64.powf(age.div_duration_f64(half_life));
        let kept = self.recent.total().min(tuning.recent_writes) * weight(tuning.writes_half_life);
        self.recent.add_keeping(kept, writes);
        self.worst_share *= weight(tuning.worst_half_life);
        if self.recent.total() >= tuning.least_sample {
            self.worst_share = self.worst_share.max(self.refused_share());
        }
    }

    /// The share that is being refused now.
    pub fn refused_share(&self) -> f64 {
        self.recent.refused_share()
    }

    /// The largest share that has been refused in the last few minutes.
    pub fn worst_share(&self) -> f64 {
        self.worst_share
    }
}

/// The reads and the writes that a worker made between two of its reports.
pub(super) fn requests_between(earlier: &Report, later: &Report) -> (Outcomes, Outcomes) {
    let added = |count: fn(&Report) -> u64| count(later).saturating_sub(count(earlier)) as f64;
    let reads = Outcomes {
        served: added(|report| report.usage.requests.get + report.usage.requests.list),
        refused: added(|report| report.usage.throttled.saturating_sub(report.refused_writes)),
    };
    let writes = Outcomes {
        served: added(|report| report.usage.requests.put),
        refused: added(|report| report.refused_writes),
    };
    (reads, writes)
}

#[cfg(test)]
mod tests {
    use super::super::testing::TUNING;
    use super::*;

    #[test]
    fn a_few_clean_writes_end_a_storm_but_its_worst_is_remembered() {
        let outcomes = |served, refused| Outcomes { served, refused };
        let mut writes = Writes::default();
        writes.add(Duration::ZERO, outcomes(200.0, 800.0), &TUNING);
        assert_eq!(writes.refused_share(), 0.8);
        writes.add(Duration::from_secs(15), outcomes(3.0, 0.0), &TUNING);
        assert!(writes.refused_share() < 0.1);
        assert!(writes.worst_share() > 0.7);
    }
}
