//! The later passes: one range of every source, merged into a span of cells.
//!
//! The streams stay open from one cell to the next, so a span costs one request for each source, however long it is.

mod source;
mod spare;
mod stream;

use std::sync::Arc;

use skysort_core::records::Merger;
use skysort_core::task::{Group, Stop};
use source::Sources;
use tokio::task::JoinSet;

use super::cell::{BlockWriter, write_plain};
use super::fetch;
use super::invocation::{Invocation, compute};
use super::outbox::{Cell, Outbox};
use super::pool::Pool;

pub(super) async fn run(
    invocation: &Invocation,
    group: &Group,
    outbox: Outbox,
) -> Result<(), Stop> {
    let layout = invocation.layout;
    let cells = invocation.task.cells.clone();
    let cuts = fetch::cuts(invocation, group, cells.start..cells.end + 1).await?;

    let pool_bytes = invocation.budget.merge(group).pool_bytes;
    let page_bytes = invocation.budget.page_bytes();
    let pool = Pool::new(page_bytes, pool_bytes / page_bytes);
    let sources = Arc::new(Sources::new(
        invocation,
        group,
        pool.clone(),
        outbox.clone(),
    ));

    let mut downloads = JoinSet::new();
    let mut streams = Vec::new();
    for source in 0..group.fan_in() {
        let start = cuts[0].straddles[source as usize].start;
        let end = cuts[cells.len()].straddles[source as usize].end;
        let (download, blocks) = sources.clone().download(source, start..end);
        downloads.spawn(download);
        streams.push(blocks);
    }

    let points: Vec<_> = cuts.into_iter().map(|cut| cut.point).collect();
    let job = invocation.task.context.job;
    let target = group.target;
    let mut writer = (target.blocks).map(|blocks| BlockWriter::new(layout, blocks, pool.clone()));
    compute(move || {
        let mut merger = Merger::new(layout, streams)?;
        // Each stream's first block may start with records that belong to the cell before.
        let mut page = pool.blocking_page();
        while merger.fill(page.room(), points[0].as_ref())? > 0 {}
        drop(page);
        for (number, until) in cells.zip(&points[1..]) {
            let fill = |out: &mut [u8]| {
                let filled = merger.fill(out, until.as_ref())?;
                outbox.advance(filled as u64);
                Ok(filled)
            };
            outbox.send(match &mut writer {
                None => write_plain(layout, &pool, number, fill)?,
                Some(writer) => Cell {
                    number,
                    object: Some(writer.write(&target.series.name(job, number), None, fill)?),
                    summary: None,
                },
            })?;
        }
        Ok(())
    })
    .await
}
