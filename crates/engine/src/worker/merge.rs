//! The later passes: one range of every source, merged into a span of cells.
//!
//! The streams stay open from one cell to the next, so a span costs one request for each source, however long it is.

use skysort_core::input::Intake;
use skysort_core::records::Merger;
use skysort_core::task::{Group, Stop};
use tokio::task::JoinSet;

use super::blocks::Sources;
use super::cell::CellWriter;
use super::indexes;
use super::invocation::{Invocation, compute};
use super::outbox::Outbox;

pub(super) async fn run(
    invocation: &Invocation,
    group: &Group,
    outbox: Outbox,
) -> Result<(), Stop> {
    let (layout, cells) = (invocation.layout, invocation.task.cells.clone());
    let cuts = indexes::cuts(invocation, group, cells.start..cells.end + 1).await?;
    let sources = Sources::new(
        invocation.output.clone(),
        invocation.task.context.job,
        layout,
        group,
    );
    let (mut downloads, mut streams) = (JoinSet::new(), Vec::new());
    for ((from, to), source) in cuts[0]
        .straddles
        .iter()
        .zip(&cuts[cells.len()].straddles)
        .zip(0..)
    {
        let (download, blocks) = sources.download(source, from.start..to.end);
        downloads.spawn(download);
        streams.push(blocks);
    }
    let points: Vec<_> = cuts.into_iter().map(|cut| cut.point).collect();
    let pool_bytes = invocation
        .budget
        .merge_pool_bytes(group.fan_in(), group.block_bytes);
    let mut writer = CellWriter::new(invocation, group.target, pool_bytes);
    compute(move || {
        let mut merger = Merger::new(layout, streams)?;
        outbox.advance(0);
        // Each stream's first block may start with records that belong to the cell before.
        let mut page = writer.pool.blocking_page();
        while merger.fill(page.room(), points[0].as_ref())? > 0 {}
        drop(page);
        for (number, until) in cells.zip(&points[1..]) {
            outbox.send(writer.write(number, Intake::default(), |out| {
                merger
                    .fill(out, until.as_ref())
                    .inspect(|&bytes| outbox.advance(bytes as u64))
            })?)?;
        }
        Ok(())
    })
    .await
}
