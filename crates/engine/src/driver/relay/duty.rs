//! A driver's shift: it carries out the brief, tells of it in the bulletin, keeps a standby, and hands
//! over to that in time.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use skysort_core::attempts::{AttemptTable, DriverLine, Sequel};
use skysort_core::formats::session::Limit;
use skysort_core::relay::{BEAT, Call, Exhaustion, LONGEST_LIFE, LOST, SILENT, Silence, beat};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::meter::Meter;
use super::records::{Answer, Brief, Bulletin, JobName, Seat, Tallies};
use super::standby::Member;
use crate::driver::output::StoredJob;
use crate::driver::sessions::Copies;
use crate::driver::{Client, Event, Settings, SortRequest, Sorted};
use crate::error::{Error, ErrorKind, Remedy, Result};
use crate::store::DENIED;

/// How long IAM may take to spread a permission.
const NEW_PERMISSION: Duration = Duration::from_secs(60);
/// The pause after a summons that has brought no standby. It doubles, up to the second.
const SUMMONS_PAUSE: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(16));

/// A driver's hold on the bulletin.
pub(super) struct Duty<'a> {
    member: &'a Member<'a>,
    seat: Seat,
    shift: Arc<Shift>,
}

/// What the work of a shift shares with the rest of it.
pub(in crate::driver) struct Shift {
    pub meter: Arc<Meter>,
    state: Mutex<State>,
    /// Told when there is something that should not wait for the next beat.
    news: Notify,
    /// Whether an earlier driver of the relay has worked on the job.
    continues: bool,
    /// Whether the driver before died or fell silent, and did not hand over.
    is_rescue: bool,
    begun: Instant,
}

struct State {
    bulletin: Bulletin,
    events: Vec<Event>,
    /// Those that are not known to be stored. A write can fail, or be dropped as the work ends.
    log_pages: VecDeque<String>,
    /// When `bulletin` was last told the time.
    dated: Instant,
    /// Whether the relay has only followed another driver so far.
    is_following: bool,
    /// Whether the work is being stopped for a handover, which the user need not hear of.
    is_handing_over: bool,
    tallies: Tallies,
}

/// Why a driver stops its work.
enum Leave {
    /// Its time is nearly up.
    Handover,
    /// The brief has been deleted.
    Stopped,
    /// This other relay leads the job, for the same command.
    Twin(u32),
    Exhausted(Exhaustion),
}

impl<'a> Duty<'a> {
    /// Follows the driver whose `last` bulletin has stood for `silence`, unless another is first.
    pub async fn take(
        member: &'a Member<'a>,
        brief: &Brief,
        last: Option<Bulletin>,
        silence: Duration,
    ) -> Result<Option<Self>> {
        let Member { relay, meter, .. } = member;
        let tenure = &meter.tenure;
        let seat = relay.duty(tenure.driver, last.as_ref().map(Bulletin::write));
        let Some(mut seat) = seat.await? else {
            return Ok(None);
        };
        let now = member.client.unix_time();
        let is_rescue = last.as_ref().is_some_and(|it| !it.is_vacant);
        match &last {
            Some(last) => relay.inherit(last, meter).await?,
            None => meter.hear(relay.id, DriverLine::apart(brief.spent)),
        }
        let mut bulletin = last.unwrap_or_else(|| Bulletin {
            begun_at: now - tenure.age().as_secs_f64(),
            is_detached: brief.is_detached,
            ..Bulletin::default()
        });
        (bulletin.driver, bulletin.is_vacant, bulletin.has_standby) = (tenure.driver, false, false);
        (bulletin.drivers, bulletin.spares_standby) = (meter.roster(), false);
        bulletin.seconds = bulletin.seconds.max(now - bulletin.begun_at);
        bulletin.call = tenure.call;
        bulletin.endurance.begin_shift(silence);
        bulletin.deaths = is_rescue.then(|| bulletin.deaths.unwrap_or(0).saturating_add(1));
        // After a pause they would be old news of the parts.
        let mut tallies = std::mem::take(&mut bulletin.tallies);
        tallies.retain(|_, _| silence < LOST);
        let dated = Instant::now();
        if !seat.hold(&bulletin).await? {
            return Ok(None);
        }
        tracing::info!(relay = relay.id, ?silence, "took the duty");
        let shift = Arc::new(Shift {
            continues: bulletin.job.is_some(),
            is_rescue,
            begun: dated,
            meter: meter.clone(),
            news: Notify::new(),
            state: Mutex::new(State {
                bulletin,
                events: Vec::new(),
                log_pages: VecDeque::new(),
                dated,
                is_following: false,
                is_handing_over: false,
                tallies,
            }),
        });
        Ok(Some(Self {
            member,
            seat,
            shift,
        }))
    }

    /// Works until the relay ends, or another driver has the duty.
    pub async fn serve(mut self, brief: &Brief) -> Answer {
        let (member, shift) = (self.member, self.shift.clone());
        let relay = &member.relay;
        let has_copies = shift.state().bulletin.has_copies;
        let bundle = async {
            match has_copies {
                true => relay.copies().await,
                false => Ok(None),
            }
        };
        // A laptop that deletes the brief and then finds no bulletin takes it that nothing was begun.
        let (has_brief, events, bundle) =
            tokio::try_join!(relay.has_brief(), relay.events(), bundle)?;
        if !has_brief {
            return relay.remove().await.map(|()| None);
        }
        shift.state().events = events;
        if shift.is_rescue {
            let notice = "a cloud driver has died or fallen silent, and another has taken over";
            shift.hear(Event::Notice(notice.to_owned()));
        }
        let stop = CancellationToken::new();
        let copies = Copies::new(bundle);
        let mut work = pin!(copies.clone().serve(member.work(brief, &shift, &stop)));
        let end = tokio::select! {
            biased;
            end = &mut work => end,
            () = self.keep_publishing() => {
                tracing::info!("another driver has taken the duty");
                stop.cancel();
                work.await;
                return Ok(None);
            }
            never = member.keep_standby(brief, &shift) => match never {},
            never = member.keep_copies(&copies, &shift) => match never {},
        };
        let Some(end) = end else {
            return self.hand_over(brief).await.map(|()| None);
        };
        let failure = end.as_ref().err().cloned();
        shift.state().bulletin.end = Some(end);
        shift.state().bulletin.may_owe = member.meter.may_owe();
        // Nothing is left to pay for a long wait at the cost limit.
        let last = match failure
            .clone()
            .filter(|it| it.kind() == ErrorKind::CostLimit)
        {
            Some(limit) => timeout(SILENT, self.publish()).await.unwrap_or(Err(limit)),
            None => self.publish().await,
        };
        let last = last.map_err(|error| failure.unwrap_or(error))?;
        if last.is_some() {
            member.meter.note_end();
            relay.stop().await?;
            relay.prune().await;
        }
        Ok(last)
    }

    /// Gives up the duty, and waits until another driver has it.
    async fn hand_over(&mut self, brief: &Brief) -> Result<()> {
        self.shift.vacate();
        self.publish().await?;
        let relay = &self.member.relay;
        let succession = async {
            loop {
                sleep(BEAT).await;
                let (bulletin, has_brief) = tokio::try_join!(relay.bulletin(), relay.has_brief())?;
                if !has_brief || bulletin.is_none_or(|it| !it.is_vacant) {
                    return Ok(());
                }
            }
        };
        tokio::select! {
            biased;
            succeeded = succession => succeeded,
            never = self.member.keep_standby(brief, &self.shift) => match never {},
        }
    }

    /// Ends when the duty is lost. Whether an outage ends the command is for the work to say.
    async fn keep_publishing(&mut self) {
        let (member, shift) = (self.member, self.shift.clone());
        // A page can take so long that the driver would look dead, if its bulletin waited for that.
        let logging = async {
            loop {
                sleep(BEAT).await;
                let _ = member.store_log(&shift).await;
            }
        };
        let beating = async {
            loop {
                let pause = shift.pause_after(&shift.state().bulletin);
                let _ = timeout(pause, shift.news.notified()).await;
                if let Ok(None) = self.beat().await {
                    return;
                }
            }
        };
        tokio::select! {
            biased;
            () = beating => {}
            () = logging => {}
        }
    }

    /// Stores the rest of the log, and then makes a [`beat`](Self::beat).
    async fn publish(&mut self) -> Result<Option<Bulletin>> {
        self.member.store_log(&self.shift).await?;
        self.beat().await
    }

    /// Stores the bulletin and gives it, unless the duty is lost.
    async fn beat(&mut self) -> Result<Option<Bulletin>> {
        if let Some(events) = self.shift.unstored_events() {
            self.member.relay.set_events(&events).await?;
            self.shift.state().bulletin.events = events.len();
        }
        let bulletin = self.shift.next_bulletin();
        if !self.seat.hold(&bulletin).await? {
            return Ok(None);
        }
        // A line that is given once the session has ended is in no bill.
        if let Some(line) =
            (bulletin.drivers.line(bulletin.driver)).filter(|it| it.sequel != Sequel::Presumed)
        {
            self.shift.meter.note_told(line);
        }
        Ok(Some(bulletin))
    }
}

impl Member<'_> {
    /// Stores what has been logged so far, in pages that the next bulletin counts.
    async fn store_log(&self, shift: &Shift) -> Result<()> {
        shift.state().log_pages.extend(self.log.take());
        let next_page = || shift.state().log_pages.front().cloned();
        while let Some(lines) = next_page() {
            let number = shift.state().bulletin.log_pages;
            self.relay.set_log_page(number, &lines).await?;
            let mut state = shift.state();
            state.bulletin.log_pages += 1;
            state.log_pages.pop_front();
        }
        Ok(())
    }

    /// Stores the `copies` whenever they would spare a successor a good part of its shift.
    async fn keep_copies(&self, copies: &Copies, shift: &Shift) -> Infallible {
        loop {
            sleep(BEAT).await;
            if let Some(bundle) = copies.bundle_after(self.timetable.most_rereading())
                && self.relay.set_copies(&bundle).await.is_ok()
            {
                shift.state().bulletin.has_copies = true;
            }
        }
    }

    /// Carries out `brief` until `stop` is cancelled. Gives its end, or nothing if that is for a successor.
    async fn work(
        &self,
        brief: &Brief,
        shift: &Arc<Shift>,
        stop: &CancellationToken,
    ) -> Option<Result<Sorted>> {
        let listener = shift.clone();
        let client = Client {
            settings: brief.settings.clone(),
            observer: Arc::new(move |event| listener.hear(event)),
            interrupt: stop.clone(),
            shift: Some(shift.clone()),
            ..self.client.clone()
        };
        let mut command = Box::pin(client.carry_out(brief, shift));
        let leave = tokio::select! {
            biased;
            end = &mut command => return Some(end),
            leave = self.await_time_up(&brief.settings, shift) => leave,
            () = self.await_stop(shift) => Leave::Stopped,
            twin = self.await_twin(brief, shift), if !brief.is_detached && !shift.continues => Leave::Twin(twin),
        };
        shift.state().is_handing_over = matches!(leave, Leave::Handover | Leave::Twin(_));
        stop.cancel();
        match (leave, command.await) {
            (Leave::Handover, _) => None,
            (Leave::Exhausted(cause), Err(error)) if error.kind() == ErrorKind::Interrupted => {
                Some(Err(exhausted(cause)))
            }
            (Leave::Twin(twin), Err(error)) if error.kind() == ErrorKind::Interrupted => {
                shift.state().bulletin.twin = Some(twin);
                Some(Err(error))
            }
            (_, end) => Some(end),
        }
    }

    async fn await_time_up(&self, settings: &Settings, shift: &Shift) -> Leave {
        loop {
            if let Some(leave) = self.time_up(settings, &shift.state().bulletin) {
                return leave;
            }
            sleep(BEAT / 4).await;
        }
    }

    fn time_up(&self, settings: &Settings, bulletin: &Bulletin) -> Option<Leave> {
        let limit = bulletin.progress.as_ref().and_then(|it| it.limit);
        let patience = settings.patience_at(limit == Some(Limit::Quota));
        let shift_end = match bulletin.has_standby {
            true => self.timetable.hands_over,
            false => self.timetable.resigns,
        };
        let exhausted = bulletin
            .endurance
            .exhaustion(patience)
            .map(Leave::Exhausted);
        exhausted.or((self.meter.tenure.age() >= shift_end).then_some(Leave::Handover))
    }

    /// Ends when the brief is gone. Once the relay has a job, it also clears away earlier relays, so
    /// that no `wait` starts one of those again.
    async fn await_stop(&self, shift: &Shift) {
        let mut has_cleared = shift.continues;
        loop {
            sleep(BEAT).await;
            if self.relay.has_brief().await == Ok(false) {
                return;
            }
            let job = shift.state().bulletin.job;
            if let Some(job) = job.filter(|_| !has_cleared) {
                has_cleared = self
                    .relay
                    .remove_silent_others(job.id, &self.meter)
                    .await
                    .is_ok();
            }
        }
    }

    /// Gives a relay that this one only follows, and that its laptop may as well watch instead.
    async fn await_twin(&self, brief: &Brief, shift: &Shift) -> u32 {
        let mut pause = BEAT;
        loop {
            sleep(pause).await;
            if let Some(job) = shift.followed_job() {
                if let Ok(Some(twin)) = self.relay.twin(job.id, brief).await {
                    return twin;
                }
                pause *= 2;
            }
        }
    }

    /// Watches the standby, and summons another whenever there is none.
    async fn keep_standby(&self, brief: &Brief, shift: &Shift) -> Infallible {
        let tenure = &self.meter.tenure;
        let mut summoner = self.client.summoner(&self.relay, &brief.settings);
        let (mut silence, mut looked) = (Silence::default(), Instant::now());
        let (mut next_summons, mut pause) = (Instant::now(), SUMMONS_PAUSE.0);
        let mut first_seen = None;
        loop {
            let standby = self.relay.standby().await.ok().flatten();
            let standby = standby.filter(|it| it.driver != tenure.driver);
            let age = silence.look(standby.map(|it| (it.driver, it.beat)), looked.elapsed());
            if let Some(standby) = standby {
                self.meter.hear(standby.driver, standby.line);
            }
            self.meter.note_look(looked.elapsed());
            looked = Instant::now();
            // A record may be long silent by the time that this driver first sees it.
            let first = *first_seen.get_or_insert(standby.map(|it| (it.driver, it.beat)));
            let age = match standby.filter(|it| first == Some((it.driver, it.beat))) {
                Some(standby) => self.meter.age_of(&standby.line).max(age),
                None => age,
            };
            let has_standby = standby.is_some_and(|it| !it.has_left && age < SILENT);
            let is_young = tenure.age() < self.timetable.retires;
            let needs_none = {
                let State {
                    bulletin,
                    is_following,
                    ..
                } = &mut *shift.state();
                bulletin.spares_standby = *is_following && is_young && !brief.is_detached;
                bulletin.has_standby = has_standby && !bulletin.spares_standby;
                has_standby || bulletin.spares_standby
            };
            if needs_none {
                (next_summons, pause) = (looked, SUMMONS_PAUSE.0);
            } else if looked >= next_summons {
                if let Err(error) = summoner.send().await {
                    shift.hear(Event::Notice(format!(
                        "the job has no standby driver, and may stop unless it is watched: {error}"
                    )));
                }
                next_summons = looked + pause;
                pause = match is_young {
                    true => (pause * 2).min(SUMMONS_PAUSE.1),
                    false => SUMMONS_PAUSE.0,
                };
            }
            sleep(BEAT).await;
        }
    }
}

impl Client {
    /// Tells this driver's relay, if it has one, of the job that it has found or begun.
    pub(in crate::driver) fn note_job(&self, stored: &StoredJob) {
        if let Some(shift) = &self.shift {
            let job = JobName::of(stored);
            shift.meter.note_job(job);
            if std::mem::replace(&mut shift.state().bulletin.job, job) != job {
                shift.news.notify_one();
            }
        }
    }

    /// Tells it that this driver has taken the job's lease.
    pub(in crate::driver) fn note_lead(&self) {
        if let Some(shift) = &self.shift {
            let mut state = shift.state();
            (state.is_following, state.bulletin.has_led) = (false, true);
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

    /// What started this driver, if a watcher did.
    pub(in crate::driver) fn call(&self) -> Option<Call> {
        self.shift.as_ref()?.meter.tenure.call
    }

    /// Whether an earlier driver of the same command has worked on the job.
    pub(in crate::driver) fn is_successor(&self) -> bool {
        self.shift.as_ref().is_some_and(|it| it.continues)
    }

    /// Whether this driver is stopping only so that another can go on.
    pub(in crate::driver) fn is_handing_over(&self) -> bool {
        (self.shift.as_ref()).is_some_and(|it| it.state().is_handing_over)
    }

    /// Does what `brief` asks. A survey does without some permissions, so it waits for none, and is
    /// repeated instead if its role may just have been given one.
    async fn carry_out(&self, brief: &Brief, shift: &Shift) -> Result<Sorted> {
        let deadline = Instant::now() + NEW_PERMISSION.min(self.settings.patience);
        loop {
            let end = self.try_brief(brief, &shift.next_bulletin()).await;
            let may_repeat = shift.state().bulletin.job.is_none() && Instant::now() < deadline;
            match end {
                Err(denial) if may_repeat && denial.to_string().contains(DENIED) => self.notice(format!(
                    "the cloud driver keeps trying for up to a minute, in case a permission is new: {denial}"
                )),
                end => return end,
            }
            sleep(4 * BEAT).await;
        }
    }

    /// One try at that, from where `bulletin` says that the relay stands.
    async fn try_brief(&self, brief: &Brief, bulletin: &Bulletin) -> Result<Sorted> {
        let request = &SortRequest::new(&brief.spec, brief.options)?;
        // A command looks at its input once, however many drivers it has.
        let compares = brief.job.is_some() && bulletin.progress.is_none();
        let mut sorted = match bulletin.job.or(brief.job) {
            Some(job) => Box::pin(self.take_up(request, job.generation, job.id, compares)).await?,
            None => Box::pin(self.sort_here(request)).await?,
        };
        sorted.seconds = (bulletin.committed_s).unwrap_or(bulletin.seconds + sorted.seconds);
        sorted.already &= bulletin.job.is_none();
        Ok(sorted)
    }
}

impl Shift {
    fn hear(&self, event: Event) {
        let mut state = self.state();
        state.is_following |= matches!(event, Event::OtherDriver) && !self.continues;
        match event {
            _ if state.is_handing_over => {}
            // It waits for the lease of the driver that it has replaced.
            Event::OtherDriver if self.is_rescue && state.bulletin.has_led => {}
            Event::Progress(progress) => {
                let done_bytes = progress.passes.iter().map(|it| it.done_bytes).sum();
                (state.bulletin.endurance).note(done_bytes, !progress.waits_for.is_empty());
                state.bulletin.progress = Some(progress);
            }
            event if state.events.iter().any(|told| repeats(&event, told)) => {}
            event => {
                state.events.push(event);
                self.news.notify_one();
            }
        }
    }

    /// Lets `change` work on the part of a tally that would be left to the next driver.
    pub fn with_tallies<T>(&self, change: impl FnOnce(&mut Tallies) -> T) -> T {
        change(&mut self.state().tallies)
    }

    fn vacate(&self) {
        let mut state = self.state();
        state.bulletin.tallies = std::mem::take(&mut state.tallies);
        state.bulletin.is_vacant = true;
    }

    /// The job, if the relay has only followed another driver at it.
    fn followed_job(&self) -> Option<JobName> {
        let state = self.state();
        state
            .bulletin
            .job
            .filter(|_| state.is_following && !state.bulletin.has_led)
    }

    /// All the events, if some are new.
    fn unstored_events(&self) -> Option<Vec<Event>> {
        let state = self.state();
        (state.events.len() > state.bulletin.events).then(|| state.events.clone())
    }

    fn next_bulletin(&self) -> Bulletin {
        let State {
            bulletin, dated, ..
        } = &mut *self.state();
        let time = std::mem::replace(dated, Instant::now()).elapsed();
        bulletin.beat += 1;
        bulletin.seconds += time.as_secs_f64();
        bulletin.endurance.pass(time);
        bulletin.drivers = self.meter.roster();
        let (pause, line) = (
            self.pause_after(bulletin),
            bulletin.drivers.line(bulletin.driver),
        );
        if pause > BEAT && line.is_some_and(|it| matches!(it.sequel, Sequel::Runs { .. })) {
            (bulletin.drivers).hear(bulletin.driver, self.meter.line(pause));
        }
        bulletin.clone()
    }

    /// The longest time from `bulletin` until the next.
    fn pause_after(&self, bulletin: &Bulletin) -> Duration {
        beat(bulletin.deaths.unwrap_or(0), self.begun.elapsed())
    }

    fn state(&self) -> MutexGuard<'_, State> {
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

fn exhausted(cause: Exhaustion) -> Error {
    let error = match cause {
        Exhaustion::Old => ErrorKind::Limit.error(format!(
            "the job was stopped after {} hours, the longest that cloud drivers work for one command",
            LONGEST_LIFE.as_secs() / 3600
        )),
        Exhaustion::Idle(drivers, time) => ErrorKind::Outage.error(format!(
            "{drivers} cloud drivers in a row died or ran out of time with no progress, in {} s",
            time.as_secs()
        )).with_remedy(Remedy::DriveHere),
    };
    error.resumable()
}
