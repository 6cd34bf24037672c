//! The step after a merge: gathering its cells' indexes into one object, from which the next pass
//! is cut.

use futures::try_join;
use skysort_core::formats::frame::Framer;
use skysort_core::formats::index::{self, Index};
use skysort_core::names::Series;
use skysort_core::task::{Group, Stop};

use super::fetch::{self, Intermediate};
use super::invocation::Invocation;
use super::outbox::{Cell, Outbox};

/// Makes the digest of `group`, once it has proved that the merge wrote as many records as it was
/// given.
pub(super) async fn run(
    invocation: &Invocation,
    group: &Group,
    outbox: Outbox,
) -> Result<(), Stop> {
    let Some(blocks) = group.target.blocks else {
        return Err(Stop::Abort("plain records have no digest".to_owned()));
    };
    let large_cell_bytes = 2 * group.bytes / u64::from(group.cells);
    let hint = Index::size_hint(&invocation.layout, large_cell_bytes, blocks.bytes);
    let cells = (0..group.cells)
        .map(|cell| Intermediate::of_cell(invocation, group.target.series, cell))
        .collect();
    let (indexes, intake) = try_join!(
        fetch::indexes(invocation, cells, hint),
        fetch::intake(invocation, group)
    )?;
    let given = group.totals.records;
    let written: u64 = indexes.iter().map(Index::records).sum();
    if written != given {
        return Err(Stop::Abort(format!(
            "the proof failed: a merge of {given} records wrote {written}"
        )));
    }
    let framer = Framer::new(&invocation.name(Series::Digest(group.id), 0));
    outbox.send(Cell {
        number: 0,
        object: Some(index::digest(framer, intake, &indexes).into()),
        summary: None,
    })
}
