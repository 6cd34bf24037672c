//! A job's [limits](Bounds), which all its drivers keep to.
//!
//! A command's limits replace the job's. Where it names none, those of a running job stand. The control record
//! has the limits whenever they are not those that the job's last leader had.

use skysort_core::formats::job::Job;
use skysort_core::formats::session::Request;
use skysort_core::names::JobId;
use skysort_core::platform::Platform;
use skysort_core::relay::{Bounds, Terms};
use tokio::time::{Instant, sleep};

use super::lease::PERIOD;
use super::ledger::Ledger;
use super::opening::{Estimate, OpenJob, with_retrieval};
use super::output::{Output, StoredJob};
use super::relay::{Found, Standing, read_control};
use super::resume::outline;
use super::sessions::{Purpose, Sessions};
use super::{Access, Client, SortRequest};
use crate::error::Result;
use crate::store::Store;

impl SortRequest {
    fn may_find_limit_spent(&self) -> bool {
        self.options.max_dollars.is_some() && !self.options.restart
    }
}

impl Client {
    /// Refuses a `request` that repeats the `stored` job, if that has stopped and is at its limit. A survey or
    /// a cloud driver would find that out too, but a few such tries would cost more than the limit has left.
    /// Otherwise it gives what counts against that limit already.
    pub(super) async fn refuse_if_spent(
        &self,
        request: &SortRequest,
        access: &Access,
        stored: &StoredJob,
        platform: &Platform,
    ) -> Result<f64> {
        let may_be_spent = request.may_find_limit_spent() && stored.outcome.is_none();
        let Some(job) = stored
            .job()
            .ok()
            .filter(|it| may_be_spent && it.is_runnable())
        else {
            return Ok(0.0);
        };
        let output = access.output().of(stored);
        let mut ledger = Ledger::new(self, Instant::now(), access, platform);
        ledger.table.set_first(false);
        ledger.table.set_first_usage(job.first_usage);
        let mut sessions = Sessions::new(&output.store, stored.generation, job.id);
        ledger.replay(&mut sessions, Purpose::Follow).await?;
        let is_same = job.was_begun_by(&request.spec);
        if sessions.are_heard() || !is_same {
            return Ok(ledger.bill().dollars());
        }
        let outline = outline(job, request);
        let estimate = Estimate::new(job, &outline.problem, platform, ledger.prices());
        ledger.set_prices(with_retrieval(ledger.prices(), job));
        let verdict =
            ledger.check_affordable(job, request.options.max_dollars, estimate.bill.dollars());
        if verdict.is_err() {
            self.show_plan(job, &outline, estimate);
            (self.tell_spent(&output, job, request.options.max_dollars, &sessions)).await?;
        }
        ledger.close().await;
        verdict.map(|()| ledger.bill().dollars())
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

    /// Gives the `open` job the limits in `ledger`, and that the job's. Another driver `is_leading` it, or none is.
    pub(super) async fn settle_bounds(
        &self,
        open: &OpenJob,
        ledger: &mut Ledger,
        is_leading: bool,
    ) -> Result<()> {
        let (own, job, sessions) = (
            ledger.bounds(),
            open.stored.job()?,
            ledger.recorder.sessions(),
        );
        if open.stored.outcome.is_none() {
            let compare = open.compare_here();
            let (number, bounds) = self
                .tell(&open.output, job, sessions, (own, is_leading), compare)
                .await?;
            self.note_bounds(own, bounds, "another");
            ledger.set_bounds(number, bounds);
        }
        Ok(())
    }

    /// Gives `job` the limit in `dollars` that it has spent already. Its other drivers may be frozen or asleep.
    pub(super) async fn tell_spent(
        &self,
        output: &Output,
        job: &Job,
        dollars: Option<f64>,
        sessions: &Sessions,
    ) -> Result<()> {
        if sessions.have_all_ended() && Found::at(&output.store).await?.incumbent().is_none() {
            return Ok(());
        }
        let own = Bounds {
            dollars,
            ..Bounds::default()
        };
        (self
            .tell(output, job, sessions, (own, true), async { Ok(()) })
            .await)
            .map(drop)
    }

    /// Stores a command's `own` limits as those of `job`, unless they are. If others are at work, theirs fill the gaps, and
    /// the command must first `compare` its input: one that is refused changes nothing. Gives the limits and their number.
    async fn tell(
        &self,
        output: &Output,
        job: &Job,
        sessions: &Sessions,
        (own, is_led): (Bounds, bool),
        compare: impl Future<Output = Result<()>>,
    ) -> Result<(u32, Bounds)> {
        // A relay's command has had its say, and the relay's driver only passes that on to a job of others.
        let relay = self.relay_id();
        let is_told =
            |it: &Terms| relay.is_some() && (it.job == Some(job.id) || job.relay == relay);
        if let Some(terms) = self.shift.as_ref().map(|it| it.terms()).filter(is_told) {
            return Ok((terms.number, terms.bounds));
        }
        let found = Found::at(&output.store).await?;
        let terms = &found.control.terms;
        let last = (sessions.leader().and_then(|it| it.request.as_ref())).or(job.request.as_ref());
        let standing = (Standing::of(&found.control, job.id).map(|it| it.bounds))
            .or(last.map(Request::bounds))
            .unwrap_or_default();
        let has_relay = relay.is_none()
            && found
                .incumbent()
                .is_some_and(|it| it.job.is_none_or(|it| it == job.id));
        let bounds = match (has_relay, is_led) {
            (true, _) => own.or(terms.bounds).or(standing),
            (false, true) => own.or(standing),
            (false, false) => own,
        };
        // The relay's next driver starts from the control record.
        if bounds == standing && (relay.is_none() || bounds == terms.bounds) {
            return Ok((terms.number, bounds));
        }
        if has_relay || is_led {
            Box::pin(compare).await?;
        }
        let control = found.amend(|it| {
            let may_write = !is_told(&it.terms) && relay.is_none_or(|id| it.runs(id));
            may_write.then(|| it.terms.limit(job.id, bounds)).is_some()
        });
        let terms = control.await?.terms;
        Ok((terms.number, terms.bounds_of(job.id).unwrap_or(bounds)))
    }

    /// The control record's terms, if they give `job` other limits than the `known` ones.
    pub(super) async fn changed_bounds(
        &self,
        store: &Store,
        job: JobId,
        known: Bounds,
    ) -> Option<Terms> {
        let terms = match &self.shift {
            Some(shift) => shift.terms(),
            None => {
                let mut control = read_control(&store.aside()).await.ok()?;
                let Standing { number, bounds, .. } = Standing::of(&control, job)?;
                control.terms.limit(job, bounds);
                control.terms.number = number;
                control.terms
            }
        };
        let bounds = terms.bounds_of(job).filter(|it| *it != known)?;
        self.note_bounds(known, bounds, "a later");
        Some(terms)
    }

    /// Gives those terms once they do. A relay's driver has them at hand, and so looks more often.
    pub(super) async fn await_bounds(&self, store: &Store, job: JobId, known: Bounds) -> Terms {
        loop {
            sleep(self.shift.as_ref().map_or(PERIOD, |_| PERIOD / 8)).await;
            if let Some(terms) = self.changed_bounds(store, job, known).await {
                return terms;
            }
        }
    }

    /// Tells the user of the `bounds` that are not among the `known` ones, and `which` command gave them.
    pub(super) fn note_bounds(&self, known: Bounds, bounds: Bounds, which: &str) {
        for option in bounds.options_beyond(known) {
            self.notice(format!("{which} command has given the job {option}"));
        }
    }
}

/// Whether `job` keeps only the rows that satisfy a condition, which its forecast knows nothing of.
pub(super) fn filters(job: &Job) -> bool {
    (job.form.table()).is_some_and(|it| it.edits.condition.is_some())
}
