//! The promises that can be checked from a tenant's log alone.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use skysort_core::formats::job::Outcome;
use skysort_core::formats::manifest::Manifest;
use skysort_core::formats::sealed::unseal;
use skysort_core::names::{MANIFEST, PART, WORK, cell_of_piece, first_edition, without_home};
use skysort_core::report::{Phase, Report};

use crate::records::Flaws;
use crate::store::{Content, Object, Objects};
use crate::tenant::{CommandId, Event, Tenant, WorkerId};

/// What the name of a first pass's run contains.
const RUNS: &str = "/runs";

/// Replays a log, and says which promises it breaks.
pub struct Judge<'a> {
    tenant: &'a Tenant,
    /// Whether the store has lost or corrupted anything, which gives cause to make cells again.
    is_damaged: bool,
    /// Whether a misread run has been stored, which gives cause to make runs again.
    is_misread: bool,
    /// Whether a merge of earlier results has stored wrong records, which gives cause to make the last pass again.
    has_wrong_merge: bool,
    /// The names of the cells that could not be read or listed, since their homes were dead.
    unreachable: BTreeSet<String>,
    objects: Objects,
    /// The key of the outcome record that says "committed".
    commit: Option<String>,
    /// The keys of the files that the manifest lists, once there is one.
    result: Option<BTreeSet<String>>,
    /// The names of the cells that the open job has ever stored.
    finished: BTreeSet<String>,
    commands: BTreeMap<CommandId, CommandState>,
    /// The workers that have not ended.
    running: Vec<Running>,
    broken: BTreeSet<&'static str>,
}

struct CommandState {
    /// What was finished when it began, for as long as no other command has been at work.
    inherited: Option<BTreeSet<String>>,
    /// For a driver in a function, what was finished when it took the duty, whoever else is at work.
    before_duty: Option<BTreeSet<String>>,
}

struct Running {
    id: WorkerId,
    /// Until it has stored its record, no other command can know of it.
    has_record: bool,
}

impl<'a> Judge<'a> {
    /// The promises that `tenant`'s log breaks.
    pub fn verdict(tenant: &'a Tenant) -> BTreeSet<&'static str> {
        let mut judge = Self {
            tenant,
            is_damaged: false,
            is_misread: false,
            has_wrong_merge: false,
            unreachable: BTreeSet::new(),
            objects: Objects::default(),
            commit: None,
            result: None,
            finished: BTreeSet::new(),
            commands: BTreeMap::new(),
            running: Vec::new(),
            broken: BTreeSet::new(),
        };
        for event in tenant.log() {
            judge.see(event);
        }
        judge.broken
    }

    fn require(&mut self, holds: bool, otherwise: &'static str) {
        if !holds {
            self.broken.insert(otherwise);
        }
    }

    fn see(&mut self, event: Event) {
        match event {
            Event::Stored { key, object } => self.see_write(key, Some(object)),
            Event::Deleted { key } => self.see_write(key, None),
            Event::Damaged => self.is_damaged = true,
            Event::Unreachable { key } => {
                let from = self.objects.starting_at(Bound::Included(&key));
                let keys = from
                    .map(|(key, _)| key)
                    .take_while(|it| it.starts_with(&key));
                self.unreachable.extend(keys.map(cell_name));
            }
            Event::CommandBegan(command) => {
                let is_alone = self.commands.is_empty();
                (self.commands.values_mut()).for_each(|other| other.inherited = None);
                let state = CommandState {
                    inherited: is_alone.then(|| self.finished.clone()),
                    before_duty: None,
                };
                self.commands.insert(command, state);
            }
            Event::DutyBegan(command) => {
                if let Some(state) = self.commands.get_mut(&command) {
                    state
                        .before_duty
                        .get_or_insert_with(|| self.finished.clone());
                }
            }
            Event::CommandEnded(command) => drop(self.commands.remove(&command)),
            Event::Started { worker, names } => self.see_start(worker, &names),
            Event::Stopped(worker) => self.running.retain(|it| it.id != worker),
        }
    }

    fn see_start(&mut self, worker: WorkerId, names: &[String]) {
        // A command's workers that keep no record have no name, and count as one.
        self.running.retain(|it| it.id != worker);
        self.running.push(Running {
            id: worker.clone(),
            has_record: false,
        });
        let Some(state) = self.commands.get(&worker.command) else {
            return;
        };
        let counted = self.running.iter().filter(|it| {
            it.id.command == worker.command || it.has_record && job_of(&it.id) == job_of(&worker)
        });
        let limit = self.tenant.world.scenario.workers;
        let is_within_limit = limit.is_none_or(|limit| counted.count() <= limit as usize);
        let has_cause = |name: &String| {
            self.unreachable.contains(name)
                || self.is_misread && name.contains(RUNS)
                || self.has_wrong_merge && is_of_last_pass(name)
        };
        let repeats = (state.inherited.iter().chain(&state.before_duty))
            .any(|finished| (names.iter()).any(|name| finished.contains(name) && !has_cause(name)));
        self.require(
            is_within_limit,
            "more workers ran at once than were allowed",
        );
        self.require(
            !repeats || self.is_damaged,
            "a resumed job made a finished cell again",
        );
    }

    fn see_write(&mut self, key: String, object: Option<Object>) {
        let is_input = key.starts_with(&self.tenant.input());
        self.require(!is_input, "the input was modified");
        let is_result = self.result.as_ref().is_some_and(|keys| keys.contains(&key));
        let Some(object) = object else {
            self.require(!is_result, "a committed part is missing");
            self.objects.remove(&key);
            return;
        };
        self.require(!is_result, "a committed file was written over");
        let replaces = self.objects.get(&key).is_some();
        match &object.content {
            Content::Bytes(bytes) if key == self.tenant.output() + MANIFEST => {
                self.see_manifest(&key, bytes)
            }
            Content::Bytes(bytes) if key.ends_with(".outcome.json") => {
                self.see_outcome(&key, bytes)
            }
            Content::Bytes(_) if key.ends_with(".job.json") || key.contains(".stage-") => {
                self.require(!replaces, "a job's record or stage was written over")
            }
            Content::Bytes(bytes) => self.see_record(name_of(&key), bytes),
            Content::Made(marker) => {
                let is_misread = key.contains(RUNS) && marker.flaws.has(Flaws::MISREAD);
                self.is_misread |= is_misread;
                self.has_wrong_merge |= !self.tenant.data.results.is_empty()
                    && is_of_last_pass(name_of(&key))
                    && marker.flaws.has(Flaws::MISREAD | Flaws::GARBLED);
                self.require(
                    !(replaces && is_misread),
                    "a run was written over with a misread one",
                );
                self.finished.insert(match name_of(&key) {
                    name if name.starts_with(PART) => first_edition(name),
                    name => name.to_owned(),
                });
            }
            _ => {}
        }
        self.objects.insert(&key, object);
    }

    /// A worker has ended once its record says so, since its reply may never come.
    fn see_record(&mut self, name: &str, bytes: &[u8]) {
        if unseal::<Report>(bytes).is_ok_and(|report| report.phase == Phase::Ended) {
            self.running.retain(|it| it.id.record != name);
        } else if let Some(worker) = self.running.iter_mut().find(|it| it.id.record == name) {
            worker.has_record = true;
        }
    }

    fn see_outcome(&mut self, key: &str, bytes: &[u8]) {
        self.require(self.objects.get(key).is_none(), "a job ended twice");
        self.finished.clear();
        if let Ok(Outcome::Committed { .. }) = unseal(bytes) {
            let first = self.commit.get_or_insert_with(|| key.to_owned());
            let is_first = first == key;
            self.require(is_first, "two jobs committed to one output");
        }
    }

    fn see_manifest(&mut self, key: &str, bytes: &[u8]) {
        let Ok(manifest) = Manifest::decode(bytes) else {
            return self.require(false, "the manifest cannot be read");
        };
        self.require(self.commit.is_some(), "a manifest came before its commit");
        self.require(
            manifest.records == self.tenant.data.records(),
            "the result is not the size of the input",
        );
        let mut keys = BTreeSet::from([key.to_owned()]);
        for file in manifest.files {
            let key = self.tenant.output() + &file.path;
            let is_right = |part: &Object| match part.content {
                Content::Made(marker) => marker.flaws == Flaws::NONE && part.bytes == file.bytes,
                _ => false,
            };
            let part = self.objects.get(&key).map(is_right);
            self.require(part.is_some(), "a committed part is missing");
            self.require(part != Some(false), "a committed part holds wrong records");
            keys.insert(key);
        }
        self.result = Some(keys);
    }
}

/// How many of `tenant`'s parts were first stored under the name of a later edition.
pub fn moved_files(tenant: &Tenant) -> usize {
    let (parts, mut stored) = (tenant.output() + PART, BTreeSet::new());
    let has_moved = |event: &Event| match event {
        Event::Stored { key, .. } if key.starts_with(&parts) => {
            let first = first_edition(name_of(key));
            stored.insert(first.clone()) && first != name_of(key)
        }
        _ => false,
    };
    tenant.log().into_iter().filter(has_moved).count()
}

/// The name of the intermediate or the part that lies at `key`.
fn name_of(key: &str) -> &str {
    without_home(&key[key.find(WORK).or(key.find(PART)).unwrap_or(0)..])
}

/// Whether `name` is that of a part, or of a piece of one.
fn is_of_last_pass(name: &str) -> bool {
    name.starts_with(PART) || cell_of_piece(name).is_some()
}

/// The name of the cell that made the object at `key`. A spill's has a number more.
fn cell_name(key: &str) -> String {
    let name = name_of(key);
    let spill = name
        .rsplit_once('-')
        .filter(|(_, number)| !number.contains('/'));
    spill.map_or(name, |(cell, _)| cell).to_owned()
}

/// The folder of a worker's record, which names its job.
fn job_of(worker: &WorkerId) -> Option<&str> {
    worker.record.rsplit_once('/').map(|(folder, _)| folder)
}
