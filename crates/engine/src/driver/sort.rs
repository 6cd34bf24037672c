//! `sort`: see a job to its end.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use skysort_core::attempts::Expectation;
use skysort_core::cost::Bill;
use skysort_core::form::Form;
use skysort_core::formats::job::{Cause, Failure, Job, Outcome};
use skysort_core::formats::manifest::Overview;
use skysort_core::formats::session::{Asked, Request};
use skysort_core::input::{Input, Share};
use skysort_core::lifecycle::Command;
use skysort_core::names::{MANIFEST, SUCCESS};
use skysort_core::plan::Plan;
use skysort_core::planner::Forecast;
use skysort_core::platform::Platform;
use skysort_core::shape::Shape;
use skysort_core::spec::JobSpec;
use skysort_core::table::BadRowLimit;
use skysort_core::task::Stop;
use skysort_units as units;
use tokio::time::timeout;

use super::committing::Ending;
use super::earlier::unresumable;
use super::ledger::Ledger;
use super::limit::filters;
use super::opening::{Estimate, Intent, OpenJob, Outline, with_retrieval};
use super::relay::{Relay, Subject};
use super::request::Occupant;
use super::sessions::{Purpose, Sessions};
use super::stages::Stages;
use super::sweeping::Sweep;
use super::upgrades::{Upgrade, upgrades};
use super::{Client, Event, SortOptions, SortRequest};
use crate::error::{ErrorKind, Remedy, Result};

/// How long someone who has stopped a sort waits to hear what its job holds.
const TIME_TO_COUNT: Duration = Duration::from_secs(1);
/// How long a command whose clean-up has failed still tries to store `_SUCCESS`.
const TIME_TO_MARK: Duration = Duration::from_secs(3);

/// A sort that has not been started.
#[derive(Clone, Debug, Serialize)]
pub struct Preview {
    /// How it would be done.
    pub plan: Plan,
    /// What that would take.
    pub forecast: Forecast,
    /// What that would cost.
    pub bill: Bill,
    /// Files beside the input that hold bytes but would not be sorted.
    pub skipped: Vec<String>,
    /// The input's size.
    pub bytes: u64,
    /// The input's number of files.
    pub files: u64,
    /// The files and bytes of each INPUT.
    pub shares: Vec<Share>,
    /// The result's number of files.
    pub parts: u32,
    /// How its records would be read and written.
    pub form: Form,
    /// The keys of a few of its records, by which to tell whether the layout is right.
    pub keys: Vec<Vec<u8>>,
    /// What the sort would take with more scratch buckets or a higher quota, where those would help.
    pub upgrades: Vec<Upgrade>,
}

/// A committed sort.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sorted {
    /// Where its manifest is.
    pub manifest_path: String,
    /// What that says. [`Client::files`] gives the files that it lists.
    pub manifest: Overview,
    /// How many passes it took.
    pub passes: usize,
    /// From the start of this command to the manifest.
    pub seconds: f64,
    /// Of the whole job, across resumes.
    pub bill: Bill,
    /// Whether it had committed before this command.
    pub already: bool,
}

impl Sorted {
    /// This result, unless it has more bad rows than `spec` allows. Another command may have made it.
    pub(super) fn held_to(self, spec: &JobSpec) -> Result<Self> {
        let Self { manifest, .. } = &self;
        let bad = manifest.rejected.map_or(0, |it| it.records);
        let left_out = manifest.dropped.map_or(0, |it| it.records) + manifest.filtered.unwrap_or(0);
        let all = manifest.records + left_out + manifest.deleted.unwrap_or(0) + bad;
        let all = manifest.new_records.map_or(all, |new| new.max(bad));
        let limit = (spec.transform.max_bad_rows).unwrap_or(BadRowLimit::Count(0));
        if limit.allows(bad, all) {
            return Ok(self);
        }
        let path = self.manifest_path;
        Err(Stop::BadRows(format!(
            "{bad} of {all} rows are bad, and --max-bad-rows is {limit}. A command with a higher limit has stored {path} without them"
        ))
        .into())
    }
}

impl Client {
    /// Plans a sort, and writes nothing. If the function is missing or forbidden, it assumes the
    /// default deployment, and reports [`Event::Assumed`].
    pub async fn preview(&self, spec: &JobSpec, options: SortOptions) -> Result<Preview> {
        let request = &SortRequest::new(spec, options)?;
        let client = Self {
            assumes_deployment: true,
            ..self.clone()
        };
        let (open, input, ledger) = self
            .interruptible(client.open(request, Intent::Preview))
            .await?;
        let job = open.stored.job()?;
        if !open.is_new {
            let state = match open.stored.outcome {
                Some(_) => "has ended",
                None => {
                    let resumable = check_resumable(job, &open.fleet.platform);
                    (self.interruptible(open.output.reconsider(&open.stored, resumable))).await?;
                    "would be resumed"
                }
            };
            let url = open.output.url();
            self.notice(format!(
                "the job at {url} {state}; this is the plan that it began with"
            ));
        }
        let Estimate { forecast, bill } =
            Estimate::new(job, &input.problem, &open.fleet.platform, ledger.prices());
        Ok(Preview {
            form: job.form.clone(),
            keys: input.survey.sample.keys.clone(),
            upgrades: upgrades(
                &input.problem,
                &input.survey.results,
                &open.fleet.platform,
                &forecast,
            ),
            plan: job.plan.clone(),
            forecast,
            bill,
            skipped: job.skipped.clone(),
            bytes: job.bytes(),
            files: job.files.count(),
            shares: input.survey.shares.clone(),
            parts: Shape::new(job.form.layout(), Input::from(&job.files), &job.plan).parts(),
        })
    }

    /// Sorts, and returns once the manifest is stored and the intermediates are deleted.
    pub async fn sort(&self, spec: &JobSpec, options: SortOptions) -> Result<Sorted> {
        let request = &SortRequest::new(spec, options)?;
        let sort = async |client: Self| {
            let access = client.access(&request.output, &request.inputs.locations);
            let stores = Some(client.interruptible(access).await?.stores);
            let client = Self { stores, ..client };
            match client.relay(request, Subject::Requested).await? {
                Some(sorted) => Ok(sorted),
                None => Box::pin(client.sort_here(request)).await,
            }
        };
        let sorted = self.stoppable(&request.output, Some(&request.spec), sort);
        Box::pin(sorted).await?.held_to(&request.spec)
    }

    /// Sorts with this process as the driver.
    pub(super) async fn sort_here(&self, request: &SortRequest) -> Result<Sorted> {
        // A job that has begun since the command did may be its own, or that of a later one.
        let to_replace = request.found.filter(|_| request.options.restart);
        let latest = async || {
            let output = self.access(&request.output, &[]).await?.output();
            Ok((output.latest().await?, output))
        };
        // Or it may be the late work of a sort that was cancelled before this command began.
        let begin_again = async || {
            let forestalled = async {
                let (Some(stored), output) = latest().await? else {
                    return Ok(None);
                };
                let is_void = Relay::was_forestalled(&output.store, &stored).await?;
                Ok(is_void.then(|| Occupant::of(Some(&stored))))
            };
            let mut request = request.clone();
            match self.interruptible(Box::pin(forestalled)).await? {
                Some(found) => request.found = Some(found),
                None => request.options.restart = false,
            }
            Box::pin(self.sort_here(&request)).await
        };
        if let Some(found) = to_replace
            && Occupant::of(self.interruptible(latest()).await?.0.as_ref()) != found
        {
            return begin_again().await;
        }
        (self.interruptible(Box::pin(self.refuse_here_if_spent(request)))).await?;
        let opened = self.interruptible(self.open(request, Intent::Sort)).await;
        let (mut open, input, mut ledger) = match opened {
            Err(refusal) if matches!(refusal.kind(), ErrorKind::Input | ErrorKind::Output) => {
                Box::pin(self.finish_committed(request)).await?;
                return Err(refusal);
            }
            opened => opened?,
        };
        if to_replace.is_some_and(|it| open.stored.generation.0 > it.generation + 1) {
            return begin_again().await;
        }
        let place = (open.is_new && request.options.restart).then_some(open.stored.generation);
        let begun = self.begin(&mut open, request, &input, &mut ledger).await;
        if !open.is_new
            && place == Some(open.stored.generation)
            && (self.interruptible(Relay::was_forestalled(&open.output.store, &open.stored)))
                .await?
        {
            return begin_again().await;
        }
        begun?;
        Box::pin(self.see_through(&mut open, request, &input.outline(), ledger)).await
    }

    /// Sees a job that has begun to its end, and closes this command's `ledger`.
    pub(super) async fn see_through(
        &self,
        open: &mut OpenJob,
        request: &SortRequest,
        outline: &Outline,
        mut ledger: Ledger,
    ) -> Result<Sorted> {
        self.note_job(&open.stored, open.comparison.is_none());
        let sorted = self
            .conclude(open, request, Some(outline), &mut ledger)
            .await;
        if let (Err(error), Some(job)) = (&sorted, open.stored.id())
            && matches!(error.kind(), ErrorKind::Interrupted | ErrorKind::CostLimit)
            && open.stored.outcome.is_none()
            && !self.is_handing_over()
        {
            let held = timeout(TIME_TO_COUNT, open.output.held_bytes(&open.stored, job)).await;
            (self.observer)(Event::Holds(held.ok().and_then(Result::ok)));
        }
        if let Err(error) = &sorted {
            if open.comparison.as_ref().is_none_or(|it| it.has_passed()) {
                ledger.note_comparison();
            }
            let exhaustion = self.shift.as_ref().and_then(|it| it.exhaustion());
            ledger.note_stop(exhaustion.as_ref().unwrap_or(error));
        }
        ledger.close().await;
        sorted.map(|sorted| Sorted {
            bill: ledger.bill(),
            ..sorted
        })
    }

    /// Ends a job that has committed, and whose input is no longer what `request` finds. Nothing but
    /// a `sort` has workers to make a lost part again, and no other `sort` would take the job up.
    async fn finish_committed(&self, request: &SortRequest) -> Result<()> {
        // The refusal of the request says more than a failure to find such a job.
        let Ok(Some((mut open, mut ledger))) =
            self.interruptible(self.open_committed(request)).await
        else {
            return Ok(());
        };
        let finished = self.conclude(&mut open, request, None, &mut ledger).await;
        ledger.close().await;
        let url = open.output.url();
        match finished {
            Ok(_) => self.notice(format!(
                "the job at {url} had committed, and its result of the earlier input is now whole"
            )),
            // This version can neither make the part nor replace the job, as it was asked to.
            Err(error)
                if error.kind() == ErrorKind::Damaged && !open.stored.job()?.is_runnable() =>
            {
                let error = open.output.past_mending(&error);
                (self.interruptible(open.output.record_loss(&open.stored, &error))).await?;
                return Err(error);
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Brings the job to its end, and cleans up after it. One that has committed needs no `outline`.
    async fn conclude(
        &self,
        open: &mut OpenJob,
        request: &SortRequest,
        outline: Option<&Outline>,
        ledger: &mut Ledger,
    ) -> Result<Sorted> {
        let already = open.stored.outcome.is_some();
        let work = async {
            let ending = self.work(open, request, outline, ledger).await?;
            if let Outcome::Committed { .. } = ending.outcome {
                open.compare_here().await?;
            }
            Ok(ending)
        };
        let ending = self.interruptible(work).await;
        let (output, stored, job) = (&open.output, &open.stored, open.stored.job()?);
        let ending = match ending {
            Ok(ending) => ending,
            Err(error) => {
                if error == output.removed() {
                    // That error stands, whatever this finds.
                    let _ = self.interruptible(output.confirm_or_withdraw(stored)).await;
                }
                if error.is_final() {
                    (self.interruptible(output.record_loss(stored, &error))).await?;
                } else if ledger.recorder.has_job() {
                    // Whatever stops a job short of its outcome and its manifest leaves it to be
                    // taken up again.
                    return Err(error.resumable());
                }
                return (self.interruptible(output.reconsider(stored, Err(error)))).await;
            }
        };
        let (outcome, etags, at) = (ending.outcome, ending.etags, ending.at);
        let seconds = ledger.seconds() - at.elapsed().as_secs_f64();
        if matches!(outcome, Outcome::Committed { .. }) {
            ledger.note_commit(seconds);
            self.note_commit(at.elapsed());
        }
        let manifest = async {
            match (ending.manifest, &outcome) {
                (None, Outcome::Committed { manifest_crc32 }) => {
                    output.overview(job.id, *manifest_crc32).await
                }
                (manifest, _) => Ok(manifest),
            }
        };
        let delete = async |records: &[String]| {
            let sweep = output.sweep(stored, outcome.clone(), None, records);
            sweep.await?.map_or(Ok(0), Sweep::all)
        };
        let may_have_skipped = matches!(outcome, Outcome::Committed { .. })
            && job.plan.band_streams.is_some()
            && !ledger.table.shows_pass(1);
        let skipped = async {
            match may_have_skipped {
                true => Ok(Stages::skipped_passes(&output.store, stored.generation, job).await?),
                false => Ok(0),
            }
        };
        let clean = async {
            if ledger.recorder.has_job() {
                let queue = ledger.queue.take();
                let leave = async {
                    match queue {
                        Some(queue) => queue.leave(job.id).await,
                        // An earlier driver may have had one.
                        None => output.leave_queue(stored).await,
                    }
                };
                let mark = output.mark((stored, job.id), etags);
                tokio::join!(ledger.clean_up(mark, delete), leave).0
            } else if job.scratch.count > 0 {
                // The job has been cleaned up, and late writes expire from scratch buckets.
                Ok(0)
            } else {
                let sweep = output.clean_up(stored, outcome.clone(), etags, self.new_session_id());
                sweep.await?.map_or(Ok(0), Sweep::all)
            }
        };
        let (manifest, skipped, cleaned) = tokio::join!(
            self.interruptible(manifest),
            self.interruptible(skipped),
            self.interruptible(clean)
        );
        if let Err(error) = cleaned {
            // Readers wait for that marker, so it is no mere part of the clean-up.
            if etags.is_some() {
                let mark = async {
                    match output.file(SUCCESS).await? {
                        Some(_) => Ok(()),
                        None => output.declare_success().await,
                    }
                };
                let marked = timeout(TIME_TO_MARK, mark).await;
                if !matches!(marked, Ok(Ok(()))) {
                    return Err(error.resumable());
                }
            }
            (self.observer)(Event::Leftovers(
                error.with_remedy(Remedy::Clean(output.url())),
            ));
        }
        // The advice to restart would be of no use, if that would be refused.
        let (mut ended, restart) = (stored.clone(), Command::Restart { is_preview: true });
        ended.outcome = Some(outcome.clone());
        if let Outcome::Failed(_) = outcome
            && let Err(error) = self.interruptible(output.run(&ended, restart)).await
            && error.is_final()
        {
            return Err(error);
        }
        let url = output.url();
        let error = match outcome {
            Outcome::Committed { .. } => {
                return Ok(Sorted {
                    manifest_path: output.store.url(MANIFEST),
                    manifest: manifest?.ok_or_else(|| output.removed())?,
                    passes: job.plan.passes().max(ledger.table.full_passes())
                        - job.plan.idle_passes()
                        // A result that is whole does not fail for a stage that is lost.
                        - skipped.unwrap_or(0),
                    seconds,
                    bill: ledger.bill(),
                    already,
                });
            }
            Outcome::Cancelled => {
                ErrorKind::Cancelled.error(format!("the job at {url} was cancelled"))
            }
            Outcome::Failed(Failure { cause, error }) => {
                let kind = match cause {
                    Cause::Damage => ErrorKind::Damaged,
                    Cause::Input => ErrorKind::Input,
                };
                kind.error(format!("the job at {url} failed: {error}"))
            }
        };
        Err(error.with_remedy(Remedy::Restart))
    }

    async fn work(
        &self,
        open: &mut OpenJob,
        request: &SortRequest,
        outline: Option<&Outline>,
        ledger: &mut Ledger,
    ) -> Result<Ending> {
        let OpenJob { output, stored, .. } = &*open;
        let job = stored.job()?;
        let platform = &open.fleet.platform;
        let mut sessions = Sessions::new(&output.store, stored.generation, job.id);
        ledger.table.set_first(open.is_new);
        ledger.table.set_first_usage(job.first_usage);
        if !open.is_new {
            // Workers spend on after their driver's last save, and only their own records show it.
            let is_limited = request.options.max_dollars.is_some() && stored.outcome.is_none();
            let purpose = match is_limited && !self.is_successor() {
                true => Purpose::Look,
                false => Purpose::Follow,
            };
            ledger.replay(&mut sessions, purpose).await?;
            // A driver that has saved a session has found no mark, so `cancel` will find the job.
            if stored.outcome.is_none()
                && !sessions.are_stored()
                && let Some(outcome) = Box::pin(self.end_forestalled(output, stored)).await?
            {
                return Ok(Ending::given_up(outcome));
            }
        }
        let resumable = check_resumable(job, platform);
        let record = Request {
            number: sessions.requests().map(|it| it.number).max().unwrap_or(0),
            is_unchecked: open.comparison.is_some(),
            ..self.record_of(request)
        };
        let ending = match (open.ending(resumable.is_ok(), &sessions).await?, resumable) {
            (Some(ending), _) if sessions.have_cleaned() => return Ok(ending),
            (None, Err(error)) => return Err(error),
            (ending, _) => ending,
        };
        let estimate = outline.map(|it| Estimate::new(job, &it.problem, platform, ledger.prices()));
        let dollars = estimate.as_ref().map_or(0.0, |it| it.bill.dollars());
        if let Some((outline, estimate)) =
            outline.zip(estimate).filter(|_| stored.outcome.is_none())
        {
            self.show_plan(job, outline, estimate);
        }
        ledger.set_prices(with_retrieval(ledger.prices(), job));
        (ledger.table).set_sample_reads(outline.map(|it| it.reads).unwrap_or_default());
        // Joining stores a session and takes the lease, which a job at its limit cannot pay for.
        // A relay's next driver must join even so, to stop the workers.
        let is_resumed = !open.is_new && !self.is_successor();
        if stored.outcome.is_none()
            && is_resumed
            && let Err(refusal) = ledger.check_affordable(job, record.max_dollars, dollars)
        {
            Box::pin(self.tell_spent(output, job, record.max_dollars, &sessions)).await?;
            return Err(refusal);
        }
        let filters = filters(job);
        ledger.table.expect(Expectation { dollars, filters });
        let place = (&output.store, stored.generation);
        ledger.join(place, job, record, sessions, dollars);
        match ending {
            Some(ending) => Ok(ending),
            None => self.take_part(open, request.spec.waivers(), ledger).await,
        }
    }

    pub(super) fn show_plan(&self, job: &Job, outline: &Outline, estimate: Estimate) {
        (self.observer)(Event::Planned {
            plan: Box::new(job.plan.clone()),
            forecast: estimate.forecast,
            bill: estimate.bill,
            shares: outline.shares.clone(),
            form: job.form.clone(),
            keys: outline.keys.clone(),
        });
    }

    pub(super) fn record_of(&self, request: &SortRequest) -> Request {
        let spec = Box::new(request.spec.clone());
        Request {
            asked: Asked::Spec { spec },
            function: self.settings.function.clone(),
            local: self.settings.local,
            memory_bytes: self.settings.memory_bytes,
            max_dollars: request.options.max_dollars,
            workers: self.settings.workers,
            number: 0,
            is_unchecked: false,
        }
    }
}

fn check_resumable(job: &Job, platform: &Platform) -> Result<()> {
    if !job.is_runnable() {
        return Err(unresumable(&job.engine));
    }
    let planned = job.plan.most_memory_bytes();
    if planned <= platform.memory_bytes {
        return Ok(());
    }
    let memory = units::memory(planned);
    Err(ErrorKind::Limit
        .error(format!(
            "the job was planned for workers with {memory} of memory"
        ))
        .with_remedy(Remedy::MemoryAtLeast(planned))
        .with_remedy(Remedy::Restart))
}
