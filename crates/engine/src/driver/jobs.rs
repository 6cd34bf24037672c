//! `jobs`: the unfinished jobs of a deployment, found by their entries.

use futures::future::select_ok;
use futures::{StreamExt, TryStreamExt, stream};
use skysort_core::names::Scratch;
use skysort_core::queue::{QUEUE, QueueEntry};
use tokio::time::timeout;

use super::{Client, State, Status, queue};
use crate::commit::RECORD_PATIENCE;
use crate::error::{ErrorKind, Result};
use crate::store::{Location, Object, Store, StoreError};

/// How many jobs are looked at side by side.
const JOBS_AT_ONCE: usize = 8;

/// A job that has an entry.
#[derive(Clone, Debug)]
pub struct Listed {
    /// What its driver last said. One that has lapsed wants no slots.
    pub entry: QueueEntry,
    /// Where it stands.
    pub standing: Standing,
    /// What its OUTPUT says of it, unless that has been emptied or cannot be read.
    pub status: Option<Status>,
    /// What it takes in the store, if that was counted. Without a status, it is what the scratch
    /// buckets hold.
    pub held_bytes: Option<u64>,
}

/// Where a job stands in the queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It has a driver, and workers or slots for them.
    Running,
    /// It has a driver, but the jobs before it want the whole quota.
    Waiting,
    /// It has no driver.
    Abandoned,
}

impl Client {
    /// The deployment's unfinished jobs: those with a driver in the order of the queue, and then the
    /// others.
    pub async fn jobs(&self) -> Result<Vec<Listed>> {
        self.interruptible(self.list_jobs()).await
    }

    async fn list_jobs(&self) -> Result<Vec<Listed>> {
        let access = self.access(&Location::any_bucket(), &[]).await?;
        let fleet = self.fleet(&access).await?;
        let store = (access.output().store.first_of(&fleet.scratch)).ok_or_else(|| {
            ErrorKind::Setup.error(
                "the list of jobs is kept in a scratch bucket, and this deployment has none; \
                 `skysort deploy --scratch-buckets 16` makes them",
            )
        })?;
        let looks = stream::iter(self.entries(&store).await?)
            .map(|(store, object)| self.look_at(store, &fleet.scratch, object));
        let jobs: Vec<_> = looks.buffered(JOBS_AT_ONCE).try_collect().await?;
        let mut jobs = Vec::from_iter(jobs.into_iter().flatten());

        let is_abandoned = |job: &Listed| job.standing == Standing::Abandoned;
        jobs.sort_by(|a, b| (is_abandoned(a).cmp(&is_abandoned(b))).then(a.entry.order(&b.entry)));
        let driven = jobs.partition_point(|job| !is_abandoned(job));
        let entries = Vec::from_iter(jobs[..driven].iter().map(|job| job.entry.clone()));
        for job in &mut jobs[..driven] {
            if job.entry.turn(&entries, fleet.platform.concurrency).slots == 0 {
                job.standing = Standing::Waiting;
            }
        }
        Ok(jobs)
    }

    /// The newest entry of each job, and its bucket. Drivers use the second while the `first` fails.
    async fn entries(&self, first: &Store) -> Result<Vec<(Store, Object)>> {
        let list = async |store: Store| {
            let objects = store.objects(QUEUE).await?.into_iter();
            Ok::<_, StoreError>(Vec::from_iter(objects.map(|it| (store.clone(), it))))
        };
        let Some(second) = first.standby() else {
            return Ok(list(first.clone()).await?);
        };
        let listings = [first.clone(), second].map(|it| Box::pin(list(it)));
        let (mut entries, mut others) = select_ok(listings).await?;
        let other = match others.pop() {
            Some(other) => timeout(queue::PATIENCE, other)
                .await
                .ok()
                .and_then(Result::ok),
            None => None,
        };
        match other {
            Some(more) => entries.extend(more),
            None => self.notice("one of the queue's two buckets is failing, so jobs that have not run since may be left out".to_owned()),
        }
        entries.sort_by_key(|(_, it)| (it.path.clone(), it.age));
        entries.dedup_by(|a, b| a.1.path == b.1.path);
        Ok(entries)
    }

    /// The job whose entry is `object`, unless it has ended.
    async fn look_at(
        &self,
        store: Store,
        scratch: &Scratch,
        object: Object,
    ) -> Result<Option<Listed>> {
        let mut entry = match queue::read(&store, &object.path).await {
            Err(StoreError::Missing(_)) => return Ok(None),
            Err(error @ StoreError::Damaged(..)) => {
                self.notice(format!("a job is left out, because {error}"));
                return Ok(None);
            }
            Ok(entry) if entry.need.is_call => return Ok(None),
            entry => entry?,
        };
        let is_newer_than = |most| object.age.is_some_and(|age| age < most);
        if !is_newer_than(queue::LAPSE) {
            entry.need.wanted = 0;
        }
        let status = match entry.output.parse::<Location>() {
            Ok(output) if output.is_s3() => match self.job(&output).status().await {
                // If the queue is silent too, the next request would wait for as long again.
                Err(error) if error.kind() == ErrorKind::Outage => {
                    let answer = timeout(RECORD_PATIENCE, store.head(&object.path)).await;
                    answer.map_err(|_| error)??;
                    None
                }
                status => status.ok(),
            },
            _ => None,
        };
        // Another job has its OUTPUT, so it can never go on.
        if status.as_ref().is_some_and(|it| it.job.id != entry.job) {
            return Ok(None);
        }
        let has_driver = match status.as_ref().map(|status| status.state) {
            Some(State::Committed | State::Cancelled | State::Failed) => return Ok(None),
            Some(state) => state == State::Running,
            None => is_newer_than(queue::ABANDONED),
        };
        let held_bytes = match &status {
            Some(status) => status.held_bytes,
            None => {
                let work = store.with_scratch(entry.job, scratch);
                Some(work.stored_bytes(&entry.job.work_folder()).await?)
            }
        };
        Ok(Some(Listed {
            standing: match has_driver {
                true => Standing::Running,
                false => Standing::Abandoned,
            },
            entry,
            status,
            held_bytes,
        }))
    }
}
