//! A driver from its summons until it takes the duty, or is no longer needed.
//!
//! A driver finds its role in the store. So a summons that comes twice or late does no harm.

use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use futures::future::select;
use skysort_core::ENGINE_VERSION;
use skysort_core::attempts::Sequel;
use skysort_core::relay::{BEAT, SILENT, STANDBY_BEAT, Silence, Terms, Timetable, Version};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::control::read_control;
use super::duty::Duty;
use super::log::Log;
use super::meter::{Meter, Tenure};
use super::records::{Answer, Bulletin, Relay, Standby, Summons};
use super::shift::TIME_TO_LINGER;
use crate::driver::Client;
use crate::driver::clock::Clock;
use crate::driver::seat::{Seat, Signed};
use crate::driver::sessions::ReadAhead;
use crate::error::{ErrorKind, Remedy, Result};
use crate::store::Location;

/// One driver of a relay.
pub(super) struct Member<'a> {
    pub client: &'a Client,
    pub relay: Relay,
    pub meter: Arc<Meter>,
    pub timetable: Timetable,
    pub log: &'a Arc<Log>,
    pub ahead: ReadAhead,
    /// Its last bulletin, once its work has failed. Its reply has that, even if it is cut off before it can store it.
    pub failure: OnceLock<Bulletin>,
}

/// A duty that is free.
pub(super) struct Vacancy {
    pub last: Option<Bulletin>,
    pub silence: Duration,
    /// The ETag of the `last` bulletin, if that has stood for long enough to be sure of it.
    pub etag: Option<String>,
}

impl Client {
    /// Serves one invocation of the driver's function, which has `memory_bytes` and may run for
    /// `time_left`. Gives its reply. The settings are those of the command that has sent `payload`.
    pub async fn drive(&self, payload: &[u8], time_left: Duration, memory_bytes: u64) -> Vec<u8> {
        (self.drive_with_log(payload, time_left, memory_bytes, &Arc::default())).await
    }

    /// The same, and it passes on what gathers in `log`.
    pub(super) async fn drive_with_log(
        &self,
        payload: &[u8],
        time_left: Duration,
        memory_bytes: u64,
        log: &Arc<Log>,
    ) -> Vec<u8> {
        let (started, timetable) = (Instant::now(), Timetable::new(time_left));
        let serve = async {
            let (summons, output) = understood(payload)?;
            let stores = (self.environment).stores(&output, summons.patience, Box::new(drop));
            let stores = stores.await?;
            stores.await_permissions();
            let (store, id) = (stores.open(&output), summons.relay);
            let tenure = Tenure {
                driver: self.new_session_id(),
                call: summons.call,
                started,
                time_limit: time_left,
                memory_bytes,
                stores,
            };
            let member = Member {
                client: self,
                relay: Relay { store, id },
                meter: Arc::new(Meter::new(tenure, Clock::new(self))),
                timetable,
                log,
                ahead: ReadAhead::default(),
                failure: OnceLock::new(),
            };
            member.meter.set_outage_wait(summons.outage_wait);
            let serve = async {
                tokio::select! {
                    biased;
                    () = member.meter.await_cut_off() => None,
                    answer = Box::pin(member.serve(summons.silent)) => Some(answer),
                }
            };
            let answer = timeout_at(started + timetable.leaves, serve).await;
            let time = (time_left.saturating_sub(started.elapsed()) / 2).min(STANDBY_BEAT);
            // Without it the bill stays an estimate, and says so.
            let _ = timeout(time, Box::pin(member.meter.sign_off(&member.relay))).await;
            (answer.ok().flatten()).unwrap_or_else(|| Ok(member.failure.get().cloned()))
        };
        let answer: Answer = Box::pin(serve).await;
        serde_json::to_vec(&answer).expect("an answer serializes")
    }
}

fn understood(payload: &[u8]) -> Result<(Summons, Location)> {
    let refuse = |cause: String| ErrorKind::Setup.error(cause).with_remedy(Remedy::Deploy);
    let summons = Summons::parse(payload);
    let summons = summons.ok_or_else(|| refuse("the driver cannot read its payload".to_owned()))?;
    if summons.engine != ENGINE_VERSION {
        return Err(refuse(format!(
            "the driver's function is of version {ENGINE_VERSION}, but the job needs version {}",
            summons.engine
        )));
    }
    let output = summons.output.parse().map_err(refuse)?;
    Ok((summons, output))
}

impl Member<'_> {
    /// Serves the relay, whose bulletin a watcher may have found `silent`.
    async fn serve(&self, silent: Option<(Version, Duration)>) -> Answer {
        let relay = &self.relay;
        let (control, mut bulletin) =
            tokio::try_join!(read_control(&relay.store), relay.bulletin())?;
        self.meter.note_job(bulletin.as_ref().and_then(|it| it.job));
        let Some(order) = control.running().filter(|it| it.id == relay.id) else {
            self.meter.note_end();
            return Ok(None);
        };
        let mut terms = control.terms.clone();
        self.meter.note_payer(order.brief.payer);
        // The ETag of a bulletin that is damaged, and that no driver rewrites.
        let mut damaged = None;
        loop {
            let Some(mut vacancy) = self.await_vacancy(&mut terms, bulletin, silent).await? else {
                return Ok(None);
            };
            vacancy.etag = vacancy
                .etag
                .or(damaged.take().filter(|_| vacancy.last.is_none()));
            if let Some(duty) = Duty::take(self, &order.brief, &terms, vacancy).await? {
                return Box::pin(duty.serve(order.brief.clone())).await;
            }
            bulletin = relay.bulletin().await?;
            if bulletin.is_none() {
                damaged = relay.bulletins_etag().await?;
                sleep(SILENT).await;
                bulletin = relay.bulletin().await?;
                let is_rewritten = bulletin.is_none() && relay.bulletins_etag().await? != damaged;
                match relay.terms().await?.filter(|_| !is_rewritten) {
                    Some(now) => terms = now,
                    None => return Ok(None),
                }
            }
        }
    }

    /// Stands by from when it has seen a `bulletin`, until the duty is free. Gives nothing if this driver is to leave.
    async fn await_vacancy(
        &self,
        terms: &mut Terms,
        mut bulletin: Option<Bulletin>,
        silent: Option<(Version, Duration)>,
    ) -> Result<Option<Vacancy>> {
        let (Self { relay, meter, .. }, first) = (self, bulletin.clone());
        let version = first.as_ref().map(Bulletin::version);
        let known = silent.filter(|it| Some(it.0) == version).map(|it| it.1);
        let mut silence = Silence::of(version, known.unwrap_or_default(), meter.moment());
        // A HEAD tells the ETag of a bulletin that the looks before and after it have both found.
        let (mut etag, mut head) = (None, None);
        let (heard, writes) = (Notify::new(), watch::Sender::new(None));
        let (mut is_over, (to_prepare, wanted)) = (false, watch::channel(None));
        let watch = async {
            while let Some(last) = &bulletin {
                meter.note_job(last.job);
                meter.merge(&last.drivers);
                meter.set_outage_wait(last.endurance.outage_wait(terms));
                let is_dead = known.is_some()
                    || last.is_orphaned(meter.tenure.call)
                    || silence.outlasts(last.slowness.stretch(SILENT));
                if last.end.is_some() {
                    meter.note_end();
                    is_over = true;
                    return Ok(None);
                } else if is_dead || last.is_vacant {
                    break;
                } else if last.spares_standby
                    && !meter.tenure.is_on_laptop()
                    // Only a driver that has been heard since is known to do without one.
                    && Some(last.version()) != version
                {
                    return Ok(None);
                }
                to_prepare.send_replace(self.prospect(last, silence.length(), terms));
                // Workers wait while the duty is vacant.
                let is_imminent = self.time_to_handover(last) < BEAT && silence.length() < 2 * BEAT;
                let pause = if is_imminent { BEAT / 4 } else { BEAT };
                sleep(pause).await;
                let sent = meter.moment();
                let tag = async {
                    match silence.length() > BEAT {
                        true => relay.bulletins_etag().await,
                        false => Ok(None),
                    }
                };
                let look = tokio::try_join!(relay.bulletin(), relay.terms(), tag);
                let answered = meter.moment();
                meter.note_look(answered.time - sent.time + pause);
                let (latest, Some(now), tag) = look? else {
                    is_over = true;
                    return Result::<_>::Ok(None);
                };
                (*terms, etag) = (
                    now,
                    std::mem::replace(&mut head, tag).filter(|_| latest.is_some()),
                );
                // A bulletin that is damaged or lost is only silent.
                bulletin = latest.or(bulletin);
                if silence.look(bulletin.as_ref().map(Bulletin::version), sent, answered) {
                    (etag, head) = (None, None);
                    heard.notify_waiters();
                }
            }
            let (last, silence) = (bulletin, silence.length());
            Ok(Some(Vacancy {
                last,
                silence,
                etag,
            }))
        };
        let mut sit = pin!(self.sit(first.as_ref(), &heard, &writes));
        let vacancy = tokio::select! {
            biased;
            vacancy = watch => vacancy?,
            sat = &mut sit => return sat.map(|()| None),
            never = self.prepare(wanted) => match never {},
        };
        // Its first write may land after the relay's records have been deleted.
        if vacancy.is_none() && writes.borrow().is_some_and(|answered| answered <= 1) {
            let mut writes = writes.subscribe();
            let answered = pin!(writes.wait_for(|it| *it > Some(0)).map(drop));
            let _ = timeout(TIME_TO_LINGER, select(answered, sit)).await;
            is_over = is_over || relay.terms().await?.is_none();
        }
        if is_over && writes.borrow().is_some() {
            relay.tidy().await?;
        }
        Ok(vacancy)
    }

    /// The claim to be the standby of the driver `on_duty`, unless that has a live one.
    async fn bench(&self, on_duty: &Bulletin) -> Result<Option<Seat>> {
        let relay = &self.relay;
        let object = relay
            .store
            .objects(&relay.name(Relay::STANDBY))
            .await?
            .pop();
        let age = object.as_ref().and_then(|it| it.age);
        let stands_by = |it: Standby| {
            !it.has_left && ![on_duty.driver, self.meter.tenure.driver].contains(&it.driver)
        };
        let is_taken = age.is_some_and(|it| it <= on_duty.slowness.stretch(2 * STANDBY_BEAT))
            && relay.read(Relay::STANDBY).await?.is_some_and(stands_by);
        Ok((!is_taken).then(|| relay.seat(Relay::STANDBY, object.map(|it| it.etag))))
    }

    /// Says that it stands by, until it retires or finds that another does. It retires only once the driver `on_duty`
    /// is `heard`, since nobody else would summon the next. From its first write on, it counts the answered `writes`.
    async fn sit(
        &self,
        on_duty: Option<&Bulletin>,
        heard: &Notify,
        writes: &watch::Sender<Option<u64>>,
    ) -> Result<()> {
        let tenure = &self.meter.tenure;
        let Some(mut bench) = self
            .bench(on_duty.expect("with no bulletin the duty is free"))
            .await?
        else {
            return Ok(());
        };
        writes.send_replace(Some(0));
        let mut has_left = false;
        for beat in 1.. {
            let mut line = self.meter.line(STANDBY_BEAT);
            if has_left {
                line.sequel = Sequel::Left;
            }
            let record = Standby {
                driver: tenure.driver,
                beat,
                line,
                has_left,
            };
            if !bench.hold(&record).await? || has_left {
                break;
            }
            writes.send_replace(Some(beat));
            self.meter.note_told(line);
            let retire = async {
                sleep(self.timetable.retires.saturating_sub(tenure.age())).await;
                heard.notified().await;
            };
            has_left = timeout(STANDBY_BEAT, retire).await.is_ok();
        }
        Ok(())
    }
}
