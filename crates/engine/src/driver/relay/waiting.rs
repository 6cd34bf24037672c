//! `wait`: follow a job that another command has begun.

use skysort_core::formats::job::Job;
use tokio::time::{Instant, sleep};

use super::records::{Found, JobName, Relay};
use super::watching::{Until, Watcher, rebilled};
use crate::driver::lease::{LAPSE, PERIOD};
use crate::driver::output::{Output, StoredJob};
use crate::driver::sessions::{Known, Purpose, Sessions};
use crate::driver::{Client, Event, Progress, Sorted};
use crate::error::{ErrorKind, Remedy, Result};
use crate::store::Location;

impl Client {
    /// Follows the job in `output` to its end, and gives what its `sort` would.
    ///
    /// If its cloud drivers are all lost, this starts another. It resumes no job that was stopped, and
    /// to interrupt it stops none.
    pub async fn wait(&self, output: &Location) -> Result<Sorted> {
        match Box::pin(self.interruptible(self.await_end(output))).await? {
            Some(sorted) => Ok(sorted),
            None => Box::pin(self.resume(output, None)).await,
        }
    }

    /// Gives the result as a relay has told it, or nothing if only the job's outcome tells its end.
    async fn await_end(&self, location: &Location) -> Result<Option<Sorted>> {
        let output = self.access(location, &[]).await?.output();
        loop {
            let relays = Relay::all(&output.store).await?;
            if let Some(found) = relays.iter().find(|it| it.is_open())
                && let Some(brief) = found.relay.brief().await?
                // Its `--restart` was not meant for a job that may have begun since.
                && !(brief.options.restart && found.job().is_none() && found.is_silent())
            {
                let watcher = Watcher::new(self, &found.relay, &brief.settings, Instant::now());
                match watcher.joining(found).watch(Until::Ended).await? {
                    Some(Ok(sorted)) => return Ok(Some(sorted)),
                    Some(Err(error)) if error.kind() != ErrorKind::Interrupted => {
                        return Err(error);
                    }
                    _ => continue,
                }
            }
            let stored = output.existing().await?;
            if self.follow_leader(&output.of(&stored), &stored).await? {
                continue;
            }
            return match (told_end(relays, &stored), &stored.outcome) {
                (Some(Ok(sorted)), _) if output.manifest_file().await?.is_some() => Ok(Some(
                    rebilled(sorted, &output.store, JobName::of(&stored)).await,
                )),
                (_, Some(_)) => Ok(None),
                (Some(Err(error)), None) if error.kind() != ErrorKind::Interrupted => Err(error),
                (_, None) => {
                    let url = output.url();
                    let facts =
                        format!("the job at {url} is unfinished, and its driver has stopped");
                    Err(ErrorKind::Output
                        .error(facts)
                        .with_remedy(Remedy::FinishOrCancel(url)))
                }
            };
        }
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

/// How the last of the `relays` that worked on the `stored` job has ended.
fn told_end(relays: Vec<Found>, stored: &StoredJob) -> Option<Result<Sorted>> {
    let last = relays.into_iter().find(|it| it.job() == stored.id())?;
    last.bulletin?.end
}
