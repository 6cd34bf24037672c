//! Starting attempts.

use std::time::Duration;

use tracing::debug;

use super::board::Claim;
use super::recovery::Leftover;
use super::sizing::Inputs;
use super::speculation::SLOW_FOR_ANY;
use super::{Action, Assignment, Scheduler};
use crate::attempts::{Attempt, Demand, Role};
use crate::formats::session::{Launch, Reason};
use crate::names::Series;
use crate::step::{Span, Step, StepId};
use crate::tuning::{HEARTBEAT_PERIOD, VANISHED};

impl Scheduler<'_> {
    /// Starts the most urgent work that has a slot and that the store can take.
    pub(super) fn dispatch(&mut self) -> Option<Action> {
        self.count_readers();
        let running = self.table.running();
        // They were started under a higher limit.
        if running > self.config.workers && self.leads && self.config.has_records {
            self.stop_all_but(self.config.workers, Attempt::owns);
            self.stop_surplus_strays();
        }
        if !self.leads
            || !self.breaker.admits(self.now, &self.tuning)
            || !self
                .concurrency
                .has_room(self.now, running + self.lingering())
        {
            return None;
        }
        let has_work = self.board.ready().next().is_some();
        if !self.can_afford() {
            // Running workers give back what they do not need of their allowances.
            let is_over = has_work && (running == 0 || self.is_bound_to_overspend());
            return is_over.then_some(Action::Overspent);
        }
        if !has_work {
            // Cells that come back once the store has been asked for them need a slot too.
            let returning = self.leftovers.values().filter_map(Leftover::returning_span);
            let taken = running + self.lingering() + returning.count() as u32;
            return (self.concurrency.has_room(self.now, taken)).then(|| self.use_idle_slot())?;
        }
        let only_spares = self.concurrency.only_spares_left(running);
        let steps = self.board.steps();
        let (step, _) = self
            .board
            .ready()
            .take_while(|&(_, is_urgent)| is_urgent || !only_spares)
            .filter(|&(step, _)| (self.concurrency).has_worker(self.now, &steps[step], self.table))
            .find(|&(step, is_urgent)| self.admission.admits(self.now, &steps[step], is_urgent))?;
        Some(self.start_owner(step))
    }

    /// Tells admission how many workers read an input of many files, and stops those that are far too
    /// many for its bucket.
    fn count_readers(&mut self) {
        let first = self.board.steps().first();
        let Some(step) = first.filter(|step| self.admission.limits_readers(step)) else {
            return;
        };
        let worker_rate = self.reads_per_s(step, self.speeds.guessed_cell_time(step));
        let is_reader = |it: &Attempt| it.owns() && it.launch.kind.reads_input();
        let running = self.table.open.values().filter(|it| is_reader(it)).count() as u32;
        let Some(input) = &mut self.admission.input else {
            return;
        };
        input.count_readers(self.now, running, worker_rate);
        if let Some(enough) = input.enough_readers(self.now)
            && f64::from(running) > f64::from(enough) * self.tuning.most_crowding
            && self.leads
            && self.config.has_records
        {
            self.stop_all_but(enough, is_reader);
        }
    }

    pub(super) fn launch(&self, ticket: u64, span: &Span, reason: Reason) -> Launch {
        let step = &self.board.steps()[span.step];
        let usual = self.speeds.span_time(step, &span.cells);
        let (planned, spare) = self.memory_of(span.step);
        let planned = Launch {
            ticket,
            kind: step.kind,
            pass: step.pass,
            step: span.step as u32,
            first_cell: span.cells.start,
            per_file: step.joins().map_or(0, |it| it.per_file),
            cells: span.count(),
            reason,
            memory_bytes: (planned + spare).max(self.processor_bytes(span, reason)),
            start_s: self.table.seconds() as f32,
            lease_s: self.lease_period(span).as_secs_f32(),
            keeps_record: self.config.has_records,
            series: step.series,
            cell_bytes: step.bytes_in(span.cells.clone()) / u64::from(span.count().max(1)),
            opens: step.opens,
            usual_s: usual.as_secs_f32(),
            has_copies: step.series == Some(Series::Parts)
                && self.platform.copies(step.cell_bytes as f64),
            dollars: None,
            deaths: 0,
            has_short_patience: false,
        };
        Launch {
            memory_bytes: (self.table.shortages).size(&planned, &self.platform, &self.tuning),
            ..planned
        }
    }

    fn start_owner(&mut self, step: StepId) -> Action {
        let inputs = Inputs {
            board: &self.board,
            attempts: &self.table.open,
            concurrency: &self.concurrency,
            admission: &self.admission,
            speeds: &self.speeds,
        };
        let first = self.board.first_open(step);
        let restart = (self.fitting).take_restart(self.now, step, &self.board.steps()[step], first);
        let cells = restart.unwrap_or_else(|| self.sizing.span_cells(self.now, step, &inputs));
        let cells = cells.max(self.readers_share(step));
        let claim = self.board.claim(step, cells, self.tuning.even_tolerance);
        self.start(claim, Role::Owner { has_backup: false })
    }

    /// The fewest cells for a span of `step`. Readers are fewer than the slots, so each takes half of
    /// its share of what is left, and they end together.
    fn readers_share(&self, step: StepId) -> f64 {
        let step = &self.board.steps()[step];
        let input = self.admission.input.as_ref();
        let Some(window) = input.and_then(|it| it.expected_readers(step)) else {
            return 0.0;
        };
        let unread = (self.board.backlog()).filter(|(it, _)| it.kind.reads_input());
        let unread: u32 = unread.map(|(_, open)| open).sum();
        let timely = self.platform.longest_span_s() / self.speeds.cell_time(step).as_secs_f64();
        (f64::from(unread) / window / 2.0).min(timely)
    }

    pub(super) fn start(&mut self, claim: Claim, role: Role) -> Action {
        let Claim {
            span,
            tries,
            slow_tries,
            reason,
            replace,
        } = claim;
        assert!(self.leads, "only the leader invokes workers");
        assert!(
            self.concurrency.free(self.table.running()) > 0,
            "a worker starts only in a free slot"
        );
        assert_eq!(
            self.board.count_done(&span),
            0,
            "a stored cell is never handed out"
        );
        let ticket = self.table.new_ticket();
        let mut launch = self.launch(ticket.number, &span, reason);
        launch.set_dead(&self.dead);
        launch.dollars = (self.table).allot(&launch, self.sharers(launch.pass, tries));
        launch.has_short_patience = launch.dollars.is_some() && self.config.patience < 2 * VANISHED;
        let pace = self.pace(ticket, &launch);
        let step = &self.board.steps()[span.step];
        let usual = self.speeds.span_time(step, &span.cells);
        let lease_period = self.lease_period(&span);
        let is_acknowledged = self.config.has_records && step.opens >= self.tuning.least_paced;
        let per_s = self.steady_reads_per_s(step);
        let demand = Demand {
            opening: match is_acknowledged {
                true => self.admission.acknowledged_by(step.opens),
                false => 0.0,
            },
            per_s,
            expected_per_s: per_s,
        };
        let is_tried = self.config.has_records
            && self.config.workers >= self.tuning.least_flagging_workers
            && self.platform.leniency <= 1.0
            && step.kind.is_bulk()
            && slow_tries < SLOW_FOR_ANY;
        let trial = is_tried
            .then(|| (self.flags).watch(self.now, ticket, (step, &span.cells), &self.speeds));
        let rate = self.admission.reads_per_s();
        // The window lets two attempts open at once, however slow the store is.
        let reads_per_s = (step.opens >= self.tuning.least_paced
            && rate < self.tuning.most_worker_reads_per_s)
            .then_some(rate / 2.0);
        debug!(
            %ticket,
            kind = ?step.kind,
            pass = step.pass,
            ?span,
            ?reason,
            ?usual,
            running = self.table.running(),
            reads_per_s = self.admission.reads_per_s() as u64,
            "invoking"
        );
        let attempt = self.table.launch(ticket, launch);
        (attempt.span, attempt.role) = (span.clone(), role);
        (attempt.tries, attempt.slow_tries) = (tries, slow_tries);
        (attempt.replace, attempt.demand) = (replace, demand);
        attempt.heard += self.speeds.lead_time(step);
        match self.admission.input_of(step.kind) {
            Some(input) => {
                // A span's first cell is counted with its start.
                let later_cells = f64::from(self.table.running()) * f64::from(span.count() - 1);
                input.on_start(self.now, step, later_cells / usual.as_secs_f64());
            }
            None => self.admission.on_start(self.now, step.opens.into(), demand),
        }
        if step.kind.is_bulk() {
            let size = self.concurrency.size_of(step);
            self.concurrency.on_start(self.now, size);
        }
        self.breaker.on_invoke(self.now);
        self.schedule_check(ticket);
        Action::Invoke(Assignment {
            ticket,
            span,
            launch,
            reason,
            replace,
            lease_period,
            trial,
            pace,
            reads_per_s,
        })
    }

    fn lease_period(&self, span: &Span) -> Duration {
        let step = &self.board.steps()[span.step];
        // A split that cannot be divided takes far longer than its peers, as its dead workers show.
        let life = self.lives.get(&(span.step, span.cells.start));
        let usual =
            (self.speeds.span_time(step, &span.cells)).max(*life.unwrap_or(&Duration::ZERO));
        let fleet = match self.is_mass_loss() {
            // Each round of losses lasts until a record is missed.
            true => 0.0,
            false => f64::from(self.concurrency.usable()) / self.tuning.fleet_renewals_per_s,
        };
        let period = (usual / self.tuning.renewals).max(Duration::from_secs_f64(fleet));
        // Records must not crowd out cells. The square did better than the share itself in the
        // sweep.
        let served_share = (1.0 - self.admission.worst_for_writes()).max(0.1);
        let is_sampler = self.admission.limits_readers(step)
            && (self.table.opened()).is_multiple_of(self.tuning.readers_per_sampler);
        let longest = match is_sampler {
            true => self.tuning.round / 2,
            false => Duration::MAX,
        };
        (period.min(longest))
            .min(usual.mul_f64(self.tuning.late))
            .div_f64(served_share.powi(2))
            .clamp(HEARTBEAT_PERIOD.0, HEARTBEAT_PERIOD.1)
    }

    fn steady_reads_per_s(&self, step: &Step) -> f64 {
        if self.admission.input.is_some() && step.kind.reads_input() {
            return 0.0;
        }
        let mut cell_time = self.speeds.cell_time(step);
        if self.admission.is_refusing(self.now) {
            // Peers that wait for the store are slow, which must not pass for a small demand.
            cell_time = cell_time.min(self.speeds.guessed_cell_time(step));
        }
        self.reads_per_s(step, cell_time)
    }

    /// The reads a second of a worker of `step` that takes `cell_time` for each cell.
    fn reads_per_s(&self, step: &Step, cell_time: Duration) -> f64 {
        let per_s = step.cell_reads / cell_time.as_secs_f64().max(1e-6);
        per_s.min(self.tuning.most_worker_reads_per_s)
    }
}
