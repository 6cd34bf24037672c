//! Showing what a relay does, and starting a driver for it whenever it has none.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::try_join_all;
use skysort_core::relay::{
    BEAT, Call, Endurance, LONGEST_LIFE, LOST, Moment, SILENT, STANDBY_BEAT, Silence, Stop, Terms,
    keep_dying,
};
use skysort_core::scheduler::Reply;
use skysort_core::tuning::TAKEOVER;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep, timeout};

use super::control::Found;
use super::records::{Answer, Brief, Bulletin, JobName, Relay, Summons, log_page};
use super::summoning::Summoner;
use crate::driver::seat::Signed;
use crate::driver::sessions::{Purpose, Sessions};
use crate::driver::{Client, Event, Progress, Sorted};
use crate::error::{Error, ErrorKind, Remedy, Result};

/// The longest that a driver takes to stop in good order.
const TIME_TO_STOP: Duration = Duration::from_secs(15);
/// The longest wait for a driver that says nothing, before another is invoked.
const LONGEST_CALL_PAUSE: Duration = Duration::from_secs(30);

/// How long a relay is watched, unless it ends first.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Until {
    /// It has a job.
    Job,
    /// It needs no laptop any more, or is crowded out.
    Begun,
    /// It is crowded out.
    Unfit,
    Ended,
}

pub(super) struct Watcher<'a> {
    client: &'a Client,
    pub relay: Relay,
    pub brief: Brief,
    /// The relay's terms, as the command last wrote or read them.
    pub terms: Terms,
    pub summoner: Summoner<'a>,
    /// The last bulletin that has been seen.
    pub bulletin: Option<Bulletin>,
    /// How many of the relay's events have been shown.
    pub shown: usize,
    /// How many pages of its log have been shown.
    pub log_pages: u32,
    /// The time between two looks.
    pub pace: Duration,
    /// When the command began.
    started: Instant,
    /// How long after that the relay's first driver began, at most.
    delay_s: f64,
    silence: Silence,
    /// The invocations that this watcher has made.
    calls: JoinSet<(Call, Result<Answer, Reply>)>,
    /// One of those that has died, until another is made in its place.
    dead: Option<Call>,
    /// When it may make another, unless one is answered first.
    next_call: Instant,
    /// Whether the control record lets it make the next.
    may_call: bool,
    /// When the first call was made since the relay was last heard from.
    calling_since: Option<Instant>,
    /// What has come of those calls.
    setback: Option<Setback>,
    has_told_of_delay: bool,
    /// When it has heard of each death of a driver.
    deaths: Vec<Duration>,
    /// The summons for this process itself, while drivers in functions die faster than they work.
    relief: watch::Sender<Option<Summons>>,
}

enum Setback {
    /// A driver has said why it cannot serve.
    Failure(Error),
    /// The quota is full.
    Refusal,
    /// None has said anything.
    Loss(String),
}

impl<'a> Watcher<'a> {
    /// The watcher of the relay that has been `found`, for a command that `started` then. The command that
    /// `has_opened` the relay starts its first driver.
    pub fn new(
        client: &'a Client,
        found: &Found,
        started: Instant,
        has_opened: bool,
    ) -> Option<Self> {
        let (relay, brief) = (found.relay()?, found.control.relay.as_ref()?.brief.clone());
        let version = found.bulletin.as_ref().map(Bulletin::version);
        let now = Moment {
            time: started.elapsed(),
            writes: 0,
        };
        Some(Self {
            client,
            summoner: Summoner::new(client, &relay, &brief),
            relay,
            brief,
            terms: found.control.terms.clone(),
            bulletin: found.bulletin.clone(),
            shown: 0,
            log_pages: 0,
            pace: BEAT,
            started,
            delay_s: if has_opened { f64::INFINITY } else { 0.0 },
            silence: Silence::of(version, if has_opened { LOST } else { found.age }, now),
            calls: JoinSet::new(),
            dead: None,
            next_call: started,
            may_call: has_opened,
            calling_since: None,
            setback: None,
            has_told_of_delay: false,
            deaths: Vec::new(),
            relief: watch::Sender::default(),
        })
    }

    pub fn job(&self) -> Option<JobName> {
        self.bulletin.as_ref()?.job
    }

    /// Whether the quota has no room for the relay's drivers.
    pub fn is_crowded_out(&self) -> bool {
        (self.bulletin.as_ref()).is_some_and(|it| it.end.is_none() && it.crowding.lacks_room())
    }

    /// The end that the relay has told of.
    pub fn end(&self) -> Option<Result<Sorted>> {
        let end = self.bulletin.as_ref()?.end.clone()?;
        Some(end.map(|sorted| Sorted {
            seconds: self.delay_s + sorted.seconds,
            ..sorted
        }))
    }

    /// Lets this process serve as one of the relay's drivers whenever that is needed, until `work` is done.
    /// It has no time limit, and it keeps a standby, so the job outlives it once drivers in functions live again.
    pub async fn relieving<T>(&mut self, work: impl AsyncFnOnce(&mut Self) -> T) -> T {
        // Its requests are in its own line and session, and not among the watcher's.
        let client = Client {
            stores: None,
            ..self.client.clone()
        };
        let (mut needed, mut has_told) = (self.relief.subscribe(), false);
        let serve = async {
            loop {
                let summons = needed.wait_for(Option::is_some).await.map(|it| it.clone());
                let summons = summons.ok().flatten().expect("the watcher has the sender");
                if !std::mem::replace(&mut has_told, true) {
                    client.say_why_here(&ErrorKind::Outage.error("cloud drivers keep dying"));
                }
                Box::pin(client.drive(&summons.payload(), 2 * LONGEST_LIFE, 0)).await;
                sleep(STANDBY_BEAT).await;
            }
        };
        tokio::select! {
            biased;
            end = Box::pin(work(self)) => end,
            never = serve => { let never: Infallible = never; match never {} }
        }
    }

    /// Gives the end of the relay's command, if that comes in the time to watch. A relay that someone
    /// has stopped ends as interrupted. This itself fails only if the store does.
    pub async fn watch(&mut self, until: Until) -> Result<Option<Result<Sorted>>> {
        // Ticks leave out the time for which the laptop sleeps.
        let mut ticks = interval_at(Instant::now() + BEAT, BEAT);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        // The time since the last bulletin was seen, and that bulletin's age then.
        let (mut waited, mut age) = (Duration::ZERO, Duration::ZERO);
        if let Some(found) = self.bulletin.clone() {
            self.show(found).await?;
        }
        let end = loop {
            match self.end() {
                Some(Ok(sorted)) => break Some(Ok(self.rebilled(sorted).await)),
                Some(end) => break Some(end),
                None if self.has_reached(until) => break None,
                None => {}
            }
            // Each request has a patience of its own, so only this bounds a series of slow ones.
            let (patience, began, seen) = (
                self.patience(age),
                waited,
                self.bulletin.as_ref().map(Bulletin::version),
            );
            let overdue = async {
                while waited < patience {
                    ticks.tick().await;
                    waited += BEAT;
                }
            };
            let end = tokio::select! {
                biased;
                end = Box::pin(self.step(until)) => end,
                () = overdue => self.overdue(age + waited).map(Some),
            };
            match end {
                Ok(None) if self.bulletin.as_ref().map(Bulletin::version) == seen => {}
                Ok(None) => (waited, age) = (Duration::ZERO, waited - began),
                Ok(Some(error)) => break Some(Err(error)),
                Err(error) if self.bulletin.is_none() => return Err(error),
                Err(error) => return Err(error.with_remedy(Remedy::Wait(self.relay.store.url("")))),
            }
        };
        self.summoner.leave_queue().await;
        Ok(end)
    }

    /// Shows what the driver of a relay that has been stopped still has to say.
    pub async fn await_rest(&mut self) {
        self.relief.send_replace(None);
        let rest = async {
            let is_at_work = |it: &Bulletin| it.end.is_none() && !it.is_vacant;
            self.look(Duration::ZERO).await?;
            while self.bulletin.as_ref().is_some_and(is_at_work)
                && self.silence.length() < SILENT
                && self.look(BEAT).await?
            {}
            Result::<_>::Ok(())
        };
        let _ = timeout(TIME_TO_STOP, rest).await;
        self.summoner.leave_queue().await;
    }

    fn has_reached(&self, until: Until) -> bool {
        let is_under_way = |it: &Bulletin| it.is_under_way && it.joins >= self.terms.joins;
        match until {
            Until::Job => self.job().is_some(),
            Until::Begun => {
                self.is_crowded_out() || self.bulletin.as_ref().is_some_and(is_under_way)
            }
            Until::Unfit => self.is_crowded_out(),
            Until::Ended => false,
        }
    }

    /// How long to go without a new bulletin, after one that took so long as `age` to read. However short the patience,
    /// a driver gets the time to take over, unless the job's outage has used it all up.
    fn patience(&self, age: Duration) -> Duration {
        let is_refused = matches!(self.setback, Some(Setback::Refusal));
        let patience = self.client.settings.patience_at(is_refused);
        let Some(bulletin) = &self.bulletin else {
            return patience.max(self.setback.as_ref().map_or(LOST, |_| 2 * BEAT));
        };
        let left = patience.saturating_sub(age + bulletin.slowness.lag());
        match bulletin.endurance.outage() {
            // A driver that lives has its own error to give, and needs a moment for that.
            Some(outage) => (left.saturating_sub(outage)).max(SILENT + bulletin.slowness.lag()),
            None => left.max(bulletin.slowness.stretch(LOST + SILENT)),
        }
    }

    /// The error of a command that has `waited` for all its patience. This fails if the store is to blame.
    fn overdue(&self, waited: Duration) -> Result<Error> {
        let before = (self.bulletin.as_ref()).map_or(Duration::ZERO, |it| {
            it.slowness.lag() + it.endurance.outage().unwrap_or_default()
        });
        let (seconds, url) = ((before + waited).as_secs(), self.relay.store.url(""));
        if self.calling_since.is_none() {
            let facts = format!("the store was unavailable or too slow for {seconds} s, at {url}");
            return Err(ErrorKind::Outage.error(facts));
        }
        let facts = format!(
            "no cloud driver could be started for {seconds} s: {}",
            self.cause()
        );
        Ok(ErrorKind::Outage
            .error(facts)
            .with_remedy(Remedy::DriveHere))
    }

    fn cause(&self) -> &str {
        match &self.setback {
            Some(Setback::Refusal) => "Lambda's concurrency quota is full",
            Some(Setback::Loss(cause)) => cause,
            _ => "none has answered",
        }
    }

    /// Calls for a driver if one is needed, and looks once. Gives the error that ends the watch, if there is one.
    async fn step(&mut self, until: Until) -> Result<Option<Error>> {
        let has_progress = (self.bulletin.as_ref()).is_some_and(|it| it.progress.is_some());
        match self.setback {
            Some(Setback::Refusal) => self.summoner.ask_for_slots(),
            // Until its job has an entry, the others would take those slots back.
            _ if self.summoner.is_queued() && !has_progress => self.summoner.ask_for_slots(),
            _ => self.summoner.leave_queue().await,
        }
        let lost = (self.bulletin.as_ref()).map_or(LOST, |it| it.slowness.stretch(LOST));
        let is_lost = self.silence.length() >= lost;
        let summons = Summons {
            call: (self.dead)
                .filter(|_| Instant::now() >= self.next_call)
                .map(Call::next),
            silent: (self.bulletin.as_ref().filter(|_| is_lost))
                .map(|it| (it.version(), self.silence.length())),
            ..self.relay.summons(&self.brief, &self.terms)
        };
        let relieves = !matches!(until, Until::Job | Until::Begun)
            && keep_dying(&self.deaths, self.started.elapsed());
        let is_due = summons.call.is_some() || is_lost && Instant::now() >= self.next_call;
        self.relief.send_replace(
            Some(summons.clone()).filter(|_| relieves && (is_due || self.dead.is_none())),
        );
        // The chain of calls ends here, or a later one would take this process's driver for dead.
        self.dead.take_if(|_| relieves && summons.call.is_some());
        if is_due
            && !relieves
            && let Some(error) = self.summon(summons).await?
        {
            return Ok(Some(error));
        }
        let pause = self.dead.map_or(self.pace, |_| BEAT);
        Ok((!self.look(pause).await?).then(Error::interrupted))
    }

    /// Shows the bulletin after a `pause`, and says whether more can come. The answer of a driver brings the last
    /// one sooner than the store does.
    async fn look(&mut self, pause: Duration) -> Result<bool> {
        let (relay, mut sent) = (self.relay.clone(), self.moment());
        sent.time += pause;
        let is_interrupted = self.client.interrupt.is_cancelled();
        let mut read = Box::pin(async {
            sleep(pause).await;
            match is_interrupted {
                true => relay.glimpse().await,
                false => relay.bulletin().await,
            }
        });
        let bulletin = tokio::select! {
            biased;
            Some(Ok((call, answer))) = self.calls.join_next() => match self.hear(call, answer) {
                Some(last) => Some(last),
                None => read.await?,
            },
            bulletin = &mut read => bulletin?,
        };
        let version = (bulletin.as_ref().or(self.bulletin.as_ref())).map(Bulletin::version);
        if self.silence.look(version, sent, self.moment()) {
            (self.setback, self.calling_since, self.may_call) = (None, None, false);
        }
        let has_driver = bulletin.is_some() && self.calling_since.is_none();
        if let Some(bulletin) = bulletin {
            self.show(bulletin).await?;
        }
        Ok(has_driver || relay.terms().await?.is_some())
    }

    fn moment(&self) -> Moment {
        Moment {
            time: self.started.elapsed(),
            writes: 0,
        }
    }

    /// Takes in what has come of a `call`, and gives the relay's last bulletin if that has.
    fn hear(&mut self, call: Call, answer: Result<Answer, Reply>) -> Option<Bulletin> {
        self.dead = matches!(answer, Err(Reply::Died(_))).then_some(call);
        // The bulletin counts the deaths of those that were heard from.
        if self.dead.is_some() && self.calling_since.is_some() {
            self.deaths.push(self.started.elapsed());
        }
        self.next_call = Instant::now() + self.dead.map_or(Duration::ZERO, |_| TAKEOVER);
        self.setback = Some(match answer {
            Ok(Ok(last)) => return last,
            Ok(Err(error)) => Setback::Failure(error),
            Err(Reply::NotStarted(cause) | Reply::Lost(cause) | Reply::Died(cause)) => {
                Setback::Loss(cause)
            }
            Err(_) => Setback::Refusal,
        });
        // A call that the quota has refused has cost nothing.
        self.may_call = matches!(self.setback, Some(Setback::Refusal));
        None
    }

    async fn show(&mut self, bulletin: Bulletin) -> Result<()> {
        let delay_s = self.started.elapsed().as_secs_f64() - bulletin.seconds;
        self.delay_s = self.delay_s.min(delay_s.max(0.0));
        // They are only for show, so neither the end nor the next look waits for a store that fails.
        let (time, observer) = (bulletin.slowness.stretch(SILENT), &self.client.observer);
        if bulletin.events > self.shown
            && let Ok(events) = timeout(time, self.relay.read::<Vec<Event>>(Relay::EVENTS)).await
        {
            for event in events?.into_iter().flatten().skip(self.shown) {
                self.shown += 1;
                observer(event);
            }
        }
        if self.client.settings.log.is_some() {
            let relay = &self.relay;
            let read = |it| async move { relay.read(&log_page(it)).await };
            for page in try_join_all(Vec::from_iter(
                (self.log_pages..bulletin.log_pages).map(read),
            ))
            .await?
            {
                observer(Event::Log(page.unwrap_or_default()));
                self.log_pages += 1;
            }
        }
        if let Some(progress) = bulletin.progress.clone() {
            let seconds = self.delay_s + bulletin.seconds;
            observer(Event::Progress(Progress {
                seconds,
                ..progress
            }));
        }
        if (self.bulletin.as_ref()).is_some_and(|it| bulletin.deaths > it.deaths) {
            self.deaths.push(self.started.elapsed());
        }
        self.bulletin = Some(bulletin);
        Ok(())
    }

    /// Invokes a driver, unless another watcher does. Gives the reason if none is to be invoked any more.
    async fn summon(&mut self, mut summons: Summons) -> Result<Option<Error>> {
        match &self.setback {
            Some(Setback::Failure(error)) if self.bulletin.is_none() => {
                return Ok(Some(error.clone().with_remedy(Remedy::DriveHere)));
            }
            Some(Setback::Failure(error)) => return Ok(Some(error.clone())),
            _ => {}
        }
        let now = Duration::from_secs_f64(self.client.unix_time());
        let may_call = self.dead.take().is_some() || self.may_call || self.claim_call(now).await?;
        let waited = self
            .calling_since
            .get_or_insert_with(Instant::now)
            .elapsed();
        if waited >= SILENT && !std::mem::replace(&mut self.has_told_of_delay, true) {
            (self.client).notice(format!("no cloud driver has started yet: {}", self.cause()));
        }
        (self.next_call, self.may_call) = (
            Instant::now() + waited.clamp(LOST, LONGEST_CALL_PAUSE),
            false,
        );
        if may_call {
            let call = *summons.call.get_or_insert(Call {
                chain: now,
                number: 0,
            });
            match self.summoner.call(&summons).await {
                Ok(answer) => drop(self.calls.spawn(async move { (call, answer.await) })),
                Err(error) => return Ok(Some(error)),
            }
        }
        Ok(None)
    }

    /// Asks the control record for the right to call a driver `now`, or stops the relay if the job cannot pay for one.
    /// That write also shows that the store takes any. A driver that was started before could only wait, in no bill.
    async fn claim_call(&mut self, now: Duration) -> Result<bool> {
        let (id, silence) = (self.relay.id, self.silence.length());
        let silent = self.bulletin.as_ref().map(Bulletin::version);
        let (known, call) = (
            self.terms.calls_since(silent).len(),
            (self.client.command_id(), now),
        );
        let endurance = (self.bulletin.as_ref())
            .map_or(Endurance::having_cost(self.brief.found_dollars), |it| {
                it.endurance
            });
        let found = Found::control_at(&self.relay.store).await?;
        let control =
            found.amend(
                |it| match endurance.forbids_call(&it.terms, silent, silence, now) {
                    _ if !it.runs(id) || it.terms.calls_since(silent).len() != known => false,
                    Some((spent, limit)) => it.stop(id, Stop::Spent(spent, limit)),
                    None => it.terms.claim_call(silent, known, call),
                },
            );
        let control = control.await?;
        let runs = control.runs(id);
        if runs {
            self.terms = control.terms;
        }
        Ok(runs && self.terms.calls_since(silent).last() == Some(&call))
    }

    /// `sorted`, with what drivers and workers that were frozen have added to the bill of its job since.
    async fn rebilled(&self, sorted: Sorted) -> Sorted {
        let may_have_grown = |it: &&Bulletin| {
            it.may_owe || self.client.unix_time() - it.begun_at - it.seconds > LOST.as_secs_f64()
        };
        let Some(job) = (self.bulletin.as_ref().filter(may_have_grown)).and_then(|it| it.job)
        else {
            return sorted;
        };
        let mut sessions = Sessions::new(&self.relay.store, job.generation, job.id);
        match timeout(SILENT, Box::pin(sessions.table(0, Purpose::Follow))).await {
            Ok(Ok(table)) if table.bill().dollars() > sorted.bill.dollars() => Sorted {
                bill: table.bill(),
                ..sorted
            },
            _ => sorted,
        }
    }
}
