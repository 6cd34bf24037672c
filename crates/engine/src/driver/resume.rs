//! `resume`: see a job to its end, knowing only its OUTPUT.
//!
//! The job's records say what was asked for and what the input was. So the driver lists no input,
//! and a worker [compares it](super::input::Comparison) once this driver leads.

use skysort_core::formats::job::Job;
use skysort_core::formats::session::Request;
use skysort_core::input::Input;
use tokio::time::Instant;

use super::clock::Clock;
use super::input::Comparison;
use super::ledger::Ledger;
use super::opening::{OpenJob, Outline, occupant};
use super::queue::Queue;
use super::sessions::{Purpose, Sessions};
use super::{Client, SortOptions, SortRequest, Sorted};
use crate::error::Result;
use crate::store::Location;

impl Client {
    /// Does what [`sort`](Self::sort) does for the job that is in `output` already.
    ///
    /// The job's last run gives the spec. It also gives `max_dollars`, and the function, the number
    /// and the memory of the workers, unless this call or this client's settings do.
    pub async fn resume(&self, output: &Location, max_dollars: Option<f64>) -> Result<Sorted> {
        let reopened = Box::pin(self.reopen(output, max_dollars));
        let (client, request, mut open, ledger) = self.interruptible(reopened).await?;
        let outline = outline(open.stored.job()?, &request);
        Box::pin(client.see_through(&mut open, &request, &outline, ledger)).await
    }

    async fn reopen(
        &self,
        output: &Location,
        max_dollars: Option<f64>,
    ) -> Result<(Self, SortRequest, OpenJob, Ledger)> {
        let started = Instant::now();
        let access = self.access(output, &[]).await?;
        let output = access.output();
        // It is the look that `sort` takes, so that both refuse the same folders.
        output.existing().await?;
        let stored = occupant(&output, false)
            .await?
            .ok_or_else(|| output.removed())?;
        let output = output.of(&stored);
        let job = match stored.job() {
            Ok(job) => job,
            Err(error) => return Err(output.reconsider(&stored, error).await),
        };
        let mut sessions = Sessions::new(&output.store, stored.generation, job.id);
        let table = sessions
            .table(self.new_session_id(), Purpose::Follow)
            .await?;
        let sessions = sessions.with_rows(&table);
        let last = job.last_request(&sessions);
        let options = SortOptions {
            max_dollars: max_dollars.or(last.and_then(|it| it.max_dollars)),
            ..SortOptions::default()
        };
        let request = SortRequest::new(&job.spec(last, &output.url()), options)?;
        let client = last.map_or_else(|| self.clone(), |last| self.following(last));
        let fleet = client.fleet(&access).await?;
        let mut ledger = Ledger::new(&client, started, &access, &fleet.platform);
        let entries = output.store.first_of(&fleet.scratch);
        ledger.queue = entries.map(|it| Queue::watch(it, Clock::new(self)));
        let comparison = Comparison::new(&access.stores, &request);
        let mut open = OpenJob::existing(fleet, output, stored);
        open.comparison = Some(comparison);
        Ok((client, request, open, ledger))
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
fn outline(job: &Job, request: &SortRequest) -> Outline {
    let sampled = job.sampled.unwrap_or_default();
    Outline {
        problem: request.problem(&Input::from(&job.files), sampled, &job.form),
        shares: Vec::new(),
        keys: Vec::new(),
    }
}
