//! The order of a snapshot's files, which is that of equal keys (`journal/storing-a-rows-age.md`).
//!
//! A file that was appended is as old as its commit. One that has replaced others stands where they stood, whatever its
//! sequence number, and its entry in the manifest says so.

mod handing_on;

use std::collections::{BTreeMap, HashMap};

use iceberg::spec::{Struct, TableMetadata};
use skysort_core::table::Place;
use skysort_engine::Result;

pub use self::handing_on::{Label, Replacement, in_the_way};
use crate::manifest::Entry;
use crate::objects::Objects;
use crate::snapshot::{self, Listed};

/// An entry keeps these among its counts of values, under ids that no column reaches. Every engine carries those over, as
/// it must the counts of a dropped column.
const AGE_IDS: [i32; 4] = [2_147_483_001, 2_147_483_002, 2_147_483_003, 2_147_483_004];
/// Likewise, the sort order of a file that cannot claim it. Such a file is in this program's order, which for the two
/// zeros of floats is not Iceberg's.
pub const ORDER_ID: i32 = 2_147_483_000;
/// The property in which releases up to 0.11.0 kept that order, by the id of the file's batch.
const UNCLAIMED: &str = "skysort.unclaimed-orders";

/// Where the rows of a file stand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Age {
    /// The sequence number of the commit that brought the oldest of them.
    pub commit: i64,
    /// It rises through the files of that commit.
    pub rank: i64,
    /// Neighbours in a partition that share it are in their sort order together.
    pub run: i64,
    /// How often they have been rewritten in place since their run was sorted.
    pub depth: i64,
}

impl Age {
    /// That of an entry, if it has a `count` for each id.
    pub fn stored(count: impl Fn(i32) -> Option<i64>) -> Option<Self> {
        let [commit, rank, run, depth] = AGE_IDS.map(count);
        Some(Self {
            commit: commit?,
            rank: rank?,
            run: run?,
            depth: depth?,
        })
    }

    /// The counts that store it, by their ids.
    pub fn counts(self) -> impl Iterator<Item = (i32, i64)> {
        (AGE_IDS.into_iter()).zip([self.commit, self.rank, self.run, self.depth])
    }
}

/// A data file of a snapshot.
pub struct Aged<'a> {
    /// As this program spells it.
    pub url: String,
    pub entry: &'a Entry,
    /// Its rank counts only if the entry stores it.
    pub age: Age,
    /// The id of the sort order that its rows are in.
    pub order_id: Option<i32>,
}

impl<'a> Aged<'a> {
    /// What tells its run from all others.
    pub fn run(&self) -> ((i32, &'a Struct), i64) {
        (self.entry.partition(), self.age.run)
    }

    /// The data files among the `contents` of `table`, the oldest first.
    pub fn all(
        objects: &Objects,
        table: &TableMetadata,
        contents: &'a [Listed],
    ) -> Result<Vec<Self>> {
        let unclaimed: BTreeMap<String, i32> = (table.properties().get(UNCLAIMED))
            .and_then(|it| serde_json::from_str(it).ok())
            .unwrap_or_default();
        // A run's name must not be one that an earlier commit has stored.
        let name = |text: &str| run_named(table, text);
        let describe = |entry: &'a Entry| {
            let url = objects.locate(&entry.path)?.to_string();
            let place = Place::of(&url);
            let of_batch = || entry.path.split('/').find_map(|it| unclaimed.get(it));
            Ok(Aged {
                age: entry.age.unwrap_or_else(|| Age {
                    commit: entry.sequence_number,
                    rank: 0,
                    run: name(place.as_ref().map_or(&url, Place::run)),
                    depth: place.as_ref().map_or(0, Place::depth) as i64,
                }),
                order_id: (entry.unclaimed_order.or_else(|| of_batch().copied()))
                    .or(entry.sort_order_id),
                url,
                entry,
            })
        };
        let data = snapshot::entries(contents).filter(|it| it.is_data);
        let files: Vec<_> = data.map(describe).collect::<Result<_>>()?;
        let (mut files, mut others): (Vec<_>, Vec<_>) =
            files.into_iter().partition(|it| it.entry.age.is_some());
        order_by_names(table, &mut others);
        files.extend(others);
        files.sort_by_key(|it| (it.age.commit, it.entry.age.is_none(), it.age.rank));
        Ok(files)
    }
}

/// Orders and dates the `files` of `table` that store no age. The parts of one sort stand where the oldest does, with those
/// that a release up to 0.11.0 has put in their places.
fn order_by_names(table: &TableMetadata, files: &mut [Aged<'_>]) {
    let origin = |file: &Aged<'_>| Place::of(&file.url).map(|it| it.origin());
    let mut commits = HashMap::new();
    for (place, file) in files.iter().filter_map(|it| Some((origin(it)?, it))) {
        let commit = commits.entry(place.run().to_owned()).or_insert(i64::MAX);
        *commit = file.age.commit.min(*commit);
    }
    for file in &mut *files {
        file.age.commit = origin(file).map_or(file.age.commit, |it| commits[it.run()]);
    }
    files.sort_by_cached_key(|it| (it.age.commit, origin(it), it.url.clone()));
    // A file that such a release has taken out of a sorted run follows all of that run.
    let mut starts = HashMap::new();
    for (file, rank) in files.iter_mut().zip(0..) {
        let is_sorted = file.order_id.map(i64::from) == Some(table.default_sort_order_id());
        file.age.rank = match is_sorted {
            true => *starts.entry(file.run()).or_insert(rank),
            false => rank,
        };
    }
}

/// The name that `text` gives a run in this version of `table`, and in no other.
fn run_named(table: &TableMetadata, text: &str) -> i64 {
    let salted = format!("{} {text}", table.last_sequence_number());
    (Place::number_of(&salted) >> 1) as i64
}
