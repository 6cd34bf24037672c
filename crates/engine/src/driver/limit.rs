//! A command's [bounds](skysort_core::bounds), and the job that it finds.

use skysort_core::bounds::Bounds;
use skysort_core::formats::job::Job;
use skysort_core::formats::session::{Refused, Request};
use skysort_core::platform::Platform;
use tokio::time::Instant;

use super::lease::{Lease, Term};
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
            let refused = (request.number, request.options.max_dollars);
            tell_spent(&output, stored, &mut ledger, refused, &sessions).await?;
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

    /// What this driver's session is to say of `request`, which has found these `sessions` at the job.
    pub(super) fn record_among(
        &self,
        open: &OpenJob,
        request: &SortRequest,
        sessions: &Sessions,
    ) -> Request {
        let last = last_number(sessions);
        let mut record = Request {
            number: (request.number).unwrap_or(last.saturating_add(u32::from(!open.is_new))),
            is_unchecked: open.comparison.is_some(),
            ..self.record_of(request)
        };
        let later = request.later.and(later_bounds(record.number, sessions));
        self.note_lowering(record.bounds(), later);
        record.keep_to(later);
        record
    }

    /// Has the earlier commands that are running the job keep to the bounds of `record`, where those are lower.
    /// They are its relays, and any laptop that leads among its `sessions`.
    pub(super) async fn tell_bounds(
        &self,
        open: &OpenJob,
        record: &Request,
        sessions: &Sessions,
    ) -> Result<()> {
        let (OpenJob { output, stored, .. }, bounds) = (open, record.bounds());
        if open.is_new || stored.outcome.is_some() || bounds == Bounds::default() {
            return Ok(());
        }
        let job = stored.job()?.id;
        let mut relays = Relay::allowing_more(&output.store, job, record.number, bounds).await?;
        relays.retain(|it| !it.is_that_of(self));
        let is_earlier = leaders_request(sessions).is_none_or(|it| it.number <= record.number);
        let asks_laptop = is_earlier && sessions.are_heard() && sessions.laptop_allows_more(bounds);
        // A command that is refused changes nothing.
        if asks_laptop || !relays.is_empty() {
            open.compare_here().await?;
        }
        lower(output, stored, bounds, relays, asks_laptop).await
    }

    /// Has `ledger` keep to the bounds of later commands, which its sessions show or its lease was asked for.
    pub(super) fn heed_later(&self, ledger: &mut Ledger) {
        let number = ledger.request().map_or(0, |it| it.number);
        let asked = ledger.recorder.term.as_ref().map(Term::asked);
        let later = later_bounds(number, ledger.recorder.sessions()).and(asked.unwrap_or_default());
        self.note_lowering(ledger.bounds(), later);
        ledger.recorder.keep_to(&mut ledger.table, later);
    }

    pub(super) fn note_lowering(&self, own: Bounds, later: Bounds) {
        for option in later.lowered_since(own).options() {
            self.notice(format!("a later command has given the job {option}"));
        }
    }
}

/// Passes on the `dollars` of a command that is refused since the `stored` job has spent them. It stores no
/// session, and has a `number` only if it has been at the job before. The earlier commands may be
/// following, frozen or asleep, so any that still allows more finds the limit in a page.
pub(super) async fn tell_spent(
    output: &Output,
    stored: &StoredJob,
    ledger: &mut Ledger,
    (number, dollars): (Option<u32>, Option<f64>),
    sessions: &Sessions,
) -> Result<()> {
    let bounds = Bounds {
        dollars,
        ..Bounds::default()
    };
    let number = number.unwrap_or(last_number(sessions).saturating_add(1));
    let allows_more = |it: &Request| {
        let kept = it.bounds().within(later_bounds(it.number, sessions));
        it.number < number && kept.exceed(bounds)
    };
    if sessions.requests().any(allows_more) {
        let refused = Some(Refused { number, bounds });
        ledger.recorder.told_limit = refused;
        (sessions.leave_refusal(ledger.table.session(), Default::default(), refused)).await?;
    }
    let relays = Relay::allowing_more(&output.store, stored.job()?.id, u32::MAX, bounds).await?;
    lower(
        output,
        stored,
        bounds,
        relays,
        sessions.laptop_allows_more(bounds),
    )
    .await
}

/// Stores `bounds` for these `relays` of the `stored` job, and for its leader if it `asks_laptop`.
async fn lower(
    output: &Output,
    stored: &StoredJob,
    bounds: Bounds,
    relays: Vec<Relay>,
    asks_laptop: bool,
) -> Result<()> {
    for relay in relays {
        relay.keep_to(bounds).await?;
    }
    if asks_laptop {
        Lease::ask(&output.store, stored.generation, bounds).await?;
    }
    Ok(())
}

/// What the commands ask that did not come before that with this `number`.
fn later_bounds(number: u32, sessions: &Sessions) -> Bounds {
    let checked = sessions.requests().filter(|it| !it.is_unchecked);
    let refused = sessions.refused.iter().map(|it| (it.number, it.bounds));
    let all = checked.map(|it| (it.number, it.bounds())).chain(refused);
    all.filter(|it| it.0 >= number)
        .fold(Bounds::default(), |all, it| all.and(it.1))
}

/// The number of the latest command that `sessions` show.
fn last_number(sessions: &Sessions) -> u32 {
    let refused = sessions.refused.iter().map(|it| it.number);
    let joined = sessions.requests().map(|it| it.number);
    joined.chain(refused).max().unwrap_or(0)
}

/// Whether `job` keeps only the rows that satisfy a condition, which its forecast knows nothing of.
pub(super) fn filters(job: &Job) -> bool {
    (job.form.table()).is_some_and(|it| it.edits.condition.is_some())
}

fn leaders_request(sessions: &Sessions) -> Option<&Request> {
    sessions.leader()?.request.as_ref()
}

/// Whether the leader among `sessions` has yet to take on the bounds of `record`. It may have had no lease
/// and no bulletin when those were first told.
pub(super) fn is_unheeded(record: &Request, sessions: &Sessions) -> bool {
    leaders_request(sessions)
        .is_some_and(|it| it.number <= record.number && it.bounds().exceed(record.bounds()))
}
