//! Stretches: the parts of a large input that workers survey side by side.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{KeyRange, Window};

/// Consecutive INPUTs, or some of the names under one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    /// The numbers of the INPUTs.
    pub inputs: Range<usize>,
    /// The names under them.
    pub names: KeyRange,
}

/// What the surveyor of a stretch is told, besides what any surveyor is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StretchTask {
    /// Whether it keeps a file although the condition rules out all, since no other stretch has any.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub keeps_a_file: bool,
    /// What to survey.
    pub stretch: Stretch,
    /// The URL that the paths of all the job's files are relative to.
    pub folder: String,
    /// The names of the lists that an existing job has pinned. No other may then be stored.
    pub pinned_lists: Option<Vec<String>>,
    /// The files that such a job has in this stretch's place, and the next one, to compare with.
    pub compared: Option<Window>,
}

impl Stretch {
    /// All of `inputs`.
    pub fn of(inputs: Range<usize>) -> Self {
        let names = KeyRange::default();
        Self { inputs, names }
    }
}
