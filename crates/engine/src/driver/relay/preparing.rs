//! A standby reads the job's records while the duty is about to be free, so that workers do not wait for that.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use skysort_core::attempts::Sequel;
use skysort_core::relay::{BEAT, SILENT, STANDBY_BEAT, Terms};
use tokio::sync::watch;
use tokio::time::sleep;

use super::records::{Bulletin, JobName};
use super::standby::Member;
use crate::driver::output::Output;
use crate::driver::recall::widen_reads;
use crate::driver::sessions::Sessions;
use crate::driver::stages::Stages;
use crate::error::Result;

/// A cost limit keeps nothing back for reading ahead, so under one of fewer dollars the standby does without.
const LEAST_LIMIT: f64 = 1.0;

/// A duty that may soon be free.
#[derive(Clone, Copy)]
pub(super) struct Prospect {
    job: JobName,
    /// The time until then.
    wait: Duration,
}

impl Member<'_> {
    /// The time until the driver that wrote the `last` bulletin means to hand over.
    pub(super) fn time_to_handover(&self, last: &Bulletin) -> Duration {
        match last.drivers.line(last.driver).map(|it| it.sequel) {
            Some(Sequel::Runs { time_left, .. }) => time_left.saturating_sub(self.timetable.notice),
            _ => Duration::MAX,
        }
    }

    /// What to read ahead, if the `last` bulletin has stood for so long a `silence` that its driver may be dead, or if
    /// that is about to hand over.
    pub(super) fn prospect(
        &self,
        last: &Bulletin,
        silence: Duration,
        terms: &Terms,
    ) -> Option<Prospect> {
        // A standby that can store nothing cannot take the duty either.
        let is_cut_off = self.meter.untold_time() > last.slowness.stretch(2 * STANDBY_BEAT);
        if is_cut_off || terms.bounds.dollars.is_some_and(|it| it < LEAST_LIMIT) {
            return None;
        }
        let handover =
            Some(self.time_to_handover(last)).filter(|&it| it < self.timetable.preparation());
        let is_silent = silence > last.slowness.stretch(STANDBY_BEAT);
        let rescue = is_silent.then(|| last.slowness.stretch(SILENT).saturating_sub(silence));
        let wait = handover.into_iter().chain(rescue).min()?;
        last.job.map(|job| Prospect { job, wait })
    }

    /// Keeps the copies of a job's records current, whenever one is `wanted`.
    pub(super) async fn prepare(
        &self,
        mut wanted: watch::Receiver<Option<Prospect>>,
    ) -> Infallible {
        while let Ok(Some(Prospect { job, .. })) =
            wanted.wait_for(Option::is_some).await.map(|it| *it)
        {
            let read = self.ahead.fill(Box::pin(self.read_job(job, &wanted)));
            if let Err(error) = read.await {
                tracing::info!(%error, "the standby could not read ahead");
            }
            sleep(STANDBY_BEAT).await;
        }
        std::future::pending().await
    }

    /// Reads what a driver does as it takes up the job `name`, and then whatever changes, for as long as that is `wanted`.
    async fn read_job(
        &self,
        name: JobName,
        wanted: &watch::Receiver<Option<Prospect>>,
    ) -> Result<()> {
        let store = self.relay.store.clone();
        let output = Output { store };
        let stored = output.generation(name.generation).await?;
        let (job, store) = (stored.job()?, output.of(&stored).store);
        widen_reads(&self.meter.tenure.stores, job);
        let mut sessions = Sessions::new(&store, name.generation, name.id);
        let mut settled = BTreeSet::new();
        let wait = || Some(wanted.borrow().filter(|it| it.job == name)?.wait);
        while wait().is_some() {
            let stages = Stages::read_all(&store, name.generation, name.id);
            tokio::try_join!(sessions.read_ahead(&mut settled), stages)?;
            // Each round lists every scratch bucket, and only the last few need to be close together.
            sleep((wait().unwrap_or_default() / 2).max(BEAT)).await;
        }
        Ok(())
    }
}
