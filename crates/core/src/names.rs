//! The names of everything under a job's OUTPUT.
//!
//! ```text
//! _manifest.json                             the result
//! _manifest.json.index                       where that lists each range of keys, if it is long
//! _SUCCESS                                   that it is whole, for programs that wait for this name
//! part-JOB-00000000.dat                      its files, or .dat.zst, .csv.gz and so on
//! part-JOB-00000001-1.dat                    a later edition of one, since the first was damaged
//! dt=2026-12-21/part-JOB-00000002.parquet    one of a partitioned result
//! _job/000001.job.json                       one generation: what it is,
//! _job/000001.stage-JOB-1-0.json             how it is merged,
//! _job/000001.outcome.json                   how it ended,
//! _job/000001.sweep-JOB.json                 that its result has passed the last check,
//! _job/000001.loss-JOB.json                  or has lost a part for good,
//! _job/000001.manifest-JOB.json              what it lists, if its files have no labels,
//! _job/000001.session-lease.json             which driver leads,
//! _job/000001.session-ID.json                and what each driver spent
//! _work/JOB/runs-0/00000000                  intermediates, in a folder for each series
//! _work/JOB/runs-0/00000001.home1            one whose first home did not answer
//! _work/JOB/attempts/SESSION-00000000        what each worker says of itself
//! _work/JOB/flags/SESSION-00000000           that one seems slow
//! ```

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::form::Form;

/// The name of the manifest.
pub const MANIFEST: &str = "_manifest.json";
/// The name of a long manifest's [index](crate::formats::manifest::ManifestIndex).
pub const MANIFEST_INDEX: &str = "_manifest.json.index";
/// The name of the empty file that follows a manifest and its last check.
pub const SUCCESS: &str = "_SUCCESS";
/// What `expire` leaves in place of the manifest of a sort that a table has committed.
pub const CHECKSUMS: &str = "_checksums.json";
/// What the names of a result's files start with.
pub const PART: &str = "part-";
/// The folder of the records that outlive a job.
pub const RECORDS: &str = "_job/";
/// What the names of a relay's records start with.
pub const RELAYS: &str = "_job/relay-";
/// The record by which commands tell drivers whether to run, and within which limits.
pub const CONTROL: &str = "_job/relay-control.json";
/// The folder of intermediates.
pub const WORK: &str = "_work/";
/// The folder of flags, within a job's.
pub const FLAGS: &str = "flags/";
/// The folder of the pieces of a result's files, after a job's.
const PIECES: &str = "/pieces/";
/// What a second worker with the same task adds to the name of its record.
pub const DUPLICATE_SUFFIX: &str = "-again";
/// What follows the size of the records in the name of a file of test data.
const SIZED_EXTENSION: &str = "B.dat";
/// What comes between the name of an intermediate and the number of a home other than its first.
pub const HOME_MARK: &str = ".home";

/// The name of the intermediate that lies under `key`, in whichever of its homes.
pub fn without_home(key: &str) -> &str {
    key.rsplit_once(HOME_MARK).map_or(key, |(name, _)| name)
}

/// A random name that keeps one job's objects apart from every other's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobId(#[serde(with = "hex")] pub [u8; 6]);

impl JobId {
    /// The job and the cell of the part that is called `name`, if that is a part's name.
    pub fn of_part(name: &str) -> Option<(Self, u32)> {
        let name = split_partition(name).1;
        let mut job = Self([0; 6]);
        hex::decode_to_slice(name.strip_prefix(PART)?.get(..12)?, &mut job.0).ok()?;
        Some((job, Series::Parts.cell(job, name)?))
    }

    /// The folder of this job's intermediates.
    pub fn work_folder(self) -> String {
        format!("{WORK}{self}/")
    }

    /// The folder of the records that this job's workers keep of themselves.
    pub fn attempts_folder(self) -> String {
        format!("{}attempts/", self.work_folder())
    }

    /// The folder in which they note their open uploads, where the store's listing would not show those.
    pub fn uploads_folder(self) -> String {
        format!("{}uploads/", self.work_folder())
    }

    /// The name of the [`PieceLabel`](crate::pieces::PieceLabel) of the whole file `number`, if that was streamed.
    pub fn label_of(self, number: u32) -> String {
        format!("{}labels/{number:08}", self.work_folder())
    }

    /// What the names start with of the [`Receipt`](crate::commit::Receipt)s that workers have gathered.
    pub fn receipts(self) -> String {
        format!("{}receipts", self.work_folder())
    }

    /// The folder of the sheets on which workers write its manifest.
    pub fn sheets_folder(self) -> String {
        format!("{}sheets/", self.work_folder())
    }

    /// The folder of the flags that its slow workers raise.
    pub fn flags_folder(self) -> String {
        format!("{}{FLAGS}", self.work_folder())
    }

    /// The name of the flag of the worker whose record is called `record`.
    pub fn flag_of(self, record: &str) -> String {
        self.flags_folder() + record.trim_start_matches(&self.attempts_folder())
    }

    /// The name of the [`FileProfile`](crate::table::FileProfile)s of the split `cell` of `runs`,
    /// which have `id`. Other splits share that id, but name other files.
    pub fn profiles(self, runs: Series, cell: u32, id: u64) -> String {
        let Series::Runs(batch) = runs else {
            unreachable!("only splits of the input have profiles");
        };
        format!("{}profiles/{batch}-{cell}-{id:016x}", self.work_folder())
    }

    /// The name of the index of the span of `group` that has these `cells`.
    pub fn span_index(self, group: GroupId, cells: &Range<u32>) -> String {
        let (GroupId { pass, number }, Range { start, end }) = (group, cells);
        format!(
            "{}indexes-{pass}-{number}/{start:08}-{end:08}",
            self.work_folder()
        )
    }
}

impl fmt::Display for JobId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = [0; 8];
        bytes[2..].copy_from_slice(&self.0);
        write!(f, "{:012x}", u64::from_be_bytes(bytes))
    }
}

/// The number of a job among those started on one OUTPUT, from 1. Only the last can be unfinished.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation(pub u32);

impl Generation {
    /// The name of its [`Job`](crate::formats::job::Job).
    pub fn job(self) -> String {
        format!("{RECORDS}{:06}.job.json", self.0)
    }

    /// The name of its [`Outcome`](crate::formats::job::Outcome).
    pub fn outcome(self) -> String {
        format!("{RECORDS}{:06}.outcome.json", self.0)
    }

    /// The name of the outcome of its `job`, if the usual one is taken: a driver of an earlier job
    /// may store its own after OUTPUT was emptied and used again.
    pub fn spare_outcome(self, job: JobId) -> String {
        format!("{RECORDS}{:06}.{job}.outcome.json", self.0)
    }

    /// The name of the mark that its `job` has a whole result, and needs no intermediates.
    pub fn sweep(self, job: JobId) -> String {
        format!("{RECORDS}{:06}.sweep-{job}.json", self.0)
    }

    /// The name of the record that its `job` has lost a part after its commit, and has failed to
    /// make it again.
    pub fn loss(self, job: JobId) -> String {
        format!("{RECORDS}{:06}.loss-{job}.json", self.0)
    }

    /// The name of the copy of the manifest of its `job`, if that has made files of pieces.
    pub fn spare_manifest(self, job: JobId) -> String {
        format!("{RECORDS}{:06}.manifest-{job}.json", self.0)
    }

    /// What the names of its [`Session`](crate::formats::session::Session)s start with.
    pub fn sessions(self) -> String {
        format!("{RECORDS}{:06}.session-", self.0)
    }

    /// The name of the one with this `id`.
    pub fn session(self, id: u32) -> String {
        format!("{}{id:08x}.json", self.sessions())
    }

    /// The name of an [`AttemptPage`](crate::formats::session::AttemptPage) of that session.
    pub fn page(self, id: u32, number: u32) -> String {
        format!("{}{id:08x}.{number:06}.json", self.sessions())
    }

    /// The name of the page in which a late worker of that session leaves its own entry.
    pub fn late_page(self, id: u32, ticket: u64, copy: u8) -> String {
        format!("{}{id:08x}.late-{ticket}-{copy}.json", self.sessions())
    }

    /// The name of its [`Leader`](crate::formats::session::Leader), which is listed with them.
    pub fn lease(self) -> String {
        format!("{}lease.json", self.sessions())
    }

    /// What the names of the [`Stage`](crate::stage::Stage)s of its `job` start with. They name the
    /// job, since a driver that has slept may store one after OUTPUT was emptied and used again.
    pub fn stages(self, job: JobId) -> String {
        format!("{RECORDS}{:06}.stage-{job}-", self.0)
    }

    /// The name of one of those.
    pub fn stage(self, job: JobId, StageId { pass, batch }: StageId) -> String {
        format!("{}{pass}-{batch}.json", self.stages(job))
    }

    /// The stage whose record is called `name`. Other tools leave files whose names only start so.
    pub fn stage_of(self, job: JobId, name: &str) -> Option<StageId> {
        let numbers = name
            .strip_prefix(&self.stages(job))?
            .strip_suffix(".json")?;
        let (pass, batch) = numbers.split_once('-')?;
        Some(StageId {
            pass: pass.parse().ok()?,
            batch: batch.parse().ok()?,
        })
    }

    /// Whether `name` is that of a session of any generation, of one of its pages, or of a lease.
    pub fn is_session(name: &str) -> bool {
        Self::of_record(name).is_some_and(|it| name.starts_with(&it.sessions()))
    }

    /// The generation that has a record of any kind called `name`.
    pub fn of_record(name: &str) -> Option<Self> {
        let (number, _) = name.strip_prefix(RECORDS)?.split_once('.')?;
        number.parse().ok().map(Self)
    }

    /// The generation whose job record is called `name`.
    pub fn of_job(name: &str) -> Option<Self> {
        let number = name
            .strip_prefix(RECORDS)?
            .strip_suffix(".job.json")?
            .parse()
            .ok()?;
        Some(Self(number)).filter(|generation| generation.job() == name)
    }
}

/// The buckets of a deployment that are for intermediates. There may be none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scratch {
    /// What their names start with.
    pub prefix: String,
    /// How many there are.
    pub count: u32,
    /// The account that must own them. Anyone can take the name of a bucket that was deleted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub owner: Option<String>,
}

/// What the names of the buckets that `deploy` makes start with.
const DEPLOYED: &str = "skysort-scratch-";
/// What tells one deployment's buckets from another's.
type DeploymentHash = [u8; 8];

impl Scratch {
    /// The prefix of the deployment that has this `hash`.
    pub fn prefix_of(hash: DeploymentHash) -> String {
        format!("{DEPLOYED}{}", hex::encode(hash))
    }

    /// Fails if `bucket` has a name that `deploy` gives, under any function, so that no data is safe there.
    pub fn check_lasting(bucket: &str) -> Result<(), String> {
        let parts = (bucket.strip_prefix(DEPLOYED)).and_then(|it| it.split_once('-'));
        let is_deployed = parts.is_some_and(|(hash, number)| {
            hex::decode_to_slice(hash, &mut DeploymentHash::default()).is_ok()
                && number.parse::<u32>().is_ok()
        });
        match is_deployed {
            false => Ok(()),
            true => Err(format!(
                "{bucket} is a scratch bucket, whose objects expire within days, and which `skysort \
                 undeploy` deletes with all that is in it; keep your data in a bucket of your own"
            )),
        }
    }

    /// Their names.
    pub fn buckets(&self) -> impl Iterator<Item = String> {
        (0..self.count).map(|number| format!("{}-{number}", self.prefix))
    }
}

/// The objects that one step makes, one for each of its cells.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Series {
    /// The runs of the batch of splits that has this number.
    Runs(u32),
    /// The shards of a group's cuts.
    Cuts(GroupId),
    /// A group's merged output, unless it is the last group.
    Merged(GroupId),
    /// The digest of that output.
    Digest(GroupId),
    /// The cells of the last group, if several make one file of the result.
    Pieces,
    /// The files of the result.
    Parts,
    /// What stands for each file of the result that came out with no records. In a partitioned result,
    /// every other cell has its [list of files](crate::commit::FileList) there.
    Blanks,
    /// Files of test data.
    Generated,
}

/// One merge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GroupId {
    /// Its pass. Pass 0 makes the runs, so this is at least 1.
    pub pass: u8,
    /// Its number within the pass.
    pub number: u32,
}

/// One stage. They are ordered so that each comes after those whose results it merges.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StageId {
    /// Its pass, from 1.
    pub pass: u8,
    /// In pass 1, the batch whose runs it merges. Every later pass has one stage, with the number
    /// 0.
    pub batch: u32,
}

impl StageId {
    /// The stage that merges the runs of `batch`.
    pub fn of_batch(batch: u32) -> Self {
        Self { pass: 1, batch }
    }
}

impl Series {
    /// What the names of its objects start with.
    pub fn prefix(self, job: JobId) -> String {
        self.prefix_in(&job)
    }

    /// The name of the intermediate of `cell`, with `*` for the job, as an error gives it.
    pub fn pattern(self, cell: u32) -> String {
        format!("{}{cell:08}", self.prefix_in(&'*'))
    }

    fn prefix_in(self, job: &dyn fmt::Display) -> String {
        let folder =
            |what, GroupId { pass, number }| format!("{WORK}{job}/{what}-{pass}-{number}/");
        match self {
            Self::Runs(group) => format!("{WORK}{job}/runs-{group}/"),
            Self::Cuts(group) => folder("cuts", group),
            Self::Merged(group) => folder("merged", group),
            Self::Digest(group) => folder("digest", group),
            Self::Pieces => format!("{WORK}{job}{PIECES}"),
            Self::Parts => format!("{PART}{job}-"),
            Self::Blanks => format!("{WORK}{job}/blanks/"),
            Self::Generated => format!("data-{job}-"),
        }
    }

    /// The name of the object of `cell`, unless it is a file of a table or is compressed. Names
    /// sort as their cells do.
    pub fn name(self, job: JobId, cell: u32) -> String {
        self.file_name(job, cell, &Form::default())
    }

    /// The name of the object of `cell`, in a job whose records have `form`.
    pub fn file_name(self, job: JobId, cell: u32, form: &Form) -> String {
        let stem = self.stem(job, cell);
        match (self, form.table()) {
            _ if self.is_intermediate() => stem,
            // No manifest says what these hold.
            (Self::Generated, None) => {
                format!("{stem}.{}{SIZED_EXTENSION}", form.layout().record_size())
            }
            _ => stem + &form.extension(),
        }
    }

    /// The name of the object of `cell`, without any extension.
    pub fn stem(self, job: JobId, cell: u32) -> String {
        format!("{}{cell:08}", self.prefix(job))
    }

    /// The name of a run that `cell` spilled. They count from 0.
    pub fn spill_name(self, job: JobId, cell: u32, spill: u32) -> String {
        format!("{}-{spill}", self.name(job, cell))
    }

    /// The cell whose object is called `name`, if it is of this series.
    pub fn cell(self, job: JobId, mut name: &str) -> Option<u32> {
        if self == Self::Parts {
            name = split_partition(name).1;
        }
        let mut digits = name.strip_prefix(&self.prefix(job))?;
        if !self.is_intermediate() {
            let sized = split_record_size(digits).filter(|_| self == Self::Generated);
            digits = sized.map(|(stem, _)| stem).or(without_extension(digits))?;
        }
        if self == Self::Parts {
            digits = split_edition(digits).0;
        }
        digits
            .parse()
            .ok()
            .filter(|cell| format!("{cell:08}") == digits)
    }

    /// Whether its objects are for the job's own use.
    pub fn is_intermediate(self) -> bool {
        !matches!(self, Self::Parts | Self::Generated)
    }
}

/// The cell that has made the piece at `url`, if that is a piece's.
pub fn cell_of_piece(url: &str) -> Option<u32> {
    let (_, name) = url.rsplit_once(PIECES).filter(|it| !it.1.contains('/'))?;
    name.get(..8)?.parse().ok()
}

/// The folders such as `dt=2026-12-21/` that `name` starts with, and the rest of it.
pub fn split_partition(name: &str) -> (&str, &str) {
    let folders = name.split_inclusive('/');
    let folders = folders.take_while(|it| it.ends_with('/') && it.contains('='));
    name.split_at(folders.map(str::len).sum())
}

/// The name for the repair of the damaged part `name`. Editions of a part sort between its neighbours.
pub fn next_edition(name: &str) -> String {
    with_edition(name, edition_of(name).saturating_add(1))
}

/// The name that the part `name` had before any repair.
pub fn first_edition(name: &str) -> String {
    with_edition(name, 0)
}

/// How many names the part `name` has had before this one.
pub fn edition_of(name: &str) -> u32 {
    split_part(name).1
}

fn with_edition(name: &str, edition: u32) -> String {
    match (split_part(name), edition) {
        ((stem, _, extension), 0) => format!("{stem}{extension}"),
        ((stem, _, extension), _) => format!("{stem}-{edition}{extension}"),
    }
}

/// The name of a part up to its cell, its edition, and its extension with the dot.
pub fn split_part(name: &str) -> (&str, u32, &str) {
    let (folder, file) = split_partition(name);
    let (stem, extension) = name.split_at(folder.len() + file.find('.').unwrap_or(file.len()));
    let (stem, edition) = split_edition(stem);
    (stem, edition, extension)
}

/// `stem` without the edition that it ends with, and that edition. The number of a cell is none,
/// since it starts with a zero or has eight digits.
pub(crate) fn split_edition(stem: &str) -> (&str, u32) {
    let split = stem.rsplit_once('-').and_then(|(rest, digits)| {
        let edition: u32 = digits.parse().ok()?;
        let is_edition = (1..10_000_000).contains(&edition) && edition.to_string() == digits;
        is_edition.then_some((rest, edition))
    });
    split.unwrap_or((stem, 0))
}

/// The size of the records in the file called `name`, if that is a name of test data.
pub fn generated_record_size(name: &str) -> Option<usize> {
    let mut job = JobId([0; 6]);
    hex::decode_to_slice(name.split('-').nth(1)?, &mut job.0).ok()?;
    Series::Generated.cell(job, name)?;
    Some(split_record_size(name)?.1)
}

/// The stem of a `name` such as `x.100B.dat`, and the size in it.
fn split_record_size(name: &str) -> Option<(&str, usize)> {
    let (stem, size) = name.strip_suffix(SIZED_EXTENSION)?.split_once('.')?;
    Some((stem, size.parse().ok()?))
}

/// `name` without its extension, if that is one that skysort gives its files.
pub fn without_extension(name: &str) -> Option<&str> {
    let (stem, extension) = name.split_once('.')?;
    let format = (extension.strip_suffix(".gz"))
        .or_else(|| extension.strip_suffix(".zst"))
        .unwrap_or(extension);
    let is_text = matches!(format, "txt" | "csv" | "tsv" | "jsonl");
    (is_text || matches!(extension, "dat" | "dat.zst" | "parquet")).then_some(stem)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::input::is_part;

    #[test]
    fn every_edition_is_a_part_of_its_cell_and_sorts_between_its_neighbours() {
        let job = JobId([0x12; 6]);
        for cell in [1, 10_000_000] {
            let [before, first, after] = [cell - 1, cell, cell + 1]
                .map(|it| format!("{}.dat.zst", Series::Parts.stem(job, it)));
            let mut name = first.clone();
            for edition in 0..12 {
                assert_eq!(edition_of(&name), edition);
                assert_eq!(first_edition(&name), first);
                assert_eq!(JobId::of_part(&name), Some((job, cell)));
                assert!(is_part(&name) && before < name && name < after, "{name}");
                name = next_edition(&name);
            }
        }
        for edition in ["0", "01", "+1", "", "x", "1-1"] {
            let name = format!("part-{job}-00000001-{edition}.dat");
            assert!(JobId::of_part(&name).is_none() && !is_part(&name), "{name}");
        }
    }
}
