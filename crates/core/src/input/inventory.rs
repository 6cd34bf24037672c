//! Deciding what becomes of each file under an INPUT: it is sorted, skipped, or the reason for a
//! refusal.
//!
//! - A file that the user's patterns leave out does not count at all. They take all of a result or
//!   none of it, and do not apply to the parts of an INPUT that is itself a result.
//! - A file is skipped if a name in its path starts with `_` or `.`, or if it is a folder marker.
//! - A folder at any depth that holds a result must hold exactly the parts that its manifest lists.
//!   The manifest and the job's records are skysort's own, and are not reported as skipped.
//! - Every other file is sorted, beside a result or not.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use serde::{Deserialize, Serialize};

use super::file::{folders, split_name};
use super::results::check_record_size;
use super::{
    InputFile, KeyRange, Matcher, Refusal, Results, Roster, StorageClass, is_hidden, is_part,
};
use crate::facts::Rejected;
use crate::formats::manifest::{File, Manifest};
use crate::names::{
    Generation, MANIFEST, MANIFEST_INDEX, RECORDS, WORK, split_partition, without_extension,
};
use crate::records::Layout;
use crate::table::is_same_name;

/// Stands for the name of any part, without its extension.
const ANY_PART: &str = "part-000000000000-00000000";

/// The files under an INPUT that hold bytes and are not sorted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Skipped {
    /// The first [`MOST_NAMES`](Self::MOST_NAMES) of them.
    pub names: Vec<String>,
    /// How many there are.
    pub count: u64,
}

impl Skipped {
    /// Some writers leave a hidden file beside each of a million, so not all can be named.
    pub const MOST_NAMES: usize = 1000;

    pub(super) fn add(&mut self, name: String) {
        self.count += 1;
        if self.names.len() < Self::MOST_NAMES {
            self.names.push(name);
        }
    }

    /// Leaves out the named ones that are sorted after all.
    pub fn remove(&mut self, is_sorted: impl Fn(&str) -> bool) {
        self.count -= self.names.extract_if(.., |name| is_sorted(name)).count() as u64;
    }
}

/// All the files under an INPUT, or in a stretch of one.
#[derive(Debug)]
pub struct Inventory<'a> {
    /// The URL of their folder.
    folder: String,
    /// In bytewise order.
    all: Vec<InputFile>,
    /// The names that it decides about. Any others are only signs of results.
    names: &'a KeyRange,
    matcher: &'a mut Matcher,
    /// The folders whose manifests have been checked.
    results: BTreeSet<String>,
    manifests: Results,
    /// What the paths of its own parts start with, if the INPUT is itself a result.
    own_prefix: Option<String>,
}

/// Why a folder may hold a result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traces {
    /// It has a file named as a manifest, which may be another tool's.
    pub manifest: bool,
    /// It has the record of a job, or parts and anything else that a job keeps beside them.
    pub job: bool,
    /// It has a file named as a part.
    pub part: bool,
}

impl<'a> Inventory<'a> {
    /// `all` the files under `folder` that have or bear on these `names`, in bytewise order.
    pub fn new(
        folder: String,
        all: Vec<InputFile>,
        names: &'a KeyRange,
        matcher: &'a mut Matcher,
    ) -> Self {
        Self {
            folder,
            all,
            names,
            matcher,
            results: BTreeSet::new(),
            manifests: Results::default(),
            own_prefix: None,
        }
    }

    /// The folders that have a manifest or the record of a job: the INPUT itself, and those at any
    /// depth below it unless the patterns leave out all their parts.
    pub fn possible_results(&self) -> BTreeMap<String, Traces> {
        let mut found = BTreeMap::<&str, Traces>::new();
        let (mut wanted, mut remains) = (BTreeSet::new(), BTreeSet::new());
        let mut extensions = BTreeMap::new();
        for file in &self.all {
            let (folder, name) = split_name(&file.path);
            if name == MANIFEST {
                found.entry(folder).or_default().manifest = true;
            } else if is_part(name) {
                let is_wanted = self.matcher.selects(&file.path);
                for folder in successors(Some(folder), |it| above_partition(it)) {
                    found.entry(folder).or_default().part = true;
                    extensions.insert(folder, &name[without_extension(name).map_or(0, str::len)..]);
                    wanted.extend(is_wanted.then_some(folder));
                }
            } else if let Some(output) = job_folder(&file.path) {
                found.entry(output).or_default().job = true;
            } else {
                remains.extend(folder_of_remnant(&file.path));
            }
        }
        for (folder, traces) in &mut found {
            traces.job |= traces.part && remains.contains(folder);
        }
        found
            .into_iter()
            .filter(|(folder, traces)| (traces.manifest || traces.job) && !is_hidden(folder))
            .filter(|(folder, traces)| {
                folder.is_empty()
                    || wanted.contains(folder)
                    // Its parts may be the very thing that is missing.
                    || !traces.part && self.may_select_part(folder)
                    || extensions.get(folder).is_some_and(|it| self.selects_part(folder, it))
            })
            .map(|(folder, traces)| (folder.to_owned(), traces))
            .collect()
    }

    /// Whether the patterns choose a part in `folder` of any format.
    fn may_select_part(&self, folder: &str) -> bool {
        let formats = ["dat", "txt", "csv", "tsv", "jsonl", "parquet"];
        let extensions = formats.map(|it| ["", ".gz", ".zst"].map(|end| format!(".{it}{end}")));
        (extensions.as_flattened().iter()).any(|extension| self.selects_part(folder, extension))
    }

    fn selects_part(&self, folder: &str, extension: &str) -> bool {
        self.matcher
            .selects(&format!("{folder}{ANY_PART}{extension}"))
    }

    /// Checks that `folder` holds the parts of its `manifest` and no others, as records of
    /// `layout`'s size, and that the patterns do not divide them. Each part then has its proof, and
    /// compressed ones stand for their records.
    pub fn add_result(
        &mut self,
        folder: &str,
        manifest: Manifest,
        layout: &Layout,
    ) -> Result<(), Refusal> {
        let url = format!("{}{folder}", self.folder);
        let is_wanted = |file: &File| self.matcher.selects(&format!("{folder}{}", file.path));
        let parts_here = || {
            let prefix = format!("{folder}{}", manifest.form.prefix(None));
            let start = self.all.partition_point(|file| file.path < prefix);
            let files = self.all[start..].iter();
            files
                .take_while(move |file| file.path.starts_with(&prefix))
                .filter(|file| is_part(split_partition(&file.path[folder.len()..]).1))
        };
        let is_left_out = !(folder.is_empty()
            || manifest.files.is_empty()
            || manifest.files.iter().any(is_wanted)
            || parts_here().any(|file| self.matcher.selects(&file.path)));
        if is_left_out {
            return Ok(());
        }
        check_record_size(&url, &manifest, layout)?;
        let paths = Vec::from_iter(
            manifest
                .files
                .iter()
                .map(|it| format!("{folder}{}", it.path)),
        );
        let own = (manifest.files.iter().zip(&paths)).filter(|(_, path)| self.names.covers(path));
        let find = |(listed, _)| Ok((listed, find_part(&self.folder, folder, listed, &self.all)?));
        let own = own.map(find).collect::<Result<Vec<_>, Refusal>>()?;
        let parts = Vec::from_iter(paths.iter().map(String::as_str));
        let stray = parts_here()
            .map(|file| &file.path[folder.len()..])
            .find(|name| manifest.file(name).is_none());
        if let Some(name) = stray {
            return Err(Refusal::Uncommitted {
                folder: url,
                name: name.to_owned(),
            });
        }
        let selects = |part: &&str| self.matcher.selects(part);
        if folder.is_empty() {
            self.matcher.pass_over(&url, &parts);
            self.own_prefix = Some(manifest.form.prefix(None));
        } else if parts.iter().any(selects) && !parts.iter().all(selects) {
            return Err(Refusal::PartOfResult(url));
        }
        for (listed, at) in own {
            self.all[at].take_as_part(&manifest, listed, layout);
        }
        self.results.insert(folder.to_owned());
        self.manifests.add(manifest);
        Ok(())
    }

    /// Whether the INPUT is itself a result. Every result must have been added.
    pub fn is_result(&self) -> bool {
        self.results.contains("")
    }

    /// The files to sort, in order, and the others, with the refusal that is due if no file counts.
    /// Every result must have been added.
    pub fn divide(self) -> (Roster, Option<Refusal>) {
        let is_result = self.is_result();
        let mut skipped = Skipped::default();
        let mut is_filtered = false;
        let mut example = None;
        let mut files = self.all;
        files.retain(|file| self.names.covers(&file.path));
        files.retain(|file| {
            let path = &file.path;
            if split_name(path).1.is_empty() || is_hidden(path) {
                example.get_or_insert_with(|| format!("{}{path}", self.folder));
                if file.bytes > 0
                    && self.matcher.selects(path)
                    && !is_record_of_result(&self.results, path)
                {
                    skipped.add(path.clone());
                }
                return false;
            }
            let is_own = (self.own_prefix.as_ref()).is_some_and(|it| path.starts_with(it));
            let counts = is_own && is_part(split_partition(path).1) || self.matcher.offer(path);
            is_filtered |= !counts;
            counts
        });
        let folder = self.folder.clone();
        let lack = match example {
            _ if !files.is_empty() => None,
            _ if is_filtered && !is_result => Some(Refusal::Emptied(folder)),
            // The result of an empty input has no files, and is an empty input itself.
            _ if !self.results.is_empty() => None,
            Some(example) => Some(Refusal::OnlySkipped { folder, example }),
            None => Some(Refusal::Absent(folder)),
        };
        let roster = Roster {
            folder: self.folder,
            files,
            skipped,
            results: self.manifests,
        };
        (roster, lack)
    }
}

/// Refuses `files` in `root` if some are in a folder `_name=value/`, and others have no such column
/// from a folder or as parts of `results`. That folder may have been named so to hide it.
pub(super) fn check_partitions(
    root: &str,
    files: &[InputFile],
    results: &Results,
) -> Result<(), Refusal> {
    fn columns(path: &str) -> impl Iterator<Item = (&str, &str)> {
        folders(path).filter_map(|folder| {
            let name = split_name(folder.strip_suffix('/')?).1.split_once('=')?.0;
            Some((name, folder))
        })
    }
    let files = || files.iter().filter(|file| file.bytes > 0);
    let mut doubted = BTreeSet::new();
    for (name, folder) in files().flat_map(|file| columns(&file.path)) {
        if !name.starts_with('_') || !doubted.insert(name) {
            continue;
        }
        let is_it = |other: &str| is_same_name(other, name);
        let is_in_result = |manifest: &Manifest| {
            let noted = manifest.form.table().into_iter().flat_map(|it| &it.folders);
            let mut names =
                (noted.map(|it| &it.name)).chain(manifest.schema.iter().map(|it| &it.name));
            names.any(|it| is_it(it))
        };
        let has_column = |file: &InputFile| {
            columns(&file.path).any(|it| is_it(it.0)) || results.of(file).is_some_and(is_in_result)
        };
        if let Some(beside) = files().find(|file| !has_column(file)) {
            return Err(Refusal::MayBeHidden {
                folder: format!("{root}{folder}"),
                beside: format!("{root}{}", beside.path),
            });
        }
    }
    Ok(())
}

/// The parts of the `manifest` in `folder`, out of `all` the files under `root`, if they exist and
/// have their sizes.
pub fn listed_parts<'a>(
    root: &str,
    folder: &str,
    manifest: &Manifest,
    all: &'a [InputFile],
) -> Result<Vec<&'a InputFile>, Refusal> {
    let part = |listed| Ok(&all[find_part(root, folder, listed, all)?]);
    manifest.files.iter().map(part).collect()
}

/// Where the file that the manifest in `folder` has `listed` is among `all`, if it has its size.
fn find_part(root: &str, folder: &str, listed: &File, all: &[InputFile]) -> Result<usize, Refusal> {
    let path = format!("{folder}{}", listed.path);
    let Ok(at) = all.binary_search_by(|file| file.path.cmp(&path)) else {
        return Err(Refusal::MissingPart(format!("{root}{path}")));
    };
    all[at].check_size(root, listed)?;
    Ok(at)
}

/// Refuses `files` in `folder` if any is archived, and so cannot be read.
pub fn check_readable(folder: &str, files: &[InputFile]) -> Result<(), Refusal> {
    let mut archived = files
        .iter()
        .filter(|file| file.class == StorageClass::Archived && file.bytes > 0);
    match archived.next() {
        None => Ok(()),
        Some(first) => Err(Refusal::Archived {
            file: format!("{folder}{}", first.path),
            others: archived.count() as u64,
        }),
    }
}

/// The folder that holds `folder`, if that is named as a partition's is.
fn above_partition(folder: &str) -> Option<&str> {
    let (above, name) = split_name(folder.strip_suffix('/')?);
    name.contains('=').then_some(above)
}

/// The OUTPUT that `path` lies in, if it is the record of a job.
fn job_folder(path: &str) -> Option<&str> {
    let (folder, name) = path.split_at(path.rfind(RECORDS)?);
    Generation::of_job(name)
        .filter(|_| folder.is_empty() || folder.ends_with('/'))
        .map(|_| folder)
}

/// The OUTPUT that `path` lies in, if it is any record of a job, or the index of a manifest.
fn folder_of_remnant(path: &str) -> Option<&str> {
    let is_remnant = |name: &str| name == MANIFEST_INDEX || Generation::of_record(name).is_some();
    folders(path).find(|folder| is_remnant(&path[folder.len()..]))
}

/// Whether `path` is something that a job keeps beside its parts, in one of the `results`.
fn is_record_of_result(results: &BTreeSet<String>, path: &str) -> bool {
    folders(path).any(|folder| {
        let name = &path[folder.len()..];
        results.contains(folder)
            && (matches!(name, MANIFEST | MANIFEST_INDEX)
                || name.starts_with(RECORDS)
                || Rejected::is_name(name)
                || name.starts_with(WORK))
    })
}
