//! What the work of the driver on duty gathers for its next bulletin.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use skysort_core::attempts::{AttemptTable, Sequel};
use skysort_core::cost::Bill;
use skysort_core::formats::session::Limit;
use skysort_core::relay::{BEAT, Room, SILENT, STANDBY_BEAT, TERM, Terms, beat, dollars};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use super::meter::Meter;
use super::records::{Bulletin, JobName, Relay, Tallies};
use super::standby::Member;
use crate::driver::output::StoredJob;
use crate::driver::{Client, Event, Progress};
use crate::error::{Error, Result};

/// How long a driver that has been stopped goes on with what it should not leave half done.
pub(super) const TIME_TO_LINGER: Duration = Duration::from_secs(4);

/// A driver that invokes more workers a second than this has many on their way, so it puts off a handover.
const MOST_QUIET_STARTS_PER_S: f64 = 100.0;

/// What the work of a shift shares with the rest of it.
pub(in crate::driver) struct Shift {
    pub meter: Arc<Meter>,
    pub(super) relay: Relay,
    state: Mutex<State>,
    /// Told when there is something that should not wait for the next beat.
    pub(super) news: Notify,
    /// Told when there is an event to store.
    pub(super) new_event: Notify,
    /// Whether an earlier driver of the relay has worked on the job.
    pub(super) continues: bool,
    begun: Instant,
}

pub(super) struct State {
    pub bulletin: Bulletin,
    /// The relay's terms, as they were last read.
    pub terms: Terms,
    pub has_standby: bool,
    /// The OUTPUTs of other jobs whose cloud drivers may have died with no standby.
    pub stranded: Vec<String>,
    /// Whether a driver that is not of the relay leads the job.
    is_following: bool,
    /// Until when, by the meter's clock, no other driver can have taken the duty.
    term_end: Duration,
    pub events: Vec<Event>,
    last_event: Instant,
    /// Those that are not known to be stored. A write can fail, or be dropped as the work ends.
    pub log_pages: VecDeque<String>,
    /// When `bulletin` was last told the time.
    dated: Instant,
    /// Whether the work is being stopped for a handover, which the user need not hear of.
    pub is_handing_over: bool,
    /// Why it is being stopped, if the relay may not go on.
    pub exhaustion: Option<Error>,
    tallies: Tallies,
    /// How many workers the job had had at the last look, and when that was.
    starts: (u64, Instant),
    /// When they were last being invoked in a rush.
    last_rush: Option<Instant>,
}

impl State {
    /// Whether few invocations can be on their way.
    pub fn is_quiet(&self) -> bool {
        (self.last_rush).is_none_or(|it| it.elapsed() > STANDBY_BEAT)
    }
}

impl Client {
    /// Tells this driver's relay, if it has one, of the job that it has found or begun, and whether it `has_compared` the input.
    pub(in crate::driver) fn note_job(&self, stored: &StoredJob, has_compared: bool) {
        if let Some(job) = stored.id() {
            self.own_job.get_or_init(|| job);
        }
        if let Some(shift) = &self.shift {
            let job = JobName::of(stored);
            shift.meter.note_job(job);
            let bulletin = &mut shift.state().bulletin;
            bulletin.has_compared = has_compared;
            if std::mem::replace(&mut bulletin.job, job) != job {
                shift.news.notify_one();
            }
        }
    }

    /// Tells it that this driver has taken the job's lease.
    pub(in crate::driver) fn note_lead(&self) {
        if let Some(shift) = &self.shift {
            shift.state().is_following = false;
        }
    }

    /// Tells it of the progress that only the job's `table` shows.
    pub(in crate::driver) fn note_attempts(&self, table: &AttemptTable) {
        if let Some(shift) = &self.shift {
            (shift.state().bulletin.endurance).note_revisits(table.revisits());
        }
    }

    /// Tells it that the manifest was stored so long `ago`.
    pub(in crate::driver) fn note_commit(&self, ago: Duration) {
        if let Some(shift) = &self.shift {
            let mut state = shift.state();
            let now_s = state.bulletin.seconds + state.dated.elapsed().as_secs_f64();
            (state.bulletin.committed_s).get_or_insert(now_s - ago.as_secs_f64());
        }
    }

    /// Fails if this driver's relay has been stopped or [cancelled](Relay::cancel_unbegun).
    pub(in crate::driver) async fn check_not_cancelled(&self) -> Result<()> {
        match &self.shift {
            // Damage to the control record stops the relay, and its command opens another.
            Some(shift) => (shift.relay.check_runs().await).map_err(|error| match error.kind() {
                crate::error::ErrorKind::Damaged => crate::error::Error::interrupted(),
                _ => error,
            }),
            None => Ok(()),
        }
    }

    /// Fails if this driver has been stopped or replaced, which one that was frozen has yet to notice.
    pub(in crate::driver) async fn check_on_duty(&self) -> Result<()> {
        let Some(shift) = &self.shift else {
            return Ok(());
        };
        match tokio::try_join!(shift.relay.terms(), shift.relay.bulletin())? {
            (Some(_), Some(it)) if it.driver == shift.meter.tenure.driver => Ok(()),
            _ => Err(Error::interrupted()),
        }
    }

    /// Like [`interruptible`](Self::interruptible), but a relay's driver gets some time to finish `work`.
    pub(in crate::driver) async fn lingering<T>(
        &self,
        work: impl Future<Output = Result<T>> + Unpin,
    ) -> Result<T> {
        let (mut work, mut is_half_done) = (work, false);
        let first = async {
            is_half_done = true;
            let end = (&mut work).await;
            is_half_done = false;
            end
        };
        match self.interruptible(first).await {
            Err(interrupt) if is_half_done && self.shift.is_some() => {
                (timeout(TIME_TO_LINGER, work).await).unwrap_or(Err(interrupt))
            }
            end => end,
        }
    }

    pub(in crate::driver) fn relay_id(&self) -> Option<u32> {
        self.shift.as_ref().map(|it| it.relay.id)
    }

    /// Whether an earlier driver of the same command has worked on the job.
    pub(in crate::driver) fn is_successor(&self) -> bool {
        self.shift.as_ref().is_some_and(|it| it.continues)
    }

    /// Whether this driver is stopping only so that another can go on.
    pub(in crate::driver) fn is_handing_over(&self) -> bool {
        (self.shift.as_ref()).is_some_and(|it| it.is_handing_over())
    }
}

impl Shift {
    /// That of a `member` which has made its first `bulletin`, and has been left these `tallies`.
    pub(super) fn new(
        member: &Member<'_>,
        bulletin: Bulletin,
        terms: Terms,
        tallies: Tallies,
    ) -> Self {
        let dated = Instant::now();
        Self {
            continues: bulletin.job.is_some(),
            begun: dated,
            meter: member.meter.clone(),
            relay: member.relay.clone(),
            news: Notify::new(),
            new_event: Notify::new(),
            state: Mutex::new(State {
                bulletin,
                terms,
                has_standby: false,
                stranded: Vec::new(),
                is_following: false,
                term_end: Duration::ZERO,
                events: Vec::new(),
                last_event: dated,
                log_pages: VecDeque::new(),
                dated,
                is_handing_over: false,
                exhaustion: None,
                tallies,
                starts: (u64::MAX, dated),
                last_rush: None,
            }),
        }
    }

    pub(super) fn hear(&self, event: Event) {
        let mut state = self.state();
        state.is_following |= matches!(event, Event::OtherDriver);
        match event {
            _ if state.is_handing_over => {}
            Event::Progress(progress) => {
                let done_bytes = |it: &Progress| it.passes.iter().map(|it| it.done_bytes).sum();
                let bulletin = &mut state.bulletin;
                if done_bytes(&progress) > bulletin.progress.as_ref().map_or(0, done_bytes) {
                    bulletin.crowding.note_progress();
                }
                let was_at_stake = bulletin.endurance.is_at_stake();
                (bulletin.endurance).note(done_bytes(&progress), !progress.waits_for.is_empty());
                // The next driver would take the job to be stuck, if this one died before its next beat.
                if was_at_stake && !bulletin.endurance.is_at_stake() {
                    self.news.notify_one();
                }
                bulletin.progress = Some(progress);
            }
            event if state.events.iter().any(|told| repeats(&event, told)) => {}
            event => {
                state.events.push(event);
                state.last_event = Instant::now();
                self.new_event.notify_one();
            }
        }
    }

    /// Lets `change` work on the part of a tally that would be left to the next driver.
    pub fn with_tallies<T>(&self, change: impl FnOnce(&mut Tallies) -> T) -> T {
        change(&mut self.state().tallies)
    }

    /// Takes in that the input has been found to be the job's.
    pub fn note_comparison(&self) {
        self.state().bulletin.has_compared = true;
    }

    /// Takes in the `bill` of the job of `table`, and how that fares.
    pub fn note_bill(&self, bill: &Bill, table: &AttemptTable) {
        let (feared, state) = (table.feared_drivers_dollars(), &mut *self.state());
        state.bulletin.endurance.note_bill(bill.dollars(), feared);
        state.bulletin.endurance.note_outage(table.outage);
        let (starts, now) = (bill.usage.invocations, Instant::now());
        let (before, at) = std::mem::replace(&mut state.starts, (starts, now));
        let quiet_starts = MOST_QUIET_STARTS_PER_S * (now - at).max(BEAT / 2).as_secs_f64();
        if starts.saturating_sub(before) as f64 > quiet_starts {
            state.last_rush = Some(now);
        }
    }

    /// Whether the work is being stopped for a handover.
    pub fn is_handing_over(&self) -> bool {
        self.state().is_handing_over
    }

    /// Whether the driver is handing over with few invocations on their way.
    pub fn hands_over_quietly(&self) -> bool {
        let state = self.state();
        state.is_handing_over && state.is_quiet()
    }

    /// What a cost limit must keep back because the store is slow.
    pub fn stopping_dollars(&self) -> f64 {
        dollars(self.state().bulletin.slowness.stopping_time())
    }

    /// Takes in what `room` the queue has for the relay, and the `stranded` OUTPUTs whose drivers it is to replace.
    pub fn note_queue(&self, room: Room, stranded: Vec<String>) {
        let mut state = self.state();
        (state.bulletin.crowding.room, state.stranded) = (room, stranded);
    }

    /// Takes in the `number` of the limits that the work keeps to.
    pub fn note_number(&self, number: u32) {
        self.state().bulletin.number = number;
    }

    pub fn terms(&self) -> Terms {
        self.state().terms.clone()
    }

    pub(super) fn note_terms(&self, terms: Terms) {
        let mut state = self.state();
        (state.bulletin.joins, state.terms) = (terms.joins, terms);
    }

    /// Whether the driver surely has the duty still, and so may invoke workers.
    pub fn has_term(&self) -> bool {
        self.meter.now() < self.state().term_end
    }

    /// Takes in that `bulletin` is stored, which was `sent` then. No standby calls it silent before the term ends.
    pub(super) fn note_write(&self, bulletin: &Bulletin, sent: Instant) {
        let mut state = self.state();
        state.term_end =
            self.meter.now().saturating_sub(sent.elapsed()) + bulletin.slowness.stretch(TERM);
        state.bulletin.slowness.note(sent.elapsed());
    }

    /// Takes in whether the driver `has_standby`. Says whether it needs one, and whether one could serve now.
    pub(super) fn note_standby(&self, has_standby: bool, is_young: bool) -> (bool, bool) {
        let state = &mut *self.state();
        let bulletin = &mut state.bulletin;
        let is_spare =
            state.is_following && !state.terms.is_detached() || bulletin.crowding.spares_standby();
        bulletin.spares_standby = is_spare && is_young && !bulletin.is_vacant;
        state.has_standby = has_standby && !bulletin.spares_standby;
        // While this driver can store nothing, neither could another.
        let can_store = self.meter.untold_time() < bulletin.slowness.stretch(2 * STANDBY_BEAT);
        (
            !has_standby && !bulletin.spares_standby,
            can_store || bulletin.is_vacant,
        )
    }

    pub fn exhaustion(&self) -> Option<Error> {
        self.state().exhaustion.clone()
    }

    pub(super) fn vacate(&self) {
        let mut state = self.state();
        state.bulletin.tallies = std::mem::take(&mut state.tallies);
        state.bulletin.is_vacant = true;
    }

    /// All the events, if some are new.
    pub(super) fn unstored_events(&self) -> Option<Vec<Event>> {
        let state = self.state();
        (state.events.len() > state.bulletin.events).then(|| state.events.clone())
    }

    pub(super) fn next_bulletin(&self) -> Bulletin {
        let State {
            bulletin,
            dated,
            events,
            last_event,
            has_standby,
            ..
        } = &mut *self.state();
        let time = std::mem::replace(dated, Instant::now()).elapsed();
        (bulletin.beat, bulletin.is_first) = (bulletin.beat + 1, false);
        bulletin.seconds += time.as_secs_f64();
        bulletin.endurance.pass(time);
        let is_held = |it: &&Progress| it.limit == Some(Limit::Quota) && it.waits_for.is_empty();
        (bulletin.crowding).pass(
            time,
            bulletin
                .progress
                .as_ref()
                .filter(is_held)
                .map(|it| it.running),
        );
        bulletin.drivers = self.meter.roster();
        let (pause, line) = (
            self.pause_after(bulletin),
            bulletin.drivers.line(bulletin.driver),
        );
        if pause > BEAT && line.is_some_and(|it| matches!(it.sequel, Sequel::Runs { .. })) {
            (bulletin.drivers).hear(bulletin.driver, self.meter.line(pause));
        }
        Bulletin {
            // A laptop that detaches leaves when it reads this, and should have shown the plan by then.
            is_under_way: (*has_standby || bulletin.crowding.room == Room::One)
                && bulletin.has_compared
                && bulletin.progress.is_some()
                && (bulletin.events >= events.len()
                    || last_event.elapsed() > bulletin.slowness.stretch(SILENT)),
            ..bulletin.clone()
        }
    }

    /// The longest time from `bulletin` until the next.
    pub(super) fn pause_after(&self, bulletin: &Bulletin) -> Duration {
        beat(bulletin.deaths, self.begun.elapsed())
    }

    pub(super) fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Whether `event` says again what the user has been `told`, as a successor's do.
fn repeats(event: &Event, told: &Event) -> bool {
    match (event, told) {
        (Event::Notice(text), Event::Notice(told)) => text == told,
        _ => std::mem::discriminant(event) == std::mem::discriminant(told),
    }
}
