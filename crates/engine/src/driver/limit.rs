//! A command's cost limit, and the job that it finds.

use skysort_core::formats::job::Job;
use skysort_core::platform::Platform;
use tokio::time::Instant;

use super::lease::Lease;
use super::ledger::Ledger;
use super::opening::{Estimate, OpenJob, with_retrieval};
use super::output::{Output, StoredJob};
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
        if sessions.are_heard() {
            return Ok(());
        }
        let outline = outline(job, request);
        let estimate = Estimate::new(job, &outline.problem, platform, ledger.prices());
        ledger.set_prices(with_retrieval(ledger.prices(), job));
        let verdict =
            ledger.check_affordable(job, request.options.max_dollars, estimate.bill.dollars());
        if let (Err(_), Some(limit)) = (&verdict, request.options.max_dollars) {
            self.show_plan(job, &outline, estimate);
            // Its drivers may only be frozen, or asleep.
            let relays = Relay::allowing_more(&output.store, job.id, limit).await?;
            lower(
                &output,
                stored,
                limit,
                relays,
                sessions.laptop_allows_more(limit),
            )
            .await?;
        }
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

    /// Has the commands that are running the job keep to this one's limit, if that is lower. They are its
    /// relays, and any laptop that leads among its `sessions`.
    pub(super) async fn tell_limit(
        &self,
        open: &OpenJob,
        request: &SortRequest,
        sessions: &Sessions,
    ) -> Result<()> {
        let OpenJob { output, stored, .. } = open;
        let joins = !open.is_new
            && stored.outcome.is_none()
            && self.shift.as_ref().is_none_or(|it| it.owes_limit());
        if let Some(limit) = request.options.max_dollars.filter(|_| joins) {
            let relays = Relay::allowing_more(&output.store, stored.job()?.id, limit).await?;
            let asks_laptop = sessions.are_heard() && sessions.laptop_allows_more(limit);
            // A command that is refused changes nothing.
            if asks_laptop || !relays.is_empty() {
                open.compare_here().await?;
            }
            lower(output, stored, limit, relays, asks_laptop).await?;
        }
        self.shift.iter().for_each(|it| it.note_limit_told());
        Ok(())
    }
}

/// Stores `limit` for these `relays` of the `stored` job, and for its leader if it `asks_laptop`.
async fn lower(
    output: &Output,
    stored: &StoredJob,
    limit: f64,
    relays: Vec<Relay>,
    asks_laptop: bool,
) -> Result<()> {
    for relay in relays {
        relay.lower_limit(limit).await?;
    }
    if asks_laptop {
        Lease::ask(&output.store, stored.generation, limit).await?;
    }
    Ok(())
}

/// Tells the limits of later commands from those that a command has found at its job.
pub(super) struct LaterLimits {
    /// That of each session, as it was found.
    found: Vec<(u32, f64)>,
    /// Those of the commands that were running, whose next drivers have them too.
    running: Vec<f64>,
}

impl LaterLimits {
    pub fn new(job: &Job, sessions: &Sessions) -> Self {
        let unsaved = job.request.as_ref().filter(|_| !sessions.are_stored());
        let running = sessions.limits().filter(|(id, _)| sessions.may_go_on(*id));
        Self {
            found: sessions.limits().collect(),
            running: running
                .map(|(_, limit)| limit)
                .chain(unsaved.and_then(|it| it.max_dollars))
                .collect(),
        }
    }

    /// The lowest that the `sessions` now show.
    pub fn lowest(&self, sessions: &Sessions) -> f64 {
        let later = sessions
            .limits()
            .filter(|it| !self.found.contains(it) && !self.running.contains(&it.1));
        later.map(|(_, limit)| limit).fold(f64::INFINITY, f64::min)
    }
}
