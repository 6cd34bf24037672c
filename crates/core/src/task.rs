//! What the driver sends a worker, and what comes back.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::allowance::Allowance;
use crate::commit::{CommitTask, Destinations, InspectTask};
use crate::facts::SplitFacts;
use crate::form::Form;
use crate::formats::digest::Spans;
use crate::formats::session::Launch;
pub use crate::group::{Group, Target};
use crate::input::{Selection, SurveyTask, Waivers};
use crate::names::{Generation, JobId, Scratch, Series};
use crate::records::{Generator, Ties};
use crate::report::Report;
use crate::table::Profile;

/// Long enough for a worker to be stopped many times, if it has only a share of a processor.
pub const PROBE_TIME: Duration = Duration::from_millis(300);

/// A larger profile is left out of tasks, of which Lambda takes 6 MB.
const MOST_SENT_PROFILE_BYTES: usize = 1 << 20;

/// The payload of an invocation. It is all that the worker needs to know.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Task {
    /// What every task of the job shares.
    #[serde(flatten)]
    pub context: Context,
    /// The cells to do, in order.
    pub cells: Range<u32>,
    /// Whether their objects were found damaged. Intermediates may then be written over.
    pub replace: bool,
    /// Where to store those parts among its cells that do not just take their first names.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub destinations: Destinations,
    /// Where the worker keeps its record, unless the command may leave none.
    #[serde(rename = "lease")]
    pub heartbeat: Option<Heartbeat>,
    /// How fast it may start reads, if the store is known to be busy.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reads_per_s: Option<f64>,
    /// What many workers have found the store's silences to be, so that it need not find out for itself.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub silence: Option<crate::report::Silence>,
    /// What it may cost, if the job's cost is limited.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub allowance: Option<Allowance>,
    /// What the cells are.
    pub work: Work,
}

/// The record that a worker keeps of itself, which is its [`Report`](crate::report::Report).
/// Deleting the record stops the worker when it next comes to rewrite it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// Its name under OUTPUT.
    pub name: String,
    /// How often it is rewritten.
    pub period: Duration,
    /// What the driver knew of the invocation, so that the record can be billed without it.
    pub launch: Option<Launch>,
    /// What the worker must achieve, or else raise its flag.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trial: Option<Trial>,
    /// The time that its cells are planned to take, if it should yield when its processor is too slow for that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pace: Option<Duration>,
    /// Whether the reply leaves the receipts to the record, since a worker will tally them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub keeps_receipts: bool,
}

/// How far any healthy worker comes, soon after it has opened its sources.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trial {
    /// The longest that the trial waits for them to be open.
    pub opening: Duration,
    /// How soon.
    pub length: Duration,
    /// It takes in this much of records,
    pub record_bytes: u64,
    /// or it downloads this much.
    pub read_bytes: u64,
}

impl Trial {
    /// Whether the worker of `report` has come that far.
    pub fn is_passed_by(&self, report: &Report) -> bool {
        report.record_bytes >= self.record_bytes || report.read_bytes >= self.read_bytes
    }
}

/// The part of a task that depends only on the job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Context {
    /// The only [`ENGINE_VERSION`](crate::ENGINE_VERSION) that may do the work.
    pub engine: String,
    /// The job's OUTPUT.
    pub output: String,
    /// The buckets that its intermediates are spread over, if they are not under OUTPUT.
    pub scratch: Scratch,
    /// The job.
    pub job: JobId,
    /// Its generation, if it is a sort, and so can have an outcome.
    pub generation: Option<Generation>,
    /// Whether it has committed, so that the work mends its result and its outcome stops nobody.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_committed: bool,
    /// Whether each upload of a file of its result needs a note in [`JobId::uploads_folder`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub notes_uploads: bool,
    /// How its records are read and written.
    #[serde(flatten)]
    pub form: Form,
    /// The checks of the input that the user has waived.
    pub waivers: Waivers,
    /// The memory that the worker may use.
    pub memory_bytes: u64,
    /// What it may use besides, since a worker before it stopped for [`Stop::Memory`]. No cell's
    /// bytes depend on that.
    #[serde(default, skip_serializing_if = "crate::group::is_zero")]
    pub spare_bytes: u64,
    /// The job's [`Plan::counted_bytes`](crate::plan::Plan::counted_bytes).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub counted_bytes: Option<u64>,
    /// How long a worker may run, if that is limited.
    pub timeout: Option<Duration>,
    /// How long to keep trying a store that fails.
    pub patience_s: f64,
}

impl Context {
    /// The job's generation, if an outcome of it would end the work.
    pub fn undecided_generation(&self) -> Option<Generation> {
        self.generation.filter(|_| !self.is_committed)
    }

    /// The name of the job's object for `cell` of `series`.
    pub fn name(&self, series: Series, cell: u32) -> String {
        series.file_name(self.job, cell, &self.form)
    }
}

/// The work of a task, by [`Kind`](crate::step::Kind).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Work {
    /// The one cell is the survey of an input with many files.
    List(SurveyTask),
    /// The one cell is to keep the processor busy for [`PROBE_TIME`].
    Probe,
    /// Each cell is a split of input, sorted.
    Sort {
        /// What to read.
        splits: Selection,
        /// Where to write.
        target: Target,
        /// A split is cut into runs of this size. All but the last are spilled: they are stored
        /// under their own names, before the cell's object.
        run_bytes: u64,
        /// The facts about each split, if a stage has been planned from an earlier reading of it.
        expected: Vec<SplitFacts>,
    },
    /// Each cell is a shard of the group's cuts.
    Cut {
        /// The group.
        group: Group,
        /// Those of each source, if the sources are merged groups.
        spans: Vec<Spans>,
    },
    /// Each cell is the range between two cuts, merged.
    Merge(Group),
    /// The one cell is a merged group's digest.
    Digest {
        /// The group.
        group: Group,
        /// Those of its merge.
        spans: Spans,
    },
    /// Each cell is a file of the result, joined from cells of the last merge.
    Join(Pieces),
    /// The one cell is to find which of a group's objects are lost.
    Audit {
        /// The group.
        group: Group,
        /// Those of its runs, cuts, cells and digest that have all been stored.
        series: Vec<Series>,
        /// Those of its cells that have been stored, if not all have.
        merged: Vec<Range<u32>>,
    },
    /// Check that the result's files are all stored, and perhaps store the manifest.
    Commit(CommitTask),
    /// The one cell is to read some of the result's files.
    Inspect(InspectTask),
    /// The one cell is to read the statistics of some Parquet files in OUTPUT, given by name and size.
    Footers(Vec<(String, u64)>),
    /// Each cell is a file of test data.
    Generate {
        /// The data set.
        generator: Generator,
        /// How many files it is divided into.
        files: u32,
    },
    /// Each cell is a split of records, summarized.
    Scan(ScanTask),
}

/// How the cells of a last merge make up files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pieces {
    /// How many cells each file has.
    pub per_file: u32,
    /// Whether the merger of a file's first piece tries to join it, which needs a store that copies.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub are_joined_at_once: bool,
    /// Whether a merger has the processor time to hold pieces packed, and unpack them again as they are sent.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_stay_packed: bool,
}

impl Pieces {
    /// So many for each file, which are joined only once all are stored.
    pub fn new(per_file: u32) -> Self {
        let are_joined_at_once = false;
        Self {
            per_file,
            are_joined_at_once,
            may_stay_packed: false,
        }
    }

    /// The files that have any of `cells`.
    pub fn files_of(self, cells: Range<u32>) -> Range<u32> {
        cells.start / self.per_file..cells.end.div_ceil(self.per_file)
    }

    /// The cells that make `files`.
    pub fn of(self, files: Range<u32>) -> Range<u32> {
        files.start * self.per_file..files.end * self.per_file
    }
}

/// Splits to summarize.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScanTask {
    /// What to read.
    pub splits: Selection,
    /// What the rows of a Parquet result showed of their columns, and so are converted by.
    pub profile: Option<Profile>,
    /// What the job did about equal keys, if the splits are the files of its result.
    pub result: Option<Ties>,
    /// How much of its first and last key the summary of a table's split has.
    pub key_bytes: usize,
}

impl ScanTask {
    /// How much of its first and last key the summary of a result's file has. That is more than
    /// the manifest has, and little enough for a reply to hold hundreds.
    pub const KEY_BYTES: usize = 4 << 10;
    /// The same for files whose order that leaves open. A reply holds two such keys in hexadecimal.
    pub const LONG_KEY_BYTES: usize = 1400 << 10;

    /// Whether no key may occur twice.
    pub fn is_unique(&self) -> bool {
        self.result.is_some_and(|ties| ties.unique)
    }
}

impl Work {
    /// The same, with a [stub](Profile::stub) in place of a large profile. The worker finds that in the
    /// record of the last stage, or in the manifest.
    #[must_use]
    pub fn lightened(mut self) -> Self {
        if let Some(Some(profile)) = self.profile_slot()
            && profile.0.len() > MOST_SENT_PROFILE_BYTES
        {
            *profile = profile.stub();
        }
        self
    }

    /// The same, with any input that it reads [in doubt](Selection::is_doubted).
    #[must_use]
    pub fn doubted(mut self) -> Self {
        if let Self::Sort { splits, .. } | Self::Scan(ScanTask { splits, .. }) = &mut self {
            splits.is_doubted = true;
        } else if let Self::Merge(group) = &mut self {
            group.ready.is_doubted = group.has_ready_runs();
        }
        self
    }

    /// Whether it is so.
    pub fn is_doubted(&self) -> bool {
        matches!(self, Self::Sort { splits, .. } | Self::Scan(ScanTask { splits, .. }) if splits.is_doubted)
    }

    /// The profile that doing it takes.
    pub fn profile(&self) -> Option<&Profile> {
        match self {
            Self::Merge(Group { profile, .. }) | Self::Scan(ScanTask { profile, .. }) => {
                profile.as_ref()
            }
            Self::Commit(CommitTask { expected, .. })
            | Self::Inspect(InspectTask { expected, .. }) => expected.profile.as_ref(),
            _ => None,
        }
    }

    /// The same, with `profile` in place of its own.
    #[must_use]
    pub fn with_profile(mut self, profile: Profile) -> Self {
        if let Some(slot) = self.profile_slot() {
            *slot = Some(profile);
        }
        self
    }

    fn profile_slot(&mut self) -> Option<&mut Option<Profile>> {
        match self {
            Self::Cut { group, .. }
            | Self::Merge(group)
            | Self::Digest { group, .. }
            | Self::Audit { group, .. } => Some(&mut group.profile),
            Self::Commit(CommitTask { expected, .. })
            | Self::Inspect(InspectTask { expected, .. }) => Some(&mut expected.profile),
            Self::Scan(task) => Some(&mut task.profile),
            Self::List(_)
            | Self::Probe
            | Self::Footers(_)
            | Self::Join(_)
            | Self::Sort { .. }
            | Self::Generate { .. } => None,
        }
    }

    /// The series that its cells are stored in, if they are stored.
    pub fn series(&self) -> Option<Series> {
        match self {
            Self::Sort { target, .. } | Self::Merge(Group { target, .. }) => Some(target.series),
            Self::Cut { group, .. } => Some(Series::Cuts(group.id)),
            Self::Digest { group, .. } => Some(Series::Digest(group.id)),
            Self::Join(_) => Some(Series::Parts),
            Self::Generate { .. } => Some(Series::Generated),
            Self::List(_)
            | Self::Probe
            | Self::Audit { .. }
            | Self::Commit(_)
            | Self::Inspect(_)
            | Self::Footers(_)
            | Self::Scan(_) => None,
        }
    }
}

impl Profile {
    /// No profile starts so.
    const STUB_MARK: &str = "stored, with the CRC-32 ";

    /// What stands for it in a task that it is too large for.
    #[must_use]
    pub fn stub(&self) -> Self {
        let crc32 = crc32fast::hash(self.0.as_bytes());
        Self(format!("{}{crc32:08x}", Self::STUB_MARK))
    }

    /// Whether it only stands for another.
    pub fn is_stub(&self) -> bool {
        self.0.starts_with(Self::STUB_MARK)
    }
}

/// Why a worker stops early, named by what the driver should do about it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "lowercase")]
pub enum Stop {
    /// Another worker is ahead of it, or its time or its allowance is nearly up. Hand out what is
    /// left.
    #[error("the worker ran out of time, or another was ahead of it")]
    Yield,
    /// Its time ran out inside one stretch of a file that cannot be divided. Try again, in case the
    /// worker was a slow one, and then stop. The job can be resumed, since the link or the store may
    /// have been slow.
    #[error(
        "{0} cannot be divided, and takes a worker longer than its time limit; split it into smaller files or row groups, or store it uncompressed"
    )]
    Outlasted(String),
    /// The store is not answering. Try again, for as long as patience lasts.
    #[error("{0}")]
    Wait(String),
    /// Something went wrong that may not happen again. Try a few more times.
    #[error("{0}")]
    Retry(String),
    /// An intermediate is lost or corrupt. Make it again.
    #[error("{error}")]
    Repair {
        /// Its series.
        series: Series,
        /// Its cell.
        cell: u32,
        /// What is wrong with it.
        error: String,
    },
    /// A person must act, for example to grant a permission or to free disk space. Stop; the job
    /// can be resumed.
    #[error("{0}")]
    Halt(String),
    /// A file of the input is missing. Stop; the job can be resumed if it comes back unchanged.
    #[error("{0}")]
    Absent(String),
    /// A key that was only guessed to be text needs a type. Stop; the job can be resumed as text.
    #[error("{0}")]
    Untyped(String),
    /// More rows are bad than the command allows. Stop; the job can be resumed with a higher limit.
    #[error("{0}")]
    BadRows(String),
    /// The work does not fit the worker's memory. Try a larger worker, or if there is none, stop;
    /// the job can be resumed with more.
    #[error("{error}")]
    Memory {
        /// What does not fit.
        error: String,
        /// The memory of a worker that it would fit, if that is known.
        enough: Option<u64>,
    },
    /// The job can never succeed. End it.
    #[error("{0}")]
    Abort(String),
    /// The job has an outcome. Go and read it.
    #[error("the job has ended")]
    Ended,
}
