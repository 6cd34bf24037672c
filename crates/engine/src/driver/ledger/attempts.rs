//! This driver's own invocations, from their start to their line of the bill.

use std::collections::BTreeMap;

use skysort_core::cost::{Bill, Prices};
use skysort_core::formats::session::{AttemptEntry, Fate, Launch};
use skysort_core::report::{Phase, Report};
use skysort_core::scheduler::Reply;
use skysort_core::step::Kind;
use skysort_core::tuning::{SESSION_PERIOD_S, VANISHED};

use super::account::AttemptId;
use super::estimate::{Peers, Projection, pause_s, reported, shorten_error, silence_s};

/// The most that an invocation and its reply spend on the way, queued on the driver's link.
const LONGEST_TRANSIT_S: f32 = 10.0;
/// A worker writes its record at least twice: when its sources are open, and at its end.
const RECORD_PUTS: f64 = 2.0;

/// The attempts of one session. Times are seconds from its start.
#[derive(Debug, Default)]
pub(super) struct Attempts {
    pub prices: Prices,
    /// How long a worker may run.
    timeout_s: f64,
    now_s: f64,
    /// When the driver last woke from a sleep. Its clock says nothing of workers started before.
    woke_s: f64,
    running: BTreeMap<u64, Running>,
    settled: BTreeMap<AttemptId, AttemptEntry>,
    /// The sum over `settled`.
    settled_bill: Bill,
    /// Those among them that have not been taken to be saved.
    unsaved: Vec<AttemptEntry>,
    peers: Peers,
    silences: Silences,
}

/// An attempt that has not been seen to end.
#[derive(Debug)]
pub(super) struct Running {
    /// As its last record left it.
    known: AttemptEntry,
    /// How often it rewrites its record, if it keeps one.
    lease_s: Option<f64>,
    /// What the plan expects of it, for as long as it has no peers.
    planned: Projection,
    /// Whether the request to start it failed, so that only a record shows that it ever ran.
    is_doubtful: bool,
    /// Once its run is over, whether it was silent then.
    was_silent: Option<bool>,
}

/// What became of the workers that went silent. One that is frozen is billed and one that has
/// vanished is not, and only time tells them apart.
#[derive(Debug, Default)]
struct Silences {
    count: u32,
    /// How long those that spoke again had been silent, in all.
    billed_s: f64,
}

impl Running {
    pub fn new(launch: Launch, keeps_record: bool, planned: Projection) -> Self {
        Self {
            known: launch.into(),
            lease_s: keeps_record.then_some(launch.lease_s.into()),
            planned,
            is_doubtful: false,
            was_silent: None,
        }
    }

    /// How long it has been silent at the age of `age_s`, if that is longer than its lease allows.
    fn silence_s(&self, age_s: f64) -> Option<f64> {
        let unheard_s = age_s - f64::from(self.known.billed_s);
        (unheard_s > silence_s(&self.known, self.lease_s?)).then_some(unheard_s)
    }
}

impl Attempts {
    pub fn new(prices: Prices, timeout_s: f64) -> Self {
        Self {
            prices,
            timeout_s,
            ..Self::default()
        }
    }

    /// Moves the clock on. A driver that is awake does so at least once in a session period.
    pub fn advance(&mut self, now_s: f64) {
        if now_s - self.now_s > 2.0 * SESSION_PERIOD_S {
            self.woke_s = now_s;
        }
        self.now_s = now_s;
    }

    pub fn start(&mut self, running: Running) {
        self.running.insert(running.known.ticket, running);
    }

    /// Takes in a worker's record.
    pub fn record(&mut self, ticket: u64, report: &Report) {
        if report.phase == Phase::Ended {
            return self.end(ticket, report, None);
        }
        self.note_heard(ticket, report.elapsed.as_secs_f64());
        if let Some(running) = self.running.get_mut(&ticket) {
            running.known = reported(&running.known, report);
            running.is_doubtful = false;
        }
    }

    /// Takes in the answer to an invocation.
    pub fn reply(&mut self, ticket: u64, reply: &Reply) {
        match reply {
            Reply::Reported(report) => self.end(ticket, report, Some(self.now_s)),
            Reply::Refused | Reply::NotStarted(_) => drop(self.running.remove(&ticket)),
            Reply::Died(error) => self.settle_death(ticket, error),
            Reply::Lost(error) => {
                if let Some(running) = self.running.get_mut(&ticket) {
                    running.is_doubtful =
                        running.lease_s.is_some() && running.known.billed_s == 0.0;
                    running.known.error = Some(shorten_error(error));
                }
            }
        }
    }

    /// Takes in that a worker has been silent for so long that it is taken to have vanished.
    pub fn expire(&mut self, ticket: u64) {
        if let Some(running) = self.running.remove(&ticket).filter(|it| !it.is_doubtful) {
            self.silences.count += 1;
            self.settle(self.lost(&running));
        }
    }

    /// Takes in that the `missing` cells of `step` are not in the store. A worker that died with
    /// those to do did not write them, however long it ran.
    pub fn correct_for_missing(&mut self, step: u32, missing: &[u32]) {
        let corrected = |attempt: &AttemptEntry| {
            let cells = attempt.first_cell..attempt.first_cell + attempt.cells;
            let unwritten = missing.iter().filter(|cell| cells.contains(cell)).count() as f64;
            let all_puts = (self.peers.projection(attempt))
                .map_or(f64::from(attempt.cells) + RECORD_PUTS, |projection| {
                    projection.puts
                });
            // Nor did it write its last record.
            let most_puts = (all_puts - unwritten - 1.0).max(0.0).round() as u64;
            let mut attempt = attempt.clone();
            let is_too_many = unwritten > 0.0 && attempt.requests.put > most_puts;
            attempt.requests.put = most_puts;
            is_too_many.then_some(attempt)
        };
        let dead = (self.settled.values()).filter(|it| it.estimated && it.step == step);
        for attempt in dead.filter_map(corrected).collect::<Vec<_>>() {
            self.settle(attempt);
        }
    }

    /// Settles the workers that are left when the job has ended, and that have no record to say
    /// more. One that has not opened its sources goes on to do so, and stops at its first write.
    pub fn settle_survivors(&mut self) {
        let running = std::mem::take(&mut self.running);
        for running in running.into_values().filter(|it| !it.is_doubtful) {
            let mut attempt = self.so_far(&running);
            if running.known.opened_s == 0.0 && attempt.fate == Fate::Outlived {
                let projection = self.projection(&running);
                attempt =
                    projection.extend(&attempt, projection.seconds / f64::from(attempt.cells + 1));
                attempt.requests.get = attempt.requests.get.max(projection.gets as u64);
            }
            self.settle(attempt);
        }
    }

    pub fn is_running(&self, attempt: &AttemptEntry) -> bool {
        attempt.copy == 0 && self.running.contains_key(&attempt.ticket)
    }

    /// Takes `attempt` as ended. That can replace an estimate, or a count that stopped short.
    pub fn settle(&mut self, attempt: AttemptEntry) {
        if attempt.copy == 0 {
            self.running.remove(&attempt.ticket);
        }
        let id = (attempt.ticket, attempt.copy);
        match self.settled.get(&id) {
            Some(known) if !attempt.supersedes(known) => return,
            Some(known) if !known.estimated => {}
            _ => self.peers.add(&attempt),
        }
        self.settled_bill += self.price(&attempt);
        if self.settled.insert(id, attempt.clone()).is_some() {
            self.settled_bill = self.settled.values().map(|it| self.price(it)).sum();
        }
        self.unsaved.push(attempt);
    }

    pub fn settled(&self) -> impl Iterator<Item = &AttemptEntry> {
        self.settled.values()
    }

    /// The attempts that have been settled since the last call.
    pub fn take_unsaved(&mut self) -> Vec<AttemptEntry> {
        std::mem::take(&mut self.unsaved)
    }

    pub fn running_count(&self) -> usize {
        self.running.len()
    }

    /// Takes in that the run is over, so that nothing more will be heard of its workers.
    pub fn stop_listening(&mut self) {
        for running in self.running.values_mut() {
            let age_s = self.now_s - f64::from(running.known.start_s);
            let is_silent = running.silence_s(age_s).is_some();
            running.was_silent.get_or_insert(is_silent);
        }
    }

    /// How many workers of earlier runs may still be running.
    pub fn stragglers(&self) -> u32 {
        let may_run = |it: &&Running| {
            let age_s = self.age_s(it);
            age_s < self.timeout_s && age_s - f64::from(it.known.billed_s) < VANISHED.as_secs_f64()
        };
        let earlier = self.running.values().filter(|it| it.was_silent.is_some());
        earlier.filter(may_run).count() as u32
    }

    /// The running attempts, with what they have probably used so far.
    pub fn running(&self) -> impl Iterator<Item = AttemptEntry> {
        let running = self.running.values().filter(|it| !it.is_doubtful);
        running.map(|running| self.so_far(running))
    }

    /// What they have all cost so far.
    pub fn bill(&self) -> Bill {
        let mut bill = self.settled_bill;
        bill += self.running().map(|it| self.price(&it)).sum();
        bill
    }

    /// What the running attempts have yet to cost.
    pub fn pending_dollars(&self) -> f64 {
        self.running.values().map(|it| self.rest_dollars(it)).sum()
    }

    /// What all of an attempt that has not been started will cost.
    pub fn expected_dollars(&self, next: &Running) -> f64 {
        self.price(&self.projection(next).complete(&next.known))
            .dollars()
    }

    fn rest_dollars(&self, running: &Running) -> f64 {
        let so_far = self.so_far(running);
        let whole = self.projection(running).complete(&so_far);
        self.price(&whole).dollars() - self.price(&so_far).dollars()
    }

    /// Takes in a worker's last report, even if it had been given up.
    fn end(&mut self, ticket: u64, report: &Report, replied_s: Option<f64>) {
        let running = self.running.get(&ticket).map(|running| &running.known);
        let Some(known) = running.or_else(|| self.settled.get(&(ticket, 0))) else {
            return;
        };
        let known = AttemptEntry {
            fate: Fate::Outlived,
            end_s: replied_s.map_or(known.start_s, |end_s| end_s as f32),
            ..known.clone()
        };
        let mut attempt = reported(&known, report);
        // A worker cannot count the time for which it is frozen after its last report.
        let observed_s = attempt.end_s - attempt.start_s;
        if !self.has_slept_since(&attempt) && observed_s > attempt.billed_s + LONGEST_TRANSIT_S {
            attempt.billed_s = observed_s;
        }
        self.note_heard(ticket, attempt.billed_s.into());
        self.settle(attempt);
    }

    fn settle_death(&mut self, ticket: u64, error: &str) {
        let Some(running) = self.running.get(&ticket) else {
            return;
        };
        let mut attempt = match self.has_slept_since(&running.known) {
            true => self.lost(running),
            false => self
                .projection(running)
                .extend(&running.known, self.age_s(running)),
        };
        // A merger makes most of its reads before its first record, so one that has left none died
        // among them.
        if attempt.kind == Kind::Merge && running.known.opened_s == 0.0 {
            let half = self.projection(running).gets / 2.0;
            attempt.requests.get = attempt.requests.get.max(half as u64);
        }
        self.settle(AttemptEntry {
            fate: Fate::Lost,
            error: Some(shorten_error(error)),
            ..attempt
        });
    }

    /// Notes that a worker has spoken at the age of `age_s`.
    fn note_heard(&mut self, ticket: u64, age_s: f64) {
        let running = self
            .running
            .get(&ticket)
            .filter(|it| !self.has_slept_since(&it.known));
        if let Some(silence_s) = running.and_then(|running| running.silence_s(age_s)) {
            self.silences.count += 1;
            self.silences.billed_s += silence_s;
        }
    }

    /// A silent worker is billed for as long as silent workers have been on average.
    fn so_far(&self, running: &Running) -> AttemptEntry {
        let age_s = self.age_s(running);
        let projection = self.projection(running);
        if running.was_silent == Some(false) {
            return projection.extend(&running.known, age_s.min(projection.seconds));
        }
        if running.silence_s(age_s).is_none() {
            return projection.extend(&running.known, age_s);
        }
        // An error would say that it was seen to die.
        let mut attempt = AttemptEntry {
            error: None,
            ..self.lost(running)
        };
        if !self.has_slept_since(&attempt) {
            attempt.billed_s +=
                (self.silences.billed_s / f64::from(self.silences.count.max(1))) as f32;
        }
        attempt
    }

    /// A worker that died at some time between its last known record and the next.
    fn lost(&self, running: &Running) -> AttemptEntry {
        let known = &running.known;
        let seconds = match running.lease_s {
            Some(lease_s) => f64::from(known.billed_s) + pause_s(known, lease_s) / 2.0,
            None => self.age_s(running),
        };
        let projection = self.projection(running);
        AttemptEntry {
            fate: Fate::Lost,
            ..projection.extend(known, seconds.min(projection.seconds))
        }
    }

    fn age_s(&self, running: &Running) -> f64 {
        (self.now_s - f64::from(running.known.start_s)).min(self.timeout_s)
    }

    fn has_slept_since(&self, attempt: &AttemptEntry) -> bool {
        attempt.start_s < self.woke_s as f32
    }

    fn projection(&self, running: &Running) -> Projection {
        self.peers
            .projection(&running.known)
            .unwrap_or(running.planned)
    }

    fn price(&self, attempt: &AttemptEntry) -> Bill {
        self.prices.bill(attempt.usage(), attempt.input())
    }
}

#[cfg(test)]
mod tests {
    use super::super::estimate::tests::{launch, report};
    use super::*;

    /// `count` workers of 1 GiB that are planned to take 10 s. They start at 1 s, and are at 4 s
    /// of their time at the last record.
    fn at_work(count: u64) -> Attempts {
        let mut attempts = Attempts::new(Prices::default(), 900.0);
        let planned = Projection {
            seconds: 10.0,
            ..Projection::default()
        };
        for ticket in 0..count {
            attempts.start(Running::new(launch(ticket, 4), true, planned));
        }
        stay_awake_until(&mut attempts, 5);
        (0..count).for_each(|ticket| attempts.record(ticket, &report(Phase::Working, 4, 1, 9)));
        attempts
    }

    #[test]
    fn a_worker_of_an_earlier_run_holds_no_slot_past_the_functions_timeout() {
        let mut attempts = Attempts {
            timeout_s: 60.0,
            ..at_work(1)
        };
        attempts.stop_listening();
        stay_awake_until(&mut attempts, 60);
        assert_eq!(attempts.stragglers(), 1);
        stay_awake_until(&mut attempts, 62);
        assert_eq!(attempts.stragglers(), 0);
    }

    #[test]
    fn a_dead_worker_is_not_billed_for_cells_that_the_store_lacks() {
        let mut attempts = Attempts::new(Prices::default(), 900.0);
        let planned = Projection {
            seconds: 2.0,
            puts: 42.0,
            ..Projection::default()
        };
        attempts.start(Running::new(launch(0, 40), true, planned));
        stay_awake_until(&mut attempts, 5);
        attempts.reply(0, &Reply::Died("killed".to_owned()));
        assert_eq!(attempts.bill().usage.requests.put, 42);
        attempts.correct_for_missing(7, &[1, 2, 3]);
        assert_eq!(attempts.bill().usage.requests.put, 42);
        attempts.correct_for_missing(2, &Vec::from_iter(5..60));
        assert_eq!(attempts.bill().usage.requests.put, 6);
    }

    fn stay_awake_until(attempts: &mut Attempts, end_s: u32) {
        (attempts.now_s as u32..=end_s).for_each(|now_s| attempts.advance(now_s.into()));
    }

    fn gb_seconds(attempts: &Attempts) -> f64 {
        attempts.bill().usage.gb_seconds
    }

    #[test]
    fn a_death_is_timed_by_the_driver_unless_it_slept() {
        let died = Reply::Died("killed".to_owned());
        let mut awake = at_work(1);
        stay_awake_until(&mut awake, 8);
        awake.reply(0, &died);
        assert_eq!(gb_seconds(&awake), 7.0);

        let mut asleep = at_work(1);
        asleep.advance(3600.0);
        asleep.reply(0, &died);
        assert_eq!(gb_seconds(&asleep), 5.0);
    }

    #[test]
    fn a_lost_reply_costs_what_the_record_says_and_nothing_without_one() {
        let mut attempts = at_work(1);
        attempts.start(Running::new(launch(1, 4), true, Projection::default()));
        for ticket in [0, 1] {
            attempts.reply(ticket, &Reply::Lost("cut".to_owned()));
        }
        stay_awake_until(&mut attempts, 60);
        attempts.record(0, &report(Phase::Ended, 9, 4, 12));
        attempts.expire(1);
        assert_eq!(gb_seconds(&attempts), 9.0);
        assert_eq!(attempts.bill().usage.invocations, 1);
    }

    #[test]
    fn a_copy_that_has_just_begun_when_the_job_ends_is_billed_for_its_openings() {
        let mut attempts = Attempts::new(Prices::default(), 900.0);
        let planned = Projection {
            seconds: 10.0,
            gets: 24.0,
            ..Projection::default()
        };
        attempts.start(Running::new(launch(0, 4), true, planned));
        stay_awake_until(&mut attempts, 1);
        attempts.settle_survivors();
        assert_eq!(attempts.bill().usage.requests.get, 24);
        assert_eq!(gb_seconds(&attempts), 2.0);
    }

    #[test]
    fn a_merger_that_dies_before_its_first_record_is_billed_for_half_of_its_openings() {
        let mut attempts = Attempts::new(Prices::default(), 900.0);
        let planned = Projection {
            seconds: 100.0,
            gets: 24.0,
            ..Projection::default()
        };
        attempts.start(Running::new(launch(0, 4), true, planned));
        stay_awake_until(&mut attempts, 2);
        attempts.reply(0, &Reply::Died("killed".to_owned()));
        assert_eq!(attempts.bill().usage.requests.get, 12);
    }

    #[test]
    fn silence_is_billed_as_earlier_silences_turned_out() {
        let mut attempts = at_work(3);
        stay_awake_until(&mut attempts, 35);
        assert_eq!(gb_seconds(&attempts), 3.0 * 5.0);
        attempts.record(0, &report(Phase::Ended, 34, 1, 9));
        assert_eq!(gb_seconds(&attempts), 34.0 + 2.0 * (5.0 + 30.0));
        attempts.expire(1);
        assert_eq!(gb_seconds(&attempts), 34.0 + 5.0 + (5.0 + 15.0));
    }
}
