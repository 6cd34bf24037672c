//! The step before a merge: placing its cuts, from its sources' indexes. It runs on workers because
//! the indexes of a large job would take a minute over a laptop's link.

mod band;

use std::convert::identity;
use std::ops::Range;

use futures::future::try_join_all;
use skysort_core::cuts::{self, Cut, Known, Window};
use skysort_core::formats::cut_table::CutTable;
use skysort_core::formats::digest::{Digest, Spans};
use skysort_core::formats::frame::{Fingerprint, Framer};
use skysort_core::formats::index::Index;
use skysort_core::formats::pins::Pins;
use skysort_core::formats::sealed::unseal;
use skysort_core::group::Sources;
use skysort_core::input::Intake;
use skysort_core::names::{Series, StageId};
use skysort_core::records::Totals;
use skysort_core::stage::Stage;
use skysort_core::task::{Group, Stop};

use super::fetch::{self, Intermediate};
use super::indexes::MergedGroup;
use super::invocation::Invocation;
use super::merge::pins_of_job;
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
    let rank = |number| match group.has_ready_runs() {
        true => group.exact_rank(&invocation.layout, number),
        false => cuts::rank(group.bytes, group.cells, number),
    };
    let (ready, ready_totals) = pins_of_job(invocation, group).await?;
    for shard in invocation.task.cells.clone() {
        let framer = Framer::new(&invocation.name(Series::Cuts(group.id), shard));
        let send = |object: Vec<u8>| {
            outbox.send(Cell {
                number: shard,
                object: Some(object.into()),
                summary: None,
            })
        };
        if let Sources::Band { splits, .. } = &group.sources {
            // Each split is held to the facts that these are the sums of.
            let (totals, residue) = (group.totals, group.residue);
            let intake = Intake { totals, residue };
            prove(group, intake)?;
            let cuts = band::place(invocation, group, splits, shard).await?;
            send(CutTable::of(group).encode(framer, &cuts, intake))?;
            continue;
        }
        let own = group.cuts_in(shard);
        // The pins that follow a shard reach to the next one's first cut.
        let numbers = own.start..(own.end + u32::from(group.has_ready_runs())).min(group.cells + 1);
        let (windows, mut intake) = if let Sources::Runs { .. } = group.sources {
            runs(invocation, group, group.totals.without(ready_totals)).await?
        } else {
            let last =
                rank(numbers.end - 1) + u64::from(group.has_ready_runs()) * (1 + beyond(group));
            groups(
                invocation,
                group,
                (spans, &ready),
                rank(numbers.start),
                last,
            )
            .await?
        };
        intake.totals += ready_totals;
        prove(group, intake)?;
        let cuts = match group.has_ready_runs() {
            true => place_ranked(group, &windows, &ready, numbers.map(rank)),
            false => cuts::place(&windows, numbers.map(rank)),
        };
        let mut object = CutTable::of(group).encode(framer, &cuts[..own.len()], intake);
        if group.has_ready_runs() {
            (ready.between(&cuts[0], &cuts[cuts.len() - 1])).put(framer, &mut object);
        }
        send(object)?;
    }
    Ok(())
}

/// How far past a rank of `group` the next record can start. No record counts for more than a block.
fn beyond(group: &Group) -> u64 {
    group.block_bytes
}

/// The cuts of `group` at these `ranks`, from the `windows` on its own sources and the files of its `ready` runs.
fn place_ranked(
    group: &Group,
    windows: &[Window],
    ready: &Pins,
    ranks: impl Iterator<Item = u64>,
) -> Vec<Cut> {
    let ready = ready.runs.iter().map(|(_, files)| Known::Ready(files));
    let known = Vec::from_iter(windows.iter().map(Known::Own).chain(ready));
    let mut cuts = cuts::place_ranked(&group.in_input_order(known), ranks, beyond(group));
    for cut in &mut cuts {
        cut.straddles = group.by_number(std::mem::take(&mut cut.straddles));
        cut.fingerprints = group.by_number(std::mem::take(&mut cut.fingerprints));
    }
    cuts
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

/// The indexes of `group`'s own runs, and what they add up to. Their stage was made from these `totals`.
async fn runs(
    invocation: &Invocation,
    group: &Group,
    totals: Totals,
) -> Result<(Vec<Window>, Intake), Stop> {
    let job = invocation.task.context.job;
    let runs: Vec<_> = (0..group.sources.count())
        .map(|source| Intermediate::of_source(job, group, source, 0))
        .collect();
    let indexes =
        fetch::indexes(invocation, runs.clone(), group.source_index_bytes, identity).await?;
    let intake: Intake = indexes.iter().map(|index| index.intake).sum();
    if (intake.totals, intake.residue) != (totals, group.residue) {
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
        let cell = split[0].0.cell;
        let stored: Intake = split.iter().map(|(_, index)| index.intake).sum();
        if stage.splits.get(cell as usize).map(|facts| facts.intake()) != Some(stored) {
            return Err(misread(invocation, split[0].0));
        }
    }
    Ok(())
}

/// Asks for the repair of the split that `run` is of.
fn misread(invocation: &Invocation, run: &Intermediate) -> Stop {
    let url = invocation.output.url(&run.name);
    Stop::Repair {
        series: run.series,
        cell: run.cell,
        error: format!("the split of {url} was stored by a worker that misread the input"),
    }
}

/// The indexes that it takes to place cuts from rank `first` to rank `last` among merged groups and
/// the `ready` runs, and what those groups add up to.
async fn groups(
    invocation: &Invocation,
    group: &Group,
    (spans, ready): (&[Spans], &Pins),
    first: u64,
    last: u64,
) -> Result<(Vec<Window>, Intake), Stop> {
    assert_eq!(
        spans.len(),
        group.sources.count() as usize,
        "a list a source"
    );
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
    let outlines = ready.runs.iter().map(|(_, files)| {
        Vec::from_iter(cuts::stretches(files, 0).map(|it| (&it.mark.key[..], it.bytes)))
    });
    let outlines = Vec::from_iter(digests.iter().map(Digest::outline).chain(outlines));
    let needed = group.by_number(cuts::objects_among(
        &group.in_input_order(outlines),
        first,
        last,
    ));
    let entries = (digests.iter().zip(&needed)).flat_map(|(it, cells)| it.entries(cells.clone()));
    let index_bytes: u64 = entries.map(|entry| u64::from(entry.index_bytes)).sum();
    // A cut has no other use for its memory, so it can hold half as much again as is planned.
    if index_bytes > invocation.budget.index_bytes() / 2 * 3 {
        return Err(fetch::too_long_keys(invocation, index_bytes));
    }
    let windows = try_join_all(sources.iter().zip(&digests).zip(needed).map(window)).await?;
    Ok((windows, digests.iter().map(|digest| digest.intake).sum()))
}
