//! The first pass: stretches of input become sorted runs.
//!
//! Each chunk is sorted as it arrives, while it fits the cache. At the end of a stretch its chunks are merged, and
//! their pages pass to the run as they empty. So a run takes its own size in memory, and a worker holds two: one
//! that is uploading and one that is downloading.

use skysort_core::input::Intake;
use skysort_core::records::{Block, Merger, Place, Sorter, Totals};
use skysort_core::task::{Stop, Stretches, Target};

use super::cell::CellWriter;
use super::invocation::{Invocation, compute};
use super::outbox::Outbox;
use super::pieces;
use super::pool::Rope;

pub(super) async fn run(
    invocation: &Invocation,
    stretches: &Stretches,
    target: Target,
    outbox: Outbox,
) -> Result<(), Stop> {
    let (_download, mut chunks) = pieces::download(invocation, stretches)?;
    let (layout, cells) = (invocation.layout, invocation.task.cells.clone());
    let mut writer = CellWriter::new(invocation, target, invocation.budget.sort_pool_bytes());
    compute(move || {
        let mut sorter = Sorter::new(layout);
        for number in cells {
            let (mut read, mut sorted) = (Totals::default(), Vec::new());
            let evidence = chunks.stretch(|chunk| {
                outbox.advance(chunk.len() as u64);
                read.absorb(&layout, chunk);
                let mut rope = Rope::default();
                sorter
                    .sort(chunk)
                    .for_each(|record| rope.append(&writer.pool, record));
                sorted.push(rope.0.into_iter().map(|records| {
                    Ok(Block {
                        place: Place::default(),
                        records,
                    })
                }));
            })?;
            let mut merger = Merger::new(layout, sorted)?;
            let cell = writer.write(
                number,
                Intake {
                    totals: read,
                    residue: evidence.residue(),
                },
                |out| merger.fill(out, None),
            )?;
            // A job of one pass has no index to carry the input's checksum to the driver.
            if let Some(summary) = cell
                .summary
                .as_ref()
                .filter(|summary| summary.totals != read)
            {
                return Err(Stop::Retry(format!(
                    "a worker read {read}, but sorted {}",
                    summary.totals
                )));
            }
            outbox.send(cell)?;
        }
        Ok(())
    })
    .await
}
