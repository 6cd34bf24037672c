//! The rows, and the events that change them.
//!
//! ```text
//! launch ─▶ Launched ─┬─ Heard ─▶ Running ─ Heard ─▶ Exiting
//!                     └─ Replied(Lost) ─▶ Doubtful ─ Heard ─▶ Running
//! ```
//!
//! `Replied` and `Gone` close a row from any state. A closed row is only its [`AttemptEntry`].

use std::collections::{BTreeMap, BTreeSet};
use std::mem::replace;
use std::time::Duration;

use super::attempt::{Attempt, State, Ticket, duration, is_timeout, reported, shorten};
use super::bill::Account;
use super::peers::Peers;
use super::roster::Roster;
use super::uplink::Uplink;
use crate::allowance::Allowance;
use crate::cost::{InputReads, Prices, Usage};
use crate::formats::session::{AttemptEntry, Fate, Launch};
use crate::report::Report;
use crate::scheduler::{Reply, Shortages, TICK};
use crate::step::Kind;
use crate::task::Stop;
use crate::tuning::VANISHED;

/// A longer gap means that the laptop slept, which says nothing of the services or the workers.
pub(crate) const LONGEST_GAP: Duration = Duration::from_secs(5);
/// The most that an invocation and its reply spend on the way, while the driver's link is prompt.
const LONGEST_TRANSIT_S: f32 = 10.0;
/// The same for the reply alone. The link is prompt if a request and its answer take less.
pub(super) const LONGEST_RETURN: Duration = Duration::from_secs(3);
/// An invocation that is not heard of may have waited this many times as long as the latest that
/// were, since it is further back in the queue.
const UNHEARD_WAITS: u32 = 2;
/// A check that takes longer may have waited on the link.
const PROMPT_CHECK: Duration = Duration::from_millis(500);

/// News of an open row.
#[derive(Clone, Copy, Debug)]
pub enum Event<'a> {
    /// Its worker has a newer record.
    Heard(&'a Report),
    /// It had none when it was asked for at this time. A record that cannot be read counts as none.
    Missed(Duration),
    /// Its invocation has ended.
    Replied(&'a Reply),
    /// Its slot is given away, though its worker may yet be heard of.
    Overdue,
    /// Its worker can be running no more, and no reply will be waited for.
    Gone,
}

/// What a job's plan says of its cost.
#[derive(Clone, Copy, Debug, Default)]
pub struct Expectation {
    /// The forecast for all of it.
    pub dollars: f64,
    /// Whether the first pass may leave any share of the rows out, though that forecast has them all.
    pub filters: bool,
}

/// Every attempt of one job, as one command knows them.
#[derive(Clone, Debug)]
pub struct AttemptTable {
    /// This command's own session.
    pub(super) session: u32,
    /// When that began.
    pub(super) origin: Duration,
    pub(super) now: Duration,
    /// When the driver last woke or found its link slow, in seconds from its start.
    woke_s: f32,
    /// Whether nothing would show it that its link is slow.
    is_link_unwatched: bool,
    /// Since when it has been slow, if it is.
    slow_since: Option<Duration>,
    uplink: Uplink,
    /// What `uplink` said at the last tick.
    link_wait: Duration,
    /// How long a worker may run.
    pub(super) timeout: Duration,
    /// Past every number that any session is known to have used.
    pub(super) next_number: u64,
    pub(crate) open: BTreeMap<Ticket, Attempt>,
    /// How many of those hold no slot.
    overdue: usize,
    /// Whether the job's only limit on workers is the quota, which the function service enforces.
    is_limited_by_quota: bool,
    opened: u64,
    pub(super) closed: BTreeMap<Ticket, AttemptEntry>,
    /// Those among them that the store may not have as they are.
    pub(super) unsaved: BTreeSet<Ticket>,
    pub(super) accounts: BTreeMap<u32, Account>,
    /// What the job's record says that its first driver had used.
    pub(super) first_usage: Usage,
    /// The job's drivers in functions.
    pub(super) drivers: Roster,
    /// The Unix seconds in which the workers' records that it has replayed were written.
    pub(super) written_s: BTreeSet<u64>,
    /// Whether this command's driver is one of them.
    pub(super) is_in_function: bool,
    /// The most that the job may cost.
    pub(super) limit: Option<f64>,
    /// What it is expected to cost.
    pub(crate) expectation: Expectation,
    /// How many workers have replied after their last records.
    pub(super) replies: u32,
    /// How many have not, though their replies could have come.
    pub(super) missing_replies: u32,
    /// The largest allowance that a worker has used up.
    pub(super) exhausted_dollars: f64,
    /// For how long the services have failed the present run, if they have.
    pub outage: Option<Duration>,
    /// Which of this command's workers may have had too little memory.
    pub(crate) shortages: Shortages,
    /// The workers that have lately run out of time at their first cells while no driver followed them, and their stops.
    pub(crate) outlasted: Vec<(Launch, Stop)>,
    pub(super) peers: Peers,
}

impl AttemptTable {
    /// The empty table of a `session` that begins `now`, and pays `prices` for workers that may run
    /// for `timeout`.
    pub fn new(session: u32, now: Duration, prices: Prices, timeout: Duration) -> Self {
        Self {
            session,
            origin: now,
            now,
            woke_s: 0.0,
            is_link_unwatched: false,
            slow_since: None,
            uplink: Uplink::default(),
            link_wait: Duration::ZERO,
            timeout,
            next_number: 0,
            open: BTreeMap::new(),
            overdue: 0,
            is_limited_by_quota: false,
            opened: 0,
            closed: BTreeMap::new(),
            unsaved: BTreeSet::new(),
            accounts: BTreeMap::from([(session, Account::new(prices))]),
            first_usage: Usage::default(),
            drivers: Roster::default(),
            written_s: BTreeSet::new(),
            is_in_function: false,
            limit: None,
            expectation: Expectation::default(),
            replies: 0,
            missing_replies: 0,
            exhausted_dollars: 0.0,
            outage: None,
            shortages: Shortages::default(),
            outlasted: Vec::new(),
            peers: Peers::default(),
        }
    }

    /// This command's own session.
    pub fn session(&self) -> u32 {
        self.session
    }

    /// The time that it was last told.
    pub fn now(&self) -> Duration {
        self.now
    }

    /// The time since its session began.
    pub fn seconds(&self) -> f64 {
        (self.now - self.origin).as_secs_f64()
    }

    /// Moves the clock on. Time in which nobody watched the workers is no silence of theirs.
    pub fn advance(&mut self, now: Duration) {
        let passed = now.saturating_sub(self.now);
        if passed >= LONGEST_GAP {
            self.excuse(passed);
            self.woke_s = (now - self.origin).as_secs_f32();
            self.uplink.on_wake(now);
        }
        let tick = |time: Duration| time.as_millis() / TICK.as_millis();
        let is_new_tick = tick(now) > tick(self.now);
        self.now += passed;
        if is_new_tick {
            self.allow_for_link();
        }
    }

    /// How long invocations now wait on the driver's link.
    pub(crate) fn link_wait(&self) -> Duration {
        self.link_wait
    }

    /// Stops the clocks of the invocations that may still be waiting on the link.
    fn allow_for_link(&mut self) {
        self.link_wait = self.uplink.wait(self.now);
        if self.link_wait > LONGEST_RETURN {
            self.woke_s = self.seconds() as f32;
        }
        self.allow_unheard(self.link_wait);
    }

    /// Takes in how long a check of a record `took`. Invocations that share the link evenly all arrive
    /// at once, and until then only the slow answers to other requests show them.
    pub(crate) fn note_check(&mut self, took: Duration) {
        if took > PROMPT_CHECK && self.uplink.is_awake_since(self.now.saturating_sub(took)) {
            self.allow_unheard(took.min(LONGEST_GAP));
        }
    }

    fn allow_unheard(&mut self, wait: Duration) {
        let longest = UNHEARD_WAITS * wait;
        for attempt in self.open.values_mut().filter(|it| it.may_be_waiting()) {
            attempt.allow_for(longest.min(self.now - attempt.started));
        }
    }

    /// Takes in whether the driver's link `is_prompt` now, if that is known. A reply that may have
    /// waited on the link does not show when its worker ended.
    pub fn watch_link(&mut self, is_prompt: Option<bool>) {
        self.is_link_unwatched = is_prompt.is_none();
        if is_prompt == Some(false) {
            self.woke_s = self.seconds() as f32;
            self.slow_since.get_or_insert(self.now);
        } else {
            self.slow_since = None;
        }
    }

    /// For how long the store has been slow or down for the driver itself, without a break.
    pub(crate) fn slow_time(&self) -> Duration {
        self.slow_since.map_or(Duration::ZERO, |it| self.now - it)
    }

    /// Has so much `time` not count towards any worker's silence or lateness.
    pub(crate) fn excuse(&mut self, time: Duration) {
        for attempt in self.open.values_mut() {
            attempt.heard += time;
            attempt.missed += time;
            attempt.advanced += time;
        }
    }

    /// How many rows have ever been opened.
    pub(crate) fn opened(&self) -> u64 {
        self.opened
    }

    /// How many workers hold a slot, whoever started them.
    pub fn running(&self) -> u32 {
        (self.open.len() - self.overdue) as u32
    }

    /// Sets what the job is expected to cost.
    pub fn expect(&mut self, expectation: Expectation) {
        self.expectation = expectation;
    }

    /// Takes in the `reads` of this command's sample of the input, once the prices of those are set.
    pub fn set_sample_reads(&mut self, reads: InputReads) {
        let account = self.account(self.session);
        if account.prices.bill(Usage::default(), reads).dollars() > 0.0 {
            account.unlisted.1 = reads;
        }
    }

    /// The part of the cost limit that is not in the bill yet.
    pub(crate) fn left_dollars(&self) -> Option<f64> {
        Some(self.limit? - self.bill().dollars())
    }

    /// Sets whether the function service itself refuses any worker beyond the job's limit.
    pub fn set_limited_by_quota(&mut self, is_limited: bool) {
        self.is_limited_by_quota = is_limited;
    }

    /// Whether the slot of the silent worker of `ticket` can be given away at once. No reply will tell
    /// whether it has died, but if it is only frozen, its successor is refused.
    pub(crate) fn can_spare_slot(&self, ticket: Ticket) -> bool {
        let attempt = &self.open[&ticket];
        self.is_limited_by_quota && attempt.is_unanswered() && attempt.is_silent()
    }

    /// The same for a silent worker that has been replaced and stopped.
    pub(crate) fn can_spare_replaced(&self, ticket: Ticket) -> bool {
        self.is_limited_by_quota && self.open[&ticket].is_stopped
    }

    /// Whether there are workers that keep records, and all of those have fallen silent.
    pub(crate) fn is_all_silent(&self) -> bool {
        let mut recorded = (self.open.values().filter(|it| it.launch.keeps_record)).peekable();
        recorded.peek().is_some() && recorded.all(Attempt::is_silent)
    }

    /// Whether the worker of `ticket` may be running.
    pub fn is_open(&self, ticket: Ticket) -> bool {
        self.open.contains_key(&ticket)
    }

    /// Whether the open row `ticket` will get no reply, so that only its record tells of its worker.
    pub fn is_unanswered(&self, ticket: Ticket) -> bool {
        self.open[&ticket].is_unanswered()
    }

    /// Whether the record of `ticket` must stay until this session has been saved again. Its worker had no news
    /// when it was last checked, or is of a driver that may never have listed it. And it writes over nothing.
    pub fn must_outlast_a_save(&self, ticket: Ticket) -> bool {
        (self.open.get(&ticket))
            .is_some_and(|it| (it.missed > it.heard || it.is_replayed) && !it.replace)
    }

    /// The attempts whose workers may be running.
    pub fn open_tickets(&self) -> impl Iterator<Item = Ticket> {
        self.open.keys().copied()
    }

    /// A ticket that nothing else has.
    pub fn new_ticket(&mut self) -> Ticket {
        self.next_number += 1;
        Ticket {
            number: self.next_number - 1,
            session: self.session,
            copy: 0,
        }
    }

    /// Opens the row of an invocation that this driver makes now.
    pub(crate) fn launch(&mut self, ticket: Ticket, launch: Launch) -> &mut Attempt {
        assert_eq!(
            (ticket.session, ticket.number),
            (self.session, launch.ticket)
        );
        self.insert(ticket, Attempt::new(launch, self.now))
    }

    /// Takes in an `event` of the open row `ticket`.
    pub fn apply(&mut self, ticket: Ticket, event: Event<'_>) {
        let attempt = self.open.get_mut(&ticket).expect("the row is open");
        let account = (self.accounts.get_mut(&self.session)).expect("it has an account");
        match event {
            Event::Heard(report) => {
                account.silences.on_heard(attempt, report);
                self.overdue -= usize::from(!replace(&mut attempt.holds_slot, true));
                if let Some(dollars) = attempt.launch.dollars.filter(|_| report.is_spent) {
                    self.exhausted_dollars = self.exhausted_dollars.max(dollars);
                }
                if let Some(began_s) = report.began_s.filter(|_| attempt.may_be_waiting()) {
                    let latest = self.now.saturating_sub(report.elapsed);
                    attempt.wait = self.uplink.on_arrival(began_s, attempt.started..=latest);
                }
                attempt.hear(self.now, report);
            }
            Event::Missed(asked) => attempt.missed = asked,
            Event::Replied(Reply::Lost(error)) => {
                if attempt.state == State::Launched && attempt.launch.keeps_record {
                    attempt.state = State::Doubtful;
                }
                attempt.lost = Some(error.clone());
                attempt.entry.error = Some(shorten(error));
            }
            Event::Replied(Reply::Refused | Reply::NotStarted(_)) => drop(self.remove(ticket)),
            Event::Replied(Reply::Reported(report)) => {
                account.silences.on_heard(attempt, report);
                self.replies += 1;
                let attempt = self.remove(ticket);
                // A record tells when it began, however long its invocation was on the way.
                let due = attempt.begun_by + report.elapsed + LONGEST_RETURN;
                let is_late = attempt.is_heard() && self.now > due;
                self.close_replied(ticket, &attempt.entry, report, is_late);
            }
            Event::Replied(Reply::Died(error)) => {
                let attempt = self.remove(ticket);
                let entry = self.died(ticket, &attempt, error);
                if self.has_hung(&attempt, &entry, error) {
                    let silent_s = entry.billed_s - attempt.entry.billed_s;
                    (self.account(self.session).silences).on_hang(silent_s.into());
                    self.shortages.on_hang(attempt.launch);
                } else {
                    self.account(self.session).silences.died += 1;
                }
                self.close(ticket, entry);
            }
            Event::Overdue => self.overdue += usize::from(replace(&mut attempt.holds_slot, false)),
            Event::Gone => match self.remove(ticket) {
                attempt if attempt.has_ended() => {
                    // Otherwise it is only that its run is over, and nobody waits for it any more.
                    let is_missing =
                        self.missing_replies > 0 || self.now >= attempt.heard + VANISHED;
                    self.missing_replies += u32::from(is_missing && !attempt.is_unanswered());
                    self.close(ticket, self.stopped(&attempt));
                }
                attempt if attempt.state == State::Doubtful => {}
                attempt => {
                    self.account(self.session).silences.on_gone(&attempt);
                    let mut entry = AttemptEntry {
                        dollars: self.most_dollars(ticket, &attempt),
                        ..self.vanished(&attempt)
                    };
                    entry.billed_s += self.unheard_hang_s(&attempt);
                    self.close(ticket, entry);
                }
            },
        }
        debug_assert!(self.open.len() > 64 || self.is_consistent());
    }

    /// Takes in a reply that has come after the row `ticket` was closed. Its worker was frozen, or
    /// died after its last record.
    pub(crate) fn correct_for_reply(&mut self, ticket: Ticket, reply: &Reply) {
        match (self.closed.get(&ticket).cloned(), reply) {
            (Some(known), Reply::Reported(report)) => {
                self.close_replied(ticket, &known, report, false)
            }
            (Some(known), Reply::Died(error))
                if !known.estimated || is_timeout(error) || self.has_timed(ticket, &known) =>
            {
                self.revise(ticket, self.ended_by(ticket, known, error))
            }
            _ => {}
        }
    }

    /// Takes in that `missing` cells of the closed row `ticket` are not in the store. A worker that
    /// died did not write those, nor its last record, however long it ran. But it has made its `recorded_puts`.
    pub(crate) fn correct_for_missing(
        &mut self,
        ticket: Ticket,
        launch: &Launch,
        missing: u32,
        recorded_puts: u64,
    ) {
        let unmade_puts = f64::from(missing) * super::peers::cell_puts(launch);
        let most_puts = (self.peers.course(launch).puts - unmade_puts - 1.0).round() as u64;
        let most_puts = most_puts.max(recorded_puts);
        if let Some(entry) = self.closed.get(&ticket)
            && entry.estimated
            && missing > 0
            && entry.requests.put > most_puts
        {
            let mut entry = entry.clone();
            entry.requests.put = most_puts;
            self.revise(ticket, entry);
        }
    }

    /// Books `entry` in place of the one that it corrects, which the store may keep beside it.
    pub(super) fn revise(&mut self, ticket: Ticket, mut entry: AttemptEntry) {
        entry.revision = entry.revision.saturating_add(entry.estimated.into());
        self.close(ticket, entry);
    }

    /// Closes the rows of `session`, whose workers have ended with their driver.
    pub fn end_workers_of(&mut self, session: u32) {
        self.close_where(|ticket, _| ticket.session == session);
    }

    /// Closes every row, since the job has ended and the workers' records are about to be deleted.
    pub fn end_job(&mut self) {
        self.close_where(|_, _| true);
        for (ticket, entry) in self.with_unseen_freezes() {
            self.close(ticket, entry);
        }
    }

    /// The attempts that are `wanted`, open or closed.
    pub fn tickets(&self, wanted: impl Fn(&AttemptEntry) -> bool) -> Vec<Ticket> {
        let open = self.open.iter().map(|(ticket, it)| (ticket, &it.entry));
        let all = self.closed.iter().chain(open);
        all.filter(|(_, entry)| wanted(entry))
            .map(|(ticket, _)| *ticket)
            .collect()
    }

    /// How many passes have run, which a job's stages can make more than its plan says.
    pub fn passes(&self) -> usize {
        let entries = self
            .closed
            .values()
            .chain(self.open.values().map(|it| &it.entry));
        let passes = entries
            .filter(|it| it.kind.is_bulk())
            .map(|it| usize::from(it.pass) + 1 + usize::from(it.per_file > 0));
        passes.max().unwrap_or(0)
    }

    /// The same, without the joins that mergers have left.
    pub fn full_passes(&self) -> usize {
        self.passes() - usize::from(!self.tickets(|it| it.per_file > 0).is_empty())
    }

    /// Whether a row shows that `pass` has moved records. Rows can be lost, so none shows that it has not.
    pub fn shows_pass(&self, pass: u8) -> bool {
        !(self.tickets(|it| it.kind.is_bulk() && it.pass == pass)).is_empty()
    }

    /// How many workers are running in `pass`.
    pub fn running_in(&self, pass: usize) -> u32 {
        let is_in = |it: &&Attempt| usize::from(it.launch.pass) == pass;
        self.open.values().filter(is_in).count() as u32
    }

    pub(super) fn insert(&mut self, ticket: Ticket, mut attempt: Attempt) -> &mut Attempt {
        assert!(
            !self.closed.contains_key(&ticket),
            "a row is open or closed"
        );
        assert!(!self.open.contains_key(&ticket), "a row is opened once");
        self.next_number = self.next_number.max(ticket.number.saturating_add(1));
        attempt.serial = self.opened;
        self.opened += 1;
        self.open.entry(ticket).or_insert(attempt)
    }

    pub(super) fn remove(&mut self, ticket: Ticket) -> Attempt {
        let attempt = self.open.remove(&ticket).expect("the row is open");
        self.overdue -= usize::from(!attempt.holds_slot);
        attempt
    }

    /// Books `entry`, in place of any that `ticket` had.
    pub(super) fn close(&mut self, ticket: Ticket, mut entry: AttemptEntry) {
        assert!(!self.open.contains_key(&ticket), "a row is open or closed");
        entry.copy = ticket.copy;
        entry.session = None;
        let was = self.unbook(ticket);
        if was.is_none_or(|was| was.estimated) {
            self.peers.add(&entry);
        }
        let timeout = self.timeout;
        self.account(ticket.session).book(&entry, timeout);
        self.closed.insert(ticket, entry);
        self.unsaved.insert(ticket);
        self.next_number = self.next_number.max(ticket.number.saturating_add(1));
    }

    pub(super) fn unbook(&mut self, ticket: Ticket) -> Option<AttemptEntry> {
        let entry = self.closed.remove(&ticket)?;
        let timeout = self.timeout;
        self.account(ticket.session).unbook(&entry, timeout);
        self.unsaved.remove(&ticket);
        Some(entry)
    }

    fn close_where(&mut self, has_ended: impl Fn(Ticket, &Attempt) -> bool) {
        let ended = self.open.iter().filter(|(id, it)| has_ended(**id, it));
        for ticket in Vec::from_iter(ended.map(|(ticket, _)| *ticket)) {
            let attempt = self.remove(ticket);
            if attempt.state != State::Doubtful {
                self.close(ticket, self.stopped(&attempt));
            }
        }
    }

    /// Books the entry of a worker whose reply has come, which a record may show to be late.
    fn close_replied(
        &mut self,
        ticket: Ticket,
        known: &AttemptEntry,
        report: &Report,
        is_late: bool,
    ) {
        let mut entry = reported(known, report);
        if self.has_timed(ticket, known) {
            entry.end_s = self.seconds() as f32;
            // A worker cannot count the time for which it is frozen after its last report.
            let observed_s = entry.end_s - entry.start_s;
            let frozen_s = Some(observed_s - entry.billed_s)
                .filter(|&it| (is_late || it > LONGEST_TRANSIT_S) && !self.is_link_unwatched);
            if let Some(frozen_s) = frozen_s {
                (self.account(self.session).silences).on_thawed(frozen_s.into());
                entry.billed_s = observed_s;
            }
            entry.frozen_s = frozen_s.or(Some(0.0));
        }
        self.close(ticket, entry);
    }

    /// The most that a vanished worker with an allowance has spent, unless it was frozen.
    fn most_dollars(&self, ticket: Ticket, attempt: &Attempt) -> Option<f64> {
        let account = self.accounts.get(&ticket.session);
        let allowance = Allowance {
            prices: account.map_or(self.prices(), |it| it.prices),
            ..self.allowance(&attempt.launch, attempt.entry.dollars?)
        };
        let silence = allowance.longest_silence(&attempt.launch, attempt.renewal_pause());
        let life = attempt.report.elapsed + silence;
        let most = (self.peers.course(&attempt.launch)).extend(&attempt.entry, life.as_secs_f64());
        let dollars = allowance.cost(life, most.requests, most.read_bytes);
        Some((dollars + allowance.closing_dollars()).min(allowance.dollars))
    }

    /// The entry of a worker that has been seen to die of `error`.
    fn died(&self, ticket: Ticket, attempt: &Attempt, error: &str) -> AttemptEntry {
        let course = self.peers.course(&attempt.launch);
        let mut entry = match self.has_timed(ticket, &attempt.entry) {
            _ if attempt.has_ended() => attempt.entry.clone(),
            // It stood still from about its last record on, and was billed all the same.
            true if attempt.is_silent() => {
                lasting(self.vanished(attempt), self.age_s(attempt) as f32)
            }
            true => course.likely(&attempt.entry, self.age_s(attempt)),
            false => self.vanished(attempt),
        };
        // A merger makes most of its reads before its first record, so one that has left none died
        // among them.
        if entry.estimated && entry.kind == Kind::Merge && entry.opened_s == 0.0 {
            entry.requests.get = entry.requests.get.max((course.gets / 2.0) as u64);
        }
        self.ended_by(ticket, entry, error)
    }

    /// Whether a worker that has died of `error` with this `entry` had hung. It then fell silent, and lived on
    /// until its time limit, or for most of the silence or the allowance that its watchdog lets it have.
    fn has_hung(&self, attempt: &Attempt, entry: &AttemptEntry, error: &str) -> bool {
        let (launch, silent_s) = (&attempt.launch, entry.billed_s - attempt.entry.billed_s);
        let is_watchdogs = match launch.dollars.map(|it| self.allowance(launch, it)) {
            Some(allowance) => {
                let longest = allowance.longest_silence(launch, attempt.renewal_pause());
                let cost = allowance.cost(duration(entry.billed_s), entry.requests, 0);
                2.0 * silent_s >= longest.as_secs_f32() || 2.0 * cost >= allowance.dollars
            }
            None => 2.0 * silent_s >= VANISHED.as_secs_f32(),
        };
        attempt.is_silent() && (is_watchdogs || is_timeout(error))
    }

    /// `entry`, once Lambda has said with `error` that its worker is dead. A time limit needs no timing.
    fn ended_by(&self, ticket: Ticket, mut entry: AttemptEntry, error: &str) -> AttemptEntry {
        let observed_s = self.seconds() as f32 - entry.start_s;
        let timeout_s = self.timeout.as_secs_f32();
        // Long after the time limit, it is only that the invoker has given up.
        let is_timed = self.has_timed(ticket, &entry)
            && !self.is_link_unwatched
            && observed_s <= timeout_s + LONGEST_TRANSIT_S;
        if is_timeout(error) && self.timeout < Duration::MAX {
            entry = lasting(entry, timeout_s);
        } else if is_timed && observed_s > entry.billed_s + LONGEST_TRANSIT_S {
            // It stood still after the last that was known of it.
            entry = lasting(entry, observed_s.min(timeout_s));
        }
        lost(entry, error)
    }

    /// Whether this driver started the attempt, and has been awake on a prompt link since.
    fn has_timed(&self, ticket: Ticket, entry: &AttemptEntry) -> bool {
        ticket.session == self.session && entry.start_s >= self.woke_s
    }

    /// What every event keeps true, and is too costly to check each time in a large job.
    fn is_consistent(&self) -> bool {
        let overdue = self.open.values().filter(|it| !it.holds_slot);
        let is_sound = |(ticket, attempt): (&Ticket, &Attempt)| {
            ticket.number < self.next_number
                && !self.closed.contains_key(ticket)
                && attempt.entry.estimated != attempt.has_ended()
                && attempt.started <= self.now
        };
        overdue.count() == self.overdue && self.open.iter().all(is_sound)
    }
}

/// `entry`, of a worker that is billed for `billed_s`.
fn lasting(entry: AttemptEntry, billed_s: f32) -> AttemptEntry {
    AttemptEntry {
        billed_s,
        end_s: entry.end_s.max(entry.start_s + billed_s),
        ..entry
    }
}

/// `entry`, with the news that its worker died of `error`.
fn lost(entry: AttemptEntry, error: &str) -> AttemptEntry {
    AttemptEntry {
        fate: Fate::Lost,
        error: Some(shorten(error)),
        ..entry
    }
}
