//! What an attempt leaves undone goes back on the board, and what it found damaged is made again.
//!
//! A record can be a few cells out of date, so the store is first asked for the next few by name.
//! A lost object calls for audits, in which workers look for all the others.

use std::ops::Range;
use std::time::Duration;

use tracing::{info, warn};

use super::{Action, Reason, Scheduler, Ticket};
use crate::attempts::Role;
use crate::formats::session::{AttemptEntry, Fate, Launch};
use crate::names::Series;
use crate::report::Silence;
use crate::safeguard::Safeguard;
use crate::step::{Kind, Span, StepId};
use crate::task::Stop;

/// The span of an attempt that will not finish it.
#[derive(Debug)]
pub(super) struct Leftover {
    ticket: Ticket,
    launch: Launch,
    span: Span,
    started: Duration,
    /// The writes that its latest record has counted.
    recorded_puts: u64,
    /// Why its cells go back on the board, unless another attempt has them.
    reason: Option<Reason>,
    /// Why its worker stopped, if it has.
    stop: Option<Stop>,
    /// Whether it did so without a last report.
    has_died: bool,
    /// How long it waited for the store, if it then gave up.
    outage: Option<Duration>,
}

impl Leftover {
    /// The cells that go back on the board once the store has been asked for them.
    pub fn returning_span(&self) -> Option<&Span> {
        self.reason.and(Some(&self.span))
    }
}

impl Scheduler<'_> {
    /// Takes in the answer to a peek: the cells that are `stored`.
    pub fn handle_listing(&mut self, now: Duration, ticket: Ticket, stored: &[u32]) {
        self.advance(now);
        if let Some(leftover) = self.leftovers.remove(&ticket) {
            self.mark_done(leftover.span.step, stored, false);
            let missing = leftover.span.count() - self.board.count_done(&leftover.span);
            (self.table).correct_for_missing(
                leftover.ticket,
                &leftover.launch,
                missing,
                leftover.recorded_puts,
            );
            let verdict = self.recover(leftover);
            self.stop_on(verdict);
        }
    }

    /// Takes in that the split `cell` of `step` is not stored, but `count` of its spills are.
    pub fn handle_spills(&mut self, step: StepId, cell: u32, count: u32) {
        let is_its = |it: &&Leftover| it.span.step == step && it.span.cells.contains(&cell);
        let outage = (self.leftovers.values().filter(is_its)).find_map(|it| it.outage);
        if self.patience.are_more_spills(step, cell, count) {
            (self.patience).before_outage(outage, |it| it.on_spills(step, cell, count));
        }
    }

    /// Takes in that all the job's records have been moved. If workers died at that, deaths can be got
    /// past, though this run may have no other cell to show it.
    pub fn follow_passes(&mut self) {
        let has_died = |it: &AttemptEntry| it.kind.is_bulk() && it.fate == Fate::Lost;
        if !self.table.tickets(has_died).is_empty() {
            self.patience.on_earlier_recovery();
        }
    }

    /// Has a stored `cell` of `step` made again, because of `error`.
    pub fn redo(&mut self, step: StepId, cell: u32, error: String) {
        if self.board.handle_damage(step, cell, Duration::MAX) {
            warn!(step, cell, error, "making a cell again");
            let verdict = self.patience.on_damage(step, cell, &error);
            self.stop_on(verdict);
        }
    }

    /// The cells of `series` that are known to be stored, unless all are.
    pub fn stored_so_far(&self, series: Series) -> Vec<Range<u32>> {
        let step = self.board.maker(series, 0);
        step.map_or_else(Vec::new, |step| self.board.stored_so_far(step))
    }

    /// Marks `cells` as stored. A damaged object is listed, and refuses a write, just as a sound
    /// one does, so only an attempt that `has_replaced` it can say that it is done.
    pub(super) fn mark_done(&mut self, step: StepId, cells: &[u32], has_replaced: bool) {
        self.mark_done_before(step, cells, has_replaced, None);
    }

    /// The same, for cells of a worker that may since have waited through an `outage`.
    pub(super) fn mark_done_before(
        &mut self,
        step: StepId,
        cells: &[u32],
        has_replaced: bool,
        outage: Option<Duration>,
    ) {
        let has_replaced = has_replaced || Safeguard::OnlyReplacerRepairs.is_removed();
        let is_sound = |cell: &u32| has_replaced || !self.board.is_damaged(step, *cell);
        let sound: Vec<_> = cells.iter().copied().filter(is_sound).collect();
        if self.board.mark_done(self.now, step, &sound) {
            (self.patience).before_outage(outage, |it| it.on_stored(step, &sound));
        }
        self.board.repeat_audits(self.now, self.tuning.audit_pause);
    }

    /// Ends the claim of attempt `ticket` to its cells. Its worker has ended if there is a `stop`.
    pub(super) fn dismiss(&mut self, ticket: Ticket, reason: Reason, stop: Option<Stop>) {
        let Some(attempt) = self.table.open.get_mut(&ticket) else {
            return;
        };
        // What another driver's worker last recorded may be of an outage that is over.
        if let Some(error) = (attempt.report.trouble.clone()).filter(|_| !attempt.is_replayed) {
            self.patience.on_outage(Some(error));
        }
        // So may what halted it, and its command may have allowed less than this one. If the cause
        // lasts, a worker of this driver meets it too.
        let stop = match stop {
            Some(
                Stop::Halt(error)
                | Stop::Absent(error)
                | Stop::Untyped(error)
                | Stop::BadRows(error),
            ) if attempt.is_replayed => Some(Stop::Retry(error)),
            // The commit itself ends the workers from before it. One of this run ends the run by its reply.
            Some(stop @ Stop::Ended) if self.config.is_committed => {
                Some(Stop::Retry(stop.to_string()))
            }
            stop => stop,
        };
        let owned = attempt.owns();
        let recorded_puts = attempt.report.usage.requests.put;
        let is_starved = attempt.report.starved.is_some() && attempt.has_ended();
        let slow_tries = attempt.slow_tries + u32::from(reason == Reason::Speculation);
        let has_died = attempt.report.stop.is_none();
        let outage = attempt.report.vain_wait().filter(|_| !attempt.is_replayed);
        attempt.role = Role::Dismissed;
        self.admission.on_end(std::mem::take(&mut attempt.demand));
        let span = attempt.span.clone();
        let (started, launch) = (attempt.started, attempt.launch);
        let Some(first_undone) = self.board.first_undone(&span) else {
            return;
        };
        if has_died && stop.is_some() && first_undone == span.cells.start {
            let life = self.lives.entry((span.step, first_undone)).or_default();
            *life = attempt.report.elapsed.max(*life);
        }
        // Its report says what it has stored, and a peek would be slow in the same outage.
        if let Some(Stop::Wait(error)) = &stop
            && !has_died
            && !attempt.is_replayed
            && self.board.is_wanted(span.step)
        {
            self.patience.on_outage(Some(error.clone()));
        }
        // What made it yield will make its backup yield too.
        let has_yielded = stop == Some(Stop::Yield);
        let is_orphaned = owned && (has_yielded || !self.promote_backup(&span, slow_tries));
        let reason = is_orphaned.then_some(reason);
        // The error of a worker that was replaced may be all that the job ever hears.
        if reason.is_some() || stop.is_some() && !has_yielded {
            let leftover = Leftover {
                ticket,
                launch,
                span: span.clone(),
                started,
                recorded_puts,
                reason,
                stop,
                has_died,
                outage,
            };
            // A worker that asks for a repair or a larger size has said exactly what it stored. The next to join a file
            // looks for it, and checks it sooner than a reader could.
            let is_exact = is_starved || matches!(leftover.stop, Some(Stop::Repair { .. }));
            if is_exact || launch.kind == Kind::Join {
                let verdict = self.recover(leftover);
                return self.stop_on(verdict);
            }
            let ticket = self.table.new_ticket();
            self.leftovers.insert(ticket, leftover);
            let cells = first_undone..span.cells.end;
            let span = Span { cells, ..span };
            self.actions.push_back(Action::Peek { ticket, span });
        }
    }

    /// Makes the backup of `span` its owner, if it has one. So many `slow_tries` have been made at its cells.
    pub(super) fn promote_backup(&mut self, span: &Span, slow_tries: u32) -> bool {
        let mut attempts = self.table.open.values_mut();
        let backup = attempts.find(|attempt| attempt.role == Role::Backup && attempt.span == *span);
        let Some(backup) = backup else {
            return false;
        };
        backup.role = Role::Owner { has_backup: false };
        backup.slow_tries = slow_tries.clamp(backup.slow_tries, backup.tries);
        true
    }

    /// How many workers have failed at `cell` under any driver, if this one runs in a function. Such a
    /// driver lives no longer than a worker, so it never sees two in a row run out of time.
    fn failures_in_relay(&self, step: StepId, cell: u32) -> u32 {
        let has_failed = |it: &AttemptEntry| {
            (it.step as StepId, it.first_cell, it.fate) == (step, cell, Fate::Failed)
        };
        match self.platform.driver_slots {
            0 => 0,
            _ => self.table.tickets(has_failed).len() as u32,
        }
    }

    /// Judges the workers that ran out of time between two drivers. Their rows were closed without a verdict, and
    /// where workers and drivers live equally long, that can happen to one after another.
    pub(super) fn judge_outlasted(&mut self) {
        for (launch, stop) in std::mem::take(&mut self.table.outlasted) {
            let cell = launch.first_cell;
            let step = launch.series.and_then(|it| self.board.maker(it, cell));
            let is_undone = |&step: &StepId| {
                let cells = cell..cell + 1;
                self.board.is_wanted(step) && self.board.count_done(&Span { step, cells }) == 0
            };
            if let Some(step) = step.filter(is_undone) {
                let known = self.failures_in_relay(step, cell);
                let verdict = self.patience.on_timeout(step, cell, stop, known);
                self.stop_on(verdict);
            }
        }
    }

    fn recover(&mut self, leftover: Leftover) -> Result<(), Stop> {
        let Leftover {
            span,
            started,
            reason,
            stop,
            has_died,
            ..
        } = leftover;
        if reason.is_some() {
            self.board.unclaim(&span, reason);
            self.sizing.invalidate();
        }
        let undone = self
            .board
            .first_undone(&span)
            .filter(|_| self.board.is_wanted(span.step));
        let Some((cell, stop)) = undone.zip(stop) else {
            return Ok(());
        };
        info!(?span, cell, %stop, "a worker stopped early");
        match stop {
            Stop::Repair {
                series,
                cell,
                error,
            } => {
                if self.repair(series, cell, started, &error)? && !self.has_queue() {
                    self.board.call_audits(self.now, self.tuning.audit_pause);
                }
                Ok(())
            }
            Stop::Wait(error) => {
                self.patience.on_outage(Some(error));
                Ok(())
            }
            Stop::Yield | Stop::Retry(_) | Stop::Outlasted(_) if cell > span.cells.start => Ok(()),
            Stop::Outlasted(_) => {
                let known = self.failures_in_relay(span.step, cell);
                self.patience.on_timeout(span.step, cell, stop, known)
            }
            Stop::Retry(error) if has_died => self.patience.on_death(span.step, cell, &error),
            Stop::Yield | Stop::Retry(_) => {
                self.patience.on_failure(span.step, cell, &stop.to_string())
            }
            Stop::Memory { error, enough } => self.enlarge(span.step, started, error, enough),
            Stop::Halt(_)
            | Stop::Absent(_)
            | Stop::Untyped(_)
            | Stop::BadRows(_)
            | Stop::Abort(_)
            | Stop::Ended => Err(stop),
        }
    }

    /// Whether many workers have waited in a queue that moves. An object that was given up then most likely
    /// waited there too, and audits would only lengthen it.
    fn has_queue(&self) -> bool {
        let attempts = self.table.open.values();
        let queued = attempts
            .filter(|it| it.report.silence == Some(Silence::Queue))
            .count();
        queued as f64 > self.tuning.most_jammed * self.table.open.len() as f64
    }

    /// Gives more memory to work like that of `step`, for which a worker that `started` then had
    /// too little. It fails if there is no more.
    fn enlarge(
        &mut self,
        step: StepId,
        started: Duration,
        error: String,
        enough: Option<u64>,
    ) -> Result<(), Stop> {
        let kind = self.board.steps()[step].kind;
        if self.headroom.has_grown_since(kind, started) {
            return Ok(());
        }
        let (planned, spare) = self.memory_of(step);
        let had = planned + spare;
        let wants = enough.filter(|&bytes| bytes > had).unwrap_or(2 * had);
        if had >= self.platform.memory_bytes {
            let enough = Some(wants);
            return Err(Stop::Memory { error, enough });
        }
        self.headroom.grant(kind, wants, self.now, &self.platform);
        Ok(())
    }

    /// The memory that the tasks of `step` are planned with, and what they have to spare.
    pub fn memory_of(&self, step: StepId) -> (u64, u64) {
        let step = &self.board.steps()[step];
        let planned = step.memory_bytes.unwrap_or(self.config.memory_bytes);
        (planned, self.headroom.granted(step.kind, planned) - planned)
    }

    /// Reopens a `cell` of `series` that a worker which started at `reader_started` found lost or
    /// damaged. Returns whether that is news.
    pub(super) fn repair(
        &mut self,
        series: Series,
        cell: u32,
        reader_started: Duration,
        error: &str,
    ) -> Result<bool, Stop> {
        let maker = self.board.maker(series, cell);
        let step = maker.ok_or_else(|| Stop::Halt(error.to_owned()))?;
        let is_news = self.board.handle_damage(step, cell, reader_started);
        if is_news {
            warn!(step, cell, error, "making a damaged intermediate again");
            self.patience.on_damage(step, cell, error)?;
        }
        Ok(is_news)
    }
}
