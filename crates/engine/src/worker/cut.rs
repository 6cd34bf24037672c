//! The step before a merge: placing its cuts, from its sources' indexes. It runs on workers because
//! the indexes of a large job would take a minute over a laptop's link.

use std::convert::identity;
use std::ops::Range;

use futures::future::try_join_all;
use skysort_core::cuts::{self, Window};
use skysort_core::formats::cut_table::CutTable;
use skysort_core::formats::digest::{Digest, Spans};
use skysort_core::formats::frame::{Fingerprint, Framer};
use skysort_core::formats::index::Index;
use skysort_core::formats::sealed::unseal;
use skysort_core::input::Intake;
use skysort_core::names::{Series, StageId};
use skysort_core::stage::Stage;
use skysort_core::task::{Group, Stop};

use super::fetch::{self, Intermediate};
use super::indexes::MergedGroup;
use super::invocation::Invocation;
use super::outbox::{Cell, Outbox};
use super::store_stop;
use crate::store::END;

/// Places the cuts of some shards of `group`, once it has proved that the sources hold the group's
/// records. If the sources are merged groups, their `spans` are expected to have indexes.
pub(super) async fn run(
    invocation: &Invocation,
    group: &Group,
    spans: &[Spans],
    outbox: Outbox,
) -> Result<(), Stop> {
    invocation.stores.start_reads_together(group.fan_in());
    let rank = |number| cuts::rank(group.bytes, group.cells, number);
    for shard in invocation.task.cells.clone() {
        let numbers = group.cuts_in(shard);
        let (windows, intake) = if group.source_group(0).is_none() {
            runs(invocation, group).await?
        } else {
            let first = rank(numbers.start);
            groups(invocation, group, spans, first, rank(numbers.end - 1)).await?
        };
        prove(group, intake)?;
        let cuts = cuts::place(&windows, numbers.map(rank));
        let framer = Framer::new(&invocation.name(Series::Cuts(group.id), shard));
        let rows = CutTable::new(group.fan_in());
        outbox.send(Cell {
            number: shard,
            object: Some(rows.encode(framer, &cuts, intake).into()),
            summary: None,
        })?;
    }
    Ok(())
}

fn prove(group: &Group, intake: Intake) -> Result<(), Stop> {
    if intake.totals != group.totals {
        return Err(Stop::Abort(format!(
            "the proof failed: a merge of {} was given {}",
            group.totals, intake.totals
        )));
    }
    if group.is_last() && intake.residue != 0 {
        return Err(Stop::Abort(
            "the proof failed: the input as it was read does not match the store's checksums of it"
                .to_owned(),
        ));
    }
    Ok(())
}

/// The indexes of `group`'s runs, and what they add up to.
async fn runs(invocation: &Invocation, group: &Group) -> Result<(Vec<Window>, Intake), Stop> {
    let job = invocation.task.context.job;
    let runs: Vec<_> = (0..group.fan_in())
        .map(|source| Intermediate::of_source(job, group, source, 0))
        .collect();
    let indexes =
        fetch::indexes(invocation, runs.clone(), group.source_index_bytes, identity).await?;
    let intake: Intake = indexes.iter().map(|index| index.intake).sum();
    if (intake.totals, intake.residue) != (group.totals, group.residue) {
        check_splits(invocation, &runs, &indexes).await?;
    }
    let window = |index: Index| Window {
        fingerprint: Fingerprint::of(&index.intake),
        indexes: vec![index],
        ..Window::default()
    };
    Ok((indexes.into_iter().map(window).collect(), intake))
}

/// Asks for the repair of a split whose runs do not add up to what its stage was made from.
///
/// The driver checks only the reading that stored a split's last run. A worker that misread the
/// input may have stored a spill before that, or a run that had been lost after it.
async fn check_splits(
    invocation: &Invocation,
    runs: &[Intermediate],
    indexes: &[Index],
) -> Result<(), Stop> {
    let context = &invocation.task.context;
    let (Some(generation), Series::Runs(batch)) = (context.generation, runs[0].series) else {
        return Ok(());
    };
    let name = generation.stage(context.job, StageId::of_batch(batch));
    let stage = invocation.output.fetch(&name, 0..END, unseal).await;
    let stage: Stage = stage.map_err(store_stop)?;
    let runs: Vec<_> = runs.iter().zip(indexes).collect();
    for split in runs.chunk_by(|a, b| a.0.cell == b.0.cell) {
        let Intermediate { name, series, cell } = split[0].0;
        let stored: Intake = split.iter().map(|(_, index)| index.intake).sum();
        if stage.splits.get(*cell as usize).map(|facts| facts.intake()) != Some(stored) {
            let url = invocation.output.url(name);
            return Err(Stop::Repair {
                series: *series,
                cell: *cell,
                error: format!("the split of {url} was stored by a worker that misread the input"),
            });
        }
    }
    Ok(())
}

/// The indexes that it takes to place cuts from rank `first` to rank `last` among merged groups,
/// and what those groups add up to.
async fn groups(
    invocation: &Invocation,
    group: &Group,
    spans: &[Spans],
    first: u64,
    last: u64,
) -> Result<(Vec<Window>, Intake), Stop> {
    assert_eq!(spans.len(), group.fan_in() as usize, "a list a source");
    let sources: Vec<_> = (group.source_groups().zip(spans))
        .map(|(id, spans)| MergedGroup {
            invocation,
            id,
            spans,
        })
        .collect();
    let digest = async |source: &MergedGroup<'_>| {
        let parse = |framer: Framer, mut bytes: &[u8]| framer.take::<Digest>(&mut bytes);
        Intermediate::of_cell(invocation, Series::Digest(source.id), 0)
            .first_frame(invocation, group.source_index_bytes, parse)
            .await
    };
    let digests = try_join_all(sources.iter().map(digest)).await?;
    let window = async |((source, digest), cells): ((&MergedGroup<'_>, &Digest), Range<u32>)| {
        Ok::<_, Stop>(Window {
            first_object: cells.start,
            bytes_before: digest.bytes_before(cells.start),
            indexes: source.indexes(digest, cells).await?,
            fingerprint: Fingerprint::default(),
        })
    };
    let needed = cuts::objects_needed(&digests, first, last);
    let entries = (digests.iter().zip(&needed)).flat_map(|(it, cells)| it.entries(cells.clone()));
    let index_bytes: u64 = entries.map(|entry| u64::from(entry.index_bytes)).sum();
    // A cut has no other use for its memory, so it can hold half as much again as is planned.
    if index_bytes > invocation.budget.index_bytes() / 2 * 3 {
        return Err(fetch::too_long_keys(invocation, index_bytes));
    }
    let windows = try_join_all(sources.iter().zip(&digests).zip(needed).map(window)).await?;
    Ok((windows, digests.iter().map(|digest| digest.intake).sum()))
}
