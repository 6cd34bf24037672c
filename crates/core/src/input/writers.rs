//! Recognising what writers leave beside their data, which would pass for rows.

use std::collections::BTreeMap;

use super::databricks::{COMMITTED, STARTED};
use super::file::{folders, split_name};
use super::{InputFile, Refusal};
use crate::names::{MANIFEST, RECORDS};
use crate::table::is_same_name;

/// Where Hadoop and Spark keep what a job has not committed.
const TEMPORARY: &str = "_temporary";

/// How many of a file's first bytes show whether it is [Redshift's](is_unload_manifest).
pub const UNLOAD_HEAD_BYTES: u64 = 256;

/// Whether skysort, Hadoop, Spark, Hive or Impala keeps records or uncommitted files under `name`. In a
/// folder they are hidden, but a shell's `*` names them.
pub fn is_bookkeeping(name: &str) -> bool {
    let names = [MANIFEST, "_SUCCESS", "_metadata", "_common_metadata"];
    let starts = [COMMITTED, STARTED];
    names.contains(&name) || starts.iter().any(|it| name.starts_with(it)) || is_staging(name)
}

/// Whether it is the name of such a folder.
fn is_staging(name: &str) -> bool {
    let names = [
        RECORDS.trim_end_matches('/'),
        TEMPORARY,
        "_spark_metadata",
        "_delta_log",
        "_impala_insert_staging",
    ];
    let starts = ["_tmp.", "_task_tmp.", "__magic", "_SCRATCH0.", "_DYN0."];
    names.contains(&name) || starts.iter().any(|start| name.starts_with(start))
}

/// Refuses `files` in `root` if a folder of that kind holds some of them and not all, as after a
/// shell's `*/*`, or if they are of an attempt of a Hadoop job. Parts of results are committed.
pub(super) fn check_unstaged(root: &str, files: &[InputFile]) -> Result<(), Refusal> {
    for file in files.iter().filter(|it| it.bytes > 0 && it.proof.is_none()) {
        let url = format!("{root}{}", file.path);
        let is_staged = |folder: &&str| {
            let name = split_name(folder.trim_end_matches('/')).1;
            let next = url[folder.len()..].split_once('/');
            let is_attempt = next.is_some_and(|(next, _)| next.parse::<u8>().is_ok());
            folder.len() > root.len() && is_staging(name) || name == TEMPORARY && is_attempt
        };
        if let Some(folder) = folders(&url).find(is_staged) {
            return Err(Refusal::Bookkeeping(folder.to_owned()));
        }
    }
    Ok(())
}

/// Refuses `files` if a folder `_name=value/` below their `root` lies beside a partition that has
/// no such column, as `_backup_dt=1/` beside `dt=1/`. A shell's `*` names both.
pub(super) fn check_unhidden(root: &str, files: &[InputFile]) -> Result<(), Refusal> {
    let raw = files.iter().filter(|it| it.bytes > 0 && it.proof.is_none());
    let paths = raw.map(|file| file.path.as_str());
    let mut hidden = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (parent, name, folder) in paths.clone().flat_map(partitions) {
        if name.starts_with('_') {
            hidden.entry(parent).or_default().insert(name, folder);
        }
    }
    for path in paths {
        for (parent, _, beside) in partitions(path) {
            let lacks = |name| !partitions(path).any(|(_, other, _)| is_same_name(other, name));
            let mut neighbours = hidden.get(parent).into_iter().flatten();
            if let Some((_, folder)) = neighbours.find(|(name, _)| lacks(name)) {
                let [folder, beside] = [folder, beside].map(|it| format!("{root}{it}"));
                return Err(Refusal::MayBeCopy { folder, beside });
            }
        }
    }
    Ok(())
}

/// For each folder `name=value/` in `path`: the path of its parent, that name, and its own path.
fn partitions(path: &str) -> impl Iterator<Item = (&str, &str, &str)> {
    let pairs = folders(path).zip(folders(path).skip(1));
    pairs.filter_map(|(parent, own)| Some((parent, own[parent.len()..].split_once('=')?.0, own)))
}

/// Whether `file` is named as the manifest that Redshift's UNLOAD writes beside its files.
pub fn may_be_unload_manifest(file: &InputFile) -> bool {
    file.bytes > 0 && split_name(&file.path).1.ends_with("manifest")
}

/// Whether a file that starts with `head` is such a manifest.
pub fn is_unload_manifest(head: &[u8]) -> bool {
    let words = head.iter().filter(|byte| !byte.is_ascii_whitespace());
    let start = br#"{"entries":[{"url":"s3://"#;
    words.take(start.len()).eq(start)
}

/// Refuses `files` in `folder` if Hadoop has not finished copying one.
pub(super) fn check_complete(folder: &str, files: &[InputFile]) -> Result<(), Refusal> {
    match files.iter().find(|file| file.path.ends_with("._COPYING_")) {
        Some(file) => Err(Refusal::Copying(format!("{folder}{}", file.path))),
        None => Ok(()),
    }
}
