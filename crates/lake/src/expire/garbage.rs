//! Which of the objects in a table's folders may be deleted.
//!
//! An object goes only if the table's own metadata names it, or it is left by one of the table's own ended sorts or
//! offers, and no kept snapshot lists it. Whatever else lies there may be another table's, or a commit's that is on its
//! way or has yet to be restored.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::Duration;

use iceberg::spec::TableMetadata;
use skysort_core::input::is_part;
use skysort_core::names::{MANIFEST_INDEX, RECORDS, SUCCESS, WORK};
use skysort_engine::result::{MANIFEST, REJECTED};
use skysort_engine::store::Object;
use skysort_engine::taken::plain_url;
use uuid::Uuid;

use super::folders::{Listing, Tenure, in_sort};
use crate::batch;
use crate::checksums::CHECKSUMS;
use crate::objects::with_single_slashes;
use crate::snapshot::{DraftName, Reach};

/// The kinds of object, in the order in which they are deleted. Each kind is the proof that some earlier ones belong to the
/// table, so a command that is killed leaves the next one all that it needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// A data file or a delete file.
    Rows,
    BadRows,
    /// The record that makes a folder a job. With only some of its other records, the job would pass for unfinished, and
    /// `cancel` would delete its files.
    Job,
    /// Any other record of a sort.
    Record,
    Manifest,
    /// A list of manifests, or a file of statistics.
    List,
    /// A manifest that no known snapshot leads to.
    Draft,
    /// What a sort's folder keeps for as long as it has rows.
    Remnant,
}

/// The one spelling of `url`, among all that lead to the same object.
pub fn identity(url: &str) -> String {
    let plain = plain_url(url);
    let real = plain
        .starts_with('/')
        .then(|| std::fs::canonicalize(&plain).ok());
    let real = real
        .flatten()
        .and_then(|it| it.into_os_string().into_string().ok());
    real.or_else(|| with_single_slashes(&plain))
        .unwrap_or(plain)
}

/// What is known of a table's objects. The listings must be older than `open`, and that older than the version which
/// gave `kept`, since a batch is opened before it writes and committed before it is closed.
pub struct Evidence<'a> {
    /// The table's folders.
    pub listings: &'a [Listing],
    /// The ids of the open batches.
    pub open: HashSet<String>,
    /// Those of the batches that the table has committed, or has marked as lost.
    pub ended: HashSet<String>,
    pub table: &'a TableMetadata,
    /// The UUIDs that it would have had, if other first commits had won.
    pub unborn: HashSet<Uuid>,
    /// The URL of the folder with the list of taken files, which no expired snapshot takes with it.
    pub records: String,
    pub kept: Reach,
    pub expired: Reach,
}

/// What is to be deleted, and what is not.
#[derive(Default)]
pub struct Garbage {
    /// The names and sizes of the objects of each kind, by the index of their listing.
    pub objects: BTreeMap<(Kind, usize), Vec<(String, u64)>>,
    /// The names of those that have been deleted, and whose old versions are to go, likewise.
    pub hidden: BTreeMap<usize, HashSet<String>>,
    /// The sorts whose manifests go while some of their rows stay, each with the index of its listing.
    pub to_preserve: Vec<(usize, String)>,
    /// The folders of the sorts that nothing accounts for.
    pub unknown_sorts: Vec<String>,
    /// Whether old versions of deleted files stay that may hold rows.
    pub leaves_hidden: bool,
    /// How many files of bad rows stay.
    pub rejected_files: u64,
    /// How many objects outside the table's folders no kept snapshot lists, and may be its own or another table's.
    pub outside_files: u64,
    /// The listed folders that have any of those.
    pub outside_folders: BTreeSet<String>,
}

impl Evidence<'_> {
    /// The kind of the object `name`, if it was written for a commit to this table that can no longer be made.
    fn past_draft(&self, name: &str) -> Option<Kind> {
        let draft = DraftName::of(name)?;
        let is_past = match draft.table == self.table.uuid() {
            true => draft.number <= self.table.last_sequence_number(),
            false => draft.number == 1 && self.unborn.contains(&draft.table),
        };
        is_past.then_some(if draft.is_list {
            Kind::List
        } else {
            Kind::Draft
        })
    }

    /// The garbage, if the records of a sort go at `least_age`, and its bad rows then go too if it `takes_rejected`.
    pub fn garbage(&self, least_age: Duration, takes_rejected: bool) -> Garbage {
        let (kept, expired) = (&self.kept, &self.expired);
        let live = [&kept.files, &kept.manifests, &kept.lists]
            .into_iter()
            .flatten();
        let live = HashSet::<_>::from_iter(live.map(|it| identity(it)));
        let mut dead = BTreeMap::new();
        for (kind, urls) in [
            (
                Kind::Rows,
                [&expired.files, &expired.removed, &kept.removed]
                    .into_iter()
                    .flatten()
                    .collect(),
            ),
            (Kind::Manifest, Vec::from_iter(&expired.manifests)),
            (Kind::List, Vec::from_iter(&expired.lists)),
        ] {
            dead.extend(urls.into_iter().map(|it| (identity(it), kind)));
        }
        let is_old = |it: &Object| it.age.unwrap_or_default() >= least_age;
        // The manifests of offers that have lost hold bounds too.
        let mut unproven = Vec::new();
        for listing in self.listings {
            let all = listing.objects.iter().chain(&listing.spared);
            for Object { path, .. } in all.filter(|it| is_old(it)) {
                if let Some(kind) = self.past_draft(path) {
                    let url = identity(&listing.store.url(path));
                    // Outside its location, a copy of the table writes under the same UUID and the same numbers.
                    if listing.tenure == Tenure::Inner
                        || DraftName::of(path).is_some_and(|it| it.is_from(self.table))
                    {
                        dead.entry(url).or_insert(kind);
                    } else {
                        unproven.push((&listing.store, url));
                    }
                }
            }
        }
        let (mark, records) = (
            batch::table_mark(self.table.uuid()),
            identity(&self.records),
        );
        dead.retain(|url, _| {
            !live.contains(url) && !url.starts_with(records.trim_end_matches('/'))
        });

        let mut folders = BTreeMap::<_, Vec<_>>::new();
        for (index, listing) in self.listings.iter().enumerate() {
            for (id, name, object) in listing.of_sorts().filter(|it| !self.open.contains(it.0)) {
                folders.entry((index, id)).or_default().push(Left {
                    name,
                    url: identity(&listing.store.url(&object.path)),
                    is_hidden: listing.hidden.contains(&object.path),
                    is_old: is_old(object),
                });
            }
        }
        let any_mark = &mark[..mark.find(&self.table.uuid().to_string()).unwrap_or(0)];
        let (mut garbage, home) = (Garbage::default(), batch::home_name());
        for (&(index, id), objects) in &folders {
            let is_named = |it: &Left| live.contains(&it.url) || dead.contains_key(&it.url);
            // A mark says whose a rewrite is, but not that its commit is among those which the metadata has.
            let is_spent = objects.iter().any(|it| it.name == mark)
                && !objects.iter().any(|it| is_sorted_file(it.name));
            if !self.ended.contains(id) && !is_spent && !objects.iter().any(is_named) {
                let url = self.listings[index].store.url(&format!("{id}/"));
                let is_anothers = |it: &Left| it.name != mark && it.name.starts_with(any_mark);
                if objects
                    .iter()
                    .any(|it| is_made_by_sort(it.name) && !it.is_hidden)
                    && !objects.iter().any(is_anothers)
                {
                    garbage.unknown_sorts.push(url);
                }
                continue;
            }
            let is_old = (objects.iter()).all(|it| it.is_old || it.name == CHECKSUMS);
            let mut kinds = Vec::new();
            let mut has_rows = false;
            for Left { name, url, .. } in objects {
                let kind = match *name {
                    _ if live.contains(url) => None,
                    _ if name.starts_with(REJECTED) => {
                        (is_old && takes_rejected).then_some(Kind::BadRows)
                    }
                    _ if is_sorted_file(name) => Some(Kind::Rows),
                    _ if *name == CHECKSUMS || *name == mark || *name == home => {
                        Some(Kind::Remnant)
                    }
                    _ if !is_record(name) || !is_old => continue,
                    _ if name.ends_with(".job.json") => Some(Kind::Job),
                    _ => Some(Kind::Record),
                };
                has_rows |= kind.is_none();
                garbage.rejected_files += u64::from(kind.is_none() && name.starts_with(REJECTED));
                kinds.extend(kind.map(|kind| (url.clone(), kind)));
            }
            if is_old
                && has_rows
                && objects
                    .iter()
                    .any(|it| it.name == MANIFEST && !it.is_hidden)
            {
                garbage.to_preserve.push((index, id.to_owned()));
            }
            dead.extend(
                kinds
                    .into_iter()
                    .filter(|it| it.1 != Kind::Remnant || is_old && !has_rows),
            );
        }

        let condemned = HashSet::<_>::from_iter(dead.keys().cloned());
        for (index, listing) in self.listings.iter().enumerate() {
            for Object { path, bytes, .. } in &listing.objects {
                let url = identity(&listing.store.url(path));
                if listing.hidden.contains(path) && dead.remove(&url).is_some() {
                    garbage
                        .hidden
                        .entry(index)
                        .or_default()
                        .insert(path.clone());
                } else if let Some(kind) = dead.remove(&url) {
                    let objects = garbage.objects.entry((kind, index)).or_default();
                    objects.push((path.clone(), *bytes));
                } else if listing.hidden.contains(path) && !condemned.contains(&url) {
                    let is_open = path
                        .split('/')
                        .next()
                        .is_some_and(|it| self.open.contains(it));
                    garbage.leaves_hidden |= !is_open && may_hold_rows(path);
                }
            }
        }
        let whole = self.listings.iter().filter(|it| !it.is_partial);
        let roots = Vec::from_iter(whole.map(|it| identity(&it.store.url(""))));
        // In S3, a name with a doubled slash lies in no folder that has been listed.
        let is_inside = |url: &str| {
            let is_doubled =
                url.starts_with("s3") && with_single_slashes(&plain_url(url)).is_some();
            !is_doubled && roots.iter().any(|it| identity(url).starts_with(it))
        };
        let outside =
            (expired.files.iter().chain(&expired.manifests)).filter(|url| !is_inside(url));
        let mut outside = BTreeSet::from_iter(outside.map(|it| identity(it)));
        outside.retain(|it| dead.contains_key(it));
        for listing in self.listings {
            let is_left = |object: &&Object| match in_sort(object) {
                Some((id, name)) => self.ended.contains(id) && is_made_by_sort(name),
                None => listing.tenure == Tenure::Shared && may_hold_rows(&object.path),
            };
            let (store, left) = (&listing.store, listing.spared.iter().filter(is_left));
            unproven.extend(left.map(|it| (store, identity(&store.url(&it.path)))));
        }
        for (store, url) in unproven {
            let goes = condemned.contains(&url) && !dead.contains_key(&url);
            if !goes && !live.contains(&url) {
                outside.insert(url);
                garbage.outside_folders.insert(store.url(""));
            }
        }
        garbage.outside_files = outside.len() as u64;
        garbage
    }
}

/// An object in a sort's folder.
struct Left<'a> {
    /// Its name in there.
    name: &'a str,
    /// Its [`identity`].
    url: String,
    is_hidden: bool,
    is_old: bool,
}

/// Whether a sort has written what has this `name` in its folder.
fn is_made_by_sort(name: &str) -> bool {
    is_sorted_file(name) || is_record(name) || name.starts_with(REJECTED)
}

/// Whether `name`, in a sort's folder, is that of a part in the folders of its partition.
fn is_sorted_file(name: &str) -> bool {
    let mut levels = name.rsplit('/');
    levels.next().is_some_and(is_part) && levels.all(|it| it.contains('='))
}

/// Whether `name`, in a sort's folder, is that of a record or an intermediate.
fn is_record(name: &str) -> bool {
    [MANIFEST, SUCCESS, RECORDS, WORK, MANIFEST_INDEX]
        .iter()
        .any(|it| match it.ends_with('/') {
            true => name.starts_with(it),
            false => name == *it,
        })
}

/// Whether the object at `path` in a table's folder may hold rows, or their bounds.
fn may_hold_rows(path: &str) -> bool {
    path.split('/').next().is_some_and(batch::is_id)
        || [".parquet", ".orc", ".avro"]
            .iter()
            .any(|it| path.ends_with(it))
}
