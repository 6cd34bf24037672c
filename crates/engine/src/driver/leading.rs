//! Taking part in a job: as its leader, or by following the driver that leads.
//!
//! ```text
//! look ─▶ follow, until the lease is free ─▶ take it ─▶ lead ─▶ the job's end
//!  ▲                                            │         │
//!  └────────────────────────────────────────────┴─────────┘  another driver has the lease
//! ```
//!
//! A leader that has yet to compare its input gets the job no further. So it leaves the lease to any driver that
//! has, and compares with no worker.
//!
//! The drivers of one relay hold no election here. The lease goes at once to whichever has the duty.

use std::pin::pin;
use std::time::Duration;

use skysort_core::formats::job::{Job, Outcome};
use skysort_core::input::Waivers;
use skysort_core::lifecycle::{Command, State};
use tokio::time::sleep;

use super::committing::{Committer, Ending};
use super::lease::{Lease, PERIOD};
use super::ledger::Ledger;
use super::opening::OpenJob;
use super::sessions::{Purpose, Sessions};
use super::{Client, Event, Settings};
use crate::error::Result;

/// The least time between two looks at the lease.
const LEAST_PAUSE: Duration = Duration::from_millis(250);

impl Client {
    /// Sees the job that `ledger` has joined to its end.
    pub(super) async fn take_part(
        &self,
        open: &mut OpenJob,
        waivers: Waivers,
        ledger: &mut Ledger,
    ) -> Result<Ending> {
        let mut watch = Watch::new(open.stored.job()?, ledger.recorder.clock.now());
        let mut is_following = false;
        // Whether another driver has been at work since the outcome was looked for.
        let mut is_behind = false;
        // The limits are given once it is known whether another driver is at work.
        let mut has_limited = open.is_new;
        loop {
            if !open.owes_comparison() {
                ledger.note_comparison();
            }
            let now = ledger.recorder.clock.now();
            let left = watch.time_left(ledger.recorder.sessions(), now);
            let sessions = ledger.recorder.sessions();
            let holder = match sessions.lease {
                Some(_) => sessions.leaders_relay(),
                None => open.stored.job()?.relay,
            };
            let is_own = holder.is_some() && holder == self.relay_id();
            let left = match self.shift.as_ref().filter(|_| is_own) {
                Some(shift) => (!shift.has_term()).then_some(LEAST_PAUSE),
                None => left,
            };
            if let Some(left) = left.filter(|_| !open.is_new) {
                if !is_own && !std::mem::replace(&mut is_following, true) {
                    (self.observer)(Event::OtherDriver);
                }
                self.show_leaders_progress(ledger);
                // The heir of a dead leader will soon have workers to compare, and to stop.
                if watch.has_seen_renewal {
                    open.compare_here().await?;
                    if !std::mem::replace(&mut has_limited, true) {
                        Box::pin(self.settle_bounds(open, ledger, true)).await?;
                    }
                    if ledger.table.is_at_limit() && open.stored.outcome.is_none() {
                        return Err(ledger.recorder.cost_limit(&ledger.table));
                    }
                }
                sleep(left.clamp(LEAST_PAUSE, PERIOD)).await;
            } else if std::mem::take(&mut is_behind) {
                match catch_up(open, ledger.recorder.sessions()).await? {
                    Some(ending) => return Ok(ending),
                    None => continue,
                }
            } else if open.owes_comparison() && ledger.recorder.sessions().have_checked_follower() {
                open.compare_here().await?;
            } else if !std::mem::replace(&mut has_limited, true) {
                // A later `resume` takes its limits from this session, even if the driver is killed just now.
                ledger.recorder.save(&mut ledger.table);
                Box::pin(self.settle_bounds(open, ledger, false)).await?;
                continue;
            } else if let Some(ending) = self.lead(open, waivers, ledger).await? {
                return Ok(ending);
            } else {
                (is_following, open.is_new) = (false, false);
            }
            ledger.look(Purpose::Follow).await?;
            is_behind = true;
            // A driver that has slept must hear of new limits before it leads again.
            if has_limited {
                let (store, job) = (&open.output.store, open.stored.job()?.id);
                if let Some(terms) = self.changed_bounds(store, job, ledger.bounds()).await {
                    ledger.set_bounds(terms.number, terms.bounds);
                }
            }
        }
    }

    /// Takes the lease and does the job, unless another driver has the lease or takes it.
    async fn lead(
        &self,
        open: &mut OpenJob,
        waivers: Waivers,
        ledger: &mut Ledger,
    ) -> Result<Option<Ending>> {
        let etag = (ledger.recorder.sessions().lease.as_ref()).map(|it| it.etag.clone());
        let (store, generation) = (&open.output.store, open.stored.generation);
        let session = ledger.table.session();
        let holder = (session, self.relay_id());
        let mut lease = Lease::new(store, generation, holder, etag, &ledger.recorder.clock);
        if open.is_new {
            lease.grant_first_term(start_of(open.stored.job()?, ledger.recorder.clock.now()));
        } else {
            // The leader's word was enough to follow it, but not to take over its workers.
            ledger.recorder.save(&mut ledger.table);
            let (is_taken, look) = tokio::join!(lease.renew(), ledger.look(Purpose::Look));
            look?;
            if !is_taken? {
                return Ok(None);
            }
            // Their drivers have lost the lease, however lately they saved their sessions.
            (ledger.recorder.sessions()).end_local_workers(&mut ledger.table, |_, _| true);
            // A clean-up hides the workers that still run. It follows the outcome, so the look at them
            // holds only if there is none after it.
            if open.stored.outcome.is_none() && open.output.outcome(&open.stored).await?.is_some() {
                let ending = catch_up(open, ledger.recorder.sessions()).await?;
                if ending.is_some() {
                    return Ok(ending);
                }
            }
            if open.stored.outcome.is_none() && !self.is_successor() {
                let url = open.output.url();
                self.notice(format!(
                    "resuming the job at {url}, by the plan that it began with"
                ));
            }
        }
        self.note_lead();
        ledger.recorder.term = Some(lease.term());
        let (job, mut kept) = (open.stored.job()?.id, pin!(lease.keep()));
        loop {
            open.comparison.take_if(|it| it.has_passed());
            // The run begins again whenever the job gets other limits.
            let (bounds, mut terms) = (ledger.bounds(), None);
            let settings = Settings {
                workers: bounds.workers,
                ..self.settings.clone()
            };
            let client = Self {
                settings,
                ..self.clone()
            };
            let sessions = ledger.recorder.sessions().clone();
            let committer = Committer::new(&client, open, waivers, ledger)?;
            let is_lost = tokio::select! {
                           biased;
                           ending = Box::pin(committer.run()) => return ending.map(Some),
                           kept = &mut kept => kept.map(|()| true)?,
                           new = Box::pin(self.await_bounds(&open.output.store, job, bounds)) => {
            terms = Some(new);
            false }
                           () = Box::pin(await_heir(open, sessions, session)) => true,
                       };
            open.fleet.invoker.stop().await;
            ledger.end_run();
            open.is_new = false;
            terms
                .iter()
                .for_each(|it| ledger.set_bounds(it.number, it.bounds));
            if is_lost {
                tracing::info!("the lease goes to another driver");
                ledger.recorder.term = None;
                return Ok(None);
            }
            if let Some(ending) = catch_up(open, ledger.recorder.sessions()).await? {
                return Ok(Some(ending));
            }
        }
    }

    fn show_leaders_progress(&self, ledger: &mut Ledger) {
        let Ledger {
            table, recorder, ..
        } = ledger;
        if let Some((passes, running)) = recorder.sessions().leaders_passes(table) {
            let mut progress = recorder.progress(table, passes, None);
            progress.running = running;
            (self.observer)(Event::Progress(progress));
        }
        recorder.save(table);
    }
}

impl OpenJob {
    fn owes_comparison(&self) -> bool {
        self.comparison.as_ref().is_some_and(|it| !it.has_passed())
    }

    /// Makes the comparison of the input, if the command still owes it, with no worker.
    pub(super) async fn compare_here(&self) -> Result<()> {
        if let Some(comparison) = self.comparison.as_ref().filter(|it| !it.has_passed()) {
            Box::pin(comparison.make_here(&self.output.store, &self.stored.job()?.files)).await?;
        }
        Ok(())
    }

    /// How the job has ended, if nothing is left to do for it.
    pub(super) async fn ending(
        &self,
        may_work: bool,
        sessions: &Sessions,
    ) -> Result<Option<Ending>> {
        let was_checked = sessions.have_committed();
        let mut errand = self.output.errand(&self.stored, 0);
        let verdict = errand.run(Command::Resume {
            may_work,
            was_checked,
        });
        Ok(match (verdict.await?, errand.whole) {
            ((State::Committed, Some(Outcome::Committed { manifest_crc32 })), Some(whole)) => {
                Some(Ending::committed(manifest_crc32, whole))
            }
            ((State::Cancelled | State::Failed, outcome), _) => outcome.map(Ending::given_up),
            _ => None,
        })
    }
}

/// Finds out whether the job has ended under another driver.
async fn catch_up(open: &mut OpenJob, sessions: &Sessions) -> Result<Option<Ending>> {
    let (output, stored) = (&open.output, &open.stored);
    ((), open.stored.outcome) = tokio::try_join!(output.confirm(stored), output.outcome(stored))?;
    open.ending(true, sessions).await
}

/// Ends if the leader with this `session` still owes its comparison when one of the other `sessions` could go on.
async fn await_heir(open: &OpenJob, mut sessions: Sessions, session: u32) {
    // By then a former leader that has died is no longer taken for a follower.
    sleep(PERIOD).await;
    while open.owes_comparison() {
        let look = sessions.table(session, Purpose::Follow).await;
        if look.is_ok() && sessions.have_checked_follower() && open.owes_comparison() {
            return;
        }
        sleep(PERIOD).await;
    }
    std::future::pending().await
}

/// When the first term of `job` began.
fn start_of(job: &Job, now: Duration) -> Duration {
    Duration::try_from_secs_f64(job.started_at).map_or(now, |start| start.min(now))
}

/// Since when a lease has been seen not to change.
struct Watch {
    etag: Option<String>,
    since: Duration,
    has_looked: bool,
    /// Whether its holder has lived since the first look.
    has_seen_renewal: bool,
}

impl Watch {
    /// The driver that creates a `job` leads it from then on, and stores its lease a moment later.
    fn new(job: &Job, now: Duration) -> Self {
        Self {
            etag: None,
            since: start_of(job, now),
            has_looked: false,
            has_seen_renewal: false,
        }
    }

    /// For how long the lease that `sessions` have just seen keeps this driver from leading.
    fn time_left(&mut self, sessions: &Sessions, now: Duration) -> Option<Duration> {
        let lease = sessions.lease.as_ref();
        let etag = lease.map(|lease| lease.etag.clone());
        if etag != self.etag {
            (self.etag, self.since, self.has_seen_renewal) = (etag, now, self.has_looked);
        }
        self.has_looked = true;
        let age = lease.and_then(|lease| lease.age).unwrap_or_default();
        let left = sessions.lapse().saturating_sub(age.max(now - self.since));
        let is_handed_back = sessions.leader().is_some_and(|leader| leader.ended);
        (!is_handed_back && !left.is_zero()).then_some(left)
    }
}
