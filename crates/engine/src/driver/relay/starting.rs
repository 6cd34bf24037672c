//! Leaving a command to a relay, wherever that is possible.

use std::sync::Arc;
use std::time::Duration;

use skysort_core::cost::{InputReads, Prices, Usage};
use skysort_core::relay::{BEAT, Call, DRIVER_SLOTS, LEAST_QUOTA, ROOMY_QUOTA, SILENT};
use skysort_core::scheduler::Reply;
use tokio::time::{Instant, sleep, timeout};

use super::Driver;
use super::records::{Answer, Brief, JobName, Relay};
use super::watching::{Until, Watcher};
use crate::driver::opening::occupant;
use crate::driver::output::StoredJob;
use crate::driver::{Access, Client, Fleet, Settings, SortOptions, SortRequest, Sorted, queue};
use crate::error::{Error, ErrorKind, Remedy, Result};
use crate::invoker::Drivers;
use crate::invoker::offer::TIMEOUT_SECONDS;
use crate::spec::JobSpec;
use crate::store::Location;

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
    drivers: Arc<dyn Drivers>,
}

/// Starts the drivers of one relay.
pub(super) struct Summoner<'a> {
    client: &'a Client,
    relay: &'a Relay,
    /// Those of the relay's brief.
    settings: &'a Settings,
    /// Looked up on first use.
    pub drivers: Option<Arc<dyn Drivers>>,
}

impl Client {
    /// Begins or resumes a sort in the cloud, and returns once its job is stored and has a driver and a
    /// standby. It fails where only this process could drive. [`wait`](Self::wait) gives the result.
    pub async fn detach(&self, spec: &JobSpec, options: SortOptions) -> Result<()> {
        let request = &SortRequest::new(spec, options)?;
        if !self.leave_to_relay(request, Subject::Requested).await? {
            Box::pin(self.sort_here(request)).await?;
        }
        Ok(())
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
        Box::pin(self.start(commission, Until::Begun)).await?;
        Ok(true)
    }

    /// The command as a relay is to carry it out, unless this process is to drive.
    async fn commission(
        &self,
        request: &SortRequest,
        subject: Subject<'_>,
    ) -> Result<Option<Commission>> {
        let examined = Box::pin(self.interruptible(self.examine(request, subject))).await;
        examined.or_else(|error| match error.kind() {
            ErrorKind::Outage | ErrorKind::Interrupted => Err(error),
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
        match Box::pin(self.start(commission, Until::Ended)).await {
            Err(error) if is_forbidden(&error) => {
                self.say_why_here(&error);
                Ok(None)
            }
            end => end,
        }
    }

    fn say_why_here(&self, cause: &Error) {
        self.notice(format!("the driver runs on this machine: {cause}"));
    }

    /// Stops the relays in `output` that have yet to find or begin their jobs. Says whether that leaves
    /// nothing to cancel.
    pub(in crate::driver) async fn cancel_unbegun(&self, output: &Location) -> Result<bool> {
        let cancel = async {
            let output = self.access(output, &[]).await?.output();
            let (stopped, _) = Relay::stop_all(&output.store, |it| it.job().is_none()).await?;
            if stopped.is_empty() {
                return Ok(false);
            }
            // One may begin its job before it notices.
            sleep(3 * BEAT).await;
            Ok(output.latest().await?.is_none())
        };
        self.interruptible(cancel).await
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

    pub(super) fn summoner<'a>(&'a self, relay: &'a Relay, settings: &'a Settings) -> Summoner<'a> {
        Summoner {
            client: self,
            relay,
            settings,
            drivers: None,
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
        let drivers = async {
            let fleet = self.fleet(&access).await?;
            let drivers = self.drivers(&fleet)?;
            check_room(&access, &fleet).await.map(|()| drivers)
        };
        let (drivers, latest, ()) = tokio::try_join!(drivers, latest, surroundings)?;
        let is_over = |it: &StoredJob| it.is_committed() || !request.options.restart;
        if latest
            .as_ref()
            .filter(|it| it.outcome.is_some())
            .is_some_and(is_over)
        {
            return Ok(None);
        }
        let mut spent = access.stores.usage();
        // The brief's own write is billed too.
        spent.requests.put += 1;
        let brief = Brief {
            spec: request.spec.clone(),
            options: request.options,
            settings: self.settings.clone(),
            spent,
            is_detached: false,
            job: match subject {
                Subject::Requested => None,
                Subject::Stored(stored) => JobName::of(stored),
            },
        };
        Ok(Some(Commission {
            started,
            access,
            brief,
            drivers,
        }))
    }

    async fn start(&self, commission: Commission, until: Until) -> Result<Option<Sorted>> {
        let Commission {
            started,
            access,
            mut brief,
            drivers,
        } = commission;
        let (billed, mut has_followed) = (brief.spent, false);
        loop {
            let relay = Relay {
                store: access.output().store,
                id: self.new_session_id(),
            };
            let mut watcher = Watcher::new(self, &relay, &self.settings, started);
            watcher.summoner.drivers = Some(drivers.clone());
            let watch = async {
                relay.open(&brief).await?;
                watcher.watch(until).await
            };
            let end = match self.interrupt.run_until_cancelled(watch).await {
                Some(end) => end?,
                None => Some(watcher.stop().await),
            };
            let Some(mut end) = end else {
                return Ok(None);
            };
            // The next relay deletes them too.
            let _ = timeout(SILENT, relay.remove()).await;
            // After an interrupt too, which must reach the twin.
            if let Some(twin) = watcher.twin() {
                end = Box::pin(self.watch_twin(&twin, started)).await?;
                has_followed = true;
            }
            let was_stopped = end
                .as_ref()
                .is_err_and(|it| it.kind() == ErrorKind::Interrupted);
            if !was_stopped || self.interrupt.is_cancelled() {
                let watching = access.stores.usage().without(billed);
                let watching = Prices::s3().bill(watching, InputReads::default());
                return end.map(|sorted| {
                    Some(Sorted {
                        bill: [sorted.bill, watching].into_iter().sum(),
                        already: sorted.already && !has_followed,
                        ..sorted
                    })
                });
            }
            // Another command has stopped the relay, and a new one finds out what is left to do.
            brief.job = watcher.job().or(brief.job);
            (brief.options.restart, brief.spent) = (false, Usage::default());
            if brief.job.is_none()
                && self
                    .interruptible(access.output().latest())
                    .await?
                    .is_none()
            {
                return Err(cancelled(&relay));
            }
        }
    }

    /// Watches the relay that does the same as a command which `started` then. Any failure of that counts
    /// as an interruption, so that this command has a try of its own.
    async fn watch_twin(&self, twin: &Relay, started: Instant) -> Result<Result<Sorted>> {
        let Ok(Ok(Some(found))) = timeout(SILENT, twin.find()).await else {
            return Ok(Err(Error::interrupted()));
        };
        let mut watcher = Watcher::new(self, twin, &self.settings, started).succeeding(&found);
        let watch = watcher.watch(Until::Ended);
        let end = match self.interrupt.run_until_cancelled(watch).await {
            Some(end) => end?.and_then(Result::ok).ok_or_else(Error::interrupted),
            None => watcher.stop().await,
        };
        Ok(end.map(|sorted| Sorted {
            seconds: sorted.seconds.min(started.elapsed().as_secs_f64()),
            ..sorted
        }))
    }
}

impl Summoner<'_> {
    /// Sends an event, which may or may not bring a driver. It fails if none can until a person acts.
    pub async fn send(&mut self) -> Result<()> {
        let send = async {
            let (drivers, summons) = self.prepare(None).await?;
            Result::<_>::Ok(drivers.send(summons).await?)
        };
        match timeout(SILENT, send).await {
            Ok(Err(error)) if error.kind() != ErrorKind::Outage => Err(error),
            _ => Ok(()),
        }
    }

    /// The invocation of a driver, which gives its answer or else what became of it.
    pub async fn call(
        &mut self,
        call: Call,
    ) -> Result<impl Future<Output = Result<Answer, Reply>> + Send + use<>> {
        let (drivers, summons) = self.prepare(Some(call)).await?;
        Ok(async move {
            match drivers.call(summons).await {
                Ok(answer) => serde_json::from_slice(&answer?).or_else(|_| Ok(Err(undeployed()))),
                Err(stop) => Ok(Err(stop.into())),
            }
        })
    }

    async fn prepare(&mut self, call: Option<Call>) -> Result<(Arc<dyn Drivers>, Vec<u8>)> {
        if self.drivers.is_none() {
            let output = self.relay.store.url("").parse();
            let output = output.map_err(|why: String| ErrorKind::Usage.error(why))?;
            let fleet = self
                .client
                .environment
                .fleet(&output, self.settings)
                .await?;
            self.drivers = fleet.invoker.drivers();
        }
        let drivers = self.drivers.clone().ok_or_else(undeployed)?;
        Ok((drivers, self.relay.summons(self.settings, call)))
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
    match (jobs + 1) * DRIVER_SLOTS > quota / 2 {
        true => Err(ErrorKind::Limit.error(format!(
            "a Lambda quota of {quota} has no room for cloud drivers beside {jobs} other jobs"
        ))),
        false => Ok(()),
    }
}

fn undeployed() -> Error {
    let cause = "the deployment has no driver function of this version";
    ErrorKind::Setup.error(cause).with_remedy(Remedy::Deploy)
}

fn cancelled(relay: &Relay) -> Error {
    let url = relay.store.url("");
    ErrorKind::Cancelled.error(format!(
        "the sort into {url} was cancelled before its job began"
    ))
}
