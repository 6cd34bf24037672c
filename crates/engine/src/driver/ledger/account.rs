//! One session's bill, settled from the records of its workers.
//!
//! A driver that is killed or interrupted leaves workers that run on. What they use is in their
//! records and nowhere else.

use std::collections::BTreeMap;
use std::time::Duration;

use skysort_core::cost::{Bill, InputReads, Usage};
use skysort_core::formats::session::{AttemptEntry, Fate, Session};
use skysort_core::names::DUPLICATE_SUFFIX;
use skysort_core::report::Report;
use skysort_core::tuning::VANISHED;

use super::estimate::{Peers, pause_s, reported, silence_s};

/// A driver saves its session every 2 s. This allows for two missed saves, and for the store's
/// clock, which tells only whole seconds.
const DRIVER_SILENCE: Duration = Duration::from_secs(7);

/// An attempt's ticket and copy.
pub(super) type AttemptId = (u64, u8);

/// What the records are read for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    /// To know the bill so far. A live driver's word is taken for workers that are many.
    Look,
    /// To keep what they say, since they are about to be deleted, which stops their workers.
    Archive,
}

/// A worker's record.
pub(super) struct WorkerRecord<'a> {
    pub id: AttemptId,
    pub report: &'a Report,
    /// How long ago it was written.
    pub age: Duration,
}

/// One session, with all its attempts.
#[derive(Clone, Debug)]
pub(in crate::driver) struct Account {
    pub id: u32,
    session: Session,
    /// How long ago the session was saved.
    age: Duration,
    attempts: BTreeMap<AttemptId, AttemptEntry>,
    /// The attempts that records have added or corrected.
    pub amended: Vec<AttemptEntry>,
    /// How many of its workers may still be running.
    pub running: u32,
    /// What those have yet to cost.
    pub pending_dollars: f64,
}

impl Account {
    pub fn new<'a>(
        id: u32,
        mut session: Session,
        age: Duration,
        paged: impl Iterator<Item = &'a AttemptEntry>,
    ) -> Self {
        let mut attempts = BTreeMap::new();
        // Version 0.1 did not number its attempts.
        let is_numbered = session.driver_usage.is_some();
        for (attempt, place) in std::mem::take(&mut session.attempts).into_iter().zip(0..) {
            let ticket = if is_numbered { attempt.ticket } else { place };
            attempts.insert((ticket, attempt.copy), attempt);
        }
        for attempt in paged {
            let id = (attempt.ticket, attempt.copy);
            if attempts
                .get(&id)
                .is_none_or(|known| attempt.supersedes(known))
            {
                attempts.insert(id, attempt.clone());
            }
        }
        Self {
            id,
            session,
            age,
            attempts,
            amended: Vec::new(),
            running: 0,
            pending_dollars: 0.0,
        }
    }

    /// How long ago its driver was last heard from, unless it has ended.
    pub fn silence(&self) -> Option<Duration> {
        (!self.session.ended).then_some(self.age)
    }

    /// Whether its driver is at work.
    pub fn is_live(&self) -> bool {
        self.silence().is_some_and(|age| age < DRIVER_SILENCE)
    }

    pub fn bill(&self) -> Bill {
        let prices = self.session.prices.unwrap_or_default();
        prices.bill(self.session.usage, self.session.input)
    }

    pub fn into_session(self) -> Session {
        Session {
            attempts: self.attempts.into_values().collect(),
            ..self.session
        }
    }

    /// The names of the records of its attempts that are `wanted`, within their folder.
    pub fn record_names(&self, wanted: impl Fn(&AttemptEntry) -> bool) -> Vec<String> {
        let name = |attempt: &AttemptEntry| {
            let suffix = DUPLICATE_SUFFIX.repeat(attempt.copy.into());
            format!("{:08x}-{:08}{suffix}", self.id, attempt.ticket)
        };
        self.attempts
            .values()
            .filter(|it| wanted(it))
            .map(name)
            .collect()
    }

    /// Whether the record of attempt `id` could tell anything new.
    pub(super) fn wants(&self, id: AttemptId, purpose: Purpose) -> bool {
        let (_, copy) = id;
        match self.attempts.get(&id) {
            Some(attempt) => attempt.estimated,
            None => copy > 0 || !self.is_trusted(purpose),
        }
    }

    /// Takes in the records that it [`wants`](Self::wants).
    pub(super) fn settle(&mut self, records: &[WorkerRecord], purpose: Purpose) {
        let Some(driver_usage) = self.session.driver_usage else {
            return;
        };
        let mut peers = Peers::default();
        self.attempts.values().for_each(|known| peers.add(known));
        let mut heard = Vec::new();
        for record in records {
            let Some(launch) = record.report.launch else {
                continue;
            };
            let known = self.attempts.get(&record.id).cloned();
            let known = known.unwrap_or_else(|| AttemptEntry {
                copy: record.id.1,
                ..launch.into()
            });
            let latest = reported(&known, record.report);
            peers.add(&latest);
            heard.push((record, f64::from(launch.lease_s), known, latest));
        }
        // How long ago each worker that may be running was last heard of.
        let mut silences = BTreeMap::new();
        for (id, known) in self.attempts.iter().filter(|(_, it)| may_be_running(it)) {
            let before_s = self.session.seconds - f64::from(known.end_s);
            silences.insert(*id, self.age.as_secs_f64() + before_s.max(0.0));
        }
        for (record, lease_s, known, mut latest) in heard {
            silences.remove(&record.id);
            if latest.estimated {
                let age_s = record.age.as_secs_f64();
                if may_be_running(&known) {
                    silences.insert(record.id, age_s);
                }
                let is_fresh = age_s < silence_s(&latest, lease_s);
                let recorded_s = f64::from(latest.billed_s);
                // The driver's figure is older than the record if it did not see the death.
                let is_timed = known.fate == Fate::Lost && known.billed_s >= latest.billed_s;
                let seconds = match purpose {
                    _ if is_timed => f64::from(known.billed_s),
                    Purpose::Archive if is_fresh => recorded_s + pause_s(&latest, lease_s),
                    _ => recorded_s + pause_s(&latest, lease_s) / 2.0,
                };
                latest = peers.after(&latest, seconds, is_timed);
                if !is_fresh {
                    latest.fate = Fate::Lost;
                }
            }
            if self.attempts.insert(record.id, latest.clone()).as_ref() != Some(&latest) {
                self.amended.push(latest);
            }
        }
        silences.retain(|_, silence_s| *silence_s < VANISHED.as_secs_f64());
        self.count_running(silences.keys(), &peers, purpose);
        if !self.is_trusted(purpose) {
            self.add_up(driver_usage);
        }
    }

    fn is_trusted(&self, purpose: Purpose) -> bool {
        purpose == Purpose::Look && self.is_live() && self.session.unlisted > 0
    }

    fn count_running<'a>(
        &mut self,
        running: impl Iterator<Item = &'a AttemptId>,
        peers: &Peers,
        purpose: Purpose,
    ) {
        // Local workers end with their driver, and are not paid for.
        if self.session.limits.is_some_and(|limits| !limits.on_lambda) {
            return;
        }
        if self.is_trusted(purpose) {
            self.running = self.session.unlisted;
        }
        let prices = self.session.prices.unwrap_or_default();
        let dollars = |it: &AttemptEntry| prices.bill(it.usage(), it.input()).dollars();
        for attempt in running.map(|id| &self.attempts[id]) {
            let projection = peers.projection(attempt).unwrap_or_default();
            self.running += 1;
            self.pending_dollars += dollars(&projection.complete(attempt)) - dollars(attempt);
        }
    }

    fn add_up(&mut self, driver_usage: Usage) {
        self.session.usage = driver_usage;
        self.session.input = InputReads::default();
        for attempt in self.attempts.values() {
            self.session.usage += attempt.usage();
            self.session.input += attempt.input();
        }
    }
}

/// Whether no one has seen it end. One that is only silent may be frozen.
fn may_be_running(attempt: &AttemptEntry) -> bool {
    attempt.estimated && (attempt.fate == Fate::Outlived || attempt.error.is_none())
}

#[cfg(test)]
mod tests {
    use skysort_core::report::Phase;

    use super::super::estimate::tests::{launch, report};
    use super::*;

    const LONG_AGO: Duration = Duration::from_secs(60);

    fn account(age: Duration, unlisted: u32, attempts: Vec<AttemptEntry>) -> Account {
        let session = Session {
            driver_usage: Some(Usage::default()),
            unlisted,
            attempts,
            ..Session::default()
        };
        Account::new(1, session, age, std::iter::empty())
    }

    fn settled(mut account: Account, records: &[(u64, Phase, u64, Duration)]) -> Account {
        let with_launch = |&(ticket, phase, seconds, _): &_| Report {
            launch: Some(launch(ticket, 4)),
            ..report(phase, seconds, 4, 100)
        };
        let reports: Vec<_> = records.iter().map(with_launch).collect();
        let records = records.iter().zip(&reports);
        let records = records.map(|(&(ticket, .., age), report)| WorkerRecord {
            id: (ticket, 0),
            report,
            age,
        });
        account.settle(&records.collect::<Vec<_>>(), Purpose::Look);
        account
    }

    #[test]
    fn workers_that_a_dead_driver_never_saved_are_billed_from_their_records() {
        let account = settled(
            account(LONG_AGO, 0, vec![launch(0, 4).into()]),
            &[
                (0, Phase::Ended, 10, LONG_AGO),
                (1, Phase::Ended, 10, LONG_AGO),
                (2, Phase::Working, 4, LONG_AGO),
                (3, Phase::Working, 6, Duration::ZERO),
            ],
        );
        assert_eq!(account.running, 1);
        // The two that have not ended each get half a period more.
        assert_eq!(account.bill().usage.gb_seconds, 10.0 + 10.0 + 5.0 + 7.0);
        assert_eq!(account.bill().usage.requests.get, 400);
        let fates = account
            .into_session()
            .attempts
            .into_iter()
            .map(|it| it.fate);
        assert!(fates.eq([Fate::Finished, Fate::Finished, Fate::Lost, Fate::Outlived]));
    }

    #[test]
    fn a_silent_worker_keeps_its_slot_until_it_must_have_vanished() {
        let running = |age| {
            let unheard = account(age, 0, vec![launch(0, 4).into()]);
            settled(unheard, &[(1, Phase::Working, 4, age)]).running
        };
        assert_eq!(running(VANISHED / 2), 2);
        assert_eq!(running(VANISHED), 0);
    }

    #[test]
    fn a_live_driver_is_trusted_for_its_many_workers_until_their_records_are_to_go() {
        let live = account(Duration::ZERO, 2000, Vec::new());
        assert!(!live.wants((7, 0), Purpose::Look));
        assert!(live.wants((7, 1), Purpose::Look));
        assert!(live.wants((7, 0), Purpose::Archive));
        assert!(account(LONG_AGO, 2000, Vec::new()).wants((7, 0), Purpose::Look));
        assert_eq!(settled(live, &[]).running, 2000);
    }
}
