//! Dividing the tally of a large result among workers. Each takes a range of the parts, and the driver
//! sees only their subtotals (`journal/a-tally-in-ranges.md`).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use skysort_core::budget::Budget;
use skysort_core::commit::{CommitTask, Finding, Publishing, Tallied};
use skysort_core::formats::manifest::{Expected, Hashed, KEY_BYTES};
use skysort_core::platform::Platform;
use skysort_core::report::Report;
use skysort_core::step::{Kind, Span, Step, StepId};
use skysort_core::task::{Stop, Work};
use tokio::time::Instant;

use super::tallying::MOST_READ_ASIDE;
use super::{Committer, MAX_REPAIRS};
use crate::commit::{Draft, Joined, NOT_AS_COMMITTED, Sheets, Tally};
use crate::driver::relay::{Shift, Tallies};
use crate::driver::run::{Run, RunResults};
use crate::driver::workflow::Workflow;
use crate::error::{Error, ErrorKind, Result};

/// What a part adds to the driver's traffic: its line in a listing, and in the manifest.
const LISTED_PART_BYTES: f64 = 500.0;
/// What a part adds to a worker's traffic besides: its receipt, which is read twice and stored
/// once.
const RECEIPT_TRAFFIC_BYTES: f64 = 400.0;
/// A generous bound on what a part takes of a worker's memory: its line of the listing, its
/// receipt, and its entry in the manifest, each both parsed and as text.
const PART_MEMORY_BYTES: u64 = 4000;
/// What the list of its pieces adds to that, if it is joined.
const PIECES_MEMORY_BYTES: u64 = 12_000;
/// A worker's link must save this much time to make up for the invocations. Simulated, the two ways
/// are level at a little over 1,500 parts (journal/checking-the-parts.md).
const DELEGATION_S: f64 = 0.4;
/// The most parts in a range. They cross a worker's link in about the time of one request.
const MOST_RANGE_PARTS: u32 = 4000;
/// On a slow link they are as few as cross it in this time, if there are the workers for that.
const RANGE_S: f64 = 2.0;
/// However fast its link is, a driver that has functions leaves them more parts than this. It would need
/// longer to parse them than an invocation takes.
const MOST_DRIVER_PARTS: u32 = 20_000;
/// Likewise, the longest manifest that it joins itself.
const MOST_DRIVER_BYTES: u64 = 64 << 20;
/// What a worker that moves no records needs of memory, before it holds any part.
const IDLE_MEMORY_BYTES: u64 = Budget::MIN_MEMORY_BYTES * 3 / 4;

/// The tasks of one step, one for each of its cells.
pub(super) struct Round {
    pub step: Step,
    tasks: Vec<Work>,
}

impl Round {
    pub fn work(&self, span: &Span) -> Work {
        self.tasks[span.cells.start as usize].clone()
    }

    /// What the task of `cell` asks. That changes when a part of its range is made again.
    fn fingerprint(&self, cell: u32) -> Option<String> {
        let Work::Commit(task) = self.tasks.get(cell as usize)? else {
            return None;
        };
        let makers = BTreeSet::from_iter(&task.records);
        let facts = serde_json::to_vec(&(makers, &task.renamed, &task.unread, &task.publish));
        Some(format!(
            "{:?}/{:08x}",
            task.cells,
            crc32fast::hash(&facts.ok()?)
        ))
    }
}

/// A round that the drivers of a relay carry on, since it may take longer than a `shift`.
struct Relayed<'a> {
    round: &'a Round,
    shift: Option<&'a Shift>,
}

impl Relayed<'_> {
    /// What has come of its cells so far.
    fn inherited(&self) -> BTreeMap<u32, Tallied> {
        let known = |cell| {
            let find = |all: &mut Tallies| all.get(&self.round.fingerprint(cell)?).cloned();
            Some((cell, self.shift?.with_tallies(find)?))
        };
        (0..self.round.step.cells).filter_map(known).collect()
    }

    /// Has any later round look at all the parts anew.
    fn end(self) {
        if let Some(shift) = self.shift {
            shift.with_tallies(Tallies::clear);
        }
    }
}

impl Workflow for Relayed<'_> {
    fn work(&self, span: &Span) -> Work {
        self.round.work(span)
    }

    fn handle_report(&mut self, _: StepId, report: &Report) {
        if let (Some(shift), Some(sound @ Tallied::Sound { .. })) = (self.shift, &report.tallied)
            && let Some(task) = report
                .done
                .first()
                .and_then(|&it| self.round.fingerprint(it))
        {
            shift.with_tallies(|all| all.insert(task, sound.clone()));
        }
    }
}

impl Committer<'_> {
    pub(super) fn is_worth_delegating(&self) -> bool {
        // A worker would not compare the parts with the manifest's entries.
        is_sooner_on_a_worker(&self.fleet.platform, self.parts.expected.parts)
            && self.ledger.has_free_slot()
            && self.parts.listed.is_none()
    }

    /// Has workers store the manifest with `crc32`, and check the parts after that. They check them
    /// before too, unless a tally has just left `fresh` sheets. Gives nothing if they give up.
    pub(super) async fn publish_on_workers(
        &mut self,
        crc32: u32,
        mut fresh: Option<Sheets>,
    ) -> Result<Option<Tally>> {
        let disproved = || Some(Finding::Disproved(NOT_AS_COMMITTED.to_owned()).into());
        for _ in 0..MAX_REPAIRS {
            let sheets = match fresh.take() {
                Some(sheets) => sheets,
                None => match self.tally_on_workers(None).await? {
                    Some(Tally {
                        manifest: Some(Draft::OnSheets(sheets)),
                        ..
                    }) => sheets,
                    wanting => return Ok(wanting),
                },
            };
            if sheets.manifest.crc32 != crc32 {
                return Ok(disproved());
            }
            let published_at = match self.join(&sheets).await? {
                Some(Tallied::Stored(ago)) => Instant::now().checked_sub(ago),
                Some(_) => continue,
                None => break,
            };
            tracing::info!(sheets = sheets.names.len(), "the manifest is stored");
            let Some(tally) = self.tally_on_workers(Some(Publishing::Recheck)).await? else {
                break;
            };
            return Ok(match tally.finding {
                Finding::Sound { manifest_crc32, .. } if manifest_crc32 != crc32 => disproved(),
                _ => Some(Tally {
                    published_at,
                    ..tally
                }),
            });
        }
        Ok(None)
    }

    /// What workers find, unless one takes the job to be over, or they keep failing.
    pub(super) async fn tally_on_workers(
        &mut self,
        publish: Option<Publishing>,
    ) -> Result<Option<Tally>> {
        let round = self.ranges(publish, &[]);
        let tallied = self.run_round(&round).await?;
        (tallied.map(|it| self.add_up(&round, it))).transpose()
    }

    /// The tally of every range, while the parts of the `unread` cells are being read.
    pub(super) fn ranges(&self, publish: Option<Publishing>, unread: &[u32]) -> Round {
        let parts = self.parts.expected.parts;
        let share = parts.div_ceil(self.most_workers().max(1));
        let most = range_parts(&self.fleet.platform, self.part_memory_bytes(), share);
        let each = parts.div_ceil(parts.div_ceil(most));
        let expected = Expected {
            skipped: Vec::new(),
            ..self.parts.expected.clone()
        };
        let mut opens = 1;
        let task = |first: u32| {
            let cells = first..parts.min(first + each);
            let records = self.records_of(&cells);
            opens = opens.max(records.len() as u32);
            let receipt = |&cell: &u32| Some((cell, self.parts.receipt(cell)?.clone()));
            let receipts = self.inspected.range(cells.clone()).filter_map(receipt);
            let renamed = self.parts.editions.renamed.range(cells.clone());
            let task = CommitTask {
                expected: expected.clone(),
                records,
                unread: Vec::from_iter(unread.iter().copied().filter(|it| cells.contains(it))),
                receipts: receipts.take(MOST_READ_ASIDE).collect(),
                renamed: renamed.map(|(&cell, name)| (cell, name.clone())).collect(),
                publish: publish.clone(),
                cells,
            };
            Work::Commit(task).lightened()
        };
        let tasks = Vec::from_iter((0..parts).step_by(each as usize).map(task));
        let bytes = f64::from(each) * LISTED_PART_BYTES;
        let step = Step {
            opens,
            ..Step::new(Kind::Tally, tasks.len() as u32, bytes as u64)
        };
        let step = self.after_the_passes(step, self.memory_for(each));
        Round { step, tasks }
    }

    /// What the workers of a `round` have `tallied`, taken together.
    pub(super) fn add_up(&self, round: &Round, tallied: BTreeMap<u32, Tallied>) -> Result<Tally> {
        if !tallied.keys().copied().eq(0..round.step.cells) {
            return Err(silent());
        }
        let (mut subtotals, mut names, mut wanting) = (Vec::new(), Vec::new(), Vec::new());
        let mut all_etags = Hashed::default();
        for range in tallied.values() {
            match range {
                Tallied::Sound {
                    subtotal,
                    etags,
                    sheet,
                } => {
                    subtotals.push(&**subtotal);
                    names.extend(sheet.clone());
                    all_etags = all_etags.then(*etags);
                }
                Tallied::Wanting(finding) => wanting.push(finding.clone()),
                Tallied::Stored(_) | Tallied::LacksSheet => return Err(silent()),
            }
        }
        let expected = &self.parts.expected;
        let unfit = || {
            expected
                .objection_to_subtotals(&subtotals)
                .map(Finding::Unfit)
        };
        if let Some(finding) = wanting.into_iter().reduce(together).or_else(unfit) {
            return Ok(finding.into());
        }
        let (overview, index) = match expected.prove_subtotals(&subtotals) {
            Ok(proof) => proof,
            Err(damage) => return Ok(Finding::Disproved(damage.to_string()).into()),
        };
        let manifest = index.whole();
        Ok(Tally {
            finding: Finding::Sound {
                manifest_crc32: manifest.crc32,
                etags: all_etags.into(),
            },
            manifest: Some(Draft::OnSheets(Sheets {
                names,
                overview,
                manifest,
            })),
            published_at: None,
        })
    }

    /// Has the manifest joined from its `sheets` and stored, by whoever does that sooner.
    async fn join(&mut self, sheets: &Sheets) -> Result<Option<Tallied>> {
        let (platform, expected) = (&self.fleet.platform, &self.parts.expected);
        let Hashed { bytes, crc32 } = sheets.manifest;
        // The bytes come down and go up before they are stored, and come down again after that.
        let traffic = 2.0 * bytes as f64;
        let worker_s = platform.invoke_s + traffic / platform.link_bytes_per_s;
        let is_sooner_here = traffic / platform.driver_bytes_per_s <= worker_s;
        let suits_driver = is_sooner_here && bytes <= MOST_DRIVER_BYTES;
        let memory_bytes = IDLE_MEMORY_BYTES + sheets.memory_bytes();
        if suits_driver || memory_bytes > platform.memory_bytes {
            let store = &self.output.store;
            return Ok(Some(
                match Joined::read(store, expected, &sheets.names, crc32).await? {
                    Some(joined) => Tallied::Stored(joined.store(store).await?.elapsed()),
                    None => Tallied::LacksSheet,
                },
            ));
        }
        let sheets = sheets.names.clone();
        let step = Step {
            opens: sheets.len() as u32,
            ..Step::new(Kind::Tally, 1, 3 * bytes)
        };
        let task = CommitTask {
            expected: expected.clone(),
            cells: 0..0,
            records: Vec::new(),
            unread: Vec::new(),
            receipts: Vec::new(),
            renamed: BTreeMap::new(),
            publish: Some(Publishing::Join { sheets, crc32 }),
        };
        let round = Round {
            step: self.after_the_passes(step, memory_bytes),
            tasks: vec![Work::Commit(task).lightened()],
        };
        let tallied = self.run_round(&round).await?;
        (tallied.map(|mut it| it.remove(&0).ok_or_else(silent))).transpose()
    }

    /// Runs those tasks of `round` that the drivers before this one have left undone.
    async fn run_round(&mut self, round: &Round) -> Result<Option<BTreeMap<u32, Tallied>>> {
        let shift = self.client.shift.as_deref();
        let mut workflow = Relayed { round, shift };
        let inherited = workflow.inherited();
        let run = Run {
            is_committed: true,
            stored: inherited.keys().map(|&cell| (0, cell)).collect(),
            ..self.run_of(std::slice::from_ref(&round.step), &mut workflow)
        };
        let ran = self.client.run(self.fleet, run, self.ledger).await?;
        workflow.end();
        Ok(unless_given_up(ran)?.map(|it| inherited.into_iter().chain(it.tallied).collect()))
    }

    /// The records of the attempts that were to make any of `cells`.
    fn records_of(&self, cells: &Range<u32>) -> Vec<String> {
        let overlaps = |parts: Range<u32>| parts.start < cells.end && cells.start < parts.end;
        (self.ledger).record_names(|it| it.makes_parts(self.passes) && overlaps(it.parts()))
    }

    /// The memory that a worker needs to hold so many `parts`.
    pub(super) fn memory_for(&self, parts: u32) -> u64 {
        match self.job.form.partitioned() {
            // Each may be many files.
            Some(_) => self.fleet.platform.memory_bytes,
            None => IDLE_MEMORY_BYTES + u64::from(parts) * self.part_memory_bytes(),
        }
    }

    fn part_memory_bytes(&self) -> u64 {
        let key_bytes = match self.job.form.layout().is_fixed() {
            true => self.job.form.layout().key_size(),
            false => KEY_BYTES,
        };
        // Two keys in hexadecimal, in the receipt and in the manifest, each parsed and as text.
        let listed_pieces = u64::from(self.job.plan.joins()) * PIECES_MEMORY_BYTES;
        PART_MEMORY_BYTES + 32 * key_bytes as u64 + listed_pieces
    }
}

/// The most parts in a range, if each takes `part_bytes` of memory and each worker has a `share` of them.
fn range_parts(platform: &Platform, part_bytes: u64, share: u32) -> u32 {
    // A third is for the worker's reads.
    let room = platform.memory_bytes.saturating_sub(IDLE_MEMORY_BYTES) / 3 * 2;
    let timely = RANGE_S * platform.link_bytes_per_s / (LISTED_PART_BYTES + RECEIPT_TRAFFIC_BYTES);
    let most = (room / part_bytes).min((timely as u64).max(share.into()));
    most.clamp(1, MOST_RANGE_PARTS.into()) as u32
}

/// What two ranges that are wanting come to. Damage goes first, since mending it may settle the rest.
fn together(first: Finding, second: Finding) -> Finding {
    use Finding::{Damaged, Unread};
    match (first, second) {
        (Damaged { mut cells, error }, Damaged { cells: more, .. }) => {
            cells.extend(more);
            Damaged { cells, error }
        }
        (Unread(cells), Unread(more)) => Unread([cells, more].concat()),
        (damaged @ Damaged { .. }, _) | (_, damaged @ Damaged { .. }) => damaged,
        (_, unread @ Unread(_)) => unread,
        (first, _) => first,
    }
}

fn silent() -> Error {
    ErrorKind::Worker.error("a worker that tallied the result did not report on it")
}

/// The `results` of a run with a tally, unless a worker took the job to be over, or workers kept failing.
pub(super) fn unless_given_up(
    results: Result<RunResults, Stop>,
) -> Result<Option<RunResults>, Stop> {
    match results {
        Err(Stop::Ended | Stop::Retry(_) | Stop::Yield) => Ok(None),
        results => results.map(Some),
    }
}

/// Whether so many `parts` are more than a driver should hold, if it can help that.
pub(super) fn are_too_many_for_a_driver(platform: &Platform, parts: u32) -> bool {
    let has_functions = platform.billed_memory_bytes > 0;
    has_functions && parts > MOST_DRIVER_PARTS
}

/// Whether workers save enough time to leave them the tally of so many `parts`.
pub(in crate::driver) fn is_sooner_on_a_worker(platform: &Platform, parts: u32) -> bool {
    let count = f64::from(parts);
    let driver_s = count * LISTED_PART_BYTES / platform.driver_bytes_per_s;
    let worker_s = count * (LISTED_PART_BYTES + RECEIPT_TRAFFIC_BYTES) / platform.link_bytes_per_s;
    driver_s > worker_s + DELEGATION_S || are_too_many_for_a_driver(platform, parts)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_suits_its_workers_memory_and_link() {
        let usual = Platform::lambda(2000, 2 << 30, 900.0);
        let small = Platform::lambda(2000, 32 << 20, 900.0);
        let slow = Platform {
            link_bytes_per_s: 90_000.0,
            ..usual
        };
        let cases = [(usual, 10), (small, 10), (slow, 10), (slow, 500)];
        let parts = cases.map(|(platform, share)| range_parts(&platform, 4096, share));
        assert_eq!(parts, [4000, 1365, 200, 500]);
    }
}
