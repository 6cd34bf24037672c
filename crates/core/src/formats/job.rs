//! The two records that say what a job is and how it ended. Each is created once and never changed
//! or deleted.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::legacy::StoredFailure;
use super::session::{Request, Session};
use super::{Damage, Protocol};
use crate::ENGINE_VERSION;
use crate::budget::Budget;
use crate::commit::Renamed;
use crate::cost::Usage;
use crate::form::Form;
use crate::input::{Files, Input, Sampled};
use crate::names::{JobId, Scratch};
use crate::plan::{MergePass, Plan};
use crate::planner::MAX_PASSES;
use crate::records::{Model, Ties, Totals};
use crate::spec::JobSpec;

/// What a job sorts, and how its first pass is done. Its [`Stage`](crate::stage::Stage)s say the
/// rest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Job {
    /// Part of the name of everything that the job writes.
    pub id: JobId,
    /// The [`ENGINE_VERSION`] that may work on it.
    pub engine: String,
    /// What its records mean. If it is not stored, it is that of `engine`.
    #[serde(default)]
    pub protocol: Protocol,
    /// When it was started, in Unix seconds.
    pub started_at: f64,
    /// The folder that the paths of `files` are relative to.
    pub input: String,
    /// The OUTPUT that it was started in, which tells it from a copy. Versions before 0.4.0 did
    /// not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub output: Option<String>,
    /// What the command that started it asked for, likewise. It may have saved no session.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub request: Option<Request>,
    /// What that command had used with this record. Versions before 0.6.0 did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_usage: Option<Usage>,
    /// The relay of that command, if one of its drivers began the job.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub relay: Option<u32>,
    /// The input, in order.
    pub files: Files,
    /// The first of the files that hold bytes but are not input.
    pub skipped: Vec<String>,
    /// How its records are read and written.
    #[serde(flatten)]
    pub form: Form,
    /// What the sample of its input showed, so that a resume can forecast it with no other.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sampled: Option<Sampled>,
    /// The buckets that its intermediates are spread over.
    #[serde(default)]
    pub scratch: Scratch,
    /// How it is sorted.
    pub plan: Plan,
    /// What its records are packed by, if the plan says that they are. Workers read it here.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub model: Option<Model>,
}

/// How a job ended. Whoever creates this record decides, and anyone may then finish what it says.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "outcome", rename_all = "lowercase")]
pub enum Outcome {
    /// The output was proved whole. Its parts stay for good.
    Committed {
        /// The CRC-32 of the manifest's bytes.
        manifest_crc32: u32,
    },
    /// Someone cancelled the job, or started afresh.
    Cancelled,
    /// The job can never succeed.
    Failed(Failure),
}

/// The record of an [`Outcome`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decision {
    /// Whose it is. Versions before 0.4.0 did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub job: Option<JobId>,
    /// The later editions of parts that a commit has chosen. Its manifest is made again from them.
    #[serde(default, skip_serializing_if = "Renamed::is_empty")]
    pub renamed: Renamed,
    /// What a commit's manifest counts as duplicates. No file tells that of a cell which kept no rows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dropped: Option<Dropped>,
    /// What was decided.
    #[serde(flatten)]
    pub outcome: Outcome,
}

/// The records that a job has left out as duplicates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dropped {
    /// What they add up to, as they would have been written.
    pub totals: Totals,
    /// How many of them have a null in their key.
    pub nulls: u64,
}

impl Decision {
    /// Whether it ends `job`, and not another that had the same generation.
    pub fn is_of(&self, job: JobId) -> bool {
        self.job.is_none_or(|own| own == job)
    }
}

/// Why a job can never succeed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredFailure")]
pub struct Failure {
    /// For programs.
    pub cause: Cause,
    /// For people.
    pub error: String,
}

/// What a [`Failure`] is due to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Cause {
    /// The input has changed, is malformed, or cannot be sorted as was asked.
    Input,
    /// What the job has stored is wrong: its parts are not its input, or its outcome is unreadable.
    Damage,
}

impl Outcome {
    /// The outcome of a job that has failed.
    pub fn failed(cause: Cause, error: impl ToString) -> Self {
        let error = error.to_string();
        Self::Failed(Failure { cause, error })
    }
}

impl Job {
    /// Whether this program would make the same cells for it, and keep its records by the same rules.
    pub fn is_runnable(&self) -> bool {
        self.protocol == Protocol::CURRENT && self.engine == ENGINE_VERSION
    }

    /// Bytes of input.
    pub fn bytes(&self) -> u64 {
        self.files.bytes()
    }

    /// The last request that was made of it: by one of its `sessions`, oldest first, or else by the
    /// command that began it. One that was refused does not count, in any of its drivers' sessions.
    pub fn last_request<'a>(&'a self, sessions: &'a [Session]) -> Option<&'a Request> {
        let is_refused = |request: &Request| {
            let mut refused = sessions.iter().filter(|it| it.is_refused);
            refused.any(|it| it.request.as_ref() == Some(request))
        };
        let requests = sessions.iter().filter_map(|it| it.request.as_ref());
        let requests = requests.filter(|it| !is_refused(it));
        (requests.max_by_key(|it| it.number)).or(self.request.as_ref())
    }

    /// Whether the command that began it asked for `spec`, wherever the job has been moved since.
    pub fn was_begun_by(&self, spec: &JobSpec) -> bool {
        let own = self.request.as_ref();
        own.and_then(|it| it.spec_in(&spec.sink.output)).as_ref() == Some(spec)
    }

    /// How a sort of the files in `input` would not be this job, whatever the files are.
    pub fn difference(&self, form: &Form, ties: Ties, input: &str) -> Option<String> {
        if let Some(difference) = self.form.difference(form) {
            return Some(difference);
        }
        if self.plan.ties != ties {
            return Some(format!("it {}, and this {ties}", self.plan.ties));
        }
        (self.input != input).then(|| format!("its input is in {}, not in {input}", self.input))
    }

    /// Checks what [`Shape`](crate::shape::Shape) relies on, since a checksum shows only that the
    /// bytes are as written.
    fn check(&self) -> Result<(), Damage> {
        let Self { files, plan, .. } = self;
        Damage::unless(
            files.is_sound(&self.form.layout()),
            "its input cannot be divided into records",
        )?;
        let sized = |merge: &MergePass| {
            merge.fan_in > 0
                && (1..1 << 32).contains(&merge.blocks.bytes)
                && self
                    .bytes()
                    .checked_div(merge.cell_bytes)
                    .is_some_and(|cells| cells < 1 << 31)
        };
        let weight = Input::from(files).weight();
        let has_runs = plan.ready.runs.is_empty() || plan.ready.gaps(weight).next().is_some();
        let sound = plan.workers > 0
            && plan.packs() == self.model.is_some()
            && plan.memory_bytes >= Budget::MIN_MEMORY_BYTES
            && plan.passes() <= MAX_PASSES.into()
            && u64::from(plan.runs) <= weight.max(1)
            && plan.ready.fits(
                files.count(),
                self.form.layout().decoded_bytes(self.bytes()),
                weight,
            )
            && (plan.ready.runs.is_empty() || !plan.merges.is_empty())
            && plan.merges.iter().all(sized)
            && plan
                .merges
                .iter()
                .fold(plan.runs, |sources, merge| sources.div_ceil(merge.fan_in))
                == u32::from(has_runs);
        Damage::unless(sound, "its plan cannot sort its input")
    }
}

// `remote = "Self"` makes the derived code inherent functions, so that no job can be parsed without
// its check.
impl<'de> Deserialize<'de> for Job {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut job = Self::deserialize(deserializer)?;
        if job.protocol == Protocol::default() {
            job.protocol = Protocol::of_release(&job.engine);
        }
        job.check().map(|()| job).map_err(serde::de::Error::custom)
    }
}

impl Serialize for Job {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}
