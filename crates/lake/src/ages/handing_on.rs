//! Handing the ages of the files that a rewrite has read on to those that it has written.

use std::collections::{HashMap, HashSet};
use std::ops::RangeInclusive;

use iceberg::spec::{DataFile, Struct, TableMetadata};
use skysort_core::table::{Place, Target};
use skysort_engine::Result;

use super::{Age, Aged, run_named};
use crate::manifest::Entry;
use crate::rewrite::changed;

/// Ranks begin so far apart, so that a file can be cut without moving its neighbours.
const RANK_STEP: i64 = 1 << 20;

/// What the next snapshot is to say of a file.
#[derive(Clone, Copy)]
pub struct Label {
    pub age: Age,
    /// The sort order that it claims and the one that it is in, if it has those from the file that it replaces.
    pub orders: Option<[Option<i32>; 2]>,
}

/// A rewrite of some of a table's files.
pub struct Replacement<'a> {
    pub table: &'a TableMetadata,
    /// All of them, the oldest first.
    pub files: &'a [Aged<'a>],
    /// Those that go, and the first of those, which its job has read.
    pub outgoing: &'a [&'a Entry],
    pub read: &'a [&'a Entry],
    pub target: &'a Target,
    /// What the job has written, in order, and in which partition spec.
    pub written: &'a [DataFile],
    pub spec_id: i32,
}

/// The stretches of a table's files whose rows a sort of some of them mingles.
struct Spans<'a> {
    by_partition: HashMap<(i32, &'a Struct), RangeInclusive<usize>>,
    /// The one of all, if rows move to other partitions.
    of_all: Option<RangeInclusive<usize>>,
}

impl<'a> Spans<'a> {
    fn of(files: &[Aged<'a>], is_read: impl Fn(&Aged<'_>) -> bool, rows_move: bool) -> Self {
        let (mut by_partition, mut of_all) = (HashMap::new(), None);
        for (at, file) in files.iter().enumerate().filter(|it| is_read(it.1)) {
            let own = by_partition
                .entry(file.entry.partition())
                .or_insert(at..=at);
            for span in [own, of_all.get_or_insert(at..=at)] {
                *span = *span.start()..=at;
            }
        }
        Self {
            by_partition,
            of_all: of_all.filter(|_| rows_move),
        }
    }

    /// The `files` that lie within one, and whose rows can come to share a partition with its rows.
    fn within<'b>(&self, files: &'b [Aged<'a>]) -> impl Iterator<Item = &'b Aged<'a>> {
        let specs = HashSet::<_>::from_iter(self.by_partition.keys().map(|it| it.0));
        let mut is_covered = vec![false; files.len()];
        let mut spans = Vec::from_iter(self.by_partition.values().chain(&self.of_all));
        spans.sort_by_key(|it| it.start());
        let mut next = 0;
        for span in spans.into_iter().map(|it| *it.start()..it.end() + 1) {
            is_covered[next.max(span.start)..next.max(span.end)].fill(true);
            next = next.max(span.end);
        }
        let is_within = move |(at, file): &(usize, &Aged<'a>)| {
            let own = self.by_partition.get(&file.entry.partition());
            let meets_others = specs.iter().any(|&it| it != file.entry.spec_id);
            own.is_some_and(|it| self.of_all.as_ref().unwrap_or(it).contains(at))
                || meets_others && is_covered[*at]
        };
        files.iter().enumerate().filter(is_within).map(|it| it.1)
    }
}

/// Those of a table's `files` that must be sorted with the ones that are read into the partitions of `spec_id`. Otherwise
/// one run would have rows that are older than theirs, and rows that are newer.
pub fn in_the_way<'a>(
    files: &[Aged<'a>],
    is_read: impl Fn(&Aged<'_>) -> bool,
    spec_id: i32,
) -> Vec<&'a Entry> {
    let rows_move = (files.iter()).any(|it| is_read(it) && it.entry.spec_id != spec_id);
    let spans = Spans::of(files, &is_read, rows_move);
    Vec::from_iter((spans.within(files).filter(|it| !is_read(it))).map(|it| it.entry))
}

impl Replacement<'_> {
    /// The labels of the new files by their paths, and of each file that stays and does not store its next age yet.
    pub fn labels(&self) -> Result<HashMap<String, Label>> {
        let gone = paths(self.outgoing);
        let mut heirs = self.heirs()?;
        let (mut labels, mut at) = (HashMap::new(), 0);
        for files in self.files.chunk_by(|a, b| a.age.commit == b.age.commit) {
            // Each file of the next snapshot, with any rank that it stores.
            let (mut next, mut is_touched) = (Vec::new(), false);
            for Aged { entry, age, .. } in files {
                if gone.contains(&*entry.path) {
                    let heirs = heirs.remove(&at).into_iter().flatten();
                    next.extend(heirs.map(|(path, label)| (path, label, None)));
                    is_touched = true;
                } else {
                    let label = Label {
                        age: *age,
                        orders: None,
                    };
                    next.push((&*entry.path, label, entry.age.map(|it| it.rank)));
                }
                at += 1;
            }
            let ranks = ranks(&Vec::from_iter(next.iter().map(|it| it.2)));
            for ((path, mut label, stored), rank) in next.into_iter().zip(ranks) {
                if is_touched && stored != Some(rank) {
                    label.age.rank = rank;
                    labels.insert(path.to_owned(), label);
                }
            }
        }
        Ok(labels)
    }

    /// The new files, by the index of the one that they stand in for. A file in a place is the heir of that place's file, and
    /// a new run of the oldest that it has rows of.
    fn heirs(&self) -> Result<HashMap<usize, Vec<(&str, Label)>>> {
        let (files, read) = (self.files, paths(self.read));
        let is_read = |it: &Aged<'_>| read.contains(&*it.entry.path);
        let places = (files.iter().enumerate().filter(|it| is_read(it.1)))
            .map(|(at, file)| (Place::name_for(&file.url), at));
        let places = HashMap::<_, _>::from_iter(places);
        let partitions = HashSet::<_>::from_iter(self.read.iter().map(|it| it.partition()));
        let rows_move = partitions.iter().any(|it| it.0 != self.spec_id)
            || (self.written.iter())
                .any(|it| !partitions.contains(&(self.spec_id, it.partition())));
        let spans = Spans::of(files, is_read, rows_move);
        let is_in_place = self.target.in_place.is_some();
        let spliced = self
            .target
            .splices
            .iter()
            .filter_map(|it| places.get(&it.place));
        let spliced = HashSet::<_>::from_iter(spliced.map(|&at| files[at].run()));
        let is_late = |it: &&Aged<'_>| !is_in_place && !is_read(it) && !spliced.contains(&it.run());
        if let Some(late) = spans.within(files).find(is_late) {
            return Err(changed(format!(
                "has put {} among the files to sort",
                late.url
            )));
        }
        let (mut heirs, mut new_run) = (HashMap::<_, Vec<_>>::new(), None);
        for file in self.written {
            let path = file.file_path();
            let place = Place::replaced_by(path).and_then(|it| places.get(it));
            let at = *place.unwrap_or_else(|| match &spans.of_all {
                Some(span) => span.start(),
                None => spans.by_partition[&(self.spec_id, file.partition())].start(),
            });
            let old = &files[at];
            let (run, depth) = match place {
                Some(_) if old.entry.spec_id == self.spec_id => (old.age.run, old.age.depth + 1),
                // Several partitions of one run can move into one.
                Some(_) => (run_named(self.table, &old.url), 0),
                None => (*new_run.get_or_insert(run_named(self.table, path)), 0),
            };
            let label = Label {
                age: Age {
                    run,
                    depth,
                    ..old.age
                },
                orders: is_in_place.then_some([old.entry.sort_order_id, old.order_id]),
            };
            heirs.entry(at).or_default().push((path, label));
        }
        Ok(heirs)
    }
}

fn paths<'a>(files: &[&'a Entry]) -> HashSet<&'a str> {
    files.iter().map(|it| &*it.path).collect()
}

/// Rising ranks that keep the `stored` ones, unless those leave no room for the rest.
fn ranks(stored: &[Option<i64>]) -> Vec<i64> {
    let mut ranks = Vec::new();
    for stretch in stored.split_inclusive(Option::is_some) {
        let (start, count) = (ranks.last().copied().unwrap_or(0), stretch.len() as i64);
        let end = stretch[stretch.len() - 1].unwrap_or(start + count * RANK_STEP);
        let step = (end - start) / count;
        if step <= 0 {
            return ranks_afresh(stored.len());
        }
        ranks.extend((1..count).map(|it| start + it * step).chain([end]));
    }
    ranks
}

fn ranks_afresh(count: usize) -> Vec<i64> {
    (1..=count as i64).map(|it| it * RANK_STEP).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranks_rise_and_stay_few_however_often_one_file_is_cut() {
        let (mut all, mut renumberings) = (ranks(&[None; 3]), 0);
        for _ in 0..1000 {
            let mut stored = Vec::from_iter(all.iter().copied().map(Some));
            stored.splice(1..2, [None; 2]);
            all = ranks(&stored);
            assert!(all.is_sorted_by(|a, b| a < b) && all.len() == stored.len());
            assert!(all[all.len() - 1] <= all.len() as i64 * RANK_STEP);
            renumberings += usize::from(stored.last() != Some(&all.last().copied()));
        }
        assert!((1..100).contains(&renumberings), "{renumberings}");
    }
}
