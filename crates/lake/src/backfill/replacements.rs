//! The records of which files each `append --replace` has set out to put in a table.
//!
//! Each is stored before its sort and stays, whether or not that is committed. The list of taken files cannot tell
//! corrected files from faulty ones, and a later run must not take the rows of the former for the rows to replace.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use skysort_core::input::taken::{decode, encode};
use skysort_core::input::{Matcher, Roster};
use skysort_engine::Result;
use skysort_engine::spec::JobSpec;
use skysort_engine::store::{END, Object, READS_AT_ONCE, StoreError};
use skysort_engine::taken::fingerprint;
use uuid::Uuid;

use crate::batch::Batch;
use crate::objects::create;
use crate::rewrite::Unread;
use crate::session::Session;
use crate::taken::{Moment, urls};

const REPLACING: &str = "_skysort/replacing-";

#[derive(Serialize, Deserialize)]
pub struct Replacement {
    /// The id of its batch.
    pub batch: String,
    table: Option<Uuid>,
    pub condition: String,
    /// The files with the new rows.
    pub roster: Roster,
    /// The fingerprints of the URLs of the table's files with the old rows. A URL has the values of a partition, which
    /// must not outlast an erasure.
    outgoing: BTreeSet<String>,
    /// How far the list of taken files had come.
    pub moment: Moment,
}

impl Replacement {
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
        let record = encode(&Replacement {
            batch: batch.id.clone(),
            table: batch.table,
            condition,
            roster: Roster::clone(&batch.roster),
            outgoing: files.iter().map(|it| fingerprint(it.as_bytes())).collect(),
            moment: self.taken.moment(),
        });
        let name = format!("{REPLACING}{}.json.zst", batch.id);
        let is_sound = |it: &[u8]| decode::<Replacement>(it).is_ok();
        create(&self.batches.table, &name, record, is_sound).await
    }

    /// The table's replacements that have any files of this `choice`, each with only those.
    pub(super) async fn replacements(&self, choice: &Choice<'_>) -> Result<Vec<Replacement>> {
        let store = &self.batches.table;
        let read = async |record: Object| {
            let mut found: Replacement = match store.fetch(&record.path, 0..END, decode).await {
                // Its command died before it had stored it soundly, and so before its sort.
                Err(StoreError::Missing(_) | StoreError::Damaged(..)) => return Ok(None),
                found => found?,
            };
            let Roster { folder, files, .. } = &mut found.roster;
            files.retain(|it| choice.has(&format!("{folder}{}", it.path)));
            let is_own = found.table.is_none() || found.table == self.version.uuid();
            Result::<_>::Ok((is_own && !files.is_empty()).then_some(found))
        };
        let reads = stream::iter(store.objects(REPLACING).await?).map(read);
        let all: Vec<_> = reads.buffered(READS_AT_ONCE).try_collect().await?;
        let is_committed = |it: &Replacement| self.taken.list.batches.contains(&it.batch);
        let (mut committed, mut others): (Vec<_>, Vec<_>) =
            all.into_iter().flatten().partition(is_committed);
        // The rows of a committed one lie where its own condition says, whatever an earlier try has said.
        let placed = committed.iter().flat_map(|it| urls(&it.roster));
        let placed = BTreeSet::from_iter(placed.map(|it| it.0));
        for Roster { folder, files, .. } in others.iter_mut().map(|it| &mut it.roster) {
            files.retain(|it| !placed.contains(&format!("{folder}{}", it.path)));
        }
        committed.extend(others.into_iter().filter(|it| !it.roster.files.is_empty()));
        Ok(committed)
    }
}
