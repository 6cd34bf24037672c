//! Following running attempts, by their replies and by the records that they keep in the store.
//!
//! A final record says all that a reply does. An attempt holds its slot until its reply comes, or that
//! record if no reply can; until it has been silent for so long that it must have vanished; or until
//! the function's timeout. Where the quota is the only limit, a silent one that is replaced or cannot reply holds none.

use std::time::Duration;

use tracing::{debug, info};

use super::speculation::Fleet;
use super::{Action, Reason, Reply, Scheduler, Ticket};
use crate::attempts::{Attempt, Event, Role};
use crate::report::{Phase, Report};
use crate::safeguard::Safeguard;
use crate::task::Stop;
use crate::tuning::{HEARTBEAT_PERIOD, VANISHED};

impl Scheduler<'_> {
    /// Takes in the end of an invocation.
    pub fn handle_reply(&mut self, now: Duration, ticket: Ticket, reply: Reply) {
        self.advance(now);
        match reply {
            Reply::Reported(_) | Reply::Died(_) => {
                self.note_reply(ticket);
                self.patience.on_worker();
            }
            Reply::Refused => self.patience.on_answer(),
            Reply::NotStarted(_) | Reply::Lost(_) => {}
        }
        if !self.table.is_open(ticket) {
            return self.table.correct_for_reply(ticket, &reply);
        }
        match &reply {
            Reply::Reported(report) => {
                // A worker looks at the outcome after its last record.
                if report.stop == Some(Stop::Ended) {
                    self.stop_on(Err(Stop::Ended));
                }
                debug!(%ticket, ?report.elapsed, done = report.done.len(), "a worker replied");
                self.take_report(ticket, report);
            }
            Reply::Died(error) => {
                debug!(%ticket, error, "a worker died");
                self.dead.insert(ticket.number);
                self.has_faults = true;
                self.dismiss(ticket, Reason::Retry, Some(Stop::Retry(error.clone())));
            }
            Reply::Refused => self.withdraw(ticket),
            Reply::NotStarted(error) => {
                info!(%ticket, error, "no worker started");
                self.concurrency.on_failure(now);
                self.patience.on_outage(Some(error.clone()));
                self.withdraw(ticket);
            }
            Reply::Lost(error) => {
                info!(%ticket, error, "a reply was lost");
                self.concurrency.on_failure(now);
                let attempt = &self.table.open[&ticket];
                if attempt.launch.keeps_record && !attempt.is_heard() {
                    (self.breaker).on_failure(self.now, attempt.started, &self.tuning);
                }
            }
        }
        self.table.apply(ticket, Event::Replied(&reply));
        match reply {
            Reply::Refused => self.handle_refusal(),
            Reply::Lost(error) if !self.config.has_records => {
                self.dismiss(ticket, Reason::Retry, Some(Stop::Wait(error)));
                self.outwait(ticket);
            }
            _ => {}
        }
    }

    /// Takes in that the worker of `ticket` has run out of memory, before its reply is handled.
    pub fn handle_out_of_memory(&mut self, ticket: Ticket) {
        if let Some(attempt) = self.table.open.get(&ticket) {
            let span = attempt.span.clone();
            self.patience.on_out_of_memory(span.step, span.cells.start);
            self.table.shortages.on_kill(attempt.launch);
        }
    }

    /// Takes in the `record` of an attempt, or that it has none. A driver that does not lead judges
    /// no worker: it may have slept since it asked, and would delete a record that is final by now.
    pub fn handle_record(&mut self, now: Duration, ticket: Ticket, record: Option<Report>) {
        self.advance(now);
        let asked = self.checks.end(ticket).unwrap_or(now);
        self.table.note_check(now.saturating_sub(asked));
        let Some(attempt) = self.table.open.get(&ticket) else {
            return;
        };
        let is_latest = |it: &Report| attempt.is_heard() && it.elapsed == attempt.report.elapsed;
        let has_expired = record.as_ref().is_some_and(is_latest) && attempt.has_expired(asked);
        match record.filter(|record| record.elapsed > attempt.report.elapsed) {
            Some(record) => {
                self.speculation.on_record(attempt.lateness());
                self.patience.on_worker();
                self.take_report(ticket, &record);
                if self.leads {
                    self.judge(ticket);
                }
            }
            None => {
                self.table.apply(ticket, Event::Missed(asked));
                if self.leads {
                    self.handle_silence(ticket, asked, has_expired);
                }
            }
        }
        self.schedule_check(ticket);
    }

    /// Takes in that the driver has stopped the worker of `ticket`, and the `record` that it then had.
    pub fn handle_stopped(&mut self, now: Duration, ticket: Ticket, record: Option<Report>) {
        self.advance(now);
        let Some(attempt) = self.table.open.get_mut(&ticket) else {
            return;
        };
        attempt.is_stopped = true;
        let known = attempt.report.elapsed;
        if let Some(record) = record.filter(|it| it.elapsed > known) {
            self.take_report(ticket, &record);
        }
    }

    /// Takes in the ascending tickets whose flags are `listed`.
    pub fn handle_flags(&mut self, now: Duration, listed: Vec<Ticket>) {
        self.advance(now);
        for ticket in self.flags.end_listing(self.now, listed) {
            let has_cells = (self.table.open.get(&ticket))
                .is_some_and(|it| matches!(it.role, Role::Owner { .. } | Role::Backup));
            if self.leads && has_cells && self.should_copy(ticket, true) {
                info!(%ticket, "a worker has raised its flag");
                self.replace_slow(ticket);
            }
        }
    }

    /// Starts the checks that are due.
    pub(super) fn start_checks(&mut self) {
        let listing = self.flags.begin_listing(self.now);
        self.actions.extend(listing.map(Action::ListFlags));
        self.forget_outwaited();
        let link_wait = self.table.link_wait();
        while let Some(ticket) = self.checks.begin(self.now, link_wait, &self.tuning) {
            match self.table.open.get(&ticket) {
                Some(attempt) if attempt.has_ended() => {
                    self.checks.end(ticket);
                    match self.awaits_reply(ticket) {
                        true => self.schedule_check(ticket),
                        false => self.forget(ticket),
                    }
                }
                Some(attempt) if attempt.launch.keeps_record => {
                    self.actions.push_back(Action::Check(ticket))
                }
                _ => self.handle_record(self.now, ticket, None),
            }
        }
    }

    /// Has the record of `ticket` read when it should next have news.
    pub(super) fn schedule_check(&mut self, ticket: Ticket) {
        let Some(attempt) = self.table.open.get(&ticket) else {
            return;
        };
        let due = if attempt.has_ended() && attempt.is_replayed && self.platform.driver_slots > 0 {
            // No reply frees an adopted worker's slot sooner, and its last record is seen some time after it was stored.
            self.now + self.tuning.exit / 2
        } else if attempt.has_ended() {
            self.now + self.tuning.exit
        } else if attempt.role == Role::Stray {
            self.now + attempt.renewal_pause().max(HEARTBEAT_PERIOD.0)
        } else if attempt.demand.opening > 0.0 {
            let age = self.now.saturating_sub(attempt.started);
            let pause = (age / 4).min(HEARTBEAT_PERIOD.1);
            (attempt.started + self.admission.round_trip()).max(self.now + pause)
        } else {
            let renewed =
                attempt.reported_at() + attempt.renewal_pause() + self.admission.overhead();
            let renewed = renewed.max(self.next_routine_check(attempt));
            let silent = self.silent_at(attempt);
            match (self.now < renewed, self.now < silent) {
                (true, _) => renewed,
                (false, true) => silent.min(self.now + attempt.renewal_pause()),
                (false, false) => {
                    let silence = self.now - silent;
                    let pause = attempt.renewal_pause().max(silence / 4);
                    let pause = pause.min(VANISHED.checked_sub(silence).unwrap_or(pause));
                    (self.now + pause).min(attempt.deadline(self.patience.function_timeout()))
                }
            }
        };
        let due = due.min(self.next_look_for_end(attempt));
        let is_ack = attempt.demand.opening > 0.0;
        (self.checks).add(
            ticket,
            due.max(self.now + self.tuning.least_check_gap),
            is_ack,
        );
    }

    /// Checks take the store's reads too, so on a busy store some records are skipped.
    fn next_routine_check(&self, attempt: &Attempt) -> Duration {
        let checks_per_s = self.tuning.check_share * self.admission.reads_per_s();
        let turn =
            attempt.heard + Duration::from_secs_f64(f64::from(self.table.running()) / checks_per_s);
        turn.min(attempt.estimated_end(&self.board.steps()[attempt.span.step], &self.speeds))
    }

    /// Learns what a new record or a reply has to tell.
    fn take_report(&mut self, ticket: Ticket, report: &Report) {
        let slow_time = self.table.slow_time();
        let Some(attempt) = self.table.open.get_mut(&ticket) else {
            return;
        };
        if attempt.has_ended() {
            return;
        }
        if attempt.is_doubtful() {
            self.breaker.on_verdict(true);
        }
        if attempt.role == Role::Stray {
            return self.table.apply(ticket, Event::Heard(report));
        }
        let opens = self.board.steps()[attempt.span.step].opens;
        self.admission.on_report(self.now, attempt, opens, report);
        if let (Some(error), _) | (_, Some(Stop::Wait(error))) = (&report.trouble, &report.stop) {
            // In a slow store the news is late too, but the driver's own requests tell since when.
            let held_up = report.held_up.max(slow_time);
            self.patience.on_trouble(error, held_up);
        }
        let span = attempt.span.clone();
        let outage = report.vain_wait().filter(|_| !attempt.is_replayed);
        // It ends only with its other uploads, each of which has a patience of its own.
        if outage.is_some() && report.phase != Phase::Ended && attempt.owns() {
            self.patience.on_outage(None);
        }
        let (has_replaced, started) = (attempt.replace, attempt.started);
        self.table.apply(ticket, Event::Heard(report));
        self.judge_copy(ticket);
        self.speculation.on_jam(self.now, report.is_jammed);
        self.latest_record = (self.table.open[&ticket].reported_at()).max(self.latest_record);
        self.speeds
            .on_report(ticket, &self.board.steps()[span.step], &span, report);
        for &(series, cell) in &report.lost {
            let error = format!("{} cannot be read", series.pattern(cell));
            let verdict = self.repair(series, cell, started, &error);
            self.stop_on(verdict.map(drop));
        }
        if let Some(join) =
            (self.board.steps()[span.step].joins()).and_then(|_| self.board.gatherer())
        {
            self.mark_done_before(join, &Vec::from_iter(report.checked_parts()), false, outage);
        }
        self.mark_done_before(span.step, &report.done, has_replaced, outage);
        if report.phase == Phase::Ended {
            let stop = report.stop.clone().unwrap_or(Stop::Yield);
            let reason = match (&stop, report.starved) {
                (Stop::Yield, Some(behind)) => {
                    self.handle_starved(ticket, behind.into());
                    Reason::Speculation
                }
                (Stop::Yield, None) => Reason::Continuation,
                _ => Reason::Retry,
            };
            self.dismiss(ticket, reason, Some(stop));
        }
    }

    /// Decides whether an attempt that has just been heard of should go on.
    fn judge(&mut self, ticket: Ticket) {
        let attempt = &self.table.open[&ticket];
        if attempt.has_ended() || attempt.role == Role::Stray {
            return;
        }
        let step = &self.board.steps()[attempt.span.step];
        let left = attempt.span.count() - self.board.count_done(&attempt.span);
        if attempt.role == Role::Dismissed && left > 0 && self.may_race(left) {
            return;
        }
        let is_closing = attempt.report.done.len() >= attempt.launch.cells as usize;
        if is_closing && left == 0 && attempt.role != Role::Dismissed {
            // Its last record is on the way, and a deletion would take its figures and receipts.
            self.dismiss(ticket, Reason::Speculation, None);
        } else if attempt.role == Role::Dismissed || left == 0 {
            self.revoke(ticket, Reason::Speculation);
        } else if self
            .speculation
            .is_slow(attempt, step, &self.speeds, self.fleet())
            && !self.speculation.is_store_jammed(self.now)
            && self.should_copy(ticket, true)
        {
            self.replace_slow(ticket);
        }
    }

    /// Hands out the cells of a slow worker again. If it has few left, it races its copy.
    fn replace_slow(&mut self, ticket: Ticket) {
        let attempt = &self.table.open[&ticket];
        let left = attempt.span.count() - self.board.count_done(&attempt.span);
        info!(%ticket, span = ?attempt.span, elapsed = ?attempt.report.elapsed, attempt.report.record_bytes, "replacing a slow worker");
        self.has_faults = true;
        if self.may_race(left) {
            self.dismiss(ticket, Reason::Speculation, None);
        } else {
            self.revoke(ticket, Reason::Speculation);
        }
    }

    /// Whether a slow worker with so many cells `left` may race their copies. It does not keep a slot
    /// from the next repair for that.
    pub(super) fn may_race(&self, left: u32) -> bool {
        let is_needed = self.concurrency.only_spares_left(self.table.running());
        left <= self.tuning.raced_cells && !is_needed
    }

    pub(super) fn fleet(&self) -> Fleet {
        Fleet {
            is_refusing: self.admission.is_refusing(self.now),
            free_slots: self.concurrency.free(self.table.running()),
        }
    }

    /// Takes in that an attempt had no news when it was `asked`, and whether its record `has_expired`.
    fn handle_silence(&mut self, ticket: Ticket, asked: Duration, has_expired: bool) {
        if self.table.can_spare_slot(ticket) {
            self.table.apply(ticket, Event::Overdue);
        }
        let attempt = &self.table.open[&ticket];
        if attempt.role == Role::Stray {
            if attempt.is_gone(self.patience.function_timeout()) {
                self.forget(ticket);
            }
            return;
        }
        let has_timed_out =
            has_expired || asked >= attempt.deadline(self.patience.function_timeout());
        let silence = asked.checked_sub(self.silent_at(attempt));
        if silence.is_none() && !has_timed_out {
            return;
        }
        let has_vanished = silence >= Some(VANISHED) || Safeguard::SilentWorkersSlot.is_removed();
        // Without records, a worker whose cell is far larger than the others is silent too.
        let is_gone = has_timed_out || has_vanished && self.config.has_records;
        let has_cells = matches!(attempt.role, Role::Owner { .. } | Role::Backup);
        // Lambda most likely started none, and only another try can show whether it works again.
        let is_unlikely = attempt.is_doubtful() && silence >= Some(self.config.patience / 2);
        // The budget guards against a storm of needless copies, so it is not for those that are surely needed.
        let is_lost =
            has_vanished || is_gone || attempt.is_doubtful() || self.is_alone(attempt, asked);
        // Its record may wait in the same queue as other workers' requests, which its copies would lengthen.
        let is_excused = self.speculation.is_store_jammed(self.now);
        if has_cells && is_excused && ticket.session == self.table.session() {
            self.patience.on_outage(attempt.lost.clone());
        }
        if has_cells && (is_lost || !is_excused && self.speculation.take_budget(self.now)) {
            info!(%ticket, span = ?attempt.span, "replacing a silent worker");
            // What became of another driver's workers says nothing of the services now.
            if self.config.has_records && ticket.session == self.table.session() {
                self.patience.on_outage(attempt.lost.clone());
            }
            if attempt.is_doubtful() {
                self.breaker.on_verdict(false);
                self.has_faults = true;
            } else if attempt.launch.keeps_record {
                self.lost += 1;
                (self.table.shortages).on_silence(ticket, attempt.launch);
            }
            // It may be alive, and its record refused. So only many silences are a reason for backups.
            self.has_faults |= self.is_mass_loss();
            self.revoke(ticket, Reason::Retry);
        }
        if is_gone {
            if !self.config.has_records {
                self.patience.on_outage(None);
            }
            self.forget(ticket);
        } else if has_vanished || is_unlikely || self.table.can_spare_replaced(ticket) {
            self.table.apply(ticket, Event::Overdue);
        }
    }

    /// Whether the silence of `attempt`, whose record was `asked` for then, is neither the store's doing nor the
    /// driver's link's: the answer came promptly, and another worker has stored a record since it fell silent.
    fn is_alone(&self, attempt: &Attempt, asked: Duration) -> bool {
        self.now.saturating_sub(asked) < self.tuning.tolerated_wait
            && attempt.launch.keeps_record
            && self.latest_record >= self.silent_at(attempt)
    }

    pub(super) fn silent_at(&self, attempt: &Attempt) -> Duration {
        if self.config.has_records {
            self.speculation
                .silent_at(attempt, self.admission.background())
        } else {
            let step = &self.board.steps()[attempt.span.step];
            self.speculation.reply_due_at(attempt, step, &self.speeds)
        }
    }

    fn handle_refusal(&mut self) {
        self.concurrency.on_refusal(self.now, self.table.running());
        if self.table.open.is_empty() {
            let patience = self.config.patience;
            let limit = if self.config.outwaits_quota {
                // Other workers cannot be cancelled, so they can hold the whole quota for this long.
                self.patience.function_timeout() + self.tuning.quota_patience * patience
            } else if self.concurrency.is_shared(self.now) {
                patience + self.tuning.making_way
            } else {
                patience
            };
            let verdict = self.patience.on_starved(limit);
            self.stop_on(verdict);
        }
    }

    /// Takes back the cells of an attempt that never began, or that makes way for another job.
    pub(super) fn withdraw(&mut self, ticket: Ticket) {
        let attempt = self.table.open.get_mut(&ticket).expect("the row is open");
        self.admission.on_end(std::mem::take(&mut attempt.demand));
        let (owned, span) = (attempt.owns(), attempt.span.clone());
        if owned && !self.promote_backup(&span, 0) {
            self.board.unclaim(&span, None);
        }
    }

    /// Takes away an attempt's cells, and stops its worker.
    pub(super) fn revoke(&mut self, ticket: Ticket, reason: Reason) {
        self.dismiss(ticket, reason, None);
        if self.config.has_records {
            (self.table.open.entry(ticket)).and_modify(|it| it.is_stopped = true);
            self.actions.push_back(Action::Revoke(ticket));
        }
    }

    pub(super) fn forget(&mut self, ticket: Ticket) {
        let attempt = &self.table.open[&ticket];
        assert!(!attempt.owns(), "its cells would never be handed out again");
        debug!(%ticket, state = ?attempt.state, "freeing a slot without a reply");
        self.table.apply(ticket, Event::Gone);
        self.actions.push_back(Action::Forget(ticket));
    }
}
