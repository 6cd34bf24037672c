//! Earlier results that are in the job's order already. Such a *ready run* is not sorted again, but is one more
//! source of the last merge (`journal/sorted-input.md`).
//!
//! Its files are pinned as any others are, so a resume and `verify --input` need to know nothing of it. The first
//! pass goes around them.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::file::split_name;
use super::sequence::weight;
use super::{InputFile, Roster, StorageClass, job_of_part};
use crate::formats::manifest::{File, Manifest};
use crate::names::split_partition;
use crate::records::{Layout, Totals};

/// A survey reports no more results than this, so that its reply stays small. The others are sorted.
const MOST_FOUND: usize = 2000;
/// What zstd holds to expand a file of a result: its window, and three of its blocks.
const ZSTD_BYTES: u64 = 1 << 20;
/// Handing a larger block to the thread that merges gains nothing.
const MOST_BLOCK_BYTES: u64 = 256 << 10;

/// A place in a file of a ready run whose key is known, and from which the file can be read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// The key of the record that starts there. At the end of the run it is the last record's.
    #[serde(with = "hex")]
    pub key: Vec<u8>,
    /// The size of the records before it in the file.
    pub record_offset: u64,
    /// Where it lies among the file's stored bytes.
    pub offset: u64,
}

/// Consecutive pinned files that are all of one result.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadyRun {
    /// The URL of the result.
    pub folder: String,
    /// The files' numbers among those that the job has pinned.
    pub files: Range<u64>,
    /// Where they lie in the [weight](super::Input::weight) of the input.
    pub weights: Range<u64>,
    /// The size of their records.
    pub bytes: u64,
    /// Their size in the store, if they are in zstd.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zstd_bytes: Option<u64>,
    /// How many [`Mark`]s they have.
    pub marks: u64,
    /// What their manifest says that they add up to.
    pub totals: Totals,
}

/// Why a result among the INPUTs is sorted again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Unready {
    /// It is a table, or the job's records are rows.
    Rows,
    /// Its key has another place or size.
    OtherKey,
    /// The input lacks some of its files, or has them apart or in another order.
    Incomplete,
    /// Reading it costs a retrieval fee, and mergers read some bytes twice.
    Fee,
    /// The planner has rated both ways.
    Quicker,
}

/// What a survey has found of one result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoundResult {
    /// Its files.
    pub run: ReadyRun,
    obstacle: Option<Unready>,
    /// The size of the records that its manifest lists.
    listed_bytes: u64,
    /// The name of its first file, and of its last.
    names: [String; 2],
}

/// The results in a stretch of the input, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoundResults {
    /// Each of them.
    pub results: Vec<FoundResult>,
    /// How many files the stretch has, and their weight.
    files: u64,
    weight: u64,
}

/// What a plan does with the results among its INPUTs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ready {
    /// Those that it merges, in the order of the input.
    pub runs: Vec<ReadyRun>,
    /// How many times a merger looks into each of them, before it starts to read it.
    pub probes: u8,
    /// The URLs of the first few others, each with the reason that it is sorted.
    pub others: Vec<(String, Unready)>,
}

impl Mark {
    /// The marks of the `listed` file of a `manifest` of fixed-width records.
    pub(super) fn all(manifest: &Manifest, listed: &File) -> Box<[Self]> {
        let mark = |key: &[u8], record_offset, offset| Self {
            key: key.to_vec(),
            record_offset,
            offset,
        };
        let mut marks = vec![mark(&listed.first_key, 0, 0)];
        let (unit, mut offset) = (manifest.form.layout().unit(), 0);
        for (before, piece) in listed.pieces.iter().zip(listed.pieces.iter().skip(1)) {
            offset += before.bytes;
            // A manifest may have only the start of a piece's key.
            if manifest.form.is_plain() && piece.first_key.len() == listed.first_key.len() {
                marks.push(mark(&piece.first_key, offset, offset));
            }
        }
        // Without this mark, the last file could hold any later key, and every later merger would read it.
        if manifest.files.last() == Some(listed) {
            marks.push(mark(&listed.last_key, listed.records * unit, listed.bytes));
        }
        marks.into()
    }
}

impl FoundResult {
    /// Why it cannot be merged, if it cannot.
    pub fn obstacle(&self) -> Option<Unready> {
        let is_whole = self.run.bytes == self.listed_bytes;
        (self.obstacle).or((!is_whole).then_some(Unready::Incomplete))
    }

    /// The one `file`, which is the part at `url` of the result that has `manifest`.
    fn of(url: &str, file: &InputFile, manifest: &Manifest, layout: &Layout) -> Self {
        let (mut folder, name) = split_name(url);
        if let Some(table) = manifest.form.partitioned() {
            let above = folder.rmatch_indices('/').nth(table.partitions.len());
            let above = above.map_or(folder, |(slash, _)| &folder[..=slash]);
            folder = Some(above)
                .filter(|it| split_partition(&url[it.len()..]).1 == name)
                .unwrap_or(folder);
        }
        let own = manifest.form.layout();
        let obstacles = [
            (!own.is_fixed() || !layout.is_fixed(), Unready::Rows),
            (own != *layout, Unready::OtherKey),
            (file.marks.is_empty(), Unready::Incomplete),
            (file.class != StorageClass::Standard, Unready::Fee),
        ];
        Self {
            run: ReadyRun {
                folder: folder.to_owned(),
                files: 0..1,
                weights: 0..weight(file),
                bytes: file.bytes,
                zstd_bytes: file.zstd_bytes,
                marks: file.marks.len() as u64,
                totals: manifest.totals(),
            },
            obstacle: obstacles.into_iter().find(|it| it.0).map(|it| it.1),
            listed_bytes: manifest.records.saturating_mul(own.unit()),
            names: [name.to_owned(), name.to_owned()],
        }
    }

    /// Whether the files of `next` follow its own, both in the input and in their result.
    fn is_continued_by(&self, next: &Self) -> bool {
        let (last, first) = (&self.names[1], &next.names[0]);
        (self.run.files.end, &self.run.folder) == (next.run.files.start, &next.run.folder)
            && job_of_part(last) == job_of_part(first)
            && (last < first || self.obstacle.is_some())
    }
}

impl FoundResults {
    /// Those among the files of `roster`, for a job whose records have `layout`.
    pub fn among(roster: &Roster, layout: &Layout) -> Self {
        let mut found = Self::default();
        for file in &roster.files {
            let manifest = roster.results.of(file).filter(|_| file.proof.is_some());
            let url = || format!("{}{}", roster.folder, file.path);
            let result = manifest.map(|manifest| FoundResult::of(&url(), file, manifest, layout));
            found.append(Self {
                results: Vec::from_iter(result),
                files: 1,
                weight: weight(file),
            });
        }
        found
    }

    /// Takes in those of the `next` stretch.
    pub fn append(&mut self, next: Self) {
        let shifted = |range: &Range<u64>, by: u64| range.start + by..range.end + by;
        for mut result in next.results {
            result.run.files = shifted(&result.run.files, self.files);
            result.run.weights = shifted(&result.run.weights, self.weight);
            if let Some(last) = (self.results.last_mut()).filter(|it| it.is_continued_by(&result)) {
                let (run, more) = (&mut last.run, result.run);
                (run.files.end, run.weights.end) = (more.files.end, more.weights.end);
                (run.bytes, run.marks) = (run.bytes + more.bytes, run.marks + more.marks);
                run.zstd_bytes = run.zstd_bytes.zip(more.zstd_bytes).map(|(a, b)| a + b);
                last.obstacle = last.obstacle.or(result.obstacle);
                [_, last.names[1]] = result.names;
            } else if self.results.len() < MOST_FOUND {
                self.results.push(result);
            }
        }
        self.files += next.files;
        self.weight += next.weight;
    }
}

impl Ready {
    /// Whether no INPUT is a result.
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty() && self.others.is_empty()
    }

    /// The size of the runs' records.
    pub fn bytes(&self) -> u64 {
        self.runs.iter().map(|it| it.bytes).sum()
    }

    /// How many files the runs have.
    pub fn files(&self) -> u64 {
        let count = |run: &ReadyRun| run.files.end - run.files.start;
        self.runs.iter().map(count).sum()
    }

    /// What the runs add up to.
    pub fn totals(&self) -> Totals {
        self.runs.iter().map(|it| it.totals).sum()
    }

    /// The stretches that must be sorted, of an input of this `weight`. Each comes with the number of runs before it.
    pub fn gaps(&self, weight: u64) -> impl Iterator<Item = (u32, Range<u64>)> {
        let starts = [0]
            .into_iter()
            .chain(self.runs.iter().map(|it| it.weights.end));
        let ends = (self.runs.iter().map(|it| it.weights.start)).chain([weight]);
        let gaps = starts.zip(ends).map(|(start, end)| start..end);
        (0..).zip(gaps).filter(|(_, gap)| !gap.is_empty())
    }

    /// Whether the runs lie in order within an input that has so many `files`, `bytes` and this `weight`.
    pub fn fits(&self, files: u64, bytes: u64, weight: u64) -> bool {
        let are_within = |of: fn(&ReadyRun) -> &Range<u64>, end| {
            let bounds = self.runs.iter().map(of).flat_map(|it| [it.start, it.end]);
            bounds.chain([end]).is_sorted()
        };
        are_within(|it| &it.files, files)
            && are_within(|it| &it.weights, weight)
            && (self.runs.iter())
                .try_fold(bytes, |left, it| left.checked_sub(it.bytes))
                .is_some()
    }

    /// The size of the blocks in which a merger with `memory_bytes` reads the runs.
    pub fn block_bytes(&self, layout: &Layout, memory_bytes: u64) -> u64 {
        let share = memory_bytes / 64 / self.runs.len().max(1) as u64;
        layout.fit(share.min(MOST_BLOCK_BYTES))
    }

    /// How much of its memory that takes: two blocks for each run, and what expands those in zstd.
    pub fn reserved_bytes(&self, layout: &Layout, memory_bytes: u64) -> u64 {
        let block_bytes = self.block_bytes(layout, memory_bytes);
        let of_run = |run: &ReadyRun| {
            2 * block_bytes + run.zstd_bytes.map_or(0, |_| ZSTD_BYTES + block_bytes)
        };
        self.runs.iter().map(of_run).sum()
    }

    /// About how many bytes of records a merger reads before its first cell, in a merge of so many `bytes`.
    ///
    /// All that it knows of a run is a key at each mark, so it must start about that far back in each. Probes
    /// shorten that in plain runs, and in a lone plain run it can count its way to the place.
    pub fn lead_bytes(&self, bytes: u64) -> u64 {
        let spacing = |run: &ReadyRun| run.bytes as f64 / run.marks.saturating_sub(1).max(1) as f64;
        let unseen_share = |run: &ReadyRun| match (run.zstd_bytes, self.runs.len()) {
            (None, 1) => 0.0,
            (Some(_), 1) => 0.5,
            (None, _) => crate::cuts::PROBED_SHARE.powi(self.probes.into()),
            (Some(_), _) => 1.0,
        };
        // Between the same keys lie records of the job's own sources, whose place no probe shows.
        let own_share = (bytes as f64 / self.bytes().max(1) as f64 - 1.0).min(1.0);
        let of_run = |run| spacing(run) * (unseen_share(run) + own_share);
        self.runs.iter().map(of_run).sum::<f64>() as u64
    }
}

impl fmt::Display for Unready {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Rows => "only results of fixed-width records are merged",
            Self::OtherKey => "it was sorted by another key",
            Self::Incomplete => "the input does not have all its files together and in order",
            Self::Fee => "its storage class has a retrieval fee",
            Self::Quicker => "that is quicker than merging it, with these workers and options",
        })
    }
}
