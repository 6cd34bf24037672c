//! The cost of a job, as a sum over its rows, and what the next worker may spend.
//!
//! A row's figures are its worker's own, from its reply or its record. Only the time since a
//! worker's last record is an estimate. A bill that holds one says so.
//!
//! Under a cost limit each worker is given an allowance, which it keeps to by itself. The closed
//! rows and the allowances of the open ones never add up to more than the limit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::attempt::{Attempt, State, Ticket};
use super::range;
use super::roster::Roster;
use super::table::{AttemptTable, LONGEST_RETURN};
use crate::allowance::Allowance;
use crate::cost::{Bill, InputReads, Prices, Requests, Usage};
use crate::formats::session::{AttemptEntry, Fate, Launch, Silences};
use crate::relay::{SILENCE_SHARE, expected_usage};
use crate::report::Report;

/// A worker is allowed at least this many times what it is expected to cost.
const MARGIN: f64 = 1.5;
/// If the limit has room, it is allowed this many times that least allowance.
const AMPLE: f64 = 3.0;
/// Or its part of this share of what is left, if that is more. Workers that vanish keep their
/// allowances, so an outage can take that share away.
const RISKED_SHARE: f64 = 0.1;
/// The share of what is left that is not given to workers, since the driver makes requests too.
const DRIVER_SHARE: f64 = 0.1;
/// The most of a limit that is kept back for live drivers that may yet freeze. A small one could not pay for all.
const FREEZE_SHARE: f64 = 0.05;

/// The writes that a worker makes to stop: the one that finds its record gone, and its last record.
const STOPPING_PUTS: f64 = 2.0;

/// More than a driver's own requests between two saves cost, unless they are under 2% of its job's.
const UNSAVED: Usage = Usage {
    requests: Requests {
        get: 100,
        put: 10,
        list: 40,
        delete: 0,
    },
    throttled: 0,
    invocations: 0,
    gb_seconds: 0.0,
    stored_gb_seconds: 0.0,
};

/// What one session has used.
#[derive(Clone, Copy, Debug)]
pub(super) struct Account {
    pub prices: Prices,
    /// What is in no row: its driver's own requests, storage while that led, and workers that were too many to list.
    pub unlisted: (Usage, InputReads),
    /// The sum over its closed rows.
    closed: (Usage, InputReads),
    /// The same, at the least and at the most.
    range: [Usage; 2],
    /// What its vanished workers were allowed beyond that. They may only have been cut off.
    unseen_dollars: f64,
    /// The silences whose ends its driver saw.
    pub silences: Silences,
    /// Whether its driver's own count is known to be whole.
    pub is_counted: bool,
    /// Whether it began the work.
    pub is_first: bool,
    /// How many of its closed rows lack their workers' last moments.
    uncounted_rows: u64,
    twins: Twins,
}

/// What a driver's last look at the store showed of invocations that ran twice.
#[derive(Clone, Copy, Debug, Default)]
struct Twins {
    /// What the spare copies of one such invocation cost, on average.
    dollars: f64,
    /// How many rows were closed by then.
    closed: usize,
}

impl Account {
    pub fn new(prices: Prices) -> Self {
        Self {
            prices,
            unlisted: Default::default(),
            closed: Default::default(),
            range: Default::default(),
            twins: Twins::default(),
            unseen_dollars: 0.0,
            silences: Silences::default(),
            is_counted: true,
            is_first: false,
            uncounted_rows: 0,
        }
    }

    pub fn book(&mut self, entry: &AttemptEntry, timeout: Duration) {
        for (sum, end) in self.range.iter_mut().zip(range::of_closed(entry, timeout)) {
            *sum += end.usage();
        }
        self.closed.0 += entry.usage();
        self.closed.1 += entry.input();
        self.unseen_dollars += self.unseen(entry);
        self.uncounted_rows += u64::from(!entry.is_counted());
    }

    pub fn unbook(&mut self, entry: &AttemptEntry, timeout: Duration) {
        for (sum, end) in self.range.iter_mut().zip(range::of_closed(entry, timeout)) {
            *sum = sum.without(end.usage());
        }
        self.closed.0 = self.closed.0.without(entry.usage());
        self.closed.1.bytes -= entry.input().bytes;
        self.closed.1.requests -= entry.input().requests;
        self.unseen_dollars -= self.unseen(entry);
        self.uncounted_rows -= u64::from(!entry.is_counted());
    }

    fn unseen(&self, entry: &AttemptEntry) -> f64 {
        let billed = self.prices.bill(entry.usage(), entry.input()).dollars();
        let allowed = entry.dollars.filter(|_| entry.fate == Fate::Vanished);
        allowed.map_or(0.0, |allowed| (allowed - billed).max(0.0))
    }

    fn is_guess(&self) -> bool {
        // Once a worker has been frozen, the freezes that no reply has shown are guessed.
        let has_freezes = self.silences.frozen > 0;
        let has_unlisted = self.unlisted.0.invocations > 0;
        !self.is_counted || self.uncounted_rows > 0 || has_freezes || has_unlisted
    }

    fn bill(&self) -> Bill {
        let [mut unlisted, mut closed] =
            [self.unlisted, self.closed].map(|(usage, input)| self.prices.bill(usage, input));
        if self.is_guess() {
            closed = closed.between(self.range.map(|it| self.prices.bill(it, self.closed.1)));
        }
        if !self.is_counted {
            unlisted.above.dollars = self.prices.dollars(&UNSAVED);
        }
        [unlisted, closed].into_iter().sum()
    }
}

impl Silences {
    pub(super) fn on_heard(&mut self, attempt: &Attempt, report: &Report) {
        if attempt.is_silent() && !attempt.has_ended() {
            let silent_s =
                (report.elapsed.as_secs_f64() - f64::from(attempt.entry.billed_s)).max(0.0);
            self.on_thawed(silent_s);
        }
    }

    pub(super) fn on_thawed(&mut self, silent_s: f64) {
        self.frozen += 1;
        self.frozen_s += silent_s;
        self.longest_s = self.longest_s.max(silent_s);
    }

    pub(super) fn on_hang(&mut self, silent_s: f64) {
        self.on_thawed(silent_s);
        self.hung += 1;
        self.hung_s += silent_s;
    }

    pub(super) fn on_gone(&mut self, attempt: &Attempt) {
        // One that could not have replied says nothing of those that can.
        let count = match attempt.is_unanswered() {
            true => &mut self.died,
            false => &mut self.gone,
        };
        *count += u32::from(attempt.is_silent());
    }

    fn plus(self, other: Self) -> Self {
        Self {
            gone: self.gone.saturating_add(other.gone),
            died: self.died.saturating_add(other.died),
            frozen: self.frozen.saturating_add(other.frozen),
            frozen_s: self.frozen_s + other.frozen_s,
            longest_s: self.longest_s.max(other.longest_s),
            hung: self.hung.saturating_add(other.hung),
            hung_s: self.hung_s + other.hung_s,
        }
    }

    /// Whether `attempt` has been silent for longer than any worker that spoke again.
    fn is_outlasted_by(&self, attempt: &Attempt) -> bool {
        attempt.is_silent() && attempt.lateness().as_secs_f64() > self.longest_s
    }
}

impl AttemptTable {
    /// What this session pays.
    pub fn prices(&self) -> Prices {
        self.accounts[&self.session].prices
    }

    /// Sets what this session pays. Nothing may have read the input at other prices.
    pub fn set_prices(&mut self, prices: Prices) {
        let account = self.account(self.session);
        account.prices = prices;
    }

    /// Takes in all the requests that this driver has made itself.
    pub fn set_driver_usage(&mut self, usage: Usage) {
        let own = &mut self.account(self.session).unlisted.0;
        *own = Usage {
            stored_gb_seconds: own.stored_gb_seconds,
            ..usage
        };
    }

    /// Books the keeping, for so much `time`, of all that the job's workers have stored in `passes`.
    pub(crate) fn book_storage(&mut self, passes: &BTreeSet<u8>, time: Duration) {
        let entries = (self.closed.values()).chain(self.open.values().map(|it| &it.entry));
        let kept = entries.filter(|it| passes.contains(&it.pass));
        let bytes = kept.map(|it| it.written_bytes).sum();
        (self.account(self.session).unlisted.0).add_storage(bytes, time.as_secs_f64());
    }

    /// Takes in what this driver, which runs in a function, knows of its `relay`.
    pub fn set_relay(&mut self, relay: &Roster) {
        self.is_in_function = true;
        self.replay_drivers(relay);
    }

    /// What silent drivers in functions have cost beyond the bill, if they are only frozen.
    pub fn unseen_drivers_dollars(&self) -> f64 {
        let most = self.drivers_bill(self.drivers.most(self.now));
        (most.dollars() - self.drivers_bill(self.drivers.likely(self.now)).dollars()).max(0.0)
    }

    /// The price of such drivers' `usage`. A session with local workers pays nothing for time.
    fn drivers_bill(&self, usage: Usage) -> Bill {
        let bills = (self.accounts.values()).map(|it| it.prices.bill(usage, InputReads::default()));
        let dearest = bills.max_by(|a, b| a.dollars().total_cmp(&b.dollars()));
        dearest.unwrap_or_default()
    }

    /// Sets whether this session has begun the work. If none has, a driver has died unsaved.
    pub fn set_first(&mut self, is_first: bool) {
        self.account(self.session).is_first = is_first;
    }

    /// Takes in what the driver that created the job had used by then, which counts until that has
    /// saved its session.
    pub fn set_first_usage(&mut self, usage: Option<Usage>) {
        self.first_usage = usage.unwrap_or_default();
    }

    /// The least that the first driver has cost, if it has saved no session.
    fn unsaved_first(&self) -> Option<Bill> {
        let is_saved = self.accounts.values().any(|it| it.is_first);
        (!is_saved).then(|| self.prices().bill(self.first_usage, InputReads::default()))
    }

    /// Keeps the job to a cost of `dollars`.
    pub fn set_limit(&mut self, dollars: Option<f64>) {
        self.limit = dollars;
    }

    /// What the job has cost so far.
    pub fn bill(&self) -> Bill {
        let open = self.billable().map(|(id, it)| {
            let likely = self.so_far(it);
            let range = range::of_open(it, &likely, self.age_s(it));
            (self.price(id, &likely)).between(range.map(|it| self.price(id, &it)))
        });
        let (saved, first) = (
            self.accounts.values().map(Account::bill),
            self.unsaved_first(),
        );
        let range = self.drivers.range();
        let drivers = (self.drivers_bill(self.drivers.likely(self.now)))
            .between(range.map(|it| self.drivers_bill(it)));
        Bill {
            // A driver in a function cannot count its own last moments.
            is_estimate: !self.open.is_empty()
                || drivers.usage.invocations > 0
                || self.accounts.values().any(Account::is_guess)
                || first.is_some(),
            ..saved.chain(first).chain(open).chain([drivers]).sum()
        }
    }

    /// Whether the job would pass its limit unless its workers were stopped now. Allowances prevent
    /// that, but a worker may have been started without one, or have been run twice.
    pub fn is_at_limit(&self) -> bool {
        let Some(limit) = self.limit else {
            return false;
        };
        let when_stopped = |(session, attempt): (u32, &Attempt)| {
            // It learns of it at its next record, and the driver may be as late again.
            let seconds = self.age_s(attempt) + 2.0 * attempt.renewal_pause().as_secs_f64();
            let entry = match attempt.has_ended() || attempt.is_silent() {
                true => self.so_far(attempt),
                false => self.going_on(attempt, seconds),
            };
            let dollars = self.price(session, &entry).dollars();
            let allowed = attempt.launch.dollars.unwrap_or(dollars);
            // A driver in a function would otherwise spend what a silent worker may be spending too.
            match self.is_in_function && attempt.is_silent() && !attempt.has_ended() {
                true => allowed,
                false => dollars.min(allowed),
            }
        };
        let workers = self.billable().map(when_stopped).sum::<f64>();
        self.booked_dollars() + workers + self.driver_dollars_to_stop() > limit
    }

    /// The entry of a live worker once it has run for `seconds`. It may write more than its peers do,
    /// but hardly at less than its own pace since its first record.
    fn going_on(&self, attempt: &Attempt, seconds: f64) -> AttemptEntry {
        let known = &attempt.entry;
        let mut entry = self.peers.course(&attempt.launch).extend(known, seconds);
        let puts_per_s =
            known.requests.put.saturating_sub(1) as f64 / f64::from(known.billed_s).max(1.0);
        entry.requests.put = entry.requests.put.max((puts_per_s * seconds) as u64);
        entry
    }

    /// What this driver spends, at its pace so far, until its workers have stopped.
    fn driver_dollars_to_stop(&self) -> f64 {
        let pauses = self.billable().map(|(_, it)| it.renewal_pause());
        let stopping = 2 * pauses.max().unwrap_or_default();
        let (usage, input) = self.accounts[&self.session].unlisted;
        let share = stopping.as_secs_f64() / self.now.max(stopping).as_secs_f64().max(1.0);
        self.prices().bill(usage, input).dollars() * share
    }

    /// The part of the limit that is neither spent nor promised to a running worker.
    pub(crate) fn spare_dollars(&self) -> Option<f64> {
        let limit = self.limit?;
        let promised = |(ticket, attempt): (&Ticket, &Attempt)| {
            let spent = || self.price(ticket.session, &attempt.entry).dollars();
            match attempt.launch.dollars {
                _ if attempt.has_ended() => spent(),
                Some(dollars) => dollars,
                None => self.least_dollars(&attempt.launch).max(spent()),
            }
        };
        Some(limit - self.booked_dollars() - self.open.iter().map(promised).sum::<f64>())
    }

    /// The least allowance with which `launch` is likely to do all its cells.
    pub(crate) fn least_dollars(&self, launch: &Launch) -> f64 {
        let course = self.peers.course(launch);
        let whole = course.extend(&(*launch).into(), course.seconds);
        let closing = self.allowance(launch, 0.0).closing_dollars();
        self.price(self.session, &whole).dollars() * MARGIN + closing
    }

    /// What `launch` may cost, if so many `slots` are free. That follows its likely cost, or else the
    /// largest allowance that has proved too small, and leaves a share for each other slot.
    pub(crate) fn allot(&self, launch: &Launch, slots: u32) -> Option<f64> {
        let spare = self.spare_dollars()?.max(0.0);
        let (least, slots) = (self.least_dollars(launch), slots.max(1));
        let risked = spare * RISKED_SHARE / f64::from(slots + self.running());
        let ample = (AMPLE * least.max(self.exhausted_dollars)).max(risked);
        let share = spare * (1.0 - DRIVER_SHARE) / f64::from(slots);
        Some(ample.min(share).max(least).min(spare))
    }

    /// What the worker of `launch` must be told to keep to a cost of `dollars`.
    pub fn allowance(&self, launch: &Launch, dollars: f64) -> Allowance {
        Allowance {
            dollars,
            prices: self.prices(),
            billed_bytes: launch.memory_bytes,
            reads_input: launch.kind.reads_input(),
        }
    }

    /// The entry of an open row, with what its worker has probably used by now.
    pub(super) fn so_far(&self, attempt: &Attempt) -> AttemptEntry {
        if attempt.has_ended() {
            return attempt.entry.clone();
        }
        if attempt.is_silent() {
            let mut entry = self.vanished(attempt);
            let silences = self.silences();
            let mean_s = silences.frozen_s / f64::from(silences.frozen.max(1));
            entry.billed_s += (self.chance_frozen(attempt) * mean_s) as f32;
            return entry;
        }
        let course = self.peers.course(&attempt.launch);
        let next_record_s = (attempt.report.elapsed + attempt.renewal_pause()).as_secs_f64();
        let seconds = self.age_s(attempt).min(course.seconds.max(next_record_s));
        let mut entry = course.extend(&attempt.entry, seconds);
        if attempt.has_begun_upload(seconds) {
            entry.requests.put = entry.requests.put.max(attempt.entry.requests.put + 1);
        }
        entry
    }

    /// The entry of a worker that died at some time between its last record and the next.
    pub(super) fn vanished(&self, attempt: &Attempt) -> AttemptEntry {
        let seconds = match attempt.launch.keeps_record {
            // Its driver most likely died before it had sent it.
            true if attempt.is_replayed && attempt.is_traceless() => 0.0,
            true => (attempt.report.elapsed + attempt.renewal_pause() / 2).as_secs_f64(),
            false => self.age_s(attempt),
        };
        let course = self.peers.course(&attempt.launch);
        AttemptEntry {
            fate: Fate::Vanished,
            ..course.likely(&attempt.entry, seconds.min(course.seconds))
        }
    }

    /// The entry of a worker that is left to stop by itself, which it does at its next write.
    pub(super) fn stopped(&self, attempt: &Attempt) -> AttemptEntry {
        let so_far = self.so_far(attempt);
        if attempt.has_ended() {
            let can_reply = !attempt.is_unanswered() && self.missing_replies == 0;
            let owes_reply = can_reply && self.now > attempt.heard + LONGEST_RETURN;
            return AttemptEntry {
                owes_reply,
                ..so_far
            };
        }
        let course = self.peers.course(&attempt.launch);
        let seconds = match attempt.is_heard() {
            true => (attempt.report.elapsed + attempt.renewal_pause()).as_secs_f64(),
            // It goes on to read its first cell.
            false => course.seconds / f64::from(so_far.cells + 1),
        };
        // One that has outlasted its peers is slow, and will not have ended before that write.
        let seconds = match self.age_s(attempt) > course.seconds {
            true => seconds,
            false => seconds.min(course.seconds),
        };
        let (mut entry, chance) = match attempt.is_silent() {
            true => (so_far, self.chance_frozen(attempt)),
            false => {
                let mut entry = course.extend(&so_far, seconds);
                let likely = course.likely(&attempt.entry, entry.billed_s.into());
                entry.requests.get = entry.requests.get.min(likely.requests.get);
                (entry, 1.0)
            }
        };
        if attempt.launch.keeps_record {
            // Until it learns that it is stopped, it also starts to upload any next cell.
            let known = &attempt.entry;
            let puts = STOPPING_PUTS
                + f64::from(known.done + 1 < known.cells)
                    * super::peers::starting_puts(&attempt.launch);
            let least = known.requests.put + (puts * chance).round() as u64;
            entry.requests.put = (entry.requests.put.max(least)).max(self.unseen_puts(attempt));
        }
        // Nothing stops a worker before its sources are open.
        if entry.opened_s == 0.0 {
            let gets = course.gets.max(attempt.launch.opens.into());
            entry.requests.get += ((gets - entry.requests.get as f64) * chance) as u64;
        }
        entry
    }

    /// The writes of a worker whose record is due but has never been seen, when its job ends. One that
    /// ends just after the job's outcome takes its record away, however often it has renewed it.
    fn unseen_puts(&self, attempt: &Attempt) -> u64 {
        let course = self.peers.course(&attempt.launch);
        let seconds = self.age_s(attempt).min(course.seconds);
        let renewals = (seconds / attempt.renewal_pause().as_secs_f64()).floor();
        let is_unseen = !attempt.is_heard() && !attempt.is_silent() && renewals >= 1.0;
        if !is_unseen {
            return 0;
        }
        let cells = attempt.launch.series.map_or(0, |_| attempt.launch.cells);
        let puts = f64::from(cells) * super::peers::cell_puts(&attempt.launch);
        (renewals + STOPPING_PUTS + puts * seconds / course.seconds).ceil() as u64
    }

    /// The rows of ended workers whose replies nobody timed, each with the mean time for which workers like it
    /// were frozen after their last reports. Those that end early far more often are, and far more often go
    /// untimed, since a driver that dies or stops them hears no reply.
    pub(super) fn with_unseen_freezes(&self) -> Vec<(Ticket, AttemptEntry)> {
        let class = |it: &AttemptEntry| (it.kind.is_bulk(), it.fate == Fate::Finished);
        let mut seen = BTreeMap::<_, Vec<f32>>::new();
        for entry in self.closed.values() {
            seen.entry(class(entry)).or_default().extend(entry.frozen_s);
        }
        let mean = |all: Vec<f32>| all.iter().sum::<f32>() / all.len().max(1) as f32;
        let means_s = BTreeMap::from_iter(seen.into_iter().map(|(key, all)| (key, mean(all))));
        let is_untimed =
            |it: &AttemptEntry| it.frozen_s.is_none() && !it.estimated && it.fate != Fate::Lost;
        let frozen = |(&ticket, entry): (&Ticket, &AttemptEntry)| {
            let mean_s =
                Some(means_s[&class(entry)]).filter(|&it| it > 0.0 && is_untimed(entry))?;
            let mut entry = entry.clone();
            (entry.billed_s, entry.frozen_s) = (entry.billed_s + mean_s, Some(mean_s));
            Some((ticket, entry))
        };
        self.closed.iter().filter_map(frozen).collect()
    }

    /// The rows of workers that ended early and owed their replies when the job ended, each with the mean of the
    /// freezes that others have told of. Few freezes come after a last record, so if half as many rows owed their
    /// replies as told of one, those were lost instead.
    pub(super) fn with_last_freezes(&self) -> Vec<(Ticket, AttemptEntry)> {
        let told = Vec::from_iter(self.closed.values().filter_map(|it| it.silent_s));
        let owing = self.closed.iter().filter(|(_, it)| it.owes_reply);
        if 2 * owing.clone().count() >= told.len() {
            return Vec::new();
        }
        let mean_s = told.iter().sum::<f32>() / told.len() as f32;
        let frozen = |entry: &AttemptEntry| AttemptEntry {
            billed_s: entry.billed_s - entry.frozen_s.unwrap_or(0.0) + mean_s,
            frozen_s: None,
            owes_reply: false,
            ..entry.clone()
        };
        let early = owing.filter(|(_, it)| it.fate != Fate::Finished);
        Vec::from_iter(early.map(|(&ticket, entry)| (ticket, frozen(entry))))
    }

    /// The silences of all the job's sessions, since a new driver has seen none end.
    fn silences(&self) -> Silences {
        let all = self.accounts.values().map(|it| it.silences);
        all.fold(Silences::default(), Silences::plus)
    }

    /// For how long a worker that never spoke again has likely hung, where no reply could tell of that.
    pub(super) fn unheard_hang_s(&self, attempt: &Attempt) -> f32 {
        let all = self.silences();
        let deaths = (all.hung.saturating_add(all.died).saturating_add(all.gone)).max(1);
        let may_have_hung = attempt.is_unanswered() && !attempt.is_traceless();
        (all.hung_s / f64::from(deaths)) as f32 * f32::from(may_have_hung)
    }

    /// How likely a silent worker is to speak again.
    fn chance_frozen(&self, attempt: &Attempt) -> f64 {
        let silences = self.silences();
        let Silences { gone, frozen, .. } = silences;
        if frozen == 0 || silences.is_outlasted_by(attempt) {
            return 0.0;
        }
        // With no reply to come, a worker that was killed is as silent as one that has vanished.
        let is_unanswered = attempt.is_unanswered();
        let died = if is_unanswered { silences.died } else { 0 };
        let silent = (self.open.values())
            .filter(|it| it.is_silent() && (is_unanswered || !it.is_unanswered()));
        let dead = silent.clone().filter(|it| silences.is_outlasted_by(it));
        let (frozen, closed) = (f64::from(frozen), f64::from(gone) + f64::from(died));
        let by_ends = frozen / (frozen + closed + dead.count() as f64);
        // Those take a minute to show, but the replies of the killed go missing as often as others do.
        let untold = f64::from(silences.died) * f64::from(self.missing_replies)
            / f64::from(self.replies.max(1));
        // That counts the deaths up to now, so the freezes that have yet to end count against it too.
        let all_frozen = frozen.max(frozen + closed + silent.count() as f64 - untold);
        by_ends.min(all_frozen / (all_frozen + untold))
    }

    pub(super) fn age_s(&self, attempt: &Attempt) -> f64 {
        (self.now.saturating_sub(attempt.started).min(self.timeout)).as_secs_f64()
    }

    /// The account of `session`. One whose own record is lost pays what this one does.
    pub(super) fn account(&mut self, session: u32) -> &mut Account {
        let usual = Account {
            is_counted: false,
            ..Account::new(self.prices())
        };
        self.accounts.entry(session).or_insert(usual)
    }

    /// The open rows whose workers are known to have started, each with its session.
    fn billable(&self) -> impl Iterator<Item = (u32, &Attempt)> {
        let open = self.open.iter().map(|(ticket, it)| (ticket.session, it));
        open.filter(|(_, attempt)| attempt.state != State::Doubtful)
    }

    /// What counts against the limit, apart from the open rows.
    fn booked_dollars(&self) -> f64 {
        self.accounts
            .values()
            .map(|it| it.bill().dollars() + it.unseen_dollars)
            .chain(self.unsaved_first().map(|it| it.dollars()))
            .chain([self.booked_drivers_dollars(), self.unseen_twins_dollars()])
            .sum()
    }

    /// Takes in that the twins of all closed rows have been looked for.
    pub(super) fn count_twins(&mut self) {
        let twins = self.closed.iter().filter(|(ticket, _)| ticket.copy > 0);
        let twinned = twins.clone().filter(|(ticket, _)| ticket.copy == 1).count();
        let dollars = twins.map(|(ticket, it)| self.price(ticket.session, it).dollars());
        self.account(self.session).twins = Twins {
            dollars: dollars.sum::<f64>() / twinned.max(1) as f64,
            closed: self.closed.len(),
        };
    }

    /// Once an invocation has run twice, so may each that has not been looked at since it ended.
    fn unseen_twins_dollars(&self) -> f64 {
        let twins = self.accounts[&self.session].twins;
        twins.dollars * (self.closed.len() + self.open.len()).saturating_sub(twins.closed) as f64
    }

    /// Any driver may be frozen, and then nothing stops it before its time limit.
    fn booked_drivers_dollars(&self) -> f64 {
        let (drivers, limit) = (&self.drivers, self.limit.unwrap_or(0.0).max(0.0));
        let ends = [
            drivers.most(self.now),
            drivers.most_if_silent_stay(self.now),
            drivers.most(Duration::MAX),
        ];
        let [so_far, silent, all] = ends.map(|it| self.drivers_bill(it).dollars());
        so_far
            + (silent - so_far).min(limit * SILENCE_SHARE)
            + (all - silent).min(limit * FREEZE_SHARE)
    }

    /// What a `limit` would keep back for the drivers of a new relay, in case they freeze.
    pub fn new_drivers_reserve(&self, limit: f64) -> f64 {
        let life = expected_usage(self.timeout.min(range::LONGEST_LIFE).as_secs_f64());
        let time = Usage {
            gb_seconds: life.gb_seconds,
            ..Usage::default()
        };
        (self.drivers_bill(time).dollars()).min(limit.max(0.0) * FREEZE_SHARE)
    }

    /// How much more of that counts against the limit than is in the bill.
    pub fn feared_drivers_dollars(&self) -> f64 {
        (self.booked_drivers_dollars() - self.drivers_bill(self.drivers.likely(self.now)).dollars())
            .max(0.0)
    }

    fn price(&self, session: u32, entry: &AttemptEntry) -> Bill {
        let prices = self
            .accounts
            .get(&session)
            .map_or(self.prices(), |it| it.prices);
        prices.bill(entry.usage(), entry.input())
    }
}
