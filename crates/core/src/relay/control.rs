//! The control record of an OUTPUT: whether a relay is to run there, and the limits of its job.
//!
//! The record is only ever replaced on the condition that it is unchanged. So commands take effect one after
//! another, and at most one relay is told to run. Each method here is one such change, and may be repeated,
//! since the reply to a write can be lost.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Version;
use crate::names::JobId;
use crate::table::BadRowLimit;

/// The record lists the latest so many cancelled relays, and so many commands that have detached.
const MOST_LISTED: usize = 16;

/// `--max-cost`, `--workers` and `--max-bad-rows`, where they are given.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bounds {
    /// The most that the job may cost.
    pub dollars: Option<f64>,
    /// The most workers at once.
    pub workers: Option<u32>,
    /// The most rows that may be set aside.
    pub bad_rows: Option<BadRowLimit>,
}

impl Bounds {
    /// These bounds, with the `standing` ones wherever they name none.
    #[must_use]
    pub fn or(self, standing: Self) -> Self {
        Self {
            dollars: self.dollars.or(standing.dollars),
            workers: self.workers.or(standing.workers),
            bad_rows: self.bad_rows.or(standing.bad_rows),
        }
    }

    /// The options that give these bounds, and are not among those of the `other`.
    pub fn options_beyond(self, other: Self) -> Vec<String> {
        let options = |it: Self| {
            let dollars = it.dollars.map(|it| format!("--max-cost {it}"));
            let workers = it.workers.map(|it| format!("--workers {it}"));
            let bad_rows = it.bad_rows.map(|it| format!("--max-bad-rows {it}"));
            [dollars, workers, bad_rows].into_iter().flatten()
        };
        Vec::from_iter(options(self).filter(|own| options(other).all(|it| it != *own)))
    }
}

/// What commands have told the drivers of one OUTPUT. `B` is the command that a relay carries out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Control<B> {
    /// Rises with each write, so that no two have one ETag.
    pub revision: u32,
    /// The limits.
    pub terms: Terms,
    /// The latest relay.
    pub relay: Option<Order<B>>,
    /// The relays that `cancel` has stopped before they had a job. A job that one of them stores later is void.
    pub cancelled: Vec<u32>,
}

/// The order that has opened a relay.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Order<B> {
    /// The relay's name.
    pub id: u32,
    /// The command that has given the order.
    pub command: u32,
    /// What that command asks.
    pub brief: B,
    /// Why the relay is not to run, if it is not. It never runs again.
    pub stop: Option<Stop>,
}

/// Why a relay has been stopped.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Stop {
    /// A command has left. Any other that still watches opens the next relay.
    Withdrawn,
    /// The job is known to have cost the first of these, and silent drivers may have spent the rest of its limit, the second.
    Spent(f64, f64),
}

/// The part of the record that can change while a relay runs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Terms {
    /// The limits that drivers keep to.
    pub bounds: Bounds,
    /// Rises whenever those limits are set.
    pub number: u32,
    /// The job whose every driver they bind. Until there is one, they bind only the relay's.
    pub job: Option<JobId>,
    /// How often a command has joined the relay.
    pub joins: u32,
    /// The commands that count on the relay to go on without them.
    pub detached: Vec<u32>,
    /// The bulletin that had fallen silent when watchers made the `calls`.
    silent: Option<Version>,
    /// The command that made each call for a driver, and the Unix time of that.
    calls: Vec<(u32, Duration)>,
}

impl Terms {
    /// Whether the relay is to go on with nobody watching.
    pub fn is_detached(&self) -> bool {
        !self.detached.is_empty()
    }

    /// The calls for a driver that have been made since the bulletin of this `version`.
    pub fn calls_since(&self, version: Option<Version>) -> &[(u32, Duration)] {
        match self.silent == version {
            true => &self.calls,
            false => &[],
        }
    }

    /// Adds a `call`, unless another has been made beyond the `known` ones. So one watcher calls for all.
    pub fn claim_call(
        &mut self,
        silent: Option<Version>,
        known: usize,
        call: (u32, Duration),
    ) -> bool {
        let is_free = self.calls_since(silent).len() == known;
        if is_free {
            self.calls.truncate(known);
            self.calls.push(call);
            self.silent = silent;
        }
        is_free
    }

    /// Makes `bounds` the limits of `job`.
    pub fn limit(&mut self, job: JobId, bounds: Bounds) {
        self.number += u32::from(self.bounds != bounds);
        (self.job, self.bounds) = (Some(job), bounds);
    }

    /// The limits of `job`, if these terms have them.
    pub fn bounds_of(&self, job: JobId) -> Option<Bounds> {
        (self.job == Some(job)).then_some(self.bounds)
    }

    /// Takes in a `command` that watches the relay, or that `detaches`.
    pub fn join(&mut self, command: u32, detaches: bool) {
        self.joins += 1;
        if detaches {
            list(&mut self.detached, command);
        }
    }
}

impl<B> Default for Control<B> {
    fn default() -> Self {
        Self {
            revision: 0,
            terms: Terms::default(),
            relay: None,
            cancelled: Vec::new(),
        }
    }
}

impl<B> Control<B> {
    /// The order of the relay that is to run.
    pub fn running(&self) -> Option<&Order<B>> {
        self.relay.as_ref().filter(|it| it.stop.is_none())
    }

    /// Whether that is this `relay`.
    pub fn runs(&self, relay: u32) -> bool {
        self.running().is_some_and(|it| it.id == relay)
    }

    /// Opens the relay of `order`, in place of any that the command has `seen`. Another that runs is left alone.
    pub fn open(
        &mut self,
        order: Order<B>,
        seen: Option<u32>,
        bounds: Bounds,
        detaches: bool,
    ) -> bool {
        let is_done = self.relay.as_ref().is_some_and(|it| it.id == order.id);
        if is_done || self.running().is_some_and(|it| Some(it.id) != seen) {
            return false;
        }
        self.terms = Terms {
            bounds,
            number: self.terms.number + 1,
            detached: Vec::from_iter(detaches.then_some(order.command)),
            ..Terms::default()
        };
        self.relay = Some(order);
        true
    }

    /// Stops this `relay` for a `reason`, if it runs.
    pub fn stop(&mut self, relay: u32, reason: Stop) -> bool {
        let order = (self.relay.as_mut()).filter(|it| it.id == relay && it.stop.is_none());
        order.map(|it| it.stop = Some(reason)).is_some()
    }

    /// Takes back what a `command` has asked of this `relay`, which then stops unless another has detached it.
    pub fn withdraw(&mut self, relay: u32, command: Option<u32>) -> bool {
        let before = self.terms.detached.len();
        if self.runs(relay) {
            self.terms.detached.retain(|it| Some(*it) != command);
        }
        match self.terms.is_detached() {
            true => self.terms.detached.len() < before,
            false => self.stop(relay, Stop::Withdrawn),
        }
    }

    /// Stops this `relay`, and makes void any job that it still begins.
    pub fn cancel(&mut self, relay: u32) -> bool {
        let has_stopped = self.stop(relay, Stop::Withdrawn);
        if has_stopped {
            list(&mut self.cancelled, relay);
        }
        has_stopped
    }
}

fn list(ids: &mut Vec<u32>, id: u32) {
    ids.retain(|it| *it != id);
    ids.push(id);
    ids.drain(..ids.len().saturating_sub(MOST_LISTED));
}

/// What a command does about the relay that it finds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Approach {
    /// It opens its own, since none is of use.
    Open,
    /// It opens its own, once it knows that it may restart the job of the one that runs.
    Replace,
    /// It watches until the relay has a job.
    Await,
    /// It compares its input with the job's, gives that its limits, and watches.
    Join,
}

/// A relay that is to run, as a command sees it.
#[derive(Clone, Copy, Debug)]
pub struct Incumbent {
    /// The job that it works on, or is about to take up.
    pub job: Option<JobId>,
    /// Whether its drivers seem lost.
    pub is_silent: bool,
}

/// How the watch of a relay has ended.
#[derive(Clone, Copy, Debug)]
pub enum Ending {
    /// The relay was stopped.
    Stopped,
    /// The command could start no driver for it.
    Unstarted,
    /// Its job has committed.
    Result {
        /// Whether that is the job with whose input the command has compared its own.
        is_compared: bool,
    },
    /// Its driver has told of an error.
    Failure {
        /// Whether that driver knew of the command, and kept to the limits that it gave.
        has_heard: bool,
        /// Whether the error is about the input of the command that opened the relay.
        is_refusal: bool,
        /// Whether the two commands ask the same.
        is_alike: bool,
    },
}

impl Approach {
    /// Whether the command has a relay of its own.
    pub fn opens(self) -> bool {
        matches!(self, Self::Open | Self::Replace)
    }

    /// Whether the command ends as the relay has. Otherwise it looks at OUTPUT again.
    pub fn shares(self, ending: Ending) -> bool {
        match (self, ending) {
            (_, Ending::Stopped) | (Self::Await, Ending::Result { .. }) => false,
            (Self::Open | Self::Replace, _) | (_, Ending::Unstarted) => true,
            (Self::Join, Ending::Result { is_compared }) => is_compared,
            (
                Self::Join,
                Ending::Failure {
                    has_heard,
                    is_refusal,
                    ..
                },
            ) => has_heard && !is_refusal,
            (
                Self::Await,
                Ending::Failure {
                    has_heard,
                    is_alike,
                    ..
                },
            ) => has_heard && is_alike,
        }
    }

    /// The approach to a `relay`, of a command that has found this unfinished `job` and that `restarts` it or not.
    pub fn to(relay: Option<Incumbent>, job: Option<JobId>, restarts: bool) -> Self {
        match relay {
            Some(relay) if relay.job.is_none() && !relay.is_silent => Self::Await,
            Some(relay) if relay.job.is_some() && relay.job == job => match restarts {
                true => Self::Replace,
                false => Self::Join,
            },
            _ => Self::Open,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open(control: &mut Control<()>, id: u32, seen: Option<u32>, detaches: bool) -> bool {
        let (command, brief, stop) = (id, (), None);
        let order = Order {
            id,
            command,
            brief,
            stop,
        };
        control.open(order, seen, Bounds::default(), detaches)
    }

    #[test]
    fn of_two_commands_that_saw_no_relay_only_the_first_opens_one() {
        let mut control = Control::default();
        assert!(open(&mut control, 1, None, false) && !open(&mut control, 2, None, false));
        assert!(control.runs(1) && open(&mut control, 2, Some(1), false) && !control.runs(1));
    }

    #[test]
    fn a_repeated_order_does_not_undo_a_cancel() {
        let mut control = Control::default();
        assert!(open(&mut control, 1, None, false) && control.cancel(1));
        assert!(!open(&mut control, 1, None, false) && open(&mut control, 2, None, false));
        assert_eq!(control.cancelled, [1]);
    }

    #[test]
    fn a_relay_stops_only_once_every_command_that_detached_it_has_withdrawn() {
        let mut control = Control::default();
        open(&mut control, 1, None, true);
        control.terms.join(2, true);
        for (command, goes_on) in [(None, true), (Some(1), true), (Some(2), false)] {
            control.withdraw(1, command);
            assert_eq!(control.runs(1), goes_on);
        }
    }

    #[test]
    fn one_of_several_watchers_calls_for_a_driver() {
        let (mut terms, silent) = (Terms::default(), Some((7, 1)));
        let mut claim = |silent, known| terms.claim_call(silent, known, Default::default());
        assert!(claim(silent, 0) && !claim(silent, 0) && claim(silent, 1));
        assert!(claim(Some((8, 2)), 0));
    }
}
