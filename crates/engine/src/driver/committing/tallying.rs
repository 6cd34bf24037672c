//! Having every part read back and tallied: in the driver, or on workers if that is sooner done.

use std::collections::BTreeMap;
use std::time::Duration;

use skysort_core::budget::Budget;
use skysort_core::commit::{CommitTask, Finding, InspectTask};
use skysort_core::formats::manifest::{KEY_BYTES, Manifest};
use skysort_core::formats::session::AttemptEntry;
use skysort_core::platform::Platform;
use skysort_core::step::{Kind, Span, Step};
use skysort_core::task::{Stop, Work};

use super::{Committer, MAX_REPAIRS};
use crate::commit::Tally;
use crate::driver::output::remade;
use crate::driver::run::{Run, RunResults};
use crate::driver::sessions::RECORDS_AT_ONCE;
use crate::error::{ErrorKind, Result};

/// What a part adds to the driver's traffic: its line in a listing, and in the manifest.
const LISTED_PART_BYTES: f64 = 500.0;
/// What a part adds to a worker's traffic besides: its receipt, which is read twice and stored
/// once.
const RECEIPT_TRAFFIC_BYTES: f64 = 400.0;
/// A generous bound on what a part takes of a worker's memory: its line of the listing, its
/// receipt, and its entry in the manifest, each both parsed and as text.
const PART_MEMORY_BYTES: u64 = 4000;
/// A worker's link must save this much time to make up for two invocations. Simulated, the two ways
/// are level at a little over 1,500 parts (journal/checking-the-parts.md).
const DELEGATION_S: f64 = 0.4;
/// How much of the parts a driver downloads for one check. Records stay off its link, but a blank or
/// a tiny part is not worth a worker.
pub(super) const DOWNLOAD_BYTES: u64 = 64 << 10;
/// The most parts that a driver looks at, or that one worker reads and reports on.
const MOST_INSPECTED: usize = 256;
/// A worker tallies while up to this many parts are being read. Their receipts must then fit a task.
const MOST_READ_ASIDE: usize = 2000;
/// A worker is not started for less reading than this. Each is one more that can freeze or be lost
/// at the very end of the job.
const LEAST_INSPECTING_S: f64 = 2.0;
/// The share of a longest span that a worker's parts should take, as their size is an estimate.
const INSPECTING_SHARE: f64 = 0.25;

impl Committer<'_> {
    /// Tallies the parts once each has been read back, and stores the manifest if there is one to
    /// `publish`.
    pub(super) async fn tally(
        &mut self,
        publish: Option<(u32, Option<Manifest>)>,
    ) -> Result<Tally> {
        let (crc32, fresh) = publish.unzip();
        let (mut fresh, mut rounds) = (fresh.flatten(), 0);
        loop {
            let may_tally = rounds == 0 && crc32.is_none();
            if let Some(finding) = self.read_unread(may_tally).await? {
                return Ok(finding.into());
            }
            let is_delegated = rounds == 0 && self.is_worth_delegating();
            let delegated = match is_delegated {
                true => self.delegate(crc32).await?,
                false => None,
            };
            let tally = match delegated {
                // A worker may lack receipts that the driver has.
                None | Some(Finding::Unread(_)) => {
                    self.load_recorded_receipts().await;
                    match crc32 {
                        None => self.parts.tally().await?,
                        Some(crc32) => self.parts.publish(crc32, fresh.take()).await?,
                    }
                }
                Some(finding) => finding.into(),
            };
            let is_sound = matches!(tally.finding, Finding::Sound { .. });
            let (count, published) = (self.parts.expected.parts, crc32.is_some());
            tracing::info!(
                count,
                is_delegated,
                published,
                is_sound,
                "tallied the parts"
            );
            match tally.finding {
                Finding::Unread(cells) if rounds < MAX_REPAIRS => self.parts.doubt(cells),
                _ => return Ok(tally),
            }
            rounds += 1;
        }
    }

    /// Adds the receipts that the workers of earlier drivers have left, the first time that it is
    /// called.
    pub(super) async fn load_earlier_receipts(&mut self) -> Result<()> {
        // A local part is read in less time than it was written in.
        if !std::mem::take(&mut self.lacks_earlier_receipts) || self.output.store.is_local() {
            return Ok(());
        }
        let table = &self.ledger.table;
        let mut remade = remade(table);
        remade.retain(|cell| !self.parts.has_receipt(*cell));
        if !self.parts.load_receipts().await? {
            let tickets = table.tickets(has_receipts(table.passes())).into_iter();
            let earlier = tickets.filter(|ticket| ticket.session != table.session());
            let records = Vec::from_iter(earlier.map(|ticket| ticket.to_string()));
            self.parts.load_records(&records, RECORDS_AT_ONCE).await;
        }
        self.parts.doubt(remade);
        Ok(())
    }

    /// Adds the receipts that this driver's workers have left out of their replies.
    pub(super) async fn load_recorded_receipts(&mut self) {
        let records = self.ledger.record_names(has_receipts(self.passes));
        self.parts.load_recorded(&records, RECORDS_AT_ONCE).await;
    }

    /// Has each part read that has no receipt, because its worker was killed or overtaken before it
    /// could give one. Gives nothing if they then all have one, unless it `may_tally` them meanwhile, and
    /// that has found them sound.
    async fn read_unread(&mut self, may_tally: bool) -> Result<Option<Finding>> {
        // The tally reads those of a local folder, which has no CRCs.
        if self.output.store.is_local() || self.parts.unread().is_empty() {
            return Ok(None);
        }
        self.load_earlier_receipts().await?;
        let unread = self.parts.unread();
        if unread.len() <= MOST_INSPECTED {
            let inspected = self
                .parts
                .read(&unread, RECORDS_AT_ONCE, Duration::MAX)
                .await?;
            if let Some(damaged) = self.parts.take_in(inspected) {
                return Ok(Some(damaged));
            }
        }
        let (mut unread, mut inspected) = (self.parts.unread(), BTreeMap::new());
        let is_few = (1..=MOST_READ_ASIDE).contains(&unread.len());
        if may_tally && is_few && self.is_worth_delegating() {
            tracing::info!(
                parts = unread.len(),
                "workers read the parts that have no receipt, beside the tally"
            );
            let tally = self.commit_task(None, unread.clone());
            let editions = self.parts.editions.clone();
            let results = unless_given_up(self.inspect_on_workers(&unread, Some(tally)).await?)?;
            let RunResults {
                inspected, commit, ..
            } = results.unwrap_or_default();
            if let Some(damaged) = self.parts.take_in(inspected) {
                return Ok(Some(damaged));
            }
            self.read_aside = unread;
            unread = self.parts.unread();
            let is_as_tallied = unread.is_empty() && editions == self.parts.editions;
            if is_as_tallied && matches!(commit, Some(Finding::Sound { .. })) {
                return Ok(commit);
            }
        }
        while let parts @ 1.. = unread.len() {
            tracing::info!(parts, "workers read the parts that have no receipt");
            match self.inspect_on_workers(&unread, None).await? {
                Err(Stop::Ended) => return Ok(Some(Finding::Unread(unread))),
                results => inspected.append(&mut results?.inspected),
            }
            unread.retain(|cell| !inspected.contains_key(cell));
            if unread.len() == parts {
                return Err(ErrorKind::Worker
                    .error("the workers that read the result did not report on it"));
            }
        }
        Ok(self.parts.take_in(inspected))
    }

    /// Has the parts of `cells` read, and any `tally` made at the same time.
    async fn inspect_on_workers(
        &mut self,
        cells: &[u32],
        tally: Option<CommitTask>,
    ) -> Result<Result<RunResults, Stop>> {
        let platform = &self.fleet.platform;
        let parts_in = |seconds: f64| {
            (platform.link_bytes_per_s * seconds / self.part_bytes.max(1) as f64) as usize
        };
        let most = parts_in(platform.longest_span_s() * INSPECTING_SHARE);
        let share = cells.len().div_ceil(self.most_workers().max(1) as usize);
        let each = share
            .max(parts_in(LEAST_INSPECTING_S))
            .min(most)
            .clamp(1, MOST_INSPECTED);
        let shares = Vec::from_iter(cells.chunks(each));
        let step = Step {
            opens: 2 * each as u32,
            ..Step::new(
                Kind::Tally,
                shares.len() as u32,
                each as u64 * self.part_bytes,
            )
        };
        let (expected, is_listed) = (self.parts.expected.clone(), self.parts.listed.is_some());
        let editions = self.parts.editions.clone();
        let memory_bytes = match is_listed {
            true => self.tally_bytes().min(platform.memory_bytes),
            false => 0,
        };
        let mut steps = vec![self.after_the_passes(step, memory_bytes)];
        steps.extend(tally.as_ref().map(|task| self.tally_step(task)));
        let work = |span: &Span| {
            match tally.as_ref().filter(|_| span.step > 0) {
                Some(task) => Work::Commit(task.clone()),
                None => Work::Inspect(InspectTask {
                    expected: expected.clone(),
                    cells: shares[span.cells.start as usize].to_vec(),
                    editions: editions.clone(),
                    is_listed,
                }),
            }
            .lightened()
        };
        self.run_check(&steps, true, work).await
    }

    fn is_worth_delegating(&self) -> bool {
        let platform = &self.fleet.platform;
        // A worker would not compare the parts with the manifest's entries.
        is_sooner_on_a_worker(platform, self.parts.expected.parts)
            && self.ledger.has_free_slot()
            && self.tally_bytes() <= platform.memory_bytes
            && self.parts.listed.is_none()
    }

    /// The memory that a worker needs for a tally.
    fn tally_bytes(&self) -> u64 {
        let key_bytes = match self.job.form.layout().is_fixed() {
            true => self.job.form.layout().key_size(),
            false => KEY_BYTES,
        };
        // Two keys in hexadecimal, in the receipt and in the manifest, each parsed and as text.
        let part_bytes = PART_MEMORY_BYTES + 32 * key_bytes as u64;
        Budget::MIN_MEMORY_BYTES + u64::from(self.parts.expected.parts) * part_bytes
    }

    /// What a worker finds, unless it takes the job to be over, or workers keep failing at it.
    async fn delegate(&mut self, publish: Option<u32>) -> Result<Option<Finding>> {
        let task = self.commit_task(publish, Vec::new());
        let work = |_: &Span| Work::Commit(task.clone()).lightened();
        let ran = self
            .run_check(&[self.tally_step(&task)], false, work)
            .await?;
        let Some(results) = unless_given_up(ran)? else {
            return Ok(None);
        };
        let silent =
            || ErrorKind::Worker.error("the worker that tallied the result did not report on it");
        results.commit.map(Some).ok_or_else(silent)
    }

    fn commit_task(&self, publish: Option<u32>, unread: Vec<u32>) -> CommitTask {
        CommitTask {
            expected: self.parts.expected.clone(),
            records: self.ledger.record_names(has_receipts(self.passes)),
            unread,
            receipts: self.parts.receipts_of(&self.read_aside),
            renamed: self.parts.editions.renamed.clone(),
            publish,
        }
    }

    fn tally_step(&self, task: &CommitTask) -> Step {
        let bytes = f64::from(task.expected.parts) * LISTED_PART_BYTES;
        let step = Step {
            opens: task.records.len().max(1) as u32,
            ..Step::new(Kind::Tally, 1, bytes as u64)
        };
        self.after_the_passes(step, self.tally_bytes())
    }

    /// `step`, for the last pass's warm workers if they have `memory_bytes`.
    fn after_the_passes(&self, step: Step, memory_bytes: u64) -> Step {
        let pass = self.passes - 1;
        Step {
            pass: pass as u8,
            memory_bytes: Some(self.job.plan.memory_of(pass).max(memory_bytes)),
            ..step
        }
    }

    async fn run_check(
        &mut self,
        steps: &[Step],
        reads_parts: bool,
        mut work: impl Fn(&Span) -> Work + Send,
    ) -> Result<Result<RunResults, Stop>> {
        let run = Run {
            is_committed: true,
            reads_parts,
            ..self.run_of(steps, &mut work)
        };
        self.client.run(self.fleet, run, self.ledger).await
    }
}

/// The `results` of a run with a tally, unless a worker took the job to be over, or workers kept failing.
fn unless_given_up(results: Result<RunResults, Stop>) -> Result<Option<RunResults>, Stop> {
    match results {
        Err(Stop::Ended | Stop::Retry(_) | Stop::Yield) => Ok(None),
        results => results.map(Some),
    }
}

/// Whether a worker's link saves enough time to leave it the tally of so many `parts`.
pub(in crate::driver) fn is_sooner_on_a_worker(platform: &Platform, parts: u32) -> bool {
    let count = f64::from(parts);
    let driver_s = count * LISTED_PART_BYTES / platform.driver_bytes_per_s;
    let worker_s = count * (LISTED_PART_BYTES + RECEIPT_TRAFFIC_BYTES) / platform.link_bytes_per_s;
    driver_s > worker_s + DELEGATION_S
}

/// Whether the record of an attempt can hold receipts, in a job of so many `passes`.
fn has_receipts(passes: usize) -> impl Fn(&AttemptEntry) -> bool {
    move |it| usize::from(it.pass) + 1 == passes && (it.kind.is_bulk() || it.kind == Kind::Tally)
}
