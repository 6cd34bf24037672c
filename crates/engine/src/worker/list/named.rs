//! INPUTs that are single files, and other files that lie apart from their manifests.

use std::collections::BTreeMap;
use std::iter::successors;
use std::path::{Path, PathBuf};

use skysort_core::formats::manifest::Manifest;
use skysort_core::input::{
    InputFile, Refusal, Results, Roster, is_bookkeeping, is_named_as_file, is_part,
};
use skysort_core::names::{Generation, MANIFEST, RECORDS, split_partition};
use skysort_core::records::Layout;

use super::{SurveyError, earlier};
use crate::store::{Location, Query, Store, StoreError, Stores, optional};

/// As many links as Linux follows in a row.
const MOST_LINKS: usize = 40;

/// The file at `location`, if that is not a folder. It is input even if its name is hidden.
/// An empty one that `is_alone` would make an empty result, so its name is not enough to go by.
pub(super) async fn file(
    stores: &Stores,
    location: &Location,
    is_alone: bool,
) -> Result<Option<Roster>, SurveyError> {
    let found = find(stores, location).await?;
    let url = location.to_string();
    let name = url.trim_end_matches('/').rsplit('/').next();
    let is_empty = found.as_ref().is_some_and(|it| it.files[0].bytes == 0);
    if name.is_some_and(is_bookkeeping) && !is_empty {
        return Err(Refusal::Bookkeeping(url).into());
    }
    let is_file = !is_alone && (is_named_as_file(&url) || name.is_some_and(is_bookkeeping));
    if is_empty && !is_file && stores.open(location).hides_below_objects() {
        return Err(Refusal::NamedMarker(url).into());
    }
    Ok(found)
}

async fn find(stores: &Stores, location: &Location) -> Result<Option<Roster>, SurveyError> {
    let Some((folder, name)) = location.as_file() else {
        return Ok(None);
    };
    let store = stores.open(&folder);
    let Some(head) = store.head_surely(name).await? else {
        return Ok(None);
    };
    if location.is_s3() {
        match has_files(&stores.open(location)).await {
            // Some tools mark a folder with an empty object of its name.
            Ok(true) if head.bytes == 0 => return Ok(None),
            Ok(true) => return Err(Refusal::FileAndFolder(location.to_string()).into()),
            Ok(false) => {}
            // The right to read an object that is no such marker is all that a sort may ask for.
            Err(StoreError::Refused(..)) if head.bytes > 0 => {}
            Err(error) => return Err(error.into()),
        }
    }
    let crc = head.crc.or(head.composite.map(|composite| composite.crc));
    let file = InputFile {
        class: head.class,
        crc: crc.map(|crc| crc.kind),
        ..InputFile::new(name, head.bytes, head.etag)
    };
    Ok(Some(Roster {
        folder: store.url(""),
        files: vec![file],
        ..Roster::default()
    }))
}

/// Whether `folder` holds more than its own marker.
async fn has_files(folder: &Store) -> Result<bool, StoreError> {
    let query = Query {
        limit: Some(2),
        ..Query::default()
    };
    let mut token = None;
    loop {
        let page = folder.list_page(&query, token.as_deref()).await?;
        let has_files = page.objects.iter().any(|object| !object.path.is_empty());
        token = page.next;
        if has_files || token.is_none() {
            return Ok(has_files);
        }
    }
}

/// Holds the parts that are named in `rosters`, and the links to parts, against the manifests beside
/// those parts. Each roster comes with its INPUT, and whether that is a file.
pub(super) async fn check_parts<'a>(
    stores: &Stores,
    rosters: Vec<(&'a Location, bool, &'a mut Roster)>,
    layout: &Layout,
) -> Result<Results, SurveyError> {
    let mut folders = BTreeMap::<_, (Store, Vec<_>)>::new();
    let mut holds_result = BTreeMap::new();
    for (location, is_file, Roster { folder, files, .. }) in rosters {
        let is_loose =
            |file: &InputFile| file.proof.is_none() && is_part(split_partition(&file.path).1);
        let above = match files.iter().any(is_loose) {
            true => result_above(stores, location, &mut holds_result).await?,
            false => None,
        };
        for file in files.iter_mut().filter(|file| file.proof.is_none()) {
            if let Some(store) = above.as_ref().filter(|_| is_loose(file))
                && let Some(name) = format!("{folder}{}", file.path).strip_prefix(&store.url(""))
            {
                let (_, parts) =
                    (folders.entry(store.url(""))).or_insert_with(|| (store.clone(), Vec::new()));
                parts.push((name.to_owned(), folder.as_str(), file));
                continue;
            }
            let path = location.path().map(|_| Path::new(folder).join(&file.path));
            let target = path.and_then(part_behind);
            let part = target.as_ref().or(is_file.then_some(location));
            let Some((home, name)) = part.and_then(Location::as_file).filter(|it| is_part(it.1))
            else {
                continue;
            };
            let entry = folders.entry(home.to_string());
            let (_, parts) = entry.or_insert_with(|| (stores.open(&home), Vec::new()));
            parts.push((name.to_owned(), folder.as_str(), file));
        }
    }
    let mut results = Results::default();
    for (store, parts) in folders.into_values() {
        if let Some(manifest) = readable_manifest_in(&store).await? {
            results.name_parts(parts, manifest, layout)?;
        }
    }
    Ok(results)
}

/// The partitioned result of which `location` is a folder or a file. `known` says of some folders whether they hold one.
async fn result_above(
    stores: &Stores,
    location: &Location,
    known: &mut BTreeMap<String, bool>,
) -> Result<Option<Store>, SurveyError> {
    let own = stores.open(location).url("");
    for store in
        Vec::from_iter(successors(location.parent(), Location::parent).map(|it| stores.open(&it)))
    {
        let url = store.url("");
        let below = own.strip_prefix(&url).unwrap_or_default();
        if split_partition(below).0.is_empty() {
            match is_part(below.trim_end_matches('/')) {
                true => continue,
                false => break,
            }
        }
        if !known.contains_key(&url) {
            let manifest = readable_manifest_in(&store).await?;
            known.insert(
                url.clone(),
                manifest.is_some_and(|it| it.form.partitioned().is_some()),
            );
        }
        if known[&url] {
            return Ok(Some(store));
        }
    }
    Ok(None)
}

/// [`manifest_in`], if it may be read. Whoever may read only a part has a file like any other.
async fn readable_manifest_in(folder: &Store) -> Result<Option<Manifest>, SurveyError> {
    match manifest_in(folder).await {
        Err(SurveyError::Store(StoreError::Refused(..))) => Ok(None),
        other => other,
    }
}

/// The part that `path` leads to, if it is a link to one. A part may be a link itself, so that is
/// the first on the way that lies beside a manifest, or else the last.
fn part_behind(path: PathBuf) -> Option<Location> {
    let follow = |link: &PathBuf| Some(link.parent()?.join(link.read_link().ok()?));
    let way = successors(path.is_symlink().then_some(path), follow).take(MOST_LINKS);
    let is_named = |path: &PathBuf| {
        path.file_name()
            .and_then(|it| it.to_str())
            .is_some_and(is_part)
    };
    let parts: Vec<_> = way.filter(is_named).collect();
    let own = parts.iter().find(|it| it.with_file_name(MANIFEST).exists());
    own.or(parts.last())?.to_str()?.parse().ok()
}

/// The manifest in `folder`. It is refused if it has a job and none.
async fn manifest_in(folder: &Store) -> Result<Option<Manifest>, SurveyError> {
    let manifest = optional(earlier::manifest(folder, "").await)?;
    if manifest.is_none() {
        let records = folder.objects(RECORDS).await?;
        if records
            .iter()
            .any(|it| Generation::of_job(&it.path).is_some())
        {
            return Err(Refusal::Unfinished(folder.url("")).into());
        }
    }
    Ok(manifest)
}
