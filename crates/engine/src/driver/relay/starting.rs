//! Leaving a command to a relay, wherever that is possible.

use std::sync::Arc;
use std::time::Duration;

use skysort_core::attempts::{DriverLine, Roster};
use skysort_core::cost::{InputReads, Prices, Usage};
use skysort_core::relay::{LEAST_QUOTA, ROOMY_QUOTA, SILENT, STANDBY_BEAT, has_room};
use tokio::time::{Instant, timeout};

use super::Driver;
use super::finding::Found;
use super::records::{Brief, Canceller, JobName, Relay};
use super::summoning::undeployed;
use super::watching::{Until, Watcher};
use crate::driver::opening::occupant;
use crate::driver::output::StoredJob;
use crate::driver::request::Occupant;
use crate::driver::sessions::Sessions;
use crate::driver::{Access, Client, Fleet, Settings, SortOptions, SortRequest, Sorted, queue};
use crate::error::{Error, ErrorKind, Remedy, Result};
use crate::invoker::Drivers;
use crate::invoker::offer::TIMEOUT_SECONDS;
use crate::spec::JobSpec;

/// The job that a command is about.
#[derive(Clone, Copy)]
pub(in crate::driver) enum Subject<'a> {
    /// Whichever its request means.
    Requested,
    /// This one.
    Stored(&'a StoredJob),
}

/// A command that a relay can carry out.
struct Commission {
    started: Instant,
    access: Access,
    brief: Brief,
    fleet: Arc<Fleet>,
}

/// What has come of it.
enum Course {
    /// It needs this process no more.
    Begun,
    Ended(Box<Sorted>),
    /// Its drivers have given way to workers. This is what they have left to do, and why.
    CrowdedOut(Box<Brief>, Error),
}

/// What has come of one of its relays. That has no end if it could not be stopped.
enum Attended {
    Begun,
    Ended(Option<Result<Sorted>>),
    CrowdedOut(Option<Result<Sorted>>),
}

impl Client {
    /// Begins or resumes a sort in the cloud, and returns once its job is stored and has a driver and a
    /// standby. It fails where only this process could drive. [`wait`](Self::wait) gives the result.
    pub async fn detach(&self, spec: &JobSpec, options: SortOptions) -> Result<()> {
        let request = &SortRequest::new(spec, options)?;
        let detach = async |client: Self| {
            if !client.leave_to_relay(request, Subject::Requested).await? {
                (Box::pin(client.sort_here(request)).await?).held_to(&request.spec)?;
            }
            Ok(())
        };
        Box::pin(self.stoppable(&request.output, Some(&request.spec), detach)).await
    }

    /// Has a relay begin to carry out `request`, unless its job has ended. Says whether one has.
    pub(in crate::driver) async fn leave_to_relay(
        &self,
        request: &SortRequest,
        subject: Subject<'_>,
    ) -> Result<bool> {
        let examined = Box::pin(self.interruptible(self.examine(request, subject))).await?;
        let Some(mut commission) = examined else {
            return Ok(false);
        };
        commission.brief.is_detached = true;
        match Box::pin(self.start(commission, Until::Begun)).await? {
            Course::CrowdedOut(_, cause) => Err(cause.resumable()),
            _ => Ok(true),
        }
    }

    /// The command as a relay is to carry it out, unless this process is to drive.
    async fn commission(
        &self,
        request: &SortRequest,
        subject: Subject<'_>,
    ) -> Result<Option<Commission>> {
        let examined = Box::pin(self.interruptible(self.examine(request, subject))).await;
        examined.or_else(|error| match error.kind() {
            ErrorKind::Outage | ErrorKind::Interrupted | ErrorKind::CostLimit => Err(error),
            // A driver here meets any other obstacle itself, and knows more of what to do about it.
            _ => {
                if self.settings.driver == Some(Driver::Cloud) {
                    self.say_why_here(&error);
                }
                Ok(None)
            }
        })
    }

    /// Has a relay carry out `request`, and watches it to its end. Gives nothing if this process is to
    /// drive instead.
    pub(in crate::driver) async fn relay(
        &self,
        request: &SortRequest,
        subject: Subject<'_>,
    ) -> Result<Option<Sorted>> {
        let Some(commission) = self.commission(request, subject).await? else {
            return Ok(None);
        };
        let is_forbidden =
            |it: &Error| it.kind() == ErrorKind::Setup && it.remedies() == [Remedy::DriveHere];
        let started = commission.started;
        match Box::pin(self.start(commission, Until::Unfit)).await {
            Ok(Course::Ended(sorted)) => Ok(Some(*sorted)),
            Ok(Course::Begun) => unreachable!("it is watched to its end"),
            Ok(Course::CrowdedOut(brief, cause)) => {
                self.say_why_here(&cause);
                self.drive_instead(&brief, started).await.map(Some)
            }
            Err(error) if is_forbidden(&error) => {
                self.say_why_here(&error);
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }

    /// Does what relays have left of `brief`, for a command that `started` then.
    async fn drive_instead(&self, brief: &Brief, started: Instant) -> Result<Sorted> {
        let (request, before_s) = (&brief.request()?, started.elapsed().as_secs_f64());
        let mut sorted = match brief.job {
            Some(JobName { generation, id }) => {
                Box::pin(self.take_up(request, generation, id, !brief.has_compared)).await?
            }
            None => Box::pin(self.sort_here(request)).await?,
        };
        sorted.seconds += before_s;
        sorted.already &= brief.job.is_none();
        Ok(sorted)
    }

    pub(super) fn say_why_here(&self, cause: &Error) {
        self.notice(format!("the driver runs on this machine: {cause}"));
    }

    /// The drivers that `fleet` offers, or why it has none for this client.
    pub(in crate::driver) fn drivers(&self, fleet: &Fleet) -> Result<Arc<dyn Drivers>> {
        self.check_wants_relay()?;
        match fleet.platform.concurrency {
            quota @ ..LEAST_QUOTA => Err(ErrorKind::Limit.error(format!(
                "a cloud driver needs a Lambda quota of {LEAST_QUOTA}, and this one is {quota}"
            ))),
            _ => fleet.invoker.drivers().ok_or_else(undeployed),
        }
    }

    fn check_wants_relay(&self) -> Result<()> {
        let cause = match &self.settings {
            Settings { local: true, .. } => "a cloud driver cannot use workers on this machine",
            Settings {
                driver: Some(Driver::Laptop),
                ..
            } => "only a cloud driver goes on without this machine",
            _ => return Ok(()),
        };
        Err(ErrorKind::Usage.error(cause))
    }

    /// Fails with the reason why no relay can carry out `request`. Gives nothing if its job has ended.
    async fn examine(
        &self,
        request: &SortRequest,
        subject: Subject<'_>,
    ) -> Result<Option<Commission>> {
        let started = Instant::now();
        if !request.output.is_s3() {
            return Err(ErrorKind::Usage.error("a cloud driver cannot reach local files"));
        }
        self.check_wants_relay()?;
        let access = (self.access(&request.output, &request.inputs.locations)).await?;
        let latest = async {
            match subject {
                Subject::Requested => occupant(&access.output(), request.options.restart).await,
                Subject::Stored(stored) => Ok(Some(stored.clone())),
            }
        };
        // A driver's role may cover only the INPUTs, so it takes the user's rights to look around them.
        let surroundings = async {
            match subject {
                Subject::Requested if !request.layout.is_fixed() => {
                    Ok(request.inputs.check_surroundings(&access.stores).await?)
                }
                _ => Ok(()),
            }
        };
        let fleet = async {
            let fleet = self.fleet(&access).await?;
            self.drivers(&fleet)?;
            check_room(&access, &fleet).await.map(|()| Arc::new(fleet))
        };
        let (fleet, latest, ()) = tokio::try_join!(fleet, latest, surroundings)?;
        let is_over = |it: &StoredJob| it.is_committed() || !request.options.restart;
        if latest
            .as_ref()
            .filter(|it| it.outcome.is_some())
            .is_some_and(is_over)
        {
            return Ok(None);
        }
        let mut found_dollars = 0.0;
        if let Some(stored) = &latest {
            let platform = fleet.platform.with_cloud_driver();
            found_dollars =
                Box::pin(self.refuse_if_spent(request, &access, stored, &platform)).await?;
        }
        let is_repeated = |it: &&StoredJob| {
            !request.options.restart && it.job().is_ok_and(|job| job.was_begun_by(&request.spec))
        };
        let mut spent = access.stores.usage();
        // The brief's own write is billed too.
        spent.requests.put += 1;
        let brief = Brief {
            spec: request.spec.clone(),
            options: request.options,
            settings: self.settings.clone(),
            spent,
            is_detached: false,
            is_shared: false,
            found_dollars,
            payer: latest.as_ref().filter(is_repeated).and_then(JobName::of),
            found: Occupant::of(latest.as_ref()),
            has_compared: false,
            number: None,
            later: Default::default(),
            job: match subject {
                Subject::Requested => None,
                Subject::Stored(stored) => JobName::of(stored),
            },
        };
        Ok(Some(Commission {
            started,
            access,
            brief,
            fleet,
        }))
    }

    /// Has relays carry out the `commission`, one after another for as long as others stop them.
    async fn start(&self, commission: Commission, until: Until) -> Result<Course> {
        let Commission {
            started,
            access,
            mut brief,
            fleet,
        } = commission;
        let (billed, mut has_followed) = (brief.spent, false);
        loop {
            let relay = Relay {
                store: access.output().store,
                id: self.new_session_id(),
            };
            let mut watcher = Watcher::new(self, &relay, &brief, started);
            watcher.summoner.fleet = Some(fleet.clone());
            let relief = watcher.relief();
            let attend = Box::pin(self.attend(&relay, &brief, &mut watcher, until));
            let (end, is_crowded_out) = match relief.beside(attend).await? {
                Attended::Begun => return Ok(Course::Begun),
                Attended::Ended(end) => (end, false),
                Attended::CrowdedOut(end) => (end, true),
            };
            if end.is_none() && self.interrupt.is_cancelled() {
                self.own_relay.get_or_init(|| relay.id);
                return Err(Error::interrupted());
            }
            let is_over = end.is_some() || !brief.is_detached;
            // A driver that is sent away in its clean-up gives the result, and leaves the rest to this process.
            let takes_over =
                until == Until::Unfit && is_crowded_out && !self.interrupt.is_cancelled();
            let end = end.filter(|it| !takes_over || it.is_err());
            let mut end = end.unwrap_or(Err(Error::interrupted()));
            let (job, twin) = (watcher.job(), watcher.twin());
            let has_compared = watcher.bulletin().is_some_and(|it| it.has_compared);
            let told = watcher.bulletin().map(|it| (it.number, it.bounds));
            let (number, bounds) = told.unwrap_or_default();
            drop(watcher);
            brief.keep_to(bounds);
            brief.number = number.or(brief.number);
            if let Some(job) = job {
                self.own_job.get_or_init(|| job.id);
            }
            // The next relay deletes them too.
            if is_over {
                let _ = timeout(SILENT, relay.remove()).await;
            }
            if let Some(twin) = twin {
                match (self
                    .interruptible(Box::pin(self.watch_twin(&twin, &mut brief, started, until))))
                .await?
                {
                    Some(its_end) => (end, has_followed) = (its_end, true),
                    None => return Ok(Course::Begun),
                }
            }
            let was_stopped = (end.as_ref()).is_err_and(|it| it.kind() == ErrorKind::Interrupted);
            if !was_stopped || self.interrupt.is_cancelled() {
                let watching = access.stores.usage().without(billed);
                // Whoever goes on under the same limit must count those reads too.
                if let (Err(error), Some(JobName { generation, id })) = (&end, job)
                    && error.kind() == ErrorKind::CostLimit
                {
                    let mut lines = Roster::default();
                    lines.hear(!relay.id, DriverLine::apart(watching));
                    let sessions = Sessions::new(&relay.store, generation, id);
                    let _ = timeout(STANDBY_BEAT, sessions.leave(relay.id, lines)).await;
                }
                let sorted = end?;
                let watching = Prices::s3().bill(watching, InputReads::default());
                return Ok(Course::Ended(Box::new(Sorted {
                    bill: [sorted.bill, watching].into_iter().sum(),
                    already: sorted.already && !has_followed,
                    ..sorted
                })));
            }
            // The relay has been stopped, and the next driver finds out what is left to do.
            self.interruptible(relay.check_not_cancelled()).await?;
            brief.job = job.or(brief.job);
            brief.has_compared |= has_compared;
            brief.options.restart &= brief.job.is_none();
            brief.spent = Usage::default();
            if is_crowded_out {
                return Ok(Course::CrowdedOut(
                    Box::new(brief),
                    no_room(fleet.platform.quota()),
                ));
            }
        }
    }

    /// Opens a `relay` with this `brief` and watches it. It is stopped on an interrupt, or if it is crowded out.
    async fn attend(
        &self,
        relay: &Relay,
        brief: &Brief,
        watcher: &mut Watcher<'_>,
        until: Until,
    ) -> Result<Attended> {
        let mut is_open = false;
        let watch = async {
            relay.open(brief).await?;
            is_open = true;
            watcher.watch(until).await
        };
        let watched = self.interrupt.run_until_cancelled(watch).await;
        if watched.is_none() && !is_open {
            // Its brief may still land, and `wait` would start a driver for that.
            let _ = timeout(SILENT, relay.cancel(Canceller::Own)).await;
            return Err(Error::interrupted());
        }
        let is_crowded_out = watcher.is_crowded_out();
        let end = match watched.transpose()? {
            Some(None) if !is_crowded_out => return Ok(Attended::Begun),
            Some(None) | None => watcher.stop(brief.is_detached).await,
            Some(end) => end,
        };
        Ok(match is_crowded_out {
            true => Attended::CrowdedOut(end),
            false => Attended::Ended(end),
        })
    }

    /// Watches the relay that does the same as a command which `started` then. Any failure of that counts
    /// as an interruption, so that this command has a try of its own.
    async fn watch_twin(
        &self,
        twin: &Relay,
        own: &mut Brief,
        started: Instant,
        until: Until,
    ) -> Result<Option<Result<Sorted>>> {
        let found = timeout(SILENT, twin.find()).await;
        let Ok(Ok(
            found @ Found {
                brief: Some(brief), ..
            },
        )) = &found
        else {
            return Ok(Some(Err(Error::interrupted())));
        };
        let mut watcher = Watcher::new(self, twin, brief, started).succeeding(found);
        let end = watcher.relief().beside(watcher.watch(until)).await?;
        let bounds = watcher.bulletin().map(|it| it.bounds).unwrap_or_default();
        own.keep_to(bounds.lowered_since(brief.bounds()));
        Ok(match end {
            Some(Ok(sorted)) => Some(Ok(Sorted {
                seconds: sorted.seconds.min(started.elapsed().as_secs_f64()),
                ..sorted
            })),
            None if until == Until::Begun && !watcher.is_crowded_out() => None,
            _ => Some(Err(Error::interrupted())),
        })
    }
}

impl Settings {
    /// How long to go without progress, if a full quota `is_cause` or is not.
    pub(super) fn patience_at(&self, is_cause: bool) -> Duration {
        let longest_invocation = Duration::from_secs(TIMEOUT_SECONDS as u64);
        match is_cause && self.outwaits_quota {
            true => self.patience.saturating_add(longest_invocation),
            false => self.patience,
        }
    }
}

impl JobName {
    pub fn of(stored: &StoredJob) -> Option<Self> {
        let generation = stored.generation;
        stored.id().map(|id| Self { generation, id })
    }
}

/// Fails if so many jobs share a small quota that one more relay would leave their workers under half.
async fn check_room(access: &Access, fleet: &Fleet) -> Result<()> {
    let quota = fleet.platform.quota();
    let entries = access.output().store.first_of(&fleet.scratch);
    let jobs = match entries.filter(|_| quota < ROOMY_QUOTA) {
        Some(entries) => queue::count(&entries).await,
        None => 0,
    };
    has_room(jobs, quota)
        .then_some(())
        .ok_or_else(|| no_room(quota))
}

fn no_room(quota: u32) -> Error {
    ErrorKind::Limit.error(format!(
        "a Lambda quota of {quota} has no room for cloud drivers beside what is running"
    ))
}
