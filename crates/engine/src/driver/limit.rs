//! A command's cost limit, and the job that it finds.

use skysort_core::formats::job::Job;
use skysort_core::platform::Platform;
use tokio::time::Instant;

use super::ledger::Ledger;
use super::opening::{Estimate, OpenJob, with_retrieval};
use super::output::StoredJob;
use super::relay::Relay;
use super::resume::outline;
use super::sessions::{Purpose, Sessions};
use super::{Access, Client, SortRequest};
use crate::error::Result;

impl SortRequest {
    fn may_find_limit_spent(&self) -> bool {
        self.options.max_dollars.is_some() && !self.options.restart
    }
}

impl Client {
    /// Refuses a `request` that repeats the `stored` job, if that has stopped and is at its limit. A survey or
    /// a cloud driver would find that out too, but a few such tries would cost more than the limit has left.
    pub(super) async fn refuse_if_spent(
        &self,
        request: &SortRequest,
        access: &Access,
        stored: &StoredJob,
        platform: &Platform,
    ) -> Result<()> {
        let is_same = |it: &&Job| {
            it.is_runnable()
                && it.spec(it.request.as_ref(), &request.spec.sink.output) == request.spec
        };
        let may_be_spent = request.may_find_limit_spent() && stored.outcome.is_none();
        let Some(job) = stored.job().ok().filter(|it| may_be_spent && is_same(it)) else {
            return Ok(());
        };
        let output = access.output().of(stored);
        let mut ledger = Ledger::new(self, Instant::now(), access, platform);
        ledger.table.set_first(false);
        ledger.table.set_first_usage(job.first_usage);
        let mut sessions = Sessions::new(&output.store, stored.generation, job.id);
        ledger.replay(&mut sessions, Purpose::Follow).await?;
        if sessions.silence().is_some_and(|it| it < sessions.lapse()) {
            return Ok(());
        }
        let forecast = Estimate::new(
            job,
            &outline(job, request).problem,
            platform,
            ledger.prices(),
        );
        ledger.set_prices(with_retrieval(ledger.prices(), job));
        let verdict =
            ledger.check_affordable(job, request.options.max_dollars, forecast.bill.dollars());
        ledger.close().await;
        verdict
    }

    /// The same for a laptop that has yet to look at OUTPUT.
    pub(super) async fn refuse_here_if_spent(&self, request: &SortRequest) -> Result<()> {
        if self.shift.is_none() && request.output.is_s3() && request.may_find_limit_spent() {
            let access = self.access(&request.output, &[]).await?;
            if let Some(stored) = access.output().latest().await?
                && let Ok(fleet) = self.fleet(&access).await
            {
                self.refuse_if_spent(request, &access, &stored, &fleet.platform)
                    .await?;
            }
        }
        Ok(())
    }

    /// The cost limit that this command brings to a job which others may be running. It holds for them too.
    pub(super) fn new_limit(&self, open: &OpenJob, request: &SortRequest) -> Option<f64> {
        let is_new_command = self.shift.as_ref().is_none_or(|it| it.is_new_command);
        let joins = is_new_command && !open.is_new && open.stored.outcome.is_none();
        request.options.max_dollars.filter(|_| joins)
    }

    pub(super) async fn lower_relays_limits(
        &self,
        open: &OpenJob,
        request: &SortRequest,
    ) -> Result<()> {
        match self.new_limit(open, request).zip(open.stored.id()) {
            Some((limit, job)) => {
                Box::pin(Relay::lower_limits(&open.output.store, job, limit)).await
            }
            None => Ok(()),
        }
    }
}
