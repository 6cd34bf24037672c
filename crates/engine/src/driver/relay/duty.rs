//! A driver's shift: it carries out the brief, tells of it in the bulletin, keeps a standby, and hands
//! over to that in time.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use skysort_core::attempts::DriverLine;
use skysort_core::formats::session::Limit;
use skysort_core::relay::{
    BEAT, Endurance, Exhaustion, LONGEST_LIFE, LOST, SILENT, STANDBY_BEAT, Silence, Terms,
};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::publishing::Publisher;
use super::records::{Answer, Brief, Bulletin, Relay, Standby};
use super::shift::Shift;
use super::standby::{Member, Vacancy};
use super::summoning::Summoner;
use crate::driver::ledger::cost_limit;
use crate::driver::seat::Signed;
use crate::driver::{Client, Event, Sorted};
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
    /// Its time is nearly up.
    Handover,
    /// The control record tells its relay to run no more.
    Stopped,
    Exhausted(Exhaustion),
}

impl<'a> Duty<'a> {
    /// Fills a `vacancy`, unless another driver is first. This write is the relay's only election.
    pub async fn take(
        member: &'a Member<'a>,
        brief: &Brief,
        terms: &Terms,
        vacancy: Vacancy,
    ) -> Result<Option<Self>> {
        let (
            Member { relay, meter, .. },
            Vacancy {
                last,
                silence,
                mut etag,
            },
        ) = (member, vacancy);
        let tenure = &meter.tenure;
        if let Some(last) = &last {
            if etag.is_none() {
                etag = relay.bulletins_etag().await?;
                if (relay.bulletin().await?).is_some_and(|it| it.version() != last.version()) {
                    return Ok(None);
                }
            }
            meter.inherit(last, relay).await?;
        } else {
            meter.hear(relay.id, DriverLine::apart(brief.spent));
        }
        let now = member.client.unix_time();
        // The last bulletin may have stood for longer than this driver has seen.
        let age = last
            .as_ref()
            .and_then(|it| Duration::try_from_secs_f64(now - it.begun_at - it.seconds).ok());
        let silence = silence.max(age.unwrap_or_default());
        let is_rescue = last.as_ref().is_some_and(|it| !it.is_vacant);
        let mut bulletin = last.unwrap_or_else(|| Bulletin {
            begun_at: now - tenure.age().as_secs_f64(),
            has_compared: brief.has_compared,
            endurance: Endurance::having_cost(brief.found_dollars),
            ..Bulletin::default()
        });
        // So much of the silence may have been a driver's wait for the store.
        let slow_silence = silence.min(bulletin.slowness.stretch(LOST));
        bulletin.endurance.pass(slow_silence.saturating_sub(LOST));
        if bulletin.is_first && !bulletin.is_orphaned(tenure.call) {
            bulletin.slowness.suppose();
        }
        // After a pause they would be old news of the parts.
        let mut tallies = std::mem::take(&mut bulletin.tallies);
        tallies.retain(|_, _| silence < LOST);
        bulletin = Bulletin {
            driver: tenure.driver,
            call: tenure.call,
            is_first: true,
            is_vacant: false,
            spares_standby: false,
            is_under_way: false,
            joins: terms.joins,
            number: terms.number,
            drivers: meter.roster(),
            seconds: bulletin.seconds.max(now - bulletin.begun_at),
            deaths: if is_rescue { bulletin.deaths + 1 } else { 0 },
            ..bulletin
        };
        if tenure.is_on_laptop() {
            bulletin.endurance.begin_relief();
        }
        bulletin.endurance.begin_shift(silence);
        (bulletin.endurance).note_drivers(&bulletin.drivers, meter.now());
        // A driver may not live to write a second time.
        bulletin.end = exhaustion(brief, terms, &bulletin).map(|cause| Err(exhausted(cause)));
        let shift = Arc::new(Shift::new(member, bulletin.clone(), terms.clone(), tallies));
        let publisher = Arc::new(Publisher {
            shift: shift.clone(),
            seat: relay.seat(Relay::BULLETIN, etag).into(),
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
    pub async fn serve(self, mut brief: Brief) -> Answer {
        let (member, shift) = (self.member, self.shift.clone());
        let relay = &member.relay;
        let first = shift.state().bulletin.clone();
        if first.end.is_some() {
            member.failure.get_or_init(|| first.clone());
            // It has no session to keep the lines of the drivers before it.
            let _ = timeout(STANDBY_BEAT, member.meter.sign_off(relay)).await;
            return self.end_with(first).await;
        }
        // They are only for show, so the job waits for them only briefly. Watchers count them.
        let events = async {
            let (time, mut events) = (first.slowness.stretch(SILENT / 2), Vec::new());
            if first.events > 0
                && let Ok(Ok(Some(stored))) = timeout(time, relay.read(Relay::EVENTS)).await
            {
                events = stored;
            }
            events.resize(events.len().max(first.events), Event::Log(String::new()));
            Ok(events)
        };
        // A command that stops the relay and then finds no bulletin takes it that nothing was begun.
        let (Some(terms), events) = tokio::try_join!(relay.terms(), events)? else {
            relay.store.delete_all(&relay.prefix()).await?;
            return Ok(None);
        };
        brief.set_bounds(terms.bounds);
        shift.note_terms(terms);
        shift.state().events = events;
        if first.deaths > 0 {
            let notice = "a cloud driver has died or fallen silent, and another has taken over";
            shift.hear(Event::Notice(notice.to_owned()));
        }
        let (brief, stop) = (&brief, CancellationToken::new());
        let mut work = pin!(member.ahead.serve(member.work(brief, &shift, &stop)));
        let publishing = Box::pin(self.publisher.clone().keep_on());
        let end = tokio::select! {
            biased;
            end = &mut work => end,
            () = member.client.environment.apart(publishing) => {
                tracing::info!("another driver has taken the duty");
                stop.cancel();
                work.await;
                return Ok(None);
            }
            never = member.keep_standby(brief, &shift) => match never {},
            never = member.stand_by_for_others(brief, &shift) => match never {},
            never = member.clear_earlier(&shift) => match never {},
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
            Some(Err(_)) => {
                member.failure.get_or_init(|| last.clone());
                last.slowness.stretch(last.slowness.stretch(SILENT))
            }
            _ => Duration::MAX,
        };
        match timeout(time, self.publisher.publish()).await {
            Ok(Ok(Some(stored))) => last = stored,
            Ok(Ok(None)) => return Ok(None),
            _ => {}
        }
        self.end_with(last).await
    }

    /// Sends the standby away, now that the `last` bulletin has been made.
    async fn end_with(&self, last: Bulletin) -> Answer {
        let Member { relay, meter, .. } = self.member;
        meter.note_end();
        let close = async {
            relay.tidy().await?;
            Result::<_>::Ok(relay.store.delete_old_versions(&relay.prefix()).await?)
        };
        if let Ok(Err(error)) = timeout(last.slowness.stretch(SILENT), close).await {
            tracing::info!(%error, "some records of the relay, or their old versions, stay");
        }
        Ok(Some(last))
    }

    /// Gives up the duty, and waits until another driver has it.
    async fn hand_over(&self, brief: &Brief) -> Result<()> {
        self.shift.vacate();
        self.publisher.publish().await?;
        let relay = &self.member.relay;
        let succession = async {
            loop {
                sleep(BEAT).await;
                let (bulletin, terms) = tokio::try_join!(relay.bulletin(), relay.terms())?;
                if terms.is_none() || bulletin.is_none_or(|it| !it.is_vacant) {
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
    /// Has the driver that finds the job clear away earlier relays.
    async fn clear_earlier(&self, shift: &Shift) -> Infallible {
        let mut has_cleared = shift.continues;
        while !has_cleared {
            sleep(BEAT).await;
            let has_job = shift.state().bulletin.job.is_some();
            has_cleared = has_job && self.relay.remove_earlier().await.is_ok();
        }
        std::future::pending().await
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
            () = self.await_stop(shift) => Leave::Stopped,
        };
        shift.state().is_handing_over = matches!(leave, Leave::Handover);
        match leave {
            Leave::Handover => self.meter.note_handover(),
            Leave::Exhausted(cause) => shift.state().exhaustion = Some(exhausted(cause)),
            Leave::Stopped => self.meter.note_stop(),
        }
        stop.cancel();
        match (leave, command.await) {
            (Leave::Handover, _) => None,
            (Leave::Exhausted(cause), Err(error)) if error.kind() == ErrorKind::Interrupted => {
                Some(Err(exhausted(cause)))
            }
            (_, end) => Some(end),
        }
    }

    async fn await_time_up(&self, brief: &Brief, shift: &Shift) -> Leave {
        loop {
            if let Some(leave) = self.time_up(brief, shift) {
                return leave;
            }
            sleep(BEAT / 4).await;
        }
    }

    fn time_up(&self, brief: &Brief, shift: &Shift) -> Option<Leave> {
        let state = shift.state();
        (self.meter).set_outage_wait(state.bulletin.endurance.outage_wait(&state.terms));
        let shift_end = match state.has_standby && state.is_quiet() {
            true => self.timetable.hands_over,
            false => self.timetable.resigns,
        };
        let exhausted = exhaustion(brief, &state.terms, &state.bulletin).map(Leave::Exhausted);
        exhausted.or((self.meter.tenure.age() >= shift_end).then_some(Leave::Handover))
    }

    /// Keeps the terms of the `shift` current, until the relay is stopped.
    async fn await_stop(&self, shift: &Shift) {
        loop {
            sleep(BEAT).await;
            match self.relay.terms().await {
                Ok(Some(terms)) => shift.note_terms(terms),
                Ok(None) => return,
                Err(_) => {}
            }
        }
    }

    /// Watches the standby, and summons another whenever there is none.
    async fn keep_standby(&self, brief: &Brief, shift: &Shift) -> Infallible {
        let Self { relay, meter, .. } = self;
        let mut summoner = Summoner::new(self.client, relay, brief);
        let (mut silence, mut has_looked) = (Silence::default(), false);
        let (mut next_summons, mut pause) = (Instant::now(), SUMMONS_PAUSE.0);
        loop {
            let sent = meter.moment();
            let standby = relay.read::<Standby>(Relay::STANDBY).await.ok().flatten();
            let (answered, now) = (meter.moment(), Instant::now());
            let standby = standby.filter(|it| it.driver != meter.tenure.driver);
            let limit = shift.state().bulletin.slowness.stretch(SILENT);
            silence.look(standby.map(|it| it.version()), sent, answered);
            if let Some(standby) = standby {
                meter.hear(standby.driver, standby.line);
                // A record may be long silent by the time that this driver first sees it.
                if !has_looked {
                    silence = Silence::of(
                        Some(standby.version()),
                        meter.age_of(&standby.line),
                        answered,
                    );
                }
            }
            meter.note_look(answered.time - sent.time + BEAT);
            let has_standby = standby.is_some_and(|it| !it.has_left) && !silence.outlasts(limit);
            // A job that waits for its turn holds a second slot only for the moment of a handover.
            let needs_successor = match shift.state().bulletin.crowding.room.lacks_standby() {
                true => self.timetable.hands_over,
                false => self.timetable.retires,
            };
            let is_young = meter.tenure.age() < needs_successor;
            let (needs_one, may_summon) = shift.note_standby(has_standby, is_young);
            if !needs_one {
                (next_summons, pause) = (now, SUMMONS_PAUSE.0);
            } else if now >= next_summons && may_summon {
                // A standby also leaves when the relay is stopped, and may be the first to see that.
                if has_looked && relay.terms().await == Ok(None) {
                    return std::future::pending().await;
                }
                let summons = relay.summons(brief, &shift.state().terms);
                if let Err(error) = summoner.send(&summons).await {
                    shift.hear(Event::Notice(format!(
                        "the job has no standby driver, and may stop unless it is watched: {error}"
                    )));
                }
                next_summons = now + pause;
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
            let (bulletin, mut rest) = (shift.next_bulletin(), brief.clone());
            (rest.job, rest.has_compared) = (bulletin.job.or(brief.job), bulletin.has_compared);
            let end = self.finish(&rest).await.map(|sorted| Sorted {
                seconds: (bulletin.committed_s).unwrap_or(bulletin.seconds + sorted.seconds),
                already: sorted.already && bulletin.job.is_none(),
                ..sorted
            });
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

    /// Drives what is left of `brief`. A command looks at its input once, however many drivers it has.
    pub(super) async fn finish(&self, brief: &Brief) -> Result<Sorted> {
        let request = &brief.request()?;
        match brief.job {
            Some(job) => {
                Box::pin(self.take_up(request, job.generation, job.id, !brief.has_compared)).await
            }
            None => Box::pin(self.sort_here(request)).await,
        }
    }
}

/// Why the relay with this `brief`, these `terms` and this `bulletin` must end now, if it must.
fn exhaustion(brief: &Brief, terms: &Terms, bulletin: &Bulletin) -> Option<Exhaustion> {
    let limit = bulletin.progress.as_ref().and_then(|it| it.limit);
    let patience = brief.settings.patience_at(limit == Some(Limit::Quota));
    let endurance = &bulletin.endurance;
    (endurance.exhaustion(patience))
        .or(endurance.overspending(terms.bounds.dollars, bulletin.slowness))
}

fn exhausted(cause: Exhaustion) -> Error {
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
