//! What one driver spent and saw. Sessions feed the bill, the cost limit, `status` and `report`;
//! the result never depends on them.
//!
//! A driver rewrites its [`Session`] every few seconds. To keep that write small, it moves
//! finished attempts into [`AttemptPage`]s, which are written once.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::attempts::{Incident, Roster, setbacks};
use crate::cost::{Bill, InputReads, Prices, Requests, Usage};
use crate::input::Filter;
use crate::names::{JobId, Scratch, Series};
use crate::relay::Bounds;
use crate::spec::JobSpec;
use crate::step::Kind;

/// One run of the driver.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Session {
    /// When it began, in Unix seconds.
    pub started_at: f64,
    /// How long it had run when this was written.
    pub seconds: f64,
    /// Whether the driver has stopped.
    pub ended: bool,
    /// The error that it stopped with, if any, for `wait` to give.
    #[serde(default, skip_serializing_if = "is_default")]
    pub stop: Option<serde_json::Value>,
    /// Whether that was a refusal of its command, whose input is not the job's.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_refused: bool,
    /// Its attempts. As stored, those that it has seen end and that are in no page.
    pub attempts: Vec<AttemptEntry>,
    /// Its workers that may be running, unless they are many, and any whose records it has deleted.
    #[serde(default, skip_serializing_if = "is_default")]
    pub running: Vec<Running>,
    /// When it saw the manifest stored, in seconds from its start.
    #[serde(default, skip_serializing_if = "is_default")]
    pub committed_s: Option<f32>,
    /// Whether it created the job.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_first: bool,
    /// Whether it took over from another driver of the same command.
    #[serde(default, skip_serializing_if = "is_default")]
    pub continues: bool,
    /// The other sessions that it knew of, and not that they had ended. One may have saved nothing.
    #[serde(default, skip_serializing_if = "is_default")]
    pub uncounted: Vec<u32>,
    /// Whether it has cleaned up after the job.
    #[serde(default, skip_serializing_if = "is_default")]
    pub has_cleaned: bool,
    /// What its running workers have used, if they are too many to list.
    #[serde(default, skip_serializing_if = "is_default")]
    pub unlisted: Unlisted,
    /// How the silences of workers have ended, by which later drivers bill silent ones.
    #[serde(default, skip_serializing_if = "is_default")]
    pub silences: Silences,
    /// The driver's own requests.
    pub driver_usage: Usage,
    /// The reads of its command's sample of the input, if those carry a retrieval fee.
    #[serde(default, skip_serializing_if = "is_default")]
    pub sample_reads: InputReads,
    /// What the job's drivers in functions have used besides, as far as it knows.
    #[serde(default, skip_serializing_if = "is_default")]
    pub drivers: Roster,
    /// The prices that it pays.
    pub prices: Option<Prices>,
    /// Where the job's files are, so that they can be found even if the job's record is damaged.
    pub files: Option<JobFiles>,
    /// What it was asked to sort, so that the command that resumes the job can be given.
    #[serde(default, skip_serializing_if = "is_default")]
    pub request: Option<Request>,
    /// What it took the platform to allow.
    pub limits: Option<Limits>,
    /// When it could not start the workers that it wanted.
    #[serde(default)]
    pub held_back: Vec<Hold>,
    /// The bytes that are done and the bytes in all, for each pass.
    #[serde(default)]
    pub progress: Vec<(u64, u64)>,
}

/// What all the sessions of a large job add up to. Its leader keeps this current, so that `status` need not read every row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Overall {
    /// The job.
    pub job: JobId,
    /// Its sessions, oldest first. As stored, they have only their times and their progress.
    pub sessions: Vec<Session>,
    /// What they have cost together.
    pub bill: Bill,
    /// How many workers may be running.
    pub running: u32,
    /// How many passes have run.
    pub passes: usize,
    /// Its invocations.
    pub counts: Counts,
}

/// How many invocations a job has had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// In all.
    pub invocations: usize,
    /// With each incident, in the order of [`Incident::ALL`].
    pub incidents: [usize; Incident::ALL.len()],
}

impl Counts {
    /// Counts the attempts of `sessions`.
    pub fn of(sessions: &[Session]) -> Self {
        let setbacks = sessions.iter().flat_map(|it| setbacks(&it.attempts));
        let incidents = Vec::from_iter(setbacks.map(|it| Some(it?.incident)));
        let count = |incident| incidents.iter().filter(|it| **it == Some(incident)).count();
        Self {
            invocations: incidents.len(),
            incidents: Incident::ALL.map(count),
        }
    }
}

impl Session {
    /// How long it lasted. The workers of a driver that was killed or interrupted carried the job on until they ended.
    pub fn length_s(&self) -> f64 {
        let carried_on = self.attempts.iter().filter(|_| self.committed_s.is_none());
        let ends = carried_on.map(|attempt| attempt.end_s.into());
        ends.fold(self.seconds, f64::max)
    }
}

/// A worker that may be running.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Running {
    /// How it was started.
    pub launch: Launch,
    /// What its record said, if that has been deleted to stop it. This says whose worker it is.
    #[serde(default, skip_serializing_if = "is_default")]
    pub known: Option<AttemptEntry>,
}

/// The sum over some running workers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Unlisted {
    /// What they have used.
    pub usage: Usage,
    /// Their reads of the input.
    pub input: InputReads,
}

/// What became of the workers that went silent. One that is frozen is billed and one that has
/// vanished is not, and only time tells them apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Silences {
    /// How many were given up, though a reply could have come.
    pub gone: u32,
    /// How many a reply showed to have died, or were given up with no reply to come.
    pub died: u32,
    /// How many spoke again.
    pub frozen: u32,
    /// How long those had been silent, in all.
    pub frozen_s: f64,
    /// The longest of those silences.
    pub longest_s: f64,
    /// How many of those had hung, and spoke only by their deaths.
    pub hung: u32,
    /// How long those had been silent, in all.
    pub hung_s: f64,
}

/// The lease of a job, which names the driver that may invoke workers.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Leader {
    /// That driver's session.
    pub session: u32,
    /// When its present term began, in Unix seconds. This makes each renewal's ETag a new one.
    pub since: f64,
    /// How much longer than usual that term is, because the store is slow to answer its driver.
    pub extra: Duration,
    /// Its relay, if it runs in a function.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub relay: Option<u32>,
}

/// What one command asked of a job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request {
    /// The sort.
    #[serde(flatten)]
    pub asked: Asked,
    /// The function, if one was named.
    pub function: Option<String>,
    /// Whether the workers were to be local processes, even for data in S3.
    #[serde(default, skip_serializing_if = "is_default")]
    pub local: bool,
    /// The most memory that each was to have.
    #[serde(default, skip_serializing_if = "is_default")]
    pub memory_bytes: Option<u64>,
    /// The most that the job was to cost.
    pub max_dollars: Option<f64>,
    /// The most workers that were to run at once.
    pub workers: Option<u32>,
    /// The [number](crate::relay::Terms::number) of those limits. The highest among a job's sessions are its latest.
    #[serde(default, skip_serializing_if = "is_default")]
    pub number: u32,
    /// Whether the command may yet be refused for its input.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_unchecked: bool,
}

impl Request {
    /// The sort that it asked of a job which now lies in `output`, unless an earlier release stored too little.
    pub fn spec_in(&self, output: &str) -> Option<JobSpec> {
        let mut spec = self.asked.spec()?.clone();
        output.clone_into(&mut spec.sink.output);
        Some(spec)
    }

    /// Its limits.
    pub fn bounds(&self) -> Bounds {
        Bounds {
            dollars: self.max_dollars,
            workers: self.workers,
            bad_rows: self.asked.spec().and_then(|it| it.transform.max_bad_rows),
        }
    }

    /// Replaces them with the job's.
    pub fn set_bounds(&mut self, bounds: Bounds) {
        (self.max_dollars, self.workers) = (bounds.dollars, bounds.workers);
        if let Asked::Spec { spec } = &mut self.asked {
            spec.transform.max_bad_rows = bounds.bad_rows;
        }
    }
}

/// The sort that a [`Request`] is for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Asked {
    /// All of it.
    Spec {
        /// Its paths are absolute.
        spec: Box<JobSpec>,
    },
    /// A sort that an earlier release stored in another way.
    Earlier {
        /// Its INPUTs.
        #[serde(default)]
        inputs: Vec<String>,
    },
}

impl Asked {
    /// All of the sort, unless an earlier release asked for it.
    pub fn spec(&self) -> Option<&JobSpec> {
        match self {
            Self::Spec { spec } => Some(spec),
            Self::Earlier { .. } => None,
        }
    }

    /// Its INPUTs and their filter.
    pub fn selection(&self) -> (&[String], Filter) {
        match self {
            Self::Spec { spec } => (&spec.source.inputs, spec.source.filter.clone()),
            Self::Earlier { inputs } => (inputs, Filter::default()),
        }
    }
}

/// All that is needed to find the files that a job has made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobFiles {
    /// Every name has this in it.
    pub job: JobId,
    /// The buckets that hold its intermediates, if they are not in its output folder.
    pub scratch: Scratch,
}

/// The limits that a session ran within, from which each pass's least time follows.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Limits {
    /// The most workers at once.
    pub workers: u32,
    /// The speed of each one's link.
    pub link_bytes_per_s: f64,
    /// The reads that the job's buckets serve between them.
    pub reads_per_s: f64,
    /// Likewise, the writes.
    pub writes_per_s: f64,
    /// Whether the workers were functions, and not local processes.
    pub on_lambda: bool,
    /// Whether `workers` is the account's quota, and more were wanted.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_small_quota: bool,
}

/// A stretch of time in which a driver started fewer workers than it had work for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hold {
    /// Why.
    pub limit: Limit,
    /// Seconds from the start of the session.
    pub start_s: f32,
    /// Likewise.
    pub end_s: f32,
}

/// Attempts that one session has seen end. One that appears again may [supersede](AttemptEntry::supersedes) the
/// first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AttemptPage {
    /// The attempts.
    pub page: Vec<AttemptEntry>,
}

/// An [`AttemptPage`] that may also have the lines of drivers in functions, as one of those stores it
/// when it leaves.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PageWithDrivers {
    /// The attempts.
    pub page: Vec<AttemptEntry>,
    /// The drivers.
    #[serde(default)]
    pub drivers: Roster,
}

/// What the driver knows of an invocation when it starts it. The worker repeats this in its
/// record, so that the record can be billed even if the driver dies before it saves its session.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Launch {
    /// Its number in the session.
    pub ticket: u64,
    /// The kind of work.
    pub kind: Kind,
    /// The pass, from 0.
    pub pass: u8,
    /// The step.
    pub step: u32,
    /// The first of its cells.
    pub first_cell: u32,
    /// How many of its cells make a file, if it joins those too. Otherwise 0.
    #[serde(default, skip_serializing_if = "is_default")]
    pub per_file: u32,
    /// How many cells it was given.
    pub cells: u32,
    /// Why it was started.
    pub reason: Reason,
    /// The memory that it is billed for.
    pub memory_bytes: u64,
    /// Seconds from the start of the session to the invocation.
    pub start_s: f32,
    /// How often it rewrites its record.
    pub lease_s: f32,
    /// Whether it keeps a record at all.
    #[serde(default = "yes")]
    pub keeps_record: bool,
    /// What it stores. Unlike the number of its step, this is the same for every driver.
    #[serde(default)]
    pub series: Option<Series>,
    /// The work in each of its cells.
    #[serde(default)]
    pub cell_bytes: u64,
    /// How many sources it opens.
    #[serde(default)]
    pub opens: u32,
    /// How long the scheduler expected it to take.
    #[serde(default)]
    pub usual_s: f32,
    /// Whether it is expected to have the store copy each of its cells, which is billed as a write.
    #[serde(default, skip_serializing_if = "is_default")]
    pub has_copies: bool,
    /// The most that it may cost, if that is limited.
    #[serde(default, skip_serializing_if = "is_default")]
    pub dollars: Option<f64>,
    /// A bit for each of the 64 tickets before it, the latest lowest, which is set if its driver has heard
    /// that worker die. The driver may die too before it can save that.
    #[serde(default, skip_serializing_if = "is_default")]
    pub deaths: u64,
    /// Whether it has an allowance, and its job too little patience to do its cells again after an outage.
    #[serde(default, skip_serializing_if = "is_default")]
    pub has_short_patience: bool,
}

impl Launch {
    /// The numbers of the tickets that its `deaths` stand for.
    pub fn dead(self) -> impl Iterator<Item = u64> {
        let bits = (0..64).filter(move |bit| self.deaths >> bit & 1 == 1);
        bits.filter_map(move |bit| self.ticket.checked_sub(bit + 1))
    }

    /// Sets its `deaths` from the numbers of all the `dead`.
    pub fn set_dead(&mut self, dead: &BTreeSet<u64>) {
        let recent = dead.range(self.ticket.saturating_sub(64)..self.ticket);
        self.deaths = recent.map(|number| 1 << (self.ticket - 1 - number)).sum();
    }
}

/// One invocation, as a line of the bill and of the report. The fields that it shares with
/// [`Launch`] have the same meaning.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AttemptEntry {
    /// The session that started it, if that is not the one that has stored it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub session: Option<u32>,
    /// Its number in that session.
    pub ticket: u64,
    /// 0, unless the function service ran the same invocation again.
    #[serde(default, skip_serializing_if = "is_default")]
    pub copy: u8,
    /// The kind of work.
    pub kind: Kind,
    /// The pass, from 0.
    pub pass: u8,
    /// The step.
    #[serde(default)]
    pub step: u32,
    /// What it stores.
    #[serde(default, skip_serializing_if = "is_default")]
    pub series: Option<Series>,
    /// The first of its cells.
    #[serde(default)]
    pub first_cell: u32,
    /// How many of its cells make a file, if it joins those too. Otherwise 0.
    #[serde(default, skip_serializing_if = "is_default")]
    pub per_file: u32,
    /// How many cells it was given.
    pub cells: u32,
    /// Why it was started.
    pub reason: Reason,
    /// The memory that it is billed for.
    #[serde(default)]
    pub memory_bytes: u64,
    /// Seconds from the start of the session to the invocation.
    pub start_s: f32,
    /// Seconds from the start of the session to its end, or to the last that is known of it.
    pub end_s: f32,
    /// How long the worker ran, which leaves out the way there and back.
    #[serde(default)]
    pub billed_s: f32,
    /// The part of that for which it was frozen after its last report. Only a reply that its driver
    /// has timed shows this, so for the others it is estimated when the job ends.
    #[serde(default, skip_serializing_if = "is_default")]
    pub frozen_s: Option<f32>,
    /// For how long its worker stored no record, if that was long enough for it to store this itself.
    #[serde(default, skip_serializing_if = "is_default")]
    pub silent_s: Option<f32>,
    /// Whether its reply was overdue when the job ended, although no other had gone missing.
    #[serde(default, skip_serializing_if = "is_default")]
    pub owes_reply: bool,
    /// How many cells it reported as stored.
    pub done: u32,
    /// How many of those follow a cell that it did not.
    #[serde(default, skip_serializing_if = "is_default")]
    pub done_after_gap: u32,
    /// How it ended.
    pub fate: Fate,
    /// Whether its figures are partly an estimate, because its last report is not known.
    #[serde(default, skip_serializing_if = "is_default")]
    pub estimated: bool,
    /// How often that estimate has been corrected. Several sessions can hold the same attempt.
    #[serde(default, skip_serializing_if = "is_default")]
    pub revision: u8,
    /// Its store requests.
    pub requests: Requests,
    /// The 503 answers that it got.
    pub throttled: u32,
    /// The size of the records that it took in.
    #[serde(default)]
    pub record_bytes: u64,
    /// The bytes that it downloaded.
    #[serde(default)]
    pub read_bytes: u64,
    /// The bytes that it uploaded.
    #[serde(default)]
    pub written_bytes: u64,
    /// How long it took to open its sources.
    #[serde(default)]
    pub opened_s: f32,
    /// Its processor time.
    #[serde(default)]
    pub cpu_s: f32,
    /// The most that it was allowed to cost, for as long as its figures are an estimate.
    #[serde(default, skip_serializing_if = "is_default")]
    pub dollars: Option<f64>,
    /// What went wrong.
    #[serde(default, skip_serializing_if = "is_default")]
    pub error: Option<String>,
}

/// How an invocation ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Fate {
    /// It did all its cells.
    Finished,
    /// It stopped early, because another worker was ahead of it or its time was nearly up.
    Yielded,
    /// It reported an error.
    Failed,
    /// It died.
    Lost,
    /// It fell silent, and was never seen to end.
    Vanished,
    /// It was still running when it was last heard of.
    Outlived,
}

/// Why an invocation was started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Reason {
    /// No other had been given its cells.
    #[default]
    First,
    /// The one that had them died or failed.
    Retry,
    /// The one that has them is slow.
    Speculation,
    /// The one that had them ran out of time.
    Continuation,
    /// Their objects were lost or damaged.
    Repair,
}

/// What keeps a driver from starting more workers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Limit {
    /// The store refuses requests.
    Store,
    /// The function service refuses invocations.
    Quota,
}

impl From<Launch> for AttemptEntry {
    /// An invocation of which nothing has been heard.
    fn from(launch: Launch) -> Self {
        Self {
            session: None,
            ticket: launch.ticket,
            copy: 0,
            kind: launch.kind,
            pass: launch.pass,
            step: launch.step,
            series: launch.series,
            first_cell: launch.first_cell,
            per_file: launch.per_file,
            cells: launch.cells,
            reason: launch.reason,
            memory_bytes: launch.memory_bytes,
            start_s: launch.start_s,
            end_s: launch.start_s,
            billed_s: 0.0,
            frozen_s: None,
            silent_s: None,
            owes_reply: false,
            done: 0,
            done_after_gap: 0,
            fate: Fate::Outlived,
            estimated: true,
            revision: 0,
            requests: Requests::default(),
            throttled: 0,
            record_bytes: 0,
            read_bytes: 0,
            written_bytes: 0,
            opened_s: 0.0,
            cpu_s: 0.0,
            dollars: launch.dollars,
            error: None,
        }
    }
}

impl AttemptEntry {
    /// Whether it may have stored files of the result, in a job of so many `passes`.
    pub fn makes_parts(&self, passes: usize) -> bool {
        self.kind.is_bulk() && (self.per_file > 0 || usize::from(self.pass) + 1 == passes)
    }

    /// The numbers of those.
    pub fn parts(&self) -> std::ops::Range<u32> {
        let cells = self.first_cell..self.first_cell.saturating_add(self.cells);
        crate::task::Pieces::new(self.per_file.max(1)).files_of(cells)
    }

    /// How many of the cells that are `done` follow one of its cells that is not.
    pub fn count_after_gap(&self, done: &[u32]) -> u32 {
        let mut done = done.to_vec();
        done.sort_unstable();
        let in_place = (done.iter().zip(self.first_cell..)).take_while(|(it, place)| *it == place);
        (done.len() - in_place.count()) as u32
    }

    /// The time from its invocation to its end.
    pub fn seconds(&self) -> f64 {
        f64::from(self.end_s - self.start_s).max(0.0)
    }

    /// Whether its worker has counted its figures, and a reply has shown that it then ended.
    pub fn is_counted(&self) -> bool {
        !self.estimated && self.frozen_s.is_some()
    }

    /// What it used.
    pub fn usage(&self) -> Usage {
        let mut usage = Usage {
            requests: self.requests,
            throttled: self.throttled.into(),
            invocations: 1,
            ..Usage::default()
        };
        usage.add_time(self.memory_bytes, self.billed_s.into());
        usage
    }

    /// Whether these figures are better than those that were `known` of the same attempt.
    pub fn supersedes(&self, known: &Self) -> bool {
        match (known.estimated, self.estimated) {
            (true, true) => {
                (self.billed_s, self.revision) >= (known.billed_s, known.revision)
                    || known.fate == Fate::Outlived
            }
            // A death after the last record changes no figure.
            (false, false) if self.fate == Fate::Lost && known.fate != Fate::Lost => true,
            (false, false) => self.billed_s > known.billed_s,
            (is_guess, _) => is_guess,
        }
    }

    /// What it read of the input.
    pub fn input(&self) -> InputReads {
        // A job's worker also looks for the outcome, at its start and at its end. A scan has no job.
        let looks = if self.kind == Kind::Scan { 0 } else { 2 };
        match self.kind.reads_input() {
            true => InputReads {
                bytes: self.read_bytes.max(self.record_bytes),
                requests: self.requests.get.saturating_sub(looks),
            },
            false => InputReads::default(),
        }
    }
}

impl Unlisted {
    /// Counts `entry` too.
    pub fn add(&mut self, entry: &AttemptEntry) {
        self.usage += entry.usage();
        self.input += entry.input();
    }
}

impl Serialize for Session {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for Session {
    /// Reads a session of any format.
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut stored = serde_json::Map::deserialize(deserializer)?;
        super::legacy::session::upgrade(&mut stored).map_err(D::Error::custom)?;
        Self::deserialize(serde_json::Value::Object(stored)).map_err(D::Error::custom)
    }
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

fn yes() -> bool {
    true
}
