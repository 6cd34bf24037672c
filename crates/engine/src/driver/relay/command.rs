//! A `sort` or a `resume` that a relay carries out: one write of the control record, and then a watch.
//!
//! The first command opens the relay, whose driver looks at the input for it. Any other compares the input
//! itself before it joins, so a command that is refused changes nothing.

use std::sync::Arc;
use std::time::Duration;

use skysort_core::attempts::{DriverLine, Roster};
use skysort_core::cost::{InputReads, Prices, Usage};
use skysort_core::names::{JobId, RELAYS};
use skysort_core::relay::{Approach, BEAT, Ending, Order, SILENT, STANDBY_BEAT};
use skysort_core::spec::JobSpec;
use tokio::time::{Instant, timeout};

use super::control::{Control, Found, Standing};
use super::records::{Brief, JobName};
use super::watching::{Until, Watcher};
use crate::driver::input::Comparison;
use crate::driver::opening::Intent;
use crate::driver::output::{Output, StoredJob};
use crate::driver::request::Occupant;
use crate::driver::sessions::Sessions;
use crate::driver::{Access, Client, Event, Fleet, Sorted};
use crate::error::{Error, ErrorKind, Remedy, Result};
use crate::store::{Location, Store};

/// How long someone who has pressed Ctrl-C waits for a store that does not answer.
const TIME_TO_ANSWER: Duration = Duration::from_secs(5);
/// And for one that does, however slow their link.
const TIME_TO_FIND: Duration = Duration::from_secs(30);

/// How many control records in a row a command stores only to find them damaged. Each has cost a driver.
const MOST_DAMAGES: usize = 6;

/// A command that a relay can carry out.
pub(super) struct Command<'a> {
    pub client: &'a Client,
    pub started: Instant,
    pub access: Access,
    /// What is left to do.
    pub brief: Brief,
    pub fleet: Arc<Fleet>,
    pub detaches: bool,
    /// Whether it has given the job its limits. It does so once, so that those of a later command stand.
    pub has_limited: bool,
    /// Those of its requests that are in the job's bill.
    pub billed: Usage,
}

/// What has come of a command.
pub(super) enum Course {
    /// It needs this process no more.
    Begun,
    Ended(Box<Sorted>),
    /// This process is to do the rest, since the job has ended.
    Here,
    /// The same, since the drivers have given way to workers.
    CrowdedOut,
}

impl<'a> Command<'a> {
    /// Opens or joins relays, one after another for as long as others stop them. It has just `seen` OUTPUT.
    pub async fn run(&mut self, seen: (Found, Option<StoredJob>)) -> Result<Course> {
        let (client, mut seen) = (self.client, Some(seen));
        let mut watcher: Option<Watcher<'a>> = None;
        // When each of the last relays was stopped by damage to its control record, before any driver was heard from.
        let mut damages = Vec::new();
        loop {
            let enlisted = client
                .interruptible(Box::pin(self.enlist(seen.take())))
                .await?;
            let Some((approach, found)) = enlisted else {
                return Ok(Course::Here);
            };
            let has_opened = approach.opens();
            watcher.take_if(|it| it.end().is_some() || !found.control.runs(it.relay.id));
            if watcher.is_none() && !has_opened {
                (client.observer)(Event::OtherDriver);
            }
            let new =
                || Watcher::new(client, &found, self.started, has_opened).expect("it has a relay");
            let watcher = watcher.get_or_insert_with(new);
            watcher.terms = found.control.terms;
            match has_opened {
                true => watcher.summoner.fleet = Some(self.fleet.clone()),
                false => watcher.pace = 2 * BEAT,
            }
            let told = watcher.terms.clone();
            let until = match approach {
                Approach::Await => Until::Job,
                _ if self.detaches => Until::Begun,
                _ => Until::Unfit,
            };
            let (end, is_crowded_out) = watcher
                .relieving(async |it| attend(client, it, until).await)
                .await?;
            let Some(end) = end else {
                match until {
                    Until::Job => continue,
                    _ => return Ok(Course::Begun),
                }
            };
            let last = watcher.bulletin.clone().unwrap_or_default();
            if has_opened {
                self.brief.job = last.job.or(self.brief.job);
                self.brief.has_compared |= last.has_compared;
            }
            if let Some(job) = self.brief.job {
                client.own_job.get_or_init(|| job.id);
                self.brief.options.restart = false;
            }
            self.brief.found_dollars = self.brief.found_dollars.max(last.endurance.dollars());
            let ending = match &end {
                Err(error) if error.kind() == ErrorKind::Interrupted => Ending::Stopped,
                // A driver that is sent away in its clean-up gives the result, and leaves the rest to this process.
                Ok(_) if is_crowded_out && !self.detaches && !client.interrupt.is_cancelled() => {
                    Ending::Stopped
                }
                Ok(_) => Ending::Result {
                    is_compared: last.job == self.brief.job,
                },
                Err(_) if last.end.is_none() => Ending::Unstarted,
                Err(error) => Ending::Failure {
                    has_heard: last.joins >= told.joins && last.number >= told.number,
                    is_refusal: !last.has_compared && Comparison::is_refusal(error),
                    is_alike: watcher.brief.spec == self.brief.spec
                        && told.bounds == self.brief.bounds(),
                },
            };
            if approach.shares(ending) || end.is_err() && client.interrupt.is_cancelled() {
                return Box::pin(self.conclude(watcher, end, has_opened)).await;
            }
            // If another command has stopped the relay, the next look finds out what is left to do.
            if watcher.bulletin.is_some() {
                damages.clear();
            }
            match client.interruptible(watcher.relay.check_runs()).await {
                Err(error) if error.kind() == ErrorKind::Damaged => {
                    damages.push(Instant::now());
                    if damages.len() >= MOST_DAMAGES
                        || damages[0].elapsed() >= client.settings.patience
                    {
                        return Err(error);
                    }
                }
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
                _ if is_crowded_out => return Ok(Course::CrowdedOut),
                _ => {}
            }
        }
    }

    /// Makes this command's write of the control record, unless its job has ended. Gives how, and what stands then.
    async fn enlist(
        &mut self,
        mut seen: Option<(Found, Option<StoredJob>)>,
    ) -> Result<Option<(Approach, Found)>> {
        let (client, output) = (self.client, self.access.output());
        loop {
            let (mut found, latest) = match seen.take().filter(|it| it.0.order().is_none()) {
                Some(seen) => seen,
                // In this order, any job that the relay names is found.
                None => (Found::at(&output.store).await?, output.latest().await?),
            };
            let job = (latest.as_ref().filter(|it| it.outcome.is_none())).and_then(JobName::of);
            let restart = self.brief.options.restart;
            if self
                .brief
                .job
                .map_or(has_ended(latest.as_ref(), restart), |own| job != Some(own))
            {
                return Ok(None);
            }
            let restarts = restart && Occupant::of(latest.as_ref()) == self.brief.found;
            let approach = Approach::to(found.incumbent(), job.map(|it| it.id), restarts);
            match latest.as_ref().filter(|_| !self.brief.has_compared) {
                Some(stored) if approach == Approach::Join => self.compare(stored).await?,
                Some(_) if approach == Approach::Replace => {
                    drop(client.open(&self.brief.request()?, Intent::Preview).await?)
                }
                _ => {}
            }
            // This write is billed too.
            let mut usage = self.access.stores.usage();
            usage.requests.put += 1;
            self.brief.spent = usage.without(self.billed);
            let (command, seen) = (client.command_id(), found.control.running().map(|it| it.id));
            let (own, joins) = (self.brief.job.map(|it| it.id), !approach.opens());
            let id = seen
                .filter(|_| joins)
                .unwrap_or_else(|| client.new_session_id());
            let asked = self.brief.bounds();
            let change = |it: &mut Control| {
                if !joins {
                    let standing = job.and_then(|job| Standing::of(it, job.id));
                    let bounds = standing
                        .filter(|_| self.has_limited)
                        .map_or(asked, |it| it.bounds);
                    let brief = Brief {
                        standing,
                        ..self.brief.clone()
                    };
                    let order = Order {
                        id,
                        command,
                        brief,
                        stop: None,
                    };
                    return it.open(order, seen, bounds, self.detaches);
                }
                if it.runs(id) {
                    it.terms
                        .join(command, self.detaches && approach == Approach::Join);
                    if let Some(job) = own.filter(|_| approach == Approach::Join) {
                        let bounds = match self.has_limited {
                            true => it.terms.bounds.or(asked),
                            false => asked.or(it.terms.bounds),
                        };
                        it.terms.limit(job, bounds);
                    }
                }
                it.runs(id)
            };
            found.control = found.amend(change).await?;
            if found.relay().is_none_or(|it| it.id != id) || joins && !found.control.runs(id) {
                continue;
            }
            match self.brief.job.filter(|_| approach == Approach::Join) {
                Some(job) => {
                    client.note_bounds(asked, found.control.terms.bounds, "an earlier");
                    self.bill_to(job).await;
                }
                None if joins => return Ok(Some((approach, found))),
                None => (self.billed, found.bulletin) = (usage, None),
            }
            self.has_limited = true;
            self.brief.set_bounds(found.control.terms.bounds);
            return Ok(Some((approach, found)));
        }
    }

    /// Fails unless this command means the `stored` job, and finds the input as that did.
    async fn compare(&mut self, stored: &StoredJob) -> Result<()> {
        let (client, mut request) = (self.client, self.brief.request()?);
        request.options.restart = false;
        self.brief.job = match self.brief.job {
            Some(job) => {
                let comparison = Comparison::new(client, &self.access.stores, &request);
                let store = self.access.output().of(stored).store;
                Box::pin(comparison.make_here(&store, &stored.job()?.files)).await?;
                Some(job)
            }
            None => {
                let (open, ..) = Box::pin(client.open(&request, Intent::Preview)).await?;
                let job = JobName::of(&open.stored).filter(|_| !open.is_new);
                Some(job.ok_or_else(|| open.output.removed())?)
            }
        };
        (self.brief.has_compared, self.brief.options.restart) = (true, false);
        self.brief.job.inspect(|it| _ = client.own_job.set(it.id));
        Ok(())
    }

    /// Puts the requests that this command has made so far in the bill of `job`.
    async fn bill_to(&mut self, job: JobName) {
        let (mut usage, writer) = (self.access.stores.usage(), self.client.new_session_id());
        usage.requests.put += 1;
        let mut lines = Roster::default();
        lines.hear(writer, DriverLine::apart(usage.without(self.billed)));
        let sessions = Sessions::new(&self.access.output().store, job.generation, job.id);
        if let Ok(Ok(())) = timeout(STANDBY_BEAT, sessions.leave(writer, lines)).await {
            self.billed = usage;
        }
    }

    /// Ends the command with the `end` that `watcher` has seen. The command that `has_opened` the relay
    /// deletes its records, if no other needs them and no job is left to resume.
    async fn conclude(
        &mut self,
        watcher: &Watcher<'_>,
        end: Result<Sorted>,
        has_opened: bool,
    ) -> Result<Course> {
        let (relay, last) = (&watcher.relay, watcher.bulletin.as_ref());
        let is_refusal = end
            .as_ref()
            .is_err_and(|it| it.kind() != ErrorKind::Interrupted)
            && self.brief.job.is_none()
            && self.brief.found == Occupant::default();
        let remove = async {
            let is_unneeded = match &end {
                _ if !has_opened => false,
                Ok(_) => last.is_some_and(|it| it.joins == 0),
                Err(_) if is_refusal => {
                    let Control {
                        relay: order,
                        terms,
                        cancelled,
                        ..
                    } = super::read_control(&relay.store).await?;
                    order.is_some_and(|it| it.id == relay.id)
                        && terms.joins == 0
                        && cancelled.is_empty()
                }
                Err(_) => false,
            };
            match is_unneeded {
                true => relay.remove_all(end.is_ok()).await,
                false => Ok(()),
            }
        };
        let _ = timeout(SILENT, remove).await;
        // Whoever goes on under the same limit must count this command's reads too.
        if let Some(job) = self.brief.job
            && end
                .as_ref()
                .is_err_and(|it| it.kind() == ErrorKind::CostLimit)
        {
            self.bill_to(job).await;
        }
        let (sorted, watching) = (end?, self.access.stores.usage().without(self.billed));
        Ok(Course::Ended(Box::new(Sorted {
            bill: [
                sorted.bill,
                Prices::s3().bill(watching, InputReads::default()),
            ]
            .into_iter()
            .sum(),
            seconds: sorted.seconds.min(self.started.elapsed().as_secs_f64()),
            already: sorted.already && has_opened,
            ..sorted
        })))
    }
}

/// Whether the `latest` job leaves nothing to drive for a command, which may `restart` it.
pub(super) fn has_ended(latest: Option<&StoredJob>, restart: bool) -> bool {
    latest.is_some_and(|it| it.outcome.is_some() && (it.is_committed() || !restart))
}

/// Watches a relay, and withdraws from it at an interrupt, if it is crowded out, or if no driver can be started.
/// Gives its end if that has come, and whether it was crowded out.
async fn attend(
    client: &Client,
    watcher: &mut Watcher<'_>,
    until: Until,
) -> Result<(Option<Result<Sorted>>, bool)> {
    let watched = client
        .interrupt
        .run_until_cancelled(Box::pin(watcher.watch(until)))
        .await;
    let is_crowded_out = until != Until::Job && watcher.is_crowded_out();
    let failure = match watched.transpose()? {
        Some(None) if !is_crowded_out => return Ok((None, false)),
        Some(Some(Err(error)))
            if watcher.end().is_none() && error.kind() != ErrorKind::Interrupted =>
        {
            Some(error)
        }
        Some(Some(end)) => return Ok((Some(end), false)),
        Some(None) | None => None,
    };
    let (store, id) = (&watcher.relay.store, watcher.relay.id);
    let withdraw = async {
        let found = Found::control_at(store).await?;
        found
            .amend(|it| it.withdraw(id, Some(client.command_id())))
            .await
    };
    // The relay that a command only awaits may be that of another sort.
    if until != Until::Job
        && let Ok(Ok(control)) = timeout(SILENT, withdraw).await
        && !control.runs(id)
        && failure.is_none()
    {
        watcher.await_rest().await;
    }
    let end = watcher
        .end()
        .unwrap_or(Err(failure.unwrap_or_else(Error::interrupted)));
    Ok((Some(end), is_crowded_out))
}

impl Client {
    /// The name of this command in the control record. It has one from just before its first write of that.
    pub(super) fn command_id(&self) -> u32 {
        *self.own_id.get_or_init(|| self.new_session_id())
    }

    /// Runs a `command` that sorts by `spec`, or else resumes whichever job is in `output`. An interrupt
    /// also stops the relay of that job, unless it is detached. A command that still watches opens another.
    pub(in crate::driver) async fn stoppable<T>(
        &self,
        output: &Location,
        spec: Option<&JobSpec>,
        command: impl AsyncFnOnce(Self) -> Result<T>,
    ) -> Result<T> {
        let client = Self {
            own_job: Arc::default(),
            own_id: Arc::default(),
            ..self.clone()
        };
        let (job, id) = (client.own_job.clone(), client.own_id.clone());
        let interrupt = match command(client).await {
            Err(error) if error.kind() == ErrorKind::Interrupted && output.is_s3() => error,
            end => return end,
        };
        let withdraw = async {
            let store = self.access(output, &[]).await.ok()?.output().store;
            withdraw(store, spec, job.get().copied(), id.get().copied()).await
        };
        let Ok(Some((stopped, goes_on))) = timeout(TIME_TO_FIND, Box::pin(withdraw)).await else {
            self.notice(format!(
                "the store did not answer, so any cloud drivers of the job at {output} may still be at work"
            ));
            return Err(interrupt);
        };
        if let Some(mut watcher) =
            stopped.and_then(|it| Watcher::new(self, &it, Instant::now(), false))
        {
            // A command that was interrupted as it joined has yet to show the plan.
            let so_far = (watcher.bulletin.as_ref().filter(|_| id.get().is_none()))
                .map(|it| (it.events, it.log_pages));
            (watcher.shown, watcher.log_pages) = so_far.unwrap_or_default();
            Box::pin(watcher.await_rest()).await;
        }
        Err(match goes_on {
            Some(url) => interrupt.with_remedy(Remedy::Wait(url)),
            None => interrupt,
        })
    }
}

/// Withdraws the `command` that sorts by `spec`, or has this `job`, from the relay in `store`. Gives the relay if that has
/// stopped it, and the URL of OUTPUT if it goes on. Gives nothing if the store does not answer.
async fn withdraw(
    store: Store,
    spec: Option<&JobSpec>,
    job: Option<JobId>,
    command: Option<u32>,
) -> Option<(Option<Found>, Option<String>)> {
    // A command that has written the control record is known to have drivers, which is worth a longer wait.
    let time = TIME_TO_ANSWER + command.map_or(Duration::ZERO, |_| SILENT);
    timeout(time, store.objects(RELAYS)).await.ok()?.ok();
    let found = Found::look(&store, true).await.ok()?;
    let is_meant = |order: &&Order<Brief>| match (job.zip(found.job()), spec) {
        (Some((own, its)), _) => own == its,
        (_, Some(spec)) => order.brief.spec == *spec,
        (_, None) => found.job().is_some(),
    };
    let meant = found.order().filter(is_meant).map(|it| it.id);
    // The command's own write may still be on its way, and any other write makes that fail.
    let mut must_write = command.is_some()
        && found
            .control
            .relay
            .as_ref()
            .is_none_or(|it| Some(it.command) != command);
    let change = |it: &mut Control| {
        let own = it
            .running()
            .filter(|it| Some(it.command) == command)
            .map(|it| it.id);
        own.or(meant).is_some_and(|id| it.withdraw(id, command)) | std::mem::take(&mut must_write)
    };
    let control = timeout(time, found.amend(change)).await.ok()?.ok()?;
    let Some(id) = meant else {
        return Some((None, None));
    };
    if !control.runs(id) {
        return Some((Some(found), None));
    }
    // A relay whose drivers were lost may have outlasted its job.
    let mut goes_on = !found.is_silent() || found.job().is_none();
    if !goes_on {
        let latest = Output {
            store: store.clone(),
        }
        .latest()
        .await
        .ok()?;
        goes_on = latest
            .filter(|it| it.outcome.is_none())
            .and_then(|it| it.id())
            == found.job();
    }
    Some((None, goes_on.then(|| store.url(""))))
}
