//! A driver from its summons until it takes the duty, or is no longer needed.
//!
//! Every summons is the same, and a driver finds its role in the store. So one that comes twice or
//! late does no harm.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select;
use skysort_core::ENGINE_VERSION;
use skysort_core::attempts::Sequel;
use skysort_core::relay::{BEAT, SILENT, STANDBY_BEAT, Silence, Timetable};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::duty::Duty;
use super::finding::Found;
use super::log::Log;
use super::meter::{Meter, Tenure};
use super::records::{Answer, Brief, Bulletin, Relay, Standby, Summons};
use super::stopping::TIME_TO_LINGER;
use crate::driver::Client;
use crate::driver::clock::Clock;
use crate::error::{ErrorKind, Remedy, Result};
use crate::store::Location;

/// One driver of a relay.
pub(super) struct Member<'a> {
    pub client: &'a Client,
    pub relay: Relay,
    pub meter: Arc<Meter>,
    pub timetable: Timetable,
    pub log: &'a Arc<Log>,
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
        let join = async {
            let (summons, output) = understood(payload)?;
            let stores = self
                .environment
                .stores(&output, summons.patience, Box::new(drop));
            let stores = stores.await?;
            stores.await_permissions();
            let tenure = Tenure {
                driver: self.new_session_id(),
                call: summons.call,
                started,
                time_limit: time_left,
                memory_bytes,
                stores: stores.clone(),
            };
            let meter = Arc::new(Meter::new(tenure, Clock::new(self)));
            meter.set_outage_wait(summons.outage_wait);
            Result::<_>::Ok(Member {
                client: self,
                relay: Relay {
                    store: stores.open(&output),
                    id: summons.relay,
                },
                meter,
                timetable,
                log,
            })
        };
        let serve = async {
            let member = join.await?;
            let serve = async {
                tokio::select! {
                    biased;
                    () = member.meter.await_cut_off() => Ok(None),
                    answer = Box::pin(member.serve()) => answer,
                }
            };
            let answer = timeout_at(started + timetable.leaves, serve).await;
            let time = (time_left.saturating_sub(started.elapsed()) / 2).min(STANDBY_BEAT);
            // Without it the bill stays an estimate, and says so.
            let _ = timeout(time, Box::pin(member.meter.sign_off(&member.relay))).await;
            answer.unwrap_or(Ok(None))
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

/// A standby's own writes.
#[derive(Default)]
struct Writes {
    sent: u64,
    answered: u64,
}

impl Writes {
    /// Whether the first may have come after the relay's records were deleted.
    fn is_at_first(&self) -> bool {
        self.sent > 0 && self.answered <= 1
    }
}

/// A duty that is free.
pub(super) struct Vacancy {
    pub last: Option<Bulletin>,
    pub silence: Duration,
    /// The ETag of the `last` bulletin, if that has stood for long enough to be sure of it.
    pub etag: Option<String>,
}

impl Member<'_> {
    async fn serve(&self) -> Answer {
        let Found {
            brief,
            bulletin,
            age,
            ..
        } = self.relay.find().await?;
        self.meter.note_job(bulletin.as_ref().and_then(|it| it.job));
        let Some(brief) = brief else {
            self.meter.note_end();
            return Ok(None);
        };
        self.meter.note_payer(brief.payer);
        let mut seen = (bulletin, age);
        loop {
            let Some(vacancy) = self.await_vacancy(&brief, seen).await? else {
                return Ok(None);
            };
            if let Some(duty) = Duty::take(self, &brief, vacancy).await? {
                return Box::pin(duty.serve()).await;
            }
            seen = (self.relay.bulletin().await?, Duration::ZERO);
        }
    }

    /// Stands by from when it has `seen` a bulletin of some age, until the duty is free. Gives nothing
    /// if this driver is to leave.
    async fn await_vacancy(
        &self,
        brief: &Brief,
        seen: (Option<Bulletin>, Duration),
    ) -> Result<Option<Vacancy>> {
        let (mut bulletin, age) = seen;
        let version = bulletin.as_ref().map(Bulletin::write);
        let mut silence = Silence::of(version, age, self.meter.moment());
        // A HEAD tells the ETag of a bulletin that the looks before and after it have both found.
        let (mut etag, mut head) = (None, None);
        let mut first_age = age;
        let on_duty = bulletin.as_ref().map(|it| it.driver);
        let (heard, writes) = (Notify::new(), watch::Sender::new(Writes::default()));
        let mut is_stopped = false;
        let watch = async {
            loop {
                if let Some(bulletin) = &bulletin {
                    self.meter.note_job(bulletin.job);
                    self.meter.merge(&bulletin.drivers);
                    self.meter
                        .set_outage_wait(brief.outage_wait(&bulletin.endurance));
                }
                let age = std::mem::take(&mut first_age);
                let is_held = move |it: &Bulletin| {
                    let limit = it.slowness.stretch(SILENT);
                    !it.is_vacant && age < limit && !silence.outlasts(limit)
                };
                let mut vacancy = |last| Vacancy {
                    last,
                    silence: silence.length(),
                    etag: etag.take(),
                };
                match &bulletin {
                    Some(it) if it.end.is_some() => {
                        self.meter.note_end();
                        return Ok(None);
                    }
                    Some(it) if it.is_orphaned(self.meter.tenure.call) => {
                        return Ok(Some(vacancy(bulletin)));
                    }
                    Some(it) if is_held(it) && it.spares_standby => {
                        return Ok(None);
                    }
                    Some(it) if is_held(it) => {}
                    _ => return Ok(Some(vacancy(bulletin))),
                }
                sleep(BEAT).await;
                let sent = self.meter.moment();
                let tag = async {
                    match silence.length() > BEAT {
                        true => self.relay.bulletins_etag().await,
                        false => Ok(None),
                    }
                };
                let look = tokio::try_join!(self.relay.bulletin(), self.relay.has_brief(), tag);
                let answered = self.meter.moment();
                self.meter.note_look(answered.time - sent.time + BEAT);
                let (latest, has_brief, tag) = look?;
                if !has_brief {
                    is_stopped = true;
                    return Result::<_>::Ok(None);
                }
                etag = std::mem::replace(&mut head, tag).filter(|_| latest.is_some());
                // One that is damaged or lost is only silent.
                bulletin = latest.or(bulletin);
                if silence.look(bulletin.as_ref().map(Bulletin::write), sent, answered) {
                    (etag, head) = (None, None);
                    heard.notify_waiters();
                }
            }
        };
        let mut sit = pin!(self.sit(on_duty, &heard, &writes));
        let vacancy = tokio::select! {
            biased;
            vacancy = watch => vacancy?,
            sat = &mut sit => return sat.map(|()| None),
        };
        if vacancy.is_none() && writes.borrow().is_at_first() {
            let mut writes = writes.subscribe();
            let answered = pin!(writes.wait_for(|it| it.answered > 0).map(drop));
            let _ = timeout(TIME_TO_LINGER, select(answered, sit)).await;
            is_stopped = is_stopped || !self.relay.has_brief().await?;
        }
        if is_stopped {
            // This takes away a heartbeat that came after the relay's end.
            self.relay.stop().await?;
        }
        Ok(vacancy)
    }

    /// Says that it stands by, until it retires or finds that another does. It retires only once the
    /// driver `on_duty` is `heard`, since nobody else would summon the next.
    async fn sit(
        &self,
        on_duty: Option<u32>,
        heard: &Notify,
        writes: &watch::Sender<Writes>,
    ) -> Result<()> {
        let tenure = &self.meter.tenure;
        let Some(mut bench) = self.relay.bench(tenure.driver, on_duty).await? else {
            return Ok(());
        };
        let mut has_left = false;
        for beat in 0.. {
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
            writes.send_modify(|it| it.sent += 1);
            if !bench.hold(&record, beat).await? || has_left {
                break;
            }
            writes.send_modify(|it| it.answered += 1);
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
