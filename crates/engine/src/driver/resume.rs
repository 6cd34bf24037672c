//! `resume`: see a job to its end, knowing only its OUTPUT.
//!
//! The job's records say what was asked for and what the input was. So the driver makes no survey,
//! and owes only a [comparison](super::input::Comparison).

use skysort_core::formats::job::Job;
use skysort_core::formats::session::{Request, Session};
use skysort_core::input::Input;
use skysort_core::names::{Generation, JobId};
use tokio::time::Instant;

use super::clock::Clock;
use super::earlier::unresumable;
use super::input::Comparison;
use super::ledger::Ledger;
use super::opening::{OpenJob, Outline, occupant};
use super::output::StoredJob;
use super::queue::Queue;
use super::recall::widen_reads;
use super::relay::{Standing, Subject, read_control};
use super::{Access, Client, SortOptions, SortRequest, Sorted, assumed};
use crate::error::{ErrorKind, Result};
use crate::fate;
use crate::store::Location;

/// A job, with the client and the request that its records call for.
struct Recalled {
    client: Client,
    request: SortRequest,
    started: Instant,
    access: Access,
    stored: StoredJob,
}

impl Recalled {
    async fn drive_here(self) -> Result<Sorted> {
        let (begun, compares) = ((self.started, self.access), self.stored.outcome.is_none());
        Box::pin((self.client).resume_here(&self.request, begun, self.stored, compares)).await
    }
}

impl Client {
    /// Does what [`sort`](Self::sort) does for the job that is in `output` already.
    ///
    /// The job's last run gives the spec. It also gives `max_dollars`, and the function, the number
    /// and the memory of the workers, unless this call or this client's settings do.
    pub async fn resume(&self, output: &Location, max_dollars: Option<f64>) -> Result<Sorted> {
        let resume = async |client: Self| {
            let job = client.recall(output, max_dollars).await?;
            match (job.client.relay(&job.request, Subject::Stored(&job.stored))).await? {
                Some(sorted) => Ok(sorted),
                None => job.drive_here().await,
            }
        };
        Box::pin(self.stoppable(output, None, resume)).await
    }

    /// Does what [`detach`](Self::detach) does, for the job that [`resume`](Self::resume) would take up.
    pub async fn resume_detached(&self, output: &Location, max_dollars: Option<f64>) -> Result<()> {
        let resume = async |client: Self| {
            let job = client.recall(output, max_dollars).await?;
            let subject = Subject::Stored(&job.stored);
            if !job.client.leave_to_relay(&job.request, subject).await? {
                job.drive_here().await?;
            }
            Ok(())
        };
        Box::pin(self.stoppable(output, None, resume)).await
    }

    /// What [`resume`](Self::resume) gives, unless the job in `output` has yet to end.
    pub(super) async fn resume_if_ended(&self, output: &Location) -> Result<Option<Sorted>> {
        let job = self.recall(output, None).await?;
        match job.stored.outcome {
            Some(_) => job.drive_here().await.map(Some),
            None => Ok(None),
        }
    }

    /// Sees the job `id` of `generation` to its end, for a relay's command. It looks at the input
    /// only if it `compares`.
    pub(super) async fn take_up(
        &self,
        request: &SortRequest,
        generation: Generation,
        id: JobId,
        compares: bool,
    ) -> Result<Sorted> {
        let started = Instant::now();
        let find = async {
            let access = self.access(&request.output, &[]).await?;
            match access.output().generation(generation).await? {
                stored if stored.id() == Some(id) => Ok((access, stored)),
                _ => Err(access.output().removed()),
            }
        };
        let (access, stored) = self.interruptible(find).await?;
        Box::pin(self.resume_here(request, (started, access), stored, compares)).await
    }

    async fn recall(&self, output: &Location, max_dollars: Option<f64>) -> Result<Recalled> {
        (self.interruptible(Box::pin(self.read_job(output, max_dollars)))).await
    }

    async fn read_job(&self, output: &Location, max_dollars: Option<f64>) -> Result<Recalled> {
        let started = Instant::now();
        let access = self.access(output, &[]).await?;
        let output = access.output();
        // It is the look that `sort` takes, so that both refuse the same folders.
        output.existing().await?;
        let stored = occupant(&output, false)
            .await?
            .ok_or_else(|| output.removed())?;
        let output = output.of(&stored);
        let job = output.reconsider(&stored, stored.job()).await?;
        let sessions = fate::sessions(&output.store, "", stored.generation);
        let (sessions, control) = tokio::join!(sessions, read_control(&output.store));
        let sessions = sessions?;
        let is_own = |it: &Session| it.files.as_ref().is_none_or(|it| it.job == job.id);
        let mut sessions = Vec::from_iter(sessions.filter(is_own));
        sessions.sort_by(|a, b| a.started_at.total_cmp(&b.started_at));
        let mut last = job.last_request(&sessions).cloned();
        // A command may have given the job limits that no driver has lived to read.
        let numbers = sessions
            .iter()
            .filter_map(|it| Some(it.request.as_ref()?.number));
        let read = numbers.max().unwrap_or(0);
        let unread = Standing::of(&control?, job.id).filter(|it| it.number > read);
        if let Some((last, unread)) = last.as_mut().zip(unread) {
            last.set_bounds(unread.bounds);
        }
        let last = last.as_ref();
        let options = SortOptions {
            max_dollars: max_dollars.or(last.and_then(|it| it.max_dollars)),
            ..SortOptions::default()
        };
        let spec = last.and_then(|it| it.spec_in(&output.url()));
        let request = SortRequest::new(&spec.ok_or_else(|| unresumable(&job.engine))?, options)?;
        let client = last.map_or_else(|| self.clone(), |last| self.following(last));
        let stores = Some(access.stores.clone());
        Ok(Recalled {
            client: Self { stores, ..client },
            request,
            started,
            access,
            stored,
        })
    }

    /// Drives the `stored` job, for a command that has had `access` since it `started`.
    async fn resume_here(
        &self,
        request: &SortRequest,
        (started, access): (Instant, Access),
        stored: StoredJob,
        compares: bool,
    ) -> Result<Sorted> {
        let output = access.output().of(&stored);
        let outline = outline(stored.job()?, request);
        if self.shift.is_some() {
            widen_reads(&access.stores, stored.job()?);
        }
        let fleet = match self.interruptible(self.fleet(&access)).await {
            Err(cause) if stored.outcome.is_some() && cause.kind() == ErrorKind::Setup => {
                assumed::for_ended_job(&cause)
            }
            fleet => fleet?,
        };
        let mut ledger = Ledger::new(self, started, &access, &fleet.platform);
        let entries = output.store.first_of(&fleet.scratch);
        ledger.queue = entries.map(|it| Queue::watch(it, Clock::new(self)));
        let mut open = OpenJob::existing(fleet, output, stored);
        open.comparison = compares.then(|| Comparison::new(self, &access.stores, request));
        Box::pin(self.see_through(&mut open, request, &outline, ledger)).await
    }

    /// This client, with the workers of the `last` run wherever its own settings name none.
    fn following(&self, last: &Request) -> Self {
        let mut client = self.clone();
        let settings = &mut client.settings;
        if settings.function.is_none() && !settings.local {
            settings.function.clone_from(&last.function);
            settings.local = last.local;
        }
        settings.workers = settings.workers.or(last.workers);
        settings.memory_bytes = settings.memory_bytes.or(last.memory_bytes);
        client
    }
}

/// What the survey that began `job` found, as far as its record tells.
pub(super) fn outline(job: &Job, request: &SortRequest) -> Outline {
    let sampled = job.sampled.unwrap_or_default();
    Outline {
        problem: request.problem(&Input::from(&job.files), sampled, &job.form),
        shares: Vec::new(),
        keys: Vec::new(),
        reads: Default::default(),
    }
}
