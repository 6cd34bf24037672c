//! The first pass: splits of the input become sorted runs.
//!
//! One thread sorts each chunk as it arrives, while it fits the cache. When a run's chunks are all
//! there, another merges them, and their pages pass to the run as they empty. So a run takes only
//! its own size in memory, and the download goes on while it is merged and compressed.
//!
//! If the job packs its records, that is done before each chunk is sorted. A split is then one run if it
//! fits the [room](PackedRoom) for one. If not, it is read again and cut into smaller runs, since
//! its chunks came out of order. A misread can make it overflow too, so once a stage has been
//! planned from a split, that says which it is.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use skysort_core::budget::{Budget, PackedRoom};
use skysort_core::input::{Evidence, Piece, Selection};
use skysort_core::records::{Block, Layout, Merger, Packed, Packer, Place, Sorted, Sorter, Totals};
use skysort_core::task::Stop;

use super::cell::write_plain;
use super::fetch;
use super::invocation::{Invocation, compute};
use super::outbox::{Cell, Outbox};
use super::pieces::{self, Chunks};
use super::pool::{Page, Pool};
use super::split::{RunFacts, RunTarget, SplitWriter};

/// Sorts the task's splits of fixed-width records. Each is cut into runs of `run_bytes`.
pub(super) async fn run(
    invocation: &Invocation,
    selection: &Selection,
    run_bytes: u64,
    target: Option<RunTarget>,
    outbox: Outbox,
) -> Result<(), Stop> {
    let budget = invocation.budget;
    let sort = Sort {
        invocation,
        folder: &selection.folder,
        splits: pieces::resolve(invocation, selection).await?,
        pool: Pool::new(
            budget.page_bytes(),
            budget.sort_pool_bytes() / budget.page_bytes(),
        ),
        target,
        outbox,
    };
    let mut cells = invocation.task.cells.clone();
    // A file of the result is one run, whatever its size.
    let spills = sort.target.as_ref().is_some_and(|target| !target.packs());
    let first_run_bytes = if spills { run_bytes } else { u64::MAX };
    let has_overflowed = |&cell: &u32| {
        let settled = sort.target.as_ref().and_then(|target| target.settled(cell));
        !spills && settled.is_some_and(|facts| facts.spills > 0)
    };
    while !cells.is_empty() {
        let known = cells.clone().find(has_overflowed);
        let others = cells.start..known.unwrap_or(cells.end);
        let found = match others.is_empty() {
            true => None,
            false => sort.cells(others, first_run_bytes).await?,
        };
        let Some(cell) = found.or(known) else { break };
        if sort.cells(cell..cell + 1, run_bytes).await?.is_some() {
            let error = "a run does not fit in a worker's memory, which its plan rules out";
            return Err(Stop::Abort(error.to_owned()));
        }
        cells.start = cell + 1;
    }
    Ok(())
}

/// What all the splits of a task share.
struct Sort<'a> {
    invocation: &'a Invocation,
    folder: &'a str,
    splits: Vec<Vec<Piece>>,
    pool: Pool,
    target: Option<RunTarget>,
    outbox: Outbox,
}

/// Why the first thread ends early.
enum Interruption {
    Stop(Stop),
    /// A run of this cell is too large for the room that packed records have.
    Overflow(u32),
}

impl From<Stop> for Interruption {
    fn from(stop: Stop) -> Self {
        Self::Stop(stop)
    }
}

impl Sort<'_> {
    /// Sorts `cells` into runs of `run_bytes`. If a run is too large, it ends there, and returns
    /// that run's cell.
    async fn cells(&self, cells: Range<u32>, run_bytes: u64) -> Result<Option<u32>, Stop> {
        let Invocation { layout, budget, .. } = *self.invocation;
        let (target, outbox) = (self.target.clone(), self.outbox.clone());
        let run_bytes = layout.fit(run_bytes);
        let first = (cells.start - self.invocation.task.cells.start) as usize;
        let splits = self.splits[first..][..cells.len()].to_vec();
        let download =
            pieces::read_splits(self.invocation, &outbox, self.folder, splits, run_bytes);
        let packer = async {
            match target.as_ref().is_some_and(RunTarget::packs) {
                true => fetch::packer(self.invocation).await.map(Some),
                false => Ok(None),
            }
        };
        let ((_download, chunks), packer) = futures::try_join!(download, packer)?;
        let merger = RunMerger {
            layout,
            packed: packer.as_ref().map(Packer::packed),
            pool: self.pool.clone(),
        };
        let sorter = ChunkSorter {
            layout,
            budget,
            run_bytes,
            pool: self.pool.clone(),
            sorter: merger.packed.map_or(Sorter::new(layout), Sorter::packed),
            packer,
        };
        compute(move || {
            let (sender, runs) = sync_channel(0);
            std::thread::scope(|scope| {
                let writing = scope.spawn(|| merger.write_all(runs, target, &outbox));
                let sorted = sorter.sort_all(cells, chunks, sender, &outbox);
                let written = writing.join();
                // If the writer fails, the sorter learns only that it has gone.
                written.unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
                match sorted {
                    Ok(()) => Ok(None),
                    Err(Interruption::Overflow(cell)) => Ok(Some(cell)),
                    Err(Interruption::Stop(stop)) => Err(stop),
                }
            })
        })
        .await
    }
}

/// A run whose chunks are sorted, but not yet merged.
#[derive(Default)]
struct Run {
    /// The pages of each chunk, by its offset in the split.
    chunks: BTreeMap<u64, Vec<Page>>,
    pages: u64,
    totals: Totals,
    /// The size of its records when they are plain.
    bytes: u64,
}

/// A run, and where it belongs.
struct Handover {
    cell: u32,
    run: Run,
    /// Only the last run of a split has this.
    evidence: Option<Evidence>,
}

/// The work of the first thread.
struct ChunkSorter {
    layout: Layout,
    budget: Budget,
    run_bytes: u64,
    pool: Pool,
    sorter: Sorter,
    packer: Option<Packer>,
}

impl ChunkSorter {
    fn sort_all(
        mut self,
        cells: Range<u32>,
        mut chunks: Chunks,
        writer: SyncSender<Handover>,
        outbox: &Outbox,
    ) -> Result<(), Interruption> {
        for cell in cells {
            let hand_over = |run, evidence| {
                let handover = Handover {
                    cell,
                    run,
                    evidence,
                };
                writer.send(handover).map_err(|_| Stop::Yield)
            };
            let mut run = Run::default();
            let evidence = chunks.split(|offset, chunk| {
                if run.bytes == self.run_bytes {
                    hand_over(std::mem::take(&mut run), None)?;
                }
                run.totals.absorb(&self.layout, chunk);
                let pages = self.sort(chunk, &run).ok_or(Interruption::Overflow(cell))?;
                run.bytes += chunk.len() as u64;
                run.pages += pages.len() as u64;
                run.chunks.insert(offset, pages);
                outbox.advance(chunk.len() as u64);
                Ok::<_, Interruption>(())
            })?;
            hand_over(run, Some(evidence))?;
        }
        Ok(())
    }

    /// The records of `chunk` in order, unless `run` has no room for them.
    fn sort(&mut self, chunk: &[u8], run: &Run) -> Option<Vec<Page>> {
        if let Some(packer) = &mut self.packer {
            let sorted = self.sorter.sort(packer.pack(chunk));
            return hold_packed(sorted, &self.pool, self.budget.packed_room(), run);
        }
        let mut sorted = self.sorter.sort(chunk);
        let count = (chunk.len() as u64).div_ceil(self.budget.page_bytes());
        let reserve = self.budget.reserve_pages(self.run_bytes);
        let mut pages = self.pool.blocking_pages(count as usize, reserve as usize);
        for page in &mut pages {
            let filled = sorted.fill(page.room());
            page.advance(filled);
        }
        Some(pages)
    }
}

/// The pages of a chunk's `sorted`, packed records, unless `run` would then exceed its `room`.
fn hold_packed(
    mut sorted: Sorted<'_>,
    pool: &Pool,
    room: PackedRoom,
    run: &Run,
) -> Option<Vec<Page>> {
    if run.chunks.len() as u64 == room.chunks {
        return None;
    }
    let mut pages = Vec::new();
    while !sorted.is_empty() {
        if run.pages + pages.len() as u64 == room.pages {
            return None;
        }
        let mut page = pool
            .blocking_pages(1, room.reserve_pages as usize)
            .remove(0);
        let filled = sorted.fill(page.room());
        assert!(filled > 0, "a page holds many records");
        page.advance(filled);
        pages.push(page);
    }
    Some(pages)
}

/// The work of the second thread.
struct RunMerger {
    layout: Layout,
    packed: Option<Packed>,
    pool: Pool,
}

impl RunMerger {
    fn write_all(
        self,
        runs: Receiver<Handover>,
        target: Option<RunTarget>,
        outbox: &Outbox,
    ) -> Result<(), Stop> {
        let mut runs = runs.into_iter();
        let Some(target) = target else {
            return runs.try_for_each(|next| outbox.send(self.write_part(next.cell, next.run)?));
        };
        let mut writer = SplitWriter::new(target, self.pool.clone());
        runs.try_for_each(
            |Handover {
                 cell,
                 run,
                 evidence,
             }| {
                let facts = RunFacts {
                    totals: run.totals,
                    bytes: run.bytes,
                    longest_bytes: 0,
                };
                writer.write(cell, facts, evidence, self.merge(run)?)
            },
        )
    }

    /// In a job of one pass, the run is the result. No index carries the input's checksum on, so it
    /// is compared here.
    fn write_part(&self, number: u32, run: Run) -> Result<Cell, Stop> {
        let read = run.totals;
        let mut merger = self.merge(run)?;
        let cell = write_plain(self.layout, &self.pool, number, |out| {
            merger.fill(out, None)
        })?;
        match &cell.summary {
            Some(sorted) if sorted.totals != read => Err(Stop::Retry(format!(
                "a worker read {read}, but sorted {}",
                sorted.totals
            ))),
            _ => Ok(cell),
        }
    }

    /// The records of `run`, in order.
    fn merge(
        &self,
        run: Run,
    ) -> Result<Merger<impl Iterator<Item = Result<Block<Page>, Stop>>, Page>, Stop> {
        let block = |records| {
            Ok::<_, Stop>(Block {
                place: Place::default(),
                records,
            })
        };
        let chunks = (run.chunks.into_values()).map(move |pages| pages.into_iter().map(block));
        match self.packed {
            Some(packed) => Merger::packed(packed, chunks),
            None => Merger::new(self.layout, chunks),
        }
    }
}
