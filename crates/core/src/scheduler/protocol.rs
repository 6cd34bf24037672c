//! What the scheduler asks of its caller, and what it is told.

use serde::{Deserialize, Serialize};

/// Why a cell is handed out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Reason {
    /// Nobody has tried it.
    #[default]
    First,
    /// An earlier attempt died, failed or fell silent.
    Retry,
    /// Another attempt has it, but is slow or may fail.
    Speculation,
    /// An earlier attempt ran out of time, or had more than its share.
    Continuation,
    /// Its object was found damaged.
    Repair,
}

/// What keeps a job from using all its workers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Limit {
    /// The store serves too few requests.
    Store,
    /// Others hold part of the concurrency quota.
    Quota,
}
