//! Starting attempts.

use std::time::Duration;

use tracing::debug;

use super::admission::Demand;
use super::attempt::{Attempt, Role};
use super::board::Claim;
use super::sizing::Inputs;
use super::speeds::Basis;
use super::{Action, Assignment, Reason, Scheduler};
use crate::conduct::LEASE_PERIOD;
use crate::report::{Phase, Report};
use crate::step::{Span, StepId};

/// How many times a worker rewrites its record in a span. Each costs a write and a read.
const RENEWALS: u32 = 6;
/// The most records a second that all workers together write. A laptop's uplink carries about
/// 1,500 requests a second, and invocations need it too.
const FLEET_RENEWALS_PER_S: f64 = 400.0;
/// A worker that takes this many times the usual writes a record, however short its span is.
const LATE: f64 = 1.3;
/// Fewer opening reads than this are not worth the read that would acknowledge them.
const LEAST_ACKNOWLEDGED: u32 = 8;
/// The longest span that is worth a backup.
const MOST_BACKUP_CELLS: u32 = 4;
/// With more than this share of requests refused, a backup would only add to the load.
const BACKUP_REFUSED_SHARE: f64 = 0.3;
/// The least that is worth taking from a running worker, which learns of it only about two cells
/// later, when its write is refused.
const LEAST_STOLEN_CELLS: u32 = 2;
const LEAST_STOLEN_TIME: Duration = Duration::from_secs(2);
/// How often the running workers are searched for one to take cells from.
const STEAL_PERIOD: Duration = Duration::from_millis(250);

impl Scheduler {
    /// Starts the most urgent work that has a slot and that the store can take.
    pub(super) fn dispatch(&mut self) -> Option<Action> {
        let running = self.running();
        if !self.concurrency.has_room(self.now, running) {
            return None;
        }
        let Some((step, is_urgent)) = self.board.most_urgent() else {
            return self.start_backup().or_else(|| self.steal());
        };
        let has_slot = is_urgent || !self.concurrency.only_spares_left(running);
        (has_slot && self.admission.admits(self.now, is_urgent)).then(|| self.start_owner(step))
    }

    fn start_owner(&mut self, step: StepId) -> Action {
        let inputs = Inputs {
            board: &self.board,
            attempts: &self.attempts,
            concurrency: &self.concurrency,
            admission: &self.admission,
            speeds: &self.speeds,
        };
        let cells = self.sizing.span_cells(self.now, step, &inputs);
        let claim = self.board.claim(step, cells);
        self.start(claim, Role::Owner { has_backup: false })
    }

    /// With slots idle and workers failing, gives a short span that has just started to a second
    /// worker too. The last cells of a pass hold up everything, and this saves the time to notice
    /// that their worker has failed.
    fn start_backup(&mut self) -> Option<Action> {
        let is_calm = self.admission.refused_share() < BACKUP_REFUSED_SHARE;
        if !self.has_faults || !is_calm || !self.admission.has_room(0.5) {
            return None;
        }
        let is_young = |attempt: &&mut Attempt| {
            let step = &self.board.steps()[attempt.span.step];
            self.now < attempt.started + self.speeds.span_time(step, 0)
        };
        let mut young = self.attempts.values_mut().rev().take_while(is_young);
        let owner = young.find(|attempt| {
            attempt.role == Role::Owner { has_backup: false }
                && attempt.span.count() <= MOST_BACKUP_CELLS
                && !attempt.replace
        })?;
        owner.role = Role::Owner { has_backup: true };
        let claim = Claim {
            span: owner.span.clone(),
            tries: owner.tries + 1,
            reason: Reason::Speculation,
            replace: false,
        };
        Some(self.start(claim, Role::Backup))
    }

    /// With slots idle, takes half of what the worker that will end last has yet to begin. Spans are
    /// cut to estimates, and this corrects them when the store or a worker turns out otherwise.
    fn steal(&mut self) -> Option<Action> {
        let is_idle = !self.concurrency.only_spares_left(self.running());
        if !self.config.has_records
            || !is_idle
            || self.now < self.next_steal
            || !self.admission.has_room(0.5)
        {
            return None;
        }
        let step = |attempt: &Attempt| &self.board.steps()[attempt.span.step];
        let is_victim = |attempt: &Attempt| {
            attempt.role == Role::Owner { has_backup: false }
                && attempt.report.phase == Phase::Working
                && self.speeds.basis(step(attempt)) == Basis::Peers
        };
        let victims = self
            .attempts
            .iter()
            .filter(|(_, attempt)| is_victim(attempt));
        let ends = victims
            .map(|(&ticket, attempt)| (attempt.estimated_end(step(attempt), &self.speeds), ticket));
        self.next_steal = self.now + STEAL_PERIOD;
        let (end, ticket) = ends.max()?;
        let victim = &self.attempts[&ticket];
        let (span, step) = (victim.span.clone(), step(victim));
        // The thief would need this long for no cells at all, and the two share the rest.
        let spare = end.saturating_sub(
            self.now + self.speeds.span_time(step, 0) + self.admission.round_trip(),
        );
        let cell = self.speeds.cell_time(step);
        let cells = ((spare / 2).div_duration_f64(cell) as u32).min(span.count() - 1);
        if cells < LEAST_STOLEN_CELLS || cell * cells < LEAST_STOLEN_TIME {
            return None;
        }
        let kept = span.cells.start..span.cells.end - cells;
        let stolen = Span {
            step: span.step,
            cells: kept.end..span.cells.end,
        };
        debug!(ticket = ticket.0, ?stolen, "shortening a span");
        self.attempts.get_mut(&ticket)?.span.cells = kept;
        self.next_steal = self.now;
        let claim = Claim {
            span: stolen,
            tries: 0,
            reason: Reason::Continuation,
            replace: false,
        };
        Some(self.start(claim, Role::Owner { has_backup: false }))
    }

    fn start(&mut self, claim: Claim, role: Role) -> Action {
        let Claim {
            span,
            tries,
            reason,
            replace,
        } = claim;
        let ticket = self.ticket();
        let step = &self.board.steps()[span.step];
        let usual = self.speeds.span_time(step, span.count());
        let lease_period = self.lease_period(usual);
        let demand = self.demand(&span, usual);
        debug!(
            at = self.now.as_secs_f32(),
            ticket = ticket.0,
            kind = ?step.kind,
            pass = step.pass,
            ?span,
            ?reason,
            ?usual,
            running = self.running(),
            reads_per_s = self.admission.reads_per_s() as u64,
            "invoking"
        );
        let attempt = Attempt {
            span: span.clone(),
            role,
            started: self.now,
            tries,
            replace,
            lease_period,
            demand,
            report: Report {
                phase: Phase::Opening,
                ..Report::default()
            },
            heard: self.now + self.speeds.lead_time(step),
            lost: None,
        };
        self.admission.on_start(demand);
        self.attempts.insert(ticket, attempt);
        self.schedule_check(ticket);
        Action::Invoke(Assignment {
            ticket,
            span,
            reason,
            replace,
            lease_period,
        })
    }

    fn lease_period(&self, usual: Duration) -> Duration {
        let fleet = f64::from(self.concurrency.usable()) / FLEET_RENEWALS_PER_S;
        let period = (usual / RENEWALS).max(Duration::from_secs_f64(fleet));
        period
            .min(usual.mul_f64(LATE))
            .clamp(LEASE_PERIOD.0, LEASE_PERIOD.1)
    }

    fn demand(&self, span: &Span, usual: Duration) -> Demand {
        let step = &self.board.steps()[span.step];
        let is_acknowledged = self.config.has_records && step.opens >= LEAST_ACKNOWLEDGED;
        let opening = if is_acknowledged { step.opens } else { 0 };
        let others = f64::from(step.opens - opening) + step.cell_reads * f64::from(span.count());
        Demand {
            opening: opening.into(),
            per_s: others / usual.max(self.admission.round_trip()).as_secs_f64(),
        }
    }
}
