//! What one driver knows of its relay's use, and how that gets into the job's bill.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use skysort_core::attempts::{DriverLine, Roster, Sequel};
use skysort_core::relay::{BEAT, Call, Moment, SILENT, STANDBY_BEAT};
use tokio::time::{Instant, sleep};

use super::records::{Bulletin, JobName, Relay, Standby};
use crate::driver::clock::Clock;
use crate::driver::output::Output;
use crate::driver::sessions::Sessions;
use crate::error::Result;
use crate::fate;
use crate::store::Stores;

/// One invocation of the driver's function, or a laptop's [relief](super::watching::Watcher::relieving) of those.
pub(super) struct Tenure {
    pub driver: u32,
    pub call: Option<Call>,
    pub started: Instant,
    pub time_limit: Duration,
    /// What it is billed for.
    pub memory_bytes: u64,
    /// Its way to the relay's records. The job's requests go another.
    pub stores: Stores,
}

/// Counts for one driver, and keeps the lines that it has seen of the others.
pub(in crate::driver) struct Meter {
    pub(super) tenure: Tenure,
    clock: Clock,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    others: Roster,
    /// The job that pays.
    job: Option<JobName>,
    /// The one that does if the relay joins none. No session has its lines then.
    payer: Option<JobName>,
    /// The last line of its own that another driver can have seen.
    told: Option<DriverLine>,
    /// Its age when the store confirmed that.
    told_after: Duration,
    /// How many of its lines the store has confirmed.
    writes: u64,
    /// How long it stays without such news.
    outage_wait: Option<Duration>,
    /// When the relay is taken to have been stopped.
    stopped_at: Option<Duration>,
    /// Whether its session has ended.
    is_closed: bool,
    hands_over: bool,
    may_owe: bool,
}

impl Tenure {
    pub fn age(&self) -> Duration {
        self.started.elapsed()
    }

    pub fn is_on_laptop(&self) -> bool {
        self.memory_bytes == 0
    }
}

impl Meter {
    pub(super) fn new(tenure: Tenure, clock: Clock) -> Self {
        let state = Mutex::default();
        let meter = Self {
            tenure,
            clock,
            state,
        };
        meter.note_told(meter.line(STANDBY_BEAT));
        meter
    }

    /// Its own line, if the next is to come after `pause`.
    pub(super) fn line(&self, pause: Duration) -> DriverLine {
        let outage_wait = self.state().outage_wait;
        let Tenure {
            memory_bytes,
            time_limit,
            ..
        } = self.tenure;
        let (mut usage, age) = (self.tenure.stores.usage(), self.tenure.age());
        usage.invocations += u64::from(!self.tenure.is_on_laptop());
        usage.add_time(memory_bytes, age.as_secs_f64());
        // The write that carries the line is billed too.
        usage.requests.put += 1;
        let time_left = time_limit.saturating_sub(age);
        DriverLine {
            usage,
            at: self.clock.now(),
            range: None,
            sequel: Sequel::Runs {
                memory_bytes,
                pause,
                time_left,
                outage_wait,
            },
        }
    }

    /// All its lines, as the driver on duty passes them on.
    pub fn roster(&self) -> Roster {
        let (line, state) = (self.line(BEAT), self.state());
        let mut roster = Roster::default();
        roster.hear(self.tenure.driver, line);
        if !state.hands_over {
            roster.merge(&state.others);
        }
        if state.is_closed {
            roster.dismiss(self.clock.now());
        }
        roster.merge(&state.others);
        roster
    }

    /// Takes in that the relay has just been found stopped. The others look as often, and have no work to stop.
    pub(super) fn note_stop(&self) {
        self.state().stopped_at = Some(self.clock.now().saturating_sub(BEAT / 2));
        self.merge(&Roster::default());
    }

    /// Takes in that the other drivers are to stay when this one leaves.
    pub(super) fn note_handover(&self) {
        self.state().hands_over = true;
    }

    /// Drops the lines that the job has `stored`, which keeps the bulletin small.
    pub fn forget(&self, stored: &Roster) {
        self.state().others.forget(stored);
    }

    /// Takes in that the driver's session is saved for the last time, and whether the job `may_owe` more.
    pub fn close(&self, may_owe: bool) {
        let mut state = self.state();
        (state.is_closed, state.may_owe) = (true, may_owe);
    }

    pub(super) fn may_owe(&self) -> bool {
        self.state().may_owe
    }

    pub(super) fn hear(&self, driver: u32, line: DriverLine) {
        let mut roster = Roster::default();
        roster.hear(driver, line);
        self.merge(&roster);
    }

    pub(super) fn merge(&self, roster: &Roster) {
        let mut state = self.state();
        state.others.merge(roster);
        // A standby may first be heard of after it has left.
        if let Some(moment) = state.stopped_at {
            state.others.dismiss(moment);
        }
    }

    /// Takes over the lines of the drivers of a `relay`, from their `last` bulletin on.
    pub(super) async fn inherit(&self, last: &Bulletin, relay: &Relay) -> Result<()> {
        self.merge(&last.drivers);
        // A driver that has stored a line since its first has been the standby itself.
        let has_stood_by = self.state().writes > 1;
        if last.is_orphaned(self.tenure.call) {
            self.state().others.note_death(last.driver);
        } else if let Some(leader) = last
            .drivers
            .line(last.driver)
            .filter(|_| !last.is_vacant && !has_stood_by)
            && let Some(Standby { driver, line, .. }) = relay.read(Relay::STANDBY).await?
            && ![last.driver, self.tenure.driver].contains(&driver)
        {
            self.hear(driver, line);
            // Two that fall silent at one moment have more likely been cut off than killed.
            if leader.is_fresh(line.at) && line.is_fresh(leader.at) {
                self.state()
                    .others
                    .note_outage(leader.at.max(line.at), self.now());
            }
        }
        Ok(())
    }

    /// Takes in that a look at the store `took` so long. If that is long, no driver has reached the store meanwhile.
    pub(super) fn note_look(&self, took: Duration) {
        if took > STANDBY_BEAT {
            let now = self.now();
            self.state()
                .others
                .note_outage(now.saturating_sub(took), now);
        }
    }

    /// The time by which lines are dated.
    pub(super) fn now(&self) -> Duration {
        self.clock.now()
    }

    /// The time since another driver wrote its `line`.
    pub(super) fn age_of(&self, line: &DriverLine) -> Duration {
        self.clock.now().saturating_sub(line.at)
    }

    pub(super) fn note_job(&self, job: Option<JobName>) {
        let mut state = self.state();
        state.job = job.or(state.job);
        state.payer.take_if(|_| job.is_some());
    }

    pub(super) fn note_payer(&self, payer: Option<JobName>) {
        let mut state = self.state();
        state.payer = payer.filter(|_| state.job.is_none());
    }

    pub(super) fn note_told(&self, line: DriverLine) {
        let mut state = self.state();
        (state.told_after, state.writes) = (self.tenure.age(), state.writes + 1);
        // A line that is given once the session has ended is in no bill.
        if line.sequel != Sequel::Presumed {
            state.told = Some(line);
        }
    }

    /// The present, by the clocks with which this driver judges another's silence.
    pub(super) fn moment(&self) -> Moment {
        let (time, writes) = (self.tenure.age(), self.state().writes);
        Moment { time, writes }
    }

    /// The time since it last stored a line.
    pub(super) fn untold_time(&self) -> Duration {
        self.tenure.age().saturating_sub(self.state().told_after)
    }

    pub(super) fn set_outage_wait(&self, wait: Option<Duration>) {
        self.state().outage_wait = wait;
    }

    /// Ends when the driver has stored nothing for longer than its job can afford.
    pub(super) async fn await_cut_off(&self) {
        let is_overdue = || {
            let wait = self.state().outage_wait;
            wait.is_some_and(|it| self.untold_time() + STANDBY_BEAT >= it)
        };
        loop {
            // One that was only frozen gets the time to write again.
            let was_overdue = is_overdue();
            sleep(STANDBY_BEAT).await;
            if was_overdue && is_overdue() {
                return;
            }
        }
    }

    /// Stores its last line beside the job's sessions, unless the `relay` has ended while this driver
    /// was heard. The last session has then billed it, and OUTPUT should be left alone.
    pub(super) async fn sign_off(&self, relay: &Relay) -> Result<()> {
        let State {
            job, payer, told, ..
        } = *self.state();
        let is_heard = told.is_some_and(|it| it.is_fresh(self.clock.now()));
        let job = match job.or(payer) {
            None if !is_heard => self.find_job(relay).await?,
            job => job,
        };
        let Some(JobName { generation, id }) = job else {
            return Ok(());
        };
        let is_billed = async {
            if !is_heard || payer.is_some() {
                return Ok(false);
            }
            let (terms, last) = tokio::try_join!(relay.terms(), relay.bulletin())?;
            Ok(terms.is_none() || last.is_some_and(|it| it.end.is_some()))
        };
        let is_removed =
            async { Result::<_>::Ok(fate::is_removed(&relay.store, generation, id).await?) };
        if tokio::try_join!(is_billed, is_removed)? != (false, false) {
            return Ok(());
        }
        let (mut drivers, sequel) = (self.state().others.clone(), Sequel::Left);
        drivers.hear(
            self.tenure.driver,
            DriverLine {
                sequel,
                ..self.line(BEAT)
            },
        );
        let sessions = Sessions::new(&relay.store, generation, id);
        Ok(sessions.leave(self.tenure.driver, drivers).await?)
    }

    /// The job that pays for a driver which was frozen before it knew of one: any that is unfinished, or
    /// no older than the driver.
    async fn find_job(&self, relay: &Relay) -> Result<Option<JobName>> {
        let began = self.clock.now().saturating_sub(self.tenure.age() + SILENT);
        let store = relay.store.clone();
        let latest = Output { store }.latest().await?.filter(|stored| {
            stored.record.as_ref().is_ok_and(|job| {
                let is_new = job.started_at >= began.as_secs_f64();
                job.is_runnable() && (stored.outcome.is_none() || is_new)
            })
        });
        Ok(latest.as_ref().and_then(JobName::of))
    }

    /// Takes in that the relay has ended, which spares [`sign_off`](Self::sign_off) its looks.
    pub(super) fn note_end(&self) {
        let mut state = self.state();
        if state.told.is_some_and(|it| it.is_fresh(self.clock.now())) {
            state.job = None;
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
