//! The brief steps between passes, which read indexes and never records. They run on workers because the indexes of
//! a large job would take a minute over a laptop's link.

use std::ops::Range;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream, try_join};
use skysort_core::conduct::READS_AT_ONCE;
use skysort_core::cuts::{self, Cut, Window};
use skysort_core::formats::Damage;
use skysort_core::formats::frame::{Framer, HEADER_BYTES, Header};
use skysort_core::formats::index::{self, Directory, Index};
use skysort_core::formats::rows::Rows;
use skysort_core::input::Intake;
use skysort_core::names::Series;
use skysort_core::task::{Group, Stop};

use super::invocation::Invocation;
use super::outbox::{Cell, Outbox};
use super::{intermediate_stop, store_stop};
use crate::store::END;

/// Places the cuts of some shards of `group`.
pub(super) async fn cut(
    invocation: &Invocation,
    group: &Group,
    outbox: Outbox,
) -> Result<(), Stop> {
    for shard in invocation.task.cells.clone() {
        let numbers = group.cuts_in(shard);
        let rank = |number| cuts::rank(group.bytes, group.cells, number);
        let (windows, intake) = match group.id.pass {
            1 => runs(invocation, group).await?,
            _ => {
                digests(
                    invocation,
                    group,
                    rank(numbers.start),
                    rank(numbers.end - 1),
                )
                .await?
            }
        };
        prove_count(invocation, group, intake.totals.records, "read")?;
        if group.target.series == Series::Parts && intake.residue != 0 {
            return Err(Stop::Abort(
                "the proof failed: the input as it was read does not match the store's checksums of it".to_owned(),
            ));
        }
        let series = Series::Cuts(group.id);
        let framer = Framer::new(&invocation.name(series, shard));
        let rows = Rows::new(&invocation.layout, group.fan_in());
        let bytes = rows.encode(framer, &cuts::place(&windows, numbers.map(rank)), intake);
        outbox.send(Cell {
            number: shard,
            object: Some(bytes.into()),
            summary: None,
        })?;
    }
    Ok(())
}

/// Gathers the indexes of `group`'s cells into its digest, which also proves that the merge is whole.
pub(super) async fn digest(
    invocation: &Invocation,
    group: &Group,
    outbox: Outbox,
) -> Result<(), Stop> {
    let block_bytes = group
        .target
        .blocks
        .expect("only intermediates have digests")
        .bytes;
    let hint = Index::size_hint(
        &invocation.layout,
        2 * group.bytes / u64::from(group.cells),
        block_bytes,
    );
    let (indexes, intake) = try_join!(
        indexes(invocation, group.target.series, group.cells, hint),
        intake(invocation, group)
    )?;
    prove_count(
        invocation,
        group,
        invocation
            .layout
            .count(indexes.iter().map(Index::record_bytes).sum()),
        "wrote",
    )?;
    let series = Series::Digest(group.id);
    let bytes = index::digest(Framer::new(&invocation.name(series, 0)), intake, &indexes);
    outbox.send(Cell {
        number: 0,
        object: Some(bytes.into()),
        summary: None,
    })
}

/// Checks that all the `parts` are in the store now, and reports what the input added up to.
pub(super) async fn tally(
    invocation: &Invocation,
    parts: u32,
    last: Option<&Group>,
    outbox: Outbox,
) -> Result<(), Stop> {
    let stored = async {
        invocation
            .output
            .stored(invocation.task.context.job, Series::Parts, 0..parts)
            .await
            .map_err(store_stop)
    };
    let (stored, read) = try_join!(
        stored,
        try_join_all(last.map(|group| intake(invocation, group)))
    )?;
    if let Some(cell) = (0..parts).find(|cell| stored.get(*cell as usize) != Some(cell)) {
        let error = format!(
            "{} does not exist",
            invocation.output.url(&invocation.name(Series::Parts, cell))
        );
        return Err(Stop::Repair {
            series: Series::Parts,
            cell,
            error,
        });
    }
    invocation.report().read = read.first().map(|intake| intake.totals);
    outbox.send(Cell {
        number: 0,
        object: None,
        summary: None,
    })
}

/// Reads the cuts of `group` with these `numbers`.
pub(super) async fn cuts(
    invocation: &Invocation,
    group: &Group,
    numbers: Range<u32>,
) -> Result<Vec<Cut>, Stop> {
    let rows = Rows::new(&invocation.layout, group.fan_in());
    let shards = numbers.start / group.cuts_per_shard..numbers.end.div_ceil(group.cuts_per_shard);
    let read = |shard| {
        let held = group.cuts_in(shard);
        let (start, end) = (
            numbers.start.max(held.start) - held.start,
            numbers.end.min(held.end) - held.start,
        );
        let range = u64::from(start) * rows.row_bytes()..u64::from(end) * rows.row_bytes();
        fetch(
            invocation,
            Series::Cuts(group.id),
            shard,
            range,
            move |framer, mut bytes| {
                (start..end)
                    .map(|_| rows.take(framer, &mut bytes))
                    .collect::<Result<Vec<_>, _>>()
            },
        )
    };
    Ok(try_join_all(shards.map(read)).await?.concat())
}

/// What the input behind `group` adds up to.
async fn intake(invocation: &Invocation, group: &Group) -> Result<Intake, Stop> {
    let start =
        group.cuts_in(0).len() as u64 * Rows::new(&invocation.layout, group.fan_in()).row_bytes();
    fetch(
        invocation,
        Series::Cuts(group.id),
        0,
        start..END,
        |framer, mut bytes| framer.take(&mut bytes),
    )
    .await
}

async fn runs(invocation: &Invocation, group: &Group) -> Result<(Vec<Window>, Intake), Stop> {
    let indexes = indexes(
        invocation,
        Series::Runs(group.id.number),
        group.fan_in(),
        group.source_index_bytes,
    )
    .await?;
    let intake = indexes.iter().map(|index| index.intake).sum();
    Ok((
        indexes
            .into_iter()
            .map(|index| Window {
                indexes: vec![index],
                ..Window::default()
            })
            .collect(),
        intake,
    ))
}

/// The parts of the sources' digests that it takes to place cuts from rank `first` to rank `last`.
async fn digests(
    invocation: &Invocation,
    group: &Group,
    first: u64,
    last: u64,
) -> Result<(Vec<Window>, Intake), Stop> {
    let sources: Vec<_> = (0..group.fan_in())
        .filter_map(|source| group.source_group(source))
        .map(Series::Digest)
        .collect();
    let directory = |&series| {
        first_frame(
            invocation,
            series,
            0,
            group.source_index_bytes,
            |framer, mut bytes| framer.take(&mut bytes),
        )
    };
    let directories: Vec<Directory> = try_join_all(sources.iter().map(directory)).await?;
    let window = async |((&series, directory), objects): ((&Series, &Directory), Range<usize>)| {
        let parse = |framer, mut bytes: &[u8]| {
            objects
                .clone()
                .map(|_| Index::take(framer, &invocation.layout, &mut bytes))
                .collect()
        };
        let extent = directory.extent(objects.clone());
        let indexes = if extent.is_empty() {
            Vec::new()
        } else {
            fetch(invocation, series, 0, extent, parse).await?
        };
        let bytes_before = directory.cells[..objects.start]
            .iter()
            .map(|cell| u64::from(cell.record_bytes))
            .sum();
        Ok::<_, Stop>(Window {
            first_object: objects.start as u32,
            bytes_before,
            indexes,
        })
    };
    let needed = cuts::objects_needed(&directories, first, last);
    let windows = try_join_all(sources.iter().zip(&directories).zip(needed).map(window)).await?;
    Ok((
        windows,
        directories.iter().map(|directory| directory.intake).sum(),
    ))
}

/// The indexes of the first `cells` objects of `series`.
async fn indexes(
    invocation: &Invocation,
    series: Series,
    cells: u32,
    hint: u64,
) -> Result<Vec<Index>, Stop> {
    let parse = |framer, mut bytes: &[u8]| Index::take(framer, &invocation.layout, &mut bytes);
    let read = async |cell| {
        Ok((
            cell,
            first_frame(invocation, series, cell, hint, parse).await?,
        ))
    };
    // Unordered, so that one slow read does not hold up those behind it.
    let mut indexes: Vec<_> = stream::iter(0..cells)
        .map(read)
        .buffer_unordered(READS_AT_ONCE)
        .try_collect()
        .await?;
    indexes.sort_unstable_by_key(|(cell, _)| *cell);
    Ok(indexes.into_iter().map(|(_, index)| index).collect())
}

/// Parses an object's first frame, which is seldom longer than `hint`.
async fn first_frame<T>(
    invocation: &Invocation,
    series: Series,
    cell: u32,
    hint: u64,
    parse: impl Fn(Framer, &[u8]) -> Result<T, Damage>,
) -> Result<T, Stop> {
    let or_length =
        |framer, bytes: &[u8]| match (HEADER_BYTES + Header::parse(bytes)?.payload_bytes) as u64 {
            length if length > hint => Ok(Err(length)),
            _ => parse(framer, bytes).map(Ok),
        };
    match fetch(invocation, series, cell, 0..hint, or_length).await? {
        Ok(value) => Ok(value),
        // The length has not been checked yet, so it is not trusted with much memory.
        Err(length) => fetch(invocation, series, cell, 0..length.min(16 * hint), parse).await,
    }
}

async fn fetch<T>(
    invocation: &Invocation,
    series: Series,
    cell: u32,
    range: Range<u64>,
    parse: impl Fn(Framer, &[u8]) -> Result<T, Damage>,
) -> Result<T, Stop> {
    let name = invocation.name(series, cell);
    let parse = |bytes: &[u8]| parse(Framer::new(&name), bytes);
    invocation
        .output
        .fetch(&name, range, parse)
        .await
        .map_err(intermediate_stop(series, cell))
}

fn prove_count(
    invocation: &Invocation,
    group: &Group,
    records: u64,
    verb: &str,
) -> Result<(), Stop> {
    match invocation.layout.count(group.bytes) {
        planned if planned == records => Ok(()),
        planned => Err(Stop::Abort(format!(
            "the proof failed: a merge of {planned} records {verb} {records}"
        ))),
    }
}
