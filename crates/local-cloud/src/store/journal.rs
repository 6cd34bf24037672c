//! A shard's record on disk: one line for each batch of changes, folded into one line at each start.
//! A line is JSON, a tab and a hash of the JSON. Lines that 0.9.1 or earlier wrote have no hash.

use std::{
    collections::HashMap,
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::Path,
};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::disk::replace_file;
use crate::{
    entry::Entry,
    messages::{Stamp, Term},
};

pub const FILE_NAME: &str = "journal.jsonl";

/// A shard's place among the stores. It decides which names the shard owns, so it must never
/// change.
#[derive(Clone, Copy, Deserialize, PartialEq, Serialize)]
pub struct Place {
    pub shard: usize,
    pub shards: usize,
    /// The number of groups in a fleet that keeps copies, or else 0.
    #[serde(default)]
    pub groups: usize,
}

#[derive(Deserialize, Serialize)]
struct Line<Changes> {
    place: Place,
    #[serde(default)]
    term: Term,
    /// The number of changes that the shard has made, up to the end of this line.
    version: u64,
    changes: Changes,
}

pub type Batch = Vec<(String, Option<Entry>)>;

pub struct Journal {
    file: File,
    bytes: u64,
    place: Place,
    term: Term,
    durable: bool,
}

impl Journal {
    /// Whether `dir` has one. Each has a line from its start.
    pub fn is_in(dir: &Path) -> bool {
        fs::metadata(dir.join(FILE_NAME)).is_ok_and(|it| it.len() > 0)
    }

    /// Reads the stamp and the entries that `dir` holds.
    pub fn replay(dir: &Path, place: Place) -> anyhow::Result<(Stamp, HashMap<String, Entry>)> {
        let path = dir.join(FILE_NAME);
        let text = if path.try_exists()? {
            fs::read(&path)?
        } else {
            Vec::new()
        };
        let mut stamp = Stamp::default();
        let mut entries = HashMap::new();
        let mut lines = text.split_inclusive(|&byte| byte == b'\n').peekable();
        while let Some(line) = lines.next() {
            let line = match decode(line) {
                // A power cut can tear an appended last line, which was never acknowledged.
                Err(_) if lines.peek().is_none() && line.len() < text.len() => break,
                parsed => parsed.with_context(|| format!("{} is damaged", path.display()))?,
            };
            let Place {
                shard,
                shards,
                groups,
            } = line.place;
            ensure!(
                groups > 0 || place.groups == 0,
                "it was written by a fleet with one copy of each object: start every member with --copies 1"
            );
            ensure!(
                groups == place.groups,
                "it was written by a fleet with another --copies or --stores-per-index"
            );
            ensure!(
                line.place == place,
                "it holds shard {} of {shards}, but the fleet's list has changed",
                shard + 1
            );
            stamp = Stamp {
                term: line.term,
                version: line.version,
            };
            apply(&mut entries, line.changes);
        }
        Ok((stamp, entries))
    }

    /// Atomically replaces the journal in `dir` with one that holds just these entries.
    pub fn create(
        dir: &Path,
        place: Place,
        durable: bool,
        Stamp { term, version }: Stamp,
        entries: &HashMap<String, Entry>,
    ) -> io::Result<Self> {
        let line = encode(&Line {
            place,
            term,
            version,
            changes: Vec::from_iter(entries),
        })?;
        Ok(Self {
            file: replace_file(dir, FILE_NAME, &line)?,
            bytes: line.len() as u64,
            place,
            term,
            durable,
        })
    }

    pub fn lineage(&self) -> u64 {
        self.term.lineage
    }

    /// After a failure, the same batch may be appended again.
    pub fn append(&mut self, version: u64, changes: &Batch) -> io::Result<()> {
        let line = encode(&Line {
            place: self.place,
            term: self.term,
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

pub fn apply(entries: &mut HashMap<String, Entry>, changes: Batch) {
    for (name, entry) in changes {
        match entry {
            Some(entry) => entries.insert(name, entry),
            None => entries.remove(&name),
        };
    }
}

fn encode(line: &impl Serialize) -> io::Result<Vec<u8>> {
    let mut bytes = serde_json::to_vec(line)?;
    bytes.extend(format!("\t{}\n", hash(&bytes)).bytes());
    Ok(bytes)
}

fn decode(line: &[u8]) -> anyhow::Result<Line<Batch>> {
    // JSON escapes its own tabs.
    let mut fields = line.trim_ascii_end().splitn(2, |&byte| byte == b'\t');
    let json = fields.next().unwrap_or_default();
    let is_sound = fields.next().is_none_or(|it| it == hash(json).as_bytes());
    ensure!(is_sound, "a line does not match its hash");
    Ok(serde_json::from_slice(json)?)
}

fn hash(json: &[u8]) -> String {
    format!("{:016x}", XxHash3_64::oneshot(json))
}

#[cfg(test)]
mod tests {
    use super::*;

    const PLACE: Place = Place {
        shard: 0,
        shards: 2,
        groups: 0,
    };

    fn journal_with(tail: &[u8]) -> tempfile::TempDir {
        let dir = tempfile::tempdir().unwrap();
        let mut journal =
            Journal::create(dir.path(), PLACE, false, Stamp::default(), &HashMap::new()).unwrap();
        journal.append(7, &vec![("gone".to_owned(), None)]).unwrap();
        journal.file.write_all_at(tail, journal.bytes).unwrap();
        dir
    }

    #[test]
    fn a_torn_last_line_is_dropped_but_earlier_damage_is_an_error() {
        assert_eq!(
            Journal::replay(journal_with(b"{\"place\":{\"sh").path(), PLACE)
                .unwrap()
                .0
                .version,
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
                    shards: 3,
                    groups: 0
                }
            )
            .is_err()
        );
    }
}
