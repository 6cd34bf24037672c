//! Leaving a command to a relay, wherever that is possible.

use std::sync::Arc;
use std::time::Duration;

use skysort_core::cost::Usage;
use skysort_core::relay::{LEAST_QUOTA, ROOMY_QUOTA, has_room};
use tokio::time::Instant;

use super::Driver;
use super::command::{Command, Course, has_ended};
use super::control::Found;
use super::records::{Brief, JobName};
use super::summoning::undeployed;
use crate::driver::opening::occupant;
use crate::driver::output::StoredJob;
use crate::driver::request::Occupant;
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

/// A command that a relay can carry out, and what it has found in OUTPUT.
type Examined<'a> = (Command<'a>, (Found, Option<StoredJob>));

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
        let Some((mut command, seen)) = examined else {
            return Ok(false);
        };
        command.detaches = true;
        match Box::pin(command.run(seen)).await? {
            Course::CrowdedOut => Err(no_room(command.fleet.platform.quota()).resumable()),
            Course::Here => self.finish(&command.brief).await.map(|_| true),
            Course::Begun | Course::Ended(_) => Ok(true),
        }
    }

    /// Has a relay carry out `request`, and watches it to its end. Gives nothing if this process is to
    /// drive instead.
    pub(in crate::driver) async fn relay(
        &self,
        request: &SortRequest,
        subject: Subject<'_>,
    ) -> Result<Option<Sorted>> {
        let examined = Box::pin(self.interruptible(self.examine(request, subject))).await;
        let examined = examined.or_else(|error| match error.kind() {
            ErrorKind::Outage | ErrorKind::Interrupted | ErrorKind::CostLimit => Err(error),
            // A driver here meets any other obstacle itself, and knows more of what to do about it.
            _ => {
                if self.settings.driver == Some(Driver::Cloud) {
                    self.say_why_here(&error);
                }
                Ok(None)
            }
        });
        let Some((mut command, seen)) = examined? else {
            return Ok(None);
        };
        match Box::pin(command.run(seen)).await {
            Ok(Course::Ended(sorted)) => return Ok(Some(*sorted)),
            Ok(Course::Begun) => unreachable!("it is watched to its end"),
            Ok(Course::Here) => {}
            Ok(Course::CrowdedOut) => self.say_why_here(&no_room(command.fleet.platform.quota())),
            Err(error)
                if error.kind() == ErrorKind::Setup && error.remedies() == [Remedy::DriveHere] =>
            {
                self.say_why_here(&error);
                return Ok(None);
            }
            Err(error) => return Err(error),
        }
        let (before_s, settings) = (
            command.started.elapsed().as_secs_f64(),
            command.brief.settings.clone(),
        );
        let sorted = Self {
            settings,
            ..self.clone()
        }
        .finish(&command.brief)
        .await?;
        Ok(Some(Sorted {
            seconds: before_s + sorted.seconds,
            already: false,
            ..sorted
        }))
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
    ) -> Result<Option<Examined<'_>>> {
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
            let room = check_room(&access, &fleet).await;
            Result::<_>::Ok((Arc::new(fleet), room))
        };
        let store = access.output().store;
        let ((fleet, room), latest, found, ()) =
            tokio::try_join!(fleet, latest, Found::at(&store), surroundings)?;
        if has_ended(latest.as_ref(), request.options.restart) {
            return Ok(None);
        }
        // A command that joins a relay takes no slots.
        if found.incumbent().is_none() {
            room?;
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
        let brief = Brief {
            spec: request.spec.clone(),
            options: request.options,
            settings: self.settings.clone(),
            standing: None,
            spent: Usage::default(),
            found_dollars,
            payer: latest.as_ref().filter(is_repeated).and_then(JobName::of),
            found: Occupant::of(latest.as_ref()),
            has_compared: false,
            job: match subject {
                Subject::Requested => None,
                Subject::Stored(stored) => JobName::of(stored),
            },
        };
        let command = Command {
            client: self,
            started,
            access,
            brief,
            fleet,
            detaches: false,
            has_limited: false,
            billed: Usage::default(),
        };
        Ok(Some((command, (found, latest))))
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

/// Fails if so many jobs share a small quota that one more relay would leave under half of it free.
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
