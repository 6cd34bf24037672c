//! The invocation log: one JSON line for each invocation, written before its caller is answered.

use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::Context;
use serde::Serialize;
use serde_json::Value;

use super::invocation::{Fate, Hit};

/// Why an invocation runs.
#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Trigger {
    Synchronous,
    Event,
    /// It is the second copy of an invocation.
    Duplicate,
}

#[derive(Serialize)]
pub struct Entry<'a> {
    pub request_id: &'a str,
    pub function: String,
    pub trigger: Trigger,
    pub worker: Option<&'a str>,
    pub pid: Option<u32>,
    pub cold: bool,
    pub start: f64,
    pub end: f64,
    pub fate: Fate,
    pub faults: &'a [Hit],
    pub memory_bytes: u64,
    pub peak_memory_bytes: u64,
    pub cpu_seconds: f64,
    pub request: Value,
    pub response: Value,
}

pub struct InvocationLog(File);

impl InvocationLog {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let file = File::options().create(true).append(true).open(path);
        file.map(Self)
            .with_context(|| format!("cannot open the invocation log {}", path.display()))
    }

    pub fn write(&self, entry: &Entry) {
        let mut line = serde_json::to_vec(entry).expect("an entry is plain data");
        line.push(b'\n');
        if let Err(error) = (&self.0).write_all(&line) {
            eprintln!("cannot write to the invocation log: {error}");
        }
    }
}

/// A payload as JSON, or as a string if it is not JSON.
pub fn readable(payload: &[u8]) -> Value {
    match payload {
        [] => Value::Null,
        _ => serde_json::from_slice(payload)
            .unwrap_or_else(|_| String::from_utf8_lossy(payload).into()),
    }
}

pub fn unix_seconds() -> f64 {
    SystemTime::now()
        .duration_since(UNIX_EPOCH)
        .unwrap_or_default()
        .as_secs_f64()
}
