//! Uses for a slot that no waiting work needs.
//!
//! A pass ends with its last worker. So when slots and the store are idle, they are spent on
//! whichever running attempt is likely to hold up the rest.

use std::time::Duration;

use tracing::{debug, info};

use super::board::Claim;
use super::speculation::{SLOW_FOR_ANY, is_last_copy};
use super::speeds::Basis;
use super::{Action, Reason, Scheduler};
use crate::attempts::{Attempt, Role};
use crate::names::Series;
use crate::report::Phase;
use crate::step::{Kind, Span};
use crate::tuning::{HEARTBEAT_PERIOD, UPLOADS_AT_ONCE};

impl Scheduler<'_> {
    pub(super) fn use_idle_slot(&mut self) -> Option<Action> {
        if !self.admission.is_idle(self.now) {
            // Between two passes the store refuses writes because of deletions, and has reads to spare.
            let is_busy = |attempt: &Attempt| attempt.owns() && attempt.launch.kind.is_bulk();
            let has_reads = self.admission.has_spare_reads(self.now);
            return (has_reads && !self.table.open.values().any(is_busy))
                .then(|| self.start_backup())?;
        }
        if let Some(backup) = self.start_backup() {
            return Some(backup);
        }
        if self.now >= self.next_search {
            let searching = self.table.open.len() as f64 / self.tuning.most_searched_per_s;
            let period = (self.tuning.search_period).max(Duration::from_secs_f64(searching));
            self.next_search = self.now + period;
            self.copy_overdue();
            let end = |(&ticket, attempt)| Some((self.end_of_victim(attempt)?, ticket));
            self.victims = self.table.open.iter().filter_map(end).collect();
        }
        let theft = self.steal();
        if theft.is_none() {
            self.victims.clear();
        }
        theft
    }

    /// Once workers have been seen to fail, a short span that has just started is given to a second
    /// worker too. That saves the time to notice a failure. A step can ask for it from the start.
    ///
    /// While many workers are lost, some pair of a pass's last hundreds is lost too, round after round.
    /// So retries and brief steps then get several.
    ///
    /// A backup keeps its slot to the end. So one that moves records takes none that repairs or late groups will need.
    fn start_backup(&mut self) -> Option<Action> {
        if self.speculation.is_store_jammed(self.now) {
            return None;
        }
        let has_slots = !self.concurrency.only_spares_left(self.table.running());
        let is_mass_loss = self.is_mass_loss();
        let do_copies_help = self.copies.help(self.now);
        let is_young = |attempt: &&mut Attempt| {
            let usual = || {
                let step = &self.board.steps()[attempt.span.step];
                self.speeds.usual_span_time(step, 1)
            };
            // A slow worker at a brief step cannot be told from the others until they have ended.
            attempt.role != Role::Stray
                && (!attempt.launch.kind.is_bulk()
                    || self.now < attempt.started + usual().mul_f64(self.tuning.young_share))
        };
        let mut young = self.table.open.values_mut().rev().take_while(is_young);
        let mut backed_up = Vec::new();
        let owner = young.find(|attempt| {
            if is_mass_loss && attempt.role == Role::Backup {
                backed_up.push(attempt.span.clone());
            }
            (self.has_faults || self.board.steps()[attempt.span.step].is_backed_up)
                && attempt.role == Role::Owner { has_backup: false }
                && attempt.span.count() <= self.tuning.most_backup_cells
                && (!attempt.replace || matches!(attempt.launch.series, Some(Series::Merged(_))))
                && (attempt.slow_tries < SLOW_FOR_ANY || is_mass_loss)
                && !is_last_copy(attempt)
                && match attempt.launch.kind {
                    // The store does that work, so a second worker only doubles it.
                    Kind::Join => is_mass_loss,
                    kind if kind.is_bulk() => {
                        let step = &self.board.steps()[attempt.span.step];
                        do_copies_help && has_slots && !self.sizing.awaits_work(&self.board, step)
                    }
                    _ => true,
                }
                && self.board.count_done(&attempt.span) == 0
        })?;
        let backups = 1 + backed_up.iter().filter(|it| **it == owner.span).count();
        let wants_more = is_mass_loss
            && (owner.tries > 0 || !owner.launch.kind.is_bulk())
            && backups < self.tuning.most_backups;
        owner.role = Role::Owner {
            has_backup: !wants_more,
        };
        let claim = Claim {
            span: owner.span.clone(),
            tries: owner.tries + 1,
            slow_tries: owner.slow_tries,
            reason: Reason::Speculation,
            replace: owner.replace,
        };
        Some(self.start(claim, Role::Backup))
    }

    /// Whether so many workers fall silent that a pass's last cells are lost round after round.
    pub(super) fn is_mass_loss(&self) -> bool {
        self.lost >= self.tuning.least_lost
            && self.lost as f64 > self.tuning.mass_loss * self.table.opened() as f64
    }

    /// Hands out again what is left of attempts that should have ended, or that are too slow now
    /// that there are slots to share their cells. They race their copies.
    fn copy_overdue(&mut self) {
        let (fleet, is_store_jammed) = (self.fleet(), self.speculation.is_store_jammed(self.now));
        // Replies share the driver's link with invocations, and wait as long.
        let heard_until = self.now.saturating_sub(self.table.link_wait());
        let is_overdue = |attempt: &Attempt| {
            let step = &self.board.steps()[attempt.span.step];
            (self.speculation).is_overdue(heard_until, attempt, step, &self.speeds)
                || (self.speculation).is_slow(attempt, step, &self.speeds, fleet)
        };
        // A worker that stands in a jam says so itself, and needs no peers.
        let stands =
            |it: &Attempt| it.report.is_jammed && self.now > it.advanced + HEARTBEAT_PERIOD.1;
        let has_slots = !self.concurrency.only_spares_left(self.table.running());
        let needs_help = |it: &Attempt| {
            (has_slots || !it.report.is_jammed && !is_store_jammed)
                && (it.owns() && stands(it) || self.is_comparable(it) && is_overdue(it))
        };
        let overdue = (self.table.open.iter()).filter(|(_, it)| needs_help(it));
        for ticket in Vec::from_iter(overdue.map(|(&ticket, _)| ticket)) {
            if self.should_copy(ticket, self.is_behind(ticket)) {
                info!(%ticket, "copying an overdue worker");
                self.dismiss(ticket, Reason::Speculation, None);
            }
        }
    }

    /// Takes half of what is left from the attempt that will end last. Spans are cut to estimates,
    /// and this corrects them when the store or a worker turns out otherwise.
    ///
    /// The victim cannot be told. It is revoked once the cells that it keeps are stored, or yields
    /// when it finds the thief's.
    fn steal(&mut self) -> Option<Action> {
        if self.concurrency.only_spares_left(self.table.running()) {
            return None;
        }
        let (end, ticket) = loop {
            let (_, ticket) = self.victims.pop()?;
            if let Some(end) = (self.table.open.get(&ticket)).and_then(|it| self.end_of_victim(it))
            {
                break (end, ticket);
            }
        };
        let victim = &self.table.open[&ticket];
        let step = &self.board.steps()[victim.span.step];
        if self.sizing.awaits_work(&self.board, step) {
            return None;
        }
        // The thief would need this long for no cells at all, and the two share the rest.
        let overhead = self.speeds.usual_span_time(step, 0) + self.admission.round_trip();
        let shared = end.saturating_sub(self.now + overhead);
        let cell = self.speeds.cell_time(step);
        let cells = ((shared / 2).div_duration_f64(cell).round() as u32).min(unstarted(victim));
        let last = victim.span.cells.end;
        let stolen_time = (self.speeds).time_for(step, step.bytes_in(last - cells..last));
        if stolen_time.min(shared.saturating_sub(stolen_time)) < self.tuning.least_gain {
            return None;
        }
        // The victim has so few under way before it finds one stored, and only a record shows the rest done.
        if (cells as usize) < UPLOADS_AT_ONCE && stolen_time < victim.renewal_pause() {
            return None;
        }
        let span = &mut self.table.open.get_mut(&ticket)?.span;
        let stolen = Span {
            step: span.step,
            cells: span.cells.end - cells..span.cells.end,
        };
        // A span that was adopted can have stored cells anywhere.
        if self.board.count_done(&stolen) > 0 {
            return None;
        }
        span.cells.end -= cells;
        debug!(%ticket, ?stolen, "shortening a span");
        let claim = Claim {
            span: stolen,
            tries: 0,
            slow_tries: 0,
            reason: Reason::Continuation,
            replace: false,
        };
        Some(self.start(claim, Role::Owner { has_backup: false }))
    }

    /// When `attempt` will end, if it has cells that another could take.
    fn end_of_victim(&self, attempt: &Attempt) -> Option<Duration> {
        let has_cells =
            attempt.report.phase == Phase::Working && unstarted(attempt) > 0 && !attempt.replace;
        (has_cells && self.is_comparable(attempt))
            .then(|| attempt.estimated_end(&self.board.steps()[attempt.span.step], &self.speeds))
    }

    /// Whether `attempt` is alone with its cells, and its peers' speed is known.
    fn is_comparable(&self, attempt: &Attempt) -> bool {
        attempt.role == Role::Owner { has_backup: false }
            && self.speeds.basis(&self.board.steps()[attempt.span.step]) == Basis::Peers
    }
}

fn unstarted(attempt: &Attempt) -> u32 {
    (attempt.span.count()).saturating_sub(attempt.report.done.len() as u32 + 1)
}
