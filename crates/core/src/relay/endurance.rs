//! The limits on time and cost that hold for a relay, however many drivers it has.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{
    DRIVER_SLOTS, LONGEST_LIFE, LOST, SILENCE_SHARE, Slowness, Terms, Version, WINDING_UP,
    affordable_time, dollars,
};
use crate::attempts::Roster;
use crate::cost::{Architecture, Prices};

/// Fewer shifts in a row may gain nothing by bad luck, or in a long commit.
const MOST_IDLE_SHIFTS: u32 = 3;
/// The share of what is left of a cost limit that drivers spend on waiting out one outage.
const OUTAGE_SHARE: f64 = 0.1;
/// The same if no laptop would start others after it.
const DETACHED_OUTAGE_SHARE: f64 = 0.5;

/// The longest that Lambda lets a driver run.
const LONGEST_INVOCATION: Duration = Duration::from_secs(900);

/// What a relay has lived through. A driver's own patience begins anew with its shift, so this is
/// what ends a relay whose drivers get nowhere.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Endurance {
    /// The time of all its shifts.
    life: Duration,
    /// The most work that has been seen done.
    done_bytes: u64,
    /// The most [revisits](crate::attempts::AttemptTable::revisits) that have been.
    revisits: u32,
    /// The time since either grew.
    idle: Duration,
    /// The shifts that have begun since.
    idle_shifts: u32,
    /// The job's last bill. There is news of that only while workers run.
    billed_dollars: f64,
    /// What silent drivers may add to it.
    feared_dollars: f64,
    /// And those that a later driver has found silent.
    silent_dollars: f64,
    /// The time since.
    unbilled: Duration,
    /// For how long the services have failed the job, if its driver has said that they do.
    outage: Option<Duration>,
}

/// Why a relay may not go on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Exhaustion {
    /// It has reached its [`LONGEST_LIFE`].
    Old,
    /// So many drivers in a row have gained nothing, in so much time.
    Idle(u32, Duration),
    /// The job has cost the first of these, and its limit is the second.
    Dear(f64, f64),
}

impl Endurance {
    /// That of a new relay, at a job that has cost so many `dollars`.
    pub fn having_cost(dollars: f64) -> Self {
        Self {
            billed_dollars: dollars,
            ..Self::default()
        }
    }

    /// Takes in that a driver has taken the duty, after so much `silence` of the one before.
    pub fn begin_shift(&mut self, silence: Duration) {
        self.idle_shifts = self.idle_shifts.saturating_add(1);
        self.pass(silence.min(LOST));
    }

    /// Takes in that the next driver is of another kind, which the wasted shifts say nothing of.
    pub fn begin_relief(&mut self) {
        self.idle_shifts = 0;
    }

    /// Takes in that `time` has passed on duty.
    pub fn pass(&mut self, time: Duration) {
        self.life = self.life.saturating_add(time);
        self.unbilled = self.unbilled.saturating_add(time);
        self.idle = self.idle.saturating_add(time);
        self.outage = self.outage.map(|it| it.saturating_add(time));
    }

    /// Takes in for how long the services have failed the driver's present run, if they do.
    pub fn note_outage(&mut self, outage: Option<Duration>) {
        self.outage = outage;
    }

    /// How much of the job's patience has been spent.
    pub fn outage(&self) -> Option<Duration> {
        self.outage
    }

    /// Takes in the job's progress. To wait for its turn behind other jobs is not to be idle.
    pub fn note(&mut self, done_bytes: u64, is_queued: bool) {
        if done_bytes > self.done_bytes || is_queued {
            (self.idle, self.idle_shifts) = (Duration::ZERO, 0);
        }
        self.done_bytes = self.done_bytes.max(done_bytes);
    }

    /// Takes in how many repairs and checks have been done.
    pub fn note_revisits(&mut self, revisits: u32) {
        if revisits > self.revisits {
            (self.idle, self.idle_shifts, self.revisits) = (Duration::ZERO, 0, revisits);
        }
    }

    /// Takes in that the job has cost so many `dollars`, and that more are `feared`.
    pub fn note_bill(&mut self, dollars: f64, feared: f64) {
        (self.feared_dollars, self.silent_dollars) = (feared, 0.0);
        (self.billed_dollars, self.unbilled) = (dollars, Duration::ZERO);
    }

    /// Takes in the `drivers` that one finds as it takes the duty `now`. It may freeze too before it has a bill.
    pub fn note_drivers(&mut self, drivers: &Roster, now: Duration) {
        let most = drivers.most_if_silent_stay(now);
        let unseen =
            Prices::lambda(Architecture::X86_64).dollars(&most.without(drivers.likely(now)));
        self.silent_dollars = self.silent_dollars.max(unseen);
    }

    /// What the job has cost.
    pub fn dollars(&self) -> f64 {
        self.billed_dollars + dollars(self.unbilled)
    }

    /// Whether the drivers alone are about to take the job past its `limit`, in a store of this `slowness`. While
    /// the bill is fresh that is for the scheduler to say, which also stops the workers.
    pub fn overspending(&self, limit: Option<f64>, slowness: Slowness) -> Option<Exhaustion> {
        let is_near = |limit: &f64| {
            let feared = self.feared_dollars + self.silent_dollars.min(limit * SILENCE_SHARE);
            let stopping = dollars(LOST + slowness.stopping_time());
            self.unbilled > LOST && self.dollars() + feared + stopping > *limit
        };
        Some(Exhaustion::Dear(self.dollars(), limit.filter(is_near)?))
    }

    /// The job's known cost and its limit, if these `terms` forbid a watcher to call another driver `now`. The bulletin
    /// of this `version` has been `silent` for so long, and none of the drivers that were called since has written.
    pub fn forbids_call(
        mut self,
        terms: &Terms,
        version: Option<Version>,
        silent: Duration,
        now: Duration,
    ) -> Option<(f64, f64)> {
        let (calls, limit) = (terms.calls_since(version), terms.bounds.dollars?);
        let wait = self.outage_wait(terms)?.min(LONGEST_INVOCATION);
        let unheard = calls
            .iter()
            .map(|(_, at)| now.saturating_sub(*at).min(wait));
        let known = self.dollars();
        self.pass(silent.min(wait) + unheard.sum::<Duration>() / DRIVER_SLOTS);
        // The next may be as unlucky, and then leaves after that wait.
        let next = dollars(wait) / f64::from(DRIVER_SLOTS);
        let is_near = !calls.is_empty() && self.dollars() + self.feared_dollars + next > limit;
        is_near.then_some((known, limit))
    }

    /// How long a driver stays while it can store nothing, if these `terms` have a cost limit.
    pub fn outage_wait(&self, terms: &Terms) -> Option<Duration> {
        let share = match terms.is_detached() {
            true => DETACHED_OUTAGE_SHARE,
            false => OUTAGE_SHARE,
        };
        Some(affordable_time((terms.bounds.dollars? - self.dollars()) * share).max(WINDING_UP))
    }

    /// Whether enough shifts in a row have been wasted to end the relay, if the present one is too.
    pub fn is_at_stake(&self) -> bool {
        self.idle_shifts >= MOST_IDLE_SHIFTS
    }

    /// Why a relay with this `patience` must end now, if it must.
    pub fn exhaustion(&self, patience: Duration) -> Option<Exhaustion> {
        let wasted_shifts = self.idle_shifts.saturating_sub(1);
        let is_stuck = wasted_shifts >= MOST_IDLE_SHIFTS && self.idle >= patience;
        match self.life >= LONGEST_LIFE {
            true => Some(Exhaustion::Old),
            false => is_stuck.then_some(Exhaustion::Idle(wasted_shifts, self.idle)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_relay_ends_only_after_both_its_patience_and_three_wasted_shifts() {
        let mut endurance = Endurance::default();
        let mut shift = |done_bytes, is_queued| {
            endurance.begin_shift(Duration::ZERO);
            let verdicts = [10, 70].map(|patience| endurance.exhaustion(patience * SECOND));
            endurance.pass(20 * SECOND);
            endurance.note(done_bytes, is_queued);
            verdicts.map(|it| it.is_some())
        };
        // Work that is lost and done again is no progress.
        for done_bytes in [5, 4, 5, 5] {
            assert_eq!(shift(done_bytes, false), [false, false]);
        }
        assert_eq!(shift(5, false), [true, false]);
        assert_eq!(shift(5, true), [true, true]);
        assert_eq!(shift(5, false), [false, false]);
    }

    #[test]
    fn a_relay_that_makes_progress_ends_at_its_longest_life() {
        let mut endurance = Endurance::default();
        // The time in which all its drivers were lost cost nothing.
        endurance.begin_shift(LONGEST_LIFE);
        assert_eq!(endurance.exhaustion(SECOND), None);
        endurance.pass(LONGEST_LIFE);
        endurance.note(1, true);
        assert_eq!(endurance.exhaustion(Duration::MAX), Some(Exhaustion::Old));
    }
}
