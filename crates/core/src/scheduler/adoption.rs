//! Taking over workers that this run did not start: those of another driver, or of an earlier run.
//!
//! They are followed by their records like any other, and what they store is kept.

use std::collections::BTreeSet;
use std::time::Duration;

use tracing::debug;

use super::{Action, Scheduler, Ticket};
use crate::attempts::{Attempt, AttemptTable, Demand, Role};
use crate::names::Series;
use crate::step::{Span, StepId};
use crate::tuning::HEARTBEAT_PERIOD;

/// Only its record tells that an adopted worker has ended, so a driver in a function reads one more at once for so many.
const WORKERS_PER_CHECK: usize = 64;

impl Scheduler<'_> {
    /// The step of the adopted worker of `ticket`, if it makes runs or merged cells. There is none if any of the step's
    /// cells has been made again, since the worker's report may be of the older objects.
    pub fn trusted_step(&self, ticket: Ticket) -> Option<StepId> {
        let attempt = self.table.open.get(&ticket)?;
        let is_wanted = matches!(attempt.launch.series?, Series::Runs(_) | Series::Merged(_));
        let step = attempt.span.step;
        (is_wanted && attempt.role != Role::Stray && !self.board.has_repairs(step)).then_some(step)
    }

    /// Has `change` work on the table, and adopts the rows that it opens. It must close none that
    /// were open.
    pub fn with_table<T>(&mut self, change: impl FnOnce(&mut AttemptTable) -> T) -> T {
        let (known, opened) = (self.table.open.len(), self.table.opened());
        let result = change(self.table);
        if self.table.opened() > opened {
            let new = self.table.open.iter().filter(|(_, it)| it.serial >= opened);
            let new: BTreeSet<_> = new.map(|(ticket, _)| *ticket).collect();
            assert_eq!(known + new.len(), self.table.open.len());
            self.adopt(new);
        }
        result
    }

    /// The youngest choose first, since they were started to take over from the others.
    pub(super) fn adopt(&mut self, tickets: BTreeSet<Ticket>) {
        if self.platform.driver_slots > 0 {
            self.checks.widen(tickets.len() / WORKERS_PER_CHECK);
        }
        let sizes = self
            .table
            .open
            .values()
            .filter(|it| it.launch.kind.is_bulk());
        (self.concurrency).note_warm(self.now, sizes.map(|it| it.launch.memory_bytes));
        for ticket in tickets.into_iter().rev() {
            let (role, span) = self.find_work(ticket);
            debug!(%ticket, ?role, ?span, "adopting a worker");
            let attempt = self.table.open.get_mut(&ticket).expect("the row is open");
            (attempt.role, attempt.span) = (role, span);
            (attempt.tries, attempt.slow_tries) = (0, 0);
            attempt.replace = attempt.owns() && attempt.is_repairing();
            attempt.demand = Demand::default();
            let attempt = &self.table.open[&ticket];
            // Checks grow rarer as a silence lasts, and this driver may not live until the next.
            match attempt.owns() && self.now >= self.silent_at(attempt) {
                true => self.checks.add(ticket, self.now, false),
                false => self.schedule_check(ticket),
            }
        }
    }

    /// When to look whether `attempt` has ended, if no reply will tell. Its slot is idle until then.
    pub(super) fn next_look_for_end(&self, attempt: &Attempt) -> Duration {
        if !attempt.is_replayed
            || !attempt.owns()
            || attempt.has_ended()
            || self.platform.driver_slots == 0
        {
            return Duration::MAX;
        }
        let end = attempt.estimated_end(&self.board.steps()[attempt.span.step], &self.speeds);
        // An estimate is the less sure the further off it is, and says less and less once it has passed.
        self.now + (end.abs_diff(self.now) / 2).max(HEARTBEAT_PERIOD.0)
    }

    /// Stops the strays for which the limit on workers has no room beside this run's own, the youngest first.
    pub(super) fn stop_surplus_strays(&mut self) {
        let open = &mut self.table.open;
        let owners = open.values().filter(|it| it.owns()).count();
        let room = (self.config.workers as usize).saturating_sub(owners);
        let strays = open.iter_mut().filter(|(_, it)| {
            it.role == Role::Stray && it.is_heard() && !it.is_stopped && !it.has_ended()
        });
        for (&ticket, attempt) in strays.filter(|(_, it)| !it.is_silent()).skip(room) {
            debug!(%ticket, "stopping a stray that is one too many");
            attempt.is_stopped = true;
            self.actions.push_back(Action::Revoke(ticket));
        }
    }

    /// What the worker of `ticket` is doing, in terms of this run's steps.
    fn find_work(&mut self, ticket: Ticket) -> (Role, Span) {
        let attempt = &self.table.open[&ticket];
        let launch = attempt.launch;
        let cells = launch.first_cell..launch.first_cell.saturating_add(launch.cells);
        let series = launch
            .series
            .filter(|_| launch.keeps_record && self.config.has_records);
        let step = series.and_then(|series| self.board.maker(series, cells.end.checked_sub(1)?));
        let Some(span) = step.map(|step| Span { step, cells }) else {
            return (Role::Stray, attempt.span.clone());
        };
        if attempt.has_ended() {
            return (Role::Dismissed, span);
        }
        if attempt.is_repairing() {
            (self.board).handle_damage(span.step, span.cells.start, attempt.started);
        }
        match self.board.adopt(&span, attempt.is_repairing()) {
            Some(span) => (Role::Owner { has_backup: false }, span),
            None => (Role::Dismissed, span),
        }
    }
}
