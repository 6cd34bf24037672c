//! The first pass: splits of the input become sorted runs.
//!
//! One thread sorts each chunk as it arrives, while it fits the cache. When a run's chunks are all
//! there, another merges them, and their pages pass to the run as they empty. So a run takes only
//! its own size in memory, and the download goes on while it is merged and compressed.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use skysort_core::budget::Budget;
use skysort_core::input::{Evidence, Selection};
use skysort_core::records::{Block, Layout, Merger, Place, Sorter, Totals};
use skysort_core::task::Stop;

use super::cell::write_plain;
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
    let layout = invocation.layout;
    let budget = invocation.budget;
    // A file of the result is one run, whatever its size.
    let run_bytes = layout.fit(target.as_ref().map_or(u64::MAX, |_| run_bytes));
    let (_download, chunks) = pieces::read(invocation, &outbox, selection, run_bytes).await?;
    let pool = Pool::new(
        budget.page_bytes(),
        budget.sort_pool_bytes() / budget.page_bytes(),
    );
    let sorter = ChunkSorter {
        layout,
        budget,
        run_bytes,
        pool: pool.clone(),
        sorter: Sorter::new(layout),
    };
    let merger = RunMerger { layout, pool };
    let cells = invocation.task.cells.clone();
    compute(move || {
        let (sender, runs) = sync_channel(0);
        std::thread::scope(|scope| {
            let writing = scope.spawn(|| merger.write_all(runs, target, &outbox));
            let sorted = sorter.sort_all(cells, chunks, sender, &outbox);
            let written = writing.join();
            // If the writer fails, the sorter learns only that it has gone.
            written.unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
            sorted
        })
    })
    .await
}

/// A run whose chunks are sorted, but not yet merged.
#[derive(Default)]
struct Run {
    /// The pages of each chunk, by its offset in the split.
    chunks: BTreeMap<u64, Vec<Page>>,
    totals: Totals,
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
}

impl ChunkSorter {
    fn sort_all(
        mut self,
        cells: Range<u32>,
        mut chunks: Chunks,
        writer: SyncSender<Handover>,
        outbox: &Outbox,
    ) -> Result<(), Stop> {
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
                self.sort(offset, chunk, &mut run);
                outbox.advance(chunk.len() as u64);
                Ok(())
            })?;
            hand_over(run, Some(evidence))?;
        }
        Ok(())
    }

    fn sort(&mut self, offset: u64, chunk: &[u8], run: &mut Run) {
        run.totals.absorb(&self.layout, chunk);
        run.bytes += chunk.len() as u64;
        let count = (chunk.len() as u64).div_ceil(self.budget.page_bytes());
        let reserve = self.budget.reserve_pages(self.run_bytes);
        let mut pages = self.pool.blocking_pages(count as usize, reserve as usize);
        let mut sorted = self.sorter.sort(chunk);
        for page in &mut pages {
            let filled = sorted.fill(page.room());
            page.advance(filled);
        }
        run.chunks.insert(offset, pages);
    }
}

/// The work of the second thread.
struct RunMerger {
    layout: Layout,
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
        let cell = write_plain(self.layout, &self.pool, number, self.merge(run)?)?;
        match &cell.summary {
            Some(sorted) if sorted.totals != read => Err(Stop::Retry(format!(
                "a worker read {read}, but sorted {}",
                sorted.totals
            ))),
            _ => Ok(cell),
        }
    }

    /// A function that fills buffers with the records of `run`, in order.
    fn merge(&self, run: Run) -> Result<impl FnMut(&mut [u8]) -> Result<usize, Stop>, Stop> {
        let block = |records| {
            Ok::<_, Stop>(Block {
                place: Place::default(),
                records,
            })
        };
        let chunks = run.chunks.into_values();
        let mut merger = Merger::new(
            self.layout,
            chunks.map(|pages| pages.into_iter().map(block)),
        )?;
        Ok(move |out: &mut [u8]| merger.fill(out, None))
    }
}
