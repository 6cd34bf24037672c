//! Choosing, from a sample, the kind of each column that is new to an Iceberg table.
//!
//! The table keeps that column's type for good, so a few odd values must not make strings of numbers. They become bad
//! rows instead, and since the first pass sets those aside, the kind must be known before it.

use std::collections::BTreeMap;

use skysort_core::table::{Format, KeyType, Table, ValueKind, is_same_name};

use super::gate::{Gate, Node, Rule};
use super::signs::{KINDS, Sign};
use super::{is_at, is_declared_key, usage};
use crate::Listing;
use crate::text::{Head, Record};
use crate::typed::{Held, Typer};

/// Odd values are few if there is one, or at most one in so many.
const ONE_IN: u32 = 10;

/// Pins the kinds of the columns that the text of `table` adds to its target, by the records of `heads`.
pub(crate) fn pin_new_columns(table: &mut Table, listing: &Listing, heads: &[Head<'_>]) {
    table.schema.kinds.clear();
    let Some(mut gate) = Gate::new(table) else {
        return;
    };
    let mut typer = Typer::new(table);
    for head in heads {
        // The first pass names any fault.
        let _ = head.scan(table, |record: Record<'_>| {
            let (reader, leads) = typer.parse(record.bytes());
            let _ = gate.check(reader, leads, &Held::default());
            Ok(())
        });
    }
    let (mut kinds, mut waiting) = (BTreeMap::new(), vec![&gate.nodes[0]]);
    while let Some(node) = waiting.pop() {
        let is_it = |name: &String| is_same_name(name, &node.path);
        if node.rule == Rule::Open {
            // All the folders, or the Parquet files beside the text, say more than this sample.
            let is_known = table.folders.iter().any(|it| is_it(&it.name))
                || listing.stored_paths.iter().any(|it| is_it(&it.join(".")));
            let Some(kind) = is_known.then_some(None).or_else(|| kind_of(table, node)) else {
                continue;
            };
            // Spellings that differ only in case may become one column.
            let pinned = kinds.entry(node.path.to_lowercase()).or_insert(kind);
            *pinned = kind.filter(|_| *pinned == kind);
            if !matches!(kind, Some(ValueKind::Object | ValueKind::Array)) {
                continue;
            }
        }
        let inner = node.members.iter().map(|it| it.1).chain(node.element);
        waiting.extend(inner.map(|it| &gate.nodes[it]));
    }
    table.schema.kinds = kinds;
}

/// The kind that the values at `node` must have, if any. It gives nothing if the sample does not tell.
fn kind_of(table: &Table, node: &Node) -> Option<Option<ValueKind>> {
    use ValueKind::{LocalTime, Number, Object, String, UtcTime};
    let count = |kind| node.counts[Sign::Value(kind).index()];
    let (codes, is_json) = (
        node.counts[Sign::Code.index()],
        table.format == Format::Jsonl,
    );
    let all = KINDS.into_iter().map(count).sum::<u32>() + codes;
    let is_most = |count: u32| 2 * count >= all && all - count <= (all / ONE_IN).max(1);
    let usage = usage(table, &node.path);
    let times = if count(LocalTime) > count(UtcTime) {
        LocalTime
    } else {
        UtcTime
    };
    // Among equally many, strings come before the single values, which they can hold.
    let usual = KINDS.into_iter().max_by_key(|&it| count(it))?;
    let is_text_key = (table.keys.iter())
        .any(|it| it.key_type == KeyType::Text && is_at(table, &it.name, &node.path));
    Some(match usage {
        _ if is_text_key && (all > 0 || is_declared_key(table, &node.path)) => None,
        _ if all == 0 => return None,
        Some(KeyType::Number) => Some(Number),
        Some(KeyType::Timestamp) => Some(times),
        // A condition compares text that is a time as an instant.
        Some(KeyType::Text) if usual == Number => None,
        _ if codes > 0 || usual == Object && node.is_map() => None,
        _ if usual != String && is_most(count(usual)) => Some(usual),
        _ if is_json && is_most(count(String) + count(LocalTime) + count(UtcTime)) => Some(String),
        _ => None,
    })
}
