//! Seeing an open job to its end: run its stages, tally the parts, decide, publish.
//!
//! ```text
//! run ─▶ tally ─▶ outcome ─▶ tally ─▶ manifest ─▶ read back, tally
//!  ▲       │                   │                         │
//!  └───────┴───────────────────┴─────────────────────────┘  a part is lost or damaged
//! ```
//!
//! A part's bytes are a pure function of the job, so it can be made again even after the commit.
//! The intermediates are kept until the last tally has passed.

use std::collections::BTreeMap;

use skysort_core::commit::{CommitTask, Finding, Receipt};
use skysort_core::formats::job::{Job, Outcome};
use skysort_core::formats::manifest::{Expected, Manifest};
use skysort_core::formats::session::AttemptEntry;
use skysort_core::input::Waivers;
use skysort_core::names::Series;
use skysort_core::step::{Kind, Span, Step};
use skysort_core::task::{Stop, Work};
use tokio::time::Instant;

use super::ledger::Ledger;
use super::opening::OpenJob;
use super::output::{Output, StoredJob};
use super::run::Run;
use super::stages::Stages;
use super::workflow::Workflow;
use super::{Client, Fleet};
use crate::commit::Parts;
use crate::error::{ErrorKind, Result};

/// How many times lost parts are made again, before the store is taken to be losing them all.
const MAX_REPAIRS: u32 = 5;
/// What a part adds to the driver's traffic: its line in a listing, and in the manifest.
const LISTED_PART_BYTES: f64 = 500.0;
/// What a part without a receipt adds to that: a HEAD and its answer.
const INSPECTED_PART_BYTES: f64 = 1500.0;
/// What a part adds to a worker's traffic besides: its receipt, which is read twice and stored
/// once.
const RECEIPT_TRAFFIC_BYTES: f64 = 400.0;
/// A generous bound on what a part takes of a worker's memory: its line of the listing, its
/// receipt, and its entry in the manifest, each both parsed and as text.
const PART_MEMORY_BYTES: u64 = 4000;
/// A worker's link must save this much time to make up for two invocations. Simulated, the two ways
/// are level at a little over 1,500 parts (journal/checking-the-parts.md).
const DELEGATION_S: f64 = 0.4;

/// What the error of a job starts with if its parts are not its input. Any other job that has
/// failed has done so because of its input.
pub(super) const PROOF_FAILED: &str = "the proof failed";

/// How a job has ended.
pub(super) struct Ending {
    pub outcome: Outcome,
    /// Its manifest, if it has committed and the driver has that at hand.
    pub manifest: Option<Manifest>,
    /// When this driver knew the job to have ended, and its manifest to be stored.
    pub at: Instant,
}

impl Ending {
    pub fn now(outcome: Outcome, manifest: Option<Manifest>) -> Self {
        Self {
            outcome,
            manifest,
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
    job: &'a Job,
    waivers: Waivers,
    ledger: &'a mut Ledger,
    parts: Parts,
    /// How many passes the job has, which its stages can make more than its plan says.
    passes: usize,
    /// Whether nothing of the job can be in the store yet.
    is_untouched: bool,
    /// The parts that the last tally found wanting.
    damaged: Vec<u32>,
    /// The ETags of those that exist. Nothing else may be written over, since another driver may
    /// have made a part again and committed it.
    damaged_etags: BTreeMap<u32, String>,
    repairs: u32,
    /// Whether the outcome is this driver's own, or it has checked the parts since another's.
    has_tallied: bool,
}

impl<'a> Committer<'a> {
    pub fn new(
        client: &'a Client,
        open: &'a OpenJob,
        waivers: Waivers,
        ledger: &'a mut Ledger,
    ) -> Result<Self> {
        let job = open.stored.job()?;
        Ok(Self {
            client,
            fleet: &open.fleet,
            output: &open.output,
            stored: &open.stored,
            job,
            waivers,
            ledger,
            parts: Parts::new(&open.output.store, Expected::new(job, 0, None)),
            passes: job.plan.passes(),
            is_untouched: open.is_new,
            damaged: Vec::new(),
            damaged_etags: BTreeMap::new(),
            repairs: 0,
            has_tallied: false,
        })
    }

    /// Returns once the job has an outcome, and if that is a commit, a manifest and all its parts.
    pub async fn run(mut self) -> Result<Ending> {
        let mut outcome = self.stored.outcome.clone();
        loop {
            outcome = match outcome {
                None => self.work_and_decide().await?,
                Some(outcome @ Outcome::Committed { manifest_crc32 }) => {
                    if !self.has_tallied
                        && let Some(manifest) = self.adopt(manifest_crc32).await?
                    {
                        return Ok(Ending::now(outcome, Some(manifest)));
                    }
                    match self.publish(manifest_crc32).await? {
                        Finding::Sound { .. } => {
                            return Ok(Ending {
                                outcome,
                                manifest: self.parts.manifest,
                                at: self.parts.published_at.unwrap_or_else(Instant::now),
                            });
                        }
                        Finding::Damaged { cells, error } => {
                            // Another driver's clean-up takes away the blanks and the labels.
                            if let Some(manifest) = self.published(manifest_crc32).await?
                                && self.parts.are_as_listed(&manifest).await?
                            {
                                return Ok(Ending::now(outcome, Some(manifest)));
                            }
                            self.plan_repair(cells, error).await?
                        }
                        finding => return Err(self.output.incomplete(&finding)),
                    }
                }
                Some(outcome) => return Ok(Ending::now(outcome, None)),
            };
        }
    }

    /// Does the work that is left, and offers the outcome that it earns. There is none yet if
    /// parts must first be made again.
    async fn work_and_decide(&mut self) -> Result<Option<Outcome>> {
        let output = self.output;
        let stored = self.stored;
        let error = match self.run_stages(false).await? {
            Ok(()) => {
                let started = Instant::now();
                match tokio::try_join!(self.tally(None), output.confirm(stored))?.0 {
                    Finding::Sound { manifest_crc32 } => {
                        return self.commit(manifest_crc32, started).await.map(Some);
                    }
                    Finding::Damaged { cells, error } => {
                        return self.plan_repair(cells, error).await;
                    }
                    Finding::Disproved(damage) => format!("{PROOF_FAILED}: {damage}"),
                }
            }
            Err(Stop::Abort(error)) => error,
            Err(Stop::Ended) => {
                let outcome = output.outcome(stored).await?;
                return outcome.map(Some).ok_or_else(|| output.removed());
            }
            Err(stop) => return Err(stop.into()),
        };
        output
            .end(stored, Outcome::Failed { error })
            .await
            .map(Some)
    }

    async fn commit(&mut self, manifest_crc32: u32, tally_started: Instant) -> Result<Outcome> {
        let tallied = Instant::now();
        self.output.store.flush().await?;
        let offer = Outcome::Committed { manifest_crc32 };
        let outcome = self.output.decide(self.stored, offer.clone()).await?;
        self.has_tallied = outcome == offer;
        // A tally's news is as old as the tally was long. Another would be fresher only if the
        // decision took longer than that.
        if tallied.elapsed() > tallied - tally_started {
            self.parts.manifest = None;
        }
        Ok(outcome)
    }

    /// The manifest of a commit that another driver has seen through to the clean-up. If it has
    /// got only as far as the manifest, that says what the parts must be.
    async fn adopt(&mut self, crc32: u32) -> Result<Option<Manifest>> {
        let Some(manifest) = self.published(crc32).await? else {
            return Ok(None);
        };
        if self.output.is_clean(self.job.id).await? {
            self.output.check_files(&manifest).await?;
            return Ok(Some(manifest));
        }
        if !self.parts.expected.is_plain() {
            let is_whole = self.parts.are_as_listed(&manifest).await?;
            return Ok(is_whole.then_some(manifest));
        }
        for (file, cell) in manifest.files.iter().zip(0..) {
            self.parts.receipts.entry(cell).or_insert_with(|| Receipt {
                summary: file.summary(),
                etag: String::new(),
            });
        }
        Ok(None)
    }

    /// The manifest that has `crc32`, if it is stored and not damaged.
    async fn published(&self, crc32: u32) -> Result<Option<Manifest>> {
        match self.output.published(self.job.id, crc32).await {
            Err(error) if error.kind() == ErrorKind::Damaged => Ok(None),
            other => other,
        }
    }

    async fn publish(&mut self, crc32: u32) -> Result<Finding> {
        if !self.damaged.is_empty() {
            self.run_stages(true).await??;
        } else if !self.has_tallied {
            let stages = self.stages().await?;
            self.expect_result_of(&stages)?;
        }
        self.has_tallied = true;
        self.tally(Some(crc32)).await
    }

    /// Notes that `cells` must be made again, and gives the outcome that stands. Parts also vanish
    /// when someone else ends the job, or empties its folder.
    async fn plan_repair(
        &mut self,
        cells: Vec<(u32, Option<String>)>,
        error: String,
    ) -> Result<Option<Outcome>> {
        let ((), outcome) = tokio::try_join!(
            self.output.confirm(self.stored),
            self.output.outcome(self.stored)
        )?;
        if matches!(outcome, Some(Outcome::Cancelled | Outcome::Failed { .. })) {
            return Ok(outcome);
        }
        if self.repairs == MAX_REPAIRS {
            return Err(ErrorKind::Damaged.error(format!(
                "a file of the result was made again {MAX_REPAIRS} times and is still damaged: {error}"
            )));
        }
        tracing::warn!(parts = cells.len(), error, "making parts again");
        self.repairs += 1;
        self.damaged = cells.iter().map(|(cell, _)| *cell).collect();
        let existing = cells
            .into_iter()
            .filter_map(|(cell, etag)| Some((cell, etag?)));
        self.damaged_etags = existing.collect();
        Ok(outcome)
    }

    /// Runs the stages until every part has been stored. Workers stop at an outcome, so after one
    /// they are not told where to look for it.
    async fn run_stages(&mut self, is_committed: bool) -> Result<Result<(), Stop>> {
        let job = self.job;
        let mut stages = self.stages().await?;
        let steps = stages.shape().steps().to_vec();
        let stored = match std::mem::take(&mut self.is_untouched) {
            true => Vec::new(),
            false => self.output.stored(job, &steps).await?,
        };
        let damaged = self
            .damaged
            .drain(..)
            .map(|cell| (Series::Parts, cell))
            .collect();
        let run = Run {
            generation: (!is_committed).then_some(self.stored.generation),
            stored,
            damaged,
            damaged_etags: std::mem::take(&mut self.damaged_etags),
            ..self.run_of(&steps, &mut stages)
        };
        let results = self.client.run(self.fleet, run, self.ledger).await?;
        self.ledger.end_run();
        self.expect_result_of(&stages)?;
        Ok(results.map(|results| self.parts.receipts.extend(results.receipts)))
    }

    /// The stages that have been decided so far.
    async fn stages(&self) -> Result<Stages<'a>> {
        let streams = self.fleet.platform.streams;
        let mut stages = Stages::new(
            &self.output.store,
            self.stored.generation,
            self.job,
            streams,
        );
        if !self.is_untouched {
            stages.load().await?;
        }
        Ok(stages)
    }

    fn expect_result_of(&mut self, stages: &Stages<'_>) -> Result<()> {
        self.parts.expected = stages.expected()?;
        self.passes = stages.shape().passes();
        Ok(())
    }

    /// Tallies the parts, and stores the manifest if there is one to `publish`: here or on a
    /// worker, whichever is sooner done.
    async fn tally(&mut self, publish: Option<u32>) -> Result<Finding> {
        let count = self.parts.expected.parts;
        let vouched = self
            .parts
            .receipts
            .values()
            .filter(|it| !it.etag.is_empty());
        let unvouched = f64::from(count) - vouched.count() as f64;
        let bytes = f64::from(count) * LISTED_PART_BYTES + unvouched * INSPECTED_PART_BYTES;
        let platform = &self.fleet.platform;
        let driver_s = bytes / platform.driver_bytes_per_s;
        let worker_s =
            (bytes + f64::from(count) * RECEIPT_TRAFFIC_BYTES) / platform.link_bytes_per_s;
        let is_delegated = driver_s > worker_s + DELEGATION_S && self.ledger.has_free_slot();
        let finding = match publish {
            _ if is_delegated => self.delegate(publish).await?,
            Some(crc32) => self.parts.publish(crc32).await?,
            None => self.parts.tally().await?,
        };
        let is_sound = matches!(finding, Finding::Sound { .. });
        let published = publish.is_some();
        tracing::info!(
            count,
            is_delegated,
            published,
            is_sound,
            "tallied the parts"
        );
        Ok(finding)
    }

    async fn delegate(&mut self, publish: Option<u32>) -> Result<Finding> {
        self.parts.manifest = None;
        self.parts.published_at = None;
        let pass = self.passes as u8 - 1;
        let wrote_parts = |it: &AttemptEntry| it.pass == pass && it.kind.is_bulk();
        let task = CommitTask {
            expected: self.parts.expected.clone(),
            records: self.ledger.record_names(wrote_parts),
            publish,
        };
        let bytes = f64::from(task.expected.parts) * LISTED_PART_BYTES;
        let warm_bytes = self.job.plan.memory_of(pass.into());
        let needed_bytes = u64::from(task.expected.parts) * PART_MEMORY_BYTES;
        let steps = [Step {
            pass,
            memory_bytes: Some(warm_bytes.max(needed_bytes.min(self.fleet.platform.memory_bytes))),
            opens: task.records.len().max(1) as u32,
            ..Step::new(Kind::Tally, 1, bytes as u64)
        }];
        let mut workflow = |_: &Span| Work::Commit(task.clone());
        let run = self.run_of(&steps, &mut workflow);
        let results = self.client.run(self.fleet, run, self.ledger).await??;
        let silent =
            || ErrorKind::Worker.error("the worker that tallied the result did not report on it");
        results.commit.ok_or_else(silent)
    }

    fn run_of<'r>(&self, steps: &'r [Step], workflow: &'r mut dyn Workflow) -> Run<'r>
    where
        'a: 'r,
    {
        let most_workers = self.client.most_workers(&self.fleet.platform);
        Run {
            output: &self.output.store,
            scratch: self.job.scratch.clone(),
            job: self.job.id,
            generation: None,
            layout: self.job.layout,
            table: self.job.table.clone(),
            waivers: self.waivers,
            memory_bytes: self.job.plan.most_memory_bytes(),
            // Beyond the planned number, workers still serve to take over from stragglers.
            workers: most_workers.min(self.job.plan.most_workers()),
            steps,
            stored: Vec::new(),
            damaged: Vec::new(),
            damaged_etags: BTreeMap::new(),
            workflow,
        }
    }
}
