//! The first pass: splits of the input become sorted runs.
//!
//! One thread sorts each chunk as it arrives, while it fits the cache. When a run's chunks are all there, another
//! merges them, and their pages pass to the run as they empty. So a run takes only its own size in memory, and the
//! download goes on while it is merged and compressed.

use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use skysort_core::budget::Budget;
use skysort_core::facts::SplitFacts;
use skysort_core::input::{Evidence, Intake, Selection};
use skysort_core::names::JobId;
use skysort_core::records::{Block, Checksum, Layout, Merger, Place, Sorter, Totals};
use skysort_core::task::{Stop, Target};

use super::cell::{BlockWriter, write_plain};
use super::invocation::{Invocation, compute};
use super::outbox::{Cell, Outbox};
use super::pieces::{self, Chunks};
use super::pool::{Page, Pool};

/// Sorts the task's splits. Each is cut into runs of `run_bytes`, and must have its `expected` checksum, if any.
pub(super) async fn run(
    invocation: &Invocation,
    selection: &Selection,
    target: Target,
    run_bytes: u64,
    expected: &[Checksum],
    outbox: Outbox,
) -> Result<(), Stop> {
    let layout = invocation.layout;
    let budget = invocation.budget;
    // A file of the result is one run, whatever its size.
    let run_bytes = layout.fit(target.blocks.map_or(u64::MAX, |_| run_bytes));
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
    let writer = RunWriter {
        layout,
        job: invocation.task.context.job,
        target,
        pool,
    };
    let splits: Vec<_> = (invocation.task.cells.clone().zip(0..))
        .map(|(cell, number)| (cell, expected.get(number).copied()))
        .collect();
    compute(move || {
        let (sender, runs) = sync_channel(0);
        std::thread::scope(|scope| {
            let writing = scope.spawn(|| writer.write_all(runs, &outbox));
            let sorted = sorter.sort_all(splits, chunks, sender, &outbox);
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
        splits: Vec<(u32, Option<Checksum>)>,
        mut chunks: Chunks,
        writer: SyncSender<Handover>,
        outbox: &Outbox,
    ) -> Result<(), Stop> {
        for (cell, expected) in splits {
            let hand_over = |run, evidence| {
                let handover = Handover {
                    cell,
                    run,
                    evidence,
                };
                writer.send(handover).map_err(|_| Stop::Yield)
            };
            let mut run = Run::default();
            let mut spilled = Vec::new();
            let evidence = chunks.split(|offset, chunk| {
                if run.bytes == self.run_bytes {
                    spilled.push(run.totals);
                    hand_over(std::mem::take(&mut run), None)?;
                }
                self.sort(offset, chunk, &mut run);
                outbox.advance(chunk.len() as u64);
                Ok(())
            })?;
            let read: Totals = spilled.into_iter().chain([run.totals]).sum();
            if let Some(expected) = expected.filter(|&expected| expected != read.checksum) {
                return Err(Stop::Retry(format!(
                    "a split had checksum {expected} when it was first read, but now has {read}"
                )));
            }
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
struct RunWriter {
    layout: Layout,
    job: JobId,
    target: Target,
    pool: Pool,
}

impl RunWriter {
    fn write_all(self, runs: Receiver<Handover>, outbox: &Outbox) -> Result<(), Stop> {
        let Some(blocks) = self.target.blocks else {
            let mut runs = runs.into_iter();
            return runs.try_for_each(|next| outbox.send(self.write_part(next.cell, next.run)?));
        };
        let mut writer = BlockWriter::new(self.layout, blocks, self.pool.clone());
        let mut facts = SplitFacts::default();
        for Handover {
            cell,
            run,
            evidence,
        } in runs
        {
            let name = match evidence {
                Some(_) => self.target.series.name(self.job, cell),
                None => self.target.series.spill_name(self.job, cell, facts.spills),
            };
            facts.totals = [facts.totals, run.totals].into_iter().sum();
            facts.bytes += run.bytes;
            let intake = Intake {
                totals: run.totals,
                residue: evidence.map_or(0, |evidence| evidence.residue()),
            };
            let mut fill = self.merge(run)?;
            let mut object = writer.write(&name, Some(intake), &mut fill)?;
            facts.stored_bytes += object.bytes();
            if let Some(evidence) = evidence {
                facts.evidence = evidence;
                object.label = Some(facts.label(&name));
                outbox.send_split(cell, object, std::mem::take(&mut facts))?;
            } else {
                outbox.send_spill(cell, facts.spills, object)?;
                facts.spills += 1;
            }
        }
        Ok(())
    }

    /// In a job of one pass, the run is the result. No index carries the input's checksum on, so it is compared here.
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
