//! Rows on their way to the store, and back.
//!
//! A driver stores the entries of closed rows, and only the launches of open ones, whose figures
//! are in their workers' records. Each record repeats its launch, so a row is found even if its
//! driver died before it could save it. What is replayed twice, or out of order, counts once.

use std::collections::BTreeSet;
use std::time::Duration;

use super::attempt::{Attempt, CLOCK_SLACK, Role, State, Ticket, duration, reported};
use super::roster::Roster;
use super::table::{AttemptTable, Event};
use crate::formats::session::{AttemptEntry, Fate, Launch, Running, Session, Unlisted};
use crate::report::{Phase, Report};
use crate::task::Stop;
use crate::tuning::{VANISHED, renewal_pause};

impl AttemptTable {
    /// The entries that have been booked since the last call, to be stored by this session.
    pub fn take_unsaved(&mut self) -> Vec<AttemptEntry> {
        let unsaved = std::mem::take(&mut self.unsaved).into_iter();
        unsaved
            .map(|it| self.stored(it, &self.closed[&it]))
            .collect()
    }

    /// The entries of all closed rows, as this session stores them.
    pub fn all_closed(&self) -> Vec<AttemptEntry> {
        let closed = self.closed.iter();
        closed.map(|(id, it)| self.stored(*id, it)).collect()
    }

    /// Writes this session's account and its open rows into `session`. If they are more than
    /// `most`, only their sum is written.
    pub fn save(&self, session: &mut Session, most: usize) {
        let account = &self.accounts[&self.session];
        session.seconds = self.seconds();
        session.prices = Some(account.prices);
        (session.driver_usage, session.sample_reads) = account.unlisted;
        session.drivers = self.drivers.clone();
        session.silences = account.silences;
        session.is_first = account.is_first;
        let uncounted = self.accounts.iter().filter(|(_, it)| !it.is_counted);
        session.uncounted = uncounted.map(|(id, _)| *id).collect();
        let is_own = |ticket: &Ticket| ticket.session == self.session && ticket.copy == 0;
        let has_many = self.open.keys().filter(|it| is_own(it)).count() > most;
        for (ticket, attempt) in &self.open {
            let (launch, known) = (attempt.launch, self.stored(*ticket, &attempt.entry));
            let has_lost_record = attempt.role == Role::Dismissed || attempt.is_stopped;
            if has_lost_record && known.estimated && known.billed_s > 0.0 {
                // A worker that was replaced or stopped is known only from this.
                let known = Some(known);
                session.running.push(Running { launch, known });
            } else if !is_own(ticket) || attempt.state == State::Doubtful {
                continue;
            } else if has_many {
                session.unlisted.add(&self.so_far(attempt));
            } else if attempt.has_ended() {
                session.attempts.push(known);
            } else {
                let known = None;
                session.running.push(Running { launch, known });
            }
        }
    }

    /// Takes in the account and the open rows of the session `id`, which was saved `age` ago.
    /// Unless it `is_trusted` for the workers that it does not list, their records must follow.
    pub fn replay_session(&mut self, id: u32, session: &Session, age: Duration, is_trusted: bool) {
        assert_ne!(id, self.session, "a driver knows its own session best");
        let account = self.account(id);
        account.prices = session.prices.unwrap_or(account.prices);
        account.unlisted = (session.driver_usage, session.sample_reads);
        account.silences = session.silences;
        account.is_counted = session.ended;
        account.is_first = session.is_first;
        if is_trusted {
            let Unlisted { usage, input } = session.unlisted;
            account.unlisted.0 += usage;
            account.unlisted.1 += input;
        }
        (session.uncounted.iter()).for_each(|&other| self.replay_name(other));
        for Running { launch, known } in &session.running {
            let own = Ticket {
                session: id,
                ..launch.ticket.into()
            };
            let ticket = known.as_ref().map_or(own, |known| Ticket::of(id, known));
            if !self.is_open(ticket) && !self.closed.contains_key(&ticket) {
                // Another session's launch is not on this one's clock, but it came before this save.
                let before_s = match ticket.session == id {
                    true => session.seconds - f64::from(launch.start_s),
                    false => known.as_ref().map_or(0.0, |known| known.billed_s.into()),
                };
                let ago = age.saturating_add(duration(before_s));
                self.reopen(ticket, *launch, self.now.saturating_sub(ago))
                    .heard += CLOCK_SLACK;
            }
            if let Some((attempt, known)) = self.open.get_mut(&ticket).zip(known.as_ref())
                && known.estimated
                && known.billed_s > attempt.entry.billed_s
                && !attempt.is_heard()
            {
                attempt.report.elapsed = duration(known.billed_s);
                attempt.heard = attempt.reported_at() + CLOCK_SLACK;
                attempt.entry = known.clone();
            }
        }
    }

    /// Takes in the stored lines of `drivers` in functions.
    pub fn replay_drivers(&mut self, drivers: &Roster) {
        self.drivers.merge(drivers);
        self.drivers.rule_out_outages(&self.written_s);
    }

    /// Takes in that there has been a session `id`. Unless its record follows, nobody has counted its
    /// driver's requests.
    pub fn replay_name(&mut self, id: u32) {
        self.account(id);
    }

    /// Drops the rows of the session `id` that it once listed, and that have left no trace since.
    /// Their invocations were refused.
    pub fn drop_unlisted(&mut self, id: u32, session: &Session) {
        let listed: BTreeSet<_> = session.running.iter().map(|it| it.launch.ticket).collect();
        let dropped = self.open.iter().filter(|(ticket, attempt)| {
            ticket.session == id && attempt.is_traceless() && !listed.contains(&ticket.number)
        });
        for ticket in Vec::from_iter(dropped.map(|(ticket, _)| *ticket)) {
            self.remove(ticket);
        }
    }

    /// Takes in an `entry` that the session `writer` has stored.
    pub fn replay_entry(&mut self, writer: u32, entry: &AttemptEntry) {
        let ticket = Ticket::of(writer, entry);
        if self.is_open(ticket) {
            self.remove(ticket);
        }
        if (self.closed.get(&ticket)).is_none_or(|known| entry.supersedes(known)) {
            self.close(ticket, entry.clone());
            self.unsaved.remove(&ticket);
        }
    }

    /// Takes in the record of the worker of `ticket`, which was written `age` ago.
    pub fn replay_record(&mut self, ticket: Ticket, report: &Report, age: Duration) {
        let Some(launch) = report.launch else {
            return;
        };
        let written = self.now.saturating_sub(age);
        if self.written_s.insert(written.as_secs()) {
            self.drivers.rule_out_outages(&self.written_s);
        }
        if let Some(known) = self.closed.get(&ticket) {
            let mut latest = reported(known, report);
            let has_outlasted = report.phase != Phase::Ended && latest.billed_s > known.billed_s;
            if latest.estimated && known.fate == Fate::Lost {
                // It died between this record and the next. By now its peers may tell what it did meanwhile.
                let pause = renewal_pause(duration(launch.lease_s), report.elapsed);
                let life = match has_outlasted {
                    true => report.elapsed + pause / 2,
                    false => duration(known.billed_s).min(report.elapsed + pause),
                };
                latest = (self.peers.course(&launch)).likely(&latest, life.as_secs_f64());
            }
            if !known.estimated || !has_outlasted || known.fate == Fate::Lost {
                return self.amend(ticket, latest);
            }
            self.unbook(ticket);
        }
        if !self.is_open(ticket) {
            self.reopen(ticket, launch, written.saturating_sub(report.elapsed));
        }
        let attempt = &self.open[&ticket];
        if !attempt.has_ended() && report.elapsed > attempt.report.elapsed {
            if let Some(stop @ Stop::Outlasted(_)) = &report.stop
                && age < VANISHED
            {
                self.outlasted.push((launch, stop.clone()));
            }
            self.apply(ticket, Event::Heard(report));
            let attempt = self.open.get_mut(&ticket).expect("it is still open");
            attempt.heard = self.now.min(written + CLOCK_SLACK);
            // The age is a listing's, and so may be that of the record before.
            let written_by = self.now.min(written + attempt.renewal_pause());
            attempt.begun_by = written_by.saturating_sub(report.elapsed) + CLOCK_SLACK;
        }
    }

    /// Takes in that a record of that `age` cannot be read. If nothing else shows its worker, that holds
    /// a slot as one that may have started does, until its next record tells more.
    pub fn replay_unreadable(&mut self, ticket: Ticket, age: Duration) {
        if age < VANISHED && !self.is_open(ticket) && !self.closed.contains_key(&ticket) {
            let launch = Attempt::unknown_launch(ticket.number);
            self.reopen(ticket, launch, self.now.saturating_sub(age))
                .state = State::Doubtful;
        }
    }

    /// Takes in that all records have been replayed, but for those of the `skipped` attempts.
    pub fn end_replay(&mut self, skipped: &BTreeSet<Ticket>) {
        let open = self.open.keys().filter(|ticket| !skipped.contains(ticket));
        for ticket in Vec::from_iter(open.copied()) {
            self.apply(ticket, Event::Missed(self.now));
            if self.open[&ticket].is_gone(self.timeout) {
                self.apply(ticket, Event::Gone);
            }
        }
        for (ticket, entry) in self.with_last_freezes() {
            self.close(ticket, entry);
        }
        self.count_twins();
    }

    /// The entries of `session` by now, in order of their tickets.
    pub fn entries_of(&self, session: u32) -> Vec<AttemptEntry> {
        let closed = self.closed.iter().map(|(ticket, it)| (ticket, it.clone()));
        let open = self
            .open
            .iter()
            .map(|(ticket, it)| (ticket, self.so_far(it)));
        let mut all: Vec<_> = closed.chain(open).collect();
        all.retain(|(ticket, _)| ticket.session == session);
        all.sort_by_key(|(ticket, _)| **ticket);
        all.into_iter().map(|(_, entry)| entry).collect()
    }

    /// The sessions that have rows.
    pub fn sessions(&self) -> BTreeSet<u32> {
        let tickets = self.closed.keys().chain(self.open.keys());
        tickets.map(|ticket| ticket.session).collect()
    }

    /// `entry` as this session stores it.
    fn stored(&self, ticket: Ticket, entry: &AttemptEntry) -> AttemptEntry {
        AttemptEntry {
            session: Some(ticket.session).filter(|&session| session != self.session),
            ..entry.clone()
        }
    }

    fn reopen(&mut self, ticket: Ticket, launch: Launch, started: Duration) -> &mut Attempt {
        let mut attempt = Attempt::new(launch, started);
        attempt.entry.copy = ticket.copy;
        attempt.is_replayed = true;
        self.insert(ticket, attempt)
    }

    /// Corrects the estimates of a closed row by the `latest` that its worker has said.
    fn amend(&mut self, ticket: Ticket, mut latest: AttemptEntry) {
        let known = &self.closed[&ticket];
        if latest.estimated {
            // The estimate reaches further than the record, which is only a floor.
            latest.billed_s = latest.billed_s.max(known.billed_s);
            latest.requests.get = latest.requests.get.max(known.requests.get);
            latest.requests.put = latest.requests.put.max(known.requests.put);
            latest.read_bytes = latest.read_bytes.max(known.read_bytes);
        }
        if latest != *known && latest.supersedes(known) {
            self.revise(ticket, latest);
        }
    }
}

impl Ticket {
    /// The ticket of an `entry` that the session `writer` has stored.
    pub fn of(writer: u32, entry: &AttemptEntry) -> Self {
        Self {
            number: entry.ticket,
            session: entry.session.unwrap_or(writer),
            copy: entry.copy,
        }
    }
}
