//! `wait`: follow a job that another command has begun.
//!
//! The job's records say which job that is, and how it has ended. A relay only tells how it is going.

use skysort_core::formats::job::Job;
use skysort_core::formats::session::Leader;
use skysort_core::names::JobId;
use skysort_core::relay::BEAT;
use tokio::time::{Instant, sleep};

use super::control::Found;
use super::watching::{Until, Watcher};
use crate::commit::read_if_sound;
use crate::driver::input::Comparison;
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
            // In this order, any job that the relay names is found.
            let found = Found::at(&output.store).await?;
            let latest = output.latest().await?;
            let job = latest.as_ref().and_then(StoredJob::id);
            let has_ended = latest.as_ref().is_some_and(|it| it.outcome.is_some());
            // A silent relay with no job was not meant for one that may have begun since.
            let is_coming = found.job().is_none() && !found.is_silent();
            let has_relay = found.order().is_some() && (found.job() == job || is_coming);
            if let Some(stored) = latest.as_ref().filter(|_| !has_relay || found.is_silent())
                && self.follow_leader(&output.of(stored), stored).await?
            {
                continue;
            }
            if has_relay
                && let Some(mut watcher) = Watcher::new(self, &found, Instant::now(), false)
            {
                let end = watcher
                    .relieving(async |it| it.watch(Until::Ended).await)
                    .await?;
                let last = watcher.bulletin.take().filter(|it| it.end.is_some());
                match (end, last) {
                    (Some(Ok(sorted)), _) => return Ok(End::Seen(sorted)),
                    (Some(Err(error)), _) if error.kind() == ErrorKind::Interrupted => {
                        let stop = watcher.relay.check_runs().await.err();
                        let stop = stop.filter(|it| it.kind() != ErrorKind::Interrupted);
                        heard =
                            stop.map(|it| (job.filter(|_| it.kind() != ErrorKind::Cancelled), it));
                    }
                    // It may be a refusal of that one command, or the end of a job that has been replaced.
                    (Some(Err(error)), Some(last)) => {
                        let is_refused = !last.has_compared && Comparison::is_refusal(&error);
                        let its = last.job.map(|it| it.id).or(found.job());
                        heard = Some((its.filter(|_| !is_refused), error));
                    }
                    (Some(Err(error)), None) => return Err(error),
                    (None, _) => {}
                }
                continue;
            }
            let told = told_end(&found, latest.as_ref()).await?;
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
            .and_then(|it| serde_json::from_value(it.stop.clone()?).ok()))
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

/// How the relay that has been `found` ended, if it was the last to lead the `latest` job, and for more than to be refused.
async fn told_end(found: &Found, latest: Option<&StoredJob>) -> Result<Option<Result<Sorted>>> {
    let last = found.bulletin.as_ref().filter(|it| it.has_compared);
    let (Some(end), Some(stored)) = (last.and_then(|it| it.end.clone()), latest) else {
        return Ok(None);
    };
    let leader: Option<Leader> = read_if_sound(&found.store, &stored.generation.lease()).await?;
    let has_led = leader.and_then(|it| it.relay) == found.relay().map(|it| it.id);
    Ok((has_led && found.job() == stored.id()).then_some(end))
}
