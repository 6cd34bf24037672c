//! `wait`: follow a job that another command has begun.
//!
//! The job's records say which job that is, and how it has ended. A relay only tells how it is going.

use skysort_core::formats::job::Job;
use skysort_core::names::JobId;
use skysort_core::relay::BEAT;
use tokio::time::{Instant, sleep};

use super::finding::{Found, stop_of};
use super::records::Relay;
use super::watching::{Until, Watcher};
use crate::driver::lease::{LAPSE, PERIOD};
use crate::driver::output::{Output, StoredJob};
use crate::driver::sessions::{Known, Purpose, Sessions};
use crate::driver::{Client, Event, Progress, Sorted};
use crate::error::{Error, ErrorKind, Remedy, Result};
use crate::store::Location;

/// How `wait` has learnt that a job has an outcome.
enum End {
    /// It has watched a relay come to this result, and check it.
    Seen(Sorted),
    /// From the job's records. A relay may have told of this result, but of the files as they were then.
    Past(Option<Sorted>),
}

impl Client {
    /// Follows the job in `output` to its end, and gives what its `sort` would.
    ///
    /// If its cloud drivers are all lost, this starts another. It resumes no job that was stopped, and
    /// to interrupt it stops none.
    pub async fn wait(&self, output: &Location) -> Result<Sorted> {
        loop {
            let told = match Box::pin(self.interruptible(self.await_end(output))).await? {
                End::Seen(sorted) => return Ok(sorted),
                End::Past(told) => told,
            };
            if let Some(sorted) = Box::pin(self.resume_if_ended(output)).await? {
                return Ok(match told.filter(|it| it.manifest == sorted.manifest) {
                    Some(Sorted {
                        seconds, already, ..
                    }) => Sorted {
                        seconds,
                        already,
                        ..sorted
                    },
                    None => sorted,
                });
            }
        }
    }

    /// Fails if the job stops short of an outcome.
    async fn await_end(&self, location: &Location) -> Result<End> {
        let output = self.access(location, &[]).await?.output();
        // A command that watches its relay deletes the records, so this may be all that is left of an end.
        let mut heard: Option<(Option<JobId>, Error)> = None;
        loop {
            // In this order, any job that a relay names is found.
            let relays = Relay::all(&output.store).await?;
            let latest = output.latest().await?;
            let job = latest.as_ref().and_then(StoredJob::id);
            // A silent one was not meant for a job that may have begun since.
            let is_coming = |it: &&Found| it.is_unbegun() && !it.is_silent();
            let has_ended = latest.as_ref().is_some_and(|it| it.outcome.is_some());
            let relay = match Found::in_charge(&relays, job).await? {
                Some(found) if !found.is_silent() => Some(found),
                lost => relays.iter().find(is_coming).or(lost),
            };
            if let Some(stored) = latest
                .as_ref()
                .filter(|_| relay.is_none_or(Found::is_silent))
                && self.follow_leader(&output.of(stored), stored).await?
            {
                continue;
            }
            if let Some((found, brief)) = relay.zip(relay.and_then(Found::open_brief)) {
                let watcher = Watcher::new(self, &found.relay, brief, Instant::now());
                let mut watcher = watcher.joining(found);
                let end = (watcher.relief().beside(watcher.watch(Until::Ended))).await?;
                let is_its_own = watcher.bulletin().is_some_and(|it| it.end.is_some());
                match end {
                    Some(Ok(sorted)) => return Ok(End::Seen(sorted)),
                    Some(Err(error)) if error.kind() == ErrorKind::Interrupted => {
                        let cancel = found.relay.check_not_cancelled().await.err();
                        let cancel = cancel.filter(|it| it.kind() != ErrorKind::Interrupted);
                        heard = cancel.map(|it| (None, it));
                    }
                    // It may be a refusal of that one command, or the end of a job that has been replaced.
                    Some(Err(error)) if is_its_own => {
                        let its = watcher.job().map(|it| it.id).or(found.job());
                        let is_refused = watcher.bulletin().is_some_and(|it| it.is_refused());
                        heard = Some((its.filter(|_| !is_refused), error));
                    }
                    Some(Err(error)) => return Err(error),
                    None => {}
                }
                continue;
            }
            let told = told_end(&relays, job).await?;
            if has_ended {
                return Ok(End::Past(told.and_then(Result::ok)));
            }
            let heard = heard
                .take()
                .filter(|(its, _)| *its == job)
                .map(|(_, it)| it);
            let is_failure = |it: &Error| it.kind() != ErrorKind::Interrupted;
            if let Some(error) = told.and_then(Result::err).filter(is_failure).or(heard) {
                return Err(error);
            }
            let stored = output.existing().await?;
            if stored.id() == job && !self.await_heir(&output.of(&stored), &stored).await? {
                if let Some(error) = self
                    .last_stop(&output.of(&stored), &stored)
                    .await?
                    .filter(is_failure)
                {
                    return Err(error);
                }
                let url = output.url();
                let facts = format!("the job at {url} is unfinished, and its driver has stopped");
                return Err(
                    (ErrorKind::Output.error(facts)).with_remedy(Remedy::FinishOrCancel(url))
                );
            }
        }
    }

    /// The error that stopped the last driver to lead the `stored` job.
    async fn last_stop(&self, output: &Output, stored: &StoredJob) -> Result<Option<Error>> {
        let mut sessions = Sessions::new(&output.store, stored.generation, stored.job()?.id);
        sessions
            .table(self.new_session_id(), Purpose::Follow)
            .await?;
        Ok(sessions
            .leader()
            .filter(|it| !it.is_refused)
            .and_then(stop_of))
    }

    /// Waits a moment if the `stored` job has only just been stopped, and says whether it has. A command that
    /// is still running it then starts another driver.
    async fn await_heir(&self, output: &Output, stored: &StoredJob) -> Result<bool> {
        let records = output.store.objects(&stored.generation.sessions()).await?;
        let is_recent = !output.store.is_local()
            && records
                .iter()
                .any(|it| it.age.is_some_and(|age| age < LAPSE));
        if is_recent {
            sleep(BEAT).await;
        }
        Ok(is_recent)
    }

    /// Shows the progress of the driver that leads the `stored` job, for as long as one does. Says
    /// whether one did.
    async fn follow_leader(&self, output: &Output, stored: &StoredJob) -> Result<bool> {
        let Job { id, started_at, .. } = stored.job()?;
        let mut sessions = Sessions::new(&output.store, stored.generation, *id);
        let mut table = sessions
            .table(self.new_session_id(), Purpose::Follow)
            .await?;
        let started = Instant::now();
        let mut has_waited = false;
        loop {
            let seconds = (self.unix_time() - started_at).max(0.0);
            // The driver that creates a job saves its session a moment later.
            let is_new = !sessions.are_stored()
                && seconds < LAPSE.as_secs_f64()
                && started.elapsed() < LAPSE;
            if !is_new && sessions.silence().is_none_or(|it| it >= sessions.lapse()) {
                return Ok(has_waited && sessions.are_stored());
            }
            if let Some((passes, running)) = sessions.leaders_passes(&table) {
                (self.observer)(Event::Progress(Progress {
                    passes,
                    running,
                    seconds,
                    bill: table.bill(),
                    ..Progress::default()
                }));
            }
            sleep(PERIOD).await;
            has_waited = true;
            let news = sessions.read(Known::new(&table, Purpose::Follow)).await?;
            sessions.replay(news, &mut table);
        }
    }
}

/// How the command ended that was the last to lead `job`, if that is one of the `relays`.
async fn told_end(relays: &[Found], job: Option<JobId>) -> Result<Option<Result<Sorted>>> {
    Ok(
        match relays.iter().find(|it| it.job() == job && it.has_led()) {
            Some(last) if !last.is_superseded().await? => {
                last.bulletin.clone().and_then(|it| it.end)
            }
            _ => None,
        },
    )
}
