//! Seeing an open job to its end: run its stages, tally the parts, decide, publish.
//!
//! ```text
//!  Work ─▶ Decide ─▶ Publish ─▶ Ended
//!   ▲        │        ▲ │ ▲
//!   └────────┤        │ ▼ └───── Adopt: another driver has committed
//!            │       Remake        ▲
//!            └─────────────────────┘
//! ```
//!
//! A part's bytes are a pure function of the job, so it can be made again even after the commit.
//! The intermediates are kept until the last tally has passed. Before the commit a damaged part is left
//! as it is, and its repair is a new edition. The outcome says which editions the manifest lists.

mod dividing;
mod inspecting;
mod rechecking;
mod rereading;
mod setting_aside;
mod tallying;

use std::collections::{BTreeMap, BTreeSet};

use futures::TryFutureExt;
use skysort_core::commit::{Destination, Destinations, Etags, Finding};
use skysort_core::formats::job::{Cause, Job, Outcome};
use skysort_core::formats::manifest::{Expected, Overview};
use skysort_core::input::Waivers;
use skysort_core::names::Series;
use skysort_core::step::Step;
use skysort_core::task::{Pieces, Stop};
use tokio::time::Instant;

use self::dividing::are_too_many_for_a_driver;
pub(super) use self::dividing::is_sooner_on_a_worker;
use self::inspecting::Inspecting;
use self::tallying::DOWNLOAD_BYTES;
use super::input::{Comparison, Surveying};
use super::ledger::Ledger;
use super::opening::OpenJob;
use super::output::{Output, StoredJob, Whole, load, not_empty};
use super::recall;
use super::run::{Run, RunResults};
use super::sessions::ReadAhead;
use super::stages::Stages;
use super::workflow::Workflow;
use super::{Client, Fleet};
use crate::commit::bad_rows::Counted;
use crate::commit::{Draft, Parts};
use crate::error::{ErrorKind, Result};
use crate::fate;

/// How many times one file is made again, before the store is taken never to keep it.
const MAX_REPAIRS: u32 = 5;

/// How a job has ended.
pub(super) struct Ending {
    pub outcome: Outcome,
    /// Its manifest, if it has committed and the driver has that at hand.
    pub manifest: Option<Overview>,
    /// Those of its parts at their last check, if it has committed.
    pub etags: Option<Etags>,
    /// When this driver knew the job to have ended, and its manifest to be stored.
    pub at: Instant,
}

impl Ending {
    /// The end of a job that has not committed.
    pub fn given_up(outcome: Outcome) -> Self {
        Self {
            outcome,
            manifest: None,
            etags: None,
            at: Instant::now(),
        }
    }

    /// The end of a job whose result has just been found `whole`.
    pub fn committed(manifest_crc32: u32, whole: Whole) -> Self {
        Self {
            outcome: Outcome::Committed { manifest_crc32 },
            manifest: Some(whole.manifest.into()),
            etags: Some(whole.checked.etags),
            at: Instant::now(),
        }
    }
}

/// One driver's work on one job.
pub(super) struct Committer<'a> {
    client: &'a Client,
    fleet: &'a Fleet,
    output: &'a Output,
    stored: &'a StoredJob,
    /// Whether this driver has begun the job.
    is_new: bool,
    /// Whether the store may hold receipts that this driver has not looked for.
    lacks_earlier_receipts: bool,
    /// Whether it may hold findings of damage that an earlier driver had no time to act on.
    inherits_findings: bool,
    /// How many times it has had the job's ready runs read again.
    rereadings: u32,
    job: &'a Job,
    waivers: Waivers,
    /// The input, until a worker has compared it, if this command has not.
    comparison: Option<&'a Comparison>,
    ledger: &'a mut Ledger,
    parts: Parts,
    /// How many passes the job has, which its stages can make more than its plan says.
    passes: usize,
    /// About how large a part is at most, once the stages are known.
    part_bytes: u64,
    /// The joins that can check large files, until they have.
    large_joins: Option<(Step, Pieces)>,
    /// The cells whose parts were read by others than their makers, whose records lack those receipts.
    inspected: BTreeSet<u32>,
    /// Its files of bad rows, once the stages are known.
    bad_rows: Counted,
    /// How many times each cell has been made again for a file of the result.
    repairs: BTreeMap<(Series, u32), u32>,
}

/// What a driver does next for its job.
enum Phase {
    /// The job has no outcome: run its stages until every part is stored.
    Work(Start),
    /// Tally the parts, and offer the outcome that they earn.
    Decide,
    /// Another driver has committed: find out how far it has got.
    Adopt { crc32: u32 },
    /// Store the committed manifest, and check the parts once more.
    Publish {
        crc32: u32,
        /// The manifest, if a tally has given it so lately that another would tell no more.
        fresh: Option<Draft>,
    },
    /// Make parts again that were lost after the commit.
    Remake { crc32: u32, lost: Lost },
    /// Nothing.
    Ended(Ending),
}

/// What the store holds when the stages are run.
enum Start {
    /// Nothing of the job, which this driver has just begun.
    Empty,
    /// Whatever earlier runs have left, less the parts that a tally has found wanting.
    Stored(Lost),
}

/// Parts that a tally has found wanting, each with where it was sought.
type Lost = Vec<(u32, Destination)>;

impl Phase {
    /// What follows an `outcome` that is not this driver's own commit.
    fn after(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Committed { manifest_crc32 } => Self::Adopt {
                crc32: manifest_crc32,
            },
            outcome => Self::Ended(Ending::given_up(outcome)),
        }
    }
}

impl<'a> Committer<'a> {
    pub fn new(
        client: &'a Client,
        open: &'a OpenJob,
        waivers: Waivers,
        ledger: &'a mut Ledger,
    ) -> Result<Self> {
        let job = open.stored.job()?;
        let mut parts = Parts::new(&open.output.store, Expected::new(job, 0, None));
        parts.most_download_bytes = DOWNLOAD_BYTES;
        Ok(Self {
            client,
            fleet: &open.fleet,
            output: &open.output,
            stored: &open.stored,
            job,
            waivers,
            comparison: open.comparison.as_ref(),
            ledger,
            parts,
            passes: job.plan.passes() + usize::from(job.plan.joins()),
            is_new: open.is_new,
            lacks_earlier_receipts: !open.is_new,
            inherits_findings: !open.is_new,
            rereadings: 0,
            part_bytes: 0,
            large_joins: None,
            inspected: BTreeSet::new(),
            bad_rows: Counted::default(),
            repairs: BTreeMap::new(),
        })
    }

    /// Returns once the job has an outcome, and if that is a commit, a manifest and all its parts.
    pub async fn run(mut self) -> Result<Ending> {
        let mut phase = match self.stored.outcome.clone() {
            Some(outcome) => Phase::after(outcome),
            None if self.is_new => Phase::Work(Start::Empty),
            // A driver of its relay has set workers going, and so has done what follows.
            None if self.client.is_successor()
                && self.ledger.table.passes() > 0
                && self.job.relay == self.client.relay_id() =>
            {
                Phase::Work(Start::Stored(Lost::new()))
            }
            None => {
                // Its first driver may have died before it did.
                let revoke = fate::revoke_others(&self.output.store, self.job.id).err_into();
                tokio::try_join!(revoke, self.output.check_uploads())?;
                Phase::Work(Start::Stored(Lost::new()))
            }
        };
        loop {
            phase = match phase {
                Phase::Work(start) => self.work(start).await?,
                Phase::Decide => self.decide().await?,
                Phase::Adopt { crc32 } => self.adopt(crc32).await?,
                Phase::Publish { crc32, fresh } => self.publish(crc32, fresh).await?,
                Phase::Remake { crc32, lost } => {
                    // While the mark of a clean-up stands, workers delete their intermediates.
                    let mark = self.stored.generation.sweep(self.job.id);
                    if self.output.is_swept(self.stored).await? {
                        self.output.store.delete(&[mark]).await?;
                    }
                    let ran = self.run_stages(Start::Stored(lost), true).await?;
                    self.after_mending(ran)?;
                    Phase::Publish { crc32, fresh: None }
                }
                Phase::Ended(ending) => {
                    if let Some(manifest) = &ending.manifest {
                        Box::pin(self.round_off(manifest)).await?;
                    }
                    return Ok(ending);
                }
            };
        }
    }

    /// Fails unless the work that `ran` after the commit was done.
    fn after_mending(&self, ran: Result<(), Stop>) -> Result<()> {
        match ran {
            Err(stop @ (Stop::Abort(_) | Stop::Absent(_))) => Err(self.output.past_mending(&stop)),
            ran => Ok(ran?),
        }
    }

    /// Sees to what lies beside the parts of `manifest`, which have passed their last check.
    async fn round_off(&mut self, manifest: &Overview) -> Result<()> {
        let (output, stored) = (self.output, self.stored);
        while manifest.rejected.is_some_and(|it| it.files > 0) && !output.is_swept(stored).await? {
            if self.bad_rows.files.is_empty() {
                let mut stages = self.stages();
                load(&mut stages, true).await?;
                self.expect_result_of(&stages)?;
            }
            let wanting = self.wanting_bad_rows().await?;
            if wanting.is_empty() {
                break;
            }
            output.confirm(stored).await?;
            let ran = self.set_aside_again(wanting, true).await?;
            self.after_mending(ran)?;
        }
        output.remove_late_files(stored, manifest).await.map(drop)
    }

    async fn work(&mut self, start: Start) -> Result<Phase> {
        let ran = match self.compare_input().await? {
            Ok(()) => self.run_stages(start, false).await?,
            stopped => stopped,
        };
        self.after_work(ran).await
    }

    /// What follows the work that `ran` before the commit.
    async fn after_work(&self, ran: Result<(), Stop>) -> Result<Phase> {
        match ran {
            Ok(()) => Ok(Phase::Decide),
            // Parts that have failed the proof are no result to keep.
            Err(Stop::Abort(error)) if self.rereadings > 0 => self.fail(Cause::Input, error).await,
            Err(Stop::Abort(error)) => match self.output.is_complete(self.stored).await? {
                true => Err(ErrorKind::Input.error(error)),
                false => self.fail(Cause::Input, error).await,
            },
            Err(Stop::Ended) => {
                let outcome = self.output.outcome(self.stored).await?;
                outcome
                    .map(Phase::after)
                    .ok_or_else(|| self.output.removed())
            }
            Err(stop) => Err(stop.into()),
        }
    }

    /// Has a worker compare the input with the job's, once. It is an attempt like any other, so it
    /// waits for a slot, keeps to the cost limit and is in the bill.
    async fn compare_input(&mut self) -> Result<Result<(), Stop>> {
        let Some(comparison) = self.comparison.take() else {
            return Ok(Ok(()));
        };
        let (mut workflow, steps) = (comparison.workflow(&self.job.files), Surveying::steps());
        let run = Run {
            memory_bytes: self.fleet.platform.memory_bytes,
            ..self.run_of(&steps, &mut workflow)
        };
        if let Err(stop) = self.client.run(self.fleet, run, self.ledger).await? {
            return Ok(Err(stop));
        }
        let judged = comparison.judge(workflow, &self.output.store, &self.job.files);
        judged.await?;
        self.ledger.note_comparison();
        Ok(Ok(()))
    }

    async fn decide(&mut self) -> Result<Phase> {
        let (output, stored) = (self.output, self.stored);
        let started = Instant::now();
        let (tally, (), manifest, part) = tokio::try_join!(
            self.tally(None),
            output.confirm(stored),
            output.manifest_file(),
            output.foreign_part(stored)
        )?;
        // A job that commits beside another's manifest could neither publish nor be cancelled.
        // Another's part would be read with its own, as `part-*`.
        if let Some(stranger) = manifest.or(part) {
            let outcome = self.standing().await?;
            return outcome
                .map(Phase::after)
                .ok_or_else(|| not_empty(output, &stranger));
        }
        let crc32 = match tally.finding {
            Finding::Sound { manifest_crc32, .. } => manifest_crc32,
            Finding::Damaged { cells, error } => {
                return match self.standing().await? {
                    Some(outcome) => Ok(Phase::after(outcome)),
                    None => Ok(Phase::Work(Start::Stored(self.repair(cells, &error)?))),
                };
            }
            Finding::Unread(_) => return self.stop_unread().await,
            Finding::Unfit(objection) => return self.fail(Cause::Input, objection).await,
            Finding::Disproved(damage) => {
                if let Some(lost) = Box::pin(self.unproved_parts()).await? {
                    return Ok(Phase::Work(Start::Stored(self.repair(lost, &damage)?)));
                }
                return self
                    .fail(Cause::Damage, format!("the proof failed: {damage}"))
                    .await;
            }
        };
        let tallied = Instant::now();
        let wanting = self.wanting_bad_rows().await?;
        if !wanting.is_empty() {
            if let Some(outcome) = self.standing().await? {
                return Ok(Phase::after(outcome));
            }
            let ran = Box::pin(self.set_aside_again(wanting, false)).await?;
            return self.after_work(ran).await;
        }
        output.store.flush().await?;
        let offer = Outcome::Committed {
            manifest_crc32: crc32,
        };
        let renamed = self.parts.editions.renamed.clone();
        let dropped = tally.manifest.as_ref().and_then(Draft::dropped);
        let outcome = output
            .decide(stored, offer.clone(), (renamed.clone(), dropped))
            .await?;
        if outcome != offer {
            return Ok(Phase::after(outcome));
        }
        self.parts.fix_editions(renamed);
        // A tally's news is as old as the tally was long. Another would be fresher only if the
        // decision took longer than that.
        let is_fresh = tallied.elapsed() <= tallied - started;
        let fresh = tally.manifest.filter(|_| is_fresh);
        Ok(Phase::Publish { crc32, fresh })
    }

    async fn fail(&self, cause: Cause, error: String) -> Result<Phase> {
        let outcome = self.output.end(self.stored, Outcome::failed(cause, error));
        outcome.await.map(Phase::after)
    }

    async fn adopt(&mut self, crc32: u32) -> Result<Phase> {
        self.stored.revoke_uploads(&self.output.store).await?;
        // Until the clean-up begins, workers have all that they need to check a result.
        let planned_parts = self.stages().shape().parts();
        let is_left_to_workers = are_too_many_for_a_driver(&self.fleet.platform, planned_parts)
            && !self.output.is_swept(self.stored).await?;
        if !is_left_to_workers && let Some(whole) = self.whole_result(crc32).await? {
            return Ok(Phase::Ended(Ending::committed(crc32, whole)));
        }
        if self.parts.listed.is_none() {
            self.parts.load_editions(self.stored.generation).await?;
        }
        let mut stages = self.stages();
        load(&mut stages, true).await?;
        self.expect_result_of(&stages)?;
        Ok(Phase::Publish { crc32, fresh: None })
    }

    /// The manifest that has `crc32`, if it is stored and its files are as it lists them. If they are
    /// not, it says from now on what the parts must be.
    async fn whole_result(&mut self, crc32: u32) -> Result<Option<Whole>> {
        let manifest = match self.output.published(self.job.id, crc32).await {
            Ok(Some(manifest)) => manifest,
            Err(error) if error.kind() != ErrorKind::Damaged => return Err(error),
            _ => return Ok(None),
        };
        // Its writer may have died since. Workers need the index too, having the memory for only some of a long manifest.
        self.output.restore_index(&manifest).await?;
        self.parts.fix_editions(manifest.renamed());
        if self.parts.count_receipts() < manifest.files.len() {
            self.load_earlier_receipts().await?;
            self.load_recorded_receipts().await;
        }
        let earlier = fate::checked_etags(&self.output.store, self.stored.generation, self.job.id);
        if let Some(checked) = self.parts.are_as_listed(&manifest, earlier.await?).await? {
            self.output.store.delete(&checked.superseded).await?;
            return Ok(Some(Whole { manifest, checked }));
        }
        self.parts.listed = Some(manifest);
        Ok(None)
    }

    async fn publish(&mut self, crc32: u32, fresh: Option<Draft>) -> Result<Phase> {
        // The listing that follows the manifest is then the last word on which editions there are.
        self.stored.revoke_uploads(&self.output.store).await?;
        let knew_manifest = self.parts.listed.is_some();
        let tally = self.tally(Some((crc32, fresh))).await?;
        if let Finding::Sound { etags, .. } = tally.finding {
            return Ok(Phase::Ended(Ending {
                outcome: Outcome::Committed {
                    manifest_crc32: crc32,
                },
                manifest: tally.manifest.map(Overview::from),
                etags: Some(etags),
                at: tally.published_at.unwrap_or_else(Instant::now),
            }));
        }
        // Another driver's clean-up takes away the blanks and the labels.
        if let Some(whole) = self.whole_result(crc32).await? {
            return Ok(Phase::Ended(Ending::committed(crc32, whole)));
        }
        let (cells, error) = match tally.finding {
            // The manifest tells which of the parts are wrong.
            _ if !knew_manifest && self.parts.listed.is_some() => {
                return Ok(Phase::Publish { crc32, fresh: None });
            }
            Finding::Damaged { cells, error } => (cells, error),
            Finding::Unread(_) => return self.stop_unread().await,
            finding => return Err(self.output.incomplete(&finding)),
        };
        Ok(match self.standing().await? {
            Some(Outcome::Committed { manifest_crc32 }) => Phase::Remake {
                crc32: manifest_crc32,
                lost: self.repair(cells, &error)?,
            },
            Some(outcome) => Phase::after(outcome),
            None => Phase::Work(Start::Stored(self.repair(cells, &error)?)),
        })
    }

    /// The outcome that stands now that parts are wanting. They also vanish when someone else ends
    /// the job, or empties its folder.
    async fn standing(&self) -> Result<Option<Outcome>> {
        let (output, stored) = (self.output, self.stored);
        output.confirm(stored).await?;
        output.outcome(stored).await
    }

    /// What follows if the parts could not all be read: the job has ended, or they keep changing.
    async fn stop_unread(&self) -> Result<Phase> {
        match self.standing().await? {
            None | Some(Outcome::Committed { .. }) => Err(ErrorKind::Output.error(format!(
                "the files of the result at {} keep changing while they are checked",
                self.output.url()
            ))),
            Some(outcome) => Ok(Phase::after(outcome)),
        }
    }

    /// Allows the `lost` parts to be made again, unless that has been done too often.
    fn repair(&mut self, lost: Lost, error: &str) -> Result<Lost> {
        let cells = BTreeSet::from_iter(lost.iter().map(|(cell, _)| *cell));
        self.count_repairs(cells.iter().map(|&cell| (Series::Parts, cell)), error)?;
        tracing::warn!(parts = lost.len(), error, "making parts again");
        self.parts.doubt(cells);
        Ok(lost)
    }

    /// Notes that `cells` are made again because of `error`, unless one has been too often.
    fn count_repairs(
        &mut self,
        cells: impl IntoIterator<Item = (Series, u32)>,
        error: &str,
    ) -> Result<()> {
        for cell in cells {
            let repairs = self.repairs.entry(cell).or_default();
            if *repairs == MAX_REPAIRS {
                return Err(ErrorKind::Damaged.error(format!(
                    "a file of the result was made again {MAX_REPAIRS} times and is still damaged: {error}"
                )));
            }
            *repairs += 1;
        }
        Ok(())
    }

    /// Runs the stages until every part has been stored, or the job has an outcome. If it
    /// `is_committed` already, that stops nothing.
    async fn run_stages(&mut self, start: Start, is_committed: bool) -> Result<Result<(), Stop>> {
        let mut stages = self.stages();
        let (stored, lost) = match start {
            Start::Empty => (Vec::new(), Lost::new()),
            Start::Stored(lost) => {
                load(&mut stages, is_committed).await?;
                if !is_committed && let Err(stop) = stages.judge_loaded() {
                    return Ok(Err(stop));
                }
                let steps = stages.shape().steps().to_vec();
                let (store, is_successor) = (&self.output.store, self.client.is_successor());
                let stored = match recall::are_too_many(&steps, is_successor) {
                    true if !is_committed && !store.is_local() => {
                        Box::pin(recall::stored(
                            store,
                            self.job,
                            &mut stages,
                            &self.ledger.table,
                        ))
                        .await?
                    }
                    _ => self.output.stored(self.job, &steps).await?,
                };
                ReadAhead::current().clear();
                (stored, lost)
            }
        };
        let editions = &mut self.parts.editions;
        editions.are_fixed &= is_committed;
        let chosen = editions.renamed.iter().flat_map(|(&cell, later)| {
            later.names().map(move |name| {
                let (name, occupant) = (name.to_owned(), None);
                (cell, Destination { name, occupant })
            })
        });
        // A file goes to the first destination that is meant for it.
        let mut destinations = Destinations::new();
        for (cell, destination) in lost.iter().cloned().chain(chosen) {
            destinations.entry(cell).or_default().push(destination);
        }
        let mut damaged = BTreeSet::from_iter(lost.iter().map(|(cell, _)| (Series::Parts, *cell)));
        let steps = stages.shape().steps().to_vec();
        damaged.extend(self.unproved_pieces(&steps, &lost));
        let mut workflow = Inspecting::new(&mut stages);
        let run = Run {
            is_committed,
            stored,
            damaged: damaged.into_iter().collect(),
            destinations,
            ..self.run_of(&steps, &mut workflow)
        };
        let results = self.client.run(self.fleet, run, self.ledger).await?;
        self.ledger.end_run();
        self.inspected.extend(workflow.into_cells());
        self.expect_result_of(&stages)?;
        self.large_joins = rechecking::large_joins(stages.shape()).filter(|_| !is_committed);
        Ok(results.map(|results| self.accept(results)))
    }

    /// Keeps the receipts in the `results` of a run that makes parts.
    fn accept(&mut self, results: RunResults) {
        for (cell, receipt) in results.receipts {
            self.parts.accept(cell, receipt);
        }
        (self.parts).note_recorded(results.recorded.into_iter().flatten());
    }

    /// The job's stages, before those that have been decided are loaded.
    fn stages(&self) -> Stages<'a> {
        let streams = self.fleet.platform.streams;
        let generation = self.stored.generation;
        Stages::new(&self.output.store, generation, self.job, streams)
            .asking(self.ledger.asked_spec())
    }

    fn expect_result_of(&mut self, stages: &Stages<'_>) -> Result<()> {
        self.parts.expected = stages.expected()?;
        self.bad_rows = Counted::by(self.job.id, stages.shape());
        self.passes = stages.shape().passes();
        let steps = stages.shape().steps().iter();
        let makers = steps.filter(|step| step.series == Some(Series::Parts));
        self.part_bytes = makers.map(|step| step.cell_bytes).max().unwrap_or(0);
        Ok(())
    }

    /// Beyond the planned number, workers still serve to take over from stragglers.
    fn most_workers(&self) -> u32 {
        let allowed = self.client.most_workers(&self.fleet.platform);
        allowed.min(self.job.plan.most_workers())
    }

    fn run_of<'r>(&self, steps: &'r [Step], workflow: &'r mut dyn Workflow) -> Run<'r>
    where
        'a: 'r,
    {
        let spec = self.ledger.asked_spec();
        Run {
            output: &self.output.store,
            scratch: self.job.scratch.clone(),
            job: self.job.id,
            generation: Some(self.stored.generation),
            is_committed: false,
            reads_parts: false,
            form: self
                .job
                .form
                .setting_aside(spec.is_some_and(|it| it.transform.max_bad_rows.is_some())),
            waivers: self.waivers,
            memory_bytes: self.job.plan.most_memory_bytes(),
            counted_bytes: self.job.plan.counted_bytes,
            workers: self.most_workers(),
            steps,
            stored: Vec::new(),
            damaged: Vec::new(),
            destinations: BTreeMap::new(),
            workflow,
        }
    }
}
