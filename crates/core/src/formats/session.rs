//! What one driver spent and saw. Sessions feed `--max-cost`, `status` and `report`; the result never depends on them.

use serde::{Deserialize, Serialize};

use crate::cost::Usage;
use crate::step::Kind;

/// One run of the driver, which rewrites its own record as it goes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Session {
    /// When it began, in Unix seconds.
    pub started_at: f64,
    /// How long it had run when this was written.
    pub seconds: f64,
    /// Whether the driver has stopped.
    pub ended: bool,
    /// What it and its workers have used.
    pub usage: Usage,
    /// Its invocations. They are stored only at the end.
    pub attempts: Vec<Attempt>,
}

/// One invocation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attempt {
    /// The kind of work.
    pub kind: Kind,
    /// The pass, from 0.
    pub pass: u8,
    /// Seconds from the start of the session to the invocation.
    pub start_s: f32,
    /// Seconds from the start of the session to the reply, or to the end of the session.
    pub end_s: f32,
    /// How many cells it was given.
    pub cells: u32,
    /// How many cells it reported as stored.
    pub done: u32,
    /// Whether another invocation had been given the first of them before.
    pub repeat: bool,
    /// How it ended.
    pub fate: Fate,
    /// The store requests that it reported.
    pub requests: u32,
    /// The 503 answers that it reported.
    pub throttled: u32,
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
    /// It died, or its reply was lost.
    Lost,
    /// It was still running when the session ended.
    Outlived,
}

/// What the driver knows of an invocation when it starts it. The worker repeats this in its
/// record, so that the record can be billed even if the driver dies before it saves its session.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Launch {
    /// Its number in the session.
    #[serde(default)]
    pub ticket: u64,
    /// The kind of work.
    pub kind: Kind,
    /// The pass, from 0.
    pub pass: u8,
    /// The step.
    #[serde(default)]
    pub step: usize,
    /// The first of its cells.
    #[serde(default)]
    pub first_cell: u32,
    /// How many cells it was given.
    pub cells: u32,
    /// Why it was started.
    #[serde(default)]
    pub reason: Reason,
    /// The memory that it is billed for.
    #[serde(default)]
    pub memory_bytes: u64,
    /// Seconds from the start of the session to the invocation.
    pub start_s: f32,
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
