//! Recognising what writers leave beside their data, which would pass for rows.

use super::databricks::{COMMITTED, STARTED};
use super::file::{folders, split_name};
use super::{InputFile, Matcher, Refusal};
use crate::names::{MANIFEST, MANIFEST_INDEX, RECORDS, SUCCESS};

/// Where Hadoop and Spark keep what a job has not committed.
const TEMPORARY: &str = "_temporary";

/// What collectors, browsers and copying tools add to a file's name until it is whole.
const UNFINISHED_ENDINGS: [&str; 10] = [
    ".tmp",
    ".temp",
    ".part",
    ".partial",
    ".filepart",
    ".inprogress",
    ".in-progress",
    ".download",
    ".crdownload",
    "_.gstmp",
];

/// How many of a file's first bytes show whether it is [Redshift's](is_unload_manifest).
pub const UNLOAD_HEAD_BYTES: u64 = 256;

/// Whether skysort, Hadoop, Spark, Hive or Impala keeps records or uncommitted files under `name`. In a
/// folder they are hidden, but a shell's `*` names them.
pub fn is_bookkeeping(name: &str) -> bool {
    let names = [
        MANIFEST,
        MANIFEST_INDEX,
        SUCCESS,
        "_metadata",
        "_common_metadata",
    ];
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

/// The first of several INPUTs, as they were written, that has a hidden name which the others do not
/// share. A shell's `*` gives such names, and leaves no other trace.
///
/// A folder `_name=value/` is not hidden if they all lie in a partition of that name. What writers
/// keep beside their data is left to the checks that know it.
pub fn hidden_input(inputs: &[String]) -> Option<&str> {
    let paths =
        Vec::from_iter(inputs.iter().map(|input| {
            Vec::from_iter(input.split('/').filter(|name| !matches!(*name, "" | ".")))
        }));
    let first = paths.first()?;
    let is_shared = |at: &usize| paths.iter().all(|path| path.get(*at) == first.get(*at));
    let shared = (0..first.len()).take_while(is_shared).count();
    let column = |name: &str| Some(name.split_once('=')?.0.to_lowercase());
    let is_partition = |name: &str| {
        let has_it = |path: &Vec<&str>| path.iter().any(|other| column(other) == column(name));
        column(name).is_some() && paths.iter().all(has_it)
    };
    let is_hidden = |path: &Vec<&str>| {
        let own = &path[shared..];
        let is_known =
            own.iter().any(|it| is_staging(it)) || own.last().is_some_and(|it| is_bookkeeping(it));
        !is_known && (own.iter()).any(|name| name.starts_with('_') && !is_partition(name))
    };
    Some(&inputs[paths.iter().position(is_hidden)?])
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

/// Refuses `files` in `folder` if one is named as unfinished, unless a pattern of `matcher` asks for that ending.
pub(super) fn check_endings(
    folder: &str,
    files: &[InputFile],
    matcher: &Matcher,
) -> Result<(), Refusal> {
    for file in files.iter().filter(|it| it.bytes > 0) {
        let own = |ending: &str| {
            let own = file
                .path
                .get(file.path.len().checked_sub(ending.len())?..)?;
            own.eq_ignore_ascii_case(ending).then_some(own)
        };
        if let Some(ending) = UNFINISHED_ENDINGS.into_iter().find_map(own)
            && !matcher.includes_ending(ending)
        {
            return Err(Refusal::NamedUnfinished {
                url: format!("{folder}{}", file.path),
                ending: ending.to_owned(),
            });
        }
    }
    Ok(())
}

/// Refuses `files` in `folder` if Hadoop has not finished copying one.
pub(super) fn check_complete(folder: &str, files: &[InputFile]) -> Result<(), Refusal> {
    match files.iter().find(|file| file.path.ends_with("._COPYING_")) {
        Some(file) => Err(Refusal::Copying(format!("{folder}{}", file.path))),
        None => Ok(()),
    }
}
