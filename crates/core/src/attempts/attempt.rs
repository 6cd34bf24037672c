//! An open row: all that is known of an invocation, for as long as its worker may be running.

use std::fmt;
use std::time::Duration;

use crate::formats::session::{AttemptEntry, Fate, Launch};
use crate::names::{DUPLICATE_SUFFIX, JobId};
use crate::report::{Phase, Report};
use crate::step::{Kind, Span};
use crate::task::Stop;
use crate::tuning::{VANISHED, renewal_pause};

/// The store's clock tells only whole seconds, and a record takes a moment to arrive.
pub(super) const CLOCK_SLACK: Duration = Duration::from_millis(1500);
/// Errors are kept for people to read, and a session is rewritten often.
const LONGEST_ERROR_CHARS: usize = 400;

/// Names an attempt, and its worker's record. Later attempts sort after earlier ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket {
    /// Its number in its session.
    pub number: u64,
    /// The run of the driver that started it.
    pub session: u32,
    /// 0, unless the function service ran the same invocation again.
    pub copy: u8,
}

/// An invocation whose worker may be running. Once it cannot be, only its entry is kept.
#[derive(Clone, Debug)]
pub(crate) struct Attempt {
    pub launch: Launch,
    /// How many rows its table had opened before it.
    pub serial: u64,
    pub state: State,
    /// Its line of the bill, as far as its latest record goes.
    pub entry: AttemptEntry,
    /// That record. Until it has one, this is of a worker that has just begun.
    pub report: Report,
    pub started: Duration,
    /// How long it then waited on the driver's link. Until it is heard of, how long it may have.
    pub wait: Duration,
    /// When its worker had begun. An invocation can be delivered late, so a record tells best.
    pub begun_by: Duration,
    /// When its latest record was first seen, or else when its worker should have begun.
    pub heard: Duration,
    /// When a check last found no newer record.
    pub missed: Duration,
    /// When the first record was written that showed it to have come as far as the latest does.
    pub advanced: Duration,
    /// Why its reply will not come, if that is known.
    pub lost: Option<String>,
    /// When it is taken to have ended, if it has neither a reply to come nor a record.
    pub presumed_end: Option<Duration>,
    /// Whether it counts against the limit on workers.
    pub holds_slot: bool,
    /// Whether it was found in the store, so that no reply is awaited.
    pub is_replayed: bool,
    /// Whether its record has been deleted, or is about to be, to stop its worker.
    pub is_stopped: bool,

    // The rest is the scheduler's to decide.
    /// The cells that it is expected to do.
    pub span: Span,
    pub role: Role,
    /// How many times its first cell had been handed out before.
    pub tries: u32,
    /// How many of those times it came back for being slow.
    pub slow_tries: u32,
    /// Whether it may write over its cells.
    pub replace: bool,
    /// What it still counts for in the congestion window.
    pub demand: Demand,
}

/// What is known of a worker. Its attempt ends with a [`Fate`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum State {
    /// It was invoked, and has said nothing.
    Launched,
    /// The request to start it failed, so only a record would show that it ever ran.
    Doubtful,
    /// It has written a record.
    Running,
    /// It has written its last record, and is about to reply.
    Exiting,
}

/// What the scheduler wants of a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    /// Its cells are its own.
    Owner { has_backup: bool },
    /// It does the same cells as an owner, in case that fails.
    Backup,
    /// It has no cells any more, but holds a slot.
    Dismissed,
    /// It works on no step of the present run, but holds a slot. Its span means nothing.
    Stray,
}

/// What an attempt asks of the store.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Demand {
    /// The opening reads that its first record is to acknowledge.
    pub opening: f64,
    /// The reads a second that it makes after those.
    pub per_s: f64,
    /// The part of `per_s` that is expected, and has not been seen in a record.
    pub expected_per_s: f64,
}

impl Ticket {
    /// The name of its worker's record in `job`.
    pub fn record(self, job: JobId) -> String {
        format!("{}{self}", job.attempts_folder())
    }

    /// The line of the bill that its worker's last `report` makes, if that repeats the launch.
    pub fn entry(self, report: &Report) -> Option<AttemptEntry> {
        Some(AttemptEntry {
            copy: self.copy,
            ..reported(&report.launch?.into(), report)
        })
    }

    /// The ticket that a worker's record is named for, within its folder.
    pub fn parse(name: &str) -> Option<Self> {
        let (session, number) = name.trim_end_matches(DUPLICATE_SUFFIX).split_once('-')?;
        Some(Self {
            number: number.parse().ok()?,
            session: u32::from_str_radix(session, 16).ok()?,
            copy: name.matches(DUPLICATE_SUFFIX).count().try_into().ok()?,
        })
    }
}

impl From<u64> for Ticket {
    /// The ticket with this `number` in session 0.
    fn from(number: u64) -> Self {
        Self {
            number,
            ..Self::default()
        }
    }
}

impl fmt::Display for Ticket {
    /// The name of its worker's record, within its folder.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let suffix = DUPLICATE_SUFFIX.repeat(self.copy.into());
        write!(f, "{:08x}-{:08}{suffix}", self.session, self.number)
    }
}

impl Attempt {
    /// An invocation that was made at `started`, and that the scheduler has no use for yet.
    pub fn new(launch: Launch, started: Duration) -> Self {
        Self {
            launch,
            serial: 0,
            state: State::Launched,
            entry: launch.into(),
            report: Report {
                phase: Phase::Opening,
                ..Report::default()
            },
            started,
            wait: Duration::ZERO,
            begun_by: started + CLOCK_SLACK,
            heard: started,
            missed: Duration::ZERO,
            advanced: started,
            lost: None,
            presumed_end: None,
            holds_slot: true,
            is_replayed: false,
            is_stopped: false,
            span: Span {
                step: 0,
                cells: 0..0,
            },
            role: Role::Stray,
            tries: 0,
            slow_tries: 0,
            replace: false,
            demand: Demand::default(),
        }
    }

    /// What stands for the launch of `ticket` until a record repeats it. It has no cells.
    pub(super) fn unknown_launch(ticket: u64) -> Launch {
        Launch {
            ticket,
            kind: Kind::Audit,
            pass: 0,
            step: 0,
            first_cell: 0,
            per_file: 0,
            cells: 0,
            reason: Default::default(),
            memory_bytes: 0,
            start_s: 0.0,
            lease_s: 1.0,
            keeps_record: true,
            series: None,
            cell_bytes: 0,
            opens: 0,
            usual_s: 0.0,
            has_copies: false,
            dollars: None,
            deaths: 0,
            has_short_patience: false,
        }
    }

    pub fn owns(&self) -> bool {
        matches!(self.role, Role::Owner { .. })
    }

    /// Whether a record of it has been seen.
    pub fn is_heard(&self) -> bool {
        matches!(self.state, State::Running | State::Exiting)
    }

    /// Whether the request to start it has failed, and no record shows that it runs.
    pub fn is_doubtful(&self) -> bool {
        self.state == State::Doubtful
    }

    /// Whether no driver has seen a sign that it began.
    pub(super) fn is_traceless(&self) -> bool {
        self.state == State::Launched && self.entry.billed_s == 0.0
    }

    /// Whether it has cells, and nothing is known to be wrong with it.
    pub fn is_healthy(&self) -> bool {
        self.owns() && self.report.trouble.is_none() && self.state != State::Doubtful
    }

    /// Whether no reply can come, even if its worker is killed.
    pub fn is_unanswered(&self) -> bool {
        self.is_replayed || self.lost.is_some()
    }

    pub fn has_ended(&self) -> bool {
        self.state == State::Exiting
    }

    /// When its latest record was written, at the earliest.
    pub fn reported_at(&self) -> Duration {
        self.started + self.wait + self.report.elapsed
    }

    /// How long its worker waits between that record and the next.
    pub fn renewal_pause(&self) -> Duration {
        renewal_pause(duration(self.launch.lease_s), self.report.elapsed)
    }

    /// How long after it was due its next record has been seen to be missing.
    pub fn lateness(&self) -> Duration {
        self.missed
            .saturating_sub(self.heard + self.renewal_pause())
    }

    /// Whether it has missed a whole renewal, and so is frozen or gone.
    pub fn is_silent(&self) -> bool {
        self.launch.keeps_record && self.lateness() > self.renewal_pause() + CLOCK_SLACK
    }

    /// Whether it is a sorter that has begun an upload since its latest record, if it has kept its pace
    /// until it has run for `seconds`. Sorters keep step, so such writes do not average out over a fleet.
    pub(super) fn has_begun_upload(&self, seconds: f64) -> bool {
        let (launch, report) = (&self.launch, &self.report);
        let Some(uploading) = report.uploading.filter(|_| launch.kind == Kind::Sort) else {
            return false;
        };
        let next = report.done.len() as u64 + uploading + 1;
        let read_bytes = report.read_bytes as f64 * seconds / report.elapsed.as_secs_f64();
        next <= u64::from(launch.cells) && read_bytes >= next as f64 * launch.cell_bytes as f64
    }

    /// When it is taken to have ended, even if it is frozen, since a function has a `timeout`.
    pub fn deadline(&self, timeout: Duration) -> Duration {
        (self.presumed_end).unwrap_or(self.begun_by.saturating_add(timeout))
    }

    /// Whether the last check showed that its worker can be running no more.
    pub fn is_gone(&self, timeout: Duration) -> bool {
        self.has_ended() || self.missed >= self.deadline(timeout) || self.lateness() >= VANISHED
    }

    /// Whether its worker must have ended, if its record is still the latest when it is `asked` for.
    /// A worker ends when it has stored none for a minute, and may have been frozen for another.
    pub fn has_expired(&self, asked: Duration) -> bool {
        asked >= self.begun_by + self.report.elapsed + 2 * VANISHED
    }

    /// Whether nothing shows that this driver's invocation has left its link.
    pub(super) fn may_be_waiting(&self) -> bool {
        !self.is_heard() && !self.is_replayed
    }

    /// Takes in that it may have had such a `wait` on the link, which is no time of its worker's.
    pub(super) fn allow_for(&mut self, wait: Duration) {
        let more = wait.saturating_sub(self.wait);
        self.wait += more;
        self.begun_by += more;
        self.heard += more;
        self.advanced += more;
    }

    /// Takes in a `report` that is first seen `now`.
    pub(super) fn hear(&mut self, now: Duration, report: &Report) {
        assert!(!self.has_ended(), "nothing follows a worker's last record");
        if let Some(launch) = report.launch.filter(|_| self.launch.cells == 0) {
            let copy = self.entry.copy;
            (self.launch, self.started) = (launch, now.saturating_sub(report.elapsed));
            self.entry = AttemptEntry {
                copy,
                ..launch.into()
            };
        }
        let has_read = report.record_bytes > self.report.record_bytes
            || report.read_bytes > self.report.read_bytes;
        if has_read
            || report.sent_cells() > self.report.sent_cells()
            || self.report.phase == Phase::Opening
        {
            self.advanced = self.started + self.wait + report.elapsed;
        }
        let begun_by = now.saturating_sub(report.elapsed) + CLOCK_SLACK;
        if !self.is_heard() || begun_by < self.begun_by {
            self.begun_by = begun_by;
        }
        self.state = match report.phase {
            Phase::Ended => State::Exiting,
            Phase::Opening | Phase::Working => State::Running,
        };
        self.heard = now;
        self.entry = reported(&self.entry, report);
        self.report = report.clone();
    }
}

/// `entry`, brought up to what its worker says in `report`.
pub(super) fn reported(entry: &AttemptEntry, report: &Report) -> AttemptEntry {
    let billed_s = match entry.error.as_deref().is_some_and(is_timeout) {
        true => entry.billed_s,
        false => report.elapsed.as_secs_f32(),
    };
    let has_ended = report.phase == Phase::Ended;
    let fate = match &report.stop {
        _ if !has_ended || entry.fate == Fate::Lost => entry.fate,
        None => Fate::Finished,
        Some(Stop::Yield | Stop::Ended) => Fate::Yielded,
        Some(_) => Fate::Failed,
    };
    let failure = report.stop.as_ref().filter(|_| fate == Fate::Failed);
    let error = failure
        .map(Stop::to_string)
        .or_else(|| entry.error.clone())
        .or_else(|| report.trouble.clone());
    AttemptEntry {
        end_s: entry.end_s.max(entry.start_s + billed_s),
        billed_s,
        done: report.done.len() as u32,
        done_after_gap: entry.count_after_gap(&report.done),
        fate,
        estimated: !has_ended,
        requests: report.usage.requests,
        throttled: report.usage.throttled as u32,
        record_bytes: report.record_bytes,
        read_bytes: report.read_bytes,
        written_bytes: report.written_bytes,
        opened_s: report.opened_after.unwrap_or_default().as_secs_f32(),
        cpu_s: report.cpu.as_secs_f32(),
        dollars: entry.dollars.filter(|_| !has_ended),
        error: error.as_deref().map(shorten),
        ..entry.clone()
    }
}

/// Whether `error` says that Lambda has ended a worker at its time limit. Its words are the only sign.
pub(crate) fn is_timeout(error: &str) -> bool {
    error.contains("Task timed out")
}

pub(super) fn shorten(error: &str) -> String {
    error.chars().take(LONGEST_ERROR_CHARS).collect()
}

/// Stored `seconds`, which count as none unless they are a length of time.
pub(super) fn duration(seconds: impl Into<f64>) -> Duration {
    let seconds = seconds.into().min(u32::MAX.into());
    Duration::try_from_secs_f64(seconds).unwrap_or_default()
}
