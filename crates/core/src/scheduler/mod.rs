//! Which cells run when. Events and the time go in, and decisions come out.
//!
//! The driver and the simulator run this same code. Both call [`Scheduler::poll`] until it returns nothing, carry out
//! each [`Action`], and feed back what happens through `handle_*`; they poll again after every event, and at least
//! every [`TICK`].
//!
//! - The [`board`] knows which cells are stored and which steps can run.
//! - [`slots`] says how many workers may run, and [`reads`] how fast the store lets merges start.
//! - [`share`] sizes spans so that all workers finish together.
//! - [`pace`] learns how fast workers are, and so which are late. Workers send no heartbeats: a *survey* lists the
//!   cells that an overdue span has stored, and what a straggler has left goes back on the board.
//! - [`blame`] decides when to stop trying.

mod attempt;
mod blame;
mod board;
mod pace;
mod protocol;
mod reads;
mod share;
mod slots;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use attempt::{Attempt, Audit, Role};
use blame::Blame;
use board::Board;
pub use board::PassProgress;
use pace::Pace;
pub use protocol::{Limit, Reason};
use reads::Reads;
use share::Horizon;
use slots::Slots;

use crate::platform::Platform;
use crate::report::Report;
use crate::step::{PassOutlook, Span, Step, StepId};
use crate::task::Stop;

/// The longest that a caller may go without polling.
pub const TICK: Duration = Duration::from_millis(50);

/// The most running spans that are surveyed at once.
const MAX_AUDITS: usize = 32;
/// How many cells a first audit lists. The laptop's link could not carry whole listings for every worker.
const FIRST_LOOK_CELLS: u32 = 3;
/// The longest span that is worth a twin.
const MOST_TWIN_CELLS: u32 = 4;

/// Ties an action to the event that answers it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub u64);

/// Something for the caller to do.
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// Invoke a worker, and answer with [`Scheduler::handle_reply`].
    Invoke {
        /// What to answer with.
        ticket: Ticket,
        /// Its cells.
        span: Span,
        /// Whether it may write over them.
        replace: bool,
        /// Whether another worker has been given the first of them before.
        repeat: bool,
    },
    /// List which of these cells are stored, and answer with [`Scheduler::handle_survey`]. The answer is "none" for a
    /// step that stores nothing.
    Survey {
        /// What to answer with.
        ticket: Ticket,
        /// The cells.
        span: Span,
    },
    /// All the cells of a step are stored, so what follows it can be planned.
    Complete(StepId),
    /// Delete the objects of a step. No answer is needed, and it does no harm if some stay.
    Release(StepId),
    /// Stop: the last step is complete, or the job cannot go on, because of a [`Stop::Halt`], [`Stop::Abort`] or
    /// [`Stop::Ended`].
    Finish(Result<(), Stop>),
}

/// What became of an invocation.
#[derive(Clone, Debug, PartialEq)]
pub enum Reply {
    /// The worker answered.
    Reported(Box<Report>),
    /// The worker died: it was killed, or ran out of memory or time.
    Died(String),
    /// No worker started, because the quota is used up.
    Refused,
    /// There was no answer, and the worker may or may not be running.
    Lost(String),
}

/// Why a survey was asked for.
#[derive(Clone, Debug)]
enum Inquiry {
    /// To see how far a running attempt has come.
    Audit(Ticket),
    /// To see what an attempt that stopped early left undone, before acting on its reason.
    Inquest(Attempt, Stop),
    /// To see what else is missing, in a step where something was.
    Recount(StepId),
}

/// The scheduler of one job.
#[derive(Debug)]
pub struct Scheduler {
    board: Board,
    slots: Slots,
    reads: Reads,
    pace: Pace,
    blame: Blame,
    horizon: Horizon,
    running: BTreeMap<Ticket, Attempt>,
    inquiries: BTreeMap<Ticket, Inquiry>,
    actions: VecDeque<Action>,
    tickets: u64,
    now_s: f64,
    next_audit_s: f64,
    /// Whether any cells of records have come back, when the cloud was not to blame.
    has_faults: bool,
    /// What each pass is expected to be, for as long as steps are still to be added.
    outlook: Vec<PassOutlook>,
}

impl Scheduler {
    /// Schedules `steps` on at most `workers` at once. The cells in `stored` are already done. If the store or the
    /// functions fail for as long as `patience`, the job halts.
    pub fn new(
        steps: Vec<Step>,
        stored: impl IntoIterator<Item = (StepId, u32)>,
        platform: &Platform,
        workers: u32,
        patience: Duration,
    ) -> Self {
        let slots = Slots::new(platform, workers);
        Self {
            horizon: Horizon::new(&steps, &[], slots.usable(), platform.longest_span_s()),
            board: Board::new(steps, stored),
            slots,
            reads: Reads::new(platform),
            pace: Pace::new(platform, workers),
            blame: Blame::new(patience, platform.timeout_s),
            running: BTreeMap::new(),
            inquiries: BTreeMap::new(),
            actions: VecDeque::new(),
            tickets: 0,
            now_s: 0.0,
            next_audit_s: 0.0,
            has_faults: false,
            outlook: Vec::new(),
        }
    }

    /// Adds `steps`, none of whose cells is stored. With an `outlook`, more steps are to come, and
    /// the scheduler waits for them. Without one, these are the last.
    pub fn add_steps(&mut self, steps: Vec<Step>, outlook: Vec<PassOutlook>) {
        self.board.add_steps(steps, []);
        self.horizon.replan(self.board.steps(), &outlook);
        self.outlook = outlook;
    }

    /// Has a stored `cell` of `step` made again, because of `error`.
    pub fn redo(&mut self, step: StepId, cell: u32, error: String) {
        if self.board.handle_damage(step, cell, f64::INFINITY) {
            let verdict = self.blame.damaged(step, cell, error);
            self.finish_on(verdict);
        }
    }

    /// The next thing to do at `now`, the time since the scheduler was made.
    pub fn poll(&mut self, now: Duration) -> Option<Action> {
        let now_s = now.as_secs_f64();
        self.blame
            .tick(now_s - std::mem::replace(&mut self.now_s, now_s));
        if let Some(step) = self.board.take_completed() {
            return Some(Action::Complete(step));
        }
        if self.board.is_complete() && self.outlook.is_empty() {
            return Some(Action::Finish(Ok(())));
        }
        if let Some(action) = self.actions.pop_front() {
            return Some(action);
        }
        if let Some(step) = self.board.take_release() {
            return Some(Action::Release(step));
        }
        self.dispatch(now_s).or_else(|| {
            self.audit(now_s);
            self.actions.pop_front()
        })
    }

    /// Takes in the end of an invocation.
    pub fn handle_reply(&mut self, now: Duration, ticket: Ticket, reply: Reply) {
        let now_s = now.as_secs_f64();
        let Some(attempt) = self.running.remove(&ticket) else {
            return;
        };
        let step = &self.board.steps()[attempt.span.step];
        let stop = match reply {
            Reply::Refused => {
                self.slots.handle_refusal(now_s, self.running.len() as u32);
                self.reads.handle_refusal(step, attempt.load);
                if attempt.owns() {
                    self.board.unclaim(&attempt.span, 0);
                }
                let verdict = self.blame.refused(self.running.is_empty());
                return self.finish_on(verdict);
            }
            Reply::Lost(error) => {
                self.slots.handle_failure(now_s);
                Stop::Wait(error)
            }
            Reply::Died(error) => Stop::Retry(error),
            Reply::Reported(report) => {
                self.pace.handle_usage(step, &report.usage);
                if report.stop.is_none() {
                    self.pace
                        .handle_finished(ticket, step, &attempt, now_s - attempt.started_s);
                }
                if !step.kind.is_bulk() {
                    self.reads.handle_probe(attempt.load, &report.usage);
                }
                match attempt.replace {
                    true => self.note_done(now_s, attempt.span.step, &report.done),
                    false => self.note_seen(now_s, attempt.span.step, &report.done),
                }
                report.stop.unwrap_or(Stop::Yield)
            }
        };
        match stop {
            Stop::Ended => self.finish_on(Err(stop)),
            // Whatever stopped a worker whose cells others have taken over, it will stop them too if it matters.
            _ if !attempt.owns() || self.board.first_undone(&attempt.span).is_none() => {}
            _ => self.survey(attempt.span.clone(), Inquiry::Inquest(attempt, stop)),
        }
    }

    /// Takes in the answer to a survey: the cells that are `stored`.
    pub fn handle_survey(&mut self, now: Duration, ticket: Ticket, stored: &[u32]) {
        let now_s = now.as_secs_f64();
        match self.inquiries.remove(&ticket) {
            Some(Inquiry::Audit(ticket)) => self.conclude_audit(now_s, ticket, stored),
            Some(Inquiry::Inquest(attempt, stop)) => {
                let verdict = self.conclude_inquest(now_s, &attempt, stop, stored);
                self.finish_on(verdict);
            }
            Some(Inquiry::Recount(step)) => self.board.recount(step, stored),
            None => {}
        }
    }

    /// How far each pass has come. Running workers are credited with what a usual one has done at their age.
    pub fn progress(&self) -> Vec<PassProgress> {
        let mut passes = self.board.progress(&self.outlook);
        for attempt in self.running.values() {
            let step = &self.board.steps()[attempt.span.step];
            let pass = &mut passes[usize::from(step.pass)];
            pass.running += 1;
            if attempt.owns()
                && step.kind.is_bulk()
                && self.board.is_wanted(attempt.span.step)
                && self.pace.is_known()
            {
                let share =
                    (self.now_s - attempt.started_s) / self.pace.expected_s(step, attempt.cells());
                let unseen = share.min(0.95) * f64::from(attempt.cells())
                    - f64::from(self.board.count_done(&attempt.span));
                pass.done_bytes += (unseen * step.cell_bytes as f64) as u64;
            }
        }
        passes
    }

    fn dispatch(&mut self, now_s: f64) -> Option<Action> {
        let (steps, running) = (self.board.steps(), self.running.len() as u32);
        if !self.slots.has_room(now_s, running) {
            return None;
        }
        self.reads.share = self.slots.share(now_s);
        let has_slot =
            |&(_, is_urgent): &(StepId, bool)| is_urgent || !self.slots.are_spare(running);
        let is_admitted =
            |&(id, is_urgent): &(StepId, bool)| self.reads.admits(now_s, &steps[id], is_urgent);
        let Some((id, _)) = self.board.ready().take_while(has_slot).find(is_admitted) else {
            let has_work = self.board.ready().any(|(id, _)| steps[id].kind.is_bulk());
            return if has_work || !self.has_faults || self.pace.is_strained() {
                None
            } else {
                self.twin(now_s)
            };
        };
        let Self {
            board,
            running,
            slots,
            reads,
            pace,
            ..
        } = self;
        let wanted = self.horizon.span_cells(
            now_s,
            id,
            &share::Fleet {
                board,
                running,
                slots,
                reads,
                pace,
            },
        );
        let (span, tries, replace) = self.board.claim(id, wanted);
        Some(self.start(now_s, span, tries, replace, Role::Owner { has_twin: false }))
    }

    /// With slots idle and workers failing, gives a short span that has just started to a second worker as well. The
    /// last cells of a pass hold up everything, and this saves the time to notice that their worker has failed.
    fn twin(&mut self, now_s: f64) -> Option<Action> {
        if self.pace.is_throttled() {
            return None;
        }
        let step = |attempt: &Attempt| &self.board.steps()[attempt.span.step];
        let is_young =
            |attempt: &Attempt| now_s - attempt.started_s < self.pace.expected_s(step(attempt), 0);
        let original = self
            .running
            .values_mut()
            .rev()
            .take_while(|attempt| is_young(attempt))
            .find(|attempt| {
                attempt.role == Role::Owner { has_twin: false }
                    && attempt.cells() <= MOST_TWIN_CELLS
                    && !attempt.replace
                    && self
                        .reads
                        .admits(now_s, step(attempt), step(attempt).kind.is_bulk())
            })?;
        original.role = Role::Owner { has_twin: true };
        let (span, tries) = (original.span.clone(), original.tries + 1);
        Some(self.start(now_s, span, tries, false, Role::Twin))
    }

    fn start(&mut self, now_s: f64, span: Span, tries: u32, replace: bool, role: Role) -> Action {
        let (ticket, load) = (
            self.ticket(),
            self.reads
                .handle_start(now_s, &self.board.steps()[span.step]),
        );
        let attempt = Attempt {
            span: span.clone(),
            started_s: now_s,
            tries,
            replace,
            role,
            load,
            audit: None,
            is_under_way: false,
            was_late: false,
        };
        self.running.insert(ticket, attempt);
        Action::Invoke {
            ticket,
            span,
            replace,
            repeat: tries > 0,
        }
    }

    fn audit(&mut self, now_s: f64) {
        if now_s < self.next_audit_s {
            return;
        }
        self.next_audit_s = now_s + TICK.as_secs_f64();
        // A worker can vanish with no reply until its timeout. If it does still hold a slot, the quota will say so.
        self.running.retain(|_, attempt| {
            attempt.owns()
                || !self
                    .pace
                    .has_vanished(&self.board.steps()[attempt.span.step], attempt, now_s)
        });
        let step = |attempt: &Attempt| &self.board.steps()[attempt.span.step];
        let due = self.running.iter().filter(|(_, attempt)| {
            self.pace.is_audit_due(step(attempt), attempt, now_s)
                && (attempt.owns()
                    || attempt.role == Role::Straggler && self.board.is_waiting(&attempt.span))
        });
        let due: Vec<_> = due
            .map(|(ticket, _)| *ticket)
            .take(MAX_AUDITS.saturating_sub(self.inquiries.len()))
            .collect();
        if due.is_empty() && self.inquiries.is_empty() {
            // Looking through a large fleet takes a while, and its cells are long.
            self.next_audit_s += (self.running.len() as f64 / 500.0).floor() * TICK.as_secs_f64();
        }
        for ticket in due {
            let attempt = self
                .running
                .get_mut(&ticket)
                .expect("it was just seen running");
            let Span { step, ref cells } = attempt.span;
            let start = self
                .board
                .first_undone(&attempt.span)
                .unwrap_or(cells.end - 1);
            let end = if attempt.is_under_way {
                cells.end
            } else {
                cells.end.min(start + FIRST_LOOK_CELLS)
            };
            let age_s = now_s - attempt.started_s;
            let gap_s = age_s - attempt.audit.map_or(0.0, |audit| audit.age_s);
            attempt.audit = Some(Audit {
                age_s,
                gap_s,
                is_answered: false,
            });
            self.survey(
                Span {
                    step,
                    cells: start..end,
                },
                Inquiry::Audit(ticket),
            );
        }
    }

    fn conclude_audit(&mut self, now_s: f64, ticket: Ticket, stored: &[u32]) {
        let Some(mut attempt) = self.running.remove(&ticket) else {
            return;
        };
        let (span, known) = (attempt.span.clone(), self.board.count_done(&attempt.span));
        self.note_seen(now_s, span.step, stored);
        let next = self.board.first_undone(&span).unwrap_or(span.cells.end);
        let (step, done) = (&self.board.steps()[span.step], next - span.cells.start);
        attempt.audit = attempt.audit.map(|audit| Audit {
            is_answered: true,
            ..audit
        });
        attempt.is_under_way = done > 0;
        if attempt.owns() {
            if done == 0 {
                // It may still be opening its streams, because the store is slower than was thought.
                self.reads.charge(now_s, step, 1.0);
            }
            let busy_share =
                (2.0 * self.running.len() as f64 / f64::from(self.slots.usable())).min(1.0);
            if self
                .pace
                .handle_audit(ticket, step, &mut attempt, done, busy_share)
                || done == attempt.cells()
            {
                attempt.role = Role::Straggler;
                self.give_back(&span, u8::MAX);
            }
        } else if let Some(Audit { gap_s, .. }) = attempt.audit
            && self
                .pace
                .has_recovered(step, self.board.count_done(&span) - known, gap_s)
        {
            self.reinstate(now_s, &mut attempt, next..span.cells.end);
        }
        self.running.insert(ticket, attempt);
    }

    fn conclude_inquest(
        &mut self,
        now_s: f64,
        attempt: &Attempt,
        stop: Stop,
        stored: &[u32],
    ) -> Result<(), Stop> {
        let span = &attempt.span;
        self.note_seen(now_s, span.step, stored);
        // A service that is down says nothing about the cells.
        self.give_back(
            span,
            if matches!(stop, Stop::Wait(_)) {
                1
            } else {
                u8::MAX
            },
        );
        let Some(cell) = self
            .board
            .first_undone(span)
            .filter(|_| self.board.is_wanted(span.step))
        else {
            return Ok(());
        };
        match stop {
            Stop::Repair {
                series,
                cell,
                error,
            } => {
                let Some(step) = self.board.maker(series, cell) else {
                    return Err(Stop::Halt(error));
                };
                if self.board.handle_damage(step, cell, attempt.started_s) {
                    self.blame.damaged(step, cell, error)?;
                    let recounting = |inquiry: &Inquiry| matches!(inquiry, Inquiry::Recount(other) if *other == step);
                    if !self.inquiries.values().any(recounting) {
                        self.survey(
                            Span {
                                step,
                                cells: 0..self.board.steps()[step].cells,
                            },
                            Inquiry::Recount(step),
                        );
                    }
                }
                Ok(())
            }
            Stop::Wait(error) => self.blame.unavailable(error),
            Stop::Yield if cell > span.cells.start => {
                self.follow_yield(now_s, span.step, cell..span.cells.end);
                Ok(())
            }
            Stop::Retry(_) if cell > span.cells.start => Ok(()),
            Stop::Yield | Stop::Retry(_) => self.blame.failed(span.step, cell, &stop.to_string()),
            Stop::Halt(_) | Stop::Abort(_) | Stop::Ended => Err(stop),
        }
    }

    /// A copy has yielded `cells` to the straggler that it was to replace, and another copy would only yield too.
    fn follow_yield(&mut self, now_s: f64, step: StepId, cells: Range<u32>) {
        let is_ahead = |(_, attempt): &(&Ticket, &Attempt)| {
            attempt.role == Role::Straggler
                && attempt.span.step == step
                && attempt.span.cells.contains(&cells.start)
        };
        let Some((&ticket, attempt)) = self.running.iter().rev().find(is_ahead) else {
            return;
        };
        let (mut attempt, end) = (attempt.clone(), cells.end.min(attempt.span.cells.end));
        self.reinstate(now_s, &mut attempt, cells.start..end);
        self.running.insert(ticket, attempt);
    }

    /// Gives a straggler that has recovered its `cells` back, as far as they are free, and judges it from here on.
    fn reinstate(&mut self, now_s: f64, attempt: &mut Attempt, cells: Range<u32>) {
        let Some(span) = self
            .board
            .claim_from(attempt.span.step, cells.start, cells.len() as u32)
        else {
            return;
        };
        let started_s = now_s - self.pace.expected_s(&self.board.steps()[span.step], 0);
        *attempt = Attempt {
            span,
            started_s,
            role: Role::Owner { has_twin: true },
            audit: None,
            ..*attempt
        };
    }

    fn give_back(&mut self, span: &Span, most_tries: u8) {
        self.has_faults |= !self.pace.is_strained()
            && self.board.steps()[span.step].kind.is_bulk()
            && self.board.first_undone(span).is_some();
        self.board.unclaim(span, most_tries);
        self.horizon.forget();
    }

    fn note_done(&mut self, now_s: f64, step: StepId, cells: &[u32]) {
        if self.board.mark_done(now_s, step, cells) {
            self.blame.progressed();
        }
    }

    /// Like `note_done`, for cells whose objects were listed or refused a write. A damaged object does both.
    fn note_seen(&mut self, now_s: f64, step: StepId, cells: &[u32]) {
        let sound: Vec<_> = cells
            .iter()
            .copied()
            .filter(|&cell| !self.board.is_damaged(step, cell))
            .collect();
        self.note_done(now_s, step, &sound);
    }

    fn survey(&mut self, span: Span, inquiry: Inquiry) {
        let ticket = self.ticket();
        self.inquiries.insert(ticket, inquiry);
        self.actions.push_back(Action::Survey { ticket, span });
    }

    fn finish_on(&mut self, verdict: Result<(), Stop>) {
        if verdict.is_err() {
            self.actions.push_front(Action::Finish(verdict));
        }
    }

    fn ticket(&mut self) -> Ticket {
        self.tickets += 1;
        Ticket(self.tickets)
    }
}

/// How far each pass of `steps` has come, if the cells in `stored` are done.
pub fn progress(
    steps: Vec<Step>,
    stored: impl IntoIterator<Item = (StepId, u32)>,
    outlook: &[PassOutlook],
) -> Vec<PassProgress> {
    Board::new(steps, stored).progress(outlook)
}
