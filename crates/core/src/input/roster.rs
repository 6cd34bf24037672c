//! Putting the files of several INPUTs end to end.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{InputFile, Matcher, Refusal, Results, Skipped, table_log, writers};
use crate::formats::Damage;
use crate::formats::sealed::{seal, unseal};

/// The files to sort, in order, and those beside them that are not.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// The URL that their paths are relative to. It ends with a slash.
    pub folder: String,
    /// The files to sort.
    pub files: Vec<InputFile>,
    /// The others.
    pub skipped: Skipped,
    /// The results that any of them are parts of.
    pub results: Results,
}

/// A [`Roster`] that lies in the store, as the field `roster` of a sealed record.
#[derive(Clone, Debug, Eq, Serialize, Deserialize)]
pub struct StoredRoster {
    /// Where that record is. No other roster is ever stored there.
    pub url: String,
    /// The roster, if this process has it. A preview needs no record then.
    #[serde(skip)]
    pub known: Option<Arc<Roster>>,
}

#[derive(Serialize, Deserialize)]
struct Record<R> {
    roster: R,
}

impl StoredRoster {
    /// The record of `roster`, with the name that it may have among a job's records before that job begins.
    pub fn encode(roster: &Roster) -> (String, Vec<u8>) {
        let bytes = seal(&Record { roster });
        let crc = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, &bytes);
        (format!("input-roster-{crc:016x}.list"), bytes)
    }

    /// The roster in the `bytes` of a record.
    pub fn decode(bytes: &[u8]) -> Result<Roster, Damage> {
        unseal(bytes).map(|Record { roster }| roster)
    }
}

impl PartialEq for StoredRoster {
    fn eq(&self, other: &Self) -> bool {
        self.url == other.url
    }
}

/// What one INPUT adds to a job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    /// Its URL.
    pub input: String,
    /// How many of its files are sorted.
    pub files: u64,
    /// Their size.
    pub bytes: u64,
}

impl Roster {
    /// Its totals, as those of the INPUT at the URL `input`.
    pub fn share(&self, input: String) -> Share {
        Share {
            input,
            files: self.files.len() as u64,
            bytes: self.files.iter().map(|file| file.bytes).sum(),
        }
    }

    /// Its largest file.
    pub fn largest(&self) -> Option<&InputFile> {
        self.files.iter().max_by_key(|file| file.bytes)
    }

    /// Refuses it if its files' names show that they are not all current and whole.
    pub fn check_names(&self) -> Result<(), Refusal> {
        table_log::check_hive(&self.folder, &self.files)?;
        writers::check_unstaged(&self.folder, &self.files)?;
        writers::check_complete(&self.folder, &self.files)
    }

    /// Refuses it if a file has a temporary name that the `matcher` does not ask for.
    pub fn check_endings(&self, matcher: &Matcher) -> Result<(), Refusal> {
        writers::check_endings(&self.folder, &self.files, matcher)
    }

    /// Refuses it if two of its files are one. They must be local, so that each ETag has an inode.
    pub fn check_distinct(&self) -> Result<(), Refusal> {
        let mut seen = BTreeMap::new();
        for file in self.files.iter().filter(|file| file.bytes > 0) {
            if let Some(first) = seen.insert(&file.etag, &file.path) {
                let [first, second] = [first, &file.path].map(|it| format!("{}{it}", self.folder));
                return Err(Refusal::Linked { first, second });
            }
        }
        Ok(())
    }

    /// The files of each of `rosters` in turn, relative to the deepest folder that holds them all.
    pub fn join(rosters: Vec<Self>) -> Result<Self, Refusal> {
        match <[Self; 1]>::try_from(rosters) {
            Ok([only]) => Ok(only),
            Err(rosters) => Self::join_in(Self::folder_of(&rosters), rosters),
        }
    }

    /// That deepest folder.
    pub fn folder_of(rosters: &[Self]) -> String {
        Self::common_folder(rosters.iter().map(|roster| roster.folder.as_str()))
    }

    /// The deepest folder that holds all these `folders`.
    pub fn common_folder<'a>(folders: impl Iterator<Item = &'a str>) -> String {
        folders.reduce(common_folder).unwrap_or_default().to_owned()
    }

    /// The files of each of `rosters` in turn, relative to a `folder` that holds them all.
    pub fn join_in(folder: String, mut rosters: Vec<Self>) -> Result<Self, Refusal> {
        let mut joined = Self {
            folder,
            ..Self::default()
        };
        rosters.iter_mut().for_each(|roster| joined.append(roster));
        let mut seen = BTreeSet::new();
        if let Some(twice) = joined
            .files
            .iter()
            .find(|file| !seen.insert(file.path.as_str()))
        {
            return Err(Refusal::NamedTwice(format!(
                "{}{}",
                joined.folder, twice.path
            )));
        }
        // A hidden file may be an INPUT of its own.
        joined.skipped.remove(|name| seen.contains(name));
        Ok(joined)
    }

    /// Takes in all of the `other`, whose folder is within its own.
    pub(super) fn append(&mut self, other: &mut Self) {
        let prefix = &other.folder[self.folder.len()..];
        (other.files.iter_mut()).for_each(|file| file.path.insert_str(0, prefix));
        self.files.append(&mut other.files);
        self.results.append(&mut other.results);
        for name in &other.skipped.names {
            self.skipped.add(format!("{prefix}{name}"));
        }
        self.skipped.count += other.skipped.count - other.skipped.names.len() as u64;
    }
}

fn common_folder<'a>(a: &'a str, b: &'a str) -> &'a str {
    let folders = a.rmatch_indices('/').map(|(slash, _)| &a[..=slash]);
    folders
        .into_iter()
        .find(|folder| b.starts_with(folder))
        .unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn join(inputs: &[(&str, &str)]) -> Result<(String, Vec<String>), Refusal> {
        let roster = |&(folder, path): &(&str, &str)| Roster {
            folder: folder.to_owned(),
            files: vec![InputFile::new(path, 100, "e")],
            ..Roster::default()
        };
        let joined = Roster::join(inputs.iter().map(roster).collect())?;
        Ok((
            joined.folder,
            joined.files.into_iter().map(|file| file.path).collect(),
        ))
    }

    #[test]
    fn paths_keep_the_order_of_their_inputs_under_a_common_folder() {
        for (inputs, folder, paths) in [
            ([("/d/z/", "1"), ("/d/a/", "2")], "/d/", ["z/1", "a/2"]),
            ([("/d/", "2"), ("/d/", "1")], "/d/", ["2", "1"]),
            (
                [("s3://b/ab/", "1"), ("s3://b/a/", "1")],
                "s3://b/",
                ["ab/1", "a/1"],
            ),
            (
                [("s3://b/", "1"), ("s3://bb/", "1")],
                "s3://",
                ["b/1", "bb/1"],
            ),
        ] {
            let (found_folder, found_paths) = join(&inputs).unwrap();
            assert_eq!(found_folder, folder);
            assert_eq!(found_paths, paths);
        }
    }

    #[test]
    fn a_file_may_not_be_named_twice() {
        let refusal = join(&[("/d/", "a/1"), ("/d/a/", "1")]).unwrap_err();
        assert_eq!(refusal, Refusal::NamedTwice("/d/a/1".to_owned()));
    }
}
