//! A shard's or a group's entries in memory, and the rules for changing them: conditions, versions and delete
//! markers.

use std::collections::{BTreeMap, HashMap};

use super::{journal::Batch, listing};
use crate::{
    entry::{Action, BlobId, Change, Changed, Condition, Entry, history_name, name_of_history},
    messages::{Page, Query},
    refusal::{Refusal, Result},
};

#[derive(Default)]
pub struct Table {
    /// Each entry, with the table's version that stored it.
    entries: BTreeMap<String, (u64, Entry)>,
    /// Grows with each change.
    pub version: u64,
    /// No change gets a lower version.
    floor: u64,
    last_delete: u64,
    pub unjournaled: Batch,
    /// Entries whose blobs may go once the unjournaled changes are on disk.
    pub replaced: Vec<Entry>,
}

impl Table {
    pub fn new(version: u64, entries: HashMap<String, Entry>) -> Self {
        Self {
            entries: entries
                .into_iter()
                .map(|(name, entry)| (name, (0, entry)))
                .collect(),
            version,
            ..Self::default()
        }
    }

    pub fn with_floor(self, floor: u64) -> Self {
        Self { floor, ..self }
    }

    pub fn entries(&self) -> impl Iterator<Item = (&String, &Entry)> {
        self.entries.iter().map(|(name, (_, entry))| (name, entry))
    }

    /// The current entry or the given version, and the table's version from which that answer
    /// holds.
    pub fn look_up(&self, name: &str, version: Option<&str>) -> (u64, Option<Entry>) {
        match self.entries.get(&self.place_of(name, version)) {
            Some((since, entry)) => (*since, Some(entry.clone())),
            None => (self.last_delete, None),
        }
    }

    pub fn list(&self, query: &Query) -> Page {
        listing::page(&self.entries, |(_, entry)| &entry.summary, query)
    }

    /// The entry under `name`, if it is still that of `blob`.
    pub fn entry_of(&self, name: &str, blob: BlobId) -> Option<&Entry> {
        let (_, entry) = self.entries.get(name)?;
        (entry.blob == blob).then_some(entry)
    }

    pub fn set_holders(&mut self, name: &str, holders: Vec<usize>, lost_by: Vec<usize>) {
        let entry = self.entries[name].1.clone();
        self.set(
            name,
            Some(Entry {
                holders,
                lost_by,
                ..entry
            }),
        );
    }

    pub fn apply(&mut self, change: Change) -> Result<Changed> {
        if let Err(refusal) = self.check(&change.name, &change.condition) {
            if let Action::Store(entry) = change.action {
                self.replaced.push(*entry);
            }
            return Err(refusal);
        }
        let name = &change.name;
        // Versioning is never turned off, so a front that says otherwise has old settings.
        let versioned = change.versioned || self.has_versions(name);
        Ok(match (change.action, versioned) {
            (Action::Store(entry), true) => self.add_version(name, *entry),
            (Action::Delete, true) => self.add_version(name, Entry::delete_marker()),
            (Action::DeleteVersion(version), _) => self.remove_version(name, version),
            (Action::Store(entry), false) => self.overwrite(name, Some(*entry)),
            (Action::Delete, false) => self.overwrite(name, None),
        })
    }

    /// Drops the entry under `name`, which may be one of a history, as if it had never been stored.
    pub fn forget(&mut self, name: &str) {
        self.overwrite(name, None);
    }

    fn has_versions(&self, name: &str) -> bool {
        let current = self.entries.get(name);
        current.is_some_and(|(_, entry)| entry.summary.version.is_some())
            || self.newest_in_history(name).is_some()
    }

    fn newest_in_history(&self, name: &str) -> Option<(&String, &Entry)> {
        let history = history_name(name, "");
        let (record, (_, entry)) = self.entries.range(history.clone()..).next()?;
        record.starts_with(&history).then_some((record, entry))
    }

    fn check(&self, name: &str, condition: &Condition) -> Result<()> {
        match (condition, self.entries.get(name)) {
            (Condition::WhileOpen(record, rest), _) => match self.entries.contains_key(record) {
                true => self.check(name, rest),
                false => Err(Refusal::no_such_upload()),
            },
            (Condition::Absent, Some(_)) => Err(Refusal::precondition_failed()),
            (Condition::ETag(etag), Some((_, old))) if *etag != old.summary.etag => {
                Err(Refusal::precondition_failed())
            }
            // S3 answers If-Match on a missing key with 404, not 412.
            (Condition::Present | Condition::ETag(_), None) => Err(Refusal::no_such_key()),
            _ => Ok(()),
        }
    }

    /// Where `entry` is now, which was under `name`. It may have moved into its history or out of it.
    pub fn follow(&self, name: &str, entry: &Entry) -> String {
        let name = name_of_history(name).unwrap_or(name);
        self.place_of(name, Some(entry.summary.version_id()))
    }

    /// The name under which a version is kept: the object's own while it is current.
    fn place_of(&self, name: &str, version: Option<&str>) -> String {
        let current = self
            .entries
            .get(name)
            .map(|(_, entry)| entry.summary.version_id());
        match version {
            Some(version) if current != Some(version) => history_name(name, version),
            _ => name.to_owned(),
        }
    }

    fn overwrite(&mut self, name: &str, entry: Option<Entry>) -> Changed {
        let old = self.set(name, entry);
        self.replaced.extend(old);
        Changed::default()
    }

    fn add_version(&mut self, name: &str, mut entry: Entry) -> Changed {
        if let Some(old) = self.set(name, None) {
            self.set(&history_name(name, old.summary.version_id()), Some(old));
        }
        let version = format!("{:016x}", u64::MAX - self.version);
        let is_delete_marker = entry.summary.is_delete_marker;
        entry.summary.version = Some(version.clone());
        if is_delete_marker {
            self.set(&history_name(name, &version), Some(entry));
        } else {
            self.set(name, Some(entry));
        }
        Changed {
            version: Some(version),
            is_delete_marker,
        }
    }

    fn remove_version(&mut self, name: &str, version: String) -> Changed {
        let removed = self.set(&self.place_of(name, Some(&version)), None);
        let is_delete_marker =
            (removed.as_ref()).is_some_and(|entry| entry.summary.is_delete_marker);
        self.replaced.extend(removed);
        if !self.entries.contains_key(name) {
            self.restore_newest(name);
        }
        Changed {
            version: Some(version),
            is_delete_marker,
        }
    }

    /// Makes the newest noncurrent version current, unless it is a delete marker.
    fn restore_newest(&mut self, name: &str) {
        if let Some((record, newest)) = self.newest_in_history(name)
            && !newest.summary.is_delete_marker
        {
            let newest = self.set(&record.clone(), None);
            self.set(name, newest);
        }
    }

    /// Returns the entry that was there, whose blob is then the caller's concern.
    fn set(&mut self, name: &str, entry: Option<Entry>) -> Option<Entry> {
        self.version = (self.version + 1).max(self.floor);
        self.unjournaled.push((name.to_owned(), entry.clone()));
        let old = match entry {
            Some(entry) => self.entries.insert(name.to_owned(), (self.version, entry)),
            None => {
                self.last_delete = self.version;
                self.entries.remove(name)
            }
        };
        old.map(|(_, entry)| entry)
    }
}
