//! Finding the job that a `sort` command means: the one that is there, or a new one.

use skysort_core::ENGINE_VERSION;
use skysort_core::cost::{Bill, InputReads, Prices};
use skysort_core::formats::Protocol;
use skysort_core::formats::job::{Job, Outcome};
use skysort_core::formats::session::Request;
use skysort_core::input::{self, Input, Sample, Share, Skipped, Survey};
use skysort_core::lifecycle::{Command, State};
use skysort_core::names::{Generation, JobId};
use skysort_core::plan::Plan;
use skysort_core::planner::{self, Forecast, Problem};
use skysort_core::platform::Platform;
use skysort_core::records::Model;
use skysort_core::relay;
use tokio::time::Instant;

use super::clock::Clock;
use super::input::{Comparison, Listing, Pinning};
use super::lease::LAPSE;
use super::ledger::{FORECAST_MARGIN, Ledger};
use super::limit::filters;
use super::output::{MOST_OFFERS, Output, StoredJob, is_harmless, not_empty};
use super::queue::Queue;
use super::relay::Relay;
use super::sweeping::Sweep;
use super::{Client, Fleet, SortRequest, check_disk};
use crate::error::{ErrorKind, Remedy, Result};

/// A quota below this slows large jobs enough to mention.
const AMPLE_QUOTA: u32 = 2000;
/// A job takes a scratch bucket for each so many of its requests, which a bucket serves at once. To
/// list all of them would be half of a small job's bill.
const REQUESTS_PER_BUCKET: u64 = 500;
/// It takes at least this many, so that some can be dead.
const FEWEST_BUCKETS: u64 = 4;

/// The job that a command has found or designed, and the means to work on it.
pub(super) struct OpenJob {
    pub fleet: Fleet,
    pub output: Output,
    /// The job that this command takes up, or if there is none, the one that it would start.
    pub stored: StoredJob,
    /// Whether it is this command's own design.
    pub is_new: bool,
    /// The job that a new one follows.
    previous: Option<StoredJob>,
    /// That of the input, if this command has yet to see it.
    pub comparison: Option<Comparison>,
}

/// What a command has found out about its input.
pub(super) struct FoundInput {
    pub survey: Survey,
    /// The job whose files the survey says how it differs from.
    was_compared_with: Option<JobId>,
    pub problem: Problem,
}

/// What a job is forecast and introduced by.
pub(super) struct Outline {
    pub problem: Problem,
    /// The files and bytes of each INPUT, if this command has listed them.
    pub shares: Vec<Share>,
    /// The keys of a few records, if it has read any.
    pub keys: Vec<Vec<u8>>,
    /// What it has read to find them.
    pub reads: InputReads,
}

/// What a job is opened for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Intent {
    /// Nothing may be written.
    Preview,
    /// The list of an input with many files is stored, for the workers.
    Sort,
}

/// What a job is expected to take.
pub(super) struct Estimate {
    pub forecast: Forecast,
    pub bill: Bill,
}

impl Client {
    /// Looks at the input, the output and the workers, all at once.
    pub(super) async fn open(
        &self,
        request: &SortRequest,
        intent: Intent,
    ) -> Result<(OpenJob, FoundInput, Ledger)> {
        let started = Instant::now();
        let (inputs, layout) = (&request.inputs, request.layout);
        let access = self.access(&request.output, &inputs.locations).await?;
        let output = access.output();
        let fleet = async {
            let fleet = self.fleet(&access).await?;
            let entries =
                (output.store.first_of(&fleet.scratch)).filter(|_| intent == Intent::Sort);
            Result::<_>::Ok((fleet, entries.map(|it| Queue::watch(it, Clock::new(self)))))
        };
        let (listing, latest, fleet) = tokio::join!(
            Listing::read(&access.stores, inputs, layout, request.spec.waivers()),
            any_occupant(&output, request.options.restart),
            fleet
        );
        // This comes first, since this release may refuse an input that the job's own took.
        if let Ok(Some(stored)) = &latest {
            output
                .refuse_earlier(stored, request.options.restart)
                .await?;
        }
        let listing = listing?;
        let mut latest = latest?;
        let (mut fleet, queue) = fleet?;
        let mut ledger = Ledger::new(self, started, &access, &fleet.platform);
        ledger.queue = queue;
        let is_resumed = match &mut latest {
            Some(latest) if request.options.restart => {
                !self.make_way(&output, latest, true).await?
            }
            _ => true,
        };
        let resumed = latest.as_ref().filter(|_| is_resumed);
        let resumed_job = match resumed {
            Some(stored) => Some(output.of(stored).reconsider(stored, stored.job()).await?),
            None => None,
        };
        let same_job = resumed_job.filter(|job| {
            job.form.layout() == layout || job.form.table().is_some() && inputs.table.is_some()
        });
        let pinning = Pinning {
            output: &output.store,
            pinned: same_job.map(|job| &job.files),
            keep: intent == Intent::Sort
                && resumed.is_none_or(|it| same_job.is_some() && it.outcome.is_none()),
            is_busy: self.is_busy(&output, resumed, &fleet.platform).await?,
        };
        // No worker may start beside a busy job. The very command that began it resumes as `resume`
        // does, and owes the comparison.
        let would_list_here = pinning.is_busy && listing.is_long();
        let repeated = same_job.filter(|job| {
            would_list_here && intent == Intent::Sort && job.was_begun_by(&request.spec)
        });
        let comparison = repeated.map(|_| Comparison::new(self, &access.stores, request));
        let survey = match repeated {
            Some(job) => recalled_survey(job),
            None => self.survey(listing, pinning, &fleet, &mut ledger).await?,
        };
        let sampled = repeated.and_then(|job| job.sampled);
        self.announce_skipped(&survey);
        let (files, sample) = (Input::from(&survey.files), &survey.sample);
        let problem = Problem {
            workers: self.settings.workers,
            ..request.problem(
                &files,
                sampled.unwrap_or(sample.sampled()),
                &request.form(sample),
            )
        };
        let input = FoundInput {
            survey,
            was_compared_with: same_job.map(|job| job.id),
            problem,
        };
        let (stored, is_new, previous) = match latest {
            Some(latest) if is_resumed => (latest, false, None),
            previous => {
                let number = previous.as_ref().map_or(1, |it| it.generation.0 + 1);
                // A job that is refused, or only previewed, starts no probe.
                let mut job = self.design(request, &input, &fleet, ledger.prices())?;
                if intent == Intent::Sort
                    && self
                        .probe_processor(&input.problem, &output.store, &mut fleet, &mut ledger)
                        .await
                {
                    job.plan =
                        planner::plan_with(&input.problem, &fleet.platform, &input.survey.results)?;
                    job.model = input.model_for(&job.plan);
                }
                (StoredJob::new(Generation(number), job), true, previous)
            }
        };
        let open = OpenJob {
            fleet,
            output: output.of(&stored),
            stored,
            is_new,
            previous,
            comparison,
        };
        let is_same = open.check_same(request, &input);
        open.output.reconsider(&open.stored, is_same).await?;
        Ok((open, input, ledger))
    }

    /// The job in OUTPUT, if it has committed but is not finished, and `request` means to resume or
    /// to replace it. This does not look at the input.
    pub(super) async fn open_committed(
        &self,
        request: &SortRequest,
    ) -> Result<Option<(OpenJob, Ledger)>> {
        let started = Instant::now();
        let access = (self.access(&request.output, &request.inputs.locations)).await?;
        let latest = access.output().latest().await?;
        let Some(stored) = latest.filter(StoredJob::is_committed) else {
            return Ok(None);
        };
        let (output, job) = (access.output().of(&stored), stored.job()?);
        let has_same_inputs = |it: &Request| it.asked.selection().0 == request.spec.source.inputs;
        let is_same = job.is_runnable() && job.request.as_ref().is_some_and(has_same_inputs);
        let is_meant = request.options.restart || is_same;
        if !is_meant || output.run(&stored, Command::Mend).await?.0 == State::Committed {
            return Ok(None);
        }
        let fleet = self.fleet(&access).await?;
        let ledger = Ledger::new(self, started, &access, &fleet.platform);
        Ok(Some((OpenJob::existing(fleet, output, stored), ledger)))
    }

    /// Whether a worker that surveyed the many files of the `resumed` job would be one too many: that
    /// job has a live driver, or workers that may still run and count against `--workers`.
    async fn is_busy(
        &self,
        output: &Output,
        resumed: Option<&StoredJob>,
        platform: &Platform,
    ) -> Result<bool> {
        let has_list = |it: &StoredJob| it.job().is_ok_and(|job| !job.files.lists().is_empty());
        let Some(stored) = resumed.filter(|it| it.outcome.is_none() && has_list(it)) else {
            return Ok(false);
        };
        let lease = output.store.objects(&stored.generation.lease()).await?;
        let age = lease.first().and_then(|it| it.age).unwrap_or_default();
        let outliving_s = self.settings.workers.map_or(0.0, |_| platform.timeout_s);
        Ok(age.as_secs_f64() < LAPSE.as_secs_f64() + outliving_s)
    }

    /// Stores the record of a new job, after ending the one before. Another driver may get there
    /// first.
    pub(super) async fn begin(
        &self,
        open: &mut OpenJob,
        request: &SortRequest,
        input: &FoundInput,
        ledger: &mut Ledger,
    ) -> Result<()> {
        if !open.is_new {
            return self.interruptible(self.check_not_cancelled()).await;
        }
        let is_free = self.interruptible(self.clear_place(open)).await?;
        (self.lingering(Box::pin(self.offer(open, request, is_free, ledger)))).await?;
        open.check_same(request, input)
    }

    /// Checks the store and ends the job before. Says whether the new one may follow that.
    async fn clear_place(&self, open: &mut OpenJob) -> Result<bool> {
        open.output.check_store(open.stored.job()?).await?;
        let Some(previous) = &mut open.previous else {
            return Ok(true);
        };
        // That job may be the one which this driver's successor has begun.
        self.check_on_duty().await?;
        self.make_way(&open.output, previous, false).await
    }

    /// Stores the new job if its place `is_free`, and ends it again if its relay has been cancelled.
    async fn offer(
        &self,
        open: &mut OpenJob,
        request: &SortRequest,
        is_free: bool,
        ledger: &mut Ledger,
    ) -> Result<()> {
        let mut job = Job {
            output: Some(open.output.url()),
            request: Some(self.record_of(request)),
            ..open.stored.job()?.clone()
        };
        let (offered, previous) = (job.id, open.previous.take());
        open.stored = match &previous {
            Some(previous) if !is_free => previous.clone(),
            _ => {
                // What one pass reads is deleted only once the next has written it all.
                let bytes = job.form.layout().decoded_bytes(job.bytes());
                let held_bytes = (bytes * job.plan.passes().min(2) as u64)
                    .saturating_sub(job.plan.ready.bytes());
                check_disk(&request.output, held_bytes)?;
                // This write is billed too, and so are the listings that check the claim.
                let requests = &mut job.first_usage.insert(ledger.recorder.usage()).requests;
                (requests.put, requests.list) = (requests.put + 1, requests.list + 2);
                open.output.claim(open.stored.generation, job).await?
            }
        };
        open.is_new = open.stored.id() == Some(offered);
        let claim = async {
            match open.is_new {
                true => check_claim(&open.output, &open.stored, previous.as_ref()).await,
                false => Ok(()),
            }
        };
        // `cancel` leaves its mark before it looks for a job, so one of the two finds the other's record.
        let (claim, is_wanted) = tokio::join!(claim, self.check_not_cancelled());
        claim?;
        if let Err(error) = is_wanted {
            if open.is_new && error.kind() == ErrorKind::Cancelled {
                self.make_way(&open.output, &mut open.stored, false).await?;
            }
            return Err(error);
        }
        open.output = open.output.of(&open.stored);
        tracing::info!(job = %offered, won = open.is_new, "offered a new job");
        Ok(())
    }

    /// Ends the `stored` job if it was [forestalled](Relay::was_forestalled), which its first driver did
    /// not live to do. Gives its outcome then.
    pub(super) async fn end_forestalled(
        &self,
        output: &Output,
        stored: &StoredJob,
    ) -> Result<Option<Outcome>> {
        let mut stored = stored.clone();
        let is_ended = Relay::was_forestalled(&output.store, &stored).await?
            && self.make_way(output, &mut stored, false).await?;
        Ok(stored.outcome.filter(|_| is_ended))
    }

    /// Ends the `previous` job, unless this `is_preview`, and says whether a new one may follow it.
    async fn make_way(
        &self,
        output: &Output,
        previous: &mut StoredJob,
        is_preview: bool,
    ) -> Result<bool> {
        let output = output.of(previous);
        let mut errand = output.errand(previous, self.new_session_id());
        let (state, outcome) = errand.run(Command::Restart { is_preview }).await?;
        errand.sweep.into_iter().for_each(Sweep::note_leftovers);
        previous.outcome = outcome;
        Ok(!matches!(state, State::Publishing | State::Committed))
    }

    /// Whether the account's quota allows fewer workers than are wanted.
    pub(super) fn has_small_quota(&self, platform: &Platform) -> bool {
        platform.billed_memory_bytes > 0
            && platform.quota() < self.settings.workers.unwrap_or(AMPLE_QUOTA)
    }

    fn design(
        &self,
        request: &SortRequest,
        input: &FoundInput,
        fleet: &Fleet,
        prices: Prices,
    ) -> Result<Job> {
        let platform = &fleet.platform;
        let plan = planner::plan_with(&input.problem, platform, &input.survey.results)?;
        input.check_largest_file(platform)?;
        let quota = platform.concurrency;
        if plan.workers == quota && self.has_small_quota(platform) {
            self.notice(format!(
                "Lambda's concurrency quota allows only {quota} workers at once; a higher quota would be faster"
            ));
        }
        let mut job = Job {
            id: self.new_job_id(),
            engine: ENGINE_VERSION.to_owned(),
            protocol: Protocol::CURRENT,
            started_at: self.unix_time(),
            input: input.survey.folder.clone(),
            output: None,
            request: None,
            first_usage: None,
            relay: self.relay_id(),
            files: input.survey.files.clone(),
            skipped: input.survey.skipped.names.clone(),
            form: request.form(&input.survey.sample),
            sampled: Some(input.survey.sample.sampled()),
            scratch: fleet.scratch.clone(),
            model: input.model_for(&plan),
            plan,
        };
        let forecast = Forecast::new(&input.problem, platform, &job.plan);
        let useful = forecast.usage.requests.total() / REQUESTS_PER_BUCKET;
        job.scratch.count = useful.max(FEWEST_BUCKETS).min(job.scratch.count.into()) as u32;
        let [dollars, least] = [Estimate::new, Estimate::least].map(|estimate| {
            estimate(&job, &input.problem, platform, prices)
                .bill
                .dollars()
        });
        match request.options.max_dollars {
            Some(limit) if least > limit => Err(ErrorKind::CostLimit
                .error(format!(
                    "the job would cost about ${dollars:.4}, and its limit is ${limit}, so nothing was started"
                ))
                .with_remedy(Remedy::CostLimit(dollars * FORECAST_MARGIN))),
            _ => Ok(job),
        }
    }
}

impl FoundInput {
    pub fn outline(&self) -> Outline {
        Outline {
            problem: self.problem,
            shares: self.survey.shares.clone(),
            keys: self.survey.sample.keys.clone(),
            reads: self.survey.sample.reads,
        }
    }

    /// The model that a job with this `plan` must store.
    fn model_for(&self, plan: &Plan) -> Option<Model> {
        let packing = self.survey.sample.packing.as_ref().filter(|_| plan.packs());
        packing.map(|packing| packing.model.clone())
    }

    /// Fails if one file cannot be divided, and no worker could read it in time.
    fn check_largest_file(&self, platform: &Platform) -> Result<()> {
        let Some(file) = &self.survey.largest else {
            return Ok(());
        };
        let name = format!("{}{}", self.survey.folder, file.path);
        planner::check_file(&self.problem, platform, file.bytes)
            .map_err(|error| ErrorKind::Limit.error(format!("{name}: {error}")))
    }
}

impl OpenJob {
    /// The job that is `stored` in `output`.
    pub fn existing(fleet: Fleet, output: Output, stored: StoredJob) -> Self {
        Self {
            fleet,
            output,
            stored,
            is_new: false,
            previous: None,
            comparison: None,
        }
    }

    /// Fails unless the job is the sort that was requested.
    fn check_same(&self, request: &SortRequest, input: &FoundInput) -> Result<()> {
        let job = self.stored.job()?;
        let survey = &input.survey;
        let folder = &survey.folder;
        // The survey was compared with no job if another driver claimed OUTPUT after it.
        let other_files = || {
            let named = input::difference(folder, job.files.inline(), survey.files.inline());
            let is_other = [&job.files, &survey.files]
                .iter()
                .any(|files| !files.lists().is_empty());
            named.or_else(|| is_other.then(|| "its input has other files".to_owned()))
        };
        let form = request.form(&survey.sample);
        let difference = job
            .difference(&form, request.spec.order.ties, folder)
            .or_else(|| match input.was_compared_with {
                Some(id) if id == job.id => survey.difference.clone(),
                _ if job.files == survey.files => None,
                _ => other_files(),
            });
        // A resume keeps the job's plan, which has decided the size of its files.
        let is_resumed = !self.is_new && !self.stored.is_committed();
        let own_size = job
            .request
            .as_ref()
            .filter(|_| is_resumed)
            .map(|it| it.asked.spec()?.sink.file_bytes);
        let other_size = || {
            let is_other =
                request.spec.sink.file_bytes.is_some() && request.spec.sink.file_bytes != own_size?;
            is_other.then(|| "it was begun without this --file-size".to_owned())
        };
        let Some(difference) = difference.or_else(other_size) else {
            return Ok(());
        };
        let facts = format!("{} holds a different job: {difference}", self.output.url());
        Err(match self.stored.is_committed() {
            true => ErrorKind::Output
                .error(format!("{facts}; it has committed and is never replaced"))
                .with_remedy(Remedy::OtherOutput),
            false => ErrorKind::Output
                .error(facts)
                .with_remedy(Remedy::OtherOutput)
                .with_remedy(Remedy::Restart),
        })
    }
}

impl Estimate {
    pub fn new(job: &Job, problem: &Problem, platform: &Platform, prices: Prices) -> Self {
        let forecast = Forecast::with_partitions(problem, platform, &job.plan);
        Self::of(forecast, job, problem, platform, prices)
    }

    /// The same, if any filter keeps no row. No sample can rule that out.
    fn least(job: &Job, problem: &Problem, platform: &Platform, prices: Prices) -> Self {
        if !filters(job) {
            return Self::new(job, problem, platform, prices);
        }
        let forecast = Forecast::of_first_pass(problem, platform, &job.plan);
        Self::of(forecast, job, problem, platform, prices)
    }

    fn of(
        mut forecast: Forecast,
        job: &Job,
        problem: &Problem,
        platform: &Platform,
        prices: Prices,
    ) -> Self {
        // The clean-up lists each of the job's scratch buckets twice.
        forecast.usage.requests.list += 2 * u64::from(job.scratch.count);
        if platform.driver_slots > 0 {
            forecast.usage += relay::expected_usage(forecast.seconds);
        }
        let with_rereads = |count: u64| (count as f64 * (1.0 + problem.reread_share)) as u64;
        let input = InputReads {
            bytes: with_rereads(job.bytes()),
            // Each file is opened, and again wherever a run ends inside it.
            requests: with_rereads(job.files.count() + u64::from(job.plan.runs)),
        };
        let bill = Bill {
            is_estimate: true,
            ..with_retrieval(prices, job).bill(forecast.usage, input)
        };
        Self { forecast, bill }
    }
}

/// The survey that began `job`, as far as its record tells.
fn recalled_survey(job: &Job) -> Survey {
    Survey {
        folder: job.input.clone(),
        files: job.files.clone(),
        largest: None,
        difference: None,
        shares: Vec::new(),
        results: Default::default(),
        skipped: Skipped::default(),
        sample: Sample {
            layout: job.form.layout(),
            table: job.form.table().cloned(),
            ..Sample::default()
        },
    }
}

/// `prices`, with the fees for reading the input of `job`.
pub(super) fn with_retrieval(prices: Prices, job: &Job) -> Prices {
    prices.with_input(job.files.class_bytes())
}

/// What [`any_occupant`] gives, unless that is an earlier release's job which no `restart` is to replace.
pub(super) async fn occupant(output: &Output, restart: bool) -> Result<Option<StoredJob>> {
    let latest = any_occupant(output, restart).await?;
    if let Some(stored) = &latest {
        output.refuse_earlier(stored, restart).await?;
    }
    Ok(latest)
}

/// The latest job in `output`. If there is none, it must be empty. If that job has not committed,
/// it must hold no manifest, and for a `restart` or a job that has hardly begun, nothing else
/// that is not its jobs' either.
async fn any_occupant(output: &Output, restart: bool) -> Result<Option<StoredJob>> {
    // In this order, the files of a job that another driver starts meanwhile are not taken for a
    // stranger's.
    let Some(file) = output.store.find(|file| !is_harmless(file)).await? else {
        output.check_listable().await?;
        return Ok(None);
    };
    let latest = output.latest().await?;
    let mut latest = latest.ok_or_else(|| not_empty(output, &file))?;
    while !latest.is_committed() {
        // A driver takes the lease only once it has checked its claim.
        let is_unchecked =
            async || Result::<_>::Ok(output.file(&latest.generation.lease()).await?.is_none());
        let stranger = match restart || is_unchecked().await? {
            true => output.stranger(&latest).await?,
            false => output.manifest_file().await?,
        };
        let Some(stranger) = stranger else { break };
        // It may be the work of a driver that has committed or restarted meanwhile.
        let now = output.existing().await?;
        if now.generation == latest.generation && !now.is_committed() {
            return Err(not_empty(output, &stranger));
        }
        latest = now;
    }
    Ok(Some(latest))
}

/// Takes back the record of a job that has just been `claimed`, unless `output` is still as
/// [`occupant`] found it. The claim may have been held up while whole jobs came and went. One that is lost is made again.
async fn check_claim(
    output: &Output,
    claimed: &StoredJob,
    previous: Option<&StoredJob>,
) -> Result<()> {
    let confirm = async || {
        Ok(match previous {
            Some(previous) => output.confirm(previous).await,
            None => Ok(()),
        })
    };
    let mut offers = 1;
    let refusal = loop {
        let (confirmed, contents) = tokio::try_join!(confirm(), output.make_room(claimed))?;
        match (confirmed, contents.stranger) {
            (Err(error), _) if error == output.removed() => break error,
            (Err(error), _) => return Err(error),
            (_, Some(stranger)) => break not_empty(output, &stranger),
            (_, None) if contents.has_record => return Ok(()),
            (_, None) => {}
        }
        // The store may have lost it. Nobody could resume or cancel a job that went on without its record.
        let name = claimed.generation.job();
        if output.file(&name).await?.is_some() {
            return output.confirm(claimed).await;
        } else if offers == MOST_OFFERS {
            return Err(output.not_kept(&name));
        }
        offers += 1;
        let job = claimed.job()?.clone();
        if Box::pin(output.claim(claimed.generation, job)).await?.id() != claimed.id() {
            return Err(output.removed());
        }
    };
    // Another driver may be at work on the job, or have ended or replaced it, and made what was found.
    if output.has_session(claimed.generation, claimed.id()).await?
        || output.outcome(claimed).await?.is_some()
    {
        return Ok(());
    }
    output.confirm(claimed).await?;
    output.store.delete(&[claimed.generation.job()]).await?;
    Err(refusal)
}
