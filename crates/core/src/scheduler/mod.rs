//! Which cells run when. Events and the time go in, and decisions come out.
//!
//! The caller polls until nothing is left, carries out each [`Action`], and feeds back what happens
//! through `handle_*`. It polls again after every event, and at least every [`TICK`].
//!
//! | word | meaning |
//! | --- | --- |
//! | cell | the unit of work: one object, written once |
//! | step | cells of one kind that can all run at once, such as the merge of one *group* of sources |
//! | pass | the steps that together move every byte once |
//! | span | consecutive cells of one step, given to one worker |
//! | attempt | one invocation, with its span |
//! | openings | the reads that a merger makes, one for each source, before it can store anything |
//! | record | the report that a worker keeps rewriting in the store; deleting it stops the worker |
//!
//! Each question is answered by one small type:
//!
//! | question | module |
//! | --- | --- |
//! | Which cells are stored, and which can run? | `board` |
//! | May another worker run? | `concurrency`, `turns`, `breaker` |
//! | Can the store take its reads? | `admission`, `congestion`, `input_bucket`, `readers`, `refusals` |
//! | How many cells should it get? | `sizing`, `slots`, `late`, `speeds` |
//! | Can the job pay for it? | `spending` |
//! | How much memory? | `headroom`, `fitting` |
//! | Should a running one be replaced? | `speculation`, `flags`, `copies` |
//! | Will its reply still come? | `replies` |
//! | Is it time to give up? | `patience` |
//!
//! Their numbers are all in [`Tuning`], and `invariants` says what must hold between them.
//!
//! Five modules put them together, in the order of an attempt's life: `dispatch` starts it or
//! `adoption` takes it over, `monitor` follows its record, `idle` gives it help when slots are free,
//! and `recovery` deals with what it leaves undone. All that is known of it is in its row of the
//! [`AttemptTable`]. An attempt has cells, a worker and a slot, and loses them thus:
//!
//! | verb | cells | worker | slot |
//! | --- | --- | --- | --- |
//! | dismiss | handed out again | may run on, and race its copy | held |
//! | revoke | handed out again | stopped | held until it has ended |
//! | withdraw | handed out again | never started | freed |
//! | forget | | ended or vanished, with no reply | freed |

mod admission;
mod adoption;
mod board;
mod breaker;
mod checks;
mod concurrency;
mod congestion;
mod copies;
mod dispatch;
mod estimates;
mod fitting;
mod flags;
mod headroom;
mod idle;
mod input_bucket;
mod invariants;
mod late;
mod monitor;
mod patience;
mod protocol;
mod readers;
mod recovery;
mod refusals;
mod replies;
mod sizing;
mod slots;
mod speculation;
mod speeds;
mod spending;
#[cfg(test)]
mod testing;
#[cfg(test)]
mod tests;
mod tuning;
mod turns;

use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};
use std::time::Duration;

use admission::Admission;
use board::Board;
pub use board::PassProgress;
use breaker::Breaker;
use checks::Checks;
use concurrency::Concurrency;
use copies::Copies;
use fitting::Fitting;
use flags::Flags;
use headroom::Headroom;
pub(crate) use headroom::Shortages;
use patience::Patience;
pub use protocol::{Action, Assignment, Reply};
use recovery::Leftover;
use replies::Replies;
use sizing::Sizing;
use speculation::Speculation;
use speeds::Speeds;
pub use tuning::{Tuning, TuningError};

pub use crate::attempts::Ticket;
use crate::attempts::{Attempt, AttemptTable, LONGEST_GAP, Role};
pub use crate::formats::session::{Limit, Reason};
use crate::names::Series;
use crate::platform::Platform;
use crate::step::{PassOutlook, Step, StepId};
use crate::task::Stop;

/// The longest that a caller may go without polling.
pub const TICK: Duration = Duration::from_millis(50);

/// What a run is allowed.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The most workers that may run at once.
    pub workers: u32,
    /// How long the services may fail, with no cell stored, before the run stops.
    pub patience: Duration,
    /// Whether a full quota is waited for beyond that, until its holders must have timed out.
    pub outwaits_quota: bool,
    /// Whether workers keep attempt records. Without them, they are judged by their age alone.
    pub has_records: bool,
    /// The memory of a worker whose step asks for no less.
    pub memory_bytes: u64,
    /// Whether what has been merged is kept, so that a lost cell takes only its own merge to make
    /// again. A local folder loses nothing, and has little room.
    pub keeps_sources: bool,
    /// Whether the job has committed, so that the run mends or checks its result.
    pub is_committed: bool,
}

/// The scheduler of one job.
#[derive(Debug)]
pub struct Scheduler<'t> {
    table: &'t mut AttemptTable,
    platform: Platform,
    config: Config,
    tuning: Tuning,
    board: Board,
    concurrency: Concurrency,
    breaker: Breaker,
    admission: Admission,
    sizing: Sizing,
    speeds: Speeds,
    speculation: Speculation,
    copies: Copies,
    patience: Patience,
    replies: Replies,
    headroom: Headroom,
    fitting: Fitting,
    checks: Checks,
    flags: Flags,
    /// By the ticket of the look at the store that each waits for.
    leftovers: BTreeMap<Ticket, Leftover>,
    /// The longest that a worker has lived, and then died without storing the first of its cells.
    lives: BTreeMap<(StepId, u32), Duration>,
    /// The numbers of the tickets whose workers it has heard die.
    dead: BTreeSet<u64>,
    /// How many slots the job could use at each recent moment, oldest first.
    recent_needs: VecDeque<(Duration, u32)>,
    actions: VecDeque<Action>,
    now: Duration,
    /// The latest time at which a worker is known to have stored a record.
    latest_record: Duration,
    next_search: Duration,
    /// The attempts that the last search found could be shortened, by when they will end.
    victims: BinaryHeap<(Duration, Ticket)>,
    /// Whether the driver may invoke workers.
    leads: bool,
    /// Whether any worker has died, fallen silent or been slow.
    has_faults: bool,
    /// How many have fallen silent. A death that is reported costs no wait, so it does not count.
    lost: u64,
    /// What each pass is expected to be, for as long as steps are still to be added.
    outlook: Vec<PassOutlook>,
}

impl<'t> Scheduler<'t> {
    /// Schedules `steps`, of which the cells in `stored` are already done, from the present time
    /// of `table`. The workers that are running there are adopted.
    pub fn new(
        table: &'t mut AttemptTable,
        steps: Vec<Step>,
        stored: impl IntoIterator<Item = (StepId, u32)>,
        platform: &Platform,
        config: Config,
        tuning: Tuning,
    ) -> Self {
        let concurrency = Concurrency::new(platform, config.workers, tuning);
        let mut sizing = Sizing::new(concurrency.usable(), platform, tuning);
        sizing.replan(&steps, &[]);
        let mut scheduler = Self {
            now: table.now(),
            replies: Replies::new(table, &tuning),
            table,
            platform: *platform,
            leads: true,
            config,
            tuning,
            board: Board::new(steps, stored, config.keeps_sources),
            concurrency,
            breaker: Breaker::default(),
            admission: Admission::new(platform, tuning),
            sizing,
            speeds: Speeds::new(platform, tuning),
            speculation: Speculation::new(platform, config.workers, tuning),
            copies: Copies::new(tuning),
            patience: Patience::new(
                config.patience,
                Duration::from_secs_f64(platform.timeout_s),
                tuning,
            ),
            headroom: Headroom::default(),
            fitting: Fitting::default(),
            checks: Checks::default(),
            flags: Flags::new(tuning),
            leftovers: BTreeMap::new(),
            lives: BTreeMap::new(),
            dead: BTreeSet::new(),
            recent_needs: VecDeque::new(),
            actions: VecDeque::new(),
            latest_record: Duration::ZERO,
            next_search: Duration::ZERO,
            victims: BinaryHeap::new(),
            has_faults: false,
            lost: 0,
            outlook: Vec::new(),
        };
        scheduler.concurrency.begin(scheduler.now);
        scheduler.admission.begin(scheduler.now);
        scheduler.adopt(scheduler.table.open.keys().copied().collect());
        scheduler.judge_outlasted();
        scheduler
    }

    /// The attempts.
    pub fn table(&self) -> &AttemptTable {
        self.table
    }

    /// All the steps that there now are.
    pub fn steps(&self) -> &[Step] {
        self.board.steps()
    }

    /// Adds `steps`, none of whose cells is stored. With an `outlook`, more steps are to come, and
    /// the scheduler waits for them. Without one, these are the last.
    pub fn add_steps(&mut self, steps: Vec<Step>, outlook: Vec<PassOutlook>) {
        self.board.add_steps(steps, []);
        self.sizing.replan(self.board.steps(), &outlook);
        self.outlook = outlook;
    }

    /// Takes in whether the driver `leads` its job, and so may invoke workers.
    pub fn set_leads(&mut self, leads: bool) {
        self.leads = leads;
    }

    /// The next thing to do at `now`, by the table's clock.
    pub fn poll(&mut self, now: Duration) -> Option<Action> {
        self.advance(now);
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
        let awaited = self.patience.awaited(self.table.opened());
        let healthy = self
            .table
            .open
            .values()
            .filter(|attempt| attempt.is_healthy() && attempt.serial < awaited);
        // A retry without a record cannot show that it gets on, but would give up if the error lasted.
        let spares_retries = !self.config.has_records && self.patience.knows_error();
        let tries = |it: &Attempt| if spares_retries { 0 } else { it.tries };
        if let Some(stop) = self.patience.exhausted(|| healthy.map(tries).min()) {
            return Some(Action::Finish(Err(stop)));
        }
        self.start_checks();
        let action = (self.dispatch())
            .or_else(|| self.actions.pop_front())
            .or_else(|| self.probe());
        if action.is_none() && self.table.is_all_silent() && !self.is_only_cautious() {
            return (self.patience.on_silence().err()).map(|stop| Action::Finish(Err(stop)));
        }
        action
    }

    /// How long a worker that starts now may wait for the store. One without a record can tell of an
    /// outage only by giving up, so it gets what is left of the run's patience.
    pub fn workers_patience(&self) -> Duration {
        match self.config.has_records {
            true => self.config.patience,
            false => self.patience.left().max(self.tuning.least_patience),
        }
    }

    /// What is holding the job back now, if it is not its own workers.
    pub fn limit(&self) -> Option<Limit> {
        if self.admission.is_limiting(self.now) {
            Some(Limit::Store)
        } else {
            (self.concurrency.is_limiting(self.now) || self.waits_its_turn())
                .then_some(Limit::Quota)
        }
    }

    /// How far each pass has come. Since its last record, a worker is taken to go at the usual
    /// speed.
    pub fn progress(&self) -> Vec<PassProgress> {
        let mut passes = self.board.progress(&self.outlook);
        for attempt in self.table.open.values().filter(|it| it.role != Role::Stray) {
            let step = &self.board.steps()[attempt.span.step];
            let number = usize::from(step.pass).min(passes.len() - 1);
            let pass = &mut passes[number];
            pass.running += 1;
            if attempt.owns()
                && step.kind.is_bulk()
                && step.gathers().is_none()
                && self.board.is_wanted(attempt.span.step)
            {
                let share = attempt.estimated_share(self.now, step, &self.speeds);
                let unseen = share * f64::from(attempt.span.count())
                    - f64::from(self.board.count_done(&attempt.span));
                pass.done_bytes += (unseen * step.cell_bytes as f64) as u64;
            }
        }
        passes
    }

    fn advance(&mut self, now: Duration) {
        let tick = |time: Duration| time.as_millis() / TICK.as_millis();
        if cfg!(debug_assertions) && tick(now) > tick(self.now) {
            self.assert_invariants();
        }
        let passed = now.saturating_sub(self.now);
        self.table.advance(now);
        if passed < LONGEST_GAP {
            let is_excused = self.is_only_cautious() && !self.patience.knows_error();
            if !self.concurrency.is_waiting() && !is_excused {
                self.patience.on_tick(passed);
            }
            // If the driver cannot renew its lease, the workers may not get through either.
            if !self.leads {
                self.table.excuse(passed);
            }
        } else {
            self.patience.on_wake();
        }
        if self.leads && self.table.now().as_secs() > self.now.as_secs() {
            let seconds = self.table.now().as_secs() - self.now.as_secs();
            self.book_storage(Duration::from_secs(seconds));
        }
        self.now = self.table.now();
        self.table.outage = self.patience.spent();
    }

    /// Bills the intermediates that are stored now for so much `time`. They are kept until the job ends.
    fn book_storage(&mut self, time: Duration) {
        let is_kept = |it: &&Step| matches!(it.series, Some(Series::Runs(_) | Series::Merged(_)));
        let steps = self.board.steps().iter().filter(is_kept);
        let passes = steps.map(|step| step.pass).collect();
        self.table.book_storage(&passes, time);
    }

    /// Whether slots are held, but only in case their workers are frozen: those have stored their last
    /// records, or are silent and were another driver's. That says nothing of the services now.
    fn is_only_cautious(&self) -> bool {
        let is_idle = |it: &Attempt| it.has_ended() || it.is_replayed && it.is_silent();
        !self.table.open.is_empty() && self.table.open.values().all(is_idle)
    }

    fn stop_on(&mut self, verdict: Result<(), Stop>) {
        if verdict.is_err() {
            self.actions.push_front(Action::Finish(verdict));
        }
    }
}

/// How far each pass of `steps` has come, if the cells in `stored` are done.
pub fn progress(
    steps: Vec<Step>,
    stored: impl IntoIterator<Item = (StepId, u32)>,
    outlook: &[PassOutlook],
) -> Vec<PassProgress> {
    Board::new(steps, stored, true).progress(outlook)
}
