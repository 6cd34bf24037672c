//! Sorting the rows of splits into runs.
//!
//! Each chunk of rows is sorted as it is decoded, while it fits the cache. When the chunks fill the
//! room for a run, they are merged, and the run uploads while the next is decoded.

use std::ops::Range;

use skysort_core::band::KeyBounds;
use skysort_core::input::{Evidence, Selection};
use skysort_core::records::{Block, Layout, Merger, Place, Row, Sorter, Totals};
use skysort_core::table::Format;
use skysort_core::task::Stop;

use super::read::TableReader;
use super::specimen::{self, SPLITS_PER_SPECIMEN};
use crate::worker::invocation::{Invocation, compute};
use crate::worker::outbox::Outbox;
use crate::worker::pool::{Page, Pool};
use crate::worker::split::{RunFacts, RunTarget, SplitWriter};

/// A run ends once its index takes this share of the largest run. The index is held several times
/// over, outside the pools. A plan keeps it to a sixteenth, unless keys are longer than it expects.
const INDEX_SHARE: u64 = 12;
/// An index of this size fits any worker.
const SMALL_INDEX_BYTES: u64 = 1 << 20;

/// Sorts the task's splits of a table. Each is cut into runs of at most `run_bytes`.
pub(in crate::worker) async fn sort(
    invocation: &Invocation,
    selection: &Selection,
    run_bytes: u64,
    target: Option<RunTarget>,
    outbox: Outbox,
) -> Result<(), Stop> {
    let target = target.ok_or_else(|| Stop::Abort("a table takes two passes".to_owned()))?;
    let (_download, mut reader) = TableReader::open(invocation, &outbox, selection).await?;
    let budget = invocation.budget;
    let pool_bytes = budget.sort_pool_bytes().saturating_sub(run_bytes);
    let most_index_bytes = (budget.run_bytes(2) / INDEX_SHARE).max(SMALL_INDEX_BYTES);
    let mut run = Run {
        layout: invocation.layout,
        sorter: Sorter::new(invocation.layout),
        memory: Pool::new(run_bytes, 1).page().await,
        chunks: Vec::new(),
        facts: RunFacts::default(),
        block_bytes: target.block_bytes(),
        key_weight: 0,
    };
    let pool = Pool::new(budget.page_bytes(), pool_bytes / budget.page_bytes());
    let mut writer = SplitWriter::new(target, pool);
    let table = invocation.task.context.form.table();
    let makes_parquet = table.is_some_and(|table| table.output == Format::Parquet);
    let sized = table.and_then(|table| Some((table.clone(), table.file_bytes?)));
    let cells = invocation.task.cells.clone();
    compute(move || {
        for cell in cells {
            let reading = reader.split(|chunk| {
                if run.facts.bytes + chunk.len() as u64 > run_bytes
                    || run.index_bytes() > most_index_bytes
                {
                    run.write(&mut writer, cell, None)?;
                }
                writer.note_keys(run.add(chunk));
                Ok(())
            })?;
            if makes_parquet {
                writer.write_profiles(cell, &reading.profiles)?;
            }
            if !reading.notes.is_empty() {
                writer.write_notes(cell, &reading.notes)?;
            }
            if let Some(((table, file_bytes), profile)) =
                sized.as_ref().zip(reading.profile.as_ref())
                && cell.is_multiple_of(SPLITS_PER_SPECIMEN)
            {
                let rows = (
                    merge(run.layout, run.memory.room(), &run.chunks)?,
                    run.facts.bytes,
                );
                // The decoder is idle, and lends its memory. What keeps these rows from being encoded may not
                // hold of the whole input, and if it does, the last pass says so.
                let made =
                    specimen::make(rows, (table, profile), *file_bytes, budget.decoder_bytes());
                writer.set_specimen(made.ok().flatten());
            }
            writer.write_sifted(cell, reading.sifted)?;
            writer.set_census(reading.census);
            run.write(&mut writer, cell, Some(reading.evidence))?;
        }
        Ok(())
    })
    .await
}

/// A run whose chunks are sorted, but not yet merged.
struct Run {
    layout: Layout,
    sorter: Sorter,
    /// Rows can be larger than the pages of a pool, so a run has one page of its own size.
    memory: Page,
    /// Where each chunk lies in `memory`.
    chunks: Vec<Range<usize>>,
    facts: RunFacts,
    block_bytes: u64,
    /// The sum of its keys' sizes, each times the bytes that its row takes of one block.
    key_weight: u64,
}

impl Run {
    /// About how large its index will be. A row is as likely to start a block as it is long.
    fn index_bytes(&self) -> u64 {
        self.key_weight / self.block_bytes
    }

    /// Gives the bounds on the keys of `chunk`.
    fn add(&mut self, chunk: &[u8]) -> Option<KeyBounds> {
        let mut ends = None;
        let start = self.facts.bytes as usize;
        let mut room = &mut self.memory.room()[start..];
        for record in self.sorter.sort(chunk) {
            let (slot, rest) = room.split_at_mut(record.len());
            slot.copy_from_slice(record);
            room = rest;
            let row = Row::at(record);
            ends.get_or_insert((row.key, row.key)).1 = row.key;
            self.facts.totals += Totals::of(row.payload);
            self.key_weight += row.key.len() as u64 * self.block_bytes.min(record.len() as u64);
            self.facts.longest_bytes = self.facts.longest_bytes.max(record.len() as u32);
        }
        self.chunks.push(start..start + chunk.len());
        self.facts.bytes += chunk.len() as u64;
        ends.map(|(first, last)| KeyBounds::new(first, last))
    }

    /// Merges the chunks into a run of the split `cell`, and leaves room for the next.
    fn write(
        &mut self,
        writer: &mut SplitWriter,
        cell: u32,
        evidence: Option<Evidence>,
    ) -> Result<(), Stop> {
        let merger = merge(
            self.layout,
            self.memory.room(),
            &std::mem::take(&mut self.chunks),
        )?;
        let facts = std::mem::take(&mut self.facts);
        self.key_weight = 0;
        writer.write(cell, facts, evidence, merger)
    }
}

/// One sorted chunk, as a merge takes it.
type Chunk<'a> = std::iter::Once<Result<Block<&'a [u8]>, Stop>>;

/// The rows of the sorted `chunks` of `memory`, in order.
fn merge<'a>(
    layout: Layout,
    memory: &'a [u8],
    chunks: &[Range<usize>],
) -> Result<Merger<Chunk<'a>, &'a [u8]>, Stop> {
    let source = |chunk: &Range<usize>| {
        std::iter::once(Ok(Block {
            place: Place::default(),
            records: &memory[chunk.clone()],
        }))
    };
    Merger::new(layout, chunks.iter().map(source))
}
