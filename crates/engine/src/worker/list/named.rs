//! INPUTs that are single files, and other files that lie apart from their manifests.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;
use std::path::PathBuf;

use skysort_core::formats::manifest::Manifest;
use skysort_core::input::{
    InputFile, KeyRange, Matcher, Refusal, Results, Roster, is_bookkeeping, is_named_as_file,
    is_part,
};
use skysort_core::names::{Generation, JobId, MANIFEST, RECORDS, Series, split_partition};
use skysort_core::records::Layout;

use super::{SurveyError, links};
use crate::fate::trusted_manifest;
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

/// Holds the parts that are named in `rosters`, the folders of partitions, and the links to either, against
/// the manifests of their results. Each roster comes with its INPUT, and whether that is a file. Those of
/// folders have the files with these `names` that the `matcher` selects.
pub(super) async fn check_parts<'a>(
    stores: &Stores,
    rosters: Vec<(&'a Location, bool, &'a mut Roster)>,
    (names, matcher): (&KeyRange, &Matcher),
    layout: &Layout,
) -> Result<Results, SurveyError> {
    let mut homes = Homes::new(stores);
    let mut parts = BTreeMap::<_, Vec<_>>::new();
    for (location, is_file, Roster { folder, files, .. }) in rosters {
        // The names in the manifests of what lies below each way into a result.
        let mut ways = BTreeMap::<_, BTreeSet<_>>::new();
        // No part leads to the manifest of a linked partition that has lost them all.
        let mut bare = BTreeSet::from_iter(links::to_folders(location, matcher));
        for path in files.iter().map(|it| &it.path) {
            path.match_indices('/')
                .for_each(|(end, _)| drop(bare.take(&path[..end])));
        }
        for link in bare {
            let path = format!("{link}/{}", Series::Parts.name(JobId([0; 6]), 0));
            if let Ok(part) = format!("{folder}{path}").parse()
                // Other tools write manifests too.
                && let Ok(Some((home, name))) = homes.of(&part, false).await
                && let Some(way) = way_in(location, &path, &name)
            {
                ways.entry((home, way)).or_default();
            }
        }
        for file in files.iter_mut().filter(|file| file.proof.is_none()) {
            let url = format!("{folder}{}", file.path);
            let target = location
                .path()
                .and_then(|_| part_behind(url.clone().into()));
            let is_alone = is_file || target.is_some();
            let is_named = is_part(url.rsplit('/').next().unwrap_or_default());
            let Some(part) = target.or_else(|| is_named.then(|| url.parse().ok())?) else {
                continue;
            };
            let Some((home, name)) = homes.of(&part, is_alone).await? else {
                continue;
            };
            if !is_alone && let Some(way) = way_in(location, &file.path, &name) {
                ways.entry((home.clone(), way))
                    .or_default()
                    .insert(name.clone());
            }
            parts
                .entry(home)
                .or_default()
                .push((name, folder.as_str(), file));
        }
        for ((home, (here, there)), found) in ways {
            let listed = homes.manifests[&home].iter().flat_map(|it| &it.files);
            let missing = listed.filter(|it| !found.contains(&it.path));
            let mut missing =
                missing.filter_map(|it| Some(here.clone() + it.path.strip_prefix(&there)?));
            if let Some(path) = missing.find(|it| names.covers(it) && matcher.selects(it)) {
                return Err(Refusal::MissingPart(format!("{folder}{path}")).into());
            }
        }
    }
    let mut results = Results::default();
    for (home, parts) in parts {
        if let Some(manifest) = homes.manifests.remove(&home).flatten() {
            results.name_parts(parts, manifest, layout)?;
        }
    }
    Ok(results)
}

/// The folder under `input` and the folder of a result which are one, given the `path` of a part under the
/// former and its `name` in the latter. That is the last link on the way, or else `input` itself.
fn way_in(input: &Location, path: &str, name: &str) -> Option<(String, String)> {
    let is_link = |end: &usize| {
        input
            .path()
            .is_some_and(|it| it.join(&path[..*end]).is_symlink())
    };
    let link = path.rmatch_indices('/').map(|it| it.0).find(is_link);
    let (here, rest) = path.split_at(link.map_or(0, |end| end + 1));
    Some((here.to_owned(), name.strip_suffix(rest)?.to_owned()))
}

/// The folders that have been looked into for the manifests of parts.
struct Homes<'a> {
    stores: &'a Stores,
    /// By their URLs.
    manifests: BTreeMap<String, Option<Manifest>>,
}

impl<'a> Homes<'a> {
    fn new(stores: &'a Stores) -> Self {
        Self {
            stores,
            manifests: BTreeMap::new(),
        }
    }

    /// The URL of the result that `part` lies in, and its name there. The listing of a folder has shown
    /// any manifest beside a part, unless that `is_alone`.
    async fn of(
        &mut self,
        part: &Location,
        is_alone: bool,
    ) -> Result<Option<(String, String)>, SurveyError> {
        for part in [Some(part.clone()), in_real_folder(part)]
            .into_iter()
            .flatten()
        {
            let url = part.to_string();
            for folder in Vec::from_iter(successors(part.parent(), Location::parent)) {
                let store = self.stores.open(&folder);
                let home = store.url("");
                let name = url.strip_prefix(&home).unwrap_or_default();
                let (partition, file) = split_partition(name);
                if !is_part(file) {
                    break;
                }
                if partition.is_empty() && !is_alone {
                    continue;
                }
                if !self.manifests.contains_key(&home) {
                    self.manifests
                        .insert(home.clone(), readable_manifest_in(&store).await?);
                }
                let fits = |it: &Manifest| partition.is_empty() || it.form.partitioned().is_some();
                if self.manifests[&home].as_ref().is_some_and(fits) {
                    return Ok(Some((home, name.to_owned())));
                }
            }
        }
        Ok(None)
    }
}

/// The local `file`, by a name with no link among its folders.
fn in_real_folder(file: &Location) -> Option<Location> {
    let path = file.path()?;
    let real = path.parent()?.canonicalize().ok()?.join(path.file_name()?);
    real.to_str()?.parse().ok()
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

/// The manifest in `folder`. It is refused if it has the records of a job, and none.
async fn manifest_in(folder: &Store) -> Result<Option<Manifest>, SurveyError> {
    let manifest = optional(trusted_manifest(folder, "").await)?;
    if manifest.is_none() {
        let records = folder.objects(RECORDS).await?;
        if records
            .iter()
            .any(|it| Generation::of_record(&it.path).is_some())
        {
            return Err(Refusal::Unfinished(folder.url("")).into());
        }
    }
    Ok(manifest)
}
