//! Waiting for replies, where no record can tell as much.
//!
//! A worker runs on after its last record, and can be frozen there, so only its reply shows that its
//! slot is free. And a worker that keeps no record says nothing until it ends, however long its work
//! is. A *probe* is an invocation with no work, whose reply shows that the others' can still come.

use std::collections::BTreeSet;
use std::time::Duration;

use tracing::debug;

use super::{Action, Assignment, Reason, Scheduler, Ticket, Tuning};
use crate::attempts::{Attempt, AttemptTable, Role};
use crate::formats::session::Launch;
use crate::step::{Kind, Span};
use crate::task::PROBE_TIME;
use crate::tuning::{HEARTBEAT_PERIOD, VANISHED};

#[derive(Debug)]
pub(super) struct Replies {
    /// Of the first row that this run has opened. Earlier runs' invocations were dropped.
    first_serial: u64,
    /// Whether a reply has been waited for in vain, and none has come late since.
    are_lost: bool,
    /// The workers of earlier runs that have yet to reply.
    lingering: Vec<Ticket>,
    /// The workers with no record and no reply to come, by when they are taken to have ended.
    outwaited: BTreeSet<(Duration, Ticket)>,
}

impl Replies {
    /// An earlier run may have given up on its probes, and has then waited in vain for this one.
    pub fn new(table: &AttemptTable, tuning: &Tuning) -> Self {
        let probes = (table.open.values()).filter(|it| it.launch.kind == Kind::Probe);
        Self {
            first_serial: table.opened(),
            are_lost: probes.count() >= tuning.most_probes as usize,
            outwaited: BTreeSet::new(),
            lingering: Vec::new(),
        }
    }

    fn can_come(&self, attempt: &Attempt) -> bool {
        attempt.serial >= self.first_serial && !attempt.is_unanswered()
    }
}

impl Scheduler<'_> {
    /// Whether a worker is at work whose reply would tell if the job had ended.
    pub fn expects_reply(&self) -> bool {
        let is_at_work = |it: &Attempt| it.role != Role::Dismissed && !it.is_silent();
        (self.table.open.values()).any(|it| self.replies.can_come(it) && is_at_work(it))
    }

    /// Whether the slot of `ticket` is to be kept until its reply, even if this run ends first.
    pub fn is_owed_reply(&self, ticket: Ticket) -> bool {
        let is_owed = |it: &Attempt| it.holds_slot && self.replies.can_come(it);
        !self.replies.are_lost && self.table.open.get(&ticket).is_some_and(is_owed)
    }

    /// Keeps slots for such workers of earlier runs, even once their rows are closed.
    pub fn set_lingering(&mut self, tickets: Vec<Ticket>) {
        self.replies.lingering = tickets;
    }

    /// How many slots those hold, beside the open rows.
    pub(super) fn lingering(&self) -> u32 {
        let lingering = self.replies.lingering.iter();
        lingering.filter(|&&it| !self.table.is_open(it)).count() as u32
    }

    /// Takes in that the worker of `ticket` has replied.
    pub(super) fn note_reply(&mut self, ticket: Ticket) {
        let is_late = |it: &Attempt| it.has_ended() && self.now > it.heard + self.tuning.exit;
        if self.table.open.get(&ticket).is_none_or(is_late) {
            self.replies.are_lost = false;
        }
    }

    /// Whether the worker of `ticket`, which has stored its last record, keeps its slot. Where replies
    /// are being lost it does not, or every span would take a minute more.
    pub(super) fn awaits_reply(&mut self, ticket: Ticket) -> bool {
        let attempt = &self.table.open[&ticket];
        if self.replies.are_lost || !self.replies.can_come(attempt) {
            return false;
        }
        let timeout = self.patience.function_timeout();
        self.replies.are_lost = self.now >= attempt.deadline(timeout).min(attempt.heard + VANISHED);
        !self.replies.are_lost
    }

    /// Keeps the slot of a worker that nothing will tell of any more, until it should have ended. Enough
    /// of the patience is left for others to do its work.
    pub(super) fn outwait(&mut self, ticket: Ticket) {
        let due = self.silent_at(&self.table.open[&ticket]);
        let end = match self.config.workers < self.platform.concurrency {
            true => due.min(self.now + self.patience.left() / 3),
            // Lambda refuses any that would be too many.
            false => self.now,
        };
        (self.table.open.entry(ticket)).and_modify(|it| it.presumed_end = Some(end));
        self.replies.outwaited.insert((end, ticket));
    }

    /// Frees the slots that have been kept so for long enough.
    pub(super) fn forget_outwaited(&mut self) {
        while let Some(&(end, ticket)) = self.replies.outwaited.first()
            && end <= self.now
        {
            self.replies.outwaited.pop_first();
            if self.table.is_open(ticket) {
                self.forget(ticket);
            }
        }
    }

    /// In a run without records that has long had no reply, sends a probe or gives up. A probe takes
    /// no slot from a worker that is on time.
    pub(super) fn probe(&mut self) -> Option<Action> {
        if self.config.has_records || self.table.open.is_empty() || !self.patience.wants_probe() {
            return None;
        }
        let is_overdue = |it: &Attempt| {
            let allowed_s = f64::from(it.launch.usual_s) * self.tuning.tolerance_of_peers;
            self.now > it.started + Duration::from_secs_f64(allowed_s)
        };
        let is_full = self.concurrency.free(self.table.running()) == 0;
        if is_full && !self.table.open.values().any(is_overdue) {
            return None;
        }
        if let Err(stop) = self.patience.on_probe() {
            return Some(Action::Finish(Err(stop)));
        }
        let (ticket, reason) = (self.table.new_ticket(), Reason::Speculation);
        let span = Span {
            step: 0,
            cells: 0..1,
        };
        let launch = Launch {
            kind: Kind::Probe,
            series: None,
            cell_bytes: 1,
            usual_s: PROBE_TIME.as_secs_f32(),
            has_copies: false,
            ..self.launch(ticket.number, &span, reason)
        };
        debug!(%ticket, "probing for replies");
        self.table.launch(ticket, launch);
        self.schedule_check(ticket);
        Some(Action::Probe(Assignment {
            ticket,
            span,
            launch,
            reason,
            replace: false,
            lease_period: HEARTBEAT_PERIOD.1,
            trial: None,
            pace: None,
            reads_per_s: None,
        }))
    }
}
