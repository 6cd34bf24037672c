//! Signs that a table's folder has had commits which its metadata lacks, as when it is being restored or moved.
//!
//! Every sort is open before it writes, and is closed only once it has been committed or marked as lost. So a finished
//! sort, or a list of taken files, that none of these accounts for belongs to a commit that is missing.

use std::collections::HashSet;
use std::time::Duration;

use skysort_core::input::taken::{List, decode};
use skysort_engine::Result;
use skysort_engine::result::MANIFEST;
use skysort_engine::store::{END, Object, Store, StoreError};

use crate::batch::{Batches, is_id};
use crate::catalog::Version;
use crate::checksums::CHECKSUMS;
use crate::commits;
use crate::objects::Objects;
use crate::snapshot::Reach;
use crate::taken::Taken;

const SNAPSHOTS: &str = "metadata/snap-";
const LISTS: &str = "_skysort/taken-";

/// The URL of an object that only a later version than this `version` can account for, if there is one up to
/// `most_age` old.
pub async fn find(
    objects: &Objects,
    version: &Version,
    most_age: Duration,
) -> Result<Option<String>> {
    let table = &version.metadata;
    let batches = Batches::of(objects, table)?;
    let recent = async |store: &Store, prefix| {
        let mut objects = store.objects(prefix).await?;
        objects.retain(|it| it.age.unwrap_or_default() <= most_age);
        Result::<_>::Ok(objects)
    };
    // A commit that only takes files out has no sort, and leaves nothing but its manifests.
    let is_later = |it: &Object| {
        let rest = it.path.split_once(&format!("{}-", table.uuid()));
        let number = rest.and_then(|it| it.1.split_once('-')?.0.parse::<i64>().ok());
        number > Some(table.last_sequence_number())
    };
    if let Some(list) = recent(&batches.table, SNAPSHOTS)
        .await?
        .into_iter()
        .find(is_later)
        && batches.open_ids().await?.is_empty()
    {
        return Ok(Some(batches.table.url(&list.path)));
    }
    let mut signs = Vec::new();
    for object in recent(&batches.data, "").await? {
        if let Some((id, name)) = object.path.split_once('/').filter(|it| is_id(it.0))
            && [MANIFEST, CHECKSUMS].contains(&name)
        {
            signs.push((id.to_owned(), batches.data.url(&object.path)));
        }
    }
    for object in recent(&batches.table, LISTS).await? {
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
