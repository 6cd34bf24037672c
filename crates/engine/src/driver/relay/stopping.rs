//! What Ctrl-C and `cancel` do to the relays of other commands.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use skysort_core::names::{JobId, RELAYS};
use skysort_core::relay::SILENT;
use skysort_core::spec::JobSpec;
use tokio::time::{Instant, timeout};

use super::finding::Found;
use super::records::{Canceller, Relay};
use super::watching::Watcher;
use crate::driver::Client;
use crate::driver::output::{Output, StoredJob};
use crate::error::{Error, ErrorKind, Remedy, Result};
use crate::store::{Location, Store};

/// How long someone who has pressed Ctrl-C waits for a store that does not answer.
const TIME_TO_ANSWER: Duration = Duration::from_secs(5);
/// And for one that does, however slow their link.
const TIME_TO_FIND: Duration = Duration::from_secs(30);
/// How long a driver that has been stopped goes on with what it should not leave half done.
pub(super) const TIME_TO_LINGER: Duration = Duration::from_secs(4);

impl Client {
    /// Runs a `command` that sorts by `spec`, or else resumes whichever job is in `output`. An interrupt
    /// also stops the relays that earlier commands have left at that job, unless they are detached. A
    /// command that still watches one starts another.
    pub(in crate::driver) async fn stoppable<T>(
        &self,
        output: &Location,
        spec: Option<&JobSpec>,
        command: impl AsyncFnOnce(Self) -> Result<T>,
    ) -> Result<T> {
        let client = Self {
            own_job: Arc::default(),
            own_relay: Arc::default(),
            ..self.clone()
        };
        let (job, relay) = (client.own_job.clone(), client.own_relay.clone());
        let interrupt = match command(client).await {
            Err(error) if error.kind() == ErrorKind::Interrupted && output.is_s3() => error,
            end => return end,
        };
        // Its own drivers are known to be at work, which is worth a longer wait.
        let time = TIME_TO_ANSWER + relay.get().map_or(Duration::ZERO, |_| SILENT);
        let stop = async {
            let store = self.access(output, &[]).await.ok()?.output().store;
            timeout(time, store.objects(RELAYS)).await.ok()?.ok();
            if let Some(&id) = relay.get() {
                let store = store.clone();
                timeout(time, Relay { store, id }.attach())
                    .await
                    .ok()?
                    .ok()?;
            }
            self.stop_relays(&store, spec, job.get().copied(), time)
                .await
                .ok()
        };
        let Ok(Some((stopped, going_on))) = timeout(TIME_TO_FIND, stop).await else {
            self.notice(format!(
                "the store did not answer, so any cloud drivers of the job at {output} may still be at work"
            ));
            return Err(interrupt);
        };
        let rest = |found: Found| async move {
            if let Some(brief) = &found.brief {
                let watcher = Watcher::new(self, &found.relay, brief, Instant::now());
                watcher.succeeding(&found).await_rest().await;
            }
        };
        join_all(Vec::from_iter(stopped.into_iter().map(rest))).await;
        Err(match going_on {
            Some(url) => interrupt.with_remedy(Remedy::Wait(url)),
            None => interrupt,
        })
    }

    /// Gives the relays that it has stopped, and the URL of `output` if a detached one goes on.
    async fn stop_relays(
        &self,
        store: &Store,
        spec: Option<&JobSpec>,
        job: Option<JobId>,
        time_to_answer: Duration,
    ) -> Result<(Vec<Found>, Option<String>)> {
        let mut relays = Relay::all(store).await?;
        relays.retain(
            |found| match (found.open_brief(), job.zip(found.job()), spec) {
                (None, ..) => false,
                (_, Some((own, its)), _) => own == its,
                (Some(brief), _, Some(spec)) => brief.spec == *spec,
                (.., None) => found.job().is_some(),
            },
        );
        let (mut detached, stopped): (Vec<_>, Vec<_>) =
            relays.into_iter().partition(Found::is_detached);
        let stops = try_join_all(Vec::from_iter(stopped.iter().map(|it| it.relay.stop())));
        timeout(time_to_answer, stops)
            .await
            .unwrap_or(Err(Error::interrupted()))?;
        // One whose drivers were lost may have outlasted its job.
        if detached.iter().any(Found::is_silent) {
            let store = store.clone();
            let latest = Output { store }.latest().await?;
            let open = latest
                .filter(|it| it.outcome.is_none())
                .and_then(|it| it.id());
            detached.retain(|it| !it.is_silent() || it.job().is_none_or(|job| Some(job) == open));
        }
        let goes_on = Found::in_charge(&detached, detached.first().and_then(Found::job)).await?;
        Ok((stopped, goes_on.map(|_| store.url(""))))
    }

    /// Fails if this driver's relay has been [cancelled](Relay::cancel_unbegun).
    pub(in crate::driver) async fn check_not_cancelled(&self) -> Result<()> {
        match &self.shift {
            Some(shift) => shift.relay.check_not_cancelled().await,
            None => Ok(()),
        }
    }

    /// Like [`interruptible`](Self::interruptible), but a relay's driver gets some time to finish `work`.
    pub(in crate::driver) async fn lingering<T>(
        &self,
        work: impl Future<Output = Result<T>> + Unpin,
    ) -> Result<T> {
        let (mut work, mut is_half_done) = (work, false);
        let first = async {
            is_half_done = true;
            let end = (&mut work).await;
            is_half_done = false;
            end
        };
        match self.interruptible(first).await {
            Err(interrupt) if is_half_done && self.shift.is_some() => {
                (timeout(TIME_TO_LINGER, work).await).unwrap_or(Err(interrupt))
            }
            end => end,
        }
    }

    /// Fails if this driver has been stopped or replaced, which one that was frozen has yet to notice.
    pub(in crate::driver) async fn check_on_duty(&self) -> Result<()> {
        let Some(shift) = &self.shift else {
            return Ok(());
        };
        match tokio::try_join!(shift.relay.has_brief(), shift.relay.bulletin())? {
            (true, Some(it)) if it.driver == shift.meter.tenure.driver => Ok(()),
            _ => Err(Error::interrupted()),
        }
    }
}

impl Relay {
    /// The relays in `store` that have yet to find or begin their jobs.
    pub async fn unbegun(store: &Store) -> Result<Vec<Self>> {
        let relays = Self::all(store).await?.into_iter();
        Ok(relays
            .filter(Found::is_unbegun)
            .map(|it| it.relay)
            .collect())
    }

    /// Whether one of its drivers has begun the `stored` job.
    pub fn has_begun(&self, stored: &StoredJob) -> bool {
        stored.job().is_ok_and(|it| it.relay == Some(self.id))
    }

    /// Whether the `stored` job is that of a relay that a `cancel` marked as it began it.
    pub async fn was_forestalled(store: &Store, stored: &StoredJob) -> Result<bool> {
        let Some(id) = stored.job().ok().and_then(|it| it.relay) else {
            return Ok(false);
        };
        let store = store.clone();
        let relay = Self { store, id };
        Ok(!stored.is_committed() && relay.canceller().await? == Some(Canceller::Other))
    }

    /// Cancels those of the `relays` that are still [`unbegun`](Self::unbegun). Says whether there were any.
    pub async fn cancel_unbegun(relays: &[Self]) -> Result<bool> {
        let cancel = async |relay: &Self| {
            let is_unbegun = relay.find().await?.is_unbegun();
            if is_unbegun {
                relay.cancel(Canceller::Other).await?;
            }
            Result::<_>::Ok(is_unbegun)
        };
        let cancelled = try_join_all(Vec::from_iter(relays.iter().map(cancel))).await?;
        Ok(cancelled.contains(&true))
    }
}
