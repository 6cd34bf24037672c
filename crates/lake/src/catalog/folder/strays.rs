//! Signs that a table's folder has had commits which its metadata lacks, as when it is being restored or moved.
//!
//! Every sort is open before it writes, and is closed only once it has been committed or marked as lost. So a finished
//! sort, or a list of taken files, that none of these accounts for belongs to a commit that is missing.

use std::collections::HashSet;

use skysort_core::input::taken::{List, decode};
use skysort_engine::Result;
use skysort_engine::result::MANIFEST;
use skysort_engine::store::{END, StoreError};

use crate::batch::{Batches, is_id};
use crate::catalog::Version;
use crate::checksums::CHECKSUMS;
use crate::commits;
use crate::objects::Objects;
use crate::snapshot::Reach;
use crate::taken::Taken;

const LISTS: &str = "_skysort/taken-";

/// The URL of an object that only a later version than this `version` can account for, if there is one.
pub async fn find(objects: &Objects, version: &Version) -> Result<Option<String>> {
    let table = &version.metadata;
    let batches = Batches::of(objects, table)?;
    let mut signs = Vec::new();
    for object in batches.data.objects("").await? {
        if let Some((id, MANIFEST | CHECKSUMS)) =
            object.path.split_once('/').filter(|it| is_id(it.0))
        {
            signs.push((id.to_owned(), batches.data.url(&object.path)));
        }
    }
    for object in batches.table.objects(LISTS).await? {
        match batches
            .table
            .fetch(&object.path, 0..END, decode::<List>)
            .await
        {
            // A volume has such a name too.
            Err(StoreError::Missing(_) | StoreError::Damaged(..)) => {}
            list => {
                let mut list = list?;
                let has_files = !list.latest.is_empty() || !list.volumes.is_empty();
                let last = list.batches.pop().filter(|_| has_files);
                signs.extend(last.map(|it| (it, batches.table.url(&object.path))));
            }
        }
    }
    // With its own list lost, the table cannot tell its appends from others.
    if signs.is_empty() || Taken::in_place_of_lost(objects, version).await?.is_some() {
        return Ok(None);
    }
    let mut known = batches.open_ids().await?;
    known.extend(Taken::of(objects, version).await?.list.batches);
    let reach = Reach::of_table(objects, table).await?;
    let files = reach.files.iter().chain(&reach.removed);
    let listed = HashSet::<_>::from_iter(files.flat_map(|it| it.split('/')).filter(|it| is_id(it)));
    for (id, url) in signs {
        let is_known =
            known.contains(&id) || listed.contains(&*id) || commits::has_batch(table, &id);
        if !is_known && batches.lost_mark(&id).await?.is_none() {
            return Ok(Some(url));
        }
    }
    Ok(None)
}
