//! Showing what a relay does, and starting a driver for it whenever it has none.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use skysort_core::formats::session::Leader;
use skysort_core::relay::{BEAT, Call, Endurance, LOST, Moment, Mortality, SILENT, Silence};
use skysort_core::scheduler::Reply;
use skysort_core::tuning::TAKEOVER;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::duty::exhausted;
use super::finding::Found;
use super::records::{Answer, Brief, Bulletin, JobName, Relay};
use super::relieving::Relief;
use super::summoning::Summoner;
use crate::commit::read_briefly;
use crate::driver::sessions::{Purpose, Sessions};
use crate::driver::{Client, Event, Progress, Sorted};
use crate::error::{Error, ErrorKind, Remedy, Result};
use crate::store::Store;

/// The longest that a driver takes to stop in good order.
const TIME_TO_STOP: Duration = Duration::from_secs(15);
/// The longest wait for a driver that says nothing, before another is invoked.
const LONGEST_CALL_PAUSE: Duration = Duration::from_secs(30);

/// How long a relay is watched.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Until {
    /// It has a job and a standby, or is crowded out.
    Begun,
    /// It has ended, or is crowded out.
    Unfit,
    Ended,
}

pub(super) struct Watcher<'a> {
    client: &'a Client,
    relay: &'a Relay,
    brief: &'a Brief,
    pub summoner: Summoner<'a>,
    /// When the command began.
    started: Instant,
    /// How long after that the relay's first driver did, at most.
    delay_s: f64,
    bulletin: Option<Bulletin>,
    /// How many of its events have been shown.
    shown: usize,
    /// How many pages of its log have.
    log_pages: u32,
    /// How many of its events came before it was watched in its twin's place.
    earlier: usize,
    silence: Silence,
    /// Told of each new bulletin, and of each invocation that fails, since those have a limit of their own.
    news: Arc<Notify>,
    /// The invocations that this watcher has made.
    calls: JoinSet<(Call, Result<Answer, Reply>)>,
    /// When it made each since the relay was last heard from, and how long that ran if it has ended.
    unheard: Vec<(Call, Instant, Option<Duration>)>,
    /// One of those that has died, until another is made in its place.
    dead: Option<Call>,
    /// When it may make another, unless one is answered first.
    next_call: Instant,
    /// What has come of its invocations since the relay was last heard from.
    setback: Option<Setback>,
    /// When it made the first of those.
    calling_since: Option<Instant>,
    has_told_of_delay: bool,
    mortality: Mortality,
    relief: Relief<'a>,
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
    /// The watcher of a `relay` with this `brief`, for a command that `started` then.
    pub fn new(client: &'a Client, relay: &'a Relay, brief: &'a Brief, started: Instant) -> Self {
        Self {
            client,
            relay,
            brief,
            summoner: client.summoner(relay, brief),
            started,
            delay_s: f64::INFINITY,
            bulletin: None,
            shown: 0,
            log_pages: 0,
            earlier: 0,
            silence: Silence::of(None, LOST, Moment::default()),
            unheard: Vec::new(),
            news: Arc::default(),
            calls: JoinSet::new(),
            dead: None,
            next_call: started,
            setback: None,
            calling_since: None,
            has_told_of_delay: false,
            mortality: Mortality::default(),
            relief: Relief::new(client, relay, brief),
        }
    }

    /// This watcher, of a relay that another command began and that has been `found` so.
    pub fn joining(self, found: &Found) -> Self {
        Self {
            delay_s: 0.0,
            silence: Silence::of(
                found.bulletin.as_ref().map(Bulletin::write),
                found.age,
                self.moment(),
            ),
            bulletin: found.bulletin.clone(),
            ..self
        }
    }

    /// This watcher, of the `twin` of a relay whose events its command has shown already.
    pub fn succeeding(self, twin: &Found) -> Self {
        let so_far = twin.bulletin.as_ref().map(|it| (it.events, it.log_pages));
        let (earlier, log_pages) = so_far.unwrap_or_default();
        Self {
            earlier,
            log_pages,
            ..self.joining(twin)
        }
    }

    /// The relay in whose favour this one has ended.
    pub fn twin(&self) -> Option<Relay> {
        let id = self.bulletin.as_ref()?.twin?;
        Some(Relay {
            id,
            ..self.relay.clone()
        })
    }

    pub fn job(&self) -> Option<JobName> {
        self.bulletin.as_ref()?.job
    }

    /// Gives the end of the relay's command, if that comes in the time to watch. A relay that someone
    /// has stopped ends as interrupted. This itself fails only if the store cannot be read.
    pub async fn watch(&mut self, until: Until) -> Result<Option<Result<Sorted>>> {
        let (news, patience) = (self.news.clone(), self.client.settings.patience);
        // Each request has a patience of its own, so only this bounds a series of slow ones.
        let overdue = async {
            let mut waited = Duration::ZERO;
            while waited < patience + LOST + SILENT / 2 {
                waited = match timeout(BEAT, news.notified()).await {
                    Ok(()) => Duration::ZERO,
                    Err(_) => waited + BEAT,
                };
            }
            waited.as_secs()
        };
        let end = tokio::select! {
            biased;
            end = Box::pin(self.await_end(until)) => end?,
            seconds = overdue => {
                let url = self.relay.store.url("");
                let facts = format!("the store was too slow for {seconds} s, and showed no news of the cloud drivers at {url}");
                return Err(ErrorKind::Outage.error(facts).with_remedy(Remedy::Wait(url)));
            }
        };
        self.summoner.leave_queue().await;
        Ok(end)
    }

    /// Whether the quota has no room for its drivers.
    pub fn is_crowded_out(&self) -> bool {
        (self.bulletin.as_ref()).is_some_and(|it| it.end.is_none() && it.crowding.lacks_room())
    }

    /// The driver that it calls on while those in functions die faster than they work.
    pub fn relief(&self) -> Relief<'a> {
        self.relief.clone()
    }

    async fn await_end(&mut self, until: Until) -> Result<Option<Result<Sorted>>> {
        loop {
            let may_have_grown = |it: &Bulletin| {
                it.may_owe
                    || self.client.unix_time() - it.begun_at - it.seconds > LOST.as_secs_f64()
            };
            match self.end() {
                Some(Ok(sorted)) if self.bulletin.as_ref().is_some_and(may_have_grown) => {
                    return Ok(Some(Ok(
                        rebilled(sorted, &self.relay.store, self.job()).await
                    )));
                }
                Some(end) => return Ok(Some(end)),
                None => {}
            }
            if until == Until::Begun && self.bulletin.as_ref().is_some_and(|it| it.is_under_way)
                || until != Until::Ended && self.is_crowded_out()
            {
                return Ok(None);
            }
            let relieves = until != Until::Begun && self.mortality.is_high(self.started.elapsed());
            self.relief.set_needed(relieves);
            self.dead.take_if(|_| relieves);
            let silence = self.silence.length();
            let has_progress = (self.bulletin.as_ref()).is_some_and(|it| it.progress.is_some());
            match self.setback {
                Some(Setback::Refusal) => self.summoner.ask_for_slots(),
                // Until its job has an entry, the others would take those slots back.
                _ if self.summoner.is_queued() && !has_progress => self.summoner.ask_for_slots(),
                _ => self.summoner.leave_queue().await,
            }
            let lost = (self.bulletin.as_ref()).map_or(LOST, |it| it.slowness.stretch(LOST));
            if (silence >= lost || self.dead.is_some())
                && Instant::now() >= self.next_call
                && let Err(error) = self.summon().await
            {
                return Ok(Some(Err(error)));
            }
            let is_open = self.look().await.map_err(|error| match self.bulletin {
                Some(_) => error.with_remedy(Remedy::Wait(self.relay.store.url(""))),
                None => error,
            });
            if !is_open? {
                return Ok(Some(Err(Error::interrupted())));
            }
        }
    }

    /// Stops the relay, and gives the end of its command. Gives nothing if the store does not answer, or if
    /// the relay `is_detached` and another command counts on that.
    pub async fn stop(&mut self, is_detached: bool) -> Option<Result<Sorted>> {
        let relay = self.relay;
        if is_detached && !timeout(SILENT, relay.attach()).await.ok()?.ok()? {
            return None;
        }
        timeout(SILENT, relay.stop()).await.ok()?.ok()?;
        self.await_rest().await;
        self.summoner.leave_queue().await;
        Some(self.end().unwrap_or(Err(Error::interrupted())))
    }

    /// Shows what the driver of a relay that has been stopped still has to say.
    pub async fn await_rest(&mut self) {
        let rest = async {
            let bulletin = self.relay.bulletin().await?;
            self.show(bulletin).await?;
            let is_at_work = |it: &Bulletin| it.end.is_none() && !it.is_vacant;
            while self.bulletin.as_ref().is_some_and(is_at_work)
                && self.silence.length() < SILENT
                && self.look().await?
            {}
            Result::<_>::Ok(())
        };
        let _ = timeout(TIME_TO_STOP, rest).await;
    }

    /// The last bulletin that it has seen.
    pub fn bulletin(&self) -> Option<&Bulletin> {
        self.bulletin.as_ref()
    }

    fn end(&self) -> Option<Result<Sorted>> {
        let end = self.bulletin.as_ref()?.end.clone()?;
        Some(end.map(|sorted| Sorted {
            seconds: self.delay_s + sorted.seconds,
            ..sorted
        }))
    }

    fn moment(&self) -> Moment {
        let time = self.started.elapsed();
        Moment { time, writes: 0 }
    }

    /// Shows the next bulletin, and says whether more can come. The answer of a driver brings the last
    /// one sooner than the store does.
    async fn look(&mut self) -> Result<bool> {
        let relay = self.relay;
        let pause = match self.dead {
            Some(_) => BEAT.min(self.next_call - Instant::now()),
            None => BEAT,
        };
        let mut sent = self.moment();
        sent.time += pause;
        let mut read = Box::pin(async {
            sleep(pause).await;
            relay.bulletin().await
        });
        let bulletin = tokio::select! {
            biased;
            Some(Ok((call, answer))) = self.calls.join_next() => match self.hear(call, answer) {
                Some(last) => Some(last),
                None => tokio::join!(read, self.hasten()).0?,
            },
            bulletin = &mut read => bulletin?,
        };
        let version = (bulletin.as_ref().or(self.bulletin.as_ref())).map(Bulletin::write);
        let is_new = self.silence.look(version, sent, self.moment());
        if is_new {
            (self.setback, self.calling_since) = (None, None);
            self.unheard.clear();
            self.news.notify_one();
        }
        let has_driver = bulletin.is_some() && (is_new || self.calling_since.is_none());
        self.show(bulletin).await?;
        Ok(has_driver || relay.has_brief().await?)
    }

    /// Takes in what has come of a `call`, and gives the relay's last bulletin if that has.
    fn hear(&mut self, call: Call, answer: Result<Answer, Reply>) -> Option<Bulletin> {
        for (_, at, ran) in self.unheard.iter_mut().filter(|it| it.0 == call) {
            *ran = Some(at.elapsed());
        }
        if answer.is_err() {
            self.news.notify_one();
        }
        self.dead = matches!(answer, Err(Reply::Died(_))).then_some(call);
        // The bulletin counts the deaths of those that were heard from.
        if self.dead.is_some() && self.calling_since.is_some() {
            self.mortality.note_death(self.started.elapsed());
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
        None
    }

    /// Brings the next call forward, if the last has died before it led.
    async fn hasten(&mut self) {
        if let Some((dead, job)) = self.dead.zip(self.job()) {
            let lease = job.generation.lease();
            let leader: Option<Leader> = read_briefly(&self.relay.store, &lease).await;
            self.next_call -= TAKEOVER - dead.pause_after_death(leader.and_then(|it| it.call));
        }
    }

    async fn show(&mut self, bulletin: Option<Bulletin>) -> Result<()> {
        let Some(bulletin) = bulletin else {
            return Ok(());
        };
        let delay_s = self.started.elapsed().as_secs_f64() - bulletin.seconds;
        self.delay_s = self.delay_s.min(delay_s.max(0.0));
        // They are only for show, so neither the end nor the next look waits for a store that fails.
        let time = bulletin.slowness.stretch(SILENT);
        if bulletin.events > self.shown
            && let Ok(events) = timeout(time, self.relay.events()).await
        {
            for event in events?.into_iter().skip(self.shown) {
                self.shown += 1;
                // The twin has said all of those but what a stopped job holds.
                if self.shown > self.earlier || matches!(event, Event::Holds(_)) {
                    (self.client.observer)(event);
                }
            }
        }
        if self.client.settings.log.is_some() {
            let pages = (self.log_pages..bulletin.log_pages).map(|it| self.relay.log_page(it));
            for page in try_join_all(Vec::from_iter(pages)).await? {
                (self.client.observer)(Event::Log(page));
                self.log_pages += 1;
            }
        }
        if let Some(progress) = bulletin.progress.clone() {
            let seconds = self.delay_s + bulletin.seconds;
            (self.client.observer)(Event::Progress(Progress {
                seconds,
                ..progress
            }));
        }
        if self
            .bulletin
            .as_ref()
            .is_some_and(|it| bulletin.deaths > it.deaths)
        {
            self.mortality.note_death(self.started.elapsed());
        }
        self.bulletin = Some(bulletin);
        Ok(())
    }

    /// Waits for the store to take writes, for as much of the patience as the drivers' silence has left.
    async fn await_writes(&self) -> Result<()> {
        let patience = self.client.settings.patience;
        let left = patience.saturating_sub(self.started.elapsed().min(LOST));
        let slowness = self
            .bulletin
            .as_ref()
            .map(|it| it.slowness)
            .unwrap_or_default();
        let answer = timeout(
            left.max(slowness.stretch(SILENT / 2)),
            self.relay.await_writes(),
        );
        answer.await.unwrap_or_else(|_| {
            let (seconds, url) = (patience.as_secs(), self.relay.store.url(""));
            let facts =
                format!("the store was unavailable for {seconds} s: it takes no writes at {url}");
            Err(ErrorKind::Outage.error(facts))
        })
    }

    /// Invokes a driver, unless that has been tried for long enough.
    async fn summon(&mut self) -> Result<()> {
        let now = Instant::now();
        let waited = now - *self.calling_since.get_or_insert(now);
        let is_refused = matches!(self.setback, Some(Setback::Refusal));
        let cause = match &self.setback {
            Some(Setback::Failure(error)) if self.bulletin.is_none() => {
                return Err(error.clone().with_remedy(Remedy::DriveHere));
            }
            Some(Setback::Failure(error)) => return Err(error.clone()),
            Some(Setback::Refusal) => "Lambda's concurrency quota is full",
            Some(Setback::Loss(cause)) => cause,
            None => "none has answered",
        };
        if waited > self.client.settings.patience_at(is_refused).max(BEAT) {
            let seconds = waited.as_secs();
            let facts = format!("no cloud driver could be started for {seconds} s: {cause}");
            return Err(ErrorKind::Outage
                .error(facts)
                .with_remedy(Remedy::DriveHere));
        }
        let ran = |(_, at, ran): &(Call, Instant, Option<Duration>)| ran.unwrap_or(at.elapsed());
        let unheard = self.unheard.iter().map(ran).sum();
        let (endurance, limit) = match &self.bulletin {
            Some(it) => (
                it.endurance,
                it.bounds.dollars.or(self.brief.bounds().dollars),
            ),
            None => (
                Endurance::having_cost(self.brief.found_dollars),
                self.brief.bounds().dollars,
            ),
        };
        if let Some(limit) = limit
            .filter(|_| !is_refused)
            .map(|it| (it, self.brief.is_detached))
            && let Some(cause) = endurance.forbids_call(limit, self.silence.length(), unheard)
        {
            return Err(exhausted(cause));
        }
        if waited >= SILENT && !std::mem::replace(&mut self.has_told_of_delay, true) {
            self.client
                .notice(format!("no cloud driver has started yet: {cause}"));
        }
        let call = match self.dead.take() {
            Some(dead) => Call {
                number: dead.number + 1,
                ..dead
            },
            None => {
                // The first call follows the write of the brief, and one that was refused has cost nothing.
                if !is_refused && (self.bulletin.is_some() || !waited.is_zero()) {
                    let asked = Instant::now();
                    self.await_writes().await?;
                    // Its brief may have landed again after the mark, and its drivers then leave at once.
                    if self.relay.is_cancelled().await? {
                        return Err(Error::interrupted());
                    }
                    self.calling_since = self.calling_since.map(|it| it + asked.elapsed());
                }
                Call {
                    chain: Duration::from_secs_f64(self.client.unix_time()),
                    number: 0,
                }
            }
        };
        let answer = self.summoner.call(call).await?;
        self.unheard.push((call, Instant::now(), None));
        self.calls.spawn(async move { (call, answer.await) });
        self.next_call = Instant::now() + waited.clamp(LOST, LONGEST_CALL_PAUSE);
        Ok(())
    }
}

/// `sorted`, with what drivers and workers that were frozen have added to the bill of its `job` since.
async fn rebilled(sorted: Sorted, store: &Store, job: Option<JobName>) -> Sorted {
    let Some(JobName { generation, id }) = job else {
        return sorted;
    };
    let mut sessions = Sessions::new(store, generation, id);
    match timeout(SILENT, Box::pin(sessions.table(0, Purpose::Follow))).await {
        Ok(Ok(table)) if table.bill().dollars() > sorted.bill.dollars() => Sorted {
            bill: table.bill(),
            ..sorted
        },
        _ => sorted,
    }
}
