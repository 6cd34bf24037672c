//! What a worker says of itself: in its reply, and in the record that it keeps in the store while it runs.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::cost::Usage;
use crate::records::{Summary, Totals};
use crate::task::Stop;

/// The state of one invocation.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// How far it has come.
    pub phase: Phase,
    /// How long it had run when this was written.
    pub elapsed: Duration,
    /// How long it took to open its sources, once it has.
    pub opened_after: Option<Duration>,
    /// The size of the records that it has taken in. This moves between cells too.
    pub record_bytes: u64,
    /// The cells that are now stored, or scanned.
    pub done: Vec<u32>,
    /// The summary of each of those, if they are plain records.
    pub summaries: Vec<Summary>,
    /// From a tally: what the first pass read.
    pub read: Option<Totals>,
    /// Why the worker left cells undone.
    pub stop: Option<Stop>,
    /// Its requests.
    pub usage: Usage,
}

/// The stages in the life of an invocation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Phase {
    /// It is waiting for the first bytes of its sources.
    Opening,
    /// Records are flowing.
    Working,
    /// It has stopped, and this is its last word.
    #[default]
    Ended,
}
