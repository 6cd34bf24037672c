//! Refusing a change of the name mapping that would change what an imported file reads.
//!
//! A table has one mapping for all its snapshots. So a name may get a field id, or another one, only if no file without
//! ids has a column of that name, in any snapshot that a reader, a tag, a branch or a rollback can still reach.

use std::collections::{HashMap, HashSet};

use futures::{StreamExt, TryStreamExt, stream};
use iceberg::spec::TableMetadata;
use skysort_core::input::is_part;
use skysort_core::word;
use skysort_engine::store::READS_AT_ONCE;
use skysort_engine::{ErrorKind, Result};

use super::ids;
use crate::manifest::Entry;
use crate::objects::{Objects, damaged};
use crate::taken::tag;
use crate::{settings, snapshot};

/// The names that a mapping has for the parts of lists and maps, which Parquet's writers each spell in their own way.
const INNER: [&str; 3] = ["element", "key", "value"];

/// The id of a field's parent, or 0, then one of its names, and its own id.
type Mapped = (i32, String, i32);

/// Fails if the name mapping of the `next` version of `table` gives another field id to a column of an imported file.
pub async fn check(objects: &Objects, table: &TableMetadata, next: &TableMetadata) -> Result<()> {
    let (before, mapping) = (HashSet::<_>::from_iter(ids(table)), ids(next));
    if mapping.iter().all(|it| before.contains(it)) {
        return Ok(());
    }
    let read =
        async |(url, bytes): (String, u64)| match objects.paths_without_ids(&url, bytes).await {
            // No reader gets anything from an old snapshot's file that is gone.
            Err(_) if !objects.has(&url).await? => Ok((url, Vec::new())),
            paths => Result::<_>::Ok((url, paths?)),
        };
    let mut files = stream::iter(others_files(objects, table).await?)
        .map(read)
        .buffer_unordered(READS_AT_ONCE);
    while let Some((url, paths)) = files.try_next().await? {
        let mut reached = paths.iter().flat_map(|it| along(&mapping, it));
        let Some((.., id)) = reached.find(|it| !before.contains(it)) else {
            continue;
        };
        let name = (next.current_schema().name_by_field_id(*id)).unwrap_or_default();
        let is_new = table.current_schema().field_by_name(name).is_none();
        let effect = match is_new {
            true => "appear in the old rows, perhaps with another type",
            false => "be null in older snapshots and tags",
        };
        // No option names a field inside a list or a map.
        let other_way = match is_new && name.split('.').all(|it| !INNER.contains(&it)) {
            true => format!(". Or pass --drop {}", word!("{name}")),
            false => String::new(),
        };
        return Err(ErrorKind::Output.error(format!(
            "the imported file {url} has `{name}` with no field id, so after this change its values would {effect}. First \
             rewrite such files with a plain `skysort compact`, and remove the snapshots that have them with `skysort \
             expire --older-than 0s`, which keeps those of branches and tags{other_way}"
        )));
    }
    Ok(())
}

/// The entries of `mapping` that a reader may use for the leaf of a file that has this `path`.
fn along<'a>(mapping: &'a [Mapped], path: &[String]) -> Vec<&'a Mapped> {
    let (mut used, mut parents) = (Vec::new(), vec![0]);
    for name in path {
        let within = |it: &&Mapped| parents.contains(&it.0);
        let mut found = Vec::from_iter(mapping.iter().filter(within).filter(|it| it.1 == *name));
        if found.is_empty() {
            // Any other name inside a list or a map may be that of a wrapper, or of one of its parts.
            let is_inner = |it: &&Mapped| it.0 != 0 && INNER.contains(&&*it.1);
            found.extend(mapping.iter().filter(within).filter(is_inner));
            parents.retain(|_| !found.is_empty());
        } else {
            parents.clear();
        }
        parents.extend(found.iter().map(|it| it.2));
        used.extend(found);
    }
    used
}

/// The size of each Parquet data file in any snapshot of `table`, by its URL, unless a sort wrote it for that table.
async fn others_files(objects: &Objects, table: &TableMetadata) -> Result<HashMap<String, u64>> {
    let of_taken = table.snapshot_for_ref(tag::NAME);
    let lists = Vec::from_iter(
        (table.snapshots().filter(|&it| Some(it) != of_taken))
            .map(|it| it.manifest_list().to_owned()),
    );
    let read_list = async |url: String| snapshot::parse_list(&url, &objects.read(&url).await?);
    let mut lists = stream::iter(lists).map(read_list).buffered(READS_AT_ONCE);
    let mut manifests = HashMap::new();
    while let Some(listed) = lists.try_next().await? {
        manifests.extend(listed.into_iter().map(|it| (it.manifest_path.clone(), it)));
    }
    let data = settings::data_folder(table);
    let read = async |(url, manifest): (String, _)| {
        let entries = Entry::all_in(&objects.read(&url).await?, &manifest, table, &[]);
        let is_own =
            |path: &str| path.starts_with(&data) && path.rsplit('/').next().is_some_and(is_part);
        let files = (entries.map_err(|it| damaged(&url, it))?.into_iter())
            .filter(|it| it.is_data && it.rows > 0 && it.format == "parquet" && !is_own(&it.path));
        Result::<_>::Ok(HashMap::from_iter(files.map(|it| (it.path, it.bytes))))
    };
    let reads = stream::iter(manifests).map(read);
    reads.buffer_unordered(READS_AT_ONCE).try_concat().await
}
