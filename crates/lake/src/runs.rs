//! Which of a table's files are in a sort order.

use std::collections::BTreeMap;

use iceberg::spec::{TableMetadata, TableMetadataBuilder};
use skysort_engine::Result;

use crate::batch::Batch;
use crate::unfit;

/// The property that has, by its id, the sort order of each batch whose files could not all claim theirs. Such files are
/// in this program's order, which for JSON and for the two zeros of floats is not Iceberg's.
const UNCLAIMED: &str = "skysort.unclaimed-orders";

/// The id of the order of each such batch of `table`. Without it, a batch is only sorted once more.
pub fn unclaimed_orders(table: &TableMetadata) -> BTreeMap<String, i32> {
    let text = table.properties().get(UNCLAIMED);
    text.and_then(|it| serde_json::from_str(it).ok())
        .unwrap_or_default()
}

/// Notes in the `next` version of `table` the `unclaimed` order of `batch`, and forgets each batch that is not `kept`.
pub fn note_order(
    next: TableMetadataBuilder,
    table: &TableMetadata,
    (batch, unclaimed): (&Batch, Option<i32>),
    is_kept: impl Fn(&str) -> bool,
) -> Result<TableMetadataBuilder> {
    let earlier = unclaimed_orders(table);
    let mut orders = earlier.clone();
    orders.retain(|id, _| is_kept(id));
    orders.extend(unclaimed.map(|it| (batch.id.clone(), it)));
    let text = serde_json::to_string(&orders).map_err(unfit)?;
    let changed = (orders != earlier).then(|| (UNCLAIMED.to_owned(), text));
    next.set_properties(changed.into_iter().collect())
        .map_err(unfit)
}
