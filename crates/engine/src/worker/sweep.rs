//! Work that goes over data once and keeps its order: making test data, and reading records to summarize them.

use std::collections::BTreeMap;

use skysort_core::cuts::rank;
use skysort_core::records::{Generator, Summary};
use skysort_core::task::{ScanTask, Stop};

use super::cell::write_plain;
use super::invocation::{Invocation, compute};
use super::outbox::{Cell, Outbox};
use super::pieces;
use super::pool::Pool;

pub(super) async fn generate(
    invocation: &Invocation,
    generator: Generator,
    files: u32,
    outbox: Outbox,
) -> Result<(), Stop> {
    let layout = invocation.layout;
    let cells = invocation.task.cells.clone();
    let page_bytes = invocation.budget.page_bytes();
    let pool = Pool::new(page_bytes, invocation.budget.sort_pool_bytes() / page_bytes);
    compute(move || {
        for number in cells {
            let mut next = rank(generator.records, files, number);
            let end = rank(generator.records, files, number + 1);
            let fill = |out: &mut [u8]| {
                let records = layout.count(out.len() as u64).min(end - next);
                let bytes = records as usize * layout.record_size();
                generator.fill(&layout, next, &mut out[..bytes]);
                next += records;
                outbox.advance(bytes as u64);
                Ok(bytes)
            };
            outbox.send(write_plain(layout, &pool, number, fill)?)?;
        }
        Ok(())
    })
    .await
}

pub(super) async fn scan(
    invocation: &Invocation,
    task: &ScanTask,
    outbox: Outbox,
) -> Result<(), Stop> {
    let (_download, mut chunks) = pieces::read(invocation, &outbox, &task.splits, u64::MAX).await?;
    let layout = invocation.layout;
    let cells = invocation.task.cells.clone();
    compute(move || {
        for number in cells {
            let mut summaries = BTreeMap::<u64, Summary>::new();
            // A misread here can only make a comparison fail, so the evidence is not needed.
            chunks.split(|offset, chunk| {
                summaries.entry(offset).or_default().absorb(&layout, chunk);
                outbox.advance(chunk.len() as u64);
                Ok(())
            })?;
            let mut summary = Summary::default();
            summaries.values().for_each(|next| summary.append(next));
            outbox.send(Cell {
                number,
                object: None,
                summary: Some(summary),
            })?;
        }
        Ok(())
    })
    .await
}
