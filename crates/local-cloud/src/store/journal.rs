//! A shard's record on disk: one JSON line for each batch of changes, folded into one line at each
//! start.

use std::{
    collections::HashMap,
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::FileExt,
    path::Path,
};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use crate::entry::Entry;

const FILE_NAME: &str = "journal.jsonl";

/// A shard's place among the stores. It decides which names the shard owns, so it must never
/// change.
#[derive(Clone, Copy, Deserialize, PartialEq, Serialize)]
pub struct Place {
    pub shard: usize,
    pub shards: usize,
}

#[derive(Deserialize, Serialize)]
struct Line<Changes> {
    place: Place,
    /// The number of changes that the shard has made, up to the end of this line.
    version: u64,
    changes: Changes,
}

pub type Batch = Vec<(String, Option<Entry>)>;

pub struct Journal {
    file: File,
    bytes: u64,
    place: Place,
    durable: bool,
}

impl Journal {
    /// Reads the version and the entries that `dir` holds.
    pub fn replay(dir: &Path, place: Place) -> anyhow::Result<(u64, HashMap<String, Entry>)> {
        let path = dir.join(FILE_NAME);
        let text = if path.try_exists()? {
            fs::read(&path)?
        } else {
            Vec::new()
        };
        let mut version = 0;
        let mut entries = HashMap::new();
        let mut lines = text.split_inclusive(|&byte| byte == b'\n').peekable();
        while let Some(line) = lines.next() {
            let line: Line<Batch> = match serde_json::from_slice(line) {
                // A power cut can tear an appended last line, which was never acknowledged.
                Err(_) if lines.peek().is_none() && line.len() < text.len() => break,
                parsed => parsed.with_context(|| format!("{} is damaged", path.display()))?,
            };
            let Place { shard, shards } = line.place;
            ensure!(
                line.place == place,
                "it holds shard {} of {shards}, but the fleet's list has changed",
                shard + 1
            );
            version = line.version;
            for (name, entry) in line.changes {
                match entry {
                    Some(entry) => entries.insert(name, entry),
                    None => entries.remove(&name),
                };
            }
        }
        Ok((version, entries))
    }

    /// Atomically replaces the journal in `dir` with one that holds just these entries.
    pub fn create(
        dir: &Path,
        place: Place,
        durable: bool,
        version: u64,
        entries: &HashMap<String, Entry>,
    ) -> io::Result<Self> {
        let line = encode(&Line {
            place,
            version,
            changes: Vec::from_iter(entries),
        })?;
        let mut draft = tempfile::NamedTempFile::new_in(dir)?;
        draft.write_all(&line)?;
        draft.as_file().sync_data()?;
        let file = draft.persist(dir.join(FILE_NAME))?;
        File::open(dir)?.sync_all()?;
        Ok(Self {
            file,
            bytes: line.len() as u64,
            place,
            durable,
        })
    }

    /// After a failure, the same batch may be appended again.
    pub fn append(&mut self, version: u64, changes: &Batch) -> io::Result<()> {
        let line = encode(&Line {
            place: self.place,
            version,
            changes,
        })?;
        self.file.write_all_at(&line, self.bytes)?;
        if self.durable {
            self.file.sync_data()?;
        }
        self.bytes += line.len() as u64;
        Ok(())
    }
}

fn encode(line: &impl Serialize) -> io::Result<Vec<u8>> {
    let mut bytes = serde_json::to_vec(line)?;
    bytes.push(b'\n');
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    const PLACE: Place = Place {
        shard: 0,
        shards: 2,
    };

    fn journal_with(tail: &[u8]) -> tempfile::TempDir {
        let dir = tempfile::tempdir().unwrap();
        let mut journal = Journal::create(dir.path(), PLACE, false, 6, &HashMap::new()).unwrap();
        journal.append(7, &vec![("gone".to_owned(), None)]).unwrap();
        journal.file.write_all_at(tail, journal.bytes).unwrap();
        dir
    }

    #[test]
    fn a_torn_last_line_is_dropped_but_earlier_damage_is_an_error() {
        assert_eq!(
            Journal::replay(journal_with(b"{\"place\":{\"sh").path(), PLACE)
                .unwrap()
                .0,
            7
        );
        assert!(Journal::replay(journal_with(b"junk\nmore\n").path(), PLACE).is_err());
    }

    #[test]
    fn a_disk_from_another_place_in_the_fleet_is_refused() {
        assert!(
            Journal::replay(
                journal_with(b"").path(),
                Place {
                    shard: 0,
                    shards: 3
                }
            )
            .is_err()
        );
    }
}
