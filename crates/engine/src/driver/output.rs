//! The records under a job's OUTPUT that say what it is and how it ended. Each is created once, so
//! those who race for one agree on the winner.

mod parts;
mod probe;
mod result;
mod shortfall;
mod strays;
mod uploads;

use std::sync::OnceLock;

use futures::TryFutureExt;
use futures::future::try_join_all;
use serde::Serialize;
use skysort_core::commit::Renamed;
use skysort_core::facts::{REJECTED, Rejected};
use skysort_core::formats::Protocol;
use skysort_core::formats::job::{Decision, Dropped, Job, Outcome};
use skysort_core::formats::manifest::Manifest;
use skysort_core::formats::sealed::seal;
use skysort_core::formats::session::JobFiles;
use skysort_core::input::{InputFile, is_list};
use skysort_core::lifecycle::Action::Observe;
use skysort_core::lifecycle::{Command, Question};
use skysort_core::names::{
    Generation, JobId, MANIFEST, MANIFEST_INDEX, PART, RECORDS, RELAYS, SUCCESS, Scratch, Series,
    WORK, split_partition,
};
use skysort_core::step::{Kind, Step, StepId};
use skysort_core::task::Pieces;

pub(super) use self::result::Whole;
use super::observing::recorded;
use super::stages::Stages;
use crate::doctor::FOLDER_STEM;
use crate::error::{Error, ErrorKind, Remedy, Result};
use crate::fate;
use crate::store::{Condition, Payload, Query, Store, StoreError, optional};

/// So few intermediates are listed all at once, since a listing of each step would ask every
/// scratch bucket again.
const FEW_CELLS: u32 = 2000;
/// More are, too, if that spares a request for each so many. On a laptop's link the two take equally long.
const CELLS_PER_REQUEST: u32 = 10;
/// How often a record, or [`SUCCESS`], is written to a store that loses it.
pub(super) const MOST_OFFERS: u32 = 10;

/// A job's OUTPUT.
#[derive(Clone)]
pub(super) struct Output {
    pub store: Store,
}

/// What a listing of OUTPUT has shown.
pub(super) struct Contents {
    /// The first [`stranger`](Output::stranger).
    pub stranger: Option<InputFile>,
    /// Whether [`SUCCESS`] was seen before it, and whether the latest job's record was.
    has_success: bool,
    pub has_record: bool,
}

/// One generation, as the store has it.
#[derive(Clone, Debug)]
pub(super) struct StoredJob {
    pub generation: Generation,
    /// Its record, or why that cannot be read. A job can be ended and cleaned up without it.
    pub record: Result<Job>,
    /// Nothing if neither the record nor anything else says.
    pub files: Option<JobFiles>,
    pub outcome: Option<Outcome>,
}

impl StoredJob {
    pub fn new(generation: Generation, job: Job) -> Self {
        Self {
            generation,
            files: Some(files_of(&job)),
            record: Ok(job),
            outcome: None,
        }
    }

    pub fn id(&self) -> Option<JobId> {
        self.files.as_ref().map(|files| files.job)
    }

    pub fn is_committed(&self) -> bool {
        matches!(self.outcome, Some(Outcome::Committed { .. }))
    }

    /// That of its record, or if that cannot be read, this program's own.
    pub fn protocol(&self) -> Protocol {
        (self.record.as_ref()).map_or(Protocol::CURRENT, |job| job.protocol)
    }

    /// Its record, for a command that cannot do without.
    pub fn job(&self) -> Result<&Job> {
        let remedy = way_on(self.is_committed());
        self.record
            .as_ref()
            .map_err(|error| error.clone().with_remedy(remedy))
    }
}

/// Adds the `stages` that earlier drivers have stored. Nothing can make a damaged one again.
pub(super) async fn load(stages: &mut Stages<'_>, is_committed: bool) -> Result<()> {
    stages.load().await.map_err(|error| match error {
        StoreError::Damaged(..) => Error::from(error).with_remedy(way_on(is_committed)),
        _ => error.into(),
    })
}

/// What to do about a job that cannot go on.
fn way_on(is_committed: bool) -> Remedy {
    match is_committed {
        true => Remedy::OtherOutput,
        false => Remedy::Restart,
    }
}

impl Output {
    pub fn url(&self) -> String {
        self.store.url("")
    }

    /// This folder, with the intermediates of `stored` wherever that job keeps them.
    pub fn of(&self, stored: &StoredJob) -> Self {
        let store = match &stored.files {
            Some(files) => self.store.with_scratch(files.job, &files.scratch),
            None => self.store.clone(),
        };
        Self { store }
    }

    pub async fn latest(&self) -> Result<Option<StoredJob>> {
        match fate::latest_generation(&self.store, "").await? {
            Some(generation) => self.generation(generation).await.map(Some),
            None => Ok(None),
        }
    }

    /// The latest generation, where there must be one.
    pub async fn existing(&self) -> Result<StoredJob> {
        let missing = || ErrorKind::Output.error(format!("there is no job at {}", self.url()));
        self.latest().await?.ok_or_else(missing)
    }

    pub async fn generation(&self, generation: Generation) -> Result<StoredJob> {
        let (name, first) = (generation.job(), generation.outcome());
        let record = fate::sealed(&self.store, &name);
        let (record, first) = tokio::join!(record, fate::decision(&self.store, &first));
        let mut stored = match record {
            Ok(job) => StoredJob::new(generation, job),
            Err(error @ (StoreError::Damaged(..) | StoreError::Missing(_))) => StoredJob {
                generation,
                record: Err(error.into()),
                files: self.recover_files(generation).await?,
                outcome: None,
            },
            Err(error) => return Err(error.into()),
        };
        let mut errand = self.errand(&stored, 0);
        match (first, stored.id()) {
            (Ok(Some(first)), Some(job)) if !first.is_of(job) => {}
            (first, _) => errand.known = vec![(Observe(Question::Outcome), recorded(first)?)],
        }
        (_, stored.outcome) = errand.run(Command::Look).await?;
        Ok(stored)
    }

    /// Offers `job` as `generation`, and returns the job that has it.
    pub async fn claim(&self, generation: Generation, job: Job) -> Result<StoredJob> {
        if self
            .create(&generation.job(), Some(job.id.to_string()), &job)
            .await?
        {
            return Ok(StoredJob::new(generation, job));
        }
        self.generation(generation).await
    }

    /// Offers `outcome` for a job that has just been [confirmed](Self::confirm), and returns the
    /// one that stands. A commit says which parts it has `renamed`, and what it has `dropped`.
    pub async fn decide(
        &self,
        stored: &StoredJob,
        outcome: Outcome,
        (renamed, dropped): (Renamed, Option<Dropped>),
    ) -> Result<Outcome> {
        let decision = Decision {
            job: stored.id(),
            renamed,
            dropped,
            outcome,
        };
        for _ in 0..MOST_OFFERS {
            match self.offer(stored, &decision).await? {
                Some(standing) => return Ok(standing),
                // The store has lost the record, unless OUTPUT has been emptied.
                None if stored.record.is_ok() => self.confirm(stored).await?,
                None => return Err(self.removed()),
            }
        }
        Err(self.not_kept(&stored.generation.outcome()))
    }

    /// The error of a store that has lost the object `name` after each of [`MOST_OFFERS`].
    pub fn not_kept(&self, name: &str) -> Error {
        let url = self.store.url(name);
        ErrorKind::Outage.error(format!("the store accepts {url}, but does not keep it"))
    }

    /// One try at that. Gives nothing if the record is gone when it is read back.
    async fn offer(&self, stored: &StoredJob, decision: &Decision) -> Result<Option<Outcome>> {
        let generation = stored.generation;
        let mut is_first = self.create(&generation.outcome(), None, decision).await?;
        if !is_first && let Some(job) = decision.job {
            match self.outcome(stored).await? {
                Some(standing) => return Ok(Some(standing)),
                None => self.confirm(stored).await?,
            }
            // The usual name holds the outcome of another job, unless it has just been deleted.
            let first = fate::decision(&self.store, &generation.outcome()).await?;
            is_first = first.is_some_and(|first| !first.is_of(job))
                && (self.create(&generation.spare_outcome(job), None, decision)).await?;
        }
        tracing::info!(outcome = ?decision.outcome, is_first, "offered the job's outcome");
        // Every outcome is read back. If a cancel's record is lost, the job can still commit. If a
        // commit's is damaged, whoever finds it takes the job to have failed.
        self.outcome(stored).await
    }

    /// Fails if someone has emptied OUTPUT while this driver slept. They may have started another
    /// job with the same number.
    pub async fn confirm(&self, stored: &StoredJob) -> Result<()> {
        match &stored.record {
            Ok(job) if fate::is_removed(&self.store, stored.generation, job.id).await? => {
                Err(self.removed())
            }
            _ => Ok(()),
        }
    }

    pub fn removed(&self) -> Error {
        let url = self.url();
        ErrorKind::Output.error(format!("the records of the job at {url} have been removed"))
    }

    /// The manifest, whichever job's it is.
    pub async fn manifest(&self) -> Result<Option<Manifest>> {
        Ok(optional(fate::trusted_manifest(&self.store, "").await)?)
    }

    /// The same, unread.
    pub async fn manifest_file(&self) -> Result<Option<InputFile>> {
        self.file(MANIFEST).await
    }

    /// The file called `name`, if there is one.
    pub async fn file(&self, name: &str) -> Result<Option<InputFile>> {
        let head = self.store.head(name).await?;
        Ok(head.map(|head| InputFile::new(name.to_owned(), head.bytes, head.etag)))
    }

    /// The manifest, which must have `crc32`.
    pub async fn manifest_with(&self, crc32: u32) -> Result<Option<Manifest>> {
        Ok(optional(
            fate::manifest_with(&self.store, MANIFEST, crc32).await,
        )?)
    }

    /// The first file that none of the jobs up to the `latest` has made, none of which has
    /// committed.
    pub async fn stranger(&self, latest: &StoredJob) -> Result<Option<InputFile>> {
        Ok(self.look_through(latest).await?.stranger)
    }

    /// Looks for one beside a job that has just been `claimed`. If there is none, it deletes the [`SUCCESS`] of a result
    /// that is gone.
    pub async fn make_room(&self, claimed: &StoredJob) -> Result<Contents> {
        // A file that lands between the two is found before the commit.
        let revoke = fate::revoke_others(&self.store, claimed.job()?.id).err_into();
        let ((), contents) = tokio::try_join!(revoke, self.look_through(claimed))?;
        if contents.has_success && contents.stranger.is_none() {
            self.withdraw_success().await?;
        }
        Ok(contents)
    }

    /// Stores [`SUCCESS`], for a result that has passed its last check.
    pub async fn declare_success(&self) -> Result<()> {
        let payload = Vec::new().into();
        let query = Query {
            prefix: "_".to_owned(),
            delimited: true,
            ..Query::default()
        };
        for _ in 0..MOST_OFFERS {
            if !(self.store.put(SUCCESS, &payload, &Condition::Absent)).await? {
                return Ok(());
            }
            // The store may have lost it, or OUTPUT been emptied while it was on its way. One listing rules out both.
            let listed = self.store.list_page(&query, None).await?.objects;
            let is_listed = |name: &str| listed.iter().any(|it| it.path == name);
            if is_listed(SUCCESS) && is_listed(MANIFEST) {
                return Ok(());
            } else if self.manifest_file().await?.is_none() {
                return Ok(self.store.delete(&[SUCCESS.to_owned()]).await?);
            }
        }
        Err(self.not_kept(SUCCESS))
    }

    /// Deletes [`SUCCESS`], unless there is a manifest.
    async fn withdraw_success(&self) -> Result<()> {
        if self.manifest_file().await?.is_none() {
            self.store.delete(&[SUCCESS.to_owned()]).await?;
        }
        Ok(())
    }

    /// Lists the folder of the `latest` job, up to its first stranger.
    async fn look_through(&self, latest: &StoredJob) -> Result<Contents> {
        let mut jobs = vec![latest.id()];
        for number in 1..latest.generation.0 {
            jobs.push(self.generation(Generation(number)).await?.id());
        }
        let is_own = |name: &str| {
            let is_part = |(job, _)| jobs.contains(&Some(job)) || jobs.contains(&None);
            let is_hidden = |own| {
                split_partition(name)
                    .1
                    .strip_prefix('.')
                    .is_some_and(|it| it.starts_with(own))
            };
            [RECORDS, WORK].iter().any(|own| name.starts_with(own))
                || [PART, MANIFEST].into_iter().any(is_hidden)
                || JobId::of_part(name).is_some_and(is_part)
                || name.starts_with(REJECTED)
                    && (!Rejected::is_name(name)
                        || jobs
                            .iter()
                            .any(|job| job.is_none_or(|job| fate::is_file_of(job, name))))
        };
        let (success, record) = (OnceLock::new(), OnceLock::new());
        let record_name = latest.generation.job();
        let is_strange = |file: &InputFile| {
            if file.path == SUCCESS {
                success.get_or_init(|| ());
            } else if file.path == record_name {
                record.get_or_init(|| ());
            }
            !is_harmless(file) && !is_own(&file.path)
        };
        Ok(Contents {
            stranger: self.store.find(is_strange).await?,
            has_success: success.get().is_some(),
            has_record: record.get().is_some(),
        })
    }

    /// The cells of `steps` that are in the store.
    ///
    /// A merge that has its digest is complete, which saves listing its thousands of cells. One
    /// that has been lost since is found, and made again, when it is read.
    pub async fn stored(&self, job: &Job, steps: &[Step]) -> Result<Vec<(StepId, u32)>> {
        let is_digested = async |id: StepId| {
            let digest = steps
                .iter()
                .find(|it| it.kind == Kind::Digest && it.needs.contains(&id));
            match digest.and_then(|digest| digest.series) {
                Some(series) => Ok(self
                    .store
                    .at_a_glance()
                    .head(&series.name(job.id, 0))
                    .await?
                    .is_some()),
                None => Ok::<_, Error>(false),
            }
        };
        let listings = self.store.thoroughly();
        let is_intermediate = |step: &&Step| step.series.is_some_and(Series::is_intermediate);
        let intermediates = || steps.iter().filter(is_intermediate);
        let cells: u32 = intermediates().map(|it| it.cells).sum();
        let requests = intermediates().count() as u32 * job.scratch.count;
        let few = FEW_CELLS.max(CELLS_PER_REQUEST.saturating_mul(requests));
        let all = match job.scratch.count > 1 && cells <= few {
            true => Some(listings.objects(&job.id.work_folder()).await?),
            false => None,
        };
        let look = async |(id, step): (StepId, &Step)| {
            let cells = match step.series {
                None => Vec::new(),
                Some(Series::Merged(_)) if is_digested(id).await? => (0..step.cells).collect(),
                Some(series) if all.is_some() && series.is_intermediate() => {
                    let (all, prefix) = (all.as_deref().unwrap_or_default(), series.prefix(job.id));
                    let later = &all[all.partition_point(|it| it.path < prefix)..];
                    let names = later.iter().map(|it| &it.path);
                    let names = names.take_while(|name| name.starts_with(&prefix));
                    let cells = names.filter_map(|name| series.cell(job.id, name));
                    cells.filter(|&cell| cell < step.cells).collect()
                }
                Some(series) => listings.stored(job.id, series, 0..step.cells).await?,
            };
            Ok::<_, Error>(cells)
        };
        let cells = try_join_all(steps.iter().enumerate().map(look)).await?;
        Ok(with_joined_pieces(steps, cells))
    }

    /// Where the files are of a job whose record is damaged: as a session says, or the record's
    /// label.
    async fn recover_files(&self, generation: Generation) -> Result<Option<JobFiles>> {
        let mut sessions = fate::sessions(&self.store, "", generation).await?;
        if let Some(files) = sessions.find_map(|it| it.files) {
            return Ok(Some(files));
        }
        let label = self
            .store
            .head(&generation.job())
            .await?
            .and_then(|head| head.label);
        let job = label.and_then(|label| serde_json::from_value(label.into()).ok());
        let scratch = Scratch::default();
        Ok(job.map(|job| JobFiles { job, scratch }))
    }

    /// Whether a driver of `generation` says that it has worked on `job`.
    pub async fn has_session(&self, generation: Generation, job: Option<JobId>) -> Result<bool> {
        let mut sessions = fate::sessions(&self.store, "", generation).await?;
        Ok(sessions.any(|it| it.files.is_some_and(|it| Some(it.job) == job)))
    }

    /// Whether this write made the record. If not, an earlier try of it may have.
    async fn create(
        &self,
        name: &str,
        label: Option<String>,
        record: &impl Serialize,
    ) -> Result<bool> {
        let payload = Payload {
            label,
            ..seal(record).into()
        };
        Ok(self.store.put(name, &payload, &Condition::Absent).await?)
    }
}

/// The `cells` of each of `steps`, and the pieces of the files among them, which have served their purpose.
pub(super) fn with_joined_pieces(steps: &[Step], mut cells: Vec<Vec<u32>>) -> Vec<(StepId, u32)> {
    if let Some(join) = steps.iter().position(|it| it.kind == Kind::Join) {
        let merge = steps[join].needs[0];
        let pieces = Pieces::new(steps[merge].cells / steps[join].cells);
        let joined = Vec::from_iter(cells[join].iter().flat_map(|&it| pieces.of(it..it + 1)));
        cells[merge].extend(joined);
    }
    let of_step = |(cells, id): (Vec<u32>, StepId)| cells.into_iter().map(move |cell| (id, cell));
    cells.into_iter().zip(0..).flat_map(of_step).collect()
}

pub(super) fn files_of(job: &Job) -> JobFiles {
    JobFiles {
        job: job.id,
        scratch: job.scratch.clone(),
    }
}

/// Empty markers, what file managers and killed writers leave, the list of an input whose
/// job was never started, a relay's records, what `doctor` stores, and a session, a lease or an index that was saved after
/// OUTPUT was emptied.
pub(super) fn is_harmless(file: &InputFile) -> bool {
    let is_marker = file.bytes == 0
        && (file.path.is_empty() || file.path.ends_with('/') || file.path == SUCCESS);
    let is_temporary =
        file.path.starts_with(&format!("{RECORDS}.")) || file.path == probe::probe_name(WORK);
    let is_stray = is_list(&file.path) || Generation::is_session(&file.path);
    let is_doctors = (file.path.strip_prefix(WORK)).is_some_and(|it| it.starts_with(FOLDER_STEM));
    let is_of_no_job = file.path.starts_with(RELAYS) || file.path == MANIFEST_INDEX || is_doctors;
    is_marker || is_temporary || file.path == ".DS_Store" || is_stray || is_of_no_job
}

pub(super) fn not_empty(output: &Output, file: &InputFile) -> Error {
    let folder = output.url();
    let example = output.store.url(&file.path);
    ErrorKind::Output
        .error(format!(
            "OUTPUT {folder} already holds other files, such as {example}"
        ))
        .with_remedy(Remedy::OtherOutput)
}
