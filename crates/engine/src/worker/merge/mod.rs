//! The later passes: one range of every source, merged into a span of cells.
//!
//! The streams stay open from one cell to the next, so a span costs one request for each source,
//! however long it is. On a very slow link it can cost [several](legs).

mod chunks;
mod counted;
mod legs;
mod old_files;
mod old_parquet;
mod old_rows;
mod pins;
mod ready;
mod source;
mod spare;
mod stream;

use std::sync::Arc;

pub use chunks::OldFile;
use counted::Counted;
pub(super) use counted::{have_checksums, split_checksum};
use futures::future::OptionFuture;
pub use pins::pins_of_job;
use ready::Reading;
pub use ready::is_checked;
use skysort_core::budget::Budget;
use skysort_core::formats::compression::{Expander, Unpacking};
use skysort_core::records::{Merger, Packed};
use skysort_core::task::{Group, Stop};
use source::Sources;
use tokio::task::JoinSet;

use super::cell::{BlockWriter, write_plain};
use super::fetch;
use super::indexes::SpanIndex;
use super::invocation::{Invocation, compute};
use super::outbox::{Cell, Outbox};
use super::part::PartWriter;
use super::pool::Pool;
use super::unpack::{Unpacker, unpacks_late};

pub(super) async fn run(
    invocation: &Invocation,
    group: &Group,
    outbox: Outbox,
) -> Result<(), Stop> {
    // Rows can be so long that the fewest sources that can be merged leave no room for a cell.
    let budget = invocation.budget;
    let room = |budget: Budget| budget.merge_cell_bytes(group.fan_in(), group.block_bytes);
    let cell_bytes = budget.merge(group).cell_bytes.max(group.block_bytes);
    if budget.merge(group).pool_bytes < group.block_bytes {
        return Err(Stop::Memory {
            error: "the rows are too long for a worker's memory to merge them".to_owned(),
            enough: budget.memory_for(|budget| room(budget) >= cell_bytes),
        });
    }
    merge(invocation, group, outbox).await
}

/// The cells in each of the [`legs`], unless reads are scarce or must be paid from an allowance.
fn leg_cells(invocation: &Invocation) -> Option<u32> {
    let task = &invocation.task;
    let launch = task.heartbeat.as_ref()?.launch?;
    let has_reads = task.reads_per_s.is_none() && launch.dollars.is_none();
    legs::cells_in_each(
        launch.opens,
        task.cells.len() as u32,
        launch.cell_bytes,
        launch.usual_s,
    )
    .filter(|_| has_reads)
}

async fn merge(invocation: &Invocation, group: &Group, outbox: Outbox) -> Result<(), Stop> {
    let layout = invocation.layout;
    let cells = invocation.task.cells.clone();
    let last_cut = (cells.end.saturating_add(group.reach.cuts)).min(group.cells);
    // Packed records stay so until they go into the result.
    let stays_packed = group.target.blocks.is_some() || unpacks_late(invocation, group);
    let packed = Packed::new(&layout).filter(|_| group.is_packed && stays_packed);
    let packer = async {
        match group.is_packed && group.is_last() {
            true => fetch::packer(invocation).await.map(Some),
            false => Ok(None),
        }
    };
    let job = invocation.task.context.job;
    let cuts = fetch::cuts(&invocation.output, job, group, cells.start..last_cut + 1);
    let pins = pins::pins_of_cuts(invocation, group, cells.start..=last_cut);
    let (cuts, mut packer, pins) = futures::try_join!(cuts, packer, pins)?;
    let narrowed = group.band().map(|_| group.narrowed(&cuts));
    let (group, cuts) = match &narrowed {
        Some((group, cuts)) => (group, cuts),
        None => (group, &cuts),
    };
    let unpacking =
        (packed.map(Unpacking::Later)).or_else(|| Some(Unpacking::Now(packer.take()?.into())));
    let expander = unpacking.map(Expander::of_packed).unwrap_or_default();
    let reading = pins.map(|pins| Reading::plan(invocation, pins, group, cuts));
    let reading = Box::pin(OptionFuture::from(reading)).await.transpose()?;

    let pool_bytes = invocation.budget.merge(group).pool_bytes;
    let page_bytes = invocation.budget.page_bytes();
    let pool = Pool::new(page_bytes, pool_bytes / page_bytes);
    let sources = Arc::new(Sources::new(
        invocation,
        group,
        expander,
        pool.clone(),
        outbox.clone(),
    ));

    invocation.stores.start_reads_together(group.fan_in());
    let leg = leg_cells(invocation).map_or(usize::MAX, |cells| cells as usize);
    let mut downloads = JoinSet::new();
    let mut streams = Vec::new();
    for source in 0..group.sources.count() {
        let start = cuts[0].straddles[source as usize].start;
        let end = cuts[cuts.len() - 1].straddles[source as usize].end;
        let fingerprint = cuts[0].fingerprints[source as usize];
        let pauses = cuts[..cells.len()].iter().step_by(leg).skip(1);
        let pauses = Vec::from_iter(pauses.map(|cut| cut.straddles[source as usize].end));
        let (download, blocks) = sources
            .clone()
            .download(source, fingerprint, start..end, pauses);
        downloads.spawn(download);
        streams.push(blocks);
    }

    let ready = reading.map(|it| {
        let lead_bytes = it.lead_bytes;
        let runs = it.start(invocation, &sources, &mut downloads);
        (group.clone(), runs, lead_bytes)
    });

    let mut points = Vec::from_iter(cuts.iter().map(|cut| cut.point));
    let Group {
        target,
        pieces,
        longest_bytes,
        ..
    } = *group;
    let mut writer = (target.blocks).map(|blocks| BlockWriter::new(layout, blocks, pool.clone()));
    let room_bytes = invocation.budget.largest_block_bytes();
    let mut span_index = SpanIndex::new(job, group.id, cells.clone(), room_bytes);
    let parts = PartWriter::new(invocation, group, &pool, &outbox);
    let may_hold_packed = pieces.is_some_and(|it| it.may_stay_packed);
    let mut unpacker = packer.map(|packer| Unpacker::new(packer, may_hold_packed, &pool));
    compute(move || {
        let streams: Vec<Box<dyn Iterator<Item = _>>> = match ready {
            Some((group, runs, lead_bytes)) => {
                let sources = streams.into_iter().map(ready::shared).chain(runs).collect();
                let counted =
                    Counted::new(layout, &group, cells.start..=last_cut, sources, lead_bytes)?;
                points = counted.points();
                vec![Box::new(counted)]
            }
            None => streams.into_iter().map(|it| Box::new(it) as _).collect(),
        };
        let mut merger = match packed {
            Some(packed) => Merger::packed(packed, streams)?,
            None => Merger::new(layout, streams)?,
        };
        if let Some(parts) = parts {
            return parts.write_all(&mut merger, cells, &points);
        }
        // Each stream's first block may start with records that belong to the cell before.
        merger.take_while(points[0], |_| Ok(true))?;
        for (number, &cut) in cells.zip(&points[1..]) {
            let advance = |bytes| outbox.advance(bytes);
            outbox.send(match &mut writer {
                None => {
                    let cell = match &mut unpacker {
                        Some(unpacker) => unpacker.write(number, &mut merger, cut, advance),
                        None => write_plain(layout, &pool, number, |out| {
                            merger.fill(out, cut).inspect(|&it| advance(it as u64))
                        }),
                    }?;
                    match pieces {
                        Some(_) => cell.into_piece(),
                        None => cell,
                    }
                }
                Some(writer) => {
                    let name = target.series.name(job, number);
                    let records = (&mut merger, cut);
                    let (object, index) =
                        writer.write(&name, None, longest_bytes, records, advance)?;
                    span_index.add(index, &outbox)?;
                    Cell {
                        number,
                        object: Some(object),
                        summary: None,
                    }
                }
            })?;
        }
        Ok(())
    })
    .await
}
