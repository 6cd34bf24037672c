//! The records of which files each `append --replace` has set out to put in a table.
//!
//! Each is stored before its sort and stays, whether or not that is committed. The list of taken files cannot tell
//! corrected files from faulty ones, and a later run must not take the rows of the former for the rows to replace.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use skysort_core::input::taken::{decode, encode};
use skysort_core::input::{Matcher, Roster};
use skysort_engine::Result;
use skysort_engine::spec::JobSpec;
use skysort_engine::store::{END, Object, READS_AT_ONCE, StoreError};
use skysort_engine::taken::fingerprint;
use skysort_tables::Matching;
use uuid::Uuid;

use super::scope::{Partitions, Scope};
use crate::batch::Batch;
use crate::objects::create;
use crate::rewrite::Unread;
use crate::session::Session;
use crate::snapshot;
use crate::taken::{Moment, urls};

pub const REPLACING: &str = "_skysort/replacing-";
/// How the name of a record ends, and that of one whose condition has been erased. The second is stored before the first is
/// deleted, and comes after it in a listing, so no reader misses both.
const WHOLE: &str = ".json.zst";
const ERASED: &str = ".past.json.zst";

#[derive(Clone, Serialize, Deserialize)]
pub struct Replacement {
    /// The id of its batch.
    pub batch: String,
    table: Option<Uuid>,
    #[serde(rename = "condition")]
    pub scope: Scope,
    /// The files with the new rows.
    pub roster: Roster,
    /// The fingerprints of the URLs of the table's files with the old rows. A URL has the values of a partition, which
    /// must not outlast an erasure.
    outgoing: BTreeSet<String>,
    /// How far the list of taken files had come.
    pub moment: Moment,
}

impl Replacement {
    fn name(&self) -> String {
        let end = self.scope.condition().map_or(ERASED, |_| WHOLE);
        format!("{REPLACING}{}{end}", self.batch)
    }

    /// Whether it was to take out the table's file at this `url`.
    pub fn takes_out(&self, url: &str) -> bool {
        self.outgoing.contains(&fingerprint(url.as_bytes()))
    }
}

/// The files that a command's INPUTs and patterns name, whether they are new, taken or gone.
pub struct Choice<'a> {
    inputs: &'a [String],
    matcher: Matcher,
}

impl<'a> Choice<'a> {
    pub fn of(asked: &'a JobSpec) -> Result<Self> {
        Ok(Self {
            inputs: &asked.source.inputs,
            matcher: asked.source.filter.matcher()?,
        })
    }

    pub fn has(&self, url: &str) -> bool {
        self.inputs.iter().any(|input| {
            let rest = url.strip_prefix(input.trim_end_matches('/'));
            let below = rest.and_then(|it| it.strip_prefix('/'));
            rest == Some("") || below.is_some_and(|it| self.matcher.selects(it))
        })
    }
}

impl Session<'_> {
    /// Stores the record of `batch`, if it is a replacement.
    pub async fn record_replacement(&self, batch: &Batch) -> Result<()> {
        let Some(Unread {
            condition, files, ..
        }) = batch.unread.clone()
        else {
            return Ok(());
        };
        let record = Replacement {
            batch: batch.id.clone(),
            table: batch.table,
            scope: Scope::Condition(condition),
            roster: Roster::clone(&batch.roster),
            outgoing: files.iter().map(|it| fingerprint(it.as_bytes())).collect(),
            moment: self.taken.moment(),
        };
        self.store_replacement(&record).await
    }

    async fn store_replacement(&self, record: &Replacement) -> Result<()> {
        let is_sound = |it: &[u8]| decode::<Replacement>(it).is_ok();
        create(
            &self.batches.table,
            &record.name(),
            encode(record),
            is_sound,
        )
        .await
    }

    /// The table's replacements.
    pub(super) async fn replacements(&self) -> Result<Vec<Replacement>> {
        let records = self.batches.table.objects(REPLACING).await?;
        self.read_replacements(records).await
    }

    /// Those of these `records` that are the table's.
    async fn read_replacements(&self, records: Vec<Object>) -> Result<Vec<Replacement>> {
        let store = &self.batches.table;
        let read = async |record: Object| {
            let name = &record.path;
            let found = match store.fetch(name, 0..END, decode::<Replacement>).await {
                Err(StoreError::Missing(_)) if !name.ends_with(ERASED) => {
                    (store.fetch(&name.replace(WHOLE, ERASED), 0..END, decode)).await
                }
                found => found,
            };
            match found {
                // Its command died before it had stored it soundly, and so before its sort.
                Err(StoreError::Missing(_) | StoreError::Damaged(..)) => Result::<_>::Ok(None),
                found => Ok(Some(found?)),
            }
        };
        let reads = stream::iter(records).map(read).buffered(READS_AT_ONCE);
        let all: Vec<_> = reads.try_collect().await?;
        let is_own = |it: &Replacement| it.table.is_none() || it.table == self.version.uuid();
        Ok(all.into_iter().flatten().filter(is_own).collect())
    }

    /// Takes the conditions out of the records of closed batches that have `least_age`, since one may name an erased value.
    pub async fn erase_conditions(&self, least_age: Duration) -> Result<()> {
        let (table, store) = (&self.version.metadata, &self.batches.table);
        let mut due = store.objects(REPLACING).await?;
        due.retain(|it| !it.path.ends_with(ERASED) && it.age.unwrap_or_default() >= least_age);
        let mut due = self.read_replacements(due).await?;
        if due.is_empty() {
            return Ok(());
        }
        let open = self.batches.open_ids().await?;
        due.retain(|it| !open.contains(&it.batch));
        let (selectors, ids) = super::selectors(table, &due);
        // A rollback can bring back the rows of any snapshot.
        let contents = snapshot::all_contents_with(&self.objects, table, &ids).await?;
        let taken = self.taken.all(&self.objects).await?;
        for (mut record, selector) in due.into_iter().zip(selectors) {
            let (Some(condition), name) = (record.scope.condition(), record.name()) else {
                continue;
            };
            // The rows of a file that is still to be taken may go to a partition that has none yet.
            let is_placed = urls(&record.roster).all(|it| taken.contains_key(&it.0));
            let partitions = selector.filter(|_| is_placed).map(|mut selector| {
                let files = snapshot::entries(&contents).filter(|it| it.is_data);
                Partitions::of(
                    table,
                    files.filter(|it| selector.matching(it) != Matching::None),
                )
            });
            record.scope = Scope::erased(condition, partitions);
            self.store_replacement(&record).await?;
            store.delete(&[name]).await?;
        }
        Ok(())
    }

    /// Those of `all` replacements that have any files of this `choice`, each with only those.
    pub(super) fn chosen(&self, all: &[Replacement], choice: &Choice<'_>) -> Vec<Replacement> {
        let mut all = all.to_vec();
        for Roster { folder, files, .. } in all.iter_mut().map(|it| &mut it.roster) {
            files.retain(|it| choice.has(&format!("{folder}{}", it.path)));
        }
        let is_committed = |it: &Replacement| self.taken.list.batches.contains(&it.batch);
        let (mut committed, mut others): (Vec<_>, Vec<_>) = all.into_iter().partition(is_committed);
        // The rows of a committed one lie where its own condition says, whatever an earlier try has said.
        let placed = committed.iter().flat_map(|it| urls(&it.roster));
        let placed = BTreeSet::from_iter(placed.map(|it| it.0));
        for Roster { folder, files, .. } in others.iter_mut().map(|it| &mut it.roster) {
            files.retain(|it| !placed.contains(&format!("{folder}{}", it.path)));
        }
        committed.extend(others);
        committed.retain(|it| !it.roster.files.is_empty());
        committed
    }
}
