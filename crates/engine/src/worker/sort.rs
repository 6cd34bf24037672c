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
//!
//! Once a run has shown that two fit, a second split may arrive beside a slow one.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use skysort_core::budget::{Budget, PackedRoom};
use skysort_core::input::{Evidence, Piece, Selection};
use skysort_core::records::{Block, Layout, Merger, Packed, Packer, Place, Sorter, Totals};
use skysort_core::task::Stop;

use super::cell::write_plain;
use super::fetch;
use super::invocation::{Invocation, compute};
use super::outbox::{Cell, Outbox};
use super::pieces::{self, Arrival, Chunks};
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
    let mut left = Vec::from_iter(invocation.task.cells.clone());
    // A file of the result is one run, whatever its size.
    let packs = sort.target.as_ref().is_some_and(RunTarget::packs);
    let spills = sort.target.is_some() && !packs;
    let first_run_bytes = if spills { run_bytes } else { u64::MAX };
    let has_overflowed = |&cell: &u32| {
        let settled = sort.target.as_ref().and_then(|target| target.settled(cell));
        !spills && settled.is_some_and(|facts| facts.spills > 0)
    };
    let mut overflowed = BTreeSet::from_iter(left.iter().copied().filter(has_overflowed));
    let mut may_pair = true;
    while let Some(first) = left.first() {
        let usual = left.iter().take_while(|it| !overflowed.contains(it));
        let (cells, run_bytes) = match overflowed.contains(first) {
            true => (vec![*first], run_bytes),
            false => (usual.copied().collect(), first_run_bytes),
        };
        let (sorted, ending) = sort.cells(cells, run_bytes, may_pair).await?;
        left.retain(|cell| !sorted.contains(cell));
        match ending {
            Ok(()) => {}
            Err(Interruption::Stop(stop)) => return Err(stop),
            Err(Interruption::Crowding) => may_pair = false,
            Err(Interruption::Overflow(cell)) if packs && overflowed.insert(cell) => {}
            Err(Interruption::Overflow(_)) => {
                let error = "a run does not fit in a worker's memory, which its plan rules out";
                return Err(Stop::Abort(error.to_owned()));
            }
        }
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
    /// Two runs are too large together, though an earlier one was small enough.
    Crowding,
}

impl From<Stop> for Interruption {
    fn from(stop: Stop) -> Self {
        Self::Stop(stop)
    }
}

impl Sort<'_> {
    /// Sorts `cells` into runs of `run_bytes`, two at a time if it `may_pair` them. Gives those that it has sorted, and
    /// why not the others.
    async fn cells(
        &self,
        cells: Vec<u32>,
        run_bytes: u64,
        may_pair: bool,
    ) -> Result<(BTreeSet<u32>, Result<(), Interruption>), Stop> {
        let Invocation { layout, budget, .. } = *self.invocation;
        let (target, outbox) = (self.target.clone(), self.outbox.clone());
        let run_bytes = layout.fit(run_bytes);
        let first = self.invocation.task.cells.start;
        let splits =
            Vec::from_iter((cells.iter()).map(|it| self.splits[(it - first) as usize].clone()));
        let largest_bytes = (splits.iter().map(|it| it.iter().map(Piece::bytes).sum())).max();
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
        let mut sorter = ChunkSorter {
            layout,
            budget,
            run_bytes,
            pool: self.pool.clone(),
            sorter: merger.packed.map_or(Sorter::new(layout), Sorter::packed),
            packer,
            paired_bytes: largest_bytes.filter(|&bytes| may_pair && bytes <= run_bytes),
            runs: BTreeMap::new(),
            sorted: BTreeSet::new(),
        };
        compute(move || {
            let (sender, runs) = sync_channel(0);
            std::thread::scope(|scope| {
                let writing = scope.spawn(|| merger.write_all(runs, target, &outbox));
                let ending = sorter.sort_all(&cells, chunks, sender, &outbox);
                // The writer may be waiting for their pages.
                sorter.runs.clear();
                let written = writing.join();
                // If the writer fails, the sorter learns only that it has gone.
                written.unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
                Ok((sorter.sorted, ending))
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
    /// The size of the largest split, if each is one run and two may arrive together.
    paired_bytes: Option<u64>,
    /// The runs that are arriving, by their cells.
    runs: BTreeMap<u32, Run>,
    /// The cells that have been handed over whole.
    sorted: BTreeSet<u32>,
}

impl ChunkSorter {
    fn sort_all(
        &mut self,
        cells: &[u32],
        mut chunks: Chunks,
        writer: SyncSender<Handover>,
        outbox: &Outbox,
    ) -> Result<(), Interruption> {
        while self.sorted.len() < cells.len() {
            let (split, arrival) = chunks.wait_for_any()?;
            let cell = cells[split];
            let hand_over = |run, evidence| {
                let handover = Handover {
                    cell,
                    run,
                    evidence,
                };
                writer.send(handover).map_err(|_| Stop::Yield)
            };
            let mut run = self.runs.remove(&cell).unwrap_or_default();
            match arrival {
                Arrival::Chunk {
                    offset,
                    buffer,
                    bytes,
                } => {
                    if run.bytes == self.run_bytes {
                        hand_over(std::mem::take(&mut run), None)?;
                    }
                    run.totals.absorb(&self.layout, &buffer[..bytes]);
                    let pages = self.sort(cell, &buffer[..bytes], &run)?;
                    chunks.give_back(buffer);
                    run.bytes += bytes as u64;
                    run.pages += pages.len() as u64;
                    run.chunks.insert(offset, pages);
                    self.runs.insert(cell, run);
                    outbox.advance(bytes as u64);
                }
                Arrival::End(evidence) => {
                    let pages = |bytes| (bytes as f64 / run.bytes as f64 * run.pages as f64) as u64;
                    let fit_twice = |bytes| pages(bytes) <= self.room().pages / 2;
                    chunks.allow_pairs(self.paired_bytes.is_some_and(fit_twice));
                    hand_over(run, Some(evidence))?;
                    self.sorted.insert(cell);
                }
            }
        }
        Ok(())
    }

    /// What the runs that are arriving may take together.
    fn room(&self) -> PackedRoom {
        if self.packer.is_some() {
            return self.budget.packed_room();
        }
        let reserve_pages = self.budget.reserve_pages(self.run_bytes);
        PackedRoom {
            pages: (self.pool.pages() as u64).saturating_sub(reserve_pages),
            chunks: u64::MAX,
            reserve_pages,
        }
    }

    /// The records of `chunk` in order, unless the `run` of `cell` has no room for them.
    fn sort(&mut self, cell: u32, chunk: &[u8], run: &Run) -> Result<Vec<Page>, Interruption> {
        let room = self.room();
        if run.chunks.len() as u64 == room.chunks {
            return Err(Interruption::Overflow(cell));
        }
        let other_pages: u64 = self.runs.values().map(|it| it.pages).sum();
        let mut sorted = match &mut self.packer {
            Some(packer) => self.sorter.sort(packer.pack(chunk)),
            None => self.sorter.sort(chunk),
        };
        let mut pages = Vec::new();
        while !sorted.is_empty() {
            if other_pages + run.pages + pages.len() as u64 >= room.pages {
                return Err(match other_pages {
                    0 => Interruption::Overflow(cell),
                    _ => Interruption::Crowding,
                });
            }
            let mut page = (self.pool.blocking_pages(1, room.reserve_pages as usize)).remove(0);
            let filled = sorted.fill(page.room());
            assert!(filled > 0, "a page holds many records");
            page.advance(filled);
            pages.push(page);
        }
        Ok(pages)
    }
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
