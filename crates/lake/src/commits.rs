//! The table's record of this program's latest commits.
//!
//! It is a property, so it outlives both the expiry of their snapshots and a rollback. A command that has missed the answer
//! to its offer learns from it that its batch has won, and whether by its own offer.

use std::collections::BTreeMap;

use iceberg::spec::{Operation, Snapshot, TableMetadata, TableMetadataBuilder};
use skysort_core::input::taken::List;
use skysort_engine::Result;

use crate::snapshot::ENGINE;
use crate::taken::tag;
use crate::unfit;

/// Has `BATCH:SNAPSHOT` for each commit, the oldest first, with commas between.
const PROPERTY: &str = "skysort.commits";
/// So many fit the 4,000 characters that Hive's metastore allows a property.
const MOST_COMMITS: usize = 80;
/// Has the sequence numbers of the replacements that only their snapshots showed at an expiry, with commas between.
const REPLACEMENTS: &str = "skysort.replacements";
/// The summary of a rewrite's snapshot has the id of its batch under this key.
pub const REWRITE: &str = "skysort.compaction";

fn latest(table: &TableMetadata) -> impl Iterator<Item = (&str, &str)> {
    let property = table.properties().get(PROPERTY).map_or("", String::as_str);
    property.split(',').filter_map(|it| it.split_once(':'))
}

/// The id of the batch that `snapshot` has committed, if that is a rewrite.
pub fn rewrite_in(snapshot: &Snapshot) -> Option<&String> {
    snapshot.summary().additional_properties.get(REWRITE)
}

/// The [replacements](List::replacements) that `list` has, and those that only `table` shows, which have no id.
pub fn replacements(table: &TableMetadata, list: &List) -> BTreeMap<i64, String> {
    let shown = table.snapshots().filter(|it| {
        let summary = it.summary();
        summary.operation == Operation::Overwrite
            && (summary.additional_properties.get(ENGINE.0)).is_some_and(|it| it == ENGINE.1)
            && rewrite_in(it).is_none()
            && tag::list_in(it).is_none()
    });
    let kept = table.properties().get(REPLACEMENTS).into_iter();
    let kept = kept
        .flat_map(|it| it.split(','))
        .filter_map(|it| it.parse().ok());
    let numbers = shown.map(|it| it.sequence_number()).chain(kept);
    let shown = numbers.map(|it| (it, String::new()));
    shown.chain(list.replacements.clone()).collect()
}

/// Has the `next` version of `table`, which may lack their snapshots, show the replacements that `list` lacks.
pub fn keep_replacements(
    next: TableMetadataBuilder,
    table: &TableMetadata,
    list: &List,
) -> Result<TableMetadataBuilder> {
    let all = replacements(table, list).into_keys();
    let unlisted = all.filter(|it| !list.replacements.contains_key(it));
    let numbers = Vec::from_iter(unlisted.map(|it| it.to_string())).join(",");
    if numbers.is_empty() {
        return Ok(next);
    }
    (next.set_properties([(REPLACEMENTS.to_owned(), numbers)].into())).map_err(unfit)
}

/// Whether `table` is known to have committed the batch with this `id`.
pub fn has_batch(table: &TableMetadata, id: &String) -> bool {
    latest(table).any(|it| it.0 == id) || table.snapshots().any(|it| rewrite_in(it) == Some(id))
}

/// Whether `table` is known to have had the snapshot with this `id`.
pub fn has_snapshot(table: &TableMetadata, id: i64) -> bool {
    table.snapshot_by_id(id).is_some() || latest(table).any(|it| it.1.parse() == Ok(id))
}

/// Has the `next` version of `table` record that this `snapshot` commits this `batch`.
pub fn add(
    next: TableMetadataBuilder,
    table: &TableMetadata,
    (batch, snapshot): (&str, i64),
) -> Result<TableMetadataBuilder> {
    let mut all = Vec::from_iter(latest(table).map(|it| format!("{}:{}", it.0, it.1)));
    all.push(format!("{batch}:{snapshot}"));
    let kept = all[all.len().saturating_sub(MOST_COMMITS)..].join(",");
    (next.set_properties([(PROPERTY.to_owned(), kept)].into())).map_err(unfit)
}
