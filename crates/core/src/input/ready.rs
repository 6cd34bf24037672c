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
use super::{
    CrcKind, Findings, InputFile, Proof, Results, Roster, Sample, StorageClass, job_of_part,
    reading,
};
use crate::facts::Census;
use crate::formats::manifest::{File, KEY_BYTES, Manifest};
use crate::names::split_partition;
use crate::pieces;
use crate::records::{Layout, Totals};
use crate::table::{FileProfile, Format, Profile};

/// A survey reports no more results than this, so that its reply stays small. The others are sorted.
const MOST_FOUND: usize = 2000;
/// What zstd holds to expand a file of a result: its window, and three of its blocks.
const ZSTD_BYTES: u64 = 1 << 20;
/// What a decoder of text holds besides: its window on the text, and a few long rows.
const TEXT_BYTES: u64 = 4 << 20;
/// The least and the most that a decoder of Parquet has for a row group, and what it has besides for each column.
const GROUP_BYTES: Range<u64> = 16 << 20..128 << 20;
const COLUMN_BYTES: u64 = 256 << 10;
/// The rows of a result's row group. A decoder holds one if it has four times its stored size.
const GROUP_ROWS: u64 = 120_000;
/// The profiles of the ready runs must fit a survey's reply. Those that come later are sorted.
const MOST_PROFILE_BYTES: usize = 2 << 20;
/// Handing a larger block to the thread that merges gains nothing.
const MOST_BLOCK_BYTES: u64 = 256 << 10;

/// A place in a file of a ready run whose key is known, and from which the file can be read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// The key of the record that starts there. At the end of a file it is the last record's.
    #[serde(with = "hex")]
    pub key: Vec<u8>,
    /// The size of the records before it in the file, or the number of rows.
    pub record_offset: u64,
    /// Where it lies among the file's stored bytes.
    pub offset: u64,
    /// The CRC-32 of those bytes, from there to the next mark or the file's end.
    pub crc32: u32,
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
    /// The size of their records. Of rows it is an estimate, from the sample's expansion.
    pub bytes: u64,
    /// Their size in the store, unless they are plain fixed-width records.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub encoded_bytes: Option<u64>,
    /// How many [`Mark`]s they have that records start at.
    pub marks: u64,
    /// What their manifest says that they add up to.
    pub totals: Totals,
    /// The memory that decoding them takes, if they are rows.
    #[serde(default, skip_serializing_if = "crate::group::is_zero")]
    pub decoder_bytes: u64,
    /// What else the manifest says of those rows.
    #[serde(default, skip_serializing_if = "Findings::is_empty")]
    pub findings: Findings,
}

/// Why a result among the INPUTs is sorted again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Unready {
    /// Release 0.10 did not merge Parquet or partitions.
    Unsupported,
    /// The job reads or writes its records otherwise than they are stored.
    OtherForm,
    /// It has other keys, or their types differ.
    OtherKey,
    /// It has an earlier [version](crate::table::Table::ORDER_VERSION) of the order, or its manifest lacks CRCs or [`Findings`].
    OldRelease,
    /// The job might refuse a row that the result's own sort has accepted.
    #[serde(alias = "guessed_key")]
    Stricter,
    /// Its manifest has only the start of some key.
    LongKeys,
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
    /// The size that its manifest lists, as its files are pinned.
    listed_bytes: u64,
    /// The path of its first file within it, and of its last.
    names: [String; 2],
}

/// The results in a stretch of the input, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoundResults {
    /// Each of them.
    pub results: Vec<FoundResult>,
    /// See [`Ready::profile`].
    pub profile: Option<Profile>,
    /// How many files the stretch has, their size and their weight.
    files: u64,
    bytes: u64,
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
    /// What the columns of the runs add up to, if those are Parquet and all the input.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub profile: Option<Profile>,
}

impl Mark {
    /// The marks of the `listed` file of a `manifest`. It has none if its keys may be cut short there, or it has no CRC.
    pub(super) fn all(manifest: &Manifest, listed: &File) -> Box<[Self]> {
        let has_rows = manifest.form.table().is_some();
        let is_cut = has_rows && listed.first_key.len().max(listed.last_key.len()) >= KEY_BYTES;
        let Some(file_crc32) = listed.crc32.filter(|_| !is_cut) else {
            return Box::default();
        };
        let unit = manifest.form.layout().unit();
        let mark = |key: &[u8], records: u64, offset, crc32| Self {
            key: key.to_vec(),
            record_offset: records * unit,
            offset,
            crc32,
        };
        let first_crc32 = listed.pieces.first().map_or(file_crc32, |it| it.crc32);
        let mut marks = vec![mark(&listed.first_key, 0, 0, first_crc32)];
        let (mut records, mut offset) = (0, 0);
        for (before, piece) in listed.pieces.iter().zip(listed.pieces.iter().skip(1)) {
            (records, offset) = (records + before.records, offset + before.bytes);
            // A manifest may have only the start of a piece's key. That piece then goes on the stretch before it.
            let key = &piece.first_key;
            if key.len() < pieces::KEY_BYTES || !has_rows && key.len() == listed.first_key.len() {
                marks.push(mark(key, records, offset, piece.crc32));
            } else if let Some(last) = marks.last_mut() {
                let crcs = [
                    (last.crc32.into(), offset - last.offset),
                    (piece.crc32.into(), piece.bytes),
                ];
                last.crc32 = CrcKind::Crc32.join(crcs) as u32;
            }
        }
        // Without this mark, the last file could hold any later key, and every later merger would read it.
        // In a file of rows it also gives their number.
        if has_rows || manifest.files.last() == Some(listed) {
            // Parquet's footer follows the last piece.
            let end = listed
                .pieces
                .last()
                .map_or(listed.bytes, |it| offset + it.bytes);
            marks.push(mark(&listed.last_key, listed.records, end, 0));
        }
        marks.into()
    }
}

impl FoundResult {
    /// Why it cannot be merged, if it cannot.
    pub fn obstacle(&self) -> Option<Unready> {
        self.obstacle
    }

    /// Notes what merging it takes, if it is rows. With its own, the input's results have so many `profile_bytes`.
    fn take_rows(&mut self, manifest: &Manifest, findings: Findings, profile_bytes: usize) {
        if profile_bytes > MOST_PROFILE_BYTES {
            self.obstacle = Some(Unready::Quicker);
            return;
        }
        let groups = (manifest.records / GROUP_ROWS).max(self.run.marks).max(1);
        self.run.decoder_bytes = match manifest.form.table().map(|it| it.output) {
            Some(Format::Parquet) => {
                (4 * manifest.bytes / groups).clamp(GROUP_BYTES.start, GROUP_BYTES.end)
                    + COLUMN_BYTES * manifest.schema.len() as u64
            }
            _ => TEXT_BYTES,
        };
        self.run.findings = findings;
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
        let (own, path) = (manifest.form.layout(), &url[folder.len()..]);
        let end = file
            .marks
            .last()
            .filter(|_| !own.is_fixed())
            .map(|it| it.offset);
        let end = end.or(file.zstd_bytes).unwrap_or(file.bytes);
        let obstacles = [
            (own.is_fixed() != layout.is_fixed(), Unready::OtherForm),
            (own.is_fixed() && own != *layout, Unready::OtherKey),
            (
                !matches!(
                    file.proof.as_deref(),
                    Some(Proof::Crc32(_) | Proof::Linked(..) | Proof::Rows(..))
                ),
                Unready::OldRelease,
            ),
            (file.marks.is_empty() && !own.is_fixed(), Unready::LongKeys),
            (file.marks.is_empty(), Unready::Incomplete),
            (file.class != StorageClass::Standard, Unready::Fee),
        ];
        Self {
            run: ReadyRun {
                folder: folder.to_owned(),
                files: 0..1,
                weights: 0..weight(file),
                bytes: file.bytes,
                encoded_bytes: file.zstd_bytes.or((!own.is_fixed()).then_some(file.bytes)),
                marks: (file.marks.iter().filter(|it| it.offset < end)).count() as u64,
                totals: manifest.totals(),
                ..ReadyRun::default()
            },
            obstacle: obstacles.into_iter().find(|it| it.0).map(|it| it.1),
            listed_bytes: match own.is_fixed() {
                true => manifest.records.saturating_mul(own.unit()),
                false => manifest.bytes,
            },
            names: [path.to_owned(), path.to_owned()],
        }
    }

    /// Whether the files of `next` follow its own, both in the input and in their result. Partitions may come in any
    /// order, since they share no key.
    fn is_continued_by(&self, next: &Self) -> bool {
        let (last, first) = (split_name(&self.names[1]), split_name(&next.names[0]));
        (self.run.files.end, &self.run.folder) == (next.run.files.start, &next.run.folder)
            && job_of_part(last.1) == job_of_part(first.1)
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
                profile: None,
                files: 1,
                bytes: file.bytes,
                weight: weight(file),
            });
        }
        found
    }

    /// Those of a whole input, judged by its `sample` and by the `manifests` of its results. The sample learns the usual
    /// size of their rows.
    #[must_use]
    pub fn judged(mut self, manifests: &Results, sample: &mut Sample) -> Self {
        let mut profile_bytes = 0;
        for result in &mut self.results {
            let name = split_name(&result.names[0]).1;
            let manifest = manifests.of(&InputFile::new(name, 0, ""));
            let is_whole = result.run.bytes == result.listed_bytes;
            result.obstacle = (result.obstacle).or((!is_whole).then_some(Unready::Incomplete));
            if let Some((table, manifest)) = sample.table.as_ref().zip(manifest) {
                let findings = job_of_part(name).and_then(|job| sample.findings.get(job));
                let findings = findings.cloned().unwrap_or_default();
                let obstacle = reading::obstacle(table, manifest, &findings, &result.run.folder);
                result.obstacle = obstacle.or(result.obstacle);
                if result.obstacle.is_none() {
                    profile_bytes += findings.profile.as_ref().map_or(0, |it| it.profile.0.len());
                    result.take_rows(manifest, findings, profile_bytes);
                }
            }
            result.run.bytes = sample.layout.decoded_bytes(result.run.bytes);
        }
        let sound = || self.results.iter().filter(|it| it.obstacle.is_none());
        let mut census = Vec::new();
        sound().for_each(|it| Census::merge(&mut census, it.run.findings.census.clone()));
        // A job that sorts nothing has no stage at which to stop for a key's type.
        if census.iter().any(|it| it.doubt().is_some()) {
            for result in &mut self.results {
                result.obstacle.get_or_insert(Unready::Stricter);
            }
        }
        self.profile = sample.profile_of_results.take();
        self.weigh_rows(sample);
        self
    }

    /// Corrects the sizes in a `sample` of rows by the numbers of rows in the results, unless some must be sorted. Text
    /// and Parquet differ tenfold in what they expand to.
    fn weigh_rows(&mut self, sample: &mut Sample) {
        let (Layout::Rows { rows }, has_rows) = (&mut sample.layout, !sample.keys.is_empty())
        else {
            return;
        };
        // Cells are cut by the usual size, so one that is too small would make files that no merger can hold.
        for FoundResult { run, .. } in self.results.iter().filter(|it| it.obstacle.is_none()) {
            let bytes = run.encoded_bytes.filter(|_| has_rows).unwrap_or(run.bytes);
            rows.row_bytes = (rows.row_bytes).max((bytes / run.totals.records.max(1)) as u32);
        }
        if self.results.is_empty() || self.results.iter().any(|it| it.obstacle.is_some()) {
            return;
        }
        let (mut other_bytes, mut bytes) = (self.bytes, 0);
        for FoundResult { run, .. } in &mut self.results {
            run.bytes = run.totals.records * u64::from(rows.row_bytes);
            other_bytes -= run.encoded_bytes.unwrap_or(0);
            bytes += run.bytes;
        }
        let percent = sample
            .new_expansion_percent
            .unwrap_or(rows.expansion_percent);
        let percents = 100 * u128::from(bytes) + u128::from(other_bytes) * u128::from(percent);
        rows.expansion_percent = percents.div_ceil(self.bytes.max(1).into()) as u32;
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
                run.encoded_bytes = run
                    .encoded_bytes
                    .zip(more.encoded_bytes)
                    .map(|(a, b)| a + b);
                last.obstacle = last.obstacle.or(result.obstacle);
                [_, last.names[1]] = result.names;
            } else if self.results.len() < MOST_FOUND {
                self.results.push(result);
            }
        }
        self.files += next.files;
        self.bytes += next.bytes;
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

    /// What they count for in a merge of records of `layout`.
    pub fn merged_bytes(&self, layout: &Layout) -> u64 {
        self.totals()
            .records
            .saturating_mul(layout.record_size() as u64)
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

    /// The census of each key over all the runs.
    pub fn census(&self) -> Vec<Census> {
        let mut census = Vec::new();
        (self.runs.iter()).for_each(|it| Census::merge(&mut census, it.findings.census.clone()));
        census
    }

    /// The profiles of the runs that have these `numbers`.
    pub fn profiles(&self, numbers: Range<u32>) -> Vec<FileProfile> {
        let runs = &self.runs[numbers.start as usize..numbers.end as usize];
        Vec::from_iter(runs.iter().filter_map(|it| it.findings.profile.clone()))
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
        // The size of each run of rows has been rounded up.
        let bytes = bytes.saturating_add(self.runs.len() as u64);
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

    /// How much of its memory that takes: two blocks for each run, and what expands or decodes it.
    pub fn reserved_bytes(&self, layout: &Layout, memory_bytes: u64) -> u64 {
        let block_bytes = self.block_bytes(layout, memory_bytes);
        let of_run = |run: &ReadyRun| {
            2 * block_bytes + run.encoded_bytes.map_or(0, |_| ZSTD_BYTES + block_bytes)
        };
        let row_bytes = u64::from(!layout.is_fixed()) * 2 * block_bytes;
        (self
            .runs
            .iter()
            .map(|run| of_run(run) + run.decoder_bytes + row_bytes))
        .sum()
    }

    /// How much smaller a worker is that has as much room for its cells. A merger of rows gives a share of all its memory
    /// to its encoder, whatever is reserved.
    pub fn displaced_bytes(&self, layout: &Layout, memory_bytes: u64) -> u64 {
        let bytes = self.reserved_bytes(layout, memory_bytes);
        bytes + u64::from(!layout.is_fixed()) * bytes / 2
    }

    /// About how many bytes of records a merger reads before its first cell, in a merge of so many `bytes`.
    ///
    /// All that it knows of a run is a key at each mark, so it must start about that far back in each. Probes
    /// shorten that in plain runs. In a lone run it can count its way to the place, and pass over plain records and
    /// Parquet's row groups.
    pub fn lead_bytes(&self, bytes: u64) -> u64 {
        let spacing = |run: &ReadyRun| run.bytes as f64 / run.marks.max(1) as f64;
        let unseen_share = |run: &ReadyRun| match (run.encoded_bytes, self.runs.len()) {
            (None, 1) => 0.0,
            (Some(_), 1) if run.decoder_bytes >= GROUP_BYTES.start => {
                (GROUP_ROWS as f64 * run.marks as f64 / run.totals.records as f64).min(1.0) / 2.0
            }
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
            Self::Unsupported => "that release did not merge Parquet or partitions",
            Self::OtherForm => "this sort changes its rows, its columns or its format",
            Self::OtherKey => "it was sorted by another key",
            Self::OldRelease => "an earlier release made it, and its order or its manifest will not do",
            Self::Stricter => "this sort could refuse a row that its own accepted; give it the same types and --quote",
            Self::LongKeys => "its keys are longer than its manifest keeps",
            Self::Incomplete => "the input does not have all its files together and in order",
            Self::Fee => "its storage class has a retrieval fee",
            Self::Quicker => "that is quicker than merging it, with these workers and options",
        })
    }
}
