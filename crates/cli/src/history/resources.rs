//! What invocations used of their links, their processors and the store, in seconds.

use skysort_engine::job::{AttemptEntry, Limits};

use super::{History, Invocation};

/// A resource that is used to this share of its capacity is taken to be saturated.
pub const SATURATED: f64 = 0.8;
/// An invocation that is shorter than this is mostly start-up and first bytes.
pub const BRIEF_S: f64 = 0.5;
/// The longest that a worker pauses after the store refuses a request.
const LONGEST_BACK_OFF_S: f64 = 1.0;
/// Lambda gives a worker one processor for this much memory.
const CORE_BYTES: f64 = (1769 << 20) as f64;

/// The time that the scarcest resource needs for `stored_bytes`, at the cost for each byte that the
/// workers reported. So it allows for compression, and leaves out work that was done twice.
pub fn floor_s(history: &History, bulk: &[&Invocation], stored_bytes: f64, limits: &Limits) -> f64 {
    let needed = (stored_bytes / total(bulk, |it| it.record_bytes as f64)).min(1.0);
    let workers = f64::from(limits.workers).max(history.most_workers() as f64);
    // The link's speed is a guess, and one that the workers beat on the whole is no limit.
    let transfers_s = total(bulk, link_bytes) / limits.link_bytes_per_s;
    let links_s = transfers_s.min(total(bulk, working_s)) / workers;
    let processors = Processors::of(history, limits);
    let processors_s = total(bulk, |it| processors.busy_s(it)) / workers;
    let reads = total(bulk, |it| it.requests.get as f64);
    let writes = total(bulk, |it| it.requests.put as f64);
    let store_s = (reads / limits.reads_per_s).max(writes / limits.writes_per_s);
    needed * links_s.max(processors_s).max(store_s)
}

/// The time that an invocation spent opening its sources, and pausing after refusals. The pauses
/// are not timed, so they are bounded by their number, and by the time that its link was not
/// needed.
pub fn store_wait_s(attempt: &AttemptEntry, limits: &Limits) -> f64 {
    let spare_s = working_s(attempt) - serial_bytes(attempt) / limits.link_bytes_per_s;
    let pauses_s = f64::from(attempt.throttled) * LONGEST_BACK_OFF_S;
    f64::from(attempt.opened_s) + spare_s.clamp(0.0, pauses_s)
}

/// How much of a processor each of a job's workers had.
#[derive(Clone, Copy)]
pub enum Processors {
    /// Lambda's share for its memory.
    Shared,
    Whole,
}

impl Processors {
    /// If any worker used far more than Lambda's share, the service did not hold them to it.
    pub fn of(history: &History, limits: &Limits) -> Self {
        let overran = |it: &Invocation| {
            let on_share_s = f64::from(it.attempt.cpu_s) / Self::Shared.cores(it.attempt);
            on_share_s * SATURATED > it.attempt.seconds().max(BRIEF_S)
        };
        match limits.on_lambda && !history.invocations.iter().any(overran) {
            true => Self::Shared,
            false => Self::Whole,
        }
    }

    fn cores(self, attempt: &AttemptEntry) -> f64 {
        match self {
            Self::Shared => (attempt.memory_bytes as f64 / CORE_BYTES).min(1.0),
            Self::Whole => 1.0,
        }
    }

    /// How long an invocation's computing took.
    pub fn busy_s(self, attempt: &AttemptEntry) -> f64 {
        (f64::from(attempt.cpu_s) / self.cores(attempt)).min(working_s(attempt))
    }
}

fn link_bytes(attempt: &AttemptEntry) -> f64 {
    attempt.read_bytes.max(attempt.written_bytes) as f64
}

/// The bytes that had to cross the link one after another. Uploads overlap downloads, but for the
/// last.
pub fn serial_bytes(attempt: &AttemptEntry) -> f64 {
    link_bytes(attempt) + attempt.written_bytes as f64 / f64::from(attempt.done.max(1))
}

pub fn working_s(attempt: &AttemptEntry) -> f64 {
    (attempt.seconds() - f64::from(attempt.opened_s)).max(1e-3)
}

pub fn total(invocations: &[&Invocation], value: impl Fn(&AttemptEntry) -> f64) -> f64 {
    invocations.iter().map(|it| value(it.attempt)).sum()
}
