//! Finding which of a group's objects can no longer be read.
//!
//! Losses come together, as when a bucket dies. Left to their readers, they would be found and made
//! again one after another. A listing would not do, since it shows names that are dead.

use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use skysort_core::names::Series;
use skysort_core::task::{Group, Stop};

use super::fetch::Intermediate;
use super::invocation::Invocation;
use super::outbox::{Cell, Outbox};
use crate::store::READS_AT_ONCE;

/// Most of an audit's time goes in giving up dead homes, which it can do side by side.
const LOOKS_AT_ONCE: usize = 2 * READS_AT_ONCE;

/// Reports the lost objects among those of `group` that are of these `series`, or among its `merged` cells.
pub(super) async fn run(
    invocation: &Invocation,
    group: &Group,
    series: &[Series],
    merged: &[Range<u32>],
    outbox: Outbox,
) -> Result<(), Stop> {
    let job = invocation.task.context.job;
    let cells =
        |series, count| (0..count).map(move |cell| Intermediate::of_cell(invocation, series, cell));
    let objects = series.iter().flat_map(|&series| match series {
        Series::Runs(_) => (0..group.sources.count())
            .map(|source| Intermediate::of_source(job, group, source, 0))
            .collect(),
        Series::Cuts(_) => cells(series, group.shards()).collect(),
        Series::Merged(_) => cells(series, group.cells).collect(),
        Series::Digest(_) => cells(series, 1).collect(),
        Series::Pieces | Series::Parts | Series::Blanks | Series::Generated => Vec::new(),
    });
    let merged = merged.iter().cloned().flatten();
    let objects = objects
        .chain(merged.map(|it| Intermediate::of_cell(invocation, Series::Merged(group.id), it)));
    // A store can describe an object whose bytes it has lost, so one of them is read.
    let look = |object: Intermediate| async move {
        match object.fetch(invocation, 0..1, |_, _| Ok(())).await {
            Err(Stop::Repair { series, cell, .. }) => {
                invocation.report().lost.insert((series, cell));
                Ok(())
            }
            read => read,
        }
    };
    let at_once = invocation.budget.reads_at_once(LOOKS_AT_ONCE, 1);
    invocation.stores.keep_reads_in_flight(at_once);
    let objects = stream::iter(Vec::from_iter(objects)).map(Ok);
    objects.try_for_each_concurrent(at_once, look).await?;
    outbox.send(Cell {
        number: 0,
        object: None,
        summary: None,
    })
}
