//! Which snapshots of a table may expire, by Iceberg's policy of retention. No branch or tag is ever removed.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::iter::successors;

use iceberg::spec::{MAIN_BRANCH, SnapshotRetention, TableMetadata};
use skysort_engine::Result;

use crate::snapshot;
use crate::taken::tag;

const LEAST_SNAPSHOTS: &str = "history.expire.min-snapshots-to-keep";

/// The snapshots from up to some time.
pub struct Retention {
    /// Those that nothing holds.
    pub expired: BTreeSet<i64>,
    /// The branches and tags that hold one of the others, apart from the current snapshot.
    pub held_by: Vec<String>,
    /// How many snapshots are from after that time, apart from the current one and those of the list of taken files.
    pub young: u64,
}

impl Retention {
    /// That of `table` at the time `now_ms`, for the snapshots from up to `cutoff_ms`.
    pub fn of(table: &TableMetadata, cutoff_ms: i64, now_ms: i64) -> Result<Self> {
        let old = table
            .snapshots()
            .filter(|it| it.timestamp_ms() <= cutoff_ms);
        let old = HashSet::<_>::from_iter(old.map(|it| it.snapshot_id()));
        let usual_count = table
            .properties()
            .get(LEAST_SNAPSHOTS)
            .and_then(|it| it.trim().parse().ok());
        let mut held = BTreeMap::from([(
            MAIN_BRANCH.to_owned(),
            Vec::from_iter(table.current_snapshot_id()),
        )]);
        for (name, reference) in snapshot::references(table)? {
            let (count, most_age_ms) = match reference.retention {
                SnapshotRetention::Branch {
                    min_snapshots_to_keep,
                    max_snapshot_age_ms,
                    ..
                } => (
                    min_snapshots_to_keep.or(usual_count).unwrap_or(1).max(1),
                    max_snapshot_age_ms,
                ),
                SnapshotRetention::Tag { .. } => (1, None),
            };
            let ancestors = successors(table.snapshot_by_id(reference.snapshot_id), |it| {
                table.snapshot_by_id(it.parent_snapshot_id()?)
            });
            let kept = (0..)
                .zip(ancestors.take(table.snapshots().len()))
                .filter(|(depth, it)| {
                    *depth < count
                        || most_age_ms.is_some_and(|most| now_ms - it.timestamp_ms() <= most)
                });
            held.entry(name)
                .or_default()
                .extend(kept.map(|it| it.1.snapshot_id()));
        }
        let is_past = |id: &i64| old.contains(id) && Some(*id) != table.current_snapshot_id();
        let holders = held
            .iter()
            .filter(|(name, ids)| *name != tag::NAME && ids.iter().any(is_past));
        let kept = HashSet::from_iter(held.values().flatten().copied());
        let lists = held.get(tag::NAME).map_or(&[][..], |it| it);
        let young = table.snapshots().map(|it| it.snapshot_id()).filter(|id| {
            !old.contains(id) && Some(*id) != table.current_snapshot_id() && !lists.contains(id)
        });
        Ok(Self {
            young: young.count() as u64,
            held_by: holders.map(|it| it.0.clone()).collect(),
            expired: old.difference(&kept).copied().collect(),
        })
    }
}
