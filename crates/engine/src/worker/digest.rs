//! The step after a merge: gathering an entry for each of its cells into one object, from which the
//! next pass is cut.

use std::ops::Range;

use futures::try_join;
use skysort_core::formats::digest::Digest;
use skysort_core::formats::frame::Framer;
use skysort_core::formats::index::Index;
use skysort_core::names::Series;
use skysort_core::task::{Group, Stop};

use super::fetch;
use super::indexes::MergedGroup;
use super::invocation::Invocation;
use super::outbox::{Cell, Outbox};

/// Makes the digest of `group`, once it has proved that the merge wrote as much as it was given.
/// The `spans` are expected to have indexes.
pub(super) async fn run(
    invocation: &Invocation,
    group: &Group,
    spans: &[Range<u32>],
    outbox: Outbox,
) -> Result<(), Stop> {
    let Some(blocks) = group.target.blocks else {
        return Err(Stop::Abort("plain records have no digest".to_owned()));
    };
    let large_cell_bytes = group.bytes / u64::from(group.cells) / 8 * 9;
    let hint = Index::size_hint(&invocation.layout, large_cell_bytes, blocks.bytes);
    let merged = MergedGroup {
        invocation,
        id: group.id,
        spans,
    };
    let (cells, intake) = try_join!(
        merged.entries(0..group.cells, hint),
        fetch::intake(invocation, group)
    )?;
    let digest = Digest { intake, cells };
    let written = digest.bytes_before(group.cells);
    if written != group.bytes {
        return Err(Stop::Abort(format!(
            "the proof failed: a merge of {} bytes of records wrote {written}",
            group.bytes
        )));
    }
    let mut object = Vec::new();
    Framer::new(&invocation.name(Series::Digest(group.id), 0)).put(&digest, &mut object);
    outbox.send(Cell {
        number: 0,
        object: Some(object.into()),
        summary: None,
    })
}
