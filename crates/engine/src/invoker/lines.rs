//! What a driver and a worker process say to each other, a line at a time.
//!
//! The driver sends a [`Greeting`] and then tasks, and the worker a report for each task. A worker
//! that is attended also sends an empty line at each [`PULSE`], and may ask for keys.

use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::aws;

pub(crate) const PULSE: Duration = Duration::from_secs(1);

/// Begins a request for keys, and its answer.
const KEYS: &str = "keys ";

#[derive(Serialize, Deserialize)]
pub(crate) struct Greeting {
    #[serde(flatten)]
    pub aws: aws::Settings,
    /// Whether the driver reads other lines than reports.
    #[serde(default)]
    pub is_attended: bool,
}

pub(crate) fn keys_line(message: &impl Serialize) -> String {
    let json = serde_json::to_string(message).expect("keys serialize");
    format!("{KEYS}{json}")
}

/// The message in `line`, if it is a [`keys_line`].
pub(crate) fn keys_message<T: DeserializeOwned>(line: &[u8]) -> Option<T> {
    serde_json::from_slice(line.strip_prefix(KEYS.as_bytes())?).ok()
}
