//! Which of the objects in a table's folders may be deleted.
//!
//! An object goes only if the table's own metadata names it, or it is left by one of the table's own ended sorts or
//! offers, and no kept snapshot lists it. Whatever else lies there may be another table's, or a commit's that is on its way.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::Duration;

use iceberg::spec::TableMetadata;
use skysort_core::input::is_part;
use skysort_engine::result::{MANIFEST, REJECTED};
use skysort_engine::store::{Object, Store};
use skysort_engine::taken::plain_url;

use crate::batch;
use crate::checksums::CHECKSUMS;
use crate::objects::with_single_slashes;
use crate::snapshot::{Reach, is_past_draft};

/// S3 tells ages in whole seconds.
const AGE_STEP: Duration = Duration::from_secs(1);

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
    /// A manifest or a list that no known snapshot leads to.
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
    /// The table's folders, each with all that it holds, and first the folder for data.
    pub listings: &'a [(Store, Vec<Object>)],
    /// The ids of the open batches.
    pub open: HashSet<String>,
    /// Those of the committed appends.
    pub appended: HashSet<&'a str>,
    pub table: &'a TableMetadata,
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
    /// The sorts whose manifests go while some of their rows stay.
    pub to_preserve: Vec<String>,
    /// How many files of bad rows stay.
    pub rejected_files: u64,
    /// How many files only expired snapshots list, and lie outside the table's folders.
    pub outside_files: u64,
}

impl Evidence<'_> {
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
        let is_old = |it: &Object| it.age.unwrap_or_default() + AGE_STEP >= least_age;
        // The manifests of offers that have lost hold bounds too.
        for (store, objects) in self.listings {
            for draft in objects
                .iter()
                .filter(|it| is_old(it) && is_past_draft(self.table, &it.path))
            {
                dead.entry(identity(&store.url(&draft.path)))
                    .or_insert(Kind::Draft);
            }
        }
        let (mark, records) = (
            batch::table_mark(self.table.uuid()),
            identity(&self.records),
        );
        dead.retain(|url, _| {
            !live.contains(url) && !url.starts_with(records.trim_end_matches('/'))
        });

        let (data, in_data) = &self.listings[0];
        let mut folders = BTreeMap::<_, Vec<_>>::new();
        for object in in_data {
            if let Some((id, name)) = object.path.split_once('/').filter(|it| batch::is_id(it.0)) {
                folders.entry(id).or_default().push((
                    name,
                    identity(&data.url(&object.path)),
                    object,
                ));
            }
        }
        let mut garbage = Garbage::default();
        for (id, objects) in folders.iter().filter(|it| !self.open.contains(*it.0)) {
            let is_own = |(name, url, _): &(&str, String, _)| {
                *name == mark || live.contains(url) || dead.contains_key(url)
            };
            if !self.appended.contains(id) && !objects.iter().any(is_own) {
                continue;
            }
            let is_old = (objects.iter().filter(|it| it.0 != CHECKSUMS)).all(|it| is_old(it.2));
            let mut kinds = Vec::new();
            let mut has_rows = false;
            for (name, url, _) in objects {
                let kind = match *name {
                    _ if live.contains(url) => None,
                    _ if name.starts_with(REJECTED) => {
                        (is_old && takes_rejected).then_some(Kind::BadRows)
                    }
                    _ if name.rsplit('/').next().is_some_and(is_part) => Some(Kind::Rows),
                    _ if *name == CHECKSUMS || *name == mark => Some(Kind::Remnant),
                    _ if !name.starts_with('_') || !is_old => continue,
                    _ if name.ends_with(".job.json") => Some(Kind::Job),
                    _ => Some(Kind::Record),
                };
                has_rows |= kind.is_none();
                garbage.rejected_files += u64::from(kind.is_none() && name.starts_with(REJECTED));
                kinds.extend(kind.map(|kind| (url.clone(), kind)));
            }
            if is_old && has_rows && objects.iter().any(|it| it.0 == MANIFEST) {
                garbage.to_preserve.push((*id).to_owned());
            }
            dead.extend(
                kinds
                    .into_iter()
                    .filter(|it| it.1 != Kind::Remnant || is_old && !has_rows),
            );
        }

        for (index, (store, objects)) in self.listings.iter().enumerate() {
            for object in objects {
                if let Some(kind) = dead.remove(&identity(&store.url(&object.path))) {
                    garbage
                        .objects
                        .entry((kind, index))
                        .or_default()
                        .push((object.path.clone(), object.bytes));
                }
            }
        }
        let roots = Vec::from_iter(self.listings.iter().map(|it| identity(&it.0.url(""))));
        let listed = BTreeSet::from_iter(expired.files.iter().map(|it| identity(it)));
        let outside = listed
            .iter()
            .filter(|url| dead.contains_key(*url) && !roots.iter().any(|it| url.starts_with(it)));
        garbage.outside_files = outside.count() as u64;
        garbage
    }
}
