//! A driver's shift: it carries out the brief, tells of it in the bulletin, keeps a standby, and hands
//! over to that in time.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use skysort_core::attempts::DriverLine;
use skysort_core::formats::session::Limit;
use skysort_core::relay::{
    BEAT, Endurance, Exhaustion, LONGEST_LIFE, LOST, SILENT, STANDBY_BEAT, Silence,
};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::publishing::Publisher;
use super::records::{Answer, Brief, Bulletin, Relay};
use super::shift::Shift;
use super::standby::{Member, Vacancy};
use crate::driver::ledger::cost_limit;
use crate::driver::sessions::Copies;
use crate::driver::{Client, Event, SortRequest, Sorted};
use crate::error::{Error, ErrorKind, Remedy, Result};
use crate::store::DENIED;

/// How long IAM may take to spread a permission.
const NEW_PERMISSION: Duration = Duration::from_secs(60);
/// The pause after a summons that has brought no standby. It doubles, up to the second.
const SUMMONS_PAUSE: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(16));

/// A driver's hold on the bulletin.
pub(super) struct Duty<'a> {
    member: &'a Member<'a>,
    publisher: Arc<Publisher>,
    shift: Arc<Shift>,
}

/// Why a driver stops its work.
enum Leave {
    /// Its time is nearly up, or its brief has changed.
    Handover,
    /// The brief has been deleted.
    Stopped,
    /// This other relay can do all that this one would.
    Twin(u32),
    Exhausted(Exhaustion),
}

impl<'a> Duty<'a> {
    /// Fills a `vacancy`, unless another driver is first.
    pub async fn take(
        member: &'a Member<'a>,
        brief: &Brief,
        vacancy: Vacancy,
    ) -> Result<Option<Self>> {
        let Vacancy {
            last,
            silence,
            etag,
        } = vacancy;
        let Member { relay, meter, .. } = member;
        let tenure = &meter.tenure;
        let seat = relay.duty(tenure.driver, last.as_ref().map(Bulletin::write), etag);
        let Some(seat) = seat.await? else {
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
            has_compared: brief.has_compared,
            number: brief.number,
            endurance: Endurance::having_cost(brief.found_dollars),
            ..Bulletin::default()
        });
        // So much of the silence may have been a driver's wait for the store.
        let slow_silence = silence.min(bulletin.slowness.stretch(LOST));
        bulletin.endurance.pass(slow_silence.saturating_sub(LOST));
        if bulletin.is_first && !bulletin.is_orphaned(tenure.call) {
            bulletin.slowness.suppose();
        }
        bulletin.is_first = true;
        (bulletin.driver, bulletin.is_vacant, bulletin.has_standby) = (tenure.driver, false, false);
        (bulletin.drivers, bulletin.spares_standby) = (meter.roster(), false);
        bulletin.seconds = bulletin.seconds.max(now - bulletin.begun_at);
        bulletin.call = tenure.call;
        if tenure.is_on_laptop() {
            bulletin.endurance.begin_relief();
        }
        bulletin.endurance.begin_shift(silence);
        (bulletin.endurance).note_drivers(&bulletin.drivers, meter.now());
        bulletin.deaths = is_rescue.then(|| bulletin.deaths.unwrap_or(0).saturating_add(1));
        // After a pause they would be old news of the parts.
        let mut tallies = std::mem::take(&mut bulletin.tallies);
        tallies.retain(|_, _| silence < LOST);
        // A driver may not live to write a second time.
        bulletin.end = exhaustion(brief, &bulletin).map(|cause| Err(exhausted(cause)));
        let shift = Arc::new(Shift::new(
            member,
            bulletin.clone(),
            Instant::now(),
            tallies,
        ));
        let publisher = Arc::new(Publisher {
            shift: shift.clone(),
            seat: seat.into(),
            log: member.log.clone(),
        });
        if !publisher.store(&bulletin).await? {
            return Ok(None);
        }
        tracing::info!(relay = relay.id, ?silence, "took the duty");
        Ok(Some(Self {
            member,
            publisher,
            shift,
        }))
    }

    /// Works until the relay ends, or another driver has the duty.
    pub async fn serve(self) -> Answer {
        let (member, shift) = (self.member, self.shift.clone());
        let relay = &member.relay;
        let first = shift.state().bulletin.clone();
        if first.end.is_some() {
            // It has no session to keep the lines of the drivers before it.
            let _ = timeout(STANDBY_BEAT, member.meter.sign_off(relay)).await;
            return self.end_with(first).await;
        }
        let has_copies = shift.state().bulletin.has_copies;
        let bundle = async {
            match has_copies {
                true => relay.copies().await,
                false => Ok(None),
            }
        };
        // They are only for show, so the job waits for them only briefly. Watchers count them.
        let events = async {
            let time = first.slowness.stretch(SILENT / 2);
            let mut events = Vec::new();
            if first.events > 0
                && let Ok(Ok(stored)) = timeout(time, relay.events()).await
            {
                events = stored;
            }
            events.resize(events.len().max(first.events), Event::Log(String::new()));
            Ok(events)
        };
        // A laptop that deletes the brief and then finds no bulletin takes it that nothing was begun.
        let (brief, events, bundle) = tokio::try_join!(relay.brief(), events, bundle)?;
        let Some(brief) = &brief else {
            return relay.remove().await.map(|()| None);
        };
        shift.state().events = events;
        shift.state().bulletin.bounds = brief.bounds();
        if shift.is_rescue {
            let notice = "a cloud driver has died or fallen silent, and another has taken over";
            shift.hear(Event::Notice(notice.to_owned()));
        }
        let stop = CancellationToken::new();
        let copies = Copies::new(bundle);
        let mut work = pin!(copies.clone().serve(member.work(brief, &shift, &stop)));
        let publishing = member
            .client
            .environment
            .apart(Box::pin(self.publisher.clone().keep_on()));
        let end = tokio::select! {
            biased;
            end = &mut work => end,
            () = publishing => {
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
        shift.state().bulletin.end = Some(end);
        shift.state().bulletin.may_owe = member.meter.may_owe();
        let mut last = shift.next_bulletin();
        // Whatever has stopped the work has had its patience. A watcher that has invoked this driver
        // gets the end from its reply, even if the store never does.
        let time = match last.end {
            Some(Err(_)) => last.slowness.stretch(last.slowness.stretch(SILENT)),
            _ => Duration::MAX,
        };
        match timeout(time, self.publisher.publish()).await {
            Ok(Ok(Some(stored))) => last = stored,
            Ok(Ok(None)) => return Ok(None),
            _ => {}
        }
        self.end_with(last).await
    }

    /// Sends the other drivers away, now that the `last` bulletin has been made.
    async fn end_with(&self, last: Bulletin) -> Answer {
        let Member { relay, meter, .. } = self.member;
        meter.note_end();
        let close = async {
            let _ = relay.stop().await;
            relay.prune().await;
        };
        let _ = timeout(last.slowness.stretch(STANDBY_BEAT), close).await;
        Ok(Some(last))
    }

    /// Gives up the duty, and waits until another driver has it. A laptop's may have to be its own successor.
    async fn hand_over(&self, brief: &Brief) -> Result<()> {
        self.shift.vacate();
        self.publisher.publish().await?;
        if self.member.meter.tenure.is_on_laptop() {
            return Ok(());
        }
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
}

impl Member<'_> {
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
            leave = self.await_time_up(brief, shift) => leave,
            leave = self.await_change(brief) => leave,
            never = self.clear_away(shift) => match never {},
            never = self.count_rivals(brief, shift) => match never {},
            twin = self.await_twin(brief, shift) => Leave::Twin(twin),
        };
        shift.state().is_handing_over = matches!(leave, Leave::Handover | Leave::Twin(_));
        match leave {
            Leave::Handover => self.meter.note_handover(),
            Leave::Exhausted(cause) => shift.state().exhaustion = Some(exhausted(cause)),
            Leave::Stopped => self.meter.note_stop(),
            Leave::Twin(_) => {}
        }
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

    async fn await_time_up(&self, brief: &Brief, shift: &Shift) -> Leave {
        loop {
            if let Some(leave) = self.time_up(brief, &shift.state().bulletin) {
                return leave;
            }
            sleep(BEAT / 4).await;
        }
    }

    fn time_up(&self, brief: &Brief, bulletin: &Bulletin) -> Option<Leave> {
        self.meter
            .set_outage_wait(brief.outage_wait(&bulletin.endurance));
        let shift_end = match bulletin.has_standby {
            true => self.timetable.hands_over,
            false => self.timetable.resigns,
        };
        let exhausted = exhaustion(brief, bulletin).map(Leave::Exhausted);
        exhausted.or((self.meter.tenure.age() >= shift_end).then_some(Leave::Handover))
    }

    /// Ends when the `brief` is gone, or a later command has lowered its bounds. The next driver goes by that.
    async fn await_change(&self, brief: &Brief) -> Leave {
        let mut known = None;
        loop {
            sleep(BEAT).await;
            match self.relay.briefs_etag().await {
                Ok(None) => return Leave::Stopped,
                Ok(etag) if etag != known => match self.relay.brief().await {
                    Ok(Some(it)) if it.bounds() != brief.bounds() => {
                        return Leave::Handover;
                    }
                    Ok(Some(_)) => known = etag,
                    _ => {}
                },
                _ => {}
            }
        }
    }

    /// Clears away earlier relays, once this one has found its job.
    async fn clear_away(&self, shift: &Shift) -> Infallible {
        let mut has_cleared = shift.continues;
        while !has_cleared {
            sleep(BEAT).await;
            let job = shift.state().bulletin.job;
            if let Some(job) = job {
                has_cleared = (self.relay.remove_silent_others(job.id, &self.meter).await).is_ok();
            }
        }
        std::future::pending().await
    }

    /// Counts against a cost limit the other relays that, like this one, are in no bill yet.
    async fn count_rivals(&self, brief: &Brief, shift: &Shift) -> Infallible {
        let mut seconds = BTreeMap::new();
        sleep(STANDBY_BEAT).await;
        while brief.bounds().dollars.is_some() && shift.state().bulletin.progress.is_none() {
            for found in Relay::all(&self.relay.store).await.unwrap_or_default() {
                let is_rival =
                    found.is_open() && !found.is_silent() && found.relay.id != self.relay.id;
                if let Some(bulletin) = found.bulletin.filter(|it| is_rival && it.job.is_none()) {
                    seconds.insert(found.relay.id, bulletin.seconds);
                }
            }
            // These looks are in no limit, so they grow rare.
            let pause = STANDBY_BEAT.max(self.meter.tenure.age() / 8);
            let until_next = seconds.values().map(|it| it + pause.as_secs_f64());
            (shift.state().bulletin.endurance).note_rivals(until_next);
            sleep(pause).await;
        }
        std::future::pending().await
    }

    /// Gives a relay that this one only follows, and that its laptop may as well watch instead.
    async fn await_twin(&self, brief: &Brief, shift: &Shift) -> u32 {
        let mut seen = None;
        let mut pause = BEAT;
        loop {
            sleep(pause).await;
            if let Some((job, number)) = shift.followed_job() {
                if let Ok(Some(twin)) = self.relay.twin(job.id, brief, number).await {
                    // With no laptop left to start another driver, it must be seen to live.
                    let (id, write) = (twin.relay.id, twin.bulletin.map(|it| it.write()));
                    let lives = seen
                        .replace((id, write))
                        .is_some_and(|it| it.0 == id && it.1 != write);
                    if !brief.is_detached || lives && twin.relay.share().await == Ok(true) {
                        return id;
                    }
                }
                pause = (pause * 2).min(LOST);
            }
        }
    }

    /// Watches the standby, and summons another whenever there is none.
    async fn keep_standby(&self, brief: &Brief, shift: &Shift) -> Infallible {
        let tenure = &self.meter.tenure;
        let mut summoner = self.client.summoner(&self.relay, brief);
        let mut silence = Silence::default();
        let (mut next_summons, mut pause) = (Instant::now(), SUMMONS_PAUSE.0);
        let (mut first_seen, mut has_looked) = (None, false);
        loop {
            let sent = self.meter.moment();
            let standby = self.relay.standby().await.ok().flatten();
            let standby = standby.filter(|it| it.driver != tenure.driver);
            let answered = self.meter.moment();
            silence.look(standby.map(|it| (it.driver, it.beat)), sent, answered);
            if let Some(standby) = standby {
                self.meter.hear(standby.driver, standby.line);
            }
            self.meter.note_look(answered.time - sent.time + BEAT);
            let looked = Instant::now();
            // A record may be long silent by the time that this driver first sees it.
            let first = *first_seen.get_or_insert(standby.map(|it| (it.driver, it.beat)));
            let age = match standby.filter(|it| first == Some((it.driver, it.beat))) {
                Some(standby) => self.meter.age_of(&standby.line),
                None => Duration::ZERO,
            };
            let limit = shift.state().bulletin.slowness.stretch(SILENT);
            let has_standby =
                standby.is_some_and(|it| !it.has_left && age < limit && !silence.outlasts(limit));
            let is_young = tenure.age() < self.timetable.retires;
            let needs_none = {
                let bulletin = &mut shift.state().bulletin;
                let is_spare = bulletin.is_following && !brief.is_detached
                    || bulletin.crowding.spares_standby();
                bulletin.spares_standby = is_spare && is_young && !bulletin.is_vacant;
                bulletin.has_standby = has_standby && !bulletin.spares_standby;
                has_standby || bulletin.spares_standby
            };
            // While this driver can store nothing, neither could another.
            let patience = shift.state().bulletin.slowness.stretch(2 * STANDBY_BEAT);
            let patience = if shift.state().bulletin.is_vacant {
                Duration::MAX
            } else {
                patience
            };
            if needs_none {
                (next_summons, pause) = (looked, SUMMONS_PAUSE.0);
            } else if looked >= next_summons && self.meter.untold_time() < patience {
                // A standby also leaves when the relay is stopped, and may be the first to see that.
                if has_looked && self.relay.has_brief().await == Ok(false) {
                    return std::future::pending().await;
                }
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
            has_looked = true;
            sleep(BEAT).await;
        }
    }
}

impl Client {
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
        let request = &SortRequest {
            number: bulletin.number,
            ..brief.request()?
        };
        // A command looks at its input once, however many drivers it has.
        let compares = !bulletin.has_compared;
        let mut sorted = match bulletin.job.or(brief.job) {
            Some(job) => Box::pin(self.take_up(request, job.generation, job.id, compares)).await?,
            None => Box::pin(self.sort_here(request)).await?,
        };
        sorted.seconds = (bulletin.committed_s).unwrap_or(bulletin.seconds + sorted.seconds);
        sorted.already &= bulletin.job.is_none();
        Ok(sorted)
    }
}

/// Why the relay with this `brief` and `bulletin` must end now, if it must.
fn exhaustion(brief: &Brief, bulletin: &Bulletin) -> Option<Exhaustion> {
    let limit = bulletin.progress.as_ref().and_then(|it| it.limit);
    let patience = brief.settings.patience_at(limit == Some(Limit::Quota));
    let endurance = &bulletin.endurance;
    (endurance.exhaustion(patience))
        .or(endurance.overspending(brief.bounds().dollars, bulletin.slowness))
}

pub(super) fn exhausted(cause: Exhaustion) -> Error {
    let error = match cause {
        Exhaustion::Dear(spent, limit) => cost_limit((spent, 0.0), limit, limit),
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
